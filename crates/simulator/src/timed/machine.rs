//! A machine, which serves its readers first and gives its attempts turns with the rest.
//! Costs are in nanoseconds of the fastest machine.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, AttemptUsage, Bytes, Counts, DiskId, Failure, Finished, Heartbeat, Hello,
    JoinCounts, LEAST_WAIT_FOR_A_LOST_OUTPUT, LONGEST_WAIT_FOR_A_TURN, Mount, NOWHERE, Order, Pace,
    Precedence, QueryId, Report, Rows, StageId, StalledReader, StepUsage, Task, TrafficUsage,
    Usage, WorkerId,
};
use pivotwell_scheduler::Event;
use rand::{RngExt, SeedableRng};

use super::Hardware;
use super::fetch::{Fetch, Request};
use super::mix::{Case, ROW_BYTES};
use super::peers::Peers;
use super::pricing::{Inputs, Price, price};
use crate::Random;

/// What is left for computing, however much there is to serve.
const LEAST_FOR_COMPUTING: f64 = 0.03;
/// One machine in so many is always three times slower than it should be.
const ONE_SICK_IN: u32 = 60;
/// About once in so many milliseconds, a machine runs at a fifth of its speed for a spell.
const MILLIS_BETWEEN_SPELLS: u32 = 200_000;
const SPELL: Duration = Duration::from_secs(3);
const TIME_BETWEEN_USAGES: Duration = Duration::from_millis(200);
const PAGE_ROWS: f64 = 16_384.0;

/// What a machine has done since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    /// The rows of stored files that its attempts were to read, and those of them from other machines.
    pub stored_rows: f64,
    pub remote_rows: f64,
    pub sent: Bytes,
    /// What it could have done, and what its finished attempts would have needed with all input at hand.
    pub capacity: f64,
    pub useful_work: f64,
    /// When it last ended an attempt that had scanned.
    pub scanned_until: Duration,
}

#[derive(Default)]
pub struct Machine {
    id: u32,
    hardware: Hardware,
    pub meter: Meter,
    /// The number of its stored files' disk, which its successor takes over.
    disk: u32,
    /// When it dies, a new machine takes its place.
    pub is_replaced: bool,
    pub speed: f64,
    /// The most of its time that it can spend on serving, as a slow network card would bound it.
    pub serving_share: f64,
    /// Until then it neither works nor answers.
    pub paused_until: Duration,
    slow_until: Duration,
    pace: Pace,
    queries: BTreeMap<QueryId, Open>,
    attempts: Vec<Attempt>,
    cancelled: Vec<Attempt>,
    /// The calls that its attempts no longer wait for: each one's holder, attempt and number.
    dropped: Vec<(usize, (QueryId, AttemptId), usize)>,
    serving: VecDeque<Call>,
    peers: Peers,
    /// What has not been reported yet.
    traffic: BTreeMap<QueryId, TrafficUsage>,
}

#[derive(Default)]
struct Open {
    inputs: Inputs,
    read_from: BTreeSet<usize>,
    precedence: Precedence,
}

#[derive(Default)]
struct Attempt {
    id: (QueryId, AttemptId),
    stage: StageId,
    work: f64,
    /// Without that of receiving.
    useful_work: f64,
    scanned: Bytes,
    done: f64,
    /// The time that it has had the core for.
    cpu: Duration,
    /// The slot time that heartbeats have told of.
    reported: Duration,
    fetch: Fetch,
    waits_since: Duration,
    /// It has given up on an input, and was not cancelled.
    lacks_input: bool,
    finished: Finished,
}

#[derive(Clone, Copy)]
struct Call {
    reader: usize,
    attempt: (QueryId, AttemptId),
    number: usize,
    holder: usize,
    rows: f64,
    is_for_files: bool,
    work: f64,
    left: f64,
    /// The rows of the page that is being made.
    page: f64,
}

