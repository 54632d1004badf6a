//! Gives each item of a select list PostgreSQL's name for it, made unique where it must be.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, Select,
    SelectFlavor, SelectItem, SelectItemQualifiedWildcardKind, Value, visit_expressions,
};
use pivotwell_protocol::{Error, Result, SqlState};

use super::Naming;
use crate::names::{folded, numbered, of_item};
use crate::parse::take;

/// `value REPLACING column` is the value, if there is such a column.
pub const REPLACING: &str = "replacing";

/// Only the outermost select list has a `naming`. The others' names can be referred to.
pub fn name(
    select: &mut Select,
    order_by: Option<&mut OrderBy>,
    naming: Option<Naming>,
) -> Result<()> {
    respell_wildcards(select);
    let sort_keys = match order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys.as_mut_slice(),
        _ => &mut [],
    };
    let names: Vec<Option<String>> = select.projection.iter().map(of_item).collect();
    let meant = sort_keys.iter().map(|key| item_meant(&key.expr, &select.projection, &names));
    let meant = meant.collect::<Result<Vec<_>>>()?;
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().for_each(|key| as_position(key, &select.projection));
    }
    super::draws::keep_apart(select)?;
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
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
    }

    for (key, item) in sort_keys.iter_mut().zip(meant) {
        if let Some(SelectItem::ExprWithAlias { alias, .. }) = item.map(|at| &select.projection[at])
        {
            key.expr = Expr::Identifier(alias.clone());
        }
    }
    if let Some(Distinct::On(keys)) = &mut select.distinct {
        keys.iter_mut().for_each(|key| resolve_position(key, &select.projection));
    }
    if let GroupByExpr::Expressions(keys, modifiers) = &mut select.group_by {
        super::grouping_sets::apply_modifier(keys, modifiers.pop())?;
        super::grouping_sets::spell_out(keys, &select.projection)?;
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
    Ok(())
}

/// The planner takes a lone `FROM` for a list of no columns. In `REPLACE`, it does not fold a
/// column's name, and skips one that it does not find.
fn respell_wildcards(select: &mut Select) {
    if select.flavor == SelectFlavor::FromFirstNoSelect {
        select.flavor = SelectFlavor::Standard;
        select.projection = vec![SelectItem::Wildcard(Default::default())];
    }
    for item in &mut select.projection {
        let (table, options) = match item {
            SelectItem::Wildcard(options) => (&[][..], options),
            SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(of),
                options,
            ) => (&of.0[..], options),
            _ => continue,
        };
        for replaced in options.opt_replace.iter_mut().flat_map(|list| &mut list.items) {
            replaced.column_name = Ident::with_quote('"', folded(&replaced.column_name));
            let column = match table.last().and_then(|part| part.as_ident()) {
                Some(table) => {
                    Expr::CompoundIdentifier(vec![table.clone(), replaced.column_name.clone()])
                }
                None => Expr::Identifier(replaced.column_name.clone()),
            };
            let op = BinaryOperator::Custom(REPLACING.into());
            replaced.expr = super::exprs::binary(take(&mut replaced.expr), op, column);
        }
    }
}

/// The item that a sort key stands for. Of those with its name, an alias comes before a column, and
/// a column before an expression that is only called after one, as a cast is.
fn item_meant(key: &Expr, items: &[SelectItem], names: &[Option<String>]) -> Result<Option<usize>> {
    let items = items.iter().enumerate().filter_map(|(at, item)| match item {
        SelectItem::ExprWithAlias { expr, .. } => Some((0, at, expr)),
        SelectItem::UnnamedExpr(expr) => Some((if is_column(expr) { 1 } else { 2 }, at, expr)),
        _ => None,
    });
    let name = match key {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::Value(_) => return Ok(None),
        _ => return Ok(items.into_iter().find(|(.., expr)| *expr == key).map(|(_, at, _)| at)),
    };
    let mut named: Vec<_> = items.filter(|(_, at, _)| names[*at] == name).collect();
    named.sort_by_key(|(rank, ..)| *rank);
    let Some(&(rank, at, expr)) = named.first() else { return Ok(None) };
    // A name without a table can only be of the one table that has it.
    let is_bare = |expr: &Expr| matches!(expr, Expr::Identifier(_));
    let differs = |other: &Expr| other != expr && !(rank == 1 && (is_bare(expr) || is_bare(other)));
    if named.iter().any(|(own, _, other)| *own == rank && differs(other)) {
        let message = format!("ORDER BY \"{}\" is ambiguous", name.unwrap_or_default());
        return Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message));
    }
    Ok(Some(at))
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

/// So that a key which repeats an item still does when the item has been respelled.
fn as_position(key: &mut Expr, items: &[SelectItem]) {
    let repeats = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => expr == key,
        _ => false,
    };
    if let Some(at) = items.iter().position(repeats).filter(|_| !matches!(key, Expr::Value(_))) {
        *key = Expr::value(Value::Number((at + 1).to_string(), false));
    }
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
