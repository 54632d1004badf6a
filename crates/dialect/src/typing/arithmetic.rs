//! Arithmetic that never wraps, never hides a division by zero, and keeps enough digits.
//!
//! An operator stays Arrow's wherever the types or the constants prove that it is right, and
//! becomes a call of a checked function otherwise.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit};

use super::expr::{coerce, convert};
use super::implicit::Meeting;
use super::math::of_constants;
use super::numbers::{self, nearest_type};
use crate::functions::{
    ADD, DIVIDE, Decimal, MULTIPLY, NEGATE, REMAINDER, SUBTRACT, digits_of, fitting_type,
    is_fraction, is_plain_numeric, of_decimals, time,
};

pub fn arithmetic(
    mut left: Expr,
    op: Operator,
    mut right: Expr,
    schema: &DFSchema,
) -> Result<Expr> {
    let mut types = [left.get_type(schema)?, right.get_type(schema)?];
    if let Some(function) = time::operator(op, &types) {
        return super::time::call(function, vec![left, right], schema);
    }
    let name = op.to_string();
    let meeting = Meeting::Operator(&name);
    numbers::read_quoted(&mut [&mut left, &mut right], &mut types)?;
    let result = match numbers::common_type(&types, meeting) {
        Some(common) => nearest_type(&common),
        None if types.iter().all(DataType::is_null) => DataType::Int32,
        None => return Err(meeting.mismatch(&types[0], &types[1])),
    };
    if result.is_integer() {
        return integer(left, op, right, &types, &result, schema);
    }
    if is_fraction(&result) {
        return decimal(left, op, right, &types, schema);
    }
    let checked = match op {
        Operator::Plus => &ADD,
        Operator::Minus => &SUBTRACT,
        Operator::Multiply => &MULTIPLY,
        Operator::Divide => &DIVIDE,
        _ => &REMAINDER,
    };
    Ok(checked.call(vec![convert(left, &types[0], &result), convert(right, &types[1], &result)]))
}

pub fn negation(operand: Expr, schema: &DFSchema) -> Result<Expr> {
    match operand.get_type(schema)? {
        exact if exact.is_integer() || is_plain_numeric(&exact) => {
            arithmetic(lit(0_i16), Operator::Minus, operand, schema)
        }
        float if float.is_floating() => coerce(NEGATE.call(vec![operand]), schema),
        span if span.is_temporal() => {
            super::time::call(time::function("time_negate"), vec![operand], schema)
        }
        _ => coerce(Expr::Negative(operand.into()), schema),
    }
}

/// `&`, `|`, `#` and the shifts. A shift has the type of what is shifted, and at least 32 bits to
/// move in.
pub fn bitwise(mut left: Expr, op: Operator, mut right: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut types = [left.get_type(schema)?, right.get_type(schema)?];
    numbers::read_quoted(&mut [&mut left, &mut right], &mut types)?;
    let name = op.to_string();
    let meeting = Meeting::Operator(&name);
    let common = numbers::common_type(&types, meeting).filter(DataType::is_integer);
    let common = common.ok_or_else(|| meeting.mismatch(&types[0], &types[1]))?;
    let shifts = matches!(op, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight);
    let result = if shifts && !types[0].is_null() { nearest_type(&types[0]) } else { common };
    let is_short = shifts && result == DataType::Int16;
    let wide = if is_short { &DataType::Int32 } else { &result };
    let bits = binary_expr(convert(left, &types[0], wide), op, convert(right, &types[1], wide));
    Ok(if is_short { cast((bits << lit(16)) >> lit(16), DataType::Int16) } else { bits })
}

/// A formula is computed in `bigint`s, and checked only where its operands are long enough to
/// overflow one. A narrower `result` is checked once, at the end.
fn integer(
    left: Expr,
    op: Operator,
    right: Expr,
    types: &[DataType; 2],
    result: &DataType,
    schema: &DFSchema,
) -> Result<Expr> {
    if let Some(constant) = of_integer_constants(&left, op, &right, result) {
        return Ok(constant);
    }
    let (left, own) = numbers::unnarrowed(left, &types[0]);
    let (right, other) = numbers::unnarrowed(right, &types[1]);
    let stays_narrow = matches!(op, Operator::Divide | Operator::Modulo)
        && ![own, other].contains(&&DataType::Int64);
    let wide = if stays_narrow { result } else { &DataType::Int64 };
    let fits = result_bits(bits(&left, schema), op, bits(&right, schema)) <= 63;
    let (left, right) = (convert(left, own, wide), convert(right, other, wide));
    let computed = match op {
        Operator::Plus if !fits => ADD.call(vec![left, right]),
        Operator::Minus if !fits => SUBTRACT.call(vec![left, right]),
        Operator::Multiply if !fits => MULTIPLY.call(vec![left, right]),
        _ => binary_expr(left, op, right),
    };
    if stays_narrow { Ok(computed) } else { numbers::narrowed(computed, result) }
}

