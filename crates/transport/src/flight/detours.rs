//! What a node knows of its links, and how it finds a way round a broken one.
//!
//! A link is trusted until a call over it meets silence or breaks. From then on one task looks after
//! it, for all calls and all queries, until the peer answers directly again:
//!
//! ```text
//!   ping the peer ------------------------------------------------> it answers: Direct
//!        ask 3 workers to ping it, then 6 more, then the coordinators -> one has: Via
//!                                                                       none has: NoWay
//! ```
//!
//! A detour has one hop, and a node that is asked for one never looks for another.
//!
//! Load can look like a broken link, and asking others adds to the load. These rules keep that from
//! feeding itself:
//!
//! - Before it asks anybody, a node knocks at the peer's machine. If that answers, the peer is only
//!   late, and is waited for. The more peers are in doubt, the longer. Others are asked about few late peers at once.
//! - A detour is taken only after a whole patience without a byte, or once the link is [known to be cut](verdict).
//! - The direct ping's head start grows with how late such pings have lately been answered.
//! - Links that no call waits for are checked by knocks, which need nothing of the peer's process.
//! - Unless a call waits, only a few links are pinged again at once, and a node repeats its searches
//!   at one rate however many of its links are broken.

use std::collections::{BTreeSet, HashMap};
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use pivotwell_protocol::LinkHealth;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout, timeout_at};

use super::client::{CONNECTING_AT_ONCE, DOUBT_AFTER, Trouble};
use super::{Client, verdict};
use crate::socket;

/// The direct ping is at least this far ahead of any other, so that a peer which is only busy wins the race.
const HEAD_START: Duration = Duration::from_millis(100);
/// How many workers are asked in each wave, and how long they have until the next.
const WAVES: [(usize, Duration); 2] =
    [(3, Duration::from_millis(150)), (6, Duration::from_millis(250))];
/// A round takes at least this long, and for a peer that seems dead ever longer.
const SHORTEST_ROUND: Duration = Duration::from_secs(1);
const LONGEST_ROUND: Duration = Duration::from_secs(8);
/// A detour through a worker is checked at most this often, unless a call fails on it.
const DETOUR_LASTS: Duration = Duration::from_secs(8);
/// A peer that seems dead, and that nobody has called for this long, is forgotten.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// Links seldom break alone, so a broken one has all others checked, at most this often.
const TIME_BETWEEN_SURVEYS: Duration = Duration::from_secs(5);

const RETRIES_AT_ONCE: usize = 16;
/// More peers than this in doubt at once are a sign of load.
const FEW_PEERS: usize = 4;
const LATENESS_HALF_LIFE: Duration = Duration::from_secs(10);
/// The lateness is a mean of about so many pings, so one short cut hardly moves it.
const LATENESS_SAMPLES: u32 = 8;

/// How a peer can be reached.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Way {
    Direct,
    Worker(String),
    Coordinator(String),
    /// Unless `isolated`, others have tried too, or there is nobody to ask.
    None {
        isolated: bool,
    },
}

#[derive(Default)]
pub(super) struct Links {
    workers: Vec<String>,
    coordinators: BTreeSet<String>,
    /// Each has a task that looks after it.
    doubted: HashMap<String, (Arc<Link>, Instant)>,
    /// What the coordinators are to be told, and when it was last found true.
    news: HashMap<String, (LinkHealth, Instant)>,
    searches: usize,
    /// Of the last survey, or of the next if one is planned.
    survey_at: Option<Instant>,
    lateness: Lateness,
    retries: AtOnce<RETRIES_AT_ONCE>,
    late_searches: AtOnce<FEW_PEERS>,
}

/// How long doubted peers that were well have lately taken to answer, and when the last one did.
#[derive(Default)]
struct Lateness(Option<(Duration, Instant)>);

impl Lateness {
    fn at(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(mean, at)| {
            mean.mul_f64(0.5_f64.powf((now - at).div_duration_f64(LATENESS_HALF_LIFE)))
        })
    }

    fn observe(&mut self, wait: Duration, now: Instant) {
        self.0 = Some(((self.at(now) * (LATENESS_SAMPLES - 1) + wait) / LATENESS_SAMPLES, now));
    }

    fn head_start(&self, now: Instant) -> Duration {
        HEAD_START.max(4 * self.at(now))
    }
}

struct AtOnce<const MOST: usize>(Arc<Semaphore>);

impl<const MOST: usize> Default for AtOnce<MOST> {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MOST)))
    }
}

