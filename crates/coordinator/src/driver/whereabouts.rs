//! Where stored files have been copied to since running queries listed them.
//!
//! A task is told as it is sent, so a long query outlives all the holders that it began with.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use pivotwell_protocol::{FileId, Holder, Piece, Task};

#[derive(Default)]
pub struct Whereabouts(RwLock<HashMap<FileId, Vec<Arc<Holder>>>>);

impl Whereabouts {
    pub fn replace(&self, moved: HashMap<FileId, Vec<Arc<Holder>>>) {
        let _earlier = std::mem::replace(&mut *self.0.write(), moved);
    }

    pub(super) fn tell(&self, task: &mut Task) {
        let moved = self.0.read();
        for piece in &mut task.slice.pieces {
            if let Piece::Rows(rows) = piece
                && let Some(holders) = rows.file.stored.as_ref().and_then(|it| moved.get(&it.id))
                && let Some(stored) = &mut Arc::make_mut(&mut rows.file).stored
            {
                stored.holders.clone_from(holders);
            }
        }
    }
}
