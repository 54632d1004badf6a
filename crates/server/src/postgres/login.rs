//! A client proves its password by SCRAM, which never sends it. A token is sent as it is.

use bytes::Buf;
use pgwire::api::auth::sasl::{SCRAM_SHA_256_METHOD as SCRAM, SCRAM_SHA_256_PLUS_METHOD as BOUND};
use pgwire::messages::startup::Authentication;
use pivotwell_protocol::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::wire::{Outbox, client_gone, violation};
use pivotwell_coordinator::logins::{Binding, Challenge, Exchange, Login};
use pivotwell_coordinator::session::Engine;
use pivotwell_listener::Peer;
use pivotwell_listener::postgres::read_packet;

/// `certificate` is the hash of the one that the client was shown, if the login can be tied to that.
pub async fn log_in(
    engine: &Engine,
    peer: Peer,
    certificate: Option<&[u8]>,
    user: &str,
    reader: &mut (impl AsyncRead + Unpin),
    outbox: &mut Outbox,
) -> Result<Login> {
    let claim = match engine.logins.challenge(peer, user).await? {
        Challenge::Waived(identity) => return Ok(Login::without_account(identity)),
        Challenge::Password(claim) => *claim,
        Challenge::Token => {
            let sent = ask(Authentication::CleartextPassword, reader, outbox).await?;
            let token = String::from_utf8_lossy(sent.strip_suffix(&[0]).unwrap_or_default());
            return engine.sign_on(peer, token.trim(), None).await;
        }
    };
    let offered = certificate.map(|_| BOUND).into_iter().chain([SCRAM]);
    let offer = Authentication::SASL(offered.map(String::from).collect());
    let first = ask(offer, reader, outbox).await?;
    let (mechanism, first) = initial_response(&first).ok_or_else(malformed)?;
    let binding = match (mechanism, certificate) {
        (BOUND, Some(certificate)) => Binding::Chosen(certificate),
        (SCRAM, Some(_)) => Binding::Declined,
        (SCRAM, None) => Binding::NotOffered,
        _ => return Err(violation("that authentication mechanism was not offered")),
    };
    let begun = Exchange::begin(claim.verifier.clone(), &binding, first);
    let (exchange, reply) = begun.ok_or_else(malformed)?;
    let last = ask(Authentication::SASLContinue(reply.into()), reader, outbox).await?;
    let finished = str::from_utf8(&last).ok().and_then(|last| exchange.finish(last));
    let (client_key, reply) = finished.ok_or_else(malformed)?;
    let login = engine.logins.judge(claim, &client_key).await?;
    outbox.push(Authentication::SASLFinal(reply.into()));
    Ok(login)
}

async fn ask(
    question: Authentication,
    reader: &mut (impl AsyncRead + Unpin),
    outbox: &mut Outbox,
) -> Result<Vec<u8>> {
    outbox.push(question);
    outbox.flush().await?;
    match reader.read_u8().await {
        Ok(b'p') => read_packet(reader).await,
        Ok(b'X') | Err(_) => Err(client_gone()),
        Ok(_) => Err(violation("expected a SASL response")),
    }
}

fn initial_response(message: &[u8]) -> Option<(&str, &str)> {
    let end = message.iter().position(|byte| *byte == 0)?;
    let mut data = &message[end + 1..];
    let length = data.try_get_u32().ok()? as usize;
    let texts = (str::from_utf8(&message[..end]).ok()?, str::from_utf8(data).ok()?);
    (length == data.len()).then_some(texts)
}

fn malformed() -> Error {
    violation("malformed SCRAM message, or one that is bound to another connection")
}
