//! The type and meaning of one node of an expression, whose operands have theirs.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::expr::{Between, Case, InList, ScalarFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, Operator, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, binary_expr, cast, lit, try_cast, when,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use pivotwell_protocol::{Error, SqlState};
use pivotwell_visit::TreeNode;

use super::arithmetic::{arithmetic, bitwise, negation};
use super::floats::unsign_zero;
use super::implicit::{Meeting, Taker, check_cast, check_conversion, is_quoted, is_untyped};
use super::unify::{is_coarse, meet, unify};
use super::{composite, keys, math, numbers, text, time};
use crate::aggregates::{SUM_BIGINT, SUM_REAL, of_exact_numbers};
use crate::error::raise;
use crate::functions::time::{INTERVAL, INTERVAL_SPAN};
use crate::functions::{
    AT_LEAST_ZERO, COALESCE, Decimal, FIRST_PRESENT, Json, MULTIPLY, ORDER_KEY, TO_BYTEA, TO_TEXT,
    TRIMMED, holds_plain_numeric, is_fraction, is_number, plain_numeric, with_replaced,
};
use crate::local_time::casts_time;

pub fn typed(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut expr = match expr {
        Expr::Literal(..) | Expr::Placeholder(_) => return Ok(expr),
        Expr::BinaryExpr(pair) => return binary(*pair.left, pair.op, *pair.right, schema),
        Expr::Between(range) if !range.expr.is_volatile() => return between(range, schema),
        Expr::InList(test) if needs_equalities(&test, schema)? => return one_by_one(test, schema),
        Expr::Not(operand) => return Ok(!boolean(*operand, schema)?),
        Expr::Negative(operand) => return negation(*operand, schema),
        Expr::Cast(node) => {
            let from = node.expr.get_type(schema)?;
            let to = node.field.data_type();
            let keeps_spaces = to.is_binary() || Json::of(to) == Some(Json::Text);
            let is_printed = if from.is_string() { keeps_spaces } else { to.is_string() };
            let value = match *node.expr {
                value if is_printed => text::with_padding(value, schema)?,
                value if text::holds_text(&from) => text::before_cast(value, to, schema)?,
                value => value,
            };
            let from = if from.is_string() { value.get_type(schema)? } else { from };
            return written_cast(value, &from, to);
        }
        Expr::ScalarFunction(mut call) if call.func == *MULTIPLY && call.args.len() == 2 => {
            let (right, left) = (call.args.swap_remove(1), call.args.swap_remove(0));
            return arithmetic(left, Operator::Multiply, right, schema);
        }
        Expr::TryCast(node) => return numbers::try_convert(node, schema),
        Expr::IsNull(value) => return composite::null_test(*value, true, schema),
        Expr::IsNotNull(value) => return composite::null_test(*value, false, schema),
        Expr::ScalarFunction(call) => {
            return time::of_time(call, schema)?.or_else(|other| function(other, schema));
        }
        other => other,
    };
    match &mut expr {
        Expr::Between(range) => unify(
            vec![&mut range.expr, &mut range.low, &mut range.high],
            schema,
            Meeting::Operator("<="),
        )?,
        Expr::InList(test) => unify_list(test, schema)?,
        Expr::Like(test) => {
            *test.expr = text::like_subject(std::mem::take(&mut test.expr), &test.pattern, schema)?;
            *test.pattern = text::like_pattern(std::mem::take(&mut test.pattern), schema)?
        }
        Expr::Case(case) => unify_case(case, schema)?,
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            hold_default(&mut call.params.args, schema)?
        }
        Expr::AggregateFunction(call) => {
            if let Some(sum) = other_form(call.func.name(), &call.params.args, schema)? {
                call.func = sum;
            }
            if !crate::aggregates::heeds_order(call.func.name()) {
                call.params.order_by.clear();
            }
        }
        Expr::WindowFunction(call) => {
            if let Some(sum) = other_form(call.fun.name(), &call.params.args, schema)? {
                call.fun = WindowFunctionDefinition::AggregateUDF(sum);
            }
        }
        _ => {}
    }
    match &expr {
        Expr::AggregateFunction(call) => check_order(call.func.name(), &call.params.args, schema)?,
        Expr::WindowFunction(call) => check_order(call.fun.name(), &call.params.args, schema)?,
        _ => {}
    }
    match &mut expr {
        Expr::AggregateFunction(call) => match call.func.name() {
            "count" if call.params.distinct => {
                call.params.args.iter_mut().try_for_each(|arg| unsign_zero(arg, schema))?
            }
            "percentile_cont" | "median"
                if matches!(
                    call.params.args.first(),
                    Some(Expr::Literal(ScalarValue::Null, _))
                ) =>
            {
                call.params.args[0] = lit(ScalarValue::Float64(None));
            }
            _ => {}
        },
        Expr::InList(test) => {
            let mut operands = [&mut *test.expr].into_iter().chain(&mut test.list);
            operands.try_for_each(|operand| unsign_zero(operand, schema))?
        }
        Expr::WindowFunction(call) => {
            check_offset(call.fun.name(), &call.params.args)?;
            if call.params.distinct && call.fun.name() == "count" {
                call.params.args.iter_mut().try_for_each(|arg| unsign_zero(arg, schema))?;
            }
            window_keys(&mut call.params, schema)?
        }
        _ => {}
    }
    coerce(expr, schema)
}

