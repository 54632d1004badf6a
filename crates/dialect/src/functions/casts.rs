//! Casts to numbers, for constants and columns alike.
//!
//! Every value is read as an exact decimal, a float or text, and is then made one of the target
//! type. So each pair of types rounds as in PostgreSQL, and an error has the same code on any path.

use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, PrimitiveArray, make_array};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, DecimalType, Float32Type,
    Float64Type, Int16Type, Int32Type, Int64Type, i256,
};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::logical_expr::{Expr, ScalarUDF};
use pivotwell_protocol::{Error, SqlState};

use super::conversion::cast;
use super::decimal::{Decimal, Fault, MOST_DIGITS, Rounding};
use super::number::{
    Extended, Number, Numbers, extended, holds_plain_numeric, is_plain_numeric, numeric_texts,
    plain_numeric, plain_numerics, provisional_type,
};
use super::numeric::{for_each_row, lost_float, numbers};
use super::{Definition, Function, Kernel, as_given, define};
use crate::error::{out_of_range, raise};
use crate::names::type_name;

pub const ALL: [&Function; 5] = [&TO_NUMBER, &NARROW, &TRY_NUMBER, &TO_NUMERIC, &TRIMMED];

/// `cast_number(value, like)` has the type of `like`.
pub static TO_NUMBER: Function =
    LazyLock::new(|| conversion("cast_number", |args, to| to_number(&args[0], to)));

/// The same, for a result of `smallint` or `integer` arithmetic that was computed as a `bigint`.
pub static NARROW: Function =
    LazyLock::new(|| conversion("narrow_integer", |args, to| to_number(&args[0], to)));

/// The same, with NULL in place of an error.
pub static TRY_NUMBER: Function = LazyLock::new(|| {
    conversion("try_cast_number", |args, to| Conversion { to, is_lenient: true }.of(&args[0]))
});

/// A cast to `numeric` without a scale, until typing knows which scale that is.
pub static TO_NUMERIC: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(provisional_type(&numeric_type(&types[0])));
    define("to_numeric", as_given, returns, |args, to| to_number(&args[0], to))
});

/// The value with no trailing zeros in its plain `numeric`s, at any depth. So equal values have equal bytes.
pub static TRIMMED: Function = LazyLock::new(|| {
    define("__trimmed", as_given, |types| Ok(types[0].clone()), |args, _| trimmed(&args[0]))
});

#[recursive::recursive]
fn trimmed(values: &ArrayRef) -> Result<ArrayRef> {
    if is_plain_numeric(values.data_type()) {
        return numbers(
            std::slice::from_ref(values),
            values.data_type(),
            |[it]| Ok(it.trimmed()),
            extended::SAME,
        );
    }
    if !holds_plain_numeric(values.data_type()) {
        return Ok(values.clone());
    }
    let whole = values.to_data();
    let part = |part: &ArrayData| Ok(trimmed(&make_array(part.clone()))?.into_data());
    let parts = whole.child_data().iter().map(part).collect::<Result<_>>()?;
    Ok(make_array(whole.into_builder().child_data(parts).build()?))
}

fn conversion(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    let accepts = |types: &[DataType]| as_given(types).filter(|types| types.len() == 2);
    let definition = Definition::new(name, accepts, |types| Ok(types[1].clone()), kernel);
    Definition { spreads_constants: false, ..definition }.build()
}

/// The operand and the target of a call that stands for a cast.
pub fn as_cast(expr: &Expr) -> Option<(&Expr, DataType)> {
    match expr {
        Expr::ScalarFunction(call) if call.func == *TO_NUMBER || call.func == *NARROW => {
            Some((call.args.first()?, call.args.get(1)?.as_literal()?.data_type()))
        }
        _ => None,
    }
}

/// The decimal that holds every value of an exact type, and otherwise one of no stated scale.
pub fn numeric_type(of: &DataType) -> DataType {
    use DataType::*;
    match *of {
        Decimal32(digits, scale) | Decimal64(digits, scale) => Decimal128(digits, scale),
        Decimal128(..) | Decimal256(..) => of.clone(),
        Int8 | UInt8 | Int16 | UInt16 => Decimal128(5, 0),
        Int32 | UInt32 => Decimal128(10, 0),
        Int64 => Decimal128(19, 0),
        UInt64 => Decimal128(20, 0),
        _ => plain_numeric(),
    }
}

/// How many digits an exact type has before the point, and after it. A plain `numeric` has any number.
pub fn digits_of(exact: &DataType) -> Option<(i32, i32)> {
    match numeric_type(exact) {
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            Some((i32::from(precision) - i32::from(scale), scale.into()))
        }
        _ => None,
    }
}

