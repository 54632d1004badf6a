//! Cuts rows, which are sorted by the keys of their partitions, where those change.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::partition;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_protocol::{Error, SqlState};
use pivotwell_runtime::batch::cast_strictly;

use crate::csv::Print;

/// Of one statement that writes for other programs.
pub const MOST_FILES: usize = 100_000;
/// A column that is nearly unique is found out long before the statement has the most files.
pub(super) const MOST_PARTITIONS_OF_A_SLICE: usize = 20_000;

/// The name of each key, and its value as text.
pub(super) type Partition = Arc<[(String, Option<String>)]>;

/// Each run of rows with equal `keys`, without those columns.
pub(super) fn runs(
    batch: &RecordBatch,
    keys: &[usize],
    print: Print,
) -> Result<Vec<(Partition, RecordBatch)>> {
    let stored = Vec::from_iter((0..batch.num_columns()).filter(|it| !keys.contains(it)));
    let (stored, keys) = (batch.project(&stored)?, batch.project(keys)?);
    let run = |rows: std::ops::Range<usize>| {
        let values =
            keys.schema_ref().fields().iter().zip(keys.columns()).map(|(field, column)| {
                let text = cast_strictly(&print(&column.slice(rows.start, 1))?, &DataType::Utf8)?;
                let text = text.as_string::<i32>().iter().next().flatten().map(Into::into);
                Ok((field.name().clone(), text))
            });
        Ok((values.collect::<Result<_>>()?, stored.slice(rows.start, rows.len())))
    };
    partition(keys.columns())?.ranges().into_iter().map(run).collect()
}

pub fn too_many_files() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "this statement would write too many files")
        .with_hint("Partition by something with fewer values, such as a month.")
}
