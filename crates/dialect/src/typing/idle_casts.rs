//! The casts that PostgreSQL drops as it reads them: those to the very type of their operand, with its
//! length or its scale. To grouping sets, such a cast and its operand are one key.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use pivotwell_visit::TreeNode;

use super::declared_type;
use crate::algebra::{contains, named, project};
use crate::functions::{
    BYTES, DIMENSIONS, FIT_DIGITS, ITEMS_OF_KIND, NAMED_CAST, PROVISIONAL, TEXT, TO_CHARACTER,
    TO_NUMERIC, TO_VARYING, TYPED, as_typed, is_bytea, is_fraction, item_type, plain_numeric,
};
use crate::session::UTC;
use crate::sql_type::{Modifier, SqlType};

/// `value` reads the last of the `rows`.
pub fn without_idle_casts(value: Expr, rows: &[Arc<LogicalPlan>]) -> Result<Expr> {
    let Some((own, enclosing)) = rows.split_last() else { return Ok(value) };
    let bare = value.transform_down(|mut part| {
        while let Some(operand) = operand_of(&part).filter(|it| is_idle(&part, it, own, enclosing))
        {
            part = operand.clone();
        }
        Ok(Transformed::yes(part))
    });
    Ok(bare?.data)
}

/// Of a written cast, which `syntax/exprs.rs` may have spelled in several steps.
fn operand_of(cast: &Expr) -> Option<&Expr> {
    let call = match cast {
        Expr::Cast(node) => return Some(&node.expr),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    let first = call.args.first()?;
    match first {
        Expr::ScalarFunction(cut)
            if call.func == *TYPED && matches!(cut.name(), "__name" | "__byte") =>
        {
            cut.args.first()
        }
        _ if call.func == *TYPED
            && let Some(Expr::ScalarFunction(cut)) = operand_of(first)
            && cut.func == *ITEMS_OF_KIND =>
        {
            cut.args.first()
        }
        _ if let Some((held, SqlType { modifier: Modifier::Digits { scale: ..0, .. }, .. })) =
            as_typed(cast)
            && let Some(Expr::ScalarFunction(rounded)) = operand_of(held) =>
        {
            operand_of(rounded.args.first()?)
        }
        _ if call.func == *TO_NUMERIC => Some(first),
        _ if call.func == *TO_CHARACTER && number(call.args.last()?)? == 0 => Some(first),
        _ if is_transparent(cast) || states_modifiers(cast) => operand_of(first),
        _ => None,
    }
}

fn is_idle(
    cast: &Expr,
    operand: &Expr,
    rows: &LogicalPlan,
    enclosing: &[Arc<LogicalPlan>],
) -> bool {
    // What these yield is no key, and has its marks only once their own node is typed.
    let is_later = |it: &Expr| {
        matches!(it, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
    };
    if contains(operand, is_later) {
        return false;
    }
    let type_of = |value: &Expr| {
        let name = Column::from_name("operand");
        let select = project(rows.clone(), vec![named(value.clone(), &name)]).ok()?;
        let (field, declared) = declared_type(&select, &name, enclosing).ok()?;
        Some((in_one_layout(field.data_type(), declared.modifier == Modifier::None), declared))
    };
    // A constant or a parameter can owe its type to the cast.
    let is_own =
        |held: &DataType| operand.any_column_refs() || held.is_primitive() && !held.is_decimal();
    type_of(operand).filter(|it| is_own(&it.0)).is_some_and(|own| Some(own) == type_of(cast))
}

fn in_one_layout(data_type: &DataType, is_plain: bool) -> DataType {
    match data_type {
        list if let Some(item) = item_type(list) => {
            DataType::new_list(in_one_layout(item, is_plain), true)
        }
        text if text.is_string() => TEXT,
        bytes if is_bytea(bytes) => BYTES,
        number if is_plain && is_fraction(number) => plain_numeric(),
        // The declared type has the precision, and a zone's name does not count.
        DataType::Timestamp(unit, zone) => DataType::Timestamp(
            (*unit).max(TimeUnit::Microsecond),
            zone.as_ref().map(|_| UTC.into()),
        ),
        other => other.clone(),
    }
}

fn is_transparent(value: &Expr) -> bool {
    matches!(value, Expr::ScalarFunction(call)
        if [&*PROVISIONAL, &NAMED_CAST, &TYPED, &DIMENSIONS].contains(&&call.func))
}

fn states_modifiers(value: &Expr) -> bool {
    matches!(value, Expr::ScalarFunction(call)
        if [&*FIT_DIGITS, &TO_CHARACTER, &TO_VARYING].contains(&&call.func)
            || call.name() == "time_round")
}

fn number(constant: &Expr) -> Option<i64> {
    constant.as_literal()?.to_string().parse().ok()
}
