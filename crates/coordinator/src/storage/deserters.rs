//! Disks that the catalog counts on, and whose workers were refused for an id that it does not know.
//!
//! Each has gone on with another catalog, which may be the later one. So it counts as ahead, until the
//! same disk joins with a known id, which shows that the refused one is a copy, or the catalog is accepted.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{DiskId, Result};

use super::Storage;

#[derive(Default)]
pub(super) struct Deserters {
    /// The id that each has.
    pub disks: BTreeMap<DiskId, String>,
    /// The catalog's id at the last review. An acceptance at any coordinator changes it.
    under: String,
    dismissed: BTreeSet<(DiskId, String)>,
}

impl Deserters {
    pub fn dismiss(&mut self) {
        self.dismissed.extend(std::mem::take(&mut self.disks));
    }
}

impl Storage {
    pub(super) async fn review_deserters(&self) -> Result<()> {
        if !self.0.driver.host.has_strangers() && self.0.deserters.lock().disks.is_empty() {
            return Ok(());
        }
        self.blocking(|storage| {
            let catalog = &storage.0.catalog;
            catalog.refresh()?;
            let (set, manifests) = (catalog.replica_set()?, catalog.manifests()?);
            let members = storage.0.disk_registry.borrow().members.clone();
            let mut deserters = storage.0.deserters.lock();
            if deserters.under != set.cluster.current {
                deserters.dismiss();
                deserters.under.clone_from(&set.cluster.current);
            }
            let Deserters { disks, dismissed, .. } = &mut *deserters;
            disks.extend(storage.0.driver.host.take_strangers());
            disks.retain(|disk, id| {
                let is_listed = manifests.disks.get(disk).is_some_and(|it| !it.is_given_up);
                (is_listed || set.disks().any(|it| it == *disk))
                    && !set.cluster.include(id)
                    && !members.get(disk).is_some_and(|it| it.live)
                    && !dismissed.contains(&(*disk, id.clone()))
            });
            Ok(())
        })
        .await
    }
}
