//! What a worker knows of its copies, with a digest of them all and a log of the latest changes.
//!
//! Those two let a coordinator compare the disk with the catalog without hearing of every copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use pivotwell_protocol::{Bytes, FileId, Health, Inventory, InventoryScope, copy_digest};
use pivotwell_runtime::disk::Kept;

use crate::folder::Fingerprint;

/// A coordinator that has missed more changes than this asks for all copies.
const CHANGES_KEPT: usize = 1 << 16;
/// What a coordinator that asks for the first time is told: enough for the writes that were under way.
const LATEST_CHANGES: u64 = 256;

#[derive(Default)]
pub struct Copies {
    all: BTreeMap<FileId, KnownCopy>,
    unverified: BTreeSet<FileId>,
    digest: u64,
    /// How many changes there have been, and the files of the last ones, the latest first.
    changes: u64,
    changed: VecDeque<FileId>,
}

pub struct KnownCopy {
    pub seen: Fingerprint,
    pub health: Health,
    pub failed_to_sync: bool,
    _space: Kept,
}

impl Copies {
    pub fn get(&self, id: FileId) -> Option<&KnownCopy> {
        self.all.get(&id)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = FileId> {
        self.all.keys().copied()
    }

    /// In the place of any earlier copy of the file.
    pub fn add_unverified(&mut self, id: FileId, seen: Fingerprint, _space: Kept) {
        let copy = KnownCopy { seen, health: Health::Unverified, failed_to_sync: false, _space };
        self.change(id, |all| drop(all.insert(id, copy)));
    }

    pub fn remove(&mut self, id: FileId) {
        self.change(id, |all| drop(all.remove(&id)));
    }

    /// Does nothing if there is no such copy.
    pub fn update(&mut self, id: FileId, update: impl FnOnce(&mut KnownCopy)) {
        self.change(id, |all| _ = all.entry(id).and_modify(update));
    }

    fn change(&mut self, id: FileId, change: impl FnOnce(&mut BTreeMap<FileId, KnownCopy>)) {
        let before = self.digest_of(id);
        change(&mut self.all);
        let after = self.digest_of(id);
        match self.get(id).is_some_and(|copy| copy.health == Health::Unverified) {
            true => self.unverified.insert(id),
            false => self.unverified.remove(&id),
        };
        if before != after {
            self.digest = self.digest.wrapping_sub(before).wrapping_add(after);
            self.changes += 1;
            self.changed.push_front(id);
            self.changed.truncate(CHANGES_KEPT);
        }
    }

    fn digest_of(&self, id: FileId) -> u64 {
        self.get(id).map_or(0, |copy| copy_digest(id, Bytes(copy.seen.size), copy.health))
    }

    /// The first copy after `after`, in the order of ids, that has this health.
    pub fn next_with(&self, health: Health, after: Option<FileId>) -> Option<FileId> {
        let later = (after.map_or(Unbounded, Excluded), Unbounded);
        match health {
            Health::Unverified => self.unverified.range(later).next().copied(),
            _ => self.all.range(later).find(|(_, copy)| copy.health == health).map(|(id, _)| *id),
        }
    }

    /// The part of an inventory that is about copies.
    pub fn describe(&self, scope: InventoryScope) -> Inventory {
        let ids = match scope {
            InventoryScope::All => self.ids().collect(),
            InventoryScope::Of(ids) => ids,
            InventoryScope::ChangedSince(heard) => {
                let missed = heard.and_then(|heard| self.changes.checked_sub(heard));
                let missed = missed.unwrap_or(LATEST_CHANGES) as usize;
                self.changed.iter().take(missed).copied().collect()
            }
        };
        let (changes, digest) = (self.changes, self.digest);
        let mut inventory = Inventory { changes, digest, ..Inventory::default() };
        for id in ids {
            match self.get(id) {
                Some(copy) => inventory.copies.push((id, Bytes(copy.seen.size), copy.health)),
                None => inventory.absent.push(id),
            }
        }
        inventory
    }
}
