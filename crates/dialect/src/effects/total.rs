//! The expressions that have a value for every row, whatever it holds. In a view that hides rows, an
//! error would tell of a hidden one, so there everything else is taken to fail.
//!
//! `executor/src/program/edge_values.rs` runs all that is trusted here on each type's extreme values.

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{ScalarFunction, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Operator, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};

use super::{always_casts, digits, is_orderless, is_positive_literal, operator_can_raise};
use crate::aggregates::{MAX_FLOAT, MIN_FLOAT, is_exact_aggregate};
use crate::barrier;
use crate::functions::as_cast;

/// With [`barrier::LEAKPROOF_FUNCTIONS`], those that have a result for all arguments. These may make a
/// value of any size.
pub const TOTAL_FUNCTIONS: &[&str] = &[
    "__character",
    "__first_present",
    "__greatest_float",
    "__least_float",
    "__nullif_float",
    "__varying",
    "array_has",
    "array_item",
    "concat",
    "concat_ws",
    "contains",
    "get_field",
    "greatest",
    "interval_span",
    "least",
    "left",
    "ltrim",
    "make_array",
    "md5",
    "named_struct",
    "nullif",
    "random",
    "replace",
    "right",
    "rtrim",
    "strpos",
];

/// These have a result for every text, if their other arguments are positive constants.
pub const TOTAL_GIVEN_POSITIONS: &[&str] = &["split_part", "substr"];

const TOTAL_WINDOWS: &[&str] = &["cume_dist", "dense_rank", "percent_rank", "rank", "row_number"];

/// These fail once a value leaves their frame.
const CANNOT_SLIDE: &[&str] = &["bit_and", "bit_or", "count_texts", "max_float", "min_float"];

/// The sum of a `numeric` of up to so many digits needs more than 10^15 rows to overflow.
const SUMMABLE_DIGITS: u8 = DECIMAL128_MAX_PRECISION - 15;

pub(super) fn is_total_function(name: &str) -> bool {
    barrier::LEAKPROOF_FUNCTIONS.contains(&name) || TOTAL_FUNCTIONS.contains(&name)
}

/// Of this part alone, given the values of its operands.
pub(super) fn is_total(part: &Expr, input: &DFSchema) -> Result<bool> {
    if barrier::is_leakproof_part(part, input) {
        return Ok(true);
    }
    if let Some((value, to)) = as_cast(part) {
        return Ok(always_casts(&value.get_type(input)?, &to));
    }
    Ok(match part {
        Expr::Case(_) | Expr::GroupingSet(_) => true,
        Expr::Cast(cast) => always_casts(&cast.expr.get_type(input)?, cast.field.data_type()),
        Expr::BinaryExpr(pair) => {
            (pair.op.is_numerical_operators() || pair.op == Operator::StringConcat)
                && !operator_can_raise(pair, || part.get_type(input))?
        }
        Expr::ScalarFunction(call) => is_total_call(call),
        Expr::AggregateFunction(call) => {
            is_total_aggregate(call.func.name(), &call.params.args, &part.get_type(input)?, input)?
        }
        Expr::WindowFunction(call) => is_total_window(call, &part.get_type(input)?, input)?,
        _ => false,
    })
}

fn is_total_call(call: &ScalarFunction) -> bool {
    is_total_function(call.name())
        || TOTAL_GIVEN_POSITIONS.contains(&call.name())
            && call.args.iter().skip(1).all(is_positive_option)
}

/// A separator counts as positive.
fn is_positive_option(option: &Expr) -> bool {
    option.as_literal().is_some_and(|it| it.data_type().is_string()) || is_positive_literal(option)
}

fn is_total_window(call: &WindowFunction, result: &DataType, input: &DFSchema) -> Result<bool> {
    let (frame, args) = (&call.params.window_frame, &call.params.args);
    let is_offset =
        |it: &WindowFrameBound| !it.is_unbounded() && *it != WindowFrameBound::CurrentRow;
    // The offset of a range is added to each row's key.
    if frame.units == WindowFrameUnits::Range
        && (is_offset(&frame.start_bound) || is_offset(&frame.end_bound))
    {
        return Ok(false);
    }
    match &call.fun {
        other if CANNOT_SLIDE.contains(&other.name()) && !frame.start_bound.is_unbounded() => {
            Ok(false)
        }
        WindowFunctionDefinition::AggregateUDF(aggregate) => {
            is_total_aggregate(aggregate.name(), args, result, input)
        }
        WindowFunctionDefinition::WindowUDF(function) => Ok(match function.name() {
            "lag" | "lead" => args.iter().skip(1).take(1).all(is_positive_literal),
            "first_value" | "last_value" => !args.is_empty(),
            name => TOTAL_WINDOWS.contains(&name),
        }),
    }
}

/// Whether its `result` type holds whatever it can find.
fn is_total_aggregate(
    name: &str,
    args: &[Expr],
    result: &DataType,
    input: &DFSchema,
) -> Result<bool> {
    if !is_orderless(name) {
        return Ok(false);
    }
    let only_picks = ["bool_and", "bool_or", "min", "max", MIN_FLOAT.name(), MAX_FLOAT.name()];
    if only_picks.contains(&name) || result.is_integer() {
        return Ok(true);
    }
    let Some(value) = args.first().filter(|_| is_exact_aggregate(name) && !result.is_floating())
    else {
        return Ok(false);
    };
    Ok(digits(&value.get_type(input)?)
        .is_some_and(|it| it.whole + it.decimals <= i16::from(SUMMABLE_DIGITS)))
}
