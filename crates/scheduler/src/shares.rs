//! The order in which queries get slots.
//!
//! Suppose that the slots were divided among the users by their [weights](weights), and each user's part
//! evenly among their queries. Queries are served, one after another, in the order in which they would finish
//! under that division. So a short query goes ahead of a long one, and yet no query ends much later
//! than with its fair share, however many others there are.
//!
//! The division is followed with one clock for each user, which shows the slot time that each of
//! their queries would have had. A query that has really ended keeps its part until it would have
//! ended there too: that is how it pays for having gone first.
//!
//! What is divided is the slot time that was really used. Were idle slots counted too, a long query
//! would be owed more than it could take, and would then shut every other out.
//!
//! Lengths are guesses, so a query may still be waiting when it should have ended. Were it then first
//! in line, a crowd of such queries would be served as they came, long or short. So no rank falls
//! below a part of the query's whole length, and an overdue query keeps its part of the division
//! instead. Those who go ahead of it run up a debt, until it is their turn to wait. Ever new users have
//! no debts, so that part also shrinks with all that has been borrowed since the query was due.
//!
//! A report that is due would still hold up each query of a tenth of a second for its whole last
//! second. So a short query has a *head start*, unless its user already has many others.

mod weights;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{QueryId, Weights};

use self::weights::{Division, Seat};

/// A query that has just become overdue ranks no sooner than a new one that is this many times shorter.
const MOST_OVERTAKING: f64 = 4.0;

/// That factor grows by this one whenever it has been overtaken for as long again as it should have taken.
const OVERTAKING_WHEN_LATE: f64 = 4.0;
/// The shortest queries rank this many times sooner than the division alone would have them.
const HEAD_START: f64 = 32.0;
/// The head start shrinks to nothing for a query that needs the whole cluster for this long...
const LONG_QUERY: Duration = Duration::from_secs(1);
/// ... unless it wants less than this, which keeps nobody waiting...
const LAST_STRETCH: Duration = Duration::from_millis(10);
/// ... and for a user who has this many other queries in the division.
const MANY_QUERIES: f64 = 8.0;
/// A long query that has done this share of its work ranks so many times sooner. Its estimate has by then
/// been corrected, mostly upward, so equal queries that have yet to begin would each seem shorter.
const WELL_BEGUN: f64 = 0.1;
const MOMENTUM: f64 = 3.3;
/// The most slot time that a lookup needs.
const LOOKUP: Duration = Duration::from_millis(25);

/// In a crowd on a large cluster, a rank is kept for this long, unless its own query's need changes.
const RANKS_KEPT_FOR: Duration = Duration::from_millis(10);

/// Where a query stands in line. The least goes first.
pub type Rank = (Duration, QueryId);

/// How long a query is, as far as anybody knows. Workers keep places for the shorter ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Lookup,
    /// It has some head start.
    Short,
    Long,
}

/// A query's slot time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Need {
    pub used: Duration,
    /// What the stages that it has launched still want.
    pub wanted: Duration,
    /// It has a slice to start.
    pub waits: bool,
}

#[derive(Debug, Default)]
pub struct Shares {
    /// One who has no query, open or owed anything, gives their place to the next new user.
    users: Vec<User>,
    accounts: BTreeMap<QueryId, Account>,
    division: Division,
    totals: Totals,
    /// While ranks are kept: since when, and for how many slots.
    keeping: Option<(Duration, u32)>,
}

/// Slot time, since the coordinator started.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    used: Duration,
    /// What queries had had beyond their share when they ended.
    borrowed: Duration,
}

#[derive(Debug, Default)]
struct User {
    name: Arc<str>,
    seat: Seat,
    clock: Duration,
    /// The queries that would not have finished yet, by the time on the clock when they would.
    unfinished: BTreeSet<(Duration, QueryId)>,
    /// How many would have, and still wait for slots.
    overdue: u32,
    open: u32,
}

#[derive(Debug, Default)]
struct Account {
    user: usize,
    need: Need,
    /// What it was owed beyond its need while it waited, and has given back.
    forgone: Duration,
    /// While it has a part: the time on the clock at which that comes to its need.
    finish: Option<Duration>,
    opened_at: Totals,
    /// While it is overdue: since when.
    due_at: Option<Totals>,
    kept_rank: Cell<Option<((Duration, u32), Rank)>>,
}

/// The slot time that recent tasks took, and what the planner had expected of them. It prices work on
/// an idle, fast core, and no cluster at its peak hour is made of those.
#[derive(Debug, Default)]
pub struct CostCalibration {
    /// The logarithm of the usual ratio.
    level: f64,
}

