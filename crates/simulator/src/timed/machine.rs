//! A machine of one core, which serves its readers first and gives its attempts turns with the rest.
//! Costs are in nanoseconds of the fastest machine.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, BUCKETS, Blocks, BroadcastId, Bytes, Counts, DiskId, ExchangeId, Failure, Finished,
    Heartbeat, Hello, JoinCounts, Layout, Manifest, Mount, Operator, Order, Output, Pace, Piece,
    QueryId, Report, Rows, Selection, Size, Source, Step, Task, WorkerId,
};
use pivotwell_scheduler::Event;
use rand::RngExt;

use super::STEP;
use super::mix::{Case, ROW_BYTES};
use crate::Random;

const TASK: f64 = 2e6;
const CALL: f64 = 0.2e6;
/// For each row.
const SCAN: f64 = 40.0;
const JOIN: f64 = 20.0;
const MOVE: f64 = 50.0;

const CALLS_AT_ONCE: usize = 8;
/// What is left for computing, however much there is to serve.
const LEAST_FOR_COMPUTING: f64 = 0.03;
/// One machine in so many is always three times slower than it should be.
const ONE_SICK_IN: u32 = 60;
/// About once in so many steps, a machine runs at a fifth of its speed for a spell.
const STEPS_BETWEEN_SPELLS: u32 = 200_000;
const SPELL: Duration = Duration::from_secs(3);

pub struct Machine {
    id: u32,
    pub speed: f64,
    slow_until: Duration,
    beat: Duration,
    queries: HashMap<QueryId, Open>,
    attempts: Vec<Attempt>,
    cancelled: Vec<(QueryId, AttemptId)>,
    serving: VecDeque<Call>,
}

#[derive(Default)]
struct Open {
    manifests: BTreeMap<ExchangeId, Arc<Manifest>>,
    built: BTreeSet<BroadcastId>,
    due: Duration,
}

#[derive(Default)]
struct Attempt {
    id: (QueryId, AttemptId),
    work: f64,
    done: f64,
    /// The holders that it has yet to call, and what each call costs them.
    to_call: Vec<(usize, f64)>,
    calls: usize,
    answered: usize,
    deadline: Duration,
    finished: Finished,
}

struct Call {
    reader: usize,
    attempt: (QueryId, AttemptId),
    left: f64,
}

pub fn step_all(all: &mut [Machine], now: Duration, random: &mut Random, events: &mut Vec<Event>) {
    let (mut answered, mut made) = (Vec::new(), Vec::new());
    if random.random_ratio((all.len() as u32).min(STEPS_BETWEEN_SPELLS), STEPS_BETWEEN_SPELLS) {
        all[random.random_range(0..all.len())].slow_until = now + SPELL;
    }
    for machine in all.iter_mut() {
        let speed = if now < machine.slow_until { machine.speed / 5.0 } else { machine.speed };
        let time = speed * STEP.as_nanos() as f64;
        let served = machine.serve(time * (1.0 - LEAST_FOR_COMPUTING), &mut answered);
        machine.call(&mut made);
        machine.compute(time - served, now);
        machine.report(now, events);
    }
    made.into_iter().for_each(|(holder, call)| all[holder].serving.push_back(call));
    for call in answered {
        let attempts = all[call.reader].attempts.iter_mut();
        attempts.filter(|it| it.id == call.attempt).for_each(|it| it.answered += 1);
    }
}

impl Machine {
    pub fn new(id: u32, random: &mut Random) -> Self {
        let health = if random.random_ratio(1, ONE_SICK_IN) { 1.0 / 3.0 } else { 1.0 };
        let (speed, beat) = (health * random.random_range(0.5..1.0), Pace::default().beat);
        let (slow_until, queries, attempts, cancelled, serving) = Default::default();
        Self { id, speed, slow_until, beat, queries, attempts, cancelled, serving }
    }

