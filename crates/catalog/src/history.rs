//! The history of queries, and the adaptation log.
//!
//! A query's plan version is raised in the transaction that records the pivot, so the two agree
//! after any crash. A query that has ended stays as it ended.

mod recent;
mod retention;

use std::ops::Range;
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use derive_more::{Display, FromStr};
use pivotwell_protocol::repeats::Warning;
use pivotwell_protocol::{
    Adaptation, Costs, Error, Identity, JoinId, Owner, PlanVersion, QueryId, Result, Rows, Size,
    Term, Totals,
};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Database, Durability, QueryChange, Row, Transaction, patiently, values};
pub use recent::Shown;
pub use retention::{Retention, SavedProfile};

/// How many query ids one synced write reserves. A restart skips the unused ones.
const IDS_RESERVED_AT_ONCE: u64 = 1000;
/// A standby may never have heard of the last ids, and clients still come for those queries' rows.
const IDS_SKIPPED_AT_A_FAILOVER: u64 = 10_000 * IDS_RESERVED_AT_ONCE;
/// No cluster uses its ids up faster than this.
const MICROS_AN_ID: u64 = 100;
/// Ids that have waited this long while another coordinator reserved later ones are skipped too, so
/// that the order of ids is that of time, give or take this much.
const IDS_STALE_AFTER: Duration = Duration::from_secs(1);
/// The id of a query's user, or 0.
const ACCOUNT: &str =
    "coalesce(account, (SELECT id FROM first_accounts WHERE name = user_name), 0)";
const QUERY_IDS: &str = "query_ids";
const TIME_TO_RECORD: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq)]
#[display(rename_all = "snake_case")]
#[derive(Serialize, Deserialize)]
pub enum QueryState {
    Queued,
    Running,
    Finished,
    Failed,
    Cancelled,
    Parked,
}

/// A row of `system.queries`.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryRecord {
    pub id: QueryId,
    pub application_name: String,
    pub user: Owner,
    /// The group on whose share it ran.
    pub group: Option<String>,
    pub sql: String,
    pub state: QueryState,
    pub submitted_at: DateTime<Utc>,
    pub finished_at: Option<DateTime<Utc>>,
    pub totals: Totals,
    pub error: Option<String>,
    pub sqlstate: Option<String>,
    /// The name of its last owner.
    pub coordinator: String,
    pub takeovers: u32,
    /// It reads a view that hides rows from its user.
    pub concealed: bool,
}

impl QueryRecord {
    /// Whether they may see its plans, its pivots, and its counts other than the rows streamed.
    pub fn is_open_to(&self, reader: &Identity) -> bool {
        reader.admin || !self.concealed
    }
}

/// A row of `system.adaptations`.
#[derive(Clone, Debug, PartialEq)]
pub struct AdaptationRecord {
    pub query: QueryId,
    pub occurred_at: DateTime<Utc>,
    pub adaptation: Adaptation,
}

/// Which part of the history to read. The default is all of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryFilter {
    pub ids: Range<u64>,
    pub application_name: Option<String>,
    pub state: Option<QueryState>,
    pub user: Option<Owner>,
}

impl Default for QueryFilter {
    fn default() -> Self {
        Self { ids: 0..u64::MAX, application_name: None, state: None, user: None }
    }
}

/// The ids that are reserved on disk and not yet given out.
pub(crate) struct QueryIds {
    unused: Range<u64>,
    reserved_at: Instant,
}

impl QueryIds {
    /// A catalog may have been put back without anybody knowing, so the ids catch up with the clock
    /// each time. Only the first of a new catalog do not, which keeps them short on a new cluster.
    pub fn reserve(database: &Database) -> Result<Self> {
        let reserve = |db: &Transaction| {
            let first = "INSERT INTO counters SELECT 'timeline', timeline()
                         WHERE timeline() IS NOT NULL ON CONFLICT DO NOTHING";
            let later = "UPDATE counters SET value = timeline()
                         WHERE name = 'timeline' AND value <> timeline()";
            let failovers = db.execute(first, &[]).and_then(|_| db.execute(later, &[]))?;
            let behind = if db.counter(QUERY_IDS)? > 0 { ids_behind_the_clock(db)? } else { 0 };
            let skipped = behind.max(failovers * IDS_SKIPPED_AT_A_FAILOVER);
            db.advance(QUERY_IDS, skipped + IDS_RESERVED_AT_ONCE)
        };
        let end = database.write_rows(Durability::Now, reserve)? + 1;
        Ok(Self { unused: end - IDS_RESERVED_AT_ONCE..end, reserved_at: Instant::now() })
    }

