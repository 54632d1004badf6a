//! Gives each row of a stored table a number that no merge changes. A seeded sample goes by it.
//!
//! Rows are numbered from 0 as they are committed, and none is ever deleted. So only a merged file
//! has to record its numbers: the others fill the gaps that those leave, in their order.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use pivotwell_protocol::{FileId, WrittenFile};

use super::{Entry, Manifest};

impl Manifest {
    /// [`Self::files`], each with the numbers of its rows.
    pub fn numbered_files(&self) -> impl Iterator<Item = (&Entry, Vec<Range<u64>>)> {
        let taken = self.files().flat_map(|entry| &entry.inherited);
        let (taken, mut next) = (BTreeMap::from_iter(taken.map(|it| (it.start, it.end))), 0);
        self.files().map(move |entry| {
            if !entry.inherited.is_empty() {
                return (entry, entry.inherited.clone());
            }
            while let Some(&end) = taken.get(&next) {
                next = end;
            }
            let first = next;
            next += entry.description.row_groups.iter().map(|(rows, _)| rows.0).sum::<u64>();
            (entry, std::iter::once(first..next).collect())
        })
    }

    /// Gives `files` the numbers of the `merged` ones, unless those have yet to commit.
    pub(super) fn pass_on_numbers(&self, merged: &[FileId], files: &mut [Arc<WrittenFile>]) {
        let numbers = self.numbered_files().filter(|(entry, _)| merged.contains(&entry.id));
        let numbers = numbers.flat_map(|(_, numbers)| numbers).filter(|run| !run.is_empty());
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
}
