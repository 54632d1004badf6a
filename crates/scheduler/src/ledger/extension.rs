//! Adds slices to a running stage. The planner cuts a long scan only as its slices are wanted,
//! and divides a slice that has turned out too long.

use std::time::Duration;

use pivotwell_planner::PlannedSlice;
use pivotwell_protocol::StageId;

use super::{Attempt, Ledger, SliceEntry, SliceState, StageEntry};

impl StageEntry {
    /// About how many of its slices have yet to start, cut or not.
    pub fn backlog(&self) -> usize {
        self.waiting.len().saturating_add(self.stage.uncut())
    }
}

impl Ledger {
    /// `attempt` has had a slot for so long, and has not ended.
    pub fn note_unfinished(&mut self, attempt: &Attempt, had: Duration) {
        let Some(StageEntry { slices, timing, .. }) = self.stages.get_mut(&attempt.stage) else {
            return;
        };
        let slice = &mut slices[attempt.slice];
        slice.unfinished = slice.unfinished.max(had);
        timing.longest_unfinished = timing.longest_unfinished.max(had.as_secs_f64() / slice.weight);
    }

    /// A waiting `slice` that has never committed becomes the first of `parts`, and the others are added.
    pub fn divide_slice(&mut self, stage: StageId, slice: usize, parts: Vec<PlannedSlice>) {
        self.set(stage, slice, SliceState::Retired);
        let Some(entry) = self.stages.get_mut(&stage) else { return };
        let (whole, first_added) = (entry.slices[slice].weight, entry.slices.len());
        let rows: f64 = parts.iter().map(|part| part.rows + 1.0).sum();
        for (number, planned) in parts.into_iter().enumerate() {
            let weight = whole * (planned.rows + 1.0) / rows;
            let part = SliceEntry { weight, is_part: true, ..SliceEntry::default() };
            if number == 0 {
                entry.locality.set_weight(slice, weight);
                (entry.slices[slice], entry.stage.slices[slice]) = (part, planned);
            } else {
                entry.slices.push(part);
                entry.stage.slices.push(planned);
            }
        }
        let added = first_added..entry.slices.len();
        entry.locality.extend(&entry.stage, &entry.slices, added.clone());
        for slice in added.chain([slice]) {
            self.set(stage, slice, SliceState::Waiting);
        }
    }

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
