//! A store's answer is believed only if it is the answer that was asked for.
//!
//! S3 may send status 200 and then an error, and a proxy may send a page of its own. `object_store`
//! takes any document for an empty listing, or for the news of a copy, and asks again only if the
//! status or the connection fails. So its requests pass through here. A document is read whole and
//! checked, and one that is cut off or wrong counts as a request that never arrived, which the
//! library makes again. All requests that Pivotwell makes can be repeated.

use std::collections::HashMap;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use quick_xml::escape::escape;
use serde::Deserialize;

#[derive(Debug)]
pub struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checking(HttpClient);

#[async_trait]
impl HttpService for Checking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(asked) = Asked::by(&request) else { return self.0.execute(request).await };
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
    Listing { prefix: String, after: String },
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
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
    #[serde(default)]
    contents: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
}

impl Asked {
    fn by(request: &HttpRequest) -> Option<Self> {
        let query = request.uri().query().unwrap_or_default();
        let query: HashMap<_, _> = url::form_urlencoded::parse(query.as_bytes()).collect();
        let given = |name: &str| query.get(name).map(|it| it.to_string()).unwrap_or_default();
        Some(match request.method().as_str() {
            "GET" if query.contains_key("list-type") => {
                Self::Listing { prefix: given("prefix"), after: given("start-after") }
            }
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
            (Self::Listing { prefix, after }, Ok(ListBucketResult(page))) => {
                let is_asked = |it: &Entry| it.key.starts_with(prefix) && it.key >= *after;
                if page.is_truncated && page.next_continuation_token.is_empty() {
                    "a part of a listing, and not how to ask for the rest".to_owned()
                } else if !page.contents.iter().all(is_asked) {
                    "with other keys than were asked for".to_owned()
                } else {
                    return Ok(body);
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
        let asked = Asked::Listing { prefix: "t/".into(), after: "t/b".into() };
        let page = |inside: &str| {
            let page =
                format!("<?xml version=\"1.0\"?><ListBucketResult>{inside}</ListBucketResult>");
            asked.check(page.into()).is_ok()
        };
        let last = "<IsTruncated>false</IsTruncated>";
        assert!(page(last) && page(&format!("{last}<Contents><Key>t/c</Key></Contents>")));
        assert!(!page("<IsTruncated>true</IsTruncated>"));
        for key in ["t/a", "u/c"] {
            assert!(!page(&format!("{last}<Contents><Key>{key}</Key></Contents>")));
        }
        for other in ["", "<html></html>", "<Error/>", &format!("<ListBucketResult>{last}")] {
            assert!(asked.check(other.to_owned().into()).is_err(), "{other}");
        }
    }
}
