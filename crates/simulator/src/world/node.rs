//! A make-believe worker, its streams to the coordinators, and what faults do to them.

mod reading;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, Bytes, Error, ExchangeId, Failure, Finished, Heartbeat, Hello, LinkHealth, Manifest,
    Moves, Operator, Order, Owners, QueryId, Report, Scratch, SqlState, StalledReader, Step, Task,
    Term, Wear, WorkerId,
};
use pivotwell_scheduler::Event;
use rand::{RngExt, SeedableRng};

use self::reading::Reading;
use super::{Happening, MEMORY, TICK, World};
use crate::Random;
use crate::execute::{Execution, Stored};
use crate::faults::{Fault, Strike};

/// How long a reader waits for a holder that does not answer.
pub const READ_DEADLINE: Duration = Duration::from_secs(2);
const LONGEST_RESTART: Duration = Duration::from_secs(25);
const TIME_TO_FIND_A_DETOUR: Duration = Duration::from_millis(500);
const HEARTBEAT: Duration = Duration::from_millis(200);

pub type OutputKey = (QueryId, AttemptId, ExchangeId);
type Outcome = Result<(Finished, Vec<Stored>), Failure>;

#[derive(Default)]
pub struct Node {
    slots: u32,
    up: bool,
    streams: BTreeMap<WorkerId, Stream>,
    /// The latest term of each query that it has heard of, and the stream that it is open on.
    terms: BTreeMap<QueryId, (Term, WorkerId, Owners)>,
    manifests: BTreeMap<(QueryId, ExchangeId), Arc<Manifest>>,
    outputs: BTreeMap<OutputKey, Rc<Stored>>,
    running: BTreeMap<(QueryId, AttemptId), (WorkerId, Outcome)>,
    cut_off_until: Duration,
    draining: Option<WorkerId>,
    paused_until: Duration,
    pub detours: Vec<usize>,
    /// The peers whose links it reports on, until they have healed.
    doubted: BTreeSet<usize>,
    /// The attempts that wait for a holder. They try again at each heartbeat.
    stalled: Vec<Reading>,
    moves: BTreeMap<QueryId, Moves>,
    /// Until when each silent holder is waited for.
    awaited: BTreeMap<usize, Duration>,
    slow_until: Duration,
    full_until: Duration,
    short_of_disk_until: Duration,
    /// The queries that its last heartbeat named as filling its disk, if it is yet to refuse a task.
    filling_disk: Option<BTreeSet<QueryId>>,
    wear: Wear,
    pinned_by: BTreeSet<WorkerId>,
    /// The running attempts that were told to have the worker to themselves.
    alone: BTreeSet<(QueryId, AttemptId)>,
}

/// When the last order and the last report arrive. A stream keeps its order.
#[derive(Clone, Copy)]
struct Stream {
    orders_at: Duration,
    reports_at: Duration,
}

impl Stream {
    fn stall(&mut self, until: Duration) {
        (self.orders_at, self.reports_at) = (self.orders_at.max(until), self.reports_at.max(until));
    }
}

impl Node {
    fn stop_attempts(&mut self, query: QueryId) {
        let running = self.running.iter_mut().filter(|(key, _)| key.0 == query);
        running.for_each(|(_, running)| running.1 = Err(Failure::Cancelled));
        self.stop_stalled(|task| task.query == query);
    }

    /// They are reported as cancelled at the next heartbeat.
    fn stop_stalled(&mut self, chosen: impl Fn(&Task) -> bool) {
        let stopped = self.stalled.iter_mut().filter(|it| chosen(&it.task));
        stopped.for_each(|reading| reading.awaited = None);
    }

    fn report_scratch(&mut self, now: Duration) -> Scratch {
        if now >= self.short_of_disk_until {
            self.filling_disk = None;
            return Scratch::default();
        }
        let used: BTreeMap<_, _> = self.outputs.keys().map(|key| (key.0, Bytes(1))).collect();
        self.filling_disk.iter_mut().for_each(|it| *it = used.keys().copied().collect());
        Scratch { size: Bytes(used.len() as u64), used }
    }

    fn is_open(&self, query: QueryId, on: WorkerId) -> bool {
        self.terms.get(&query).is_some_and(|term| term.1 == on)
    }

    pub fn answers(&self, now: Duration) -> bool {
        self.up && now >= self.paused_until
    }

