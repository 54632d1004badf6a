//! Cuts a scan into slices as they are wanted, with a bounded effort each time.
//!
//! The cutter takes a *window* of neighbouring rows, tests its files' bounds, and packs what is left
//! into slices of one home each. A small scan is one window. Of a long one, each window is taken
//! from a run of uncut rows, which is then halved, so that every prefix is spread over the whole table.
//!
//! **Each position of the scan is in exactly one slice that was handed out, or in
//! [`Cutter::uncut`].** What is cut depends only on the snapshot and on the calls made, so a replay
//! of the journal cuts the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;

use pivotwell_snapshot::{FilePiece, FileTree, Home, Positions, Wanted};

use super::strays::Strays;
use super::{Portion, Sizing, divide, pack, spread};
use crate::skipping;
use crate::stage::SLICES_TO_EXTRAPOLATE;
use crate::table_rows::{LONGEST_ORDER, TableRows, file_and_row_group, order_bytes};

/// A window that has this many units is packed, whatever is left of it.
const MOST_UNITS: usize = 65_536;
/// A window grows by at most this factor to make up for the rows that bounds rule out.
const MOST_THINNING: f64 = 1024.0;
/// In a small scan, a file is kept in one piece if it has at most this share of a slice's rows.
const SMALL_FILE: f64 = 0.125;
/// Homes of one disk share a slice only if each has less than this share of a slice's rows.
const SMALL_HOME: f64 = 0.125;
/// A window has at most so many slices for each group of homes that the last one met. In a large load
/// each disk has long runs of rows, and a longer window would only give the same few disks more slices.
const SLICES_A_GROUP: usize = 4;
/// In a wide window, files of one home that follow each other are one unit up to this share of a slice.
const SMALL_UNIT: f64 = 0.125;
/// Such a slice has at most so many runs of rows if it is joined in place, since each needs a span of keys.
const MOST_RUNS: f64 = 48.0;
/// Once so many files in a row have had all their rows kept, a wide window tests the bounds of one in so many.
/// Workers test them anyway.
const FUTILE_TESTS: usize = 1024;
const TESTED_ONE_IN: usize = 16;
/// Its multiples, modulo one, fall evenly between 0 and 1.
const GOLDEN_SHARE: f64 = 0.618_033_988_749_895;

/// How much one call may do.
#[derive(Clone, Copy, Debug)]
pub struct CutLimits {
    /// To test and to sort into homes.
    pub files: usize,
    /// To hand out.
    pub slices: usize,
}

/// Which rows a slice should have together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Together {
    /// Those on the same disks.
    Homes,
    /// Those, and the strays that lie in their ranges of keys.
    Keys,
    /// Those that follow each other in the table, wherever they lie, and their strays.
    Neighbours,
}

#[derive(Clone, Debug)]
pub struct Cutter {
    files: FileTree,
    wanted: Wanted,
    pub sizing: Sizing,
    /// `None` for a small scan, which is cut at once.
    limits: Option<CutLimits>,
    /// The rows that no window has taken, by their turn and their first position.
    runs: BTreeMap<(u128, u64), Positions>,
    rows_in_runs: u64,
    together: Together,
    /// They are in no run until the last of the others has been cut.
    strays: Strays,
    window: Option<Window>,
    windows: usize,
    /// Packed, and not yet handed out.
    ready: VecDeque<Portion>,
    /// Ruled out before the cutting began. Each window takes its share.
    ruled_out: Positions,
    /// Ruled out, and due to be dealt to the next slices.
    skipped: Vec<Range<u64>>,
    /// The groups of homes that have been seen. A window has about one slice for each.
    groups: BTreeSet<u32>,
    groups_in_last_window: usize,
    /// The rows whose files have been tested, those of them that were kept, and those now in slices.
    rows_tested: f64,
    rows_kept: f64,
    rows_handed_out: f64,
    /// How many files have been kept whole since any row was ruled out.
    kept_in_a_row: usize,
}

#[derive(Clone, Debug)]
struct Window {
    untested: Positions,
    rows_a_slice: f64,
    /// By the group of their homes, if the window is packed by homes.
    units: BTreeMap<Option<u32>, Vec<Unit>>,
    unit_count: usize,
    is_by_homes: bool,
    /// It has slices for the whole cluster, and the scheduling thread is short of time.
    is_wide: bool,
}

