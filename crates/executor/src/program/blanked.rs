//! Keeps expressions from reading what lies [beneath a NULL](pivotwell_runtime::nulls).
//!
//! Many of DataFusion's functions take a struct's fields or a map's entries without a look at its NULLs, and
//! others size their result by every slot. Rather than know which, we blank the operands of all.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{FieldRef, Schema};
use arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::{CaseExpr, IsNotNullExpr, IsNullExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use pivotwell_dialect::effects::ignores_null_slots;
use pivotwell_runtime::nulls::{blanked, with_nulls_in_fields};
use pivotwell_visit::TreeNode;

use super::enclosed::is_enclosed;

type Expr = Arc<dyn PhysicalExpr>;
type Blanking = fn(&ArrayRef) -> Result<ArrayRef, ArrowError>;

pub fn with_blanked_operands(expr: Expr, input: &Schema) -> Result<Expr> {
    let rewritten = expr.transform_up(|part| {
        let operands = part.children();
        if operands.iter().all(|operand| blanking(&part, operand, input).is_none()) {
            return Ok(Transformed::no(part));
        }
        let guarded = |operand: &Expr| match blanking(&part, operand, input) {
            Some(blanking) => Arc::new(Blanked { operand: operand.clone(), blanking }),
            None => operand.clone(),
        };
        let operands = operands.into_iter().map(guarded).collect();
        part.with_new_children(operands).map(Transformed::yes)
    });
    Ok(rewritten?.data)
}

/// What `reader` needs done to this operand, if anything.
fn blanking(reader: &Expr, operand: &Expr, input: &Schema) -> Option<Blanking> {
    if reader.is::<CaseExpr>() || reader.is::<IsNullExpr>() || reader.is::<IsNotNullExpr>() {
        return None;
    }
    let is_nested = operand.data_type(input).is_ok_and(|it| it.is_nested());
    match reader.downcast_ref::<ScalarFunctionExpr>().map(ScalarFunctionExpr::fun) {
        Some(function) if is_enclosed(function) => None,
        Some(function) if function.name() == "get_field" => {
            is_nested.then_some(with_nulls_in_fields)
        }
        Some(function) if !ignores_null_slots(function) && !operand.is::<Literal>() => {
            Some(blanked)
        }
        _ => is_nested.then_some(blanked),
    }
}

/// It has the values of its operand, and so is identified by that alone.
#[derive(Debug, Eq)]
struct Blanked {
    operand: Expr,
    blanking: Blanking,
}

impl PhysicalExpr for Blanked {
    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.operand.return_field(input)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        Ok(match self.operand.evaluate(batch)? {
            ColumnarValue::Array(values) => ColumnarValue::Array((self.blanking)(&values)?),
            ColumnarValue::Scalar(value) if value.data_type().is_nested() => {
                ScalarValue::try_from_array(&(self.blanking)(&value.to_array()?)?, 0)?.into()
            }
            flat @ ColumnarValue::Scalar(_) => flat,
        })
    }

    fn children(&self) -> Vec<&Expr> {
        vec![&self.operand]
    }

    fn with_new_children(self: Arc<Self>, mut operands: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(Self { operand: operands.swap_remove(0), blanking: self.blanking }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.operand.fmt_sql(f)
    }
}

impl fmt::Display for Blanked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.operand.fmt(f)
    }
}

impl PartialEq for Blanked {
    fn eq(&self, other: &Self) -> bool {
        *self.operand == *other.operand
    }
}

impl Hash for Blanked {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.operand.hash(state);
    }
}
