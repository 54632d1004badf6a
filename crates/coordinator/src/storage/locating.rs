//! Finds the copies of files that a query could not read where it looked for them.
//!
//! The disks themselves are asked. So a copy is found from the moment that repair has made it, before
//! the catalog lists it, and also for a query that was taken over or whose table has been dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pivotwell_protocol::{DiskId, Error, FileId, FileReply, FileRequest, Holder, Result, SqlState};
use pivotwell_scheduler::Location;

use super::Storage;
use super::reading::holders_of;

impl Storage {
    /// A file of which nothing could be learned is left out.
    pub(super) async fn locate(self, files: Vec<FileId>) -> Vec<(FileId, Location)> {
        let members = self.0.roster.borrow().members.clone();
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
        let mut locations = match rest.is_empty() {
            true => BTreeMap::new(),
            false => self.blocking(move |it| it.listed(rest, &answered)).await.unwrap_or_default(),
        };
        locations.extend(found.into_iter().map(|(file, on)| (file, Location::On(on))));
        locations.into_iter().collect()
    }

    /// Of files that none of the disks that have `answered` has: whether another may.
    fn listed(
        &self,
        files: BTreeSet<FileId>,
        answered: &BTreeMap<DiskId, Arc<Holder>>,
    ) -> Result<BTreeMap<FileId, Location>> {
        self.0.catalog.refresh()?;
        let (manifests, roster) = (self.0.catalog.manifests()?, self.0.roster.borrow());
        let mut locations: BTreeMap<_, _> =
            files.iter().map(|&it| (it, Location::Nowhere)).collect();
        let entries =
            manifests.tables.values().flat_map(|it| it.entries().map(move |e| (&it.name, e)));
        for (table, entry) in entries.filter(|(_, entry)| files.contains(&entry.id)) {
            let location = entry.id.location(table);
            let mut away = holders_of(entry, &manifests, &roster);
            away.retain(|holder| !answered.contains_key(&holder.disk));
            let (replaced, silent): (Vec<_>, Vec<_>) = away.iter().partition(|holder| {
                answered.values().any(|it| it.address == holder.address || it.name == holder.name)
            });
            if let Some(away) = silent.first().or(replaced.first()) {
                let message = format!("no copy of {location} can be reached");
                let error = Error::new(SqlState::IO_ERROR, message)
                    .with_detail(format!("{} has one, and does not answer.", away.name))
                    .with_hint("Start that worker. No data is lost unless its disk is.");
                locations.insert(entry.id, Location::Away { error, silent: silent.len() });
            }
        }
        Ok(locations)
    }
}
