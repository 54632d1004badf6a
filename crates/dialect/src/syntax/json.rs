//! The functions and aggregates that build JSON, as calls of a few kernels on values that are JSON already.

use datafusion::sql::sqlparser::ast::{DataType, Expr, Function, FunctionArguments};
use pivotwell_protocol::{Error, Result, SqlState};

use super::borrowed::redefine;
use super::exprs::{call, cast, unnamed};
use super::macros::fill;

/// Each also has a twin for `jsonb`.
pub const BUILDERS: [&str; 7] = [
    "array_to_json",
    "json_agg",
    "json_build_array",
    "json_build_object",
    "json_object_agg",
    "row_to_json",
    "to_json",
];

/// `__row_or_value(name)` lets the name be a table's, which stands for its whole row. The binder removes it.
pub const ROW_OR_VALUE: &str = "__row_or_value";

pub fn builds_json(call: &Function) -> bool {
    BUILDERS.contains(&&*call.name.to_string().to_lowercase().replace("jsonb", "json"))
}

/// `None` if the call builds no JSON.
pub fn expand(written: &str, function: &Function) -> Result<Option<Expr>> {
    let name = written.replace("jsonb", "json");
    if !BUILDERS.contains(&&*name) {
        return Ok(None);
    }
    let mut own = function.clone();
    let FunctionArguments::List(list) = &mut own.args else { return Ok(None) };
    let args = list.args.iter_mut().filter_map(unnamed).map(|arg| match crate::parse::take(arg) {
        name @ Expr::Identifier(_) => call(ROW_OR_VALUE, vec![name]),
        other => other,
    });
    let args: Vec<_> = args.collect();
    let documents =
        || args.iter().map(|it| call("__json_of", vec![it.clone()])).collect::<Vec<_>>();
    let built = match (&*name, args.len()) {
        ("json_build_array", 0) => fill("CAST('[]' AS json)", &[])?,
        ("json_build_array", _) => call("__json_array", documents()),
        ("json_build_object", 0) => fill("CAST('{}' AS json)", &[])?,
        ("json_build_object", count) if count % 2 == 1 => {
            let message = "argument list must have even number of elements";
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        ("json_build_object", _) => call("__json_object", documents()),
        ("json_agg", 1) => {
            redefine(&mut own, "array_agg", &args);
            call("__json_of_group", vec![Expr::Function(own)])
        }
        ("json_object_agg", 2) => {
            redefine(&mut own, "array_agg", &[call("__json_object", documents())]);
            call("__json_merged", vec![Expr::Function(own)])
        }
        ("array_to_json" | "row_to_json" | "to_json", 1) => documents().remove(0),
        _ => return Ok(None),
    };
    Ok(Some(if name == written { built } else { cast(built, DataType::JSONB) }))
}
