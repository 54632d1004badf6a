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
                let is_lost = output.holder == holder
                    && !replaced
                    && output.rows.0 > 0
                    && (loss != Loss::Avoided || self.stages[&output.stage].stage.repeats(id))
                    && exchange.lost.insert(position);
                exchange.unattended.extend(is_lost.then_some(position));
                if replaced || is_lost {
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
            for position in exchange.unattended.extract_if(.., |&it| stands(&exchange.outputs[it]))
            {
                exchange.lost.remove(&position);
            }
        }
    }

    /// Has a committed slice run again. Its outputs commit together, so all of them are lost until
    /// then.
    pub fn reopen(&mut self, stage: StageId, slice: usize) {
        for (exchange, position) in self.slice(stage, slice).places.clone().unwrap_or_default() {
            let entry = self.exchanges.entry(exchange).or_default();
            entry.lost.insert(position);
            entry.unattended.remove(&position);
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pivotwell_protocol::{Finished, Output, Rows, Size};

    use super::*;
    use crate::ledger::Attempt;
    use crate::ledger::tests::stage;

    /// Each placement of a reader walks the unattended outputs, and no others.
    #[test]
    fn n42_a_lost_output_is_attended_to_once() {
        let (mut ledger, exchange) = (Ledger::default(), ExchangeId(1));
        ledger.add_stage(stage(0, None));
        let (stage, worker) = (StageId(0), WorkerId(0));
        let id = ledger.begin(Attempt { stage, slice: 0, worker, started_at: Duration::ZERO });
        let size = Size { rows: Rows(1), ..Size::default() };
        let outputs = vec![Output { exchange, size, ..Output::default() }];
        ledger.commit(id, "a", &Finished { outputs, ..Finished::default() }, Duration::ZERO);
        let counts = |it: &Ledger| {
            (it.exchanges[&exchange].lost.len(), it.exchanges[&exchange].unattended.len())
        };
        ledger.lose_outputs(worker, Loss::Gone);
        assert_eq!(counts(&ledger), (1, 1));
        ledger.reopen(stage, 0);
        ledger.lose_outputs(worker, Loss::Gone);
        assert_eq!(counts(&ledger), (1, 0));
    }
}
