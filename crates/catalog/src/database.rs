//! One way to run SQL on either backend: a SQLite file, or a PostgreSQL server.
//!
//! Statements are written in what the two have in common:
//!
//! - Parameters are `$1`, `$2`, and `$` appears nowhere else.
//! - Columns are `BIGINT`, `DOUBLE PRECISION`, `TEXT` or `BYTEA`. Flags and times are `BIGINT`.
//! - `ON CONFLICT`, `RETURNING`, `WITH` and partial indexes work. A `sum` is cast to `BIGINT`, and
//!   the greater of two values is a `CASE`.
//! - `now_micros()` is the database's clock, the only one that all coordinators share.
//! - `timeline()` changes with each failover, and is NULL where there is none to see.
//!   `may_lose_commits()` says whether a failover could now take a commit back.
//!
//! Calls block their thread, and none for longer than a few seconds. A connection is used by one
//! thread at a time, so no read, however long, holds up a write.

pub(crate) mod address;
mod commit_log;
pub(crate) mod log;
pub(crate) mod log_chain;
mod periods;
mod pool;
pub(crate) mod postgres;
pub(crate) mod sqlite;
mod sqlite_writer;
mod tls;
mod value;
mod waking_time;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_replication::SeenCommits;

use crate::manifests::REVISION;
pub use periods::{Period, unproven};
pub use sqlite_writer::{SQLITE_WRITER_COMMAND, serve_as_sqlite_writer};
pub use value::{FromValue, Row, ToValue, Value};
use waking_time::waking_time;

/// How long a caller waits for its turn, for a connection, or for a server to come back.
pub const PATIENCE: Duration = Duration::from_secs(5);
const TIME_BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// How long closing waits for the calls that are under way.
const TIME_TO_CLOSE: Duration = Duration::from_millis(500);

/// Of a query that may have more rows than fit in memory.
const PAGE_ROWS: usize = 1024;

/// The counter of writes that are made only to be waited for.
pub(crate) const SYNCS: &str = "syncs";

thread_local! {
    static IS_IN_A_HURRY: Cell<bool> = const { Cell::new(false) };
}

/// For the thread that renews a lease. From now on it soon gives up a connection that is silent, and
/// tries a new one. The usual wait for an answer would outlast the lease.
pub fn hurry_this_thread() {
    IS_IN_A_HURRY.set(true);
}

/// When a write reaches the disk. Either way it survives this process once it returns.
#[derive(Clone, Copy, PartialEq)]
pub enum Durability {
    Now,
    /// Within a moment on SQLite, where a loss of power also ends all who relied on it.
    Soon,
}

#[derive(Clone, Copy, PartialEq)]
enum Access {
    /// One snapshot.
    Read,
    /// One statement that only reads, and so needs no transaction.
    Glance,
    /// After and before every other of its kind.
    Serial,
    /// Ordered only by the locks on the rows that it changes.
    Rows,
}

trait Backend: Send + Sync {
    /// A connection inside a new transaction: `idle`, if that still works.
    fn begin(
        &self,
        idle: Option<Box<dyn Connection>>,
        access: Access,
    ) -> Result<Box<dyn Connection>>;

    /// Whether all its writes are serial, whatever their access.
    fn has_one_writer(&self) -> bool;

    /// Returns once what has committed is as durable as asked.
    fn sync(&self, durability: Durability) -> Result<()>;

    /// Whether a commit can be read before it is durable.
    fn shows_before_sync(&self) -> bool {
        false
    }

    /// From now on other processes must not suffer if this one stalls.
    fn share(&self) {}

    /// Why it takes no more writes, if a new process could go on.
    fn fault(&self) -> Option<Error> {
        None
    }

    /// Leaves the database whole. No write is under way, and none may follow.
    fn close(&self) {}

    fn files(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Before the first layout is made in it.
    fn check_fit_for_a_catalog(&self, _: &Transaction) -> Result<()> {
        Ok(())
    }

    /// An expression for a positive number that a copy of the database does not share.
    fn identity(&self) -> String;

    /// Where the database is, without any password.
    fn place(&self) -> String;
}

/// A statement, and each list of parameters to run it with.
pub(crate) type Runs = (String, Vec<Vec<Value>>);

type TakePage<'a> = &'a mut dyn FnMut(Vec<Row>) -> Result<()>;

/// Dropping it rolls its transaction back.
trait Connection: Send {
    fn begin(&mut self, access: Access) -> Result<()>;
    fn script(&mut self, sql: &str) -> Result<()>;
    fn rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>>;
    /// Runs the statement once with each list of parameters. Returns how many rows each changed.
    fn execute(&mut self, sql: &str, each: &[&[Value]]) -> Result<Vec<u64>>;
    fn commit(&mut self) -> Result<()>;

