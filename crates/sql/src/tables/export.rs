//! Where `COPY … TO` puts its rows: in one file, or in a folder of them.
//!
//! A file appears whole, or not at all. For a folder, every attempt writes into a staging folder
//! inside it. The files of the attempts that committed are then moved out of that, `_SUCCESS` is
//! written last, and the rest is deleted. A folder is written only if it is empty, and of two
//! statements that begin on the same one, at most one goes on.
//!
//! To a reader, a folder's export is whole or absent: parts that lie beside a staging folder and no
//! `_SUCCESS` do not count. So the staging folder is there, durably, for as long as only some are.
//!
//! An export that has ended unfinished is cleared away by the next one to its folder. Its coordinator
//! may only be paused, so the two follow Dekker's protocol. An export marks itself as `publishing`
//! and then looks whether it still has its claim, before it touches any part. The next one takes the
//! claim away and then looks for that mark, and goes on only if there is none, or the process is gone.
//!
//! Even so, a request that was given up may reach a bucket later, and a process that was replaced under its
//! name may wake. So parts and `_SUCCESS` are only ever moved out of a staging folder, and their sources are
//! deleted before they are. A late delete cannot be stopped that way. So the successor of an export that has
//! published gives its parts numbers that no other has used. It passes that duty on by the mark `deleting`,
//! which stays until an export has succeeded.
//!
//! An export by partition, or over an old one, is published as a [generation](generations).

mod generations;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::list::PaginatedListOptions;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Roll};
use pivotwell_dialect::to_error;
use pivotwell_formats::storage::{
    LocalDraft, Object, PartSizes, Ranges, Upload, outcome_unknown, unsettled_deletes,
};
use pivotwell_formats::write::Draft;
use pivotwell_protocol::{Bytes, Error, File, QueryId, Result, SqlState};
use pivotwell_snapshot::WrittenFile;

pub use self::generations::Marks;
use super::Tables;
use super::access::Place;
use super::hive;

pub const SUCCESS: &str = "_SUCCESS";
const STAGING: &str = "_staging-";
/// An [`Owner`] has the second. Folders that earlier versions left have a UUID.
const ID_DIGITS: [usize; 2] = [32, 56];
/// An export's claim in a bucket, where a folder is there only while it has an object. On a disk the
/// claim is the staging folder's name.
const BEGUN: &str = "begun";
const PUBLISHING: &str = "publishing";
const DELETING: &str = "deleting";
const MOVES_AT_ONCE: usize = 32;
/// Where an export's numbers begin if a late delete could take `part-00000`. All have as many digits.
const UNUSED_NUMBERS: Range<u64> = 100_000_000_000..900_000_000_000;

/// The queries of this process that have a [`Staging`].
static STAGED_HERE: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// What a name in a folder is to an export.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    Part,
    Staging,
    Success,
    /// See [`Marks`].
    Generation,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Plain,
    Partitioned,
    /// With or without partitions.
    Overwriting,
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
            None if generations::is_mark(name) => Some(Self::Generation),
            // People stage their own files under such names too, as in `_staging-20260301`.
            None => {
                let is_id = |id: &&str| {
                    ID_DIGITS.contains(&id.len()) && id.bytes().all(|it| it.is_ascii_hexdigit())
                };
                name.strip_prefix(STAGING).filter(is_id).map(|_| Self::Staging)
            }
        }
    }
}

/// Whether the parts of a folder, whose names have these `roles`, must be passed over.
pub fn is_unfinished(roles: &[Role]) -> bool {
    roles.contains(&Role::Staging)
        && !roles.contains(&Role::Success)
        && !roles.contains(&Role::Generation)
}

pub fn keeps_changing(folder: &str) -> Error {
    Error::new(SqlState::IO_ERROR, format!("{folder} is overwritten faster than it can be listed"))
}

/// Who runs an export. The name of its staging folder says so.
#[derive(Clone, Copy)]
struct Owner {
    /// Part of the id of the cluster.
    cluster: u32,
    coordinator: u64,
    query: u64,
}

