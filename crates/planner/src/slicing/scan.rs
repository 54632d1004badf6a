//! Decides how a scan is cut: the size of its first slices, and whether the rest wait for demand.

use pivotwell_protocol::{Bytes, FAR_TASKS_A_SLOT, Layout};
use pivotwell_snapshot::Positions;

use super::cutter::Together;
use super::sizing::shortest_in_a_crowd;
use super::{CutLimits, Cutter, Portion, Sizing, Slicer, divide};
use crate::pipeline::Cut;
use crate::plan::Scan;
use crate::query::Filing;
use crate::stage::SLICES_TO_EXTRAPOLATE;
use crate::table_rows::{Extent, FIRST_ROWS, TableRows};
use crate::{cost, skipping};

/// Slices for each slot. More even out the end of a stage.
const SCAN_WAVES: usize = 5;
/// A table that lies on all workers is cut into at least so many slices for each slot, if each then has
/// so many nanoseconds of work. See journal/ends-of-stages.md.
const SPREAD_WAVES: usize = 4;
const SMALLEST_SPREAD_SLICE: f64 = 20e6;
/// The most of its input that a task should have to hold, until counts tell more.
const LARGEST_SCAN_SLICE: Bytes = Bytes::mib(192);
/// A row group is decoded from its start, so smaller parts of one mostly repeat each other's work.
const SMALLEST_PART_OF_ROW_GROUP: f64 = 65_536.0;
/// Opening so many takes a while, however few rows they have.
const ROW_GROUPS_WORTH_A_SLICE: usize = 48;
/// A task can be told of three times as many files of a table that it joins in place.
const JOINED_FILES_A_SLICE: u64 = 1024;
/// A scan within these is cut at once. It takes about a millisecond.
const SMALL_SCAN: CutLimits = CutLimits { files: 1024, slices: 512 };
/// Of a longer scan, each event cuts so much.
const AT_A_TIME: CutLimits = CutLimits { files: 1024, slices: 64 };

