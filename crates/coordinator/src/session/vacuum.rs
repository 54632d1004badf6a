//! `VACUUM`: writes each file that has deleted rows again without them, and says which old files remain.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use futures::FutureExt;
use pivotwell_catalog::{Catalog, Manifest, Need, Principal, RelationEntry, Table, WrittenName};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::merging::Merge;
use super::script::Piece;
use super::statement::Command;
use super::utility::syntax;
use super::{Done, Session};

/// Of a table whose files other compactions keep taking first.
const MOST_TRIES: usize = 20;
/// Old files go within a few seconds, unless a query or a transaction still has them.
const PURGE_TIMEOUT: Duration = Duration::from_secs(10);
const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Vacuum {
    /// With none, all that the user owns.
    tables: Vec<WrittenName>,
    analyzes: bool,
}

pub(super) fn parse(parser: &mut Parser, _: &Piece) -> Result<Option<Command>> {
    parser.advance_token();
    let (has_brackets, mut vacuum) = (parser.consume_token(&Token::LParen), Vacuum::default());
    loop {
        match &*parser.peek_token().to_string().to_uppercase() {
            "ANALYZE" | "ANALYSE" => vacuum.analyzes = true,
            // It always rewrites files and always gives its notice, and rows have no age to freeze.
            "FULL" | "VERBOSE" | "FREEZE" => {}
            "," if has_brackets => {}
            _ => break,
        }
        parser.advance_token();
    }
    if has_brackets {
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    if parser.peek_token().token != Token::EOF {
        let names =
            parser.parse_comma_separated(|it| it.parse_object_name(false)).map_err(syntax)?;
        vacuum.tables = names.iter().map(written_name).collect::<Result<_>>()?;
    }
    Ok(Some(Command::Vacuum(vacuum)))
}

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

impl Session {
    pub(super) async fn vacuum(&mut self, vacuum: Vacuum) -> Result<Done> {
        if self.in_transaction() || self.has_uncommitted_changes() {
            let message = "VACUUM cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message)
                .with_hint("Send it by itself, after the commit."));
        }
        let (who, catalog, analyzes) =
            (self.principal(self.actor()).await?, self.engine.catalog().clone(), vacuum.analyzes);
        let tables = self.off_thread(async move { vacuum.find_tables(&catalog, &who) }).await?;
        // A compaction that had read a row before its delete may commit during the first pass, and so copy
        // the row to a new file. It has done so once the old files have gone.
        let mut remarks = Vec::new();
        for _ in 0..2 {
            let mut revisions = Vec::new();
            for table in &tables {
                revisions.push(self.rewrite_files_with_deletions(table).await?);
            }
            let deadline = Instant::now() + PURGE_TIMEOUT;
            remarks.clear();
            for (table, revision) in tables.iter().zip(revisions) {
                remarks.extend(self.await_purge(table, revision, deadline).await?);
            }
        }
        // Statistics have a sample of rows, and each column's least and greatest value.
        for table in tables
            .iter()
            .filter(|it| analyzes || it.definition.is_stored() && it.analyzed_at.is_some())
        {
            for statement in self.parse(&format!("ANALYZE {}", table.definition.sql_name())).await?
            {
                self.analyze(&statement).await?;
            }
        }
        let notice = (!remarks.is_empty() && self.variables.wants_notices()).then(|| {
            Error::new(SqlState::SUCCESSFUL_COMPLETION, format!("deleted rows may remain in {}", remarks.join(", and in ")))
                .with_hint("A backup's files go after two more backups, and the others when their last reader ends.")
        });
        Ok(Done { tag: "VACUUM".into(), notice, ..Done::default() })
    }

    /// An empty one, if it is no stored table.
    async fn latest_manifest(&self, table: &Table) -> Result<Arc<Manifest>> {
        let (catalog, id) = (self.engine.catalog().clone(), table.id);
        let manifests =
            self.off_thread(async move { catalog.refresh().and_then(|()| catalog.manifests()) });
        Ok(manifests
            .await?
            .tables
            .get(&id)
            .filter(|it| it.dropped.is_none())
            .cloned()
            .unwrap_or_default())
    }

    /// Returns a revision by which they had all been replaced.
    async fn rewrite_files_with_deletions(&self, table: &Arc<Table>) -> Result<u64> {
        let mut tries = 0;
        loop {
            tries += 1;
            let manifest = self.latest_manifest(table).await?;
            let files = manifest.files.with_deletions().filter_map(|entry| entry.stored_id());
            let merges = files
                .map(|id| Merge {
                    table: table.clone(),
                    layout: manifest.layout.clone(),
                    files: vec![id],
                    sorts: false,
                })
                .collect();
            match self.engine.merge_all(merges, &self.interrupt).await {
                Err(error)
                    if error.state == SqlState::SERIALIZATION_FAILURE && tries < MOST_TRIES => {}
                Err(error) => return Err(error),
                Ok(()) => return Ok(self.latest_manifest(table).await?.changed),
            }
        }
    }

    /// Waits for the files to go that were replaced by `revision`. Describes those that stay.
    async fn await_purge(
        &self,
        table: &Table,
        revision: u64,
        deadline: Instant,
    ) -> Result<Vec<String>> {
        loop {
            let [in_use, backed_up] = self.latest_manifest(table).await?.count_replaced(revision);
            if in_use == 0 || Instant::now() > deadline {
                let kept = [
                    (backed_up, "backups keep"),
                    (in_use, "older queries or transactions may read"),
                ];
                let describe = |(files, reason)| {
                    format!("{files} old file(s) of \"{}\" that {reason}", table.definition.name)
                };
                return Ok(kept.into_iter().filter(|it| it.0 > 0).map(describe).collect());
            }
            self.interrupt.guard(tokio::time::sleep(PURGE_POLL_INTERVAL).map(Ok)).await?;
        }
    }
}
