//! Values of 64 bits or fewer as floats that are in the same order by [`f64::total_cmp`].
//!
//! An integer's float is only a pattern of bits, and may be any NaN. Nothing may compute with it.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, make_array};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::Result;

use super::one_nan;

const DIGITS_OF_A_WORD: u8 = 18;

pub fn has_ordinals(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Int16
            | Int32
            | Int64
            | Float32
            | Float64
            | Date32
            | Timestamp(..)
            | Decimal128(..=DIGITS_OF_A_WORD, _)
    )
}

/// Integers in the order of [`f64::total_cmp`].
pub(super) fn ordinal(value: f64) -> i64 {
    flipped(value.to_bits() as i64)
}

pub(super) const fn of_ordinal(ordinal: i64) -> f64 {
    f64::from_bits(flipped(ordinal) as u64)
}

const fn flipped(bits: i64) -> i64 {
    bits ^ (((bits >> 63) as u64) >> 1) as i64
}

/// Floats stay as they are, with one kind of NaN.
pub(super) fn as_floats(values: &ArrayRef) -> Result<ScalarBuffer<f64>> {
    Ok(match values.data_type() {
        DataType::Float32 | DataType::Float64 => {
            let floats = cast(values, &DataType::Float64)?;
            floats.as_primitive::<Float64Type>().values().iter().map(|&it| one_nan(it)).collect()
        }
        DataType::Decimal128(..) => {
            let unscaled = values.as_primitive::<Decimal128Type>().values().iter();
            unscaled.map(|&it| of_ordinal(it as i64)).collect()
        }
        _ => {
            let integers = cast(values, &DataType::Int64)?;
            integers.as_primitive::<Int64Type>().values().iter().map(|&it| of_ordinal(it)).collect()
        }
    })
}

pub fn of_floats(floats: Float64Array, to: &DataType) -> Result<ArrayRef> {
    Ok(match to {
        DataType::Float32 | DataType::Float64 => cast(&floats, to)?,
        DataType::Decimal128(..) => {
            let unscaled = floats.unary::<_, Decimal128Type>(|it| ordinal(it).into());
            Arc::new(unscaled.with_data_type(to.clone()))
        }
        _ => {
            let integers: Int64Array = floats.unary(ordinal);
            match to {
                // A cast would take the integers for local times.
                DataType::Timestamp(..) => {
                    let data = integers.into_data().into_builder().data_type(to.clone());
                    make_array(data.build()?)
                }
                _ => cast(&integers, to)?,
            }
        }
    })
}
