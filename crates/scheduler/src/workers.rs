//! The workers: who is there, who has room, and who has fallen silent.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Capacity;
use pivotwell_protocol::{
    AttemptId, Bytes, DiskId, Hello, LinkHealth, Order, Pace, QueryId, Scratch, StalledReader,
    Wear, WorkerId,
};

use crate::fading::Fading;
use crate::links::{Links, choose_detours};
use crate::restarts::LONGEST_RESTART;
use crate::ring::Ring;
use crate::serve_credit::ServeCredits;
use crate::shares::CostCalibration;
use crate::shares::{Length, Shares};
use crate::slow_holders::{Rests, SPARED_DIVISOR};
use crate::stall_streak::StallStreak;
use crate::stragglers::Slowness;
use crate::stretch::Stretch;
use crate::timeouts::{self, SilenceTimeout};

/// After this long a worker's stream is ended, and what it holds is given up for good.
pub const DEAD_AFTER: Duration = Duration::from_secs(60);
/// A worker is sent tasks far beyond its slots only if it has this much memory for each.
const MEMORY_FOR_A_TASK: Bytes = Bytes::mib(256);
/// A user with so many queries in very long calls on a worker gets no room beside them. Each further
/// one might stall too, until the worker had no memory left for anybody's attempts.
const MOST_STALLED_QUERIES: usize = 3;
/// A task that has run for between one and two of these may well run for hours.
const TIME_TO_LINGER: Duration = Duration::from_secs(1);
/// So many users at once can each keep an *extra task* on a worker whose slots such tasks fill.
const MOST_EXTRA_TASKS: usize = 16;
/// So many more get in. When the task of one lingers too, the oldest extra task loses its place.
const MOST_NEWCOMERS: usize = 4;
const BEATS_UNTIL_QUIET: u32 = 3;
const READMITTED_FOR: Duration = Duration::from_secs(30);
/// A holder that has lately sent this share of the mean is busy, and so not called slow. Where all links are
/// full, some holder is always last, and a second source would only add to the load.
const BUSY_FACTOR: f64 = 0.5;
/// In a cluster that has lost none lately, each worker is expected to last this long.
const USUAL_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
/// A longer silence costs queries about as much as the loss of its worker.
const SILENCE_OF_A_FAULT: Duration = Duration::from_secs(3);
/// The share of a worker's scratch space beyond which the scheduler minds it.
pub const FILLING_UP: f64 = 0.5;
const FULLER_BY: f64 = 0.1;
/// News of links comes in bursts, and a part of a burst may point at the wrong workers.
const TIME_BETWEEN_REVIEWS: Duration = Duration::from_millis(150);

#[derive(Clone, Debug)]
pub struct Worker {
    pub hello: Hello,
    pub liveness: Liveness,
    /// It wants to leave. It gets no tasks, but what it runs and holds is as good as before.
    pub draining: bool,
    pub draining_since: Duration,
    pub wear: Wear,
    /// By any coordinator, against a restart.
    pub pinned: bool,
    /// The queries that are in very long calls here, as of its last heartbeat.
    pub stalled: BTreeSet<QueryId>,
    /// Many of its peers reach it only through the coordinator. It gets no tasks.
    pub cut_off: bool,
    /// It has lately kept many readers waiting. It gets no tasks.
    pub resting: bool,
    /// As of its last heartbeat.
    pub(crate) stalled_readers: Vec<StalledReader>,
    /// The query of each of those that waits for a holder which is known to be late. They need no slot.
    pub(crate) held_up: Vec<QueryId>,
    /// So many of those wait for an output to be made again, which may need their slots.
    awaiting_lost: usize,
    /// The bytes of outputs that it has lately served.
    sent: Fading<10>,
    /// How many peers it does not reach directly.
    pub broken_links: u32,
    /// The workers that it was last told to try as detours.
    detours: Vec<WorkerId>,
    pub memory_peak: Bytes,
    pub memory_resident: Bytes,
    pub scratch: Scratch,
    /// Attempts that it has been sent and has not reported ended, cancelled ones too.
    pub running: BTreeSet<(QueryId, AttemptId)>,
    /// Those that were running at the last look, which was at this time, and at the one before too.
    seen: (BTreeSet<(QueryId, AttemptId)>, Duration),
    lingering: BTreeSet<(QueryId, AttemptId)>,
    /// The queries that have lost a place here to a newcomer. They are not newcomers again, or long
    /// tasks would push each other out for ever.
    pub(crate) displaced: BTreeSet<QueryId>,
    /// As of its last heartbeat. They steer tasks elsewhere, and shut none out: the worker decides.
    pub running_for_others: u32,
    pub slowness: Slowness,
    /// The number of the last task that it was sent, among those of all workers.
    last_task: u64,
    /// Its latest key in [`Workers::freed`].
    freed: Option<u64>,
    pub(crate) heard_at: Duration,
    stalls: StallStreak,
    /// After a silence it has as long again to serve the readers that have queued up.
    catches_up_until: Duration,
    /// As it was last told.
    pub pace: Pace,
}

