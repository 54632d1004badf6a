//! Runtime filters: what a sealed side's keys let the other side's scans drop.
//!
//! A filter may pass any row, but drops only one whose key is NULL or is not among the side's.
//! Integer keys that lie close together go into an exact bitmap, and all others into a Bloom filter.

mod few_keys;
mod folded;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::{Accumulator, ColumnarValue};
use datafusion::physical_expr::PhysicalExpr;
use futures::TryStreamExt;
use pivotwell_protocol::{Bytes, Rows, Span};

pub use self::few_keys::FewKeys;
use self::folded::FoldedBitmap;
use crate::join::Picker;
use crate::join::packing::{self, Packing};
use pivotwell_runtime::bits::set_offsets;
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::zones;

const BLOOM_BITS_PER_KEY: u64 = 16;

/// A bitmap may take this much for each key, or [`SMALL_BITMAP_BITS`] in all.
const BITMAP_BITS_PER_KEY: u64 = 128;
const SMALL_BITMAP_BITS: u64 = 1 << 23;
const MOST_BITMAP_BITS: u64 = 1 << 31;

/// The keys of a sealed side. It is built once on a worker, and shared by its tasks.
pub struct KeyFilter {
    key_type: DataType,
    bounds: Option<(ScalarValue, ScalarValue)>,
    members: Members,
    few: Option<FewKeys>,
    spans: Option<Vec<Span>>,
    empty: bool,
}

enum Members {
    Exact {
        packing: Packing,
        bits: Vec<u8>,
    },
    /// Integers are hashed only if they pass the bitmap.
    Bloom(Bloom, Option<FoldedBitmap>),
    /// Any integer in this range may be a key.
    Between(RangeInclusive<i128>),
    /// Only the spans of the keys are known.
    Unknown,
}

impl KeyFilter {
    /// The most that [`Self::build`] holds at once.
    pub fn memory_needed(rows: Rows) -> Bytes {
        let keys = rows.0 * size_of::<i128>() as u64;
        Bytes(keys + bitmap_limit(rows) / 8)
    }

    /// `keys` has one column, and `rows` rows.
    pub async fn build(mut keys: SendableRecordBatchStream, rows: Rows) -> Result<Self> {
        let key_type = match keys.schema().fields().as_ref() {
            [field] => field.data_type().clone(),
            fields => return internal_err!("a filter has one key, not {}", fields.len()),
        };
        let mut extremes = Extremes::new(&key_type)?;
        let mut bloom = None;
        // Whether integers fit a bitmap is known only when all have been seen.
        let (is_integer, mut integers) = (packing::is_integer(&key_type), Vec::new());
        let (mut empty, mut few) = (true, FewKeys::new(&key_type, rows));
        while let Some(batch) = keys.try_next().await? {
            let column = batch.column(0);
            empty &= column.logical_null_count() == column.len();
            few = few.and_then(|few| few.with(column));
            if let Some(extremes) = &mut extremes {
                extremes.observe(column)?;
            }
            if is_integer {
                integers.push(column.clone());
            } else {
                bloom.get_or_insert_with(|| Bloom::new(rows)).insert(column)?;
            }
            tokio::task::coop::consume_budget().await;
        }
        let exact = is_integer.then(|| Members::exact(&integers, bitmap_limit(rows))).flatten();
        let members = match exact {
            Some(exact) => exact,
            None => {
                let mut bloom = bloom.unwrap_or_else(|| Bloom::new(rows));
                integers.iter().try_for_each(|column| bloom.insert(column))?;
                Members::Bloom(bloom, is_integer.then(|| FoldedBitmap::new(&integers, rows)))
            }
        };
        let bounds = extremes.filter(|_| !empty).map(Extremes::finish).transpose()?;
        Ok(Self { key_type, bounds, members, few: few.map(FewKeys::sorted), spans: None, empty })
    }

    /// A filter that tests no row. It only rules out the row groups and pages that meet none of
    /// `spans`, which are disjoint and in ascending order.
    pub fn of_spans(spans: Vec<Span>) -> Self {
        let (key_type, members, empty) = (DataType::Null, Members::Unknown, spans.is_empty());
        Self { key_type, bounds: None, members, few: None, spans: Some(spans), empty }
    }

    /// A filter for keys of which only the `span` is known. It rules out row groups and pages, and of
    /// integers also single rows.
    pub fn of_range(key_type: &DataType, span: Span) -> Self {
        let members = match packing::is_integer(key_type) {
            true => Members::Between(zones::signed(span.least)..=zones::signed(span.most)),
            false => Members::Unknown,
        };
        let spans = Vec::from_iter((span.least <= span.most).then_some(span));
        Self { key_type: key_type.clone(), members, ..Self::of_spans(spans) }
    }

