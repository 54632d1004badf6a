//! The vectors of `pg_index`, such as `indkey`.
//!
//! PostgreSQL counts their items from 0, and prints them with only spaces between. Here they are plain
//! lists, so a query that reads `pg_index` is rewritten where it names one.

use std::ops::ControlFlow;

use datafusion::functions_nested::expr_fn::array_to_string;
use datafusion::logical_expr::{LogicalPlan, Projection, lit};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Query, Select, SelectItem, Subscript, Value, Visitor,
};
use pivotwell_dialect::{call, folded, table_name, to_error};
use pivotwell_protocol::Result;
use pivotwell_visit::{Visit, visit_expressions_mut};

use super::{INFORMATION_SCHEMA, PG_CATALOG};

pub const VECTORS: [&str; 4] = ["indkey", "indoption", "indclass", "indcollation"];
const YIELD_SUBSCRIPTS: [&str; 4] =
    ["generate_subscripts", "array_lower", "array_upper", "array_position"];

/// The last part of a column's name.
fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        Expr::Nested(inner) => column_name(inner),
        _ => None,
    }
}

/// If `expr` is a vector, its text.
pub fn printed(expr: &Expr) -> Option<Expr> {
    let is_vector = VECTORS.contains(&&*column_name(expr)?);
    is_vector.then(|| call("array_to_string", vec![expr.clone(), text(" ")]))
}

/// Prints the vectors that reach the client without being named, as through a `*` or a `UNION`.
pub fn print_vectors(query: LogicalPlan) -> Result<LogicalPlan> {
    let are_vectors =
        Vec::from_iter((0..query.schema().fields().len()).map(|at| is_vector(&query, at)));
    if !are_vectors.contains(&true) {
        return Ok(query);
    }
    let items = query.schema().columns().into_iter().zip(are_vectors).map(|(column, is_vector)| {
        match is_vector {
            true => array_to_string(column.clone().into(), lit(" "))
                .alias_qualified(column.relation, column.name),
            false => column.into(),
        }
    });
    Projection::try_new(items.collect(), query.into())
        .map(LogicalPlan::Projection)
        .map_err(to_error)
}

#[recursive::recursive]
fn is_vector(rows: &LogicalPlan, at: usize) -> bool {
    let column = match rows {
        _ if !rows.schema().field(at).data_type().is_nested() => return false,
        LogicalPlan::TableScan(scan) => {
            return scan.table_name.schema() == Some(PG_CATALOG)
                && VECTORS.contains(&rows.schema().field(at).name().as_str());
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            return rows.inputs().iter().all(|input| is_vector(input, at));
        }
        LogicalPlan::Projection(select) => select.expr[at].clone().unalias().try_as_col().cloned(),
        _ => Some(rows.schema().qualified_field(at).into()),
    };
    let is_source = |input: &&LogicalPlan| {
        let at = column.as_ref().and_then(|it| input.schema().maybe_index_of_column(it));
        at.is_some_and(|at| is_vector(input, at))
    };
    rows.inputs().iter().any(is_source)
}

/// The names that vectors have in a query: their own, and the aliases that its select lists give them.
struct VectorNames(Vec<String>);

impl VectorNames {
    /// A vector that is cast to an array keeps its subscripts.
    fn counts_from_zero(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: DataType::Array(_), .. } => {
                self.counts_from_zero(inner)
            }
            _ => column_name(expr).is_some_and(|name| self.0.contains(&name)),
        }
    }
}

impl Visitor for VectorNames {
    type Break = ();

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && self.counts_from_zero(expr)
            {
                self.0.push(folded(alias));
            }
        }
        ControlFlow::Continue(())
    }
}

/// Has subscripts count from 0, and a vector read as in PostgreSQL where it meets text.
pub fn rewrite(query: &mut Query) {
    let mut names = VectorNames(VECTORS.map(String::from).into());
    let _ = Visit::visit(&*query, &mut names);
    let is_vector = |expr: &Expr| names.counts_from_zero(expr);
    let _ = visit_expressions_mut::<()>(query, |expr| {
        match expr {
            Expr::CompoundFieldAccess { root, access_chain } => {
                if let [path @ .., AccessExpr::Subscript(subscript)] = &mut access_chain[..]
                    && match path.last() {
                        Some(AccessExpr::Dot(column)) => is_vector(column),
                        Some(_) => false,
                        None => is_vector(root),
                    }
                {
                    let bounds = match subscript {
                        Subscript::Index { index } => vec![index],
                        Subscript::Slice { lower_bound, upper_bound, .. } => {
                            lower_bound.iter_mut().chain(upper_bound).collect()
                        }
                    };
                    bounds.into_iter().for_each(|bound| shift(bound, BinaryOperator::Plus));
                }
            }
            Expr::Cast {
                expr: operand, data_type: DataType::Text | DataType::Varchar(_), ..
            } => printed(operand).into_iter().for_each(|text| **operand = text),
            Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right }
                if matches!(**right, Expr::Value(_)) =>
            {
                printed(left).into_iter().for_each(|text| **left = text)
            }
            Expr::Function(function)
                if let Some((_, name)) = table_name(&function.name)
                    && YIELD_SUBSCRIPTS.contains(&&*name)
                    && first_argument(function).is_some_and(is_vector) =>
            {
                shift(expr, BinaryOperator::Minus)
            }
            _ => {}
        }
        ControlFlow::Continue(())
    });
}

/// JDBC lists the items of a key with `information_schema._pg_expandarray`, as rows of an item `x` and
/// its position `n`, from 1.
pub fn expanded(expr: &Expr) -> Option<Expr> {
    let Expr::Function(function) = expr else { return None };
    let ((schema, name), array) = (table_name(&function.name)?, first_argument(function)?);
    (schema.as_deref() == Some(INFORMATION_SCHEMA) && name == "_pg_expandarray").then(|| {
        let position = call("generate_subscripts", vec![array.clone(), one()]);
        let item = call("unnest", vec![array.clone()]);
        call("named_struct", vec![text("x"), item, text("n"), position])
    })
}

fn first_argument(function: &Function) -> Option<&Expr> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) = list.args.first()? else {
        return None;
    };
    Some(first)
}

/// Adds or subtracts 1.
fn shift(subscript: &mut Expr, op: BinaryOperator) {
    let left = Box::new(Expr::Nested(Box::new(subscript.clone())));
    *subscript = Expr::Nested(Box::new(Expr::BinaryOp { left, op, right: Box::new(one()) }));
}

fn one() -> Expr {
    Expr::value(Value::Number("1".into(), false))
}

fn text(constant: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(constant.into()))
}
