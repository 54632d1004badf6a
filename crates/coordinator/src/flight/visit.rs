//! One connection: who is calling on it.
//!
//! A call is authenticated from its headers, before any of its body is read. Every reply carries a
//! pass, which the client shows from then on. The pass has the session's settings in it, so a
//! client whose library reconnects unasked does not lose them.

use std::convert::Infallible;
use std::sync::Arc;

use arrow_flight::flight_service_server::FlightServiceServer;
use base64::Engine as _;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use hyper::{Request, Response};
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::Service as _;

use super::Server;
use super::contract::{USER_HEADER, malformed, status};
use super::guest::Guest;
use super::service::Service;
use crate::door::Peer;
use crate::logins::Login;
use crate::session::is_variable;

const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Who a client is that gives no name, while it need not.
const ANONYMOUS: &str = "pivotwell";
const BETWEEN_TOKEN_AND_SETTINGS: char = '~';
/// Settings that would not fit in a header last only as long as the connection.
const MAX_SETTINGS_BYTES: usize = 2048;

pub struct Visit {
    server: Server,
    peer: Peer,
    guest: Mutex<Option<Arc<Guest>>>,
    pub logged_in: CancellationToken,
}

#[derive(Debug, PartialEq)]
enum Credentials {
    None,
    Password { user: String, password: String },
    Pass { token: String, settings: Vec<(String, String)> },
}

impl Visit {
    pub fn new(server: Server, peer: Peer) -> Self {
        Self { server, peer, guest: Mutex::default(), logged_in: CancellationToken::new() }
    }

    pub async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let (guest, token) = match self.admit(request.headers()).await {
            Ok(admitted) => admitted,
            Err(error) => return Ok(status(error).into_http()),
        };
        if let Err(error) = guest.obey(settings_in(request.headers())).await {
            return Ok(status(error).into_http());
        }
        let reached_as = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let service = Service {
            peer: self.peer,
            reached_as,
            server: self.server.clone(),
            guest: guest.clone(),
        };
        let service = FlightServiceServer::new(service);
        let mut response =
            service.max_decoding_message_size(MAX_REQUEST_BYTES).call(request).await?;
        if let Some(pass) = pass(&token, &guest.settings()) {
            response.headers_mut().insert(AUTHORIZATION, pass);
        }
        Ok(response)
    }

    async fn admit(&self, headers: &HeaderMap) -> Result<(Arc<Guest>, String)> {
        let (logins, credentials) = (&self.server.engine.logins, Credentials::read(headers)?);
        // A session that was terminated is over, and the next call begins another.
        let _ended = self.guest.lock().take_if(|guest| guest.activity.terminated.is_cancelled());
        let present = self.guest.lock().clone();
        let Login { identity, token } = match (&credentials, present) {
            (Credentials::Password { user, password }, _) => {
                logins.check(self.peer, user, password).await?
            }
            // As in PostgreSQL, a session outlives a change of password and the first user's making.
            (Credentials::None, Some(guest)) if guest.identity.account.is_none() => {
                Login::without_account(guest.identity.clone())
            }
            (Credentials::Pass { token, .. }, Some(guest)) if guest.was_shown(token) => {
                return Ok((guest, token.clone()));
            }
            (Credentials::Pass { token, .. }, _) => {
                Login { identity: logins.redeem(self.peer, token).await?, token: token.clone() }
            }
            (Credentials::None, _) if logins.is_open().await? => {
                let name =
                    headers.get(USER_HEADER).and_then(|it| str::from_utf8(it.as_bytes()).ok());
                logins.check(self.peer, name.unwrap_or(ANONYMOUS), "").await?
            }
            (Credentials::None, _) => {
                let message = "a user name and a password are required";
                return Err(Error::new(SqlState::INVALID_AUTHORIZATION, message));
            }
        };
        let guest = self.guest_for(identity, credentials, headers)?;
        guest.remember(&token);
        Ok((guest, token))
    }

    /// A connection has one session. Another user's call begins a new one.
    fn guest_for(
        &self,
        identity: Identity,
        credentials: Credentials,
        headers: &HeaderMap,
    ) -> Result<Arc<Guest>> {
        let mut present = self.guest.lock();
        let is_same = |it: &Identity| (&it.name, it.account) == (&identity.name, identity.account);
        if let Some(guest) = present.as_ref().filter(|guest| is_same(&guest.identity)) {
            return Ok(guest.clone());
        }
        let changed = match credentials {
            Credentials::Pass { settings, .. } => settings,
            _ => Vec::new(),
        };
        let guest = Guest::new(&self.server, identity, settings_in(headers), changed)?;
        self.logged_in.cancel();
        Ok(present.insert(Arc::new(guest)).clone())
    }
}

impl Credentials {
    fn read(headers: &HeaderMap) -> Result<Self> {
        let Some(header) = headers.get(AUTHORIZATION) else { return Ok(Self::None) };
        Self::parse(header.to_str().unwrap_or_default())
            .ok_or_else(|| malformed("the authorization header is neither Basic nor a pass"))
    }

    fn parse(header: &str) -> Option<Self> {
        let (scheme, value) = header.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("basic") {
            let pair = STANDARD_NO_PAD.decode(value.trim_end_matches('=')).ok()?;
            let (user, password) = std::str::from_utf8(&pair).ok()?.split_once(':')?;
            return Some(Self::Password { user: user.into(), password: password.into() });
        }
        let (token, settings) = value.split_once(BETWEEN_TOKEN_AND_SETTINGS)?;
        let settings = serde_json::from_slice(&URL_SAFE_NO_PAD.decode(settings).ok()?).ok()?;
        scheme.eq_ignore_ascii_case("bearer").then(|| Self::Pass { token: token.into(), settings })
    }
}

fn pass(token: &str, settings: &[(String, String)]) -> Option<HeaderValue> {
    let settings = serde_json::to_vec(settings).ok().filter(|it| it.len() <= MAX_SETTINGS_BYTES);
    let settings = URL_SAFE_NO_PAD.encode(settings.as_deref().unwrap_or(b"[]"));
    let pass = format!("Bearer {token}{BETWEEN_TOKEN_AND_SETTINGS}{settings}");
    let mut pass = HeaderValue::try_from(pass).ok()?;
    pass.set_sensitive(true);
    Some(pass)
}

/// The headers of a call that are named like variables.
fn settings_in(headers: &HeaderMap) -> Vec<(String, String)> {
    let is_setting = |name: &str| name.starts_with("pivotwell.") || is_variable(name);
    let settings = headers.iter().filter(|(name, _)| is_setting(name.as_str()));
    settings
        .map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_carries_its_settings_and_a_password_its_colons() {
        let settings = vec![("application_name".to_owned(), "a~b".to_owned())];
        let header = pass("t.1", &settings).unwrap();
        let read = Credentials::parse(header.to_str().unwrap());
        assert_eq!(read, Some(Credentials::Pass { token: "t.1".into(), settings }));
        let (user, password) = ("ada".into(), "a:bc".into());
        let read = Credentials::parse("Basic YWRhOmE6YmM=");
        assert_eq!(read, Some(Credentials::Password { user, password }));
    }
}
