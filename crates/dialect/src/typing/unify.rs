//! The one type that several values take, where PostgreSQL's choice is not DataFusion's.
//!
//! Floats win over decimals, a quoted constant takes the type of what it meets, and timestamps
//! meet in microseconds, whose range holds the year 9999. DataFusion decides the rest.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable};

use super::arithmetic::as_decimal;
use super::expr::convert;

pub fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (DataType::Null, other) | (other, DataType::Null) => Some(other.clone()),
        _ => preferred(&[left, right]).or_else(|| type_union_coercion(left, right)),
    }
}

/// Converts the operands that DataFusion would convert otherwise.
pub fn unify(operands: Vec<&mut Expr>, schema: &DFSchema) -> Result<()> {
    let types =
        operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    unify_typed(operands, &types);
    Ok(())
}

pub fn unify_typed(operands: Vec<&mut Expr>, types: &[DataType]) {
    let mut known: Vec<_> =
        operands.iter().zip(types).filter(|(e, t)| !is_quoted(e) && !t.is_null()).collect();
    known.sort_by_key(|(operand, _)| !operand.any_column_refs());
    let known: Vec<&DataType> = known.into_iter().map(|(_, data_type)| data_type).collect();
    let Some(&first) = known.first() else { return };
    let uniform = known.iter().all(|other| *other == first);
    let takes_quoted = first.is_integer()
        || first.is_floating()
        || first.is_temporal()
        || first.is_binary()
        || first.is_nested()
        || *first == DataType::Boolean;
    let target = if uniform && takes_quoted { Some(first.clone()) } else { preferred(&known) };
    let target = target.map(|target| holding_constants(target, &operands, types));
    let decimal = known.into_iter().find(|data_type| data_type.is_decimal());
    for (operand, from) in operands.into_iter().zip(types) {
        if let Some(target) = &target {
            *operand = convert(std::mem::take(operand), from, target);
        } else if let Some(literal) = decimal.and_then(|decimal| as_decimal(operand, decimal)) {
            *operand = literal;
        }
    }
}

pub fn is_coarse(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, _))
}

/// A constant can be too fine for milliseconds, or too far away for nanoseconds.
fn holding_constants(target: DataType, operands: &[&mut Expr], types: &[DataType]) -> DataType {
    let DataType::Timestamp(unit, zone) = &target else { return target };
    let may_not_fit = |operand: &Expr, from| match unit {
        TimeUnit::Nanosecond => {
            let is_literal = |expr: &Expr| matches!(expr, Expr::Literal(..));
            !operand.any_column_refs() && !is_literal(&convert(operand.clone(), from, &target))
        }
        _ => is_coarse(&target) && is_quoted(operand),
    };
    match operands.iter().zip(types).any(|(operand, from)| may_not_fit(operand, from)) {
        true => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        false => target,
    }
}

pub fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Utf8View(_), _))
}

/// Of two timestamps' zones the first wins, so that a column can stay as it is.
fn preferred(types: &[&DataType]) -> Option<DataType> {
    if types.iter().all(|t| t.is_numeric()) {
        return types.iter().any(|t| t.is_floating()).then_some(DataType::Float64);
    }
    if types.iter().all(|t| matches!(t, DataType::Time32(_) | DataType::Time64(_))) {
        return Some(DataType::Time64(TimeUnit::Nanosecond));
    }
    if !types.iter().all(|t| matches!(t, DataType::Timestamp(..) | DataType::Date32)) {
        return None;
    }
    let unit = match types {
        [DataType::Timestamp(TimeUnit::Nanosecond, _), ..]
            if !types.contains(&&DataType::Date32) =>
        {
            TimeUnit::Nanosecond
        }
        _ => TimeUnit::Microsecond,
    };
    let zone = types
        .iter()
        .find_map(|t| if let DataType::Timestamp(_, zone) = t { zone.clone() } else { None });
    Some(DataType::Timestamp(unit, zone))
}
