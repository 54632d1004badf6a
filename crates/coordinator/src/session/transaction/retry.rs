//! Whether a statement that has failed runs again, unseen by its client.

use pivotwell_protocol::{Error, SqlState};

use crate::session::Statement;
use crate::session::commit::MOST_TRIES;
use crate::session::statement::Command;
use crate::storage::Retry;

/// Of one that replaces a table with what it reads of it, and so writes all of it each time.
const MOST_TRIES_TO_REPLACE: u32 = 8;

/// One run of a statement.
pub struct Try<'a> {
    pub statement: &'a Statement,
    /// From 1 on.
    pub number: u32,
    /// It makes the only change of a transaction that ends with it.
    pub is_alone: bool,
    /// It is not alone, and its changes have been taken back.
    pub is_undone: bool,
    /// The disks were full, and files may have been deleted since.
    pub awaited_room: bool,
    /// It came as far as its transaction's commit.
    pub commits: bool,
    /// It writes a whole table.
    pub creates: bool,
}

impl Try<'_> {
    pub fn may_run_again(&self, error: &Error) -> bool {
        use Command::{Explain, Export, Query, Transaction};
        let Self { statement, number, is_alone, is_undone, awaited_room, commits, creates } = *self;
        let has_tries = number < if creates { MOST_TRIES_TO_REPLACE } else { MOST_TRIES };
        match Retry::of(error) {
            // Before a commit, only this statement's own files are looked at.
            Some(Retry::LostFile) => {
                (is_alone || !commits && !matches!(statement.command, Transaction(_)))
                    && number < MOST_TRIES
            }
            // It has had no effect, and its client has none of its rows.
            Some(Retry::StaleCatalog) => {
                let is_undone =
                    (is_undone || is_alone && !commits) && statement.is_transactional_write();
                (is_undone || matches!(statement.command, Query(_) | Explain { .. })) && has_tries
            }
            Some(Retry::Conflict | Retry::NewerKeys | Retry::RowsSorted | Retry::NotGathered) => {
                is_alone && has_tries
            }
            // Its rows went into a file or were only counted, so the client has none of them.
            None if error.is_lost_rows() => {
                matches!(statement.command, Export(_) | Explain { .. }) && number < MOST_TRIES
            }
            None if awaited_room => statement.is_transactional_write(),
            // If another has taken its name, it may be content with that.
            None => is_alone && commits && error.state == SqlState::DUPLICATE_TABLE && has_tries,
        }
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_catalog::{conflict, missing_commit};

    use super::*;
    use crate::storage::lost_file;

    #[test]
    fn only_a_statement_whose_client_has_seen_nothing_of_it_runs_again() {
        let statement = &Statement::parse_all("INSERT INTO t VALUES (1)").unwrap()[0];
        let alone = || Try {
            statement,
            number: 1,
            is_alone: true,
            is_undone: false,
            awaited_room: false,
            commits: true,
            creates: false,
        };
        assert!(alone().may_run_again(&conflict("t")));
        assert!(!alone().may_run_again(&missing_commit()));
        assert!(!Try { number: 8, creates: true, ..alone() }.may_run_again(&conflict("t")));
        let in_block = Try { is_alone: false, commits: false, ..alone() };
        assert!(in_block.may_run_again(&lost_file()) && !in_block.may_run_again(&conflict("t")));
        assert!(!Try { is_alone: false, ..alone() }.may_run_again(&lost_file()));
        let full = Error::new(SqlState::DISK_FULL, "no room");
        assert!(!alone().may_run_again(&full));
        assert!(Try { awaited_room: true, ..alone() }.may_run_again(&full));
    }
}
