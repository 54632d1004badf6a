//! The files of one `COPY … FROM` a location.
//!
//! A load lists its folder several times: to learn the columns, to find bad rows, and to read the others. The first
//! listing decides, so a file that arrives meanwhile is left whole to the next load.

use arrow::datatypes::Schema;
use parking_lot::Mutex;
use pivotwell_catalog::FileVersions;
use pivotwell_protocol::{Error, File, Format, Result, SqlState};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

use crate::tables::Tables;
use crate::tables::create::without_hidden_folders;
use crate::tables::search::Search;

/// What `NEW_FILES` does with a file that was loaded, and has changed since.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangedFiles {
    Fail,
    Skip,
}

#[derive(Debug, Default)]
pub struct ChosenFiles {
    chosen: Mutex<Option<FileVersions>>,
    /// Those of them that a scan has been given.
    read: Mutex<Option<FileVersions>>,
    /// Set for a load of new files: how many of the folder's it leaves out.
    pub loaded_before: Option<usize>,
}

impl ChosenFiles {
    /// Whether it is known that there is nothing to load.
    pub fn are_none(&self) -> bool {
        self.chosen.lock().as_ref().is_some_and(FileVersions::is_empty)
    }

    pub fn read(&self) -> FileVersions {
        self.read.lock().clone().unwrap_or_default()
    }

    /// Keeps those of a listing's `files` that are chosen. Every scan must get the same.
    pub(in crate::tables) fn narrow(&self, files: &mut Vec<File>, search: &Search) -> Result<()> {
        let mut chosen = self.chosen.lock();
        let chosen = chosen.get_or_insert_with(|| versions_of(files));
        files.retain(|it| chosen.contains_key(&it.location));
        if search.is_first {
            return Ok(());
        }
        let (now, mut read) = (versions_of(files), self.read.lock());
        let then = read.get_or_insert_with(|| now.clone());
        match then
            .iter()
            .chain(&now)
            .find(|(it, own)| [&*then, &now].map(|all| all.get(*it)) != [Some(*own); 2])
        {
            Some((location, _)) => {
                let message = format!("{location} changed while it was being loaded");
                Err(Error::new(SqlState::IO_ERROR, message).with_hint("Run the COPY again."))
            }
            None => Ok(()),
        }
    }
}

impl Tables {
    /// The files at `location` that have not been loaded into the `table` of this id.
    pub async fn new_files(
        &self,
        (table, columns): (i64, &Schema),
        location: &str,
        format: &Format,
        changed: ChangedFiles,
    ) -> Result<ChosenFiles> {
        let lister = self.lister_with(Arc::default());
        let location = lister.places.locate(location)?.to_string();
        let search = Arc::new(Search::for_new_table(format));
        let files = without_hidden_folders(lister.search(&location, &search).await?, columns, &[])?;
        let loaded = self.off_the_runtime(move |it| it.catalog.loaded_files(table)).await?;
        let (old, new): (FileVersions, FileVersions) =
            versions_of(&files).into_iter().partition(|(it, _)| loaded.contains_key(it));
        let mut others = old.iter().filter(|(location, version)| loaded[*location] != **version);
        if let Some((location, _)) = others.next().filter(|_| changed == ChangedFiles::Fail) {
            let message = format!("{location} has changed since it was loaded");
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_detail("To load it could double rows, and to skip it could lose some.")
                .with_hint(
                    "Rename it to load all of it again. Or write NEW_FILES by_name, to skip every \
                     file whose name has been loaded.",
                ));
        }
        let (chosen, loaded_before) = (Mutex::new(Some(new)), Some(old.len()));
        Ok(ChosenFiles { chosen, loaded_before, read: Mutex::default() })
    }
}

/// The tag of a local file also changes with its mode, and when its disk is restored.
fn versions_of(files: &[File]) -> FileVersions {
    let version = |file: &File| match file.tag.as_ref().filter(|_| file.is_far()) {
        Some(tag) => format!("{} bytes, ETag {}", file.size.0, tag.trim_matches('"')),
        None => {
            let modified = chrono::DateTime::from_timestamp_nanos(file.modified_ns);
            format!("{} bytes, modified {}", file.size.0, modified.to_rfc3339())
        }
    };
    files.iter().map(|it| (it.location.clone(), version(it))).collect()
}
