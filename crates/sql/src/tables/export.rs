//! Where `COPY … TO` puts its rows: in one file, or in a folder of them.
//!
//! A file appears whole, or not at all. For a folder, every attempt writes into a staging folder
//! inside it. The files of the attempts that committed are then moved out of that, `_SUCCESS` is
//! written last, and the rest is deleted. A folder is written only if it is empty, and of two
//! statements that begin on the same one, at most one goes on.

use std::path::{Path, PathBuf};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use pivotwell_dialect::to_error;
use pivotwell_operators::storage::{LocalDraft, Object, Upload};
use pivotwell_operators::write::Draft;
use pivotwell_protocol::{Error, File, Result, SqlState, WrittenFile};

use super::Tables;
use super::access::Place;

const SUCCESS: &str = "_SUCCESS";
const MOVES_AT_ONCE: usize = 32;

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
                Box::new(Upload::new(object.clone(), tokio::runtime::Handle::current()))
            }
        })
    }

    /// Takes this place for a folder of files.
    pub async fn stage(self) -> Result<Staging> {
        let name = format!("_staging-{}", uuid::Uuid::new_v4().simple());
        let staging = Staging { folder: self, name };
        let other = match staging.claim().await {
            Ok(None) => return Ok(staging),
            Ok(Some(other)) => Error::new(
                SqlState::DUPLICATE_FILE,
                format!("{} is not empty: it has {other}", staging.folder.location()),
            )
            .with_hint("COPY writes a folder once, and deletes nothing. Name a new one."),
            Err(error) => error,
        };
        staging.abandon().await;
        Err(other)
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
        self.draft()?.publish().await.map(drop).map_err(to_error)
    }

    /// Removes a file, or a folder with all that is in it.
    async fn remove(&self) -> Result<()> {
        match self {
            Self::Local(path) => match path.is_dir() {
                true => tokio::fs::remove_dir_all(path).await,
                false => tokio::fs::remove_file(path).await,
            }
            .map_err(|cause| failed(path, &cause)),
            Self::Bucket(object @ Object { client, key, .. }) => {
                let inside = client.list(Some(key)).map_ok(|it| it.location);
                let all = inside.chain(stream::iter([Ok(key.clone())]));
                let deleted = all.try_for_each_concurrent(MOVES_AT_ONCE, |key| async move {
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

    /// Makes the staging folder, and then looks for anything else.
    async fn claim(&self) -> Result<Option<String>> {
        let names: Vec<_> = match &self.folder {
            Outlet::Local(path) => {
                let entries = std::fs::create_dir_all(path.join(&self.name))
                    .and_then(|()| path.read_dir()?.take(2).collect::<Result<Vec<_>, _>>());
                let entries = entries.map_err(|cause| failed(path, &cause))?;
                entries.iter().map(|entry| entry.file_name().to_string_lossy().into()).collect()
            }
            Outlet::Bucket(object @ Object { client, key, .. }) => {
                self.outlet().child("begun").touch().await?;
                let listed = client.list(Some(key)).take(3).try_collect::<Vec<_>>().await;
                let listed = listed.map_err(|cause| object.error("list", &cause))?;
                let inside = |it: &object_store::ObjectMeta| {
                    Some(it.location.prefix_match(key)?.next()?.as_ref().to_owned())
                };
                listed.iter().filter_map(inside).collect()
            }
        };
        Ok(names.into_iter().find(|name| *name != self.name))
    }

    /// Makes `files` the folder's, in this order. If that fails, it takes them out again.
    pub async fn publish(&self, files: &[WrittenFile], extension: &str) -> Result<()> {
        let names = (0..files.len()).map(|number| format!("part-{number:05}.{extension}"));
        let names: Vec<_> = names.collect();
        let moves = files.iter().zip(&names).map(|(file, name)| self.bring_out(&file.file, name));
        // Every move ends before any is undone.
        let moves = stream::iter(moves.collect::<Vec<_>>()).buffer_unordered(MOVES_AT_ONCE);
        let mut outcome = moves.collect::<Vec<_>>().await.into_iter().collect::<Result<()>>();
        if outcome.is_ok() {
            outcome = self.folder.child(SUCCESS).touch().await;
        }
        if outcome.is_err() {
            for name in [SUCCESS].into_iter().chain(names.iter().map(String::as_str)) {
                let _ = self.folder.child(name).remove().await;
            }
        }
        outcome
    }

    async fn bring_out(&self, file: &File, name: &str) -> Result<()> {
        let own = file.location.rsplit('/').next().unwrap_or_default();
        match (self.outlet().child(own), self.folder.child(name)) {
            (Outlet::Local(from), Outlet::Local(to)) => {
                tokio::fs::rename(&from, to).await.map_err(|cause| failed(&from, &cause))
            }
            (Outlet::Bucket(from), Outlet::Bucket(to)) => {
                to.client.copy(&from.key, &to.key).await.map_err(|cause| to.error("write", &cause))
            }
            _ => Err(Error::internal("a staging folder is not inside its folder")),
        }
    }

    /// Deletes whatever is still staged. What cannot be deleted has a name that readers skip.
    pub async fn abandon(&self) {
        let outlet = self.outlet();
        // An attempt that has just been cancelled may yet have made a file.
        let removing = outlet.remove().or_else(|_| outlet.remove()).or_else(|_| outlet.remove());
        if let Err(error) = removing.await {
            tracing::warn!(%error, "a staging folder is left behind");
        }
    }
}

fn failed(path: &Path, cause: &std::io::Error) -> Error {
    Error::new(SqlState::IO_ERROR, format!("could not write {}: {cause}", path.display()))
}
