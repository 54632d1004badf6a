//! Estimates, from the bounds of their files, how well two tables line up on a key.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;
use std::sync::{Arc, Mutex, PoisonError};

use pivotwell_protocol::{ColumnId, FieldId, JoinKind, Side, Span, Strategy};
use pivotwell_snapshot::{FileTree, Wanted};

use super::build_tables::positions_with_keys;
use super::overfetch::ROWS_OF_A_RESTART;
use super::{TableRead, passed_on};
use crate::cost::{Costs, Input};
use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Columns, Join, Origin, Plan, Scan, Source};

/// So many evenly spaced sections of the probe table stand for all.
const PLACES: u64 = 16;
/// So many sections of the build table reveal a key that has a hundredth of its rows.
const PLACES_FOR_HOT_KEYS: u64 = 256;
/// A search of the build table gives up at a level of its tree that has more candidates.
const MOST_TESTS: usize = 2048;
/// Page indexes usually spare a task this share of the row groups at the two ends of its keys.
const SKIPPED_BY_PAGES: f64 = 0.75;
/// A place is out of order if it has so many times the least excess.
const TIMES_WORSE: f64 = 8.0;

/// A column of a scan, for which the table's files have bounds.
#[derive(Clone, Copy)]
pub struct ScanColumn<'a> {
    pub scan: &'a Scan,
    pub column: ColumnId,
    pub field: FieldId,
}

#[derive(Clone, Copy, Debug)]
pub struct Alignment {
    /// The build rows that one chunk of the probe side reads beyond its share, on average.
    pub excess_rows: f64,
    /// The share of the probe side that lines up about as well as its best part, and that part's excess.
    pub ordered_share: f64,
    pub ordered_excess_rows: f64,
    /// The key of which a single task must read the most build rows.
    pub hot_key: Option<HotKey>,
    /// Of the whole build table, and of one of its row groups.
    pub table_rows: f64,
    pub row_group_rows: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct HotKey {
    pub key: Span,
    /// The rows that may have it.
    pub rows: f64,
}

impl Alignment {
    /// The hot key, if its task would keep all other slots waiting for longer than a pivot takes. Its slice
    /// is then [set aside](super::set_aside) before it reads anything.
    pub fn giant_key(&self, costs: &Costs) -> Option<HotKey> {
        let most = self.table_rows / costs.slots() as f64 + ROWS_OF_A_RESTART;
        self.hot_key.filter(|it| it.rows > most)
    }
}

/// By the probe's and the build's column. An entry depends only on the two snapshots, so copies of a
/// planner may share it, and a replay finds the same.
pub(super) type Cache = Arc<Mutex<BTreeMap<(ColumnId, ColumnId), Alignment>>>;

impl<'a> ScanColumn<'a> {
    pub fn of(scan: &'a Scan, column: ColumnId, estimates: &Estimates) -> Option<Self> {
        let is_own = scan.fields.iter().any(|field| field.1 == column);
        Some(Self { scan, column, field: estimates.field_of(scan, column).filter(|_| is_own)? })
    }

    fn files(&self) -> &'a FileTree {
        self.scan.rows.files()
    }

    /// The rows and the keys of the sections at so many evenly spaced `places`.
    fn sample_sections(&self, places: u64) -> impl Iterator<Item = (u64, Vec<Span>)> {
        let step = self.files().summary().rows.0 / (2 * places);
        (0..places).filter_map(move |place| {
            let position = (2 * place + 1) * step;
            let piece = self.files().pieces(once(position..position + 1)).next()?;
            let (shape, row) = (&piece.entry.record.shape, position - piece.file_position);
            let section = shape.sections_in(row..row + 1).next()?;
            Some((section.rows.end - section.rows.start, shape.spans_in(&section, self.field)))
        })
    }

    /// The rows of the sections that may have any of these `keys`.
    fn rows_around(&self, keys: &[Span]) -> f64 {
        let (all, any) = (self.files().positions().into(), Wanted::default());
        positions_with_keys(self.files(), &all, &any, self.field, keys, MOST_TESTS).len() as f64
    }

    /// At each of some places of this, the probe side: the rows of `build` beyond their share that a
    /// section there can match.
    fn excess_rows(&self, build: &Self) -> Vec<f64> {
        let [own, other] = [self, build].map(|it| it.files().summary().rows.0 as f64);
        let row_group = build.scan.rows.rows_a_row_group();
        let skipped = SKIPPED_BY_PAGES * row_group;
        let each = self.sample_sections(PLACES).map(|(rows, keys)| {
            (build.rows_around(&keys) - rows as f64 / own * other - skipped)
                .max(row_group - skipped)
        });
        each.collect()
    }

