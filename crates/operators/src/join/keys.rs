//! The key columns of one side, and what it means for two keys to be equal.
//!
//! As in PostgreSQL, -0.0 equals 0.0 and NaN equals NaN, also inside lists and structs, unless a key
//! is compared [by its bits](JoinKey::by_bits).

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::cast::AsArray;
use arrow::array::types::{ByteViewType, Float16Type, Float32Type, Float64Type};
use arrow::array::{
    Array, ArrayData, ArrayRef, ArrowPrimitiveType, GenericByteViewArray, RecordBatch, make_array,
    make_comparator,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema};
use datafusion::common::Result;
use pivotwell_protocol::{ColumnId, JoinKey, Side};

use super::candidates::Pairs;
use super::picker::Picker;
use super::shape::position;
use crate::narrow_form::widen;
use pivotwell_runtime::bits::{fill_nulls, where_true};
use pivotwell_runtime::gather::gather;
use pivotwell_runtime::hash::float_word;
use pivotwell_runtime::views::{Views, equal_strings};

/// No string has this view.
const NULL_VIEW: u128 = 1 << 32;

/// Where one side's batches have their keys.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyColumns {
    pub positions: Vec<usize>,
    pub null_safe: Vec<bool>,
    by_bits: Vec<bool>,
}

impl KeyColumns {
    pub fn new(keys: &[JoinKey], side: Side, schema: &Schema) -> Result<Self> {
        let column =
            |key: &JoinKey| -> ColumnId { if side == Side::Probe { key.probe } else { key.build } };
        Ok(Self {
            positions: keys
                .iter()
                .map(|key| position(schema, column(key)))
                .collect::<Result<_>>()?,
            null_safe: keys.iter().map(|key| key.null_safe).collect(),
            by_bits: keys.iter().map(|key| key.by_bits).collect(),
        })
    }

    /// The keys of `batch`, in a form in which equal values have equal bits.
    pub fn values(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.canonical(self.positions.iter().map(|&position| batch.column(position).clone()))
    }

    /// The same for a batch of `schema` that may be narrow.
    pub fn widened(&self, batch: &RecordBatch, schema: &Schema) -> Result<Vec<ArrayRef>> {
        let key = |&at: &usize| widen(batch.column(at), schema.field(at).data_type());
        self.canonical(self.positions.iter().map(key).collect::<Result<Vec<_>, _>>()?)
    }

    /// The same from the key columns alone.
    pub fn canonical(&self, keys: impl IntoIterator<Item = ArrayRef>) -> Result<Vec<ArrayRef>> {
        let keys = keys.into_iter().zip(&self.by_bits);
        keys.map(|(key, &by_bits)| if by_bits { Ok(key) } else { canonical(&key) }).collect()
    }

    /// Which rows have no NULL where it rules out a match. `None` if all.
    pub fn matchable(&self, batch: &RecordBatch) -> Option<NullBuffer> {
        self.matchable_of(self.positions.iter().map(|&position| batch.column(position)))
    }

    /// The same, from the key columns alone.
    pub fn matchable_of<'a>(&self, keys: impl Iterator<Item = &'a ArrayRef>) -> Option<NullBuffer> {
        let strict = keys.zip(&self.null_safe).filter(|(_, safe)| !**safe);
        let nulls = strict.fold(None, |all, (key, _)| {
            NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref())
        });
        nulls.filter(|nulls| nulls.null_count() > 0)
    }
}

fn canonical(array: &ArrayRef) -> Result<ArrayRef> {
    type Half = <Float16Type as ArrowPrimitiveType>::Native;
    let one_of_each = |value: f64| f64::from_bits(float_word(value));
    Ok(match array.data_type() {
        DataType::Float64 => {
            Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(one_of_each))
        }
        DataType::Float32 => {
            let floats = array.as_primitive::<Float32Type>();
            Arc::new(floats.unary::<_, Float32Type>(|it| one_of_each(it.into()) as f32))
        }
        DataType::Float16 => {
            let floats = array.as_primitive::<Float16Type>();
            Arc::new(floats.unary::<_, Float16Type>(|it| Half::from_f64(one_of_each(it.into()))))
        }
        flat if !flat.is_nested() && !matches!(flat, DataType::Dictionary(..)) => array.clone(),
        _ => {
            let data = array.to_data();
            let child = |child: &ArrayData| Ok(canonical(&make_array(child.clone()))?.to_data());
            let children = data.child_data().iter().map(child).collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
    })
}

