//! Splits a shuffle's hot buckets over many tasks.
//!
//! Rows match only within a bucket, so a join of any kind is the union of its joins over disjoint
//! sets of buckets. The hot ones become a join of their own, whose larger side is divided among
//! tasks and whose smaller side each task reads whole. In a large cluster that is too much to read, and
//! they are split [by key](by_key). If both sides are large and only the nearest match counts, both are cut
//! [into ranges](crate::nearest).

mod by_key;

use std::collections::BTreeSet;
use std::ops::Range;

use pivotwell_protocol::{BUCKETS, Blocks, Bytes, PivotKind, Rows, Side, Size};

use super::{Pivot, Site, Situation};
use crate::checkpoint::Trigger;
use crate::cost::{RESTART, SMALLEST_TASK};
use crate::estimates::{Estimates, buckets_besides, in_buckets, restricted, selected_buckets};
use crate::plan::{Join, Plan, Role};
use crate::{legality, nearest};

/// A bucket is hot if it alone would keep a slot busy for this share of the whole stage.
const SHARE_OF_THE_STAGE: f64 = 0.5;
const LEAST_HOT_WORK: f64 = 4.0 * SMALLEST_TASK;
/// So few are all split, if their join has been seen to fan out.
const FEW_BUCKETS: usize = 8;
/// Nanoseconds for a task to fetch and index a build row, and to search for as many probe rows.
const WORK_OF_A_CANDIDATE: f64 = 200.0;
/// The same for a row of either side that is sorted and written again first.
const WORK_IN_RANGES: f64 = 300.0;
/// An index that is searched takes about so many bytes for each unit of its rows' [`work`].
const INDEX_BYTES_FOR_WORK: f64 = 4.0;

struct Bucket {
    number: u16,
    probe: Size,
    build: Size,
    work: f64,
    multiplies: bool,
    /// Its build side is the larger, and is to be divided in the place of its probe side.
    flips: bool,
    /// Set if only these keys are to be divided.
    keys: Option<by_key::HotKeys>,
    in_ranges: bool,
}

pub fn split_skew(
    situation: &Situation<'_>,
    &Site { join, starts, .. }: &Site<'_>,
) -> Option<Pivot> {
    let estimates = situation.estimates;
    if !legality::may_replicate_build(join, estimates) && !is_flipped_lookup(join, estimates) {
        return None;
    }
    let (probe, build) =
        (join.probe.sealed_parts().filter(|_| starts)?, join.build.sealed_parts()?);
    let whole = estimates.parts_size(&probe) + estimates.parts_size(&build);
    let too_much =
        (work(whole) * SHARE_OF_THE_STAGE / situation.costs.slots() as f64).max(LEAST_HOT_WORK);
    let mut hot = outstanding_buckets(estimates, join, &probe, &build);
    // A join that had to be cut finer has shown that its rows cost more than their size says.
    let forced = match situation.chaos {
        Some(chaos) if chaos.insists(join.id) || join.history.resized => 2,
        _ if join.history.resized => FEW_BUCKETS,
        _ => 0,
    };
    hot.truncate(hot.iter().take_while(|bucket| bucket.work > too_much).count().max(forced));
    by_key::choose(situation, join, &mut hot, too_much);
    if nearest::layouts(join, estimates).is_some() {
        hot.iter_mut().for_each(|bucket| weigh_ranges(situation, join, bucket, too_much));
    }
    let hottest = hot.first()?;
    let how = match hottest {
        Bucket { in_ranges: true, .. } => " into ranges",
        Bucket { keys: Some(_), .. } => " by key",
        _ => "",
    };

    let size = hottest.probe + hottest.build;
    let even = |all: u64| all / u64::from(BUCKETS);
    let trigger = Trigger {
        reason: format!(
            "one bucket has {} of the {} rows of both sides; {} are split{how}",
            size.rows,
            whole.rows,
            hot.len()
        ),
        estimated: Some(Size { rows: Rows(even(whole.rows.0)), bytes: Bytes(even(whole.bytes.0)) }),
        observed: size,
    };
    let parts = divided(join, hot, &probe, &build, estimates);
    Some(Pivot::new(PivotKind::SplitSkew, join, trigger, parts))
}

