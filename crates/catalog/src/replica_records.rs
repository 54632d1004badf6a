//! The records that workers keep of the catalog, and from which an old catalog catches up.
//!
//! A record is no statement to replay. It has the rows that differ between two moments, and the keys
//! of those that are left, all read from one snapshot. So a revoked right or a dropped table is
//! brought back like any other change, a commit writes nothing more to the database, and a record
//! also fits any later moment than the one that it was made for.
//!
//! Records are [encrypted](crate::replica_keys).
//! They leave out the history of queries, and the samples of tables, which decide no answer.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{EpochId, Error, RecordSpan, ReplicaMark, Result, SqlState};
use pivotwell_replication::{Epoch, Epochs, History, LEAP, Standing};
use serde::{Deserialize, Serialize};

use crate::backup::insert;
use crate::giving_up::{note_forced, read_history};
use crate::history::forget_running_queries;
use crate::home::{TENTATIVE, set_counter};
use crate::manifests::{REVISION, add_epochs, read_epochs};
use crate::migrations::LAYOUT;
use crate::replica_keys::{Keys, publish_key};
use crate::statistics::without_sample;
use crate::{Catalog, Durability, Row, Transaction, replica_set, values};

const LINEAGE: &str = "lineage";
pub(crate) const RECOVERIES: &str = "recoveries";
const GIVEN_UP: &str = "given_up_commits";
const LAST_FORCED: &str = "last_forced";
const FORMER_WORKERS: &str = "former_workers";
const COUNTERS: [&str; 4] = [REVISION, "tables", "views", "users"];
/// Columns of `tables`.
const SCHEMA: usize = 4;
const STATISTICS: usize = 6;

/// The small tables, of which a record has all of these rows or none.
const WHOLE: [(&str, &str, Sent); 12] = [
    ("views", "true", Sent::WithViews),
    ("users", "true", Sent::WithUsers),
    ("grants", "true", Sent::WithUsers),
    ("user_settings", "true", Sent::WithUsers),
    ("secrets", "name <> 'archive'", Sent::WithUsers),
    ("table_counts", "auto_analyze IS NOT NULL", Sent::Always),
    ("disks", "true", Sent::Always),
    (FORMER_WORKERS, "true", Sent::OnceForgotten),
    ("backups", "true", Sent::Always),
    (replica_set::TABLE, "true", Sent::Always),
    (GIVEN_UP, "true", Sent::Always),
    (LAST_FORCED, "true", Sent::Always),
];

enum Sent {
    WithViews,
    WithUsers,
    OnceForgotten,
    Always,
}

pub struct ReplicaRecord {
    pub span: RecordSpan,
    /// Of the catalog, when it was made.
    pub epochs: Epochs,
    /// Its length, a nonce, and its encrypted changes.
    pub bytes: Vec<u8>,
}

/// What the records of one replica come to.
pub struct ReplicaContents {
    pub history: History,
    all: Changes,
}

/// What has changed over a span. Since 0, that is the whole catalog.
#[derive(Serialize, Deserialize)]
struct Changes {
    span: RecordSpan,
    counters: [u64; COUNTERS.len()],
    /// Each with its last commit, and whether it is doubted.
    epochs: BTreeMap<EpochId, (u64, bool)>,
    tables: Keyed<i64>,
    stored_tables: Keyed<i64>,
    stored_files: Files,
    whole: BTreeMap<String, Vec<Row>>,
}

/// By the table's id. Those of writes that have not committed are left out.
type Files = BTreeMap<i64, Keyed<String>>;

/// Changes to rows whose first column is their key.
#[derive(Default, Serialize, Deserialize)]
struct Keyed<K: Ord> {
    changed: BTreeMap<K, Row>,
    /// The keys of all rows that are left. `None` if no row can have gone.
    left: Option<BTreeSet<K>>,
}

impl Catalog {
    /// The record that brings a replica from `head` up to now. It is a snapshot if no other fits.
    /// Fails if the replica has a commit that this catalog lacks, since it must then stay as it is.
    pub fn replica_record(&self, head: Option<ReplicaMark>) -> Result<ReplicaRecord> {
        let (keys, changes, epochs) = self.database().read(|db| {
            let epochs = read_epochs(db)?;
            Ok((Keys::read(db)?, Changes::read(db, &epochs, head)?, epochs))
        })?;
        let encoded = postcard::to_stdvec(&changes).map_err(Error::internal)?;
        let packed = zstd::bulk::compress(&encoded, 1).map_err(Error::internal)?;
        let bytes = keys.seal(packed, changes.span.since == 0)?;
        Ok(ReplicaRecord { span: changes.span, epochs, bytes })
    }

