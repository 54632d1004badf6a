//! The build side, indexed by key.
//!
//! Rows with the same key form a group, which is named by its first row. When every group has one
//! row, that name is the answer to a lookup. Otherwise the groups' rows are listed one group after
//! another, so that no chain is ever followed.

use std::any::Any;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::execution::SendableRecordBatchStream;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Failure, Join, JoinKey, Rows, Side, Size};
use tokio::sync::OnceCell;

use super::NO_ROW;
use super::batches::memory_of;
use super::build_rows::{BuildRows, BuildRowsBuilder};
use super::candidates::Pairs;
use super::collector::Collector;
use super::keys::{KeyColumns, retain_equal};
use super::packing::Packing;
use super::picker::Picker;
use super::slots::{Buckets, DenseSlots, Ranks, Slots};
use pivotwell_runtime::bits::{fill_nulls, where_true};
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
    pub(super) rows: Arc<BuildRows>,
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
    /// The same rows sorted for the residuals of joins.
    pub(super) searches: super::search::Indexes,
}

type Index = (Arc<JoinTable>, Grant);
pub(super) type Grant = Box<dyn Any + Send + Sync>;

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
        let mut chunks = BuildRowsBuilder::new(schema, &key_columns.positions);
        while let Some(chunk) = collector.next().await? {
            chunks.push(&chunk);
        }
        Self::from_chunks(key_columns, chunks).await
    }

    /// What it holds now that it is built, which is usually well below [`Self::memory_needed`].
    pub fn memory(&self) -> Bytes {
        let is_copy = |key: &&ArrayRef| !self.rows.holds(key);
        let copies: usize = self.keys.iter().filter(is_copy).map(|key| memory_of(key)).sum();
        let groups = self.groups.as_ref().map_or(0, |it| it.starts.len() + it.members.len());
        let index = self.slots.memory() + groups * size_of::<u32>();
        Bytes((self.rows.memory() + copies + index) as u64)
    }

    pub fn schema(&self) -> SchemaRef {
        self.rows.schema.clone()
    }

    pub(super) fn is_keyed_by(&self, keys: &[JoinKey]) -> bool {
        KeyColumns::new(keys, Side::Build, &self.schema()).is_ok_and(|it| it == self.key_columns)
    }

    pub(super) async fn from_chunks(
        key_columns: KeyColumns,
        chunks: BuildRowsBuilder,
    ) -> Result<Self> {
        Self::from_rows(key_columns, Arc::new(chunks.finish().await?)).await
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
            let keys = key_columns.positions.iter().map(|&at| self.rows.column_memory(at));
            let size =
                Size { rows: Rows(self.len() as u64), bytes: Bytes(keys.sum::<usize>() as u64) };
            let needed = Self::memory_needed(size);
            let refusal = |available| raise(Failure::Refused { join: join.id, needed, available });
            let grant = granter(needed).map_err(refusal)?;
            let table = Self::from_rows(key_columns.clone(), self.rows.clone()).await?;
            Result::<Index>::Ok((Arc::new(table), grant))
        };
        Ok(cell.get_or_try_init(build).await?.0.clone())
    }

    async fn from_rows(key_columns: KeyColumns, all: Arc<BuildRows>) -> Result<Self> {
        let mut pace = Pace::new();
        let rows = all.len();
        if rows > MAX_ROWS {
            return resources_err!("a join table cannot hold {rows} rows");
        }
        let keys = key_columns.values_of(|position| all.column(position))?;
        let packing = Packing::of_columns(&keys, &key_columns.null_safe)
            .filter(|packing| Buckets::holds_whole(packing.space(), rows));
        let slots = empty_slots(packing.as_ref(), &keys, rows, &mut pace).await;
        let (groups, mixed, indexes, searches) = Default::default();
        let mut table =
            Self { rows: all, key_columns, keys, packing, slots, groups, mixed, indexes, searches };
        table.index(&mut pace).await?;
        Ok(table)
    }

    async fn index(&mut self, pace: &mut Pace) -> Result<()> {
        // While no two rows share a key, a bit for each row says all that its group would.
        let (mut matchable, mut group_of_row) = (Vec::new(), None);
        for stride in strides(self.len()) {
            let (first, groups) = (stride.start as u32, self.insert(&stride)?);
            let rows = || (first..stride.end as u32).zip(groups.iter().copied());
            let has_joiners = rows().fold(false, |any, (row, group)| any | (group < row));
            if self.packing.is_none() && has_joiners {
                let (probe, build) = rows().filter(|(row, group)| group < row).unzip();
                let mut pairs = Pairs { probe, build };
                let expected = pairs.len();
                retain_equal(&self.keys, &self.keys, &mut pairs)?;
                self.mixed |= pairs.len() < expected;
            }
            if has_joiners || group_of_row.is_some() {
                let so_far = || groups_of_unique_rows(&matchable, self.len());
                group_of_row.get_or_insert_with(so_far).extend(groups);
            } else {
                matchable.push(where_true(&groups, |group| group != NO_ROW));
            }
            pace.tick().await;
        }
        if let Some(group_of_row) = group_of_row {
            self.groups = Some(Groups::new(&group_of_row, pace).await);
        }
        Ok(())
    }

    /// Returns the group of each of these `rows`.
    fn insert(&mut self, rows: &Range<usize>) -> Result<Vec<u32>> {
        let (keys, first) = (slice(&self.keys, rows), rows.start as u32);
        Ok(match (&mut self.slots, &self.packing) {
            (Slots::Dense(slots), Some(packing)) => {
                slots.insert(packing.encode(&keys, rows.len()), first)
            }
            (Slots::Hashed(buckets), Some(packing)) => {
                buckets.insert(&packing.encode(&keys, rows.len()), packing.space(), first)
            }
            (Slots::Hashed(buckets), None) => {
                let mut codes = hashed_codes(&keys, rows.len())?;
                if let Some(matchable) = self.key_columns.matchable_of(keys.iter()) {
                    fill_nulls(&mut codes, &matchable, UNMATCHABLE);
                }
                buckets.insert(&codes, UNMATCHABLE, first)
            }
            (Slots::Dense(_), None) => return internal_err!("a dense table has no packing"),
        })
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    /// `None` if no two rows have the same key.
    pub(super) fn groups(&self) -> Option<&Groups> {
        self.groups.as_ref()
    }

    /// The rows of a group. A number below [`Self::len`] that names no group has none.
    pub(super) fn members<'a>(&'a self, group: &'a u32) -> &'a [u32] {
        self.groups().map_or(std::slice::from_ref(group), |it| it.members_at(it.span(*group)))
    }

    /// If so, a group's rows are only candidates, and need [`Self::retain_equal`].
    pub(super) fn is_mixed(&self) -> bool {
        self.mixed
    }

    /// Each probe row that has a group, in order, paired with the group's first row.
    pub(super) fn lookup(&self, keys: &[ArrayRef], rows: usize) -> Result<Pairs> {
        let is_hashed = matches!(self.slots, Slots::Hashed(_));
        let matchable = self.key_columns.matchable_of(keys.iter());
        let Some(matchable) = matchable.filter(|it| is_hashed && it.null_count() > rows / 4) else {
            return self.lookup_all(keys, rows);
        };
        // Leaving many NULLs out costs less than hashing them.
        let present: Vec<_> = matchable.inner().set_indices_u32().collect();
        let picker = Picker::new(&present, present.len());
        let keys = keys.iter().map(|key| picker.pick(key)).collect::<Result<Vec<_>>>()?;
        let mut hits = self.lookup_all(&keys, present.len())?;
        hits.probe.iter_mut().for_each(|row| *row = present[*row as usize]);
        Ok(hits)
    }

    fn lookup_all(&self, keys: &[ArrayRef], rows: usize) -> Result<Pairs> {
        let mut hits = match (&self.slots, &self.packing) {
            (Slots::Dense(slots), Some(packing)) => slots.find(packing.encode(keys, rows)),
            (Slots::Hashed(buckets), Some(packing)) => buckets.find(&packing.encode(keys, rows)),
            (Slots::Hashed(buckets), None) => buckets.find(&hashed_codes(keys, rows)?),
            (Slots::Dense(_), None) => return internal_err!("a dense table has no packing"),
        };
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
            (Slots::Dense(slots), _) if slots.is_ranked() => "ranked",
            (Slots::Dense(_), _) => "direct",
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
        Some(packing) if DenseSlots::suits_direct(packing.space(), rows) => {
            Slots::Dense(DenseSlots::direct(packing.space()))
        }
        Some(packing) if DenseSlots::suits_ranked(packing.space(), rows) => {
            let mut ranks = Ranks::new(packing.space());
            for stride in strides(rows) {
                let codes = packing.encode(&slice(keys, &stride), stride.len());
                ranks.add(&codes, packing.space() as u32);
                pace.tick().await;
            }
            Slots::Dense(DenseSlots::ranked(ranks))
        }
        _ => Slots::Hashed(Buckets::new(rows)),
    }
}

fn hashed_codes(keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let mut codes = Vec::new();
    hash_rows(keys, rows, &mut codes)?;
    codes.iter_mut().for_each(|code| *code >>= 1);
    Ok(codes)
}

/// Each `matchable` row is its own group, and the others have none.
fn groups_of_unique_rows(matchable: &[BooleanBuffer], capacity: usize) -> Vec<u32> {
    let mut groups = Vec::with_capacity(capacity);
    let rows = matchable.iter().flatten().zip(0..);
    groups.extend(rows.map(|(is_matchable, row)| if is_matchable { row } else { NO_ROW }));
    groups
}

pub(super) fn strides(rows: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..rows).step_by(STRIDE).map(move |start| start..rows.min(start + STRIDE))
}

fn slice(columns: &[ArrayRef], rows: &Range<usize>) -> Vec<ArrayRef> {
    columns.iter().map(|column| column.slice(rows.start, rows.len())).collect()
}
