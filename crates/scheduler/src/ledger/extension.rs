//! Adds slices to a running stage. The planner cuts a long scan only as its slices are wanted.

use pivotwell_planner::PlannedSlice;
use pivotwell_protocol::StageId;

use super::{Ledger, SliceEntry, SliceState, StageEntry};

impl StageEntry {
    /// About how many of its slices have yet to start, cut or not.
    pub fn backlog(&self) -> usize {
        self.waiting.len().saturating_add(self.stage.uncut())
    }
}

impl Ledger {
    /// After these `slices`, about `uncut` more can be asked for.
    pub fn extend_stage(&mut self, stage: StageId, slices: Vec<PlannedSlice>, uncut: usize) {
        let Some(entry) = self.stages.get_mut(&stage) else { return };
        let Some(scan) = &mut entry.stage.scan else { return };
        scan.uncut = uncut;
        let added = entry.slices.len()..entry.slices.len() + slices.len();
        entry.slices.extend(slices.iter().map(|planned| SliceEntry::new(planned, entry.mean_rows)));
        entry.stage.slices.extend(slices);
        entry.locality.extend(&entry.stage, &entry.slices, added.clone());
        for slice in added {
            self.set(stage, slice, SliceState::Waiting);
        }
    }
}
