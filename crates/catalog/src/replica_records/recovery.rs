//! Brings an old catalog up to date from a replica.
//!
//! The replica's records are run on a scratch database of their own layout. That is migrated as any
//! catalog would be, and only then copied. So a replica of any earlier version serves, in bounded memory.

use parking_lot::Mutex;
use pivotwell_protocol::{EpochId, Result};
use pivotwell_replication::{Epoch, Epochs, History, LEAP};

use super::frames::{Frame, RecordBytes, read_frame};
use super::{
    COUNTERS, FORMER_WORKERS, GIVEN_UP, LAST_FORCED, RECOVERIES, WHOLE, begin_lineage, parted,
    refusal, unreadable,
};
use crate::backup::replace_rows;
use crate::giving_up::{note_forced, read_history};
use crate::history::forget_running_queries;
use crate::manifests::{REVISION, add_epochs, close_open_backups, note_disks_changed};
use crate::migrations::{self, LAYOUT};
use crate::replica_keys::{Keys, publish_key};
use crate::{Catalog, Durability, Row, Transaction, identity, replica_set, values};

/// What the records of one replica come to.
pub struct ReplicaContents {
    pub history: History,
    replicated: Mutex<Replicated>,
}

/// What a replica has of the catalog, in today's layout.
struct Replicated {
    scratch: Transaction,
    /// That of its records. A migration can only guess at the rows of a later table.
    layout: u64,
}

impl Catalog {
    /// `replica` is the bytes of its records.
    pub fn open_replica(&self, replica: &RecordBytes) -> Result<ReplicaContents> {
        let (replicated, epochs) = Replicated::read(self.database().read(Keys::read)?, replica)?;
        Ok(ReplicaContents { history: replicated.history(epochs)?, replicated: replicated.into() })
    }

