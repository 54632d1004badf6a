//! Cancel requests that reach the wrong coordinator, as they do behind a load balancer.
//!
//! A session's process id says whose it is. The request goes there with a code of its own, and one
//! with that code is never passed on. If the owner's address leads elsewhere, as a loopback address
//! does from another machine, it goes through the catalog, which takes a moment longer.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use pivotwell_coordinator::session::{Engine, SESSION_BITS, pid_prefix as prefix};
use pivotwell_listener::postgres::request_packet;

/// The code of a cancel request that another coordinator has passed on.
pub const PASSED_ON: u16 = 7678;
/// What the coordinator that has the session answers, whether or not the secret is right.
pub const RECEIPT: u8 = b'Y';
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);

/// Does nothing if the process id is this coordinator's or nobody's.
pub async fn pass_on(engine: &Engine, pid: i32, secret: i32) {
    let owner = engine.peers.alive().into_iter().find(|it| prefix(it.id) == pid >> SESSION_BITS);
    let Some(owner) = owner.filter(|it| it.id != engine.peers.own_id()) else { return };
    let request = request_packet(PASSED_ON, [pid, secret].map(i32::to_be_bytes).as_flattened());
    let asking = async {
        let mut socket = TcpStream::connect(&owner.member.sql).await?;
        socket.write_all(&request).await?;
        socket.read_u8().await
    };
    if !matches!(tokio::time::timeout(TIME_TO_ANSWER, asking).await, Ok(Ok(RECEIPT))) {
        engine.sessions.cancel_elsewhere(pid, secret);
    }
}
