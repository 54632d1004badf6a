//! An OpenID Connect provider: checks its tokens, and gets them for a browser or a terminal.
//!
//! Only the issuer that the operator has named is asked anything. A token chooses among that one's public keys, and
//! never an address, a key of its own, or a shared secret.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Validation, decode, decode_header};
use pivotwell_listener::{OidcConfig, is_local};
use pivotwell_protocol::{Error, Result, SqlState, causes};
use reqwest::redirect::Policy;
use reqwest::{Client, RequestBuilder, Url};
use ring::digest::{SHA256, digest};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::time::Instant;

use super::sign_on::refusal;

const TIMEOUT: Duration = Duration::from_secs(10);
/// For the provider's clock and ours.
const LEEWAY_SECONDS: u64 = 30;
/// A key that the provider has withdrawn holds for so long.
const KEYS_LAST: Duration = Duration::from_secs(300);
/// Or so long, if the provider cannot be asked.
const KEYS_LAST_AT_MOST: Duration = Duration::from_secs(3600);
/// A stranger can have the keys asked for, by naming one that is unknown.
const BETWEEN_FETCHES: Duration = Duration::from_secs(2);
const SLOW_DOWN: u64 = 5;

pub struct Provider {
    config: OidcConfig,
    client: Client,
    known: parking_lot::Mutex<Option<Arc<Published>>>,
    /// When the last fetch ended, and how. It is held during one.
    fetching: tokio::sync::Mutex<Option<(Instant, Result<Arc<Published>>)>>,
}

struct Published {
    at: Instant,
    endpoints: Endpoints,
    keys: Vec<(Option<String>, DecodingKey)>,
}

#[derive(Deserialize)]
struct Endpoints {
    issuer: String,
    jwks_uri: String,
    authorization_endpoint: Option<String>,
    token_endpoint: Option<String>,
    device_authorization_endpoint: Option<String>,
}

/// Whom a good token is about.
#[derive(Clone)]
pub struct Account {
    pub name: String,
    /// Stands for the issuer and the subject, which stay when a name goes to someone else.
    pub id: String,
    pub groups: Vec<String>,
}

/// A browser keeps its `secret` while it is at the provider. The state, the nonce and PKCE's verifier come from that.
pub struct BrowserVisit {
    pub secret: String,
    pub comes_back_to: String,
}

#[derive(Deserialize)]
pub struct DeviceRequest {
    device_code: String,
    pub user_code: String,
    #[serde(alias = "verification_url")]
    pub verification_uri: String,
    pub verification_uri_complete: Option<String>,
    expires_in: u32,
    interval: Option<u32>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Answer<T> {
    Good(T),
    Refused { error: String },
}

#[derive(Deserialize)]
struct Tokens {
    id_token: String,
}

impl Provider {
    pub fn new(config: OidcConfig) -> Result<Self> {
        address(Some(&config.issuer))?;
        let client = Client::builder().redirect(Policy::none()).timeout(TIMEOUT).build();
        let (known, fetching) = Default::default();
        Ok(Self { config, client: client.map_err(Error::internal)?, known, fetching })
    }

    pub async fn verify(&self, token: &str, nonce: Option<&str>) -> Result<Account> {
        let header = decode_header(token).map_err(|_| refusal("that is no signed token"))?;
        let fits = |id: &Option<String>| header.kid.is_none() || *id == header.kid;
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        validation.set_issuer(&[&self.config.issuer]);
        let audiences = self.config.audiences.iter().chain([&self.config.client_id]);
        validation.set_audience(&Vec::from_iter(audiences));
        (validation.leeway, validation.validate_nbf) = (LEEWAY_SECONDS, true);
        // The library refuses an algorithm that is not of the key's family.
        let open = |published: &Published| {
            let keys = published.keys.iter().filter(|it| fits(&it.0));
            let mut tries = keys.map(|it| decode::<Map<String, Value>>(token, &it.1, &validation));
            tries.find(|it| it.as_ref().err().is_none_or(|it| is_about_claims(it.kind())))
        };
        let opened = match open(&*self.published().await?) {
            None => self.fetch().await.ok().and_then(|it| open(&it)),
            opened => opened,
        };
        let opened =
            opened.ok_or_else(|| refusal("the identity provider has not signed the token"))?;
        let claims = opened.map_err(|cause| match cause.kind() {
            ErrorKind::ExpiredSignature => refusal("the token has expired"),
            ErrorKind::ImmatureSignature => refusal("the token is not valid yet"),
            _ => refusal("the token is not for this cluster"),
        })?;
        self.account(&claims.claims, nonce)
    }

