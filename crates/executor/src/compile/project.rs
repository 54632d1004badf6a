//! A projection whose output schema is given rather than derived.
//!
//! DataFusion's operators name and type their outputs themselves, and mark some as never NULL.
//! This one brings any of them back to what the program says, so that outputs of different plans
//! are interchangeable. It passes on no knowledge of order or constants, and costs nothing to make.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_dialect::size;
use pivotwell_operators::kernels::{evaluate_narrow, mark_wide_columns, may_be_narrow};
use pivotwell_operators::narrow_form::{narrow_batch, narrow_rows, widen, widen_some, widened};
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::exec::{Batches, Exec, Plan};

#[derive(Clone)]
pub(super) struct ProjectExec {
    input: Plan,
    /// One for each field of the output.
    values: Arc<[Arc<dyn PhysicalExpr>]>,
    rows: Arc<AtomicU64>,
    schema: SchemaRef,
    /// Set if its batches may be narrow.
    forms: Option<Arc<Forms>>,
}

struct Forms {
    /// By column of the input, whether an expression needs it wide.
    is_wide: Vec<bool>,
    /// Of each value, if it may be narrow.
    types: Vec<Option<DataType>>,
}

impl ProjectExec {
    pub fn try_new(
        input: Plan,
        values: Vec<Arc<dyn PhysicalExpr>>,
        schema: SchemaRef,
    ) -> Result<Self> {
        if values.len() != schema.fields().len() {
            return internal_err!("{} makes {} columns for {schema}", input.name(), values.len());
        }
        Ok(Self { input, values: values.into(), rows: Arc::default(), schema, forms: None })
    }

    /// The input's columns in their order, under the fields of `schema`.
    pub fn rename(input: Plan, schema: SchemaRef) -> Result<Self> {
        let own = input.schema();
        let columns = own.fields().iter().enumerate();
        let values = columns.map(|(at, field)| Arc::new(Column::new(field.name(), at)) as _);
        Self::try_new(input, values.collect(), schema)
    }

    /// Adds to `rows` as they come through.
    pub fn counting(self, rows: &Arc<AtomicU64>) -> Self {
        Self { rows: rows.clone(), ..self }
    }

    /// A plan that widens only the columns that its expressions need.
    pub fn into_narrow_plan(self) -> Result<Plan> {
        let input = self.input.schema();
        let mut is_wide = vec![false; input.fields().len()];
        self.values.iter().try_for_each(|value| mark_wide_columns(value, &mut is_wide))?;
        let own_type = |it| may_be_narrow(it).then(|| it.data_type(&input)).transpose();
        let types = self.values.iter().map(own_type).try_collect()?;
        let forms = Some(Arc::new(Forms { is_wide, types }));
        Ok(widened(Self { input: narrow_rows(&self.input).clone(), forms, ..self }.into_plan()))
    }

    /// The projection of `batch`, in several parts if a function finds its results too large for one.
    fn in_parts(self: Arc<Self>, batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
        let mut waiting = vec![batch];
        std::iter::from_fn(move || {
            loop {
                let batch = waiting.pop()?;
                let result = self.project(&batch);
                match result.as_ref().err().and_then(size::fitting_rows) {
                    Some(most) if most < batch.num_rows() => {
                        waiting.extend(slices(batch, most).rev())
                    }
                    _ => return Some(result),
                }
            }
        })
    }

    fn project(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (schema, rows) = (self.schema(), batch.num_rows());
        let is_wide = |at: usize| self.forms.as_ref().is_some_and(|forms| forms.is_wide[at]);
        let batch = &widen_some(batch.clone(), &self.input.schema(), is_wide)?;
        let columns =
            self.values.iter().zip(schema.fields()).enumerate().map(|(at, (value, field))| {
                let column = match self.forms.as_ref().and_then(|forms| forms.types[at].as_ref()) {
                    Some(own) if own == field.data_type() => return evaluate_narrow(value, batch),
                    Some(own) => widen(&evaluate_narrow(value, batch)?, own)?,
                    None => value.evaluate(batch)?.into_array(rows)?,
                };
                Ok(cast_strictly(&column, field.data_type())?)
            });
        let columns = columns.collect::<Result<_>>()?;
        self.rows.fetch_add(rows as u64, Ordering::Relaxed);
        Ok(narrow_batch(&schema, columns, rows)?)
    }
}

impl Exec for ProjectExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let own = Arc::new(self.clone());
        let parts = move |batch| stream::iter(own.clone().in_parts(batch));
        Ok(self.input.execute(0, context)?.map_ok(parts).try_flatten().boxed())
    }
}

/// `batch`, in parts of at `most` so many rows.
pub(super) fn slices(
    batch: RecordBatch,
    most: usize,
) -> impl DoubleEndedIterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows.max(1)).step_by(most).map(move |at| batch.slice(at, most.min(rows - at)))
}

impl fmt::Display for ProjectExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ProjectExec: {}", self.values.iter().join(", "))
    }
}
