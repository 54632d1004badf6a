//! What an expression may do besides yield a value: answer differently twice, or raise an error.
//!
//! Both are decided from lists of what is known to be harmless, so a new function is assumed to
//! do the worse.

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{ScalarFunction, WindowFunction};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, WindowFrameUnits,
    WindowFunctionDefinition,
};
use pivotwell_visit::TreeNode;

use crate::aggregates::{MAX_FLOAT, MIN_FLOAT, is_exact_aggregate};
use crate::functions::{Attempt, as_cast, is_plain_numeric, operator_of};

/// The operands and the operator of a call that stands for arithmetic.
pub fn checked_operation(expr: &Expr) -> Option<(&Expr, Operator, &Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [left, right, ..] = &call.args[..] else { return None };
    Some((left, operator_of(&call.func)?, right))
}

/// DataFusion's aggregates whose result is the same in whatever order the rows come.
const ORDERLESS_AGGREGATES: &[&str] = &[
    "approx_distinct",
    "bit_and",
    "bit_or",
    "bit_xor",
    "bool_and",
    "bool_or",
    "count",
    "max",
    "median",
    "min",
    "percentile_cont",
    "regr_count",
];

/// Window functions that give all ties the same value.
const TIE_BLIND_WINDOWS: &[&str] = &["cume_dist", "dense_rank", "percent_rank", "rank"];

/// Scalar functions that have a result for all arguments of the right types.
const TOTAL_FUNCTIONS: &[&str] = &[
    "__at_least_zero",
    "__character",
    "__fields_with_spaces",
    "__first_present",
    "__float_bits",
    "__of_float_bits",
    "__range_key",
    "__round_number",
    "__row_id",
    "__trim_items",
    "__trimmed",
    "__varying",
    "__with_spaces",
    "__with_widths",
    "any_item",
    "array_has",
    "array_has_all",
    "array_has_any",
    "array_extents",
    "array_includes",
    "array_item",
    "array_length",
    "ascii",
    "bit_length",
    "btrim",
    "cardinality",
    "ceil",
    "character_length",
    "coalesce",
    "concat",
    "concat_ws",
    "contains",
    "ends_with",
    "float_round",
    "float_signum",
    "float_trunc",
    "floor",
    "get_field",
    "greatest",
    "initcap",
    "interval_span",
    "isnan",
    "iszero",
    "least",
    "left",
    "lower",
    "ltrim",
    "make_array",
    "md5",
    "named_struct",
    "negate_float",
    "nullif",
    "numeric_ceil",
    "numeric_floor",
    "numeric_round",
    "numeric_sign",
    "numeric_trunc",
    "nvl",
    "octet_length",
    "order_key",
    "print",
    "random",
    "replace",
    "reverse",
    "right",
    "rtrim",
    "starts_with",
    "strpos",
    "struct",
    "to_text",
    "translate",
    "try_cast_number",
    "upper",
    "uuid",
];

/// Scalar functions that fail only for a bad option, such as a unit, a pattern or a length, with
/// the position of the one argument that is not an option.
const TOTAL_GIVEN_OPTIONS: &[(&str, usize)] = &[
    ("date_part", 1),
    ("date_trunc", 1),
    ("extract", 1),
    ("lpad", 0),
    ("regexp_like", 0),
    ("round", 0),
    ("rpad", 0),
    ("split_part", 0),
    ("substr", 0),
    ("time_add", 0),
    ("time_subtract", 0),
];

pub fn is_volatile(expr: &Expr) -> bool {
    expr.is_volatile()
        || crate::algebra::contains(expr, crate::functions::is_row_id)
        || match expr {
            Expr::AggregateFunction(call) => !is_orderless(call.func.name()),
            Expr::WindowFunction(call) => sees_order_of_ties(call),
            _ => false,
        }
}

fn is_orderless(aggregate: &str) -> bool {
    ORDERLESS_AGGREGATES.contains(&aggregate) || is_exact_aggregate(aggregate)
}

fn sees_order_of_ties(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    let whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    match &call.fun {
        WindowFunctionDefinition::WindowUDF(fun) => !TIE_BLIND_WINDOWS.contains(&fun.name()),
        WindowFunctionDefinition::AggregateUDF(fun) => {
            !is_orderless(fun.name()) || (frame.units == WindowFrameUnits::Rows && !whole)
        }
    }
}

