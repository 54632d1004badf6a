//! Tells a catalog that is the latest from one that is old.
//!
//! Every change to tables, views or users leaves a stamp in the catalog. Before the change is
//! confirmed, the stamp is on this coordinator's own disk, and on most of the disks that serve. A
//! catalog that lacks the stamp of any witness is old, and nothing is answered from it.
//!
//! So after a start the catalog is believed only once a witness has spoken that was told: this
//! coordinator's own record, or if that may be old itself, enough of the disks that the catalog
//! knew before. A new disk has been told nothing, and is no witness.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Manifests};
use pivotwell_protocol::{DiskId, EpochId, Error, FileRequest, Holder, Result, SqlState, Stamp};

use super::Storage;
use super::disk_registry::DiskRegistry;

const RECORD: &str = "stamp";
/// Linux draws it at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Ends the record, once the catalog has had two coordinators at a time.
const SHARED: &str = "shared";
/// A record has the time of its writing. A file that was changed later than this has been put back.
const TIME_TO_WRITE: Duration = Duration::from_millis(20);
/// A write that is held up for longer is made again, so often.
const WRITES: usize = 3;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// After its start, a coordinator waits this long for all the disks that it knows of.
const FOR_ALL_DISKS: Duration = Duration::from_secs(2);
const FOR_MOST_DISKS: Duration = Duration::from_secs(45);

pub(super) struct Witnesses {
    path: PathBuf,
    cluster: String,
    boot: String,
    was_shared: bool,
    standing: Mutex<Standing>,
    /// The revision that the file has, and whether it says [`SHARED`]. Held while it is written.
    recorded: Mutex<Option<(u64, bool)>>,
    /// The latest revision that enough witnesses have.
    told: Mutex<u64>,
}

/// The catalog is believed once nothing stands against it, and then until a disk is found to be ahead.
#[derive(Clone, Copy, Default, PartialEq)]
struct Standing {
    /// This coordinator's record has this commit, and the catalog lacks it.
    behind: Option<Stamp>,
    /// So many disks have yet to speak.
    awaited: Option<Quorum>,
}

#[derive(Clone, Copy, PartialEq)]
struct Quorum {
    /// Half are enough for a coordinator that has its own record. It may have none, or only a copy.
    needs_most: bool,
    /// The record or the catalog may have been put back. Then the catalog is not believed merely
    /// because every disk that could contradict it has been replaced.
    needs_one: bool,
}

/// What the file says.
struct Record {
    stamp: Stamp,
    born: String,
    boot: String,
    written: Option<Duration>,
    is_shared: bool,
}

impl Witnesses {
    pub fn open(dir: &Path, catalog: &Catalog) -> Result<Self> {
        let (path, cluster) = (dir.join(RECORD), catalog.cluster_id()?);
        let boot = std::fs::read_to_string(BOOT_ID).unwrap_or("unknown".into()).trim().to_owned();
        let record = Record::read(&path, &cluster);
        let by_record = match &record {
            Some(record) => record.quorum(&path, &boot),
            None => Some(Quorum { needs_most: true, needs_one: false }),
        };
        // A copy may be from before any disk joined, or before another coordinator stood in.
        let awaited = if catalog.has_moved()? {
            Some(Quorum { needs_most: by_record.is_some_and(|it| it.needs_most), needs_one: true })
        } else if catalog.manifests()?.disks.is_empty() {
            None
        } else {
            by_record
        };
        let behind = match &record {
            Some(Record { stamp, .. }) if !catalog.accounts_for(*stamp)? => Some(*stamp),
            _ => None,
        };
        let (standing, was_shared) =
            (Mutex::new(Standing { behind, awaited }), record.is_some_and(|it| it.is_shared));
        let (recorded, told) = Default::default();
        Ok(Self { path, cluster, boot, was_shared, standing, recorded, told })
    }

    pub fn believe(&self) -> bool {
        *self.standing.lock() == Standing::default()
    }

    /// The commit that this coordinator remembers, and the catalog does not.
    pub fn ahead(&self) -> Option<Stamp> {
        self.standing.lock().behind
    }

    /// Until they have spoken the catalog must list no new disk, which would pass for a witness.
    pub fn awaits_disks(&self) -> bool {
        self.awaited().is_some()
    }

    fn awaited(&self) -> Option<Quorum> {
        self.standing.lock().awaited
    }

    /// What to record, unless the file has it.
    fn news(&self, stamp: Stamp, catalog: &Catalog) -> Option<(u64, bool)> {
        let news = (stamp.revision, self.was_shared || catalog.is_shared());
        (*self.recorded.lock() < Some(news)).then_some(news)
    }

