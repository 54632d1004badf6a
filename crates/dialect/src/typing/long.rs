//! Constants of more than the 38 digits that a `numeric` has.
//!
//! One is read from its digits by a cast, and becomes a double beside a float, as in PostgreSQL. Anywhere
//! else a double would silently give another answer, so it is an error. Only a constant such as `1e40`,
//! all of whose digits a double keeps, can still be compared and passed on.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};

use super::numbers::converted;
use crate::functions::{Decimal, Fault, LONG_NUMBER};

/// PostgreSQL has them only for doubles.
const OF_DOUBLES: [&str; 10] =
    ["acos", "asin", "atan", "atan2", "cos", "cot", "degrees", "radians", "sin", "tan"];

pub fn digits_of(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::ScalarFunction(call) if call.func == *LONG_NUMBER => {
            call.args.first()?.as_literal()?.try_as_str()?
        }
        _ => None,
    }
}

/// Reads those among the operands of one node.
pub fn operands(node: Expr, schema: &DFSchema) -> Result<Expr> {
    let (mut is_any, mut meets_float) = (false, false);
    node.apply_children(|operand| {
        is_any |= digits_of(operand).is_some();
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !is_any {
        return Ok(node);
    }
    match &node {
        Expr::Negative(operand) if let Some(digits) = digits_of(operand) => {
            let negated = digits.strip_prefix('-').map_or(format!("-{digits}"), String::from);
            return Ok(LONG_NUMBER.call(vec![lit(negated)]));
        }
        Expr::Cast(it)
            if let (Some(digits), to) = (digits_of(&it.expr), it.field.data_type())
                && to.is_numeric() =>
        {
            let by_way_of = if to.is_integer() { &DataType::Decimal128(38, 0) } else { to };
            return Ok(cast(lit(converted(&digits.into(), by_way_of)?), to.clone()));
        }
        Expr::ScalarFunction(call) => meets_float = OF_DOUBLES.contains(&call.name()),
        _ => {}
    }
    node.apply_children(|operand| {
        meets_float |= digits_of(operand).is_none() && operand.get_type(schema)?.is_floating();
        Ok(TreeNodeRecursion::Continue)
    })?;
    let computes = matches!(&node, Expr::BinaryExpr(pair) if pair.op.is_numerical_operators());
    let read = node.map_children(|operand| {
        Ok(Transformed::yes(match digits_of(&operand) {
            Some(digits) if meets_float => lit(as_double(digits)?),
            Some(_) if computes => return Err(Fault::Overflow.into()),
            _ => alone(operand)?,
        }))
    });
    Ok(read?.data)
}

/// A value that nothing is computed from.
pub fn alone(value: Expr) -> Result<Expr> {
    let Some(digits) = digits_of(&value) else { return Ok(value) };
    let is_short = |it: Decimal| it.digits.to_string().trim_matches(['-', '0']).len() <= 15;
    match Decimal::parse(digits).is_some_and(|read| read.is_exact && is_short(read.value)) {
        true => as_double(digits).map(lit),
        false => Err(Fault::Overflow.into()),
    }
}

fn as_double(digits: &str) -> Result<ScalarValue> {
    converted(&digits.into(), &DataType::Float64)
}
