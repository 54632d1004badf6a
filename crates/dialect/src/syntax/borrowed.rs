//! Functions that analysts bring from DuckDB, Snowflake and Trino, as expressions over ours.
//!
//! A name that gives different values in two of them is refused, with a hint to a call that has one meaning.

use datafusion::sql::sqlparser::ast::{
    CaseWhen, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, Ident, OrderByExpr, OrderByOptions, WindowType,
};
use pivotwell_calendar::Field;
use pivotwell_protocol::{Error, Result, SqlState};

use super::exprs::{call, is_volatile, unnamed};
use super::macros::{fill, quoted};
use super::once::each_once;
use crate::parse::take;

/// A name, its number of arguments, and what it stands for.
#[rustfmt::skip]
pub const MACROS: &[(&str, usize, &str)] = &[
    ("add_months", 2, "time_shift($1, make_interval(months => $2, days => \
        CASE WHEN CAST($1 AS date) = last_day($1) \
        THEN greatest(day(last_day(dateadd(month, $2, $1))) - day($1), 0) ELSE 0 END))"),
    ("array_size", 1, "cardinality($1)"),
    ("array_sort", 1, "array_sort($1, 'ASC', 'NULLS LAST')"),
    ("array_sort", 2, "array_sort($1, $2, 'NULLS LAST')"),
    ("charindex", 2, "strpos($2, $1)"),
    ("convert_timezone", 3, "timezone($2, timezone($1, CAST($3 AS timestamp)))"),
    ("date_from_parts", 3, "dateadd(month, $2 - 1, make_date($1, 1, 1)) + ($3 - 1)"),
    ("div0", 2, "CASE WHEN $2 = 0 THEN $1 * 0 ELSE $1 * 1.0 / $2 END"),
    ("div0null", 2, "div0($1, coalesce($2, 0))"),
    ("editdistance", 2, "levenshtein($1, $2)"),
    ("endswith", 2, "ends_with($1, $2)"),
    ("epoch", 1, "date_part('epoch', $1)"),
    ("epoch_ms", 1, "CAST(floor(extract(epoch FROM $1) * 1000) AS bigint)"),
    ("equal_null", 2, "$1 IS NOT DISTINCT FROM $2"),
    ("from_iso8601_date", 1, "CAST($1 AS date)"),
    ("if", 2, "CASE WHEN $1 THEN $2 END"),
    ("if", 3, "CASE WHEN $1 THEN $2 ELSE $3 END"),
    ("iff", 3, "CASE WHEN $1 THEN $2 ELSE $3 END"),
    ("json_extract", 2, "json_path($1, __json_steps($2))"),
    ("json_extract_scalar", 2, "__json_scalar_text(json_extract($1, $2))"),
    ("json_extract_string", 2, "json_as_text(json_extract($1, $2))"),
    ("json_parse", 1, "CAST($1 AS jsonb)"),
    ("last_day", 1, "CAST(date_trunc('month', CAST($1 AS timestamp)) + INTERVAL '1 month' AS date) - 1"),
    ("last_day_of_month", 1, "last_day($1)"),
    ("lcase", 1, "lower($1)"),
    ("len", 1, "length($1)"),
    ("list_sort", 1, "array_sort($1)"),
    ("list_sort", 2, "array_sort($1, $2)"),
    ("nullifzero", 1, "nullif($1, 0)"),
    ("nvl2", 3, "CASE WHEN $1 IS NOT NULL THEN $2 ELSE $3 END"),
    ("parse_json", 1, "CAST($1 AS jsonb)"),
    ("sequence", 2, "transform(generate_series(0, abs($2 - $1)), '__step', \
        $1 + CAST(__step AS int) * CASE WHEN $1 <= $2 THEN 1 ELSE -1 END)"),
    ("sequence", 3, "__not_empty(generate_series($1, $2, $3))"),
    ("split", 2, "CASE WHEN $2 IS NULL THEN NULL WHEN $1 = '' THEN ARRAY[''] \
        ELSE string_to_array($1, $2) END"),
    ("square", 1, "power($1, 2)"),
    ("startswith", 2, "starts_with($1, $2)"),
    ("str_split", 2, "string_split($1, $2)"),
    ("string_split", 2, "CASE WHEN $1 <> '' AND $2 = '' THEN string_to_array($1, nullif($2, '')) \
        ELSE split($1, coalesce($2, '')) END"),
    ("strftime", 2, "time_strftime(CAST($1 AS timestamp), $2)"),
    ("strlen", 1, "octet_length($1)"),
    ("to_varchar", 1, "CAST($1 AS text)"),
    ("try_to_date", 1, "TRY_CAST($1 AS date)"),
    ("try_to_double", 1, "TRY_CAST($1 AS double)"),
    ("ucase", 1, "upper($1)"),
    ("zeroifnull", 1, "coalesce($1, 0)"),
];

