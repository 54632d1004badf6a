//! What work costs, in nanoseconds of one core. Only the ratios matter.

use pivotwell_protocol::{Bytes, Settings, ShuffleRoute, Strategy};

use crate::in_place::Alignment;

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

/// A task joins so many probe rows in place at a time, unless each has several matches.
pub const CHUNK_ROWS: f64 = 1_000_000.0;
/// A scan is cut into about so many slices for each slot, and each has at least one chunk.
const CHUNKS_A_SLOT: f64 = 5.0;
/// A join in place may turn out to need a shuffle after all. So it must save a restart of so many slots.
const MOST_SLOTS_RESTARTED: usize = 64;

/// What it takes to send a byte of a row to another machine, in a cluster of [`MANY_WORKERS`] or more.
/// journal/plans-on-a-thousand-workers.md has the measurement.
const SENT_BYTE: f64 = 4.0;
const MANY_WORKERS: f64 = 64.0;
/// A worker passes a broadcast on to so many others, and their tasks wait for that.
const COPIES_PASSED_ON: f64 = 2.0;
/// That takes one of its cores. Its other slots only wait for the bytes to come, for this share of the time.
const WAIT_FOR_A_COPY: f64 = 0.25;
/// However few its rows, a shuffle waits for the slowest of its holders and relays: so long for each worker
/// beyond a few, up to the second number. journal/walls-in-plans.md has the measurements.
const WAIT_FOR_A_HOLDER: f64 = 4e6;
const MOST_HOLDERS_AWAITED: f64 = 256.0;

/// A table of up to this many bytes stays in a core's caches.
const CACHED: f64 = 4e6;

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub capacity: Capacity,
    pub broadcast_limit: Bytes,
    /// Unset in the reference run, whose workers also take all joins in their planned order.
    pub adaptive: bool,
    pub shuffle_route: ShuffleRoute,
}

