//! Which committed outputs cannot be read at present, and the way back for their slices.
//!
//! A lost output keeps its position in its exchange. It becomes readable again when its holder returns,
//! when a replica takes its place, or when its slice commits again.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{AttemptId, ExchangeId, StageId, WorkerId};

use super::{Ledger, OutputEntry, SliceState};

/// For each exchange, the positions of the outputs that are no longer where its readers were told.
pub type Moved = BTreeMap<ExchangeId, BTreeSet<usize>>;

/// What has become of a holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// It answers, but is slow or cut off. Its unrepeatable outputs are still read from it.
    Avoided,
    /// It does not answer, and may come back with its outputs.
    Silent,
    /// It has left, or has failed a read.
    Gone,
}

impl Ledger {
    /// Replaces each output of `holder` by its replica, or else marks it as lost.
    pub fn lose_outputs(&mut self, holder: WorkerId, loss: Loss) -> Moved {
        let mut moved = Moved::new();
        let lengths = self.exchanges.iter().map(|(&id, entry)| (id, entry.outputs.len()));
        for (id, length) in lengths.collect::<Vec<_>>() {
            for position in 0..length {
                let replaced = self.fall_back((id, position), holder, loss != Loss::Gone);
                let exchange = self.exchanges.entry(id).or_default();
                let output = &exchange.outputs[position];
                if replaced
                    || output.holder == holder
                        && output.rows.0 > 0
                        && (loss != Loss::Avoided || self.stages[&output.stage].stage.repeats(id))
                        && exchange.lost.insert(position)
                {
                    moved.entry(id).or_default().insert(position);
                }
            }
        }
        moved
    }

    /// Makes the lost outputs of `holder` readable again, but for those that are being recomputed.
    pub fn restore_outputs(&mut self, holder: WorkerId) {
        let stands = |output: &OutputEntry| {
            let state = &self.stages[&output.stage].slices[output.slice].state;
            output.holder == holder && matches!(state, SliceState::Committed { .. })
        };
        for exchange in self.exchanges.values_mut() {
            exchange.lost.retain(|&position| !stands(&exchange.outputs[position]));
        }
    }

    /// Has a committed slice run again. Its outputs commit together, so all of them are lost until
    /// then.
    pub fn reopen(&mut self, stage: StageId, slice: usize) {
        for (exchange, position) in self.slice(stage, slice).places.clone().unwrap_or_default() {
            self.exchanges.entry(exchange).or_default().lost.insert(position);
            self.forget_replica(exchange, position);
        }
        self.set(stage, slice, SliceState::Waiting);
    }

    /// The holder of what `writer` wrote to `exchange`. `None` if that output is known to be lost, or
    /// has been replaced: a failure to read it is then only late news, and blames nobody.
    pub fn holder_of(&self, exchange: ExchangeId, writer: AttemptId) -> Option<WorkerId> {
        let entry = self.exchanges.get(&exchange)?;
        let position = entry.outputs.iter().position(|it| it.attempt == writer && it.rows.0 > 0)?;
        (!entry.lost.contains(&position)).then_some(entry.outputs[position].holder)
    }
}
