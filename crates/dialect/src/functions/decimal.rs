//! One `numeric` value, and PostgreSQL's arithmetic on it.
//!
//! PostgreSQL gives each inexact result a scale of its own, for at least 16 significant digits.
//! An Arrow column has one scale. So a result is rounded where PostgreSQL rounds it, and is then
//! stored in an [`UNCONSTRAINED`] column, which holds it exactly unless it is tiny.

mod powers;
mod wide;

use datafusion::arrow::datatypes::{DataType, i256};
use datafusion::common::{DataFusionError, ScalarValue};
use pivotwell_protocol::{Error, SqlState};

pub use self::powers::{exp, ln, log, power, sqrt};
use crate::error::{division_by_zero, out_of_range, raise};

pub const MOST_DIGITS: i32 = 38;
/// The decimals that PostgreSQL gives a quotient between 0.0001 and 1.
pub const QUOTIENT_SCALE: i8 = 20;
/// A `numeric` whose values each have their own scale. Its trailing zeros are not printed.
pub const UNCONSTRAINED: DataType = DataType::Decimal128(MOST_DIGITS as u8, QUOTIENT_SCALE);
const SIGNIFICANT_DIGITS: i32 = 16;
/// A tiny value that has no room for this many is an error.
const FEWEST_DIGITS: i32 = 8;
/// The least number that has so many.
const LEAST_CUT: u128 = POWERS_OF_TEN[FEWEST_DIGITS as usize - 1];
/// PostgreSQL's digits are in base 10,000, and its choice of a scale shows it.
const GROUP: i32 = 4;

const POWERS_OF_TEN: [u128; MOST_DIGITS as usize + 1] = {
    let mut powers = [1_u128; MOST_DIGITS as usize + 1];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};
const LARGEST: u128 = POWERS_OF_TEN[MOST_DIGITS as usize] - 1;

/// Why arithmetic has no result. It is small, since every row returns a place for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Overflow,
    Underflow,
    DivisionByZero,
    Logarithm,
    SquareRoot,
    Power,
    Buckets,
}

pub type Computed<T = Decimal> = Result<T, Fault>;

impl From<Fault> for DataFusionError {
    fn from(fault: Fault) -> Self {
        raise(match fault {
            Fault::Overflow => out_of_range("numeric value").with_hint(
                "A numeric has 38 digits, and 20 of a quotient's are decimals. \
                 Cast to double precision, or to a numeric with a stated scale.",
            ),
            Fault::Underflow => out_of_range("numeric value").with_hint(
                "This quotient is too small for the 20 decimals that there is room for. \
                 Cast an operand to double precision.",
            ),
            Fault::DivisionByZero => division_by_zero(),
            Fault::Logarithm => Error::new(
                SqlState::INVALID_LOGARITHM,
                "cannot take logarithm of zero or a negative number",
            ),
            Fault::SquareRoot => {
                Error::new(SqlState::INVALID_POWER, "cannot take square root of a negative number")
            }
            Fault::Power => Error::new(
                SqlState::INVALID_POWER,
                "zero has no negative power, and a negative number no fractional one",
            ),
            Fault::Buckets => Error::new(
                SqlState::INVALID_WIDTH_BUCKET,
                "width_bucket needs a positive count, and two finite bounds that differ",
            ),
        })
    }
}

/// `digits / 10^scale`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal {
    pub digits: i128,
    pub scale: i32,
}

/// What becomes of digits that do not fit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Down,
    Up,
}

impl Decimal {
    pub fn whole(digits: impl Into<i128>) -> Self {
        Self { digits: digits.into(), scale: 0 }
    }

