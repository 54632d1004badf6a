//! The one place that listens and connects.
//!
//! A process is one node, so it has one membership, and no caller can forget to use it. With it,
//! every connection between nodes is mutual TLS. Without it, nothing listens beyond loopback.

mod activity;
mod idle;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use futures::{Stream, StreamExt, TryFutureExt, stream};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Pace, Result, SqlState};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::either::Either;
use tonic::service::Routes;
use tonic::transport::server::Connected;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;

use self::activity::Activity;
use self::idle::{Connection, IdleConnections};
use crate::certificates::Membership;
use crate::handshake;

/// How much a peer may send ahead of its reader, on one stream and on one connection. The second
/// is far larger, so that a few streams whose readers are busy cannot stall the others.
const STREAM_WINDOW_BYTES: u32 = pivotwell_exchange::STREAM_WINDOW_BYTES as u32;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// A peer is heard only when a whole frame has arrived, so on a slow link a large one is silence.
///
/// Each frame is flushed by itself. With its headers it must fit the 64 KiB that TLS buffers and that the
/// kernel sends as one, or the rest costs another system call and another packet.
const FRAME_BYTES: u32 = 56 << 10;

/// How many callers may wait to be accepted. The system ignores any more, which to them looks like
/// a broken link, and all workers may call one at the same moment.
const BACKLOG: u32 = 4096;

/// Accepting fails again at once for as long as the process is out of descriptors.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(20);

/// Pings only clear away calls of peers that are gone for good. Whoever waits for a peer
/// has a much shorter deadline of its own.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// A caller closes a connection that it has not used for this long, before a firewall may forget it.
pub(crate) const LONGEST_IDLE: Duration = Duration::from_secs(300);

static MEMBERSHIP: OnceLock<Membership> = OnceLock::new();
static PATIENCE: LazyLock<Mutex<Duration>> = LazyLock::new(|| Pace::default().patience.into());

/// From now on, waits this long for a node that says nothing.
pub fn set_patience(patience: Duration) {
    *PATIENCE.lock() = patience;
}

pub(crate) fn patience() -> Duration {
    *PATIENCE.lock()
}

/// Makes this process a member of a cluster. Call it once, before any other function here.
pub fn secure(membership: Membership) -> Result<()> {
    MEMBERSHIP.set(membership).map_err(|_| Error::internal("a node has only one membership"))
}

/// Binds `address`, a `host:port`.
pub async fn listen(address: &str) -> Result<TcpListener> {
    let listener = bind(address).await.map_err(|cause| {
        let error =
            Error::new(SqlState::SYSTEM_ERROR, format!("cannot listen on {address}: {cause}"));
        match cause.kind() {
            io::ErrorKind::AddrInUse => {
                error.with_hint("Stop the program that holds the port, or choose another port.")
            }
            _ => error,
        }
    })?;
    let bound = listener.local_addr().map_err(Error::internal)?;
    if MEMBERSHIP.get().is_none() && !bound.ip().to_canonical().is_loopback() {
        let message =
            format!("will not listen on {address}, beyond loopback, without certificates");
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint("Make them with `pivotwell certificates`, and give --certificates."));
    }
    Ok(listener)
}

async fn bind(address: &str) -> io::Result<TcpListener> {
    let bind_to = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let mut outcome = Err(io::Error::other("it resolves to no address"));
    for address in tokio::net::lookup_host(address).await? {
        outcome = outcome.or_else(|_| bind_to(address));
    }
    outcome
}

/// Serves `routes` to the members that reach `listener`, until the future is dropped. It keeps
/// `most_idle` connections that carry no call, and pings none.
pub async fn serve(listener: TcpListener, routes: Routes, most_idle: usize) {
    serve_with(server(), listener, routes, most_idle).await;
}

/// Like [`serve`], for calls that never end. Their replies may go on being written to a caller that is paused, so
/// a silent caller is pinged.
pub(crate) async fn serve_with_pings(listener: TcpListener, routes: Routes) {
    let mut server = server();
    server.keep_alive_interval(PING_INTERVAL).keep_alive_timeout(PING_TIMEOUT);
    serve_with(server, listener, routes, usize::MAX).await;
}

async fn serve_with(server: Server, listener: TcpListener, routes: Routes, most_idle: usize) {
    let (routes, idle, callers) =
        (routes.prepare(), IdleConnections::new(most_idle), callers(listener));
    match MEMBERSHIP.get().cloned() {
        Some(membership) => {
            serve_each(server, handshake::accept(callers, membership), routes, idle).await;
        }
        None => serve_each(server, callers.map(|(tcp, _)| tcp), routes, idle).await,
    }
}

type Server = http2::Builder<TokioExecutor>;

trait Socket: AsyncRead + AsyncWrite + Connected + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Connected + Unpin + Send + 'static> Socket for T {}

