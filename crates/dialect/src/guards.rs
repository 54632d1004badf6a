//! Keeps what a `FILTER`, a `CASE` or a `COALESCE` guards from the rows that it leaves out.
//!
//! DataFusion evaluates a `CASE` lazily, so that is what the others become. `AND` and `OR` are
//! guarded where they are evaluated, in `pivotwell_operators::kernels`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, lit, when};

use crate::algebra::{map_exprs, map_inputs, mentions};
use crate::pushdown::cannot_fail;

/// An aggregate's arguments are evaluated for all rows, and only then filtered.
#[recursive::recursive]
pub fn guard_filtered(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = map_inputs(plan, guard_filtered)?;
    let is_filtered = |part: &Expr| match part {
        Expr::AggregateFunction(call) => call.params.filter.is_some(),
        Expr::WindowFunction(call) => call.params.filter.is_some(),
        _ => false,
    };
    if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
        || !mentions(&plan, is_filtered)
    {
        return Ok(plan);
    }
    map_exprs(plan, |mut call| {
        let (filter, operands): (_, Vec<&mut Expr>) = match &mut call {
            Expr::AggregateFunction(call) => {
                let keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
                (call.params.filter.as_deref(), call.params.args.iter_mut().chain(keys).collect())
            }
            Expr::WindowFunction(call) => {
                (call.params.filter.as_deref(), call.params.args.iter_mut().collect())
            }
            _ => (None, vec![]),
        };
        // A volatile filter would choose other rows the second time.
        if let Some(filter) = filter.filter(|filter| !filter.is_volatile()) {
            for operand in operands.into_iter().filter(|it| can_fail_on_a_row(it)) {
                *operand = when(filter.clone(), std::mem::take(operand)).end()?;
            }
        }
        Ok(call)
    })
}

/// Aggregates widen their arguments, which never fails.
fn can_fail_on_a_row(operand: &Expr) -> bool {
    match operand {
        Expr::Cast(widened) if widened.field.data_type().is_numeric() => {
            !cannot_fail(&widened.expr)
        }
        other => !cannot_fail(other),
    }
}

/// DataFusion's simplifier turns a boolean `CASE` into `AND` and `OR`, with each result before the
/// tests that guard it. It makes one of a `COALESCE` too, and of a `CASE` of constants that is
/// compared with another. It leaves `CASE true WHEN …` alone.
pub fn hide_case(expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    let is_boolean = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| it == DataType::Boolean);
    let case = match &expr {
        Expr::Case(case) if case.expr.is_none() && !cannot_fail(&expr) => {
            let has_constants = case.when_then_expr.len() > 1
                && case.when_then_expr.iter().all(|(_, result)| !result.any_column_refs());
            (has_constants || is_boolean(&expr)).then(|| case.clone())
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" && is_boolean(&expr) => {
            let branch = |it: &Expr| (Box::new(it.clone().is_not_null()), Box::new(it.clone()));
            let split = call.args.split_last().filter(|(_, others)| !others.is_empty());
            split.filter(|_| !call.args.iter().all(cannot_fail)).map(|(last, others)| {
                Case::new(None, others.iter().map(branch).collect(), Some(last.clone().into()))
            })
        }
        _ => None,
    };
    match case {
        Some(case) => Transformed::yes(Expr::Case(Case { expr: Some(lit(true).into()), ..case })),
        None => Transformed::no(expr),
    }
}

/// Undoes [`hide_case`].
pub fn show_case(mut expr: Expr) -> Expr {
    if let Expr::Case(case) = &mut expr {
        case.expr.take_if(|operand| **operand == lit(true));
    }
    expr
}
