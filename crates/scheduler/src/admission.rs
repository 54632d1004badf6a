//! Which queries are admitted, which wait, and which are refused.
//!
//! Nobody knows how long a query is before it has run, least of all from its estimates. So a queued
//! query has an *admission budget*: it may use a little slot time, and keeps what that achieves. A
//! short query ends without ever being admitted. A long one stops when the budget is spent, and waits
//! for its turn. The next turn goes to the oldest query of the user who has the fewest admitted. If
//! another user has far more, that user's newest query goes back to the queue, and keeps its work.
//!
//! A query that is parked, or whose client does not read, gives up its place, so it keeps nobody waiting.
//! When it goes on, it gets a new budget and waits for a place, but is never refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use derive_more::Display;
use pivotwell_protocol::parking::ParkingCause;
use pivotwell_protocol::{Error, QueryId, SqlState, UserLimits};

/// A user who has so many more queries running than one who waits gives up a place.
const UNFAIR_LEAD: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub running: usize,
    pub queued: usize,
    /// The slot time that a query may use before it is admitted.
    pub admission_budget: Duration,
    /// How long queries wait for workers that may be rebooting: for any holder of a stored file, or
    /// while no worker at all is active.
    pub reboot_wait: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            running: 200,
            queued: 1000,
            admission_budget: Duration::from_millis(250),
            reboot_wait: Duration::from_secs(600),
        }
    }
}

impl Limits {
    pub fn refusal(&self) -> Error {
        let Self { running, queued, .. } = self;
        let message = format!("too many queries: {running} are running and {queued} are waiting");
        Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
            .with_hint("Try again in a little while.")
    }
}

/// Why a query has no task running.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum Wait {
    #[display(
        "admission: {running} queries are running, and its user has {ahead} queued before it"
    )]
    Admission { running: usize, ahead: usize },
    #[display("slots: they are busy with queries that are shorter or have waited longer")]
    Slots,
    #[display("the client: it has not read the rows that are ready")]
    Client,
    #[display("the catalog: it has yet to record a pivot or a page")]
    Catalog,
    #[display("workers: none is active")]
    Workers,
    #[display("a stored file: none of the workers that have it answers")]
    Holder,
    #[display("disk: it has made room for other queries, and goes on when they have ended")]
    Scratch,
    #[display("disk: queries that will end sooner need the room")]
    Room,
    #[display("a retry: a task has failed")]
    Retry,
    #[display("RESUME QUERY: {_0}")]
    Parked(ParkingCause),
}

/// How much of the limits the other coordinators have.
#[derive(Clone, Debug, Default)]
pub struct Elsewhere {
    /// Of the limit on running queries, used or not.
    pub seats: usize,
    pub running: usize,
    pub queued: usize,
    /// Of the users who have a query queued there, the fewest older ones that any has.
    pub next_turn: Option<usize>,
    /// Each user's queries that run there, or have waited longer than any of theirs here.
    pub ahead: BTreeMap<String, usize>,
}

#[derive(Debug, Default)]
pub struct Admission {
    elsewhere: Elsewhere,
    users: BTreeMap<Arc<str>, Queries>,
    owners: BTreeMap<QueryId, Arc<str>>,
    running: usize,
    parked: BTreeSet<QueryId>,
    /// Those of the queued queries that have been parked or admitted before.
    resumed: BTreeSet<QueryId>,
    for_all: UserLimits,
    by_user: BTreeMap<String, UserLimits>,
}

#[derive(Debug, Default)]
struct Queries {
    running: usize,
    queued: BTreeSet<QueryId>,
}

impl Admission {
    /// Returns how many queries have been admitted here.
    pub fn share(&mut self, elsewhere: Elsewhere) -> usize {
        self.elsewhere = elsewhere;
        self.running
    }

    pub fn set_user_limits(&mut self, for_all: UserLimits, by_user: BTreeMap<String, UserLimits>) {
        (self.for_all, self.by_user) = (for_all, by_user);
    }

    pub fn limits_of(&self, user: &str) -> &UserLimits {
        self.by_user.get(user).unwrap_or(&self.for_all)
    }

    pub fn enqueue(&mut self, query: QueryId, user: Arc<str>) {
        self.users.entry(user.clone()).or_default().queued.insert(query);
        self.owners.insert(query, user);
    }

    pub fn remove(&mut self, query: QueryId) {
        if !self.parked.remove(&query) {
            self.vacate(query);
        }
        self.owners.remove(&query);
    }

