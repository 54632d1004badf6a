//! The catalog's part of a backup with rows: the tables, views, users and rights of one moment, as a SQLite file.
//!
//! It has the catalog's layout, so a later version reads it through the ordinary migrations. It lacks all that
//! identifies the cluster: its id, its keys, its disks and its commits.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use pivotwell_protocol::{Bytes, Error, FileId, Result};
use pivotwell_replication::StoredFile;
use pivotwell_snapshot::{FileSource, VersionedFile};

use super::{replace_rows, write_database};
use crate::contents::Contents;
use crate::loaded_files::FileVersions;
use crate::manifests::records::decode;
use crate::{
    AuditEntry, Catalog, Durability, Layout, Manifests, QualifiedName, Table, Transaction,
    is_temporary, values,
};

/// The counter that has the time of the last backup with rows.
const LAST_BACKUP: &str = "last backup";

/// The rows that a backup has. A condition is on the rows of the catalog.
const EXPORTED: &[(&str, &str)] = &[
    ("counters", "true"),
    ("tables", "true"),
    ("table_samples", "true"),
    ("table_counts", "auto_analyze IS NOT NULL"),
    ("stored_tables", "id IN (SELECT id FROM tables)"),
    ("stored_files", "replaced IS NULL AND table_id IN (SELECT id FROM tables)"),
    ("loaded_files", "table_id IN (SELECT id FROM tables)"),
    ("views", "true"),
    ("users", "true"),
    ("user_settings", "true"),
    ("directory", "true"),
    ("audit", "action NOT IN ('LOGIN', 'FAILED LOGIN')"),
];

/// What [`Catalog::export`] has written.
pub struct Export {
    pub tables: usize,
    pub files: Vec<ExportedFile>,
}

#[derive(Clone, Copy)]
pub struct ExportedFile {
    pub id: FileId,
    pub checksum: u64,
    pub size: Bytes,
}

/// An export that has been read back.
pub struct BackedUpCatalog {
    pub(super) contents: Contents,
    manifests: Arc<Manifests>,
    /// By the id of the table.
    pub(super) settings: BTreeMap<i64, TableSettings>,
    pub(super) loaded: BTreeMap<i64, FileVersions>,
    pub(super) audit: Vec<AuditEntry>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TableSettings {
    pub retention: Option<Duration>,
    pub auto_analyze: Option<bool>,
    /// The earliest version of its layout with which any of its files was written.
    pub files_version: Option<u32>,
}

impl ExportedFile {
    pub fn of(record: &pivotwell_snapshot::FileRecord) -> Result<Self> {
        match record.source {
            FileSource::Stored { id, checksum } => Ok(Self { id, checksum, size: record.size }),
            FileSource::Listed(_) => Err(Error::internal("a listed file is not stored")),
        }
    }
}

impl Catalog {
    /// Writes the new file `to`. The caller must keep the stored files from being deleted.
    pub fn export(&self, to: &Path) -> Result<Export> {
        write_database(self.database(), to, |source, target| {
            source.take_time().and_then(|()| target.take_time())?;
            for (table, condition) in EXPORTED {
                replace_rows(source, target, table, condition)?;
            }
            remove_temporary_tables(target)?;
            let mut files = Vec::new();
            target.pages("SELECT record FROM stored_files", &[], |page| {
                page.iter().try_for_each(|row| {
                    let VersionedFile::V1(record) = decode(row, 0)?;
                    ExportedFile::of(&record).map(|it| files.push(it))
                })
            })?;
            let tables = target.value("SELECT count(*) FROM tables", &[])?.unwrap_or(0);
            Ok(Export { tables, files })
        })
    }

    /// For a backup that is complete, and has all that was confirmed by `time`.
    pub fn note_backup(&self, time: DateTime<Utc>) -> Result<()> {
        let sql = "INSERT INTO counters VALUES ($1, $2)
                   ON CONFLICT (name) DO UPDATE SET value = $2 WHERE counters.value < $2";
        let note = |db: &Transaction| db.execute(sql, &values![LAST_BACKUP, time]).map(drop);
        self.database().write_rows(Durability::Now, note).and_then(|()| self.refresh())
    }

