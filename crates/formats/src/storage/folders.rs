//! Files in folders that every node sees under the same path.
//!
//! Every error from here fails the query, since each worker would meet the same one.

use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use pivotwell_protocol::{Error, Failure, File, SqlState};
use rustix::fs::{Mode, OFlags, open};

use super::{Ranges, Storage, changed, is_in_bucket, own_files, vanished};
use pivotwell_runtime::disk::read_range;

pub struct Folders {
    allowed: Vec<PathBuf>,
}

impl Folders {
    /// Of the `allowed` places, the buckets are left out.
    pub fn new(allowed: &[PathBuf]) -> Self {
        let local = allowed.iter().filter(|path| !is_in_bucket(&path.to_string_lossy()));
        Self { allowed: local.cloned().collect() }
    }

    /// Links are resolved first, so that none leads out of an allowed folder.
    pub fn resolve(&self, location: &str) -> Result<PathBuf, Failure> {
        let path = std::fs::canonicalize(location).map_err(|e| unreadable(location, &e))?;
        let allows = |folder: &PathBuf| {
            path.starts_with(folder) || folder.canonicalize().is_ok_and(|f| path.starts_with(f))
        };
        if self.allowed.iter().any(allows) {
            return own_files::check(&path, &self.allowed).map(|()| path).map_err(Failure::Query);
        }
        let message = format!("{location} is outside the paths that workers may read");
        let error = Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
        Err(Failure::Query(error.with_hint("Start the workers with --allow-path.")))
    }
}

impl Storage for Folders {
    fn keeps(&self, file: &File) -> bool {
        file.location.starts_with('/')
    }

    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure> {
        let path = self.resolve(&file.location)?;
        // What has become a FIFO since it was listed must not be waited for.
        let opened =
            open(&path, OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty());
        let opened =
            std::fs::File::from(opened.map_err(|e| unreadable(&file.location, &e.into()))?);
        let found = opened.metadata().map_err(|e| unreadable(&file.location, &e))?;
        if !found.is_file() || !has_same_write(file, &found) || !has_same_status(file, &found) {
            return Err(changed(file));
        }
        Ok(Arc::new(OnDisk { listed: file.clone(), opened, links: found.nlink() }))
    }
}

/// Reads by position, so that all columns share one descriptor.
struct OnDisk {
    listed: Arc<File>,
    opened: std::fs::File,
    /// How many names it had when it was opened.
    links: u64,
}

impl OnDisk {
    fn read_now(&self, range: Range<u64>) -> Result<Bytes, Failure> {
        let read = read_range(&self.opened, range);
        read.map_err(|e| unreadable(&self.listed.location, &e))?
            .ok_or_else(|| changed(&self.listed))
    }
}

impl Ranges for OnDisk {
    fn is_near(&self) -> bool {
        true
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>> {
        Box::pin(ready(self.read_now(range)))
    }

    fn verify_unchanged(&self) -> Result<(), Failure> {
        let Self { listed, opened, links } = self;
        let now = opened.metadata().map_err(|e| unreadable(&listed.location, &e))?;
        // An open file that another has replaced has lost a name, and none of its bytes.
        let is_untouched = has_same_status(listed, &now) || now.nlink() != *links;
        if is_untouched && has_same_write(listed, &now) { Ok(()) } else { Err(changed(listed)) }
    }
}

/// The [`File::tag`] of a local file. Programs can set the time of a file's last write, as `cp -p`
/// does, but not that of its last change of status. That is coarse, so the inode goes with it.
pub fn local_version(file: &Metadata) -> String {
    format!("{}:{}", status_time(file), file.ino())
}

fn status_time(file: &Metadata) -> String {
    format!("{}.{}", file.ctime(), file.ctime_nsec())
}

/// The inode is left out, since two mounts of one folder may number its files differently.
fn has_same_status(listed: &File, now: &Metadata) -> bool {
    let version = listed.tag.as_ref().and_then(|tag| tag.split_once(':'));
    version.is_none_or(|(time, _)| time == status_time(now))
}

fn has_same_write(listed: &File, now: &Metadata) -> bool {
    let modified_ns = now.mtime().wrapping_mul(1_000_000_000).wrapping_add(now.mtime_nsec());
    now.len() == listed.size.0 && [0, modified_ns].contains(&listed.modified_ns)
}

fn unreadable(location: &str, cause: &io::Error) -> Failure {
    if cause.kind() == io::ErrorKind::NotFound {
        return vanished(location);
    }
    let message = format!("cannot read {location}: {cause}");
    Failure::Query(Error::new(SqlState::IO_ERROR, message))
}