impl CostCalibration {
    /// What any task costs, however little it reads.
    const TASK: Duration = Duration::from_millis(1);
    const LEARNING: f64 = 0.01;
    const MOST: f64 = 100.0;

    pub fn observe(&mut self, planned: Duration, busy: Duration) {
        let ratio = busy.div_duration_f64(planned + Self::TASK).clamp(1.0 / Self::MOST, Self::MOST);
        self.level += Self::LEARNING * (ratio.ln() - self.level);
    }

    pub fn expect(&self, planned: Duration) -> Duration {
        (planned + Self::TASK).mul_f64(self.level.exp())
    }
}

impl Shares {
    pub fn set_weights(&mut self, for_all: Weights, by_user: BTreeMap<String, Weights>) {
        self.division = Division::new(&for_all, by_user);
        for user in &mut self.users {
            user.seat = self.division.seat_of(&user.name);
            user.note_sharing(&mut self.division);
        }
    }

    pub fn open(&mut self, query: QueryId, name: Arc<str>) {
        let known = self.users.iter().position(|user| user.name == name);
        let vacant = || self.users.iter().position(|user| user.open + user.sharers() == 0);
        let user = known.or_else(vacant).unwrap_or(self.users.len());
        self.users.resize_with(self.users.len().max(user + 1), User::default);
        if known.is_none() {
            self.users[user].seat = self.division.seat_of(&name);
        }
        self.users[user].name = name;
        self.users[user].open += 1;
        self.accounts.insert(query, Account { user, opened_at: self.totals, ..Account::default() });
    }

    /// How many queries are open.
    pub fn count(&self) -> usize {
        self.accounts.len()
    }

    /// A number that stands for its user, while the query is open.
    pub fn user(&self, query: QueryId) -> Option<usize> {
        self.accounts.get(&query).map(|account| account.user)
    }

    pub fn wants_any(&self, query: QueryId) -> bool {
        self.accounts.get(&query).is_some_and(|it| !it.need.wanted.is_zero())
    }

    pub fn wanted(&self, query: QueryId) -> Duration {
        self.accounts.get(&query).map_or(Duration::ZERO, |it| it.need.wanted)
    }

    /// How many queries like this one the open ones amount to, itself included. A longer one counts once.
    pub fn equals_of(&self, query: QueryId) -> f64 {
        let own = self.wanted(query).max(Duration::from_nanos(1));
        self.accounts
            .values()
            .map(|it| it.need.wanted.min(own))
            .sum::<Duration>()
            .div_duration_f64(own)
    }

    /// The query's part of the division, where the only query of a user of weight 1 has 1.
    pub fn part_of(&self, query: QueryId) -> f64 {
        let Some(user) = self.user(query).map(|user| &self.users[user]) else { return 1.0 };
        self.division.weight(user.seat) / f64::from(user.sharers().max(1))
    }

    /// `used` is all the slot time that it has had.
    pub fn close(&mut self, query: QueryId, used: Duration) {
        self.revise(query, Need { used, ..Need::default() });
        if let Some(account) = self.accounts.remove(&query) {
            let user = &mut self.users[account.user];
            user.open -= 1;
            self.totals.borrowed += account.finish.unwrap_or_default().saturating_sub(user.clock);
        }
    }

    pub fn revise(&mut self, query: QueryId, new: Need) {
        let Some(account) = self.accounts.get_mut(&query).filter(|it| it.need != new) else {
            return;
        };
        let (before, need, waits) = (account.need.whole(), new.whole(), new.waits);
        let user = &mut self.users[account.user];
        if account.finish.is_some_and(|at| !user.unfinished.remove(&(at, query))) {
            user.overdue -= 1;
        }
        let had = (before + user.clock).saturating_sub(account.finish.unwrap_or(user.clock));
        let finish = (user.clock + need).saturating_sub(had);
        if need > had {
            user.unfinished.insert((finish, query));
        } else {
            user.overdue += u32::from(waits);
        }
        account.need = new;
        account.kept_rank.take();
        account.due_at = (need <= had && waits).then(|| account.due_at.unwrap_or(self.totals));
        account.finish = (need > had || waits).then_some(finish);
        user.note_sharing(&mut self.division);
        if !waits {
            // It may have been given more than it turns out to need.
            account.forgone += had.saturating_sub(need);
            self.share_out(had.saturating_sub(need));
        }
    }

    /// Divides slot time that some query has used.
    pub fn divide(&mut self, used: Duration) {
        self.totals.used += used;
        self.share_out(used);
    }

