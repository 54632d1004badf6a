//! Which slice of a query runs next, and where.

use std::time::Duration;

use pivotwell_protocol::{FAR_TASKS_A_SLOT, Order, QueryId, StageId, Task, WorkerId};

use crate::admission::Wait;
use crate::ledger::{Attempt, Slice, StageEntry};
use crate::recovery::without_broadcasts;
use crate::run::{Context, Run};
use crate::workers::Worker;

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
pub const LOOKAHEAD: usize = 64;
/// How many of the least loaded workers to look at for tasks that would give way.
pub const WORKERS_CONSIDERED: usize = 16;
/// A query claims no more of the cluster's time in advance than this, so long ones advance side by
/// side, and a wrong estimate earns little.
const LONGEST_CLAIM: Duration = Duration::from_secs(2);
const ATTEMPTS_ON_TRIAL: usize = 4;
/// An attempt is a straggler once it has taken this many times its stage's average, and this long.
const STRAGGLER_FACTOR: u32 = 3;
const SHORTEST_STRAGGLER: Duration = Duration::from_millis(100);

impl Run {
    /// The slot time that it has had, and that the stages it has launched still want. While it is
    /// held up it wants none, and so saves up no claim.
    pub fn need(&self, slots: u32) -> Duration {
        if self.trial.is_some_and(|trial| self.service >= trial) || self.is_ahead_of_client() {
            return self.service;
        }
        let usual = |stage: &StageId| {
            let entry = &self.ledger.stages[stage];
            entry.busy.checked_div(entry.timing.1).unwrap_or(entry.stage.usual)
        };
        let waiting = (self.ledger.wanting.iter())
            .map(|stage| usual(stage) * self.ledger.stages[stage].waiting.len() as u32);
        let newest = self.ledger.attempts.values().next_back().map(|it| usual(&it.stage));
        let running = newest.unwrap_or_default() * self.ledger.attempts.len() as u32;
        self.service + (waiting.sum::<Duration>() + running).min(LONGEST_CLAIM * slots)
    }

    /// Whether it has a slice to start, and may.
    pub fn wants_slots(&self) -> bool {
        let allowed =
            |trial| self.service < trial && self.ledger.attempts.len() < ATTEMPTS_ON_TRIAL;
        let held = self.journal.has_unsaved_pivot() || self.awaits_claims();
        !self.ledger.wanting.is_empty() && !held && self.trial.is_none_or(allowed)
    }

    /// What holds an admitted query up.
    pub fn wait(&self, now: Duration) -> Option<Wait> {
        if self.is_ahead_of_client() {
            return Some(Wait::Client);
        }
        if !self.ledger.attempts.is_empty() {
            return None;
        }
        if self.journal.is_awaited() {
            return Some(Wait::Catalog);
        }
        let Some(stage) = self.ledger.wanting.first() else {
            return self.ending.as_ref().map(|_| Wait::Client);
        };
        Some(match &self.ledger.stages[stage] {
            entry if entry.not_before > now => Wait::Retry,
            _ => Wait::Slots,
        })
    }

    fn is_ahead_of_client(&self) -> bool {
        let wanting = &self.ledger.wanting;
        !wanting.is_empty() && wanting.iter().all(|it| self.awaits_client(&self.ledger.stages[it]))
    }

    fn awaits_client(&self, entry: &StageEntry) -> bool {
        let collecting = || self.collecting.values().map(|it| it.outputs[0].size.bytes).sum();
        entry.is_result()
            && entry.waiting.first().is_some_and(|&first| {
                entry.slices[first].places.is_none() && !self.releases.admits(first, collecting())
            })
    }

    /// Starts one attempt if it can.
    pub fn place_one(&mut self, cx: &mut Context<'_>) -> bool {
        let mut after = None;
        // Stages are launched in the order of need, and recomputed ones are older than any.
        while let Some(&stage) = self.ledger.wanting.iter().find(|&&stage| Some(stage) > after) {
            let before = (self.totals.attempts_retried, self.ledger.stages.len());
            let ready =
                self.ledger.stages[&stage].not_before <= cx.now && self.ensure_inputs(cx, stage);
            if self.outcome.is_some() || self.journal.has_unsaved_pivot() {
                return false;
            }
            if let Some((slice, worker)) = ready.then(|| self.choose(cx, stage)).flatten() {
                self.dispatch(cx, stage, slice, worker);
                return true;
            }
            // Making sure of the inputs may have set other stages waiting.
            after = (before == (self.totals.attempts_retried, self.ledger.stages.len()))
                .then_some(stage);
        }
        false
    }

