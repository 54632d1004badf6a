//! The build rows of one [`Branch`], sorted within each key.
//!
//! The rows are sorted by the first bound. Any bound whose codes then only rise or only fall is decided
//! by a binary search alone, as both ends of a band or of disjoint periods are. The others are *loose*,
//! and are searched through [`Maxima`]. With one loose bound, that finds each row in logarithmic time.
//! With several, as for a box, the rows are arranged as a k-d tree instead, so that each block is narrow
//! in all of them.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, RecordBatch};
use arrow::buffer::NullBuffer;
use datafusion::common::Result;
use pivotwell_protocol::{ColumnId, JoinKey, Side};
use pivotwell_runtime::pace::Pace;

use super::Branch;
use super::cells::{Steps, digit};
use super::codes::{Dictionary, evaluate, evaluate_all, passing};
use super::maxima::{BLOCK, Block, Maxima};
use crate::join::build_rows::BuildRowsBuilder;
use crate::join::candidates::Pairs;
use crate::join::keys::KeyColumns;
use crate::join::table::strides;
use crate::join::{JoinTable, NO_ROW};

/// No more rows are sorted without letting other tasks run.
const LONGEST_SORT: usize = 1 << 18;
/// So many binary searches advance together, which lets their cache misses overlap.
const LANES: usize = 16;

pub struct SortedRows {
    /// If the branch has keys: the rows by those and by the join's own key together.
    by_keys: Option<JoinTable>,
    /// The rows of group `g` are `rows[starts[g]..starts[g + 1]]`.
    starts: Vec<u32>,
    pub rows: Vec<u32>,
    /// Each build row's position in `rows`, or [`NO_ROW`]. Empty unless a later branch asks.
    positions: Vec<u32>,
    /// One for each bound.
    edges: Vec<Edge>,
    /// The codes of the loose bounds, by position.
    loose: Vec<Vec<u64>>,
    /// Of the loose bounds, and last of the rows' [`merit`].
    pub maxima: Maxima,
    /// Each group's rows are in the order of their ranks.
    pub is_ranked: bool,
    pub is_exact: bool,
}

/// What a binary search for one bound reads.
struct Edge {
    trend: Trend,
    /// By position. For a loose bound, the greatest code from there to the group's end.
    codes: Vec<u64>,
    dictionary: Option<Dictionary>,
    /// If the bound takes few values.
    steps: Option<Steps>,
}

#[derive(Clone, Copy, PartialEq)]
enum Trend {
    Rising,
    Falling,
    Loose,
}

/// Where the rows of one probe batch have their candidates.
pub struct Located {
    /// One for each probe row.
    pub spans: Vec<Range<u32>>,
    /// For each probe row, the least code that passes in each column of the maxima.
    limits: Vec<u64>,
    columns: usize,
}

impl Located {
    #[inline]
    pub fn limits(&self, row: usize) -> &[u64] {
        &self.limits[row * self.columns..][..self.columns]
    }
}

/// Greater for a better rank, and never 0, which is left for a block with no rows.
fn merit(ranks: Option<&[u32]>, row: u32) -> u64 {
    ranks.map_or(1, |ranks| u64::from(!ranks[row as usize]))
}