    /// Takes its place, among the running or in the queue.
    pub fn park(&mut self, query: QueryId) {
        if self.parked.insert(query) {
            self.vacate(query);
        }
    }

    pub fn is_parked(&self, query: QueryId) -> bool {
        self.parked.contains(&query)
    }

    /// Says whether it was parked.
    pub fn resume(&mut self, query: QueryId) -> bool {
        let Some(user) = self.parked.take(&query).and_then(|it| self.owners.get(&it)) else {
            return false;
        };
        self.enqueue(query, user.clone());
        self.resumed.insert(query)
    }

    fn vacate(&mut self, query: QueryId) {
        self.resumed.remove(&query);
        let Some(user) = self.owners.get(&query) else { return };
        let Some(queries) = self.users.get_mut(user) else { return };
        if !queries.queued.remove(&query) {
            queries.running -= 1;
            self.running -= 1;
        }
        if queries.running == 0 && queries.queued.is_empty() {
            self.users.remove(user);
        }
    }

    /// Admits the query whose turn it is, if there is room.
    pub fn admit(&mut self, limits: &Limits) -> Option<QueryId> {
        if self.running >= self.places(limits).min(self.owners.len() - self.parked.len()) {
            return None;
        }
        let (_, query) = self.next_in_turn()?;
        let queries = self.users.get_mut(self.owners.get(&query)?)?;
        queries.queued.remove(&query);
        queries.running += 1;
        self.running += 1;
        self.resumed.remove(&query);
        Some(query)
    }

    /// Queues the newest running query of the user who has the most, if that is far more than one who
    /// waits has: here for a query that `needs_a_place`, or elsewhere for a seat that is in use here.
    pub fn take_back(
        &mut self,
        limits: &Limits,
        needs_a_place: impl Fn(QueryId) -> bool,
    ) -> Option<QueryId> {
        let places = self.places(limits);
        let here = self.next_in_turn().filter(|it| self.running >= places && needs_a_place(it.1));
        let elsewhere = self.elsewhere.next_turn.filter(|_| self.running > places);
        let fewest = here.map(|(running, _)| running).into_iter().chain(elsewhere).min()?;
        let (user, most) = self.users.iter().max_by_key(|(_, it)| it.running)?;
        if most.running < fewest + UNFAIR_LEAD {
            return None;
        }
        let runs = |query| !most.queued.contains(query) && !self.parked.contains(query);
        let (&newest, _) =
            self.owners.iter().rfind(|(query, owner)| *owner == user && runs(query))?;
        self.park(newest);
        self.resume(newest).then_some(newest)
    }

    fn places(&self, limits: &Limits) -> usize {
        limits.running.saturating_sub(self.elsewhere.seats)
    }

    /// The queued query whose turn it is, after how many its user has running.
    fn next_in_turn(&self) -> Option<(usize, QueryId)> {
        let turns = self.users.iter().filter_map(|(user, it)| {
            let first = *it.queued.first()?;
            let elsewhere = self.elsewhere.ahead.get(&**user).unwrap_or(&0);
            (it.running + elsewhere < self.limits_of(user).running).then_some((it.running, first))
        });
        turns.min()
    }

    /// While the queue is too long: the newest query of the user who has the most in it. So one
    /// user's flood never shuts the others out.
    pub fn excess(&self, limits: &Limits) -> Option<QueryId> {
        if self.room_in_queue(limits) >= 0 {
            return None;
        }
        let newest = self.users.values().map(|it| {
            let mut refusable = self.refusable(it);
            (refusable.clone().count(), refusable.next_back())
        });
        newest.max()?.1
    }

    /// Whether a new query of `user` would have to queue, and would be the [excess](Self::excess).
    pub fn would_refuse(&self, user: &str, limits: &Limits) -> bool {
        let count = |queries| self.refusable(queries).count();
        // A query of theirs waits, so the new one would too.
        let own = self.users.get(user).filter(|it| !it.queued.is_empty());
        self.is_queue_full(limits)
            && own.map(count).is_some_and(|own| self.users.values().all(|it| count(it) <= own + 1))
    }

    pub fn is_queue_full(&self, limits: &Limits) -> bool {
        self.room_in_queue(limits) <= 0
    }

