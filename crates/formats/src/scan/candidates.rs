//! A batch on its way through a scan's filters. Its *candidates* are the rows that filters are shown.
//!
//! A column is decoded when it is first needed, and only for the rows that are candidates then.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};

use super::Shape;
use super::row_list::RowList;
use pivotwell_operators::join::columns_where;
use pivotwell_operators::narrow_form::{for_next_step, narrow_batch, widen};
use pivotwell_runtime::batch::batch_of;

/// Decodes one of the scan's fields for some rows.
pub(super) trait Decode {
    fn read(&mut self, field: usize, rows: &RowList) -> Result<ArrayRef>;

    /// Only the values that are not NULL, and which of the rows have those. `None` if it read nothing.
    fn read_present(&mut self, _: usize, _: &RowList) -> Result<Option<(ArrayRef, BooleanBuffer)>> {
        Ok(None)
    }
}

/// For rows that come with all of their columns.
pub(super) struct Decoded;

impl Decode for Decoded {
    fn read(&mut self, field: usize, _: &RowList) -> Result<ArrayRef> {
        internal_err!("field {field} is not read")
    }
}

pub(super) struct Candidates<'a> {
    pub rows: RowList,
    /// By field, the candidates' values if they have been decoded. They may be in stored form.
    stored: Vec<Option<ArrayRef>>,
    /// The same, once they have been expanded.
    expanded: Vec<Option<ArrayRef>>,
    /// Which candidates survive, unless all do.
    passing: Option<BooleanBuffer>,
    pub survivors: usize,
    decode: &'a mut dyn Decode,
}

impl<'a> Candidates<'a> {
    pub fn new(rows: RowList, stored: Vec<Option<ArrayRef>>, decode: &'a mut dyn Decode) -> Self {
        let (expanded, survivors) = (vec![None; stored.len()], rows.len());
        Self { rows, stored, expanded, passing: None, survivors, decode }
    }

    /// `passing` has a bit for each candidate.
    pub fn keep(&mut self, passing: BooleanBuffer) {
        let passing = match &self.passing {
            Some(earlier) => earlier & &passing,
            None => passing,
        };
        self.survivors = passing.count_set_bits();
        self.passing = (self.survivors < passing.len()).then_some(passing);
    }

    /// Drops a field that nothing will ask for again.
    pub fn forget(&mut self, field: usize) {
        (self.stored[field], self.expanded[field]) = (None, None);
    }

    /// Makes the survivors the only candidates. Says whether that changed anything.
    pub fn compact(&mut self) -> Result<bool> {
        let Some(passing) = self.passing.take() else { return Ok(false) };
        self.rows = self.rows.select(&passing, self.survivors);
        self.expanded.fill(None);
        columns_where(self.stored.iter_mut().flatten(), &passing)?;
        Ok(true)
    }

    /// Decodes `field`, and rejects the rows in which it is NULL, if that saves making room for the NULLs.
    pub fn drop_nulls(&mut self, field: usize) -> Result<()> {
        if self.stored[field].is_none()
            && self.passing.is_none()
            && let Some((values, present)) = self.decode.read_present(field, &self.rows)?
        {
            self.keep(present);
            self.compact()?;
            self.stored[field] = Some(values);
        }
        Ok(())
    }

    /// The candidates' values of one field, perhaps in stored form.
    pub fn stored(&mut self, field: usize) -> Result<ArrayRef> {
        let column = match self.stored[field].take() {
            Some(column) => column,
            None => self.decode.read(field, &self.rows)?,
        };
        Ok(self.stored[field].insert(column).clone())
    }

    /// The candidates as the scan yields them.
    pub fn output(&mut self, shape: &Shape) -> Result<RecordBatch> {
        let (fields, schema) = (&shape.scan.output, &shape.output);
        if !shape.yields_narrow || self.rows.len() == 0 {
            return self.batch(fields, schema);
        }
        let columns = fields.iter().zip(schema.fields()).map(|(&at, field)| {
            match self.expanded[at].clone() {
                Some(column) => Ok(column),
                None => Ok(for_next_step(&self.stored(at)?, field.data_type())?),
            }
        });
        Ok(narrow_batch(schema, columns.collect::<Result<_>>()?, self.rows.len())?)
    }

    /// The candidates' values of `fields`, in the types of `schema`.
    pub fn batch(&mut self, fields: &[usize], schema: &SchemaRef) -> Result<RecordBatch> {
        if self.rows.len() == 0 {
            return Ok(RecordBatch::new_empty(schema.clone()));
        }
        let columns = fields.iter().zip(schema.fields()).map(|(&at, field)| {
            let column = match self.expanded[at].take() {
                Some(column) => column,
                None => widen(&self.stored(at)?, field.data_type())?,
            };
            Ok(self.expanded[at].insert(column).clone())
        });
        Ok(batch_of(schema.clone(), columns.collect::<Result<_>>()?, self.rows.len())?)
    }
}
