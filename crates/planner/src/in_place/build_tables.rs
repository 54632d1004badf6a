//! Names the build files that one slice of a join in place may need.
//!
//! This is done as the task is sent, on any thread. It depends only on the snapshots and the slice, so
//! every attempt at a slice is told of the same rows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{BuildFiles, ColumnId, FieldId, JoinId, Side, Span, Step};
use pivotwell_snapshot::{
    ColumnBounds, FilePiece, FileTree, Positions, Wanted, at_most_spans, room_of,
};

use super::{ScanColumn, passed_on};
use crate::estimates::Estimates;
use crate::pipeline::Pipeline;
use crate::plan::{Origin, Scan};
use crate::slicing::Portion;
use crate::stage::{StageScan, file_rows};
use crate::table_rows::{LONGEST_ORDER, order_bytes};

/// A search of the build table gives up at a level of its tree that has more candidates, and keeps
/// them all. They are then too many for one task anyway.
const MOST_TESTS: usize = 65_536;
/// If a table's filters rule nothing out in so many of a slice's files, its others are not tested.
const FILES_SAMPLED: usize = 8;
/// Each span of keys takes a search. The narrowest gaps between more are closed.
const MOST_SPANS: usize = 64;
/// A section is out of order if it spans so many times the keys of a narrow section of its table.
const TIMES_WIDER: f64 = 8.0;

/// The tables that a stage joins in place, in the order of its steps. Cloning it copies a pointer.
#[derive(Clone, Debug, Default)]
pub struct BuildTables(pub(crate) Arc<[BuildTable]>);

#[derive(Clone, Debug)]
pub struct BuildTable {
    pub join: JoinId,
    pub scan: Scan,
    key: FieldId,
    /// By the scan's own filters.
    wanted: Wanted,
    /// `None` if the probe key may have any value.
    probe_key: Option<KeyOrigin>,
    /// A key with too many rows for one task.
    hot_key: Option<Span>,
}

/// The column of a table whose bounds hold every value of a probe key.
#[derive(Clone, Copy, Debug)]
enum KeyOrigin {
    /// Of the table that the stage scans.
    Scanned(FieldId),
    /// Of the table that an earlier step joins in place, by its place among the [`BuildTables`].
    Joined(usize, FieldId),
}

impl BuildTable {
    /// For a join that is to be the next step of `pipeline`.
    pub fn new(
        join: JoinId,
        (probe_key, build): (ColumnId, ScanColumn<'_>),
        hot_key: Option<Span>,
        pipeline: &Pipeline,
        estimates: &Estimates,
    ) -> Self {
        Self {
            join,
            scan: build.scan.clone(),
            key: build.field,
            wanted: estimates.wanted(build.scan),
            probe_key: KeyOrigin::of(probe_key, pipeline, estimates),
            hot_key,
        }
    }

    /// Whether a slice reads only as much of it as its own keys span.
    pub fn follows_the_slice(&self) -> bool {
        self.probe_key.is_some()
    }

    /// Those whose bounds allow one of the `keys`, without most of those that its own filters rule out.
    fn rows_with(&self, keys: &[Span]) -> Positions {
        let (files, all) = (self.scan.rows.files(), self.scan.rows.positions());
        let with = |wanted| positions_with_keys(files, all, wanted, self.key, keys, MOST_TESTS);
        let any = Wanted::default();
        let near = with(&any);
        if self.wanted == any {
            return near;
        }
        let pieces = Vec::from_iter(files.pieces(near.ranges()).take(MOST_TESTS));
        let is_kept = |piece: &FilePiece<'_>| {
            let shape = &piece.entry.record.shape;
            shape.matching_rows(&self.wanted).next() == Some(0..shape.rows().0)
        };
        let is_futile = pieces.len() >= 4 * FILES_SAMPLED
            && pieces.len() < MOST_TESTS
            && pieces.iter().step_by(pieces.len() / FILES_SAMPLED).all(is_kept);
        if is_futile { near } else { with(&self.wanted) }
    }

