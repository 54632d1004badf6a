//! The counts and extremes of a batch that has few groups, faster than DataFusion's accumulators find them.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, BooleanArray, Int64Array, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use pivotwell_runtime::bits::{fill_nulls, where_true};
use pivotwell_runtime::lanes::{fold_by_group, sum_by_group};

/// The state of `count(arguments)` for each group.
pub(super) fn counts(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    groups: &[usize],
    group_count: usize,
) -> ArrayRef {
    let of_filter =
        |it: &BooleanArray| [it.logical_nulls(), Some(NullBuffer::new(it.values().clone()))];
    let masks =
        arguments.iter().map(Array::logical_nulls).chain(filter.into_iter().flat_map(of_filter));
    let lanes = match masks.fold(None, |all, it| NullBuffer::union(all.as_ref(), it.as_ref())) {
        None => fold_by_group(groups, groups, group_count, 0, |count, _| count + 1),
        Some(counted) => {
            let mut ones = vec![1; groups.len()];
            fill_nulls(&mut ones, &counted, 0);
            sum_by_group(&ones, groups, group_count)
        }
    };
    Arc::new(Int64Array::from_iter_values(lanes.iter().map(|lanes| lanes.iter().sum())))
}

/// The state of `max(values)` or `min(values)` for each group, if they are integers underneath.
pub(super) fn extremes<const GREATEST: bool>(
    values: &ArrayRef,
    groups: &[usize],
    group_count: usize,
) -> Option<ArrayRef> {
    use DataType::*;
    let (data, side) = (values.to_data(), usize::from(!GREATEST));
    let (best, seen) = match values.data_type() {
        _ if values.null_count() > 0 => return None,
        Int32 | Date32 => {
            best::<_, GREATEST>(&data, [i32::MIN, i32::MAX][side], groups, group_count)
        }
        Int64 | Timestamp(..) | Time64(_) => {
            best::<_, GREATEST>(&data, [i64::MIN, i64::MAX][side], groups, group_count)
        }
        _ => None,
    }?;
    let state = ArrayData::builder(values.data_type().clone()).len(group_count).add_buffer(best);
    state.nulls(Some(seen)).build().ok().map(make_array)
}

/// Also says which groups have a row. `None` if that cannot be told, since a value is the `worst` there is.
fn best<T: ArrowNativeType + Ord, const GREATEST: bool>(
    data: &ArrayData,
    worst: T,
    groups: &[usize],
    group_count: usize,
) -> Option<(Buffer, NullBuffer)> {
    let values = &data.buffer::<T>(0)[..data.len()];
    let better = |a: T, b: T| if GREATEST { a.max(b) } else { a.min(b) };
    let lanes = fold_by_group(values, groups, group_count, worst, better);
    let best = Vec::from_iter(lanes.into_iter().map(|lanes| lanes.into_iter().fold(worst, better)));
    let seen = NullBuffer::new(where_true(&best, |it| it != worst));
    (seen.null_count() == 0 || !values.contains(&worst)).then(|| (Buffer::from_vec(best), seen))
}
