//! Finds the copies of files that a query could not read where it looked for them.
//!
//! The disks themselves are asked. So a copy is found from the moment that repair has made it, before
//! the catalog lists it, and also for a query that was taken over or whose table has been dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pivotwell_protocol::{
    DiskId, Error, FileId, FileReply, FileRequest, Holder, InventoryScope, Result, SqlState,
    Urgency,
};
use pivotwell_scheduler::Location;

use super::Storage;
use super::reading::{file_on, holders_of};

impl Storage {
    /// A file of which nothing could be learned is left out.
    pub(super) async fn ask_disks_for(&self, files: Vec<FileId>) -> Vec<(FileId, Location)> {
        let members = self.0.disk_registry.borrow().members.clone();
        let (workers, request) = (&self.0.workers, &FileRequest::Lacks(files.clone()));
        // After a partition, a new connection gets through long before a worker's stream does.
        members.values().for_each(|it| workers.renew(&it.holder.address));
        let mut answers: FuturesUnordered<_> = members
            .into_values()
            .map(|it| async move { (workers.ask(&it.holder, request.clone()).await, it.holder) })
            .collect();
        let (mut found, mut answered) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        while found.len() < files.len()
            && let Some((answer, holder)) = answers.next().await
        {
            let Ok(FileReply::Lacking(lacking)) = answer else { continue };
            answered.insert(holder.disk, holder.clone());
            for file in files.iter().filter(|file| !lacking.contains(file)) {
                found.entry(*file).or_default().push(holder.clone());
            }
        }
        let rest: BTreeSet<_> = files.into_iter().filter(|it| !found.contains_key(it)).collect();
        let disks = Vec::from_iter(answered.values().cloned());
        let mut locations = match rest.is_empty() {
            true => BTreeMap::new(),
            false => self.blocking(move |it| it.listed(rest, &answered)).await.unwrap_or_default(),
        };
        let lost = locations.iter().filter(|(_, it)| matches!(it, Location::Nowhere));
        for (file, holders) in self.damaged_copies(lost.map(|it| *it.0).collect(), &disks).await {
            found.extend(self.salvage(file, holders).await.map(|holder| (file, vec![holder])));
        }
        locations.extend(found.into_iter().map(|(file, on)| (file, Location::On(on))));
        locations.into_iter().collect()
    }

    /// Those of `files`, of which no disk has a good copy, that are on several.
    async fn damaged_copies(
        &self,
        files: BTreeSet<FileId>,
        disks: &[Arc<Holder>],
    ) -> BTreeMap<FileId, Vec<Arc<Holder>>> {
        let scope = InventoryScope::Of(files.iter().copied().collect());
        let request = &FileRequest::Inventory { fence: false, scope };
        let asking = disks.iter().filter(|_| !files.is_empty()).map(|holder| async move {
            (self.0.workers.ask(holder, request.clone()).await, holder)
        });
        let mut damaged = BTreeMap::<_, Vec<_>>::new();
        for (answer, holder) in join_all(asking).await {
            let Ok(FileReply::Inventory(inventory)) = answer else { continue };
            for (file, ..) in &inventory.copies {
                damaged.entry(*file).or_default().push(holder.clone());
            }
        }
        damaged.retain(|_, holders| holders.len() > 1);
        damaged
    }

    /// Has one of `holders` join their good blocks, as the keeper would too late for this query.
    async fn salvage(&self, id: FileId, holders: Vec<Arc<Holder>>) -> Option<Arc<Holder>> {
        let manifests = self.blocking(|storage| storage.0.catalog.manifests()).await.ok()?;
        let (target, file) = (holders.first()?.clone(), file_on(id, holders, &manifests)?);
        let request = FileRequest::Keep { file: file.into(), urgency: Urgency::Statement };
        self.0.workers.ask(&target, request).await.ok().map(|_| target)
    }

    /// Of files that none of the disks that have `answered` has: whether another may.
    fn listed(
        &self,
        files: BTreeSet<FileId>,
        answered: &BTreeMap<DiskId, Arc<Holder>>,
    ) -> Result<BTreeMap<FileId, Location>> {
        self.0.catalog.refresh()?;
        let (manifests, disk_registry) =
            (self.0.catalog.manifests()?, self.0.disk_registry.borrow());
        let mut locations: BTreeMap<_, _> =
            files.iter().map(|&it| (it, Location::Nowhere)).collect();
        for id in files {
            let Some(listed) = manifests.files.get(id) else { continue };
            let location = file_on(id, Vec::new(), &manifests).unwrap_or_default().location;
            let mut away = holders_of(listed.holders(), &manifests, &disk_registry);
            away.retain(|holder| !answered.contains_key(&holder.disk));
            let (replaced, silent): (Vec<_>, Vec<_>) = away.iter().partition(|holder| {
                answered.values().any(|it| it.address == holder.address || it.name == holder.name)
            });
            if let Some(away) = silent.first().or(replaced.first()) {
                let message = format!("no copy of {location} can be reached");
                let error = Error::new(SqlState::IO_ERROR, message)
                    .with_detail(format!("{} has one, and does not answer.", away.name))
                    .with_hint("Start that worker. No data is lost unless its disk is.");
                locations.insert(id, Location::Away { error, silent: silent.len() });
            }
        }
        Ok(locations)
    }
}