    fn share_out(&mut self, mut used: Duration) {
        // Redistribute each user's unused share among the other users.
        while !used.is_zero() && self.division.sharing() > 0 {
            let part = std::mem::take(&mut used) / self.division.sharing();
            let mut satisfied = Vec::new();
            for (at, user) in self.users.iter_mut().enumerate().filter(|it| it.1.sharers() > 0) {
                let part = self.division.scale(part, user.seat);
                used += user.spend(part, self.totals, &mut self.accounts);
                satisfied.extend((user.sharers() == 0).then_some(at));
            }
            satisfied.into_iter().for_each(|at| self.users[at].note_sharing(&mut self.division));
        }
    }

    pub fn length(&self, query: QueryId, slots: u32) -> Length {
        match self.accounts.get(&query) {
            Some(account) if account.need.whole() <= LOOKUP => Length::Lookup,
            Some(account) if account.need.shortness(slots) * self.modesty(account) > 0.0 => {
                Length::Short
            }
            _ => Length::Long,
        }
    }

    /// The part of a head start that the queries of its user may have. A weight allows so many times more.
    fn modesty(&self, account: &Account) -> f64 {
        let user = &self.users[account.user];
        let many = MANY_QUERIES * self.division.weight(user.seat).max(1.0);
        (1.0 - f64::from(user.sharers().saturating_sub(1)) / many).max(0.0)
    }

    /// To be called at each step. A worker of many slots has tasks of dozens of queries, and each search
    /// for room there asks for the ranks of all.
    pub fn keep_ranks(&mut self, is_crowded: bool, slots: u32, now: Duration) {
        let recent = self.keeping.filter(|it| now < it.0 + RANKS_KEPT_FOR && it.1 == slots);
        self.keeping = recent.or(Some((now, slots))).filter(|_| is_crowded);
    }

    /// In proportion to how long the query would still take with its fair share, if nothing else
    /// changed. It does not depend on how many users there are, so workers can compare the ranks of
    /// different moments and coordinators.
    pub fn rank(&self, query: QueryId, slots: u32) -> Rank {
        let Some(account) = self.accounts.get(&query) else { return (Duration::MAX, query) };
        let Some(keeping) = self.keeping.filter(|it| it.1 == slots) else {
            return self.present_rank(query, account, slots);
        };
        let kept = account.kept_rank.get().filter(|it| it.0 == keeping);
        let rank = kept.map_or_else(|| self.present_rank(query, account, slots), |it| it.1);
        account.kept_rank.set(Some((keeping, rank)));
        rank
    }

    fn present_rank(&self, query: QueryId, account: &Account, slots: u32) -> Rank {
        let user = &self.users[account.user];
        let left = account.finish.unwrap_or_default().saturating_sub(user.clock);
        let owed = left.as_secs_f64() * f64::from(user.sharers());
        let beyond = user.clock.saturating_sub(account.finish.unwrap_or(user.clock));
        let (need, overdue) =
            (account.need.whole().as_secs_f64(), (account.forgone + beyond).as_secs_f64());
        let aged = if overdue > 0.0 { need * need / (need + overdue) } else { need };
        let lateness = account.lateness(self.totals);
        let overtaking = MOST_OVERTAKING * OVERTAKING_WHEN_LATE.powf(lateness);
        let least = aged * f64::from(user.open) / overtaking;
        // To hold up a query that wants little more would gain the others next to nothing.
        let rest = account.need.wanted.as_secs_f64() / need.max(f64::MIN_POSITIVE);
        // A long query catches up with the head start as it falls behind its share by its whole length,
        // or as it is overtaken. The clock of its share hardly moves among ever new users.
        let behind = beyond.as_secs_f64() / need.max(f64::MIN_POSITIVE);
        let behind = behind.max(lateness).min(1.0).powi(2);
        let setback = HEAD_START
            .powf(1.0 - account.need.shortness(slots).max(behind) * self.modesty(account));
        let begun = ((1.0 - rest) / WELL_BEGUN).min(1.0) * (1.0 - account.need.shortness(slots));
        let progress = rest.sqrt().min(MOMENTUM.powf(-begun));
        let seconds = owed.max(least) * progress * setback
            / (self.division.weight(user.seat) * f64::from(slots.max(1)));
        (Duration::from_nanos((seconds * 1e9) as u64), query)
    }
}

impl Need {
    fn whole(self) -> Duration {
        self.used + self.wanted
    }

    /// From 1 for a lookup to 0 for a long query.
    fn shortness(self, slots: u32) -> f64 {
        let part = |time: Duration, of: Duration| time.div_duration_f64(of * slots.max(1));
        1.0 - part(self.whole(), LONG_QUERY).min(part(self.wanted, LAST_STRETCH)).min(1.0)
    }
}

