//! Reads the rows that have changed since some revision, to go forward to now or back to then.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};
use std::thread;

use imbl::OrdSet;
use pivotwell_protocol::{Error, FileId, Result};
use pivotwell_replication::{FileIndex, StoredFile};
use pivotwell_snapshot::{FileEntry, FileTree};

use super::kept::{backed_up_until, purged_since};
use super::records::{CHANGED_FILES, read_file};
use super::{Layout, Manifest, ManifestStore, Manifests, REVISION, Retained};
use crate::{Row, Transaction, values};

/// So many files are worth the start of a thread.
const MANY_FILES: usize = 4096;
/// How far the reading of rows may be ahead of their decoding.
const PAGES_AHEAD: usize = 8;

impl ManifestStore {
    pub(super) fn catch_up(&self, db: &Transaction, old: &Manifests) -> Result<Manifests> {
        let backups = db.map("SELECT earliest, latest FROM backups ORDER BY 1, 2", &[], |row| {
            Ok(row.get(0)?..=row.get::<Option<u64>>(1)?.unwrap_or(u64::MAX))
        })?;
        let (revision, disks) = (db.counter(REVISION)?, self.disks.read_within(db)?);
        let mut new = Manifests { revision, disks, backups, ..old.clone() };
        if new.backups != old.backups {
            new.sort_replaced_files();
        }
        let sql = "SELECT id, purged, changed, dropped, copies, layout, name, appended,
                       valid_from, retention, oldest_ended, oldest_valid_to, relation, owner, next_row
                   FROM stored_tables WHERE changed > $1";
        let changed = db.rows(sql, &values![old.revision])?;
        // All removals come first, since a commit moves files from a write's manifest to a table's.
        let mut unknown = 0;
        for row in &changed {
            let (table, purged): (i64, u64) = (row.get(0)?, row.get(1)?);
            if purged > old.revision {
                new.forget(table);
            }
            unknown += usize::from(!new.tables.contains_key(&table));
        }
        if db.value("SELECT count(*) FROM stored_tables", &[])? != Some(new.tables.len() + unknown)
        {
            let left: Vec<i64> = db.map("SELECT id FROM stored_tables", &[], |row| row.get(0))?;
            let left = HashSet::<_>::from_iter(left);
            old.tables.keys().filter(|id| !left.contains(id)).for_each(|&id| new.forget(id));
        }
        for row in &changed {
            let table = row.get(0)?;
            let known = new.tables.get(&table).map(|it| Manifest::clone(it)).unwrap_or_default();
            let since = known.changed;
            // Its table is unreadable too then, and its files are still looked after.
            let copies = row.get(4)?;
            let layout = Layout::decode(copies, &row.get::<bytes::Bytes>(5)?)
                .unwrap_or_else(|_| Layout { copies, ..Layout::default() });
            let files = read_changed_files(db, table, layout.copies, since)?;
            let (changed, dropped) = (row.get(2)?, row.get(3)?);
            let (name, appended) = (row.get(6)?, row.get(7)?);
            let (retained, next_row) = (Retained::read(row, 8)?, row.get(14)?);
            let mut manifest =
                Manifest { name, layout, changed, appended, dropped, next_row, retained, ..known };
            let purged = if since > 0 { purged_since(db, table, since)? } else { Vec::new() };
            manifest.apply(purged, files, &mut new.files, &new.backups);
            new.tables.insert(table, Arc::new(manifest));
        }
        Ok(new)
    }

    /// The files that one `revision` added to a table, as they are now, even if they have been replaced.
    pub fn files_added_at(&self, table: i64, revision: u64) -> Result<FileTree> {
        let sql = format!("{CHANGED_FILES} AND added = $3");
        let entry = |row: &Row| read_file(row, table, 0, u64::MAX).map(|(_, file)| file.entry);
        let entries = self
            .database
            .read(|db| db.map(&sql, &values![table, revision - 1, revision], entry))?;
        Ok(entries.into_iter().collect())
    }

    /// The files that the table of this `manifest` had at an earlier `revision`, as far as their rows are
    /// left. The caller must check the tree's digest.
    pub fn files_as_of(&self, table: i64, manifest: &Manifest, revision: u64) -> Result<FileTree> {
        self.database.read(|db| {
            let (mut removed, mut added) = (Vec::new(), Vec::new());
            db.pages(CHANGED_FILES, &values![table, revision], |page| {
                for row in &page {
                    let (_, StoredFile { entry, replaced, .. }) =
                        read_file(row, table, 0, revision)?;
                    match entry.added <= revision && replaced.is_none_or(|at| at > revision) {
                        true => added.push(entry),
                        false => removed.push(entry.key()),
                    }
                }
                Ok(())
            })?;
            Ok(manifest.files.apply(&removed, added))
        })
    }
}