/// What a worker's sign of life has put an end to.
#[derive(Default)]
pub struct Absence {
    /// Its length, if the worker had been found silent.
    pub silence: Option<Duration>,
    /// Set if it was one of a [`StallStreak`].
    pub lost_to_stalls: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    Active,
    Silent,
}

/// By its disk, each worker that takes work, with the class of its slowness.
pub type ServingDisks = Arc<HashMap<DiskId, (WorkerId, u64)>>;

#[derive(Debug, Default)]
pub struct Workers {
    all: BTreeMap<WorkerId, Worker>,
    /// The workers that take work, the least loaded first.
    by_load: BTreeSet<((u64, u64), WorkerId)>,
    by_disk: BTreeMap<DiskId, WorkerId>,
    serving: ServingDisks,
    ring: Ring,
    /// The workers that have gained room, by how often any had then. One stays until it is given a task
    /// and has no idle slot, so that the queries which come later need not each find it full again.
    freed: BTreeMap<u64, WorkerId>,
    times_freed: u64,
    /// Those that have asked to leave, even before their `Hello` was taken up.
    leaving: BTreeSet<WorkerId>,
    /// By address, the degraded workers that have begun to restart, and until when each is expected
    /// back.
    restarting: BTreeMap<String, Duration>,
    /// By name, the memory of the workers that have lately left, and when they were last heard.
    departed: BTreeMap<String, (Bytes, Duration)>,
    slots: u32,
    smallest_budget: Option<Bytes>,
    tasks_sent: u64,
    pub cost_calibration: CostCalibration,
    pub serve_credits: ServeCredits,
    pub stretch: Stretch,
    silence_timeout: SilenceTimeout,
    by_address: BTreeMap<String, WorkerId>,
    links: Links,
    rests: Rests,
    silent: BTreeSet<WorkerId>,
    /// The holders that readers are to wait for besides the silent ones, and when they are next told.
    awaited: BTreeSet<WorkerId>,
    await_due: Duration,
    /// The sum of what all workers have lately served.
    sent: Fading<10>,
    /// The workers that have lately left without draining.
    losses: Fading<300>,
    /// The same with a short memory, and with those that have come back after a long silence.
    recent_faults: Fading<30>,
    /// Of all workers, as of the last tick.
    tasks: usize,
    mean_fill: f64,
    /// Since when a change of workers or of links has waited for a review.
    unreviewed_since: Option<Duration>,
    is_changed: bool,
    /// Until then nobody is cut off.
    readmitted_until: Option<Duration>,
}

impl Worker {
    /// Of equally loaded workers, the fastest comes first if they have a slot idle. Otherwise it is
    /// the one that was sent a task longest ago, whose tasks are the likeliest to end or give way.
    pub fn load(&self) -> (u64, u64) {
        let tasks = self.running.len() as u64 + u64::from(self.running_for_others);
        let among_equals = if self.is_idle() { self.slowness.class() } else { self.last_task };
        ((tasks << 16) / u64::from(self.hello.slots.max(1)), among_equals)
    }

