//! Which committed outputs cannot be read at present, and the way back for their slices.
//!
//! A lost output keeps its position in its exchange. It becomes readable again when its holder returns,
//! when a replica takes its place, or when its slice commits again.
//!
//! While its holder may still serve it, a repeatable output is not given up. Its slice runs again for a
//! *second source*, which takes the output's place when it commits, and can be called off until then.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{AttemptId, ExchangeId, Move, NOWHERE, StageId, WorkerId};

use super::replicas::Outputs;
use super::{Dismissed, Ledger, OutputEntry, SliceState};

/// For each exchange, the positions of the outputs that are no longer where its readers were told.
pub type Moved = BTreeMap<ExchangeId, BTreeSet<usize>>;

/// What has become of a holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    /// It does not answer, and may come back with its outputs.
    Silent,
    /// It keeps stalling, so only what cannot be computed again is still read from it.
    Avoided,
    /// It has left, or has failed a read.
    Gone,
}

/// The committed attempt that a slice goes back to if its second source is called off.
#[derive(Clone, Copy, Debug)]
pub(super) struct FirstSource {
    pub attempt: AttemptId,
    pub holder: WorkerId,
}

impl Ledger {
    /// Replaces each output of `holder` by its replica, or else marks it as lost.
    pub fn lose_outputs(&mut self, holder: WorkerId, loss: Loss) -> Moved {
        let mut moved = Moved::new();
        let is_affected = |output: &OutputEntry| {
            output.holder == holder || output.replica.as_ref().is_some_and(|it| it.holder == holder)
        };
        let affected = self.exchanges.iter().flat_map(|(&id, entry)| {
            let outputs = entry.outputs.iter().enumerate();
            outputs.filter(|it| is_affected(it.1)).map(move |(position, _)| (id, position))
        });
        for (id, position) in affected.collect::<Vec<_>>() {
            let replaced = self.fall_back((id, position), holder, loss != Loss::Gone);
            let exchange = self.exchanges.entry(id).or_default();
            let output = &exchange.outputs[position];
            let is_lost = output.holder == holder
                && output.rows.0 > 0
                && (loss != Loss::Avoided || self.stages[&output.stage].stage.repeats(id));
            if is_lost {
                let state = &self.stages[&output.stage].slices[output.slice].state;
                exchange.lost.insert(position);
                if matches!(state, SliceState::Committed { .. }) {
                    exchange.unattended.insert(position);
                }
            }
            if replaced || is_lost {
                moved.entry(id).or_default().insert(position);
            }
        }
        moved
    }

    /// The holder of the `moved` outputs has left for good. Has running readers wait for those that will be
    /// made again to the same effect. Returns the others, whose readers must stop.
    pub fn await_again(&mut self, moved: &Moved) -> Moved {
        let mut others = Moved::new();
        for (&id, positions) in moved {
            let exchange = self.exchanges.entry(id).or_default();
            for &position in positions {
                let output = &mut exchange.outputs[position];
                let writer = &self.stages[&output.stage];
                if !writer.stage.repeatable || writer.is_result() {
                    others.entry(id).or_default().insert(position);
                } else if exchange.lost.contains(&position) {
                    (output.is_awaited, self.has_awaited) = (true, true);
                    let moved = output.moved(id, output.attempt);
                    self.moves.push(Move { holder: NOWHERE.into(), ..moved });
                }
            }
        }
        others
    }

    /// Those of the `moved` outputs that are `chosen`, given whether each is lost and whether it is awaited.
    pub fn those_of(&self, moved: &Moved, chosen: impl Fn(bool, bool) -> bool) -> Moved {
        let those = moved.iter().filter_map(|(&id, positions)| {
            let entry = self.exchanges.get(&id)?;
            let is_chosen =
                |at: &usize| chosen(entry.lost.contains(at), entry.outputs[*at].is_awaited);
            Some((id, BTreeSet::from_iter(positions.iter().copied().filter(is_chosen))))
        });
        those.filter(|it| !it.1.is_empty()).collect()
    }

    /// Makes the lost outputs of `holder` readable again, but for those that have been given up.
    pub fn restore_outputs(&mut self, holder: WorkerId) {
        let stands = |output: &OutputEntry| {
            let state = || &self.stages[&output.stage].slices[output.slice].state;
            output.holder == holder
                && (matches!(state(), SliceState::Committed { .. })
                    || self.second_sources.contains_key(&(output.stage, output.slice)))
        };
        for (&id, exchange) in &mut self.exchanges {
            exchange.lost.retain(|&position| {
                let output = &mut exchange.outputs[position];
                let is_back = stands(output) && !exchange.unreadable.contains(&output.attempt);
                // A replica may have taken the place of a lost output whose holder then left.
                if is_back && std::mem::take(&mut output.is_awaited) {
                    self.moves.push(output.moved(id, output.attempt));
                }
                !is_back
            });
        }
    }

