//! Which slice of a query runs next, and where.

use std::time::Duration;

use pivotwell_protocol::{Order, StageId, Task, WorkerId};

use crate::ledger::{Attempt, Slice};
use crate::recovery::without_broadcasts;
use crate::run::{Context, Run};
use crate::workers::Worker;

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
const LOOKAHEAD: usize = 64;
/// A query that has had less slot time than this does not wait for a slot to come free.
const SHORT_QUERY: Duration = Duration::from_millis(100);
/// An attempt is a straggler once it has taken this many times its stage's average, and this long.
const STRAGGLER_FACTOR: u32 = 3;
const SHORTEST_STRAGGLER: Duration = Duration::from_millis(100);

impl Run {
    /// Starts one attempt if it can.
    pub fn place_one(&mut self, cx: &mut Context<'_>) -> bool {
        let mut after = None;
        // Stages are launched in the order of need, and recomputed ones are older than any.
        while let Some(&stage) = self.ledger.wanting.iter().find(|&&stage| Some(stage) > after) {
            let before = (self.totals.attempts_retried, self.ledger.stages.len());
            let ready =
                self.ledger.stages[&stage].not_before <= cx.now && self.ensure_inputs(cx, stage);
            if self.outcome.is_some() {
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
        if entry.is_result()
            && entry.slices[first].places.is_none()
            && !self
                .releases
                .admits(first, self.collecting.values().map(|it| it.outputs[0].size.bytes).sum())
        {
            return None;
        }
        // A task that waits beside the slots hides the round trip, but would prolong a stage's end.
        let plenty = entry.waiting.len() > cx.workers.slots() as usize;
        let extra = usize::from(plenty)
            + usize::from(self.service < SHORT_QUERY && self.ledger.attempts.is_empty());
        let free = self.free_worker(cx, extra, self.ledger.original_holder(entry, first))?;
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
            self.suspicions.favours(id, cx.now)
                && cx.workers.get(id).is_some_and(|worker| worker.has_room(extra))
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

    /// The least loaded worker, if it has room. Slow or shunned ones are the last resort.
    fn free_worker(
        &self,
        cx: &Context<'_>,
        extra: usize,
        except: Option<WorkerId>,
    ) -> Option<WorkerId> {
        let others = || self.trusted(cx).filter(|(id, _)| Some(*id) != except);
        let trusted = others()
            .find(|(id, _)| self.suspicions.favours(*id, cx.now))
            .or_else(|| others().next());
        let (id, worker) =
            trusted.or_else(|| cx.workers.by_load().next().filter(|_| except.is_none()))?;
        worker.has_room(extra).then_some(id)
    }

    /// Gives each attempt that is far slower than its stage's others a rival, where a slot is idle.
    pub fn race_stragglers(&mut self, cx: &mut Context<'_>) {
        let slow = |attempt: &&Attempt| {
            let entry = &self.ledger.stages[&attempt.stage];
            let alone = matches!(&entry.slices[attempt.slice].state, Slice::Running { attempts } if attempts.len() == 1);
            let usual = entry.timing.0.checked_div(entry.timing.1);
            alone
                && usual.is_some_and(|usual| {
                    cx.now - attempt.started_at > SHORTEST_STRAGGLER.max(usual * STRAGGLER_FACTOR)
                })
        };
        for attempt in self.ledger.attempts.values().filter(slow).copied().collect::<Vec<_>>() {
            if let Some(worker) = self.free_worker(cx, 0, Some(attempt.worker)) {
                self.dispatch(cx, attempt.stage, attempt.slice, worker);
            }
        }
    }

    fn dispatch(&mut self, cx: &mut Context<'_>, stage: StageId, slice: usize, worker: WorkerId) {
        let query = self.id;
        if self.opened.insert(worker) {
            cx.send(worker, Order::Open { query, program: self.program.clone() });
        }
        for exchange in self.ledger.stages[&stage].reads.clone() {
            if let Some(manifest) = self.ledger.manifest_for(exchange, worker) {
                cx.send(worker, Order::Seal { query, manifest });
            }
        }
        let attempt = self.ledger.begin(Attempt { stage, slice, worker, started_at: cx.now });
        let planned = &self.ledger.stages[&stage].stage;
        let task = Task {
            query,
            stage,
            attempt,
            fragment: planned.fragment.clone(),
            slice: planned.slices[slice].slice.clone(),
        };
        cx.workers.update(worker, |worker| worker.running.insert((query, attempt)));
        cx.send(worker, Order::Run(without_broadcasts(task, &self.ledger.stages[&stage].refused)));
    }
}
