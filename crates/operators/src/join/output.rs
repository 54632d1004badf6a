//! Turns row numbers into batches.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use pivotwell_protocol::Side;

use super::batches::shed_strings;
use super::build_rows::BuildRows;
use super::candidates::Pairs;
use super::picker::Picker;
use crate::narrow_form::{narrow_batch, widen};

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
    /// Whether columns may be left [narrow](crate::narrow_form).
    pub is_narrow: bool,
    origins: Vec<Origin>,
}

impl FromIterator<(Field, Origin)> for Projection {
    fn from_iter<I: IntoIterator<Item = (Field, Origin)>>(columns: I) -> Self {
        let (fields, origins): (Vec<_>, _) = columns.into_iter().unzip();
        Self { schema: Arc::new(Schema::new(fields)), is_narrow: false, origins }
    }
}

/// What row numbers refer to.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub probe: Option<&'a RecordBatch>,
    pub build: &'a BuildRows,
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
                    let picker = probe.get_or_insert_with(|| Picker::new(&pairs.probe, rows));
                    let mut picked = picker.pick(batch.column(at))?;
                    if !self.is_narrow {
                        picked = widen(&picked, field.data_type())?;
                    }
                    if picker.shares(batch.num_rows()) { picked } else { finish(picked) }
                }
                (Origin::Column(Side::Build, at), ..) => {
                    let picker = build.get_or_insert_with(|| Picker::new(&pairs.build, rows));
                    let picked = match self.is_narrow {
                        true => sources.build.pick_narrow(at, picker)?,
                        false => sources.build.pick(at, picker)?,
                    };
                    if picker.shares(sources.build.len()) { picked } else { finish(picked) }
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
        Ok(narrow_batch(&self.schema, columns, rows)?)
    }
}
