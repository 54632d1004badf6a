//! How long the [versions](super::versions) of a table are kept, and which are given up for want of room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use pivotwell_protocol::{Bytes, DiskId, FileId, Result};
use pivotwell_replication::StoredFile;

use super::records::file_id;
use super::{Manifest, ManifestStore, Manifests, REVISION};
use crate::contents::Edit;
use crate::{Catalog, Directory, Durability, RelationId, RoleId, Row, Table, Transaction, values};

/// Every coordinator has a record of each in memory.
const MOST_REPLACED_FILES_OF_A_TABLE: usize = 100_000;
/// Versions that have lapsed go at most so long afterwards, so that a steady feed's go many at a time.
const LONGEST_GRACE: Duration = Duration::from_secs(60);

/// Begins the name of a counter for each table whose versions are held. It has the time until which they are.
const HELD: &str = "held ";
/// A hold outlasts its write, until the files of one that failed have gone.
const HOLD: Duration = Duration::from_secs(30);

/// What a manifest says of its table's versions.
#[derive(Clone, Debug, Default)]
pub struct Retained {
    /// When the present one began.
    valid_from: Option<DateTime<Utc>>,
    /// `None` stands for the cluster's default.
    retention: Option<Duration>,
    /// The revision that ended the oldest. `None` if it has no earlier version.
    pub oldest_ended: Option<u64>,
    oldest_valid_to: Option<DateTime<Utc>>,
    pub relation: Option<RelationId>,
    owner: Option<RoleId>,
}

/// How much the files that only earlier versions need may take. Whatever is not listed has no bound.
#[derive(Default)]
pub struct Room {
    /// Of one replica of each.
    pub of_owners: BTreeMap<RoleId, Bytes>,
    pub on_disks: BTreeMap<DiskId, Bytes>,
}

impl Retained {
    /// From six columns of `stored_tables`, of which the `first` is `valid_from`.
    pub(super) fn read(row: &Row, first: usize) -> Result<Self> {
        Ok(Self {
            valid_from: row.get(first)?,
            retention: row.get(first + 1)?,
            oldest_ended: row.get(first + 2)?,
            oldest_valid_to: row.get(first + 3)?,
            relation: row.get::<Option<_>>(first + 4)?.map(RelationId),
            owner: row.get::<Option<_>>(first + 5)?.map(RoleId),
        })
    }

    /// That of its relation today, or else its last.
    pub fn owner(&self, directory: &Directory) -> Option<RoleId> {
        self.relation.and_then(|it| directory.owner_of(it)).or(self.owner)
    }
}

impl Manifests {
    /// The files that only earlier versions of the table need, each after the revision at which it left.
    pub fn retained_files<'a>(
        &'a self,
        manifest: &'a Manifest,
    ) -> impl Iterator<Item = (u64, &'a StoredFile)> {
        let dropped = manifest
            .dropped
            .into_iter()
            .flat_map(|at| manifest.files.iter().filter_map(move |it| Some((at, it.stored_id()?))));
        let left = manifest.history.iter().copied().chain(dropped);
        left.filter(|(at, _)| manifest.retained.oldest_ended.is_some_and(|oldest| oldest <= *at))
            .filter_map(|(at, id)| Some((at, self.files.get(id)?)))
    }

    /// For each table, the last revision whose versions must go so that the others fit. The latest stay.
    pub fn versions_beyond(&self, mut room: Room, directory: &Directory) -> BTreeMap<i64, u64> {
        let mut by_revision = BTreeMap::<_, Vec<_>>::new();
        for (&table, manifest) in
            self.tables.iter().filter(|it| it.1.retained.oldest_ended.is_some())
        {
            for (left, file) in self.retained_files(manifest) {
                by_revision.entry((left, table)).or_default().push(file);
            }
        }
        let (mut beyond, mut counts) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for ((left, table), files) in by_revision.into_iter().rev() {
            if beyond.contains_key(&table) {
                continue;
            }
            let (size, mut on_disks) =
                (files.iter().map(|it| it.size()).sum(), BTreeMap::<_, Bytes>::new());
            for file in &files {
                file.holders()
                    .iter()
                    .for_each(|disk| *on_disks.entry(*disk).or_default() += file.size());
            }
            let owner = self.tables[&table]
                .retained
                .owner(directory)
                .and_then(|it| room.of_owners.get_mut(&it));
            // What one commit has retained never counts as too many, or a large table could not be dropped.
            let count = counts.get(&table).map_or(0, |later| later + files.len());
            if count > MOST_REPLACED_FILES_OF_A_TABLE
                || owner.as_ref().is_some_and(|free| **free < size)
                || on_disks
                    .iter()
                    .any(|(disk, size)| room.on_disks.get(disk).is_some_and(|free| free < size))
            {
                beyond.insert(table, left);
                continue;
            }
            counts.insert(table, count);
            owner.into_iter().for_each(|free| free.0 -= size.0);
            for (disk, size) in on_disks {
                room.on_disks.entry(disk).and_modify(|free| free.0 -= size.0);
            }
        }
        // A relation's earlier tables go with its later ones.
        let relation = |table: &i64| self.tables[table].retained.relation;
        let mut by_relation = BTreeMap::<_, u64>::new();
        for (table, left) in beyond {
            by_relation
                .entry(relation(&table))
                .and_modify(|it| *it = left.max(*it))
                .or_insert(left);
        }
        let going = self.tables.iter().filter_map(|(table, it)| {
            let last = *by_relation.get(&it.retained.relation)?;
            (it.retained.oldest_ended? <= last).then_some((*table, last))
        });
        going.collect()
    }
}

