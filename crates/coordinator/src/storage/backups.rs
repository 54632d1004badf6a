//! Has all workers copy stored files at once: to a backup, or out of one.
//!
//! The work goes in rounds. Each disk takes files from its own queue, and a file may be in several. What has
//! failed, as with its worker, waits for the next round.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::ExportedFile;
use pivotwell_protocol::{
    Bytes, DiskId, Error, File, FileReply, FileRequest, Holder, Result, SqlState, Stored,
};
use pivotwell_replication::{StoredFile, spread_restored};
use pivotwell_snapshot::WrittenFile;

use super::{Storage, Write};
use crate::clock;

/// Enough to keep a disk busy while other copies sync.
const COPIES_A_DISK: usize = 8;
/// A copy is given up once no file has been copied for this long.
const FOR_PROGRESS: Duration = Duration::from_secs(45);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

/// A file of a backup, with its location there.
pub struct BackedUpFile<'a> {
    pub listed: &'a StoredFile,
    pub file: ExportedFile,
    pub location: String,
}

/// Why a file was not copied.
enum Fault {
    /// Another try may do better.
    Worker(Error),
    Backup(Error),
}

/// Copies the file at a position, on a disk.
type Copy<'a, T> = &'a (dyn Fn(usize, Arc<Holder>) -> BoxFuture<'a, Result<T, Fault>> + Sync);
/// The disks that may copy the file at a position, the best first. It is also given the number of the round.
type Candidates<'a> = &'a (dyn Fn(usize, usize, &[Arc<Holder>]) -> Vec<Arc<Holder>> + Sync);

impl Storage {
    /// The caller must [keep the files](Self::keep_all_files).
    pub async fn back_up(&self, files: &[(ExportedFile, String)]) -> Result<()> {
        let holders = |at: usize, round: usize, _: &[Arc<Holder>]| {
            let mut holders = self.listed_holders()(files[at].0.id);
            holders.retain(|it| self.0.disk_registry.borrow().serves(it.disk));
            // The holder that failed may have a damaged copy, and must not always be the first to try.
            match round {
                0 => holders,
                _ => Vec::from_iter(holders.iter().cycle().nth(round).cloned()),
            }
        };
        let copy = |at: usize, holder: Arc<Holder>| {
            let (ExportedFile { id, checksum, .. }, to) = files[at].clone();
            let request = FileRequest::BackUp { id, checksum, to };
            async move { self.ask_to_copy(&holder, request).await.map(drop) }.boxed()
        };
        let name = |at: usize| {
            let (id, known) = (files[at].0.id, self.0.catalog.manifest_store().last_read());
            let table = known.files.get(id).and_then(|it| known.tables.get(&it.table));
            id.location(table.map_or("", |it| &it.name))
        };
        let sizes = files.iter().map(|it| it.0.size).collect_vec();
        self.copy_all(&sizes, &holders, &copy, name).await.map(drop)
    }

    /// Reads each file, and checks it against its checksums.
    pub async fn verify_backup(&self, files: &[BackedUpFile<'_>]) -> Result<()> {
        let copy = |at: usize, holder: Arc<Holder>| {
            let request = FileRequest::Restore { from: files[at].source(), keep_as: None };
            async move { self.ask_to_copy(&holder, request).await.map(drop) }.boxed()
        };
        self.copy_out_of_backup(files, &copy).await.map(drop)
    }

    /// Makes each file a new one of its write, and returns those.
    pub async fn restore(
        &self,
        files: &[BackedUpFile<'_>],
        writes: &[Arc<Write>],
    ) -> Result<Vec<WrittenFile>> {
        let copy = |at: usize, holder: Arc<Holder>| {
            let (BackedUpFile { listed, file, .. }, write) = (&files[at], &writes[at]);
            let (id, record) = (file.id.renewed(write.id(), rand::random()), &listed.entry.record);
            let request = FileRequest::Restore { from: files[at].source(), keep_as: Some(id) };
            let copying = async move {
                let FileReply::Restored(checksum) = self.ask_to_copy(&holder, request).await?
                else {
                    return Err(Fault::Backup(Error::internal("a disk gave no checksum")));
                };
                let row_numbers = record.row_numbers.runs().to_vec();
                let stored = Stored { id, checksum, holders: vec![holder], row_numbers };
                let file = write.with_copies(stored, file.size).await;
                let (shape, strays_of) = (record.shape.clone(), record.strays_of);
                let written = WrittenFile { file, shape, strays_of, ..WrittenFile::default() };
                write.hold(std::slice::from_ref(&written));
                Ok(written)
            };
            copying.boxed()
        };
        self.copy_out_of_backup(files, &copy).await
    }

    async fn copy_out_of_backup<T: Send + Sync>(
        &self,
        files: &[BackedUpFile<'_>],
        copy: Copy<'_, T>,
    ) -> Result<Vec<T>> {
        self.await_disks().await?;
        let first = self.0.disk_registry.borrow().writable();
        let former =
            files.iter().map(|it| (it.listed.holders().first().copied(), it.file.id, it.file.size));
        let places = spread_restored(&former.collect_vec(), first.len());
        let place = |at: usize, round: usize, writable: &[Arc<Holder>]| {
            let other = || {
                (files[at].file.id.part as usize).wrapping_add(round).checked_rem(writable.len())
            };
            let disk =
                if round == 0 { first.get(places[at]) } else { other().map(|it| &writable[it]) };
            Vec::from_iter(disk.cloned())
        };
        let sizes = files.iter().map(|it| it.file.size).collect_vec();
        self.copy_all(&sizes, &place, copy, |at| files[at].location.clone()).await
    }

    async fn ask_to_copy(&self, holder: &Holder, request: FileRequest) -> Result<FileReply, Fault> {
        let mut registry = self.0.disk_registry.subscribe();
        let is_away = async { drop(registry.wait_for(|it| !it.serves(holder.disk)).await) };
        let reply = tokio::select! {
            biased;
            reply = self.0.workers.ask(holder, request) => reply,
            () = is_away => Err(Error::new(SqlState::IO_ERROR, "it does not answer")),
        };
        match reply {
            Ok(FileReply::BackupFailed(error)) => Err(Fault::Backup(error)),
            Ok(reply) => Ok(reply),
            Err(error) => {
                let detail = format!("{}: {error}.", holder.name);
                Err(Fault::Worker(error.with_detail(detail)))
            }
        }
    }

    async fn copy_all<T: Send + Sync>(
        &self,
        sizes: &[Bytes],
        candidates: Candidates<'_>,
        copy: Copy<'_, T>,
        name: impl Fn(usize) -> String,
    ) -> Result<Vec<T>> {
        let done = sizes.iter().map(|_| OnceLock::new()).collect_vec();
        let mut left =
            (0..sizes.len()).sorted_by_key(|at| std::cmp::Reverse(sizes[*at])).collect_vec();
        let (faults, mut stalled) = (Mutex::new(BTreeMap::new()), Duration::ZERO);
        for round in 0.. {
            let (queues, before) = (self.queues(&left, round, candidates), left.len());
            let taken = sizes.iter().map(|_| AtomicBool::default()).collect_vec();
            let (done, faults, taken) = (&done, &faults, &taken);
            let lanes = FuturesUnordered::new();
            for (holder, queue) in queues.values().flat_map(|it| [it; COPIES_A_DISK]) {
                lanes.push(async move {
                    while self.0.disk_registry.borrow().serves(holder.disk)
                        && let Some(at) = take_next(queue, taken)
                    {
                        match copy(at, holder.clone()).await {
                            Ok(value) => _ = done[at].set(value),
                            Err(Fault::Worker(error)) => _ = faults.lock().insert(at, error),
                            Err(Fault::Backup(error)) => return Err(error),
                        }
                    }
                    Ok(())
                });
            }
            lanes.try_collect::<()>().await?;
            left.retain(|at| done[*at].get().is_none());
            let Some(&first) = left.first() else { break };
            stalled = if left.len() < before { Duration::ZERO } else { stalled + BETWEEN_ROUNDS };
            let fault = faults.lock().get(&first).cloned();
            let is_full = fault.as_ref().is_some_and(|it| it.state == SqlState::DISK_FULL);
            if stalled > if is_full { FOR_PROGRESS / 15 } else { FOR_PROGRESS } {
                return Err(not_copied(&name(first), fault));
            }
            clock::sleep(BETWEEN_ROUNDS).await;
        }
        Ok(done.into_iter().filter_map(OnceLock::into_inner).collect())
    }

    /// Each disk's ends with the files for which it is the first choice, the largest last.
    fn queues(
        &self,
        files: &[usize],
        round: usize,
        candidates: Candidates<'_>,
    ) -> BTreeMap<DiskId, (Arc<Holder>, Mutex<Vec<usize>>)> {
        let (writable, mut ranked) = (self.0.disk_registry.borrow().writable(), BTreeMap::new());
        for &at in files {
            for (rank, holder) in candidates(at, round, &writable).into_iter().enumerate() {
                let (_, own, others) =
                    ranked.entry(holder.disk).or_insert((holder, vec![], vec![]));
                if rank == 0 { own.push(at) } else { others.push(at) }
            }
        }
        let queues = ranked.into_iter().map(|(disk, (holder, own, mut queue))| {
            queue.extend(own.into_iter().rev());
            (disk, (holder, Mutex::new(queue)))
        });
        queues.collect()
    }
}

impl BackedUpFile<'_> {
    fn source(&self) -> Arc<File> {
        let ExportedFile { id, checksum, size } = self.file;
        let stored = Some(Stored { id, checksum, ..Stored::default() });
        File { location: self.location.clone(), size, stored, ..File::default() }.into()
    }
}

fn take_next(queue: &Mutex<Vec<usize>>, taken: &[AtomicBool]) -> Option<usize> {
    let mut queue = queue.lock();
    std::iter::from_fn(|| queue.pop()).find(|at| !taken[*at].swap(true, Relaxed))
}

fn not_copied(file: &str, fault: Option<Error>) -> Error {
    let message = format!("no worker could copy {file}");
    match fault {
        Some(Error { state, detail, .. }) => {
            let is_lasting = [SqlState::DISK_FULL, SqlState::DATA_CORRUPTED].contains(&state);
            Error::new(if is_lasting { state } else { SqlState::IO_ERROR }, message)
                .with_detail(detail.unwrap_or_default())
        }
        None => Error::new(SqlState::IO_ERROR, message)
            .with_detail("No worker that has it or could take it answers.")
            .with_hint("Look at system.workers."),
    }
}
