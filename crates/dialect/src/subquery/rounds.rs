//! Finds the number of a recursion's round among the outer rows of a subquery.

use datafusion::common::Column;
use datafusion::logical_expr::{LogicalPlan, Sort};

use crate::functions::is_round_number;

/// The column that numbers the round of each row, if the rows come from a recursion that no limit has ended.
pub fn round_column(rows: &LogicalPlan) -> Option<Column> {
    find(rows, false)
}

/// Whether `sort` only puts the rounds of a recursion back in order. No written key can name their number.
pub fn restores_rounds(sort: &Sort) -> bool {
    let first = sort.expr.first().and_then(|key| key.expr.try_as_col());
    first.is_some() && first == find(&sort.input, true).as_ref()
}

#[recursive::recursive]
fn find(rows: &LogicalPlan, past_limits: bool) -> Option<Column> {
    let round_column = |rows| find(rows, past_limits);
    let position = match rows {
        LogicalPlan::Projection(select) => {
            let below = round_column(&select.input);
            select.expr.iter().map(|item| item.clone().unalias()).position(|item| {
                is_round_number(&item) || below.is_some() && item.try_as_col() == below.as_ref()
            })
        }
        LogicalPlan::SubqueryAlias(alias) => {
            alias.input.schema().maybe_index_of_column(&round_column(&alias.input)?)
        }
        LogicalPlan::Limit(_) if !past_limits => None,
        LogicalPlan::Filter(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Window(_) => (rows.inputs().into_iter())
            .find_map(|input| rows.schema().maybe_index_of_column(&round_column(input)?)),
        _ => None,
    };
    Some(rows.schema().qualified_field(position?).into())
}
