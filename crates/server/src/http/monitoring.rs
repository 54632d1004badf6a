//! Health and metrics. They need no login, and so tell only counts.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use pivotwell_sql::system::WorkerState;
use pivotwell_transport::monitoring::OPEN_METRICS;
use serde_json::{Value, json};

use super::problem::Reply;
use super::visitor::UnprovenVisitor;
use super::{Site, VERSION};

/// A scheduler that has not stepped for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// A proof that is under way, as just after a start, only delays a query.
const FOR_A_PROOF: Duration = Duration::from_secs(2);

type Verdict = (StatusCode, Json<Value>);

/// Fails only for what a restart would cure.
pub async fn health(State(site): State<Site>) -> Reply<Verdict> {
    Ok(site.blocking(|site| Ok(examine(site, |_| None))).await?)
}

/// Fails whenever a query sent here now could not run.
pub async fn ready(State(site): State<Site>) -> Reply<Verdict> {
    let storage = &site.engine.storage;
    let is_proven = storage.believes_catalog()
        || matches!(tokio::time::timeout(FOR_A_PROOF, storage.await_proof()).await, Ok(Ok(_)));
    let verdict = site.blocking(move |site| {
        Ok(examine(site, |workers| match site.catalog.refresh() {
            _ if site.engine.peers.draining.is_cancelled() => Some("it is draining"),
            Err(_) => Some("the catalog cannot be read"),
            Ok(()) if workers == 0 => Some("no worker is active"),
            Ok(()) if site.engine.peers.check_fitness().is_err() => {
                Some("it is cut off from workers")
            }
            Ok(()) => (!is_proven).then_some("the catalog is not proven current"),
        }))
    });
    Ok(verdict.await?)
}

fn examine(site: &Site, further: impl FnOnce(usize) -> Option<&'static str>) -> Verdict {
    let stuck = site.engine.driver.lag(STUCK_AFTER) >= STUCK_AFTER;
    let workers = (!stuck).then(|| count_workers(site)[0]);
    let trouble = workers.map_or(Some("the scheduler is stuck"), further);
    let code = if trouble.is_some() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
    let status = trouble.unwrap_or("ok");
    let verdict = json!({
        "status": status,
        "version": VERSION,
        "active_workers": workers,
        "coordinators": site.engine.peers.alive().len(),
    });
    (code, Json(verdict))
}

pub async fn metrics(State(site): State<Site>) -> Reply<impl IntoResponse> {
    let text = site.blocking(|Site { engine, .. }| {
        engine.metrics.files_under_replicated.set(engine.storage.files_under_replicated() as i64);
        let backup_age = chrono::Utc::now() - engine.catalog().last_backup();
        engine.metrics.backup_age_seconds.set(backup_age.num_seconds());
        engine.metrics.workers_lost.set(engine.storage.lost_workers().len() as i64);
        Ok(engine.metrics.encode(&engine.driver, &engine.storage.workers()))
    });
    let text = text.await?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

/// What the top of every page of the console shows.
pub async fn overview(
    State(site): State<Site>,
    UnprovenVisitor(identity): UnprovenVisitor,
) -> Reply<Json<Value>> {
    let counting = site.blocking(|site| {
        let mut in_trouble = std::collections::BTreeMap::<_, usize>::new();
        for worker in site.engine.storage.workers() {
            if worker.state.trouble().is_some() {
                *in_trouble.entry(worker.state.to_string()).or_default() += 1;
            }
        }
        Ok((count_workers(site), site.engine.storage.lost_workers(), in_trouble))
    });
    let ([active, silent], lost, in_trouble) = counting.await?;
    // The id alone is not enough: a catalog restored from a backup gives out ids again.
    let account = identity.account.map(|id| format!("{id} {}", identity.name));
    Ok(Json(json!({
        "account": account.unwrap_or_default(),
        "user": identity.name,
        "admin": identity.admin,
        "open": identity.account.is_none(),
        "version": VERSION,
        "workers_active": active,
        "workers_silent": silent,
        "workers_lost": lost,
        "workers_in_trouble": in_trouble,
    })))
}

/// Those that take work, whatever their disks' state, and those that cannot be reached.
fn count_workers(site: &Site) -> [usize; 2] {
    use WorkerState::{Active, Ahead, CutOff, DiskFailed, Retired, Retiring, Silent};
    let storage = &site.engine.storage;
    let mut workers = storage.workers();
    workers.retain(|it| storage.has_heard_of(it.disk));
    [&[Active, Ahead, DiskFailed, Retiring, Retired][..], &[Silent, CutOff]]
        .map(|states| workers.iter().filter(|it| states.contains(&it.state)).count())
}
