//! Runs scans of stored files where the files are, and elsewhere when those workers are slow.
//!
//! Any worker can read any file, so this changes only how many bytes cross the network. But a file
//! that is read from afar costs its holder much of what scanning it would. So a slow holder's files
//! are scanned by their other holders from the start, and not by everybody at the end.

mod candidates;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use pivotwell_planner::{PlannedSlice, Stage, StageScan};
use pivotwell_protocol::{DiskId, WorkerId};

use self::candidates::Candidates;
use crate::context::Context;
use crate::ledger::{Attempt, Ledger, SliceState, StageEntry};
use crate::workers::{Worker, Workers};

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
pub const LOOKAHEAD: usize = 64;
/// A free worker that has none of a stage's files is given a slice once no holder has taken one for
/// this long.
const LOCALITY_TIMEOUT: Duration = Duration::from_millis(30);
/// So many of a stage's slices are the planner's first sample, and are not put off for balance.
const SAMPLE: usize = 16;
/// A worker puts its own slices off for a holder who has more than this many more. Less is chance.
const FAR_BEHIND: u32 = 2;
/// The holders of so many of its files tell where a slice lies.
const FILES_ASKED: u64 = 3;
/// A long scan keeps so many slices waiting for each worker. While a worker is idle for want of one
/// that it holds, it is cut further, up to the second number.
const SLICES_AHEAD: usize = 3;
const MOST_SLICES_AHEAD: usize = 32;

/// What to do next for a stage that has slices waiting.
pub enum Choice {
    Run(usize, WorkerId),
    CutMore,
}

/// Where the slices of one stage lie.
#[derive(Debug, Default)]
pub struct Locality {
    /// For each slice, the disks that have most of its rows, its first choice first.
    disks: Vec<Vec<DiskId>>,
    /// A disk, its place among a waiting slice's choices, and that slice.
    waiting: BTreeSet<(DiskId, usize, usize)>,
    /// For each disk, how many waiting slices have it as their first choice.
    backlog: BTreeMap<DiskId, u32>,
    /// The same, in the order of those counts.
    by_backlog: BTreeSet<(u32, DiskId)>,
    candidates: RefCell<Candidates>,
    taken_at: Option<Duration>,
    /// The disks are where the slices of a load should be written, and hold none of their input.
    is_load: bool,
}

impl Locality {
    /// All slices are waiting.
    pub fn of(stage: &Stage) -> Self {
        let mut locality = Self::default();
        locality.extend(stage, 0..stage.slices.len());
        locality
    }

    /// The stage's last `slices` are new, and waiting.
    pub fn extend(&mut self, stage: &Stage, slices: Range<usize>) {
        let Some(scan) = &stage.scan else { return };
        let disks = stage.slices[slices.clone()].iter().map(|planned| disks_of(scan, planned));
        let disks: Vec<_> = disks.collect();
        if self.matters() || !disks.iter().all(Vec::is_empty) {
            self.disks.resize(slices.start, Vec::new());
            self.disks.extend(disks);
            slices.for_each(|slice| self.set_waiting(slice, true));
        }
    }

    /// Gives each slice of a load the disk of its stripe. The first call must come before any starts.
    pub fn assign_stripes(&mut self, stage: &Stage, workers: &mut Workers) {
        let is_due = |scan: &&StageScan| !scan.stripes.is_empty() && !self.matters();
        let Some(scan) = stage.scan.as_ref().filter(is_due) else { return };
        let ring = workers.ring_for_load();
        let disks = scan.stripes.iter().map(|stripe| ring.get(stripe.disk_among(ring.len())));
        self.disks = disks.map(|disk| Vec::from_iter(disk.copied())).collect();
        self.is_load = true;
        (0..self.disks.len()).for_each(|slice| self.set_waiting(slice, true));
    }

