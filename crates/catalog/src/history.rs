//! The history of queries, and the adaptation log.
//!
//! A query's plan version is raised in the transaction that records the pivot, so the two agree
//! after any crash. A query that has ended stays as it ended.

mod recent;
mod retention;

use std::ops::Range;

use chrono::{DateTime, Utc};
use derive_more::{Display, FromStr};
use pivotwell_protocol::{
    Adaptation, Error, JoinId, PlanVersion, QueryId, Result, Rows, Size, SqlState, Totals,
};

use crate::{Catalog, Database, Durability, Row, Transaction, values};
pub use recent::Shown;
pub use retention::{Retention, SavedPicture};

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
        let reserve = |db: &Transaction| db.advance("query_ids", IDS_RESERVED_AT_ONCE);
        let end = database.write_rows(Durability::Now, reserve)? + 1;
        Ok(Self(end - IDS_RESERVED_AT_ONCE..end))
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
            "UPDATE queries SET state = 'failed', finished_at = $1, sqlstate = $2,
                 error = 'the coordinator stopped before the query ended'
             WHERE finished_at IS NULL",
            &values![Utc::now(), SqlState::ADMIN_SHUTDOWN.as_str()],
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
        self.update_history(
            "INSERT INTO queries (query_id, application_name, user_name, sql, state, submitted_at)
             VALUES ($1, $2, $3, $4, 'running', $5)",
            &values![id, application_name, user_name, sql, Utc::now()],
        )?;
        Ok(id)
    }

    /// Moves a query between running and queued.
    pub fn set_queued(&self, query: QueryId, queued: bool) -> Result<()> {
        let state = if queued { QueryState::Queued } else { QueryState::Running };
        self.update_history(
            "UPDATE queries SET state = $1 WHERE query_id = $2 AND finished_at IS NULL",
            &values![state.to_string(), query],
        )
    }

    /// Records how many rows a running query's client may have, in case it never gets to end.
    pub fn record_streamed(&self, query: QueryId, rows: Rows) -> Result<()> {
        self.update_history(
            "UPDATE queries SET rows_streamed = $1 WHERE query_id = $2 AND finished_at IS NULL",
            &values![rows, query],
        )
    }

    /// Records a query as finished, or with an error as failed, or as cancelled if the error is
    /// [`SqlState::QUERY_CANCELED`].
    pub fn end_query(&self, query: QueryId, totals: &Totals, error: Option<&Error>) -> Result<()> {
        let state = match error {
            None => QueryState::Finished,
            Some(error) if error.state == SqlState::QUERY_CANCELED => QueryState::Cancelled,
            Some(_) => QueryState::Failed,
        };
        self.update_history(
            "UPDATE queries SET state = $1,
                 finished_at = CASE WHEN submitted_at > $2 THEN submitted_at ELSE $2 END,
                 plan_version = CASE WHEN plan_version > $3 THEN plan_version ELSE $3 END,
                 rows_streamed = CASE WHEN rows_streamed > $4 THEN rows_streamed ELSE $4 END,
                 bytes_shuffled = $5, bytes_broadcast = $6, bytes_spilled = $7,
                 attempts_retried = $8, error = $9, sqlstate = $10
             WHERE query_id = $11 AND finished_at IS NULL",
            &values![
                state.to_string(),
                Utc::now(),
                totals.plan_version.0,
                totals.rows_streamed,
                totals.bytes_shuffled,
                totals.bytes_broadcast,
                totals.bytes_spilled,
                totals.attempts_retried,
                error.map(|error| &error.message),
                error.map(|error| error.state.as_str()),
                query,
            ],
        )
    }

    fn update_history(&self, sql: &str, parameters: &[crate::Value]) -> Result<()> {
        self.0.database.write_rows(Durability::Soon, |db| db.execute(sql, parameters).map(drop))
    }

    /// Appends to the adaptation log, all or nothing, with the time.
    pub fn record_adaptations(&self, query: QueryId, adaptations: &[Adaptation]) -> Result<()> {
        self.0.database.write_rows(Durability::Soon, |db| {
            adaptations.iter().try_for_each(|adaptation| append(db, query, adaptation))
        })
    }

    /// The queries that pass `filter`, oldest first, and at most `limit` of them.
    pub fn queries(&self, filter: &QueryFilter, limit: usize) -> Result<Vec<QueryRecord>> {
        let state = filter.state.map(|state| state.to_string());
        self.0.database.read(|db| {
            db.map(
                &(select_queries("sql")
                    + " WHERE query_id >= $1 AND query_id < $2
                     AND ($3 IS NULL OR application_name = $3) AND ($4 IS NULL OR state = $4)
                 ORDER BY query_id LIMIT $5"),
                &values![filter.ids.start, filter.ids.end, filter.application_name, state, limit],
                read_query,
            )
        })
    }

    /// The adaptations of the first `limit` queries among `ids` that have any, as they occurred.
    pub fn adaptations(&self, ids: Range<u64>, limit: usize) -> Result<Vec<AdaptationRecord>> {
        self.0.database.read(|db| {
            db.map(
                "SELECT query_id, occurred_at, plan_version, kind, join_id, from_strategy,
                     to_strategy, reason, estimated_rows, estimated_bytes, observed_rows,
                     observed_bytes, slices_kept, slices_remaining, rows_streamed
                 FROM adaptations
                 WHERE query_id IN (
                     SELECT DISTINCT query_id FROM adaptations
                     WHERE query_id >= $1 AND query_id < $2 ORDER BY query_id LIMIT $3)
                 ORDER BY query_id, position",
                &values![ids.start, ids.end, limit],
                read_adaptation,
            )
        })
    }
}

