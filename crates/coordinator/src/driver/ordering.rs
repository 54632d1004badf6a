//! Bounds the making of plan version 1, which runs in the coordinator's own process.
//!
//! The planner shares nothing, so it can be unwound from any allocation. A statement that is refused
//! here never reaches the scheduler, whose one thread would plan it again as it runs.

use std::time::Duration;

use pivotwell_containment::Breach;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use pivotwell_runtime::meter::thread_time;
use tokio_util::sync::CancellationToken;

use crate::memory::Meter;

const PLAN_BYTES: usize = 128 << 20;
/// Of processor time, so that a busy machine costs nothing.
const PLAN_TIME: Duration = Duration::from_secs(2);

/// On whose account a plan is made, and for how long it is wanted.
#[derive(Default)]
pub struct Ordering {
    pub meter: Meter,
    pub unwanted: CancellationToken,
}

impl Ordering {
    pub(super) fn run<T>(&self, plan: impl FnOnce() -> T) -> Result<T> {
        let (unwanted, deadline) = (self.unwanted.clone(), thread_time() + PLAN_TIME);
        let goes_on = move || !unwanted.is_cancelled() && thread_time() < deadline;
        match self.meter.run(PLAN_BYTES, goes_on, plan) {
            Ok((planned, _)) => Ok(planned),
            Err(_) if self.unwanted.is_cancelled() => Err(Error::cancelled()),
            Err(Breach::Memory { .. }) => Err(too_complex()),
            Err(breach) => Err(breach.to_error()),
        }
    }
}

fn too_complex() -> Error {
    let (memory, seconds) = (Bytes(PLAN_BYTES as u64), PLAN_TIME.as_secs());
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex to plan").with_detail(
        format!(
            "Ordering its joins may take {seconds} s of processor time and {memory}, or what its \
             user's other statements leave."
        ),
    )
}
