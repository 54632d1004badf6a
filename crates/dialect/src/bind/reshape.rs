//! `PIVOT` and `UNPIVOT` after an item of `FROM`, each as a `SELECT` from that item.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, ExprWithAlias, GroupByExpr, Ident, SelectItem, Value,
};
use itertools::Itertools;
use pivotwell_visit::visit_expressions_mut;

use super::from::Relation;
use super::select::Clauses;
use super::{Binder, syntax_error};
use crate::names::folded;
use crate::session::is_aggregate;
use crate::syntax::{binary, call};

impl Binder<'_> {
    /// Groups by the columns that neither the `aggregates` nor the `key` read. Each aggregate becomes a column
    /// for each of the key's `values`.
    pub(super) fn pivot_rows(
        &mut self,
        rows: Relation,
        aggregates: &[ExprWithAlias],
        key: &Expr,
        values: &[ExprWithAlias],
    ) -> Result<LogicalPlan> {
        let groups =
            self.unread_columns(&rows, aggregates.iter().map(|it| &it.expr).chain([key]))?;
        let mut items = groups.iter().cloned().map(SelectItem::UnnamedExpr).collect_vec();
        for (value, aggregate) in values.iter().cartesian_product(aggregates) {
            let name = match (&aggregate.alias, aggregates) {
                (Some(suffix), _) => format!("{}_{}", label(value)?, folded(suffix)),
                (None, [_]) => label(value)?,
                (None, _) => {
                    return Err(syntax_error("several aggregates of a PIVOT need an alias each"));
                }
            };
            let test = match &value.expr {
                Expr::Value(it) if it.value == Value::Null => Expr::IsNull(key.clone().into()),
                other => binary(key.clone(), BinaryOperator::Eq, other.clone()),
            };
            items.push(named(filtered(aggregate.expr.clone(), &test)?, name));
        }
        let group_by = GroupByExpr::Expressions(groups, vec![]);
        self.select_from(rows, Clauses { items, group_by, ..Clauses::all() })
    }

    /// Makes a row of each of the `columns`, with its `name` and its `value`.
    pub(super) fn unpivot_columns(
        &mut self,
        rows: Relation,
        [name, value]: [&Ident; 2],
        columns: &[ExprWithAlias],
        keeps_nulls: bool,
    ) -> Result<LogicalPlan> {
        let others = self.unread_columns(&rows, columns.iter().map(|it| &it.expr))?;
        let each = |elem| call("unnest", vec![Expr::Array(ast::Array { elem, named: true })]);
        let labels =
            columns.iter().map(|it| Ok(Expr::value(Value::SingleQuotedString(label(it)?))));
        let made = [
            named(each(labels.collect::<Result<_>>()?), folded(name)),
            named(each(columns.iter().map(|it| it.expr.clone()).collect()), folded(value)),
        ];
        let is_list = |it: &super::scope::Entry| {
            crate::functions::item_type(it.field.data_type()).is_some()
                && !others.contains(&column_named(&it.name))
        };
        if rows.scope.columns.iter().any(is_list) {
            return not_impl_err!("UNPIVOT of arrays is not supported");
        }
        let items = others.into_iter().map(SelectItem::UnnamedExpr).chain(made).collect();
        let all = self.select_from(rows, Clauses { items, ..Clauses::all() })?;
        let selection =
            (!keeps_nulls).then(|| Expr::IsNotNull(Expr::Identifier(value.clone()).into()));
        self.select_from(Relation::of(all), Clauses { selection, ..Clauses::all() })
    }

    fn unread_columns<'e>(
        &mut self,
        rows: &Relation,
        readers: impl Iterator<Item = &'e Expr>,
    ) -> Result<Vec<Expr>> {
        let bound: Vec<_> = self.within(rows.scope.clone(), |binder| {
            readers.map(|it| binder.expr(it.clone())).collect()
        })?;
        let read: HashSet<_> = bound.iter().flat_map(|it| it.column_refs()).collect();
        let unread = rows.scope.columns.iter().filter(|it| !read.contains(&it.column));
        Ok(unread.map(|it| column_named(&it.name)).collect())
    }
}

fn column_named(name: &str) -> Expr {
    Expr::Identifier(Ident::with_quote('"', name))
}

fn named(expr: Expr, name: String) -> SelectItem {
    SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) }
}

/// Its alias, or else the constant or the column's name.
fn label(ExprWithAlias { expr, alias }: &ExprWithAlias) -> Result<String> {
    Ok(match (alias, expr) {
        (Some(name), _) | (_, Expr::Identifier(name)) => folded(name),
        (_, Expr::Value(constant)) if let Value::SingleQuotedString(text) = &constant.value => {
            text.clone()
        }
        (_, Expr::Value(constant))
            if matches!(constant.value, Value::Number(..) | Value::Boolean(_)) =>
        {
            constant.to_string()
        }
        _ => {
            return Err(syntax_error(
                "in PIVOT and UNPIVOT, only a name or a plain constant needs no alias",
            ));
        }
    })
}

/// The `aggregate`, of only the rows that pass the `test`.
fn filtered(mut aggregate: Expr, test: &Expr) -> Result<Expr> {
    let mut has_call = false;
    let search = visit_expressions_mut(&mut aggregate, |part| {
        match part {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {
                return ControlFlow::Break(());
            }
            Expr::Function(call) if call.over.is_some() => return ControlFlow::Break(()),
            Expr::Function(call) if is_aggregate(&call.name.to_string().to_lowercase()) => {
                let earlier = call.filter.take().into_iter();
                call.filter = Some(
                    earlier
                        .fold(test.clone(), |own, it| binary(own, BinaryOperator::And, *it))
                        .into(),
                );
                has_call = true;
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
    match has_call && search.is_continue() {
        true => Ok(aggregate),
        false => Err(syntax_error("PIVOT takes aggregates, with no window or subquery")),
    }
}
