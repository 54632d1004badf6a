//! The build side, indexed by key.
//!
//! Rows with the same key form a group, which is named by one of them. When every group has one
//! row, that name is the answer to a lookup. Otherwise the groups' rows are listed one group after
//! another, so that no chain is ever followed.

use std::any::Any;
use std::fmt;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::execution::SendableRecordBatchStream;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Failure, Join, JoinKey, Rows, Side, Size};
use tokio::sync::OnceCell;

use super::NO_ROW;
use super::batches::memory_of;
use super::build_rows::{BuildRows, BuildRowsBuilder};
use super::candidates::Pairs;
use super::collector::Collector;
use super::crew::Crew;
use super::groups::{Groups, Membership};
use super::key_forms::KeyForm;
use super::keys::{KeyColumns, heads_of_runs, retain_equal};
use super::packing::Packing;
use super::picker::{Picker, columns_where};
use super::slots::{Buckets, DenseSlots, Ranks, Slots};
use pivotwell_runtime::bits::fill_nulls;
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
    forms: Vec<KeyForm>,
    /// The key columns' canonical values, in those forms.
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

impl JoinTable {
    /// The memory to reserve before building from a side of this size.
    pub fn memory_needed(side: Size) -> Bytes {
        Bytes(side.bytes.0 + side.rows.0 * OVERHEAD_PER_ROW as u64 + OVERHEAD_PER_TABLE as u64)
    }

