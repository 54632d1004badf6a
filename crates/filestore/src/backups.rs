//! Copies a stored file to a backup, and back. Each byte is verified on the way.
//!
//! A copy has a thread to itself, since both a folder and an upload make their writer wait.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use pivotwell_formats::storage::{
    Buckets, Folders, LocalDraft, Storage, UPLOAD_BYTES, Upload, is_in_bucket, to_error,
};
use pivotwell_formats::write::Draft;
use pivotwell_protocol::{
    Bytes, Error, Failure, File, FileId, FileReply, Result, SqlState, Urgency,
};
use pivotwell_runtime::failure::find;
use tokio::sync::{Semaphore, oneshot};

use crate::seal::{PIECE_BYTES, Sealed, damaged, is_damage, pieces};
use crate::service::{Replies, last};
use crate::{FileStore, Shared, read_error, write_error};

/// Copies to and from buckets may take so much of a worker's memory together.
const SHARE_OF_MEMORY: u64 = 32;
const MOST_BUCKET_COPIES: u64 = 16;
/// Of one read from a bucket. Two are under way.
const DOWNLOAD_BYTES: u64 = UPLOAD_BYTES as u64 / 2;
/// A store may be retried for longer than a call may be silent.
const BETWEEN_SIGNS: Duration = Duration::from_secs(1);

/// Where a worker may keep backups.
pub struct BackupPlaces {
    folders: Arc<Folders>,
    buckets: Arc<Buckets>,
    bucket_copies: Arc<Semaphore>,
}

/// Why a copy has failed.
enum Fault {
    /// Another worker may do better.
    Own(Error),
    Backup(Error),
}

struct Copying {
    store: Arc<Shared>,
    places: Arc<BackupPlaces>,
    /// It closes when nobody waits for the copy any more.
    wanted: oneshot::Sender<()>,
}

impl BackupPlaces {
    /// `memory` is the worker's budget.
    pub fn new(folders: Arc<Folders>, buckets: Arc<Buckets>, memory: Bytes) -> Self {
        let copies =
            (memory.0 / SHARE_OF_MEMORY / UPLOAD_BYTES as u64).clamp(1, MOST_BUCKET_COPIES);
        Self { folders, buckets, bucket_copies: Semaphore::new(copies as usize).into() }
    }
}

impl FileStore {
    pub fn allow_backups(&self, places: BackupPlaces) {
        self.0.backup_places.get_or_init(|| places.into());
    }

    pub(crate) fn back_up(&self, id: FileId, checksum: u64, to: String) -> Replies {
        self.copy_file(is_in_bucket(&to), move |it| it.back_up(id, checksum, &to))
    }

    pub(crate) fn restore(&self, from: Arc<File>, keep_as: Option<FileId>) -> Replies {
        self.copy_file(is_in_bucket(&from.location), move |it| it.restore(&from, keep_as))
    }

    fn copy_file(
        &self,
        uses_bucket: bool,
        copy: impl FnOnce(Copying) -> Result<FileReply, Fault> + Send + 'static,
    ) -> Replies {
        let store = self.0.clone();
        let copying = async move {
            let places = store.backup_places.get().cloned();
            let places = places.ok_or_else(|| Error::internal("a worker can reach no backup"))?;
            let turn = match uses_bucket {
                true => places.bucket_copies.clone().acquire_owned().await.ok(),
                false => None,
            };
            let (wanted, _waiting) = oneshot::channel();
            let copying = Copying { store: store.clone(), places, wanted };
            let copying = store.network.spawn_blocking(move || (copy(copying), turn).0);
            match store.hangs.unless_hung(copying.map(|it| it.map_err(Error::internal))).await? {
                Ok(reply) => Ok(reply),
                Err(Fault::Backup(error)) => Ok(FileReply::BackupFailed(error)),
                Err(Fault::Own(error)) => Err(error),
            }
        };
        let replies = stream::unfold(Some(copying.boxed()), async |copying| {
            let mut copying = copying?;
            Some(match tokio::time::timeout(BETWEEN_SIGNS, &mut copying).await {
                Ok(outcome) => (last(outcome), None),
                Err(_) => (last(Ok(FileReply::More)), Some(copying)),
            })
        });
        replies.boxed()
    }
}

