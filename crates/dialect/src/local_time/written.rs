//! A constant in a view or a `DEFAULT` is one instant, whoever uses it: the one that its author meant.
//!
//! So `'now'` and `'today'` are those of the day that it was written, as in PostgreSQL.
//!
//! Only typing knows which quoted constants are instants. So each is marked with its author's zone
//! before, and those that are get that zone's offset afterwards.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{Cast, TryCast};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use pivotwell_calendar::Zone;
use pivotwell_visit::{PlanWalks, TreeNode};

use super::{LocalTime, RELATIVE_DAYS, StartTimes, innermost};
use crate::algebra::{map_exprs, mentions, refresh, replace};
use crate::functions::time::cast_time;

/// The key of the [`origin`], among the metadata of a constant or of a view's schema.
pub const WRITTEN_IN: &str = "pivotwell.written_in";

/// Where and when a definition is written, as it is kept. Older ones have only the zone.
pub fn origin(zone: &Zone, times: StartTimes) -> String {
    let order = if zone.day_first { "@DMY" } else { "" };
    format!("{}@{}{order}", zone.to_arrow(), times.transaction.timestamp_micros())
}

/// Marks the constants of a plan as written, but for those of the definitions inside it.
pub fn written_in(plan: LogicalPlan, origin: &str) -> Result<LogicalPlan> {
    let mark = FieldMetadata::from(BTreeMap::from([(WRITTEN_IN.to_owned(), origin.to_owned())]));
    let marked = |part: &Expr| match part {
        Expr::Literal(value @ ScalarValue::Utf8(Some(text)), own)
            if origin_of(part).is_none() && may_be_time(text) =>
        {
            Some(Expr::Literal(
                value.clone(),
                FieldMetadata::merge_options(own.as_ref(), Some(&mark)),
            ))
        }
        _ => None,
    };
    let plan = plan.transform_up_with_subqueries_dyn(&mut |node| {
        Ok(match mentions(&node, |part| marked(part).is_some()) {
            true => Transformed::yes(map_exprs(node, |expr| replace(expr, marked))?),
            false => Transformed::no(node),
        })
    });
    Ok(plan?.data)
}

fn may_be_time(text: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_alphabetic()).map(str::to_lowercase);
    text.contains(|it: char| it.is_ascii_digit())
        || words.any(|word| word == "now" || RELATIVE_DAYS.contains(&&*word))
}

/// A marked constant, with its author's zone and the instant at which it was written.
fn origin_of(expr: &Expr) -> Option<(&ScalarValue, Option<Zone>, Option<i64>)> {
    let Expr::Literal(text, Some(mark)) = expr else { return None };
    let mut parts = mark.inner().get(WRITTEN_IN)?.split('@');
    let mut zone = parts.next().and_then(Zone::from_arrow);
    let written_at = parts.next().and_then(|it| it.parse().ok());
    zone.iter_mut().for_each(|it| it.day_first = parts.next().is_some());
    Some((text, zone, written_at))
}

/// Takes the marks off a typed plan.
pub fn read_instants(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut is_stale = false;
    let plan = plan.transform_up_with_subqueries_dyn(&mut |node| {
        let is_marked = mentions(&node, |part| origin_of(part).is_some());
        is_stale |= is_marked;
        let node = if is_marked { map_exprs(node, read_instants_in)? } else { node };
        if is_stale { refresh(node).map(Transformed::yes) } else { Ok(Transformed::no(node)) }
    });
    Ok(plan?.data)
}

pub fn read_instants_in(expr: Expr) -> Result<Expr> {
    Ok(expr.transform_down(|part| Ok(Transformed::yes(read(part))))?.data)
}

fn read(mut part: Expr) -> Expr {
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = &mut part
        && innermost(field.data_type()).is_temporal()
    {
        pin(expr, innermost(field.data_type()));
    }
    origin_of(&part).map(|(text, ..)| lit(text.clone())).unwrap_or(part)
}

/// Spells a constant so that it means the same to everyone. A text that is no time stays, for the cast
/// to complain of.
fn pin(operand: &mut Expr, to: &DataType) {
    if let Expr::ScalarFunction(list) = operand
        && list.name() == "make_array"
    {
        list.args.iter_mut().for_each(|item| pin(item, to));
    }
    let Some((text, Some(zone), now)) = origin_of(operand) else { return };
    let spelled_out = now.and_then(|now| {
        let author = LocalTime { zone: zone.clone(), now, statement_began: now };
        author.relative(text.try_as_str()??, to)
    });
    let text = spelled_out.map_or(text.clone(), ScalarValue::from);
    let with_offset = || {
        let read = cast_time(&text.to_array()?, to, &zone, false)?;
        let printed = cast_time(&read, &DataType::Utf8View, &Zone::UTC, false)?;
        ScalarValue::try_from_array(&printed, 0)?.cast_to(&DataType::Utf8)
    };
    let has_date = matches!(to, DataType::Date32 | DataType::Timestamp(..));
    let pinned = has_date.then(with_offset).and_then(Result::ok);
    *operand = lit(pinned.unwrap_or(text));
}
