//! The ledger's invariants, which hold between any two steps of the scheduler.
//!
//! 1. A slice is listed as waiting exactly if it waits, and a stage as wanting exactly if a slice does.
//! 2. The attempts that may commit are exactly those of the running slices.
//! 3. Each output is at the one place that its slice has in that exchange, so no rows count twice.
//! 4. An output is that of its slice's committed attempt, or a replica of it. While the slice is being
//!    recomputed, the output is marked as lost, unless that is for a second source.
//! 5. A relay's count of unwritten outputs is right, since its readers start when that is zero.
//! 6. A lost output whose slice is committed is listed as unattended or unwanted, or nobody would
//!    recompute it. No waiting slice reads an unwanted one.
//!
//! A query checks them after as many changes as it has slices, which adds a constant cost to each change,
//! and once more before it reports success. Other queries wait for that, so of a very large ledger each
//! check takes only an even sample of the outputs and of the waiting slices' inputs.

use pivotwell_protocol::{Blocks, Error, ExchangeId, Result};

use super::{ExchangeEntry, Ledger, SliceState, StageEntry};

/// A small query is checked no more often than after this many changes.
const FEWEST_CHANGES: usize = 64;
const SLICES_A_SAMPLE: usize = 8192;

impl Ledger {
    pub fn check_if_due(&mut self) -> Result<()> {
        if self.changes_until_check > 0 {
            return Ok(());
        }
        self.changes_until_check = self.slice_count().max(FEWEST_CHANGES);
        self.check_sample()
    }

    pub fn slice_count(&self) -> usize {
        self.stages.values().map(|entry| entry.slices.len()).sum()
    }

    pub fn check_sample(&self) -> Result<()> {
        self.check_every(1 + self.slice_count() / SLICES_A_SAMPLE)
    }

    /// Fails with an internal error that names a broken invariant.
    pub fn check(&self) -> Result<()> {
        self.check_every(1)
    }

    fn check_every(&self, step: usize) -> Result<()> {
        let broken =
            |place: String, what| Error::internal(format!("in the ledger, {place} {what}"));
        let mut running = 0;
        for (id, entry) in &self.stages {
            running +=
                self.check_stage(entry, step).map_err(|what| broken(format!("{id:?}"), what))?;
        }
        for (&id, entry) in &self.exchanges {
            self.check_exchange(id, entry, step).map_err(|what| broken(format!("{id:?}"), what))?;
        }
        require(running == self.attempts.len(), "belongs to no running slice")
            .map_err(|what| broken("an attempt".into(), what))
    }

