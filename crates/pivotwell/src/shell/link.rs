//! A connection to one coordinator.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::{CommandStatementQuery, ProstMessageExt};
use arrow_flight::{Action, FlightData, FlightDescriptor, FlightInfo};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use pivotwell_listener::dial;
use pivotwell_server::flight::ALPN;
use pivotwell_server::flight::contract::{
    BETWEEN_TOKEN_AND_SESSION, Position, SESSION_HEADER, TRANSACTION_HEADER, USER_HEADER,
};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio_stream::wrappers::WatchStream;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tonic::metadata::{AsciiMetadataValue, MetadataValue};
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Response, Status, Streaming};

use crate::cluster::DEFAULT_PORT;

const AUTHORIZATION: &str = "authorization";
/// A coordinator that has sent nothing for this long is asked whether it is there.
const PING_AFTER: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Larger than a stream's, so that an answer which is not being read does not hold up its cancelling.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

#[derive(Clone)]
pub struct Login {
    pub user: String,
    pub password: Option<String>,
    pub authority: Option<PathBuf>,
}

/// Where a coordinator is.
#[derive(Clone, derive_more::Display)]
#[display("{address}")]
pub struct Server {
    pub address: String,
    /// It was heard of over TLS, and so must prove itself even on loopback.
    pub needs_tls: bool,
}

/// The coordinators' latest word on who we are and what we have `SET`. Clones share it.
#[derive(Clone, Default)]
pub struct Pass(Arc<Mutex<Option<Held>>>);

#[derive(Clone)]
enum Held {
    Whole(AsciiMetadataValue),
    /// Its login is no longer good. This is what it said of the session.
    Session(AsciiMetadataValue),
}

#[derive(Clone)]
pub struct Link {
    calls: FlightServiceClient<Channel>,
    login: Arc<Login>,
    pass: Pass,
    has_used_tls: Arc<AtomicBool>,
    bytes_heard: Arc<AtomicU64>,
    has_transaction: Arc<AtomicBool>,
}

impl Pass {
    /// Forgets the login, and keeps the session. Returns whether there was one.
    pub fn forget(&self) -> bool {
        let mut held = self.0.lock();
        let Some(Held::Whole(pass)) = &*held else { return false };
        let parts = pass.to_str().ok().and_then(|it| it.split_once(BETWEEN_TOKEN_AND_SESSION));
        *held = parts.and_then(|(_, session)| session.parse().ok()).map(Held::Session);
        true
    }
}

