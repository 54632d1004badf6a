//! The PostgreSQL protocol, over `pgwire`'s messages.
//!
//! Whatever a connection waits for on behalf of a statement (a plan, a row, or room in the socket),
//! it waits for under the session's [`Interrupt`](pivotwell_coordinator::session::Interrupt), and its socket is read all the while. So a cancel
//! request, a timeout or a client's going ends the statement at any moment. A result is read only a
//! few batches ahead of the socket.

mod batch;
mod connection;
mod copy;
mod copy_in;
mod extended;
mod gateway;
mod login;
mod parameters;
mod relay;
mod send;
mod startup;
mod type_lookup;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::PgWireFrontendMessage;
use pivotwell_coordinator::pg_types::{numeric, rows, text, types};
use pivotwell_protocol::Error;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::flight;
use pivotwell_coordinator::session::{Account, Engine};
use pivotwell_listener::Caller;
use startup::Arrival;
use wire::{Inbox, Received, client_gone};

/// How long clients get to take the news of a shutdown.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);
/// How far a client may send ahead before its socket is left unread.
const MESSAGES_AHEAD: usize = 64;
const _: () = assert!(pivotwell_gateway::contract::WINDOW_MESSAGES <= MESSAGES_AHEAD as u64);

/// Serves clients until `shutdown`, then ends their statements.
pub async fn serve(
    listener: TcpListener,
    engine: Arc<Engine>,
    flight: flight::Server,
    shutdown: CancellationToken,
) {
    let clients = TaskTracker::new();
    while let Some(caller) = shutdown.run_until_cancelled(engine.listeners.accept(&listener)).await
    {
        clients.spawn(serve_client(caller, engine.clone(), flight.clone(), shutdown.clone()));
    }
    clients.close();
    let _ = tokio::time::timeout(FAREWELL_TIMEOUT, clients.wait()).await;
}

async fn serve_client(
    caller: Caller,
    engine: Arc<Engine>,
    flight: flight::Server,
    shutdown: CancellationToken,
) {
    let greeting = shutdown.run_until_cancelled(startup::greet(caller, &engine));
    let client = match greeting.await.flatten() {
        Some(Arrival::Postgres(client)) => *client,
        Some(Arrival::Flight(peer, socket, stranger)) => {
            return drop(tokio::spawn(flight.converse(peer, socket, stranger)));
        }
        None => return,
    };
    let (session, uplink) = (&client.connection.session, client.inbox.uplink.clone());
    let interrupt = session.interrupt().clone();
    let (activity, account) = (session.activity().clone(), session.account().clone());
    engine.metrics.connections.inc();

    let (messages, received) = mpsc::channel(MESSAGES_AHEAD);
    let watch = async {
        let read =
            shutdown.run_until_cancelled(read_messages(client.inbox, &account, messages)).await;
        let reason = read.unwrap_or_else(Error::shutting_down);
        uplink.inspect(|it| it.note_end(&reason));
        interrupt.close(reason);
        std::future::pending().await
    };
    // A client that does not read must not keep a terminated session alive.
    let terminated = async {
        activity.terminated.cancelled().await;
        tokio::time::sleep(FAREWELL_TIMEOUT).await;
    };
    tokio::select! {
        () = terminated => {}
        () = client.connection.serve(received) => {}
        () = watch => {}
    }

    engine.metrics.connections.dec();
}

/// Passes messages on until the connection is over, and returns why it is.
async fn read_messages(
    mut inbox: Inbox,
    account: &Account,
    messages: mpsc::Sender<Received>,
) -> Error {
    loop {
        match inbox.receive(account).await {
            None | Some(Ok((PgWireFrontendMessage::Terminate(_), ..))) => return client_gone(),
            Some(Err(violation)) => return violation,
            Some(Ok(message)) => {
                let _ = messages.send(message).await;
            }
        }
    }
}