/// Whether the join keeps each build row's first match. Its hot buckets change sides again to be divided.
fn is_flipped_lookup(join: &Join, estimates: &Estimates) -> bool {
    join.kind.preserves(Side::Build)
        && legality::keeps_first_match(join, estimates)
        && legality::may_flip(join, estimates)
}

/// Has `bucket` cut into ranges, if each of its tasks would otherwise index too many candidates.
fn weigh_ranges(situation: &Situation<'_>, join: &Join, bucket: &mut Bucket, too_much: f64) {
    let flips = join.kind.preserves(Side::Build);
    let candidates = if flips { bucket.probe } else { bucket.build };
    let rows = (bucket.probe + bucket.build).rows.0 as f64;
    let in_ranges = rows * WORK_IN_RANGES / situation.costs.slots() as f64 + 2.0 * RESTART;
    let spills = work(candidates) * INDEX_BYTES_FOR_WORK > situation.costs.memory_of_a_slot();
    let pays = spills || candidates.rows.0 as f64 * WORK_OF_A_CANDIDATE > in_ranges.max(too_much);
    let is_forced = situation.chaos.is_some_and(|chaos| chaos.cuts_in_ranges(join.id));
    if bucket.multiplies && pays || is_forced && bucket.keys.is_none() {
        (bucket.in_ranges, bucket.flips, bucket.keys) = (true, flips, None);
    }
}

/// The buckets that stood out on either side, the most work first.
fn outstanding_buckets(
    estimates: &Estimates,
    join: &Join,
    probe: &[Blocks],
    build: &[Blocks],
) -> Vec<Bucket> {
    let (hot_probe, hot_build) = (estimates.hot_buckets(probe), estimates.hot_buckets(build));
    let nulls =
        join.keys.iter().filter(|key| !key.null_safe).map(|key| estimates.null_share(key.build));
    let null_rows = nulls.fold(0.0, f64::max) * estimates.parts_size(build).rows.0 as f64;
    let mut numbers: Vec<u16> = hot_probe.keys().chain(hot_build.keys()).copied().collect();
    let left = probe.iter().map(|part| selected_buckets(&part.selection));
    if join.history.resized && left.clone().all(|buckets| buckets.len() <= FEW_BUCKETS) {
        numbers.extend(left.flatten());
    }
    numbers.sort_unstable();
    numbers.dedup();
    let mut buckets: Vec<_> = numbers
        .into_iter()
        .map(|number| {
            let [probe, build] = [probe, build]
                .map(|parts| estimates.parts_size(&in_buckets(parts, number..number + 1)));
            // A key that is frequent on both sides multiplies, unless it is the NULL that matches nothing.
            let is_null = crate::estimates::factor_between(null_rows, build.rows.0 as f64) < 1.2;
            let multiplies =
                hot_probe.contains_key(&number) && hot_build.contains_key(&number) && !is_null;
            let tests_pairs = join.kind.yields_pairs() || !join.residual.is_empty();
            let pairs = if multiplies && tests_pairs {
                probe.rows.0 as f64 * build.rows.0 as f64
            } else {
                0.0
            };
            // Marks would fix the place of a join that multiplies, which may yet need a better one.
            let stays = pairs > 0.0 && join.kind.preserves(Side::Probe);
            Bucket {
                flips: match legality::keeps_first_match(join, estimates) {
                    true => is_flipped_lookup(join, estimates),
                    false => {
                        legality::may_flip(join, estimates) && !stays && work(build) > work(probe)
                    }
                },
                keys: None,
                in_ranges: false,
                number,
                probe,
                build,
                work: work(probe + build) + 4.0 * pairs,
                multiplies: pairs > 0.0,
            }
        })
        .collect();
    buckets.retain(|bucket| bucket.work > 0.0);
    buckets.sort_by(|a, b| b.work.total_cmp(&a.work));
    buckets
}