    fn account(&self, claims: &Map<String, Value>, nonce: Option<&str>) -> Result<Account> {
        let OidcConfig { issuer, user_claim, groups_claim, .. } = &self.config;
        let text = |name: &str| claim(claims, name).and_then(Value::as_str);
        // The library passes over a start that it cannot read.
        if nonce.is_some_and(|it| text("nonce") != Some(it))
            || claims.get("nbf").is_some_and(|it| !it.is_number())
        {
            return Err(refusal("the token is not for this login"));
        }
        let is_unverified = |it: &Value| *it != true && *it != "true";
        if user_claim == "email" && claims.get("email_verified").is_some_and(is_unverified) {
            return Err(refusal("the identity provider has not verified the address"));
        }
        let lacks = |name: &str| refusal(format!("the token has no claim \"{name}\""));
        let groups = match claim(claims, groups_claim) {
            Some(Value::Array(all)) => {
                all.iter().filter_map(Value::as_str).map(Into::into).collect()
            }
            one => Vec::from_iter(one.and_then(Value::as_str).map(Into::into)),
        };
        Ok(Account {
            name: text(user_claim).ok_or_else(|| lacks(user_claim))?.into(),
            id: hash(&format!("{issuer} {}", text("sub").ok_or_else(|| lacks("sub"))?)),
            groups,
        })
    }

    /// Where to send the browser.
    pub async fn address_for(&self, visit: &BrowserVisit) -> Result<String> {
        let mut url = address(self.published().await?.endpoints.authorization_endpoint.as_ref())?;
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", &self.config.client_id),
            ("scope", &self.config.scope),
            ("redirect_uri", &visit.comes_back_to),
            ("state", &visit.state()),
            ("nonce", &visit.nonce()),
            ("code_challenge", &hash(&visit.verifier())),
            ("code_challenge_method", "S256"),
        ]);
        Ok(url.into())
    }

    /// The token for the `code` that a browser has brought back.
    pub async fn redeem(&self, visit: &BrowserVisit, code: &str) -> Result<String> {
        let form = [
            ("grant_type", "authorization_code"),
            ("code", code),
            ("redirect_uri", &visit.comes_back_to),
            ("code_verifier", &visit.verifier()),
        ];
        let answer = self.post(|it| &it.token_endpoint, &form).await?;
        answer.into_result().map(|Tokens { id_token }| id_token)
    }

    /// RFC 8628.
    pub async fn begin_for_device(&self) -> Result<DeviceRequest> {
        let form = [("scope", &*self.config.scope)];
        self.post(|it| &it.device_authorization_endpoint, &form).await?.into_result()
    }

    pub async fn await_device(&self, request: &DeviceRequest) -> Result<String> {
        let form = [
            ("grant_type", "urn:ietf:params:oauth:grant-type:device_code"),
            ("device_code", &request.device_code),
        ];
        let end = Instant::now() + Duration::from_secs(request.expires_in.into());
        let mut seconds = request.interval.map_or(SLOW_DOWN, u64::from).max(1);
        while Instant::now() < end {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            match self.post(|it| &it.token_endpoint, &form).await? {
                Answer::Refused { error } if error == "authorization_pending" => {}
                Answer::Refused { error } if error == "slow_down" => seconds += SLOW_DOWN,
                answer => return answer.into_result().map(|Tokens { id_token }| id_token),
            }
        }
        Err(refusal("the code was not confirmed in time"))
    }

    async fn post<T: DeserializeOwned>(
        &self,
        endpoint: fn(&Endpoints) -> &Option<String>,
        form: &[(&str, &str)],
    ) -> Result<Answer<T>> {
        let OidcConfig { client_id, client_secret, .. } = &self.config;
        let url = address(endpoint(&self.published().await?.endpoints).as_ref())?;
        let request = self.client.post(url).form(&[form, &[("client_id", client_id)]].concat());
        self.ask(match client_secret {
            Some(secret) => request.basic_auth(form_encoded(client_id), Some(form_encoded(secret))),
            None => request,
        })
        .await
    }

    async fn published(&self) -> Result<Arc<Published>> {
        let known = |lasts| self.known.lock().clone().filter(|it| it.at.elapsed() < lasts);
        match known(KEYS_LAST) {
            Some(known) => Ok(known),
            None => self.fetch().await.or_else(|error| known(KEYS_LAST_AT_MOST).ok_or(error)),
        }
    }

    async fn fetch(&self) -> Result<Arc<Published>> {
        #[derive(Deserialize)]
        struct Keys {
            keys: Vec<Value>,
        }
        let mut last = self.fetching.lock().await;
        if let Some((_, outcome)) = last.as_ref().filter(|it| it.0.elapsed() < BETWEEN_FETCHES) {
            return outcome.clone();
        }
        let fetching = async {
            let issuer = self.config.issuer.trim_end_matches('/');
            let url = format!("{issuer}/.well-known/openid-configuration");
            let endpoints: Endpoints = self.ask(self.client.get(url)).await?;
            if endpoints.issuer != self.config.issuer {
                return Err(self.failure(format!("It calls itself {}.", endpoints.issuer)));
            }
            let url = address(Some(&endpoints.jwks_uri))?;
            let Keys { keys } = self.ask(self.client.get(url)).await?;
            let keys = keys.into_iter().filter_map(signing_key).collect();
            let published = Arc::new(Published { at: Instant::now(), endpoints, keys });
            Ok(self.known.lock().insert(published).clone())
        };
        let outcome = fetching.await;
        last.insert((Instant::now(), outcome)).1.clone()
    }

    async fn ask<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let unanswered = |cause: reqwest::Error| {
            let cause = cause.without_url();
            self.failure(format!("{}.", causes(&cause).last().unwrap_or(&cause)))
        };
        let response = request.header("accept", "application/json").send().await;
        let response = response.map_err(unanswered)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(unanswered)?);
        serde_json::from_slice(&body).map_err(|_| {
            self.failure(format!("It answered {status}, and not as OpenID Connect says."))
        })
    }

    fn failure(&self, detail: String) -> Error {
        let message = format!("could not ask the identity provider {}", self.config.issuer);
        Error::new(SqlState::IO_ERROR, message).with_detail(detail)
    }
}

