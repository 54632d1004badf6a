//! What a query does about a worker that is silent, cut off or slow, and may well come back.
//!
//! Suspicion starts work, and destroys none that has cost more than the wait so far:
//!
//! | Work | Under suspicion | If the worker comes back |
//! |---|---|---|
//! | An attempt on a silent worker | Is suspended, and its slice is run elsewhere | Goes on, unless that has committed |
//! | A repeatable output | Is recomputed when it is needed, and kept meanwhile | Stands again, likewise |
//! | A reader, or any other attempt that depends on the worker | Is *stranded*: it may wait as long as it had worked | Goes on |
//!
//! Each false alarm also lengthens the query's *grace*, the time for which a suspect's outputs are
//! used as if nothing had happened. So stalls that recur end up costing only their own time, even
//! where work cannot be kept. A worker that hardly does anything but stall is called slow, and stays so
//! when it speaks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{AttemptId, Order, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::ledger::{Attempt, Loss, is_copier};
use crate::slow_holders::Complaint;
use crate::workers::Liveness;

/// The grace after one false alarm. It doubles with each, up to twice the longest of them.
const FIRST_GRACE: Duration = Duration::from_secs(2);
/// About how long readers have been held up by the time that a holder is called slow or cut off.
const TIME_TO_A_VERDICT: Duration = Duration::from_secs(1);
/// Well within the time for which an [`Order::Await`] holds.
const TIME_BETWEEN_REMINDERS: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Suspicions {
    suspects: BTreeMap<WorkerId, Suspect>,
    /// Until when each attempt may wait for a suspect.
    stranded: BTreeMap<(WorkerId, AttemptId), Duration>,
    suspended: BTreeSet<AttemptId>,
    grace: Duration,
    /// How many suspicions the query has had.
    raised: u32,
    longest_absence: Duration,
    /// When each former suspect came back.
    cleared_at: BTreeMap<WorkerId, Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Suspect {
    reason: DiscardReason,
    since: Duration,
    is_in_grace: bool,
    remind_at: Duration,
}

impl Suspicions {
    pub fn has(&self, worker: WorkerId) -> bool {
        self.suspects.contains_key(&worker)
    }

    pub fn have_recurred(&self) -> bool {
        self.raised > 1
    }

    /// Whether a suspect has not yet been away for much longer than others that came back.
    pub fn may_be_a_stall(&self, worker: WorkerId, now: Duration) -> bool {
        self.suspects.get(&worker).is_some_and(|it| now < it.since + 2 * self.longest_absence)
    }

    /// Whether some attempts may be holding slots that they cannot use.
    pub fn strand_attempts(&self) -> bool {
        !self.stranded.is_empty()
    }

    /// Forgets a dismissed attempt, and says whether it had been suspended.
    pub fn forget(&mut self, attempt: AttemptId) -> bool {
        self.suspended.remove(&attempt)
    }

    /// The coordinator itself stood still for `lapse`.
    pub fn forgive(&mut self, lapse: Duration) {
        self.suspects.values_mut().for_each(|suspect| suspect.since += lapse);
        self.stranded.values_mut().for_each(|until| *until += lapse);
    }

    fn take_stranded_by(&mut self, worker: WorkerId) -> Vec<AttemptId> {
        self.stranded.extract_if(.., |key, _| key.0 == worker).map(|(key, _)| key.1).collect()
    }
}

impl QueryExecution {
    /// `reader` is waiting far longer for the holder at `address` than for others.
    pub fn complain(&mut self, cx: &mut Context<'_>, reader: WorkerId, address: &str) {
        let Some(holder) = cx.workers.at(address) else { return };
        // A read that has sat through a stall says nothing of the holder's speed.
        let has_sat_through = |&end: &Duration| {
            self.ledger.attempts().values().any(|it| it.worker == reader && it.started_at < end)
        };
        let readers = cx.workers.count().min(self.ledger.attempts().len()) as u32;
        let cost_of_relief = self.time_to_recompute(holder, cx.workers.slots()) * readers;
        if !self.suspicions.has(holder)
            && !self.suspicions.cleared_at.get(&holder).is_some_and(has_sat_through)
            && !self.ledger.serves_hot_bucket(holder, reader, cx.workers.count())
            && self.exclusions.complain(cx, Complaint { reader, holder, cost_of_relief })
        {
            self.suspect(cx, holder);
        }
    }

    /// `worker` has spoken again, and has `lost` so much time to one stall after another.
    pub fn weigh_stalls(&mut self, cx: &mut Context<'_>, worker: WorkerId, lost: Duration) {
        if self.deployment.workers().contains(&worker)
            && lost >= self.time_to_recompute(worker, cx.workers.slots())
            && self.exclusions.relieve(cx, worker)
        {
            self.suspect(cx, worker);
            // Those who have waited for it all this time have not been working.
            let since = cx.now.saturating_sub(lost);
            self.suspicions.suspects.entry(worker).and_modify(|it| it.since = since);
            self.keep_avoiding(cx, worker);
        }
    }

    /// A worker that is called slow has ended a silence. Only what cannot be recomputed is read from it.
    fn keep_avoiding(&mut self, cx: &Context<'_>, worker: WorkerId) {
        let Some(suspect) = self.suspicions.suspects.get_mut(&worker) else { return };
        suspect.reason = DiscardReason::WorkerSlow;
        let since = suspect.since;
        self.resume_attempts(cx, worker, since);
        self.ledger.restore_outputs(worker);
        self.end_grace(cx, worker);
    }

    fn resume_attempts(&mut self, cx: &Context<'_>, worker: WorkerId, since: Duration) {
        for id in self.ledger.reinstate(since.min(cx.now)..cx.now, |it| it.worker == worker) {
            self.suspicions.forget(id);
        }
    }

    /// About how long so many `slots` would take for the share that `holder` has had in each stage.
    fn time_to_recompute(&self, holder: WorkerId, slots: u32) -> Duration {
        let stages = self.ledger.stages().values().filter(|it| it.committed_on.contains(&holder));
        let times = stages.filter(|stage| !stage.is_result()).map(|stage| {
            let slices = stage.timing.commits.div_ceil(stage.committed_on.len() as u32);
            stage.timing.took / stage.timing.commits.max(1) * slices.div_ceil(slots.max(1))
        });
        times.sum()
    }

    /// `worker` has fallen silent, been cut off or been found slow to serve.
    pub fn suspect(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        let is_used = self.deployment.workers().contains(&worker);
        let Some(state) = cx.workers.get(worker).filter(|_| is_used) else { return };
        let lately = cx.now.saturating_sub(TIME_TO_A_VERDICT);
        let (what, reason, since) = match state.liveness {
            Liveness::Silent => ("fell silent", DiscardReason::WorkerSilent, state.heard_at),
            _ if state.cut_off => {
                ("was cut off from its peers", DiscardReason::WorkerCutOff, lately)
            }
            _ => ("was slow to serve its outputs", DiscardReason::WorkerSlow, lately),
        };
        self.trace.fault(cx.now, Some(worker), what);
        self.trace.expenses.blame(worker, reason);
        let suspect = Suspect { reason, since, is_in_grace: true, remind_at: cx.now };
        self.suspicions.suspects.insert(worker, suspect);
        self.suspicions.raised += 1;
        for (id, attempt) in self.attempts_on(worker) {
            // One that is being collected will not report again, and a copy's original may move.
            let may_resume =
                !self.releases.has_finished(attempt.slice, id) && !is_copier(attempt.stage);
            if reason == DiscardReason::WorkerSilent && may_resume {
                self.ledger.suspend(id);
                self.suspicions.suspended.insert(id);
            }
        }
        self.tend_suspicions(cx);
    }

    /// Ends the graces and the waits that have run out, and has readers keep up the others.
    pub fn tend_suspicions(&mut self, cx: &mut Context<'_>) {
        let Suspicions { suspects, grace, .. } = &self.suspicions;
        let due = suspects.iter().filter(|(_, it)| it.is_in_grace && it.since + *grace <= cx.now);
        for worker in due.map(|(&worker, _)| worker).collect::<Vec<_>>() {
            self.end_grace(cx, worker);
        }
        let is_over = |key: &(WorkerId, AttemptId), until: &mut Duration| {
            *until <= cx.now || !self.ledger.attempts().contains_key(&key.1)
        };
        let over: Vec<_> = self.suspicions.stranded.extract_if(.., is_over).collect();
        for ((worker, id), _) in over {
            let is_own = self.ledger.attempts().get(&id).is_some_and(|it| it.worker == worker);
            let suspect = self.suspicions.suspects.get(&worker).filter(|_| is_own);
            self.abandon(cx, id, suspect.map_or(DiscardReason::InputLost, |it| it.reason));
        }
        self.remind_readers(cx);
        let replaced = self.ledger.drop_replaced();
        self.dismiss(cx, replaced, DiscardReason::InputLost);
        for worker in self.exclusions.expire(cx.now) {
            let suspect = self.suspicions.suspects.get(&worker);
            if suspect.is_some_and(|it| it.reason == DiscardReason::WorkerSlow) {
                self.welcome_back(cx, worker);
            }
        }
    }

    /// Sets about doing without a suspect's outputs.
    pub(super) fn end_grace(&mut self, cx: &Context<'_>, worker: WorkerId) {
        let Some(suspect) = self.suspicions.suspects.get_mut(&worker) else { return };
        suspect.is_in_grace = false;
        let since = suspect.since;
        let loss = if cx.is(worker, Liveness::Silent) { Loss::Silent } else { Loss::Avoided };
        let moved = self.ledger.lose_outputs(worker, loss);
        for (id, attempt) in self.readers_of(&moved).into_iter().chain(self.attempts_on(worker)) {
            // A copy that went on could end up on the same worker as its original.
            let worked = match is_copier(attempt.stage) {
                true => Duration::ZERO,
                false => since.saturating_sub(attempt.started_at),
            };
            self.suspicions.stranded.entry((worker, id)).or_insert(since + worked);
        }
    }

    /// Left to itself, a read gives up on a silent holder within seconds.
    fn remind_readers(&mut self, cx: &mut Context<'_>) {
        let Suspicions { suspects, stranded, .. } = &mut self.suspicions;
        for (&holder, suspect) in suspects.iter_mut() {
            if suspect.remind_at > cx.now || !cx.is(holder, Liveness::Silent) {
                continue;
            }
            suspect.remind_at = cx.now + TIME_BETWEEN_REMINDERS;
            let may_wait = |id| suspect.is_in_grace || stranded.contains_key(&(holder, id));
            let waiting = self.ledger.attempts().iter().filter(|(id, _)| may_wait(**id));
            for reader in waiting.map(|(_, it)| it.worker).collect::<BTreeSet<_>>() {
                cx.send(reader, Order::Await(cx.address_of(holder)));
            }
        }
    }

    /// A suspect is well again. All of its work that has not been replaced counts as before.
    pub fn welcome_back(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        if self.exclusions.is_relieved(worker) {
            return self.keep_avoiding(cx, worker);
        }
        let Some(Suspect { since, reason, .. }) = self.suspicions.suspects.remove(&worker) else {
            return;
        };
        self.suspicions.take_stranded_by(worker);
        if reason != DiscardReason::WorkerSlow {
            let Suspicions { grace, longest_absence, cleared_at, .. } = &mut self.suspicions;
            let absence = cx.now.saturating_sub(since);
            *grace = (2 * absence).clamp(*grace, FIRST_GRACE.max(2 * *grace));
            *longest_absence = absence.max(*longest_absence);
            cleared_at.insert(worker, cx.now);
        }
        self.resume_attempts(cx, worker, since);
        let (slices, needless) = self.ledger.take_back(worker);
        self.ledger.restore_outputs(worker);
        self.dismiss(cx, needless, DiscardReason::Outrun);
        for (stage, slice) in slices {
            self.trace.expenses.take_back(stage, slice);
            self.totals.attempts_retried -= 1;
        }
    }

    /// `worker` has left, and all that it ran or held is gone for certain.
    pub fn do_without(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        self.trace.fault(cx.now, Some(worker), "left");
        self.trace.expenses.blame(worker, DiscardReason::WorkerLeft);
        self.abandon_where(cx, DiscardReason::WorkerLeft, |attempt| attempt.worker == worker);
        self.suspicions.suspects.remove(&worker);
        for reader in self.suspicions.take_stranded_by(worker) {
            self.abandon(cx, reader, DiscardReason::InputLost);
        }
        self.lose_outputs(cx, worker, Loss::Gone);
    }

    fn attempts_on(&self, worker: WorkerId) -> Vec<(AttemptId, Attempt)> {
        let own = self.ledger.attempts().iter().filter(|(_, it)| it.worker == worker);
        own.map(|(&id, &attempt)| (id, attempt)).collect()
    }
}
