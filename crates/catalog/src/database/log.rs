//! The write-ahead log beside a SQLite catalog, which has its latest commits.
//!
//! A commit is durable once the log is synced. That holds only while the log and the catalog are the
//! files that their names lead to, and no sync has failed: Linux reports a lost page once, and a
//! later commit would lie behind the hole. After either, this process confirms nothing more.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

const LOG: &str = "-wal";
pub const LOCK: &str = ".lock";
/// The catalog itself, and all that lies beside it.
const SUFFIXES: [&str; 5] = ["", LOG, "-shm", "-journal", LOCK];

pub struct Log {
    catalog: (PathBuf, Identity),
    own: (PathBuf, Identity),
    /// Stays open, so that it hears of every failure, also of one that another sync has met.
    file: File,
    asked: AtomicU64,
    /// How many had asked for a sync when the last one began.
    served: Mutex<u64>,
    fault: OnceLock<String>,
}

type Identity = (u64, u64);

impl Log {
    /// `catalog` has no links. A connection to it must stay open, or SQLite would remove the log.
    pub fn open(catalog: &Path) -> io::Result<Self> {
        let path = log_of(catalog);
        // SQLite keeps no locks on this file, so opening and closing it disturbs none.
        let file = File::open(&path)?;
        File::open(catalog.parent().unwrap_or(catalog))?.sync_all()?;
        Ok(Self {
            catalog: (catalog.to_owned(), identity(&catalog.metadata()?)),
            own: (path, identity(&file.metadata()?)),
            file,
            asked: AtomicU64::new(0),
            served: Mutex::new(0),
            fault: OnceLock::new(),
        })
    }

    /// Makes every commit so far durable: each is in the log, or was synced when it was checkpointed.
    pub fn sync(&self) -> io::Result<()> {
        let turn = self.asked.fetch_add(1, SeqCst) + 1;
        let mut served = self.served.lock();
        if *served < turn {
            *served = self.asked.load(SeqCst);
            if let Err(cause) = self.file.sync_data() {
                self.fail(format!("its log could not be synced: {cause}"));
            }
        }
        self.check()
    }

    /// Fails if no commit can be made durable any more.
    pub fn check(&self) -> io::Result<()> {
        for (path, _) in [&self.catalog, &self.own].into_iter().filter(|it| !is_in_place(it)) {
            self.fail(format!("{} has been moved, replaced or deleted", path.display()));
        }
        self.fault.get().map_or(Ok(()), |fault| Err(io::Error::other(fault.clone())))
    }

    pub fn fail(&self, fault: String) {
        self.fault.get_or_init(|| fault);
    }

    pub fn is_in_place(&self) -> bool {
        is_in_place(&self.own)
    }

    pub fn catalog_is_in_place(&self) -> bool {
        is_in_place(&self.catalog)
    }
}

fn identity(file: &Metadata) -> Identity {
    (file.dev(), file.ino())
}

fn is_in_place((path, opened): &(PathBuf, Identity)) -> bool {
    path.metadata().is_ok_and(|now| identity(&now) == *opened)
}

/// SQLite follows links, and keeps its other files beside the real one.
pub fn real_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.to_owned())
}

/// All the files that a catalog at `path` may have.
pub fn files_of(path: &Path) -> [PathBuf; 5] {
    let real = real_path(path);
    SUFFIXES.map(|suffix| with_suffix(&real, suffix))
}

pub fn log_of(path: &Path) -> PathBuf {
    with_suffix(&real_path(path), LOG)
}

/// Whether a process has a catalog at `path` open, or was killed before it could close it.
pub fn has_commits_in_log(path: &Path) -> bool {
    log_of(path).metadata().is_ok_and(|log| log.len() > 0)
}

/// False for a file that is missing, is empty or is a backup. It must not be open in this process.
pub fn may_have_log(path: &Path) -> bool {
    /// Where SQLite's header says how the file is written, and what it says of one with a log.
    const WITH_LOG: (u64, u8) = (18, 2);
    let mut version = [0];
    match File::open(path).and_then(|file| file.read_exact_at(&mut version, WITH_LOG.0)) {
        Ok(()) => version[0] == WITH_LOG.1,
        Err(cause) => {
            !matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        }
    }
}

/// Whether `path` is a catalog that has been opened, or a file beside one. A backup is neither.
pub fn belongs_to_a_catalog(path: &Path) -> bool {
    // Whoever makes it may keep a lock file of their own beside it.
    let is_backup = |it: &Path| crate::backup::has_seal(it) && !may_have_log(it);
    let is_catalog = |it: &Path| {
        let locks = [it, &real_path(it)].map(|name| with_suffix(name, LOCK));
        has_commits_in_log(it)
            || it.exists() && locks.iter().any(|lock| lock.exists()) && !is_backup(it)
    };
    [path, &real_path(path)].iter().any(|name| {
        let name = name.to_string_lossy();
        SUFFIXES
            .iter()
            .filter_map(|suffix| name.strip_suffix(suffix))
            .any(|it| is_catalog(it.as_ref()))
    })
}

pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