impl BrowserVisit {
    pub fn new_secret() -> String {
        BASE64.encode(rand::random::<[u8; 32]>())
    }

    pub fn state(&self) -> String {
        hash(&format!("state {}", self.secret))
    }

    pub fn nonce(&self) -> String {
        hash(&format!("nonce {}", self.secret))
    }

    fn verifier(&self) -> String {
        hash(&format!("verifier {}", self.secret))
    }
}

impl<T> Answer<T> {
    fn into_result(self) -> Result<T> {
        match self {
            Self::Good(it) => Ok(it),
            Self::Refused { error } => {
                Err(refusal(format!("the identity provider says {error:?}")))
            }
        }
    }
}

/// The signature has been found good by then.
fn is_about_claims(error: &ErrorKind) -> bool {
    use ErrorKind::*;
    matches!(
        error,
        ExpiredSignature
            | ImmatureSignature
            | InvalidIssuer
            | InvalidAudience
            | MissingRequiredClaim(_)
    )
}

fn signing_key(key: Value) -> Option<(Option<String>, DecodingKey)> {
    let key: Jwk = serde_json::from_value(key).ok()?;
    let is_public = !matches!(key.algorithm, AlgorithmParameters::OctetKey(_));
    let signs = matches!(key.common.public_key_use, None | Some(PublicKeyUse::Signature));
    Some((key.common.key_id.clone(), DecodingKey::from_jwk(&key).ok()?))
        .filter(|_| is_public && signs)
}

/// Some providers' names have dots, and others nest their claims.
fn claim<'a>(claims: &'a Map<String, Value>, name: &str) -> Option<&'a Value> {
    claims.get(name).or_else(|| {
        let (outer, inner) = name.split_once('.')?;
        claim(claims.get(outer)?.as_object()?, inner)
    })
}

fn address(text: Option<&String>) -> Result<Url> {
    let text = text.ok_or_else(|| refusal("the identity provider does not offer this way"))?;
    let is_near = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(is_local)
    };
    let is_safe = |it: &Url| {
        it.scheme() == "https" || it.scheme() == "http" && it.host_str().is_some_and(is_near)
    };
    Url::parse(text).ok().filter(is_safe).ok_or_else(|| {
        let message = format!("the identity provider's address {text} is not https://");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

fn form_encoded(text: &str) -> String {
    url::form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

fn hash(text: &str) -> String {
    BASE64.encode(digest(&SHA256, text.as_bytes()))
}
