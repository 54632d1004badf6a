//! The types and casts of arrays, rows, JSON, UUIDs and bytes.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::functions_nested::concat::array_concat_udf;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, cast, lit};
use pivotwell_protocol::SqlState;

use super::expr::{self, binary, typed};
use super::implicit::is_quoted;
use super::unify::common_type;
use crate::algebra::balanced;
use crate::functions::{
    CAST_ITEMS, CONCATENATION, ITEM, JOIN, JSON_SCALAR, Json, PRINT, READ_ARRAY, SORT_LIST, TEXT,
    TO_JSON, TO_UUID, TRIMMED, UUID, array_items, direction, failure, holds_plain_numeric,
    is_fraction, is_number, is_plain_numeric, is_printed, is_row, item_type, plain_numeric,
    stock_roles, with_replaced,
};
use crate::local_time::casts_time;

/// Whether a cast is one of [`convert`].
pub fn concerns(from: &DataType, to: &DataType) -> bool {
    let is_own = |it: &DataType| *it == UUID || Json::of(it).is_some() || item_type(it).is_some();
    !from.is_null()
        && (is_own(to)
            || Json::of(from).is_some()
            || to.is_string() && is_printed(from)
            || are_records(from, to))
}

/// Whether both are structs or maps, of which Arrow cannot cast a part.
fn are_records(from: &DataType, to: &DataType) -> bool {
    let is_record = |it: &DataType| {
        matches!(it, DataType::Struct(_) | DataType::Map(..)) && !is_plain_numeric(it)
    };
    is_record(from) && is_record(to) && (holds_plain_numeric(from) || holds_plain_numeric(to))
}

/// Arrow has casts that mean nothing in SQL, such as of any value to a list of it.
pub fn check_cast(from: &DataType, to: &DataType) -> Result<()> {
    if can_cast(from, to) {
        return Ok(());
    }
    let [from, to] = [from, to].map(crate::names::type_name);
    Err(failure(SqlState::CANNOT_COERCE, format!("cannot cast type {from} to {to}")))
}

fn can_cast(from: &DataType, to: &DataType) -> bool {
    match (from, item_type(from), item_type(to)) {
        (DataType::Dictionary(_, values), ..) => can_cast(values, to),
        (_, Some(from), Some(to)) => {
            item_type(from).is_some() == item_type(to).is_some() && can_cast(from, to)
                || from.is_null()
        }
        _ if from.is_null() || from.is_string() || to.is_string() => true,
        (_, None, None) => match (Json::of(from), Json::of(to)) {
            (Some(Json::Binary), None) => is_number(to) || *to == DataType::Boolean,
            (None, None) => from.is_binary() == to.is_binary() && (*from == UUID) == (*to == UUID),
            (from, to) => from.is_some() && to.is_some(),
        },
        _ => false,
    }
}

pub fn convert(value: Expr, from: &DataType, to: &DataType) -> Expr {
    let like =
        || ScalarValue::try_from(to).map_or_else(|_| cast(lit(ScalarValue::Null), to.clone()), lit);
    match (item_type(from), item_type(to)) {
        _ if to.is_string() => expr::convert(PRINT.call(vec![value]), &TEXT, to),
        _ if Json::of(to).is_some() => TO_JSON.call(vec![value, like()]),
        _ if Json::of(from).is_some() => {
            let text = json_scalar(value, *to == DataType::Boolean);
            let exact = if to.is_integer() { plain_numeric() } else { TEXT };
            expr::convert(expr::convert(text, &TEXT, &exact), &exact, to)
        }
        _ if *to == UUID => TO_UUID.call(vec![expr::convert(value, from, &TEXT)]),
        // Each item keeps the zone that the constant was written in.
        (None, Some(_))
            if let Expr::Literal(ScalarValue::Utf8(Some(text)), zone @ Some(_)) = &value
                && let Some(items) = array_items(text).filter(|items| !items.is_empty()) =>
        {
            let item = |text| Expr::Literal(ScalarValue::Utf8(text), zone.clone());
            let texts = DataType::new_list(DataType::Utf8, true);
            expr::convert(make_array(items.into_iter().map(item).collect()), &texts, to)
        }
        (None, Some(_)) if from.is_string() => {
            let texts = READ_ARRAY.call(vec![expr::convert(value, from, &TEXT)]);
            expr::convert(texts, &DataType::new_list(TEXT, true), to)
        }
        (Some(own), Some(wanted)) => match value {
            Expr::ScalarFunction(call) if is_written_out(&call) && *to == list_of(wanted) => {
                make_array(call.args.into_iter().map(|it| expr::convert(it, own, wanted)).collect())
            }
            other if from != to && casts_time(from, to) => cast(other, to.clone()),
            other => CAST_ITEMS.call(vec![other, like()]),
        },
        _ if are_records(from, to) => CAST_ITEMS.call(vec![value, like()]),
        _ => cast(value, to.clone()),
    }
}

