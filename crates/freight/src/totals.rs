//! The answers to the five joins of the scale benchmark, worked out without an engine.
//!
//! No join is needed: a shipment's scans, invoices and payments lie at about its own place in their
//! tables, so they are made again beside it, a stretch of shipments at a time.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

use crate::billing::{Invoice, Payment};
use crate::columns::Instant;
use crate::network::{HUBS, Lane, OWN_CARRIERS, TRUNK_LANES, Vehicle};
use crate::shipments::{SCANS_EACH, Scan, Shipment};
use crate::{Freight, Part, Table};

const STRETCH_ROWS: u64 = 4096;
/// No invoice or payment lies further than this from the place of its shipment.
const MARGIN_ROWS: u64 = 16;
const LATE_SKEW: &str = "09_late_skew";

/// One row of an answer.
#[derive(Clone, Debug)]
pub struct Total {
    pub query: &'static str,
    pub group: &'static str,
    pub count: u64,
    /// A sum in hundredths. For `09_late_skew`, the last scan's seconds since 1970.
    pub value: u64,
}

/// There are so few groups that a list is the quickest table.
#[derive(Default)]
struct Groups(Vec<(&'static str, u64, u64)>);

impl Groups {
    /// Counts a row, and returns its group's value.
    fn count(&mut self, group: &'static str) -> &mut u64 {
        let known = self.0.iter().position(|it| it.0 == group);
        let at = known.unwrap_or_else(|| {
            self.0.push((group, 0, 0));
            self.0.len() - 1
        });
        self.0[at].1 += 1;
        &mut self.0[at].2
    }
}

#[derive(Default)]
struct Answers {
    filters: Groups,
    correlation: Groups,
    skew: Groups,
    chain: Groups,
    star: Groups,
}

/// The small tables, by id less one.
struct Network {
    freight: Freight,
    lanes: Vec<Lane>,
    regions: Vec<&'static str>,
    vehicles: Vec<Vehicle>,
    stuck: Shipment,
}

impl Freight {
    /// What a part of the shipments adds to the answers. It uses all cores.
    pub fn totals(&self, part: Part) -> Vec<Total> {
        let (network, rows) = (Network::of(*self), self.rows_of(Table::Shipments, part));
        let stretches = (0..(rows.end - rows.start).div_ceil(STRETCH_ROWS)).into_par_iter();
        let parts = stretches.fold(Answers::default, |mut answers, stretch| {
            let first = rows.start + stretch * STRETCH_ROWS + 1;
            network.add(first..(first + STRETCH_ROWS).min(rows.end + 1), &mut answers);
            answers
        });
        let mut totals = BTreeMap::<_, (u64, u64)>::new();
        for Answers { filters, correlation, skew, chain, star } in parts.collect::<Vec<_>>() {
            let named = [
                ("01_correlated_filters", filters),
                ("03_correlation_across_a_join", correlation),
                (LATE_SKEW, skew),
                ("19_chain", chain),
                ("20_star", star),
            ];
            for (query, groups) in named {
                for (group, count, value) in groups.0 {
                    let total = totals.entry((query, group)).or_default();
                    total.0 += count;
                    total.1 = if query == LATE_SKEW { total.1.max(value) } else { total.1 + value };
                }
            }
        }
        let total = |((query, group), (count, value))| Total { query, group, count, value };
        totals.into_iter().map(total).collect()
    }
}

impl Network {
    fn of(freight: Freight) -> Self {
        let ids = |table| 1..=freight.rows(table);
        Self {
            freight,
            lanes: ids(Table::Lanes).map(|id| freight.lane(id)).collect(),
            vehicles: ids(Table::Vehicles).map(|id| freight.vehicle(id)).collect(),
            regions: ids(Table::Depots).map(|id| freight.depot(id).0.region).collect(),
            stuck: freight.shipment(freight.stuck_parcel()),
        }
    }

    fn add(&self, ids: Range<u64>, answers: &mut Answers) {
        let Self { freight, lanes, .. } = self;
        let make = |id| freight.shipment_on(id, |lane| lanes[lane as usize - 1]);
        let shipments: Vec<_> = ids.clone().map(make).collect();
        shipments.iter().for_each(|shipment| self.add_shipment(shipment, answers));

        let beside = |table| {
            let id_at = |id| freight.id_at(table, freight.progress(Table::Shipments, id));
            let last = freight.rows(table).min(id_at(ids.end) + MARGIN_ROWS);
            id_at(ids.start).saturating_sub(MARGIN_ROWS).max(1)..=last
        };
        let mut disputed = BTreeMap::new();
        for id in beside(Table::Invoices) {
            let (billed, dice) = freight.draw_contemporary(Table::Invoices, id, Table::Shipments);
            let Some(shipment) = shipments.get(billed.wrapping_sub(ids.start) as usize) else {
                continue;
            };
            let invoice = Invoice::new(id, shipment, dice);
            if invoice.shipment.is_some() {
                self.add_invoice(&invoice, shipment, answers);
                disputed
                    .extend((invoice.status == "disputed").then_some((id, (invoice, shipment))));
            }
        }
        for id in beside(Table::Payments) {
            let (paid, dice) = freight.draw_contemporary(Table::Payments, id, Table::Invoices);
            if let Some((invoice, shipment)) = disputed.get(&paid) {
                self.add_dispute(&Payment::new(id, invoice, dice), shipment, answers);
            }
        }
    }

    fn scans_of(&self, shipment: &Shipment) -> impl Iterator<Item = Scan> {
        let last = shipment.id * SCANS_EACH;
        (last + 1 - SCANS_EACH..=last).map(|id| self.freight.scan(id, shipment))
    }

    fn add_shipment(&self, shipment: &Shipment, answers: &mut Answers) {
        for scan in self.scans_of(shipment) {
            let Some(scanned) = scan.shipment else { continue };
            let scanned = if scanned == shipment.id { shipment } else { &self.stuck };
            let latest = answers.skew.count(scanned.service.name);
            let seconds = |instant: Instant| instant.unix_seconds() as u64;
            if seconds(Instant { day: scan.day, second: Instant::LAST_SECOND }) > *latest {
                *latest = seconds(self.freight.sighting(&scan).1).max(*latest);
            }
        }
        let Lane { id, origin, destination, carrier, .. } = shipment.lane;
        let is_retail = || self.freight.tier(shipment.customer).0 == "retail";
        if origin <= HUBS && id <= TRUNK_LANES && carrier <= OWN_CARRIERS && is_retail() {
            *answers.star.count(self.regions[destination as usize - 1]) += shipment.price.0;
        }
    }

    fn add_invoice(&self, invoice: &Invoice, shipment: &Shipment, answers: &mut Answers) {
        let (freight, service) = (self.freight, shipment.service);
        if service.name == "overnight"
            && service.priority == 1
            && freight.details(shipment).mode == "air"
        {
            *answers.filters.count(freight.home_of(shipment.customer).currency) += invoice.amount.0;
        }
        if freight.tier(shipment.customer).0 == "enterprise" {
            *answers.correlation.count(service.name) += invoice.amount.0;
        }
    }

    /// The stuck parcel's further scans have no vehicle.
    fn add_dispute(&self, payment: &Payment, shipment: &Shipment, answers: &mut Answers) {
        if payment.invoice.is_none() || payment.method != "direct debit" {
            return;
        }
        for vehicle in self.scans_of(shipment).filter_map(|it| self.freight.sighting(&it).0) {
            let Vehicle { carrier, kind, .. } = self.vehicles[vehicle as usize - 1];
            if carrier <= OWN_CARRIERS {
                *answers.chain.count(kind) += payment.amount.0;
            }
        }
    }
}
