//! The cost of a machine's traffic grows with the number of peers that it has lately talked to.

use std::collections::BTreeMap;
use std::time::Duration;

/// With so many peers a byte costs twice as much. Measured in `journal/false-alarms.md`.
const DOUBLING_PEERS: f64 = 900.0;
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peers(BTreeMap<usize, Duration>);

impl Peers {
    pub fn meet(&mut self, peer: usize, now: Duration) {
        self.0.insert(peer, now);
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, met_at| now < *met_at + REMEMBERED_FOR);
    }

    /// What traffic costs, over its cost with no peers, for a machine that is about to call `more`.
    pub fn cost_factor(&self, more: usize) -> f64 {
        1.0 + self.0.len().max(more) as f64 / DOUBLING_PEERS
    }
}
