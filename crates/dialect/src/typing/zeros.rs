//! The text of a `numeric` has that value's own trailing zeros, and a column has one scale for all.
//!
//! So where the expression that is printed can be seen, each of its branches is printed by itself.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, Operator, WindowFunctionDefinition, cast,
};
use std::sync::Arc;

use crate::aggregates::SUM;
use crate::functions::{AVERAGE, TEXT, TO_NUMERIC};

/// Changes each operand that an expression turns into text, outermost first.
fn printed(expr: Expr, mut change: impl FnMut(Expr) -> Result<Expr>) -> Result<Expr> {
    let changed = expr.transform_down(|part| {
        let prints = match &part {
            Expr::Cast(cast) => cast.field.data_type().is_string(),
            Expr::BinaryExpr(pair) => pair.op == Operator::StringConcat,
            Expr::ScalarFunction(call) => matches!(call.name(), "concat" | "concat_ws" | "format"),
            _ => false,
        };
        match prints {
            true => part.map_children(|operand| change(operand).map(Transformed::yes)),
            false => Ok(Transformed::no(part)),
        }
    });
    Ok(changed?.data)
}

/// The values of which a `CASE` or a `coalesce` yields one.
fn branches(choice: &mut Expr) -> Vec<&mut Expr> {
    match choice {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
            results.chain(case.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => call.args.iter_mut().collect(),
        _ => vec![],
    }
}

fn has_decimal(value: &mut Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|it| it.is_decimal())
        || branches(value).into_iter().any(|branch| has_decimal(branch, schema))
}

/// For an expression as written. `type_of` tells the type that a part of it will have.
pub fn print_branches(
    expr: Expr,
    schema: &DFSchema,
    mut type_of: impl FnMut(Expr) -> Result<DataType>,
) -> Result<Expr> {
    printed(expr, |mut choice| {
        if !branches(&mut choice).is_empty()
            && has_decimal(&mut choice, schema)
            && type_of(choice.clone())?.is_decimal()
        {
            branches(&mut choice).into_iter().for_each(|branch| {
                let is_choice = !branches(branch).is_empty();
                let value = std::mem::take(branch);
                *branch = cast(if is_choice { value } else { TO_NUMERIC.call(vec![value]) }, TEXT);
            });
        }
        Ok(choice)
    })
}

/// The scale of an average depends on its sum and its count. So one that is printed is given those, before
/// its query is grouped.
pub fn spell_out_averages(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    fn spell_out(value: &mut Expr, schema: &DFSchema) {
        branches(value).into_iter().for_each(|branch| spell_out(branch, schema));
        let with = |func: Arc<AggregateUDF>| match &*value {
            Expr::AggregateFunction(call) if call.func.name() == "avg" => {
                Some(Expr::AggregateFunction(AggregateFunction { func, ..call.clone() }))
            }
            Expr::WindowFunction(call) if call.fun.name() == "avg" => {
                let (fun, params) =
                    (WindowFunctionDefinition::AggregateUDF(func), call.params.clone());
                Some(WindowFunction { fun, params }.into())
            }
            _ => None,
        };
        if let Some((sum, count)) = with(SUM.clone()).zip(with(count_udaf()))
            && !value.is_volatile()
            && value.get_type(schema).is_ok_and(|it| it.is_decimal())
        {
            *value = AVERAGE.call(vec![std::mem::take(value), sum, count]);
        }
    }
    printed(expr, |mut value| {
        spell_out(&mut value, schema);
        Ok(value)
    })
}
