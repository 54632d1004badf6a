//! The records that workers keep of the catalog, and from which an old catalog catches up.
//!
//! A record replays no client's statement. It has the rows that differ between two moments, all read
//! from one snapshot, as the SQLite statements that turn the one into the other. So a revoked right or a
//! dropped table is brought back like any other change, a commit writes nothing more to the database,
//! and a record also fits any later moment than the one that it was made for.
//!
//! Records are [encrypted](crate::replica_keys).
//! They leave out the history of queries, and the samples of tables, which decide no answer.

mod first_format;
mod frames;
mod recovery;
#[cfg(test)]
mod tests;

<<<<<<< main
use pivotwell_protocol::{EpochId, Error, RecordSpan, ReplicaMark, Result, SqlState};
use pivotwell_replication::{Epoch, Epochs, History, LEAP, Standing};
use serde::{Deserialize, Serialize};
||||||| base
use pivotwell_protocol::{CommitId, EpochId, Error, RecordSpan, ReplicaMark, Result, SqlState};
use pivotwell_replication::{Epoch, Epochs, LEAP};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};
=======
use itertools::Itertools;
use pivotwell_protocol::{CommitId, Error, RecordSpan, ReplicaMark, Result, SqlState};
use ring::aead::{CHACHA20_POLY1305, LessSafeKey, UnboundKey};
use ring::hmac;
>>>>>>> growth

<<<<<<< main
use crate::backup::insert;
use crate::giving_up::{note_forced, read_history};
use crate::history::forget_running_queries;
use crate::home::{TENTATIVE, set_counter};
use crate::manifests::{REVISION, add_epochs, read_epochs};
||||||| base
use crate::backup::insert;
use crate::history::forget_running_queries;
use crate::manifests::{REVISION, add_epochs, read_epochs};
=======
use self::frames::FrameWriter;
pub use self::frames::RecordBytes;
use crate::database::Runs;
use crate::manifests::{DISKS_CHANGED, REVISION, purged_since, read_epochs};
>>>>>>> growth
use crate::migrations::LAYOUT;
<<<<<<< main
use crate::replica_keys::{Keys, publish_key};
use crate::statistics::without_sample;
use crate::{Catalog, Durability, Row, Transaction, replica_set, values};
||||||| base
use crate::statistics::without_sample;
use crate::{Catalog, Durability, Row, Transaction, replica_set, values};
=======
use crate::{Catalog, Row, Transaction, Value, replica_set, values};
>>>>>>> growth

const LINEAGE: &str = "lineage";
<<<<<<< main
pub(crate) const RECOVERIES: &str = "recoveries";
const GIVEN_UP: &str = "given_up_commits";
const LAST_FORCED: &str = "last_forced";
const FORMER_WORKERS: &str = "former_workers";
const COUNTERS: [&str; 4] = [REVISION, "tables", "views", "users"];
/// Columns of `tables`.
const SCHEMA: usize = 4;
const STATISTICS: usize = 6;
||||||| base
const RECOVERIES: &str = "recoveries";
const COUNTERS: [&str; 4] = [REVISION, "tables", "views", "users"];
/// Columns of `tables`.
const SCHEMA: usize = 4;
const STATISTICS: usize = 6;
=======
/// Those that a replica has, so that a recovered catalog gives out no id or version again.
const COUNTERS: &[&str] = &[REVISION, "tables", "views", "users"];
>>>>>>> growth