/// The functions that take one field from a date or a time, and that field.
const FIELDS: &[(&str, &str)] = &[
    ("day", "day"),
    ("day_of_month", "day"),
    ("day_of_week", "isodow"),
    ("day_of_year", "doy"),
    ("dayofmonth", "day"),
    ("dayofweek", "dow"),
    ("dayofyear", "doy"),
    ("hour", "hour"),
    ("isodow", "isodow"),
    ("minute", "minute"),
    ("month", "month"),
    ("quarter", "quarter"),
    ("second", "second"),
    ("week", "week"),
    ("week_of_year", "week"),
    ("weekofyear", "week"),
    ("year", "year"),
];

/// The functions whose first of three arguments is a unit of time.
const OF_UNITS: [&str; 6] =
    ["date_add", "date_diff", "dateadd", "datediff", "timestampadd", "timestampdiff"];

pub const AGGREGATES: [&str; 20] = [
    "approx_count_distinct",
    "approx_percentile",
    "approx_quantile",
    "arbitrary",
    "arg_max",
    "arg_min",
    "booland_agg",
    "boolor_agg",
    "count_if",
    "countif",
    "first",
    "group_concat",
    "last",
    "list",
    "listagg",
    "map_agg",
    "max_by",
    "min_by",
    "quantile_disc",
    "ratio_to_report",
];

/// Of the functions that are not among the [`MACROS`] or the [`AGGREGATES`].
pub fn other_names() -> impl Iterator<Item = &'static str> {
    FIELDS.iter().map(|it| it.0).chain(OF_UNITS)
}

/// `None` if the call is not of a borrowed function.
pub fn expand(name: &str, function: &mut Function) -> Result<Option<Expr>> {
    let FunctionArguments::List(list) = &mut function.args else { return Ok(None) };
    let mut args: Vec<_> = list.args.iter_mut().filter_map(unnamed).collect();
    let expanded = match (name, &mut args[..]) {
        (_, [time]) if let Some((_, field)) = FIELDS.iter().find(|it| it.0 == name) => {
            fill(&format!("CAST(trunc(date_part('{field}', $1)) AS int)"), &[take(time)])?
        }
        (_, [unit, first, second]) if OF_UNITS.contains(&name) => {
            in_units(name, unit, [take(first), take(second)])?
        }
        ("decode", [value, rest @ ..]) if rest.len() > 1 => {
            let args: Vec<_> = [value].into_iter().chain(rest).map(|it| take(it)).collect();
            each_once(&args, |args| decode(&args[0], &args[1..]))?
        }
        // Each is counted from the start, so that the last day of a month does not drift.
        ("sequence", [start, stop, step @ Expr::Interval(_)]) => fill(
            "filter(transform(generate_series(0, cardinality(__not_empty(generate_series(\
                CAST($1 AS timestamp), CAST($2 AS timestamp), $3)))), '__step', \
                time_shift($1, __step * $3)), '__time', __time BETWEEN least($1, $2) AND greatest($1, $2))",
            &[take(start), take(stop), take(step)],
        )?,
        ("regexp_extract", _) => {
            let hint = "Without a match it is NULL in Trino, and '' in DuckDB. Use regexp_substr(text, \
                pattern), or (regexp_match(text, pattern))[group], which give NULL.";
            return Err(has_several_meanings(name, hint));
        }
        ("monthname" | "dayname", _) => {
            let hint =
                "Use to_char with 'FMMonth' or 'FMDay', or with 'Mon' or 'Dy' for three letters.";
            return Err(has_several_meanings(name, hint));
        }
        _ if AGGREGATES.contains(&name) || OTHER_FORMS.contains(&name) => {
            let args: Vec<_> = args.into_iter().map(|it| it.clone()).collect();
            return aggregate(name, function, &args);
        }
        _ => return Ok(None),
    };
    Ok(Some(expanded))
}

pub fn has_several_meanings(function: &str, hint: &str) -> Error {
    let message = format!("function {function} does not exist");
    Error::new(SqlState::UNDEFINED_FUNCTION, message)
        .with_detail("The systems that have it give it different results.")
        .with_hint(hint)
}

