//! What steps take, in nanoseconds of a slot. Rows are counts, and widths are bytes.
//!
//! The [costs](crate::cost) only compare the ways to do a join. These must add up to a time, so they cover
//! all steps. journal/forecasts.md says how they were measured.

use pivotwell_protocol::Operator;

/// A hash table of up to so many rows stays in a core's caches.
const CACHED_ROWS: f64 = 50_000.0;

/// From 0 for a table in the caches, by one for each doubling, to the size at which tasks divide theirs.
fn misses(rows: f64) -> f64 {
    (rows / CACHED_ROWS).max(1.0).log2().min(5.0)
}

/// The columns that filters test are decoded for all rows that are `read`. The others are decoded for whole
/// pages, of which few rows may be `passing`.
pub fn scan(read: f64, tested_width: f64, passing: f64, other_width: f64) -> f64 {
    read * (1.0 + 0.3 * tested_width) + (read * passing).sqrt() * 0.3 * other_width
}

pub fn write(rows: f64, width: f64) -> f64 {
    rows * (8.0 + 0.5 * width)
}

pub fn read(rows: f64, width: f64) -> f64 {
    rows * (2.0 + 0.4 * width)
}

pub fn index(rows: f64, width: f64) -> f64 {
    rows * (8.0 + 0.2 * width)
}

pub fn probe(rows: f64, built: f64) -> f64 {
    rows * (3.0 + 1.5 * misses(built))
}

pub fn pairs(made: f64, are_tested: bool) -> f64 {
    made * if are_tested { 4.0 } else { 1.0 }
}

pub fn gather(rows: f64, width: f64) -> f64 {
    rows * 0.15 * width
}

pub fn operator(operator: &Operator, taken: f64, width: f64, yielded: f64) -> f64 {
    match operator {
        Operator::Project(columns) if crate::legality::only_selects(columns) => 0.0,
        Operator::Limit { .. } => 0.0,
        Operator::Filter(_)
        | Operator::Project(_)
        | Operator::Divert(_)
        | Operator::HotKeyFilter(_)
        | Operator::Narrow(_) => taken * 3.0,
        Operator::PartialAggregate(aggregate) | Operator::FinalAggregate(aggregate) => {
            let grouping = if aggregate.keys.is_empty() { 0.0 } else { 4.0 + 0.1 * width };
            taken * (grouping + aggregate.calls.len() as f64) + yielded * (15.0 + 0.5 * width)
        }
        Operator::Window(window) => taken * (50.0 + width + 15.0 * window.calls.len() as f64),
        Operator::Sort { fetch: None, .. } => taken * (40.0 + width),
        Operator::Sort { .. } | Operator::TopN(_) => taken * 5.0,
        Operator::Unnest { .. } => yielded * (5.0 + 0.2 * width),
    }
}