    /// `replica` is the bytes of its records.
    pub fn open_replica(&self, replica: Vec<u8>) -> Result<ReplicaContents> {
        let (mut keys, mut rest) = (self.database().read(Keys::read)?, &replica[..]);
        let mut open_next = |rest: &mut &[u8]| {
            postcard::from_bytes::<Changes>(&zstd::decode_all(&*keys.open_next(rest)?).ok()?).ok()
        };
        let mut all = open_next(&mut rest).filter(|first| first.span.since == 0);
        while !rest.is_empty() {
            all = all.zip(open_next(&mut rest)).and_then(|(all, next)| all.followed_by(next));
            all.as_ref().ok_or_else(unreadable)?;
        }
        let all = all.ok_or_else(unreadable)?;
        Ok(ReplicaContents { history: all.history()?, all })
    }

    /// Becomes what the replica describes, in one transaction, unless it accounts for all of that
    /// already. Says whether it has changed.
    pub fn recover(&self, replica: &ReplicaContents, standing: Standing) -> Result<bool> {
        let ReplicaContents { history, all } = replica;
        let has_changed = self.database().write(Durability::Now, |db| {
            let own = read_history(db)?;
            if own.covers(history) {
                return Ok(false);
            }
            if !history.may_replace(&own, standing) {
                return Err(if standing.has_moved && standing.is_upheld {
                    of_strangers(&own)
                } else {
                    parted()
                });
            }
            all.save(db, &own.epochs, &history.epochs)?;
            let set = history.set_after_recovery(&own, standing);
            if set != history.set && !set.members.is_empty() {
                replica_set::save(db, &set, &[])?;
            }
            // A later step is judged by the set that this one brings, so only a proof clears the mark.
            if standing.is_tentative {
                set_counter(db, TENTATIVE, 1)?;
            }
            crate::manifests::close_open_backups(db)?;
            self.repeat_reset(db)?;
            Ok(true)
        })?;
        if has_changed {
            self.withdraw_proof();
        }
        self.refresh().map(|()| has_changed)
    }

    /// How often it has been recovered, as of the last refresh.
    pub fn recoveries(&self) -> u64 {
        self.database().observed(RECOVERIES)
    }
}

impl Changes {
    fn read(db: &Transaction, epochs: &Epochs, head: Option<ReplicaMark>) -> Result<Self> {
        let (Some(commit), true) =
            (epochs.last_commit(), head.is_none_or(|it| epochs.account_for(it.commit)))
        else {
            return Err(refusal("the replica has a commit that the catalog lacks"));
        };
        // Rows are read whole, so an upgrade begins a lineage too.
        let lineage = db.counter(LINEAGE)?.wrapping_add(LAYOUT);
        let head = head.filter(|it| it.lineage == lineage && epochs.have(it.commit));
        if head.is_none() {
            db.take_time()?;
        }
        let since = head.map_or(0, |it| it.commit.revision);
        let [revision, table_ids, views, users] = COUNTERS.map(|name| db.counter(name));
        let counters @ [_, _, views, users] = [revision?, table_ids?, views?, users?];
        let (tables, version) = read_tables(db, head.map_or(0, |it| it.versions[0]))?;
        let (stored_tables, stored_files) = read_manifests(db, since)?;
        let sql = "SELECT coalesce(max(forgotten), 0) FROM former_workers";
        let last_forgotten = db.value::<u64>(sql, &[])?;
        let mut whole = BTreeMap::new();
        for (table, condition, sent) in WHOLE {
            let is_sent = head.is_none_or(|head| match sent {
                Sent::WithViews => head.versions[1] != views,
                Sent::WithUsers => head.versions[2] != users,
                Sent::OnceForgotten => last_forgotten > Some(since),
                Sent::Always => true,
            });
            if is_sent {
                let rows = db.rows(&format!("SELECT * FROM {table} WHERE {condition}"), &[])?;
                whole.insert(table.to_owned(), rows);
            }
        }
        let is_news =
            |it: &Epoch| it.committed > since || it.given_up > 0 || it.doubted && head.is_none();
        let epochs = epochs.0.iter().filter(|(_, epoch)| is_news(epoch));
        let epochs = epochs.map(|(id, it)| (*id, (it.committed, it.doubted))).collect();
        let mark = ReplicaMark { commit, lineage, versions: [version, views, users] };
        let span = RecordSpan { since, mark };
        Ok(Self { span, counters, epochs, tables, stored_tables, stored_files, whole })
    }

