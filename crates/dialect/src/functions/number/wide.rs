//! Floats of about 31 digits, each the sum of two doubles (Dekker, 1971).
//!
//! A `numeric` logarithm or power has 16 to 20 digits, which is just more than a double gets right.

use std::ops::{Add, Div, Mul, Neg};

use super::{MOST_DIGITS, Number};

/// The second is what the first was rounded by.
#[derive(Clone, Copy, Debug)]
pub struct Wide(pub f64, f64);

const LN_2: Wide = Wide(std::f64::consts::LN_2, 2.319_046_813_846_299_6e-17);

impl Wide {
    fn sum(a: f64, b: f64) -> Self {
        let sum = a + b;
        let taken = sum - a;
        Self(sum, (a - (sum - taken)) + (b - taken))
    }

    fn of_digits(digits: i128) -> Self {
        let high = digits as f64;
        Self(high, (digits - high as i128) as f64)
    }

    fn power_of_ten(exponent: i32) -> Self {
        Self::of_digits(10_i128.pow(exponent.unsigned_abs()))
    }

    /// If it has no more than 38 digits, and no more decimals.
    pub fn of(value: &Number) -> Option<Self> {
        let short = value.to_decimal().filter(|short| short.scale <= MOST_DIGITS)?;
        Some(Self::of_digits(short.digits) / Self::power_of_ten(short.scale))
    }

    /// Rounded to a scale at which it has no more than 38 digits.
    pub fn to_number(self, scale: i32) -> Number {
        let scaled = self * Self::power_of_ten(scale);
        let high = scaled.0.trunc();
        let digits = high as i128 + (scaled.0 - high + scaled.1).round() as i128;
        Number { digits: digits.into(), scale }
    }

    /// `e^x = 2^k * e^r`. A short series gives `e^(r/256) - 1`, which is then squared back.
    pub fn exp(self) -> Self {
        const HALVINGS: i32 = 8;
        const TERMS: u8 = 10;
        let twos = (self.0 / LN_2.0).round();
        let rest = (self + -(LN_2 * twos.into())) * 0.5_f64.powi(HALVINGS).into();
        // The terms after the fifth are so small that a double holds all that matters of them.
        let tail =
            (6..=TERMS).rev().fold(0.0, |tail, term| (tail + 1.0) * rest.0 / f64::from(term));
        let mut excess = Self::from(tail);
        for coefficient in [1.0, 5.0, 20.0, 60.0, 120.0] {
            excess = (excess + coefficient.into()) * rest;
        }
        excess = excess / 120.0.into();
        for _ in 0..HALVINGS {
            excess = excess * (excess + 2.0.into());
        }
        (excess + 1.0.into()) * twos.exp2().into()
    }

    /// A double's logarithm, corrected by that of what is left over, which is nearly 1.
    pub fn ln(self) -> Self {
        let guess = Self::from(self.0.ln());
        let excess = self * (-guess).exp() + (-1.0).into();
        guess + excess + (-excess.0 * excess.0 / 2.0).into()
    }
}

impl From<f64> for Wide {
    fn from(value: f64) -> Self {
        Self(value, 0.0)
    }
}

impl Neg for Wide {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0, -self.1)
    }
}

impl Add for Wide {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (high, low) = (Self::sum(self.0, other.0), Self::sum(self.1, other.1));
        let most = Self::sum(high.0, high.1 + low.0);
        Self::sum(most.0, most.1 + low.1)
    }
}

impl Mul for Wide {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let product = self.0 * other.0;
        let rounding = self.0.mul_add(other.0, -product);
        Self::sum(product, rounding + (self.0 * other.1 + self.1 * other.0))
    }
}

impl Div for Wide {
    type Output = Self;

    fn div(self, other: Self) -> Self {
        let first = self.0 / other.0;
        let rest = self + -(other * first.into());
        Self::sum(first, rest.0 / other.0)
    }
}
