//! Turns the files of a write into a part of a table, all at once or not at all.
//!
//! 1. Each holder is asked whether it still has its copies, since a long write outlives disks. Those
//!    that are gone are made again.
//! 2. The catalog commits.
//! 3. The holders and most other disks are told of the commit, so that no older catalog can take the files for orphans.
//!
//! Only then is the client answered. A write that ends in any other way leaves only orphans.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_catalog::Change;
use pivotwell_protocol::{
    DiskId, Error, File, FileId, FileReply, FileRequest, Holder, Result, SqlState, Stored,
    TableTarget, Target, Tenure, Urgency, WriteId, WrittenFile, around, take_apart,
};

use super::Storage;
use super::roster::{Member, Roster};

/// A write waits this long for a worker that it cannot do without, and this long if there is none.
const FOR_A_WORKER: Duration = Duration::from_secs(15);
const FOR_ANY_WORKER: Duration = Duration::from_secs(45);
/// When most workers are missed at once, the first to return must not be given all of a write.
const FOR_MOST_WORKERS: Duration = Duration::from_secs(2);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
const COPIES_AT_ONCE: usize = 32;
/// How many disks are asked to take a copy before the write gives up.
const DISKS_TRIED: usize = 8;

/// While it lives, nobody deletes its files.
pub struct Write {
    storage: Storage,
    target: TableTarget,
}

impl Storage {
    /// Fails if there are too few workers for `copies`.
    pub async fn begin_write(&self, table: &str, copies: usize) -> Result<Write> {
        self.await_disks().await?;
        let began = Instant::now();
        while self.0.roster.borrow().is_worth_a_wait(copies, began.elapsed()) {
            tokio::time::sleep(BETWEEN_TRIES).await;
        }
        let disks = self.0.roster.borrow().writable();
        if disks.len() < copies {
            return Err(too_few_workers(table, copies, disks.len()));
        }
        let mut writes = self.0.writes.lock();
        let write = WriteId { epoch: writes.epoch, number: writes.next };
        writes.next += 1;
        writes.open.insert(write.number);
        let target = TableTarget { write, table: table.to_owned(), copies, disks };
        Ok(Write { storage: self.clone(), target })
    }
}

impl Roster {
    /// Whether a write that has `waited` so long had better not begin yet.
    fn is_worth_a_wait(&self, copies: usize, waited: Duration) -> bool {
        let is_expected =
            |it: &&Member| it.missed_since.is_none_or(|at| at.elapsed() < FOR_A_WORKER);
        let expected = self.members.values().filter(|it| !it.retiring).filter(is_expected).count();
        match self.writable().len() {
            0 => waited < FOR_ANY_WORKER,
            few if few < copies && expected >= copies => waited < FOR_A_WORKER,
            some => (some < copies || 2 * some < expected) && waited < FOR_MOST_WORKERS,
        }
    }
}

impl Write {
    pub fn target(&self) -> Target {
        Target::Table(self.target.clone())
    }

    /// Makes sure that each file has its copies now. It changes no table, so it may be interrupted.
    pub async fn secure(&self, files: &[WrittenFile]) -> Result<Vec<WrittenFile>> {
        let began = Instant::now();
        loop {
            let mut secured = files.to_vec();
            let Err(error) = self.try_to_secure(&mut secured).await else { return Ok(secured) };
            let is_alone = self.storage.0.roster.borrow().writable().is_empty();
            let is_final =
                [SqlState::DISK_FULL, SqlState::SERIALIZATION_FAILURE].contains(&error.state);
            if is_final || began.elapsed() > if is_alone { FOR_ANY_WORKER } else { FOR_A_WORKER } {
                return Err(error);
            }
            tokio::time::sleep(BETWEEN_TRIES).await;
        }
    }