    /// `None` if there is a gap between them.
    fn followed_by(mut self, next: Self) -> Option<Self> {
        let (reached, RecordSpan { since, mark }) = (self.span.mark, next.span);
        if mark.lineage != reached.lineage
            || !(since..mark.commit.revision).contains(&reached.commit.revision)
        {
            return None;
        }
        (self.span.mark, self.counters) = (mark, next.counters);
        self.epochs.extend(next.epochs);
        self.tables.apply(next.tables);
        self.stored_tables.apply(next.stored_tables);
        for (table, files) in next.stored_files {
            self.stored_files.entry(table).or_default().apply(files);
        }
        self.stored_files.retain(|table, _| self.stored_tables.changed.contains_key(table));
        self.whole.extend(next.whole);
        Some(self)
    }

    /// They must be since 0.
    fn history(&self) -> Result<History> {
        let rows = |table| self.whole.get(table).map_or(&[][..], Vec::as_slice);
        let epoch = |&(committed, doubted)| Epoch { committed, doubted, ..Epoch::default() };
        let mut epochs = Epochs(self.epochs.iter().map(|(id, it)| (*id, epoch(it))).collect());
        for row in rows(GIVEN_UP) {
            epochs.0.entry(EpochId(row.get::<i64>(0)? as u64)).or_default().given_up =
                row.get(1)?;
        }
        // The replica of an earlier version does not say.
        let forced_at = rows(LAST_FORCED).first().map_or(Ok(u64::MAX), |row| row.get(0))?;
        Ok(History { epochs, set: replica_set::of_rows(rows(replica_set::TABLE))?, forced_at })
    }

    /// They must be since 0.
    fn save(&self, db: &Transaction, own: &Epochs, replicated: &Epochs) -> Result<()> {
        db.take_time()?;
        // An epoch that loses commits forgets which of its writes have ended, so their files are set aside.
        let mut replicated = replicated.clone();
        for (id, epoch) in own.0.iter().filter(|(_, it)| it.committed > 0) {
            let kept = replicated.0.entry(*id).or_default();
            if kept.committed < epoch.committed {
                kept.doubted = true;
                db.execute("DELETE FROM epochs WHERE id = $1", &values![id.0 as i64])?;
            }
        }
        add_epochs(db, &replicated)?;
        // The replica does not say which have been closed since, and have had their files deleted.
        db.execute("UPDATE epochs SET closed = 1", &[])?;
        self.save_tables(db)?;
        let files = || self.stored_files.values().flat_map(|files| &files.changed);
        db.execute("DELETE FROM stored_tables WHERE id >= 0", &[])?;
        db.execute("DELETE FROM stored_files WHERE table_id >= 0", &[])?;
        // The old catalog may list it for a write that was under way.
        db.execute_each("DELETE FROM stored_files WHERE id = $1", files().map(|it| values![it.0]))?;
        insert(db, "stored_tables", self.stored_tables.changed.values())?;
        insert(db, "stored_files", files().map(|(_, row)| row))?;
        db.execute("DELETE FROM table_counts", &[])?;
        for (table, condition, _) in WHOLE {
            // The replica of an earlier version does not list them.
            if table == FORMER_WORKERS && !self.whole.contains_key(table) {
                continue;
            }
            db.execute(&format!("DELETE FROM {table} WHERE {condition}"), &[])?;
            insert(db, table, self.whole.get(table).into_iter().flatten())?;
        }
        // Every row is news to whoever has read the old catalog, and no id is given out again.
        for (name, replicated) in COUNTERS.into_iter().zip(self.counters) {
            db.advance(name, replicated.saturating_sub(db.counter(name)?) + 1)?;
        }
        let (version, revision) = (values![db.counter("tables")?], values![db.counter(REVISION)?]);
        db.execute("UPDATE tables SET version = $1", &version)?;
        db.execute("UPDATE stored_tables SET changed = $1, purged = $1, appended = $1", &revision)?;
        // A disk that has not changed since an acceptance stays given up.
        let sql = "UPDATE disks SET changed = $1 WHERE changed = 0 OR $1 - changed <= $2";
        db.execute(sql, &values![db.counter(REVISION)?, LEAP / 2])?;
        replica_set::note_recovery(db, self.whole.contains_key(replica_set::TABLE))?;
        if !self.whole.contains_key(LAST_FORCED) {
            note_forced(db)?;
        }
        publish_key(db)?;
        db.advance(RECOVERIES, 1)?;
        forget_running_queries(db)?;
        begin_lineage(db)
    }

