//! One connection: who is calling on it.
//!
//! A call is authenticated from its headers, before any of its body is read. Replies carry a
//! pass, which the client shows from then on. The pass [carries](Carried) what a client whose
//! library reconnects unasked must not lose in silence.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow_flight::flight_service_server::FlightServiceServer;
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use hyper::{Request, Response};
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::Service as _;
use tonic::{Code, Status};

use super::call::Notes;
use super::client::Client;
use super::contract::{
    BETWEEN_TOKEN_AND_SESSION, SESSION_HEADER, TRANSACTION_HEADER, USER_HEADER, malformed, status,
};
use super::flight_session::FlightSession;
use super::incoming::Allowance;
use super::jdbc_times::JvmZone;
use super::outgoing::{Permitted, permit};
use super::pass::{Carried, Record, Reply};
use super::service::Service;
use super::transactions;
use super::{CALLS_AT_ONCE, READS_AT_ONCE, Server};
use pivotwell_coordinator::logins::Login;
use pivotwell_coordinator::session::is_variable;
use pivotwell_listener::Peer;

const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Who a client is that gives no name, while it need not.
const ANONYMOUS: &str = "pivotwell";

pub struct Visit {
    server: Server,
    peer: Peer,
    flight_session: Mutex<Option<Arc<FlightSession>>>,
    /// Held while a session is begun.
    admitting: tokio::sync::Mutex<()>,
    /// Has a permit for each answer that it may yet begin to read.
    reads: Arc<Semaphore>,
    calls: Arc<Semaphore>,
    pub logged_in: CancellationToken,
}

#[derive(Debug, PartialEq)]
enum Credentials {
    None,
    Password {
        user: String,
        password: String,
    },
    Pass {
        token: String,
        carried: Carried,
    },
    /// The identity provider's.
    Token(String),
}

impl Visit {
    pub fn new(server: Server, peer: Peer) -> Self {
        let (flight_session, admitting, logged_in) = Default::default();
        let [reads, calls] =
            [READS_AT_ONCE, CALLS_AT_ONCE].map(|it| Arc::new(Semaphore::new(it as usize)));
        Self { server, peer, flight_session, admitting, reads, calls, logged_in }
    }

