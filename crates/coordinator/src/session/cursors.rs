//! Cursors: answers with names. A cursor's query starts when it is declared, and waits for its
//! reader like any other.

use pivotwell_protocol::{Error, Result, SqlState};

use super::transaction::no_transaction;
use super::variables::Assignment;
use super::{Answer, Charge, Session};

pub struct Cursor {
    pub answer: Answer,
    /// Its place in time among those of its session. Its name may have been another's.
    pub number: u64,
    pub outlives_transaction: bool,
    /// What its query has asked of `set_config`, until it is first fetched from.
    pub assignments: Vec<Assignment>,
    pub _charge: Charge,
}

impl Session {
    /// The next `count` rows of a cursor.
    pub fn fetch(&self, name: &str, count: u64) -> Result<Answer> {
        let lent = self.lent.as_ref().filter(|(own, _)| own == name).map(|(_, answer)| answer);
        let answer = self.cursors.get(name).map(|cursor| &cursor.answer).or(lent);
        Ok(answer.ok_or_else(|| no_cursor(name))?.fetch(count, self.interrupt.clone()))
    }

    /// Lets `FETCH` and `MOVE` read an answer that the protocol holds, until the next call.
    pub fn lend(&mut self, portal: Option<(&str, &Answer)>) {
        self.lent =
            portal.map(|(name, it)| (name.into(), it.fetch(u64::MAX, self.interrupt.clone())));
    }

    /// Stops the queries of all cursors.
    pub async fn close(&mut self) {
        self.close_cursors(|_| true).await;
    }

    pub(super) fn check_declare(&self, name: &str, hold: bool) -> Result<()> {
        if self.cursors.contains_key(name) || self.cursors_aside.iter().any(|it| it == name) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, message));
        }
        let can_be_read = hold || self.outlasts_statement();
        if can_be_read { Ok(()) } else { Err(no_transaction("DECLARE CURSOR")) }
    }

    pub(super) async fn skip(&self, name: &str, count: u64) -> Result<String> {
        let (mut rows, mut skipped) = (self.fetch(name, count)?.take_turn().await?, 0);
        while let Some(batch) = rows.next(u64::MAX).await? {
            skipped += batch.num_rows();
        }
        Ok(format!("MOVE {skipped}"))
    }

    /// A portal that has been lent is for the protocol to close.
    pub(super) async fn close_cursor(&mut self, name: Option<&String>) -> Result<()> {
        match name {
            Some(name) => match self.cursors.remove(name) {
                Some(cursor) => cursor.answer.close().await,
                None => drop(self.fetch(name, 0)?),
            },
            None => self.close().await,
        }
        Ok(())
    }

    pub(super) async fn close_cursors(&mut self, which: impl Fn(&Cursor) -> bool) {
        let closing: Vec<_> = self.cursors.extract_if(|_, cursor| which(cursor)).collect();
        for (_, cursor) in closing {
            cursor.answer.close().await;
        }
    }
}

fn no_cursor(name: &str) -> Error {
    Error::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
