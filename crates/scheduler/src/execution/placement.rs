//! Which slice of a query runs next, and where.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    FAR_TASKS_A_SLOT, Manifest, Order, Route, Source, StageId, Task, WorkerId,
};

use super::recovery::without_broadcasts;
use super::{QueryExecution, QueryState};
use crate::admission::Wait;
use crate::context::Context;
use crate::deployment::route_through;
use crate::event::Action;
use crate::journal::Entry;
use crate::ledger::{Attempt, LAST_PLANNED_STAGE, StageEntry, is_copier};
use crate::locality::{Choice, LOOKAHEAD};
use crate::poison::Allowed;
use crate::scan_task::ScanTask;
use crate::serve_credit::Loan;
use crate::shares::Length;
use crate::workers::{Worker, Workers};

/// How many of the least loaded workers to look at for tasks that would give way.
pub const WORKERS_CONSIDERED: usize = 16;
/// How many of its oldest waiting stages a busy query looks at after each event. A deep recursion
/// that has lost its worker has thousands, each of which waits for the one before.
pub const STAGES_CONSIDERED: usize = 128;
/// Of its oldest so many, one goes first if it wants so many times less slot time than the oldest.
const STAGES_COMPARED: usize = 8;
const FAR_SMALLER: f64 = 8.0;
/// The most attempts that a queued query runs at once, on its admission budget.
const ATTEMPTS_WHILE_QUEUED: usize = 4;

/// What came of a query's turn to start an attempt.
#[derive(Clone, Copy, PartialEq)]
pub enum Placing {
    Done,
    /// It has had more of a long scan cut, or a slice divided, and can be asked again.
    Cut,
    Divided,
    /// It has balanced a scan's slices among so many holders, and can be asked again.
    Balanced(usize),
    /// It has a slice that is ready, but no worker would do.
    NoRoom,
    /// The same, though some worker has room: the slice waits for one that has its files.
    NoHolder,
    NotReady,
}

impl Placing {
    pub const OFFER: usize = 16;

    /// How far it shows that later queries have no use for the room either, where [`Self::OFFER`] is
    /// one query's word for that. Other queries have other holders, and are worth asking while a slot is idle.
    pub fn offers(self, is_any_idle: bool) -> usize {
        match self {
            Self::NoHolder if is_any_idle => 1,
            Self::NoRoom | Self::NoHolder => Self::OFFER,
            _ => 0,
        }
    }

    /// About what it has cost, in attempts started. `None` if the query cannot go on.
    pub fn effort(self) -> Option<usize> {
        match self {
            Self::Done => Some(1),
            Self::Cut => Some(48),
            Self::Divided => Some(2),
            Self::Balanced(holders) => Some(holders / 16),
            Self::NoRoom | Self::NoHolder | Self::NotReady => None,
        }
    }
}

impl QueryExecution {
    /// Whether the query has a slice to start, and may start it.
    pub fn wants_slots(&self) -> bool {
        let allowed = match self.is_parked() {
            true => self.wants_copies(),
            false => {
                !self.is_queued()
                    || self.has_admission_budget_left()
                        && self.ledger.attempts().len() < ATTEMPTS_WHILE_QUEUED
            }
        };
        let held = self.journal.has_unsaved_pivot()
            || self.is_suspended()
            || self.is_held_back()
            || self.awaits_claims()
            || self.files.hold_up_the_query();
        !self.ledger.wanting().is_empty() && !held && allowed
    }

    /// How many tasks it may send a worker whose slots are full. Readers that have yet to find their
    /// holder late may have all the usual places, so there is one more for the first second source.
    /// So may readers that wait for a lost output.
    pub fn most_beside_slots(&self) -> usize {
        let relieves = self.stalls.does_without_any() && !self.ledger.runs_a_second_source();
        1 + usize::from(relieves || self.ledger.has_awaited)
    }

