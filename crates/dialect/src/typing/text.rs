//! The operators and functions of text and bytes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::string::expr_fn::rtrim;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast, lit, when,
};
use pivotwell_protocol::SqlState;
use pivotwell_visit::TreeNode;

use super::expr::{binary, coerce, convert};
use super::implicit::{Meeting, is_quoted};
use super::keys::{Finish, choose_by_key};
use super::text_types::{self, base_of, common_of, converted, read_beside};
use crate::algebra::{named, project};
use crate::functions::{
    BYTE_LENGTH, BYTE_NUMBER, BYTES, CONCATENATION, IN_ROW, JSON_JOINED, Json, KEYED_CHARACTERS,
    LIKE_PATTERN, NAMED_CAST, OF_KEYED, OVERLAY, PRINT, REPLACE_CHARACTERS, RESPELL_REGEX, TEXT,
    TO_CHARACTER, TRIM_ITEMS, WITH_SPACES, cast_of_text, failure, is_bytea, is_padded, item_type,
    padded_width, with_replaced, with_type,
};
use crate::local_time::innermost;
use crate::sql_type::{BaseType, SqlType};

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

/// As [`compared`], for operands that are all compared with the first.
pub fn read_compared(operands: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let has_rule = |it: &BaseType| matches!(it, BaseType::Char | BaseType::Name | BaseType::Byte);
    let Some(at) = operands.iter().position(|it| has_rule(&base_of(it, schema))) else {
        return Ok(());
    };
    let (base, is_array) =
        (base_of(operands[at], schema), operands[at].get_type(schema)?.is_nested());
    for operand in operands {
        **operand = read_beside(std::mem::take(operand), base, is_array, schema)?;
    }
    Ok(())
}

/// A value as it is compared with another, which may be of other rows.
pub fn compared(value: Expr, own: &DFSchema, other: &Expr, others: &DFSchema) -> Result<Expr> {
    let is_array = other.get_type(others)?.is_nested();
    Ok(trimmed(read_beside(value, base_of(other, others), is_array, own)?, own))
}

/// A cast of a typed text. One of a `"char"` to an `integer` gives its code.
pub fn before_cast(value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    match base_of(&value, schema) {
        BaseType::Byte if *to == DataType::Int32 => coerce(BYTE_NUMBER.call(vec![value]), schema),
        _ => without_padding(value, schema),
    }
}

/// The width of a value that had its own spaces, and has been trimmed.
const TRIMMED: u32 = u32::MAX;

