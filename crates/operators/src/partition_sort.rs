//! Brings the rows of each partition together and in order, with no order among the partitions.
//!
//! That is all that a window needs, and far less work than a sort by all its keys. Partitions are
//! numbered as an aggregate's groups are, their rows are counted into place, and each is then sorted
//! by itself, by [prefixes](crate::order_prefix). It declines what a sort does better.

use std::ops::Range;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, concat_batches};
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::exec::Batches;
use pivotwell_runtime::gather::gather;
use pivotwell_runtime::pace::Pace;

use crate::aggregate::Groups;
use crate::join::groups::{Groups as Members, Membership};
use crate::join::{Picker, Widths, shed_strings};
use crate::order_prefix::Prefixes;

/// A partition is sorted and evaluated without giving up the thread.
const LARGEST_PARTITION: usize = 1 << 18;
/// The same where prefixes may tie, since rows are then compared slowly.
const LARGEST_PARTITION_WITH_TIES: usize = 1 << 14;
const WIDEST_ROW_BYTES: usize = 1 << 10;
/// For a row's prefix, its partition and its place.
const BYTES_A_ROW: usize = 48;
/// For a row of the partitions at hand: its entry while it is sorted, and the caller's work.
const WORKSPACE_BYTES_A_ROW: usize = 256;

/// Columns are given by position.
#[derive(Clone)]
pub struct PartitionSort {
    pub partition: Vec<usize>,
    pub order: Vec<(usize, SortOptions)>,
    /// A row may be left out if so many of its partition come strictly before it.
    pub places: Option<usize>,
    /// Fewer rows are declined.
    pub fewest_rows: usize,
}

pub enum Collected {
    Rows(Box<UnsortedPartitions>),
    /// All of the input, as it came.
    Declined(Batches),
}

pub struct UnsortedPartitions {
    rows: RecordBatch,
    members: Members,
    /// Those that have yet to be given out.
    partitions: Range<u32>,
    prefixes: Vec<u128>,
    /// Unless the prefixes are whole keys.
    comparator: Option<LexicographicalComparator>,
    places: usize,
    _reservation: MemoryReservation,
}

/// Whole partitions, each in order.
pub struct SortedPartitions {
    pub rows: RecordBatch,
    pub partitions: Vec<Range<usize>>,
    /// By row, whether it begins its partition or has another key than the row before it.
    pub begins_peers: Vec<bool>,
}

impl PartitionSort {
    /// Whether it knows the types of its keys.
    pub fn suits(&self, schema: &Schema) -> bool {
        let is_flat = |key: &(usize, _)| !schema.field(key.0).data_type().is_nested();
        !self.partition.is_empty()
            && self.numbering(schema).is_some()
            && self.order.iter().all(is_flat)
    }

    fn numbering(&self, schema: &Schema) -> Option<Groups> {
        Groups::new(&Vec::from_iter(
            self.partition.iter().map(|&at| schema.field(at).data_type().clone()),
        ))
    }

