//! Cuts the rest of a stage finer, when one of its slices turns out to hold much of its work.
//!
//! Stages are cut from true sizes when they are launched. What no size shows is fan-out, so this
//! is the one case left: a join that makes far more rows than it was given, in a slice that would
//! run on alone, or for whose end the client would have to wait.

use pivotwell_protocol::{Counts, Layout, PivotKind, Side, StageId, Strategy};

use super::{Pivot, Site, Situation, strategy};
use crate::checkpoint::Trigger;
use crate::cost::{self, Costs};
use crate::legality;
use crate::pipeline::Cut;
use crate::plan::{Join, Plan, Source};
use crate::stage::Launched;

/// A slice that has made fewer rows than this will soon be done, whatever its fan-out.
const MANY_ROWS: u64 = 3_000_000;
/// So many rows for each that it was given show that a slice's size says little of its work.
const FAN_OUT: u64 = 4;
/// The stage must end this much sooner for being cut again.
const SPEED_UP: f64 = 1.5;
/// In a larger cluster, the fan-out that was counted says how many more slices the work is worth.
const MOST_SLOTS_FOR_FAN_OUT: usize = 32;
const SLICES_A_SLOT: usize = 4;
/// A stage with this many slices is near the most that it may have.
const FINEST: usize = crate::slicing::MOST_SLICES_FOR_FAN_OUT / 2;
/// The share of a shuffle's remaining work that may go into broadcasting its build side instead.
const AFFORDABLE_COPIES: f64 = 0.1;

pub fn fewest_slices(source: &Source, costs: &Costs) -> usize {
    source.fan_out.map_or(1, |_| SLICES_A_SLOT * costs.slots().min(MOST_SLOTS_FOR_FAN_OUT))
}

/// Whether a slice's joins have made many rows, and far more than they were given.
pub fn explodes(counts: &Counts) -> bool {
    counts
        .joins
        .iter()
        .any(|join| join.made().0 > MANY_ROWS.max(FAN_OUT * counts.joins[0].taken().0))
}

/// If `slice` holds the stage up, the position of the join step that makes most of its rows.
pub fn is_straggler(stage: &Launched, slice: usize, costs: &Costs) -> Option<usize> {
    let (counts, whole) = stage.forecast.of_slice(slice)?;
    let (step, _) = counts.joins.iter().enumerate().max_by_key(|(_, join)| join.made())?;
    let divisible =
        stage.cut != Cut::Whole && stage.portions[slice].rows >= 2.0 && stage.slices_left < FINEST;
    let alone = whole.work() - stage.forecast.counted_in(slice);
    let spread = stage.forecast.remainder().work() / costs.slots() as f64 + cost::RESTART;
    // A page of the result is released only when it is whole.
    let withholds = stage.fragment.sink.layout == Layout::Result
        && counts.written.0 > MANY_ROWS
        && whole.written > 2.0 * counts.written.0 as f64;
    (explodes(counts) && divisible && (alone > SPEED_UP * spread || withholds)).then_some(step)
}

pub fn resize(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let join = site.join;
    let (id, slice, step) = join.probe.driving_stages().into_iter().find_map(|id| {
        let stage = situation.stage(id);
        let slice = stage.straggler?;
        let step = is_straggler(stage, slice, situation.costs)?;
        (stage.joins().nth(step)?.id == join.id).then_some((id, slice, step))
    })?;
    let stage = situation.stage(id);
    // The last cut did not divide this slice, as it cannot one bucket, and neither would another.
    let rows = stage.portions[slice].rows;
    let is_undivided =
        join.history.straggler_rows.is_some_and(|last| (last / 2.0..=last).contains(&rows));
    if is_undivided || !situation.allowance.affords(join.account) {
        return None;
    }
    let (counts, columns) =
        (stage.forecast.of_slice(slice)?.0.joins[step], &stage.joins().nth(step)?.output);
    let size = |rows: f64| situation.estimates.size(rows, columns);
    let trigger = Trigger {
        reason: format!(
            "one slice has made {} rows of {}, and {} are left to run",
            counts.made(),
            counts.probed,
            stage.slices_left
        ),
        estimated: Some(size(counts.probed.0 as f64 * stage.planned_fanouts[step])),
        observed: size(counts.made().0 as f64),
    };
    let mut rest = cut_again(situation, join, id, true);
    rest.history.straggler_rows = Some(rows);
    let pivot = if is_better_broadcast(situation, site, stage) {
        strategy::change(situation, rest, Strategy::Broadcast, trigger)
    } else {
        Pivot::new(PivotKind::Resize, join, trigger, rest)
    };
    Some(pivot.paid_by(join))
}

/// A shuffle is cut no finer than a bucket, and the rows of one key are all in one. The probe side
/// of a broadcast can be cut anywhere.
fn is_better_broadcast(situation: &Situation<'_>, site: &Site<'_>, stage: &Launched) -> bool {
    let join = site.join;
    let copies = || {
        let build = situation.estimates.input(join, Side::Build, site.needed);
        cost::table(build.rows, build.width) * situation.costs.slots() as f64
    };
    join.strategy == Strategy::Shuffle
        && legality::may_change_strategy(join)
        && strategy::may_broadcast(situation, join)
        && copies() < AFFORDABLE_COPIES * stage.forecast.remainder().work()
}

/// What remains of `join` once `stage` is halted. `counted` says that a fan-out has really been seen.
pub fn cut_again(situation: &Situation<'_>, join: &Join, stage: StageId, counted: bool) -> Join {
    let mut marked = join.clone();
    marked.probe.rewrite(&mut |node| match node {
        Plan::Source(source) if source.stage == Some(stage) && counted => {
            source.fan_out = Some(situation.stage(stage).forecast.remainder().work())
        }
        _ => {}
    });
    let mut rest = situation.halted_join(&marked);
    (rest.history.resized, rest.history.cleared) = (true, false);
    rest
}