    /// Whether its later tasks have been told of another output in the place of this one.
    pub fn knows_replacement_of(&self, key @ (query, attempt, exchange): OutputKey) -> bool {
        let whole = self.manifests.get(&(query, exchange)).filter(|it| it.only.is_none());
        let is_listed = |it: &Manifest| it.outputs.iter().any(|output| output.attempt == attempt);
        self.knows_move_of(key) || whole.is_some_and(|it| !is_listed(it))
    }

    pub fn knows_move_of(&self, (query, attempt, exchange): OutputKey) -> bool {
        self.moves.get(&query).is_some_and(|moves| moves.follow(exchange, attempt).is_some())
    }

    pub fn new(slots: u32) -> Self {
        Self { slots, ..Self::default() }
    }
}

impl World {
    /// The node of an incarnation that is still alive.
    fn alive(&self, worker: WorkerId) -> Option<usize> {
        let (node, _) = self.incarnations[worker.index()];
        self.nodes[node].streams.contains_key(&worker).then_some(node)
    }

    /// If `node` is paused in a world whose readers wait for that to end.
    pub(super) fn end_of_stall(&self, node: usize) -> Option<Duration> {
        let Node { up, paused_until, .. } = self.nodes[node];
        (self.stalls.is_some() && up && self.now < paused_until).then_some(paused_until)
    }

    pub(super) fn is_stalled(&self, node: usize) -> bool {
        self.end_of_stall(node).is_some()
    }

    /// Starts the process.
    pub(super) fn connect(&mut self, node: usize) {
        self.nodes[node] = Node { up: true, ..Node::new(self.nodes[node].slots) };
        (0..self.coordinators.len()).for_each(|at| self.join(node, at));
    }

    pub(super) fn join(&mut self, node: usize, at: usize) {
        let (worker, state) = (WorkerId(self.incarnations.len() as u32), &mut self.nodes[node]);
        let joined = state.streams.keys().any(|it| self.incarnations[it.index()].1 == at);
        if !state.up || state.draining.is_some() || joined || !self.coordinators[at].alive {
            return;
        }
        self.incarnations.push((node, at));
        let (slots, time) = (state.slots, state.cut_off_until);
        state.streams.insert(worker, Stream { orders_at: time, reports_at: time });
        let (name, address) = (format!("worker-{node}"), node.to_string());
        let (version, disk) = Default::default();
        let hello =
            Hello { name, address, version, slots, memory_budget: MEMORY, disk, zone: None };
        self.report(worker, Report::Hello(hello));
        self.at(self.now + HEARTBEAT, Happening::Heartbeat { worker });
    }

    pub(super) fn hang_up(&mut self, worker: WorkerId) {
        let Some(node) = self.alive(worker) else { return };
        let at = self.incarnations[worker.index()].1;
        let time = self.nodes[node].streams[&worker].reports_at.max(self.now);
        self.break_stream(node, at);
        let state = &mut self.nodes[node];
        self.coverage.note(match state.draining.is_some() {
            true => "a draining worker was let go",
            false => "a silent worker was given up",
        });
        if state.streams.is_empty() && (state.draining.is_some() || !self.recoverable) {
            state.up = false;
            self.at(time, Happening::Connect { node });
        } else {
            self.at(time, Happening::Join { node, at });
        }
    }

    /// Its attempts for that coordinator stop, and its outputs stay.
    pub(super) fn break_stream(&mut self, node: usize, at: usize) {
        let kept = |worker: &WorkerId| self.incarnations[worker.index()].1 != at;
        self.nodes[node].streams.retain(|worker, _| kept(worker));
        self.nodes[node].running.retain(|_, (worker, _)| kept(worker));
        self.nodes[node].stalled.retain(|it| kept(&it.worker));
    }

    pub(super) fn stall_streams(&mut self, at: usize, until: Duration) {
        let streams = self.nodes.iter_mut().flat_map(|node| &mut node.streams);
        let theirs = streams.filter(|(worker, _)| self.incarnations[worker.index()].1 == at);
        theirs.for_each(|(_, stream)| stream.stall(until));
    }

    /// `worker` is any incarnation of the process that began to drain.
    pub(super) fn stop_draining(&mut self, worker: WorkerId) {
        let (node, _) = self.incarnations[worker.index()];
        if self.nodes[node].up && self.nodes[node].draining == Some(worker) {
            self.coverage.note("a drain ran out of time");
            let fault = Fault::Crash { noticed: true };
            self.strike(node, Strike { fault, duration: Duration::ZERO });
        }
    }

