//! `BACKUP CLUSTER`, `VERIFY BACKUP`, `EXPIRE BACKUPS` and `SHOW BACKUPS`. None changes a table, and each may
//! be cut off or repeated.

use chrono::SecondsFormat;
use futures::FutureExt;
use itertools::Itertools;
use pivotwell_catalog::{ExportedFile, Table};
use pivotwell_protocol::{Bytes, ClusterIds, Error, Result, SqlState, Totals};

use crate::backups::{BackupFolder, Opened, no_scratch_space};
use crate::blocking::blocking;
use crate::session::context::Context;
use crate::session::statement::backup::BackupAction;
use crate::session::{Answer, Done, Statement};
use crate::storage::{BackedUpFile, Proof};

pub const BACKUP_COLUMNS: [&str; 5] = ["backup", "began_at", "tables", "files", "bytes"];
const DEED: &str = "make or read backups";

pub async fn run(
    context: &Context<'_>,
    statement: &Statement,
    (location, action): (String, BackupAction),
    proof: Option<Proof>,
) -> Result<Done> {
    let writer = context.writer(statement).await?;
    let running = async {
        let folder = BackupFolder::at(context.tables, &location)?;
        match action {
            BackupAction::Make { is_full, adopts } => {
                make(context, &folder, is_full, adopts, proof).await
            }
            BackupAction::Verify(name) => verify(context, &folder, name.as_deref()).await,
            BackupAction::Expire(keep) => {
                let expired = folder.expire(keep, &ids_of_cluster(context).await?.1).await?;
                Ok(Done::tagged(format!("EXPIRE BACKUPS {expired}")))
            }
        }
    };
    let outcome = writer.plan(running.boxed()).await;
    match &outcome {
        Ok(_) => writer.record.end_published(Totals::default()).await,
        Err(error) => drop(writer.record.end(Totals::default(), Some(error)).await),
    }
    outcome
}

/// The first, and those that its catalog remembers.
async fn ids_of_cluster(context: &Context<'_>) -> Result<(String, ClusterIds)> {
    let catalog = context.engine.catalog().clone();
    blocking(move || Ok((catalog.cluster_id()?, catalog.cluster_ids()?))).await
}

async fn make(
    context: &Context<'_>,
    folder: &BackupFolder,
    is_full: bool,
    adopts: bool,
    proof: Option<Proof>,
) -> Result<Done> {
    let (storage, catalog) = (&context.engine.storage, context.engine.catalog());
    let cluster = ids_of_cluster(context).await?;
    let _kept = storage.keep_all_files().await?;
    let (begun, scratch, tables) = loop {
        let listing = folder.list().await?;
        folder.check_owner(&listing, &cluster.1, adopts).await?;
        // It is named before its moment, so a later name never lacks what was confirmed before an earlier one.
        let (name, catalog) = (listing.next_name(), catalog.clone());
        let exporting = blocking(move || {
            let scratch = tempfile::tempdir().map_err(no_scratch_space)?;
            Ok((catalog.export(&scratch.path().join("backup.db"))?, scratch))
        });
        let (export, scratch) = exporting.await?;
        if let Some(proof) = proof {
            storage.check_proof(proof).await?;
        }
        if let Some(begun) = folder.begin(&listing, name, &export.files, is_full).await? {
            break (begun, scratch, export.tables);
        }
    };
    storage.back_up(&begun.to_copy).await?;
    let path = scratch.path().join("backup.db");
    let summary = folder.add_catalog(&begun, &path, cluster, tables).await?;
    context.engine.require_admin(&context.administrator(), DEED).await?;
    folder.complete(&begun.name, &summary).await?;
    let (catalog, began) = (catalog.clone(), begun.name.began);
    if let Err(error) = blocking(move || catalog.note_backup(began)).await {
        tracing::warn!(%error, "the time of a backup could not be recorded");
    }
    let (copied, bytes) =
        (begun.to_copy.len(), begun.to_copy.iter().map(|it| it.0.size).sum::<Bytes>());
    tracing::info!(backup = %begun.name, folder = folder.location(), copied, %bytes, "made a backup");
    let message = format!(
        "the backup {} has {} file(s) of {}, of which it has copied {copied} of {bytes}",
        begun.name, summary.files, summary.bytes
    );
    Ok(done(context, format!("BACKUP {copied}"), message))
}

async fn verify(context: &Context<'_>, folder: &BackupFolder, name: Option<&str>) -> Result<Done> {
    let backup = folder.open(name).await?;
    let tables = backup.catalog.tables().map(|table| files_of(folder, &backup, table));
    let files: Vec<_> = tables.flatten_ok().try_collect()?;
    context.engine.storage.verify_backup(&files).await?;
    let message = format!("the backup {} is whole", backup.name);
    Ok(done(context, format!("VERIFY BACKUP {}", files.len()), message))
}

pub async fn show(context: &Context<'_>, location: &str) -> Result<Answer> {
    context.engine.require_admin(&context.administrator(), DEED).await?;
    let folder = BackupFolder::at(context.tables, location)?;
    let listing = async {
        let (listing, mut columns) =
            (folder.list().await?, BACKUP_COLUMNS.map(|it| (it, Vec::new())));
        for name in listing.backups() {
            let counts = match folder.summary(&listing, name).await {
                Ok(it) => [it.tables as u64, it.files as u64, it.bytes.0].map(|it| it.to_string()),
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    ["damaged"; 3].map(Into::into)
                }
                Err(error) => return Err(error),
            };
            let began = name.began.to_rfc3339_opts(SecondsFormat::Secs, true);
            let row = [name.to_string(), began].into_iter().chain(counts);
            columns.iter_mut().zip(row).for_each(|(column, value)| column.1.push(value));
        }
        Ok(Answer::of_text("SHOW", columns.into()))
    };
    context.interrupt.guard(listing.boxed()).await
}

/// Fails if any is missing.
pub(super) fn files_of<'a>(
    folder: &BackupFolder,
    backup: &'a Opened,
    table: &Table,
) -> Result<Vec<BackedUpFile<'a>>> {
    let files = backup.catalog.files_of(table).map(|listed| {
        let file = ExportedFile::of(&listed.entry.record)?;
        Ok(BackedUpFile { listed, file, location: folder.locate(backup, file)? })
    });
    files.collect()
}

pub(super) fn done(context: &Context<'_>, tag: String, message: String) -> Done {
    let notice = Error::new(SqlState::SUCCESSFUL_COMPLETION, message);
    Done { notice: context.variables.wants_notices().then_some(notice), ..Done::tagged(tag) }
}
