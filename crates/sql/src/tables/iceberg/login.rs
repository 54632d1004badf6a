//! The token for a REST catalog, and the addresses that it may go to.
//!
//! A catalog's configuration may give another address and a prefix for all later requests, which carry the
//! token. So each request is judged by its final URL. Only the operator says where a credential goes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use percent_encoding::percent_decode_str;
use pivotwell_formats::storage::own_files;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::Deserialize;
use tokio::sync::Mutex;
use url::Url;

use crate::tables::access::{Places, catalog_url, is_below};

/// The addresses of the catalog that the secrets are for, with commas between them.
const OWNER_OF_SECRETS: &str = "PIVOTWELL_ICEBERG_CATALOG";

pub struct Login {
    places: Arc<Places>,
    /// `None` if its requests carry no secret.
    secrets: Option<Secrets>,
    /// With when to get the next.
    issued: Mutex<Option<(String, Option<Instant>)>>,
}

/// From the coordinator's environment.
struct Secrets {
    owner: Vec<Url>,
    token: Option<String>,
    /// Read for each request, since another program renews it.
    token_file: Option<PathBuf>,
    /// `client-id:secret`, or only the secret.
    credential: Option<String>,
    token_server: String,
    scope: String,
}

/// An OAuth server's answer.
#[derive(Deserialize)]
pub struct Issued {
    access_token: String,
    expires_in: Option<u32>,
}

fn variable(name: &str) -> Option<String> {
    std::env::var(format!("PIVOTWELL_ICEBERG_{name}")).ok().filter(|it| !it.is_empty())
}

/// SQL must not read the token's file, even under an allowed path.
pub fn reserve_token_file() {
    own_files::reserve(variable("TOKEN_FILE").map(PathBuf::from));
}

impl Login {
    /// For the catalog at `url`, with the secrets if they are that catalog's. Unless the operator has
    /// said whose they are, they are those of the only allowed catalog, and else nobody's.
    pub fn of(url: &str, places: Arc<Places>) -> Result<Self> {
        let owner: Vec<_> = match variable("CATALOG") {
            Some(listed) => listed.split(',').map(catalog_url).try_collect().map_err(|error| {
                error.with_detail(format!("It is in the variable {OWNER_OF_SECRETS}."))
            })?,
            None => places.only_catalog().into_iter().cloned().collect(),
        };
        let (own, given) = (catalog_url(url)?, ["TOKEN", "TOKEN_FILE", "CREDENTIAL"].map(variable));
        let has_secrets =
            given.iter().any(Option::is_some) && owner.iter().any(|it| is_below(&own, it));
        let [token, token_file, credential] = given;
        let secrets = has_secrets.then(|| Secrets {
            owner,
            token,
            token_file: token_file.map(PathBuf::from),
            credential,
            token_server: variable("OAUTH2_SERVER_URI").unwrap_or(format!("{url}/v1/oauth/tokens")),
            scope: variable("SCOPE").unwrap_or("catalog".into()),
        });
        Ok(Self { places, secrets, issued: Mutex::default() })
    }

    pub fn check(&self, request: &Url) -> Result<()> {
        let misled = |refusal: Error| {
            refusal.with_detail("The catalog's configuration or the table's name leads there.")
        };
        let address = request.as_str().split(['?', '#']).next().unwrap_or_default();
        let url =
            self.places.catalog(address).and_then(|_| catalog_url(address)).map_err(misled)?;
        // Some servers decode `..%2f`, or drop the `;` of `..;/`, before they follow the path.
        let path = percent_decode_str(url.path()).decode_utf8_lossy();
        let climbs = path.split(['/', '\\', ';']).contains(&"..");
        let is_owner = |it: &Secrets| it.owner.iter().any(|it| is_below(&url, it));
        if !climbs && self.secrets.as_ref().is_none_or(is_owner) {
            return Ok(());
        }
        let message = format!("permission denied for {url}");
        Err(misled(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(format!(
            "A catalog's token goes only to the addresses in {OWNER_OF_SECRETS}."
        ))))
    }

    /// For the next request, after the catalog has `refused` one, if it has. `exchange` posts a form to a server.
    pub async fn token<Exchange>(
        &self,
        refused: Option<&String>,
        exchange: impl FnOnce(String, Vec<(&'static str, String)>) -> Exchange,
    ) -> Result<Option<String>>
    where
        Exchange: Future<Output = Result<Issued>>,
    {
        let Some(secrets) = &self.secrets else { return Ok(None) };
        if let Some(path) = &secrets.token_file {
            let text = tokio::fs::read_to_string(path).await.map_err(|cause| {
                let message = format!("could not read PIVOTWELL_ICEBERG_TOKEN_FILE: {cause}");
                Error::new(SqlState::IO_ERROR, message)
            });
            return Ok(Some(text?.trim().into()));
        }
        let Some(credential) = &secrets.credential else { return Ok(secrets.token.clone()) };
        let mut issued = self.issued.lock().await;
        let first = secrets.token.clone().map(|it| (it, None));
        let known = issued.clone().or(first).filter(|(token, renew_at)| {
            Some(token) != refused && renew_at.is_none_or(|it| Instant::now() < it)
        });
        if let Some((token, _)) = known {
            return Ok(Some(token));
        }
        let (id, secret) =
            credential.split_once(':').map_or((None, &**credential), |it| (Some(it.0), it.1));
        let form = [("grant_type", "client_credentials"), ("client_secret", secret)].into_iter();
        let form = form.chain([("scope", &*secrets.scope)]).chain(id.map(|it| ("client_id", it)));
        let (asked_at, form) = (Instant::now(), form.map(|it| (it.0, it.1.into())).collect());
        let Issued { access_token, expires_in } =
            exchange(secrets.token_server.clone(), form).await?;
        let renew_at = expires_in.map(|it| asked_at + Duration::from_secs(it.into()) * 4 / 5);
        Ok(Some(issued.insert((access_token, renew_at)).0.clone()))
    }
}