    /// The line lies within one sector, so a crash leaves the old one or the new.
    fn record(&self, stamp: Stamp, catalog: &Catalog) -> io::Result<()> {
        let (news, mut recorded) = (self.news(stamp, catalog), self.recorded.lock());
        let Some((revision, is_shared)) = news.filter(|_| *recorded < news) else { return Ok(()) };
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&self.path)?;
        let (born, shared) = (birth(&self.path), if is_shared { SHARED } else { "" });
        let Self { cluster, boot, .. } = self;
        for _ in 0..WRITES {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let (epoch, written) = (stamp.epoch, now.as_micros());
            let line = format!(
                "{revision:016x} {epoch} {cluster} {born} {boot:36} {written} {shared:6}\n"
            );
            file.write_all_at(line.as_bytes(), 0)?;
            file.set_len(line.len() as u64)?;
            if !has_changed_since(&self.path, now) {
                break;
            }
        }
        file.sync_data()?;
        *recorded = news;
        Ok(())
    }
}

/// A copy of the file may be as old as the catalog that came with it, and has another time of birth.
fn birth(path: &Path) -> String {
    let born = path.metadata().and_then(|it| it.created()).ok();
    let born = born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    born.as_nanos().to_string()
}

/// By the time of the inode's last change, which no program can set.
fn has_changed_since(path: &Path, written: Duration) -> bool {
    let changed =
        path.metadata().map(|it| Duration::new(it.ctime() as u64, it.ctime_nsec() as u32));
    !changed.is_ok_and(|at| at <= written + TIME_TO_WRITE)
}

impl Record {
    fn read(path: &Path, cluster: &str) -> Option<Self> {
        let text = std::fs::read_to_string(path).ok()?;
        let mut words = text.split_whitespace();
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let stamp = Stamp { revision: number()?, epoch: EpochId(number()?) };
        words.next().filter(|own| *own == cluster)?;
        let (born, boot) = (words.next()?.into(), words.next().unwrap_or("").into());
        let written = words.next().and_then(|it| it.parse().ok()).map(Duration::from_micros);
        Some(Self { stamp, born, boot, written, is_shared: text.trim_end().ends_with(SHARED) })
    }

    /// `None` if it has every commit. A disk can be rolled back while its machine is down, and
    /// another coordinator can have gone on without this one.
    fn quorum(&self, path: &Path, boot: &str) -> Option<Quorum> {
        let is_copy = self.born != birth(path);
        let is_untouched = self.written.is_some_and(|at| !has_changed_since(path, at));
        let needs_one = is_copy || self.boot != boot || !is_untouched;
        (needs_one || self.is_shared).then_some(Quorum { needs_most: is_copy, needs_one })
    }
}

impl DiskRegistry {
    fn has_heard(&self, disk: DiskId) -> bool {
        self.members.get(&disk).is_some_and(|member| member.is_heard())
    }

    /// How many of the known disks have spoken, and how many may yet. One that was retired,
    /// given up, or replaced by one that has spoken is not expected to.
    fn heard_and_silent(&self, known: &Manifests) -> (usize, usize) {
        let spoken = self.members.values().filter(|it| it.is_heard());
        let names: BTreeSet<_> = spoken.map(|it| &it.holder.name).collect();
        let expected = known.disks.iter().filter(|(disk, it)| {
            self.members.contains_key(disk)
                || !(it.retiring || it.is_given_up || names.contains(&it.holder.name))
        });
        let heard = expected.clone().filter(|(disk, _)| self.has_heard(**disk)).count();
        (heard, expected.count() - heard)
    }

    fn has_heard_enough(&self, known: &Manifests, quorum: Option<Quorum>) -> bool {
        let Some(Quorum { needs_most, needs_one }) = quorum else { return true };
        match self.heard_and_silent(known) {
            // Disks that have taken the place of all the known ones may have been told since.
            (0, 0) if needs_one => {
                !known.disks.is_empty() && self.members.values().any(|it| it.remembers)
            }
            (0, 0) => true,
            (heard, silent) => heard >= silent + usize::from(needs_most),
        }
    }

    fn awaits_nobody(&self, known: &Manifests, quorum: Option<Quorum>) -> bool {
        self.has_heard_enough(known, quorum) || self.heard_and_silent(known).1 == 0
    }
}

