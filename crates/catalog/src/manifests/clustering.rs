//! Which files of a table with `CLUSTER BY` to sort next.
//!
//! Each sort makes one *run* of files in the order of the key. New rows make a run of their own, together with
//! the latest runs that are not much larger. So a table has few runs, and a row is sorted few times.

use std::sync::Arc;

use pivotwell_protocol::{Bytes, FileId, Rows};
use pivotwell_snapshot::FileEntry;

use super::Manifest;

/// Fewer unsorted rows than this, or than one in a hundred, slow no query much.
const LEAST_ROWS: u64 = 1 << 16;
const LEAST_SHARE: u64 = 100;
/// A run is sorted again if it has at most so many times the rows that come after it.
const GROWTH: u64 = 4;
/// As stored. It bounds the scratch space of one sort, and what its failure wastes.
const MOST_BYTES: Bytes = Bytes::mib(32 << 10);

impl Manifest {
    /// The live rows that are in no run. 0 if the table has no `CLUSTER BY`.
    pub fn unsorted_rows(&self) -> Rows {
        self.unsorted_files().map(|entry| entry.live_rows()).sum()
    }

    /// It may be none.
    pub fn files_to_sort(&self) -> Vec<FileId> {
        let (mut rows, all) = (self.unsorted_rows().0, self.files.summary().live_rows().0);
        if rows == 0 || rows < all && rows < LEAST_ROWS.max(all / LEAST_SHARE) {
            return Vec::new();
        }
        let mut size = Bytes(0);
        let mut fits = |files: &[&Arc<FileEntry>]| {
            size += files.iter().map(|entry| entry.record.size).sum::<Bytes>();
            size <= MOST_BYTES
        };
        let mut chosen = Vec::from_iter(self.unsorted_files().take_while(|entry| fits(&[entry])));
        let sorted = Vec::from_iter(self.files.iter().skip(self.unsorted_files().count()));
        let key = self.layout.fields.ids().nth(self.layout.clustering.columns[0]);
        let least =
            |entry: &FileEntry| key.map(|key| entry.record.shape.bounds().get(key).values.least);
        for run in sorted.chunk_by(|earlier, later| least(earlier) <= least(later)).rev() {
            let run_rows: Rows = run.iter().map(|entry| entry.live_rows()).sum();
            if run_rows.0 > GROWTH * rows || !fits(run) {
                break;
            }
            rows += run_rows.0;
            chosen.extend(run);
        }
        chosen.iter().filter_map(|entry| entry.stored_id()).collect()
    }

    /// Files are in the order of their levels, so these come first.
    fn unsorted_files(&self) -> impl Iterator<Item = &Arc<FileEntry>> {
        let clustering = &self.layout.clustering;
        self.files.iter().take_while(|entry| {
            !clustering.columns.is_empty() && entry.record.level < clustering.level
        })
    }
}
