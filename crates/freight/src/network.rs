//! What carries the freight: places, depots, lanes and their rates, carriers and vehicles.

use arrow::array::RecordBatch;

use crate::columns::{Columns, Day, Hundredths};
use crate::{Dice, Freight, Table};

/// The first lanes carry most of the traffic, and have a rate for each month. The rest have one.
pub(crate) const TRUNK_LANES: u64 = 1000;
pub(crate) const MONTHS: u64 = 24;
/// The first depots. Many lanes begin or end at one.
pub(crate) const HUBS: u64 = 12;
/// The first carriers are the firm's own fleet.
pub(crate) const OWN_CARRIERS: u64 = 3;

/// Each country with its region, its currency and its cities.
const COUNTRIES: [(&str, &str, &str, [&str; 4]); 12] = [
    ("Germany", "Europe", "EUR", ["Hamburg", "Duisburg", "Leipzig", "Munich"]),
    ("United States", "Americas", "USD", ["Memphis", "Chicago", "Houston", "Seattle"]),
    ("China", "Asia", "CNY", ["Shanghai", "Shenzhen", "Ningbo", "Chengdu"]),
    ("Netherlands", "Europe", "EUR", ["Rotterdam", "Amsterdam", "Venlo", "Tilburg"]),
    ("France", "Europe", "EUR", ["Paris", "Lyon", "Marseille", "Lille"]),
    ("Japan", "Asia", "JPY", ["Tokyo", "Osaka", "Nagoya", "Kobe"]),
    ("Poland", "Europe", "PLN", ["Gdańsk", "Łódź", "Poznań", "Warsaw"]),
    ("India", "Asia", "INR", ["Mumbai", "Chennai", "Delhi", "Pune"]),
    ("Brazil", "Americas", "BRL", ["Santos", "São Paulo", "Recife", "Manaus"]),
    ("Mexico", "Americas", "MXN", ["Monterrey", "Veracruz", "Puebla", "Tijuana"]),
    ("South Africa", "Africa", "ZAR", ["Durban", "Cape Town", "Pretoria", "Gqeberha"]),
    ("Kenya", "Africa", "KES", ["Mombasa", "Nairobi", "Kisumu", "Eldoret"]),
];

/// The city decides all the rest.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub city: &'static str,
    pub country: &'static str,
    pub region: &'static str,
    pub currency: &'static str,
}

impl Place {
    pub fn draw(dice: &mut Dice) -> Self {
        let (country, region, currency, cities) = dice.favour(&COUNTRIES);
        Self { city: dice.favour(&cities), country, region, currency }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Lane {
    pub id: u64,
    pub origin: u64,
    pub destination: u64,
    pub carrier: u64,
    pub distance_km: u64,
}

pub(crate) struct Vehicle {
    id: u64,
    pub kind: &'static str,
    capacity_kg: u32,
    pub carrier: u64,
    home_depot: u64,
    built_in: u32,
}

impl Freight {
    /// Its place, and the dice for the rest of its row.
    pub(crate) fn depot(&self, id: u64) -> (Place, Dice) {
        let mut dice = self.dice(Table::Depots, id);
        (Place::draw(&mut dice), dice)
    }

    pub(crate) fn depots(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let depots = ids.map(|id| {
            let (place, dice) = self.depot(id);
            (id, place, dice)
        });
        Columns::of(depots)
            .with("depot_id", |(id, ..)| *id)
            .with("code", |(id, ..)| format!("D{id:04}"))
            .with("kind", |(id, _, dice)| match *id <= HUBS {
                true => "hub",
                false => dice.favour(&["local", "regional", "port", "airport"]),
            })
            .with("city", |(_, place, _)| place.city)
            .with("country", |(_, place, _)| place.country)
            .with("region", |(_, place, _)| place.region)
            .with("docks", |(id, _, dice)| (dice.between(2, 9) + 400 / *id) as u32)
            .finish()
    }

    pub(crate) fn lane(&self, id: u64) -> Lane {
        let mut dice = self.dice(Table::Lanes, id);
        let depots = self.rows(Table::Depots);
        let (origin, destination) = (dice.zipf(depots, 0.8), dice.zipf(depots, 0.8));
        Lane {
            id,
            origin,
            destination: if destination == origin { origin % depots + 1 } else { destination },
            carrier: dice.zipf(self.rows(Table::Carriers), 1.0),
            distance_km: 20 + (12_000.0 * dice.fraction().powi(3)) as u64,
        }
    }

    pub(crate) fn lanes(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| self.lane(id)))
            .with("lane_id", |lane| lane.id)
            .with("origin_depot_id", |lane| lane.origin)
            .with("destination_depot_id", |lane| lane.destination)
            .with("carrier_id", |lane| lane.carrier)
            .with("kind", |lane| if lane.id <= TRUNK_LANES { "trunk" } else { "feeder" })
            .with("distance_km", |lane| lane.distance_km as u32)
            .finish()
    }

    pub(crate) fn rates(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let rates = ids.map(|id| match id.checked_sub(TRUNK_LANES * MONTHS + 1) {
            None => (id, (id - 1) / MONTHS + 1, (id - 1) % MONTHS..(id - 1) % MONTHS + 1),
            Some(feeder) => (id, TRUNK_LANES + 1 + feeder, 0..MONTHS),
        });
        let first_day = |month: u64| Day::at(month as f64 / MONTHS as f64);
        Columns::of(rates)
            .with("rate_id", |(id, ..)| *id)
            .with("lane_id", |(_, lane, _)| *lane)
            .with("valid_from", |(.., months)| first_day(months.start))
            .with("valid_to", |(.., months)| Day(first_day(months.end).0 - 1))
            .with("price_per_kg", |(id, lane, _)| {
                let markup = self.dice(Table::Rates, *id).between(10, 60);
                Hundredths(markup + self.lane(*lane).distance_km / 40)
            })
            .finish()
    }

    pub(crate) fn carriers(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| (id, self.dice(Table::Carriers, id))))
            .with("carrier_id", |(id, _)| *id)
            .with("name", |(id, _)| format!("Carrier {id}"))
            .with("country", |(_, dice)| Place::draw(dice).country)
            .with("is_own_fleet", |(id, _)| *id <= OWN_CARRIERS)
            .with("rating", |(_, dice)| dice.favour(&[4_u32, 3, 5, 2, 1]))
            .finish()
    }

    pub(crate) fn vehicle(&self, id: u64) -> Vehicle {
        let mut dice = self.dice(Table::Vehicles, id);
        let (kind, capacity_kg) =
            dice.favour(&[("van", 1_200), ("truck", 18_000), ("reefer", 22_000)]);
        Vehicle {
            id,
            kind,
            capacity_kg,
            carrier: dice.zipf(self.rows(Table::Carriers), 1.0),
            home_depot: dice.zipf(self.rows(Table::Depots), 0.8),
            built_in: dice.between(2008, 2025) as u32,
        }
    }

    pub(crate) fn vehicles(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| self.vehicle(id)))
            .with("vehicle_id", |it| it.id)
            .with("carrier_id", |it| it.carrier)
            .with("home_depot_id", |it| it.home_depot)
            .with("kind", |it| it.kind)
            .with("capacity_kg", |it| it.capacity_kg)
            .with("built_in", |it| it.built_in)
            .finish()
    }
}
