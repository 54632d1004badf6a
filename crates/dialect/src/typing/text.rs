//! The operators and functions of text and bytes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast, lit, when,
};
use pivotwell_protocol::SqlState;
use pivotwell_visit::{PlanWalks, TreeNode};

use super::expr::{binary, coerce, convert};
use super::implicit::{Meeting, is_quoted};
use super::keys::{Finish, choose_by_key};
use crate::algebra::{columns, mentions, named, project};
use crate::functions::{
    BYTE_LENGTH, BYTES, CONCATENATION, IN_ROW, JSON_JOINED, Json, KEYED_CHARACTERS, LIKE_PATTERN,
    NAMED_CAST, OF_KEYED, OVERLAY, PRINT, REPLACE_CHARACTERS, RESPELL_REGEX, TEXT, TO_CHARACTER,
    TO_VARYING, TRIM_ITEMS, WITH_SPACES, failure, is_bytea, is_padded, is_varying, item_type,
    padded_width, with_replaced,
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

/// Whether a plan as written has a `char(n)`, beside which alone a `varchar` differs from `text`.
pub fn has_characters(plan: &LogicalPlan) -> bool {
    let is_cast =
        |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.func == *TO_CHARACTER);
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let is_read = node.inputs().is_empty()
            && node.schema().fields().iter().any(|it| padded_width(it).is_some());
        Ok(if is_read || mentions(node, is_cast) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue))
}

/// Whether it yields or collects some of several values, of which the first that has a type is a `varchar`.
pub fn picks_varchar(node: &mut Expr, schema: &DFSchema) -> bool {
    if let Expr::ScalarSubquery(rows) = node {
        return rows.subquery.schema().fields().iter().any(|it| is_varying(it));
    }
    let values = match node {
        Expr::ScalarFunction(call) if call.name() == "nullif" => vec![],
        Expr::ScalarFunction(call)
            if matches!(call.name(), "make_array" | "array_item" | "array_part") =>
        {
            call.args.iter_mut().collect()
        }
        other => branches(other),
    };
    values
        .into_iter()
        .find(|it| !is_quoted(it) && !is_null(it))
        .is_some_and(|it| is_varchar(it, schema))
}

pub fn as_varchar(text: Expr, schema: &DFSchema) -> Result<Expr> {
    coerce(TO_VARYING.call(vec![text, lit(-1_i64)]), schema)
}

/// As [`compared`], for operands that are all compared with the first.
pub fn unpad_varchars(operands: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    if operands.iter().any(|it| is_varchar(it, schema))
        && operands.iter().any(|it| matches!(width(it, schema), Ok(Some(_))))
    {
        for operand in operands.iter_mut().filter(|it| is_varchar(it, schema)) {
            **operand = unpadded(std::mem::take(operand), schema)?;
        }
    }
    Ok(())
}

