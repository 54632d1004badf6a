mod by_changes;
mod commit_rules;
mod concurrent;
mod deleting;
mod disk_changes;
mod premises;

use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema};
use itertools::Itertools;
use pivotwell_protocol::{
    Bytes, DiskId, EpochId, File, Holder, Identity, Rows, SqlState, Stored, TableTarget, WriteId,
};
use pivotwell_snapshot::{FileShape, RowGroup, TableSnapshot, WrittenFile};

use super::*;
use crate::testing::on_each_backend;
use crate::{Commit, Scope, TableDefinition, Transaction, back_up, restore};

/// It is stored as a negative number, though not as the one that marks a settled write.
const EPOCH: EpochId = EpochId(u64::MAX - 1);
const WRITE: WriteId = WriteId { epoch: EPOCH, number: 7 };

fn id(part: u64) -> FileId {
    FileId { write: WRITE, part }
}

fn written(parts: &[u64]) -> Vec<WrittenFile> {
    let files = parts.iter().map(|&part| {
        let stored = Stored {
            id: id(part),
            checksum: u64::MAX,
            holders: vec![Arc::default()],
            ..Stored::default()
        };
        let rows = RowGroup { rows: Rows(10), decoded_size: Bytes(40), ..RowGroup::default() };
        let file = File { stored: Some(stored), ..File::default() };
        WrittenFile { file, shape: FileShape::new([rows], 1), ..WrittenFile::default() }
    });
    files.collect()
}

/// A compaction of these files, as they are now.
fn merge_of(catalog: &Catalog, table: &Arc<crate::Table>, files: Vec<FileId>) -> Change {
    let manifests = catalog.refresh().and_then(|()| catalog.manifests()).unwrap();
    let entries = files.into_iter().map(|id| manifests.files.get(id).unwrap().entry.clone());
    let merged = TableSnapshot::inline(entries.collect(), Default::default());
    Change::Merge { table: table.clone(), merged, sorted: None }
}

fn checked_now(catalog: &Catalog) -> Checked {
    catalog.refresh().unwrap();
    Checked { write: WRITE, revision: catalog.manifests().unwrap().revision }
}

pub fn commit(catalog: &Catalog, change: Change, parts: &[u64]) -> Result<()> {
    commit_as(catalog, checked_now(catalog), change, parts)
}

fn commit_as(catalog: &Catalog, checked: Checked, change: Change, parts: &[u64]) -> Result<()> {
    let (files, catalog) = (written(parts), catalog.begin(Scope::Statement));
    let term = Some(catalog.begin_query("", "", "")?);
    let shared = files.iter().cloned().map(Arc::new).collect();
    catalog.write(change, shared, Clone::clone, Default::default())?;
    let files = catalog.written().into_keys().map(|table| (table, files.clone())).collect();
    catalog.commit(&Commit { writes: vec![checked], term, files, ..Commit::default() })
}

/// A catalog with the table `t`, of the files 1 and 2.
pub fn with_table(location: &str) -> (Catalog, Arc<crate::Table>) {
    let catalog = Catalog::open(location).unwrap();
    catalog.open_epoch(EPOCH).unwrap();
    catalog.manifest_store().note_disks(&[Arc::default()], &[]).unwrap();
    let schema = Arc::new(Schema::new(vec![Field::new("x", DataType::Int32, true)]));
    let definition = TableDefinition::stored("t".into(), schema);
    let layout = Layout { copies: 1, rules: vec![ColumnRule::default()], ..Layout::default() };
    commit(
        &catalog,
        Change::Create { definition, layout: layout.into(), replace: false, keeps_copies: false },
        &[1, 2],
    )
    .unwrap();
    let table = catalog.existing_table("t").unwrap();
    (catalog, table)
}

/// The files of the one table, and then all that are kept.
pub fn parts(catalog: &Catalog) -> [Vec<u64>; 2] {
    catalog.refresh().unwrap();
    let manifests = catalog.manifests().unwrap();
    let manifest = manifests.tables.values().next().unwrap();
    let in_use = manifest.files.iter().filter_map(|entry| entry.stored_id()).collect_vec();
    let replaced = manifest.all_replaced().map(|(_, id)| id);
    let kept = in_use.iter().chain(replaced).map(|id| id.part).sorted().collect();
    [in_use.iter().map(|id| id.part).collect(), kept]
}

