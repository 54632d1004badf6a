//! A query's ledger: the one place where output comes to exist.
//!
//! It commits one attempt for each slice, whatever its plan version, and none for a slice that was
//! retired. Readers are given manifests, which name committed attempts only. So whatever else a
//! worker writes, however late, is never read.
//!
//! Other modules may read its entries, but only the ledger's own methods change them. What those
//! methods keep true is listed in [`invariants`].

mod extension;
mod homes;
mod hot_buckets;
mod invariants;
mod lifetimes;
mod losses;
mod manifests;
mod relays;
mod replicas;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::{PlannedSlice, Stage};
use pivotwell_protocol::{
    AttemptId, Bytes, Counts, ExchangeId, Finished, Join, JoinId, Layout, Move, Rows, Size,
    StageId, Step, WorkerId,
};

use self::homes::HomeIndex;
use self::hot_buckets::HotBuckets;
pub use self::lifetimes::DROPPED;
use self::losses::FirstSource;
pub use self::losses::{Loss, Moved};
use self::manifests::Published;
pub use self::manifests::blocks_of;
pub use self::replicas::{Outputs, is_copier};
use self::replicas::{Replica, copier_of};
use crate::journal::Commit;
use crate::locality::Locality;

use crate::stragglers::Timing;

/// The holder of an output that a takeover has replayed, until a worker claims it.
pub const NOBODY: WorkerId = WorkerId(u32::MAX);
/// However little a slice reads, it takes this part of the time of an average one.
const LEAST_WEIGHT: f64 = 0.25;

#[derive(Debug, Default)]
pub struct Ledger {
    stages: BTreeMap<StageId, StageEntry>,
    exchanges: BTreeMap<ExchangeId, ExchangeEntry>,
    /// The attempts that may still commit. A report about any other is ignored.
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The stages that have slices waiting.
    wanting: BTreeSet<StageId>,
    /// The committed slices that are running again, or waiting to, for a second source.
    second_sources: BTreeMap<(StageId, usize), FirstSource>,
    /// The first sources that have been replaced, each after the first attempt that cannot be reading it.
    replaced: VecDeque<(AttemptId, FirstSource)>,
    /// Each change of an output's source that running readers may follow, in order.
    moves: Vec<Move>,
    /// Readers have been told to wait for some lost output.
    pub has_awaited: bool,
    /// The slot time of all that each worker has committed.
    work_on: BTreeMap<WorkerId, Duration>,
    next_attempt: AttemptId,
    /// How many more changes of a slice's state may pass before the invariants are checked again.
    changes_until_check: usize,
}

#[derive(Debug)]
pub struct StageEntry {
    pub stage: Stage,
    pub slices: Vec<SliceEntry>,
    /// Of the slices that it was launched with.
    mean_rows: f64,
    pub waiting: BTreeSet<usize>,
    pub locality: Locality,
    pub homes: Option<Box<HomeIndex>>,
    pub reads: BTreeSet<ExchangeId>,
    pub timing: Timing,
    /// The workers that have committed a slice of the stage, and so have built its broadcasts.
    pub committed_on: BTreeSet<WorkerId>,
    /// After a failure, no slice of the stage is tried again before this time.
    pub not_before: Duration,
    /// Joins whose broadcast was refused when a committed slice had to be computed again.
    pub refused: BTreeSet<JoinId>,
    /// If the stage makes replicas: the position of the output that each slice copies.
    pub copying: Option<Vec<usize>>,
    /// Of a relay: slices have been retired since it was last resumed.
    has_retired: bool,
}

#[derive(Debug, Default)]
pub struct SliceEntry {
    pub state: SliceState,
    /// Where its outputs stand in their manifests, once it has committed. A recomputation takes
    /// the same places, so that slices which name them stay true.
    pub places: Option<Vec<(ExchangeId, usize)>>,
    pub failures: u32,
    /// The size of the slice's input, relative to that of the stage's average slice.
    pub weight: f64,
    /// What its running attempt has read of exchanges so far.
    pub shuffled: Bytes,
    /// The most slot time that an attempt at it has reported before its end.
    pub unfinished: Duration,
    /// Of how many divisions it has come.
    pub depth: usize,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub enum SliceState {
    #[default]
    Waiting,
    Running {
        attempts: Vec<AttemptId>,
    },
    Committed {
        attempt: AttemptId,
    },
    Retired,
}

#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub stage: StageId,
    pub slice: usize,
    pub worker: WorkerId,
    pub started_at: Duration,
}

