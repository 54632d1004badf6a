//! Which small files to merge, so that many small inserts do not slow a table down for good.
//!
//! Only files of like size are merged, so a row is written again once for each eightfold growth.

use std::collections::BTreeMap;

use pivotwell_protocol::{Bytes, FileId, Rows};

/// A file with this many rows, or this size, costs a scan nothing for being a file of its own.
const ENOUGH_ROWS: Rows = Rows(1 << 16);
const ENOUGH_BYTES: Bytes = Bytes::mib(1);
const GROWTH: u64 = 8;
const MOST_AT_ONCE: usize = 128;

/// The files of one table that are to become one. It may be none.
pub fn to_merge(files: impl Iterator<Item = (FileId, Rows, Bytes)>) -> Vec<FileId> {
    let mut by_size = BTreeMap::<u32, Vec<FileId>>::new();
    for (id, rows, _) in files.filter(is_small) {
        by_size.entry(rows.0.max(1).ilog(GROWTH)).or_default().push(id);
    }
    let mut alike =
        by_size.into_values().find(|it| it.len() >= GROWTH as usize).unwrap_or_default();
    alike.truncate(MOST_AT_ONCE);
    alike
}

/// The same among a transaction's own files, whose rows are numbered by their order. The merged file
/// comes last, so only the last files can become one.
pub fn last_to_merge(files: &[(FileId, Rows, Bytes)]) -> Vec<FileId> {
    let last = files.rsplit(|it| !is_small(it)).next().unwrap_or_default();
    let first = to_merge(last.iter().copied()).first().copied();
    last.iter().map(|it| it.0).skip_while(|id| Some(*id) != first).collect()
}

fn is_small(&(_, rows, size): &(FileId, Rows, Bytes)) -> bool {
    rows < ENOUGH_ROWS && size < ENOUGH_BYTES
}
