//! The query that writes the rows of several small inserts as one file.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use pivotwell_catalog::{Layout, Table, is_equal_as_stored};
use pivotwell_dialect::{optimize, to_error};
use pivotwell_protocol::Result;
use pivotwell_runtime::batch::cast_strictly;

use super::clustering::scan_batch;
use super::{Insertion, Tables};
use crate::lower::{Lowered, lower};

impl Insertion {
    /// Whether it has no `CHECK`, and its keys can be checked on computed values, which have lost their types.
    pub fn can_be_gathered(&self) -> bool {
        let mut key_columns =
            self.layout.constraints.keys.iter().flatten().map(|&at| self.field(at));
        self.layout.checks.is_empty()
            && key_columns.all(|field| is_equal_as_stored(field) && !field.data_type().is_nested())
    }

    /// The rows of an optimized plan of [assigned](Self::assign) constants, in their columns' types. `None` if it is
    /// any other plan, or if a value fails. The insert's own query then gives the error.
    pub fn compute(&self, plan: &LogicalPlan) -> Option<RecordBatch> {
        let rows = crate::lower::constant_rows(plan).ok()?;
        let columns = rows.columns().iter().enumerate().map(|(at, column)| {
            let is_allowed = !self.layout.rules[at].required || column.logical_null_count() == 0;
            let stored =
                cast_strictly(column, self.field(at).data_type()).ok().filter(|_| is_allowed)?;
            Some((format!("assigned {at}"), stored, true))
        });
        RecordBatch::try_from_iter_with_nullable(columns.collect::<Option<Vec<_>>>()?).ok()
    }
}

impl Tables {
    /// A query for `rows`, which have the table's columns. It fails if they would repeat a key.
    pub async fn gathered_rows(
        &self,
        table: Arc<Table>,
        layout: Layout,
        rows: RecordBatch,
    ) -> Result<Lowered> {
        let mut plan = scan_batch("gathered", rows).and_then(|it| it.build()).map_err(to_error)?;
        if !layout.constraints.keys.is_empty() {
            let pinned = self.pin_stored(vec![table.clone()]).await?.remove(0);
            let existing =
                LogicalPlanBuilder::scan("files", provider_as_source(Arc::new(pinned)), None);
            let existing = existing.and_then(|it| it.build()).map_err(to_error)?;
            let checked = Insertion::new((table, layout), &[])?.check_keys(plan, Some(existing))?;
            plan = optimize(&self.0.base, checked)?;
        }
        lower(&plan, &self.0.base).await
    }
}
