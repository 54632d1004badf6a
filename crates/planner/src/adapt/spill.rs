//! Records that a join went on partitioned on disk. The worker decides that, so it is recorded
//! afterwards, once a join, and begins no version.

use pivotwell_protocol::{Adaptation, Counts, PivotKind, Rows, StageId};

use crate::planner::{Command, Planner};

impl Planner {
    pub(crate) fn record_spills(&mut self, id: StageId, counts: &Counts) {
        let stage = &self.stages[id.index()];
        for (join, counts) in
            stage.joins().zip(&counts.joins).filter(|(_, counts)| counts.spilled.0 > 0)
        {
            let same =
                |known: &Adaptation| known.kind == PivotKind::Spill && known.join == Some(join.id);
            if self.adaptations.iter().any(same) {
                continue;
            }
            let adaptation = Adaptation {
                version: self.version,
                kind: PivotKind::Spill,
                join: Some(join.id),
                from: Some(join.strategy()),
                to: Some(join.strategy()),
                reason: format!(
                    "a task's build side did not fit, and {} went to disk",
                    counts.spilled
                ),
                estimated: None,
                observed: join.build.size,
                slices_kept: stage.slices_committed() as u64,
                slices_remaining: stage.slices_left as u64,
                rows_streamed: Rows(0),
            };
            self.adaptations.push(adaptation.clone());
            self.commands.push(Command::Record(adaptation));
        }
    }
}
