//! A store's answer is believed only if it is the answer that was asked for.
//!
//! S3 may send status 200 and then an error, and a proxy may send a page of its own. `object_store`
//! takes any document for an empty listing, or for the news of a copy, and asks again only if the
//! status or the connection fails. So its requests pass through here. A document is read whole and
//! checked, and one that is cut off or wrong counts as a request that never arrived, which the
//! library makes again. All requests that Pivotwell makes can be repeated.
//!
//! A listing ends only where the store says that it does, or at a page with nothing on it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quick_xml::escape::escape;
use serde::Deserialize;

use super::empty_parts;

/// Begins the token that is given to a page which does not say whether it is the last. The rest is
/// a key, encoded as in a URL. No store ever sees it.
const OWN_TOKEN: &str = "pivotwell-after-";
/// A folder's name with this after it is above every key in that folder.
const LAST_CHARACTER: char = char::MAX;

static UNSETTLED_DELETES: AtomicU64 = AtomicU64::new(0);

/// How many tries of this process to delete have ended with neither a success nor a refusal. Each may yet
/// be carried out, whatever came of its repetition.
pub fn unsettled_deletes() -> u64 {
    UNSETTLED_DELETES.load(SeqCst)
}

/// The key after which a listing goes on, if `token` is none of the store's.
pub fn key_in(token: &str) -> Option<String> {
    Some(percent_decode_str(token.strip_prefix(OWN_TOKEN)?).decode_utf8().ok()?.into_owned())
}

/// It is given the client's credentials once that is built.
#[derive(Clone, Debug, Default)]
pub struct CheckingConnector(pub Arc<OnceLock<AwsCredentialProvider>>);

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?, self.clone())))
    }
}

#[derive(Debug)]
struct Checking(HttpClient, CheckingConnector);

#[async_trait]
impl HttpService for Checking {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(credentials) = self.1.0.get() {
            let unfilled = empty_parts::unfill(&mut request, credentials).await;
            unfilled.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        }
        let Some(asked) = Asked::by(&request) else { return self.0.execute(request).await };
        let answer = self.ask(&asked, request).await;
        let is_settled =
            answer.as_ref().is_ok_and(|it| !it.status().is_server_error() && it.status() != 408);
        if matches!(asked, Asked::Deletion) && !is_settled {
            UNSETTLED_DELETES.fetch_add(1, SeqCst);
        }
        answer
    }
}

