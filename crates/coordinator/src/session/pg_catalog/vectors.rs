//! The vectors of `pg_index`, such as `indkey`.
//!
//! PostgreSQL counts their items from 0, and prints them with only spaces between. Here they are plain
//! lists, so a query that reads `pg_index` is rewritten where it names one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Query, Subscript, Value,
};
use pivotwell_dialect::{call, folded, table_name};
use pivotwell_visit::visit_expressions_mut;

use super::INFORMATION_SCHEMA;

pub const VECTORS: [&str; 4] = ["indkey", "indoption", "indclass", "indcollation"];

fn is_vector(expr: &Expr) -> bool {
    let name = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    };
    name.is_some_and(|name| VECTORS.contains(&&*folded(name)))
}

/// If `expr` is a vector, its text.
pub fn printed(expr: &Expr) -> Option<Expr> {
    is_vector(expr).then(|| call("array_to_string", vec![expr.clone(), text(" ")]))
}

/// Has subscripts count from 0, and casts to text print as PostgreSQL does.
pub fn rewrite(query: &mut Query) {
    let _ = visit_expressions_mut::<()>(query, |expr| {
        match expr {
            Expr::CompoundFieldAccess { root, access_chain } => {
                if let [path @ .., AccessExpr::Subscript(Subscript::Index { index })] =
                    &mut access_chain[..]
                    && match path.last() {
                        Some(AccessExpr::Dot(column)) => is_vector(column),
                        Some(_) => false,
                        None => is_vector(root),
                    }
                {
                    shift(index, BinaryOperator::Plus);
                }
            }
            Expr::Cast {
                expr: operand, data_type: DataType::Text | DataType::Varchar(_), ..
            } => printed(operand).into_iter().for_each(|text| **operand = text),
            Expr::Function(function)
                if let Some((_, name)) = table_name(&function.name)
                    && matches!(&*name, "generate_subscripts" | "array_lower" | "array_upper")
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
