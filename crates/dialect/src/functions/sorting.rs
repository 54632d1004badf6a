//! Sorts the items of each list, for the aggregates that collect in an order.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, ListArray, UInt32Array, make_comparator,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::kernels::numeric::add;
use datafusion::arrow::compute::{SortOptions, cast, take};
use datafusion::arrow::datatypes::{DataType, Field, Float64Type, Int64Type};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::expr::Sort;
use pivotwell_protocol::{Error, SqlState};
use pivotwell_runtime::key_sort::KeySort;

use super::order::{check_comparable, for_sorting};
use super::{Function, as_given, define};
use crate::error::raise;

pub const ALL: [&Function; 4] = [&INTERPOLATE, &WITHOUT_REPEATS, &PERCENTILE_RANK, &SORT_LIST];

const DESCENDING: u8 = 1;
const NULLS_FIRST: u8 = 2;

/// How to sort a list: a digit for each key.
pub fn directions(keys: &[Sort]) -> String {
    keys.iter().map(|key| direction(key.asc, key.nulls_first)).collect()
}

pub fn direction(is_ascending: bool, nulls_first: bool) -> char {
    char::from(b'0' + DESCENDING * u8::from(!is_ascending) + NULLS_FIRST * u8::from(nulls_first))
}

fn list_and_directions(types: &[DataType]) -> Option<Vec<DataType>> {
    let [list @ DataType::List(_), _] = types else { return None };
    Some(vec![list.clone(), DataType::Utf8View])
}

/// Each item is its own key.
pub static SORT_LIST: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| check_comparable(&types[0]).map(|()| types[0].clone());
    define("sort_list", list_and_directions, returns, |args, to| {
        let directions = args[1].as_string_view().iter().next().flatten().unwrap_or_default();
        Ok(cast(&sort_lists(args[0].as_list(), directions, |items| vec![items])?, to)?)
    })
});

/// Keeps the first of each run of equal items in a sorted list. DataFusion's `DISTINCT` compares
/// bits, so it leaves both zeros of a float. A second list has the items as they are compared.
pub static WITHOUT_REPEATS: Function = LazyLock::new(|| {
    define(
        "without_repeats",
        |types| as_given(types).filter(|_| matches!(types, [DataType::List(_), ..])),
        |types| Ok(types[0].clone()),
        |args, _| {
            let (item, offsets, items, nulls) = super::arrays::as_list(&args[0])?.into_parts();
            let keys = match args.get(1) {
                Some(compared) => for_sorting(super::arrays::as_list(compared)?.values())?,
                None if items.data_type().is_floating() => {
                    add(&cast(&items, &DataType::Float64)?, &Float64Array::new_scalar(0.0))?
                }
                None => for_sorting(&items)?,
            };
            let compare = make_comparator(&keys, &keys, SortOptions::default())?;
            let (mut kept, mut ends) = (Vec::<u32>::new(), vec![0]);
            for list in offsets.windows(2) {
                let (start, end) = (list[0] as usize, list[1] as usize);
                let firsts = (start..end).filter(|&at| at == start || compare(at - 1, at).is_ne());
                kept.extend(firsts.map(|at| at as u32));
                ends.push(kept.len() as i32);
            }
            let items = take(&items, &UInt32Array::from(kept), None)?;
            Ok(Arc::new(ListArray::try_new(item, OffsetBuffer::new(ends.into()), items, nulls)?))
        },
    )
});

/// `percentile_rank(fraction, count)` is which of so many sorted values `percentile_disc` picks.
pub static PERCENTILE_RANK: Function = LazyLock::new(|| {
    let takes =
        |types: &[DataType]| (types.len() == 2).then(|| vec![DataType::Float64, DataType::Int64]);
    define(
        "percentile_rank",
        takes,
        |_| Ok(DataType::Int64),
        |args, _| {
            let (fractions, counts) =
                (args[0].as_primitive::<Float64Type>(), args[1].as_primitive::<Int64Type>());
            let rank = |(fraction, count): (Option<f64>, Option<i64>)| {
                let fraction = fraction.map(check_fraction).transpose()?;
                Ok(fraction.zip(count).map(|(fraction, count)| discrete_rank(fraction, count)))
            };
            Ok(Arc::new(fractions.iter().zip(counts).map(rank).collect::<Result<Int64Array>>()?))
        },
    )
});

/// `interpolate(sorted, fraction)` is `percentile_cont`, for a fraction that differs by group.
pub static INTERPOLATE: Function = LazyLock::new(|| {
    let takes = |types: &[DataType]| match types {
        [DataType::List(item), _] if item.data_type().is_numeric() => {
            Some(vec![DataType::new_list(DataType::Float64, true), DataType::Float64])
        }
        _ => None,
    };
    define(
        "interpolate",
        takes,
        |_| Ok(DataType::Float64),
        |args, _| {
            let between = |values: ArrayRef, fraction: f64| {
                let values = values.as_primitive::<Float64Type>().values();
                let position = fraction * values.len().checked_sub(1)? as f64;
                let [low, high] = [position.floor(), position.ceil()].map(|at| values[at as usize]);
                let value = if low == high { low } else { low + (high - low) * position.fract() };
                Some(if value.is_nan() { f64::NAN } else { value })
            };
            let groups = args[0].as_list::<i32>().iter().zip(args[1].as_primitive::<Float64Type>());
            let results = groups.map(|(values, fraction)| {
                let fraction = fraction.map(check_fraction).transpose()?;
                Ok(values.zip(fraction).and_then(|(values, fraction)| between(values, fraction)))
            });
            Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
        },
    )
});

/// Counts from 1.
pub fn discrete_rank(fraction: f64, count: i64) -> i64 {
    ((fraction * count as f64).ceil() as i64).max(1)
}

pub fn check_fraction(fraction: f64) -> Result<f64> {
    if (0.0..=1.0).contains(&fraction) {
        return Ok(fraction);
    }
    let message = format!("percentile value {fraction} is not between 0 and 1");
    Err(raise(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)))
}

/// A key that has no direction ascends. If the last key is a float, its bits break the ties, so that the
/// order of 0 and -0 does not depend on that of their arrival.
pub fn sort_keys(keys: &[ArrayRef], directions: &str) -> Result<Rows> {
    let mut sorted_by = keys.iter().map(for_sorting).collect::<Result<Vec<_>>>()?;
    sorted_by.extend(keys.last().filter(|it| it.data_type().is_floating()).cloned());
    let digits = directions.bytes().chain(std::iter::repeat(b'0'));
    let fields = sorted_by.iter().zip(digits).map(|(key, digit)| {
        let options = SortOptions::new(digit & DESCENDING != 0, digit & NULLS_FIRST != 0);
        SortField::new_with_options(key.data_type().clone(), options)
    });
    Ok(RowConverter::new(fields.collect())?.convert_columns(&sorted_by)?)
}

/// Each sorted list holds the last key of its items.
pub fn sort_lists(
    lists: &ListArray,
    directions: &str,
    keys_of: fn(ArrayRef) -> Vec<ArrayRef>,
) -> Result<ListArray> {
    let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
    let keys = keys_of(lists.values().slice(start, end - start));
    let rows = sort_keys(&keys, directions)?;
    let offsets = OffsetBuffer::<i32>::from_lengths(lists.offsets().lengths());
    let each = offsets.windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
    let order = KeySort::new(&rows, each).finish();
    let values = take(&keys[keys.len() - 1], &UInt32Array::from(order), None)?;
    let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(ListArray::try_new(item, offsets, values, lists.nulls().cloned())?)
}
