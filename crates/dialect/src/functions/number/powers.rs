//! Roots, powers and logarithms of a `numeric`, each rounded at the scale that PostgreSQL 15 chooses.
//!
//! A result of the usual length is computed in [`Wide`] floats, and a longer one by series of big integers.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use num_bigint::BigInt;

use super::wide::Wide;
use super::{
    Computed, Fault, GROUP, MOST_ROUNDED_DECIMALS, MOST_WHOLE_DIGITS, Number, Rounding,
    power_of_ten, ratio, shifted,
};

/// A whole power is computed exactly, unless that takes more digits than these and than its result.
const MOST_EXACT_DIGITS: f64 = 2_000.0;
/// PostgreSQL raises `e` to no greater power.
const LARGEST_EXPONENT: f64 = 6_000.0;
/// So many digits of a [`Wide`] result are right, with some to spare for its rounding.
const WIDE_DIGITS: i32 = 23;

pub fn sqrt(value: Number) -> Computed<Number> {
    if value.is_negative() {
        return Err(Fault::SquareRoot);
    }
    let magnitude = (value.leading_group().0 + 1) * GROUP / 2 - 1;
    let scale = Number::result_scale(magnitude, &[&value]);
    Ok(value.root_at(scale))
}

pub fn exp(exponent: Number) -> Computed<Number> {
    let estimate = estimate(&exponent);
    let scale = Number::result_scale(magnitude_of_power(estimate), &[&exponent]);
    raised(estimate, scale, Wide::of(&exponent), |series| series.read(&exponent))
}

pub fn ln(value: Number) -> Computed<Number> {
    let scale = Number::result_scale(magnitude_of_logarithm(&value)?, &[&value]);
    let series = Series::for_digits(scale);
    Ok(match Wide::of(&value).filter(|_| scale <= WIDE_DIGITS) {
        Some(short) => short.ln().to_number(scale),
        None => series.rounded(series.ln(&value), scale),
    })
}

pub fn log(base: Number, value: Number) -> Computed<Number> {
    let (above, below) = (magnitude_of_logarithm(&value)?, magnitude_of_logarithm(&base)?);
    if base.digits == *power_of_ten(base.scale) {
        return Err(Fault::DivisionByZero);
    }
    let scale = Number::result_scale(above - below, &[&base, &value]);
    // A small divisor magnifies the errors of both logarithms.
    let digits = scale + above.max(0) - 2 * below.min(0);
    if let Some((value, base)) = Wide::of(&value).zip(Wide::of(&base))
        && digits <= WIDE_DIGITS
    {
        return Ok((value.ln() / base.ln()).to_number(scale));
    }
    let series = Series::for_digits(digits);
    Ok(Number { digits: ratio(shifted(series.ln(&value), scale), &series.ln(&base)), scale })
}

pub fn power(base: Number, exponent: Number) -> Computed<Number> {
    let whole = Some(exponent.clone().trimmed()).filter(|it| it.scale == 0).map(|it| it.digits);
    if (base.is_zero() && exponent.is_negative()) || (base.is_negative() && whole.is_none()) {
        return Err(Fault::Power);
    }
    let short = whole.as_ref().and_then(|whole| i32::try_from(whole).ok());
    if base.is_zero() {
        let scale = Number::result_scale(0, &[&base][..usize::from(short.is_some())]);
        return Ok(Number { digits: shifted(exponent.is_zero().into(), scale), scale });
    }
    let size = base.magnitude();
    let logarithm = estimate_of_logarithm(&size);
    // PostgreSQL's estimate has eight digits, which decides the scale of a result such as 10.
    let unit = 10_f64.powi((8 - magnitude_of_logarithm(&size)?).clamp(0, 300));
    let coarse = |value: f64| (value * unit).round() / unit;
    let excess = size.clone().minus(Number::whole(1));
    let estimate = match logarithm.abs() < 1e-280 {
        // A double is too coarse for this logarithm, which is as good as the excess.
        true => estimate(&excess.clone().times(&exponent)),
        false => coarse(coarse(logarithm) * estimate(&exponent)),
    };
    let scale = match short {
        Some(_) => Number::result_scale(0, &[&base]),
        None => Number::result_scale(magnitude_of_power(estimate), &[&base, &exponent]),
    };
    if estimate * LOG10_E > MOST_WHOLE_DIGITS.into() {
        return Err(Fault::Overflow);
    }
    let least = base.clone().trimmed();
    let exact_digits = |times: i32| f64::from(least.length().max(least.scale)) * f64::from(times);
    if let Some(times) = short
        && exact_digits(times).abs() <= MOST_EXACT_DIGITS.max(4.0 * estimate)
    {
        return Ok(whole_power(least, times, scale));
    }
    // The exponent magnifies the error of the logarithm.
    let whole_digits = (exponent.length() - exponent.scale).max(0);
    let wide = Wide::of(&size).zip(Wide::of(&exponent)).filter(|_| whole_digits <= 2);
    let result = raised(estimate, scale, wide.map(|(x, y)| x.ln() * y), |series| {
        let more = if excess.is_zero() { 0 } else { Series::for_digits(whole_digits).bits };
        let logarithm = Series { bits: series.bits + more }.ln(&size);
        ratio(logarithm * &exponent.digits, &power_of_ten(exponent.scale)) >> more
    })?;
    let is_negative = base.is_negative() && whole.is_some_and(|whole| whole.bit(0));
    Ok(Number { digits: if is_negative { -result.digits } else { result.digits }, ..result })
}

