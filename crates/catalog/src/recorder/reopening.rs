//! Reads that were failed while their coordinator was silent, and that it goes on with when it is back.
//!
//! Nothing tells a paused coordinator from a dead one, so the others end its queries' rows. A read that
//! nobody can take over has no second owner and no effect, so its owner may open the row again.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Term};

use super::TIME_BETWEEN_TRIES;
use crate::{Database, Durability, values};

/// It also finds a row that is open, in case the answer to an earlier try was lost.
const REOPEN: &str =
    "UPDATE queries SET state = 'running', finished_at = NULL, error = NULL, sqlstate = NULL
    WHERE query_id = $1 AND epoch = $2 AND (finished_at IS NULL OR sqlstate = '57P01')";

/// This process's reads, until it has recorded their ends.
#[derive(Clone, Default)]
pub(crate) struct Reads(Arc<Mutex<HashSet<Term>>>);

impl Reads {
    pub fn add(&self, term: Term) {
        self.0.lock().insert(term);
    }

    pub fn has(&self, term: Term) -> bool {
        self.0.lock().contains(&term)
    }

    pub(super) fn remove(&self, term: Term) {
        self.0.lock().remove(&term);
    }

    /// For a term that has been fenced. Says whether it stands again.
    pub(super) fn reopen(&self, database: &Database, term: Term) -> bool {
        while self.has(term) {
            let key = values![term.query, term.epoch];
            match database.write_rows(Durability::Soon, |db| db.execute(REOPEN, &key)) {
                Ok(1) => return true,
                Err(error) if error.is_catalog_away() => std::thread::sleep(TIME_BETWEEN_TRIES),
                _ => self.remove(term),
            }
        }
        false
    }
}

/// A failover may have ended the row, or taken back its beginning or its takeover. Then nobody has the query.
pub(super) fn why_fenced(database: &Database, term: Term) -> Error {
    let sql = "SELECT count(*) FROM queries WHERE query_id = $1
        AND (epoch > $2 OR epoch = $2 AND coalesce(sqlstate, '') <> '40001')";
    loop {
        match database.read(|db| db.value::<u64>(sql, &values![term.query, term.epoch])) {
            Ok(Some(0)) => return Error::journal_lost(),
            Err(error) if error.is_catalog_away() => std::thread::sleep(TIME_BETWEEN_TRIES),
            _ => return Error::taken_over(),
        }
    }
}
