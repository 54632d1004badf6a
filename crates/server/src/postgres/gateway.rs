//! The coordinator's end of the link to a gateway. [`pivotwell_gateway::contract`] has the rules.

mod marks;
mod restore;
mod rows;
mod state;
mod uplink;
mod upload;

use std::time::Duration;

use pivotwell_coordinator::session::{Account, Engine};
use pivotwell_gateway::contract::{CONTROL, Condition, Resume, Status, ToGateway, control, decode};
use pivotwell_listener::postgres::MAX_MESSAGE_BYTES;
use pivotwell_listener::{Peer, Socket, is_local};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

pub use self::marks::{Link, Resumed};
pub use self::uplink::Uplink;
pub use self::upload::UploadMarks;
use super::wire::{Outbox, client_gone, violation};

const BETWEEN_STATUSES: Duration = Duration::from_millis(200);

/// Whom the rules for logins apply to. A gateway proves nothing, so its word can only restrict: the
/// client is on loopback only if both are, and is encrypted only if no network sees either hop.
pub fn real_client(gateway: Peer, client: Peer) -> Peer {
    match is_local(gateway.ip) {
        true => client,
        false => Peer {
            ip: gateway.ip,
            encrypted: gateway.encrypted && (client.encrypted || is_local(client.ip)),
        },
    }
}

/// Goes on until the gateway has gone.
pub async fn answer_probe(engine: &Engine, mut socket: Socket) -> Result<()> {
    loop {
        let condition = match &engine.peers {
            peers if peers.is_crashing() => Condition::Crashing,
            peers if peers.draining.is_cancelled() => Condition::Draining,
            peers if peers.is_fit() => Condition::Ready,
            _ => Condition::Unfit,
        };
        let status = ToGateway::Status(Status { coordinator: engine.peers.own_id(), condition });
        socket.write_all(&control(&status)).await.map_err(|_| client_gone())?;
        socket.flush().await.map_err(|_| client_gone())?;
        tokio::time::sleep(BETWEEN_STATUSES).await;
    }
}

pub async fn read_resume(
    reader: &mut (impl AsyncRead + Unpin),
    account: &Account,
) -> Result<Resume> {
    let kind = reader.read_u8().await.map_err(|_| client_gone())?;
    let length = reader.read_u32().await.map_err(|_| client_gone())? as usize;
    if kind != CONTROL || !(4..=MAX_MESSAGE_BYTES).contains(&length) {
        return Err(violation("the session's state is too large to move, or is malformed"));
    }
    let (_room, mut body) = (account.room_for(length).await, vec![0; length - 4]);
    reader.read_exact(&mut body).await.map_err(|_| client_gone())?;
    decode(&body)
}

/// Answers a gateway that has asked in vain to resume a session.
pub fn refuse(outbox: &mut Outbox, error: Error) {
    let may_pass = matches!(&error.state.as_str()[..2], "40" | "53" | "55" | "57" | "58")
        || error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
    outbox.append(control(&if may_pass {
        ToGateway::TryAgain(error)
    } else {
        ToGateway::Refused(error)
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_in_loopback_and_in_tls_needs_both_hops() {
        let peer = |ip: &str, encrypted| Peer { ip: ip.parse().unwrap(), encrypted };
        let (local, plain, secured) =
            (peer("::1", false), peer("10.0.0.7", false), peer("10.0.0.8", true));
        for (gateway, client, is_trusted, is_encrypted) in [
            (local, local, true, false),
            (local, plain, false, false),
            (local, secured, false, true),
            (plain, local, false, false),
            (plain, secured, false, false),
            (secured, local, false, true),
            (secured, plain, false, false),
            (secured, secured, false, true),
        ] {
            let real = real_client(gateway, client);
            assert_eq!((is_local(real.ip), real.encrypted), (is_trusted, is_encrypted));
        }
    }
}
