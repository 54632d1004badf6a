//! The list of queries, one query with its profile, and cancelling.
//!
//! Another user's query is answered for as one that does not exist, unless an administrator asks.

use axum::Json;
use axum::extract::{Path, Query, State};
use chrono::{DateTime, Utc};
use pivotwell_catalog::{AdaptationRecord, QueryRecord, Shown};
use pivotwell_protocol::profile::{AttemptOutcome, NodeState};
use pivotwell_protocol::{Error, Identity, QueryId, Result, SqlState, Totals};
use pivotwell_sql::system::Live;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Site;
use super::problem::Reply;
use super::visitor::Visitor;

const MAX_PIVOTS: usize = 500;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Choice {
    show: Shown,
    search: String,
}

pub async fn list(
    State(site): State<Site>,
    Visitor(identity): Visitor,
    Query(Choice { show, search }): Query<Choice>,
) -> Reply<Json<Vec<Value>>> {
    let listing = site.blocking(move |site| {
        let user = (!identity.admin).then(|| (&identity).into());
        let records = site.catalog.recent_queries(user.as_ref(), show, &search)?;
        let listed = records.iter().filter(|it| show != Shown::Pivoted || it.is_open_to(&identity));
        Ok(listed.map(|record| describe(site, record, &identity)).collect())
    });
    Ok(Json(listing.await?))
}

pub async fn detail(
    State(site): State<Site>,
    Visitor(identity): Visitor,
    Path(id): Path<QueryId>,
) -> Reply<Json<Value>> {
    let reading = site.blocking(move |site| {
        let record = find(site, &identity, id)?;
        if !record.is_open_to(&identity) {
            let query = describe(site, &record, &identity);
            return Ok(json!({ "query": query, "pivots": [], "warnings": [], "picture": null }));
        }
        // The log is read last, so that it has every pivot that the profile has.
        let profile = site.engine.driver.profile(id)?;
        let mut profile = profile.and_then(|json| json.parse::<Value>().ok());
        if record.finished_at.is_some() {
            profile.iter_mut().for_each(stop_all);
        }
        let pivots = site.catalog.adaptations(id.0..id.0 + 1, 1)?;
        let pivots: Vec<_> = pivots.iter().take(MAX_PIVOTS).map(describe_pivot).collect();
        let warnings = site.catalog.warnings(id.0..id.0 + 1, 1)?;
        let warnings = Vec::from_iter(warnings.into_iter().map(|it| it.1.message));
        let query = describe(site, &record, &identity);
        Ok(json!({ "query": query, "pivots": pivots, "warnings": warnings, "picture": profile }))
    });
    Ok(Json(reading.await?))
}

pub async fn cancel(
    State(site): State<Site>,
    Visitor(identity): Visitor,
    Path(id): Path<QueryId>,
) -> Reply<()> {
    let cancelling = site.blocking(move |site| {
        find(site, &identity, id)?;
        tracing::info!(query = %id, user = identity.name, "cancelled from the console");
        site.catalog.request_cancel(id).map(drop)
    });
    Ok(cancelling.await?)
}

/// The last profile of a query that lost its coordinator is one that was saved while it ran.
fn stop_all(profile: &mut Value) {
    fn items<'a>(of: &'a mut Value, path: &str) -> impl Iterator<Item = &'a mut Value> + use<'a> {
        of.pointer_mut(path).and_then(Value::as_array_mut).into_iter().flatten()
    }
    for attempt in items(profile, "/timeline/attempts") {
        if attempt["outcome"] == json!(AttemptOutcome::Running) {
            attempt["outcome"] = json!(AttemptOutcome::Dismissed);
        }
    }
    for node in items(profile, "/plans").flat_map(|plan| items(plan, "/nodes")) {
        if node["state"] == json!(NodeState::Running) {
            node["state"] = json!(NodeState::Stopped);
        }
    }
}

fn find(site: &Site, identity: &Identity, id: QueryId) -> Result<QueryRecord> {
    let record = site.catalog.query(id)?;
    record.filter(|record| identity.may_see(&record.user)).ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_OBJECT, format!("there is no query {}", id.0))
            .with_hint("It may have left the history, or be another user's.")
    })
}

fn describe(site: &Site, record: &QueryRecord, reader: &Identity) -> Value {
    let live = record.finished_at.is_none().then(|| site.engine.live());
    let totals = live.as_ref().and_then(|live| live.totals(record.id)).unwrap_or(record.totals);
    // The recorded version is the one whose pivots are in the log.
    let totals = Totals { plan_version: record.totals.plan_version, ..totals };
    let is_open = record.is_open_to(reader);
    let rows_only = Totals { rows_streamed: totals.rows_streamed, ..Totals::default() };
    let totals = if is_open { totals } else { rows_only };
    let Totals { bytes_shuffled, bytes_broadcast, bytes_spilled, .. } = totals;
    let taken = record.finished_at.unwrap_or_else(Utc::now) - record.submitted_at;
    json!({
        "id": record.id,
        "user": record.user.name,
        "application": record.application_name,
        "coordinator": record.coordinator,
        "sql": record.sql,
        "state": record.state.to_string(),
        "waiting_for": live.as_ref().and_then(|live| live.waiting_for(record.id)),
        "progress": live.as_ref().filter(|_| is_open).and_then(|_| site.engine.driver.progress(record.id)),
        "forecast": live.filter(|_| is_open).and_then(|live| live.forecast(record.id)),
        "submitted_at": milliseconds(record.submitted_at),
        "seconds": taken.as_seconds_f64().max(0.0),
        "plan_version": totals.plan_version,
        "rows_streamed": totals.rows_streamed,
        "bytes_shuffled": bytes_shuffled,
        "bytes_broadcast": bytes_broadcast,
        "bytes_spilled": bytes_spilled,
        "attempts_retried": totals.attempts_retried,
        "cpu_seconds": totals.costs.cpu.as_secs_f64(),
        "queued_seconds": totals.costs.queued.as_secs_f64(),
        "bytes_scanned": totals.costs.bytes_scanned,
        "memory_peak_bytes": totals.costs.memory_peak,
        "concealed": !is_open,
        "error": record.error,
        "sqlstate": record.sqlstate,
    })
}

fn describe_pivot(AdaptationRecord { occurred_at, adaptation, .. }: &AdaptationRecord) -> Value {
    json!({
        "occurred_at": milliseconds(*occurred_at),
        "version": adaptation.version,
        "kind": adaptation.kind.to_string(),
        "join": adaptation.join,
        "reason": adaptation.reason,
        "estimated_rows": adaptation.estimated.map(|size| size.rows),
        "observed_rows": adaptation.observed.rows,
        "slices_kept": adaptation.slices_kept,
        "slices_remaining": adaptation.slices_remaining,
        "rows_streamed": adaptation.rows_streamed,
    })
}

fn milliseconds(moment: DateTime<Utc>) -> f64 {
    moment.timestamp_micros() as f64 / 1e3
}
