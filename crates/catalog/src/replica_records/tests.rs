use pivotwell_protocol::EpochId;

use super::*;
use crate::manifests::tests::{commit, parts, with_table};
use crate::testing::on_each_backend;
use crate::{Change, Durability, back_up, migrations, restore};

/// They describe one database, its coordinators or its queries, and no answer rests on them.
const LEFT_OUT: &[&str] = &[
    "adaptations",
    "cluster",
    "coordinators",
    "first_accounts",
    "gateway_sessions",
    "journals",
    "leases",
    "listings",
    "listing_uses",
    "passes",
    "audit",
    "pictures",
    "queries",
    "table_samples",
];
/// Records have these, though not whole.
const BY_CHANGES: &[&str] =
    &["counters", "epochs", "tables", "stored_tables", "stored_files", "purges"];

#[test]
fn every_table_is_replicated_unless_it_is_meant_not_to_be() {
    let whole = WHOLE.iter().map(|(table, ..)| table);
    let known = whole.chain(BY_CHANGES).chain(LEFT_OUT).copied().sorted().collect_vec();
    assert_eq!(known, migrations::tables().into_iter().sorted().collect_vec());
}

fn joined(records: &[&ReplicaRecord], most_bytes: u64) -> RecordBytes {
    let mut all = RecordBytes::default();
    for record in records {
        all.append(&record.bytes.read(0, most_bytes - all.size()).unwrap()).unwrap();
    }
    all
}

#[test]
fn a_record_of_many_frames_is_recovered_whole_or_not_at_all() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let (backup, old) = (folder.path().join("backup"), folder.path().join("old.db"));
        let (catalog, table) = with_table(location);
        back_up(location, &backup).unwrap();
        let snapshot = catalog.replica_record(None).unwrap();
        commit(&catalog, Change::Append(table), &Vec::from_iter(3..30_000)).unwrap();
        let later = catalog.replica_record(Some(snapshot.span.mark)).unwrap();
        restore(&backup, old.to_str().unwrap()).unwrap();
        let old = Catalog::open(old).unwrap();

        let (key, mut first_frame) = (old.database().read(key).unwrap(), 0);
        assert!(!frames::read_frame(&key, &later.bytes, &mut first_frame).unwrap().is_last);
        let cut = joined(&[&snapshot, &later], snapshot.bytes.size() + first_frame);
        for partial in [cut, joined(&[&later], u64::MAX), joined(&[&snapshot], 30)] {
            assert_eq!(old.recover(&partial), Err(unreadable()));
        }
        let whole = joined(&[&snapshot, &later], u64::MAX);
        assert_eq!([old.recover(&whole), old.recover(&whole)], [Ok(true), Ok(false)]);
        assert_eq!(parts(&old), parts(&catalog));
    });
}

#[test]
fn a_replica_of_a_later_layout_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (catalog, _) = with_table(folder.path().join("catalog.db").to_str().unwrap());
    catalog.database().write(Durability::Now, make_key).unwrap();
    let mut span = catalog.replica_record(None).unwrap().span;
    span.mark.commit.epoch = EpochId(1);
    let key = catalog.database().read(key).unwrap();
    let record = FrameWriter::new(key, LAYOUT + 1, span, &Default::default()).finish().unwrap();
    assert!(catalog.recover(&record).unwrap_err().message.contains("newer"));
}
