//! The operators and functions of text and bytes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit};
use pivotwell_protocol::SqlState;

use super::expr::{coerce, convert};
use super::implicit::{Meeting, is_quoted};
use crate::algebra::{named, project};
use crate::functions::{
    BYTE_LENGTH, BYTES, LIKE_PATTERN, NAMED_CAST, OVERLAY, PRINT, RESPELL_REGEX, TEXT,
    TO_CHARACTER, WITH_SPACES, failure, is_bytea, is_varying, padded_width,
};

fn text(constant: &str) -> Expr {
    lit(ScalarValue::Utf8View(Some(constant.into())))
}

/// The `n` of a `char(n)`.
pub fn width(value: &Expr, schema: &DFSchema) -> Result<Option<u32>> {
    Ok(match value {
        Expr::Literal(..) | Expr::BinaryExpr(_) | Expr::Case(_) => None,
        _ => padded_width(&value.to_field(schema)?.1),
    })
}

/// A quoted constant beside a `char(n)` is one too, so the spaces at its end do not count.
pub fn unpad_constants(operands: &mut [&mut Expr], schema: &DFSchema) {
    fn ending_in_space(operand: &mut Expr) -> Option<&mut String> {
        let Expr::Literal(ScalarValue::Utf8(text), _) = operand else { return None };
        text.as_mut().filter(|text| text.ends_with(' '))
    }
    if operands.iter_mut().any(|operand| ending_in_space(operand).is_some())
        && operands.iter().any(|operand| matches!(width(operand, schema), Ok(Some(_))))
    {
        for text in operands.iter_mut().filter_map(|operand| ending_in_space(operand)) {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
}

fn is_varchar(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarFunction(_))
        && value.to_field(schema).is_ok_and(|(_, field)| is_varying(&field))
}

/// A `varchar` that is compared with a `char(n)` is one too.
pub fn compared(value: Expr, own: &DFSchema, other: &Expr, others: &DFSchema) -> Result<Expr> {
    match is_varchar(&value, own) && width(other, others)?.is_some() {
        true => coerce(rtrim(vec![value]), own),
        false => Ok(value),
    }
}

/// A choice among values of `char(n)` and constants is one too.
pub fn keep_padding(choice: Expr, schema: &DFSchema) -> Result<Expr> {
    let branches: Vec<&Expr> = match &choice {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| &**result);
            results.chain(case.else_expr.as_deref()).collect()
        }
        Expr::ScalarSubquery(_) => vec![&choice],
        Expr::ScalarFunction(call) => match call.name() {
            "coalesce" | "greatest" | "least" => call.args.iter().collect(),
            "nullif" => call.args.iter().take(1).collect(),
            _ => return Ok(choice),
        },
        _ => return Ok(choice),
    };
    let mut widths = vec![];
    for branch in branches {
        match (branch.as_literal(), width(branch, schema)?) {
            (Some(null), _) if null.is_null() => {}
            (Some(_), _) => widths.push(None),
            (None, None) => return Ok(choice),
            (None, own) => widths.push(own),
        }
    }
    let Some(&first) = widths.iter().flatten().next() else { return Ok(choice) };
    let common = if widths.iter().all(|it| *it == Some(first)) { first } else { 0 };
    coerce(TO_CHARACTER.call(vec![choice, lit(i64::from(common))]), schema)
}

/// An optimized plan whose columns of `char(n)` have their spaces, as a client gets them.
pub fn with_spaces(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    if schema.fields().iter().all(|field| padded_width(field).is_none()) {
        return Ok(plan);
    }
    let shown = |it: Column| Ok(named(with_padding(it.clone().into(), &schema)?, &it));
    project(plan, schema.columns().into_iter().map(shown).collect::<Result<_>>()?)
}

/// A `char(n)` with its spaces, as patterns and printing see it.
fn with_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&value, schema)? {
        Some(width @ 1..) => coerce(WITH_SPACES.call(vec![value, lit(i64::from(width))]), schema),
        _ => Ok(value),
    }
}

/// A `char(n)` as plain text. The value stays, and its field no longer has a width.
pub fn without_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&value, schema)? {
        Some(_) => coerce(rtrim(vec![value]), schema),
        None if is_varchar(&value, schema) => Ok(NAMED_CAST.call(vec![value])),
        None => Ok(value),
    }
}

