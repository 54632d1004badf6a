//! Files that hold no table's rows, and are kept all the same: for a query that began earlier, for
//! a backup, for [earlier versions](super::versions) of their table, or for a write that has yet to commit.
//!
//! They stay in a manifest until nothing needs them, so they are repaired, moved and counted like
//! any other. A write's are in a manifest of its own, which has a negative id and was born dropped.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use itertools::Itertools;
use pivotwell_protocol::{Error, FileId, Result, SqlState, TableTarget, WriteId};
use pivotwell_snapshot::WrittenFile;

use super::changes::add;
use super::records::{NewFile, decode, encode};
use super::{Layout, Manifest, ManifestStore, Manifests, REVISION};
use crate::{Transaction, late_commits, values};

/// Of each table. Whoever has missed more reads all of the table's files again.
const PURGES_KEPT: u64 = if cfg!(test) { 4 } else { 1024 };
/// The files of so many of the latest backups are kept.
const BACKUPS_KEPT: u64 = 2;

impl Manifests {
    /// How many workers have a disk that is meant to hold copies, whether or not they answer.
    pub fn staying_workers(&self) -> usize {
        let staying = self.disks.values().filter(|it| !it.retiring && !it.is_given_up);
        BTreeSet::from_iter(staying.map(|it| &it.holder.name)).len()
    }

    /// Of the files that were out of a table by `revision` and are still listed: how many wait for their last
    /// reader or for the end of a version, and how many a backup names.
    pub fn count_left(&self, table: i64, revision: u64) -> [usize; 2] {
        let Some(manifest) = self.tables.get(&table) else { return [0, 0] };
        let replaced = manifest.all_replaced().filter(|(at, _)| *at <= revision).count();
        let dropped = manifest
            .dropped
            .filter(|at| *at <= revision)
            .map_or(0, |_| manifest.files.summary().files);
        let unnamed = self.spent_files(manifest, revision, None).count();
        [unnamed, replaced + dropped as usize - unnamed]
    }

    /// The files of `manifest` that were out of their table by `revision`, and are in no kept backup. Earlier
    /// versions of the table keep those that left it at the revision `retained_from`, or later.
    pub fn spent_files(
        &self,
        manifest: &Manifest,
        revision: u64,
        retained_from: Option<u64>,
    ) -> impl Iterator<Item = FileId> {
        let replaced = manifest.replaced.iter().take_while(move |(at, _)| *at <= revision);
        let has_lapsed = move |at: &u64| *at <= revision && retained_from.is_none_or(|it| *at < it);
        let replaced =
            replaced.chain(manifest.history.iter().take_while(move |it| has_lapsed(&it.0)));
        let dropped = manifest.dropped.filter(has_lapsed).map(|at| {
            let last_kept = backed_up_until(&self.backups, at);
            manifest.files.added_since(last_kept.map_or(0, |it| it.saturating_add(1)))
        });
        let dropped = dropped.into_iter().flatten().filter_map(|entry| entry.stored_id());
        replaced.map(|(_, id)| *id).chain(dropped)
    }
}

/// Of the files that `left` their table at a revision, the backups name those that were added by this one.
pub(super) fn backed_up_until(backups: &[RangeInclusive<u64>], left: u64) -> Option<u64> {
    backups.iter().filter(|it| *it.start() < left).map(|it| *it.end()).max()
}

/// The files of `table` that have been purged since `revision`, unless `stored_tables.purged` is later.
pub(crate) fn purged_since(db: &Transaction, table: i64, revision: u64) -> Result<Vec<FileId>> {
    let sql = "SELECT files FROM purges WHERE table_id = $1 AND revision > $2";
    Ok(db.map(sql, &values![table, revision], |row| decode::<Vec<FileId>>(row, 0))?.concat())
}

/// Whether the manifest with this id is a write's, and not a table's.
pub fn is_uncommitted(manifest: i64) -> bool {
    manifest < 0
}

fn manifest_id(write: WriteId) -> i64 {
    (write.epoch.0.wrapping_add(write.number) as i64) | i64::MIN
}

impl ManifestStore {
    /// Lists more files of writes that are under way. Those that are listed are skipped.
    pub fn hold(&self, writes: &[(TableTarget, Vec<WrittenFile>)]) -> Result<()> {
        let layout = Layout::default().encode()?;
        self.revise(|db, revision| {
            let sql =
                "INSERT INTO stored_tables (id, name, copies, layout, changed, purged, dropped)
                       VALUES ($1, $2, $3, $4, $5, $5, $5)
                       ON CONFLICT (id) DO UPDATE SET changed = $5";
            let rows = writes.iter().map(|(TableTarget { write, table, copies, .. }, _)| {
                values![manifest_id(*write), table, copies, layout, revision]
            });
            db.execute_each(sql, rows)?;
            writes.iter().try_for_each(|(target, files)| {
                let files = files.iter().map(NewFile::of).try_collect()?;
                add(db, manifest_id(target.write), revision, files)
            })
        })
    }

