//! The physical operators that are our own: joins, aggregation, sorting and runtime filters.

pub mod aggregate;
pub mod handover;
pub mod join;
pub mod kernels;
pub mod narrow_form;
mod order_prefix;
pub mod partition_sort;
pub mod runtime_filter;
pub mod sort;
pub mod top_n;
