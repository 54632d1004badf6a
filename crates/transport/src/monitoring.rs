//! A worker's port for health checks and metrics.
//!
//! Monitors are not members, so it asks for no certificate, and tells only counts. Beyond loopback
//! it speaks TLS, with the node's certificate. Its connections are few, brief and small, and the
//! oldest makes room, so strangers take neither the worker's memory nor its descriptors.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;
use tokio_util::either::Either;

use crate::socket;

pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const MAX_CONNECTIONS: usize = 32;
const MAX_HEAD_BYTES: usize = 8 << 10;
const LONGEST_CONNECTION: Duration = Duration::from_secs(10);

pub trait Monitored: Send + Sync + 'static {
    /// Why it takes no work, if so.
    fn trouble(&self) -> Option<&'static str>;

    /// In the OpenMetrics text format.
    fn metrics(&self) -> String;
}

/// Serves until the future is dropped.
pub async fn serve(listener: TcpListener, node: Arc<dyn Monitored>) {
    let local = listener.local_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
    let tls = socket::membership().filter(|_| !local).map(|it| it.for_monitors.clone());
    let mut recent = VecDeque::<AbortHandle>::new();
    let mut callers = std::pin::pin!(socket::callers(listener));
    while let Some((caller, _)) = callers.next().await {
        if recent.len() == MAX_CONNECTIONS {
            recent.pop_front().inspect(|oldest| oldest.abort());
        }
        let (tls, node) = (tls.clone(), node.clone());
        let conversation = async move {
            let socket = match tls {
                Some(tls) => Either::Left(tls.accept(caller).await.ok()?),
                None => Either::Right(caller),
            };
            let service = hyper::service::service_fn(|request: Request<_>| {
                std::future::ready(Ok::<_, Infallible>(answer(request.uri().path(), &*node)))
            });
            let mut http = http1::Builder::new();
            http.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
            http.serve_connection(TokioIo::new(socket), service).await.ok()
        };
        let task = tokio::spawn(tokio::time::timeout(LONGEST_CONNECTION, conversation));
        recent.push_back(task.abort_handle());
    }
}

fn answer(path: &str, node: &dyn Monitored) -> Response<String> {
    let json = |code, status| (code, "application/json", format!("{{\"status\":\"{status}\"}}"));
    let (code, media_type, body) = match (path, node.trouble()) {
        ("/metrics", _) => (StatusCode::OK, OPEN_METRICS, node.metrics()),
        ("/health", _) | ("/ready", None) => json(StatusCode::OK, "ok"),
        ("/ready", Some(trouble)) => json(StatusCode::SERVICE_UNAVAILABLE, trouble),
        _ => json(StatusCode::NOT_FOUND, "there are /health, /ready and /metrics"),
    };
    let mut response = Response::new(body);
    *response.status_mut() = code;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    response
}
