//! The freight data set: two years of a firm whose data misleads query planners.
//!
//! Every row is a function of the seed, the scale and its own number. So any machine can make any
//! range of rows on its own, in any order, and a row can look up the rows it refers to by making
//! them again. `docs/freight.md` describes the tables.

mod billing;
mod columns;
mod customers;
mod disorder;
mod files;
mod network;
mod shipments;
#[cfg(test)]
mod tests;
mod totals;
mod zipf;

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

pub use disorder::Disorder;
use disorder::Placement;
pub use files::Written;
pub use totals::Total;

/// Fifty trillion rows, whose numbers are all still exact as floats.
const LARGEST_SCALE: f64 = 1e7;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the scale must be above 0 and at most {LARGEST_SCALE}, not {0}")]
    Scale(f64),
    #[error("the disorder is a share of the rows, from 0 to 1, and cannot be {0}")]
    Disorder(f64),
    #[error("there is no part {number} of {of}: parts are numbered from 0")]
    Part { number: u64, of: u64 },
    #[error("{folder} holds other data ({found}), so choose another folder or delete it")]
    Occupied { folder: String, found: String },
    #[error("could not write {path}")]
    Write { path: String, source: Box<dyn std::error::Error + Send + Sync> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Scans,
    Shipments,
    Invoices,
    Payments,
    Claims,
    Customers,
    Contracts,
    Documents,
    Campaigns,
    Depots,
    Lanes,
    Rates,
    Carriers,
    Vehicles,
}

impl Table {
    pub const ALL: [Self; 14] = [
        Self::Scans,
        Self::Shipments,
        Self::Invoices,
        Self::Payments,
        Self::Claims,
        Self::Customers,
        Self::Contracts,
        Self::Documents,
        Self::Campaigns,
        Self::Depots,
        Self::Lanes,
        Self::Rates,
        Self::Carriers,
        Self::Vehicles,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    fn batch_rows(self) -> u64 {
        if self == Self::Documents { 16 } else { 8192 }
    }
}

/// One of several equal shares of every table.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    number: u64,
    of: u64,
}

impl Part {
    pub const WHOLE: Self = Self { number: 0, of: 1 };

    pub fn new(number: u64, of: u64) -> Result<Self, Error> {
        if number < of { Ok(Self { number, of }) } else { Err(Error::Part { number, of }) }
    }
}

/// The data set at one scale and seed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freight {
    scale: f64,
    seed: u64,
}

impl Freight {
    /// Scale 1 has about five million rows.
    pub fn new(scale: f64, seed: u64) -> Result<Self, Error> {
        match scale > 0.0 && scale <= LARGEST_SCALE {
            true => Ok(Self { scale, seed }),
            false => Err(Error::Scale(scale)),
        }
    }

    /// The business grows with the scale, and the network that carries it with the square root.
    pub fn rows(&self, table: Table) -> u64 {
        let grown = |rows: f64, least: u64| ((rows * self.scale) as u64).max(least);
        let widened = |rows: f64, least: u64| ((rows * self.scale.sqrt()) as u64).max(least);
        match table {
            Table::Scans => shipments::SCANS_EACH * self.rows(Table::Shipments),
            Table::Shipments => grown(1_000_000.0, 1000),
            Table::Invoices => grown(600_000.0, 600),
            Table::Payments => grown(300_000.0, 300),
            Table::Claims => grown(20_000.0, 20),
            Table::Customers => grown(50_000.0, 500),
            Table::Contracts => grown(30_000.0, 300),
            Table::Documents => widened(200.0, 10),
            Table::Campaigns => 500,
            Table::Depots => 1000,
            Table::Lanes => widened(20_000.0, 2 * network::TRUNK_LANES),
            Table::Rates => self.rows(Table::Lanes) + network::TRUNK_LANES * (network::MONTHS - 1),
            Table::Carriers => 200,
            Table::Vehicles => widened(10_000.0, 1000),
        }
    }

    /// The numbers of a part's rows. Together the parts are the same table, however many they are.
    pub fn rows_of(&self, table: Table, part: Part) -> Range<u64> {
        let rows = u128::from(self.rows(table));
        let start = |number: u64| (rows * u128::from(number) / u128::from(part.of)) as u64;
        start(part.number)..start(part.number + 1)
    }

    pub fn schema(&self, table: Table) -> SchemaRef {
        self.batch(table, &[]).schema()
    }

    /// These rows of a table, which are numbered from 0, made as they are asked for.
    pub fn batches(self, table: Table, rows: Range<u64>) -> impl Iterator<Item = RecordBatch> {
        self.batches_at(table, rows, Disorder::NONE)
    }

    /// The rows that the disorder puts at these places.
    pub fn batches_at(
        self,
        table: Table,
        places: Range<u64>,
        disorder: Disorder,
    ) -> impl Iterator<Item = RecordBatch> {
        let placement = Placement::new(&self, table, disorder);
        let end = places.end.min(self.rows(table));
        let step = table.batch_rows();
        (places.start..end).step_by(step as usize).map(move |start| {
            let places = start..end.min(start + step);
            self.batch(table, &placement.rows_at(places))
        })
    }

    fn batch(&self, table: Table, rows: &[u64]) -> RecordBatch {
        // A row's id is its number plus one.
        let ids = rows.iter().map(|row| row + 1);
        match table {
            Table::Scans => self.scans(ids),
            Table::Shipments => self.shipments(ids),
            Table::Invoices => self.invoices(ids),
            Table::Payments => self.payments(ids),
            Table::Claims => self.claims(ids),
            Table::Customers => self.customers(ids),
            Table::Contracts => self.contracts(ids),
            Table::Documents => self.documents(ids),
            Table::Campaigns => self.campaigns(ids),
            Table::Depots => self.depots(ids),
            Table::Lanes => self.lanes(ids),
            Table::Rates => self.rates(ids),
            Table::Carriers => self.carriers(ids),
            Table::Vehicles => self.vehicles(ids),
        }
    }

    fn dice(&self, table: Table, id: u64) -> Dice {
        let key = [self.seed, table as u64, id].map(u64::to_le_bytes);
        Dice(Xoshiro256PlusPlus::seed_from_u64(xxhash_rust::xxh3::xxh3_64(key.as_flattened())))
    }

    /// How far through its table a row is, from 0 up to 1. Tables grow in the order of time.
    fn progress(&self, table: Table, id: u64) -> f64 {
        (id - 1) as f64 / self.rows(table) as f64
    }

    /// The row that is so far through its table.
    fn id_at(&self, table: Table, progress: f64) -> u64 {
        ((progress * self.rows(table) as f64) as u64 + 1).min(self.rows(table))
    }
}

/// The random choices of one row.
#[derive(Clone)]
struct Dice(Xoshiro256PlusPlus);

impl Dice {
    fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// From 0 up to 1.
    fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    /// Both ends are included.
    fn between(&mut self, least: u64, most: u64) -> u64 {
        self.0.random_range(least..=most)
    }

    /// From 1 to `most`, with `n` as likely as `n` to the power of `-exponent`.
    fn zipf(&mut self, most: u64, exponent: f64) -> u64 {
        zipf::draw(&mut self.0, most, exponent)
    }

    /// One of the choices, the earlier ones more often.
    fn favour<T: Copy>(&mut self, choices: &[T]) -> T {
        let skewed = self.fraction().powi(2);
        choices[(skewed * choices.len() as f64) as usize]
    }
}
