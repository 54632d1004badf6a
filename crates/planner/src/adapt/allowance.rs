//! What keeps a join from thrashing: changes that rest on projections are paid for with work.
//!
//! A join has a few such changes for nothing, and earns one more whenever the work that its query
//! has done grows by [`GROWTH`]. Two things follow.
//!
//! - **The bound.** After work `w`, a join has made at most `FREE + log(1 + w / RESTART)` changes,
//!   the logarithm being to that base. That is 17 after one second of one core, and 41 after an hour.
//! - **It cannot be used up.** However many changes early guesses have taken, the next is earned
//!   before the work has grown by that factor again.
//!
//! The other pivots come free, but only once for each build side, of which a join has one at first
//! and at most one more after each paid change: its strategy is settled, a broadcast of it is ruled
//! out, it becomes a filter, and its skew is split. With one prune, `n` paid changes allow `5n + 5` pivots.

use std::collections::BTreeMap;

use pivotwell_protocol::{JoinId, Size};

use crate::checkpoint::Trigger;
use crate::cost::RESTART;

/// For what the listing, the samples and the first small inputs show, at next to no work.
pub const FREE_CHANGES: u32 = 4;
/// Below 1.5, so that waiting for the next change cannot by itself break the promise on regret.
const GROWTH: f64 = std::f64::consts::SQRT_2;

#[derive(Clone, Debug, Default)]
pub struct Allowance {
    /// In nanoseconds of one core, by the rows that were counted, whether they committed or not.
    work: f64,
    spent: BTreeMap<JoinId, u32>,
    /// The estimates and counts on which each join has changed sides. Kept here, since work that
    /// is given up takes its plan's history with it.
    swapped: BTreeMap<JoinId, Vec<(Option<Size>, Size)>>,
}

impl Allowance {
    pub fn earn(&mut self, work: f64) {
        self.work += work.max(0.0);
    }

    pub fn work(&self) -> f64 {
        self.work
    }

    /// Every join is on its first sides again. What was spent stays spent, as the work stays earned.
    pub fn forget_swaps(&mut self) {
        self.swapped.clear();
    }

    pub fn spent(&self, account: JoinId) -> u32 {
        self.spent.get(&account).copied().unwrap_or(0)
    }

    pub fn affords(&self, account: JoinId) -> bool {
        self.spent(account) < changes_earned(self.work)
    }

    /// Whether each can pay as often as it is listed.
    pub fn affords_all(&self, accounts: &[JoinId]) -> bool {
        let times = |account| accounts.iter().filter(|&&it| it == account).count() as u32;
        accounts.iter().all(|&it| self.spent(it) + times(it) <= changes_earned(self.work))
    }

    pub fn has_swapped(&self, join: JoinId) -> bool {
        self.swapped.contains_key(&join)
    }

    /// Work that is given up and done again gives the same count, under another name.
    pub fn has_swapped_for(&self, join: JoinId, trigger: &Trigger) -> bool {
        self.swapped
            .get(&join)
            .is_some_and(|it| it.contains(&(trigger.estimated, trigger.observed)))
    }

    pub fn note_swap(&mut self, join: JoinId, trigger: &Trigger) {
        self.swapped.entry(join).or_default().push((trigger.estimated, trigger.observed));
    }

    pub fn spend(&mut self, account: JoinId) {
        debug_assert!(self.affords(account), "{account} has not earned another change");
        *self.spent.entry(account).or_default() += 1;
    }
}

fn changes_earned(work: f64) -> u32 {
    FREE_CHANGES + (1.0 + work / RESTART).log(GROWTH) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends all that it can, as early as it can, and returns how many changes that was.
    fn squander(allowance: &mut Allowance) -> u32 {
        while allowance.affords(JoinId(1)) {
            allowance.spend(JoinId(1));
        }
        allowance.spent(JoinId(1))
    }

    #[test]
    fn the_changes_grow_with_the_logarithm_of_the_work() {
        let after = |work| squander(&mut Allowance { work, ..Allowance::default() });
        assert_eq!([0.0, 1e9, 3600e9].map(after), [4, 17, 41]);
    }

    #[test]
    fn the_next_change_is_never_further_off_than_half_of_the_work_so_far() {
        let mut allowance = Allowance::default();
        for _ in 0..60 {
            squander(&mut allowance);
            allowance.earn((allowance.work + RESTART) / 2.0);
            assert!(allowance.affords(JoinId(1)));
        }
    }
}