    pub(super) fn send(&mut self, worker: WorkerId, order: Order) {
        let Some(node) = self.alive(worker) else { return };
        let soon = self.soon();
        let Some(stream) = self.nodes[node].streams.get_mut(&worker) else { return };
        stream.orders_at = stream.orders_at.max(soon);
        let time = stream.orders_at;
        self.at(time, Happening::Order { worker, order });
    }

    /// Returns when it arrives.
    fn report(&mut self, worker: WorkerId, report: Report) -> Option<Duration> {
        let (node, at) = (self.alive(worker)?, self.incarnations[worker.index()].1);
        let soon = self.soon();
        let stream = self.nodes[node].streams.get_mut(&worker)?;
        stream.reports_at = stream.reports_at.max(soon);
        let time = stream.reports_at;
        if matches!(report, Report::Ended { .. }) && self.random.random_bool(0.01) {
            self.coverage.note("a report came twice");
            let event = Event::Reported { worker, report: report.clone() };
            self.at(time + HEARTBEAT, Happening::ToScheduler { at, event });
        }
        self.at(time, Happening::ToScheduler { at, event: Event::Reported { worker, report } });
        Some(time)
    }

    pub(super) fn heartbeat(&mut self, worker: WorkerId) {
        let Some(node) = self.alive(worker) else { return };
        let stalled = self.nodes[node].stalled.extract_if(.., |it| it.worker == worker);
        for reading in stalled.collect::<Vec<_>>() {
            self.resume(node, reading);
        }
        let running = self.nodes[node].running.iter().filter(|(_, running)| running.0 == worker);
        let running = running.filter_map(|(&(query, attempt), (_, outcome))| {
            Some((query, attempt, outcome.as_ref().ok()?.0.counts.clone()))
        });
        let Node { wear, ref pinned_by, ref streams, .. } = self.nodes[node];
        let pinned = pinned_by.iter().any(|it| streams.contains_key(it));
        let doubted =
            self.nodes[node].doubted.iter().filter(|_| !self.nodes[node].detours.is_empty());
        let links = doubted.map(|&to| (to, self.health(node, to)));
        let (running, links): (_, Vec<_>) = (running.collect(), links.collect());
        let healed = |peer| links.contains(&(peer, LinkHealth::Direct));
        if self.nodes[node].streams.len() == 1 {
            self.nodes[node].doubted.retain(|&peer| !healed(peer));
        }
        let links = links.iter().map(|(to, health)| (to.to_string(), *health)).collect();
        let stalled = self.nodes[node].stalled.iter().filter(|it| it.worker == worker);
        let stalled = stalled.filter_map(|it| it.stalled(self.now));
        let is_running = |it: &StalledReader| {
            it.attempt.is_some_and(|id| self.nodes[node].running.contains_key(&(it.query, id)))
        };
        let stalled_readers =
            stalled.chain(self.reads.stalled(worker).filter(is_running)).collect();
        let beat =
            Heartbeat { running, links, stalled_readers, wear, pinned, ..Heartbeat::default() };
        let beat = Heartbeat { scratch: self.nodes[node].report_scratch(self.now), ..beat };
        let arrival = self.report(worker, Report::Heartbeat(beat)).unwrap_or_default();
        self.at(arrival.max(self.now + HEARTBEAT), Happening::Heartbeat { worker });
    }

