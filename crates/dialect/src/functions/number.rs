//! One value of a plain `numeric`, and PostgreSQL's arithmetic on it.
//!
//! It has as many digits as it needs and a scale of its own. Sums, differences and products are exact.
//! Any other result is rounded where PostgreSQL rounds it, to at least 16 significant digits.

mod column;
pub mod extended;
mod powers;
mod range;
mod series;
mod wide;

use std::borrow::Cow;
use std::fmt;
use std::sync::OnceLock;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use num_bigint::{BigInt, Sign};

pub use self::column::{
    Numbers, PROVISIONAL_NUMERIC, holds_plain_numeric, is_fraction, is_number, is_plain_numeric,
    numeric_keys, numeric_texts, plain_numeric, plain_numerics, provisional_type, type_as_written,
    with_replaced,
};
pub use self::extended::Extended;
pub use self::powers::{exp, ln, log, power, sqrt};
pub use self::range::{RANGE_KEY, moved_range_keys};
pub use self::series::{NUMERIC_SERIES, steps_of_series};
use super::decimal::{Computed, Decimal, Fault, MOST_DIGITS, Rounding};

/// PostgreSQL's limits.
pub const MOST_WHOLE_DIGITS: i32 = 131_072;
pub const MOST_DECIMALS: i32 = 16_383;
const MOST_ROUNDED_DECIMALS: i32 = 1_000;
const SIGNIFICANT_DIGITS: i32 = 16;
/// PostgreSQL's digits are in base 10,000, and its choice of a scale shows it.
const GROUP: i32 = 4;

/// `digits / 10^scale`. The scale is never negative.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Number {
    pub digits: BigInt,
    pub scale: i32,
}

impl Number {
    pub fn whole(digits: impl Into<BigInt>) -> Self {
        Self { digits: digits.into(), scale: 0 }
    }

    /// The scale may be negative.
    pub fn new(digits: BigInt, scale: i32) -> Self {
        Self { digits: shifted(digits, -scale), scale: scale.max(0) }
    }

    /// A value of a column that has one scale for all.
    pub fn stored(digits: BigInt, data_type: &DataType) -> Self {
        match *data_type {
            DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => {
                Self::new(digits, scale.into())
            }
            _ => Self::whole(digits),
        }
    }

    pub fn of_scalar(value: &ScalarValue) -> Option<Self> {
        let column = value.to_array().ok().filter(|_| !value.is_null())?;
        Numbers::of(&column).ok()?.get(0).ok()
    }

    /// As a constant of the narrowest type.
    pub fn to_scalar(&self) -> Computed<ScalarValue> {
        match self.to_decimal().and_then(Decimal::to_scalar) {
            Some(constant) => Ok(constant),
            None => Ok(column::constant(&self.within_limits()?.to_string())),
        }
    }

    /// If it has no more than 38 digits.
    pub fn to_decimal(&self) -> Option<Decimal> {
        let decimal = Decimal { digits: i128::try_from(&self.digits).ok()?, scale: self.scale };
        (decimal.length() <= MOST_DIGITS).then_some(decimal)
    }