    /// Whether it has a slot that no task wants.
    pub fn is_idle(&self) -> bool {
        let wanting = self.running.len().saturating_sub(self.awaiting_lost);
        wanting as u32 + self.running_for_others < self.hello.slots.max(1)
    }

    pub(crate) fn silence(&self, now: Duration) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    pub(crate) fn is_catching_up(&self, now: Duration) -> bool {
        now < self.catches_up_until
    }

    /// Whether it has missed a few heartbeats. That is far too soon to do without its outputs, but a
    /// short query should not wait to find out, so tasks go elsewhere and its own are raced.
    pub(crate) fn is_quiet(&self, now: Duration) -> bool {
        self.silence(now) > self.pace.beat * BEATS_UNTIL_QUIET
    }

    pub fn takes_work(&self) -> bool {
        self.is_willing() && !self.cut_off
    }

    fn is_willing(&self) -> bool {
        self.liveness == Liveness::Active && !self.draining && !self.resting
    }

    /// Whether it can take a task of a query that has not stalled. Those that have can keep their
    /// slots for ever, and nothing that they report shows that they are long.
    pub fn has_room_beside_stalled(&self) -> bool {
        let mut moving = self.running.iter().filter(|(query, _)| !self.stalled.contains(query));
        !self.stalled.is_empty()
            && self.takes_work()
            && moving.nth(self.hello.slots.max(1) as usize - 1).is_none()
    }

    /// Whether `query` may have a place here although the slots are full.
    pub(crate) fn lets_in(&self, query: QueryId, shares: &Shares) -> bool {
        let user = shares.user(query);
        let own_stalled = self.stalled.iter().filter(|&&other| shares.user(other) == user);
        self.has_room_beside_stalled()
            && !self.stalled.contains(&query)
            && own_stalled.count() < MOST_STALLED_QUERIES
            || self.sole_user(shares).is_some_and(|sole| Some(sole) != user)
            || (self.running.len() < self.most_tasks() + MOST_EXTRA_TASKS
                || !self.displaced.contains(&query))
                && self.running.iter().all(|task| shares.user(task.0) != user)
                && self.is_jammed_for(query, shares)
    }

    pub(crate) fn note_lingering(&mut self, now: Duration) {
        if now >= self.seen.1 + TIME_TO_LINGER {
            self.lingering = &self.seen.0 & &self.running;
            self.seen = (self.running.clone(), now);
        }
    }

    /// Whether its slots are full of tasks that do not end, and few others come before `query`. A user
    /// who has no task here then gets a place, whoever has the others.
    pub(crate) fn is_jammed_for(&self, query: QueryId, shares: &Shares) -> bool {
        let slots = self.hello.slots.max(1) as usize;
        let mut sooner = self
            .tasks_of(|other| shares.rank(other, 1) <= shares.rank(query, 1))
            .filter(|task| !self.lingering.contains(task));
        self.takes_work()
            && self.running.len() < self.most_tasks() + MOST_EXTRA_TASKS + MOST_NEWCOMERS
            && self.lingering.intersection(&self.running).nth(slots - 1).is_some()
            && sooner.nth(slots - 1).is_none()
    }

    /// The oldest extra task, if newcomers have come to stay. The oldest tasks of all are never
    /// disturbed. `started_at` knows only the attempts that have not been cancelled.
    pub(crate) fn extra_task_to_displace(
        &self,
        started_at: impl Fn(QueryId, AttemptId) -> Option<Duration>,
    ) -> Option<(QueryId, AttemptId)> {
        let most = self.most_tasks() + MOST_EXTRA_TASKS;
        if self.lingering.len() <= most {
            return None;
        }
        let lingering = self.lingering.intersection(&self.running);
        let mut by_age: Vec<_> =
            lingering.filter_map(|&task| Some((started_at(task.0, task.1)?, task))).collect();
        by_age.sort_unstable();
        (by_age.len() > most).then(|| by_age[self.most_tasks()].1)
    }

