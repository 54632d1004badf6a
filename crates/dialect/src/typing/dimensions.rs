//! To PostgreSQL an array of arrays is one array of several dimensions, and here it is a list of lists.
//!
//! The two differ under `unnest`, under a single subscript, and in their order. A file's lists have only
//! the one meaning. For an array that the query itself has made, these three are refused.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_protocol::Error;

use crate::error::raise;
use crate::functions::{ITEM, item_type};

/// A node as written, whose inputs are typed.
pub fn check(node: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    let dimensions = |value: &Expr| {
        let own = value.get_type(schema).ok();
        std::iter::successors(own.as_ref().and_then(item_type), |it| item_type(it)).count()
    };
    let refuse = |list: &Expr, taken: usize, what: &str| {
        let may_be_list = matches!(list, Expr::Column(_) | Expr::ScalarFunction(_) | Expr::Cast(_));
        match may_be_list && dimensions(list) > taken && is_made_by_query(list, node) {
            true => Err(raise(Error::unsupported(format!("{what} an ARRAY of arrays")))),
            false => Ok(()),
        }
    };
    if let LogicalPlan::Unnest(unnest) = node {
        return unnest.list_type_columns.iter().try_for_each(|(at, list)| {
            refuse(&schema.qualified_field(*at).into(), list.depth, "unnest of")
        });
    }
    let check_part = |part: &Expr| {
        let (mut list, mut subscripts) = (part, 0);
        while let Expr::ScalarFunction(item) = list
            && item.func == *ITEM
        {
            (list, subscripts) = (&item.args[0], subscripts + 1);
        }
        if subscripts > 0 {
            refuse(list, subscripts, "leaving out a subscript of")?;
            return Ok(TreeNodeRecursion::Jump);
        }
        if let Expr::BinaryExpr(pair) = part
            && matches!(pair.op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
        {
            refuse(&pair.left, 1, "ordering").and_then(|()| refuse(&pair.right, 1, "ordering"))?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    node.apply_expressions(|expr| expr.apply(check_part)).map(drop)
}

/// `value` is an expression of this node.
#[recursive::recursive]
fn is_made_by_query(value: &Expr, node: &LogicalPlan) -> bool {
    match value {
        Expr::Column(column) => node.inputs().into_iter().any(|input| yields_such(input, column)),
        Expr::Alias(alias) => is_made_by_query(&alias.expr, node),
        Expr::Cast(cast) => is_made_by_query(&cast.expr, node),
        Expr::AggregateFunction(call) => call.func.name() == "array_agg",
        Expr::WindowFunction(call) => call.fun.name() == "array_agg",
        Expr::ScalarSubquery(query) => {
            yields_such(&query.subquery, &query.subquery.schema().qualified_field(0).into())
        }
        Expr::ScalarFunction(call) if call.name() == "make_array" => !call.args.is_empty(),
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "array_concat") => {
            call.args.iter().any(|operand| is_made_by_query(operand, node))
        }
        _ => false,
    }
}

fn yields_such(plan: &LogicalPlan, column: &Column) -> bool {
    let Some(at) = plan.schema().maybe_index_of_column(column) else { return false };
    let from_end = plan.schema().fields().len() - at - 1;
    let computed = match plan {
        LogicalPlan::Projection(node) => node.expr.get(at),
        LogicalPlan::Aggregate(node) => node.aggr_expr.iter().nth_back(from_end),
        LogicalPlan::Window(node) => node.window_expr.iter().nth_back(from_end),
        LogicalPlan::Values(node) => node.values.first().and_then(|row| row.get(at)),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            let yields =
                |it: &&LogicalPlan| yields_such(it, &it.schema().qualified_field(at).into());
            return plan.inputs().iter().any(yields);
        }
        LogicalPlan::Unnest(node) if node.exec_columns.contains(column) => return false,
        _ => None,
    };
    is_made_by_query(computed.unwrap_or(&Expr::Column(column.clone())), plan)
}
