//! The keeper against make-believe disks, which do at once whatever it says.

mod by_changes;
mod small_files;
mod stripes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{
    Bytes, CommitId, DiskId, EpochId, FileId, Health, Inventory, Rows, WriteId, copy_digest,
};
use pivotwell_snapshot::{FileEntry, FileRecord, FileShape, FileSource};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SIZE: Bytes = Bytes(100);

#[derive(Default)]
struct World {
    disks: BTreeMap<DiskId, FakeDisk>,
    holders: Vec<Vec<DiskId>>,
    /// A query holds an earlier list of every file's holders.
    pinned: bool,
    copied: usize,
    index: FileIndex,
    discrepancies: Discrepancies,
    /// What each disk had when it was last asked.
    reported: BTreeMap<DiskId, BTreeMap<FileId, Health>>,
    /// How many files the last round looked at, and how often a disk has had to name all its copies.
    surveyed: usize,
    full_inventories: usize,
    /// As of the last round.
    last_holders: BTreeSet<DiskId>,
    turn: u64,
}

#[derive(Clone, Default)]
struct FakeDisk {
    copies: BTreeMap<FileId, Health>,
    absent: Option<Presence>,
    retiring: bool,
    full: bool,
    zone: Option<u64>,
}

fn file(number: usize) -> FileId {
    FileId { part: number as u64, ..FileId::default() }
}

fn stored(number: usize, holders: &[DiskId]) -> (FileId, StoredFile) {
    let source = FileSource::Stored { id: file(number), checksum: 0 };
    let record = FileRecord::new(source, SIZE, FileShape::default());
    let entry = Arc::new(FileEntry { record, added: 0, ordinal: 0, deleted: None });
    let placement = Arc::new(Placement { copies: 2, holders: holders.into() });
    (
        file(number),
        StoredFile { table: 1, entry, placement, changed: 0, replaced: None, is_history: false },
    )
}

impl FakeDisk {
    fn inventory<'a>(&self, files: impl Iterator<Item = &'a FileId>) -> Inventory {
        let (found, absent): (Vec<_>, _) = files.partition(|id| self.copies.contains_key(id));
        let copies = found.into_iter().map(|id| (id, SIZE, self.copies[&id])).collect();
        let digests = self.copies.iter().map(|(&id, &health)| copy_digest(id, SIZE, health));
        let digest = digests.fold(0, u64::wrapping_add);
        let room = Bytes(if self.full { 0 } else { u64::MAX });
        Inventory { room, copies, absent, digest, ..Inventory::default() }
    }
}

impl World {
    /// Each file is on two neighbours.
    fn new(disks: u64, files: usize) -> Self {
        let mut world = Self::default();
        for number in 0..files {
            let holders = [0, 1].map(|next| DiskId((number as u64 + next) % disks));
            for disk in holders {
                world.disk(disk.0).copies.insert(file(number), Health::Good);
            }
            world.holders.push(holders.into());
        }
        world
    }

    fn disk(&mut self, disk: u64) -> &mut FakeDisk {
        self.disks.entry(DiskId(disk)).or_default()
    }

    /// Brings the index up to date with `holders`, and the discrepancies with both it and the disks.
    fn hear_changes(&mut self) {
        let listed = |number| self.index.get(file(number)).map(StoredFile::holders);
        let changed = self.holders.iter().enumerate().filter(|it| listed(it.0) != Some(it.1));
        let changed = changed.map(|(number, holders)| stored(number, holders)).collect();
        self.index.insert(changed);
        self.discrepancies.follow(&self.index);
        self.discrepancies
            .retain(|disk| self.disks.get(&disk).is_some_and(|it| it.absent.is_none()));
        for (&id, disk) in self.disks.iter().filter(|(_, disk)| disk.absent.is_none()) {
            let before = self.reported.insert(id, disk.copies.clone());
            let before = before.as_ref().unwrap_or(&disk.copies);
            let all = before.keys().chain(disk.copies.keys());
            let changed = all.filter(|file| before.get(file) != disk.copies.get(file));
            if !self.discrepancies.note_changes(id, &disk.inventory(changed)) {
                self.full_inventories += 1;
                self.discrepancies.note_all(id, disk.inventory(disk.copies.keys()));
            }
        }
    }

