//! Fetches replies over one shared connection to each holder.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{FlightData, Ticket};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pivotwell_exchange::{Frame, OutputStore, Remote, Request};
use pivotwell_protocol::{Error, Failure, Route, SqlState, Waypoint};
use tokio::runtime::Handle;
use tonic::{Code, Status, Streaming};

use super::call::{Call, NoReply};
use super::connections::{Connection, Connections};
use super::detours::Links;
use super::shared::SharedReplies;
use super::{MAX_MESSAGE_BYTES, Traffic, Wanted};
use crate::{reason_for, socket};

/// A first packet to a peer can take long, so connections that will be needed are made together.
pub(super) const CONNECTING_AT_ONCE: usize = 128;
/// Silence is counted in these.
const INTERVAL: Duration = Duration::from_millis(50);
/// A little longer than a server ever leaves a client without a message.
pub(super) const DOUBT_AFTER: Duration = Duration::from_millis(300);
/// Marks the statuses that a server means, as against those that gRPC makes of a broken connection.
const MEANT: &str = "pivotwell-meant";

/// Cheap to clone. Its streams may be polled on any runtime.
#[derive(Clone)]
pub struct Client {
    pub(super) sockets: Handle,
    connections: Arc<Mutex<Connections>>,
    most_connections: usize,
    pub(super) links: Arc<Mutex<Links>>,
    /// The bytes that it has fetched for other nodes.
    pub(super) forwarded: Arc<AtomicU64>,
    /// The late holders whose outputs are waited for, and until when.
    awaited: Arc<Mutex<HashMap<String, Instant>>>,
    pub traffic: Arc<Traffic>,
    pub(super) shared: Option<Arc<SharedReplies>>,
}

impl Client {
    /// Connections and deadlines run on `sockets`, which should never be kept busy for long.
    pub fn new(sockets: Handle) -> Self {
        let (links, forwarded, awaited) = Default::default();
        let connections = Connections::start(&sockets);
        let (most_connections, traffic) = (usize::MAX, Arc::default());
        Self {
            sockets,
            connections,
            most_connections,
            links,
            forwarded,
            awaited,
            traffic,
            shared: None,
        }
    }

    pub fn counting(self, traffic: Arc<Traffic>) -> Self {
        Self { traffic, ..self }
    }

    /// Has it keep the replies that it fetches along a route, in a part of a worker's `budget`.
    pub fn sharing(self, store: OutputStore, budget: pivotwell_protocol::Bytes) -> Self {
        Self { shared: Some(Arc::new(SharedReplies::new(store, budget))), ..self }
    }

    /// Beyond this many, a new connection closes the one that has been idle for longest.
    pub fn keeping(self, most_connections: usize) -> Self {
        Self { most_connections, ..self }
    }

    /// Has calls for the outputs of these holders go on trying. That lasts long enough after a holder's
    /// return for the calls that met its silence to have been made again.
    pub fn await_holders(&self, holders: Vec<String>) {
        let (mut awaited, now) = (self.awaited.lock(), Instant::now());
        awaited.retain(|_, until| now < *until);
        awaited.extend(holders.into_iter().map(|holder| (holder, now + 2 * socket::patience())));
    }

    pub(super) fn is_awaited(&self, holder: &str) -> bool {
        self.awaited.lock().get(holder).is_some_and(|until| Instant::now() < *until)
    }

    pub fn forwarded_bytes(&self) -> u64 {
        self.forwarded.load(Ordering::Relaxed)
    }

