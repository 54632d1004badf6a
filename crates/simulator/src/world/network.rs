//! Which nodes can call each other, and the way that a read takes when its own link is broken.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use pivotwell_protocol::LinkHealth;

use super::World;
use crate::faults::Fault;

/// The faults of links, each with its worker and its end.
#[derive(Default)]
pub struct Network(Vec<(Fault, usize, Duration)>);

impl Network {
    pub fn add(&mut self, fault: Fault, node: usize, until: Duration) {
        self.0.push((fault, node, until));
    }

    pub fn is_whole(&self, now: Duration) -> bool {
        self.0.iter().all(|&(_, _, until)| until <= now)
    }

    /// Whether a worker, or else a coordinator, can call the worker `to`.
    fn connects(&self, from: Option<usize>, to: usize, now: Duration) -> bool {
        !self.0.iter().filter(|it| now < it.2).any(|&(fault, node, _)| match (fault, from) {
            (Fault::Unreachable, _) => to == node && from.is_none_or(|from| from % 2 == 0),
            (Fault::Firewalled, _) => to == node,
            (Fault::Deaf, Some(from)) => from == node,
            (Fault::CutOffGroup, Some(from)) => (from <= node) != (to <= node),
            (Fault::CutLinks { percent }, Some(from)) => {
                let mut dice = DefaultHasher::new();
                (node, from.min(to), from.max(to)).hash(&mut dice);
                dice.finish() % 100 < percent
            }
            _ => false,
        })
    }
}

impl World {
    /// Whether a worker, or else a coordinator, gets an answer from `to` with no detour.
    pub(super) fn calls(&self, from: Option<usize>, to: usize) -> bool {
        from == Some(to)
            || self.nodes[to].answers(self.now) && self.network.connects(from, to, self.now)
    }

    /// The health of a worker's link, as it would find it.
    pub(super) fn health(&self, from: usize, to: usize) -> LinkHealth {
        let leads_there = |&via: &usize| self.calls(Some(from), via) && self.calls(Some(via), to);
        match self.calls(Some(from), to) {
            true => LinkHealth::Direct,
            false if self.nodes[from].detours.iter().any(leads_there) => LinkHealth::Detoured,
            false if self.calls(None, to) => LinkHealth::Unreachable,
            false => LinkHealth::PeerIsolated,
        }
    }

    /// A worker's last resort is the coordinator, which has none itself.
    pub(super) fn reaches(&self, from: Option<usize>, to: usize) -> bool {
        from.map_or(self.calls(None, to), |from| self.health(from, to) != LinkHealth::PeerIsolated)
    }
}
