//! Every worker that this coordinator has seen, with its state and since when it has had it.
//!
//! The scheduler forgets a worker that has gone. Operators must still see it, so it stays here as
//! `lost` until it comes back or is retired.

use std::collections::{BTreeMap, BTreeSet};

use chrono::{DateTime, Utc};
use pivotwell_sql::system::{WorkerRow, WorkerState};

/// The last row of each worker, by its name.
#[derive(Default)]
pub(super) struct Roster(BTreeMap<String, WorkerRow>);

impl Roster {
    /// The `present` workers with their `state_since`, and after them the lost ones.
    pub fn update(
        &mut self,
        mut present: Vec<WorkerRow>,
        has_retired: impl Fn(&str) -> bool,
        now: DateTime<Utc>,
    ) -> Vec<WorkerRow> {
        let mut absent = std::mem::take(&mut self.0);
        for worker in &mut present {
            let before = absent.remove(&worker.name);
            let unchanged = before.as_ref().filter(|it| it.state == worker.state);
            worker.state_since = unchanged.map_or(now, |it| it.state_since);
            if unchanged.is_none() && before.is_some_and(|it| it.state != WorkerState::Joining) {
                log_change(worker);
            }
        }
        // A disk that is here under another name has only been renamed.
        let disks: BTreeSet<_> = present.iter().map(|worker| worker.disk.id).collect();
        for mut worker in absent.into_values().filter(|it| !disks.contains(&it.disk.id)) {
            match worker.state {
                WorkerState::Draining | WorkerState::Retired => continue,
                _ if has_retired(&worker.name) => continue,
                WorkerState::Lost => {}
                _ => {
                    (worker.state, worker.state_since) = (WorkerState::Lost, now);
                    (worker.running_tasks, worker.broken_links, worker.stored_files) = (0, 0, 0);
                    (worker.memory_resident, worker.stored_bytes) = Default::default();
                    log_change(&worker);
                }
            }
            present.push(worker);
        }
        self.0.extend(present.iter().map(|worker| (worker.name.clone(), worker.clone())));
        present
    }
}

fn log_change(WorkerRow { name, state, .. }: &WorkerRow) {
    match state.trouble() {
        Some(reason) => tracing::warn!(name, %state, reason, "a worker is in trouble"),
        None => tracing::info!(name, %state, "a worker's state has changed"),
    }
}