impl SortedRows {
    /// `None` if no row of `table` can pass the branch.
    pub async fn new(
        branch: &Branch,
        table: &JoinTable,
        batch: &RecordBatch,
        ranks: Option<&[u32]>,
        keeps_positions: bool,
        pace: &mut Pace,
    ) -> Result<Option<Self>> {
        let mut present = None::<NullBuffer>;
        for filter in &branch.build_filters {
            let passed = passing(&evaluate_all(filter, batch, pace).await?);
            present = NullBuffer::union(present.as_ref(), Some(&passed));
        }
        if present.as_ref().is_some_and(|it| it.null_count() == it.len()) {
            return Ok(None);
        }
        let (mut codes, mut dictionaries) = (Vec::new(), Vec::new());
        for bound in &branch.bounds {
            let (coded, dictionary) = bound.code_build(batch, pace).await?;
            present = NullBuffer::union(present.as_ref(), coded.present.as_ref());
            codes.push(coded.codes);
            dictionaries.push(dictionary);
        }
        let by_keys = match branch.keys.is_empty() {
            true => None,
            false => Some(table_by_keys(branch, table, batch, present.as_ref(), pace).await?),
        };
        let mut layout = Layout::new(by_keys.as_ref().unwrap_or(table), present, codes, pace).await;
        let is_ranked = layout.arrange(ranks, pace).await;

        let (trends, mut edges, mut loose) = (layout.trends(), Vec::new(), Vec::new());
        let Layout { starts, rows, codes } = layout;
        for ((by_row, trend), dictionary) in codes.into_iter().zip(trends).zip(dictionaries) {
            let mut codes: Vec<u64> = rows.iter().map(|&row| by_row[row as usize]).collect();
            drop(by_row);
            let steps = Steps::of(&codes).filter(|_| ranks.is_none() && by_keys.is_none());
            if trend == Trend::Loose {
                loose.push(codes.clone());
                for at in groups(&starts).flat_map(|it| (it.start..it.end - 1).rev()) {
                    codes[at] = codes[at].max(codes[at + 1]);
                }
            }
            edges.push(Edge { trend, codes, dictionary, steps });
            pace.tick().await;
        }
        let mut positions = vec![NO_ROW; if keeps_positions { table.len() } else { 0 }];
        for (&row, position) in rows.iter().zip(0..).filter(|_| keeps_positions) {
            positions[row as usize] = position;
        }
        let is_exact = branch.is_exact && !by_keys.as_ref().is_some_and(JoinTable::is_mixed);
        let (columns, blocks) = (loose.len() + 1, rows.len().div_ceil(BLOCK));
        let mut lowest = vec![0; columns * blocks];
        for (number, maxima) in lowest.chunks_mut(columns).enumerate() {
            let of_row = |row| merit(ranks.filter(|_| !is_ranked), row);
            measure(&rows, &loose, Block { height: 1, number }, of_row, maxima);
        }
        let maxima = Maxima::new(columns, lowest);
        Ok(Some(Self {
            by_keys,
            starts,
            rows,
            positions,
            edges,
            loose,
            maxima,
            is_ranked,
            is_exact,
        }))
    }

    pub fn memory(&self) -> usize {
        let numbers = self.starts.capacity() + self.rows.capacity() + self.positions.capacity();
        let codes = self.rows.len() * (self.edges.len() + self.loose.len());
        let dictionaries = self.edges.iter().flat_map(|edge| &edge.dictionary);
        numbers * size_of::<u32>()
            + codes * size_of::<u64>()
            + dictionaries.map(Dictionary::memory).sum::<usize>()
            + self.by_keys.as_ref().map_or(0, |table| table.memory().0 as usize)
            + self.edges.iter().flat_map(|edge| &edge.steps).map(Steps::memory).sum::<usize>()
            + self.maxima.memory()
    }

    /// `hits` are the probe rows that have a group in the join's table, with that group.
    pub fn locate(&self, branch: &Branch, probe: &RecordBatch, hits: &Pairs) -> Result<Located> {
        let (count, columns) = (probe.num_rows(), self.loose.len() + 1);
        let (mut spans, mut present) = (vec![0..0; count], passing_filters(branch, probe)?);
        if present.as_ref().is_some_and(|it| it.null_count() == count) {
            return Ok(Located { spans, limits: Vec::new(), columns });
        }
        let by_keys = self.by_keys.as_ref().map(|table| {
            let mut group_of_row = vec![NO_ROW; count];
            hits.iter().for_each(|(row, group)| group_of_row[row] = group as u32);
            let values = branch.keys.iter().map(|key| evaluate(&key.probe, probe));
            let (keys, rows) = keyed(branch, group_of_row, values.collect::<Result<_>>()?)?;
            table.lookup(&keys.values(&rows)?, count)
        });
        for (row, group) in by_keys.transpose()?.as_ref().unwrap_or(hits).iter() {
            spans[row] = self.starts[group]..self.starts[group + 1];
        }
        let (mut limits, mut column) = (vec![1; count * columns], 0);
        for (bound, edge) in branch.bounds.iter().zip(&self.edges) {
            let coded = bound.code_probe(probe, edge.dictionary.as_ref())?;
            present = NullBuffer::union(present.as_ref(), coded.present.as_ref());
            match edge.trend {
                Trend::Rising => narrow::<true>(&mut spans, &edge.codes, &coded.codes),
                _ => narrow::<false>(&mut spans, &edge.codes, &coded.codes),
            }
            if edge.trend == Trend::Loose {
                let own = limits.iter_mut().skip(column).step_by(columns);
                own.zip(coded.codes).for_each(|(limit, code)| *limit = code);
                column += 1;
            }
        }
        if let Some(present) = present {
            (!present.inner()).set_indices().for_each(|row| spans[row] = 0..0);
        }
        Ok(Located { spans, limits, columns })
    }

