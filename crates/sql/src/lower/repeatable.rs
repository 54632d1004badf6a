//! Finds calls that see the order of their rows, in a place where that cannot change the answer.
//!
//! Their rows can then be computed again after a loss, like any others.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, SortExpr};
use pivotwell_dialect::effects::reads_only_sorted;
use pivotwell_executor::program;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{ColumnId, Value, Window};

use super::Lowering;

impl Lowering {
    /// `items` are all that is computed from `input`. A shared aggregate is left alone, since its lists are
    /// stored before they are sorted.
    pub(super) fn note_sorted_lists(&mut self, items: &[Expr], input: &Relation) -> Result<()> {
        let (mut below, mut read) = (input, Vec::<ColumnId>::new());
        while let Relation::Project { input, columns } = below {
            for &(column, value) in columns {
                match value {
                    Value::Expr(expr) => read.extend(&self.definitions.exprs[expr.index()].columns),
                    Value::Column(source) if source != column => read.push(source),
                    _ => {}
                }
            }
            below = input;
        }
        let Relation::Aggregate { aggregate, .. } = below else { return Ok(()) };
        for call in aggregate.calls.iter().filter(|it| self.unordered_lists.contains(&it.output)) {
            let list = program::column(call.output);
            let list_type = self.definitions.program.data_type(call.output)?;
            if !read.contains(&call.output)
                && items.iter().all(|item| reads_only_sorted(item, &list, list_type))
            {
                self.definitions.exprs[call.call.index()].volatile = false;
            }
        }
        Ok(())
    }

    /// Rows that tie in all their `columns` cannot be told apart, as in `INTERSECT ALL`. No argument of the
    /// window's calls is volatile.
    pub(super) fn note_equal_ties(
        &mut self,
        window: &Window,
        order: &[SortExpr],
        columns: &[ColumnId],
    ) {
        let is_key = |&column: &ColumnId| {
            window.partition.contains(&column)
                || order.iter().any(|key| key.expr == program::column(column))
        };
        // The zeros of a float tie. Other values that are equal and not the same are not their own keys.
        let is_exact = |it: &DataType| !it.is_floating() && !it.is_nested();
        let program = &self.definitions.program;
        if columns.iter().all(|it| is_key(it) && program.data_type(*it).is_ok_and(is_exact)) {
            for (_, call) in &window.calls {
                self.definitions.exprs[call.index()].volatile = false;
            }
        }
    }
}
