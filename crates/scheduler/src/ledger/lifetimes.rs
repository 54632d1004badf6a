//! Which exchanges a query still needs, and what it would cost to make one again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{Bytes, ExchangeId, StageId, WorkerId};

use super::replicas::Replica;
use super::{Dismissed, ExchangeEntry, Ledger, OutputEntry, SliceState, StageEntry};

/// The holder of an output that was deleted to make room.
pub const DROPPED: WorkerId = WorkerId(u32::MAX - 1);

/// A disk has three neighbours on each side, which share its files.
const HOLDERS_OF_A_SHARE: u32 = 6;

impl ExchangeEntry {
    /// The output counts as lost from now on. Returns its copies, for their workers to delete.
    pub(super) fn drop_output(&mut self, position: usize) -> Dismissed {
        self.lost.insert(position);
        self.unattended.insert(position);
        let output = &mut self.outputs[position];
        let original = (output.attempt, std::mem::replace(&mut output.holder, DROPPED));
        let replicas = output.replica.take().into_iter().chain(output.standby.drain(..));
        [original].into_iter().chain(replicas.map(|it| (it.attempt, it.holder))).collect()
    }
}

impl Ledger {
    /// The stages, other than copiers, that have a slice waiting or running.
    fn open_stages(&self) -> impl Iterator<Item = &StageEntry> {
        let running = self.attempts.values().map(|attempt| attempt.stage);
        let open: BTreeSet<StageId> = running.chain(self.wanting.iter().copied()).collect();
        open.into_iter().map(|id| &self.stages[&id]).filter(|entry| entry.copying.is_none())
    }

    /// The exchanges that will be read, as those `in_plan` are, or that cannot be computed again. All
    /// others are *consumed*.
    pub fn needed_exchanges(&self, mut in_plan: BTreeSet<ExchangeId>) -> BTreeSet<ExchangeId> {
        in_plan.extend(self.open_stages().flat_map(|entry| &entry.reads));
        let needed =
            self.exchanges.iter().filter(|(id, it)| it.unrepeatable || in_plan.contains(id));
        needed.map(|(&id, _)| id).filter(|&id| !self.is_result(id)).collect()
    }

    /// Gives up the outputs of all repeatable exchanges but the `kept` ones. They count as lost, and so
    /// are computed again if they are needed. Returns what the workers are to delete.
    pub fn drop_outputs(&mut self, kept: &BTreeSet<ExchangeId>) -> Dismissed {
        let droppable = self.exchanges.iter().filter(|(id, entry)| {
            !kept.contains(id)
                && !entry.unrepeatable
                && entry.lost.len() < entry.outputs.len()
                && !self.is_result(**id)
        });
        let mut dropped = Dismissed::new();
        for id in droppable.map(|(&id, _)| id).collect::<Vec<_>>() {
            let entry = self.exchanges.entry(id).or_default();
            for position in 0..entry.outputs.len() {
                let output = &entry.outputs[position];
                let slice = &self.stages[&output.stage].slices[output.slice];
                // A worker deletes all of an attempt's outputs together.
                let is_alone = slice.places.as_ref().is_some_and(|places| places.len() == 1);
                let stands = matches!(slice.state, SliceState::Committed { .. });
                if is_alone && stands && output.rows.0 > 0 && !entry.lost.contains(&position) {
                    dropped.extend(entry.drop_output(position));
                }
            }
        }
        dropped
    }

    /// Gives up the replicas of repeatable outputs. Returns what the workers are to delete.
    pub fn drop_spare_copies(&mut self) -> Dismissed {
        self.retire_copies(|_| false);
        let mut dropped = Dismissed::new();
        for entry in self.exchanges.values_mut().filter(|it| !it.unrepeatable) {
            entry.has_replicas = false;
            // After a move the replica is the first copy, which readers may still be at.
            let is_copy = |it: &Replica, output: &OutputEntry| {
                let slice = &self.stages[&output.stage].slices[output.slice];
                slice.state == SliceState::Committed { attempt: output.attempt }
                    && it.attempt != output.attempt
            };
            for output in &mut entry.outputs {
                if output.replica.as_ref().is_some_and(|it| is_copy(it, output)) {
                    dropped.extend(output.replica.take().map(|it| (it.attempt, it.holder)));
                }
            }
        }
        dropped
    }

