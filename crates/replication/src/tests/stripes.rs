//! Matching files of several tables stay on the same disks.

use pivotwell_protocol::{FieldId, Stripe};

use super::*;

#[test]
fn repair_takes_the_files_of_one_stripe_to_one_disk() {
    let mut world = World::new(12, 1200);
    world.hear_changes();
    let holders = &[DiskId(0), DiskId(1)];
    let files = Vec::from_iter((0..6).map(|number| {
        let prefix = Stripe::of_row(number / 3, 4, 4).prefix();
        let id = FileId::new(WriteId::default(), Some(prefix), number << 32);
        FileState { id, size: SIZE, copies: 2, holders, tended: true, released: true }
    }));
    world.disk(1).copies.extend(files.iter().map(|file| (file.id, Health::Good)));
    let disks = world.disks.iter().skip(1).map(|(&id, disk)| {
        let asked = files.iter().map(|file| &file.id).filter(|_| id == DiskId(1));
        let presence = Presence::Present(disk.inventory(asked));
        (id, DiskState { presence, retiring: false, failing: false, zone: None })
    });
    let (index, disks, underway) = (&world.index, &disks.collect(), &BTreeSet::new());
    let transfers = plan(&Survey { index, disks, files: &files, underway }).transfers;
    let routes = BTreeSet::from_iter(transfers.iter().map(|(at, it)| (at / 3, it.target)));
    let targets = BTreeSet::from_iter(routes.iter().map(|route| route.1));
    assert_eq!((transfers.len(), routes.len(), targets.len()), (6, 2, 2));
}

#[test]
fn files_of_strays_are_repaired_but_not_moved_for_balance() {
    let mut world = World::new(4, 200);
    let strays = (0..50).map(|number| {
        let (id, mut file) = stored(number, &world.holders[number]);
        Arc::make_mut(&mut file.entry).record.strays_of = Some(FieldId(0));
        (id, file)
    });
    world.index.insert(strays.collect());
    let before = world.holders.clone();
    world.disk(4);
    world.settle();
    assert!(world.holders[..50] == before[..50] && world.disk(4).copies.len() >= 68);
    world.disk(0).absent = Some(Presence::Gone);
    world.settle();
    world.assert_whole();
}
