//! The one place that listens and connects.

use std::time::Duration;

use pivotwell_protocol::{Error, Result, SqlState};
use tokio::net::TcpListener;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint, Server};

/// How much a peer may send ahead of its reader, on one stream and on one connection. The second
/// is far larger, so that a few streams whose readers are busy cannot stall the others.
const STREAM_WINDOW_BYTES: u32 = pivotwell_operators::exchange::STREAM_WINDOW_BYTES as u32;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// A peer is heard only when a whole frame has arrived, so on a slow link a large one is silence.
const FRAME_BYTES: u32 = 64 << 10;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Pings only clear away connections to peers that are gone for good. Whoever waits for a peer
/// has a much shorter deadline of its own.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(60);

/// Binds `address`, a `host:port`.
pub async fn listen(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.map_err(|cause| {
        let error =
            Error::new(SqlState::SYSTEM_ERROR, format!("cannot listen on {address}: {cause}"));
        match cause.kind() {
            std::io::ErrorKind::AddrInUse => {
                error.with_hint("Stop the program that holds the port, or choose another port.")
            }
            _ => error,
        }
    })
}

/// A server to add a service to, and to run with `serve_with_incoming(incoming(listener))`.
pub fn server() -> Server {
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(None)
        // Cancelling a query resets many streams at once, which must not look like an attack.
        .http2_max_pending_accept_reset_streams(Some(1 << 16))
        .http2_max_local_error_reset_streams(None)
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .http2_keepalive_timeout(Some(PING_TIMEOUT))
}

/// The connections that reach `listener`.
pub fn incoming(listener: TcpListener) -> TcpIncoming {
    TcpIncoming::from(listener).with_nodelay(Some(true))
}

/// A channel to `address`, a `host:port`. It connects at its first request, and again after a
/// break. Its work runs on the runtime that calls this.
pub fn connect(address: &str) -> Result<Channel> {
    let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(|cause| {
        Error::new(SqlState::CONNECTION_FAILURE, format!("{address} is no address: {cause}"))
            .with_hint("Write it as host:port.")
    })?;
    Ok(endpoint
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_max_local_error_reset_streams(None)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .connect_lazy())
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
}
