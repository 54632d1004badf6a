//! The arithmetic operators, where Arrow's would wrap, lose a value or round otherwise.
//!
//! No result is a NaN with its sign bit set, which Arrow would order below every number.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, PrimitiveArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int64Type,
};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::logical_expr::{Operator, ScalarUDF};
use pivotwell_protocol::{Error, SqlState};

use super::casts::to_number;
use super::decimal::{Computed, Decimal, Fault};
use super::number::extended::{self, OfSpecials};
use super::number::{
    Extended, Number, Numbers, is_fraction, is_plain_numeric, plain_numeric, plain_numerics,
};
use super::{Definition, Function, Kernel, as_given, define};
use crate::error::{out_of_range, raise};

pub const ALL: [&Function; 7] =
    [&ADD, &SUBTRACT, &MULTIPLY, &DIVIDE, &REMAINDER, &NEGATE, &MAGNITUDE];

/// `+`, `-` or `*` of two `bigint`s, two floats of one width, or two `numeric`s.
macro_rules! checked {
    ($args:expr, $to:expr, $op:expr, $integers:expr, $floats:expr, $numbers:expr, $specials:expr) => {
        match $to {
            DataType::Int64 => pairs::<Int64Type>($args, $integers, |_, _| Err(too_big())),
            DataType::Float32 => floats::<Float32Type>($args, $op, $floats),
            DataType::Float64 => floats::<Float64Type>($args, $op, $floats),
            _ => numbers($args, $to, $numbers, $specials),
        }
    };
}

pub static ADD: Function = LazyLock::new(|| {
    operator("checked_add", |args, to| {
        checked!(
            args,
            to,
            Operator::Plus,
            i64::overflowing_add,
            |a, b| a + b,
            |[a, b]| Ok(a.plus(b)),
            extended::SUM
        )
    })
});

pub static SUBTRACT: Function = LazyLock::new(|| {
    operator("checked_sub", |args, to| {
        checked!(
            args,
            to,
            Operator::Minus,
            i64::overflowing_sub,
            |a, b| a - b,
            |[a, b]| Ok(a.minus(b)),
            extended::DIFFERENCE
        )
    })
});

pub static MULTIPLY: Function = LazyLock::new(|| {
    operator("checked_mul", |args, to| {
        checked!(
            args,
            to,
            Operator::Multiply,
            i64::overflowing_mul,
            |a, b| a * b,
            |[a, b]| Ok(a.times(&b)),
            extended::PRODUCT
        )
    })
});

pub static DIVIDE: Function = LazyLock::new(|| {
    operator("checked_div", |args, to| match to {
        _ if is_plain_numeric(to) => numbers(args, to, |[a, b]| a.over(&b), extended::QUOTIENT),
        DataType::Float32 => floats::<Float32Type>(args, Operator::Divide, |a, b| a / b),
        _ => floats::<Float64Type>(args, Operator::Divide, |a, b| a / b),
    })
});

pub static REMAINDER: Function = LazyLock::new(|| {
    operator("checked_mod", |args, to| match to {
        DataType::Float32 => floats::<Float32Type>(args, Operator::Modulo, |a, b| a % b),
        _ => floats::<Float64Type>(args, Operator::Modulo, |a, b| a % b),
    })
});

/// `abs` of a `bigint`.
pub static MAGNITUDE: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| Some(vec![DataType::Int64]);
    define(
        "checked_abs",
        accepts,
        |_| Ok(DataType::Int64),
        |args, _| {
            let twice = [args[0].clone(), args[0].clone()];
            pairs::<Int64Type>(&twice, |whole, _| whole.overflowing_abs(), |_, _| Err(too_big()))
        },
    )
});

