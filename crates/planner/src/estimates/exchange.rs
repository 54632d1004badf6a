//! What has been committed to an exchange. It only grows, but for an unrepeatable output that is replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pivotwell_protocol::{
    ALL_BUCKETS, BUCKETS, Blocks, BucketRange, Bytes, ColumnId, ExchangeId, HotBucket, Layout,
    MAX_HEAVY_HITTERS, Output, Rows, Selection, Size, Sketch, SortBoundary, Span, WorkerId,
};

use super::Scans;
use super::output_sums::OutputSums;

/// So many times the rows that a `LIMIT` needs, and so many more, will do even on one holder, which
/// may be the only one. The chance that another draw then falls short is below one in 10¹².
const AMPLE_FACTOR: u64 = 4;
const AMPLE_MARGIN: u64 = 64;
/// A bucket is hot if what was reported of it exceeds so many mean buckets of the whole exchange. In an
/// output of a few rows each one stands out, and with enough such outputs every bucket is reported.
const MEANS_OF_A_HOT_BUCKET: u64 = 3;
/// Beyond so many sort keys, neighbours are merged into half as many. That leaves a few for each slice
/// of the widest stage.
const MOST_SAMPLES: usize = 131_072;

#[derive(Clone, Debug)]
pub struct Exchange {
    pub layout: Layout,
    /// The size that the current plan was made for.
    pub expected: Size,
    pub size: Size,
    /// In the order of their commits, which is their order in the manifest.
    pub outputs: Vec<Held>,
    pub sketches: Vec<Sketch>,
    /// How many rows each column's sketch has seen.
    sketched: BTreeMap<ColumnId, Rows>,
    /// For each sketched column, the sum of its outputs' own counts of values.
    pub values_apart: BTreeMap<ColumnId, f64>,
    /// And the sum of the room in their spans.
    pub room_apart: BTreeMap<ColumnId, f64>,
    sums: OutputSums,
    /// The buckets that stand out in the whole exchange. Their sizes are lower bounds, since only the
    /// outputs in which a bucket stood out are counted.
    pub hot_buckets: BTreeMap<u16, Size>,
    in_hot_buckets: Size,
    /// By their hashes, the rows of the keys that have much of a hot bucket. These are estimates.
    pub hot_keys: BTreeMap<u64, Rows>,
    /// Sort keys, each with the number of rows that it stands for.
    pub samples: BTreeMap<SortBoundary, f64>,
    /// Of the sorted input of a divided window or join: all of its ranges, which are about equally large.
    pub key_ranges: Vec<Blocks>,
    /// Under a `LIMIT`: it may be sealed as soon as it has this many rows.
    pub enough: Option<Rows>,
    /// The limit takes the first rows by this number of a recursion's round. So with enough rows no
    /// further round is begun, but those that have begun are finished.
    pub by_round: Option<ColumnId>,
    /// If its reader takes the first rows by this key of a series: those of the slices up to the first that has yet
    /// to commit.
    pub leading: Option<(pivotwell_protocol::SortKey, Rows)>,
    /// An output with no rows is never lost, but can be made again for the sake of another that its
    /// slice wrote, and then have some. So none is passed over, and nothing is pruned for it.
    pub may_gain_rows: bool,
    /// It was sealed for having enough, with work left undone.
    pub is_cut_short: bool,
    /// Its plan still describes all of it, committed or not.
    pub intact: bool,
    /// What was committed has been thrown away, unread.
    pub given_up: bool,
    /// The workers have been told to keep a table of it.
    pub is_broadcast: bool,
    /// A worker has had no room for one.
    pub is_refused: bool,
    /// The scans that its rows come from.
    pub scans: Scans,
    /// An output that is lost before anyone has read it comes back with the same values.
    pub repeatable: bool,
    /// Its rows are partial groups. Made again, an output has other rows with the same sum for each key.
    pub is_partial: bool,
    /// It only brings rows together for the one operator above it.
    pub has_one_reader: bool,
    /// See [`Sink::required`](pivotwell_protocol::Sink::required).
    pub required: Vec<ColumnId>,
}

#[derive(Clone, Debug)]
pub struct Held {
    pub holder: WorkerId,
    pub size: Size,
    /// Made again, it can have fewer rows.
    count_varies: bool,
    hot_buckets: Vec<HotBucket>,
}

impl Exchange {
    pub fn new(layout: Layout, expected: Size) -> Self {
        Self {
            layout,
            expected,
            size: Size::default(),
            outputs: Vec::new(),
            sketches: Vec::new(),
            sketched: BTreeMap::new(),
            values_apart: BTreeMap::new(),
            room_apart: BTreeMap::new(),
            sums: OutputSums::default(),
            in_hot_buckets: Size::default(),
            hot_buckets: BTreeMap::new(),
            hot_keys: BTreeMap::new(),
            samples: BTreeMap::new(),
            key_ranges: Vec::new(),
            enough: None,
            by_round: None,
            leading: None,
            may_gain_rows: false,
            is_cut_short: false,
            intact: true,
            given_up: false,
            is_broadcast: false,
            is_refused: false,
            scans: None,
            repeatable: true,
            is_partial: false,
            has_one_reader: false,
            required: Vec::new(),
        }
    }

