//! Turns row numbers into batches.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use pivotwell_protocol::Side;

use super::NO_ROW;
use super::batches::shed_strings;
use super::candidates::Pairs;
use pivotwell_runtime::batch::batch_of;

#[derive(Clone, Copy)]
pub enum Origin {
    Column(Side, usize),
    /// Whether the row matched.
    Matched,
    Blank,
}

/// The columns of a batch to make, and where each comes from.
pub struct Projection {
    pub schema: SchemaRef,
    origins: Vec<Origin>,
}

impl FromIterator<(Field, Origin)> for Projection {
    fn from_iter<I: IntoIterator<Item = (Field, Origin)>>(columns: I) -> Self {
        let (fields, origins): (Vec<_>, _) = columns.into_iter().unzip();
        Self { schema: Arc::new(Schema::new(fields)), origins }
    }
}

/// What row numbers refer to.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub probe: Option<&'a RecordBatch>,
    pub build: &'a RecordBatch,
    /// When rows of one side come alone: which of that side's rows matched.
    pub matched: Option<&'a BooleanBuffer>,
}

impl Projection {
    /// A batch for passing use, which may keep all of its sources' strings alive.
    pub fn view(&self, sources: Sources, pairs: &Pairs) -> Result<RecordBatch> {
        self.make(sources, pairs, |column| column)
    }

    /// A batch to hand on. Whoever holds it is charged for about its own rows, not for the table.
    pub fn gather(&self, sources: Sources, pairs: &Pairs) -> Result<RecordBatch> {
        self.make(sources, pairs, |column| shed_strings(column, 4.0))
    }

    fn make(
        &self,
        sources: Sources,
        pairs: &Pairs,
        finish: impl Fn(ArrayRef) -> ArrayRef,
    ) -> Result<RecordBatch> {
        let rows = pairs.len();
        let (mut probe, mut build) = (None, None);
        let mut columns = Vec::with_capacity(self.origins.len());
        for (field, &origin) in self.schema.fields().iter().zip(&self.origins) {
            columns.push(match (origin, sources.probe, sources.matched) {
                (Origin::Column(Side::Probe, at), Some(batch), _) => {
                    let picker = probe.get_or_insert_with(|| Picker::new(&pairs.probe));
                    picker.pick(batch.column(at), rows, &finish)?
                }
                (Origin::Column(Side::Build, at), ..) => {
                    let picker = build.get_or_insert_with(|| Picker::new(&pairs.build));
                    picker.pick(sources.build.column(at), rows, &finish)?
                }
                (Origin::Column(Side::Probe, _), None, _) | (Origin::Blank, ..) => {
                    new_null_array(field.data_type(), rows)
                }
                (Origin::Matched, _, Some(matched)) => {
                    let own = if pairs.probe.is_empty() { &pairs.build } else { &pairs.probe };
                    let marks = BooleanBuffer::collect_bool(rows, |at| matched.value(own[at] as _));
                    Arc::new(BooleanArray::from(marks))
                }
                (Origin::Matched, _, None) => return internal_err!("a pair has no mark"),
            });
        }
        Ok(batch_of(self.schema.clone(), columns, rows)?)
    }
}

/// How to get the wanted rows from each column of one side.
enum Picker {
    Nulls,
    /// They follow each other from this row on.
    Run(usize),
    Scattered(UInt32Array),
}

impl Picker {
    fn new(rows: &[u32]) -> Self {
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else { return Self::Nulls };
        let is_run = last != NO_ROW
            && last.checked_sub(first) == Some(rows.len() as u32 - 1)
            && rows.iter().zip(first..).fold(true, |all, (&row, next)| all & (row == next));
        if is_run {
            return Self::Run(first as usize);
        }
        match rows.iter().map(|&row| u32::from(row == NO_ROW)).sum::<u32>() as usize {
            0 => Self::Scattered(rows.to_vec().into()),
            absent if absent == rows.len() => Self::Nulls,
            _ => {
                let present = BooleanBuffer::collect_bool(rows.len(), |at| rows[at] != NO_ROW);
                let rows = rows.iter().map(|&row| if row == NO_ROW { 0 } else { row });
                Self::Scattered(UInt32Array::new(rows.collect(), Some(NullBuffer::new(present))))
            }
        }
    }

    fn pick(
        &self,
        column: &ArrayRef,
        rows: usize,
        finish: impl Fn(ArrayRef) -> ArrayRef,
    ) -> Result<ArrayRef> {
        Ok(match self {
            Self::Nulls => new_null_array(column.data_type(), rows),
            Self::Run(_) if rows == column.len() => column.clone(),
            Self::Run(first) if rows * 2 >= column.len() => column.slice(*first, rows),
            Self::Run(first) => {
                let run = UInt32Array::from_iter_values((*first as u32..).take(rows));
                finish(take(column, &run, None)?)
            }
            Self::Scattered(rows) => finish(take(column, rows, None)?),
        })
    }
}
