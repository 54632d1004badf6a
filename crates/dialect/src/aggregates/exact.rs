//! A sum of binary fractions with no rounding at all, and the one rounding at its end.
//!
//! The values of a column seldom span more than 128 bits, so a sum is one integer and an exponent,
//! and adding is a shift and an add. What does not fit goes to digits on the heap, which cover only
//! the range that was touched. How a value is split between the two depends on the order of the
//! terms. The value does not.

use datafusion::common::{Result, internal_datafusion_err};
use num_bigint::{BigInt, Sign};

const DIGIT_BITS: i32 = 64;

/// `mantissa * 2^exponent`.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    pub mantissa: i128,
    pub exponent: i32,
}

impl Term {
    /// `None` for infinities and NaN.
    #[inline]
    pub fn of(value: f64) -> Option<Self> {
        let bits = value.to_bits();
        let (biased, fraction) = ((bits >> 52 & 0x7ff) as i32, (bits & ((1 << 52) - 1)) as i64);
        let magnitude = fraction | i64::from(biased != 0) << 52;
        let mantissa = if value.is_sign_negative() { -magnitude } else { magnitude };
        (biased != 0x7ff)
            .then_some(Self { mantissa: mantissa.into(), exponent: biased.max(1) - 1075 })
    }

    /// Exact for two floats.
    pub fn times(self, other: Self) -> Self {
        Self { mantissa: self.mantissa * other.mantissa, exponent: self.exponent + other.exponent }
    }

    /// Gives `add` terms that sum to the square of an integer of any size.
    #[inline]
    pub fn square(whole: i128, mut add: impl FnMut(Self)) {
        const BITS: i32 = 43;
        if let Ok(narrow) = i64::try_from(whole) {
            return add(Self { mantissa: i128::from(narrow).pow(2), exponent: 0 });
        }
        let parts = [0, 1, 2].map(|at| Self {
            mantissa: (whole.unsigned_abs() >> (BITS * at) & ((1 << BITS) - 1)) as i128,
            exponent: BITS * at,
        });
        parts.iter().for_each(|one| parts.iter().for_each(|other| add(one.times(*other))));
    }

    pub fn negated_if(self, negate: bool) -> Self {
        Self { mantissa: if negate { -self.mantissa } else { self.mantissa }, ..self }
    }

    /// The same value with the shortest mantissa.
    fn trimmed(self) -> Self {
        let zeros = self.mantissa.trailing_zeros() % 128;
        Self { mantissa: self.mantissa >> zeros, exponent: self.exponent + zeros as i32 }
    }

