//! An export by partition, or over an old one. To our readers the folder is the old export until one step, and
//! the new one from then on, whenever its coordinator dies.
//!
//! Its parts have twelve digits, of which the first seven are its generation `G`.
//!
//! 1. `_hidden-G` is made. Readers pass over the parts of `G`.
//! 2. `_SUCCESS` is deleted, for the readers of other programs, and the parts are moved in.
//! 3. `_only-G` is moved out of the staging folder. That commits it, and readers pass over all other parts.
//! 4. The folder is settled: the parts that do not count are deleted, `_SUCCESS` is made, and the marks go.
//!
//! The last step also takes back one that has failed, and the next export does it for one that has died. No
//! generation is used twice, so a late delete finds no part that counts.

use std::collections::BTreeSet;
use std::path::Path;

use itertools::Itertools;
use object_store::path::Path as Key;
use pivotwell_formats::storage::{Object, outcome_unknown};
use pivotwell_formats::write::MOST_FILES;
use pivotwell_protocol::{Bytes, Error, File, Result, SqlState};
use pivotwell_snapshot::WrittenFile;

use super::{Manner, Outlet, Role, SUCCESS, Staging, UNUSED_NUMBERS, on_disk, to_the_end};
use crate::tables::hive;

const HIDDEN: &str = "_hidden-";
const ONLY: &str = "_only-";
const DIGITS: usize = 7;
/// Of a folder's name, on most disks.
const LONGEST_NAME: usize = 255;

/// Which of the parts count that are in a folder or beneath it.
#[derive(Clone, Default, PartialEq)]
pub struct Marks {
    hidden: BTreeSet<u64>,
    only: Option<u64>,
}

impl Marks {
    /// Other `names` than marks are passed over.
    pub fn of(names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut marks = Self::default();
        names.into_iter().for_each(|name| marks.note(name.as_ref()));
        marks
    }

    pub fn note(&mut self, name: &str) {
        self.hidden.extend(generation_in(name, HIDDEN));
        self.only = self.only.or(generation_in(name, ONLY));
    }

    pub fn are_none(&self) -> bool {
        *self == Self::default()
    }

    pub fn hide(&self, location: &str) -> bool {
        let name = location.rsplit('/').next().unwrap_or_default();
        let is_passed_over = || match self.only {
            Some(only) => generation_of(name) != Some(only),
            None => generation_of(name).is_some_and(|it| self.hidden.contains(&it)),
        };
        !self.are_none() && Role::of(name) == Some(Role::Part) && is_passed_over()
    }

    /// Whether a file has the name of a generation's part.
    pub fn may_concern(name: &str) -> bool {
        generation_of(name).is_some()
    }
}

pub(super) fn is_mark(name: &str) -> bool {
    generation_in(name, HIDDEN).or(generation_in(name, ONLY)).is_some()
}

fn generation_in(mark: &str, prefix: &str) -> Option<u64> {
    mark.strip_prefix(prefix).filter(|it| it.len() == DIGITS)?.parse().ok()
}

fn generation_of(part: &str) -> Option<u64> {
    let number: u64 = part.strip_prefix("part-")?.split_once('.')?.0.parse().ok()?;
    UNUSED_NUMBERS.contains(&number).then_some(number / MOST_FILES as u64)
}

/// What a folder has of exports, by their paths in it.
#[derive(Default)]
struct Contents {
    parts: Vec<String>,
    /// The inner ones last. A bucket has none.
    folders: Vec<String>,
    marks: Marks,
}

impl Staging {
    /// Finds out before the query runs whether the old export can be replaced.
    pub(super) async fn check_old_parts(&self) -> Result<()> {
        match self.manner {
            Manner::Overwriting => self.contents().await.map(drop),
            Manner::Plain | Manner::Partitioned => Ok(()),
        }
    }

    pub(super) async fn publish_generation(
        &mut self,
        files: &[WrittenFile],
        extension: &str,
        may_succeed: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let old = self.contents().await?.parts;
        let used = |it: u64| old.iter().any(|part| part.contains(&format!("part-{it}")));
        let drawn = std::iter::repeat_with(|| rand::random_range(UNUSED_NUMBERS));
        let generation = drawn.map(|it| it / MOST_FILES as u64).find(|it| !used(*it));
        let generation = generation.unwrap_or_default();
        let numbered = files.iter().zip(generation * MOST_FILES as u64..);
        let paths = numbered.map(|(it, number)| path_of(&it.file, number, extension));
        let paths: Vec<_> = paths.try_collect()?;
        let moving = async {
            self.folder.child(&format!("{HIDDEN}{generation}")).touch().await?;
            self.remove_parts(&[self.folder.child(SUCCESS)]).await?;
            self.move_in(files, &paths).await?;
            may_succeed()
        };
        let (outcome, may_have_committed) = match moving.await {
            Ok(()) => (self.make(&format!("{ONLY}{generation}")).await, true),
            failed => (failed, false),
        };
        let settling = async {
            if outcome.is_err() {
                self.outlet().remove_sources_but_claim().await?;
            }
            self.settle().await
        };
        // Its marks say what counts, so its staging folder may go, and its successor fears nothing.
        let settled = settling.await;
        self.fears_late_deletes &= settled.is_err() || outcome.is_err();
        match (settled, outcome) {
            (Ok(only), _) if only == Some(generation) => Ok(()),
            (Ok(_), outcome) => outcome.and(Err(Error::internal("an export has lost its mark"))),
            (Err(_), Err(error)) if !may_have_committed => Err(error),
            (Err(error), _) => Err(outcome_unknown(&self.folder.location(), &error)),
        }
    }