pub fn as_character(text: Expr, width: u32, schema: &DFSchema) -> Result<Expr> {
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

/// Has one node `typed`, whose operands are done and may be texts of any type. Returns it with the type
/// that it has yet to be [marked](text_types::marked) with.
pub fn with_characters(
    mut node: Expr,
    schema: &DFSchema,
    typed: impl FnOnce(Expr) -> Result<Expr>,
) -> Result<(Expr, SqlType)> {
    // Beside a `text`, the `char(n)` of `nullif` becomes one.
    if let Expr::ScalarFunction(call) = &mut node
        && let ("nullif", [value, other]) = (call.func.name(), &mut call.args[..])
        && width(value, schema)?.is_some()
        && other.get_type(schema)?.is_string()
        && matches!(base_of(other, schema), BaseType::Text | BaseType::Name | BaseType::Byte)
    {
        *value = unpadded(std::mem::take(value), schema)?;
    }
    let mut common = None;
    if let Expr::ScalarFunction(call) = &node
        && let ("nullif", [value, other]) = (call.name(), &call.args[..])
    {
        // It yields its first operand, in the type in which that is compared.
        let own = text_types::type_of(value, schema)?;
        let result = match (own.base, base_of(other, schema)) {
            (BaseType::Varchar | BaseType::Unknown, BaseType::Char) => SqlType::character(0),
            (BaseType::Varchar, _) => BaseType::Text.into(),
            (BaseType::Unknown, other) if cast_of_text(other).is_some() => other.into(),
            _ => own,
        };
        common = Some(result);
        if result.padded_width() == Some(0)
            && !value.is_volatile()
            && holds_text(&value.get_type(schema)?)
        {
            let is_equal = binary(value.clone(), Operator::Eq, other.clone(), schema)?;
            let kept = converted(value.clone(), result, schema)?;
            node = when(is_equal.is_not_true(), kept).end()?;
        }
    }
    let common = match (common, &mut node) {
        (Some(common), _) => common,
        (_, Expr::ScalarFunction(call))
            if !matches!(call.name(), "coalesce" | "greatest" | "least") =>
        {
            carry_spaces(call, schema)?
        }
        (_, choice) => text_types::meet(branches(choice), schema)?,
    };
    let node = node.map_children(|operand| Ok(Transformed::yes(trimmed(operand, schema))))?.data;
    let mut node = typed(node)?;
    if common.padded_width() == Some(0) {
        choose_without_spaces(&mut node, schema)?;
    }
    Ok((node, common))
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
fn branches(node: &mut Expr) -> Vec<&mut Expr> {
    match node {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
            case.else_expr.as_deref_mut().into_iter().chain(results).collect()
        }
        Expr::ScalarFunction(call) => call.args.iter_mut().collect(),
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

/// A `char(n)` takes its spaces into an array or a row, and out of it again. Returns the type of
/// the call's result.
fn carry_spaces(call: &mut ScalarFunction, schema: &DFSchema) -> Result<SqlType> {
    let text = SqlType::from(BaseType::Text);
    let name = call.func.name();
    let carried = match name {
        "make_array" | "array_append" | "array_concat" | "array_prepend" => call.args.len(),
        _ if call.func == *CONCATENATION => call.args.len(),
        "array_item" | "array_element" | "array_part" | "trim_array" | "__items" => 1,
        "sort_list" | "array_compact" | "most_frequent" | "array_text" | "print" => 1,
        "replace_items"
            if let mut texts = call.args.iter_mut().collect::<Vec<_>>()
                && common_of(&texts, schema)?.base == BaseType::Name =>
        {
            return text_types::meet(std::mem::take(&mut texts), schema);
        }
        "array_includes" | "array_overlaps" => {
            read_compared(&mut call.args.iter_mut().collect::<Vec<_>>(), schema)?;
            0
        }
        "any_item" | "item_position" | "item_positions" | "replace_items" => {
            let [list, value, replacement @ ..] = &mut call.args[..] else { return Ok(text) };
            let own = base_of(list, schema);
            // An operator compares a `char(n)` with a `text` as texts. A function converts to its array's type.
            if own == BaseType::Char
                && name != "any_item"
                && base_of(value, schema) == BaseType::Text
                && value.get_type(schema)?.is_string()
            {
                *value = unpadded(std::mem::take(value), schema)?;
            }
            *value = trimmed(read_beside(std::mem::take(value), own, false, schema)?, schema);
            if own == BaseType::Varchar && width(value, schema)?.is_some() && name == "any_item" {
                *list = unpadded(std::mem::take(list), schema)?;
            }
            match name {
                "replace_items" if own == BaseType::Char => {}
                "replace_items" => return Ok(own.into()),
                _ => return Ok(text),
            }
            for kept in replacement.iter_mut().chain([list]).filter(|it| !is_quoted(it)) {
                *kept = NAMED_CAST.call(vec![with_padding(std::mem::take(kept), schema)?]);
            }
            call.func = REPLACE_CHARACTERS.clone();
            return Ok(SqlType::character(0));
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
            return Ok(if is_character { SqlType::character(0) } else { text });
        }
        _ => 0,
    };
    let operands: Vec<_> = call.args.iter_mut().take(carried).collect();
    let common = SqlType::from(common_of(&operands, schema)?.base);
    // A quoted constant may spell an array or an item, so only an item of `ARRAY[…]` is converted.
    for operand in operands.into_iter().filter(|it| !is_quoted(it) || name == "make_array") {
        *operand = converted(std::mem::take(operand), common, schema)?;
    }
    Ok(if matches!(name, "array_text" | "print") { text } else { common })
}

pub fn is_null(value: &Expr) -> bool {
    value.as_literal().is_some_and(ScalarValue::is_null)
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

/// Prepares the operands of a call that yields one of them, and returns the type of its result.
pub fn pick_text(
    value: &mut Expr,
    default: Option<&mut Expr>,
    schema: &DFSchema,
) -> Result<SqlType> {
    if width(value, schema)? == Some(TRIMMED) {
        *value = with_padding(std::mem::take(value), schema)?;
    }
    text_types::meet([value].into_iter().chain(default).collect(), schema)
}

/// What gives the list that `array_agg` collects of this value the value's type.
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
        None if let own @ (BaseType::Varchar | BaseType::Name | BaseType::Byte) =
            base_of(value, schema) =>
        {
            Some(Box::new(move |list| with_type(list, own.into())))
        }
        _ => None,
    })
}

/// A text, or each of an array's, without the spaces at its end.
pub fn unpadded(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match item_type(&value.get_type(schema)?) {
        Some(_) => Ok(TRIM_ITEMS.call(vec![value])),
        None => coerce(rtrim(vec![value]), schema),
    }
}

/// A text of any type as a `text`. The value stays, and its field no longer has a mark.
pub fn without_padding(value: Expr, schema: &DFSchema) -> Result<Expr> {
    match width(&value, schema)? {
        Some(_) => unpadded(value, schema),
        None if value.as_literal().is_none()
            && !matches!(base_of(&value, schema), BaseType::Text | BaseType::Unknown) =>
        {
            Ok(NAMED_CAST.call(vec![value]))
        }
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
        "octet_length" | "__json_of" | "__json_of_group" => {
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
