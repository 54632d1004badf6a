//! The simulated cluster: a queue of things that will happen, and the schedulers at its centre.

mod coordinator;
mod network;
mod node;
mod parking;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coordinator::{Account, Claimant, Coordinator, Write};
use network::Network;
use node::Node;
use parking::Parkings;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::parking::DirectiveKind;
use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{
    AttemptId, Bytes, ExchangeId, Failure, Order, PivotKind, QueryId, Report, Rows, Term, WorkerId,
};
use pivotwell_scheduler::{Action, Event};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stalls::OpenReads;
pub use stalls::Stalls;

use crate::Random;
use crate::checker::{Coverage, Verdict, Witness};
use crate::faults::{Poison, Strike};
use crate::queries::{Builder, Case};

const TICK: Duration = Duration::from_millis(100);
const CLOSE_TOGETHER: Duration = Duration::from_millis(1);
/// Every fault is over long before this.
pub const HANG: Duration = Duration::from_secs(1200);
const MEMORY: Bytes = Bytes::mib(4096);

#[derive(Clone)]
pub struct Scenario {
    pub workers: usize,
    pub slots: u32,
    pub cases: Vec<Case>,
    /// The most faults that strike. One worker is always spared.
    pub faults: u32,
    /// The most faults that strike coordinators or the catalog. With any, there are two
    /// coordinators, and the queries can be taken over.
    pub troubles: u32,
    /// Whether a trouble may also take the catalog's latest commits back.
    pub failovers: bool,
    /// Whether clients say which rows they have, and not only how many.
    pub checkpoints: bool,
    pub strike: fn(&mut Random) -> Strike,
    pub poison: Option<Poison>,
    /// The longest that a task takes on a healthy worker, in milliseconds.
    pub longest_task: u64,
    /// Beside the faults, and sparing no worker.
    pub stalls: Option<Stalls>,
    /// The most times that some query is parked.
    pub parkings: u32,
    /// Every query must have ended by then.
    pub deadline: Duration,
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
            troubles: 0,
            failovers: false,
            checkpoints: true,
            strike: Strike::random,
            poison: None,
            longest_task: *[5, 50, 400].choose(random).unwrap_or(&5),
            stalls: None,
            parkings: 0,
            deadline: HANG,
        }
    }
}

enum Happening {
    ToScheduler {
        at: usize,
        event: Event,
    },
    /// Lost if the term is over. It answers a save with this many pivots.
    For {
        at: usize,
        term: Term,
        event: Event,
        pivots: usize,
    },
    Tick {
        at: usize,
    },
    Write {
        by: usize,
        term: Term,
        write: Write,
    },
    Read {
        at: usize,
        term: Term,
        through: Rows,
    },
    /// The clients of this coordinator give it up.
    Desert {
        at: usize,
    },
    TakeOver {
        query: QueryId,
        left: usize,
        by: Claimant,
    },
    Wake {
        at: usize,
    },
    StartCoordinator,
    WhileParked {
        at: usize,
    },
    Resume {
        query: QueryId,
    },
    Stall {
        turn: usize,
    },
    Join {
        node: usize,
        at: usize,
    },
    Order {
        worker: WorkerId,
        order: Order,
    },
    Finish {
        worker: WorkerId,
        query: QueryId,
        attempt: AttemptId,
    },
    Heartbeat {
        worker: WorkerId,
    },
    Connect {
        node: usize,
    },
    DrainDeadline {
        worker: WorkerId,
    },
    Collect {
        at: usize,
        term: Term,
        attempt: AttemptId,
        exchange: ExchangeId,
        holder: String,
    },
}