    /// Numbers such that probe rows of one group that agree in them have the same candidates. `None`
    /// if the branch has keys, or a bound that takes many values.
    pub fn ranks(&self, branch: &Branch, probe: &RecordBatch) -> Result<Option<Vec<ArrayRef>>> {
        let steps: Option<Vec<_>> = self.edges.iter().map(|edge| edge.steps.as_ref()).collect();
        let Some(steps) = steps.filter(|_| self.by_keys.is_none()) else { return Ok(None) };
        let (count, present) = (probe.num_rows(), passing_filters(branch, probe)?);
        if steps.is_empty() || present.as_ref().is_some_and(|it| it.null_count() == count) {
            return Ok(Some(vec![digit(vec![0; count], present); steps.len().max(1)]));
        }
        let ranks =
            branch.bounds.iter().zip(&self.edges).zip(steps).map(|((bound, edge), steps)| {
                let coded = bound.code_probe(probe, edge.dictionary.as_ref())?;
                let present = NullBuffer::union(present.as_ref(), coded.present.as_ref());
                Ok(digit(steps.ranks(&coded.codes), present))
            });
        ranks.collect::<Result<_>>().map(Some)
    }

    /// Whether every row in a located span is a candidate.
    pub fn is_tight(&self) -> bool {
        self.loose.is_empty()
    }

    /// Whether this branch finds the pair. A join that yields no pairs may be offered one twice, so
    /// it keeps no positions, and is told that it does not.
    #[inline]
    pub fn finds(&self, located: &Located, probe_row: usize, build_row: usize) -> bool {
        let Some(&position) = self.positions.get(build_row) else { return false };
        located.spans[probe_row].contains(&position)
            && self.passes(position as usize, located.limits(probe_row))
    }

    #[inline]
    fn passes(&self, position: usize, limits: &[u64]) -> bool {
        self.loose.iter().zip(limits).all(|(codes, &limit)| codes[position] >= limit)
    }

    /// Adds to `found` the next rows of `span` that are within `limits`, up to `most` and all from one
    /// block, which it returns. They are taken off the span, and so is all that was skipped.
    #[inline]
    pub fn take_some(
        &self,
        maxima: &Maxima,
        span: &mut Range<u32>,
        limits: &[u64],
        most: usize,
        found: &mut Vec<u32>,
    ) -> Block {
        let (start, end) = (span.start as usize, span.end as usize);
        let start = if end - start > BLOCK { maxima.skip(start..end, limits) } else { start };
        let block = Block::holding(start, 1);
        let end = end.min(block.positions().end);
        let mut passed = (1u32 << (end - start)) - 1;
        for (codes, &limit) in self.loose.iter().zip(limits) {
            let bits = codes[start..end].iter().rev();
            passed &= bits.fold(0, |all, &code| all << 1 | u32::from(code >= limit));
        }
        for _ in 0..most.min(passed.count_ones() as usize) {
            found.push(self.rows[start + passed.trailing_zeros() as usize]);
            passed &= passed - 1;
        }
        span.start = if passed == 0 { end as u32 } else { start as u32 + passed.trailing_zeros() };
        block
    }

    /// Has `maxima` describe only those rows of `block` that are still wanted.
    pub fn retain(&self, maxima: &mut Maxima, block: Block, is_wanted: impl Fn(u32) -> bool) {
        let mut own = vec![0; self.loose.len() + 1];
        measure(&self.rows, &self.loose, block, |row| u64::from(is_wanted(row)), &mut own);
        maxima.lower(block, &own);
    }

    /// Adds to `found` the `most` best ranked rows of `span` that are within `limits`, the best first.
    pub fn take_best(
        &self,
        ranks: &[u32],
        span: &Range<u32>,
        limits: &[u64],
        most: usize,
        found: &mut Vec<u32>,
    ) {
        let (span, enough) = (span.start as usize..span.end as usize, found.len() + most);
        let mut pending = BinaryHeap::with_capacity(4 * BLOCK);
        pending.push((u64::MAX, Block::around(&span)));
        while let Some((_, block)) = pending.pop().filter(|_| found.len() < enough) {
            match block.height {
                0 => found.push(self.rows[block.number]),
                1 => pending.extend(
                    (block.parts(&span).filter(|row| self.passes(row.number, limits)))
                        .map(|row| (merit(Some(ranks), self.rows[row.number]), row)),
                ),
                _ => pending.extend(
                    (block.parts(&span).filter(|&part| !self.maxima.excludes(part, limits)))
                        .map(|part| (self.maxima.of(part)[self.loose.len()], part)),
                ),
            }
        }
    }
}

