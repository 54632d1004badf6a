//! The folder of stored files, and what is known of each.
//!
//! ```text
//!   disk            this disk's id
//!   stamp           the latest commit that it has been told of
//!   ID.parquet      a copy
//!   drafts/         files that are being written; emptied at each start
//!   set-aside/      files that a restored catalog does not know, until a catalog names them,
//!                   and replicas whose history was outvoted
//! ```
//!
//! The disk is the truth: an inventory looks afresh at the copies that it is asked about, and at the whole
//! folder as often as its size allows. A copy is good only if this process has written or verified all of
//! it, has synced it, and has seen nothing touch it since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_formats::storage::own_files::{CATALOG_REPLICA, WORKER};
use pivotwell_protocol::{
    Bytes, CommitId, DiskId, FileId, Health, Inventory, InventoryScope, RecordPiece, ReplicaStatus,
};
use pivotwell_runtime::disk::{Disk, Kept};
use tempfile::NamedTempFile;

use crate::absence::Absence;
use crate::catalog_replica::ReplicaFile;
use crate::cluster_mark::ClusterMark;
use crate::copies::Copies;
use crate::last_commit::LastCommit;
use crate::seal::{Sealed, damaged, is_damage, pieces, read};

const FOLDER: &str = "tables";
const DRAFTS: &str = "drafts";
const SET_ASIDE: &str = "set-aside";
const IDENTITY: &str = "disk";
const EXTENSION: &str = ".parquet";
/// A folder with more copies than this is not listed for every inventory, but only after a rest of this
/// long for each copy beyond them. That finds what other programs have done to it, for 0.3% of a core.
const COPIES_ALWAYS_LISTED: usize = 2048;
const REST_A_COPY: Duration = Duration::from_millis(1);

pub struct Folder {
    pub disk: DiskId,
    pub cluster: ClusterMark,
    pub replica: ReplicaFile,
    pub absence: Mutex<Absence>,
    path: PathBuf,
    budget: Arc<Disk>,
    /// Held while a file is given or loses its name, so that the two never disagree.
    copies: Mutex<Copies>,
    listed_at: Mutex<Instant>,
    last_commit: Mutex<LastCommit>,
    /// The serial number of the inventory on which removals must rest.
    fence: Mutex<u64>,
    _lock: File,
}

/// It changes when a file is written to or replaced.
#[derive(Clone, Copy, PartialEq)]
pub struct Fingerprint {
    pub size: u64,
    inode: u64,
    modified: (i64, i64),
}

/// A file on its way in. Its bytes are claimed before they are written.
pub struct Incoming {
    file: NamedTempFile,
    space: Kept,
}

/// The bytes of the stored files in a worker's folder.
pub fn stored_bytes(dir: &Path) -> Bytes {
    Bytes(list(&dir.join(FOLDER)).unwrap_or_default().iter().map(|(_, it)| it.size).sum())
}

