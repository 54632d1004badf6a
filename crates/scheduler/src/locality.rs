//! Runs scans of stored files where the files are.
//!
//! Any worker can read any file, so this changes only how many bytes cross the network. But a file
//! that is read from afar can cost its holder more than scanning it would. So each waiting slice is
//! *owned* by one of its holders, at first by the one with the first copy. [`balance`] changes the owners
//! so that all end together, going by their [`progress`], and [`choice`] hands the slices out.

mod balance;
mod candidates;
mod choice;
mod progress;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use pivotwell_planner::query::FilePiece;
use pivotwell_planner::{PlannedSlice, Stage, StageScan};
use pivotwell_protocol::{Bytes, DiskId, WorkerId};

use self::candidates::Candidates;
pub use self::progress::Outlook;
use self::progress::Progress;
use crate::ledger::{Attempt, Ledger, SliceEntry, SliceState};
use crate::serve_credit::Loan;
use crate::workers::{Worker, Workers};

/// How far down a stage's waiting slices to look for one whose input a free worker holds.
pub const LOOKAHEAD: usize = 64;
/// The holders of so many of its files tell where a slice lies.
const FILES_ASKED: u64 = 3;
/// So many holders are simply all asked, each time.
const FEW_HOLDERS: usize = 8;
/// No slice is taken to need less than so many seconds.
const LEAST_PACE: f64 = 1e-4;

/// What to do next for a stage that has slices waiting.
pub enum Choice {
    Run(usize, WorkerId),
    /// On a worker that has none of its files.
    RunFromAfar(usize, WorkerId, Loan),
    CutMore,
    /// Some worker has room, but the slices are better left to their holders.
    AwaitHolder,
    /// With what [`Locality::balance`] needs.
    Balance(Vec<Option<Outlook>>),
}

/// Where the slices of one stage lie.
#[derive(Debug, Default)]
pub struct Locality {
    /// Empty if no slice has a holder.
    slices: Vec<HeldSlice>,
    holders: Vec<Holder>,
    by_disk: BTreeMap<DiskId, usize>,
    candidates: RefCell<Candidates>,
    balanced_at: Option<Duration>,
    /// A slice has begun, or begun to wait, since then.
    has_changed: bool,
    /// The holders that then owned slices, those that would end last first.
    latest: Vec<usize>,
    /// The seconds that all holders then needed for the slices that were cut, if any could run any part
    /// of any slice, and the weight that they got through in a second.
    level: f64,
    speed: f64,
    began_at: Option<Duration>,
    /// How many slices are running.
    running: usize,
    /// Of the slices that holders have committed: their slot time, and their weights. Those of a slow
    /// worker count for more.
    slot_time: f64,
    weight: f64,
    /// What all attempts have read of stored files, and the rows of the slices that have committed.
    bytes_read: Bytes,
    rows_read: f64,
    /// The disks are where the slices of a load should be written, and hold none of their input.
    is_load: bool,
}

#[derive(Debug, Default)]
struct HeldSlice {
    /// Those that have most of its rows, its first choice first.
    holders: Vec<usize>,
    /// Those that have less. They can send their part, but would have to fetch the rest.
    minor_holders: Vec<DiskId>,
    weight: f64,
    /// Set while it waits, if it has a holder.
    owner: Option<usize>,
    is_running: bool,
}

#[derive(Debug, Default)]
struct Holder {
    disk: DiskId,
    /// The waiting slices that it has a copy of, those of them that it owns, and their weight.
    held: BTreeSet<usize>,
    owned: BTreeSet<usize>,
    owned_weight: f64,
    progress: Progress,
    /// Of the last worker that began a slice on it.
    slowness: f64,
    /// When a stranger last took one of its slices.
    lent_at: Duration,
}

impl Locality {
    /// The stage's last slices are `added`, and waiting. `entries` are those of all its slices.
    pub fn extend(&mut self, stage: &Stage, entries: &[SliceEntry], added: Range<usize>) {
        let Some(scan) = &stage.scan else { return };
        let disks = stage.slices[added.clone()].iter().map(|planned| disks_of(scan, planned));
        let disks: Vec<_> = disks.collect();
        if self.matters() || !disks.iter().all(|it| it.0.is_empty()) {
            self.slices.resize_with(added.start, HeldSlice::default);
            for (slice, (disks, minor_holders)) in added.zip(disks) {
                self.add_slice(disks, entries[slice].weight);
                self.slices[slice].minor_holders = minor_holders;
            }
        }
    }

    /// Gives each slice of a load the disk of its stripe. The first call must come before any starts.
    pub fn assign_stripes(&mut self, stage: &Stage, workers: &mut Workers) {
        let is_due = |scan: &&StageScan| !scan.stripes.is_empty() && !self.matters();
        let Some(scan) = stage.scan.as_ref().filter(is_due) else { return };
        let ring = workers.ring_for_load();
        for stripe in scan.stripes.iter() {
            self.add_slice(Vec::from_iter(ring.get(stripe.disk_among(ring.len())).copied()), 1.0);
        }
        self.is_load = true;
    }

