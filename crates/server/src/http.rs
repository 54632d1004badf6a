//! The HTTP port: the console and its API for people, and health and metrics for machines.
//!
//! ```text
//!   connection -> guard (host, origin) -+-> /health /ready /metrics    anyone; counts only
//!                                       +-> the console's files        anyone
//!                                       +-> /api -> Visitor            a user, as on any protocol
//! ```

mod guard;
mod monitoring;
mod problem;
mod queries;
mod script;
mod sso;
mod visitor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use pivotwell_catalog::Catalog;
use pivotwell_protocol::Result;
use tokio::net::TcpListener;
use tokio_util::task::TaskTracker;

use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::session::Engine;
use pivotwell_listener::{Caller, Peer};

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The console's own addresses, each of which starts it.
const PAGES: [&str; 10] = [
    "/",
    "/queries",
    "/queries/",
    "/queries/{id}",
    "/editor",
    "/editor/",
    "/workers",
    "/workers/",
    "/tables",
    "/tables/",
];
const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_KEY_BYTES: usize = 64;
const MAX_LOGIN_BYTES: usize = 4 << 10;
const MAX_SCRIPT_BYTES: usize = 2 << 20;
/// For the last request of a user to arrive, and for its answer to be taken.
const TIME_TO_FINISH: Duration = Duration::from_secs(60);
/// For the last request of a connection on which nobody has logged in.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct ConsoleConfig {
    pub page: &'static str,
    pub files: &'static [ConsoleFile],
    /// The names by which browsers reach it, besides `localhost` and its addresses.
    pub hosts: Vec<String>,
}

/// A path, a media type, and the content.
pub type ConsoleFile = (&'static str, &'static str, &'static str);

#[derive(Clone)]
struct Site {
    engine: Arc<Engine>,
    catalog: Catalog,
}

impl Site {
    /// Runs what waits for the catalog or for the scheduler, away from the sockets' threads.
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let site = self.clone();
        blocking(move || work(&site)).await
    }
}

#[derive(Clone)]
struct Connection {
    peer: Peer,
    /// A user has made a request on it.
    known: Arc<AtomicBool>,
    /// Those that run, each in a session of its own.
    scripts: TaskTracker,
}

pub async fn serve(
    listener: TcpListener,
    engine: Arc<Engine>,
    catalog: Catalog,
    console: ConsoleConfig,
) {
    let router = router(Site { engine: engine.clone(), catalog }, console);
    loop {
        let caller = engine.listeners.accept(&listener).await;
        tokio::spawn(converse(caller, engine.clone(), router.clone()));
    }
}

/// An HTTP connection always counts as a pending login, which bounds how long it lasts and how many
/// there are. A browser opens another when it is closed.
async fn converse(Caller { socket, ip, stranger }: Caller, engine: Arc<Engine>, router: Router) {
    let socket = tokio::select! {
        _ = stranger.turned_away() => return,
        socket = engine.listeners.secure(socket, &[b"http/1.1"]) => socket,
    };
    let Ok(socket) = socket else { return };
    let connection = Connection {
        peer: Peer::new(ip, &socket),
        known: Arc::default(),
        scripts: TaskTracker::new(),
    };
    let service =
        TowerToHyperService::new(tower::Layer::layer(&Extension(connection.clone()), router));
    let mut http = http1::Builder::new();
    let serving = http.max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(socket), service);
    let mut serving = std::pin::pin!(serving);
    tokio::select! {
        _ = &mut serving => return,
        _ = stranger.turned_away() => serving.as_mut().graceful_shutdown(),
    }
    let ended = tokio::time::timeout(GRACE, &mut serving).await.is_ok();
    if !ended && connection.known.load(Ordering::Relaxed) {
        connection.scripts.close();
        let overdue = async {
            tokio::time::sleep(TIME_TO_FINISH).await;
            connection.scripts.wait().await;
            tokio::time::sleep(TIME_TO_FINISH).await;
        };
        tokio::select! {
            _ = serving => {}
            () = overdue => {}
        }
    }
}

fn router(site: Site, console: ConsoleConfig) -> Router {
    let mut router = Router::new()
        .route("/health", get(monitoring::health))
        .route("/ready", get(monitoring::ready))
        .route("/metrics", get(monitoring::metrics))
        .route("/api/overview", get(monitoring::overview))
        .route("/api/login", post(visitor::log_in).layer(DefaultBodyLimit::max(MAX_LOGIN_BYTES)))
        .route("/api/sso", get(sso::is_offered))
        .route(sso::START, get(sso::start))
        .route(sso::CALLBACK, get(sso::finish))
        .route("/api/logout", post(visitor::log_out))
        .route("/api/queries", get(queries::list))
        .route("/api/queries/{id}", get(queries::detail))
        .route("/api/queries/{id}/cancel", post(queries::cancel))
        .route("/api/sql/cancel", post(script::cancel).layer(DefaultBodyLimit::max(MAX_KEY_BYTES)))
        .route("/api/sql", post(script::run).layer(DefaultBodyLimit::max(MAX_SCRIPT_BYTES)));
    let pages = PAGES.map(|path| (path, "text/html; charset=utf-8", console.page));
    for &(path, media_type, content) in pages.iter().chain(console.files) {
        let tag = format!("\"{:x}\"", xxhash_rust::xxh3::xxh3_64(content.as_bytes()));
        router =
            router.route(path, get(async move |asked| file(&asked, &tag, media_type, content)));
    }
    let hosts: Arc<[String]> = console.hosts.into();
    router.layer(middleware::from_fn_with_state(hosts, guard::guard)).with_state(site)
}

fn file(asked: &HeaderMap, tag: &str, media_type: &str, content: &'static str) -> Response {
    let headers = [(ETAG, tag), (CACHE_CONTROL, "no-cache"), (CONTENT_TYPE, media_type)];
    match asked.get(IF_NONE_MATCH).is_some_and(|known| known == tag) {
        true => (StatusCode::NOT_MODIFIED, headers).into_response(),
        false => (headers, content).into_response(),
    }
}
