//! Shares the workers' scratch space out among the queries.
//!
//! Tasks avoid the disks that fill first, and once a disk is half full, consumed exchanges are deleted.
//! If a worker refuses a query more room all the same, the first of these remedies that applies is taken:
//!
//! 1. Give up the relays and spare replicas of the queries there, and then the outputs of the parked ones.
//!    Wait for the room that is being freed.
//! 2. Suspend the newest of its user's large queries there, until the other large ones have ended.
//! 3. Try the task on a worker that has far more room.
//! 4. If its outputs were placed while other queries crowded the disks, drop them and place them afresh.
//! 5. If it has filled that disk alone, go on without the worker, or wait for one that is away. That is
//!    the query's own decision. It fails if no disk is left, or if it has passed its user's limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{AttemptId, QueryId, WorkerId};

use super::Scheduler;
use crate::admission::Wait;
use crate::event::Action;
use crate::execution::QueryExecution;
use crate::workers::FILLING_UP;

/// A query is large if it has this share of a worker's scratch space, or half of the mean share.
const LARGE: f64 = 0.02;
/// One that has less than this share has yet to show that it would not fit alone.
const MOST_OF_A_DISK: f64 = 0.25;
/// Deleted files have left the heartbeats by this time.
const TIME_TO_FREE: Duration = Duration::from_secs(2);
const TIME_BETWEEN_DROPS: Duration = Duration::from_millis(250);
/// A query that has taken remedies 2 to 4 so often is unlikely ever to fit.
const MOST_REMEDIES: u32 = 8;
/// Another coordinator's query may keep its room for a client that never reads.
const LONGEST_WAIT_FOR_OTHERS: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct ScratchSpace {
    drop_at: Duration,
    /// Until then, some files that workers report have been ordered deleted.
    freeing_until: Duration,
    /// Since when each refused query has waited for room to be freed.
    waiting_since: BTreeMap<QueryId, Duration>,
    remedies: BTreeMap<QueryId, u32>,
    /// The workers that have refused each query while it seemed to be alone there.
    refused_alone: BTreeSet<(QueryId, WorkerId)>,
    /// The queries that have shared a filling disk since they last gave their outputs up.
    crowded: BTreeSet<QueryId>,
    suspensions: BTreeMap<QueryId, Suspension>,
}

#[derive(Debug)]
struct Suspension {
    since: Duration,
    /// The worker that was full, and its other large queries. None of those was suspended at the time,
    /// so no queries wait for each other in a circle.
    worker: WorkerId,
    awaited: BTreeSet<QueryId>,
}

impl ScratchSpace {
    /// Whether the first remedy applies. In a busy cluster some room is always being freed, so a query
    /// must take another remedy before it may wait again.
    fn waits_for_room(&mut self, query: QueryId, now: Duration) -> bool {
        let since = *self.waiting_since.entry(query).or_insert(now);
        let waits = now < self.freeing_until.min(since + TIME_TO_FREE);
        if !waits {
            self.waiting_since.remove(&query);
        }
        waits
    }
}

impl Scheduler {
    /// To be called at each tick.
    pub(super) fn tend_scratch_space(&mut self, actions: &mut Vec<Action>) {
        if self.now < self.scratch.drop_at {
            return;
        }
        self.scratch.drop_at = self.now + TIME_BETWEEN_DROPS;
        let filling = self.workers.iter().filter(|(_, it)| it.scratch.fill() > FILLING_UP);
        let queries = filling.flat_map(|(_, it)| it.scratch.used.keys().copied()).collect();
        self.drop_consumed_exchanges(&queries, actions);
        self.give_turns_for_room(actions);

        self.scratch.waiting_since.retain(|query, _| self.running.contains_key(query));
        let crowds = self.workers.iter().filter(|(_, it)| it.scratch.fill() > FILLING_UP);
        let crowds = crowds.map(|(id, _)| self.large_queries(id)).filter(|large| large.len() > 1);
        let crowded: Vec<_> = crowds.flatten().collect();
        self.scratch.crowded.extend(crowded);
        self.scratch.crowded.retain(|query| self.running.contains_key(query));
        self.scratch.refused_alone.retain(|(query, _)| self.running.contains_key(query));
        self.scratch.remedies.retain(|query, _| self.running.contains_key(query));
        self.scratch.suspensions.retain(|query, _| self.running.contains_key(query));
        let over = self.scratch.suspensions.iter().filter(|(_, it)| self.is_over(it));
        for query in over.map(|(&query, _)| query).collect::<Vec<_>>() {
            self.scratch.suspensions.remove(&query);
            self.with_query(query, actions, |execution, _| execution.resume());
        }
    }

