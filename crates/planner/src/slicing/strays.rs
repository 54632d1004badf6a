//! Gives each slice of a scan the strays that lie in its range of keys.
//!
//! A file of strays spans the keys of about a hundred other files. A slice of strays alone would so have to
//! read a hundred slices' worth of the table that it is joined with in place.

use std::collections::BTreeMap;
use std::ops::Range;

use pivotwell_protocol::{FieldId, Span};
use pivotwell_snapshot::{ColumnBounds, FileTree, Positions, Wanted, few_spans, room_of};

use crate::table_rows::{LONGEST_ORDER, TableRows, order_bytes};

/// These bound the effort to find the strays of one range of keys.
const MOST_TESTS: usize = 512;
const MOST_FILES: usize = 32;
/// A slice takes no section that spans so many times its own keys.
const TOO_WIDE: f64 = 8.0;

/// The strays that no slice has taken yet.
#[derive(Clone, Debug, Default)]
pub(super) struct Strays {
    key: Option<FieldId>,
    /// Those that it began with.
    all: Positions,
    /// The end of each range, by its start.
    left: BTreeMap<u64, u64>,
    rows_left: u64,
}

impl Strays {
    pub fn among(rows: &TableRows, candidates: &Positions) -> Self {
        let all: Positions = rows.strays().ranges().flat_map(|it| candidates.within(it)).collect();
        let middle = all.nth(all.len() / 2).map(|position| position..position + 1);
        let key =
            rows.files().pieces(middle.into_iter()).find_map(|piece| piece.entry.record.strays_of);
        let left = all.ranges().map(|range| (range.start, range.end)).collect();
        Self { key, left, rows_left: all.len(), all }
    }

    pub fn left(&self) -> impl Iterator<Item = Range<u64>> {
        self.left.iter().map(|(&start, &end)| start..end)
    }

    pub fn rows_left(&self) -> u64 {
        self.rows_left
    }

    /// Takes the sections whose keys lie mostly among those of the rows at `slice`.
    pub fn take_for(&mut self, files: &FileTree, slice: &Positions) -> Positions {
        let Some(key) = self.key.filter(|_| self.rows_left > 0) else {
            return Positions::default();
        };
        let (mut taken, mut room) = (Vec::new(), LONGEST_ORDER / 4);
        // A slice of rows in no order would otherwise take all strays of the table.
        let fewest_left = self.rows_left.saturating_sub(slice.len());
        for values in few_spans(files.spans_of(key, slice)) {
            let bounds = ColumnBounds { values, may_have_null: false, may_have_nan: false };
            let near = files.sift(&self.all, &Wanted::from_iter([(key, bounds)]), MOST_TESTS);
            for piece in files.pieces(near.ranges()).take(MOST_FILES) {
                let Some(rest) = room.checked_sub(order_bytes(piece.entry)) else { continue };
                room = rest;
                for (rows, spans) in piece.spans_by_section(key) {
                    if self.rows_left > fewest_left && belongs_to(&spans, values) {
                        self.take(rows, &mut taken);
                    }
                }
            }
        }
        taken.into_iter().collect()
    }

    fn take(&mut self, wanted: Range<u64>, taken: &mut Vec<Range<u64>>) {
        while let Some((&start, &end)) = self.left.range(..wanted.end).next_back()
            && end > wanted.start
        {
            let common = start.max(wanted.start)..end.min(wanted.end);
            self.left.remove(&start);
            let around = [(start, common.start), (common.end, end)];
            self.left.extend(around.into_iter().filter(|(start, end)| start < end));
            self.rows_left -= common.end - common.start;
            taken.push(common);
        }
    }
}

/// A section that straddles two slices goes to the one that has its middle key.
fn belongs_to(section: &[Span], slice: Span) -> bool {
    let around = section.iter().copied().fold(Span::NONE, Span::and);
    (slice.least..=slice.most).contains(&around.least.midpoint(around.most))
        && room_of(section) <= TOO_WIDE * slice.room()
}