/// Neighbouring rows of one home that go into a slice together.
#[derive(Clone, Debug)]
struct Unit {
    positions: Range<u64>,
    home: Home,
    order_bytes: u32,
}

impl Unit {
    fn rows(&self) -> f64 {
        (self.positions.end - self.positions.start) as f64
    }
}

impl Cutter {
    /// Of `rows`, only the `candidates` can be `wanted`.
    pub fn new(
        rows: &TableRows,
        candidates: &Positions,
        wanted: Wanted,
        sizing: Sizing,
        limits: Option<CutLimits>,
        together: Together,
    ) -> Self {
        let strays = match together {
            Together::Homes => Strays::default(),
            Together::Keys | Together::Neighbours => Strays::among(rows, candidates),
        };
        let others = candidates.without(&strays.left().collect());
        let mut cutter = Self {
            files: rows.files().clone(),
            wanted,
            sizing,
            limits,
            runs: BTreeMap::new(),
            rows_in_runs: 0,
            together,
            strays,
            window: None,
            windows: 0,
            ready: VecDeque::new(),
            ruled_out: rows.positions().without(candidates),
            skipped: Vec::new(),
            groups: BTreeSet::new(),
            groups_in_last_window: 0,
            rows_tested: 0.0,
            rows_kept: 0.0,
            rows_handed_out: 0.0,
            kept_in_a_row: 0,
        };
        cutter.add_run(1, others);
        cutter.release_strays();
        cutter
    }

    pub fn is_done(&self) -> bool {
        self.uncut().next().is_none()
    }

    /// The positions of no slice that has been handed out.
    pub fn uncut(&self) -> impl Iterator<Item = Range<u64>> {
        let untested = self.window.iter().map(|window| &window.untested);
        let sets = self.runs.values().chain(untested).chain([&self.ruled_out]);
        let units = self.window.iter().flat_map(|window| window.units.values().flatten());
        sets.flat_map(Positions::ranges)
            .chain(units.map(|unit| unit.positions.clone()))
            .chain(self.strays.left())
            .chain(self.skipped.iter().cloned())
            .chain(self.ready.iter().flat_map(Portion::covered))
    }

    /// About how many more slices it will hand out. It is 0 exactly if there will be none.
    pub fn slices_left(&self) -> usize {
        let rows = self.rows_in_runs as f64 * self.share_kept();
        let begun = self.ready.len() + self.window.as_ref().map_or(0, |it| it.units.len());
        ((rows / self.sizing.rows(rows)) as usize + begun).max(usize::from(!self.is_done()))
    }

    /// About how many rows those slices will read.
    pub fn rows_to_read(&self) -> f64 {
        let untested = self.window.as_ref().map_or(0, |window| window.untested.len());
        let untested = (self.rows_in_runs + self.strays.rows_left() + untested) as f64;
        (untested * self.share_kept() + self.rows_kept - self.rows_handed_out).max(0.0)
    }

    /// Up to `count` more slices. There may be none if bounds have ruled out all the files that it
    /// had time for, but never if that was the end of them.
    pub fn cut(&mut self, count: usize) -> Vec<Portion> {
        let count = self.limits.map_or(usize::MAX, |limits| limits.slices.min(count));
        let mut files_left = self.limits.map_or(usize::MAX, |limits| limits.files);
        while self.ready.len() < count
            && files_left > 0
            && let Some(mut window) = self.window.take().or_else(|| self.next_window())
        {
            files_left -= self.test_files(&mut window, files_left);
            if window.untested.is_empty() || window.unit_count >= MOST_UNITS {
                self.pack_window(window);
            } else {
                self.window = Some(window);
            }
        }
        if self.ready.is_empty() && self.runs.is_empty() && self.window.is_none() {
            self.skipped.extend(take(&mut self.ruled_out).ranges());
            return if self.is_done() { Vec::new() } else { self.empty_slice() };
        }
        let portions: Vec<_> = self.ready.drain(..count.min(self.ready.len())).collect();
        self.rows_handed_out += portions.iter().map(|it| it.read.len() as f64).sum::<f64>();
        portions
    }