impl ManifestStore {
    /// For the tables that have none of their own. Until it is set, no version is kept.
    pub fn set_default_retention(&self, retention: Duration) {
        *self.default_retention.write() = retention;
    }

    pub(super) fn retention_or_default(&self, own: Option<Duration>) -> Duration {
        own.unwrap_or(*self.default_retention.read())
    }

    pub fn retention_of(&self, manifest: &Manifest) -> Duration {
        self.retention_or_default(manifest.retained.retention)
    }

    fn retention_began(&self, manifest: &Manifest) -> DateTime<Utc> {
        let retention = TimeDelta::from_std(self.retention_of(manifest)).ok();
        retention
            .and_then(|it| Utc::now().checked_sub_signed(it))
            .unwrap_or(DateTime::<Utc>::MIN_UTC)
    }

    /// Whether `time` is within the table's retention. Its version of then may be gone all the same.
    pub fn retains(&self, manifest: &Manifest, time: DateTime<Utc>) -> bool {
        time >= self.retention_began(manifest)
    }

    /// The earliest time as of which a relation can be read, given the ids of its `tables`.
    pub fn retained_since(
        &self,
        manifests: &Manifests,
        tables: &[i64],
    ) -> Result<Option<DateTime<Utc>>> {
        let sql = "SELECT valid_from FROM table_versions WHERE table_id = $1 AND ended = $2";
        let mut times = Vec::new();
        for (id, manifest) in tables.iter().filter_map(|id| Some((id, manifests.tables.get(id)?))) {
            let began = match manifest.retained.oldest_ended {
                Some(ended) => self.database.read(|db| db.value(sql, &values![id, ended]))?,
                None => None,
            };
            let began =
                began.or(manifest.retained.valid_from.filter(|_| manifest.dropped.is_none()));
            times.extend(began.map(|it| it.max(self.retention_began(manifest))));
        }
        Ok(times.into_iter().min())
    }

    /// Forgets the versions that are past their retention, and gives a time to the tables of an earlier layout.
    /// It takes no commit id: should a recovery bring such versions back, nobody can read them.
    pub fn forget_lapsed_versions(&self, manifests: &Manifests) -> Result<()> {
        let (mut lapsed, mut has_undated) = (Vec::new(), false);
        for (&table, manifest) in &manifests.tables {
            let (began, grace) = (
                self.retention_began(manifest),
                LONGEST_GRACE.min(self.retention_of(manifest) / 16),
            );
            lapsed.extend(
                manifest
                    .retained
                    .oldest_valid_to
                    .filter(|it| *it + grace < began)
                    .map(|_| (table, began)),
            );
            has_undated |= manifest.retained.valid_from.is_none() && manifest.dropped.is_none();
        }
        if lapsed.is_empty() && !has_undated {
            return Ok(());
        }
        self.revise(|db, revision| {
            let sql = "UPDATE stored_tables SET valid_from = $1, changed = $2 WHERE valid_from IS NULL AND dropped IS NULL";
            db.execute(sql, &values![Utc::now(), revision])?;
            lapsed.iter().try_for_each(|(table, began)| {
                // Its retention may have been raised since.
                let sql = "SELECT ended FROM table_versions WHERE table_id = $1 AND valid_to <= $2
                           AND $3 = (SELECT coalesce(retention, -1) FROM stored_tables WHERE id = $1)
                           ORDER BY valid_to DESC LIMIT 1";
                let retention = manifests.tables[table].retained.retention.map_or(-1, |it| it.as_micros() as i64);
                db.value(sql, &values![table, began, retention])?.map_or(Ok(()), |last| forget(db, *table, last, revision))
            })
        })
    }

