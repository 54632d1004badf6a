//! What can go wrong with a worker.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use pivotwell_protocol::{Piece, QueryId, Task};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Random;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process dies, and is started again with nothing. If its machine went with it, the
    /// coordinator sees no end of the stream.
    Crash { noticed: bool },
    /// It neither works nor answers, and then goes on as if nothing had happened.
    Pause,
    /// It works and serves its peers, but its stream to the coordinator stands still.
    CutFromCoordinator,
    /// About half of the other workers cannot call it, and no coordinator can.
    Unreachable,
    /// It cannot call any other worker.
    Deaf,
    /// No node can call it, though its stream to the coordinator is well.
    Firewalled,
    /// So many in a hundred of all pairs of workers cannot reach each other.
    CutLinks { percent: u64 },
    /// It and the workers before it reach each other and the coordinator, and no other worker.
    CutOffGroup,
    /// Some of what it holds is damaged.
    Corrupt,
    /// It computes and serves slowly.
    Slow,
    /// It refuses every broadcast.
    Full,
    /// Its scratch space is nearly full. While it holds outputs of several queries, it refuses a task.
    /// It is never drawn at random, which would change all named seeds.
    ShortOfDisk,
    /// It asks to leave, exits once it may or its time is up, and is started again with nothing.
    Drain,
}

/// What the first query does to the workers. Some of its slices are fatal wherever they run.
#[derive(Clone, Copy, Debug)]
pub struct Poison {
    /// About one slice in so many.
    pub rarity: u64,
    /// If not, it costs the worker a thread. If so, every attempt there is named, and all is lost.
    pub kills_process: bool,
}

impl Poison {
    pub fn random(random: &mut Random) -> Self {
        let rarity = *[1, 1, 3, 20].choose(random).unwrap_or(&1);
        Self { rarity, kills_process: random.random_bool(0.3) }
    }

    /// It goes by the slice's input, so that a slice is fatal on every try.
    pub fn is_in(&self, task: &Task) -> bool {
        let mut hasher = DefaultHasher::new();
        let rows = task.slice.pieces.iter().filter_map(|piece| match piece {
            Piece::Rows(piece) => Some(piece.positions()),
            Piece::Blocks(_) => None,
        });
        (task.stage, task.slice.buckets.touched(), rows.min_by_key(|rows| rows.start))
            .hash(&mut hasher);
        task.query == QueryId(0) && hasher.finish().is_multiple_of(self.rarity)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub fault: Fault,
    pub duration: Duration,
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
            Fault::Firewalled,
            Fault::CutLinks { percent: *[3, 15, 50].choose(random).unwrap_or(&3) },
            Fault::CutOffGroup,
            Fault::Corrupt,
            Fault::Slow,
            Fault::Full,
            Fault::Drain,
        ];
        let millis = [100, 800, 1_000, 2_000, 30_000, 90_000].choose(random).unwrap_or(&0);
        Self {
            fault: *faults.choose(random).unwrap_or(&crash),
            duration: Duration::from_millis(*millis),
        }
    }
}
