//! Gives each item of a select list PostgreSQL's name for it, made unique where it must be.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, Select, SelectItem,
    SelectItemQualifiedWildcardKind, Value, visit_expressions,
};

use super::Naming;
use crate::names::{folded, numbered, of_item};
use crate::parse::take;

/// Only the outermost select list has a `naming`. The others' names can be referred to.
pub fn name(select: &mut Select, order_by: Option<&mut OrderBy>, naming: Option<Naming>) {
    let sort_keys = match order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys.as_mut_slice(),
        _ => &mut [],
    };
    let names: Vec<Option<String>> = select.projection.iter().map(of_item).collect();
    let mut renamed = vec![];
    for (at, name) in names.iter().enumerate() {
        let Some(name) = name else { continue };
        let repeats = names[..at].iter().flatten().any(|earlier| earlier == name);
        let clashes = repeats
            || naming == Some(Naming::Numbered)
            || naming.is_some() && hides_input(&select.projection[at], name, sort_keys)
            || is_in_wildcard(select, at, name);
        let item = &mut select.projection[at];
        if !clashes && matches!(item, SelectItem::UnnamedExpr(expr) if is_column(expr)) {
            continue;
        }
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            continue;
        };
        let alias =
            Ident::with_quote('"', if clashes { numbered(name, at + 1) } else { name.clone() });
        if !sort_keys.is_empty() {
            renamed.push(Renamed {
                name: (!repeats).then_some(name),
                expr: expr.clone(),
                alias: alias.clone(),
            });
        }
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
    }

    for key in sort_keys {
        if let Some(item) = renamed.iter().find(|item| item.is_meant_by(&key.expr)) {
            key.expr = Expr::Identifier(item.alias.clone());
        }
    }
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().for_each(|key| resolve_position(key, &select.projection));
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        keys.iter_mut().for_each(|key| super::grouping_sets::spell_out(key, &select.projection));
        drop_repeats(keys);
    }
    for item in &mut select.projection {
        // DataFusion's yields a list, and PostgreSQL's yields rows.
        if let SelectItem::ExprWithAlias { expr, .. } = item
            && matches!(expr, Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("generate_series"))
        {
            *expr = super::exprs::call("unnest", vec![take(expr)]);
        }
    }
}

struct Renamed<'a> {
    /// Unless an earlier item has it.
    name: Option<&'a String>,
    expr: Expr,
    alias: Ident,
}

impl Renamed<'_> {
    fn is_meant_by(&self, key: &Expr) -> bool {
        match key {
            Expr::Identifier(name) => self.name == Some(&folded(name)),
            Expr::Value(_) => false,
            _ => *key == self.expr,
        }
    }
}

/// Within an expression of `ORDER BY`, a name means the input's column before the output's.
fn hides_input(item: &SelectItem, name: &str, sort_keys: &[OrderByExpr]) -> bool {
    let mentions = |expr: &Expr| {
        let search = visit_expressions(expr, |part| match part {
            Expr::Identifier(column) if folded(column) == name => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        search.is_break()
    };
    let input_has_name = match item {
        SelectItem::UnnamedExpr(expr) => !is_column(expr),
        SelectItem::ExprWithAlias { expr, .. } => mentions(expr),
        _ => false,
    };
    input_has_name && sort_keys.iter().any(|key| !is_column(&key.expr) && mentions(&key.expr))
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// Whether an item is named after a column that a wildcard beside it surely yields too.
fn is_in_wildcard(select: &Select, at: usize, name: &str) -> bool {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) =
        &select.projection[at]
    else {
        return false;
    };
    let mut expr = expr;
    while let Expr::Cast { expr: inner, .. } | Expr::Nested(inner) = expr {
        expr = inner;
    }
    let (table, column) = match expr {
        Expr::Identifier(column) => (None, column),
        Expr::CompoundIdentifier(parts) if parts.len() == 2 => (Some(folded(&parts[0])), &parts[1]),
        _ => return false,
    };
    let has_one_table = matches!(select.from.as_slice(), [only] if only.joins.is_empty());
    let covers = |item: &SelectItem| match item {
        SelectItem::Wildcard(options) => {
            options.opt_exclude.is_none() && options.opt_except.is_none()
        }
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(of), options) => {
            let of = of.0.last().and_then(|part| part.as_ident()).map(folded);
            (has_one_table || of == table)
                && options.opt_exclude.is_none()
                && options.opt_except.is_none()
        }
        _ => false,
    };
    folded(column) == name && select.projection.iter().any(covers)
}

pub fn resolve_position(key: &mut Expr, items: &[SelectItem]) {
    let Expr::Value(constant) = key else { return };
    let Value::Number(position, _) = &constant.value else { return };
    let item =
        position.parse::<usize>().ok().and_then(|position| items.get(position.checked_sub(1)?));
    if let Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item {
        *key = expr.clone();
    }
}

fn drop_repeats(keys: &mut Vec<Expr>) {
    let is_set =
        |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    for key in std::mem::take(keys) {
        if is_set(&key) || !keys.contains(&key) {
            keys.push(key);
        }
    }
}
