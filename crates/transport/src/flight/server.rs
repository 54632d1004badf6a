//! Serves a worker's outputs and files, and any node's detours.
//!
//! Frames are made on a few threads of their own, and only as fast as the client takes them.
//! So neither encoding nor a slow disk delays the sockets, which also carry heartbeats.

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use pivotwell_exchange::{Frame, OutputStore, Reply};
use pivotwell_protocol::{Error, SqlState};
use pivotwell_runtime::meter::thread_time;
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use super::client::Trouble;
use super::threads::Threads;
use super::{
    Client, FileService, Forwarder, KEEP_ALIVE_INTERVAL, MAX_MESSAGE_BYTES, OfferedManifests,
    QueryTraffic, Wanted, files,
};
use crate::socket;

/// A server that has made no frame for this long is stuck, most likely on its disk, and stops
/// claiming to be busy.
const STUCK: Duration = Duration::from_secs(20);

/// A thread makes frames until it has this much, so that a small reply takes one turn.
const TURN_BYTES: usize = 128 << 10;

/// What a reply holds while its reader is slow: a turn, its encoding, and the send buffer.
const REPLY_BYTES: usize = 1 << 20;

/// Serves `store` until the future is dropped, making frames on `threads` threads.
pub async fn serve(listener: TcpListener, store: OutputStore, threads: usize) -> Result<(), Error> {
    let outputs = Some((store, Threads::start(threads).map_err(cannot_serve)?));
    serve_on(listener, Server { outputs, files: None, forwarder: None }).await
}

/// Like [`serve`], with stored files and detours too.
pub async fn serve_worker(
    listener: TcpListener,
    store: OutputStore,
    files: Arc<dyn FileService>,
    forwarder: Forwarder,
    threads: usize,
    most_idle: usize,
) -> Result<(), Error> {
    let outputs = Some((store, Threads::start(threads).map_err(cannot_serve)?));
    let server = Server { outputs, files: Some(files), forwarder: Some(forwarder) };
    socket::serve(listener, server.routes(), most_idle).await;
    Ok(())
}

/// What a coordinator serves: only detours and manifests.
pub(crate) fn forwarding(manifests: OfferedManifests) -> Routes {
    let forwarder =
        Forwarder::of_coordinator(Client::new(tokio::runtime::Handle::current()), manifests);
    Server { outputs: None, files: None, forwarder: Some(forwarder) }.routes()
}

pub(super) async fn serve_on(listener: TcpListener, server: Server) -> Result<(), Error> {
    socket::serve(listener, server.routes(), usize::MAX).await;
    Ok(())
}

fn cannot_serve(cause: impl std::fmt::Display) -> Error {
    Error::new(SqlState::SYSTEM_ERROR, format!("cannot serve outputs: {cause}"))
}

pub(super) struct Server {
    pub outputs: Option<(OutputStore, Threads)>,
    pub files: Option<Arc<dyn FileService>>,
    pub forwarder: Option<Forwarder>,
}