    /// As of the last [`Self::refresh`]. It is the start of 1970 if there has been none.
    pub fn last_backup(&self) -> DateTime<Utc> {
        let micros = self.database().observed(LAST_BACKUP);
        DateTime::from_timestamp_micros(micros as i64).unwrap_or_default()
    }
}

fn remove_temporary_tables(db: &Transaction) -> Result<()> {
    for row in db.rows("SELECT id, name FROM tables", &[])? {
        if is_temporary(&QualifiedName::from_text(&row.get::<String>(1)?).schema) {
            for place in [
                "tables WHERE id",
                "stored_tables WHERE id",
                "stored_files WHERE table_id",
                "loaded_files WHERE table_id",
                "table_samples WHERE table_id",
            ] {
                db.execute(&format!("DELETE FROM {place} = $1"), &row.values()[..1])?;
            }
        }
    }
    Ok(())
}

impl BackedUpCatalog {
    /// `path` is the caller's own copy, since reading it brings its layout up to date.
    pub fn read(path: &Path) -> Result<Self> {
        let catalog = Catalog::open(path)?;
        let sql = "SELECT id, (SELECT retention FROM stored_tables WHERE id = tables.id),
                       (SELECT auto_analyze FROM table_counts WHERE table_id = tables.id),
                       (SELECT min(layout_version) FROM stored_files WHERE table_id = tables.id)
                   FROM tables";
        let settings = catalog.database().glance(sql, &[], |row| {
            let (retention, auto_analyze, files_version) = (row.get(1)?, row.get(2)?, row.get(3)?);
            Ok((row.get(0)?, TableSettings { retention, auto_analyze, files_version }))
        })?;
        let audit = catalog.audit().entries(0..u64::MAX, None, i64::MAX as usize)?;
        let loaded = settings.iter().map(|(id, _)| Ok((*id, catalog.loaded_files(*id)?)));
        let found = Self {
            loaded: loaded.collect::<Result<_>>()?,
            contents: catalog.contents()?,
            manifests: catalog.manifests()?,
            settings: settings.into_iter().collect(),
            audit: audit.into_iter().map(|(_, entry)| entry).collect(),
        };
        catalog.close();
        Ok(found)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.contents.tables.values()
    }

    pub fn table(&self, name: &QualifiedName) -> Option<&Arc<Table>> {
        self.contents.tables.get(&name.to_string())
    }

    /// `None` unless it is a stored table.
    pub fn layout(&self, table: &Table) -> Option<&Layout> {
        self.manifests.tables.get(&table.id).map(|it| &it.layout)
    }

    /// In the table's order, each with the disks that held it.
    pub fn files_of(&self, table: &Table) -> impl Iterator<Item = &StoredFile> {
        let entries =
            self.manifests.tables.get(&table.id).into_iter().flat_map(|it| it.files.iter());
        entries.filter_map(|entry| self.manifests.files.get(entry.stored_id()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They describe the cluster, its running queries or its past, and not its present contents.
    const LEFT_OUT: &str = "adaptations backups catalog_replicas cluster cluster_ids coordinators \
        disks epochs first_accounts former_workers gateway_sessions given_up_commits journals \
        last_forced leases listing_uses listings passes pictures purges queries query_warnings \
        secrets table_versions";

    #[test]
    fn each_table_of_the_catalog_is_exported_or_left_out_on_purpose() {
        let exported = EXPORTED.iter().map(|(table, _)| *table);
        let mut named = Vec::from_iter(exported.chain(LEFT_OUT.split_whitespace()));
        let mut made = crate::migrations::tables();
        [&mut named, &mut made].into_iter().for_each(|it| it.sort());
        assert_eq!(named, made);
    }
}