    /// As [`Self::cut`], for a stage that would otherwise have nothing to run.
    pub fn cut_at_least_one(&mut self, count: usize) -> Vec<Portion> {
        Some(self.cut(count)).filter(|it| !it.is_empty()).unwrap_or_else(|| self.empty_slice())
    }

    fn empty_slice(&mut self) -> Vec<Portion> {
        let mut portions = Vec::new();
        skipping::deal(&mut portions, &take(&mut self.skipped).into_iter().collect());
        portions
    }

    fn share_kept(&self) -> f64 {
        ((self.rows_kept + 1.0) / (self.rows_tested + 1.0)).max(1.0 / MOST_THINNING)
    }

    fn add_run(&mut self, turn: u128, run: Positions) {
        if let Some(first) = run.nth(0) {
            self.rows_in_runs += run.len();
            self.runs.insert((turn, first), run);
        }
    }

    /// Once all other rows have been cut, the strays that no slice has taken are cut like those.
    fn release_strays(&mut self) {
        if self.runs.is_empty() {
            let left = take(&mut self.strays).left().collect();
            self.add_run(1, left);
        }
    }

    /// The rows of `slice`, and those strays in its range of keys that can be wanted.
    fn with_strays(&mut self, slice: Positions) -> Positions {
        let taken = self.strays.take_for(&self.files, &slice);
        if taken.is_empty() {
            return slice;
        }
        let kept = self.files.sift(&taken, &self.wanted, usize::MAX);
        self.skipped.extend(taken.without(&kept).ranges());
        self.rows_tested += taken.len() as f64;
        self.rows_kept += kept.len() as f64;
        Positions::union([&slice, &kept])
    }

    fn next_window(&mut self) -> Option<Window> {
        let ((turn, _), mut run) = self.runs.pop_first()?;
        let rows_before = self.rows_in_runs;
        self.rows_in_runs -= run.len();
        let rows_a_slice = self.sizing.rows(rows_before as f64 * self.share_kept());
        // The first slices of a long scan are its sample, so each is a window of its own.
        let is_sample = self.limits.is_some() && self.windows < SLICES_TO_EXTRAPOLATE;
        let groups = self.groups.len().min(SLICES_A_GROUP * self.groups_in_last_window);
        let slices = if is_sample { 1 } else { groups.max(self.sizing.fewest_in_a_window()) };
        let rows = rows_a_slice * slices as f64 / self.share_kept();
        // A run may have less than a slice for each disk. Several runs together have fewer slices.
        while self.limits.is_some()
            && !is_sample
            && self.together != Together::Neighbours
            && let Some(next) = self.runs.first_entry()
            && (run.len() + next.get().len()) as f64 <= rows
        {
            let next = next.remove();
            self.rows_in_runs -= next.len();
            run = Positions::union([&run, &next]);
        }
        let ways = self.limits.map_or(1.0, |_| (run.len() as f64 / rows).round().max(1.0)) as u64;
        let length = (run.len() / ways).max(1);
        // A load goes round the disks eight times, so the middles of the runs lie on the same few disks.
        let is_offset = !is_sample && self.together != Together::Neighbours;
        let way = match is_offset {
            true => (ways as f64 * (self.windows as f64 * GOLDEN_SHARE).fract()) as u64,
            false => ways / 2,
        };
        let skip = if self.windows == 0 { 0 } else { (way * length).min(run.len() - 1) };
        let Range { start, end } = self.window_in(&run, skip, length, rows_a_slice)?;
        // With these turns, the runs of each generation come in bit-reversed order.
        let generation = 1 << turn.ilog2();
        let untested: Positions = run.within(start..end).collect();
        let rest = run.without(&untested);
        let middle = match is_offset && ways > 2 && ways / 2 * length < rest.len() {
            true => {
                self.window_in(&rest, 0, ways / 2 * length, rows_a_slice).map_or(start, |it| it.end)
            }
            false => start,
        };
        self.add_run(turn + generation, rest.within(0..middle).collect());
        let later = if middle == 0 && !is_offset { turn } else { turn + 2 * generation };
        self.add_run(later, rest.within(middle..u64::MAX).collect());

        let share = u128::from(self.ruled_out.len()) * u128::from(untested.len());
        let share = self.ruled_out.first((share / u128::from(rows_before)) as u64);
        self.ruled_out = self.ruled_out.without(&share);
        self.skipped.extend(share.ranges());
        self.windows += 1;
        let is_one_slice = self.limits.is_none() && untested.len() as f64 <= rows_a_slice;
        let is_by_homes = !is_sample && !is_one_slice && self.together != Together::Neighbours;
        let ((units, unit_count), is_wide) = (Default::default(), self.sizing.has_wide_windows());
        Some(Window { untested, rows_a_slice, units, unit_count, is_by_homes, is_wide })
    }