    pub(super) fn call(
        &self,
        holder: &str,
        wanted: &Wanted<'_>,
        route: &[Waypoint],
    ) -> BoxStream<'static, Result<Frame, NoReply>> {
        Call::new(self.clone(), holder, wanted.encode(), None, route).frames()
    }

    /// Any byte from the peer is an answer, since the ping's own may queue behind a long reply.
    pub(super) async fn ping(&self, peer: &str) -> Result<(), Trouble> {
        let arrivals = self.connection(peer).map_err(Trouble::Broken)?.arrivals;
        let before = arrivals.load(Ordering::Relaxed);
        let heard = async {
            while arrivals.load(Ordering::Relaxed) == before {
                tokio::time::sleep(INTERVAL / 2).await;
            }
        };
        let answer =
            async { Hop::open(self, peer, Wanted::Ping.encode(), false).await?.end().await };
        tokio::select! {
            answer = answer => answer,
            () = heard => Ok(()),
        }
    }

    pub(super) async fn ping_through(&self, via: &str, peer: &str) -> Result<(), Trouble> {
        Hop::open(self, via, Wanted::Reach(peer.to_owned()).encode(), false).await?.end().await
    }

    pub(super) fn connected(&self) -> Vec<String> {
        self.connections.lock().open().cloned().collect()
    }

    /// From now on, calls to `address` really go to `instead`.
    #[cfg(test)]
    pub(super) fn divert(&self, address: &str, instead: &str) {
        let connect = || Connection::to(instead);
        self.connections.lock().for_call(address, usize::MAX, Instant::now(), connect).unwrap();
    }

    fn connection(&self, holder: &str) -> Result<Connection, String> {
        let connect = || {
            let _runtime = self.sockets.enter();
            Connection::to(holder)
        };
        self.connections.lock().for_call(holder, self.most_connections, Instant::now(), connect)
    }

    /// If `peer` has been silent, the next request does not wait for TCP to try again.
    pub fn renew(&self, peer: &str) {
        if self.is_doubted(peer) {
            self.connections.lock().close_if(peer, |it| it.made_at.elapsed() > DOUBT_AFTER);
        }
    }

    /// Makes the next request connect afresh. TCP may take long to revive a stalled connection.
    fn forget(&self, holder: &str, failed: &Connection) {
        self.connections.lock().close_if(holder, |it| Arc::ptr_eq(&it.arrivals, &failed.arrivals));
    }
}

impl Remote for Client {
    fn fetch(&self, request: &Request, route: Route) -> BoxStream<'static, Result<Frame, Failure>> {
        let unreadable = request.unreadable("");
        let blame = move |no_reply| match (no_reply, unreadable.clone()) {
            (NoReply::Holder(reason), Failure::Unreadable { exchange, attempt, holder, .. }) => {
                Failure::Unreadable { exchange, attempt, holder, reason }
            }
            (NoReply::Interrupted(reason), _) => Failure::Interrupted(reason),
            (isolated, _) => Failure::Worker(
                Error::new(SqlState::IO_ERROR, isolated.to_string())
                    .with_hint("Check the network between the nodes."),
            ),
        };
        let ticket = Wanted::Outputs(Cow::Borrowed(request)).encode();
        let call = Call::new(self.clone(), &request.holder, ticket, Some(request.query), &route);
        call.frames().map_err(blame).boxed()
    }

    fn expect(&self, mut holders: Vec<String>) {
        holders.truncate(self.most_connections);
        let known = self.connections.lock();
        holders.retain(|holder| known.get(holder).is_none());
        let client = self.clone();
        let connect = move |holder: String| {
            let client = client.clone();
            async move {
                if !client.is_doubted(&holder)
                    && let Ok(hop) = Hop::open(&client, &holder, Wanted::Ping.encode(), true).await
                {
                    drop(hop.end().await);
                }
            }
        };
        self.sockets.spawn(stream::iter(holders).for_each_concurrent(CONNECTING_AT_ONCE, connect));
    }
}

/// A request to one node, over the connection to it, and the reply as it arrives.
pub(super) struct Hop {
    watch: Watch,
    messages: Streaming<FlightData>,
}

struct Watch {
    client: Client,
    peer: String,
    connection: Connection,
    /// After so much silence, it is given up for any detour that has been found.
    detour_after: Option<Duration>,
    /// The peer only passes a shared reply on, so another can be asked at little cost.
    is_ancestor: bool,
}

#[derive(Debug, derive_more::Display)]
pub(super) enum Trouble {
    /// With when the silence began.
    #[display("it was silent for {:?}", socket::patience())]
    Silent(Instant),
    Broken(String),
    #[display("it was silent, and {_0} could reach it")]
    Overtaken(String),
    /// The holder itself has said no.
    Refused(String),
    /// The node that was asked for a detour cannot reach the holder either.
    DeadEnd(String),
    #[display("no node had room for a detour")]
    Busy,
    #[display("its reply began otherwise when it was asked again")]
    Differs,
}

impl Hop {
    /// If it `may_detour`, silence casts doubt on the link.
    pub async fn open(
        client: &Client,
        peer: &str,
        ticket: Bytes,
        may_detour: bool,
    ) -> Result<Self, Trouble> {
        Self::watched(client, peer, ticket, may_detour.then_some(DOUBT_AFTER), false).await
    }

