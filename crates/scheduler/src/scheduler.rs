//! The state machine over all queries: it routes events, admits queries and shares out the slots.

mod forecasts;
mod line;
mod pauses;
mod room;
mod scratch;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Capacity;
use pivotwell_protocol::profile::{DiscardReason, Profile, Progress};
use pivotwell_protocol::{
    Error, Failure, Hello, Order, Payer, QueryId, Report, SqlState, Term, Totals, UserLimits, Wear,
    Weights, WorkerId,
};

use self::forecasts::Forecasts;
use self::line::Line;
use self::pauses::{Ahead, Pauses, is_crowded};
use self::scratch::ScratchSpace;
use crate::admission::{Admission, Elsewhere, Limits, Wait};
use crate::context::Context;
use crate::due::DueOrders;
use crate::event::{Action, Event};
use crate::execution::{Outcome, Placing, QueryExecution, WORKERS_CONSIDERED};
use crate::poison;
use crate::restarts::{self, Reliance, Restarts};
use crate::shares::{Length, Shares};
use crate::workers::{Worker, Workers};

/// A gap between two steps that means the coordinator itself stood still.
const OWN_LAPSE: Duration = Duration::from_millis(300);
/// Room that so many queries have turned down is not offered to the rest before the next tick.
const MOST_OFFERS: usize = 8 * Placing::OFFER;
/// About half a millisecond.
const EFFORT_A_STEP: usize = 64;
/// A query whose client has read nothing for this long gives up its place.
const PARKED_AFTER: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Scheduler {
    limits: Limits,
    workers: Workers,
    /// Every query that has not ended, admitted or queued.
    running: BTreeMap<QueryId, QueryExecution>,
    wanting: Line,
    pauses: Pauses,
    /// The queries that have put reports off while their planners were away. Each step lets the first catch up.
    behind: VecDeque<QueryId>,
    admission: Admission,
    shares: Shares,
    due_orders: DueOrders,
    restarts: Restarts,
    scratch: ScratchSpace,
    forecasts: Forecasts,
    /// By name, the workers that must hand a replica of the catalog over before they leave.
    catalog_replicas: BTreeSet<String>,
    /// The names of the workers that last went without a drain. They may be back.
    vanished: BTreeSet<String>,
    now: Duration,
    /// When there last was an active worker, or nothing to wait for one.
    served_at: Duration,
    /// What the current step has spent on placing, as in [`Placing::effort`].
    effort: usize,
}

impl Scheduler {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// `now` is the time since any fixed moment. It must not go back, and a [`Event::Tick`] is
    /// expected every 100 ms at least.
    pub fn step(&mut self, now: Duration, event: Event) -> Vec<Action> {
        self.step_all(now, [event])
    }

    /// As [`Self::step_briefly`], but does all planning, fills all the slots that it can, and names all files.
    pub fn step_all(
        &mut self,
        now: Duration,
        events: impl IntoIterator<Item = Event>,
    ) -> Vec<Action> {
        let mut actions = self.step_while(now, events, Self::has_more_to_place);
        let mut done = 0;
        while let Some(at) = actions[done..].iter().position(|it| matches!(it, Action::Plan(_))) {
            done += at;
            if let Action::Plan(planning) = actions.remove(done) {
                actions.extend(self.step_while(now, [planning.run()], Self::has_more_to_place));
            }
        }
        actions
    }

    /// As [`Self::step_all`], but leaves planning to the caller, and catching up to later steps.
    pub fn step_and_place(
        &mut self,
        now: Duration,
        events: impl IntoIterator<Item = Event>,
    ) -> Vec<Action> {
        self.step_while(now, events, Self::is_out_of_effort)
    }

    fn step_while(
        &mut self,
        now: Duration,
        events: impl IntoIterator<Item = Event>,
        has_more: fn(&Self) -> bool,
    ) -> Vec<Action> {
        let mut actions = self.step_briefly(now, events);
        while has_more(self) {
            actions.extend(self.step_briefly(now, []));
        }
        let named = actions.into_iter().map(|action| match action {
            Action::SendScan { worker, task } => Action::Send { worker, order: task.into_order() },
            other => other,
        });
        named.collect()
    }