/// The rows of `probe` that pass the filters of `branch`. `None` if it has none.
fn passing_filters(branch: &Branch, probe: &RecordBatch) -> Result<Option<NullBuffer>> {
    branch.probe_filters.iter().try_fold(None, |present, filter| {
        Ok(NullBuffer::union(present.as_ref(), Some(&passing(&evaluate(filter, probe)?))))
    })
}

/// Raises `maxima` to those of the rows in `block` that have any merit.
fn measure(
    rows: &[u32],
    loose: &[Vec<u64>],
    block: Block,
    merit: impl Fn(u32) -> u64,
    maxima: &mut [u64],
) {
    for position in block.positions().take_while(|&position| position < rows.len()) {
        let merit = merit(rows[position]);
        if merit > 0 {
            let own = loose.iter().map(|codes| codes[position]).chain([merit]);
            maxima.iter_mut().zip(own).for_each(|(greatest, own)| *greatest = own.max(*greatest));
        }
    }
}

/// Cuts from each span the positions whose code is below that probe row's limit. Those are at the
/// span's start if the codes are `RISING`, and otherwise at its end.
fn narrow<const RISING: bool>(spans: &mut [Range<u32>], codes: &[u64], limits: &[u64]) {
    let Some(last) = codes.len().checked_sub(1) else { return };
    for (spans, limits) in spans.chunks_mut(LANES).zip(limits.chunks(LANES)) {
        let mut lanes = [(0, 0, 0); LANES];
        for (lane, (span, &limit)) in lanes.iter_mut().zip(spans.iter().zip(limits)) {
            *lane = (span.start as usize, span.len(), limit);
        }
        let is_before = |position: usize, limit| (codes[position.min(last)] < limit) == RISING;
        let mut longest = lanes.iter().map(|lane| lane.1).max().unwrap_or(0);
        while longest > 1 {
            for (base, length, limit) in &mut lanes {
                let middle = *base + *length / 2;
                *base = std::hint::select_unpredictable(is_before(middle, *limit), middle, *base);
                *length -= *length / 2;
            }
            longest -= longest / 2;
        }
        for (span, (base, length, limit)) in spans.iter_mut().zip(lanes) {
            let edge = (base + (length & usize::from(is_before(base, limit)))) as u32;
            *span = if RISING { edge..span.end } else { span.start..edge };
        }
    }
}

async fn table_by_keys(
    branch: &Branch,
    table: &JoinTable,
    batch: &RecordBatch,
    present: Option<&NullBuffer>,
    pace: &mut Pace,
) -> Result<JoinTable> {
    let mut group_of_row = vec![NO_ROW; table.len()];
    for group in 0..table.len() as u32 {
        for &row in table.members(&group) {
            if present.is_none_or(|present| present.is_valid(row as usize)) {
                group_of_row[row as usize] = group;
            }
        }
    }
    let mut values = Vec::new();
    for key in &branch.keys {
        values.push(evaluate_all(&key.build, batch, pace).await?);
    }
    let (keys, rows) = keyed(branch, group_of_row, values)?;
    let mut chunks = BuildRowsBuilder::new(rows.schema(), &keys.positions);
    chunks.push(&rows)?;
    JoinTable::from_chunks(keys, chunks).await
}

/// Rows whose columns are all keys: their group in the join's table, and the `values` of the branch's keys.
fn keyed(
    branch: &Branch,
    group_of_row: Vec<u32>,
    values: Vec<ArrayRef>,
) -> Result<(KeyColumns, RecordBatch)> {
    let has_group = group_of_row.iter().map(|&group| group != NO_ROW).collect();
    let groups = group_of_row.into_iter().map(u32::cast_signed).collect::<Vec<_>>();
    let groups: ArrayRef = Arc::new(Int32Array::new(groups.into(), Some(has_group)));
    let ids = || (0..).map(ColumnId);
    let columns = ids().zip([groups].into_iter().chain(values));
    let rows = RecordBatch::try_from_iter(columns.map(|(id, it)| (id.to_string(), it)))?;
    let null_safe = [false].into_iter().chain(branch.keys.iter().map(|key| key.null_safe));
    let key = |(id, null_safe)| JoinKey { probe: id, build: id, null_safe, by_bits: false };
    let keys: Vec<_> = ids().zip(null_safe).map(key).collect();
    Ok((KeyColumns::new(&keys, Side::Build, rows.schema_ref())?, rows))
}

/// The rows of a branch while their order is being chosen.
struct Layout {
    starts: Vec<u32>,
    rows: Vec<u32>,
    /// For each bound, by build row.
    codes: Vec<Vec<u64>>,
}

