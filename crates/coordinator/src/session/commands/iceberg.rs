//! Runs `CREATE TABLE`, `INSERT` and `COPY … FROM` for an Iceberg table.
//!
//! The workers write its files, and only those of committed slices are listed. The commit is the Iceberg catalog's, so
//! it is no part of a transaction here, and it is published as an [export](super::export) is. It can be interrupted
//! until that commit is sent.

use pivotwell_catalog::{Actor, Need, Privilege};
use pivotwell_formats::write::{MOST_FILES, too_many_files};
use pivotwell_protocol::{Error, Result, Rows, SqlState, Totals};
use pivotwell_snapshot::WrittenFile;
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::{IcebergTarget, IcebergWrite};
use tokio_util::sync::CancellationToken;

use crate::session::history::abandoned;
use crate::session::saved::Publication;
use crate::session::statement::Command;
use crate::session::writes::Writer;
use crate::session::{Done, Session, Statement};
use crate::storage::Proof;

/// A write that has been planned.
pub struct ForIceberg {
    pub target: IcebergTarget,
    /// `None` makes an empty table.
    pub rows: Option<Lowered>,
    pub if_not_exists: bool,
}

struct Publisher {
    writer: Writer,
    author: Actor,
    proof: Option<Proof>,
    /// Set if its client is behind a gateway.
    publication: Option<Publication>,
    /// Nobody waits for the statement any more.
    unwanted: CancellationToken,
    /// `None` for a statement that counts no rows.
    verb: Option<&'static str>,
}

impl Session {
    pub(in crate::session) async fn write_to_iceberg(
        &mut self,
        statement: &Statement,
        writer: Writer,
        write: ForIceberg,
    ) -> Result<Done> {
        if self.outlasts_statement() {
            let message = "an Iceberg table cannot be written inside a transaction";
            let refusal = Error::new(SqlState::ACTIVE_TRANSACTION, message).with_hint(
                "No ROLLBACK could undo it. Send the statement by itself, with autocommit on.",
            );
            return writer.run(Err(refusal)).await.map(|_| Done::default());
        }
        let verb = match statement.command {
            Command::Load(_) => Some("COPY"),
            _ if write.target.is_defined_anew() => write.rows.as_ref().map(|_| "SELECT"),
            _ => Some("INSERT 0"),
        };
        let (unwanted, author) = (CancellationToken::new(), self.context().actor());
        let _waiting = unwanted.clone().drop_guard();
        let (proof, publication) = (self.proof, self.publication());
        let publisher = Publisher { writer, author, proof, publication, unwanted, verb };
        let tag = self.engine.threads.finish(publisher.run(write)).await?;
        self.has_published = true;
        Ok(Done::tagged(tag))
    }
}

impl Publisher {
    async fn run(self, ForIceberg { target, rows, if_not_exists }: ForIceberg) -> Result<String> {
        let (mut totals, is_new) = (Totals::default(), target.is_new());
        let (name, tables) = (target.definition.full_name(), self.writer.engine.tables.clone());
        let outcome = self.write(target, rows, &mut totals).await;
        if outcome.is_ok()
            && is_new
            && let Err(error) = tables.adopt(name, self.author.clone()).await
        {
            tracing::warn!(%error, "a new Iceberg table was not given to its maker");
        }
        let outcome = match (outcome, self.verb) {
            (Ok(rows), Some(verb)) => Ok(format!("{verb} {rows}")),
            (Err(it), _) if !if_not_exists || it.state != SqlState::DUPLICATE_TABLE => Err(it),
            _ => Ok("CREATE TABLE".into()),
        };
        match &outcome {
            Ok(tag) => {
                // If this fails, and the reply is lost too, the client is told that the outcome is unknown.
                let _ = self.publication.as_ref().map(|it| it.end(tag.clone()));
                self.writer.record.end_published(totals).await
            }
            Err(error) => drop(self.writer.record.end(totals, Some(error)).await),
        }
        outcome
    }

    async fn write(
        &self,
        target: IcebergTarget,
        rows: Option<Lowered>,
        totals: &mut Totals,
    ) -> Result<Rows> {
        let mut write = IcebergWrite::begin(target, self.writer.engine.tables.clone()).await?;
        let preparing = self.writer.interrupt.guard(self.prepare(&mut write, rows, totals));
        let prepared = self.unwanted.run_until_cancelled(preparing).await;
        let committing = async {
            let files = prepared.unwrap_or_else(|| Err(abandoned()))?;
            self.publication.as_ref().map_or(Ok(()), Publication::begin)?;
            write.commit().await.map(|()| files)
        };
        let committed = committing.await;
        write.clean_up(committed.as_deref().ok()).await;
        Ok(committed?.iter().map(WrittenFile::rows).sum())
    }

    async fn prepare(
        &self,
        write: &mut IcebergWrite,
        rows: Option<Lowered>,
        totals: &mut Totals,
    ) -> Result<Vec<WrittenFile>> {
        let mut files = Vec::new();
        if let Some(rows) = rows {
            let (target, columns) = write.destination()?;
            let rows = rows.writing(target, columns, None, Vec::new())?;
            files = self.writer.files_of(rows, totals, |_| ()).await?;
        }
        if files.len() > MOST_FILES {
            return Err(too_many_files());
        }
        write.add(&files).await?;
        self.writer.record.begin_publishing().await?;
        self.check_rights(&write.target)?;
        if let Some(proof) = self.proof {
            self.writer.engine.storage.check_proof(proof).await?;
        }
        Ok(files)
    }

    /// They may have been taken away while the files were written.
    fn check_rights(&self, target: &IcebergTarget) -> Result<()> {
        let (catalog, name) = (self.writer.engine.catalog(), target.definition.full_name());
        catalog.refresh()?;
        let directory = catalog.directory()?;
        let who = directory.principal(&self.author)?;
        if target.is_defined_anew() {
            return directory.check_creation(&who, &name, "table", true);
        }
        let relation = directory.relation(&name)?;
        if target.overwrites() {
            directory.authorize(&who, relation, Need::Privilege(Privilege::Truncate))?;
        }
        directory.authorize(&who, relation, Need::OnSomeColumn(Privilege::Insert))
    }
}
