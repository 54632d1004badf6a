//! Whoever follows the catalog by its changes ends up with what a fresh start reads.

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::database::ROWS_READ;
use crate::replica_records::tests::recover;
use crate::{RecordBytes, Table};

/// All that the manifests say of the table's files.
fn gist(catalog: &Catalog, table: &Table) -> impl PartialEq + std::fmt::Debug + use<> {
    let (parts, manifests) = (parts(catalog), catalog.manifests().unwrap());
    let (manifest, index) = (&manifests.tables[&table.id], &manifests.files);
    let files = index.groups().flat_map(|it| it.1.files_from(0)).map(|id| index.get(id).cloned());
    let spent = manifests.spent_files(manifest, u64::MAX, None).collect_vec();
    let to_merge = manifest.small_files.to_merge();
    (parts, manifest.files.summary().clone(), files.collect_vec(), spent, to_merge)
}

fn change_at_random(catalog: &Catalog, table: &Arc<Table>, new: u64, dice: &mut StdRng) {
    let some = parts(catalog)[0].iter().map(|&part| id(part)).sample(dice, 2);
    match dice.random_range(0..4) {
        0 => commit(catalog, merge_of(catalog, table, some), &[new]),
        1 => {
            let changed = catalog.manifests().unwrap().files.get(some[0]).unwrap().changed;
            let holders = (0..dice.random_range(0..3)).map(|at| DiskId(new + at)).collect();
            let relisting = Relisting { table: table.id, file: some[0], changed, holders };
            catalog.manifest_store().relist(&[relisting])
        }
        _ => commit(catalog, Change::Append(table.clone()), &[new]),
    }
    .unwrap();
}

#[test]
fn a_coordinator_and_a_replica_catch_up_however_much_they_have_missed() {
    on_each_backend(|location| {
        let folder = tempfile::tempdir().unwrap();
        let [first, later, old] = ["first", "later", "old"].map(|it| folder.path().join(it));
        let ((catalog, table), other) = (with_table(location), Catalog::open(location).unwrap());
        let (mut dice, mut replica, mut head) =
            (StdRng::seed_from_u64(1), RecordBytes::default(), None);
        back_up(location, &first).unwrap();
        for step in 3..=144_u64 {
            match dice.random_range(0..20) {
                0 => _ = back_up(location, &later).unwrap(),
                1..8 => purge(&catalog, table.id),
                _ => change_at_random(&catalog, &table, step, &mut dice),
            }
            // The gaps grow, until they are longer than the log of purges.
            if step.isqrt().pow(2) == step {
                commit(&catalog, Change::Append(table.clone()), &[1000 + step]).unwrap();
                let fresh = gist(&Catalog::open(location).unwrap(), &table);
                assert_eq!(gist(&catalog, &table), fresh);
                assert_eq!(gist(&other, &table), fresh);

                let record = catalog.replica_record(head).unwrap();
                replica.append(&record.bytes.read(0, u64::MAX).unwrap()).unwrap();
                head = Some(record.span.mark);
                let old = old.with_extension(step.to_string());
                restore(&first, old.to_str().unwrap(), Some(&Default::default())).unwrap();
                let old = Catalog::open(old).unwrap();
                assert_eq!(parts(&old)[0], [1, 2]);
                assert!(recover(&old, &replica).unwrap());
                assert_eq!(gist(&old, &table), fresh);
            }
        }
    });
}

#[test]
fn the_files_of_an_earlier_revision_are_found_again() {
    on_each_backend(|location| {
        let ((catalog, table), mut dice) = (with_table(location), StdRng::seed_from_u64(2));
        let manifest = |of: &Catalog| of.manifests().unwrap().tables[&table.id].clone();
        let mut history = Vec::new();
        for step in 3..40 {
            change_at_random(&catalog, &table, step, &mut dice);
            history.push(manifest(&catalog));
        }
        let other = Catalog::open(location).unwrap();
        for then in history {
            let found =
                other.manifest_store().files_as_of(table.id, &manifest(&other), then.changed);
            assert_eq!(found.unwrap().summary(), then.files.summary());
        }
    });
}

#[test]
fn a_change_reads_as_few_rows_in_a_large_table_as_in_a_small_one() {
    let [small, large] = [10, 10_000].map(|files| {
        let folder = tempfile::tempdir().unwrap();
        let (catalog, table) = with_table(folder.path().join("catalog.db").to_str().unwrap());
        catalog.database().write(crate::Durability::Now, crate::replica_keys::make_key).unwrap();
        commit(&catalog, Change::Append(table.clone()), &Vec::from_iter(10..10 + files)).unwrap();
        assert_eq!(parts(&catalog)[0].len() as u64, 2 + files);
        let head = catalog.replica_record(None).unwrap().span.mark;

        let before = ROWS_READ.get();
        commit(&catalog, Change::Append(table.clone()), &[3]).unwrap();
        let merged = vec![id(1), id(3)];
        commit(&catalog, merge_of(&catalog, &table, merged), &[4]).unwrap();
        purge(&catalog, table.id);
        assert!(catalog.replica_record(Some(head)).unwrap().bytes.size() < 2000);
        ROWS_READ.get() - before
    });
    assert_eq!(small, large);
}
