//! A folder of backups with rows, local or in a bucket.
//!
//! ```text
//!   backups/NAME.index     the files that the backup needs. It is written first.
//!   backups/NAME.catalog   tables, views, users and rights
//!   backups/NAME.json      its summary. It is written last, and makes the backup complete.
//!   backups/NAME.oldest    all backups before NAME have expired
//!   files/NAME-ID.parquet  a stored file, which the backup NAME has copied. Later ones share it.
//! ```
//!
//! Nothing is ever overwritten, and no name is used again once it has been deleted. So a backup that is cut off
//! harms no other, and nor does a request that reaches a bucket late.
//!
//! A backup and an [expiry](expiry) take no lock, and follow Dekker's protocol. A backup writes its index, and
//! then starts over if the oldest backup has changed. An expiry names the oldest backup, and then spares the
//! files of every later index.

mod expiry;
mod name;

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write as _;
use std::io::{BufReader, Read, Write};
use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_catalog::{BackedUpCatalog, ExportedFile};
use pivotwell_dialect::to_error;
use pivotwell_formats::storage::{self, PartSizes};
use pivotwell_protocol::{Bytes, ClusterIds, Error, FileId, Result, SqlState};
use pivotwell_sql::tables::{Outlet, Tables};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub use self::expiry::Keep;
pub use self::name::BackupName;
use self::name::FileName;
use crate::blocking::blocking;

/// Of the whole layout. The catalog has its own migrations.
const FORMAT: u32 = 1;
const INDEX: &str = "index";
const CATALOG: &str = "catalog";
const SUMMARY: &str = "json";
const OLDEST: &str = "oldest";
const READ_BYTES: u64 = 4 << 20;

pub struct BackupFolder {
    tables: Tables,
    root: Outlet,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    format: u32,
    /// The cluster's first id.
    pub cluster: String,
    /// The id that it had then. If there is none, it was the first.
    #[serde(default)]
    owner: Option<String>,
    pub tables: usize,
    pub files: usize,
    pub bytes: Bytes,
    catalog_checksum: u64,
}

/// The files of one backup.
pub struct Index(HashMap<FileId, (BackupName, Bytes)>);

/// What `backups/` has: the size of each part of each backup.
pub struct Listing(BTreeMap<(BackupName, String), u64>);

/// What `files/` has, by name.
pub struct FileSizes(HashMap<String, u64>);

/// A backup that has written its index.
pub struct Begun {
    pub name: BackupName,
    index: Index,
    /// The files that are not there yet, each with its location.
    pub to_copy: Vec<(ExportedFile, String)>,
}

/// A complete backup, whose catalog has been read.
pub struct Opened {
    pub name: BackupName,
    pub summary: Summary,
    pub catalog: BackedUpCatalog,
    index: Index,
    sizes: FileSizes,
}

impl Listing {
    fn with(&self, part: &str) -> impl DoubleEndedIterator<Item = &BackupName> {
        self.0.keys().filter(move |it| it.1 == part).map(|it| &it.0)
    }

    fn oldest(&self) -> Option<&BackupName> {
        self.with(OLDEST).next_back()
    }

    /// Those that are complete and have not expired, the oldest first.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &BackupName> {
        let oldest = self.oldest();
        self.with(SUMMARY).filter(move |it| Some(*it) >= oldest)
    }

    pub fn next_name(&self) -> BackupName {
        BackupName::after(self.0.keys().next_back().map(|it| &it.0))
    }
}

impl Index {
    fn names(&self) -> impl Iterator<Item = (String, Bytes)> {
        self.0.iter().map(|(id, (owner, size))| (FileName(owner, *id).to_string(), *size))
    }

    /// A line for each file, and then the checksum of those lines.
    fn encode(&self) -> Vec<u8> {
        let mut text = String::new();
        self.names().for_each(|(name, size)| _ = writeln!(text, "{name} {}", size.0));
        let checksum = format!("{:016x}", xxh3_64(text.as_bytes()));
        (text + &checksum).into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (lines, checksum) = bytes.split_last_chunk::<16>()?;
        (format!("{:016x}", xxh3_64(lines)).as_bytes() == checksum).then_some(())?;
        let files = str::from_utf8(lines).ok()?.lines().map(|line| {
            let (name, size) = line.split_once(' ')?;
            let (owner, id) = FileName::parse(name)?;
            Some((id, (owner, Bytes(size.parse().ok()?))))
        });
        files.collect::<Option<_>>().map(Self)
    }
}

