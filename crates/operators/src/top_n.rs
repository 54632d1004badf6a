//! Drops rows that cannot be among the first few of their partition, before anything sorts them.
//!
//! It holds no rows: only, for each partition, the beginnings of the best keys so far. A row goes if
//! enough of those are strictly better than its own. Forgetting them is always safe, and is what it
//! does when it is refused memory, or drops too few rows to pay.

use std::collections::BinaryHeap;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, filter_record_batch};
use arrow::datatypes::{DataType, Schema};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;

use crate::aggregate::{Groups, Payoff};

/// The first bytes of a key. If one is less than another, so is its key.
type Prefix = [u128; 2];

pub struct TopNFilter {
    partition: Vec<usize>,
    types: Vec<DataType>,
    order: Vec<usize>,
    converter: RowConverter,
    places: usize,
    groups: Groups,
    /// By partition, with the worst on top.
    best: Vec<BinaryHeap<Prefix>>,
    prefixes: usize,
    payoff: Payoff,
    /// The rows that `payoff` is judging, and those of them that stayed.
    counts: (usize, usize),
    reservation: MemoryReservation,
}

impl TopNFilter {
    /// Columns are given by position. `None` if their types are not among those that it knows.
    pub fn new(
        schema: &Schema,
        partition: Vec<usize>,
        order: &[(usize, SortOptions)],
        places: usize,
        reservation: MemoryReservation,
    ) -> Option<Self> {
        let type_of = |at: usize| schema.field(at).data_type().clone();
        if order.is_empty() || order.iter().any(|key| type_of(key.0).is_nested()) {
            return None;
        }
        let types: Vec<_> = partition.iter().copied().map(type_of).collect();
        let fields = order.iter().map(|key| SortField::new_with_options(type_of(key.0), key.1));
        Some(Self {
            converter: RowConverter::new(fields.collect()).ok()?,
            groups: Groups::new(&types)?,
            order: order.iter().map(|key| key.0).collect(),
            partition,
            types,
            places,
            best: Vec::new(),
            prefixes: 0,
            payoff: Payoff::default(),
            counts: (0, 0),
            reservation,
        })
    }

    pub fn sift(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        if self.payoff.rests(batch.num_rows()) {
            return Ok(batch);
        }
        let columns = |at: &[usize]| -> Vec<ArrayRef> {
            at.iter().map(|&at| batch.column(at).clone()).collect()
        };
        let mut found = Vec::new();
        if !self.groups.find(&columns(&self.partition), batch.num_rows(), &mut found)? {
            self.forget();
            return Ok(batch);
        }
        self.best.resize_with(self.groups.len(), BinaryHeap::new);
        let keys = self.converter.convert_columns(&columns(&self.order))?;
        let keys: Vec<Prefix> = keys.iter().map(|key| prefix(key.data())).collect();
        for (&group, &key) in found.iter().zip(&keys) {
            let best = &mut self.best[group];
            if best.len() < self.places {
                self.prefixes -= best.capacity();
                best.push(key);
                self.prefixes += best.capacity();
            } else if let Some(mut worst) = best.peek_mut().filter(|worst| key < **worst) {
                *worst = key;
            }
        }
        let stays = |row: usize| self.best[found[row]].peek().is_some_and(|it| keys[row] <= *it);
        let staying = BooleanArray::from(BooleanBuffer::collect_bool(keys.len(), stays));
        let heaps = 2 * size_of_val(&self.best[..]) + self.prefixes * size_of::<Prefix>();
        self.counts = (self.counts.0 + staying.len(), self.counts.1 + staying.true_count());
        // Until a partition has all of its places filled, no row of it can go.
        if self.counts.0 > 16 * self.places && self.payoff.gives_up(self.counts.0, self.counts.1) {
            self.counts = (0, 0);
            self.forget();
        } else if self.reservation.try_resize(self.groups.bytes_needed() + heaps).is_err() {
            self.forget();
        }
        Ok(filter_record_batch(&batch, &staying)?)
    }

    fn forget(&mut self) {
        self.groups = Groups::new(&self.types).unwrap_or_default();
        (self.best, self.prefixes) = (Vec::new(), 0);
        self.reservation.free();
    }
}

fn prefix(key: &[u8]) -> Prefix {
    let (mut bytes, length) = ([[0; 16]; 2], key.len().min(size_of::<Prefix>()));
    bytes.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
    bytes.map(u128::from_be_bytes)
}
