//! The history of queries, and the adaptation log.
//!
//! A query's plan version is raised in the transaction that records the pivot, so the two agree
//! after any crash. A query that has ended stays as it ended.

use std::ops::Range;

use chrono::{DateTime, Utc};
use derive_more::{Display, FromStr};
use pivotwell_protocol::{
    Adaptation, Bytes, Error, JoinId, PlanVersion, QueryId, Result, Rows, Size, SqlState, Totals,
};
use rusqlite::types::FromSqlError;
use rusqlite::{Row, Transaction, params};

use crate::Catalog;
use crate::database::{Database, Durability};

/// How many query ids one synced write reserves. A restart skips the unused ones.
const IDS_RESERVED_AT_ONCE: u64 = 10_000;

#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq)]
#[display(rename_all = "snake_case")]
pub enum QueryState {
    Queued,
    Running,
    Finished,
    Failed,
    Cancelled,
}

/// A row of `system.queries`.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryRecord {
    pub id: QueryId,
    pub application_name: String,
    pub user_name: String,
    pub sql: String,
    pub state: QueryState,
    pub submitted_at: DateTime<Utc>,
    pub finished_at: Option<DateTime<Utc>>,
    pub totals: Totals,
    pub error: Option<String>,
    pub sqlstate: Option<String>,
}

/// A row of `system.adaptations`.
#[derive(Clone, Debug, PartialEq)]
pub struct AdaptationRecord {
    pub query: QueryId,
    pub occurred_at: DateTime<Utc>,
    pub adaptation: Adaptation,
}

/// Which part of the history to read. The default is all of it.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryFilter {
    pub ids: Range<u64>,
    pub application_name: Option<String>,
    pub state: Option<QueryState>,
}

impl Default for QueryFilter {
    fn default() -> Self {
        Self { ids: 0..u64::MAX, application_name: None, state: None }
    }
}

/// The ids that are reserved on disk and not yet given out.
pub(crate) struct QueryIds(Range<u64>);

impl QueryIds {
    pub fn resume(database: &Database) -> Result<Self> {
        let reserved_below: i64 = database.write(Durability::Now, |db| {
            db.query_row(
                "UPDATE query_ids SET reserved_below = reserved_below + ? RETURNING reserved_below",
                [stored(IDS_RESERVED_AT_ONCE)],
                |row| row.get(0),
            )
        })?;
        Ok(Self(reserved_below as u64 - IDS_RESERVED_AT_ONCE..reserved_below as u64))
    }

    fn take(&mut self, database: &Database) -> Result<QueryId> {
        loop {
            match self.0.next() {
                Some(id) => return Ok(QueryId(id)),
                None => *self = Self::resume(database)?,
            }
        }
    }
}

pub(crate) fn fail_abandoned(database: &Database) -> Result<()> {
    let abandoned = database.write(Durability::Now, |db| {
        db.execute(
            "UPDATE queries SET state = 'failed', finished_at = max(?, submitted_at), sqlstate = ?,
                 error = 'the coordinator stopped before the query ended'
             WHERE finished_at IS NULL",
            params![now(), SqlState::ADMIN_SHUTDOWN.as_str()],
        )
    })?;
    if abandoned > 0 {
        tracing::warn!(abandoned, "queries that the last coordinator left unfinished have failed");
    }
    Ok(())
}

impl Catalog {
    /// Records a query as running, at plan version 1.
    pub fn begin_query(
        &self,
        application_name: &str,
        user_name: &str,
        sql: &str,
    ) -> Result<QueryId> {
        let id = self.0.query_ids.lock().take(&self.0.database)?;
        self.0.database.write(Durability::Soon, |db| {
            db.prepare_cached(
                "INSERT INTO queries (query_id, application_name, user_name, sql, state, submitted_at)
                 VALUES (?, ?, ?, ?, 'running', ?)",
            )?
            .execute(params![stored(id.0), application_name, user_name, sql, now()])
        })?;
        Ok(id)
    }

    /// Moves a query between running and queued.
    pub fn set_queued(&self, query: QueryId, queued: bool) -> Result<()> {
        let state = if queued { QueryState::Queued } else { QueryState::Running };
        self.0.database.write(Durability::Soon, |db| {
            db.prepare_cached(
                "UPDATE queries SET state = ? WHERE query_id = ? AND finished_at IS NULL",
            )?
            .execute(params![state.to_string(), stored(query.0)])
            .map(drop)
        })
    }

