use pivotwell_protocol::{CommitId, DiskId, EpochId, Holder};

use super::*;
use crate::manifests::tests::{commit, parts, with_table};
use crate::replica_keys::make_key;
use crate::testing::on_each_backend;
use crate::{Change, Durability, UserChange, UserOptions, back_up, migrations, restore};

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
    "query_warnings",
    "table_samples",
];
/// Records have these, though not whole.
const BY_CHANGES: &[&str] = &[
    "counters",
    "epochs",
    "tables",
    "stored_tables",
    "stored_files",
    "table_versions",
    "loaded_files",
    "purges",
];

#[test]
fn every_table_is_replicated_unless_it_is_meant_not_to_be() {
    let whole = WHOLE.iter().map(|(table, ..)| table);
    let known = whole.chain(BY_CHANGES).chain(LEFT_OUT).copied().sorted().collect_vec();
    assert_eq!(known, migrations::tables().into_iter().sorted().collect_vec());
}

pub fn recover(catalog: &Catalog, replica: &RecordBytes) -> Result<bool> {
    catalog.recover(&catalog.open_replica(replica)?)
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
        restore(&backup, old.to_str().unwrap(), Some(&Default::default())).unwrap();
        let old = Catalog::open(old).unwrap();

        let (mut keys, mut first_frame) = (old.database().read(Keys::read).unwrap(), 0);
        assert!(!frames::read_frame(&mut keys, &later.bytes, &mut first_frame).unwrap().is_last);
        let cut = joined(&[&snapshot, &later], snapshot.bytes.size() + first_frame);
        for partial in [cut, joined(&[&later], u64::MAX), joined(&[&snapshot], 30)] {
            assert_eq!(recover(&old, &partial), Err(unreadable()));
        }
        let whole = joined(&[&snapshot, &later], u64::MAX);
        assert_eq!([recover(&old, &whole), recover(&old, &whole)], [Ok(true), Ok(false)]);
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
    let keys = catalog.database().read(Keys::read).unwrap();
    let record =
        FrameWriter::new(keys, LAYOUT + 1, span, &Default::default()).unwrap().finish().unwrap();
    assert!(recover(&catalog, &record).unwrap_err().message.contains("newer"));
}

/// The catalog that a backup of `location` gives, as it is now.
fn restored(location: &str, folder: &std::path::Path) -> Catalog {
    let (backup, old) = (folder.join("backup"), folder.join("old.db"));
    back_up(location, &backup)
        .and_then(|_| restore(&backup, old.to_str().unwrap(), Some(&Default::default())))
        .unwrap();
    Catalog::open(old).unwrap()
}

#[test]
fn frames_follow_the_wrapped_key_and_carry_what_was_given_up_forced_and_forgotten() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let (catalog, table) = with_table(location);
        catalog.cluster_id().unwrap();
        let verifier = Some(Some("v".into()));
        let options = UserOptions { verifier, admin: Some(true), can_log_in: None };
        catalog.change_users(&UserChange::Create { name: "root".into(), options }).unwrap();
        let old = restored(location, folder.path());
        // So it can read the frames only by the users' secret.
        let sql = "UPDATE secrets SET value = $1 WHERE name = 'archive'";
        old.database()
            .write(Durability::Now, |db| db.execute(sql, &values![vec![7_u8; 32]]))
            .unwrap();
        let snapshot = catalog.replica_record(None).unwrap();

        let lost = CommitId { revision: 1000, epoch: EpochId(5) };
        catalog.give_up_unconfirmed(&[lost], catalog.period()).unwrap();
        catalog.note_doubtful_proof().unwrap();
        let gone = Holder { disk: DiskId(9), name: "gone".into(), ..Holder::default() };
        catalog.manifest_store().note_disks(&[gone.into()], &[DiskId(9)]).unwrap();
        commit(&catalog, Change::Append(table), &[3]).unwrap();
        let later = catalog.replica_record(Some(snapshot.span.mark)).unwrap();
        assert!(later.span.since > 0);

        let replica = joined(&[&snapshot, &later], u64::MAX);
        let forced_at = catalog.commit_history().unwrap().forced_at;
        assert_eq!(old.open_replica(&replica).unwrap().history.forced_at, forced_at);
        assert_eq!(recover(&old, &replica), Ok(true));
        let history = old.commit_history().unwrap();
        assert!(history.epochs.account_for(lost) && !history.epochs.have(lost));
        assert!(history.epochs.0.values().all(|it| it.closed));
        assert_eq!((history.forced_at, old.is_former_worker("gone")), (forced_at, Ok(true)));
    });
}

#[test]
fn a_replica_from_before_forced_commits_were_recorded_counts_as_forced() {
    let folder = tempfile::tempdir().unwrap();
    let location = folder.path().join("catalog.db");
    let (catalog, table) = with_table(location.to_str().unwrap());
    let old = restored(location.to_str().unwrap(), folder.path());
    let gone = Holder { disk: DiskId(9), name: "gone".into(), ..Holder::default() };
    old.manifest_store().note_disks(&[gone.into()], &[DiskId(9)]).unwrap();
    commit(&catalog, Change::Append(table), &[3]).unwrap();
    let ReplicaRecord { span, epochs, .. } = catalog.replica_record(None).unwrap();
    let keys = catalog.database().read(Keys::read).unwrap();
    let replica = FrameWriter::new(keys, 24, span, &epochs).unwrap().finish().unwrap();

    assert_eq!(old.open_replica(&replica).unwrap().history.forced_at, u64::MAX);
    let revision = old.revision();
    assert_eq!(recover(&old, &replica), Ok(true));
    assert!(old.commit_history().unwrap().forced_at > revision);
    assert_eq!(old.is_former_worker("gone"), Ok(true));
}
