//! From a new socket to a session: TLS, the startup packet, the login, and the settings.
//!
//! Its first bytes tell a Flight SQL client from a PostgreSQL one, so this port serves both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use pgwire::messages::startup::{
    self, Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey,
};
use pivotwell_coordinator::logins::Login;
use pivotwell_coordinator::peers::draining;
use pivotwell_coordinator::session::{Engine, Session};
use pivotwell_dialect::CATALOG;
use pivotwell_gateway::contract::{HELLO, Hello, PROBE, Purpose, decode};
use pivotwell_listener::postgres::{ALPN, CANCEL, Opening, Startup, invalid_startup};
use pivotwell_listener::{Caller, Peer, Seat, Socket, Stranger};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::AsyncWriteExt;

use super::connection::Connection;
use super::gateway;
use super::login::log_in;
use super::relay::{self, PASSED_ON};
use super::wire::{Inbox, Outbox, client_gone, error_response};
use crate::flight;

const LINGER: Duration = Duration::from_millis(200);

pub enum Arrival {
    Postgres(Box<Client>),
    Flight(Peer, Socket, Stranger),
}

pub struct Client {
    pub connection: Connection,
    pub inbox: Inbox,
    pub _seat: Seat,
}

/// `None` if the client was refused, has gone, or came only with a request.
pub async fn greet(caller: Caller, engine: &Arc<Engine>) -> Option<Arrival> {
    let (Caller { socket, ip, stranger }, listeners) = (caller, &engine.listeners);
    let (mut socket, opening) = listeners.opening(socket, &stranger, &[ALPN, flight::ALPN]).await?;
    let (mut peer, mut certificate) = (Peer::new(ip, &socket), listeners.certificate_hash());
    let is_gateway = matches!(opening, Ok(Opening::Request { code: HELLO, .. }));
    let purpose = match opening {
        Ok(Opening::OtherProtocol) => return Some(Arrival::Flight(peer, socket, stranger)),
        Ok(Opening::Request { code: code @ (CANCEL | PASSED_ON), body }) if body.len() == 8 => {
            let [pid, secret] = [&body[..4], &body[4..]].map(|mut half| half.get_i32());
            let answering = async {
                match (engine.sessions.cancel(pid, secret), code) {
                    (false, CANCEL) => relay::pass_on(engine, pid, secret).await,
                    (true, PASSED_ON) => drop(socket.write_u8(relay::RECEIPT).await),
                    _ => {}
                }
                // Over TLS, libpq takes any other end for a failure.
                socket.shutdown().await.map_err(|_| client_gone())
            };
            let _ = stranger.in_time(answering).await;
            return None;
        }
        Ok(Opening::Request { code: PROBE, .. }) => {
            let _ = stranger.in_time(gateway::answer_probe(engine, socket)).await;
            return None;
        }
        Ok(Opening::Request { code: HELLO, body }) => decode(&body).map(|hello: Hello| {
            peer = gateway::real_client(peer, hello.client);
            // Anybody can claim to be a gateway, so a login is never tied to a certificate on its word.
            certificate.take_if(|own| Some(*own) != hello.certificate_hash.as_deref());
            hello.purpose
        }),
        Ok(Opening::Request { .. }) => Err(invalid_startup()),
        Ok(Opening::Startup(startup)) => Ok(Purpose::LogIn(startup)),
        Err(error) => Err(error),
    };
    let resumes = matches!(purpose, Ok(Purpose::Resume { .. }));
    let (mut reader, writer) = tokio::io::split(socket);
    let mut outbox = Outbox::new(writer);
    let admitting = async {
        engine.peers.check_takes_work()?;
        let (Login { identity, token }, settings, resume) = match purpose? {
            Purpose::LogIn(Startup { minor_version, parameters }) => {
                negotiate_version(minor_version, &parameters, &mut outbox);
                let (certificate, user) =
                    (certificate.filter(|_| peer.encrypted), user(&parameters)?);
                let logging_in = log_in(engine, peer, certificate, user, &mut reader, &mut outbox);
                (stranger.in_time(logging_in).await?, settings(&parameters)?, None)
            }
            Purpose::Resume { token } => {
                let identity = stranger.in_time(engine.logins.redeem(peer, &token)).await?;
                let account = engine.quotas.account(&identity.name);
                let resume = stranger.in_time(gateway::read_resume(&mut reader, &account)).await?;
                (Login { identity, token }, Vec::new(), Some(resume))
            }
        };
        engine.await_room_for_a_session(&identity.name).await;
        let seat = listeners.seat(&identity)?;
        Ok((seat, Session::new(engine.clone(), identity, settings)?, token, resume))
    };
    let admitted: Result<_> = admitting.await;
    let error = match admitted {
        Ok((_seat, mut session, token, resume)) => {
            session.copies_out = true;
            if !resumes {
                let activity = session.activity();
                outbox.push(Authentication::Ok);
                outbox.push(BackendKeyData::new(activity.pid, SecretKey::I32(activity.secret)));
            }
            let mut connection = Connection::new(session, outbox);
            let uplink = match is_gateway {
                true => connection.link_to_gateway(token, resume).await.map(Some),
                false => Ok(None),
            };
            match uplink {
                Ok(uplink) => {
                    let mut inbox = Inbox::new(reader);
                    inbox.uplink = uplink;
                    return Some(Arrival::Postgres(Box::new(Client { connection, inbox, _seat })));
                }
                Err(error) => {
                    outbox = connection.outbox;
                    error
                }
            }
        }
        Err(error) => error,
    };
    tracing::debug!(peer = %ip, sqlstate = error.state.as_str(), "refused a client");
    match resumes || is_gateway && error == draining() {
        true => gateway::refuse(&mut outbox, error),
        false => outbox.push(error_response("FATAL", &error)),
    }
    let _ = stranger.in_time(outbox.close()).await;
    // Closing with bytes unread would reset the connection, and the client lose the error.
    let _ =
        tokio::time::timeout(LINGER, tokio::io::copy(&mut reader, &mut tokio::io::sink())).await;
    None
}

/// Tells a client that asks for more that we speak version 3.0, with no extensions.
fn negotiate_version(minor: u16, parameters: &BTreeMap<String, String>, outbox: &mut Outbox) {
    let names = parameters.keys();
    let extensions: Vec<_> = names.filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if minor > 0 || !extensions.is_empty() {
        outbox.push(NegotiateProtocolVersion::new(
            startup::Startup::PROTOCOL_VERSION_3_0,
            extensions,
        ));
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
