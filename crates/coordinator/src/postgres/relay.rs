//! Cancel requests that reach the wrong coordinator, as they do behind a load balancer.
//!
//! A session's process id says whose it is, so a request is passed on at most once.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::peers::Peers;
use crate::session::{SESSION_BITS, pid_prefix as prefix};

const CANCEL_REQUEST: [i32; 2] = [16, 80_877_102];

/// Does nothing if the key is this coordinator's or nobody's.
pub async fn pass_on(peers: &Peers, (process, secret): (i32, i32)) -> std::io::Result<()> {
    let owner = peers.alive().into_iter().find(|it| prefix(it.id) == process >> SESSION_BITS);
    let Some(owner) = owner.filter(|it| prefix(it.id) != prefix(peers.own_id())) else {
        return Ok(());
    };
    let request =
        [CANCEL_REQUEST, [process, secret]].concat().into_iter().flat_map(i32::to_be_bytes);
    let request: Vec<u8> = request.collect();
    TcpStream::connect(&owner.member.sql).await?.write_all(&request).await
}