    pub fn hello(&self) -> Hello {
        let (name, disk) = (self.id.to_string(), Mount { id: DiskId(self.id.into()), run: 0 });
        let (address, version, memory_budget) = (name.clone(), String::new(), Bytes::mib(2900));
        Hello { name, address, version, slots: 1, memory_budget, disk, zone: None }
    }

    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Seal { query, manifest } => {
                let open = self.queries.entry(query).or_default();
                open.manifests.insert(manifest.exchange, manifest);
            }
            Order::Cancel { query, attempt } => self.cancel(|id| id == (query, attempt)),
            Order::Close { query } => {
                self.queries.remove(&query);
                self.cancel(|id| id.0 == query);
            }
            Order::Pace(pace) => self.beat = pace.beat,
            _ => {}
        }
    }

    fn cancel(&mut self, doomed: impl Fn((QueryId, AttemptId)) -> bool) {
        self.cancelled.extend(self.attempts.extract_if(.., |it| doomed(it.id)).map(|it| it.id));
    }

    pub fn start(&mut self, task: Task, case: Option<&Case>, now: Duration) {
        let id = (task.query, task.attempt);
        let Some(case) = case else { return self.cancelled.push(id) };
        let open = self.queries.entry(task.query).or_default();
        open.due = now + task.due.min(Duration::from_secs(1));
        let mut pricing =
            Pricing { open, own: self.id as usize, work: TASK, calls: HashMap::new() };
        let finished = pricing.price(&task, case);
        let mut to_call: Vec<_> = pricing.calls.into_iter().collect();
        let first = task.attempt.0 as usize * 7919;
        to_call.sort_by_key(|call| (call.0 + first).wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let (calls, deadline) = (to_call.len(), pricing.open.deadline(now));
        let work = pricing.work + CALL * calls as f64;
        let attempt = Attempt { id, work, to_call, calls, deadline, ..Attempt::default() };
        self.attempts.push(Attempt { finished, ..attempt });
    }

    /// Serves its callers in turn. Returns how much of `time` that took.
    fn serve(&mut self, time: f64, answered: &mut Vec<Call>) -> f64 {
        let mut left = time;
        while left > 0.0
            && let Some(mut call) = self.serving.pop_front()
        {
            let turn = call.left.min(left);
            (call.left, left) = (call.left - turn, left - turn);
            if call.left > 0.0 { self.serving.push_back(call) } else { answered.push(call) }
        }
        time - left
    }

    fn call(&mut self, made: &mut Vec<(usize, Call)>) {
        for it in &mut self.attempts {
            while it.calls - it.answered - it.to_call.len() < CALLS_AT_ONCE
                && let Some((holder, left)) = it.to_call.pop()
            {
                made.push((holder, Call { reader: self.id as usize, attempt: it.id, left }));
            }
        }
    }

    fn compute(&mut self, time: f64, now: Duration) {
        let able = self.attempts.iter_mut().filter(|it| it.done < it.fetched());
        let Some(attempt) = able.min_by_key(|it| it.deadline) else { return };
        attempt.done += time;
        attempt.finished.counts.busy += STEP;
        if let Some(open) = self.queries.get_mut(&attempt.id.0) {
            open.due += 5 * STEP;
            attempt.deadline = open.deadline(now);
        }
    }

    fn report(&mut self, now: Duration, events: &mut Vec<Event>) {
        let mut send = |report| events.push(Event::Reported { worker: WorkerId(self.id), report });
        for (query, attempt) in self.cancelled.drain(..) {
            send(Report::Ended {
                query,
                attempt,
                outcome: Err(Failure::Cancelled),
                usage: Box::default(),
            });
        }
        for it in self.attempts.extract_if(.., |it| it.done >= it.work && it.answered == it.calls) {
            send(Report::Ended {
                query: it.id.0,
                attempt: it.id.1,
                outcome: Ok(it.finished),
                usage: Box::default(),
            });
        }
        if (now.as_millis() as u32 + self.id).is_multiple_of(self.beat.as_millis() as u32) {
            let running = self.attempts.iter().map(|it| (it.id.0, it.id.1, it.counts()));
            send(Report::Heartbeat(Heartbeat { running: running.collect(), ..Default::default() }));
        }
    }
}

impl Open {
    /// By the rule of a real worker's turns.
    fn deadline(&self, now: Duration) -> Duration {
        now + (self.due.saturating_sub(now) / 5).min(Duration::from_millis(200))
    }
}

impl Attempt {
    /// How much of its work it has the rows for.
    fn fetched(&self) -> f64 {
        self.work * (self.answered + 1) as f64 / (self.calls + 1) as f64
    }

    fn counts(&self) -> Counts {
        let (all, share) = (&self.finished.counts, (self.done / self.work).min(1.0));
        let part = |count: u64| (count as f64 * share) as u64;
        let joins = all.joins.iter().map(|join| JoinCounts {
            probed: Rows(part(join.probed.0)),
            yielded: Rows(part(join.yielded.0)),
            ..*join
        });
        let (source, shuffled) = (Rows(part(all.source.0)), Bytes(part(all.shuffled.0)));
        Counts { source, shuffled, joins: joins.collect(), ..Counts::default() }
    }
}

