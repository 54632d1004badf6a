//! The three sources of a table's statistics: its footers, `ANALYZE`, and `ALTER TABLE … SET`.
//!
//! Sizes are those of compact Arrow arrays in memory, which is what a join must hold and what an
//! exchange counts.

mod analyze;
mod loads;
mod resize;

use arrow::datatypes::{DataType, Schema};
use pivotwell_catalog::{ColumnStatistics, Statistics, Table};
use pivotwell_protocol::{Bytes, Rows};

pub(crate) use analyze::analyze;
pub(crate) use loads::Loads;
pub(crate) use resize::resize;

/// The bytes of a string's view, and the longest string that fits inside one.
const VIEW_BYTES: f64 = 16.0;
const INLINE_BYTES: f64 = pivotwell_formats::write::summary::INLINE_BYTES as f64;

/// What is known without reading a row. `value_bytes` has each field's total in the files.
pub(crate) fn from_footers(
    schema: &Schema,
    rows: Rows,
    value_bytes: impl Iterator<Item = Bytes>,
) -> Statistics {
    let columns = schema.fields().iter().zip(value_bytes).map(|(field, bytes)| {
        let average = bytes.0 as f64 / rows.0.max(1) as f64;
        let width = fixed_width(field.data_type())
            .unwrap_or(VIEW_BYTES + if average > INLINE_BYTES { average } else { 0.0 });
        ColumnStatistics { width, ..ColumnStatistics::default() }
    });
    let columns: Vec<_> = columns.collect();
    Statistics { rows, bytes: total_bytes(rows, &columns), columns, sample: None }
}

/// What is still known of `table` once it has these columns.
pub(crate) fn for_columns(table: &Table, schema: &Schema) -> Statistics {
    let (before, known) = (&table.definition.schema, &table.statistics);
    let mut fresh = from_footers(schema, known.rows, std::iter::repeat(Bytes(0)));
    for (field, column) in schema.fields().iter().zip(&mut fresh.columns) {
        let same = before.fields().iter().position(|earlier| earlier == field);
        if let Some(kept) = same.and_then(|position| known.columns.get(position)) {
            *column = kept.clone();
        }
    }
    Statistics { bytes: total_bytes(known.rows, &fresh.columns), ..fresh }
}

fn fixed_width(data_type: &DataType) -> Option<f64> {
    match data_type {
        DataType::Boolean | DataType::Null => Some(1.0 / 8.0),
        other => other.primitive_width().map(|width| width as f64),
    }
}

fn row_width(columns: &[ColumnStatistics]) -> f64 {
    columns.iter().map(|column| column.width).sum()
}

fn total_bytes(rows: Rows, columns: &[ColumnStatistics]) -> Bytes {
    Bytes((rows.0 as f64 * row_width(columns)).round() as u64)
}