/// One input of a join.
#[derive(Clone, Copy, Debug, Default)]
pub struct Input {
    pub rows: f64,
    pub width: f64,
    /// The share of it that has been written to an exchange already.
    pub stored: f64,
    /// That exchange is hashed by this join's keys.
    pub is_aligned: bool,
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
        Self {
            capacity,
            broadcast_limit,
            adaptive: settings.adaptive,
            shuffle_route: settings.shuffle_route,
        }
    }

    pub fn slots(&self) -> usize {
        self.capacity.slots.max(1) as usize
    }

    pub fn memory_of_a_slot(&self) -> f64 {
        let Capacity { worker_memory, workers, .. } = self.capacity;
        worker_memory.0 as f64 * f64::from(workers) / self.slots() as f64
    }

    /// The most tasks that `work` is worth, given that each may land on a worker of its own. Once it
    /// is worth every worker, further tasks enlist nobody, and the bound soon falls away.
    pub fn widest(&self, work: f64) -> usize {
        let crowding = (f64::from(self.capacity.queries) / FEW_QUERIES).max(1.0).sqrt();
        let worth = (work / (ENLISTING * crowding)).sqrt().max(FEW_WORKERS);
        (worth * (worth / f64::from(self.capacity.workers.max(1))).max(1.0).powi(2)) as usize
    }

    /// What the network adds to [`moved`]. A few workers often share a machine, and the other prices
    /// were weighed on such a cluster, so this one sets in beyond them.
    pub fn sent(&self, rows: f64, width: f64) -> f64 {
        let times_few = (f64::from(self.capacity.workers) / FEW_WORKERS).max(1.0);
        rows * width * SENT_BYTE * times_few.log(MANY_WORKERS / FEW_WORKERS).min(1.0)
    }

    /// The same, for one worker's copy of a broadcast or of a runtime filter's keys.
    pub fn passed_on(&self, rows: f64, width: f64) -> f64 {
        COPIES_PASSED_ON * self.sent(rows, width)
    }

    /// How many tasks at once would share this much `work`.
    fn tasks_at_once(&self, work: f64) -> f64 {
        (work / SMALLEST_TASK).clamp(1.0, self.widest(work).min(self.slots()) as f64)
    }

    /// What the slots lose in waiting for a shuffle that is so much `work`. In a crowd, other queries use them.
    fn shuffle_delay(&self, work: f64) -> f64 {
        let tasks = self.tasks_at_once(work);
        let holders = tasks.min(f64::from(self.capacity.workers)).min(MOST_HOLDERS_AWAITED);
        let crowding = (f64::from(self.capacity.queries) / FEW_QUERIES).max(1.0);
        tasks * (holders - FEW_WORKERS).max(0.0) * WAIT_FOR_A_HOLDER / crowding
    }

    /// The cost of bringing the sides together and matching them, but not of the output.
    pub fn join(&self, strategy: Strategy, probe: Input, build: Input, marked: bool) -> f64 {
        let written = write(build.rows, build.width) * (1.0 - build.stored);
        let table = table(build.rows, build.width);
        let fetched = read(probe.rows, probe.width) * probe.stored;
        match strategy {
            Strategy::Broadcast => {
                let tasks = self.tasks_at_once(scan(probe.rows, probe.width));
                // While a worker builds its copy, its other slots have little to do.
                let copies =
                    tasks.min(f64::from(self.capacity.workers + self.capacity.slots) / 2.0);
                let misses = (build.rows * (16.0 + build.width) / CACHED).max(1.0).log2();
                let settling =
                    if marked { moved(build.rows.min(probe.rows), 8.0) + table } else { 0.0 };
                let receivers = copies.min(f64::from(self.capacity.workers));
                let passing = receivers + (copies - receivers) * WAIT_FOR_A_COPY;
                let copied = table * copies + self.passed_on(build.rows, build.width) * passing;
                let copied = if build.is_broadcast && build.is_aligned { 0.0 } else { copied };
                written + fetched + copied + probe.rows * (3.0 + 1.5 * misses) + settling
            }
            Strategy::Shuffle => {
                let again = if build.is_aligned { 0.0 } else { build.stored };
                let sent = self.sent(build.rows * (1.0 + again), build.width)
                    + self.sent(probe.rows, probe.width);
                let again = moved(build.rows, build.width) * again;
                let shuffled = if probe.is_aligned { 1.0 - probe.stored } else { 1.0 };
                let shuffled = moved(probe.rows, probe.width) * shuffled;
                let delay = self
                    .shuffle_delay(scan(probe.rows, probe.width) + scan(build.rows, build.width));
                written + fetched + again + table + shuffled + sent + delay + probe.rows * 5.0
            }
            // The least that it costs. [`Self::in_place`] adds what depends on the rows and their order.
            Strategy::InPlace => {
                let keys =
                    Input { rows: build.rows.min(probe.rows), width: 8.0, ..Input::default() };
                let verdicts =
                    || scan(build.rows, build.width) + self.best(build, keys, true, false).1;
                let risk = RESTART * self.slots().min(MOST_SLOTS_RESTARTED) as f64;
                let settling = if marked { verdicts() } else { 0.0 };
                fetched + probe.rows * 5.0 + build.rows * 4.0 + settling + risk
            }
        }
    }

    /// As [`Self::join`], for a join in place that yields `matched` rows. `None` if it would not cost
    /// less than `to_beat`. The `alignment` takes a search of both tables, so it is asked for last.
    pub fn in_place(
        &self,
        [probe, build]: [Input; 2],
        matched: f64,
        marked: bool,
        to_beat: f64,
        alignment: impl FnOnce() -> Option<Alignment>,
    ) -> Option<f64> {
        let least = self.join(Strategy::InPlace, probe, build, marked)
            + index(build.rows.min(matched), build.width);
        let alignment = (least < to_beat).then(alignment)??;
        let chunks =
            (probe.rows.max(matched) / CHUNK_ROWS).max(CHUNKS_A_SLOT * self.slots() as f64);
        let whole = |excess_rows| match alignment.would_be_given_up(chunks, excess_rows) {
            true => f64::INFINITY,
            false => least + scan(chunks * excess_rows, build.width),
        };
        // The part of the probe side that is out of order may be left to a shuffle, after a pivot.
        let rest = Input { rows: probe.rows * (1.0 - alignment.ordered_share), ..probe };
        let shuffled =
            scan(build.rows, build.width) + self.join(Strategy::Shuffle, rest, build, marked);
        let in_part = alignment.ordered_share * whole(alignment.ordered_excess_rows) + shuffled;
        let slice = Input { rows: probe.rows / chunks, ..probe };
        let hot = self.hot_key_in_place(&alignment, slice, build);
        let cost = whole(alignment.excess_rows).min(in_part / WORTHWHILE) + hot;
        (cost < to_beat).then_some(cost)
    }

    /// What a hot key of the `build` side adds to a join in place. One `slice` of the probe side has it.
    fn hot_key_in_place(&self, alignment: &Alignment, slice: Input, build: Input) -> f64 {
        let rows = alignment.hot_key.map_or(0.0, |it| it.rows);
        let (reading, slots) = (scan(rows, build.width), self.slots() as f64);
        if alignment.giant_key(self).is_some() {
            let rest = Input { rows: rows.min(build.rows), ..build };
            reading + self.join(Strategy::Shuffle, rest, slice, false) + RESTART * slots
        } else {
            // One task reads all of its rows, while the other slots may have to wait for it.
            (reading + index(rows, build.width)) * slots
        }
    }

    pub fn may_broadcast(&self, build: Input) -> bool {
        (build.rows * build.width).max(build.least_bytes) <= self.broadcast_limit.0 as f64
    }

    /// The cheaper of a broadcast and a shuffle, and its cost.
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
    read(rows, width) + index(rows, width)
}

pub fn index(rows: f64, width: f64) -> f64 {
    rows * (8.0 + 0.1 * width)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn costs(workers: u32, slots: u32, queries: u32) -> Costs {
        let (worker_memory, slots) = (Bytes::mib(4096 * u64::from(slots)), workers * slots);
        Costs::new(Capacity { workers, slots, worker_memory, queries }, &Settings::default())
    }

    #[test]
    fn a_broadcast_spares_many_workers_the_wait_for_a_small_shuffle() {
        for (workers, slots) in [(240, 1), (1000, 1), (240, 32)] {
            // As in freight, whose claims grow with the slots, and whose rates with their root.
            let input = |rows, width| Input { rows, width, ..Input::default() };
            let claims = input(720_000.0 * f64::from(workers * slots), 44.0);
            let rates = input(120_000.0 * f64::from(workers * slots).sqrt(), 24.0);
            let (strategy, _) = costs(workers, slots, 0).best(claims, rates, true, false);
            assert_eq!(strategy, Strategy::Broadcast, "{workers}x{slots}");
        }
    }

    #[test]
    fn that_wait_costs_little_in_a_crowd_and_nothing_among_few_workers() {
        let delay = |workers, queries| costs(workers, 1, queries).shuffle_delay(1e13);
        assert!(delay(1000, 200) < delay(1000, 0) / 10.0 && delay(16, 0) == 0.0);
    }
}
