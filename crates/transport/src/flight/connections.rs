//! A node's connections to the peers that it calls. Each is made when it is needed, and kept for as long as
//! its use suggests.
//!
//! An idle connection sends nothing, but holds buffers at both ends, and a new one costs both a handshake. So a
//! connection is kept for a few times the longest gap that there has been between two calls to its peer. The peers
//! of a single shuffle are closed within seconds, and those of a shuffle that comes every minute stay.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;

use crate::socket::{self, LONGEST_IDLE};

/// The connections to this many peers, the most often called, are kept for [`LONGEST_IDLE`].
const FEW_PEERS: usize = 12;
const SHORTEST_IDLE: Duration = Duration::from_secs(10);
const IDLE_OVER_LONGEST_GAP: u32 = 3;
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Connections {
    /// By address. A peer is remembered for [`LONGEST_IDLE`], also after its connection has been closed.
    peers: HashMap<String, Peer>,
}

struct Peer {
    connection: Option<Connection>,
    calls: u64,
    used_at: Instant,
    /// Of those that were too long for [`SHORTEST_IDLE`].
    longest_gap: Duration,
}

impl Connections {
    /// Idle connections are closed on `sockets`, until the result is dropped.
    pub fn start(sockets: &Handle) -> Arc<Mutex<Self>> {
        let connections = Arc::default();
        sockets.spawn(sweep_often(Arc::downgrade(&connections)));
        connections
    }

    /// The connection for a call to `address`. A new one beyond the `most` closes the one that was used longest ago.
    pub fn for_call(
        &mut self,
        address: &str,
        most: usize,
        now: Instant,
        connect: impl FnOnce() -> Result<Connection, String>,
    ) -> Result<Connection, String> {
        if self.get(address).is_none() && self.open().count() >= most {
            let open = self.peers.values_mut().filter(|peer| peer.connection.is_some());
            if let Some(oldest) = open.min_by_key(|peer| peer.used_at) {
                oldest.connection = None;
            }
        }
        let new = Peer { connection: None, calls: 0, used_at: now, longest_gap: Duration::ZERO };
        let peer = self.peers.entry(address.to_owned()).or_insert(new);
        if now - peer.used_at >= SHORTEST_IDLE {
            peer.longest_gap = peer.longest_gap.max(now - peer.used_at);
        }
        (peer.calls, peer.used_at) = (peer.calls + 1, now);
        let connection = peer.connection.take().map_or_else(connect, Ok)?;
        Ok(peer.connection.insert(connection).clone())
    }

    pub fn get(&self, address: &str) -> Option<&Connection> {
        self.peers.get(address)?.connection.as_ref()
    }

    pub fn open(&self) -> impl Iterator<Item = &String> {
        self.peers.iter().filter(|(_, peer)| peer.connection.is_some()).map(|(address, _)| address)
    }

    /// Makes the next call connect afresh. Calls that have begun keep the old connection.
    pub fn close_if(&mut self, address: &str, is_stale: impl FnOnce(&Connection) -> bool) {
        if let Some(peer) = self.peers.get_mut(address) {
            peer.connection.take_if(|connection| is_stale(connection));
        }
    }

    fn sweep(&mut self, now: Instant) {
        for peer in self.peers.values_mut() {
            if peer.connection.as_ref().is_some_and(Connection::has_call) {
                peer.used_at = now;
            }
        }
        self.peers.retain(|_, peer| now - peer.used_at < LONGEST_IDLE);
        let mut open: Vec<_> =
            self.peers.values_mut().filter(|it| it.connection.is_some()).collect();
        open.sort_unstable_by_key(|peer| std::cmp::Reverse(peer.calls));
        for peer in open.into_iter().skip(FEW_PEERS) {
            if now - peer.used_at >= SHORTEST_IDLE.max(peer.longest_gap * IDLE_OVER_LONGEST_GAP) {
                peer.connection = None;
            }
        }
    }
}

