//! PostgreSQL's functions and constructs that are short expressions over others.
//!
//! They are expanded before anything inside them is respelled, so their bodies are in our dialect. A body may
//! read an argument many times, and it is still computed [once](super::once).

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Array, BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArguments, Query,
    TableFactor, Value, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{VisitMut, visit_expressions_mut};

use super::exprs::{binary, call, cast, count_known, drawn_group, interpolated, unnamed};
use super::once::each_once;
use super::{borrowed, json, lambdas};
use crate::functions::read_items;
use crate::names::folded;
use crate::parse::take;

/// A name, its number of arguments, and what it stands for.
#[rustfmt::skip]
const MACROS: &[(&str, usize, &str)] = &[
    ("array_dims", 1, "__subscripts('[1:' || array_text(array_extents($1), '][1:') || ']')"),
    ("array_length", 2, "array_item(array_extents($1), $2)"),
    ("array_lower", 2, "__subscripts(CASE WHEN array_length($1, $2) > 0 THEN CAST(1 AS int) END)"),
    ("array_ndims", 1, "array_item(array_extents(array_extents($1)), 1)"),
    ("array_position", 2, "__subscripts(item_position($1, $2, 0))"),
    ("array_position", 3, "__subscripts(item_position($1, $2, $3))"),
    ("array_positions", 2, "__subscripts(item_positions($1, $2))"),
    ("array_remove", 2, "replace_items($1, $2)"),
    ("array_replace", 3, "replace_items($1, $2, $3)"),
    ("array_to_string", 2, "array_text($1, $2)"),
    ("array_to_string", 3, "array_text($1, $2, $3)"),
    ("array_upper", 2, "__subscripts(array_item(array_extents($1), $2))"),
    ("date_add", 2, "$1 + $2"),
    ("date_subtract", 2, "$1 - $2"),
    ("gen_random_uuid", 0, "CAST(uuid() AS uuid)"),
    ("generate_subscripts", 2, "unnest(__subscripts(CAST(generate_series(1, array_length($1, $2)) AS int[])))"),
    ("isfinite", 1, "abs(date_part('epoch', $1)) < CAST('Infinity' AS float8)"),
    ("json_array_elements", 1, "unnest(json_elements($1))"),
    ("json_array_elements_text", 1, "unnest(json_elements_text($1))"),
    ("json_array_length", 1, "cardinality(json_elements($1))"),
    ("json_object_keys", 1, "unnest(json_keys($1))"),
    ("json_set", 3, "json_set($1, $2, $3, true)"),
    ("json_set", 4, "__json_set(CAST($1 AS jsonb), CAST($2 AS text[]), CAST($3 AS jsonb), $4)"),
    ("quote_literal", 1, "nullif(format('%L', CAST($1 AS text)), 'NULL')"),
    ("quote_nullable", 1, "format('%L', CAST($1 AS text))"),
    ("regexp_matches", 2, "unnest(regexp_all($1, $2))"),
    ("regexp_matches", 3, "unnest(regexp_all($1, $2, $3))"),
    ("regexp_split_to_table", 2, "unnest(regexp_split_to_array($1, $2))"),
    ("regexp_split_to_table", 3, "unnest(regexp_split_to_array($1, $2, $3))"),
    ("string_to_table", 2, "unnest(string_to_array($1, $2))"),
    ("string_to_table", 3, "unnest(string_to_array($1, $2, $3))"),
];

/// The functions that are known only here.
pub fn macro_names() -> impl Iterator<Item = &'static str> {
    let others = borrowed::other_names().chain(borrowed::AGGREGATES).chain(json::BUILDERS);
    let others = others.chain(lambdas::names());
    MACROS.iter().chain(borrowed::MACROS).map(|(name, ..)| *name).chain(others).chain([
        "json_each",
        "json_each_text",
        "json_extract_path",
        "json_extract_path_text",
        "localtime",
        "make_interval",
        "num_nonnulls",
        "num_nulls",
    ])
}

