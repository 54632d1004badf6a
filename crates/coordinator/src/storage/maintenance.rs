//! The catalog's own maintenance, and what an administrator can ask for.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use pivotwell_catalog::is_uncommitted;
use pivotwell_protocol::{Error, FileReply, FileRequest, Health, Inventory, Result, SqlState};
use pivotwell_replication::Fate;

use super::Storage;
use super::disk_registry::{DiskRegistry, Member};

/// After this long without a report, a coordinator's writes are given up and its pins lapse.
const SILENT_COORDINATOR: Duration = Duration::from_secs(10);
const FOR_A_ROUND: Duration = Duration::from_secs(20);

impl Storage {
    /// The keeper first forgets the files that nothing needs any more, which makes them orphans.
    /// Returns the revision after that.
    pub(super) fn prepare_round(&self, keeper: bool) -> Result<u64> {
        let catalog = &self.0.catalog;
        catalog.refresh()?;
        let (manifests, own) = (catalog.manifests()?, self.epoch());
        if !keeper
            || !self.0.disk_registry.borrow().members.values().any(|member| member.reconciled)
        {
            return Ok(manifests.revision);
        }
        // A table shows here no later than its manifest does.
        catalog.refresh()?;
        let named: BTreeSet<_> = catalog.tables().iter().map(|table| table.id).collect();
        if manifests.tables.iter().any(|(id, it)| it.dropped.is_none() && !named.contains(id)) {
            catalog.note_dropped(own)?;
            self.report()?;
        }
        let (epochs, manifests) = (catalog.epochs()?, catalog.manifests()?);
        // Only a query's first owner pins its files.
        let has_all_pins = !catalog.roll()?.has_query_in_transit();
        let mut ended = Vec::new();
        for (&table, manifest) in &manifests.tables {
            let oldest_read = epochs.oldest_read(table);
            let is_spent = |entry| manifests.is_spent(manifest, entry, oldest_read);
            let has_spent = match manifest.entries().next() {
                Some(first) if is_uncommitted(table) => {
                    ended.extend((epochs.fate(first.id) != Fate::Wait).then_some(first.id.write));
                    false
                }
                Some(_) => has_all_pins && manifest.entries().any(is_spent),
                None => manifest.dropped.is_some_and(|at| at <= oldest_read),
            };
            if has_spent {
                catalog.purge(table, oldest_read)?;
            }
        }
        if !ended.is_empty() {
            catalog.release(&ended)?;
        }
        Ok(catalog.manifests()?.revision)
    }

    /// Every coordinator times the others' silences, by its own clock, and the keeper ends them.
    pub(super) fn give_up_silent_coordinators(&self) -> Result<()> {
        let (catalog, own) = (&self.0.catalog, self.epoch());
        let others = catalog.signs_of_life()?.into_iter().filter(|it| it.epoch != own);
        let mut seen = self.0.signs_of_life.lock();
        *seen = others.map(|it| (it, seen.get(&it).copied().unwrap_or(Instant::now()))).collect();
        // While the database is away nobody can report, and that is held against nobody.
        let Some(listening_since) = self.0.driver.file_locations.reporting_since() else {
            return Ok(());
        };
        let silent = seen.iter().filter_map(|(sign, since)| {
            (listening_since.max(*since).elapsed() > SILENT_COORDINATOR).then_some(*sign)
        });
        match Vec::from_iter(silent) {
            silent if silent.is_empty() || !self.is_keeper() => Ok(()),
            silent => catalog.close_silent_epochs(&silent),
        }
    }

