//! `pivotwell.pivot_chaos`: legal pivots at random moments.
//!
//! It only chooses when and which. Each pivot is made by the same code, under the same rules and
//! bounds, as when the counts call for it.

use pivotwell_protocol::{JoinId, Settings, StageId, Strategy};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::swap::may_swap;
use crate::graph::Set;
use crate::legality;
use crate::plan::{Join, Plan, ScanId};
use crate::planner::Planner;

const REASON: &str = "pivot_chaos chose this moment";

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
}

impl Planner {
    fn chance(&mut self, probability: f64) -> bool {
        self.chaos.as_mut().is_some_and(|chaos| chaos.random.random_bool(probability))
    }

    /// Whether to leave a pivot that is due for a later moment.
    pub(super) fn chaos_defers(&mut self) -> bool {
        self.chance(0.75)
    }

    /// Whether to make a legal pivot that would not pay.
    pub(super) fn chaos_insists(&mut self) -> bool {
        self.chance(0.3)
    }

    /// Whether the probe side waits for the build side. The reference run has nothing to wait for.
    pub(crate) fn holds_back(&self, join: JoinId) -> bool {
        let races = |chaos: &Chaos| draw(chaos.seed, u128::from(join.0)) < 0.5;
        self.settings.adaptive && !self.chaos.as_ref().is_some_and(races)
    }

    /// Whether a stage reads through relays that would not pay.
    pub(crate) fn chaos_relays(&self, stage: StageId) -> bool {
        self.chaos.as_ref().is_some_and(|chaos| draw(!chaos.seed, stage.0.into()) < 0.2)
    }

    /// Whether a scan is worth a trial however short it is.
    pub(crate) fn chaos_tries(&self, scan: ScanId) -> bool {
        self.chaos.as_ref().is_some_and(|chaos| draw(chaos.seed, (scan.0 as u128 + 1) << 64) < 0.3)
    }

    /// Perhaps makes a pivot, and says whether the plan may have changed. Most are aimed at joins that are running.
    pub(crate) fn cause_chaos(&mut self) -> bool {
        if self.is_opening() || !self.chance(0.3) {
            return false;
        }
        self.settle();
        let probing = self.chance(0.7);
        let joins = self
            .plans
            .iter()
            .flat_map(Plan::joins)
            .filter(|join| legality::may_change_strategy(join));
        let joins = joins.filter(|join| !probing || !self.stages_through(join.id).is_empty());
        let choices: Vec<_> = joins
            .flat_map(|join| self.choices(join).into_iter().map(|choice| (join.id, choice)))
            .collect();
        let Some(chaos) = &mut self.chaos else { return false };
        let seed: u64 = chaos.random.random();
        let Some(&(id, choice)) = choices.choose(&mut chaos.random) else { return true };
        let Some(trigger) = self.join(id).map(|join| self.about_build(join, REASON.into())) else {
            return true;
        };
        match choice {
            Choice::Strategy(to) => self.change_strategy(id, to, trigger.reason),
            Choice::Swap => self.swap_now(id, trigger.reason),
            Choice::Reorder => {
                let bias =
                    |probe: Set, build: Set| 1.0 + 2.0 * draw(seed, probe ^ build.rotate_left(64));
                self.reorder_with(Some(&bias), &trigger);
            }
            Choice::Resize => {
                if let Some(&stage) = self.stages_through(id).first() {
                    self.cut_again(stage, id, false, trigger);
                }
            }
        }
        true
    }

    fn choices(&self, join: &Join) -> Vec<Choice> {
        let mut choices = vec![Choice::Reorder, Choice::Resize];
        match join.strategy {
            Strategy::Broadcast => choices.extend([Choice::Strategy(Strategy::Shuffle); 3]),
            Strategy::Shuffle if self.may_broadcast(join) => {
                choices.extend([Choice::Strategy(Strategy::Broadcast); 3])
            }
            Strategy::Shuffle => {}
        }
        if may_swap(join) {
            choices.push(Choice::Swap);
        }
        choices
    }
}

/// A number between 0 and 1 that depends only on its arguments.
fn draw(seed: u64, of: u128) -> f64 {
    let mut random = ChaCha8Rng::seed_from_u64(seed ^ (of >> 64) as u64);
    random.set_stream(of as u64);
    random.random()
}