    pub async fn collect(
        &self,
        mut input: SendableRecordBatchStream,
        reservation: MemoryReservation,
    ) -> Result<Collected> {
        let schema = input.schema();
        let mut numbering = self.numbering(&schema).unwrap_or_default();
        let (mut held, mut held_bytes, mut rows) = (Vec::new(), 0, 0);
        let (mut parts, mut found) = (Vec::new(), Vec::new());
        while let Some(batch) = input.try_next().await? {
            let keys = Vec::from_iter(self.partition.iter().map(|&at| batch.column(at).clone()));
            let suits = batch.num_rows() == 0
                || Widths::new(batch.columns(), 0).widest() <= WIDEST_ROW_BYTES
                    && numbering.find(&keys, batch.num_rows(), &mut found)?;
            if batch.num_rows() > 0 {
                let groups = found.iter().map(|&group| group as u32).collect();
                parts.push(Membership::Listed { first_row: rows as u32, groups });
            }
            (rows, held_bytes) =
                (rows + batch.num_rows(), held_bytes + batch.get_array_memory_size());
            held.push(batch);
            // Twice, to be concatenated, or so that a sort that takes over has room.
            let needed = 2 * held_bytes + rows * BYTES_A_ROW + numbering.bytes_needed();
            if !suits || rows > i32::MAX as usize || reservation.try_resize(needed).is_err() {
                return Ok(Collected::Declined(released(held, reservation).chain(input).boxed()));
            }
        }
        let count = std::mem::take(&mut numbering).len() as u32;
        let members = if rows < self.fewest_rows { None } else { Members::new(&parts, rows).await };
        let Some(members) = members else {
            return Ok(Collected::Declined(released(held, reservation)));
        };
        drop(parts);

        let are_whole = Prefixes::new(held[0].slice(0, 0).columns(), &self.order, 0)?.are_whole;
        let largest = (0..count).map(|it| members.span(it).len()).max().unwrap_or(0);
        if largest > if are_whole { LARGEST_PARTITION } else { LARGEST_PARTITION_WITH_TIES }
            || reservation.try_grow(largest * WORKSPACE_BYTES_A_ROW).is_err()
        {
            return Ok(Collected::Declined(released(held, reservation)));
        }
        let (mut prefixes, mut pace) = (Vec::with_capacity(rows), Pace::new());
        for batch in &held {
            prefixes.extend(Prefixes::new(batch.columns(), &self.order, batch.num_rows())?.of_rows);
            pace.tick().await;
        }
        let rows = concat_batches(&schema, &held)?;
        let key = |&(at, options): &(usize, _)| SortColumn {
            values: rows.column(at).clone(),
            options: Some(options),
        };
        let keys = Vec::from_iter(self.order.iter().map(key));
        Ok(Collected::Rows(Box::new(UnsortedPartitions {
            comparator: (!are_whole)
                .then(|| LexicographicalComparator::try_new(&keys))
                .transpose()?,
            places: self.places.unwrap_or(usize::MAX).max(1),
            partitions: 0..count,
            _reservation: reservation,
            rows,
            members,
            prefixes,
        })))
    }
}

/// Gives each batch's memory back as it is taken.
fn released(held: Vec<RecordBatch>, reservation: MemoryReservation) -> Batches {
    let bytes: usize = held.iter().map(RecordBatch::get_array_memory_size).sum();
    reservation.resize(bytes.min(reservation.size()));
    let release = move |batch: RecordBatch| {
        reservation.shrink(batch.get_array_memory_size().min(reservation.size()));
        Ok(batch)
    };
    stream::iter(held).map(release).boxed()
}

impl UnsortedPartitions {
    /// As many partitions as have at `most` so many rows, or else one.
    pub fn next(&mut self, most: usize) -> Result<Option<SortedPartitions>> {
        let Some(first) = self.partitions.next() else { return Ok(None) };
        let start = self.members.span(first).start;
        let fits = |&partition: &u32| (self.members.span(partition).end - start) as usize <= most;
        let last = self.partitions.clone().take_while(fits).last().unwrap_or(first);
        self.partitions.start = last + 1;

        let members = self.members.members_at(start..self.members.span(last).end);
        let prefixes = gather(&self.prefixes, members, |prefix| prefix);
        let mut entries = Vec::from_iter(prefixes.into_iter().zip(members.iter().copied()));
        let (mut order, mut begins_peers) = (Vec::with_capacity(entries.len()), Vec::new());
        let partitions = (first..=last).map(|partition| {
            let (span, before) = (self.members.span(partition), order.len());
            let own = &mut entries[(span.start - start) as usize..(span.end - start) as usize];
            self.sort(own, &mut order, &mut begins_peers);
            before..order.len()
        });
        let partitions = partitions.collect();
        let picker = Picker::Scattered { rows: &order, present: None };
        let pick = |column: &ArrayRef| Ok(shed_strings(picker.pick(column)?, 4.0));
        let columns = self.rows.columns().iter().map(pick).collect::<Result<_>>()?;
        let rows = batch_of(self.rows.schema(), columns, order.len())?;
        Ok(Some(SortedPartitions { rows, partitions, begins_peers }))
    }

