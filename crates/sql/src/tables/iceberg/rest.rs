//! The requests to a REST catalog. All are repeated, wait and log in again in the same way.
//!
//! The `iceberg` crates give the messages. Their client is not used, since it cannot stage a table or replace its
//! files, never renews a token, and shows a status or a `Retry-After` only in the text of an error.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use iceberg::spec::TableMetadata;
use iceberg_catalog_rest::{ListNamespaceResponse, ListTablesResponse};
use itertools::Itertools;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use pivotwell_protocol::{Error, Iceberg, Result, SqlState};
use reqwest::header::RETRY_AFTER;
use reqwest::redirect::Policy;
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use url::Url;

use super::login::Login;
use super::normal_form;
use crate::tables::access::Places;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Of a request that fails with no word on when to come back.
const TRIES: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// All that one request waits for a catalog that is busy.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const MOST_PAGES: usize = 10_000;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
/// Between the parts of a namespace, unless the catalog names another.
const SEPARATOR: &str = "%1F";

/// By address and warehouse. All tables of one catalog share its login and its connections.
#[derive(Default)]
pub struct RestCatalogs(Mutex<HashMap<Address, Arc<RestCatalog>>>);

type Address = (String, Option<String>);

pub struct RestCatalog {
    pub url: String,
    warehouse: Option<String>,
    client: Client,
    login: Arc<Login>,
    routes: tokio::sync::Mutex<Option<Arc<Routes>>>,
}

/// What the catalog's configuration says about its paths.
struct Routes {
    namespaces: String,
    separator: String,
}

pub struct Answer {
    pub status: StatusCode,
    body: bytes::Bytes,
    retry_after: Option<Duration>,
    /// An earlier try of the request may have taken effect, or may yet.
    pub follows_doubt: bool,
}

#[derive(Deserialize)]
struct Loaded<T> {
    metadata: T,
}

/// A table's name in its catalog.
#[derive(Clone)]
pub struct TablePath {
    pub namespace: Vec<String>,
    pub name: String,
}

impl TablePath {
    /// A part may be written with percent signs, as one that has a dot must be.
    pub fn of(Iceberg { table, .. }: &Iceberg) -> Result<Self> {
        let parts = table.split('.').map(|it| percent_decode_str(it).decode_utf8_lossy().into());
        let mut namespace: Vec<String> = parts.collect();
        let is_fit = namespace.iter().all(|it| !["", ".", ".."].contains(&&**it));
        match namespace.pop().filter(|_| is_fit) {
            Some(name) => Ok(Self { namespace, name }),
            None => {
                let message = format!("\"{table}\" is not the name of an Iceberg table");
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
            }
        }
    }
}

impl std::fmt::Display for TablePath {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.namespace.join("."), self.name)
    }
}

impl RestCatalogs {
    /// Fails unless the `location` is allowed.
    pub fn get(
        &self,
        location: &str,
        warehouse: &Option<String>,
        places: &Arc<Places>,
    ) -> Result<Arc<RestCatalog>> {
        let (url, mut known) = (places.catalog(location)?, self.0.lock());
        let key = (url.clone(), warehouse.clone());
        if let Some(catalog) = known.get(&key) {
            return Ok(catalog.clone());
        }
        let login = Arc::new(Login::of(&url, places.clone())?);
        let judge = login.clone();
        let redirects = Policy::custom(move |redirect| match judge.check(redirect.url()) {
            Ok(()) => Policy::default().redirect(redirect),
            Err(_) => redirect.stop(),
        });
        let client = Client::builder().redirect(redirects).timeout(TIMEOUT).build();
        let (client, warehouse) = (client.map_err(Error::internal)?, warehouse.clone());
        let catalog = RestCatalog { url, warehouse, client, login, routes: Default::default() };
        Ok(known.entry(key).or_insert(Arc::new(catalog)).clone())
    }
}

impl RestCatalog {
    /// `None` if there is no such table.
    pub async fn load(&self, table: &TablePath) -> Result<Option<TableMetadata>> {
        let answer = self.ask(Method::GET, &self.table_url(table).await?, None).await?;
        if answer.status == StatusCode::NOT_FOUND {
            // Its configuration may have changed.
            self.routes.lock().await.take();
            return Ok(None);
        }
        self.metadata_in(&answer, table).map(Some)
    }

    /// The same for a write, which must understand all of the metadata as it is.
    pub async fn load_exactly(&self, table: &TablePath) -> Result<Option<TableMetadata>> {
        let answer = self.ask(Method::GET, &self.table_url(table).await?, None).await?;
        if answer.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        self.metadata_in(&answer, table)?;
        let unusual =
            |_| Error::unsupported(format!("writing to {table}, whose metadata is unusual,"));
        self.parse(&answer).map(|Loaded { metadata }| Some(metadata)).map_err(unusual)
    }

