//! The catalog as a file, which the processes of one machine share.

use std::fs::{File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use pivotwell_protocol::{CommitId, EpochId, Error, Result, SqlState};
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{ErrorCode, OpenFlags, params_from_iter};

use super::log::{self, Log};
use super::log_chain::{draw_tag, has_foreign_log, tag_of};
use super::sqlite_writer::SqliteWriter;
use super::{Access, Backend, Connection, Durability, PAGE_ROWS, Row, Runs, TakePage, Value};

/// How long a [`Durability::Soon`] write waits for others to share its sync.
const SYNC_DELAY: Duration = Duration::from_millis(200);
/// SQLite's own waits for another process's lock grow to 100 ms, for a lock held for far less.
const LOCK_RETRY: Duration = Duration::from_micros(100);
const LOCK_RETRIES: i32 = 40_000;
const CACHED_STATEMENTS: usize = 128;
/// The catalog holds the keys that sign tokens.
const OWNER_ONLY: u32 = 0o600;

pub struct DatabaseFile {
    path: PathBuf,
    /// Keeps the log in being, and folds it into the file in the end.
    anchor: Mutex<Option<rusqlite::Connection>>,
    log: Arc<Log>,
    unsynced: SyncSender<()>,
    sharing: Arc<Sharing>,
    closed: AtomicBool,
}

#[derive(Default)]
struct Sharing {
    shared: AtomicBool,
    /// One is enough, since the threads take turns.
    idle_sqlite_writer: Mutex<Option<SqliteWriter>>,
}

/// Reads the file directly. Once the file is shared, writes go through the SQLite writer process.
struct Desk {
    own: Handle,
    sharing: Arc<Sharing>,
    sqlite_writer: Option<SqliteWriter>,
}

pub struct Handle {
    path: PathBuf,
    connection: rusqlite::Connection,
    /// How many rows it had changed when its transaction began. `None` once a script has run in that.
    changes_before: Option<u64>,
}

impl DatabaseFile {
    pub fn open(given: &Path) -> Result<Self> {
        if has_foreign_log(given).map_err(|error| unusable(given, &error))? {
            let log = log::log_of(given);
            let cause = format!("{} is the log of another file", log.display());
            return Err(unusable(given, &cause).with_hint(
                "That log has the catalog's latest commits. Keep the two files together: put the \
                 catalog back, or move the log to where the catalog went. If that file is lost, move \
                 the log away, start on a backup, and run ALTER SYSTEM RECOVER CATALOG.",
            ));
        }
        let path = &create(given).map_err(|error| unusable(given, &error))?;
        // Two processes that both turn a new file to its log would deadlock, and one would fail.
        let _first = File::create(log::with_suffix(path, log::LOCK))
            .and_then(|lock| lock.lock().and_then(|()| make_private(path)).map(|()| lock))
            .map_err(|error| unusable(path, &error))?;
        if !log::has_commits_in_log(path) {
            crate::backup::check_seal(path).map_err(|error| unusable(path, &error))?;
        }
        let anchor = connect(path).and_then(|anchor| {
            anchor.pragma_update(None, "journal_mode", "WAL")?;
            // All copies from before the first tag look alike, so no log that lasts may begin on one.
            if tag_of(&anchor)? == 0 {
                anchor.execute_batch("BEGIN IMMEDIATE")?;
                draw_tag(&anchor).and_then(|()| anchor.execute_batch("COMMIT"))?;
            }
            Ok(anchor)
        });
        let anchor = anchor.map_err(|error| failed(path, &error))?;
        let log = Arc::new(Log::open(path).map_err(|error| unusable(path, &error))?);
        // An earlier process may have failed to sync a part of the log that memory still has.
        fold_log(&anchor, Duration::ZERO).map_err(|error| failed(path, &error))?;
        let ((unsynced, wakeups), behind) = (sync_channel(1), log.clone());
        let syncing = std::thread::Builder::new().name("catalog-sync".into());
        syncing.spawn(move || sync_behind(&behind, &wakeups)).map_err(|it| unusable(path, &it))?;
        let (anchor, sharing) = (Mutex::new(Some(anchor)), Arc::default());
        Ok(Self { path: path.clone(), anchor, log, unsynced, sharing, closed: false.into() })
    }

    /// Its coordinator is stopping or about to start again, unless the catalog is gone. A client
    /// should then try another.
    fn refusal(&self, cause: &std::io::Error) -> Error {
        match (self.closed.load(Relaxed), self.log.catalog_is_in_place()) {
            (true, _) => Error::shutting_down(),
            (_, true) => {
                Error { state: SqlState::CANNOT_CONNECT_NOW, ..unusable(&self.path, cause) }
            }
            (_, false) => unusable(&self.path, cause),
        }
    }
}

/// Writes all that the catalog at `from` has, with its log, to the empty file `to`.
pub fn copy_with_log(from: &Path, to: &Path) -> Result<()> {
    rusqlite::Connection::open_with_flags(from, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .and_then(|source| source.execute("VACUUM INTO ?1", [to.to_string_lossy()]).map(drop))
        .map_err(|error| failed(from, &error))
}

/// Makes a file that nobody has open one that has no log, and so takes no other's for its own.
pub fn detach_from_log(path: &Path) -> Result<()> {
    let detached = connect(path).and_then(|it| it.pragma_update(None, "journal_mode", "DELETE"));
    detached.map_err(|error| failed(path, &error))
}

/// Whether the SQLite file has the layout of a catalog.
pub fn is_catalog(path: &Path) -> bool {
    Handle::open(path).and_then(|mut it| it.rows("SELECT 1 FROM migrations", &[])).is_ok()
}

/// Of the catalog in this file, which is only read. `None` if no coordinator has ever used it.
pub fn cluster_of(path: &Path) -> Result<Option<String>> {
    rusqlite::Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .and_then(|it| it.query_row("SELECT max(id) FROM cluster", [], |row| row.get(0)))
        .map_err(|error| failed(path, &error))
}

/// The cluster id that it had last. An earlier version's file has only its [first](cluster_of).
pub fn latest_cluster_id_of(path: &Path) -> Option<String> {
    let file =
        rusqlite::Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).ok()?;
    file.query_row("SELECT id FROM cluster_ids ORDER BY age LIMIT 1", [], |row| row.get(0)).ok()
}

/// `None` also if the file is no catalog.
pub fn last_commit_of(path: &Path) -> Option<CommitId> {
    let file =
        rusqlite::Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).ok()?;
    let sql = "SELECT committed, id FROM epochs ORDER BY committed DESC LIMIT 1";
    let (revision, epoch): (i64, i64) = file.query_row(sql, [], |row| row.try_into()).ok()?;
    Some(CommitId { revision: revision as u64, epoch: EpochId(epoch as u64) })
}