    /// Records how many rows a running query's client may have, in case it never gets to end.
    pub fn record_streamed(&self, query: QueryId, rows: Rows) -> Result<()> {
        self.0.database.write(Durability::Soon, |db| {
            db.prepare_cached(
                "UPDATE queries SET rows_streamed = ? WHERE query_id = ? AND finished_at IS NULL",
            )?
            .execute(params![stored(rows.0), stored(query.0)])
            .map(drop)
        })
    }

    /// Records a query as finished, or with an error as failed, or as cancelled if the error is
    /// [`SqlState::QUERY_CANCELED`].
    pub fn end_query(&self, query: QueryId, totals: &Totals, error: Option<&Error>) -> Result<()> {
        let state = match error {
            None => QueryState::Finished,
            Some(error) if error.state == SqlState::QUERY_CANCELED => QueryState::Cancelled,
            Some(_) => QueryState::Failed,
        };
        self.0.database.write(Durability::Soon, |db| {
            db.prepare_cached(
                "UPDATE queries SET state = ?, finished_at = max(?, submitted_at),
                     plan_version = max(?, plan_version), rows_streamed = max(?, rows_streamed),
                     bytes_shuffled = ?, bytes_broadcast = ?, bytes_spilled = ?,
                     attempts_retried = ?, error = ?, sqlstate = ?
                 WHERE query_id = ? AND finished_at IS NULL",
            )?
            .execute(params![
                state.to_string(),
                now(),
                totals.plan_version.0,
                stored(totals.rows_streamed.0),
                stored(totals.bytes_shuffled.0),
                stored(totals.bytes_broadcast.0),
                stored(totals.bytes_spilled.0),
                stored(totals.attempts_retried),
                error.map(|error| &error.message),
                error.map(|error| error.state.as_str()),
                stored(query.0),
            ])
            .map(drop)
        })
    }

    /// Appends to the adaptation log, all or nothing, with the time.
    pub fn record_adaptations(&self, query: QueryId, adaptations: &[Adaptation]) -> Result<()> {
        self.0.database.write(Durability::Soon, |db| {
            adaptations.iter().try_for_each(|adaptation| append(db, query, adaptation))
        })
    }

    /// The queries that pass `filter`, oldest first, and at most `limit` of them.
    pub fn queries(&self, filter: &QueryFilter, limit: usize) -> Result<Vec<QueryRecord>> {
        self.0.database.read(|db| {
            db.prepare_cached(
                "SELECT query_id, application_name, user_name, sql, state, submitted_at,
                     finished_at, plan_version, rows_streamed, bytes_shuffled, bytes_broadcast,
                     bytes_spilled, attempts_retried, error, sqlstate
                 FROM queries
                 WHERE query_id >= ?1 AND query_id < ?2
                     AND (?3 IS NULL OR application_name = ?3) AND (?4 IS NULL OR state = ?4)
                 ORDER BY query_id LIMIT ?5",
            )?
            .query_map(
                params![
                    stored(filter.ids.start),
                    stored(filter.ids.end),
                    filter.application_name,
                    filter.state.map(|state| state.to_string()),
                    stored(limit as u64),
                ],
                read_query,
            )?
            .collect()
        })
    }

    /// The adaptations of the first `limit` queries among `ids` that have any, as they occurred.
    pub fn adaptations(&self, ids: Range<u64>, limit: usize) -> Result<Vec<AdaptationRecord>> {
        self.0.database.read(|db| {
            db.prepare_cached(
                "SELECT query_id, occurred_at, plan_version, kind, join_id, from_strategy,
                     to_strategy, reason, estimated_rows, estimated_bytes, observed_rows,
                     observed_bytes, slices_kept, slices_remaining, rows_streamed
                 FROM adaptations
                 WHERE query_id IN (
                     SELECT DISTINCT query_id FROM adaptations
                     WHERE query_id >= ? AND query_id < ? ORDER BY query_id LIMIT ?)
                 ORDER BY query_id, position",
            )?
            .query_map([ids.start, ids.end, limit as u64].map(stored), read_adaptation)?
            .collect()
        })
    }
}