/// Of two maps neither is the lesser, and so it is for whatever holds one.
pub fn has_order(data_type: &DataType) -> bool {
    match data_type {
        DataType::Map(..) => false,
        DataType::Struct(fields) => fields.iter().all(|field| has_order(field.data_type())),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            has_order(item.data_type())
        }
        _ => true,
    }
}

fn check_order(function: &str, args: &[Expr], schema: &DFSchema) -> Result<()> {
    match (function, args) {
        ("min" | "max", [value]) if !has_order(&value.get_type(schema)?) => {
            plan_err!("no function matches {function} of a map, since maps have no order")
        }
        _ => Ok(()),
    }
}

/// DataFusion takes a NULL offset for 1, and counts from the end for a negative position.
fn check_offset(function: &str, args: &[Expr]) -> Result<()> {
    let ("lag" | "lead" | "nth_value", [_, offset, ..]) = (function, args) else { return Ok(()) };
    let Some(constant) = offset.as_literal().filter(|constant| !constant.is_null()) else {
        return not_impl_err!("the second argument of {function} must be a constant, and not NULL");
    };
    if function == "nth_value" && Decimal::of_scalar(constant).is_some_and(|it| it.digits < 1) {
        let message = "argument of nth_value must be greater than zero";
        return Err(raise(Error::new(SqlState::INVALID_NTH_VALUE, message)));
    }
    Ok(())
}

/// DataFusion finds the edges of a `RANGE` by arithmetic in the key's own type.
fn window_keys(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    time::range(window, schema)?;
    let frame = &mut window.window_frame;
    if let (WindowFrameBound::Following(_), WindowFrameBound::CurrentRow)
    | (
        WindowFrameBound::Following(_) | WindowFrameBound::CurrentRow,
        WindowFrameBound::Preceding(_),
    ) = (&frame.start_bound, &frame.end_bound)
    {
        let (start, end) = (&frame.start_bound, &frame.end_bound);
        let message = format!("a frame that starts at {start} cannot end at {end}");
        return Err(raise(Error::new(SqlState::WINDOWING_ERROR, message)));
    }
    let has_no_offset = [&frame.start_bound, &frame.end_bound]
        .iter()
        .all(|bound| bound.is_unbounded() || **bound == WindowFrameBound::CurrentRow);
    for key in window.order_by.iter_mut().map(|key| &mut key.expr) {
        let from = key.get_type(schema)?;
        let is_time = matches!(
            from,
            DataType::Time32(_)
                | DataType::Time64(_)
                | DataType::Interval(_)
                | DataType::Duration(_)
        );
        match (frame.units, has_no_offset) {
            (WindowFrameUnits::Range, false) => {
                *key = numbers::range_key(std::mem::take(key), &from, frame)?;
                unsign_zero(key, schema)?
            }
            (WindowFrameUnits::Range, true) if is_time || from.is_binary() || from.is_nested() => {
                frame.units = WindowFrameUnits::Groups;
            }
            _ => unsign_zero(key, schema)?,
        }
    }
    window.partition_by.iter_mut().try_for_each(|key| unsign_zero(key, schema))
}

