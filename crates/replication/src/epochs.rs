//! What may be deleted, judging by what every coordinator has said that it is doing.
//!
//! Nothing is deleted for being unknown. The catalog must know that the file's write has ended, and
//! must know the last commit that the file's disk was told of.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{CommitId, EpochId, FileId, ReplicaStatus};
use serde::{Deserialize, Serialize};

/// A catalog that is accepted goes on from this far ahead, beyond any revision that a disk remembers.
pub const LEAP: u64 = 1 << 36;

/// Whether the catalog was accepted between these two revisions.
pub fn has_leapt(from: u64, to: u64) -> bool {
    to.saturating_sub(from) > LEAP / 2
}

/// What one coordinator says of itself. It stays true until the coordinator says something else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// All of its writes with lower numbers have ended, but for the `open` ones.
    pub next_write: u64,
    pub open: BTreeSet<u64>,
    /// It reads no table as of an earlier revision, but for the `pinned` ones.
    pub horizon: u64,
    pub pinned: BTreeMap<i64, u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Epoch {
    /// The revision of its last commit, or 0.
    pub committed: u64,
    /// Its later commits up to this revision were seen, and the catalog has gone on without them.
    pub given_up: u64,
    /// It can commit nothing more.
    pub closed: bool,
    /// The catalog was restored, and may not know all that it committed.
    pub doubted: bool,
    pub activity: Activity,
}

#[derive(Clone, Debug, Default)]
pub struct Epochs(pub BTreeMap<EpochId, Epoch>);

/// What becomes of a file that is in no manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its write may yet commit.
    Wait,
    Delete,
    /// It may have been confirmed, by a catalog that is lost.
    SetAside,
}

impl Epoch {
    fn accounted_for(&self) -> u64 {
        self.committed.max(self.given_up)
    }
}

impl Epochs {
    /// The last commit.
    pub fn last_commit(&self) -> Option<CommitId> {
        let commit_ids =
            self.0.iter().map(|(&epoch, it)| CommitId { revision: it.committed, epoch });
        commit_ids.filter(|commit| commit.revision > 0).max()
    }

    /// Whether the commit is in the catalog's history.
    pub fn have(&self, commit: CommitId) -> bool {
        commit.revision <= self.0.get(&commit.epoch).map_or(0, |it| it.committed)
    }

    /// Whether the catalog has the commit, or has seen it and given it up. If not, it is older than
    /// the disk that remembers the commit, or their histories have parted.
    pub fn account_for(&self, commit: CommitId) -> bool {
        commit.revision <= self.0.get(&commit.epoch).map_or(0, Epoch::accounted_for)
    }

    /// The last commit of each epoch that the catalog [accounts for](Self::account_for).
    pub fn accounted_for(&self) -> impl Iterator<Item = CommitId> {
        let all =
            self.0.iter().map(|(&epoch, it)| CommitId { revision: it.accounted_for(), epoch });
        all.filter(|commit| commit.revision > 0)
    }

    /// A commit that the disk remembers, and the catalog does not account for.
    pub fn first_unknown(&self, disk: &ReplicaStatus) -> Option<CommitId> {
        disk.commits().find(|&commit| !self.account_for(commit))
    }

    /// What a record since that revision may replace on the disk. It is all that the catalog accounts
    /// for, less the epochs that cannot matter to this disk.
    pub fn replaceable_on(&self, disk: &ReplicaStatus, since: u64) -> Vec<CommitId> {
        let matters = |last: &CommitId| {
            last.revision > since
                || !self.have(*last)
                || disk.commits().any(|it| it.epoch == last.epoch)
        };
        self.accounted_for().filter(matters).collect()
    }

    /// A replica of a history that has been given up is as good as none, whatever its revision.
    pub fn vet(&self, disk: &mut ReplicaStatus) {
        disk.head.take_if(|head| !self.have(head.commit) && self.account_for(head.commit));
    }

    /// No query reads the table as of an earlier revision, and none will.
    pub fn oldest_read(&self, table: i64) -> u64 {
        let open = self.0.values().filter(|epoch| !epoch.closed).map(|epoch| &epoch.activity);
        let oldest =
            open.map(|it| it.pinned.get(&table).map_or(it.horizon, |&at| at.min(it.horizon)));
        oldest.min().unwrap_or(0)
    }

    /// The manifests in which the file was not found must have been read after these epochs.
    pub fn fate(&self, file: FileId) -> Fate {
        let Some(epoch) = self.0.get(&file.write.epoch) else { return Fate::SetAside };
        let Activity { next_write, open, .. } = &epoch.activity;
        let ended = file.write.number < *next_write && !open.contains(&file.write.number);
        match epoch {
            _ if ended => Fate::Delete,
            Epoch { doubted: true, .. } => Fate::SetAside,
            Epoch { closed: true, .. } => Fate::Delete,
            _ => Fate::Wait,
        }
    }
}
