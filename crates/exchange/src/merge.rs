//! Regroups stretches of rows, tiny or huge, into groups of a good size, keeping their order.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;

use super::flat;
use super::packed::{Packed, Stretch};
use super::packer::Packer;
use super::size::Limit;
use super::unpack::unpack;

type Result<T> = std::result::Result<T, ArrowError>;

/// What operators are fed.
pub(super) const BATCH: Limit = Limit { rows: 8192, bytes: 2 << 20 };

/// What one frame carries.
pub(super) const PAGE: Limit = Limit { rows: 1 << 20, bytes: 256 << 10 };

/// Each stretch keeps a whole run, block or page alive, so this many are copied into one.
const MAX_BORROWED: usize = 64;

pub(super) struct Merger {
    limit: Limit,
    room: Limit,
    /// What so many of a stretch's first rows count for.
    measure: fn(&Stretch, usize) -> usize,
    group: Vec<Stretch>,
    /// So many of the group's first stretches are copies, which keep nothing else alive.
    copies: usize,
    waiting: VecDeque<Stretch>,
}

impl Merger {
    /// Makes groups to be unpacked.
    pub fn for_batches() -> Self {
        Self::new(BATCH, Stretch::unpacked_bytes)
    }

    /// Makes groups to be sent.
    pub fn for_pages() -> Self {
        Self::new(PAGE, |stretch, rows| {
            // Dictionaries must leave room for rows, however many columns have one.
            stretch.packed_bytes(rows) + stretch.overhead_bytes().min(PAGE.bytes / 2)
        })
    }

    fn new(limit: Limit, measure: fn(&Stretch, usize) -> usize) -> Self {
        Self { limit, room: limit, measure, group: Vec::new(), copies: 0, waiting: VecDeque::new() }
    }

    pub fn push(&mut self, stretches: impl IntoIterator<Item = Stretch>) {
        self.waiting.extend(stretches.into_iter().filter(|stretch| !stretch.rows.is_empty()));
    }

    /// A full group, or `None` if that needs more rows.
    pub fn pop(&mut self) -> Result<Option<Vec<Stretch>>> {
        while let Some(mut next) = self.waiting.pop_front() {
            let (count, bytes) = self.room.fit(next.rows.len(), |rows| (self.measure)(&next, rows));
            if count < next.rows.len() {
                self.group.push(next.split_to(count));
                self.waiting.push_front(next);
                return Ok(self.rest());
            }
            self.group.push(next);
            self.room.rows -= count;
            self.room.bytes = self.room.bytes.saturating_sub(bytes);
            let borrowed = &self.group[self.copies..];
            let is_crowded = borrowed.len() == MAX_BORROWED;
            if self.room.rows == 0 || self.room.bytes == 0 || is_crowded && !fit_a_batch(borrowed) {
                return Ok(self.rest());
            } else if is_crowded {
                self.let_go()?;
            }
        }
        Ok(None)
    }

    pub fn is_half_full(&self) -> bool {
        self.room.bytes <= self.limit.bytes / 2
    }

    /// Copies the rows of the unfinished group, so that their runs can be freed while it waits.
    pub fn let_go(&mut self) -> Result<()> {
        if self.copies < self.group.len() {
            let copy = rewrite(&self.group.split_off(self.copies), Ok)?;
            self.group.push(copy);
            self.copies += 1;
        }
        Ok(())
    }

    /// The last group, however small. To be called only after [`Self::pop`] has returned `None`.
    pub fn rest(&mut self) -> Option<Vec<Stretch>> {
        (self.room, self.copies) = (self.limit, 0);
        Some(std::mem::take(&mut self.group)).filter(|group| !group.is_empty())
    }
}

fn fit_a_batch(stretches: &[Stretch]) -> bool {
    stretches.iter().map(|it| it.rows.len()).sum::<usize>() <= BATCH.rows
        && stretches.iter().map(|it| it.unpacked_bytes(it.rows.len())).sum::<usize>() <= BATCH.bytes
}

/// Packs a page's stretches anew as one, if headers and dictionaries would take over a byte a value.
pub(super) fn without_overhead(stretches: Vec<Stretch>) -> Result<Vec<Stretch>> {
    let values: usize = stretches.iter().map(|it| it.rows.len() * it.columns.len()).sum();
    let overhead: usize = stretches.iter().map(Stretch::overhead_bytes).sum();
    let is_minimal = matches!(&stretches[..], [only] if only.rows.len() == only.packed().rows);
    if overhead <= values || is_minimal || !fit_a_batch(&stretches) {
        return Ok(stretches);
    }
    Ok(vec![rewrite(&stretches, Ok)?])
}

/// Unpacks `stretches`, and makes one of what `change` leaves. It is plain if they all were.
pub(super) fn rewrite(
    stretches: &[Stretch],
    change: impl FnOnce(RecordBatch) -> Result<RecordBatch>,
) -> Result<Stretch> {
    let flat = stretches[0].packed().schema.project(&stretches[0].columns)?;
    if stretches.iter().all(|stretch| stretch.packed().is_plain()) {
        return Ok(Packed::plain(change(unpack(stretches, &Arc::new(flat))?)?).into());
    }
    let rows = change(unpack(stretches, &flat::viewed_schema(&flat))?)?;
    Ok(Packer::pack_batch(&rows, stretches[0].bucketing())?.into())
}
