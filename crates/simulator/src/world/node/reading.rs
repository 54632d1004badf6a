//! How a make-believe attempt reads: it waits for holders that are late, and follows moved outputs.
//!
//! An attempt that has to wait keeps the manifests that it began with and the outputs that it has read,
//! as a real one does. So it may join rows from before a move with rows from after it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, Blocks, ExchangeId, Failure, LEAST_WAIT_FOR_A_LOST_OUTPUT, Manifest, NOWHERE, Stall,
    StalledReader, Task, WorkerId,
};

use super::READ_DEADLINE;
use crate::execute::Stored;
use crate::world::World;
use crate::world::stalls::Sources;

const TIME_OF_A_SLOW_REPLY: Duration = Duration::from_secs(1);
/// Stands for the holder of an output that is being made again.
pub const LOST: usize = usize::MAX;

pub struct Reading {
    pub task: Task,
    pub worker: WorkerId,
    began: Duration,
    manifests: BTreeMap<ExchangeId, Arc<Manifest>>,
    /// By the attempt that the manifest names.
    read: BTreeMap<(ExchangeId, AttemptId), Rc<Stored>>,
    pub called: BTreeSet<usize>,
    /// Where it has found what it has read.
    pub sources: Sources,
    /// The holder that it waits for, and whether that one answers at all.
    pub awaited: Option<(usize, bool)>,
}

impl Reading {
    pub fn stalled(&self, now: Duration) -> Option<StalledReader> {
        let ((holder, is_lagging), Task { query, attempt, .. }) = (self.awaited?, &self.task);
        let stall = Stall { waited: now - self.began, is_lagging };
        Some(StalledReader {
            query: *query,
            attempt: Some(*attempt),
            holder: if holder == LOST { NOWHERE.into() } else { holder.to_string() },
            stall,
        })
    }
}

impl World {
    pub(super) fn begin_reading(&self, node: usize, worker: WorkerId, task: Task) -> Reading {
        let own = self.nodes[node].manifests.iter().filter(|(key, _)| key.0 == task.query);
        let manifests = own.map(|(key, manifest)| (key.1, manifest.clone())).collect();
        let (read, called, sources, awaited) = Default::default();
        Reading { task, worker, began: self.now, manifests, read, called, sources, awaited }
    }

    /// If it has to wait, it sets `awaited` and fails.
    pub(super) fn fetch_blocks(
        &self,
        node: usize,
        reading: &mut Reading,
        blocks: &Blocks,
    ) -> Result<Vec<Rc<Stored>>, Failure> {
        let (query, exchange, state) = (reading.task.query, blocks.exchange, &self.nodes[node]);
        let manifest = reading.manifests[&exchange].clone();
        let outputs = manifest.locate(&blocks.outputs).expect("the manifest lists what is read");
        let fetched = outputs.iter().filter(|output| output.rows.0 > 0).map(|output| {
            if let Some(stored) = reading.read.get(&(exchange, output.attempt)) {
                return Ok(stored.clone());
            }
            let moved = state.moves.get(&query).and_then(|it| it.follow(exchange, output.attempt));
            let listed = (&manifest.holders[output.holder as usize], output.attempt);
            let (address, attempt) = moved.map_or(listed, |it| (&it.holder, it.to));
            if address == NOWHERE {
                let is_patient = self.now < reading.began + LEAST_WAIT_FOR_A_LOST_OUTPUT;
                reading.awaited = is_patient.then_some((LOST, false));
                return Err(Failure::InputMoved);
            }
            let holder: usize = address.parse().unwrap_or_default();
            reading.called.extend(Some(holder).filter(|&it| it != node));
            let key = (query, attempt, exchange);
            // Whether it waits long enough for a holder that is stalled is decided at its end.
            let later = self.nodes[holder].outputs.get(&key).filter(|_| self.is_stalled(holder));
            let answers = self.reaches(Some(node), holder);
            let until = match answers {
                _ if later.is_some() => Duration::ZERO,
                true if holder == node => Duration::ZERO,
                true => self.nodes[holder].slow_until.min(reading.began + TIME_OF_A_SLOW_REPLY),
                false => {
                    let awaited = state.awaited.get(&holder).copied().unwrap_or_default();
                    awaited.max(reading.began + READ_DEADLINE)
                }
            };
            if self.now < until {
                reading.awaited = Some((holder, answers));
                return Err(Failure::Cancelled);
            }
            let stored = later.cloned().map_or_else(|| self.fetch(Some(node), address, key), Ok)?;
            reading.sources.push((holder, key));
            reading.read.insert((exchange, output.attempt), stored.clone());
            Ok(stored)
        });
        fetched.collect()
    }
}