pub fn expand(expr: &mut Expr) -> Result<()> {
    let expanded = match expr {
        Expr::Function(function) => {
            let Some(expanded) = function_call(function)? else { return Ok(()) };
            *expr = expanded;
            return if is_expanded_again(expr) { expand(expr) } else { Ok(()) };
        }
        Expr::Like { .. } | Expr::ILike { .. } => each_pattern(expr)?,
        Expr::BinaryOp { left, op, right } => operator_call(left, op, right)?,
        Expr::Substring {
            expr,
            substring_from: Some(pattern),
            substring_for: None,
            shorthand: false,
            ..
        } if is_text(pattern) => Some(call("regexp_substring", vec![take(expr), take(pattern)])),
        Expr::Substring {
            substring_from: Some(pattern),
            substring_for: Some(escape),
            shorthand: false,
            ..
        } if is_text(pattern) && is_text(escape) => {
            let hint = "Two texts or untyped parameters are a pattern and its escape. \
                For positions, cast one to integer, or call substr.";
            return Err(Error::unsupported("substring with a SIMILAR pattern").with_hint(hint));
        }
        Expr::Cast { expr, data_type: DataType::Array(_), .. } => {
            read_array(expr)?;
            None
        }
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => {
            while let Expr::Nested(inner) = &mut **right
                && matches!(
                    **inner,
                    Expr::Nested(_) | Expr::Array(_) | Expr::Value(_) | Expr::Subquery(_)
                )
            {
                **right = take(inner);
            }
            if quoted(right).is_some() {
                read_array(right)?;
                leave_items_open(right);
            }
            None
        }
        Expr::Identifier(name) if name.quote_style.is_none() => {
            let name = folded(name);
            matches!(&*name, "current_schema" | "current_role").then(|| call(&name, vec![]))
        }
        _ => None,
    };
    *expr = expanded.unwrap_or_else(|| take(expr));
    Ok(())
}

/// Whether what a call stands for is itself a call of a macro. The walk goes on only into its arguments.
fn is_expanded_again(expanded: &Expr) -> bool {
    matches!(expanded, Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
        if body(&name.to_string(), list.args.len()).is_some()
            || lambdas::takes_lambda(&name.to_string()))
}

/// `LIKE ANY` or `LIKE ALL` of a list that is written out, as one test for each pattern.
fn each_pattern(test: &mut Expr) -> Result<Option<Expr>> {
    let (Expr::Like { any, pattern, .. } | Expr::ILike { any, pattern, .. }) = test else {
        return Ok(None);
    };
    let (mut list, op) = match &mut **pattern {
        list if std::mem::take(any) => (take(list), BinaryOperator::Or),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("all") && list.args.len() == 1 =>
        {
            let Some(list) = unnamed(&mut list.args[0]) else { return Ok(None) };
            (take(list), BinaryOperator::And)
        }
        _ => return Ok(None),
    };
    while let Expr::Nested(inner) = &mut list {
        list = take(inner);
    }
    read_array(&mut list)?;
    let patterns = match list {
        Expr::Array(Array { elem, .. }) | Expr::Tuple(elem) => elem,
        _ => Vec::new(),
    };
    let (Expr::Like { expr: subject, .. } | Expr::ILike { expr: subject, .. }) = test else {
        return Ok(None);
    };
    let all = each_once(&[vec![take(subject)], patterns].concat(), |args| {
        let each = args[1..].iter().map(|own| {
            let mut one = test.clone();
            if let Expr::Like { expr, pattern, .. } | Expr::ILike { expr, pattern, .. } = &mut one {
                (**expr, **pattern) = (args[0].clone(), own.clone());
            }
            one
        });
        crate::algebra::balanced(each.collect(), |left, right| binary(left, op.clone(), right))
            .ok_or_else(|| {
                Error::unsupported("LIKE ANY or ALL of patterns that are not written out")
            })
    });
    Ok(Some(Expr::Nested(all?.into())))
}

/// The keys and the values that `json_each` or its kin yields as rows, if it is such a function.
pub fn members_of(name: &str, args: &[Expr]) -> Option<Vec<Expr>> {
    let values = match (&*as_json(name), args) {
        ("json_each", [_]) => "__json_values",
        ("json_each_text", [_]) => "__json_values_text",
        _ => return None,
    };
    Some(["json_keys", values].map(|it| call(it, with_document(name, args.to_vec()))).into())
}

