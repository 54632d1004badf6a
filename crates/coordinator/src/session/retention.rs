//! Forgets the earlier versions of tables: when their retention has passed, and sooner if they are in the way.
//!
//! Their files count towards their owner's limit and fill disks like any others, but a write is never refused
//! for their sake. Its limit counts only the present tables, and the oldest versions go afterwards. A write that
//! finds a disk full has all versions with files given up, and runs again.
//!
//! The versions that a write reads are held, whichever write lacks room. They may be all that is left of the rows
//! that it is bringing back.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use pivotwell_catalog::{Manifest, Manifests, Room, is_uncommitted};
use pivotwell_planner::query::Query;
use pivotwell_protocol::{Bytes, FileId, Result};
use pivotwell_snapshot::StoredTable;

use super::stored_limit::StoredLimit;
use super::{Engine, Interrupt};
use crate::blocking::blocking;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// As a multiple of the time that the last look took.
const LEAST_PAUSE: u32 = 20;
/// From the purge of a file until its disks have deleted it and said so. That is two rounds of maintenance.
const TIME_TO_DELETE: Duration = Duration::from_secs(3);
/// Files that a query still reads stay, so a write waits only so long for room.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(60);

/// The tables whose earlier versions writes read, each with what lasts until that write's transaction ends.
pub(super) type HeldVersions = Vec<(i64, Weak<dyn StoredTable>)>;

impl Engine {
    /// For the `query` of a write, before it runs.
    pub(super) async fn hold_versions_of(&self, query: &Query) -> Result<()> {
        let pins = Vec::from_iter(query.tables.iter().filter_map(|it| it.files.past_pin()));
        if pins.is_empty() {
            return Ok(());
        }
        self.held_versions.lock().extend(pins);
        self.renew_holds().await
    }

    async fn renew_holds(&self) -> Result<()> {
        let tables = {
            let mut held = self.held_versions.lock();
            held.retain(|(_, pin)| pin.strong_count() > 0);
            Vec::from_iter(held.iter().map(|it| it.0))
        };
        if tables.is_empty() {
            return Ok(());
        }
        let catalog = self.catalog().clone();
        blocking(move || catalog.hold_versions(&tables)).await
    }

