//! Stored files of which a worker could read no copy.
//!
//! A task names the holders that its query knows of, and repair may have made copies since. So a
//! worker's word never ends a query. The coordinator asks all disks, and the query fails only if none
//! has the file, or none that answers in time. Meanwhile it starts no task.
//!
//! One silent holder is one fault, which should cost only time, so it is waited for longer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, FileId, Holder, Piece, SqlState, StageId, Task};

use crate::event::{Action, Location};
use crate::ledger::{Attempt, Slice};
use crate::run::{Context, Run};

/// From the first read that meets silence to the query's error.
const TIME_TO_FAIL: Duration = Duration::from_secs(10);
/// From the first failed read, while a single holder is silent and no other can have the file.
const TIME_FOR_ONE_HOLDER: Duration = Duration::from_secs(20);
/// A lookup begins this long before the error, since one under way may miss that a cut has healed.
const TIME_FOR_LAST_LOOKUP: Duration = Duration::from_millis(500);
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
    /// How many of its [`Action::Locate`] are unanswered.
    lookups: usize,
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
    missed_at: Duration,
    /// Unless it waits for one holder.
    fail_at: Duration,
    /// `None` until a lookup has ended.
    awaits_one_holder: Option<bool>,
    /// All its holders have answered, and none has it.
    is_lost: bool,
    /// When the lookup before the error began.
    last_lookup_at: Option<Duration>,
    /// `None` while the slice is being tried again.
    locate_at: Option<Duration>,
}

impl Missing {
    fn deadline(&self) -> Duration {
        match self.awaits_one_holder {
            Some(true) => self.missed_at + TIME_FOR_ONE_HOLDER + TIME_FOR_LAST_LOOKUP,
            Some(false) | None => self.fail_at,
        }
    }

    fn is_given_up(&self, now: Duration) -> bool {
        self.is_lost || self.last_lookup_at.is_some_and(|at| at + TIME_FOR_LAST_LOOKUP <= now)
    }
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
        let earlier =
            self.files.missing.remove(&file).filter(|it| cx.now < it.deadline() + failing);
        let (Attempt { stage, slice, .. }, locate_at) = (*attempt, Some(cx.now));
        let missing = match earlier {
            Some(earlier) => Missing { error, stage, slice, locate_at, is_lost: false, ..earlier },
            None => Missing {
                error,
                stage,
                slice,
                retry_until: cx.now + left.saturating_sub(failing + TIME_BETWEEN_LOOKUPS),
                missed_at: cx.now,
                fail_at: cx.now + LEAST_TIME_TO_LOCATE.max(left - left / 8),
                awaits_one_holder: None,
                is_lost: false,
                last_lookup_at: None,
                locate_at,
            },
        };
        self.files.missing.insert(file, missing);
        self.look_for_files(cx);
    }

    /// Asks where the missing files are, or gives them up, if it is time to.
    pub fn look_for_files(&mut self, cx: &mut Context<'_>) {
        let MissingFiles { missing, lookups, .. } = &mut self.files;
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
        let mut is_last = false;
        for it in missing.values_mut().filter(|it| it.last_lookup_at.is_none()) {
            // In a large cluster the first lookup outlasts the time to fail.
            let may_await_one = || it.awaits_one_holder.is_none() && cx.workers.count_silent() == 1;
            if it.deadline() <= cx.now + TIME_FOR_LAST_LOOKUP && !may_await_one() {
                (it.last_lookup_at, is_last) = (Some(cx.now), true);
            }
        }
        let sought = || missing.iter().filter(|(_, it)| it.locate_at.is_some());
        // A second attempt that is still running may be on a worker that has the file.
        let waits = |it: &Missing| self.ledger.slice(it.stage, it.slice).state == Slice::Waiting;
        if let Some((_, lost)) = sought().find(|(_, it)| it.is_given_up(cx.now) && waits(it)) {
            let error = lost.error.clone();
            return self.fail(error);
        }
        if is_last || *lookups == 0 && sought().any(|(_, it)| it.locate_at <= Some(cx.now)) {
            *lookups += 1;
            let wanted = missing.iter().filter(|(_, it)| is_last || it.locate_at.is_some());
            let files = wanted.map(|(&file, _)| file).collect();
            cx.actions.push(Action::Locate { query: self.id, files });
        }
    }

    pub fn located(&mut self, cx: &mut Context<'_>, locations: Vec<(FileId, Location)>) {
        self.files.lookups = self.files.lookups.saturating_sub(1);
        for missing in self.files.missing.values_mut() {
            missing.awaits_one_holder.get_or_insert(false);
        }
        for (file, location) in locations {
            let Some(missing) = self.files.missing.get_mut(&file) else { continue };
            let is_final = missing.error.state == SqlState::DATA_CORRUPTED;
            match location {
                Location::On(holders) => {
                    self.files.missing.remove(&file);
                    self.files.found.insert(file, holders);
                    continue;
                }
                _ if missing.locate_at.is_none() => continue,
                Location::Nowhere if is_final => {
                    (missing.fail_at, missing.is_lost) = (cx.now, true)
                }
                Location::Nowhere => missing.awaits_one_holder = Some(false),
                Location::Away { error, silent } => {
                    if is_final {
                        missing.error = error;
                    }
                    // A holder that has said that it lacks the file may fall silent, to no effect.
                    if silent < 2 && missing.awaits_one_holder != Some(silent == 1) {
                        (missing.awaits_one_holder, missing.last_lookup_at) =
                            (Some(silent == 1), None);
                    }
                }
            }
            let waits = cx.now >= missing.retry_until.min(missing.fail_at);
            missing.locate_at = waits.then_some(cx.now + TIME_BETWEEN_LOOKUPS);
        }
        self.look_for_files(cx);
    }
}
