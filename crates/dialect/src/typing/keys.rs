//! Has every node that compares, sorts or groups do so by a key, where Arrow's order is not SQL's:
//! an interval by its length, and an array, a row or `jsonb` by the bytes of [`ORDER_KEY`].
//!
//! So hashing, top-N, runtime filters and skipping need to know nothing of these types.
//! `functions/time/order.rs` and `functions/order.rs` have the keys.

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::expr::{AggregateFunction, Case, ScalarFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, ScalarUDF, Window, cast, lit, when,
};
use pivotwell_protocol::Error;

use super::text::{
    collect_characters, has_own_spaces, holds_text, is_trimmed, pick_text, trimmed, width,
    with_padding,
};
use crate::aggregates::{
    ARRAY_AGG, SPREAD, SQUARES, SUM, ZERO_LIKE, is_exact_aggregate, spread_named,
};
use crate::algebra::{aggregate, columns, contains, map_exprs, named, project, take};
use crate::effects::is_fallible;
use crate::error::raise;
use crate::functions::time::{
    DISTINCT_INTERVALS, INTERVAL, INTERVAL_KEY, INTERVAL_OF_KEY, INTERVAL_PERCENTILE,
    INTERVAL_SPAN, LONGEST, SHORTEST, holds_interval,
};
use crate::functions::{
    ADD, DIVIDE, GREATEST_FLOAT, Json, KEYED, KEYED_CHARACTERS, LEAST_FLOAT, NULL_IF,
    NULL_IF_FLOAT, OF_KEYED, ORDER_KEY, SORT_LIST, TO_CHARACTER, TRIM_ITEMS, TRIMMED,
    WITHOUT_REPEATS, direction, holds_plain_numeric, is_equal_by_key, is_ordered_by_key,
    is_plain_numeric, numeric_type, padded_width,
};
use crate::subquery::is_subquery;

fn has_interval(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|data_type| holds_interval(&data_type))
}

fn is_composite(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|data_type| is_ordered_by_key(&data_type))
}

fn is_float(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|data_type| data_type.is_floating())
}

fn is_json(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|data_type| Json::of(&data_type).is_some())
}

/// Whether it is a map of plain `numeric`s, or holds one. It has no key, so it is compared without their zeros.
fn is_numeric_map(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|it| holds_plain_numeric(&it) && !is_ordered_by_key(&it))
}

/// Whether two values that are equal can have different bytes.
fn has_spellings(value: &Expr, schema: &DFSchema) -> bool {
    has_own_spaces(value, schema) || value.get_type(schema).is_ok_and(|it| type_has_spellings(&it))
}

pub fn type_has_spellings(data_type: &DataType) -> bool {
    holds_interval(data_type) || is_equal_by_key(data_type)
}

/// A recursive `UNION` does not compare such a column. It has another for the column's key.
pub fn field_has_spellings(field: &Field) -> bool {
    type_has_spellings(field.data_type())
        || padded_width(field) == Some(0) && holds_text(field.data_type())
}

/// What a value is compared by.
pub fn key_of(value: Expr, schema: &DFSchema) -> Expr {
    match value {
        _ if is_composite(&value, schema) => ORDER_KEY.call(vec![trimmed(value, schema)]),
        _ if has_interval(&value, schema) => INTERVAL_SPAN.call(vec![value]),
        _ if is_numeric_map(&value, schema) => TRIMMED.call(vec![value]),
        _ => trimmed(value, schema),
    }
}

fn measure<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) {
    values.into_iter().for_each(|value| *value = key_of(std::mem::take(value), schema));
}

/// The same, where only equality counts.
fn equate<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) {
    let needs_key = |it: &&mut Expr| has_spellings(it, schema) || is_numeric_map(it, schema);
    measure(values.into_iter().filter(needs_key), schema);
}

