//! What a transaction's statements have read, so that it drops no row that came afterwards.
//!
//! A client or a file keeps a query's rows whatever is rolled back. So its notes are no edits, and
//! outlast a rollback to a savepoint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Scope, Uncommitted};
use crate::contents::{Contents, Edit};
use crate::manifests::has_rows_since;
use crate::{Catalog, Table, Transaction, WriteSource};

/// What a query does with the rows that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reading {
    /// It tells of them in one short row, as a count does. A later [`WholeRead`] stands in for it, and so
    /// does a write that copies the table.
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

/// A committed table that a write has read. As an edit, it is undone with the write.
pub(crate) struct WriteRead {
    table: i64,
    /// As in [`TableReads`].
    name: String,
    revision: u64,
    /// The write takes all of its rows into another table, and so stands in for a [`Reading::Summary`].
    is_copied: bool,
}

impl Uncommitted {
    /// Fails if the edits take away a table that has other rows than the statements saw.
    pub(super) fn check_query_reads(
        &self,
        db: &Transaction,
        before: &Contents,
        after: &Contents,
    ) -> Result<()> {
        if self.edits.iter().all(|it| it.redefined_table().is_none()) {
            return Ok(());
        }
        let by_writes = Vec::from_iter(self.edits.iter().filter_map(|edit| match edit {
            Edit::WriteRead(read) => Some(read),
            _ => None,
        }));
        if self.query_reads.0.is_empty() && by_writes.is_empty() {
            return Ok(());
        }
        let [present, left] =
            [before, after].map(|it| BTreeSet::from_iter(it.tables.values().map(|it| it.id)));
        let gone = before.tables.values().filter(|it| !left.contains(&it.id));
        for Table { id, definition, .. } in gone.map(|it| &**it) {
            let is_copied = by_writes.iter().any(|it| it.table == *id && it.is_copied);
            let by_queries = self.query_reads.0.iter().filter_map(|(table, read)| {
                let summary = read.summary.filter(|_| !is_copied);
                Some((*table, &read.name, read.rows.into_iter().chain(summary).min()?))
            });
            // What a write has read of this very table is a premise of the drop.
            let of_others = by_writes.iter().filter(|it| it.table != *id);
            let reads = by_queries.chain(of_others.map(|it| (it.table, &it.name, it.revision)));
            for (table, name, revision) in reads.filter(|_| definition.is_stored()) {
                let has_lost_its_name = table != *id && *name == definition.name;
                // One that another has altered has a new id, and may have any name by now.
                let may_be_it = table == *id || !present.contains(&table);
                if has_lost_its_name || may_be_it && has_rows_since(db, *id, revision)? {
                    return Err(changed_since_read(&definition.name));
                }
            }
        }
        Ok(())
    }

    /// What other transactions call the table. `None` if no later statement could drop rows of theirs with it.
    fn shared_name(&self, Table { id, definition, .. }: &Table) -> Option<String> {
        let written = self.shown.as_ref().and_then(|it| it.1.written.get(id));
        let is_own = written.is_some_and(|it| it.layout.is_some());
        if self.scope != Scope::Several || !definition.is_stored() || is_own {
            return None;
        }
        // The transaction itself may have renamed it.
        let known = self.shown.as_ref().and_then(|(committed, _)| {
            let named = committed.tables.get(&definition.name).filter(|it| it.id == *id);
            named.or_else(|| committed.tables.values().find(|it| it.id == *id))
        });
        Some(known.map_or(definition, |it| &it.definition).name.clone())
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
        let Some(mut uncommitted) = self.1.as_ref().map(|it| it.lock()) else { return };
        for table in tables {
            let Some(name) = uncommitted.shared_name(table) else { continue };
            let unread = TableReads { name, rows: None, summary: None };
            let reads = uncommitted.query_reads.0.entry(table.id).or_insert(unread);
            match reading {
                Reading::Summary => reads.summary.get_or_insert(revision),
                Reading::Rows => reads.rows.get_or_insert(revision),
            };
        }
    }

    /// The note that a write has read `source`, as of `revision` or later.
    pub(crate) fn write_read(&self, source: &WriteSource, revision: u64) -> Option<Edit> {
        let name = self.1.as_ref()?.lock().shared_name(&source.table)?;
        let (table, is_copied) = (source.table.id, source.is_copied);
        Some(Edit::WriteRead(WriteRead { table, name, revision, is_copied }))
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
