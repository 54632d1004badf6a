//! What a transaction's queries have read, so that it drops no row that came afterwards.
//!
//! A client or a file keeps those rows whatever is rolled back. So these notes are no edits, and
//! outlast a rollback to a savepoint.

use std::collections::BTreeMap;

use pivotwell_protocol::{Error, Result, SqlState};

use super::{Scope, Uncommitted};
use crate::contents::{Contents, Edit, Meaning};
use crate::manifests::has_rows_since;
use crate::{Catalog, Table, Transaction};

/// What a query does with the rows that it reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// It tells of them in one short row, as a count does. Any later read stands in for it.
    Summary,
    /// It may hand them out. Nothing stands in for it, since even the same text can show other rows.
    Rows,
}

/// By the table's name, the read that counts.
#[derive(Clone, Default)]
pub struct QueryReads(BTreeMap<String, QueryRead>);

#[derive(Clone, Copy)]
struct QueryRead {
    reading: Reading,
    /// The id of the table that had the name.
    table: i64,
    revision: u64,
}

impl QueryReads {
    fn note(&mut self, name: &str, read: QueryRead) {
        let counted = self.0.entry(name.to_owned()).or_insert(read);
        if counted.reading == Reading::Summary {
            *counted = read;
        }
    }
}

impl Uncommitted {
    /// Fails if the edits take away a table that has other rows than the queries saw.
    pub(super) fn check_query_reads(
        &self,
        db: &Transaction,
        before: &Contents,
        after: &Contents,
    ) -> Result<()> {
        for (name, read) in &self.query_reads.0 {
            let Some(table) = before.tables.get(name) else { continue };
            if after.meaning(name) == Meaning::Table(table.id) || !table.definition.is_stored() {
                continue;
            }
            // A write that reads the table has its own premise.
            let is_read =
                |it: &Edit| matches!(it, Edit::Read { table: it, .. } if it.id == table.id);
            let is_read_by_write = self.edits.iter().any(is_read);
            if (read.reading == Reading::Rows || !is_read_by_write)
                && (read.table != table.id || has_rows_since(db, table.id, read.revision)?)
            {
                return Err(changed_since_read(name));
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// A query has read these `tables`, as of `revision` or later.
    pub fn note_query<'a>(
        &self,
        tables: impl Iterator<Item = &'a Table>,
        reading: Reading,
        revision: u64,
    ) {
        let uncommitted = self.1.as_ref().map(|it| it.lock());
        let Some(mut uncommitted) = uncommitted.filter(|it| it.scope == Scope::Several) else {
            return;
        };
        for Table { id, definition, .. } in tables.filter(|it| it.definition.is_stored()) {
            let written = uncommitted.shown.as_ref().and_then(|it| it.1.written.get(id));
            if written.is_some_and(|it| it.layout.is_some()) {
                // The transaction has made it, so nobody else can add to it.
                continue;
            }
            uncommitted
                .query_reads
                .note(&definition.name, QueryRead { reading, table: *id, revision });
        }
    }

    pub fn query_reads(&self) -> QueryReads {
        self.1.as_ref().map(|it| it.lock().query_reads.clone()).unwrap_or_default()
    }

    pub fn set_query_reads(&self, reads: QueryReads) {
        if let Some(uncommitted) = &self.1 {
            uncommitted.lock().query_reads = reads;
        }
    }
}

/// It is no [conflict](crate::is_conflict) that running the last statement again could mend.
fn changed_since_read(name: &str) -> Error {
    let message = format!("could not serialize access: \"{name}\" has changed since it was read");
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail(
            "To drop or replace it would lose rows that a query of the transaction missed.",
        )
        .with_hint("The table is unchanged. Run the transaction again.")
}