    /// Appends the wanted rows of one partition to `order`.
    fn sort(
        &self,
        entries: &mut [(u128, u32)],
        order: &mut Vec<u32>,
        begins_peers: &mut Vec<bool>,
    ) {
        let end = order.len().saturating_add(self.places);
        entries.sort_unstable();
        for ties in entries.chunk_by_mut(|a, b| a.0 == b.0) {
            if order.len() >= end {
                return;
            }
            begins_peers.push(true);
            match self.comparator.as_ref().filter(|_| ties.len() > 1) {
                None => begins_peers.resize(order.len() + ties.len(), false),
                Some(keys) => {
                    let compare = |a: &(_, u32), b: &(_, u32)| keys.compare(a.1 as _, b.1 as _);
                    ties.sort_by(compare);
                    begins_peers.extend(ties.array_windows().map(|[a, b]| compare(a, b).is_ne()));
                }
            }
            order.extend(ties.iter().map(|entry| entry.1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{AsArray, UInt32Array};
    use arrow::compute::take_record_batch;
    use arrow::datatypes::UInt32Type;
    use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryConsumer, MemoryPool};
    use pivotwell_runtime::exec::HeldRows;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::order_prefix::tests::{comparator, random_column, random_order};

    const ROWS: usize = 300;

    #[tokio::test]
    async fn partitions_come_whole_and_in_order_or_the_input_comes_back() {
        let mut outcomes = [0; 2];
        for seed in 0..1500 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut columns = Vec::from_iter((0..5).map(|_| random_column(random, ROWS)));
            columns.push(Arc::new(UInt32Array::from_iter_values(0..ROWS as u32)));
            let all =
                RecordBatch::try_from_iter((0..).map(|it| format!("c{it}")).zip(columns)).unwrap();
            let sort = PartitionSort {
                partition: (3..4 + seed as usize % 2).collect(),
                order: random_order(random, seed as usize / 2 % 4),
                places: random.random_bool(0.3).then(|| random.random_range(1..4)),
                fewest_rows: 1,
            };
            if !sort.suits(all.schema_ref()) {
                continue;
            }
            let batches = vec![all.slice(0, 100), all.slice(100, 0), all.slice(100, 200)];
            let input = HeldRows { schema: all.schema(), batches: batches.clone() }.into_stream();
            let bytes =
                if random.random_bool(0.1) { random.random_range(0..200_000) } else { 1 << 30 };
            let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(bytes));
            match sort.collect(input, MemoryConsumer::new("").register(&pool)).await.unwrap() {
                Collected::Declined(rows) => {
                    assert_eq!(rows.try_collect::<Vec<_>>().await.unwrap(), batches);
                    outcomes[0] += 1;
                }
                Collected::Rows(rows) => {
                    check(&sort, &all, *rows, seed);
                    outcomes[1] += 1;
                }
            }
            assert_eq!(pool.reserved(), 0);
        }
        assert!(outcomes[0] > 30 && outcomes[1] > 1000, "{outcomes:?}");
    }

    fn check(sort: &PartitionSort, all: &RecordBatch, mut rows: UnsortedPartitions, seed: u64) {
        let partition = Vec::from_iter(sort.partition.iter().map(|&at| (at, Default::default())));
        let [partitions, keys] = [&partition, &sort.order].map(|it| comparator(all.columns(), it));
        let mut seen = 0;
        while let Some(sorted) = rows.next(40).unwrap() {
            assert!(sorted.rows == take_record_batch(all, sorted.rows.column(5)).unwrap());
            let ids = sorted.rows.column(5).as_primitive::<UInt32Type>().values();
            for range in sorted.partitions {
                let found = Vec::from_iter(ids[range.clone()].iter().map(|&id| id as usize));
                let mut expected = Vec::from_iter(
                    (0..ROWS).filter(|&it| partitions.compare(it, found[0]).is_eq()),
                );
                expected.sort_by(|&a, &b| keys.compare(a, b));
                assert!(expected.starts_with(&found), "seed {seed}");
                if let Some(&dropped) = expected.get(found.len()) {
                    assert!(keys.compare(found[sort.places.unwrap() - 1], dropped).is_lt());
                }
                let begins = |at: usize| at == 0 || keys.compare(found[at - 1], found[at]).is_ne();
                assert!((0..found.len()).map(begins).eq(sorted.begins_peers[range].to_vec()));
                seen += expected.len();
            }
        }
        assert_eq!(seen, ROWS, "seed {seed}");
    }
}
