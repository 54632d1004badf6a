//! `RESTORE CLUSTER FROM` and `RESTORE TABLE … FROM`. Each is a write: the workers copy the backup's files as
//! its new files, and the transaction's commit makes them part of its tables.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::FutureExt;
use pivotwell_catalog::{
    BackedUpCatalog, Catalog, Layout, Principal, QualifiedName, RestoredFiles, RestoredTable,
    Table, WrittenName, conflict, duplicate_table, is_temporary,
};
use pivotwell_protocol::{Bytes, Error, Result, Rows, SqlState};

use super::backup::{done, files_of};
use crate::backups::{BackupFolder, Opened};
use crate::session::context::Context;
use crate::session::request::changes_to_follow;
use crate::session::statement::backup::RestoreBackup;
use crate::session::writes::Unrecorded;
use crate::session::{Done, Statement};
use crate::storage::Write;

type Names = (WrittenName, Option<WrittenName>);

/// A restore that has made its edits. Its transaction has yet to take the rest.
pub struct Restored {
    pub done: Done,
    pub writes: Vec<Arc<Write>>,
    pub unrecorded: Unrecorded,
}

/// The files that the workers now have.
#[derive(Default)]
struct Copied {
    files: RestoredFiles,
    writes: Vec<Arc<Write>>,
    rows: Rows,
    lacks_workers: bool,
}

pub async fn run(
    context: &Context<'_>,
    statement: &Statement,
    restore: RestoreBackup,
) -> Result<Restored> {
    if restore.table.is_none() && context.transaction.outlasts_statement {
        let message = "RESTORE CLUSTER cannot run inside a transaction block";
        return Err(
            Error::new(SqlState::ACTIVE_TRANSACTION, message).with_hint("Send it by itself.")
        );
    }
    let writer = context.writer(statement).await?;
    let (folder, began) = (BackupFolder::at(context.tables, &restore.location), Instant::now());
    let restoring = async {
        let folder = folder?;
        let backup = Arc::new(folder.open(restore.backup.as_deref()).await?);
        let needed = OnceLock::new();
        let once = || match restore.table.clone() {
            Some(names) => table(context, &folder, &backup, names, &needed).boxed(),
            None => cluster(context, &folder, &backup, &needed).boxed(),
        };
        let outcome = once().await;
        let is_full = outcome.as_ref().is_err_and(|it| it.state == SqlState::DISK_FULL);
        let needed = needed.get().copied().unwrap_or_default();
        let has_room =
            is_full && context.engine.make_room(context.interrupt, began, needed).await?;
        Ok((if has_room { once().await } else { outcome }?, backup.name.clone()))
    };
    let (outcome, unrecorded) = match writer.plan(restoring.boxed()).await {
        Ok((copied, name)) => {
            writer.note_rows_written(copied.rows);
            let unrecorded = Unrecorded::of_whole_tables(writer.record, copied.rows);
            ((copied, name), unrecorded)
        }
        Err(error) => return writer.run(Err(error.clone())).await.and(Err(error)),
    };
    let (Copied { writes, lacks_workers, .. }, name) = outcome;
    let mut message = format!("restored from the backup {name}");
    if lacks_workers {
        message += ". Some tables ask for more copies than there are workers, and get them as workers join";
    }
    let tag = if restore.table.is_some() { "RESTORE TABLE" } else { "RESTORE CLUSTER" };
    Ok(Restored { done: done(context, tag.into(), message), writes, unrecorded })
}

async fn cluster(
    context: &Context<'_>,
    folder: &BackupFolder,
    backup: &Arc<Opened>,
    needed: &OnceLock<Bytes>,
) -> Result<Copied> {
    let catalog = context.tables.catalog().clone();
    let own = catalog.clone();
    context.off_thread(async move { own.refresh().and_then(|()| own.check_empty()) }).await?;
    let stored =
        backup.catalog.tables().filter_map(|it| Some((&**it, backup.catalog.layout(it)?.copies)));
    let mut copied = copy(context, folder, backup, Vec::from_iter(stored), needed).await?;
    let (backup, files) = (backup.clone(), std::mem::take(&mut copied.files));
    context
        .engine
        .threads
        .finish(async move { catalog.restore_cluster(&backup.catalog, &files) })
        .await?;
    Ok(copied)
}

async fn table(
    context: &Context<'_>,
    folder: &BackupFolder,
    backup: &Arc<Opened>,
    names: Names,
    needed: &OnceLock<Bytes>,
) -> Result<Copied> {
    let (who, catalog) =
        (context.principal(context.actor()).await?, context.tables.catalog().clone());
    let plan = {
        let (backup, catalog) = (backup.clone(), catalog.clone());
        move || catalog.refresh().and_then(|()| plan_table(&catalog, &who, &backup, &names))
    };
    let plan = Arc::new(plan);
    let first = plan.clone();
    let (old, planned) = context.off_thread(async move { first() }).await?;
    let copies = planned.layout.copies;
    let mut copied = copy(context, folder, backup, vec![(&old, copies)], needed).await?;
    let (backup, files) = (backup.clone(), std::mem::take(&mut copied.files));
    let editing = async move {
        // Its name may have come to mean another table meanwhile.
        let (source, planned) = plan()?;
        if source.id != old.id || planned.layout.copies != copies {
            return Err(conflict(&old.definition.name));
        }
        catalog.restore_table(&backup.catalog, &old, planned, &files)
    };
    context.engine.threads.finish(editing).await.map(|()| copied)
}

