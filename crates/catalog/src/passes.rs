//! The state of those sessions of Flight SQL whose clients may have missed a change of it.

use pivotwell_protocol::Result;

use crate::{Catalog, Durability, values};

/// Sessions are forgotten beyond this, oldest first.
const MOST_OF_A_USER: i64 = 10_000;

impl Catalog {
    pub fn record_pass(&self, user: &str, session: i64, version: i64, carried: &str) -> Result<()> {
        self.database().write_rows(Durability::Now, |db| {
            db.execute(
                "INSERT INTO passes VALUES ($1, $2, $3, $4, now_micros())
                 ON CONFLICT (session_id) DO UPDATE
                 SET carried = $3, version = $4, recorded_at = now_micros()
                 WHERE passes.user_name = $2 AND passes.version <= $4",
                &values![session, user, carried, version],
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

#[cfg(test)]
mod tests {
    use crate::Catalog;
    use crate::testing::on_each_backend;

    #[test]
    fn k67_a_session_that_was_replaced_overwrites_no_record() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            catalog.record_pass("ada", 7, 2, "successor").unwrap();
            catalog.record_pass("ada", 7, 1, "late").unwrap();
            catalog.record_pass("bob", 7, 3, "stranger").unwrap();
            assert_eq!(catalog.recorded_pass("ada", 7).unwrap().as_deref(), Some("successor"));
            assert_eq!(catalog.recorded_pass("bob", 7).unwrap(), None);
        });
    }
}
