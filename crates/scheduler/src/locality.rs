//! Runs scans of stored files where the files are, and elsewhere when those workers are slow.
//!
//! Any worker can read any file, so this changes only how many bytes cross the network. But a file
//! that is read from afar costs its holder much of what scanning it would. So a slow holder's files
//! are scanned by their other holders from the start, and not by everybody at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Stage;
use pivotwell_protocol::{DiskId, Piece, Slice, Task, WorkerId};

use crate::ledger::{Attempt, Ledger, SliceState, StageEntry};

use crate::context::Context;
use crate::workers::Worker;

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
pub const LOOKAHEAD: usize = 64;
/// A free worker that has none of a stage's files is given a slice once no holder has taken one for
/// this long.
const LOCALITY_TIMEOUT: Duration = Duration::from_millis(30);
/// So many of a stage's slices are the planner's first sample, and are not put off for balance.
const SAMPLE: usize = 16;
/// A worker puts its own slices off for a holder who has more than this many more. Less is chance.
const FAR_BEHIND: u32 = 2;

/// Where the slices of one stage lie.
#[derive(Debug, Default)]
pub struct Locality {
    /// For each slice, the disks that have most of its rows, its first choice first.
    disks: Vec<Vec<DiskId>>,
    /// A disk, its place among a waiting slice's choices, and that slice.
    waiting: BTreeSet<(DiskId, usize, usize)>,
    /// For each disk, how many waiting slices have it as their first choice.
    backlog: BTreeMap<DiskId, u32>,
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
            let changed = match waiting {
                true => self.waiting.insert((disk, choice, slice)),
                false => self.waiting.remove(&(disk, choice, slice)),
            };
            if changed && choice == 0 {
                let backlog = self.backlog.entry(disk).or_default();
                *backlog = if waiting { *backlog + 1 } else { *backlog - 1 };
            }
        }
    }

    pub fn note_start(&mut self, slice: usize, worker: &Worker, now: Duration) {
        if self.disks.get(slice).is_some_and(|disks| disks.contains(&worker.hello.disk.id)) {
            self.taken_at = Some(now);
        }
    }

    /// The next of the worker's own slices, or else of the fellow holder who is further behind.
    fn waiting_on(&self, cx: &Context<'_>, worker: &Worker, in_order: bool) -> Option<usize> {
        let disk = worker.hello.disk.id;
        let from = |choice| {
            let range = self.waiting.range((disk, choice, 0)..=(disk, usize::MAX, 0));
            range.map(|&(_, choice, slice)| (choice, slice))
        };
        let (choice, next) = from(0).next()?;
        if choice == 0 && (in_order || next < SAMPLE) {
            return Some(next);
        }
        let time_for = |disk, more: u32| {
            let slices = f64::from(self.backlog.get(&disk).map_or(0, |&it| it) + more);
            let pace = |it: &Worker| it.slowness.factor() / f64::from(it.hello.slots.max(1));
            cx.workers.with_disk(disk).map_or(f64::MAX, |(_, it)| slices * pace(it))
        };
        let others = from(1).take(LOOKAHEAD).map(|(_, it)| (time_for(self.disks[it][0], 0), it));
        let own = (choice == 0).then(|| (time_for(disk, FAR_BEHIND), next));
        Some(own.into_iter().chain(others).min_by(|a, b| b.0.total_cmp(&a.0))?.1)
    }
}

impl StageEntry {
    /// `free` is the worker that would be chosen if it did not matter where the files are.
    pub fn choose_holder(
        &self,
        cx: &Context<'_>,
        free: WorkerId,
        wanted: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<(usize, WorkerId)> {
        let locality = &self.locality;
        for (id, worker) in cx.workers.by_load().take(LOOKAHEAD) {
            if has_room(worker)
                && wanted(id, worker)
                && let Some(slice) = locality.waiting_on(cx, worker, self.is_result())
            {
                return Some((slice, id));
            }
        }
        for &slice in self.waiting.iter().take(LOOKAHEAD) {
            let holders = locality.disks[slice].iter().filter_map(|&it| cx.workers.with_disk(it));
            let mut holders =
                holders.filter(|&(id, it)| wanted(id, it) && it.takes_work()).peekable();
            if holders.peek().is_none() {
                return Some((slice, free));
            }
            if let Some((id, _)) = holders.find(|(_, worker)| has_room(worker)) {
                return Some((slice, id));
            }
        }
        let overdue = locality.taken_at.is_none_or(|at| cx.now >= at + LOCALITY_TIMEOUT);
        self.waiting.first().filter(|_| overdue).map(|&slice| (slice, free))
    }
}

impl Ledger {
    /// The active workers that have a copy of what `attempt` scans.
    pub fn holders_of<'a>(
        &'a self,
        cx: &'a Context<'_>,
        attempt: &Attempt,
    ) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
        let disks = self.stage(attempt.stage).locality.disks.get(attempt.slice);
        let holders = disks.into_iter().flatten().filter_map(|&disk| cx.workers.with_disk(disk));
        holders.filter(|(_, worker)| worker.takes_work())
    }

    /// Has a task ask for the files that its worker lacks where they will come soonest. The worker
    /// that it races is asked last.
    pub fn order_holders(&self, cx: &Context<'_>, task: &mut Task, attempt: &Attempt) {
        let raced = match &self.slice(attempt.stage, attempt.slice).state {
            SliceState::Running { attempts } => Some(self.attempts()[&attempts[0]].worker),
            _ => None,
        };
        let delay = |disk| {
            let active = cx.workers.with_disk(disk).filter(|(_, worker)| worker.takes_work());
            active.map_or((true, u64::MAX), |(id, it)| (Some(id) == raced, it.slowness.class()))
        };
        let own = cx.workers.get(attempt.worker).map(|worker| worker.hello.disk.id);
        for piece in &mut task.slice.pieces {
            if let Piece::Rows(rows) = piece
                && rows.file.stored.as_ref().is_some_and(|stored| {
                    stored.holders.iter().all(|holder| Some(holder.disk) != own)
                })
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                stored.holders.sort_by_key(|holder| delay(holder.disk));
            }
        }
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
