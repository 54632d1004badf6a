//! This coordinator among the others. They never speak to each other: each reads the catalog's
//! roll a few times a second, and acts on what it finds.
//!
//! ```text
//!   renew the lease -> read the roll -> stop what was cancelled or taken
//!                                    -> adopt or fail what has no owner
//!                                    -> obey signals, and end dropped users' sessions
//!                                    -> adjust the share of the admission limits
//! ```
//!
//! A coordinator counts only the silence that it was there to witness. So when the database comes
//! back, or the machine wakes, nobody is blamed for the time in between.

mod ages;
mod seats;
mod silences;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use pivotwell_catalog::{Catalog, Coordinator, LEASE, QueryChange, Roll, Unfinished};
use pivotwell_protocol::{Costs, Error, QueryId, Result, SqlState, Term, Totals};
use pivotwell_scheduler::Elsewhere;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use self::ages::{Ages, QueryStarts};
use crate::driver::Owned;
use crate::session::{Amounts, Engine, SessionRow, Signal, TIME_TO_RETURN, adopt, orphaned};

const ROUND: Duration = Duration::from_millis(200);
const RENEWAL: Duration = Duration::from_secs(1);
/// A query that cannot be taken over is failed only after this much silence, since that is final for a write.
/// Nor is one adopted sooner whose client could not follow it, or only without its transaction.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// How long a coordinator may reach far fewer workers than another before it lets its queries go.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// What a coordinator tells the others with each renewal.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    pub active_workers: usize,
    /// The totals of each of its queries, and what that waits for.
    queries: HashMap<QueryId, (Totals, Option<String>)>,
    /// Those of its queries that need no seat.
    parked: Vec<QueryId>,
    /// Those whose clients lose nothing if another adopts them.
    movable: Vec<QueryId>,
    sessions: Vec<SessionRow>,
    signals: Vec<Signal>,
    /// What counts against each user's limits.
    held: HashMap<String, Amounts>,
    spool_use: Vec<crate::driver::SpoolUse>,
    /// Of all unfinished queries, whoever owns them.
    ages: Ages,
}

/// The coordinators as of the last round.
#[derive(Default)]
pub struct Peers {
    view: RwLock<View>,
    /// Held during each round. Once it is true, there are no more.
    left: Mutex<bool>,
    /// A query adopted after the others have been handed over would end with this process.
    stopping: AtomicBool,
    crashing: AtomicBool,
    /// Cancelled once this coordinator takes no new work, since it is about to stop.
    pub draining: CancellationToken,
    /// When each query's client last said that it will come.
    reminders: Mutex<HashMap<QueryId, Instant>>,
    query_starts: Mutex<QueryStarts>,
}

#[derive(Default)]
struct View {
    own_id: u64,
    coordinators: Vec<(Coordinator, News)>,
    /// When the one that has been silent longest, and is still believed, was last heard.
    all_heard_at: Option<Instant>,
    cut_off: bool,
    /// When a round last found that it has workers.
    fit_at: Option<Instant>,
}

struct Rounds {
    engine: Arc<Engine>,
    catalog: Catalog,
    id: u64,
    seats: usize,
    /// When the lease was last renewed, and what with.
    renewed: (Instant, usize, News),
    /// Since when rounds have followed each other without a break, and when the last one began.
    witness_since: Instant,
    last_round: Instant,
    reached_workers_at: Instant,
    /// Queries that the roll gives to this coordinator, and that nobody here runs.
    strays: HashMap<Term, Instant>,
    silences: silences::Silences,
    has_forgotten_the_dead: bool,
    runtime: tokio::runtime::Handle,
}

impl Peers {
    pub fn own_id(&self) -> u64 {
        self.view.read().own_id
    }

    /// Those that hold their lease, this one first.
    pub fn alive(&self) -> Vec<Coordinator> {
        let view = self.view.read();
        let alive = view.coordinators.iter().map(|it| it.0.clone()).filter(Coordinator::is_alive);
        let mut alive: Vec<_> = alive.collect();
        alive.sort_by_key(|it| it.id != view.own_id);
        alive
    }

