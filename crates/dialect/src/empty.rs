//! Drops the `SELECT`s that read a table which is known never to have rows.
//!
//! Tools ask PostgreSQL's catalog about triggers, sequences and policies in SQL that uses its rarest
//! types and functions. There are no such things here, so those parts need not be understood.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, JoinOperator, ObjectName, Query, Select, SelectItem, SetExpr,
    TableFactor, TableWithJoins, Value, VisitorMut,
};
use pivotwell_visit::VisitMut;

use crate::names::{folded, of_item};
use crate::session::is_aggregate;

/// What is left of each has the same names, and no types.
pub fn assume_empty(query: &mut Query, is_empty: &dyn Fn(&ObjectName) -> bool) {
    let _ = query.visit(&mut Pruner { is_empty });
}

struct Pruner<'a> {
    is_empty: &'a dyn Fn(&ObjectName) -> bool,
}

impl Pruner<'_> {
    fn has_no_rows(&self, from: &TableWithJoins) -> bool {
        use JoinOperator::*;
        from.joins.iter().fold(self.is_empty(&from.relation), |left, join| {
            let right = self.is_empty(&join.relation);
            match join.join_operator {
                Join(_) | Inner(_) | CrossJoin(_) => left || right,
                Left(_) | LeftOuter(_) => left,
                Right(_) | RightOuter(_) => right,
                _ => left && right,
            }
        })
    }

    fn is_empty(&self, table: &TableFactor) -> bool {
        match table {
            TableFactor::Table { name, args: None, .. } => (self.is_empty)(name),
            TableFactor::NestedJoin { table_with_joins, .. } => self.has_no_rows(table_with_joins),
            TableFactor::Derived { subquery, .. } => matches!(subquery.body.as_ref(),
                SetExpr::Select(select) if select.from.is_empty() && select.selection == Some(never())),
            _ => false,
        }
    }
}

impl VisitorMut for Pruner<'_> {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.from.iter().any(|from| self.has_no_rows(from)) {
            prune(select);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if matches!(query.body.as_ref(), SetExpr::Select(select) if select.from.is_empty() && select.selection.as_ref().is_some_and(|it| matches!(it, Expr::Value(_))))
        {
            query.order_by = None;
        }
        ControlFlow::Continue(())
    }
}

fn never() -> Expr {
    Expr::value(Value::Boolean(false))
}

/// Aggregates without groups still yield a row.
fn prune(select: &mut Select) {
    let Some(names) = select.projection.iter().map(of_item).collect::<Option<Vec<_>>>() else {
        return;
    };
    let GroupByExpr::Expressions(groups, _) = &mut select.group_by else { return };
    let is_set = |it: &Expr| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    if groups.iter().any(is_set) || (groups.is_empty() && select.having.is_some()) {
        return;
    }
    let mut totals = OfNothing { depth: 0, found: false };
    if std::mem::take(groups).is_empty() {
        let _ = select.projection.visit(&mut totals);
    }
    for (item, name) in select.projection.iter_mut().zip(names) {
        let expr = match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
                if totals.found =>
            {
                crate::parse::take(expr)
            }
            _ => Expr::value(Value::Null),
        };
        *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) };
    }
    (select.from, select.having, select.distinct) = (vec![], None, None);
    select.selection = Some(Expr::value(Value::Boolean(totals.found)));
}

/// Replaces each aggregate of one `SELECT` by its result over no rows.
struct OfNothing {
    /// Of subqueries.
    depth: usize,
    found: bool,
}

impl VisitorMut for OfNothing {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && self.depth == 0
            && call.over.is_none()
            && let Some(name) = call.name.0.last().and_then(|it| it.as_ident()).map(folded)
            && is_aggregate(&name)
        {
            self.found = true;
            let zero = Value::Number("0".into(), false);
            *expr = Expr::value(if name == "count" { zero } else { Value::Null });
        }
        ControlFlow::Continue(())
    }
}