fn append(db: &Transaction, query: QueryId, adaptation: &Adaptation) -> rusqlite::Result<()> {
    let (query, rows_streamed) = (stored(query.0), stored(adaptation.rows_streamed.0));
    db.prepare_cached(
        "INSERT INTO adaptations VALUES (
             ?1, (SELECT coalesce(max(position), 0) + 1 FROM adaptations WHERE query_id = ?1),
             ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
    )?
    .execute(params![
        query,
        adaptation.version.0,
        now(),
        adaptation.kind.to_string(),
        adaptation.join.map(|join| join.0),
        adaptation.from.map(|strategy| strategy.to_string()),
        adaptation.to.map(|strategy| strategy.to_string()),
        adaptation.reason,
        adaptation.estimated.map(|size| stored(size.rows.0)),
        stored(adaptation.observed.rows.0),
        adaptation.estimated.map(|size| stored(size.bytes.0)),
        stored(adaptation.observed.bytes.0),
        stored(adaptation.slices_kept),
        stored(adaptation.slices_remaining),
        rows_streamed,
    ])?;
    db.prepare_cached(
        "UPDATE queries
         SET plan_version = max(?, plan_version), rows_streamed = max(?, rows_streamed)
         WHERE query_id = ?",
    )?
    .execute(params![adaptation.version.0, rows_streamed, query])
    .map(drop)
}

fn read_query(row: &Row) -> rusqlite::Result<QueryRecord> {
    Ok(QueryRecord {
        id: QueryId(count(row, 0)?),
        application_name: row.get(1)?,
        user_name: row.get(2)?,
        sql: row.get(3)?,
        state: row.get_ref(4)?.as_str()?.parse().map_err(FromSqlError::other)?,
        submitted_at: time(row.get(5)?),
        finished_at: row.get::<_, Option<i64>>(6)?.map(time),
        totals: Totals {
            plan_version: PlanVersion(row.get(7)?),
            rows_streamed: Rows(count(row, 8)?),
            bytes_shuffled: Bytes(count(row, 9)?),
            bytes_broadcast: Bytes(count(row, 10)?),
            bytes_spilled: Bytes(count(row, 11)?),
            attempts_retried: count(row, 12)?,
        },
        error: row.get(13)?,
        sqlstate: row.get(14)?,
    })
}

fn read_adaptation(row: &Row) -> rusqlite::Result<AdaptationRecord> {
    let size = |at: usize| -> rusqlite::Result<Size> {
        Ok(Size { rows: Rows(count(row, at)?), bytes: Bytes(count(row, at + 1)?) })
    };
    let strategy = |at: usize| row.get_ref(at)?.as_str_or_null()?.map(variant).transpose();
    Ok(AdaptationRecord {
        query: QueryId(count(row, 0)?),
        occurred_at: time(row.get(1)?),
        adaptation: Adaptation {
            version: PlanVersion(row.get(2)?),
            kind: variant(row.get_ref(3)?.as_str()?)?,
            join: row.get::<_, Option<u32>>(4)?.map(JoinId),
            from: strategy(5)?,
            to: strategy(6)?,
            reason: row.get(7)?,
            estimated: row.get::<_, Option<i64>>(8)?.map(|_| size(8)).transpose()?,
            observed: size(10)?,
            slices_kept: count(row, 12)?,
            slices_remaining: count(row, 13)?,
            rows_streamed: Rows(count(row, 14)?),
        },
    })
}

fn variant<T: std::str::FromStr<Err = derive_more::FromStrError>>(
    name: &str,
) -> rusqlite::Result<T> {
    Ok(name.parse().map_err(FromSqlError::other)?)
}

/// SQLite's integers are signed. Only a wild estimate is too large for one.
fn stored(count: u64) -> i64 {
    i64::try_from(count).unwrap_or(i64::MAX)
}

fn count(row: &Row, at: usize) -> rusqlite::Result<u64> {
    row.get::<_, i64>(at).map(|count| count.max(0) as u64)
}

fn now() -> i64 {
    Utc::now().timestamp_micros()
}

fn time(micros: i64) -> DateTime<Utc> {
    DateTime::from_timestamp_micros(micros).unwrap_or_default()
}

#[cfg(test)]
mod tests;
