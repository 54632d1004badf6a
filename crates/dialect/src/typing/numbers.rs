//! The types of numbers: of constants, of casts, and of several that meet.
//!
//! As in PostgreSQL, an integer gives way to a decimal, that to a `real` and that to a double.

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, TryCast, WindowFrame, WindowFrameBound, cast, lit,
};

use super::implicit::{Meeting, Taker, check_cast, check_conversion, is_quoted};
use crate::functions::{
    Decimal, MOST_DIGITS, NARROW, NUMERIC_SERIES, Number, PROVISIONAL_NUMERIC, RANGE_KEY,
    TO_NUMBER, TRIMMED, TRY_NUMBER, digits_of, fitting_type, is_fraction, is_number,
    is_plain_numeric, numeric_type, plain_numeric, to_number, with_replaced,
};
use crate::names::type_name;

/// A written constant has the narrowest of `integer`, `bigint` and `numeric` that holds it.
pub fn constant(value: ScalarValue) -> Result<Expr> {
    Ok(lit(match value {
        ScalarValue::Int64(Some(whole)) => i32::try_from(whole).map_or(value, ScalarValue::from),
        ScalarValue::UInt64(Some(whole)) if i64::try_from(whole).is_err() => {
            ScalarValue::Decimal128(Some(whole.into()), 20, 0)
        }
        ScalarValue::Decimal128(Some(digits), _, scale) if !(0..=38).contains(&scale) => {
            Number::from(Decimal { digits, scale: scale.into() }).to_scalar()?
        }
        other => other,
    }))
}

pub fn converted(value: &ScalarValue, to: &DataType) -> Result<ScalarValue> {
    ScalarValue::try_from_array(&to_number(&value.to_array()?, to)?, 0)
}

/// The type that PostgreSQL has for a number of this type.
pub fn nearest_type(number: &DataType) -> DataType {
    use DataType::*;
    match number {
        Int8 | UInt8 => Int16,
        UInt16 => Int32,
        UInt32 => Int64,
        Float16 => Float32,
        UInt64 | Decimal32(..) | Decimal64(..) => numeric_type(number),
        Dictionary(_, values) => nearest_type(values),
        other => other.clone(),
    }
}

/// The cast, if it makes numbers of numbers or text. A constant that it fails for is left to fail
/// when a row reaches it.
pub fn convert(value: Expr, from: &DataType, to: &DataType) -> Expr {
    if let Some(constant) = value.as_literal()
        && let Ok(constant) = converted(constant, to)
    {
        return lit(constant);
    }
    let (value, from) = unnarrowed(value, from);
    match ScalarValue::new_default(to) {
        _ if from == to => value,
        Ok(like) if !is_widening(from, to) => TO_NUMBER.call(vec![value, lit(like)]),
        _ => cast(value, to.clone()),
    }
}

/// A result that was computed as a `bigint`, as the integer that it is in PostgreSQL.
pub fn narrowed(computed: Expr, to: &DataType) -> Result<Expr> {
    Ok(match to {
        DataType::Int64 => computed,
        _ => NARROW.call(vec![computed, lit(ScalarValue::new_zero(to)?)]),
    })
}

/// A result of `integer` arithmetic as the `bigint` that it was computed in. Whoever reads it so
/// gets the true value, and needs no check that could fail.
pub fn unnarrowed(value: Expr, from: &DataType) -> (Expr, &DataType) {
    match value {
        Expr::ScalarFunction(mut call) if call.func == *NARROW => {
            (call.args.swap_remove(0), &DataType::Int64)
        }
        other => (other, from),
    }
}

/// Whether [`convert`] is the cast between these types.
pub fn converts(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => converts(from.data_type(), to.data_type()),
        (DataType::Dictionary(_, values), _) => converts(values, to),
        (DataType::Null, _) => is_plain_numeric(to),
        _ => is_number(to) && (is_number(from) || from.is_string()),
    }
}

/// Whether Arrow's own cast is right, and keeps the order, so that scans can skip by it.
fn is_widening(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        // Both the digits and the power of ten are exact doubles.
        (DataType::Decimal128(precision, 0..), DataType::Float64) => *precision <= 15,
        (DataType::Float16 | DataType::Float32, DataType::Float64) => true,
        _ if to.is_floating() => from.is_integer(),
        _ if to.is_integer() => {
            from.is_integer()
                && from.primitive_width() < to.primitive_width()
                && (from.is_unsigned_integer() || to.is_signed_integer())
        }
        _ => digits_of(from).zip(digits_of(to)).is_some_and(|(from, to)| {
            from.1 <= to.1 && (from.0 <= to.0 || to.0 + to.1 >= MOST_DIGITS)
        }),
    }
}

