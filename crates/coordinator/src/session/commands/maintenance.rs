//! What an administrator says about the workers' disks and the catalog.

use pivotwell_protocol::Result;
use pivotwell_sql::tables::StoredFiles;

use crate::session::Answer;
use crate::session::context::Context;

/// Of the answers to `ACCEPT` and `RECOVER CATALOG`: a row for each table that cannot be brought back.
pub const INCOMPLETE_TABLES: [&str; 2] = ["incomplete_table", "missing_files"];

pub async fn retire(context: &Context<'_>, worker: String, retiring: bool) -> Result<&'static str> {
    let (storage, by) = (&context.engine.storage, context.administrator());
    context.interrupt.guard(StoredFiles::check(storage)).await?;
    match storage.prepare_retiring(worker.clone(), retiring, by.clone()).await? {
        true => storage.await_commit_quorum().await?,
        false => context.interrupt.guard(storage.await_commit_quorum()).await?,
    }
    storage.set_retiring(worker, retiring, by).await.map(|()| "ALTER WORKER")
}

pub async fn accept_catalog(context: &Context<'_>) -> Result<Answer> {
    let (storage, actor) = (&context.engine.storage, context.administrator());
    loop {
        let preparing = async {
            let acceptance = storage.prepare_acceptance().await?;
            context.engine.require_admin(&actor, "accept the catalog").await.map(|()| acceptance)
        };
        if storage.accept_catalog(context.interrupt.guard(preparing).await?).await? {
            return incomplete_tables(context).await;
        }
    }
}

pub async fn recover_catalog(context: &Context<'_>) -> Result<Answer> {
    context.interrupt.guard(context.engine.storage.recover_catalog()).await?;
    context.upgrade_recovered_views().await?;
    incomplete_tables(context).await
}

async fn incomplete_tables(context: &Context<'_>) -> Result<Answer> {
    let incomplete = context.engine.storage.incomplete_tables().await?.into_iter();
    let (tables, files) = incomplete.map(|(table, files)| (table, files.to_string())).unzip();
    let columns = INCOMPLETE_TABLES.into_iter().zip([tables, files]);
    Ok(Answer::of_text("ALTER SYSTEM", columns.collect()))
}
