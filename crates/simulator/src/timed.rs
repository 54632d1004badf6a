//! Times the real scheduler and planner on a large cluster of uneven machines.
//!
//! No row is computed, so a terabyte takes seconds. A task costs what its rows would, a machine
//! serves its readers before it computes, and nothing fails unless a test asks for it.
//! Readers report stalls as real ones do. Links and detours are not simulated. The coordinator
//! takes no time on this clock: what it really took is reported beside.

mod faults;
mod fetch;
mod hardware;
mod in_order;
mod machine;
mod mix;
mod peers;
mod pricing;
mod tails;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use faults::Fault;
pub use hardware::Hardware;
use machine::Machine;
pub use machine::Meter;
use mix::{Case, Tables};
pub use mix::{Kind, PEAK_HOUR, PEAK_HOUR_IN_STRIPES, PEAK_HOUR_WITH_WIDE_QUERIES};
use pivotwell_planner::Planner;
use pivotwell_protocol::profile::Profile;
use pivotwell_protocol::{Costs, Order, QueryId, Report, Settings, WorkerId};
use pivotwell_scheduler::{Action, Event, Scheduler, Trace};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
pub use tails::{Interval, Tail};

use crate::Random;

const MILLIS_A_TICK: u128 = 50;
const USERS: u64 = 20;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub workers: u32,
    /// Of the largest table.
    pub rows_a_worker: u64,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Arrivals {
    /// Each sends its next query as soon as its last has ended.
    Clients(usize),
    PerSecond(f64),
}

#[derive(Debug)]
pub struct Ended {
    pub kind: Kind,
    pub submitted: Duration,
    pub took: Duration,
    pub costs: Costs,
}

pub struct Cluster {
    pub setup: Setup,
    pub hardware: Hardware,
    pub settings: Settings,
    /// The kinds of query of the peak hour, with their weights.
    pub mix: &'static [(Kind, u32)],
    /// The real time that the scheduler has taken, and the tasks that it has sent.
    pub scheduling: Duration,
    pub tasks: u64,
    pub now: Duration,
    /// How many users send queries, and how many others run one [`Kind::Report`] after another.
    pub users: u64,
    pub reports: usize,
    /// A fault that is to strike at this time, and the number of its victim.
    pub ambush: Option<(Duration, usize, Fault)>,
    random: Random,
    scheduler: Scheduler,
    machines: Vec<Machine>,
    tables: Tables,
    cases: BTreeMap<QueryId, (Case, Duration)>,
    next_query: QueryId,
    events: Vec<Event>,
    last_ended: Option<(Arc<Planner>, Box<Trace>)>,
}

impl Cluster {
    pub fn new(setup: Setup) -> Self {
        Self::of(setup, Hardware::OWN)
    }

    pub fn of(setup: Setup, hardware: Hardware) -> Self {
        let mut random = Random::seed_from_u64(setup.seed);
        let machines: Vec<_> =
            (0..setup.workers).map(|id| Machine::new(id, hardware, &mut random)).collect();
        let greet = |(id, machine): (u32, &Machine)| Event::Reported {
            worker: WorkerId(id),
            report: Report::Hello(machine.hello()),
        };
        let mut cluster = Self {
            setup,
            hardware,
            settings: Settings::default(),
            mix: &PEAK_HOUR,
            scheduling: Duration::ZERO,
            tasks: 0,
            now: Duration::ZERO,
            users: USERS,
            reports: 0,
            ambush: None,
            scheduler: Scheduler::default(),
            events: (0..).zip(&machines).map(greet).collect(),
            tables: Tables::new(setup, &mut random),
            cases: BTreeMap::new(),
            next_query: QueryId::default(),
            last_ended: None,
            machines,
            random,
        };
        cluster.step();
        cluster
    }

    pub fn alone(&mut self, kind: Kind) -> Ended {
        self.alone_with(kind, [])
    }

    /// Of each machine that there has been.
    pub fn meters(&self) -> Vec<Meter> {
        self.machines.iter().map(|machine| machine.meter).collect()
    }

    /// Of the query that has ended last.
    pub fn profile(&self) -> Option<Profile> {
        let (planner, trace) = self.last_ended.as_ref()?;
        trace.profile(planner, self.now)
    }