/// The cast to a `numeric` of no stated scale. A constant keeps the decimals that it has.
pub fn to_numeric(value: Expr, from: &DataType) -> Result<Expr> {
    let (value, from) = unnarrowed(value, from);
    let constant = value.as_literal().filter(|_| !from.is_decimal());
    let own = match constant.map(|constant| converted(constant, &plain_numeric())) {
        Some(Err(malformed)) if is_quoted(&value) => return Err(malformed),
        Some(Ok(constant)) => Number::of_scalar(&constant),
        _ => None,
    };
    Ok(match own {
        Some(constant) => lit(constant.to_scalar()?),
        None => super::expr::convert(value, from, &numeric_type(from)),
    })
}

/// A file's decimals are plain `numeric`s if they have the type that those are exported as.
pub fn as_plain(column: &Column, field: &Field) -> Option<Expr> {
    let own = field.data_type();
    let plain = with_replaced(own, &PROVISIONAL_NUMERIC, &plain_numeric());
    (plain != *own && crate::SqlType::marked_on(field).is_none())
        .then(|| TRIMMED.call(vec![super::expr::convert(column.clone().into(), own, &plain)]))
}

/// Reads a quoted constant as a number of this kind, at once, as PostgreSQL's parser does.
pub fn read(quoted: Expr, kind: &DataType) -> Result<Expr> {
    match quoted.as_literal() {
        Some(_) if is_fraction(kind) => to_numeric(quoted, &DataType::Utf8),
        Some(text) => converted(text, kind).map(lit),
        None => Ok(quoted),
    }
}

/// The type that PostgreSQL chooses among these numbers, where `meeting` is their reason to agree.
///
/// Its operators compare a `real` with any other number as doubles. Where one of the values is
/// chosen, only a double makes a `real` give way.
pub fn common_type<'t>(
    types: impl IntoIterator<Item = &'t DataType>,
    meeting: Meeting,
) -> Option<DataType> {
    let both = |one: DataType, other: DataType| match (&one, &other) {
        _ if one == other => one,
        (DataType::Float32, exact) | (exact, DataType::Float32)
            if !exact.is_floating() && !matches!(meeting, Meeting::Operator(_)) =>
        {
            DataType::Float32
        }
        _ if one.is_integer() && other.is_integer() => {
            if one.primitive_width() > other.primitive_width() { one } else { other }
        }
        _ if one.is_floating() || other.is_floating() => DataType::Float64,
        _ => {
            digits_of(&one).zip(digits_of(&other)).map_or_else(plain_numeric, |(first, second)| {
                let (whole, scale) = (first.0.max(second.0), first.1.max(second.1));
                match [&one, &other].into_iter().find(|it| digits_of(it) == Some((whole, scale))) {
                    Some(wider) if wider.is_decimal() => wider.clone(),
                    _ if [&one, &other].iter().any(|it| matches!(it, DataType::Decimal256(..))) => {
                        plain_numeric()
                    }
                    _ => fitting_type(whole, scale),
                }
            })
        }
    };
    let mut types = types.into_iter().filter(|data_type| !data_type.is_null()).peekable();
    let first = *types.peek()?;
    let mut common = Some(nearest_type(first)).filter(is_number)?;
    let mut is_uniform = true;
    for data_type in types {
        is_uniform &= data_type == first;
        common = both(common, Some(nearest_type(data_type)).filter(is_number)?);
    }
    Some(if is_uniform && is_number(first) { first.clone() } else { common })
}

/// Reads the quoted operands as the numbers that they meet. Returns false if they meet none.
pub fn read_quoted(operands: &mut [&mut Expr], types: &mut [DataType]) -> Result<bool> {
    let known = operands.iter().zip(&*types).filter(|(operand, _)| !is_quoted(operand));
    let Some(kind) = common_type(known.map(|it| it.1), Meeting::Choice("")) else {
        return Ok(false);
    };
    for (operand, data_type) in operands.iter_mut().zip(types).filter(|it| is_quoted(it.0)) {
        **operand = read(std::mem::take(operand), &nearest_type(&kind))?;
        *data_type = operand.as_literal().map_or(DataType::Null, ScalarValue::data_type);
    }
    Ok(true)
}

/// Brings the operands to one type, if they are numbers. Returns whether they are.
pub fn unify(operands: &mut [&mut Expr], types: &[DataType], meeting: Meeting) -> Result<bool> {
    let mut types = types.to_vec();
    if !read_quoted(operands, &mut types)? {
        return Ok(false);
    }
    // Beside a decimal a whole constant takes only its own digits, so a column can stay as it is.
    let has_decimal = types.iter().any(DataType::is_decimal);
    let needed = operands.iter().zip(&types).map(|(operand, data_type)| match operand {
        Expr::Literal(whole, _) if has_decimal && data_type.is_integer() => {
            let exact = Decimal::of_scalar(whole).and_then(Decimal::to_scalar);
            exact.map_or_else(|| data_type.clone(), |exact| exact.data_type())
        }
        Expr::ScalarFunction(call)
            if call.func == *NARROW && (has_decimal || !matches!(meeting, Meeting::Choice(_))) =>
        {
            DataType::Int64
        }
        _ => data_type.clone(),
    });
    let Some(common) = common_type(&needed.collect::<Vec<_>>(), meeting) else { return Ok(false) };
    for (operand, from) in operands.iter_mut().zip(&types) {
        **operand = super::expr::convert(std::mem::take(operand), from, &common);
    }
    Ok(true)
}

