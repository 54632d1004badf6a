//! Inserts that commit together, or after others that they have not seen.

use std::thread;

use pivotwell_protocol::{FieldId, Span};
use pivotwell_snapshot::ColumnBounds;

use super::*;
use crate::{Durability, QueryChange, QueryState, Table, keys_conflict};

/// With the empty table `k`, whose one column is its key.
pub(super) fn with_key(location: &str, column: Field) -> (Catalog, Arc<Table>) {
    let (catalog, _) = with_table(location);
    let definition = TableDefinition::stored("k".into(), Arc::new(Schema::new(vec![column])));
    let (rules, fields) = (vec![ColumnRule::default()], Fields::numbered(1));
    let constraints = Constraints { keys: vec![vec![0]], ..Constraints::default() };
    let layout = Layout { copies: 1, rules, constraints, fields, ..Layout::default() }.into();
    let create = Change::Create { definition, layout, replace: false, keeps_copies: false };
    commit(&catalog, create, &[]).unwrap();
    let table = catalog.existing_table("k").unwrap();
    (catalog, table)
}

/// A write of one file whose keys lie between these two, and have been checked as of now.
pub(super) fn prepare(
    catalog: &Catalog,
    change: Change,
    part: u64,
    [least, most]: [u128; 2],
) -> (Catalog, Commit) {
    prepare_in(catalog.begin(Scope::Statement), change, part, [least, most])
}

/// The same, as the last statement of the transaction `own`.
pub(super) fn prepare_in(
    own: Catalog,
    change: Change,
    part: u64,
    [least, most]: [u128; 2],
) -> (Catalog, Commit) {
    let catalog = &own.outside();
    let checked = checked_now(catalog);
    let bounds = [(FieldId(1), ColumnBounds::nullable(Span { least, most }))].into_iter().collect();
    let shape = FileShape::new(
        [RowGroup { rows: Rows(rows_of(&change)), decoded_size: Bytes(1), bounds }],
        1,
    );
    let file = WrittenFile { shape, ..written(&[part]).remove(0) };
    let as_of = AsOf { revision: checked.revision, ..AsOf::default() };
    own.write(change, vec![file.into()], Clone::clone, (vec![], vec![], as_of)).unwrap();
    let files = own
        .written()
        .into_iter()
        .map(|(table, it)| (table, vec![(*it.files[0]).clone()]))
        .collect();
    let term = Some(catalog.begin_query("", "", "").unwrap());
    (own, Commit { writes: vec![checked], term, files, ..Commit::default() })
}

fn rows_of(change: &Change) -> u64 {
    if let Change::Merge { merged, .. } = change { merged.files().summary().rows.0 } else { 2 }
}

pub(super) fn finish((catalog, commit): &(Catalog, Commit)) -> Result<()> {
    catalog.commit(commit)
}

/// The first commits by itself, and all others as one group.
pub(super) fn finish_together(catalog: &Catalog, writes: &[(Catalog, Commit)]) -> Vec<Result<()>> {
    thread::scope(|scope| {
        let mut threads = Vec::new();
        let while_the_database_is_busy = |_: &Transaction| {
            for (ahead, write) in writes.iter().enumerate() {
                threads.push(scope.spawn(|| finish(write)));
                while catalog.0.inserts.requests() <= ahead {
                    thread::yield_now();
                }
            }
            Ok(())
        };
        catalog.database().write(Durability::Now, while_the_database_is_busy).unwrap();
        threads.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn keys_are_in_doubt_only_if_a_newer_file_may_have_one() {
    on_each_backend(|location| {
        let (catalog, table) = with_key(location, Field::new("x", DataType::Int32, true));
        let insert = |part, keys| prepare(&catalog, Change::Append(table.clone()), part, keys);
        finish(&insert(10, [1, 2])).unwrap();
        let [apart, same, across_merge, same_as_merged, after_purge] =
            [(11, [20, 21]), (12, [89, 90]), (13, [30, 31]), (14, [91, 99]), (15, [40, 41])]
                .map(|(part, keys)| insert(part, keys));
        finish(&insert(16, [90, 91])).unwrap();
        assert_eq!([&apart, &same].map(finish), [Ok(()), Err(keys_conflict())]);

        let merge = merge_of(&catalog, &table, vec![id(10), id(16)]);
        finish(&prepare(&catalog, merge, 17, [1, 91])).unwrap();
        assert_eq!([&across_merge, &same_as_merged].map(finish), [Ok(()), Err(keys_conflict())]);
        purge(&catalog, table.id);
        assert_eq!(finish(&after_purge), Err(keys_conflict()));
    });
}

#[test]
fn the_bounds_of_padded_text_clear_no_key() {
    let folder = tempfile::tempdir().unwrap();
    let padded = [("pivotwell.type".to_owned(), "bpchar".to_owned())];
    let column = Field::new("x", DataType::Utf8View, true).with_metadata(padded.into());
    let (catalog, table) = with_key(folder.path().join("catalog.db").to_str().unwrap(), column);
    let both = [(10, [1, 2]), (11, [3, 4])]
        .map(|(part, keys)| prepare(&catalog, Change::Append(table.clone()), part, keys));
    assert_eq!(both.each_ref().map(finish), [Ok(()), Err(keys_conflict())]);
}

#[test]
fn inserts_that_wait_share_a_revision_and_those_that_are_refused_leave_nothing() {
    on_each_backend(|location| {
        let (catalog, table) = with_key(location, Field::new("x", DataType::Int32, true));
        // The third repeats a key of the second. The fourth is cancelled, so the fifth may have its keys.
        let inserts = [(10, [1, 2]), (11, [3, 4]), (12, [4, 5]), (13, [7, 8]), (14, [5, 8])]
            .map(|(part, keys)| prepare(&catalog, Change::Append(table.clone()), part, keys));
        let error = Some(pivotwell_protocol::Error::cancelled());
        let cancel = QueryChange::End { totals: Default::default(), error };
        catalog.record_now(inserts[3].1.term.unwrap(), cancel).unwrap();
        let outcomes = finish_together(&catalog, &inserts).iter().map(Result::is_ok).collect_vec();
        assert_eq!(outcomes, [true, true, false, false, true]);
        let manifests = catalog.manifests().unwrap();
        let files = manifests.tables[&table.id].files.iter().collect_vec();
        assert!(files.iter().map(|it| it.stored_id()).eq([10, 11, 14].map(id).map(Some)));
        assert!(files[0].added < files[1].added && files[1].added == files[2].added);
        let refused = catalog.query(inserts[2].1.term.unwrap().query).unwrap().unwrap();
        assert_eq!(refused.state, QueryState::Running);
    });
}