/// Makes a value one that Arrow orders rightly, and returns what turns it back.
fn reversibly(value: &mut Expr, schema: &DFSchema) -> Result<Finish> {
    let own = value.get_type(schema)?;
    if own.is_string() {
        return Ok(Box::new(|text| text));
    }
    if !is_ordered_by_key(&own) {
        *value = INTERVAL_KEY.call(vec![std::mem::take(value)]);
        return Ok(Box::new(|key| INTERVAL_OF_KEY.call(vec![key])));
    }
    let like = lit(ScalarValue::try_from(&own)?);
    if width(value, schema)?.is_some() {
        *value = KEYED_CHARACTERS.call(vec![with_padding(std::mem::take(value), schema)?]);
        let padded = |array| TO_CHARACTER.call(vec![array, lit(0_i64)]);
        return Ok(Box::new(move |key| padded(OF_KEYED.call(vec![key, like]))));
    }
    *value = KEYED.call(vec![std::mem::take(value)]);
    Ok(Box::new(|key| OF_KEYED.call(vec![key, like])))
}

fn refuse<T>(what: &str) -> Result<T> {
    Err(raise(Error::unsupported(format!("{what} of values of this type"))))
}

/// DataFusion computes no `WHEN` for a row whose operand is NULL, and so misses its error. Such a `CASE`
/// is given a comparison in each `WHEN`, unless its operand is unfit to be repeated.
fn test_null_operands_too(case: &mut Case, schema: &DFSchema) {
    let can_fail = |test: &Expr| test.any_column_refs() && is_fallible(test, schema);
    let is_unfit =
        |part: &Expr| part.is_volatile_node() || is_subquery(part) || matches!(part, Expr::Case(_));
    let has_fallible_test = case.when_then_expr.iter().any(|(test, _)| can_fail(test));
    let operand = case
        .expr
        .take_if(|it| has_fallible_test && it.any_column_refs() && !contains(it, is_unfit));
    let Some(operand) = operand else { return };
    for (test, _) in &mut case.when_then_expr {
        **test = Expr::clone(&operand).eq(std::mem::take(test));
    }
}

/// One node of an expression, whose operands have one type by now.
pub fn expr(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::InList(test) => measure([&mut *test.expr].into_iter().chain(&mut test.list), schema),
        Expr::Between(range) => {
            measure([&mut *range.expr, &mut range.low, &mut range.high], schema)
        }
        Expr::Case(case) => {
            if let Some(operand) = case.expr.as_deref_mut() {
                let tests = case.when_then_expr.iter_mut().map(|(test, _)| &mut **test);
                measure(tests.chain([operand]), schema)
            }
            test_null_operands_too(case, schema)
        }
        Expr::WindowFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            measure(order, schema);
            equate(&mut call.params.partition_by, schema)
        }
        Expr::ScalarFunction(call) => return Ok(function(call, schema)?.unwrap_or(expr)),
        _ => {}
    }
    Ok(expr)
}

fn function(call: &mut ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    let (name, args) = (call.func.name(), &mut call.args);
    let may_compare = matches!(name, "greatest" | "least" | "nullif") || name.starts_with("array");
    if args.iter().any(|arg| is_composite(arg, schema)) {
        match name {
            "greatest" | "least" => return choose_by_key(call, &KEYED, schema).map(Some),
            "nullif" if !args[0].is_volatile() => return null_if(args, schema).map(Some),
            "nullif" => return Ok(Some(NULL_IF.call(std::mem::take(args)))),
            _ => {}
        }
    }
    let of_floats =
        [("greatest", &GREATEST_FLOAT), ("least", &LEAST_FLOAT), ("nullif", &NULL_IF_FLOAT)];
    if let Some((_, own)) = of_floats.iter().find(|it| it.0 == name)
        && args.iter().all(|arg| is_float(arg, schema))
    {
        return Ok(Some(own.call(std::mem::take(args))));
    }
    if !may_compare || !args.iter().any(|arg| has_interval(arg, schema)) {
        return Ok(None);
    }
    Ok(Some(match name {
        "greatest" => LONGEST.call(std::mem::take(args)),
        "least" => SHORTEST.call(std::mem::take(args)),
        "nullif" if !args[0].is_volatile() => null_if(args, schema)?,
        "nullif" => NULL_IF.call(std::mem::take(args)),
        "array_sort" | "array_min" | "array_max" => {
            args[0] = INTERVAL_KEY.call(vec![std::mem::take(&mut args[0])]);
            INTERVAL_OF_KEY.call(vec![call.func.call(std::mem::take(args))])
        }
        _ if ["array_has", "array_position", "arrays_overlap"]
            .iter()
            .any(|it| name.starts_with(it)) =>
        {
            for arg in args.iter_mut().filter(|arg| has_interval(arg, schema)) {
                *arg = INTERVAL_SPAN.call(vec![std::mem::take(arg)]);
            }
            return Ok(None);
        }
        "array_distinct" | "array_union" | "array_intersect" | "array_except" => {
            return refuse(name);
        }
        _ if name.starts_with("array_remove") || name.starts_with("array_replace") => {
            return refuse(name);
        }
        _ => return Ok(None),
    }))
}

