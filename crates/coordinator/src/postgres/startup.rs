//! From a new socket to a session: who may connect, and with which settings.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup,
};
use pgwire::tokio::server::negotiate_tls;
use pivotwell_dialect::CATALOG;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::net::TcpStream;

use super::CancelKeys;
use super::wire::{Inbox, Outbox, error_response, violation};
use crate::door::Peer;
use crate::session::{Engine, Session};

pub struct Client {
    pub session: Session,
    pub key: (i32, i32),
    pub inbox: Inbox,
    pub outbox: Outbox,
}

/// `None` if the client was refused, has gone, or came only to cancel a statement.
pub async fn greet(socket: TcpStream, engine: &Arc<Engine>, keys: &CancelKeys) -> Option<Client> {
    let peer = socket.peer_addr().ok()?.ip();
    socket.set_nodelay(true).ok()?;
    let mut socket = negotiate_tls::<()>(socket, None).await.ok()??;
    let first = socket.next().await?;
    let parts = socket.into_parts();
    let (reader, writer) = tokio::io::split(parts.io);
    let mut outbox = Outbox::new(writer);

    let session = match first {
        Ok(PgWireFrontendMessage::CancelRequest(request)) => {
            keys.0.lock().get(&(request.pid, request.secret_key.as_i32()?))?.cancel();
            return None;
        }
        Ok(PgWireFrontendMessage::Startup(startup)) => {
            negotiate_version(&startup, &mut outbox);
            let admitting = async {
                let peer = Peer { ip: peer, encrypted: false };
                let identity = engine.logins.check(peer, user(&startup.parameters)?, "").await?;
                Session::new(engine.clone(), identity, settings(&startup.parameters)?)
            };
            admitting.await
        }
        _ => Err(violation("invalid startup packet")),
    };
    match session {
        Ok(session) => {
            let key = (rand::random_range(1..i32::MAX), rand::random());
            outbox.push(Authentication::Ok);
            outbox.push(BackendKeyData::new(key.0, SecretKey::I32(key.1)));
            Some(Client { session, key, inbox: Inbox::new(reader, parts.read_buf), outbox })
        }
        Err(error) => {
            tracing::info!(%peer, %error, "refused a client");
            outbox.push(error_response("FATAL", &error));
            let _ = outbox.flush().await;
            None
        }
    }
}

/// Tells a client that asks for more that we speak version 3.0, with no extensions.
fn negotiate_version(startup: &Startup, outbox: &mut Outbox) {
    let names = startup.parameters.keys();
    let extensions: Vec<_> = names.filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        outbox.push(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions));
    }
}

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
