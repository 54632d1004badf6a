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
const SAVE_LOGINS: Duration = Duration::from_secs(1);
const PRUNE_AUDIT_LOG: Duration = Duration::from_hours(1);

pub async fn run(
    driver: Driver,
    catalog: Catalog,
    retention: Retention,
    stopping: CancellationToken,
) {
    let save = |running_too, is_last| {
        let driver = driver.clone();
        attempt("save profiles", move || driver.save_profiles(running_too, is_last))
    };
    // One loop saves both, so that a query's last profile is never replaced by an earlier one.
    let saving = async {
        let rounds = SAVE_RUNNING.div_duration_f64(SAVE_ENDED) as usize;
        for round in (1..=rounds).cycle() {
            let stopped = tokio::time::timeout(SAVE_ENDED, stopping.cancelled()).await.is_ok();
            save(round == rounds || stopped, stopped).await;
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

async fn maintain_audit_log(catalog: Catalog) {
    let rounds = PRUNE_AUDIT_LOG.div_duration_f64(SAVE_LOGINS) as usize;
    for round in (1..=rounds).cycle() {
        tokio::time::sleep(SAVE_LOGINS).await;
        let catalog = catalog.clone();
        attempt("write the audit log", move || {
            catalog.audit().save_logins()?;
            if round == rounds { catalog.audit().forget_old_entries() } else { Ok(()) }
        })
        .await;
    }
}

async fn attempt(deed: &str, work: impl FnOnce() -> Result<()> + Send + 'static) {
    if let Err(error) = blocking(work).await {
        tracing::warn!(%error, "could not {deed}");
    }
}

/// Starts the compaction of small files, the retention of versions, the automatic `ANALYZE`, the removal of temporary tables,
/// the refreshing of attached catalogs and the maintenance of the audit log.
pub fn start_table_maintenance(engine: &Arc<Engine>, tables: Tables) {
    tokio::spawn(engine.clone().compact_files());
    tokio::spawn(engine.clone().forget_versions());
    tokio::spawn(engine.clone().sweep_temporary_schemas());
    tokio::spawn(engine.clone().refresh_attached_catalogs());
    tokio::spawn(maintain_audit_log(engine.catalog().clone()));
    tokio::spawn(auto_analyze::run(engine.clone(), tables));
}