pub fn step_all(all: &mut [Machine], now: Duration, random: &mut Random, events: &mut Vec<Event>) {
    let (mut answered, mut made, mut dropped) = (Vec::new(), Vec::new(), Vec::new());
    let passed = all.len() as u32 * all[0].hardware.step.as_millis() as u32;
    let begins_a_spell =
        random.random_ratio(passed.min(MILLIS_BETWEEN_SPELLS), MILLIS_BETWEEN_SPELLS);
    if begins_a_spell && all[0].hardware.has_laggards {
        all[random.random_range(0..all.len())].slow_until = now + SPELL;
    }
    for machine in all.iter_mut().filter(|it| it.paused_until <= now) {
        let speed = if now < machine.slow_until { machine.speed / 5.0 } else { machine.speed };
        let Hardware { slots, step, connection, .. } = machine.hardware;
        let cores = f64::from(slots) - connection * machine.peers.count() as f64;
        let time = speed * step.as_nanos() as f64 * cores;
        machine.meter.capacity += speed * step.as_nanos() as f64 * f64::from(slots);
        let served = machine.serve(time * machine.serving_share, speed, &mut answered);
        machine.call(now, &mut made);
        machine.compute(time - served, speed, now);
        dropped.append(&mut machine.dropped);
        machine.report(now, events);
    }
    for call in made {
        let holder = &mut all[call.holder];
        holder.peers.meet(call.reader, now);
        holder.serving.push_back(call);
    }
    for (holder, attempt, number) in dropped {
        all[holder].serving.retain(|call| (call.attempt, call.number) != (attempt, number));
    }
    let dead = all.iter().filter(|it| it.is_dead()).flat_map(|it| &it.serving);
    let cut_short = dead.filter(|it| !it.is_for_files && it.left < it.work);
    for (reader, attempt) in Vec::from_iter(cut_short.map(|it| (it.reader, it.attempt))) {
        all[reader].give_up(attempt);
    }
    // A stored file has other copies, which are taken to answer at once.
    for absent in all.iter_mut().filter(|it| now < it.paused_until && !it.serving.is_empty()) {
        let (of_files, of_outputs): (VecDeque<_>, _) =
            absent.serving.drain(..).partition(|call| call.is_for_files);
        absent.serving = if absent.is_dead() { VecDeque::new() } else { of_outputs };
        answered.extend(of_files.into_iter().map(|call| Call { left: 0.0, ..call }));
    }
    answered.into_iter().for_each(|call| all[call.reader].receive(&call, now));
}

impl Machine {
    pub fn new(id: u32, hardware: Hardware, random: &mut Random) -> Self {
        let is_sick = random.random_ratio(1, ONE_SICK_IN) && hardware.has_laggards;
        let health = if is_sick { 1.0 / 3.0 } else { 1.0 };
        let (speed, pace) = (health * random.random_range(0.5..1.0), Pace::default());
        Self {
            id,
            hardware,
            disk: id,
            speed,
            serving_share: 1.0 - LEAST_FOR_COMPUTING,
            pace,
            ..Self::default()
        }
    }

    pub fn is_dead(&self) -> bool {
        self.paused_until == Duration::MAX
    }

    /// Returns the machine that takes its place under the number `id`, if one does.
    pub fn die(&mut self, id: u32) -> Option<Self> {
        self.paused_until = Duration::MAX;
        let Self { hardware, disk, speed, serving_share, .. } = *self;
        let pace = Pace::default();
        self.is_replaced.then(|| Self {
            id,
            hardware,
            disk,
            speed,
            serving_share,
            pace,
            ..Self::default()
        })
    }

