//! Keeps a view's [barrier](pivotwell_dialect::barrier) in every plan version.
//!
//! The planner takes a tree of joins and filters apart as far as the first computed column. So where
//! that could let an expression of the reader's meet hidden rows, a column is computed on top of the
//! view. Its joins are then reordered only among themselves. Runtime filters still enter it.

use datafusion::common::Result;
use datafusion::logical_expr::lit;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{Error, QueryId, SqlState, Value};

use super::{Lowering, Node, project};
use crate::program;

/// An error in reading or computing may quote a hidden row, a hidden column, a count or the name of a
/// partition. Only its SQLSTATE is kept, and the rest goes to the log.
pub fn conceal(error: Error, query: Option<QueryId>) -> Error {
    let sqlstate = error.state.as_str();
    // These tell of the cluster's state, and clients act on their words.
    if ["08", "40", "55", "57"].iter().any(|class| sqlstate.starts_with(class)) {
        return error;
    }
    let query = query.map(|query| query.0);
    tracing::info!(
        query,
        sqlstate,
        error = error.message,
        detail = error.detail,
        "concealed an error"
    );
    let what = match error.state {
        SqlState::DIVISION_BY_ZERO => "division by zero",
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE => "a number is out of range",
        SqlState::INVALID_TEXT_REPRESENTATION => "invalid input syntax for a type",
        SqlState::CARDINALITY_VIOLATION => {
            "more than one row returned by a subquery used as an expression"
        }
        SqlState::OUT_OF_MEMORY => "out of memory",
        _ if sqlstate.starts_with("22") => "a value is invalid",
        _ => "the query failed",
    };
    Error::new(error.state, what)
        .with_detail("The rest is withheld, since it could tell of rows that a view hides.")
        .with_hint("An administrator finds it in the coordinator's log, as a concealed error.")
}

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
