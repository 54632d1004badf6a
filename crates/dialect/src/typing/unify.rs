//! The one type that several values take, where PostgreSQL's choice is not DataFusion's.
//!
//! They must be of one family. A quoted constant takes the type of what it meets, and timestamps
//! meet in microseconds, whose range holds the year 9999. DataFusion decides the rest.

use datafusion::arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::binary::type_union_coercion;
use datafusion::logical_expr::{Expr, ExprSchemable};

use super::composite::for_quoted;
use super::expr::convert;
use super::implicit::{Meeting, is_quoted, is_untyped};
use super::{numbers, time};
use crate::functions::{holds_plain_numeric, is_padded, is_row, item_type};
use crate::local_time::innermost;

pub fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (DataType::Null, other) | (other, DataType::Null) => Some(other.clone()),
        _ => numbers::common_type([left, right], Meeting::Choice(""))
            .or_else(|| preferred(&[left, right]))
            .or_else(|| type_union_coercion(left, right)),
    }
}

/// Converts the operands that DataFusion would convert otherwise.
pub fn unify(mut operands: Vec<&mut Expr>, schema: &DFSchema, meeting: Meeting) -> Result<()> {
    if !matches!(meeting, Meeting::Choice(_)) {
        super::text::read_compared(&mut operands, schema)?;
    }
    let types =
        operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    meet(operands, &types, meeting)
}

/// The same, for operands whose types are known.
pub fn meet(mut operands: Vec<&mut Expr>, types: &[DataType], meeting: Meeting) -> Result<()> {
    let typed = operands.iter().zip(types).filter(|(operand, own)| !is_untyped(operand, own));
    meeting.check(typed.map(|(_, own)| own))?;
    if !numbers::unify(&mut operands, types, meeting)? {
        unify_typed(operands, types);
    }
    Ok(())
}

pub fn unify_typed(operands: Vec<&mut Expr>, types: &[DataType]) {
    let mut known: Vec<_> =
        operands.iter().zip(types).filter(|(e, t)| !is_quoted(e) && !t.is_null()).collect();
    known.sort_by_key(|(operand, _)| !operand.any_column_refs());
    let known: Vec<&DataType> = known.into_iter().map(|(_, data_type)| data_type).collect();
    let Some(&first) = known.first() else { return };
    let uniform = known.iter().all(|other| *other == first);
    let takes_quoted = first.is_temporal()
        || first.is_binary()
        || first.is_nested()
        || *first == DataType::Boolean;
    let target = match uniform && takes_quoted {
        true if operands.iter().any(|it| is_quoted(it)) => Some(for_quoted(first)),
        true => Some(first.clone()),
        false if item_type(first).is_some() && operands.iter().any(|it| is_quoted(it)) => {
            let common = known.iter().try_fold(DataType::Null, |all, own| common_type(&all, own));
            common.map(|lists| for_quoted(&lists))
        }
        false => preferred(&known),
    };
    let Some(target) = target.map(|it| holding_constants(it, &operands, types)) else { return };
    for (operand, from) in operands.into_iter().zip(types) {
        *operand = convert(std::mem::take(operand), from, &target);
    }
}

pub fn is_coarse(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, _))
}

/// A constant can be too far away for nanoseconds.
fn holding_constants(target: DataType, operands: &[&mut Expr], types: &[DataType]) -> DataType {
    let DataType::Timestamp(TimeUnit::Nanosecond, zone) = &target else { return target };
    let may_not_fit = |operand: &Expr, from| {
        let is_literal = |expr: &Expr| matches!(expr, Expr::Literal(..));
        !operand.any_column_refs() && {
            let converted = convert(operand.clone(), from, &target);
            !is_literal(&converted) && !time::fits_in_any_zone(&converted)
        }
    };
    match operands.iter().zip(types).any(|(operand, from)| may_not_fit(operand, from)) {
        true => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        false => target,
    }
}

/// Of two timestamps' zones the first wins, so that a column can stay as it is.
fn preferred(types: &[&DataType]) -> Option<DataType> {
    if types.iter().any(|t| holds_plain_numeric(t))
        || types.iter().all(|t| is_row(t)) && types.iter().any(|t| has_padded_field(t))
        || types.iter().any(|t| t.is_nested() && holds_float_or_time(t))
            && types.iter().any(|t| !t.equals_datatype(types[0]))
    {
        return part_by_part(types);
    }
    if types.iter().all(|t| crate::functions::is_bytea(t)) {
        return Some(DataType::BinaryView);
    }
    if types.iter().all(|t| matches!(t, DataType::Time32(_) | DataType::Time64(_))) {
        return Some(DataType::Time64(TimeUnit::Nanosecond));
    }
    if !types.iter().all(|t| matches!(t, DataType::Timestamp(..) | DataType::Date32)) {
        return None;
    }
    let is_instant_in =
        |unit, own: &DataType| matches!(own, DataType::Timestamp(it, Some(_)) if *it == unit);
    let unit = match types {
        // They differ only in the names of their zones, and keep their precision.
        [DataType::Timestamp(unit, _), ..] if types.iter().all(|it| is_instant_in(*unit, it)) => {
            *unit
        }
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

fn holds_float_or_time(own: &DataType) -> bool {
    match innermost(own) {
        DataType::Struct(fields) => fields.iter().any(|it| holds_float_or_time(it.data_type())),
        item => item.is_floating() || item.is_temporal(),
    }
}

fn has_padded_field(row: &DataType) -> bool {
    matches!(row, DataType::Struct(fields) if fields.iter().any(|it| is_padded(row, it.data_type())))
}

/// For lists or structs. DataFusion finds no type for a plain `numeric` and another number inside them,
/// and would take a `char(n)` for text, round a float to a decimal, and drop the zone of an instant.
fn part_by_part(types: &[&DataType]) -> Option<DataType> {
    let common = |part: &dyn Fn(&DataType) -> Option<DataType>| {
        types.iter().try_fold(DataType::Null, |common, own| common_type(&common, &part(own)?))
    };
    let DataType::Struct(first) = types.first()? else {
        return common(&|list| item_type(list).cloned()).map(|item| DataType::new_list(item, true));
    };
    let field = |name: &String| {
        let part = |record: &DataType| match record {
            DataType::Struct(fields) if fields.len() == first.len() => {
                Some(fields.find(name)?.1.data_type().clone())
            }
            _ => None,
        };
        // The first that has a text there decides whether it is a `char(n)`.
        let is_text = |own: &DataType| innermost(own).is_string() && is_row(types[0]);
        let text = types.iter().filter_map(|it| part(it)).find(is_text);
        let own = common(&part).map(|own| text.filter(|_| is_text(&own)).unwrap_or(own));
        own.map(|own| Field::new(name, own, true))
    };
    first.iter().map(|it| field(it.name())).collect::<Option<_>>().map(DataType::Struct)
}