/// `greatest` or `least`, of which `keyed` makes the keys. Of equal values the first is chosen.
pub fn choose_by_key(call: &ScalarFunction, keyed: &ScalarUDF, schema: &DFSchema) -> Result<Expr> {
    let like = lit(ScalarValue::try_from(call.args[0].get_type(schema)?)?);
    let rank = |at: u32| lit(if call.name() == "least" { at } else { !at });
    let keys = call.args.iter().zip(0..).map(|(arg, at)| keyed.call(vec![arg.clone(), rank(at)]));
    Ok(OF_KEYED.call(vec![call.func.call(keys.collect()), like]))
}

fn null_if(args: &[Expr], schema: &DFSchema) -> Result<Expr> {
    let [value, other] = [0, 1].map(|at| key_of(args[at].clone(), schema));
    when(value.eq(other).is_not_true(), args[0].clone()).end()
}

/// One node of a plan, whose expressions are done.
pub fn plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Sort(mut node) => {
            measure(node.expr.iter_mut().map(|key| &mut key.expr), node.input.schema());
            Ok(LogicalPlan::Sort(node))
        }
        LogicalPlan::Aggregate(node) => groups(node),
        LogicalPlan::Window(node) => windows(node),
        other => Ok(other),
    }
}

/// Makes the wanted value of what a changed call yields.
pub type Finish = Box<dyn FnOnce(Expr) -> Expr>;

/// Whether `DISTINCT`, which compares bytes, leaves equal values in a list for [`WITHOUT_REPEATS`] to drop.
fn needs_sifting(value: &Expr, schema: &DFSchema) -> bool {
    is_float(value, schema)
        || has_spellings(value, schema) && !has_interval(value, schema) && !is_json(value, schema)
}

/// What aggregates and windows have in common.
fn arguments(
    name: &str,
    args: &mut [Expr],
    is_distinct: bool,
    schema: &DFSchema,
) -> Result<Option<Finish>> {
    match name {
        "min" | "max"
            if args.iter().any(|it| has_interval(it, schema) || is_composite(it, schema)) =>
        {
            return reversibly(&mut args[0], schema).map(Some);
        }
        "min" | "max" | "first_value" | "last_value" | "nth_value" | "lag" | "lead"
            if let [value, rest @ ..] = args
                && let Some(width) = pick_text(value, rest.get_mut(1), schema)?.padded_width() =>
        {
            let width = lit(i64::from(width));
            return Ok(Some(Box::new(|text| TO_CHARACTER.call(vec![text, width]))));
        }
        "array_agg"
            if let Some(finish) = collect_characters(&mut args[0], is_distinct, schema)? =>
        {
            return Ok(Some(finish));
        }
        "array_agg" if is_distinct && needs_sifting(&args[0], schema) => {
            let ascending = lit(ScalarValue::Utf8View(Some(direction(true, false).into())));
            let sorted = |list| SORT_LIST.call(vec![list, ascending]);
            return Ok(Some(Box::new(|list| WITHOUT_REPEATS.call(vec![sorted(list)]))));
        }
        "count" | "approx_distinct" if is_distinct || name != "count" => equate(args, schema),
        _ if is_distinct && args.iter().any(|arg| is_json(arg, schema)) => {
            return refuse(&format!("{name}(DISTINCT …)"));
        }
        // Only the values count, and no zeros tell them apart.
        _ if is_distinct
            && let [value] = args
            && (is_exact_aggregate(name) && is_plain_numeric(&value.get_type(schema)?)
                || is_numeric_map(value, schema)) =>
        {
            *value = TRIMMED.call(vec![std::mem::take(value)])
        }
        _ if !args.iter().any(|arg| has_interval(arg, schema)) => {}
        "percentile_cont" | "median" => return refuse(&format!("this use of {name}")),
        _ if is_distinct => return refuse(&format!("{name}(DISTINCT …)")),
        _ => {}
    }
    Ok(None)
}

