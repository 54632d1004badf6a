//! Single sign-on for the console: OAuth's authorization code, with PKCE.
//!
//! A secret in a cookie ties the browser that comes back to the one that left, so no coordinator remembers anything.

use axum::extract::{RawQuery, State};
use axum::http::HeaderMap;
use axum::http::header::{HOST, SET_COOKIE};
use axum::response::{AppendHeaders, IntoResponse, Redirect};
use axum::{Extension, Json};
use pivotwell_coordinator::logins::oidc::BrowserVisit;
use pivotwell_listener::Peer;
use pivotwell_protocol::{Error, SqlState};

use super::problem::Reply;
use super::visitor::{cookie, cookie_in, secure_if};
use super::{Connection, Site};

pub const START: &str = "/sso/start";
pub const CALLBACK: &str = "/sso/callback";
const COOKIE_NAME: &str = "pivotwell-sso";
const SECONDS_TO_SIGN_ON: u32 = 600;

pub async fn is_offered(State(site): State<Site>) -> Json<bool> {
    Json(site.engine.logins.provider.is_some())
}

pub async fn start(
    State(site): State<Site>,
    Extension(Connection { peer, .. }): Extension<Connection>,
    headers: HeaderMap,
) -> Reply<impl IntoResponse> {
    let visit = visit(BrowserVisit::new_secret(), peer, &headers);
    let address = site.engine.logins.provider_for(peer).await?.address_for(&visit).await?;
    Ok((keep(&visit.secret, SECONDS_TO_SIGN_ON, peer), Redirect::to(&address)))
}

pub async fn finish(
    State(site): State<Site>,
    Extension(Connection { peer, .. }): Extension<Connection>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Reply<impl IntoResponse> {
    let query = query.unwrap_or_default();
    let given = |name| url::form_urlencoded::parse(query.as_bytes()).find(|it| it.0 == name);
    let refusal = |why| {
        Error::new(SqlState::INVALID_AUTHORIZATION, format!("single sign-on failed: {why}"))
            .with_hint("Open the console, and sign on again.")
    };
    let secret = cookie_in(&headers, COOKIE_NAME).filter(|it| !it.is_empty());
    let visit = secret.map(|it| visit(it.into(), peer, &headers));
    let visit = visit.filter(|it| given("state").is_some_and(|(_, state)| state == it.state()));
    let visit = visit.ok_or_else(|| refusal("this browser has not begun it"))?;
    let (_, code) = given("code").ok_or_else(|| refusal("the identity provider has refused"))?;
    let token = site.engine.logins.provider_for(peer).await?.redeem(&visit, &code).await?;
    let login = site.engine.sign_on(peer, &token, Some(&visit.nonce())).await?;
    Ok((cookie(&login.token, secure_if(peer.encrypted)), keep("", 0, peer), Redirect::to("/")))
}

/// The [guard](super::guard) has checked the host. A proxy on this machine may speak TLS for us.
fn visit(secret: String, peer: Peer, headers: &HeaderMap) -> BrowserVisit {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let scheme =
        if peer.encrypted || text("x-forwarded-proto") == "https" { "https" } else { "http" };
    BrowserVisit { secret, comes_back_to: format!("{scheme}://{}{CALLBACK}", text(HOST.as_str())) }
}

/// A strict cookie would not come back with the browser.
fn keep(
    secret: &str,
    seconds: u32,
    peer: Peer,
) -> AppendHeaders<[(axum::http::HeaderName, String); 1]> {
    let secure = secure_if(peer.encrypted);
    let rules = format!("Path={CALLBACK}; Max-Age={seconds}; HttpOnly; SameSite=Lax{secure}");
    AppendHeaders([(SET_COOKIE, format!("{COOKIE_NAME}={secret}; {rules}"))])
}
