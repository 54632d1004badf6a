//! Cuts a shuffle into ranges of buckets, and its hot buckets into parts.
//!
//! Each slice calls on every holder, so in a large cluster more slices cost more calls, while fewer
//! leave slots idle at the end. Both are kept small by few waves of slices that shrink.

use std::collections::BTreeSet;

use pivotwell_protocol::{ALL_BUCKETS, BUCKETS, Blocks, Bytes, Side, Size};

use super::{LARGEST_BUCKET_SLICE, Portion, SHUFFLE_WAVES, Slicer, pack};
use crate::cost::SMALLEST_TASK;
use crate::estimates::{in_buckets, selected_buckets};

/// Calls on so few holders cost a slice nothing worth counting.
const FEW_HOLDERS: u64 = 16;
/// A call costs about as much as it does to wait, at the stage's end, for this many bytes.
const BYTES_OF_A_CALL: Bytes = Bytes::kib(256);
/// The first slices are this much larger than the mean, and the last this much smaller.
const TAPER: f64 = 0.6;
/// A bucket grows with the cluster. Beyond a few slices, each of a hot one must probe this many rows
/// for every row that it fetches and builds again.
const PROBED_FOR_A_BUILT: f64 = 3.0;
const FEW_REBUILDS: f64 = 64.0;