    pub fn add(&mut self, holder: WorkerId, output: &Output, count_varies: bool) {
        self.size += output.size;
        self.outputs.push(Held {
            holder,
            size: output.size,
            count_varies,
            hot_buckets: output.hot_buckets.clone(),
        });
        self.sums.push(output.size, &output.hot_buckets);
        self.judge_buckets(output.hot_buckets.iter().map(|hot| hot.bucket));
        for &(hash, rows) in &output.hot_keys {
            *self.hot_keys.entry(hash).or_default() += rows;
        }
        self.add_samples(output);
        for sketch in &output.sketches {
            *self.sketched.entry(sketch.column).or_default() += output.size.rows;
            *self.values_apart.entry(sketch.column).or_default() += sketch.distinct.estimate();
            *self.room_apart.entry(sketch.column).or_default() += sketch.span.room();
            match self.sketches.iter_mut().find(|merged| merged.column == sketch.column) {
                Some(merged) => merge(merged, sketch),
                None => self.sketches.push(sketch.clone()),
            }
        }
    }

    /// Notes the size of an unrepeatable output that was made again.
    pub fn replace(&mut self, position: usize, holder: WorkerId, output: &Output) {
        let held = &mut self.outputs[position];
        (held.holder, held.size) = (holder, output.size);
        held.hot_buckets.clone_from(&output.hot_buckets);
        self.size = self.outputs.iter().map(|held| held.size).sum();
        (self.sums, self.hot_buckets) = Default::default();
        self.outputs.iter().for_each(|held| self.sums.push(held.size, &held.hot_buckets));
        self.judge_buckets(0..BUCKETS);
    }

    fn add_samples(&mut self, output: &Output) {
        let weight = output.size.rows.0 as f64 / output.samples.len().max(1) as f64;
        for sample in &output.samples {
            *self.samples.entry(sample.clone()).or_default() += weight;
        }
        if self.samples.len() <= MOST_SAMPLES {
            return;
        }
        let least = self.size.rows.0 as f64 / (MOST_SAMPLES / 2) as f64;
        let mut samples = Vec::from_iter(std::mem::take(&mut self.samples));
        samples.dedup_by(|next, last| {
            let merges = last.1 < least;
            last.1 += if merges { next.1 } else { 0.0 };
            merges
        });
        self.samples = samples.into_iter().collect();
    }

    /// The mean only grows, so no bucket can have become hot but those just `reported`.
    fn judge_buckets(&mut self, reported: impl Iterator<Item = u16>) {
        self.hot_buckets.extend(reported.map(|it| (it, self.sums.reported_in_all(it))));
        let least = |all: u64| all.saturating_mul(MEANS_OF_A_HOT_BUCKET) / u64::from(BUCKETS);
        let (rows, bytes) = (least(self.size.rows.0), least(self.size.bytes.0));
        self.hot_buckets.retain(|_, size| size.rows.0 > rows || size.bytes.0 > bytes);
        self.in_hot_buckets = self.hot_buckets.values().copied().sum();
    }

    /// Whether it may be sealed at once. Rows that may not come back if they are lost count only as
    /// far as there are enough without any one holder.
    pub fn has_enough(&self) -> bool {
        let rows = self.leading.map_or(self.size.rows, |it| it.1).0;
        let Some(Rows(enough)) = self.enough.filter(|enough| rows >= enough.0) else {
            return false;
        };
        if rows.saturating_sub(AMPLE_MARGIN) / AMPLE_FACTOR >= enough {
            return true;
        }
        let mut at_risk = BTreeMap::<_, u64>::new();
        for output in self.outputs.iter().filter(|output| output.count_varies) {
            *at_risk.entry(output.holder).or_default() += output.size.rows.0;
        }
        at_risk.values().all(|own| rows.saturating_sub(*own) >= enough)
    }

    /// Unlike the rest of a sketch this is relied on, so it must have seen every row for good.
    pub fn span(&self, column: ColumnId) -> Span {
        let whole = self.repeatable && self.sketched.get(&column) == Some(&self.size.rows);
        let sketch = self.sketches.iter().find(|sketch| sketch.column == column && whole);
        sketch.map_or(Span::ALL, |sketch| sketch.span)
    }

    /// All that has been committed.
    pub fn parts(&self, id: ExchangeId) -> Vec<Blocks> {
        let outputs = 0..self.outputs.len() as u32;
        let all = Blocks { exchange: id, outputs, selection: Selection::Buckets(ALL_BUCKETS) };
        let is_read = self.size.rows.0 > 0 || self.may_gain_rows && !self.outputs.is_empty();
        if is_read { vec![all] } else { Vec::new() }
    }

    pub fn must_read(&self, output: &Held) -> bool {
        output.size.rows.0 > 0 || self.may_gain_rows
    }