    /// What `writer` wrote to `exchange` is of no use, even if its holder falls silent and comes back.
    pub fn note_unreadable(&mut self, exchange: ExchangeId, writer: AttemptId) {
        self.exchanges.entry(exchange).and_modify(|entry| _ = entry.unreadable.insert(writer));
    }

    pub fn is_unreadable(&self, exchange: ExchangeId, writer: AttemptId) -> bool {
        self.exchanges.get(&exchange).is_some_and(|entry| entry.unreadable.contains(&writer))
    }

    /// Whether any of these outputs of `exchange` cannot be read at present.
    pub fn has_lost(&self, exchange: ExchangeId, outputs: &Outputs) -> bool {
        let entry = self.exchanges.get(&exchange);
        entry.is_some_and(|it| it.lost.iter().any(|&at| outputs.contains(&it.outputs[at])))
    }

    /// Those of these outputs that are lost, and whose slices have not been reopened.
    pub fn unattended(&mut self, exchange: ExchangeId, outputs: &Outputs) -> Vec<OutputEntry> {
        let Some(entry) = self.exchanges.get_mut(&exchange) else { return Vec::new() };
        entry.unattended.retain(|position| {
            let OutputEntry { stage, slice, .. } = entry.outputs[*position];
            entry.lost.contains(position)
                && matches!(self.stages[&stage].slices[slice].state, SliceState::Committed { .. })
        });
        let unattended = entry.unattended.iter().map(|&position| &entry.outputs[position]);
        unattended.filter(|output| outputs.contains(output)).cloned().collect()
    }

    /// The committed slices whose outputs in `exchange` are with `holder`, and can have a second source.
    pub fn replaceable(&self, exchange: ExchangeId, holder: WorkerId) -> Vec<(StageId, usize)> {
        let outputs = self.exchanges.get(&exchange).into_iter().flat_map(|entry| &entry.outputs);
        let replaceable = outputs.filter(|output| self.is_replaceable(exchange, output, holder));
        replaceable.map(|it| (it.stage, it.slice)).collect()
    }

    pub(super) fn is_replaceable(
        &self,
        exchange: ExchangeId,
        output: &OutputEntry,
        holder: WorkerId,
    ) -> bool {
        output.holder == holder
            && output.rows.0 > 0
            && self.stages[&output.stage].stage.repeats(exchange)
            && matches!(self.slice(output.stage, output.slice).state, SliceState::Committed { .. })
    }

    /// Has a committed slice run again, while its outputs on `holder` stay as they are.
    pub fn want_second_source(&mut self, stage: StageId, slice: usize, holder: WorkerId) {
        if let SliceState::Committed { attempt } = self.slice(stage, slice).state {
            self.second_sources.insert((stage, slice), FirstSource { attempt, holder });
            self.set(stage, slice, SliceState::Waiting);
        }
    }

    /// The holder of the slice's outputs, if the slice is to make a second source for them.
    pub fn first_holder(&self, stage: StageId, slice: usize) -> Option<WorkerId> {
        self.second_sources.get(&(stage, slice)).map(|first| first.holder)
    }

    pub fn runs_a_second_source(&self) -> bool {
        let mut slices = self.second_sources.keys().map(|&(stage, slice)| self.slice(stage, slice));
        slices.any(|it| matches!(it.state, SliceState::Running { .. }))
    }

    pub fn has_second_sources_for(&self, holder: WorkerId) -> bool {
        self.second_sources.values().any(|first| first.holder == holder)
    }

    /// Calls off the second sources for the outputs of `holder`. Returns the attempts that were making them.
    pub fn call_off_second_sources(&mut self, holder: WorkerId) -> Dismissed {
        let mut needless = Dismissed::new();
        let called_off = self.second_sources.extract_if(.., |_, first| first.holder == holder);
        for ((stage, slice), FirstSource { attempt, .. }) in called_off.collect::<Vec<_>>() {
            needless.extend(self.set(stage, slice, SliceState::Committed { attempt }));
            for &(id, position) in self.stages[&stage].slices[slice].places.iter().flatten() {
                self.exchanges.entry(id).and_modify(|it| _ = it.unattended.insert(position));
            }
        }
        needless
    }

    /// Gives up the first sources that have been replaced, once all that may be reading them have ended.
    pub fn drop_replaced(&mut self) -> Dismissed {
        let oldest = self.attempts.keys().next();
        let unread =
            self.replaced.partition_point(|it| oldest.is_none_or(|&oldest| it.0 <= oldest));
        self.replaced.drain(..unread).map(|(_, it)| (it.attempt, it.holder)).collect()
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
        ledger.add_stage(stage(0, false));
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
