//! The HTTP endpoints, for people and for monitoring.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;

use crate::session::Engine;

const VERSION: &str = env!("CARGO_PKG_VERSION");

pub fn router(engine: Arc<Engine>) -> Router {
    Router::new()
        .route("/", get(index))
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .with_state(engine)
}

async fn index(State(engine): State<Arc<Engine>>) -> String {
    format!(
        "Pivotwell {VERSION}\n\nActive workers: {}\nRunning queries: {}\n\nSee /health and /metrics.\n",
        active_workers(&engine),
        engine.metrics.queries_running.get(),
    )
}

async fn health(State(engine): State<Arc<Engine>>) -> impl IntoResponse {
    Json(json!({ "status": "ok", "version": VERSION, "active_workers": active_workers(&engine) }))
}

async fn metrics(State(engine): State<Arc<Engine>>) -> impl IntoResponse {
    engine.metrics.workers_active.set(active_workers(&engine) as i64);
    let format = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, format)], engine.metrics.encode())
}

fn active_workers(engine: &Engine) -> usize {
    engine.driver.workers().iter().filter(|worker| worker.state == "active").count()
}
