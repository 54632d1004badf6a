//! The disks are read again, and sent to the replicas, only when they have changed.

use super::*;
use crate::RecordBytes;
use crate::replica_records::tests::recover;

fn holder(disk: u64, name: &str) -> Arc<Holder> {
    Arc::new(Holder { disk: DiskId(disk), name: name.into(), ..Holder::default() })
}

/// The names of the disks' workers, in order, with `!` after those that retire.
fn workers(catalog: &Catalog) -> String {
    let manifests = catalog.refresh().and_then(|()| catalog.manifests()).unwrap();
    let named = manifests.disks.values().filter(|it| !it.holder.name.is_empty());
    let mark = |retiring| if retiring { "!" } else { "" };
    named.map(|it| format!("{}{}", it.holder.name, mark(it.retiring))).sorted().join(" ")
}

#[test]
fn every_change_of_a_disk_reaches_another_coordinator_and_a_replica() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let ((catalog, table), other) = (with_table(location), Catalog::open(location).unwrap());
        let (backup, mut replica, mut head) =
            (folder.path().join("backup"), RecordBytes::default(), None);
        back_up(location, &backup).unwrap();
        let mut parts = 3..;
        let mut expect = |wanted: &str| {
            assert_eq!([workers(&catalog), workers(&other)], [wanted; 2]);
            let part = parts.next().unwrap();
            commit(&catalog, Change::Append(table.clone()), &[part]).unwrap();
            let record = catalog.replica_record(head).unwrap();
            replica.append(&record.bytes.read(0, u64::MAX).unwrap()).unwrap();
            head = Some(record.span.mark);
            let old = folder.path().join(part.to_string());
            restore(&backup, old.to_str().unwrap(), Some(&Default::default())).unwrap();
            let old = Catalog::open(old).unwrap();
            assert_eq!(workers(&old), "");
            assert!(recover(&old, &replica).unwrap());
            assert_eq!(workers(&old), wanted);
        };
        let (store, admin) = (catalog.manifest_store(), Identity::trusted("admin").into());
        expect("");
        store.note_disks(&[holder(1, "a"), holder(2, "b"), holder(3, "c")], &[]).unwrap();
        expect("a b c");
        catalog.set_retiring("a", true, &admin).unwrap();
        expect("a! b c");
        store.note_disks(&[], &[DiskId(2)]).unwrap();
        expect("a! c");
        catalog.set_retiring("b", true, &admin).unwrap();
        expect("a! b! c");
        catalog.set_retiring("a", false, &admin).unwrap();
        expect("a b! c");
        store.note_disks(&[holder(3, "d")], &[]).unwrap();
        expect("a b! d");
    });
}
