//! The log of commits, by which a process notices that the database has gone back.
//!
//! Each transaction that advances a counter adds a row with a random id. Each that reads a snapshot or
//! writes serially first checks for the ids in [`SeenCommits`]. A process that misses one has caches
//! of a history that is gone, so it fails for good, and its coordinator starts again.

use std::sync::atomic::Ordering::Relaxed;

use pivotwell_protocol::Result;
use pivotwell_replication::{LoggedCommit, SeenCommits};

use super::{Access, Database, SYNCS, Transaction};
use crate::values;

/// The counter that numbers the rows.
const COMMITS: &str = "commits";
/// A process that has slept through more commits than this cannot check its caches, and starts again.
const ROWS_KEPT: u64 = 1 << 16;
const BETWEEN_PRUNINGS: u64 = 1 << 10;

/// The rows from the number `$1` on, or else the last.
const LOG: &str = "FROM commits, (SELECT value FROM counters WHERE name = 'commits') last
    WHERE number BETWEEN coalesce($1, last.value) AND last.value";

impl Database {
    /// For the start of a transaction. The other kinds of access fill no cache.
    pub(super) fn check_commit_log(&self, db: &Transaction, access: Access) -> Result<()> {
        // The snapshot is taken by the first statement, and so after this.
        let seen = self.0.seen.lock().clone();
        let (Some(seen), Access::Read | Access::Serial) = (seen, access) else { return Ok(()) };
        let sql = format!("SELECT number, id {LOG}");
        let log = db.map(&sql, &values![seen.first_number()], |row| {
            Ok(LoggedCommit { number: row.get(0)?, id: row.get(1)? })
        })?;
        self.compare(&seen, log)
    }

    /// Checks the log in the same statement, since every statement of a client pays for this one.
    pub(super) fn read_counters(&self) -> Result<Vec<(String, u64)>> {
        let seen = self.0.seen.lock().clone().unwrap_or_default();
        let sql = format!(
            "SELECT name, value, CAST(0 AS BIGINT) FROM counters
             UNION ALL SELECT NULL, number, id {LOG}"
        );
        let rows = self.glance(&sql, &values![seen.first_number()], |row| {
            Ok((row.get::<Option<String>>(0)?, row.get(1)?, row.get(2)?))
        })?;
        let (mut counters, mut log) = (Vec::new(), Vec::new());
        for row in rows {
            match row {
                (Some(name), value, _) => counters.push((name, value)),
                (None, number, id) => log.push(LoggedCommit { number, id }),
            }
        }
        self.compare(&seen, log).map(|()| counters)
    }

    fn compare(&self, seen: &SeenCommits, mut log: Vec<LoggedCommit>) -> Result<()> {
        log.sort();
        match seen.are_in(&log) {
            true => self.note_commits(&log),
            false => self.0.went_back.store(true, Relaxed),
        }
        self.check_memory()
    }

    pub(super) fn note_commits(&self, log: &[LoggedCommit]) {
        self.0.seen.lock().iter_mut().for_each(|seen| seen.note(log));
    }

    /// For the end of a transaction. Its counter is the last row to be locked, so it makes no deadlock.
    pub(super) fn log_commit(&self, db: &Transaction) -> Result<Option<LoggedCommit>> {
        let is_change = db.advanced.borrow().iter().any(|(counter, _)| counter != SYNCS);
        if !is_change || self.0.seen.lock().is_none() {
            return Ok(None);
        }
        let (number, id) = (db.advance(COMMITS, 1)?, rand::random());
        let sql = "INSERT INTO commits VALUES ($1, $2) ON CONFLICT (number) DO UPDATE SET id = $2";
        db.execute(sql, &values![number, id])?;
        if number % BETWEEN_PRUNINGS == 0 {
            let oldest = values![number.saturating_sub(ROWS_KEPT)];
            db.execute("DELETE FROM commits WHERE number < $1", &oldest)?;
        }
        Ok(Some(LoggedCommit { number, id }))
    }
}
