//! The files that `COPY` has loaded into each stored table.
//!
//! A file's record commits with its rows, so a load of new files takes each exactly once, however often it is
//! repeated. Records belong to a table's id. So `TRUNCATE` and `CREATE OR REPLACE` forget them with the rows,
//! and `UNDROP` brings them back. A table that is written again from another's rows inherits its records.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::Result;

use crate::contents::{Edit, conflict_for};
use crate::manifests::REVISION;
use crate::{Catalog, Transaction, values};

/// By each file's location, a text that changes when the file does.
pub type FileVersions = BTreeMap<String, String>;

/// The records that the table of this id had at this revision.
#[derive(Clone, Copy)]
pub struct LoadHistory {
    pub table: i64,
    pub revision: u64,
}

/// The files of one `COPY`.
pub(crate) struct FileLoad {
    pub files: FileVersions,
    /// It must not commit if another has loaded one of them meanwhile.
    pub are_new: bool,
}

/// What a transaction adds to the records of one table.
#[derive(Clone, Default)]
pub(crate) struct Loads {
    pub inherited: Option<LoadHistory>,
    pub own: Vec<Arc<FileLoad>>,
}

impl LoadHistory {
    pub(crate) fn latest(table: i64) -> Self {
        Self { table, revision: i64::MAX as u64 }
    }
}

impl Catalog {
    /// With those of the transaction.
    pub fn loaded_files(&self, table: i64) -> Result<FileVersions> {
        let loads = self.uncommitted(|it| it.loads.get(&table).cloned()).flatten();
        let Loads { inherited, own } = loads.unwrap_or_default();
        let LoadHistory { table, revision } = inherited.unwrap_or(LoadHistory::latest(table));
        let sql =
            "SELECT location, version FROM loaded_files WHERE table_id = $1 AND revision <= $2";
        let committed = self
            .database()
            .read(|db| db.map(sql, &values![table, revision], |it| Ok((it.get(0)?, it.get(1)?))))?;
        Ok(committed.into_iter().chain(own.iter().flat_map(|it| it.files.clone())).collect())
    }

    /// The transaction has just appended the rows of these `files`.
    pub fn note_loaded(&self, table: i64, files: FileVersions, are_new: bool) -> Result<()> {
        self.edit([Edit::Load { table, load: Arc::new(FileLoad { files, are_new }) }])
    }

    /// The transaction has just filled the table of this `name` with the rows of an earlier version.
    pub fn inherit_loads(&self, name: &str, from: LoadHistory) -> Result<()> {
        self.edit([Edit::InheritLoads { table: self.existing_table(name)?.id, from }])
    }
}

/// After an error, `db` must roll back.
pub(crate) fn save(db: &Transaction, loads: &BTreeMap<i64, Loads>) -> Result<()> {
    for (table, Loads { inherited, own }) in loads {
        let revision = db.counter(REVISION)?;
        if let Some(from) = inherited {
            let sql = "INSERT INTO loaded_files SELECT $1, digest, location, version, revision, $4
                       FROM loaded_files WHERE table_id = $2 AND revision <= $3";
            db.execute(sql, &values![table, from.table, from.revision, revision])?;
        }
        for FileLoad { files, are_new } in own.iter().map(Arc::as_ref) {
            let otherwise =
                if *are_new { "NOTHING" } else { "UPDATE SET version = $4, changed = $5" };
            let sql = format!(
                "INSERT INTO loaded_files VALUES ($1, $2, $3, $4, $5, $5)
                 ON CONFLICT (table_id, digest) DO {otherwise}"
            );
            let rows = files.iter().map(|(location, version)| {
                let digest = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(location.as_bytes()));
                values![table, digest, location, version, revision]
            });
            if db.execute_each(&sql, rows)? < files.len() as u64 {
                return Err(conflict_for("Another COPY has loaded one of the same files.".into()));
            }
        }
    }
    Ok(())
}

/// For a table of which no version is left.
pub(crate) fn forget(db: &Transaction, table: i64) -> Result<()> {
    db.execute("DELETE FROM loaded_files WHERE table_id = $1", &values![table]).map(drop)
}