    /// Whether the roll knows of another coordinator, alive or not, that could take a query over.
    pub fn has_others(&self) -> bool {
        let view = self.view.read();
        let mut names = view.coordinators.iter().map(|it| &it.0.member.name);
        names.next().is_some_and(|first| names.any(|name| name != first))
    }

    /// Of another coordinator's query: its totals, and what it waits for.
    pub fn news_of(&self, query: QueryId) -> Option<(Totals, Option<String>)> {
        self.news(|news| news.queries.get(&query).cloned()).into_iter().next()
    }

    /// What the query had cost when any of its owners last spoke, alive or not.
    pub fn last_costs_of(&self, query: QueryId) -> Option<Costs> {
        let view = self.view.read();
        let said = view.coordinators.iter().filter_map(|(_, news)| news.queries.get(&query));
        said.map(|(totals, _)| totals.costs).max_by_key(|costs| costs.cpu)
    }

    /// By what its owner last said, alive or not.
    fn is_movable(&self, query: &Unfinished) -> bool {
        let view = self.view.read();
        let mut owners = view.coordinators.iter().filter(|it| it.0.id == query.owner);
        owners.any(|(_, news)| news.movable.contains(&query.term.query))
    }

    /// Those of the other coordinators.
    pub fn sessions(&self) -> Vec<SessionRow> {
        self.news(|news| news.sessions.clone())
    }

    /// Some part of what each of the others has last said.
    fn news<Items: IntoIterator>(&self, part: impl Fn(&News) -> Items) -> Vec<Items::Item> {
        let view = self.view.read();
        let others =
            view.coordinators.iter().filter(|it| it.0.id != view.own_id && it.0.is_alive());
        others.flat_map(|(_, news)| part(news)).collect()
    }

    /// Waits while the others' news may be older than this call, unless they cease to be `in_the_way`.
    pub async fn await_news(&self, in_the_way: impl Fn() -> bool) {
        // News takes a round to be written, and another to be read.
        let fresh = Instant::now() + 2 * ROUND;
        let is_stale = || self.view.read().all_heard_at.is_some_and(|at| at < fresh);
        while in_the_way() && is_stale() && Instant::now() < fresh + LEASE + RENEWAL {
            tokio::time::sleep(ROUND / 4).await;
        }
    }

    pub fn adopt_no_more(&self) {
        self.stopping.store(true, Relaxed);
    }

    pub fn note_crash(&self) {
        self.adopt_no_more();
        self.crashing.store(true, Relaxed);
    }

    pub fn is_crashing(&self) -> bool {
        self.crashing.load(Relaxed)
    }

    /// Whether it is in touch with the catalog and the workers.
    pub fn is_fit(&self) -> bool {
        self.view.read().fit_at.is_some_and(|at| at.elapsed() < LEASE)
    }

    pub fn note_reminder(&self, query: QueryId) {
        let mut reminders = self.reminders.lock();
        reminders.retain(|_, at| at.elapsed() < TIME_TO_RETURN);
        reminders.insert(query, Instant::now());
    }

    /// How much longer the query's last reminder holds.
    pub fn patience_with(&self, query: QueryId) -> Option<Duration> {
        TIME_TO_RETURN.checked_sub(self.reminders.lock().get(&query)?.elapsed())
    }

    /// For how long the coordinators have known of the query. The time in its row is by another's
    /// clock, which may be wrong or have been set since.
    pub fn age_of(&self, query: QueryId) -> Duration {
        self.query_starts.lock().ages(Instant::now()).remove(&query).unwrap_or_default()
    }

    fn note_queries(&self, roll: &Roll, at: Instant) {
        let view = self.view.read();
        let told: Vec<_> = view.coordinators.iter().map(|(_, news)| &news.ages).collect();
        self.query_starts.lock().note(roll.queries.iter().map(|it| it.term.query), &told, at);
    }

    pub fn check_takes_work(&self) -> Result<()> {
        if self.draining.is_cancelled() { Err(draining()) } else { Ok(()) }
    }

    /// Sends a client that can move to a coordinator that can serve it better.
    pub fn check_fitness(&self) -> Result<()> {
        match self.view.read().cut_off {
            false => Ok(()),
            true => Err(Error::new(
                SqlState::CANNOT_CONNECT_NOW,
                "this coordinator is cut off from most of the workers",
            )
            .with_hint("Connect to another coordinator.")),
        }
    }
}