    /// What holds an admitted query up.
    pub fn wait(&self, now: Duration) -> Option<Wait> {
        if let Some(cause) = self.parked_for() {
            return Some(Wait::Parked(cause));
        }
        if self.is_ahead_of_client() {
            return Some(Wait::Client);
        }
        if self.is_suspended() {
            return Some(Wait::Scratch);
        }
        if self.files.are_missing() {
            return Some(Wait::Holder);
        }
        if !self.is_at_rest() {
            return None;
        }
        if self.is_held_back() {
            return Some(Wait::Room);
        }
        if self.journal.is_awaited() {
            return Some(Wait::Catalog);
        }
        let Some(stage) = self.ledger.wanting().first() else {
            let is_finishing = matches!(self.state, QueryState::Finishing(..));
            return (is_finishing || self.releases.unfetched() > 0).then_some(Wait::Client);
        };
        Some(match self.ledger.stage(*stage) {
            entry if entry.not_before > now => Wait::Retry,
            _ => Wait::Slots,
        })
    }

    /// Whether no attempt is running or being fetched.
    pub(super) fn is_at_rest(&self) -> bool {
        self.ledger.attempts().len() == self.releases.unfetched()
    }

    pub(super) fn is_ahead_of_client(&self) -> bool {
        let wanting = self.ledger.wanting();
        !wanting.is_empty() && wanting.iter().all(|it| self.awaits_client(self.ledger.stage(*it)))
    }

    fn awaits_client(&self, entry: &StageEntry) -> bool {
        entry.is_result()
            && entry.waiting.first().is_some_and(|&first| {
                entry.slices[first].places.is_none() && !self.releases.admits(first)
            })
    }

    /// If all its waiting slices are for a few holders: those, each with the number of its tasks.
    pub fn few_holders(&self, workers: &Workers) -> Option<Vec<(WorkerId, usize)>> {
        let wanting = self.ledger.wanting();
        let entry = self.ledger.stage(*wanting.first().filter(|_| wanting.len() == 1)?);
        let disks = entry.locality.few_disks().filter(|_| entry.stage.uncut() == 0)?;
        disks.map(|disk| workers.with_disk(disk).map(|(id, it)| (id, it.running.len()))).collect()
    }

    /// Starts one attempt if it can, or cuts slices toward one.
    pub fn place_one(&mut self, cx: &mut Context<'_>) -> Placing {
        let (mut after, mut placing) = (None, Placing::NotReady);
        let mut passed_over = 0;
        let mut small = self.far_smaller_stage(cx).filter(|_| !self.is_parked());
        while let Some(stage) = small.or_else(|| self.next_wanting(after))
            && (is_copier(stage) || !self.is_parked())
        {
            let is_early = small.take().is_some();
            let before = self.reopenings();
            let ready =
                self.ledger.stage(stage).not_before <= cx.now && self.ensure_inputs(cx, stage);
            if self.state.has_ended() || self.journal.has_unsaved_pivot() {
                return Placing::NotReady;
            }
            self.ledger.assign_stripes(stage, cx.workers);
            match ready.then(|| self.choose(cx, stage, is_early)).flatten() {
                Some(Choice::Run(slice, _))
                    if !self.ledger.has_relayed_inputs(self.ledger.stage(stage), slice) => {}
                Some(Choice::Run(slice, worker) | Choice::RunFromAfar(slice, worker, _))
                    if self.divide_if_long(cx, stage, (slice, worker)) =>
                {
                    return if self.is_planner_away() {
                        Placing::NotReady
                    } else {
                        Placing::Divided
                    };
                }
                Some(Choice::Run(slice, worker)) => {
                    self.dispatch(cx, stage, slice, worker, None);
                    return Placing::Done;
                }
                Some(Choice::RunFromAfar(slice, worker, loan)) => {
                    self.dispatch(cx, stage, slice, worker, Some(loan));
                    return Placing::Done;
                }
                Some(Choice::Balance(outlooks)) => {
                    if let Some(locality) = self.ledger.locality_mut(stage) {
                        locality.rebalance(&outlooks, cx.now);
                    }
                    return Placing::Balanced(outlooks.len());
                }
                Some(Choice::AwaitHolder) => placing = Placing::NoHolder,
                None if ready && !self.awaits_client(self.ledger.stage(stage)) => {
                    placing = Placing::NoRoom;
                }
                Some(Choice::CutMore) if self.is_planner_away() => {}
                Some(Choice::CutMore) => {
                    let equals = cx.shares.equals_of(self.term.query);
                    self.enter(cx, &Entry::Cut(stage, cx.workers.stretch.factor_among(equals)));
                    return Placing::Cut;
                }
                None => {}
            }
            if is_early {
                continue;
            }
            // Making sure of the inputs may have set other stages waiting.
            after = (before == self.reopenings()).then_some(stage);
            passed_over = if after.is_some_and(|it| !is_copier(it)) { passed_over + 1 } else { 0 };
            // The end of an attempt brings another turn. A reader of a late holder may not end by itself.
            if passed_over >= STAGES_CONSIDERED
                && !self.is_at_rest()
                && !self.stalls.does_without_any()
            {
                break;
            }
        }
        placing
    }