/// The small tables, of which a record has all of these rows or none.
<<<<<<< main
const WHOLE: [(&str, &str, Sent); 12] = [
||||||| base
const WHOLE: [(&str, &str, Sent); 9] = [
=======
const WHOLE: &[(&str, &str, Sent)] = &[
>>>>>>> growth
    ("views", "true", Sent::WithViews),
    ("users", "true", Sent::WithUsers),
    ("directory", "true", Sent::WithUsers),
    ("user_settings", "true", Sent::WithUsers),
    ("secrets", "name <> 'archive'", Sent::WithUsers),
    ("table_counts", "auto_analyze IS NOT NULL", Sent::Always),
<<<<<<< main
    ("disks", "true", Sent::Always),
    (FORMER_WORKERS, "true", Sent::OnceForgotten),
||||||| base
    ("disks", "true", Sent::Always),
=======
    ("disks", "true", Sent::WithDisks),
>>>>>>> growth
    ("backups", "true", Sent::Always),
    (replica_set::TABLE, "true", Sent::Always),
    (GIVEN_UP, "true", Sent::Always),
    (LAST_FORCED, "true", Sent::Always),
];

enum Sent {
    WithViews,
    WithUsers,
<<<<<<< main
    OnceForgotten,
||||||| base
=======
    WithDisks,
>>>>>>> growth
    Always,
}

pub struct ReplicaRecord {
    pub span: RecordSpan,
<<<<<<< main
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
||||||| base
    /// The last commit of each epoch that has any in the span.
    pub commits: Vec<CommitId>,
    /// Its length, a nonce, and its encrypted changes.
    pub bytes: Vec<u8>,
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
=======
    /// The last commit of each epoch that has any in the span.
    pub commits: Vec<CommitId>,
    pub bytes: RecordBytes,
>>>>>>> growth
}

impl Catalog {
    /// The record that brings a replica from `head` up to now. It is a snapshot if no other fits.
    /// Fails if the replica has a commit that this catalog lacks, since it must then stay as it is.
    pub fn replica_record(&self, head: Option<ReplicaMark>) -> Result<ReplicaRecord> {
<<<<<<< main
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
||||||| base
        let (key, changes) = self.database().read(|db| Ok((key(db)?, Changes::read(db, head)?)))?;
        let encoded = postcard::to_stdvec(&changes).map_err(Error::internal)?;
        let mut sealed = zstd::bulk::compress(&encoded, 1).map_err(Error::internal)?;
        let nonce: [u8; NONCE_LEN] = rand::random();
        key.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut sealed,
        )
        .map_err(Error::internal)?;
        let bytes = [&(sealed.len() as u64).to_le_bytes()[..], &nonce, &sealed].concat();
        let last_of = |(&epoch, &(revision, _))| CommitId { revision, epoch };
        let commits = changes.epochs.iter().map(last_of).collect();
        Ok(ReplicaRecord { span: changes.span, commits, bytes })
    }

    /// Becomes what the records of `replica` describe, in one transaction, unless it has their last
    /// commit already. Says whether it has changed.
    pub fn recover(&self, mut replica: Vec<u8>) -> Result<bool> {
        let (key, mut rest) = (self.database().read(key)?, &mut replica[..]);
        let mut all = open_next(&key, &mut rest).filter(|first| first.span.since == 0);
        while !rest.is_empty() {
            all = all.zip(open_next(&key, &mut rest)).and_then(|(all, next)| all.followed_by(next));
            all.as_ref().ok_or_else(unreadable)?;
        }
        let all = all.ok_or_else(unreadable)?;
        let has_changed = self.database().write(Durability::Now, |db| all.save(db))?;
        if has_changed {
            self.withdraw_proof();
        }
        self.refresh().map(|()| has_changed)
    }

    /// How often it has been recovered, as of the last refresh.
    pub fn recoveries(&self) -> u64 {
        self.database().observed(RECOVERIES)
=======
        self.database().read(|db| make_record(db, head))
>>>>>>> growth
    }
}

<<<<<<< main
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
||||||| base
impl Changes {
    fn read(db: &Transaction, head: Option<ReplicaMark>) -> Result<Self> {
        let epochs = read_epochs(db)?;
        let (Some(commit), true) =
            (epochs.last_commit(), head.is_none_or(|it| epochs.know(it.commit)))
        else {
            return Err(refusal("the replica has a commit that the catalog lacks"));
        };
        // Rows are read whole, so an upgrade begins a lineage too.
        let lineage = db.counter(LINEAGE)?.wrapping_add(LAYOUT);
        let head = head.filter(|it| it.lineage == lineage);
        if head.is_none() {
            db.take_time()?;
        }
        let since = head.map_or(0, |it| it.commit.revision);
        let [revision, table_ids, views, users] = COUNTERS.map(|name| db.counter(name));
        let counters @ [_, _, views, users] = [revision?, table_ids?, views?, users?];
        let (tables, version) = read_tables(db, head.map_or(0, |it| it.versions[0]))?;
        let (stored_tables, stored_files) = read_manifests(db, since)?;
        let mut whole = BTreeMap::new();
        for (table, condition, sent) in WHOLE {
            let is_sent = head.is_none_or(|head| match sent {
                Sent::WithViews => head.versions[1] != views,
                Sent::WithUsers => head.versions[2] != users,
                Sent::Always => true,
            });
            if is_sent {
                let rows = db.rows(&format!("SELECT * FROM {table} WHERE {condition}"), &[])?;
                whole.insert(table.to_owned(), rows);
            }
        }
        let is_news = |it: &Epoch| it.committed > since || it.doubted && head.is_none();
        let epochs = epochs.0.into_iter().filter(|(_, epoch)| is_news(epoch));
        let epochs = epochs.map(|(id, it)| (id, (it.committed, it.doubted))).collect();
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

    /// They must be since 0. Says whether the database needed them.
    fn save(&self, db: &Transaction) -> Result<bool> {
        db.take_time()?;
        let epoch = |&(committed, doubted)| Epoch { committed, doubted, ..Epoch::default() };
        let replicated = Epochs(self.epochs.iter().map(|(id, it)| (*id, epoch(it))).collect());
        let own = read_epochs(db)?;
        if own.know(self.span.mark.commit) {
            return Ok(false);
        }
        if own.last_commit().is_some_and(|last| !replicated.know(last)) {
            return Err(refusal(
                "the catalog and the replica each have commits that the other lacks",
            )
            .with_hint("Restore a backup from before they parted."));
        }
        add_epochs(db, &replicated)?;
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
        db.advance(RECOVERIES, 1)?;
        forget_running_queries(db)?;
        begin_lineage(db).map(|()| true)
=======
fn make_record(db: &Transaction, head: Option<ReplicaMark>) -> Result<ReplicaRecord> {
    let mut epochs = read_epochs(db)?;
    let (Some(commit), true) = (epochs.last_commit(), head.is_none_or(|it| epochs.know(it.commit)))
    else {
        return Err(refusal("the replica has a commit that the catalog lacks"));
    };
    // All records of a replica must have one layout, so an upgrade begins a lineage too.
    let lineage = db.counter(LINEAGE)?.wrapping_add(LAYOUT);
    let head = head.filter(|it| it.lineage == lineage);
    if head.is_none() {
        db.take_time()?;
>>>>>>> growth
    }
    let (since, known) = head.map(|it| (it.commit.revision, it.versions)).unwrap_or_default();
    let tables: Vec<(i64, u64)> =
        db.map("SELECT id, version FROM tables", &[], |row| Ok((row.get(0)?, row.get(1)?)))?;
    // Unlike the counter of tables, only a commit can raise this.
    let version = tables.iter().map(|(_, version)| *version).max().unwrap_or(0);
    let versions = [version, db.counter("views")?, db.counter("users")?];
    let span = RecordSpan { since, mark: ReplicaMark { commit, lineage, versions } };
    epochs.0.retain(|_, it| it.committed > since || it.doubted && head.is_none());
    let mut out = FrameWriter::new(key(db)?, LAYOUT, span, &epochs);

    let sql = format!("SELECT * FROM counters WHERE name IN ('{}')", COUNTERS.join("', '"));
    out.push(put("counters", db.rows(&sql, &[])?))?;
    out.push(keep_only("tables", tables.iter().map(|(id, _)| *id)))?;
    add_rows(db, "tables", "version > $1", &values![known[0]], &mut out)?;
    add_manifests(db, since, &mut out)?;
    for (table, condition, sent) in WHOLE {
        let has_changed = match sent {
            Sent::WithViews => known[1] != versions[1],
            Sent::WithUsers => known[2] != versions[2],
            Sent::WithDisks => db.counter(DISKS_CHANGED)? > since,
            Sent::Always => true,
        };
        if has_changed || head.is_none() {
            out.push(clear(table))?;
            add_rows(db, table, condition, &[], &mut out)?;
        }
    }
    let commits = epochs.0.iter().map(|(&epoch, it)| CommitId { revision: it.committed, epoch });
    Ok(ReplicaRecord { span, commits: commits.collect(), bytes: out.finish()? })
}

/// Those of writes that have not committed are left out.
fn add_manifests(db: &Transaction, since: u64, out: &mut FrameWriter) -> Result<()> {
    let sql = "SELECT id, changed, purged FROM stored_tables WHERE id >= 0";
    let tables: Vec<(i64, u64, u64)> =
        db.map(sql, &[], |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)))?;
    out.push(keep_only("stored_tables", tables.iter().map(|it| it.0)))?;
    add_rows(db, "stored_tables", "id >= 0 AND changed > $1", &values![since], out)?;
    for (table, _, purged) in tables.into_iter().filter(|(_, changed, _)| *changed > since) {
        // If the log of purges does not reach back so far, the replica gets all of the table's files.
        let since = if purged > since { 0 } else { since };
        out.push(match since {
            0 => {
                ("DELETE FROM stored_files WHERE table_id = $1".into(), vec![values![table].into()])
            }
            _ => {
                let purged = purged_since(db, table, since)?;
                let ids = purged.iter().map(|id| values![id.to_string()].into());
                ("DELETE FROM stored_files WHERE id = $1".into(), ids.collect())
            }
        })?;
        let changed = "table_id = $1 AND changed > $2";
        add_rows(db, "stored_files", changed, &values![table, since], out)?;
    }
    Ok(())
}

<<<<<<< main
||||||| base
/// Takes the first record off `records`. `None` if it is damaged, or has another key.
fn open_next(key: &LessSafeKey, records: &mut &mut [u8]) -> Option<Changes> {
    let length = u64::from_le_bytes((&*records.split_off_mut(..8)?).try_into().ok()?);
    let nonce = Nonce::try_assume_unique_for_key(records.split_off_mut(..NONCE_LEN)?).ok()?;
    let sealed = records.split_off_mut(..usize::try_from(length).ok()?)?;
    let packed = key.open_in_place(nonce, Aad::empty(), sealed).ok()?;
    postcard::from_bytes(&zstd::decode_all(&*packed).ok()?).ok()
}

/// Unless the catalog has one.
///
/// The backups of a version that kept no replicas have no key. If they have users, they share the
/// users' secret with the catalog, so a key that is derived from it serves them too.
pub(crate) fn make_key(db: &Transaction) -> Result<()> {
    let secret = db.value::<Vec<u8>>("SELECT value FROM secrets WHERE name = 'decoy'", &[])?;
    let key = match &secret {
        // The secret is the message. As a key it signs any name that a stranger logs in with.
        Some(secret) => {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, KEY.as_bytes()), secret).as_ref().to_vec()
        }
        None => rand::random::<[u8; 32]>().to_vec(),
    };
    let sql = "INSERT INTO secrets VALUES ($1, $2) ON CONFLICT DO NOTHING";
    if db.execute(sql, &values![KEY, key])? == 0 {
        return Ok(());
    }
    if secret.is_none() && db.value::<u64>("SELECT count(*) FROM backups", &[])? > Some(0) {
        db.advance(BACKUPS_LACK_KEY, 1)?;
    }
    begin_lineage(db)
}

