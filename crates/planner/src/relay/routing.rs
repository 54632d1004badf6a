//! What the scheduler is told of a stage's relays, beside its fragment and its slices.

use std::sync::Arc;

use pivotwell_protocol::{Blocks, JoinId, Slice, WorkerId};

#[derive(Clone, Debug, Default)]
pub struct Routing {
    /// Set if each slice has a *home*, which is its [`near`](crate::PlannedSlice::near) worker.
    pub homes: Option<Homes>,
    /// Set if the stage reads a shuffle through relays.
    pub bypass: Option<Bypass>,
}

#[derive(Clone, Debug)]
pub struct Homes {
    /// For each slice, all that it reads of the relays of a shuffle. It waits for no other slice of those.
    pub inputs: Vec<Vec<Blocks>>,
    /// The rows or the columns of the grid. In its home's team a slice needs no further connections.
    pub teams: Arc<[Vec<WorkerId>]>,
    pub tie: Tie,
}

/// What it costs to run a slice away from its home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    /// Nothing, within the team.
    None,
    /// Its input lies at home, which would have to send it.
    Input,
    /// Its output is wanted at home, which would have to receive it all the same.
    Output,
}

/// How a stage reads the same rows without its relays, when the disks have no room for those.
#[derive(Clone, Debug)]
pub struct Bypass {
    pub slices: Vec<Slice>,
    pub builds: Vec<(JoinId, Vec<Blocks>)>,
}
