//! The build side, indexed by key.
//!
//! Rows with the same key form a group, which is named by its first row. When every group has one
//! row, that name is the answer to a lookup. Otherwise the groups' rows are listed one group after
//! another, so that no chain is ever followed.

use std::any::Any;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, resources_err};
use datafusion::execution::SendableRecordBatchStream;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Failure, Join, JoinKey, Rows, Side, Size};
use tokio::sync::OnceCell;

use super::NO_ROW;
use super::batches::{Measured, concat_releasing, memory_of};
use super::candidates::Pairs;
use super::collector::Collector;
use super::keys::{KeyColumns, retain_equal};
use super::packing::Packing;
use super::slots::{Buckets, Ranks, Slots};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::pace::Pace;

/// The most that a row adds to its own bytes, at the height of building.
pub(super) const OVERHEAD_PER_ROW: usize = 36;

/// What a small table may take beyond that, to be faster.
const OVERHEAD_PER_TABLE: usize = 1 << 19;

pub(super) const MAX_ROWS: usize = 1 << 31;

/// Rows are indexed so many at a time.
const STRIDE: usize = 8192;

/// The code of a hashed row that can match nothing.
const UNMATCHABLE: u64 = u64::MAX;

/// A whole build side in memory. It never changes, and holds nothing of any one task's.
pub struct JoinTable {
    pub(super) rows: Measured,
    key_columns: KeyColumns,
    /// The key columns' canonical values.
    keys: Vec<ArrayRef>,
    /// `None` if codes are hashes, so that keys must be compared as well.
    packing: Option<Packing>,
    slots: Slots,
    groups: Option<Groups>,
    /// Some group holds different keys, whose hashes collided.
    mixed: bool,
    /// The same rows by other keys. Each is built once, by the first task that asks for it.
    indexes: Mutex<Vec<(KeyColumns, Arc<OnceCell<Index>>)>>,
}

type Index = (Arc<JoinTable>, Grant);
type Grant = Box<dyn Any + Send + Sync>;

/// Reserves memory for as long as its answer is kept, without waiting, or says how much is free.
pub type Granter = Arc<dyn Fn(Bytes) -> Result<Grant, Bytes> + Send + Sync>;

/// The group that row `r` names is `members[starts[r]..starts[r + 1]]`.
pub(super) struct Groups {
    starts: Vec<u32>,
    pub members: Vec<u32>,
}

impl JoinTable {
    /// The memory to reserve before building from a side of this size.
    pub fn memory_needed(side: Size) -> Bytes {
        Bytes(side.bytes.0 + side.rows.0 * OVERHEAD_PER_ROW as u64 + OVERHEAD_PER_TABLE as u64)
    }

    /// Reads all of `side`, and reserves nothing. It can be dropped at any moment.
    pub async fn build(keys: &[JoinKey], side: SendableRecordBatchStream) -> Result<Self> {
        let schema = side.schema();
        let key_columns = KeyColumns::new(keys, Side::Build, &schema)?;
        let mut collector = Collector::new(side, STRIDE, None);
        let mut chunks = Vec::new();
        while let Some(chunk) = collector.next().await? {
            chunks.push(chunk);
        }
        Self::from_chunks(schema, key_columns, chunks).await
    }

    /// What it holds now that it is built, which is usually well below [`Self::memory_needed`].
    pub fn memory(&self) -> Bytes {
        let is_copy = |key: &&ArrayRef| {
            !self.rows.batch.columns().iter().any(|column| Arc::ptr_eq(column, key))
        };
        let copies: usize = self.keys.iter().filter(is_copy).map(|key| memory_of(key)).sum();
        let groups = self.groups.as_ref().map_or(0, |it| it.starts.len() + it.members.len());
        let index = self.slots.memory() + groups * size_of::<u32>();
        Bytes((self.rows.memory() + copies + index) as u64)
    }

    pub fn schema(&self) -> SchemaRef {
        self.rows.batch.schema()
    }

    pub(super) fn is_keyed_by(&self, keys: &[JoinKey]) -> bool {
        KeyColumns::new(keys, Side::Build, &self.schema()).is_ok_and(|it| it == self.key_columns)
    }

