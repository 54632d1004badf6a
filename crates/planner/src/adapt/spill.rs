//! Records that a join went on partitioned on disk. The worker decides that, so it is recorded
//! afterwards, once a join, and begins no version.

use pivotwell_protocol::{Adaptation, Bytes, Counts, JoinId, PivotKind, Rows, StageId};

use crate::planner::{Command, Planner};

impl Planner {
    /// Whether the stage has this join, and the log no spill of it.
    pub fn is_new_spill(&self, id: StageId, join: JoinId) -> bool {
        let same = |known: &Adaptation| known.kind == PivotKind::Spill && known.join == Some(join);
        self.stages.get(id.index()).is_some_and(|stage| stage.runs_through(join))
            && !self.adaptations.iter().any(same)
    }

    pub(crate) fn record_spills(&mut self, id: StageId, counts: &Counts) {
        let joins = self.stages[id.index()].joins().zip(&counts.joins);
        let spills = joins.map(|(join, counts)| (join.id, counts.spilled));
        for (join, bytes) in spills.filter(|(_, bytes)| bytes.0 > 0).collect::<Vec<_>>() {
            self.record_spill(id, join, bytes);
        }
    }

    pub(crate) fn record_spill(&mut self, id: StageId, join: JoinId, bytes: Bytes) {
        let stage = &self.stages[id.index()];
        let found = stage.joins().find(|it| it.id == join && self.is_new_spill(id, join));
        let Some(join) = found else { return };
        let adaptation = Adaptation {
            version: self.version,
            kind: PivotKind::Spill,
            join: Some(join.id),
            from: Some(join.strategy()),
            to: Some(join.strategy()),
            reason: format!("a task's build side did not fit, and {bytes} went to disk"),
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