/// What `LIKE` matches. It stays a plain column, by which a scan can skip, if the pattern cannot
/// tell whether there is padding.
pub fn like_subject(value: Expr, pattern: &Expr, schema: &DFSchema) -> Result<Expr> {
    let types = [value.get_type(schema)?, pattern.get_type(schema)?];
    if !types.iter().all(|it| is_text(it) || is_bytea(it) || it.is_null()) {
        return Err(Meeting::Operator("LIKE").mismatch(&types[0], &types[1]));
    }
    match pattern.as_literal().and_then(|it| it.try_as_str().flatten()) {
        Some(text) if text.ends_with('%') && !text.contains([' ', '_', '\\']) => Ok(value),
        _ => with_padding(value, schema),
    }
}

/// `~` and its like. The case of letters is a matter of the pattern, which can overrule the operator.
pub fn regex_match(value: Expr, op: Operator, pattern: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let flags = if matches!(op, RegexIMatch | RegexNotIMatch) { "i" } else { "" };
    let op = if matches!(op, RegexMatch | RegexIMatch) { RegexMatch } else { RegexNotMatch };
    let pattern = coerce(RESPELL_REGEX.call(vec![pattern, text(flags)]), schema)?;
    coerce(binary_expr(with_padding(value, schema)?, op, pattern), schema)
}

/// A pattern of `LIKE` that might end in a lone backslash, checked.
pub fn like_pattern(pattern: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_sound = match &pattern {
        Expr::Literal(constant, _) => !constant.to_string().ends_with('\\'),
        Expr::ScalarFunction(call) => call.func == *LIKE_PATTERN,
        _ => false,
    };
    if is_sound {
        Ok(pattern)
    } else {
        coerce(LIKE_PATTERN.call(vec![pattern, text("\\")]), schema)
    }
}

/// `||` joins bytes to bytes, or text to the text of anything.
pub fn concatenation(left: Expr, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let operands = [(left.get_type(schema)?, left), (right.get_type(schema)?, right)];
    let is_open = |(own, operand): &(DataType, Expr)| own.is_null() || is_quoted(operand);
    let joins_bytes = operands.iter().any(|it| is_bytea(&it.0))
        && operands.iter().all(|it| is_bytea(&it.0) || is_open(it));
    if !joins_bytes && !operands.iter().any(|it| is_text(&it.0) || is_open(it)) {
        let message = format!("operator does not exist: {} || {}", operands[0].0, operands[1].0);
        return Err(failure(SqlState::UNDEFINED_FUNCTION, message));
    }
    let wanted = if joins_bytes { DataType::Binary } else { TEXT };
    let [left, right] = operands.map(|(own, operand)| convert(operand, &own, &wanted));
    coerce(binary_expr(left, Operator::StringConcat, right), schema)
}

fn is_text(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_text(values),
        other => other.is_string(),
    }
}

/// Makes a call that of the right function, and converts its arguments as PostgreSQL would.
pub fn function(call: &mut ScalarFunction, schema: &DFSchema) -> Result<()> {
    let Some(first) = call.args.first() else { return Ok(()) };
    let printed_from = match call.func.name() {
        "concat" => 0,
        "concat_ws" | "format"
            if is_text(&first.get_type(schema)?) || first.get_type(schema)?.is_null() =>
        {
            1
        }
        name @ ("concat_ws" | "format") => {
            let message = format!("the first argument of {name} must be text");
            return Err(failure(SqlState::UNDEFINED_FUNCTION, message));
        }
        "character_length" if is_bytea(&first.get_type(schema)?) => {
            call.func = BYTE_LENGTH.clone();
            return Ok(());
        }
        "encode" | "sha224" | "sha256" | "sha384" | "sha512" if is_quoted(first) => {
            call.args[0] = convert(first.clone(), &DataType::Utf8, &BYTES);
            return Ok(());
        }
        // Its bytes and the bytes that it spells have different digests, if it has a backslash.
        name @ ("sha224" | "sha256" | "sha384" | "sha512") if is_text(&first.get_type(schema)?) => {
            let message = format!("{name} takes bytea, not text");
            return Err(failure(SqlState::UNDEFINED_FUNCTION, message));
        }
        "octet_length" => {
            call.args[0] = with_padding(first.clone(), schema)?;
            return Ok(());
        }
        // The planner puts DataFusion's in the place of `OVERLAY`, without asking for it by name.
        "overlay" => {
            call.func = OVERLAY.clone();
            return Ok(());
        }
        _ => return Ok(()),
    };
    for value in &mut call.args[printed_from..] {
        *value = match value.get_type(schema)? {
            DataType::Boolean => PRINT.call(vec![std::mem::take(value)]),
            own if own.is_string() => {
                convert(with_padding(std::mem::take(value), schema)?, &own, &TEXT)
            }
            own => convert(std::mem::take(value), &own, &TEXT),
        };
    }
    Ok(())
}
