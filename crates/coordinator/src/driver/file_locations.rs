//! What has become of stored files since running queries listed them.
//!
//! A task is told of new copies as it is sent, so a long query outlives all the holders that it
//! began with. Files are deleted under a query only if its coordinator has not reported for long.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_planner::query::{Query, TableSnapshot};
use pivotwell_protocol::{
    DiskId, Error, FileId, Holder, Piece, Result, SqlState, Stored, Task, around,
};
use pivotwell_scheduler::Location;

/// Shorter than the silence after which a coordinator is given up.
const LONG_GAP: Duration = Duration::from_secs(4);
/// A task of a large load is told of so many disks beside its home.
const DISKS_NEAR_A_HOME: usize = 64;

/// Gives the disks that serve a copy of a file, and that it does not name.
pub type FurtherHolders<'a> = Box<dyn Fn(&Stored) -> Vec<Arc<Holder>> + 'a>;

/// What knows the disks and the manifests.
pub trait FileDirectory: Send + Sync {
    /// Asks the disks. A file of which nothing could be learned is left out.
    fn locate(&self, files: Vec<FileId>) -> BoxFuture<'_, Vec<(FileId, Location)>>;

    /// The disks that may be given new copies now.
    fn writable(&self) -> Vec<Arc<Holder>>;

    /// For the files of one task. It must not wait.
    fn further_holders(&self) -> FurtherHolders<'_>;

    /// Finds and pins the files of a snapshot that a journal names. It may wait for the catalog.
    fn attach(&self, snapshot: &mut TableSnapshot) -> Result<()>;
}

#[derive(Default)]
pub struct FileLocations {
    /// It is there before any query has a stored file.
    pub directory: OnceLock<Box<dyn FileDirectory>>,
    /// From the first to the last of this coordinator's reports since it last left a long gap.
    reported: Mutex<Option<Range<Instant>>>,
}

impl FileLocations {
    /// Gives a query that was read from a journal its files.
    pub(super) fn attach(&self, query: &mut Query) -> Result<()> {
        let Some(directory) = self.directory.get() else { return Ok(()) };
        let mut detached = query.tables.iter_mut().filter(|table| table.files.is_detached());
        detached.try_for_each(|table| directory.attach(&mut table.files))
    }

    pub fn note_report(&self) {
        let now = Instant::now();
        let since = self.reporting_since().unwrap_or(now);
        *self.reported.lock() = Some(since..now);
    }

    /// `None` if this coordinator may have been given up since its last report.
    pub fn reporting_since(&self) -> Option<Instant> {
        self.reported.lock().clone().filter(|it| it.end.elapsed() < LONG_GAP).map(|it| it.start)
    }

    /// A missing file is no lost one, if nobody can have known that the query still needed it.
    /// `listed_at` is `None` for a query that another coordinator began.
    pub(super) fn excuse(&self, error: Error, listed_at: Option<Instant>) -> Error {
        let was_pinned =
            self.reporting_since().zip(listed_at).is_some_and(|(since, at)| since <= at);
        if error.state != SqlState::DATA_CORRUPTED || was_pinned {
            return error;
        }
        let message = "the query's files may have been replaced while its coordinator was away";
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_detail(format!("It failed with: {error}."))
            .with_hint("Run the query again.")
    }

    pub(super) async fn locate(&self, files: Vec<FileId>) -> Vec<(FileId, Location)> {
        match self.directory.get() {
            Some(directory) => directory.locate(files).await,
            None => Vec::new(),
        }
    }

    /// What the task knew comes last, since it may have been found on a disk and not yet be listed.
    pub(super) fn tell(&self, task: &mut Task, own: DiskId) {
        let Some(directory) = self.directory.get() else { return };
        if let Some(disks) = &mut task.disks {
            *disks = near(task.home, own, directory.writable());
        }
        let scanned = task.slice.pieces.iter_mut().filter_map(|piece| match piece {
            Piece::Rows(rows) => Some(rows),
            Piece::Blocks(_) => None,
        });
        let joined = task.build_files.iter_mut().flat_map(|it| &mut it.pieces).map(|it| &mut it.1);
        let further_holders = directory.further_holders();
        for rows in scanned.chain(joined) {
            if let Some(further) = rows.file.stored.as_ref().map(&further_holders)
                && !further.is_empty()
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                stored.holders.splice(..0, further);
            }
        }
    }
}

/// Of all writable `disks`, those that a task whose files belong on `home` would ask first, its `own`, and
/// one of each zone. Among 1,000 disks, the whole list is most of what a load's coordinator sends.
fn near(home: Option<DiskId>, own: DiskId, disks: Vec<Arc<Holder>>) -> Vec<Arc<Holder>> {
    let home = disks.iter().find(|it| Some(it.disk) == home);
    let Some(home) = home.filter(|_| disks.len() > 2 * DISKS_NEAR_A_HOME) else { return disks };
    let mut near = around(home, &disks, 0);
    let others = near.split_off(DISKS_NEAR_A_HOME).into_iter();
    let others = others.unique_by(|it| (it.disk == own, it.zone.clone()));
    near.extend(others.chain([home.clone()]));
    near.sort_by_key(|it| it.disk);
    near
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_of_a_large_load_knows_few_disks_and_chooses_the_same_ones() {
        let disk = |number: u64| {
            let zone = Some(if number == 500 { 9 } else { number % 2 }.to_string());
            Arc::new(Holder { disk: DiskId(number), zone, ..Holder::default() })
        };
        let all = Vec::from_iter((0..1000).map(disk));
        let few = near(Some(DiskId(990)), DiskId(300), all.clone());
        assert!(few.len() < 70 && [300, 500, 990].iter().all(|&it| few.contains(&all[it])));
        assert_eq!(around(&all[990], &few, 3)[..20], around(&all[990], &all, 3)[..20]);
        assert_eq!(near(None, DiskId(300), all.clone()), all);
    }

    #[test]
    fn a_file_is_called_lost_only_if_it_was_pinned_all_along() {
        let (file_locations, before) = (FileLocations::default(), Instant::now() - LONG_GAP / 2);
        file_locations.note_report();
        let lost = Error::new(SqlState::DATA_CORRUPTED, "no copy is left");
        let excused = |listed_at| file_locations.excuse(lost.clone(), listed_at) != lost;
        assert_eq!([Some(Instant::now()), Some(before), None].map(excused), [false, true, true]);
    }
}