pub static NEGATE: Function = LazyLock::new(|| {
    fn negated<T: ArrowPrimitiveType<Native: Float>>(values: &ArrayRef) -> ArrayRef {
        let negate = |it: T::Native| if it.into().is_nan() { Float::NAN } else { -it };
        Arc::new(values.as_primitive::<T>().unary::<_, T>(negate))
    }
    let accepts = |types: &[DataType]| match types {
        [DataType::Float32] => as_given(types),
        _ => Some(vec![DataType::Float64]),
    };
    define(
        "negate_float",
        accepts,
        |types| Ok(types[0].clone()),
        |args, to| match to {
            DataType::Float32 => Ok(negated::<Float32Type>(&args[0])),
            _ => Ok(negated::<Float64Type>(&args[0])),
        },
    )
});

/// Typing has made the operands two `numeric`s, or two of one other type.
fn operator(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    let accepts = |types: &[DataType]| match types {
        [one, other] if is_fraction(one) && is_fraction(other) => as_given(types),
        [DataType::Int64 | DataType::Float32 | DataType::Float64, other] => {
            as_given(types).filter(|_| *other == types[0])
        }
        _ => None,
    };
    let returns = |types: &[DataType]| match types {
        [exact, _] if is_fraction(exact) => Ok(plain_numeric()),
        [same, _] => Ok(same.clone()),
        _ => internal_err!("arithmetic takes two operands"),
    };
    Definition { spreads_constants: false, ..Definition::new(name, accepts, returns, kernel) }
        .build()
}

fn too_big() -> DataFusionError {
    raise(out_of_range("bigint"))
}

/// For a float that became infinite, or zero, only for want of bits.
pub fn lost_float(result: f64) -> DataFusionError {
    let how = if result == 0.0 { "underflow" } else { "overflow" };
    raise(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {how}")))
}

/// An argument of one row is a constant, and stands for every row.
fn rows_and_nulls(args: &[ArrayRef]) -> (usize, Option<NullBuffer>) {
    let rows = args.iter().map(|arg| arg.len()).find(|rows| *rows != 1).unwrap_or(1);
    let nulls = args.iter().fold(None, |nulls, arg| match arg.logical_nulls() {
        Some(own) if own.len() != rows && own.null_count() > 0 => Some(NullBuffer::new_null(rows)),
        own => NullBuffer::union(nulls.as_ref(), own.filter(|own| own.len() == rows).as_ref()),
    });
    (rows, nulls)
}

#[inline]
fn at<T: Copy>(values: &[T], row: usize) -> T {
    values[row.min(values.len() - 1)]
}

/// Computes the rows in which no argument is NULL.
pub fn for_each_row<T: ArrowPrimitiveType>(
    args: &[ArrayRef],
    compute: impl Fn(usize) -> Result<T::Native>,
) -> Result<PrimitiveArray<T>> {
    let (rows, nulls) = rows_and_nulls(args);
    let mut values = vec![T::Native::default(); rows];
    for (row, value) in values.iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            *value = compute(row)?;
        }
    }
    Ok(PrimitiveArray::new(values.into(), nulls))
}

/// A function of exact numbers of any types.
pub fn numbers<const N: usize>(
    args: &[ArrayRef],
    to: &DataType,
    compute: impl Fn([Number; N]) -> Computed<Number>,
    of_specials: OfSpecials,
) -> Result<ArrayRef> {
    let columns = args.iter().map(Numbers::of).collect::<Result<Vec<_>>>()?;
    let (rows, nulls) = rows_and_nulls(args);
    let result = |row| {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Ok(None);
        }
        if columns.iter().any(|column| column.special(row).is_some()) {
            let operands = columns.iter().map(|column| column.extended(row));
            return Ok(Some(of_specials(&operands.collect::<Result<Vec<_>>>()?)?));
        }
        let mut operands: [Number; N] = std::array::from_fn(|_| Number::default());
        for (operand, column) in operands.iter_mut().zip(&columns) {
            *operand = column.get(row)?;
        }
        Ok(Some(Extended::Finite(compute(operands)?)))
    };
    to_number(&plain_numerics((0..rows).map(result))?, to)
}