    /// A value of a column, with the scale that it would have in PostgreSQL. That of an
    /// unconstrained one is lost, so it gets that of a quotient of its size, or more if it needs to.
    #[inline]
    pub fn stored(digits: i128, data_type: &DataType) -> Self {
        let &DataType::Decimal128(precision, scale) = data_type else { return Self::whole(digits) };
        let value = Self { digits, scale: scale.into() };
        if (i32::from(precision), scale) != (MOST_DIGITS, QUOTIENT_SCALE) {
            return value;
        }
        let least = Self::result_scale(GROUP * value.leading_group().0, &[]);
        let mut scales = (least..value.scale).step_by(GROUP as usize);
        let kept = |scale| {
            let (kept, rest) =
                divide(digits.unsigned_abs(), POWERS_OF_TEN[(value.scale - scale) as usize]);
            (rest == 0).then_some(Self { digits: signed(kept, digits < 0), scale })
        };
        scales.find_map(kept).unwrap_or(value)
    }

    pub fn of_scalar(value: &ScalarValue) -> Option<Self> {
        match *value {
            ScalarValue::Decimal128(Some(digits), ..) => {
                Some(Self::stored(digits, &value.data_type()))
            }
            ScalarValue::Int16(Some(whole)) => Some(Self::whole(whole)),
            ScalarValue::Int32(Some(whole)) => Some(Self::whole(whole)),
            ScalarValue::Int64(Some(whole)) => Some(Self::whole(whole)),
            _ => None,
        }
    }

    /// As a constant of the narrowest type, if any type holds it.
    pub fn to_scalar(self) -> Option<ScalarValue> {
        let fitting = if self.scale > MOST_DIGITS { self.trimmed() } else { self };
        let scale = fitting.scale.max(0);
        let digits = fitting.digits_at(scale).ok().filter(|_| scale <= MOST_DIGITS)?;
        let precision = Self::whole(digits).length().max(scale).max(1);
        Some(ScalarValue::Decimal128(Some(digits), precision as u8, scale as i8))
    }