/// Beyond the first few pages, another thread decodes the rows while this one reads on.
fn read_changed_files(
    db: &Transaction,
    table: i64,
    copies: usize,
    since: u64,
) -> Result<Vec<(FileId, StoredFile)>> {
    let decode = move |row: Row| read_file(&row, table, copies, u64::MAX);
    thread::scope(|scope| {
        let (mut first, mut helper) = (Vec::new(), None);
        db.pages(CHANGED_FILES, &values![table, since], |page| {
            if first.len() < MANY_FILES {
                return page.into_iter().try_for_each(|row| decode(row).map(|it| first.push(it)));
            }
            let (pages, _) = helper.get_or_insert_with(|| {
                let (pages, to_decode) = mpsc::sync_channel::<Vec<Row>>(PAGES_AHEAD);
                let decoding = move || to_decode.into_iter().flatten().map(decode).collect();
                (pages, scope.spawn::<_, Result<Vec<_>>>(decoding))
            });
            // If the helper has failed, joining it gives the error.
            pages.send(page).or(Ok(()))
        })?;
        let Some((pages, decoding)) = helper else { return Ok(first) };
        drop(pages);
        let mut all = decoding.join().map_err(|_| Error::internal("decoding files panicked"))??;
        all.append(&mut first);
        Ok(all)
    })
}

impl Manifests {
    fn forget(&mut self, table: i64) {
        let Some(manifest) = self.tables.remove(&table) else { return };
        let replaced = manifest.all_replaced().map(|(_, id)| *id);
        self.files.remove(manifest.files.iter().filter_map(|it| it.stored_id()).chain(replaced));
    }

    /// For when the backups have changed.
    fn sort_replaced_files(&mut self) {
        for (&table, manifest) in &self.tables.clone() {
            let (replaced, backed_up, history) = Default::default();
            let mut sorted = Manifest { replaced, backed_up, history, ..Manifest::clone(manifest) };
            for &(at, id) in manifest.all_replaced() {
                self.files.get(id).map(|file| sorted.set_for(file, &self.backups).insert((at, id)));
            }
            self.tables.insert(table, Arc::new(sorted));
        }
    }
}

impl Manifest {
    /// Where a replaced file belongs.
    fn set_for(
        &mut self,
        file: &StoredFile,
        backups: &[RangeInclusive<u64>],
    ) -> &mut OrdSet<(u64, FileId)> {
        match file.is_history {
            _ if is_backed_up(file, backups) => &mut self.backed_up,
            true => &mut self.history,
            false => &mut self.replaced,
        }
    }

    /// Forgets the `purged` files, and takes the `changed` ones in place of any with their ids.
    fn apply(
        &mut self,
        purged: Vec<FileId>,
        changed: Vec<(FileId, StoredFile)>,
        index: &mut FileIndex,
        backups: &[RangeInclusive<u64>],
    ) {
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for &id in purged.iter().chain(changed.iter().map(|(id, _)| id)) {
            let Some(StoredFile { entry, replaced, .. }) = index.get(id) else { continue };
            if let Some(at) = replaced {
                self.replaced.remove(&(*at, id));
                self.backed_up.remove(&(*at, id));
                self.history.remove(&(*at, id));
            } else {
                self.small_files.remove(entry.key(), entry.rows());
                self.sparse_files.remove(&id);
                removed.push(entry.key());
            }
        }
        for (id, file @ StoredFile { entry, .. }) in &changed {
            match file.replaced {
                Some(at) => _ = self.set_for(file, backups).insert((at, *id)),
                None => added.push(entry.clone()),
            }
            if file.replaced.is_none() && !file.holders().is_empty() {
                // Files of strays lie beside the rows of their keys. Merged, they would span the table.
                if entry.record.strays_of.is_none() {
                    self.small_files.insert(entry.key(), *id, entry.rows(), file.size());
                }
                self.sparse_files.extend(is_sparse(entry).then_some(*id));
            }
        }
        index.remove(purged);
        let mut edit_tree = || self.files = self.files.apply(&removed, std::mem::take(&mut added));
        thread::scope(|scope| {
            match changed.len() < MANY_FILES {
                true => edit_tree(),
                false => drop(scope.spawn(edit_tree)),
            }
            index.insert(changed);
        });
    }
}

/// A fifth of its rows are deleted. A small file waits to be compacted with others instead.
fn is_sparse(entry: &FileEntry) -> bool {
    const LEAST_DELETED_ROWS: u64 = 1024;
    entry.rows().0 - entry.live_rows().0 >= LEAST_DELETED_ROWS.max(entry.rows().0 / 5)
}

/// Whether the file has been replaced, and a backup names it.
fn is_backed_up(file: &StoredFile, backups: &[RangeInclusive<u64>]) -> bool {
    file.replaced.and_then(|at| backed_up_until(backups, at)) >= Some(file.entry.added)
}
