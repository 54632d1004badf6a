//! What late holders have cost one query, and so how much it may spend on second sources for them.
//! It also remembers the silences that have ended by themselves, which make it wait longer for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{AttemptId, StageId, WorkerId};

use crate::fading::Fading;
use crate::slow_holders::SPARED_DIVISOR;

/// Blame a holder only if two workers wait for it. With one, the link or the reader may be slow.
const FEWEST_READERS: usize = 2;
/// A holder that has stalled nobody for this long is forgiven. Readers often cease to stall for a
/// while just because second sources have their cores.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);
/// The longest grace after one false alarm. It doubles with each, up to twice the longest of them.
const FIRST_GRACE: Duration = Duration::from_secs(2);
/// Readers are told to wait for a silent holder, so its silences seldom fail the same read again.
const MOST_EXCUSES: usize = 3;

#[derive(Debug, Default)]
pub struct Stalls {
    /// Of the holders that answer, but slowly.
    accounts: BTreeMap<WorkerId, Account>,
    /// The silent holders whose outputs the query no longer waits for.
    done_without: BTreeSet<WorkerId>,
    /// The holders that [keep stalling](crate::stall_streak), and until when the query does without each.
    stalling: BTreeMap<WorkerId, Duration>,
    /// The query's workers that are silent now, and how often any has been.
    silent: BTreeSet<WorkerId>,
    alarms: u32,
    /// For how long the work of a silent worker is waited for, whatever that costs.
    grace: Duration,
    longest_silence: Duration,
    /// By its writer, when each silence began during which an output has failed a read.
    excuses: BTreeMap<AttemptId, BTreeSet<Duration>>,
}

#[derive(Debug, Default)]
pub struct Account {
    /// The slot time that readers have lost, less that of the second sources, in seconds.
    balance: Fading<10>,
    stalled_at: Duration,
    readers: BTreeSet<WorkerId>,
    /// The stages that have stalled since the account was last looked at.
    stages: BTreeSet<StageId>,
    has_spent: bool,
}

impl Stalls {
    /// An attempt of `stage` on `reader` has lost so much slot time to `holder`.
    pub fn charge(
        &mut self,
        holder: WorkerId,
        (stage, reader): (StageId, WorkerId),
        lost: Duration,
        now: Duration,
    ) {
        let account = self.account(holder);
        account.balance.add(lost.as_secs_f64(), now);
        account.stalled_at = now;
        account.readers.insert(reader);
        account.stages.insert(stage);
    }

    /// The holders that have stalled readers since the last call, with the readers' stages.
    pub fn take_due(&mut self) -> Vec<(WorkerId, BTreeSet<StageId>)> {
        let blamed = self.accounts.iter_mut().filter(|(_, it)| it.readers.len() >= FEWEST_READERS);
        let due = blamed.filter(|(_, it)| !it.stages.is_empty());
        due.map(|(&holder, it)| (holder, std::mem::take(&mut it.stages))).collect()
    }

    pub fn take_forgiven(&mut self, now: Duration) -> Vec<WorkerId> {
        let forgiven = self.accounts.extract_if(.., |_, it| now > it.stalled_at + FORGIVEN_AFTER);
        forgiven.map(|(holder, _)| holder).collect()
    }

    pub fn account(&mut self, holder: WorkerId) -> &mut Account {
        self.accounts.entry(holder).or_default()
    }

    pub fn does_without(&self, holder: WorkerId) -> bool {
        self.done_without.contains(&holder)
    }

    /// Says whether that is news.
    pub fn do_without(&mut self, holder: WorkerId) -> bool {
        self.done_without.insert(holder)
    }

    pub fn does_without_any(&self) -> bool {
        !self.done_without.is_empty() || !self.stalling.is_empty()
    }

    pub fn note_silent(&mut self, worker: WorkerId) {
        self.alarms += u32::from(self.silent.insert(worker));
    }

    /// `worker` has spoken after this `silence`.
    pub fn note_false_alarm(&mut self, worker: WorkerId, silence: Duration) {
        if self.silent.remove(&worker) && !self.keeps_stalling(worker) {
            self.grace = (2 * silence).clamp(self.grace, FIRST_GRACE.max(2 * self.grace));
            self.longest_silence = silence.max(self.longest_silence);
        }
    }

    pub fn is_in_grace(&self, worker: WorkerId, silence: Duration) -> bool {
        silence < self.grace && !self.keeps_stalling(worker)
    }

    pub fn have_recurred(&self) -> bool {
        self.alarms > 1
    }

    /// Whether a `silence` is not yet much longer than others that have ended.
    pub fn may_be_a_stall(&self, silence: Duration) -> bool {
        silence < 2 * self.longest_silence
    }

    /// Whether its holder's silence, `since` this time, may explain a failed read of what `writer` wrote.
    pub fn excuses(&mut self, writer: AttemptId, since: Duration) -> bool {
        let silences = self.excuses.entry(writer).or_default();
        silences.insert(since);
        silences.len() <= MOST_EXCUSES
    }

    pub fn keeps_stalling(&self, holder: WorkerId) -> bool {
        self.stalling.contains_key(&holder)
    }

    /// Whether the query may do without one more of so many `workers` for its stalls.
    pub fn can_spare_one_of(&self, workers: usize) -> bool {
        self.stalling.len() < (workers / SPARED_DIVISOR).max(1)
    }

    pub fn note_stalling(&mut self, holder: WorkerId, until: Duration) {
        self.stalling.insert(holder, until);
    }

    /// The holders that kept stalling, and are now to be judged anew.
    pub fn take_pardoned(&mut self, now: Duration) -> Vec<WorkerId> {
        self.stalling.extract_if(.., |_, until| *until <= now).map(|(holder, _)| holder).collect()
    }

    /// The holder has spoken again. Its silence is not held against it as slowness.
    pub fn welcome_back(&mut self, holder: WorkerId) {
        self.done_without.remove(&holder);
        self.accounts.remove(&holder);
    }

    /// The worker has left.
    pub fn forget(&mut self, worker: WorkerId) {
        self.done_without.remove(&worker);
        self.stalling.remove(&worker);
        self.silent.remove(&worker);
    }
}

impl Account {
    pub fn can_pay(&self, seconds: f64, now: Duration) -> bool {
        self.balance.at(now) >= seconds
    }

    /// Says whether this is the first second source that it pays for.
    pub fn pay(&mut self, seconds: f64, now: Duration) -> bool {
        self.balance.add(-seconds, now);
        !std::mem::replace(&mut self.has_spent, true)
    }
}
