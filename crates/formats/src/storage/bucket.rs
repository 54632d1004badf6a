//! Objects in S3, or in a store that speaks its protocol.
//!
//! - No request is made for a key outside the allowed prefixes. A key has no `.` or `..` in it.
//! - Every read is on condition that the object is the one that was listed.
//! - Retries are bounded in number and in time.
//! - Of a store's answer to a refused request, only the code is shown. The rest may repeat the
//!   credentials.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::aws::{AmazonS3, AmazonS3ConfigKey as Key};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::{BackoffConfig, ClientConfigKey, GetOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Failure, File, SqlState, causes};
use tokio::sync::Semaphore;

use super::answers::{self, CheckingConnector};
use super::{Ranges, Storage, changed, credentials, vanished};

/// Hadoop's programs write `s3a`.
const SCHEMES: [&str; 2] = ["s3://", "s3a://"];

const KEYS_A_PAGE: usize = 1000;

/// Of one node.
const MOST_READS_IN_FLIGHT: usize = 256;

const RETRIES: RetryConfig = RetryConfig {
    max_retries: 10,
    retry_timeout: Duration::from_secs(40),
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(20),
        max_backoff: Duration::from_millis(1500),
        base: 4.5,
    },
};

pub fn is_in_bucket(location: &str) -> bool {
    SCHEMES.iter().any(|scheme| location.starts_with(scheme))
}

/// The buckets that a node may reach.
pub struct Buckets {
    allowed: Vec<(String, Path)>,
    clients: Mutex<HashMap<String, AmazonS3>>,
    in_flight: Arc<Semaphore>,
}

/// An allowed key or prefix, which need not exist.
#[derive(Clone)]
pub struct Object {
    pub client: AmazonS3,
    pub bucket: String,
    pub key: Path,
    /// Whether its location ended in a slash. An object with just this key is then not meant.
    pub is_folder: bool,
}

impl Buckets {
    /// Of the `allowed` places, the local folders are left out.
    pub fn new(allowed: &[PathBuf]) -> Result<Self, Error> {
        let places = allowed.iter().map(|place| place.to_string_lossy());
        let allowed = places.filter(|place| is_in_bucket(place)).map(|place| parse(&place));
        Ok(Self {
            allowed: allowed.collect::<Result<_, _>>()?,
            clients: Mutex::default(),
            in_flight: Arc::new(Semaphore::new(MOST_READS_IN_FLIGHT)),
        })
    }

    pub fn object(&self, location: &str) -> Result<Object, Error> {
        let (bucket, key) = parse(location)?;
        if !self.allowed.iter().any(|(name, prefix)| *name == bucket && key.prefix_matches(prefix))
        {
            return Err(outside(location));
        }
        let mut clients = self.clients.lock();
        let client = match clients.get(&bucket) {
            Some(client) => client.clone(),
            None => clients.entry(bucket.clone()).or_insert(connect(&bucket)?).clone(),
        };
        Ok(Object { client, bucket, key, is_folder: location.ends_with('/') })
    }
}

impl Storage for Buckets {
    fn keeps(&self, file: &File) -> bool {
        is_in_bucket(&file.location)
    }

    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure> {
        let object = self.object(&file.location).map_err(Failure::Query)?;
        Ok(Arc::new(Listed { object, file: file.clone(), in_flight: self.in_flight.clone() }))
    }
}

impl Object {
    pub fn location(&self) -> String {
        self.location_of(&self.key)
    }

    pub fn child(&self, name: &str) -> Self {
        Self { key: self.key.clone().join(name), is_folder: false, ..self.clone() }
    }

    /// Of another key in the same bucket.
    pub fn location_of(&self, key: &Path) -> String {
        format!("{}{}/{key}", SCHEMES[0], self.bucket)
    }

    /// A page of the keys in this bucket that begin with `prefix`. Every listing must be made here,
    /// since the token of a page may be one that the store does not know.
    pub async fn page(
        &self,
        prefix: &str,
        mut from: PaginatedListOptions,
    ) -> Result<PaginatedListResult, Error> {
        if let Some(last) = from.page_token.as_deref().and_then(answers::key_in) {
            (from.page_token, from.offset) = (None, Some(last));
            // Such a store has not said how much it sends at once either.
            from.max_keys.get_or_insert(KEYS_A_PAGE);
        }
        let page = self.client.list_paginated(Some(prefix).filter(|it| !it.is_empty()), from);
        page.await.map_err(|cause| self.error("list", &cause))
    }

    /// The first keys in this folder, at any depth: at least so many, unless it has fewer.
    pub async fn keys(&self, wanted: usize) -> Result<Vec<Path>, Error> {
        let (prefix, mut keys, mut page_token) = (self.prefix(), Vec::new(), None);
        loop {
            let max_keys = Some(wanted).filter(|it| *it < KEYS_A_PAGE);
            let from = PaginatedListOptions { page_token, max_keys, ..Default::default() };
            let page = self.page(&prefix, from).await?;
            keys.extend(page.result.objects.into_iter().map(|it| it.location));
            page_token = page.page_token;
            if page_token.is_none() || keys.len() >= wanted {
                return Ok(keys);
            }
        }
    }

    /// What the keys in this folder begin with.
    pub fn prefix(&self) -> String {
        self.key.parts().map(|part| format!("{}/", part.as_ref())).collect()
    }

