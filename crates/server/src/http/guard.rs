//! Keeps other sites' pages from using a visitor's browser against the cluster.
//!
//! Before a user is created, whoever reaches this port from loopback is an administrator, and that
//! includes any page open in a browser on the same machine. Such a page has two ways in. It can
//! send a request here, which then bears its origin. Or it can make its own name resolve to this
//! address, and the request then bears that name as its host.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{CACHE_CONTROL, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use pivotwell_protocol::{Error, Result, SqlState};

use super::problem::Problem;

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const HEADERS: [(&str, &str); 5] = [
    ("content-security-policy", POLICY),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

pub async fn guard(State(hosts): State<Arc<[String]>>, request: Request, next: Next) -> Response {
    let mut response = match check(request.headers(), request.uri().path(), &hosts) {
        Ok(()) => next.run(request).await,
        Err(error) => Problem::from(error).into_response(),
    };
    let headers = response.headers_mut();
    for (name, value) in HEADERS {
        headers.insert(name, HeaderValue::from_static(value));
    }
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

/// A browser always names a host, so a request that names none is not a browser's.
fn check(headers: &HeaderMap, path: &str, hosts: &[String]) -> Result<()> {
    let refusal = |message| Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text(HOST.as_str());
    if host.is_some_and(|host| !is_ours(host, hosts)) {
        return Err(refusal("this coordinator does not answer to that host name")
            .with_hint("Use its address, or start it with --http-host NAME."));
    }
    let foreign = text(ORIGIN.as_str()).is_some_and(|origin| {
        host.is_none() || origin.split_once("://").map(|(_, authority)| authority) != host
    });
    // A link from elsewhere may open a page, which by itself reads nothing.
    let led_here = path.starts_with("/api/")
        && text("sec-fetch-site").is_some_and(|site| !matches!(site, "same-origin" | "none"));
    if foreign || led_here {
        return Err(refusal("requests from other origins are refused"));
    }
    Ok(())
}

/// Nobody can make an address, or `localhost`, mean another machine.
fn is_ours(host: &str, hosts: &[String]) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host();
    let mut names = hosts.iter().map(String::as_str).chain(["localhost"]);
    name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || names.any(|ours| ours.eq_ignore_ascii_case(name))
}
