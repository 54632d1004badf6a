//! Replicas of unrepeatable outputs: those that could not be recomputed to the same effect.
//!
//! Before such an exchange is read by slices that commit one by one, another worker copies each of
//! its outputs, and all that the same slices wrote elsewhere. The *copier* is a stage like any
//! other, but the scheduler makes it and the planner does not know of it. When a holder is lost, the
//! replica takes the output's place, and is copied in turn.
//!
//! A repeatable output is copied only on request, and no reader waits for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::{PlannedSlice, Stage};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, ExchangeId, Fragment, Layout, Piece, PlanVersion, Rows,
    Selection, Sink, Slice as Input, Source, StageId, WorkerId,
};

use super::{Attempt, Dismissed, Ledger, OutputEntry, SliceEntry, SliceState, StageEntry};
use crate::journal::Entry;

/// Where a second copy of an output is.
#[derive(Clone, Debug)]
pub struct Replica {
    pub attempt: AttemptId,
    pub holder: WorkerId,
    pub address: String,
}

impl Replica {
    fn change_places(&mut self, output: &mut OutputEntry) {
        std::mem::swap(&mut self.attempt, &mut output.attempt);
        std::mem::swap(&mut self.holder, &mut output.holder);
        std::mem::swap(&mut self.address, &mut output.address);
    }
}

/// Some of an exchange's outputs.
pub enum Outputs {
    All,
    Of(BTreeSet<StageId>),
}

impl Outputs {
    pub fn contains(&self, output: &OutputEntry) -> bool {
        match self {
            Self::All => true,
            Self::Of(writers) => writers.contains(&output.stage),
        }
    }
}

/// The id of the stage that copies `exchange`. These ids count down from the top, clear of the
/// planner's.
pub fn copier_of(exchange: ExchangeId) -> StageId {
    StageId(u32::MAX - exchange.0)
}

pub fn is_copier(stage: StageId) -> bool {
    stage > super::LAST_PLANNED_STAGE
}

impl Ledger {
    /// What must be there before `stage` may run: all that it reads and, since a slice's outputs are
    /// replaced together, whatever else the unrepeatable writers of that have written.
    pub fn relied_on_by(&self, stage: StageId) -> BTreeMap<ExchangeId, Outputs> {
        let (reads, mut relied_on) = (&self.stages[&stage].reads, BTreeMap::new());
        for (&id, writers) in
            reads.iter().filter_map(|id| self.exchanges.get(id)).flat_map(|it| &it.siblings)
        {
            if let Outputs::Of(all) = relied_on.entry(id).or_insert(Outputs::Of(BTreeSet::new())) {
                all.extend(writers);
            }
        }
        relied_on.extend(reads.iter().map(|&id| (id, Outputs::All)));
        relied_on
    }

    /// The first waiting slice of a copier whose output is there, and not on the `only` worker.
    pub fn next_copy(&self, copier: &StageEntry, only: Option<WorkerId>) -> Option<usize> {
        let (positions, entry) =
            (copier.copying.as_ref()?, self.exchanges.get(&copier.stage.fragment.sink.exchange)?);
        copier.waiting.iter().copied().find(|&slice| {
            let position = positions[slice];
            !entry.lost.contains(&position) && Some(entry.outputs[position].holder) != only
        })
    }

    /// Whether all that `stage` relies on has the copies it should have. If not, sets about making
    /// them. If there is an `only` worker that could make any, what it holds itself must do
    /// without, unless another is `returning`.
    pub fn ensure_replicas(
        &mut self,
        stage: StageId,
        only: Option<WorkerId>,
        returning: bool,
    ) -> bool {
        let reader = &self.stages[&stage];
        // A lone slice that is itself unrepeatable commits or not as one, and is copied in its turn.
        // What it alone reads is of no more use after that.
        let Stage { repeatable, owns_source, ref fragment, .. } = reader.stage;
        let is_last = reader.slices.len() == 1 && !repeatable && owns_source;
        if is_last && fragment.sides().next().is_none() {
            return true;
        }
        let (version, mut copied) = (reader.stage.version, true);
        for (exchange, outputs) in self.relied_on_by(stage) {
            let entry = self.exchanges.get_mut(&exchange).filter(|entry| entry.unrepeatable);
            let Some(entry) = entry else { continue };
            entry.went_without |= only.is_some() && !returning;
            let is_due =
                |output: &OutputEntry| outputs.contains(output) && Some(output.holder) != only;
            let may_copy = |&position: &usize| is_due(&entry.outputs[position]);
            for position in entry.unreplicated.extract_if(.., may_copy).collect::<Vec<_>>() {
                self.ask_for_copy(exchange, position, version);
            }
            let entry = &self.exchanges[&exchange];
            let is_awaited = |&position: &usize| {
                let output = &entry.outputs[position];
                is_due(output) || returning && outputs.contains(output)
            };
            copied &= !entry.unreplicated.iter().any(is_awaited);
            let Some(copier) = self.stages.get(&copier_of(exchange)) else { continue };
            let running = self.attempts.values().filter(|it| it.stage == copier.stage.id);
            let mut open = copier.waiting.iter().copied().chain(running.map(|it| it.slice));
            let positions = copier.copying.as_deref().unwrap_or_default();
            copied &= !open.any(|slice| is_awaited(&positions[slice]));
        }
        copied
    }

