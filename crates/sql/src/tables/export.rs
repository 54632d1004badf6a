//! Where `COPY … TO` puts its rows: in one file, or in a folder of them.
//!
//! A file appears whole, or not at all. For a folder, every attempt writes into a staging folder
//! inside it. The files of the attempts that committed are then moved out of that, `_SUCCESS` is
//! written last, and the rest is deleted. A folder is written only if it is empty, and of two
//! statements that begin on the same one, at most one goes on.
//!
//! To a reader, a folder's export is whole or absent: parts that lie beside a staging folder and no
//! `_SUCCESS` do not count. So the staging folder is there, durably, for as long as only some are.

use std::io;
use std::path::{Path, PathBuf};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use pivotwell_dialect::to_error;
use pivotwell_operators::storage::{LocalDraft, Object, Upload, outcome_unknown};
use pivotwell_operators::write::Draft;
use pivotwell_protocol::{Error, File, Result, SqlState, WrittenFile};

use super::Tables;
use super::access::Place;

const SUCCESS: &str = "_SUCCESS";
const STAGING: &str = "_staging-";
/// In a bucket, a folder is there only while it has an object.
const BEGUN: &str = "begun";
const MOVES_AT_ONCE: usize = 32;
/// To tell whether a folder is empty but for its own mark and one staging folder.
const NAMES_LOOKED_AT: usize = 4;

/// What a name in a folder is to an export.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    Part,
    Staging,
    Success,
}

impl Role {
    pub fn of(name: &str) -> Option<Self> {
        let is_part = |(number, extension): (&str, &str)| {
            number.len() >= 5
                && number.bytes().all(|byte| byte.is_ascii_digit())
                && matches!(extension, "csv" | "parquet")
        };
        match name.strip_prefix("part-") {
            Some(rest) => rest.split_once('.').is_some_and(is_part).then_some(Self::Part),
            None if name == SUCCESS => Some(Self::Success),
            None => name.starts_with(STAGING).then_some(Self::Staging),
        }
    }
}

/// Whether the parts of a folder, whose names have these `roles`, must be passed over.
pub fn is_unfinished(roles: &[Role]) -> bool {
    roles.contains(&Role::Staging) && !roles.contains(&Role::Success)
}

/// An allowed place to write to.
#[derive(Clone)]
pub enum Outlet {
    Local(PathBuf),
    Bucket(Object),
}

/// A folder that one statement is writing.
#[derive(Clone)]
pub struct Staging {
    folder: Outlet,
    name: String,
    /// Whether it must stay, since parts that were moved out of it could not be deleted.
    hides_parts: bool,
}

impl Tables {
    pub fn outlet(&self, location: &str) -> Result<Outlet> {
        Ok(match self.0.places.locate(location)? {
            Place::Local(path) => Outlet::Local(self.0.places.allowed.resolve_new(&path)?),
            Place::Bucket(object) => Outlet::Bucket(object),
        })
    }
}

impl Outlet {
    /// A file of that name is replaced when this one is published.
    pub fn draft(&self) -> Result<Box<dyn Draft>> {
        Ok(match self {
            Self::Local(path) => Box::new(LocalDraft::new(path.clone()).map_err(to_error)?),
            Self::Bucket(object) => {
                Box::new(Upload::replacing(object.clone(), tokio::runtime::Handle::current()))
            }
        })
    }

    /// Takes this place for a folder of files.
    pub async fn stage(self) -> Result<Staging> {
        let name = format!("{STAGING}{}", uuid::Uuid::new_v4().simple());
        let staging = Staging { folder: self, name, hides_parts: false };
        // The first look keeps a staging folder from hiding another's parts, even for a moment.
        staging.check_empty().await?;
        match staging.begin().and_then(|()| staging.check_empty()).await {
            Ok(()) => Ok(staging),
            Err(error) => {
                staging.abandon().await;
                Err(error)
            }
        }
    }

    pub fn child(&self, name: &str) -> Self {
        match self {
            Self::Local(path) => Self::Local(path.join(name)),
            Self::Bucket(object) => Self::Bucket(object.child(name)),
        }
    }

    pub fn location(&self) -> String {
        match self {
            Self::Local(path) => path.to_string_lossy().into(),
            Self::Bucket(object) => object.location(),
        }
    }

    async fn touch(&self) -> Result<()> {
        match self {
            Self::Local(_) => self.draft()?.publish().await.map(drop).map_err(to_error),
            Self::Bucket(object @ Object { client, key, .. }) => {
                let put = client.put(key, Default::default()).await;
                put.map(drop).map_err(|cause| object.error("write", &cause))
            }
        }
    }

    /// Makes the names in this folder outlast a crash.
    async fn sync(&self) -> Result<()> {
        let Self::Local(path) = self else { return Ok(()) };
        on_disk(path, sync_folder).await
    }

    /// The file need not exist.
    async fn remove_file(&self) -> Result<()> {
        match self {
            Self::Local(path) => on_disk(path, |it| unless_absent(std::fs::remove_file(it))).await,
            Self::Bucket(object @ Object { client, key, .. }) => {
                client.delete(key).await.map_err(|cause| object.error("delete", &cause))
            }
        }
    }

    /// With all that is in it. It need not exist.
    async fn remove_folder(&self) -> Result<()> {
        match self {
            Self::Local(path) => {
                on_disk(path, |it| unless_absent(std::fs::remove_dir_all(it))).await
            }
            Self::Bucket(object @ Object { client, .. }) => {
                let inside = stream::iter(object.keys(usize::MAX).await?).map(Ok);
                let deleted = inside.try_for_each_concurrent(MOVES_AT_ONCE, |key| async move {
                    client.delete(&key).await
                });
                deleted.await.map_err(|cause| object.error("delete", &cause))
            }
        }
    }
}