#[derive(Default)]
struct Link {
    /// With when it was found.
    way: watch::Sender<Option<(Way, Instant)>>,
    search_again: Notify,
}

impl Way {
    pub fn via(&self) -> Option<&str> {
        match self {
            Self::Worker(via) | Self::Coordinator(via) => Some(via),
            Self::Direct | Self::None { .. } => None,
        }
    }

    fn health(&self) -> LinkHealth {
        match self {
            Self::Direct => LinkHealth::Direct,
            Self::Worker(_) => LinkHealth::Detoured,
            Self::Coordinator(_) => LinkHealth::Unreachable,
            Self::None { isolated: false } => LinkHealth::PeerIsolated,
            Self::None { isolated: true } => LinkHealth::SelfIsolated,
        }
    }
}

impl Links {
    fn way_to(&self, peer: &str) -> Option<Way> {
        Some(self.doubted.get(peer)?.0.way.borrow().as_ref()?.0.clone())
    }

    /// Whether the way over `link` should be sought again though no call asks. The links in doubt
    /// share two searches in each patience, which itself grows with the cluster.
    fn is_stale(&self, link: &Link) -> bool {
        let share = socket::patience() / 2 * self.doubted.len() as u32;
        link.way.borrow().as_ref().is_none_or(|(way, found_at)| match way {
            Way::Worker(_) => found_at.elapsed() >= share.max(DETOUR_LASTS),
            _ => found_at.elapsed() >= share,
        })
    }

    /// How long a knock has before others are asked.
    fn wait_for_knock(&self) -> Duration {
        (HEAD_START * self.doubted.len().div_ceil(FEW_PEERS) as u32).min(socket::patience() / 2)
    }

    /// How long a peer whose machine answers has before others are asked. One such may be behind a
    /// proxy that passes nothing on, but several are a sign of load.
    fn wait_for_late_peer(&self) -> Duration {
        socket::patience() / 2 * self.doubted.len() as u32
    }

    fn note(&mut self, peer: &str, way: &Way) {
        // Until it has been told of other workers, it cannot say that none of them would do.
        let health = match way.health() {
            LinkHealth::Unreachable if self.workers.is_empty() => LinkHealth::Detoured,
            health => health,
        };
        let before = self.news.get(peer).map_or(LinkHealth::Direct, |news| news.0);
        if health != before {
            tracing::info!(peer, ?health, via = way.via(), "a link has changed");
        }
        if health != LinkHealth::Direct || health != before {
            self.news.insert(peer.to_owned(), (health, Instant::now()));
        }
    }
}

impl Client {
    /// The workers that it may ask for a detour.
    pub fn set_detours(&self, workers: Vec<String>) {
        self.links.lock().workers = workers;
    }

    /// A coordinator that this node has `joined` is its detour of last resort.
    pub fn set_coordinator(&self, address: &str, joined: bool) {
        let coordinators = &mut self.links.lock().coordinators;
        match joined {
            true => coordinators.insert(address.to_owned()),
            false => coordinators.remove(address),
        };
    }

    /// What has been found of links since `told`, which is moved on. A broken link is found so again
    /// every few seconds.
    pub fn link_news(&self, told: &mut Option<Instant>) -> Vec<(String, LinkHealth)> {
        let mut links = self.links.lock();
        let since = told.replace(Instant::now());
        links.news.retain(|_, (_, at)| at.elapsed() < FORGOTTEN_AFTER);
        let news = links.news.iter().filter(|(_, (_, at))| Some(*at) >= since);
        news.map(|(peer, (health, _))| (peer.clone(), *health)).collect()
    }

    /// Whether `peer` was last found not to answer directly.
    pub fn is_broken(&self, peer: &str) -> bool {
        self.links.lock().way_to(peer).is_some()
    }

    /// Whether `peer` has been silent for too long, and has not answered directly since.
    pub(super) fn is_doubted(&self, peer: &str) -> bool {
        self.links.lock().doubted.contains_key(peer)
    }

    /// The node that calls to `peer` should go through.
    pub(super) fn detour_to(&self, peer: &str) -> Option<String> {
        self.links.lock().way_to(peer)?.via().map(str::to_owned)
    }

    #[cfg(test)]
    pub(super) fn has_surveyed(&self) -> bool {
        self.links.lock().survey_at.is_some()
    }

    pub(super) fn knows_others(&self) -> bool {
        let links = self.links.lock();
        !links.workers.is_empty() || !links.coordinators.is_empty()
    }

