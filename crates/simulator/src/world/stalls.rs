//! Workers that stall in turn for as long as queries run, and readers that outlast a stall.
//!
//! Here an attempt needs the outputs that it was told of until it ends, as a real one may. It waits for
//! a holder that is paused, and fails if an output has been dropped meanwhile. If the output has moved,
//! it waits only for as long as it had worked.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::{AttemptId, Failure, QueryId, Stall, StalledReader, WorkerId};
use rand::seq::IndexedRandom;

use super::node::{OutputKey, READ_DEADLINE};
use super::{Happening, TICK, World};
use crate::Random;
use crate::faults::{Fault, Strike};

#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    /// From the beginning of one to that of the next. They may overlap.
    pub every: Duration,
    pub length: Duration,
    /// If not, they all strike the first worker.
    pub in_turn: bool,
}

#[derive(Default)]
pub struct OpenReads {
    /// What each attempt has yet to read, by holder, and for how long it has heard nothing.
    attempts: BTreeMap<(WorkerId, QueryId, AttemptId), (Sources, Silence)>,
}

#[derive(Default)]
struct Silence {
    length: Duration,
    /// How long the reader had worked before it.
    worked: Duration,
    /// For each holder, how much of it came before the reader was last told to wait.
    excused: BTreeMap<usize, Duration>,
}

pub type Sources = Vec<(usize, OutputKey)>;

impl Stalls {
    /// No worker stands still for more than a third of the time, so any two are often awake together.
    pub fn random(random: &mut Random, workers: u32) -> Self {
        let mut pick =
            |millis: [u64; 4]| Duration::from_millis(*millis.choose(random).unwrap_or(&0));
        let (every, length) = (pick([700, 2_000, 5_000, 10_000]), pick([900, 1_500, 3_000, 8_000]));
        Self { every: every.max(length * 3 / workers), length, in_turn: true }
    }
}

impl OpenReads {
    pub fn begin(
        &mut self,
        attempt: (WorkerId, QueryId, AttemptId),
        sources: Sources,
        worked: Duration,
    ) {
        self.attempts.insert(attempt, (sources, Silence { worked, ..Silence::default() }));
    }

    /// The readers on `worker` that can only wait, for its heartbeat.
    pub fn stalled(&self, worker: WorkerId) -> impl Iterator<Item = StalledReader> {
        let own = self.attempts.iter().filter(move |(attempt, _)| attempt.0 == worker);
        own.filter_map(|(&(_, query, attempt), (sources, silence))| {
            let holder = sources.first().filter(|_| !silence.length.is_zero())?.0.to_string();
            let stall = Stall { waited: silence.length, is_lagging: false };
            Some(StalledReader { query, attempt: Some(attempt), holder, stall })
        })
    }

    pub fn await_holder(&mut self, reader: WorkerId, holder: usize) {
        for (attempt, (sources, silence)) in &mut self.attempts {
            if attempt.0 == reader && sources.iter().any(|source| source.0 == holder) {
                silence.excused.insert(holder, silence.length);
            }
        }
    }
}

impl World {
    pub(super) fn stall(&mut self, turn: usize) {
        let Some(Stalls { every, length, in_turn }) = self.stalls else { return };
        let node = if in_turn { turn % self.nodes.len() } else { 0 };
        self.strike(node, Strike { fault: Fault::Pause, duration: length });
        self.at(self.now + every, Happening::Stall { turn: turn + 1 });
        // Stalls lose nothing, so all of them together excuse no more than a single fault does.
        self.witnesses.iter_mut().for_each(|witness| witness.strikes += u32::from(turn == 0));
    }

    /// How the reads of an attempt on `node` end. `None` while they wait.
    pub(super) fn end_reads(
        &mut self,
        node: usize,
        attempt: (WorkerId, QueryId, AttemptId),
    ) -> Option<Result<(), Failure>> {
        let Some((sources, silence)) = self.reads.attempts.remove(&attempt) else {
            return Some(Ok(()));
        };
        if !self.nodes[node].answers(self.now) {
            self.reads.attempts.insert(attempt, (sources, silence));
            return None;
        }
        let mut unread = Vec::new();
        for (holder, key) in sources {
            let deadline =
                silence.excused.get(&holder).copied().unwrap_or_default() + READ_DEADLINE;
            match self.fetch(Some(node), &holder.to_string(), key) {
                Ok(_) if self.nodes[node].knows_replacement_of(key) => {
                    self.coverage.note("a worker read two copies of an output at once")
                }
                Ok(_) => {}
                Err(_) if self.is_stalled(holder) && silence.length < deadline => {
                    if silence.length >= silence.worked && self.nodes[node].knows_move_of(key) {
                        return Some(Err(Failure::InputMoved));
                    }
                    unread.push((holder, key))
                }
                Err(failure) => return Some(Err(failure)),
            }
        }
        if unread.is_empty() {
            if silence.length > READ_DEADLINE {
                self.coverage.note("a read outwaited its own deadline");
            }
            return Some(Ok(()));
        }
        self.reads
            .attempts
            .insert(attempt, (unread, Silence { length: silence.length + TICK, ..silence }));
        None
    }
}