impl FileSizes {
    fn has(&self, name: &str, size: Bytes) -> bool {
        self.0.get(name) == Some(&size.0)
    }
}

impl BackupFolder {
    /// Fails unless SQL may reach the `location`.
    pub fn at(tables: &Tables, location: &str) -> Result<Self> {
        Ok(Self { root: tables.outlet(location)?, tables: tables.clone() })
    }

    pub fn location(&self) -> String {
        self.root.location()
    }

    fn parts(&self) -> Outlet {
        self.root.child("backups")
    }

    fn part(&self, name: &BackupName, part: &str) -> Outlet {
        self.parts().child(&format!("{name}.{part}"))
    }

    fn files(&self) -> Outlet {
        self.root.child("files")
    }

    pub async fn list(&self) -> Result<Listing> {
        let parts = self.parts().files().await?.into_iter().filter_map(|(file, size)| {
            let (name, part) = file.split_once('.')?;
            let is_own = [INDEX, CATALOG, SUMMARY, OLDEST].contains(&part);
            Some(((BackupName::parse(name).filter(|_| is_own)?, part.into()), size))
        });
        Ok(Listing(parts.collect()))
    }

    async fn file_sizes(&self) -> Result<FileSizes> {
        Ok(FileSizes(self.files().files().await?.into_iter().collect()))
    }

    /// Gives `take` all bytes of one part of a backup.
    async fn read(
        &self,
        listing: &Listing,
        name: &BackupName,
        part: &str,
        mut take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let file = self.part(name, part);
        let size = *listing.0.get(&(name.clone(), part.into())).ok_or_else(|| missing(&file))?;
        let ranges = self.tables.open_listed(&file, size)?;
        let starts = stream::iter((0..size).step_by(READ_BYTES as usize));
        let mut reads = starts.map(|at| ranges.read(at..size.min(at + READ_BYTES))).buffered(4);
        while let Some(bytes) = reads.try_next().await.map_err(storage::to_error)? {
            take(&bytes)?;
        }
        Ok(())
    }

    async fn read_whole(
        &self,
        listing: &Listing,
        name: &BackupName,
        part: &str,
    ) -> Result<Vec<u8>> {
        let mut all = Vec::new();
        let keep = |bytes: &[u8]| {
            all.extend_from_slice(bytes);
            Ok(())
        };
        self.read(listing, name, part, keep).await?;
        Ok(all)
    }