    pub fn hello(&self) -> Hello {
        let (name, disk) = (self.id.to_string(), Mount { id: DiskId(self.disk.into()), run: 0 });
        let (address, version, slots) = (name.clone(), String::new(), self.hardware.slots);
        let memory_budget = Bytes::mib(2900 * u64::from(slots));
        Hello { name, address, version, slots, memory_budget, disk, zone: None }
    }

    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Seal { query, manifest, route } => {
                let open = self.queries.entry(query).or_default();
                let parent = route.get(1).and_then(|it| it.address.parse().ok());
                open.inputs.parents.insert(manifest.exchange, parent);
                open.inputs.manifests.insert(manifest.exchange, manifest);
            }
            Order::Moved { query, moves } => {
                let known =
                    self.queries.entry(query).or_default().inputs.moves.get_or_insert_default();
                moves.into_iter().for_each(|moved| known.add(moved));
                for it in self.attempts.iter_mut().filter(|it| it.id.0 == query) {
                    let calls = it.fetch.follow(known, self.hardware.call).into_iter();
                    self.dropped.extend(calls.map(|(holder, call)| (holder, it.id, call)));
                }
            }
            Order::Cancel { query, attempt } => self.cancel(|id| id == (query, attempt)),
            Order::Close { query } => {
                self.queries.remove(&query);
                self.cancel(|id| id.0 == query);
            }
            Order::Due(ranks) => ranks.into_iter().for_each(|(query, due)| {
                self.queries.entry(query).and_modify(|open| open.precedence.revise(due));
            }),
            Order::Pace(pace) => self.pace = pace,
            _ => {}
        }
    }

    fn cancel(&mut self, doomed: impl Fn((QueryId, AttemptId)) -> bool) {
        for it in self.attempts.extract_if(.., |it| doomed(it.id)) {
            self.dropped.extend(it.fetch.open_calls().map(|(holder, call)| (holder, it.id, call)));
            self.cancelled.push(it);
        }
    }

    fn give_up(&mut self, attempt: (QueryId, AttemptId)) {
        self.attempts.iter_mut().for_each(|it| it.lacks_input |= it.id == attempt);
        self.cancel(|id| id == attempt);
    }

    pub fn start(&mut self, task: Task, case: Option<&mut Case>, now: Duration) {
        let attempt =
            Attempt { id: (task.query, task.attempt), stage: task.stage, ..Attempt::default() };
        let Some(case) = case else { return self.cancelled.push(attempt) };
        let open = self.queries.entry(task.query).or_default();
        open.precedence = Precedence::new(task.due, task.expected);
        let numbers = (self.id as usize, self.disk as usize);
        let Price { computing, receiving, mut requests, finished, stored_rows, remote_rows } =
            price(&task, case, &mut open.inputs, self.hardware, numbers);
        let computing = computing * case.work_cost * luck(&task, self.hardware);
        self.meter.stored_rows += stored_rows;
        self.meter.remote_rows += remote_rows;
        let (useful_work, scanned) = (computing, Bytes(stored_rows as u64 * ROW_BYTES));
        let attempt = Attempt { useful_work, scanned, ..attempt };
        let first = task.attempt.0 as usize * 7919;
        requests.sort_by_key(|it| (it.holder + first).wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let work = computing + receiving * self.peers.cost_factor(requests.len());
        let (mut fetch, waits_since) = (Fetch::new(requests, now), now);
        open.inputs.moves.iter().for_each(|moves| drop(fetch.follow(moves, self.hardware.call)));
        self.attempts.push(Attempt { work, fetch, waits_since, finished, ..attempt });
    }

    /// Serves its callers in turn. Returns how much of `time` that took.
    fn serve(&mut self, time: f64, speed: f64, answered: &mut Vec<Call>) -> f64 {
        let factor = self.peers.cost_factor(0);
        let mut left = time / factor;
        let (a_core, mut callers) = (left / f64::from(self.hardware.slots), self.serving.len());
        while left > 0.0
            && callers > 0
            && let Some(mut call) = self.serving.pop_front()
        {
            callers -= 1;
            let turn = call.left.min(left).min(a_core);
            (call.left, left) = (call.left - turn, left - turn);
            let traffic = self.traffic.entry(call.attempt.0).or_default();
            traffic.cpu += on_the_clock(turn * factor * self.hardware.serving_seen, speed);
            call.page += call.rows * turn / call.work;
            if call.left <= 0.0 || call.page >= PAGE_ROWS {
                traffic.sent += call.bytes();
                self.meter.sent += call.bytes();
                answered.push(call);
                call.page = 0.0;
            }
            if call.left > 0.0 {
                self.serving.push_back(call);
            }
        }
        time - left * factor
    }

    fn call(&mut self, now: Duration, made: &mut Vec<Call>) {
        let reader = self.id as usize;
        for it in &mut self.attempts {
            it.fetch.read_up_to(it.done / it.work, now);
            while let Some((number, request)) = it.fetch.next_call(now) {
                let Request { holder, work: left, rows_sent: rows, .. } = *request;
                self.peers.meet(holder, now);
                let (attempt, is_for_files) = (it.id, request.outputs.is_empty());
                made.push(Call {
                    reader,
                    attempt,
                    number,
                    holder,
                    rows,
                    is_for_files,
                    work: left,
                    left,
                    page: 0.0,
                });
            }
        }
    }

    fn receive(&mut self, call: &Call, now: Duration) {
        let (query, holder) = (call.attempt.0, call.holder);
        let attempts = self.attempts.iter_mut().filter(|it| it.id == call.attempt);
        attempts.for_each(|it| it.fetch.receive(call.number, call.page, call.left <= 0.0, now));
        if let Some(open) = self.queries.get_mut(&query) {
            let traffic = self.traffic.entry(query).or_default();
            traffic.received += call.bytes();
            traffic.peers += u64::from(open.read_from.insert(holder));
        }
    }

    fn compute(&mut self, time: f64, speed: f64, now: Duration) {
        let able = self.attempts.iter_mut().filter(|it| it.done < it.fetched());
        let rank = |it: &Attempt| {
            let is_patient = now < it.waits_since + LONGEST_WAIT_FOR_A_TURN;
            self.queries.get(&it.id.0).filter(|_| is_patient).map(|it| it.precedence.rank())
        };
        let Hardware { slots, step, .. } = self.hardware;
        let mut able: Vec<_> = able.collect();
        if able.len() > slots as usize {
            let mut stages = BTreeMap::<_, usize>::new();
            able.sort_by_cached_key(|it| {
                let older = stages.entry((it.id.0, it.stage)).or_default();
                (rank(it), std::mem::replace(older, *older + 1), it.waits_since)
            });
            able.truncate(slots as usize);
        }
        let time = (time / able.len() as f64).min(speed * step.as_nanos() as f64);
        for attempt in able {
            attempt.done += time;
            attempt.cpu += on_the_clock(time, speed);
            attempt.finished.counts.busy += step;
            if let Some(open) = self.queries.get_mut(&attempt.id.0) {
                open.precedence.charge(step, slots);
                attempt.waits_since = now;
            }
        }
    }

    fn report(&mut self, now: Duration, events: &mut Vec<Event>) {
        let mut send = |report| events.push(Event::Reported { worker: WorkerId(self.id), report });
        let cancelled = self.cancelled.drain(..).map(|it| (it, false));
        let finished = self.attempts.extract_if(.., |it| it.has_finished()).map(|it| (it, true));
        for (it, has_finished) in cancelled.chain(finished) {
            let (query, attempt) = it.id;
            if has_finished {
                self.meter.useful_work += it.useful_work;
            }
            if has_finished && it.scanned.0 > 0 {
                self.meter.scanned_until = now;
            }
            let usage = Box::new(it.usage(self.traffic.remove(&query).unwrap_or_default()));
            let outcome = match has_finished {
                true => Ok(it.finished),
                false if it.lacks_input => Err(Failure::InputMoved),
                false => Err(Failure::Cancelled),
            };
            send(Report::Ended { query, attempt, outcome, usage });
        }
        let since_beat = (now.as_millis() + u128::from(self.id)) % self.pace.beat.as_millis();
        if since_beat < self.hardware.step.as_millis() {
            self.peers.forget_old(now);
            let is_weary = |it: &&Attempt| {
                let most = it.finished.counts.busy + LEAST_WAIT_FOR_A_LOST_OUTPUT;
                it.fetch.wait_for_lost(now).is_some_and(|waited| waited > most)
            };
            let weary = Vec::from_iter(self.attempts.iter().filter(is_weary).map(|it| it.id));
            weary.into_iter().for_each(|id| self.give_up(id));
            let mut send =
                |report| events.push(Event::Reported { worker: WorkerId(self.id), report });
            send(Report::Heartbeat(Self::heartbeat(
                &mut self.attempts,
                &mut self.traffic,
                self.pace,
                now,
            )));
        }
    }

    fn heartbeat(
        attempts: &mut [Attempt],
        traffic: &mut BTreeMap<QueryId, TrafficUsage>,
        pace: Pace,
        now: Duration,
    ) -> Heartbeat {
        let (number, running) = ((now.as_millis() / pace.beat.as_millis()) as u64, attempts.len());
        let is_in_turn = |it: &Attempt| pace.tells_of(number, it.id.1, running);
        let due = attempts
            .iter_mut()
            .filter(|it| is_in_turn(it))
            .filter(|it| it.finished.counts.busy >= it.reported + TIME_BETWEEN_USAGES);
        let mut usage: Vec<_> = due.map(|it| (it.id.0, it.slot_time())).collect();
        let stalled = attempts.iter().filter(|it| it.done >= it.fetched()).filter_map(|it| {
            let ((query, attempt), (holder, stall)) = (it.id, it.fetch.stall(now)?);
            let holder = it.fetch.wait_for_lost(now).map_or(holder.to_string(), |_| NOWHERE.into());
            Some(StalledReader { query, attempt: Some(attempt), holder, stall })
        });
        let traffic = std::mem::take(traffic)
            .into_iter()
            .map(|(query, traffic)| (query, Usage { traffic, ..Usage::default() }));
        usage.extend(traffic);
        Heartbeat {
            running: attempts
                .iter()
                .filter(|it| is_in_turn(it))
                .map(|it| (it.id.0, it.id.1, it.counts()))
                .collect(),
            stalled_readers: stalled.collect(),
            usage,
            ..Heartbeat::default()
        }
    }
}