/// The backup's table, and what it is to become. It waits for the catalog.
fn plan_table(
    catalog: &Catalog,
    who: &Principal,
    backup: &Opened,
    (written, new_name): &Names,
) -> Result<(Arc<Table>, RestoredTable)> {
    let directory = catalog.directory()?;
    let path = directory.search_path(who).map(|it| &it.name).filter(|it| !is_temporary(it));
    let schemas = written.schema.as_ref().map_or_else(|| path.collect(), |it| vec![it]);
    let (old, layout) = find_stored(&backup.catalog, &schemas, written)?;
    let name = match new_name {
        Some(name) => directory.place(who, name, false)?,
        None => old.definition.full_name(),
    };
    if is_temporary(&name.schema) {
        return Err(Error::unsupported("restoring a backup into a temporary table"));
    }
    // Two clusters may have given one id to different columns.
    let is_own = backup.summary.cluster == catalog.cluster_id()?;
    let lineage = if is_own { layout.lineage } else { Layout::new_lineage() };
    let mut layout = Layout { lineage, ..layout.clone() };
    let today = catalog.table_with_layout(&name.to_string())?;
    let Some((today, Some(today_layout))) = today.filter(|_| new_name.is_none()) else {
        directory.check_creation(who, &name, "table", false).map_err(|error| {
            match error.state {
                SqlState::DUPLICATE_TABLE => {
                    duplicate_table(&name.to_string()).with_hint("Add AS with a name that is free.")
                }
                _ => error,
            }
        })?;
        let layout = Layout { lineage: Layout::new_lineage(), ..layout };
        return Ok((old.clone(), RestoredTable { name, layout, replaces: None }));
    };
    let entry = directory.entry_of(&today).ok_or_else(|| conflict(&name.to_string()))?;
    entry.check_changeable()?;
    let (today, past) = ((Table::clone(&today), today_layout), (Table::clone(old), layout.clone()));
    let replaces = Some((today.0.version(), changes_to_follow(&directory, entry, &today, &past)));
    layout.fields = layout.fields.restored_from(&today.1.fields);
    layout.copies = today.1.copies;
    if layout.lineage != today.1.lineage {
        layout.lineage = Layout::new_lineage();
    }
    Ok((old.clone(), RestoredTable { name, layout, replaces }))
}

fn find_stored<'a>(
    backup: &'a BackedUpCatalog,
    schemas: &[&String],
    written: &WrittenName,
) -> Result<(&'a Arc<Table>, &'a Layout)> {
    let table = schemas.iter().find_map(|it| backup.table(&QualifiedName::new(it, &written.name)));
    table.and_then(|it| Some((it, backup.layout(it)?))).ok_or_else(|| {
        let message = format!("the backup has no stored table \"{written}\"");
        Error::new(SqlState::UNDEFINED_TABLE, message)
    })
}

/// Each of the backup's `tables` comes with the number of copies that it is to have.
/// It notes `in_all` how much room that needs.
async fn copy(
    context: &Context<'_>,
    folder: &BackupFolder,
    backup: &Opened,
    tables: Vec<(&Table, usize)>,
    in_all: &OnceLock<Bytes>,
) -> Result<Copied> {
    let (storage, catalog) = (&context.engine.storage, context.engine.catalog().clone());
    // Only a transaction with an open write can commit the contents of a table, even empty ones.
    let mut copied =
        Copied { writes: vec![storage.begin_write("", 1).await?.into()], ..Copied::default() };
    let workers = context.off_thread(async move { Ok(catalog.manifests()?.staying_workers()) });
    let (workers, mut needed) = (workers.await?.max(1), Bytes(0));
    let (mut files, mut writes) = (Vec::new(), Vec::new());
    for (table, copies) in tables {
        let own = files_of(folder, backup, table)?;
        if !own.is_empty() {
            let write =
                Arc::new(storage.begin_write(&table.definition.name, copies.min(workers)).await?);
            writes.extend(own.iter().map(|_| write.clone()));
            copied.writes.push(write);
        }
        copied.lacks_workers |= copies > workers;
        copied.rows += own.iter().map(|it| it.listed.entry.live_rows()).sum();
        needed.0 += own.iter().map(|it| it.file.size.0).sum::<u64>() * copies.min(workers) as u64;
        files.extend(own);
    }
    in_all.get_or_init(|| needed);
    if needed > storage.room() {
        let message =
            format!("the restore needs {needed}, and the disks have room for {}", storage.room());
        return Err(Error::new(SqlState::DISK_FULL, message)
            .with_hint("Add workers, or raise their --disk."));
    }
    let restored = storage.restore(&files, &writes).await?;
    copied.files.extend(files.iter().map(|it| it.file.id).zip(restored.into_iter().map(Arc::new)));
    Ok(copied)
}