/// The type that `=` takes an operand in, where we compare in `common`. PostgreSQL has operators
/// between any two integers and any two floats, so it converts only from one kind to another.
pub fn as_compared(own: &DataType, common: &DataType) -> DataType {
    match own {
        _ if !is_number(own) || own.is_floating() != common.is_floating() => common.clone(),
        _ if is_fraction(common) => numeric_type(own),
        _ => nearest_type(own),
    }
}

/// `TRY_CAST` rounds as `CAST` does.
pub fn try_convert(node: TryCast, schema: &DFSchema) -> Result<Expr> {
    let (from, to) = (node.expr.get_type(schema)?, node.field.data_type());
    check_cast(&from, to)?;
    Ok(match converts(&from, to) && (is_plain_numeric(to) || is_number(to) && !from.is_integer()) {
        true => TRY_NUMBER.call(vec![*node.expr, lit(ScalarValue::new_default(to)?)]),
        false if is_plain_numeric(&from) => super::expr::convert(*node.expr, &from, to),
        false => Expr::TryCast(node),
    })
}

/// Whether a series from such bounds is of `integer`s.
pub fn is_integer_series(bounds: &[DataType]) -> bool {
    let common = common_type(bounds, Meeting::Choice(""));
    matches!(common.as_ref().map(nearest_type), Some(DataType::Int16 | DataType::Int32))
}

/// `generate_series` as a list. DataFusion's is always of `bigint`s.
pub fn series(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let mut bounds =
        call.args.iter().map(|arg| arg.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if bounds.iter().any(is_fraction) {
        let taker = Taker::Function(call.name().into());
        let mut exact = vec![];
        for (bound, own) in call.args.into_iter().zip(&bounds) {
            if !is_quoted(&bound) {
                check_conversion(&taker, own, &plain_numeric())?;
            }
            exact.push(to_numeric(bound, own)?);
        }
        match exact.len() {
            2 => exact.push(lit(1_i64)),
            3 => {}
            _ => return plan_err!("no function matches the arguments of generate_series"),
        }
        return Ok(NUMERIC_SERIES.call(exact));
    }
    read_quoted(&mut Vec::from_iter(&mut call.args), &mut bounds)?;
    for text in bounds.iter().filter(|it| it.is_string()) {
        check_conversion(&Taker::Function(call.name().into()), text, &DataType::Int64)?;
    }
    let list = super::expr::coerce(Expr::ScalarFunction(call), schema)?;
    let from = list.get_type(schema)?;
    Ok(match is_integer_series(&bounds) {
        true => super::expr::convert(list, &from, &DataType::new_list(DataType::Int32, true)),
        false => list,
    })
}

/// The key of a `RANGE` frame, in a type that also holds the frame's offsets and its edges.
pub fn range_key(key: Expr, from: &DataType, frame: &WindowFrame) -> Result<Expr> {
    let offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|it| match it {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => {
            Number::parse(offset.try_as_str()??)?.ok()
        }
        WindowFrameBound::CurrentRow => None,
    });
    let refusal = || not_impl_err!("a RANGE of {} cannot have this offset", type_name(from));
    let digits = offsets.map(|it| (it.length() - it.scale, it.scale));
    let Some((whole, scale)) = digits.reduce(|one, other| (one.0.max(other.0), one.1.max(other.1)))
    else {
        // The offsets are intervals.
        return if is_plain_numeric(from) || from.is_string() { refusal() } else { Ok(key) };
    };
    let to = match nearest_type(from) {
        own if own.is_integer() && scale == 0 => DataType::Int64,
        float if float.is_floating() => DataType::Float64,
        own @ DataType::Decimal128(..)
            if let Some((own_whole, own_scale)) = digits_of(&own)
                && whole.max(own_whole) + scale.max(own_scale) <= MOST_DIGITS =>
        {
            DataType::Decimal128(MOST_DIGITS as u8, scale.max(own_scale) as i8)
        }
        long if is_fraction(&long) => {
            return Ok(RANGE_KEY.call(vec![super::expr::convert(key, from, &plain_numeric())]));
        }
        _ => return refusal(),
    };
    Ok(super::expr::convert(key, from, &to))
}
