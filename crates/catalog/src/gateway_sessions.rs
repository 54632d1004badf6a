//! Makes the commits of a session that moves between coordinators happen exactly once.
//!
//! Each commit records its number in the same transaction as its changes. The next coordinator reads
//! that number, and in the same transaction fences off all earlier ones. So "not committed" stays true.

use std::time::Duration;

use pivotwell_protocol::{Error, Result, SqlState};

use crate::database::repeated;
use crate::{Catalog, Durability, Transaction, values};

/// A commit that was announced longer ago than this may have lost its record.
const TIME_TO_ASK: Duration = Duration::from_secs(24 * 3600);
/// The id of the row that says when the catalog was last recovered. Its replicas lack this table.
const LAST_RECOVERY: i64 = 0;
/// A generation beyond all others.
const TERMINATED: u64 = i64::MAX as u64;
/// The age of a commit is by the coordinators' clocks, which may differ.
const CLOCK_SLACK: Duration = Duration::from_secs(600);

/// One coordinator's hold on a session.
#[derive(Clone, Copy, Debug)]
pub struct SessionTerm {
    /// Positive.
    pub session: i64,
    pub generation: u64,
}

#[derive(Clone, Debug)]
pub struct SessionCommit {
    pub term: SessionTerm,
    /// From 1, among its session's.
    pub number: u64,
    /// What the next coordinator needs to answer the client.
    pub outcome: String,
}

#[derive(Debug, PartialEq)]
pub enum CommitStatus {
    /// With its outcome.
    Committed(String),
    NotCommitted,
    Unknown,
}

impl Catalog {
    /// Gives the session to this coordinator, and says what became of the commit of this `number`,
    /// which was announced `age` ago.
    pub fn fence_session(
        &self,
        term: SessionTerm,
        number: u64,
        age: Duration,
    ) -> Result<CommitStatus> {
        let fence = |db: &Transaction| {
            term.check(db)?;
            db.execute(
                "INSERT INTO gateway_sessions VALUES ($1, $2, $3, 0, '', now_micros())
                 ON CONFLICT (session_id) DO UPDATE
                 SET generation = $2, coordinator = $3, recorded_at = now_micros()",
                &values![term.session, term.generation, self.member().0],
            )?;
            let sql =
                "SELECT outcome FROM gateway_sessions WHERE session_id = $1 AND commit_number = $2";
            if let Some(outcome) = db.value(sql, &values![term.session, number])? {
                return Ok(CommitStatus::Committed(outcome));
            }
            let sql = "SELECT session_id FROM gateway_sessions
                       WHERE session_id = $1 AND recorded_at > now_micros() - $2";
            let recovery = db.rows(sql, &values![LAST_RECOVERY, age + CLOCK_SLACK])?;
            let is_certain = recovery.is_empty() && age < TIME_TO_ASK;
            Ok(if is_certain { CommitStatus::NotCommitted } else { CommitStatus::Unknown })
        };
        repeated(|| self.database().write(Durability::Now, fence))
    }

    /// No coordinator will go on with the session.
    pub fn terminate_session(&self, session: i64) -> Result<()> {
        self.fence_session(SessionTerm { session, generation: TERMINATED }, 0, Duration::ZERO)
            .map(drop)
    }

    pub fn is_session_terminated(&self, session: i64) -> Result<bool> {
        let sql = "SELECT generation FROM gateway_sessions WHERE session_id = $1";
        Ok(self.database().read(|db| db.value(sql, &values![session]))? == Some(TERMINATED))
    }

    /// For an effect outside the catalog, such as an export. Fails if the session has moved on.
    pub fn record_session_commit(&self, commit: &SessionCommit) -> Result<()> {
        let record = |db: &Transaction| {
            commit.term.check(db).and_then(|()| commit.save(db, self.member().0))
        };
        repeated(|| self.database().write(Durability::Now, record))
    }

    /// Gives this process a commit id after all commits so far. Confirming that confirms them too.
    pub fn commit_nothing(&self) -> Result<()> {
        self.commit_change(|_| Ok(()))
    }

