//! Turns the files of a write into a part of a table, all at once or not at all.
//!
//! 1. Each holder is asked whether it still has its copies, since a long write outlives disks. Those
//!    that are gone are made again, and a file whose copies share one zone gets one in another.
//! 2. The catalog commits, unless something has happened to a holder since. Then step 1 is repeated.
//! 3. The holders and most other disks are told of the commit, so that no older catalog can take the files for orphans.
//!
//! Only then is the client answered. A write that ends in any other way leaves only orphans.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_catalog::{Checked, Manifests};
use pivotwell_formats::write::summary::SAMPLE_ROWS;
use pivotwell_protocol::{
    Bytes, DiskId, Error, File, FileId, FileReply, FileRequest, Holder, Result, RowOrder, SqlState,
    Stored, TableTarget, Target, Urgency, WriteId, around, count_zones, take_apart,
};
use pivotwell_snapshot::WrittenFile;

use super::disk_registry::{DiskRegistry, Member};
use super::reading::holders_of;
use super::{Storage, zones};

/// A write waits this long for a worker that it cannot do without. It waits longer for one that is
/// still connected, for a second zone, and if there is none at all.
const FOR_A_WORKER: Duration = Duration::from_secs(15);
const FOR_A_SILENT_WORKER: Duration = Duration::from_secs(45);
/// A try counts as no longer than this, since the coordinator itself may have stood still.
const LONGEST_TRY: Duration = Duration::from_secs(5);
/// When most workers are missed at once, the first to return must not be given all of a write.
const FOR_MOST_WORKERS: Duration = Duration::from_secs(2);
const FEWEST_SAMPLE_ROWS: usize = 32;
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
const COPIES_AT_ONCE: usize = 32;
/// A transaction has one for each of its statements.
const WRITES_LISTED_AT_ONCE: usize = 256;

/// While it lives, nobody deletes its files.
pub struct Write {
    storage: Storage,
    target: TableTarget,
    /// The catalog's revision before the copies were last looked at.
    checked_at: AtomicU64,
}

/// The files of an open write that the catalog has yet to be told of.
pub(super) struct Unlisted {
    target: TableTarget,
    files: Vec<WrittenFile>,
}

/// No table has the file yet, so no data is lost with it.
pub fn lost_file() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the write has lost every copy of a new file")
        .with_hint("Nodes failed during the write. Nothing has changed: run it again.")
}

impl Storage {
    /// Fails if there are too few workers for `copies`.
    pub async fn begin_write(&self, table: &str, copies: usize) -> Result<Write> {
        self.await_disks().await?;
        // Just after a start, the workers that have yet to join are missed too.
        let known = match self.0.started.elapsed() < FOR_A_WORKER {
            true => self.blocking(|storage| storage.0.catalog.manifests()).await?,
            false => Arc::default(),
        };
        let mut waited = Duration::ZERO;
        while self.0.disk_registry.borrow().is_worth_a_wait(copies, waited, &known) {
            tokio::time::sleep(BETWEEN_TRIES).await;
            waited += BETWEEN_TRIES;
        }
        let active = self.0.disk_registry.borrow().writable().len();
        if active < copies {
            return Err(too_few_workers(table, copies, active));
        }
        let mut writes = self.0.writes.lock();
        let write = WriteId { epoch: writes.epoch, number: writes.next };
        let target = TableTarget {
            write,
            table: table.to_owned(),
            copies,
            row_order: RowOrder::Kept,
            sample_rows: None,
        };
        writes.next += 1;
        writes.open.insert(write.number, Unlisted { target: target.clone(), files: Vec::new() });
        Ok(Write { storage: self.clone(), target, checked_at: AtomicU64::new(0) })
    }

    /// Has the catalog list the files that have been [held](Write::hold) since the last call.
    pub(super) fn list_open_writes(&self) -> Result<()> {
        let unlisted: Vec<_> = (self.0.writes.lock().open.values())
            .filter(|it| !it.files.is_empty())
            .map(|it| (it.target.clone(), it.files.clone()))
            .collect();
        for some in unlisted.chunks(WRITES_LISTED_AT_ONCE) {
            self.0.catalog.manifest_store().hold(some)?;
            let mut writes = self.0.writes.lock();
            for (target, files) in some {
                let listed: HashSet<_> = files.iter().map(|it| &it.file.stored).collect();
                if let Some(write) = writes.open.get_mut(&target.write.number) {
                    write.files.retain(|it| !listed.contains(&it.file.stored));
                }
            }
        }
        Ok(())
    }
}

