//! Bounds the making of plan version 1, which runs in the coordinator's own process.
//!
//! The planner shares nothing, so it can be unwound from any allocation. A statement that is refused
//! here never reaches the scheduler, whose one thread would plan it again as it runs.

use std::time::Duration;

use pivotwell_containment::Breach;
use pivotwell_planner::query::Query;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use pivotwell_runtime::meter::thread_time;
use tokio_util::sync::CancellationToken;

use crate::memory::Meter;

const PLAN_BYTES: usize = 128 << 20;
const BYTES_A_ROW_GROUP: usize = 2 << 10;
/// Of processor time, so that a busy machine costs nothing. It grows as the memory does.
const PLAN_TIME: Duration = Duration::from_secs(2);

/// On whose account a plan is made, and for how long it is wanted.
#[derive(Default)]
pub struct Ordering {
    pub meter: Meter,
    pub unwanted: CancellationToken,
}

/// The most that planning `query` may allocate.
pub fn allowance(query: &Query) -> usize {
    let files = query.tables.iter().flat_map(|table| &table.files);
    PLAN_BYTES + BYTES_A_ROW_GROUP * files.map(|file| file.row_groups.len()).sum::<usize>()
}

impl Ordering {
    pub(super) fn run<T>(&self, allowance: usize, plan: impl FnOnce() -> T) -> Result<T> {
        let (unwanted, deadline) = (self.unwanted.clone(), thread_time() + time_for(allowance));
        let goes_on = move || !unwanted.is_cancelled() && thread_time() < deadline;
        match self.meter.run(allowance, goes_on, plan) {
            Ok((planned, _)) => Ok(planned),
            Err(_) if self.unwanted.is_cancelled() => Err(Error::cancelled()),
            Err(Breach::Memory { .. }) => Err(too_complex(allowance)),
            Err(breach) => Err(breach.to_error()),
        }
    }
}

fn time_for(allowance: usize) -> Duration {
    PLAN_TIME.mul_f64(allowance as f64 / PLAN_BYTES as f64)
}

fn too_complex(allowance: usize) -> Error {
    let (memory, seconds) = (Bytes(allowance as u64), time_for(allowance).as_secs());
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex to plan").with_detail(
        format!(
            "Ordering its joins may take {seconds} s of processor time and {memory}, or what its \
             user's other statements leave."
        ),
    )
}