    fn is_result(&self, exchange: ExchangeId) -> bool {
        let writer = self.exchanges[&exchange].outputs.first().map(|it| &self.stages[&it.stage]);
        writer.is_some_and(|it| it.is_result() && it.stage.fragment.sink.exchange == exchange)
    }

    /// Whether `worker` has any rows of `exchange`, as an output or as a replica.
    pub fn has_rows_on(&self, exchange: ExchangeId, worker: WorkerId) -> bool {
        let is_there = |it: &OutputEntry| {
            it.holder == worker || it.replica.as_ref().is_some_and(|copy| copy.holder == worker)
        };
        let mut outputs = self.exchanges.get(&exchange).into_iter().flat_map(|it| &it.outputs);
        outputs.any(|output| output.rows.0 > 0 && is_there(output))
    }

    /// The bytes and the number of the outputs that a repeatable exchange has so far.
    pub fn size_so_far(&self, exchange: ExchangeId) -> Option<(Bytes, usize)> {
        let entry = self.exchanges.get(&exchange).filter(|entry| !entry.unrepeatable)?;
        Some((entry.bytes, entry.outputs.len()))
    }

    /// The slot time that each exchange would cost if one of so many `workers` were lost. That worker's
    /// share of each earlier stage is made again, back to the scans or to an exchange that has replicas.
    /// Each such stage holds all `slots` up for at least the time of one slice, and a scan for as long as the
    /// few workers need that have the same files.
    ///
    /// A recursion has thousands of stages, so this takes one pass, in which writers come before their
    /// readers. A stage that is reached in two ways counts twice, up to the cost of all stages so far.
    pub fn costs_of_a_loss(&self, workers: u32, slots: u32) -> BTreeMap<ExchangeId, Duration> {
        let (mut costs, mut counted) = (BTreeMap::new(), BTreeSet::new());
        let mut so_far = Duration::ZERO;
        let lacks_replicas = |id: &&_| self.exchanges.get(id).is_some_and(|it| !it.has_replicas);
        for StageEntry { stage, timing, reads, slices, .. } in
            self.stages.values().filter(|it| it.copying.is_none())
        {
            let written = stage.fragment.sink.exchange;
            // Slices that have committed again count once.
            let each = timing.busy / timing.commits.max(1);
            let share = each * timing.commits.min(slices.len() as u32) / workers;
            let able = if stage.scan.is_some() { workers.min(HOLDERS_OF_A_SHARE) } else { workers };
            let own = (share * workers / able).max(each * slots);
            let inputs =
                reads.iter().filter(lacks_replicas).filter(|id| counted.insert((written, **id)));
            let earlier: Duration = inputs.filter_map(|id| costs.get(id)).sum();
            so_far += own;
            let cost = costs.entry(written).or_insert(Duration::ZERO);
            *cost = so_far.min(*cost + own + earlier);
        }
        costs
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::stage;

    #[test]
    fn a_loss_in_a_long_chain_costs_each_stage_back_to_the_last_replicas() {
        let mut ledger = Ledger::default();
        for id in 0..10_000 {
            ledger.add_stage(stage(id, false));
            ledger.stages.get_mut(&StageId(id)).unwrap().timing.busy = Duration::from_secs(1);
            ledger.exchanges.entry(ExchangeId(id)).or_default().has_replicas = id == 9_000;
        }
        let costs = ledger.costs_of_a_loss(1, 1);
        assert_eq!([9_000, 10_000].map(|id| costs[&ExchangeId(id)].as_secs()), [9_000, 1_000]);
    }
}
