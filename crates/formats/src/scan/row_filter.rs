//! Runs a batch through a scan's filters, in order.
//!
//! Copying out the survivors costs about as much as a comparison, so a filter usually also sees
//! rows that are already rejected. If it fails on them, it is asked again without them.
//!
//! A filter of one column whose rows are codes is asked about the dictionary instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::AsArray;
use arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, FilterPredicate};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use parking_lot::Mutex;
use pivotwell_visit::TreeNode;

use super::Scan;
use super::stored_form::{codes, expand};
use super::verdicts::Verdicts;
use pivotwell_runtime::batch::batch_of;

/// The survivors are copied out before the next filter once they are fewer than one in this many.
const COMPACT_BELOW_ONE_IN: usize = 4;

/// A dictionary lasts for many batches, so it is worth testing if it is up to this many times one.
const DICTIONARY_IN_BATCHES: usize = 4;

pub(super) struct RowFilter {
    filters: Vec<Filter>,
    scanned: Arc<AtomicU64>,
}

struct Filter {
    /// The fields that it reads. `predicate` is bound to a batch of only these.
    fields: Vec<usize>,
    schema: SchemaRef,
    predicate: Arc<dyn PhysicalExpr>,
    is_volatile: bool,
    /// It would seek out each row that fails, which is slow, so it is shown none that is rejected.
    catches_errors: bool,
    /// The last dictionary that it was asked about.
    known: Mutex<Option<(ArrayRef, Option<Verdicts>)>>,
}

impl RowFilter {
    pub fn new(scan: &Scan, filters: &[Arc<dyn PhysicalExpr>]) -> Result<Self> {
        let filters = filters.iter().map(|filter| Filter::new(&scan.fields, filter));
        Ok(Self { filters: filters.collect::<Result<_>>()?, scanned: scan.scanned.clone() })
    }

    pub fn reads(&self, field: usize) -> bool {
        self.filters.iter().any(|filter| filter.fields.contains(&field))
    }

    /// `columns` has an entry for each field, and an array for each that the row filter reads.
    pub fn sift(&self, columns: Vec<Option<ArrayRef>>, rows: usize) -> Result<Sifted> {
        self.scanned.fetch_add(rows as u64, Relaxed);
        let mut sifted = Sifted::new(columns, rows);
        for filter in &self.filters {
            if !sifted.prepare() {
                break;
            }
            if filter.catches_errors {
                sifted.compact();
            }
            let passing = filter.test(&mut sifted).or_else(|error| match sifted.compact() {
                true => filter.test(&mut sifted),
                false => Err(error),
            })?;
            sifted.keep(passing);
        }
        Ok(sifted)
    }
}

impl Filter {
    fn new(all: &SchemaRef, predicate: &Arc<dyn PhysicalExpr>) -> Result<Self> {
        let mut fields: Vec<_> = collect_columns(predicate).iter().map(Column::index).collect();
        fields.sort_unstable();
        let rebound = predicate.clone().transform_up(|expr| {
            let Some(column) = expr.downcast_ref::<Column>() else {
                return Ok(Transformed::no(expr));
            };
            let position = fields.partition_point(|&field| field < column.index());
            Ok(Transformed::yes(Arc::new(Column::new(column.name(), position)) as _))
        })?;
        let (schema, is_volatile) = (Arc::new(all.project(&fields)?), is_volatile(predicate));
        let call = predicate.downcast_ref::<ScalarFunctionExpr>();
        let catches_errors = call.is_some_and(|call| call.name() == "__may_hold");
        let (predicate, known) = (rebound.data, Mutex::default());
        Ok(Self { schema, fields, predicate, is_volatile, catches_errors, known })
    }

    fn test(&self, sifted: &mut Sifted) -> Result<BooleanBuffer> {
        match self.look_up(sifted)? {
            Some(passing) => Ok(passing),
            None => self.evaluate(&sifted.batch(&self.fields, &self.schema)?),
        }
    }

    fn look_up(&self, sifted: &Sifted) -> Result<Option<BooleanBuffer>> {
        let (&[field], false) = (&self.fields[..], self.is_volatile) else { return Ok(None) };
        let data_type = self.schema.field(0).data_type();
        let coded = sifted.columns[field].as_ref().and_then(|column| codes(column, data_type));
        let Some(coded) = coded else { return Ok(None) };
        let (dictionary, mut known) = (coded.values(), self.known.lock());
        if !known.as_ref().is_some_and(|known| Arc::ptr_eq(&known.0, dictionary)) {
            *known = None;
            if dictionary.len() > DICTIONARY_IN_BATCHES * sifted.candidate_count() {
                return Ok(None);
            }
            let test = |all| self.evaluate(&RecordBatch::try_new(self.schema.clone(), vec![all])?);
            *known = Some((dictionary.clone(), Verdicts::new(dictionary, data_type, test)));
        }
        let Some((_, Some(verdicts))) = &*known else { return Ok(None) };
        Ok(Some(match &sifted.candidates {
            Some(it) => verdicts.look_up(it.selector.filter(coded.keys())?.as_primitive()),
            None => verdicts.look_up(coded.keys()),
        }))
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let verdicts = self.predicate.evaluate(batch)?.into_array(batch.num_rows())?;
        if verdicts.data_type() == &DataType::Null {
            return Ok(BooleanBuffer::new_unset(verdicts.len()));
        }
        let Some(verdicts) = verdicts.as_boolean_opt() else {
            return internal_err!("the filter {} is not boolean", self.predicate);
        };
        Ok(match verdicts.nulls() {
            Some(nulls) => verdicts.values() & nulls.inner(),
            None => verdicts.values().clone(),
        })
    }
}