    fn plan(&mut self) -> Plan {
        self.hear_changes();
        self.turn = self.turn.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let states = |agenda: &Agenda| {
            let states = self.disks.iter().map(|(&id, disk)| {
                let found = disk.inventory(agenda.questions.get(&id).into_iter().flatten());
                let presence = disk.absent.clone().unwrap_or(Presence::Present(found));
                let zone = disk.zone.map(|it| it.to_string());
                (id, DiskState { presence, retiring: disk.retiring, failing: false, zone })
            });
            states.collect()
        };
        let (index, underway, unasked) = (&self.index, &BTreeSet::new(), Agenda::default());
        let agenda =
            Agenda::new(index, &self.discrepancies, &states(&unasked), underway, self.turn);
        let files = agenda.files.iter().map(|&id| {
            let (holders, released) = (&self.holders[id.part as usize], !self.pinned);
            FileState { id, size: SIZE, copies: 2, holders, tended: true, released }
        });
        let files = Vec::from_iter(files);
        let survey = Survey { index, disks: &states(&agenda), files: &files, underway };
        let mut plan = plan(&survey);
        self.last_holders = last_holders(&survey);
        // The tests name a file by its number, and not by its position in the survey.
        let relisted = plan.relistings.iter_mut().map(|it| &mut it.0);
        for position in relisted.chain(plan.transfers.iter_mut().map(|it| &mut it.0)) {
            *position = files[*position].id.part as usize;
        }
        self.surveyed = files.len();
        plan
    }

    /// Says whether there was anything to do.
    fn round(&mut self) -> bool {
        let plan = self.plan();
        for (number, holders) in &plan.relistings {
            self.holders[*number].clone_from(holders);
        }
        for (_, Transfer { file, target, source }) in &plan.transfers {
            assert!(self.disks[source].copies.get(file).is_some_and(|it| *it != Health::Damaged));
            self.disk(target.0).copies.insert(*file, Health::Good);
            self.copied += usize::from(source != target);
        }
        for (disk, file) in &plan.surplus {
            self.disk(disk.0).copies.remove(file);
            assert!(self.good_copies(*file) >= 2, "a copy of {file} was deleted too soon");
        }
        plan != Plan::default()
    }

    fn settle(&mut self) {
        assert!((0..200).any(|_| !self.round()), "the keeper never comes to rest");
    }

    fn present(&self) -> impl Iterator<Item = &FakeDisk> {
        self.disks.values().filter(|disk| disk.absent.is_none())
    }

    fn good_copies(&self, file: FileId) -> usize {
        self.present().filter(|disk| disk.copies.get(&file) == Some(&Health::Good)).count()
    }

    fn assert_whole(&self) {
        for (number, holders) in self.holders.iter().enumerate() {
            let has = |disk: &&FakeDisk| disk.copies.contains_key(&file(number));
            let listed = holders.iter().map(|disk| &self.disks[disk]);
            let firm = listed.filter(has).filter(|disk| disk.absent.is_none() && !disk.retiring);
            assert_eq!(
                (holders.len(), firm.count(), self.present().filter(has).count()),
                (2, 2, 2)
            );
        }
    }
}

#[test]
fn a_disk_that_is_away_is_waited_for_and_one_that_is_gone_is_not() {
    let mut world = World::new(4, 40);
    world.disk(0).absent = Some(Presence::Away);
    assert!(world.plan().transfers.is_empty());
    world.disk(0).absent = Some(Presence::Gone);
    world.settle();
    world.assert_whole();
    assert!(world.copied <= 22, "{} copies were made for the 20 that were lost", world.copied);
}

#[test]
fn a_disk_that_comes_back_takes_its_share_again_from_what_it_still_has() {
    let mut world = World::new(4, 40);
    world.disk(0).absent = Some(Presence::Gone);
    world.settle();
    (world.disk(0).absent, world.copied) = (None, 0);
    world.settle();
    world.assert_whole();
    assert!(world.disk(0).copies.len() >= 17 && world.copied == 0);
}

#[test]
fn the_files_with_fewest_copies_come_first_and_no_disk_is_swamped() {
    let mut world = World::new(3, 300);
    world.disk(0).absent = Some(Presence::Gone);
    world.disk(1).retiring = true;
    world.disk(3);
    let transfers = world.plan().transfers;
    assert!(!transfers.is_empty() && transfers.len() <= 12);
    let on_first_two = |(number, _): &(usize, Transfer)| number % 3 == 0;
    assert!(transfers.iter().filter(|it| it.1.source == DiskId(1)).all(on_first_two));
}

