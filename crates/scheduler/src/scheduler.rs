//! The state machine over all queries: it routes events, admits queries and shares out the slots.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{Error, Hello, QueryId, Report, SqlState, Totals, WorkerId};

use crate::event::{Action, Event};
use crate::run::{Context, Run};
use crate::workers::{Worker, Workers};

/// A gap between two steps that means the coordinator itself stood still.
const OWN_LAPSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub running: usize,
    pub queued: usize,
    /// How long queries wait while no worker at all is active.
    pub without_workers: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self { running: 200, queued: 1000, without_workers: Duration::from_secs(45) }
    }
}

#[derive(Debug, Default)]
pub struct Scheduler {
    limits: Limits,
    workers: Workers,
    running: BTreeMap<QueryId, Run>,
    queue: VecDeque<Run>,
    now: Duration,
    /// When there last was an active worker, or nothing to wait for one.
    served_at: Duration,
}

impl Scheduler {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// `now` is the time since any fixed moment. It must not go back, and a [`Event::Tick`] is
    /// expected every 100 ms at least.
    pub fn step(&mut self, now: Duration, event: Event) -> Vec<Action> {
        let lapse = now.saturating_sub(std::mem::replace(&mut self.now, now));
        if lapse > OWN_LAPSE {
            self.workers.forgive(lapse);
        }
        let mut actions = Vec::new();
        let quiet = matches!(&event, Event::Reported { report: Report::Heartbeat(beat), .. } if beat.running.is_empty());
        self.handle(event, &mut actions);
        if !quiet {
            self.admit_and_place(&mut actions);
        }
        actions
    }

