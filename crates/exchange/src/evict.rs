//! Moves stored runs from memory to disk.
//!
//! A file for each short run would have every reader open all of them, for a few rows each. So an output's
//! runs go to disk as long ones. That changes the order of its rows, and therefore makes a new [`RunList`]:
//! a reader that is in the middle of the output goes on in the old one.

use std::sync::{Arc, Weak};

use datafusion::common::Result;
use pivotwell_protocol::Bytes;

use super::interleave::Interleaver;
use super::store::{HeldRun, OutputStore, Place, RunList, StoredOutput};

impl OutputStore {
    /// Moves runs to disk, those of the oldest queries first, until `wanted` is freed or none is
    /// left, and returns how much. It blocks while it writes. A reader may hold on to
    /// the one run that it is in the middle of.
    pub fn evict(&self, wanted: Bytes) -> Result<Bytes> {
        let (_turn, outputs) = self.begin_eviction();
        let (wanted, mut freed) = (wanted.0 as usize, 0);
        for output in &outputs {
            let mut held = output.runs().in_memory().into_iter().peekable();
            while freed < wanted && held.peek().is_some() {
                let (mut group, mut bytes) = (Vec::new(), 0);
                let enough = (wanted - freed).min(output.long_run_bytes);
                while let Some(run) = held.next_if(|_| group.is_empty() || bytes < enough) {
                    bytes += run.bytes;
                    group.push(run);
                }
                self.evict_together(&group, output)?;
                if old_lists(output).is_empty() {
                    freed += bytes;
                }
            }
        }
        // Readers soon leave an old list, so this is the last resort.
        for output in &outputs {
            for list in old_lists(output) {
                for held in list.in_memory() {
                    if freed < wanted {
                        freed += self.evict_in_place(&held, &list, output)?;
                    }
                }
            }
        }
        Ok(Bytes(freed as u64))
    }

    fn evict_in_place(
        &self,
        held: &Arc<HeldRun>,
        list: &RunList,
        output: &StoredOutput,
    ) -> Result<usize> {
        let written = self.write([Ok(held.run.clone())].into_iter(), output)?;
        if let Some(entry) = list.0.lock().iter_mut().find(|entry| entry.1.is(held)) {
            entry.1 = written;
        }
        Ok(held.bytes)
    }

    fn evict_together(&self, group: &[Arc<HeldRun>], output: &StoredOutput) -> Result<()> {
        if let [only] = group {
            return self.evict_in_place(only, &output.runs(), output).map(drop);
        }
        let runs: Vec<_> = group.iter().map(|held| held.run.clone()).collect();
        let are_segments =
            runs.is_sorted_by(|a, b| a.index.prefixes().end <= b.index.prefixes().start);
        let written = match are_segments {
            true => self.write(runs.into_iter().map(Ok), output)?,
            false => self.write(Interleaver::new(runs, output), output)?,
        };
        let mut current = output.runs.lock();
        let mut kept = current.0.lock().clone();
        kept.retain(|entry| !group.iter().any(|held| entry.1.is(held)));
        kept.push((written.prefixes(), written));
        let old = std::mem::replace(&mut *current, Arc::new(RunList(kept.into())));
        output.old_lists.lock().push(Arc::downgrade(&old));
        Ok(())
    }
}

/// Those that a reader is still in.
fn old_lists(output: &StoredOutput) -> Vec<Arc<RunList>> {
    let mut lists = output.old_lists.lock();
    lists.retain(|list| list.strong_count() > 0);
    lists.iter().filter_map(Weak::upgrade).collect()
}

impl RunList {
    fn in_memory(&self) -> Vec<Arc<HeldRun>> {
        let held = |entry: &(_, Place)| match &entry.1 {
            Place::Memory(held) => Some(held.clone()),
            Place::Disk(_) => None,
        };
        self.0.lock().iter().filter_map(held).collect()
    }
}

impl Place {
    fn is(&self, held: &Arc<HeldRun>) -> bool {
        matches!(self, Self::Memory(own) if Arc::ptr_eq(own, held))
    }
}