/// The `unit` is a quoted or a bare word.
fn in_units(function: &str, unit: &Expr, args: [Expr; 2]) -> Result<Expr> {
    let word = match unit {
        Expr::Identifier(Ident { value, quote_style: None, .. }) => Some(value.as_str()),
        other => quoted(other),
    };
    let word = word.ok_or_else(|| Error::unsupported(format!("a computed unit for {function}")))?;
    let field = Field::named(word)?;
    let step = if field == Field::Quarter { "3 months".into() } else { format!("1 {word}") };
    // DuckDB counts weeks of seven days, and Snowflake counts Mondays. Only the latter takes a bare word.
    if function == "datediff" && field == Field::Week && quoted(unit).is_some() {
        let hint = "datediff(week, …) counts the Mondays, and date_sub('week', …) the whole weeks.";
        return Err(has_several_meanings("datediff('week', …)", hint));
    }
    let body = match function {
        "date_diff" => format!("time_difference('{word}', $1, $2)"),
        "datediff" | "timestampdiff" => format!("time_boundaries('{word}', $1, $2)"),
        _ if field < Field::Day => format!("$2 + CAST($1 AS bigint) * INTERVAL '{step}'"),
        _ => format!("time_shift($2, CAST($1 AS bigint) * INTERVAL '{step}')"),
    };
    fill(&body, &args)
}

/// `decode(value, search, result, …, default)`, in which NULL matches NULL.
fn decode(value: &Expr, rest: &[Expr]) -> Result<Expr> {
    let mut case = fill("CASE WHEN true THEN NULL END", &[])?;
    if let Expr::Case { conditions, else_result, .. } = &mut case {
        conditions.clear();
        for pair in rest.chunks(2) {
            match pair {
                [search, result] => conditions.push(CaseWhen {
                    condition: Expr::IsNotDistinctFrom(value.clone().into(), search.clone().into()),
                    result: result.clone(),
                }),
                default => *else_result = Some(default[0].clone().into()),
            }
        }
    }
    Ok(case)
}

/// Our own aggregates that others call in another form too.
const OTHER_FORMS: [&str; 2] = ["array_agg", "mode"];

fn aggregate(name: &str, written: &Function, args: &[Expr]) -> Result<Option<Expr>> {
    let is_within_group = !written.within_group.is_empty();
    let mut own = written.clone();
    match (name, args) {
        ("approx_count_distinct", _) => redefine(&mut own, "approx_distinct", args),
        ("approx_percentile" | "approx_quantile", [_, _]) => {
            redefine(&mut own, "approx_percentile_cont", args)
        }
        ("arbitrary", _) if order_of(&own).is_none() => redefine(&mut own, "any_value", args),
        ("booland_agg", _) => redefine(&mut own, "bool_and", args),
        ("boolor_agg", _) => redefine(&mut own, "bool_or", args),
        ("first" | "last", [_]) if own.over.is_none() => {
            redefine(&mut own, &format!("{name}_value"), args)
        }
        ("count_if" | "countif", [_]) => {
            redefine(&mut own, "count", &[fill("CASE WHEN $1 THEN true END", args)?])
        }
        ("map_agg", [_, _]) => {
            redefine(&mut own, "array_agg", &[call("struct", args.to_vec())]);
            return Ok(Some(call("__map_of_pairs", vec![Expr::Function(own)])));
        }
        ("list", [_]) => in_order(&mut own, "array_agg", args),
        ("array_agg", [_]) if is_within_group => in_order(&mut own, "array_agg", args),
        ("listagg", [_]) if !is_within_group => {
            return Err(has_several_meanings("listagg(value)", "Give it a separator."));
        }
        ("listagg" | "group_concat", [_, separator @ ..]) if separator.len() < 2 => {
            let usual = fill(if name == "listagg" { "''" } else { "','" }, &[])?;
            let separator = separator.first().cloned().unwrap_or(usual);
            in_order(&mut own, "array_agg", &args[..1]);
            if is_volatile(&args[0]) {
                let known = call("array_compact", vec![Expr::Function(own)]);
                let joined = "CASE WHEN cardinality($1) > 0 THEN array_to_string($1, $2) END";
                return fill(joined, &[known, separator]).map(Some);
            }
            only_where_known(&mut own, &args[0])?;
            return Ok(Some(call("array_to_string", vec![Expr::Function(own), separator])));
        }
        ("max_by" | "min_by" | "arg_max" | "arg_min", [value, key])
            if args.iter().chain(own.filter.as_deref()).any(is_volatile)
                && order_of(&own).is_none() =>
        {
            return extreme_pair(name, own, value, key).map(Some);
        }
        ("max_by" | "min_by" | "arg_max" | "arg_min", [value, key]) => {
            extreme_by(name, &mut own, value, key)?
        }
        ("mode", [value, rest @ ..]) | ("quantile_disc", [value, rest @ ..])
            if !is_within_group =>
        {
            redefine(&mut own, if name == "mode" { name } else { "percentile_disc" }, rest);
            own.within_group = vec![sort_key(value, true)];
        }
        // The row and its window would each draw a value.
        ("ratio_to_report", [value]) if is_volatile(value) => {
            return Err(Error::unsupported("ratio_to_report of a volatile value")
                .with_hint("Compute the value in a subquery."));
        }
        ("ratio_to_report", [value])
            if let Some(WindowType::WindowSpec(window)) = &mut own.over =>
        {
            (window.order_by, window.window_frame) = Default::default();
            redefine(&mut own, "sum", args);
            return fill("$1 * 1.0 / nullif($2, 0)", &[value.clone(), Expr::Function(own)])
                .map(Some);
        }
        _ => return Ok(None),
    }
    Ok(Some(Expr::Function(own)))
}