    /// The error for a request that tried to `verb` this object.
    pub fn error(&self, verb: &str, cause: &object_store::Error) -> Error {
        let (location, text) = (self.location(), cause.to_string());
        if let object_store::Error::InvalidPath { source } = cause {
            return Error::unsupported(format!("a key under {location}"))
                .with_detail(format!("{source}."))
                .with_hint("Rename it, so that no part between slashes is a dot or unprintable.");
        }
        let answer = text.split_once("status code: ").map(|(_, answer)| answer);
        let status = answer.and_then(|answer| answer.split(':').next());
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
        let detail = match (status, code) {
            (Some(status), Some(code)) => format!("The store answered {status} ({code})."),
            (Some(said), None) | (None, Some(said)) => format!("The store answered {said}."),
            (None, None) => causes(cause).last().unwrap_or(cause).to_string(),
        };
        let lacks_credentials = text.contains("/latest/api/token");
        let error = match status.and_then(|status| status.get(..3)) {
            _ if lacks_credentials => denied(format!("there are no credentials for {location}")),
            Some("401" | "403") => denied(format!("the store denied access to {location}")),
            Some("404") => {
                Error::new(SqlState::UNDEFINED_FILE, format!("{location} does not exist"))
            }
            _ => Error::new(SqlState::IO_ERROR, format!("could not {verb} {location}")).with_hint(
                "Check that the store is up, and that AWS_ENDPOINT_URL and AWS_REGION are right.",
            ),
        };
        error.with_detail(detail)
    }
}

#[derive(Clone)]
struct Listed {
    object: Object,
    file: Arc<File>,
    in_flight: Arc<Semaphore>,
}

impl Listed {
    async fn fetch(self, range: Range<u64>) -> Result<Bytes, Failure> {
        let _turn = self.in_flight.acquire().await;
        let (Object { client, key, .. }, file) = (&self.object, &self.file);
        let options = GetOptions::new().with_range(Some(range)).with_if_match(file.tag.clone());
        let answer = client.get_opts(key, options).await.map_err(|cause| self.failure(&cause))?;
        // Not every store honours the condition.
        let mut tags = answer.meta.e_tag.iter().zip(&file.tag);
        let same = tags.all(|(now, listed)| now.trim_matches('"') == listed.trim_matches('"'));
        if !same || answer.meta.size != file.size.0 {
            return Err(changed(file));
        }
        answer.bytes().await.map_err(|cause| self.failure(&cause))
    }

    fn failure(&self, cause: &object_store::Error) -> Failure {
        let error = self.object.error("read", cause);
        match (cause, error.state) {
            (object_store::Error::Precondition { .. }, _) => changed(&self.file),
            _ if cause.to_string().contains("416 Range Not Satisfiable") => changed(&self.file),
            (_, SqlState::UNDEFINED_FILE) => vanished(&self.file.location),
            (_, SqlState::IO_ERROR) => Failure::Worker(error),
            _ => Failure::Query(error),
        }
    }
}

impl Ranges for Listed {
    fn is_near(&self) -> bool {
        false
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>> {
        Box::pin(self.clone().fetch(range))
    }
}

fn parse(location: &str) -> Result<(String, Path), Error> {
    let invalid = |shown: &str, why: &str| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{shown} is not a place in a bucket"))
            .with_detail(why)
            .with_hint("Write it as s3://bucket/folder/.")
    };
    let rest = SCHEMES.iter().find_map(|scheme| location.strip_prefix(scheme)).unwrap_or_default();
    let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
    if bucket.is_empty() || !bucket.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
    {
        return Err(invalid(
            "the location",
            "A bucket's name has letters, digits, dots and dashes.",
        ));
    }
    match Path::parse(key) {
        Ok(key) => Ok((bucket.to_owned(), key)),
        Err(_) if key.split('/').any(|part| part == "..") => Err(outside(location)),
        Err(_) => Err(invalid(location, "A part of its key is empty, or is not printable.")),
    }
}

fn connect(bucket: &str) -> Result<AmazonS3, Error> {
    let mut builder = credentials::standard().with_bucket_name(bucket).with_retry(RETRIES);
    let connector = CheckingConnector::default();
    builder = builder.with_http_connector(connector.clone());
    let mut endpoints = [Key::Endpoint, Key::S3Endpoint].into_iter();
    if endpoints.any(|key| builder.get_config_value(&key).is_some_and(|it| it.starts_with("http:")))
    {
        builder = builder.with_config(Key::Client(ClientConfigKey::AllowHttp), "true");
    }
    let client = builder.build().map_err(|cause| {
        let message = format!("the settings for the bucket {bucket} are not usable");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_detail(cause.to_string())
    })?;
    connector.0.get_or_init(|| client.credentials().clone());
    Ok(client)
}

fn outside(location: &str) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {location}"))
        .with_hint("Start every node with --allow-path s3://bucket/folder for what SQL may reach.")
}

fn denied(message: String) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(
        "Every node needs credentials: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile in \
         ~/.aws, or a role.",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_under_an_allowed_prefix_are_reached() {
        let buckets = Buckets::new(&["s3://lake/freight/".into(), "/data".into()]).unwrap();
        for allowed in ["s3://lake/freight", "s3://lake/freight/scans/", "s3a://lake/freight/a"] {
            assert!(buckets.object(allowed).is_ok(), "{allowed}");
        }
        for refused in [
            "s3://lake",
            "s3://lake/freight-secrets",
            "s3://lake/freight/../secrets",
            "s3://lake2/freight",
        ] {
            let state = buckets.object(refused).err().map(|error| error.state);
            assert_eq!(state, Some(SqlState::INSUFFICIENT_PRIVILEGE), "{refused}");
        }
        let error = buckets.object("s3://key:secret@lake/freight").err().unwrap();
        assert!(!format!("{error:?}").contains("secret"));
    }
}