impl Slicer<'_> {
    /// The first slices of `scan`, and what cuts the others if there are any.
    pub(super) fn cut_scan(&self, scan: &Scan) -> (Vec<Portion>, Option<Cutter>) {
        let candidates = scan.rows.with(self.estimates.sift(scan));
        // The rows of a compaction must stay in their order.
        if self.pipeline.cut == Cut::Whole || self.estimates.filing == Some(Filing::OneFile) {
            let mut portions = vec![Portion::of_positions(candidates.positions().clone())];
            skipping::deal(&mut portions, &scan.rows.positions().without(candidates.positions()));
            return (portions, None);
        }
        let extent = candidates.extent();
        let count = self.count_for_scan(&candidates, extent);
        if self.pipeline.cut == Cut::Rows {
            return (self.cut_in_order(scan, candidates.positions(), count), None);
        }
        if let Some(portions) = self.cut_into_stripes(scan, extent, count) {
            return (portions, None);
        }
        // A slice of the result is a page or a file, whose size matters more than its time. A stage
        // that was cut fine for its fan-out must stay so.
        let is_result = self.fragment.sink.layout == Layout::Result;
        let rows = |count: usize| (candidates.len() as f64 / count as f64).max(1.0);
        let (count, sizing) = match is_result || self.at_least > 1 {
            true => (count, Sizing::fixed(rows(count))),
            false => {
                let work = candidates.len() as f64 * self.pipeline.work / 1e9;
                let shortest = shortest_in_a_crowd(work, self.costs.capacity);
                let count = count.min(self.most_in_a_crowd(work));
                let sizing = Sizing::adaptive(rows(count), self.costs.slots());
                let joined = self.pipeline.build_tables.iter().map(|it| it.scan.rows.files());
                let most_files = joined.map(|it| it.summary().files).max().unwrap_or(0);
                let sizing = sizing.no_fewer_than(most_files / JOINED_FILES_A_SLICE);
                (count, sizing.no_shorter_than(shortest).of(candidates.len() as f64, work))
            }
        };
        let is_long =
            extent.files > SMALL_SCAN.files || count > SMALL_SCAN.slices.min(self.at_most);
        let limits = is_long.then_some(AT_A_TIME).or(self.forced_limits);
        let wanted = self.estimates.wanted(scan);
        let mut cutter = Cutter::new(
            &scan.rows,
            candidates.positions(),
            wanted,
            sizing,
            limits,
            self.together(),
        );
        let mut portions = cutter.cut_at_least_one(SLICES_TO_EXTRAPOLATE);
        let cutter = (!cutter.is_done()).then_some(cutter);
        if self.is_awaited(scan) && (portions.len() > 1 || cutter.is_some()) {
            hasten_first_rows(&mut portions, &scan.rows);
        }
        (portions, cutter)
    }

    /// All slices of a series at once, each of which follows the one before.
    fn cut_in_order(&self, scan: &Scan, read: &Positions, count: usize) -> Vec<Portion> {
        let count = (count.min(self.at_most) as u64).min(read.len()).max(1);
        // Past a join, a slice finds its first rows only once it has seen all. So the first slices are short.
        let has_joins = self.fragment.joins().next().is_some();
        let short = std::iter::successors(has_joins.then_some(FIRST_ROWS), |it| it.checked_mul(4));
        let short = Vec::from_iter(short.take_while(|rows| *rows < read.len() / count / 4));
        let rest = divide(short.iter().sum()..read.len(), count).map(|part| part.end - part.start);
        let parts = read.split(short.into_iter().chain(rest));
        let mut portions: Vec<_> = parts.map(Portion::of_positions).collect();
        skipping::deal(&mut portions, &scan.rows.positions().without(read));
        if portions.len() > 1 && self.is_awaited(scan) {
            hasten_first_rows(&mut portions, &scan.rows);
        }
        portions
    }

    /// Whether a client or the planner waits for the first rows of `scan`.
    fn is_awaited(&self, scan: &Scan) -> bool {
        match self.fragment.sink.layout == Layout::Result {
            true => self.estimates.filing.is_none() && self.fragment.own_keys_field().is_none(),
            false => self.costs.adaptive && !self.estimates.is_counted(scan.table),
        }
    }

    fn together(&self) -> Together {
        // A join of a scan's rows that is no broadcast reads its build side by their keys.
        if self.filing().is_some() {
            Together::Neighbours
        } else if self.fragment.own_keys_field().is_some()
            || self.fragment.joins().any(|join| join.build.broadcast.is_none())
        {
            Together::Keys
        } else {
            Together::Homes
        }
    }

    /// How many slices the rows that are to be `read` are worth, by the estimates.
    fn count_for_scan(&self, read: &TableRows, extent: Extent) -> usize {
        let (rows, slots) = (read.len() as f64, self.costs.slots());
        let saved = (self.pipeline.input_rows - rows) * self.pipeline.reading(self.estimates);
        // Far slices that are all sent at once wait for the store once, and together.
        let waves = if read.are_far() { FAR_TASKS_A_SLOT } else { SCAN_WAVES };
        let by_files = (extent.row_groups / ROW_GROUPS_WORTH_A_SLICE).min(slots * waves);
        let mut count = Self { at_most: usize::MAX, ..*self }.count(-saved, waves).max(by_files);
        // Each worker that holds some of the files takes part anyway, if only to send them. With fewer
        // slices, the stage would end with the slowest of one wave.
        if read.are_stored() && extent.files >= slots {
            let worthwhile = rows * self.pipeline.work / SMALLEST_SPREAD_SLICE;
            count = count.max((worthwhile as usize).min(slots * SPREAD_WAVES));
        }
        if self.pipeline.work < cost::scan(8.0, 50.0) {
            let parts = ((rows / SMALLEST_PART_OF_ROW_GROUP) as usize).min(2 * slots);
            count = count.min(extent.row_groups.max(parts).max(self.at_least));
        }
        // Slices that share a row group own none of its keys, and only one of them can take its strays.
        let copies_strays = self.filing().is_some() && read.files().summary().stray_files > 0;
        if self.fragment.own_keys_field().is_some() || copies_strays {
            count = count.min(read.row_groups_in_order().max(self.at_least));
        }
        // Slices that share a row group may each read the same rows of a table that they join in place.
        if !self.pipeline.build_tables.is_empty() && self.pipeline.source.fan_out.is_none() {
            count = count.min(read.row_groups_in_order().max(slots).max(self.at_least));
        }
        // A slice that becomes a file holds only one row group at a time.
        let largest = LARGEST_SCAN_SLICE.0 as f64 * self.file_growth();
        count
            .max((extent.decoded_size.0 as f64 / largest) as usize)
            .max(self.fewest_pages(rows))
            .max(1)
    }
}

/// Cuts a small slice off the front of a long scan, for a client to begin with, or for the planner
/// to learn the size of the table from.
fn hasten_first_rows(portions: &mut Vec<Portion>, table: &TableRows) {
    let first = &mut portions[0];
    if first.read.len() >= 4 * FIRST_ROWS {
        let head: Positions = table.with(first.read.clone()).start_of_row_group(0);
        first.read = first.read.without(&head);
        first.rows -= head.len() as f64;
        portions.insert(0, Portion::of_positions(head));
    }
}