    /// From now on the worker is given no copies, and those that it has move to the others. Or else
    /// it takes its share again.
    pub async fn set_retiring(&self, worker: String, retiring: bool) -> Result<()> {
        self.await_disks().await?;
        self.blocking(move |storage| {
            let catalog = &storage.0.catalog;
            catalog.refresh()?;
            if retiring {
                storage.check_can_do_without(&worker)?;
            }
            if !catalog.set_retiring(&worker, retiring)? {
                return Err(Error::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("there is no worker \"{worker}\""),
                )
                .with_hint("SELECT name FROM system.workers lists the workers."));
            }
            storage.0.disk_registry.send_modify(|disk_registry| {
                for member in
                    disk_registry.members.values_mut().filter(|it| it.holder.name == worker)
                {
                    // It is not retired before a round has counted what it holds.
                    (member.retiring, member.is_needed) = (retiring, true);
                }
            });
            storage.0.round_wanted.notify_one();
            Ok(())
        })
        .await?;
        self.witness_changes().await
    }

    fn check_can_do_without(&self, worker: &str) -> Result<()> {
        let manifests = self.0.catalog.manifests()?;
        let staying =
            self.0.disk_registry.borrow().writable().iter().filter(|it| it.name != worker).count();
        let copies = |id| manifests.tables.get(&id).map_or(0, |manifest| manifest.layout.copies);
        let Some(table) = self.0.catalog.tables().into_iter().find(|it| copies(it.id) > staying)
        else {
            return Ok(());
        };
        let (name, copies) = (&table.definition.name, copies(table.id));
        let message =
            format!("too few workers would be left for the {copies} copies of \"{name}\"");
        Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint("Add a worker first."))
    }

    /// Goes on with this catalog, though it lacks commits. Their files are set aside, not deleted.
    pub async fn accept_catalog(&self) -> Result<()> {
        match self.await_disks().await {
            Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => {}
            nothing_to_accept => return nothing_to_accept,
        }
        let mut ahead: Vec<_> =
            self.0.disk_registry.borrow().ahead().map(|(_, stamp)| stamp).collect();
        ahead.extend(self.0.witnesses.ahead());
        let accepting = self.blocking(move |storage| {
            let members = storage.0.disk_registry.borrow().members.clone().into_values();
            let heard = Vec::from_iter(members.filter(Member::is_heard).map(|it| it.holder));
            storage.0.catalog.accept_as_latest(storage.epoch(), &ahead, &heard)?;
            storage.believe_catalog()?;
            Ok(storage.0.catalog.epochs()?.stamp())
        });
        let accepted = accepting.await?;
        self.await_reconciled().await;
        match accepted {
            Some(stamp) => self.witness(stamp, BTreeSet::new()).await,
            None => Ok(()),
        }
    }

    /// Brings an old catalog up to the last commit that any witness knows of. If the archives do not
    /// go so far, it takes what they have, and fails.
    pub async fn recover_catalog(&self) -> Result<()> {
        match self.await_disks().await {
            Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => {}
            nothing_to_recover => return nothing_to_recover,
        }
        // The old catalog may know disks that are long gone, and the archives name others.
        while self.restore_from_archives().await == Ok(true)
            || self.await_witnesses().await.and(self.restore_from_archives().await)?
        {}
        self.await_catalog().await.map_err(|error| {
            error.with_hint(
                "The catalog has all that the archives of the live workers have. Start the other \
                 workers, and try again. ALTER SYSTEM ACCEPT CATALOG gives up the rest.",
            )
        })?;
        self.await_reconciled().await;
        Ok(())
    }

    async fn await_reconciled(&self) {
        self.0.round_wanted.notify_one();
        let all = |it: &DiskRegistry| it.members.values().all(|it| it.reconciled || !it.live);
        self.await_disk_registry(FOR_A_ROUND, all).await;
    }

    /// The tables that have files which no live worker has a copy of, with the number of those.
    pub async fn incomplete_tables(&self) -> Result<BTreeMap<String, usize>> {
        let manifests = self.blocking(|storage| storage.0.catalog.manifests()).await?;
        let members = self.0.disk_registry.borrow().members.clone();
        let asking = members.values().filter(|member| member.live).map(|member| {
            self.0.workers.ask(&member.holder, FileRequest::Inventory { fence: false })
        });
        let mut found = HashSet::new();
        for answer in join_all(asking).await {
            if let Ok(FileReply::Inventory(Inventory { copies, .. })) = answer {
                found.extend(copies.iter().filter(|it| it.2 != Health::Damaged).map(|it| it.0));
            }
        }
        let tables = self.0.catalog.tables().into_iter().filter_map(|table| {
            let files = manifests.tables.get(&table.id)?.files();
            let missing = files.filter(|entry| !found.contains(&entry.id)).count();
            (missing > 0).then(|| (table.definition.name.clone(), missing))
        });
        Ok(tables.collect())
    }
}