/// What has become of an export whose staging folder is found.
#[derive(PartialEq)]
enum Fate {
    /// Or it is another cluster's.
    Running,
    /// Its process may yet wake up, and go on where it was.
    GivenUp,
    Gone,
}

impl Owner {
    fn new_folder(self) -> String {
        let (Self { cluster, coordinator, query }, chance) = (self, rand::random::<u64>());
        format!("{STAGING}{cluster:08x}{coordinator:016x}{query:016x}{chance:016x}")
    }

    fn of(folder: &str) -> Option<Self> {
        let id = folder.strip_prefix(STAGING).filter(|id| id.len() == 56)?;
        let number = |digits| u64::from_str_radix(id.get(digits)?, 16).ok();
        Some(Self {
            cluster: number(0..8)? as u32,
            coordinator: number(8..24)?,
            query: number(24..40)?,
        })
    }

    fn fate(self, finder: Self, roll: &Roll) -> Fate {
        let coordinator = roll.coordinators.iter().find(|it| it.id == self.coordinator);
        let is_unfinished = roll.queries.iter().any(|it| it.term.query.0 == self.query);
        let has_ended_here =
            self.coordinator == finder.coordinator && !STAGED_HERE.lock().contains(&self.query);
        match coordinator {
            _ if self.cluster != finder.cluster => Fate::Running,
            // The catalog forgets a coordinator that is long dead, and a restored one may never have known it.
            None => Fate::Gone,
            Some(it) if it.gone => Fate::Gone,
            Some(it) if it.is_alive() && is_unfinished => Fate::Running,
            _ if has_ended_here => Fate::Gone,
            _ => Fate::GivenUp,
        }
    }
}

/// An allowed place to write to.
#[derive(Clone)]
pub enum Outlet {
    Local(PathBuf),
    Bucket(Object),
}

/// A folder that one statement is writing.
pub struct Staging {
    pub manner: Manner,
    folder: Outlet,
    owner: Owner,
    catalog: Catalog,
    name: String,
    /// Whether it must stay, since parts that were moved out of it could not be deleted.
    hides_parts: bool,
    /// Whether a delete may yet reach a part that has one of the usual numbers.
    fears_late_deletes: bool,
    /// The extension of all such parts, if it is known.
    feared_extension: Option<String>,
}

impl Drop for Staging {
    fn drop(&mut self) {
        STAGED_HERE.lock().remove(&self.owner.query);
    }
}

struct Leftovers {
    /// By the names of their staging folders.
    exports: Vec<(String, Fate)>,
    /// Only those of an unfinished export that is no generation.
    parts: Vec<String>,
    /// Whether a generation is neither published to the end nor taken back.
    is_unsettled: bool,
}

impl Tables {
    pub fn outlet(&self, location: &str) -> Result<Outlet> {
        Ok(match self.0.places.locate(location)? {
            Place::Local(path) => Outlet::Local(self.0.places.allowed.resolve_new(&path)?),
            Place::Bucket(object) => Outlet::Bucket(object),
        })
    }

    /// Opens a file of this `size`, which [`Outlet::files`] has listed.
    pub fn open_listed(&self, file: &Outlet, size: u64) -> Result<Arc<dyn Ranges>> {
        let file = File { location: file.location(), size: Bytes(size), ..File::default() };
        self.0.places.open(&file.into())
    }

