//! Runs scans of stored files where the files are, and elsewhere when those workers are slow.
//!
//! Any worker can read any file, so this changes only how many bytes cross the network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_planner::Stage;
use pivotwell_protocol::{DiskId, Piece, Slice, WorkerId};

use crate::ledger::{Attempt, StageEntry};
use crate::placement::LOOKAHEAD;
use crate::run::{Context, Run};
use crate::workers::Worker;

/// A free worker that has none of a stage's files is given a slice once no holder has taken one for
/// this long.
const PATIENCE: Duration = Duration::from_millis(30);

/// Where the slices of one stage lie.
#[derive(Debug, Default)]
pub struct Locality {
    /// For each slice, the disks that have most of its rows, its first choice first.
    disks: Vec<Vec<DiskId>>,
    /// A disk, its place among a waiting slice's choices, and that slice.
    waiting: BTreeSet<(DiskId, usize, usize)>,
    taken_at: Option<Duration>,
}

impl Locality {
    /// All slices are waiting.
    pub fn of(stage: &Stage) -> Self {
        let disks: Vec<_> = stage.slices.iter().map(|planned| disks_of(&planned.slice)).collect();
        if disks.iter().all(Vec::is_empty) {
            return Self::default();
        }
        let mut locality = Self { disks, ..Self::default() };
        (0..stage.slices.len()).for_each(|slice| locality.set_waiting(slice, true));
        locality
    }

    pub fn matters(&self) -> bool {
        !self.disks.is_empty()
    }

    pub fn set_waiting(&mut self, slice: usize, waiting: bool) {
        for (choice, &disk) in self.disks.get(slice).into_iter().flatten().enumerate() {
            match waiting {
                true => self.waiting.insert((disk, choice, slice)),
                false => self.waiting.remove(&(disk, choice, slice)),
            };
        }
    }

    pub fn note_start(&mut self, slice: usize, worker: &Worker, now: Duration) {
        if self.disks.get(slice).is_some_and(|disks| disks.contains(&worker.hello.disk.id)) {
            self.taken_at = Some(now);
        }
    }

    fn waiting_on(&self, worker: &Worker) -> Option<usize> {
        let disk = worker.hello.disk.id;
        self.waiting.range((disk, 0, 0)..).next().filter(|it| it.0 == disk).map(|it| it.2)
    }
}

impl Run {
    /// An `idle` worker with another copy of what `attempt` scans. Any other would read the files
    /// from the very worker that is slow.
    pub fn other_holder(
        &self,
        cx: &Context<'_>,
        attempt: &Attempt,
        idle: impl Fn(&Worker) -> bool,
    ) -> Option<WorkerId> {
        let disks = self.ledger.stages[&attempt.stage].locality.disks.get(attempt.slice)?;
        let mut holders = disks.iter().filter_map(|&disk| cx.workers.with_disk(disk));
        let trusted = |id| id != attempt.worker && self.suspicions.favours(id, cx.now);
        Some(holders.find(|(id, it)| trusted(*id) && it.takes_work() && idle(it))?.0)
    }

    /// `free` is the worker that would be chosen if it did not matter where the files are.
    pub fn choose_holder(
        &self,
        cx: &Context<'_>,
        entry: &StageEntry,
        free: WorkerId,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<(usize, WorkerId)> {
        let locality = &entry.locality;
        let trusted = |id| self.suspicions.favours(id, cx.now);
        let least_loaded = cx.workers.by_load().take(LOOKAHEAD);
        for (id, worker) in least_loaded {
            if let Some(slice) = locality.waiting_on(worker)
                && trusted(id)
                && has_room(worker)
            {
                return Some((slice, id));
            }
        }
        for &slice in entry.waiting.iter().take(LOOKAHEAD) {
            let holders = locality.disks[slice].iter().filter_map(|&it| cx.workers.with_disk(it));
            let mut holders = holders.filter(|(id, it)| trusted(*id) && it.takes_work()).peekable();
            if holders.peek().is_none() {
                return Some((slice, free));
            }
            if let Some((id, _)) = holders.find(|(_, worker)| has_room(worker)) {
                return Some((slice, id));
            }
        }
        let overdue = locality.taken_at.is_none_or(|at| cx.now >= at + PATIENCE);
        entry.waiting.first().filter(|_| overdue).map(|&slice| (slice, free))
    }
}

fn disks_of(slice: &Slice) -> Vec<DiskId> {
    let (mut all_rows, mut held) = (0, BTreeMap::<DiskId, (u64, usize)>::new());
    for piece in &slice.pieces {
        let Piece::Rows(piece) = piece else { continue };
        let rows = piece.rows.end - piece.rows.start;
        all_rows += rows;
        for (choice, holder) in piece.file.stored.iter().flat_map(|it| &it.holders).enumerate() {
            held.entry(holder.disk).or_insert((0, choice)).0 += rows;
        }
    }
    let mut disks: Vec<_> = held.into_iter().filter(|(_, it)| 2 * it.0 >= all_rows).collect();
    disks.sort_by_key(|&(_, (rows, choice))| (std::cmp::Reverse(rows), choice));
    disks.into_iter().map(|(disk, _)| disk).collect()
}
