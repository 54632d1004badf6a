//! Arithmetic that raises PostgreSQL's errors, and rounds decimals half away from zero.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int32Array, PrimitiveArray,
};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, i256,
};
use datafusion::common::{Result, internal_err};
use pivotwell_protocol::{Error, SqlState};

use super::{Function, as_given, define};
use crate::error::{division_by_zero, out_of_range, raise};

/// The decimals of a quotient or an average, which leave room for any `bigint` before the point.
pub const QUOTIENT_SCALE: i8 = 18;
const LARGEST_DECIMAL: u128 = 10_u128.pow(38) - 1;

pub const ALL: [&Function; 7] =
    [&ONE_NAN, &ADD, &SUBTRACT, &MULTIPLY, &DIVIDE, &REMAINDER, &WIDTH_BUCKET];

pub static ADD: Function = LazyLock::new(|| {
    define("checked_add", bigints, result_type, |args, _| checked(args, i64::overflowing_add))
});

pub static SUBTRACT: Function = LazyLock::new(|| {
    define("checked_sub", bigints, result_type, |args, _| checked(args, i64::overflowing_sub))
});

pub static MULTIPLY: Function = LazyLock::new(|| {
    define(
        "checked_mul",
        |types| decimals(types).or_else(|| bigints(types)),
        result_type,
        |args, to| match to {
            DataType::Decimal128(_, scale) => multiply_decimals(args, *scale),
            _ => checked(args, i64::overflowing_mul),
        },
    )
});

pub static DIVIDE: Function = LazyLock::new(|| {
    define(
        "checked_div",
        |types| decimals(types).or_else(|| floats(types)),
        result_type,
        |args, to| match to {
            DataType::Decimal128(_, scale) => divide_decimals(args, *scale),
            DataType::Float32 => by_nonzero::<Float32Type>(args, |l, r| l / r),
            _ => by_nonzero::<Float64Type>(args, |l, r| l / r),
        },
    )
});

pub static REMAINDER: Function = LazyLock::new(|| {
    define("checked_mod", floats, result_type, |args, to| match to {
        DataType::Float32 => by_nonzero::<Float32Type>(args, |l, r| l % r),
        _ => by_nonzero::<Float64Type>(args, |l, r| l % r),
    })
});

pub static ONE_NAN: Function = LazyLock::new(|| {
    define(
        "one_nan",
        as_given,
        |types| Ok(types[0].clone()),
        |args, _| {
            Ok(match args[0].data_type() {
                DataType::Float32 => replace_nans::<Float32Type>(&args[0], f32::is_nan, f32::NAN),
                DataType::Float64 => replace_nans::<Float64Type>(&args[0], f64::is_nan, f64::NAN),
                _ => args[0].clone(),
            })
        },
    )
});

fn replace_nans<T: ArrowPrimitiveType>(
    column: &ArrayRef,
    is_nan: impl Fn(T::Native) -> bool,
    nan: T::Native,
) -> ArrayRef {
    let floats = column.as_primitive::<T>();
    match floats.values().iter().fold(false, |found, &value| found | is_nan(value)) {
        true => Arc::new(floats.unary::<_, T>(|value| if is_nan(value) { nan } else { value })),
        false => column.clone(),
    }
}

static WIDTH_BUCKET: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| Some(vec![DataType::Float64; 4]);
    define(
        "width_bucket",
        accepts,
        |_| Ok(DataType::Int32),
        |args, _| {
            let bucket = |row| {
                let [value, low, high, count] =
                    [0, 1, 2, 3].map(|at| args[at].as_primitive::<Float64Type>().value(row));
                if count < 1.0 || low == high || value.is_nan() || !(high - low).is_finite() {
                    let message =
                        "width_bucket needs a positive count, and two finite bounds that differ";
                    return Err(raise(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)));
                }
                Ok(((count * (value - low) / (high - low)).floor() + 1.0).clamp(0.0, count + 1.0)
                    as i32)
            };
            let buckets: Int32Array = for_each_row(args, bucket)?;
            Ok(Arc::new(buckets))
        },
    )
});

fn bigints(_: &[DataType]) -> Option<Vec<DataType>> {
    Some(vec![DataType::Int64; 2])
}

fn decimals(types: &[DataType]) -> Option<Vec<DataType>> {
    matches!(types, [DataType::Decimal128(..), DataType::Decimal128(..)]).then(|| types.to_vec())
}

fn floats(types: &[DataType]) -> Option<Vec<DataType>> {
    let single = types.iter().all(|data_type| *data_type == DataType::Float32);
    Some(vec![if single { DataType::Float32 } else { DataType::Float64 }; 2])
}

fn result_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [DataType::Decimal128(_, left), DataType::Decimal128(_, right)] => {
            Ok(DataType::Decimal128(38, QUOTIENT_SCALE.max(*left).max(*right)))
        }
        [same, _] => Ok(same.clone()),
        _ => internal_err!("arithmetic takes two operands"),
    }
}