    /// These `positions` among the probe table's `files`, in the order of their keys.
    pub fn probe_order(&self, files: &FileTree, positions: &Positions) -> Vec<Range<u64>> {
        let Some(KeyOrigin::Scanned(field)) = self.probe_key else {
            return positions.ranges().collect();
        };
        let pieces = files.pieces(positions.ranges());
        let sections = pieces.flat_map(|piece| piece.spans_by_section(field));
        let mut sections = Vec::from_iter(sections.map(|(rows, keys)| {
            let widest = keys.into_iter().max_by_key(|span| span.most.saturating_sub(span.least));
            (widest.map(|span| span.least.midpoint(span.most)), rows)
        }));
        sections.sort_by_key(|&(middle, _)| middle);
        let mut ranges = Vec::from_iter(sections.into_iter().map(|(_, rows)| rows));
        ranges.dedup_by(|next, last| {
            let follows = next.start == last.end;
            last.end = if follows { next.end } else { last.end };
            follows
        });
        ranges
    }

    /// Those sections of a `slice` of the probe table whose keys are far more spread out than those
    /// of most of its rows.
    pub(super) fn wide_sections(&self, files: &FileTree, slice: &Positions) -> Positions {
        let Some(KeyOrigin::Scanned(field)) = self.probe_key else { return Positions::default() };
        let sections = files.pieces(slice.ranges()).flat_map(|piece| piece.spans_by_section(field));
        let mut sections = Vec::from_iter(sections.map(|(rows, keys)| (room_of(&keys), rows)));
        sections.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut rows_so_far = 0;
        let median = sections.iter().find(|(_, rows)| {
            rows_so_far += rows.end - rows.start;
            2 * rows_so_far >= slice.len()
        });
        let widest = TIMES_WIDER * median.map_or(f64::INFINITY, |it| it.0);
        sections.into_iter().filter(|it| it.0 > widest).map(|it| it.1).collect()
    }
}

impl Pipeline {
    /// If it joins in place, puts those of its slices last whose keys are out of order. They will
    /// probably make it pivot, and the others should have committed by then.
    pub fn put_scattered_slices_last(&self, portions: &mut [Portion]) {
        let key = self.build_tables.first().and_then(|table| table.probe_key);
        let (Some(KeyOrigin::Scanned(field)), Origin::Table(scan)) = (key, &self.source.origin)
        else {
            return;
        };
        let widest_section = |portion: &Portion| {
            let pieces = scan.rows.files().pieces(portion.read.ranges());
            let sections = pieces.flat_map(|piece| piece.spans_by_section(field));
            sections.map(|(_, keys)| room_of(&keys)).fold(1.0, f64::max)
        };
        let mut widths = Vec::from_iter(portions.iter().map(widest_section));
        widths.sort_by(f64::total_cmp);
        let Some(&narrow) = widths.get(widths.len() / 4) else { return };
        portions.sort_by_cached_key(|portion| widest_section(portion) > TIMES_WIDER * narrow);
    }
}

impl KeyOrigin {
    fn of(mut column: ColumnId, pipeline: &Pipeline, estimates: &Estimates) -> Option<Self> {
        for step in pipeline.steps.iter().rev() {
            match step {
                Step::Apply(operator) => column = passed_on(operator, column)?,
                Step::Join(join) => {
                    let shows_build = join.kind.yields_pairs() || join.kind.preserves(Side::Build);
                    if !shows_build || !join.build.columns.contains(&column) {
                        continue;
                    }
                    let only_matched = !join.kind.preserves(Side::Build) || join.marks.is_some();
                    let twin = join.keys.iter().find(|key| key.build == column && only_matched);
                    if let Some(key) = twin {
                        column = key.probe;
                        continue;
                    }
                    let mut operators = join.build.in_place.as_ref()?.operators.iter().rev();
                    let column = operators.try_fold(column, |column, it| passed_on(it, column))?;
                    let at = pipeline.build_tables.iter().position(|it| it.join == join.id)?;
                    let scanned =
                        ScanColumn::of(&pipeline.build_tables[at].scan, column, estimates);
                    return Some(Self::Joined(at, scanned?.field));
                }
            }
        }
        let Origin::Table(scan) = &pipeline.source.origin else { return None };
        Some(Self::Scanned(ScanColumn::of(scan, column, estimates)?.field))
    }
}