/// A `varchar` that is compared with a `char(n)` is one too.
pub fn compared(value: Expr, own: &DFSchema, other: &Expr, others: &DFSchema) -> Result<Expr> {
    match is_varchar(&value, own) && width(other, others)?.is_some() {
        true => unpadded(value, own),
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
    if let Expr::Alias(named) = value {
        return has_own_spaces(&named.expr, schema);
    }
    matches!(value, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarFunction(_))
        && value.get_type(schema).is_ok_and(|it| holds_text(&it))
        && matches!(width(value, schema), Ok(Some(0)))
}

pub fn is_trimmed(value: &Expr, schema: &DFSchema) -> bool {
    matches!(width(value, schema), Ok(Some(TRIMMED)))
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
    // Beside a `text`, the `char(n)` of `nullif` becomes one.
    if let Expr::ScalarFunction(call) = &mut node
        && let ("nullif", [value, other]) = (call.func.name(), &mut call.args[..])
        && width(value, schema)?.is_some()
        && other.get_type(schema)?.is_string()
        && !(is_quoted(other) || is_varchar(other, schema) || width(other, schema)?.is_some())
    {
        *value = unpadded(std::mem::take(value), schema)?;
    }
    if let Expr::ScalarFunction(call) = &node
        && let ("nullif", [value, other]) = (call.name(), &call.args[..])
        && (has_own_spaces(value, schema)
            || is_varchar(value, schema) && width(other, schema)?.is_some())
        && !value.is_volatile()
    {
        let is_equal = binary(trimmed(value.clone(), schema), Operator::Eq, other.clone(), schema)?;
        node = when(is_equal.is_not_true(), value.clone()).end()?;
    }
    let mut common = meet_as_characters(branches(&mut node), schema)?;
    if let Expr::ScalarFunction(call) = &mut node {
        common = common.or(carry_spaces(call, schema)?);
    }
    let node = node.map_children(|operand| Ok(Transformed::yes(trimmed(operand, schema))))?.data;
    let mut node = typed(node)?;
    if common == Some(0) {
        choose_without_spaces(&mut node, schema)?;
    }
    common.into_iter().try_fold(node, |node, width| as_character(node, width, schema))
}

/// The spaces of a `char(n)` do not count for `greatest` and `least`. Those of arrays have keys already.
fn choose_without_spaces(node: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = node else { return Ok(()) };
    if matches!(call.name(), "greatest" | "least") {
        *node = choose_by_key(call, &KEYED_CHARACTERS, schema)?;
    } else if call.func == *OF_KEYED
        && let Expr::ScalarFunction(choice) = &mut call.args[0]
    {
        for key in &mut choice.args {
            if let Expr::ScalarFunction(key) = key {
                key.func = KEYED_CHARACTERS.clone();
            }
        }
    }
    Ok(())
}

/// The values of which a node yields one, in the order in which they have a say in its type.
pub fn branches(node: &mut Expr) -> Vec<&mut Expr> {
    match node {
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
    }
}

/// A value as a field of a row, where only its type tells whether it is a `char(n)`.
fn as_field(value: Expr, schema: &DFSchema) -> Result<Expr> {
    let own = value.get_type(schema)?;
    let (value, text) = match width(&value, schema)? {
        Some(_) if holds_text(&own) => {
            (NAMED_CAST.call(vec![with_padding(value, schema)?]), IN_ROW)
        }
        _ if *innermost(&own) == IN_ROW => (value, TEXT),
        _ => return Ok(value),
    };
    // A cast would hand on the mark.
    Ok(NAMED_CAST.call(vec![cast(value, with_replaced(&own, innermost(&own), &text))]))
}

/// A `char(n)` takes its spaces into an array or a row, and out of it again. Returns the width of
/// the call's result.
fn carry_spaces(call: &mut ScalarFunction, schema: &DFSchema) -> Result<Option<u32>> {
    let name = call.func.name();
    let carried = match name {
        "make_array" | "array_append" | "array_concat" | "array_prepend" => call.args.len(),
        _ if call.func == *CONCATENATION => call.args.len(),
        "array_item" | "array_element" | "array_part" | "trim_array" | "__items" => 1,
        "sort_list" | "array_compact" | "most_frequent" | "array_text" | "print" => 1,
        "any_item" | "item_position" | "item_positions" | "replace_items" => {
            let [list, value, replacement @ ..] = &mut call.args[..] else { return Ok(None) };
            unpad_constants(&mut [&mut *list, &mut *value], schema);
            *value = compared(std::mem::take(value), schema, list, schema)?;
            if is_varchar(list, schema) && width(value, schema)?.is_some() && name == "any_item" {
                *list = unpadded(std::mem::take(list), schema)?;
            }
            if name != "replace_items" || width(list, schema)?.is_none() {
                return Ok(None);
            }
            for kept in replacement.iter_mut().chain([list]).filter(|it| !is_quoted(it)) {
                *kept = NAMED_CAST.call(vec![with_padding(std::mem::take(kept), schema)?]);
            }
            call.func = REPLACE_CHARACTERS.clone();
            return Ok(Some(0));
        }
        "struct" | "__array_order" => {
            for field in &mut call.args {
                *field = as_field(std::mem::take(field), schema)?;
            }
            0
        }
        "get_field" if let [record, _] = &call.args[..] => {
            let (record, field) = (record.get_type(schema)?, Expr::ScalarFunction(call.clone()));
            let is_character = field.get_type(schema).is_ok_and(|own| is_padded(&record, &own));
            return Ok(is_character.then_some(0));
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

/// The items of the arrays of `char(n)` or `varchar` that a node unnests are of that type too.
pub fn unnested(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Unnest(node) = &plan else { return Ok(plan) };
    let mut values = columns(&node.schema);
    for (at, list) in &node.list_type_columns {
        let (lists, items) = (node.input.schema().field(*at), &list.output_column);
        let marked = match padded_width(lists) {
            Some(_) => as_character(items.clone().into(), 0, &node.schema)?,
            None if is_varying(lists) => as_varchar(items.clone().into(), &node.schema)?,
            None => continue,
        };
        values[node.schema.index_of_column(items)?] = named(marked, items);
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
    if schema.fields().iter().all(|it| padded_width(it).is_none()) {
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

/// A text, or each of an array's, without the spaces at its end.
fn unpadded(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match item_type(&value.get_type(schema)?) {
        Some(_) => Ok(TRIM_ITEMS.call(vec![value])),
        None => coerce(rtrim(vec![value]), schema),
    }
}

/// A `char(n)` as plain text. The value stays, and its field no longer has a width.
pub fn without_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&value, schema)? {
        Some(_) => unpadded(value, schema),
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

/// `||` joins bytes to bytes, `jsonb` to `jsonb`, or text to the text of anything.
pub fn concatenation(left: Expr, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let operands = [(left.get_type(schema)?, left), (right.get_type(schema)?, right)];
    let is_open = |(own, operand): &(DataType, Expr)| own.is_null() || is_quoted(operand);
    if operands.iter().all(|it| Json::of(&it.0) == Some(Json::Binary)) {
        return Ok(JSON_JOINED.call(operands.map(|it| it.1).into()));
    }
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
