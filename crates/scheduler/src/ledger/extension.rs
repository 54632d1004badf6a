//! Adds slices to a running stage. The planner cuts a long scan only as its slices are wanted,
//! and divides a slice that has turned out too long.

use std::time::Duration;

use pivotwell_planner::PlannedSlice;
use pivotwell_protocol::{BucketRange, Piece, Slice, StageId};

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
        let longest = &mut timing.divisions.longest_unfinished;
        *longest = longest.max(had.as_secs_f64() / slice.weight);
    }

    /// A waiting `slice` that has never committed becomes the first of `parts`, and the others are added.
    pub fn divide_slice(&mut self, stage: StageId, slice: usize, parts: Vec<PlannedSlice>) {
        self.set(stage, slice, SliceState::Retired);
        let Some(entry) = self.stages.get_mut(&stage) else { return };
        let (whole, first_added) = (entry.slices[slice].weight, entry.slices.len());
        let rows: f64 = parts.iter().map(|part| part.rows + 1.0).sum();
        let depth = entry.slices[slice].depth + 1;
        let before = entry.stage.slices[slice].clone();
        let direct = entry.stage.routing.bypass.as_ref().map(|it| it.slices[slice].clone());
        for (number, mut planned) in parts.into_iter().enumerate() {
            let (at, buckets) = (
                if number == 0 { slice } else { entry.slices.len() },
                planned.slice.buckets.clone(),
            );
            // The planner knows neither the relays that the slice reads, nor the present ids of workers.
            if buckets != before.slice.buckets {
                planned.slice = within(&before.slice, &buckets);
            }
            let weight = whole * (planned.rows + 1.0) / rows;
            put(&mut entry.slices, at, SliceEntry { weight, depth, ..SliceEntry::default() });
            put(&mut entry.stage.slices, at, PlannedSlice { near: before.near, ..planned });
            entry.locality.set_weight(at, weight);
            if let Some((bypass, direct)) = entry.stage.routing.bypass.as_mut().zip(direct.as_ref())
            {
                put(&mut bypass.slices, at, within(direct, &buckets));
            }
            if let Some((homes, index)) =
                entry.stage.routing.homes.as_mut().zip(entry.homes.as_mut())
                && at != slice
            {
                index.add_reader(at, &homes.inputs[slice]);
                homes.inputs.push(homes.inputs[slice].clone());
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

/// The part of `slice` that lies in `buckets`.
fn within(slice: &Slice, buckets: &BucketRange) -> Slice {
    let pieces = slice.pieces.iter().filter_map(|piece| match piece {
        Piece::Blocks(blocks) => blocks.within(buckets).map(Piece::Blocks),
        Piece::Rows(_) => None,
    });
    Slice::new(pieces.collect(), buckets.clone())
}

/// Replaces the item `at` this position, or adds it just beyond the end.
fn put<T>(items: &mut Vec<T>, at: usize, item: T) {
    match items.get_mut(at) {
        Some(old) => *old = item,
        None => items.push(item),
    }
}
