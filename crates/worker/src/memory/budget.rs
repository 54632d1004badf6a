//! How a worker's budget is divided.
//!
//! ```text
//!   |-- overhead --|------------- pool -------------|- slack -|- margin -|- margin -|
//!                                                         full line   stop line  budget
//! ```
//!
//! The slack is for what operators use without reserving it. The margins are for what threads
//! allocate between two looks at the process.

use pivotwell_containment::budget::Lines;
use pivotwell_protocol::Bytes;

use crate::turns::OVERTAKING_TURNS;

const MIB: usize = 1 << 20;

/// What a busy worker holds besides data: the pages of its code, its stacks and its connections.
const OVERHEAD_BYTES: usize = 96 * MIB;
pub const SMALLEST_BUDGET: Bytes = Bytes::mib(192);

const SMALLEST_MARGIN_BYTES: usize = 20 * MIB;
const MARGINS_IN_BUDGET: usize = 14;
const POOL_PERCENT: usize = 85;

/// The least of the pool with which an attempt can work.
const SEAT_BYTES: usize = 20 * MIB;

/// What an attempt needs to scan and write at full speed.
const WORKING_BYTES: usize = 48 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub total: usize,
    /// What can be reserved.
    pub pool: usize,
    /// Past this much resident memory, nothing large grows. Soon after it, free pages go back.
    pub full_line: usize,
    /// Past this, attempts stop and start again one at a time.
    pub stop_line: usize,
    /// How many attempts may run at once.
    pub seats: usize,
    /// How many of the worker's slots its memory can keep busy.
    pub slots: usize,
}

impl Budget {
    pub fn new(total: Bytes, slots: usize) -> Self {
        let total = total.0 as usize;
        let margin = (total / MARGINS_IN_BUDGET).max(SMALLEST_MARGIN_BYTES);
        let full_line = total.saturating_sub(2 * margin);
        let pool = full_line.saturating_sub(OVERHEAD_BYTES) / 100 * POOL_PERCENT;
        let seats = (pool / SEAT_BYTES).max(1);
        let stop_line = full_line + margin;
        Self { total, pool, full_line, stop_line, seats, slots: slots.min(seats) }
    }

    pub fn lines(&self) -> Lines {
        // Each slot has a thread that computes, one that serves, and at most one for sockets.
        let threads = 3 * self.slots + OVERTAKING_TURNS;
        Lines { full: self.full_line, stop: self.stop_line, total: self.total, threads }
    }

    /// Of each thread that computes. Expressions are walked by recursion, and a query can make them
    /// deep. But a stack is resident too, and no allocator sees it grow.
    pub fn stack(&self) -> usize {
        (self.total / 16 / self.slots).clamp(8 * MIB, 64 * MIB)
    }

    /// Consumers that could spill stop here, so that there is room for those that cannot.
    pub fn open(&self) -> usize {
        self.pool / 5 * 4
    }

    /// Consumers that cannot spill may go this far, if the process has the room.
    pub fn with_slack(&self) -> usize {
        self.pool / POOL_PERCENT * 100
    }

    /// All broadcasts together. They can give nothing back while a task uses them.
    pub fn broadcasts(&self) -> usize {
        self.pool / 2
    }

    /// Stored outputs beyond this go to disk, even if nobody else wants the memory.
    /// A writer that is short of memory makes short runs, and those are costly to read from disk.
    pub fn outputs(&self) -> Bytes {
        let spare = self.open().saturating_sub(self.slots * WORKING_BYTES);
        Bytes(spare.clamp(self.pool / 16, self.pool / 5 * 3) as u64)
    }

    pub fn footers(&self) -> usize {
        self.pool / 25 - self.recent_reads()
    }

    /// Ranges of other workers' stored files. Like footers they are not reserved.
    pub fn recent_reads(&self) -> usize {
        self.pool / 100
    }

    /// What short slices have fetched from buckets.
    pub fn kept(&self) -> usize {
        self.pool / 20
    }

    /// The most that a batch of several rows may weigh.
    pub fn batch(&self) -> usize {
        (self.pool / self.slots / 20).clamp(2 * MIB, 32 * MIB)
    }

    /// The most that one row may weigh. It is copied several times on its way through an exchange.
    pub fn row(&self) -> usize {
        (self.pool / 10).min(1024 * MIB)
    }

    /// An operator cannot work with less than a batch and its copy, so it is never refused them.
    pub fn floor(&self) -> usize {
        3 * self.batch()
    }

    /// How many spill files are merged at once. Each holds a few batches in memory.
    pub fn merge_fan_in(&self) -> usize {
        (self.pool / self.slots / (2 * self.batch())).clamp(4, 32)
    }
}
