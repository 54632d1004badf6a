//! Pivotwell's own files, which no statement may read or write, whatever is allowed.
//!
//! A node marks its folder, so any other node that sees the folder knows it, also while its owner
//! is down. The catalog, the keys and the configuration can lie anywhere, among files of the user's,
//! so the process that is given them reserves them by name.
//!
//! Nothing here opens a file that it judges: closing the catalog would drop SQLite's locks on it.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use parking_lot::RwLock;
use pivotwell_protocol::{Error, Result, SqlState};

/// The most links that Linux follows in one path.
const MOST_LINKS: u32 = 40;

/// A kind of process that keeps a folder.
pub struct Owner {
    /// The file by which its folder is known.
    pub mark: &'static str,
    /// What it keeps there.
    names: &'static [&'static str],
    /// The folders that it empties at each start.
    scratch: &'static [&'static str],
    /// The files that it overwrites or deletes.
    notes: &'static [&'static str],
}

/// A worker's replica of the catalog, and the next while that is written.
pub const CATALOG_REPLICA: &str = ".pivotwell-archive";
pub const CATALOG_REPLICA_DRAFT: &str = ".pivotwell-archive.new";

pub const WORKER: Owner = Owner {
    mark: ".pivotwell-worker",
    names: &[
        "tables",
        "outputs",
        "spills",
        "cluster",
        "cluster.copy",
        "cluster.new",
        CATALOG_REPLICA,
        CATALOG_REPLICA_DRAFT,
    ],
    scratch: &["outputs", "spills", "tables/drafts"],
    notes: &["cluster", "cluster.copy", "cluster.new", "tables/disk", "tables/stamp"],
};
pub const COORDINATOR: Owner = Owner {
    mark: ".pivotwell-coordinator",
    names: &["spool", "stamp"],
    scratch: &["spool"],
    notes: &["stamp"],
};
pub const CLUSTER: Owner = Owner {
    mark: "cluster.lock",
    names: &["cluster.json", "logs", "certificates", "catalog.db", "catalog.db-wal", "catalog.url"],
    scratch: &[],
    notes: &["cluster.json", "catalog.url"],
};

/// Each as it was given, and where that led.
static RESERVED: RwLock<Vec<(PathBuf, PathBuf)>> = RwLock::new(Vec::new());

impl Owner {
    /// Marks `dir`. Fails if it is new to this owner, and has files where the owner would delete them.
    pub fn claim(&self, dir: &Path) -> Result<()> {
        let mark = dir.join(self.mark);
        if let Some(foreign) = self.foreign_file(dir).filter(|_| !mark.exists()) {
            let message = format!("{} is not Pivotwell's to delete", foreign.display());
            return Err(Error::new(SqlState::DUPLICATE_FILE, message)
                .with_hint("It needs that place for files of its own. Give it another --dir."));
        }
        create_durably(dir, &mark).map_err(|cause| {
            Error::new(SqlState::IO_ERROR, format!("cannot prepare {}: {cause}", dir.display()))
        })?;
        // Any of them may be a link to another disk.
        reserve(self.names.iter().map(|name| dir.join(name)));
        Ok(())
    }

    /// For a folder that it has claimed, and that has been emptied under it.
    pub fn reclaim(&self, dir: &Path) -> io::Result<()> {
        create_durably(dir, &dir.join(self.mark))?;
        self.scratch.iter().try_for_each(|name| fs::create_dir_all(dir.join(name)))
    }

    /// Whether nothing in `dir` says whose it is, though hidden files may be left.
    pub fn is_emptied(&self, dir: &Path) -> bool {
        self.notes.iter().all(|name| dir.join(name).try_exists().is_ok_and(|exists| !exists))
    }

    /// Earlier versions left no mark. But a worker's disk has always had an id, and its notes are ids.
    fn foreign_file(&self, dir: &Path) -> Option<PathBuf> {
        let was_used = holds_ids(&dir.join("tables/disk"));
        let scratch = self.scratch.iter().filter(|_| !was_used).map(|it| dir.join(it).read_dir());
        let scratch = scratch.flatten().flatten().flatten();
        let scratch = scratch.filter(|entry| !is_left_over(&entry.file_name())).map(|it| it.path());
        let notes = self.notes.iter().map(|name| dir.join(name));
        let notes = notes.filter(|it| it.metadata().is_ok_and(|it| it.len() > 0) && !holds_ids(it));
        scratch.chain(notes).next()
    }

