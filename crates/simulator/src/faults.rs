//! What can go wrong with a worker.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Random;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process dies, and is started again with nothing. If its machine went with it, the
    /// coordinator sees no end of the stream.
    Crash {
        noticed: bool,
    },
    /// It neither works nor answers, and then goes on as if nothing had happened.
    Pause,
    /// It works and serves its peers, but its stream to the coordinator stands still.
    CutFromCoordinator,
    /// About half of the other workers cannot read from it.
    Unreachable,
    /// It cannot read from any other worker.
    Deaf,
    /// Some of what it holds is damaged.
    Corrupt,
    Slow,
    /// It refuses every broadcast.
    Full,
    /// It asks to leave, exits once it may or its time is up, and is started again with nothing.
    Drain,
}

#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub fault: Fault,
    pub lasting: Duration,
}

impl Strike {
    pub fn random(random: &mut Random) -> Self {
        let crash = Fault::Crash { noticed: random.random_bool(0.7) };
        let faults = [
            crash,
            crash,
            Fault::Pause,
            Fault::Pause,
            Fault::CutFromCoordinator,
            Fault::Unreachable,
            Fault::Deaf,
            Fault::Corrupt,
            Fault::Slow,
            Fault::Full,
            Fault::Drain,
        ];
        let lasting = [100, 800, 1_000, 2_000, 30_000, 90_000].choose(random).unwrap_or(&0);
        Self {
            fault: *faults.choose(random).unwrap_or(&crash),
            lasting: Duration::from_millis(*lasting),
        }
    }
}