    /// Whether a copier can make outputs just like those of `exchange`. It needs the keys of their
    /// layout.
    pub fn can_copy(&self, exchange: ExchangeId) -> bool {
        let entry = self.exchanges.get(&exchange).filter(|it| it.unwritten == 0);
        let Some(first) = entry.and_then(|entry| entry.outputs.first()) else { return false };
        let sink = sink_for(&self.stages[&first.stage].stage.fragment, exchange);
        match &sink.layout {
            Layout::Hashed(keys) => keys.iter().all(|key| sink.columns.contains(key)),
            Layout::Sorted(keys) => keys.iter().all(|key| sink.columns.contains(&key.column)),
            Layout::Result | Layout::Discarded => false,
        }
    }

    /// Has each `chosen` output of an exchange that [can be copied](Self::can_copy) copied to another
    /// worker, unless it has a replica.
    pub fn want_replicas(&mut self, exchange: ExchangeId, chosen: impl Fn(&OutputEntry) -> bool) {
        let entry = &self.exchanges[&exchange];
        let lacking = entry.outputs.iter().enumerate().filter(|(position, it)| {
            chosen(it) && it.rows.0 > 0 && it.replica.is_none() && !entry.lost.contains(position)
        });
        let lacking =
            lacking.map(|(position, it)| (position, self.stages[&it.stage].stage.version));
        for (position, version) in lacking.collect::<Vec<_>>() {
            self.ask_for_copy(exchange, position, version);
            let (copier, slice) =
                (copier_of(exchange), self.exchanges[&exchange].copiers[&position]);
            if let SliceState::Committed { .. } | SliceState::Retired =
                self.slice(copier, slice).state
            {
                self.set(copier, slice, SliceState::Waiting);
            }
        }
    }

    /// Gives up the copies of repeatable outputs that have not begun, unless they are `wanted`.
    pub fn retire_copies(&mut self, wanted: impl Fn(ExchangeId) -> bool) {
        let copiers = self.wanting.iter().map(|id| &self.stages[id]).filter(|entry| {
            entry.copying.is_some()
                && !self.copies_unrepeatable(entry)
                && !wanted(entry.stage.fragment.sink.exchange)
        });
        let waiting = copiers.flat_map(|it| it.waiting.iter().map(|&slice| (it.stage.id, slice)));
        for (copier, slice) in waiting.collect::<Vec<_>>() {
            self.set(copier, slice, SliceState::Retired);
        }
    }

    /// Does without what the `leaving` worker has of `exchange`, wherever the other copy is with a
    /// worker that `stays`. Says whether an output has moved.
    pub fn hand_over(
        &mut self,
        exchange: ExchangeId,
        leaving: WorkerId,
        stays: impl Fn(WorkerId) -> bool,
    ) -> bool {
        let mut has_moved = false;
        for position in 0..self.exchanges[&exchange].outputs.len() {
            let OutputEntry { holder, replica, .. } = &self.exchanges[&exchange].outputs[position];
            if replica.as_ref().is_some_and(|replica| stays(replica.holder) || stays(*holder)) {
                has_moved |= self.fall_back((exchange, position), leaving, true);
            }
        }
        has_moved
    }

    pub(super) fn copies_unrepeatable(&self, stage: &StageEntry) -> bool {
        let copied = self.exchanges.get(&stage.stage.fragment.sink.exchange);
        stage.copying.is_some() && copied.is_some_and(|entry| entry.unrepeatable)
    }

