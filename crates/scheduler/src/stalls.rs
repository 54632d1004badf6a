<<<<<<< main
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
||||||| base
=======
//! What late holders have cost one query, and so how much it may spend on second sources for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{StageId, WorkerId};

use crate::fading::Fading;

/// Blame a holder only if two workers wait for it. With one, the link or the reader may be slow.
const FEWEST_READERS: usize = 2;
/// A holder that has stalled nobody for this long is forgiven. Readers often cease to stall for a
/// while just because second sources have their cores.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Stalls {
    /// Of the holders that answer, but slowly.
    accounts: BTreeMap<WorkerId, Account>,
    /// The silent holders whose outputs the query no longer waits for.
    done_without: BTreeSet<WorkerId>,
}

#[derive(Debug, Default)]
pub struct Account {
    /// The slot time that readers have lost, less that of the second sources, in seconds.
    balance: Fading<10>,
    stalled_at: Duration,
    readers: BTreeSet<WorkerId>,
    /// The stages that have stalled since the account was last looked at.
    stages: BTreeSet<StageId>,
    has_spent: bool,
}

impl Stalls {
    /// An attempt of `stage` on `reader` has lost so much slot time to `holder`.
    pub fn charge(
        &mut self,
        holder: WorkerId,
        (stage, reader): (StageId, WorkerId),
        lost: Duration,
        now: Duration,
    ) {
        let account = self.account(holder);
        account.balance.add(lost.as_secs_f64(), now);
        account.stalled_at = now;
        account.readers.insert(reader);
        account.stages.insert(stage);
    }

    /// The holders that have stalled readers since the last call, with the readers' stages.
    pub fn take_due(&mut self) -> Vec<(WorkerId, BTreeSet<StageId>)> {
        let blamed = self.accounts.iter_mut().filter(|(_, it)| it.readers.len() >= FEWEST_READERS);
        let due = blamed.filter(|(_, it)| !it.stages.is_empty());
        due.map(|(&holder, it)| (holder, std::mem::take(&mut it.stages))).collect()
    }

    pub fn take_forgiven(&mut self, now: Duration) -> Vec<WorkerId> {
        let forgiven = self.accounts.extract_if(.., |_, it| now > it.stalled_at + FORGIVEN_AFTER);
        forgiven.map(|(holder, _)| holder).collect()
    }

    pub fn account(&mut self, holder: WorkerId) -> &mut Account {
        self.accounts.entry(holder).or_default()
    }

    pub fn does_without(&self, holder: WorkerId) -> bool {
        self.done_without.contains(&holder)
    }

    /// Says whether that is news.
    pub fn do_without(&mut self, holder: WorkerId) -> bool {
        self.done_without.insert(holder)
    }

    /// The holder has spoken again. Its silence is not held against it as slowness.
    pub fn welcome_back(&mut self, holder: WorkerId) {
        self.done_without.remove(&holder);
        self.accounts.remove(&holder);
    }
}

impl Account {
    pub fn can_pay(&self, seconds: f64, now: Duration) -> bool {
        self.balance.at(now) >= seconds
    }

    /// Says whether this is the first second source that it pays for.
    pub fn pay(&mut self, seconds: f64, now: Duration) -> bool {
        self.balance.add(-seconds, now);
        !std::mem::replace(&mut self.has_spent, true)
>>>>>>> growth
    }
}
