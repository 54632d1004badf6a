//! Sums up what the query of a write reports: its files, the rows that it deletes, and those that it returns.

use arrow::datatypes::SchemaRef;
use pivotwell_dialect::to_error;
use pivotwell_executor::compile::changes::ChangeReport;
use pivotwell_formats::write::summary::Summary;
use pivotwell_protocol::{Bytes, Result, Rows};
use pivotwell_snapshot::{Deletions, RowSet, WrittenFile};
use pivotwell_sql::tables::Verb;

use super::answer::{self, Source};
use super::writes::Writer;
use super::{Answer, exceeded};
use crate::spool::WholeAnswer;

#[derive(Default)]
pub struct ChangedRows {
    pub files: Vec<WrittenFile>,
    /// Of the `files`.
    pub rows_written: Rows,
    pub size: Bytes,
    pub summary: Option<Summary>,
    /// The positions of the rows that are updated or deleted.
    pub old_rows: RowSet,
    /// How many changes have named one of those.
    matched: Rows,
    inserted: Rows,
    /// They wait here, since the client must get none of a statement that fails or runs again.
    returned: Option<WholeAnswer>,
}

impl ChangedRows {
    pub async fn add(
        &mut self,
        report: ChangeReport,
        returning: Option<&SchemaRef>,
        writer: &Writer,
    ) -> Result<()> {
        let returned = match report {
            ChangeReport::Files(files) => {
                let (files, summaries): (Vec<_>, Vec<_>) = files.into_iter().unzip();
                for summary in summaries.iter().flatten() {
                    summary.add_to(&mut self.summary).map_err(to_error)?;
                }
                self.rows_written += files.iter().map(WrittenFile::rows).sum::<Rows>();
                self.size += files.iter().map(|it| it.file.size).sum::<Bytes>();
                self.files.extend(files);
                None
            }
            ChangeReport::Rows { inserted, matched, positions, returned } => {
                self.inserted += inserted;
                self.matched += matched;
                self.old_rows |= Deletions::positions(positions.as_deref())?;
                returned
            }
        };
        let Some((rows, columns)) = returned.zip(returning) else { return Ok(()) };
        let all = self
            .returned
            .get_or_insert_with(|| WholeAnswer::new(writer.engine.driver.spool.clone()));
        all.push(rows.decode(columns).map_err(to_error)?).await?;
        let room = writer.engine.quotas.limits(&writer.user).spool;
        if all.size() > room {
            return Err(exceeded(
                "the rows of RETURNING are too many to wait for the commit",
                room,
                "max_spool",
            )
            .with_hint(
                "Nothing has changed. Return fewer columns, or change fewer rows at a time.",
            ));
        }
        Ok(())
    }

    /// How many rows the statement has affected. Fails if it would change one twice.
    pub fn count(&self, verb: Verb) -> Result<Rows> {
        if verb != Verb::Delete && self.matched.0 != self.old_rows.len() {
            return Err(verb.second_change());
        }
        Ok(Rows(self.inserted.0 + self.old_rows.len()))
    }

    pub async fn take_returned(
        &mut self,
        verb: Verb,
        columns: SchemaRef,
        writer: &Writer,
    ) -> Result<Answer> {
        let all = self
            .returned
            .take()
            .unwrap_or_else(|| WholeAnswer::new(writer.engine.driver.spool.clone()));
        let source = Source::Coordinator(all.finish().await?, Default::default());
        Ok(Answer::new(answer::Verb::Change(verb), columns, source, None, writer.interrupt.clone()))
    }
}