    pub fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.workers.iter().map(|(_, worker)| worker)
    }

    pub fn capacity(&self) -> Option<Capacity> {
        self.workers.capacity()
    }

    pub fn totals(&self, query: QueryId) -> Option<Totals> {
        self.running.get(&query).map(|run| run.totals)
    }

    fn handle(&mut self, event: Event, actions: &mut Vec<Action>) {
        match event {
            Event::Submitted { query, planner, program } => {
                self.submit(Run::new(query, planner, program), actions)
            }
            Event::Cancelled { query } => {
                let error = Error::new(SqlState::QUERY_CANCELED, "the query was cancelled");
                if let Some(mut run) = self
                    .queue
                    .iter()
                    .position(|run| run.id == query)
                    .and_then(|place| self.queue.remove(place))
                {
                    run.fail(error);
                    return run.close(&mut Context {
                        now: self.now,
                        workers: &mut self.workers,
                        actions,
                    });
                }
                self.with_run(query, actions, |run, _| run.fail(error));
            }
            Event::Reported { worker, report } => self.report(worker, report, actions),
            Event::Disconnected { worker } => self.remove_worker(worker, actions),
            Event::Collected { query, attempt, outcome } => {
                self.with_run(query, actions, |run, cx| run.collected(cx, attempt, outcome))
            }
            Event::Consumed { query, attempt } => {
                self.with_run(query, actions, |run, cx| run.consumed(cx, attempt))
            }
            Event::Tick => self.tick(actions),
        }
    }

    fn submit(&mut self, mut run: Run, actions: &mut Vec<Action>) {
        if self.queue.len() < self.limits.queued {
            return self.queue.push_back(run);
        }
        let Limits { running, queued, .. } = self.limits;
        let message = format!("too many queries: {running} are running and {queued} are waiting");
        run.fail(
            Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Try again in a little while."),
        );
        run.close(&mut Context { now: self.now, workers: &mut self.workers, actions });
    }

    fn report(&mut self, worker: WorkerId, report: Report, actions: &mut Vec<Action>) {
        if self.workers.hear(worker, self.now) {
            self.running.values_mut().for_each(|run| run.welcome_back(worker));
        }
        match report {
            Report::Hello(hello) => self.add_worker(worker, hello, actions),
            Report::Heartbeat(heartbeat) => {
                self.workers.update(worker, |worker| worker.memory_peak = heartbeat.memory_peak);
                for (query, attempt, counts) in &heartbeat.running {
                    self.with_run(*query, actions, |run, cx| run.progress(cx, *attempt, counts));
                }
            }
            Report::Ended { query, attempt, outcome } => {
                if self.workers.update(worker, |worker| worker.running.remove(&(query, attempt)))
                    == Some(true)
                {
                    self.with_run(query, actions, |run, cx| run.ended(cx, attempt, outcome));
                }
            }
            Report::Draining => {
                self.workers.update(worker, |worker| worker.draining = true);
            }
        }
    }

    /// A new incarnation proves that the old one is gone, even if its stream has not ended yet.
    fn add_worker(&mut self, id: WorkerId, hello: Hello, actions: &mut Vec<Action>) {
        let earlier =
            self.workers.iter().filter(|(_, worker)| worker.hello.address == hello.address);
        for earlier in earlier.map(|(id, _)| id).collect::<Vec<_>>() {
            self.remove_worker(earlier, actions);
        }
        self.workers.add(id, hello, self.now);
    }

    fn remove_worker(&mut self, worker: WorkerId, actions: &mut Vec<Action>) {
        if self.workers.remove(worker).is_some() {
            actions.push(Action::Disconnect { worker });
            self.with_each_run(actions, |run, cx| run.do_without(cx, worker));
        }
    }

    /// Ends the stream of each draining worker that no query would miss, which lets it exit.
    fn dismiss_drained(&mut self, actions: &mut Vec<Action>) {
        let needed = |id| {
            self.running.values().any(|run| run.opened.contains(&id) && run.ledger.relies_on(id))
        };
        let idle = self.workers.iter().filter(|(_, it)| it.draining && it.running.is_empty());
        let drained: Vec<_> = idle.map(|(id, _)| id).filter(|&id| !needed(id)).collect();
        drained.into_iter().for_each(|worker| self.remove_worker(worker, actions));
    }

    fn tick(&mut self, actions: &mut Vec<Action>) {
        let (silent, dead) = self.workers.overdue(self.now);
        for worker in silent {
            self.with_each_run(actions, |run, cx| run.do_without(cx, worker));
        }
        dead.into_iter().for_each(|worker| self.remove_worker(worker, actions));
        self.dismiss_drained(actions);
        if self.workers.slots() > 0 || self.running.is_empty() {
            self.served_at = self.now;
        } else if self.now - self.served_at > self.limits.without_workers {
            let message = format!(
                "no worker has been active for {} s",
                self.limits.without_workers.as_secs()
            );
            let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Start a worker, and look at system.workers.");
            self.with_each_run(actions, |run, _| run.fail(error.clone()));
        }
        self.admit_and_place(actions);
        self.with_each_run(actions, Run::race_stragglers);
    }

    /// Gives each free slot to the query that has the fewest, and among those has had the least.
    fn admit_and_place(&mut self, actions: &mut Vec<Action>) {
        while self.running.len() < self.limits.running
            && let Some(run) = self.queue.pop_front()
        {
            let query = run.id;
            actions.push(Action::Start { query });
            self.running.insert(query, run);
            self.with_run(query, actions, |run, cx| run.consult(cx, Planner::start));
        }
        let rank = |run: &Run| (run.ledger.attempts.len(), run.service, run.id);
        let mut wanting: BTreeSet<_> =
            self.running.values().filter(|run| !run.ledger.wanting.is_empty()).map(rank).collect();
        while let Some((_, _, query)) = wanting.pop_first() {
            self.with_run(query, actions, |run, cx| {
                if run.place_one(cx) {
                    wanting.insert(rank(run));
                }
            });
        }
    }

    /// Acts on a query if it is running, and closes it if that ended it. A panic ends only it.
    fn with_run(
        &mut self,
        query: QueryId,
        actions: &mut Vec<Action>,
        act: impl FnOnce(&mut Run, &mut Context<'_>),
    ) {
        let mut cx = Context { now: self.now, workers: &mut self.workers, actions };
        let Some(run) = self.running.get_mut(&query) else { return };
        if catch_unwind(AssertUnwindSafe(|| act(run, &mut cx))).is_err() {
            run.outcome = Some(Err(Error::internal("the query's scheduling broke an invariant")));
        }
        if run.outcome.is_some()
            && let Some(run) = self.running.remove(&query)
        {
            run.close(&mut cx);
        }
    }

    fn with_each_run(
        &mut self,
        actions: &mut Vec<Action>,
        act: impl Fn(&mut Run, &mut Context<'_>),
    ) {
        for query in self.running.keys().copied().collect::<Vec<_>>() {
            self.with_run(query, actions, &act);
        }
    }
}