    /// Asks only once whether a query is `chosen`, since ranks are dear and many tasks may be of one query.
    fn tasks_of(
        &self,
        chosen: impl Fn(QueryId) -> bool,
    ) -> impl Iterator<Item = &(QueryId, AttemptId)> {
        let mut last = None;
        self.running.iter().filter(move |&&(query, _)| {
            last.take_if(|&mut (known, _)| known != query);
            last.get_or_insert_with(|| (query, chosen(query))).1
        })
    }

    /// Not counting extra tasks.
    fn most_tasks(&self) -> usize {
        3 * self.hello.slots.max(1) as usize + 2
    }

    /// The user who has all of its tasks, if they fill its slots. Those may run for hours, so there is
    /// always one more place, for anybody else.
    pub(crate) fn sole_user(&self, shares: &Shares) -> Option<usize> {
        let is_full = self.takes_work() && self.running.len() >= self.hello.slots as usize;
        let mut users = self.running.iter().filter_map(|(query, _)| shares.user(*query));
        users.next().filter(|&first| is_full && users.all(|user| user == first))
    }

    /// Not counting those that are kept for short queries.
    fn places(&self) -> usize {
        let by_memory = (self.hello.memory_budget.0 / MEMORY_FOR_A_TASK.0) as usize;
        by_memory.clamp(self.hello.slots.max(1) as usize + 2, self.most_tasks())
    }

    /// Like [`Self::has_room`], with the places that are kept for queries of this `length`. Tasks that
    /// are set aside hardly move, so without those a lookup would wait for a report's task to end.
    pub(crate) fn has_room_for(
        &self,
        length: Length,
        extra: usize,
        give_way: impl Fn(QueryId) -> bool,
    ) -> bool {
        let slots = self.hello.slots.max(1) as usize;
        let (kept, waiting) = match length {
            // Its task is shorter than the round trip that would refill a slot.
            Length::Lookup => (3 * slots + 2, extra.max(2 * slots)),
            Length::Short => (slots + 1, extra),
            Length::Long => return self.has_room(extra, give_way),
        };
        let mut staying = self.tasks_of(|query| !give_way(query));
        self.takes_work()
            && self.running.len() < self.places() + kept
            && staying.nth(slots + waiting - 1).is_none()
            || self.has_room(extra, &give_way)
    }

    /// Whether it can take a task, if `extra` tasks may wait for a slot, and those of the queries
    /// that `give_way` are set aside. They keep their memory meanwhile, which bounds their number.
    pub fn has_room(&self, extra: usize, give_way: impl Fn(QueryId) -> bool) -> bool {
        let (tasks, slots) = (self.running.len(), self.hello.slots.max(1) as usize);
        let most = self.places();
        let mut staying = self.tasks_of(|query| !give_way(query));
        self.takes_work()
            && tasks < most
            && (tasks < slots + extra + self.held_up.len() || staying.nth(slots - 1).is_none())
    }
}

impl Workers {
    pub fn get(&self, id: WorkerId) -> Option<&Worker> {
        self.all.get(&id)
    }

    pub fn with_disk(&self, disk: DiskId) -> Option<(WorkerId, &Worker)> {
        let id = *self.by_disk.get(&disk)?;
        Some((id, self.all.get(&id)?))
    }

