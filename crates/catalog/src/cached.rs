//! A copy in memory of something in the catalog, which any coordinator may change.
//!
//! Whoever changes the original advances its counter in the same transaction. The copy is then
//! loaded again: here at once, and elsewhere after the next [`Catalog::refresh`].
//!
//! [`Catalog::refresh`]: crate::Catalog::refresh

use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::Result;

use crate::{Database, Transaction};

pub struct Cached<T> {
    counter: &'static str,
    load: fn(&Transaction) -> Result<T>,
    copy: Mutex<Option<(u64, Arc<T>)>>,
}

impl<T> Cached<T> {
    pub const fn new(counter: &'static str, load: fn(&Transaction) -> Result<T>) -> Self {
        Self { counter, load, copy: Mutex::new(None) }
    }

    /// Asks the database nothing, unless the counter is known to have moved.
    pub fn get(&self, database: &Database) -> Result<Arc<T>> {
        let wanted = database.observed(self.counter);
        let mut copy = self.copy.lock();
        if let Some((_, fresh)) = copy.as_ref().filter(|(version, _)| *version >= wanted) {
            return Ok(Arc::clone(fresh));
        }
        let loaded = database.read(|db| Ok((db.counter(self.counter)?, (self.load)(db)?)))?;
        Ok(Arc::clone(&copy.insert((loaded.0, Arc::new(loaded.1))).1))
    }

    /// As `db` has it, which must only read, since what it has is kept for others.
    pub fn read_within(&self, db: &Transaction) -> Result<Arc<T>> {
        let (version, found) = self.versioned_within(db)?;
        if let Some(mut copy) = self.copy.try_lock()
            && copy.as_ref().is_none_or(|(own, _)| *own < version)
        {
            *copy = Some((version, found.clone()));
        }
        Ok(found)
    }

    /// As `db` has it, which may be a write. So it waits for nobody who is loading it.
    pub fn within(&self, db: &Transaction) -> Result<Arc<T>> {
        self.versioned_within(db).map(|(_, found)| found)
    }

    fn versioned_within(&self, db: &Transaction) -> Result<(u64, Arc<T>)> {
        let version = db.counter(self.counter)?;
        match self.copy.try_lock().and_then(|copy| copy.clone()) {
            Some((own, copy)) if own == version => Ok((version, copy)),
            _ => Ok((version, Arc::new((self.load)(db)?))),
        }
    }
}