    pub(super) fn obey(&mut self, worker: WorkerId, order: Order) {
        let Some(node) = self.alive(worker) else { return };
        let stops = self.random.random_bool(0.7);
        let state = &mut self.nodes[node];
        match order {
            Order::Open { term, owners, .. } => self.open(node, worker, term, owners),
            Order::Seal { query, manifest, route } if state.is_open(query, worker) => {
                if manifest.only.is_some() {
                    self.coverage.note("a manifest came as an excerpt");
                }
                assert!(
                    route.is_sorted_by(|a, b| a.place > b.place),
                    "a route must lead up its tree"
                );
                assert!(route.first().is_none_or(|own| own.address == node.to_string()));
                if route.len() > 1 {
                    self.coverage.note("a worker had an ancestor on its route");
                }
                state.manifests.insert((query, manifest.exchange), manifest);
            }
            Order::Run(task) if state.is_open(task.query, worker) => {
                self.start(node, self.begin_reading(node, worker, task))
            }
            Order::Moved { query, moves } if state.is_open(query, worker) => {
                self.coverage.note("an output moved");
                if state.stalled.iter().any(|it| it.task.query == query) {
                    self.coverage.note("an output moved while a reader waited");
                }
                moves
                    .into_iter()
                    .for_each(|moved| state.moves.entry(query).or_default().add(moved));
            }
            Order::Await(holders) => {
                let until = self.now + 2 * READ_DEADLINE;
                for holder in holders.iter().filter_map(|it| it.parse().ok()) {
                    state.awaited.insert(holder, until);
                    self.reads.await_holder(worker, holder);
                }
            }
            Order::Run(Task { query, attempt, .. }) => {
                self.report(
                    worker,
                    Report::Ended {
                        query,
                        attempt,
                        outcome: Err(Failure::Cancelled),
                        usage: Box::default(),
                    },
                );
            }
            Order::Cancel { query, attempt } if state.is_open(query, worker) => {
                state.outputs.retain(|key, _| (key.0, key.1) != (query, attempt));
                state.stop_stalled(|task| (task.query, task.attempt) == (query, attempt));
                // A cancellation may come too late to stop the report of success.
                match state.running.get_mut(&(query, attempt)) {
                    Some((_, outcome)) if stops => *outcome = Err(Failure::Cancelled),
                    Some(_) => {
                        self.coverage.note("an attempt finished although it had been dismissed")
                    }
                    None => {}
                }
            }
            Order::Discard { query, attempt, exchange } if state.is_open(query, worker) => {
                state.outputs.remove(&(query, attempt, exchange));
            }
            Order::Close { query } if state.is_open(query, worker) => {
                state.outputs.retain(|key, _| key.0 != query)
            }
            Order::Pin(true) => {
                self.coverage.note("a worn worker was pinned");
                state.pinned_by.insert(worker);
            }
            Order::Pin(false) => drop(state.pinned_by.remove(&worker)),
            Order::Restart => {
                self.coverage.note("a worn worker was told to restart");
                self.witnesses.iter_mut().for_each(|witness| witness.worker_restarted = true);
                self.strike(node, Strike { fault: Fault::Drain, duration: LONGEST_RESTART });
            }
            Order::Detours(workers) => {
                state.detours = workers.iter().filter_map(|it| it.parse().ok()).collect();
            }
            Order::Probe(peer) => state.doubted.extend(peer.parse::<usize>()),
            Order::Leave { query } if state.is_open(query, worker) => state.stop_attempts(query),
            _ => {}
        }
    }

    fn open(&mut self, node: usize, worker: WorkerId, term: Term, owners: Owners) {
        let (query, state) = (term.query, &mut self.nodes[node]);
        if let Some(&(later, ..)) = state.terms.get(&query).filter(|it| it.0.epoch > term.epoch) {
            self.coverage.note("a worker refused an earlier owner");
            self.report(worker, Report::Taken(later));
            return;
        }
        if state.terms.get(&query).is_some_and(|it| it.2.contradict(&owners)) {
            self.coverage.note("a worker refused an epoch that was given out twice");
            self.report(worker, Report::Forked(term));
            return;
        }
        let displaced = state.terms.insert(query, (term, worker, owners));
        if term.epoch == 0 {
            return;
        }
        state.stop_attempts(query);
        state.manifests.retain(|key, _| key.0 != query);
        state.moves.remove(&query);
        let held =
            state.outputs.keys().filter(|key| key.0 == query && key.1 < term.first_attempt());
        let attempts: Vec<_> = held.map(|key| key.1).collect();
        if let Some((_, earlier, _)) = displaced {
            self.report(earlier, Report::Taken(term));
        }
        self.report(worker, Report::Holding { term, attempts });
    }

    fn resume(&mut self, node: usize, mut reading: Reading) {
        if reading.awaited.take().is_some() {
            return self.start(node, reading);
        }
        let (Task { query, attempt, .. }, outcome) = (reading.task, Err(Failure::Cancelled));
        self.report(
            reading.worker,
            Report::Ended { query, attempt, outcome, usage: Box::default() },
        );
    }