impl Backend for DatabaseFile {
    fn begin(
        &self,
        idle: Option<Box<dyn Connection>>,
        access: Access,
    ) -> Result<Box<dyn Connection>> {
        if idle.is_none() || matches!(access, Access::Serial | Access::Rows) {
            self.log.check().map_err(|cause| self.refusal(&cause))?;
        }
        let mut connection = match idle {
            Some(idle) => idle,
            None => {
                let (own, sharing) = (Handle::open(&self.path)?, self.sharing.clone());
                Box::new(Desk { own, sharing, sqlite_writer: None })
            }
        };
        connection.begin(access)?;
        Ok(connection)
    }

    fn has_one_writer(&self) -> bool {
        true
    }

    fn sync(&self, durability: Durability) -> Result<()> {
        match durability {
            Durability::Now => self.log.sync().map_err(|error| Error {
                state: SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                ..unusable(&self.path, &error)
            }),
            // A full channel means that a sync is already due.
            Durability::Soon => self.unsynced.try_send(()).or(Ok(())),
        }
    }

    fn shows_before_sync(&self) -> bool {
        true
    }

    fn share(&self) {
        self.sharing.shared.store(true, Relaxed);
    }

    fn fault(&self) -> Option<Error> {
        // Opened anew under its name, a catalog that has been moved would be an empty one.
        let fault = self.log.check().err().filter(|_| self.log.catalog_is_in_place());
        fault.map(|fault| unusable(&self.path, &fault))
    }

    fn close(&self) {
        // After a failed sync the log may have a hole, which only its next opening looks for.
        let is_whole = self.log.check().is_ok() || !self.log.is_in_place();
        self.closed.store(true, Relaxed);
        self.log.fail("it has been closed".into());
        self.sharing.idle_sqlite_writer.lock().take();
        let Some(anchor) = self.anchor.lock().take() else { return };
        if !is_whole {
            return std::mem::forget(anchor);
        }
        if let Err(error) = fold_log(&anchor, super::TIME_TO_CLOSE) {
            tracing::warn!(%error, "the catalog's log is left beside it");
        }
    }

