//! The two largest tables: shipments, in the order of booking, and their scans.

use arrow::array::RecordBatch;

use crate::columns::{Columns, Day, Hundredths, Instant};
use crate::customers::FLASH_CAMPAIGN;
use crate::network::{HUBS, Lane};
use crate::{Dice, Freight, Table};

pub(crate) const SCANS_EACH: u64 = 3;

/// How far through the two years the skew changes: the flash campaign begins, and a parcel gets
/// stuck in a sorter that scans it over and over.
const LATE: f64 = 0.9;
const BROKEN_DEPOT: u64 = 777;
/// Each quarter, the ranking of the lanes moves on by this many.
const LANE_DRIFT: u64 = 37;

/// The service all but decides the mode, the priority, the weight and the days promised.
#[derive(Clone, Copy)]
struct Service {
    name: &'static str,
    mode: &'static str,
    priority: u32,
    days: u64,
    most_kg: u64,
    cents_per_kg: u64,
}

#[rustfmt::skip]
const SERVICES: [Service; 5] = [
    Service { name: "standard", mode: "road", priority: 3, days: 5, most_kg: 400, cents_per_kg: 40 },
    Service { name: "economy", mode: "rail", priority: 4, days: 9, most_kg: 2_000, cents_per_kg: 15 },
    Service { name: "express", mode: "road", priority: 2, days: 2, most_kg: 60, cents_per_kg: 150 },
    Service { name: "bulk", mode: "sea", priority: 5, days: 30, most_kg: 24_000, cents_per_kg: 4 },
    Service { name: "overnight", mode: "air", priority: 1, days: 1, most_kg: 20, cents_per_kg: 600 },
];

/// What other tables need to know of a shipment.
pub(crate) struct Shipment {
    pub id: u64,
    pub customer: u64,
    pub booked: Day,
    pub price: Hundredths,
    lane: Lane,
    service: Service,
    weight: Hundredths,
    transit_days: u64,
    /// For the choices that only its own row shows.
    dice: Dice,
}

impl Shipment {
    pub fn arrival(&self) -> Day {
        self.booked + self.transit_days
    }
}

struct Scan {
    id: u64,
    shipment: Option<u64>,
    depot: u64,
    event: &'static str,
    day: Day,
    dice: Dice,
}

impl Freight {
    pub(crate) fn shipment(&self, id: u64) -> Shipment {
        let mut dice = self.dice(Table::Shipments, id);
        let (progress, lanes) = (self.progress(Table::Shipments, id), self.rows(Table::Lanes));
        let customer = self.draw_sender(&mut dice);
        let drift = LANE_DRIFT * (progress * 8.0) as u64;
        let lane = self.lane((dice.zipf(lanes, 1.0) - 1 + drift) % lanes + 1);
        let service = dice.favour(&SERVICES);
        let weight = 10 + (dice.fraction().powi(3) * service.most_kg as f64 * 100.0) as u64;
        let price = 500 + lane.distance_km / 4 + weight * service.cents_per_kg / 100;
        let delay = if dice.chance(0.08) { dice.between(1, 10) } else { 0 };
        Shipment {
            id,
            customer,
            booked: Day::at(progress),
            price: Hundredths(price),
            lane,
            service,
            weight: Hundredths(weight),
            transit_days: dice.between(service.days.div_ceil(2), service.days) + delay,
            dice,
        }
    }

    pub(crate) fn shipments(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| self.shipment(id)))
            .with("shipment_id", |it| it.id)
            .with("tracking_number", |it| format!("PW{:012}", it.id))
            .with("customer_id", |it| it.customer)
            .with("contract_id", |it| {
                self.draw_contract(it.customer, &mut it.dice).filter(|_| it.dice.chance(0.4))
            })
            .with("campaign_id", |it| match self.progress(Table::Shipments, it.id) >= LATE {
                true => it.dice.chance(0.8).then_some(FLASH_CAMPAIGN),
                false => it.dice.chance(0.1).then(|| it.dice.between(1, FLASH_CAMPAIGN - 1)),
            })
            .with("return_of_shipment_id", |it| {
                let sent =
                    it.id.saturating_sub(it.dice.between(1, self.rows(Table::Shipments) / 50));
                (sent > 0 && it.dice.chance(0.04)).then_some(sent)
            })
            .with("lane_id", |it| it.lane.id)
            .with("origin_depot_id", |it| it.lane.origin)
            .with("destination_depot_id", |it| it.lane.destination)
            .with("carrier_id", |it| it.lane.carrier)
            .with("service", |it| it.service.name)
            .with("mode", |it| match it.dice.chance(0.001) {
                true => it.dice.favour(&SERVICES).mode,
                false => it.service.mode,
            })
            .with("priority", |it| it.service.priority)
            .with("weight_kg", |it| it.weight)
            .with("price", |it| it.price)
            .with("status", |it| it.arrival().if_past().map_or("in transit", |_| "delivered"))
            .with("booked_on", |it| it.booked)
            .with("promised_on", |it| it.booked + it.service.days)
            .with("delivered_on", |it| it.arrival().if_past())
            .finish()
    }

    fn scan(&self, id: u64, shipment: &Shipment) -> Scan {
        let mut dice = self.dice(Table::Scans, id);
        let Shipment { booked, transit_days, ref lane, .. } = *shipment;
        if self.progress(Table::Scans, id) >= LATE && dice.chance(0.7) {
            let stuck = Some(self.id_at(Table::Shipments, LATE));
            return Scan {
                id,
                shipment: stuck,
                depot: BROKEN_DEPOT,
                event: "sort",
                day: booked,
                dice,
            };
        }
        let (event, depot, day) = match (id - 1) % SCANS_EACH {
            0 => ("pickup", lane.origin, booked),
            1 => ("sort", dice.zipf(HUBS, 1.0), booked + transit_days / 2),
            _ if shipment.arrival().if_past().is_none() => ("hold", lane.origin, booked),
            _ => ("delivery", lane.destination, shipment.arrival()),
        };
        let readable = dice.chance(0.95);
        let event = if readable { event } else { "unreadable" };
        Scan { id, shipment: readable.then_some(shipment.id), depot, event, day, dice }
    }

    pub(crate) fn scans(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let mut last: Option<Shipment> = None;
        let scans = ids.map(|id| {
            let wanted = (id - 1) / SCANS_EACH + 1;
            last.take_if(|shipment| shipment.id != wanted);
            self.scan(id, last.get_or_insert_with(|| self.shipment(wanted)))
        });
        Columns::of(scans)
            .with("scan_id", |it| it.id)
            .with("shipment_id", |it| it.shipment)
            .with("depot_id", |it| it.depot)
            .with("vehicle_id", |it| {
                matches!(it.event, "pickup" | "delivery")
                    .then(|| it.dice.zipf(self.rows(Table::Vehicles), 0.6))
            })
            .with("event", |it| it.event)
            .with("scanned_at", |it| Instant {
                day: it.day,
                second: it.dice.between(0, Instant::LAST_SECOND),
            })
            .finish()
    }
}