    /// Returns how many attempts are running the stage's slices.
    fn check_stage(&self, entry: &StageEntry, step: usize) -> Result<usize, &'static str> {
        let (stage, mut running) = (entry.stage.id, 0);
        let waiting =
            (0..entry.slices.len()).filter(|&it| entry.slices[it].state == SliceState::Waiting);
        require(waiting.eq(entry.waiting.iter().copied()), "lists the wrong slices as waiting")?;
        let is_wanting = self.wanting.contains(&stage);
        require(
            is_wanting != entry.waiting.is_empty() || entry.slices.is_empty(),
            "is wrongly listed as wanting, or not",
        )?;
        require(
            entry.stage.uncut() == 0 || is_wanting,
            "has uncut slices that nobody will ask for",
        )?;
        let mut awaited =
            entry.waiting.iter().step_by(step).flat_map(|&slice| entry.relayed_inputs(slice));
        let is_unwanted = |read: &Blocks| {
            let positions = read.outputs.start as usize..read.outputs.end as usize;
            self.exchanges[&read.exchange].unwanted.range(positions).next().is_some()
        };
        require(!awaited.any(is_unwanted), "waits for an output that nobody will make again")?;
        for (slice, slice_entry) in entry.slices.iter().enumerate() {
            let SliceState::Running { attempts } = &slice_entry.state else { continue };
            let is_own =
                |id| self.attempts.get(id).is_some_and(|it| (it.stage, it.slice) == (stage, slice));
            require(
                !attempts.is_empty() && attempts.iter().all(is_own),
                "has a running slice whose attempts cannot commit",
            )?;
            running += attempts.len();
        }
        Ok(running)
    }

    fn check_exchange(
        &self,
        id: ExchangeId,
        entry: &ExchangeEntry,
        step: usize,
    ) -> Result<(), &'static str> {
        for (position, output) in entry.outputs.iter().enumerate().step_by(step) {
            let writer = self.stages.get(&output.stage).and_then(|it| it.slices.get(output.slice));
            let writer = writer.ok_or("has an output of no slice")?;
            let place = writer.places.iter().flatten().find(|place| place.0 == id);
            require(place == Some(&(id, position)), "has an output away from its slice's place")?;
            let is_lost = entry.lost.contains(&position);
            let is_committed = matches!(writer.state, SliceState::Committed { .. });
            require(
                !(is_lost && is_committed)
                    || entry.unattended.contains(&position)
                    || entry.unwanted.contains(&position),
                "has a lost output that is overlooked",
            )?;
            match writer.state {
                _ if self.stages[&output.stage].stage.is_relay && output.address.is_empty() => {}
                SliceState::Committed { attempt } => require(
                    output.attempt == attempt || output.was_copied || entry.unrepeatable,
                    "has an output of an attempt that is not the committed one",
                )?,
                SliceState::Waiting | SliceState::Running { .. } => require(
                    is_lost || self.first_holder(output.stage, output.slice).is_some(),
                    "has a readable output whose slice is being recomputed",
                )?,
                SliceState::Retired => {}
            }
        }
        let relayed = if self.is_written_by_a_relay(id) { &entry.outputs[..] } else { &[] };
        let unwritten = relayed.iter().filter(|output| output.address.is_empty()).count();
        require(unwritten == entry.unwritten, "has a wrong count of unwritten outputs")
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pivotwell_protocol::{AttemptId, Finished, Output, SqlState, StageId, WorkerId};

    use super::*;
    use crate::ledger::Attempt;
    use crate::ledger::tests::stage;

    const WRITTEN: ExchangeId = ExchangeId(1);

    /// The first stage has committed, and the second is running.
    fn sound() -> Ledger {
        let mut ledger = Ledger::default();
        let [first, _] = [0, 1].map(|id| {
            ledger.add_stage(stage(id, false));
            let (stage, worker) = (StageId(id), WorkerId(0));
            ledger.begin(Attempt { stage, slice: 0, worker, started_at: Duration::ZERO })
        });
        let outputs = vec![Output { exchange: WRITTEN, ..Output::default() }];
        ledger.commit(first, "a", &Finished { outputs, ..Finished::default() }, Duration::ZERO);
        ledger
    }

    fn written(ledger: &mut Ledger) -> &mut ExchangeEntry {
        ledger.exchanges.get_mut(&WRITTEN).unwrap()
    }

    #[test]
    fn each_broken_invariant_is_an_internal_error_that_names_it() {
        type Damage = fn(&mut Ledger);
        let damages: [(Damage, &str); 9] = [
            (|it| _ = it.stages.get_mut(&StageId(0)).unwrap().waiting.insert(0), "as waiting"),
            (|it| _ = it.wanting.insert(StageId(1)), "as wanting"),
            (|it| it.attempts.clear(), "cannot commit"),
            (
                |it| _ = it.attempts.insert(AttemptId(9), it.attempts[&AttemptId(1)]),
                "no running slice",
            ),
            (|it| written(it).outputs.extend_from_within(..), "away from"),
            (|it| written(it).outputs[0].attempt = AttemptId(9), "not the committed one"),
            (|it| _ = it.set(StageId(0), 0, SliceState::Waiting), "being recomputed"),
            (|it| _ = written(it).lost.insert(0), "overlooked"),
            (|it| written(it).unwritten = 1, "unwritten"),
        ];
        assert_eq!(sound().check(), Ok(()));
        for (damage, named) in damages {
            let mut ledger = sound();
            damage(&mut ledger);
            let error = ledger.check_if_due().unwrap_err();
            assert!(
                error.state == SqlState::INTERNAL_ERROR && error.message.contains(named),
                "{error}"
            );
        }
    }
}