fn key(db: &Transaction) -> Result<LessSafeKey> {
    let key = db.value::<Vec<u8>>("SELECT value FROM secrets WHERE name = $1", &values![KEY])?;
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.unwrap_or_default());
    key.map(LessSafeKey::new).map_err(Error::internal)
}

=======
fn add_rows(
    db: &Transaction,
    table: &str,
    condition: &str,
    parameters: &[Value],
    out: &mut FrameWriter,
) -> Result<()> {
    let sql = format!("SELECT * FROM {table} WHERE {condition}");
    db.pages(&sql, parameters, |rows| out.push(put(table, rows)))
}

/// The statement that adds these rows, in place of any with the same keys.
fn put(table: &str, rows: impl IntoIterator<Item = Row>) -> Runs {
    let rows = Vec::from_iter(rows.into_iter().map(Row::into_values));
    let places = (1..=rows.first().map_or(0, Vec::len)).map(|at| format!("${at}")).join(", ");
    (format!("REPLACE INTO {table} VALUES ({places})"), rows)
}

fn keep_only(table: &str, keys: impl IntoIterator<Item = i64>) -> Runs {
    let keys = keys.into_iter().join(",");
    (format!("DELETE FROM {table} WHERE id NOT IN ({keys})"), vec![vec![]])
}

