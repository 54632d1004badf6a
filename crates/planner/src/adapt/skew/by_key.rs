//! Splits hot buckets by key, so that the slices of a hot key build only that key's partners.
//!
//! A bucket is a fixed share of all rows, so it grows with the cluster, and so does the number of slices
//! that would each build it. Instead, both sides of the hot buckets are filtered where they lie:
//!
//! ```text
//!   the hot keys' probe rows, which stay put   ⋈   their few build rows, gathered once
//!   the few other probe rows, gathered once    ⋈   the other build rows, a task for each bucket
//! ```
//!
//! The hashes are fixed in the fragments, and any choice of them is right. See journal/skew-by-key.md.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{BUCKET_BITS, Blocks, HotKeyFilter, Operator, Side, bucket_of};

use super::{Bucket, work};
use crate::adapt::Situation;
use crate::cost::{RESTART, SMALLEST_TASK};
use crate::estimates::Estimates;
use crate::plan::{Join, Role};

/// A key counts as hot if it has this share of its bucket.
const LEAST_SHARE: f64 = 1.0 / 32.0;
/// To filter rows where they lie costs this share of joining them.
const FILTERING: f64 = 0.25;
/// What it costs a slice to call one holder, in nanoseconds.
const CALL: f64 = 0.1e6;
const SLICES_A_SLOT: f64 = 3.0;

pub struct HotKeys {
    hashes: Vec<u64>,
    /// Their share of the rows of their bucket's larger side.
    share: f64,
}

/// Gives their keys to those of the `hot` buckets that are better split by key. What is left of such a
/// bucket is one task's, and must not be `too_much` work.
pub fn choose(situation: &Situation<'_>, join: &Join, hot: &mut [Bucket], too_much: f64) {
    let all_work: f64 = hot.iter().map(|bucket| bucket.work).sum();
    let calls = CALL * f64::from(situation.costs.capacity.workers);
    let sides = [&join.probe, &join.build].map(|side| side.sealed_parts().unwrap_or_default());
    for bucket in hot {
        let [divided, built] = if bucket.flips { [1, 0] } else { [0, 1] };
        let works = [bucket.probe, bucket.build].map(work);
        let slots = situation.costs.slots() as f64 * bucket.work / all_work;
        let slices = (SLICES_A_SLOT * slots).min(works[divided] / SMALLEST_TASK);
        let pays = !bucket.multiplies
            && (slices - 1.0) * (works[built] + calls) > FILTERING * bucket.work + RESTART * slots;
        let keys = hot_keys(situation.estimates, &sides[divided], bucket.number);
        bucket.keys = keys.filter(|keys| match situation.chaos {
            Some(chaos) => chaos.splits_by_key(join.id),
            None => pays && (1.0 - keys.share) * works[divided] < too_much.max(works[built]) * 2.0,
        });
    }
}

fn hot_keys(estimates: &Estimates, side: &[Blocks], bucket: u16) -> Option<HotKeys> {
    let (mut keys, mut all_rows) = (BTreeMap::<u64, f64>::new(), 0.0);
    for id in side.iter().map(|part| part.exchange).collect::<BTreeSet<_>>() {
        let exchange = estimates.exchange(id);
        all_rows += exchange.hot_buckets.get(&bucket).map_or(0.0, |size| size.rows.0 as f64);
        let from_here = exchange.hot_keys.range(u64::from(bucket) << (64 - BUCKET_BITS)..);
        for (&hash, rows) in from_here.take_while(|key| bucket_of(*key.0) == bucket) {
            *keys.entry(hash).or_default() += rows.0 as f64;
        }
    }
    keys.retain(|_, rows| *rows >= LEAST_SHARE * all_rows);
    let share = (keys.values().sum::<f64>() / all_rows.max(1.0)).min(1.0);
    (!keys.is_empty()).then(|| HotKeys { hashes: keys.into_keys().collect(), share })
}

/// The join of some hot `buckets`, as one of their hot keys and one of all their others.
pub fn divided<'a>(
    mut whole: Join,
    buckets: impl Iterator<Item = &'a Bucket>,
    estimates: &Estimates,
) -> [Join; 2] {
    let (mut hashes, mut hot_rows) = (Vec::new(), 0.0);
    for (bucket, keys) in buckets.filter_map(|bucket| Some((bucket, bucket.keys.as_ref()?))) {
        hashes.extend(&keys.hashes);
        hot_rows +=
            keys.share * if bucket.flips { bucket.build } else { bucket.probe }.rows.0 as f64;
    }
    hashes.sort_unstable();
    whole.history.is_split_by_key = true;
    let part = |role, shrunk_side| {
        let (mut part, keeps_hot) = (Join { role, ..whole.clone() }, role == Role::Hot);
        for (side, hot_rows) in [(Side::Probe, hot_rows), (Side::Build, hashes.len() as f64)] {
            // On the other side, the rows of the other part find no match. Only a preserved one shows.
            if side != shrunk_side && !whole.kind.preserves(side) {
                continue;
            }
            let hot_share = (hot_rows / estimates.rows(whole.side(side)).max(1.0)).min(1.0);
            let filter = HotKeyFilter {
                columns: whole.key_columns(side),
                hashes: hashes.clone(),
                keeps_hot,
                selectivity: if keeps_hot { hot_share } else { 1.0 - hot_share },
            };
            *part.side_mut(side) = whole.side(side).clone().apply(Operator::HotKeyFilter(filter));
        }
        part
    };
    [part(Role::Hot, Side::Build), part(Role::Cold, Side::Probe)]
}
