//! Roots, powers and logarithms of a `numeric`, each rounded at the scale that PostgreSQL 15
//! chooses for it, or at `most` decimals if that is fewer.

use std::f64::consts::LOG10_E;

use num_bigint::BigInt;

use super::wide::Wide;
use super::{Computed, Decimal, Fault, GROUP, POWERS_OF_TEN};

/// A whole power is computed exactly, unless that takes more digits than these.
const MOST_EXACT_DIGITS: u128 = 2_000;
/// `e` to this power is beyond every `numeric`, and to its negative rounds to zero.
const LARGEST_EXPONENT: f64 = 100.0;

pub fn sqrt(value: Decimal, most: i32) -> Computed {
    if value.digits < 0 {
        return Err(Fault::SquareRoot);
    }
    let magnitude = (value.leading_group().0 + 1) * GROUP / 2 - 1;
    let scale = Decimal::result_scale(magnitude, &[value]).min(most);
    // Twice the root, cut off, tells which way the root rounds.
    let shift = (2 * scale - value.scale).max(0).unsigned_abs();
    let factor = POWERS_OF_TEN.get(shift as usize).and_then(|power| power.checked_mul(4));
    let doubled = match factor.and_then(|factor| factor.checked_mul(value.digits as u128)) {
        Some(square) => square.isqrt(),
        None => {
            let square: BigInt = BigInt::from(value.digits) * 4 * BigInt::from(10).pow(shift);
            square.sqrt().try_into().map_err(|_| Fault::Overflow)?
        }
    };
    Ok(Decimal { digits: doubled.div_ceil(2) as i128, scale })
}

pub fn exp(exponent: Decimal, most: i32) -> Computed {
    raised(exponent.into(), &[exponent], most)
}

fn raised(exponent: Wide, operands: &[Decimal], most: i32) -> Computed {
    let magnitude = (exponent.0 * LOG10_E).clamp(-1e3, 1e3) as i32;
    exp_at(exponent, Decimal::result_scale(magnitude, operands).min(most))
}

fn exp_at(exponent: Wide, scale: i32) -> Computed {
    match exponent.0 {
        tiny if tiny < -LARGEST_EXPONENT => Ok(Decimal { digits: 0, scale }),
        LARGEST_EXPONENT.. => Err(Fault::Overflow),
        _ => exponent.exp().to_decimal(scale),
    }
}

pub fn ln(value: Decimal, most: i32) -> Computed {
    let (logarithm, magnitude) = natural_logarithm(value)?;
    logarithm.to_decimal(Decimal::result_scale(magnitude, &[value]).min(most))
}

pub fn log(base: Decimal, value: Decimal, most: i32) -> Computed {
    let ((above, first), (below, second)) = (natural_logarithm(value)?, natural_logarithm(base)?);
    if below.0 == 0.0 {
        return Err(Fault::DivisionByZero);
    }
    (above / below).to_decimal(Decimal::result_scale(first - second, &[base, value]).min(most))
}

/// With PostgreSQL's estimate of where its first digit is. Near 1, `ln(x)` is about `x - 1`.
fn natural_logarithm(value: Decimal) -> Computed<(Wide, i32)> {
    if value.digits <= 0 {
        return Err(Fault::Logarithm);
    }
    let logarithm = Wide::from(value).ln();
    let one = POWERS_OF_TEN[value.scale as usize] as i128;
    let excess = Decimal { digits: value.digits - one, ..value };
    Ok(match excess.digits.abs() {
        0 => (0.0.into(), 0),
        near if near <= one / 10 => (logarithm, excess.length() - 1 - excess.scale),
        _ => (logarithm, logarithm.0.abs().log10() as i32),
    })
}

pub fn power(base: Decimal, exponent: Decimal, most: i32) -> Computed {
    let whole = Some(exponent.trimmed()).filter(|it| it.scale == 0).map(|it| it.digits);
    if (base.digits == 0 && exponent.digits < 0) || (base.digits < 0 && whole.is_none()) {
        return Err(Fault::Power);
    }
    let scale = Decimal::result_scale(0, &[base]).min(most);
    let length = base.trimmed().length().max(base.trimmed().scale).max(1) as u128;
    if let Some(whole) = whole.filter(|whole| whole.unsigned_abs() <= MOST_EXACT_DIGITS / length) {
        return whole_power(base.trimmed(), whole as i32, scale);
    }
    if base.digits == 0 {
        return Ok(Decimal { digits: 0, scale });
    }
    let magnitude = Decimal { digits: base.digits.abs(), ..base };
    let logarithm = natural_logarithm(magnitude)?.0 * exponent.into();
    let result = match whole.map(i32::try_from) {
        Some(Ok(_)) => exp_at(logarithm, scale)?,
        _ => raised(logarithm, &[base, exponent], most)?,
    };
    let is_negative = base.digits < 0 && whole.is_some_and(|whole| whole % 2 != 0);
    Ok(Decimal { digits: if is_negative { -result.digits } else { result.digits }, ..result })
}

fn whole_power(base: Decimal, exponent: i32, scale: i32) -> Computed {
    let times = exponent.unsigned_abs();
    if let Some(digits) = base.digits.checked_pow(times).filter(|_| exponent >= 0) {
        let exact = Decimal { digits, scale: base.scale * exponent };
        // Trailing zeros are given up for room.
        return Ok(exact.digits_at(scale).map_or(exact, |digits| Decimal { digits, scale }));
    }
    let ten = BigInt::from(10);
    let mut ratio = [BigInt::from(base.digits).pow(times), ten.pow(base.scale as u32 * times)];
    if exponent < 0 {
        ratio.reverse();
    }
    let [above, below] = ratio;
    let doubled: BigInt = above * 2 * ten.pow(scale.unsigned_abs()) / below;
    let doubled = i128::try_from(doubled).map_err(|_| Fault::Overflow)?;
    Ok(Decimal { digits: doubled / 2 + doubled % 2, scale })
}