fn whole_power(base: Number, exponent: i32, scale: i32) -> Number {
    let times = exponent.unsigned_abs();
    let (digits, unit) = (base.digits.pow(times), power_of_ten(base.scale * times as i32));
    let digits = match exponent {
        0.. => ratio(shifted(digits, scale), &unit),
        _ => ratio(shifted(unit.into_owned(), scale), &digits),
    };
    Number { digits, scale }
}

/// `e` to a power, which is given as an estimate, as a [`Wide`] if it can be, and for any [`Series`].
fn raised(
    estimate: f64,
    scale: i32,
    wide: Option<Wide>,
    exponent: impl FnOnce(Series) -> BigInt,
) -> Computed<Number> {
    if estimate.abs() >= LARGEST_EXPONENT {
        return if estimate < 0.0 {
            Ok(Number { scale, ..Number::default() })
        } else {
            Err(Fault::Overflow)
        };
    }
    let digits = scale + ((estimate * LOG10_E) as i32).max(0);
    let series = Series::for_digits(digits);
    Ok(match wide.filter(|_| digits <= WIDE_DIGITS && estimate.abs() < 100.0) {
        Some(short) => short.exp().to_number(scale),
        None => series.rounded(series.exp(exponent(series)), scale),
    })
}

/// PostgreSQL's estimate of where the first digit of `e` to this power is.
fn magnitude_of_power(exponent: f64) -> i32 {
    let most = f64::from(2 * MOST_ROUNDED_DECIMALS);
    (exponent * LOG10_E).clamp(-most, most) as i32
}

/// The same, for the natural logarithm.
fn magnitude_of_logarithm(value: &Number) -> Computed<i32> {
    if value.is_negative() || value.is_zero() {
        return Err(Fault::Logarithm);
    }
    Ok(match excess_if_near_one(value) {
        Some(excess) if excess.is_zero() => 0,
        Some(excess) => excess.length() - 1 - excess.scale,
        None => {
            // PostgreSQL reads two groups of digits, which decides for a logarithm such as 100.
            let places = (GROUP * (1 - value.leading_group().0)).min(value.scale);
            let read = value.clone().rounded(places, Rounding::TowardZero);
            estimate_of_logarithm(&read).abs().log10() as i32
        }
    })
}

/// From 0.9 to 1.1, `ln(x)` is about `x - 1`.
fn excess_if_near_one(value: &Number) -> Option<Number> {
    let excess = value.clone().minus(Number::whole(1));
    (excess.digits.magnitude() * 10_u8 <= *power_of_ten(value.scale).magnitude()).then_some(excess)
}

fn estimate_of_logarithm(value: &Number) -> f64 {
    let (first, exponent) = first_digits(value);
    match excess_if_near_one(value) {
        Some(excess) => estimate(&excess).ln_1p(),
        None => first.ln() + f64::from(exponent) * LN_10,
    }
}

fn estimate(value: &Number) -> f64 {
    match first_digits(value) {
        (first, exponent @ 0..) => first * 10_f64.powi(exponent),
        (first, exponent) => first / 10_f64.powi(-exponent),
    }
}

/// As many as a double holds, and the power of ten that they are short of.
fn first_digits(value: &Number) -> (f64, i32) {
    let dropped = (value.length() - 18).max(0);
    let first = i64::try_from(&value.digits / &*power_of_ten(dropped)).unwrap_or_default();
    (first as f64, dropped - value.scale)
}

/// Arithmetic on big integers that count units of `2^-bits`.
#[derive(Clone, Copy)]
struct Series {
    bits: u64,
}

impl Series {
    /// Each term and each squaring loses a little, for which there are spare bits.
    fn for_digits(digits: i32) -> Self {
        Self { bits: (f64::from(digits) * LOG2_10) as u64 + 96 }
    }

    fn one(self) -> BigInt {
        BigInt::from(1) << self.bits
    }

    fn read(self, value: &Number) -> BigInt {
        ratio(&value.digits << self.bits, &power_of_ten(value.scale))
    }

    fn rounded(self, units: BigInt, scale: i32) -> Number {
        Number { digits: ratio(shifted(units, scale), &self.one()), scale }
    }

    /// Taylor's series of an exponent that is halved until it is small, squared back as often.
    fn exp(self, exponent: BigInt) -> BigInt {
        let halvings = (exponent.bits() + 8).saturating_sub(self.bits);
        let (small, mut term, mut sum) = (exponent >> halvings, self.one(), self.one());
        for count in 1_u32.. {
            term = ((term * &small) >> self.bits) / count;
            if term == BigInt::ZERO {
                break;
            }
            sum += &term;
        }
        (0..halvings).fold(sum, |power, _| (&power * &power) >> self.bits)
    }

    /// `ln(x) = k ln(2) + ln(x / 2^k)`, where the quotient is between a half and two.
    fn ln(self, value: &Number) -> BigInt {
        let unit = power_of_ten(value.scale);
        let twos = value.digits.bits() as i64 - unit.bits() as i64;
        let rest = self.ln_of_ratio(&value.digits << (-twos).max(0), &*unit << twos.max(0));
        rest + self.ln_of_ratio(2.into(), 1.into()) * twos
    }

    /// `ln(a / b) = 2 (z + z³/3 + z⁵/5 + …)`, where `z = (a - b) / (a + b)`.
    fn ln_of_ratio(self, above: BigInt, below: BigInt) -> BigInt {
        let (sign, mut power) = (((&above - &below) << self.bits) / (above + below)).into_parts();
        let (square, mut sum) = ((&power * &power) >> self.bits, power.clone());
        for odd in (3_u32..).step_by(2) {
            power = (power * &square) >> self.bits;
            if power.bits() == 0 {
                break;
            }
            sum += &power / odd;
        }
        BigInt::from_biguint(sign, sum << 1_u8)
    }
}