    /// Gives the rows to `take` as they come, [`PAGE_ROWS`] at a time. No page is empty.
    fn pages(&mut self, sql: &str, parameters: &[Value], take: TakePage<'_>) -> Result<()> {
        self.rows(sql, parameters)?.chunks(PAGE_ROWS).try_for_each(|page| take(page.to_vec()))
    }

    /// Runs the last statements of its transaction, and may commit with them.
    fn conclude(&mut self, statements: &[Runs]) -> Result<Vec<Vec<u64>>> {
        let run = |(sql, each): &Runs| match each.is_empty() {
            true => Ok(Vec::new()),
            false => self.execute(sql, &each.iter().map(Vec::as_slice).collect::<Vec<_>>()),
        };
        statements.iter().map(run).collect()
    }

    /// Tells its database, since its server last started, from any other. `None` for a file.
    fn run(&self) -> Option<u64> {
        None
    }

    /// Shortens the wait for each answer in this transaction.
    fn hurry(&mut self) {}

    /// Lifts the bounds on this transaction's time.
    fn take_time(&mut self) -> Result<()> {
        Ok(())
    }
}

/// A handle on the database. Clones share it.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    backend: Box<dyn Backend>,
    pool: pool::Pool,
    /// Serial writes queue here, so that the database's lock has one claimant from this process. If
    /// the process stalls, the others then have only that one to wait out.
    turn: Mutex<()>,
    /// The latest value of each counter that this process has seen committed.
    counters: RwLock<HashMap<String, u64>>,
    /// It has lost commits that this process has seen, as by a failover to a standby that lagged.
    went_back: AtomicBool,
    /// `None` until the layout is up to date.
    seen: Mutex<Option<SeenCommits>>,
    contact: Mutex<periods::Contact>,
    /// The latest revision that is known to be durable.
    synced: AtomicU64,
    /// Tells this handle from those of all other processes.
    holder: String,
}

pub struct Transaction {
    connection: RefCell<Box<dyn Connection>>,
    advanced: RefCell<Vec<(String, u64)>>,
}

impl Database {
    /// Opens a `postgres://` URL or the path of a SQLite file, and brings its layout up to date.
    pub fn open(location: &str) -> Result<Self> {
        let backend: Box<dyn Backend> = match postgres::is_url(location) {
            true => Box::new(postgres::Server::new(location)?),
            false if !address::is_path(location) => return Err(address::invalid()),
            false => Box::new(sqlite::DatabaseFile::open(location.as_ref())?),
        };
        let (pool, turn, counters, went_back, seen, contact, synced) = Default::default();
        let holder = uuid::Uuid::new_v4().to_string();
        let shared =
            Shared { backend, pool, turn, counters, went_back, seen, contact, synced, holder };
        let database = Self(Arc::new(shared));
        crate::migrations::apply(&database)?;
        *database.0.seen.lock() = Some(SeenCommits::default());
        database.observe()?;
        Ok(database)
    }

    pub fn place(&self) -> String {
        self.0.backend.place()
    }

    pub(crate) fn check_fit_for_a_catalog(&self, db: &Transaction) -> Result<()> {
        self.0.backend.check_fit_for_a_catalog(db)
    }

    pub(crate) fn identity(&self) -> String {
        self.0.backend.identity()
    }

    pub(crate) fn files(&self) -> Vec<PathBuf> {
        self.0.backend.files()
    }

    pub(crate) fn fault(&self) -> Option<Error> {
        self.check_memory().err().or_else(|| self.0.backend.fault())
    }

    pub(crate) fn close(&self) {
        let _turn = self.0.turn.try_lock_for(TIME_TO_CLOSE);
        self.0.pool.drain(TIME_TO_CLOSE);
        self.0.backend.close();
    }

    pub(crate) fn share(&self) {
        self.0.backend.share();
    }

    pub(crate) fn holder(&self) -> &str {
        &self.0.holder
    }

    /// Runs `query` on one snapshot.
    pub fn read<T>(&self, mut query: impl FnMut(&Transaction) -> Result<T>) -> Result<T> {
        if !self.0.backend.shows_before_sync() {
            return self.transact(Access::Read, query);
        }
        // Nobody may be shown a change that a loss of power could still take back.
        let (value, revision) =
            self.transact(Access::Read, |db| Ok((query(db)?, db.counter(REVISION)?)))?;
        if revision > self.0.synced.load(Relaxed) {
            let unsynced = |error| Error { state: SqlState::CANNOT_CONNECT_NOW, ..error };
            self.sync(revision).map_err(unsynced)?;
        }
        Ok(value)
    }