/// Whether most of the `serving` disks have been `told`, and half of those that the loss of any one
/// zone would leave.
fn are_enough(told: &BTreeSet<DiskId>, serving: &[Arc<Holder>]) -> bool {
    if told.len() <= serving.len() / 2 {
        return false;
    }
    let mut zones = BTreeMap::<_, (usize, usize)>::new();
    for (zone, disk) in serving.iter().filter_map(|it| Some((it.zone.as_ref()?, it.disk))) {
        let (told_there, all_there) = zones.entry(zone).or_default();
        (*told_there, *all_there) =
            (*told_there + usize::from(told.contains(&disk)), *all_there + 1);
    }
    zones
        .values()
        .all(|(told_there, all_there)| 2 * (told.len() - told_there) >= serving.len() - all_there)
}

impl Storage {
    /// Whether [`Self::await_catalog`] would succeed at once.
    pub fn believes_catalog(&self) -> bool {
        self.0.started.elapsed() > FOR_ALL_DISKS
            && self.0.witnesses.believe()
            && self.check_catalog().is_ok()
    }

    /// Returns once the catalog is known to be the latest, and fails if it is not.
    pub async fn await_catalog(&self) -> Result<()> {
        if let Some(for_all) = FOR_ALL_DISKS.checked_sub(self.0.started.elapsed()) {
            let known = self.blocking(|storage| storage.0.catalog.manifests()).await?;
            let all = |disk_registry: &DiskRegistry| {
                known.disks.keys().all(|&disk| disk_registry.has_heard(disk))
            };
            self.await_disk_registry(for_all, all).await;
        }
        if self.check_catalog().is_err() {
            self.await_acceptance().await?;
        }
        let witnesses = &self.0.witnesses;
        if witnesses.awaited().is_some() && witnesses.ahead().is_none() {
            let known = self.blocking(Self::latest_manifests).await?;
            let enough = |it: &DiskRegistry| {
                it.ahead().next().is_some() || it.awaits_nobody(&known, witnesses.awaited())
            };
            self.await_disk_registry(FOR_MOST_DISKS, enough).await;
            self.blocking(Self::review_catalog).await?;
        }
        self.check_catalog()?;
        self.0.witnesses.believe().then_some(()).ok_or_else(|| {
            let message = "too few workers have joined to show that the catalog is the latest";
            Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
                "Start the others. If they are gone for good, run ALTER SYSTEM ACCEPT CATALOG.",
            )
        })
    }

    /// Waits for the disks that have yet to speak, if this coordinator's record cannot stand in.
    pub(super) async fn await_witnesses(&self) -> Result<()> {
        let known = self.blocking(|storage| storage.0.catalog.manifests()).await?;
        let enough = |it: &DiskRegistry| {
            !it.members.values().any(|member| member.live && member.is_coming())
                && it.awaits_nobody(&known, self.0.witnesses.awaited())
        };
        self.await_disk_registry(FOR_MOST_DISKS, enough).await;
        Ok(())
    }

    /// Takes note of it, if the catalog has just been accepted or recovered at another coordinator.
    async fn await_acceptance(&self) -> Result<()> {
        let ahead: Vec<_> = self.0.disk_registry.borrow().ahead().map(|(_, stamp)| stamp).collect();
        let epochs = self.blocking(|storage| storage.0.catalog.epochs()).await?;
        if ahead.into_iter().all(|stamp| epochs.know(stamp)) {
            self.0.round_wanted.notify_one();
            self.await_disk_registry(FOR_MOST_DISKS, |it| it.ahead().next().is_none()).await;
            self.blocking(Self::review_catalog).await?;
        }
        Ok(())
    }

    /// Fails while any witness remembers a commit that the catalog does not.
    pub(super) fn check_catalog(&self) -> Result<()> {
        let worker = self.0.disk_registry.borrow().ahead().next().map(|it| it.0.name.clone());
        let own = || self.0.witnesses.ahead().map(|_| "This coordinator".into());
        let Some(witness) = worker.or_else(own) else { return Ok(()) };
        let message = "the catalog is older than the workers' files, or is another cluster's";
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(format!(
                "{witness} has seen a commit that the catalog lacks. Nothing is read, changed or \
                 deleted."
            ))
            .with_hint(
                "Start the coordinator with the latest catalog. If that is lost for good, run \
                 ALTER SYSTEM RECOVER CATALOG, which fetches the later commits from the workers. \
                 ALTER SYSTEM ACCEPT CATALOG gives them up.",
            ))
    }

    pub(super) async fn keep_reviewing(self) {
        loop {
            if let Err(error) = self.blocking(Self::review_catalog).await {
                tracing::debug!(%error, "the catalog could not be compared with its witnesses");
            }
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
    }

    /// Takes note of who has spoken.
    fn review_catalog(&self) -> Result<()> {
        let (catalog, witnesses) = (&self.0.catalog, &self.0.witnesses);
        let Standing { behind, awaited } = *witnesses.standing.lock();
        let has_caught_up = behind.is_none_or(|stamp| catalog.accounts_for(stamp) == Ok(true));
        let known = catalog.manifests()?;
        let is_proven = {
            let disk_registry = self.0.disk_registry.borrow();
            disk_registry.has_heard_enough(&known, awaited)
                && disk_registry.ahead().next().is_none()
        };
        if has_caught_up && (behind.is_some() || is_proven && awaited.is_some()) {
            // If another coordinator has accepted it, that has closed this one's epoch.
            self.report()?;
            witnesses.standing.lock().behind = None;
        }
        if has_caught_up && is_proven {
            self.believe_catalog()?;
        }
        Ok(())
    }

    fn latest_manifests(&self) -> Result<Arc<Manifests>> {
        self.0.catalog.refresh().and_then(|()| self.0.catalog.manifests())
    }

    pub(super) fn believe_catalog(&self) -> Result<()> {
        // At every review, since it may have lived through a failover.
        self.0.catalog.settle()?;
        if std::mem::take(&mut *self.0.witnesses.standing.lock()).awaited.is_some() {
            self.0.round_wanted.notify_one();
        }
        if self.0.witnesses.recorded.lock().is_some() {
            return Ok(());
        }
        let last = self.0.catalog.epochs()?.stamp();
        self.record_commit(last.unwrap_or(Stamp { revision: 0, epoch: self.epoch() }))
    }

    /// Brings this coordinator's record up to a commit that may be another's.
    pub(super) fn record_commit(&self, stamp: Stamp) -> Result<()> {
        if self.0.witnesses.news(stamp, &self.0.catalog).is_some() {
            self.0.catalog.make_durable()?;
            if let Err(cause) = self.0.witnesses.record(stamp, &self.0.catalog) {
                tracing::warn!(%cause, "the last commit could not be recorded");
            }
        }
        Ok(())
    }

    /// Returns once no catalog can be believed that lacks what this coordinator has changed so far.
    pub async fn witness_changes(&self) -> Result<()> {
        let told = *self.0.witnesses.told.lock();
        match self.0.catalog.last_stamp().filter(|stamp| stamp.revision > told) {
            Some(stamp) => self.witness(stamp, BTreeSet::new()).await,
            None => Ok(()),
        }
    }

    /// Tells all disks of a commit. It waits for [enough](are_enough) of them, and for the `holders` of its files.
    pub(super) async fn witness(&self, stamp: Stamp, mut holders: BTreeSet<DiskId>) -> Result<()> {
        self.archive_for_certain(stamp).await?;
        let serving: Vec<_> = {
            let disk_registry = self.0.disk_registry.borrow();
            disk_registry
                .members
                .values()
                .filter(|it| it.serves())
                .map(|it| it.holder.clone())
                .collect()
        };
        holders.retain(|&disk| serving.iter().any(|it| it.disk == disk));
        let telling = serving.iter().cloned().map(|holder| {
            let storage = self.clone();
            tokio::spawn(async move {
                let mut disk_registry = storage.0.disk_registry.subscribe();
                tokio::select! {
                    reply = storage.0.workers.ask(&holder, FileRequest::Remember(stamp)) => {
                        (holder.disk, reply.is_ok())
                    }
                    _ = disk_registry.wait_for(|it| !it.serves(holder.disk)) => (holder.disk, false),
                }
            })
        });
        let (mut telling, mut told) = (telling.collect::<FuturesUnordered<_>>(), BTreeSet::new());
        let recorded = self
            .blocking(move |it| {
                it.0.witnesses.record(stamp, &it.0.catalog).map_err(Error::internal)
            })
            .await;
        while !(holders.is_empty() && are_enough(&told, &serving))
            && let Some(Ok((disk, has_it))) = telling.next().await
        {
            holders.remove(&disk);
            told.extend(has_it.then_some(disk));
        }
        if let (Err(cause), 0) = (recorded, told.len()) {
            let message = "the change is in the catalog, but no disk could take note of it";
            return Err(Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
                .with_detail(cause.message));
        }
        let mut latest = self.0.witnesses.told.lock();
        *latest = stamp.revision.max(*latest);
        Ok(())
    }
}