    pub fn no_table(&self, table: &TablePath) -> Error {
        let message = format!("the Iceberg catalog {} has no table {table}", self.url);
        Error::new(SqlState::UNDEFINED_TABLE, message)
    }

    pub fn metadata_in(&self, answer: &Answer, table: &TablePath) -> Result<TableMetadata> {
        self.parse(answer).map(|Loaded { metadata }| metadata).or_else(|_| {
            let Loaded { metadata } = self.parse(answer)?;
            let what = format!("a type or a feature in the metadata of {table}");
            normal_form::rejected_metadata(metadata).ok_or_else(|| Error::unsupported(what))
        })
    }

    /// Those directly inside `parent`. `None` if the catalog will not list them.
    pub async fn namespaces(&self, parent: &[String]) -> Result<Option<Vec<Vec<String>>>> {
        let routes = self.routes().await?;
        let url = match parent.is_empty() {
            true => routes.namespaces.clone(),
            false => format!("{}?parent={}", routes.namespaces, routes.encoded(parent)),
        };
        let page = |it: ListNamespaceResponse| (it.namespaces, it.next_page_token);
        let listed = self.list(&url, page, parent.is_empty()).await?;
        // A catalog that has no nesting passes `parent` over.
        let is_inside = |it: &Vec<String>| it.len() > parent.len() && it.starts_with(parent);
        Ok(listed.map(|all| all.into_iter().map(|it| it.inner()).filter(is_inside).collect()))
    }

    /// `None` if the catalog will not list them.
    pub async fn tables(&self, namespace: &[String]) -> Result<Option<Vec<String>>> {
        let page = |it: ListTablesResponse| (it.identifiers, it.next_page_token);
        let listed = self.list(&self.tables_url(namespace).await?, page, false).await?;
        Ok(listed.map(|all| all.into_iter().map(|it| it.name).collect()))
    }

    async fn list<Page: DeserializeOwned, T>(
        &self,
        url: &str,
        split: fn(Page) -> (Vec<T>, Option<String>),
        is_needed: bool,
    ) -> Result<Option<Vec<T>>> {
        let (mut all, mut next) = (Vec::new(), url.to_owned());
        for _ in 0..MOST_PAGES {
            let answer = self.ask(Method::GET, &next, None).await?;
            if !is_needed && matches!(answer.status.as_u16(), 400 | 403..=406 | 501) {
                return Ok(None);
            }
            let (items, token) = split(self.parse(&answer)?);
            all.extend(items);
            let Some(token) = token.filter(|it| !it.is_empty()) else { return Ok(Some(all)) };
            let mark = if url.contains('?') { '&' } else { '?' };
            next = format!("{url}{mark}pageToken={}", encoded(&token));
        }
        Err(self.failure().with_detail("Its listing does not end."))
    }

    pub async fn tables_url(&self, namespace: &[String]) -> Result<String> {
        let routes = self.routes().await?;
        Ok(format!("{}/{}/tables", routes.namespaces, routes.encoded(namespace)))
    }

    pub async fn table_url(&self, table: &TablePath) -> Result<String> {
        Ok(format!("{}/{}", self.tables_url(&table.namespace).await?, encoded(&table.name)))
    }