impl DiskRegistry {
    /// How long a write waits for a worker that it cannot do without.
    fn patience(&self) -> Duration {
        let is_any_coming = self.members.values().any(Member::is_coming);
        match self.writable().is_empty() || is_any_coming || self.lacks_a_zone() {
            true => FOR_A_SILENT_WORKER,
            false => FOR_A_WORKER,
        }
    }

    /// Whether a write that has `waited` so long had better not begin yet.
    fn is_worth_a_wait(&self, copies: usize, waited: Duration, known: &Manifests) -> bool {
        let is_expected = |it: &&Member| {
            it.is_coming() || it.missed_since.is_none_or(|at| at.elapsed() < FOR_A_WORKER)
        };
        let expected = self.members.values().filter(|it| !it.retiring).filter(is_expected).count();
        let to_join = || {
            let joined: HashSet<_> = self.members.values().map(|it| &it.holder.name).collect();
            let staying = known.disks.values().filter(|it| !it.retiring && !it.is_given_up);
            let names: HashSet<_> = staying.map(|it| &it.holder.name).collect();
            names.difference(&joined).count()
        };
        let may_be_enough = || expected + to_join() >= copies || self.lacks_a_zone();
        match self.writable().len() {
            few if few == 0 || few < copies && may_be_enough() => waited < self.patience(),
            some => (some < copies || 2 * some < expected) && waited < FOR_MOST_WORKERS,
        }
    }
}

impl Write {
    pub fn target(&self, row_order: RowOrder) -> Target {
        Target::Table(TableTarget { row_order, ..self.target.clone() })
    }

    /// For the first rows of a table, whose tasks also summarize them. A large load has a task or more on each disk, so
    /// that their samples together are enough.
    pub fn target_of_load(&self) -> Target {
        let disks = self.storage.0.disk_registry.borrow().writable().len();
        let sample_rows = (2 * SAMPLE_ROWS / disks.max(2)).max(FEWEST_SAMPLE_ROWS);
        let (row_order, sample_rows) = (RowOrder::StraysApart, Some(sample_rows));
        Target::Table(TableTarget { row_order, sample_rows, ..self.target.clone() })
    }

    pub fn id(&self) -> WriteId {
        self.target.write
    }

    /// From the next round until the write ends, these files are repaired, moved and counted as a
    /// table's are. Most writes have committed by then.
    pub fn hold(&self, files: &[WrittenFile]) {
        let (WriteId { epoch, number }, mut writes) =
            (self.target.write, self.storage.0.writes.lock());
        if writes.epoch == epoch {
            writes.open.entry(number).and_modify(|it| it.files.extend_from_slice(files));
        }
    }

    /// What its commit may rest on, as of the last [`Self::secure`].
    pub fn checked(&self) -> Checked {
        Checked { write: self.target.write, revision: self.checked_at.load(Relaxed) }
    }

    /// Makes sure that each file has its copies now. It changes no table, so it may be interrupted.
    /// After [`lost_file`] the write can only start over.
    pub async fn secure(&self, files: &[WrittenFile]) -> Result<Vec<WrittenFile>> {
        let (mut secured, mut waited) = (files.to_vec(), Duration::ZERO);
        let mut patience = Duration::ZERO;
        loop {
            let began = Instant::now();
            let Err(error) = self.try_to_secure(&mut secured).await else { return Ok(secured) };
            // It does not shrink when the first of the awaited workers is back.
            patience = patience.max(self.storage.0.disk_registry.borrow().patience());
            let is_late = waited > patience;
            if error == lost_file() || is_late && error.state == SqlState::IO_ERROR {
                return Err(self.excuse_loss().await);
            } else if is_late || error.state == SqlState::DISK_FULL {
                return Err(error);
            }
            tokio::time::sleep(BETWEEN_TRIES).await;
            waited += began.elapsed().min(LONGEST_TRY);
        }
    }

    /// A new file that one disk has, with the other copies that can be made at once. The commit makes the rest.
    pub(super) async fn with_copies(&self, mut stored: Stored, size: Bytes) -> File {
        let (location, turn) = (stored.id.location(&self.target.table), stored.id.turn());
        let source = File { location, size, stored: Some(stored.clone()), ..File::default() };
        let (disks, zones) = {
            let disk_registry = self.storage.0.disk_registry.borrow();
            (disk_registry.writable(), disk_registry.zones_needed)
        };
        if !self.is_safe(&stored, zones) {
            let _ = self.copy_again(source.clone().into(), &mut stored, &disks, zones, turn).await;
        }
        File { stored: Some(stored), ..source }
    }

