//! Calls that only the coordinator knows, such as `pg_get_userbyid(relowner)`, in a query that workers run.
//!
//! The catalog's rows are read before the query starts. So each result is computed here, and the call
//! becomes a `CASE` that lists them.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::concat;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, Operator, binary_expr, lit};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;
use pivotwell_executor::program::{self, Program};
use pivotwell_protocol::ColumnId;
use pivotwell_runtime::batch::batch_of;
use pivotwell_visit::TreeNode;

use super::definitions::columns_of;

#[derive(Default)]
pub(super) struct CatalogRows {
    /// Each table that travels in the program, and its columns.
    pub tables: Vec<(RecordBatch, Vec<ColumnId>)>,
}

impl CatalogRows {
    /// A call that reads any other table stays, and cannot be sent.
    pub fn with_results(&self, expr: &Expr, program: &Program) -> Result<Expr> {
        let replaced = expr.clone().transform_down(|part| {
            let is_unknown = matches!(&part, Expr::ScalarFunction(call) if !pivotwell_dialect::is_scalar(call.name()));
            Ok(match is_unknown && !part.is_volatile() {
                true if let Some(results) = self.results(&part, program)? => {
                    Transformed::new(results, true, TreeNodeRecursion::Jump)
                }
                _ => Transformed::no(part),
            })
        });
        Ok(replaced?.data)
    }

    fn results(&self, call: &Expr, program: &Program) -> Result<Option<Expr>> {
        let read = columns_of(call);
        let of_table = |(rows, own): &(RecordBatch, Vec<ColumnId>)| {
            let values = read
                .iter()
                .map(|id| Some(Arc::clone(rows.column(own.iter().position(|it| it == id)?))));
            Some((values.collect::<Option<Vec<_>>>()?, rows.num_rows()))
        };
        let Some((values, count)) = self.tables.iter().find_map(of_table) else { return Ok(None) };
        // An outer join can add a row of NULLs.
        let padded = values.iter().map(|it| concat(&[it, &new_null_array(it.data_type(), 1)]));
        let count = count + 1;
        let rows = batch_of(program.schema(&read)?, padded.try_collect()?, count)?;
        let bound = create_physical_expr(
            call,
            &DFSchema::try_from(rows.schema())?,
            &Default::default(),
            &Default::default(),
        )?;
        let results = bound.evaluate(&rows)?.into_array(count)?;
        let mut arms = vec![];
        for row in 0..count {
            let mut is_this_row = lit(true);
            for (&id, values) in read.iter().zip(rows.columns()) {
                let value = lit(ScalarValue::try_from_array(values, row)?);
                is_this_row = is_this_row.and(binary_expr(
                    program::column(id),
                    Operator::IsNotDistinctFrom,
                    value,
                ));
            }
            arms.push((is_this_row, lit(ScalarValue::try_from_array(&results, row)?)));
        }
        let arms = arms.into_iter().unique().map(|(test, result)| (test.into(), result.into()));
        Ok(Some(Expr::Case(Case::new(None, arms.collect(), None))))
    }
}