/// DataFusion's own coercion of one node. Each cast that it adds must be one that PostgreSQL would
/// make unasked, and is then made as ours.
pub fn coerce(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let target = |operand: &Expr| match operand {
        Expr::Cast(node) => Some(node.field.data_type().clone()),
        _ => None,
    };
    let mut written = vec![];
    expr.apply_children(|operand| {
        written.push(target(operand));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let coerced = match with_doubles(&expr, schema)? {
        Some(doubles) => match TypeCoercionRewriter::new(schema).f_up(expr) {
            Ok(coerced) => coerced.data,
            Err(_) => return coerce(doubles, schema),
        },
        None => TypeCoercionRewriter::new(schema).f_up(expr)?.data,
    };
    let (taker, mut written) = (Taker::of(&coerced), written.into_iter());
    let checked = coerced.map_children(|operand| {
        let is_added = written.next().flatten() != target(&operand);
        let node = match operand {
            Expr::Cast(node) if is_added => node,
            other => return Ok(Transformed::yes(folded(other))),
        };
        let (from, to) = (node.expr.get_type(schema)?, node.field.data_type());
        if !is_untyped(&node.expr, &from) {
            check_conversion(&taker, &from, to)?;
        }
        Ok(Transformed::yes(match numbers::converts(&from, to) || holds_plain_numeric(&from) {
            true => written_cast(*node.expr, &from, to)?,
            false => folded(Expr::Cast(node)),
        }))
    });
    Ok(checked?.data)
}

/// A call with doubles for its plain `numeric`s, if it has any. DataFusion takes those for no numbers.
fn with_doubles(call: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let plain_type = |arg: &Expr| arg.get_type(schema).ok().filter(holds_plain_numeric);
    let is_plain = |arg: &Expr| plain_type(arg).is_some();
    let has_any = match call {
        Expr::ScalarFunction(call) => call.args.iter().any(is_plain),
        Expr::AggregateFunction(call) => call.params.args.iter().any(is_plain),
        Expr::WindowFunction(call) => call.params.args.iter().any(is_plain),
        _ => false,
    };
    let double = |arg: Expr| match plain_type(&arg) {
        Some(own) => {
            let doubles = with_replaced(&own, &plain_numeric(), &DataType::Float64);
            Transformed::yes(convert(arg, &own, &doubles))
        }
        None => Transformed::no(arg),
    };
    has_any.then(|| Ok(call.clone().map_children(|arg| Ok(double(arg)))?.data)).transpose()
}

/// A cast that the query asks for. A quoted number that is malformed fails at once.
pub fn written_cast(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    check_cast(from, to)?;
    composite::check_cast(from, to)?;
    match value.as_literal() {
        Some(text) if is_quoted(&value) && is_number(to) => numbers::converted(text, to).map(lit),
        _ => Ok(convert(value, from, to)),
    }
}

/// Casts a constant at once, since the type of a call such as `round(x, 2)` can depend on it.
fn folded(expr: Expr) -> Expr {
    let Expr::Cast(node) = &expr else { return expr };
    let Expr::Literal(constant, _) = node.expr.as_ref() else { return expr };
    let to = node.field.data_type();
    match casts_time(&constant.data_type(), to) {
        true => time::folded(constant, to).map_or(expr, lit),
        false => constant.cast_to(to).map_or(expr, lit),
    }
}

/// A cast that rounds and prints as PostgreSQL's does.
pub fn convert(value: Expr, from: &DataType, to: &DataType) -> Expr {
    let (value, reached) = match (from, to) {
        _ if from == to => return value,
        _ if composite::concerns(from, to) => return composite::convert(value, from, to),
        _ if numbers::converts(from, to) => return numbers::convert(value, from, to),
        _ if to.is_binary() && from.is_string() => {
            (TO_BYTEA.call(vec![folded(cast(value, DataType::Utf8View))]), DataType::Binary)
        }
        _ if to.is_string() && crate::functions::prints_differently(from) => {
            (TO_TEXT.call(vec![value]), DataType::Utf8View)
        }
        _ => (value, from.clone()),
    };
    if reached == *to { value } else { folded(cast(value, to.clone())) }
}

pub fn boolean(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if matches!(&expr, Expr::BinaryExpr(pair) if pair.op.is_logic_operator() || is_comparison(pair.op))
    {
        return Ok(expr);
    }
    match expr.get_type(schema)? {
        DataType::Boolean => Ok(expr),
        other if is_untyped(&expr, &other) => Ok(convert(expr, &other, &DataType::Boolean)),
        other => check_conversion(&Taker::Clause, &other, &DataType::Boolean)
            .map(|()| cast(expr, DataType::Boolean)),
    }
}

/// Brings two operands, each with its own columns, to the type that they are compared in.
pub fn compare(
    mut left: Expr,
    left_schema: &DFSchema,
    op: Operator,
    mut right: Expr,
    right_schema: &DFSchema,
) -> Result<(Expr, Expr)> {
    let mut types = [left.get_type(left_schema)?, right.get_type(right_schema)?];
    if types.iter().all(text::holds_text) {
        left = text::compared(left, left_schema, &right, right_schema)?;
        right = text::compared(right, right_schema, &left, left_schema)?;
        types = [left.get_type(left_schema)?, right.get_type(right_schema)?];
    }
    if types[0] != types[1] || types[0].is_integer() {
        meet(vec![&mut left, &mut right], &types, Meeting::Operator(&op.to_string()))?;
        types = [left.get_type(left_schema)?, right.get_type(right_schema)?];
    }
    if types == [INTERVAL, INTERVAL] {
        return Ok((INTERVAL_SPAN.call(vec![left]), INTERVAL_SPAN.call(vec![right])));
    }
    if types[0] == types[1] && !types[0].is_null() && !types[0].is_nested() {
        return Ok((left, right));
    }
    let wanted = match types.iter().all(DataType::is_null) {
        true => (DataType::Boolean, DataType::Boolean),
        false => BinaryTypeCoercer::new(&types[0], &Operator::Eq, &types[1]).get_input_types()?,
    };
    let key = |value: Expr| match wanted.0.is_nested() && has_order(&wanted.0) {
        true => ORDER_KEY.call(vec![value]),
        // One of them is a duration from inside a list or a struct.
        false if wanted.0 == INTERVAL => INTERVAL_SPAN.call(vec![value]),
        false if holds_plain_numeric(&wanted.0) => TRIMMED.call(vec![value]),
        false => value,
    };
    Ok((key(convert(left, &types[0], &wanted.0)), key(convert(right, &types[1], &wanted.1))))
}

pub fn is_comparison(op: Operator) -> bool {
    use Operator::*;
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

pub fn binary(left: Expr, op: Operator, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let (left, right) = match op {
        _ if op.is_logic_operator() => (boolean(left, schema)?, boolean(right, schema)?),
        _ if op.is_numerical_operators() => return arithmetic(left, op, right, schema),
        // It takes any type, and a row of NULLs is a value to it.
        Operator::IsDistinctFrom if text::is_null(&right) => return Ok(left.is_not_null()),
        Operator::IsNotDistinctFrom if text::is_null(&right) => return Ok(left.is_null()),
        _ if is_comparison(op) => compare(left, schema, op, right, schema)?,
        Operator::BitwiseAnd
        | Operator::BitwiseOr
        | Operator::BitwiseXor
        | Operator::BitwiseShiftLeft
        | Operator::BitwiseShiftRight => return bitwise(left, op, right, schema),
        Operator::StringConcat => return text::concatenation(left, right, schema),
        Operator::LikeMatch
        | Operator::ILikeMatch
        | Operator::NotLikeMatch
        | Operator::NotILikeMatch => {
            let left = text::like_subject(left, &right, schema)?;
            return coerce(binary_expr(left, op, text::like_pattern(right, schema)?), schema);
        }
        Operator::RegexMatch
        | Operator::RegexIMatch
        | Operator::RegexNotMatch
        | Operator::RegexNotIMatch => return text::regex_match(left, op, right, schema),
        _ => return coerce(binary_expr(left, op, right), schema),
    };
    Ok(binary_expr(left, op, right))
}

fn between(range: Between, schema: &DFSchema) -> Result<Expr> {
    let (from, until) =
        if range.negated { (Operator::Lt, Operator::Gt) } else { (Operator::GtEq, Operator::LtEq) };
    let low = binary(range.expr.as_ref().clone(), from, *range.low, schema)?;
    let high = binary(*range.expr, until, *range.high, schema)?;
    Ok(if range.negated { low.or(high) } else { low.and(high) })
}

/// DataFusion looks a value up among the constants of a list, and takes any item for a constant
/// that has one value on no rows, as a `CASE` can.
fn needs_equalities(test: &InList, schema: &DFSchema) -> Result<bool> {
    let varies = |item: &Expr| item.any_column_refs() || super::varies(item);
    let can_look_up = !is_coarse(&test.expr.get_type(schema)?) && !test.list.iter().any(varies);
    Ok(!can_look_up && !test.expr.is_volatile())
}

fn one_by_one(test: InList, schema: &DFSchema) -> Result<Expr> {
    let equals = |item| binary(test.expr.as_ref().clone(), Operator::Eq, item, schema);
    let tests = test.list.into_iter().map(equals).collect::<Result<_>>()?;
    let any = crate::algebra::balanced(tests, Expr::or).unwrap_or(lit(false));
    Ok(if test.negated { !any } else { any })
}

/// Items that meet as `real`s are compared with any other number as doubles, as by `=`.
fn unify_list(test: &mut InList, schema: &DFSchema) -> Result<()> {
    let own = test.expr.get_type(schema)?;
    let exact = (own.is_integer() || is_fraction(&own)).then(|| test.expr.as_ref().clone());
    let meeting = if test.list.len() > 1 { Meeting::List } else { Meeting::Operator("=") };
    unify([&mut *test.expr].into_iter().chain(&mut test.list).collect(), schema, meeting)?;
    if let Some(exact) = exact
        && test.expr.get_type(schema)? == DataType::Float32
    {
        *test.expr = convert(exact, &own, &DataType::Float64);
        for item in &mut test.list {
            let from = item.get_type(schema)?;
            *item = convert(std::mem::take(item), &from, &DataType::Float64);
        }
    }
    Ok(())
}

fn unify_case(case: &mut Case, schema: &DFSchema) -> Result<()> {
    let (mut tests, mut results): (Vec<&mut Expr>, Vec<&mut Expr>) =
        case.when_then_expr.iter_mut().map(|(test, result)| (&mut **test, &mut **result)).unzip();
    if let Some(operand) = case.expr.as_deref_mut() {
        tests.insert(0, operand);
        unify(tests.iter_mut().map(|test| &mut **test).collect(), schema, Meeting::Operator("="))?;
        tests.into_iter().try_for_each(|test| unsign_zero(test, schema))?;
    }
    results.extend(case.else_expr.as_deref_mut());
    unify(results, schema, Meeting::Choice("CASE"))
}

/// DataFusion cuts the default of `lag` down to the type of the values.
fn hold_default(args: &mut [Expr], schema: &DFSchema) -> Result<()> {
    let [value, _, default] = args else { return Ok(()) };
    unify(vec![value, default], schema, Meeting::Choice("lag or lead"))
}

/// The sum of `bigint`s is a `numeric`, and that of `real`s a `real`. An average or a variance of exact
/// numbers is a plain `numeric`.
fn other_form(name: &str, args: &[Expr], schema: &DFSchema) -> Result<Option<Arc<AggregateUDF>>> {
    let [value] = args else { return Ok(None) };
    Ok(match (name, numbers::nearest_type(&value.get_type(schema)?)) {
        ("sum", DataType::Int64) => Some(SUM_BIGINT.clone()),
        ("sum", DataType::Float32) => Some(SUM_REAL.clone()),
        (_, exact) if exact.is_integer() || is_fraction(&exact) => of_exact_numbers(name),
        _ => None,
    })
}

/// `nullif` compares as `=` does, and then yields its first operand.
fn null_if(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let own = match call.args.first() {
        Some(first) if !is_quoted(first) => first.get_type(schema)?,
        _ => DataType::Null,
    };
    // A moment that was widened to be compared cannot always be turned back.
    if let [value, other] = &call.args[..]
        && matches!(own, DataType::Date32 | DataType::Timestamp(..))
        && !is_quoted(other)
        && !value.is_volatile()
        && other.get_type(schema)? != own
    {
        let is_equal = binary(value.clone(), Operator::Eq, other.clone(), schema)?;
        return when(is_equal.is_not_true(), value.clone()).end();
    }
    unify(call.args.iter_mut().collect(), schema, Meeting::Operator("="))?;
    let result = keys::expr(coerce(Expr::ScalarFunction(call), schema)?, schema)?;
    let common = result.get_type(schema)?;
    Ok(convert(result, &common, &numbers::as_compared(&own, &common)))
}

fn function(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    text::function(&mut call, schema)?;
    if let Some(other) = composite::function(&mut call, schema)? {
        return Ok(other);
    }
    if math::is_mathematical(&call) {
        return math::call(call, schema);
    }
    // Simplifying repeats each operand but the last, so nested calls would double at each level.
    if call.func.name() == "coalesce" {
        let operands = std::mem::take(&mut call.args).into_iter().flat_map(|arg| match arg {
            Expr::ScalarFunction(inner) if inner.func == call.func => inner.args,
            other => vec![other],
        });
        call.args = operands.collect();
    }
    match call.func.name() {
        "nullif" => return null_if(call, schema),
        name @ ("coalesce" | "greatest" | "least" | "make_array") => {
            // DataFusion makes one array of columns that have no type, however many their rows.
            for arg in call.args.iter_mut().filter(|it| it.try_as_col().is_some()) {
                if arg.get_type(schema)?.is_null() {
                    *arg = lit(ScalarValue::Null);
                }
            }
            let construct = name.trim_start_matches("make_").to_uppercase();
            unify(call.args.iter_mut().collect(), schema, Meeting::Choice(&construct))?;
        }
        // They take any type as they are planned, and only Arrow's decimals as they run.
        name if (name == "to_date" || name.starts_with("to_timestamp_"))
            && let [count] = &mut call.args[..]
            && count.get_type(schema)? == plain_numeric() =>
        {
            *count = convert(std::mem::take(count), &plain_numeric(), &DataType::Decimal128(38, 18))
        }
        "generate_series" => return numbers::series(call, schema),
        name @ ("cast_to_type" | "try_cast_to_type")
            if let [value, like] = &call.args[..]
                && let (from, to) = (value.get_type(schema)?, like.get_type(schema)?)
                && (holds_plain_numeric(&from) || holds_plain_numeric(&to)) =>
        {
            let cast = if name == "cast_to_type" { cast } else { try_cast };
            return typed(cast(value.clone(), to), schema);
        }
        "lpad" | "rpad"
            if call.args.len() > 1 && call.args[1].get_type(schema)?.is_signed_integer() =>
        {
            let length = cast(std::mem::take(&mut call.args[1]), DataType::Int64);
            call.args[1] = AT_LEAST_ZERO.call(vec![length]);
        }
        _ => {}
    }
    coerce(Expr::ScalarFunction(call), schema).map(draw_once)
}

/// `coalesce` becomes a `CASE`, which tests an operand and then computes it again. A volatile one
/// could be NULL the second time.
fn draw_once(expr: Expr) -> Expr {
    let mut call = match expr {
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl") => call,
        other => return other,
    };
    let any_of = |mut operands: Vec<Expr>| match operands.len() {
        1 => operands.remove(0),
        _ => COALESCE.call(operands),
    };
    while let Some(at) = call.args.iter().rev().skip(1).position(Expr::is_volatile) {
        let later = any_of(call.args.split_off(call.args.len() - 1 - at));
        let volatile = call.args.remove(call.args.len() - 1);
        call.args.push(FIRST_PRESENT.call(vec![volatile, later]));
    }
    any_of(call.args)
}
