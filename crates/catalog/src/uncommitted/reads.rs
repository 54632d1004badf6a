//! What a transaction's queries have read, so that it drops no row that came afterwards.
//!
//! A client or a file keeps those rows whatever is rolled back. So these notes are no edits, and
//! outlast a rollback to a savepoint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Scope, Uncommitted};
use crate::contents::{Contents, Edit};
use crate::manifests::has_rows_since;
use crate::{Catalog, Table, Transaction};

/// What a query does with the rows that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reading {
    /// It tells of them in one short row, as a count does. A later [`WholeRead`] stands in for it, and so
    /// does a write that reads the table.
    Summary,
    /// It may hand them out. Nothing stands in for it, since even the same text can show other rows.
    Rows,
}

/// By the table's id, the reads that count. They hold at any coordinator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryReads(BTreeMap<i64, TableReads>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct TableReads {
    /// What other transactions called the table. They may give that name to another.
    name: String,
    /// The revisions of the first [`Reading::Rows`], and of the first [`Reading::Summary`] for which
    /// nothing has stood in.
    rows: Option<u64>,
    summary: Option<u64>,
}

/// A query that takes every row of some tables into its answer, once that is read to its end.
pub struct WholeRead {
    transaction: Weak<Mutex<Uncommitted>>,
    tables: Vec<i64>,
    revision: u64,
}

impl WholeRead {
    /// Its client or its file has all of the answer.
    pub fn finish(&self) {
        let Some(uncommitted) = self.transaction.upgrade() else { return };
        let reads = &mut uncommitted.lock().query_reads.0;
        for id in &self.tables {
            let Some(name) = reads.get(id).map(|it| it.name.clone()) else { continue };
            for (table, read) in reads.iter_mut().filter(|it| it.0 == id || it.1.name == name) {
                if read.summary.is_some_and(|revision| revision <= self.revision) {
                    read.summary = (table == id).then_some(self.revision);
                }
            }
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
        let reads = &self.query_reads.0;
        if reads.is_empty() || self.edits.iter().all(|it| it.redefined_table().is_none()) {
            return Ok(());
        }
        let left = BTreeSet::from_iter(after.tables.values().map(|it| it.id));
        let gone = before.tables.values().filter(|it| !left.contains(&it.id));
        for Table { id, definition, .. } in gone.map(|it| &**it) {
            // A write that reads the table has its own premise.
            let is_read = |it: &Edit| matches!(it, Edit::Read { table, .. } if table.id == *id);
            let is_read_by_write = self.edits.iter().any(is_read);
            let mut has_other_rows = false;
            for (table, read) in
                reads.iter().filter(|it| it.0 == id || it.1.name == definition.name)
            {
                let summary = read.summary.filter(|_| !is_read_by_write);
                if let Some(revision) = read.rows.into_iter().chain(summary).min() {
                    has_other_rows |= table != id || has_rows_since(db, *id, revision)?;
                }
            }
            if has_other_rows && definition.is_stored() {
                return Err(changed_since_read(&definition.name));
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
            // The transaction itself may have renamed it.
            let committed = uncommitted.shown.as_ref().map(|it| &it.0.tables);
            let known = committed.and_then(|all| {
                let named = all.get(&definition.name).filter(|it| it.id == *id);
                named.or_else(|| all.values().find(|it| it.id == *id))
            });
            let name = known.map_or(definition, |it| &it.definition).name.clone();
            let unread = TableReads { name, rows: None, summary: None };
            let reads = uncommitted.query_reads.0.entry(*id).or_insert(unread);
            match reading {
                Reading::Summary => reads.summary.get_or_insert(revision),
                Reading::Rows => reads.rows.get_or_insert(revision),
            };
        }
    }

    /// For a query that has been [noted](Self::note_query), and reads all rows of these `tables`.
    pub fn whole_read(&self, tables: Vec<i64>, revision: u64) -> WholeRead {
        let transaction = self.1.as_ref().map(Arc::downgrade).unwrap_or_default();
        WholeRead { transaction, tables, revision }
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
