//! Which files, buckets and Iceberg catalogs SQL may reach.
//!
//! A path is judged by where it leads once `..` and links are resolved. A path outside the list is
//! refused whether or not it exists, so that errors tell nothing about the rest of the disk. So are
//! Pivotwell's [own files](own_files), wherever they are.

use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;
use object_store::ObjectStoreExt;
use pivotwell_formats::storage::own_files::{self, destination};
use pivotwell_formats::storage::{
    self, Buckets, Folders, Object, Ranges, Storage, Tails, is_in_bucket,
};
use pivotwell_protocol::{Bytes, Error, Failure, File, Result, SqlState};
use url::Url;

/// All that `--allow-path` has opened.
pub struct Places {
    pub allowed: AllowList,
    pub tails: Arc<Tails>,
    folders: Folders,
    buckets: Buckets,
    catalogs: Vec<Url>,
}

pub enum Place {
    /// Absolute, and not yet judged. Its links stay, to be followed anew by each query.
    Local(PathBuf),
    Bucket(Object),
}

impl Places {
    pub fn new(places: &[PathBuf]) -> Result<Self> {
        let (urls, local): (Vec<_>, Vec<_>) =
            places.iter().cloned().partition(|place| place.to_string_lossy().contains("://"));
        let catalogs = urls.iter().map(|it| it.to_string_lossy()).filter(|it| !is_in_bucket(it));
        let allowed = AllowList::new(&local)?;
        Ok(Self {
            folders: Folders::new(&allowed.roots),
            buckets: Buckets::new(&urls)?,
            catalogs: catalogs.map(|url| catalog_url(&url)).try_collect()?,
            tails: Arc::default(),
            allowed,
        })
    }

    pub fn locate(&self, location: &str) -> Result<Place> {
        if is_in_bucket(location) {
            return self.buckets.object(location).map(Place::Bucket);
        }
        match (location.strip_prefix("file:"), location.split_once("://")) {
            (Some(path), _) => absolute(Path::new(path.strip_prefix("//").unwrap_or(path))),
            (None, None) => absolute(Path::new(location)),
            (None, Some((scheme, _))) => Err(self.allowed.refusal(&format!("{scheme}://…"))),
        }
        .map(Place::Local)
    }

    /// What a [`File`] has for a `location` that a table's metadata gives, if that is allowed.
    pub fn allowed_location(&self, location: &str) -> Result<String> {
        Ok(match self.locate(location)? {
            Place::Local(path) => Place::Local(self.allowed.resolve(&path)?).to_string(),
            object => object.to_string(),
        })
    }

    /// The address of a REST catalog, if it is allowed.
    pub fn catalog(&self, location: &str) -> Result<String> {
        let url = catalog_url(location)?;
        if self.catalogs.iter().any(|allowed| is_below(&url, allowed)) {
            return Ok(url.as_str().trim_end_matches('/').to_owned());
        }
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {url}"))
            .with_hint("Start Pivotwell with --allow-path for the catalog, and for its buckets."))
    }

    /// If just one REST catalog is allowed.
    pub fn only_catalog(&self) -> Option<&Url> {
        self.catalogs.iter().all_equal_value().ok()
    }

    pub fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>> {
        Storage::open(self, file).map_err(storage::to_error)
    }

    /// For files of metadata, which never change. One of more than `most` bytes is refused.
    pub async fn read_whole(&self, location: &str, most: Bytes) -> Result<bytes::Bytes> {
        let check = |size: u64| match size <= most.0 {
            true => Ok(()),
            false => {
                let message = format!("{location} is larger than {most}");
                Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
            }
        };
        match self.locate(location)? {
            Place::Bucket(object) => {
                let failed = |cause| object.error("read", &cause);
                let answer = object.client.get(&object.key).await.map_err(failed)?;
                check(answer.meta.size)?;
                answer.bytes().await.map_err(failed)
            }
            Place::Local(path) => {
                let (real, failed) =
                    (self.allowed.resolve(&path)?, |cause| unreadable(&path, &cause));
                let metadata = tokio::fs::metadata(&real).await.map_err(failed)?;
                check(super::walk::pin(&real, &metadata, &Arc::default())?.size.0)?;
                tokio::fs::read(real).await.map(Into::into).map_err(failed)
            }
        }
    }
}