/// Makes the first round, and goes on with the others in the background.
pub fn start(engine: Arc<Engine>, id: u64) -> Result<()> {
    let (catalog, now) = (engine.catalog().clone(), Instant::now());
    let mut rounds = Rounds {
        engine,
        catalog,
        id,
        seats: 0,
        renewed: (now, 0, News::default()),
        witness_since: now,
        last_round: now,
        reached_workers_at: now,
        strays: HashMap::new(),
        silences: Default::default(),
        has_forgotten_the_dead: false,
        runtime: tokio::runtime::Handle::current(),
    };
    rounds.make()?;
    let peers = rounds.engine.peers.clone();
    let run = move || {
        pivotwell_catalog::hurry_this_thread();
        let mut failing = false;
        loop {
            std::thread::sleep(ROUND);
            let left = peers.left.lock();
            if *left {
                return;
            }
            let outcome = rounds.make();
            match (std::mem::replace(&mut failing, outcome.is_err()), outcome) {
                (false, Err(error)) => tracing::warn!(%error, "the lease cannot be renewed"),
                (true, Ok(())) => tracing::info!("the catalog is back"),
                _ => {}
            }
        }
    };
    std::thread::Builder::new().name("peers".into()).spawn(run).map(drop).map_err(Error::internal)
}

/// Takes no new work, and returns once it has finished or handed over what it has.
pub async fn drain(engine: &Engine) {
    tracing::info!("draining");
    engine.peers.draining.cancel();
    engine.peers.adopt_no_more();
    loop {
        if engine.peers.alive().len() > 1 {
            hand_over(engine, |owned| !owned.is_tied.load(Relaxed));
        }
        // Also gives gateways the time to take their sessions elsewhere.
        tokio::time::sleep(ROUND).await;
        let has_query = engine.driver.terms.all().iter().any(|it| it.stopped.get().is_none());
        if !has_query && !engine.sessions.rows().iter().any(|it| it.is_active || it.in_transaction)
        {
            return;
        }
    }
}

/// The refusal of work that has not begun, and so can safely be sent to another coordinator.
pub fn draining() -> Error {
    Error::new(
        SqlState::CANNOT_CONNECT_NOW,
        "the coordinator is shutting down, and takes no new work",
    )
    .with_hint("Connect to another coordinator, or through a gateway.")
}

/// Hands over its queries for good, and adopts no more.
pub fn retire(engine: &Engine) {
    engine.peers.adopt_no_more();
    hand_over(engine, |_| true);
}

/// Leaves the queries that can be taken over to the other coordinators, if there are any.
fn hand_over(engine: &Engine, may_go: impl Fn(&Owned) -> bool) {
    if engine.peers.has_others() {
        let recoverable = engine.driver.terms.all().into_iter().filter(|owned| owned.recoverable);
        let going = recoverable.filter(|owned| may_go(owned));
        going.for_each(|owned| engine.driver.stop(&owned, Error::taken_over()));
    }
}

/// Gives up the lease, unless the catalog is slow to answer.
pub async fn leave(engine: &Engine) {
    let (peers, catalog) = (engine.peers.clone(), engine.catalog().clone());
    let (done, leaving) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        *peers.left.lock() = true;
        done.send(catalog.leave())
    });
    let _ = tokio::time::timeout(RENEWAL, leaving).await;
}

