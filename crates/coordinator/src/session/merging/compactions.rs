//! What this coordinator's compactions know of each other.

use parking_lot::Mutex;
use pivotwell_protocol::FileId;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

/// Keeps this coordinator's compactions from spoiling a long sort. No answer depends on it.
#[derive(Default)]
pub struct Compactions {
    /// The files that a background compaction has chosen.
    pub(super) claimed: Mutex<HashSet<FileId>>,
    /// By table: commits of deletes share it, and a sort that they keep overtaking takes it whole.
    pub delete_locks: Mutex<HashMap<i64, Arc<tokio::sync::RwLock<()>>>>,
}
