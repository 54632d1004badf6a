//! Finding a table's files.
//!
//! Every listing looks at the disk. A footer is read again only if its file's size or modification
//! time has changed since the table's last listing.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pivotwell_catalog::TableDefinition;
use pivotwell_planner::query::ListedFile;
use pivotwell_protocol::{Bytes, Error, File, Result, SqlState};
use rayon::prelude::*;

use super::access::{AllowList, unreadable};
use super::footer::Footer;
use super::schema;

/// Fewer entries than this are looked at sooner by one thread than by many.
const ENTRIES_FOR_MANY_THREADS: usize = 256;

/// The footers of at least one file, in the order of their paths.
pub struct Listing {
    pub footers: Vec<Arc<Footer>>,
}

impl Listing {
    pub fn of_path(path: &Path, allowed: &AllowList) -> Result<Self> {
        Self::read(find_files(path, allowed)?, None, |_| Ok(()))
    }

    /// Fails if a file that is new since `earlier` does not fit the table.
    pub fn of_table(
        table: &TableDefinition,
        allowed: &AllowList,
        earlier: Option<&Self>,
    ) -> Result<Self> {
        let listing = find_files(Path::new(&table.location), allowed)
            .and_then(|files| Self::read(files, earlier, |new| schema::check_fit(table, new)));
        listing.map_err(|error| Error {
            message: format!("table \"{}\" cannot be read: {}", table.name, error.message),
            ..error
        })
    }

    pub fn files(&self) -> Vec<ListedFile> {
        self.footers.iter().map(|footer| footer.listed.clone()).collect()
    }

    fn read(
        files: Vec<File>,
        earlier: Option<&Self>,
        check: impl Fn(&Footer) -> Result<()> + Sync,
    ) -> Result<Self> {
        let known: HashMap<&File, &Arc<Footer>> = earlier
            .iter()
            .flat_map(|listing| &listing.footers)
            .map(|footer| (&*footer.listed.file, footer))
            .collect();
        let (mut footers, mut unknown) = (Vec::new(), Vec::new());
        for file in files {
            match known.get(&file) {
                Some(&footer) => footers.push(Arc::clone(footer)),
                None => unknown.push(file),
            }
        }
        let read = unknown.into_par_iter().map(|file| {
            let footer = Footer::read(file)?;
            check(&footer).map(|()| footer)
        });
        let mut schemas = std::collections::HashSet::new();
        for footer in read.collect::<Vec<_>>() {
            let mut footer = footer?;
            // Thousands of files have the same schema, and one copy serves them all.
            match schemas.get(&footer.schema) {
                Some(same) => footer.schema = Arc::clone(same),
                None => drop(schemas.insert(Arc::clone(&footer.schema))),
            }
            footers.push(Arc::new(footer));
        }
        footers.sort_unstable_by(|a, b| a.location().cmp(b.location()));
        Ok(Self { footers })
    }
}

pub fn find_files(location: &Path, allowed: &AllowList) -> Result<Vec<File>> {
    let real = allowed.resolve(location)?;
    let metadata = real.metadata().map_err(|error| unreadable(location, &error))?;
    let files = match metadata.is_dir() {
        true => files_in(&[real], allowed)?,
        false => vec![pin(&real, &metadata)?],
    };
    if files.is_empty() {
        let message = format!("there are no Parquet files in {}", location.display());
        return Err(Error::new(SqlState::UNDEFINED_FILE, message).with_hint(
            "A table's files end in .parquet or have no extension. Names that start with \".\" \
             or \"_\" are skipped.",
        ));
    }
    Ok(files)
}

/// The files under the last of `trail`, the real folders that were entered to get here.
fn files_in(trail: &[PathBuf], allowed: &AllowList) -> Result<Vec<File>> {
    let Some(folder) = trail.last() else { return Ok(Vec::new()) };
    let entries = folder.read_dir().and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let mut entries = entries.map_err(|error| unreadable(folder, &error))?;
    entries.retain(|entry| !is_hidden(&entry.file_name()));
    let visit = |entry: &std::fs::DirEntry| -> Result<Vec<File>> {
        let mut path = entry.path();
        let is_data = is_data(&path);
        let kind = entry.file_type().map_err(|error| unreadable(&path, &error))?;
        let leads_to_folder = kind.is_dir() || (kind.is_symlink() && path.is_dir());
        if !is_data && !leads_to_folder {
            return Ok(Vec::new());
        }
        if kind.is_symlink() {
            path = allowed.resolve(&path)?;
        }
        if !leads_to_folder {
            let metadata = if kind.is_symlink() { path.metadata() } else { entry.metadata() };
            return Ok(vec![pin(&path, &metadata.map_err(|error| unreadable(&path, &error))?)?]);
        }
        if trail.contains(&path) {
            let message = format!("{} leads back to {}", entry.path().display(), path.display());
            return Err(Error::new(SqlState::IO_ERROR, message).with_hint("Remove the link."));
        }
        files_in(&[trail, &[path]].concat(), allowed)
    };
    let found: Result<Vec<_>> = match entries.len() < ENTRIES_FOR_MANY_THREADS {
        true => entries.iter().map(visit).collect(),
        false => entries.par_iter().map(visit).collect(),
    };
    Ok(found?.into_iter().flatten().collect())
}

fn is_hidden(name: &OsStr) -> bool {
    matches!(name.as_encoded_bytes(), [b'.' | b'_', ..])
}

/// Hive and Trino give their files no extension.
fn is_data(path: &Path) -> bool {
    path.extension().is_none_or(|extension| {
        ["parquet", "parq", "pq"].iter().any(|known| extension.eq_ignore_ascii_case(known))
    })
}

fn pin(real: &Path, metadata: &Metadata) -> Result<File> {
    let refuse = |why: &str| Error::new(SqlState::IO_ERROR, format!("{} {why}", real.display()));
    if !metadata.is_file() {
        return Err(refuse("is not a regular file"));
    }
    Ok(File {
        location: real.to_str().ok_or_else(|| refuse("is not named in UTF-8"))?.to_owned(),
        size: Bytes(metadata.len()),
        modified_ns: metadata.mtime().wrapping_mul(1_000_000_000) + metadata.mtime_nsec(),
        ..File::default()
    })
}