    fn add_slice(&mut self, disks: Vec<DiskId>, weight: f64) {
        let holders = disks.into_iter().map(|disk| {
            *self.by_disk.entry(disk).or_insert_with(|| {
                self.holders.push(Holder { disk, ..Holder::default() });
                self.holders.len() - 1
            })
        });
        let slice = HeldSlice { holders: holders.collect(), weight, ..HeldSlice::default() };
        self.slices.push(slice);
        self.set_state(self.slices.len() - 1, &SliceState::Waiting);
    }

    /// Of a slice of a load: the disk that its files belong on, whichever worker writes them.
    pub fn home_of(&self, slice: usize, workers: &Workers) -> Option<DiskId> {
        let holder = *self.slices.get(slice).filter(|_| self.is_load)?.holders.first()?;
        let disk = self.holders[holder].disk;
        workers.with_disk(disk)?.1.takes_work().then_some(disk)
    }

    pub fn matters(&self) -> bool {
        !self.slices.is_empty()
    }

    /// Whether a worker that is no holder of `slice` must read it from one that is.
    pub fn is_held(&self, slice: usize) -> bool {
        !self.is_load && self.slices.get(slice).is_some_and(|it| !it.holders.is_empty())
    }

    pub fn set_state(&mut self, slice: usize, state: &SliceState) {
        let Some(own) = self.slices.get_mut(slice) else { return };
        let (waits, runs) =
            (*state == SliceState::Waiting, matches!(state, SliceState::Running { .. }));
        self.running += usize::from(runs);
        self.running -= usize::from(std::mem::replace(&mut own.is_running, runs));
        for &holder in &own.holders {
            let holder = &mut self.holders[holder];
            if !runs {
                holder.progress.forget(slice, None);
            }
            if !waits {
                holder.held.remove(&slice);
            } else if holder.held.insert(slice) {
                self.candidates.get_mut().add(holder.disk);
            }
        }
        let owner = own.owner.or(own.holders.first().copied()).filter(|_| waits);
        self.has_changed |= owner != own.owner;
        self.set_owner(slice, owner);
    }

    /// Of a slice that neither waits nor runs.
    pub fn set_weight(&mut self, slice: usize, weight: f64) {
        self.slices.get_mut(slice).into_iter().for_each(|it| it.weight = weight);
    }

    fn set_owner(&mut self, slice: usize, owner: Option<usize>) {
        let HeldSlice { weight, owner: known, .. } = &mut self.slices[slice];
        if let Some(before) = std::mem::replace(known, owner).map(|it| &mut self.holders[it]) {
            before.owned.remove(&slice);
            before.owned_weight = (before.owned_weight - *weight).max(0.0);
        }
        if let Some(now) = owner.map(|it| &mut self.holders[it]) {
            if now.owned.is_empty() && !now.progress.is_running() {
                now.progress.waits_since = self.balanced_at.unwrap_or_default();
                self.candidates.get_mut().add(now.disk);
            }
            now.owned.insert(slice);
            now.owned_weight += *weight;
        }
    }

    /// Takes a [`Choice::Balance`].
    pub fn rebalance(&mut self, outlooks: &[Option<Outlook>], now: Duration) {
        if self.balanced_at.replace(now).is_none() {
            self.holders.iter_mut().for_each(|holder| holder.progress.waits_since = now);
        }
        self.balance(outlooks);
        self.has_changed = false;
    }

    /// To be called before the slice's state changes.
    pub fn note_start(&mut self, slice: usize, on: (WorkerId, &Worker), now: Duration) {
        let Some(own) = self.slices.get(slice) else { return };
        self.began_at.get_or_insert(now);
        match own.holders.iter().find(|&&it| self.holders[it].disk == on.1.hello.disk.id) {
            Some(&holder) => {
                self.holders[holder].slowness = on.1.slowness.factor();
                self.holders[holder].progress.begin(slice, own.weight, on, now);
            }
            None => own.owner.into_iter().for_each(|owner| self.holders[owner].lent_at = now),
        }
    }

    /// `attempt` has read this `share` of its rows.
    pub fn note_share(&mut self, attempt: &Attempt, share: f64, now: Duration) {
        for &holder in self.slices.get(attempt.slice).into_iter().flat_map(|it| &it.holders) {
            self.holders[holder].progress.note_share(attempt.slice, attempt.worker, share, now);
        }
    }

    pub fn note_bytes_read(&mut self, bytes: Bytes) {
        self.bytes_read += bytes;
    }