/// The list whose elements a function yields as rows, if it is such a function.
pub fn rows_of(name: &str, args: &[Expr]) -> Option<Expr> {
    let body = body(&as_json(name), args.len())?.strip_prefix("unnest")?;
    fill(body, &with_document(name, args.to_vec())).ok()
}

pub fn yields_rows(name: &str) -> bool {
    let name = as_json(name);
    name == "unnest"
        || MACROS.iter().any(|(own, _, body)| *own == name && body.starts_with("unnest"))
}

fn body(name: &str, arguments: usize) -> Option<&'static str> {
    MACROS
        .iter()
        .chain(borrowed::MACROS)
        .find(|(own, count, _)| *own == name && *count == arguments)
        .map(|row| row.2)
}

/// A function of `jsonb` makes its first argument one, and a function of `json` a constant.
fn with_document(function: &str, mut args: Vec<Expr>) -> Vec<Expr> {
    match args.first_mut() {
        Some(first) if function.starts_with("jsonb_") => {
            *first = cast(take(first), DataType::JSONB)
        }
        Some(first) if function.starts_with("json_") && matches!(first, Expr::Value(_)) => {
            *first = cast(take(first), DataType::JSON);
        }
        _ => {}
    }
    args
}

/// One function serves both kinds of JSON.
fn as_json(name: &str) -> String {
    name.strip_prefix("jsonb_").map_or_else(|| name.into(), |rest| format!("json_{rest}"))
}

/// `body`, with the arguments in the places of `$1` and so on.
pub fn fill(body: &str, args: &[Expr]) -> Result<Expr> {
    each_once(args, |args| with_copies(body, args))
}

/// The same, for arguments that may be copied.
pub fn with_copies(body: &str, args: &[Expr]) -> Result<Expr> {
    let parser = Parser::new(&GenericDialect).try_with_sql(&format!("({body})"));
    let mut expr = parser.and_then(|mut parser| parser.parse_expr()).map_err(Error::internal)?;
    let _ = visit_expressions_mut(&mut expr, |part| {
        if let Expr::Value(constant) = part
            && let Value::Placeholder(name) = &constant.value
            && let Some(arg) = name[1..].parse().ok().and_then(|at: usize| args.get(at - 1))
        {
            *part = arg.clone();
        }
        ControlFlow::<std::convert::Infallible>::Continue(())
    });
    let Expr::Nested(mut inner) = expr else { return Ok(expr) };
    // The planner finds `unnest` only where it is not in brackets, and a tree needs none.
    Ok(take(&mut inner))
}

fn function_call(function: &mut Function) -> Result<Option<Expr>> {
    let [name] = function.name.0.as_mut_slice() else { return Ok(None) };
    let Some(written) = name.as_ident().map(folded) else { return Ok(None) };
    let is_positional = |it: &mut FunctionArg| unnamed(it).is_some();
    if let FunctionArguments::List(list) = &mut function.args
        && list.args.iter_mut().all(is_positional)
        && let Some(expanded) = json::expand(&written, function)?
            .or(borrowed::expand(&written, function)?)
            .or(lambdas::expand(&written, function)?)
    {
        return Ok(Some(expanded));
    }
    let name = as_json(&written);
    let list = match &mut function.args {
        FunctionArguments::Subquery(query) if name == "array" => return array_of(query).map(Some),
        FunctionArguments::List(list) => list.args.as_mut_slice(),
        _ => &mut [],
    };
    let is_plain = list.iter_mut().all(|arg| unnamed(arg).is_some());
    let args = |list: &mut [FunctionArg]| -> Vec<Expr> {
        with_document(&written, list.iter_mut().filter_map(unnamed).map(take).collect())
    };
    let sum = |body: &str, args: Vec<Expr>| {
        let terms = args.into_iter().map(|arg| fill(body, &[arg])).collect::<Result<_>>()?;
        Ok(crate::algebra::balanced(terms, |left, right| binary(left, BinaryOperator::Plus, right)))
    };
    match (&*name, body(&name, list.len())) {
        ("make_interval", _) => super::time::make_interval(list).map(Some),
        _ if !is_plain => Ok(None),
        (_, Some(body)) => fill(body, &args(list)).map(Some),
        ("num_nulls", _) => sum("CAST($1 IS NOT DISTINCT FROM NULL AS int)", args(list)),
        ("num_nonnulls", _) => sum("CAST($1 IS DISTINCT FROM NULL AS int)", args(list)),
        ("json_extract_path" | "json_extract_path_text", _) if list.len() > 1 => {
            let mut document = args(list);
            let path = Expr::Array(Array { elem: document.split_off(1), named: true });
            Ok(Some(json_part("json_path", document.remove(0), path, name.ends_with("_text"))))
        }
        ("percentile_cont" | "percentile_disc", _) => {
            each_fraction(function, name == "percentile_cont")
        }
        _ if name != written || name == "json_typeof" => Ok(Some(call(&name, args(list)))),
        _ => Ok(None),
    }
}