    fn take(&mut self, database: &Database) -> Option<QueryId> {
        let overtaken = database.observed(QUERY_IDS) >= self.unused.end;
        let stale = overtaken && self.reserved_at.elapsed() > IDS_STALE_AFTER;
        self.unused.next().filter(|_| !stale).map(QueryId)
    }
}

/// For a catalog that has gone back. Clients may still ask for the rest of a query, whose journal
/// then lacks pages that they have, or whose id it does not know and would give out again.
///
/// It may go back to the same moment more than once, so the ids catch up with the clock.
pub(crate) fn forget_running_queries(db: &Transaction) -> Result<()> {
    for table in ["journals", "listings", "listing_uses"] {
        db.execute(&format!("DELETE FROM {table}"), &[])?;
    }
    let behind = ids_behind_the_clock(db)?;
    db.advance(QUERY_IDS, if behind > 0 { behind } else { IDS_SKIPPED_AT_A_FAILOVER }).map(drop)
}

fn ids_behind_the_clock(db: &Transaction) -> Result<u64> {
    let now = db.value::<u64>("SELECT now_micros()", &[])?.unwrap_or(0);
    Ok((now / MICROS_AN_ID).saturating_sub(db.counter(QUERY_IDS)?))
}

impl Catalog {
    /// Records a query as running, at plan version 1, with this coordinator as its owner.
    pub fn begin_query(
        &self,
        application: &str,
        user: impl Into<Owner>,
        sql: &str,
    ) -> Result<Term> {
        self.begin_query_for(None, application, user, sql)
    }

    /// The same, on the share of a `group`.
    pub fn begin_query_for(
        &self,
        group: Option<String>,
        application: &str,
        user: impl Into<Owner>,
        sql: &str,
    ) -> Result<Term> {
        let term = Term::first(self.next_query_id()?);
        let (application, user, sql) = (application.into(), user.into(), sql.into());
        let (owner, member) = self.member();
        let begin =
            QueryChange::Begin { owner, coordinator: member.name, application, user, group, sql };
        self.record_now(term, begin).map(|()| term).inspect_err(|error| {
            // The row may yet be written.
            let end = QueryChange::End { totals: Totals::default(), error: Some(error.clone()) };
            self.record(term, end, drop);
        })
    }

    /// Must come before the query has any count.
    pub fn conceal(&self, query: QueryId) -> Result<()> {
        let sql = "UPDATE queries SET concealed = 1 WHERE query_id = $1";
        self.database()
            .write_rows(Durability::Soon, |db| db.execute(sql, &values![query]).map(drop))
    }

    fn next_query_id(&self) -> Result<QueryId> {
        loop {
            let ids = patiently(TIME_TO_RECORD, |time| self.0.query_ids.try_lock_for(time));
            let mut ids = ids.ok_or_else(|| self.away())?;
            match ids.take(self.database()) {
                Some(id) => return Ok(id),
                None => *ids = QueryIds::reserve(self.database())?,
            }
        }
    }

    /// Makes the change after all earlier ones, and then calls `done` on another thread. That may be
    /// much later, if the database is away. A term that is over gets [`Error::taken_over`].
    pub fn record(
        &self,
        term: Term,
        change: QueryChange,
        done: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        self.0.recorder.record(term, change, done);
    }

    /// `term` only reads, and cannot be taken over. So it goes on also after another coordinator has
    /// taken this one for dead.
    pub fn note_read(&self, term: Term) {
        self.0.recorder.reads.add(term);
    }

    /// For a term of this process that the roll lacks. Calls `is_over` unless it is a read that goes on.
    pub fn reopen_or(&self, term: Term, is_over: impl FnOnce(Error) + Send + 'static) {
        let is_read = self.0.recorder.reads.has(term);
        self.record(term, QueryChange::GoesOn, move |outcome| match outcome {
            Err(why) if why.is_taken_over() || why == Error::journal_lost() => is_over(why),
            _ if !is_read => is_over(Error::taken_over()),
            _ => {}
        });
    }