    /// Has the link looked after. If no way was found before, one is sought again at once.
    pub(super) fn doubt(&self, peer: &str) {
        let link = self.doubted(peer);
        if matches!(*link.way.borrow(), Some((Way::None { .. }, _))) {
            link.search_again.notify_one();
        }
    }

    /// The way to `peer`, as found at some time after `since`.
    pub(super) async fn find_way(&self, peer: &str, since: Instant) -> Way {
        let is_fresh = |found: &Option<(Way, Instant)>| {
            found.as_ref().is_some_and(|(way, at)| *way == Way::Direct || *at >= since)
        };
        let link = self.doubted(peer);
        let mut way = link.way.subscribe();
        if way.borrow().is_some() && !is_fresh(&way.borrow()) {
            link.search_again.notify_one();
        }
        let found = way.wait_for(is_fresh).await.ok().and_then(|found| found.clone());
        found.map_or(Way::Direct, |(way, _)| way)
    }

    fn doubted(&self, peer: &str) -> Arc<Link> {
        let mut links = self.links.lock();
        let (link, called_at) = links.doubted.entry(peer.to_owned()).or_insert_with(|| {
            let link = Arc::<Link>::default();
            self.sockets.spawn(self.clone().look_after(peer.to_owned(), link.clone()));
            (link, Instant::now())
        });
        *called_at = Instant::now();
        link.clone()
    }

    /// Checks the links to these peers, so that all the silent ones are found in the time of one.
    pub fn probe(&self, peers: Vec<String>) {
        let client = self.clone();
        let check = move |peer: String| {
            let client = client.clone();
            async move {
                if !client.is_doubted(&peer)
                    && timeout(DOUBT_AFTER, socket::knock(&peer)).await.is_err()
                {
                    client.doubt(&peer);
                }
            }
        };
        self.sockets.spawn(stream::iter(peers).for_each_concurrent(CONNECTING_AT_ONCE, check));
    }

