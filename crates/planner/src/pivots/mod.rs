//! The pivots, one file each, and the record that they all leave.
//!
//! None can repeat, because each uses up something in the join's [`History`](crate::plan::History)
//! that nothing gives back. That bounds them without timers or hysteresis.

mod chaos;
mod prune;
mod reorder;
mod resize;
mod runtime_filter;
mod skew;
mod spill;
mod strategy;
mod swap;

pub use chaos::Chaos;
use pivotwell_protocol::{Adaptation, JoinId, PivotKind, Rows, Strategy};
pub use runtime_filter::FEWEST_ROWS_SCANNED;

use crate::checkpoint::Trigger;
use crate::plan::{Join, Origin, Plan};
use crate::planner::{Command, Planner};

/// How often a join may be given another place in the order.
const MAX_MOVES: u8 = 4;
const MAX_RESIZES: u8 = 2;

/// The most rows that one join can have in the adaptation log, a spill aside.
///
/// A join has one build side at first, and another after each move and after its one swap. Each
/// of those is made a broadcast at most once, given up as one at most once, and made a runtime
/// filter at most once. Besides that the join is resized, split once and pruned once.
pub const MAX_PIVOTS_PER_JOIN: usize = {
    let changes_of_side = MAX_MOVES as usize + 1;
    changes_of_side + 3 * (changes_of_side + 1) + MAX_RESIZES as usize + 2
};

/// A join as a pivot finds it.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    join: JoinId,
    strategy: Strategy,
    slices_kept: u64,
    slices_remaining: u64,
}

impl Planner {
    /// Must be taken before the pivot halts anything.
    fn moment(&self, join: &Join) -> Moment {
        let through = self.stages.iter().filter(|stage| stage.runs_through(join.id));
        let joined: usize = through.map(|stage| stage.slices_committed()).sum();
        let (written, remaining) = self.probe_slices(&join.probe);
        Moment {
            join: join.id,
            strategy: join.strategy,
            slices_kept: (joined + written) as u64,
            slices_remaining: remaining as u64,
        }
    }

    /// The slices of a probe side that have been shuffled, and those that have yet to run. A
    /// source that has not been cut yet counts its row groups or its outputs.
    fn probe_slices(&self, plan: &Plan) -> (usize, usize) {
        match plan {
            Plan::Source(source) => match (source.stage, &source.origin) {
                (Some(stage), _) => (0, self.stages[stage.index()].slices_left),
                (None, Origin::Table(scan)) => (0, scan.extents.len()),
                (None, Origin::Sealed { parts, .. }) => {
                    (0, parts.iter().map(|part| part.outputs.len()).sum())
                }
            },
            Plan::Join(join) => (0, self.probe_slices(&join.probe).1),
            Plan::Filling(filling) => {
                let remaining =
                    filling.input.as_ref().map_or(0, |input| self.probe_slices(input).1);
                (self.facts.exchange(filling.exchange).outputs.len(), remaining)
            }
            plan => {
                let counts = plan.children().into_iter().map(|child| self.probe_slices(child));
                counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
            }
        }
    }

    /// Begins the next plan version.
    fn record(&mut self, kind: PivotKind, moment: Moment, to: Strategy, trigger: Trigger) {
        self.version.advance();
        let adaptation = Adaptation {
            version: self.version,
            kind,
            join: Some(moment.join),
            from: Some(moment.strategy),
            to: Some(to),
            reason: trigger.reason,
            estimated: trigger.estimated,
            observed: trigger.observed,
            slices_kept: moment.slices_kept,
            slices_remaining: moment.slices_remaining,
            rows_streamed: Rows(0),
        };
        self.adaptations.push(adaptation.clone());
        self.commands.push(Command::Record(adaptation));
    }

    /// A trigger about the size of a join's build side, against what was first expected of it.
    fn about_build(&self, join: &Join, reason: String) -> Trigger {
        Trigger {
            reason,
            estimated: join.expected_build,
            observed: self.facts.committed(&join.build),
        }
    }

    /// The join `id` as it stands, unless its skew has been split.
    fn join(&self, id: JoinId) -> Option<&Join> {
        let mut joins = self.plans.iter().flat_map(Plan::joins);
        joins.find(|join| join.id == id && crate::legality::may_change_strategy(join))
    }
}
