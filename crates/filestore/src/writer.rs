//! Where a write to a stored table puts its files: on this disk, and on a few others.
//!
//! The others go to the disks of other zones that follow this one in the order of ids. That keeps the
//! sets of disks that share a file few, so that in a large cluster most pairs of failures lose nothing.
//!
//! A file is reported with the copies that are synced. If disks have failed those may be too few, and
//! the coordinator, which knows who is alive, has the rest made before it commits.

use std::io::{self, Write};
use std::sync::Arc;

use datafusion::common::Result as Raised;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use pivotwell_formats::write::{Destination, Draft};
use pivotwell_protocol::{
    Bytes, DiskId, Failure, File, FileId, FileRequest, FileSite, Holder, InputPlace, Result,
    RowOrder, SqlState, Stored, Stripe, TableTarget, Urgency, around, take_apart,
};
use pivotwell_runtime::failure::raise;

use crate::folder::{Folder, Incoming};
use crate::seal::seal;
use crate::{FileStore, write_error};

/// Each may have taken a timeout, and a whole zone may follow.
const MOST_FAILURES: usize = 2;
const BYTES_A_WRITE: usize = 256 << 10;

#[derive(Clone)]
struct Table {
    store: FileStore,
    own: Arc<Holder>,
    target: Arc<TableTarget>,
    disks: Arc<[Arc<Holder>]>,
    place: InputPlace,
    site: FileSite,
}

/// It leaves the disk to other threads, so that its task can fail if that hangs.
struct TableDraft {
    table: Table,
    pending: Pending,
}

#[derive(Default)]
struct Pending {
    /// `None` until something has been written.
    incoming: Option<Incoming>,
    unwritten: Vec<u8>,
}

/// A copy that is deleted unless it turns out to be wanted.
struct Provisional {
    store: FileStore,
    id: Option<FileId>,
}

impl FileStore {
    /// `own` says how others reach this worker, and `disks` may be given copies. The first copy
    /// goes to `home`, if that is one of them, and else stays here.
    pub fn destination(
        &self,
        target: &TableTarget,
        own: Arc<Holder>,
        disks: &[Arc<Holder>],
        place: InputPlace,
        home: Option<DiskId>,
    ) -> Arc<dyn Destination> {
        let first_holder = home.unwrap_or(own.disk);
        Arc::new(Table {
            store: self.clone(),
            site: FileSite { first_holder, prefix: place.stripe.map(Stripe::prefix) },
            own,
            target: target.clone().into(),
            disks: disks.into(),
            place,
        })
    }
}

impl Destination for Table {
    fn create(&self) -> Raised<Box<dyn Draft>> {
        if self.can_do_without_this_disk() {
            self.store.0.hangs.check().map_err(|error| raise(Failure::Worker(error)))?;
        }
        Ok(Box::new(TableDraft { table: self.clone(), pending: Pending::default() }))
    }

    fn create_at(&self, site: FileSite) -> Raised<Box<dyn Draft>> {
        Self { site, ..self.clone() }.create()
    }

    fn row_order(&self) -> &RowOrder {
        &self.target.row_order
    }

    fn sample_rows(&self) -> Option<usize> {
        self.target.sample_rows
    }

    fn place(&self) -> InputPlace {
        self.place
    }
}