    /// The bounds of about `length` rows of `run` after the first `skip`. They hold at least one row,
    /// and begin at 0 if they hold the first.
    fn window_in(
        &self,
        run: &Positions,
        skip: u64,
        length: u64,
        rows_a_slice: f64,
    ) -> Option<Range<u64>> {
        // A window ends inside a file or a row group only if slices would divide that anyway.
        let boundary_after = |row: u64| {
            let position = run.nth(row)?;
            let mut around = file_and_row_group(&self.files, position)?.into_iter();
            let whole =
                around.find(|it| ((it.end - it.start) as f64 / rows_a_slice).round() <= 1.0);
            Some(whole.map_or(position + 1, |it| it.end))
        };
        let middle = || {
            let end = boundary_after((skip + length).min(run.len()) - 1)?;
            let bounds = boundary_after(skip.checked_sub(1)?)?..end;
            run.within(bounds.clone()).next().map(|_| bounds)
        };
        middle().or_else(|| Some(0..boundary_after(length - 1)?))
    }

    /// Turns up to `most` more of the window's files into units. Returns how many it has tested.
    fn test_files(&mut self, window: &mut Window, most: usize) -> usize {
        let largest_whole = window.rows_a_slice * self.limits.map_or(SMALL_FILE, |_| 1.0);
        let (untested, mut tested, mut end) = (take(&mut window.untested), 0, 0);
        for piece in self.files.pieces(untested.ranges()).take(most) {
            let (mut next, first) = (piece.positions.start, piece.file_position);
            (tested, end) = (tested + 1, piece.positions.end);
            let rows_in_piece = (end - next) as f64;
            self.rows_tested += rows_in_piece;
            self.kept_in_a_row += 1;
            if window.is_wide
                && self.kept_in_a_row > FUTILE_TESTS
                && !self.kept_in_a_row.is_multiple_of(TESTED_ONE_IN)
            {
                self.rows_kept += rows_in_piece;
                window.add(&piece, largest_whole);
                continue;
            }
            let mut is_whole = false;
            for rows in piece.entry.record.shape.matching_rows(&self.wanted) {
                let positions = next.max(first + rows.start)..end.min(first + rows.end);
                if !positions.is_empty() {
                    is_whole = positions == piece.positions;
                    extend_ranges(&mut self.skipped, next..positions.start);
                    self.rows_kept += (positions.end - positions.start) as f64;
                    next = positions.end;
                    window.add(&FilePiece { positions, ..piece }, largest_whole);
                }
            }
            extend_ranges(&mut self.skipped, next..end);
            self.kept_in_a_row *= usize::from(is_whole);
        }
        window.untested = untested.within(end..u64::MAX).collect();
        tested
    }