impl Link {
    /// Any call fails if the coordinator leaves a ping unanswered for `patience`.
    pub async fn dial(
        server: &Server,
        login: &Login,
        pass: Pass,
        patience: Duration,
    ) -> Result<Self> {
        let (needs_tls, server) = (server.needs_tls, &*server.address);
        let (host, port) = match server.rsplit_once(':') {
            Some((host, port)) => (host, port.parse().context("the port is not a number")?),
            None => (server, DEFAULT_PORT),
        };
        let (host, authority) = (host.trim_matches(['[', ']']).to_owned(), login.authority.clone());
        let has_used_tls = Arc::new(AtomicBool::new(needs_tls || authority.is_some()));
        let bytes_heard = Arc::<AtomicU64>::default();
        let (uses_tls, heard) = (has_used_tls.clone(), bytes_heard.clone());
        let connector = tower::service_fn(move |_| {
            open(host.clone(), port, authority.clone(), uses_tls.clone(), heard.clone())
        });
        let endpoint = Endpoint::from_shared(format!("http://{server}"))?
            .http2_keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(patience)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let channel = endpoint.connect_with_connector(connector).await?;
        let calls = FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX);
        let (login, has_transaction) = (Arc::new(login.clone()), Arc::default());
        Ok(Self { calls, login, pass, has_used_tls, bytes_heard, has_transaction })
    }

    /// As of the last reply that was no error.
    pub fn has_transaction(&self) -> bool {
        self.has_transaction.load(Relaxed)
    }

    /// Completes once a ping has gone unanswered for `patience`. Pings are sent only during a call.
    /// Time in which this process stands still does not count.
    pub async fn until_silent(&self, patience: Duration) {
        let mut silence = Duration::ZERO;
        while silence < PING_AFTER + patience {
            let before = self.bytes_heard.load(Relaxed);
            tokio::time::sleep(BETWEEN_LOOKS).await;
            let is_silent = self.bytes_heard.load(Relaxed) == before;
            silence = if is_silent { silence + BETWEEN_LOOKS } else { Duration::ZERO };
        }
    }

    /// The coordinator at a location that this one has given.
    pub fn introduced(&self, location: &str) -> Option<Server> {
        let (scheme, address) = location.split_once("://")?;
        let needs_tls = scheme == "grpc+tls" || self.has_used_tls.load(Relaxed);
        Some(Server { address: address.into(), needs_tls })
    }

    pub async fn greet(&self) -> Result<(), Status> {
        let reply = self.calls.clone().handshake(self.request(stream::empty())).await?;
        self.keep_pass(reply).message().await.map(drop)
    }

    pub async fn start(&self, sql: &str) -> Result<FlightInfo, Status> {
        let command = CommandStatementQuery { query: sql.into(), transaction_id: None };
        let request = self.request(FlightDescriptor::new_cmd(command.as_any().encode_to_vec()));
        Ok(self.keep_pass(self.calls.clone().get_flight_info(request).await?))
    }

    /// The messages from `position` on. Each count that `received` holds is confirmed.
    pub async fn read(
        &self,
        position: Position,
        received: watch::Receiver<u64>,
    ) -> Result<Streaming<FlightData>, Status> {
        let ticket =
            FlightData::new().with_descriptor(FlightDescriptor::new_cmd(position.ticket()));
        let confirmation = |rows: u64| FlightData::new().with_app_metadata(rows.to_string());
        let confirmations = WatchStream::from_changes(received).map(confirmation);
        let request = self.request(stream::iter([ticket]).chain(confirmations));
        Ok(self.calls.clone().do_exchange(request).await?.into_inner())
    }

    pub async fn act(&self, action: &str, body: Bytes) -> Result<Bytes, Status> {
        let replies = self.calls.clone().do_action(self.request(Action::new(action, body))).await?;
        Ok(replies.into_inner().message().await?.unwrap_or_default().body)
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let (mut request, Login { user, password, .. }) = (Request::new(message), &*self.login);
        let basic = |it| format!("Basic {}", BASE64.encode(format!("{user}:{it}"))).parse().ok();
        let (headers, mut proof) = (request.metadata_mut(), password.as_ref().and_then(basic));
        match self.pass.0.lock().clone() {
            Some(Held::Whole(pass)) => proof = Some(pass),
            Some(Held::Session(session)) => _ = headers.insert(SESSION_HEADER, session),
            None => {}
        }
        proof.map(|proof| headers.insert(AUTHORIZATION, proof));
        MetadataValue::try_from(user.as_bytes()).ok().map(|user| headers.insert(USER_HEADER, user));
        headers.insert("application_name", MetadataValue::from_static("pivotwell sql"));
        headers.insert("pivotwell.arrow_numeric", MetadataValue::from_static("exact"));
        request
    }

    fn keep_pass<T>(&self, reply: Response<T>) -> T {
        if let Some(pass) = reply.metadata().get(AUTHORIZATION) {
            *self.pass.0.lock() = Some(Held::Whole(pass.clone()));
            self.has_transaction.store(reply.metadata().contains_key(TRANSACTION_HEADER), Relaxed);
        }
        reply.into_inner()
    }
}

/// Once it has used TLS, it does so whenever it reconnects.
async fn open(
    host: String,
    port: u16,
    authority: Option<PathBuf>,
    uses_tls: Arc<AtomicBool>,
    bytes_heard: Arc<AtomicU64>,
) -> io::Result<TokioIo<impl AsyncRead + AsyncWrite + Unpin>> {
    let socket = dial(&host, port, uses_tls.load(Relaxed), authority.as_deref(), ALPN).await?;
    uses_tls.fetch_or(matches!(socket, Either::Right(_)), Relaxed);
    let count = move |bytes: &[u8]| _ = bytes_heard.fetch_add(bytes.len() as u64, Relaxed);
    Ok(TokioIo::new(InspectReader::new(socket, count)))
}