/// A batch on its way through the row filter. Its *candidates* are the rows that filters are shown.
pub(super) struct Sifted {
    /// All rows of each column, perhaps in stored form.
    columns: Vec<Option<ArrayRef>>,
    /// The columns that have been cut down to the candidates and expanded so far.
    shown: Vec<Option<ArrayRef>>,
    rows: usize,
    /// Which rows are candidates, unless all are.
    candidates: Option<Candidates>,
    /// Which candidates survive, unless all do.
    passing: Option<BooleanBuffer>,
    survivors: usize,
}

struct Candidates {
    mask: BooleanBuffer,
    selector: FilterPredicate,
}

impl Sifted {
    fn new(columns: Vec<Option<ArrayRef>>, rows: usize) -> Self {
        let shown = vec![None; columns.len()];
        Self { columns, shown, rows, candidates: None, passing: None, survivors: rows }
    }

    pub fn survivors(&self) -> usize {
        self.survivors
    }

    /// Takes in all rows of more fields.
    pub fn add(&mut self, columns: Vec<Option<ArrayRef>>) {
        for (own, added) in self.columns.iter_mut().zip(columns) {
            *own = own.take().or(added);
        }
    }

    /// The survivors' values of these fields, and which rows they are.
    pub fn finish(
        mut self,
        fields: &[usize],
        schema: &SchemaRef,
    ) -> Result<(RecordBatch, BooleanBuffer)> {
        self.compact();
        let batch = self.batch(fields, schema)?;
        Ok((batch, self.candidates.map_or_else(|| BooleanBuffer::new_set(self.rows), |c| c.mask)))
    }

    /// Gets ready for the next filter, if any row is left for it.
    fn prepare(&mut self) -> bool {
        if self.survivors > 0 && self.survivors * COMPACT_BELOW_ONE_IN < self.candidate_count() {
            self.compact();
        }
        self.survivors > 0
    }

    fn candidate_count(&self) -> usize {
        self.candidates.as_ref().map_or(self.rows, |candidates| candidates.selector.count())
    }

    fn keep(&mut self, passing: BooleanBuffer) {
        let passing = match &self.passing {
            Some(earlier) => earlier & &passing,
            None => passing,
        };
        self.survivors = passing.count_set_bits();
        self.passing = (self.survivors < passing.len()).then_some(passing);
    }

    /// Makes the survivors the only candidates. Says whether that changed anything.
    fn compact(&mut self) -> bool {
        let Some(passing) = self.passing.take() else {
            return false;
        };
        let mask = match &self.candidates {
            None => passing,
            Some(candidates) => {
                let mut mask = BooleanBufferBuilder::new(self.rows);
                mask.append_n(self.rows, false);
                let rows: Vec<_> = candidates.mask.set_indices_u32().collect();
                passing.set_indices().for_each(|at| mask.set_bit(rows[at] as usize, true));
                mask.finish()
            }
        };
        let selector =
            FilterBuilder::new(&BooleanArray::new(mask.clone(), None)).optimize().build();
        self.shown.fill(None);
        self.candidates = Some(Candidates { mask, selector });
        true
    }

    /// The candidates' values of one field.
    fn column(&mut self, field: usize, data_type: &DataType) -> Result<ArrayRef> {
        if let Some(shown) = &self.shown[field] {
            return Ok(shown.clone());
        }
        let whole = self.columns[field].as_ref();
        let whole = whole.ok_or_else(|| internal_datafusion_err!("field {field} is not read"))?;
        let column = match &self.candidates {
            Some(candidates) => expand(&candidates.selector.filter(whole)?, data_type)?,
            None => expand(whole, data_type)?,
        };
        Ok(self.shown[field].insert(column).clone())
    }

    fn batch(&mut self, fields: &[usize], schema: &SchemaRef) -> Result<RecordBatch> {
        let columns = fields.iter().zip(schema.fields());
        let columns = columns.map(|(&at, field)| self.column(at, field.data_type()));
        let columns = columns.collect::<Result<_>>()?;
        Ok(batch_of(schema.clone(), columns, self.candidate_count())?)
    }
}