    /// Stages are launched in the order of need, and recomputed ones are older than any. Copies go first
    /// of all, since they are of use only if they are there before a loss. Thousands of stages can be
    /// wanting after a loss in a recursion, so this must not visit them all.
    fn next_wanting(&self, after: Option<StageId>) -> Option<StageId> {
        let next = self.ledger.next_wanting(after.or(Some(LAST_PLANNED_STAGE)));
        let is_planned = |it: &StageId| !is_copier(*it);
        match after.is_none_or(is_copier) {
            true => next.or(self.ledger.next_wanting(None).filter(is_planned)),
            false => next.filter(is_planned),
        }
    }

    /// A later stage that wants far less than the oldest. What waits for it can then run beside that one,
    /// and not on a few slots after it.
    fn far_smaller_stage(&self, cx: &Context<'_>) -> Option<StageId> {
        let stages = self.ledger.wanting().iter().take(STAGES_COMPARED);
        let mut stages =
            stages.map(|&id| (id, self.ledger.stage(id))).filter(|it| it.1.is_planned());
        let (_, oldest) =
            stages.next().filter(|it| it.1.backlog() > cx.workers.slots() as usize)?;
        let work = |it: &StageEntry| {
            Some(it.expected(*it.waiting.first()?, cx).as_secs_f64() * it.backlog() as f64)
        };
        let is_smaller = |it: &StageEntry| Some(FAR_SMALLER * work(it)? < work(oldest)?);
        stages.find(|it| is_smaller(it.1) == Some(true)).map(|it| it.0)
    }

    /// Changes whenever a stage is set waiting for the sake of another.
    fn reopenings(&self) -> (u64, usize, usize) {
        (self.totals.attempts_retried, self.ledger.stages().len(), self.ledger.wanting().len())
    }