    async fn move_in(&self, files: &[WrittenFile], paths: &[String]) -> Result<()> {
        let folders = paths.iter().filter_map(|it| Some(it.rsplit_once('/')?.0)).unique();
        let mut folders: Vec<_> = folders.map(|it| self.folder.below(it)).try_collect()?;
        to_the_end(folders.iter().map(Outlet::create).collect()).await?;
        let parts: Vec<_> = paths.iter().map(|it| self.folder.below(it)).try_collect()?;
        let moves = files.iter().zip(&parts).map(|(file, part)| self.bring_out(&file.file, part));
        to_the_end(moves.collect()).await?;
        folders.push(self.folder.clone());
        to_the_end(folders.iter().map(Outlet::sync).collect()).await
    }

    /// Moves a new file out of the staging folder, so that it cannot appear once the claim is taken away. Its
    /// content tells it from the last of its name.
    async fn make(&self, name: &str) -> Result<()> {
        let content = format!("{:016x}", rand::random::<u64>());
        let (source, size) = (self.outlet().child(&content), Bytes(content.len() as u64));
        source.write(content.into()).await?;
        self.check_claim().await?;
        let file = File { location: source.location(), size, ..File::default() };
        self.bring_out(&file, &self.folder.child(name)).await?;
        self.folder.sync().await
    }

    /// No part and no mark must be able to appear any more. Returns the generation that had committed.
    pub(super) async fn settle(&self) -> Result<Option<u64>> {
        self.check_claim().await?;
        let Contents { parts, folders, marks } = self.contents().await?;
        let (gone, kept): (Vec<_>, Vec<_>) = parts.iter().partition(|it| marks.hide(it));
        let gone: Vec<_> = gone.iter().map(|it| self.folder.below(it)).try_collect()?;
        self.remove_parts(&gone).await?;
        if let Outlet::Local(root) = &self.folder {
            on_disk(root, move |root| tidy(root, &folders)).await?;
        }
        if !kept.is_empty() {
            self.make(SUCCESS).await?;
        }
        let hidden = marks.hidden.iter().map(|it| format!("{HIDDEN}{it}"));
        for mark in hidden.chain(marks.only.map(|it| format!("{ONLY}{it}"))) {
            self.remove_parts(&[self.folder.child(&mark)]).await?;
        }
        Ok(marks.only)
    }

    /// Fails if the folder has anything that no export has written.
    async fn contents(&self) -> Result<Contents> {
        let paths = match &self.folder {
            Outlet::Local(root) => on_disk(root, |it| paths_on_disk(it, "")).await?,
            Outlet::Bucket(folder) => {
                let (prefix, keys) = (folder.prefix(), folder.keys(usize::MAX).await?);
                let paths = keys.iter().filter_map(|it| it.as_ref().strip_prefix(&prefix));
                paths.map(Into::into).collect()
            }
        };
        let mut found = Contents::default();
        for path in paths {
            let (folders, name) = path.rsplit_once('/').unwrap_or(("", &path));
            let is_in_partition = folders.split('/').all(|it| hive::parse(it).is_some());
            match Role::of(path.split('/').next().unwrap_or_default()) {
                Some(Role::Staging) => {}
                Some(Role::Part) if folders.is_empty() => found.parts.push(path),
                Some(_) if folders.is_empty() => found.marks.note(name),
                None if is_in_partition && name.is_empty() => found.folders.push(folders.into()),
                None if is_in_partition && Role::of(name) == Some(Role::Part) => {
                    found.parts.push(path)
                }
                _ => return Err(self.not_empty(&path)),
            }
        }
        Ok(found)
    }
}

impl Outlet {
    /// By a `path` that is encoded already.
    fn below(&self, path: &str) -> Result<Self> {
        Ok(match self {
            Self::Local(folder) => Self::Local(folder.join(path)),
            Self::Bucket(folder) => {
                let key = Key::parse(folder.prefix() + path).map_err(Error::internal)?;
                Self::Bucket(Object { key, is_folder: false, ..folder.clone() })
            }
        })
    }

    async fn remove_sources_but_claim(&self) -> Result<()> {
        let Self::Bucket(_) = self else { return Ok(()) };
        self.remove_all_but(&[super::BEGUN, super::PUBLISHING, super::DELETING]).await
    }
}

fn path_of(file: &File, number: u64, extension: &str) -> Result<String> {
    let folders = file.constants.iter().map(|it| hive::folder_name(&it.0, it.1.as_deref()));
    let names = folders.chain([format!("part-{number}.{extension}")]).collect_vec();
    if names.iter().any(|it| it.len() > LONGEST_NAME) {
        let message = "a value of a partition column is too long to name a folder";
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(names.join("/"))
}

/// A folder's path ends in a slash. It follows no link, and enters only partitions.
fn paths_on_disk(root: &Path, inside: &str) -> std::io::Result<Vec<String>> {
    let mut paths = Vec::new();
    for entry in root.join(inside).read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_folder = entry.file_type()?.is_dir();
        let path = format!("{inside}{name}{}", if is_folder { "/" } else { "" });
        paths.push(path.clone());
        if is_folder && hive::parse(&name).is_some() {
            paths.extend(paths_on_disk(root, &path)?);
        }
    }
    Ok(paths)
}

/// Removes those of the `folders` that are empty, and makes that and all other deletes outlast a crash.
fn tidy(root: &Path, folders: &[String]) -> std::io::Result<()> {
    for folder in folders.iter().rev().map(|it| root.join(it)) {
        std::fs::remove_dir(&folder).or_else(|_| super::sync_folder(&folder))?;
    }
    super::sync_folder(root)
}