#[derive(Debug, Default)]
pub struct ExchangeEntry {
    /// In the order of their first commits.
    pub outputs: Vec<OutputEntry>,
    /// The positions of the outputs that cannot be read at present.
    pub lost: BTreeSet<usize>,
    /// The lost positions whose slices may not have been reopened. Placement looks only at these, so
    /// that recovery takes time linear in the loss.
    unattended: BTreeSet<usize>,
    /// Those that no open slice of their one reader needs. They are unattended again when one reopens.
    unwanted: BTreeSet<usize>,
    /// The attempts whose outputs could not be read while their holders were heard.
    unreadable: BTreeSet<AttemptId>,
    /// Some of its outputs could come out differently if they were computed again.
    unrepeatable: bool,
    /// Some of its outputs have had a replica.
    has_replicas: bool,
    /// Of all outputs, as first committed.
    bytes: Bytes,
    /// The positions of unrepeatable outputs that have rows, until their replicas are asked for.
    unreplicated: BTreeSet<usize>,
    /// The exchange may have been read while some of those outputs had no other worker to be copied to.
    went_without: bool,
    /// For each position whose replica has been asked for, the slice that makes it.
    copiers: BTreeMap<usize, usize>,
    /// For each other exchange, the unrepeatable stages that wrote both: as their rows, or their marks.
    siblings: BTreeMap<ExchangeId, BTreeSet<StageId>>,
    published: Published,
    hot_buckets: HotBuckets,
    /// If a relay writes the exchange: how many of its outputs have yet to be written for the first
    /// time.
    pub unwritten: usize,
    /// If so, its positions in the order of their commits. One that was made again is listed again.
    written: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
pub struct OutputEntry {
    pub stage: StageId,
    pub slice: usize,
    pub attempt: AttemptId,
    pub holder: WorkerId,
    /// Empty while the output is only a place that a relay has yet to fill.
    pub address: String,
    pub rows: Rows,
    /// A second copy on another worker.
    pub replica: Option<Replica>,
    /// It has had a replica since its commit, so `attempt` may be a copier's.
    pub was_copied: bool,
    /// Running readers have been told to wait until it has been made again.
    pub is_awaited: bool,
    /// Replicas that are not in use and may still exist, as on a worker that is only silent.
    pub standby: Vec<Replica>,
}

/// The ids above this one are copiers'.
pub const LAST_PLANNED_STAGE: StageId = StageId(u32::MAX / 2);

/// Attempts that can no longer commit. Their workers should stop them and drop what they wrote.
pub type Dismissed = Vec<(AttemptId, WorkerId)>;

impl OutputEntry {
    /// A copy on standby counts, since tasks that began with it are still reading it.
    fn is_on(&self, worker: WorkerId) -> bool {
        let mut copies = self.replica.iter().chain(&self.standby);
        self.holder == worker || copies.any(|it| it.holder == worker)
    }

    /// Tells readers of the attempt `from` where the output is now.
    fn moved(&self, exchange: ExchangeId, from: AttemptId) -> Move {
        Move { exchange, from, to: self.attempt, holder: self.address.clone(), rows: self.rows }
    }
}

impl SliceEntry {
    fn new(planned: &PlannedSlice, mean_rows: f64) -> Self {
        let weight = ((planned.rows + 1.0) / (mean_rows + 1.0)).max(LEAST_WEIGHT);
        Self { weight, ..Self::default() }
    }
}

impl StageEntry {
    /// With all slices waiting.
    pub fn new(stage: Stage) -> Self {
        let mean = stage.slices.iter().map(|it| it.rows).sum::<f64>() / stage.slices.len() as f64;
        let mut entry = Self {
            reads: relays::reads_of(&stage),
            slices: stage.slices.iter().map(|planned| SliceEntry::new(planned, mean)).collect(),
            mean_rows: mean,
            waiting: (0..stage.slices.len()).collect(),
            locality: Locality::default(),
            homes: None,
            timing: Timing::default(),
            committed_on: BTreeSet::new(),
            not_before: Duration::ZERO,
            refused: BTreeSet::new(),
            copying: None,
            has_retired: false,
            stage,
        };
        entry.locality.extend(&entry.stage, &entry.slices, 0..entry.slices.len());
        entry.index_homes();
        entry
    }