    /// Gives the exchange's copier a slice for the output at `position`, unless it has one.
    fn ask_for_copy(&mut self, exchange: ExchangeId, position: usize, version: PlanVersion) {
        let (id, entry) = (copier_of(exchange), self.exchanges.entry(exchange).or_default());
        if entry.copiers.contains_key(&position) {
            return;
        }
        let slice = entry.copiers.len();
        entry.copiers.insert(position, slice);
        let OutputEntry { stage: writer, rows, .. } = entry.outputs[position];
        if slice == 0 {
            let sink = sink_for(&self.stages[&writer].stage.fragment, exchange);
            let source = Source::Exchange { columns: sink.columns.clone() };
            self.add_stage(Stage {
                build_tables: Default::default(),
                id,
                usual: Duration::ZERO,
                version,
                fragment: Arc::new(Fragment {
                    source,
                    steps: Vec::new(),
                    sink,
                    multiways: Vec::new(),
                }),
                slices: Vec::new(),
                scan: None,
                ordered: false,
                repeatable: true,
                steady_marks: false,
                owns_source: false,
                is_relay: false,
                routing: Default::default(),
            });
        }
        let Some(copier) = self.stages.get_mut(&id) else { return };
        let outputs = position as u32..position as u32 + 1;
        let blocks = Blocks { exchange, outputs, selection: Selection::Buckets(ALL_BUCKETS) };
        let input = Input::new(vec![Piece::Blocks(blocks)], ALL_BUCKETS);
        copier.stage.slices.push(PlannedSlice {
            slice: input,
            positions: Default::default(),
            near: None,
            rows: rows.0 as f64,
        });
        copier.slices.push(SliceEntry { weight: 1.0, ..SliceEntry::default() });
        copier.copying.get_or_insert_default().push(position);
        copier.reads.insert(exchange);
        self.set(id, slice, SliceState::Waiting);
    }

    /// Whether some output is short of a copy that its readers would have asked for.
    pub fn lacks_replicas(&self) -> bool {
        let is_open =
            |it: &SliceEntry| matches!(it.state, SliceState::Waiting | SliceState::Running { .. });
        self.stages
            .values()
            .any(|entry| self.copies_unrepeatable(entry) && entry.slices.iter().any(is_open))
            || self
                .exchanges
                .values()
                .any(|entry| entry.went_without && !entry.unreplicated.is_empty())
    }

    /// The worker that a slice must not run on, because it copies what that worker holds.
    pub fn original_holder(&self, entry: &StageEntry, slice: usize) -> Option<WorkerId> {
        let position = entry.copying.as_ref()?[slice];
        Some(self.exchanges.get(&entry.stage.fragment.sink.exchange)?.outputs[position].holder)
    }

    /// Whether `attempt` has copied so many `rows` of an output that has since been replaced by one with
    /// another count. Readers verify the count, so it cannot be that output's replica.
    pub fn is_stale_copy(&self, attempt: &Attempt, rows: Rows) -> bool {
        let copier = &self.stages[&attempt.stage];
        let copied = self.exchanges.get(&copier.stage.fragment.sink.exchange);
        let copying = copier.copying.as_ref().zip(copied);
        copying.is_some_and(|(positions, it)| it.outputs[positions[attempt.slice]].rows != rows)
    }

    /// Commits an attempt of a copying stage, and returns the other attempts at its slice and the
    /// journal's entry. An attempt of any other stage is left alone.
    pub fn commit_copy(
        &mut self,
        id: AttemptId,
        address: &str,
    ) -> Option<(Dismissed, Entry<'static>)> {
        let attempt = *self.attempts.get(&id)?;
        let copier = &self.stages[&attempt.stage];
        let position = copier.copying.as_ref()?[attempt.slice];
        let exchange = copier.stage.fragment.sink.exchange;
        self.set_replica(exchange, position, id, attempt.worker, address)?;
        self.attempts.remove(&id);
        let other_attempts =
            self.set(attempt.stage, attempt.slice, SliceState::Committed { attempt: id });
        Some((
            other_attempts,
            Entry::Copied { exchange, position, attempt: id, address: address.to_owned().into() },
        ))
    }

    pub fn set_replica(
        &mut self,
        exchange: ExchangeId,
        position: usize,
        attempt: AttemptId,
        holder: WorkerId,
        address: &str,
    ) -> Option<()> {
        let entry = self.exchanges.get_mut(&exchange)?;
        entry.has_replicas = true;
        let output = &mut entry.outputs[position];
        let earlier =
            output.replica.replace(Replica { attempt, holder, address: address.to_owned() });
        output.standby.extend(earlier);
        output.was_copied = true;
        Some(())
    }

    /// Does without `holder` for one output, if the output has a replica. Says whether the replica took
    /// its place. What a `silent` holder has goes on standby, since the other copy may yet be lost too.
    pub(super) fn fall_back(
        &mut self,
        (exchange, position): (ExchangeId, usize),
        holder: WorkerId,
        silent: bool,
    ) -> bool {
        let Some(entry) = self.exchanges.get_mut(&exchange) else { return false };
        let output = &mut entry.outputs[position];
        let original = output.holder;
        let Some(mut copy) =
            output.replica.take_if(|replica| holder == original || holder == replica.holder)
        else {
            return false;
        };
        if holder == original {
            copy.change_places(output);
            self.moves.push(output.moved(exchange, copy.attempt));
            entry.published.amend();
        }
        output.standby.extend(silent.then_some(copy));
        self.forget_replica(exchange, position);
        holder == original
    }