/// The type for values of up to so many digits before the point, and exactly so many after it.
///
/// Sums and long products may need more than 38 by their types, and hardly ever do. They stay in 128 bits,
/// where an overflow is an error, if that leaves them 26 before the point.
pub fn fitting_type(whole: i32, scale: i32) -> DataType {
    let precision = (whole.max(0) + scale).max(1);
    match DataType::Decimal128(precision.min(MOST_DIGITS) as u8, scale as i8) {
        short if precision <= MOST_DIGITS || scale <= FEW_DECIMALS => short,
        _ => plain_numeric(),
    }
}

/// With no more decimals than these, 38 digits are taken to hold any result.
pub const FEW_DECIMALS: i32 = 12;

pub fn to_number(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Conversion { to, is_lenient: false }.of(values)
}

struct Conversion<'a> {
    to: &'a DataType,
    /// A value that cannot be converted becomes NULL.
    is_lenient: bool,
}

impl Conversion<'_> {
    fn of(&self, values: &ArrayRef) -> Result<ArrayRef> {
        match self.to {
            DataType::Int16 => self.to::<Int16Type>(values),
            DataType::Int32 => self.to::<Int32Type>(values),
            DataType::Int64 => self.to::<Int64Type>(values),
            DataType::Float32 => self.to::<Float32Type>(values),
            DataType::Float64 => self.to::<Float64Type>(values),
            DataType::Decimal128(..) => self.to::<Decimal128Type>(values),
            DataType::Decimal256(..) => self.to::<Decimal256Type>(values),
            plain if is_plain_numeric(plain) => self.to_plain(values),
            other if other.is_integer() => cast(&self.to_bigints(values)?, other),
            other => cast(values, other),
        }
    }

    fn to_bigints(&self, values: &ArrayRef) -> Result<ArrayRef> {
        Conversion { to: &DataType::Int64, ..*self }.of(values)
    }

    fn to_plain(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let each = |convert: &dyn Fn(usize) -> Result<Extended>| {
            let nulls = values.logical_nulls();
            plain_numerics((0..values.len()).map(|row| match &nulls {
                Some(nulls) if nulls.is_null(row) => Ok(None),
                _ if self.is_lenient => Ok(convert(row).ok()),
                _ => convert(row).map(Some),
            }))
        };
        match values.data_type() {
            plain if is_plain_numeric(plain) => Ok(values.clone()),
            DataType::Dictionary(_, plain) => self.to_plain(&cast(values, plain)?),
            float if float.is_floating() => {
                let trusted = if *float == DataType::Float64 { f64::DIGITS } else { f32::DIGITS };
                let doubles = cast(values, &DataType::Float64)?;
                let doubles = doubles.as_primitive::<Float64Type>();
                each(&|row| match doubles.value(row) {
                    finite if finite.is_finite() => {
                        Ok(Number::from(float_digits(finite, trusted)?).into())
                    }
                    special => Ok(special.into()),
                })
            }
            exact if exact.is_numeric() => {
                let numbers = Numbers::of(&cast(values, &numeric_type(exact))?)?;
                each(&|row| numbers.extended(row))
            }
            _ => {
                let texts = cast(values, &DataType::Utf8View)?;
                each(&|row| {
                    let text = texts.as_string_view().value(row);
                    match Extended::special(unpadded(text)) {
                        Some(special) => Ok(special.into()),
                        None => Ok(read_number(text)?.into()),
                    }
                })
            }
        }
    }

    fn to<T: Target>(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let to = self.to;
        match values.data_type() {
            &DataType::Decimal128(_, scale) => {
                let digits = values.as_primitive::<Decimal128Type>().values();
                let scale = scale.into();
                self.each::<T>(values, |row| {
                    T::of_exact(Decimal { digits: digits[row], scale }, to)
                })
            }
            DataType::Int64 => {
                let wholes = values.as_primitive::<Int64Type>();
                match T::of_all(wholes) {
                    Some(all) => Ok(Arc::new(all)),
                    None => self.each::<T>(values, |row| {
                        T::of_exact(Decimal::whole(wholes.value(row)), to)
                    }),
                }
            }
            single @ (DataType::Float32 | DataType::Float64) => {
                let trusted = if *single == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
                let doubles = cast(values, &DataType::Float64)?;
                let doubles = doubles.as_primitive::<Float64Type>().values();
                self.each::<T>(values, |row| T::of_float(doubles[row], trusted, to))
            }
            DataType::Utf8View => {
                let texts = values.as_string_view();
                self.each::<T>(values, |row| T::of_text(texts.value(row), to))
            }
            DataType::Dictionary(_, plain) => self.to::<T>(&cast(values, plain)?),
            DataType::Float16 => self.to::<T>(&cast(values, &DataType::Float32)?),
            DataType::Decimal256(..) => self.to::<T>(&self.to_plain(values)?),
            plain if is_plain_numeric(plain) => {
                let texts = numeric_texts(values)?;
                self.each::<T>(values, |row| T::of_digits(texts.value(row), to))
            }
            DataType::Utf8 | DataType::LargeUtf8 => {
                self.to::<T>(&cast(values, &DataType::Utf8View)?)
            }
            DataType::UInt64 | DataType::Decimal32(..) | DataType::Decimal64(..) => {
                self.to::<T>(&cast(values, &numeric_type(values.data_type()))?)
            }
            other if other.is_integer() || other.is_null() => {
                self.to::<T>(&cast(values, &DataType::Int64)?)
            }
            other => internal_err!("{other} is not read as a number"),
        }
    }

    fn each<T: Target>(
        &self,
        values: &ArrayRef,
        convert: impl Fn(usize) -> Result<T::Native>,
    ) -> Result<ArrayRef> {
        let attempt = |row| values.is_valid(row).then(|| convert(row).ok()).flatten();
        let converted: PrimitiveArray<T> = match self.is_lenient {
            true => (0..values.len()).map(attempt).collect(),
            false => for_each_row(std::slice::from_ref(values), &convert)?,
        };
        Ok(Arc::new(converted.with_data_type(self.to.clone())))
    }
}

