//! What the planner knows of the inside of a file.
//!
//! Row groups stay in the footer. A file's record has only a few *sections*, each a run of row
//! groups, with bounds for just those columns whose values differ from section to section. So a
//! lookup in an ordered file is still one small task, and a record's size is bounded.

use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{Bytes, FieldId, Rows, Span};
use serde::{Deserialize, Serialize};

use crate::bounds::{Overlap, PackedBounds, Wanted, pack, spans_in, unpack};
use crate::room_of;

/// The most sections that the catalog keeps for a file.
pub const SECTIONS_OF_A_STORED_FILE: usize = 16;
/// A file of strays spans the keys of many other files, and has a section for each few of theirs.
pub const SECTIONS_OF_A_STRAY_FILE: usize = 128;
/// Sections keep a column's bounds if, on average, they span less than this share of the file's.
const TELLING_SHARE: f64 = 0.9;

/// One row group, as a footer describes it.
#[derive(Clone, Debug, Default)]
pub struct RowGroup {
    pub rows: Rows,
    pub decoded_size: Bytes,
    pub bounds: PackedBounds,
}

/// A file's rows, their bounds, and its sections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileShape {
    rows: Rows,
    decoded_size: Bytes,
    row_groups: u64,
    bounds: PackedBounds,
    /// [`PackedSection`]s that cover the rows. The catalog stores these bytes.
    #[serde(with = "crate::bounds::whole_bytes")]
    sections: Arc<[u8]>,
}

#[derive(Serialize, Deserialize)]
struct PackedSection<B> {
    rows: u64,
    group_rows: u64,
    decoded_size: Bytes,
    bounds: B,
}

/// A run of row groups. It is never empty.
#[derive(Clone, Debug)]
pub struct Section<'a> {
    /// Counted from the start of the file.
    pub rows: Range<u64>,
    /// The rows of its first row group. Cuts are cheapest at multiples of this.
    pub group_rows: u64,
    pub decoded_size: Bytes,
    bounds: &'a [u8],
}

impl FileShape {
    pub fn new(groups: impl IntoIterator<Item = RowGroup>, most_sections: usize) -> Self {
        let groups: Vec<_> = groups.into_iter().filter(|group| group.rows.0 > 0).collect();
        let runs = || groups.chunks(groups.len().div_ceil(most_sections).max(1));
        let around: Vec<_> =
            runs().map(|run| PackedBounds::union(run.iter().map(|it| &it.bounds))).collect();
        let bounds = PackedBounds::union(&around);
        let telling = telling_columns(&around, &bounds);
        let sections = runs().zip(&around).map(|(run, around)| PackedSection::<PackedBounds> {
            rows: run.iter().map(|group| group.rows.0).sum(),
            group_rows: run[0].rows.0,
            decoded_size: run.iter().map(|group| group.decoded_size).sum(),
            bounds: around.only(&telling),
        });
        Self {
            rows: groups.iter().map(|group| group.rows).sum(),
            decoded_size: groups.iter().map(|group| group.decoded_size).sum(),
            row_groups: groups.len() as u64,
            sections: pack(sections).into(),
            bounds,
        }
    }

    /// Deleted ones too, so that positions never move.
    pub fn rows(&self) -> Rows {
        self.rows
    }

    pub fn decoded_size(&self) -> Bytes {
        self.decoded_size
    }

    /// Those that have rows.
    pub fn row_groups(&self) -> u64 {
        self.row_groups
    }

    /// What it takes in memory, beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.bounds.0.len() + self.sections.len()
    }

    pub fn bounds(&self) -> &PackedBounds {
        &self.bounds
    }

    /// The rows that its bounds do not rule out, counted from the start of the file.
    pub fn matching_rows(&self, wanted: &Wanted) -> impl Iterator<Item = Range<u64>> {
        let overlap = wanted.overlap(&self.bounds.0);
        let sections = (overlap == Overlap::Partial).then(|| self.sections()).into_iter().flatten();
        let mut sections =
            sections.filter(|it| wanted.overlap(it.bounds) != Overlap::None).peekable();
        let runs = std::iter::from_fn(move || {
            let mut run = sections.next()?.rows;
            while let Some(next) = sections.next_if(|it| it.rows.start == run.end) {
                run.end = next.rows.end;
            }
            Some(run)
        });
        runs.chain((overlap == Overlap::Full).then_some(0..self.rows.0))
    }

    /// Each value of the column in one of its `section`s, but NULL and NaN, lies in one of these.
    pub fn spans_in(&self, section: &Section<'_>, field: FieldId) -> Vec<Span> {
        spans_in(section.bounds, field).unwrap_or_else(|| self.bounds.spans(field))
    }

    /// The sections that have any of these `rows` of the file.
    pub fn sections_in(&self, rows: Range<u64>) -> impl Iterator<Item = Section<'_>> {
        let sections = self.sections().skip_while(move |it| it.rows.end <= rows.start);
        sections.take_while(move |it| it.rows.start < rows.end)
    }

    /// The row groups that have any of these `rows` of the file.
    pub fn row_groups_in(&self, rows: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.sections_in(rows.clone()).flat_map(move |section| {
            let (Range { start, end }, each) = (section.rows, section.group_rows);
            let first = start + rows.start.saturating_sub(start) / each * each;
            let starts = (first..end.min(rows.end)).step_by(each as usize);
            starts.map(move |start| start..end.min(start.saturating_add(each)))
        })
    }

    pub fn sections(&self) -> impl Iterator<Item = Section<'_>> {
        let mut end = 0;
        unpack(&self.sections).map(move |section: PackedSection<&[u8]>| {
            let PackedSection { rows, group_rows, decoded_size, bounds } = section;
            end += rows;
            Section { rows: end - rows..end, group_rows, decoded_size, bounds }
        })
    }
}

/// The columns of which the `sections` tell more than the bounds of the whole `file`.
fn telling_columns(sections: &[PackedBounds], file: &PackedBounds) -> Vec<FieldId> {
    if sections.len() < 2 {
        return Vec::new();
    }
    // For each column: how many sections have bounds for it, and how wide those are together.
    let mut widths = std::collections::BTreeMap::<FieldId, (f64, f64)>::new();
    for (field, room) in sections.iter().flat_map(PackedBounds::rooms) {
        let (count, width) = widths.entry(field).or_default();
        (*count, *width) = (*count + 1.0, *width + room);
    }
    widths.retain(|&field, (count, width)| {
        *width / *count < TELLING_SHARE * room_of(&file.spans(field))
    });
    widths.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ColumnBounds;

    #[test]
    fn a_record_stays_small_and_keeps_the_bounds_of_ordered_columns() {
        let between = |least, most| ColumnBounds::nullable(Span { least, most });
        let group = |at: u128| RowGroup {
            rows: Rows(10),
            decoded_size: Bytes(80),
            bounds: [(FieldId(1), between(10 * at, 10 * at + 9)), (FieldId(2), between(0, 999))]
                .into_iter()
                .collect(),
        };
        let shape = FileShape::new((0..1000).map(group), 4);
        let sections: Vec<_> = shape.sections().collect();
        let rows: Vec<_> = sections.iter().map(|it| it.rows.clone()).collect();
        assert_eq!(rows, [0..2500, 2500..5000, 5000..7500, 7500..10_000]);
        let second = PackedBounds(sections[1].bounds.into());
        assert_eq!(Vec::from_iter(second.iter()), [(FieldId(1), between(2500, 4999))]);
        assert_eq!(shape.bounds().get(FieldId(2)), between(0, 999));
    }
}