    /// Reads `-1.50` or `1e-3`. Digits past the 38th are dropped, which `is_exact` tells.
    pub fn parse(text: &str) -> Option<Parsed> {
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i16>().ok()?.into()),
            None => (text, 0),
        };
        let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut value = Self { digits: 0, scale: i32::try_from(fraction.len()).ok()? - exponent };
        let mut is_exact = true;
        for character in whole.chars().chain(fraction.chars()) {
            let digit = character.to_digit(10)?;
            if value.digits.unsigned_abs() <= LARGEST / 10 {
                value.digits = 10 * value.digits + i128::from(digit);
            } else {
                (value.scale, is_exact) = (value.scale - 1, is_exact && digit == 0);
            }
        }
        value.digits *= if mantissa.starts_with('-') { -1 } else { 1 };
        (whole.len() + fraction.len() > 0).then_some(Parsed { value, is_exact })
    }

    /// How many digits it has, after its leading zeros.
    #[inline]
    pub fn length(self) -> i32 {
        // 1233 / 4096 is just below the logarithm of 2, so the guess is right or one too low.
        let magnitude = self.digits.unsigned_abs();
        let guess = ((u128::BITS - magnitude.leading_zeros()) * 1233) >> 12;
        guess as i32 + i32::from(magnitude >= POWERS_OF_TEN[guess as usize])
    }

    /// Without trailing zeros after the point.
    pub fn trimmed(mut self) -> Self {
        while self.scale > 0 && self.digits % 10 == 0 {
            self = Self { digits: self.digits / 10, scale: self.scale - 1 };
        }
        self
    }

    /// Whether a column of this scale holds it exactly, or keeps enough of its first digits.
    pub fn survives(self, scale: i32) -> bool {
        self.length() - self.scale + scale >= FEWEST_DIGITS || self.trimmed().scale <= scale
    }

    /// With no more than `scale` decimals. A negative scale rounds to tens, hundreds and so on.
    #[inline]
    pub fn rounded(self, scale: i32, rounding: Rounding) -> Self {
        if scale >= self.scale {
            return self;
        }
        let magnitude = self.digits.unsigned_abs();
        let unit = POWERS_OF_TEN.get((self.scale - scale) as usize).copied().unwrap_or(u128::MAX);
        let (kept, rest) = divide(magnitude, unit);
        let grows = match rounding {
            Rounding::HalfAwayFromZero => rest >= unit / 2,
            Rounding::TowardZero => false,
            Rounding::Down => rest > 0 && self.digits < 0,
            Rounding::Up => rest > 0 && self.digits > 0,
        };
        Self { digits: signed(kept + u128::from(grows), self.digits < 0), scale }
    }

    /// Its digits in a column of this scale.
    #[inline]
    pub fn digits_at(self, scale: i32) -> Computed<i128> {
        let value = self.rounded(scale, Rounding::HalfAwayFromZero);
        match shifted(value.digits.unsigned_abs(), scale - value.scale) {
            Some(magnitude) => Ok(signed(magnitude, value.digits < 0)),
            None if value.digits == 0 => Ok(0),
            None => Err(Fault::Overflow),
        }
    }

    /// The nearest float. One division of two exact floats is correctly rounded, and so is parsing.
    #[inline]
    pub fn to_f64(self) -> f64 {
        const EXACT_POWERS: [f64; 23] = [
            1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15,
            1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
        ];
        const LARGEST_POWER_OF_FIVE: i32 = 27;
        match (self.scale, self.digits.unsigned_abs() >> f64::MANTISSA_DIGITS) {
            (scale @ 0..=22, 0) => self.digits as i64 as f64 / EXACT_POWERS[scale as usize],
            (scale @ 0..=LARGEST_POWER_OF_FIVE, _) => {
                let fives = (POWERS_OF_TEN[scale as usize] >> scale) as u64;
                crate::aggregates::small_ratio(self.digits, -scale, fives)
            }
            _ => self.scientific().parse().unwrap_or(f64::NAN),
        }
    }

    /// Not by way of a double, which would round twice.
    pub fn to_f32(self) -> f32 {
        match (self.scale, self.digits.unsigned_abs() >> f32::MANTISSA_DIGITS) {
            (scale @ 0..=10, 0) => self.digits as f32 / POWERS_OF_TEN[scale as usize] as f32,
            _ => self.scientific().parse().unwrap_or(f32::NAN),
        }
    }

    fn scientific(self) -> String {
        format!("{}e{}", self.digits, -self.scale)
    }

    /// The position and the value of its first digit in base 10,000.
    #[inline]
    fn leading_group(self) -> (i32, u128) {
        if self.digits == 0 {
            return (0, 0);
        }
        let weight = (self.length() - 1 - self.scale).div_euclid(GROUP);
        let (magnitude, below) = (self.digits.unsigned_abs(), self.scale + GROUP * weight);
        let power = POWERS_OF_TEN[below.unsigned_abs() as usize];
        (weight, if below < 0 { magnitude * power } else { divide(magnitude, power).0 })
    }

    /// The scale of an inexact result whose first digit is about so many places before the point.
    #[inline]
    fn result_scale(magnitude: i32, operands: &[Self]) -> i32 {
        let given = operands.iter().map(|operand| operand.scale);
        given.fold((SIGNIFICANT_DIGITS - magnitude).max(0), i32::max)
    }

    /// The decimals that PostgreSQL gives this quotient.
    #[inline]
    pub fn quotient_scale(self, divisor: Self) -> i32 {
        let ((own, own_first), (other, first)) = (self.leading_group(), divisor.leading_group());
        let weight = own - other - i32::from(own_first <= first);
        Self::result_scale(GROUP * weight, &[self, divisor])
    }

    /// The quotient, with no more than `most` decimals.
    #[inline]
    pub fn over(self, divisor: Self, most: i32) -> Computed {
        let wanted = self.quotient_scale(divisor);
        let at = |scale: i32| {
            let shift = scale - self.scale + divisor.scale;
            Ok(Self { digits: scaled_quotient(self.digits, shift, divisor.digits)?, scale })
        };
        let quotient = at(wanted.min(most))?;
        if wanted > most && quotient.digits.unsigned_abs() < LEAST_CUT {
            at(wanted)?.quotient_digits_at(most)?;
        }
        Ok(quotient)
    }

    /// As [`Self::digits_at`], but it must keep all of its digits or at least eight.
    pub fn quotient_digits_at(self, scale: i32) -> Computed<i128> {
        let digits = self.digits_at(scale)?;
        let is_cut = self.digits != 0 && self.trimmed().scale > scale;
        if is_cut && digits.unsigned_abs() < LEAST_CUT { Err(Fault::Underflow) } else { Ok(digits) }
    }

    /// The same, as a column of this scale holds it. The scale is no less than either operand's.
    #[inline(always)]
    pub fn over_at(self, divisor: Self, scale: i32) -> Computed {
        let short = |value: Self| u64::try_from(value.digits.unsigned_abs()).ok();
        let magnitudes = short(self).zip(short(divisor));
        match magnitudes
            .and_then(|it| short_quotient(it.into(), [self.scale, divisor.scale], scale))
            .filter(|magnitude| *magnitude >= LEAST_CUT || self.digits == 0)
        {
            Some(magnitude) => Ok(Self {
                digits: signed(magnitude, (self.digits < 0) != (divisor.digits < 0)),
                scale,
            }),
            None => self.over(divisor, scale),
        }
    }

    /// The product, with no more than `most` decimals.
    pub fn times(self, other: Self, most: i32) -> Computed {
        let product = i256::from_i128(self.digits).wrapping_mul(i256::from_i128(other.digits));
        let scale = (self.scale + other.scale).min(most);
        let digits = wide_quotient(product, power_of_ten(self.scale + other.scale - scale)?)?;
        Ok(Self { digits, scale })
    }

    /// The digits of several values at one scale.
    pub fn aligned<const N: usize>(values: [Self; N]) -> Computed<[i256; N]> {
        let scale = values.iter().map(|value| value.scale).max().unwrap_or(0);
        let mut aligned = [i256::ZERO; N];
        for (digits, value) in aligned.iter_mut().zip(values) {
            let scaled = power_of_ten(scale - value.scale)?.checked_mul(value.digits.into());
            *digits = scaled.ok_or(Fault::Overflow)?;
        }
        Ok(aligned)
    }
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let places = self.scale.max(0) as usize;
        let digits = format!("{:0>1$}", self.digits.unsigned_abs(), places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        let sign = if self.digits < 0 { "-" } else { "" };
        write!(f, "{sign}{whole}{}{fraction}", if places > 0 { "." } else { "" })
    }
}