#[test]
fn a_new_disk_takes_its_share_unless_it_is_full() {
    let mut world = World::new(4, 200);
    world.disk(4).full = true;
    assert!(!world.round());
    world.disk(4).full = false;
    world.settle();
    world.assert_whole();
    assert!((68..=80).contains(&world.disk(4).copies.len()));
    assert_eq!(world.copied, world.disks[&DiskId(4)].copies.len());
}

#[test]
fn a_retiring_disk_keeps_its_copies_while_a_query_may_look_for_them() {
    let mut world = World::new(3, 30);
    (world.disk(0).retiring, world.pinned) = (true, true);
    world.settle();
    assert!(world.holders.iter().all(|holders| !holders.contains(&DiskId(0))));
    assert_eq!(world.disk(0).copies.len(), 20);
    world.pinned = false;
    world.settle();
    world.assert_whole();
}

#[test]
fn no_copy_is_given_up_for_one_that_is_not_verified() {
    let mut world = World::new(2, 1);
    world.disk(1).copies.insert(file(0), Health::Unverified);
    world.disk(2).copies.insert(file(0), Health::Good);
    let verify = Transfer { file: file(0), source: DiskId(1), target: DiskId(1) };
    assert_eq!(world.plan(), Plan { transfers: vec![(0, verify)], ..Plan::default() });
}

#[test]
fn the_last_copies_stay_even_if_they_are_damaged() {
    let mut world = World::new(3, 1);
    (0..2).for_each(|disk| _ = world.disk(disk).copies.insert(file(0), Health::Damaged));
    world.settle();
    assert_eq!(world.present().map(|disk| disk.copies.len()).sum::<usize>(), 2);
}

#[test]
fn any_faults_that_leave_a_copy_end_whole() {
    for seed in 0..300 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(6, 30);
        let mut earlier = world.disks.clone();
        for _ in 0..25 {
            let (before, chosen) = (world.disks.clone(), dice.random_range(0..8));
            let (was, disk) = (earlier.get(&DiskId(chosen)).cloned(), world.disk(chosen));
            match dice.random_range(0..9) {
                0 => disk.absent = Some(Presence::Away),
                1 => disk.absent = Some(Presence::Gone),
                2 => disk.copies.clear(),
                3 => disk.copies = was.unwrap_or_default().copies,
                4 => disk.copies.values_mut().step_by(3).for_each(|it| *it = Health::Damaged),
                5 => disk.retiring = chosen < 3,
                6 => earlier = before.clone(),
                _ => disk.absent = None,
            }
            let survives = |number| {
                let holds = |disk: &FakeDisk| disk.copies.get(&file(number)) == Some(&Health::Good);
                world.disks.values().any(holds)
            };
            if !(0..30).all(survives) {
                world.disks = before;
            }
            world.pinned = dice.random_bool(0.3);
            (0..dice.random_range(0..4)).for_each(|_| _ = world.round());
        }
        world.pinned = false;
        world.disks.values_mut().for_each(|disk| disk.absent = None);
        world.settle();
        world.assert_whole();
    }
}

impl World {
    fn in_zones(disks: u64, files: usize, zone_of: impl Fn(u64) -> u64) -> Self {
        let mut world = Self::new(disks, files);
        (0..disks).for_each(|disk| world.disk(disk).zone = Some(zone_of(disk)));
        world
    }

    fn files_in_one_zone(&self) -> usize {
        self.holders.iter().filter(|it| self.disks[&it[0]].zone == self.disks[&it[1]].zone).count()
    }
}

#[test]
fn copies_share_a_zone_only_for_as_long_as_there_is_no_other() {
    let mut world = World::in_zones(8, 80, |disk| disk / 4);
    world.settle();
    assert_eq!(world.files_in_one_zone(), 0);

    (0..4).for_each(|disk| world.disk(disk).absent = Some(Presence::Gone));
    world.settle();
    world.assert_whole();
    (0..4).for_each(|disk| world.disk(disk).absent = None);
    world.settle();
    world.assert_whole();
    assert_eq!(world.files_in_one_zone(), 0);
}

