//! From a new socket to a session: TLS, the startup packet, the login, and the settings.
//!
//! Its first bytes tell a Flight SQL client from a PostgreSQL one, so this port serves both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup,
};
use pivotwell_dialect::CATALOG;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::AsyncWriteExt;
use tokio_util::either::Either;

use super::login::{log_in, read_packet};
use super::relay;
use super::wire::{Inbox, Outbox, client_gone, error_response, violation};
use crate::flight;
use pivotwell_coordinator::listener::{
    Caller, Listeners, Peer, Seat, Socket, Stranger, TLS_HANDSHAKE, first_byte,
};
use pivotwell_coordinator::session::{Engine, Session};

const LINGER: Duration = Duration::from_millis(200);
const ALPN: &[u8] = b"postgresql";
/// The first byte of an HTTP/2 connection, and of no startup packet.
const HTTP2_PREFACE: u8 = b'P';

/// What stands in the place of a major version in the packets that begin no session.
pub const REQUEST: u16 = 1234;
const CANCEL: u16 = 5678;
const SSL: u16 = 5679;
const GSS: u16 = 5680;
/// Our own: a cancel request that another coordinator has [passed on](relay).
pub const PASSED_ON: u16 = 7678;

pub enum Arrival {
    Postgres(Box<Client>),
    Flight(Peer, Socket, Stranger),
}

pub struct Client {
    pub session: Session,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub _seat: Seat,
}

enum Opening {
    Tls,
    Http2,
    Cancel { pid: i32, secret: i32, is_passed_on: bool },
    Startup { minor_version: u16, parameters: BTreeMap<String, String> },
}

/// `None` if the client was refused, has gone, or came only to cancel a statement.
pub async fn greet(caller: Caller, engine: &Arc<Engine>) -> Option<Arrival> {
    let (Caller { socket, ip, stranger }, listeners) = (caller, &engine.listeners);
    let mut socket = Either::Left(socket);
    let startup = loop {
        match (stranger.in_time(opening(&mut socket, listeners)).await, socket) {
            (Ok(Opening::Tls), Either::Left(plain)) => {
                let securing = async { Ok(listeners.secure(plain, &[ALPN, flight::ALPN]).await) };
                socket = stranger.in_time(securing).await.ok()?.ok()?;
            }
            (Ok(Opening::Tls | Opening::Http2), socket) => {
                return Some(Arrival::Flight(Peer::new(ip, &socket), socket, stranger));
            }
            (Ok(Opening::Cancel { pid, secret, is_passed_on }), mut socket) => {
                let answering = async {
                    match (engine.sessions.cancel(pid, secret), is_passed_on) {
                        (false, false) => relay::pass_on(engine, pid, secret).await,
                        (true, true) => drop(socket.write_u8(relay::RECEIPT).await),
                        _ => {}
                    }
                    // Over TLS, libpq takes any other end for a failure.
                    socket.shutdown().await.map_err(|_| client_gone())
                };
                let _ = stranger.in_time(answering).await;
                return None;
            }
            (Ok(Opening::Startup { minor_version, parameters }), same) => {
                socket = same;
                break Ok((minor_version, parameters));
            }
            (Err(error), same) => {
                socket = same;
                break Err(error);
            }
        }
    };
    let peer = Peer::new(ip, &socket);
    let (mut reader, writer) = tokio::io::split(socket);
    let mut outbox = Outbox::new(writer);
    let admitting = async {
        let (minor_version, parameters) = startup?;
        negotiate_version(minor_version, &parameters, &mut outbox);
        let logging_in = log_in(engine, peer, user(&parameters)?, &mut reader, &mut outbox);
        let identity = stranger.in_time(logging_in).await?;
        engine.await_room_for_a_session(&identity.name).await;
        Ok((
            listeners.seat(&identity)?,
            Session::new(engine.clone(), identity, settings(&parameters)?)?,
        ))
    };
    let admitted: Result<_> = admitting.await;
    match admitted {
        Ok((_seat, mut session)) => {
            session.copies_out = true;
            let activity = session.activity();
            outbox.push(Authentication::Ok);
            outbox.push(BackendKeyData::new(activity.pid, SecretKey::I32(activity.secret)));
            let inbox = Inbox::new(reader);
            Some(Arrival::Postgres(Box::new(Client { session, inbox, outbox, _seat })))
        }
        Err(error) => {
            tracing::debug!(peer = %ip, sqlstate = error.state.as_str(), "refused a client");
            outbox.push(error_response("FATAL", &error));
            let _ = stranger.in_time(outbox.close()).await;
            // Closing with bytes unread would reset the connection, and the client lose the error.
            let mut nowhere = tokio::io::sink();
            let _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut reader, &mut nowhere)).await;
            None
        }
    }
}

