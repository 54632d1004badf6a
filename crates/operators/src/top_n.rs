//! Drops rows that cannot be among the first few of their partition, before anything sorts them.
//!
//! It holds no rows: only, for each partition, the beginnings of the best keys so far. A row goes if
//! enough of those are strictly better than its own. Forgetting them is always safe, and is what it
//! does when it is refused memory, or drops too few rows to pay.

use std::collections::BinaryHeap;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::bits::set_offsets;
use pivotwell_runtime::prefetch::{AHEAD, prefetch};

use crate::aggregate::{Groups, Payoff};
use crate::join::Picker;
use crate::order_prefix::Prefixes;

/// With up to so many places, every partition gets room for all of them at once.
const FEW_PLACES: usize = 8;

pub struct TopNFilter {
    partition: Vec<usize>,
    types: Vec<DataType>,
    order: Vec<(usize, SortOptions)>,
    places: usize,
    groups: Groups,
    best: Best,
    payoff: Payoff,
    /// The rows that `payoff` is judging, and those of them that stayed.
    counts: (usize, usize),
    reservation: MemoryReservation,
}

/// The best prefixes of each partition, in one of two forms.
#[derive(Default)]
struct Best {
    /// For few places: each partition's, from the worst on. An empty place has the worst possible.
    listed: Vec<u128>,
    heaps: Vec<BinaryHeap<u128>>,
    in_heaps: usize,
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
        Some(Self {
            groups: Groups::new(&types)?,
            order: order.to_vec(),
            partition,
            types,
            places,
            best: Best::default(),
            payoff: Payoff::default(),
            counts: (0, 0),
            reservation,
        })
    }

    pub fn sift(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        if self.payoff.rests(batch.num_rows()) {
            return Ok(batch);
        }
        let (rows, mut found) = (batch.num_rows(), Vec::new());
        if !self.groups.find(batch.project(&self.partition)?.columns(), rows, &mut found)? {
            self.forget();
            return Ok(batch);
        }
        let keys = Prefixes::new(batch.columns(), &self.order, rows)?.of_rows;
        let staying = set_offsets(&match self.places {
            ..=FEW_PLACES => self.best.list(self.places, self.groups.len(), &found, &keys),
            _ => self.best.heap(self.places, self.groups.len(), &found, &keys),
        });
        self.counts = (self.counts.0 + rows, self.counts.1 + staying.len());
        // Until a partition has all of its places filled, no row of it can go.
        if self.counts.0 > 16 * self.places && self.payoff.gives_up(self.counts.0, self.counts.1) {
            self.counts = (0, 0);
            self.forget();
        } else if self
            .reservation
            .try_resize(self.groups.bytes_needed() + self.best.bytes_needed())
            .is_err()
        {
            self.forget();
        }
        if staying.is_empty() {
            return Ok(RecordBatch::new_empty(batch.schema()));
        }
        let picker = Picker::new(&staying, staying.len());
        let columns = batch.columns().iter().map(|column| picker.pick(column));
        Ok(batch_of(batch.schema(), columns.collect::<Result<_>>()?, staying.len())?)
    }

    fn forget(&mut self) {
        self.groups = Groups::new(&self.types).unwrap_or_default();
        self.best = Best::default();
        self.reservation.free();
    }
}

impl Best {
    /// Takes in `keys`, whose partitions are `found` among so many, and says which of them stay.
    fn list(
        &mut self,
        places: usize,
        count: usize,
        found: &[usize],
        keys: &[u128],
    ) -> BooleanBuffer {
        self.listed.resize(count * places, u128::MAX);
        for (row, (&group, &key)) in found.iter().zip(keys).enumerate() {
            prefetch(&self.listed, found.get(row + AHEAD).map_or(0, |later| later * places));
            let best = &mut self.listed[group * places..][..places];
            // Each place gets the middle one of its own, the next better one and the key.
            for at in 0..places {
                best[at] = best[at].min(key.max(best.get(at + 1).copied().unwrap_or(0)));
            }
        }
        BooleanBuffer::collect_bool(keys.len(), |row| keys[row] <= self.listed[found[row] * places])
    }

    fn heap(
        &mut self,
        places: usize,
        count: usize,
        found: &[usize],
        keys: &[u128],
    ) -> BooleanBuffer {
        self.heaps.resize_with(count, BinaryHeap::new);
        for (&group, &key) in found.iter().zip(keys) {
            let best = &mut self.heaps[group];
            if best.len() < places {
                self.in_heaps -= best.capacity();
                best.push(key);
                self.in_heaps += best.capacity();
            } else if let Some(mut worst) = best.peek_mut().filter(|worst| key < **worst) {
                *worst = key;
            }
        }
        let stays = |row: usize| self.heaps[found[row]].peek().is_some_and(|it| keys[row] <= *it);
        BooleanBuffer::collect_bool(keys.len(), stays)
    }

    /// What it holds, and room to grow.
    fn bytes_needed(&self) -> usize {
        let prefixes = self.listed.capacity() + self.listed.len() + self.in_heaps;
        2 * size_of_val(&self.heaps[..]) + prefixes * size_of::<u128>()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_key_stays_exactly_if_fewer_than_the_places_are_better() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for (places, take) in (1..=FEW_PLACES)
            .flat_map(|it| [(it, Best::list as fn(&mut _, _, _, &_, &_) -> _), (it, Best::heap)])
        {
            let (mut best, mut all) = (Best::default(), Vec::new());
            for _ in 0..20 {
                let mut draw =
                    || (random.random_range(0..9_usize), u128::MAX - random.random_range(0..40));
                let (found, keys): (Vec<_>, Vec<_>) = (0..15).map(|_| draw()).unzip();
                all.extend(found.iter().copied().zip(keys.iter().copied()));
                let better = |row: usize| {
                    all.iter().filter(|it| it.0 == found[row] && it.1 < keys[row]).count()
                };
                let staying: BooleanBuffer = take(&mut best, places, 9, &found[..], &keys[..]);
                assert!(staying.iter().eq((0..15).map(|row| better(row) < places)));
            }
        }
    }
}