impl Staging {
    /// Where the attempts write.
    pub fn outlet(&self) -> Outlet {
        self.folder.child(&self.name)
    }

    async fn begin(&self) -> Result<()> {
        match self.outlet() {
            Outlet::Local(path) => on_disk(&path, create_folder).await,
            bucket => bucket.child(BEGUN).touch().await,
        }
    }

    /// Fails if the folder has anything but this staging folder.
    async fn check_empty(&self) -> Result<()> {
        let names: Vec<String> = match &self.folder {
            Outlet::Local(path) => {
                let name = |entry: std::fs::DirEntry| entry.file_name().to_string_lossy().into();
                let names = move |path: &Path| {
                    path.read_dir()?.take(NAMES_LOOKED_AT).map(|it| it.map(name)).collect()
                };
                on_disk(path, move |path| unless_absent(names(path))).await?
            }
            Outlet::Bucket(folder) => {
                let inside = |key: &object_store::path::Path| {
                    Some(key.prefix_match(&folder.key)?.next()?.as_ref().to_owned())
                };
                folder.keys(NAMES_LOOKED_AT).await?.iter().filter_map(inside).collect()
            }
        };
        let Some(other) = names.iter().find(|name| **name != self.name) else { return Ok(()) };
        let message = format!("{} is not empty: it has {other}", self.folder.location());
        Err(Error::new(SqlState::DUPLICATE_FILE, message)
            .with_hint("COPY writes a folder once, and deletes nothing. Name a new one."))
    }

    /// Makes `files` the folder's, in this order. If that fails, it takes them out again.
    pub async fn publish(&mut self, files: &[WrittenFile], extension: &str) -> Result<()> {
        let part = |number| self.folder.child(&format!("part-{number:05}.{extension}"));
        let parts: Vec<_> = (0..files.len()).map(part).collect();
        let moves = files.iter().zip(&parts).map(|(file, part)| self.bring_out(&file.file, part));
        let (moves, success) = (moves.collect(), self.folder.child(SUCCESS));
        let error = match to_the_end(moves).and_then(|()| self.folder.sync()).await {
            Err(error) => error,
            Ok(()) => {
                let Err(error) = success.touch().await else { return Ok(()) };
                // It may have been written all the same, and must then have all its parts.
                if success.remove_file().and_then(|()| self.folder.sync()).await.is_err() {
                    self.hides_parts = true;
                    return Err(outcome_unknown(&self.folder.location(), &error));
                }
                error
            }
        };
        let removals = parts.iter().map(Outlet::remove_file).collect();
        self.hides_parts = to_the_end(removals).and_then(|()| self.folder.sync()).await.is_err();
        Err(error)
    }

    async fn bring_out(&self, file: &File, part: &Outlet) -> Result<()> {
        let own = file.location.rsplit('/').next().unwrap_or_default();
        let size = match (self.outlet().child(own), part) {
            (Outlet::Local(from), Outlet::Local(to)) => {
                on_disk(to, |to| std::fs::rename(from, to).and_then(|()| to.metadata()))
                    .await?
                    .len()
            }
            (Outlet::Bucket(from), Outlet::Bucket(to @ Object { client, key, .. })) => {
                let copied = client.copy(&from.key, key).and_then(|()| client.head(key)).await;
                copied.map_err(|cause| to.error("write", &cause))?.size
            }
            _ => return Err(Error::internal("a staging folder is not inside its folder")),
        };
        if size == file.size.0 {
            return Ok(());
        }
        let message = format!("could not write {}", part.location());
        let detail = format!("It has {size} bytes, and {} were written.", file.size.0);
        Err(Error::new(SqlState::IO_ERROR, message).with_detail(detail))
    }

    /// Deletes whatever is still staged. What cannot be deleted has a name that readers skip.
    pub async fn abandon(&self) {
        if self.hides_parts {
            return tracing::warn!(folder = self.folder.location(), "an export is left unfinished");
        }
        let outlet = self.outlet();
        // This takes no listing, which may be what has failed.
        let _ = outlet.child(BEGUN).remove_file().await;
        // An attempt that has just been cancelled may yet have made a file.
        let again = |_| outlet.remove_folder();
        if let Err(error) = outlet.remove_folder().or_else(again).or_else(again).await {
            tracing::warn!(%error, "a staging folder is left behind");
        }
    }
}

/// Every step ends before the first error is returned, so none is under way while they are undone.
async fn to_the_end(steps: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    let outcomes = stream::iter(steps).buffer_unordered(MOVES_AT_ONCE);
    outcomes.collect::<Vec<_>>().await.into_iter().collect()
}

async fn on_disk<T: Send + 'static>(
    path: &Path,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let path = path.to_owned();
    let work = move || work(&path).map_err(|cause| failed(&path, &cause));
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

/// Makes a folder and those above it, so that the way to it outlasts a crash.
fn create_folder(path: &Path) -> io::Result<()> {
    let new = path.ancestors().take_while(|it| !it.exists()).count();
    std::fs::create_dir_all(path)?;
    let mut parents = path.ancestors().skip(1);
    parents.by_ref().take(new).try_for_each(sync_folder)?;
    // Another statement may just have made one of the others. They need not be ours to open.
    parents.for_each(|folder| drop(sync_folder(folder)));
    Ok(())
}

fn sync_folder(path: &Path) -> io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}

fn unless_absent<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

fn failed(path: &Path, cause: &io::Error) -> Error {
    Error::new(SqlState::IO_ERROR, format!("could not write {}: {cause}", path.display()))
}
