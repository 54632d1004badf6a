//! The inserts that wait to be gathered.

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use pivotwell_catalog::{Author, Catalog, Layout, Table};
use pivotwell_protocol::Term;
use std::collections::hash_map::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use tokio::sync::oneshot;

use crate::storage::CommitResult;

/// With fewer statements writing at once, each writes its own file, and has its own profile.
const LEAST_WRITERS: usize = 5;

/// Of one insert, in memory. A larger one is worth a file of its own.
pub const MOST_INSERT_BYTES: usize = 1 << 20;

/// The rows of a group travel in its query's program.
const MOST_GROUP_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Gathering {
    /// Each statement that writes and commits by itself holds a clone.
    writers: Arc<()>,
    /// By the version of the table. A table has an entry while a task serves it. Each member is a session's, which bounds it.
    pub(super) queues: Mutex<HashMap<(i64, u32), Vec<Member>>>,
}

/// The rows of an insert that has written no file.
pub struct ComputedRows {
    pub table: Arc<Table>,
    pub layout: Layout,
    pub rows: RecordBatch,
}

pub(super) struct Member {
    pub(super) rows: RecordBatch,
    pub(super) user: String,
    pub(super) transaction: (Catalog, Option<Author>, Option<Term>),
    /// Set by whoever is first: its session to withdraw it, or the task to commit it.
    pub(super) is_decided: Arc<AtomicBool>,
    pub(super) outcome: oneshot::Sender<CommitResult>,
}

impl Gathering {
    /// A statement counts as writing while it holds the first value. The second says whether to gather it.
    pub fn count_writer(&self) -> (Arc<()>, bool) {
        (self.writers.clone(), Arc::strong_count(&self.writers) > LEAST_WRITERS)
    }

    /// With none left, the table's task must end.
    pub(super) fn next_group(&self, table: (i64, u32)) -> Option<Vec<Member>> {
        let (mut queues, mut bytes) = (self.queues.lock(), 0);
        let mut group = queues.remove(&table).filter(|waiting| !waiting.is_empty())?;
        let fitting = group.iter().take_while(|member| {
            bytes += member.rows.get_array_memory_size();
            bytes <= MOST_GROUP_BYTES
        });
        let count = fitting.count().max(1);
        queues.insert(table, group.split_off(count));
        Some(group)
    }
}
