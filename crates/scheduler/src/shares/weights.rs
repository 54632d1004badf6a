//! Divides the cluster among groups by their weights, and each group's part among its members by theirs.
//!
//! A user who has no group stands beside the groups. Only those who have work share, so nothing is left idle.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::Weights;

#[derive(Debug, Default)]
pub struct Division {
    for_all: Seat,
    by_user: BTreeMap<String, Seat>,
    groups: Vec<Group>,
    /// The sum of the weights of the groups, and of the users without one, that share.
    sharing: u32,
}

/// A user's place in the division.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    weight: u32,
    group: Option<usize>,
    is_sharing: bool,
}

#[derive(Debug)]
struct Group {
    weight: u32,
    /// The sum of the weights of its members that share.
    sharing: u32,
}

impl Default for Seat {
    fn default() -> Self {
        Self { weight: 1, group: None, is_sharing: false }
    }
}

impl Division {
    pub fn new(for_all: &Weights, by_user: BTreeMap<String, Weights>) -> Self {
        let (mut groups, mut places) = (Vec::new(), BTreeMap::new());
        let seats = by_user.into_iter().map(|(user, Weights { own, group })| {
            let group = group.map(|(name, weight)| {
                *places.entry(name).or_insert_with(|| {
                    groups.push(Group { weight, sharing: 0 });
                    groups.len() - 1
                })
            });
            (user, Seat { weight: own, group, is_sharing: false })
        });
        let (by_user, for_all) = (seats.collect(), Seat { weight: for_all.own, ..Seat::default() });
        Self { for_all, by_user, groups, sharing: 0 }
    }

    pub fn seat_of(&self, user: &str) -> Seat {
        *self.by_user.get(user).unwrap_or(&self.for_all)
    }

    pub fn sharing(&self) -> u32 {
        self.sharing
    }

    pub fn set_sharing(&mut self, seat: &mut Seat, is_sharing: bool) {
        if std::mem::replace(&mut seat.is_sharing, is_sharing) == is_sharing {
            return;
        }
        let changed = |sum: u32, weight| if is_sharing { sum + weight } else { sum - weight };
        let Some(group) = seat.group.map(|at| &mut self.groups[at]) else {
            return self.sharing = changed(self.sharing, seat.weight);
        };
        let before = group.sharing;
        group.sharing = changed(before, seat.weight);
        if before.min(group.sharing) == 0 {
            self.sharing = changed(self.sharing, group.weight);
        }
    }

    /// What the user has, or would have if they shared, in the units of [`Self::sharing`].
    pub fn weight(&self, seat: Seat) -> f64 {
        let Some(group) = seat.group.map(|at| &self.groups[at]) else { return seat.weight.into() };
        let members = group.sharing + if seat.is_sharing { 0 } else { seat.weight };
        f64::from(group.weight) * f64::from(seat.weight) / f64::from(members)
    }

    /// The user's part, where a weight of 1 gets `unit`. It is rounded down.
    pub fn scale(&self, unit: Duration, seat: Seat) -> Duration {
        match seat.group.map(|at| &self.groups[at]) {
            Some(group) => unit * group.weight * seat.weight / group.sharing.max(1),
            None => unit * seat.weight,
        }
    }
}