    /// Forgets those of `files` that were [spent](Manifests::spent_files) by `revision`, and then a
    /// dropped table that has none left. They are orphans from then on.
    pub fn purge(&self, table: i64, revision: u64, files: &[FileId]) -> Result<()> {
        self.revise(|db, now| {
            // A backup may have begun since the caller looked.
            let left =
                "coalesce(replaced, (SELECT dropped FROM stored_tables WHERE id = table_id))";
            let sql = format!(
                "DELETE FROM stored_files WHERE id = $1 AND {left} <= $2 AND NOT EXISTS (
                     SELECT 1 FROM backups
                     WHERE earliest < {left} AND added <= coalesce(latest, added)
                 ) AND NOT EXISTS (
                     SELECT 1 FROM stored_tables WHERE id = table_id
                     AND oldest_ended <= coalesce(replaced, dropped)
                     AND (is_history = 1 OR replaced IS NULL)
                 )"
            );
            let deleted =
                db.count_each(&sql, files.iter().map(|id| values![id.to_string(), revision]))?;
            let purged = files.iter().zip(deleted).filter(|(_, rows)| *rows > 0).map(|(id, _)| id);
            let sql = "INSERT INTO purges VALUES ($1, $2, $3)";
            db.execute(sql, &values![table, now, encode(&purged.collect_vec())?])?;
            let sql = "SELECT revision FROM purges WHERE table_id = $1
                       ORDER BY revision DESC LIMIT 1 OFFSET $2";
            let forgotten = db.value::<u64>(sql, &values![table, PURGES_KEPT])?;
            let sql =
                "DELETE FROM stored_tables WHERE id = $1 AND dropped <= $2 AND oldest_ended IS NULL
                       AND NOT EXISTS (SELECT 1 FROM stored_files WHERE table_id = $1)";
            if db.execute(sql, &values![table, revision])? > 0 {
                crate::loaded_files::forget(db, table)?;
            }
            let sql = "UPDATE stored_tables SET changed = $2, purged = coalesce($3, purged)
                       WHERE id = $1";
            let is_left = db.execute(sql, &values![table, now, forgotten])? > 0;
            let sql = "DELETE FROM purges WHERE table_id = $1 AND revision <= $2";
            db.execute(sql, &values![table, if is_left { forgotten } else { Some(now) }]).map(drop)
        })
    }

    /// Forgets the files of writes that have ended without a commit.
    pub fn release(&self, writes: &[WriteId]) -> Result<()> {
        self.revise(|db, _| release(db, writes.iter().copied()))
    }
}

pub(crate) fn release(db: &Transaction, writes: impl IntoIterator<Item = WriteId>) -> Result<()> {
    let ids = Vec::from_iter(writes.into_iter().map(|write| values![manifest_id(write)]));
    if db.execute_each("DELETE FROM stored_tables WHERE id = $1", &ids)? > 0 {
        db.execute_each("DELETE FROM stored_files WHERE table_id = $1", &ids)?;
    }
    Ok(())
}

/// From now on, keeps every file that a backup could name. Returns what to end it with.
pub(crate) fn begin_backup(db: &Transaction) -> Result<u64> {
    let began = late_commits::request(db)?;
    db.execute("INSERT INTO backups VALUES ($1, NULL)", &values![began]).map(|_| began)
}

/// Fails unless the files that the backup names, which are those of `revision`, are still kept for it.
pub(crate) fn check_kept(db: &Transaction, began: u64, revision: u64) -> Result<()> {
    let sql = "SELECT earliest FROM backups WHERE earliest = $1 AND coalesce(latest, $2) >= $2";
    db.value::<u64>(sql, &values![began, revision])?.map(drop).ok_or_else(|| {
        let message = "the backup is of no use, since its files are no longer kept";
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_detail("Two later backups or a recovery have overtaken it.")
            .with_hint("Make it again.")
    })
}

/// The revision of the latest that has ended, or 0.
pub(crate) fn last_backup(db: &Transaction) -> Result<u64> {
    let sql = "SELECT earliest FROM backups WHERE latest = earliest ORDER BY earliest DESC LIMIT 1";
    Ok(db.value(sql, &[])?.unwrap_or(0))
}

/// `revision` is the one that the backup has, unless it failed. Says whether an older backup has
/// thereby lapsed, whose files may be in no table any more.
pub(crate) fn end_backup(db: &Transaction, began: u64, revision: Option<u64>) -> Result<bool> {
    db.advance(REVISION, 1)?;
    db.execute("DELETE FROM backups WHERE earliest = $1 AND latest IS NULL", &values![began])?;
    db.execute_each("INSERT INTO backups VALUES ($1, $1)", revision.map(|it| values![it]))?;
    let sql = "DELETE FROM backups WHERE $1 <= (
                   SELECT count(*) FROM backups later
                   WHERE later.latest = later.earliest AND later.earliest > backups.earliest
               )";
    let kept = "SELECT id FROM stored_tables WHERE id >= 0 AND dropped IS NOT NULL
                UNION ALL SELECT table_id FROM stored_files WHERE replaced IS NOT NULL LIMIT 1";
    Ok(db.execute(sql, &values![BACKUPS_KEPT])? > 0 && db.value::<i64>(kept, &[])?.is_some())
}

/// For a recovery. The replicas may know that a backup has begun, and not whether it has ended. It names
/// no file that comes later, and does not count as one of the last two.
pub(crate) fn close_open_backups(db: &Transaction) -> Result<()> {
    let sql = "UPDATE backups SET latest = $1 WHERE latest IS NULL";
    db.execute(sql, &values![db.counter(REVISION)?]).map(drop)
}
