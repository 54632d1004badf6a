//! Proves by bounds that some keys occur only in one set of positions.

use pivotwell_protocol::{FieldId, Span};

use super::FileTree;
use crate::{ColumnBounds, Positions, Wanted, few_spans, merge_spans};

/// These bound the effort. Keys that would take more are left unproved.
const MOST_FILES: usize = 256;
const MOST_TESTS: usize = 1024;

impl FileTree {
    /// Spans in which no row but those at `positions` has its value of the column, in ascending order.
    /// The answer depends only on the tree and the arguments, so every attempt at a slice gets the same.
    pub fn keys_only_at(&self, field: FieldId, positions: &Positions) -> Vec<Span> {
        self.keys_not_in(field, positions, &Positions::from(self.positions()).without(positions))
    }

    /// Those of the keys at `positions` that no row `elsewhere` has.
    pub fn keys_not_in(
        &self,
        field: FieldId,
        positions: &Positions,
        elsewhere: &Positions,
    ) -> Vec<Span> {
        let pieces = self.pieces(positions.ranges()).take(MOST_FILES);
        let own = pieces.flat_map(|it| few_spans(it.spans_by_section(field).flat_map(|it| it.1)));
        let mut proved = Vec::new();
        for values in merge_spans(own) {
            let bounds = ColumnBounds { values, may_have_null: false, may_have_nan: false };
            let rivals = self.sift(elsewhere, &Wanted::from_iter([(field, bounds)]), MOST_TESTS);
            if self.pieces(rivals.ranges()).nth(MOST_FILES).is_some() {
                break;
            }
            proved.extend(without(values, &self.spans_of(field, &rivals)));
        }
        proved
    }
}

/// What is left of `span` between the `holes`, which are in ascending order.
fn without(span: Span, holes: &[Span]) -> Vec<Span> {
    let (mut left, mut next) = (Vec::new(), Some(span.least));
    for hole in holes.iter().filter(|hole| hole.meets(span)) {
        let before = next.filter(|&least| least < hole.least);
        left.extend(before.map(|least| Span { least, most: hole.least - 1 }));
        next = hole.most.checked_add(1).filter(|&least| least <= span.most);
    }
    left.extend(next.map(|least| Span { least, most: span.most }));
    left
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, Rows, Zone, ZoneKey};
    use proptest::prelude::*;

    use super::*;
    use crate::{ListedFile, TableSnapshot};

    proptest! {
        #[test]
        fn a_key_is_proved_exactly_if_no_row_group_outside_the_slice_can_have_it(
            groups in prop::collection::vec(prop::option::weighted(0.98, (0..90u128, 0..9u128)), 1..30),
            ranges in prop::collection::vec((0..60u64, 0..20u64), 1..4),
        ) {
            let span = |group: &Option<_>| group.map(|(least, width)| Span { least, most: least + width });
            let files = groups.chunks(4).map(|groups| ListedFile {
                file: Default::default(),
                row_groups: vec![(Rows(2), Bytes(2)); groups.len()],
                zones: groups.iter().map(|it| Zone(Vec::from_iter(span(it).map(|it| (ZoneKey(1), it))))).collect(),
            });
            let table = TableSnapshot::of_listing(&Vec::from_iter(files));
            let slice: Positions = ranges.into_iter().map(|(start, rows)| start..start + rows).collect();
            let slice: Positions = slice.within(table.files().positions()).collect();
            let proved = table.files().keys_only_at(FieldId(0), &slice);
            for key in (0..100).map(|key| Span { least: key, most: key }) {
                let may_have = |&row: &u64| span(&groups[row as usize / 2]).is_none_or(|it| it.meets(key));
                let rows = table.files().positions().filter(may_have);
                let (inside, outside): (Vec<_>, Vec<_>) = rows.partition(|&row| slice.within(row..row + 1).count() > 0);
                if !inside.is_empty() || !outside.is_empty() {
                    prop_assert_eq!(proved.iter().any(|it| it.meets(key)), outside.is_empty());
                }
            }
        }
    }
}