/// Computes the rows in which no argument is NULL.
pub fn for_each_row<T: ArrowPrimitiveType>(
    args: &[ArrayRef],
    compute: impl Fn(usize) -> Result<T::Native>,
) -> Result<PrimitiveArray<T>> {
    let nulls = args
        .iter()
        .fold(None, |nulls, arg| NullBuffer::union(nulls.as_ref(), arg.logical_nulls().as_ref()));
    let mut values = vec![T::Native::default(); args[0].len()];
    for (row, value) in values.iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            *value = compute(row)?;
        }
    }
    Ok(PrimitiveArray::new(values.into(), nulls))
}

/// Looks at single rows only if some overflowed, which may have been NULLs.
fn checked(args: &[ArrayRef], op: impl Fn(i64, i64) -> (i64, bool)) -> Result<ArrayRef> {
    let (left, right) = (args[0].as_primitive::<Int64Type>(), args[1].as_primitive::<Int64Type>());
    let mut overflowed = false;
    let values = left.values().iter().zip(right.values()).map(|(&left, &right)| {
        let (value, overflow) = op(left, right);
        overflowed |= overflow;
        value
    });
    let result = PrimitiveArray::<Int64Type>::new(
        values.collect(),
        NullBuffer::union(left.nulls(), right.nulls()),
    );
    if overflowed
        && (0..result.len())
            .any(|row| result.is_valid(row) && op(left.value(row), right.value(row)).1)
    {
        return Err(raise(out_of_range("bigint")));
    }
    Ok(Arc::new(result))
}

fn by_nonzero<T: ArrowPrimitiveType>(
    args: &[ArrayRef],
    op: impl Fn(T::Native, T::Native) -> T::Native,
) -> Result<ArrayRef> {
    let (left, right) = (args[0].as_primitive::<T>(), args[1].as_primitive::<T>());
    let result = for_each_row::<T>(args, |row| match right.value(row) {
        zero if zero == T::Native::default() => Err(raise(division_by_zero())),
        divisor => Ok(op(left.value(row), divisor)),
    })?;
    Ok(Arc::new(result))
}

fn multiply_decimals(args: &[ArrayRef], scale: i8) -> Result<ArrayRef> {
    let (left, right) =
        (args[0].as_primitive::<Decimal128Type>(), args[1].as_primitive::<Decimal128Type>());
    let excess = i32::from(left.scale()) + i32::from(right.scale()) - i32::from(scale);
    let (up, down) = (power_of_ten(-excess)?, power_of_ten(excess)?);
    let products: Decimal128Array = for_each_row(args, |row| {
        let product =
            i256::from_i128(left.value(row)).wrapping_mul(i256::from_i128(right.value(row)));
        rounded_quotient(product.checked_mul(up), down)
    })?;
    Ok(Arc::new(products.with_precision_and_scale(38, scale)?))
}

fn divide_decimals(args: &[ArrayRef], scale: i8) -> Result<ArrayRef> {
    let (left, right) =
        (args[0].as_primitive::<Decimal128Type>(), args[1].as_primitive::<Decimal128Type>());
    let shift = i32::from(scale) - i32::from(left.scale()) + i32::from(right.scale());
    let quotients: Decimal128Array =
        for_each_row(args, |row| scaled_quotient(left.value(row), shift, right.value(row)))?;
    Ok(Arc::new(quotients.with_precision_and_scale(38, scale)?))
}

/// `dividend * 10^shift / divisor`, rounded.
pub fn scaled_quotient(dividend: i128, shift: i32, divisor: i128) -> Result<i128> {
    if divisor == 0 {
        return Err(raise(division_by_zero()));
    }
    let narrow = u32::try_from(shift).ok().and_then(|shift| POWERS_OF_TEN.get(shift as usize));
    match narrow.and_then(|power| dividend.unsigned_abs().checked_mul(*power)) {
        Some(scaled @ ..=LARGEST_DECIMAL) => {
            let magnitude = (scaled + divisor.unsigned_abs() / 2) / divisor.unsigned_abs();
            Ok(magnitude as i128 * dividend.signum() * divisor.signum())
        }
        _ => rounded_quotient(
            i256::from_i128(dividend).checked_mul(power_of_ten(shift)?),
            i256::from_i128(divisor),
        ),
    }
}

const POWERS_OF_TEN: [u128; 39] = {
    let mut powers = [1_u128; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// 1 if the exponent is negative.
fn power_of_ten(exponent: i32) -> Result<i256> {
    let power = i256::from_i128(10).checked_pow(exponent.max(0).unsigned_abs());
    power.ok_or_else(|| raise(out_of_range("numeric value")))
}

fn rounded_quotient(dividend: Option<i256>, divisor: i256) -> Result<i128> {
    let half: i256 = divisor.wrapping_abs() >> 1_u8;
    let nudged = dividend
        .and_then(|value| value.checked_add(if value.is_negative() { -half } else { half }));
    let quotient = nudged.and_then(|value| value.checked_div(divisor)?.to_i128());
    quotient
        .filter(|value| value.unsigned_abs() <= LARGEST_DECIMAL)
        .ok_or_else(|| raise(out_of_range("numeric value")))
}