    /// The last revision that ended a version of the table which has a value that the table lacks now.
    pub fn last_erasable_version(&self, table: i64) -> Result<Option<u64>> {
        let sql = "SELECT max(ended) FROM table_versions WHERE table_id = $1 AND (
                       deleted IS NOT NULL OR definition IS NOT NULL
                       OR ended <= (SELECT max(replaced) FROM stored_files WHERE table_id = $1 AND is_history = 1)
                   )";
        Ok(self.database.read(|db| db.value::<Option<u64>>(sql, &values![table]))?.flatten())
    }

    /// Those of the table's files that may still have a column which has been dropped.
    pub fn files_with_dropped_columns(
        &self,
        table: i64,
        manifest: &Manifest,
    ) -> Result<Vec<FileId>> {
        let sql = "SELECT id FROM stored_files WHERE table_id = $1 AND replaced IS NULL AND layout_version < $2";
        match manifest.layout.alterations.last_drop {
            0 => Ok(Vec::new()),
            version => self
                .database
                .read(|db| db.map(sql, &values![table, version], |row| file_id(row, 0))),
        }
    }
}

impl Catalog {
    /// `None` goes back to the cluster's default.
    pub fn set_retention(&self, table: &Arc<Table>, retention: Option<Duration>) -> Result<()> {
        self.edit([Edit::Retention { table: table.clone(), retention }])
    }

    /// For a while, no coordinator gives up the versions of these tables for want of room.
    pub fn hold_versions(&self, tables: &[i64]) -> Result<()> {
        self.database().write_rows(Durability::Soon, |db| {
            let sql = "INSERT INTO counters VALUES ($1, now_micros() + $2)
                       ON CONFLICT (name) DO UPDATE SET value = now_micros() + $2";
            db.execute_each(sql, tables.iter().map(|id| values![format!("{HELD}{id}"), HOLD]))?;
            let sql = "DELETE FROM counters WHERE name LIKE $1 AND value < now_micros()";
            db.execute(sql, &values![format!("{HELD}%")]).map(drop)
        })
    }

    /// `through` without the tables of the relations that have a [hold](Self::hold_versions).
    pub fn without_held(&self, mut through: BTreeMap<i64, u64>) -> Result<BTreeMap<i64, u64>> {
        let sql = "SELECT name FROM counters WHERE name LIKE $1 AND value >= now_micros()";
        let names: Vec<String> = self
            .database()
            .read(|db| db.map(sql, &values![format!("{HELD}%")], |row| row.get(0)))?;
        let manifests = self.manifests()?;
        let relation = |table: &i64| manifests.tables.get(table)?.retained.relation;
        let held =
            Vec::from_iter(names.iter().filter_map(|it| relation(&it[HELD.len()..].parse().ok()?)));
        through.retain(|table, _| relation(table).is_none_or(|it| !held.contains(&it)));
        Ok(through)
    }

    /// Forgets the versions of each table that ended by a revision, before their time. It is a commit, so that no
    /// recovery brings back a version whose files are gone. Returns when the last of them ended.
    pub fn give_up_versions(&self, through: &BTreeMap<i64, u64>) -> Result<Option<DateTime<Utc>>> {
        self.commit_change(|db| {
            let (revision, mut latest) = (db.advance(REVISION, 1)?, None);
            for (&table, &last) in through {
                let sql = "SELECT valid_to FROM table_versions WHERE table_id = $1 AND ended <= $2
                           ORDER BY ended DESC LIMIT 1";
                latest = latest.max(db.value(sql, &values![table, last])?);
                forget(db, table, last, revision)?;
            }
            Ok(latest)
        })
    }
}

/// Of the table's versions, those that ended by the revision `last`.
pub(super) fn forget(db: &Transaction, table: i64, last: u64, revision: u64) -> Result<()> {
    db.execute(
        "DELETE FROM table_versions WHERE table_id = $1 AND ended <= $2",
        &values![table, last],
    )?;
    let sql =
        "SELECT ended, valid_to FROM table_versions WHERE table_id = $1 ORDER BY ended LIMIT 1";
    let oldest =
        db.map(sql, &values![table], |row| Ok((row.get::<u64>(0)?, row.get::<i64>(1)?)))?;
    let (ended, valid_to) = oldest.first().copied().unzip();
    let sql = "UPDATE stored_tables SET oldest_ended = $2, oldest_valid_to = $3, changed = $4 WHERE id = $1";
    db.execute(sql, &values![table, ended, valid_to, revision]).map(drop)
}