/// The same in 128 bits, where the operands and the result all have a stated scale.
pub fn decimals<const N: usize>(
    args: &[ArrayRef],
    to: &DataType,
    compute: impl Fn([Decimal; N]) -> Computed,
) -> Result<ArrayRef> {
    let columns: Option<Vec<_>> =
        args.iter().map(|arg| arg.as_primitive_opt::<Decimal128Type>()).collect();
    let columns = columns.and_then(|columns| <[_; N]>::try_from(columns).ok());
    let (Some(columns), &DataType::Decimal128(_, scale)) = (columns, to) else {
        return internal_err!("{N} decimals were expected");
    };
    let results: Decimal128Array = for_each_row(args, |row| {
        let operands =
            columns.map(|it| Decimal { digits: at(it.values(), row), scale: it.scale().into() });
        Ok(compute(operands)?.digits_at(scale.into())?)
    })?;
    Ok(Arc::new(results.with_data_type(to.clone())))
}

/// Computes all rows without a branch. `quick` also says whether its result is in doubt, and only
/// then does `careful` see the row, unless it is NULL.
fn pairs<T: ArrowPrimitiveType>(
    args: &[ArrayRef],
    quick: impl Fn(T::Native, T::Native) -> (T::Native, bool),
    careful: impl Fn(T::Native, T::Native) -> Result<T::Native>,
) -> Result<ArrayRef> {
    let [Some(left), Some(right)] = [0, 1].map(|at| args[at].as_primitive_opt::<T>()) else {
        return internal_err!("{} was expected", T::DATA_TYPE);
    };
    let (left, right): (&[_], &[_]) = (left.values(), right.values());
    let mut in_doubt = false;
    let mut compute = |a, b| {
        let (value, doubt) = quick(a, b);
        in_doubt |= doubt;
        value
    };
    let values: Vec<_> = match (left, right) {
        (&[a], _) => right.iter().map(|&b| compute(a, b)).collect(),
        (_, &[b]) => left.iter().map(|&a| compute(a, b)).collect(),
        _ => left.iter().zip(right).map(|(&a, &b)| compute(a, b)).collect(),
    };
    if !in_doubt {
        return Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), rows_and_nulls(args).1)));
    }
    Ok(Arc::new(for_each_row::<T>(args, |row| {
        let (a, b) = (at(left, row), at(right, row));
        if quick(a, b).1 { careful(a, b) } else { Ok(values[row]) }
    })?))
}

trait Float: Copy + Into<f64> + std::ops::Neg<Output = Self> {
    const NAN: Self;
}

impl Float for f32 {
    const NAN: Self = f32::NAN;
}

impl Float for f64 {
    const NAN: Self = f64::NAN;
}

#[inline(always)]
fn floats<T: ArrowPrimitiveType<Native: Float>>(
    args: &[ArrayRef],
    op: Operator,
    compute: impl Fn(T::Native, T::Native) -> T::Native,
) -> Result<ArrayRef> {
    let can_vanish = matches!(op, Operator::Multiply | Operator::Divide);
    let divides = matches!(op, Operator::Divide | Operator::Modulo);
    let quick = |a: T::Native, b: T::Native| {
        let result = compute(a, b);
        let [a, b, wide]: [f64; 3] = [a.into(), b.into(), result.into()];
        (result, !wide.is_finite() | (can_vanish & (wide == 0.0) & (a != 0.0) & (b != 0.0)))
    };
    pairs::<T>(args, quick, |a, b| {
        let result = compute(a, b);
        let [a, b, wide]: [f64; 3] = [a.into(), b.into(), result.into()];
        match wide {
            _ if divides && b == 0.0 && !a.is_nan() => Err(Fault::DivisionByZero.into()),
            _ if wide.is_nan() => Ok(Float::NAN),
            _ if a.is_finite() && b.is_finite() => Err(lost_float(wide)),
            _ => Ok(result),
        }
    })
}