    /// A key that fills many sections is at an end of a span in each of them.
    fn hot_key(&self) -> Option<HotKey> {
        let places = (self.scan.rows.with(self.files().positions().into()).row_groups_in_order()
            as u64)
            .clamp(1, PLACES_FOR_HOT_KEYS);
        let spans = self.sample_sections(places).map(|(_, spans)| spans);
        let mut spans = Vec::from_iter(spans);
        spans.retain(|spans| spans.iter().all(|span| span.least <= span.most));
        let ends =
            |spans: &[Span]| BTreeSet::from_iter(spans.iter().flat_map(|it| [it.least, it.most]));
        let repeated = BTreeSet::from_iter(
            spans.windows(2).flat_map(|pair| &ends(&pair[0]) & &ends(&pair[1])),
        );
        let each = repeated.into_iter().map(|key| {
            let key = Span { least: key, most: key };
            // Any key may lie in two neighbouring row groups.
            let rows = self.rows_around(&[key]) - 2.0 * self.scan.rows.rows_a_row_group();
            HotKey { key, rows }
        });
        each.filter(|it| it.rows > 0.0).max_by(|a, b| a.rows.total_cmp(&b.rows))
    }
}

/// The column of a table from which `column` of `plan` has its values, if the rows still come in that
/// table's order. A join that `shuffles` ends that order.
pub fn ordered_origin<'a>(
    plan: &'a Plan,
    column: ColumnId,
    estimates: &Estimates,
    shuffles: fn(&Join) -> bool,
) -> Option<ScanColumn<'a>> {
    let within = |plan, column| ordered_origin(plan, column, estimates, shuffles);
    match plan {
        Plan::Source(Source { origin: Origin::Table(scan), .. }) => {
            ScanColumn::of(scan, column, estimates)
        }
        Plan::Apply(apply) if apply.needs.is_none() => {
            within(&apply.input, passed_on(&apply.operator, column)?)
        }
        Plan::Join(join) if !shuffles(join) => {
            let twin = join.keys.iter().find(|key| key.build == column);
            match twin
                .filter(|_| matches!(join.kind, JoinKind::Inner | JoinKind::Outer(Side::Probe)))
            {
                Some(key) => within(&join.probe, key.probe),
                None => within(&join.probe, column).or_else(|| {
                    let is_in_place = join.strategy == Strategy::InPlace;
                    is_in_place.then(|| within(&join.build, column))?
                }),
            }
        }
        Plan::Union(inputs) => {
            let sized = inputs.iter().map(|input| (estimates.rows(input), input));
            within(sized.max_by(|a, b| a.0.total_cmp(&b.0))?.1, column)
        }
        _ => None,
    }
}

impl Estimates {
    /// `None` if the join is not worth trying in place, however the tables line up.
    pub(crate) fn alignment(
        &self,
        probe: ScanColumn<'_>,
        build: ScanColumn<'_>,
    ) -> Option<Alignment> {
        // Each chunk would wait for the object store.
        if build.scan.rows.are_far()
            || [probe, build].iter().any(|it| self.in_place.scattered.contains_key(&it.scan.id))
        {
            return None;
        }
        let mut cache = self.in_place.alignments.lock().unwrap_or_else(PoisonError::into_inner);
        Some(*cache.entry((probe.column, build.column)).or_insert_with(|| {
            let each = probe.excess_rows(&build);
            let most = TIMES_WORSE * each.iter().copied().fold(f64::MAX, f64::min);
            let ordered = Vec::from_iter(each.iter().copied().filter(|&excess| excess <= most));
            let mean = |all: &[f64]| all.iter().sum::<f64>() / all.len().max(1) as f64;
            Alignment {
                excess_rows: mean(&each),
                ordered_share: ordered.len() as f64 / PLACES as f64,
                ordered_excess_rows: mean(&ordered),
                hot_key: build.hot_key(),
                table_rows: build.files().summary().rows.0 as f64,
                row_group_rows: build.scan.rows.rows_a_row_group(),
            }
        }))
    }

    /// The key on which the sides of `join` line up best, as one of [`TableRead::keys`].
    pub(crate) fn best_aligned_key<'a>(
        &self,
        join: &'a Join,
    ) -> Option<((ColumnId, ScanColumn<'a>), Alignment)> {
        let keys = TableRead::of(&join.build, self)?.keys(&join.keys, self);
        let aligned = keys.into_iter().filter_map(|key| {
            let probe = ordered_origin(&join.probe, key.0, self, Join::shuffles)?;
            Some((key, self.alignment(probe, key.1)?))
        });
        aligned.min_by(|a, b| a.1.excess_rows.total_cmp(&b.1.excess_rows))
    }

    /// What `join` would cost in place, if that is legal and costs less than `to_beat`.
    pub(crate) fn cost_in_place(
        &self,
        costs: &Costs,
        join: &Join,
        needed: &Columns,
        to_beat: f64,
    ) -> Option<f64> {
        if !legality::may_join_in_place(join, self) {
            return None;
        }
        let sides: [Input; 2] = [Side::Probe, Side::Build].map(|it| self.input(join, it, needed));
        let (matched, marked) = (self.join_rows(join), join.kind.preserves(Side::Build));
        let alignment = || Some(self.best_aligned_key(join)?.1);
        costs.in_place(sides, matched, marked, to_beat, alignment)
    }
}
