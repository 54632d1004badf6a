//! Computes a whole expression of decimals in 64 bits, where its values allow that.
//!
//! Each operand knows how many bits its batch needs, so a sum or product is known not to overflow
//! before it is computed. Only the result is widened. A step that might overflow is left to
//! [`decimals`], and the steps above it narrow its result again if they can.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Decimal128Array, Int64Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, Operator};
use pivotwell_runtime::narrow::{self, Narrow, bits_of};

use super::{Expr, Kernel, KernelExpr, decimals};
use crate::narrow_form::widen;

enum Operand {
    Narrow(Narrow, Option<NullBuffer>, DataType),
    Constant(i64, ScalarValue),
    Wide(ColumnarValue),
}

pub(super) fn evaluate(
    operands: [&Expr; 2],
    op: Operator,
    result: &DataType,
    batch: &RecordBatch,
) -> Result<ColumnarValue> {
    Ok(arithmetic(operands, op, result, batch)?.widened())
}

pub(super) fn evaluate_narrow(
    operands: [&Expr; 2],
    op: Operator,
    result: &DataType,
    batch: &RecordBatch,
) -> Result<ArrayRef> {
    match arithmetic(operands, op, result, batch)? {
        Operand::Narrow(it, nulls, _) => Ok(Arc::new(Int64Array::new(it.values.into(), nulls))),
        other => other.widened().into_array(batch.num_rows()),
    }
}

fn arithmetic(
    [left, right]: [&Expr; 2],
    op: Operator,
    result: &DataType,
    batch: &RecordBatch,
) -> Result<Operand> {
    let (a, b) = (Operand::of(left, batch)?, Operand::of(right, batch)?);
    let widest = a.bits().max(b.bits());
    let bits = 1 + if op == Operator::Multiply { a.bits() + b.bits() } else { widest };
    let mut operands = [a, b];
    let computed = match op {
        _ if bits >= i64::BITS => None,
        Operator::Plus => combine(&mut operands, i64::wrapping_add),
        Operator::Minus => combine(&mut operands, i64::wrapping_sub),
        // AVX2 multiplies only 32 bits in one instruction.
        _ if widest < i32::BITS => {
            combine(&mut operands, |a, b| i64::from(a as i32) * i64::from(b as i32))
        }
        _ => combine(&mut operands, i64::wrapping_mul),
    };
    Ok(match computed {
        Some((values, nulls)) => Operand::Narrow(Narrow { values, bits }, nulls, result.clone()),
        None => {
            let [a, b] = operands.map(Operand::widened);
            Operand::Wide(decimals::compute(&a, op, &b, result)?)
        }
    })
}

/// Overwrites and takes the values of one operand. `None`, with both unchanged, if neither is a column.
#[inline(always)]
fn combine(
    operands: &mut [Operand; 2],
    operation: impl Fn(i64, i64) -> i64,
) -> Option<(Vec<i64>, Option<NullBuffer>)> {
    use Operand::{Constant, Narrow};
    let (result, nulls) = match operands {
        [Narrow(a, nulls, _), Narrow(b, more_nulls, _)] => {
            a.values.iter_mut().zip(&b.values).for_each(|(a, &b)| *a = operation(*a, b));
            (a, NullBuffer::union(nulls.as_ref(), more_nulls.as_ref()))
        }
        &mut [Narrow(ref mut a, ref nulls, _), Constant(b, _)] => {
            a.values.iter_mut().for_each(|a| *a = operation(*a, b));
            (a, nulls.clone())
        }
        &mut [Constant(a, _), Narrow(ref mut b, ref nulls, _)] => {
            b.values.iter_mut().for_each(|b| *b = operation(a, *b));
            (b, nulls.clone())
        }
        _ => return None,
    };
    Some((std::mem::take(&mut result.values), nulls))
}

impl Operand {
    #[recursive::recursive]
    fn of(expr: &Expr, batch: &RecordBatch) -> Result<Self> {
        let own = expr.downcast_ref::<KernelExpr>();
        let value = match own.map(|it| (&it.kernel, &it.operands[..], &it.data_type)) {
            Some((Kernel::Arithmetic(op), [left, right], result)) => {
                match arithmetic([left, right], *op, result, batch)? {
                    Self::Wide(value) => value,
                    narrow => return Ok(narrow),
                }
            }
            Some((Kernel::Widen, [integers], result)) => {
                let integers = integers.evaluate(batch)?.into_array(batch.num_rows())?;
                match Narrow::of_array(&integers) {
                    Some(it) => {
                        return Ok(Self::Narrow(it, integers.nulls().cloned(), result.clone()));
                    }
                    None => ColumnarValue::Array(widen(&integers, result)?),
                }
            }
            _ => expr.evaluate(batch)?,
        };
        Ok(Self::narrowed(&value).unwrap_or(Self::Wide(value)))
    }

    fn narrowed(value: &ColumnarValue) -> Option<Self> {
        Some(match value {
            ColumnarValue::Scalar(constant @ ScalarValue::Decimal128(digits, ..)) => {
                Self::Constant((*digits)?.try_into().ok()?, constant.clone())
            }
            ColumnarValue::Scalar(_) => return None,
            ColumnarValue::Array(array) => {
                let narrow = Narrow::of_array(array).filter(|_| array.data_type().is_decimal())?;
                Self::Narrow(narrow, array.nulls().cloned(), array.data_type().clone())
            }
        })
    }

    fn bits(&self) -> u32 {
        match self {
            Self::Narrow(narrow, ..) => narrow.bits,
            Self::Constant(value, _) => bits_of(&[*value]),
            Self::Wide(_) => i128::BITS,
        }
    }

    fn widened(self) -> ColumnarValue {
        match self {
            Self::Narrow(narrow, nulls, data_type) => {
                let wide = Decimal128Array::new(narrow::widen(&narrow.values).into(), nulls);
                ColumnarValue::Array(Arc::new(wide.with_data_type(data_type)))
            }
            Self::Constant(_, constant) => ColumnarValue::Scalar(constant),
            Self::Wide(value) => value,
        }
    }
}