    /// The mantissa of the same value at a lower exponent, if it fits.
    #[inline]
    fn at(self, exponent: i32) -> Option<i128> {
        let shift = u32::try_from(self.exponent - exponent).ok()?;
        (shift < self.mantissa.unsigned_abs().leading_zeros()).then(|| self.mantissa << shift)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Exact {
    near: i128,
    exponent: i32,
    far: Option<Box<Digits>>,
}

/// Digit `i` has the weight `2^(64 * (first + i))`. Carries stay in the digit, which has room for
/// those of more terms than there can be rows.
#[derive(Clone, Debug)]
struct Digits {
    first: i32,
    digits: Vec<i128>,
}

impl Digits {
    fn add(&mut self, term: Term) {
        let (position, shift) =
            (term.exponent.div_euclid(DIGIT_BITS), term.exponent.rem_euclid(DIGIT_BITS));
        if position < self.first {
            self.digits.splice(0..0, (position..self.first).map(|_| 0));
            self.first = position;
        }
        let at = (position - self.first) as usize;
        if self.digits.len() < at + 3 {
            self.digits.resize(at + 3, 0);
        }
        let low = u128::from(term.mantissa as u64) << shift;
        let high = (term.mantissa >> DIGIT_BITS) << shift;
        self.digits[at] += i128::from(low as u64);
        self.digits[at + 1] += (low >> DIGIT_BITS) as i128 + i128::from(high as u64);
        self.digits[at + 2] += high >> DIGIT_BITS;
    }
}

impl Exact {
    /// Returns how many bytes this has allocated.
    #[inline]
    pub fn add(&mut self, term: Term) -> usize {
        match term.at(self.exponent).and_then(|aligned| self.near.checked_add(aligned)) {
            Some(sum) => self.near = sum,
            None if term.mantissa == 0 => {}
            None => return self.add_unaligned(term),
        }
        0
    }

    #[inline(never)]
    fn add_unaligned(&mut self, term: Term) -> usize {
        if self.near == 0 {
            (self.near, self.exponent) = (term.mantissa, term.exponent);
            return 0;
        }
        let near = Term { mantissa: self.near, exponent: self.exponent };
        for (one, other) in [(near, term), (near.trimmed(), term.trimmed())] {
            let exponent = one.exponent.min(other.exponent);
            if let Some(sum) =
                one.at(exponent).zip(other.at(exponent)).and_then(|(a, b)| a.checked_add(b))
            {
                (self.near, self.exponent) = (sum, exponent);
                return 0;
            }
        }
        let before = self.allocated_bytes();
        let first = near.exponent.div_euclid(DIGIT_BITS);
        self.far.get_or_insert_with(|| Box::new(Digits { first, digits: vec![] })).add(near);
        (self.near, self.exponent) = (term.mantissa, term.exponent);
        self.allocated_bytes() - before
    }

    pub fn multiply(&mut self, by: u64) {
        let near = Term { mantissa: self.near, exponent: self.exponent }.trimmed();
        match near.mantissa.checked_mul(by.into()).filter(|_| self.far.is_none()) {
            Some(product) => (self.near, self.exponent) = (product, near.exponent),
            None => *self = Self::of(self.value().times(&Fraction::whole(by))),
        }
    }

    /// Afterwards, what it [writes](Self::write) depends only on its value.
    pub fn normalize(&mut self) {
        if self.far.is_some() {
            *self = Self::of(self.value());
        }
    }

    fn of(Fraction { mantissa, exponent }: Fraction) -> Self {
        let zeros = mantissa.trailing_zeros().unwrap_or(0);
        let (mantissa, exponent) = (mantissa >> zeros, exponent + zeros as i32);
        if let Ok(near) = i128::try_from(&mantissa) {
            return Self { near, exponent, far: None };
        }
        let mut sum = Self::default();
        for (digit, at) in mantissa.iter_u64_digits().zip(0..) {
            let term = Term { mantissa: digit.into(), exponent: exponent + at * DIGIT_BITS };
            sum.add(term.negated_if(mantissa.sign() == Sign::Minus));
        }
        sum
    }

    pub fn allocated_bytes(&self) -> usize {
        self.far
            .as_ref()
            .map_or(0, |far| size_of::<Digits>() + far.digits.capacity() * size_of::<i128>())
    }

    fn terms(&self) -> impl Iterator<Item = Term> {
        let far = self.far.iter().flat_map(|far| far.digits.iter().zip(far.first..));
        let far =
            far.map(|(&mantissa, position)| Term { mantissa, exponent: position * DIGIT_BITS });
        far.chain([Term { mantissa: self.near, exponent: self.exponent }])
            .filter(|term| term.mantissa != 0)
    }

    /// Each term as its length, exponent and mantissa, and then a length of zero.
    pub fn write(&self, out: &mut Vec<u8>) {
        for Term { mantissa, exponent } in self.terms().map(Term::trimmed) {
            let length = (136 - mantissa.unsigned_abs().leading_zeros() as usize) / 8;
            out.push(length.min(16) as u8);
            out.extend((exponent as i16).to_le_bytes());
            out.extend(&mantissa.to_le_bytes()[..length.min(16)]);
        }
        out.push(0);
    }

    /// Adds a written sum, and returns how many bytes that has allocated.
    pub fn add_written(&mut self, input: &mut &[u8]) -> Result<usize> {
        let mut allocated = 0;
        while let length @ 1..=16 = usize::from(read(input, 1)?[0]) {
            let (exponent, low_bytes) = read(input, 2 + length)?.split_at(2);
            let mut bytes = [if low_bytes[length - 1] < 0x80 { 0 } else { 0xff }; 16];
            bytes[..length].copy_from_slice(low_bytes);
            let exponent = i16::from_le_bytes([exponent[0], exponent[1]]).into();
            allocated += self.add(Term { mantissa: i128::from_le_bytes(bytes), exponent });
        }
        Ok(allocated)
    }

    pub fn value(&self) -> Fraction {
        let fraction =
            |term: Term| Fraction { mantissa: term.mantissa.into(), exponent: term.exponent };
        self.terms().map(fraction).reduce(|sum, term| sum.plus(&term)).unwrap_or(Fraction::whole(0))
    }

    /// The float nearest to the sum over `divisor`.
    pub fn over(&self, divisor: u64) -> f64 {
        match self.far {
            None => small_ratio(self.near, self.exponent, divisor),
            Some(_) => self.value().over(&Fraction::whole(divisor)),
        }
    }
}

fn read<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input
        .split_off(..length)
        .ok_or_else(|| internal_datafusion_err!("the state of an exact sum is cut short"))
}

/// Seven bits a byte, lowest first.
pub fn write_count(mut count: u64, out: &mut Vec<u8>) {
    while count >= 0x80 {
        out.push(count as u8 | 0x80);
        count >>= 7;
    }
    out.push(count as u8);
}

pub fn read_count(input: &mut &[u8]) -> Result<u64> {
    let mut count = 0;
    for shift in (0..64).step_by(7) {
        let byte = read(input, 1)?[0];
        count |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    Ok(count)
}

/// `mantissa * 2^exponent`, of any length.
#[derive(Clone, Debug)]
pub struct Fraction {
    mantissa: BigInt,
    exponent: i32,
}

impl Fraction {
    pub fn whole(value: u64) -> Self {
        Self { mantissa: value.into(), exponent: 0 }
    }

    /// Its whole part.
    pub fn integer(&self) -> BigInt {
        &self.mantissa << self.exponent.max(0) >> (-self.exponent).max(0)
    }

    pub fn is_zero(&self) -> bool {
        self.mantissa.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.mantissa.sign() == Sign::Minus
    }

    fn plus(&self, other: &Self) -> Self {
        let exponent = self.exponent.min(other.exponent);
        let aligned = |fraction: &Self| &fraction.mantissa << (fraction.exponent - exponent);
        Self { mantissa: aligned(self) + aligned(other), exponent }
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.plus(&Self { mantissa: -&other.mantissa, exponent: other.exponent })
    }

    pub fn times(&self, other: &Self) -> Self {
        Self {
            mantissa: &self.mantissa * &other.mantissa,
            exponent: self.exponent + other.exponent,
        }
    }

    /// The float nearest to the quotient. The divisor is positive.
    pub fn over(&self, divisor: &Self) -> f64 {
        let (dividend, by) = (self.mantissa.magnitude(), divisor.mantissa.magnitude());
        let shift = 100 + by.bits() as i32 - dividend.bits() as i32;
        let (dividend, by) = (dividend << shift.max(0), by << (-shift).max(0));
        let quotient = &dividend / &by;
        let is_inexact = &quotient * by != dividend;
        let magnitude = u128::try_from(quotient).unwrap_or(u128::MAX) | u128::from(is_inexact);
        nearest(self.is_negative(), magnitude, self.exponent - divisor.exponent - shift)
    }
}

/// The float nearest to `mantissa * 2^exponent / divisor`.
pub fn small_ratio(mantissa: i128, exponent: i32, divisor: u64) -> f64 {
    let shift = mantissa.unsigned_abs().leading_zeros() % 128;
    let (dividend, divisor) = (mantissa.unsigned_abs() << shift, u128::from(divisor));
    let magnitude = if divisor == 1 {
        dividend
    } else {
        (dividend / divisor) | u128::from(dividend % divisor != 0)
    };
    nearest(mantissa < 0, magnitude, exponent - shift as i32)
}

/// Rounds half to even. The magnitude is zero or has at least 55 bits, of which the last also says
/// whether anything was cut off before.
fn nearest(negative: bool, magnitude: u128, exponent: i32) -> f64 {
    const LEAST_EXPONENT: i32 = -1074;
    let length = 128 - magnitude.leading_zeros() as i32;
    let dropped = (length - 53).max(LEAST_EXPONENT - exponent);
    if magnitude == 0 || dropped > 128 {
        return 0.0;
    }
    let (kept, rest) = (magnitude >> (dropped - 1) >> 1, magnitude << (128 - dropped));
    let rounds_up = rest > 1 << 127 || (rest == 1 << 127 && kept & 1 == 1);
    // The mantissa's leading one, and a carry out of it, add to the exponent's bits.
    let biased = (exponent + dropped - LEAST_EXPONENT).min(0x7ff) as u64;
    let bits = ((biased << 52) + kept as u64 + u64::from(rounds_up)).min(f64::INFINITY.to_bits());
    f64::from_bits(bits | u64::from(negative) << 63)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(values: &[f64]) -> Exact {
        let mut sum = Exact::default();
        for value in values {
            sum.add(Term::of(*value).unwrap());
        }
        sum
    }

    fn finite() -> impl Strategy<Value = f64> {
        use proptest::num::f64::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
        prop_oneof![POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO, -1e6..1e6]
    }

    #[test]
    fn keeps_what_float_addition_loses() {
        assert_eq!(sum(&[1e308, 1e308, 1e-300, -1e308, -1e308]).over(1), 1e-300);
        assert_eq!(sum(&[0.1; 10]).over(1), 1.0);
        assert_eq!(sum(&[f64::MAX, f64::MAX]).over(1), f64::INFINITY);
        assert_eq!(sum(&[f64::MAX, f64::MAX]).over(2), f64::MAX);
    }

    #[test]
    fn a_term_far_below_decides_a_tie() {
        let half_a_step = f64::EPSILON / 2.0;
        assert_eq!(sum(&[1.0, half_a_step]).over(1), 1.0);
        assert_eq!(sum(&[1.0, half_a_step, 1e-200]).over(1), 1.0 + f64::EPSILON);
    }

    proptest! {
        /// One operation of the hardware is correctly rounded too.
        #[test]
        fn rounds_as_the_hardware_does(a in finite(), b in finite(), count in 1..1_u64 << 53) {
            prop_assert_eq!(sum(&[a, b]).over(1), a + b);
            prop_assert_eq!(sum(&[a]).over(count), a / count as f64);
            prop_assert_eq!(sum(&[a]).value().times(&sum(&[b]).value()).over(&Fraction::whole(1)), a * b);
        }

        #[test]
        fn a_multiple_is_exact(values in prop::collection::vec(finite(), 0..20), by: u64) {
            let mut multiple = sum(&values);
            multiple.multiply(by);
            let expected = sum(&values).value().times(&Fraction::whole(by));
            prop_assert!(multiple.value().minus(&expected).is_zero());
        }

        #[test]
        fn a_normalized_sum_is_written_alike_in_any_order(mut values in prop::collection::vec(finite(), 0..20)) {
            values.extend([1e300, 1e-300, -1e300, -1e-300]);
            let written = |values: &[f64]| {
                let (mut sum, mut bytes) = (sum(values), vec![]);
                sum.normalize();
                sum.write(&mut bytes);
                bytes
            };
            let (forwards, without) = (written(&values), written(&values[..values.len() - 4]));
            values.reverse();
            prop_assert_eq!(&forwards, &written(&values));
            prop_assert_eq!(forwards, without);
        }

        #[test]
        fn order_and_splitting_change_nothing(mut values in prop::collection::vec(finite(), 0..200), part in 1..50_usize) {
            let whole = sum(&values);
            values.reverse();
            let mut merged = Exact::default();
            for part in values.chunks(part) {
                let mut written = vec![];
                sum(part).write(&mut written);
                merged.add_written(&mut written.as_slice()).unwrap();
            }
            prop_assert!(merged.value().minus(&whole.value()).is_zero());
            prop_assert_eq!(merged.over(7).to_bits(), whole.over(7).to_bits());
        }
    }
}
