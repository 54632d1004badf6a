//! Lets one coordinator at a time do a background job.
//!
//! A lease saves work, and guarantees nothing: its holder may stall and wake after it has passed
//! on. So the job must still be safe when two run it.

use std::time::Duration;

use pivotwell_protocol::Result;

use crate::{Catalog, Durability, values};

impl Catalog {
    /// Takes or renews the lease on `job` for `term`. Says whether this process now holds it.
    /// One that seems to have far longer to run is from before the clock was set back, and is void.
    pub fn lease(&self, job: &str, term: Duration) -> Result<bool> {
        let database = self.database();
        let taken = database.write_rows(Durability::Soon, |db| {
            db.execute(
                "INSERT INTO leases VALUES ($1, $2, now_micros() + $3)
                 ON CONFLICT (job) DO UPDATE SET holder = $2, expires_at = excluded.expires_at
                 WHERE leases.holder = $2
                     OR leases.expires_at NOT BETWEEN now_micros() + 1 AND now_micros() + 2 * $3",
                &values![job, database.holder(), term],
            )
        })?;
        Ok(taken > 0)
    }
}