/// Asks for all files to be purged, and checks that just those go which memory takes for spent.
pub fn purge(catalog: &Catalog, table: i64) {
    let (manifests, store) =
        (catalog.refresh().and_then(|()| catalog.manifests()).unwrap(), catalog.manifest_store());
    let all =
        |of: &Manifests| of.files.groups().flat_map(|it| it.1.files_from(0)).sorted().collect_vec();
    let spent = manifests
        .spent_files(
            &manifests.tables[&table],
            u64::MAX >> 1,
            manifests.tables[&table].retained.oldest_ended,
        )
        .collect_vec();
    let mut listed = all(&manifests);
    store.purge(table, u64::MAX >> 1, &listed).unwrap();
    listed.retain(|id| !spent.contains(id));
    assert_eq!(all(&catalog.manifests().unwrap()), listed);
}

#[test]
fn another_coordinator_sees_each_row_once_whatever_it_has_missed() {
    on_each_backend(|location| {
        let ((catalog, table), other) = (with_table(location), Catalog::open(location).unwrap());
        assert_eq!(parts(&other)[0], [1, 2]);
        let merge = |merged| merge_of(&catalog, &table, merged);
        commit(&catalog, merge(vec![id(1), id(2)]), &[3]).unwrap();
        let twice = commit(&other, merge(vec![id(3), id(2)]), &[4]).unwrap_err();
        assert_eq!(twice.state, SqlState::SERIALIZATION_FAILURE);
        assert_eq!(parts(&catalog), [vec![3], vec![1, 2, 3]]);
        purge(&catalog, table.id);
        commit(&catalog, Change::Append(table), &[5]).unwrap();
        assert_eq!(parts(&other), [[3, 5], [3, 5]]);
    });
}

#[test]
fn an_epoch_that_was_given_up_commits_nothing_and_a_stale_list_of_holders_is_ignored() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let holders = || catalog.manifests().unwrap().files.get(id(1)).cloned().unwrap();
        let changed = holders().changed;
        for disk in [7, 8] {
            let holders = vec![DiskId(disk)];
            catalog
                .manifest_store()
                .relist(&[Relisting { table: table.id, file: id(1), changed, holders }])
                .unwrap();
        }
        assert_eq!(holders().holders(), [DiskId(7)]);

        catalog.close_silent_epochs(&catalog.signs_of_life().unwrap()).unwrap();
        assert!(!catalog.report_activity(EPOCH, &Default::default()).unwrap());
        assert!(commit(&catalog, Change::Append(table), &[3]).is_err());
        assert_eq!(parts(&catalog)[0], [1, 2]);
    });
}

#[test]
fn a_backup_keeps_its_files_through_a_merge_and_restores_into_either_database() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let (first, backup) = (folder.path().join("first.db"), folder.path().join("backup"));
        let (catalog, table) = with_table(first.to_str().unwrap());
        catalog.begin_query("an application", "a user", "SELECT 1").unwrap();
        back_up(first.to_str().unwrap(), &backup).unwrap();
        commit(&catalog, Change::Append(table.clone()), &[3]).unwrap();
        let merged = vec![id(2), id(3)];
        commit(&catalog, merge_of(&catalog, &table, merged), &[4]).unwrap();
        purge(&catalog, table.id);
        assert_eq!(parts(&catalog), [vec![1, 4], vec![1, 2, 4]]);

        restore(&backup, location, Some(&Default::default())).unwrap();
        let restored = Catalog::open(location).unwrap();
        assert_eq!((parts(&restored)[0].clone(), restored.tables()), (vec![1, 2], vec![table]));
        let latest = catalog.epochs().unwrap().last_commit().unwrap();
        assert!(!restored.epochs().unwrap().account_for(latest));
        assert!(restore(&backup, location, Some(&Default::default())).is_err());
        back_up(location, &backup).unwrap();
    });
}

#[test]
fn ops5_a_restored_copy_knows_no_living_coordinator_of_the_original() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let (first, backup) = (folder.path().join("first.db"), folder.path().join("backup"));
        let original = Catalog::open(&first).unwrap();
        original.join(crate::Member::default()).unwrap();
        back_up(first.to_str().unwrap(), &backup).unwrap();

        restore(&backup, location, Some(&Default::default())).unwrap();
        let copy = Catalog::open(location).unwrap();
        let own = copy.join(crate::Member { name: "trial".into(), ..Default::default() }).unwrap();
        let alive = copy.roll().unwrap().coordinators.into_iter().filter(|it| !it.gone);
        assert_eq!(Vec::from_iter(alive.map(|it| it.id)), [own]);
    });
}

