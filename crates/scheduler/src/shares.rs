//! The order in which queries get slots.
//!
//! Suppose that the slots were divided evenly among the users, and each user's part evenly among
//! their queries. Queries are served, one after another, in the order in which they would finish
//! under that division. So a short query goes ahead of a long one, and yet no query ends much later
//! than with its fair share, however many others there are.
//!
//! The division is followed with one clock for each user, which shows the slot time that each of
//! their queries would have had. A query that has really ended keeps its part until it would have
//! ended there too: that is how it pays for having gone first.
//!
//! What is divided is the slot time that was really used. Were idle slots counted too, a long query
//! would be owed more than it could take, and would then shut every other out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::QueryId;

#[derive(Debug, Default)]
pub struct Shares {
    users: BTreeMap<Arc<str>, User>,
    accounts: BTreeMap<QueryId, Account>,
}

/// A user is forgotten once none of their queries is owed anything.
#[derive(Debug, Default)]
struct User {
    clock: Duration,
    /// The queries that would not have finished yet, by the time on the clock when they would.
    unfinished: BTreeSet<(Duration, QueryId)>,
}

#[derive(Debug)]
struct Account {
    user: Arc<str>,
    need: Duration,
    /// Its place in [`User::unfinished`].
    finish: Option<Duration>,
}

impl Shares {
    pub fn open(&mut self, query: QueryId, user: Arc<str>) {
        self.accounts.insert(query, Account { user, need: Duration::ZERO, finish: None });
    }

    /// `used` is all the slot time that it has had.
    pub fn close(&mut self, query: QueryId, used: Duration) {
        self.revise(query, used);
        self.accounts.remove(&query);
    }

    /// `need` is the slot time that the query has had, and that it is known to want.
    pub fn revise(&mut self, query: QueryId, need: Duration) {
        let Some(account) = self.accounts.get_mut(&query).filter(|it| it.need != need) else {
            return;
        };
        let user = self.users.entry(account.user.clone()).or_default();
        let before = account.finish.take().filter(|&at| user.unfinished.remove(&(at, query)));
        let had = account.need - before.map_or(Duration::ZERO, |at| at - user.clock);
        account.need = need;
        if need > had {
            let finish = user.clock + (need - had);
            account.finish = Some(finish);
            user.unfinished.insert((finish, query));
            return;
        }
        if user.unfinished.is_empty() {
            self.users.remove(&account.user);
        }
        // It was given more than it turns out to need.
        self.divide(had - need);
    }

    /// Divides slot time that some query has used.
    pub fn divide(&mut self, mut used: Duration) {
        // What a user has no need of goes round again.
        while !used.is_zero() && !self.users.is_empty() {
            let part = std::mem::take(&mut used) / self.users.len() as u32;
            self.users.retain(|_, user| {
                used += user.spend(part, |query| {
                    self.accounts.entry(query).and_modify(|account| account.finish = None);
                });
                !user.unfinished.is_empty()
            });
        }
    }

    /// How long the query would still take with its fair share, if nothing else changed.
    pub fn due(&self, query: QueryId, slots: u32) -> Duration {
        let left = self.accounts.get(&query).and_then(|account| {
            let user = self.users.get(&account.user)?;
            Some((account.finish? - user.clock) * user.unfinished.len() as u32)
        });
        left.unwrap_or_default() * self.users.len() as u32 / slots.max(1)
    }
}

impl User {
    /// Divides `slot_time` among the unfinished queries. Returns what is left once all are finished.
    fn spend(&mut self, mut slot_time: Duration, mut finished: impl FnMut(QueryId)) -> Duration {
        while let Some(&(finish, query)) = self.unfinished.first() {
            let sharers = self.unfinished.len() as u32;
            let Some(rest) = slot_time.checked_sub((finish - self.clock) * sharers) else {
                self.clock += slot_time / sharers;
                return Duration::ZERO;
            };
            (self.clock, slot_time) = (finish, rest);
            self.unfinished.pop_first();
            finished(query);
        }
        slot_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// Runs queries of a user, an arrival and a length on one slot. Returns when each ended.
    fn serve(queries: &[(&str, u64, u64)]) -> Vec<u64> {
        let (mut shares, mut left) = (Shares::default(), BTreeMap::new());
        let mut ends = vec![0; queries.len()];
        for now in 0.. {
            for (id, &(user, _, length)) in (0..).zip(queries).filter(|(_, it)| it.1 == now) {
                shares.open(QueryId(id), user.into());
                shares.revise(QueryId(id), STEP * length as u32);
                left.insert(QueryId(id), length);
            }
            let Some(&next) = left.keys().min_by_key(|&&query| shares.due(query, 1)) else { break };
            shares.divide(STEP);
            left.entry(next).and_modify(|left| *left -= 1);
            if left[&next] == 0 {
                left.remove(&next);
                shares.close(next, STEP * queries[next.0 as usize].2 as u32);
                ends[next.0 as usize] = now + 1;
            }
        }
        ends
    }

    #[test]
    fn a_short_query_goes_ahead_of_a_long_one() {
        assert_eq!(serve(&[("ann", 0, 1000), ("ann", 100, 10)]), [1010, 110]);
    }

    #[test]
    fn nothing_is_owed_once_all_have_ended_however_wrong_their_estimates() {
        let mut shares = Shares::default();
        let queries = [("ann", 900, 10), ("bob", 5, 300), ("bob", 40, 40)];
        for (id, (user, estimate, _)) in (0..).map(QueryId).zip(queries) {
            shares.open(id, user.into());
            shares.revise(id, STEP * estimate);
        }
        for (id, (_, _, used)) in [1, 2, 0].map(|at| (QueryId(at), queries[at as usize])) {
            shares.revise(id, shares.accounts[&id].need.max(STEP * used));
            shares.divide(STEP * used);
            shares.close(id, STEP * used);
        }
        shares.divide(Duration::from_micros(1));
        assert!(shares.users.is_empty(), "{shares:?}");
    }

    #[test]
    fn equal_queries_run_one_after_another() {
        assert_eq!(serve(&[("ann", 0, 100), ("bob", 0, 100), ("cy", 0, 100)]), [100, 200, 300]);
    }

    #[test]
    fn short_queries_that_never_pause_do_not_starve_a_long_one() {
        let flood = (0..1000).map(|n| ("bob", n * 10, 10));
        let queries: Vec<_> = [("ann", 0, 1000)].into_iter().chain(flood).collect();
        assert!(serve(&queries)[0] <= 2020, "half of the slot would finish it at 2,000");
    }

    #[test]
    fn a_user_gains_nothing_by_asking_more_often() {
        let flood = (0..50).map(|_| ("bob", 0, 100));
        let queries: Vec<_> = flood.chain([("ann", 5, 200)]).collect();
        assert!(serve(&queries)[50] <= 405);
    }
}
