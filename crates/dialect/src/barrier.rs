//! The barrier around a view whose reader may not read all that the view does.
//!
//! An expression that can fail tells something of each row that it meets: its error may quote the
//! row, and whether there is an error answers a question about it. So no such expression of the
//! reader's is evaluated below the barrier, where the hidden rows still are. *Leakproof* ones are,
//! since they have a value for every row, and they are what skips files and finds keys.
//!
//! A view whose own expressions can fail on a hidden row gets none of them: see [`isolation`].
//! If only its scans can, it gets them after an [`audit`].
//!
//! The barrier is an alias with a name that no statement can write.

mod audit;
mod growth;
pub(crate) mod isolation;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_protocol::{Error, QueryId, SqlState};
use pivotwell_visit::TreeNode;

pub use self::audit::Auditor;
use crate::algebra::{any_node, contains, mentions};
use crate::functions::{as_cast, is_plain_numeric, numeric_type};
use crate::typing::input_schema;

pub const MARK: &str = "__barrier_";

/// It names nothing, so it is never concealed.
pub(crate) const POLICY_VIOLATION: &str = "a row violates row-level security policy";

/// They have a result for all arguments, of about the arguments' size.
pub const LEAKPROOF_FUNCTIONS: [&str; 12] = [
    "__float_bits",
    "__of_float_bits",
    "__round_number",
    "btrim",
    "character_length",
    "coalesce",
    "ends_with",
    "lower",
    "negate_float",
    "order_key",
    "starts_with",
    "upper",
];

/// A longer pattern could fail to compile, and is compiled only if a row reaches it.
const LONGEST_PATTERN: usize = 256;

/// If `plan` is a view behind a barrier, its name.
pub fn hidden_view(plan: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::SubqueryAlias(alias) = plan else { return None };
    alias.alias.table().strip_prefix(MARK)
}

/// Whether no row of `input` can make it fail. Whatever is not listed here is taken to leak.
pub fn is_leakproof(expr: &Expr, input: &DFSchema) -> bool {
    !contains(expr, |part| !is_leakproof_part(part, input))
}

pub(crate) fn is_leakproof_part(part: &Expr, input: &DFSchema) -> bool {
    use Operator as Op;
    if let Some((value, to)) = as_cast(part) {
        return value.get_type(input).is_ok_and(|from| widens(&from, &to));
    }
    match part {
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::Not(_) => true,
        Expr::IsNull(_) | Expr::IsTrue(_) | Expr::IsFalse(_) | Expr::IsUnknown(_) => true,
        Expr::IsNotNull(_) | Expr::IsNotTrue(_) | Expr::IsNotFalse(_) | Expr::IsNotUnknown(_) => {
            true
        }
        Expr::InList(test) => is_flat(&test.expr, input),
        Expr::Between(test) => is_flat(&test.expr, input),
        Expr::BinaryExpr(pair) => match pair.op {
            Op::And | Op::Or => true,
            Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq => {
                is_flat(&pair.left, input)
            }
            Op::IsDistinctFrom | Op::IsNotDistinctFrom => is_flat(&pair.left, input),
            _ => false,
        },
        Expr::Like(like) => {
            let pattern = like.pattern.as_literal().and_then(|it| it.try_as_str()?);
            matches!(like.escape_char, None | Some('\\'))
                && pattern.is_some_and(|it| it.len() <= LONGEST_PATTERN && !it.ends_with('\\'))
        }
        Expr::Cast(cast) => {
            cast.expr.get_type(input).is_ok_and(|from| widens(&from, cast.field.data_type()))
        }
        Expr::ScalarFunction(call) => LEAKPROOF_FUNCTIONS.contains(&call.name()),
        _ => false,
    }
}

/// Not every kernel compares lists, structs and maps.
fn is_flat(operand: &Expr, input: &DFSchema) -> bool {
    operand.get_type(input).is_ok_and(|it| !it.is_nested())
}

fn widens(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Decimal128(digits, scale), DataType::Decimal128(more, finer)) => {
            finer >= scale
                && i16::from(*more) - i16::from(*finer) >= i16::from(*digits) - i16::from(*scale)
        }
        (_, DataType::Decimal128(..)) if from.is_integer() => widens(&numeric_type(from), to),
        _ if is_plain_numeric(to) => from.is_integer() || from.is_decimal(),
        (_, DataType::Float64) => from.is_integer() || from.is_floating(),
        _ if to.is_signed_integer() => {
            from.is_integer() && from.primitive_width() < to.primitive_width()
        }
        _ => from.is_string() && to.is_string(),
    }
}

