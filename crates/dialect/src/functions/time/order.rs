//! The one order of intervals, which is by their length.
//!
//! Arrow orders and hashes an interval by its fields. So no operator is given one as a key, but a
//! number that stands for it. Lists and rows have their intervals replaced in place.

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, ListArray, StructArray, make_comparator,
    new_empty_array,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{SortOptions, interleave};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, FieldRef, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, i256,
};
use datafusion::common::Result;
use pivotwell_calendar::Interval;
use pivotwell_protocol::{Error, SqlState};

use super::INTERVAL;
use super::call::{in_arrow, interval_of};
use crate::error::raise;
use crate::functions::{Definition, Function, as_given, define};

pub const ALL: [&Function; 7] = [
    &INTERVAL_SPAN,
    &INTERVAL_KEY,
    &INTERVAL_OF_KEY,
    &LONGEST,
    &SHORTEST,
    &DISTINCT_INTERVALS,
    &INTERVAL_PERCENTILE,
];

const SPAN: DataType = DataType::Decimal128(38, 0);
const KEY: DataType = DataType::Decimal256(43, 0);

pub fn holds_interval(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => holds_interval(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| holds_interval(field.data_type())),
        other => *other == INTERVAL,
    }
}

/// The length in microseconds. It is equal exactly where SQL calls the intervals equal.
pub static INTERVAL_SPAN: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| type_after(comparable, &types[0]);
    define("interval_span", as_given, returns, |args, _| comparable(&args[0]))
});

pub fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    replace(values, &INTERVAL, &|intervals| {
        let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
        let spans = intervals.unary::<_, Decimal128Type>(|it| interval_of(it).length());
        Arc::new(spans.with_data_type(SPAN))
    })
}

/// In the order of the span, with ties broken by the fields, so that the interval can be had back.
/// Which of several equal intervals stands for them all thus depends on no plan.
pub static INTERVAL_KEY: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| type_after(keys, &types[0]);
    define("interval_key", as_given, returns, |args, _| keys(&args[0]))
});

fn keys(values: &ArrayRef) -> Result<ArrayRef> {
    replace(values, &INTERVAL, &|intervals| {
        let keys =
            intervals.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Decimal256Type>(|it| {
                let Interval { months, days, .. } = interval_of(it);
                let fields =
                    u128::from(months.cast_unsigned()) << 32 | u128::from(days.cast_unsigned());
                let length = interval_of(it).length();
                i256::from_parts(length.cast_unsigned() << 64 | fields, length >> 64)
            });
        Arc::new(keys.with_data_type(KEY))
    })
}

pub static INTERVAL_OF_KEY: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| type_after(of_keys, &types[0]);
    define("interval_of_key", as_given, returns, |args, _| of_keys(&args[0]))
});

fn of_keys(values: &ArrayRef) -> Result<ArrayRef> {
    replace(values, &KEY, &|keys| {
        Arc::new(keys.as_primitive::<Decimal256Type>().unary::<_, IntervalMonthDayNanoType>(
            |key| {
                let (low, high) = key.to_parts();
                let whole_days =
                    Interval { months: (low >> 32) as i32, days: low as i32, micros: 0 };
                let micros =
                    (high << 64 | (low >> 64).cast_signed()).wrapping_sub(whole_days.length());
                // Only what lies under a NULL can be no interval's key.
                in_arrow(Interval { micros: micros as i64, ..whole_days }).unwrap_or_default()
            },
        ))
    })
}

fn type_after(change: fn(&ArrayRef) -> Result<ArrayRef>, given: &DataType) -> Result<DataType> {
    Ok(change(&new_empty_array(given))?.data_type().clone())
}

fn replace(
    values: &ArrayRef,
    part: &DataType,
    by: &dyn Fn(&ArrayRef) -> ArrayRef,
) -> Result<ArrayRef> {
    let retyped = |field: &FieldRef, values: &ArrayRef| {
        Arc::new(field.as_ref().clone().with_data_type(values.data_type().clone()))
    };
    Ok(match values.data_type() {
        own if own == part => by(values),
        DataType::List(_) => {
            let (item, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = replace(&items, part, by)?;
            Arc::new(ListArray::try_new(retyped(&item, &items), offsets, items, nulls)?)
        }
        DataType::Struct(fields) if !fields.is_empty() => {
            let columns = values.as_struct().columns().iter().map(|it| replace(it, part, by));
            let columns = columns.collect::<Result<Vec<_>>>()?;
            let fields = fields.iter().zip(&columns).map(|(field, column)| retyped(field, column));
            Arc::new(StructArray::try_new(fields.collect(), columns, values.nulls().cloned())?)
        }
        _ => values.clone(),
    })
}

/// `greatest`. Of equal values it is the first.
pub static LONGEST: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(types[0].clone());
    let own =
        Definition::new("longest", as_given, returns, |args, _| pick(args, Ordering::Greater));
    Definition { is_strict: false, ..own }.build()
});