    /// Makes all commits so far durable, of which `revision` is one.
    fn sync(&self, revision: u64) -> Result<()> {
        self.0.backend.sync(Durability::Now)?;
        self.0.synced.fetch_max(revision, Relaxed);
        Ok(())
    }

    /// What `read` makes of each row of one query.
    pub(crate) fn glance<T>(
        &self,
        sql: &str,
        parameters: &[Value],
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.transact(Access::Glance, |db| db.map(sql, parameters, &read))
    }

    /// Runs `change` as one transaction, which an error rolls back. Such writes run one at a time
    /// in the whole cluster, so what `change` reads stays true until it commits: keep it short.
    /// It may be called twice, so it must have no other effect.
    ///
    /// After [`SqlState::TRANSACTION_RESOLUTION_UNKNOWN`] it may have committed.
    pub fn write<T>(
        &self,
        durability: Durability,
        change: impl FnMut(&Transaction) -> Result<T>,
    ) -> Result<T> {
        self.write_with(Access::Serial, durability, change)
    }

    /// Like [`Self::write`]. If the answer to its commit is lost, `has_committed` says what became of
    /// it, before this process writes anything else. So it is in doubt only if the database stays away,
    /// or with [`missing_commit`].
    pub(crate) fn write_for_certain<T>(
        &self,
        change: impl Fn(&Transaction) -> Result<T>,
        has_committed: impl Fn(&Transaction, &T) -> Result<bool>,
    ) -> Result<T> {
        let turn = self.take_turn()?;
        let mut made = None;
        repeated(|| {
            let mut run = None;
            let outcome = self.transact(Access::Serial, |db| {
                change(db).map(|it| (made, run) = (Some(it), db.run()))
            });
            let (Err(doubt), Some(value)) = (&outcome, &made) else { return Ok(outcome) };
            if !doubt.is_in_doubt() {
                return Ok(outcome);
            }
            // It gets the lock only once the other has ended. It writes, so that what it has found
            // is as durable as any commit.
            let look = |db: &Transaction| {
                db.advance(SYNCS, 1)?;
                Ok((has_committed(db, value)?, db.run()))
            };
            match repeated(|| self.transact(Access::Serial, look)) {
                Ok((true, _)) => {
                    // If this fails, the next statement's refresh sees the change.
                    let _ = self.observe();
                    Ok(Ok(()))
                }
                Ok((false, asked)) if asked == run => Err(doubt.clone()),
                Ok((false, _)) => Ok(Err(missing_commit())),
                Err(_) => Ok(outcome),
            }
        })??;
        drop(turn);
        self.0.backend.sync(Durability::Now)?;
        made.ok_or_else(|| Error::internal("a write has no value"))
    }

    /// Like [`Self::write`], but beside other writes: only the rows that it changes are locked. It
    /// is for bookkeeping, and must be [safe to repeat](repeated).
    pub fn write_rows<T>(
        &self,
        durability: Durability,
        mut change: impl FnMut(&Transaction) -> Result<T>,
    ) -> Result<T> {
        repeated(|| self.write_with(Access::Rows, durability, &mut change))
    }

    /// Like [`Self::write_rows`], for statements that need no answers. They take one round trip,
    /// so nothing is locked while this process waits for a core. Returns how many rows each run changed.
    pub(crate) fn write_at_once(
        &self,
        durability: Durability,
        statements: impl Fn() -> Vec<Runs>,
    ) -> Result<Vec<Vec<u64>>> {
        self.write_rows(durability, |db| db.connection.borrow_mut().conclude(&statements()))
    }

    /// Whether a write that was to be durable [soon](Durability::Soon) can be [made so](Self::sync_all).
    pub(crate) fn can_sync_later(&self) -> bool {
        self.0.backend.shows_before_sync()
    }

    pub(crate) fn sync_all(&self) -> Result<()> {
        self.sync(self.observed(REVISION))
    }

    /// Looks at all counters, so that caches see what other coordinators have changed.
    pub(crate) fn observe(&self) -> Result<()> {
        self.read_counters().map(|counters| self.saw(counters))
    }

    /// Fails for good once what this process remembers is ahead of the database.
    fn check_memory(&self) -> Result<()> {
        match self.0.went_back.load(Relaxed) {
            true => Err(unavailable(&self.place(), "it has lost commits that it had confirmed")),
            false => Ok(()),
        }
    }