impl Account {
    /// What others have borrowed since it was due, over all the slot time that had passed until then.
    fn lateness(&self, now: Totals) -> f64 {
        let Some(due) = self.due_at.filter(|due| due.used > self.opened_at.used) else {
            return 0.0;
        };
        (now.borrowed - due.borrowed).div_duration_f64(due.used - self.opened_at.used)
    }
}

impl User {
    fn note_sharing(&mut self, division: &mut Division) {
        let is_sharing = self.sharers() > 0;
        division.set_sharing(&mut self.seat, is_sharing);
    }

    fn sharers(&self) -> u32 {
        self.unfinished.len() as u32 + self.overdue
    }

    /// Divides `slot_time` among the queries that have a part. Returns what is left once none has.
    fn spend(
        &mut self,
        mut slot_time: Duration,
        now: Totals,
        accounts: &mut BTreeMap<QueryId, Account>,
    ) -> Duration {
        while let Some(&(finish, query)) = self.unfinished.first()
            && let Some(rest) = slot_time.checked_sub((finish - self.clock) * self.sharers())
        {
            (self.clock, slot_time) = (finish, rest);
            self.unfinished.pop_first();
            match accounts.get_mut(&query).filter(|account| account.finish == Some(finish)) {
                Some(account) if account.need.waits => {
                    self.overdue += 1;
                    account.due_at = Some(now);
                }
                Some(account) => account.finish = None,
                None => {}
            }
        }
        let Some(each) = slot_time.checked_div(self.sharers()) else { return slot_time };
        self.clock += each;
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    fn waiting(used: u64, wanted: u64) -> Need {
        Need { used: STEP * used as u32, wanted: STEP * wanted as u32, waits: true }
    }

    /// Runs queries of a user, an arrival and a length on one slot. Returns when each ended.
    fn serve(queries: &[(&str, u64, u64)]) -> Vec<u64> {
        let (mut shares, mut left) = (Shares::default(), BTreeMap::new());
        let mut ends = vec![0; queries.len()];
        for now in 0.. {
            for (id, &(user, _, length)) in (0..).zip(queries).filter(|(_, it)| it.1 == now) {
                shares.open(QueryId(id), user.into());
                shares.revise(QueryId(id), waiting(0, length));
                left.insert(QueryId(id), length);
            }
            let Some(&next) = left.keys().min_by_key(|&&query| shares.rank(query, 1)) else {
                break;
            };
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
            shares.revise(id, waiting(0, estimate));
        }
        for (id, (_, _, used)) in [1, 2, 0].map(|at| (QueryId(at), queries[at as usize])) {
            shares.revise(id, waiting(used, 0));
            shares.divide(STEP * used as u32);
            shares.close(id, STEP * used as u32);
        }
        shares.divide(Duration::from_micros(1));
        assert_eq!(shares.division.sharing(), 0, "{shares:?}");
    }

    #[test]
    fn a_short_query_goes_ahead_of_long_ones_that_are_overdue() {
        let mut shares = Shares::default();
        let mut arrive = |id, length| {
            shares.open(QueryId(id), "ann".into());
            shares.revise(QueryId(id), waiting(0, length));
            shares.divide(STEP * 2000 * u32::from(length > 10));
            (0..=id).map(|id| shares.rank(QueryId(id), 1)).min().map(|first| first.1)
        };
        (0..20).for_each(|id| assert_eq!(arrive(id, 1000), Some(QueryId(0))));
        assert_eq!(arrive(20, 10), Some(QueryId(20)));
    }

    #[test]
    fn a_query_that_wants_only_a_little_more_goes_ahead_of_a_shorter_one() {
        let mut shares = Shares::default();
        for (id, need) in [(0, waiting(0, 100)), (1, waiting(1000, 1))] {
            shares.open(QueryId(id), "ann".into());
            shares.revise(QueryId(id), need);
        }
        assert!(shares.rank(QueryId(1), 1) < shares.rank(QueryId(0), 1));
    }

    #[test]
    fn a_query_of_a_tenth_of_a_second_goes_ahead_of_a_report_that_is_due() {
        let mut shares = Shares::default();
        shares.open(QueryId(0), "bob".into());
        shares.revise(QueryId(0), waiting(2000, 200));
        shares.divide(STEP * 4000);
        shares.open(QueryId(1), "ann".into());
        shares.revise(QueryId(1), waiting(0, 150));
        assert!(shares.rank(QueryId(1), 1) < shares.rank(QueryId(0), 1));
    }

    /// When a query of a second ends, while so many new users in turn keep the one slot busy.
    fn end_beside_newcomers(count: usize) -> u64 {
        let users: Vec<_> = (0..count).map(|user| user.to_string()).collect();
        let crowd = (0..).zip(&users).map(|(n, user)| (user.as_str(), n * 100, 100));
        serve(&Vec::from_iter([("ann", 0, 1000)].into_iter().chain(crowd)))[0]
    }

    #[test]
    fn a_long_query_ends_although_ever_new_users_fill_the_cluster_with_short_ones() {
        let ended = end_beside_newcomers(1200);
        assert!(ended < 90_000, "{ended}");
    }

    /// Each newcomer keeps a part until it has paid for going first, so the long query's share is small.
    #[test]
    #[should_panic(expected = "the long query waited")]
    fn known_issue_a_long_query_ends_soon_among_ever_new_users() {
        let ended = end_beside_newcomers(300);
        assert!(ended < 10_000, "the long query waited {ended} ms");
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

    /// Under an even division, the others would fall behind by as much as the long query had had.
    #[test]
    fn run13_ever_new_users_with_short_queries_do_not_starve_a_long_one() {
        for (long, short) in [(1000, 100), (200, 10), (100, 2)] {
            let fair = long + long * long / short;
            let users: Vec<_> = (0..4 * fair / short).map(|user| user.to_string()).collect();
            let crowd = (0..).zip(&users).map(|(n, user)| (user.as_str(), n * short, short));
            let ended = serve(&Vec::from_iter([("ann", 0, long)].into_iter().chain(crowd)))[0];
            assert!(ended < 3 * fair, "it ended at {ended}, and its fair share at {fair}");
        }
    }

    /// The share of one slot that each user gets, who always has so many queries of this length open. Users
    /// belong to the group of their first letter, and `b` has four times the weight of `a`.
    fn shares_of<const N: usize>(users: [(&str, u64, u64); N]) -> [f64; N] {
        const STEPS: u32 = 200_000;
        let group = |user: &str| Some((user[..1].into(), if user < "b" { 1 } else { 4 }));
        let weights = users.map(|it| (it.0.into(), Weights { own: 1, group: group(it.0) }));
        let (mut shares, mut open, mut ids) = (Shares::default(), BTreeMap::new(), 0..);
        shares.set_weights(Weights::default(), weights.into());
        let mut got = [0.0; N];
        for _ in 0..STEPS {
            for (at, &(user, queries, length)) in users.iter().enumerate() {
                if (open.values().filter(|it: &&(usize, u64)| it.0 == at).count() as u64) < queries
                {
                    let id = QueryId(ids.next().unwrap());
                    shares.open(id, user.into());
                    shares.revise(id, waiting(0, length));
                    open.insert(id, (at, 0));
                }
            }
            let (&next, (at, used)) =
                open.iter_mut().min_by_key(|it| shares.rank(*it.0, 1)).unwrap();
            (*used, got[*at]) = (*used + 1, got[*at] + 1.0 / f64::from(STEPS));
            shares.divide(STEP);
            shares.revise(next, waiting(*used, users[*at].2 - *used));
            if *used == users[*at].2 {
                shares.close(next, STEP * *used as u32);
                open.remove(&next);
            }
        }
        got
    }

    /// Short queries go first, and their head start takes a little from the other group's long ones.
    #[test]
    fn busy_groups_get_their_weights_whatever_their_members_ask() {
        let loads = [(1, 50), (1, 2000), (4, 300), (12, 1000)];
        let pairs = loads.iter().flat_map(|a| loads.iter().map(move |b| (a, b)));
        let got = pairs.map(|(a, b)| (a, b, shares_of([("a", a.0, a.1), ("b", b.0, b.1)])[0]));
        let bound = |a, b| if a == b { 0.1 } else { 0.2 };
        let unfair = Vec::from_iter(got.filter(|it| (it.2 / 0.2 - 1.0).abs() > bound(it.0, it.1)));
        assert!(unfair.is_empty(), "{unfair:?}");
    }

    #[test]
    fn the_members_of_a_group_divide_its_share() {
        let got = shares_of([("a", 1, 500), ("b1", 1, 500), ("b2", 3, 500), ("b3", 1, 100)]);
        let due = [0.2, 0.8 / 3.0, 0.8 / 3.0, 0.8 / 3.0];
        assert!(got.iter().zip(due).all(|(got, due)| (got / due - 1.0).abs() < 0.1), "{got:?}");
    }

    #[test]
    fn a_user_gains_nothing_by_asking_more_often() {
        let flood = (0..50).map(|_| ("bob", 0, 100));
        let queries: Vec<_> = flood.chain([("ann", 5, 200)]).collect();
        assert!(serve(&queries)[50] <= 405);
    }
}
