//! Second copies of outputs that could not be computed again to the same effect.
//!
//! Before such an exchange is read by slices that commit one by one, another worker copies each of
//! its outputs. The copying is a stage like any other, of the scheduler's own. When a holder is
//! lost, the copy takes the output's place, and is copied in turn.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::{PlannedSlice, Stage};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, ExchangeId, Fragment, Layout, Piece, Selection, Sink,
    Slice as Input, Source, StageId, WorkerId,
};

use crate::journal::Entry;
use crate::ledger::{Dismissed, Ledger, OutputEntry, Slice, StageEntry};

/// Where the second copy of an output is.
#[derive(Clone, Debug)]
pub struct Spare {
    pub attempt: AttemptId,
    pub holder: WorkerId,
    pub address: String,
}

impl Spare {
    fn change_places(&mut self, output: &mut OutputEntry) {
        std::mem::swap(&mut self.attempt, &mut output.attempt);
        std::mem::swap(&mut self.holder, &mut output.holder);
        std::mem::swap(&mut self.address, &mut output.address);
    }
}

/// Counted down from the top, clear of the planner's stages.
fn copier_of(exchange: ExchangeId) -> StageId {
    StageId(u32::MAX - exchange.0)
}

impl Ledger {
    /// Whether all that `stage` reads has the copies it should have. If not, sets about making them.
    pub fn ensure_copies(&mut self, stage: StageId) -> bool {
        let reader = &self.stages[&stage];
        // A lone slice that is itself unrepeatable commits or not as one, and is copied in its turn.
        if reader.copying.is_some() || reader.slices.len() == 1 && !reader.stage.repeatable {
            return true;
        }
        let mut copied = true;
        for exchange in reader.reads.clone() {
            if !self.stages.contains_key(&copier_of(exchange)) {
                self.add_copier(exchange, stage);
            }
            let slices =
                self.stages.get(&copier_of(exchange)).map_or(&[][..], |copier| &copier.slices);
            copied &= slices.iter().all(|slice| matches!(slice.state, Slice::Committed { .. }));
        }
        copied
    }

    fn add_copier(&mut self, exchange: ExchangeId, reader: StageId) {
        let Some(entry) = self.exchanges.get(&exchange).filter(|entry| entry.unrepeatable) else {
            return;
        };
        let precious = |&position: &usize| {
            let output = &entry.outputs[position];
            output.rows.0 > 0 && !self.stages[&output.stage].stage.repeatable
        };
        let positions: Vec<_> = (0..entry.outputs.len()).filter(precious).collect();
        let Some(&first) = positions.first() else { return };
        let sink = sink_for(&self.stages[&entry.outputs[first].stage].stage.fragment, exchange);
        let source = Source::Exchange { columns: sink.columns.clone() };
        let slices = positions.iter().map(|&position| {
            let outputs = position as u32..position as u32 + 1;
            let pieces = vec![Piece::Blocks(Blocks {
                exchange,
                outputs,
                selection: Selection::Buckets(ALL_BUCKETS),
            })];
            PlannedSlice {
                slice: Input { pieces, buckets: ALL_BUCKETS },
                near: None,
                rows: entry.outputs[position].rows.0 as f64,
            }
        });
        let stage = Stage {
            id: copier_of(exchange),
            usual: Duration::ZERO,
            version: self.stages[&reader].stage.version,
            fragment: Arc::new(Fragment { source, steps: Vec::new(), sink, multiways: Vec::new() }),
            slices: slices.collect(),
            ordered: false,
            repeatable: true,
            relay: None,
        };
        self.add_stage(stage).copying = Some(positions);
    }

    /// The worker that a slice must not run on, because it copies what that worker holds.
    pub fn original_holder(&self, entry: &StageEntry, slice: usize) -> Option<WorkerId> {
        let position = entry.copying.as_ref()?[slice];
        Some(self.exchanges.get(&entry.stage.fragment.sink.exchange)?.outputs[position].holder)
    }

    /// Commits an attempt of a copying stage, and returns its rivals and the journal's entry. Any
    /// other attempt is left alone.
    pub fn commit_copy(
        &mut self,
        id: AttemptId,
        address: &str,
    ) -> Option<(Dismissed, Entry<'static>)> {
        let attempt = *self.attempts.get(&id)?;
        let copier = &self.stages[&attempt.stage];
        let position = copier.copying.as_ref()?[attempt.slice];
        let exchange = copier.stage.fragment.sink.exchange;
        self.set_spare(exchange, position, id, attempt.worker, address)?;
        self.attempts.remove(&id);
        let rivals = self.set(attempt.stage, attempt.slice, Slice::Committed { attempt: id });
        Some((
            rivals,
            Entry::Copied { exchange, position, attempt: id, address: address.to_owned().into() },
        ))
    }

