//! Binds intervals that have a fraction of a microsecond, as Arrow's can and ours cannot.
//!
//! No other interval lies between such a one and its two whole neighbours, so a comparison with it is
//! exactly one with a neighbour. A cast asks for the lower. Any other use is refused.

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use pivotwell_protocol::{Error, Result, SqlState};

use super::{Parameter, Value, cast, parameter};

/// Binds those among the operands of `expr` that can be.
pub fn bind(expr: &mut Expr, parameters: &[Parameter]) -> Result<()> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let neighbours = |operand: &Expr| neighbours(operand, parameters);
    match expr {
        Expr::Cast { expr: operand, .. } if let Some([below, _]) = neighbours(operand)? => {
            **operand = below
        }
        Expr::Between { low, high, .. } => {
            neighbours(low)?.into_iter().for_each(|[_, above]| **low = above);
            neighbours(high)?.into_iter().for_each(|[below, _]| **high = below);
        }
        Expr::BinaryOp { left, op, right } => {
            let (own, other, [below, above], is_left) =
                match (neighbours(left)?, neighbours(right)?) {
                    (Some(around), None) => (left, right, around, true),
                    (None, Some(around)) => (right, left, around, false),
                    _ => return Ok(()),
                };
            match (&op, is_left) {
                (Gt | LtEq, false) | (Lt | GtEq, true) => **own = below,
                (Gt | LtEq, true) | (Lt | GtEq, false) => **own = above,
                // Nothing is in this range, and NULL is not known to be outside it.
                (Eq | NotEq, _) => {
                    let (low, high) = (above.into(), below.into());
                    *expr = Expr::Between { expr: other.clone(), negated: *op == NotEq, low, high }
                }
                _ => {}
            }
        }
        _ => {}
    }
    Ok(())
}

/// `None` if `operand` is no such parameter.
fn neighbours(operand: &Expr, parameters: &[Parameter]) -> Result<Option<[Expr; 2]>> {
    let Some(Parameter { value: Value::JustAbove(text), .. }) = parameter(operand, parameters)?
    else {
        return Ok(None);
    };
    let interval =
        |text: &str| cast(Expr::value(ast::Value::SingleQuotedString(text.into())), "INTERVAL");
    let (left, right) = (interval(text)?.into(), interval("1 microsecond")?.into());
    let above = Expr::BinaryOp { left, op: BinaryOperator::Plus, right };
    Ok(Some([interval(text)?, Expr::Nested(above.into())]))
}

pub fn refusal() -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, "an interval cannot be finer than microseconds")
        .with_hint("Write CAST($1 AS interval) to drop the rest.")
}
