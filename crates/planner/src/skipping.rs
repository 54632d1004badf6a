//! Leaves out the row groups that a scan's filters rule out, before the scan is cut into slices.
//!
//! So a lookup in a huge table is one task, and a range of it is spread evenly over the slots.
//! Each slice still answers for its part of what was left out, which keeps its counts a fair sample
//! of the whole table.

use pivotwell_protocol::{Blocks, ColumnId, Span, ZoneKey};

use crate::estimates::Estimates;
use crate::plan::{Extent, Scan};
use crate::slicing::Portion;

impl Estimates {
    /// The extents that must be read, and those that need not.
    pub(crate) fn sift(&self, scan: &Scan) -> (Vec<Extent>, Vec<Extent>) {
        let written = scan.filters.iter().filter_map(|&filter| self.expr(filter).confines);
        let learned =
            scan.runtime_filters.iter().map(|it| (it.column, self.span_of(&it.side, it.key)));
        let learned = learned.chain(scan.spans.iter().map(|(pair, &span)| (pair.0, span)));
        let keyed =
            |(column, span): (ColumnId, _)| Some((self.columns[column.index()].zone?, span));
        let wanted: Vec<(ZoneKey, Span)> = written.chain(learned).filter_map(keyed).collect();
        scan.extents.iter().cloned().partition(|extent| {
            let zone = extent.zones.get(extent.row_group).or(extent.zones.first());
            !zone.is_some_and(|zone| wanted.iter().any(|&(key, span)| zone.excludes(key, span)))
        })
    }

    pub(crate) fn span_of(&self, side: &[Blocks], key: ColumnId) -> Span {
        let spans = side.iter().map(|part| self.exchange(part.exchange).span(key));
        spans.fold(Span::NONE, Span::and)
    }
}

/// Gives each portion an even part of the `skipped` extents.
pub(crate) fn deal(portions: &mut Vec<Portion>, skipped: Vec<Extent>) {
    if portions.is_empty() {
        portions.push(Portion::of_extents(Vec::new()));
    }
    let (ways, all) = (portions.len(), skipped.len());
    for (position, extent) in skipped.into_iter().enumerate() {
        let portion = &mut portions[position * ways / all];
        portion.rows += extent.len() as f64;
        portion.skipped.push(extent);
    }
}
