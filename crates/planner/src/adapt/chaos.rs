//! `pivotwell.pivot_chaos`: legal pivots at random moments.
//!
//! It only chooses when and which. Each pivot is made by the same code, under the same rules and
//! bounds, as when the counts call for it.

use pivotwell_protocol::{
    ColumnId, ExchangeId, JoinId, JoinStrategy, PivotKind, Settings, Side, StageId, Strategy,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::allowance::FREE_CHANGES;
use super::consult::Place;
use super::{Pivot, Review, Situation, aggregate_early, in_place, reorder, resize, strategy, swap};
use crate::graph::Set;
use crate::legality;
use crate::plan::ScanId;
use crate::planner::Planner;
use crate::relay::Forced;
use crate::slicing::CutLimits;

const REASON: &str = "pivot_chaos chose this moment";
/// Each pause copies all of a query's stages. With more than so many, pauses are rarer in proportion.
const STAGES_A_CALL: usize = 48;

#[derive(Clone, Debug)]
pub struct Chaos {
    seed: u64,
    random: ChaCha8Rng,
}

#[derive(Clone, Copy)]
enum Choice {
    Strategy(Strategy),
    Swap,
    Reorder,
    Resize,
    AggregateEarly(Side),
}

/// What is left to chance about one thing. Asked again, it gets the same answer.
#[derive(Clone, Copy)]
enum Question {
    Races,
    Defers,
    Insists,
    Relays,
    Samples,
    FetchesLate,
    CutsOnDemand,
    Searches,
    Diverts,
    SplitsByKey,
    Pauses,
    Levels,
    Bypasses,
    CutsInRanges,
    Reduces,
    Stretches,
}

impl Chaos {
    pub fn new(settings: &Settings) -> Option<Self> {
        let seed = settings.pivot_chaos;
        (seed != 0 && settings.adaptive)
            .then(|| Self { seed, random: ChaCha8Rng::seed_from_u64(seed) })
    }

    pub fn slices(&mut self) -> usize {
        self.random.random_range(4..=12)
    }

    fn draws(&self, question: Question, about: u32, probability: f64) -> bool {
        draw(self.seed, (question as u128) << 32 | u128::from(about)) < probability
    }

    /// Whether the probe side starts without waiting for the build side.
    pub fn races(&self, join: JoinId) -> bool {
        self.draws(Question::Races, join.0, 0.5)
    }

    /// Whether to leave a change of strategy that is due for a later moment.
    pub fn defers(&self, join: JoinId) -> bool {
        self.draws(Question::Defers, join.0, 0.75)
    }

    /// Whether to make legal pivots that would not pay.
    pub fn insists(&self, join: JoinId) -> bool {
        self.draws(Question::Insists, join.0, 0.4)
    }

    /// Whether a join searches its residual, however few rows its keys have.
    pub fn searches(&self, join: JoinId) -> bool {
        self.draws(Question::Searches, join.0, 0.6)
    }

    /// Whether groups by this key are finished where they are scanned, however few of them can be.
    pub fn diverts(&self, key: ColumnId) -> bool {
        self.draws(Question::Diverts, key.0, 0.6)
    }

    /// Whether a join's hot buckets are split by key, however little their other keys cost.
    pub fn splits_by_key(&self, join: JoinId) -> bool {
        self.draws(Question::SplitsByKey, join.0, 0.6)
    }

    /// Whether a join's hot buckets are sorted and cut into ranges, however few rows they have.
    pub fn cuts_in_ranges(&self, join: JoinId) -> bool {
        self.draws(Question::CutsInRanges, join.0, 0.7)
    }

    /// Whether the hot groups of an exchange are reduced once more, however few rows they have.
    pub fn reduces(&self, exchange: ExchangeId) -> bool {
        self.draws(Question::Reduces, exchange.0, 0.15)
    }

    /// Whether the planner has no fuel, so that other events come between all parts of its work.
    pub fn pauses(&self) -> bool {
        self.draws(Question::Pauses, 0, 0.25)
    }

    /// How many calls another thread makes before it hands the planner back.
    pub fn calls_a_pause(&self, stages: usize) -> usize {
        if self.pauses() { 1 + stages / STAGES_A_CALL } else { usize::MAX }
    }

    /// Whether the planner also pauses before it plans.
    pub fn pauses_early(&self, stages: usize) -> bool {
        self.pauses() && stages.is_multiple_of(self.calls_a_pause(stages))
    }

    /// Perhaps has a stage read through relays that would not pay.
    pub fn relays(&self, stage: StageId) -> Option<Forced> {
        let passes = |level: u32| self.draws(Question::Levels, 3 * stage.0 + level, 0.6);
        let forced = || Forced { packs: passes(0), by_grid: passes(1), fetches: passes(2) };
        self.draws(Question::Relays, stage.0, 0.2).then(forced)
    }

    /// Whether a stage gives its relays up after so many `commits`, as it would for a full disk.
    pub fn bypasses(&self, stage: StageId, commits: usize) -> bool {
        self.relays(stage).is_some()
            && self.draws(Question::Bypasses, stage.0 << 8 ^ commits as u32, 0.05)
    }

    /// Perhaps has a scan cut a slice or two at a time, however short it is.
    pub fn cut_limits(&self, stage: StageId) -> Option<CutLimits> {
        self.draws(Question::CutsOnDemand, stage.0, 0.5)
            .then_some(CutLimits { files: 2, slices: 2 })
    }

    /// Perhaps has a scan cut as in a crowd that has the scheduler short of time.
    pub fn stretch(&self, stage: StageId) -> Option<f32> {
        self.draws(Question::Stretches, stage.0, 0.15).then_some([2.0, 64.0][stage.index() % 2])
    }

    /// Whether a scan is sampled again through its runtime filters, however short it is.
    pub fn samples(&self, scan: ScanId) -> bool {
        self.draws(Question::Samples, scan.0 as u32, 0.3)
    }

    /// Whether the columns of a scan are fetched as late as they can be, however narrow they are.
    pub fn fetches_late(&self, scan: ScanId) -> bool {
        self.draws(Question::FetchesLate, scan.0 as u32, 0.25)
    }
}

impl Planner {
    /// Perhaps makes a pivot, and says whether the plan may have changed. Most are aimed at joins that are running.
    pub(crate) fn cause_chaos(&mut self) -> bool {
        let opening = self.is_opening();
        let Some(Chaos { random, .. }) = self.chaos.as_mut().filter(|_| !opening) else {
            return false;
        };
        if !random.random_bool(0.3) || self.estimates.effort.is_spent() {
            return false;
        }
        let mut random = ChaCha8Rng::seed_from_u64(random.random());
        self.settle();
        let (situation, places) = (self.situation(), self.places());
        let probing = random.random_bool(0.7);
        let open = places.iter().filter(|Place { join, .. }| {
            legality::may_change_strategy(join)
                && !(probing && join.probe.driving_stages().is_empty())
        });
        let choices = open.flat_map(|place| choices(&situation, place).map(move |it| (place, it)));
        let choices: Vec<_> = choices.collect();
        let Some(&(place, choice)) = choices.choose(&mut random) else { return true };
        let (join, trigger) = (place.join, situation.about_build(place.join, REASON.into()));
        let (mut address, seed) = (place.address.clone(), random.random());
        let pivot = match choice {
            Choice::Strategy(Strategy::InPlace) => in_place::to_in_place(&situation, join, trigger),
            Choice::Strategy(_) if join.strategy == Strategy::InPlace => {
                Some(in_place::to_shuffle(&situation, join, trigger))
            }
            Choice::Strategy(Strategy::Shuffle) => {
                Some(strategy::refuse(&situation, join, trigger.reason))
            }
            Choice::Strategy(to) => {
                let pivot = strategy::change(&situation, situation.halted_join(join), to, trigger);
                Some(if join.history.switched { pivot.paid_by(join) } else { pivot })
            }
            Choice::Swap => Some(swap::swap(&situation, join, trigger.reason)),
            Choice::Reorder => {
                let review = Review::new(trigger.clone(), &self.plans, &self.estimates);
                let above = places
                    .iter()
                    .filter(|it| place.address.path(false).starts_with(it.address.path(false)));
                let heads: Vec<_> = above.filter(|it| review.heads_graph(it.join.id)).collect();
                let bias =
                    |probe: Set, build: Set| 1.0 + 2.0 * draw(seed, probe ^ build.rotate_left(64));
                heads.choose(&mut random).and_then(|head| {
                    address = head.address.clone();
                    reorder::at_any_cost(&situation, head.join, head.scope(), &bias, seed, trigger)
                })
            }
            Choice::AggregateEarly(side) => place.summary.and_then(|summary| {
                aggregate_early::at_any_cost(&situation, join, summary, side, trigger)
            }),
            Choice::Resize => join.probe.driving_stages().first().map(|&stage| {
                let rest = resize::cut_again(&situation, join, stage, false);
                Pivot::new(PivotKind::Resize, join, trigger, rest).paid_by(join)
            }),
        };
        // Chaos could spend all that a long query earns. It gets only what every join starts with.
        let is_free =
            |pivot: &Pivot| pivot.payers.iter().all(|&it| self.allowance.spent(it) < FREE_CHANGES);
        // Nor does it go on undoing, for nothing, the changes that work has paid for.
        let is_early = self.allowance.spent(join.account) <= FREE_CHANGES;
        if let Some(pivot) = pivot.filter(|pivot| is_early && is_free(pivot)) {
            self.apply(&address, pivot);
        }
        true
    }
}

fn choices(situation: &Situation<'_>, place: &Place<'_>) -> impl Iterator<Item = Choice> + use<> {
    let (join, mut choices) = (place.join, vec![Choice::Reorder]);
    if aggregate_early::may_group_a_side(situation, join, place.summary) {
        choices.extend([Side::Probe, Side::Build].map(Choice::AggregateEarly));
    }
    match join.strategy {
        Strategy::Broadcast => choices.extend([Choice::Strategy(Strategy::Shuffle); 3]),
        Strategy::Shuffle if strategy::may_broadcast(situation, join) => {
            choices.extend([Choice::Strategy(Strategy::Broadcast); 3])
        }
        Strategy::Shuffle => {}
        Strategy::InPlace => choices.push(Choice::Strategy(Strategy::Shuffle)),
    }
    // Whoever forces a broadcast or a shuffle means to test exchanges, which a join in place has none of.
    let is_free =
        matches!(situation.settings.join_strategy, JoinStrategy::Auto | JoinStrategy::InPlace);
    if join.strategy == Strategy::Shuffle
        && is_free
        && in_place::may_return_to_tables(situation, join)
    {
        choices.extend([Choice::Strategy(Strategy::InPlace); 2]);
    }
    choices.extend(swap::may_swap(situation, join).then_some(Choice::Swap));
    choices.extend((!join.history.resized).then_some(Choice::Resize));
    choices.into_iter()
}

/// A number between 0 and 1 that depends only on its arguments.
fn draw(seed: u64, of: u128) -> f64 {
    let mut random = ChaCha8Rng::seed_from_u64(seed ^ (of >> 64) as u64);
    random.set_stream(of as u64);
    random.random()
}