#[test]
fn few_pairs_of_disks_share_a_file_after_years_of_repairs() {
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let mut world = World::new(240, 240 * 20);
    // Ids are drawn at random, so a new disk falls anywhere among the others.
    let spread = |disk: &DiskId| DiskId(disk.0 << 32);
    world.disks = world.disks.iter().map(|(id, disk)| (spread(id), disk.clone())).collect();
    world.holders.iter_mut().flatten().for_each(|disk| *disk = spread(disk));
    world.disks.values_mut().for_each(|disk| disk.zone = Some(dice.random_range(0..30)));
    for _ in 0..60 {
        let present = world.disks.iter().filter(|(_, disk)| disk.absent.is_none());
        let lost = present.map(|(id, _)| id.0).nth(dice.random_range(0..240)).unwrap();
        world.disk(lost).absent = Some(Presence::Gone);
        world.disk(dice.random_range(0..240 << 32)).zone = world.disk(lost).zone;
        world.settle();
    }
    world.assert_whole();
    assert_eq!(world.files_in_one_zone(), 0);
    let pairs: BTreeSet<_> =
        world.holders.iter().map(|it| (it[0].min(it[1]), it[0].max(it[1]))).collect();
    let held = || world.present().map(|disk| disk.copies.len());
    println!("{} pairs, and {:?} to {:?} copies a disk", pairs.len(), held().min(), held().max());
    assert!(pairs.len() * 30 < 240 * 239 / 2, "{} pairs share a file", pairs.len());
    assert!(held().all(|copies| (24..=56).contains(&copies)));
}

fn epochs(epoch: Epoch) -> Epochs {
    Epochs([(EpochId(1), epoch)].into())
}

#[test]
fn a_stray_file_is_deleted_only_if_its_write_is_known_to_have_ended() {
    let activity = Activity { next_write: 2, open: [1].into(), ..Activity::default() };
    let fates = |closed, doubted| {
        let epochs =
            epochs(Epoch { closed, doubted, activity: activity.clone(), ..Epoch::default() });
        let writes = [(1, 0), (1, 1), (1, 2), (2, 0)];
        let writes = writes.map(|(epoch, number)| WriteId { epoch: EpochId(epoch), number });
        writes.map(|write| epochs.fate(FileId { write, part: 0 }))
    };
    use Fate::*;
    assert_eq!(fates(false, false), [Delete, Wait, Wait, SetAside]);
    assert_eq!(fates(true, false), [Delete, Delete, Delete, SetAside]);
    assert_eq!(fates(true, true), [Delete, SetAside, SetAside, SetAside]);
}

#[test]
fn a_catalog_knows_only_its_own_past_however_far_it_has_gone_on() {
    let mut epochs = epochs(Epoch { committed: 5, ..Epoch::default() });
    epochs.0.insert(EpochId(2), Epoch { committed: 90, ..Epoch::default() });
    let knows = |revision, epoch| epochs.account_for(CommitId { revision, epoch: EpochId(epoch) });
    assert_eq!([knows(5, 1), knows(6, 1), knows(1, 3)], [true, false, false]);
}

#[test]
fn the_oldest_read_is_that_of_any_open_epoch() {
    let reading = |horizon, pinned: &[(i64, u64)], closed| {
        let activity =
            Activity { horizon, pinned: pinned.iter().copied().collect(), ..Default::default() };
        Epoch { activity, closed, ..Epoch::default() }
    };
    let all = [reading(9, &[(7, 4)], false), reading(8, &[], false), reading(1, &[], true)];
    let epochs = Epochs((0..).map(EpochId).zip(all).collect());
    assert_eq!([epochs.oldest_read(7), epochs.oldest_read(6)], [4, 8]);
}

#[test]
fn single_rows_end_in_few_files_and_are_seldom_written_again() {
    let (mut files, mut rewritten) = (BTreeMap::new(), 0);
    for number in 0..5000 {
        files.insert(file(2 * number), 1);
        let merged = to_merge(files.iter().map(|(&id, &rows)| (id, Rows(rows), Bytes(rows))));
        let rows: u64 = merged.iter().filter_map(|id| files.remove(id)).sum();
        files.extend((rows > 0).then_some((file(2 * number + 1), rows)));
        rewritten += rows;
        assert!(files.len() < 32);
    }
    assert!(rewritten <= 4 * 5000);
}