/// Answers the client's requests for encryption, until it says something else.
async fn opening(socket: &mut Socket, listeners: &Listeners) -> Result<Opening> {
    let invalid = || violation("invalid startup packet");
    loop {
        match socket {
            Either::Left(plain) => match first_byte(plain).await.map_err(|_| client_gone())? {
                TLS_HANDSHAKE => return Ok(Opening::Tls),
                HTTP2_PREFACE => return Ok(Opening::Http2),
                _ => {}
            },
            Either::Right(tls) if tls.get_ref().1.alpn_protocol() == Some(flight::ALPN) => {
                return Ok(Opening::Http2);
            }
            Either::Right(_) => {}
        }
        let packet = read_packet(socket).await?;
        let (version, mut rest) = packet.split_at_checked(4).ok_or_else(invalid)?;
        let verdict = match [&version[..2], &version[2..]].map(|mut half| half.get_u16()) {
            [REQUEST, SSL] if listeners.has_tls() && matches!(socket, Either::Left(_)) => b"S",
            [REQUEST, SSL | GSS] => b"N",
            [REQUEST, code @ (CANCEL | PASSED_ON)] if rest.len() == 8 => {
                let (pid, secret) = (rest.get_i32(), rest.get_i32());
                return Ok(Opening::Cancel { pid, secret, is_passed_on: code == PASSED_ON });
            }
            [3, minor_version] => {
                let parameters = pairs(rest).ok_or_else(invalid)?;
                return Ok(Opening::Startup { minor_version, parameters });
            }
            _ => return Err(invalid()),
        };
        socket.write_all(verdict).await.map_err(|_| client_gone())?;
    }
}

fn pairs(packet: &[u8]) -> Option<BTreeMap<String, String>> {
    let texts = str::from_utf8(packet).ok()?.strip_suffix('\0')?.split_terminator('\0');
    let texts: Vec<_> = texts.collect();
    let (pairs, []) = texts.as_chunks() else { return None };
    Some(pairs.iter().map(|&[name, value]| (name.into(), value.into())).collect())
}

/// Tells a client that asks for more that we speak version 3.0, with no extensions.
fn negotiate_version(minor: u16, parameters: &BTreeMap<String, String>, outbox: &mut Outbox) {
    let names = parameters.keys();
    let extensions: Vec<_> = names.filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if minor > 0 || !extensions.is_empty() {
        outbox.push(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions));
    }
}

/// The name that the client gives, if it asks for the one database.
fn user(parameters: &BTreeMap<String, String>) -> Result<&str> {
    let refusal = |message: &str| Error::new(SqlState::INVALID_AUTHORIZATION, message);
    let user = parameters.get("user").ok_or_else(|| refusal("no user name was given"))?;
    let database = parameters.get("database").filter(|name| !name.is_empty()).unwrap_or(user);
    if database != CATALOG {
        let message = format!("database \"{database}\" does not exist");
        return Err(Error::new(SqlState::INVALID_CATALOG_NAME, message)
            .with_hint(format!("Connect to the database \"{CATALOG}\".")));
    }
    Ok(user)
}

/// Those in `options` come first, so that the packet's own override them.
fn settings(parameters: &BTreeMap<String, String>) -> Result<Vec<(String, String)>> {
    let mut settings = switches(parameters.get("options").map_or("", String::as_str))?;
    for (name, value) in parameters {
        if !matches!(&**name, "user" | "database" | "options") && !name.starts_with("_pq_.") {
            settings.push((name.clone(), value.clone()));
        }
    }
    Ok(settings)
}

/// Reads `-c name=value` and `--name=value`. A backslash escapes the character after it.
fn switches(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        match words.last_mut() {
            Some(word) if character == '\\' => word.extend(characters.next()),
            Some(word) if !character.is_whitespace() => word.push(character),
            _ => words.push(String::new()),
        }
    }
    let mut words = words.iter().filter(|word| !word.is_empty());
    let mut settings = Vec::new();
    while let Some(word) = words.next() {
        let setting = match word.strip_prefix("-c").or_else(|| word.strip_prefix("--")) {
            Some("") => words.next().map(String::as_str),
            attached => attached,
        };
        let (name, value) =
            setting.and_then(|setting| setting.split_once('=')).ok_or_else(|| {
                Error::new(SqlState::SYNTAX_ERROR, format!("invalid connection option: {word}"))
                    .with_hint("Write each as -c name=value.")
            })?;
        settings.push((name.replace('-', "_"), value.into()));
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn switches_come_in_three_spellings() {
        let read = switches(r"-c a=1  -cb=two\ words --c-d=3").unwrap();
        let read: Vec<_> = read.iter().map(|(name, value)| (&**name, &**value)).collect();
        assert_eq!(read, [("a", "1"), ("b", "two words"), ("c_d", "3")]);
        assert!(switches("-c").is_err());
    }
}
