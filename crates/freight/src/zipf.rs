//! The numbers that `rand_distr` draws from a Zipf distribution, with a quarter of its powers.
//!
//! It samples by rejection, and computes one power to set up and two to judge a candidate. Here the
//! setup is remembered, and a bound that needs no power accepts most candidates.

use std::cell::RefCell;

use rand::RngExt;
use rand::distr::Distribution;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::Zipf;

/// A row draws from no more distributions.
const REMEMBERED: usize = 8;
/// Far more than the rounding of the powers that the bound stands for.
const MARGIN: f64 = 1e-9;

thread_local! {
    static AREAS: RefCell<Vec<(u64, f64, f64)>> = const { RefCell::new(Vec::new()) };
}

/// From 1 to `most`, with `n` as likely as `n` to the power of `-exponent`.
pub(crate) fn draw(random: &mut Xoshiro256PlusPlus, most: u64, exponent: f64) -> u64 {
    let before = random.clone();
    let drawn = draw_quickly(random, most, exponent).unwrap_or_else(|| {
        *random = before;
        Zipf::new(most as f64, exponent).expect("no table is empty").sample(random)
    });
    (drawn as u64).clamp(1, most)
}

/// The first candidate, if it is surely accepted.
fn draw_quickly(random: &mut Xoshiro256PlusPlus, most: u64, exponent: f64) -> Option<f64> {
    if exponent > 1.0 {
        return None;
    }
    let area = random.random::<f64>() * area(most, exponent);
    let point = match exponent {
        _ if area <= 1.0 => area,
        1.0 => (area - 1.0).exp(),
        _ => (area * (1.0 - exponent) + exponent).powf(1.0 / (1.0 - exponent)),
    };
    let candidate = (point + 1.0).floor();
    // It is accepted with the chance `(point / candidate) ^ exponent`, which is no less than that ratio.
    let is_sure = random.random::<f64>() * candidate < point * (1.0 - MARGIN);
    (is_sure || candidate == 1.0).then_some(candidate)
}

/// Under the curve from which candidates are drawn.
fn area(most: u64, exponent: f64) -> f64 {
    AREAS.with_borrow_mut(|known| {
        if let Some(&(.., area)) = known.iter().find(|it| (it.0, it.1) == (most, exponent)) {
            return area;
        }
        let area = match exponent {
            1.0 => 1.0 + (most as f64).ln(),
            _ => ((most as f64).powf(1.0 - exponent) - exponent) * (1.0 / (1.0 - exponent)),
        };
        known.truncate(REMEMBERED - 1);
        known.insert(0, (most, exponent, area));
        area
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn draws_are_the_librarys() {
        let mut own = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut library = own.clone();
        for most in [1, 2, 12, 1000, 1_859_032, 1 << 40] {
            for exponent in [0.6, 0.8, 0.95, 1.0, 1.1].into_iter().cycle().take(200_000) {
                let expected = Zipf::new(most as f64, exponent).unwrap().sample(&mut library);
                assert_eq!(draw(&mut own, most, exponent), (expected as u64).clamp(1, most));
            }
        }
    }
}
