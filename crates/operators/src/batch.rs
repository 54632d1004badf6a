//! What Arrow does only when asked, and every operator wants.

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;

/// A batch that keeps its count of rows even with no columns.
pub fn batch_of(
    schema: SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch, ArrowError> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options)
}

/// Fails rather than turn a value into NULL.
pub fn cast_strictly(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if array.data_type() == to {
        return Ok(array.clone());
    }
    if is_json(array.data_type()) && to.is_string() {
        return cast_strictly(&array.as_struct().flatten().1[0], to);
    }
    cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })
}

/// SQL's `json` and `jsonb` are each a struct of one text, and only the text is for other tools.
pub fn is_json(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields)
        if matches!(&fields[..], [only] if matches!(only.name().as_str(), "__json" | "__jsonb")))
}