    fn files(&self) -> Vec<PathBuf> {
        log::files_of(&self.path).into()
    }

    /// The file's time of birth, or else its inode.
    fn identity(&self) -> String {
        let Ok(file) = self.path.metadata() else { return "1".into() };
        let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        (born.map_or(file.ino(), |at| at.as_nanos() as u64) % (1 << 62) + 1).to_string()
    }

    fn place(&self) -> String {
        self.path.display().to_string()
    }
}

impl Desk {
    fn current(&mut self) -> &mut dyn Connection {
        self.sqlite_writer.as_mut().map_or(&mut self.own, |sqlite_writer| sqlite_writer)
    }
}

impl Connection for Desk {
    fn begin(&mut self, access: Access) -> Result<()> {
        if matches!(access, Access::Serial | Access::Rows) && self.sharing.shared.load(Relaxed) {
            let idle = self.sharing.idle_sqlite_writer.lock().take_if(SqliteWriter::is_alive);
            self.sqlite_writer =
                Some(idle.map_or_else(|| SqliteWriter::start(&self.own.path), Ok)?);
        }
        self.current().begin(access)
    }

    fn script(&mut self, sql: &str) -> Result<()> {
        self.current().script(sql)
    }

    fn rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>> {
        self.current().rows(sql, parameters)
    }

    fn pages(&mut self, sql: &str, parameters: &[Value], take: TakePage<'_>) -> Result<()> {
        self.current().pages(sql, parameters, take)
    }

    fn execute(&mut self, sql: &str, each: &[&[Value]]) -> Result<Vec<u64>> {
        self.current().execute(sql, each)
    }

    fn conclude(&mut self, statements: &[Runs]) -> Result<Vec<Vec<u64>>> {
        self.current().conclude(statements)
    }

    fn commit(&mut self) -> Result<()> {
        self.current().commit()?;
        if let Some(sqlite_writer) = self.sqlite_writer.take() {
            *self.sharing.idle_sqlite_writer.lock() = Some(sqlite_writer);
        }
        Ok(())
    }
}

impl Handle {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = connect(path).map_err(|error| failed(path, &error))?;
        Ok(Self { path: path.to_owned(), connection, changes_before: None })
    }

    fn prepared<T>(
        &self,
        sql: &str,
        run: impl FnOnce(&mut rusqlite::Statement) -> rusqlite::Result<T>,
    ) -> Result<T> {
        let clock = "CAST(unixepoch('subsec') * 1000000 AS INTEGER)";
        let sql = sql.replace('$', "?").replace("now_micros()", clock);
        let sql = sql.replace("timeline()", "NULL").replace("may_lose_commits()", "false");
        let outcome = self.connection.prepare_cached(&sql).and_then(|mut it| run(&mut it));
        outcome.map_err(|error| failed(&self.path, &error))
    }
}

impl Connection for Handle {
    fn begin(&mut self, access: Access) -> Result<()> {
        let sql = match access {
            Access::Glance | Access::Read => "BEGIN",
            Access::Serial | Access::Rows => "BEGIN IMMEDIATE",
        };
        self.changes_before = Some(self.connection.total_changes());
        self.execute(sql, &[&[]]).map(drop)
    }

    fn script(&mut self, sql: &str) -> Result<()> {
        self.changes_before = None;
        self.connection.execute_batch(sql).map_err(|error| failed(&self.path, &error))
    }