pub struct Parsed {
    pub value: Decimal,
    pub is_exact: bool,
}

/// [`Decimal::over`] and then [`Decimal::digits_at`] in half the time, for two magnitudes of 64 bits
/// that are not zero. `None` leaves the case to those.
#[inline(always)]
fn short_quotient([dividend, divisor]: [u64; 2], scales: [i32; 2], most: i32) -> Option<u128> {
    let power = |exponent: i32| POWERS_OF_TEN[exponent.max(0) as usize];
    // The digits below the first group, or if negative the zeros that fill it.
    let below = |digits: u64, scale: i32| {
        let highest = digits.checked_ilog10()? as i32;
        Some(highest - (highest - scale).rem_euclid(GROUP))
    };
    let (own, other) = (below(dividend, scales[0])?, below(divisor, scales[1])?);
    let first = match other {
        ..=0 => divisor * power(-other) as u64,
        _ => divisor / power(other) as u64,
    };
    let is_less = u128::from(dividend * power(-own) as u64)
        < u128::from(first + 1) * u128::from(power(own) as u64);
    let magnitude = (own - scales[0]) - (other - scales[1]) - GROUP * i32::from(is_less);
    let scale = (SIGNIFICANT_DIGITS - magnitude).max(scales[0]).max(scales[1]).min(most);
    let scaled = shifted(dividend.into(), scale - scales[0] + scales[1])?;
    shifted((scaled + u128::from(divisor / 2)) / u128::from(divisor), most - scale)
}

