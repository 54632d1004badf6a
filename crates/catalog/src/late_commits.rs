//! Writes that get their commit id later: a backup's record, and what a coordinator changes as it starts.
//!
//! Their authors cannot tell whether the catalog is current, and a commit id in a stale one would part it
//! from its replicas. So they only ask for one. A coordinator makes it once it has a proof and a quorum.

use pivotwell_protocol::{Error, Result};

use crate::manifests::{REVISION, read_epochs};
use crate::{Catalog, Durability, Transaction, values};

/// The revision of the last write that has asked for a commit.
const WANTED: &str = "late commit wanted";
/// The same, of the last whose commit is on a quorum.
const CONFIRMED: &str = "late commit confirmed";

/// For the transaction that makes such a write. Returns its revision.
pub(crate) fn request(db: &Transaction) -> Result<u64> {
    let revision = db.advance(REVISION, 1)?;
    raise(db, WANTED, revision).map(|()| revision)
}

pub(crate) fn is_confirmed(db: &Transaction, revision: u64) -> Result<bool> {
    Ok(db.counter(CONFIRMED)? >= revision)
}

fn raise(db: &Transaction, counter: &str, to: u64) -> Result<()> {
    let sql = "INSERT INTO counters VALUES ($1, $2)
               ON CONFLICT (name) DO UPDATE SET value = $2 WHERE counters.value < $2";
    db.execute(sql, &values![counter, to]).map(drop)
}

impl Catalog {
    /// The revision of the last write that waits for its commit, as of the last [`Self::refresh`].
    pub fn late_commit_wanted(&self) -> Option<u64> {
        let database = self.database();
        Some(database.observed(WANTED)).filter(|it| *it > database.observed(CONFIRMED))
    }

    /// Commits nothing but an id, unless another commit has followed `revision`.
    pub fn commit_after(&self, revision: u64) -> Result<()> {
        let needless = Error::internal("another commit was first");
        let outcome = self.commit_change(|db| match read_epochs(db)?.last_commit() {
            Some(last) if last.revision > revision => Err(needless.clone()),
            _ => Ok(()),
        });
        outcome.or_else(|error| if error == needless { Ok(()) } else { Err(error) })
    }

    /// A quorum has a commit that followed `revision`.
    pub fn note_late_commit_confirmed(&self, revision: u64) -> Result<()> {
        self.database().write_rows(Durability::Soon, |db| raise(db, CONFIRMED, revision))?;
        self.refresh()
    }
}