    /// Translates each slice's preferred worker into the id that this coordinator knows it by.
    pub fn rename_hints(&mut self, current_id: impl Fn(WorkerId) -> WorkerId) {
        self.stage.rename_workers(current_id);
        self.index_homes();
    }

    /// Whether the planner follows the stage. It does not follow copiers and relays.
    pub fn is_planned(&self) -> bool {
        self.copying.is_none() && !self.stage.is_relay
    }

    pub fn is_result(&self) -> bool {
        self.stage.fragment.sink.layout == Layout::Result
    }
}

impl Ledger {
    pub fn stages(&self) -> &BTreeMap<StageId, StageEntry> {
        &self.stages
    }

    pub fn stage(&self, stage: StageId) -> &StageEntry {
        &self.stages[&stage]
    }

    pub fn exchanges(&self) -> &BTreeMap<ExchangeId, ExchangeEntry> {
        &self.exchanges
    }

    /// The attempts that may still commit.
    pub fn attempts(&self) -> &BTreeMap<AttemptId, Attempt> {
        &self.attempts
    }

    /// The stages that have slices waiting.
    pub fn wanting(&self) -> &BTreeSet<StageId> {
        &self.wanting
    }

    /// The first of them, or the first that is later than `after`. A lost worker can set thousands
    /// waiting, so it is looked up, and not walked to.
    pub fn next_wanting(&self, after: Option<StageId>) -> Option<StageId> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.wanting.range((from, Bound::Unbounded)).next().copied()
    }

    pub fn moves(&self) -> &[Move] {
        &self.moves
    }

    /// The slot time of all that `worker` has committed.
    pub fn work_on(&self, worker: WorkerId) -> Duration {
        self.work_on.get(&worker).copied().unwrap_or_default()
    }

    fn add_stage(&mut self, stage: Stage) {
        self.add_entry(StageEntry::new(stage));
    }

    pub fn add_entry(&mut self, mut entry: StageEntry) {
        for &read in &entry.reads {
            self.exchanges.entry(read).and_modify(|it| it.want(0..usize::MAX));
        }
        self.reserve_places(&mut entry);
        self.wanting.insert(entry.stage.id);
        self.stages.entry(entry.stage.id).or_insert(entry);
    }

    pub fn slice(&self, stage: StageId, slice: usize) -> &SliceEntry {
        &self.stages[&stage].slices[slice]
    }

    /// Whether `worker` has an attempt that may still commit, or rows that may still be read. The
    /// committed slices of a result are with the coordinator.
    pub fn relies_on(&self, worker: WorkerId) -> bool {
        let holds = |exchange: ExchangeId, output: &OutputEntry| {
            output.is_on(worker) && output.rows.0 > 0 && {
                let writer = &self.stages[&output.stage];
                !writer.is_result() || writer.stage.fragment.sink.exchange != exchange
            }
        };
        self.attempts.values().any(|attempt| attempt.worker == worker)
            || self.exchanges.iter().any(|(&id, it)| it.outputs.iter().any(|out| holds(id, out)))
    }

    /// Whether `worker` holds, or is making, a copy of rows that cannot be computed again.
    pub fn has_unrepeatable_on(&self, worker: WorkerId) -> bool {
        let mut outputs =
            self.exchanges.values().filter(|it| it.unrepeatable).flat_map(|it| &it.outputs);
        let makes = |attempt: &Attempt| {
            let entry = &self.stages[&attempt.stage];
            attempt.worker == worker && self.copies_unrepeatable(entry)
        };
        outputs.any(|output| output.rows.0 > 0 && output.is_on(worker))
            || self.attempts.values().any(makes)
    }