    /// Asks for a new replica of each output that is on `leaver` and on a worker that `stays`. The leaver's
    /// copy goes on standby.
    pub fn hand_over_copies(&mut self, leaver: WorkerId, stays: impl Fn(WorkerId) -> bool) {
        let mut places = Vec::new();
        for (&id, entry) in &self.exchanges {
            let has_one_that_stays = |&&position: &&usize| {
                let OutputEntry { holder, replica, .. } = &entry.outputs[position];
                replica.as_ref().is_some_and(|it| stays(*holder) || stays(it.holder))
            };
            places.extend(entry.copiers.keys().filter(has_one_that_stays).map(|&at| (id, at)));
        }
        for place in places {
            self.fall_back(place, leaver, true);
        }
    }

    /// Replaces the lost outputs of an exchange by standby replicas whose holders are `back`. The
    /// replaced output goes on standby in turn, unless its holder answers and so has failed a read.
    pub fn take_up_standbys(&mut self, exchange: ExchangeId, back: impl Fn(WorkerId) -> bool) {
        let Some(entry) = self.exchanges.get_mut(&exchange) else { return };
        entry.unattended.retain(|&position| {
            if !entry.lost.contains(&position) {
                return false;
            }
            let output = &mut entry.outputs[position];
            let Some(usable) = output.standby.iter().position(|copy| back(copy.holder)) else {
                return true;
            };
            let state = &self.stages[&output.stage].slices[output.slice].state;
            if !matches!(state, SliceState::Committed { .. }) {
                return true;
            }
            let mut copy = output.standby.swap_remove(usable);
            copy.change_places(output);
            output.is_awaited = false;
            self.moves.push(output.moved(exchange, copy.attempt));
            output.standby.extend(Some(copy).filter(|replaced| !back(replaced.holder)));
            entry.published.amend();
            entry.lost.remove(&position);
            false
        });
    }

    /// An unrepeatable output must be copied again, if it was copied before.
    pub(super) fn forget_replica(&mut self, exchange: ExchangeId, position: usize) {
        let copier = copier_of(exchange);
        let entry = self.exchanges.get(&exchange).filter(|entry| entry.unrepeatable);
        let slice = entry.and_then(|entry| entry.copiers.get(&position).copied());
        if let Some(slice) = slice.filter(|&slice| {
            matches!(self.slice(copier, slice).state, SliceState::Committed { .. })
        }) {
            self.set(copier, slice, SliceState::Waiting);
        }
    }
}

/// How `fragment` stores what it writes to `exchange`, as its output or as marks.
fn sink_for(fragment: &Fragment, exchange: ExchangeId) -> Sink {
    let side = fragment.side_sinks().find(|sink| sink.exchange == exchange);
    let Sink { columns, layout, .. } = side.unwrap_or_else(|| fragment.sink.clone());
    Sink::new(exchange, columns, layout)
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Finished, Output};

    use super::*;

    #[test]
    fn the_copy_on_a_worker_that_was_only_silent_replaces_one_that_is_gone() {
        let (exchange, stage, first, second) =
            (ExchangeId(0), StageId(0), WorkerId(1), WorkerId(2));
        let sink = Sink::new(exchange, vec![], Layout::Result);
        let source = Source::Exchange { columns: vec![] };
        let slice = Input::new(vec![], ALL_BUCKETS);
        let mut ledger = Ledger::default();
        ledger.add_stage(Stage {
            build_tables: Default::default(),
            id: stage,
            version: PlanVersion(1),
            fragment: Arc::new(Fragment { source, steps: vec![], sink, multiways: vec![] }),
            slices: vec![PlannedSlice {
                slice,
                positions: Default::default(),
                near: None,
                rows: 0.0,
            }],
            scan: None,
            usual: Duration::ZERO,
            ordered: false,
            repeatable: false,
            steady_marks: false,
            owns_source: false,
            is_relay: false,
            routing: Default::default(),
        });
        let original =
            ledger.begin(Attempt { stage, slice: 0, worker: first, started_at: Duration::ZERO });
        ledger.commit(
            original,
            "first",
            &Finished { outputs: vec![Output::default()], ..Finished::default() },
            Duration::ZERO,
        );
        ledger.set_replica(exchange, 0, AttemptId(9), second, "second");

        assert!(ledger.fall_back((exchange, 0), first, true));
        let entry = ledger.exchanges.entry(exchange).or_default();
        (entry.lost, entry.unattended) = ([0].into(), [0].into());
        ledger.take_up_standbys(exchange, |_| false);
        assert!(!ledger.exchanges[&exchange].lost.is_empty());

        ledger.take_up_standbys(exchange, |worker| worker == first);
        let entry = &ledger.exchanges[&exchange];
        assert!(entry.lost.is_empty());
        assert_eq!((entry.outputs[0].attempt, entry.outputs[0].holder), (original, first));
    }
}