    fn room_in_queue(&self, limits: &Limits) -> i128 {
        let queued = self.owners.len() - self.running - self.parked.len() - self.resumed.len();
        limits.queued.saturating_sub(self.elsewhere.queued) as i128 - queued as i128
    }

    fn refusable(&self, queries: &Queries) -> impl DoubleEndedIterator<Item = QueryId> + Clone {
        queries.queued.iter().copied().filter(|query| !self.resumed.contains(query))
    }

    /// `None` once the query has been admitted.
    pub fn wait(&self, query: QueryId) -> Option<Wait> {
        let queued = &self.users.get(self.owners.get(&query)?)?.queued;
        let ahead = || queued.range(..query).count();
        let running = self.running + self.elsewhere.running;
        queued.contains(&query).then(|| Wait::Admission { running, ahead: ahead() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crowd(users: &[&str]) -> (Admission, Limits) {
        let (mut admission, limits) =
            (Admission::default(), Limits { running: 2, queued: 3, ..Limits::default() });
        for (query, &user) in (0..).map(QueryId).zip(users) {
            admission.enqueue(query, user.into());
            admission.admit(&limits);
        }
        (admission, limits)
    }

    #[test]
    fn the_user_with_the_fewest_running_is_admitted_first() {
        let (mut admission, limits) = crowd(&["bob", "bob", "bob", "bob", "ann"]);
        assert_eq!(admission.admit(&limits), None);
        assert_eq!(admission.wait(QueryId(3)), Some(Wait::Admission { running: 2, ahead: 1 }));
        admission.remove(QueryId(0));
        assert_eq!(admission.admit(&limits), Some(QueryId(4)));
        admission.remove(QueryId(1));
        assert_eq!(admission.admit(&limits), Some(QueryId(2)));
    }

    #[test]
    fn a_parked_query_has_no_place_and_is_not_refused_when_it_wants_one_again() {
        let (mut admission, limits) = crowd(&["bob"; 5]);
        admission.park(QueryId(0));
        assert_eq!(admission.admit(&limits), Some(QueryId(2)));
        admission.enqueue(QueryId(5), "bob".into());
        assert!(admission.resume(QueryId(0)));
        assert_eq!((admission.admit(&limits), admission.excess(&limits)), (None, None));
        admission.remove(QueryId(1));
        assert_eq!(admission.admit(&limits), Some(QueryId(0)));
    }

    #[test]
    fn a_user_at_their_limit_leaves_the_other_places_free() {
        let (mut admission, limits) = crowd(&["bob"]);
        admission.set_user_limits(UserLimits { running: 1, ..Default::default() }, BTreeMap::new());
        admission.enqueue(QueryId(1), "bob".into());
        assert_eq!(admission.admit(&limits), None);
        admission.enqueue(QueryId(2), "ann".into());
        assert_eq!(admission.admit(&limits), Some(QueryId(2)));
    }

    #[test]
    fn c39_a_place_is_taken_back_only_from_a_user_who_is_far_ahead() {
        let (mut admission, limits) =
            (Admission::default(), Limits { running: 5, ..Limits::default() });
        for (query, user) in (0..).map(QueryId).zip([["bob"; 5].as_slice(), &["ann"; 2]].concat()) {
            admission.enqueue(query, user.into());
            admission.admit(&limits);
        }
        assert_eq!(admission.take_back(&limits, |_| false), None);
        assert_eq!(admission.take_back(&limits, |_| true), Some(QueryId(4)));
        assert_eq!(admission.admit(&limits), Some(QueryId(5)));
        assert_eq!(admission.take_back(&limits, |_| true), None);
        assert_eq!(admission.excess(&Limits { queued: 1, ..limits }), None);
    }

    #[test]
    fn a_refusal_is_foreseen_only_for_the_user_who_filled_the_queue() {
        let (admission, limits) = crowd(&["bob"; 4]);
        assert!(!admission.would_refuse("bob", &limits));
        let (admission, limits) = crowd(&["bob"; 5]);
        assert!(admission.would_refuse("bob", &limits) && !admission.would_refuse("ann", &limits));
    }

    #[test]
    fn a_full_queue_refuses_the_user_who_filled_it() {
        let (admission, limits) = crowd(&["bob"; 5]);
        assert_eq!(admission.excess(&limits), None);
        let (admission, limits) = crowd(&["bob", "bob", "bob", "bob", "bob", "ann"]);
        assert_eq!(admission.excess(&limits), Some(QueryId(4)));
    }
}
