//! The files of a Delta log: which of them make a version, and their actions.

use std::path::Path;
use std::time::UNIX_EPOCH;

use arrow::json::LineDelimitedWriter;
use bytes::Bytes;
use itertools::Itertools;
use object_store::list::PaginatedListOptions;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use pivotwell_formats::storage::Object;
use pivotwell_protocol::{Error, Result, SqlState};

use super::actions::Action;
use super::{location, nonsense};
use crate::tables::access::{Place, Places, unreadable};
use crate::tables::deletion_vector::Outcome;
use crate::tables::listing::Lister;
use crate::tables::listing_room::FileTally;
use crate::tables::reserve::Reserve;

const FOLDER: &str = "_delta_log";
const LARGEST_FILE: pivotwell_protocol::Bytes = pivotwell_protocol::Bytes::mib(1024);
/// The columns of a checkpoint that are read. Its removals only tell writers what to delete later.
const CHECKPOINT_COLUMNS: [&str; 4] = ["add", "metaData", "protocol", "sidecar"];
const UNUSED_FIELDS: [&str; 3] = ["stats_parsed", "partitionValues_parsed", "tags"];

/// In the order of their names, and so of their versions.
pub struct Log {
    root: String,
    entries: Vec<Entry>,
    is_partial: bool,
}

#[derive(Clone, PartialEq)]
pub struct Entry {
    pub version: u64,
    location: String,
    kind: Kind,
    /// Changes whenever the file does.
    tag: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Commit,
    /// One of so many files that hold all of a version.
    Checkpoint {
        parts: usize,
    },
}

/// The name, the size and the tag of a file.
type Listed = (String, u64, String);

impl Log {
    /// It may leave out the versions before `since`.
    pub async fn list(root: &str, since: Option<&Entry>, lister: &Lister) -> Result<Self> {
        let (folder, places) = (format!("{root}/{FOLDER}"), &lister.places);
        let first = since.map(|it| format!("{:020}", it.version));
        let listing = lister.in_room(async |tally| match places.locate(&folder)? {
            Place::Bucket(prefix) => list_bucket(&prefix, first.as_deref(), &tally).await,
            Place::Local(path) => {
                let (real, first) = (places.allowed.resolve(&path)?, first.clone());
                let listing = move || list_folder(&real, &first.unwrap_or_default(), &tally);
                tokio::task::spawn_blocking(listing).await.map_err(Error::internal)?
            }
        });
        let mut files = match listing.await {
            Err(error) if error.state == SqlState::UNDEFINED_FILE => Vec::new(),
            files => files?,
        };
        files.sort_unstable();
        let entries = files.into_iter().filter_map(|it| Entry::of(&folder, it)).collect();
        Ok(Self { root: root.into(), entries, is_partial: since.is_some() })
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// Whether it has that very file, and every commit since.
    pub fn goes_on_from(&self, last: &Entry) -> bool {
        self.entries.contains(last) && self.commits(last.version + 1, self.newest()).is_ok()
    }

    fn newest(&self) -> u64 {
        self.entries.last().map_or(0, |it| it.version)
    }

    /// What turns the version that ends with `known`, or else nothing, into the `wanted` or the newest
    /// one. Also what that ends with.
    pub fn to_read(
        &self,
        known: Option<&Entry>,
        wanted: Option<u64>,
    ) -> Result<(Vec<Entry>, Entry)> {
        let (root, version) = (&self.root, wanted.unwrap_or(self.newest()));
        if self.entries.is_empty() {
            let message = format!("{root} is no Delta table");
            return Err(Error::new(SqlState::UNDEFINED_FILE, message)
                .with_hint(format!("The LOCATION is the folder that holds {FOLDER}.")));
        }
        let checkpoint = if known.is_some() { Vec::new() } else { self.checkpoint(version) };
        let start = known.or(checkpoint.last()).cloned();
        let commits = self.commits(start.as_ref().map_or(0, |it| it.version + 1), version);
        let commits = commits.map_err(|missing| match wanted {
            Some(_) => {
                let message = format!("{root} has no version {version}");
                Error::new(SqlState::UNDEFINED_OBJECT, message)
            }
            None => nonsense(root, format!("It lacks the commit of version {missing}.")),
        })?;
        let last = commits.last().cloned().or(start);
        let last = last.ok_or_else(|| Error::internal("a version has no file"))?;
        Ok(([checkpoint, commits].concat(), last))
    }

    /// The files of the newest one that is whole, and no newer than `version`.
    fn checkpoint(&self, version: u64) -> Vec<Entry> {
        let all = self.entries.iter().filter(|it| it.version <= version);
        let parts = all.filter_map(|it| match it.kind {
            Kind::Checkpoint { parts } => Some(((it.version, parts), it.clone())),
            Kind::Commit => None,
        });
        let found = parts.into_group_map().into_iter().filter(|(key, files)| files.len() >= key.1);
        // One version can have several checkpoints of one file.
        let newest = found.max_by_key(|it| it.0).map(|((_, parts), files)| files[..parts].to_vec());
        newest.unwrap_or_default()
    }

    /// Fails with the first version that has none.
    fn commits(&self, first: u64, last: u64) -> Result<Vec<Entry>, u64> {
        let mut all =
            self.entries.iter().filter(|it| it.kind == Kind::Commit && it.version >= first);
        let next = |version| all.next().filter(|it| it.version == version).cloned().ok_or(version);
        (first..=last).map(next).collect()
    }
}

impl Entry {
    /// `None` for a file that only saves work, such as a checksum, or that is still being written.
    fn of(folder: &str, (name, size, tag): Listed) -> Option<Self> {
        let parts = name.split('.').collect_vec();
        let kind = match parts[1..] {
            ["json"] => Kind::Commit,
            _ if size == 0 => return None,
            ["checkpoint", "parquet"] | ["checkpoint", _, "parquet" | "json"] => {
                Kind::Checkpoint { parts: 1 }
            }
            ["checkpoint", _, parts, "parquet"] => {
                Kind::Checkpoint { parts: parts.parse().ok().filter(|it| *it > 0)? }
            }
            _ => return None,
        };
        let version = parts[0].parse::<i64>().ok().filter(|_| parts[0].len() == 20)?;
        let (location, tag) = (format!("{folder}/{name}"), format!("{size} {tag}"));
        Some(Self { version: version.try_into().ok()?, location, kind, tag })
    }

