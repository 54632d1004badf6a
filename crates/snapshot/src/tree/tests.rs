use std::collections::HashSet;
use std::ops::Range;

use pivotwell_protocol::{FieldId, FileId, Span};
use proptest::prelude::*;

use super::*;
use crate::{ColumnBounds, FileRecord, FileShape, FileSource, Positions, RowGroup, Wanted};

const GROUP_ROWS: u64 = 3;

fn between(least: u64, most: u64) -> [(FieldId, ColumnBounds); 1] {
    let values = Span { least: least.into(), most: most.into() };
    [(FieldId(1), ColumnBounds { values, may_have_null: false, may_have_nan: false })]
}

/// Row group `n` of the file has just the value `value + n`.
fn entry(start: u64, value: u64, row_groups: u64) -> Arc<FileEntry> {
    let group = |n| RowGroup {
        rows: Rows(GROUP_ROWS),
        decoded_size: Bytes(8),
        bounds: between(value + n, value + n).into_iter().collect(),
    };
    let source = FileSource::Stored { id: FileId::default(), checksum: value };
    let record = FileRecord::new(source, Bytes(1), FileShape::new((0..row_groups).map(group), 8));
    let record = FileRecord { start: start.into(), ..record };
    Arc::new(FileEntry { record, added: start / 100, ordinal: 0, deleted: None })
}

fn values_of(entry: &FileEntry) -> Range<u64> {
    let FileSource::Stored { checksum: first, .. } = entry.record.source else { unreachable!() };
    first..first + entry.record.shape.row_groups()
}

fn ordered(files: u64) -> FileTree {
    (0..files).map(|at| entry(at, 2 * at, 2)).collect()
}

fn nodes(node: &Arc<Node>) -> HashSet<*const Node> {
    node.children.iter().flat_map(nodes).chain([Arc::as_ptr(node)]).collect()
}

type Edit = (Vec<u64>, Vec<(u64, u64, u64)>);

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let added = prop::collection::vec((0..1500u64, 0..40u64, 0..4u64), 0..400);
    let run = (0..1500u64, 0..1500u64).prop_map(|(start, end)| Vec::from_iter(start..end));
    let removed = prop_oneof![prop::collection::vec(0..1500u64, 0..40), run];
    let few = prop::collection::vec((0..1500u64, 0..40u64, 0..4u64), 0..3);
    prop::collection::vec((removed, prop_oneof![added, few]), 1..8)
}

proptest! {
    #[test]
    fn any_edits_give_the_tree_and_the_answers_of_a_plain_list(
        edits in edits(),
        (least, width) in (0..200u64, 0..30u64),
        (start, end) in (0..2000u64, 0..4000u64),
        most_tests in 0..200usize,
    ) {
        let (mut tree, mut plain) = (FileTree::default(), BTreeMap::new());
        for (removed, added) in edits {
            let removed: Vec<_> = removed.into_iter().map(|at| entry(at, 0, 0).key()).collect();
            let added = added.into_iter().map(|(at, noise, groups)| entry(at, at / 10 + noise, groups));
            let added: Vec<_> = added.collect();
            removed.iter().for_each(|key| drop(plain.remove(key)));
            plain.extend(added.iter().map(|entry| (entry.key(), entry.clone())));
            tree = tree.apply(&removed, added);
            prop_assert!(removed.iter().all(|&key| tree.get(key) == plain.get(&key)));
            prop_assert!(tree.0 == FileTree::from_iter(plain.values().cloned()).0, "another shape");
        }
        prop_assert!(tree.iter().eq(plain.values()));
        prop_assert!(plain.iter().all(|(&key, entry)| tree.get(key) == Some(entry)));

        // By position, each row's value and file.
        let groups = plain.values().flat_map(|it| values_of(it).map(move |value| (value, it)));
        let rows: Vec<_> = groups.flat_map(|it| [it; GROUP_ROWS as usize]).collect();
        let range = start..end.min(rows.len() as u64);
        let found = tree.pieces(std::iter::once(range.clone()));
        let found = found.flat_map(|it| it.positions.map(move |at| (at, it.entry)));
        prop_assert!(found.eq(range.clone().map(|at| (at, rows[at as usize].1))));

        let wanted = Wanted::from_iter(between(least, least + width));
        let is_wanted = |value: u64| (least..=least + width).contains(&value);
        let new = plain.values().filter(|it| it.added >= 5 && values_of(it).any(is_wanted));
        prop_assert!(tree.matching(&wanted, 5).eq(new));
        let exact = range.clone().filter(|&at| is_wanted(rows[at as usize].0));
        let exact: Positions = exact.map(|at| at..at + 1).collect();
        let within = Positions::from(range);
        prop_assert_eq!(&tree.sift(&within, &wanted, usize::MAX), &exact);
        let rough = tree.sift(&within, &wanted, most_tests);
        prop_assert!(exact.without(&rough).is_empty() && rough.without(&within).is_empty());
    }
}

#[test]
fn an_edit_makes_new_nodes_only_along_its_paths() {
    let before = ordered(50_000);
    let after = before.apply(&[entry(777, 0, 0).key()], vec![entry(50_000, 0, 1)]);
    assert!(nodes(&before.0).len() > 3_000);
    assert!((&nodes(&after.0) - &nodes(&before.0)).len() <= 2 * (after.0.height + 1));
    assert_ne!(before.summary().digest, after.summary().digest);
}

#[test]
fn a_few_tests_find_a_wide_range_of_an_ordered_column_exactly() {
    let tree = ordered(50_000);
    let kept = tree.sift(&tree.positions().into(), &Wanted::from_iter(between(1_001, 90_000)), 300);
    assert_eq!(kept, Positions::from(1_001 * GROUP_ROWS..90_001 * GROUP_ROWS));
}
