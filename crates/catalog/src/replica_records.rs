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
pub(crate) mod tests;

use itertools::Itertools;
use pivotwell_protocol::{Error, RecordSpan, ReplicaMark, Result, SqlState};
use pivotwell_replication::Epochs;

use self::frames::FrameWriter;
pub use self::frames::RecordBytes;
pub use self::recovery::ReplicaContents;
use crate::database::Runs;
use crate::manifests::{DISKS_CHANGED, REVISION, purged_since, read_epochs};
use crate::migrations::LAYOUT;
use crate::replica_keys::Keys;
use crate::{Catalog, Row, Transaction, Value, identity, replica_set, values};

const LINEAGE: &str = "lineage";
pub(crate) const RECOVERIES: &str = "recoveries";
const GIVEN_UP: &str = "given_up_commits";
const LAST_FORCED: &str = "last_forced";
const FORMER_WORKERS: &str = "former_workers";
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
    (FORMER_WORKERS, "true", Sent::OnceForgotten),
    ("backups", "true", Sent::Always),
    (replica_set::TABLE, "true", Sent::Always),
    (identity::TABLE, "true", Sent::Always),
    (GIVEN_UP, "true", Sent::Always),
    (LAST_FORCED, "true", Sent::Always),
];

enum Sent {
    WithViews,
    WithUsers,
    WithDisks,
    OnceForgotten,
    Always,
}

pub struct ReplicaRecord {
    pub span: RecordSpan,
    /// Of the catalog, when it was made.
    pub epochs: Epochs,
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
    let epochs = read_epochs(db)?;
    let (Some(commit), true) =
        (epochs.last_commit(), head.is_none_or(|it| epochs.account_for(it.commit)))
    else {
        return Err(refusal("the replica has a commit that the catalog lacks"));
    };
    // All records of a replica must have one layout, so an upgrade begins a lineage too.
    let lineage = db.counter(LINEAGE)?.wrapping_add(LAYOUT);
    let head = head.filter(|it| it.lineage == lineage && epochs.have(it.commit));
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
    let mut news = epochs.clone();
    news.0.retain(|_, it| it.committed > since || it.given_up > 0 || it.doubted && head.is_none());
    let mut out = FrameWriter::new(Keys::read(db)?, LAYOUT, span, &news)?;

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
            Sent::OnceForgotten => {
                let sql = "SELECT coalesce(max(forgotten), 0) FROM former_workers";
                db.value(sql, &[])? > Some(since)
            }
            Sent::Always => true,
        };
        if has_changed || head.is_none() {
            out.push(clear(table))?;
            add_rows(db, table, condition, &[], &mut out)?;
        }
    }
    Ok(ReplicaRecord { span, epochs, bytes: out.finish()? })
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
        add_rows(db, "loaded_files", changed, &values![table, since], out)?;
        let forgotten = "DELETE FROM table_versions WHERE table_id = $1
            AND ended < (SELECT coalesce(oldest_ended, changed + 1) FROM stored_tables WHERE id = $1)";
        out.push((forgotten.into(), vec![values![table].into()]))?;
        add_rows(
            db,
            "table_versions",
            "table_id = $1 AND ended > $2",
            &values![table, since],
            out,
        )?;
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
         To go on with the replica's, restore a backup from before they parted, with --adopt.",
    )
}

fn unreadable() -> Error {
    refusal("the replica is damaged, or this catalog lacks its key").with_hint(
        "Restore a backup of this cluster, made since it first ran a version that keeps replicas.",
    )
}
