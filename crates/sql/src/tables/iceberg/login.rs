//! Logs in at a REST catalog, and holds each request to the addresses that it may go to.
//!
//! A catalog's configuration may give another address and a prefix for all later requests, which
//! carry the token, and another server to send the credential to. So each request is judged by its
//! final URL, just before the token is added.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use iceberg::ErrorKind;
use iceberg_catalog_rest::{
    AuthManager, AuthSession, HttpClient, HttpRequest, NoopAuthManager, OAuth2Manager,
};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use pivotwell_protocol::{Error, Result, SqlState};
use url::Url;

use crate::tables::access::{Places, catalog_url, is_below};

type Properties = HashMap<String, String>;
type Secrets = Vec<(&'static str, Option<String>)>;

const TOKEN_SERVER: &str = "oauth2-server-uri";
/// The catalog's properties that come from the coordinator's environment.
const SECRETS: [(&str, &str); 4] = [
    ("token", "PIVOTWELL_ICEBERG_TOKEN"),
    ("credential", "PIVOTWELL_ICEBERG_CREDENTIAL"),
    (TOKEN_SERVER, "PIVOTWELL_ICEBERG_OAUTH2_SERVER_URI"),
    ("scope", "PIVOTWELL_ICEBERG_SCOPE"),
];
/// The addresses of the catalog that the secrets are for, with commas between them.
const OWNER_OF_SECRETS: &str = "PIVOTWELL_ICEBERG_CATALOG";

/// Where the requests for one table may go.
#[derive(Clone)]
pub struct Reach {
    places: Arc<Places>,
    /// If they carry secrets: the addresses of the catalog that those are for.
    only: Option<Vec<Url>>,
}

impl Reach {
    /// For the catalog at `url`, with the secrets if they are that catalog's. Unless the operator has
    /// said whose they are, they are those of the only allowed catalog, and else nobody's.
    pub fn of(url: &str, places: Arc<Places>) -> Result<(Self, Secrets)> {
        let owner: Vec<_> = match std::env::var(OWNER_OF_SECRETS).ok().filter(|it| !it.is_empty()) {
            Some(listed) => listed.split(',').map(catalog_url).try_collect().map_err(|error| {
                error.with_detail(format!("It is in the variable {OWNER_OF_SECRETS}."))
            })?,
            None => places.only_catalog().into_iter().cloned().collect(),
        };
        let secrets = SECRETS.map(|(key, variable)| (key, std::env::var(variable).ok()));
        let url = catalog_url(url)?;
        let has_secrets =
            secrets.iter().any(|it| it.1.is_some()) && owner.iter().any(|it| is_below(&url, it));
        let secrets = if has_secrets { secrets.into() } else { Vec::new() };
        Ok((Self { places, only: has_secrets.then_some(owner) }, secrets))
    }

    pub fn check(&self, request: &str) -> Result<()> {
        let address = request.split(['?', '#']).next().unwrap_or_default();
        self.places.catalog(address)?;
        let url = catalog_url(address)?;
        // Some servers decode `..%2f`, or drop the `;` of `..;/`, before they follow the path.
        let path = percent_decode_str(url.path()).decode_utf8_lossy();
        let climbs = path.split(['/', '\\', ';']).contains(&"..");
        if !climbs && self.only.as_ref().is_none_or(|it| it.iter().any(|it| is_below(&url, it))) {
            return Ok(());
        }
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {url}"))
            .with_hint(format!(
                "A catalog's token goes only to the addresses in {OWNER_OF_SECRETS}."
            )))
    }
}

/// Either a way to log in, or a session of it.
pub struct Login<T = Box<dyn AuthManager>> {
    reach: Reach,
    inner: T,
}

impl Login {
    pub fn new(url: &str, properties: &Properties, reach: Reach) -> Self {
        let has_login = ["token", "credential", TOKEN_SERVER].map(|it| properties.contains_key(it));
        let server = properties.get(TOKEN_SERVER).cloned();
        let server = server.unwrap_or_else(|| format!("{url}/v1/oauth/tokens"));
        let inner: Box<dyn AuthManager> = match has_login.contains(&true) {
            true => Box::new(OAuth2Manager::new(server)),
            false => Box::new(NoopAuthManager),
        };
        Self { reach, inner }
    }

    fn checking(&self, session: Arc<dyn AuthSession>) -> Login<Arc<dyn AuthSession>> {
        Login { reach: self.reach.clone(), inner: session }
    }
}

#[async_trait]
impl AuthManager for Login {
    async fn init_session(
        &self,
        client: &HttpClient,
        properties: &Properties,
    ) -> iceberg::Result<Box<dyn AuthSession>> {
        Ok(Box::new(self.checking(self.inner.init_session(client, properties).await?.into())))
    }

    async fn catalog_session(
        &self,
        client: &HttpClient,
        properties: &Properties,
    ) -> iceberg::Result<Arc<dyn AuthSession>> {
        // The credential may be exchanged at the configured address before any request is judged.
        self.reach.check(properties.get("uri").map_or("", |it| it)).map_err(misled)?;
        // Only the operator says where the credential goes.
        let mut properties = properties.clone();
        properties.remove(TOKEN_SERVER);
        Ok(Arc::new(self.checking(self.inner.catalog_session(client, &properties).await?)))
    }
}

#[async_trait]
impl AuthSession for Login<Arc<dyn AuthSession>> {
    async fn authenticate(&self, request: &mut HttpRequest) -> iceberg::Result<()> {
        self.reach.check(request.url_str()).map_err(misled)?;
        self.inner.authenticate(request).await
    }
}

fn misled(refusal: Error) -> iceberg::Error {
    let refusal =
        refusal.with_detail("The catalog's configuration or the table's name leads there.");
    iceberg::Error::new(ErrorKind::Unexpected, "not allowed").with_source(refusal)
}

impl<T: std::fmt::Debug> std::fmt::Debug for Login<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Login").field(&self.inner).finish()
    }
}
