//! Regroups stretches of flat rows, tiny or huge, into groups of a good size, keeping their order.

use arrow::array::RecordBatch;
use arrow::error::ArrowError;

use super::flat;
use super::size::Limit;

/// What operators are fed.
pub(super) const BATCH: Limit = Limit { rows: 8192, bytes: 2 << 20 };

/// What one frame carries.
pub(super) const PAGE: Limit = Limit { rows: 1 << 20, bytes: 256 << 10 };

/// Each piece keeps a whole block or run alive, so this many are copied into one.
const MAX_PIECES: usize = 64;

pub(super) struct Merger {
    limit: Limit,
    room: Limit,
    group: Vec<RecordBatch>,
    waiting: Option<RecordBatch>,
}

impl Merger {
    pub fn new(limit: Limit) -> Self {
        Self { limit, room: limit, group: Vec::new(), waiting: None }
    }

    /// To be called only after [`Self::pop`] has returned `None`.
    pub fn push(&mut self, rows: RecordBatch) {
        assert!(self.waiting.is_none(), "rows would be lost");
        self.waiting = Some(rows).filter(|rows| rows.num_rows() > 0);
    }

    /// A full group, or `None` if that needs more rows.
    pub fn pop(&mut self) -> Result<Option<Vec<RecordBatch>>, ArrowError> {
        let Some(rows) = self.waiting.take() else { return Ok(None) };
        let (count, bytes) = self.room.fit(&rows, 0);
        if count < rows.num_rows() {
            self.group.push(rows.slice(0, count));
            self.waiting = Some(rows.slice(count, rows.num_rows() - count));
            return Ok(self.rest());
        }
        self.group.push(rows);
        self.room.rows -= count;
        self.room.bytes = self.room.bytes.saturating_sub(bytes);
        if self.room.rows == 0 || self.room.bytes == 0 {
            return Ok(self.rest());
        }
        if self.group.len() == MAX_PIECES {
            self.group = vec![flat::restore(&self.group, self.group[0].schema_ref())?];
        }
        Ok(None)
    }

    /// The last group, however small.
    pub fn rest(&mut self) -> Option<Vec<RecordBatch>> {
        self.room = self.limit;
        Some(std::mem::take(&mut self.group)).filter(|group| !group.is_empty())
    }
}