    /// Of a slice of a load: the disk that its files belong on, whichever worker writes them.
    pub fn home_of(&self, slice: usize, workers: &Workers) -> Option<DiskId> {
        let disk = *self.disks.get(slice).filter(|_| self.is_load)?.first()?;
        workers.with_disk(disk)?.1.takes_work().then_some(disk)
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
                self.by_backlog.remove(&(*backlog, disk));
                *backlog = if waiting { *backlog + 1 } else { *backlog - 1 };
                self.by_backlog.extend((*backlog > 0).then_some((*backlog, disk)));
            }
            if changed && waiting {
                self.candidates.get_mut().add(disk);
            }
        }
    }

    pub fn note_start(&mut self, slice: usize, worker: &Worker, now: Duration) {
        if self.disks.get(slice).is_some_and(|disks| disks.contains(&worker.hello.disk.id)) {
            self.taken_at = Some(now);
        }
    }

    /// Each disk that has a waiting slice, once.
    fn holders(&self) -> impl Iterator<Item = DiskId> {
        let next = |&disk: &DiskId| Some(self.waiting.range((disk, usize::MAX, 0)..).next()?.0);
        std::iter::successors(self.waiting.first().map(|it| it.0), next)
    }

    /// The next slice of the disk that has the most waiting.
    fn furthest_behind(&self) -> Option<usize> {
        let &(_, disk) = self.by_backlog.last()?;
        Some(self.waiting.range((disk, 0, 0)..).next()?.2)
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
    /// Whether more of a long scan must be cut before a slice starts, so that each worker can likely
    /// find one of its own files among those that wait. This also keeps one waiting: a stage with none
    /// gets no turn here, and is extended only once all its slices have committed.
    pub fn is_short_of_slices(&self, takers: usize) -> bool {
        self.stage.uncut() > 0 && self.waiting.len() < SLICES_AHEAD * takers
    }

    /// `free` is the worker that would be chosen if it did not matter where the files are.
    pub fn choose_holder(
        &self,
        cx: &Context<'_>,
        free: WorkerId,
        takers: usize,
        wanted: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<Choice> {
        let locality = &self.locality;
        let slice_for = |id, worker: &Worker| {
            let is_able = has_room(worker) && wanted(id, worker);
            is_able.then(|| locality.waiting_on(cx, worker, self.is_result()))?
        };
        let is_small = cx.workers.count() <= LOOKAHEAD;
        let found = match is_small {
            true => cx.workers.by_load().find_map(|(id, it)| Some((slice_for(id, it)?, id))),
            false => locality.candidates.borrow_mut().search(cx, locality.holders(), slice_for),
        };
        if let Some((slice, holder)) = found {
            return Some(Choice::Run(slice, holder));
        }
        let has_no_holder = |&&slice: &&usize| {
            let mut holders =
                locality.disks[slice].iter().filter_map(|&it| cx.workers.with_disk(it));
            !holders.any(|(id, it)| wanted(id, it) && it.takes_work())
        };
        if let Some(&slice) = self.waiting.iter().take(LOOKAHEAD).find(has_no_holder) {
            return Some(Choice::Run(slice, free));
        }
        let is_idle = cx.workers.get(free).is_some_and(Worker::is_idle);
        let may_cut = self.stage.uncut() > 0 && self.waiting.len() < MOST_SLICES_AHEAD * takers;
        if is_idle && may_cut && !self.is_result() {
            return Some(Choice::CutMore);
        }
        let overdue = locality.taken_at.is_none_or(|at| cx.now >= at + LOCALITY_TIMEOUT);
        let slice = match locality.is_load {
            // A slice of a load runs as fast anywhere, so no slot stays idle for its sake.
            true => locality.furthest_behind().filter(|_| is_idle),
            false => self.waiting.first().copied().filter(|_| overdue),
        };
        Some(Choice::Run(slice?, free))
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

    /// The worker that an attempt which has just begun races, or makes a second source for.
    pub fn raced_by(&self, attempt: &Attempt) -> Option<WorkerId> {
        let raced = match &self.slice(attempt.stage, attempt.slice).state {
            SliceState::Running { attempts } => Some(self.attempts()[&attempts[0]].worker),
            _ => None,
        };
        self.first_holder(attempt.stage, attempt.slice).or(raced)
    }
}

/// Of a slice that has many files, it asks only a few that are evenly spaced.
fn disks_of(scan: &StageScan, PlannedSlice { positions, .. }: &PlannedSlice) -> Vec<DiskId> {
    let has_many = positions.ranges().len() > FILES_ASKED as usize
        || scan.table.files().pieces(positions.ranges()).nth(FILES_ASKED as usize).is_some();
    let spaced = (0..FILES_ASKED)
        .filter_map(|at| positions.nth((2 * at + 1) * (positions.len() / (2 * FILES_ASKED))));
    let asked: Vec<_> = match has_many {
        true => spaced.map(|position| position..position + 1).collect(),
        false => positions.ranges().collect(),
    };
    let (mut all_rows, mut held) = (0, BTreeMap::<DiskId, (u64, usize)>::new());
    for piece in scan.files(asked.into_iter()) {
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