/// A percentile of several fractions is a list of percentiles, unless there are no values.
fn each_fraction(function: &Function, is_continuous: bool) -> Result<Option<Expr>> {
    fn fraction(function: &mut Function) -> Option<&mut Expr> {
        let FunctionArguments::List(list) = &mut function.args else { return None };
        unnamed(list.args.first_mut()?)
    }
    let mut one = function.clone();
    let Some(mut written) = fraction(&mut one).map(take) else { return Ok(None) };
    let is_array = matches!(written, Expr::Cast { data_type: DataType::Array(_), .. });
    while let Expr::Cast { expr, data_type: DataType::Array(_), .. } = &mut written {
        written = take(expr);
        read_array(&mut written)?;
    }
    // A statement is described with a NULL for each parameter.
    let is_null = is_array && matches!(&written, Expr::Value(it) if it.value == Value::Null);
    if is_null {
        written = Expr::Array(Array { elem: vec![written], named: true });
    }
    let (Expr::Array(fractions), [_]) = (written, &function.within_group[..]) else {
        return Ok(None);
    };
    let each = fractions.elem.into_iter().map(|own| {
        let mut one = one.clone();
        let own = match own {
            Expr::Array(_) => own,
            number if is_continuous && drawn_group(function).is_some() => {
                return interpolated(number, function);
            }
            number => cast(number, DataType::DoublePrecision),
        };
        fraction(&mut one).into_iter().for_each(|place| *place = own.clone());
        Expr::Function(one)
    });
    let parts = [count_known(function), call("make_array", each.collect())];
    let test = if is_null { "$1 < 0" } else { "$1 > 0" };
    fill(&format!("CASE WHEN {test} THEN $2 END"), &parts).map(Some)
}

/// The operators of JSON, and `^@`.
fn operator_call(left: &mut Expr, op: &BinaryOperator, right: &mut Expr) -> Result<Option<Expr>> {
    use BinaryOperator::{Arrow, HashArrow, HashLongArrow, LongArrow, PGStartsWith};
    use BinaryOperator::{Question, QuestionAnd, QuestionPipe};
    let function = match op {
        PGStartsWith => return Ok(Some(call("starts_with", vec![take(left), take(right)]))),
        Question => {
            let test = "__json_has_any($1, ARRAY[CAST($2 AS text)]) OR $2 <> $2";
            return fill(test, &[take(left), take(right)]).map(Some);
        }
        QuestionPipe | QuestionAnd => {
            let test = if *op == QuestionPipe { "__json_has_any" } else { "__json_has_all" };
            return fill(&format!("{test}($1, CAST($2 AS text[]))"), &[take(left), take(right)])
                .map(Some);
        }
        Arrow | LongArrow => "json_member",
        HashArrow | HashLongArrow => read_array(right).map(|()| "json_path")?,
        _ => return Ok(None),
    };
    Ok(Some(json_part(function, take(left), take(right), matches!(op, LongArrow | HashLongArrow))))
}

