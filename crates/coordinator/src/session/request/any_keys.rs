//! Plans a query so that the plan holds for any keys, for the [plan cache](crate::session::plan_cache).
//!
//! The query's text has a marker in the place of each key. The optimizer is shown a placeholder instead,
//! so it can conclude nothing from the value. Only then does each get a number, for lowering.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result as DataFusionResult, ScalarValue, not_impl_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, lit};
use pivotwell_dialect::{single_use, to_error};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::lower::Lowered;
use pivotwell_visit::{PlanWalks, TreeNode};

use super::Request;
use crate::session::plan_cache::MOST_KEYS;

/// Each of the two plans that are compared has its own markers, so a view or a query that happens to hold
/// such a number is not taken to have a key there.
pub fn marker_of(stand_in: i64) -> i64 {
    7_102_938_475_610_000_000 + stand_in
}

impl Request {
    /// The keys get the numbers from `first` on. Fails if the plan would hold only for this run.
    pub async fn lower_for_any_keys(mut self, first: i64) -> Result<(Lowered, SchemaRef)> {
        single_use::take();
        self.first_stand_in = Some(first);
        let lowered = self.lower().await?;
        (!single_use::take())
            .then_some(lowered)
            .ok_or_else(|| Error::unsupported("keeping this plan"))
    }
}

/// A plan as written, with a placeholder for each marker.
pub fn hide_keys(plan: LogicalPlan, first: i64) -> Result<LogicalPlan> {
    rewrite(plan, |expr, _| {
        let Expr::Literal(ScalarValue::Int64(Some(number)), _) = expr else { return Ok(None) };
        let key =
            number.checked_sub(marker_of(first)).filter(|it| (0..MOST_KEYS as i64).contains(it));
        let field = || Some(Arc::new(Field::new("", DataType::Int64, false)));
        Ok(key.map(|key| Expr::Placeholder(Placeholder::new_with_field(key.to_string(), field()))))
    })
}

/// An optimized plan, with numbers for its placeholders. Fails unless each is what an integer column of a
/// scan must equal, since only that means the same for a constant and for a placeholder.
pub fn show_keys(plan: LogicalPlan, first: i64) -> Result<LogicalPlan> {
    let plan = rewrite(plan, |expr, table| Ok(table.and_then(|it| key_filter(expr, it, first))))?;
    rewrite(plan, |expr, _| match expr {
        Expr::Placeholder(_) => not_impl_err!("a key that is not a scan's"),
        _ => Ok(None),
    })
}

fn key_filter(expr: &Expr, table: &Schema, first: i64) -> Option<Expr> {
    let Expr::BinaryExpr(pair) = expr else { return None };
    let (Operator::Eq, Expr::Placeholder(key)) = (pair.op, &*pair.right) else { return None };
    let column = match &*pair.left {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Int64 => &cast.expr,
        _ => &pair.left,
    };
    let own = table.field_with_name(&column.try_as_col()?.name).ok()?.data_type();
    let value = ScalarValue::from(first + key.id.parse::<i64>().ok()?).cast_to(own).ok()?;
    own.is_signed_integer().then(|| Expr::clone(column).eq(lit(value)))
}

/// `change` also gets the table's columns, in a scan.
fn rewrite(
    plan: LogicalPlan,
    change: impl Fn(&Expr, Option<&Schema>) -> DataFusionResult<Option<Expr>>,
) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries_dyn(&mut |node| {
        let table = match &node {
            LogicalPlan::TableScan(scan) => Some(scan.source.schema()),
            _ => None,
        };
        node.map_expressions_dyn(&mut |expr| {
            expr.transform_up(|part| {
                Ok(change(&part, table.as_deref())?.map_or(Transformed::no(part), Transformed::yes))
            })
        })
    });
    rewritten.data().map_err(to_error)
}
