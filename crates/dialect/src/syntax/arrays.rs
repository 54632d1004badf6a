//! Subscripts, `ANY` and `ALL` of arrays, and the operators that they share with other types.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::planner::{PlannerResult, RawBinaryExpr, RawFieldAccessExpr};
use datafusion::logical_expr::{self as planned, ExprSchemable, GetFieldAccess, Operator};
use datafusion::sql::sqlparser::ast::{AccessExpr, BinaryOperator, Expr, Subscript, Value};
use pivotwell_protocol::{Error, SqlState};

use super::exprs::call;
use crate::functions::{
    ANY_ITEM, CONCATENATION, INCLUDES, ITEM, JSON_CONTAINS, JSON_JOINED, JSON_PATH, JSON_WITHOUT,
    Json, OVERLAPS, SLICE, TEXT, UNTYPED, failure, is_printed, item_type,
};
use crate::parse::take;

/// All items pass a test if none passes its opposite.
pub fn quantified(mut test: Expr) -> Expr {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let (value, op, list, is_all) = match &mut test {
        Expr::AnyOp { left, compare_op, right, .. } => (left, compare_op, right, false),
        Expr::AllOp { left, compare_op, right } => (left, compare_op, right, true),
        _ => return test,
    };
    let opposite = match op {
        _ if matches!(**list, Expr::Subquery(_)) => return test,
        Eq => NotEq,
        NotEq => Eq,
        Lt => GtEq,
        LtEq => Gt,
        Gt => LtEq,
        GtEq => Lt,
        _ => return test,
    };
    let symbol = Value::SingleQuotedString(if is_all { &opposite } else { &*op }.to_string());
    super::rows::not(
        call(ANY_ITEM.name(), vec![take(list), take(value), Expr::value(symbol)]),
        is_all,
    )
}

/// The planner takes no slice that lacks a bound. It would also apply each subscript to the result
/// of the last, while in PostgreSQL's `a[1:2][1]` each slices a dimension of its own.
pub fn close_slices(expr: &mut Expr) -> pivotwell_protocol::Result<()> {
    let Expr::CompoundFieldAccess { access_chain, .. } = expr else { return Ok(()) };
    let is_slice = |it: &AccessExpr| matches!(it, AccessExpr::Subscript(Subscript::Slice { .. }));
    let mut runs = access_chain.split(|it| matches!(it, AccessExpr::Dot(_)));
    if runs.any(|subscripts| subscripts.len() > 1 && subscripts.iter().any(is_slice)) {
        return Err(Error::unsupported("a slice of several dimensions")
            .with_hint("To take a part of a part, put the first in parentheses: (a[1])[2:3]."));
    }
    let number = |value: i32| Expr::value(Value::Number(value.to_string(), false));
    for access in access_chain {
        if let AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride }) = access
        {
            // A vector begins at 0. A stride counts from the bound, and PostgreSQL has none.
            lower_bound.get_or_insert_with(|| number(stride.is_some().into()));
            upper_bound.get_or_insert_with(|| number(i32::MAX));
        }
    }
    Ok(())
}

/// DataFusion counts a negative subscript from the end.
pub fn subscript(
    access: RawFieldAccessExpr,
    schema: &DFSchema,
) -> Result<PlannerResult<RawFieldAccessExpr>> {
    let number = |expr: &planned::Expr| match expr.as_literal() {
        Some(ScalarValue::Int64(number)) => *number,
        _ => None,
    };
    let list = access.expr.clone();
    if let Some(kind) = list.get_type(schema).ok().and_then(|it| Json::of(&it)) {
        return member(access, kind, schema).map(PlannerResult::Planned);
    }
    // As in an assignment, a fraction is rounded.
    let whole = |position: &planned::Expr| match position.get_type(schema) {
        Ok(own) if own.is_decimal() || own.is_floating() => {
            planned::cast(position.clone(), DataType::Int32)
        }
        _ => position.clone(),
    };
    Ok(match &access.field_access {
        GetFieldAccess::NamedStructField { .. } => PlannerResult::Original(access),
        _ if item_type(&list.get_type(schema)?).is_none() => PlannerResult::Original(access),
        GetFieldAccess::ListIndex { key } => {
            PlannerResult::Planned(ITEM.call(vec![list, whole(key)]))
        }
        GetFieldAccess::ListRange { start, stop, stride } if number(stride) == Some(1) => {
            PlannerResult::Planned(SLICE.call(vec![list, whole(start), whole(stop)]))
        }
        GetFieldAccess::ListRange { .. } => PlannerResult::Original(access),
    })
}

