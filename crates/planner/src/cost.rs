//! What work costs, in nanoseconds of one core. Only the ratios matter.

use pivotwell_protocol::{Bytes, Settings, Strategy};

/// The cluster, as far as a plan depends on it.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Capacity {
    pub workers: u32,
    /// Of all workers together.
    pub slots: u32,
    /// The smallest budget of any worker.
    pub worker_memory: Bytes,
    /// How many others were running when the query came.
    pub queries: u32,
}

/// Less work than this is not worth a task of its own.
pub const SMALLEST_TASK: f64 = 2e6;
/// More work than this in one task delays pivots, retries and other queries.
pub const LARGEST_TASK: f64 = 250e6;

/// What each slot loses when a stage is halted and another begun in its place.
pub const RESTART: f64 = 4.0 * SMALLEST_TASK;
/// Once work has begun, a change must leave less than this share of the cost that it bears on.
pub const WORTHWHILE: f64 = 0.85;

/// A runtime filter that passes more than this share of the rows saves less than it costs.
pub const MOST_PASSING: f64 = 0.4;
/// What a row costs that is grouped, or written for another stage to read.
pub const STORED_ROW: f64 = 40.0;

/// What each further worker of a stage costs those who must deal with them all, one after another.
const ENLISTING: f64 = 0.4e6;
/// So many workers are worth enlisting for any stage that has the tasks.
const FEW_WORKERS: f64 = 16.0;

/// Beyond so many queries the slots are all busy, and what one spends on going wide the others lose.
const FEW_QUERIES: f64 = 12.0;

/// A table of up to this many bytes stays in a core's caches.
const CACHED: f64 = 4e6;

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub capacity: Capacity,
    pub broadcast_limit: Bytes,
    /// Unset in the reference run, whose workers also take all joins in their planned order.
    pub adaptive: bool,
}

/// One input of a join.
#[derive(Clone, Copy, Debug, Default)]
pub struct Input {
    pub rows: f64,
    pub width: f64,
    /// The share of it that has been written to an exchange already.
    pub stored: f64,
    /// That exchange is hashed by this join's keys.
    pub in_place: bool,
    /// The workers hold a table of it.
    pub is_broadcast: bool,
    /// What a broadcast of it has been measured to need.
    pub least_bytes: f64,
}

impl Costs {
    pub fn new(capacity: Capacity, settings: &Settings) -> Self {
        // A hash table takes up to twice its rows' size, and several are in use at once.
        let from_budget = Bytes(capacity.worker_memory.0 / 16);
        let broadcast_limit = settings.broadcast_limit.unwrap_or(from_budget);
        Self { capacity, broadcast_limit, adaptive: settings.adaptive }
    }

    pub fn slots(&self) -> usize {
        self.capacity.slots.max(1) as usize
    }

    /// The most tasks that `work` is worth, given that each may land on a worker of its own. Once it
    /// is worth every worker, further tasks enlist nobody, and the bound soon falls away.
    pub fn widest(&self, work: f64) -> usize {
        let crowding = (f64::from(self.capacity.queries) / FEW_QUERIES).max(1.0).sqrt();
        let worth = (work / (ENLISTING * crowding)).sqrt().max(FEW_WORKERS);
        (worth * (worth / f64::from(self.capacity.workers.max(1))).max(1.0).powi(2)) as usize
    }

    /// The cost of bringing the sides together and matching them, but not of the output.
    pub fn join(&self, strategy: Strategy, probe: Input, build: Input, marked: bool) -> f64 {
        let written = write(build.rows, build.width) * (1.0 - build.stored);
        let table = table(build.rows, build.width);
        let fetched = read(probe.rows, probe.width) * probe.stored;
        match strategy {
            Strategy::Broadcast => {
                let work = scan(probe.rows, probe.width);
                let tasks = (work / SMALLEST_TASK).clamp(1.0, self.widest(work) as f64);
                // While a worker builds its copy, its other slots have little to do.
                let copies =
                    tasks.min(f64::from(self.capacity.workers + self.capacity.slots) / 2.0);
                let misses = (build.rows * (16.0 + build.width) / CACHED).max(1.0).log2();
                let settling =
                    if marked { moved(build.rows.min(probe.rows), 8.0) + table } else { 0.0 };
                let copied =
                    if build.is_broadcast && build.in_place { 0.0 } else { table * copies };
                written + fetched + copied + probe.rows * (3.0 + 1.5 * misses) + settling
            }
            Strategy::Shuffle => {
                let again = if build.in_place { 0.0 } else { build.stored };
                let again = moved(build.rows, build.width) * again;
                let shuffled = if probe.in_place { 1.0 - probe.stored } else { 1.0 };
                let shuffled = moved(probe.rows, probe.width) * shuffled;
                written + fetched + again + table + shuffled + probe.rows * 5.0
            }
        }
    }

    pub fn may_broadcast(&self, build: Input) -> bool {
        (build.rows * build.width).max(build.least_bytes) <= self.broadcast_limit.0 as f64
    }

    /// The cheaper strategy, and its cost.
    pub fn best(&self, probe: Input, build: Input, keyed: bool, marked: bool) -> (Strategy, f64) {
        let broadcast = self.join(Strategy::Broadcast, probe, build, marked);
        let shuffle = self.join(Strategy::Shuffle, probe, build, marked);
        if self.may_broadcast(build) && (broadcast <= shuffle + SMALLEST_TASK || !keyed) {
            (Strategy::Broadcast, broadcast)
        } else {
            (Strategy::Shuffle, shuffle)
        }
    }
}

pub fn scan(rows: f64, width: f64) -> f64 {
    rows * (6.0 + 0.4 * width)
}

/// Reading a build side and indexing it.
pub fn table(rows: f64, width: f64) -> f64 {
    read(rows, width) + rows * (8.0 + 0.1 * width)
}

/// Putting together the rows that a join yields.
pub fn gather(rows: f64, width: f64) -> f64 {
    rows * (2.0 + 0.15 * width)
}

pub fn write(rows: f64, width: f64) -> f64 {
    rows * (8.0 + 0.5 * width)
}

pub fn read(rows: f64, width: f64) -> f64 {
    rows * (2.0 + 0.5 * width)
}

pub fn moved(rows: f64, width: f64) -> f64 {
    write(rows, width) + read(rows, width)
}