    fn pack_window(&mut self, window: Window) {
        self.add_run(1, window.untested);
        self.groups.extend(window.units.keys().flatten());
        if !window.units.is_empty() {
            self.groups_in_last_window = window.units.len();
        }
        let homes = window.units.into_values().flat_map(|units| match window.is_by_homes {
            true => by_home(units, window.rows_a_slice * self.sizing.stretch),
            false => vec![units],
        });
        let packed = homes.flat_map(|units| {
            // Each window of a long scan would otherwise leave a small slice over for each home.
            let rows: f64 = units.iter().map(Unit::rows).sum();
            let even = rows / (rows / window.rows_a_slice).round().max(1.0);
            let target = self.limits.map_or(window.rows_a_slice, |_| even);
            pack(units.into_iter().map(|unit| (unit.rows(), unit)), target)
        });
        let has_few_runs = window.is_wide && self.together == Together::Keys;
        let of_a_run = if has_few_runs { LONGEST_ORDER as f64 / MOST_RUNS } else { 0.0 };
        let short = packed.flat_map(|units| {
            let mut end = None;
            let weighed = units.into_iter().map(move |Unit { positions, order_bytes, .. }| {
                let follows = end.replace(positions.end) == Some(positions.start);
                (f64::from(order_bytes).max(if follows { 0.0 } else { of_a_run }), positions)
            });
            pack(weighed, LONGEST_ORDER as f64)
        });
        let mut slices: Vec<_> = short.map(Positions::from_iter).collect();
        slices.sort_by_key(|positions| positions.nth(0));
        let slices = slices.into_iter().map(|slice| self.with_strays(slice));
        let mut portions = spread(slices.map(Portion::of_positions).collect());
        self.release_strays();
        if !portions.is_empty() {
            skipping::deal(&mut portions, &take(&mut self.skipped).into_iter().collect());
            self.ready.extend(portions);
        } else if let Some(last) = self.ready.back_mut().filter(|_| self.limits.is_none()) {
            // Bounds have ruled out all the strays that were left of a small scan.
            let skipped = Positions::from_iter(take(&mut self.skipped));
            last.rows += skipped.len() as f64;
            last.skipped = Positions::union([&last.skipped, &skipped]);
        }
    }
}

impl Window {
    /// A piece of more than `largest_whole` rows becomes a unit for each row group, or for each part
    /// of a row group that is larger than a slice.
    fn add(&mut self, piece: &FilePiece<'_>, largest_whole: f64) {
        let (record, first) = (&piece.entry.record, piece.file_position);
        let units = self.units.entry(self.is_by_homes.then(|| record.home.group())).or_default();
        // Units that follow each other in a file are sent as one piece.
        let mut bytes = order_bytes(piece.entry) as u32;
        if self.is_wide
            && let Some(last) = units.last_mut()
            && (last.home, last.positions.end) == (record.home, piece.positions.start)
            && (piece.positions.end - last.positions.start) as f64 <= SMALL_UNIT * self.rows_a_slice
            && f64::from(last.order_bytes) + f64::from(bytes) <= SMALL_UNIT * LONGEST_ORDER as f64
        {
            (last.positions.end, last.order_bytes) =
                (piece.positions.end, last.order_bytes + bytes);
            return;
        }
        let mut add = |rows: Range<u64>| {
            let positions = first + rows.start..first + rows.end;
            units.push(Unit { positions, home: record.home, order_bytes: take(&mut bytes) });
            self.unit_count += 1;
        };
        let rows = piece.positions.start - first..piece.positions.end - first;
        if (rows.end - rows.start) as f64 <= largest_whole {
            return add(rows);
        }
        for group in record.shape.row_groups_in(rows.clone()) {
            let group = group.start.max(rows.start)..group.end.min(rows.end);
            let parts = ((group.end - group.start) as f64 / self.rows_a_slice).round().max(1.0);
            divide(group, parts as u64).for_each(&mut add);
        }
    }
}

/// Separates the units of one disk by their second holders. One that took over a slice of several homes
/// would read the others' files, and their partners in a join in place, from the disk that is late.
fn by_home(mut units: Vec<Unit>, rows_a_slice: f64) -> Vec<Vec<Unit>> {
    units.sort_by_key(|unit| unit.home);
    let is_large =
        |home: &&[Unit]| home.iter().map(Unit::rows).sum::<f64>() >= SMALL_HOME * rows_a_slice;
    let (large, small): (Vec<_>, Vec<_>) =
        units.chunk_by(|a, b| a.home == b.home).partition(is_large);
    large.into_iter().map(<[Unit]>::to_vec).chain([small.concat()]).collect()
}

fn extend_ranges(ranges: &mut Vec<Range<u64>>, next: Range<u64>) {
    match ranges.last_mut() {
        _ if next.is_empty() => {}
        Some(last) if last.end == next.start => last.end = next.end,
        _ => ranges.push(next),
    }
}