    /// Whether the last step ran out of effort. Any next step goes on from there, even
    /// one with no event.
    pub fn has_more_to_place(&self) -> bool {
        self.is_out_of_effort() || !self.behind.is_empty()
    }

    fn is_out_of_effort(&self) -> bool {
        self.effort >= EFFORT_A_STEP
    }

    /// Takes events that have queued up, and shares out the slots once for all of them. That is most
    /// of a step's cost, so the further behind a caller is, the faster it catches up.
    ///
    /// It starts only a few dozen attempts, so that other queries' events can come between.
    pub fn step_briefly(
        &mut self,
        now: Duration,
        events: impl IntoIterator<Item = Event>,
    ) -> Vec<Action> {
        let lapse = now.saturating_sub(std::mem::replace(&mut self.now, now));
        if lapse > OWN_LAPSE {
            self.workers.forgive(lapse);
            self.served_at = now.min(self.served_at + lapse);
            self.running.values_mut().for_each(|execution| execution.forgive(lapse));
        }
        let (mut actions, mut quiet) = (Vec::new(), !self.has_more_to_place());
        self.effort = 0;
        let slots = self.workers.slots();
        self.shares.keep_ranks(is_crowded(slots, self.running.len()), slots, now);
        let behind = self.behind.front().copied();
        for event in events {
            quiet &=
                matches!(event, Event::Tick | Event::Reported { report: Report::Heartbeat(_), .. });
            self.handle(event, &mut actions);
        }
        if let Some(query) = behind {
            self.behind.retain(|&other| other != query);
            self.with_query(query, &mut actions, QueryExecution::catch_up);
        }
        if !quiet || !actions.is_empty() {
            self.admit_and_place(&mut actions, MOST_OFFERS);
        }
        actions
    }

