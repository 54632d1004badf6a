//! What the ports for clients share, a coordinator's and a gateway's: TLS, and the bounds on callers.
//!
//! A port is open beyond loopback only with a certificate. Whether a connection is encrypted is the
//! client's choice, and a coordinator lets no remote one in that is not.

mod dial;
mod pending_logins;
pub mod postgres;
mod tls;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, Identity, Result, SqlState};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

pub use dial::{Dialled, dial};
use pending_logins::PendingLogins;
pub use pending_logins::Stranger;
use tls::Tls;

/// The pause after a failed `accept`, which mostly means that no file descriptor is free.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// After this much silence the kernel asks whether the client's machine is still there.
const KEEP_ALIVE: Duration = Duration::from_secs(60);
/// Beyond `--max-connections`, so that an administrator can get in to end the sessions of others.
const SEATS_FOR_ADMINISTRATORS: usize = 8;
const BACKLOG: u32 = 4096;
/// The first byte of every TLS connection.
pub const TLS_HANDSHAKE: u8 = 0x16;

pub type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

#[derive(Clone, derive_more::Debug)]
pub struct ListenerConfig {
    /// The files of the certificate that clients are shown, and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The password that the user `admin` is given at the start.
    #[debug(skip)]
    pub admin_password: Option<String>,
    /// How many clients may be logged in at once.
    pub max_connections: usize,
    pub oidc: Option<OidcConfig>,
}

/// The identity provider of single sign-on.
#[derive(Clone, derive_more::Debug)]
pub struct OidcConfig {
    pub issuer: String,
    pub client_id: String,
    #[debug(skip)]
    pub client_secret: Option<String>,
    pub scope: String,
    /// Whom a token may be for, besides the client.
    pub audiences: Vec<String>,
    pub user_claim: String,
    pub groups_claim: String,
}

/// The other end of a connection.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Peer {
    pub ip: IpAddr,
    pub encrypted: bool,
}

/// A connection of which nothing is known yet.
pub struct Caller {
    pub socket: TcpStream,
    pub ip: IpAddr,
    pub stranger: Stranger,
}

/// Held for as long as a client is logged in.
pub type Seat = OwnedSemaphorePermit;

pub struct Listeners {
    tls: Option<Tls>,
    pending_logins: PendingLogins,
    seats: Arc<Semaphore>,
    reserved_seats: Arc<Semaphore>,
}

impl Listeners {
    pub fn new(config: &ListenerConfig) -> Result<Self> {
        let tls = config.tls.as_ref().map(|(certificate, key)| Tls::load(certificate, key));
        let seats = Arc::new(Semaphore::new(config.max_connections.min(Semaphore::MAX_PERMITS)));
        let reserved_seats = Arc::new(Semaphore::new(SEATS_FOR_ADMINISTRATORS));
        Ok(Self {
            tls: tls.transpose()?,
            pending_logins: PendingLogins::default(),
            seats,
            reserved_seats,
        })
    }

    pub fn has_tls(&self) -> bool {
        self.tls.is_some()
    }

    /// What SCRAM ties a login to. `None` if the certificate's signature names no hash.
    pub fn certificate_hash(&self) -> Option<&[u8]> {
        self.tls.as_ref()?.certificate_hash.as_deref()
    }

    pub fn open(&self, address: SocketAddr) -> Result<TcpListener> {
        if !is_local(address.ip()) && !self.has_tls() {
            let message = format!(
                "will not listen on {address}, beyond loopback, without certificates for clients"
            );
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(
                "Give --tls-certificate and --tls-key. \
                 `pivotwell certificates --host NAME` makes a pair.",
            ));
        }
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        bind().map_err(|cause| {
            Error::new(SqlState::SYSTEM_ERROR, format!("cannot listen on {address}: {cause}"))
                .with_hint("Stop the program that holds the port, or choose another address.")
        })
    }

    pub async fn accept(&self, listener: &TcpListener) -> Caller {
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => {
                    // It fails only for a caller that has gone, as its first read will show.
                    let _ = set_options(&socket);
                    let (ip, stranger) = (peer.ip().to_canonical(), self.pending_logins.enter());
                    return Caller { socket, ip, stranger };
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    /// Speaks TLS if the client begins with it, and then agrees on one of `protocols`.
    pub async fn secure(&self, socket: TcpStream, protocols: &[&[u8]]) -> io::Result<Socket> {
        if first_byte(&socket).await? != TLS_HANDSHAKE {
            return Ok(Either::Left(socket));
        }
        let tls = self.tls.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        Ok(Either::Right(Box::new(tls.acceptor(protocols).accept(socket).await?)))
    }

    /// Until a user is created every client is an administrator, so none has a reserved seat.
    pub fn seat(&self, client: &Identity) -> Result<Seat> {
        let mut seat = self.seats.clone().try_acquire_owned();
        if client.admin && client.account.is_some() {
            seat = seat.or_else(|_| self.reserved_seats.clone().try_acquire_owned());
        }
        seat.map_err(|_| {
            Error::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
                .with_hint("Close idle connections, or raise the coordinator's --max-connections.")
        })
    }
}

impl Peer {
    pub fn new(ip: IpAddr, socket: &Socket) -> Self {
        Self { ip, encrypted: matches!(socket, Either::Right(_)) }
    }
}

fn set_options(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE))
}

pub fn is_local(ip: IpAddr) -> bool {
    ip.to_canonical().is_loopback()
}

/// Waits for it, and leaves it unread.
pub async fn first_byte(socket: &TcpStream) -> io::Result<u8> {
    let mut byte = [0];
    match socket.peek(&mut byte).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(byte[0]),
    }
}
