//! Brings an old catalog up to date from a replica.
//!
//! The replica's records are run on a scratch database of their own layout. That is migrated as any
//! catalog would be, and only then copied. So a replica of any earlier version serves, in bounded memory.

use pivotwell_protocol::{CommitId, Result};
use pivotwell_replication::{Epoch, Epochs, LEAP};
use ring::aead::LessSafeKey;

use super::frames::{Frame, RecordBytes, read_frame};
use super::{COUNTERS, WHOLE, begin_lineage, key, refusal, unreadable};
use crate::backup::replace_rows;
use crate::history::forget_running_queries;
use crate::manifests::{REVISION, add_epochs, note_disks_changed, read_epochs};
use crate::migrations::{self, LAYOUT};
use crate::{Catalog, Durability, Transaction, replica_set, values};

const RECOVERIES: &str = "recoveries";

/// What a replica has of the catalog, in today's layout.
struct Replicated {
    scratch: Transaction,
    epochs: Epochs,
    last_commit: CommitId,
}

impl Catalog {
    /// Becomes what the records of `replica` describe, in one transaction, unless it has their last
    /// commit already. Says whether it has changed.
    pub fn recover(&self, replica: &RecordBytes) -> Result<bool> {
        let replicated = Replicated::read(&self.database().read(key)?, replica)?;
        let has_changed = self.database().write(Durability::Now, |db| replicated.save(db))?;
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
    fn read(key: &LessSafeKey, replica: &RecordBytes) -> Result<Self> {
        let (scratch, mut epochs) = (Transaction::on_scratch_database()?, Epochs::default());
        let (mut offset, mut last) = (0, None::<Frame>);
        while offset < replica.size() {
            let frame = read_frame(key, replica, &mut offset)?;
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
        Ok(Self { scratch, epochs, last_commit: last.span.mark.commit })
    }

    /// Says whether the database needed it.
    fn save(&self, db: &Transaction) -> Result<bool> {
        db.take_time()?;
        let own = read_epochs(db)?;
        if own.know(self.last_commit) {
            return Ok(false);
        }
        if own.last_commit().is_some_and(|last| !self.epochs.know(last)) {
            let message = "the catalog and the replica each have commits that the other lacks";
            return Err(refusal(message).with_hint("Restore a backup from before they parted."));
        }
        add_epochs(db, &self.epochs)?;
        self.save_tables(db)?;
        self.save_manifests(db)?;
        db.execute("DELETE FROM table_counts", &[])?;
        for (table, condition, _) in WHOLE {
            replace_rows(&self.scratch, db, table, condition)?;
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
        replica_set::note_recovery(db)?;
        crate::gateway_sessions::note_recovery(db)?;
        db.advance(RECOVERIES, 1)?;
        forget_running_queries(db)?;
        begin_lineage(db).map(|()| true)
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