fn clear(table: &str) -> Runs {
    (format!("DELETE FROM {table}"), vec![vec![]])
}

/// Unless the catalog has one.
///
/// The backups of a version that kept no replicas have no key. If they have users, they share the
/// users' secret with the catalog, so a key that is derived from it serves them too.
pub(crate) fn make_key(db: &Transaction) -> Result<()> {
    let secret = db.value::<Vec<u8>>("SELECT value FROM secrets WHERE name = 'decoy'", &[])?;
    let key = match &secret {
        // The secret is the message. As a key it signs any name that a stranger logs in with.
        Some(secret) => {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, KEY.as_bytes()), secret).as_ref().to_vec()
        }
        None => rand::random::<[u8; 32]>().to_vec(),
    };
    let sql = "INSERT INTO secrets VALUES ($1, $2) ON CONFLICT DO NOTHING";
    if db.execute(sql, &values![KEY, key])? == 0 {
        return Ok(());
    }
    if secret.is_none() && db.value::<u64>("SELECT count(*) FROM backups", &[])? > Some(0) {
        db.advance(BACKUPS_LACK_KEY, 1)?;
    }
    begin_lineage(db)
}

fn key(db: &Transaction) -> Result<LessSafeKey> {
    let key = db.value::<Vec<u8>>("SELECT value FROM secrets WHERE name = $1", &values![KEY])?;
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.unwrap_or_default());
    key.map(LessSafeKey::new).map_err(Error::internal)
}

>>>>>>> growth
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