/// Whether an optimized plan has an expression outside its barriers that can leak, and that could
/// meet other rows under another order of joins.
#[recursive::recursive]
pub fn leaks_if_reordered(plan: &LogicalPlan) -> bool {
    let is_movable = matches!(plan, LogicalPlan::Join(_) | LogicalPlan::Filter(_));
    match plan {
        _ if hidden_view(plan).is_some() => false,
        _ if is_movable => {
            let mut leaks = false;
            let search = plan.apply(|node| {
                if hidden_view(node).is_some() {
                    return Ok(TreeNodeRecursion::Jump);
                }
                let input = input_schema(node)?;
                leaks |= mentions(node, |part| !is_leakproof_part(part, &input));
                Ok(TreeNodeRecursion::Continue)
            });
            leaks || search.is_err()
        }
        _ => plan.inputs().into_iter().any(leaks_if_reordered),
    }
}

/// An error in planning, reading or computing may quote a hidden row, a hidden column, a count or the name of a
/// partition. Only its SQLSTATE is kept, and the rest goes to the log.
pub fn conceal(error: Error, query: Option<QueryId>) -> Error {
    if error == Error::new(SqlState::INSUFFICIENT_PRIVILEGE, POLICY_VIOLATION) {
        return error;
    }
    let sqlstate = error.state.as_str();
    // These tell of the cluster's state, and clients act on their words. But some name a table.
    if ["08", "40", "55", "57"].iter().any(|class| sqlstate.starts_with(class)) {
        let names_nothing = |text: &String| !text.contains('"');
        if [&error.message].into_iter().chain(&error.detail).chain(&error.hint).all(names_nothing) {
            return error;
        }
    }
    let query = query.map(|query| query.0);
    tracing::info!(
        query,
        sqlstate,
        error = error.message,
        detail = error.detail,
        "concealed an error"
    );
    let what = match error.state {
        SqlState::DIVISION_BY_ZERO => "division by zero",
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE => "a number is out of range",
        SqlState::INVALID_TEXT_REPRESENTATION => "invalid input syntax for a type",
        SqlState::CARDINALITY_VIOLATION => {
            "more than one row returned by a subquery used as an expression"
        }
        SqlState::SERIALIZATION_FAILURE => "could not serialize access due to a concurrent change",
        SqlState::UNIQUE_VIOLATION => "duplicate key value violates unique constraint",
        SqlState::NOT_NULL_VIOLATION => "null value violates not-null constraint",
        SqlState::STRING_DATA_RIGHT_TRUNCATION => "value too long for its type",
        SqlState::OUT_OF_MEMORY => "out of memory",
        _ if sqlstate.starts_with("22") => "a value is invalid",
        _ => "the query failed",
    };
    Error::new(error.state, what)
        .with_detail("The rest is withheld, since it could tell of rows that you may not read.")
        .with_hint("An administrator finds it in the coordinator's log, as a concealed error.")
}

/// [Conceals](conceal) an error of `plan`, if that has a barrier.
pub fn conceal_for(plan: &LogicalPlan, error: Error) -> Error {
    if has_barrier(plan) { conceal(error, None) } else { error }
}

fn has_barrier(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| hidden_view(node).is_some())
}

/// What may be shown of a plan that has a barrier: the reader's own part of it, with no estimates.
pub fn outline(plan: &LogicalPlan) -> Option<String> {
    has_barrier(plan).then(|| {
        let mut text = String::new();
        write_outline(plan, 0, &mut text);
        text + "The rest of the plan, and its counts, would tell of rows that a view hides.\n"
    })
}

#[recursive::recursive]
fn write_outline(plan: &LogicalPlan, depth: usize, text: &mut String) {
    let line = match (hidden_view(plan), plan) {
        (Some(view), _) => format!("View: {view}"),
        (None, LogicalPlan::SubqueryAlias(alias)) => {
            return write_outline(&alias.input, depth, text);
        }
        (None, other) => other.display().to_string().replace(MARK, ""),
    };
    *text += &format!("{}{line}\n", "  ".repeat(depth));
    for input in plan.inputs().into_iter().filter(|_| hidden_view(plan).is_none()) {
        write_outline(input, depth + 1, text);
    }
}
