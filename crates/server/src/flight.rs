//! Flight SQL: answers go to their clients as Arrow, and are never turned into rows.
//!
//! ```text
//!   GetFlightInfo(SQL) -> flight session -> session -> results <- DoGet(ticket), DoExchange(ticket)
//! ```
//!
//! A session lasts as long as its connection, as in PostgreSQL. Nothing else that a client holds
//! is tied to this coordinator: a pass carries the login and the settings, a prepared statement's
//! handle carries its text and values, and a ticket names a query and a row.

mod actions;
mod call;
mod client;
pub mod contract;
mod cork;
mod flight_session;
mod incoming;
mod ingest;
mod jdbc_times;
mod metadata;
mod options;
mod outgoing;
mod pages;
mod parameters;
mod pass;
mod prepared;
mod results;
mod service;
mod stand_ins;
mod transactions;
mod visit;

use std::sync::Arc;

use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use pivotwell_coordinator::session::Engine;
use pivotwell_listener::{Caller, Peer, Socket, Stranger};
use results::Results;
use visit::Visit;

/// What TLS calls HTTP/2.
pub const ALPN: &[u8] = b"h2";
/// How many answers a connection may be reading.
const READS_AT_ONCE: u32 = 128;
/// How many calls it may have, with those. Any more are refused.
const CALLS_AT_ONCE: u32 = 4 * READS_AT_ONCE;

/// What all connections share.
#[derive(Clone)]
pub struct Server {
    engine: Arc<Engine>,
    results: Results,
    shown_passes: pass::ShownPasses,
    shutdown: CancellationToken,
}

impl Server {
    pub fn new(engine: Arc<Engine>, shutdown: CancellationToken) -> Self {
        Self {
            engine,
            results: Results::new(shutdown.clone()),
            shown_passes: Arc::default(),
            shutdown,
        }
    }

    /// Serves clients until the shutdown, then ends their statements.
    pub async fn serve(self, listener: TcpListener) {
        let listeners = &self.engine.listeners;
        while let Some(caller) =
            self.shutdown.run_until_cancelled(listeners.accept(&listener)).await
        {
            tokio::spawn(self.clone().greet(caller));
        }
        self.results.ended().await;
    }

    async fn greet(self, Caller { socket, ip, stranger }: Caller) {
        let secured = tokio::select! {
            _ = stranger.turned_away() => return,
            secured = self.engine.listeners.secure(socket, &[ALPN]) => secured,
        };
        if let Ok(socket) = secured {
            self.converse(Peer::new(ip, &socket), socket, stranger).await;
        }
    }

    /// Serves one connection to its end.
    pub async fn converse(self, peer: Peer, socket: Socket, stranger: Stranger) {
        let visit = Arc::new(Visit::new(self, peer));
        let calls = service_fn(|request| visit.clone().answer(request));
        let connection = cork::corked(socket, |socket| {
            http2::Builder::new(TokioExecutor::new())
                // At such a limit a client's library holds calls back without a word. It also counts
                // answers that it has received whole, and that its program has not read.
                .max_concurrent_streams(None)
                .serve_connection(TokioIo::new(socket), calls)
        });
        let unwelcome = async {
            if visit.logged_in.run_until_cancelled(stranger.turned_away()).await.is_none() {
                drop(stranger);
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            ended = connection => tracing::debug!(peer = %peer.ip, ?ended, "a client left"),
            () = unwelcome => {}
        }
    }
}
