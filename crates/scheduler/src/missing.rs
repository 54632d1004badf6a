//! Stored files of which a worker could read no copy.
//!
//! A task names the holders that its query knows of, and repair may have made copies since. So a
//! worker's word never ends a query. The coordinator asks all disks, and the query fails only if none
//! has the file, or none that answers in time. Meanwhile it starts no task.
//!
//! A holder that does not answer may be back, and its fault should cost only time. So it is waited
//! for much longer than a file whose holders have all answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, FileId, Holder, QueryId, Result, SqlState, StageId};

use crate::context::Context;
use crate::event::{Action, Location};
use crate::ledger::{Attempt, Ledger, SliceState};

/// From the first read that meets silence to the query's error, if no holder is waited for.
const TIME_TO_FAIL: Duration = Duration::from_secs(10);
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
    found: Arc<BTreeMap<FileId, Vec<Arc<Holder>>>>,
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
    /// While any holder does not answer.
    wait_until: Duration,
    /// Unless it waits for a holder.
    fail_at: Duration,
    /// Until a lookup has found that none is silent.
    awaits_a_holder: bool,
    /// All its holders have answered, and none has it.
    is_lost: bool,
    /// When the lookup before the error began.
    last_lookup_at: Option<Duration>,
    /// `None` while the slice is being tried again.
    locate_at: Option<Duration>,
}

impl Missing {
    fn deadline(&self) -> Duration {
        match self.awaits_a_holder {
            true => self.wait_until + TIME_FOR_LAST_LOOKUP,
            false => self.fail_at,
        }
    }

    fn await_a_holder(&mut self, awaits: bool) {
        if std::mem::replace(&mut self.awaits_a_holder, awaits) != awaits {
            self.last_lookup_at = None;
        }
    }

    fn is_given_up(&self, now: Duration) -> bool {
        self.is_lost || self.last_lookup_at.is_some_and(|at| at + TIME_FOR_LAST_LOOKUP <= now)
    }
}

impl MissingFiles {
    pub fn are_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn hold_up_the_query(&self) -> bool {
        self.missing.values().any(|missing| missing.locate_at.is_some())
    }

    /// Does not hold against the disks a time during which the coordinator was not asking.
    pub fn forgive(&mut self, lapse: Duration) {
        for missing in self.missing.values_mut() {
            missing.wait_until += lapse;
            missing.fail_at += lapse;
            missing.last_lookup_at = None;
        }
    }

    pub fn was_found(&self, file: FileId) -> bool {
        self.found.contains_key(&file)
    }

    pub fn found(&self) -> Arc<BTreeMap<FileId, Vec<Arc<Holder>>>> {
        self.found.clone()
    }

    /// `attempt` could read no copy of `file`.
    pub fn miss(&mut self, cx: &Context<'_>, attempt: &Attempt, file: FileId, error: Error) {
        let failing = cx.workers.pace().patience + TIME_FOR_DETOURS;
        let left = TIME_TO_FAIL.saturating_sub(failing);
        let earlier = self.missing.remove(&file).filter(|it| cx.now < it.deadline() + failing);
        let (Attempt { stage, slice, .. }, locate_at) = (*attempt, Some(cx.now));
        let missing = match earlier {
            Some(earlier) => Missing { error, stage, slice, locate_at, is_lost: false, ..earlier },
            None => Missing {
                error,
                stage,
                slice,
                retry_until: cx.now + left.saturating_sub(failing + TIME_BETWEEN_LOOKUPS),
                wait_until: cx.now + cx.reboot_wait,
                fail_at: cx.now + LEAST_TIME_TO_LOCATE.max(left - left / 8),
                awaits_a_holder: true,
                is_lost: false,
                last_lookup_at: None,
                locate_at,
            },
        };
        self.missing.insert(file, missing);
    }

    /// Asks where the missing files are, if it is time to. Fails if one of them is given up.
    pub fn search(&mut self, cx: &mut Context<'_>, query: QueryId, ledger: &Ledger) -> Result<()> {
        let Self { missing, lookups, .. } = self;
        missing.retain(|_, missing| {
            let stage = ledger.stages().get(&missing.stage);
            match stage.map(|stage| &stage.slices[missing.slice].state) {
                Some(SliceState::Waiting) => {
                    if cx.now >= missing.retry_until {
                        missing.locate_at.get_or_insert(cx.now);
                    }
                    true
                }
                Some(SliceState::Running { .. }) => true,
                _ => false,
            }
        });
        let mut is_last = false;
        for it in missing.values_mut().filter(|it| it.last_lookup_at.is_none()) {
            if it.deadline() <= cx.now + TIME_FOR_LAST_LOOKUP {
                (it.last_lookup_at, is_last) = (Some(cx.now), true);
            }
        }
        let sought = || missing.iter().filter(|(_, it)| it.locate_at.is_some());
        // A second attempt that is still running may be on a worker that has the file.
        let waits = |it: &Missing| ledger.slice(it.stage, it.slice).state == SliceState::Waiting;
        if let Some((_, lost)) = sought().find(|(_, it)| it.is_given_up(cx.now) && waits(it)) {
            return Err(lost.error.clone());
        }
        if is_last || *lookups == 0 && sought().any(|(_, it)| it.locate_at <= Some(cx.now)) {
            *lookups += 1;
            let wanted = missing.iter().filter(|(_, it)| is_last || it.locate_at.is_some());
            let files = wanted.map(|(&file, _)| file).collect();
            cx.actions.push(Action::Locate { query, files });
        }
        Ok(())
    }

    /// Takes the answer to an [`Action::Locate`].
    pub fn located(&mut self, cx: &Context<'_>, locations: Vec<(FileId, Location)>) {
        self.lookups = self.lookups.saturating_sub(1);
        for (file, location) in locations {
            let Some(missing) = self.missing.get_mut(&file) else { continue };
            let is_final = missing.error.state == SqlState::DATA_CORRUPTED;
            match location {
                Location::On(holders) => {
                    self.missing.remove(&file);
                    Arc::make_mut(&mut self.found).insert(file, holders);
                    continue;
                }
                _ if missing.locate_at.is_none() => continue,
                Location::Nowhere if is_final => {
                    (missing.fail_at, missing.is_lost) = (cx.now, true)
                }
                Location::Nowhere => missing.await_a_holder(false),
                Location::Away { error, silent } => {
                    if is_final {
                        missing.error = error;
                    }
                    missing.await_a_holder(silent > 0);
                }
            }
            let waits = cx.now >= missing.retry_until.min(missing.fail_at);
            missing.locate_at = waits.then_some(cx.now + TIME_BETWEEN_LOOKUPS);
        }
    }
}
