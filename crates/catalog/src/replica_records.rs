//! The records that workers keep of the catalog, and from which an old catalog catches up.
//!
//! A record replays no client's statement. It has the rows that differ between two moments, all read
//! from one snapshot, as the SQLite statements that turn the one into the other. So a revoked right or a
//! dropped table is brought back like any other change, a commit writes nothing more to the database,
//! and a record also fits any later moment than the one that it was made for.
//!
//! Records are encrypted with a key that only the catalog has, and so each copy and backup of it.
//! They leave out the history of queries, and the samples of tables, which decide no answer.

mod first_format;
mod frames;
mod recovery;
#[cfg(test)]
mod tests;

use itertools::Itertools;
use pivotwell_protocol::{CommitId, Error, RecordSpan, ReplicaMark, Result, SqlState};
use ring::aead::{CHACHA20_POLY1305, LessSafeKey, UnboundKey};
use ring::hmac;

use self::frames::FrameWriter;
pub use self::frames::RecordBytes;
use crate::database::Runs;
use crate::manifests::{DISKS_CHANGED, REVISION, purged_since, read_epochs};
use crate::migrations::LAYOUT;
use crate::{Catalog, Row, Transaction, Value, replica_set, values};

const KEY: &str = "archive";
/// A counter that is there from an upgrade until the next backup.
pub(crate) const BACKUPS_LACK_KEY: &str = "backups lack the key";
const LINEAGE: &str = "lineage";
/// Those that a replica has, so that a recovered catalog gives out no id or version again.
const COUNTERS: &[&str] = &[REVISION, "tables", "views", "users"];

/// The small tables, of which a record has all of these rows or none.
const WHOLE: &[(&str, &str, Sent)] = &[
    ("views", "true", Sent::WithViews),
    ("users", "true", Sent::WithUsers),
    ("directory", "true", Sent::WithUsers),
    ("user_settings", "true", Sent::WithUsers),
    ("secrets", "name <> 'archive'", Sent::WithUsers),
    ("table_counts", "auto_analyze IS NOT NULL", Sent::Always),
    ("disks", "true", Sent::WithDisks),
    ("backups", "true", Sent::Always),
    (replica_set::TABLE, "true", Sent::Always),
];

enum Sent {
    WithViews,
    WithUsers,
    WithDisks,
    Always,
}

pub struct ReplicaRecord {
    pub span: RecordSpan,
    /// The last commit of each epoch that has any in the span.
    pub commits: Vec<CommitId>,
    pub bytes: RecordBytes,
}

impl Catalog {
    /// The record that brings a replica from `head` up to now. It is a snapshot if no other fits.
    /// Fails if the replica has a commit that this catalog lacks, since it must then stay as it is.
    pub fn replica_record(&self, head: Option<ReplicaMark>) -> Result<ReplicaRecord> {
        self.database().read(|db| make_record(db, head))
    }
}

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

/// From now on no record fits a replica from before: each is given a new snapshot.
pub(crate) fn begin_lineage(db: &Transaction) -> Result<()> {
    let sql = "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2";
    db.execute(sql, &values![LINEAGE, rand::random::<u64>() >> 1]).map(drop)
}

fn refusal(message: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
}

fn unreadable() -> Error {
    refusal("the replica is damaged, or this catalog lacks its key").with_hint(
        "Restore a backup of this cluster, made since it first ran a version that keeps replicas.",
    )
}