    pub(crate) fn observed(&self, counter: &str) -> u64 {
        self.0.counters.read().get(counter).copied().unwrap_or(0)
    }

    fn saw(&self, counters: Vec<(String, u64)>) {
        for (name, value) in counters {
            let mut known = self.0.counters.write();
            let known = known.entry(name).or_default();
            *known = value.max(*known);
        }
    }

    fn write_with<T>(
        &self,
        access: Access,
        durability: Durability,
        change: impl FnMut(&Transaction) -> Result<T>,
    ) -> Result<T> {
        let value = if access == Access::Serial || self.0.backend.has_one_writer() {
            let _turn = self.take_turn()?;
            self.transact(access, change)?
        } else {
            self.transact(access, change)?
        };
        // With the turn given up, so that other writes do not wait for the disk too.
        match durability {
            Durability::Now => self.sync_all(),
            Durability::Soon => self.0.backend.sync(durability),
        }
        .map(|()| value)
    }

    fn take_turn(&self) -> Result<MutexGuard<'_, ()>> {
        patiently(2 * PATIENCE, |time| self.0.turn.try_lock_for(time)).ok_or_else(|| self.crowded())
    }

    fn crowded(&self) -> Error {
        unavailable(&self.place(), "earlier calls are still waiting for it")
    }

    /// A transaction that the database has dropped, as it does one that stalls, is run once more,
    /// and then for as long as a server is waited for.
    fn transact<T>(
        &self,
        access: Access,
        mut body: impl FnMut(&Transaction) -> Result<T>,
    ) -> Result<T> {
        let loan = patiently(PATIENCE, |time| self.0.pool.lend(access, time));
        let (mut loan, mut again) = (loan.ok_or_else(|| self.crowded())?, false);
        let deadline = waking_time() + PATIENCE;
        loop {
            self.check_memory()?;
            let transaction = Transaction::new(self.begin(loan.connection.take(), access)?);
            if !again && access != Access::Serial && IS_IN_A_HURRY.get() {
                transaction.connection.borrow_mut().hurry();
            }
            let outcome = (self.check_commit_log(&transaction, access))
                .and_then(|()| body(&transaction))
                .and_then(|value| Ok((value, self.log_commit(&transaction)?)));
            let mut connection = transaction.connection.into_inner();
            match outcome.and_then(|value| connection.commit().map(|()| value)) {
                Ok((value, logged)) => {
                    self.note_commits(logged.as_slice());
                    self.note_contact();
                    self.saw(transaction.advanced.into_inner());
                    loan.connection = Some(connection);
                    return Ok(value);
                }
                Err(error) if error.state != SqlState::CANNOT_CONNECT_NOW => return Err(error),
                Err(_) if !again => again = true,
                Err(_) if waking_time() < deadline => std::thread::sleep(TIME_BETWEEN_TRIES),
                Err(error) => return Err(error),
            }
        }
    }
}

impl Transaction {
    fn new(connection: Box<dyn Connection>) -> Self {
        Self { connection: RefCell::new(connection), advanced: RefCell::default() }
    }

    /// See [`Connection::run`].
    pub(crate) fn run(&self) -> Option<u64> {
        self.connection.borrow().run()
    }

    /// On an empty SQLite database, in a temporary file that goes with it. It never commits.
    pub(crate) fn on_scratch_database() -> Result<Self> {
        let mut handle = sqlite::Handle::open("".as_ref())?;
        handle.begin(Access::Serial).map(|()| Self::new(Box::new(handle)))
    }

    /// Returns how many rows it changed.
    pub fn execute(&self, sql: &str, parameters: &[Value]) -> Result<u64> {
        self.execute_each(sql, [parameters])
    }

    /// Runs the statement once with each list of parameters, in one round trip.
    pub fn execute_each<P: AsRef<[Value]>>(
        &self,
        sql: &str,
        each: impl IntoIterator<Item = P>,
    ) -> Result<u64> {
        Ok(self.count_each(sql, each)?.into_iter().sum())
    }

    /// Like [`Self::execute_each`], but returns how many rows each run changed.
    pub(crate) fn count_each<P: AsRef<[Value]>>(
        &self,
        sql: &str,
        each: impl IntoIterator<Item = P>,
    ) -> Result<Vec<u64>> {
        let each: Vec<P> = each.into_iter().collect();
        let each: Vec<&[Value]> = each.iter().map(P::as_ref).collect();
        if each.is_empty() {
            return Ok(Vec::new());
        }
        self.connection.borrow_mut().execute(sql, &each)
    }

