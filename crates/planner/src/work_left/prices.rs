//! What steps take, in nanoseconds of a slot. Rows are counts, and widths are bytes.
//!
//! The [costs](crate::cost) only compare the ways to do a join. These must add up to a time, so they cover
//! all steps. journal/forecasts.md says how they were measured.

use pivotwell_protocol::{Aggregate, Operator};

/// A hash table of up to so many rows stays in a core's caches.
const CACHED_ROWS: f64 = 50_000.0;

/// A scan skips no fewer rows than this.
pub const PAGE_ROWS: f64 = 4096.0;

/// From 0 for a table in the caches, by one for each doubling, to the size at which tasks divide theirs.
fn misses(rows: f64) -> f64 {
    (rows / CACHED_ROWS).max(1.0).log2().min(5.0)
}

/// The columns that filters test are decoded for all rows that are `read`. Of the others, each page that has
/// a `passing` row is decompressed, which is half of their price.
pub fn scan(read: f64, tested_width: f64, passing: f64, other_width: f64) -> f64 {
    let touched = read.min(passing * PAGE_ROWS);
    read * (2.0 + 0.5 * tested_width) + (touched + passing) * 0.35 * other_width
}

pub fn write(rows: f64, width: f64) -> f64 {
    rows * (8.0 + 0.5 * width)
}

pub fn read(rows: f64, width: f64) -> f64 {
    rows * (2.0 + 0.35 * width)
}

pub fn index(rows: f64, width: f64) -> f64 {
    rows * (12.0 + width)
}

pub fn probe(rows: f64, key_width: f64, built: f64) -> f64 {
    rows * (4.0 + (1.5 + 0.2 * key_width) * misses(built))
}

pub fn pairs(made: f64, are_tested: bool) -> f64 {
    made * if are_tested { 4.0 } else { 1.0 }
}

pub fn gather(rows: f64, width: f64) -> f64 {
    rows * 0.2 * width
}

pub fn operator(operator: &Operator, taken: f64, width: f64, yielded: f64) -> f64 {
    match operator {
        Operator::Project(columns) if crate::legality::only_selects(columns) => 0.0,
        Operator::Limit { .. } => 0.0,
        Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Divert(_)
        | Operator::HotKeyFilter(_)
        | Operator::Narrow(_) => taken * 5.0,
        Operator::PartialAggregate(aggregate) => {
            taken * grouping(aggregate, width) + yielded * 0.2 * width
        }
        Operator::FinalAggregate(aggregate) => {
            taken * grouping(aggregate, width) + yielded * (35.0 + 0.8 * width)
        }
        Operator::Window(window) => taken * (50.0 + width + 15.0 * window.calls.len() as f64),
        Operator::Sort { fetch: None, .. } => taken * (40.0 + width),
        Operator::Sort { .. } => taken * 10.0,
        Operator::TopN(_) => taken * 40.0,
        Operator::Unnest { .. } => yielded * (5.0 + 0.2 * width),
    }
}

fn grouping(aggregate: &Aggregate, width: f64) -> f64 {
    let finding = if aggregate.keys.is_empty() { 0.0 } else { 6.0 + 0.1 * width };
    finding + 1.5 * aggregate.calls.len() as f64
}