impl Folder {
    pub fn open(dir: &Path, worker: &str, budget: Arc<Disk>) -> io::Result<Self> {
        let path = dir.join(FOLDER);
        // The worker has locked `dir`, but this may be a link to the folder of another.
        let lock = fs::create_dir_all(&path).and_then(|()| File::open(&path))?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(io::Error::other("its folder of tables is in use by another worker"));
        }
        absent_is_fine(fs::remove_dir_all(path.join(DRAFTS)))?;
        // `rm -r DIR/*` spares it, and the worker may go on to another cluster.
        if WORKER.is_emptied(dir) {
            absent_is_fine(fs::remove_file(dir.join(CATALOG_REPLICA)))?;
        }
        let identity = absent_is_fine(fs::read(path.join(IDENTITY)))?;
        let identity = u64::from_str_radix(String::from_utf8_lossy(&identity).trim(), 16);
        let disk = DiskId(identity.unwrap_or_else(|_| rand::random()));
        let last_commit = Mutex::new(LastCommit::read(&path, worker)?);
        let (copies, fence) = (Mutex::default(), rand::random::<u64>().into());
        let replica = ReplicaFile::new(dir, budget.clone());
        let absence = Mutex::new(Absence::at_start());
        let listed_at = Mutex::new(Instant::now());
        let folder = Self {
            disk,
            cluster: ClusterMark::read(dir),
            replica,
            absence,
            path,
            budget,
            copies,
            listed_at,
            last_commit,
            fence,
            _lock: lock,
        };
        folder.lay_out()?;
        // The worker's folder may be new as well. One that it cannot open, it has not made.
        let above = std::path::absolute(dir)?;
        for above in above.ancestors().skip(1).filter_map(|it| File::open(it).ok()) {
            drop(above.sync_all());
        }
        Ok(folder)
    }

    /// For a disk that has been emptied under the running worker.
    fn lay_out_again(&self) -> io::Result<()> {
        // The tables may be on a disk of their own, and must not fail with the other.
        self.path.parent().inspect(|dir| drop(WORKER.reclaim(dir)));
        self.lay_out()
    }

    /// Makes all but the copies, and finds those.
    fn lay_out(&self) -> io::Result<()> {
        fs::create_dir_all(self.path.join(DRAFTS))?;
        self.overwrite(IDENTITY, &format!("{}\n", self.disk))?;
        self.last_commit.lock().write()?.sync_data()?;
        self.path.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?;
        self.look_at_all()
    }

    /// The line has a fixed length within one sector, so a crash leaves the old one or the new.
    fn overwrite(&self, name: &str, line: &str) -> io::Result<()> {
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).open(self.path.join(name))?;
        file.write_all_at(line.as_bytes(), 0)?;
        file.set_len(line.len() as u64)?;
        file.sync_data()
    }

    /// At its next opening it is a new disk, with the same files.
    pub fn give_up_id(&self) -> io::Result<()> {
        // A clone may be made of hard links, and the original must keep its id.
        absent_is_fine(fs::remove_file(self.path.join(IDENTITY)))?;
        self.overwrite(IDENTITY, &format!("{}\n", DiskId(rand::random())))
    }

    /// No lock keeps out a worker of another machine. If one has given the folder a new id, its copies
    /// would count twice.
    fn check_id(&self) -> io::Result<()> {
        let text = fs::read_to_string(self.path.join(IDENTITY)).unwrap_or_default();
        match u64::from_str_radix(text.trim(), 16) {
            Ok(id) if DiskId(id) != self.disk => Err(io::Error::other("it is another disk now")),
            _ => Ok(()),
        }
    }

    pub fn remember(&self, commit: CommitId, replica_set: &[String]) -> io::Result<()> {
        self.note_commit(commit, replica_set)?.sync_data()?;
        self.absence.lock().note_told();
        Ok(())
    }

    fn note_commit(&self, commit: CommitId, replica_set: &[String]) -> io::Result<File> {
        if !self.path.join(IDENTITY).exists() {
            self.lay_out_again()?;
        }
        self.last_commit.lock().advance(commit, replica_set)
    }

    pub fn describe_replica(&self) -> io::Result<ReplicaStatus> {
        self.check_id()?;
        // A replica that cannot be read is as good as none, and the copies still serve.
        Ok(self.describe(self.replica.look().unwrap_or_default()))
    }

    pub fn recall_replica(&self) -> ReplicaStatus {
        self.describe(self.replica.recall())
    }

    fn describe(&self, replica: ReplicaStatus) -> ReplicaStatus {
        let was_away = self.absence.lock().was_away();
        self.last_commit.lock().describe(ReplicaStatus { was_away, ..replica })
    }

    pub fn extend_replica(&self, piece: RecordPiece) -> io::Result<ReplicaStatus> {
        self.check_id()?;
        piece.end.as_ref().map_or(Ok(()), |end| self.cluster.follow(&end.cluster))?;
        let told = self.last_commit.lock().id();
        if let Some((end, told)) = piece.end.as_ref().zip(told)
            && told.revision <= end.span.mark.commit.revision
            && !end.may_follow(told)
        {
            // A loss of power can put the id back behind the replica. The sender is not told of
            // such an id, and the replica, which has followed it, checks the record by itself.
            let status = self.describe_replica()?;
            if status.head.is_none_or(|head| head.commit.revision <= told.revision) {
                return Ok(status);
            }
        }
        let replica = self.replica.extend(&piece)?;
        if let Some(end) = piece.end.filter(|end| replica.head == Some(end.span.mark)) {
            // It shows the commit if the replica is damaged. The replica has been synced, so this need not be.
            self.note_commit(end.span.mark.commit, &end.replica_set)?;
        }
        Ok(self.describe(replica))
    }

    pub fn set_replica_aside(&self) -> io::Result<()> {
        let (draft, aside) = (self.incoming()?.file, self.path.join(SET_ASIDE));
        let CommitId { revision, epoch } = self.replica.copy_to(draft.as_file())?;
        draft.as_file().sync_all().and_then(|()| fs::create_dir_all(&aside))?;
        draft.persist(aside.join(format!("replica-{revision}-{epoch}")))?;
        [&aside, &self.path].iter().try_for_each(|folder| File::open(folder)?.sync_all())
    }

    fn place(&self, id: FileId) -> PathBuf {
        self.path.join(format!("{id}{EXTENSION}"))
    }

    fn place_aside(&self, id: FileId) -> PathBuf {
        self.path.join(SET_ASIDE).join(format!("{id}{EXTENSION}"))
    }

    pub fn incoming(&self) -> io::Result<Incoming> {
        let create = || NamedTempFile::new_in(self.path.join(DRAFTS));
        let file = create().or_else(|_| self.lay_out_again().and_then(|()| create()))?;
        Ok(Incoming { file, space: self.budget.keep(Bytes(0)) })
    }

    /// Gives a file its name, in the place of any earlier copy. It can be read from now on.
    pub fn admit(&self, incoming: Incoming, id: FileId) -> io::Result<File> {
        let mut copies = self.copies.lock();
        let file = incoming.file.persist(self.place(id))?;
        let seen = Fingerprint::of(&file.metadata()?);
        copies.add_unverified(id, seen, self.budget.keep(Bytes(seen.size)));
        Ok(file)
    }

    /// Syncs a new copy that is known to be whole, and counts it as good. If that fails it is deleted.
    pub fn vouch_for(&self, id: FileId, file: &File) -> io::Result<()> {
        let seen = Fingerprint::of(&file.metadata()?);
        let synced = file.sync_all().and_then(|()| self.settle(id, seen));
        synced.or_else(|cause| self.delete(id).and(Err(cause)))
    }

    /// Makes a whole file a good copy. It has no name until its bytes are on the disk.
    pub fn take_in(&self, incoming: Incoming, id: FileId) -> io::Result<()> {
        incoming.file().sync_all()?;
        let admitted = self.admit(incoming, id)?;
        self.settle(id, Fingerprint::of(&admitted.metadata()?))
    }

    fn settle(&self, id: FileId, seen: Fingerprint) -> io::Result<()> {
        File::open(&self.path)?.sync_all()?;
        // Another folder may have been moved to its path, and has the file then.
        self.check_id().and_then(|()| self.cluster.check())?;
        let mut copies = self.copies.lock();
        if copies.get(id).is_none_or(|copy| copy.seen != seen) {
            return Err(io::Error::other("it changed while it was looked at"));
        }
        copies.update(id, |copy| copy.health = Health::Good);
        Ok(())
    }

    /// Opens a copy, which must have `checksum` if one is given.
    pub fn open_copy(&self, id: FileId, checksum: Option<u64>) -> io::Result<Sealed> {
        let opened = File::open(self.place(id)).and_then(|file| Sealed::open(file, id));
        let opened = opened.and_then(|sealed| match checksum {
            Some(wanted) if wanted != sealed.checksum => Err(damaged("it is another file")),
            _ => Ok(sealed),
        });
        opened.inspect_err(|cause| self.suspect(id, cause))
    }

    /// Fails for a copy whose checksums are whole, since those have the last word on its bytes.
    pub fn read_unsealed(&self, id: FileId, range: Range<u64>) -> io::Result<bytes::Bytes> {
        match self.open_copy(id, None) {
            Ok(_) => Err(damaged("it has its checksums")),
            Err(_) => read(&File::open(self.place(id))?, range),
        }
    }

    /// Notes why a copy could not be read. A damaged one stays until it is replaced, since its
    /// other blocks may be the only ones left.
    pub fn suspect(&self, id: FileId, cause: &io::Error) {
        if cause.kind() == io::ErrorKind::NotFound {
            drop(self.look_at(id));
        }
        if is_damage(cause) {
            self.copies.lock().update(id, |copy| {
                if std::mem::replace(&mut copy.health, Health::Damaged) != Health::Damaged {
                    tracing::warn!(file = %self.place(id).display(), %cause, "a copy is damaged");
                }
            });
        }
    }

    /// Reads all of a copy, and calls `progress` with the size of each piece.
    pub fn verify(
        &self,
        id: FileId,
        checksum: Option<u64>,
        mut progress: impl FnMut(u64),
    ) -> io::Result<()> {
        let seen = self.look_at(id)?;
        let sealed = self.open_copy(id, checksum)?;
        for piece in pieces(0..sealed.size()) {
            let bytes = sealed.read(piece).inspect_err(|cause| self.suspect(id, cause))?;
            progress(bytes.len() as u64);
        }
        if self.is_good(id) {
            return Ok(());
        }
        let is_in_doubt = self.copies.lock().get(id).is_some_and(|copy| copy.failed_to_sync);
        if !is_in_doubt && sealed.sync().is_ok() {
            return self.settle(id, seen);
        }
        self.copies.lock().update(id, |copy| copy.failed_to_sync = true);
        self.rewrite(id, &sealed).inspect_err(|cause| self.suspect(id, cause))
    }

    /// Linux reports a failed sync once, and then takes the pages for clean. So a second sync proves
    /// nothing, and the bytes must be written again. They may be the only copy.
    fn rewrite(&self, id: FileId, sealed: &Sealed) -> io::Result<()> {
        let mut incoming = self.incoming()?;
        for piece in pieces(0..sealed.size()) {
            incoming.write_all(&sealed.read(piece)?)?;
        }
        self.take_in(incoming, id)
    }

    pub fn is_good(&self, id: FileId) -> bool {
        self.look_at(id).is_ok() && self.health(id) == Some(Health::Good)
    }

    fn health(&self, id: FileId) -> Option<Health> {
        self.copies.lock().get(id).map(|copy| copy.health)
    }

    /// Brings what is known of a copy up to date with the disk.
    fn look_at(&self, id: FileId) -> io::Result<Fingerprint> {
        let mut copies = self.copies.lock();
        let found = fs::metadata(self.place(id)).map(|metadata| Fingerprint::of(&metadata));
        match &found {
            Ok(seen) if copies.get(id).is_some_and(|copy| copy.seen == *seen) => {}
            Ok(seen) => copies.add_unverified(id, *seen, self.budget.keep(Bytes(seen.size))),
            Err(_) => copies.remove(id),
        }
        found
    }

    fn look_at_all(&self) -> io::Result<()> {
        let found: BTreeMap<_, _> = absent_is_fine(list(&self.path))?.into_iter().collect();
        let doubtful: BTreeSet<FileId> = {
            let copies = self.copies.lock();
            let differs = |id: &FileId| copies.get(*id).map(|it| &it.seen) != found.get(id);
            found.keys().copied().chain(copies.ids()).filter(differs).collect()
        };
        doubtful.into_iter().for_each(|id| drop(self.look_at(id)));
        *self.listed_at.lock() = Instant::now();
        Ok(())
    }

    /// A disk that has been emptied, or has failed, is listed at once.
    fn is_due_for_listing(&self) -> bool {
        let beyond = self.copies.lock().ids().len().saturating_sub(COPIES_ALWAYS_LISTED);
        let has_rested = self.listed_at.lock().elapsed() >= REST_A_COPY * beyond as u32;
        has_rested || !self.path.join(IDENTITY).exists()
    }

    /// The first copy after `after`, in the order of ids, that has this health.
    pub fn next_with(&self, health: Health, after: Option<FileId>) -> Option<FileId> {
        self.copies.lock().next_with(health, after)
    }

    pub fn inventory(&self, fence: bool, scope: InventoryScope) -> io::Result<Inventory> {
        self.check_id()?;
        let serial = {
            let mut serial = self.fence.lock();
            *serial = serial.wrapping_add(fence.into());
            *serial
        };
        match &scope {
            InventoryScope::Of(ids) => ids.iter().for_each(|&id| drop(self.look_at(id))),
            InventoryScope::ChangedSince(_) if !self.is_due_for_listing() => {}
            InventoryScope::ChangedSince(_) | InventoryScope::All => self.look_at_all()?,
        }
        let copies = self.copies.lock().describe(scope);
        let disk = self.path.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
        let free = disk.map_or(u64::MAX, |disk| disk.f_bavail * disk.f_frsize);
        let room = self.budget.room_to_keep().min(Bytes(free));
        let mut set_aside = list(&self.path.join(SET_ASIDE)).unwrap_or_default();
        set_aside.retain(|&(id, _)| self.health(id).is_none());
        let set_aside = set_aside.into_iter().map(|(id, _)| id).collect();
        Ok(Inventory { serial, replica: self.describe_replica()?, room, set_aside, ..copies })
    }

    /// Does nothing if another inventory has been fenced since the one with this serial number.
    pub fn remove(&self, serial: u64, delete: &[FileId], set_aside: &[FileId]) -> io::Result<()> {
        let fence = self.fence.lock();
        if *fence != serial {
            return Ok(());
        }
        self.check_id()?;
        for &id in set_aside {
            let aside = self.path.join(SET_ASIDE);
            fs::create_dir_all(&aside)?;
            absent_is_fine(fs::rename(self.place(id), self.place_aside(id)))?;
            tracing::warn!(%id, folder = %aside.display(), "set aside a file that is in no table");
            drop(self.look_at(id));
        }
        delete.iter().try_for_each(|&id| self.delete(id))
    }

    pub fn take_back(&self, files: &[FileId]) -> io::Result<()> {
        for &id in files {
            let names = self.copies.lock();
            if !self.place(id).try_exists()? {
                absent_is_fine(fs::rename(self.place_aside(id), self.place(id)))?;
                tracing::info!(%id, "took back a file that was set aside");
            }
            drop(names);
            drop(self.look_at(id));
        }
        Ok(())
    }

    pub fn delete(&self, id: FileId) -> io::Result<()> {
        absent_is_fine(fs::remove_file(self.place(id)))?;
        drop(self.look_at(id));
        Ok(())
    }
}

