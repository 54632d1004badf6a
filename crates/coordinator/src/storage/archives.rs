//! Keeps an archive of the catalog on a few disks, and brings an old catalog up to date from one.
//!
//! A commit goes to the archives before any witness hears of it, and so before its client does. So
//! whatever a witness knows that a catalog lacks, an archive has, unless no disk could take it.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use pivotwell_catalog::ArchiveRecord;
use pivotwell_protocol::{
    Archive, ArchiveMark, ArchivePiece, Error, FileReply, FileRequest, Holder, Result, SqlState,
    Stamp, count_zones, take_apart,
};

use super::Storage;
use super::disk_registry::DiskRegistry;

/// So many disks keep an archive. A commit waits for most of them.
const ARCHIVES: usize = 5;
const PIECE_BYTES: usize = 1 << 20;
/// A disk may turn out to have less than it last said, and then needs another record.
const TRIES: usize = 3;
/// A commit that has yet to be archived waits this long for the catalog's database to come back.
const FOR_THE_CATALOG: Duration = Duration::from_secs(45);
/// A try counts as no longer than this, since the coordinator itself may have stood still.
const LONGEST_TRY: Duration = Duration::from_secs(25);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

impl DiskRegistry {
    /// The disks that serve, in the order in which they are asked to keep an archive. The first are
    /// in different zones, and those that are leaving come last.
    fn archivists(&self) -> Vec<Arc<Holder>> {
        let (mut staying, mut first) = (self.writable(), Vec::new());
        while first.len() < ARCHIVES
            && let Some(next) = take_apart(&mut staying, &first)
        {
            first.push(next);
        }
        let leaving =
            self.members.values().filter(|it| it.serves() && (it.draining || it.retiring));
        first.into_iter().chain(staying).chain(leaving.map(|it| it.holder.clone())).collect()
    }
}

impl Storage {
    /// Returns once most archives have this commit, and not only those of one zone. The next disk
    /// stands in for one that fails, and if none is left the commit goes without: a full cluster must
    /// still be able to drop a table. It fails if it is the catalog that does not yield the commit.
    pub(super) async fn archive(&self, stamp: Stamp) -> Result<()> {
        let mut asked = self.0.disk_registry.borrow().archivists();
        let mut spare = asked.split_off(ARCHIVES.min(asked.len()));
        let send = |holder: Arc<Holder>| {
            tokio::spawn(self.clone().archive_on(holder.clone(), stamp))
                .map(|has_it| (holder, has_it.unwrap_or(Ok(false))))
        };
        let mut sending: FuturesUnordered<_> = asked.iter().cloned().map(send).collect();
        let zones = |disks: &[Arc<Holder>]| count_zones(disks.iter().map(Arc::as_ref));
        let (most, mut done, mut outcome) = (asked.len() / 2 + 1, Vec::new(), Ok(()));
        while done.len() < most || zones(&done) < zones(&asked).min(2) {
            match sending.next().await {
                None => return outcome,
                Some((_, Err(error))) => outcome = Err(error),
                Some((holder, Ok(true))) => done.push(holder),
                Some((holder, Ok(false))) => {
                    asked.retain(|it| it.disk != holder.disk);
                    let next = take_apart(&mut spare, &asked);
                    asked.extend(next.clone());
                    sending.extend(next.map(send));
                }
            }
        }
        Ok(())
    }

    /// For a commit that a client waits for. Until it is archived it would be lost with the database.
    pub(super) async fn archive_for_certain(&self, stamp: Stamp) -> Result<()> {
        let mut waited = Duration::ZERO;
        loop {
            let began = Instant::now();
            let Err(cause) = self.archive(stamp).await else { return Ok(()) };
            if cause.state != SqlState::CANNOT_CONNECT_NOW || waited > FOR_THE_CATALOG {
                let message = "the change is in the catalog, but could not be archived";
                return Err(Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
                    .with_detail(format!("It stands unless the catalog is lost: {cause}.")));
            }
            tokio::time::sleep(BETWEEN_TRIES).await;
            waited += began.elapsed().min(LONGEST_TRY);
        }
    }

    /// Says whether the disk's archive has the commit now. An error is the catalog's, not the disk's.
    async fn archive_on(self, holder: Arc<Holder>, stamp: Stamp) -> Result<bool> {
        let mut disk_registry = self.0.disk_registry.subscribe();
        let Some(turn) =
            disk_registry.borrow().members.get(&holder.disk).map(|it| it.archiving.clone())
        else {
            return Ok(false);
        };
        let sending = async {
            let (_in_turn, mut archive) = (turn.lock().await, self.archive_of(&holder));
            for _ in 0..TRIES {
                if archive.has(stamp) {
                    break;
                }
                let record = self.blocking(move |it| it.record_for(archive.head, stamp)).await?;
                match self.send_record(&holder, &record).await {
                    Ok(now) => archive = now,
                    Err(error) => {
                        tracing::warn!(worker = holder.name, %error, "a commit was not archived");
                        break;
                    }
                }
            }
            Ok(archive.has(stamp))
        };
        tokio::select! {
            outcome = sending => outcome,
            _ = disk_registry.wait_for(|it| !it.serves(holder.disk)) => Ok(false),
        }
    }