async fn sweep_often(connections: Weak<Mutex<Connections>>) {
    loop {
        tokio::time::sleep(TIME_BETWEEN_SWEEPS).await;
        let Some(connections) = connections.upgrade() else { return };
        connections.lock().sweep(Instant::now());
    }
}

/// A channel that counts the pieces of all its responses as they arrive. So a slow link is not
/// taken for silence, either within a large frame or while one reply queues behind another.
#[derive(Clone)]
pub(super) struct Connection {
    channel: Channel,
    pub arrivals: Arc<AtomicU64>,
    /// The count of arrivals at which a call last met silence, and when the first one did so.
    first_silence: Arc<Mutex<Option<(u64, Instant)>>>,
    pub made_at: Instant,
}

impl Connection {
    /// It connects at its first call, and its work runs on the runtime that calls this.
    pub fn to(address: &str) -> Result<Self, String> {
        let channel = socket::connect(address).map_err(|it| it.message)?;
        let (arrivals, first_silence) = Default::default();
        Ok(Self { channel, arrivals, first_silence, made_at: Instant::now() })
    }

    /// Returns how long ago a call first met silence with nothing having arrived since.
    pub fn note_silence(&self, arrivals: u64) -> Duration {
        let mut first = self.first_silence.lock();
        first.take_if(|(then, _)| *then != arrivals);
        first.get_or_insert((arrivals, Instant::now())).1.elapsed()
    }

    /// Each call holds a clone.
    fn has_call(&self) -> bool {
        Arc::strong_count(&self.arrivals) > 1
    }
}

impl Service<http::Request<Body>> for Connection {
    type Response = http::Response<Body>;
    type Error = tonic::transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.channel.poll_ready(cx)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let arrivals = Arc::clone(&self.arrivals);
        let watch = move |body: Body| {
            Body::new(body.map_frame(move |frame| {
                arrivals.fetch_add(1, Ordering::Relaxed);
                frame
            }))
        };
        self.channel.call(request).map_ok(|response| response.map(watch)).boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its connections are never used, so none of them dials.
    struct Node {
        connections: Connections,
        began: Instant,
    }

    impl Node {
        fn new() -> Self {
            Self { connections: Connections::default(), began: Instant::now() }
        }

        fn call(&mut self, peers: std::ops::Range<u16>, second: u64) -> Vec<Connection> {
            let now = self.began + Duration::from_secs(second);
            let call = |port| {
                let address = format!("127.0.0.1:{port}");
                self.connections.for_call(&address, 150, now, || Connection::to(&address)).unwrap()
            };
            peers.map(call).collect()
        }

        fn open_at(&mut self, second: u64) -> usize {
            self.connections.sweep(self.began + Duration::from_secs(second));
            self.connections.open().count()
        }
    }

    #[tokio::test]
    async fn the_peers_of_one_shuffle_are_closed_and_those_that_are_called_often_or_now_stay() {
        let mut node = Node::new();
        node.call(1..4, 0);
        node.call(1..101, 0);
        let long_calls = node.call(101..121, 0);
        assert_eq!(node.open_at(5), 120);
        node.open_at(15);
        let is_open = |port| node.connections.get(&format!("127.0.0.1:{port}")).is_some();
        assert!((1..4).chain(101..121).all(is_open));
        drop(long_calls);
        assert_eq!([node.open_at(30), node.open_at(320)], [FEW_PEERS, 0]);
    }

    #[tokio::test]
    async fn the_peers_of_a_shuffle_that_comes_again_stay_for_the_next() {
        let mut node = Node::new();
        node.call(1..101, 0);
        assert_eq!(node.open_at(20), FEW_PEERS);
        node.call(1..101, 60);
        assert_eq!([node.open_at(200), node.open_at(250)], [100, FEW_PEERS]);
    }

    #[tokio::test]
    async fn no_more_than_the_most_are_open() {
        let mut node = Node::new();
        node.call(1..101, 0);
        node.call(101..251, 1);
        assert_eq!(node.open_at(1), 150);
        assert!(node.connections.get("127.0.0.1:100").is_none());
    }
}