/// `join` over its sealed sides as a union: the `hot` buckets, each with its larger side probing,
/// and all the others.
fn divided(
    join: &Join,
    mut hot: Vec<Bucket>,
    probe: &[Blocks],
    build: &[Blocks],
    estimates: &Estimates,
) -> Plan {
    hot.sort_by_key(|bucket| bucket.number);
    let part = |role, buckets: &[Range<u16>]| {
        let side = |side: Side, parts| {
            Plan::sealed(
                restricted(parts, buckets),
                join.side(side).columns().into_iter().collect(),
            )
        };
        Join {
            role,
            probe: side(Side::Probe, probe),
            build: side(Side::Build, build),
            ..join.clone()
        }
    };
    let mut parts = Vec::new();
    let way = |it: &Bucket| (!it.in_ranges, it.keys.is_none(), it.flips);
    let ways = BTreeSet::from_iter(hot.iter().map(way));
    for own @ (is_hashed, is_by_bucket, flips) in ways {
        let chosen = || hot.iter().filter(|it| way(it) == own);
        let buckets: Vec<_> = chosen().map(|bucket| bucket.number..bucket.number + 1).collect();
        let mut part = part(if is_hashed { Role::Hot } else { Role::Ranged }, &buckets);
        if flips {
            part.flip();
        }
        match is_by_bucket {
            true => parts.push(part),
            false => parts.extend(by_key::divided(part, chosen(), estimates)),
        }
    }
    let numbers: Vec<_> = hot.iter().map(|bucket| bucket.number).collect();
    parts.push(part(Role::Cold, &buckets_besides(&numbers)));
    Plan::Union(parts.into_iter().map(|part| Plan::Join(Box::new(part))).collect())
}

fn work(size: Size) -> f64 {
    20.0 * size.rows.0 as f64 + size.bytes.0 as f64
}

/// `plan` with the parts of each split join put together again, so that it can take another
/// place in the order. The parts cover disjoint buckets, so what remains of them is the join of what
/// remains of their sides. No stage may run through them.
pub fn rejoined(plan: &Plan) -> Plan {
    let branches =
        if let Plan::Union(inputs) = plan { &inputs[..] } else { std::slice::from_ref(plan) };
    // Marks tie a part to the join that reads them, and so keep its siblings apart too. The parts of a
    // split by key share their buckets, so their sides cannot simply be added up.
    let is_fixed = |part: &Join| {
        part.marks.is_some() || part.history.is_split_by_key || part.role == Role::Ranged
    };
    let is_tied = |id| {
        branches.iter().any(|it| matches!(it, Plan::Join(part) if part.id == id && (is_fixed(part) || !it.stages().is_empty())))
    };
    let is_part = |join: &Join| matches!(join.role, Role::Hot | Role::Cold) && !is_tied(join.id);
    let (mut wholes, mut others) = (Vec::<Join>::new(), Vec::new());
    for branch in branches {
        match branch {
            Plan::Join(part) if is_part(part) => {
                let is_cold = part.role == Role::Cold;
                let mut part = Join { role: Role::Written, ..(**part).clone() };
                part.history.cleared = false;
                match wholes.iter_mut().find(|whole| whole.id == part.id) {
                    // Hot buckets may have been flipped. The others are as the whole was.
                    Some(whole) if is_cold => {
                        let hot = std::mem::replace(whole, part);
                        absorb(whole, hot)
                    }
                    Some(whole) => absorb(whole, part),
                    None => wholes.push(part),
                }
            }
            Plan::Join(_) | Plan::Apply(_) => {
                let mut branch = branch.clone();
                rejoin_below(&mut branch);
                others.push(branch);
            }
            other => others.push(other.clone()),
        }
    }
    Plan::union(wholes.into_iter().map(Plan::from).chain(others))
}

/// Copies only what changes. A copy at each level would take the square of a chain's length.
fn rejoin_below(plan: &mut Plan) {
    let is_part =
        |it: &Plan| matches!(it, Plan::Join(join) if matches!(join.role, Role::Hot | Role::Cold));
    for child in plan.children_mut() {
        match child {
            Plan::Union(inputs) if inputs.iter().any(|it| is_part(it) || it.is_empty()) => {
                *child = rejoined(child)
            }
            _ if is_part(child) => *child = rejoined(child),
            Plan::Join(_) | Plan::Apply(_) | Plan::Union(_) => rejoin_below(child),
            _ => {}
        }
    }
}

fn absorb(whole: &mut Join, mut part: Join) {
    if part.history.mirrored != whole.history.mirrored {
        part.flip();
    }
    for (all, more) in [(&mut whole.probe, part.probe), (&mut whole.build, part.build)] {
        let parts = [all.sealed_parts(), more.sealed_parts()].into_iter().flatten().flatten();
        *all = Plan::sealed(parts.collect(), more.columns().into_iter().collect());
    }
}