    /// To be called before the slice's state changes. It had so many `rows`.
    pub fn note_commit(&mut self, attempt: &Attempt, rows: f64, now: Duration) {
        let Some(own) = self.slices.get(attempt.slice) else { return };
        self.rows_read += rows;
        let usual = self.usual_pace(|| Duration::ZERO, now);
        for &holder in &own.holders {
            let Holder { progress, slowness, .. } = &mut self.holders[holder];
            if let Some(took) = progress.end(attempt.slice, attempt.worker, usual * *slowness, now)
            {
                self.slot_time += took;
                self.weight += own.weight * *slowness;
            }
        }
    }

    pub fn note_withdrawal(&mut self, attempt: &Attempt) {
        for &holder in self.slices.get(attempt.slice).into_iter().flat_map(|it| &it.holders) {
            self.holders[holder].progress.forget(attempt.slice, Some(attempt.worker));
        }
    }

    /// The seconds that a usual worker takes for a weight of one. Until slices of that much weight have
    /// committed, it is what was `planned`, or the age of the first attempt if that is more.
    fn usual_pace(&self, planned: impl Fn() -> Duration, now: Duration) -> f64 {
        let pace = match self.weight >= 1.0 {
            true => self.slot_time / self.weight,
            false => planned().max(now.saturating_sub(self.began_at.unwrap_or(now))).as_secs_f64(),
        };
        pace.max(LEAST_PACE)
    }

    /// About how many bytes of stored files `slice` reads. Until some have been counted, that is all its columns.
    fn bytes_of(&self, stage: &Stage, slice: usize) -> f64 {
        let whole = stage.scan.as_ref().map(|scan| scan.table.files().summary());
        let a_row = match self.rows_read > 0.0 {
            true => self.bytes_read.0 as f64 / self.rows_read,
            false => whole.map_or(0.0, |it| it.size.0 as f64 / it.rows.0.max(1) as f64),
        };
        a_row * stage.slices[slice].positions.len() as f64
    }

    /// Each disk that has a waiting slice, if the whole stage lies on a few.
    pub fn few_disks(&self) -> Option<impl Iterator<Item = DiskId>> {
        (1..=FEW_HOLDERS).contains(&self.holders.len()).then(|| self.disks_wanted())
    }

    /// Each disk that has a waiting slice.
    fn disks_wanted(&self) -> impl Iterator<Item = DiskId> {
        self.holders.iter().filter(|it| !it.held.is_empty()).map(|it| it.disk)
    }
}

impl Ledger {
    /// The worker that an attempt which has just begun races, or makes a second source for.
    pub fn raced_by(&self, attempt: &Attempt) -> Option<WorkerId> {
        let raced = match &self.slice(attempt.stage, attempt.slice).state {
            SliceState::Running { attempts } => Some(self.attempts()[&attempts[0]].worker),
            _ => None,
        };
        self.first_holder(attempt.stage, attempt.slice).or(raced)
    }
}

/// Those that have half of a slice's rows or more, and the others. Of a slice that has many files, it asks only a few that are evenly spaced.
fn disks_of(
    scan: &StageScan,
    PlannedSlice { positions, .. }: &PlannedSlice,
) -> (Vec<DiskId>, Vec<DiskId>) {
    let files = scan.table.files();
    let mut pieces =
        Vec::from_iter(files.pieces(positions.ranges()).take(FILES_ASKED as usize + 1));
    if pieces.len() > FILES_ASKED as usize {
        let spaced = (0..FILES_ASKED)
            .filter_map(|at| positions.nth((2 * at + 1) * (positions.len() / (2 * FILES_ASKED))));
        pieces = files.pieces(spaced.map(|position| position..position + 1)).collect();
    }
    let (mut all_rows, mut held) = (0, BTreeMap::<DiskId, (u64, usize)>::new());
    // Finding a file's holders is most of the cost, and files of one home have the same.
    let home = |piece: &FilePiece<'_>| Some(piece.entry.record.home).filter(|it| it.0 != 0);
    let mut name = scan.table.namer();
    for alike in pieces.chunk_by(|a, b| home(a).is_some() && home(a) == home(b)) {
        let rows: u64 = alike.iter().map(|it| it.positions.end - it.positions.start).sum();
        all_rows += rows;
        for (choice, holder) in
            name(alike[0].entry).stored.iter().flat_map(|it| &it.holders).enumerate()
        {
            held.entry(holder.disk).or_insert((0, choice)).0 += rows;
        }
    }
    let mut disks = Vec::from_iter(held);
    disks.sort_by_key(|&(_, (rows, choice))| (std::cmp::Reverse(rows), choice));
    let (major, minor) = disks.split_at(disks.partition_point(|(_, it)| 2 * it.0 >= all_rows));
    (major.iter().map(|it| it.0).collect(), minor.iter().map(|it| it.0).collect())
}