    pub fn iter(&self) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.all.iter().map(|(&id, worker)| (id, worker))
    }

    /// The workers that take work, the least loaded first.
    pub fn by_load(&self) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.by_load.iter().map(|&(_, id)| (id, &self.all[&id]))
    }

    pub fn serving_disks(&self) -> ServingDisks {
        self.serving.clone()
    }

    /// The disks that a load which begins now deals its stripes to.
    pub fn ring_for_load(&mut self) -> &[DiskId] {
        let is_gone = |disk| self.by_disk.get(&disk).is_none_or(|id| !self.all.contains_key(id));
        self.ring.update(self.serving.keys().copied().collect(), is_gone)
    }

    /// How often a worker has gained room.
    pub fn times_freed(&self) -> u64 {
        self.times_freed
    }

    /// The workers that have gained room since [`Self::times_freed`] was `times`, and still have it.
    pub fn freed_since(&self, times: u64) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.freed.range(times..).filter_map(|(_, &id)| Some((id, self.all.get(&id)?)))
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The slots of the workers that take work.
    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn smallest_budget(&self) -> Option<Bytes> {
        self.smallest_budget
    }

    fn find_smallest_budget(&mut self) {
        self.smallest_budget = self.all.values().map(|worker| worker.hello.memory_budget).min();
    }

    pub fn capacity(&self, queries: u32) -> Option<Capacity> {
        let worker_memory = self.smallest_budget()?;
        Some(Capacity {
            // A load is cut by this number, and each of its slices must lie within one stripe.
            workers: self.ring.places_for(self.by_load.len()).max(1) as u32,
            slots: self.slots.max(1),
            worker_memory,
            queries,
        })
    }

    pub fn add(&mut self, id: WorkerId, hello: Hello, now: Duration) {
        self.restarting.retain(|address, until| *address != hello.address && now < *until);
        self.departed.retain(|name, (_, at)| *name != hello.name && now < *at + DEAD_AFTER);
        self.by_disk.insert(hello.disk.id, id);
        self.by_address.insert(hello.address.clone(), id);
        let (memory_peak, running) = (Bytes(0), BTreeSet::new());
        self.all.insert(
            id,
            Worker {
                hello,
                liveness: Liveness::Silent,
                draining: self.leaving.contains(&id),
                draining_since: now,
                wear: Wear::None,
                pinned: false,
                stalled: BTreeSet::new(),
                cut_off: false,
                resting: false,
                stalled_readers: Vec::new(),
                held_up: Vec::new(),
                awaiting_lost: 0,
                sent: Fading::default(),
                broken_links: 0,
                detours: Vec::new(),
                memory_peak,
                memory_resident: Bytes(0),
                scratch: Scratch::default(),
                running,
                seen: (BTreeSet::new(), now),
                lingering: BTreeSet::new(),
                displaced: BTreeSet::new(),
                running_for_others: 0,
                slowness: Slowness::default(),
                last_task: 0,
                freed: None,
                heard_at: now,
                stalls: StallStreak::default(),
                catches_up_until: now,
                pace: Pace::default(),
            },
        );
        self.find_smallest_budget();
        self.hear(id, now);
    }

    pub fn drain(&mut self, id: WorkerId, now: Duration) {
        self.leaving.insert(id);
        self.update(id, |worker| (worker.draining, worker.draining_since) = (true, now));
        if let Some(worker) = self.all.get(&id).filter(|worker| worker.wear != Wear::None) {
            self.restarting.insert(worker.hello.address.clone(), now + LONGEST_RESTART);
        }
    }

    pub fn is_one_restarting(&self, now: Duration) -> bool {
        self.restarting.values().any(|&until| now < until)
    }

    /// The memory of each worker that is silent or may be restarting, and so may soon take work again.
    pub fn expected_back(&self, now: Duration) -> impl Iterator<Item = Bytes> {
        let away = self.all.values().filter(|it| it.liveness == Liveness::Silent || it.draining);
        let departed = self.departed.values().filter(move |(_, at)| now < *at + DEAD_AFTER);
        away.map(|it| it.hello.memory_budget).chain(departed.map(|it| it.0))
    }

    /// How often a worker is lost, or falls silent, without warning.
    pub fn faults_a_second(&self, now: Duration) -> f64 {
        let usual_rate = self.all.len().max(1) as f64 / USUAL_LIFE.as_secs_f64();
        usual_rate + self.losses.rate(now).max(self.recent_faults.rate(now))
    }

    /// How many workers will probably be lost without warning `within` this time.
    pub fn expected_losses(&self, within: Duration, now: Duration) -> f64 {
        self.faults_a_second(now) * within.as_secs_f64()
    }

    pub fn remove(&mut self, id: WorkerId, now: Duration) -> Option<Worker> {
        self.leaving.remove(&id);
        self.silent.remove(&id);
        self.update(id, |worker| worker.liveness = Liveness::Silent);
        let worker = self.all.remove(&id)?;
        self.find_smallest_budget();
        self.by_address.remove(&worker.hello.address);
        self.departed
            .insert(worker.hello.name.clone(), (worker.hello.memory_budget, worker.heard_at));
        self.links.forget(id);
        self.serve_credits.forget(id);
        worker.running.iter().for_each(|&task| self.serve_credits.give_back(id, task));
        if !worker.draining {
            self.losses.add(1.0, now);
            self.recent_faults.add(1.0, now);
        }
        self.is_changed = true;
        Some(worker)
    }

    pub fn update<T>(&mut self, id: WorkerId, change: impl FnOnce(&mut Worker) -> T) -> Option<T> {
        let worker = self.all.get_mut(&id)?;
        let standing = |it: &Worker| it.takes_work().then(|| (it.load(), it.hello.slots));
        let (before, was_willing) = (standing(worker), worker.is_willing());
        let class = |it: &Worker| it.takes_work().then(|| it.slowness.class());
        let class_before = class(worker);
        let changed = change(worker);
        let disk = worker.hello.disk.id;
        if class(worker) != class_before && self.by_disk.get(&disk) == Some(&id) {
            match class(worker) {
                Some(class) => Arc::make_mut(&mut self.serving).insert(disk, (id, class)),
                None => Arc::make_mut(&mut self.serving).remove(&disk),
            };
        }
        self.is_changed |= was_willing != worker.is_willing();
        let after = standing(worker);
        if let Some((load, slots)) = before.filter(|_| before != after) {
            self.by_load.remove(&(load, id));
            self.slots -= slots;
        }
        if let Some((load, slots)) = after.filter(|_| before != after) {
            self.by_load.insert((load, id));
            self.slots += slots;
        }
        let [before, after] = [before, after].map(|it| it.map_or(u64::MAX, |(load, _)| load.0));
        if after < before || after > before && !(worker.is_idle() && worker.takes_work()) {
            worker.freed.take().and_then(|key| self.freed.remove(&key));
        }
        if after < before {
            self.freed.insert(*worker.freed.insert(self.times_freed), id);
            self.times_freed += 1;
        }
        Some(changed)
    }

    pub fn assign(&mut self, id: WorkerId, task: (QueryId, AttemptId)) {
        self.tasks_sent += 1;
        let number = self.tasks_sent;
        self.update(id, |worker| {
            worker.running.insert(task);
            worker.last_task = number;
        });
    }

    /// Says whether the worker was running `task`.
    pub fn end_task(&mut self, id: WorkerId, task: (QueryId, AttemptId)) -> bool {
        self.serve_credits.give_back(id, task);
        self.update(id, |worker| worker.running.remove(&task)) == Some(true)
    }

    /// Notes a sign of life.
    pub fn hear(&mut self, id: WorkerId, now: Duration) -> Absence {
        let count = self.all.len();
        let Some(worker) = self.all.get_mut(&id) else { return Absence::default() };
        let silence = now.saturating_sub(replace(&mut worker.heard_at, now));
        self.silence_timeout.observe(silence, now, count);
        let lost_to_stalls = worker.stalls.observe(silence, worker.pace.beat);
        let was_silent = worker.liveness == Liveness::Silent;
        if was_silent {
            worker.catches_up_until = now + silence;
            if silence > SILENCE_OF_A_FAULT {
                self.recent_faults.add(1.0, now);
            }
            self.silent.remove(&id);
            self.update(id, |worker| worker.liveness = Liveness::Active);
            self.links.forget_calls_to(id);
        }
        Absence { silence: was_silent.then_some(silence), lost_to_stalls }
    }

    /// Does not hold against the workers a time during which the coordinator was not listening.
    pub fn forgive(&mut self, lapse: Duration) {
        self.all.values_mut().for_each(|worker| worker.heard_at += lapse);
    }

    /// Returns the orders that tell the other ends of newly broken links.
    pub fn note_links(
        &mut self,
        from: WorkerId,
        news: &[(String, LinkHealth)],
    ) -> Vec<(WorkerId, Order)> {
        let mut probes = Vec::new();
        let Some(reporter) = self.all.get(&from) else { return probes };
        for (address, health) in news {
            if let Some(&to) = self.by_address.get(address)
                && self.links.report(from, to, *health)
            {
                self.is_changed = true;
                if self.links.is_broken(from, to) && !self.links.is_broken(to, from) {
                    probes.push((to, Order::Probe(reporter.hello.address.clone())));
                }
            }
        }
        probes
    }

    /// All other workers have failed a query, so those that are cut off may be the only good ones.
    pub fn readmit(&mut self, now: Duration) {
        let cut_off = self.iter().filter(|(_, worker)| worker.cut_off).map(|(id, _)| id);
        for id in cut_off.collect::<Vec<_>>() {
            self.update(id, |worker| worker.cut_off = false);
            self.readmitted_until = Some(now + READMITTED_FOR);
        }
    }

    /// Decides who is cut off and who is whose detour, a short while after anything has changed.
    /// Returns the workers that must be told of other detours.
    pub fn review_links(&mut self, now: Duration) -> Vec<(WorkerId, Vec<String>)> {
        self.is_changed |= self.readmitted_until.take_if(|until| *until <= now).is_some();
        if !self.is_changed
            || now < *self.unreviewed_since.get_or_insert(now) + TIME_BETWEEN_REVIEWS
        {
            return Vec::new();
        }
        (self.is_changed, self.unreviewed_since) = (false, None);
        let those = |test: fn(&Worker) -> bool| -> BTreeSet<_> {
            self.iter().filter(|(_, worker)| test(worker)).map(|(id, _)| id).collect()
        };
        let (all, willing) = (those(|_| true), those(Worker::is_willing));
        let cut_off = match self.readmitted_until {
            Some(_) => BTreeSet::new(),
            None => self.links.cut_off(&willing),
        };
        let usable: Vec<_> = willing.difference(&cut_off).copied().collect();
        let mut detours = Vec::new();
        for id in all {
            let chosen = choose_detours(id, &self.all[&id].detours, &usable);
            if chosen != self.all[&id].detours {
                let addresses = chosen.iter().map(|it| self.all[it].hello.address.clone());
                detours.push((id, addresses.collect()));
            }
            let now = (cut_off.contains(&id), self.links.broken_from(id) as u32, chosen);
            self.update(id, |it| {
                // It has lost races while it waited for that link, which it now goes round.
                if now.1 > it.broken_links {
                    it.slowness = Slowness::default();
                }
                (it.cut_off, it.broken_links, it.detours) = now;
            });
        }
        detours
    }

    pub fn at(&self, address: &str) -> Option<WorkerId> {
        self.by_address.get(address).copied()
    }

    /// Takes a heartbeat's word on the worker's readers, and on the bytes that it has `sent` to others.
    pub fn note_reads(
        &mut self,
        id: WorkerId,
        stalled: &[StalledReader],
        sent: Bytes,
        now: Duration,
    ) {
        let is_late = |holder| self.silent.contains(&holder) || self.rests.is_resting(holder, now);
        let is_lost = |it: &&StalledReader| it.holder == pivotwell_protocol::NOWHERE;
        let held_up =
            stalled.iter().filter(|it| is_lost(it) || self.at(&it.holder).is_some_and(is_late));
        let held_up = held_up.map(|it| it.query).collect();
        let awaiting_lost = stalled.iter().filter(is_lost).count();
        if self.all.get(&id).is_some_and(|it| it.awaiting_lost != awaiting_lost) {
            self.update(id, |worker| worker.awaiting_lost = awaiting_lost);
        }
        let Some(worker) = self.all.get_mut(&id) else { return };
        (worker.stalled_readers, worker.held_up) = (stalled.to_vec(), held_up);
        if sent.0 > 0 {
            worker.sent.add(sent.0 as f64, now);
            self.sent.add(sent.0 as f64, now);
        }
    }

    /// Whether `holder` has served far more than most, as with a hot key. A second source would have as
    /// much to serve.
    pub fn is_busy_serving(&self, holder: &Worker, now: Duration) -> bool {
        holder.sent.at(now) * self.all.len() as f64 > BUSY_FACTOR * self.sent.at(now)
    }

    /// How many slots wait with each task that waits: many if the cluster has little else to do, and
    /// less than one if other tasks can use its core.
    pub fn slots_a_task(&self) -> f64 {
        f64::from(self.slots) / self.tasks.max(1) as f64
    }

    /// Says whether a slow holder may be given second sources. If the cluster can spare it, it also gets
    /// no tasks for a while.
    pub fn rest(&mut self, id: WorkerId, now: Duration) -> bool {
        let count = self.all.len();
        if self.rests.begin(id, count.max(SPARED_DIVISOR), now) && count >= SPARED_DIVISOR {
            self.update(id, |worker| worker.resting = true);
        }
        self.rests.is_resting(id, now)
    }

    /// Whether the worker's scratch space is filling up, and ahead of the others'.
    pub fn is_short_of_scratch(&self, worker: &Worker) -> bool {
        worker.scratch.fill() > FILLING_UP.max(self.mean_fill + FULLER_BY)
    }

    pub fn are_disks_filling(&self) -> bool {
        self.mean_fill > FILLING_UP
    }

    pub fn silent(&self) -> &BTreeSet<WorkerId> {
        &self.silent
    }

    pub fn await_holder(&mut self, id: WorkerId) {
        self.awaited.insert(id);
    }

    /// The orders, if they are due, that keep reads from failing while their holders are late.
    pub fn orders_to_await(&mut self, now: Duration) -> Vec<(WorkerId, Order)> {
        if self.silent.is_empty() && self.awaited.is_empty() || now < self.await_due {
            return Vec::new();
        }
        self.await_due = now + self.pace().patience / 4;
        let awaited = std::mem::take(&mut self.awaited);
        let late = awaited.union(&self.silent).filter_map(|id| self.all.get(id));
        let order = Order::Await(late.map(|it| it.hello.address.clone()).collect());
        let may_read = |it: &Worker| it.liveness == Liveness::Active && !it.running.is_empty();
        self.iter().filter(|(_, it)| may_read(it)).map(|(id, _)| (id, order.clone())).collect()
    }

    /// To be called at each tick, with the number of `queries` that run or wait.
    pub fn review_stretch(&mut self, queries: usize, now: Duration) {
        let slots_a_worker = f64::from(self.slots) / self.by_load.len().max(1) as f64;
        self.stretch.review(self.tasks_sent, queries, slots_a_worker, now);
    }

    pub fn end_rests(&mut self, now: Duration) {
        for id in self.rests.rested(now) {
            self.update(id, |worker| worker.resting = false);
        }
    }

    pub fn pace(&self) -> Pace {
        timeouts::pace(self.all.len())
    }

    /// The workers that must be told of a new pace, which they are then taken to keep.
    pub fn out_of_pace(&mut self) -> impl Iterator<Item = (WorkerId, Pace)> {
        let pace = self.pace();
        let all = self.all.iter_mut();
        all.filter_map(move |(&id, it)| (replace(&mut it.pace, pace) != pace).then_some((id, pace)))
    }

    /// Notes who has fallen silent, and returns the workers that have been so for too long.
    pub fn overdue(&mut self, now: Duration) -> Vec<WorkerId> {
        let tasks = |it: &Worker| it.running.len() + it.running_for_others as usize;
        let fills = self.all.values().map(|it| it.scratch.fill());
        self.mean_fill = fills.sum::<f64>() / self.all.len().max(1) as f64;
        self.tasks = self.all.values().map(tasks).sum();
        let unheard = |limit| {
            self.iter().filter(move |(_, worker)| now.saturating_sub(worker.heard_at) > limit)
        };
        let silent = unheard(self.silence_timeout.limit(now, self.all.len()))
            .filter(|(_, worker)| worker.liveness == Liveness::Active);
        let silent: Vec<_> = silent.map(|(id, _)| id).collect();
        let dead = unheard(DEAD_AFTER).map(|(id, _)| id).collect();
        for &id in &silent {
            self.update(id, |worker| worker.liveness = Liveness::Silent);
        }
        self.silent.extend(silent);
        dead
    }
}
