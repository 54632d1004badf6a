//! Writes an expression of a finished plan as its user would, for `EXPLAIN` and the profile.
//!
//! Planning wraps values in functions of its own and picks an overload for each call. Here the
//! wrappers are left out and the overloads get their SQL names back. The text is never parsed again.

use std::ops::ControlFlow;

use arrow::array::Array;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, binary_expr, cast, try_cast};
use datafusion::sql::sqlparser::ast::{self, Ident};
use datafusion::sql::unparser::Unparser;
use datafusion::sql::unparser::dialect::CustomDialect;
use pivotwell_dialect::effects::checked_operation;
use pivotwell_dialect::{Applied, Attempt, as_cast, is_plain_numeric};
use pivotwell_visit::{TreeNode, visit_expressions_mut};

/// To a reader, each of these is its first argument.
const WRAPPERS: [&str; 24] = [
    "__array_order",
    "__at_least_zero",
    "__byte",
    "__character",
    "__checked",
    "__fields_with_spaces",
    "__fit_digits",
    "__fit_length",
    "__fit_scale",
    "__items",
    "__items_of_kind",
    "__may_hold",
    "__name",
    "__range_key",
    "__trim_items",
    "__trimmed",
    "__value_of",
    "__varying",
    "__with_spaces",
    "__with_widths",
    "cast_items",
    "interval_span",
    "order_key",
    "single_value",
];

/// `name_column` gives the name that the user knows a column by.
pub(super) fn as_written(
    expr: &Expr,
    name_column: &dyn Fn(&Expr) -> Option<Expr>,
) -> Result<String> {
    let written = expr.clone().transform_up(|node| {
        let written = name_column(&node).or_else(|| without_internals(&node));
        Ok(written.map_or(Transformed::no(node), Transformed::yes))
    });
    // This comes second, since a cast is known by its constant.
    let written = written.data()?.transform_up(as_digits).data()?;
    let Ok(mut sql) = unparse(&written) else {
        return Ok(written.to_string());
    };
    let _ = visit_expressions_mut(&mut sql, |node| {
        if let ast::Expr::Function(function) = node {
            function.name = vec![Ident::new(written_name(&function.name.to_string()))].into();
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(sql.to_string())
}

fn unparse(expr: &Expr) -> Result<ast::Expr> {
    Unparser::new(&CustomDialect::default()).with_pretty(true).expr_to_sql(expr)
}

fn without_internals(node: &Expr) -> Option<Expr> {
    if let Some((left, op, right)) = checked_operation(node) {
        return Some(binary_expr(left.clone(), op, right.clone()));
    }
    if let Some((value, to)) = as_cast(node) {
        return match is_plain_numeric(&to) {
            true => spelled_cast(value, "NUMERIC"),
            false => Some(cast(value.clone(), to)),
        };
    }
    if let Some((how, body, args)) = Applied::of(node) {
        let body = Column::new_unqualified(as_written(body, &|_| None).ok()?);
        return Some(Applied::opened(Applied::call(how, body.into(), args.to_vec())));
    }
    let is_error = |expr| matches!(Attempt::of(expr), Some((Attempt::Error, _)));
    let call = match node {
        // Which rows are tried again for their error is of no interest.
        Expr::Case(Case { when_then_expr, else_expr: None, .. }) => match &when_then_expr[..] {
            [(_, then)] if is_error(then) => return Some(*then.clone()),
            _ => return None,
        },
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    Some(match (call.name(), &call.args[..]) {
        // A filter that only raises the errors of a condition.
        ("__checked", [Expr::Literal(..), error]) if is_error(error) => error.clone().is_null(),
        (name, [value, ..]) if WRAPPERS.contains(&name) => value.clone(),
        ("negate_float", [value]) => -value.clone(),
        ("to_text", [value]) => cast(value.clone(), DataType::Utf8View),
        ("cast_time", [value, Expr::Literal(like, _), ..]) => match like.data_type() {
            DataType::Time64(_) => spelled_cast(value, "TIME")?,
            to => cast(value.clone(), to),
        },
        ("try_cast_number", [value, Expr::Literal(like, _)]) => {
            try_cast(value.clone(), like.data_type())
        }
        _ => return None,
    })
}

fn as_digits(node: Expr) -> Result<Transformed<Expr>> {
    Ok(match &node {
        Expr::Literal(ScalarValue::Struct(number), _) if is_plain_numeric(number.data_type()) => {
            let digits = ScalarValue::try_from_array(&number.flatten().1[0], 0)?;
            Transformed::yes(Column::new_unqualified(digits.to_string()).into())
        }
        // A constant that DataFusion cannot write would leave all around it in the engine's words.
        Expr::Literal(value, _) if unparse(&node).is_err() => {
            let (one, options) =
                (value.to_array()?, FormatOptions::new().with_display_error(false));
            let text =
                ArrayFormatter::try_new(&one, &options).and_then(|it| it.value(0).try_to_string());
            let quoted = format!("'{}'", text.unwrap_or_else(|_| value.to_string()));
            Transformed::yes(Column::new_unqualified(quoted).into())
        }
        _ => Transformed::no(node),
    })
}

/// For a type that DataFusion cannot write. It writes a column's name as it is.
fn spelled_cast(value: &Expr, to: &str) -> Option<Expr> {
    let value = as_written(value, &|_| None).ok()?;
    Some(Column::new_unqualified(format!("CAST({value} AS {to})")).into())
}

fn written_name(function: &str) -> &str {
    match function {
        "__error_of" => "error_in",
        "__first_present" => "coalesce",
        "__greatest_float" => "greatest",
        "__least_float" => "least",
        "__nullif_float" => "nullif",
        "__pick" => "percentiles",
        "sum_bigint" | "sum_real" => "sum",
        "min_float" => "min",
        "max_float" => "max",
        "checked_abs" => "abs",
        "numeric_mod" => "mod",
        "numeric_round_to" => "round",
        "time_to_char" => "to_char",
        "time_generate_series" | "__numeric_series" => "generate_series",
        "to_numeric" => function,
        _ => function.trim_start_matches("__").trim_end_matches("_numeric"),
    }
}
