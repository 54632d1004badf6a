//! Keeps a query alive while the shell waits for its own reader.
//!
//! The shell would not notice then that its coordinator has failed, and the next one would give the
//! query up for lack of a client.

use std::time::Duration;

use futures::future::join_all;
use pivotwell_server::flight::contract::{Position, REMIND};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::link::{Link, Login, Pass, Server};

const TIME_BETWEEN_REMINDERS: Duration = Duration::from_secs(3);

/// Until the handle is dropped, tells all `servers` now and then that the answer is wanted, unless
/// the shell is `reading` it.
pub fn remind(
    servers: Vec<Server>,
    (login, pass): (Login, Pass),
    position: Position,
    reading: watch::Receiver<bool>,
) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            tokio::time::sleep(TIME_BETWEEN_REMINDERS).await;
            if *reading.borrow() {
                continue;
            }
            let tell = async |server: &Server| {
                let link = Link::dial(server, &login, pass.clone(), TIME_BETWEEN_REMINDERS).await;
                link.ok()?.act(REMIND, position.ticket()).await.ok()
            };
            let telling = join_all(servers.iter().map(tell));
            let _ = tokio::time::timeout(TIME_BETWEEN_REMINDERS, telling).await;
        }
    }))
}
