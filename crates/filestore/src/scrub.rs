//! Reads every copy again and again, so that damage is found while another copy is still good.
//!
//! Copies that are not yet verified come first, as fast as the throttle allows. The good ones are
//! read slowly, for ever. So are the damaged ones, since a disk may refuse reads for just a moment.
//! What it finds shows in the next inventory.

use std::io;
use std::sync::Weak;
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use pivotwell_protocol::{FileId, Health, Urgency};

use crate::Shared;

/// Reads a third of a terabyte a day.
const ROUTINE_BYTES_A_SECOND: f64 = (4 << 20) as f64;
const SHORTEST_CYCLE: Duration = Duration::from_secs(20);
const BETWEEN_RETRIES: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_millis(250);

pub fn start(shared: Weak<Shared>) -> io::Result<()> {
    let cycles =
        [Cycle::new(Health::Damaged, BETWEEN_RETRIES), Cycle::new(Health::Good, SHORTEST_CYCLE)];
    let mut scrub = Scrub { unverified: None, cycles };
    let run = move || {
        while let Some(rest) = shared.upgrade().map(|shared| scrub.step(&shared)) {
            sleep(rest);
        }
    };
    Builder::new().name("scrub".into()).spawn(run).map(drop)
}

struct Scrub {
    /// The last unverified copy that was read.
    unverified: Option<FileId>,
    cycles: [Cycle; 2],
}

/// Goes slowly over the copies of one health, again and again.
struct Cycle {
    health: Health,
    shortest: Duration,
    last: Option<FileId>,
    /// When it began, and the seconds that it has earned since.
    began: Instant,
    owed: f64,
}

impl Scrub {
    /// Checks one copy if one is due, and says how long to rest.
    fn step(&mut self, shared: &Shared) -> Duration {
        self.unverified = shared.folder.next_with(Health::Unverified, self.unverified);
        if let Some(id) = self.unverified {
            verify(shared, id);
            return Duration::ZERO;
        }
        if self.cycles.iter_mut().any(|cycle| cycle.step(shared)) { Duration::ZERO } else { REST }
    }
}

impl Cycle {
    fn new(health: Health, shortest: Duration) -> Self {
        Self { health, shortest, last: None, began: Instant::now(), owed: 0.0 }
    }

    /// Says whether a step was due.
    fn step(&mut self, shared: &Shared) -> bool {
        if self.began.elapsed().as_secs_f64() < self.owed {
            return false;
        }
        if self.last.is_none() {
            (self.began, self.owed) = (Instant::now(), 0.0);
        }
        self.last = shared.folder.next_with(self.health, self.last);
        match self.last {
            Some(id) => self.owed += verify(shared, id) as f64 / ROUTINE_BYTES_A_SECOND,
            None => self.owed = self.owed.max(self.shortest.as_secs_f64()),
        }
        true
    }
}

/// Returns the bytes read. The folder has noted any damage.
fn verify(shared: &Shared, id: FileId) -> u64 {
    let mut read = 0;
    let verified = shared.folder.verify(id, None, |bytes| {
        read += bytes;
        sleep(shared.throttle.delay(bytes, Urgency::Background));
    });
    if let Err(cause) = verified {
        tracing::debug!(%id, %cause, "a copy could not be verified");
    }
    read
}