impl Copying {
    fn check_wanted(&self) -> Result<(), Fault> {
        if self.wanted.is_closed() { Err(Fault::Own(Error::cancelled())) } else { Ok(()) }
    }

    fn back_up(self, id: FileId, checksum: u64, to: &str) -> Result<FileReply, Fault> {
        let Shared { folder, hangs, throttle, network, .. } = &*self.store;
        let unreadable = |cause| {
            folder.suspect(id, &cause);
            Fault::Own(read_error(&cause))
        };
        let sealed = hangs.time(|| folder.open_copy(id, Some(checksum))).map_err(unreadable)?;
        let mut draft = self.draft(to)?;
        for piece in pieces(0..sealed.size()) {
            self.check_wanted()?;
            let bytes = hangs.time(|| sealed.read(piece)).map_err(unreadable)?;
            std::thread::sleep(throttle.delay(bytes.len() as u64, Urgency::Background));
            draft
                .write_all(&bytes)
                .map_err(|it| Fault::of_raised(it.downcast().unwrap_or_else(Into::into)))?;
        }
        network.block_on(draft.publish()).map_err(Fault::of_raised)?;
        Ok(FileReply::Done)
    }

    fn draft(&self, to: &str) -> Result<Box<dyn Draft>, Fault> {
        if is_in_bucket(to) {
            let object = self.places.buckets.object(to).map_err(Fault::Backup)?;
            return Ok(Box::new(Upload::new(object, self.store.network.clone())));
        }
        let (folder, name) = to.rsplit_once('/').unwrap_or_default();
        let path = self.places.folders.resolve(folder)?.join(Path::new(name));
        Ok(Box::new(LocalDraft::new(path).map_err(Fault::of_raised)?))
    }

    fn restore(self, from: &Arc<File>, keep_as: Option<FileId>) -> Result<FileReply, Fault> {
        let Shared { folder, hangs, network, .. } = &*self.store;
        let stored = from.stored.as_ref();
        let stored = stored.ok_or_else(|| Fault::Own(Error::internal("a file is not stored")))?;
        let (source, step) = match is_in_bucket(&from.location) {
            true => (self.places.buckets.open(from)?, DOWNLOAD_BYTES),
            false => (self.places.folders.open(from)?, PIECE_BYTES),
        };
        let unwritable = |cause| Fault::Own(write_error(cause));
        let mut incoming = hangs.time(|| folder.incoming()).map_err(unwritable)?;
        let reads = (0..from.size.0).step_by(step as usize).map(|start| {
            let read = source.read(start..from.size.0.min(start + step));
            if source.is_near() {
                return read;
            }
            // It must go on while this thread writes.
            let (read, outcome) = read.remote_handle();
            network.spawn(read);
            outcome.boxed()
        });
        for bytes in futures::executor::block_on_stream(stream::iter(reads).buffered(2)) {
            let bytes = self.check_wanted().and(Ok(bytes?))?;
            hangs.time(|| incoming.write_all(&bytes)).map_err(unwritable)?;
        }
        let verify = || {
            let sealed = Sealed::open(incoming.file().try_clone()?, stored.id)?;
            if sealed.checksum != stored.checksum {
                return Err(damaged("it is another file"));
            }
            pieces(0..sealed.size()).try_for_each(|piece| sealed.read(piece).map(drop))?;
            Ok(sealed)
        };
        let sealed = verify().map_err(|cause| match cause.raw_os_error() {
            None if is_damage(&cause) => Fault::Backup(Error::new(
                SqlState::DATA_CORRUPTED,
                format!("the backup's file {} is damaged: {cause}", from.location),
            )),
            _ => unwritable(cause),
        })?;
        let Some(id) = keep_as else { return Ok(FileReply::Restored(sealed.checksum)) };
        let keep = || sealed.rename(id).and_then(|sum| folder.take_in(incoming, id).map(|()| sum));
        hangs.time(keep).map(FileReply::Restored).map_err(unwritable)
    }
}

impl Fault {
    fn of_raised(raised: datafusion::error::DataFusionError) -> Self {
        find(&raised).map_or_else(|| Self::Own(Error::internal(&raised)), Into::into)
    }
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Query(error) => Self::Backup(error),
            other => Self::Own(to_error(other)),
        }
    }
}
