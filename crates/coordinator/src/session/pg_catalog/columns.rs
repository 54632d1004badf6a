//! The columns that are given for a table of the catalog, by their names.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};

pub type Columns = Vec<(&'static str, ArrayRef)>;

pub fn numbers(values: impl IntoIterator<Item = impl Into<i64>>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values.into_iter().map(Into::into)))
}

pub fn texts(values: impl IntoIterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(values.into_iter().map(Some).collect::<StringArray>())
}