fn append(db: &Transaction, query: QueryId, adaptation: &Adaptation) -> Result<()> {
    db.execute(
        "INSERT INTO adaptations VALUES (
             $1, (SELECT coalesce(max(position), 0) + 1 FROM adaptations WHERE query_id = $1),
             $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15)",
        &values![
            query,
            adaptation.version.0,
            Utc::now(),
            adaptation.kind.to_string(),
            adaptation.join.map(|join| join.0),
            adaptation.from.map(|strategy| strategy.to_string()),
            adaptation.to.map(|strategy| strategy.to_string()),
            adaptation.reason,
            adaptation.estimated.map(|size| size.rows),
            adaptation.observed.rows,
            adaptation.estimated.map(|size| size.bytes),
            adaptation.observed.bytes,
            adaptation.slices_kept,
            adaptation.slices_remaining,
            adaptation.rows_streamed,
        ],
    )?;
    db.execute(
        "UPDATE queries SET
             plan_version = CASE WHEN plan_version > $1 THEN plan_version ELSE $1 END,
             rows_streamed = CASE WHEN rows_streamed > $2 THEN rows_streamed ELSE $2 END
         WHERE query_id = $3",
        &values![adaptation.version.0, adaptation.rows_streamed, query],
    )
    .map(drop)
}

/// What [`read_query`] reads, with this expression for the query's text.
fn select_queries(sql: &str) -> String {
    format!(
        "SELECT query_id, application_name, user_name, {sql}, state, submitted_at,
             finished_at, plan_version, rows_streamed, bytes_shuffled, bytes_broadcast,
             bytes_spilled, attempts_retried, error, sqlstate
         FROM queries"
    )
}

fn read_query(row: &Row) -> Result<QueryRecord> {
    Ok(QueryRecord {
        id: row.get(0)?,
        application_name: row.get(1)?,
        user_name: row.get(2)?,
        sql: row.get(3)?,
        state: variant(row.get(4)?)?,
        submitted_at: row.get(5)?,
        finished_at: row.get(6)?,
        totals: Totals {
            plan_version: PlanVersion(row.get(7)?),
            rows_streamed: row.get(8)?,
            bytes_shuffled: row.get(9)?,
            bytes_broadcast: row.get(10)?,
            bytes_spilled: row.get(11)?,
            attempts_retried: row.get(12)?,
        },
        error: row.get(13)?,
        sqlstate: row.get(14)?,
    })
}

fn read_adaptation(row: &Row) -> Result<AdaptationRecord> {
    let size = |at: usize| Ok(Size { rows: row.get(at)?, bytes: row.get(at + 1)? });
    let strategy = |at: usize| row.get::<Option<String>>(at)?.map(variant).transpose();
    Ok(AdaptationRecord {
        query: row.get(0)?,
        occurred_at: row.get(1)?,
        adaptation: Adaptation {
            version: PlanVersion(row.get(2)?),
            kind: variant(row.get(3)?)?,
            join: row.get::<Option<u32>>(4)?.map(JoinId),
            from: strategy(5)?,
            to: strategy(6)?,
            reason: row.get(7)?,
            estimated: row.get::<Option<Rows>>(8)?.map(|_| size(8)).transpose()?,
            observed: size(10)?,
            slices_kept: row.get(12)?,
            slices_remaining: row.get(13)?,
            rows_streamed: row.get(14)?,
        },
    })
}

fn variant<T: std::str::FromStr<Err = derive_more::FromStrError>>(name: String) -> Result<T> {
    name.parse().map_err(Error::internal)
}

#[cfg(test)]
mod tests;