    /// A table whose statistics are still the same keeps its sample.
    fn save_tables(&self, db: &Transaction) -> Result<()> {
        let mut rows = self.tables.changed.clone();
        for (id, row) in &mut rows {
            let sql = "SELECT statistics FROM tables WHERE id = $1 AND schema = $2";
            let own = db.value::<Vec<u8>>(sql, &values![id, row.get::<Vec<u8>>(SCHEMA)?])?;
            if let Some(own) = own
                && without_sample(&own)? == row.get::<Vec<u8>>(STATISTICS)?
            {
                row.set(STATISTICS, &own);
            }
        }
        db.execute("DELETE FROM tables", &[])?;
        insert(db, "tables", rows.values())
    }
}

impl<K: Ord> Keyed<K> {
    fn apply(&mut self, later: Self) {
        if let Some(left) = later.left {
            self.changed.retain(|key, _| left.contains(key));
        }
        self.changed.extend(later.changed);
    }
}

/// With the version of the last that has changed. Unlike the counter, only a commit can raise that.
fn read_tables(db: &Transaction, since: u64) -> Result<(Keyed<i64>, u64)> {
    let versions: Vec<(i64, u64)> =
        db.map("SELECT id, version FROM tables", &[], |row| Ok((row.get(0)?, row.get(1)?)))?;
    let mut changed = BTreeMap::new();
    // One at a time, since samples are large.
    for (id, _) in versions.iter().filter(|(_, version)| *version > since) {
        for mut row in db.rows("SELECT * FROM tables WHERE id = $1", &values![id])? {
            row.set(STATISTICS, &without_sample(&row.get::<bytes::Bytes>(STATISTICS)?)?);
            changed.insert(*id, row);
        }
    }
    let left = Some(versions.iter().map(|(id, _)| *id).collect());
    Ok((Keyed { changed, left }, versions.iter().map(|it| it.1).max().unwrap_or(0)))
}

fn read_manifests(db: &Transaction, since: u64) -> Result<(Keyed<i64>, Files)> {
    fn by_key<K: Ord + crate::database::FromValue>(rows: Vec<Row>) -> Result<BTreeMap<K, Row>> {
        rows.into_iter().map(|row| Ok((row.get(0)?, row))).collect()
    }
    let sql = "SELECT id, purged FROM stored_tables WHERE id >= 0";
    let purged: Vec<(i64, u64)> = db.map(sql, &[], |row| Ok((row.get(0)?, row.get(1)?)))?;
    let purged = BTreeMap::from_iter(purged);
    let sql = "SELECT * FROM stored_tables WHERE id >= 0 AND changed > $1";
    let changed = by_key::<i64>(db.rows(sql, &values![since])?)?;
    let mut files = BTreeMap::new();
    for &table in changed.keys() {
        let sql = "SELECT * FROM stored_files WHERE table_id = $1 AND changed > $2";
        let changed = by_key(db.rows(sql, &values![table, since])?)?;
        let sql = "SELECT id FROM stored_files WHERE table_id = $1";
        let left = (since > 0 && purged.get(&table) > Some(&since))
            .then(|| db.map(sql, &values![table], |row| row.get(0)).map(BTreeSet::from_iter));
        files.insert(table, Keyed { changed, left: left.transpose()? });
    }
    Ok((Keyed { changed, left: Some(purged.into_keys().collect()) }, files))
}

/// From now on no record fits a replica from before: each is given a new snapshot.
pub(crate) fn begin_lineage(db: &Transaction) -> Result<()> {
    let sql = "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2";
    db.execute(sql, &values![LINEAGE, rand::random::<u64>() >> 1]).map(drop)
}

fn refusal(message: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
}

fn parted() -> Error {
    refusal("the histories of the catalog and the replica have parted, and both are kept").with_hint(
        "To go on with the catalog's, run ALTER SYSTEM ACCEPT CATALOG, which gives up the replica's. \
         To go on with the replica's, restore a backup from before they parted, and recover that.",
    )
}

fn of_strangers(own: &History) -> Error {
    let replicas = Vec::from_iter(BTreeSet::from_iter(own.set.workers())).join(", ");
    parted().with_hint(format!(
        "Too few of the catalog's own replicas ({replicas}) are known to have followed the other history, \
         which may be a backup's trial. If it is, stop its workers and restart the coordinators. If \
         not, start the catalog's replicas, or empty workers under their names, but none that an \
         acceptance has given up. Then try again with a restored backup."
    ))
}

fn unreadable() -> Error {
    refusal("the replica is damaged, or this catalog lacks its key").with_hint(
        "Restore a backup of this cluster, made since it first ran a version that keeps replicas.",
    )
}