    /// Notes that all its keys lie in `spans`, which are disjoint and in ascending order. They take the
    /// place of its bounds.
    pub fn within(self, spans: Vec<Span>) -> Self {
        Self { spans: Some(spans), bounds: None, ..self }
    }

    pub fn spans(&self) -> Option<&[Span]> {
        self.spans.as_deref()
    }

    pub fn tests_rows(&self) -> bool {
        !matches!(self.members, Members::Unknown)
    }

    /// The least and the greatest key, if there are any and files' statistics order them as we do.
    pub fn bounds(&self) -> Option<&(ScalarValue, ScalarValue)> {
        self.bounds.as_ref()
    }

    pub fn few_keys(&self) -> Option<&FewKeys> {
        self.few.as_ref()
    }

    /// Whether no row at all can pass.
    pub fn is_empty(&self) -> bool {
        self.empty
    }

    /// What it holds now that it is built.
    pub fn memory(&self) -> Bytes {
        let few = self.few.as_ref().map_or(0, FewKeys::bytes) as u64;
        Bytes(few)
            + Bytes(match &self.members {
                Members::Exact { bits, .. } => size_of_val(bits.as_slice()) as u64,
                Members::Bloom(bloom, folded) => {
                    let folded = folded.as_ref().map_or(0, |it| it.bitmap.len());
                    (size_of_val(bloom.words.as_slice()) + folded) as u64
                }
                Members::Between(_) | Members::Unknown => 0,
            })
    }

    /// A predicate on `key`, for one scan. It is never NULL.
    pub fn predicate(self: &Arc<Self>, key: Arc<dyn PhysicalExpr>) -> Arc<dyn PhysicalExpr> {
        Arc::new(KeyFilterExpr { key, filter: self.clone(), payoff: Arc::default() })
    }

    fn test(&self, keys: &ArrayRef) -> Result<BooleanBuffer> {
        if !keys.data_type().equals_datatype(&self.key_type) {
            return internal_err!("a filter of {} met {}", self.key_type, keys.data_type());
        }
        Ok(match &self.members {
            Members::Exact { packing, bits } => packing.select(keys, bits),
            Members::Bloom(bloom, None) => bloom.contains(keys)?,
            Members::Bloom(bloom, Some(folded)) => {
                let likely = folded.may_contain(keys);
                let rows = set_offsets(&likely);
                let picked = Picker::Scattered { rows: &rows, present: None }.pick(keys)?;
                let mut passing = BooleanBufferBuilder::new(likely.len());
                passing.append_buffer(&likely);
                for absent in (!&bloom.contains(&picked)?).set_indices() {
                    passing.set_bit(rows[absent] as usize, false);
                }
                passing.finish()
            }
            Members::Between(range) => {
                let inside = packing::with_integers!(
                    keys,
                    values => lie_within(values, range),
                    BooleanBuffer::new_set(keys.len())
                );
                keys.nulls().map_or(inside.clone(), |nulls| &inside & nulls.inner())
            }
            Members::Unknown => BooleanBuffer::new_set(keys.len()),
        })
    }
}

impl fmt::Debug for KeyFilter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.members {
            Members::Exact { .. } => write!(f, "a bitmap of {}", self.memory()),
            Members::Bloom(..) => write!(f, "a Bloom filter of {}", self.memory()),
            Members::Between(ref range) => write!(f, "{range:?}"),
            Members::Unknown => f.write_str("spans of keys"),
        }
    }
}

fn lie_within<T: packing::Integer>(values: &[T], range: &RangeInclusive<i128>) -> BooleanBuffer {
    let (least, most) = (*range.start(), *range.end());
    BooleanBuffer::collect_bool(values.len(), |row| {
        let value: i128 = values[row].into();
        (least <= value) & (value <= most)
    })
}

fn bitmap_limit(rows: Rows) -> u64 {
    (rows.0 * BITMAP_BITS_PER_KEY).clamp(SMALL_BITMAP_BITS, MOST_BITMAP_BITS)
}

impl Members {
    fn exact(integers: &[ArrayRef], limit_bits: u64) -> Option<Self> {
        let packing = Packing::of_chunks(integers).filter(|it| it.space() <= limit_bits)?;
        let mut bits = vec![0; packing.space() as usize / 8 + 4];
        for column in integers {
            for code in packing.encode::<u32>(std::slice::from_ref(column), column.len()) {
                bits[(code / 8) as usize] |= 1 << (code % 8);
            }
        }
        // NULLs have set the bit of the code that matches nothing.
        bits[packing.space() as usize / 8] &= !(1 << (packing.space() % 8));
        Some(Self::Exact { packing, bits })
    }
}