    fn start(&mut self, node: usize, mut reading: Reading) {
        let (worker, task) = (reading.worker, &reading.task.clone());
        let mut took = Duration::from_millis(self.random.random_range(1..=self.longest_task));
        let mut random = Random::seed_from_u64(self.random.random());
        let refused = task
            .fragment
            .joins()
            .find(|join| join.build.broadcast.is_some() && self.now < self.nodes[node].full_until);
        let mut outcome = match refused {
            Some(join) => Err(Failure::Refused {
                join: join.id,
                needed: join.build.size.bytes,
                available: Bytes(0),
            }),
            None => {
                let fetch = &mut |blocks: &_| self.fetch_blocks(node, &mut reading, blocks);
                Execution {
                    case: &self.witnesses[task.query.index()].case,
                    task,
                    fetch,
                    random: &mut random,
                }
                .run()
            }
        };
        if let Some((holder, answers)) = reading.awaited {
            self.coverage.note(match answers {
                _ if holder == reading::LOST => "a reader waited for a lost output",
                true => "a reader waited for a slow holder",
                false => "a reader waited for a silent holder",
            });
            return self.nodes[node].stalled.push(reading);
        }
        if let Ok((finished, _)) = &outcome {
            self.witnesses[task.query.index()].note_work(task, &finished.counts);
        }
        if self.stalls.is_some() && outcome.is_ok() {
            self.reads.begin((worker, task.query, task.attempt), reading.sources, took);
        }
        let mut broken = reading.called;
        broken.retain(|&holder| !self.is_stalled(holder) && !self.calls(Some(node), holder));
        if !broken.is_subset(&self.nodes[node].doubted) {
            took += TIME_TO_FIND_A_DETOUR;
        }
        for &holder in broken.iter().filter(|_| outcome.is_ok()) {
            self.coverage.note(match self.health(node, holder) {
                LinkHealth::Detoured => "a read went through a third worker",
                _ => "a read went through the coordinator",
            });
        }
        self.nodes[node].doubted.extend(broken);
        match &outcome {
            Err(Failure::Unreadable { .. }) => {
                took += READ_DEADLINE;
                self.coverage.note("an output could not be read");
            }
            Err(Failure::Scattered { .. }) => {
                self.coverage.note("a task's keys were too scattered")
            }
            Err(Failure::InputMoved) => self.coverage.note("a reader gave up on a lost output"),
            Err(Failure::NeedsFiles(_)) => self.coverage.note("a lookup asked for files"),
            Err(Failure::TooLarge) => self.coverage.note("a lookup turned out large"),
            Ok(_) if task.fragment.lookup().is_some_and(|it| it.limits.is_none()) => {
                self.coverage.note("a lookup's page was computed again")
            }
            Ok(_) if task.fragment.lookup().is_some_and(|it| it.parts.len() > 2) => {
                self.coverage.note("a lookup of three tables ran as one task")
            }
            Err(_) => self.coverage.note("a broadcast was refused"),
            Ok(_) if task.stage.0 > u32::MAX / 2 => {
                self.coverage.note("an unrepeatable output was copied")
            }
            Ok(_) if task.is_relay => self.coverage.note("a relay ran"),
            Ok(_) if !task.own_keys.is_empty() => self.coverage.note("a task had keys of its own"),
            Ok(_)
                if task.fragment.steps.iter().any(
                    |step| matches!(step, Step::Apply(Operator::Divert(it)) if it.field.is_none()),
                ) =>
            {
                self.coverage.note("a task diverted all rows after a pivot")
            }
            Ok(_) => {}
        }
        if self.nodes[node].filling_disk.take_if(|queries| queries.len() > 1).is_some() {
            self.coverage.note("a disk was full");
            // The query has filled the disk itself, or has been evicted for another.
            let failure =
                if task.attempt.0.is_multiple_of(2) { Failure::Outgrown } else { Failure::Query };
            outcome = Err(failure(Error::new(SqlState::DISK_FULL, "no room")));
        }
        if outcome.is_ok() && self.poison.is_some_and(|poison| poison.is_in(task)) {
            outcome = Err(Failure::Fatal(Error::internal("poison")));
        }
        if task.alone {
            self.nodes[node].alone.insert((task.query, task.attempt));
        }
        if self.now < self.nodes[node].slow_until {
            took *= 10;
        }
        outcome.iter_mut().for_each(|(finished, _)| finished.counts.busy = took);
        self.nodes[node].running.insert((task.query, task.attempt), (worker, outcome));
        self.at(
            self.now + took,
            Happening::Finish { worker, query: task.query, attempt: task.attempt },
        );
    }