#[test]
fn no_commit_lists_a_disk_that_has_changed_since_the_write_looked() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let successor = Arc::new(Holder { disk: DiskId(9), ..Holder::default() });
        let changes: [&dyn Fn() -> Result<()>; 4] = [
            &|| catalog.manifest_store().note_changes_of(&[Arc::default()]),
            &|| catalog.manifest_store().note_changes_of(std::slice::from_ref(&successor)),
            &|| catalog.set_retiring("", true, &Identity::trusted("ada").into()),
            &|| catalog.manifest_store().note_disks(&[], &[DiskId::default()]),
        ];
        for change in changes {
            let checked = checked_now(&catalog);
            change().unwrap();
            let outcome = commit_as(&catalog, checked, Change::Append(table.clone()), &[3]);
            assert_eq!(outcome, Err(disks_changed()));
            catalog.set_retiring("", false, &Identity::trusted("ada").into()).unwrap();
        }
        assert_eq!(parts(&catalog)[0], [1, 2]);
    });
}

#[test]
fn a_commit_takes_its_files_over_from_the_manifest_of_its_write() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let held = || {
            let manifests = catalog.manifests().unwrap();
            manifests.tables.range(..0).map(|(_, it)| it.files.summary().files).sum::<u64>()
        };
        for parts in [[3, 4], [4, 5]] {
            let target = TableTarget {
                sample_rows: None,
                write: WRITE,
                table: "t".into(),
                copies: 1,
                row_order: Default::default(),
            };
            catalog.manifest_store().hold(&[(target, written(&parts))]).unwrap();
        }
        assert_eq!(held(), 3);
        commit(&catalog, Change::Append(table), &[3, 5]).unwrap();
        assert_eq!((held(), parts(&catalog)[1].clone()), (0, vec![1, 2, 3, 5]));
    });
}

#[test]
fn a_dropped_table_is_kept_for_two_backups() {
    on_each_backend(|location| {
        let (folder, (catalog, table)) = (tempfile::tempdir().unwrap(), with_table(location));
        let backup = folder.path().join("backup");
        back_up(location, &backup).unwrap();
        commit(&catalog, Change::Append(table.clone()), &[3]).unwrap();
        catalog.drop_tables(&["t".into()], false).unwrap();
        catalog.note_dropped(EPOCH).unwrap();
        for _ in 0..2 {
            purge(&catalog, table.id);
            assert_eq!(parts(&catalog)[1], [1, 2]);
            back_up(location, &backup).unwrap();
        }
        purge(&catalog, table.id);
        assert!(catalog.manifests().unwrap().tables.is_empty());
    });
}

#[test]
fn an_epoch_stays_open_while_its_coordinator_renews_its_lease() {
    on_each_backend(|location| {
        let (catalog, _) = with_table(location);
        catalog.join(crate::Member::default()).unwrap();
        let long_ago = |db: &Transaction| db.execute("UPDATE epochs SET heard_at = 0", &[]);
        catalog.database().write(crate::Durability::Now, long_ago).unwrap();
        let before = catalog.signs_of_life().unwrap();
        std::thread::sleep(Duration::from_millis(5));
        catalog.renew(0, &[]).unwrap();
        catalog.close_silent_epochs(&before).unwrap();
        assert!(catalog.report_activity(EPOCH, &Default::default()).unwrap());
    });
}

#[test]
fn led11_an_epoch_is_succeeded_once_its_coordinator_has_started_again() {
    on_each_backend(|location| {
        let start = |name: &str, epoch| {
            let catalog = Catalog::open(location).unwrap();
            catalog.open_epoch(EpochId(epoch)).unwrap();
            catalog.join(crate::Member { name: name.into(), ..Default::default() }).unwrap();
            catalog
        };
        let (first, other) = (start("a", 1), start("b", 2));
        assert_eq!(other.succeeded_epochs().unwrap(), []);
        start("a", 3);
        assert_eq!(other.succeeded_epochs().unwrap(), [EpochId(1)]);
        first.renew(0, &[]).unwrap();
        assert_eq!(other.succeeded_epochs().unwrap(), []);
    });
}