    pub fn rows(&self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>> {
        self.connection.borrow_mut().rows(sql, parameters).map(counted)
    }

    /// Gives the rows to `take` a page at a time, in bounded memory. `take` must not use this transaction.
    pub(crate) fn pages(
        &self,
        sql: &str,
        parameters: &[Value],
        mut take: impl FnMut(Vec<Row>) -> Result<()>,
    ) -> Result<()> {
        self.connection.borrow_mut().pages(sql, parameters, &mut |page| take(counted(page)))
    }

    /// What `read` makes of each row.
    pub fn map<T>(
        &self,
        sql: &str,
        parameters: &[Value],
        read: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.rows(sql, parameters)?.iter().map(read).collect()
    }

    /// The first column of the first row, if there is one.
    pub fn value<T: FromValue>(&self, sql: &str, parameters: &[Value]) -> Result<Option<T>> {
        Ok(self.map(sql, parameters, |row| row.get(0))?.into_iter().next())
    }

    /// Adds to a counter, which starts at zero, and returns its new value. Counters give out ids,
    /// and are the versions that a [`Cached`](crate::Cached) is checked against.
    pub fn advance(&self, counter: &str, by: u64) -> Result<u64> {
        let value = self.value(
            "INSERT INTO counters VALUES ($1, $2)
             ON CONFLICT (name) DO UPDATE SET value = counters.value + $2 RETURNING value",
            &crate::values![counter, by],
        )?;
        let value = value.ok_or_else(|| Error::internal("a counter returned nothing"))?;
        self.advanced.borrow_mut().push((counter.to_owned(), value));
        Ok(value)
    }

    pub fn counter(&self, counter: &str) -> Result<u64> {
        let sql = "SELECT value FROM counters WHERE name = $1";
        Ok(self.value(sql, &crate::values![counter])?.unwrap_or(0))
    }

    /// For one that copies the whole catalog.
    pub(crate) fn take_time(&self) -> Result<()> {
        self.connection.borrow_mut().take_time()
    }

    pub(crate) fn script(&self, sql: &str) -> Result<()> {
        self.connection.borrow_mut().script(sql)
    }
}

#[cfg(test)]
thread_local!(pub(crate) static ROWS_READ: std::cell::Cell<usize> = Default::default());

/// Lets tests see how many rows an event costs.
fn counted(rows: Vec<Row>) -> Vec<Row> {
    #[cfg(test)]
    ROWS_READ.set(ROWS_READ.get() + rows.len());
    rows
}

/// Lets `wait` wait for `total` in short turns. A turn counts as no longer than it was meant to be,
/// so the database is not blamed for a time in which this process stood still.
pub fn patiently<T>(total: Duration, mut wait: impl FnMut(Duration) -> Option<T>) -> Option<T> {
    const TURN: Duration = Duration::from_millis(250);
    (0..total.as_millis().div_ceil(TURN.as_millis())).find_map(|_| wait(TURN))
}

/// Makes a write that does no harm if it happens twice, again if the answer to its commit is lost.
/// Its caller is never left in doubt: at worst the database is unavailable.
pub(crate) fn repeated<T>(mut write: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = waking_time() + PATIENCE;
    let mut outcome = write();
    let mut pause = Duration::ZERO;
    while outcome.as_ref().is_err_and(Error::is_in_doubt)
        && (pause.is_zero() || waking_time() < deadline)
    {
        std::thread::sleep(std::mem::replace(&mut pause, TIME_BETWEEN_TRIES));
        outcome = write();
    }
    outcome.map_err(|error| match error.is_in_doubt() {
        true => Error { state: SqlState::CANNOT_CONNECT_NOW, detail: None, ..error },
        false => error,
    })
}

/// The server that was sent a commit has been replaced by one that lacks it. Another coordinator may
/// have passed it on to the replicas. So it has failed only if the catalog is proven current as it is.
pub fn missing_commit() -> Error {
    let message = "the catalog's database was replaced during the commit, and lacks it";
    Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
        .with_detail("A recovery of the catalog may bring it back.")
}

pub(crate) fn unavailable(place: &str, cause: &str) -> Error {
    let message = format!("the catalog database at {place} is unavailable: {cause}");
    Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Try again once it is back.")
}

/// What an error means if it came in place of the answer to a commit.
fn unresolved(error: Error) -> Error {
    match error.state {
        SqlState::CANNOT_CONNECT_NOW => {
            Error { state: SqlState::TRANSACTION_RESOLUTION_UNKNOWN, ..error }
                .with_detail("It was committing, and may have done so.")
        }
        _ => error,
    }
}

#[cfg(test)]
mod loss_tests;
#[cfg(test)]
mod tests;