fn json_scalar(document: Expr, is_boolean: bool) -> Expr {
    let kind = if is_boolean { "boolean" } else { "number" };
    JSON_SCALAR.call(vec![document, lit(ScalarValue::Utf8View(Some(kind.into())))])
}

fn is_written_out(call: &ScalarFunction) -> bool {
    call.name() == "make_array" && !call.args.is_empty()
}

fn list_of(item: &DataType) -> DataType {
    DataType::new_list(item.clone(), true)
}

/// The type that a quoted constant takes beside this one. It may have more decimals,
/// also of a second.
pub fn for_quoted(beside: &DataType) -> DataType {
    match item_type(beside) {
        Some(item) => list_of(&for_quoted(item)),
        None if is_fraction(beside) => plain_numeric(),
        None => match beside {
            DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone) => {
                DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
            }
            DataType::Time32(_) => DataType::Time64(TimeUnit::Nanosecond),
            other => other.clone(),
        },
    }
}

/// Which arguments of a function are lists (`L`) and items (`i`) of one item type.
fn lists_and_items(function: &str) -> &'static str {
    match function {
        "any_item" | "array_append" | "item_position" | "item_positions" => "Li",
        "array_prepend" => "iL",
        "array_concat" | "array_includes" | "array_overlaps" => "LL",
        "replace_items" | "__replace_characters" => "Lii",
        _ => "",
    }
}

/// What stands for one of DataFusion's functions that can neither order nor print plain `numeric`s.
fn of_plain_numerics(call: &ScalarFunction) -> Result<Option<Expr>> {
    let is = |at: usize, words: [&str; 2]| {
        let Some(option) = call.args.get(at) else { return Ok(true) };
        match option.as_literal().and_then(ScalarValue::try_as_str).flatten() {
            Some(word) if word.eq_ignore_ascii_case(words[0]) => Ok(true),
            Some(word) if word.eq_ignore_ascii_case(words[1]) => Ok(false),
            _ => Err(failure(
                SqlState::INVALID_PARAMETER_VALUE,
                format!(
                    "argument {} of array_sort must be '{}' or '{}'",
                    at + 1,
                    words[0],
                    words[1]
                ),
            )),
        }
    };
    let sorted = |is_ascending, nulls_first| {
        let order = ScalarValue::Utf8View(Some(direction(is_ascending, nulls_first).into()));
        SORT_LIST.call(vec![call.args[0].clone(), lit(order)])
    };
    Ok(Some(match call.name() {
        "array_sort" => sorted(is(1, ["ASC", "DESC"])?, is(2, ["NULLS FIRST", "NULLS LAST"])?),
        "array_to_string" => JOIN.call(call.args.clone()),
        "array_min" => ITEM.call(vec![sorted(true, false), lit(1_i64)]),
        "array_max" => ITEM.call(vec![sorted(false, false), lit(1_i64)]),
        _ => return Ok(None),
    }))
}