    fn keeps(&self, folder: &Path, name: &OsStr) -> bool {
        name == self.mark
            || self.names.iter().any(|own| name == *own) && folder.join(self.mark).exists()
    }
}

fn holds_ids(file: &Path) -> bool {
    /// A note lies within one sector.
    const SIZES: std::ops::RangeInclusive<u64> = 16..=512;
    let is_of_an_id = |byte: &u8| byte.is_ascii_hexdigit() || b"- \n".contains(byte);
    file.metadata().is_ok_and(|it| SIZES.contains(&it.len()))
        && fs::read(file).is_ok_and(|text| text.iter().all(is_of_an_id))
}

/// What an unmarked spool or a new file system has.
fn is_left_over(name: &OsStr) -> bool {
    name == "lost+found" || name.len() == 10 && name.as_encoded_bytes().starts_with(b".tmp")
}

fn create_durably(dir: &Path, mark: &Path) -> io::Result<()> {
    if mark.exists() {
        return Ok(());
    }
    let dir = std::path::absolute(dir)?;
    let new_folders = dir.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&dir).and_then(|()| fs::write(mark, ""))?;
    dir.ancestors().take(new_folders + 1).try_for_each(|it| fs::File::open(it)?.sync_all())
}

/// Keeps SQL in this process from these files or folders. They need not exist.
pub fn reserve(paths: impl IntoIterator<Item = PathBuf>) {
    let paths = paths.into_iter().filter_map(|path| std::path::absolute(path).ok());
    let mut reserved = RESERVED.write();
    reserved.extend(paths.map(|given| (given.clone(), destination(&given))));
    reserved.sort();
    reserved.dedup();
}

pub fn reserved() -> Vec<PathBuf> {
    RESERVED.read().iter().map(|(given, _)| given.clone()).collect()
}

/// Fails if `real`, which has no links, is one of them or lies inside one.
pub fn check(real: &Path, allowed: &[PathBuf]) -> Result<()> {
    if !real.ancestors().any(|path| is_own(path, path.metadata().ok().as_ref(), allowed)) {
        return Ok(());
    }
    let message = format!("permission denied for {}", real.display());
    Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
        .with_detail("SQL never reaches a node's folder, the catalog, a key or a password."))
}

/// Judges `real` alone, and not the folders above it.
pub fn is_own(real: &Path, found: Option<&Metadata>, allowed: &[PathBuf]) -> bool {
    let (Some(folder), Some(name)) = (real.parent(), real.file_name()) else { return false };
    // Whoever allows a place inside a node's folder keeps data there, beside the node's files.
    let is_node_folder = |owner: &Owner| {
        real.join(owner.mark).exists()
            && !allowed.iter().any(|it| destination(it).starts_with(real))
    };
    [WORKER, COORDINATOR, CLUSTER].iter().any(|owner| owner.keeps(folder, name))
        || found.is_some_and(Metadata::is_dir) && [WORKER, COORDINATOR].iter().any(is_node_folder)
        || is_reserved(real, found)
}

fn is_reserved(real: &Path, found: Option<&Metadata>) -> bool {
    RESERVED.read().iter().any(|(given, led_to)| {
        // A second name, a second mount, or a link that has been turned to a new file.
        let may_be_same = |it: &&Metadata| {
            it.is_file() && it.nlink() > 1 || real.file_name() == led_to.file_name()
        };
        let is_same = |it: &Metadata| {
            given.metadata().is_ok_and(|own| (own.dev(), own.ino()) == (it.dev(), it.ino()))
        };
        real == led_to || found.filter(may_be_same).is_some_and(is_same)
    })
}

/// Like `canonicalize`, for a path of which only the start may exist.
pub fn destination(path: &Path) -> PathBuf {
    follow(&std::path::absolute(path).unwrap_or_else(|_| path.to_owned()), MOST_LINKS)
}

fn follow(path: &Path, links_left: u32) -> PathBuf {
    let mut reached = PathBuf::new();
    let mut components = path.components();
    while let Some(component) = components.next() {
        if component == Component::ParentDir {
            reached.pop();
            continue;
        }
        reached.push(component);
        if let (Ok(target), 1..) = (reached.read_link(), links_left) {
            reached.pop();
            return follow(&reached.join(target).join(components), links_left - 1);
        }
    }
    reached
}
