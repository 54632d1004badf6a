//! Keeps a view's [barrier](pivotwell_dialect::barrier) in every plan version.
//!
//! The planner takes a tree of joins and filters apart as far as the first computed column. So where
//! that could let an expression of the reader's meet hidden rows, a column is computed on top of the
//! view. Its joins are then reordered only among themselves. Runtime filters still enter it.

use datafusion::common::Result;
use datafusion::logical_expr::lit;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::Value;

use super::{Lowering, Node, project};
use pivotwell_executor::program;

impl Lowering {
    /// `view` has the rows that its reader may see.
    pub(super) fn fence(&mut self, view: Node) -> Result<Node> {
        if !self.definitions.is_fenced {
            return Ok(view);
        }
        view.columns.iter().for_each(|&id| self.definitions.estimator.forget_sample(id));
        // A filter reads the column, or the planner would drop it.
        let (always, data_type) = self.definitions.scalar(lit(true), None)?;
        let visible = self.definitions.result_of(always, &data_type)?;
        self.definitions.offer_name(visible, "visible");
        let predicate = self.definitions.predicate(program::column(visible))?;
        self.definitions.exprs[always.index()].fallible = true;
        self.definitions.exprs[predicate.index()].selectivity = 1.0;
        let input = project(view.relation, &view.columns, vec![(visible, Value::Expr(always))]);
        Ok(Node {
            relation: Relation::Filter { input: input.into(), predicate },
            columns: view.columns,
        })
    }
}