trait Target: ArrowPrimitiveType + Sized {
    fn of_exact(value: Decimal, to: &DataType) -> Result<Self::Native>;

    /// `trusted` is how many decimal digits a float of its width always keeps.
    fn of_float(value: f64, trusted: u32, to: &DataType) -> Result<Self::Native>;

    fn of_text(text: &str, to: &DataType) -> Result<Self::Native>;

    /// The text of a plain `numeric`.
    fn of_digits(text: &str, to: &DataType) -> Result<Self::Native> {
        Self::of_text(text, to)
    }

    /// A shortcut for a whole column, if it surely fits.
    fn of_all(_: &PrimitiveArray<Int64Type>) -> Option<PrimitiveArray<Self>> {
        None
    }
}

macro_rules! integer_target {
    ($($arrow:ty),*) => {$(
        /// Floats round half to even, and decimals half away from zero.
        impl Target for $arrow {
            #[inline]
            fn of_exact(value: Decimal, to: &DataType) -> Result<Self::Native> {
                value.digits_at(0)?.try_into().map_err(|_| beyond(to))
            }

            #[inline]
            fn of_float(value: f64, _: u32, to: &DataType) -> Result<Self::Native> {
                let (whole, least) = (value.round_ties_even(), Self::Native::MIN as f64);
                if (least..-least).contains(&whole) { Ok(whole as _) } else { Err(beyond(to)) }
            }

            #[inline]
            fn of_text(text: &str, to: &DataType) -> Result<Self::Native> {
                use std::num::IntErrorKind::{NegOverflow, PosOverflow};
                if let Some(Ok(whole)) = only_digits(text).map(Self::Native::try_from) {
                    return Ok(whole);
                }
                unpadded(text).parse::<Self::Native>().map_err(|error| match error.kind() {
                    PosOverflow | NegOverflow => text_beyond(text, to),
                    _ => malformed(text, to),
                })
            }

            fn of_digits(text: &str, to: &DataType) -> Result<Self::Native> {
                if Extended::special(text).is_some() {
                    return Err(Fault::Special.into());
                }
                let whole = read_number(text)?.rounded(0, Rounding::HalfAwayFromZero);
                whole.digits.try_into().map_err(|_| beyond(to))
            }

            fn of_all(wholes: &PrimitiveArray<Int64Type>) -> Option<PrimitiveArray<Self>> {
                let lost = |whole: i64| whole ^ i64::from(whole as Self::Native);
                let fits = wholes.values().iter().fold(0, |any, &whole| any | lost(whole)) == 0;
                fits.then(|| wholes.unary(|whole| whole as Self::Native))
            }
        }
    )*};
}

integer_target!(Int16Type, Int32Type, Int64Type);

impl Target for Float64Type {
    #[inline]
    fn of_exact(value: Decimal, _: &DataType) -> Result<f64> {
        Ok(value.to_f64())
    }

    fn of_float(value: f64, _: u32, _: &DataType) -> Result<f64> {
        Ok(value)
    }

    fn of_text(text: &str, to: &DataType) -> Result<f64> {
        read_float(text, to, f64::NAN)
    }
}

impl Target for Float32Type {
    fn of_exact(value: Decimal, _: &DataType) -> Result<f32> {
        Ok(value.to_f32())
    }

    fn of_float(value: f64, _: u32, _: &DataType) -> Result<f32> {
        let single = value as f32;
        let is_lost = single.is_finite() != value.is_finite() || (single == 0.0) != (value == 0.0);
        if is_lost { Err(lost_float(single.into())) } else { Ok(single) }
    }