    /// Never returns.
    pub async fn forget_versions(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            let pause = match self.forget_what_is_due().await {
                Ok(true) => 2 * TIME_TO_DELETE,
                Ok(false) => {
                    (began.elapsed() * LEAST_PAUSE).clamp(LOOK_INTERVAL, 2 * TIME_TO_DELETE)
                }
                Err(error) => {
                    tracing::debug!(%error, "could not forget the old versions of tables");
                    LOOK_INTERVAL
                }
            };
            tokio::time::sleep(pause).await;
        }
    }

    /// Says whether any has gone for want of room.
    async fn forget_what_is_due(self: &Arc<Self>) -> Result<bool> {
        self.renew_holds().await?;
        if !self.storage.is_keeper() || !self.storage.believes_catalog() {
            return Ok(false);
        }
        let engine = self.clone();
        let beyond = blocking(move || {
            let catalog = engine.catalog();
            catalog.manifest_store().forget_lapsed_versions(&*catalog.manifests()?)?;
            let manifests = catalog.manifests()?;
            Ok(manifests
                .versions_beyond(engine.room_for_versions(&manifests)?, &*catalog.directory()?))
        });
        self.give_up_for_room(beyond.await?).await
    }

    /// It may wait for the catalog.
    fn room_for_versions(&self, manifests: &Manifests) -> Result<Room> {
        let (directory, mut room) = (self.catalog().directory()?, Room::default());
        let with_versions =
            manifests.tables.values().filter(|it| it.retained.oldest_ended.is_some());
        let owners = std::collections::BTreeSet::from_iter(
            with_versions.map(|it| it.retained.owner(&directory)),
        );
        if !owners.is_empty() {
            room.on_disks = self.storage.room_for_versions(manifests);
        }
        for owner in owners.into_iter().flatten() {
            let limit = StoredLimit::of(owner, None, self.catalog(), &self.quotas)?;
            room.of_owners.extend(limit.map(|it| (owner, it.room())));
        }
        Ok(room)
    }

    /// Whether versions would have to go, if these `files` of a table were written again without their deleted rows.
    /// Nobody has asked for that, so it waits: until the versions have lapsed, or the tables leave them no room anyway.
    pub(super) fn would_cost_versions<'a>(
        &self,
        manifests: &Manifests,
        table: &Manifest,
        files: impl Iterator<Item = &'a FileId>,
    ) -> bool {
        let sparse = files.filter(|it| table.sparse_files.contains(*it));
        let size: Bytes = sparse.filter_map(|it| Some(manifests.files.get(*it)?.size())).sum();
        if size.0 == 0 || table.retained.oldest_ended.is_none() {
            return false;
        }
        let mut rooms = self.storage.room_for_versions(manifests);
        rooms.retain(|_, room| room.0 > 0);
        for (_, file) in manifests.tables.values().flat_map(|it| manifests.retained_files(it)) {
            for disk in file.holders() {
                rooms.entry(*disk).and_modify(|it| it.0 = it.0.saturating_sub(file.size().0));
            }
        }
        rooms.values().any(|room| *room < size)
    }

    /// For a write that has found a disk full. Says whether versions may have been in its way. They are gone
    /// by then, as far as no query reads them. None goes if the write is known to have `needed` more than they leave.
    pub(super) async fn make_room(
        self: &Arc<Self>,
        interrupt: &Interrupt,
        began: Instant,
        needed: Bytes,
    ) -> Result<bool> {
        let engine = self.clone();
        let all = blocking(move || {
            let catalog = engine.catalog();
            let manifests = catalog.refresh().and_then(|()| catalog.manifests())?;
            if needed > engine.storage.room_without_versions(&manifests) {
                return Ok(BTreeMap::new());
            }
            let on_disks = manifests.disks.keys().map(|disk| (*disk, Default::default())).collect();
            Ok(manifests
                .versions_beyond(Room { on_disks, ..Room::default() }, &*catalog.directory()?))
        });
        self.give_up_for_room(all.await?).await?;
        let is_recent = |at: Instant| at + LONGEST_WAIT_FOR_ROOM > began;
        if !self.versions_given_up.lock().is_some_and(is_recent)
            && !self.has_files_to_purge().await?
        {
            return Ok(false);
        }
        let waiting = async {
            let (deadline, mut before) = (Instant::now() + LONGEST_WAIT_FOR_ROOM, None);
            while Instant::now() < deadline
                && before.replace(self.storage.room()) < Some(self.storage.room())
            {
                tokio::time::sleep(TIME_TO_DELETE).await;
            }
            Ok(true)
        };
        interrupt.guard(waiting).await
    }

    async fn has_files_to_purge(&self) -> Result<bool> {
        let catalog = self.catalog().clone();
        let manifests = blocking(move || catalog.manifests()).await?;
        let mut tables = manifests.tables.iter().filter(|(id, _)| !is_uncommitted(**id));
        Ok(tables.any(|(_, it)| {
            manifests.spent_files(it, u64::MAX, it.retained.oldest_ended).next().is_some()
        }))
    }

    async fn give_up_for_room(&self, through: BTreeMap<i64, u64>) -> Result<bool> {
        if through.is_empty() {
            return Ok(false);
        }
        let catalog = self.catalog().clone();
        let through = blocking(move || catalog.without_held(through)).await?;
        let manifests = self.catalog().manifest_store().last_read();
        let names = through.keys().filter_map(|id| Some(&manifests.tables.get(id)?.name));
        let tables = itertools::join(names, ", ");
        let Some(until) = self.give_up_versions(through).await? else { return Ok(false) };
        *self.versions_given_up.lock() = Some(Instant::now());
        tracing::warn!(tables, %until, "gave up earlier versions of tables, for want of room");
        Ok(true)
    }

    /// Of each table, those that ended by a revision. Returns when the last of them ended, if there were any.
    pub(super) async fn give_up_versions(
        &self,
        through: BTreeMap<i64, u64>,
    ) -> Result<Option<DateTime<Utc>>> {
        if through.is_empty() {
            return Ok(None);
        }
        self.storage.await_commit_quorum().await?;
        let catalog = self.catalog().clone();
        let until = blocking(move || catalog.give_up_versions(&through)).await?;
        self.storage.confirm_changes().await.map(|()| until)
    }
}
