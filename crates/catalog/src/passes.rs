//! The state of those sessions of Flight SQL whose clients may have missed a change of it.
//!
//! These rows have no replicas, so a restore or a failover can take them back. A reader is therefore
//! also told what it needs to judge whether a row may be missing or old.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pivotwell_protocol::{Error, Result, SqlState};

use crate::home::COPY;
use crate::replica_records::RECOVERIES;
use crate::{Catalog, Durability, values};

/// Sessions are forgotten beyond this, oldest first.
const MOST_OF_A_USER: i64 = 10_000;
/// When the last row was recorded that the user `$1` has room for.
const OLDEST_KEPT: &str = "SELECT recorded_at FROM passes WHERE user_name = $1 ORDER BY recorded_at DESC LIMIT 1 OFFSET $2";

pub struct RecordedPasses {
    pub text: Option<String>,
    /// It changes whenever the database may have lost rows: at a restart of its server, a failover, a
    /// restore and a recovery.
    pub continuity: String,
    /// The user's rows from before this time, in microseconds, may have been deleted for lack of room.
    pub forgotten_before: Option<i64>,
}

/// The id of the row that all of a user's clients without a pass share. It is never deleted.
pub fn shared_session(user: &str) -> i64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(user).cast_signed()
}

impl Catalog {
    /// Replaces the session's text with what `change` makes of it, which may be called again. Returns
    /// what its last call gave besides the text.
    pub fn record_passes<T>(
        &self,
        user: &str,
        session: i64,
        change: impl Fn(&str) -> (String, T),
    ) -> Result<T> {
        self.database().write_rows(Durability::Now, |db| {
            // This locks the row.
            let before = db.value::<String>(
                "INSERT INTO passes VALUES ($1, $2, '', 0, now_micros())
                 ON CONFLICT (session_id) DO UPDATE SET recorded_at = now_micros()
                 WHERE passes.user_name = $2 RETURNING carried",
                &values![session, user],
            )?;
            let (text, value) = change(&before.ok_or_else(anothers_session)?);
            let sql = "UPDATE passes SET carried = $2 WHERE session_id = $1";
            db.execute(sql, &values![session, text])?;
            let sql = format!(
                "DELETE FROM passes WHERE user_name = $1 AND session_id <> $3
                 AND recorded_at < ({OLDEST_KEPT})"
            );
            db.execute(&sql, &values![user, MOST_OF_A_USER, shared_session(user)]).map(|_| value)
        })
    }

    pub fn recorded_passes(&self, user: &str, session: i64) -> Result<RecordedPasses> {
        let identity = format!("SELECT {}", self.database().identity());
        self.database().read(|db| {
            let sql = "SELECT carried FROM passes WHERE session_id = $1 AND user_name = $2";
            let (home, run) =
                (db.value::<u64>(&identity, &[])?.unwrap_or(0), db.run().unwrap_or(0));
            let (copy, recoveries) = (db.counter(COPY)?, db.counter(RECOVERIES)?);
            Ok(RecordedPasses {
                text: db.value(sql, &values![session, user])?,
                continuity: format!("{home:x}.{run:x}.{copy:x}.{recoveries:x}"),
                forgotten_before: db.value(OLDEST_KEPT, &values![user, MOST_OF_A_USER])?,
            })
        })
    }
}

fn anothers_session() -> Error {
    Error::new(SqlState::INVALID_AUTHORIZATION, "the pass is of another user's session")
}

#[cfg(test)]
mod tests {
    use crate::Catalog;
    use crate::testing::on_each_backend;

    #[test]
    fn k67_each_record_builds_on_the_last_and_only_for_its_user() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            let add = |user| catalog.record_passes(user, 7, |it| (format!("{it}x"), ()));
            std::thread::scope(|threads| {
                (0..4).for_each(|_| drop(threads.spawn(|| add("ada").unwrap())));
            });
            add("bob").unwrap_err();
            assert_eq!(catalog.recorded_passes("ada", 7).unwrap().text.as_deref(), Some("xxxx"));
            assert_eq!(catalog.recorded_passes("bob", 7).unwrap().text, None);
        });
    }
}
