//! Periods of unbroken contact with one run of the database. A proof of the catalog holds for one.
//!
//! The [commit log](super::commit_log) shows the loss of a commit that this process has seen. Another
//! coordinator's commit can be lost unseen: at a failover, which begins a new run of the server, or by
//! a restore while this process was paused or cut off. Either ends the period.

use std::time::Instant;

use pivotwell_protocol::{Error, Result, SqlState};

use super::{Access, Connection, Database};
use crate::{Catalog, LEASE};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Period(u64);

#[derive(Default)]
pub(super) struct Contact {
    period: Period,
    run: Option<u64>,
    last_at: Option<Instant>,
    /// Only a coordinator has replicas to ask.
    needs_proof: bool,
    is_proven: bool,
}

impl Contact {
    fn end_period(&mut self) {
        (self.period.0, self.is_proven) = (self.period.0 + 1, false);
    }

    fn end_period_if_lapsed(&mut self) {
        if self.last_at.take_if(|at| at.elapsed() > LEASE).is_some() {
            self.end_period();
        }
    }
}

impl Database {
    /// A connection inside a new transaction, which belongs to the current period.
    pub(super) fn begin(
        &self,
        idle: Option<Box<dyn Connection>>,
        access: Access,
    ) -> Result<Box<dyn Connection>> {
        // An idle connection may still lead to a server that has been replaced.
        let idle = idle.filter(|it| it.run() == self.0.contact.lock().run);
        let connection = self.0.backend.begin(idle, access)?;
        let mut contact = self.0.contact.lock();
        contact.end_period_if_lapsed();
        contact.last_at.get_or_insert_with(Instant::now);
        if std::mem::replace(&mut contact.run, connection.run()) != connection.run() {
            contact.end_period();
        }
        Ok(connection)
    }

    /// For the end of a transaction.
    pub(super) fn note_contact(&self) {
        let mut contact = self.0.contact.lock();
        contact.end_period_if_lapsed();
        contact.last_at = Some(Instant::now());
    }
}

impl Catalog {
    /// From now on no change commits in a period that has no proof.
    pub fn require_proof(&self) {
        self.database().0.contact.lock().needs_proof = true;
    }

    pub fn period(&self) -> Period {
        self.database().0.contact.lock().period
    }

    /// The current period, if the catalog has been proven current in it.
    pub fn proven_period(&self) -> Option<Period> {
        let contact = self.database().0.contact.lock();
        (contact.is_proven || !contact.needs_proof).then_some(contact.period)
    }

    /// `period` must be from before the replicas were asked. Says whether it still lasts.
    pub fn note_proof(&self, period: Period) -> bool {
        let mut contact = self.database().0.contact.lock();
        contact.is_proven |= contact.period == period;
        contact.period == period
    }

    /// For when a disk turns out to remember a commit that the catalog lacks.
    pub fn withdraw_proof(&self) {
        self.database().0.contact.lock().end_period();
    }

    /// Runs `read`, and fails with [`unproven`] unless one proof held all along.
    pub fn while_proven<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        let period = self.proven_period().ok_or_else(unproven)?;
        let value = read()?;
        (self.proven_period() == Some(period)).then_some(value).ok_or_else(unproven)
    }
}

/// The caller must wait for a proof of the catalog, and may then try again.
pub fn unproven() -> Error {
    let message = "the catalog's database may have been replaced while the statement ran";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Nothing has changed. Run the statement again.")
}
