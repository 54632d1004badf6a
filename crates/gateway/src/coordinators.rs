//! Watches the coordinators, and says which a session should go to and when it should leave one.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pivotwell_listener::postgres::{ALPN, request_packet};
use pivotwell_listener::{Dialled, dial};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;

use crate::contract::{Condition, PROBE, Status, ToGateway, decode};
use crate::frames::{HEADER_BYTES, Incoming};

/// Silence is counted in ticks, so that a pause of the gateway is not blamed on a coordinator.
const TICK: Duration = Duration::from_millis(100);
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// By now the other coordinators have given up its transactions' files.
const LOST_AFTER: Duration = Duration::from_secs(10);
/// Coordinators get their workers or their catalog back at about the same time. Sessions wait so long
/// for their own, before they move to the one that said so first.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(2);
const LONGEST_STATUS_BYTES: usize = 1 << 10;

pub struct Coordinators {
    addresses: Vec<(String, u16)>,
    authority: Option<PathBuf>,
    health: watch::Sender<Vec<Health>>,
    turn: AtomicUsize,
}

#[derive(Clone, Debug, PartialEq)]
enum Health {
    Answering(Status),
    /// It has been ready for less than [`TIME_TO_FOLLOW`].
    NewlyReady(Status),
    Silent,
    /// Silent for long.
    Lost,
    /// Nothing listens at its address.
    Gone,
    /// With why the probe has failed.
    Unreachable(String),
}

/// The coordinator that has a session.
#[derive(Clone, Copy)]
pub struct Host {
    pub index: usize,
    pub id: u64,
}

/// What a move would cost a session now.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Cost {
    Nothing,
    /// A write would begin again.
    Time,
    /// Its client would get an error.
    Loss,
}

#[derive(Debug, PartialEq)]
pub enum Advice {
    Stay,
    Leave,
    /// Its process has ended, though its last replies may be unread.
    Died,
    Crashed,
}

pub struct Watcher(watch::Receiver<Vec<Health>>);

impl Coordinators {
    pub fn new(addresses: &[String], authority: Option<PathBuf>) -> Result<Self> {
        let split = |address: &String| {
            let parts = address.rsplit_once(':').and_then(|(host, port)| {
                Some((host.trim_matches(['[', ']']).to_owned(), port.parse().ok()?))
            });
            let message = format!("the coordinator's address \"{address}\" is not HOST:PORT");
            parts.ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
        };
        Ok(Self {
            health: watch::Sender::new(vec![Health::Silent; addresses.len()]),
            addresses: addresses.iter().map(split).collect::<Result<_>>()?,
            authority,
            turn: AtomicUsize::new(0),
        })
    }

    pub fn watcher(&self) -> Watcher {
        Watcher(self.health.subscribe())
    }

    /// Waits until one takes sessions. The fit ones take turns.
    pub async fn choose(&self) -> usize {
        let (mut watcher, turn) = (self.watcher(), self.turn.fetch_add(1, Relaxed));
        loop {
            for wanted in [Condition::Ready, Condition::Unfit] {
                let all = self.health.borrow();
                let fit = Vec::from_iter((0..all.len()).filter(|&it| all[it].is(wanted)));
                if !fit.is_empty() {
                    return fit[turn % fit.len()];
                }
            }
            watcher.changed().await;
        }
    }

    /// Connects, and sends a startup packet.
    pub async fn call(&self, index: usize, code: u16, body: &[u8]) -> io::Result<Dialled> {
        let ((host, port), authority) = (&self.addresses[index], self.authority.as_deref());
        let mut socket = dial(host, *port, authority.is_some(), authority, ALPN).await?;
        socket.write_all(&request_packet(code, body)).await?;
        socket.flush().await.map(|()| socket)
    }

