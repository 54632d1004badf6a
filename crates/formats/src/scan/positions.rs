//! The field that names each row by its [position](ROW_POSITION), and the rows that a runtime filter
//! on that field picks. Those are known before a file is opened, and no other row is decoded.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::Int64Array;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Result, internal_datafusion_err};
use parquet::arrow::arrow_reader::RowSelection;
use pivotwell_protocol::ROW_POSITION;

use super::Scan;
use super::row_list::RowList;
use pivotwell_operators::runtime_filter::KeyFilter;

/// These `fields` of a table. [`ROW_POSITION`] gets a column that no file has.
pub fn columns_at(table: &Schema, fields: &[usize]) -> Result<Schema> {
    let columns = fields.iter().map(|&at| match at {
        ROW_POSITION => Some(Arc::new(Field::new("\0row position", DataType::Int64, true))),
        _ => table.fields().get(at).cloned(),
    });
    let columns: Option<Vec<_>> = columns.collect();
    let columns =
        columns.ok_or_else(|| internal_datafusion_err!("a scan reads an unknown field"))?;
    Ok(Schema::new_with_metadata(columns, table.metadata().clone()))
}

/// The positions of `rows` of the row group that begins at `first`.
pub(super) fn of_rows(first: u64, rows: &RowList) -> Int64Array {
    let position = |row: u32| first.wrapping_add(row.into()) as i64;
    Int64Array::from(match rows {
        RowList::Range(rows) => rows.clone().map(position).collect::<Vec<_>>(),
        _ => rows.to_vec().into_iter().map(position).collect(),
    })
}

/// The rows that a scan is confined to by their positions. By default it is not.
#[derive(Clone, Default)]
pub(super) struct PickedRows(Option<Arc<KeyFilter>>);

impl PickedRows {
    pub fn of(scan: &Scan) -> Self {
        let filter = scan.runtime_filters.iter().find(|it| Some(it.0) == scan.position_field);
        Self(filter.map(|it| it.1.clone()))
    }

    pub fn may_have_any(&self, positions: Range<u64>) -> bool {
        self.within(positions).is_none_or(|picked| !picked.is_empty())
    }

    /// Those of the row group that begins at `first`, unless all may be wanted.
    pub fn selection(&self, first: u64, group_rows: u64) -> Option<RowSelection> {
        let picked = self.within(first..first + group_rows)?.iter();
        let rows = picked.map(|&position| (position as u64 - first) as usize);
        Some(RowSelection::from_consecutive_ranges(
            rows.map(|row| row..row + 1),
            group_rows as usize,
        ))
    }

    fn within(&self, positions: Range<u64>) -> Option<&[i64]> {
        self.0.as_ref()?.few_keys()?.between(positions.start as i64, positions.end as i64 - 1)
    }
}