/// The `value` of the row with the greatest or the least `key`. Only DuckDB's names also skip NULL values.
fn extreme_by(name: &str, own: &mut Function, value: &Expr, key: &Expr) -> Result<()> {
    let order = sort_key(key, name.contains("min"));
    if name.starts_with("arg_") {
        only_where_known(own, value)?;
    }
    only_where_known(own, key)?;
    let is_ordered = order_of(own).is_some();
    match (&mut own.over, &mut own.args) {
        (None, FunctionArguments::List(list)) if !is_ordered => {
            list.clauses.push(FunctionArgumentClause::OrderBy(vec![order]));
            redefine(own, "first_value", std::slice::from_ref(value));
        }
        (Some(WindowType::WindowSpec(window)), _)
            if window.order_by.is_empty()
                && window.window_frame.is_none()
                && !is_ordered
                && let Some(counts) = own.filter.take() =>
        {
            let if_counted =
                |it: &Expr| fill("CASE WHEN $1 THEN $2 END", &[*counts.clone(), it.clone()]);
            window.order_by = vec![OrderByExpr { expr: if_counted(key)?, ..order }];
            redefine(own, "first_value", &[if_counted(value)?]);
        }
        _ => {
            return Err(Error::unsupported(format!(
                "{name} with an order, a frame or a named window"
            )));
        }
    }
    Ok(())
}

/// The same as [`extreme_by`], but slower. It computes the `value`, the `key` and the filter once for each row.
fn extreme_pair(name: &str, mut own: Function, value: &Expr, key: &Expr) -> Result<Expr> {
    let has_value = if name.starts_with("arg_") { "AND ($2 IS DISTINCT FROM NULL)" } else { "" };
    let pair = format!("CASE WHEN ($1 IS DISTINCT FROM NULL) {has_value} THEN struct($1, $2) END");
    let pair = fill(&pair, &[key.clone(), value.clone()])?;
    redefine(&mut own, if name.contains("min") { "min" } else { "max" }, &[pair]);
    fill("($1).c1", &[Expr::Function(own)])
}

fn sort_key(key: &Expr, ascends: bool) -> OrderByExpr {
    let options = OrderByOptions { asc: Some(ascends), nulls_first: Some(false) };
    OrderByExpr { expr: key.clone(), options, with_fill: None }
}

/// Makes it a call of another function, with the same `DISTINCT`, `ORDER BY`, `FILTER` and `OVER`.
pub fn redefine(function: &mut Function, name: &str, args: &[Expr]) {
    function.name = Ident::new(name).into();
    if let FunctionArguments::List(list) = &mut function.args {
        let each = args.iter().map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it.clone())));
        list.args = each.collect();
    }
}

/// The same, with its `WITHIN GROUP` as an `ORDER BY` among the arguments.
fn in_order(function: &mut Function, name: &str, args: &[Expr]) {
    redefine(function, name, args);
    if let FunctionArguments::List(list) = &mut function.args
        && !function.within_group.is_empty()
    {
        list.clauses
            .push(FunctionArgumentClause::OrderBy(std::mem::take(&mut function.within_group)));
    }
}

fn order_of(function: &Function) -> Option<&FunctionArgumentClause> {
    let FunctionArguments::List(list) = &function.args else { return None };
    list.clauses.iter().find(|it| matches!(it, FunctionArgumentClause::OrderBy(_)))
}

fn only_where_known(function: &mut Function, value: &Expr) -> Result<()> {
    let known = fill("$1 IS DISTINCT FROM NULL", std::slice::from_ref(value))?;
    function.filter = Some(Box::new(match function.filter.take() {
        Some(earlier) => fill("$1 AND $2", &[*earlier, known])?,
        None => known,
    }));
    Ok(())
}