impl Rounds {
    fn make(&mut self) -> Result<()> {
        self.renew()?;
        // Before the roll, so that none of them can be newer than it.
        let owned = self.engine.driver.terms.all();
        let began = Instant::now();
        let mut roll = self.catalog.roll()?;
        self.silences.measure(&mut roll.coordinators, Instant::now());
        if std::mem::replace(&mut self.last_round, began).elapsed() > LEASE / 2 {
            self.witness_since = Instant::now();
            self.strays.clear();
        }
        self.look_at(&roll);
        self.engine.peers.note_queries(&roll, Instant::now());
        self.obey(&roll, &owned);
        if !self.engine.peers.stopping.load(Relaxed) {
            let foreign = roll.queries.iter().filter(|it| it.owner != self.id);
            foreign.for_each(|it| self.rescue(&roll, it));
        }
        self.engine
            .sessions
            .obey(self.engine.peers.news(|it| it.signals.clone()).into_iter().collect());
        let parked = self.engine.peers.news(|it| it.parked.clone()).into_iter();
        let parked: HashSet<_> = parked.chain(self.engine.driver.parked()).collect();
        roll.queries.retain(|query| !parked.contains(&query.term.query));
        self.share_limits(&roll)?;
        let users = || self.catalog.refresh().and_then(|()| self.catalog.users());
        self.engine.sessions.end_those_of_dropped(users)?;
        self.engine.quotas.catch_up(&*self.catalog.directory()?);
        if !self.has_forgotten_the_dead && began > self.witness_since + ABANDONED_AFTER {
            self.catalog.forget_the_dead(&roll.coordinators)?;
            self.has_forgotten_the_dead = true;
        }
        Ok(())
    }

    fn renew(&mut self) -> Result<()> {
        let driver = &self.engine.driver;
        let mut news = News { active_workers: driver.active_workers(), ..News::default() };
        if self.engine.peers.alive().len() > 1 {
            (news.parked, news.signals) = (driver.parked(), self.engine.sessions.outgoing());
            news.held = self.engine.quotas.held();
            news.spool_use = driver.spool_use();
            // What idle sessions last ran would be most of the news.
            news.sessions = self.engine.sessions.rows();
            news.sessions.iter_mut().filter(|it| !it.is_active).for_each(|it| it.query.clear());
            for owned in driver.terms.all() {
                let query = owned.term.query;
                news.movable.extend((!owned.is_tied.load(Relaxed)).then_some(query));
                let wait = || driver.wait(query).map(|wait| wait.to_string());
                news.queries.extend(driver.totals(query).map(|totals| (query, (totals, wait()))));
            }
        }
        let (at, seats, told) = &self.renewed;
        if at.elapsed() > RENEWAL || *seats != self.seats || *told != news {
            let now = Instant::now();
            // Ages always differ from the last ones, so they are left out of the comparison.
            news.ages = self.engine.peers.query_starts.lock().ages(now);
            self.catalog
                .renew(self.seats, &postcard::to_stdvec(&news).map_err(Error::internal)?)?;
            self.renewed = (now, self.seats, News { ages: Ages::new(), ..news });
        }
        Ok(())
    }

    fn look_at(&mut self, roll: &Roll) {
        let with_news = |it: &Coordinator| -> (_, News) {
            (it.clone(), postcard::from_bytes(&it.news).unwrap_or_default())
        };
        let coordinators: Vec<_> = roll.coordinators.iter().map(with_news).collect();
        let others = coordinators.iter().filter(|(it, _)| it.id != self.id && it.is_alive());
        if others.clone().next().is_some() {
            self.catalog.share();
        }
        let held = others.clone().flat_map(|(_, news)| news.held.clone());
        self.engine.quotas.note_elsewhere(held.collect());
        let spool_use = others.clone().flat_map(|(_, news)| news.spool_use.clone());
        self.engine.driver.note_spool_use_elsewhere(spool_use.collect());
        let longest_silence = others.clone().map(|(it, _)| it.silence).max();
        let all_heard_at = longest_silence.and_then(|it| Instant::now().checked_sub(it));
        let own = self.engine.driver.active_workers();
        let better_off = others.filter(|(_, news)| news.active_workers > own * 2);
        let age_of_news = better_off.map(|(it, _)| it.silence).min();
        if age_of_news.is_none() {
            self.reached_workers_at = Instant::now();
        }
        // One that died with the workers still says that it has them, until its lease runs out.
        let lacked_for = self.reached_workers_at.max(self.witness_since).elapsed();
        let cut_off =
            lacked_for > CUT_OFF_AFTER && age_of_news.is_some_and(|age| age + RENEWAL < lacked_for);
        let fit_at = (own > 0 && !cut_off).then(Instant::now);
        *self.engine.peers.view.write() =
            View { own_id: self.id, coordinators, all_heard_at, cut_off, fit_at };
        let alive = self.engine.peers.alive().into_iter();
        self.engine.driver.introduce(alive.map(|it| (it.member.name, it.member.address)).collect());
        if cut_off {
            hand_over(&self.engine, |owned| !owned.is_tied.load(Relaxed));
        }
    }