    /// The caller's thread has spent so much more processor `time` on steps. If it never says, a crowd's
    /// slices go by the number of attempts alone.
    pub fn note_own_time(&mut self, time: Duration) {
        if is_crowded(self.workers.slots(), self.running.len()) {
            self.workers.stretch.note_busy(time);
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.workers.iter().map(|(_, worker)| worker)
    }

    pub fn capacity(&self) -> Option<Capacity> {
        self.workers.capacity(self.running.len() as u32)
    }

    pub fn totals(&self, query: QueryId) -> Option<Totals> {
        self.running.get(&query).map(QueryExecution::totals)
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// From now on it admits only within what the other coordinators leave. Returns how many
    /// queries it has admitted already.
    pub fn share_limits(&mut self, elsewhere: Elsewhere) -> usize {
        self.admission.share(elsewhere)
    }

    pub fn set_user_limits(&mut self, for_all: UserLimits, by_user: BTreeMap<String, UserLimits>) {
        self.admission.set_user_limits(for_all, by_user);
    }

    /// Unless it is, [`Self::check_room_for`] refuses nobody.
    pub fn is_queue_full(&self) -> bool {
        self.admission.is_queue_full(&self.limits)
    }

    pub fn set_weights(&mut self, for_all: Weights, by_user: BTreeMap<String, Weights>) {
        self.shares.set_weights(for_all, by_user);
    }

    /// Fails if a new query of `user` would be refused at once.
    pub fn check_room_for(&self, user: &str) -> Result<(), Error> {
        match self.admission.would_refuse(user, &self.limits) {
            true => Err(self.limits.refusal()),
            false => Ok(()),
        }
    }

    pub fn limits_of(&self, user: &str) -> UserLimits {
        *self.admission.limits_of(user)
    }

    /// Whether it has given up its place, because it is parked or its client does not read.
    pub fn is_parked(&self, query: QueryId) -> bool {
        self.admission.is_parked(query)
    }

    pub fn is_queued(&self, query: QueryId) -> bool {
        self.running.get(&query).is_some_and(QueryExecution::is_queued)
    }

    pub fn wait(&self, query: QueryId) -> Option<Wait> {
        let execution = self.running.get(&query)?;
        let no_workers = (self.workers.slots() == 0).then_some(Wait::Workers);
        self.admission.wait(query).or(no_workers).or_else(|| execution.wait(self.now))
    }

    pub fn progress(&self, query: QueryId) -> Option<Progress> {
        self.running.get(&query).map(QueryExecution::slices)
    }

    /// The time of the last step.
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn older_than(&self, age: Duration) -> Vec<QueryId> {
        let old = self.running.iter().filter(|(_, execution)| execution.age(self.now) >= age);
        old.map(|(&query, _)| query).collect()
    }

    pub fn queued(&self) -> usize {
        self.running.keys().filter(|&&query| self.is_queued(query)).count()
    }

    /// A running query, as of the last step.
    pub fn profile(&self, query: QueryId) -> Option<Profile> {
        self.running.get(&query).and_then(|execution| execution.profile(self.now))
    }

    /// Checks the ledger of every query, at a cost that grows with all of their slices. Each query
    /// also checks its own now and then, so this is for tests, which call it after every step.
    pub fn check_invariants(&self) -> Result<(), Error> {
        self.running.values().try_for_each(|execution| execution.ledger().check())
    }

    fn handle(&mut self, event: Event, actions: &mut Vec<Action>) {
        match event {
            Event::Submitted { query, user, planner, program, recoverable } => {
                let execution =
                    QueryExecution::new(Term::first(query), planner, program, recoverable);
                self.submit(execution, user.into(), actions);
                self.with_query(query, actions, QueryExecution::start);
            }
            Event::TakenOver { user, query: replayed } => {
                let query = replayed.0.term().query;
                self.submit(replayed.0, user.into(), actions);
                self.with_query(query, actions, QueryExecution::claim);
            }
            Event::Stopped { query, error } => {
                self.with_query(query, actions, |execution, _| execution.fail(error));
            }
            Event::Budgeted { query, budget } => {
                self.with_query(query, actions, |execution, _| execution.set_budget(budget))
            }
            Event::Directed { query, directive } => {
                self.with_query(query, actions, |execution, cx| {
                    execution.take_directive(cx, directive)
                })
            }
            Event::Saved { query } => {
                self.with_query(query, actions, |execution, _| execution.saved())
            }
            Event::Reported { worker, report } => self.report(worker, report, actions),
            Event::Disconnected { worker } => self.remove_worker(worker, actions),
            Event::Collected { query, attempt, outcome } => {
                self.with_query(query, actions, |execution, cx| {
                    execution.take_outcome(cx, attempt, Outcome::Collected(outcome))
                })
            }
            Event::Planned { query, planned } if self.running.contains_key(&query) => {
                self.with_query(query, actions, |execution, cx| execution.planned(cx, *planned))
            }
            Event::Planned { planned, .. } => actions.push(Action::Free(planned)),
            Event::Located { query, files } => {
                self.with_query(query, actions, |execution, cx| execution.located(cx, files))
            }
            Event::Consumed { query, rows } => {
                self.with_query(query, actions, |execution, cx| execution.confirmed(cx, rows))
            }
            Event::Tick => self.tick(actions),
        }
    }

    fn submit(&mut self, mut execution: QueryExecution, user: Arc<str>, actions: &mut Vec<Action>) {
        let query = execution.term().query;
        let scratch_percent = self.admission.limits_of(&user).scratch_percent;
        execution.charge_to(Payer { user: user.to_string(), scratch_percent });
        execution.enqueue(self.limits.admission_budget);
        self.running.insert(query, execution);
        self.shares.open(query, user.clone());
        self.admission.enqueue(query, user);
        self.check_program(query, |_| true, actions);
        self.admit(actions);
        if let Some(excess) = self.admission.excess(&self.limits) {
            let refusal = self.limits.refusal();
            self.with_query(excess, actions, |execution, _| execution.fail(refusal));
        }
    }

    /// Fails the query, or others, unless workers can hold its program beside those that `count`.
    fn check_program(
        &mut self,
        query: QueryId,
        count: impl Fn(QueryId) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let Some(execution) = self.running.get(&query) else { return };
        let others = self.running.values().map(QueryExecution::program);
        let others = others.filter(|it| it.query != query && count(it.query));
        let failing = poison::check_program(&execution.program(), others, &self.workers);
        for (query, error) in failing.unwrap_or_else(|refusal| vec![(query, refusal)]) {
            self.with_query(query, actions, |execution, _| execution.fail(error));
        }
    }

    fn report(&mut self, worker: WorkerId, report: Report, actions: &mut Vec<Action>) {
        let absence = self.workers.hear(worker, self.now);
        if let Some(lost) = absence.lost_to_stalls {
            self.with_each_query(actions, |execution, cx| execution.weigh_stalls(cx, worker, lost));
        }
        if let Some(silence) = absence.silence {
            self.with_each_query(actions, |execution, cx| {
                execution.end_silence(cx, worker, silence)
            });
        }
        match report {
            Report::Hello(hello) => self.add_worker(worker, hello, actions),
            Report::Heartbeat(heartbeat) => {
                let now = self.now;
                self.workers.update(worker, |worker| {
                    worker.slowness.fade(worker.pace.beat);
                    worker.note_lingering(now);
                    worker.running_for_others = heartbeat.running_for_others;
                    (worker.wear, worker.stalled) = (heartbeat.wear, heartbeat.stalled);
                    worker.pinned = heartbeat.pinned;
                    worker.scratch = heartbeat.scratch;
                    worker.memory_peak = heartbeat.memory_peak;
                    worker.memory_resident = heartbeat.memory_resident;
                });
                let probes = self.workers.note_links(worker, &heartbeat.links).into_iter();
                actions.extend(probes.map(|(worker, order)| Action::Send { worker, order }));
                let sent = heartbeat.usage.iter().map(|(_, usage)| usage.traffic.sent).sum();
                self.workers.note_reads(worker, &heartbeat.stalled_readers, sent, now);
                for (query, usage) in heartbeat.usage {
                    self.with_query(query, actions, |execution, cx| {
                        execution.used(cx, worker, usage)
                    });
                }
                for (query, error) in heartbeat.evicted_from_memory {
                    self.with_query(query, actions, |execution, _| execution.fail(error));
                }
                for (query, error) in heartbeat.evicted {
                    if !self.disk_full(worker, (query, None), actions) {
                        self.with_query(query, actions, |execution, _| execution.fail(error));
                    }
                }
                for reader in &heartbeat.stalled_readers {
                    self.with_query(reader.query, actions, |execution, cx| {
                        execution.reader_stalled(cx, worker, reader)
                    });
                }
                for running in heartbeat.running.chunk_by(|a, b| a.0 == b.0) {
                    self.with_query(running[0].0, actions, |execution, cx| {
                        running
                            .iter()
                            .for_each(|(_, id, counts)| execution.progress(cx, *id, counts))
                    });
                }
            }
            Report::Ended { query, attempt, outcome, usage } => {
                if self.workers.end_task(worker, (query, attempt)) {
                    if let Err(Failure::Query(error) | Failure::Outgrown(error)) = &outcome
                        && error.state == SqlState::DISK_FULL
                    {
                        self.disk_full(worker, (query, Some(attempt)), actions);
                    }
                    let used = outcome.as_ref().map(|it| it.counts.busy).unwrap_or_default();
                    self.with_query(query, actions, |execution, cx| {
                        execution.used(cx, worker, *usage);
                        execution.take_outcome(cx, attempt, Outcome::Ended(outcome));
                    });
                    self.shares.divide(used);
                }
            }
            Report::Holding { term, attempts } => {
                self.with_query(term.query, actions, |execution, cx| {
                    if execution.term().epoch == term.epoch {
                        execution.holding(cx, worker, &attempts);
                    }
                })
            }
            Report::Taken(by) => self.with_query(by.query, actions, |execution, _| {
                if execution.term().epoch < by.epoch {
                    execution.fail(Error::taken_over());
                }
            }),
            Report::Forked(term) => self.with_query(term.query, actions, |execution, _| {
                if execution.term().epoch == term.epoch {
                    execution.fail(Error::journal_lost());
                }
            }),
            Report::Draining => self.workers.drain(worker, self.now),
        }
    }

    /// A new incarnation proves that the old one is gone, even if its stream has not ended yet.
    fn add_worker(&mut self, id: WorkerId, hello: Hello, actions: &mut Vec<Action>) {
        let earlier =
            self.workers.iter().filter(|(_, worker)| worker.hello.address == hello.address);
        for earlier in earlier.map(|(id, _)| id).collect::<Vec<_>>() {
            self.remove_worker(earlier, actions);
        }
        let is_first = self.workers.capacity(0).is_none();
        self.workers.add(id, hello, self.now);
        self.running.values_mut().for_each(|execution| execution.expenses().worker_joined(id));
        if is_first {
            // Their programs have not been held against any budget.
            for query in self.running.keys().copied().collect::<Vec<_>>() {
                self.check_program(query, |other| other < query, actions);
            }
        }
        let taken_over = self.running.values().filter(|execution| execution.was_taken_over());
        for query in taken_over.map(|execution| execution.term().query).collect::<Vec<_>>() {
            self.with_query(query, actions, |execution, cx| execution.open(cx, id));
        }
    }

    fn remove_worker(&mut self, worker: WorkerId, actions: &mut Vec<Action>) {
        if let Some(Worker { hello, draining, .. }) = self.workers.remove(worker, self.now) {
            match draining {
                true => self.vanished.remove(&hello.name),
                false => self.vanished.insert(hello.name),
            };
            actions.push(Action::Disconnect { worker });
            self.with_each_query(actions, |execution, cx| execution.worker_left(cx, worker));
        }
    }

    /// The names of those that have gone without a drain, and are not back.
    pub fn lost_workers(&self) -> BTreeSet<String> {
        &self.vanished - &self.workers().map(|it| it.hello.name.clone()).collect()
    }

    pub fn keep_catalog_replicas(&mut self, workers: BTreeSet<String>) {
        self.catalog_replicas = workers;
    }

    /// Ends the stream of each draining worker that no query would miss, which lets it exit.
    fn dismiss_drained(&mut self, actions: &mut Vec<Action>) {
        const FOR_A_HANDOVER: Duration = Duration::from_secs(5);
        let drained = self.workers.iter().filter(|&(id, it)| {
            let elapsed = self.now.saturating_sub(it.draining_since);
            // One that is leaving for good has a deadline of its own.
            let is_wanted_back = it.wear != Wear::None && elapsed > FOR_A_HANDOVER;
            it.draining
                && (is_wanted_back || !self.catalog_replicas.contains(&it.hello.name))
                && restarts::may_leave(it, elapsed, || {
                    reliance(&self.running, &self.workers, id, self.now)
                })
        });
        let drained: Vec<_> = drained.map(|(id, _)| id).collect();
        drained.into_iter().for_each(|worker| self.remove_worker(worker, actions));
    }

    fn restart_degraded(&mut self, actions: &mut Vec<Action>) {
        let relies = |id| reliance(&self.running, &self.workers, id, self.now);
        let orders = self.restarts.tick(self.now, &self.workers, relies);
        actions.extend(orders.into_iter().map(|(worker, order)| Action::Send { worker, order }));
    }

    fn tick(&mut self, actions: &mut Vec<Action>) {
        let dead = self.workers.overdue(self.now);
        dead.into_iter().for_each(|worker| self.remove_worker(worker, actions));
        let awaits = self.workers.orders_to_await(self.now).into_iter();
        actions.extend(awaits.map(|(worker, order)| Action::Send { worker, order }));
        self.restart_degraded(actions);
        self.dismiss_drained(actions);
        self.workers.end_rests(self.now);
        self.workers.review_stretch(self.running.len(), self.now);
        self.review_links(actions);
        for (worker, pace) in self.workers.out_of_pace() {
            actions.push(Action::Send { worker, order: Order::Pace(pace) });
        }
        if self.workers.slots() > 0 || self.running.is_empty() {
            self.served_at = self.now;
        } else if self.now - self.served_at > self.limits.reboot_wait {
            let message =
                format!("no worker has been active for {} s", self.limits.reboot_wait.as_secs());
            let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Start a worker, and look at system.workers.");
            self.with_each_query(actions, |execution, _| execution.fail(error.clone()));
        }
        let draining = self.workers.iter().filter(|(_, it)| it.draining).map(|(id, _)| id);
        let (draining, queries) = (draining.collect::<Vec<_>>(), self.running.len());
        self.with_each_query(actions, |execution, cx| {
            draining.iter().for_each(|&leaver| execution.prepare_for_leaving(cx, leaver));
            execution.take_precautions(cx, &draining, queries);
            execution.bound_attempts(cx);
            execution.tend_late_holders(cx);
            execution.tend_takeover(cx);
            execution.search_for_files(cx);
        });
        self.tend_scratch_space(actions);
        self.count_overtaking();
        self.tend_parking(actions);
        self.displace_extra_tasks(actions);
        self.even_out_admission(actions);
        self.admit_and_place(actions, usize::MAX);
        self.due_orders.tick(&self.workers, &self.shares, actions);
        self.with_each_query(actions, QueryExecution::race_stragglers);
    }

    fn tend_parking(&mut self, actions: &mut Vec<Action>) {
        let concerned = self.running.iter().filter_map(|(&query, it)| {
            let limits = self.admission.limits_of(it.program().user);
            it.may_need_parking(limits).then_some((query, *limits))
        });
        for (query, limits) in concerned.collect::<Vec<_>>() {
            self.with_query(query, actions, |execution, cx| execution.tend_parking(cx, &limits));
        }
    }

    fn review_links(&mut self, actions: &mut Vec<Action>) {
        for (worker, detours) in self.workers.review_links(self.now) {
            actions.push(Action::Send { worker, order: Order::Detours(detours) });
        }
    }

    /// Takes a place back on each worker that has more long tasks than it has places for.
    fn displace_extra_tasks(&mut self, actions: &mut Vec<Action>) {
        let started_at = |query, attempt| {
            Some(self.running.get(&query)?.ledger().attempts().get(&attempt)?.started_at)
        };
        let extra_tasks = self
            .workers
            .iter()
            .filter_map(|(id, it)| Some((id, it.extra_task_to_displace(started_at)?)));
        for (worker, (query, attempt)) in extra_tasks.collect::<Vec<_>>() {
            self.workers.update(worker, |worker| {
                worker.displaced.retain(|query| self.running.contains_key(query));
                worker.displaced.insert(query);
            });
            self.with_query(query, actions, |execution, cx| {
                execution.abandon(cx, attempt, DiscardReason::Displaced);
            });
        }
    }

    /// Takes a place back from a user who has many, for a query that has spent its admission budget.
    fn even_out_admission(&mut self, actions: &mut Vec<Action>) {
        let has_spent_budget =
            |query| self.running.get(&query).is_some_and(|it| !it.has_admission_budget_left());
        if let Some(query) = self.admission.take_back(&self.limits, has_spent_budget) {
            actions.push(Action::Requeue { query });
            self.with_query(query, actions, |execution, _| execution.enqueue(Duration::ZERO));
        }
    }

    fn admit(&mut self, actions: &mut Vec<Action>) {
        while let Some(query) = self.admission.admit(&self.limits) {
            // One that was parked under an earlier owner gives its place up at once.
            let is_parked = self.running.get(&query).is_some_and(QueryExecution::is_parked);
            actions.extend((!is_parked).then_some(Action::Start { query }));
            self.with_query(query, actions, |execution, _| execution.admit());
        }
    }

    /// Lets each query take all the room that it can use, the soonest due first.
    fn admit_and_place(&mut self, actions: &mut Vec<Action>, mut offers: usize) {
        self.admit(actions);
        let slots = self.workers.slots();
        let mut order = self.wanting.order(self.now, |query| self.shares.rank(query, slots));
        let mut users = order.iter().map(|&Reverse((_, query))| self.shares.user(query));
        let several_users = users.next().is_some_and(|first| users.any(|user| user != first));
        let most_extra = self.wanting.most_beside_slots();
        let mut passed = Ahead::default();
        while offers > 0
            && !self.is_out_of_effort()
            && let Some(Reverse(own)) = order.pop()
        {
            if self.wanting.has_only_full_holders(own.1, &self.workers, self.now) {
                continue;
            }
            let gives_way = |query| self.shares.rank(query, slots) > own;
            let considered = || self.workers.by_load().take(WORKERS_CONSIDERED).map(|(_, it)| it);
            let length = self.shares.length(own.1, slots);
            let ahead = match length {
                Length::Lookup => 0,
                _ => passed.add(self.shares.wanted(own.1), slots, self.running.len()),
            };
            if !self.pauses.is_over(own.1, ahead, self.now) {
                continue;
            }
            let has_room = |extra| {
                slots == 0 || considered().any(|it| it.has_room_for(length, extra, gives_way))
            };
            // Where one query finds no room, none that is due later does, but for the places that are
            // kept for other users.
            if !has_room(most_extra) && !considered().any(|it| it.lets_in(own.1, &self.shares)) {
                let keeps_a_place = |worker: &Worker| {
                    worker.has_room_beside_stalled()
                        || several_users
                            && (worker.sole_user(&self.shares).is_some()
                                || worker.is_jammed_for(own.1, &self.shares))
                };
                offers = offers.saturating_sub(Placing::OFFER / 4);
                match considered().any(keeps_a_place) {
                    true => continue,
                    false => break,
                }
            }
            // Few queries can use the room beside full slots.
            if !has_room(0) {
                offers = offers.min(MOST_OFFERS);
            }
            let (mut effort, mut full) = (self.effort, None);
            self.with_query(own.1, actions, |execution, cx| {
                cx.long_ahead = ahead;
                while effort < EFFORT_A_STEP && execution.wants_slots() {
                    let placing = execution.place_one(cx);
                    let is_any_idle = cx.workers.by_load().next().is_some_and(|it| it.1.is_idle());
                    offers = offers.saturating_sub(placing.offers(is_any_idle));
                    if placing == Placing::NoHolder {
                        full = execution.few_holders(cx.workers);
                    }
                    let Some(spent) = placing.effort() else { break };
                    effort += spent;
                }
            });
            self.effort = effort;
            if self.is_out_of_effort() {
                self.pauses.end(own.1);
            }
            if let Some(full) = full {
                self.wanting.await_holders(own.1, full, self.now);
            }
        }
    }

    /// Acts on a query if it is running, and closes it if that ended it. A panic ends only it.
    fn with_query(
        &mut self,
        query: QueryId,
        actions: &mut Vec<Action>,
        act: impl FnOnce(&mut QueryExecution, &mut Context<'_>),
    ) {
        let Self { now, workers, shares, forecasts, .. } = self;
        let reboot_wait = self.limits.reboot_wait;
        let mut cx = Context { now: *now, reboot_wait, workers, shares, actions, long_ahead: 0 };
        let Some(execution) = self.running.get_mut(&query) else { return };
        let step = || {
            act(execution, &mut cx);
            execution.flush(&mut cx);
            execution.reweigh(cx.now, cx.workers, &mut forecasts.prices);
        };
        if catch_unwind(AssertUnwindSafe(step)).is_err() {
            execution.fail_after_panic();
        }
        if !execution.has_ended() {
            match execution.note_activity(self.now, self.workers.slots()) {
                Some(unread) if unread >= PARKED_AFTER => self.admission.park(query),
                None if self.admission.resume(query) => {
                    execution.enqueue(self.limits.admission_budget)
                }
                _ => {}
            }
            if execution.is_behind() && !self.behind.contains(&query) {
                self.behind.push_back(query);
            }
            self.shares.revise(query, execution.need(&self.workers, self.shares.count(), self.now));
            match execution.wants_slots() {
                true => self.wanting.enter(query, execution.most_beside_slots()),
                false => self.wanting.leave(query),
            }
        } else if let Some(execution) = self.running.remove(&query) {
            let used = execution.slot_time_used();
            execution.close(&mut cx);
            self.wanting.leave(query);
            self.pauses.end(query);
            self.admission.remove(query);
            self.shares.close(query, used);
            self.forecasts.note_end(query, used);
        }
    }

    fn with_each_query(
        &mut self,
        actions: &mut Vec<Action>,
        act: impl Fn(&mut QueryExecution, &mut Context<'_>),
    ) {
        for query in self.running.keys().copied().collect::<Vec<_>>() {
            self.with_query(query, actions, &act);
        }
    }
}

fn reliance(
    running: &BTreeMap<QueryId, QueryExecution>,
    workers: &Workers,
    worker: WorkerId,
    now: Duration,
) -> Reliance {
    running
        .values()
        .map(|execution| execution.reliance_on(worker, workers, now))
        .max()
        .unwrap_or(Reliance::None)
}
