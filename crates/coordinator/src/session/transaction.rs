//! Variables, and the transactions that scope them.

use pivotwell_protocol::{Error, Result, Rows, SqlState};

use super::pg_catalog::Assignment;
use super::variables::Variables;
use super::{Answer, Session};

/// What the variables become when it ends.
pub struct Transaction {
    on_commit: Variables,
    on_rollback: Variables,
    written: Rows,
}

impl Session {
    pub(super) fn show(&self, name: Option<&str>) -> Result<Answer> {
        let columns = match name {
            Some(name) => {
                self.variables.show(name).map(|(name, value)| vec![(name, vec![value])])?
            }
            None => {
                let all = self.variables.all().map(|(name, value)| (name.to_owned(), value));
                let (names, values) = all.unzip();
                vec![("name", names), ("setting", values)]
            }
        };
        Ok(Answer::of_text("SHOW", columns))
    }

    pub fn set(&mut self, name: &str, value: Option<String>, local: bool) -> Result<&'static str> {
        let tag = if value.is_some() { "SET" } else { "RESET" };
        let value = value.map_or_else(|| self.at_startup.show(name).map(|(_, value)| value), Ok)?;
        match (&mut self.transaction, local) {
            (None, true) => return Err(no_transaction("SET LOCAL")),
            (Some(transaction), false) => transaction.on_commit.set(name, &value)?,
            _ => {}
        }
        self.variables.set(name, &value).map(|()| tag)
    }

    /// Outside a transaction, a local value ends with the statement that set it.
    pub(super) fn apply_assignments(&mut self) -> Result<()> {
        let assignments = std::mem::take(&mut *self.assignments.lock());
        for Assignment { name, value, local } in assignments {
            if !local || self.in_transaction() {
                self.set(&name, value, local)?;
            }
        }
        Ok(())
    }

    pub(super) fn reset_all(&mut self) -> &'static str {
        self.variables = self.at_startup.clone();
        if let Some(transaction) = &mut self.transaction {
            transaction.on_commit = self.at_startup.clone();
        }
        "RESET"
    }

    pub(super) fn begin(&mut self) -> &'static str {
        let (on_commit, on_rollback) = (self.variables.clone(), self.variables.clone());
        self.transaction.get_or_insert(Transaction { on_commit, on_rollback, written: Rows(0) });
        "BEGIN"
    }

    pub(super) async fn end(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        let mut kept = Rows(0);
        if let Some(Transaction { on_commit, on_rollback, written }) = self.transaction.take() {
            kept = written;
            self.variables = if commit { on_commit } else { on_rollback };
        }
        self.close_cursors(|cursor| !cursor.outlives_transaction).await;
        if chain {
            self.begin();
        }
        if !commit && kept.0 > 0 {
            let message = format!("ROLLBACK cannot take back the {kept} rows that were written");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_detail("Each statement that writes commits by itself."));
        }
        Ok(if commit { "COMMIT" } else { "ROLLBACK" })
    }

    pub(super) fn note_write(&mut self, rows: Rows) {
        if let Some(transaction) = &mut self.transaction {
            transaction.written += rows;
        }
    }
}

pub fn no_transaction(what: &str) -> Error {
    let message = format!("{what} can only be used in transaction blocks");
    Error::new(SqlState::NO_ACTIVE_TRANSACTION, message).with_hint("Run BEGIN first.")
}
