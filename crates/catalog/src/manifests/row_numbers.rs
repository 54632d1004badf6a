//! Gives each row of a stored table a number, by which a seeded sample picks rows.
//!
//! Rows are numbered from 0 as they are committed. `stored_tables.next_row` has the next number.
//! Compaction keeps the numbers, unless it drops deleted rows of a file. The others then take that file's
//! first numbers, since the gaps would make a record as large as the deletion vector was.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use pivotwell_snapshot::{FileTree, WrittenFile};

/// Gives `files` the numbers of the `merged` ones, unless those have yet to commit.
pub(super) fn pass_on_numbers(merged: &FileTree, files: &mut [Arc<WrittenFile>]) {
    let numbers = merged.iter().flat_map(|entry| {
        entry.record.row_numbers.runs().iter().scan(entry.live_rows().0, |left, run| {
            let taken = (run.end - run.start).min(*left);
            *left -= taken;
            (taken > 0).then_some(run.start..run.start + taken)
        })
    });
    let joined = |a: Range<u64>, b: Range<u64>| match a.end == b.start {
        true => Ok(a.start..b.end),
        false => Err((a, b)),
    };
    let mut numbers: VecDeque<_> = numbers.coalesce(joined).collect();
    for written in files.iter_mut().map(Arc::make_mut) {
        let mut wanted = written.rows().0;
        let Some(stored) = &mut written.file.stored else { continue };
        while wanted > 0
            && let Some(run) = numbers.pop_front()
        {
            let end = run.end.min(run.start + wanted);
            stored.row_numbers.push(run.start..end);
            wanted -= end - run.start;
            if end < run.end {
                numbers.push_front(end..run.end);
            }
        }
    }
}
