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
mod rounds;
mod seats;
mod silences;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use pivotwell_catalog::{Coordinator, LEASE, Roll, Unfinished};
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::{Costs, Error, QueryId, Result, SqlState, Totals};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use self::ages::{Ages, QueryStarts};
pub use self::rounds::{drain, leave, retire, start};
use crate::driver::Parking;
use crate::session::{Amounts, SessionRow, Signal};

/// How long an adopted query waits for its client, or for a reminder from it.
pub const TIME_TO_RETURN: Duration = Duration::from_secs(30);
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
    forecasts: HashMap<QueryId, Forecast>,
    parkings: HashMap<QueryId, Parking>,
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

    pub fn forecast_of(&self, query: QueryId) -> Option<Forecast> {
        self.news(|news| news.forecasts.get(&query).cloned()).into_iter().next()
    }

    pub fn parking_of(&self, query: QueryId) -> Option<Parking> {
        self.news(|news| news.parkings.get(&query).cloned()).into_iter().next()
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

/// The refusal of work that has not begun, and so can safely be sent to another coordinator.
pub fn draining() -> Error {
    Error::new(
        SqlState::CANNOT_CONNECT_NOW,
        "the coordinator is shutting down, and takes no new work",
    )
    .with_hint("Connect to another coordinator, or through a gateway.")
}