    pub async fn summary(&self, listing: &Listing, name: &BackupName) -> Result<Summary> {
        let (bytes, file) =
            (self.read_whole(listing, name, SUMMARY).await?, self.part(name, SUMMARY));
        let json: serde_json::Value = serde_json::from_slice(&bytes).map_err(|_| damaged(&file))?;
        if json["format"].as_u64() > Some(FORMAT.into()) {
            let message = format!("the backup {name} is from a newer Pivotwell");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        serde_json::from_value(json).map_err(|_| damaged(&file))
    }

    async fn index(&self, listing: &Listing, name: &BackupName) -> Result<Index> {
        let bytes = self.read_whole(listing, name, INDEX).await?;
        let index = blocking(move || Ok(Index::decode(&bytes))).await?;
        index.ok_or_else(|| damaged(&self.part(name, INDEX)))
    }

    /// Returns the checksum of what it has written.
    async fn write(&self, to: Outlet, mut from: impl Read + Send + 'static) -> Result<u64> {
        let mut draft = to.draft(PartSizes::default())?;
        let writing = blocking(move || {
            let (mut hasher, mut piece) = (Xxh3Default::new(), vec![0; READ_BYTES as usize]);
            loop {
                let length = from.read(&mut piece).map_err(no_scratch_space)?;
                if length == 0 {
                    return Ok((draft, hasher.digest()));
                }
                hasher.update(&piece[..length]);
                let written = draft.write_all(&piece[..length]);
                written.map_err(|it| to_error(it.downcast().unwrap_or_else(Into::into)))?;
            }
        });
        let (draft, checksum) = writing.await?;
        draft.publish().await.map(|_| checksum).map_err(to_error)
    }

    /// Fails unless the latest backup was made under the cluster's current id, or under a former one if it `adopts`
    /// the folder. A rehearsal or a clone has the cluster's former ids too, and often its schedule of backups.
    pub async fn check_owner(
        &self,
        listing: &Listing,
        own: &ClusterIds,
        adopts: bool,
    ) -> Result<()> {
        for name in listing.backups().rev() {
            let owner = match self.summary(listing, name).await {
                Err(error) if error.state == SqlState::DATA_CORRUPTED => continue,
                found => found.map(|it| it.owner.unwrap_or(it.cluster))?,
            };
            let (what, hint) = match own.former.contains(&owner) {
                _ if owner == own.current => break,
                true if adopts => break,
                true => (
                    "backups from before this cluster took a new id",
                    "A trial or a clone needs a folder of its own. If this is the cluster itself, \
                     take the folder over once, with BACKUP CLUSTER TO '…' ADOPT.",
                ),
                false => (
                    "the backups of another cluster",
                    "Each cluster needs a folder of its own, a restored one too.",
                ),
            };
            let message = format!("{} has {what}", self.location());
            return Err(Error::new(SqlState::DUPLICATE_FILE, message).with_hint(hint));
        }
        Ok(())
    }

    /// Unless it `is_full`, the backup shares those of its `files` that are there. `None` if it must start
    /// over under a new name, since backups have expired after `listing` was taken.
    pub async fn begin(
        &self,
        listing: &Listing,
        name: BackupName,
        files: &[ExportedFile],
        is_full: bool,
    ) -> Result<Option<Begun>> {
        for folder in [self.parts(), self.files()] {
            folder.create_private_folder().await?;
        }
        let there = if is_full { HashMap::new() } else { self.shareable_files(listing).await? };
        let (mut index, mut to_copy) = (Index(HashMap::new()), Vec::new());
        for &file in files {
            let found = there.get(&file.id).filter(|(_, size)| *size == file.size).cloned();
            if found.is_none() {
                to_copy.push((file, self.file(&name, file.id).location()));
            }
            index.0.insert(file.id, found.unwrap_or_else(|| (name.clone(), file.size)));
        }
        self.write(self.part(&name, INDEX), std::io::Cursor::new(index.encode())).await?;
        let is_safe = self.list().await?.oldest() == listing.oldest();
        Ok(is_safe.then_some(Begun { name, index, to_copy }))
    }

    fn file(&self, owner: &BackupName, id: FileId) -> Outlet {
        self.files().child(&FileName(owner, id).to_string())
    }

    /// The latest copy of each file that no expiry so far can delete. Those of a backup that was cut off count too.
    async fn shareable_files(
        &self,
        listing: &Listing,
    ) -> Result<HashMap<FileId, (BackupName, Bytes)>> {
        let latest = match listing.backups().next_back() {
            // Without it, more is copied.
            Some(name) => self.index(listing, name).await.map(|it| it.0).unwrap_or_default(),
            None => HashMap::new(),
        };
        let mut found = HashMap::new();
        for (name, size) in self.file_sizes().await?.0 {
            let Some((owner, id)) = FileName::parse(&name) else { continue };
            let is_kept = Some(&owner) >= listing.oldest()
                || latest.get(&id).is_some_and(|(of, _)| *of == owner);
            if is_kept && found.get(&id).is_none_or(|(other, _)| *other < owner) {
                found.insert(id, (owner, Bytes(size)));
            }
        }
        Ok(found)
    }

    /// For when the workers have copied its files. Returns the summary with which to [complete](Self::complete) it.
    pub async fn add_catalog(
        &self,
        Begun { name, index, .. }: &Begun,
        catalog: &Path,
        (cluster, owner): (String, ClusterIds),
        tables: usize,
    ) -> Result<Summary> {
        let sizes = self.file_sizes().await?;
        self.check_not_overtaken(name).await?;
        self.check_whole(index, &sizes).map_err(|error| {
            error.with_hint("Every worker and every coordinator must see the same folder there.")
        })?;
        let file = BufReader::new(std::fs::File::open(catalog).map_err(no_scratch_space)?);
        let catalog_checksum = self.write(self.part(name, CATALOG), file).await?;
        let (files, bytes) = (index.0.len(), index.0.values().map(|it| it.1).sum());
        let owner = Some(owner.current);
        Ok(Summary { format: FORMAT, cluster, owner, tables, files, bytes, catalog_checksum })
    }

    pub async fn complete(&self, name: &BackupName, summary: &Summary) -> Result<()> {
        let json = serde_json::to_vec_pretty(summary).map_err(Error::internal)?;
        self.write(self.part(name, SUMMARY), std::io::Cursor::new(json)).await?;
        self.check_not_overtaken(name).await
    }

    async fn check_not_overtaken(&self, name: &BackupName) -> Result<()> {
        if Some(name) >= self.list().await?.oldest() {
            return Ok(());
        }
        let message = format!("the backup {name} has expired before it was complete");
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_detail("A later backup has overtaken it, and is kept."))
    }