/// A subscript of `jsonb` is a path of one step.
fn member(access: RawFieldAccessExpr, kind: Json, schema: &DFSchema) -> Result<planned::Expr> {
    let is_key = |it: DataType| it.is_string() || it.is_integer() || it.is_null();
    let refusal = |message| Err(failure(SqlState::DATATYPE_MISMATCH, message));
    let key = match access.field_access {
        _ if kind == Json::Text => return refusal("json has no subscripts, but jsonb has"),
        GetFieldAccess::NamedStructField { name } => planned::lit(name),
        GetFieldAccess::ListIndex { key } if is_key(key.get_type(schema)?) => *key,
        _ => return refusal("a subscript of jsonb must be one text or integer"),
    };
    Ok(JSON_PATH.call(vec![access.expr, make_array(vec![planned::cast(key, TEXT)])]))
}

/// An array that is NULL or empty has no dimensions, so its cast gives way `beside` one that has more.
pub fn without_dimensions(value: planned::Expr, beside: &DataType) -> planned::Expr {
    let has_no_items = |array: &planned::Expr| match array {
        planned::Expr::ScalarFunction(call) => call.name() == "make_array" && call.args.is_empty(),
        other => other.as_literal().is_some_and(ScalarValue::is_null),
    };
    let is_nested = item_type(beside).and_then(item_type).is_some();
    match value {
        planned::Expr::Cast(cast)
            if is_nested
                && item_type(cast.field.data_type()).is_some()
                && has_no_items(&cast.expr) =>
        {
            planned::cast(*cast.expr, beside.clone())
        }
        other => other,
    }
}

/// `@>`, `<@`, `&&`, `||` and the `-` of `jsonb`. Beside an array or `jsonb`, a constant of no type is one too.
pub fn operator(pair: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
    let RawBinaryExpr { op, mut left, mut right } = pair;
    let (Ok(mut left_type), Ok(mut right_type)) = (left.get_type(schema), right.get_type(schema))
    else {
        return Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }));
    };
    if op == BinaryOperator::Minus && Json::of(&left_type) == Some(Json::Binary) {
        return Ok(PlannerResult::Planned(JSON_WITHOUT.call(vec![left, right])));
    }
    let adopt = |operand: &mut planned::Expr, own: &mut DataType, other: &DataType| {
        let is_open = operand.as_literal().is_some() && (own.is_string() || own.is_null());
        if is_open && (item_type(other).is_some() || Json::of(other) == Some(Json::Binary)) {
            (*operand, *own) = (UNTYPED.call(vec![std::mem::take(operand)]), other.clone());
        }
    };
    adopt(&mut left, &mut left_type, &right_type);
    adopt(&mut right, &mut right_type, &left_type);
    let types = [&left_type, &right_type];
    let has_list = types.iter().any(|it| item_type(it).is_some());
    let are_numbers = types.iter().all(|it| item_type(it).unwrap_or(it).is_numeric());
    let is_decimal = |it: &DataType| item_type(it).unwrap_or(it).is_decimal();
    Ok(PlannerResult::Planned(match op {
        BinaryOperator::AtArrow if has_list => INCLUDES.call(vec![left, right]),
        BinaryOperator::PGOverlap if has_list => OVERLAPS.call(vec![left, right]),
        BinaryOperator::ArrowAt if has_list => INCLUDES.call(vec![right, left]),
        BinaryOperator::StringConcat if has_list && left_type == right_type => {
            CONCATENATION.call(vec![left, right])
        }
        BinaryOperator::StringConcat | BinaryOperator::AtArrow | BinaryOperator::ArrowAt
            if types.iter().any(|it| Json::of(it) == Some(Json::Binary))
                && types.iter().all(|it| it.is_null() || Json::of(it) == Some(Json::Binary)) =>
        {
            let document = |operand| planned::cast(operand, Json::Binary.data_type());
            match op {
                BinaryOperator::AtArrow => {
                    JSON_CONTAINS.call(vec![document(left), document(right)])
                }
                BinaryOperator::ArrowAt => {
                    JSON_CONTAINS.call(vec![document(right), document(left)])
                }
                _ => JSON_JOINED.call(vec![document(left), document(right)]),
            }
        }
        // The planner finds no common type for some numbers.
        BinaryOperator::StringConcat
            if has_list && are_numbers && types.iter().any(|it| is_decimal(it)) =>
        {
            let list = |operand, own| {
                if item_type(own).is_some() { operand } else { make_array(vec![operand]) }
            };
            CONCATENATION.call(vec![list(left, &left_type), list(right, &right_type)])
        }
        BinaryOperator::StringConcat
            if !has_list
                && !types.iter().any(|it| crate::functions::is_bytea(it))
                && (types.iter().any(|it| it.is_null())
                    && !types.iter().any(|it| it.is_string())
                    || types.iter().any(|it| it.is_string())
                        && types.iter().any(|it| is_printed(it))) =>
        {
            let text = |operand| planned::cast(operand, TEXT);
            planned::binary_expr(text(left), Operator::StringConcat, text(right))
        }
        _ => return Ok(PlannerResult::Original(RawBinaryExpr { op, left, right })),
    }))
}
