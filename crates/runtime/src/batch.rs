//! What Arrow does only when asked, and every operator wants.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use arrow::error::ArrowError;

use crate::numerics::is_plain_numeric;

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

/// Applies `change` to `values`, and before that to every array inside them, at any depth. It may
/// change their types. JSON counts as one value, and so does a plain `numeric`.
pub fn change_deeply<E: From<ArrowError>>(
    values: &ArrayRef,
    change: &impl Fn(ArrayRef) -> Result<ArrayRef, E>,
) -> Result<ArrayRef, E> {
    use DataType::*;
    let own = values.data_type();
    if is_json(own) || is_plain_numeric(own) || !(own.is_nested() || matches!(own, Dictionary(..)))
    {
        return change(values.clone());
    }
    let data = values.to_data();
    let old: Vec<_> = data.child_data().iter().cloned().map(make_array).collect();
    let new = old.iter().map(|part| change_deeply(part, change)).collect::<Result<Vec<_>, E>>()?;
    if old.iter().zip(&new).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return change(values.clone());
    }
    let typed = |field: &FieldRef, at: usize| {
        Arc::new(Field::clone(field).with_data_type(new[at].data_type().clone()))
    };
    let data_type = match own {
        Struct(fields) => Struct(fields.iter().zip(0..).map(|(it, at)| typed(it, at)).collect()),
        List(item) => List(typed(item, 0)),
        LargeList(item) => LargeList(typed(item, 0)),
        ListView(item) => ListView(typed(item, 0)),
        LargeListView(item) => LargeListView(typed(item, 0)),
        FixedSizeList(item, size) => FixedSizeList(typed(item, 0), *size),
        Map(entries, is_sorted) => Map(typed(entries, 0), *is_sorted),
        Dictionary(keys, _) => Dictionary(keys.clone(), new[0].data_type().clone().into()),
        other => other.clone(),
    };
    let parts = new.iter().map(|part| part.to_data()).collect();
    change(make_array(data.into_builder().data_type(data_type).child_data(parts).build()?))
}
