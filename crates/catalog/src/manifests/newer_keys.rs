//! Whether the rows that others have added since a write checked its keys may repeat one of them.
//!
//! It goes by the bounds of the newer files, and reads no row. The bounds of a small insert are narrow,
//! so writers with different keys seldom have to check again. Whatever is not known counts as a clash.

use std::collections::HashMap;

use arrow::datatypes::Schema;
use pivotwell_protocol::{FieldId, Result};
use pivotwell_replication::StoredFile;
use pivotwell_snapshot::{PackedBounds, Positions, WrittenFile};

use super::Layout;
use super::records::{CHANGED_FILES, read_file};
use crate::{Table, Transaction, column_types, values};

/// All other commits wait for this check. With more newer files, the write checks its keys by a query.
const MOST_CHANGED_FILES: usize = 2048;
/// The bounds of a write that has more files are taken together.
const MOST_OWN_FILES: usize = 64;

/// What one transaction of the database has read so far, by table.
#[derive(Default)]
pub(crate) struct NewerKeys(HashMap<i64, ChangedFiles>);

struct ChangedFiles {
    since: u64,
    /// The revision at which the table last gained rows.
    appended: u64,
    /// For each key, those of its columns whose bounds can tell values apart.
    keys: Vec<Vec<FieldId>>,
    /// In the order in which they were added. `None` if they are too many, or not all known.
    files: Option<Vec<StoredFile>>,
}

impl NewerKeys {
    /// The keys of the `own` files were `checked` against the table as of that revision. `beside` are the
    /// files of earlier members of the same group of commits.
    pub fn may_clash(
        &mut self,
        db: &Transaction,
        table: &Table,
        checked: u64,
        own: &[WrittenFile],
        beside: &[&WrittenFile],
    ) -> Result<bool> {
        if self.0.get(&table.id).is_none_or(|known| known.since > checked) {
            self.0.insert(table.id, ChangedFiles::read(db, table, checked)?);
        }
        let ChangedFiles { appended, keys, files, .. } = &self.0[&table.id];
        let own = own.chunks(own.len().div_ceil(MOST_OWN_FILES).max(1));
        let own = own.map(|some| PackedBounds::union(some.iter().map(|it| it.shape.bounds())));
        let own = Vec::from_iter(own);
        let meets = |other: &PackedBounds| {
            let may_be_equal = |own: &PackedBounds, key: &[FieldId]| {
                key.iter().all(|&field| own.get(field).values.meets(other.get(field).values))
            };
            own.iter().any(|own| keys.iter().any(|key| may_be_equal(own, key)))
        };
        Ok(beside.iter().any(|file| meets(file.shape.bounds()))
            || *appended > checked
                && files.as_ref().is_none_or(|files| has_new_rows_in(files, checked, meets)))
    }
}

/// Whether a row that was added after `checked` may lie in bounds that it `meets`.
///
/// A compaction makes a file with wide bounds of rows that are not new. Its rows keep their numbers, so it
/// is cleared if the files that had those numbers before are.
fn has_new_rows_in(
    files: &[StoredFile],
    checked: u64,
    meets: impl Fn(&PackedBounds) -> bool,
) -> bool {
    let mut cleared = Vec::new();
    for StoredFile { entry, replaced, .. } in files {
        let runs = entry.record.row_numbers.runs();
        let has_only_cleared_rows = || {
            let cleared = Positions::from_iter(cleared.iter().cloned());
            let is_cleared =
                |run: &_| cleared.within(Clone::clone(run)).next().as_ref() == Some(run);
            !runs.is_empty() && runs.iter().all(is_cleared)
        };
        if entry.added <= checked || !meets(entry.record.shape.bounds()) || has_only_cleared_rows()
        {
            cleared.extend_from_slice(runs);
        } else if replaced.is_none() {
            return true;
        } else {
            // A compaction that drops rows may give any of this file's numbers to any of its rows.
            let doubted = Positions::from_iter(runs.iter().cloned());
            cleared = Positions::from_iter(cleared).without(&doubted).ranges().collect();
        }
    }
    false
}

impl ChangedFiles {
    fn read(db: &Transaction, table: &Table, since: u64) -> Result<Self> {
        let sql = "SELECT layout, appended, purged FROM stored_tables WHERE id = $1";
        let Some(row) = db.rows(sql, &values![table.id])?.pop() else {
            // The transaction makes the table.
            return Ok(Self { since, appended: 0, keys: Vec::new(), files: None });
        };
        let layout = Layout::decode(0, &row.get::<bytes::Bytes>(0)?)?;
        if layout.alterations.version != table.layout_version {
            // Its keys are at other positions by now. One without columns meets every file.
            return Ok(Self { since, appended: row.get(1)?, keys: vec![Vec::new()], files: None });
        }
        let (appended, purged, mut files): (u64, u64, _) = (row.get(1)?, row.get(2)?, None);
        // A recovery raises `purged`, and may bring in files whose revisions look older than `since`.
        if appended > since && purged <= since {
            let sql = format!("{CHANGED_FILES} LIMIT {MOST_CHANGED_FILES}");
            let read = |row: &_| read_file(row, table.id, 0, u64::MAX).map(|(_, file)| file);
            let mut changed = db.map(&sql, &values![table.id, since], read)?;
            changed.sort_by_key(|file| file.entry.added);
            files = Some(changed).filter(|all| all.len() < MOST_CHANGED_FILES);
        }
        Ok(Self {
            since,
            appended,
            keys: telling_columns(&layout, &table.definition.schema),
            files,
        })
    }
}

fn telling_columns(layout: &Layout, schema: &Schema) -> Vec<Vec<FieldId>> {
    let id_of = |&column: &usize| {
        layout
            .fields
            .ids()
            .nth(column)
            .filter(|_| column_types::is_equal_as_stored(schema.field(column)))
    };
    layout.constraints.keys.iter().map(|key| key.iter().filter_map(id_of).collect()).collect()
}