impl Checking {
    async fn ask(&self, asked: &Asked, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let again = |cause| HttpError::new(HttpErrorKind::Request, cause);
        let answer = self.0.execute(request).await.map_err(again)?;
        if !answer.status().is_success() {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let body = asked.check(body.bytes().await.map_err(again)?);
        let body = body.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The requests that are answered with a document.
enum Asked {
    Listing { prefix: String, after: String, token: String },
    Copy,
    Deletion,
    UploadStart,
    UploadEnd,
}

/// By the name of its root.
#[derive(Deserialize)]
enum Document {
    ListBucketResult(Listing),
    CopyObjectResult {},
    DeleteResult {},
    InitiateMultipartUploadResult {},
    CompleteMultipartUploadResult {
        #[serde(rename = "ETag")]
        tag: String,
    },
    Error {
        #[serde(rename = "Code")]
        code: String,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    /// These two repeat the request, if the store does so.
    prefix: Option<String>,
    continuation_token: Option<String>,
    is_truncated: Option<bool>,
    #[serde(default)]
    next_continuation_token: String,
    #[serde(default)]
    contents: Vec<Entry>,
    #[serde(default)]
    common_prefixes: Vec<Folder>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Folder {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
}

impl Listing {
    /// For each of its entries, the last key that this stands for.
    fn ends(&self) -> impl Iterator<Item = String> {
        let folders =
            self.common_prefixes.iter().map(|it| format!("{}{LAST_CHARACTER}", it.prefix));
        self.contents.iter().map(|it| it.key.clone()).chain(folders)
    }

    fn answers(&self, prefix: &str, after: &str, token: &str) -> bool {
        // Some stores encode what they repeat.
        let repeats = |said: &Option<String>, asked: &str| {
            said.as_deref().filter(|said| !said.is_empty()).is_none_or(|said| {
                said == asked || percent_decode_str(said).decode_utf8_lossy() == asked
            })
        };
        let ends: Vec<_> = self.ends().collect();
        ends.iter().all(|key| key.starts_with(prefix) && key.as_str() > after)
            && (!ends.is_empty() || repeats(&self.prefix, prefix))
            && repeats(&self.continuation_token, token)
    }

    /// Its `body`, with a token of our own if it may not be the last page and has none.
    fn continued(&self, body: Bytes) -> Bytes {
        let is_silent = self.is_truncated.is_none() && self.next_continuation_token.is_empty();
        let Some(last) = self.ends().max().filter(|_| is_silent) else { return body };
        let (text, tag) = (String::from_utf8_lossy(&body), "NextContinuationToken");
        let text = text.replace(&format!("<{tag}/>"), "").replace(&format!("<{tag}></{tag}>"), "");
        let (inside, end) = text.split_at(text.rfind("</").unwrap_or(0));
        let last = utf8_percent_encode(&last, NON_ALPHANUMERIC);
        format!("{inside}<{tag}>{OWN_TOKEN}{last}</{tag}>{end}").into()
    }
}

impl Asked {
    fn by(request: &HttpRequest) -> Option<Self> {
        let query = request.uri().query().unwrap_or_default();
        let query: HashMap<_, _> = url::form_urlencoded::parse(query.as_bytes()).collect();
        let given = |name: &str| query.get(name).map(|it| it.to_string()).unwrap_or_default();
        Some(match request.method().as_str() {
            "GET" if query.contains_key("list-type") => Self::Listing {
                prefix: given("prefix"),
                after: given("start-after"),
                token: given("continuation-token"),
            },
            "PUT" if request.headers().contains_key("x-amz-copy-source") => Self::Copy,
            "POST" if query.contains_key("delete") => Self::Deletion,
            "POST" if query.contains_key("uploads") => Self::UploadStart,
            "POST" if query.contains_key("uploadId") => Self::UploadEnd,
            _ => return None,
        })
    }

    /// What the library is to see of `body`.
    fn check(&self, body: Bytes) -> std::io::Result<Bytes> {
        use Document::*;
        let what = match (self, quick_xml::de::from_reader(&body[..])) {
            (Self::Listing { prefix, after, token }, Ok(ListBucketResult(page))) => {
                if page.is_truncated == Some(true) && page.next_continuation_token.is_empty() {
                    "a part of a listing, and not how to ask for the rest".to_owned()
                } else if !page.answers(prefix, after, token) {
                    "with other keys than were asked for".to_owned()
                } else {
                    return Ok(empty_parts::fill(page.continued(body)));
                }
            }
            (Self::Copy, Ok(CopyObjectResult {}))
            | (Self::Deletion, Ok(DeleteResult {}))
            | (Self::UploadStart, Ok(InitiateMultipartUploadResult {})) => return Ok(body),
            // The store repeats the key. The library takes `SlowDown` anywhere for an error.
            (Self::UploadEnd, Ok(CompleteMultipartUploadResult { tag })) => {
                let root = "CompleteMultipartUploadResult";
                return Ok(format!("<{root}><ETag>{}</ETag></{root}>", escape(tag)).into());
            }
            (_, Ok(Error { code })) => format!("with an error ({code})"),
            _ => "with another document than was asked for".to_owned(),
        };
        Err(std::io::Error::other(format!("The store answered {what}.")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_is_believed_only_if_it_is_whole_and_ours() {
        let asked =
            Asked::Listing { prefix: "t/".into(), after: "t/b".into(), token: String::new() };
        let page = |inside: &str| {
            let page =
                format!("<?xml version=\"1.0\"?><ListBucketResult>{inside}</ListBucketResult>");
            asked.check(page.into()).is_ok()
        };
        let last = "<IsTruncated>false</IsTruncated>";
        assert!(page(last) && page(&format!("{last}<Contents><Key>t/c</Key></Contents>")));
        assert!(!page("<IsTruncated>true</IsTruncated>"));
        assert!(!page(&format!("{last}<Prefix>u/</Prefix>")));
        assert!(!page(&format!("{last}<ContinuationToken>other</ContinuationToken>")));
        for key in ["t/a", "t/b", "u/c"] {
            assert!(!page(&format!("{last}<Contents><Key>{key}</Key></Contents>")));
        }
        for other in ["", "<html></html>", "<Error/>", &format!("<ListBucketResult>{last}")] {
            assert!(asked.check(other.to_owned().into()).is_err(), "{other}");
        }
    }
}
