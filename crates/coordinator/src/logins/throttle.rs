//! Slows down guessing, and locks nobody out.
//!
//! After some wrong passwords from one address, its verdicts are spaced out. A right password waits
//! like a wrong one, so the wait tells nothing, and each verdict is paid for as it is given, so many
//! connections are no faster than one.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::time::Instant;

/// For one name from one address, and for all names from it.
const PACES: [Pace; 2] = [
    Pace { free: 5, interval: Duration::from_secs(1) },
    Pace { free: 50, interval: Duration::from_millis(200) },
];
const LONGEST_WAIT: Duration = Duration::from_secs(10);

struct Pace {
    free: u32,
    interval: Duration,
}

#[derive(Default)]
pub struct Throttle {
    /// When each guesser's failures will have been forgotten.
    forgiven_at: Mutex<HashMap<u64, Instant>>,
    hasher: RandomState,
}

impl Throttle {
    /// Returns when the verdict may be told.
    pub async fn turn(&self, ip: IpAddr, name: &str, is_right: bool) -> Result<()> {
        let guessers = [Some(name), None].map(|name| self.hasher.hash_one((network(ip), name)));
        let deadline = Instant::now() + LONGEST_WAIT;
        while let Some(later) = self.try_now(guessers, is_right) {
            if later > deadline {
                let message = "too many failed logins from this address";
                return Err(Error::new(SqlState::INVALID_AUTHORIZATION, message)
                    .with_hint("Try again in a few seconds."));
            }
            tokio::time::sleep_until(later).await;
        }
        Ok(())
    }

    /// When to ask again, unless the turn is now.
    fn try_now(&self, guessers: [u64; 2], is_right: bool) -> Option<Instant> {
        let (mut forgiven_at, now) = (self.forgiven_at.lock(), Instant::now());
        let waits = guessers.iter().zip(&PACES).filter_map(|(guesser, pace)| {
            let owed = forgiven_at.get(guesser)?.saturating_duration_since(now);
            owed.checked_sub(pace.interval * (pace.free - 1)).filter(|wait| !wait.is_zero())
        });
        if let Some(wait) = waits.max() {
            return Some(now + wait);
        }
        if !is_right {
            if forgiven_at.len() == forgiven_at.capacity() {
                forgiven_at.retain(|_, at| *at > now);
            }
            for (guesser, pace) in guessers.into_iter().zip(&PACES) {
                let at = forgiven_at.entry(guesser).or_insert(now);
                *at = now.max(*at) + pace.interval;
            }
        }
        None
    }
}

/// One machine may have all the addresses of an IPv6 /64.
fn network(ip: IpAddr) -> u128 {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits() >> 64 << 64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sixth_verdict_waits_whatever_it_is_and_others_do_not() {
        let throttle = Throttle::default();
        for _ in 0..100 {
            assert_eq!(throttle.try_now([1, 2], true), None);
        }
        let told = (0..100).filter(|_| throttle.try_now([1, 2], false).is_none()).count();
        assert_eq!(told, 5);
        assert!(throttle.try_now([1, 2], true).is_some());
        assert_eq!(throttle.try_now([3, 2], true), None);
        let sprayed = (10..1000).filter(|name| throttle.try_now([*name, 2], false).is_none());
        assert!((45..60).contains(&sprayed.count()));
    }
}