    pub fn size_of(&self, blocks: &Blocks) -> Size {
        if let (Selection::Keys { .. }, ranges @ 1..) =
            (&blocks.selection, self.key_ranges.len() as u64)
        {
            let Size { rows, bytes } = self.size;
            return Size {
                rows: Rows(rows.0.div_ceil(ranges)),
                bytes: Bytes(bytes.0.div_ceil(ranges)),
            };
        }
        let Blocks { outputs, selection, .. } = blocks;
        let (buckets, [all, reported]) = (selected_buckets(selection), self.sums.totals(outputs));
        if outputs.len() == self.outputs.len() {
            let hot = self.hot_buckets.range(buckets);
            let hot = hot.map(|(&bucket, &size)| HotBucket { bucket, size });
            selected_size(all, self.in_hot_buckets, hot, selection)
        } else if outputs.len() <= buckets.len() {
            let held = &self.outputs[outputs.start as usize..outputs.end as usize];
            let hot = held.iter().flat_map(|output| &output.hot_buckets).copied();
            selected_size(all, reported, hot.filter(|it| buckets.contains(&it.bucket)), selection)
        } else {
            selected_size(all, reported, self.sums.reported(outputs, buckets), selection)
        }
    }

    /// The hot buckets that any of these `outputs` has reported.
    pub fn hot_buckets_of(&self, outputs: &Range<u32>) -> BTreeSet<u16> {
        let held = &self.outputs[outputs.start as usize..outputs.end as usize];
        let reported = held.iter().flat_map(|output| &output.hot_buckets).map(|hot| hot.bucket);
        reported.filter(|bucket| self.hot_buckets.contains_key(bucket)).collect()
    }

    /// The exact size of these `outputs`.
    pub fn size_of_outputs(&self, outputs: &Range<u32>) -> Size {
        self.sums.totals(outputs)[0]
    }
}

/// Takes the buckets that did not stand out to be all alike. Those that did have `anywhere` in all, and
/// `hot` has at least those of them that the selection touches.
fn selected_size(
    all: Size,
    anywhere: Size,
    hot: impl Iterator<Item = HotBucket>,
    selection: &Selection,
) -> Size {
    let buckets = selection.buckets();
    let portion = match selection {
        Selection::Shares { shares, of, .. } => shares.len() as f64 / f64::from(*of),
        _ if buckets == ALL_BUCKETS => return all,
        _ => 1.0,
    };
    let inside = hot.filter(|hot| buckets.share_of(&BucketRange::of(hot.bucket)) >= 0.5);
    let inside: Size = inside.map(|hot| hot.size).sum();
    let selected = |of: fn(&Size) -> u64| {
        let ordinary = of(&all).saturating_sub(of(&anywhere)) as f64;
        let even = ordinary * buckets.share_of(&ALL_BUCKETS);
        ((of(&inside) as f64 + even) * portion).ceil() as u64
    };
    Size { rows: Rows(selected(|size| size.rows.0)), bytes: Bytes(selected(|size| size.bytes.0)) }
}

fn merge(merged: &mut Sketch, sketch: &Sketch) {
    merged.span = merged.span.and(sketch.span);
    merged.nulls += sketch.nulls;
    merged.distinct.merge(&sketch.distinct);
    for &(hash, rows) in &sketch.heavy {
        match merged.heavy.iter_mut().find(|known| known.0 == hash) {
            Some(known) => known.1 += rows,
            None => merged.heavy.push((hash, rows)),
        }
    }
    merged.heavy.sort_by_key(|&(hash, rows)| (std::cmp::Reverse(rows), hash));
    merged.heavy.truncate(4 * MAX_HEAVY_HITTERS);
}

/// The buckets that `selection` has any part of.
pub fn selected_buckets(selection: &Selection) -> Range<u16> {
    selection.buckets().touched()
}

/// All buckets but these, which are in ascending order.
pub fn buckets_besides(buckets: &[u16]) -> Vec<Range<u16>> {
    let starts = [0].into_iter().chain(buckets.iter().map(|bucket| bucket + 1));
    starts
        .zip(buckets.iter().copied().chain([pivotwell_protocol::BUCKETS]))
        .map(|(start, end)| start..end)
        .collect()
}

pub fn in_buckets(parts: &[Blocks], buckets: impl Into<BucketRange>) -> Vec<Blocks> {
    restricted(parts, &[buckets.into()])
}

/// Those of the hashed `parts` that lie in `ranges`, which must not overlap.
pub fn restricted(parts: &[Blocks], ranges: &[impl Into<BucketRange> + Clone]) -> Vec<Blocks> {
    let mut ranges: Vec<BucketRange> = ranges.iter().cloned().map(Into::into).collect();
    ranges.retain(|range| !range.prefixes.is_empty());
    ranges.sort_by_key(|range| range.prefixes.start);
    let mut within = Vec::new();
    for part in parts {
        let own = part.selection.buckets().prefixes;
        let from = ranges.partition_point(|range| range.prefixes.end <= own.start);
        let met = ranges[from..].iter().take_while(|range| range.prefixes.start < own.end);
        within.extend(met.filter_map(|range| part.within(range)));
    }
    within
}