fn json_part(function: &str, document: Expr, steps: Expr, as_text: bool) -> Expr {
    let part = call(function, vec![document, steps]);
    if as_text { call("json_as_text", vec![part]) } else { part }
}

/// As far as its spelling tells. A placeholder is text wherever it can be.
fn is_text(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_text(inner),
        Expr::Value(it) if matches!(it.value, Value::Placeholder(_)) => true,
        Expr::Cast { data_type, .. } => matches!(data_type, DataType::Text | DataType::Varchar(_)),
        other => quoted(other).is_some(),
    }
}

pub fn quoted(expr: &Expr) -> Option<&str> {
    let Expr::Value(constant) = expr else { return None };
    match &constant.value {
        Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => Some(text),
        Value::DollarQuotedString(quoted) => Some(&quoted.value),
        _ => None,
    }
}

/// The items of `= ANY ('{a,b}')` take the type of what is looked up. Those of `ARRAY['a', 'b']` are `text`.
fn leave_items_open(list: &mut Expr) {
    let Expr::Array(list) = list else { return };
    for item in list.elem.iter_mut().filter(|it| quoted(it).is_some()) {
        *item = super::typed_as(take(item), crate::BaseType::Unknown.into());
    }
}

/// Turns `'{a,b}'` into `ARRAY['a', 'b']`.
fn read_array(expr: &mut Expr) -> Result<()> {
    let Some(text) = quoted(expr) else { return Ok(()) };
    *expr = array_in(text, MOST_DIMENSIONS)?.0;
    Ok(())
}

pub const MOST_DIMENSIONS: usize = 6;

/// The array, and its length in each of at most so many dimensions.
fn array_in(text: &str, dimensions: usize) -> Result<(Expr, Vec<usize>)> {
    let array = |elem| Expr::Array(Array { elem, named: true });
    let Some(inner) = inner_arrays(text).filter(|_| dimensions > 1) else {
        let items = read_items(text).map_err(crate::to_error)?;
        let item = |it: Option<_>| Expr::value(it.map_or(Value::Null, Value::SingleQuotedString));
        let extents = vec![items.len()];
        return Ok((array(items.into_iter().map(item).collect()), extents));
    };
    let inner = inner.into_iter().map(|text| array_in(text, dimensions - 1));
    let (arrays, extents): (Vec<_>, Vec<_>) = inner.collect::<Result<_>>()?;
    if extents.iter().any(|own| *own != extents[0]) {
        let message = format!("malformed array literal: \"{text}\"");
        return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
    }
    let extents = [&[arrays.len()], &extents[0][..]].concat();
    Ok((array(arrays), extents))
}

/// The texts of the items of `{{…},{…}}`. `None` if they are no arrays.
pub fn inner_arrays(text: &str) -> Option<Vec<&str>> {
    let inside = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim_start();
    inside.strip_prefix('{')?;
    let (mut depth, mut is_quoted, mut is_escaped) = (0, false, false);
    let parts = inside.split(|character| {
        match character {
            _ if std::mem::take(&mut is_escaped) => {}
            '\\' => is_escaped = true,
            '"' => is_quoted = !is_quoted,
            '{' if !is_quoted => depth += 1,
            '}' if !is_quoted => depth -= 1,
            ',' => return !is_quoted && depth == 0,
            _ => {}
        }
        false
    });
    Some(parts.collect())
}

/// `ARRAY(SELECT …)` aggregates the rows, which keeps their order.
fn array_of(query: &mut Query) -> Result<Expr> {
    let mut array =
        fill("coalesce((SELECT array_agg(__item) FROM (SELECT 1) AS __rows (__item)), [])", &[])?;
    let _ = array.visit(&mut Rows(query));
    Ok(array)
}

/// Puts a query in the place of the only derived table.
struct Rows<'a>(&'a mut Query);

impl VisitorMut for Rows<'_> {
    type Break = ();

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { subquery, .. } = table {
            std::mem::swap(subquery.as_mut(), self.0);
        }
        ControlFlow::Break(())
    }
}
