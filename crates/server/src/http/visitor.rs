//! Who a request is from. A login leaves a signed token in a cookie that scripts cannot read, and
//! each request redeems it anew, so a user who is dropped or given a new password is out at once.

use std::sync::atomic::Ordering;

use axum::extract::{FromRequestParts, State};
use axum::http::header::{COOKIE, SET_COOKIE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use pivotwell_protocol::{Error, Identity};
use serde::Deserialize;

use super::problem::{Problem, Reply};
use super::{Connection, Site};

const COOKIE_NAME: &str = "pivotwell";
/// The name under which the console works until a user is created.
const NOBODY: &str = "console";

/// As a catalog knows them that is proven current.
pub struct Visitor(pub Identity);

/// As the catalog knows them, though it may be stale. It is for the routes that an administrator needs
/// to mend that, which must show nothing else of the catalog without a proof of their own.
pub struct UnprovenVisitor(pub Identity);

#[derive(Deserialize)]
pub struct Credentials {
    user: String,
    password: String,
}

impl FromRequestParts<Site> for Visitor {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, site: &Site) -> Reply<Self> {
        // A stranger is not kept waiting, and a recovery during the wait may change the users.
        UnprovenVisitor::from_request_parts(request, site).await?;
        site.engine.storage.await_proof().await?;
        Ok(Self(UnprovenVisitor::from_request_parts(request, site).await?.0))
    }
}

impl FromRequestParts<Site> for UnprovenVisitor {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, site: &Site) -> Reply<Self> {
        let connection = request.extensions.get::<Connection>();
        let connection =
            connection.ok_or_else(|| Error::internal("a request has no connection"))?;
        let logins = &site.engine.logins;
        let identity = match logins.is_open().await? {
            true => site.engine.log_in(connection.peer, NOBODY, "").await?.identity,
            false => {
                logins.redeem(connection.peer, token(&request.headers).unwrap_or_default()).await?
            }
        };
        if !identity.admin && !site.engine.storage.believes_catalog() {
            site.engine.storage.await_proof().await?;
        }
        connection.known.store(true, Ordering::Relaxed);
        Ok(Self(identity))
    }
}

fn token(headers: &HeaderMap) -> Option<&str> {
    cookie_in(headers, COOKIE_NAME)
}

pub fn cookie_in<'a>(headers: &'a HeaderMap, wanted: &str) -> Option<&'a str> {
    let lines = headers.get_all(COOKIE).iter().filter_map(|line| line.to_str().ok());
    let mut cookies = lines.flat_map(|line| line.split(';')).filter_map(|it| it.split_once('='));
    cookies.find(|(name, _)| name.trim() == wanted).map(|(_, value)| value)
}

pub async fn log_in(
    State(site): State<Site>,
    Extension(Connection { peer, .. }): Extension<Connection>,
    Json(Credentials { user, password }): Json<Credentials>,
) -> Reply<impl IntoResponse> {
    let token = site.engine.log_in(peer, &user, &password).await?.token;
    Ok(cookie(&token, secure_if(peer.encrypted)))
}

pub fn secure_if(is_encrypted: bool) -> &'static str {
    if is_encrypted { "; Secure" } else { "" }
}

pub async fn log_out(
    State(site): State<Site>,
    Extension(Connection { peer, .. }): Extension<Connection>,
    headers: HeaderMap,
) -> Reply<impl IntoResponse> {
    // It is a commit. An old catalog that had one of its own could no longer be recovered.
    site.engine.storage.await_proof().await?;
    site.engine.logins.log_out(peer, token(&headers).unwrap_or_default()).await?;
    site.engine.storage.confirm_changes().await?;
    Ok(cookie("", "; Max-Age=0"))
}

pub fn cookie(token: &str, besides: &str) -> [(HeaderName, String); 1] {
    [(SET_COOKIE, format!("{COOKIE_NAME}={token}; Path=/api; HttpOnly; SameSite=Strict{besides}"))]
}
