//! Makes the files of an earlier statement again, if they have lost every copy before the commit.
//!
//! The client has been told of their rows, and may have read them. So this is done only with a query
//! that yields the same rows each time, from the files that it read the first time. A transaction
//! keeps such queries, and so their pins, until it ends.

use std::slice::from_ref;
use std::sync::{Arc, Weak};

use pivotwell_protocol::{Result, Rows, Settings, SqlState, Totals};
use pivotwell_snapshot::WrittenFile;
use pivotwell_sql::lower::Lowered;

use super::Transaction;
use crate::session::Session;
use crate::session::history::AUTHOR;
use crate::session::history::Record;
use crate::session::writes::Writer;
use crate::storage::{Write, lost_file};

/// These bound what a transaction holds. Beyond so many writes it merges their files anyway.
const MOST_RECIPES: usize = 32;
const MOST_BYTES: usize = 4 << 20;
/// What a query's list of files takes for each, roughly.
const BYTES_A_FILE: usize = 128;

/// How the files of one write were made.
pub struct Recipe {
    write: Weak<Write>,
    rows: Lowered,
    settings: Settings,
    bytes: usize,
}

/// Which writes to ask the disks about.
#[derive(Clone, Copy, PartialEq)]
pub enum Suspects {
    /// Those with a file of which no holder is known to serve.
    Unreachable,
    All,
}

impl Session {
    /// `rows` has made the files of `write`, and is repeatable.
    pub(in crate::session) fn keep_recipe(&mut self, write: &Arc<Write>, rows: Lowered) {
        let Some(Transaction { recipes, .. }) = &mut self.transaction else { return };
        recipes.retain(|it| it.write.strong_count() > 0);
        if recipes.len() == MOST_RECIPES {
            return;
        }
        let files: usize = rows
            .query
            .tables
            .iter()
            .map(|table| table.files.files().summary().files as usize)
            .sum();
        let bytes = rows.program.encode().len() + files * BYTES_A_FILE;
        if recipes.iter().map(|it| it.bytes).sum::<usize>() + bytes <= MOST_BYTES {
            let (write, settings) = (Arc::downgrade(write), self.variables.settings.clone());
            recipes.push(Arc::new(Recipe { write, rows, settings, bytes }));
        }
    }

    /// Says whether any that were lost or out of reach are there now. What it cannot mend is left to
    /// fail whoever needs those files.
    pub(super) async fn remake_lost_files(&mut self, suspects: Suspects) -> Result<bool> {
        let (recipes, mut has_made) =
            (self.transaction.as_ref().map(|it| it.recipes.clone()).unwrap_or_default(), false);
        for recipe in recipes {
            match self.remake(&recipe, suspects).await {
                Ok(made) => has_made |= made,
                Err(error) if error.state == SqlState::QUERY_CANCELED => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "a transaction's files could not be made again");
                    if let Some(transaction) = &mut self.transaction {
                        transaction.recipes.retain(|it| !Arc::ptr_eq(it, &recipe));
                    }
                }
            }
        }
        Ok(has_made)
    }

    async fn remake(&self, recipe: &Recipe, suspects: Suspects) -> Result<bool> {
        let (tables, catalog) = (self.tables().clone(), self.tables().catalog());
        let Some(write) = recipe.write.upgrade() else { return Ok(false) };
        let Some(old) = catalog.files_of(write.id()) else { return Ok(false) };
        let were_in_reach = write.can_reach(&old);
        if suspects == Suspects::Unreachable && were_in_reach {
            return Ok(false);
        }
        match self.interrupt.guard(write.secure(&old)).await {
            Err(error) if error == lost_file() => {}
            found => return catalog.replace_files_of(write.id(), found?).map(|()| !were_in_reach),
        }
        let text = "-- write again the files that a transaction has lost";
        let writer = Writer {
            limit: None,
            record: Record::begin(&self.engine, AUTHOR, AUTHOR, text, false).await?,
            engine: self.engine.clone(),
            tables,
            user: self.identity.name.clone(),
            settings: recipe.settings.clone(),
            interrupt: self.interrupt.clone(),
        };
        let mut totals = Totals::default();
        let making = async {
            let hold = |file: &WrittenFile| write.hold(from_ref(file));
            let new = writer.files_of(recipe.rows.clone(), &mut totals, hold).await?;
            let rows = |files: &[WrittenFile]| files.iter().map(WrittenFile::rows).sum::<Rows>();
            if rows(&new) != rows(&old) {
                return Err(lost_file());
            }
            catalog.replace_files_of(write.id(), self.interrupt.guard(write.secure(&new)).await?)
        };
        let made = making.await;
        let _ = writer.record.end(totals, made.as_ref().err()).await;
        made.map(|()| true)
    }
}
