//! Leaves out the files that Databricks' transactional writes did not commit, or have replaced.
//!
//! Such a write puts its files straight into the table's folders, with `-tid-<id>-` in their names.
//! It marks each folder with `_started_<id>` first, and with `_committed_<id>` last. The second
//! lists, in JSON, the files that the write `added` and `removed`. Files of failed writes and of
//! repeated tasks stay until a `VACUUM`, which later removes the marks too.
//!
//! A write commits folder by folder, and counts nowhere until it has done so in all.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, File, Result, SqlState};
use serde::Deserialize;

use super::access::Places;

const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";
const LARGEST_COMMIT: Bytes = Bytes::mib(64);
const COMMITS_AT_ONCE: usize = 32;
/// Databricks' ids are random, and nearly all have 17 digits or more.
const DIGITS_OF_A_TIME: usize = 14;

#[derive(Deserialize)]
struct Commit {
    added: HashSet<String>,
    removed: HashSet<String>,
}

/// The commits that have been read, each by the location and the version of its mark.
#[derive(Default)]
pub struct Commits(Mutex<HashMap<Version, Arc<Commit>>>);

type Version = (String, Option<String>);

/// Whether a file of this name marks a write. A listing passes such files on to [`Commits::apply`].
pub fn is_mark(name: &str) -> bool {
    let id = name.strip_prefix(STARTED).or_else(|| name.strip_prefix(COMMITTED));
    id.is_some_and(|id| !id.is_empty() && id.bytes().all(|byte| byte.is_ascii_digit()))
}

/// The folder and the write of each mark of this `kind`.
fn marks_of<'a>(listed: &'a [File], kind: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let marks = listed.iter().map(split).filter(|(_, name)| is_mark(name));
    marks.filter_map(move |(folder, name)| Some((folder, name.strip_prefix(kind)?)))
}

pub fn has_commits(listed: &[File]) -> bool {
    marks_of(listed, COMMITTED).next().is_some()
}

/// The writes that have started in some folder, and have not committed there.
pub fn unfinished(listed: &[File]) -> HashSet<String> {
    let committed: HashSet<_> = marks_of(listed, COMMITTED).collect();
    marks_of(listed, STARTED).filter(|it| !committed.contains(it)).map(|it| it.1.into()).collect()
}

impl Commits {
    /// The files that count, of those that were `listed` with their marks. If they `are_all` of the
    /// table's, the commits whose marks have gone are forgotten.
    pub async fn apply(
        &self,
        listed: Vec<File>,
        unfinished: &HashSet<String>,
        are_all: bool,
        places: &Places,
    ) -> Result<Vec<File>> {
        let (marks, mut files): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|file| is_mark(split(file).1));
        if are_all {
            let present: HashSet<_> = marks.iter().map(version).collect();
            self.0.lock().retain(|it, _| present.contains(it));
        }
        if marks.is_empty() {
            return Ok(files);
        }
        // People mark their own work too, as in `_committed_20260101`.
        let is_foreign = &|id: &str| {
            id.len() <= DIGITS_OF_A_TIME && files.iter().all(|it| write_id(split(it).1).is_none())
        };
        let reading = marks.iter().filter_map(|mark| {
            let (folder, name) = split(mark);
            let write = (folder, name.strip_prefix(COMMITTED)?);
            Some(async move {
                match self.read(mark, places).await {
                    Err(it) if it.state == SqlState::WRONG_OBJECT_TYPE && is_foreign(write.1) => {
                        Ok(None)
                    }
                    commit => Ok::<_, Error>(Some((write, (mark, commit?)))),
                }
            })
        });
        let reading = futures::stream::iter(reading.collect::<Vec<_>>());
        let committed: Vec<_> = reading.buffer_unordered(COMMITS_AT_ONCE).try_collect().await?;
        let (partial, committed): (HashMap<_, _>, HashMap<_, _>) =
            committed.into_iter().flatten().partition(|((_, id), _)| unfinished.contains(*id));
        let started: HashSet<_> =
            marks_of(&marks, STARTED).chain(partial.keys().copied()).collect();
        let removed = committed.iter().flat_map(|((folder, _), (mark, commit))| {
            commit.removed.iter().map(move |name| ((*folder, name.as_str()), *mark))
        });
        let removed = removed.into_grouping_map().max_by_key(|_, mark| mark.modified_ns);
        let present: HashSet<_> = files.iter().filter(|_| !partial.is_empty()).map(split).collect();
        for (&(folder, _), (mark, commit)) in &partial {
            let mut replaced = commit.removed.iter().map(|name| (folder, name.as_str()));
            if replaced.any(|it| !present.contains(&it) && !removed.contains_key(&it)) {
                return Err(half_done(mark));
            }
        }
        for file in &files {
            removed.get(&split(file)).map_or(Ok(()), |mark| check_is_older(file, mark))?;
        }
        files.retain(|file| {
            let (folder, name) = split(file);
            let is_committed = write_id(name).is_none_or(|id| match committed.get(&(folder, id)) {
                Some((_, commit)) => commit.added.contains(name),
                None => !started.contains(&(folder, id)),
            });
            is_committed && !removed.contains_key(&(folder, name))
        });
        Ok(files)
    }

    async fn read(&self, mark: &File, places: &Places) -> Result<Arc<Commit>> {
        if let Some(known) = self.0.lock().get(&version(mark)) {
            return Ok(known.clone());
        }
        let text = places.read_whole(&mark.location, LARGEST_COMMIT).await?;
        let commit = Arc::<Commit>::new(serde_json::from_slice(&text).map_err(|_| {
            let message =
                format!("{} does not say which files Databricks committed", mark.location);
            Error::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint(
                "If the write has ended, run VACUUM in Databricks and then remove this file.",
            )
        })?);
        self.0.lock().insert(version(mark), commit.clone());
        Ok(commit)
    }
}

/// Databricks never uses a name twice, but other writers do. A file that is newer than the commit that
/// removed its name may have new rows, or may only have been copied later than the mark.
fn check_is_older(removed: &File, mark: &File) -> Result<()> {
    if write_id(split(removed).1).is_some() || removed.modified_ns <= mark.modified_ns {
        return Ok(());
    }
    let message = format!("{} is newer than {}, which removes it", removed.location, mark.location);
    Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message)
        .with_hint("If its rows are new, give it another name. Otherwise delete it."))
}

fn half_done(mark: &File) -> Error {
    let message = format!("the write of {} is not committed in every folder", mark.location);
    Error::new(SqlState::WRONG_OBJECT_TYPE, message)
        .with_detail("Files that it replaced are gone, so it cannot be left out either.")
        .with_hint("Run the write again, and then VACUUM in Databricks.")
}

fn version(mark: &File) -> Version {
    (mark.location.clone(), mark.tag.clone())
}

/// Its folder and its name.
fn split(file: &File) -> (&str, &str) {
    file.location.rsplit_once('/').unwrap_or(("", &file.location))
}

pub fn write_id(name: &str) -> Option<&str> {
    name.split_once("-tid-")?.1.split(['-', '.']).next()
}
