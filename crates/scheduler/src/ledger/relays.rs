//! The ledger's part in relays: their places, which of their outputs a slice waits for, and doing without.
//!
//! A relay's outputs are spare copies. A slice that has a home waits only for those that it reads, so a
//! lost one is made again only if such a slice has yet to commit.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_planner::{Bypass, Stage, Tie};
use pivotwell_protocol::{Blocks, ExchangeId, Fragment, Piece, StageId, Step, WorkerId};

use super::{
    Dismissed, ExchangeEntry, HomeIndex, Ledger, OutputEntry, Outputs, SliceEntry, SliceState,
    StageEntry,
};

/// All exchanges that `stage` reads.
pub(super) fn reads_of(stage: &Stage) -> BTreeSet<ExchangeId> {
    let pieces = stage.slices.iter().flat_map(|planned| &planned.slice.pieces);
    let sources = pieces.filter_map(|piece| match piece {
        Piece::Blocks(blocks) => Some(blocks),
        Piece::Rows(_) => None,
    });
    sources.chain(stage.fragment.sides()).map(|blocks| blocks.exchange).collect()
}

impl StageEntry {
    /// Whether each slice needs only its own part of `exchange`.
    pub fn reads_in_parts(&self, exchange: ExchangeId) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.relayed.contains(&exchange))
    }

    /// What `slice` reads of such exchanges.
    pub fn relayed_inputs(&self, slice: usize) -> &[Blocks] {
        self.stage.routing.homes.as_ref().map_or(&[], |homes| &homes.inputs[slice])
    }

    pub fn fragment_for(&self, slice: usize) -> Arc<Fragment> {
        match &self.homes {
            Some(homes) => homes.fragment_for(&self.stage, slice),
            None => self.stage.fragment.clone(),
        }
    }

    pub fn tie(&self) -> Option<Tie> {
        self.stage.routing.homes.as_ref().map(|homes| homes.tie)
    }

    pub fn is_pack(&self) -> bool {
        self.stage.is_relay
            && self.tie() == Some(Tie::Input)
            && self.stage.fragment.steps.is_empty()
    }

    /// To be called when its homes or its fragment have changed.
    pub(super) fn index_homes(&mut self) {
        self.homes = HomeIndex::of(&self.stage, &self.waiting);
    }
}

impl ExchangeEntry {
    /// Some open slice reads these `positions`.
    pub(super) fn want(&mut self, positions: Range<usize>) {
        self.unattended.extend(self.unwanted.extract_if(positions, |_| true));
    }

    fn do_without(&mut self, position: usize) {
        self.unattended.remove(&position);
        self.unwanted.insert(position);
    }
}

impl Ledger {
    /// A relay's readers were cut before it ran, so its slices have their places from the start, and
    /// commit as a recomputation does.
    pub(super) fn reserve_places(&mut self, entry: &mut StageEntry) {
        if !entry.stage.is_relay {
            return;
        }
        let (stage, id) = (entry.stage.id, entry.stage.fragment.sink.exchange);
        let exchange = self.exchanges.entry(id).or_default();
        exchange.unwritten = entry.slices.len();
        for (slice, reserved) in entry.slices.iter_mut().enumerate() {
            reserved.places = Some(vec![(id, slice)]);
            exchange.outputs.push(OutputEntry { stage, slice, ..OutputEntry::default() });
        }
    }

    /// A committed slice that must be computed again needs the relays that were retired with its stage.
    pub fn resume_relay(&mut self, exchange: ExchangeId) {
        let Some(relay) = self.relay_of(exchange) else { return };
        // They are retired together. A relay that is under way is looked at once it has none waiting.
        let has_retired = self.stages.get_mut(&relay).map(|it| &mut it.has_retired);
        if !self.wanting.contains(&relay) && has_retired.is_some_and(std::mem::take) {
            for slice in self.uncommitted(relay) {
                self.set(relay, slice, SliceState::Waiting);
            }
        }
    }

    /// The positions that a relay has written in `exchange`, in the order of their commits.
    pub fn written(&self, exchange: ExchangeId) -> &[usize] {
        self.exchanges.get(&exchange).map_or(&[], |entry| &entry.written)
    }

