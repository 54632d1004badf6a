//! Makes the rows of a series a part at a time, since as one list a long series would not fit a row.
//!
//! One `unnest` yields the bounds of the parts, and a second the items between those.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result, UnnestOptions};
use datafusion::functions_nested::expr_fn::{array_length, cardinality, gen_series};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, Unnest, lit, try_cast};
use pivotwell_visit::TreeNode;

use crate::algebra::{
    any_node, columns, extend, inline, mentions, named, narrow, project, replace,
};
use crate::effects::has_volatile_function;
use crate::functions::{CAST_ITEMS, NUMERIC_SERIES, PART_BOUNDS, PART_ITEMS, as_cast};

/// `plan` is optimized, so the series that are short constants are lists by now.
pub fn in_parts(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_node(&plan, |node| mentions(node, is_series)) {
        return Ok(plan);
    }
    let mut names = Names(0);
    let rewritten = plan.transform_up(|node| match &node {
        LogicalPlan::Unnest(lists) if let Some(parts) = unnest_in_parts(lists, &mut names)? => {
            Ok(Transformed::yes(parts))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(rewritten?.data)
}

struct Names(usize);

impl Names {
    fn next(&mut self) -> Column {
        self.0 += 1;
        Column::from_name(format!("__series{}", self.0))
    }
}

pub(crate) fn is_series(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.args.len() > 1
        && ["generate_series", "time_generate_series", NUMERIC_SERIES.name()].contains(&call.name()))
}

/// What `value` is a cast of, or else `value`.
fn without_casts(mut value: &Expr) -> &Expr {
    loop {
        value = match value {
            Expr::Cast(node) => &node.expr,
            Expr::TryCast(node) => &node.expr,
            Expr::ScalarFunction(call) if call.func == *CAST_ITEMS => &call.args[0],
            _ if let Some((operand, _)) = as_cast(value) => operand,
            _ => return value,
        }
    }
}

/// The list whose items `list` numbers from 1, as for `WITH ORDINALITY` or for their order.
fn numbered_by(list: &Expr) -> Option<&Expr> {
    let args_of = |value, name| match without_casts(value) {
        Expr::ScalarFunction(call) if call.name() == name => Some(&call.args[..]),
        _ => None,
    };
    let [start, length, step @ ..] = args_of(list, "generate_series")? else { return None };
    let length = if let Some([only]) = args_of(length, "greatest") { only } else { length };
    let [items] = args_of(length, "array_length")? else { return None };
    (is_series(list) && step.iter().chain([start]).all(|it| *it == lit(1_i64))).then_some(items)
}

/// The list that `list` casts, numbers or pads, or else `list`.
fn source_of(list: &Expr) -> &Expr {
    numbered_by(list).or(null_if_empty(list)).map_or(without_casts(list), source_of)
}

/// The list that `list` is unless it is empty, as for a left join. Only an empty series has an empty part.
fn null_if_empty(list: &Expr) -> Option<&Expr> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) = list else {
        return None;
    };
    let [(test, items)] = &when_then_expr[..] else { return None };
    (**test == cardinality(*items.clone()).gt(lit(0_u64))).then_some(items)
}

/// The columns of `rows` as expressions over a plan that leaves their series to them.
#[recursive::recursive]
fn with_series_raised(rows: &LogicalPlan, names: &mut Names) -> Result<(LogicalPlan, Vec<Expr>)> {
    let LogicalPlan::Projection(select) = rows else {
        return Ok((rows.clone(), columns(rows.schema())));
    };
    let (input, below) = with_series_raised(&select.input, names)?;
    let (mut computed, mut values) = (Vec::<(Expr, Column)>::new(), vec![]);
    let mut as_column = |value: &Expr| {
        if value.as_literal().is_some() {
            return value.clone();
        }
        let known = computed.iter().find(|(own, _)| own == value && !has_volatile_function(own));
        if let Some((_, name)) = known {
            return name.clone().into();
        }
        let name = names.next();
        computed.push((value.clone(), name.clone()));
        name.into()
    };
    for item in &select.expr {
        let item = inline(item.clone().unalias(), select.input.schema(), &below)?;
        values.push(match source_of(&item) {
            whole @ Expr::ScalarFunction(series) if is_series(whole) => {
                let raised = series.func.call(series.args.iter().map(&mut as_column).collect());
                replace(item.clone(), |part| (part == whole).then(|| raised.clone()))?
            }
            _ => as_column(&item),
        });
    }
    let computed = computed.into_iter().map(|(value, name)| named(value, &name)).collect();
    Ok((project(input, computed)?, values))
}

/// `None` unless the node takes apart only one series, and perhaps numbers its items.
fn unnest_in_parts(node: &Unnest, names: &mut Names) -> Result<Option<LogicalPlan>> {
    let (input, values) = with_series_raised(&node.input, names)?;
    let (lists, others): (Vec<_>, Vec<_>) = (values.into_iter().zip(node.input.schema().columns()))
        .partition(|(_, name)| node.exec_columns.contains(name));
    let mut sources = lists.iter().map(|(it, _)| source_of(it));
    let Some(whole @ Expr::ScalarFunction(series)) = sources.next() else { return Ok(None) };
    let is_typed = |bound: &Expr| bound.get_type(input.schema()).is_ok_and(|it| !it.is_null());
    if !is_series(whole) || !series.args.iter().all(is_typed) || sources.any(|it| it != whole) {
        return Ok(None);
    }
    let others = others.into_iter().map(|(value, name)| named(value, &name)).collect();
    let (parts, [start, stop, number]) = parts_of(series, extend(input, others)?, names)?;
    let mut part = series.clone();
    (part.args[0], part.args[1]) = (start.into(), stop.into());
    let items = names.next();
    let parts = extend(parts, vec![named(Expr::ScalarFunction(part), &items)])?;

    let before = (Expr::from(number) - lit(1_i64)) * lit(PART_ITEMS);
    let positions = gen_series(before.clone() + lit(1_i64), before + length(&items), lit(1_i64));
    let of_part = |(list, name): &(Expr, Column)| {
        let own = replace(list.clone(), |it| match numbered_by(it) {
            Some(_) => Some(positions.clone()),
            None => (it == whole).then(|| items.clone().into()),
        });
        Ok(named(own?, name))
    };
    let parts = extend(parts, lists.iter().map(of_part).collect::<Result<_>>()?)?;
    let parts = narrow(parts, node.input.schema())?;
    Ok(Some(LogicalPlan::Unnest(Unnest { input: parts.into(), ..node.clone() })))
}

/// Repeats each of the `rows` for each part of its series, with the part's start, stop and number from 1.
fn parts_of(
    series: &ScalarFunction,
    rows: LogicalPlan,
    names: &mut Names,
) -> Result<(LogicalPlan, [Column; 3])> {
    let step = series.args.get(2).cloned().unwrap_or(lit(1_i64));
    let bounds = |wants_stops: bool| {
        PART_BOUNDS.call([&series.args[..2], &[step.clone(), lit(wants_stops)]].concat())
    };
    let added = [names.next(), names.next(), names.next()];
    let [starts, stops, numbers] = &added;
    let rows = extend(rows, vec![named(bounds(false), starts), named(bounds(true), stops)])?;
    let counted = gen_series(lit(1_i64), length(starts), lit(1_i64));
    let rows = extend(rows, vec![named(counted, numbers)])?;
    let options = UnnestOptions::new().with_preserve_nulls(true);
    Ok((unnest_with_options(rows, added.to_vec(), options)?, added))
}

fn length(list: &Column) -> Expr {
    try_cast(array_length(list.clone().into()), DataType::Int64)
}
