//! Finds a table's files in a local folder. Every link is judged by where it leads, and no file
//! is listed twice.

use std::collections::HashMap;
use std::fs::{DirEntry, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_formats::storage::local_version;
use pivotwell_protocol::{Bytes, Error, File, Result, SqlState};
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use super::access::{AllowList, unreadable};
use super::export::{Marks, Role, SUCCESS, is_unfinished, keeps_changing};
use super::hive::Constants;
use super::listing_room::FileTally;
use super::managed;
use super::search::Search;

/// Fewer entries than this are looked at sooner by one thread than by many.
const FILES_FOR_MANY_THREADS: usize = 256;
const FOLDERS_FOR_MANY_THREADS: usize = 8;
const MOST_WAYS: usize = 1000;
const DEEPEST_LINK: usize = 100;
/// Of a folder that is overwritten meanwhile.
const MOST_READINGS: u32 = 200;

/// It ends soon after it is `unwanted`.
pub fn find_files(
    location: &Path,
    allowed: &AllowList,
    search: &Search,
    unwanted: &CancellationToken,
    tally: &FileTally,
) -> Result<Vec<File>> {
    let real = allowed.resolve(location)?;
    let metadata = real.metadata().map_err(|error| unreadable(location, &error))?;
    match metadata.is_dir() {
        true => {
            managed::check_above(&real, search)?;
            let (ways_to, has_links) = Default::default();
            let walk = Walk { allowed, search, unwanted, tally, ways_to, has_links };
            let files = walk.files_in(&[real], &Constants::default())?;
            let mut repeated = files.iter().map(|file| &file.location).duplicates();
            match walk.has_links.into_inner().then(|| repeated.next()).flatten() {
                Some(file) => Err(read_twice(format!(
                    "several links under {} lead to {file}",
                    location.display()
                ))),
                None => Ok(files),
            }
        }
        false => Ok(vec![pin(&real, &metadata, &Constants::default())?]),
    }
}

struct Walk<'a> {
    allowed: &'a AllowList,
    search: &'a Search,
    unwanted: &'a CancellationToken,
    tally: &'a FileTally,
    /// How often links have led to each folder.
    ways_to: Mutex<HashMap<PathBuf, usize>>,
    has_links: AtomicBool,
}

