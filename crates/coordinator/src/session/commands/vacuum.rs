//! `VACUUM`: writes each file that has deleted rows again without them, and says which old files remain.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use pivotwell_catalog::{Catalog, Manifest, Need, Principal, RelationEntry, Table};
use pivotwell_protocol::{Error, Result, SqlState};

use super::definitions::analyze;
use crate::session::context::Context;
use crate::session::merging::Merge;
use crate::session::outcome::Done;
use crate::session::statement::vacuum::Vacuum;

/// Of a table whose files other compactions keep taking first.
const MOST_TRIES: usize = 20;
/// Old files go within a few seconds, unless a query or a transaction still has them.
const PURGE_TIMEOUT: Duration = Duration::from_secs(10);
const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Vacuum {
    /// Fails unless `who` owns each that it names. It may wait for the catalog.
    fn find_tables(&self, catalog: &Catalog, who: &Principal) -> Result<Vec<Arc<Table>>> {
        let directory = catalog.directory()?;
        let owned = |name| {
            let relation = directory.find(who, name)?;
            directory.authorize(who, relation, Need::Ownership).map(|()| relation)
        };
        let relations: Vec<&RelationEntry> = match &self.tables[..] {
            [] => directory
                .relations()
                .filter(|it| directory.allows(who, it, Need::Ownership))
                .collect(),
            named => named.iter().map(owned).collect::<Result<_>>()?,
        };
        Ok(relations
            .iter()
            .filter_map(|it| catalog.table(&directory.name_of(it).to_string()))
            .filter(|it| !self.tables.is_empty() || it.definition.check_readable().is_ok())
            .collect())
    }
}

pub async fn run(context: &Context<'_>, vacuum: Vacuum) -> Result<Done> {
    if context.transaction.is_block || context.transaction.has_changes {
        let message = "VACUUM cannot run inside a transaction block";
        return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message)
            .with_hint("Send it by itself, after the commit."));
    }
    let (who, catalog, analyzes) = (
        context.principal(context.actor()).await?,
        context.engine.catalog().clone(),
        vacuum.analyzes,
    );
    let tables = context.off_thread(async move { vacuum.find_tables(&catalog, &who) }).await?;
    // A compaction that had read a row before its delete may commit during the first pass, and so copy
    // the row to a new file. It has done so once the old files have gone.
    let mut remarks = Vec::new();
    for _ in 0..2 {
        let mut revisions = Vec::new();
        for table in &tables {
            revisions.push(rewrite_files_with_deletions(context, table).await?);
        }
        let deadline = Instant::now() + PURGE_TIMEOUT;
        remarks.clear();
        for (table, revision) in tables.iter().zip(revisions) {
            remarks.extend(await_purge(context, table, revision, deadline).await?);
        }
    }
    // Statistics have a sample of rows, and each column's least and greatest value.
    for table in
        tables.iter().filter(|it| analyzes || it.definition.is_stored() && it.analyzed_at.is_some())
    {
        for statement in context.parse(&format!("ANALYZE {}", table.definition.sql_name())).await? {
            analyze(context, &statement).await?;
        }
    }
    let notice = (!remarks.is_empty() && context.variables.wants_notices()).then(|| {
            Error::new(SqlState::SUCCESSFUL_COMPLETION, format!("deleted rows may remain in {}", remarks.join(", and in ")))
                .with_hint("A backup's files go after two more backups, and the others when their last reader ends.")
        });
    Ok(Done { tag: "VACUUM".into(), notice, ..Done::default() })
}

/// An empty one, if it is no stored table.
async fn latest_manifest(context: &Context<'_>, table: &Table) -> Result<Arc<Manifest>> {
    let (catalog, id) = (context.engine.catalog().clone(), table.id);
    let manifests =
        context.off_thread(async move { catalog.refresh().and_then(|()| catalog.manifests()) });
    Ok(manifests
        .await?
        .tables
        .get(&id)
        .filter(|it| it.dropped.is_none())
        .cloned()
        .unwrap_or_default())
}

/// Returns a revision by which they had all been replaced.
async fn rewrite_files_with_deletions(context: &Context<'_>, table: &Arc<Table>) -> Result<u64> {
    let mut tries = 0;
    loop {
        tries += 1;
        let manifest = latest_manifest(context, table).await?;
        let files = manifest.files.with_deletions().filter_map(|entry| entry.stored_id());
        let merges = files
            .map(|id| Merge {
                table: table.clone(),
                layout: manifest.layout.clone(),
                files: vec![id],
                sorts: false,
            })
            .collect();
        match context.engine.merge_all(merges, context.interrupt).await {
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && tries < MOST_TRIES => {}
            Err(error) => return Err(error),
            Ok(()) => return Ok(latest_manifest(context, table).await?.changed),
        }
    }
}

/// Waits for the files to go that were replaced by `revision`. Describes those that stay.
async fn await_purge(
    context: &Context<'_>,
    table: &Table,
    revision: u64,
    deadline: Instant,
) -> Result<Vec<String>> {
    loop {
        let [in_use, backed_up] = latest_manifest(context, table).await?.count_replaced(revision);
        if in_use == 0 || Instant::now() > deadline {
            let kept =
                [(backed_up, "backups keep"), (in_use, "older queries or transactions may read")];
            let describe = |(files, reason)| {
                format!("{files} old file(s) of \"{}\" that {reason}", table.definition.name)
            };
            return Ok(kept.into_iter().filter(|it| it.0 > 0).map(describe).collect());
        }
        context.interrupt.guard(tokio::time::sleep(PURGE_POLL_INTERVAL).map(Ok)).await?;
    }
}