    pub async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let notes = Arc::<Notes>::default();
        Ok(self.serve(request, &notes).await.unwrap_or_else(|error| {
            let has_effects = notes.has_effects.load(Relaxed);
            status(if has_effects { error.after_effect() } else { error }).into_http()
        }))
    }

    /// The errors of the call's own statements are in the response.
    async fn serve(
        &self,
        request: Request<Incoming>,
        notes: &Arc<Notes>,
    ) -> Result<Response<Body>> {
        let place = permit(&self.calls, CALLS_AT_ONCE, "calls")?;
        let (flight_session, token) = self.admit(request.headers()).await?;
        let allowance = Allowance::new(flight_session.account.clone())?;
        flight_session.failing(flight_session.obey(settings_in(request.headers())).await).await?;
        let reached_as = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let shown = shown_in(request.headers());
        let client = Client::new(request.headers(), shown.as_ref());
        let service = Service {
            notes: notes.clone(),
            reads: self.reads.clone(),
            allowance: allowance.clone(),
            client,
            jvm_zone: client.is_jdbc().then(|| JvmZone::of(request.headers())).flatten(),
            names_a_zone: request.headers().contains_key("timezone"),
            peer: self.peer,
            reached_as,
            server: self.server.clone(),
            flight_session: flight_session.clone(),
        };
        let service = FlightServiceServer::new(service);
        let [is_get, is_put, is_login] =
            ["/DoGet", "/DoPut", "/Handshake"].map(|it| request.uri().path().ends_with(it));
        // Clients open connections of their own for these two.
        if !is_get && !is_login {
            flight_session.record.note_shown(shown.as_ref());
        }
        let request = request.map(|body| allowance.clone().meter(body, MAX_REQUEST_BYTES));
        let Ok(mut response) =
            service.max_decoding_message_size(MAX_REQUEST_BYTES).call(request).await;
        for permit in notes.read.get().into_iter().chain([&place]) {
            response = response.map(|body| Body::new(Permitted(body, permit.clone())));
        }
        client.probe(response.headers_mut());
        // A message that is too long is refused before the service sees it.
        if Status::from_header_map(response.headers())
            .is_some_and(|it| it.code() == Code::OutOfRange)
        {
            flight_session.fail().await;
        }
        flight_session.failing(allowance.answered()).await?;
        if is_get && client.has_pass && !notes.informs.load(Relaxed) {
            return Ok(response);
        }
        let reply = Reply {
            may_be_missed: is_put || notes.must_record.load(Relaxed),
            answers_commit: notes.answers_commit.load(Relaxed),
        };
        let mut carried = flight_session.carried(reply).await;
        if notes.ends_transaction.load(Relaxed) && client.is_adbc() {
            match &mut carried {
                Ok(carried) => carried.may_be_in_block = true,
                Err(_) => transactions::bar(&flight_session).await,
            }
        }
        if let Some(pass) = pass(&token, &carried?).filter(|_| !(is_put && client.has_pass)) {
            response.headers_mut().insert(AUTHORIZATION, pass);
            if flight_session.in_transaction() {
                response.headers_mut().insert(TRANSACTION_HEADER, HeaderValue::from_static("open"));
            }
        }
        Ok(response)
    }

    async fn admit(&self, headers: &HeaderMap) -> Result<(Arc<FlightSession>, String)> {
        let (engine, credentials) = (&self.server.engine, Credentials::read(headers)?);
        let logins = &engine.logins;
        // A session that was terminated is over, and the next call begins another.
        let present =
            self.flight_session.lock().clone().filter(|it| !it.activity.terminated.is_cancelled());
        let is_new = present.is_none();
        let Login { identity, token } = match (&credentials, present) {
            (Credentials::Password { user, password }, _) => {
                engine.log_in(self.peer, user, password).await?
            }
            (Credentials::Token(token), _) => engine.sign_on(self.peer, token, None).await?,
            // As in PostgreSQL, a session outlives a change of password and the first user's making.
            (Credentials::None, Some(flight_session))
                if flight_session.identity.account.is_none() =>
            {
                Login::without_account(flight_session.identity.clone())
            }
            (Credentials::Pass { token, .. }, Some(flight_session))
                if flight_session.was_shown(token) =>
            {
                return Ok((flight_session, token.clone()));
            }
            (Credentials::Pass { token, .. }, _) => {
                Login { identity: logins.redeem(self.peer, token).await?, token: token.clone() }
            }
            (Credentials::None, _) if logins.is_open().await? => {
                let name =
                    headers.get(USER_HEADER).and_then(|it| str::from_utf8(it.as_bytes()).ok());
                engine.log_in(self.peer, name.unwrap_or(ANONYMOUS), "").await?
            }
            (Credentials::None, _) => {
                let message = "a user name and a password are required";
                return Err(Error::new(SqlState::INVALID_AUTHORIZATION, message));
            }
        };
        if is_new {
            self.server.engine.await_room_for_a_session(&identity.name).await;
        }
        let flight_session = self.flight_session_for(identity, headers).await?;
        flight_session.remember(&token);
        Ok((flight_session, token))
    }

    /// A connection has one session. Another user's call begins a new one.
    async fn flight_session_for(
        &self,
        identity: Identity,
        headers: &HeaderMap,
    ) -> Result<Arc<FlightSession>> {
        let _alone = self.admitting.lock().await;
        let is_same = |it: &Identity| (&it.name, it.account) == (&identity.name, identity.account);
        let earlier = self
            .flight_session
            .lock()
            .clone()
            .filter(|flight_session| is_same(&flight_session.identity));
        if let Some(flight_session) =
            earlier.as_ref().filter(|it| !it.activity.terminated.is_cancelled())
        {
            return Ok(flight_session.clone());
        }
        let pass = match (earlier, shown_in(headers)) {
            (Some(terminated), _) => Some(terminated.carried(Reply::default()).await?),
            (_, None) if headers.contains_key(SESSION_HEADER) => {
                return Err(malformed("the session's header is not from a pass"));
            }
            (_, shown) => shown,
        };
        let (client, settings) = (Client::new(headers, pass.as_ref()), settings_in(headers));
        let record = Record::new(&self.server, &identity.name, pass.as_ref());
        let carried = record.begin(pass, client, &settings).await?;
        let mut present = self.flight_session.lock();
        // It may hold the last connection that its user may have.
        present.take_if(|flight_session| flight_session.activity.terminated.is_cancelled());
        let flight_session =
            FlightSession::new(&self.server, identity, settings, carried, record, client)?;
        self.logged_in.cancel();
        Ok(present.insert(Arc::new(flight_session)).clone())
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
        // Every JSON Web Token begins so, and has three parts.
        let is_token = value.starts_with("ey") && value.split('.').count() == 3;
        if is_token
            && scheme.eq_ignore_ascii_case("bearer")
            && !value.contains(BETWEEN_TOKEN_AND_SESSION)
        {
            return Some(Self::Token(value.into()));
        }
        let (token, carried) = value.split_once(BETWEEN_TOKEN_AND_SESSION)?;
        let carried = Carried::decode(carried)?;
        scheme.eq_ignore_ascii_case("bearer").then(|| Self::Pass { token: token.into(), carried })
    }
}

fn pass(token: &str, carried: &Carried) -> Option<HeaderValue> {
    let pass = format!("Bearer {token}{BETWEEN_TOKEN_AND_SESSION}{}", carried.encode());
    let mut pass = HeaderValue::try_from(pass).ok()?;
    pass.set_sensitive(true);
    Some(pass)
}

/// What the call's pass carries. A client may also show that part of one beside a password.
fn shown_in(headers: &HeaderMap) -> Option<Carried> {
    match Credentials::read(headers) {
        Ok(Credentials::Pass { carried, .. }) => Some(carried),
        _ => Carried::decode(headers.get(SESSION_HEADER)?.to_str().ok()?),
    }
}

/// The headers of a call that are named like variables.
fn settings_in(headers: &HeaderMap) -> Vec<(String, String)> {
    let is_setting = |name: &str| name.starts_with("pivotwell.") || is_variable(name);
    // A driver adds a header's new value to its old ones.
    let names = headers.keys().filter(|name| is_setting(name.as_str()));
    let settings = names.filter_map(|name| Some((name, headers.get_all(name).iter().next_back()?)));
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
        let transaction =
            Some((7, pivotwell_coordinator::session::Remains::Lost { is_chained: true }));
        let carried = Carried { settings, transaction, ..Carried::default() };
        let header = pass("t.1", &carried).unwrap();
        let read = Credentials::parse(header.to_str().unwrap());
        assert_eq!(read, Some(Credentials::Pass { token: "t.1".into(), carried }));
        let (user, password) = ("ada".into(), "a:bc".into());
        let read = Credentials::parse("Basic YWRhOmE6YmM=");
        assert_eq!(read, Some(Credentials::Password { user, password }));
    }
}