pub struct World {
    random: Random,
    /// For coordinators, the catalog and clients that move.
    fate: Random,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
    coordinators: Vec<Coordinator>,
    catalog_back_at: Duration,
    /// By [`QueryId`], as are the witnesses.
    accounts: Vec<Account>,
    /// The attempt that each page last came from.
    pages: BTreeMap<(QueryId, Rows), AttemptId>,
    recoverable: bool,
    troubles_left: u32,
    failovers: bool,
    nodes: Vec<Node>,
    network: Network,
    /// The node and the coordinator of each incarnation, by [`WorkerId`].
    incarnations: Vec<(usize, usize)>,
    witnesses: Vec<Witness>,
    /// The workers of which the scheduler has heard that they drain.
    draining: BTreeSet<WorkerId>,
    faults_left: u32,
    strike: fn(&mut Random) -> Strike,
    poison: Option<Poison>,
    longest_task: u64,
    stalls: Option<Stalls>,
    parkings: Parkings,
    reads: OpenReads,
    deadline: Duration,
    coverage: Coverage,
}

impl World {
    pub fn new(scenario: Scenario, random: Random) -> Self {
        let Scenario { workers, slots, faults, troubles, strike, poison, longest_task, .. } =
            scenario;
        let Scenario { cases, failovers, checkpoints, stalls, deadline, .. } = scenario;
        let mut world = Self {
            fate: Random::seed_from_u64(random.clone().random()),
            random,
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
            coordinators: Vec::new(),
            catalog_back_at: Duration::ZERO,
            accounts: Vec::new(),
            pages: BTreeMap::new(),
            recoverable: troubles > 0,
            troubles_left: troubles,
            failovers,
            nodes: (0..workers).map(|_| Node::new(slots)).collect(),
            network: Network::default(),
            incarnations: Vec::new(),
            witnesses: Vec::new(),
            draining: BTreeSet::new(),
            strike,
            poison,
            faults_left: if workers > 1 { faults } else { 0 },
            longest_task,
            stalls,
            parkings: Parkings::default(),
            reads: OpenReads::default(),
            deadline,
            coverage: Coverage::default(),
        };
        world.parkings.left = scenario.parkings;
        (0..=usize::from(world.recoverable)).for_each(|_| world.start_coordinator());
        (0..workers).for_each(|node| world.connect(node));
        if let Some(Stalls { every, .. }) = stalls {
            world.at(every, Happening::Stall { turn: 0 });
        }
        let capacity = Capacity {
            workers: workers as u32,
            slots: workers as u32 * slots,
            worker_memory: MEMORY,
            queries: 0,
        };
        for (query, case) in (0..).map(QueryId).zip(cases) {
            let planner =
                Box::new(Planner::new(case.query.clone(), case.settings.clone(), capacity));
            let arrival = Duration::from_millis(world.random.random_range(10..50));
            let (user, program, recoverable) =
                (format!("user {}", query.0 % 2), Default::default(), world.recoverable);
            world.accounts.push(Account::new((*planner).clone(), user.clone(), checkpoints));
            world.witnesses.push(Witness::new(case, (*planner).clone()));
            let event = Event::Submitted { query, user, planner, program, recoverable };
            world.at(arrival, Happening::ToScheduler { at: 0, event });
            world.coordinators[0].terms.insert(query, 0);
        }
        world
    }

    pub fn run(mut self) -> Result<Coverage, String> {
        self.play()?;
        Ok(self.coverage)
    }

    /// How long it takes until every query has ended.
    pub fn time(mut self) -> Result<Duration, String> {
        self.play()?;
        Ok(self.now)
    }