    /// Reads `-1.50` or `1e-3`. `None` if it is no number.
    pub fn parse(text: &str) -> Option<Computed<Self>> {
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i128>().ok()?),
            None => (text, 0),
        };
        let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let (digits, length) =
            (whole.bytes().chain(fraction.bytes()), whole.len() + fraction.len());
        if length == 0 || !digits.clone().all(|it| it.is_ascii_digit()) {
            return None;
        }
        let scale = (fraction.len() as i128).saturating_sub(exponent);
        let significant = digits.clone().skip_while(|it| *it == b'0').count() as i128;
        if scale > MOST_DECIMALS.into()
            || significant.saturating_sub(scale) > MOST_WHOLE_DIGITS.into()
        {
            return Some(Err(Fault::Overflow));
        }
        let magnitude = match significant <= MOST_DIGITS.into() {
            true => digits.fold(0, |sum, it| 10 * sum + u128::from(it - b'0')).into(),
            false => BigInt::parse_bytes(&digits.collect::<Vec<_>>(), 10)?,
        };
        let digits = if mantissa.starts_with('-') { -magnitude } else { magnitude };
        Some(Ok(Self::new(digits, scale as i32)))
    }

    pub fn within_limits(&self) -> Computed<&Self> {
        // A digit takes more than three bits.
        let is_short = self.digits.bits() <= 3 * MOST_WHOLE_DIGITS as u64;
        let fits = is_short || self.length() - self.scale <= MOST_WHOLE_DIGITS;
        if fits { Ok(self) } else { Err(Fault::Overflow) }
    }

    pub fn is_zero(&self) -> bool {
        self.digits.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.digits.sign() == Sign::Minus
    }

    pub fn sign(&self) -> Self {
        Self::whole(i8::from(!self.is_zero()) * if self.is_negative() { -1 } else { 1 })
    }

    pub fn magnitude(&self) -> Self {
        Self { digits: self.digits.magnitude().clone().into(), scale: self.scale }
    }

    /// How many digits it has, after its leading zeros.
    pub fn length(&self) -> i32 {
        if let Ok(short) = u128::try_from(self.digits.magnitude()) {
            return short.checked_ilog10().map_or(0, |highest| highest as i32 + 1);
        }
        // The guess is right or one too low.
        let guess = (self.digits.bits() as f64 * std::f64::consts::LOG10_2) as i32;
        guess + i32::from(self.digits.magnitude() >= power_of_ten(guess).magnitude())
    }

    /// Without trailing zeros after the point.
    pub fn trimmed(mut self) -> Self {
        for (zeros, unit) in [(16, 10_u64.pow(16)), (4, 10_000), (1, 10)] {
            while self.scale >= zeros && &self.digits % unit == BigInt::ZERO {
                self = Self { digits: self.digits / unit, scale: self.scale - zeros };
            }
        }
        self
    }

    /// Its digits at a scale that is no less than its own.
    pub fn digits_at(self, scale: i32) -> BigInt {
        shifted(self.digits, scale - self.scale)
    }

    /// With exactly `scale` decimals. A negative scale rounds to tens, hundreds and so on.
    pub fn rounded(self, scale: i32, rounding: Rounding) -> Self {
        if scale >= self.scale {
            return Self { digits: self.digits_at(scale), scale };
        }
        let unit = power_of_ten(self.scale - scale);
        let nudge = match (rounding, self.is_negative()) {
            (Rounding::HalfAwayFromZero, _) => &*unit >> 1,
            (Rounding::Down, true) | (Rounding::Up, false) => &*unit - 1,
            _ => BigInt::ZERO,
        };
        let nudged = if self.is_negative() { self.digits - nudge } else { self.digits + nudge };
        Self::new(nudged / &*unit, scale)
    }

    /// The digits of several values at the greatest of their scales, and that scale.
    pub fn aligned<const N: usize>(values: [Self; N]) -> ([BigInt; N], i32) {
        let scale = values.iter().map(|value| value.scale).max().unwrap_or(0);
        (values.map(|value| value.digits_at(scale)), scale)
    }

    pub fn plus(self, other: Self) -> Self {
        let ([own, other], scale) = Self::aligned([self, other]);
        Self { digits: own + other, scale }
    }

    pub fn minus(self, other: Self) -> Self {
        self.plus(Self { digits: -other.digits, scale: other.scale })
    }

    pub fn times(self, other: &Self) -> Self {
        let exact = Self { digits: self.digits * &other.digits, scale: self.scale + other.scale };
        let scale = exact.scale.min(MOST_DECIMALS);
        exact.rounded(scale, Rounding::HalfAwayFromZero)
    }

    pub fn over(self, divisor: &Self) -> Computed<Self> {
        if divisor.is_zero() {
            return Err(Fault::DivisionByZero);
        }
        let ((own, own_first), (other, first)) = (self.leading_group(), divisor.leading_group());
        let weight = own - other - i32::from(own_first <= first);
        let scale = Self::result_scale(GROUP * weight, &[&self, divisor]);
        let shift = scale - self.scale + divisor.scale;
        let digits = match shift {
            0.. => ratio(shifted(self.digits, shift), &divisor.digits),
            _ => ratio(self.digits, &shifted(divisor.digits.clone(), -shift)),
        };
        Ok(Self { digits, scale })
    }

    /// The quotient, cut off at the point.
    pub fn whole_quotient(self, divisor: Self) -> Computed<Self> {
        let ([dividend, divisor], _) = Self::aligned([self, divisor]);
        dividend.checked_div(&divisor).map(Self::whole).ok_or(Fault::DivisionByZero)
    }

    pub fn remainder(self, divisor: Self) -> Computed<Self> {
        if divisor.is_zero() {
            return Err(Fault::DivisionByZero);
        }
        let ([dividend, divisor], scale) = Self::aligned([self, divisor]);
        Ok(Self { digits: dividend % divisor, scale })
    }

    /// The square root with so many decimals, of a number that is not negative.
    pub fn root_at(self, scale: i32) -> Self {
        // Twice the root, cut off, tells which way the root rounds.
        let quadruple = Self { digits: self.digits << 2, ..self };
        let doubled = quadruple.rounded(2 * scale, Rounding::TowardZero).digits.sqrt();
        Self { digits: (doubled + 1) >> 1, scale }
    }

    /// The position and the value of its first digit in base 10,000.
    fn leading_group(&self) -> (i32, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let weight = (self.length() - 1 - self.scale).div_euclid(GROUP);
        let below = self.scale + GROUP * weight;
        let first = match u128::try_from(self.digits.magnitude()) {
            Ok(short) if below < 0 => short * 10_u128.pow(below.unsigned_abs()),
            Ok(short) => short / 10_u128.pow(below.unsigned_abs()),
            Err(_) => {
                let first = self.digits.magnitude() / power_of_ten(below).magnitude();
                first.try_into().unwrap_or_default()
            }
        };
        (weight, first as u32)
    }

    /// The scale of an inexact result whose first digit is about so many places before the point.
    fn result_scale(magnitude: i32, operands: &[&Self]) -> i32 {
        let given = operands.iter().map(|operand| operand.scale);
        given.fold(SIGNIFICANT_DIGITS - magnitude, i32::max).clamp(0, MOST_ROUNDED_DECIMALS)
    }
}

