//! Says DataFusion's messages about functions, operators and types in the words of SQL.

use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;

use crate::names::type_name;

const CAST_HINT: &str = "Check the number of arguments, or add casts.";

/// A message and its hint. `None` if the message is of no known form.
pub fn in_sql(message: &str) -> Option<(String, Option<&str>)> {
    if let Some((value, _)) = between(message, "Cannot cast value '", "' to value of Boolean type")
    {
        return Some((format!("invalid input syntax for type boolean: \"{value}\""), None));
    }
    if let Some((name, rest)) = between(message, "Invalid function '", "'.") {
        return Some(match crate::session::is_window_function(name) {
            true => (format!("window function {name} requires an OVER clause"), None),
            false => (format!("function {name} does not exist"), rest.strip_prefix('\n')),
        });
    }
    if message.starts_with("Substring without for/from") {
        return Some(("substring needs a position".into(), None));
    }
    unmatched_call(message).or_else(|| unmatched_operator(message))
}

/// What stands between the `opening` of a message and the last `end`, and what follows that.
fn between<'m>(message: &'m str, opening: &str, end: &str) -> Option<(&'m str, &'m str)> {
    message.strip_prefix(opening)?.rsplit_once(end)
}

fn unmatched_call(message: &str) -> Option<(String, Option<&str>)> {
    let (_, call) =
        message.split_once("No function matches the given name and argument types '")?;
    let (name, arguments) = call.split_once(")'. You might need")?.0.split_once('(')?;
    let mut depth = 0;
    let types = arguments.split(|it| {
        depth += i32::from(it == '(') - i32::from(it == ')');
        it == ',' && depth == 0
    });
    let types = types.filter(|it| !it.is_empty()).map(sql_name).join(", ");
    Some((format!("function {name}({types}) does not exist"), Some(CAST_HINT)))
}

fn unmatched_operator(message: &str) -> Option<(String, Option<&str>)> {
    let arithmetic = between(message, "Cannot coerce arithmetic expression ", " to valid types");
    let other = || Some(message.strip_prefix("Cannot infer common ")?.split_once("operation ")?.1);
    let operation = arithmetic.map(|it| it.0).or_else(other)?;
    let is_symbol =
        |word: &&str| !word.is_empty() && word.chars().all(|it| "+-*/%<>=!@&|~^#".contains(it));
    let symbol = operation.split(' ').find(|it| is_symbol(it) || matches!(*it, "AND" | "OR"))?;
    let (left, right) = operation.split_once(&format!(" {symbol} "))?;
    let (left, right) = (sql_name(left), sql_name(right));
    Some((format!("operator does not exist: {left} {symbol} {right}"), Some("Add a cast.")))
}

/// Of a type as Arrow prints it.
fn sql_name(printed: &str) -> String {
    printed.trim().parse::<DataType>().map_or("unknown".into(), |it| type_name(&it))
}