    pub(super) fn relay_of(&self, exchange: ExchangeId) -> Option<StageId> {
        let writer = self.exchanges.get(&exchange)?.outputs.first()?.stage;
        self.stages[&writer].stage.is_relay.then_some(writer)
    }

    /// Whether the stage reads any of its source or its build sides through a relay.
    pub fn is_relayed(&self, entry: &StageEntry) -> bool {
        entry.reads.iter().any(|&exchange| self.is_written_by_a_relay(exchange))
    }

    pub fn is_written_by_a_relay(&self, exchange: ExchangeId) -> bool {
        self.relay_of(exchange).is_some()
    }

    /// Whether all that `slice` reads [in parts](StageEntry::reads_in_parts) can be read now.
    pub fn has_relayed_inputs(&self, entry: &StageEntry, slice: usize) -> bool {
        self.missing_relayed_input(entry, slice).is_none()
    }

    /// The place of one such output that cannot.
    pub fn missing_relayed_input(
        &self,
        entry: &StageEntry,
        slice: usize,
    ) -> Option<(ExchangeId, usize)> {
        entry.relayed_inputs(slice).iter().find_map(|Blocks { exchange, outputs, .. }| {
            let (entry, read) =
                (&self.exchanges[exchange], outputs.start as usize..outputs.end as usize);
            let lost = entry.lost.range(read.clone()).next().copied();
            let unsure = if entry.unwritten > 0 { read } else { 0..0 };
            let unwritten = || unsure.rev().find(|&at| entry.outputs[at].address.is_empty());
            Some((*exchange, lost.or_else(unwritten)?))
        })
    }

    /// Whether a further attempt at a running slice could read its inputs. The first may have read one
    /// that has since been lost.
    pub fn could_read_again(&self, stage: StageId, slice: usize) -> bool {
        let entry = &self.stages[&stage];
        let is_whole = |id| self.exchanges.get(id).is_none_or(|it| it.lost.is_empty());
        entry.reads.iter().all(|id| is_whole(id) || entry.reads_in_parts(*id))
            && self.has_relayed_inputs(entry, slice)
    }

    /// Of an `exchange` that `stage` reads in parts: the lost outputs that its open slices need, and that
    /// nobody is making again.
    pub fn missed_by(&mut self, stage: StageId, exchange: ExchangeId) -> Vec<OutputEntry> {
        let mut lost = self.unattended(exchange, &Outputs::All);
        if lost.is_empty() {
            return lost;
        }
        let (entry, gone) = (&self.stages[&stage], &self.exchanges[&exchange].unattended);
        let running = self.attempts.values().filter(|it| it.stage == stage).map(|it| it.slice);
        let read =
            entry.waiting.iter().copied().chain(running).flat_map(|it| entry.relayed_inputs(it));
        let read = read.filter(|blocks| blocks.exchange == exchange);
        let missed: BTreeSet<_> = read
            .flat_map(|it| gone.range(it.outputs.start as usize..it.outputs.end as usize))
            .collect();
        // A relay's output has the position of its slice.
        let unwanted = Vec::from_iter(lost.extract_if(.., |it| !missed.contains(&it.slice)));
        if self.has_one_reader(exchange) {
            let entry = self.exchanges.entry(exchange).or_default();
            unwanted.iter().for_each(|output| entry.do_without(output.slice));
        }
        lost
    }

    fn has_one_reader(&self, exchange: ExchangeId) -> bool {
        let planned = self.stages.values().filter(|it| it.copying.is_none());
        planned.filter(|it| it.reads.contains(&exchange)).nth(1).is_none()
    }

