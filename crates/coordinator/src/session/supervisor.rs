//! Ends the planning of a statement that takes too long or too much memory, or that nobody waits for.
//!
//! Both are those of the planning thread alone, so a busy machine or a slow listing costs nothing.

use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use tikv_jemalloc_ctl::thread::{ThreadLocal, allocatedp, deallocatedp};
use tokio_util::sync::CancellationToken;

const MOST_TIME: Duration = Duration::from_secs(10);
const MOST_MEMORY: Bytes = Bytes::mib(512);
/// Time is read by a system call, so not at every check.
const CHECKS_A_READING: u64 = 16;

/// Belongs to the thread that made it.
pub struct Supervisor {
    unwanted: Option<CancellationToken>,
    /// The bytes that the thread has ever allocated, and freed.
    counters: Option<(ThreadLocal<u64>, ThreadLocal<u64>)>,
    bytes_before: i64,
    time_before: Duration,
    checks: u64,
}

impl Supervisor {
    pub fn new(unwanted: Option<CancellationToken>) -> Self {
        let counters = allocatedp::read().ok().zip(deallocatedp::read().ok());
        let new = Self { unwanted, counters, bytes_before: 0, time_before: time_used(), checks: 0 };
        Self { bytes_before: new.bytes_held(), ..new }
    }

    pub fn check(&mut self) -> Result<()> {
        if self.bytes_held() - self.bytes_before > MOST_MEMORY.0 as i64 {
            return Err(too_complex(format!("{MOST_MEMORY} of memory")));
        }
        // A failure leaves the count as it is, so every later check fails too.
        if self.checks == CHECKS_A_READING {
            if self.unwanted.as_ref().is_some_and(CancellationToken::is_cancelled) {
                return Err(not_wanted());
            }
            if time_used().saturating_sub(self.time_before) > MOST_TIME {
                return Err(too_complex(format!("{} s of processor time", MOST_TIME.as_secs())));
            }
            self.checks = 0;
        }
        self.checks += 1;
        Ok(())
    }

    fn bytes_held(&self) -> i64 {
        self.counters.map_or(0, |(taken, freed)| taken.get().wrapping_sub(freed.get()) as i64)
    }
}

fn time_used() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_THREAD);
    let time = usage.map_or(0, |it| (it.user_time() + it.system_time()).num_microseconds());
    Duration::from_micros(time.unsigned_abs())
}

fn too_complex(limit: String) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex to plan")
        .with_detail(format!("Planning it took more than {limit}."))
        .with_hint("Nest less, or put long lists of values and repeated parts in tables.")
}

pub fn not_wanted() -> Error {
    Error::internal("nobody waits for this work")
}