pub static SHORTEST: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(types[0].clone());
    let own = Definition::new("shortest", as_given, returns, |args, _| pick(args, Ordering::Less));
    Definition { is_strict: false, ..own }.build()
});

fn pick(args: &[ArrayRef], wanted: Ordering) -> Result<ArrayRef> {
    args[1..].iter().try_fold(args[0].clone(), |best, next| {
        let order = SortOptions::new(false, false);
        let compare = make_comparator(&comparable(next)?, &comparable(&best)?, order)?;
        let is_better =
            |row| next.is_valid(row) && (best.is_null(row) || compare(row, row) == wanted);
        let picks: Vec<_> = (0..best.len()).map(|row| (usize::from(is_better(row)), row)).collect();
        Ok(interleave(&[&best, next], &picks)?)
    })
}

/// The intervals of one list, from the shortest, and whether it has NULLs.
fn sorted(list: &ArrayRef) -> (Vec<IntervalMonthDayNano>, bool) {
    let mut values: Vec<_> =
        list.as_primitive::<IntervalMonthDayNanoType>().iter().flatten().collect();
    values.sort_unstable_by_key(|it| (interval_of(*it).length(), *it));
    (values, list.null_count() > 0)
}

fn list_of_intervals(types: &[DataType]) -> Option<Vec<DataType>> {
    let options = [DataType::Boolean, DataType::Boolean, DataType::Float64];
    let all = [DataType::new_list(INTERVAL, true)].into_iter().chain(options);
    Some(all.take(types.len()).collect())
}

/// `distinct_intervals(list, descending, nulls_first)`
pub static DISTINCT_INTERVALS: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| list_of_intervals(types).filter(|it| it.len() == 3);
    define(
        "distinct_intervals",
        accepts,
        |types| Ok(types[0].clone()),
        |args, _| {
            let (lists, mut all) = (args[0].as_list::<i32>(), vec![]);
            let lengths = lists.iter().enumerate().map(|(row, list)| {
                let (mut values, has_null) = list.as_ref().map(sorted).unwrap_or_default();
                values.dedup_by_key(|it| interval_of(*it).length());
                if args[1].as_boolean().value(row) {
                    values.reverse();
                }
                let start = all.len();
                all.extend(values.into_iter().map(Some));
                if has_null {
                    all.insert(
                        if args[2].as_boolean().value(row) { start } else { all.len() },
                        None,
                    );
                }
                all.len() - start
            });
            let offsets = OffsetBuffer::from_lengths(lengths.collect::<Vec<_>>());
            let (item, _, _, nulls) = lists.clone().into_parts();
            let values = Arc::new(IntervalMonthDayNanoArray::from(all));
            Ok(Arc::new(ListArray::try_new(item, offsets, values, nulls)?))
        },
    )
});

/// `interval_percentile(list, descending, nulls_first, fraction)` interpolates, and ignores NULLs.
pub static INTERVAL_PERCENTILE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| list_of_intervals(types).filter(|it| it.len() == 4);
    define(
        "interval_percentile",
        accepts,
        |_| Ok(INTERVAL),
        |args, _| {
            let rows = args[0].as_list::<i32>().iter().zip(args[3].as_primitive::<Float64Type>());
            let percentiles = rows.enumerate().map(|(row, (list, fraction))| {
                if fraction.is_some_and(|it| !(0.0..=1.0).contains(&it)) {
                    let message = "a percentile must be between 0 and 1";
                    return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
                }
                let (mut values, _) = list.as_ref().map(sorted).unwrap_or_default();
                let Some(fraction) = fraction.filter(|_| !values.is_empty()) else {
                    return Ok(None);
                };
                if args[1].as_boolean().value(row) {
                    values.reverse();
                }
                let at = fraction * (values.len() - 1) as f64;
                let [low, high] =
                    [at.floor(), at.ceil()].map(|at| interval_of(values[at as usize]));
                in_arrow(low.plus(high.plus(low.negated()?)?.times(at.fract())?)?).map(Some)
            });
            Ok(Arc::new(
                percentiles.collect::<Result<IntervalMonthDayNanoArray, _>>().map_err(raise)?,
            ))
        },
    )
});
