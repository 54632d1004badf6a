//! Bounds on a plan, for what its text does not show: `NOT IN` reads its subquery twice, and
//! `coalesce` and `BETWEEN` repeat their operands, at each level of nesting.
//!
//! A query's joins are ordered outside its sandbox, and are planned again on the
//! thread that serves all queries.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use pivotwell_visit::TreeNode;

use super::too_many;
use crate::error::raise;

const MOST_NODES: usize = 20_000;
const MOST_JOINS: usize = 256;
/// Of the operands that simplifying one expression adds by repeating them.
const MOST_REPEATS: usize = 100_000;

pub fn check_plan(plan: &LogicalPlan) -> Result<()> {
    let (mut nodes, mut joins) = (0, 0);
    let counting = plan.apply(|node| {
        nodes += 1;
        joins += usize::from(matches!(node, LogicalPlan::Join(_)));
        match (nodes > MOST_NODES, joins > MOST_JOINS) {
            (true, _) => Err(raise(too_many(MOST_NODES, "steps in its plan"))),
            (_, true) => Err(raise(too_many(MOST_JOINS, "joins, counting those of subqueries"))),
            _ => Ok(TreeNodeRecursion::Continue),
        }
    });
    counting.map(drop)
}

pub fn check_repeats(expr: &Expr) -> Result<()> {
    match sizes(expr) {
        (written, simplified) if simplified / 4 <= written + MOST_REPEATS / 4 => Ok(()),
        _ => Err(raise(too_many(MOST_REPEATS, "operands that coalesce and BETWEEN repeat"))),
    }
}

/// How many nodes it has, and about how many once DataFusion has turned its calls into `CASE`.
#[recursive::recursive]
fn sizes(expr: &Expr) -> (usize, usize) {
    let mut repeated = match expr {
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl") => {
            call.args.len().saturating_sub(1)
        }
        Expr::Between(_) => 1,
        _ => 0,
    };
    let (mut written, mut simplified) = (1_usize, 1_usize);
    let _ = expr.apply_children(|operand| {
        let (own, grown) = sizes(operand);
        written += own;
        simplified = simplified.saturating_add(grown.saturating_mul(1 + repeated.min(1)));
        repeated = repeated.saturating_sub(1);
        Ok(TreeNodeRecursion::Continue)
    });
    (written, simplified)
}
