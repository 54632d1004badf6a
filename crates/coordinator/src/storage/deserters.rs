//! Disks that the catalog counts on, and whose workers were refused for an id that it does not know.
//!
//! Each has gone on with another catalog, which may be the later one. So it counts as ahead, until the
//! same disk joins with a known id, which shows that the refused one is a copy, or the catalog is accepted.
//! A refused worker exits, so the catalog keeps a note of it for the other coordinators, and for later ones.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{DiskId, Result};

use super::Storage;

#[derive(Default)]
pub(super) struct Deserters {
    /// The id that each has.
    pub disks: BTreeMap<DiskId, String>,
    /// The catalog's id at the last review. An acceptance at any coordinator changes it.
    under: String,
    /// The catalog's version of its notes at the last review.
    notes_seen: Option<u64>,
    dismissed: BTreeSet<(DiskId, String)>,
}

impl Deserters {
    pub fn dismiss(&mut self) {
        self.dismissed.extend(std::mem::take(&mut self.disks));
    }
}

impl Storage {
    pub(super) async fn review_deserters(&self) -> Result<()> {
        let notes = Some(self.0.catalog.refusals_version());
        let is_idle = |it: &Deserters| it.disks.is_empty() && it.notes_seen == notes;
        if !self.0.driver.host.has_strangers() && is_idle(&self.0.deserters.lock()) {
            return Ok(());
        }
        self.blocking(move |storage| {
            let catalog = &storage.0.catalog;
            catalog.refresh()?;
            let (set, manifests) = (catalog.replica_set()?, catalog.manifests()?);
            let (under, noted) = (&set.cluster.current, catalog.refused_disks()?);
            let members = storage.0.disk_registry.borrow().members.clone();
            let mut deserters = storage.0.deserters.lock();
            deserters.notes_seen = notes;
            if deserters.under != *under {
                deserters.dismiss();
                deserters.under.clone_from(under);
            }
            let Deserters { disks, dismissed, .. } = &mut *deserters;
            disks.extend(noted.clone().into_iter().chain(storage.0.driver.host.take_strangers()));
            disks.retain(|disk, id| {
                let is_listed = manifests.disks.get(disk).is_some_and(|it| !it.is_given_up);
                (is_listed || set.disks().any(|it| it == *disk))
                    && !set.cluster.include(id)
                    && !members.get(disk).is_some_and(|it| it.live)
                    && !dismissed.contains(&(*disk, id.clone()))
            });
            let disks = disks.clone();
            drop(deserters);
            let mut changed =
                disks.keys().chain(noted.keys()).filter(|it| disks.get(it) != noted.get(it));
            changed.try_for_each(|it| {
                catalog.note_refused_disk(under, *it, disks.get(it).map(|id| &**id))
            })
        })
        .await
    }
}
