//! What a transaction's queries have read, so that it drops no row that came afterwards.
//!
//! A client or a file keeps those rows whatever is rolled back. So these notes are no edits, and
//! outlast a rollback to a savepoint.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Scope, Uncommitted};
use crate::contents::{Contents, Edit};
use crate::manifests::has_rows_since;
use crate::{Catalog, Table, Transaction};

/// What a query does with the rows that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reading {
    /// It tells of them in one short row, as a count does. Any later read stands in for it.
    Summary,
    /// It may hand them out. Nothing stands in for it, since even the same text can show other rows.
    Rows,
}

/// By the table's id, the read that counts. They hold at any coordinator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryReads(BTreeMap<i64, QueryRead>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct QueryRead {
    reading: Reading,
    /// What other transactions called the table. They may give that name to another.
    name: String,
    revision: u64,
}

impl QueryReads {
    fn note(&mut self, table: i64, read: QueryRead) {
        if self.0.get(&table).is_none_or(|counted| counted.reading == Reading::Summary) {
            self.0.insert(table, read);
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
            let counts = |read: &QueryRead| read.reading == Reading::Rows || !is_read_by_write;
            let own = reads.get(id);
            let was_another = reads.iter().any(|(table, read)| {
                let is_of_predecessor = table != id && read.name == definition.name;
                is_of_predecessor
                    && (read.reading == Reading::Rows || own.is_none() && counts(read))
            });
            let has_other_rows = match own.filter(|read| counts(read)) {
                Some(read) => was_another || has_rows_since(db, *id, read.revision)?,
                None => was_another,
            };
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
            uncommitted.query_reads.note(*id, QueryRead { reading, name, revision });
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