    fn archive_of(&self, holder: &Holder) -> Archive {
        self.0
            .disk_registry
            .borrow()
            .members
            .get(&holder.disk)
            .map(|it| it.archive)
            .unwrap_or_default()
    }

    /// Most archives need the same record. A snapshot is large, so it is neither waited for nor kept.
    fn record_for(&self, head: Option<ArchiveMark>, stamp: Stamp) -> Result<Arc<ArchiveRecord>> {
        let make = || self.0.catalog.archive_record(head).map(Arc::new);
        let Some(head) = head else { return make() };
        let mut last = self.0.archived.lock();
        let fits = |it: &&Arc<ArchiveRecord>| {
            it.span.mark.lineage == head.lineage
                && it.span.since <= head.stamp.revision
                && it.span.mark.stamp.revision >= stamp.revision
        };
        let record = last.as_ref().filter(fits).cloned().map_or_else(make, Ok)?;
        *last = Some(record.clone()).filter(|it| it.span.since > 0);
        Ok(record)
    }

    async fn send_record(&self, holder: &Holder, record: &ArchiveRecord) -> Result<Archive> {
        let (upload, mut offset, mut archive) = (rand::random(), 0, Archive::default());
        for bytes in record.bytes.chunks(PIECE_BYTES) {
            let span = (offset + bytes.len() == record.bytes.len()).then_some(record.span);
            let piece = ArchivePiece { upload, offset: offset as u64, bytes: bytes.into(), span };
            match self.0.workers.ask(holder, FileRequest::ExtendArchive(piece)).await? {
                FileReply::Archive(now) => (archive, offset) = (now, offset + bytes.len()),
                _ => return Err(Error::internal("a disk did not describe its archive")),
            }
        }
        // Nobody waits for this to change.
        self.0.disk_registry.send_if_modified(|disk_registry| {
            disk_registry.members.entry(holder.disk).and_modify(|it| it.archive = archive);
            false
        });
        Ok(archive)
    }

    pub(super) async fn keep_archiving(self) {
        loop {
            if let Err(error) = self.tend_archives().await {
                tracing::debug!(%error, "the archives of the catalog could not be looked after");
            }
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
    }

    /// Fills the archives of disks that are new or were away, and shortens those that are long.
    async fn tend_archives(&self) -> Result<()> {
        if !self.0.witnesses.believe() || self.check_catalog().is_err() {
            return Ok(());
        }
        let last = self.blocking(|it| it.0.catalog.epochs()).await?.stamp();
        if let Some(last) = last {
            self.archive(last).await?;
        }
        let stamp = last.unwrap_or(Stamp { revision: 0, epoch: self.epoch() });
        self.blocking(move |storage| storage.record_commit(stamp)).await?;
        let mut long = self.0.disk_registry.borrow().archivists();
        long.retain(|holder| self.is_keeper() && self.archive_of(holder).is_long);
        if !long.is_empty() {
            let snapshot = self.blocking(|it| it.0.catalog.archive_record(None)).await?;
            let sending = long.iter().map(|holder| self.send_record(holder, &snapshot));
            futures::future::join_all(sending).await.into_iter().try_for_each(|it| it.map(drop))?;
        }
        Ok(())
    }

    /// Gives the catalog the latest archive that it can read. Says whether that had any news for it.
    pub(super) async fn restore_from_archives(&self) -> Result<bool> {
        let members =
            self.0.disk_registry.borrow().members.clone().into_values().filter(|it| it.live);
        let mut heads =
            Vec::from_iter(members.filter_map(|it| Some((it.archive.head?.stamp, it.holder))));
        heads.sort_by_key(|(stamp, _)| Reverse(*stamp));
        let mut failure = None;
        for (stamp, holder) in heads {
            if self.blocking(move |it| it.0.catalog.accounts_for(stamp)).await? {
                continue;
            }
            let recovering = async {
                let pieces = self.0.workers.read(&holder, FileRequest::ReadArchive);
                let archive = pieces.map_ok(Vec::from).try_concat().await?;
                self.blocking(|storage| storage.0.catalog.recover(archive)).await
            };
            match recovering.await {
                Ok(false) => {}
                Ok(true) => {
                    tracing::warn!(worker = holder.name, "the catalog has been recovered");
                    return Ok(true);
                }
                Err(error) => {
                    failure.get_or_insert(error.with_detail(format!("It is on {}.", holder.name)));
                }
            }
        }
        failure.map_or(Ok(false), Err)
    }
}
