//! Slows down guessing, and locks nobody out.
//!
//! After some wrong passwords from one address, its verdicts are spaced out. A right password waits
//! like a wrong one, so the wait tells nothing, and each verdict is paid for as it is given, so many
//! connections are no faster than one.
//!
//! A name that has logged in from an address is *familiar* there, until it has had a few wrong
//! passwords in a row. Guesses at other names do not hold it up.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::blocking::blocking;

/// For one name from one address, and for all names from it.
const PACES: [Pace; 2] = [
    Pace { free: 5, interval: Duration::from_secs(1) },
    Pace { free: 50, interval: Duration::from_millis(200) },
];
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// For the turns of one name or one address. More are refused at once.
const MOST_WAITING: usize = 256;
/// Of familiar names, and as many of others.
const HASHES_AT_ONCE: usize = 2;
const MOST_FAMILIAR: usize = 100_000;

struct Pace {
    free: u32,
    interval: Duration,
}

/// A name at an address, and that address, as hashes.
pub type Guessers = [u64; 2];

pub struct Throttle {
    state: Mutex<State>,
    hasher: RandomState,
    /// For others, and for familiar names.
    hashing: [Arc<Semaphore>; 2],
}

#[derive(Default)]
struct State {
    /// When each guesser's failures will have been forgotten.
    forgiven_at: HashMap<u64, Instant>,
    /// How many more wrong passwords each familiar name may have.
    familiar: HashMap<u64, u32>,
    waiting: HashMap<u64, usize>,
}

/// Until when a verdict must wait, and for whose failures.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Wait {
    until: Instant,
    guesser: u64,
}

impl Default for Throttle {
    fn default() -> Self {
        let hashing = std::array::from_fn(|_| Arc::new(Semaphore::new(HASHES_AT_ONCE)));
        Self { state: Mutex::default(), hasher: RandomState::new(), hashing }
    }
}

impl Throttle {
    pub fn guessers(&self, ip: IpAddr, name: &str) -> Guessers {
        [Some(name), None].map(|name| self.hasher.hash_one((network(ip), name)))
    }

    /// Runs `hash` once a verdict could be told, and beside only a few others.
    pub async fn hash<T: Send + 'static>(
        &self,
        guessers: Guessers,
        deadline: Instant,
        hash: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        loop {
            let is_familiar = self.state.lock().familiar.contains_key(&guessers[0]);
            let hashing = self.hashing[usize::from(is_familiar)].clone();
            let core = hashing.acquire_owned().await.map_err(Error::internal)?;
            let Some(wait) = self.state.lock().wait_of(guessers) else {
                return blocking(move || Ok((hash(), core).0)).await;
            };
            drop(core);
            self.sit_out(wait, deadline).await?;
        }
    }

    /// Returns when the verdict may be told.
    pub async fn turn(&self, guessers: Guessers, deadline: Instant, is_right: bool) -> Result<()> {
        while let Some(wait) = self.try_now(guessers, is_right) {
            self.sit_out(wait, deadline).await?;
        }
        Ok(())
    }

    /// For a login that begins to wait now.
    pub fn deadline() -> Instant {
        Instant::now() + LONGEST_WAIT
    }

    /// When to ask again, unless the turn is now.
    fn try_now(&self, guessers: Guessers, is_right: bool) -> Option<Wait> {
        let mut state = self.state.lock();
        state.wait_of(guessers).or_else(|| {
            state.note_verdict(guessers, is_right);
            None
        })
    }

    async fn sit_out(&self, Wait { until, guesser }: Wait, deadline: Instant) -> Result<()> {
        let (_place, ahead) = Place::take(self, guesser);
        if until > deadline || ahead >= MOST_WAITING {
            let message = "too many failed logins from this address";
            return Err(Error::new(SqlState::INVALID_AUTHORIZATION, message)
                .with_hint("Try again in a few seconds."));
        }
        tokio::time::sleep_until(until).await;
        Ok(())
    }
}

impl State {
    fn wait_of(&self, guessers: Guessers) -> Option<Wait> {
        let answers_for = if self.familiar.contains_key(&guessers[0]) { 1 } else { 2 };
        let now = Instant::now();
        let waits = guessers[..answers_for].iter().zip(&PACES).filter_map(|(&guesser, pace)| {
            let owed = self.forgiven_at.get(&guesser)?.saturating_duration_since(now);
            let wait = owed.checked_sub(pace.interval * (pace.free - 1))?;
            (!wait.is_zero()).then_some(Wait { until: now + wait, guesser })
        });
        waits.max()
    }

    fn note_verdict(&mut self, guessers: Guessers, is_right: bool) {
        let (name, now) = (guessers[0], Instant::now());
        if is_right {
            if self.familiar.len() == MOST_FAMILIAR {
                self.familiar.retain(|_, _| rand::random());
            }
            self.familiar.insert(name, PACES[0].free);
            return;
        }
        if let Some(left) = self.familiar.remove(&name).filter(|left| *left > 1) {
            self.familiar.insert(name, left - 1);
        }
        if self.forgiven_at.len() == self.forgiven_at.capacity() {
            self.forgiven_at.retain(|_, at| *at > now);
        }
        for (guesser, pace) in guessers.into_iter().zip(&PACES) {
            let at = self.forgiven_at.entry(guesser).or_insert(now);
            *at = now.max(*at) + pace.interval;
        }
    }
}

/// Among those who wait for one guesser's turns, until it is dropped.
struct Place<'a> {
    throttle: &'a Throttle,
    guesser: u64,
}

impl<'a> Place<'a> {
    /// Also says how many others wait.
    fn take(throttle: &'a Throttle, guesser: u64) -> (Self, usize) {
        let mut state = throttle.state.lock();
        let waiting = state.waiting.entry(guesser).or_default();
        *waiting += 1;
        (Self { throttle, guesser }, *waiting - 1)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let waiting = &mut self.throttle.state.lock().waiting;
        if let Some(count) = waiting.remove(&self.guesser).filter(|count| *count > 1) {
            waiting.insert(self.guesser, count - 1);
        }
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

    #[test]
    fn x11_a_familiar_name_answers_only_for_guesses_at_itself() {
        let throttle = Throttle::default();
        assert_eq!(throttle.try_now([1, 2], true), None);
        assert!((10..1000).any(|name| throttle.try_now([name, 2], false).is_some()));
        assert_eq!(throttle.try_now([1, 2], false), None);
        assert_eq!(throttle.try_now([1, 2], true), None);
        (0..PACES[0].free).for_each(|_| throttle.state.lock().note_verdict([1, 2], false));
        assert!(throttle.state.lock().familiar.is_empty());
    }

    #[tokio::test]
    async fn x7_a_password_that_would_get_no_verdict_is_not_hashed() {
        let throttle = Throttle::default();
        (0..100).for_each(|_| throttle.state.lock().note_verdict([1, 2], false));
        let refused = throttle.hash([1, 2], Throttle::deadline(), || panic!("it was hashed")).await;
        assert_eq!(refused.map_err(|it| it.state), Err::<(), _>(SqlState::INVALID_AUTHORIZATION));
        assert!(throttle.state.lock().waiting.is_empty());
    }
}