    fn is_over(&self, Suspension { since, worker, awaited }: &Suspension) -> bool {
        let scratch = self.workers.get(*worker).map(|it| &it.scratch);
        !awaited.iter().any(|query| match self.running.contains_key(query) {
            // A queued query may be waiting for the very place that the suspended one holds.
            true => !self.awaits_client(*query) && !self.awaits_admission(*query),
            false => {
                self.now < *since + LONGEST_WAIT_FOR_OTHERS
                    && scratch.is_some_and(|it| it.used.contains_key(query))
            }
        })
    }

    /// The large queries on `worker` that are getting on, and so will free their room.
    fn large_queries(&self, worker: WorkerId) -> BTreeSet<QueryId> {
        let Some(scratch) = self.workers.get(worker).map(|it| &it.scratch) else {
            return BTreeSet::new();
        };
        let least = LARGE.min(scratch.fill() / (2 * scratch.used.len()) as f64);
        let large = scratch.used.iter().filter(|it| it.1.0 as f64 >= least * scratch.size.0 as f64);
        large.map(|(&query, _)| query).filter(|&query| self.is_getting_on(query)).collect()
    }

    pub(super) fn is_getting_on(&self, query: QueryId) -> bool {
        !self.scratch.suspensions.contains_key(&query) && !self.awaits_client(query)
    }

    /// Such a query may never free its room, so it is not waited for.
    fn awaits_client(&self, query: QueryId) -> bool {
        let wait = || self.running.get(&query)?.wait(self.now);
        self.is_parked(query) && matches!(wait(), Some(Wait::Client | Wait::Parked(_)))
    }

    pub(super) fn awaits_admission(&self, query: QueryId) -> bool {
        self.running.get(&query).is_some_and(|it| it.is_queued() && !it.has_admission_budget_left())
    }

    fn drop_consumed_exchanges(&mut self, queries: &BTreeSet<QueryId>, actions: &mut Vec<Action>) {
        let mut any = false;
        for &query in queries {
            self.with_query(query, actions, |it, cx| any |= it.drop_consumed_exchanges(cx));
        }
        if any {
            self.scratch.freeing_until = self.now + TIME_TO_FREE;
        }
    }

    /// Returns those of the `queries` that had any.
    fn give_up_relays(
        &mut self,
        queries: &BTreeSet<QueryId>,
        actions: &mut Vec<Action>,
    ) -> Vec<QueryId> {
        let mut had = Vec::new();
        for &query in queries {
            self.with_query(query, actions, |it, cx| {
                had.extend(it.give_up_relays(cx).then_some(query))
            });
        }
        if !had.is_empty() {
            self.scratch.freeing_until = self.now + TIME_TO_FREE;
        }
        had
    }