    /// Whether each of `files` names a holder that serves. It asks nobody.
    pub fn can_reach(&self, files: &[WrittenFile]) -> bool {
        let disk_registry = self.storage.0.disk_registry.borrow();
        let mut stored = files.iter().filter_map(|written| written.file.stored.as_ref());
        stored.all(|it| it.holders.iter().any(|holder| disk_registry.serves(holder.disk)))
    }

    /// Fails if its coordinator has been given up since it began, and its files with that.
    pub async fn check_open(&self) -> Result<()> {
        if self.storage.0.driver.file_locations.reporting_since().is_none() {
            self.storage.blocking(Storage::report).await?;
        }
        if self.storage.epoch() == self.id().epoch {
            return Ok(());
        }
        let message = "the transaction was given up, since its coordinator was silent for too long";
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Nothing has changed. Run the transaction again."))
    }

    /// A write whose coordinator was given up stays so, and does not start over.
    async fn excuse_loss(&self) -> Error {
        match self.storage.blocking(Storage::report).await {
            Ok(()) if self.storage.epoch() == self.target.write.epoch => lost_file(),
            Ok(()) => lost_file().with_detail("Its coordinator was silent for too long."),
            Err(error) => error,
        }
    }

    /// If it fails, each file is left with every disk that may have it.
    async fn try_to_secure(&self, files: &mut [WrittenFile]) -> Result<()> {
        let reading = self.storage.blocking(|storage| {
            storage.record_disks()?;
            storage.0.catalog.refresh()?;
            Ok((storage.0.catalog.manifests()?, storage.0.catalog.replica_set()?))
        });
        let (manifests, set) = reading.await?;
        self.follow_repairs(files, &manifests);
        let asking = by_holder(files)
            .into_values()
            .map(async |(holder, ids)| (holder.disk, self.lacking(&holder, ids).await));
        let answers: BTreeMap<_, _> = join_all(asking).await.into_iter().collect();
        let stays = |it: &Arc<Holder>| manifests.disks.get(&it.disk).is_some_and(|it| !it.retiring);
        let mut disks = self.storage.0.disk_registry.borrow().writable();
        disks.retain(stays);
        let zones = zones::needed(&self.storage.0.disk_registry.borrow().members, &manifests, &set);
        let (mut secured, mut short) = (files.to_vec(), Vec::new());
        for written in &mut secured {
            let mut source = written.file.clone();
            let Some((stored, from)) = written.file.stored.as_mut().zip(source.stored.as_mut())
            else {
                continue;
            };
            let has = |it: &Arc<Holder>| Some(!answers[&it.disk].as_ref()?.contains(&from.id));
            if stored.holders.iter().all(|it| has(it) == Some(false)) {
                return Err(lost_file());
            }
            stored.holders.retain(|it| has(it) == Some(true));
            from.holders.clone_from(&stored.holders);
            // With no worker at all, it is this coordinator that is cut off.
            if stored.holders.is_empty() && disks.is_empty() {
                return Err(too_few_workers(&self.target.table, self.target.copies, 0));
            } else if stored.holders.is_empty() {
                let message = format!("no copy of {} can be reached", source.location);
                return Err(Error::new(SqlState::IO_ERROR, message));
            }
            stored.holders.retain(stays);
            if !self.is_safe(stored, zones) {
                let turn = stored.id.part as usize;
                short.push(self.copy_again(source.into(), stored, &disks, zones, turn));
            }
        }
        stream::iter(short).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        files.clone_from_slice(&secured);
        self.checked_at.store(manifests.revision, Relaxed);
        Ok(())
    }

    /// Whether the file has its copies, in as many of the `zones` needed as they can be in.
    fn is_safe(&self, stored: &Stored, zones: usize) -> bool {
        stored.holders.len() >= self.target.copies
            && count_zones(stored.holders.iter().map(Arc::as_ref)) >= zones.min(self.target.copies)
    }