impl Layout {
    async fn new(
        table: &JoinTable,
        present: Option<NullBuffer>,
        codes: Vec<Vec<u64>>,
        pace: &mut Pace,
    ) -> Self {
        let absent = present.as_ref().map_or(0, NullBuffer::null_count);
        let mut rows = Vec::with_capacity(table.len() - absent);
        let mut starts = Vec::with_capacity(table.len() + 1);
        let is_present = |row: &&u32| present.as_ref().is_none_or(|it| it.is_valid(**row as usize));
        starts.push(0);
        for stride in strides(table.len()) {
            for group in stride {
                rows.extend(table.members(&(group as u32)).iter().filter(is_present));
                starts.push(rows.len() as u32);
            }
            pace.tick().await;
        }
        Self { starts, rows, codes }
    }

    /// Takes the first order that leaves at most one bound loose. Says whether it is that of the ranks.
    async fn arrange(&mut self, ranks: Option<&[u32]>, pace: &mut Pace) -> bool {
        let is_good = |it: &Self| it.trends().iter().filter(|it| **it == Trend::Loose).count() <= 1;
        if let Some(ranks) = ranks {
            sort_groups(&self.starts, &mut self.rows, |row| ranks[row].into(), pace).await;
            if self.codes.len() <= 1 || is_good(self) {
                return true;
            }
        }
        if let Some(first) = self.codes.first() {
            sort_groups(&self.starts, &mut self.rows, |row| first[row], pace).await;
        }
        if self.codes.len() > 2 && !is_good(self) {
            self.tile(pace).await;
        }
        false
    }

    fn trends(&self) -> Vec<Trend> {
        let trend = |codes: &Vec<u64>| {
            let always = |holds: fn(&u64, &u64) -> bool| {
                groups(&self.starts).all(|group| {
                    self.rows[group].iter().map(|&row| codes[row as usize]).is_sorted_by(holds)
                })
            };
            match () {
                _ if always(u64::le) => Trend::Rising,
                _ if always(u64::ge) => Trend::Falling,
                _ => Trend::Loose,
            }
        };
        self.codes.iter().map(trend).collect()
    }

    /// Halves each group again and again, by each bound in turn, and always between two blocks.
    async fn tile(&mut self, pace: &mut Pace) {
        for group in groups(&self.starts).filter(|group| group.len() > BLOCK) {
            let mut pending = vec![(group, 0)];
            while let Some((part, depth)) = pending.pop() {
                let bit = (part.start ^ (part.end - 1)).ilog2();
                let (cut, codes) =
                    ((part.end - 1) >> bit << bit, &self.codes[depth % self.codes.len()]);
                self.rows[part.clone()]
                    .select_nth_unstable_by_key(cut - part.start, |&row| codes[row as usize]);
                let halves = [part.start..cut, cut..part.end].into_iter();
                pending.extend(halves.filter(|it| it.len() > BLOCK).map(|it| (it, depth + 1)));
                pace.tick().await;
            }
        }
    }
}

/// The positions of each group of several rows.
fn groups(starts: &[u32]) -> impl Iterator<Item = Range<usize>> + Send {
    let all = (1..starts.len()).map(|group| starts[group - 1] as usize..starts[group] as usize);
    all.filter(|group| group.len() > 1)
}

async fn sort_groups(
    starts: &[u32],
    rows: &mut [u32],
    key: impl Fn(usize) -> u64,
    pace: &mut Pace,
) {
    let mut keyed = Vec::new();
    for group in groups(starts) {
        keyed.clear();
        keyed.reserve_exact(group.len());
        keyed.extend(rows[group.clone()].iter().map(|&row| (key(row as usize), row)));
        sort_paced(&mut keyed, |a, b| a.0.cmp(&b.0), pace).await;
        rows[group].iter_mut().zip(&keyed).for_each(|(row, sorted)| *row = sorted.1);
    }
}

/// Sorts in place, and lets other tasks run meanwhile.
pub async fn sort_paced<T>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering, pace: &mut Pace) {
    let (mut next, mut pending) = (Some(items), Vec::new());
    while let Some(part) = next.take().or_else(|| pending.pop()) {
        if part.len() <= BLOCK {
            // Reading the clock would cost as much as this.
            part.sort_unstable_by(&compare);
            continue;
        } else if part.len() <= LONGEST_SORT {
            part.sort_unstable_by(&compare);
        } else if !part.is_sorted_by(|a, b| compare(a, b).is_le()) {
            let (low, _, high) = part.select_nth_unstable_by(part.len() / 2, &compare);
            pending.extend([low, high]);
        }
        pace.tick().await;
    }
}