impl From<Decimal> for Number {
    fn from(value: Decimal) -> Self {
        Self::new(value.digits.into(), value.scale)
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut buffer = itoa::Buffer::new();
        let digits = match u128::try_from(self.digits.magnitude()) {
            Ok(short) => Cow::from(buffer.format(short)),
            Err(_) => self.digits.magnitude().to_string().into(),
        };
        let places = self.scale as usize;
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
        f.write_str(if self.is_negative() { "-" } else { "" })?;
        f.write_str(if whole.is_empty() { "0" } else { whole })?;
        f.write_str(if places > 0 { "." } else { "" })?;
        (fraction.len()..places).try_for_each(|_| f.write_str("0"))?;
        f.write_str(fraction)
    }
}

/// 1 if the exponent is negative.
fn power_of_ten(exponent: i32) -> Cow<'static, BigInt> {
    // An attempt that is unwound while it fills this would poison a `LazyLock`.
    static USUAL: OnceLock<[BigInt; 128]> = OnceLock::new();
    let all = USUAL.get_or_init(|| std::array::from_fn(|it| BigInt::from(10).pow(it as u32)));
    let exponent = exponent.max(0).unsigned_abs();
    let usual = all.get(exponent as usize).map(Cow::Borrowed);
    usual.unwrap_or_else(|| Cow::Owned(BigInt::from(10).pow(exponent)))
}

/// With so many zeros appended, if that is more than none.
fn shifted(digits: BigInt, zeros: i32) -> BigInt {
    if zeros > 0 { digits * &*power_of_ten(zeros) } else { digits }
}

/// Rounded half away from zero. The divisor is not zero.
fn ratio(dividend: BigInt, divisor: &BigInt) -> BigInt {
    let (sign, magnitude) = dividend.into_parts();
    let divided = (magnitude + (divisor.magnitude() >> 1_u8)) / divisor.magnitude();
    BigInt::from_biguint(sign * divisor.sign(), divided)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn numbers() -> impl Strategy<Value = Number> {
        "-?[0-9]{0,45}[0-9](e-?[0-9]{1,2})?".prop_map(|it| Number::parse(&it).unwrap().unwrap())
    }

    proptest! {
        #[test]
        fn a_number_is_read_back_from_its_text(number in numbers()) {
            prop_assert_eq!(Number::parse(&number.to_string()), Some(Ok(number.clone())));
            let digits = number.digits.magnitude().to_string();
            prop_assert_eq!(number.length() as usize, digits.trim_start_matches('0').len());
        }

        #[test]
        fn keys_compare_as_their_numbers_do(one in numbers(), other in numbers(), zeros in 0..5) {
            let longer = one.clone().rounded(one.scale + zeros, Rounding::Up);
            let all = [&one, &other, &longer].map(|it| Ok(Some(it.clone())));
            let keys = numeric_keys(&plain_numerics(all).unwrap()).unwrap();
            let ([one, other], _) = Number::aligned([one, other]);
            prop_assert_eq!(keys.value(0).cmp(keys.value(1)), one.cmp(&other));
            prop_assert_eq!(keys.value(0), keys.value(2));
        }
    }
}
