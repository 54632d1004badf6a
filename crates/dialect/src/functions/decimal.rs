//! One value of a `numeric` with a stated scale, in 128 bits.
//!
//! What cannot be had at a scale that the types tell is computed as a [`Number`](super::Number).

use datafusion::common::{DataFusionError, ScalarValue};
use pivotwell_protocol::{Error, SqlState};

use crate::error::{division_by_zero, out_of_range, raise};

pub const MOST_DIGITS: i32 = 38;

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
    DivisionByZero,
    Logarithm,
    SquareRoot,
    Power,
    Buckets,
    /// NaN or an infinity, where only a finite number will do.
    Special,
}

pub type Computed<T = Decimal> = Result<T, Fault>;

impl From<Fault> for DataFusionError {
    fn from(fault: Fault) -> Self {
        raise(match fault {
            Fault::Overflow => out_of_range("numeric value"),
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
            Fault::Special => Error::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "only a numeric of no stated scale, or a float, can be NaN or infinite",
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

    pub fn of_scalar(value: &ScalarValue) -> Option<Self> {
        match *value {
            ScalarValue::Decimal128(Some(digits), _, scale) => {
                Some(Self { digits, scale: scale.into() })
            }
            ScalarValue::Int16(Some(whole)) => Some(Self::whole(whole)),
            ScalarValue::Int32(Some(whole)) => Some(Self::whole(whole)),
            ScalarValue::Int64(Some(whole)) => Some(Self::whole(whole)),
            _ => None,
        }
    }

    /// As a constant of the narrowest type, if any type holds it.
    pub fn to_scalar(self) -> Option<ScalarValue> {
        let scale = self.scale.max(0);
        let digits = self.digits_at(scale).ok().filter(|_| scale <= MOST_DIGITS)?;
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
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