    pub fn set_spare(
        &mut self,
        exchange: ExchangeId,
        position: usize,
        attempt: AttemptId,
        holder: WorkerId,
        address: &str,
    ) -> Option<()> {
        let output = &mut self.exchanges.get_mut(&exchange)?.outputs[position];
        let earlier = output.spare.replace(Spare { attempt, holder, address: address.to_owned() });
        output.aside.extend(earlier);
        Some(())
    }

    /// Does without `holder` for one output, if it has a copy. Says whether the copy took its place.
    /// What a `silent` holder has is not forgotten: the other copy may yet be lost for good.
    pub fn fall_back(
        &mut self,
        (exchange, position): (ExchangeId, usize),
        holder: WorkerId,
        silent: bool,
    ) -> bool {
        let Some(entry) = self.exchanges.get_mut(&exchange) else { return false };
        let output = &mut entry.outputs[position];
        let original = output.holder;
        let Some(mut copy) =
            output.spare.take_if(|spare| holder == original || holder == spare.holder)
        else {
            return false;
        };
        if holder == original {
            copy.change_places(output);
            entry.published = Default::default();
        }
        output.aside.extend(silent.then_some(copy));
        self.forget_copy(exchange, position);
        holder == original
    }

    /// Replaces the lost outputs of an exchange by copies that were set aside, where their holders
    /// are `back`. What is replaced is set aside in its turn, unless its holder answers and so has
    /// been found wanting.
    pub fn take_up_copies(&mut self, exchange: ExchangeId, back: impl Fn(WorkerId) -> bool) {
        let Some(entry) = self.exchanges.get_mut(&exchange) else { return };
        entry.lost.retain(|&position| {
            let output = &mut entry.outputs[position];
            let Some(usable) = output.aside.iter().position(|copy| back(copy.holder)) else {
                return true;
            };
            let state = &self.stages[&output.stage].slices[output.slice].state;
            if !matches!(state, Slice::Committed { .. }) {
                return true;
            }
            let mut copy = output.aside.swap_remove(usable);
            copy.change_places(output);
            output.aside.extend(Some(copy).filter(|replaced| !back(replaced.holder)));
            entry.published = Default::default();
            false
        });
    }

    /// The output must be copied again, if it was copied before.
    pub fn forget_copy(&mut self, exchange: ExchangeId, position: usize) {
        let copier = copier_of(exchange);
        let positions = self.stages.get(&copier).and_then(|entry| entry.copying.as_ref());
        let slice = positions.and_then(|positions| positions.binary_search(&position).ok());
        if let Some(slice) = slice
            .filter(|&slice| matches!(self.slice(copier, slice).state, Slice::Committed { .. }))
        {
            self.set(copier, slice, Slice::Waiting);
        }
    }
}

/// How `fragment` stores what it writes to `exchange`, as its output or as marks.
fn sink_for(fragment: &Fragment, exchange: ExchangeId) -> Sink {
    let marks = fragment
        .joins()
        .filter_map(|join| join.marks.as_ref())
        .find(|marks| marks.exchange == exchange);
    let (columns, layout) = match marks {
        Some(marks) => (marks.columns.clone(), Layout::Hashed(marks.columns.clone())),
        None => (fragment.sink.columns.clone(), fragment.sink.layout.clone()),
    };
    Sink { exchange, columns, layout, sketch: Vec::new() }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Finished, Output, PlanVersion};

    use super::*;
    use crate::ledger::Attempt;

    #[test]
    fn the_copy_on_a_worker_that_was_only_silent_replaces_one_that_is_gone() {
        let (exchange, stage, first, second) =
            (ExchangeId(0), StageId(0), WorkerId(1), WorkerId(2));
        let sink = Sink { exchange, columns: vec![], layout: Layout::Result, sketch: vec![] };
        let source = Source::Exchange { columns: vec![] };
        let slice = Input { pieces: vec![], buckets: ALL_BUCKETS };
        let mut ledger = Ledger::default();
        ledger.add_stage(Stage {
            id: stage,
            version: PlanVersion(1),
            fragment: Arc::new(Fragment { source, steps: vec![], sink, multiways: vec![] }),
            slices: vec![PlannedSlice { slice, near: None, rows: 0.0 }],
            usual: Duration::ZERO,
            ordered: false,
            repeatable: false,
            relay: None,
        });
        let original =
            ledger.begin(Attempt { stage, slice: 0, worker: first, started_at: Duration::ZERO });
        ledger.commit(
            original,
            "first",
            &Finished { outputs: vec![Output::default()], ..Finished::default() },
            Duration::ZERO,
        );
        ledger.set_spare(exchange, 0, AttemptId(9), second, "second");

        assert!(ledger.fall_back((exchange, 0), first, true));
        ledger.exchanges.entry(exchange).or_default().lost.insert(0);
        ledger.take_up_copies(exchange, |_| false);
        assert!(!ledger.exchanges[&exchange].lost.is_empty());

        ledger.take_up_copies(exchange, |worker| worker == first);
        let entry = &ledger.exchanges[&exchange];
        assert!(entry.lost.is_empty());
        assert_eq!((entry.outputs[0].attempt, entry.outputs[0].holder), (original, first));
    }
}
