//! `VACUUM`: writes each file that has deleted rows or dropped columns again without them, gives up the versions
//! that have those, and says which old files remain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::{DateTime, SecondsFormat, Utc};
use futures::FutureExt;
use pivotwell_catalog::{Catalog, Manifests, Need, Principal, RelationId, Table};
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

/// A relation to erase from.
struct Target {
    relation: RelationId,
    name: String,
    /// `None` if it has been dropped.
    table: Option<Arc<Table>>,
    /// The ids of its tables whose files have been let go, each with a revision by which they were.
    erased: BTreeMap<i64, u64>,
    /// When the last version that has been given up ended.
    given_up: Option<DateTime<Utc>>,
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
    let mut targets =
        context.off_thread(async move { find_targets(&vacuum, &catalog, &who) }).await?;
    // A compaction that had read a row before its delete may commit during the first pass, and so copy
    // the row to a new file. It has done so once the old files have gone.
    let mut remarks = Vec::new();
    for _ in 0..2 {
        for target in &mut targets {
            target.rewrite_files(context).await?;
            target.give_up_versions(context).await?;
        }
        let deadline = Instant::now() + PURGE_TIMEOUT;
        remarks.clear();
        for target in &targets {
            remarks.extend(target.await_purge(context, deadline).await?);
        }
    }
    // Statistics have a sample of rows, and each column's least and greatest value.
    let tables = targets.iter().filter_map(|it| it.table.as_ref());
    for table in
        tables.filter(|it| analyzes || it.definition.is_stored() && it.analyzed_at.is_some())
    {
        for statement in context.parse(&format!("ANALYZE {}", table.definition.sql_name())).await? {
            analyze(context, &statement).await?;
        }
    }
    let notice = notice(&targets, &remarks).filter(|_| context.variables.wants_notices());
    Ok(Done { tag: "VACUUM".into(), notice, ..Done::default() })
}

/// Fails unless `who` owns each that is named. A name also means the dropped tables that had it. It may wait
/// for the catalog.
fn find_targets(vacuum: &Vacuum, catalog: &Catalog, who: &Principal) -> Result<Vec<Target>> {
    let (directory, mut relations, mut dropped) = (catalog.directory()?, Vec::new(), Vec::new());
    if vacuum.tables.is_empty() {
        relations
            .extend(directory.relations().filter(|it| directory.allows(who, it, Need::Ownership)));
        dropped = catalog.dropped_tables(who, None)?;
    }
    for name in &vacuum.tables {
        let (mut gone, relation) =
            (catalog.dropped_tables(who, Some(name))?, directory.find(who, name));
        let meant = relation.as_ref().ok().map(|it| directory.name_of(it));
        let meant = meant.or_else(|| gone.first().map(|it| it.0.clone()));
        gone.retain(|it| Some(&it.0) == meant.as_ref());
        if relation.is_ok() || gone.is_empty() {
            let relation = relation?;
            relations.push(directory.authorize(who, relation, Need::Ownership).map(|()| relation)?);
        }
        dropped.extend(gone);
    }
    let target = |relation, name, table| Target {
        relation,
        name,
        table,
        erased: BTreeMap::new(),
        given_up: None,
    };
    let present = relations.into_iter().filter_map(|it| {
        let table = catalog.table(&directory.name_of(it).to_string())?;
        let is_wanted = !vacuum.tables.is_empty() || table.definition.check_readable().is_ok();
        is_wanted.then(|| target(it.id, table.definition.name.clone(), Some(table)))
    });
    dropped.retain(|(_, it)| directory.owner_of(it.relation()).is_none());
    Ok(present
        .chain(dropped.into_iter().map(|(name, it)| target(it.relation(), name.to_string(), None)))
        .collect())
}

impl Target {
    async fn rewrite_files(&mut self, context: &Context<'_>) -> Result<()> {
        let Some(id) = self.table.as_ref().map(|it| it.id) else { return Ok(()) };
        for tries in 1.. {
            let catalog = context.engine.catalog().clone();
            let merges = context.off_thread(async move { rewrites(&catalog, id) }).await?;
            match context.engine.merge_all(merges, context.interrupt).await {
                Err(error)
                    if error.state == SqlState::SERIALIZATION_FAILURE && tries < MOST_TRIES => {}
                Err(error) => return Err(error),
                Ok(()) => break,
            }
        }
        self.erased.insert(id, latest_manifests(context).await?.revision);
        Ok(())
    }

