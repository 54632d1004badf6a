//! Gives each item of a select list PostgreSQL's name for it, before its expression is respelled.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArguments, GroupByExpr, Ident, Query, Select, SelectFlavor,
    SelectItem, SetExpr, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::{VisitMut, visit_expressions};

use super::exprs::{call, unnamed};
use crate::names::{folded, of_item};
use crate::parse::take;

/// About the most that a row on the coordinator can list.
const LONGEST_LISTED_SERIES: i64 = 262_000;

pub fn respell(select: &mut Select) -> Result<()> {
    if select.flavor == SelectFlavor::FromFirstNoSelect {
        select.projection = vec![SelectItem::Wildcard(Default::default())];
    }
    for item in &mut select.projection {
        if let (Some(name), SelectItem::UnnamedExpr(expr)) = (of_item(item), &mut *item) {
            let alias = Ident::with_quote('"', name);
            *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
        }
    }
    long_series_as_table(select)?;
    series_as_rows(&mut select.projection);
    series_as_rows(&mut select.distinct);
    series_as_rows(&mut select.group_by);
    if let GroupByExpr::Expressions(keys, modifiers) = &mut select.group_by {
        super::grouping_sets::apply_modifier(keys, modifiers.pop())?;
        super::grouping_sets::spell_out(keys)?;
    }
    Ok(())
}

/// `SELECT generate_series(1, 1000000)` reads the series as a table, since its list would be too
/// large for a row.
fn long_series_as_table(select: &mut Select) -> Result<()> {
    let has_keys =
        !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let tests = [&select.selection, &select.having, &select.qualify];
    if !select.from.is_empty() || has_keys || tests.iter().any(|it| it.is_some()) {
        return Ok(());
    }
    if let [SelectItem::ExprWithAlias { expr, .. }] = &mut select.projection[..]
        && is_series(expr)
        && steps_of_series(expr).is_some_and(|steps| steps > LONGEST_LISTED_SERIES)
    {
        let table = format!("{expr} AS __series(__item)");
        let parser = Parser::new(&GenericDialect).try_with_sql(&table);
        let table = parser.and_then(|mut it| it.parse_table_and_joins());
        select.from.push(table.map_err(Error::internal)?);
        *expr = Expr::Identifier(Ident::new("__item"));
    }
    Ok(())
}

/// If `expr` is a plain call of `generate_series`, and its arguments are written as integers.
fn steps_of_series(expr: &Expr) -> Option<i64> {
    let text = expr.to_string().to_lowercase();
    let bounds = text.strip_prefix("generate_series(")?.strip_suffix(')')?.split(", ");
    match bounds.map(|it| it.parse().ok()).collect::<Option<Vec<i64>>>()?[..] {
        [start, stop] => stop.checked_sub(start),
        [start, stop, step] => stop.checked_sub(start)?.checked_div(step),
        _ => None,
    }
}

/// DataFusion's `generate_series` yields a list, and PostgreSQL's yields rows. It stays a list only as
/// the operand of what takes nothing else.
pub fn series_as_rows(clause: &mut impl VisitMut) {
    let _ = clause.visit(&mut Series::default());
}

/// There they are refused, as all calls that yield rows are.
pub fn series_in_values(body: &mut SetExpr) {
    let mut operands = vec![body];
    while let Some(operand) = operands.pop() {
        match operand {
            SetExpr::Values(values) => series_as_rows(values),
            SetExpr::SetOperation { left, right, .. } => operands.extend([&mut **left, right]),
            _ => {}
        }
    }
}

/// Whether it calls a function that can yield rows, perhaps in a subquery.
pub fn yields_rows(value: &Expr) -> bool {
    let search = visit_expressions(value, |part| match name_of(part) {
        Some(name) if is_series(part) || super::macros::yields_rows(&name) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

#[derive(Default)]
struct Series {
    /// How many subqueries enclose the node at hand. Each has its own turn.
    depth: usize,
    /// For each expression that encloses the node at hand, whether it takes a series as a list.
    takes_list: Vec<bool>,
}

fn name_of(expr: &Expr) -> Option<String> {
    let Expr::Function(call) = expr else { return None };
    call.name.0.last()?.as_ident().map(folded)
}

impl VisitorMut for Series {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        let is_of_lists = |name: String| match &*name {
            "array_agg" | "array_prepend" => false,
            "unnest" | "cardinality" => true,
            _ => name.starts_with("array_") || name.starts_with("list_"),
        };
        let is_of_lists = name_of(expr).is_some_and(is_of_lists);
        self.takes_list.push(match expr {
            Expr::Nested(_) => self.takes_list.last() == Some(&true),
            Expr::Cast { data_type: DataType::Array(_), .. } => true,
            Expr::CompoundFieldAccess { root: list, .. }
            | Expr::AnyOp { right: list, .. }
            | Expr::AllOp { right: list, .. } => is_series(list),
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) if is_of_lists => {
                list.args.first_mut().and_then(unnamed).is_some_and(|first| is_series(first))
            }
            _ => false,
        });
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.takes_list.pop();
        let is_call = matches!(expr, Expr::Function(_)) && is_series(expr);
        if is_call && self.depth == 0 && self.takes_list.last() != Some(&true) {
            *expr = call("unnest", vec![take(expr)]);
        }
        ControlFlow::Continue(())
    }
}

fn is_series(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_series(inner),
        other => name_of(other).as_deref() == Some("generate_series"),
    }
}