    /// A stage that `is_early` goes before an older one, which would refill each place beside the slots.
    fn choose(&self, cx: &Context<'_>, stage: StageId, is_early: bool) -> Option<Choice> {
        let entry = self.ledger.stage(stage);
        // The workers that its slices are cut for. A query that gets few slots has little use for a choice.
        let takers = cx.workers.count().clamp(1, 1 + self.ledger.attempts().len());
        if entry.is_short_of_slices(takers) {
            return Some(Choice::CutMore);
        }
        let first = match self.poison.allows(self.term.query, stage, &self.ledger, cx.workers) {
            Allowed::Any if entry.copying.is_some() => {
                self.ledger.next_copy(entry, self.exclusions.only_trusted(cx.workers))?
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
        // A slice that runs again waits there too, or the readers that wait for it would take each place.
        let extra = match self.ledger.first_holder(stage, first) {
            Some(_) => self.most_beside_slots(),
            None if self.ledger.has_awaited && self.ledger.has_committed(&entry.slices[first]) => {
                self.most_beside_slots()
            }
            None => usize::from(
                entry.backlog() > cx.workers.slots() as usize || is_early || is_copier(stage),
            ),
        };
        let rank = |query| cx.shares.rank(query, cx.workers.slots());
        let own = rank(self.term.query);
        let length = cx.shares.length(self.term.query, cx.workers.slots());
        let ahead = if entry.stage.is_far() { FAR_TASKS_A_SLOT } else { 0 };
        let is_recovery = self.ledger.has_committed(&entry.slices[first]) || !entry.is_planned();
        // Running slices of the result are beyond the client's window, so they get no kept places.
        let streams = entry.is_result() && entry.slices.len() > 1;
        let room = if streams { Length::Long } else { length };
        let has_room = |worker: &Worker| {
            // Another reader would stall too, and take the room that a second source needs.
            if !is_recovery && !worker.is_idle() && worker.held_up.contains(&self.term.query) {
                return false;
            }
            let extra = extra
                .max(ahead * worker.hello.slots as usize)
                .max(entry.relays_beside_slots(worker));
            worker.has_room_for(room, extra, |query| query != self.term.query && rank(query) > own)
                || worker.lets_in(self.term.query, cx.shares)
        };
        let is_usable = |id, worker: &Worker| self.may_use(cx, length, id, worker);
        let wanted = |id, worker: &Worker| {
            is_usable(id, worker)
                && self.exclusions.favours(id, cx.now)
                && entry.suits(worker, first, cx.workers.slots())
        };
        let except = self.ledger.original_holder(entry, first);
        let free = self.free_worker(cx, wanted, has_room, except)?;
        if let Some(slice) = lost_page {
            return Some(Choice::Run(slice, free));
        }
        if entry.homes.is_some() {
            return self
                .choose_home(cx, entry, free, is_usable, has_room)
                .or(Some(Choice::AwaitHolder));
        }
        if entry.locality.matters() {
            return entry
                .holders(cx, is_usable)
                .choose(free, takers, has_room)
                .or(Some(Choice::AwaitHolder));
        }
        let near = |slice: usize| entry.stage.slices[slice].near;
        if near(first).is_none() {
            return Some(Choice::Run(first, free));
        }
        if let Some(&slice) =
            entry.waiting.iter().take(LOOKAHEAD).find(|&&slice| near(slice) == Some(free))
        {
            return Some(Choice::Run(slice, free));
        }
        let usable = |&id: &_| cx.workers.get(id).is_some_and(|it| wanted(id, it) && has_room(it));
        Some(Choice::Run(first, near(first).filter(usable).unwrap_or(free)))
    }

    /// Whether a query of this `length` would have `worker` scan its own files, however slow it is.
    pub(super) fn may_use(
        &self,
        cx: &Context<'_>,
        length: Length,
        id: WorkerId,
        worker: &Worker,
    ) -> bool {
        self.exclusions.allows(id, cx.now)
            && !(length != Length::Long && worker.is_quiet(cx.now))
            && !cx.workers.is_short_of_scratch(worker)
    }

    /// A slice that is suspected of crashing workers runs alone, so it goes to the least loaded
    /// worker, which has the least to finish first.
    fn choose_for_suspect(&self, cx: &Context<'_>, stage: StageId, slice: usize) -> Option<Choice> {
        let except = self.ledger.original_holder(self.ledger.stage(stage), slice);
        Some(Choice::Run(
            slice,
            self.free_worker(cx, |_, _| true, |it| it.has_room(1, |_| false), except)?,
        ))
    }

    /// The least loaded worker that has room. Those that are not `wanted` are the last resort.
    pub(super) fn free_worker(
        &self,
        cx: &Context<'_>,
        wanted: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
        except: Option<WorkerId>,
    ) -> Option<WorkerId> {
        let others = || self.exclusions.trusted(cx.workers).filter(|(id, _)| Some(*id) != except);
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

    /// For the worker that has just been given `manifest`.
    fn route_for(&self, cx: &Context<'_>, manifest: &Manifest) -> Route {
        if manifest.only.is_some() || !self.planner.spreads(manifest.exchange) {
            return Route::new();
        }
        route_through(cx, self.ledger.newest_route(manifest.exchange))
    }

    pub(super) fn dispatch(
        &mut self,
        cx: &mut Context<'_>,
        stage: StageId,
        slice: usize,
        worker: WorkerId,
        loan: Option<Loan>,
    ) {
        let query = self.term.query;
        self.open(cx, worker);
        if let Some((on, locality)) = cx.workers.get(worker).zip(self.ledger.locality_mut(stage)) {
            locality.note_start(slice, (worker, on), cx.now);
        }
        let begun = Attempt { stage, slice, worker, started_at: cx.now };
        let attempt = self.ledger.begin(begun);
        self.trace.began(attempt, begun, cx.workers.get(worker).map_or("", |it| &it.hello.name));
        cx.workers.get(worker).inspect(|it| self.trace.expenses.began(attempt, begun, &it.hello));
        let planned = &self.ledger.stage(stage).stage;
        let writes = self.ledger.stage(stage).is_result() && self.planner.writes_files();
        let (scan, build_tables) = (planned.scan.clone(), planned.build_tables.clone());
        let positions = planned.slices[slice].positions.clone();
        let mut task = Task {
            // The driver fills in the disks that a write stores its files on.
            disks: writes.then(Vec::new),
            place: planned.place_of(slice),
            home: self.ledger.stage(stage).locality.home_of(slice, cx.workers),
            own_keys: Vec::new(),
            is_relay: planned.is_relay,
            query,
            stage,
            attempt,
            fragment: self.ledger.stage(stage).fragment_for(slice),
            slice: planned.slices[slice].slice.clone(),
            build_files: Vec::new(),
            alone: self.poison.begin(attempt, &begun),
            readers: self.ledger.likely_readers(stage, cx.workers.count(), cx.workers.slots()),
            due: cx.shares.rank(query, cx.workers.slots()).0,
            expected: self.ledger.stage(stage).expected(slice, cx),
        };
        // A lookup that has committed is the result for good, so a lost page of it must be made whole.
        if task.fragment.lookup().is_some()
            && self.ledger.slice(stage, slice).places.is_some()
            && let Source::Lookup(lookup) = &mut Arc::make_mut(&mut task.fragment).source
        {
            lookup.limits = None;
        }
        cx.workers.assign(worker, (query, attempt));
        if let Some(loan) = loan {
            cx.workers.serve_credits.lend(loan, worker, (query, attempt));
        }
        let task = without_broadcasts(task, &self.ledger.stage(stage).refused);
        self.deployment.tell_moves(cx, worker, query, self.ledger.moves());
        for manifest in self.ledger.manifests_for(&task, worker) {
            let route = self.route_for(cx, &manifest);
            cx.send(worker, Order::Seal { query, manifest, route });
        }
        if scan.is_none() && build_tables.is_empty() {
            return cx.send(worker, Order::Run(task));
        }
        let task = Box::new(ScanTask {
            task,
            scan,
            positions,
            build_tables,
            refused: self.ledger.stage(stage).refused.clone(),
            found: self.files.found(),
            serving: cx.workers.serving_disks(),
            own_disk: cx.workers.get(worker).map(|worker| worker.hello.disk.id),
            raced: self.ledger.raced_by(&begun),
            lender: loan.map(|it| it.holder),
        });
        cx.actions.extend(task.own_disk.map(|_| Action::SendScan { worker, task }));
    }
}
