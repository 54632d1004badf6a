//! The files on which a disk and the catalog disagree, kept up to date by the changes of both.
//!
//! Of every other file, the disk has just what the catalog lists. The disk's digest proves that in each
//! round, and only if it fails to must the disk name all its copies.
//!
//! This only picks the files that a round looks at. No copy is unlisted or deleted on its strength.

use std::collections::{BTreeMap, HashSet};

use pivotwell_protocol::{DiskId, FileId, Health, Inventory, InventoryScope, copy_digest};

use crate::{FileIndex, StoredFile};

/// The [`copy_digest`] of no copy.
const NO_COPY: u64 = 0;

#[derive(Default)]
pub struct Discrepancies {
    index: FileIndex,
    disks: BTreeMap<DiskId, DiskView>,
}

#[derive(Default)]
struct DiskView {
    /// [`Inventory::changes`], as last heard.
    changes: Option<u64>,
    differing: BTreeMap<FileId, Discrepancy>,
}

/// Each is a [`copy_digest`], or [`NO_COPY`].
#[derive(Clone, Copy)]
struct Discrepancy {
    found: u64,
    listed: u64,
}

impl Discrepancies {
    /// Compares the disks with `index` from now on.
    pub fn follow(&mut self, index: &FileIndex) {
        let earlier = std::mem::replace(&mut self.index, index.clone());
        if self.disks.is_empty() {
            return;
        }
        for (id, was, is) in earlier.changes_until(index) {
            for &disk in was.into_iter().chain(is).flat_map(StoredFile::holders) {
                let Some(view) = self.disks.get_mut(&disk) else { continue };
                let [before, listed] = [was, is].map(|file| listed_digest(id, file, disk));
                if before != listed {
                    let found = view.differing.get(&id).map_or(before, |it| it.found);
                    view.note(id, Discrepancy { found, listed });
                }
            }
        }
    }

    /// Forgets the other disks. One that returns is compared anew.
    pub fn retain(&mut self, mut is_live: impl FnMut(DiskId) -> bool) {
        self.disks.retain(|disk, _| is_live(*disk));
    }

    /// What to ask the disk for next.
    pub fn next_scope(&self, disk: DiskId) -> InventoryScope {
        InventoryScope::ChangedSince(self.disks.get(&disk).and_then(|view| view.changes))
    }

    /// Takes in the answer to [`Self::next_scope`]. Returns false if that leaves the disk's digest
    /// unexplained, so that [`Self::note_all`] must follow.
    #[must_use]
    pub fn note_changes(&mut self, disk: DiskId, inventory: &Inventory) -> bool {
        let view = self.disks.entry(disk).or_default();
        let copies = inventory.copies.iter();
        let found = copies.map(|&(id, size, health)| (id, copy_digest(id, size, health)));
        for (id, found) in found.chain(inventory.absent.iter().map(|&id| (id, NO_COPY))) {
            view.note(
                id,
                Discrepancy { found, listed: listed_digest(id, self.index.get(id), disk) },
            );
        }
        view.changes = Some(inventory.changes);
        let differences = view.differing.values().map(|it| it.found.wrapping_sub(it.listed));
        differences.fold(self.index.listed_on(disk).digest, u64::wrapping_add) == inventory.digest
    }

    /// Takes in an inventory of [all](InventoryScope::All) the disk's copies.
    pub fn note_all(&mut self, disk: DiskId, mut inventory: Inventory) {
        let found: HashSet<_> = inventory.copies.iter().map(|(id, ..)| *id).collect();
        inventory.absent = self.index.files_on(disk).filter(|id| !found.contains(id)).collect();
        self.disks.remove(&disk);
        let _is_explained = self.note_changes(disk, &inventory);
    }

    pub fn on(&self, disk: DiskId) -> impl Iterator<Item = FileId> {
        self.disks.get(&disk).into_iter().flat_map(|view| view.differing.keys().copied())
    }
}

impl DiskView {
    fn note(&mut self, id: FileId, discrepancy: Discrepancy) {
        match discrepancy.found == discrepancy.listed {
            true => self.differing.remove(&id),
            false => self.differing.insert(id, discrepancy),
        };
    }
}

fn listed_digest(id: FileId, file: Option<&StoredFile>, disk: DiskId) -> u64 {
    let listed = file.filter(|file| file.holders().contains(&disk));
    listed.map_or(NO_COPY, |file| copy_digest(id, file.size(), Health::Good))
}
