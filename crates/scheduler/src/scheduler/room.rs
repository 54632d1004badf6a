//! Has queries take turns for scratch space, so that few of them have to give up what they have written.
//!
//! Estimates count only once the disks are half full. The room that is left then goes to the queries in the
//! order of their ranks, each for all that it has yet to write. One that does not fit is *held back*: it keeps
//! its outputs, and starts no attempt. The first in line always goes on, and frees its room as it ends.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::QueryId;

use super::Scheduler;
use crate::event::Action;
use crate::shares::Length;
use crate::workers::FILLING_UP;

/// Queries are let go on until they are expected to fill this share of the scratch space.
const FULLEST: f64 = 0.8;
/// A query that will write less than this share of it is never held back.
const NEGLIGIBLE: f64 = 0.001;

impl Scheduler {
    pub(super) fn give_turns_for_room(&mut self, actions: &mut Vec<Action>) {
        let held_back = self.queries_to_hold_back();
        let changed = self
            .running
            .iter()
            .filter(|(query, it)| it.is_held_back() != held_back.contains(query));
        for query in changed.map(|(&query, _)| query).collect::<Vec<_>>() {
            self.with_query(query, actions, |it, _| it.hold_back(held_back.contains(&query)));
        }
    }

    fn queries_to_hold_back(&self) -> BTreeSet<QueryId> {
        let disks = || self.workers.by_load().map(|(_, it)| &it.scratch);
        let size: f64 = disks().map(|it| it.size.0 as f64).sum();
        let used: f64 = disks().map(|it| it.size.0 as f64 * it.fill()).sum();
        if used <= FILLING_UP * size {
            return BTreeSet::new();
        }
        let mut holdings = BTreeMap::<QueryId, f64>::new();
        for (&query, bytes) in disks().flat_map(|it| &it.used) {
            *holdings.entry(query).or_default() += bytes.0 as f64;
        }
        let slots = self.workers.slots();
        let is_in_line = |&query: &QueryId| {
            self.is_getting_on(query)
                && !self.awaits_admission(query)
                && self.shares.length(query, slots) == Length::Long
        };
        let mut line = Vec::from_iter(self.running.keys().copied().filter(is_in_line));
        line.sort_by_cached_key(|&query| self.shares.rank(query, slots));
        // Only a query that has room frees any by ending.
        let first = line.iter().position(|query| holdings.get(query) > Some(&0.0));
        let Some(first) = first else { return BTreeSet::new() };
        line[..=first].rotate_right(1);
        let wants =
            line.iter().map(|query| (*query, self.running[query].work_left().scratch.0 as f64));
        beyond_the_room(wants, FULLEST * size - used, NEGLIGIBLE * size)
    }
}

/// Those of the queries in line, each with the bytes that it wants, for which there is no `room`.
fn beyond_the_room(
    mut line: impl Iterator<Item = (QueryId, f64)>,
    mut room: f64,
    negligible: f64,
) -> BTreeSet<QueryId> {
    room -= line.next().map_or(0.0, |first| first.1);
    let beyond = line.filter(|&(_, wanted)| {
        let goes_on = wanted <= room.max(negligible);
        room -= if goes_on { wanted } else { 0.0 };
        !goes_on
    });
    beyond.map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held_back(wants: &[f64], room: f64) -> Vec<u64> {
        let line = (0..).map(QueryId).zip(wants.iter().copied());
        beyond_the_room(line, room, 1.0).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn room_goes_to_the_queries_in_line_that_fit() {
        assert_eq!(held_back(&[40.0, 40.0, 40.0, 20.0, 20.0], 100.0), [2, 4]);
    }

    #[test]
    fn the_first_in_line_and_those_that_only_read_go_on_without_any_room() {
        assert_eq!(held_back(&[500.0, 40.0, 0.0], -10.0), [1]);
    }
}
