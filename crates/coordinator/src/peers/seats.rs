//! How the cluster's limit on running queries is divided among the coordinators.
//!
//! All work it out from the same roll, as one coordinator would admit: users in turn, and each
//! user's oldest query first. The seats that nobody needs are spread evenly, so that a new query
//! seldom waits for a round.

use std::collections::{BTreeMap, HashMap, HashSet};

use pivotwell_catalog::Roll;
use pivotwell_protocol::QueryId;
use pivotwell_scheduler::Elsewhere;

/// The seats that are due to the coordinator `own`, and what the others have now.
pub fn share(roll: &Roll, own: u64, limit: usize) -> (usize, Elsewhere) {
    let alive: Vec<_> =
        roll.coordinators.iter().filter(|it| it.is_alive() || it.id == own).collect();
    let mut queries: Vec<_> =
        roll.queries.iter().filter(|query| alive.iter().any(|it| it.id == query.owner)).collect();
    queries.sort_by_key(|query| (query.submitted_at, query.term.query));
    let mut counts = HashMap::<&str, usize>::new();
    let mut turns: Vec<_> = (queries.iter())
        .map(|query| (*counts.entry(&query.user).and_modify(|it| *it += 1).or_default(), query))
        .collect();
    turns.sort_by_key(|&(turn, _)| turn);
    let needed = turns.iter().take(limit).filter(|(_, query)| query.owner == own).count();
    let next_turn = turns.iter().find(|(_, it)| it.owner != own && it.queued).map(|it| it.0);
    let place = alive.iter().position(|it| it.id == own).unwrap_or(0);
    let spare = (limit.saturating_sub(turns.len()) + place) / alive.len().max(1);

    let others = queries.iter().filter(|query| query.owner != own);
    let queued = others.clone().filter(|query| query.queued).count();
    let seats = alive.iter().filter(|it| it.id != own).map(|it| it.seats).sum();
    let running = others.count() - queued;
    (needed + spare, Elsewhere { seats, running, queued, next_turn, ahead: BTreeMap::new() })
}

/// For each user, how many of their queries at other coordinators run, or have been queued for longer
/// than any at `own`. Only those count that are `scheduled`, since no other ever takes a place.
pub fn ahead(roll: &Roll, own: u64, scheduled: &HashSet<QueryId>) -> BTreeMap<String, usize> {
    let mut queries: Vec<_> =
        roll.queries.iter().filter(|query| scheduled.contains(&query.term.query)).collect();
    queries.sort_by_key(|query| (query.submitted_at, query.term.query));
    let (mut counts, mut waiting_here) = (BTreeMap::new(), HashSet::new());
    for query in queries {
        if query.owner == own {
            waiting_here.extend(query.queued.then_some(&query.user));
        } else if !query.queued || !waiting_here.contains(&query.user) {
            *counts.entry(query.user.clone()).or_default() += 1;
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use pivotwell_catalog::{Coordinator, Unfinished};
    use pivotwell_protocol::Term;

    use super::*;

    /// Of three coordinators, given the owner and the user of each query, the oldest first.
    fn shares(queries: &[(u64, &str)], limit: usize) -> [usize; 3] {
        let coordinators = (0..3).map(|id| Coordinator { id, ..Coordinator::default() }).collect();
        let queries = (0..).zip(queries).map(|(id, &(owner, user))| Unfinished {
            term: Term::first(QueryId(id)),
            owner,
            user: user.into(),
            submitted_at: Default::default(),
            queued: true,
            recoverable: false,
            cancel_requested: false,
            directive: None,
        });
        let roll = Roll { coordinators, queries: queries.collect() };
        [0, 1, 2].map(|own| share(&roll, own, limit).0)
    }

    #[test]
    fn spare_seats_are_spread_and_none_is_lost() {
        assert_eq!(shares(&[], 200), [66, 67, 67]);
        assert_eq!(shares(&[(0, "ann"); 5], 9), [6, 1, 2]);
    }

    #[test]
    fn a_flood_at_one_coordinator_does_not_shut_out_a_user_of_another() {
        let mut queries = vec![(0, "bob"); 9];
        queries.push((2, "ann"));
        assert_eq!(shares(&queries, 3), [2, 0, 1]);
    }
}
