//! Values as a file has them: codes into a dictionary, or decimals as narrow integers.
//!
//! They stay so while rows are being rejected, and only the survivors are expanded. An array is in
//! stored form exactly if its type is not its field's.

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, new_null_array};
use arrow::datatypes::{DataType, UInt32Type};
use arrow::error::ArrowError;

use pivotwell_operators::join::Picker;
use pivotwell_operators::kernels::widen;

pub(super) fn expand(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if let Some(coded) = codes(array, to) {
        let (values, present) = (coded.values(), coded.nulls().cloned());
        let picker = Picker::Scattered { rows: coded.keys().values(), present };
        return match values.is_empty() {
            true => Ok(new_null_array(to, array.len())),
            false => expand(&picker.pick(values)?, to),
        };
    }
    Ok(match (array.data_type(), to) {
        (DataType::Int32 | DataType::Int64, DataType::Decimal128(..)) => widen(array, to),
        _ => array.clone(),
    })
}

/// If `array` is coded. The code of a NULL is 0.
pub(super) fn codes<'a>(
    array: &'a ArrayRef,
    of: &DataType,
) -> Option<&'a DictionaryArray<UInt32Type>> {
    array.as_dictionary_opt().filter(|_| array.data_type() != of)
}