    pub fn unavailable(&self) -> Error {
        let health = self.health.borrow();
        let each = self.addresses.iter().zip(health.iter());
        let each =
            each.map(|((host, port), health)| format!("{host}:{port}: {}.", health.describe()));
        Error::new(
            SqlState::CANNOT_CONNECT_NOW,
            "the gateway finds no coordinator to serve the session",
        )
        .with_detail(each.collect::<Vec<_>>().join(" "))
    }

    /// Never returns.
    pub async fn watch(&self) {
        futures::future::join_all((0..self.addresses.len()).map(|it| self.watch_one(it))).await;
    }

    async fn watch_one(&self, index: usize) {
        let silent_ticks = AtomicUsize::new(0);
        // A connection that has been silent is replaced, since TCP may take long to notice a healing.
        let count_silence = async || loop {
            tokio::time::sleep(TICK).await;
            let silence = TICK * (silent_ticks.fetch_add(1, Relaxed) as u32 + 1);
            if silence.as_millis().is_multiple_of(SILENT_AFTER.as_millis()) {
                return if silence < LOST_AFTER { Health::Silent } else { Health::Lost };
            }
        };
        let mut ready_since = Instant::now();
        loop {
            let probing = self.probe(index, &silent_ticks, &mut ready_since);
            let failure = tokio::select! {
                health = count_silence() => Some(health),
                outcome = probing => outcome.err().map(|cause| match cause.kind() {
                    io::ErrorKind::ConnectionRefused => Health::Gone,
                    _ => Health::Unreachable(cause.to_string()),
                }),
            };
            if let Some(health) = failure {
                self.note(index, health);
                tokio::time::sleep(TICK).await;
            }
        }
    }

    /// A coordinator ends each probe after a minute, so one that has been answered is no failure.
    async fn probe(
        &self,
        index: usize,
        silent_ticks: &AtomicUsize,
        ready_since: &mut Instant,
    ) -> io::Result<()> {
        let (mut socket, mut incoming) = (self.call(index, PROBE, &[]).await?, Incoming::default());
        let mut outcome = Err(io::Error::other("it does not answer as a coordinator's SQL port"));
        while incoming.fill(&mut socket).await.is_ok() {
            while let Some(message) = incoming.message(LONGEST_STATUS_BYTES).transpose() {
                let Ok(ToGateway::Status(status)) =
                    message.and_then(|it| decode(&it[HEADER_BYTES..]))
                else {
                    return outcome;
                };
                silent_ticks.store(0, Relaxed);
                let was_ready = self.health.borrow()[index].is(Condition::Ready);
                let now = Instant::now();
                if !was_ready {
                    *ready_since = now;
                }
                let is_new = now - *ready_since < TIME_TO_FOLLOW;
                let health = match status.condition {
                    Condition::Ready if is_new => Health::NewlyReady(status),
                    _ => Health::Answering(status),
                };
                self.note(index, health);
                outcome = Ok(());
            }
        }
        outcome
    }

    fn note(&self, index: usize, health: Health) {
        let changes =
            |all: &mut Vec<_>| std::mem::replace(&mut all[index], health.clone()) != health;
        if self.health.send_if_modified(changes) {
            let (host, port) = &self.addresses[index];
            tracing::info!("coordinator {host}:{port}: {}", health.describe());
        }
    }
}

impl Health {
    fn is(&self, condition: Condition) -> bool {
        matches!(self, Self::Answering(it) | Self::NewlyReady(it) if it.condition == condition)
    }

    fn describe(&self) -> &str {
        match self {
            Self::Answering(status) => match status.condition {
                Condition::Ready => "it is ready",
                Condition::Unfit => "it lacks the catalog or the workers",
                Condition::Draining => "it is shutting down",
                Condition::Crashing => "it has crashed",
            },
            Self::NewlyReady(_) => "it has just become ready",
            Self::Silent => "it does not answer",
            Self::Lost => "it has not answered for long",
            Self::Gone => "nothing listens there",
            Self::Unreachable(cause) => cause,
        }
    }
}