    /// Becomes what the replica describes, in one transaction, unless it accounts for all of that
    /// already. Says whether it has changed.
    pub fn recover(&self, replica: &ReplicaContents) -> Result<bool> {
        let has_moved = self.has_moved()?;
        let (history, replicated) = (&replica.history, replica.replicated.lock());
        let has_changed = self.database().write(Durability::Now, |db| {
            let own = read_history(db)?;
            if own.covers(history) {
                return Ok(false);
            }
            if !history.may_replace(&own, has_moved) {
                return Err(parted());
            }
            replicated.save(db, &own.epochs, &history.epochs)?;
            close_open_backups(db)?;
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

impl Replicated {
    fn read(mut keys: Keys, replica: &RecordBytes) -> Result<(Self, Epochs)> {
        let (scratch, mut epochs) = (Transaction::on_scratch_database()?, Epochs::default());
        let (mut offset, mut last) = (0, None::<Frame>);
        while offset < replica.size() {
            let frame = read_frame(&mut keys, replica, &mut offset)?;
            if frame.layout > LAYOUT {
                return Err(refusal("the replica is from a newer Pivotwell")
                    .with_hint("Start the version that last ran, or a later one."));
            } else if !frame.follows(last.as_ref()) {
                return Err(unreadable());
            } else if last.is_none() {
                migrations::advance(&scratch, 0..frame.layout)?;
            }
            for (sql, each) in &frame.statements {
                scratch.execute_each(sql, each)?;
            }
            for (&id, &(committed, doubted)) in &frame.epochs {
                epochs.0.insert(id, Epoch { committed, doubted, ..Epoch::default() });
            }
            last = Some(frame);
        }
        let last = last.filter(|it| it.is_last).ok_or_else(unreadable)?;
        let sql = "DELETE FROM stored_files WHERE table_id NOT IN (SELECT id FROM stored_tables)";
        scratch.execute(sql, &[])?;
        migrations::advance(&scratch, last.layout..LAYOUT)?;
        for table in ["table_versions", "loaded_files"] {
            let sql =
                format!("DELETE FROM {table} WHERE table_id NOT IN (SELECT id FROM stored_tables)");
            scratch.execute(&sql, &[])?;
        }
        Ok((Self { scratch, layout: last.layout }, epochs))
    }

    fn has(&self, table: &str) -> bool {
        migrations::tables_of(self.layout).contains(&table)
    }

    fn rows(&self, table: &str) -> Result<Vec<Row>> {
        match self.has(table) {
            true => self.scratch.rows(&format!("SELECT * FROM {table}"), &[]),
            false => Ok(Vec::new()),
        }
    }

    fn history(&self, mut epochs: Epochs) -> Result<History> {
        for row in self.rows(GIVEN_UP)? {
            epochs.0.entry(EpochId(row.get::<i64>(0)? as u64)).or_default().given_up =
                row.get(1)?;
        }
        // The replica of an earlier version does not say.
        let forced_at = self.rows(LAST_FORCED)?.first().map_or(Ok(u64::MAX), |row| row.get(0))?;
        Ok(History {
            epochs,
            set: replica_set::of_rows(&self.rows(replica_set::TABLE)?)?,
            forced_at,
        })
    }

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
        self.save_manifests(db)?;
        db.execute("DELETE FROM table_counts", &[])?;
        for (table, condition, _) in WHOLE {
            match *table {
                identity::TABLE => identity::inherit(db, &self.scratch)?,
                // The replica of an earlier version does not list them.
                FORMER_WORKERS if !self.has(table) => {}
                _ => replace_rows(&self.scratch, db, table, condition)?,
            }
        }
        // Every row is news to whoever has read the old catalog, and no id is given out again.
        for name in COUNTERS {
            db.advance(name, self.scratch.counter(name)?.saturating_sub(db.counter(name)?) + 1)?;
        }
        let (version, revision) = (values![db.counter("tables")?], values![db.counter(REVISION)?]);
        db.execute("UPDATE tables SET version = $1", &version)?;
        db.execute("UPDATE stored_tables SET changed = $1, purged = $1, appended = $1", &revision)?;
        // A disk that has not changed since an acceptance stays given up.
        let sql = "UPDATE disks SET changed = $1 WHERE changed = 0 OR $1 - changed <= $2";
        db.execute(sql, &values![db.counter(REVISION)?, LEAP / 2])?;
        note_disks_changed(db)?;
        replica_set::note_change(db)?;
        if !self.has(LAST_FORCED) {
            note_forced(db)?;
        }
        publish_key(db)?;
        crate::gateway_sessions::note_recovery(db)?;
        db.advance(RECOVERIES, 1)?;
        forget_running_queries(db)?;
        begin_lineage(db)
    }

    /// A table whose statistics are still the same keeps its sample.
    fn save_tables(&self, db: &Transaction) -> Result<()> {
        for id in db.rows("SELECT table_id FROM table_samples", &[])? {
            let sql = "SELECT schema, statistics FROM tables WHERE id = $1";
            if db.rows(sql, id.values())? != self.scratch.rows(sql, id.values())? {
                db.execute("DELETE FROM table_samples WHERE table_id = $1", id.values())?;
            }
        }
        replace_rows(&self.scratch, db, "tables", "true")
    }

    fn save_manifests(&self, db: &Transaction) -> Result<()> {
        // The old catalog may list a committed file for a write that was under way.
        for held in db.rows("SELECT id FROM stored_files WHERE table_id < 0", &[])? {
            let found =
                self.scratch.rows("SELECT 1 FROM stored_files WHERE id = $1", held.values())?;
            if !found.is_empty() {
                db.execute("DELETE FROM stored_files WHERE id = $1", held.values())?;
            }
        }
        db.execute("DELETE FROM purges", &[])?;
        replace_rows(&self.scratch, db, "table_versions", "true")?;
        replace_rows(&self.scratch, db, "loaded_files", "true")?;
        replace_rows(&self.scratch, db, "stored_tables", "id >= 0")?;
        replace_rows(&self.scratch, db, "stored_files", "table_id >= 0")
    }
}

impl Frame {
    /// Whether there is no gap between the two. A replica begins with a snapshot.
    fn follows(&self, last: Option<&Self>) -> bool {
        let Some(last) = last else { return self.number == 0 && self.span.since == 0 };
        if !last.is_last {
            return self.span == last.span && self.number == last.number + 1;
        }
        let (reached, mark) = (last.span.mark, self.span.mark);
        self.number == 0
            && (self.layout, mark.lineage) == (last.layout, reached.lineage)
            && (self.span.since..mark.commit.revision).contains(&reached.commit.revision)
    }
}
