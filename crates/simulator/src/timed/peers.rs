//! The cost of a machine's traffic grows with the number of peers that it has lately talked to.

use std::time::Duration;

/// With so many peers a byte costs twice as much. Measured in `journal/false-alarms.md`.
const DOUBLING_PEERS: f64 = 900.0;
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peers {
    /// By the peer's number. A map would take a quarter of the time of simulating 1,000 machines.
    met_at: Vec<Option<Duration>>,
    count: usize,
}

impl Peers {
    pub fn meet(&mut self, peer: usize, now: Duration) {
        self.met_at.resize(self.met_at.len().max(peer + 1), None);
        self.count += usize::from(self.met_at[peer].replace(now).is_none());
    }

    pub fn forget_old(&mut self, now: Duration) {
        let is_old = |met_at: &mut Duration| *met_at + REMEMBERED_FOR <= now;
        self.count -= self.met_at.iter_mut().filter_map(|it| it.take_if(is_old)).count();
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// What traffic costs, over its cost with no peers, for a machine that is about to call `more`.
    pub fn cost_factor(&self, more: usize) -> f64 {
        1.0 + self.count.max(more) as f64 / DOUBLING_PEERS
    }
}
