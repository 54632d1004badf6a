//! Which slice of a query runs next, and where.

use std::time::Duration;

use pivotwell_protocol::{FAR_TASKS_A_SLOT, Order, StageId, Task, WorkerId};

use crate::admission::Wait;
use crate::ledger::{Attempt, StageEntry};
use crate::poison::Allowed;
use crate::recovery::without_broadcasts;
use crate::run::{Context, Run};
use crate::shares::Need;
use crate::workers::{Worker, Workers};

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
pub const LOOKAHEAD: usize = 64;
/// How many of the least loaded workers to look at for tasks that would give way.
pub const WORKERS_CONSIDERED: usize = 16;
/// A query claims no more of the cluster's time in advance than this, so long ones advance side by
/// side, and a wrong estimate earns little.
const LONGEST_CLAIM: Duration = Duration::from_secs(2);
const ATTEMPTS_ON_TRIAL: usize = 4;

/// What came of a query's turn to start an attempt.
#[derive(Clone, Copy, PartialEq)]
pub enum Placing {
    Done,
    /// It has a slice that is ready, but no worker would do.
    NoRoom,
    NotReady,
}

impl Run {
    /// While it is held up it wants no slot time, and so saves up no claim.
    pub fn need(&self, workers: &Workers) -> Need {
        if self.trial.is_some_and(|trial| self.service >= trial) || self.is_ahead_of_client() {
            return Need { used: self.service, ..Need::default() };
        }
        let usual = |stage: &StageId| {
            let entry = &self.ledger.stages[stage];
            entry
                .timing
                .busy
                .checked_div(entry.timing.commits)
                .unwrap_or_else(|| workers.cost_calibration.expect(entry.stage.usual))
        };
        let waiting = (self.ledger.wanting.iter())
            .map(|stage| usual(stage) * self.ledger.stages[stage].waiting.len() as u32);
        let newest = self.ledger.attempts.values().next_back().map(|it| usual(&it.stage));
        let running = newest.unwrap_or_default() * self.ledger.attempts.len() as u32;
        let wanted = (waiting.sum::<Duration>() + running).min(LONGEST_CLAIM * workers.slots());
        Need { used: self.service, wanted, waits: self.wants_slots() }
    }

    /// Whether it has a slice to start, and may.
    pub fn wants_slots(&self) -> bool {
        let allowed =
            |trial| self.service < trial && self.ledger.attempts.len() < ATTEMPTS_ON_TRIAL;
        let held = self.journal.has_unsaved_pivot()
            || self.awaits_claims()
            || self.files.hold_up_the_query();
        !self.ledger.wanting.is_empty() && !held && self.trial.is_none_or(allowed)
    }