    /// The peak hour's queries arrive for so long, and are then waited for.
    pub fn peak_hour(&mut self, arrivals: Arrivals, duration: Duration) -> Vec<Ended> {
        let (end, mut ended) = (self.now + duration, Vec::new());
        while self.now < end || !self.cases.is_empty() {
            let arrives = match arrivals {
                _ if self.now >= end => false,
                Arrivals::Clients(clients) => self.cases.len() < clients,
                Arrivals::PerSecond(rate) => {
                    self.random.random_bool((rate * self.hardware.step.as_secs_f64()).min(1.0))
                }
            };
            if arrives && let Ok(&(kind, _)) = self.mix.choose_weighted(&mut self.random, |it| it.1)
            {
                self.submit(kind);
            }
            let reports = self.cases.values().filter(|it| it.0.kind == Kind::Report);
            if self.now < end && self.reports > 0 && reports.count() < self.reports {
                self.submit(Kind::Report);
            }
            ended.extend(self.step());
        }
        ended
    }

    /// Each of so many users sends a query at once.
    pub fn all_at_once(&mut self, kind: Kind, count: usize) -> Vec<Ended> {
        self.users = count as u64;
        (0..count).for_each(|_| self.submit(kind));
        std::iter::repeat_with(|| self.step()).flatten().take(count).collect()
    }

    /// Runs a query once so many users have each run a [`Kind::Report`] for this long. Those go on.
    pub fn beside_reports(&mut self, kind: Kind, count: usize, after: Duration) -> Ended {
        self.users = count as u64 + 1;
        (0..count).for_each(|_| self.submit(Kind::Report));
        let end = self.now + after;
        while self.now < end {
            self.step();
        }
        self.submit(kind);
        loop {
            if let Some(ended) = self.step().into_iter().find(|it| it.kind == kind) {
                return ended;
            }
        }
    }

    fn submit(&mut self, kind: Kind) {
        let Some(capacity) = self.scheduler.capacity() else { return };
        let (query, (case, asked)) =
            (self.next_query.advance(), self.tables.draw(kind, &mut self.random));
        let planner = Box::new(Planner::new(asked, self.settings.clone(), capacity));
        let (user, program) = (format!("user {}", query.0 % self.users), Default::default());
        self.events.push(Event::Submitted { query, user, planner, program, recoverable: false });
        self.cases.insert(query, (case, self.now));
    }

    fn step(&mut self) -> Vec<Ended> {
        self.now += self.hardware.step;
        if let Some((_, victim, fault)) = self.ambush.take_if(|it| it.0 <= self.now) {
            self.strike(victim, fault);
        }
        machine::step_all(&mut self.machines, self.now, &mut self.random, &mut self.events);
        if self.now.as_millis().is_multiple_of(MILLIS_A_TICK) {
            self.events.push(Event::Tick);
        }
        let began = Instant::now();
        let actions = self.scheduler.step_all(self.now, std::mem::take(&mut self.events));
        self.scheduling += began.elapsed();
        actions.into_iter().filter_map(|action| self.carry_out(action)).collect()
    }

    fn carry_out(&mut self, action: Action) -> Option<Ended> {
        match action {
            Action::Send { worker, order: Order::Run(task) } => {
                self.tasks += 1;
                let case = self.cases.get_mut(&task.query).map(|it| &mut it.0);
                self.machines[worker.index()].start(task, case, self.now);
            }
            Action::Send { worker, order } => self.machines[worker.index()].obey(order),
            Action::SendScan { .. } => unreachable!("`step_all` names the files"),
            Action::Plan(_) => unreachable!("`step_all` does the planning"),
            Action::Save { query, .. } => self.events.push(Event::Saved { query }),
            Action::Collect { query, attempt, .. } => {
                self.events.push(Event::Collected { query, attempt, outcome: Ok(()) });
            }
            Action::Release { query, rows_streamed: rows, .. } => {
                self.events.push(Event::Consumed { query, rows });
            }
            Action::End { query, outcome, totals, planner, trace } => {
                assert_eq!(outcome, Ok(()), "no fault here may fail a query");
                self.last_ended = Some((planner, trace));
                let (case, submitted) = self.cases.remove(&query)?;
                return Some(Ended {
                    kind: case.kind,
                    submitted,
                    took: self.now - submitted,
                    costs: totals.costs,
                });
            }
            Action::Disconnect { worker } => self.disconnect(worker),
            Action::Start { .. }
            | Action::Free(_)
            | Action::Requeue { .. }
            | Action::Park { .. }
            | Action::Discard { .. }
            | Action::Retract { .. }
            | Action::Locate { .. } => {}
        }
        None
    }
}