    fn rows(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>> {
        self.prepared(sql, |it| it.query_map(params_from_iter(parameters), read_row)?.collect())
    }

    fn pages(&mut self, sql: &str, parameters: &[Value], take: TakePage<'_>) -> Result<()> {
        self.prepared(sql, |statement| {
            let mut rows = statement.query_map(params_from_iter(parameters), read_row)?.peekable();
            let mut taken = Ok(());
            while taken.is_ok() && rows.peek().is_some() {
                taken = take(rows.by_ref().take(PAGE_ROWS).collect::<rusqlite::Result<_>>()?);
            }
            Ok(taken)
        })?
    }

    fn execute(&mut self, sql: &str, each: &[&[Value]]) -> Result<Vec<u64>> {
        self.prepared(sql, |statement| {
            each.iter().map(|it| Ok(statement.execute(params_from_iter(*it))? as u64)).collect()
        })
    }

    fn commit(&mut self) -> Result<()> {
        if self.changes_before != Some(self.connection.total_changes()) {
            draw_tag(&self.connection).map_err(|error| failed(&self.path, &error))?;
        }
        self.execute("COMMIT", &[&[]]).map(drop)
    }
}

impl rusqlite::ToSql for Value {
    fn to_sql(&self, to: Assign) -> rusqlite::Result<()> {
        match self {
            Self::Integer(integer) => integer.to_sql(to),
            Self::Real(real) => real.to_sql(to),
            Self::Text(text) => text.to_sql(to),
            Self::Blob(blob) => blob.as_deref().map_or(ValueRef::Null, ValueRef::Blob).to_sql(to),
        }
    }
}

fn read_row(row: &rusqlite::Row) -> rusqlite::Result<Row> {
    let width = row.as_ref().column_count();
    let mut values = Vec::with_capacity(width);
    for at in 0..width {
        values.push(column(row.get_ref(at)?));
    }
    Ok(Row(values))
}

fn column(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => Value::Integer(None),
        ValueRef::Integer(integer) => Value::Integer(Some(integer)),
        ValueRef::Real(real) => Value::Real(Some(real)),
        ValueRef::Text(text) => Value::Text(Some(String::from_utf8_lossy(text).into_owned())),
        ValueRef::Blob(blob) => Value::Blob(Some(bytes::Bytes::copy_from_slice(blob))),
    }
}

fn connect(path: &Path) -> rusqlite::Result<rusqlite::Connection> {
    let mut connection = rusqlite::Connection::open(path)?;
    connection.busy_handler(Some(|retries| {
        std::thread::sleep(LOCK_RETRY);
        retries < LOCK_RETRIES
    }))?;
    connection.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
    connection.pragma_update(None, "foreign_keys", "ON")?;
    connection.pragma_update(None, "synchronous", "NORMAL")?;
    // The write that triggers a checkpoint waits for the disk, so make those rare.
    connection.pragma_update(None, "wal_autocheckpoint", 8192)?;
    connection.pragma_update(None, "journal_size_limit", 64 << 20)?;
    Ok(connection)
}

/// Moves the log's commits into the file and empties it, as far as other connections let it.
fn fold_log(connection: &rusqlite::Connection, patience: Duration) -> rusqlite::Result<()> {
    connection.busy_timeout(patience)?;
    connection.pragma(None, "wal_checkpoint", "TRUNCATE", |_| Ok(()))
}

/// Makes the file if need be, and returns its real path.
fn create(path: &Path) -> std::io::Result<PathBuf> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    // One that exists is not opened, since closing it would drop the locks that SQLite has on it.
    if !path.exists() {
        File::options().append(true).create(true).mode(OWNER_ONLY).open(path)?;
    }
    path.canonicalize()
}

/// SQLite gives its journals the mode of the file.
fn make_private(path: &Path) -> std::io::Result<()> {
    for file in log::files_of(path) {
        if file.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o077 != 0) {
            match std::fs::set_permissions(file, Permissions::from_mode(OWNER_ONLY)) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Syncs the log shortly after each write, which bounds what a power cut can take.
fn sync_behind(log: &Log, wakeups: &Receiver<()>) {
    while wakeups.recv().is_ok() {
        std::thread::sleep(SYNC_DELAY);
        // The log remembers a failure, and every later write reports it.
        let _ = log.sync();
    }
}

fn unusable(path: &Path, cause: &dyn std::fmt::Display) -> Error {
    let message = format!("the catalog {} cannot be used: {cause}", path.display());
    Error::new(SqlState::IO_ERROR, message)
}

fn failed(path: &Path, error: &rusqlite::Error) -> Error {
    let state = match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => SqlState::DISK_FULL,
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => SqlState::DATA_CORRUPTED,
        Some(ErrorCode::DatabaseBusy) => SqlState::CANNOT_CONNECT_NOW,
        _ => SqlState::IO_ERROR,
    };
    Error { state, ..unusable(path, error) }
}