    /// Takes a `folder` for the files of a `query` of this `coordinator`.
    pub async fn stage(
        &self,
        folder: Outlet,
        (coordinator, query): (u64, QueryId),
        manner: Manner,
    ) -> Result<Staging> {
        let cluster = self.off_the_runtime(|shared| shared.catalog.cluster_id()).await?;
        let owner =
            Owner { cluster: crc32fast::hash(cluster.as_bytes()), coordinator, query: query.0 };
        let (name, catalog) = (owner.new_folder(), self.0.catalog.clone());
        STAGED_HERE.lock().insert(owner.query);
        let mut staging = Staging {
            manner,
            folder,
            owner,
            catalog,
            name,
            hides_parts: false,
            fears_late_deletes: false,
            feared_extension: None,
        };
        // The first look keeps a staging folder from hiding another's parts, even for a moment.
        staging.leftovers().await?;
        let clearing = async {
            staging.begin().await?;
            staging.clear().await?;
            staging.check_old_parts().await
        };
        match clearing.await {
            Ok(()) => Ok(staging),
            Err(error) => {
                staging.abandon().await;
                Err(error)
            }
        }
    }
}

impl Outlet {
    /// A file of that name is replaced when this one is published.
    pub fn draft(&self, sizes: PartSizes) -> Result<Box<dyn Draft>> {
        Ok(match self {
            Self::Local(path) => Box::new(LocalDraft::replacing(path.clone()).map_err(to_error)?),
            Self::Bucket(object) => Box::new(Upload::replacing(
                object.clone(),
                sizes,
                tokio::runtime::Handle::current(),
            )),
        })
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

    /// Makes a folder, with those above it. A bucket needs none.
    pub(super) async fn create(&self) -> Result<()> {
        let Self::Local(path) = self else { return Ok(()) };
        on_disk(path, create_folder).await
    }

    pub async fn touch(&self) -> Result<()> {
        self.write(bytes::Bytes::new()).await
    }

    pub(super) async fn write(&self, content: bytes::Bytes) -> Result<()> {
        match self {
            Self::Local(path) => {
                let mut draft = self.draft(PartSizes::default())?;
                draft.write_all(&content).map_err(|cause| failed(path, &cause))?;
                draft.publish().await.map(drop).map_err(to_error)
            }
            Self::Bucket(object @ Object { client, key, .. }) => {
                let put = client.put(key, content.into()).await;
                put.map(drop).map_err(|cause| object.error("write", &cause))
            }
        }
    }

    async fn exists(&self) -> Result<bool> {
        match self {
            Self::Local(path) => on_disk(path, Path::try_exists).await,
            Self::Bucket(object) => Ok(super::keys::single(object).await?.is_some()),
        }
    }

    /// The names in this folder, at least up to the first that `is_enough`.
    async fn names(&self, is_enough: fn(&str) -> bool) -> Result<Vec<String>> {
        let folder = match self {
            Self::Bucket(folder) => folder,
            Self::Local(path) => {
                let name = |entry: std::fs::DirEntry| entry.file_name().to_string_lossy().into();
                let names = move |path: &Path| {
                    let all = path.read_dir()?.map(|it| it.map(name));
                    all.take_while_inclusive(|it| !it.as_deref().is_ok_and(is_enough)).collect()
                };
                return on_disk(path, move |path| unless_absent(names(path))).await;
            }
        };
        let (mut names, mut page_token) = (Vec::<String>::new(), None);
        loop {
            let from = PaginatedListOptions { page_token, ..Default::default() };
            let page = folder.page(&folder.prefix(), from).await?;
            let inside = |it: &ObjectMeta| {
                Some(it.location.prefix_match(&folder.key)?.next()?.as_ref().to_owned())
            };
            names.extend(page.result.objects.iter().filter_map(inside));
            names.dedup();
            page_token = page.page_token;
            if page_token.is_none() || names.iter().any(|it| is_enough(it)) {
                return Ok(names);
            }
        }
    }

    /// The name and the size of each file in this folder. It need not exist.
    pub async fn files(&self) -> Result<Vec<(String, u64)>> {
        let folder = match self {
            Self::Bucket(folder) => folder,
            Self::Local(path) => {
                let list = |path: &Path| {
                    let mut files = Vec::new();
                    for entry in path.read_dir()? {
                        let entry = entry?;
                        let found = unless_absent(entry.metadata().map(Some))?;
                        let name = entry.file_name().to_string_lossy().into_owned();
                        files.extend(found.filter(|it| it.is_file()).map(|it| (name, it.len())));
                    }
                    Ok(files)
                };
                return on_disk(path, move |path| unless_absent(list(path))).await;
            }
        };
        let (mut files, mut page_token) = (Vec::new(), None);
        loop {
            let from = PaginatedListOptions { page_token, ..Default::default() };
            let page = folder.page(&folder.prefix(), from).await?;
            let inside = |it: &ObjectMeta| {
                let name = it.location.prefix_match(&folder.key)?.exactly_one().ok()?;
                Some((name.as_ref().to_owned(), it.size))
            };
            files.extend(page.result.objects.iter().filter_map(inside));
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(files);
            }
        }
    }