    fn choose(&self, cx: &Context<'_>, stage: StageId) -> Option<(usize, WorkerId)> {
        let entry = &self.ledger.stages[&stage];
        let first = *entry.waiting.first()?;
        // The client may itself be waiting, for a page that was lost in a takeover.
        let lost_page = match self.awaits_client(entry) {
            true => Some(self.releases.lost_among(stage, &entry.waiting)?),
            false => None,
        };
        // A task that waits beside the slots hides the round trip, but would prolong a stage's end.
        let extra = usize::from(entry.waiting.len() > cx.workers.slots() as usize);
        let due = |query: QueryId| (cx.shares.due(query, cx.workers.slots()), query);
        let own = due(self.id);
        let ahead = if entry.stage.slices[first].slice.is_far() { FAR_TASKS_A_SLOT - 1 } else { 0 };
        let has_room = |worker: &Worker| {
            let extra = extra.max(ahead * worker.hello.slots as usize);
            worker.has_room(extra, |query| due(query) > own)
        };
        let free = self.free_worker(cx, has_room, self.ledger.original_holder(entry, first))?;
        if let Some(slice) = lost_page {
            return Some((slice, free));
        }
        if entry.locality.matters() {
            return self.choose_holder(cx, entry, free, has_room);
        }
        let near = |slice: usize| entry.stage.slices[slice].near;
        if near(first).is_none() {
            return Some((first, free));
        }
        if let Some(&slice) =
            entry.waiting.iter().take(LOOKAHEAD).find(|&&slice| near(slice) == Some(free))
        {
            return Some((slice, free));
        }
        let usable = |&id: &WorkerId| {
            self.suspicions.favours(id, cx.now) && cx.workers.get(id).is_some_and(has_room)
        };
        Some((first, near(first).filter(usable).unwrap_or(free)))
    }

    /// The active workers that this query does not shun, the least loaded first.
    pub fn trusted<'a>(
        &'a self,
        cx: &'a Context<'_>,
    ) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
        cx.workers.by_load().filter(|(id, _)| !self.suspicions.shunned.contains(id))
    }

    /// The least loaded worker that has room. Slow or shunned ones are the last resort.
    fn free_worker(
        &self,
        cx: &Context<'_>,
        has_room: impl Fn(&Worker) -> bool,
        except: Option<WorkerId>,
    ) -> Option<WorkerId> {
        let others = || self.trusted(cx).filter(|(id, _)| Some(*id) != except);
        let mut favoured =
            others().filter(|(id, _)| self.suspicions.favours(*id, cx.now)).peekable();
        let found = match favoured.peek() {
            Some(_) => favoured.take(WORKERS_CONSIDERED).find(|(_, worker)| has_room(worker)),
            None => {
                let shunned = || cx.workers.by_load().next().filter(|_| except.is_none());
                others().next().or_else(shunned).filter(|(_, worker)| has_room(worker))
            }
        };
        Some(found?.0)
    }

    /// Gives each attempt that is far slower than its stage's others a rival, where a slot is idle.
    pub fn race_stragglers(&mut self, cx: &mut Context<'_>) {
        if self.journal.has_unsaved_pivot() {
            return;
        }
        let slow = |attempt: &&Attempt| {
            let entry = &self.ledger.stages[&attempt.stage];
            let alone = matches!(&entry.slices[attempt.slice].state, Slice::Running { attempts } if attempts.len() == 1);
            let usual = entry.timing.0.checked_div(entry.timing.1);
            alone
                && usual.is_some_and(|usual| {
                    cx.now - attempt.started_at > SHORTEST_STRAGGLER.max(usual * STRAGGLER_FACTOR)
                })
        };
        let idle = |worker: &Worker| {
            worker.running.len() as u32 + worker.running_for_others < worker.hello.slots.max(1)
        };
        for attempt in self.ledger.attempts.values().filter(slow).copied().collect::<Vec<_>>() {
            let holder = self.other_holder(cx, &attempt, idle);
            if let Some(worker) =
                holder.or_else(|| self.free_worker(cx, idle, Some(attempt.worker)))
            {
                self.dispatch(cx, attempt.stage, attempt.slice, worker);
            }
        }
    }

    fn dispatch(&mut self, cx: &mut Context<'_>, stage: StageId, slice: usize, worker: WorkerId) {
        let query = self.id;
        self.open(cx, worker);
        if let Some((entry, on)) = self.ledger.stages.get_mut(&stage).zip(cx.workers.get(worker)) {
            entry.locality.note_start(slice, on, cx.now);
        }
        let begun = Attempt { stage, slice, worker, started_at: cx.now };
        let attempt = self.ledger.begin(begun);
        self.trace.began(attempt, begun, cx.workers.get(worker).map_or("", |it| &it.hello.name));
        let planned = &self.ledger.stages[&stage].stage;
        let task = Task {
            query,
            stage,
            attempt,
            fragment: planned.fragment.clone(),
            slice: planned.slices[slice].slice.clone(),
            due: cx.shares.due(query, cx.workers.slots()),
        };
        cx.workers.update(worker, |worker| worker.running.insert((query, attempt)));
        let task = without_broadcasts(task, &self.ledger.stages[&stage].refused);
        for manifest in self.ledger.manifests_for(&task, worker) {
            cx.send(worker, Order::Seal { query, manifest });
        }
        cx.send(worker, Order::Run(task));
    }
}