    async fn try_to_secure(&self, files: &mut [WrittenFile]) -> Result<()> {
        let asking = by_holder(files).into_values().map(async |(holder, ids)| {
            let live = self.storage.0.roster.borrow().members.get(&holder.disk).cloned();
            let lacking = match live.filter(|member| member.live) {
                Some(member) => {
                    self.ask(&member.holder, FileRequest::Lacks(ids.clone())).await.ok()
                }
                None => None,
            };
            let lacking = if let Some(FileReply::Lacking(some)) = lacking { some } else { ids };
            lacking.into_iter().map(move |id| (id, holder.disk))
        });
        let lost: HashSet<_> = join_all(asking).await.into_iter().flatten().collect();
        let mut short = Vec::new();
        for written in files {
            let before = Arc::new(written.file.clone());
            let Some(stored) = &mut written.file.stored else { continue };
            stored.holders.retain(|holder| !lost.contains(&(stored.id, holder.disk)));
            if stored.holders.len() < self.target.copies {
                short.push(self.copy_again(before, stored));
            }
        }
        stream::iter(short).buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    async fn copy_again(&self, file: Arc<File>, stored: &mut Stored) -> Result<()> {
        let TableTarget { table, copies, .. } = &self.target;
        let mut disks = self.storage.0.roster.borrow().writable();
        let mut failure = too_few_workers(table, *copies, disks.len());
        disks.retain(|disk| stored.holders.iter().all(|holder| holder.disk != disk.disk));
        let mut candidates = match stored.holders.first() {
            Some(holder) => around(holder, &disks, stored.id.part as usize),
            None => disks,
        };
        for _ in 0..DISKS_TRIED + copies {
            let Some(disk) = take_apart(&mut candidates, &stored.holders) else { break };
            let request = FileRequest::Keep { file: file.clone(), urgency: Urgency::Statement };
            match self.ask(&disk, request).await {
                Ok(_) => stored.holders.push(disk),
                Err(error) if error.state == SqlState::CONNECTION_FAILURE => {}
                Err(error) => failure = error,
            }
            if stored.holders.len() == *copies {
                return Ok(());
            }
        }
        // No table has the file yet, so no data is lost with it.
        if failure.state == SqlState::DATA_CORRUPTED {
            failure.state = SqlState::SERIALIZATION_FAILURE;
        }
        Err(failure.with_hint("Nodes failed during the write. Nothing has changed: run it again."))
    }

    /// Goes on to its end, whether or not anyone waits.
    pub async fn commit(
        self,
        tenure: Tenure,
        change: Change,
        files: Vec<WrittenFile>,
    ) -> Result<()> {
        let committing = tokio::spawn(async move {
            let (holders, epoch) =
                (by_holder(&files).into_keys().collect(), self.target.write.epoch);
            let committing = self.storage.blocking(move |storage| {
                storage.check_catalog()?;
                let grown = |before: &_| pivotwell_sql::tables::grown(before, &change, &files);
                storage.0.catalog.commit_write(epoch, tenure, &change, &files, grown)
            });
            self.storage.witness(committing.await?, holders).await
        });
        committing.await.map_err(Error::internal)?
    }

    async fn ask(&self, holder: &Holder, request: FileRequest) -> Result<FileReply> {
        self.storage.0.workers.ask(holder, request).await
    }
}

impl Drop for Write {
    fn drop(&mut self) {
        let (WriteId { epoch, number }, mut writes) =
            (self.target.write, self.storage.0.writes.lock());
        if writes.epoch == epoch {
            writes.open.remove(&number);
        }
    }
}

fn by_holder(files: &[WrittenFile]) -> BTreeMap<DiskId, (Arc<Holder>, Vec<FileId>)> {
    let mut held = BTreeMap::new();
    for stored in files.iter().filter_map(|written| written.file.stored.as_ref()) {
        for holder in &stored.holders {
            held.entry(holder.disk)
                .or_insert_with(|| (holder.clone(), Vec::new()))
                .1
                .push(stored.id);
        }
    }
    held
}

fn too_few_workers(table: &str, copies: usize, active: usize) -> Error {
    let message =
        format!("too few workers for the {copies} copies of \"{table}\": {active} active");
    Error::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint(
        "Each copy needs a worker of its own. Start more, or create the table WITH (copies = 1).",
    )
}
