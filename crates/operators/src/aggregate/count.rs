//! Counts the rows of a batch that has few groups, faster than DataFusion's accumulator does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array};
use arrow::buffer::NullBuffer;
use pivotwell_runtime::bits::fill_nulls;
use pivotwell_runtime::lanes::sum_by_group;

/// The state of `count(arguments)` for each group.
pub(super) fn by_group(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    groups: &[usize],
    group_count: usize,
) -> ArrayRef {
    let of_filter =
        |it: &BooleanArray| [it.logical_nulls(), Some(NullBuffer::new(it.values().clone()))];
    let masks =
        arguments.iter().map(Array::logical_nulls).chain(filter.into_iter().flat_map(of_filter));
    let mut ones = vec![1; groups.len()];
    masks.flatten().for_each(|counted| fill_nulls(&mut ones, &counted, 0));
    let lanes = sum_by_group(&ones, groups, group_count);
    Arc::new(Int64Array::from_iter_values(lanes.iter().map(|lanes| lanes.iter().sum())))
}