impl Watcher {
    pub async fn changed(&mut self) {
        // The sender lives as long as any session.
        let _ = self.0.changed().await;
    }

    pub fn advice(&self, host: Host, cost: Cost) -> Advice {
        let all = self.0.borrow();
        let worth = match &all[host.index] {
            Health::Gone => return Advice::Died,
            Health::Answering(it) | Health::NewlyReady(it) if it.coordinator > host.id => {
                return Advice::Died;
            }
            Health::Answering(status) => match status.condition {
                Condition::Ready => return Advice::Stay,
                Condition::Crashing => return Advice::Crashed,
                Condition::Draining => Cost::Nothing,
                Condition::Unfit => Cost::Time,
            },
            Health::NewlyReady(_) => return Advice::Stay,
            Health::Silent | Health::Unreachable(_) => Cost::Time,
            Health::Lost => Cost::Loss,
        };
        let may_follow = all[host.index].is(Condition::Unfit);
        let is_only_earlier = |it: &Health| may_follow && matches!(it, Health::NewlyReady(_));
        let has_better = all.iter().any(|it| it.is(Condition::Ready) && !is_only_earlier(it));
        if has_better && cost <= worth { Advice::Leave } else { Advice::Stay }
    }

    /// Completes when a session should no longer wait to be let in there.
    pub async fn until_hopeless(mut self, index: usize) {
        while self.advice(Host { index, id: u64::MAX }, Cost::Time) == Advice::Stay {
            self.changed().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_leaves_only_for_a_better_coordinator_and_at_a_fitting_cost() {
        let up = |coordinator, condition| Health::Answering(Status { coordinator, condition });
        let advice = |own, other, cost| {
            Watcher(watch::channel(vec![own, other]).1).advice(Host { index: 0, id: 1 }, cost)
        };
        let ready = || up(2, Condition::Ready);
        assert_eq!(advice(Health::Silent, ready(), Cost::Time), Advice::Leave);
        assert_eq!(advice(Health::Silent, ready(), Cost::Loss), Advice::Stay);
        assert_eq!(advice(Health::Lost, ready(), Cost::Loss), Advice::Leave);
        assert_eq!(advice(Health::Lost, Health::Gone, Cost::Nothing), Advice::Stay);
        assert_eq!(advice(up(1, Condition::Draining), ready(), Cost::Nothing), Advice::Leave);
        assert_eq!(advice(up(1, Condition::Draining), ready(), Cost::Time), Advice::Stay);
        let first = || Health::NewlyReady(Status { coordinator: 2, condition: Condition::Ready });
        assert_eq!(advice(up(1, Condition::Unfit), first(), Cost::Nothing), Advice::Stay);
        assert_eq!(advice(up(1, Condition::Unfit), ready(), Cost::Time), Advice::Leave);
        assert_eq!(advice(Health::Silent, first(), Cost::Time), Advice::Leave);
        assert_eq!(advice(up(3, Condition::Ready), Health::Gone, Cost::Loss), Advice::Died);
    }

    #[tokio::test]
    async fn a_coordinator_is_newly_ready_even_if_no_probe_saw_it_unfit() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let all = Coordinators::new(&[listener.local_addr().unwrap().to_string()], None).unwrap();
        let status = || Status { coordinator: 1, condition: Condition::Ready };
        let answering = async {
            let mut socket = listener.accept().await.unwrap().0;
            let reply = crate::contract::control(&ToGateway::Status(status()));
            socket.write_all(&reply).await.unwrap();
            socket.shutdown().await.map(|()| socket)
        };
        let (ticks, mut long_ago) = (AtomicUsize::new(0), Instant::now() - TIME_TO_FOLLOW);
        tokio::try_join!(all.probe(0, &ticks, &mut long_ago), answering).unwrap();
        assert_eq!(all.health.borrow()[0], Health::NewlyReady(status()));
    }
}
