//! The SQLite file: who owns it, how its layout is upgraded, and how durable each write is.
//!
//! There is one writing connection. Each read has a connection of its own on the write-ahead log,
//! so no read, however long, holds up a write.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior};

/// A database has had as many of these applied as its `user_version` says. Only ever append.
const MIGRATIONS: &[&str] = &[include_str!("migrations/1-first.sql")];

/// How long a [`Durability::Soon`] write waits for others to share its sync.
const SYNC_DELAY: Duration = Duration::from_millis(200);

const IDLE_READERS: usize = 4;

/// When a write reaches the disk. Either way it survives the process once it returns.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Durability {
    Now,
    Soon,
}

pub(crate) struct Database {
    path: PathBuf,
    idle_readers: Mutex<Vec<Connection>>,
    writer: Mutex<Connection>,
    unsynced: SyncSender<()>,
    /// Last, so that it is released only after the connections have closed.
    _ownership: File,
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let ownership = claim(path)?;
        let writer = connect_writer(path).map_err(|error| failed(path, error))?;
        let (unsynced, wakeups) = sync_channel(1);
        let own_path = path.to_owned();
        std::thread::Builder::new()
            .name("catalog-sync".into())
            .spawn(move || sync_behind(&own_path, &wakeups))
            .map_err(|error| unusable(path, &error))?;
        let database = Self {
            path: path.to_owned(),
            idle_readers: Mutex::default(),
            writer: Mutex::new(writer),
            unsynced,
            _ownership: ownership,
        };
        database.migrate()?;
        Ok(database)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Runs `change` as one transaction.
    pub fn write<T>(
        &self,
        durability: Durability,
        change: impl FnOnce(&Transaction) -> rusqlite::Result<T>,
    ) -> Result<T> {
        let outcome = transact(&mut self.writer.lock(), change);
        let value = outcome.map_err(|error| failed(&self.path, error))?;
        match durability {
            // With the writer released, so that the history does not wait for the disk too.
            Durability::Now => {
                sync_log(&self.path).map_err(|error| unusable(&self.path, &error))?
            }
            // A full channel means that a sync is already due.
            Durability::Soon => self.unsynced.try_send(()).unwrap_or(()),
        }
        Ok(value)
    }

    pub fn read<T>(&self, query: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T> {
        let idle = self.idle_readers.lock().pop();
        let reader = idle.map_or_else(|| Connection::open(&self.path), Ok);
        let outcome = reader.and_then(|reader| {
            let found = query(&reader)?;
            let mut idle = self.idle_readers.lock();
            if idle.len() < IDLE_READERS {
                idle.push(reader);
            }
            Ok(found)
        });
        outcome.map_err(|error| failed(&self.path, error))
    }

    fn migrate(&self) -> Result<()> {
        let applied: u32 =
            self.read(|db| db.pragma_query_value(None, "user_version", |row| row.get(0)))?;
        let Some(pending) = MIGRATIONS.get(applied as usize..) else {
            let message = format!("the catalog {} is from a newer Pivotwell", self.path.display());
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Start the version that last used it, or a later one."));
        };
        for (version, migration) in (applied + 1..).zip(pending) {
            self.write(Durability::Now, |db| {
                db.execute_batch(migration)?;
                db.pragma_update(None, "user_version", version)
            })?;
        }
        Ok(())
    }
}

/// Takes the lock that makes this process the catalog's only owner. It ends with the process.
fn claim(path: &Path) -> Result<File> {
    let lock = path
        .parent()
        .map_or(Ok(()), std::fs::create_dir_all)
        .and_then(|()| File::create(with_suffix(path, ".lock")))
        .map_err(|error| unusable(path, &error))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(unusable(path, &"another coordinator is using it")
            .with_hint("Stop that coordinator, or give this one a catalog of its own.")),
        Err(TryLockError::Error(error)) => Err(unusable(path, &error)),
    }
}

fn connect_writer(path: &Path) -> rusqlite::Result<Connection> {
    let writer = Connection::open(path)?;
    writer.pragma_update(None, "journal_mode", "WAL")?;
    writer.pragma_update(None, "synchronous", "NORMAL")?;
    // The write that triggers a checkpoint waits for the disk, so make those rare.
    writer.pragma_update(None, "wal_autocheckpoint", 8192)?;
    writer.pragma_update(None, "journal_size_limit", 64 << 20)?;
    Ok(writer)
}

fn transact<T>(
    writer: &mut Connection,
    change: impl FnOnce(&Transaction) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let value = change(&transaction)?;
    transaction.commit()?;
    Ok(value)
}

/// Makes every commit so far durable: each is in the log, or was synced when it was checkpointed.
fn sync_log(path: &Path) -> std::io::Result<()> {
    // SQLite keeps no locks on this file, so opening and closing it disturbs none.
    File::open(with_suffix(path, "-wal"))?.sync_data()
}

/// Syncs the log shortly after each write, which bounds what a power cut can take.
fn sync_behind(path: &Path, wakeups: &Receiver<()>) {
    while wakeups.recv().is_ok() {
        std::thread::sleep(SYNC_DELAY);
        // The log is gone once the database has been closed.
        if let Err(error) = sync_log(path)
            && error.kind() != std::io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "the query history could not be synced");
        }
    }
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

fn unusable(path: &Path, cause: &dyn std::fmt::Display) -> Error {
    let message = format!("the catalog {} cannot be used: {cause}", path.display());
    Error::new(SqlState::IO_ERROR, message)
}

fn failed(path: &Path, error: rusqlite::Error) -> Error {
    let state = match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => SqlState::DISK_FULL,
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => SqlState::DATA_CORRUPTED,
        _ => SqlState::IO_ERROR,
    };
    Error { state, ..unusable(path, &error) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_owner_is_refused_until_the_first_is_gone() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/catalog.db");
        let first = Database::open(&path).unwrap();
        let refusal = Database::open(&path).err().unwrap();
        assert!(refusal.message.contains("another coordinator"), "{refusal}");
        drop(first);
        Database::open(&path).unwrap();
    }

    #[test]
    fn a_catalog_from_a_newer_version_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("catalog.db");
        let database = Database::open(&path).unwrap();
        database.write(Durability::Now, |db| db.pragma_update(None, "user_version", 999)).unwrap();
        drop(database);
        assert_eq!(Database::open(&path).err().unwrap().state, SqlState::FEATURE_NOT_SUPPORTED);
    }

    #[test]
    fn a_read_in_progress_holds_up_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::open(&folder.path().join("catalog.db")).unwrap();
        let insert = |db: &Transaction| db.execute("INSERT INTO query_ids VALUES (7)", []);
        let rows_after_the_first = database.read(|db| {
            let mut statement = db.prepare("SELECT * FROM query_ids")?;
            let mut rows = statement.query_map([], |_| Ok(()))?;
            rows.next();
            database.write(Durability::Now, insert).unwrap();
            Ok(rows.count())
        });
        assert_eq!(rows_after_the_first.unwrap(), 0);
    }
}