    /// After a takeover, `worker` has said that it has the outputs of the `held` attempts. Makes it
    /// their holder, and returns those of the attempts that the ledger names, as outputs or as
    /// replicas.
    pub fn claim(
        &mut self,
        worker: WorkerId,
        at: &str,
        held: &BTreeSet<AttemptId>,
    ) -> Vec<AttemptId> {
        self.exchanges.values_mut().for_each(|entry| entry.published = Published::default());
        let outputs = self.exchanges.values_mut().flat_map(|exchange| &mut exchange.outputs);
        let written = outputs.filter(|output| !output.address.is_empty());
        let locations = written.flat_map(
            |OutputEntry { attempt, holder, address, replica, standby, .. }| {
                let replicas = replica.iter_mut().chain(standby);
                let replicas = replicas.map(|it| (it.attempt, &mut it.holder, &mut it.address));
                [(*attempt, holder, address)].into_iter().chain(replicas)
            },
        );
        let mut claimed = Vec::new();
        for (attempt, holder, address) in locations.filter(|it| held.contains(&it.0)) {
            (*holder, *address) = (worker, at.to_owned());
            claimed.push(attempt);
        }
        claimed
    }

    pub fn rename_hints(&mut self, current_id: impl Fn(WorkerId) -> WorkerId) {
        self.stages.values_mut().for_each(|entry| entry.rename_hints(&current_id));
    }

    /// Attempts that begin from now on have no lower id than `first`.
    pub fn number_attempts_from(&mut self, first: AttemptId) {
        self.next_attempt = self.next_attempt.max(first);
    }

    /// Begins an attempt that an earlier owner has committed, so that a replay can commit it too.
    pub fn begin_replayed(&mut self, commit: Commit, now: Duration) {
        let Commit { attempt, stage, slice, took, .. } = commit;
        let next = std::mem::replace(&mut self.next_attempt, attempt);
        self.begin(Attempt { stage, slice, worker: NOBODY, started_at: now });
        self.number_attempts_from(next);
        self.stages.entry(stage).and_modify(|stage| stage.timing.took += took);
    }

    pub fn assign_stripes(&mut self, stage: StageId, workers: &mut crate::workers::Workers) {
        self.stages.entry(stage).and_modify(|it| it.locality.assign_stripes(&it.stage, workers));
    }

    /// Nothing that is noted there decides an answer.
    pub fn locality_mut(&mut self, stage: StageId) -> Option<&mut Locality> {
        Some(&mut self.stages.get_mut(&stage)?.locality)
    }

    /// Notes how much a running attempt has read. Returns the attempt, if it may still commit.
    pub fn note_progress(&mut self, id: AttemptId, counts: &Counts) -> Option<Attempt> {
        let attempt = *self.attempts.get(&id)?;
        self.stages.get_mut(&attempt.stage)?.slices[attempt.slice].shuffled = counts.shuffled;
        Some(attempt)
    }

    /// Returns how often the attempt's slice has now failed.
    pub fn count_failure(&mut self, attempt: &Attempt) -> Option<u32> {
        let failures = &mut self.stages.get_mut(&attempt.stage)?.slices[attempt.slice].failures;
        *failures += 1;
        Some(*failures)
    }

    /// No slice of `stage` starts before `until`.
    pub fn back_off(&mut self, stage: StageId, until: Duration) {
        self.stages.entry(stage).and_modify(|entry| entry.not_before = entry.not_before.max(until));
    }

    /// From now on, each task of `stage` builds its own table for `join`.
    pub fn refuse_broadcast(&mut self, stage: StageId, join: JoinId) {
        self.stages.entry(stage).and_modify(|entry| _ = entry.refused.insert(join));
    }