    /// Makes this folder, unless it is there, so that only this account can enter it.
    pub async fn create_private_folder(&self) -> Result<()> {
        let Self::Local(path) = self else { return Ok(()) };
        on_disk(path, |path| match path.try_exists()? {
            true => Ok(()),
            false => create_folder(path)
                .and_then(|()| std::fs::set_permissions(path, PermissionsExt::from_mode(0o700))),
        })
        .await
    }

    /// Makes the names in this folder outlast a crash.
    async fn sync(&self) -> Result<()> {
        let Self::Local(path) = self else { return Ok(()) };
        on_disk(path, sync_folder).await
    }

    /// The file need not exist.
    pub async fn remove_file(&self) -> Result<()> {
        match self {
            Self::Local(path) => on_disk(path, |it| unless_absent(std::fs::remove_file(it))).await,
            Self::Bucket(object @ Object { client, key, .. }) => {
                client.delete(key).await.map_err(|cause| object.error("delete", &cause))
            }
        }
    }

    /// Deletes all of a staging folder that a late request could move out. A disk has no late requests.
    async fn remove_sources(&self) -> Result<()> {
        let Self::Bucket(_) = self else { return Ok(()) };
        self.remove_all_but_marks().await
    }

    async fn remove_all_but_marks(&self) -> Result<()> {
        self.remove_all_but(&[PUBLISHING, DELETING]).await
    }

    pub(super) async fn remove_all_but(&self, kept: &[&str]) -> Result<()> {
        let (mut names, kept) = (self.names(|_| false).await?, BTreeSet::from_iter(kept));
        names.retain(|name| !kept.contains(&name.as_str()));
        let sources = names.iter().map(|name| self.child(name)).collect_vec();
        to_the_end(sources.iter().map(Self::remove_file).collect()).await
    }

    /// With all that is in it. It need not exist.
    pub(super) async fn remove_folder(&self) -> Result<()> {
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
        match self.claim() {
            Outlet::Local(path) => on_disk(&path, create_folder).await,
            object => object.touch().await,
        }
    }