    /// The end without an error that was last [recorded](Self::record) has taken too long, and the
    /// client has been given `error`. So the history gets that too.
    pub fn deny_end(&self, term: Term, error: Error) {
        self.0.recorder.deny_end(term, error);
    }

    /// Like [`Self::record`], but waits a few seconds for the outcome.
    pub fn record_now(&self, term: Term, change: QueryChange) -> Result<()> {
        let (done, outcome) = std::sync::mpsc::channel();
        self.record(term, change, move |outcome| drop(done.send(outcome)));
        patiently(TIME_TO_RECORD, |time| outcome.recv_timeout(time).ok())
            .ok_or_else(|| self.away())?
    }

    /// The error for one who has waited too long for a change to be recorded.
    pub fn away(&self) -> Error {
        crate::database::unavailable(&self.database().place(), "it has not confirmed a write")
            .with_detail("No query begins, pivots or delivers rows unless that can be recorded.")
    }

    pub fn query(&self, query: QueryId) -> Result<Option<QueryRecord>> {
        let ids = query.0..query.0.saturating_add(1);
        Ok(self.queries(&QueryFilter { ids, ..QueryFilter::default() }, 1)?.pop())
    }

    /// The queries that pass `filter`, oldest first, and at most `limit` of them.
    pub fn queries(&self, filter: &QueryFilter, limit: usize) -> Result<Vec<QueryRecord>> {
        let state = filter.state.map(|state| state.to_string());
        self.0.database.glance(
            &format!(
                "{} WHERE query_id >= $1 AND query_id < $2
                     AND ($3 IS NULL OR application_name = $3) AND ($4 IS NULL OR state = $4)
                     AND ($6 IS NULL OR user_name = $6 AND {ACCOUNT} = $7)
                 ORDER BY query_id LIMIT $5",
                select_queries("sql")
            ),
            &values![
                filter.ids.start,
                filter.ids.end,
                filter.application_name,
                state,
                limit,
                filter.user.as_ref().map(|it| it.name.clone()),
                stored_account(filter.user.as_ref())
            ],
            read_query,
        )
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

    /// The same of their warnings.
    pub fn warnings(&self, ids: Range<u64>, limit: usize) -> Result<Vec<(QueryId, Warning)>> {
        self.0.database.read(|db| {
            db.map(
                "SELECT query_id, kind, message FROM query_warnings
                 WHERE query_id IN (
                     SELECT DISTINCT query_id FROM query_warnings
                     WHERE query_id >= $1 AND query_id < $2 ORDER BY query_id LIMIT $3)
                 ORDER BY query_id, position",
                &values![ids.start, ids.end, limit],
                |row| Ok((row.get(0)?, Warning { kind: row.get(1)?, message: row.get(2)? })),
            )
        })
    }
}

/// What [`ACCOUNT`] is for the queries of `user`.
pub(crate) fn stored_account(user: Option<&Owner>) -> i64 {
    user.and_then(|user| user.account).unwrap_or(0)
}

/// What [`read_query`] reads, with this expression for the query's text.
fn select_queries(sql: &str) -> String {
    format!(
        "SELECT query_id, application_name, user_name, {sql}, state, submitted_at,
             finished_at, plan_version, rows_streamed, bytes_shuffled, bytes_broadcast,
             bytes_spilled, attempts_retried, error, sqlstate, coordinator, epoch, concealed,
             {ACCOUNT}, cpu, cpu_discarded, queued, idle, bytes_scanned, memory_peak,
             outputs_discarded, detours, group_name
         FROM queries"
    )
}

fn read_query(row: &Row) -> Result<QueryRecord> {
    Ok(QueryRecord {
        id: row.get(0)?,
        application_name: row.get(1)?,
        user: Owner { name: row.get(2)?, account: Some(row.get(18)?).filter(|id| *id != 0) },
        group: row.get(27)?,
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
            costs: Costs {
                cpu: row.get(19)?,
                cpu_discarded: row.get(20)?,
                queued: row.get(21)?,
                idle: row.get(22)?,
                bytes_scanned: row.get(23)?,
                memory_peak: row.get(24)?,
                outputs_discarded: row.get(25)?,
                detours: row.get(26)?,
            },
        },
        error: row.get(13)?,
        sqlstate: row.get(14)?,
        coordinator: row.get(15)?,
        takeovers: row.get(16)?,
        concealed: row.get::<u32>(17)? != 0,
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
