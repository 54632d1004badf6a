//! Which workers are worth asking whether they can start a slice of a stage that has homes.
//!
//! Most homes are full, or wait for a relay. So one that has been passed over is asked again only when it
//! has gained room or a slice, when the output that it lacked has been written, or at the next sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{ExchangeId, WorkerId};

use crate::context::Context;
use crate::workers::Workers;

/// Sweeps find what no event tells of, as when another query's tasks have come to give way. They are
/// this far apart for each worker, which keeps them to under a hundredth of the scheduler's time.
const PAUSE_FOR_A_WORKER: Duration = Duration::from_micros(50);
/// So few are swept whenever the agenda is empty.
const FEW_WORKERS: usize = 64;

/// An exchange, and a position in it.
type Place = (ExchangeId, usize);

#[derive(Debug, Default)]
pub struct Agenda {
    unasked: BTreeSet<WorkerId>,
    /// They take turns, so that all homes begin at about the same time.
    next: WorkerId,
    awaiting: BTreeMap<Place, BTreeSet<WorkerId>>,
    /// How often workers had gained room, and each relay had committed, by the last search.
    times_freed: Option<u64>,
    commits: BTreeMap<ExchangeId, usize>,
    sweep_at: Duration,
}

impl Agenda {
    pub fn extend(&mut self, workers: impl IntoIterator<Item = WorkerId>) {
        self.unasked.extend(workers);
    }

    /// Each of the `relays` comes with all the positions that it has written, in order.
    pub fn catch_up<'a>(
        &mut self,
        workers: &Workers,
        relays: impl Iterator<Item = (ExchangeId, &'a [usize])>,
    ) {
        if let Some(times) = self.times_freed.replace(workers.times_freed()) {
            self.extend(workers.freed_since(times).map(|(id, _)| id));
        }
        for (exchange, written) in relays {
            let known = self.commits.insert(exchange, written.len()).unwrap_or(written.len());
            for &position in written.get(known..).unwrap_or_default() {
                self.unasked
                    .extend(self.awaiting.remove(&(exchange, position)).unwrap_or_default());
            }
        }
    }

    /// Says whether one is due.
    pub fn begin_sweep(&mut self, cx: &Context<'_>) -> bool {
        let is_due = cx.workers.count() <= FEW_WORKERS || cx.now >= self.sweep_at;
        if is_due {
            self.sweep_at = cx.now + PAUSE_FOR_A_WORKER * cx.workers.count() as u32 * cx.crowding();
        }
        is_due
    }

    /// The first answer that a worker has. One with none may name the outputs that it waits for.
    pub fn search<T>(&mut self, ask: impl Fn(WorkerId, &mut Vec<Place>) -> Option<T>) -> Option<T> {
        let mut awaited = Vec::new();
        loop {
            let id = *self.unasked.range(self.next..).next().or(self.unasked.first())?;
            self.next = WorkerId(id.0.wrapping_add(1));
            if let Some(answer) = ask(id, &mut awaited) {
                return Some(answer);
            }
            self.unasked.remove(&id);
            awaited.drain(..).for_each(|it| _ = self.awaiting.entry(it).or_default().insert(id));
        }
    }
}