    /// What exports that have ended have left in the folder. Fails if it has anything else.
    async fn leftovers(&self) -> Result<Leftovers> {
        let is_foreign = |name: &str| Role::of(name).is_none() && hive::parse(name).is_none();
        let mut names = self.folder.names(is_foreign).await?;
        names.retain(|name| *name != self.name);
        let is_unsettled = names.iter().any(|it| generations::is_mark(it));
        let replaces = self.manner == Manner::Overwriting && names.iter().any(|it| it == SUCCESS);
        if is_unsettled || replaces {
            names.retain(|name| is_foreign(name) || Role::of(name) == Some(Role::Staging));
        }
        let (parts, others): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| Role::of(name) == Some(Role::Part));
        let mut found = Leftovers { exports: Vec::new(), parts, is_unsettled };
        for name in others {
            let owner = Owner::of(&name).ok_or_else(|| self.not_empty(&name))?;
            let catalog = self.catalog.clone();
            let roll = tokio::task::spawn_blocking(move || catalog.roll());
            match owner.fate(self.owner, &roll.await.map_err(Error::internal)??) {
                Fate::Running => return Err(self.not_empty(&name)),
                fate => found.exports.push((name, fate)),
            }
        }
        match found.parts.first().filter(|_| found.exports.is_empty()) {
            Some(part) => Err(self.not_empty(part)),
            None => Ok(found),
        }
    }

    /// Leaves nothing in the folder but this staging folder, and an export that it is to replace.
    async fn clear(&mut self) -> Result<()> {
        let mut exports = Vec::new();
        let (mut has_published, mut is_deleting) = (false, false);
        let found = self.leftovers().await?;
        for (name, fate) in found.exports {
            let is_publishing =
                async |export: &Outlet| match export.child(PUBLISHING).exists().await? {
                    true if fate != Fate::Gone => Err(self.not_empty(&name)),
                    is_publishing => Ok(is_publishing),
                };
            // The first look spares an export that could still succeed.
            is_publishing(&self.folder.child(&name)).await?;
            let export = self.revoke(&name).await?;
            has_published |= is_publishing(&export).await?;
            is_deleting |= export.child(DELETING).exists().await?;
            export.remove_sources().await?;
            exports.push(export);
        }
        if exports.is_empty() && !found.is_unsettled {
            return Ok(());
        }
        let Leftovers { parts, is_unsettled, .. } = self.leftovers().await?;
        if is_unsettled {
            self.mark(PUBLISHING).await?;
            self.settle().await?;
            self.outlet().child(PUBLISHING).remove_file().await?;
            to_the_end(exports.iter().map(Outlet::remove_folder).collect()).await?;
            return self.leftovers().await.map(drop);
        }
        if has_published || is_deleting {
            self.mark(DELETING).await?;
            self.fears_late_deletes = true;
            let extensions = parts.iter().filter_map(|it| it.rsplit('.').next());
            let is_known = !is_deleting && exports.len() == 1;
            self.feared_extension =
                extensions.dedup().exactly_one().ok().filter(|_| is_known).map(Into::into);
        }
        if let Some(part) = parts.first() {
            has_published.then_some(()).ok_or_else(|| self.not_empty(part))?;
            self.mark(PUBLISHING).await?;
            let parts: Vec<_> = parts.iter().map(|name| self.folder.child(name)).collect();
            self.remove_parts(&parts).await?;
            self.outlet().child(PUBLISHING).remove_file().await?;
        }
        to_the_end(exports.iter().map(Outlet::remove_folder).collect()).await
    }

    /// Takes away the claim of the export with this staging folder, and says where that is now.
    async fn revoke(&self, name: &str) -> Result<Outlet> {
        match (self.folder.child(name), Owner::of(name)) {
            (Outlet::Local(from), Some(owner)) => {
                let to = from.with_file_name(owner.new_folder());
                on_disk(&to, |to| unless_absent(std::fs::rename(from, to))).await?;
                Ok(Outlet::Local(to))
            }
            (export, _) => export.child(BEGUN).remove_file().await.map(|()| export),
        }
    }

    /// If this succeeds, whoever clears this export away will find the `mark`.
    async fn mark(&self, mark: &str) -> Result<()> {
        let marked = self.outlet().child(mark).touch().await;
        self.check_claim().await.and(marked)
    }

    async fn check_claim(&self) -> Result<()> {
        if self.claim().exists().await? {
            return Ok(());
        }
        let message = format!("{} was taken over by another export", self.folder.location());
        Err(Error::new(SqlState::DUPLICATE_FILE, message)
            .with_detail("This one was taken for dead, or its staging folder was deleted."))
    }

    fn claim(&self) -> Outlet {
        match self.outlet() {
            local @ Outlet::Local(_) => local,
            bucket => bucket.child(BEGUN),
        }
    }

    async fn remove_parts(&self, parts: &[Outlet]) -> Result<()> {
        to_the_end(parts.iter().map(Outlet::remove_file).collect()).await?;
        self.folder.sync().await
    }

    fn not_empty(&self, name: &str) -> Error {
        let message = format!("{} is not empty: it has {name}", self.folder.location());
        Error::new(SqlState::DUPLICATE_FILE, message).with_hint(match Role::of(name) {
            Some(Role::Staging) => {
                "Another COPY may still be writing it. If none is, delete the folder."
            }
            _ if self.manner == Manner::Overwriting => {
                "OVERWRITE replaces only a whole export of COPY, in a folder that has nothing else."
            }
            _ => "Name a new folder, or add (OVERWRITE) to replace an earlier export.",
        })
    }

    /// Makes `files` the folder's, in this order, if `may_succeed` allows the last step. If that
    /// fails, it takes them out again.
    pub async fn publish(
        &mut self,
        files: &[WrittenFile],
        extension: &str,
        may_succeed: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.mark(PUBLISHING).await?;
        if self.manner != Manner::Plain {
            return self.publish_generation(files, extension, may_succeed).await;
        }
        let part = |number| self.folder.child(&format!("part-{number:05}.{extension}"));
        let is_feared = self.fears_late_deletes
            && self.feared_extension.as_ref().is_none_or(|it| it == extension);
        let first = if is_feared { rand::random_range(UNUSED_NUMBERS) } else { 0 };
        let parts: Vec<_> = (first..).take(files.len()).map(part).collect();
        let moves = files.iter().zip(&parts).map(|(file, part)| self.bring_out(&file.file, part));
        let moved = to_the_end(moves.collect()).and_then(|()| self.folder.sync()).await;
        let (error, may_have_succeeded) = match moved.and_then(|()| may_succeed()) {
            Err(error) => (error, false),
            Ok(()) => match self.succeed().await {
                Ok(()) => {
                    self.fears_late_deletes = false;
                    return Ok(());
                }
                Err(error) => (error, true),
            },
        };
        self.hides_parts = true;
        let unsettled = unsettled_deletes();
        match self.call_off(may_have_succeeded).await {
            Ok(()) => {
                self.hides_parts = self.remove_parts(&parts).await.is_err();
                if matches!(self.folder, Outlet::Bucket(_)) && unsettled_deletes() != unsettled {
                    self.fears_late_deletes = true;
                    self.hides_parts |= self.outlet().child(DELETING).touch().await.is_err();
                }
                Err(error)
            }
            // `_SUCCESS` may be there all the same, and must then have all its parts.
            Err(_) if may_have_succeeded => Err(outcome_unknown(&self.folder.location(), &error)),
            Err(_) => Err(error),
        }
    }

    /// Makes `_SUCCESS` of the claim, so that it cannot appear once that is taken away.
    async fn succeed(&self) -> Result<()> {
        let source = self.outlet().child(BEGUN);
        if matches!(source, Outlet::Local(_)) {
            source.touch().await?;
        }
        let empty = File { location: source.location(), ..File::default() };
        self.bring_out(&empty, &self.folder.child(SUCCESS)).await?;
        self.folder.sync().await
    }

    /// Leaves the folder without `_SUCCESS`, and with no way to gain a part.
    /// It writes nothing, since the store may be full.
    async fn call_off(&self, may_have_succeeded: bool) -> Result<()> {
        self.check_claim().await?;
        self.outlet().remove_sources().await?;
        if may_have_succeeded {
            self.remove_parts(&[self.folder.child(SUCCESS)]).await?;
        }
        Ok(())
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
        let marks = [BEGUN, PUBLISHING].into_iter();
        let marks = marks.chain((!self.fears_late_deletes).then_some(DELETING));
        let marks = marks.map(|it| outlet.child(it)).collect_vec();
        let _ = to_the_end(marks.iter().map(Outlet::remove_file).collect()).await;
        let remove = async || match self.fears_late_deletes {
            true => outlet.remove_all_but_marks().await,
            false => outlet.remove_folder().await,
        };
        // An attempt that has just been cancelled may yet have made a file.
        if let Err(error) = remove().or_else(|_| remove()).or_else(|_| remove()).await {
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