    /// Gives up the fetched parcels of which `slice` was the last reader to commit. A fetch is lost with
    /// the outputs that were made from it, so keeping it would save no work.
    pub fn drop_fetched(&mut self, stage: StageId, slice: usize) -> Dismissed {
        let entry = &self.stages[&stage];
        let Some(homes) = &entry.homes else { return Vec::new() };
        let stands = |it: &SliceEntry| matches!(it.state, SliceState::Committed { .. });
        let mut spent = Vec::new();
        for blocks in entry.relayed_inputs(slice) {
            let (readers, exchange) = (homes.readers_of(blocks), &self.exchanges[&blocks.exchange]);
            let relay = &self.stages[&exchange.outputs[0].stage];
            if relay.tie() == Some(Tie::Output)
                && !readers.is_empty()
                && readers.iter().rev().all(|&it| stands(&entry.slices[it]))
            {
                let positions = (blocks.outputs.start as usize..blocks.outputs.end as usize)
                    .filter(|at| {
                        let is_idle =
                            stands(&relay.slices[*at]) && !exchange.copiers.contains_key(at);
                        is_idle && exchange.outputs[*at].rows.0 > 0 && !exchange.lost.contains(at)
                    });
                spent.extend(positions.map(|position| (blocks.exchange, position)));
            }
        }
        let mut dismissed = Dismissed::new();
        for (id, position) in spent {
            let has_one_reader = self.has_one_reader(id);
            let exchange = self.exchanges.entry(id).or_default();
            dismissed.extend(exchange.drop_output(position));
            if has_one_reader {
                exchange.do_without(position);
            }
        }
        dismissed
    }

    /// The slices that must run again for `slice` to have a second source away from `holder`, the first
    /// first. Of a pack those include the writers of its members, or it would be copied from that holder.
    pub fn with_members(
        &self,
        (stage, slice): (StageId, usize),
        holder: WorkerId,
    ) -> Vec<(StageId, usize)> {
        let entry = &self.stages[&stage];
        let mut all = Vec::new();
        for piece in entry.stage.slices[slice].slice.pieces.iter().filter(|_| entry.is_pack()) {
            let Piece::Blocks(Blocks { exchange, outputs, .. }) = piece else { continue };
            let members =
                &self.exchanges[exchange].outputs[outputs.start as usize..outputs.end as usize];
            let members = members.iter().filter(|it| self.is_replaceable(*exchange, it, holder));
            all.extend(members.map(|it| (it.stage, it.slice)));
        }
        all.push((stage, slice));
        all
    }

    /// The stages that read a shuffle through relays.
    pub fn relayed_stages(&self) -> impl Iterator<Item = StageId> {
        self.stages.values().filter(|it| it.stage.routing.bypass.is_some()).map(|it| it.stage.id)
    }

    /// Has `stage` read its shuffles from their writers from now on, and gives its relays up. Returns its
    /// running attempts, and those of the relays, running or committed.
    pub fn bypass_relays(&mut self, stage: StageId) -> Dismissed {
        let Some(entry) = self.stages.get_mut(&stage) else { return Vec::new() };
        let Some(Bypass { slices, builds }) = entry.stage.routing.bypass.take() else {
            return Vec::new();
        };
        let had_homes = entry.stage.routing.homes.take().is_some();
        for (planned, slice) in entry.stage.slices.iter_mut().zip(slices) {
            planned.slice = slice;
            planned.near.take_if(|_| had_homes);
        }
        for step in &mut Arc::make_mut(&mut entry.stage.fragment).steps {
            let Step::Join(join) = step else { continue };
            if let Some((_, side)) = builds.iter().find(|it| it.0 == join.id) {
                join.build.side.clone_from(side);
            }
        }
        entry.index_homes();
        let before = std::mem::replace(&mut entry.reads, reads_of(&entry.stage));
        let mut unread = Vec::from_iter(before.difference(&entry.reads).copied());
        let running = self.attempts.iter().filter(|(_, attempt)| attempt.stage == stage);
        let mut dismissed =
            Dismissed::from_iter(running.map(|(&id, attempt)| (id, attempt.worker)));
        dismissed.iter().for_each(|&(id, _)| _ = self.withdraw(id));
        while let Some(exchange) = unread.pop() {
            if let Some(relay) = self.relay_of(exchange) {
                unread.extend(&self.stages[&relay].reads);
                dismissed.extend(self.give_up_relay(relay, exchange));
            }
        }
        dismissed
    }

    fn give_up_relay(&mut self, relay: StageId, exchange: ExchangeId) -> Dismissed {
        let mut dismissed = self.retire(super::copier_of(exchange));
        for slice in 0..self.stages[&relay].slices.len() {
            dismissed.extend(self.set(relay, slice, SliceState::Retired));
        }
        let entry = self.exchanges.entry(exchange).or_default();
        for position in 0..entry.outputs.len() {
            if !entry.outputs[position].address.is_empty() {
                dismissed.extend(entry.drop_output(position));
            }
        }
        dismissed
    }
}