    /// Makes what runs here agree with what the roll says.
    fn obey(&mut self, roll: &Roll, owned: &[Arc<Owned>]) {
        let own = roll.queries.iter().filter(|it| it.owner == self.id);
        let mut listed: HashMap<_, _> = own.map(|it| (it.term, it)).collect();
        for owned in owned {
            match listed.remove(&owned.term) {
                None => {
                    let (driver, own) = (self.engine.driver.clone(), owned.clone());
                    self.catalog.reopen_or(owned.term, move |why| driver.stop(&own, why));
                }
                Some(query) if query.cancel_requested => self.engine.driver.cancel(owned),
                Some(_) => {}
            }
        }
        self.strays.retain(|term, _| listed.contains_key(term));
        for &term in listed.keys() {
            let waited = self.strays.entry(term).or_insert_with(Instant::now).elapsed();
            if waited > TIME_TO_RETURN && self.engine.peers.patience_with(term.query).is_none() {
                self.fail(term, orphaned());
            }
        }
    }

    /// Steps in if the query's owner is gone.
    fn rescue(&self, roll: &Roll, query: &Unfinished) {
        let owner = roll.coordinators.iter().find(|it| it.id == query.owner);
        let silence = owner.map_or(Duration::MAX, |owner| owner.silence);
        let witnessed = match owner {
            Some(owner) if !owner.gone => silence.min(self.witness_since.elapsed()),
            _ => Duration::MAX,
        };
        // Each coordinator has a turn, so that one does not adopt them all, nor all try for each.
        let alive = roll.coordinators.iter().filter(|it| it.is_alive()).map(|it| it.id);
        let (alive, number) = (alive.collect::<Vec<_>>(), query.term.query.0 as usize);
        let own_turn = alive.iter().cycle().nth(number % alive.len().max(1)) == Some(&self.id);
        let is_final = !query.recoverable || query.term.epoch == Term::LAST_EPOCH;
        let hopeless = is_final || silence > 2 * TIME_TO_RETURN;
        // A silence from before its watch rests on a clock that may be wrong, so the client gets time.
        let is_sure = is_final || self.witness_since.elapsed() > ABANDONED_AFTER;
        if hopeless && is_sure && witnessed > ABANDONED_AFTER {
            let message = "the coordinator stopped before the query ended";
            self.fail(query.term, Error::new(SqlState::ADMIN_SHUTDOWN, message));
        } else if !hopeless
            && witnessed > LEASE
            && (witnessed > ABANDONED_AFTER || self.engine.peers.is_movable(query))
            && own_turn
            && self.engine.storage.believes_catalog()
            && self.engine.driver.active_workers() > 0
        {
            self.runtime.spawn(adopt(self.engine.clone(), query.term, query.user.clone()));
        }
    }

    fn fail(&self, term: Term, error: Error) {
        let end = QueryChange::End { totals: Totals::default(), error: Some(error) };
        if self.catalog.record_now(term, end).is_ok() {
            tracing::warn!(query = %term.query, "failed a query that had no owner");
        }
    }

    /// Seats are given up here before the roll says so, and used only after it does.
    fn share_limits(&mut self, roll: &Roll) -> Result<()> {
        let limit = self.engine.driver.limits().running;
        let (wanted, others) = seats::share(roll, self.id, limit);
        if wanted > self.seats && self.seats < limit.saturating_sub(others.seats) {
            self.seats = self.catalog.take_seats(wanted, limit)?;
            self.renewed.1 = self.seats;
        }
        let usable = wanted.min(self.seats);
        let scheduled = self.engine.peers.news(|it| it.queries.keys().copied().collect::<Vec<_>>());
        let own = self.engine.driver.terms.all().into_iter().map(|it| it.term.query);
        let ahead = seats::ahead(roll, self.id, &own.chain(scheduled).collect());
        let elsewhere = Elsewhere { seats: limit - usable, ahead, ..others };
        let admitted = self.engine.driver.share_limits(elsewhere);
        self.seats = admitted.map_or(self.seats, |admitted| usable.max(admitted));
        Ok(())
    }
}