    pub async fn read(&self, places: &Places, reserve: &Reserve) -> Result<Vec<Action>> {
        let mut actions = read(&self.location, places, reserve).await?;
        if self.kind == Kind::Commit {
            return Ok(actions);
        }
        let folder = self.location.rsplit_once('/').map_or("", |it| it.0);
        for sidecar in actions.iter_mut().filter_map(|it| it.sidecar.take()).collect_vec() {
            let sidecar = location(&format!("{folder}/_sidecars"), &sidecar.path);
            actions.extend(read(&sidecar, places, reserve).await?);
        }
        Ok(actions)
    }
}

async fn read(location: &str, places: &Places, reserve: &Reserve) -> Result<Vec<Action>> {
    let (file, is_json) =
        (places.read_whole(location, LARGEST_FILE).await?, location.ends_with(".json"));
    let size = file.len();
    let decoding = move || if is_json { from_json(&file) } else { from_parquet(file) };
    reserve.decode(location, size, decoding).await?.map_err(|cause| {
        let message = format!("{location} is not a valid file of a Delta log");
        Error::new(SqlState::DATA_CORRUPTED, message).with_detail(cause.to_string())
    })
}

fn from_json(lines: &[u8]) -> Outcome<Vec<Action>> {
    if lines.trim_ascii().is_empty() {
        return Err("It is empty.".into());
    }
    Ok(serde_json::Deserializer::from_slice(lines).into_iter().try_collect()?)
}

/// A row has the shape of a line of a commit, and is read as one.
fn from_parquet(file: Bytes) -> Outcome<Vec<Action>> {
    pivotwell_formats::scan::verify_pages(&file)?;
    let plain = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(file, plain)?;
    let leaves = builder.parquet_schema().columns().iter().positions(|it| {
        matches!(it.path().parts(), [column, field, ..]
            if CHECKPOINT_COLUMNS.contains(&&**column) && !UNUSED_FIELDS.contains(&&**field))
    });
    let mask = ProjectionMask::leaves(builder.parquet_schema(), leaves);
    let mut actions = Vec::new();
    for batch in builder.with_projection(mask).build()? {
        let mut lines = LineDelimitedWriter::new(Vec::new());
        lines.write(&batch?)?;
        actions.extend(from_json(&lines.into_inner())?);
    }
    Ok(actions)
}

fn list_folder(folder: &Path, first: &str, tally: &FileTally) -> Result<Vec<Listed>> {
    let (failed, mut files) = (|cause| unreadable(folder, &cause), Vec::new());
    for entry in folder.read_dir().map_err(failed)? {
        let entry = entry.map_err(failed)?;
        let name = entry.file_name().to_string_lossy().into_owned();
        // A writer may have removed it since.
        if let Some(Ok(found)) = (*name >= *first).then(|| entry.path().metadata()) {
            tally.add(1)?;
            let time = found.modified().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
            files.push((name, found.len(), format!("{time:?}")));
        }
    }
    Ok(files)
}

async fn list_bucket(
    folder: &Object,
    first: Option<&str>,
    tally: &FileTally,
) -> Result<Vec<Listed>> {
    let (prefix, mut files) = (folder.prefix(), Vec::new());
    let mut from = PaginatedListOptions {
        offset: first.map(|it| format!("{prefix}{it}")),
        delimiter: Some("/".into()),
        ..Default::default()
    };
    loop {
        let page = folder.page(&prefix, from.clone()).await?;
        tally.add(page.result.objects.len())?;
        files.extend(page.result.objects.into_iter().filter_map(|it| {
            let tag = format!("{:?} {}", it.e_tag, it.last_modified);
            Some((it.location.filename()?.into(), it.size, tag))
        }));
        from.page_token = page.page_token;
        if from.page_token.is_none() {
            return Ok(files);
        }
    }
}