impl Write for TableDraft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.unwritten.len() == BYTES_A_WRITE {
            let full = std::mem::take(&mut self.pending);
            let writing = self.table.store.on_disk(|folder| full.write_to(folder));
            let writing = self.table.unless_hung(writing.map_err(write_error));
            let written = futures::executor::block_on(tokio::task::unconstrained(writing));
            self.pending.incoming = Some(written.map_err(io::Error::other)?);
            self.pending.unwritten.reserve_exact(BYTES_A_WRITE);
        }
        let room = BYTES_A_WRITE - self.pending.unwritten.len();
        self.pending.unwritten.write(&bytes[..bytes.len().min(room)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for TableDraft {
    fn publish(self: Box<Self>) -> BoxFuture<'static, Raised<File>> {
        let Self { table, pending } = *self;
        async move { table.unless_hung(table.publish(pending)).await }.boxed()
    }

    fn is_for_scans(&self) -> bool {
        true
    }
}

impl Pending {
    fn write_to(self, folder: &Folder) -> io::Result<Incoming> {
        let mut incoming = self.incoming.map_or_else(|| folder.incoming(), Ok)?;
        incoming.write_all(&self.unwritten).map(|()| incoming)
    }
}

impl Table {
    fn can_do_without_this_disk(&self) -> bool {
        self.disks.iter().filter(|it| it.disk != self.own.disk).count() >= self.target.copies
    }

    /// Leaves the task to another worker if this one's disk hangs, unless it must be waited for anyway.
    async fn unless_hung<T>(&self, work: impl Future<Output = Result<T>>) -> Raised<T> {
        let outcome = match self.can_do_without_this_disk() {
            true => self.store.0.hangs.unless_hung(work).await,
            false => work.await,
        };
        outcome.map_err(|error| raise(Failure::Worker(error)))
    }

    async fn publish(&self, pending: Pending) -> Result<File> {
        let random = rand::random();
        let id = FileId::new(self.target.write, self.site.prefix, random);
        let turn = self.site.prefix.map_or(random as usize, |_| id.turn());
        let mut provisional = Provisional { store: self.store.clone(), id: Some(id) };
        let sealing = self.store.on_disk(move |folder| {
            let incoming = pending.write_to(folder)?;
            let checksum = seal(incoming.file(), id)?;
            let admitted = folder.admit(incoming, id)?;
            Ok((checksum, Bytes(admitted.metadata()?.len()), admitted))
        });
        let (checksum, size, admitted) = sealing.await.map_err(write_error)?;
        let held_by = |holders| File {
            location: id.location(&self.target.table),
            size,
            stored: Some(Stored { id, checksum, holders, row_numbers: Vec::new() }),
            ..File::default()
        };
        let keeps_own = self.other_first_holder().is_none() && self.takes_copies();
        let syncing = self.store.on_disk(move |folder| folder.vouch_for(id, &admitted));
        let copying = self.copy(held_by(vec![self.own.clone()]).into(), keeps_own, turn);
        let ((), holders) = futures::try_join!(syncing.map_err(write_error), copying)?;
        if holders.contains(&self.own) {
            provisional.id = None;
        }
        Ok(held_by(holders))
    }

    fn takes_copies(&self) -> bool {
        self.disks.iter().any(|holder| holder.disk == self.own.disk)
    }

    /// Set if the file belongs on another disk than this worker's, and that takes copies.
    fn other_first_holder(&self) -> Option<&Arc<Holder>> {
        self.disks.iter().find(|it| it.disk == self.site.first_holder && it.disk != self.own.disk)
    }

    /// Has other disks keep the file, and returns all of its holders. For one that will not, it asks
    /// the next. Two copies share a zone only if no other zone takes one.
    async fn copy(
        &self,
        file: Arc<File>,
        keeps_own: bool,
        turn: usize,
    ) -> Result<Vec<Arc<Holder>>> {
        let copies = self.target.copies;
        let first = self.other_first_holder();
        let near = around(first.unwrap_or(&self.own), &self.disks, turn);
        let mut candidates =
            self.store.others(first.cloned().into_iter().chain(near).collect::<Vec<_>>());
        let (mut holders, mut full, mut failures) = (Vec::new(), Vec::new(), 0);
        holders.extend(keeps_own.then(|| self.own.clone()));
        while holders.len() < copies && !candidates.is_empty() && failures < MOST_FAILURES {
            let mut chosen = holders.clone();
            for _ in holders.len()..copies {
                chosen.extend(take_apart(&mut candidates, &chosen));
            }
            let asked = chosen.split_off(holders.len());
            let request = FileRequest::Keep { file: file.clone(), urgency: Urgency::Statement };
            let asking = asked.iter().map(|it| self.store.0.peers.ask(it, request.clone()));
            for (answer, holder) in join_all(asking).await.into_iter().zip(asked) {
                match answer {
                    Ok(_) => holders.push(holder),
                    Err(error) if error.state == SqlState::DISK_FULL => full.push((holder, error)),
                    Err(error) => {
                        self.store.blame(&holder, &error);
                        failures += 1;
                    }
                }
            }
        }
        if holders.len() < copies && first.is_some() && self.takes_copies() {
            holders.push(self.own.clone());
        }
        match full.first() {
            Some((_, error)) if holders.len() < copies && failures == 0 => {
                let reasons = full.iter().map(|(it, error)| format!("{}: {error}.", it.name));
                Err(error.clone().with_detail(reasons.collect::<Vec<_>>().join(" ")))
            }
            _ if holders.is_empty() => Ok(vec![self.own.clone()]),
            _ => Ok(holders),
        }
    }
}

impl Drop for Provisional {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            let shared = self.store.0.clone();
            // What is left behind is an orphan, which a coordinator will have removed.
            self.store.0.network.spawn_blocking(move || drop(shared.folder.delete(id)));
        }
    }
}
