//! Rewrites of aggregates, once no other pass can add any.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, grouping_set, lit, when,
};

use crate::aggregates::{COUNT_TEXTS, DISTINCT_ITEMS, MAX_FLOAT, MIN_FLOAT, PICK, SUM};
use crate::algebra::{
    aggregate, columns, contains, extend, map_exprs, map_inputs, named, project, refresh, replace,
    take,
};

/// DataFusion's grouped `min` and `max` of floats lose infinities, and depend on where a NaN comes.
/// Its `count(DISTINCT text)` and `array_agg(DISTINCT …)` take memory that they do not report.
#[recursive::recursive]
pub fn replace_stock_calls(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = map_inputs(plan, replace_stock_calls)?;
    let LogicalPlan::Aggregate(node) = &plan else { return Ok(plan) };
    let (schema, has_groups) = (node.input.schema().clone(), !node.group_expr.is_empty());
    map_exprs(plan, |mut expr| {
        let Expr::AggregateFunction(call) = &mut expr else { return Ok(expr) };
        let [value] = &call.params.args[..] else { return Ok(expr) };
        call.func = match (call.func.name(), value.get_type(&schema)?) {
            ("min", float) if float.is_floating() => MIN_FLOAT.clone(),
            ("max", float) if float.is_floating() => MAX_FLOAT.clone(),
            ("count", text) if call.params.distinct && (text.is_string() || text.is_binary()) => {
                COUNT_TEXTS.clone()
            }
            ("array_agg", _)
                if has_groups
                    && call.params.distinct
                    && call.params.order_by.is_empty()
                    && call.params.null_treatment.is_none() =>
            {
                DISTINCT_ITEMS.clone()
            }
            _ => return Ok(expr),
        };
        call.params.distinct = false;
        Ok(expr)
    })
}

#[recursive::recursive]
pub fn improve(plan: LogicalPlan) -> Result<LogicalPlan> {
    match map_inputs(plan, improve)? {
        LogicalPlan::Aggregate(node)
            if matches!(node.group_expr.as_slice(), [Expr::GroupingSet(_)]) =>
        {
            Ok(LogicalPlan::Aggregate(node))
        }
        LogicalPlan::Aggregate(node) => match in_two_steps(&node)? {
            Some(plan) => Ok(plan),
            None => share_arguments(node),
        },
        other => Ok(other),
    }
}

fn calls(node: &Aggregate) -> Vec<AggregateFunction> {
    let call = |expr: &Expr| match expr.clone().unalias() {
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    };
    node.aggr_expr.iter().filter_map(call).collect()
}

/// A `DISTINCT` aggregate holds a set for each group, on one worker, and cannot spill it. Grouping
/// by the value first spreads that work over the cluster. It also counts each value for a `mode`.
fn in_two_steps(node: &Aggregate) -> Result<Option<LogicalPlan>> {
    let mut calls = calls(node);
    let modes = Vec::from_iter(calls.iter().map(|call| mode_descends(call, node.input.schema())));
    for (call, _) in calls.iter_mut().zip(&modes).filter(|it| it.1.is_some()) {
        call.params.args.truncate(1);
        call.params.distinct = true;
    }
    let Some(values) = distinct_values(&calls) else { return Ok(None) };
    let name = |kind: &str, at: usize| Column::from_name(format!("__{kind}{at}"));
    let (mut first_step, mut second_step, mut counts) = (vec![], vec![], vec![]);
    for (at, call) in calls.iter().enumerate() {
        let params = &call.params;
        let plain = Expr::AggregateFunction(call.clone());
        let (function, input) = match call.func.name() {
            _ if !params.order_by.is_empty() => return Ok(None),
            _ if params.distinct => {
                let own = values.iter().position(|value| Some(value) == value_of(call).as_ref());
                (call.func.clone(), name("distinct", own.unwrap_or_default()))
            }
            "min" | "max" => (call.func.clone(), name("part", at)),
            // Adding up rounded sums of floats would round twice.
            "count" | "sum" | "sum_bigint"
                if !plain.get_type(node.input.schema())?.is_floating() =>
            {
                (SUM.clone(), name("part", at))
            }
            _ => return Ok(None),
        };
        if !params.distinct {
            counts.extend((call.func.name() == "count").then_some(node.group_expr.len() + at));
            first_step.push(named(plain, &input));
        }
        if let Some(descends) = modes[at] {
            let (value, times) = (Expr::from(input), name("times", 0));
            let counted = named(count(lit(1_i64)), &times);
            first_step.extend((!first_step.contains(&counted)).then_some(counted));
            let order =
                vec![Expr::from(times).sort(false, false), value.clone().sort(!descends, false)];
            let mode =
                first_value(value.clone(), vec![]).filter(value.is_not_null()).order_by(order);
            second_step.push(named(mode.build()?, &name("total", at)));
            continue;
        }
        let mut total = function.call(vec![input.into()]);
        if !params.distinct && values.len() > 1 {
            total = total.filter(Expr::from(name("first", 0))).build()?;
        }
        second_step.push(named(total, &name("total", at)));
    }
    let keys: Vec<Column> = (0..node.group_expr.len()).map(|at| name("group", at)).collect();
    let groups = node.group_expr.iter().zip(&keys).map(|(group, key)| named(group.clone(), key));
    let values = values.into_iter().enumerate().map(|(at, it)| named(it, &name("distinct", at)));
    let (input, marker) = (node.input.as_ref().clone(), named(lit(true), &name("first", 0)));
    let by_value = by_each_value(input, groups.collect(), values.collect(), marker, first_step)?;
    let totals = aggregate(by_value, keys.into_iter().map(Expr::Column).collect(), second_step)?;

    let mut results = vec![];
    for (at, (mut result, wanted)) in
        columns(totals.schema()).into_iter().zip(node.schema.iter()).enumerate()
    {
        if counts.contains(&at) {
            result = when(result.clone().is_not_null(), result).otherwise(lit(0_i64))?;
        }
        if at.checked_sub(node.group_expr.len()).is_some_and(|call| modes[call].is_some()) {
            result = make_array(vec![result]);
        }
        results.push(named(result.cast_to(wanted.1.data_type(), totals.schema())?, &wanted.into()));
    }
    project(totals, results).map(Some)
}