    pub(super) async fn from_chunks(
        schema: SchemaRef,
        key_columns: KeyColumns,
        chunks: Vec<RecordBatch>,
    ) -> Result<Self> {
        let batch = concat_releasing(schema, chunks, &mut Pace::new()).await?;
        Self::from_batch(key_columns, batch).await
    }

    /// Its rows by the keys of `join`, which need not be those that it was built for.
    pub(super) async fn indexed_for(
        self: &Arc<Self>,
        join: &Join,
        granter: &Granter,
    ) -> Result<Arc<Self>> {
        let key_columns = KeyColumns::new(&join.keys, Side::Build, &self.schema())?;
        if key_columns == self.key_columns {
            return Ok(self.clone());
        }
        let cell = {
            let mut indexes = self.indexes.lock();
            let known = indexes.iter().position(|index| index.0 == key_columns);
            let at = known.unwrap_or_else(|| {
                indexes.push((key_columns.clone(), Arc::default()));
                indexes.len() - 1
            });
            indexes[at].1.clone()
        };
        let build = || async {
            // The rows are shared, but a key column may have to be copied into a canonical form.
            let keys =
                key_columns.positions.iter().map(|&at| memory_of(self.rows.batch.column(at)));
            let size =
                Size { rows: Rows(self.len() as u64), bytes: Bytes(keys.sum::<usize>() as u64) };
            let needed = Self::memory_needed(size);
            let refusal = |available| raise(Failure::Refused { join: join.id, needed, available });
            let grant = granter(needed).map_err(refusal)?;
            let table = Self::from_batch(key_columns.clone(), self.rows.batch.clone()).await?;
            Result::<Index>::Ok((Arc::new(table), grant))
        };
        Ok(cell.get_or_try_init(build).await?.0.clone())
    }

    async fn from_batch(key_columns: KeyColumns, batch: RecordBatch) -> Result<Self> {
        let mut pace = Pace::new();
        let rows = batch.num_rows();
        if rows > MAX_ROWS {
            return resources_err!("a join table cannot hold {rows} rows");
        }
        let keys = key_columns.values(&batch)?;
        let packing = Packing::of_columns(&keys, &key_columns.null_safe)
            .filter(|packing| Buckets::holds_whole(packing.space(), rows));
        let slots = empty_slots(packing.as_ref(), &keys, rows, &mut pace).await;
        let rows = Measured::new(batch);
        let (groups, mixed, indexes) = Default::default();
        let mut table = Self { rows, key_columns, keys, packing, slots, groups, mixed, indexes };
        table.index(&mut pace).await?;
        Ok(table)
    }

    async fn index(&mut self, pace: &mut Pace) -> Result<()> {
        let mut group_of_row = Vec::with_capacity(self.len());
        let mut codes = Vec::new();
        let mut unique = true;
        for stride in strides(self.len()) {
            self.encode(&slice(&self.keys, &stride), stride.len(), &mut codes)?;
            let skipped = self.packing.as_ref().map_or(UNMATCHABLE, Packing::space);
            let batch = self.rows.batch.slice(stride.start, stride.len());
            if self.packing.is_none()
                && let Some(matchable) = self.key_columns.matchable(&batch)
            {
                (!matchable.inner()).set_indices().for_each(|row| codes[row] = UNMATCHABLE);
            }
            self.slots.insert(&codes, skipped, stride.start as u32, &mut group_of_row);

            let joiners = || {
                let groups = group_of_row[stride.clone()].iter().copied();
                (stride.start as u32..).zip(groups).filter(|(row, group)| group < row)
            };
            unique = unique && joiners().next().is_none();
            if self.packing.is_none() && !unique {
                let (probe, build) = joiners().unzip();
                let mut pairs = Pairs { probe, build };
                let expected = pairs.len();
                retain_equal(&self.keys, &self.keys, &mut pairs)?;
                self.mixed |= pairs.len() < expected;
            }
            pace.tick().await;
        }
        if !unique {
            self.groups = Some(Groups::new(&group_of_row, pace).await);
        }
        Ok(())
    }

