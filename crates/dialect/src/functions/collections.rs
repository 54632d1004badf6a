//! What Trino's `map_agg` and `sequence` need beside the functions of arrays.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, MapArray, StructArray, UInt32Array};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, internal_err, plan_err};
use pivotwell_protocol::SqlState;

use super::arrays::as_list;
use super::{Function, as_given, define, failure, for_sorting, item_type};

pub const ALL: [&Function; 2] = [&MAP_OF_PAIRS, &NOT_EMPTY];

/// `__map_of_pairs(list)` has the first pair of each key that is not NULL. Without any it is NULL.
static MAP_OF_PAIRS: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| match item_type(&types[0]) {
        Some(DataType::Struct(pair)) if let [key, value] = &pair[..] => {
            let key = Field::new("key", key.data_type().clone(), false);
            let value = Field::new("value", value.data_type().clone(), true);
            Ok(Field::new_map("", "entries", key, value, false, true).data_type().clone())
        }
        _ => plan_err!("a map is made of keys and values"),
    };
    define("__map_of_pairs", as_given, returns, map_of_pairs)
});

fn map_of_pairs(args: &[ArrayRef], to: &DataType) -> Result<ArrayRef> {
    let (_, offsets, pairs, _) = as_list(&args[0])?.into_parts();
    let (DataType::Map(entries, _), pairs) = (to, pairs.as_struct()) else {
        return internal_err!("{to} is no map");
    };
    let DataType::Struct(fields) = entries.data_type() else {
        return internal_err!("a map has no pairs");
    };
    let (keys, missing) = (for_sorting(pairs.column(0))?, pairs.column(0).logical_nulls());
    let converter = RowConverter::new(vec![SortField::new(keys.data_type().clone())])?;
    let keys = converter.convert_columns(&[keys])?;
    let (mut kept, mut counts) = (Vec::new(), Vec::new());
    for ends in offsets.windows(2) {
        let (before, mut seen) = (kept.len(), HashSet::new());
        kept.extend((ends[0] as u32..ends[1] as u32).filter(|&at| {
            missing.as_ref().is_none_or(|it| it.is_valid(at as usize))
                && seen.insert(keys.row(at as usize))
        }));
        counts.push(kept.len() - before);
    }
    let kept = UInt32Array::from(kept);
    let columns = pairs.columns().iter().map(|it| take(it, &kept, None));
    let pairs = StructArray::try_new(fields.clone(), columns.collect::<Result<_, _>>()?, None)?;
    let nulls = NullBuffer::from_iter(counts.iter().map(|count| *count > 0));
    let offsets = OffsetBuffer::from_lengths(counts);
    Ok(Arc::new(MapArray::try_new(entries.clone(), offsets, pairs, Some(nulls), false)?))
}

/// `__not_empty(series)` is the series of a `sequence`, which must have its start.
static NOT_EMPTY: Function = LazyLock::new(|| {
    let kernel = |args: &[ArrayRef], _: &DataType| {
        if as_list(&args[0])?.iter().flatten().any(|items| items.is_empty()) {
            let message = "the step of a sequence must lead from its start toward its stop";
            return Err(failure(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(args[0].clone())
    };
    define("__not_empty", as_given, |types| Ok(types[0].clone()), kernel)
});