    /// Changes a slice's state, and dismisses the attempts that were running it.
    fn set(&mut self, stage: StageId, slice: usize, state: SliceState) -> Dismissed {
        let Some(entry) = self.stages.get_mut(&stage) else { return Vec::new() };
        self.changes_until_check = self.changes_until_check.saturating_sub(1);
        if matches!(state, SliceState::Committed { .. } | SliceState::Retired) {
            self.second_sources.remove(&(stage, slice));
        }
        entry.has_retired |= state == SliceState::Retired;
        for read in entry.relayed_inputs(slice).iter().filter(|_| state == SliceState::Waiting) {
            let positions = read.outputs.start as usize..read.outputs.end as usize;
            self.exchanges.entry(read.exchange).and_modify(|it| it.want(positions));
        }
        entry.locality.set_state(slice, &state);
        if let Some(homes) = &mut entry.homes {
            homes.set_waiting(&entry.stage, slice, state == SliceState::Waiting);
        }
        if state == SliceState::Waiting {
            entry.waiting.insert(slice)
        } else {
            entry.waiting.remove(&slice)
        };
        if entry.waiting.is_empty() {
            self.wanting.remove(&stage)
        } else {
            self.wanting.insert(stage)
        };
        let SliceState::Running { attempts } =
            std::mem::replace(&mut entry.slices[slice].state, state)
        else {
            return Vec::new();
        };
        attempts
            .into_iter()
            .filter_map(|id| Some((id, self.attempts.remove(&id)?.worker)))
            .collect()
    }

    fn running_mut(&mut self, attempt: &Attempt) -> Option<&mut Vec<AttemptId>> {
        match &mut self.stages.get_mut(&attempt.stage)?.slices[attempt.slice].state {
            SliceState::Running { attempts } => Some(attempts),
            _ => None,
        }
    }

    /// Begins an attempt at a slice that is waiting, or a further one at a slice that is running.
    pub fn begin(&mut self, attempt: Attempt) -> AttemptId {
        let id = self.next_attempt.advance();
        match self.running_mut(&attempt) {
            Some(attempts) => attempts.push(id),
            None => drop(self.set(
                attempt.stage,
                attempt.slice,
                SliceState::Running { attempts: vec![id] },
            )),
        }
        self.attempts.insert(id, attempt);
        id
    }

    /// Does not count a `pause` of `worker`, which has just ended, toward the time of its attempts.
    pub fn discount_pause(&mut self, worker: WorkerId, pause: Duration, now: Duration) {
        for attempt in self.attempts.values_mut().filter(|it| it.worker == worker) {
            attempt.started_at = now.min(attempt.started_at + pause);
        }
    }

    /// Gives up an attempt. Its slice waits again, unless another attempt is running it.
    pub fn withdraw(&mut self, id: AttemptId) -> Option<Attempt> {
        let attempt = self.attempts.remove(&id)?;
        self.stages.get_mut(&attempt.stage)?.locality.note_withdrawal(&attempt);
        let attempts = self.running_mut(&attempt)?;
        attempts.retain(|&other| other != id);
        if attempts.is_empty() {
            self.set(attempt.stage, attempt.slice, SliceState::Waiting);
        }
        Some(attempt)
    }