    /// The id of the coordinator at which the session last committed or was fenced.
    pub fn coordinator_of_session(&self, session: i64) -> Result<Option<u64>> {
        let sql = "SELECT coordinator FROM gateway_sessions WHERE session_id = $1";
        self.database().read(|db| db.value(sql, &values![session]))
    }

    /// For a session whose client has gone. One that has moved keeps its row, as a fence.
    pub fn forget_session(&self, session: i64) -> Result<()> {
        let sql = "DELETE FROM gateway_sessions WHERE session_id = $1 AND generation = 0";
        self.database()
            .write_rows(Durability::Soon, |db| db.execute(sql, &values![session]).map(drop))
    }

    /// Forgets those about whose commits nobody may ask any more, but for the `kept` ones.
    pub fn forget_old_sessions(&self, kept: &[i64]) -> Result<()> {
        self.database().write(Durability::Soon, |db| {
            let sql =
                "UPDATE gateway_sessions SET recorded_at = now_micros() WHERE session_id = $1";
            db.execute_each(sql, kept.iter().map(|it| values![it]))?;
            let sql = "DELETE FROM gateway_sessions WHERE recorded_at < now_micros() - $1";
            db.execute(sql, &values![2 * TIME_TO_ASK]).map(drop)
        })
    }
}

impl SessionTerm {
    /// Fails if the session has moved on. `db` must be a serial write.
    pub(crate) fn check(self, db: &Transaction) -> Result<()> {
        let sql = "SELECT generation FROM gateway_sessions WHERE session_id = $1";
        if db.value(sql, &values![self.session])? > Some(self.generation) {
            let message = "the session has moved to another coordinator";
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        Ok(())
    }
}

impl SessionCommit {
    pub(crate) fn save(&self, db: &Transaction, coordinator: u64) -> Result<()> {
        let Self { term, number, outcome } = self;
        db.execute(
            "INSERT INTO gateway_sessions VALUES ($1, $2, $3, $4, $5, now_micros())
             ON CONFLICT (session_id) DO UPDATE SET generation = $2, coordinator = $3,
                 commit_number = $4, outcome = $5, recorded_at = now_micros()",
            &values![term.session, term.generation, coordinator, number, outcome],
        )
        .map(drop)
    }
}

pub(crate) fn note_recovery(db: &Transaction) -> Result<()> {
    let term = SessionTerm { session: LAST_RECOVERY, generation: 0 };
    SessionCommit { term, number: 0, outcome: String::new() }.save(db, 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::on_each_backend;
    use crate::{Commit, Scope, UserChange, UserOptions};

    #[test]
    fn a_commit_is_found_or_can_no_longer_happen() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            let term = |generation| SessionTerm { session: 7, generation };
            let create = |name: &str, generation, number| {
                let own = catalog.begin(Scope::Change);
                let options = UserOptions {
                    verifier: Some(Some("v".into())),
                    admin: Some(true),
                    can_log_in: Some(true),
                };
                own.change_users(&UserChange::Create { name: name.into(), options }).unwrap();
                own.identify_commit(SessionCommit {
                    term: term(generation),
                    number,
                    outcome: name.into(),
                });
                own.commit(&Commit::default())
            };
            let ask = |generation, number| {
                catalog.fence_session(term(generation), number, Duration::ZERO)
            };

            create("ada", 0, 1).unwrap();
            assert_eq!(ask(1, 1), Ok(CommitStatus::Committed("ada".into())));
            assert_eq!(ask(2, 2), Ok(CommitStatus::NotCommitted));
            catalog.forget_session(7).unwrap();
            catalog.forget_old_sessions(&[]).unwrap();
            assert_eq!(create("late", 1, 2).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
            assert!(ask(1, 2).is_err());
            catalog.refresh().unwrap();
            assert!(catalog.users().unwrap().named("late").is_none());

            assert_eq!(catalog.fence_session(term(3), 2, TIME_TO_ASK), Ok(CommitStatus::Unknown));
            catalog.database().write(Durability::Now, note_recovery).unwrap();
            assert_eq!(ask(4, 2), Ok(CommitStatus::Unknown));
        });
    }
}
