//! Notices a worker that stands still for most of the time, but never for good, as one that thrashes does.
//!
//! Each of its stalls is worth waiting out. All of them together are not.

use std::time::Duration;

/// Readers bear a shorter silence, and so call the holder slow themselves.
const SHORTEST_STALL: Duration = Duration::from_millis(300);
const FEWEST_BEATS: u32 = 3;
/// A streak of fewer stalls, or a shorter one, may be chance.
const FEWEST_STALLS: u32 = 3;
const LEAST_LOST: Duration = Duration::from_secs(2);

/// Stalls in a row, after none of which the worker has run for as long as it had stood still.
#[derive(Clone, Debug, Default)]
pub struct StallStreak {
    stalls: u32,
    lost: Duration,
    /// The streak is over once the worker has run for this much longer.
    until_over: Duration,
}

impl StallStreak {
    /// A worker with this `beat` has spoken after a `silence`. If that prolongs a streak which is no
    /// chance, returns the time that the streak has cost.
    pub fn observe(&mut self, silence: Duration, beat: Duration) -> Option<Duration> {
        if silence > SHORTEST_STALL.max(beat * FEWEST_BEATS) {
            *self =
                Self { stalls: self.stalls + 1, lost: self.lost + silence, until_over: silence };
            return (self.stalls >= FEWEST_STALLS && self.lost >= LEAST_LOST).then_some(self.lost);
        }
        match self.until_over.checked_sub(silence) {
            Some(left) => self.until_over = left,
            None => *self = Self::default(),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run11_only_a_worker_that_mostly_stands_still_has_a_streak() {
        let beat = Duration::from_millis(100);
        let first_verdict = |stalled: u32, awake: u32| {
            let mut streak = StallStreak::default();
            (1..100).find(|_| {
                (0..awake).for_each(|_| assert_eq!(streak.observe(beat, beat), None));
                streak.observe(beat * stalled, beat).is_some()
            })
        };
        assert_eq!([first_verdict(10, 1), first_verdict(5, 0)], [Some(3), Some(4)]);
        assert_eq!([first_verdict(15, 16), first_verdict(2, 0)], [None; 2]);
    }
}
