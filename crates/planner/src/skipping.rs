//! Leaves out the files and row groups that a scan's filters rule out, before they become slices.
//!
//! So a lookup in a huge table is one task, and a range of it is spread evenly over the slots.
//! Each slice still answers for its part of what was left out, which keeps its counts a fair sample
//! of the whole table.

use pivotwell_protocol::{Blocks, ColumnId, Span};
use pivotwell_snapshot::{ColumnBounds, Positions, Wanted};

use crate::estimates::Estimates;
use crate::plan::Scan;
use crate::slicing::{Portion, divide};

/// One event tests no level of a table's tree that has more candidates than this. Where bounds rule
/// out so little from above, the files are tested as their slices are cut.
const MOST_TESTS: usize = 4096;

impl Estimates {
    /// Where the values of a row must lie, if it is to pass the scan's filters.
    fn confinements(&self, scan: &Scan) -> impl Iterator<Item = (ColumnId, Span)> {
        let written = scan.filters.iter().filter_map(|&filter| self.expr(filter).confines);
        let learned =
            scan.runtime_filters.iter().map(|it| (it.column, self.span_of(&it.side, it.key)));
        written.chain(learned).chain(scan.spans.iter().map(|(pair, &span)| (pair.0, span)))
    }

    /// The same, for the columns that the files have bounds for.
    pub(crate) fn wanted(&self, scan: &Scan) -> Wanted {
        let bounds = |(column, values): (ColumnId, _)| {
            let field = self.field_of(scan, column)?;
            Some((field, ColumnBounds { values, may_have_null: false, may_have_nan: true }))
        };
        self.confinements(scan).filter_map(bounds).collect()
    }

    /// The positions that may have to be read. It takes a bounded time, and so may keep too many.
    pub(crate) fn sift(&self, scan: &Scan) -> Positions {
        let sifted = scan.rows.files().sift(scan.rows.positions(), &self.wanted(scan), MOST_TESTS);
        let fetches = scan.runtime_filters.iter().filter(|it| self.is_row_position(it.column));
        fetches.fold(sifted, |sifted, filter| {
            let Span { least, most } = self.span_of(&filter.side, filter.key);
            sifted.within(position_of(least)..position_of(most).saturating_add(1)).collect()
        })
    }

    /// How much of the range that `column` may still have in `scan` lies within `span`. It is 1 if the
    /// files have no bounds for it.
    pub(crate) fn share_of_range(&self, scan: &Scan, column: ColumnId, span: Span) -> f64 {
        let Some(field) = self.field_of(scan, column) else { return 1.0 };
        let stored = scan.rows.files().summary().bounds.get(field).values;
        let common =
            |a: Span, b: Span| Span { least: a.least.max(b.least), most: a.most.min(b.most) };
        let known = self.confinements(scan).filter(|it| it.0 == column).map(|it| it.1);
        let open = known.fold(stored, common);
        if stored == Span::ALL { 1.0 } else { common(open, span).room() / open.room() }
    }

    pub(crate) fn span_of(&self, side: &[Blocks], key: ColumnId) -> Span {
        let spans = side.iter().map(|part| self.exchange(part.exchange).span(key));
        spans.fold(Span::NONE, Span::and)
    }
}

/// The row position nearest to the integer that has this ordinal. The ordinal of 0 is the middle one.
fn position_of(ordinal: u128) -> u64 {
    u64::try_from(ordinal.saturating_sub(1 << 127)).unwrap_or(u64::MAX)
}

/// Gives each portion an even part of the `skipped` positions.
pub(crate) fn deal(portions: &mut Vec<Portion>, skipped: &Positions) {
    if portions.is_empty() {
        portions.push(Portion::of_positions(Positions::default()));
    }
    let lengths = divide(0..skipped.len(), portions.len() as u64).map(|it| it.end - it.start);
    for (portion, part) in portions.iter_mut().zip(skipped.split(lengths)) {
        portion.rows += part.len() as f64;
        portion.skipped = part;
    }
}
