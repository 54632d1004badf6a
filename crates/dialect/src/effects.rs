//! What an expression may do besides yield a value: answer differently twice, or raise an error.
//!
//! Both are decided from lists of what is known to be harmless, so a new function is assumed to
//! do the worse.

mod total;

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Operator, ScalarUDF, WindowFrameUnits,
    WindowFunctionDefinition,
};
use pivotwell_visit::TreeNode;

pub use self::total::{TOTAL_FUNCTIONS, TOTAL_GIVEN_POSITIONS};
use crate::aggregates::{DISTINCT_ITEMS, IN_ORDER, PICK, is_exact_aggregate};
use crate::barrier::LEAKPROOF_FUNCTIONS;
use crate::functions::{Attempt, SORT_LIST, as_cast, is_plain_numeric, operator_of};
use crate::typing::type_has_spellings;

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
    "__percentile_disc",
    "regr_count",
];

/// Window functions that give all ties the same value.
const TIE_BLIND_WINDOWS: &[&str] = &["cume_dist", "dense_rank", "percent_rank", "rank"];

/// Scalar functions that fail for no arguments but extreme ones, and are not known to be [total].
const HARMLESS_FUNCTIONS: &[&str] = &[
    "__at_least_zero",
    "__fields_with_spaces",
    "__first_match_by",
    "__range_key",
    "__row_id",
    "__trim_items",
    "__trimmed",
    "__with_spaces",
    "__with_widths",
    "any_item",
    "array_has_all",
    "array_has_any",
    "array_extents",
    "array_includes",
    "array_length",
    "array_overlaps",
    "ascii",
    "bit_length",
    "cardinality",
    "ceil",
    "float_round",
    "float_signum",
    "float_trunc",
    "floor",
    "initcap",
    "isnan",
    "iszero",
    "numeric_ceil",
    "numeric_floor",
    "numeric_round",
    "numeric_sign",
    "numeric_trunc",
    "nvl",
    "octet_length",
    "print",
    "reverse",
    "sort_list",
    "struct",
    "to_text",
    "translate",
    "try_cast_number",
    "uuid",
];

/// Scalar functions that are as harmless but for a bad option, such as a unit, a pattern or a length, with
/// the position of the one argument that is not an option.
const HARMLESS_GIVEN_OPTIONS: &[(&str, usize)] = &[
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

pub fn is_volatile(expr: &Expr, input: &DFSchema) -> bool {
    has_volatile_function(expr)
        || match expr {
            Expr::AggregateFunction(call) if call.func == *PICK => {
                !call.params.args[0].get_type(input).is_ok_and(|it| !type_has_spellings(&it))
            }
            Expr::AggregateFunction(call) if call.func == *IN_ORDER => {
                !matches!(call.params.args[0].get_type(input), Ok(DataType::Struct(keys))
                    if !keys.iter().any(|key| type_has_spellings(key.data_type())))
            }
            // Rows that tie in an order that ends with the value have the same value.
            Expr::AggregateFunction(call)
                if call.func.name() == "first_value"
                    && let Some(last) = call.params.order_by.last()
                    && call.params.args.first() == Some(&last.expr) =>
            {
                !last.expr.get_type(input).is_ok_and(|it| crate::grouping::is_own_key(&it))
            }
            Expr::AggregateFunction(call) => !is_orderless(call.func.name()),
            Expr::WindowFunction(call) => sees_order_of_ties(call),
            _ => false,
        }
}

/// Whether it can answer differently twice, even for the same rows in the same order.
pub fn has_volatile_function(expr: &Expr) -> bool {
    expr.is_volatile() || crate::algebra::contains(expr, crate::functions::is_row_id)
}

/// Whether `call` lists the values of a group, and only their order can vary.
pub fn is_unordered_list(call: &Expr) -> bool {
    !has_volatile_function(call)
        && matches!(call, Expr::AggregateFunction(call)
            if call.func.name() == "array_agg" || call.func == *DISTINCT_ITEMS)
}

/// Whether `expr` reads only the sorted items of `list`. Items that are equal and not the same, as 1.0 and
/// 1.00 are, would stay in the order of their rows.
pub fn reads_only_sorted(expr: &Expr, list: &Expr, list_type: &DataType) -> bool {
    let DataType::List(item) = list_type else { return false };
    let sorts_all =
        |it: &ScalarUDF| it.name() == SORT_LIST.name() && !type_has_spellings(item.data_type());
    let search = expr.apply(|part| {
        Ok(match part {
            Expr::ScalarFunction(call) if sorts_all(&call.func) && call.args[0] == *list => {
                TreeNodeRecursion::Jump
            }
            _ if part == list => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    matches!(search, Ok(TreeNodeRecursion::Continue | TreeNodeRecursion::Jump))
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

/// Like [`is_fallible`], but trusts only what is [total]. The rarest error is worth a slower plan in a
/// view that hides rows, where it tells of the row.
pub fn can_ever_fail(expr: &Expr, input: &DFSchema) -> bool {
    has_unattempted(expr, |node| Ok(!total::is_total(node, input)?))
}

/// Whether what lies beneath the NULLs of its flat arguments can change neither its result nor its error.
pub fn ignores_null_slots(function: &ScalarUDF) -> bool {
    LEAKPROOF_FUNCTIONS.contains(&function.name()) || operator_of(function).is_some()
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
            !total::is_total_function(call.name())
                && !HARMLESS_FUNCTIONS.contains(&call.name())
                && !HARMLESS_GIVEN_OPTIONS.iter().any(options_are_fixed)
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