/// Adds up what a task costs its own machine, and each holder.
struct Pricing<'a> {
    open: &'a mut Open,
    own: usize,
    work: f64,
    calls: HashMap<usize, f64>,
}

impl Pricing<'_> {
    fn price(&mut self, task: &Task, case: &Case) -> Finished {
        let mut rows: f64 = task.slice.pieces.iter().map(|piece| self.read_piece(piece)).sum();
        let mut shuffled = rows;
        if let Source::Scan(scan) = &task.fragment.source {
            (rows, shuffled) = (rows * case.passing[scan.table.index()], 0.0);
        }
        let mut counts = Counts { source: Rows(rows.ceil() as u64), ..Counts::default() };
        for step in &task.fragment.steps {
            match step {
                Step::Join(join) => {
                    let side = join.build.side.iter();
                    match join.build.broadcast {
                        Some(id) if !self.open.built.insert(id) => {}
                        Some(_) => side.for_each(|blocks| _ = self.read(blocks)),
                        None => side
                            .filter_map(|blocks| blocks.within(&task.slice.buckets))
                            .for_each(|blocks| shuffled += self.read(&blocks)),
                    }
                    self.work += rows * JOIN;
                    let probed = Rows(rows as u64);
                    rows *=
                        join.build.size.rows.0 as f64 / case.domains[join.keys[0].build.index()];
                    let yielded = Rows(rows as u64);
                    counts.joins.push(JoinCounts {
                        join: join.id,
                        probed,
                        yielded,
                        ..JoinCounts::default()
                    });
                }
                Step::Apply(Operator::PartialAggregate(_) | Operator::FinalAggregate(_)) => {
                    rows = 1.0
                }
                Step::Apply(_) => {}
            }
        }
        let sink = &task.fragment.sink;
        counts.written = Rows(rows.ceil() as u64);
        counts.shuffled = Bytes(shuffled as u64 * ROW_BYTES);
        let rows = if sink.layout == Layout::Discarded { Rows(0) } else { counts.written };
        self.work += rows.0 as f64 * MOVE;
        let size = Size { rows, bytes: Bytes(rows.0 * ROW_BYTES) };
        let outputs = vec![Output { exchange: sink.exchange, size, ..Output::default() }];
        Finished { counts, outputs, inline_result: None }
    }

    fn read_piece(&mut self, piece: &Piece) -> f64 {
        let part = match piece {
            Piece::Blocks(blocks) => return self.read(blocks),
            Piece::Rows(part) => part,
        };
        let rows = (part.rows.end - part.rows.start) as f64;
        self.work += rows * SCAN;
        let holders = part.file.stored.iter().flat_map(|it| &it.holders);
        let holders = holders.map(|holder| holder.disk.0 as usize);
        if let Some(first) = holders.min_by_key(|&holder| holder != self.own) {
            self.fetch(first, rows);
        }
        rows
    }

    fn read(&mut self, blocks: &Blocks) -> f64 {
        let share = match &blocks.selection {
            Selection::Buckets(buckets) => buckets.len() as f64 / f64::from(BUCKETS),
            Selection::Shares { buckets, shares, of } => {
                (buckets.len() * shares.len()) as f64 / f64::from(BUCKETS) / f64::from(*of)
            }
            Selection::Keys { .. } => 1.0,
        };
        let manifest = self.open.manifests[&blocks.exchange].clone();
        let mut held = vec![0.0; manifest.holders.len()];
        let outputs = manifest.locate(&blocks.outputs).unwrap_or_default();
        for output in outputs.iter().filter(|output| output.rows.0 > 0) {
            held[output.holder as usize] += output.rows.0 as f64 * share;
        }
        for (holder, &rows) in manifest.holders.iter().zip(&held).filter(|it| *it.1 > 0.0) {
            self.fetch(holder.parse().unwrap_or(self.own), rows);
        }
        let rows = held.iter().sum();
        self.work += rows * JOIN;
        rows
    }

    fn fetch(&mut self, holder: usize, rows: f64) {
        if holder != self.own {
            self.work += rows * MOVE;
            *self.calls.entry(holder).or_insert(CALL) += rows * MOVE / 2.0;
        }
    }
}