    /// Plays until every query has ended, and returns the pivots of each join.
    pub fn play(&mut self) -> Result<Vec<Vec<PivotKind>>, String> {
        while self.witnesses.iter().any(|witness| !witness.ended) {
            let ((now, _), happening) = self.agenda.pop_first().ok_or("the clock stopped")?;
            if now > self.deadline {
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
        if let Happening::ToScheduler { at, .. }
        | Happening::For { at, .. }
        | Happening::Tick { at } = happening
        {
            let coordinator = &mut self.coordinators[at];
            if let Some(backlog) = &mut coordinator.backlog {
                backlog.push_back(happening);
                return Ok(());
            }
            if !coordinator.alive {
                return Ok(());
            }
        }
        match happening {
            Happening::ToScheduler { at, event } => return self.step(at, event),
            Happening::For { at, term, event, pivots } => {
                let coordinator = &mut self.coordinators[at];
                if coordinator.terms.get(&term.query) == Some(&term.epoch) {
                    *coordinator.unsaved_pivots.entry(term.query).or_default() -= pivots;
                    return self.step(at, event);
                }
            }
            Happening::Tick { at } => {
                self.at(self.now + TICK, Happening::Tick { at });
                self.repeat_directives(at);
                return self.step(at, Event::Tick);
            }
            Happening::Write { by, term, write } => return self.commit(by, term, write),
            Happening::Read { at, term, through } => return self.read(at, term, through),
            Happening::Desert { at } => self.desert(at),
            Happening::TakeOver { query, left, by } => {
                return self.take_over(query, left, by);
            }
            Happening::Wake { at } => {
                let backlog = self.coordinators[at].backlog.take();
                return backlog.into_iter().flatten().try_for_each(|it| self.happen(it));
            }
            Happening::StartCoordinator => self.start_coordinator(),
            Happening::WhileParked { at } => self.strike_while_parked(at),
            Happening::Resume { query } => self.give_directive(query, DirectiveKind::Resume),
            Happening::Stall { turn } => self.stall(turn),
            Happening::Join { node, at } => self.join(node, at),
            Happening::Order { worker, order } => self.obey(worker, order),
            Happening::Finish { worker, query, attempt } => self.finish(worker, query, attempt),
            Happening::Heartbeat { worker } => self.heartbeat(worker),
            Happening::Connect { node } => self.connect(node),
            Happening::DrainDeadline { worker } => self.stop_draining(worker),
            Happening::Collect { at, term, attempt, exchange, holder } => {
                self.collect(at, term, &holder, attempt, exchange)
            }
        }
        Ok(())
    }

    fn collect(
        &mut self,
        at: usize,
        term: Term,
        holder: &str,
        attempt: AttemptId,
        exchange: ExchangeId,
    ) {
        let query = term.query;
        let stall_ends = self.end_of_stall(holder.parse().unwrap_or_default());
        if let Some(end) = stall_ends.filter(|&end| end < self.now + node::READ_DEADLINE) {
            let holder = holder.to_owned();
            return self.at(end, Happening::Collect { at, term, attempt, exchange, holder });
        }
        let stored = self.fetch(None, holder, (query, attempt, exchange));
        let delay = if stored.is_ok() { self.soon() } else { self.now + node::READ_DEADLINE };
        let collected = &mut self.coordinators[at].collected;
        let outcome: Result<(), Failure> =
            stored.map(|stored| drop(collected.insert((query, attempt), stored.rows.clone())));
        let event = Event::Collected { query, attempt, outcome };
        self.at(delay, Happening::For { at, term, event, pivots: 0 });
    }

    fn step(&mut self, at: usize, event: Event) -> Verdict {
        let mut events = vec![event];
        while matches!(events[0], Event::Reported { .. })
            && let Some(report) = self.take_close_report(at)
        {
            events.push(report);
        }
        for event in &events {
            if let Event::Reported { worker, report: Report::Draining } = event {
                self.draining.insert(*worker);
            }
        }
        let actions = self.coordinators[at].scheduler.step_and_place(self.now, events);
        self.coordinators[at].scheduler.check_invariants().map_err(|broken| broken.to_string())?;
        if !self.network.is_whole(self.now)
            && self.coordinators[at].scheduler.workers().any(|worker| worker.cut_off)
        {
            self.coverage.0.insert("runs in which a worker was cut off".into(), 1);
        }
        // A crash may come between any two actions.
        actions.into_iter().try_for_each(|action| match self.coordinators[at].alive {
            true => self.carry_out(at, action),
            false => Ok(()),
        })
    }

    /// A coordinator takes reports that come close together in one step.
    fn take_close_report(&mut self, at: usize) -> Option<Event> {
        let next = self.agenda.first_entry().filter(|it| it.key().0 < self.now + CLOSE_TOGETHER)?;
        let is_report = matches!(
            next.get(),
            Happening::ToScheduler { at: to, event: Event::Reported { .. } } if *to == at
        );
        match is_report.then(|| next.remove())? {
            Happening::ToScheduler { event, .. } => Some(event),
            _ => None,
        }
    }

    fn carry_out(&mut self, at: usize, action: Action) -> Verdict {
        let coordinator = &mut self.coordinators[at];
        let term = |query| Term { query, epoch: coordinator.terms[&query] };
        match action {
            Action::Send { worker, order } => {
                if let Order::Run(task) = &order {
                    if self.draining.contains(&worker) {
                        return Err(format!("{worker} was given a task while it drained"));
                    }
                    if coordinator.unsaved_pivots.get(&task.query).is_some_and(|&count| count > 0) {
                        return Err("a task was sent before a pivot was logged".into());
                    }
                    let epoch = coordinator.terms.get(&task.query).copied().unwrap_or_default();
                    self.witnesses[task.query.index()].dispatch(task, epoch)?;
                    self.check_and_perhaps_park(at, task)?;
                    self.perhaps_strike(0.03);
                    self.perhaps_trouble(at, 0.02);
                }
                self.send(worker, order);
            }
            Action::Disconnect { worker } => self.hang_up(worker),
            Action::SendScan { .. } => unreachable!("`step_all` names the files"),
            Action::Start { .. } | Action::Free(_) => {}
            Action::Park { query, .. } => self.note_parked(at, query),
            Action::Requeue { query } => self.note_unparked(at, query),
            Action::Plan(planning) => {
                self.coverage.note("a planner went on apart from its scheduler");
                let time = self.soon();
                self.at(time, Happening::ToScheduler { at, event: planning.run() });
            }
            Action::Retract { .. } => return Err("rows were taken back from a client".into()),
            Action::Locate { .. } => return Err("a file was sought that no task had missed".into()),
            Action::Save { query, save } => {
                let (term, pivots) = (term(query), save.pivots.len());
                *coordinator.unsaved_pivots.entry(query).or_default() += pivots;
                (0..pivots).for_each(|_| self.perhaps_strike(0.15));
                self.perhaps_trouble(at, if pivots > 0 { 0.15 } else { 0.02 });
                if self.coordinators[at].alive || self.fate.random_bool(0.5) {
                    self.write(at, term, Write::Save(save));
                }
            }
            Action::Collect { query, attempt, exchange, holder, .. } => {
                let (term, time) = (term(query), self.soon());
                self.at(time, Happening::Collect { at, term, attempt, exchange, holder });
                self.perhaps_strike(0.05);
            }
            Action::Release { query, attempt, rows_streamed, checkpoint } => {
                let term = term(query);
                let rows = coordinator.collected.remove(&(query, attempt));
                let rows = rows.ok_or("a slice was released before it was held, or twice")?;
                let sent = self.pages.insert((query, rows_streamed), attempt);
                if sent.is_some_and(|earlier| earlier != attempt) {
                    self.coverage.note("a page was computed again");
                }
                self.send_page(at, term, rows, rows_streamed, checkpoint)?;
                self.perhaps_trouble(at, 0.1);
            }
            Action::Discard { query, attempt } => {
                coordinator.collected.remove(&(query, attempt));
                self.coverage.note("a result slice was fetched, and then lost its right to commit");
            }
            Action::End { query, outcome, totals, planner, trace } => {
                if planner.has_resumed_uncut_scan() {
                    self.coverage.note("a pivot halted a scan with uncut positions");
                }
                let term = term(query);
                if term.epoch == 0 {
                    let breakdown = trace.breakdown(&planner);
                    crate::checker::check_discards(&breakdown, &totals)?;
                    let mut discards = breakdown.discards.iter();
                    if discards.any(|it| it.reason == DiscardReason::DiskFull && it.outputs > 0) {
                        self.coverage.note("a dropped output was computed again");
                    }
                }
                coordinator.terms.remove(&query);
                coordinator.unsaved_pivots.remove(&query);
                self.note_unparked(at, query);
                match &outcome {
                    Err(error) if error.is_taken_over() => self.lose_term(at, term),
                    _ => self.write(at, term, Write::End(outcome, totals)),
                }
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
        self.witnesses.iter_mut().for_each(|witness| witness.strikes += 1);
        self.strike(node, strike);
    }
}