/// Gives a call's lists and items their types. Returns what it stands for, if that is another.
pub fn function(call: &mut ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    if call.name() == "any_item"
        && let [list, value, _] = &mut call.args[..]
    {
        widen_beside_reals(list, value, schema)?;
    }
    if call.name() == "any_item"
        && let [array @ Expr::ScalarFunction(list), value, Expr::Literal(symbol, _)] =
            &call.args[..]
        && is_written_out(list)
        && !value.is_volatile()
    {
        let items = super::text_lists::as_items_of(array, &list.args, schema)?;
        return any_of(value, &symbol.to_string(), items, schema).map(Some);
    }
    if call.name() == "to_numeric"
        && let [value] = &mut call.args[..]
        && Json::of(&value.get_type(schema)?).is_some()
    {
        check_cast(&value.get_type(schema)?, &DataType::Float64)?;
        *value = json_scalar(std::mem::take(value), false);
    }
    let has = |call: &ScalarFunction, test: fn(&DataType) -> bool| {
        call.name().starts_with("array_")
            && call.args.iter().any(|arg| arg.get_type(schema).is_ok_and(|it| test(&it)))
    };
    if has(call, holds_plain_numeric)
        && let Some(own) = of_plain_numerics(call)?
    {
        return expr::coerce(own, schema).map(Some);
    }
    if call.func == *CONCATENATION {
        call.func = array_concat_udf();
    }
    let is_exact =
        |it: &DataType| holds_plain_numeric(it) || item_type(it).unwrap_or(it).is_decimal();
    let roles = match lists_and_items(call.name()) {
        "" if has(call, is_exact) => stock_roles(call.name()),
        own => own,
    };
    let compares_bytes = !roles.is_empty() && lists_and_items(call.name()).is_empty();
    let (mut operands, mut common) = (vec![], DataType::Null);
    for (operand, role) in call.args.iter_mut().zip(roles.chars()) {
        if role == '-' {
            continue;
        }
        let own = operand.get_type(schema)?;
        let item = match role {
            _ if is_quoted(operand) || own.is_null() => Some(&DataType::Null),
            'L' => item_type(&own),
            _ => Some(&own),
        };
        let is_alike = |item: &&DataType| {
            item.is_null()
                || common.is_null()
                || item.is_string() == common.is_string() && can_cast(item, &common)
        };
        common =
            item.filter(is_alike).and_then(|item| common_type(&common, item)).ok_or_else(|| {
                let message = format!("an array of {common} cannot be used with {own}");
                failure(SqlState::UNDEFINED_FUNCTION, message)
            })?;
        operands.push((operand, own, role));
    }
    let common = match common {
        DataType::Null => TEXT,
        _ if operands.iter().any(|(operand, ..)| is_quoted(operand)) => for_quoted(&common),
        _ => common,
    };
    // Without their trailing zeros, equal plain `numeric`s have equal texts.
    let by_text =
        compares_bytes && holds_plain_numeric(&common) && call.func.name() != "array_resize";
    // DataFusion would take the items that lie hidden under a NULL list, and a cast drops them.
    let sees_hidden = matches!(call.func.name(), "array_append" | "array_concat" | "array_prepend");
    for (operand, own, role) in operands {
        let wanted = if role == 'L' { list_of(&common) } else { common.clone() };
        *operand = expr::convert(std::mem::take(operand), &own, &wanted);
        if sees_hidden && role == 'L' && operand.any_column_refs() {
            *operand = convert(std::mem::take(operand), &wanted, &wanted);
        }
        if by_text {
            let texts = with_replaced(&wanted, &plain_numeric(), &TEXT);
            *operand = expr::convert(TRIMMED.call(vec![std::mem::take(operand)]), &wanted, &texts);
        }
    }
    if !by_text {
        return Ok(None);
    }
    let result = expr::coerce(Expr::ScalarFunction(call.clone()), schema)?;
    Ok(Some(match result.get_type(schema)? {
        DataType::List(item) if !item.data_type().is_integer() => {
            expr::convert(result, &DataType::List(item), &list_of(&common))
        }
        _ => result,
    }))
}

/// A `real` and an exact number are compared as doubles.
fn widen_beside_reals(list: &mut Expr, value: &mut Expr, schema: &DFSchema) -> Result<()> {
    let (of_list, own) = (list.get_type(schema)?, value.get_type(schema)?);
    let is_exact = |it: &DataType| it.is_integer() || is_fraction(it);
    match (item_type(&of_list), &own) {
        (Some(item), DataType::Float32) if is_exact(item) => {
            *list = expr::convert(std::mem::take(list), &of_list, &list_of(&DataType::Float64));
        }
        (Some(DataType::Float32), own) if is_exact(own) => {
            *value = expr::convert(std::mem::take(value), own, &DataType::Float64);
        }
        _ => {}
    }
    Ok(())
}

/// As plain comparisons, by which a scan can skip.
fn any_of(value: &Expr, symbol: &str, items: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
    let op = match symbol {
        "=" => return typed(value.clone().in_list(items, false), schema),
        "<" => Operator::Lt,
        "<=" => Operator::LtEq,
        ">" => Operator::Gt,
        ">=" => Operator::GtEq,
        _ => Operator::NotEq,
    };
    let tests = items.into_iter().map(|item| binary(value.clone(), op, item, schema));
    Ok(balanced(tests.collect::<Result<_>>()?, Expr::or).unwrap_or(lit(false)))
}

/// A row is NULL if all of its fields are, and not NULL if none is.
pub fn null_test(value: Expr, is_null: bool, schema: &DFSchema) -> Result<Expr> {
    let test = |value: Expr| if is_null { value.is_null() } else { value.is_not_null() };
    let fields = match (&value, value.get_type(schema)?) {
        (Expr::ScalarFunction(call), _) if call.name() == "struct" => call.args.clone(),
        (_, ref row @ DataType::Struct(ref fields)) if is_row(row) && !value.is_volatile() => {
            fields.iter().map(|field| get_field(value.clone(), field.name().as_str())).collect()
        }
        _ => return Ok(test(value)),
    };
    Ok(balanced(fields.into_iter().map(test).collect(), Expr::and).unwrap_or(lit(true)))
}
