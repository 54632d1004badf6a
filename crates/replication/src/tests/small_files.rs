//! Files of very different sizes, while inserts go on and a query keeps every old copy on its disk.

use super::*;

const LARGE: u64 = 1 << 20;

#[derive(Default)]
struct PinnedCluster {
    sizes: Vec<Bytes>,
    holders: Vec<Vec<DiskId>>,
    copies: BTreeMap<DiskId, BTreeSet<usize>>,
    underway: BTreeSet<Transfer>,
    relistings: BTreeMap<usize, usize>,
}

impl PinnedCluster {
    fn write(&mut self, size: u64, dice: &mut ChaCha8Rng) {
        let mut disks = Vec::from_iter(self.copies.keys().copied());
        let holders = [(); 2].map(|()| disks.swap_remove(dice.random_range(0..disks.len())));
        for disk in holders {
            self.copies.entry(disk).or_default().insert(self.sizes.len());
        }
        self.sizes.push(Bytes(size));
        self.holders.push(holders.into());
    }

    fn plan(&self) -> Plan {
        let numbered = || self.holders.iter().zip(&self.sizes).enumerate();
        let entries = numbered().map(|(number, (holders, &size))| {
            let (id, mut file) = stored(number, holders);
            Arc::make_mut(&mut file.entry).record.size = size;
            (id, file)
        });
        let mut index = FileIndex::default();
        index.insert(entries.collect());
        let files = Vec::from_iter(numbered().map(|(number, (holders, &size))| FileState {
            id: file(number),
            size,
            copies: 2,
            holders,
            tended: true,
            released: false,
        }));
        let disks = self.copies.iter().map(|(&disk, held)| {
            let copies = held.iter().map(|&it| (file(it), self.sizes[it], Health::Good)).collect();
            let inventory = Inventory { room: Bytes(u64::MAX), copies, ..Inventory::default() };
            let presence = Presence::Present(inventory);
            (disk, DiskState { presence, retiring: false, failing: false, zone: None })
        });
        let (disks, underway) = (&disks.collect(), &self.underway);
        plan(&Survey { index: &index, disks, files: &files, underway })
    }

    /// Transfers take a random number of rounds, and a copy may be seen before its transfer has ended.
    fn round(&mut self, dice: &mut ChaCha8Rng) {
        let plan = self.plan();
        for (number, holders) in plan.relistings {
            self.holders[number] = holders;
            *self.relistings.entry(number).or_default() += 1;
        }
        self.underway.extend(plan.transfers.into_iter().map(|it| it.1));
        self.underway.retain(|it| {
            let has_arrived = dice.random_bool(0.7);
            let held = self.copies.entry(it.target).or_default();
            held.extend(has_arrived.then_some(it.file.part as usize));
            !has_arrived || dice.random_bool(0.3)
        });
    }
}

#[test]
fn sto11_no_file_moves_back_and_forth_after_a_disk_is_emptied() {
    for seed in 0..40 {
        let (dice, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(seed), PinnedCluster::default());
        cluster.copies.extend((0..4).map(|disk| (DiskId(disk), BTreeSet::new())));
        for number in 0..36 {
            let most = if number % 2 == 0 { LARGE } else { 2000 };
            cluster.write(dice.random_range(most / 2..most), dice);
        }
        cluster.copies.remove(&DiskId(0));
        cluster.copies.insert(DiskId(4), BTreeSet::new());
        for _ in 0..150 {
            cluster.write(dice.random_range(1000..30_000), dice);
            cluster.round(dice);
        }
        // Once for its repair, and once for a move of each of its copies.
        let most = cluster.relistings.values().max();
        assert!(most <= Some(&3), "with seed {seed}, a file was relisted {most:?} times");
        let bytes_on = |disk| {
            let held = cluster.holders.iter().zip(&cluster.sizes).filter(|it| it.0.contains(disk));
            held.map(|it| it.1.0).sum::<u64>()
        };
        let mean = cluster.copies.keys().map(bytes_on).sum::<u64>() / 4;
        assert!(bytes_on(&DiskId(4)) > mean * 3 / 4, "with seed {seed}, the new disk stayed empty");
    }
}

#[test]
fn sto12_a_file_that_has_moved_can_move_again_while_its_old_copy_is_kept() {
    for seed in 0..20 {
        let (dice, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(seed), PinnedCluster::default());
        cluster.copies.extend((0..3).map(|disk| (DiskId(disk), BTreeSet::new())));
        (0..140).for_each(|_| cluster.write(LARGE, dice));
        for added in [3..6, 6..7] {
            cluster.copies.extend(added.map(|disk| (DiskId(disk), BTreeSet::new())));
            (0..100).for_each(|_| cluster.round(dice));
        }
        let files = cluster.holders.iter().filter(|it| it.contains(&DiskId(6))).count();
        assert!(files >= 34, "with seed {seed}, the last disk has {files} files, for a mean of 40");
        assert_eq!(cluster.plan(), Plan::default(), "with seed {seed}, files still move");
    }
}
