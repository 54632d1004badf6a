//! Work that is kept in reserve while its worker is under suspicion, and its slice is run again.
//!
//! Whichever comes first counts: the worker's return, or the commit of another attempt. A slice never
//! has two commits that stand, and a manifest never names two outputs of one slice.
//!
//! None of this is journaled. The journal has only commits, and each one there still stands until the
//! next commit of its slice.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use pivotwell_protocol::{AttemptId, StageId, WorkerId};

use super::{Attempt, Dismissed, Ledger, SliceState};

pub type SliceId = (StageId, usize);

#[derive(Debug, Default)]
pub struct Reserves {
    /// Attempts on silent workers. They cannot commit unless they are reinstated.
    suspended: BTreeMap<SliceId, Vec<(AttemptId, Attempt)>>,
    /// The earlier commits of slices that are being recomputed.
    kept: BTreeMap<SliceId, (AttemptId, WorkerId)>,
    /// Those that have been replaced since, each with the first attempt that cannot be reading it.
    replaced: VecDeque<(AttemptId, (AttemptId, WorkerId))>,
}

impl Reserves {
    /// A slice has committed or been retired. `next` is the id of the next attempt to begin.
    pub(super) fn settle(&mut self, slice: SliceId, next: AttemptId) -> Dismissed {
        self.replaced.extend(self.kept.remove(&slice).map(|kept| (next, kept)));
        let suspended = self.suspended.remove(&slice).unwrap_or_default();
        suspended.into_iter().map(|(id, attempt)| (id, attempt.worker)).collect()
    }

    /// The slices that must be waiting or running.
    pub(super) fn open_slices(&self) -> impl Iterator<Item = SliceId> {
        self.suspended.keys().chain(self.kept.keys()).copied()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (AttemptId, WorkerId)> {
        let suspended = self.suspended.values().flatten().map(|(id, it)| (*id, it.worker));
        suspended.chain(self.kept.values().copied()).chain(self.replaced.iter().map(|it| it.1))
    }
}

impl Ledger {
    /// Has the attempt's slice wait for another, as if this one had failed.
    pub fn suspend(&mut self, id: AttemptId) {
        if let Some(attempt) = self.withdraw(id) {
            let slice = (attempt.stage, attempt.slice);
            self.reserves.suspended.entry(slice).or_default().push((id, attempt));
        }
    }

    /// Lets the `chosen` suspended attempts commit again, beside any that have begun meanwhile. The
    /// `pause` is not counted as a part of their time.
    pub fn reinstate(
        &mut self,
        pause: Range<Duration>,
        chosen: impl Fn(&Attempt) -> bool,
    ) -> Vec<AttemptId> {
        let mut back = Vec::new();
        self.reserves.suspended.retain(|_, attempts| {
            back.extend(attempts.extract_if(.., |(_, attempt)| chosen(attempt)));
            !attempts.is_empty()
        });
        for &(id, attempt) in &back {
            let started_at = pause.end - pause.start.saturating_sub(attempt.started_at);
            self.enlist(id, Attempt { started_at, ..attempt });
        }
        back.into_iter().map(|(id, _)| id).collect()
    }

    /// Like [`Self::reopen`], for a repeatable slice whose `holder` still has its outputs.
    pub fn reopen_and_keep(&mut self, stage: StageId, slice: usize, holder: WorkerId) {
        if let SliceState::Committed { attempt } = self.slice(stage, slice).state {
            self.reopen(stage, slice);
            self.reserves.kept.insert((stage, slice), (attempt, holder));
        }
    }

    /// Lets the commits that `holder` has kept stand again. Returns their slices, and the attempts
    /// that were recomputing them.
    pub fn take_back(&mut self, holder: WorkerId) -> (Vec<SliceId>, Dismissed) {
        let kept: Vec<_> = self.reserves.kept.extract_if(.., |_, it| it.1 == holder).collect();
        let mut dismissed = Vec::new();
        for &((stage, slice), (attempt, _)) in &kept {
            dismissed.extend(self.set(stage, slice, SliceState::Committed { attempt }));
            for &(exchange, position) in self.stages[&stage].slices[slice].places.iter().flatten() {
                self.exchanges.entry(exchange).and_modify(|it| _ = it.lost.remove(&position));
            }
        }
        (kept.into_iter().map(|(slice, _)| slice).collect(), dismissed)
    }

    /// Gives up the replaced outputs whose possible readers have all ended.
    pub fn drop_replaced(&mut self) -> Dismissed {
        let Reserves { suspended, replaced, .. } = &mut self.reserves;
        let suspended = suspended.values().flatten().map(|it| it.0);
        let oldest = suspended.chain(self.attempts.keys().next().copied()).min();
        let unread = replaced.partition_point(|it| oldest.is_none_or(|oldest| it.0 <= oldest));
        replaced.drain(..unread).map(|(_, output)| output).collect()
    }
}
