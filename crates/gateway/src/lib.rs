//! The gateway holds PostgreSQL connections, and resumes their sessions at another coordinator.
//!
//! ```text
//! client <-> relay (transcript) <-> any coordinator
//! ```
//!
//! It reads no SQL and no rows, and holds no node's key. [`contract`] says how a session goes on.

pub mod contract;
mod coordinators;
mod frames;
mod link;
mod relay;
mod transcript;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pivotwell_listener::postgres::{ALPN, CANCEL, Opening, invalid_startup};
use pivotwell_listener::{Caller, ListenerConfig, Listeners, Peer};
use pivotwell_protocol::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use coordinators::Coordinators;
use relay::{CancelRequest, Relay};

/// How long clients get to take the news of a shutdown.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Config {
    pub listen: SocketAddr,
    /// The files of the certificate that clients are shown, and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// Their SQL ports, as `HOST:PORT`.
    pub coordinators: Vec<String>,
    /// Signs the coordinators' certificates, unless the system trusts those.
    pub authority: Option<PathBuf>,
}

struct Gateway {
    listeners: Listeners,
    coordinators: Coordinators,
    /// By the process id and the secret that their clients were given.
    sessions: Mutex<HashMap<Vec<u8>, mpsc::Sender<CancelRequest>>>,
    draining: CancellationToken,
    stopping: CancellationToken,
}

/// Once it is `draining`, it closes each connection that is idle, and returns when none is left.
/// Once it is `stopping`, it closes all.
pub fn run(
    config: Config,
    draining: CancellationToken,
    stopping: CancellationToken,
) -> BoxFuture<'static, Result<()>> {
    Box::pin(async move {
        // The coordinators bound the number of sessions.
        let listening = ListenerConfig {
            tls: config.tls,
            admin_password: None,
            max_connections: 0,
            oidc: None,
        };
        let gateway = Arc::new(Gateway {
            listeners: Listeners::new(&listening)?,
            coordinators: Coordinators::new(&config.coordinators, config.authority)?,
            sessions: Mutex::default(),
            draining,
            stopping,
        });
        let (listener, clients) = (gateway.listeners.open(config.listen)?, TaskTracker::new());
        tracing::info!(listen = %config.listen, "the gateway is listening");
        let accepting = async {
            loop {
                clients.spawn(gateway.clone().greet(gateway.listeners.accept(&listener).await));
            }
        };
        let drained = async {
            gateway.draining.cancelled().await;
            clients.close();
            clients.wait().await;
        };
        tokio::select! {
            () = gateway.coordinators.watch() => {}
            () = accepting => {}
            () = drained => {}
            () = gateway.stopping.cancelled() => {}
        }
        clients.close();
        let _ = tokio::time::timeout(FAREWELL_TIMEOUT, clients.wait()).await;
        Ok(())
    })
}

impl Gateway {
    async fn greet(self: Arc<Self>, Caller { socket, ip, stranger }: Caller) {
        let Some((mut socket, opening)) = self.listeners.opening(socket, &stranger, &[ALPN]).await
        else {
            return;
        };
        let startup = match opening {
            Ok(Opening::Request { code: CANCEL, body }) if body.len() == 8 => {
                let answering = async {
                    self.cancel(&body).await;
                    // Over TLS, libpq takes any other end for a failure.
                    socket.shutdown().await
                };
                tokio::select! {
                    _ = answering => return,
                    _ = stranger.turned_away() => return,
                }
            }
            Ok(Opening::Startup(startup)) => Ok(startup),
            Ok(_) => Err(invalid_startup()),
            Err(error) => Err(error),
        };
        Relay::new(self, Peer::new(ip, &socket), socket).serve(startup, stranger).await;
    }

    /// A key that is unknown here may be of a session at another gateway.
    async fn cancel(&self, key: &[u8]) {
        let session = self.sessions.lock().get(key).cloned();
        if let Some(session) = session {
            // The client sends its next statement once this returns, and that must not be hit.
            let (request, handled) = tokio::sync::oneshot::channel();
            let _ = session.send(request).await;
            let _ = handled.await;
        } else if let Ok(mut socket) =
            self.coordinators.call(self.coordinators.choose().await, CANCEL, key).await
        {
            let _ = socket.read_u8().await;
        }
    }
}
