//! The results of one call for a batch of whole partitions.
//!
//! A call that picks a row gathers it. An aggregate has the [`totals`] of its frames. Any other call
//! is left to DataFusion, a partition at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Scalar, UInt64Array};
use arrow::compute::concat;
use arrow::compute::kernels::zip::zip;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use itertools::Itertools;
use pivotwell_exchange::retyped;
use pivotwell_operators::join::{NO_ROW, Picker};
use pivotwell_operators::partition_sort::SortedPartitions;
use pivotwell_runtime::bits::where_true;

use super::totals;
use crate::compile::window::{Call, without_views};

/// Whether no result is larger than one of its arguments, or than a number.
pub(super) fn is_bounded(call: &Call) -> bool {
    let picks = ["min", "max", "first_value", "last_value", "nth_value"];
    call.may_grow().is_ok_and(|grows| !grows || picks.contains(&&*call.function))
}

pub(super) fn evaluate(
    call: &Call,
    sorted: &SortedPartitions,
    memory: &MemoryReservation,
) -> Result<ArrayRef> {
    let results = match &*call.function {
        _ if call.skips_nulls => None,
        _ if call.is_aggregate => aggregate(call, sorted)?,
        "row_number" => Some(count(sorted, |[_, number], _| number)),
        "rank" => Some(count(sorted, |[last, number], begins| if begins { number } else { last })),
        "dense_rank" => Some(count(sorted, |[last, _], begins| last + u64::from(begins))),
        "lag" => Some(shift(call, sorted, -i128::from(call.integer(1)?))?),
        "lead" => Some(shift(call, sorted, call.integer(1)?.into())?),
        "first_value" => pick(call, sorted, |mut frame| frame.next())?,
        "last_value" => pick(call, sorted, |mut frame| frame.next_back())?,
        _ => None,
    };
    if let Some(results) = results {
        return Ok(results);
    }
    let rows = retyped(&sorted.rows, &without_views(sorted.rows.schema_ref()))?;
    let own = |at: &Range<usize>| call.evaluate(&rows.slice(at.start, at.len()), memory);
    let results: Vec<_> = sorted.partitions.iter().map(own).try_collect()?;
    Ok(concat(&results.iter().map(AsRef::as_ref).collect_vec())?)
}

/// `next` is given the count of the row before and the row's number, and whether it begins its peers.
fn count(sorted: &SortedPartitions, next: impl Fn([u64; 2], bool) -> u64) -> ArrayRef {
    let mut counts = Vec::with_capacity(sorted.begins_peers.len());
    for partition in &sorted.partitions {
        let mut last = 0;
        for (&begins, number) in sorted.begins_peers[partition.clone()].iter().zip(1..) {
            last = next([last, number], begins);
            counts.push(last);
        }
    }
    Arc::new(UInt64Array::from(counts))
}

fn shift(call: &Call, sorted: &SortedPartitions, by: i128) -> Result<ArrayRef> {
    let by = by.clamp(i32::MIN.into(), i32::MAX.into()) as isize;
    let mut sources = Vec::with_capacity(sorted.begins_peers.len());
    for partition in &sorted.partitions {
        let moved = partition.clone().map(|row| row.wrapping_add_signed(by));
        sources.extend(moved.map(|row| if partition.contains(&row) { row as u32 } else { NO_ROW }));
    }
    let values = first_argument_at(call, sorted, &sources)?;
    let Some(default) = call.constant(2)?.filter(|it| !it.is_null()) else { return Ok(values) };
    let default = Scalar::new(default.cast_to(values.data_type())?.to_array()?);
    let has_source = BooleanArray::from(where_true(&sources, |row| row != NO_ROW));
    Ok(zip(&has_source, &values, &default)?)
}

fn pick(
    call: &Call,
    sorted: &SortedPartitions,
    row_of: impl Fn(Range<u32>) -> Option<u32>,
) -> Result<Option<ArrayRef>> {
    let Some(frames) = frames(call, sorted) else { return Ok(None) };
    let sources = frames.into_iter().map(|frame| row_of(frame).unwrap_or(NO_ROW)).collect_vec();
    first_argument_at(call, sorted, &sources).map(Some)
}

fn first_argument_at(call: &Call, sorted: &SortedPartitions, rows: &[u32]) -> Result<ArrayRef> {
    Picker::new(rows, rows.len()).pick(&call.expr.evaluate_args(&sorted.rows)?[0])
}

/// The rows of each row's frame, unless its edges take arithmetic on the keys or on peers.
fn frames(call: &Call, sorted: &SortedPartitions) -> Option<Vec<Range<u32>>> {
    const BEYOND: i64 = 1 << 40;
    let frame = call.expr.get_window_frame();
    let counts_rows = frame.units == WindowFrameUnits::Rows;
    let distance = |rows: &ScalarValue| match rows {
        ScalarValue::UInt64(Some(rows)) if counts_rows => Some((*rows).min(BEYOND as u64) as i64),
        unbounded => unbounded.is_null().then_some(BEYOND),
    };
    let offset = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(rows) => distance(rows).map(|rows| -rows),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(rows) => distance(rows),
    };
    let (before, after) = (offset(&frame.start_bound)?, offset(&frame.end_bound)?);
    let mut frames = Vec::with_capacity(sorted.begins_peers.len());
    for partition in &sorted.partitions {
        let within = |row: usize, offset: i64| {
            (row as i64 + offset).clamp(partition.start as i64, partition.end as i64) as u32
        };
        let mut first = partition.start;
        for end in partition.start + 1..=partition.end {
            if counts_rows || end == partition.end || sorted.begins_peers[end] {
                let start = within(std::mem::replace(&mut first, end), before);
                frames.resize(end, start..within(end, after).max(start));
            }
        }
    }
    Some(frames)
}

fn aggregate(call: &Call, sorted: &SortedPartitions) -> Result<Option<ArrayRef>> {
    match frames(call, sorted) {
        Some(frames) => totals::of_frames(call, &sorted.rows, frames),
        None => Ok(None),
    }
}
