//! Finds the queries that only workers can end, even if they read no table.
//!
//! There a limit suspends a recursion that is joined to other rows. The coordinator's joins wait for all
//! of one side, and hold their results back until those fill a batch.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Cte, Expr, Query, Select, SelectItem, SetExpr, SetQuantifier, TableFactor,
    TableWithJoins, Visitor,
};
use pivotwell_dialect::folded;
use pivotwell_visit::Visit;

/// Whether `query` has an endless recursion, a join or a subquery, and a limit that waits for no sort.
pub(super) fn may_limit_joined_recursion(query: &Query) -> bool {
    let mut found = Found::default();
    let _ = query.visit(&mut found);
    found.recursion && found.join && found.limit
}

/// Whether its step reads only itself, and drops no row. Any other recursion stays on the coordinator, where a
/// round takes far less time.
fn cannot_end(recursion: &Cte) -> bool {
    let SetExpr::SetOperation { set_quantifier, right, .. } = unbracketed(&recursion.query.body)
    else {
        return false;
    };
    let SetExpr::Select(step) = unbracketed(right) else { return false };
    let [TableWithJoins { relation: TableFactor::Table { name, .. }, joins }] = &step.from[..]
    else {
        return false;
    };
    let is_own = matches!(&name.0[..], [only] if only.as_ident().map(folded) == Some(folded(&recursion.alias.name)));
    let has_new_rows = *set_quantifier == SetQuantifier::All || step.projection.iter().any(counts);
    is_own && joins.is_empty() && step.selection.is_none() && has_new_rows
}

fn unbracketed(mut rows: &SetExpr) -> &SetExpr {
    while let SetExpr::Query(inner) = rows {
        rows = &inner.body;
    }
    rows
}

/// Whether it is like `n + 1`, so that no row is a copy of an earlier one.
fn counts(item: &SelectItem) -> bool {
    let (SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }) = item
    else {
        return false;
    };
    matches!(value, Expr::BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, right }
        if matches!(**left, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
            && matches!(**right, Expr::Value(_) | Expr::Interval(_)))
}

#[derive(Default)]
struct Found {
    recursion: bool,
    join: bool,
    limit: bool,
}

impl Visitor for Found {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let mut recursions =
            query.with.iter().filter(|it| it.recursive).flat_map(|it| &it.cte_tables);
        self.recursion |= recursions.any(cannot_end);
        self.limit |=
            query.order_by.is_none() && (query.limit_clause.is_some() || query.fetch.is_some());
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let tables = |it: &TableWithJoins| 1 + it.joins.len();
        self.join |= select.from.iter().map(tables).sum::<usize>() > 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.join |=
            matches!(expr, Expr::InSubquery { .. } | Expr::Exists { .. } | Expr::Subquery(_));
        ControlFlow::Continue(())
    }
}
