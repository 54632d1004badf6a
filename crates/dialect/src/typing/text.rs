//! The operators and functions of text and bytes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit, when,
};
use itertools::Itertools;
use pivotwell_protocol::SqlState;

use super::expr::{binary, coerce, convert};
use super::implicit::{Meeting, is_quoted};
use super::keys::Finish;
use crate::algebra::{columns, named, project};
use crate::functions::{
    BYTE_LENGTH, BYTES, CONCATENATION, FIELDS_WITH_SPACES, LIKE_PATTERN, NAMED_CAST, OVERLAY,
    PRINT, RESPELL_REGEX, TEXT, TO_CHARACTER, TRIM_ITEMS, WITH_SPACES, WITH_WIDTHS, failure,
    field_widths, is_bytea, is_varying, item_type, padded_width,
};
use crate::local_time::innermost;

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
        false => Ok(trimmed(value, own)),
    }
}

/// The width of a value that had its own spaces, and has been trimmed.
const TRIMMED: u32 = u32::MAX;

fn as_character(text: Expr, width: u32, schema: &DFSchema) -> Result<Expr> {
    coerce(TO_CHARACTER.call(vec![text, lit(i64::from(width))]), schema)
}

/// Whether it is text, or an array of it.
pub fn holds_text(data_type: &DataType) -> bool {
    innermost(data_type).is_string()
}

pub fn has_own_spaces(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarFunction(_))
        && value.get_type(schema).is_ok_and(|it| holds_text(&it))
        && matches!(width(value, schema), Ok(Some(0)))
}

/// As it is compared. [`with_padding`] undoes this.
pub fn trimmed(value: Expr, schema: &DFSchema) -> Expr {
    match has_own_spaces(&value, schema) {
        true => TO_CHARACTER.call(vec![value, lit(i64::from(TRIMMED))]),
        false => value,
    }
}

/// The width of a scalar subquery must outlast the join that it becomes.
pub fn keep_width(subquery: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&subquery, schema)? {
        Some(width) => as_character(subquery, width, schema),
        None => Ok(subquery),
    }
}

/// Has one node `typed`, whose operands are done and may be of `char(n)`. A choice among such is one too.
pub fn with_characters(
    mut node: Expr,
    schema: &DFSchema,
    typed: impl FnOnce(Expr) -> Result<Expr>,
) -> Result<Expr> {
    if let Expr::ScalarFunction(call) = &node
        && let ("nullif", [value, other]) = (call.name(), &call.args[..])
        && has_own_spaces(value, schema)
        && !value.is_volatile()
    {
        let is_equal = binary(trimmed(value.clone(), schema), Operator::Eq, other.clone(), schema)?;
        node = when(is_equal.is_not_true(), value.clone()).end()?;
    }
    let branches: Vec<&mut Expr> = match &mut node {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
            case.else_expr.as_deref_mut().into_iter().chain(results).collect()
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "coalesce" | "greatest" | "least" => call.args.iter_mut().collect(),
            "nullif" => call.args.iter_mut().take(1).collect(),
            _ => vec![],
        },
        _ => vec![],
    };
    let mut common = meet_as_characters(branches, schema)?;
    if let Expr::ScalarFunction(call) = &mut node {
        common = common.or(carry_spaces(call, schema)?);
    }
    let node = node.map_children(|operand| Ok(Transformed::yes(trimmed(operand, schema))))?.data;
    let widths = widths_of_result(&node, schema)?;
    let node = widths.into_iter().fold(typed(node)?, with_widths);
    common.into_iter().try_fold(node, |node, width| as_character(node, width, schema))
}

/// Those of the fields of a row, or of an array's rows, if any is a `char(n)`.
fn widths_of_fields(value: &Expr, schema: &DFSchema) -> Option<String> {
    let may_have =
        matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarFunction(_));
    field_widths(&may_have.then(|| value.to_field(schema).ok())??.1).cloned()
}

fn with_widths(rows: Expr, widths: String) -> Expr {
    WITH_WIDTHS.call(vec![rows, text(&widths)])
}

