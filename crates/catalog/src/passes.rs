//! The state of those sessions of Flight SQL whose clients may have missed a change of it.

use pivotwell_protocol::Result;

use crate::{Catalog, Durability, values};

/// Sessions are forgotten beyond this, oldest first.
const MOST_OF_A_USER: i64 = 10_000;

impl Catalog {
    pub fn record_pass(&self, user: &str, session: i64, carried: &str) -> Result<()> {
        self.database().write_rows(Durability::Now, |db| {
            db.execute(
                "INSERT INTO passes VALUES ($1, $2, $3, now_micros())
                 ON CONFLICT (session_id) DO UPDATE SET carried = $3, recorded_at = now_micros()
                 WHERE passes.user_name = $2",
                &values![session, user, carried],
            )?;
            let sql = "DELETE FROM passes WHERE user_name = $1 AND recorded_at < (
                           SELECT recorded_at FROM passes WHERE user_name = $1
                           ORDER BY recorded_at DESC LIMIT 1 OFFSET $2)";
            db.execute(sql, &values![user, MOST_OF_A_USER]).map(drop)
        })
    }

    pub fn recorded_pass(&self, user: &str, session: i64) -> Result<Option<String>> {
        let sql = "SELECT carried FROM passes WHERE session_id = $1 AND user_name = $2";
        self.database().read(|db| db.value(sql, &values![session, user]))
    }
}
