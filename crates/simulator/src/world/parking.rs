//! Parks and resumes queries at random moments, through the catalog, as `PARK QUERY` does.
//!
//! Faults strike while they are parked, too. A parked query must start nothing but copies, under any owner.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::parking::{Directive, DirectiveKind};
use pivotwell_protocol::{QueryId, Task};
use pivotwell_scheduler::{Event, is_copier};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Happening, World};
use crate::checker::Verdict;

#[derive(Default)]
pub struct Parkings {
    /// How many more times some query may be parked.
    pub left: u32,
    /// As the catalog has them.
    directives: BTreeMap<QueryId, Directive>,
    /// Each with the coordinator that has said so.
    parked: BTreeSet<(usize, QueryId)>,
}

impl World {
    pub(super) fn check_and_perhaps_park(&mut self, at: usize, task: &Task) -> Verdict {
        if self.parkings.parked.contains(&(at, task.query)) {
            self.coverage.note("a parked query copied an output");
            return is_copier(task.stage)
                .then_some(())
                .ok_or("a parked query began a slice".into());
        }
        let is_parked = |it: &Directive| it.kind == DirectiveKind::Park;
        if self.parkings.left > 0
            && !self.parkings.directives.get(&task.query).is_some_and(is_parked)
            && self.fate.random_bool(0.1)
        {
            self.parkings.left -= 1;
            self.give_directive(task.query, DirectiveKind::Park);
            let millis = [50, 1_000, 10_000, 100_000].choose(&mut self.fate).unwrap_or(&0);
            let (query, length) = (task.query, Duration::from_millis(*millis));
            self.at(self.now + length / 2, Happening::WhileParked { at });
            self.at(self.now + length, Happening::Resume { query });
        }
        Ok(())
    }

    pub(super) fn give_directive(&mut self, query: QueryId, kind: DirectiveKind) {
        let number = self.parkings.directives.get(&query).map_or(1, |it| it.number + 1);
        self.parkings.directives.insert(query, Directive { number, kind });
    }

    /// As a coordinator does in each of its rounds.
    pub(super) fn repeat_directives(&mut self, at: usize) {
        for (query, directive) in self.parkings.directives.clone() {
            let event = Event::Directed { query, directive };
            self.at(self.now, Happening::ToScheduler { at, event });
        }
    }

    pub(super) fn strike_while_parked(&mut self, at: usize) {
        let before = (self.faults_left, self.troubles_left);
        self.perhaps_strike(0.7);
        self.perhaps_trouble(at, 0.7);
        if self.parkings.parked.iter().any(|it| it.0 == at)
            && before != (self.faults_left, self.troubles_left)
        {
            self.coverage.note("a fault struck while a query was parked");
        }
    }

    pub(super) fn note_parked(&mut self, at: usize, query: QueryId) {
        self.parkings.parked.insert((at, query));
        self.coverage.note(match self.coordinators[at].terms[&query] {
            0 => "a query was parked",
            _ => "a query was parked under a later owner",
        });
    }

    pub(super) fn note_unparked(&mut self, at: usize, query: QueryId) {
        self.parkings.parked.remove(&(at, query));
    }
}
