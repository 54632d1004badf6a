//! Holds a repeatable transaction to the files that each external table had when it first read it, and
//! to what the names of an Iceberg table's columns meant.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use parking_lot::Mutex;
use pivotwell_protocol::{Error, File, Result, SqlState};

use crate::tables::{PinnedTable, Selection};

/// A fingerprint of each file and such column, by the name of its table.
#[derive(Default)]
pub struct Listings(Mutex<HashMap<String, HashSet<u64>>>);

impl Listings {
    /// Fails unless the scans read what they would have read at first. `all` is of the same listing.
    /// A new file matters only if it is read, and of one that is gone nobody can tell.
    pub(super) fn check(
        &self,
        table: &PinnedTable,
        scans: &[Selection],
        all: &Selection,
    ) -> Result<()> {
        let (columns, hasher) =
            (table.columns_with_ids()?, BuildHasherDefault::<DefaultHasher>::new());
        let columns =
            columns.iter().flat_map(|it| it.fields()).enumerate().map(|it| hasher.hash_one(it));
        let now = fingerprints(all).chain(columns);
        let (now, mut first) = (HashSet::from_iter(now), self.0.lock());
        let then = first.entry(table.name().into()).or_insert_with(|| now.clone());
        let mut read = scans.iter().flat_map(fingerprints);
        if then.is_subset(&now) && read.all(|file| then.contains(&file)) {
            return Ok(());
        }
        // It names no table, since a view may hide that.
        let message =
            "could not serialize access, as the files or columns of an external table have changed";
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Run the transaction again."))
    }
}

fn fingerprints(selection: &Selection) -> impl Iterator<Item = u64> {
    selection.files.files().iter().filter_map(|entry| entry.listed()).map(|file| {
        let (File { location, size, modified_ns, tag, generation, deleted, .. }, mut hasher) =
            (&**file, DefaultHasher::new());
        (location, size.0, modified_ns, tag, generation, deleted).hash(&mut hasher);
        hasher.finish()
    })
}