    /// Those that only lack later rows stay, if no version before them has to go.
    async fn give_up_versions(&mut self, context: &Context<'_>) -> Result<()> {
        let (manifests, catalog, relation) =
            (latest_manifests(context).await?, context.engine.catalog().clone(), self.relation);
        let (revision, known) = (manifests.revision, manifests.clone());
        let erasable = context.off_thread(async move {
            let own =
                manifests.tables.iter().filter(|(_, it)| it.retained.relation == Some(relation));
            own.map(|(id, _)| Ok((*id, catalog.manifest_store().last_erasable_version(*id)?)))
                .collect::<Result<Vec<_>>>()
        });
        let erasable = erasable.await?;
        erasable.iter().for_each(|(id, _)| _ = self.erased.entry(*id).or_insert(revision));
        let through = erasable.into_iter().filter_map(|(id, last)| Some((id, last?))).collect();
        let (until, store) = (
            context.engine.give_up_versions(through).await?,
            context.engine.catalog().manifest_store(),
        );
        // Those that had lapsed are no loss.
        let tables = || self.erased.keys().filter_map(|id| known.tables.get(id));
        self.given_up =
            self.given_up.max(until.filter(|time| tables().any(|it| store.retains(it, *time))));
        Ok(())
    }

    /// Waits for the files to go that have been let go. Describes those that stay.
    async fn await_purge(&self, context: &Context<'_>, deadline: Instant) -> Result<Vec<String>> {
        loop {
            let manifests = latest_manifests(context).await?;
            let counts =
                self.erased.iter().map(|(id, revision)| manifests.count_left(*id, *revision));
            let [in_use, backed_up] = counts.fold([0, 0], |[a, b], [c, d]| [a + c, b + d]);
            if in_use == 0 || Instant::now() > deadline {
                let kept = [
                    (backed_up, "backups keep"),
                    (in_use, "older queries or transactions may read"),
                ];
                let describe = |(files, reason)| {
                    format!("{files} old file(s) of \"{}\" that {reason}", self.name)
                };
                return Ok(kept.into_iter().filter(|it| it.0 > 0).map(describe).collect());
            }
            context.interrupt.guard(tokio::time::sleep(PURGE_POLL_INTERVAL).map(Ok)).await?;
        }
    }
}

/// One for each file of the table with this `id` that has something to erase. It waits for the catalog.
fn rewrites(catalog: &Catalog, id: i64) -> Result<Vec<Merge>> {
    let manifests = catalog.refresh().and_then(|()| catalog.manifests())?;
    let table = catalog.tables().into_iter().find(|it| it.id == id);
    let Some((table, manifest)) = table.zip(manifests.tables.get(&id)) else {
        return Ok(Vec::new());
    };
    let mut files =
        BTreeSet::from_iter(catalog.manifest_store().files_with_dropped_columns(id, manifest)?);
    files.extend(manifest.files.with_deletions().filter_map(|entry| entry.stored_id()));
    let rewrite = |file| Merge {
        table: table.clone(),
        layout: manifest.layout.clone(),
        files: vec![file],
        sorts: false,
    };
    Ok(files.into_iter().map(rewrite).collect())
}

async fn latest_manifests(context: &Context<'_>) -> Result<Arc<Manifests>> {
    let catalog = context.engine.catalog().clone();
    context.off_thread(async move { catalog.refresh().and_then(|()| catalog.manifests()) }).await
}

fn notice(targets: &[Target], remarks: &[String]) -> Option<Error> {
    let given_up = targets.iter().filter_map(|it| {
        let until = it.given_up?.to_rfc3339_opts(SecondsFormat::Micros, true);
        Some(match it.table {
            Some(_) => format!("gave up the history of \"{}\" before {until}", it.name),
            None => format!("gave up the table \"{}\" that was dropped at {until}", it.name),
        })
    });
    let remaining = (!remarks.is_empty())
        .then(|| format!("deleted rows may remain in {}", remarks.join(", and in ")));
    let message = itertools::join(given_up.chain(remaining), "; ");
    let notice =
        (!message.is_empty()).then(|| Error::new(SqlState::SUCCESSFUL_COMPLETION, message))?;
    let hint =
        "A backup's files go after two more backups, and the others when their last reader ends.";
    Some(if remarks.is_empty() { notice } else { notice.with_hint(hint) })
}
