//! Lets keys such as `scans//part-0` be listed and read, for which `object_store` has no path.
//!
//! In the listings that the library sees, a filler stands between two such slashes. It is taken out of each
//! read on its way to the store, which must then be signed again.

use std::borrow::Cow;
use std::sync::LazyLock;

use bytes::Bytes;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;
use regex::{Captures, Regex};

/// The filler is a noncharacter of Unicode, and so in no real key.
const FILLED: &str = "/\u{fdd0}/";
const FILLED_IN_A_PATH: &str = "/%EF%B7%90/";
const FILLED_IN_A_QUERY: &str = "%2F%EF%B7%90%2F";

/// Matches may overlap by their slashes, as in `a///b`. A second pass gets those.
fn replaced<'a>(text: &'a str, from: &str, to: &str) -> Cow<'a, str> {
    if text.contains(from) { text.replace(from, to).replace(from, to).into() } else { text.into() }
}

/// The key as the store has it. Only these may be compared for the order of a listing.
pub fn stored_key(key: &str) -> Cow<'_, str> {
    replaced(key, FILLED, "//")
}

pub(super) fn fill(listing: Bytes) -> Bytes {
    static KEY: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("<(Key|Prefix)>[^<]*//[^<]*").expect("a valid pattern"));
    let filled = |key: &Captures| replaced(&key[0], "//", FILLED).into_owned();
    match str::from_utf8(&listing).map(|text| KEY.replace_all(text, filled)) {
        Ok(Cow::Owned(text)) => text.into(),
        _ => listing,
    }
}

pub(super) async fn unfill(
    request: &mut HttpRequest,
    credentials: &AwsCredentialProvider,
) -> std::io::Result<()> {
    let address = request.uri().to_string();
    let stored = replaced(&address, FILLED_IN_A_PATH, "//");
    let stored = replaced(&stored, FILLED_IN_A_QUERY, "%2F%2F");
    if stored == address || !request.method().is_safe() {
        return Ok(());
    }
    *request.uri_mut() = stored.parse().map_err(std::io::Error::other)?;
    if let Some(region) = signed_region(request) {
        let keys = credentials.get_credential().await.map_err(std::io::Error::other)?;
        AwsAuthorizer::new(&keys, "s3", &region).authorize(request, None);
    }
    Ok(())
}

/// `None` for a request that is not signed.
fn signed_region(request: &HttpRequest) -> Option<String> {
    let signature = request.headers().get("authorization")?.to_str().ok()?;
    Some(signature.split_once("/s3/aws4_request")?.0.rsplit_once('/')?.1.into())
}