    pub async fn open_to_ancestor(
        client: &Client,
        peer: &str,
        ticket: Bytes,
    ) -> Result<Self, Trouble> {
        Self::watched(client, peer, ticket, None, true).await
    }

    async fn watched(
        client: &Client,
        peer: &str,
        ticket: Bytes,
        detour_after: Option<Duration>,
        is_ancestor: bool,
    ) -> Result<Self, Trouble> {
        let connection = client.connection(peer).map_err(Trouble::Broken)?;
        let mut flight = FlightServiceClient::new(connection.clone())
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let watch = Watch {
            client: client.clone(),
            peer: peer.into(),
            connection,
            detour_after,
            is_ancestor,
        };
        let messages = watch.wait(flight.do_get(Ticket::new(ticket))).await?.into_inner();
        Ok(Self { watch, messages })
    }

    pub async fn next_frame(&mut self) -> Result<Option<Frame>, Trouble> {
        while let Some(data) = self.watch.wait(self.messages.message()).await? {
            if data != FlightData::default() {
                // A detour begins the reply anew, which a few lost packets are not worth.
                self.watch.detour_after.iter_mut().for_each(|it| *it = socket::patience() / 2);
                let (note, header, body) = (data.app_metadata, data.data_header, data.data_body);
                return Ok(Some(Frame { note, header, body }));
            }
        }
        Ok(None)
    }

    async fn end(mut self) -> Result<(), Trouble> {
        self.next_frame().await.map(drop)
    }
}

impl Watch {
    /// Waits for `answer` for as long as the peer is heard from. Intervals without a byte are
    /// counted, not timed, so that a pause of this process is not blamed on the peer.
    async fn wait<T>(&self, answer: impl Future<Output = Result<T, Status>>) -> Result<T, Trouble> {
        let Self { client, peer, connection, detour_after, is_ancestor } = self;
        let mut answer = std::pin::pin!(answer);
        let arrivals = || connection.arrivals.load(Ordering::Relaxed);
        let (mut silence, mut since) = (Duration::ZERO, Instant::now());
        let mut waited = Duration::ZERO;
        let trouble = loop {
            let before = arrivals();
            let interval = {
                let _runtime = client.sockets.enter();
                tokio::time::timeout(INTERVAL, &mut answer)
            };
            match interval.await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(status)) if status.metadata().contains_key(MEANT) => {
                    return Err(Trouble::meant_by(&status));
                }
                Ok(Err(status)) => break Trouble::Broken(reason_for(&status)),
                Err(_) if arrivals() != before => {
                    (silence, since) = (Duration::ZERO, Instant::now())
                }
                Err(_) => silence += INTERVAL,
            }
            waited += INTERVAL;
            // An ancestor that is itself waiting says so often. If bytes come and no message, its link is slow.
            if *is_ancestor && (silence >= 2 * DOUBT_AFTER || waited >= socket::patience()) {
                return Err(Trouble::Silent(since));
            }
            // A short task is outrun, and its call given up, before it has waited for `DOUBT_AFTER`.
            let goes_on = silence == INTERVAL
                && connection.note_silence(before) >= DOUBT_AFTER
                && !client.is_doubted(peer);
            if (silence == DOUBT_AFTER || goes_on)
                && detour_after.is_some()
                && client.knows_others()
            {
                client.doubt(peer);
            }
            if detour_after.is_some_and(|after| silence >= after)
                && let Some(via) = client.detour_to(peer)
            {
                return Err(Trouble::Overtaken(via));
            }
            if silence >= socket::patience() {
                break Trouble::Silent(since);
            }
        };
        client.forget(peer, connection);
        Err(trouble)
    }
}

impl Trouble {
    /// How a server tells its client of trouble that it has had itself, or on a detour.
    pub fn pass_on(self) -> Status {
        let code = match self {
            Self::Refused(_) => Code::FailedPrecondition,
            Self::Busy => Code::ResourceExhausted,
            _ => Code::Unavailable,
        };
        let mut status = Status::new(code, self.to_string());
        status.metadata_mut().insert(MEANT, 1.into());
        status
    }

    fn meant_by(status: &Status) -> Self {
        match status.code() {
            Code::ResourceExhausted => Self::Busy,
            Code::Unavailable => Self::DeadEnd(status.message().into()),
            _ => Self::Refused(status.message().into()),
        }
    }
}