/// A key sets four bits of one word, so a test is one load and has no branch.
struct Bloom {
    words: Vec<u64>,
}

impl Bloom {
    fn new(rows: Rows) -> Self {
        Self { words: vec![0; (rows.0 * BLOOM_BITS_PER_KEY / 64) as usize + 64] }
    }

    #[inline(always)]
    fn place(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.words.len() as u128) >> 64) as usize
    }

    #[inline(always)]
    fn bits(hash: u64) -> u64 {
        [0, 6, 12, 18].into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63))
    }

    fn contains(&self, keys: &ArrayRef) -> Result<BooleanBuffer> {
        let mut hashes = Vec::new();
        hash_rows(std::slice::from_ref(keys), keys.len(), &mut hashes)?;
        // Loading in a loop of its own lets the cache misses overlap.
        let words: Vec<u64> = hashes.iter().map(|&hash| self.words[self.place(hash)]).collect();
        let has_bits = |row: usize| Self::bits(hashes[row]) & !words[row] == 0;
        Ok(BooleanBuffer::collect_bool(hashes.len(), has_bits))
    }

    fn insert(&mut self, keys: &ArrayRef) -> Result<()> {
        let mut hashes = Vec::new();
        hash_rows(std::slice::from_ref(keys), keys.len(), &mut hashes)?;
        let nulls = keys.logical_nulls();
        for (row, hash) in hashes.into_iter().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                let place = self.place(hash);
                self.words[place] |= Self::bits(hash);
            }
        }
        Ok(())
    }
}

struct Extremes(MinAccumulator, MaxAccumulator);

impl Extremes {
    /// Floats have none: a file's statistics leave out NaN, and may tell -0.0 from 0.0.
    fn new(key_type: &DataType) -> Result<Option<Self>> {
        let ordered = packing::is_integer(key_type) || key_type.is_string();
        let new =
            || Ok(Self(MinAccumulator::try_new(key_type)?, MaxAccumulator::try_new(key_type)?));
        ordered.then(new).transpose()
    }

    fn observe(&mut self, keys: &ArrayRef) -> Result<()> {
        self.0.update_batch(std::slice::from_ref(keys))?;
        self.1.update_batch(std::slice::from_ref(keys))
    }

    fn finish(mut self) -> Result<(ScalarValue, ScalarValue)> {
        Ok((self.0.evaluate()?, self.1.evaluate()?))
    }
}

/// Decides whether testing is worth its cost. Files are often clustered, so a filter that drops
/// nothing here may drop everything further on: it rests for a while, and then tries again.
#[derive(Debug, Default)]
struct Payoff {
    tested: AtomicU64,
    passed: AtomicU64,
    resting_rows: AtomicU64,
}

impl Payoff {
    const TRIAL_ROWS: u64 = 1 << 15;
    const REST_ROWS: u64 = 1 << 19;
    const USELESS_PERCENT: u64 = 90;

    fn rests(&self, rows: u64) -> bool {
        let spend = |left: u64| (left > 0).then(|| left.saturating_sub(rows));
        self.resting_rows.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }

    fn record(&self, tested: u64, passed: u64) {
        let tested = self.tested.fetch_add(tested, Relaxed) + tested;
        let passed = self.passed.fetch_add(passed, Relaxed) + passed;
        if tested >= Self::TRIAL_ROWS {
            self.tested.store(0, Relaxed);
            self.passed.store(0, Relaxed);
            if passed * 100 >= tested * Self::USELESS_PERCENT {
                self.resting_rows.store(Self::REST_ROWS, Relaxed);
            }
        }
    }
}

#[derive(Debug)]
struct KeyFilterExpr {
    key: Arc<dyn PhysicalExpr>,
    filter: Arc<KeyFilter>,
    payoff: Arc<Payoff>,
}

impl PhysicalExpr for KeyFilterExpr {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let rows = batch.num_rows();
        let passes = if self.payoff.rests(rows as u64) {
            BooleanBuffer::new_set(rows)
        } else {
            let passes = self.filter.test(&self.key.evaluate(batch)?.into_array(rows)?)?;
            self.payoff.record(rows as u64, passes.count_set_bits() as u64);
            passes
        };
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passes, None))))
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.key]
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        let Ok([key]) = <[_; 1]>::try_from(children) else {
            return internal_err!("a runtime filter has one key");
        };
        Ok(Arc::new(Self { key, filter: self.filter.clone(), payoff: self.payoff.clone() }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for KeyFilterExpr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} IN {:?}", self.key, self.filter)
    }
}

impl PartialEq for KeyFilterExpr {
    fn eq(&self, other: &Self) -> bool {
        self.key.eq(&other.key) && Arc::ptr_eq(&self.filter, &other.filter)
    }
}