    async fn look_after(self, peer: String, link: Arc<Link>) {
        let (mut way, mut length) = (Way::Direct, SHORTEST_ROUND);
        let (retries, mut is_awaited) = (self.links.lock().retries.0.clone(), true);
        let late_searches = self.links.lock().late_searches.0.clone();
        for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
            let turn = tokio::select! {
                biased;
                () = std::future::ready(()), if is_awaited => None,
                turn = retries.acquire() => turn.ok(),
                () = link.search_again.notified() => { is_awaited = true; None }
            };
            let began = Instant::now();
            let answers =
                self.ping(&peer).map(|outcome| (outcome.is_ok(), turn).0).boxed().shared();
            let ping_ends_as = async |wanted| {
                if answers.clone().await != wanted {
                    pending::<()>().await;
                }
            };
            let round = async {
                if is_awaited || self.links.lock().is_stale(&link) {
                    let head_start = self.links.lock().lateness.head_start(began);
                    let _ = timeout(head_start, ping_ends_as(false)).await;
                    let wait = self.links.lock().wait_for_knock();
                    let mut is_only_late = self.knows_others()
                        && matches!(timeout(wait, socket::knock(&peer)).await, Ok(Ok(())));
                    let mut turn = None;
                    if is_only_late {
                        let until = began + self.links.lock().wait_for_late_peer();
                        let _ = timeout_at(until.into(), ping_ends_as(false)).await;
                        turn = late_searches.acquire().await.ok();
                    }
                    let found = self.search(&peer, &[]).await;
                    drop(turn);
                    if let Some(via) = found.via().filter(|_| !is_only_late && way == Way::Direct) {
                        let knock = || socket::knock(&peer).map(|it| it.is_ok());
                        let ping = || self.ping_through(via, &peer).map(|it| it.is_ok());
                        is_only_late = !verdict::is_cut(knock, ping).await;
                    }
                    // Only a link that is known to be cut is left before a whole patience has passed without a byte.
                    if is_only_late || found.via().is_none() {
                        ping_ends_as(false).await;
                    }
                    way = found;
                    self.publish(&link, &way, is_only_late);
                }
                self.links.lock().note(&peer, &way);
                let seems_dead = way == Way::None { isolated: false };
                length = if seems_dead { LONGEST_ROUND.min(length * 2) } else { SHORTEST_ROUND };
                let rest =
                    ping_ends_as(false).then(|()| sleep(length.saturating_sub(began.elapsed())));
                is_awaited = tokio::select! {
                    () = rest => false,
                    () = link.search_again.notified() => true,
                };
            };
            let healed = tokio::select! {
                () = ping_ends_as(true) => true,
                () = round => false,
            };
            let mut links = self.links.lock();
            if healed && is_first {
                links.lateness.observe(began.elapsed(), Instant::now());
            }
            let unwanted =
                links.doubted.get(&peer).is_none_or(|it| it.1.elapsed() > FORGOTTEN_AFTER);
            if healed || unwanted && way == (Way::None { isolated: false }) {
                links.doubted.remove(&peer);
                links.note(&peer, &Way::Direct);
                link.way.send_replace(Some((Way::Direct, Instant::now())));
                return;
            }
        }
    }

    fn publish(&self, link: &Link, way: &Way, is_only_late: bool) {
        let is_new = link.way.send_replace(Some((way.clone(), Instant::now()))).is_none();
        let mut links = self.links.lock();
        let now = Instant::now();
        let is_planned = links.survey_at.is_some_and(|at| at > now);
        if is_new && !is_only_late && !is_planned && *way != (Way::None { isolated: false }) {
            let at = links.survey_at.map_or(now, |last| now.max(last + TIME_BETWEEN_SURVEYS));
            links.survey_at = Some(at);
            self.sockets.spawn(self.clone().survey(at));
        }
    }

    async fn survey(self, at: Instant) {
        tokio::time::sleep_until(at.into()).await;
        let mut peers = BTreeSet::from_iter(self.connected());
        let links = self.links.lock();
        peers.extend(links.workers.iter().cloned());
        self.probe(peers.difference(&links.coordinators).cloned().collect());
    }

    /// The first node, other than those to `avoid`, to say that `peer` answers it.
    pub(super) async fn search(&self, peer: &str, avoid: &[String]) -> Way {
        let (mut workers, coordinators, is_alone) = {
            let mut links = self.links.lock();
            let turn = links.searches % links.workers.len().max(1);
            links.searches += 1;
            let (later, first) = links.workers.split_at(turn);
            let is_alone =
                links.coordinators.is_empty() && links.workers.iter().all(|it| it == peer);
            let usable = |via: &&String| *via != peer && !avoid.contains(via);
            let workers = first.iter().chain(later).filter(usable);
            let workers = workers.filter(|via| links.way_to(via).is_none());
            let coordinators = links.coordinators.iter().filter(usable);
            (
                workers.cloned().map(Way::Worker).collect::<Vec<_>>().into_iter(),
                coordinators.cloned().map(Way::Coordinator).collect::<Vec<_>>(),
                is_alone,
            )
        };
        let waves = WAVES.map(|(count, wait)| (workers.by_ref().take(count).collect(), wait));
        let (mut asked, mut isolated) = (FuturesUnordered::new(), !is_alone);
        for (wave, wait) in waves.into_iter().chain([(coordinators, socket::patience() * 2)]) {
            asked.extend(wave.into_iter().map(async |way: Way| {
                let outcome = self.ping_through(way.via().unwrap_or_default(), peer).await;
                outcome.map(|()| way)
            }));
            let first_way = async {
                while let Some(outcome) = asked.next().await {
                    match outcome {
                        Ok(way) => return Some(way),
                        Err(trouble) => isolated &= !matches!(trouble, Trouble::DeadEnd(_)),
                    }
                }
                None
            };
            if let Ok(Some(way)) = timeout(wait, first_way).await {
                return way;
            }
        }
        Way::None { isolated }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn m3_late_answers_lengthen_the_head_start_for_a_while() {
        let (mut lateness, now) = (Lateness::default(), Instant::now());
        assert_eq!(lateness.head_start(now), HEAD_START);
        (0..20).for_each(|_| lateness.observe(Duration::from_secs(1), now));
        assert!(lateness.head_start(now) > Duration::from_secs(3));
        assert_eq!(lateness.head_start(now + Duration::from_secs(60)), HEAD_START);
    }

    #[test]
    fn m8_the_more_links_are_broken_the_more_seldom_each_is_searched_again() {
        let (mut links, link) = (Links::default(), Arc::<Link>::default());
        let found_at = Instant::now() - socket::patience();
        link.way.send_replace(Some((Way::None { isolated: false }, found_at)));
        let mut is_stale_among = |count: u32| {
            links.doubted.extend((0..count).map(|it| (it.to_string(), (link.clone(), found_at))));
            links.is_stale(&link)
        };
        assert_eq!([is_stale_among(1), is_stale_among(1000)], [true, false]);
    }
}
