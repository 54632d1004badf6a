//! A worker's stored files: it writes them, copies them, serves them and checks them.
//!
//! ```text
//!   a write's sink -> writer -+              +-> reader -> a scan
//!   another worker -> copying +--> folder ---+-> service -> other nodes
//!                                    ^ scrub
//! ```
//!
//! It decides nothing. Which files a table has and where their copies belong is in the catalog, and
//! a copy is deleted only when a coordinator says so.

mod absence;
mod backups;
mod catalog_replica;
mod cluster_mark;
mod copies;
mod copying;
mod folder;
mod hangs;
mod last_commit;
mod reader;
mod recent_reads;
mod scrub;
mod seal;
mod service;
mod serving;
mod throttle;
mod writer;

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use datafusion::error::DataFusionError;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, DiskId, Error, Failure, Holder, Mount, Result, SqlState};
use pivotwell_runtime::disk::{Disk, unwritable};
use pivotwell_runtime::failure::find;
use pivotwell_transport::flight::Client;
use tokio::runtime::Handle;

pub use crate::backups::BackupPlaces;
pub use crate::cluster_mark::ClusterMark;
use crate::folder::Folder;
pub use crate::folder::stored_bytes;
use crate::hangs::HangDetector;
pub use crate::reader::QueryReader;
use crate::recent_reads::RecentReads;
use crate::serving::Serving;
pub use crate::throttle::Busy;
use crate::throttle::Throttle;

/// A holder that did not answer is tried last for this long.
const DISTRUST: Duration = Duration::from_secs(10);

/// Cheap to clone.
#[derive(Clone)]
pub struct FileStore(Arc<Shared>);

struct Shared {
    folder: Folder,
    hangs: Arc<HangDetector>,
    run: u64,
    peers: Client,
    /// Its threads wait for the disk, and its sockets for other workers.
    network: Handle,
    throttle: Arc<Throttle>,
    unanswered: Mutex<HashMap<DiskId, Instant>>,
    recent_reads: Arc<RecentReads>,
    serving: Arc<Serving>,
    backup_places: OnceLock<Arc<BackupPlaces>>,
}

impl FileStore {
    /// `dir` is the worker's folder. While the worker is busy, it repairs and checks no more than
    /// `background_rate` a second. It keeps up to `cache_bytes` of what queries read from other workers.
    pub fn open(
        dir: &Path,
        worker: &str,
        budget: Arc<Disk>,
        peers: Client,
        network: Handle,
        background_rate: Bytes,
        cache_bytes: usize,
    ) -> Result<Self> {
        let unusable = |cause: io::Error| {
            let message = format!("cannot keep tables in {}: {cause}", dir.display());
            Error::new(SqlState::IO_ERROR, message)
        };
        let folder = Folder::open(dir, worker, budget).map_err(unusable)?;
        let throttle = Arc::new(Throttle::new(background_rate));
        let (run, unanswered) = (rand::random(), Mutex::default());
        let hangs = HangDetector::start(&network);
        let recent_reads = RecentReads::new(cache_bytes);
        network.spawn(RecentReads::sweep_often(Arc::downgrade(&recent_reads)));
        let serving = Serving::new(network.metrics().num_workers());
        let shared = Arc::new(Shared {
            folder,
            hangs,
            run,
            peers,
            network,
            throttle,
            unanswered,
            recent_reads,
            serving,
            backup_places: OnceLock::new(),
        });
        scrub::start(Arc::downgrade(&shared)).map_err(unusable)?;
        Ok(Self(shared))
    }

    pub fn drop_cache(&self) {
        self.0.recent_reads.clear();
    }

    pub fn mount(&self) -> Mount {
        Mount { id: self.disk(), run: self.0.run }
    }

    pub fn cluster(&self) -> &ClusterMark {
        &self.0.folder.cluster
    }

    /// The process must start again, since it goes on answering for the old one.
    pub async fn give_up_disk_id(&self) -> Result<()> {
        self.on_disk(Folder::give_up_id).await.map_err(write_error)
    }

    /// The worker has been paused, or cut off from a coordinator that may have gone on without it.
    pub fn note_absence(&self) {
        self.0.folder.absence.lock().note();
    }

    pub fn note_lost_coordinator(&self) {
        self.0.folder.absence.lock().note_lost_coordinator();
    }

    /// Whether it remembers a commit, and has been away since a catalog last accounted for that.
    pub fn awaits_its_catalog(&self) -> bool {
        let status = self.0.folder.recall_replica();
        status.last_commit.is_some() && status.was_away
    }

    fn disk(&self) -> DiskId {
        self.0.folder.disk
    }

    /// Background work gives way for as long as this is held.
    pub fn busy(&self) -> Busy {
        self.0.throttle.busy()
    }

    /// Runs brief work that waits for the disk.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let hangs = self.0.hangs.clone();
        self.long_on_disk(move |folder| hangs.time(|| work(folder))).await
    }

    /// The same for work that may take long on a disk that is well.
    async fn long_on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let shared = self.0.clone();
        self.0.network.spawn_blocking(move || work(&shared.folder)).await?
    }

    /// The other workers among `holders`, with those that have lately failed to answer last, and
    /// before them those that take a detour.
    fn others(&self, holders: impl IntoIterator<Item = Arc<Holder>>) -> Vec<Arc<Holder>> {
        let mut others: Vec<_> = holders.into_iter().filter(|it| it.disk != self.disk()).collect();
        let mut unanswered = self.0.unanswered.lock();
        unanswered.retain(|_, since| since.elapsed() < DISTRUST);
        others.sort_by_cached_key(|it| {
            (unanswered.get(&it.disk).copied(), self.0.peers.is_broken(&it.address))
        });
        others
    }

    fn blame(&self, holder: &Holder, error: &Error) {
        if error.state == SqlState::CONNECTION_FAILURE {
            self.distrust(holder);
        }
    }

    fn distrust(&self, holder: &Holder) {
        self.0.unanswered.lock().insert(holder.disk, Instant::now());
    }
}

/// Why a copy could not be read.
fn read_error(cause: &io::Error) -> Error {
    match cause.kind() {
        io::ErrorKind::NotFound => Error::new(SqlState::UNDEFINED_FILE, "it has no copy"),
        _ if seal::is_damage(cause) => {
            Error::new(SqlState::DATA_CORRUPTED, format!("its copy is damaged: {cause}"))
        }
        _ => Error::new(SqlState::IO_ERROR, cause.to_string()),
    }
}

/// Why a copy could not be written.
fn write_error(cause: io::Error) -> Error {
    let raised = cause.downcast::<DataFusionError>().unwrap_or_else(|cause| unwritable(&cause));
    match find(&raised) {
        Some(
            Failure::Worker(error)
            | Failure::Outgrown(error)
            | Failure::NoSpace(error)
            | Failure::Query(error),
        ) => error,
        _ => Error::internal(raised),
    }
}