    /// Reads all of `side`, and reserves nothing. It can be dropped at any moment. Whoever helps the
    /// `crew` meanwhile does a part of the work.
    pub fn build<'a>(
        keys: &'a [JoinKey],
        side: SendableRecordBatchStream,
        crew: &'a Crew,
    ) -> BoxFuture<'a, Result<Self>> {
        // Unless the future is boxed here, it is compiled in the caller's crate and with its options.
        Box::pin(async move {
            let schema = side.schema();
            let key_columns = KeyColumns::new(keys, Side::Build, &schema)?;
            let mut collector = Collector::new(side, STRIDE, None);
            let mut chunks = BuildRowsBuilder::new(schema, &key_columns.positions);
            while let Some(chunk) = collector.next().await? {
                chunks.push(&chunk)?;
            }
            Self::from_rows(key_columns, Arc::new(chunks.finish().await?), Some(crew)).await
        })
    }

    /// What it holds now that it is built, which is usually well below [`Self::memory_needed`].
    pub fn memory(&self) -> Bytes {
        let is_copy = |key: &&ArrayRef| !self.rows.holds(key);
        let copies: usize = self.keys.iter().filter(is_copy).map(|key| memory_of(key)).sum();
        let index = self.slots.memory() + self.groups.as_ref().map_or(0, Groups::memory);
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
        Self::from_rows(key_columns, Arc::new(chunks.finish().await?), None).await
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
            let table = Self::from_rows(key_columns.clone(), self.rows.clone(), None).await?;
            Result::<Index>::Ok((Arc::new(table), grant))
        };
        Ok(cell.get_or_try_init(build).await?.0.clone())
    }

    async fn from_rows(
        key_columns: KeyColumns,
        all: Arc<BuildRows>,
        crew: Option<&Crew>,
    ) -> Result<Self> {
        let rows = all.len();
        if rows > MAX_ROWS {
            return resources_err!("a join table cannot hold {rows} rows");
        }
        let keys = key_columns.positions.iter().map(|&position| all.key(position));
        let (forms, keys): (_, Vec<_>) = keys.collect::<Result<_>>()?;
        let keys = key_columns.canonical(keys)?;
        let packing = Packing::of_columns(&keys, &key_columns.null_safe)
            .filter(|packing| Buckets::holds_whole(packing.space(), rows));
        let (slots, parts, mixed) = match index_densely(packing.as_ref(), &keys, rows).await {
            Some((slots, parts)) => (Slots::Dense(slots), parts, false),
            None => {
                let buckets = Arc::new(Buckets::new(rows));
                let inserter = Inserter {
                    buckets: buckets.clone(),
                    key_columns: key_columns.clone(),
                    keys: keys.clone(),
                    packing: packing.clone(),
                    is_shared: crew.is_some(),
                };
                let insert = move |number| inserter.insert(stride(number, rows));
                let parts =
                    crew.unwrap_or(&Crew::default()).map(rows.div_ceil(STRIDE), insert).await;
                let (parts, mixed): (Vec<_>, Vec<_>) = parts.into_iter().collect::<Result<_>>()?;
                (Slots::Hashed(buckets), parts, mixed.contains(&true))
            }
        };
        let (groups, (indexes, searches)) = (Groups::new(&parts, rows).await, Default::default());
        Ok(Self {
            rows: all,
            key_columns,
            forms,
            keys,
            packing,
            slots,
            groups,
            mixed,
            indexes,
            searches,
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

    /// For each of some keys, such as the `entries` of a dictionary, the row that names its group, or [`NO_ROW`].
    pub(super) fn lookup_entries(&self, entries: &[ArrayRef]) -> Result<Vec<u32>> {
        let mut found = vec![NO_ROW; entries[0].len()];
        self.lookup(entries, found.len())?.iter().for_each(|(at, row)| found[at] = row as u32);
        Ok(found)
    }

    /// Each probe row that has a group, in order, paired with the row that names the group.
    pub(super) fn lookup(&self, keys: &[ArrayRef], rows: usize) -> Result<Pairs> {
        let is_hashed = matches!(self.slots, Slots::Hashed(_));
        if let [texts] = keys
            && is_hashed
            && let Some(heads) = heads_of_runs(texts)
        {
            let mut firsts = [texts.clone()];
            columns_where(&mut firsts, &heads)?;
            let (found, mut runs) = (self.lookup_entries(&firsts)?, 0);
            let of_row = |is_head: bool| {
                runs += usize::from(is_head);
                found[runs - 1]
            };
            return Ok(Pairs::of_found(heads.iter().map(of_row).collect()));
        }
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
        let keys = &self.in_own_forms(keys);
        let mut hits = match (&self.slots, &self.packing) {
            (Slots::Dense(slots), Some(packing)) => {
                match slots.direct_slots().and_then(|slots| packing.look_up(keys, slots)) {
                    Some(found) => Pairs::of_found_beside(found, keys[0].nulls()),
                    None => slots.find(packing.encode(keys, rows)),
                }
            }
            (Slots::Hashed(buckets), Some(packing)) => buckets.find(&packing.encode(keys, rows)),
            (Slots::Hashed(buckets), None) => buckets.find(&hashed_codes(keys, rows)?),
            (Slots::Dense(_), None) => return internal_err!("a dense table has no packing"),
        };
        if self.packing.is_none() && !self.mixed {
            retain_equal(keys, &self.keys, &mut hits)?;
        }
        Ok(hits)
    }

    /// A row with a NULL that rules out a match is in no group, so here NULL may equal NULL.
    pub(super) fn retain_equal(&self, keys: &[ArrayRef], pairs: &mut Pairs) -> Result<()> {
        retain_equal(&self.in_own_forms(keys), &self.keys, pairs)
    }

    fn in_own_forms(&self, keys: &[ArrayRef]) -> Vec<ArrayRef> {
        self.forms.iter().zip(keys).map(|(form, keys)| form.of_probe(keys)).collect()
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

/// Puts rows into a hashed table, a stride at a time and in any order.
struct Inserter {
    buckets: Arc<Buckets>,
    key_columns: KeyColumns,
    keys: Vec<ArrayRef>,
    packing: Option<Packing>,
    is_shared: bool,
}

impl Inserter {
    /// Also says whether a row has joined the group of another key.
    fn insert(&self, rows: Range<usize>) -> Result<(Membership, bool)> {
        let (keys, first) = (slice(&self.keys, &rows), rows.start as u32);
        let insert = |codes: &[u64], skipped| {
            Membership::new(first, self.buckets.insert(codes, skipped, first, self.is_shared))
        };
        if let Some(packing) = &self.packing {
            return Ok((insert(&packing.encode(&keys, rows.len()), packing.space()), false));
        }
        let mut codes = hashed_codes(&keys, rows.len())?;
        if let Some(matchable) = self.key_columns.matchable_of(keys.iter()) {
            fill_nulls(&mut codes, &matchable, UNMATCHABLE);
        }
        let part = insert(&codes, UNMATCHABLE);
        let Membership::Listed { groups, .. } = &part else { return Ok((part, false)) };
        let other = |(row, &group): (u32, _)| select_unpredictable(row == group, NO_ROW, group);
        let mut pairs = Pairs::of_found((first..NO_ROW).zip(groups).map(other).collect());
        let expected = pairs.len();
        retain_equal(&keys, &self.keys, &mut pairs)?;
        Ok((part, pairs.len() < expected))
    }
}

/// `None` if the codes are spread too thinly.
async fn index_densely(
    packing: Option<&Packing>,
    keys: &[ArrayRef],
    rows: usize,
) -> Option<(DenseSlots, Vec<Membership>)> {
    let (packing, mut pace) = (packing?, Pace::new());
    let codes = |stride: &Range<usize>| packing.encode(&slice(keys, stride), stride.len());
    let mut slots = if DenseSlots::suits_direct(packing.space(), rows) {
        DenseSlots::direct(packing.space())
    } else if DenseSlots::suits_ranked(packing.space(), rows) {
        let mut ranks = Ranks::new(packing.space());
        for stride in strides(rows) {
            ranks.add(&codes(&stride), packing.space() as u32);
            pace.tick().await;
        }
        DenseSlots::ranked(ranks)
    } else {
        return None;
    };
    let mut parts = Vec::new();
    for stride in strides(rows) {
        let first = stride.start as u32;
        parts.push(Membership::new(first, slots.insert(codes(&stride), first)));
        pace.tick().await;
    }
    Some((slots, parts))
}

fn hashed_codes(keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let mut codes = Vec::new();
    hash_rows(keys, rows, &mut codes)?;
    codes.iter_mut().for_each(|code| *code >>= 1);
    Ok(codes)
}

pub(super) fn strides(rows: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..rows.div_ceil(STRIDE)).map(move |number| stride(number, rows))
}

fn stride(number: usize, rows: usize) -> Range<usize> {
    number * STRIDE..rows.min((number + 1) * STRIDE)
}

fn slice(columns: &[ArrayRef], rows: &Range<usize>) -> Vec<ArrayRef> {
    columns.iter().map(|column| column.slice(rows.start, rows.len())).collect()
}
