//! Turns the values of a file's column into those of the table's, at every depth.
//!
//! The fields of a struct are found as columns are, by id or by name. One that the file lacks is
//! NULL, and one that the table lacks is left out.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, IntervalMonthDayNanoArray, ListArray, MapArray,
    StructArray, new_null_array,
};
use arrow::datatypes::{DataType, Fields, IntervalMonthDayNano, IntervalUnit, TimeUnit};
use bytes::Buf;
use datafusion::common::{Result, exec_datafusion_err, exec_err};

use super::binding::{Cast, find};
use crate::footer::INTERVAL_BYTES;
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::nulls::with_nulls_in_fields;

/// `stored` is `to` as the table defines it, with the ids of its fields if they have any.
pub(super) fn conform(
    values: &ArrayRef,
    stored: &DataType,
    to: &DataType,
    cast: Cast,
) -> Result<ArrayRef> {
    use DataType::*;
    Ok(match (values.data_type(), stored, to) {
        (Struct(_), Struct(stored), Struct(to)) => {
            // Beneath a NULL, the reader fills a required field with the values of other rows.
            Arc::new(conform_struct(with_nulls_in_fields(values)?.as_struct(), stored, to, cast)?)
        }
        (List(_), List(stored), List(to)) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = conform(&items, stored.data_type(), to.data_type(), cast)?;
            Arc::new(ListArray::try_new(to.clone(), offsets, items, nulls)?)
        }
        (Map(..), Map(stored, _), Map(to, is_sorted)) => {
            let (_, offsets, entries, nulls, _) = values.as_map().clone().into_parts();
            let (Struct(stored), Struct(pair)) = (stored.data_type(), to.data_type()) else {
                return exec_err!("a map has no keys and values");
            };
            let parts = entries.columns().iter().zip(stored).zip(pair);
            let parts = parts
                .map(|((it, stored), to)| conform(it, stored.data_type(), to.data_type(), cast));
            let entries = StructArray::try_new(pair.clone(), parts.collect::<Result<_>>()?, None)?;
            Arc::new(MapArray::try_new(to.clone(), offsets, entries, nulls, *is_sorted)?)
        }
        (FixedSizeBinary(INTERVAL_BYTES), _, Interval(_)) => {
            cast_strictly(&intervals(values.as_fixed_size_binary()), to)?
        }
        // Only in a file of Spark's does an integer fit an interval.
        (Int32, _, Interval(_)) => {
            cast_strictly(&cast_strictly(values, &Interval(IntervalUnit::YearMonth))?, to)?
        }
        (Int64, _, Interval(_) | Duration(_)) => {
            cast(&cast_strictly(values, &Duration(TimeUnit::Microsecond))?, to)?
        }
        (Null, ..) => new_null_array(to, values.len()),
        _ => cast(values, to)?,
    })
}

fn conform_struct(
    values: &StructArray,
    stored: &Fields,
    to: &Fields,
    cast: Cast,
) -> Result<StructArray> {
    let columns = stored.iter().zip(to).map(|(stored, to)| {
        match find(stored, values.fields()).map_err(|cause| exec_datafusion_err!("{cause}"))? {
            Some(at) => conform(values.column(at), stored.data_type(), to.data_type(), cast),
            None => Ok(new_null_array(to.data_type(), values.len())),
        }
    });
    let (columns, nulls) = (columns.collect::<Result<_>>()?, values.nulls().cloned());
    Ok(StructArray::try_new_with_length(to.clone(), columns, nulls, values.len())?)
}

/// Months, days and milliseconds.
fn intervals(values: &FixedSizeBinaryArray) -> ArrayRef {
    let interval = |mut bytes: &[u8]| {
        let (months, days, milliseconds) =
            (bytes.get_i32_le(), bytes.get_i32_le(), bytes.get_u32_le());
        IntervalMonthDayNano::new(months, days, i64::from(milliseconds) * 1_000_000)
    };
    Arc::new(values.iter().map(|bytes| bytes.map(interval)).collect::<IntervalMonthDayNanoArray>())
}