/// Whether some row can make the expression raise an error. An option that is wrong for every row
/// does not count.
pub fn is_fallible(expr: &Expr, input: &DFSchema) -> bool {
    has_unattempted(expr, |node| can_raise(node, input))
}

/// Like [`is_fallible`], but counts the errors that are too rare to be worth a slower plan. They are
/// worth it in a view that hides rows, where an error tells of the row.
pub fn can_ever_fail(expr: &Expr, input: &DFSchema) -> bool {
    has_unattempted(expr, |node| Ok(can_raise(node, input)? || rarely_raises(node, input)?))
}

fn rarely_raises(node: &Expr, input: &DFSchema) -> Result<bool> {
    Ok(match node {
        _ if checked_operation(node).is_some() => true,
        Expr::Like(like) => !is_literal(&like.pattern),
        Expr::AggregateFunction(call) => {
            total_can_overflow(call.func.name(), &call.params.args, &node.get_type(input)?, input)?
        }
        Expr::WindowFunction(call)
            if let WindowFunctionDefinition::AggregateUDF(aggregate) = &call.fun =>
        {
            total_can_overflow(aggregate.name(), &call.params.args, &node.get_type(input)?, input)?
        }
        Expr::ScalarFunction(call)
            if TOTAL_GIVEN_OPTIONS.iter().any(|(name, _)| *name == call.name()) =>
        {
            !accepts_options(call, input)?
        }
        _ => false,
    })
}

/// The sum of a `numeric` of up to so many digits needs more than 10^15 rows to overflow.
const SUMMABLE_DIGITS: u8 = DECIMAL128_MAX_PRECISION - 15;

/// Whether an aggregate can find a value that its `result` type does not hold.
fn total_can_overflow(
    name: &str,
    args: &[Expr],
    result: &DataType,
    input: &DFSchema,
) -> Result<bool> {
    let only_picks = ["min", "max", MIN_FLOAT.name(), MAX_FLOAT.name()];
    if only_picks.contains(&name) || result.is_integer() {
        return Ok(false);
    }
    let Some(value) = args.first().filter(|_| is_exact_aggregate(name) && !result.is_floating())
    else {
        return Ok(result.is_floating());
    };
    Ok(digits(&value.get_type(input)?)
        .is_none_or(|it| it.whole + it.decimals > i16::from(SUMMABLE_DIGITS)))
}

/// Tries the call's constants on one value. A bad option fails for every row that meets the call, and so
/// tells whether any row does.
fn accepts_options(call: &ScalarFunction, input: &DFSchema) -> Result<bool> {
    let sample = |arg: &Expr| match arg.as_literal() {
        Some(option) => Ok(option.clone()),
        None => ScalarValue::new_default(&arg.get_type(input)?),
    };
    let args = call.args.iter().map(|arg| sample(arg).map(ColumnarValue::Scalar));
    let arg_fields = call.args.iter().map(|arg| Ok(arg.to_field(input)?.1));
    let outcome = call.func.invoke_with_args(ScalarFunctionArgs {
        args: args.collect::<Result<_>>()?,
        arg_fields: arg_fields.collect::<Result<_>>()?,
        number_rows: 1,
        return_field: Expr::ScalarFunction(call.clone()).to_field(input)?.1,
        config_options: Default::default(),
    });
    Ok(outcome.is_ok())
}

/// Whether a part outside every [`Attempt`] passes the test, or cannot be tested.
fn has_unattempted(expr: &Expr, test: impl Fn(&Expr) -> Result<bool>) -> bool {
    let search = expr.apply(|node| {
        Ok(match Attempt::of(node) {
            Some(_) => TreeNodeRecursion::Jump,
            None if test(node)? => TreeNodeRecursion::Stop,
            None => TreeNodeRecursion::Continue,
        })
    });
    !matches!(search, Ok(TreeNodeRecursion::Continue | TreeNodeRecursion::Jump))
}