impl Storage for Places {
    fn keeps(&self, _: &File) -> bool {
        true
    }

    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure> {
        if self.buckets.keeps(file) { self.buckets.open(file) } else { self.folders.open(file) }
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(f),
            Self::Bucket(object) if object.is_folder && !object.key.is_root() => {
                write!(f, "{}/", object.location())
            }
            Self::Bucket(object) => object.location().fmt(f),
        }
    }
}

pub(super) fn is_below(url: &Url, root: &Url) -> bool {
    root.origin() == url.origin() && Path::new(url.path()).starts_with(root.path())
}

/// The text is not shown, since it may hold a password.
pub(super) fn catalog_url(text: &str) -> Result<Url> {
    let is_plain = |url: &Url| {
        let has_more = url.password().or(url.query()).or(url.fragment()).is_some();
        ["http", "https"].contains(&url.scheme()) && url.username().is_empty() && !has_more
    };
    Url::parse(text).ok().filter(is_plain).ok_or_else(|| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, "that is not the address of a REST catalog")
            .with_hint("Write it as https://host/path, with no user, password or query.")
    })
}

/// The local folders.
pub struct AllowList {
    roots: Vec<PathBuf>,
}

impl AllowList {
    /// An allowed path need not exist yet.
    fn new(paths: &[PathBuf]) -> Result<Self> {
        let roots = paths.iter().map(|path| absolute(path).map(|it| destination(&it)));
        Ok(Self { roots: roots.collect::<Result<_>>()? })
    }

    /// Where the absolute `path` really is, if it exists and is allowed.
    pub fn resolve(&self, path: &Path) -> Result<PathBuf> {
        match path.canonicalize() {
            Ok(real) if self.contains(&real) => own_files::check(&real, &self.roots).map(|()| real),
            Err(error) if self.contains(&destination(path)) => {
                own_files::check(&destination(path), &self.roots)?;
                Err(unreadable(path, &error))
            }
            _ => Err(self.refusal(&path.to_string_lossy())),
        }
    }

    /// Where the absolute `path` would be, if that is allowed. It need not exist.
    pub fn resolve_new(&self, path: &Path) -> Result<PathBuf> {
        let real = Some(destination(path)).filter(|real| self.contains(real));
        // A chain of links that is too long to follow may lead anywhere.
        let real = real.filter(|real| !real.ancestors().any(Path::is_symlink));
        let real = real.ok_or_else(|| self.refusal(&path.to_string_lossy()))?;
        own_files::check(&real, &self.roots).map(|()| real)
    }

    /// Whether an entry of an allowed folder is Pivotwell's own, and so no part of any table.
    pub fn leaves_out(&self, entry: &Path, found: &Metadata) -> bool {
        own_files::is_own(entry, Some(found), &self.roots)
    }

    fn contains(&self, real: &Path) -> bool {
        self.roots.iter().any(|root| real.starts_with(root))
    }

    fn refusal(&self, location: &str) -> Error {
        let detail = match self.roots.iter().map(|root| root.display()).join(", ") {
            roots if roots.is_empty() => "No path is allowed.".to_owned(),
            roots => format!("Once links are followed, it is outside the allowed paths: {roots}."),
        };
        Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {location}"))
            .with_detail(detail)
            .with_hint("Start Pivotwell with --allow-path for each folder that SQL may reach.")
    }
}

/// The error for a file or folder that is allowed, and cannot be read.
pub fn unreadable(path: &Path, error: &std::io::Error) -> Error {
    let shown = path.display();
    if error.kind() != std::io::ErrorKind::NotFound {
        return Error::new(SqlState::IO_ERROR, format!("could not read {shown}: {error}"));
    }
    Error::new(SqlState::UNDEFINED_FILE, format!("{shown} does not exist")).with_hint(
        "A table's LOCATION is one folder or file, with no wildcards, that every node can read.",
    )
}

fn absolute(path: &Path) -> Result<PathBuf> {
    std::path::absolute(path).map_err(|error| {
        let message = format!("\"{}\" is not a path: {error}", path.display());
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}