impl Eq for KeyFilterExpr {}

impl Hash for KeyFilterExpr {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::cast::AsArray;
    use arrow::array::{Float64Array, Int64Array, StringViewArray};
    use datafusion::physical_expr::expressions::Column;
    use datafusion::physical_plan::memory::MemoryStream;

    use super::*;

    fn batch(keys: ArrayRef) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable([("c0", keys, true)]).unwrap()
    }

    async fn filter(keys: ArrayRef) -> Arc<KeyFilter> {
        let (rows, all) = (keys.len(), batch(keys));
        let halves = vec![all.slice(0, rows / 2), all.slice(rows / 2, rows - rows / 2)];
        let stream = Box::pin(MemoryStream::try_new(halves, all.schema(), None).unwrap());
        let filter = KeyFilter::build(stream, Rows(rows as u64)).await.unwrap();
        assert!(filter.memory() <= KeyFilter::memory_needed(Rows(rows as u64)));
        Arc::new(filter)
    }

    fn predicate(filter: &Arc<KeyFilter>) -> Arc<dyn PhysicalExpr> {
        filter.predicate(Arc::new(Column::new("c0", 0)))
    }

    fn passing(predicate: &Arc<dyn PhysicalExpr>, keys: ArrayRef) -> Vec<usize> {
        let passes = predicate.evaluate(&batch(keys)).unwrap().into_array(0).unwrap();
        passes.as_boolean().values().set_indices().collect()
    }

    fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(values))
    }

    #[tokio::test]
    async fn close_integers_are_filtered_exactly() {
        let filter = filter(Arc::new(Int64Array::from(vec![Some(70), None, Some(-3)]))).await;
        assert_eq!(filter.bounds(), Some(&((-3i64).into(), 70i64.into())));
        let keys = [Some(i64::MIN), Some(-4), Some(-3), None, Some(0), Some(70), Some(71)];
        assert_eq!(passing(&predicate(&filter), Arc::new(Int64Array::from(keys.to_vec()))), [2, 5]);
    }

    #[test]
    fn a_range_keeps_both_of_its_ends_and_no_null() {
        let [least, most] = [-3, 70].map(zones::ordinal_of_number);
        let filter = Arc::new(KeyFilter::of_range(&DataType::Int64, Span { least, most }));
        let keys = [Some(0), Some(i64::MIN), Some(-4), Some(-3), None, Some(70), Some(71)];
        let keys = Arc::new(Int64Array::from(keys.to_vec()).slice(1, 6));
        assert_eq!(passing(&predicate(&filter), keys), [2, 4]);
        assert!(KeyFilter::of_range(&DataType::Int64, Span::NONE).is_empty());
        assert!(!KeyFilter::of_range(&DataType::Utf8View, Span { least, most }).tests_rows());
    }

    #[tokio::test]
    async fn a_bloom_filter_passes_every_key_and_few_others() {
        let spread = |rows: std::ops::Range<i64>| integers(rows.map(|row| row << 32));
        let texts = |rows: std::ops::Range<i64>| -> ArrayRef {
            Arc::new(StringViewArray::from_iter_values(rows.map(|row| format!("key {row}"))))
        };
        for keys in [spread, texts] {
            let predicate = predicate(&filter(keys(0..10_000)).await);
            assert_eq!(passing(&predicate, keys(0..10_000)).len(), 10_000);
            assert!(passing(&predicate, keys(10_000..20_000)).len() < 100);
        }
    }

    #[tokio::test]
    async fn floats_pass_as_they_join_and_have_no_bounds() {
        let filter = filter(Arc::new(Float64Array::from(vec![0.0, f64::NAN]))).await;
        let keys = Arc::new(Float64Array::from(vec![-0.0, -f64::NAN, 1.0]));
        assert_eq!(passing(&predicate(&filter), keys), [0, 1]);
        assert_eq!(filter.bounds(), None);
    }

    #[tokio::test]
    async fn a_side_of_only_nulls_passes_nothing() {
        let filter = filter(Arc::new(Int64Array::new_null(2))).await;
        assert!(filter.is_empty() && filter.bounds().is_none());
        assert!(passing(&predicate(&filter), integers([0, 1])).is_empty());
    }

    #[tokio::test]
    async fn a_filter_that_drops_nothing_rests_and_then_tries_again() {
        let predicate = predicate(&filter(integers([1])).await);
        let repeated = |key, rows| integers(std::iter::repeat_n(key, rows as usize));
        passing(&predicate, repeated(1, Payoff::TRIAL_ROWS));
        assert!(!passing(&predicate, repeated(2, Payoff::REST_ROWS)).is_empty());
        assert!(passing(&predicate, repeated(2, 10)).is_empty());
    }
}