impl Slicer<'_> {
    fn partitioned_builds(&self) -> Vec<Blocks> {
        let joins = self.fragment.joins().filter(|join| join.build.broadcast.is_none());
        joins.flat_map(|join| join.build.side.clone()).collect()
    }

    pub(super) fn by_buckets(&self, parts: &[Blocks]) -> Vec<Portion> {
        let builds = self.partitioned_builds();
        let built = self.estimates.parts_size(&builds);
        let all = [parts, &builds].concat();
        let memory = self.costs.capacity.worker_memory.0 * u64::from(self.costs.capacity.workers)
            / self.costs.slots() as u64;
        let calls = self.holders(&all).saturating_sub(FEW_HOLDERS) * BYTES_OF_A_CALL.0;
        let largest =
            LARGEST_BUCKET_SLICE.0.max((4 * calls).min(memory / 12)).min(memory / 8).max(1);
        let (slots, bytes) =
            (self.costs.slots() as f64, self.estimates.parts_size(&all).bytes.0 as f64);
        let waves = (bytes / slots / calls.max(1) as f64).sqrt();
        // A second wave that is not full would leave most slots idle for as long as it lasts.
        let waves = if waves < 1.5 { 1.0 } else { waves.max(2.0) };
        let most = if calls == 0 { usize::MAX } else { (waves * slots) as usize };
        let held =
            if builds.is_empty() { self.estimates.parts_size(parts).bytes } else { built.bytes };
        let count = self
            .count(built.rows.0 as f64 * 15.0 + built.bytes.0 as f64, SHUFFLE_WAVES)
            .min(most)
            .max((held.0 / largest) as usize);
        if count == 1 {
            return vec![Portion::of_blocks(parts.to_vec(), ALL_BUCKETS, self.estimates)];
        }
        let mut weights = self.bucket_weights(&all);
        if calls > 0 {
            taper(&mut weights, TAPER * (count as f64 / slots - 1.0).clamp(0.0, 1.0));
        }
        let target = (weights.iter().sum::<f64>() / count as f64).max(1.0);
        let ranges =
            pack((0..BUCKETS).map(|bucket| (weights[usize::from(bucket)], bucket)), target);
        let decides_build = self
            .fragment
            .joins()
            .any(|join| join.kind.preserves(Side::Build) && join.marks.is_none());
        let mut portions: Vec<_> = ranges
            .iter()
            .map(|buckets| buckets[0]..buckets[buckets.len() - 1] + 1)
            .map(|buckets| {
                Portion::of_blocks(in_buckets(parts, buckets.clone()), buckets, self.estimates)
            })
            .filter(|portion| decides_build || !portion.blocks.is_empty())
            .collect();
        // The heaviest first, so that a hot bucket does not run on alone at the end.
        portions.sort_by_key(|portion| {
            std::cmp::Reverse(
                (2.0 * portion.rows * count as f64 / self.pipeline.input_rows.max(1.0)) as u64 / 3,
            )
        });
        portions
    }

    /// How many calls it takes to read some of each of `parts`.
    fn holders(&self, parts: &[Blocks]) -> u64 {
        let exchanges: BTreeSet<_> = parts.iter().map(|part| part.exchange).collect();
        let holders = exchanges.into_iter().flat_map(|id| {
            self.estimates.exchange(id).outputs.iter().map(move |output| (id, output.holder))
        });
        holders.collect::<BTreeSet<_>>().len() as u64
    }

    fn bucket_weights(&self, parts: &[Blocks]) -> Vec<f64> {
        let weight = |size: Size| size.bytes.0 as f64 + 16.0 * size.rows.0 as f64;
        let mut weights = vec![0.0; usize::from(BUCKETS)];
        for part in parts {
            let (buckets, part) = (selected_buckets(&part.selection), std::slice::from_ref(part));
            let mut ordinary = weight(self.estimates.parts_size(part));
            for (bucket, size) in self.estimates.hot_buckets(part) {
                weights[usize::from(bucket)] += weight(size);
                ordinary -= weight(size);
            }
            let even = ordinary.max(0.0) / buckets.len() as f64;
            buckets.for_each(|bucket| weights[usize::from(bucket)] += even);
        }
        weights
    }

    /// Every slice of a hot bucket builds that bucket's table again, which bounds their number.
    pub(super) fn within_buckets(&self, parts: &[Blocks]) -> Vec<Portion> {
        let builds = self.partitioned_builds();
        let may_multiply = self.estimates.hot_buckets(&builds);
        let hot: BTreeSet<u16> =
            parts.iter().flat_map(|part| selected_buckets(&part.selection)).collect();
        let sizes = hot.into_iter().map(|bucket| {
            let rows = |parts| {
                self.estimates.parts_size(&in_buckets(parts, bucket..bucket + 1)).rows.0 as f64
            };
            let built = rows(&builds);
            (bucket, built, rows(parts) * self.pipeline.work.max(built.min(1e6)))
        });
        let sizes: Vec<_> = sizes.collect();
        let all_work = sizes.iter().map(|size| size.2).sum::<f64>().max(1.0);
        let busy = (self.costs.slots() * SHUFFLE_WAVES).min(self.costs.widest(all_work));
        let most = self.count(0.0, SHUFFLE_WAVES).max(busy);
        let mut portions = Vec::new();
        for (bucket, built, work) in sizes {
            let share_of = |count: usize| (count as f64 * work / all_work) as usize;
            let worthwhile = (work / SMALLEST_TASK.max(built * 30.0)) as usize;
            let probe = in_buckets(parts, bucket..bucket + 1);
            let affordable = match may_multiply.contains_key(&bucket) {
                true => usize::MAX,
                false => {
                    (self.estimates.parts_size(&probe).rows.0 as f64 / built / PROBED_FOR_A_BUILT)
                        .max(FEW_REBUILDS) as usize
                }
            };
            let ways = worthwhile.min(affordable).min(share_of(most));
            let ways = ways.max(share_of(self.at_least)).max(2);
            portions.extend(self.where_they_lie(&probe, bucket..bucket + 1, ways));
        }
        // A hot bucket is too much for the few workers that wrote most of it.
        let writers: BTreeSet<_> = portions.iter().map(|portion| portion.near).collect();
        if writers.len() as u64 <= FEW_HOLDERS {
            portions.iter_mut().for_each(|portion| portion.near = None);
        }
        portions
    }
}

/// Has early buckets count for less and late ones for more, so that even slices of them shrink.
fn taper(weights: &mut [f64], by: f64) {
    let (all, mut before) = (weights.iter().sum::<f64>().max(1.0), 0.0);
    for weight in weights {
        let size = 1.0 + by * (1.0 - 2.0 * before / all);
        before += *weight;
        *weight /= size;
    }
}
