//! NaN and the two infinities, which only a plain `numeric` can be.
//!
//! A result that has such an operand is the one that doubles give, and depends on little of the other
//! operands. So those are replaced by [doubles that are like them](Extended::likeness).

use std::fmt;

use super::{Computed, Fault, Number, power_of_ten};

#[derive(Clone, Debug)]
pub enum Extended {
    Finite(Number),
    /// NaN or an infinity.
    Special(f64),
}

/// A function of operands of which at least one is special.
pub type OfSpecials = fn(&[Extended]) -> Computed<Extended>;

impl Extended {
    /// Reads one in any spelling that PostgreSQL takes.
    pub fn special(text: &str) -> Option<f64> {
        let is_word = text.ends_with(|last: char| last.is_ascii_alphabetic());
        let value: f64 = is_word.then(|| text.parse().ok())??;
        (!value.is_nan() || text.len() == "NaN".len()).then_some(value)
    }

    /// A double with the same sign, on the same side of 1, and as whole and as even.
    pub fn likeness(&self) -> f64 {
        let number = match self {
            Self::Special(value) => return *value,
            Self::Finite(number) => number.clone().trimmed(),
        };
        let size = number.digits.magnitude();
        let like = match number.scale {
            0 if size.bits() <= 1 => size.bits() as f64,
            0 => 2.0 + f64::from(size.bit(0)),
            _ => 0.5 + f64::from(size > power_of_ten(number.scale).magnitude()),
        };
        if number.is_negative() { -like } else { like }
    }
}

/// A finite result of a special operand is 0, 1 or -1.
impl From<f64> for Extended {
    fn from(value: f64) -> Self {
        if value.is_finite() { Number::whole(value as i8).into() } else { Self::Special(value) }
    }
}

impl From<Number> for Extended {
    fn from(number: Number) -> Self {
        Self::Finite(number)
    }
}

impl fmt::Display for Extended {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Finite(number) => number.fmt(f),
            Self::Special(value) if value.is_nan() => f.write_str("NaN"),
            Self::Special(value) => {
                f.write_str(if *value < 0.0 { "-Infinity" } else { "Infinity" })
            }
        }
    }
}

fn both(operands: &[Extended]) -> [f64; 2] {
    [operands[0].likeness(), operands[1].likeness()]
}

fn unless(is_wrong: bool, fault: Fault, result: f64) -> Computed<Extended> {
    if is_wrong { Err(fault) } else { Ok(result.into()) }
}

pub const SAME: OfSpecials = |it| Ok(it[0].clone());
pub const NAN: OfSpecials = |_| Ok(f64::NAN.into());
pub const REFUSED: OfSpecials = |_| Err(Fault::Special);
pub const SUM: OfSpecials = |it| Ok((it[0].likeness() + it[1].likeness()).into());
pub const DIFFERENCE: OfSpecials = |it| Ok((it[0].likeness() - it[1].likeness()).into());
pub const PRODUCT: OfSpecials = |it| Ok((it[0].likeness() * it[1].likeness()).into());
pub const MAGNITUDE: OfSpecials = |it| Ok(it[0].likeness().abs().into());
pub const SIGN: OfSpecials = |it| Ok(it[0].likeness().signum().into());
pub const EXP: OfSpecials = |it| Ok(it[0].likeness().exp().into());

pub const QUOTIENT: OfSpecials = |it| {
    let [dividend, divisor] = both(it);
    unless(divisor == 0.0 && !dividend.is_nan(), Fault::DivisionByZero, dividend / divisor)
};

pub const REMAINDER: OfSpecials = |it| match both(it) {
    [dividend, divisor] if dividend.is_finite() && divisor.is_infinite() => Ok(it[0].clone()),
    _ => QUOTIENT(it).and(NAN(it)),
};

pub const ROOT: OfSpecials =
    |it| unless(it[0].likeness() < 0.0, Fault::SquareRoot, it[0].likeness());

/// To the base that comes first, if there is one.
pub const LOGARITHM: OfSpecials = |it| {
    let [base, value] = if it.len() == 2 { both(it) } else { [2.0, it[0].likeness()] };
    let is_known = !base.is_nan() && !value.is_nan();
    // PostgreSQL takes no notice of a base below 1.
    unless(is_known && base.min(value) <= 0.0, Fault::Logarithm, value.ln() / base.ln().abs())
};

pub const POWER: OfSpecials = |it| {
    let [base, exponent] = both(it);
    let is_fraction = exponent.is_finite() && exponent.fract() != 0.0;
    unless(
        base == 0.0 && exponent < 0.0 || base < 0.0 && is_fraction,
        Fault::Power,
        base.powf(exponent),
    )
};
