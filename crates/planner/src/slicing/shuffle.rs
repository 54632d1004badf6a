//! Cuts a shuffle into ranges of buckets, and its hot buckets into parts.
//!
//! A slice that calls on every holder costs many calls in a large cluster, while few slices leave slots
//! idle at the end. So there are few waves of slices that shrink, or else each worker
//! [fetches](crate::relay) its range once, and its slices call nobody.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{
    ALL_BUCKETS, Algorithm, BUCKETS, Blocks, BucketRange, PREFIXES, PREFIXES_A_BUCKET,
    ShuffleRoute, Side, Size, prefix_step,
};

use super::{LARGEST_BUCKET_SLICE, Portion, SHUFFLE_WAVES, Slicer};
use crate::cost::SMALLEST_TASK;
use crate::estimates::{in_buckets, selected_buckets};

/// Calls on so few holders cost a slice nothing worth counting.
const FEW_HOLDERS: usize = 16;
/// A shuffle spreads to idle slots while a slice would take this long to receive its rows. Each further
/// reader adds calls, and a further wave adds no link.
const LONG_RECEIVING: f64 = 100e6;
/// The first slices are this much larger than the mean, and the last this much smaller.
const TAPER: f64 = 0.6;
/// Slices end at multiples of a step. With so many steps for each slot, the slots' shares differ by 8%.
/// Writers expect 16, which leaves a margin: a slice that ends inside a writer's cell is costly to serve.
const STEPS_A_SLOT: usize = 12;
/// With fewer slots, writers may keep short runs, and those have no more cells than this.
const SLOTS_WITH_LONG_RUNS: usize = 2560;
const CELLS_OF_A_SHORT_RUN: usize = 16 << 10;
/// What a join reserves for each build row, beyond its bytes.
const TABLE_BYTES_A_ROW: u64 = 36;
/// A table of more than one part in so many of a slot's memory would push stored outputs to disk.
const TABLES_IN_MEMORY: u64 = 4;
/// A bucket grows with the cluster. Beyond a few slices, each of a hot one must probe this many rows
/// for every row that it fetches and builds again.
const PROBED_FOR_A_BUILT: f64 = 3.0;
const FEW_REBUILDS: f64 = 64.0;
/// A probe row that searches its key's rows costs about this much, however many they are.
const WORK_OF_A_SEARCH: f64 = 40.0;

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
        let held =
            if builds.is_empty() { self.estimates.parts_size(parts).bytes } else { built.bytes };
        let reserved = built.bytes.0 + built.rows.0 * TABLE_BYTES_A_ROW;
        let to_hold = |largest: u64| {
            let count = (held.0 / largest.min(memory / 8).max(1))
                .max(reserved / (memory / TABLES_IN_MEMORY).max(1));
            // Beyond a slice for each bucket, a table spills sooner than the coordinator runs out of room.
            (count as usize).min(self.at_most.max(BUCKETS.into()))
        };
        let to_fit = to_hold(LARGEST_BUCKET_SLICE.0.max(memory / 12));
        let received = self.costs.sent(self.estimates.parts_size(&all).bytes.0 as f64, 1.0);
        let building = built.rows.0 as f64 * 15.0 + built.bytes.0 as f64;
        let receivers = ((received / LONG_RECEIVING) as usize).min(self.costs.slots());
        let wished = self
            .count(building + received, SHUFFLE_WAVES)
            .min(receivers)
            .max(self.count(building, SHUFFLE_WAVES))
            .min((SHUFFLE_WAVES * self.costs.slots()).max(BUCKETS.into()))
            .max(to_hold(LARGEST_BUCKET_SLICE.0));
        let (count, calls_many) = self.afford(parts, wished, to_fit);
        if count == 1 {
            return vec![Portion::of_blocks(parts.to_vec(), ALL_BUCKETS, self.estimates)];
        }
        let (mut weights, hot) = self.bucket_weights(&all);
        if calls_many {
            let waves = count as f64 / self.costs.slots() as f64;
            taper(&mut weights, TAPER * (waves - 1.0).clamp(0.0, 1.0));
        }
        let steps = match count.min(self.costs.slots()) {
            busy @ ..SLOTS_WITH_LONG_RUNS => CELLS_OF_A_SHORT_RUN.min(STEPS_A_SLOT * busy),
            busy => STEPS_A_SLOT * busy,
        };
        let step = match self.forced_limits {
            Some(_) => 1,
            None => prefix_step(steps.max(2 * to_fit)),
        };
        let bounds = even_bounds(&weights, &hot, count, step.min(PREFIXES_A_BUCKET));
        let decides_build = self
            .fragment
            .joins()
            .any(|join| join.kind.preserves(Side::Build) && join.marks.is_none());
        let mut portions: Vec<_> = bounds
            .windows(2)
            .map(|ends| BucketRange { prefixes: ends[0]..ends[1] })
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

    /// How many of the `wished` slices the calls allow, and whether each calls many holders. If too few for all slots,
    /// or fewer than are needed `to_fit`, workers fetch their ranges first, and then any number will do.
    fn afford(&self, parts: &[Blocks], wished: usize, to_fit: usize) -> (usize, bool) {
        let joins = self.fragment.joins().filter(|join| join.build.broadcast.is_none());
        let sides = [parts].into_iter().chain(joins.map(|join| &join.build.side[..]));
        let inputs = sides.filter(|it| !it.is_empty()).map(|it| self.estimates.scatter(it));
        let (inputs, slots) = (Vec::from_iter(inputs), self.costs.slots());
        let holders: usize = inputs.iter().map(|it| it.holders).sum();
        if holders <= FEW_HOLDERS && !self.costs.has_relays() {
            return (wished, false);
        }
        let routes = self.costs.routes(&inputs, wished.div_ceil(2).max(to_fit));
        let has_many_peers = routes.iter().any(|route| route.has_many_peers);
        let fewest = wished.div_ceil(2).min(slots).max(to_fit);
        let is_forced = self.costs.shuffle_route == ShuffleRoute::Fetch;
        if routes
            .iter()
            .any(|it| it.fetches(wished, self.costs) && (is_forced || it.most_readers < fewest))
        {
            return (wished, false);
        }
        let most = routes.iter().map(|route| route.most_readers).min().unwrap_or(wished);
        // A second wave that is not full would leave most slots idle for as long as it lasts.
        let most = if most < 2 * slots { most.min(slots) } else { most };
        (most.max(fewest).min(wished), has_many_peers || !self.costs.has_relays())
    }

    /// With the buckets whose weight is mostly that of a few keys, which no cut could divide.
    fn bucket_weights(&self, parts: &[Blocks]) -> (Vec<f64>, BTreeSet<u16>) {
        let weight = |size: Size| size.bytes.0 as f64 + 16.0 * size.rows.0 as f64;
        let (mut weights, mut hot) = (vec![0.0; usize::from(BUCKETS)], BTreeMap::new());
        for part in parts {
            let (buckets, part) = (part.selection.buckets(), std::slice::from_ref(part));
            let mut ordinary = weight(self.estimates.parts_size(part));
            for (bucket, size) in self.estimates.hot_buckets(part) {
                weights[usize::from(bucket)] += weight(size);
                *hot.entry(bucket).or_insert(0.0) += weight(size);
                ordinary -= weight(size);
            }
            for bucket in buckets.touched() {
                let share = BucketRange::of(bucket).share_of(&buckets);
                weights[usize::from(bucket)] += ordinary.max(0.0) * share;
            }
        }
        hot.retain(|&bucket, weight| 2.0 * *weight > weights[usize::from(bucket)]);
        (weights, hot.into_keys().collect())
    }

    /// Every slice of a hot bucket builds that bucket's table again, which bounds their number.
    pub(super) fn within_buckets(&self, parts: &[Blocks]) -> Vec<Portion> {
        let builds = self.partitioned_builds();
        let may_multiply = self.estimates.hot_buckets(&builds);
        let hot: BTreeSet<u16> =
            parts.iter().flat_map(|part| selected_buckets(&part.selection)).collect();
        // A task that may turn to searching will do so for a hot key, and sorts all of its rows first.
        let searches = self.fragment.joins().any(|join| {
            let is_searchable =
                join.residual.iter().any(|&it| self.estimates.expr(it).is_searchable);
            join.build.broadcast.is_none() && join.algorithm != Algorithm::Hash && is_searchable
        });
        let most_work = if searches { WORK_OF_A_SEARCH } else { 1e6 };
        let sizes = hot.into_iter().map(|bucket| {
            let rows = |parts| {
                self.estimates.parts_size(&in_buckets(parts, bucket..bucket + 1)).rows.0 as f64
            };
            let built = rows(&builds);
            (bucket, built, rows(parts) * self.pipeline.work.max(built.min(most_work)))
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
            portions.extend(self.where_they_lie(&probe, BucketRange::of(bucket), ways));
        }
        // A hot bucket is too much for the few workers that wrote most of it.
        let writers: BTreeSet<_> = portions.iter().map(|portion| portion.near).collect();
        if writers.len() <= FEW_HOLDERS {
            portions.iter_mut().for_each(|portion| portion.near = None);
        }
        portions
    }
}

/// The prefixes, from the first to the end, that divide the buckets into at most `count` ranges of about
/// equal weight. Each is a multiple of `step`, and none lies inside a `hot` bucket.
fn even_bounds(weights: &[f64], hot: &BTreeSet<u16>, count: usize, step: u32) -> Vec<u32> {
    let each = (weights.iter().sum::<f64>() / count as f64).max(1.0);
    let (mut bounds, mut before) = (vec![0], 0.0);
    for (bucket, &weight) in (0..).zip(weights) {
        let step = if hot.contains(&bucket) { PREFIXES_A_BUCKET } else { step };
        while bounds.len() < count && bounds.len() as f64 * each < before + weight {
            let share = (bounds.len() as f64 * each - before) / weight;
            let steps = (share * f64::from(PREFIXES_A_BUCKET / step)).round() as u32;
            bounds.push(BucketRange::of(bucket).prefixes.start + steps * step);
        }
        before += weight;
    }
    bounds.push(PREFIXES);
    bounds.dedup();
    bounds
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