fn can_raise(node: &Expr, input: &DFSchema) -> Result<bool> {
    if let Some((value, to)) = as_cast(node) {
        return Ok(!always_casts(&value.get_type(input)?, &to));
    }
    Ok(match node {
        // No measurement comes near 1e308, so a float's overflow is no reason for a slower plan.
        _ if checked_operation(node).is_some_and(|(_, op, _)| {
            matches!(op, Operator::Plus | Operator::Minus | Operator::Multiply)
        }) =>
        {
            !node.get_type(input)?.is_floating()
        }
        Expr::BinaryExpr(binary) => operator_can_raise(binary, || node.get_type(input))?,
        Expr::Cast(cast) => !always_casts(&cast.expr.get_type(input)?, cast.field.data_type()),
        Expr::SimilarTo(similar) => !is_literal(&similar.pattern),
        Expr::ScalarFunction(call) if call.name() == "abs" => node.get_type(input)?.is_integer(),
        Expr::ScalarFunction(call) => {
            let options_are_fixed = |&(name, subject): &(&str, usize)| {
                let mut args = call.args.iter().enumerate();
                name == call.name() && args.all(|(at, arg)| at == subject || is_literal(arg))
            };
            !TOTAL_FUNCTIONS.contains(&call.name())
                && !TOTAL_GIVEN_OPTIONS.iter().any(options_are_fixed)
        }
        Expr::AggregateFunction(call) => !is_orderless(call.func.name()),
        Expr::HigherOrderFunction(_) => true,
        _ => false,
    })
}

fn operator_can_raise(binary: &BinaryExpr, result: impl Fn() -> Result<DataType>) -> Result<bool> {
    use Operator as Op;
    // Integer operators are left only where they cannot overflow, and a decimal result is given
    // room for any operands until it runs out.
    let can_overflow = || {
        Ok::<_, datafusion::common::DataFusionError>(match result()? {
            DataType::Decimal128(precision, _) => precision == DECIMAL128_MAX_PRECISION,
            other => !other.is_integer() && !other.is_floating(),
        })
    };
    Ok(match binary.op {
        Op::Plus | Op::Minus | Op::Multiply => can_overflow()?,
        Op::Divide | Op::Modulo | Op::IntegerDivide => {
            !is_positive_literal(&binary.right) || can_overflow()?
        }
        Op::RegexMatch | Op::RegexIMatch | Op::RegexNotMatch | Op::RegexNotIMatch => {
            !is_literal(&binary.right)
        }
        _ => false,
    })
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..))
}

fn is_positive_literal(expr: &Expr) -> bool {
    let Expr::Literal(value, _) = expr else { return false };
    ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| *value > zero)
}

/// Whether every value of `from` is a value of `to`, at least after rounding.
fn always_casts(from: &DataType, to: &DataType) -> bool {
    use DataType as T;
    match (from, to) {
        _ if from == to => true,
        (T::Null, _) => true,
        (T::Dictionary(_, values), _) => always_casts(values, to),
        _ if is_plain_numeric(to) => from.is_integer() || from.is_decimal(),
        (_, T::Utf8 | T::LargeUtf8 | T::Utf8View) => {
            from.is_string() || from.is_numeric() || *from == T::Boolean
        }
        (T::Float64, T::Float32) => false,
        (_, T::Float32 | T::Float64) => from.is_numeric(),
        (T::Boolean, _) => to.is_integer(),
        (T::Date32, T::Date64 | T::Int32 | T::Int64) | (T::Timestamp(..), T::Int64) => true,
        (T::Int32, T::Date32) => true,
        (T::Timestamp(from, _), T::Timestamp(to, zone)) => {
            to <= from && zone.as_deref().is_none_or(|zone| matches!(zone, "+00:00" | "UTC"))
        }
        _ if from.is_integer() && to.is_integer() => {
            from.primitive_width() < to.primitive_width()
                && (from.is_unsigned_integer() || to.is_signed_integer())
        }
        // Dropping decimals can round up into one more digit.
        (_, _) if to.is_decimal() => digits(from).zip(digits(to)).is_some_and(|(from, to)| {
            from.whole + i16::from(from.decimals > to.decimals) <= to.whole
        }),
        _ => false,
    }
}

struct Digits {
    whole: i16,
    decimals: i16,
}

fn digits(exact: &DataType) -> Option<Digits> {
    use DataType as T;
    let (precision, scale) = match *exact {
        T::Int8 | T::UInt8 => (3, 0),
        T::Int16 | T::UInt16 => (5, 0),
        T::Int32 | T::UInt32 => (10, 0),
        T::Int64 => (19, 0),
        T::UInt64 => (20, 0),
        T::Decimal32(precision, scale)
        | T::Decimal64(precision, scale)
        | T::Decimal128(precision, scale)
        | T::Decimal256(precision, scale) => (i16::from(precision), i16::from(scale)),
        _ => return None,
    };
    Some(Digits { whole: precision - scale, decimals: scale })
}
