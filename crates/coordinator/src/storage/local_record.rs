//! The last commit id, in the coordinator's own folder.
//!
//! It shows a catalog that has gone back behind what this coordinator has seen. It proves none
//! current, since another coordinator may have stood in.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use pivotwell_catalog::Catalog;
use pivotwell_formats::storage::dated;
use pivotwell_protocol::{CommitId, EpochId, Result};
use pivotwell_replication::{Epochs, LocalRecord};
use xxhash_rust::xxh3::xxh3_64;

const NAME: &str = "stamp";
/// Linux draws it at each boot. A disk is rolled back while its machine is down.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Ends the line, once the catalog has had two coordinators at a time, or a standby.
const SHARED: &str = "shared";

pub(super) struct LocalRecordFile {
    catalog: Catalog,
    path: PathBuf,
    cluster: String,
    boot: String,
    line: Mutex<Option<Line>>,
    is_shared: AtomicBool,
    /// Held while the file is written, so that readers of `line` do not wait for the disk.
    writing: Mutex<()>,
}

#[derive(Clone, Copy, PartialEq)]
struct Line {
    commit: CommitId,
    is_shared: bool,
    is_suspect: bool,
}

impl LocalRecordFile {
    pub fn open(dir: &Path, catalog: Catalog) -> Result<Self> {
        let (path, cluster) = (dir.join(NAME), catalog.cluster_id()?);
        let boot = std::fs::read_to_string(BOOT_ID).unwrap_or("unknown".into()).trim().to_owned();
        let line = Line::read(&path, &cluster, &boot);
        let (is_shared, line) = (line.is_some_and(|it| it.is_shared).into(), Mutex::new(line));
        Ok(Self { catalog, path, cluster, boot, line, is_shared, writing: Mutex::default() })
    }

    /// Whether it has ever seen another coordinator, or a standby for which one could be started.
    pub fn is_shared(&self) -> bool {
        self.is_shared.load(Relaxed) || self.catalog.is_shared()
    }

    pub fn note_standby(&self) {
        self.is_shared.store(true, Relaxed);
    }

    /// It must be taken before the `epochs` that it is [compared with](Self::compare) are read.
    pub fn commit(&self) -> Option<CommitId> {
        self.line.lock().map(|line| line.commit)
    }

    pub fn compare(&self, commit: Option<CommitId>, epochs: &Epochs) -> LocalRecord {
        match *self.line.lock() {
            _ if commit.is_some_and(|it| LocalRecord::is_ahead(it, epochs)) => LocalRecord::Ahead,
            Some(line) if !line.is_suspect => LocalRecord::Intact,
            _ => LocalRecord::Lost,
        }
    }

    /// Whether [`Self::advance`] would write.
    pub fn lacks(&self, commit: CommitId) -> bool {
        self.line_with(commit).is_some()
    }

    /// Keeps the later of the two commits. The catalog must be proven current, and have it durably.
    pub fn advance(&self, commit: CommitId) -> io::Result<()> {
        let _in_turn = self.writing.lock();
        let Some(line) = self.line_with(commit) else { return Ok(()) };
        let written = self.write(line);
        if written.is_err() {
            // A record that lacks a confirmed commit would vouch for a catalog that lacks it too.
            drop(std::fs::remove_file(&self.path));
        }
        *self.line.lock() = written.is_ok().then_some(line);
        written
    }

    /// `None` if the file says as much.
    fn line_with(&self, commit: CommitId) -> Option<Line> {
        let old = *self.line.lock();
        let new = Line {
            commit: old
                .map(|it| it.commit)
                .filter(|it| it.revision >= commit.revision)
                .unwrap_or(commit),
            is_shared: self.is_shared(),
            is_suspect: false,
        };
        (old != Some(new)).then_some(new)
    }

    fn write(&self, Line { commit, is_shared, .. }: Line) -> io::Result<()> {
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&self.path)?;
        let (born, shared) = (birth(&self.path), if is_shared { SHARED } else { "" });
        let (Self { cluster, boot, .. }, CommitId { revision, epoch }) = (self, commit);
        dated::write(&file, |now| {
            let written = now.as_micros();
            let sum = checksum(commit, is_shared);
            format!(
                "{revision:016x} {epoch} {cluster} {born} {boot:36} {written} {sum} {shared:6}\n"
            )
        })?;
        file.sync_data()
    }
}

impl super::Storage {
    pub fn first_cluster_id(&self) -> &str {
        &self.0.local_record.cluster
    }
}

impl Line {
    fn read(path: &Path, cluster: &str, boot: &str) -> Option<Self> {
        let (text, file) = (std::fs::read_to_string(path).ok()?, path.metadata().ok()?);
        let mut words = text.split_whitespace();
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let commit = CommitId { revision: number()?, epoch: EpochId(number()?) };
        words.next().filter(|own| *own == cluster)?;
        let is_in_place = words.next()? == birth(path) && words.next() == Some(boot);
        let written = words.next().and_then(|it| it.parse().ok()).map(Duration::from_micros);
        let is_suspect = !(is_in_place && written.is_some_and(|at| dated::is_untouched(&file, at)));
        let is_shared = text.trim_end().ends_with(SHARED);
        // Earlier versions wrote no checksum.
        let is_whole =
            words.next().is_none_or(|it| it == SHARED || it == checksum(commit, is_shared));
        is_whole.then_some(Self { commit, is_shared, is_suspect })
    }
}

/// Of the words that are believed. Damage to any other only makes the line suspect.
fn checksum(CommitId { revision, epoch }: CommitId, is_shared: bool) -> String {
    format!("{:016x}", xxh3_64(format!("{revision} {epoch} {is_shared}").as_bytes()))
}

/// A copy of the file has another time of birth.
fn birth(path: &Path) -> String {
    let born = path.metadata().and_then(|it| it.created()).ok();
    let born = born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    born.as_nanos().to_string()
}
