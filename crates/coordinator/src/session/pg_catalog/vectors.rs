//! `information_schema._pg_expandarray`, with which drivers take the vectors of `pg_index` apart.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};
use pivotwell_dialect::{call, table_name};

use super::names::INFORMATION_SCHEMA;

/// JDBC lists the items of a key with `information_schema._pg_expandarray`, as rows of an item `x` and
/// its position `n`, from 1.
pub fn expanded(expr: &Expr) -> Option<Expr> {
    let Expr::Function(function) = expr else { return None };
    let ((schema, name), array) = (table_name(&function.name)?, first_argument(function)?);
    (schema.as_deref() == Some(INFORMATION_SCHEMA) && name == "_pg_expandarray").then(|| {
        let from_one = call("trim_array", vec![array.clone(), number("0")]);
        let position = call("generate_subscripts", vec![from_one, number("1")]);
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

fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

fn text(constant: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(constant.into()))
}