    /// Commits an attempt, if it may still commit. Returns the other attempts at its slice, and
    /// whether this is the slice's first commit rather than a recomputation.
    pub fn commit(
        &mut self,
        id: AttemptId,
        address: &str,
        Finished { counts, outputs, .. }: &Finished,
        now: Duration,
    ) -> Option<(Dismissed, bool)> {
        let Attempt { stage, slice, worker, started_at } = self.attempts.remove(&id)?;
        let first_source = self.second_sources.get(&(stage, slice)).copied();
        let is_second_source = first_source.is_some();
        *self.work_on.entry(worker).or_default() += counts.busy;
        let other_attempts = self.set(stage, slice, SliceState::Committed { attempt: id });
        let entry = self.stages.get_mut(&stage)?;
        entry.committed_on.insert(worker);
        let Timing { commits, weight, took, busy, shuffled, divisions } = &mut entry.timing;
        divisions.note_commit(entry.slices[slice].depth, counts.busy, entry.slices[slice].weight);
        *commits += 1;
        *weight += entry.slices[slice].weight;
        *took += now.saturating_sub(started_at);
        *busy += counts.busy;
        *shuffled += counts.shuffled;
        let first = entry.slices[slice].places.is_none();
        let is_result = entry.is_result();
        // The first source of a result slice's marks has a page too, which the client may yet need.
        self.replaced.extend(first_source.filter(|_| !is_result).map(|it| (self.next_attempt, it)));
        let places = entry.slices[slice].places.get_or_insert_default();
        for output in outputs {
            let exchange = self.exchanges.entry(output.exchange).or_default();
            let committed = OutputEntry {
                stage,
                slice,
                attempt: id,
                holder: worker,
                address: address.to_owned(),
                rows: output.size.rows,
                replica: None,
                was_copied: false,
                is_awaited: false,
                standby: Vec::new(),
            };
            match is_second_source {
                true => exchange.published.amend(),
                false => exchange.published = Published::default(),
            }
            exchange.hot_buckets.add(worker, output);
            let place = places.iter().find(|place| place.0 == output.exchange).map(|place| place.1);
            if !entry.stage.repeats(output.exchange) {
                exchange.unrepeatable = true;
                if output.size.rows.0 > 0 {
                    exchange.unreplicated.insert(place.unwrap_or(exchange.outputs.len()));
                }
                let others =
                    outputs.iter().map(|it| it.exchange).filter(|&it| it != output.exchange);
                for other in others.filter(|_| !is_result) {
                    exchange.siblings.entry(other).or_default().insert(stage);
                }
            }
            if place.is_none_or(|position| exchange.outputs[position].address.is_empty()) {
                exchange.bytes += output.size.bytes;
            }
            if let Some(position) = place {
                let before = std::mem::replace(&mut exchange.outputs[position], committed);
                exchange.unwritten -= usize::from(before.address.is_empty());
                exchange.written.extend(entry.stage.is_relay.then_some(position));
                exchange.lost.remove(&position);
                exchange.unattended.remove(&position);
                exchange.unwanted.remove(&position);
                if is_second_source || before.is_awaited {
                    let moved = exchange.outputs[position].moved(output.exchange, before.attempt);
                    self.moves.push(moved);
                }
            } else {
                places.push((output.exchange, exchange.outputs.len()));
                exchange.outputs.push(committed);
            }
        }
        Some((other_attempts, first))
    }

    /// An output of `exchange` has been replaced by one that is larger by `growth`. Workers reserve
    /// memory by the size of a build side, and one that passes `limit` is no longer broadcast.
    pub fn grow(&mut self, exchange: ExchangeId, growth: Size, limit: Bytes) {
        let mut relays = Vec::new();
        for entry in self.stages.values_mut().filter(|entry| entry.reads.contains(&exchange)) {
            relays.extend(entry.stage.is_relay.then_some(entry.stage.fragment.sink.exchange));
            for step in &mut Arc::make_mut(&mut entry.stage.fragment).steps {
                let Step::Join(Join { id, build, .. }) = step else { continue };
                if build.side.iter().any(|blocks| blocks.exchange == exchange) {
                    build.size += growth;
                    if build.broadcast.is_some() && build.size.bytes > limit {
                        entry.refused.insert(*id);
                    }
                }
            }
            entry.index_homes();
        }
        relays.into_iter().for_each(|relay| self.grow(relay, growth, limit));
    }

    /// Voids everything, committed or not.
    pub fn clear(&mut self) -> Dismissed {
        let (next_attempt, moves) = (self.next_attempt, std::mem::take(&mut self.moves));
        let old = std::mem::replace(self, Self { next_attempt, moves, ..Self::default() });
        let outputs = old.exchanges.values().flat_map(|exchange| &exchange.outputs);
        let running = old.attempts.iter().map(|(&id, attempt)| (id, attempt.worker));
        let committed = outputs.map(|output| (output.attempt, output.holder));
        let replaced = old.replaced.iter().map(|(_, it)| (it.attempt, it.holder));
        running.chain(committed).chain(replaced).collect()
    }

