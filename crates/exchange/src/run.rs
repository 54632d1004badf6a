//! A run: flat rows in bucket order or key order, in which any selection is one stretch.

use std::ops::Range;

use arrow::array::{BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use pivotwell_protocol::{BUCKETS, Selection, SortBoundary};
use serde::{Deserialize, Serialize};

use super::flat;
use super::keys::KeyOrder;
use super::packed::Packed;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::hash::hash_rows;

pub(super) struct Run {
    pub rows: Packed,
    pub index: BucketIndex,
}

/// Each bucket that has rows, in order, with the position after its last one.
#[derive(Serialize, Deserialize)]
pub(super) struct BucketIndex(Vec<(u16, u32)>);

impl BucketIndex {
    /// All rows in bucket 0.
    pub fn single(rows: usize) -> Self {
        Self(vec![(0, rows as u32)])
    }

    /// A stable counting sort. Returns the index, and the rows' positions in bucket order.
    pub fn sort(buckets: &[u16]) -> (Self, Vec<u32>) {
        let mut next = [0u32; BUCKETS as usize];
        buckets.iter().for_each(|&bucket| next[usize::from(bucket % BUCKETS)] += 1);
        let (mut index, mut end) = (Vec::new(), 0);
        for (bucket, slot) in (0..).zip(&mut next).filter(|(_, count)| **count > 0) {
            end += std::mem::replace(slot, end);
            index.push((bucket, end));
        }
        index.shrink_to_fit();
        let mut order = vec![0; buckets.len()];
        for (row, &bucket) in (0..).zip(buckets) {
            let slot = &mut next[usize::from(bucket % BUCKETS)];
            order[*slot as usize] = row;
            *slot += 1;
        }
        (Self(index), order)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u16, Range<usize>)> {
        self.0.iter().scan(0, |start, &(bucket, end)| {
            Some((bucket, std::mem::replace(start, end as usize)..end as usize))
        })
    }

    /// From the first bucket to just after the last.
    pub fn buckets(&self) -> Range<u16> {
        self.0.first().map_or(0, |first| first.0)..self.0.last().map_or(0, |last| last.0 + 1)
    }

    fn rows_of(&self, buckets: &Range<u16>) -> Range<usize> {
        let rows_below = |bucket| {
            let below = &self.0[..self.0.partition_point(|&(own, _)| own < bucket)];
            below.last().map_or(0, |&(_, end)| end as usize)
        };
        rows_below(buckets.start)..rows_below(buckets.end)
    }

    /// `rows` must not be empty.
    pub fn slice(&self, rows: &Range<usize>) -> Self {
        let first = self.0.partition_point(|&(_, end)| end as usize <= rows.start);
        let last = self.0.partition_point(|&(_, end)| (end as usize) < rows.end);
        let clip = |end: u32| end.min(rows.end as u32) - rows.start as u32;
        Self(self.0[first..=last].iter().map(|&(bucket, end)| (bucket, clip(end))).collect())
    }
}

impl Run {
    /// Joins `batches`, with their rows in `order` if there is one.
    pub fn gather(
        schema: &SchemaRef,
        batches: Vec<RecordBatch>,
        order: Option<Vec<u32>>,
        index: BucketIndex,
    ) -> Result<Self> {
        let count = batches.iter().map(RecordBatch::num_rows).sum();
        let order = order.map(UInt32Array::from);
        let mut batches: Vec<_> =
            batches.into_iter().map(|b| b.into_parts().1.into_iter()).collect();
        let mut columns = Vec::new();
        // Each column's pieces are freed as soon as it is done.
        for _ in schema.fields() {
            let pieces: Vec<_> = batches.iter_mut().filter_map(Iterator::next).collect();
            let column = flat::copy(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
            drop(pieces);
            columns.push(match &order {
                Some(order) => flat::reorder(&column, order)?,
                None => column,
            });
        }
        Ok(Self { rows: Packed::plain(batch_of(schema.clone(), columns, count)?), index })
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes() + size_of_val(self.index.0.as_slice())
    }

    /// Where the selected rows lie. Of a selection by shares, only some of these are wanted.
    /// A sorted run is plain.
    pub fn locate(&self, selection: &Selection, order: Option<&KeyOrder>) -> Result<Range<usize>> {
        let rows = match selection {
            Selection::Buckets(buckets) | Selection::Shares { buckets, .. } => {
                self.index.rows_of(buckets)
            }
            Selection::Keys { from, to } => {
                let rows_below = |boundary: &Option<SortBoundary>, unbounded| -> Result<usize> {
                    let Some(boundary) = boundary else { return Ok(unbounded) };
                    let unsorted = || internal_datafusion_err!("keys asked of an unsorted output");
                    Ok(order.ok_or_else(unsorted)?.rows_below(&self.rows.plain, boundary)?)
                };
                rows_below(from, 0)?..rows_below(to, self.rows.rows())?
            }
        };
        Ok(rows.start..rows.end.max(rows.start))
    }
}

/// The `columns` of those `rows` whose hash, divided by `of`, leaves a remainder in `shares`.
pub(super) fn share(
    rows: &RecordBatch,
    columns: &[usize],
    shares: &Range<u32>,
    of: u32,
) -> Result<RecordBatch> {
    let mut hashes = Vec::new();
    hash_rows(rows.columns(), rows.num_rows(), &mut hashes)?;
    let of = u64::from(of.max(1));
    let wanted: Vec<_> = hashes.iter().map(|hash| shares.contains(&((hash % of) as u32))).collect();
    Ok(filter_record_batch(&rows.project(columns)?, &BooleanArray::from(wanted))?)
}