    pub(super) fn finish(&mut self, worker: WorkerId, query: QueryId, attempt: AttemptId) {
        let Some(node) = self.alive(worker) else { return };
        let reads = match self.nodes[node].running.get(&(query, attempt)) {
            Some((_, Ok(_))) => self.end_reads(node, (worker, query, attempt)),
            _ => Some(Ok(())),
        };
        let Some(reads) = reads else {
            return self.at(self.now + TICK, Happening::Finish { worker, query, attempt });
        };
        let state = &mut self.nodes[node];
        let Some((_, outcome)) = state.running.remove(&(query, attempt)) else { return };
        let outcome = reads.and(outcome);
        let alone = state.alone.remove(&(query, attempt));
        if let Err(failure @ Failure::Fatal(_)) = outcome {
            self.witnesses[query.index()].fatal_retries += u32::from(alone);
            self.report(
                worker,
                Report::Ended { query, attempt, outcome: Err(failure), usage: Box::default() },
            );
            return self.suffer_poison(node, alone);
        }
        let outcome = outcome.map(|(finished, stored)| {
            state.outputs.extend(
                stored
                    .into_iter()
                    .map(|stored| ((query, attempt, stored.sink.exchange), Rc::new(stored))),
            );
            finished
        });
        self.report(worker, Report::Ended { query, attempt, outcome, usage: Box::default() });
    }

    /// An attempt, which may have been `alone`, has crashed its thread or the process.
    fn suffer_poison(&mut self, node: usize, alone: bool) {
        let state = &mut self.nodes[node];
        state.wear = Wear::Heavy;
        if !self.poison.is_some_and(|poison| poison.kills_process) {
            return;
        }
        let waiting = std::mem::take(&mut state.alone);
        for ((query, attempt), (worker, _)) in std::mem::take(&mut state.running) {
            // Beside one that is alone, and before being alone, an attempt only waits.
            let error = Error::internal("the process was lost");
            let failure = match alone || waiting.contains(&(query, attempt)) {
                true => Failure::Worker(error),
                false => Failure::Fatal(error),
            };
            if query != QueryId(0) && matches!(failure, Failure::Fatal(_)) {
                self.coverage.note("an innocent attempt was named");
            }
            self.report(
                worker,
                Report::Ended { query, attempt, outcome: Err(failure), usage: Box::default() },
            );
        }
        // With the only worker go all copies, as they would with two.
        let strikes = if self.nodes.len() == 1 { 2 } else { 1 };
        self.witnesses.iter_mut().for_each(|witness| witness.strikes += strikes);
        self.strike(node, Strike { fault: Fault::Crash { noticed: true }, duration: HEARTBEAT });
    }

    /// Reads an output, for a worker or else for the coordinator.
    pub(super) fn fetch(
        &self,
        reader: Option<usize>,
        holder: &str,
        key: OutputKey,
    ) -> Result<Rc<Stored>, Failure> {
        let index: usize = holder.parse().unwrap_or_default();
        let stored = self.nodes[index].outputs.get(&key);
        let stored = stored.filter(|_| self.reaches(reader, index)).cloned();
        stored.ok_or_else(|| Failure::Unreadable {
            exchange: key.2,
            attempt: key.1,
            holder: holder.to_owned(),
            reason: String::new(),
        })
    }

    pub(super) fn strike(&mut self, node: usize, Strike { fault, duration }: Strike) {
        let (until, state) = (self.now + duration, &mut self.nodes[node]);
        let Some(&worker) = state.streams.keys().next() else { return };
        match fault {
            Fault::Crash { noticed } => {
                state.up = false;
                let mut last_report = self.now;
                for (worker, stream) in std::mem::take(&mut state.streams) {
                    last_report = last_report.max(stream.reports_at);
                    let (at, event) =
                        (self.incarnations[worker.index()].1, Event::Disconnected { worker });
                    if noticed {
                        self.at(last_report, Happening::ToScheduler { at, event });
                    }
                }
                self.at(until.max(last_report), Happening::Connect { node });
            }
            Fault::Pause | Fault::CutFromCoordinator => {
                state.streams.values_mut().for_each(|stream| stream.stall(until));
                state.cut_off_until = state.cut_off_until.max(until);
                if matches!(fault, Fault::Pause) {
                    state.paused_until = until;
                }
            }
            Fault::Unreachable
            | Fault::Deaf
            | Fault::Firewalled
            | Fault::CutLinks { .. }
            | Fault::CutOffGroup => self.network.add(fault, node, until),
            Fault::Corrupt => state.outputs.retain(|_, _| self.random.random()),
            Fault::Slow => state.slow_until = until,
            Fault::Full => state.full_until = until,
            Fault::ShortOfDisk => {
                (state.short_of_disk_until, state.filling_disk) = (until, Some(BTreeSet::new()));
            }
            Fault::Drain if state.draining.is_some() => {}
            Fault::Drain => {
                state.draining = Some(worker);
                for worker in state.streams.keys().copied().collect::<Vec<_>>() {
                    self.report(worker, Report::Draining);
                }
                self.at(until, Happening::DrainDeadline { worker });
            }
        }
    }
}
