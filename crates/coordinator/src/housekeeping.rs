//! What a coordinator does in the background: it saves profiles, prunes the history, and maintains tables.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::{Catalog, Retention};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::Tables;
use tokio_util::sync::CancellationToken;

use crate::auto_analyze;
use crate::blocking::blocking;
use crate::driver::Driver;
use crate::session::Engine;

const SAVE_ENDED: Duration = Duration::from_millis(250);
/// For other coordinators' consoles, and in case this one dies.
const SAVE_RUNNING: Duration = Duration::from_secs(5);
const PRUNE: Duration = Duration::from_secs(60);

pub async fn run(
    driver: Driver,
    catalog: Catalog,
    retention: Retention,
    stopping: CancellationToken,
) {
    let save = |running_too| {
        let driver = driver.clone();
        attempt("save profiles", move || driver.save_profiles(running_too))
    };
    // One loop saves both, so that a query's last profile is never replaced by an earlier one.
    let saving = async {
        let rounds = SAVE_RUNNING.div_duration_f64(SAVE_ENDED) as usize;
        for round in (1..=rounds).cycle() {
            let stopped = tokio::time::timeout(SAVE_ENDED, stopping.cancelled()).await.is_ok();
            save(round == rounds || stopped).await;
            if stopped {
                return;
            }
        }
    };
    let pruning = stopping.run_until_cancelled(async {
        loop {
            let catalog = catalog.clone();
            attempt("prune the history", move || prune(&catalog, &retention)).await;
            tokio::time::sleep(PRUNE).await;
        }
    });
    tokio::join!(saving, pruning);
}

fn prune(catalog: &Catalog, retention: &Retention) -> Result<()> {
    let queries = catalog.prune_history(retention)?;
    if queries > 0 {
        tracing::info!(queries, "pruned the history");
    }
    Ok(())
}

async fn attempt(deed: &str, work: impl FnOnce() -> Result<()> + Send + 'static) {
    if let Err(error) = blocking(work).await {
        tracing::warn!(%error, "could not {deed}");
    }
}

/// Starts the compaction of small files, and the automatic `ANALYZE`.
pub fn start_table_maintenance(engine: &Arc<Engine>, tables: Tables) {
    tokio::spawn(engine.clone().merge_small_files());
    tokio::spawn(auto_analyze::run(engine.clone(), tables));
}