    fn encode(&self, keys: &[ArrayRef], rows: usize, codes: &mut Vec<u64>) -> Result<()> {
        match &self.packing {
            Some(packing) => packing.encode(keys, rows, codes),
            None => {
                hash_rows(keys, rows, codes)?;
                codes.iter_mut().for_each(|code| *code >>= 1);
            }
        }
        Ok(())
    }

    pub(super) fn len(&self) -> usize {
        self.rows.batch.num_rows()
    }

    /// `None` if no two rows have the same key.
    pub(super) fn groups(&self) -> Option<&Groups> {
        self.groups.as_ref()
    }

    /// If so, a group's rows are only candidates, and need [`Self::retain_equal`].
    pub(super) fn is_mixed(&self) -> bool {
        self.mixed
    }

    /// Each probe row that has a group, in order, paired with the group's first row.
    pub(super) fn lookup(&self, keys: &[ArrayRef], rows: usize) -> Result<Pairs> {
        let mut codes = Vec::new();
        self.encode(keys, rows, &mut codes)?;
        let mut hits = self.slots.find(&codes);
        if self.packing.is_none() && !self.mixed {
            self.retain_equal(keys, &mut hits)?;
        }
        Ok(hits)
    }

    /// A row with a NULL that rules out a match is in no group, so here NULL may equal NULL.
    pub(super) fn retain_equal(&self, keys: &[ArrayRef], pairs: &mut Pairs) -> Result<()> {
        retain_equal(keys, &self.keys, pairs)
    }
}

impl fmt::Debug for JoinTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let layout = match (&self.slots, &self.packing) {
            (Slots::Direct(_), _) => "direct",
            (Slots::Ranked(..), _) => "ranked",
            (Slots::Hashed(_), Some(_)) => "packed",
            (Slots::Hashed(_), None) if self.mixed => "mixed",
            (Slots::Hashed(_), None) => "hashed",
        };
        write!(f, "a {layout} table of {} rows", self.len())
    }
}

impl Groups {
    async fn new(group_of_row: &[u32], pace: &mut Pace) -> Self {
        // Each entry is a group's count, then its end, and after filling backwards its start.
        let mut starts = vec![0u32; group_of_row.len() + 1];
        for groups in group_of_row.chunks(STRIDE) {
            for &group in groups.iter().filter(|&&group| group != NO_ROW) {
                starts[group as usize] += 1;
            }
            pace.tick().await;
        }
        let mut total = 0;
        for entry in &mut starts {
            total += *entry;
            *entry = total;
        }
        let mut members = vec![0; total as usize];
        for stride in strides(group_of_row.len()).rev() {
            for row in stride.rev().filter(|&row| group_of_row[row] != NO_ROW) {
                let start = &mut starts[group_of_row[row] as usize];
                *start -= 1;
                members[*start as usize] = row as u32;
            }
            pace.tick().await;
        }
        Self { starts, members }
    }

    /// Where a group's rows are in `members`.
    #[inline(always)]
    pub fn span(&self, group: u32) -> Range<u32> {
        self.starts[group as usize]..self.starts[group as usize + 1]
    }

    pub fn members_at(&self, span: Range<u32>) -> &[u32] {
        &self.members[span.start as usize..span.end as usize]
    }
}

async fn empty_slots(
    packing: Option<&Packing>,
    keys: &[ArrayRef],
    rows: usize,
    pace: &mut Pace,
) -> Slots {
    match packing {
        Some(packing) if Slots::suits_direct(packing.space(), rows) => {
            Slots::direct(packing.space())
        }
        Some(packing) if Slots::suits_ranked(packing.space(), rows) => {
            let (mut ranks, mut codes) = (Ranks::new(packing.space()), Vec::new());
            for stride in strides(rows) {
                packing.encode(&slice(keys, &stride), stride.len(), &mut codes);
                ranks.add(&codes, packing.space());
                pace.tick().await;
            }
            Slots::ranked(ranks)
        }
        _ => Slots::Hashed(Buckets::new(rows)),
    }
}

fn strides(rows: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..rows).step_by(STRIDE).map(move |start| start..rows.min(start + STRIDE))
}

fn slice(columns: &[ArrayRef], rows: &Range<usize>) -> Vec<ArrayRef> {
    columns.iter().map(|column| column.slice(rows.start, rows.len())).collect()
}
