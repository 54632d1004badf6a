//! The simulated cluster: a queue of things that will happen, and the scheduler at its centre.

mod node;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use node::Node;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{
    AttemptId, Bytes, ExchangeId, Failure, Order, PivotKind, QueryId, Report, WorkerId,
};
use pivotwell_scheduler::{Action, Event, Limits, Scheduler};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Random;
use crate::checker::{Coverage, Verdict, Witness};
use crate::faults::Strike;
use crate::queries::{Builder, Case};
use crate::rows::Row;

const TICK: Duration = Duration::from_millis(100);
/// Every fault is over long before this.
const HANG: Duration = Duration::from_secs(1200);
const MEMORY: Bytes = Bytes::mib(4096);

pub struct Scenario {
    pub workers: usize,
    pub slots: u32,
    pub cases: Vec<Case>,
    /// The most faults that strike. One worker is always spared.
    pub faults: u32,
    pub strike: fn(&mut Random) -> Strike,
    /// The longest that a task takes on a healthy worker, in milliseconds.
    pub longest_task: u64,
}

impl Scenario {
    pub fn random(random: &mut Random) -> Self {
        let workers = match random.random_range(0..1000) {
            0 => 1000,
            1..10 => 240,
            _ => random.random_range(1..=8),
        };
        Self {
            workers,
            slots: random.random_range(1..=3),
            cases: (0..random.random_range(1..=3)).map(|_| Builder::random_case(random)).collect(),
            faults: random.random_range(0..=5),
            strike: Strike::random,
            longest_task: *[5, 50, 400].choose(random).unwrap_or(&5),
        }
    }
}

enum Happening {
    ToScheduler(Event),
    Tick,
    Order { worker: WorkerId, order: Order },
    Finish { worker: WorkerId, query: QueryId, attempt: AttemptId },
    Heartbeat { worker: WorkerId },
    Connect { node: usize },
    DrainDeadline { worker: WorkerId },
    Collect { query: QueryId, attempt: AttemptId, exchange: ExchangeId, holder: String },
}

pub struct World {
    random: Random,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
    scheduler: Scheduler,
    nodes: Vec<Node>,
    /// The node of each incarnation, by [`WorkerId`].
    incarnations: Vec<usize>,
    witnesses: Vec<Witness>,
    collected: BTreeMap<(QueryId, AttemptId), Vec<Row>>,
    /// The workers of which the scheduler has heard that they drain.
    draining: BTreeSet<WorkerId>,
    faults_left: u32,
    strike: fn(&mut Random) -> Strike,
    longest_task: u64,
    coverage: Coverage,
}

impl World {
    pub fn new(scenario: Scenario, random: Random) -> Self {
        let Scenario { workers, slots, cases, faults, strike, longest_task } = scenario;
        let mut world = Self {
            random,
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
            scheduler: Scheduler::new(Limits { running: 2, ..Limits::default() }),
            nodes: (0..workers).map(|_| Node::new(slots)).collect(),
            incarnations: Vec::new(),
            witnesses: Vec::new(),
            collected: BTreeMap::new(),
            draining: BTreeSet::new(),
            strike,
            faults_left: if workers > 1 { faults } else { 0 },
            longest_task,
            coverage: Coverage::default(),
        };
        world.at(TICK, Happening::Tick);
        (0..workers).for_each(|node| world.connect(node));
        let capacity = Capacity {
            workers: workers as u32,
            slots: workers as u32 * slots,
            worker_memory: MEMORY,
        };
        for (query, case) in (0..).map(QueryId).zip(cases) {
            let planner =
                Box::new(Planner::new(case.query.clone(), case.settings.clone(), capacity));
            let arrival = Duration::from_millis(world.random.random_range(10..50));
            world.at(
                arrival,
                Happening::ToScheduler(Event::Submitted {
                    query,
                    user: format!("user {}", query.0 % 2),
                    planner,
                    program: Default::default(),
                }),
            );
            world.witnesses.push(Witness::new(case));
        }
        world
    }

    pub fn run(mut self) -> Result<Coverage, String> {
        self.play()?;
        Ok(self.coverage)
    }