fn of_integer_constants(left: &Expr, op: Operator, right: &Expr, to: &DataType) -> Option<Expr> {
    let whole = |operand: &Expr| Some(Decimal::of_scalar(operand.as_literal()?)?.digits);
    let (left, right) = (whole(left)?, whole(right)?);
    let value = match op {
        Operator::Plus => left.checked_add(right),
        Operator::Minus => left.checked_sub(right),
        Operator::Multiply => left.checked_mul(right),
        Operator::Divide => left.checked_div(right),
        _ => left.checked_rem(right),
    };
    ScalarValue::from(i64::try_from(value?).ok()?).cast_to(to).ok().map(lit)
}

/// The magnitude of an integer expression is below 2 to this power.
#[recursive::recursive]
fn bits(expr: &Expr, schema: &DFSchema) -> u32 {
    match expr {
        Expr::Literal(whole, _) => Decimal::of_scalar(whole)
            .map_or(64, |it| 128 - it.digits.unsigned_abs().leading_zeros()),
        Expr::Cast(node) if node.field.data_type() == &DataType::Int64 => bits(&node.expr, schema),
        Expr::BinaryExpr(pair) if pair.op.is_numerical_operators() => {
            result_bits(bits(&pair.left, schema), pair.op, bits(&pair.right, schema))
        }
        other => match other.get_type(schema) {
            Ok(whole) if whole.is_integer() => {
                whole.primitive_width().map_or(64, |bytes| 8 * bytes as u32)
            }
            _ => 64,
        },
    }
}

fn result_bits(left: u32, op: Operator, right: u32) -> u32 {
    match op {
        Operator::Multiply => left.saturating_add(right),
        Operator::Divide | Operator::Modulo => left,
        _ => left.max(right).saturating_add(1),
    }
}

fn decimal(
    left: Expr,
    op: Operator,
    right: Expr,
    types: &[DataType; 2],
    schema: &DFSchema,
) -> Result<Expr> {
    let exact = |value: Expr, own: &DataType, other: &DataType| {
        let adds = matches!(op, Operator::Plus | Operator::Minus);
        match at_scale_of(&value, other).filter(|_| adds && own.is_integer()) {
            Some(constant) => Ok(constant),
            None => numbers::to_numeric(value, own),
        }
    };
    let operands = [exact(left, &types[0], &types[1])?, exact(right, &types[1], &types[0])?];
    let constant = of_constants(&operands, |mut both| {
        let (other, one) = (both.swap_remove(1), both.swap_remove(0));
        match op {
            Operator::Plus => Ok(one.plus(other)),
            Operator::Minus => Ok(one.minus(other)),
            Operator::Multiply => Ok(one.times(&other)),
            Operator::Divide => one.over(&other),
            _ => one.remainder(other),
        }
    });
    let is_short = is_short(&operands[0].get_type(schema)?, op, &operands[1].get_type(schema)?);
    Ok(match (constant, op, of_decimals("mod", 2)) {
        (Some(constant), ..) => constant,
        // DataFusion takes any remainder by 1 for 0.
        (_, Operator::Modulo, Some(remainder)) => remainder.function.call(operands.into()),
        _ if is_short => {
            let [left, right] = operands;
            coerce(binary_expr(left, op, right), schema)?
        }
        (_, Operator::Plus, _) => ADD.call(operands.into()),
        (_, Operator::Minus, _) => SUBTRACT.call(operands.into()),
        (_, Operator::Multiply, _) => MULTIPLY.call(operands.into()),
        _ => DIVIDE.call(operands.into()),
    })
}

/// Whether the result has 128 bits, and a scale that these types tell.
fn is_short(left: &DataType, op: Operator, right: &DataType) -> bool {
    let digits = |of: &DataType| digits_of(of).filter(|_| matches!(of, DataType::Decimal128(..)));
    let Some((one, other)) = digits(left).zip(digits(right)) else { return false };
    let result = match op {
        Operator::Plus | Operator::Minus => {
            fitting_type(one.0.max(other.0) + 1, one.1.max(other.1))
        }
        Operator::Multiply => fitting_type(one.0 + other.0 + 1, one.1 + other.1),
        _ => return false,
    };
    result.is_decimal()
}

/// An integer constant with the scale of `like`, which spares each row a rescaling.
fn at_scale_of(whole: &Expr, like: &DataType) -> Option<Expr> {
    let &DataType::Decimal128(_, scale) = like else { return None };
    let digits = Decimal::of_scalar(whole.as_literal()?)?.digits_at(scale.into()).ok()?;
    Decimal { digits, scale: scale.into() }.to_scalar().map(lit)
}