impl Walk<'_> {
    /// The files under the last of `trail`, the real folders that were entered to get here.
    ///
    /// They are of one [generation](Marks) of an export, since its marks are the same before and after.
    fn files_in(&self, trail: &[PathBuf], known: &Constants) -> Result<Vec<File>> {
        let Some(folder) = trail.last() else { return Ok(Vec::new()) };
        let success = || folder.join(SUCCESS).metadata().ok().map(|it| local_version(&it));
        let name = |entry: &DirEntry| entry.file_name().to_string_lossy().into_owned();
        for reading in 0..MOST_READINGS {
            let (before, entries) = (success(), entries_of(folder, self.tally)?);
            let marks = Marks::of(entries.iter().map(name));
            let found = self.files_of(&entries, trail, known);
            let has_parts = |files: &Vec<File>| {
                files
                    .iter()
                    .any(|it| it.location.rsplit('/').next().is_some_and(Marks::may_concern))
            };
            if before.is_none() && marks.are_none() && !found.as_ref().is_ok_and(has_parts) {
                return found;
            }
            let after = folder.read_dir().map_err(|error| unreadable(folder, &error))?;
            let is_steady =
                Marks::of(after.flatten().map(|it| name(&it))) == marks && success() == before;
            match found {
                Ok(files) if is_steady => {
                    return Ok(files.into_iter().filter(|it| !marks.hide(&it.location)).collect());
                }
                Err(error) if error.state != SqlState::UNDEFINED_FILE => return Err(error),
                Err(error) if is_steady && marks.are_none() => return Err(error),
                _ => std::thread::sleep(std::time::Duration::from_millis(reading.into())),
            }
        }
        Err(keeps_changing(&folder.to_string_lossy()))
    }

    fn files_of(
        &self,
        entries: &[DirEntry],
        trail: &[PathBuf],
        known: &Constants,
    ) -> Result<Vec<File>> {
        let folders = entries.iter().filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
        let visit = |entry| self.visit(entry, trail, known);
        let found: Result<Vec<_>> = match entries.len() < FILES_FOR_MANY_THREADS
            && folders.count() < FOLDERS_FOR_MANY_THREADS
        {
            true => entries.iter().map(visit).collect(),
            false => entries.par_iter().map(visit).collect(),
        };
        Ok(found?.into_iter().flatten().collect())
    }

    fn visit(&self, entry: &DirEntry, trail: &[PathBuf], known: &Constants) -> Result<Vec<File>> {
        if self.unwanted.is_cancelled() {
            return Err(Error::cancelled());
        }
        let (mut path, name) = (entry.path(), entry.file_name());
        let name = name.to_string_lossy();
        let kind = entry.file_type().map_err(|error| unreadable(&path, &error))?;
        let leads_to_folder = kind.is_dir() || (kind.is_symlink() && path.is_dir());
        let parent = || path.parent().unwrap_or(&path).display().to_string();
        let known = match leads_to_folder {
            true => self.search.enter(known, &parent, &name)?,
            false => self.search.is_data(&parent, &name)?.then(|| known.clone()),
        };
        let Some(known) = known else { return Ok(Vec::new()) };
        if kind.is_symlink() {
            path = self.allowed.resolve(&path)?;
        }
        let metadata = if kind.is_symlink() { path.metadata() } else { entry.metadata() };
        let metadata = metadata.map_err(|error| unreadable(&path, &error))?;
        if self.allowed.leaves_out(&path, &metadata) {
            return Ok(Vec::new());
        }
        if kind.is_symlink() && !trail.contains(&path) {
            match self.known_without_links(&path, &trail[0], leads_to_folder)? {
                // It is only another name, as `latest` is, of what the table has anyway.
                Some(direct) if known.iter().all(|it| direct.contains(it)) => return Ok(Vec::new()),
                Some(_) => {
                    let (link, target) = (entry.path(), path.display());
                    return Err(read_twice(format!(
                        "{} leads to {target}, in another partition",
                        link.display()
                    )));
                }
                None => self.has_links.store(true, Relaxed),
            }
        }
        if !leads_to_folder {
            return Ok(vec![pin(&path, &metadata, &known)?]);
        }
        if kind.is_symlink() {
            self.count_way_to(&path, trail.len())?;
            managed::check_above(&path, self.search)?;
        }
        if trail.contains(&path) {
            let message = format!("{} leads back to {}", entry.path().display(), path.display());
            return Err(Error::new(SqlState::IO_ERROR, message).with_hint("Remove the link."));
        }
        self.files_in(&[trail, &[path]].concat(), &known)
    }

    /// What the folders on the way from `root` to `target` say, if a walk gets there without a link.
    fn known_without_links(
        &self,
        target: &Path,
        root: &Path,
        is_folder: bool,
    ) -> Result<Option<Constants>> {
        let Ok(way) = target.strip_prefix(root) else { return Ok(None) };
        let (search, mut folder, mut known) =
            (self.search.unpruned(), root.to_owned(), Constants::default());
        for step in way {
            let (name, parent) = (step.to_string_lossy(), || folder.display().to_string());
            let inside = match is_folder || folder.join(step) != target {
                true => search.enter(&known, &parent, &name)?,
                false => search.is_data(&parent, &name)?.then_some(known),
            };
            let Some(inside) = inside else { return Ok(None) };
            known = inside;
            folder.push(step);
        }
        Ok(Some(known))
    }

    /// Links can make a few folders into billions of paths, or into one of any length.
    fn count_way_to(&self, folder: &Path, depth: usize) -> Result<()> {
        let mut ways_to = self.ways_to.lock();
        let ways = ways_to.entry(folder.to_owned()).or_default();
        *ways += 1;
        if *ways <= MOST_WAYS && depth <= DEEPEST_LINK {
            return Ok(());
        }
        let message = format!("too many links lead to {}", folder.display());
        Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(format!(
            "Links may give a folder {MOST_WAYS} paths, each through {DEEPEST_LINK} folders."
        )))
    }
}

fn read_twice(message: String) -> Error {
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
        .with_detail("Its rows would be read twice.")
        .with_hint("Remove the link, or start its name with \".\" to skip it.")
}

/// All but the parts of an unfinished export.
///
/// A folder is not read in one step, so an export may end meanwhile. The parts count only as they
/// are found by a reading that began after `_SUCCESS` was seen, or after none of an export's marks was.
fn entries_of(folder: &Path, tally: &FileTally) -> Result<Vec<DirEntry>> {
    let role = |entry: &DirEntry| Role::of(entry.file_name().to_str()?);
    let mut had_succeeded = None;
    loop {
        let failed = |error| unreadable(folder, &error);
        let entries = folder.read_dir().map_err(failed)?.map(|entry| {
            tally.add(had_succeeded.is_none().into())?;
            entry.map_err(failed)
        });
        let mut entries = entries.collect::<Result<Vec<_>>>()?;
        let roles: Vec<_> = entries.iter().filter_map(role).collect();
        let has_succeeded = roles.contains(&Role::Success);
        if is_unfinished(&roles) {
            entries.retain(|entry| role(entry) != Some(Role::Part));
            return Ok(entries);
        } else if !roles.contains(&Role::Part) || had_succeeded == Some(has_succeeded) {
            return Ok(entries);
        }
        had_succeeded = Some(has_succeeded);
    }
}

pub fn pin(real: &Path, metadata: &Metadata, known: &Constants) -> Result<File> {
    let refuse = |why: &str| Error::new(SqlState::IO_ERROR, format!("{} {why}", real.display()));
    if !metadata.is_file() {
        return Err(refuse("is not a regular file"));
    }
    Ok(File {
        location: real.to_str().ok_or_else(|| refuse("is not named in UTF-8"))?.to_owned(),
        size: Bytes(metadata.len()),
        modified_ns: metadata.mtime().wrapping_mul(1_000_000_000) + metadata.mtime_nsec(),
        tag: Some(local_version(metadata)),
        constants: known.clone(),
        ..File::default()
    })
}
