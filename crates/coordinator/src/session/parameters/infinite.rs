//! Binds the dates and timestamps that are infinite, as PostgreSQL's can be and ours cannot.
//!
//! Drivers send their least and greatest values so, as the ends of a range that is open. A comparison
//! with one has the same outcome for every value here. Any other use is refused, as a constant is.

use std::cmp::Ordering;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};

use super::{Parameter, Value, parameter};

/// Decides `expr` if it tests such a parameter.
pub fn bind(expr: &mut Expr, parameters: &[Parameter]) {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let sign = |operand: &Expr| sign_of_operand(operand, parameters);
    let null = || Expr::value(ast::Value::Null);
    let decided = match &*expr {
        Expr::IsNull(operand) | Expr::IsNotNull(operand) if sign(operand).is_some() => {
            Expr::value(ast::Value::Boolean(matches!(expr, Expr::IsNotNull(_))))
        }
        Expr::Between { expr: value, negated, low, high } if sign(low).or(sign(high)).is_some() => {
            let test = |op, bound: &Expr| binary(Expr::clone(value), op, bound.clone());
            let within = binary(test(GtEq, low), And, test(LtEq, high));
            match negated {
                true => Expr::UnaryOp { op: UnaryOperator::Not, expr: within.into() },
                false => within,
            }
        }
        Expr::BinaryOp { left, op, right } => {
            let (finite, order) = match (sign(left), sign(right)) {
                (Some(sign), None) => (right.clone(), sign),
                (None, Some(sign)) => (left.clone(), sign.reverse()),
                _ => return,
            };
            let holds = match op {
                Lt | LtEq => order.is_lt(),
                Gt | GtEq => order.is_gt(),
                Eq | NotEq => *op == NotEq,
                _ => return,
            };
            match holds {
                true => binary(Expr::IsNotNull(finite), Or, null()),
                false => binary(Expr::IsNull(finite), And, null()),
            }
        }
        _ => return,
    };
    *expr = Expr::Nested(decided.into());
}

/// How it compares with all finite values. `None` if it is one, or of another type.
pub fn sign(parameter: &Parameter) -> Option<Ordering> {
    let (Some(DataType::Date32 | DataType::Timestamp(..)), Value::Text(text)) =
        (&parameter.data_type, &parameter.value)
    else {
        return None;
    };
    match &*text.trim().to_lowercase() {
        "infinity" => Some(Ordering::Greater),
        "-infinity" => Some(Ordering::Less),
        _ => None,
    }
}

fn sign_of_operand(operand: &Expr, parameters: &[Parameter]) -> Option<Ordering> {
    use ast::DataType::{Date, Timestamp};
    match operand {
        Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: Date | Timestamp(..), .. } => {
            sign_of_operand(inner, parameters)
        }
        _ => sign(parameter(operand, parameters).ok()??),
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}
