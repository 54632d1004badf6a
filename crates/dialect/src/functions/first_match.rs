//! The part of a left join's condition that has each left row keep only its first match.
//!
//! It is no test of a pair, so it must stay in its join, and that join must stay a left join.

use std::sync::LazyLock;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, SortExpr, ident, lit};

use super::{Definition, Function, as_given};
use crate::algebra::{balanced, filter, narrow, number_rows, refresh, take};

/// `__first_match_by(key, is_ascending, nulls_first, ...)`
pub static FIRST_MATCH_BY: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__first_match_by",
        as_given,
        |_| Ok(DataType::Boolean),
        |_, _| internal_err!("the order of a join's matches has left its join"),
    );
    Definition { is_strict: false, ..definition }.build()
});

pub fn first_match_by(order: Vec<SortExpr>) -> Expr {
    let args = order.into_iter().flat_map(|key| [key.expr, lit(key.asc), lit(key.nulls_first)]);
    FIRST_MATCH_BY.call(args.collect())
}

/// The order that a conjunct was made of by [`first_match_by`].
pub fn first_match_order(conjunct: &Expr) -> Option<Vec<SortExpr>> {
    let Expr::ScalarFunction(call) = conjunct else { return None };
    let key = |it: &[Expr]| SortExpr::new(it[0].clone(), it[1] == lit(true), it[2] == lit(true));
    (call.name() == FIRST_MATCH_BY.name()).then(|| call.args.chunks_exact(3).map(key).collect())
}

pub fn is_first_match(conjunct: &Expr) -> bool {
    first_match_order(conjunct).is_some()
}

/// For DataFusion's joins, which cannot keep a first match: finds all matches, and then ranks them.
pub fn rank_matches(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut join = match node {
        LogicalPlan::Join(join) if keeps_first_match(&join) => join,
        other => return Ok(Transformed::no(other)),
    };
    let (condition, schema) = (join.filter.take().unwrap_or_default(), join.schema.clone());
    let conjuncts = split_conjunction(&condition).into_iter();
    let order = conjuncts.clone().find_map(first_match_order).unwrap_or_default();
    join.filter =
        balanced(conjuncts.filter(|it| !is_first_match(it)).cloned().collect(), Expr::and);
    join.left = number_rows(take(join.left), vec![], vec![], "__left_row")?.into();
    let pairs = refresh(LogicalPlan::Join(join))?;
    let ranked = number_rows(pairs, vec![ident("__left_row")], order, "__match_rank")?;
    narrow(filter(ranked, vec![ident("__match_rank").eq(lit(1_u64))]), &schema)
        .map(Transformed::yes)
}

pub fn keeps_first_match(join: &Join) -> bool {
    join.filter.iter().flat_map(split_conjunction).any(is_first_match)
}