/// Keeps the pairs whose keys are not distinct. Both sides come from [`KeyColumns::values`].
pub fn retain_equal(probe: &[ArrayRef], build: &[ArrayRef], pairs: &mut Pairs) -> Result<()> {
    for (probe, build) in probe.iter().zip(build) {
        match (probe.data_type(), probe.data_type().primitive_width()) {
            (DataType::Utf8View, _) => {
                retain_views(probe.as_string_view(), build.as_string_view(), pairs);
            }
            (_, Some(4)) => retain_natives::<u32>(probe, build, pairs),
            (_, Some(8)) if !matches!(probe.data_type(), DataType::Interval(_)) => {
                retain_natives::<u64>(probe, build, pairs);
            }
            (DataType::Decimal128(..), _) => retain_natives::<i128>(probe, build, pairs),
            _ => {
                let compare = make_comparator(probe, build, Default::default())?;
                pairs.retain(|left, right| compare(left, right).is_eq());
            }
        }
    }
    Ok(())
}

fn retain_natives<T: ArrowNativeType>(probe: &dyn Array, build: &dyn Array, pairs: &mut Pairs) {
    let (probe_data, build_data) = (probe.to_data(), build.to_data());
    let (left, right) = (probe_data.buffer::<T>(0), &build_data.buffer::<T>(0)[..build.len()]);
    // The keys are gathered first, in a loop whose cache misses overlap.
    let right = gather(right, &pairs.build, |key| key);
    let equal =
        Vec::from_iter(pairs.probe.iter().zip(right).map(|(&row, key)| left[row as usize] == key));
    let mut equal = where_true(&equal, |equal| equal);
    let valid = |array: &dyn Array, rows| {
        let nulls = Picker::Scattered { rows, present: None }.nulls(array.nulls());
        nulls.map_or_else(|| BooleanBuffer::new_set(rows.len()), NullBuffer::into_inner)
    };
    if probe.null_count() > 0 || build.null_count() > 0 {
        let (left, right) = (valid(probe, &pairs.probe), valid(build, &pairs.build));
        equal = &(&(&left & &right) & &equal) | &!&(&left | &right);
    }
    pairs.select(&equal);
}

/// Each comparison would wait for a view and then for its bytes. So the views are gathered first, in
/// a loop whose cache misses overlap, and they say which bytes to fetch ahead.
fn retain_views<T: ByteViewType>(
    probe: &GenericByteViewArray<T>,
    build: &GenericByteViewArray<T>,
    pairs: &mut Pairs,
) {
    let equal =
        equal_strings(&gather_views(probe, &pairs.probe), &gather_views(build, &pairs.build));
    if equal.contains(&false) {
        pairs.select(&where_true(&equal, |equal| equal));
    }
}

/// Which `texts` differ from the one before them, if a sample says that most do not. Rows that arrive with
/// their parent come so, and comparing a text with its neighbour costs a fraction of looking it up.
pub fn heads_of_runs(texts: &ArrayRef) -> Option<BooleanBuffer> {
    const SAMPLE: usize = 32;
    let texts = texts.as_string_view_opt().filter(|texts| texts.len() > SAMPLE)?;
    let sample = (0..SAMPLE).map(|at| at * (texts.len() - 1) / SAMPLE);
    let repeats = |&row: &usize| texts.is_valid(row) && texts.value(row) == texts.value(row + 1);
    if sample.filter(repeats).count() * 2
        <= SAMPLE * (texts.len() - texts.null_count()) / texts.len()
    {
        return None;
    }
    let mut views = texts.views().to_vec();
    texts.nulls().into_iter().for_each(|nulls| fill_nulls(&mut views, nulls, NULL_VIEW));
    let part = |views| Views { views: Cow::Borrowed(views), buffers: texts.data_buffers() };
    let mut repeated = vec![false];
    repeated.extend(equal_strings(&part(&views[1..]), &part(&views[..views.len() - 1])));
    Some(where_true(&repeated, |it| !it)).filter(|heads| heads.count_set_bits() < heads.len())
}

/// The views at `rows`. A NULL gets one that no string has.
fn gather_views<'a, T: ByteViewType>(
    array: &'a GenericByteViewArray<T>,
    rows: &[u32],
) -> Views<'a> {
    let mut views = gather(array.views(), rows, |view| view);
    if let Some(nulls) = (Picker::Scattered { rows, present: None }).nulls(array.nulls()) {
        fill_nulls(&mut views, &nulls, NULL_VIEW);
    }
    Views { views: views.into(), buffers: array.data_buffers() }
}