/// If `call` picks only a mode, of values that can be grouped by: whether the greatest of those that tie wins.
fn mode_descends(call: &AggregateFunction, input: &DFSchema) -> Option<bool> {
    let [value, Expr::Literal(ScalarValue::Float64(None), _), descends] = &call.params.args[..]
    else {
        return None;
    };
    (call.func == *PICK && is_own_key(&value.get_type(input).ok()?)).then(|| *descends == lit(true))
}

/// Whether equal values of this type are the same.
pub fn is_own_key(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date32, Decimal128, Timestamp};
    data_type.is_integer()
        || data_type.is_string()
        || matches!(data_type, Boolean | Date32 | Timestamp(..) | Decimal128(..))
}

/// What a `DISTINCT` call of one argument aggregates: NULL for the rows that its filter rejects.
fn value_of(call: &AggregateFunction) -> Option<Expr> {
    let [value] = call.params.args.as_slice() else { return None };
    match &call.params.filter {
        Some(filter) => when(filter.as_ref().clone(), value.clone()).end().ok(),
        None => Some(value.clone()),
    }
}

/// The different values that `DISTINCT` calls aggregate, if rows can be grouped by them. Several
/// values, or a filter, bring NULLs that the calls must ignore.
fn distinct_values(calls: &[AggregateFunction]) -> Option<Vec<Expr>> {
    const MOST_VALUES: usize = 16;
    let distinct = || calls.iter().filter(|call| call.params.distinct);
    let mut values = vec![];
    for call in distinct() {
        let value = value_of(call)?;
        if !values.contains(&value) {
            values.push(value);
        }
    }
    let adds_nulls = values.len() > 1 || distinct().any(|call| call.params.filter.is_some());
    let ignore_nulls =
        ["count", "sum", "sum_bigint", "sum_real", "avg", "avg_numeric", "min", "max", PICK.name()];
    let safe = !adds_nulls || distinct().all(|call| ignore_nulls.contains(&call.func.name()));
    Some(values).filter(|values| safe && (1..=MOST_VALUES).contains(&values.len()))
}

/// Groups by `keys` and each of `values` in turn. With several, every row is counted once for
/// each, and `marker` is NULL in all but the groups of the first.
fn by_each_value(
    input: LogicalPlan,
    keys: Vec<Expr>,
    values: Vec<Expr>,
    marker: Expr,
    calls: Vec<Expr>,
) -> Result<LogicalPlan> {
    if values.len() == 1 {
        return aggregate(input, [keys, values].concat(), calls);
    }
    let column = |named: &Expr| Expr::from(Column::from_name(named.qualified_name().1));
    let sets = values.iter().enumerate().map(|(at, value)| {
        keys.iter().chain([value]).chain((at == 0).then_some(&marker)).map(column).collect()
    });
    let sets = grouping_set(sets.collect());
    aggregate(extend(input, [keys, values, vec![marker]].concat())?, vec![sets], calls)
}

/// Computes an argument once if several aggregates use it, whole or as an operand.
fn share_arguments(mut node: Aggregate) -> Result<LogicalPlan> {
    let unfiltered = calls(&node).into_iter().filter(|call| call.params.filter.is_none());
    let arguments: Vec<Expr> = unfiltered.flat_map(|call| call.params.args).collect();
    let mut shared: Vec<&Expr> = vec![];
    for argument in
        arguments.iter().filter(|arg| arg.try_as_col().is_none() && arg.any_column_refs())
    {
        let users = arguments.iter().filter(|other| contains(other, |part| part == argument));
        if users.count() > 1 && !argument.is_volatile() && !shared.contains(&argument) {
            shared.push(argument);
        }
    }
    let name = |at: usize| Column::from_name(format!("__argument{at}"));
    if shared.is_empty() || node.input.schema().has_column(&name(0)) {
        return Ok(LogicalPlan::Aggregate(node));
    }
    let computed =
        shared.iter().enumerate().map(|(at, &argument)| named(argument.clone(), &name(at)));
    node.input = extend(take(node.input), computed.collect())?.into();
    refresh(map_exprs(LogicalPlan::Aggregate(node), |expr| {
        replace(expr, |part| {
            shared.iter().position(|&argument| argument == part).map(|at| name(at).into())
        })
    })?)
}
