//! Fetches replies over one shared connection to each holder. Connections are made when they are
//! needed, and in a large cluster closed when they have not been for long.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{Empty, FlightData, Ticket};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use pivotwell_operators::exchange::{Frame, Remote, Request};
use tokio::runtime::Handle;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use super::{KEEP_ALIVE_INTERVAL, MAX_MESSAGE_BYTES, Wanted};
use crate::{reason_for, socket};

/// This many connections are kept however long they lie idle.
const FEW_CONNECTIONS: usize = 64;
const LONGEST_IDLE: Duration = Duration::from_secs(900);
/// A first packet to a peer can take long, so connections that will be needed are made together.
const CONNECTING_AT_ONCE: usize = 128;

/// By holder, each with when it was last asked for.
type Connections = Mutex<HashMap<String, (Connection, Instant)>>;

/// Cheap to clone. Its streams may be polled on any runtime.
#[derive(Clone)]
pub struct Client {
    sockets: Handle,
    connections: Arc<Connections>,
    most_connections: usize,
}

impl Client {
    /// Connections and deadlines run on `sockets`, which should never be kept busy for long.
    pub fn new(sockets: Handle) -> Self {
        let connections = Arc::default();
        sockets.spawn(close_idle(Arc::downgrade(&connections)));
        Self { sockets, connections, most_connections: usize::MAX }
    }

    /// Beyond this many, a new connection closes the one that has been idle for longest.
    pub fn keeping(self, most_connections: usize) -> Self {
        Self { most_connections, ..self }
    }

    pub(super) fn call(
        &self,
        holder: &str,
        wanted: &Wanted<&Request>,
    ) -> BoxStream<'static, Result<Frame, String>> {
        let (client, holder) = (self.clone(), holder.to_owned());
        let ticket = postcard::to_stdvec(wanted).map_err(|cause| cause.to_string());
        let frames = async move {
            let opened = Call::open(client, holder, Ticket::new(ticket?)).await?;
            Ok(stream::try_unfold(opened, |(call, mut messages)| async move {
                Ok(call.next_frame(&mut messages).await?.map(|frame| (frame, (call, messages))))
            }))
        };
        frames.try_flatten_stream().boxed()
    }

    /// The connection to `holder`, and whether it was used before.
    fn connection(&self, holder: &str) -> Result<(Connection, bool), String> {
        let mut connections = self.connections.lock();
        if let Some((connection, used_at)) = connections.get_mut(holder) {
            *used_at = Instant::now();
            return Ok((connection.clone(), true));
        }
        if connections.len() >= self.most_connections {
            let oldest = connections.values().map(|(_, used_at)| *used_at).min();
            connections.retain(|_, (_, used_at)| Some(*used_at) != oldest);
        }
        let _runtime = self.sockets.enter();
        let channel = socket::connect(holder).map_err(|error| error.message)?;
        let connection = Connection { channel, arrivals: Arc::default() };
        connections.insert(holder.to_owned(), (connection.clone(), Instant::now()));
        Ok((connection, false))
    }

    /// Makes the next request connect afresh. TCP may take long to revive a stalled connection.
    fn forget(&self, holder: &str, failed: &Connection) {
        let mut connections = self.connections.lock();
        if connections.get(holder).is_some_and(|own| Arc::ptr_eq(&own.0.arrivals, &failed.arrivals))
        {
            connections.remove(holder);
        }
    }
}

async fn close_idle(connections: Weak<Connections>) {
    loop {
        tokio::time::sleep(LONGEST_IDLE / 4).await;
        let Some(connections) = connections.upgrade() else { return };
        let mut connections = connections.lock();
        if connections.len() > FEW_CONNECTIONS {
            connections.retain(|_, (_, used_at)| used_at.elapsed() < LONGEST_IDLE);
        }
    }
}

impl Remote for Client {
    fn fetch(&self, request: &Request) -> BoxStream<'static, Result<Frame, String>> {
        self.call(&request.holder, &Wanted::Outputs(request))
    }

    fn expect(&self, mut holders: Vec<String>) {
        holders.truncate(self.most_connections);
        let known = self.connections.lock();
        holders.retain(|holder| !known.contains_key(holder));
        let client = self.clone();
        // Any call makes the connection. If it fails, the fetch that follows will say why.
        let connect = move |holder: String| {
            let new = client.connection(&holder).ok().filter(|(_, used)| !used);
            async move {
                let Some((connection, _)) = new else { return };
                let mut flight = FlightServiceClient::new(connection);
                drop(tokio::time::timeout(socket::patience(), flight.list_actions(Empty {})).await);
            }
        };
        self.sockets.spawn(stream::iter(holders).for_each_concurrent(CONNECTING_AT_ONCE, connect));
    }
}

struct Call {
    client: Client,
    holder: String,
    connection: Connection,
}

enum Trouble {
    Silent,
    Broken(Status),
}

impl Call {
    async fn open(
        client: Client,
        holder: String,
        ticket: Ticket,
    ) -> Result<(Self, Streaming<FlightData>), String> {
        let mut retried = false;
        loop {
            let (connection, used) = client.connection(&holder)?;
            let mut flight = FlightServiceClient::new(connection.clone())
                .max_decoding_message_size(MAX_MESSAGE_BYTES);
            let call = Self { client: client.clone(), holder: holder.clone(), connection };
            match call.watch(flight.do_get(ticket.clone())).await {
                Ok(response) => return Ok((call, response.into_inner())),
                // An idle connection may have died unnoticed while its holder is well.
                Err(Trouble::Broken(_)) if used && !retried => retried = true,
                Err(trouble) => return Err(trouble.reason()),
            }
        }
    }

    async fn next_frame(
        &self,
        messages: &mut Streaming<FlightData>,
    ) -> Result<Option<Frame>, String> {
        while let Some(data) = self.watch(messages.message()).await.map_err(Trouble::reason)? {
            if data != FlightData::default() {
                let (note, header, body) = (data.app_metadata, data.data_header, data.data_body);
                return Ok(Some(Frame { note, header, body }));
            }
        }
        Ok(None)
    }

    /// Waits for `answer` for as long as the holder is heard from. Intervals without a byte are
    /// counted, not timed, so that a pause of this process is not blamed on the holder.
    async fn watch<T>(
        &self,
        answer: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Trouble> {
        let mut answer = std::pin::pin!(answer);
        let arrivals = || self.connection.arrivals.load(Ordering::Relaxed);
        let mut silent = 0;
        let trouble = loop {
            let before = arrivals();
            let interval = {
                let _runtime = self.client.sockets.enter();
                tokio::time::timeout(KEEP_ALIVE_INTERVAL, &mut answer)
            };
            match interval.await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(status)) => break Trouble::Broken(status),
                Err(_) if arrivals() != before => silent = 0,
                Err(_) => silent += 1,
            }
            if KEEP_ALIVE_INTERVAL * silent >= socket::patience() {
                break Trouble::Silent;
            }
        };
        self.client.forget(&self.holder, &self.connection);
        Err(trouble)
    }
}

impl Trouble {
    fn reason(self) -> String {
        match self {
            Self::Silent => {
                format!("it was silent for {:?}", socket::patience())
            }
            Self::Broken(status) => reason_for(&status),
        }
    }
}

/// A channel that counts the pieces of all its responses as they arrive. So a slow link is not
/// taken for silence, either within a large frame or while one reply queues behind another.
#[derive(Clone)]
struct Connection {
    channel: Channel,
    arrivals: Arc<AtomicU64>,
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
