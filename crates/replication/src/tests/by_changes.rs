//! A round costs what is wrong, however much is stored.

use super::*;

#[test]
fn a_round_looks_at_no_file_while_all_is_well() {
    let mut world = World::new(8, 20_000);
    assert!(!world.round());
    world.disk(3).copies.values_mut().for_each(|health| *health = Health::Unverified);
    world.discrepancies = Discrepancies::default();
    world.reported.clear();
    assert!(!world.round());
    assert_eq!((world.surveyed, world.full_inventories), (0, 0));
}

#[test]
fn a_lost_disk_is_repaired_a_few_files_at_a_time() {
    let mut world = World::new(8, 20_000);
    world.disk(0).absent = Some(Presence::Gone);
    for _ in 0..10 {
        assert!(world.round());
        assert!(world.surveyed < 300, "{} files were looked at", world.surveyed);
    }
    assert!(world.copied >= 10 * 12 && world.full_inventories == 0);
}

#[test]
fn a_change_that_a_disk_does_not_report_shows_in_its_digest() {
    let mut world = World::new(4, 1000);
    world.round();
    world.disk(1).copies.remove(&file(1));
    world.reported.clear();
    assert_eq!(world.plan().relistings, [(1, vec![DiskId(2)])]);
    assert_eq!((world.surveyed, world.full_inventories), (1, 1));
}

#[test]
fn the_index_and_the_discrepancies_agree_with_a_count_of_everything() {
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let mut world = World::new(5, 3000);
    world.hear_changes();
    for _ in 0..300 {
        for _ in 0..dice.random_range(0..20) {
            let (number, disk) = (dice.random_range(0..3000), dice.random_range(0..5));
            let holders = &mut world.holders[number];
            match dice.random_range(0..5) {
                0 => holders.retain(|holder| holder.0 != disk),
                1 if !holders.contains(&DiskId(disk)) => holders.push(DiskId(disk)),
                2 => _ = world.disk(disk).copies.remove(&file(number)),
                3 => _ = world.disk(disk).copies.insert(file(number), Health::Damaged),
                _ => _ = world.disk(disk).copies.insert(file(number), Health::Good),
            }
        }
        world.hear_changes();
    }
    assert_eq!(world.full_inventories, 0);
    for (id, disk) in &world.disks {
        let is_listed = |number: &usize| world.holders[*number].contains(id);
        let differs = |number: &usize| match disk.copies.get(&file(*number)) {
            Some(Health::Damaged) => true,
            found => found.is_some() != is_listed(number),
        };
        assert!(world.discrepancies.on(*id).eq((0..3000).filter(differs).map(file)));
        let listed = BTreeSet::from_iter((0..3000).filter(is_listed).map(file));
        assert_eq!(world.index.listed_on(*id).files, listed.len() as u64);
        assert_eq!(BTreeSet::from_iter(world.index.files_on(*id)), listed);
    }
    assert!(world.index.in_use([1].into_iter()).is_empty());
    world.index.remove((0..3000).map(file));
    assert_eq!((world.index.groups().count(), world.index.wanted_bytes()), (0, Bytes(0)));
}

#[test]
fn ops17_a_last_copy_is_noticed_among_files_that_no_round_looks_at() {
    for is_listed in [true, false] {
        let mut world = World::new(4, 400);
        world.disk(1).copies.remove(&file(0));
        world.holders[0].retain(|&disk| is_listed && disk == DiskId(0));
        (world.disk(0).retiring, world.disk(0).absent) = (true, Some(Presence::Gone));
        for _ in 0..100 {
            world.round();
            assert!(world.last_holders.contains(&DiskId(0)));
        }
        assert_eq!(world.surveyed, 0);

        world.disk(0).absent = None;
        world.settle();
        world.assert_whole();
        assert!(!world.last_holders.contains(&DiskId(0)));
    }
}

#[test]
fn ops17_a_retiring_disk_is_needed_for_a_damaged_copy_that_is_off_the_list() {
    let mut world = World::new(4, 400);
    world.disk(1).copies.remove(&file(0));
    world.disk(0).copies.insert(file(0), Health::Damaged);
    world.disk(0).retiring = true;
    world.settle();
    assert_eq!(world.index.listed_on(DiskId(0)).files, 0);
    assert!(world.last_holders.contains(&DiskId(0)));
}