    fn check_whole(&self, index: &Index, sizes: &FileSizes) -> Result<()> {
        let lacking = index.names().find(|(name, size)| !sizes.has(name, *size));
        lacking.map_or(Ok(()), |(name, _)| Err(missing(&self.files().child(&name))))
    }

    /// The `wanted` one, or else the latest.
    pub async fn open(&self, wanted: Option<&str>) -> Result<Opened> {
        let listing = self.list().await?;
        let name = listing.backups().rfind(|it| wanted.is_none_or(|name| name == it.to_string()));
        let name = name.ok_or_else(|| self.no_backup(wanted))?.clone();
        let summary = self.summary(&listing, &name).await?;
        let scratch = tempfile::tempdir().map_err(no_scratch_space)?;
        let path = scratch.path().join("backup.db");
        let mut file = std::fs::File::create(&path).map_err(no_scratch_space)?;
        let save = |bytes: &[u8]| file.write_all(bytes).map_err(no_scratch_space);
        self.check_catalog(&listing, &name, &summary, save).await?;
        drop(file);
        let catalog = blocking(move || (BackedUpCatalog::read(&path), scratch).0).await?;
        let (index, sizes) = (self.index(&listing, &name).await?, self.file_sizes().await?);
        Ok(Opened { name, summary, catalog, index, sizes })
    }

    /// Gives `take` its bytes, and fails in the end unless they have their checksum.
    async fn check_catalog(
        &self,
        listing: &Listing,
        name: &BackupName,
        summary: &Summary,
        mut take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut hasher = Xxh3Default::new();
        self.read(listing, name, CATALOG, |bytes| take(bytes).map(|()| hasher.update(bytes)))
            .await?;
        let is_whole = hasher.digest() == summary.catalog_checksum;
        is_whole.then_some(()).ok_or_else(|| damaged(&self.part(name, CATALOG)))
    }

    /// Where the `backup` has the file. Fails unless something of its size is there.
    pub fn locate(&self, backup: &Opened, file: ExportedFile) -> Result<String> {
        let (owner, _) = (backup.index.0.get(&file.id))
            .ok_or_else(|| damaged(&self.part(&backup.name, INDEX)))?;
        match backup.sizes.has(&FileName(owner, file.id).to_string(), file.size) {
            true => Ok(self.file(owner, file.id).location()),
            false => Err(missing(&self.file(owner, file.id))),
        }
    }

    fn no_backup(&self, wanted: Option<&str>) -> Error {
        let which = wanted.map_or("complete backup".into(), |name| format!("backup \"{name}\""));
        Error::new(SqlState::UNDEFINED_FILE, format!("{} has no {which}", self.location()))
            .with_hint(
                "Name the folder that BACKUP CLUSTER was given. SHOW BACKUPS IN lists what it has.",
            )
    }
}

const IF_DAMAGED: &str = "SHOW BACKUPS IN lists the earlier backups. To make a new one that shares no \
                          file with them, run BACKUP CLUSTER TO '…' FULL.";

fn damaged(file: &Outlet) -> Error {
    let message = format!("the backup's file {} is damaged", file.location());
    Error::new(SqlState::DATA_CORRUPTED, message).with_hint(IF_DAMAGED)
}

fn missing(file: &Outlet) -> Error {
    let message = format!("the backup's file {} is missing, or has another size", file.location());
    Error::new(SqlState::DATA_CORRUPTED, message).with_hint(IF_DAMAGED)
}

pub fn no_scratch_space(cause: std::io::Error) -> Error {
    let message = format!("a backup's catalog cannot be kept in a temporary file: {cause}");
    Error::new(SqlState::IO_ERROR, message).with_hint("Give TMPDIR a folder that has room.")
}