    /// Plays until every query has ended, and returns the pivots of each join.
    pub fn play(&mut self) -> Result<Vec<Vec<PivotKind>>, String> {
        while self.witnesses.iter().any(|witness| !witness.ended) {
            let ((now, _), happening) = self.agenda.pop_first().ok_or("the clock stopped")?;
            if now > HANG {
                return Err("a query hangs".into());
            }
            self.now = now;
            self.happen(happening)?;
        }
        Ok(self.witnesses.iter().flat_map(Witness::pivots).map(<[_]>::to_vec).collect())
    }

    fn at(&mut self, time: Duration, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((time, self.scheduled), happening);
    }

    fn soon(&mut self) -> Duration {
        self.now + Duration::from_micros(self.random.random_range(50..3000))
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        match happening {
            Happening::ToScheduler(event) => return self.step(event),
            Happening::Tick => {
                self.at(self.now + TICK, Happening::Tick);
                return self.step(Event::Tick);
            }
            Happening::Order { worker, order } => self.obey(worker, order),
            Happening::Finish { worker, query, attempt } => self.finish(worker, query, attempt),
            Happening::Heartbeat { worker } => self.heartbeat(worker),
            Happening::Connect { node } => self.connect(node),
            Happening::DrainDeadline { worker } => self.stop_draining(worker),
            Happening::Collect { query, attempt, exchange, holder } => {
                let stored = self.fetch(None, &holder, (query, attempt, exchange));
                let delay =
                    if stored.is_ok() { self.soon() } else { self.now + node::READ_DEADLINE };
                let outcome: Result<(), Failure> = stored.map(|stored| {
                    drop(self.collected.insert((query, attempt), stored.rows.clone()))
                });
                self.at(
                    delay,
                    Happening::ToScheduler(Event::Collected { query, attempt, outcome }),
                );
            }
        }
        Ok(())
    }

    fn step(&mut self, event: Event) -> Verdict {
        if let Event::Reported { worker, report: Report::Draining } = event {
            self.draining.insert(worker);
        }
        self.scheduler
            .step(self.now, event)
            .into_iter()
            .try_for_each(|action| self.carry_out(action))
    }

    fn carry_out(&mut self, action: Action) -> Verdict {
        match action {
            Action::Send { worker, order } => {
                if let Order::Run(task) = &order {
                    if self.draining.contains(&worker) {
                        return Err(format!("{worker} was given a task while it drained"));
                    }
                    self.witnesses[task.query.index()].dispatch(task)?;
                    self.perhaps_strike(0.03);
                }
                self.send(worker, order);
            }
            Action::Disconnect { worker } => self.hang_up(worker),
            Action::Start { .. } => {}
            Action::Record { query, adaptation } => {
                self.witnesses[query.index()].record(&adaptation, &mut self.coverage)?;
                self.perhaps_strike(0.15);
            }
            Action::Collect { query, attempt, exchange, holder, .. } => {
                let time = self.soon();
                self.at(time, Happening::Collect { query, attempt, exchange, holder });
                self.perhaps_strike(0.05);
            }
            Action::Release { query, attempt, .. } => {
                let rows = self
                    .collected
                    .remove(&(query, attempt))
                    .ok_or("a slice was released before it was held")?;
                self.witnesses[query.index()].release(attempt, &rows)?;
                let read = self.now + Duration::from_millis(self.random.random_range(0..200));
                self.at(read, Happening::ToScheduler(Event::Consumed { query, attempt }));
            }
            Action::Discard { query, attempt } => {
                self.collected.remove(&(query, attempt));
                self.coverage.note("a result slice was fetched, and then lost its right to commit");
            }
            Action::End { query, outcome, totals, .. } => {
                self.witnesses[query.index()].end(&outcome, &totals, &mut self.coverage)?
            }
        }
        Ok(())
    }

    /// Faults follow dispatches, pivots and releases, since at random times they would miss them.
    fn perhaps_strike(&mut self, probability: f64) {
        if self.faults_left == 0 || !self.random.random_bool(probability) {
            return;
        }
        self.faults_left -= 1;
        let spared = self.nodes.len() - 1;
        let node = self.random.random_range(0..spared.min(8));
        let strike = (self.strike)(&mut self.random);
        self.coverage.note(format!("fault: {:?}", strike.fault));
        self.strike(node, strike);
    }
}
