//! Decimal arithmetic without a check of each row.
//!
//! Nearly every decimal fits in 64 bits, and then no sum or product of two can overflow 38 digits.
//! So a batch is computed on that guess, and again by Arrow's checked kernel if it was wrong.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::numeric::{add, mul, sub};
use arrow::datatypes::{DataType, Decimal128Type, Int32Type, Int64Type, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr};
use datafusion::physical_expr_common::datum::apply;

type Expr = Arc<dyn PhysicalExpr>;

/// An expression with the same values and errors.
pub fn accelerated(expr: Expr, input: &Schema) -> Result<Expr> {
    let rewritten = expr.transform_up(|expr| {
        Ok(match DecimalExpr::of(&expr, input) {
            Some(own) => Transformed::yes(Arc::new(own) as Expr),
            None => Transformed::no(expr),
        })
    });
    Ok(rewritten?.data)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct DecimalExpr {
    operation: Operation,
    operands: Vec<Expr>,
    data_type: DataType,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    /// Of two with the same scale.
    Add,
    Subtract,
    Multiply,
    /// Of an integer, to a type that has room for any.
    Widen,
}

impl DecimalExpr {
    fn of(expr: &Expr, input: &Schema) -> Option<Self> {
        use DataType::Decimal128;
        let type_of = |expr: &Expr| expr.data_type(input).ok();
        let pair = expr.downcast_ref::<BinaryExpr>();
        let pair = pair.filter(|pair| pair.op().is_numerical_operators())?;
        let operation = match (type_of(pair.left())?, pair.op(), type_of(pair.right())?) {
            (Decimal128(..), Operator::Multiply, Decimal128(..)) => Operation::Multiply,
            (Decimal128(_, a), Operator::Plus, Decimal128(_, b)) if a == b => Operation::Add,
            (Decimal128(_, a), Operator::Minus, Decimal128(_, b)) if a == b => Operation::Subtract,
            _ => return None,
        };
        let operand = |it: &Expr| Self::of_cast(it, input).map_or(it.clone(), |it| Arc::new(it));
        let operands = vec![operand(pair.left()), operand(pair.right())];
        Some(Self { operation, operands, data_type: type_of(expr)? })
    }

    /// Only for operands. Any other cast stays one, so that a scan can still skip by it.
    fn of_cast(expr: &Expr, input: &Schema) -> Option<Self> {
        use DataType::{Decimal128, Int32, Int64};
        let cast = expr.downcast_ref::<CastExpr>()?;
        let (operands, data_type) = (vec![cast.expr().clone()], cast.cast_type().clone());
        let types = (cast.expr().data_type(input).ok()?, &data_type);
        let fits = matches!(types, (Int32, Decimal128(10.., 0)) | (Int64, Decimal128(19.., 0)));
        fits.then_some(Self { operation: Operation::Widen, operands, data_type })
    }

    fn widen(&self, integers: &ArrayRef) -> ColumnarValue {
        self.typed(match integers.as_primitive_opt::<Int32Type>() {
            Some(integers) => integers.unary(i128::from),
            None => integers.as_primitive::<Int64Type>().unary(i128::from),
        })
    }

    fn typed(&self, values: Decimal128Array) -> ColumnarValue {
        ColumnarValue::Array(Arc::new(values.with_data_type(self.data_type.clone())))
    }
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

impl PhysicalExpr for DecimalExpr {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(self.data_type.clone())
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.operands.iter().try_fold(false, |any, operand| Ok(any || operand.nullable(input)?))
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let values = self.operands.iter().map(|operand| operand.evaluate(batch));
        let typed = |values| Ok(self.typed(values));
        match (self.operation, &values.collect::<Result<Vec<_>>>()?[..]) {
            (Operation::Widen, [ColumnarValue::Array(integers)]) => Ok(self.widen(integers)),
            (Operation::Widen, [constant]) => constant.cast_to(&self.data_type, None),
            (Operation::Add, [a, b]) => {
                narrow(a, b, i128::wrapping_add).map_or_else(|| apply(a, b, add), typed)
            }
            (Operation::Subtract, [a, b]) => {
                narrow(a, b, i128::wrapping_sub).map_or_else(|| apply(a, b, sub), typed)
            }
            (Operation::Multiply, [a, b]) => {
                narrow(a, b, i128::wrapping_mul).map_or_else(|| apply(a, b, mul), typed)
            }
            _ => internal_err!("{self} has the wrong number of operands"),
        }
    }

    fn children(&self) -> Vec<&Expr> {
        self.operands.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(Self { operands, ..Self::clone(&self) }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for DecimalExpr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let operands: Vec<_> = self.operands.iter().map(ToString::to_string).collect();
        write!(f, "{:?}({})", self.operation, operands.join(", "))
    }
}