impl Incoming {
    pub fn file(&self) -> &File {
        self.file.as_file()
    }
}

impl Write for Incoming {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.space.grow(bytes.len()).map_err(io::Error::other)?;
        self.file.as_file_mut().write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Fingerprint {
    pub fn of(metadata: &Metadata) -> Self {
        let modified = (metadata.mtime(), metadata.mtime_nsec());
        Self { size: metadata.len(), inode: metadata.ino(), modified }
    }
}

fn list(folder: &Path) -> io::Result<Vec<(FileId, Fingerprint)>> {
    let mut found = Vec::new();
    for entry in folder.read_dir()? {
        let entry = entry?;
        let name = entry.file_name();
        let id = name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.parse().ok());
        if let (Some(id), Ok(metadata)) = (id, entry.metadata()) {
            found.push((id, Fingerprint::of(&metadata)));
        }
    }
    Ok(found)
}

pub fn absent_is_fine<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::EpochId;

    use super::*;

    fn open(dir: &Path) -> Folder {
        Folder::open(dir, "a", Disk::new(Bytes::mib(1))).unwrap()
    }

    #[test]
    fn a_file_that_lands_in_another_folder_is_no_good_copy() {
        for shares_the_disks_id in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let [own, other] = ["a", "b"].map(|it| root.path().join(it));
            let [folder, _] = [(&own, "a"), (&other, "b")].map(|(dir, id)| {
                let folder = open(dir);
                folder.cluster.follow(&id.repeat(36).as_str().into()).unwrap();
                folder
            });
            if shares_the_disks_id {
                fs::copy(own.join("tables/disk"), other.join("tables/disk")).unwrap();
            }
            folder.take_in(folder.incoming().unwrap(), FileId::default()).unwrap();
            fs::rename(&own, root.path().join("aside"))
                .and_then(|()| fs::rename(&other, &own))
                .unwrap();
            assert!(folder.take_in(folder.incoming().unwrap(), FileId::default()).is_err());
        }
    }

    #[test]
    fn only_the_keeper_that_asked_last_may_delete() {
        let (dir, id) = (tempfile::tempdir().unwrap(), FileId::default());
        let folder = open(dir.path());
        folder.admit(folder.incoming().unwrap(), id).unwrap();
        let [earlier, later] =
            [true; 2].map(|fence| folder.inventory(fence, InventoryScope::All).unwrap().serial);
        folder.remove(earlier, &[id], &[]).unwrap();
        assert_eq!(folder.inventory(false, InventoryScope::All).unwrap().copies.len(), 1);
        folder.remove(later, &[id], &[]).unwrap();
        assert_eq!(folder.inventory(false, InventoryScope::All).unwrap().copies, []);
    }

    #[test]
    fn an_inventory_names_what_has_changed_and_its_digest_covers_the_rest() {
        let (dir, id) = (tempfile::tempdir().unwrap(), |part| FileId { part, ..FileId::default() });
        let folder = open(dir.path());
        let admit = |part| folder.admit(folder.incoming().unwrap(), id(part)).unwrap();
        let [first, ..] = [1, 2, 3].map(admit);
        let heard = folder.inventory(false, InventoryScope::All).unwrap().changes;
        folder.vouch_for(id(1), &first).unwrap();
        fs::remove_file(folder.place(id(2))).unwrap();
        folder.suspect(id(3), &damaged("a test says so"));

        let found = folder.inventory(false, InventoryScope::ChangedSince(Some(heard))).unwrap();
        assert_eq!(found.copies, [(id(3), Bytes(0), Health::Damaged)]);
        assert_eq!(found.absent, [id(2)]);
        let digest = |part, health| pivotwell_protocol::copy_digest(id(part), Bytes(0), health);
        assert_eq!(found.digest, digest(1, Health::Good).wrapping_add(digest(3, Health::Damaged)));
    }

    #[test]
    fn a_file_that_is_taken_back_counts_before_the_folder_is_next_listed() {
        let (dir, id) = (tempfile::tempdir().unwrap(), FileId::default());
        let folder = open(dir.path());
        let unlisted = || folder.inventory(false, InventoryScope::Of(Vec::new())).unwrap();
        folder.admit(folder.incoming().unwrap(), id).unwrap();
        let before = unlisted();
        folder.remove(before.serial, &[], &[id]).unwrap();
        assert_eq!((unlisted().set_aside, unlisted().digest), ([id].into(), 0));

        folder.take_back(&[id]).unwrap();
        assert_eq!((unlisted().set_aside, unlisted().digest), ([].into(), before.digest));
    }

    #[test]
    fn a_folder_that_has_been_given_another_id_serves_no_more_under_the_old_one() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        folder.give_up_id().unwrap();
        assert!(folder.inventory(false, InventoryScope::All).is_err());
    }

    #[test]
    fn a_restart_keeps_the_id_and_the_last_commit_and_believes_no_copy() {
        let (dir, id) = (tempfile::tempdir().unwrap(), FileId::default());
        let before = open(dir.path());
        before.vouch_for(id, &before.admit(before.incoming().unwrap(), id).unwrap()).unwrap();
        let commit = |revision| CommitId { revision, epoch: EpochId(u64::MAX) };
        [7, 3].into_iter().for_each(|revision| before.remember(commit(revision), &[]).unwrap());
        let disk = before.disk;
        assert!(Folder::open(dir.path(), "a", Disk::new(Bytes::mib(1))).is_err());
        drop(before);

        let after = open(dir.path());
        let found = after.inventory(false, InventoryScope::All).unwrap();
        assert_eq!((after.disk, found.replica.last_commit), (disk, Some(commit(7))));
        assert_eq!(found.copies, [(id, Bytes(0), Health::Unverified)]);
    }
}