fn widths_of_result(node: &Expr, schema: &DFSchema) -> Result<Option<String>> {
    let Expr::ScalarFunction(call) = node else { return Ok(None) };
    let of = |operand| widths_of_fields(operand, schema);
    Ok(match call.name() {
        "struct" => {
            let fixed = |field| Ok(width(field, schema)?.filter(|it| *it < TRIMMED).unwrap_or(0));
            let widths = call.args.iter().map(fixed).collect::<Result<Vec<_>>>()?;
            widths.iter().any(|it| *it > 0).then(|| widths.iter().join(","))
        }
        "make_array" | "coalesce" => call.args.iter().map(of).all_equal_value().ok().flatten(),
        "array_item" | "array_part" => of(&call.args[0]),
        _ => None,
    })
}

/// A `char(n)` takes its spaces into an array, and out of it again. Returns the width of
/// the call's result.
fn carry_spaces(call: &mut ScalarFunction, schema: &DFSchema) -> Result<Option<u32>> {
    let name = call.func.name();
    let carried = match name {
        "make_array" | "array_append" | "array_concat" | "array_prepend" => call.args.len(),
        _ if call.func == *CONCATENATION => call.args.len(),
        "array_item" | "array_element" | "array_part" | "trim_array" | "__items" => 1,
        "sort_list" | "array_compact" | "most_frequent" | "array_text" | "print" => 1,
        "any_item" | "item_position" | "item_positions" | "replace_items" => {
            if let [list, value, ..] = &mut call.args[..] {
                unpad_constants(&mut [&mut *list, &mut *value], schema);
                *value = compared(std::mem::take(value), schema, list, schema)?;
            }
            0
        }
        _ => 0,
    };
    let mut typed =
        call.args.iter_mut().take(carried).filter(|it| !is_quoted(it) && !is_null(it)).peekable();
    let is_padded = match typed.peek() {
        Some(first) => width(first, schema)?.is_some(),
        None => false,
    };
    for operand in typed.filter(|_| is_padded) {
        if width(operand, schema)?.is_some() {
            *operand = NAMED_CAST.call(vec![with_padding(std::mem::take(operand), schema)?]);
        }
    }
    Ok((is_padded && !matches!(name, "array_text" | "print")).then_some(0))
}

/// The items of the arrays of `char(n)` that a node unnests are of that type too.
pub fn unnested(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Unnest(node) = &plan else { return Ok(plan) };
    let mut values = columns(&node.schema);
    for (at, list) in &node.list_type_columns {
        if padded_width(node.input.schema().field(*at)).is_some() {
            let (items, at) =
                (&list.output_column, node.schema.index_of_column(&list.output_column)?);
            values[at] = named(as_character(items.clone().into(), 0, &node.schema)?, items);
        }
    }
    if values == columns(&node.schema) { Ok(plan) } else { project(plan, values) }
}

pub fn is_null(value: &Expr) -> bool {
    value.as_literal().is_some_and(ScalarValue::is_null)
}

/// The width in which values of these widths meet, if the first is of `char(n)`. The values that have no
/// type yet are left out, and `has_constants` says whether any of those is not NULL.
pub fn common_width(widths: &[Option<u32>], has_constants: bool) -> Option<u32> {
    let first = (*widths.first()?)?;
    Some(if !has_constants && widths.iter().all(|it| *it == Some(first)) { first } else { 0 })
}

/// Returns their [`common_width`]. If they differ in theirs, they become text with their own spaces.
pub fn meet_as_characters(values: Vec<&mut Expr>, schema: &DFSchema) -> Result<Option<u32>> {
    let typed: Vec<_> = values.iter().filter(|it| !is_quoted(it) && !is_null(it)).collect();
    if typed.first().is_none_or(|first| !matches!(width(first, schema), Ok(Some(_)))) {
        return Ok(None);
    }
    let widths = typed.into_iter().map(|it| width(it, schema)).collect::<Result<Vec<_>>>()?;
    let common = common_width(&widths, values.iter().any(|it| is_quoted(it)));
    for value in values.into_iter().filter(|_| common == Some(0)) {
        if width(value, schema)?.is_some() {
            *value = NAMED_CAST.call(vec![with_padding(std::mem::take(value), schema)?]);
        }
    }
    Ok(common)
}