fn call(call: &mut AggregateFunction, schema: &DFSchema) -> Result<Option<Finish>> {
    let params = &mut call.params;
    let is_plain =
        || params.args.first().is_some_and(|it| it.get_type(schema).ok() == Some(INTERVAL));
    let of_list = match (call.func.name(), params.distinct) {
        ("array_agg", true) if is_plain() => &DISTINCT_INTERVALS,
        ("percentile_cont", false) if is_plain() => &INTERVAL_PERCENTILE,
        ("array_agg", true) if is_trimmed(&params.args[0], schema) => {
            let keys = params.order_by.iter_mut().map(|key| &mut key.expr);
            for value in keys.chain(&mut params.args) {
                *value = with_padding(std::mem::take(value), schema)?;
            }
            return Ok(Some(Box::new(|sorted| {
                let both = vec![sorted.clone(), TRIM_ITEMS.call(vec![sorted])];
                TO_CHARACTER.call(vec![WITHOUT_REPEATS.call(both), lit(0_i64)])
            })));
        }
        ("array_agg", true) if needs_sifting(&params.args[0], schema) => {
            return Ok(Some(Box::new(|sorted| WITHOUT_REPEATS.call(vec![sorted]))));
        }
        (name, is_distinct) => {
            // With `DISTINCT` the keys must stay the values, which are sorted as lists afterwards.
            if !is_distinct {
                measure(params.order_by.iter_mut().map(|key| &mut key.expr), schema);
            }
            return arguments(name, &mut params.args, is_distinct, schema);
        }
    };
    let order = params.order_by.drain(..).next().map_or([false; 2], |it| [!it.asc, it.nulls_first]);
    let fraction =
        params.args.split_off(1).into_iter().map(|it| it.cast_to(&DataType::Float64, schema));
    let options =
        order.map(|it| Ok(lit(it))).into_iter().chain(fraction).collect::<Result<Vec<_>>>()?;
    (call.func, params.distinct) = (ARRAY_AGG.clone(), false);
    Ok(Some(Box::new(|list| of_list.call([vec![list], options].concat()))))
}

/// With `DISTINCT`, sums, averages and spreads get plain `numeric`s without their trailing zeros. This call
/// gives a 0 with the most that any had.
fn lost_zeros(call: &AggregateFunction, schema: &DFSchema) -> Option<AggregateFunction> {
    let name = call.func.name();
    let has_scale = matches!(name, "sum" | "avg_numeric") || spread_named(name).is_some();
    let (true, [value]) = (has_scale && call.params.distinct, &call.params.args[..]) else {
        return None;
    };
    let mut zeros = call.clone();
    (zeros.func, zeros.params.distinct) = (SUM.clone(), false);
    zeros.params.args = vec![ZERO_LIKE.call(vec![value.clone()])];
    is_plain_numeric(&value.get_type(schema).ok()?).then_some(zeros)
}

