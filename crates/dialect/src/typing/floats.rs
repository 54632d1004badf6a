//! Floats that are equal in SQL, and not to Arrow, which orders them by their bits.
//!
//! No NaN has its sign bit set: scans clear it, and so does whatever can make a NaN. Zero keeps its
//! sign, and loses it in the keys that DataFusion would tell apart by it.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use crate::functions::{ONE_NAN, is_division};

/// The functions that give NaN for some numbers.
const PARTIAL: &[&str] = &[
    "acos", "acosh", "asin", "atanh", "cos", "cot", "ln", "log", "log10", "log2", "power", "sin",
    "sqrt", "tan",
];

/// Clears the sign of a NaN that this node may make. One call serves a whole formula.
pub fn with_one_nan(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let makes_nan = match &expr {
        Expr::Negative(_) => true,
        Expr::BinaryExpr(pair) => {
            pair.op.is_numerical_operators() && !is_tame(&pair.left) && !is_tame(&pair.right)
        }
        Expr::ScalarFunction(call) => is_division(&expr) || PARTIAL.contains(&call.name()),
        _ => false,
    };
    if !makes_nan || !expr.get_type(schema)?.is_floating() {
        return Ok(expr);
    }
    if let Expr::BinaryExpr(pair) = &mut expr {
        allow_any_nan(&mut pair.left);
        allow_any_nan(&mut pair.right);
    }
    Ok(ONE_NAN.call(vec![expr]))
}

/// For an operand whose reader takes NaNs of either sign.
pub fn allow_any_nan(operand: &mut Expr) {
    if let Expr::ScalarFunction(call) = operand
        && call.func == *ONE_NAN
    {
        *operand = call.args.swap_remove(0);
    }
}

/// A constant that turns no number into NaN.
fn is_tame(operand: &Expr) -> bool {
    matches!(operand, Expr::Literal(ScalarValue::Float64(Some(value)), _) if value.is_normal())
}

pub fn unsign_zero(key: &mut Expr, schema: &DFSchema) -> Result<()> {
    let data_type = key.get_type(schema)?;
    if data_type.is_floating() {
        *key = std::mem::take(key) + lit(ScalarValue::new_zero(&data_type)?);
    }
    Ok(())
}
