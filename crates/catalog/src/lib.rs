//! What a cluster remembers: its tables, their statistics, and the history of its queries with
//! their adaptations. It is one SQLite database, owned by one process at a time.
//!
//! A change to a table is on disk before it is confirmed. A change to the history is in the
//! operating system's hands before it is confirmed, so it survives the death of the process, and
//! reaches the disk a moment later. No crash of either kind makes a query id come round again.

mod database;
mod history;
mod statistics;
mod tables;

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::Result;

use database::Database;
pub use history::{AdaptationRecord, QueryFilter, QueryRecord, QueryState};
pub use statistics::{ColumnStatistics, Statistics};
pub use tables::{Table, TableDefinition};

/// A handle on the catalog. Clones share it. Every call is synchronous.
#[derive(Clone)]
pub struct Catalog(Arc<Shared>);

struct Shared {
    database: Database,
    tables: tables::Registry,
    query_ids: Mutex<history::QueryIds>,
}

impl Catalog {
    /// Opens the database file at `path`, making it and its folder if need be. Queries that the
    /// last owner left unfinished become failed.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let database = Database::open(path.as_ref())?;
        history::fail_abandoned(&database)?;
        let tables = tables::Registry::load(&database)?;
        let query_ids = Mutex::new(history::QueryIds::resume(&database)?);
        Ok(Self(Arc::new(Shared { database, tables, query_ids })))
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Catalog").field(&self.0.database.path()).finish()
    }
}
