//! What bounds the history, and the profiles that are kept beside it.
//!
//! A query goes together with its adaptations and its profile, and never before it has ended.
//! Pruning is done in short transactions, and is safe if two coordinators do it at once.

use std::ops::Range;
use std::time::Duration;

use chrono::Utc;
use pivotwell_protocol::{Error, QueryId, Result};

use crate::{Catalog, Durability, values};

const QUERIES_AT_ONCE: usize = 500;

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub age: Duration,
    pub queries: u64,
    /// So many of the notable ones, and as many of the others, which cannot crowd those out.
    pub profiles: u64,
}

pub struct SavedProfile {
    pub query: QueryId,
    /// That of its author's term. `None` if the author knows that it has lost the query.
    pub epoch: Option<u32>,
    pub notable: bool,
    pub json: String,
}

impl Catalog {
    /// Replaces earlier profiles of the same queries, except of those that have a later owner.
    pub fn save_profiles(&self, profiles: &[SavedProfile]) -> Result<()> {
        let now = Utc::now();
        let row = |it: &SavedProfile| {
            let packed = zstd::bulk::compress(it.json.as_bytes(), 1).map_err(Error::internal)?;
            Ok(values![it.query, it.notable, now, packed, it.epoch])
        };
        let rows = profiles.iter().map(row).collect::<Result<Vec<_>>>()?;
        self.database().write_rows(Durability::Soon, |db| {
            let saving = "INSERT INTO pictures VALUES ($1, $2, $3, $4) ON CONFLICT (query_id)
                 DO UPDATE SET notable = excluded.notable, saved_at = excluded.saved_at,
                     json = excluded.json
                 WHERE EXISTS (SELECT 1 FROM queries WHERE queries.query_id = $1 AND epoch = $5)";
            db.execute_each(saving, &rows).map(drop)
        })
    }

    pub fn profile(&self, query: QueryId) -> Result<Option<String>> {
        let reading = "SELECT json FROM pictures WHERE query_id = $1";
        let packed = self.database().read(|db| db.value::<Vec<u8>>(reading, &values![query]))?;
        let unpack = |packed: Vec<u8>| std::io::read_to_string(zstd::Decoder::new(&*packed)?);
        packed.map(unpack).transpose().map_err(Error::internal)
    }

    /// The first `limit` queries among `ids` that have a saved profile.
    pub fn profiled(&self, ids: Range<u64>, limit: usize) -> Result<Vec<QueryId>> {
        let sql = "SELECT query_id FROM pictures WHERE query_id >= $1 AND query_id < $2
             ORDER BY query_id LIMIT $3";
        self.database()
            .read(|db| db.map(sql, &values![ids.start, ids.end, limit], |row| row.get(0)))
    }

    /// Returns how many queries it has removed.
    pub fn prune_history(&self, retention: &Retention) -> Result<usize> {
        for notable in [false, true] {
            let surplus = "SELECT query_id FROM pictures WHERE notable = $1
                 ORDER BY saved_at DESC, query_id DESC LIMIT $3 OFFSET $2";
            let parameters = values![notable, retention.profiles, QUERIES_AT_ONCE];
            self.remove(surplus, &parameters, &["pictures"])?;
        }
        let first_surplus: Option<i64> = self.database().read(|db| {
            let nth =
                "SELECT submitted_at FROM queries ORDER BY submitted_at DESC LIMIT 1 OFFSET $1";
            db.value(nth, &values![retention.queries])
        })?;
        let age = i64::try_from(retention.age.as_micros()).unwrap_or(i64::MAX);
        let until = (Utc::now().timestamp_micros() - age).max(first_surplus.unwrap_or(0));
        let old = "SELECT query_id FROM queries
             WHERE submitted_at <= $1 AND finished_at IS NOT NULL ORDER BY submitted_at LIMIT $2";
        self.remove(
            old,
            &values![until, QUERIES_AT_ONCE],
            &["pictures", "adaptations", "query_warnings", "queries"],
        )
    }

    /// Removes from `tables` the queries that `choice` names, until it names none.
    fn remove(&self, choice: &str, parameters: &[crate::Value], tables: &[&str]) -> Result<usize> {
        let mut removed = 0;
        loop {
            let chosen: Vec<QueryId> =
                self.database().read(|db| db.map(choice, parameters, |row| row.get(0)))?;
            if chosen.is_empty() {
                return Ok(removed);
            }
            self.database().write_rows(Durability::Soon, |db| {
                tables.iter().try_for_each(|table| {
                    let deleting = format!("DELETE FROM {table} WHERE query_id = $1");
                    db.execute_each(&deleting, chosen.iter().map(|id| values![*id])).map(drop)
                })
            })?;
            removed += chosen.len();
        }
    }
}