impl BuildTables {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The slice's `positions`, in the order in which to read them. For a join in place that is the
    /// order of their keys. A section of strays then shares a chunk with the rows that it lies among.
    pub fn probe_order(&self, scan: &StageScan, positions: &Positions) -> Vec<Range<u64>> {
        match self.0.first() {
            Some(first) => first.probe_order(scan.table.files(), positions),
            None => positions.ranges().collect(),
        }
    }

    /// For the slice that reads these `positions` of `scan`, or that reads an exchange.
    ///
    /// Where the files are too many for one task, or may have the hot key, it is given none, and so fails at
    /// its first key. It is then set aside. A slice that has committed before must keep its fragment, so a join that it has
    /// `refused` is given the whole table.
    pub fn files_for(
        &self,
        scan: Option<&StageScan>,
        positions: &Positions,
        refused: &BTreeSet<JoinId>,
    ) -> Vec<BuildFiles> {
        let (mut named, mut read) = (Vec::new(), Vec::<Positions>::new());
        for table in self.0.iter() {
            let (rows, is_refused) = (&table.scan.rows, refused.contains(&table.join));
            let mut keys = match (table.probe_key.filter(|_| !is_refused), scan) {
                (Some(KeyOrigin::Scanned(field)), Some(scan)) => {
                    at_most_spans(scan.table.files().spans_of(field, positions), MOST_SPANS, 0)
                }
                (Some(KeyOrigin::Joined(at, field)), _) => at_most_spans(
                    self.0[at].scan.rows.files().spans_of(field, &read[at]),
                    MOST_SPANS,
                    0,
                ),
                _ => vec![Span::ALL],
            };
            let (files, mut met) = (rows.files(), table.rows_with(&keys));
            let room = files
                .pieces(met.ranges())
                .try_fold(LONGEST_ORDER, |room, piece| room.checked_sub(order_bytes(piece.entry)));
            let is_hot =
                table.follows_the_slice() && table.hot_key.is_some_and(|key| key.meets_any(&keys));
            if (room.is_none() || is_hot) && !is_refused {
                (keys, met) = Default::default();
            }
            let mut name = file_rows(rows.table());
            let pieces = files.pieces(met.ranges()).map(|piece| {
                let keys = piece.entry.record.shape.bounds().get(table.key).values;
                (keys, name(piece))
            });
            let hot_keys = match (table.probe_key, scan) {
                (Some(KeyOrigin::Scanned(field)), Some(scan)) => {
                    hot_keys(scan.table.files(), field, positions, &keys)
                }
                _ => Vec::new(),
            };
            named.push(BuildFiles { join: table.join, keys, pieces: pieces.collect(), hot_keys });
            read.push(met);
        }
        named
    }
}

/// Those of a slice's `keys` that lie apart from all others, and yet are in several of its sections.
fn hot_keys(files: &FileTree, field: FieldId, slice: &Positions, keys: &[Span]) -> Vec<Span> {
    let recurs = |key: &Span| {
        let sections = files.pieces(slice.ranges()).flat_map(|piece| piece.spans_by_section(field));
        sections.filter(|(_, spans)| spans.contains(key)).nth(1).is_some()
    };
    keys.iter().copied().filter(|key| key.least == key.most && recurs(key)).collect()
}

/// Those of the positions `within` whose bounds allow a row that is `wanted`, with one of the `keys`.
pub(super) fn positions_with_keys(
    files: &FileTree,
    within: &Positions,
    wanted: &Wanted,
    field: FieldId,
    keys: &[Span],
    most_tests: usize,
) -> Positions {
    let each = Vec::from_iter(keys.iter().map(|&values| {
        let key = ColumnBounds { values, may_have_null: false, may_have_nan: true };
        files.sift(within, &wanted.and(field, key), most_tests)
    }));
    Positions::union(&each)
}
