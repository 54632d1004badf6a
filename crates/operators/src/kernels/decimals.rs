//! Decimal arithmetic without a check of each row.
//!
//! Nearly every decimal fits in 64 bits, and then no sum or product of two can overflow 38 digits.
//! So a batch is computed on that guess, and again by Arrow's checked kernel if it was wrong.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::numeric::{add, mul, sub};
use arrow::datatypes::{DataType, Decimal128Type, Int32Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr_common::datum::apply;
use pivotwell_runtime::narrow;

/// `op` adds, subtracts or multiplies.
pub(super) fn compute(
    a: &ColumnarValue,
    op: Operator,
    b: &ColumnarValue,
    result: &DataType,
) -> Result<ColumnarValue> {
    let typed = |values: Decimal128Array| {
        Ok(ColumnarValue::Array(Arc::new(values.with_data_type(result.clone()))))
    };
    match op {
        Operator::Plus => narrow(a, b, i128::wrapping_add).map_or_else(|| apply(a, b, add), typed),
        Operator::Minus => narrow(a, b, i128::wrapping_sub).map_or_else(|| apply(a, b, sub), typed),
        _ => narrow(a, b, i128::wrapping_mul).map_or_else(|| apply(a, b, mul), typed),
    }
}

/// Integers of 32 or 64 bits as the digits of decimals.
pub fn widen_digits(integers: &ArrayRef, result: &DataType) -> ArrayRef {
    let digits = match integers.as_primitive_opt::<Int32Type>() {
        Some(integers) => narrow::widen(integers.values()),
        None => narrow::widen(integers.as_primitive::<Int64Type>().values()),
    };
    let wide = Decimal128Array::new(digits.into(), integers.nulls().cloned());
    Arc::new(wide.with_data_type(result.clone()))
}

/// `None` if a value does not fit, or if there is no column to speak of.
#[inline(always)]
fn narrow(
    left: &ColumnarValue,
    right: &ColumnarValue,
    operation: impl Fn(i128, i128) -> i128,
) -> Option<Decimal128Array> {
    use ColumnarValue::{Array, Scalar};
    let mut excess = 0;
    let mut compute = |a: i128, b: i128| {
        let (low_a, low_b) = (i128::from(a as i64), i128::from(b as i64));
        excess |= ((a ^ low_a | b ^ low_b) >> 64) as u64;
        operation(low_a, low_b)
    };
    fn all(array: &ArrayRef) -> impl Iterator<Item = i128> {
        array.as_primitive::<Decimal128Type>().values().iter().copied()
    }
    let (values, nulls): (Vec<_>, _) = match (left, right) {
        (Array(a), Array(b)) => {
            let values = all(a).zip(all(b)).map(|(a, b)| compute(a, b));
            (values.collect(), NullBuffer::union(a.nulls(), b.nulls()))
        }
        (Array(a), &Scalar(ScalarValue::Decimal128(Some(b), ..))) => {
            (all(a).map(|a| compute(a, b)).collect(), a.nulls().cloned())
        }
        (&Scalar(ScalarValue::Decimal128(Some(a), ..)), Array(b)) => {
            (all(b).map(|b| compute(a, b)).collect(), b.nulls().cloned())
        }
        _ => return None,
    };
    (excess == 0).then(|| Decimal128Array::new(values.into(), nulls))
}