/// Groups by the key, and shows the least value of each group.
fn groups(node: Aggregate) -> Result<LogicalPlan> {
    let input = node.input.schema().clone();
    let holds = |part: &Expr| !matches!(part, Expr::GroupingSet(_)) && has_spellings(part, &input);
    let keys = datafusion::logical_expr::utils::grouping_set_to_exprlist(&node.group_expr)?;
    let measured: Vec<(usize, Expr)> = keys
        .into_iter()
        .enumerate()
        .filter(|(_, it)| holds(it))
        .map(|(at, it)| (at, it.clone().unalias()))
        .collect();
    let wanted = node.schema.clone();
    let (mut finishes, mut others): (Vec<Option<Finish>>, _) = (vec![], vec![]);
    let plan = map_exprs(LogicalPlan::Aggregate(node), |mut expr| {
        match &mut expr {
            Expr::AggregateFunction(own) if let Some(zero) = lost_zeros(own, &input) => {
                let mut beside = |call| {
                    let name = Column::from_name(format!("__beside{}", others.len()));
                    others.push(named(Expr::AggregateFunction(call), &name));
                    Expr::from(name)
                };
                let (zero, name) = (beside(zero), own.func.name().to_owned());
                own.func = SUM.clone();
                call(own, &input)?;
                let mut also = |func| beside(AggregateFunction { func, ..own.clone() });
                let count = (name != "sum").then(|| also(count_udaf()));
                let squares = spread_named(&name).map(|_| also(SQUARES.clone()));
                finishes.push(Some(Box::new(|sum| {
                    let sum = ADD.call(vec![sum, zero]);
                    match (count, squares) {
                        (Some(count), Some(squares)) => {
                            SPREAD.call(vec![lit(name), count, sum, squares])
                        }
                        (Some(count), None) => {
                            DIVIDE.call(vec![sum, cast(count, numeric_type(&DataType::Int64))])
                        }
                        (None, _) => sum,
                    }
                })))
            }
            Expr::AggregateFunction(own) => finishes.push(call(own, &input)?),
            key if !measured.is_empty() || is_numeric_map(key, &input) => equate([key], &input),
            _ => {}
        }
        Ok(expr)
    })?;
    let (LogicalPlan::Aggregate(node), true) =
        (&plan, !measured.is_empty() || finishes.iter().any(Option::is_some))
    else {
        return Ok(plan);
    };
    let (mut results, mut calls) = (columns(&wanted), [node.aggr_expr.clone(), others].concat());
    for (at, mut key) in measured {
        let least = Column::from_name(format!("__least{at}"));
        let is_padded = has_own_spaces(&key, &input);
        let restore = reversibly(&mut key, &input)?;
        calls.push(named(min(key), &least));
        // A grouping set that leaves the key out has NULL for it.
        let is_grouped = results[at].clone().is_not_null();
        let shown = when(is_grouped, restore(least.into())).end()?;
        results[at] = if is_padded { TO_CHARACTER.call(vec![shown, lit(0_i64)]) } else { shown };
    }
    finish(
        aggregate(take(node.input.clone()), node.group_expr.clone(), calls)?,
        results,
        finishes,
        &wanted,
    )
}

fn windows(node: Window) -> Result<LogicalPlan> {
    let (input, wanted) = (node.input.schema().clone(), node.schema.clone());
    let mut finishes: Vec<Option<Finish>> = vec![];
    let plan = map_exprs(LogicalPlan::Window(node), |mut expr| {
        if let Expr::WindowFunction(call) = &mut expr {
            let (name, params) = (call.fun.name(), &mut call.params);
            finishes.push(arguments(name, &mut params.args, params.distinct, &input)?);
        }
        Ok(expr)
    })?;
    match finishes.iter().any(Option::is_some) {
        true => finish(plan.recompute_schema()?, columns(&wanted), finishes, &wanted),
        false => Ok(plan),
    }
}

/// The calls are the last of the `wanted` columns.
fn finish(
    plan: LogicalPlan,
    mut results: Vec<Expr>,
    finishes: Vec<Option<Finish>>,
    wanted: &DFSchema,
) -> Result<LogicalPlan> {
    for (result, finish) in results.iter_mut().rev().zip(finishes.into_iter().rev()) {
        if let Some(finish) = finish {
            *result = finish(std::mem::take(result));
        }
    }
    let results = results.into_iter().zip(wanted.columns());
    project(plan, results.map(|(result, name)| named(result, &name)).collect())
}