    /// Adds the holders that the keeper has given to its files.
    fn follow_repairs(&self, files: &mut [WrittenFile], manifests: &Manifests) {
        let disk_registry = self.storage.0.disk_registry.borrow();
        for stored in files.iter_mut().filter_map(|written| written.file.stored.as_mut()) {
            let held = manifests.files.get(stored.id);
            let listed = held.map(|it| holders_of(it.holders(), manifests, &disk_registry));
            let mut seen = HashSet::new();
            stored.holders.splice(..0, listed.unwrap_or_default());
            stored.holders.retain(|holder| seen.insert(holder.disk));
            for holder in &mut stored.holders {
                *holder = disk_registry
                    .members
                    .get(&holder.disk)
                    .map_or(&*holder, |it| &it.holder)
                    .clone();
            }
        }
    }

    /// Those of `files` of which the disk has no good copy. `None` if it does not say.
    async fn lacking(&self, holder: &Holder, files: Vec<FileId>) -> Option<HashSet<FileId>> {
        let (is_live, is_replaced) = {
            let members = &self.storage.0.disk_registry.borrow().members;
            let is_live = members.get(&holder.disk).is_some_and(|it| it.live && !it.has_failed());
            (
                is_live,
                !is_live && members.values().any(|it| it.live && it.holder.name == holder.name),
            )
        };
        if !is_live {
            return is_replaced.then(|| files.into_iter().collect());
        }
        match self.ask(holder, FileRequest::Lacks(files)).await {
            Ok(FileReply::Lacking(some)) => Some(some.into_iter().collect()),
            _ => None,
        }
    }

    /// Gives `stored` more holders among `disks`, from those that `source` names.
    async fn copy_again(
        &self,
        source: Arc<File>,
        stored: &mut Stored,
        disks: &[Arc<Holder>],
        zones: usize,
        turn: usize,
    ) -> Result<()> {
        let TableTarget { table, copies, .. } = &self.target;
        let (mut failure, mut failures) = (too_few_workers(table, *copies, disks.len()), 0);
        let mut candidates = match stored.holders.first() {
            Some(holder) => around(holder, disks, turn),
            None => disks.to_vec(),
        };
        candidates.retain(|disk| stored.holders.iter().all(|holder| holder.disk != disk.disk));
        while let Some(disk) = take_apart(&mut candidates, &stored.holders) {
            let adds_no_zone = stored.holders.iter().any(|it| it.shares_a_zone_with(&disk));
            if stored.holders.len() >= *copies && adds_no_zone {
                break;
            }
            // A disk that has fallen silent since is not waited for.
            if !self.storage.0.disk_registry.borrow().serves(disk.disk) {
                failures += 1;
                continue;
            }
            let request = FileRequest::Keep { file: source.clone(), urgency: Urgency::Statement };
            match self.ask(&disk, request).await {
                Ok(_) => stored.holders.push(disk),
                Err(error) if error.state == SqlState::DISK_FULL && failures == 0 => {
                    failure = error
                }
                Err(error) => {
                    tracing::warn!(worker = disk.name, %error, "a copy could not be made");
                    failures += 1;
                    failure = too_few_workers(table, *copies, disks.len())
                        .with_detail(format!("{}: {error}.", disk.name));
                }
            }
            if self.is_safe(stored, zones) {
                // The newest copy is the one in another zone. One too many is left to the keeper.
                stored.holders.drain(..stored.holders.len() - *copies);
                return Ok(());
            }
        }
        let lacks_a_zone = stored.holders.len() >= *copies && failure.state != SqlState::DISK_FULL;
        Err(if lacks_a_zone { too_few_zones(table, &stored.holders[0]) } else { failure })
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

pub(super) fn by_holder(files: &[WrittenFile]) -> BTreeMap<DiskId, (Arc<Holder>, Vec<FileId>)> {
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

fn too_few_zones(table: &str, holder: &Holder) -> Error {
    let zone = holder.zone.as_deref().unwrap_or(&holder.name);
    let message = format!("the copies of \"{table}\" need two zones, and only \"{zone}\" answers");
    Error::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint(
        "Nothing has changed. Start a worker in another zone. If the others are lost for good, \
         run ALTER SYSTEM ACCEPT CATALOG, and retire each of their workers with \
         ALTER WORKER 'name' RETIRE.",
    )
}

fn too_few_workers(table: &str, copies: usize, active: usize) -> Error {
    let message =
        format!("too few workers for the {copies} copies of \"{table}\": {active} active");
    Error::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint(
        "Each copy needs a worker of its own. Start more, or create the table WITH (copies = 1).",
    )
}
