//! Removes from an array all that is not one of its values.
//!
//! Arrow marks a slot as NULL and leaves its content, and a slice of a list keeps the items of the rows that
//! were cut off. That content can be a value that a view masks, or one of another row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StructArray, UInt32Array, make_array};
use arrow::compute::{is_null, nullif, take};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;

/// The same values. At every depth a NULL has zeros, no items or NULL fields beneath it, and a list
/// has only its rows' items. Views and dictionaries still share their pool of values, so make those
/// plain before the buffers are sent.
pub fn blanked(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let values = match values.null_count() > 0 || holds_other_rows(values) {
        true => take(values, &valid_positions(values), None)?,
        false => values.clone(),
    };
    if !values.data_type().is_nested() {
        return Ok(values);
    }
    let data = values.to_data();
    let old: Vec<_> = data.child_data().iter().cloned().map(make_array).collect();
    let new = old.iter().map(blanked).collect::<Result<Vec<_>, _>>()?;
    if old.iter().zip(&new).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return Ok(values);
    }
    let parts = new.iter().map(|part| part.to_data()).collect();
    Ok(make_array(data.into_builder().child_data(parts).build()?))
}

/// The same values, where the fields of a NULL struct are NULL and a NULL map has no entries. That is enough
/// to take them apart, and unlike [`blanked`] it copies no field of a wide struct.
pub fn with_nulls_in_fields(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match values.data_type() {
        DataType::Struct(fields) => {
            let is_null = is_null(values)?;
            let masked = |field: &ArrayRef| match field.data_type() {
                // It is all NULL already, and can have no mask.
                DataType::Null => Ok(field.clone()),
                _ if values.null_count() == 0 => with_nulls_in_fields(field),
                _ => with_nulls_in_fields(&nullif(field, &is_null)?),
            };
            let columns =
                values.as_struct().columns().iter().map(masked).collect::<Result<_, _>>()?;
            let nulls = values.nulls().cloned();
            Ok(Arc::new(StructArray::try_new_with_length(
                fields.clone(),
                columns,
                nulls,
                values.len(),
            )?))
        }
        DataType::Map(..) => blanked(values),
        _ => Ok(values.clone()),
    }
}

/// `take` copies a slot even for a NULL position, unless that is out of bounds. It then writes zeros.
fn valid_positions(values: &ArrayRef) -> UInt32Array {
    let mut positions: Vec<u32> = (0..values.len() as u32).collect();
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|at| positions[at] = u32::MAX);
    }
    UInt32Array::new(positions.into(), values.nulls().cloned())
}

fn holds_other_rows(values: &ArrayRef) -> bool {
    fn leaves_out<T: ArrowNativeType>(offsets: &[T], items: usize) -> bool {
        offsets[offsets.len() - 1].as_usize() - offsets[0].as_usize() < items
    }
    if let Some(lists) = values.as_list_opt::<i32>() {
        leaves_out(lists.offsets(), lists.values().len())
    } else if let Some(lists) = values.as_list_opt::<i64>() {
        leaves_out(lists.offsets(), lists.values().len())
    } else if let Some(maps) = values.as_map_opt() {
        leaves_out(maps.offsets(), maps.entries().len())
    } else {
        // The last byte of a slice of booleans has the bits of the rows that follow.
        *values.data_type() == DataType::Boolean && !values.len().is_multiple_of(8)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        BooleanArray, FixedSizeBinaryArray, FixedSizeListArray, Int64Array, ListArray, MapArray,
        RecordBatch, StringArray,
    };
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::Field;
    use arrow::ipc::writer::StreamWriter;

    use super::*;

    /// Arrays of three rows, of which only the last depends on the secret.
    fn ending_in(secret: u8) -> Vec<ArrayRef> {
        let texts = ["a".into(), "b".into(), "x".repeat(secret.into())];
        let bytes = [[1; 16], [2; 16], [secret; 16]].into_iter();
        vec![
            Arc::new(Int64Array::from(vec![1, 2, i64::from(secret)])),
            Arc::new(BooleanArray::from(vec![true, false, secret > 50])),
            Arc::new(StringArray::from_iter_values(texts)),
            Arc::new(FixedSizeBinaryArray::try_from_iter(bytes).unwrap()),
        ]
    }

    /// The array itself, and each kind of container with one of its values in a row.
    fn nestings(values: &ArrayRef) -> Vec<ArrayRef> {
        let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        let ones = OffsetBuffer::from_lengths([1; 3]);
        vec![
            values.clone(),
            Arc::new(StructArray::from(vec![(item.clone(), values.clone())])),
            Arc::new(ListArray::new(item.clone(), ones, values.clone(), None)),
            Arc::new(FixedSizeListArray::new(item, 1, values.clone(), None)),
            Arc::new(
                MapArray::new_from_strings(["k"; 3].into_iter(), values, &[0, 1, 2, 3]).unwrap(),
            ),
        ]
    }

    fn hiding(secret: u8) -> Vec<ArrayRef> {
        let last = BooleanArray::from(vec![false, false, true]);
        let mut all = vec![];
        for values in ending_in(secret).iter().flat_map(nestings) {
            all.extend(nestings(&nullif(&values, &last).unwrap()));
            for outer in nestings(&values) {
                all.extend([nullif(&outer, &last).unwrap(), outer.slice(0, 2), outer.slice(1, 0)]);
            }
        }
        all
    }

    fn sent(values: ArrayRef) -> Vec<u8> {
        let batch = RecordBatch::try_from_iter([("a", values)]).unwrap();
        let mut writer = StreamWriter::try_new(vec![], batch.schema_ref()).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    #[test]
    fn equal_values_have_equal_bytes() {
        for (one, other) in hiding(30).iter().zip(&hiding(70)) {
            assert_eq!(&blanked(one).unwrap(), one);
            assert_eq!(sent(blanked(one).unwrap()), sent(blanked(other).unwrap()), "{one:?}");
        }
    }
}
