//! Finds a worker that has both room and a waiting slice of a stage, without asking every worker.
//!
//! Near the end of a stage, hundreds of idle workers have none of its files left, and come before the
//! others by load. So a worker that has been passed over is asked again only when it has ended a task,
//! when a slice of its disk has begun to wait, or at the next sweep.

use std::collections::BTreeSet;
use std::mem::replace;
use std::time::Duration;

use pivotwell_protocol::{DiskId, WorkerId};

use crate::context::Context;
use crate::workers::Worker;

/// Sweeps find the room that no event tells of, as when another query's tasks have come to give way.
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Candidates {
    /// By their loads when they were added.
    by_load: BTreeSet<((u64, u64), WorkerId)>,
    /// Those of which a slice has begun to wait since the last search.
    disks: Vec<DiskId>,
    /// How often workers had gained room by the last search.
    times_freed: u64,
    /// `None` before the first search.
    swept_at: Option<Duration>,
}

impl Candidates {
    pub fn add(&mut self, disk: DiskId) {
        self.disks.push(disk);
    }

    /// The least loaded worker that `slice_for` has a slice for, and that slice. `holders` are the disks
    /// of all waiting slices.
    pub fn search(
        &mut self,
        cx: &Context<'_>,
        holders: impl Iterator<Item = DiskId>,
        slice_for: impl Fn(WorkerId, &Worker) -> Option<usize>,
    ) -> Option<(usize, WorkerId)> {
        let times_freed = replace(&mut self.times_freed, cx.workers.times_freed());
        if self.swept_at.is_some() {
            self.by_load
                .extend(cx.workers.freed_since(times_freed).map(|(id, it)| (it.load(), id)));
        }
        let is_sweep_due =
            cx.now >= *self.swept_at.get_or_insert(cx.now) + TIME_BETWEEN_SWEEPS * cx.crowding();
        let found = self.first(cx, &slice_for);
        if found.is_some() || !is_sweep_due {
            return found;
        }
        self.swept_at = Some(cx.now);
        self.disks.extend(holders);
        self.first(cx, &slice_for)
    }

    fn first(
        &mut self,
        cx: &Context<'_>,
        slice_for: impl Fn(WorkerId, &Worker) -> Option<usize>,
    ) -> Option<(usize, WorkerId)> {
        let added = self.disks.drain(..).filter_map(|disk| cx.workers.with_disk(disk));
        self.by_load.extend(added.map(|(id, worker)| (worker.load(), id)));
        while let Some((load, id)) = self.by_load.pop_first() {
            let Some(worker) = cx.workers.get(id) else { continue };
            if load != worker.load() {
                self.by_load.insert((worker.load(), id));
            } else if let Some(slice) = slice_for(id, worker) {
                self.by_load.insert((load, id));
                return Some((slice, id));
            }
        }
        None
    }
}