    /// What holds an admitted query up.
    pub fn wait(&self, now: Duration) -> Option<Wait> {
        if self.is_ahead_of_client() {
            return Some(Wait::Client);
        }
        if self.files.are_missing() {
            return Some(Wait::Holder);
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
    pub fn place_one(&mut self, cx: &mut Context<'_>) -> Placing {
        let (mut after, mut placing) = (None, Placing::NotReady);
        // Stages are launched in the order of need, and recomputed ones are older than any.
        while let Some(&stage) = self.ledger.wanting.iter().find(|&&stage| Some(stage) > after) {
            let before = (self.totals.attempts_retried, self.ledger.stages.len());
            let ready =
                self.ledger.stages[&stage].not_before <= cx.now && self.ensure_inputs(cx, stage);
            if self.outcome.is_some() || self.journal.has_unsaved_pivot() {
                return Placing::NotReady;
            }
            if let Some((slice, worker)) = ready.then(|| self.choose(cx, stage)).flatten() {
                self.dispatch(cx, stage, slice, worker);
                return Placing::Done;
            }
            if ready && !self.awaits_client(&self.ledger.stages[&stage]) {
                placing = Placing::NoRoom;
            }
            // Making sure of the inputs may have set other stages waiting.
            after = (before == (self.totals.attempts_retried, self.ledger.stages.len()))
                .then_some(stage);
        }
        placing
    }

    fn choose(&self, cx: &Context<'_>, stage: StageId) -> Option<(usize, WorkerId)> {
        let entry = &self.ledger.stages[&stage];
        let first = match self.poison.allows(self.id, stage, &self.ledger, cx.workers) {
            Allowed::Any if entry.copying.is_some() => {
                self.ledger.next_copy(entry, self.only_trusted(cx))?
            }
            Allowed::Any => *entry.waiting.first()?,
            Allowed::Only(suspect) => return self.choose_for_suspect(cx, stage, suspect),
            Allowed::None => return None,
        };
        // The client may itself be waiting, for a page that was lost in a takeover.
        let lost_page = match self.awaits_client(entry) {
            true => Some(self.releases.lost_among(stage, &entry.waiting)?),
            false => None,
        };
        // A task that waits beside the slots hides the round trip, but would prolong a stage's end.
        let extra = usize::from(entry.waiting.len() > cx.workers.slots() as usize);
        let rank = |query| cx.shares.rank(query, cx.workers.slots());
        let own = rank(self.id);
        let ahead = if entry.stage.slices[first].slice.is_far() { FAR_TASKS_A_SLOT } else { 0 };
        let has_room = |worker: &Worker| {
            let extra = extra.max(ahead * worker.hello.slots as usize);
            worker.has_room(extra, |query| query != self.id && rank(query) > own)
                || worker.lets_in(self.id, cx.shares)
        };
        let wanted = |id, worker: &Worker| {
            self.exclusions.favours(id, cx.now) && entry.suits(worker, cx.workers.slots())
        };
        let except = self.ledger.original_holder(entry, first);
        let free = self.free_worker(cx, wanted, has_room, except)?;
        if let Some(slice) = lost_page {
            return Some((slice, free));
        }
        if entry.locality.matters() {
            return entry.choose_holder(cx, free, wanted, has_room);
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
        let usable = |&id: &_| cx.workers.get(id).is_some_and(|it| wanted(id, it) && has_room(it));
        Some((first, near(first).filter(usable).unwrap_or(free)))
    }

    /// The worker that is least loaded has to make way for the shortest time.
    fn choose_for_suspect(
        &self,
        cx: &Context<'_>,
        stage: StageId,
        slice: usize,
    ) -> Option<(usize, WorkerId)> {
        let except = self.ledger.original_holder(&self.ledger.stages[&stage], slice);
        Some((slice, self.free_worker(cx, |_, _| true, |it| it.has_room(1, |_| false), except)?))
    }

    /// The active workers that this query has not excluded, the least loaded first.
    pub fn trusted<'a>(
        &'a self,
        cx: &'a Context<'_>,
    ) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
        cx.workers.by_load().filter(|(id, _)| !self.exclusions.excluded.contains(id))
    }

    /// The trusted worker, if there is just one.
    pub fn only_trusted(&self, cx: &Context<'_>) -> Option<WorkerId> {
        let mut trusted = self.trusted(cx).map(|(id, _)| id);
        trusted.next().filter(|_| trusted.next().is_none())
    }

    /// The least loaded worker that has room. Those that are not `wanted` are the last resort.
    pub fn free_worker(
        &self,
        cx: &Context<'_>,
        wanted: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
        except: Option<WorkerId>,
    ) -> Option<WorkerId> {
        let others = || self.trusted(cx).filter(|(id, _)| Some(*id) != except);
        let mut favoured = others().filter(|&(id, it)| wanted(id, it)).peekable();
        let found = match favoured.peek() {
            Some(_) => favoured.take(WORKERS_CONSIDERED).find(|(_, worker)| has_room(worker)),
            None => {
                let excluded = || cx.workers.by_load().next().filter(|_| except.is_none());
                others().next().or_else(excluded).filter(|(_, worker)| has_room(worker))
            }
        };
        Some(found?.0)
    }

    pub fn dispatch(
        &mut self,
        cx: &mut Context<'_>,
        stage: StageId,
        slice: usize,
        worker: WorkerId,
    ) {
        let query = self.id;
        self.open(cx, worker);
        if let Some((entry, on)) = self.ledger.stages.get_mut(&stage).zip(cx.workers.get(worker)) {
            entry.locality.note_start(slice, on, cx.now);
        }
        let begun = Attempt { stage, slice, worker, started_at: cx.now };
        let attempt = self.ledger.begin(begun);
        self.trace.began(attempt, begun, cx.workers.get(worker).map_or("", |it| &it.hello.name));
        cx.workers.get(worker).inspect(|it| self.trace.expenses.began(attempt, begun, &it.hello));
        let planned = &self.ledger.stages[&stage].stage;
        let writes = self.ledger.stages[&stage].is_result() && self.planner.writes_files();
        let mut task = Task {
            // The driver knows which they are.
            disks: writes.then(Vec::new),
            query,
            stage,
            attempt,
            fragment: planned.fragment.clone(),
            slice: planned.slices[slice].slice.clone(),
            alone: self.poison.begin(attempt, &begun),
            due: cx.shares.rank(query, cx.workers.slots()).0,
        };
        self.files.redirect(&mut task);
        self.order_holders(cx, &mut task, &begun);
        cx.workers.assign(worker, (query, attempt));
        let task = without_broadcasts(task, &self.ledger.stages[&stage].refused);
        for manifest in self.ledger.manifests_for(&task, worker) {
            cx.send(worker, Order::Seal { query, manifest });
        }
        cx.send(worker, Order::Run(task));
    }
}
