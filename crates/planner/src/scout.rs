//! Races the scans whose sizes are in doubt, for one small slice each, before any join is begun.
//!
//! A scout reads only the filters' and the join keys' columns at a few places spread over its table,
//! and stores nothing. For the price of one short round, every later choice rests on counts: of
//! the table, of its filters together, and of its keys.

use pivotwell_protocol::{Layout, Sink, Size, StageId};

use crate::pipeline::Pipeline;
use crate::plan::{Extent, Origin, Plan, Scan, Source};
use crate::planner::Planner;
use crate::slicing::{Portion, part_of, rows_of};

const ROWS_AT_A_PLACE: u64 = 16_384;
const PLACES: usize = 8;
/// A table of up to this many rows is counted whole.
const SMALL_TABLE: u64 = 2 * ROWS_AT_A_PLACE;
/// Where no scan is longer than this, a wrong plan costs less than the scouts would.
const WORTH_SCOUTING: u64 = 100_000;

impl Planner {
    pub(crate) fn launch_scouts(&mut self) {
        let mut scans: Vec<Scan> = Vec::new();
        for plan in &self.plans {
            plan.visit(&mut |node| {
                if let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node {
                    scans.push(scan.clone());
                }
            });
        }
        let joins = self.plans.iter().any(|plan| !plan.joins().is_empty());
        if !joins || scans.iter().all(|scan| rows_of(&*scan.extents) <= WORTH_SCOUTING) {
            return;
        }
        for scan in scans {
            let known = self.facts.scans[scan.id.0].exact && !self.facts.doubts(scan.table);
            if !known && !scan.extents.is_empty() {
                self.launch_scout(scan);
            }
        }
    }

    fn launch_scout(&mut self, scan: Scan) {
        let keys: Vec<_> = scan
            .fields
            .iter()
            .map(|field| field.1)
            .filter(|column| self.join_keys.contains(column))
            .collect();
        // Only the row groups that can hold a match are tried, and they stand for all.
        let (wanted, _) = self.facts.sift(&scan);
        let (all, left) = (rows_of(&*scan.extents) as f64, rows_of(&wanted) as f64);
        let facts = &mut self.facts.scans[scan.id.0];
        facts.selectivity = facts.selectivity.min(left / all);
        let portions = places(&wanted).into_iter().map(Portion::of_extents).map(|it| Portion {
            rows: if left == it.rows { all } else { it.rows / left * all },
            ..it
        });
        let portions = portions.collect();
        let source = Source { origin: Origin::Table(scan), stage: None, fans_out: false };
        let pipeline = Pipeline::new(&source, &keys.iter().copied().collect(), &self.facts);
        let exchange = self.facts.add_exchange(Layout::Discarded, Size::default());
        let fragment = pipeline.fragment(Sink {
            exchange,
            columns: keys.clone(),
            layout: Layout::Discarded,
            sketch: keys,
        });
        let stage = self.launch(&pipeline, fragment, portions);
        self.scouts.push(stage);
    }

    pub(crate) fn observe_scout(&mut self, id: StageId) {
        let stage = &self.stages[id.index()];
        let Some(scan) = stage.scan.filter(|_| stage.slices_left == 0) else { return };
        let (passed, read, exchange) =
            (stage.counts.source, stage.input_rows, stage.fragment.sink.exchange);
        let believed = self.facts.scan_rows(scan);
        let facts = &self.facts.scans[scan.0];
        let (table, columns) = (facts.table, facts.columns.clone());
        let share_read = read / self.facts.listed_rows(table).0 as f64;
        let selectivity = match passed.0 {
            // The rows that pass may lie together, between the places that were read.
            0 if share_read < 1.0 => facts.selectivity.min(0.5 / stage.portions.len() as f64),
            passed => passed as f64 / read,
        };
        let facts = &mut self.facts.scans[scan.0];
        facts.selectivity = selectivity;
        facts.counted = facts.counted.max(passed);
        facts.exact |= share_read >= 1.0;
        self.facts.table_rows[table.index()] = read / share_read;
        let rows = self.facts.scan_rows(scan);
        self.compare(self.facts.size(believed, &columns), self.facts.size(rows, &columns), |planner| {
            let (name, percent) = (&planner.facts.tables[table.index()].name, 100.0 * share_read);
            format!("{percent:.1}% of {name} yielded {passed} rows, so all of it has about {rows:.0} and not {believed:.0}")
        });
        self.observe_keys(exchange);
    }
}

/// The starts of evenly spaced row groups, a slice each.
fn places(extents: &[Extent]) -> Vec<Vec<Extent>> {
    if rows_of(extents) <= SMALL_TABLE {
        return vec![extents.to_vec()];
    }
    let count = extents.len().div_ceil(4).clamp(PLACES / 2, PLACES).min(extents.len());
    let chosen = (0..count).map(|place| &extents[(2 * place + 1) * extents.len() / (2 * count)]);
    chosen.map(|extent| vec![part_of(extent, 0..extent.len().min(ROWS_AT_A_PLACE))]).collect()
}