/// The factor on the work of one attempt.
fn luck(task: &Task, hardware: Hardware) -> f64 {
    let mut random = Random::seed_from_u64(task.query.0 << 32 | u64::from(task.attempt.0));
    (hardware.unevenness * random.random_range(-1.0..1.0)).exp()
}

/// How long `work` takes a machine of this speed.
fn on_the_clock(work: f64, speed: f64) -> Duration {
    Duration::from_nanos((work / speed) as u64)
}

impl Call {
    fn bytes(&self) -> Bytes {
        Bytes(self.page as u64 * ROW_BYTES)
    }
}

impl Attempt {
    /// How much of its work it has the rows for.
    fn fetched(&self) -> f64 {
        self.work * (self.fetch.answered() + 1) as f64 / (self.fetch.calls() + 1) as f64
    }

    fn has_finished(&self) -> bool {
        self.done >= self.work && self.fetch.answered() == self.fetch.calls()
    }

    /// What it has had since it last said so.
    fn slot_time(&mut self) -> Usage {
        let so_far = self.finished.counts.busy;
        let busy = so_far - std::mem::replace(&mut self.reported, so_far);
        let used = AttemptUsage { busy, ..AttemptUsage::default() };
        Usage { attempts: vec![(self.id.1, self.stage, used)], ..Usage::default() }
    }

    /// All of its time is put down to its first step.
    fn usage(&self, traffic: TrafficUsage) -> Usage {
        let steps = vec![StepUsage { time: self.cpu, cpu: self.cpu, ..StepUsage::default() }];
        let scanned = Bytes((self.scanned.0 as f64 * (self.done / self.work).min(1.0)) as u64);
        let busy = self.finished.counts.busy - self.reported;
        let used = AttemptUsage { steps, busy, scanned, ..AttemptUsage::default() };
        Usage { attempts: vec![(self.id.1, self.stage, used)], traffic, ..Usage::default() }
    }

    fn counts(&self) -> Counts {
        let (all, share) = (&self.finished.counts, (self.done / self.work).min(1.0));
        let part = |count: u64| (count as f64 * share) as u64;
        let joins = all.joins.iter().map(|join| JoinCounts {
            probed: Rows(part(join.probed.0)),
            yielded: Rows(part(join.yielded.0)),
            fetched: Rows(part(join.fetched.0)),
            ..*join
        });
        let (source, shuffled) = (Rows(part(all.source.0)), Bytes(part(all.shuffled.0)));
        let scanned = Rows(part(all.scanned.0));
        Counts { scanned, source, shuffled, joins: joins.collect(), ..Counts::default() }
    }
}
