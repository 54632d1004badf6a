//! The change that a coordinator makes to the users as it starts: the password in its file.
//!
//! It is made at once, since an administrator must log in to recover a stale catalog. The recovery
//! replaces the users, so the change is made again after each, until the catalog's replicas have it.

use std::sync::Arc;

use pivotwell_protocol::Result;

use crate::database::repeated;
use crate::{Catalog, Durability, Transaction, UserChange, Users, late_commits, users};

/// What is left to change, given the users.
type Reset = dyn Fn(&Users) -> Option<UserChange> + Send + Sync;

#[derive(Clone)]
pub(crate) struct ResetAtStart {
    reset: Arc<Reset>,
    /// How often the catalog had been recovered when it was last made.
    recoveries: u64,
}

impl Catalog {
    pub fn reset_at_start(&self, reset: Arc<Reset>) -> Result<()> {
        let pending = ResetAtStart { reset, recoveries: self.recoveries() };
        repeated(|| self.database().write(Durability::Now, |db| pending.save(db)))?;
        *self.0.reset_at_start.lock() = Some(pending);
        self.refresh()
    }

    /// For the transaction of a recovery, so that the replaced password holds at no moment.
    pub(crate) fn repeat_reset(&self, db: &Transaction) -> Result<()> {
        let pending = self.0.reset_at_start.lock().clone();
        pending.map_or(Ok(()), |it| it.save(db))
    }

    pub fn has_unsettled_reset(&self) -> bool {
        self.0.reset_at_start.lock().is_some()
    }

    /// For a catalog that is proven. Another coordinator may have recovered it.
    pub fn settle_reset(&self) -> Result<()> {
        self.while_proven(|| self.refresh())?;
        let Some(pending) = self.0.reset_at_start.lock().clone() else { return Ok(()) };
        if pending.recoveries != self.recoveries() {
            self.reset_at_start(pending.reset)?;
        } else if self.late_commit_wanted().is_none() {
            self.0.reset_at_start.lock().take();
        }
        Ok(())
    }
}

impl ResetAtStart {
    fn save(&self, db: &Transaction) -> Result<()> {
        let before = Users::load(db)?;
        let Some(change) = (self.reset)(&before) else { return Ok(()) };
        let mut after = before.clone();
        after.apply(&change)?;
        users::save(db, &before, &after)?;
        crate::replica_records::begin_lineage(db)?;
        late_commits::request(db).map(drop)
    }
}