    fn of_text(text: &str, to: &DataType) -> Result<f32> {
        read_float(text, to, f32::NAN)
    }
}

fn read_float<F: FromStr + Into<f64> + Copy>(text: &str, to: &DataType, nan: F) -> Result<F> {
    let float: F = unpadded(text).parse().map_err(|_| malformed(text, to))?;
    let has_magnitude = || {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.contains(|digit| matches!(digit, '1'..='9'))
    };
    match float.into() {
        wide if wide.is_nan() => Ok(nan),
        wide if (wide == 0.0 || wide.is_infinite()) && has_magnitude() => {
            Err(text_beyond(text, to))
        }
        _ => Ok(float),
    }
}

impl Target for Decimal128Type {
    #[inline]
    fn of_exact(value: Decimal, to: &DataType) -> Result<i128> {
        let &DataType::Decimal128(precision, scale) = to else {
            return internal_err!("{to} is not a decimal");
        };
        match value.digits_at(scale.into()) {
            Ok(digits) if Self::is_valid_decimal_precision(digits, precision) => Ok(digits),
            _ => Err(beyond(to)),
        }
    }

    fn of_float(value: f64, trusted: u32, to: &DataType) -> Result<i128> {
        Self::of_exact(float_digits(value, trusted)?, to)
    }

    fn of_text(text: &str, to: &DataType) -> Result<i128> {
        match Decimal::parse(unpadded(text)) {
            Some(read) if read.is_exact => Self::of_exact(read.value, to),
            _ => wide_digits(read_number(text)?, to).map(i256::as_i128),
        }
    }
}

impl Target for Decimal256Type {
    fn of_exact(value: Decimal, to: &DataType) -> Result<i256> {
        wide_digits(value.into(), to)
    }

    fn of_float(value: f64, trusted: u32, to: &DataType) -> Result<i256> {
        Self::of_exact(float_digits(value, trusted)?, to)
    }

    fn of_text(text: &str, to: &DataType) -> Result<i256> {
        wide_digits(read_number(text)?, to)
    }
}

/// Its digits in a column of this type.
fn wide_digits(value: Number, to: &DataType) -> Result<i256> {
    let (&DataType::Decimal128(precision, scale) | &DataType::Decimal256(precision, scale)) = to
    else {
        return internal_err!("{to} is not a decimal");
    };
    let mut rounded = value.rounded(scale.into(), Rounding::HalfAwayFromZero);
    rounded.digits /= 10_u128.pow(scale.min(0).unsigned_abs().min(38).into());
    let digits = (rounded.length() <= precision.into()).then(|| rounded.digits.to_string());
    digits.and_then(|digits| i256::from_string(&digits)).ok_or_else(|| beyond(to))
}

/// Keeps the digits that the float can be trusted for, so 2.675 stays 2.675.
pub fn float_digits(value: f64, trusted: u32) -> Result<Decimal> {
    let text = format!("{value:.*e}", trusted as usize - 1);
    Ok(Decimal::parse(&text).ok_or_else(|| no_number(&text))?.value.trimmed())
}

pub fn read_number(text: &str) -> Result<Number> {
    Ok(Number::parse(unpadded(text)).ok_or_else(|| no_number(text))??)
}

fn no_number(text: &str) -> DataFusionError {
    match Extended::special(unpadded(text)) {
        Some(nan) if nan.is_nan() => Fault::Special.into(),
        Some(_) => Fault::Overflow.into(),
        None => malformed(text, &plain_numeric()),
    }
}

/// The value of a text of 1 to 18 digits and nothing else.
#[inline(always)]
fn only_digits(text: &str) -> Option<u64> {
    let mut digits = text.bytes().map(|byte| u64::from(byte.wrapping_sub(b'0')));
    let append = |whole: u64, digit: u64| (digit < 10).then(|| 10 * whole + digit);
    (1..=18).contains(&text.len()).then(|| digits.try_fold(0, append))?
}

fn unpadded(text: &str) -> &str {
    text.trim_matches([' ', '\t', '\n', '\r', '\x0b', '\x0c'])
}

fn beyond(to: &DataType) -> DataFusionError {
    raise(match to {
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                .with_detail(format!("The value does not fit numeric({precision}, {scale})."))
        }
        _ => out_of_range(&type_name(to)),
    })
}

fn text_beyond(text: &str, to: &DataType) -> DataFusionError {
    let message = format!("value \"{text}\" is out of range for type {}", type_name(to));
    raise(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
}

fn malformed(text: &str, to: &DataType) -> DataFusionError {
    let message = format!("invalid input syntax for type {}: \"{text}\"", type_name(to));
    raise(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message))
}
