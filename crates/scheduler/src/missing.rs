//! Stored files of which a worker could read no copy.
//!
//! A task names the holders that its query knows of, and repair may have made copies since. So a
//! worker's word never ends a query. The coordinator asks all disks, and the query fails only if none
//! has the file, or none that answers in time. Meanwhile it starts no task.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, FileId, Holder, Piece, SqlState, StageId, Task};

use crate::event::{Action, Location};
use crate::ledger::{Attempt, Slice};
use crate::run::{Context, Run};

/// From the first read that meets silence to the query's error.
const TIME_TO_FAIL: Duration = Duration::from_secs(10);
/// What a read takes to fail beyond its timeout, since it also tries detours.
const TIME_FOR_DETOURS: Duration = Duration::from_millis(750);
/// However slowly reads fail, the disks have this long to answer.
const LEAST_TIME_TO_LOCATE: Duration = Duration::from_secs(1);
const TIME_BETWEEN_LOOKUPS: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct MissingFiles {
    missing: BTreeMap<FileId, Missing>,
    /// The disks that have since said that they have a good copy.
    found: BTreeMap<FileId, Vec<Arc<Holder>>>,
    /// Whether an [`Action::Locate`] is unanswered.
    locating: bool,
}

#[derive(Debug)]
struct Missing {
    error: Error,
    /// The slice that last failed for want of it.
    stage: StageId,
    slice: usize,
    /// Until then the slice is also just tried again, since its worker may reach a disk that the
    /// coordinator does not.
    retry_until: Duration,
    fail_at: Duration,
    /// `None` while the slice is being tried again.
    locate_at: Option<Duration>,
}

impl MissingFiles {
    pub fn hold_up_the_query(&self) -> bool {
        self.missing.values().any(|missing| missing.locate_at.is_some())
    }

    pub fn was_found(&self, file: FileId) -> bool {
        self.found.contains_key(&file)
    }

    /// Tells a task of the copies that have been found.
    pub fn redirect(&self, task: &mut Task) {
        for piece in task.slice.pieces.iter_mut().filter(|_| !self.found.is_empty()) {
            if let Piece::Rows(rows) = piece
                && let Some(found) = rows.file.stored.as_ref().and_then(|it| self.found.get(&it.id))
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                stored.holders.clone_from(found);
            }
        }
    }
}

impl Run {
    /// `attempt` could read no copy of `file`.
    pub fn miss(&mut self, cx: &mut Context<'_>, attempt: &Attempt, file: FileId, error: Error) {
        let failing = cx.workers.pace().patience + TIME_FOR_DETOURS;
        let left = TIME_TO_FAIL.saturating_sub(failing);
        let earlier = self.files.missing.get(&file).filter(|it| cx.now < it.fail_at + failing);
        let (retry_until, fail_at) = match earlier {
            Some(earlier) => (earlier.retry_until, earlier.fail_at),
            None => {
                let to_locate = LEAST_TIME_TO_LOCATE.max(left - left / 8);
                (cx.now + left.saturating_sub(failing + TIME_BETWEEN_LOOKUPS), cx.now + to_locate)
            }
        };
        let (Attempt { stage, slice, .. }, locate_at) = (*attempt, Some(cx.now));
        let missing = Missing { error, stage, slice, retry_until, fail_at, locate_at };
        self.files.missing.insert(file, missing);
        self.look_for_files(cx);
    }

    /// Asks where the missing files are, or gives them up, if it is time to.
    pub fn look_for_files(&mut self, cx: &mut Context<'_>) {
        let MissingFiles { missing, locating, .. } = &mut self.files;
        missing.retain(|_, missing| {
            let stage = self.ledger.stages.get(&missing.stage);
            match stage.map(|stage| &stage.slices[missing.slice].state) {
                Some(Slice::Waiting) => {
                    if cx.now >= missing.retry_until {
                        missing.locate_at.get_or_insert(cx.now);
                    }
                    true
                }
                Some(Slice::Running { .. }) => true,
                _ => false,
            }
        });
        let sought = || missing.iter().filter(|(_, it)| it.locate_at.is_some());
        // A second attempt that is still running may be on a worker that has the file.
        let waits = |it: &Missing| self.ledger.slice(it.stage, it.slice).state == Slice::Waiting;
        if let Some((_, lost)) = sought().find(|(_, it)| it.fail_at <= cx.now && waits(it)) {
            let error = lost.error.clone();
            return self.fail(error);
        }
        if !*locating && sought().any(|(_, it)| it.locate_at <= Some(cx.now)) {
            *locating = true;
            let files = sought().map(|(&file, _)| file).collect();
            cx.actions.push(Action::Locate { query: self.id, files });
        }
    }

    pub fn located(&mut self, cx: &mut Context<'_>, locations: Vec<(FileId, Location)>) {
        self.files.locating = false;
        for (file, location) in locations {
            let sought = self.files.missing.get_mut(&file).filter(|it| it.locate_at.is_some());
            let Some(missing) = sought else { continue };
            let is_final = missing.error.state == SqlState::DATA_CORRUPTED;
            match location {
                Location::On(holders) => {
                    self.files.missing.remove(&file);
                    self.files.found.insert(file, holders);
                    continue;
                }
                Location::Nowhere if is_final => missing.fail_at = cx.now,
                Location::Away(error) if is_final => missing.error = error,
                Location::Nowhere | Location::Away(_) => {}
            }
            let waits = cx.now >= missing.retry_until.min(missing.fail_at);
            missing.locate_at = waits.then_some(cx.now + TIME_BETWEEN_LOOKUPS);
        }
        self.look_for_files(cx);
    }
}
