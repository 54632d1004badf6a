//! Turns TCP connections into TLS connections between members.
//!
//! No byte of a peer's reaches gRPC before its certificate is verified. Each handshake is a task of
//! its own, and both their time and their number are bounded, so a peer that stalls delays nobody
//! and a flood takes neither all the descriptors nor all the memory.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio_rustls::rustls::{self, AlertDescription, CertificateError};
use tokio_rustls::{client, server};

use crate::certificates::Membership;

const TIME_TO_SHAKE_HANDS: Duration = Duration::from_secs(10);
/// A handshake is given up once this many connections have come after it.
const MAX_HANDSHAKES: usize = 1024;
const TIME_BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

/// TLS asks the socket for 4 KiB at a time, which is too many system calls for a shuffle.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Those of `callers` that prove to be members.
pub fn accept(
    callers: impl Stream<Item = (TcpStream, SocketAddr)> + Send + 'static,
    membership: Membership,
) -> BoxStream<'static, server::TlsStream<TcpStream>> {
    let (admit, admitted) = mpsc::unbounded_channel();
    let mut recent = VecDeque::<AbortHandle>::new();
    let refusals = Arc::new(Refusals::default());
    let greeting = callers.filter_map(move |(caller, peer)| {
        if recent.len() == MAX_HANDSHAKES {
            recent.pop_front().inspect(|oldest| oldest.abort());
        }
        let handshake = membership.acceptor.accept(caller);
        let (admit, refusals) = (admit.clone(), refusals.clone());
        let task = tokio::spawn(async move {
            match in_time(handshake).await {
                Ok(member) => drop(admit.send(member)),
                Err(cause) => refusals.log(peer, &cause),
            }
        });
        recent.push_back(task.abort_handle());
        std::future::ready(None)
    });
    stream::select(tokio_stream::wrappers::UnboundedReceiverStream::new(admitted), greeting).boxed()
}

/// Succeeds only if a member answers.
pub async fn connect(
    socket: TcpStream,
    membership: &Membership,
) -> io::Result<client::TlsStream<BufReader<TcpStream>>> {
    let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
    in_time(membership.connector.connect(membership.name.clone(), socket)).await
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let outcome = tokio::time::timeout(TIME_TO_SHAKE_HANDS, handshake).await;
    outcome.unwrap_or_else(|late| Err(late.into())).map_err(|cause| {
        let foreign = matches!(
            cause.get_ref().and_then(|cause| cause.downcast_ref()),
            Some(
                rustls::Error::InvalidCertificate(
                    CertificateError::UnknownIssuer | CertificateError::BadSignature
                ) | rustls::Error::AlertReceived(
                    AlertDescription::UnknownCA | AlertDescription::DecryptError
                )
            )
        );
        let why = if foreign { ", as the other node belongs to another cluster" } else { "" };
        io::Error::new(cause.kind(), format!("the TLS handshake failed{why}: {cause}"))
    })
}

/// Tells the operator of strangers, without letting them fill the log.
#[derive(Default)]
struct Refusals {
    warned_at: Mutex<Option<Instant>>,
}

impl Refusals {
    fn log(&self, peer: SocketAddr, cause: &io::Error) {
        let mut warned_at = self.warned_at.lock();
        // A port check, or a member that has died, hangs up without having said anything wrong.
        let spoke = cause.kind() == io::ErrorKind::InvalidData;
        if spoke && warned_at.is_none_or(|at| at.elapsed() > TIME_BETWEEN_WARNINGS) {
            *warned_at = Some(Instant::now());
            tracing::warn!(%peer, %cause, "refused a connection");
        } else {
            tracing::debug!(%peer, %cause, "refused a connection");
        }
    }
}
