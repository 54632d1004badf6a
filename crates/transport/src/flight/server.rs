//! Serves a worker's outputs.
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
use pivotwell_operators::exchange::{Frame, OutputStore, Reply};
use pivotwell_protocol::{Error, SqlState};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use super::threads::Threads;
use super::{FileService, KEEP_ALIVE_INTERVAL, MAX_MESSAGE_BYTES, Wanted, files};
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
    serve_on(listener, store, None, Threads::start(threads).map_err(cannot_serve)?).await
}

/// Like [`serve`], for a node that has stored files too.
pub async fn serve_with_files(
    listener: TcpListener,
    store: OutputStore,
    files: Arc<dyn FileService>,
    threads: usize,
) -> Result<(), Error> {
    serve_on(listener, store, Some(files), Threads::start(threads).map_err(cannot_serve)?).await
}

pub(super) async fn serve_on(
    listener: TcpListener,
    store: OutputStore,
    files: Option<Arc<dyn FileService>>,
    threads: Threads,
) -> Result<(), Error> {
    let service = FlightServiceServer::new(Outputs { store, files, threads });
    socket::serve(listener, Routes::new(service.max_decoding_message_size(MAX_MESSAGE_BYTES)))
        .await
        .map_err(cannot_serve)
}

fn cannot_serve(cause: impl std::fmt::Display) -> Error {
    Error::new(SqlState::SYSTEM_ERROR, format!("cannot serve outputs: {cause}"))
}

struct Outputs {
    store: OutputStore,
    files: Option<Arc<dyn FileService>>,
    threads: Threads,
}

type Messages<T> = BoxStream<'static, Result<T, Status>>;
type Answer<T> = Result<Response<T>, Status>;

fn frames(reply: Reply, threads: Threads) -> impl Stream<Item = Result<Frame, Status>> {
    let turns = stream::try_unfold(Some(reply), move |reply| {
        let turn = reply.map(|reply| threads.run(|| take_turn(reply)));
        async move {
            let Some(turn) = turn else { return Ok(None) };
            turn.await.map(Some).map_err(|_| Status::internal("it failed while making a frame"))
        }
    });
    turns.map_ok(|frames| stream::iter(frames).map(Ok)).try_flatten()
}

/// Some frames, and the reply again unless they were its last.
fn take_turn(mut reply: Reply) -> (Vec<Frame>, Option<Reply>) {
    let (mut frames, mut bytes) = (Vec::new(), 0);
    while bytes < TURN_BYTES {
        let Some(frame) = reply.next() else { return (frames, None) };
        bytes += frame.stored_bytes();
        frames.push(frame);
    }
    (frames, Some(reply))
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
                Err(_) => (Err(Status::unavailable(format!("it read nothing in {STUCK:?}"))), idle),
            };
            Some((message, (frames, idle)))
        });
    messages.boxed()
}

fn message(Frame { note, header, body }: Frame) -> FlightData {
    FlightData { flight_descriptor: None, data_header: header, app_metadata: note, data_body: body }
}

fn only_do_get<T>() -> Answer<T> {
    Err(Status::unimplemented("a worker serves only DoGet"))
}

#[tonic::async_trait]
impl FlightService for Outputs {
    type DoGetStream = Messages<FlightData>;
    type HandshakeStream = Messages<HandshakeResponse>;
    type ListFlightsStream = Messages<FlightInfo>;
    type DoPutStream = Messages<PutResult>;
    type DoExchangeStream = Messages<FlightData>;
    type DoActionStream = Messages<arrow_flight::Result>;
    type ListActionsStream = Messages<ActionType>;

    async fn do_get(&self, ticket: Request<Ticket>) -> Answer<Self::DoGetStream> {
        let wanted = postcard::from_bytes(&ticket.get_ref().ticket)
            .map_err(|cause| Status::invalid_argument(format!("a malformed ticket: {cause}")))?;
        let frames = match (wanted, &self.files) {
            (Wanted::Outputs(request), _) => {
                frames(self.store.reply(request), self.threads.clone()).boxed()
            }
            (Wanted::Files(call), Some(files)) => files.answer(call).map(files::frame).boxed(),
            (Wanted::Files(_), None) => return Err(Status::unimplemented("it stores no files")),
        };
        // A reply that waited for memory could be the one that its holders are waiting for.
        let buffers = self.store.charge("a reply", REPLY_BYTES);
        let mut messages = kept_alive(frames.inspect(move |_| _ = buffers.size()));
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
