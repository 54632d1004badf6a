//! A projection whose output schema is given rather than derived.
//!
//! DataFusion's operators name and type their outputs themselves, and mark some as never NULL.
//! This one brings any of them back to what the program says, so that outputs of different plans
//! are interchangeable. It passes on no knowledge of order or constants, and costs nothing to make.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties,
};
use futures::StreamExt;
use itertools::Itertools;

use super::Plan;

#[derive(Clone, Debug)]
pub(super) struct ProjectExec {
    input: Plan,
    /// One for each field of the output.
    values: Arc<[Arc<dyn PhysicalExpr>]>,
    rows: Arc<AtomicU64>,
    properties: Arc<PlanProperties>,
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
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(1),
            input.pipeline_behavior(),
            input.boundedness(),
        ));
        Ok(Self { input, values: values.into(), rows: Arc::default(), properties })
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

    fn project(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (schema, rows) = (self.schema(), batch.num_rows());
        let columns = self.values.iter().zip(schema.fields()).map(|(value, field)| {
            let column = value.evaluate(batch)?.into_array(rows)?;
            if column.data_type() == field.data_type() {
                return Ok(column);
            }
            let strict = CastOptions { safe: false, ..CastOptions::default() };
            Ok(cast_with_options(&column, field.data_type(), &strict)?)
        });
        let columns = columns.collect::<Result<_>>()?;
        self.rows.fetch_add(rows as u64, Ordering::Relaxed);
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
    }
}

impl ExecutionPlan for ProjectExec {
    fn name(&self) -> &str {
        "ProjectExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        match <[Plan; 1]>::try_from(children) {
            Ok([input]) => Ok(Arc::new(Self { input, ..Self::clone(&self) })),
            Err(_) => internal_err!("a projection has one input"),
        }
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let own = self.clone();
        let batches = self.input.execute(0, context)?.map(move |batch| own.project(&batch?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for ProjectExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ProjectExec: {}", self.values.iter().join(", "))
    }
}
