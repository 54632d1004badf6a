//! Cuts the rest of a stage finer, when a few of its slices turn out to hold most of its work.
//!
//! Stages are cut from true sizes when they are launched. What no size shows is fan-out, so this
//! is the one case left: a join that makes far more rows than it was given, while slots stand idle or
//! while the client waits for a first slice to end.

use pivotwell_protocol::{Counts, JoinId, Layout, PivotKind, StageId};

use super::MAX_RESIZES;
use crate::checkpoint::Trigger;
use crate::pipeline::Cut;
use crate::plan::{Plan, Source};
use crate::planner::Planner;

/// A slice that has yielded fewer rows than this will soon be done, whatever its fan-out.
const MANY_ROWS: u64 = 3_000_000;

/// In a larger cluster, the fan-out that was counted says how many more slices the work is worth.
const MOST_SLOTS_FOR_FAN_OUT: usize = 32;

impl Planner {
    pub(crate) fn resize(&mut self, id: StageId, slice: usize, counts: &Counts) -> bool {
        let stage = &self.stages[id.index()];
        let slots_idle = stage.slices_left * 2 <= self.costs.slots();
        let streams = stage.fragment.sink.layout == Layout::Result;
        if !stage.running || stage.cut == Cut::Whole || !slots_idle && !streams {
            return false;
        }
        let pass = if stage.committed_input_rows > 0.0 {
            stage.counts.source.0 as f64 / stage.committed_input_rows
        } else {
            stage.estimated_source_rows / stage.input_rows.max(1.0)
        };
        let most = counts.joins.iter().enumerate().max_by_key(|(_, join)| join.yielded);
        // To start again pays only if most of the slice still lies ahead.
        let early = counts.joins[0].probed.0 as f64 * 2.0 < stage.portions[slice].rows * pass;
        let held_up = slots_idle || counts.written.0 > MANY_ROWS;
        let straggler = most.filter(|(_, join)| {
            early && held_up && join.yielded.0 > MANY_ROWS.max(4 * join.probed.0)
        });
        let Some((index, counts)) = straggler else { return false };
        let columns = stage.joins().nth(index).map(|join| join.output.clone()).unwrap_or_default();
        let trigger = Trigger {
            reason: format!(
                "one slice has made {} rows of {}, and {} are left to run",
                counts.yielded, counts.probed, stage.slices_left
            ),
            estimated: Some(
                self.facts.size(counts.probed.0 as f64 * stage.planned_fanouts[index], &columns),
            ),
            observed: self.facts.size(counts.yielded.0 as f64, &columns),
        };
        self.cut_again(id, counts.join, true, trigger)
    }

    /// `counted` says that a fan-out has really been seen.
    pub(super) fn cut_again(
        &mut self,
        stage: StageId,
        id: JoinId,
        counted: bool,
        trigger: Trigger,
    ) -> bool {
        let joins: Vec<_> =
            self.plans.iter().flat_map(Plan::joins).filter(|join| join.id == id).collect();
        let Some(join) =
            joins.first().filter(|_| joins.iter().all(|join| join.history.resizes < MAX_RESIZES))
        else {
            return false;
        };
        let (moment, strategy) = (self.moment(join), join.strategy);
        for plan in &mut self.plans {
            plan.rewrite(&mut |node| match node {
                Plan::Source(source) if source.stage == Some(stage) => source.fans_out |= counted,
                Plan::Join(join) if join.id == id => join.history.resizes += 1,
                _ => {}
            });
        }
        self.halt_all([stage]);
        self.record(PivotKind::Resize, moment, strategy, trigger);
        true
    }

    pub(crate) fn fewest_slices(&mut self, source: &Source) -> usize {
        match &mut self.chaos {
            Some(chaos) => chaos.slices(),
            None if source.fans_out => 4 * self.costs.slots().min(MOST_SLOTS_FOR_FAN_OUT),
            None => 1,
        }
    }
}
