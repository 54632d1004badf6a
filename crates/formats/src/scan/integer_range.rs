//! Comparisons of one column with constants, as a single test of the integers that it is stored as.
//!
//! `BETWEEN` is then one pass, and a decimal is tested in its 32 or 64 bits without being widened.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};

use pivotwell_runtime::bits::where_true;

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct IntegerRange {
    least: i128,
    most: i128,
}

impl IntegerRange {
    pub fn between(least: &ScalarValue, most: &ScalarValue) -> Option<Self> {
        Some(Self { least: integer(least)?, most: integer(most)? })
    }

    /// The values for which `predicate` is true. It reads one column, of this type.
    #[recursive::recursive]
    pub fn of(predicate: &dyn PhysicalExpr, data_type: &DataType) -> Option<Self> {
        let pair = predicate.downcast_ref::<BinaryExpr>()?;
        if *pair.op() == Operator::And {
            let (a, b) =
                (Self::of(&**pair.left(), data_type)?, Self::of(&**pair.right(), data_type)?);
            return Some(Self { least: a.least.max(b.least), most: a.most.min(b.most) });
        }
        let (op, constant) = match (pair.left().is::<Column>(), pair.right().is::<Column>()) {
            (true, _) => (*pair.op(), pair.right()),
            (_, true) => (pair.op().swap()?, pair.left()),
            _ => return None,
        };
        let constant = constant.downcast_ref::<Literal>()?.value();
        let value = integer(constant).filter(|_| constant.data_type() == *data_type)?;
        let (least, most) = match op {
            Operator::Eq => (value, value),
            Operator::Lt => (i128::MIN, value.checked_sub(1)?),
            Operator::LtEq => (i128::MIN, value),
            Operator::Gt => (value.checked_add(1)?, i128::MAX),
            Operator::GtEq => (value, i128::MAX),
            _ => return None,
        };
        Some(Self { least, most })
    }

    /// Which `values` are inside, and not NULL. `None` unless they are signed integers underneath.
    pub fn test(self, values: &ArrayRef) -> Option<BooleanBuffer> {
        use DataType::*;
        macro_rules! test_as {
            ($signed:ty) => {{
                let (data, rows) = (values.to_data(), values.len());
                let least = self.least.max(<$signed>::MIN.into());
                let most = self.most.min(<$signed>::MAX.into());
                let above = |value: $signed| value.wrapping_sub(least as $signed).cast_unsigned();
                let span = above(most as $signed);
                match least <= most {
                    true => where_true(&data.buffer::<$signed>(0)[..rows], |it| above(it) <= span),
                    false => BooleanBuffer::new_unset(rows),
                }
            }};
        }
        let inside = match values.data_type() {
            Int16 => test_as!(i16),
            Int32 | Date32 => test_as!(i32),
            Int64 | Time64(_) | Timestamp(..) => test_as!(i64),
            Decimal128(..) => test_as!(i128),
            _ => return None,
        };
        Some(values.nulls().map_or(inside.clone(), |nulls| &inside & nulls.inner()))
    }
}

fn integer(constant: &ScalarValue) -> Option<i128> {
    use ScalarValue::*;
    match *constant {
        Int16(value) => value.map(i128::from),
        Int32(value) | Date32(value) => value.map(i128::from),
        Int64(value) | Time64Microsecond(value) => value.map(i128::from),
        TimestampMicrosecond(value, _) | TimestampNanosecond(value, _) => value.map(i128::from),
        Decimal128(value, ..) => value,
        _ => None,
    }
}