async fn serve_each(
    server: Server,
    sockets: impl Stream<Item: Socket>,
    routes: Routes,
    idle: Arc<IdleConnections>,
) {
    let mut sockets = pin!(sockets);
    while let Some(socket) = sockets.next().await {
        tokio::spawn(serve_one(server.clone(), socket, routes.clone(), idle.admit()));
    }
}

async fn serve_one(
    server: Server,
    socket: impl Socket,
    routes: Routes,
    connection: Arc<Connection>,
) {
    let (peer, signals) = (socket.connect_info(), connection.signals.clone());
    let (activity, calls) = (Activity::default(), connection.clone());
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(peer.clone());
        let call = calls.call();
        routes.clone().oneshot(request).map_ok(|response| {
            // The call lasts as long as its reply.
            response.map(|body| {
                body.map_frame(move |frame| {
                    let _ = &call;
                    frame
                })
            })
        })
    });
    let mut serving = pin!(server.serve_connection(TokioIo::new(activity.watch(socket)), service));
    let until_closed = async {
        if signals.close.run_until_cancelled(serving.as_mut()).await.is_none() {
            serving.as_mut().graceful_shutdown();
            signals.drop.run_until_cancelled(serving).await;
        }
    };
    tokio::select! {
        () = until_closed => {}
        () = activity.until_abandoned(|| connection.has_call()) => {}
    }
}

fn server() -> Server {
    let mut server = http2::Builder::new(TokioExecutor::new());
    server
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(None)
        // Cancelling a query resets many streams at once, which must not look like an attack.
        .max_pending_accept_reset_streams(1 << 16)
        .max_local_error_reset_streams(None);
    server
}

pub(crate) fn membership() -> Option<&'static Membership> {
    MEMBERSHIP.get()
}

pub(crate) fn callers(listener: TcpListener) -> impl Stream<Item = (TcpStream, SocketAddr)> {
    stream::unfold(listener, |listener| async move {
        loop {
            match listener.accept().await {
                Ok((caller, peer)) if caller.set_nodelay(true).is_ok() => {
                    return Some(((caller, peer), listener));
                }
                Ok(_) => {}
                Err(cause) => {
                    tracing::debug!(%cause, "could not accept a connection");
                    tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                }
            }
        }
    })
}

/// A channel to `address`, a `host:port`. It connects at its first request, and again after a
/// break. Its work runs on the runtime that calls this. It is pinged only while a call meets silence.
pub fn connect(address: &str) -> Result<Channel> {
    let endpoint = endpoint(address)?.http2_keep_alive_interval(PING_INTERVAL);
    Ok(open(endpoint.keep_alive_timeout(PING_TIMEOUT), address))
}

/// Like [`connect`], for a caller that decides by itself when a silent peer is gone.
pub(crate) fn connect_without_pings(address: &str) -> Result<Channel> {
    Ok(open(endpoint(address)?, address))
}

fn open(endpoint: Endpoint, address: &str) -> Channel {
    let address = address.to_owned();
    endpoint.connect_with_connector_lazy(tower::service_fn(move |_| dial(address.clone())))
}

fn endpoint(address: &str) -> Result<Endpoint> {
    let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(|cause| {
        Error::new(SqlState::CONNECTION_FAILURE, format!("{address} is no address: {cause}"))
            .with_hint("Write it as host:port.")
    })?;
    Ok(endpoint
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_max_local_error_reset_streams(None))
}

/// Opens a bare connection and closes it. The other machine's kernel answers that, so it tests the
/// link however busy the node is, and costs neither end a handshake.
pub(crate) async fn knock(address: &str) -> io::Result<()> {
    TcpStream::connect(address).await.map(drop)
}

async fn dial(address: String) -> io::Result<TokioIo<impl AsyncRead + AsyncWrite + Unpin>> {
    let socket = tokio::time::timeout(patience(), TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    Ok(TokioIo::new(match MEMBERSHIP.get() {
        Some(membership) => Either::Left(handshake::connect(socket, membership).await?),
        None => Either::Right(socket),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_taken_port_is_named_with_a_hint() {
        let first = listen("127.0.0.1:0").await.unwrap();
        let address = first.local_addr().unwrap().to_string();
        let error = listen(&address).await.unwrap_err();
        assert!(error.message.contains(&address), "{error}");
        assert!(error.hint.is_some());
    }

    #[tokio::test]
    async fn m8_a_node_that_is_too_busy_to_accept_keeps_a_crowd_waiting() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        for _ in 0..1000 {
            tokio::time::timeout(Duration::from_secs(30), knock(&address)).await.unwrap().unwrap();
        }
    }

    #[tokio::test]
    async fn without_certificates_only_loopback_is_listened_on() {
        assert!(listen("localhost:0").await.is_ok());
        assert!(listen("0.0.0.0:0").await.unwrap_err().message.contains("without certificates"));
    }
}
