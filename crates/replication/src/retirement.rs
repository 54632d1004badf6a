//! Which disks may have the last copy of a file, whatever the catalog lists.
//!
//! A copy that is called damaged is off the list, and may yet be whole: its disk may have refused
//! reads for a moment. Even a damaged one may have the only good blocks.

use std::collections::{BTreeSet, HashMap, HashSet};

use pivotwell_protocol::{DiskId, Health};

use crate::{Presence, Survey};

/// A file that is only kept, for a query, a backup or a write, does with one copy on each worker that
/// stays, since no statement can lower its count.
pub fn copies_when_kept(copies: usize, staying_workers: usize) -> usize {
    copies.min(staying_workers.max(1))
}

/// The disks that have, or may have, a copy of a file of which no disk that stays has a good one.
///
/// A file that the survey has not looked at may be such a file. Of the disks that are present, only those
/// that are listed have a copy of it, since an unlisted copy puts its file on the [agenda](crate::Agenda).
pub fn last_holders(survey: &Survey<'_>) -> BTreeSet<DiskId> {
    let (mut found, mut absent) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for (&disk, state) in survey.disks {
        let Presence::Present(inventory) = &state.presence else {
            absent.push(disk);
            continue;
        };
        for &(id, size, health) in &inventory.copies {
            let good_size = (health == Health::Good && !state.retiring).then_some(size);
            found.entry(id).or_default().push((disk, good_size));
        }
    }
    let mut holders = BTreeSet::new();
    for file in survey.files {
        let copies = found.remove(&file.id).unwrap_or_default();
        if copies.iter().all(|&(_, good_size)| good_size != Some(file.size)) {
            holders.extend(copies.iter().map(|&(disk, _)| disk));
            holders.extend(if file.holders.is_empty() { &absent } else { file.holders });
        }
    }
    let surveyed: HashSet<_> = survey.files.iter().map(|file| file.id).collect();
    for (placement, group) in survey.index.groups() {
        if group.files_from(0).any(|id| !surveyed.contains(&id)) {
            holders.extend(if placement.holders.is_empty() {
                &absent[..]
            } else {
                &placement.holders
            });
        }
    }
    holders
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, FileId, Inventory};

    use super::*;
    use crate::{DiskState, FileIndex, FileState};

    /// Of one file on two disks, of which the first is retiring.
    fn last_holders_of(listed: &[u64], disks: [Presence; 2]) -> Vec<u64> {
        let state = |(disk, presence)| {
            (DiskId(disk), DiskState { presence, retiring: disk == 0, failing: false, zone: None })
        };
        let (id, size) = (FileId::default(), Bytes(1));
        let holders = &Vec::from_iter(listed.iter().copied().map(DiskId));
        let files = &[FileState { id, size, copies: 1, holders, tended: true, released: true }];
        let disks = &(0..).zip(disks).map(state).collect();
        let survey =
            Survey { index: &FileIndex::default(), disks, files, underway: &BTreeSet::new() };
        last_holders(&survey).into_iter().map(|disk| disk.0).collect()
    }

    fn with(copy: Option<Health>) -> Presence {
        let copies = Vec::from_iter(copy.map(|health| (FileId::default(), Bytes(1), health)));
        Presence::Present(Inventory { copies, ..Inventory::default() })
    }

    #[test]
    fn ops17_an_unlisted_copy_counts_until_a_good_one_is_on_a_disk_that_stays() {
        for health in [Health::Damaged, Health::Unverified, Health::Good].map(Some) {
            assert_eq!(last_holders_of(&[], [with(health), with(None)]), [0]);
            let (unverified, good) = (with(Some(Health::Unverified)), with(Some(Health::Good)));
            assert_eq!(last_holders_of(&[1], [with(health), unverified]), [0, 1]);
            assert_eq!(last_holders_of(&[1], [with(health), Presence::Gone]), [0, 1]);
            assert!(last_holders_of(&[1], [with(health), good]).is_empty());
        }
    }

    #[test]
    fn ops17_an_absent_disk_may_have_a_file_that_is_listed_nowhere() {
        assert_eq!(last_holders_of(&[], [Presence::Away, with(None)]), [0]);
        assert_eq!(last_holders_of(&[0], [Presence::Gone, with(None)]), [0]);
        assert!(last_holders_of(&[0, 1], [Presence::Gone, with(Some(Health::Good))]).is_empty());
    }
}
