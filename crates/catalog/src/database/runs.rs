//! Notices that the database has lost commits, however much has been written to it since.
//!
//! Commits are lost only between two runs of a server: at a failover, a restore or a crash. The
//! counters then go back, but others may raise them again before this process looks. So whoever is
//! first to reach a run records the counters that it began with, before anything else is done there.
//! Each process holds those against what it has seen.
//!
//! That leaves another coordinator's last commits, which this one may not have seen yet. Only the
//! workers can tell whether a failover has lost those, and a coordinator asks them as it starts.

use std::collections::HashSet;

use pivotwell_protocol::Result;

use super::{Access, Connection, Database, RISING, Transaction, unavailable};
use crate::values;

#[derive(Default)]
pub(super) struct CheckedRuns {
    /// Their beginnings have been held against what this process has seen.
    all: HashSet<u64>,
    /// That of the last, if it waited for no standby.
    unsafe_timeline: Option<u64>,
}

impl Database {
    /// A connection inside a new transaction, to a run that has been checked.
    pub(super) fn begin(
        &self,
        idle: Option<Box<dyn Connection>>,
        access: Access,
    ) -> Result<Box<dyn Connection>> {
        let mut connection = self.0.backend.begin(idle, access)?;
        while connection.run().zip(*self.0.run.read()).is_some_and(|(its, known)| its != known) {
            drop(connection);
            connection = self.0.backend.begin(Some(self.check_run()?), access)?;
        }
        Ok(connection)
    }

    /// From now on, once the layout is there, every run is checked.
    pub(super) fn begin_checking_runs(&self) {
        *self.0.run.write() = Some(0);
    }

    /// Returns an idle connection to the run, which is from then on the current one.
    fn check_run(&self) -> Result<Box<dyn Connection>> {
        let mut checked = self.0.checked_runs.lock();
        let connection = self.0.backend.begin(None, Access::Rows)?;
        let run = connection.run().unwrap_or_default();
        let db = Transaction::new(connection);
        db.execute_each(
            "INSERT INTO server_runs
             VALUES ($1, $2, coalesce((SELECT value FROM counters WHERE name = $2), 0))
             ON CONFLICT DO NOTHING",
            RISING.map(|counter| values![run, counter]),
        )?;
        let beginnings: Vec<(u64, String, u64)> =
            db.map("SELECT run, counter, began_at FROM server_runs", &[], |row| {
                Ok((row.get(0)?, row.get(1)?, row.get(2)?))
            })?;
        let timeline = db.value::<u64>("SELECT timeline() WHERE timeline() IS NOT NULL", &[])?;
        let is_unsafe =
            db.value::<u64>("SELECT 1::bigint WHERE may_lose_commits()", &[])?.is_some();
        let is_shared =
            db.value("SELECT count(DISTINCT name) FROM coordinators", &[])? > Some(1u64);
        let mut connection = db.connection.into_inner();
        // The caller's own transaction is not in doubt.
        connection.commit().map_err(|error| unavailable(&self.place(), &error.message))?;
        let mut new = beginnings.iter().filter(|(run, ..)| !checked.all.contains(run));
        let has_failed_over = checked.unsafe_timeline.is_some_and(|it| Some(it) != timeline);
        self.note_loss(
            new.any(|(_, counter, began_at)| *began_at < self.observed(counter))
                || has_failed_over && is_shared,
        )?;
        checked.all.extend(beginnings.iter().map(|(run, ..)| *run));
        checked.unsafe_timeline = timeline.filter(|_| is_unsafe);
        *self.0.run.write() = Some(run);
        Ok(connection)
    }
}
