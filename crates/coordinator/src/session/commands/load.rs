//! `COPY … FROM`: chooses its files, sets their bad rows aside, loads the others, and notes the files as loaded.
//!
//! Bad rows are a write of their own, into another table, from the same files. All steps are in one transaction.

use std::sync::Arc;

use pivotwell_catalog::conflict;
use pivotwell_protocol::{BadRows, Error, Format, Result, SqlState};
use pivotwell_sql::tables::{ChosenFiles, written_name};

use crate::session::statement::Command;
use crate::session::statement::copy_files::{Chosen, Load, LoadSource, Rejects};
use crate::session::{Done, Session, Statement};
use crate::storage::Retry;

/// The columns of a table of bad rows that a load fills, and their types.
pub const REJECT_COLUMNS: [(&str, &str); 5] = [
    ("file", "TEXT"),
    ("line", "BIGINT"),
    ("record", "TEXT"),
    ("sqlstate", "TEXT"),
    ("error", "TEXT"),
];

impl Session {
    pub(in crate::session) async fn load(
        &mut self,
        statement: &Statement,
        load: Load,
    ) -> Result<Done> {
        let before = self.edits_so_far();
        let loaded = self.load_in_steps(statement, load).await.map_err(|error| match error.state {
            // Another load has created the table for bad rows first.
            SqlState::DUPLICATE_TABLE => conflict("the table for bad rows"),
            _ => error,
        });
        match loaded {
            // The statement may run again in this transaction, and must not set its bad rows aside twice.
            Err(error) if !self.undo_since(before)? => Err(match Retry::of(&error) {
                Some(_) => conflict("the table of this COPY"),
                None => error,
            }),
            outcome => outcome,
        }
    }

    async fn load_in_steps(&mut self, statement: &Statement, mut load: Load) -> Result<Done> {
        let files = self.choose_files(statement, &load).await?;
        load.chosen = Chosen(files.as_ref().map(|it| it.1.clone()));
        let (mut done, mut rejected) = (Done::tagged("COPY 0".into()), 0);
        if !files.as_ref().is_some_and(|it| it.1.are_none()) {
            if let Some(rejects) = &load.rejects {
                self.create_table_of_rejects(rejects).await?;
                self.write(&step(statement, &load, BadRows::Report), Vec::new()).await?;
                rejected = self.unrecorded.as_ref().map_or(0, |it| it.rows.0);
                self.record_step().await?;
                check_limit(rejects, rejected)?;
            }
            let bad_rows = if rejected > 0 { BadRows::Skip } else { BadRows::Fail };
            done = self.write(&step(statement, &load, bad_rows), Vec::new()).await?;
        }
        let mut notes = Vec::from_iter(load.rejects.as_ref().and_then(|it| it.note(rejected)));
        if let Some((table, chosen)) = files.filter(|_| !self.has_published) {
            let (catalog, read, before) =
                (self.tables().catalog().clone(), chosen.read(), chosen.loaded_before);
            notes
                .extend(before.map(|it| format!("new files: {}, loaded before: {it}", read.len())));
            if !read.is_empty() {
                let noting = async move { catalog.note_loaded(table, read, before.is_some()) };
                self.engine.threads.finish(noting).await?;
            }
        }
        let notice = (!notes.is_empty() && self.variables.wants_notices())
            .then(|| Error::new(SqlState::SUCCESSFUL_COMPLETION, notes.join("; ")));
        Ok(Done { notice, rejected, ..done })
    }

    /// With the id of the table. `None` unless it loads from a location.
    async fn choose_files(
        &self,
        statement: &Statement,
        load: &Load,
    ) -> Result<Option<(i64, Arc<ChosenFiles>)>> {
        let LoadSource::Location(location) = load.source.clone() else { return Ok(None) };
        let context = self.context();
        let describing = context.request(statement, Vec::new()).describe_load();
        let target = self.interrupt.guard(describing).await?;
        let (table, columns) = (target.table, target.declared.0);
        let Some(changed) = load.new_files else { return Ok(Some((table, Arc::default()))) };
        let (tables, format) = (self.tables().clone(), load.format.clone());
        let listing =
            async move { tables.new_files((table, &columns), &location, &format, changed).await };
        Ok(Some((table, Arc::new(context.off_thread(listing).await?))))
    }

    /// To use one that exists takes no right to create tables.
    async fn create_table_of_rejects(&mut self, Rejects { table, .. }: &Rejects) -> Result<()> {
        let (catalog, author, name) =
            (self.tables().catalog().clone(), self.context().actor(), written_name(table)?);
        let asking = async move {
            let directory = catalog.directory()?;
            Ok(directory.find_if(&directory.principal(&author)?, &name, true)?.is_some())
        };
        if self.context().off_thread(asking).await? {
            return Ok(());
        }
        let columns =
            REJECT_COLUMNS.map(|(name, data_type)| format!("{name} {data_type}")).join(", ");
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS {table} ({columns}, rejected_at TIMESTAMPTZ DEFAULT now())"
        );
        for statement in self.parse(&sql).await? {
            self.write(&statement, Vec::new()).await.map_err(Error::unlocated)?;
            self.record_step().await?;
        }
        Ok(())
    }
}

impl Rejects {
    /// What to tell the client, if the round at hand has `rejected` so many.
    pub fn note(&self, rejected: u64) -> Option<String> {
        let all = self.earlier + rejected;
        (all > 0).then(|| format!("bad rows set aside in {}: {all}", self.table))
    }
}

fn step(statement: &Statement, load: &Load, bad_rows: BadRows) -> Statement {
    let mut load = load.clone();
    if let Format::Csv(csv) = &mut load.format {
        csv.bad_rows = bad_rows;
    }
    statement.with_command(Command::Load(load.into()))
}

fn check_limit(Rejects { limit, earlier, .. }: &Rejects, rejected: u64) -> Result<()> {
    let Some(limit) = limit.filter(|it| earlier + rejected > *it) else { return Ok(()) };
    let message =
        format!("COPY found {} bad rows, and REJECT_LIMIT is {limit}", earlier + rejected);
    Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        .with_hint("Nothing was loaded or set aside. Without REJECTS, the error names a bad row."))
}