/// The value as a `bpchar`, which keeps the spaces that it has.
pub fn as_padded(value: Expr, schema: &DFSchema) -> Result<Expr> {
    let own = value.get_type(schema)?;
    match own.is_string() || own.is_null() {
        true => as_character(convert(with_padding(value, schema)?, &own, &TEXT), 0, schema),
        false if holds_text(&own) => as_character(value, 0, schema),
        false => Ok(value),
    }
}

/// An optimized plan whose columns of `char(n)` have their spaces, as a client gets them.
pub fn with_spaces(plan: LogicalPlan) -> Result<LogicalPlan> {
    with_own_spaces(plan, |_| true)
}

/// The same for some columns, by their positions.
pub fn with_own_spaces(plan: LogicalPlan, is_meant: impl Fn(usize) -> bool) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    if schema.fields().iter().all(|it| padded_width(it).is_none() && field_widths(it).is_none()) {
        return Ok(plan);
    }
    let shown = |(at, it): (usize, Column)| match is_meant(at) {
        true => Ok(named(with_padding(it.clone().into(), &schema)?, &it)),
        false => Ok(it.into()),
    };
    project(plan, schema.columns().into_iter().enumerate().map(shown).collect::<Result<_>>()?)
}

/// A `char(n)` with its spaces, as patterns and printing see it.
pub fn with_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Some(widths) = widths_of_fields(&value, schema) {
        return Ok(FIELDS_WITH_SPACES.call(vec![value, text(&widths)]));
    }
    match (width(&value, schema)?, value) {
        (Some(TRIMMED), Expr::ScalarFunction(mut call)) => Ok(call.args.swap_remove(0)),
        (Some(width @ 1..TRIMMED), value) => {
            coerce(WITH_SPACES.call(vec![value, lit(i64::from(width))]), schema)
        }
        (_, value) => Ok(value),
    }
}

/// Prepares the operands of a call that yields one of them, and returns the width of its result.
pub fn pick_character(
    value: &mut Expr,
    default: Option<&mut Expr>,
    schema: &DFSchema,
) -> Result<Option<u32>> {
    if width(value, schema)? == Some(TRIMMED) {
        *value = with_padding(std::mem::take(value), schema)?;
    }
    meet_as_characters([value].into_iter().chain(default).collect(), schema)
}

/// What makes an array of `char(n)` of the list that `array_agg` collects of this value.
pub fn collect_characters(
    value: &mut Expr,
    is_distinct: bool,
    schema: &DFSchema,
) -> Result<Option<Finish>> {
    if let Some(widths) = widths_of_fields(value, schema) {
        return Ok(Some(Box::new(|list| with_widths(list, widths))));
    }
    let mark = |list| TO_CHARACTER.call(vec![list, lit(0_i64)]);
    Ok(match width(value, schema)? {
        Some(_) if !holds_text(&value.get_type(schema)?) => None,
        Some(TRIMMED) if !is_distinct => {
            *value = NAMED_CAST.call(vec![with_padding(std::mem::take(value), schema)?]);
            Some(Box::new(mark))
        }
        Some(width @ 1..TRIMMED) => {
            Some(Box::new(move |list| mark(WITH_SPACES.call(vec![list, lit(i64::from(width))]))))
        }
        _ => None,
    })
}

/// A `char(n)` as plain text. The value stays, and its field no longer has a width.
pub fn without_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&value, schema)? {
        Some(_) if item_type(&value.get_type(schema)?).is_some() => {
            Ok(TRIM_ITEMS.call(vec![value]))
        }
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
        "__character" if call.args[1].as_literal().is_some_and(|it| it.to_string() == "0") => {
            let own = first.get_type(schema)?;
            let wanted = if own.is_nested() && holds_text(&own) { own.clone() } else { TEXT };
            call.args[0] = convert(with_padding(first.clone(), schema)?, &own, &wanted);
            return Ok(());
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
            own => convert(with_padding(std::mem::take(value), schema)?, &own, &TEXT),
        };
    }
    Ok(())
}