    /// Forgets an exchange that nothing has read. Its slices may be running again for their marks,
    /// which are given up with it.
    pub fn discard(&mut self, exchange: ExchangeId) -> Dismissed {
        let outputs = self.exchanges.remove(&exchange).unwrap_or_default().outputs;
        let mut dismissed = self.retire(copier_of(exchange));
        for output in outputs {
            dismissed.extend(output.replica.map(|replica| (replica.attempt, replica.holder)));
            dismissed.extend(self.set(output.stage, output.slice, SliceState::Retired));
            dismissed.push((output.attempt, output.holder));
        }
        dismissed
    }

    /// Retires the slices of a stage that have never committed, and those of its relays.
    pub fn retire(&mut self, stage: StageId) -> Dismissed {
        self.extend_stage(stage, Vec::new(), 0);
        let Some(entry) = self.stages.get(&stage) else { return Vec::new() };
        let relays: Vec<_> = entry.reads.iter().filter_map(|&id| self.relay_of(id)).collect();
        let uncommitted = self.uncommitted(stage).into_iter();
        let mut dismissed: Dismissed =
            uncommitted.flat_map(|slice| self.set(stage, slice, SliceState::Retired)).collect();
        dismissed.extend(relays.into_iter().flat_map(|relay| self.retire(relay)));
        dismissed
    }

    /// Retires one slice that has never committed. The rest of its stage goes on.
    pub fn retire_slice(&mut self, stage: StageId, slice: usize) -> Dismissed {
        self.set(stage, slice, SliceState::Retired)
    }

    fn uncommitted(&self, stage: StageId) -> Vec<usize> {
        let slices = &self.stages[&stage].slices;
        (0..slices.len()).filter(|&slice| !self.has_committed(&slices[slice])).collect()
    }

    /// Whether the slice has ever committed. Its places do not show that, since a relay's slices have
    /// theirs before they have run.
    pub fn has_committed(&self, slice: &SliceEntry) -> bool {
        slice.places.is_some() && matches!(slice.state, SliceState::Committed { .. })
            || slice.places.iter().flatten().any(|&(exchange, position)| {
                let entry = self.exchanges.get(&exchange);
                entry.is_none_or(|entry| !entry.outputs[position].address.is_empty())
            })
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{
        ALL_BUCKETS, Blocks, Fragment, Piece, PlanVersion, Selection, Sink, Source,
    };

    use super::*;

    /// Stage `id` reads the exchange of that number, and writes the next.
    pub(super) fn stage(id: u32, is_relay: bool) -> Stage {
        let (exchange, layout) = (ExchangeId(id + 1), Layout::Hashed(vec![]));
        let sink = Sink::new(exchange, vec![], layout);
        let source = Source::Exchange { columns: vec![] };
        let selection = Selection::Buckets(ALL_BUCKETS);
        let blocks = Blocks { exchange: ExchangeId(id), outputs: 0..1, selection };
        let slice = pivotwell_protocol::Slice::new(vec![Piece::Blocks(blocks)], ALL_BUCKETS);
        Stage {
            build_tables: Default::default(),
            id: StageId(id),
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
            repeatable: true,
            steady_marks: false,
            owns_source: false,
            is_relay,
            routing: Default::default(),
        }
    }

    #[test]
    fn r10_relays_stop_with_their_reader_until_it_needs_them_again() {
        let mut ledger = Ledger::default();
        for stage in [stage(0, true), stage(1, true), stage(2, false)] {
            ledger.add_stage(stage);
        }
        ledger.retire(StageId(2));
        assert!(ledger.wanting.is_empty());
        ledger.resume_relay(ExchangeId(2));
        assert_eq!(ledger.wanting, [StageId(1)].into());
    }

    #[test]
    fn run26_each_of_many_waiting_stages_is_found_from_the_one_before() {
        let (mut ledger, ids) = (Ledger::default(), (0..1_000_000).step_by(2).map(StageId));
        ledger.wanting = ids.clone().collect();
        let next = |&stage: &StageId| ledger.next_wanting(Some(stage));
        assert!(std::iter::successors(ledger.next_wanting(None), next).eq(ids));
        assert_eq!(ledger.next_wanting(Some(StageId(3))), Some(StageId(4)));
    }
}
