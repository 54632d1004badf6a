//! The loop that reads the roll and acts on it, from the coordinator's start until it leaves.

use pivotwell_catalog::{Catalog, Coordinator, LEASE, QueryChange, Roll, Unfinished};
use pivotwell_protocol::{Error, Result, SqlState, Term, Totals};
use pivotwell_scheduler::Elsewhere;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::ages::Ages;
use super::{
    ABANDONED_AFTER, CUT_OFF_AFTER, News, RENEWAL, ROUND, TIME_TO_RETURN, View, seats, silences,
};
use crate::driver::Owned;
use crate::session::{Engine, adopt, orphaned};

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
                news.parkings.extend(driver.parking(query).map(|it| (query, it)));
                news.forecasts.extend(driver.forecast(query).map(|it| (query, it)));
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
                Some(Unfinished { directive: Some(it), .. }) => {
                    self.engine.driver.direct(owned, *it)
                }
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