    /// `worker` has refused `query` more scratch space. That has ended the `attempt`, if one is given.
    /// Says whether one of the remedies 1 to 4 applies. If none does, the attempt is left to fail.
    pub(super) fn disk_full(
        &mut self,
        worker: WorkerId,
        (query, attempt): (QueryId, Option<AttemptId>),
        actions: &mut Vec<Action>,
    ) -> bool {
        let Some(execution) = self.running.get(&query) else { return false };
        let is_stale = attempt.is_some_and(|it| !execution.ledger().attempts().contains_key(&it));
        if is_stale {
            return false;
        }
        let mut large = self.large_queries(worker);
        let queries = self.workers.get(worker).into_iter().flat_map(|it| it.scratch.used.keys());
        let queries = queries.copied().chain([query]).collect();
        let had_relays = self.give_up_relays(&queries, actions).contains(&query);
        self.drop_consumed_exchanges(&queries, actions);
        for &query in &queries {
            let mut any = false;
            self.with_query(query, actions, |it, cx| {
                any = it.drop_spare_copies(cx) || it.drop_if_parked(cx)
            });
            if any {
                self.scratch.freeing_until = self.now + TIME_TO_FREE;
            }
        }
        large.extend(self.is_getting_on(query).then_some(query));

        let goes_on = had_relays
            || self.scratch.waits_for_room(query, self.now)
            || large.contains(&query) && self.make_room(worker, query, large, actions);
        if let Some(attempt) = attempt.filter(|_| goes_on) {
            self.with_query(query, actions, |execution, cx| {
                execution.retry_soon(cx, attempt, DiscardReason::DiskFull)
            });
        }
        goes_on
    }

    /// Takes one of the remedies 2 to 4, if one applies. `query` is one of the `large` ones.
    fn make_room(
        &mut self,
        worker: WorkerId,
        query: QueryId,
        mut large: BTreeSet<QueryId>,
        actions: &mut Vec<Action>,
    ) -> bool {
        let user = |query| self.running.get(query).map(|it| it.program().user);
        let own = large.iter().filter(|other| user(*other) == user(&query));
        let newest = own.copied().min_by_key(|it| (self.running[it].age(self.now), !it.0));
        let newest = newest.unwrap_or(query);
        let remedies = self.scratch.remedies.entry(newest).or_default();
        let share = self.workers.get(worker).map(|it| it.scratch.share_of(|it| it == newest));
        *remedies += u32::from(large.len() == 1 || share >= Some(MOST_OF_A_DISK));
        if *remedies > MOST_REMEDIES && newest == query {
            return false;
        }
        large.remove(&newest);
        if !large.is_empty() {
            self.suspend(newest, worker, large, actions);
            return true;
        }
        let room = |id| {
            self.workers
                .get(id)
                .map_or(0.0, |it| it.scratch.size.0 as f64 * (1.0 - it.scratch.fill()))
        };
        let size = self.workers.get(worker).map_or(0.0, |it| it.scratch.size.0 as f64);
        let has_room_elsewhere =
            self.workers.by_load().any(|(id, _)| id != worker && room(id) > size * FILLING_UP);
        if has_room_elsewhere {
            self.with_query(query, actions, |execution, cx| execution.avoid(worker, cx.now));
        }
        // The last heartbeat may be older than the files of the queries that have taken the room.
        let may_pass = self.scratch.refused_alone.insert((query, worker))
            || self.now < self.scratch.freeing_until;
        let begins_afresh = !may_pass && self.scratch.crowded.contains(&query);
        if begins_afresh {
            self.suspend(query, worker, BTreeSet::new(), actions);
        }
        has_room_elsewhere || may_pass || begins_afresh
    }

    fn suspend(
        &mut self,
        query: QueryId,
        worker: WorkerId,
        awaited: BTreeSet<QueryId>,
        actions: &mut Vec<Action>,
    ) {
        self.scratch.suspensions.insert(query, Suspension { since: self.now, worker, awaited });
        self.scratch.crowded.remove(&query);
        self.scratch.freeing_until = self.now + TIME_TO_FREE;
        self.with_query(query, actions, QueryExecution::suspend);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_does_not_wait_for_ever_because_others_keep_freeing_room() {
        let mut space = ScratchSpace { freeing_until: Duration::MAX, ..ScratchSpace::default() };
        let waits =
            [0, 1, 2, 3].map(|it| space.waits_for_room(QueryId(0), Duration::from_secs(it)));
        assert_eq!(waits, [true, true, false, true]);
    }
}
