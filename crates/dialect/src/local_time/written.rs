//! A constant in a view or a `DEFAULT` is one instant, whoever uses it: the one that its author meant.
//!
//! Only typing knows which quoted constants are instants. So each is marked with its author's zone
//! before, and those that are get that zone's offset afterwards.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{Cast, TryCast};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use pivotwell_calendar::Zone;

use super::{innermost, is_instant};
use crate::algebra::{map_exprs, mentions, refresh, replace};
use crate::functions::time::cast_time;

/// The key of the zone, among the metadata of a constant or of a view's schema.
pub const WRITTEN_IN: &str = "pivotwell.written_in";

/// Marks the constants of a plan as written, but for those of the definitions inside it.
pub fn written_in(plan: LogicalPlan, zone: &str) -> Result<LogicalPlan> {
    let mark = FieldMetadata::from(BTreeMap::from([(WRITTEN_IN.to_owned(), zone.to_owned())]));
    let marked = |part: &Expr| match part {
        Expr::Literal(value @ ScalarValue::Utf8(Some(text)), None)
            if text.contains(|it: char| it.is_ascii_digit()) =>
        {
            Some(Expr::Literal(value.clone(), Some(mark.clone())))
        }
        _ => None,
    };
    let plan = plan.transform_up_with_subqueries(|node| {
        Ok(match mentions(&node, |part| marked(part).is_some()) {
            true => Transformed::yes(map_exprs(node, |expr| replace(expr, marked))?),
            false => Transformed::no(node),
        })
    });
    Ok(plan?.data)
}

fn zone_of(expr: &Expr) -> Option<(&ScalarValue, Option<Zone>)> {
    let Expr::Literal(text, Some(mark)) = expr else { return None };
    Some((text, Zone::from_arrow(mark.inner().get(WRITTEN_IN)?)))
}

/// Takes the marks off a typed plan.
pub fn read_instants(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut is_stale = false;
    let plan = plan.transform_up_with_subqueries(|node| {
        let is_marked = mentions(&node, |part| zone_of(part).is_some());
        is_stale |= is_marked;
        let read =
            |expr: Expr| Ok(expr.transform_down(|part| Ok(Transformed::yes(read(part))))?.data);
        let node = if is_marked { map_exprs(node, read)? } else { node };
        if is_stale { refresh(node).map(Transformed::yes) } else { Ok(Transformed::no(node)) }
    });
    Ok(plan?.data)
}

fn read(mut part: Expr) -> Expr {
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = &mut part
        && is_instant(innermost(field.data_type()))
    {
        add_offsets(expr, innermost(field.data_type()));
    }
    zone_of(&part).map(|(text, _)| lit(text.clone())).unwrap_or(part)
}

/// A text that is no instant stays, for the cast to complain of.
fn add_offsets(operand: &mut Expr, instant: &DataType) {
    if let Expr::ScalarFunction(list) = operand
        && list.name() == "make_array"
    {
        list.args.iter_mut().for_each(|item| add_offsets(item, instant));
    }
    let Some((text, Some(zone))) = zone_of(operand) else { return };
    let with_offset = || {
        let read = cast_time(&text.to_array()?, instant, &zone, false)?;
        let printed = cast_time(&read, &DataType::Utf8View, &Zone::UTC, false)?;
        ScalarValue::try_from_array(&printed, 0)?.cast_to(&DataType::Utf8)
    };
    if let Ok(text) = with_offset() {
        *operand = lit(text);
    }
}
