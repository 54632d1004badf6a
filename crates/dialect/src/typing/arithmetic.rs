//! Arithmetic that never wraps, never hides a division by zero, and keeps enough digits.
//!
//! An operator stays Arrow's wherever the types or the constants prove that it is right, and
//! becomes a call of a checked function otherwise.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit};

use super::expr::{coerce, convert};
use super::unify::unify_typed;
use crate::functions::time;
use crate::functions::{ADD, DIVIDE, MULTIPLY, QUOTIENT_SCALE, REMAINDER, SUBTRACT};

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
    let scales = matches!(op, Operator::Multiply | Operator::Divide);
    if types[0] != types[1] && !(scales && types.iter().all(is_exact)) {
        unify_typed(vec![&mut left, &mut right], &types);
        types = [left.get_type(schema)?, right.get_type(schema)?];
    }
    if types.iter().all(|t| t.is_integer() && *t != DataType::UInt64) {
        return Ok(integer(left, op, right, &types, schema));
    }
    if types.iter().all(is_exact) {
        let (left, right) = (decimal(left, &types[0]), decimal(right, &types[1]));
        let (l, r) = (left.get_type(schema)?, right.get_type(schema)?);
        return match (op, l, r) {
            (Operator::Divide, DataType::Decimal128(..), DataType::Decimal128(..)) => {
                Ok(DIVIDE.call(vec![left, right]))
            }
            (Operator::Multiply, DataType::Decimal128(p1, s1), DataType::Decimal128(p2, s2))
                if s1 + s2 > QUOTIENT_SCALE && p1 + p2 >= 38 =>
            {
                Ok(MULTIPLY.call(vec![left, right]))
            }
            _ => coerce(binary_expr(left, op, right), schema),
        };
    }
    Ok(match op {
        Operator::Divide if types.iter().all(DataType::is_floating) => {
            DIVIDE.call(vec![left, right])
        }
        Operator::Modulo if types.iter().all(DataType::is_floating) => {
            REMAINDER.call(vec![left, right])
        }
        _ => coerce(binary_expr(left, op, right), schema)?,
    })
}

pub fn negation(operand: Expr, schema: &DFSchema) -> Result<Expr> {
    match operand.get_type(schema)? {
        whole if whole.is_integer() => arithmetic(lit(0_i64), Operator::Minus, operand, schema),
        span if span.is_temporal() => {
            super::time::call(time::function("time_negate"), vec![operand], schema)
        }
        _ => coerce(Expr::Negative(operand.into()), schema),
    }
}

fn is_exact(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_decimal()
}

/// Integers are computed as `bigint`, and checked unless they are too short to overflow it.
fn integer(
    left: Expr,
    op: Operator,
    right: Expr,
    types: &[DataType; 2],
    schema: &DFSchema,
) -> Expr {
    let fits = result_bits(bits(&left, schema), op, bits(&right, schema)) <= 63;
    let left = convert(left, &types[0], &DataType::Int64);
    let right = convert(right, &types[1], &DataType::Int64);
    match op {
        Operator::Plus if !fits => ADD.call(vec![left, right]),
        Operator::Minus if !fits => SUBTRACT.call(vec![left, right]),
        Operator::Multiply if !fits => MULTIPLY.call(vec![left, right]),
        _ => binary_expr(left, op, right),
    }
}

/// The magnitude of an integer expression is below 2 to this power.
#[recursive::recursive]
fn bits(expr: &Expr, schema: &DFSchema) -> u32 {
    match expr {
        Expr::Literal(ScalarValue::Int64(Some(value)), _) => {
            64 - value.unsigned_abs().leading_zeros()
        }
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

/// Whether PostgreSQL would call an integer expression `integer`, where ours is `bigint`.
#[recursive::recursive]
pub fn fits_integer(expr: &Expr, schema: &DFSchema) -> bool {
    // A cast of an operand may be ours. A cast of the whole expression is the user's.
    let operand_fits = |operand: &Expr| match operand {
        Expr::Cast(node) => fits_integer(operand, schema) || fits_integer(&node.expr, schema),
        _ => fits_integer(operand, schema),
    };
    match expr {
        Expr::Literal(ScalarValue::Int64(Some(value)), _) => i32::try_from(*value).is_ok(),
        Expr::BinaryExpr(pair) => operand_fits(&pair.left) && operand_fits(&pair.right),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result);
            results.chain(&case.else_expr).all(|result| operand_fits(result))
        }
        Expr::ScalarFunction(call)
            if ["coalesce", ADD.name(), SUBTRACT.name(), MULTIPLY.name()]
                .contains(&call.name()) =>
        {
            call.args.iter().all(operand_fits)
        }
        other => other.get_type(schema).is_ok_and(|t| {
            t.is_null()
                || t == DataType::Date32
                || (t.is_integer() && t.primitive_width() <= Some(4))
        }),
    }
}

fn decimal(value: Expr, from: &DataType) -> Expr {
    let to = match from {
        DataType::Decimal32(precision, scale) | DataType::Decimal64(precision, scale) => {
            DataType::Decimal128(*precision, *scale)
        }
        DataType::Int64 | DataType::UInt64 => DataType::Decimal128(20, 0),
        whole if whole.is_integer() => DataType::Decimal128(10, 0),
        _ => return value,
    };
    as_decimal(&value, &to).unwrap_or_else(|| cast(value, to))
}

/// An integer constant with the scale of `like`, which spares each row a rescaling.
pub fn as_decimal(expr: &Expr, like: &DataType) -> Option<Expr> {
    let (Expr::Literal(ScalarValue::Int64(Some(value)), _), DataType::Decimal128(_, scale)) =
        (expr, like)
    else {
        return None;
    };
    let scaled =
        i128::from(*value).checked_mul(10_i128.checked_pow(u32::try_from(*scale).ok()?)?)?;
    let digits = (scaled.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1).max(*scale as u8);
    (digits <= 38).then(|| lit(ScalarValue::Decimal128(Some(scaled), digits, *scale)))
}

/// A constant with a point or an exponent is exact, unless it has more than 38 digits.
pub fn numeric_literal(value: ScalarValue) -> Result<Expr> {
    Ok(lit(match value {
        ScalarValue::Decimal128(_, _, 0..) => value,
        ScalarValue::Decimal128(_, precision, scale)
            if i32::from(precision) - i32::from(scale) <= 38 =>
        {
            value.cast_to(&DataType::Decimal128(precision + scale.unsigned_abs(), 0))?
        }
        _ => value.cast_to(&DataType::Float64)?,
    }))
}