    async fn routes(&self) -> Result<Arc<Routes>> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Configuration {
            defaults: HashMap<String, String>,
            overrides: HashMap<String, String>,
        }
        if let Some(routes) = self.routes.lock().await.clone() {
            return Ok(routes);
        }
        let query = self.warehouse.as_ref().map(|it| format!("?warehouse={}", encoded(it)));
        let url = format!("{}/v1/config{}", self.url, query.unwrap_or_default());
        let Configuration { defaults, overrides } =
            self.parse(&self.ask(Method::GET, &url, None).await?)?;
        let setting = |name| overrides.get(name).or(defaults.get(name)).map(String::as_str);
        let root = overrides.get("uri").unwrap_or(&self.url).trim_end_matches('/');
        let parts = [root, "v1", setting("prefix").unwrap_or_default(), "namespaces"];
        let routes = Routes {
            namespaces: parts.into_iter().filter(|it| !it.is_empty()).join("/"),
            separator: setting("namespace-separator").unwrap_or(SEPARATOR).into(),
        };
        Ok(self.routes.lock().await.insert(Arc::new(routes)).clone())
    }

    /// A request with a `body` must be safe to repeat.
    pub async fn ask(&self, method: Method, url: &str, body: Option<&Value>) -> Result<Answer> {
        let url = Url::parse(url).map_err(|_| self.failure().with_detail("Its address is bad."))?;
        self.login.check(&url)?;
        let (mut refused, mut follows_doubt) = (None, false);
        loop {
            let exchange = |server: String, form: Vec<(&'static str, String)>| async move {
                self.parse(&self.send(self.client.post(server).form(&form)).await?)
            };
            let token = self.login.token(refused.as_ref(), exchange).await?;
            let request = self.client.request(method.clone(), url.clone());
            let request = token.iter().fold(request, RequestBuilder::bearer_auth);
            let answer = self.send(body.into_iter().fold(request, RequestBuilder::json)).await?;
            follows_doubt |= answer.follows_doubt;
            if !matches!(answer.status.as_u16(), 401 | 419) || refused.is_some() || token.is_none()
            {
                return Ok(Answer { follows_doubt, ..answer });
            }
            refused = token;
        }
    }

    async fn send(&self, request: RequestBuilder) -> Result<Answer> {
        let (mut tries, mut failures, mut left) = (0, 0, LONGEST_WAIT);
        let mut follows_doubt = false;
        loop {
            let again = request.try_clone().ok_or_else(|| self.failure())?;
            let answer = Answer::to(again).await;
            tries += 1;
            let backoff = LONGEST_PAUSE.min(FIRST_PAUSE * (1 << tries.min(10)));
            let mut after_failure = || {
                failures += 1;
                (failures < TRIES).then_some(backoff)
            };
            let pause = match &answer {
                Ok(Answer { status, retry_after, .. }) => match status.as_u16() {
                    429 => Some(retry_after.unwrap_or(backoff)),
                    408 | 500 | 502..=504 => retry_after.or_else(after_failure),
                    _ => None,
                },
                Err(cause) => after_failure().filter(|_| !cause.is_timeout()),
            };
            let Some(pause) = pause.filter(|it| *it <= left) else {
                let answer = answer.map_err(|cause| self.unanswered(cause))?;
                return Ok(Answer { follows_doubt, ..answer });
            };
            follows_doubt |= !answer.is_ok_and(|it| it.status == StatusCode::TOO_MANY_REQUESTS);
            left -= pause;
            tokio::time::sleep(pause).await;
        }
    }

    fn parse<T: DeserializeOwned>(&self, answer: &Answer) -> Result<T> {
        if !answer.status.is_success() {
            return Err(self.refusal(answer));
        }
        serde_json::from_slice(&answer.body)
            .map_err(|_| self.failure().with_detail("Its answer is not that of a REST catalog."))
    }

    /// Only the status is shown of the catalog's answer, since the rest may hold credentials.
    pub fn refusal(&self, Answer { status, retry_after, .. }: &Answer) -> Error {
        let wait = retry_after.map(|it| format!(", and asked to wait {} s", it.as_secs()));
        let error = match status.as_u16() {
            401 | 403 | 419 => Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                format!("the Iceberg catalog {} denied access", self.url),
            )
            .with_hint(
                "Give the coordinators PIVOTWELL_ICEBERG_TOKEN or PIVOTWELL_ICEBERG_CREDENTIAL. If \
                 several catalogs are allowed, name the one that it is for in PIVOTWELL_ICEBERG_CATALOG.",
            ),
            _ => self.failure(),
        };
        error.with_detail(format!("It answered {status}{}.", wait.unwrap_or_default()))
    }

    fn unanswered(&self, cause: reqwest::Error) -> Error {
        if cause.is_timeout() {
            let message = format!("the Iceberg catalog {} does not answer", self.url);
            return Error::new(SqlState::IO_ERROR, message);
        }
        let cause = cause.without_url();
        let root = pivotwell_protocol::causes(&cause).last().map(ToString::to_string);
        self.failure().with_detail(format!("{}.", root.unwrap_or_default()))
    }

    fn failure(&self) -> Error {
        Error::new(SqlState::IO_ERROR, format!("could not ask the Iceberg catalog {}", self.url))
    }
}

impl Routes {
    fn encoded(&self, namespace: &[String]) -> String {
        namespace.iter().map(|it| encoded(it)).join(&self.separator)
    }
}

impl Answer {
    async fn to(request: RequestBuilder) -> reqwest::Result<Self> {
        let response = request.send().await?;
        let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| {
            let value = value.to_str().ok()?;
            let until = || Some(chrono::DateTime::parse_from_rfc2822(value).ok()?.timestamp());
            let seconds =
                value.parse().ok().or_else(|| Some(until()? - chrono::Utc::now().timestamp()))?;
            Some(Duration::from_secs(seconds.max(1).unsigned_abs()))
        });
        let (status, body) = (response.status(), response.bytes().await?);
        Ok(Self { status, retry_after, body, follows_doubt: false })
    }
}

fn encoded(part: &str) -> String {
    utf8_percent_encode(part, RESERVED).to_string()
}
