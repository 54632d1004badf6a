//! What has become of stored files since running queries listed them.
//!
//! A task is told of new copies as it is sent, so a long query outlives all the holders that it
//! began with. Files are deleted under a query only if its coordinator has not reported for long.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{Error, FileId, Holder, Piece, SqlState, Task};
use pivotwell_scheduler::Location;

/// Shorter than the silence after which a coordinator is given up.
const LONG_GAP: Duration = Duration::from_secs(4);

type Disks = Vec<Arc<Holder>>;
type Locator =
    Box<dyn Fn(Vec<FileId>) -> BoxFuture<'static, Vec<(FileId, Location)>> + Send + Sync>;

#[derive(Default)]
pub struct FileLocations {
    /// Asks the disks. It is there before any query has a stored file.
    pub locator: OnceLock<Locator>,
    /// The disks that may be given new copies now. It is there before any write.
    pub writable: OnceLock<Box<dyn Fn() -> Disks + Send + Sync>>,
    moved: RwLock<HashMap<FileId, Vec<Arc<Holder>>>>,
    /// From the first to the last of this coordinator's reports since it last left a long gap.
    reported: Mutex<Option<Range<Instant>>>,
}

impl FileLocations {
    pub fn replace(&self, moved: HashMap<FileId, Vec<Arc<Holder>>>) {
        let _earlier = std::mem::replace(&mut *self.moved.write(), moved);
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
        match self.locator.get() {
            Some(locate) => locate(files).await,
            None => Vec::new(),
        }
    }

    /// What the task knew comes last, since it may have been found on a disk and not yet be listed.
    pub(super) fn tell(&self, task: &mut Task) {
        if let Some((disks, writable)) = task.disks.as_mut().zip(self.writable.get()) {
            *disks = writable();
        }
        let moved = self.moved.read();
        for piece in &mut task.slice.pieces {
            if let Piece::Rows(rows) = piece
                && let Some(holders) = rows.file.stored.as_ref().and_then(|it| moved.get(&it.id))
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                stored.holders.retain(|known| holders.iter().all(|it| it.disk != known.disk));
                stored.holders.splice(..0, holders.iter().cloned());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_called_lost_only_if_it_was_pinned_all_along() {
        let (file_locations, before) = (FileLocations::default(), Instant::now() - LONG_GAP / 2);
        file_locations.note_report();
        let lost = Error::new(SqlState::DATA_CORRUPTED, "no copy is left");
        let excused = |listed_at| file_locations.excuse(lost.clone(), listed_at) != lost;
        assert_eq!([Some(Instant::now()), Some(before), None].map(excused), [false, true, true]);
    }
}