impl Server {
    fn routes(self) -> Routes {
        Routes::new(FlightServiceServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// `None` if this node does not serve such things.
    fn answer(&self, wanted: Wanted<'_>) -> Option<Messages<Frame>> {
        let frames = match wanted {
            Wanted::Ping => return Some(stream::iter([Ok(Frame::default())]).boxed()),
            Wanted::Reach(peer) => return Some(self.forwarder.clone()?.reach(peer)),
            Wanted::Forward { to, ticket } => {
                return Some(self.forwarder.clone()?.forward(to, ticket));
            }
            Wanted::Manifest(checksum) => {
                let frame = self.forwarder.as_ref()?.manifests.find(&checksum)?;
                return Some(stream::iter([Ok(frame)]).boxed());
            }
            Wanted::Shared { holder, ticket, query, route } => {
                return self.forwarder.as_ref()?.client.share(&holder, ticket, query, &route);
            }
            Wanted::Outputs(request) => {
                let (store, threads) = self.outputs.as_ref()?;
                let traffic = self.forwarder.as_ref().map(|it| it.client.traffic.of(request.query));
                let reply = store.reply(request.into_owned());
                frames(reply, threads.clone(), traffic.unwrap_or_default()).boxed()
            }
            Wanted::Files(call) => files::frames(self.files.as_ref()?.answer(call)).boxed(),
        };
        // A reply that waited for memory could be the one that its holders are waiting for.
        let buffers = self.outputs.as_ref()?.0.charge("a reply", REPLY_BYTES);
        Some(frames.inspect(move |_| _ = buffers.size()).boxed())
    }
}

/// What a call for stored files fails with if its worker answers, and its disk does not.
pub fn stuck() -> pivotwell_protocol::Error {
    files::no_answer(format!("it read nothing in {STUCK:?}"))
}

pub(super) fn refusal(reason: impl std::fmt::Display) -> Status {
    Trouble::Refused(reason.to_string()).pass_on()
}

type Messages<T> = BoxStream<'static, Result<T, Status>>;
type Answer<T> = Result<Response<T>, Status>;

fn frames(
    reply: Reply,
    threads: Threads,
    traffic: Arc<QueryTraffic>,
) -> impl Stream<Item = Result<Frame, Status>> {
    let turns = stream::try_unfold(Some(reply), move |reply| {
        let traffic = traffic.clone();
        let turn = reply.map(|reply| threads.run(move || take_turn(reply, &traffic)));
        async move {
            let Some(turn) = turn else { return Ok(None) };
            turn.await.map(Some).map_err(|_| refusal("it failed while making a frame"))
        }
    });
    turns.map_ok(|frames| stream::iter(frames).map(Ok)).try_flatten()
}

/// Some frames, and the reply again unless they were its last.
fn take_turn(mut reply: Reply, traffic: &QueryTraffic) -> (Vec<Frame>, Option<Reply>) {
    let (mut frames, mut bytes, began) = (Vec::new(), 0, thread_time());
    while bytes < TURN_BYTES
        && let Some(frame) = reply.next()
    {
        bytes += frame.stored_bytes();
        frames.push(frame);
    }
    traffic.note_sent(bytes, thread_time().saturating_sub(began));
    (frames, (bytes >= TURN_BYTES).then_some(reply))
}

/// Fills each long wait for a frame with an empty message.
fn kept_alive(
    frames: impl Stream<Item = Result<Frame, Status>> + Send + 'static,
) -> Messages<FlightData> {
    let messages =
        stream::unfold((frames.boxed(), Duration::ZERO), |(mut frames, idle)| async move {
            let (message, idle) = match tokio::time::timeout(KEEP_ALIVE_INTERVAL, frames.next())
                .await
            {
                Ok(frame) => (frame?.map(message), Duration::ZERO),
                Err(_) if idle < STUCK => (Ok(FlightData::default()), idle + KEEP_ALIVE_INTERVAL),
                Err(_) => (Err(refusal(stuck().message)), idle),
            };
            Some((message, (frames, idle)))
        });
    messages.fuse().boxed()
}

fn message(Frame { note, header, body }: Frame) -> FlightData {
    FlightData { flight_descriptor: None, data_header: header, app_metadata: note, data_body: body }
}

fn only_do_get<T>() -> Answer<T> {
    Err(Status::unimplemented("a worker serves only DoGet"))
}

#[tonic::async_trait]
impl FlightService for Server {
    type DoGetStream = Messages<FlightData>;
    type HandshakeStream = Messages<HandshakeResponse>;
    type ListFlightsStream = Messages<FlightInfo>;
    type DoPutStream = Messages<PutResult>;
    type DoExchangeStream = Messages<FlightData>;
    type DoActionStream = Messages<arrow_flight::Result>;
    type ListActionsStream = Messages<ActionType>;

    async fn do_get(&self, ticket: Request<Ticket>) -> Answer<Self::DoGetStream> {
        let wanted: Wanted<'_> = postcard::from_bytes(&ticket.get_ref().ticket)
            .map_err(|cause| refusal(format!("a malformed ticket: {cause}")))?;
        let file_reader = wanted.file_reader();
        let mut frames = self.answer(wanted).ok_or_else(|| refusal("it serves no such thing"))?;
        if let Some((query, own)) = file_reader.zip(self.forwarder.as_ref()) {
            frames = files::count_served(frames, own.client.traffic.find(Some(query))).boxed();
        }
        let mut messages = kept_alive(frames);
        // The headers wait for the first message, so that a short reply is one packet.
        let first = messages.next().await;
        Ok(Response::new(stream::iter(first).chain(messages).boxed()))
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Answer<Self::HandshakeStream> {
        only_do_get()
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Answer<Self::ListFlightsStream> {
        only_do_get()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Answer<FlightInfo> {
        only_do_get()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Answer<PollInfo> {
        only_do_get()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Answer<SchemaResult> {
        only_do_get()
    }

    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> Answer<Self::DoPutStream> {
        only_do_get()
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Answer<Self::DoExchangeStream> {
        only_do_get()
    }

    async fn do_action(&self, _: Request<Action>) -> Answer<Self::DoActionStream> {
        only_do_get()
    }

    async fn list_actions(&self, _: Request<Empty>) -> Answer<Self::ListActionsStream> {
        only_do_get()
    }
}
