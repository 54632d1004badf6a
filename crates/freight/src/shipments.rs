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
pub(crate) struct Service {
    pub name: &'static str,
    mode: &'static str,
    pub priority: u32,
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
    pub lane: Lane,
    pub service: Service,
    weight: Hundredths,
    transit_days: u64,
    /// For its details.
    dice: Dice,
}

impl Shipment {
    pub fn arrival(&self) -> Day {
        self.booked + self.transit_days
    }
}

/// What only a shipment's own row shows.
pub(crate) struct Details {
    contract: Option<u64>,
    campaign: Option<u64>,
    return_of: Option<u64>,
    pub mode: &'static str,
}

pub(crate) struct Scan {
    id: u64,
    pub shipment: Option<u64>,
    depot: u64,
    event: &'static str,
    pub day: Day,
    dice: Dice,
}

impl Freight {
    pub(crate) fn shipment(&self, id: u64) -> Shipment {
        self.shipment_on(id, |lane| self.lane(lane))
    }

    /// For a caller who has the lanes at hand.
    pub(crate) fn shipment_on(&self, id: u64, lane: impl Fn(u64) -> Lane) -> Shipment {
        let mut dice = self.dice(Table::Shipments, id);
        let (progress, lanes) = (self.progress(Table::Shipments, id), self.rows(Table::Lanes));
        let customer = self.draw_sender(&mut dice);
        let drift = LANE_DRIFT * (progress * 8.0) as u64;
        let lane = lane((dice.zipf(lanes, 1.0) - 1 + drift) % lanes + 1);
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

    pub(crate) fn details(&self, shipment: &Shipment) -> Details {
        let (id, mut dice) = (shipment.id, shipment.dice.clone());
        let contract =
            self.draw_contract(shipment.customer, &mut dice).filter(|_| dice.chance(0.4));
        let campaign = match self.progress(Table::Shipments, id) >= LATE {
            true => dice.chance(0.8).then_some(FLASH_CAMPAIGN),
            false => dice.chance(0.1).then(|| dice.between(1, FLASH_CAMPAIGN - 1)),
        };
        let sent = id.saturating_sub(dice.between(1, self.rows(Table::Shipments) / 50));
        let return_of = (sent > 0 && dice.chance(0.04)).then_some(sent);
        let service = if dice.chance(0.001) { dice.favour(&SERVICES) } else { shipment.service };
        Details { contract, campaign, return_of, mode: service.mode }
    }

    pub(crate) fn shipments(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| self.shipment(id)).map(|it| (self.details(&it), it)))
            .with("shipment_id", |(_, it)| it.id)
            .with("tracking_number", |(_, it)| format!("PW{:012}", it.id))
            .with("customer_id", |(_, it)| it.customer)
            .with("contract_id", |(details, _)| details.contract)
            .with("campaign_id", |(details, _)| details.campaign)
            .with("return_of_shipment_id", |(details, _)| details.return_of)
            .with("lane_id", |(_, it)| it.lane.id)
            .with("origin_depot_id", |(_, it)| it.lane.origin)
            .with("destination_depot_id", |(_, it)| it.lane.destination)
            .with("carrier_id", |(_, it)| it.lane.carrier)
            .with("service", |(_, it)| it.service.name)
            .with("mode", |(details, _)| details.mode)
            .with("priority", |(_, it)| it.service.priority)
            .with("weight_kg", |(_, it)| it.weight)
            .with("price", |(_, it)| it.price)
            .with("status", |(_, it)| it.arrival().if_past().map_or("in transit", |_| "delivered"))
            .with("booked_on", |(_, it)| it.booked)
            .with("promised_on", |(_, it)| it.booked + it.service.days)
            .with("delivered_on", |(_, it)| it.arrival().if_past())
            .finish()
    }

    pub(crate) fn stuck_parcel(&self) -> u64 {
        self.id_at(Table::Shipments, LATE)
    }

    pub(crate) fn scan(&self, id: u64, shipment: &Shipment) -> Scan {
        let mut dice = self.dice(Table::Scans, id);
        let Shipment { booked, transit_days, ref lane, .. } = *shipment;
        if self.progress(Table::Scans, id) >= LATE && dice.chance(0.7) {
            let stuck = Some(self.stuck_parcel());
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

    /// The vehicle and the time of a scan.
    pub(crate) fn sighting(&self, scan: &Scan) -> (Option<u64>, Instant) {
        let mut dice = scan.dice.clone();
        let vehicle = matches!(scan.event, "pickup" | "delivery")
            .then(|| dice.zipf(self.rows(Table::Vehicles), 0.6));
        (vehicle, Instant { day: scan.day, second: dice.between(0, Instant::LAST_SECOND) })
    }

    pub(crate) fn scans(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let mut last: Option<Shipment> = None;
        let scans = ids.map(|id| {
            let wanted = (id - 1) / SCANS_EACH + 1;
            last.take_if(|shipment| shipment.id != wanted);
            self.scan(id, last.get_or_insert_with(|| self.shipment(wanted)))
        });
        Columns::of(scans.map(|scan| (self.sighting(&scan), scan)))
            .with("scan_id", |(_, it)| it.id)
            .with("shipment_id", |(_, it)| it.shipment)
            .with("depot_id", |(_, it)| it.depot)
            .with("vehicle_id", |((vehicle, _), _)| *vehicle)
            .with("event", |(_, it)| it.event)
            .with("scanned_at", |((_, time), _)| *time)
            .finish()
    }
}