#[inline]
fn signed(magnitude: u128, is_negative: bool) -> i128 {
    if is_negative { -(magnitude as i128) } else { magnitude as i128 }
}

/// With so many zeros appended, if it then has no more than 38 digits.
#[inline]
fn shifted(magnitude: u128, zeros: i32) -> Option<u128> {
    let power = POWERS_OF_TEN.get(usize::try_from(zeros).ok()?)?;
    (magnitude < POWERS_OF_TEN[(MOST_DIGITS - zeros) as usize]).then(|| magnitude * power)
}

/// A processor divides 64 bits itself, and most values have no more.
#[inline]
fn divide(dividend: u128, divisor: u128) -> (u128, u128) {
    match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => ((dividend / divisor).into(), (dividend % divisor).into()),
        _ => (dividend / divisor, dividend % divisor),
    }
}

/// `dividend * 10^shift / divisor`, rounded half away from zero.
#[inline]
pub fn scaled_quotient(dividend: i128, shift: i32, divisor: i128) -> Computed<i128> {
    if divisor == 0 {
        return Err(Fault::DivisionByZero);
    }
    match shifted(dividend.unsigned_abs(), shift) {
        Some(scaled) => {
            let magnitude = (scaled + divisor.unsigned_abs() / 2) / divisor.unsigned_abs();
            Ok(signed(magnitude, (dividend < 0) != (divisor < 0)))
        }
        None => {
            let scaled = |digits: i128, by| power_of_ten(by).ok()?.checked_mul(digits.into());
            let both = scaled(dividend, shift).zip(scaled(divisor, -shift));
            both.map_or(Err(Fault::Overflow), |(above, below)| wide_quotient(above, below))
        }
    }
}

/// 1 if the exponent is negative.
fn power_of_ten(exponent: i32) -> Computed<i256> {
    match POWERS_OF_TEN.get(exponent.max(0) as usize) {
        Some(&power) => Ok(i256::from_i128(power as i128)),
        None => i256::from_i128(10).checked_pow(exponent.unsigned_abs()).ok_or(Fault::Overflow),
    }
}

fn wide_quotient(dividend: i256, divisor: i256) -> Computed<i128> {
    let half: i256 = divisor.wrapping_abs() >> 1_u8;
    let nudged = dividend.checked_add(if dividend.is_negative() { -half } else { half });
    let quotient = nudged.and_then(|value| value.checked_div(divisor)?.to_i128());
    quotient.filter(|value| value.unsigned_abs() <= LARGEST).ok_or(Fault::Overflow)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_short_quotient_is_the_same_as_any(
            digits in any::<[i64; 2]>(), dropped in [0..64_u32, 0..64], scales in [0..=20, 0..=20],
        ) {
            let [a, b] = [0_usize, 1]
                .map(|at| Decimal { digits: i128::from(digits[at]) >> dropped[at], scale: scales[at] });
            let stored = |quotient: Computed| quotient?.digits_at(20);
            prop_assert_eq!(stored(a.over_at(b, 20)), stored(a.over(b, 20)));
        }

        #[test]
        fn a_decimal_becomes_the_float_that_its_text_does(
            digits in -(LARGEST as i128)..=LARGEST as i128, dropped in 0..127, scale in 0..=38,
        ) {
            let value = Decimal { digits: digits >> dropped, scale };
            prop_assert_eq!(Ok(value.to_f64()), value.to_string().parse());
            let highest = value.digits.unsigned_abs().checked_ilog10();
            prop_assert_eq!(value.length(), highest.map_or(0, |it| it as i32 + 1));
            prop_assert_eq!(Ok(value.to_f32()), value.to_string().parse());
            prop_assert_eq!(Decimal::parse(&value.to_string()).map(|it| it.value), Some(value));
        }
    }
}
