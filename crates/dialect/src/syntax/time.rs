//! The syntax of dates, times and intervals, as plain calls and casts.

use datafusion::sql::sqlparser::ast::{
    self, DataType, DateTimeField, Expr, FunctionArg, FunctionArgExpr, TimezoneInfo, Value,
};
use pivotwell_calendar::{Field, Interval, read_interval};
use pivotwell_protocol::{Error, Result, SqlState};

use super::exprs::{call, cast, is_quoted};
use super::macros::{fill, with_copies};
use super::once::each_once;
use crate::functions::is_internal;
use crate::functions::time::{
    COMPLETED_FORMAT, COMPLETED_TEXT, PERIOD_END, PERIOD_TYPE, round_micros,
};
use crate::names::folded;
use crate::parse::{take, unbracketed};
use crate::sql_type::BaseType;

fn text(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

fn name_of(field: &DateTimeField) -> String {
    match field {
        DateTimeField::Custom(name) => name.value.clone(),
        keyword => keyword.to_string().to_lowercase(),
    }
}

pub fn extract(field: &DateTimeField, value: Expr) -> Expr {
    call("extract", vec![text(name_of(field)), value])
}

/// Reads an interval's constant, and spells it in the words that DataFusion's planner reads.
pub fn interval(mut written: ast::Interval) -> Result<Expr> {
    let constant = match written.value.as_ref() {
        Expr::Value(constant) => match &constant.value {
            Value::Number(digits, _) => Some(digits.clone()),
            quoted => quoted.clone().into_string(),
        },
        _ => None,
    };
    let decimals = match (&written.leading_field, written.leading_precision) {
        (Some(DateTimeField::Second), Some(_))
            if written.fractional_seconds_precision.is_none() =>
        {
            written.leading_precision.take()
        }
        _ => written.fractional_seconds_precision.take(),
    };
    if let (Expr::Nested(count), Some(unit), None, None, None) = (
        &*written.value,
        &written.leading_field,
        &written.last_field,
        written.leading_precision,
        decimals,
    ) {
        let one = text(format!("1 {}", name_of(unit)));
        return fill("$1 * CAST($2 AS interval)", &[*count.clone(), one]);
    }
    let Some(constant) = constant.filter(|_| written.leading_precision.is_none()) else {
        return Err(Error::unsupported(format!("{written}"))
            .with_hint("Multiply a constant, as in n * INTERVAL '1 day', or cast a text."));
    };
    let field = |field: &Option<_>| field.as_ref().map(|it| Field::named(&name_of(it))).transpose();
    let (first, last) = (field(&written.leading_field)?, field(&written.last_field)?);
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let is_standard =
        matches!(written.leading_field, Some(Year | Month | Day | Hour | Minute | Second));
    let is_quoted = super::macros::quoted(&written.value).is_some();
    let Interval { months, days, micros } = match first {
        Some(_) if !is_standard && is_quoted => {
            let unit = written.leading_field.as_ref().map(name_of).unwrap_or_default();
            return Err(Error::unsupported(&written).with_hint(format!(
                "To PostgreSQL that word would name the column. Write INTERVAL '{constant} {unit}'."
            )));
        }
        Some(_) if !is_standard => {
            let unit = written.leading_field.as_ref().map(name_of).unwrap_or_default();
            read_interval(&format!("{constant} {unit}"), None)?
        }
        _ => read_interval(&constant, first.map(|first| (first, last.unwrap_or(first))))?,
    };
    let micros = round_micros(micros, decimals.unwrap_or(6));
    let words = text(format!("{months} months {days} days {micros} microseconds"));
    if micros.unsigned_abs() > 1 << 52 {
        return Ok(cast(words, DataType::Interval { fields: None, precision: None }));
    }
    let value = Box::new(words);
    Ok(Expr::Interval(ast::Interval { value, leading_field: None, last_field: None, ..written }))
}

/// A cast to a `time` or an interval with so many decimals of a second.
pub fn rounded(value: Expr, data_type: DataType, decimals: u64) -> Expr {
    let decimals = Expr::value(Value::Number(decimals.min(6).to_string(), false));
    call("time_round", vec![cast(value, data_type), decimals])
}

/// DataFusion's functions that read a time of day by the first of their formats that fits.
const READ_BY_CHRONO: [&str; 6] = [
    "to_timestamp",
    "to_timestamp_micros",
    "to_timestamp_millis",
    "to_timestamp_nanos",
    "to_timestamp_seconds",
    "to_unixtime",
];

/// `None` if the call is not of time, or needs no other spelling.
pub fn function(name: &str, args: &mut [&mut Expr]) -> Option<Expr> {
    let now = |data_type| cast(call("now", vec![]), data_type);
    let own =
        |name, args: &mut [&mut Expr]| call(name, args.iter_mut().map(|it| take(it)).collect());
    Some(match (name, &mut *args) {
        ("current_date" | "today", []) => now(DataType::Date),
        ("current_time" | "localtime", digits @ ([] | [Expr::Value(_)])) => {
            let digits = digits.first().map(|it| it.to_string().parse()).transpose().ok()?;
            let time = now(DataType::Time(digits, TimezoneInfo::None));
            if name == "localtime" {
                time
            } else {
                super::typed_as(time, BaseType::ZonedTime.into())
            }
        }
        ("localtimestamp", []) => now(DataType::Timestamp(None, TimezoneInfo::None)),
        ("current_timestamp" | "localtimestamp", [Expr::Value(digits)]) => {
            let zone = if name == "localtimestamp" { TimezoneInfo::None } else { TimezoneInfo::Tz };
            now(DataType::Timestamp(Some(digits.to_string().parse().ok()?), zone))
        }
        ("generate_series", [_, _, step]) => {
            super::tables::read_step(step);
            if !matches!(
                step,
                Expr::Interval(_) | Expr::Cast { data_type: DataType::Interval { .. }, .. }
            ) {
                return None;
            }
            own("time_generate_series", args)
        }
        ("date", [value]) => cast(take(value), DataType::Date),
        ("age", [since]) => {
            let midnight = cast(now(DataType::Date), DataType::Timestamp(None, TimezoneInfo::None));
            call("age", vec![midnight, take(since)])
        }
        ("to_char", [_, template]) if is_template(template) => own("by_template", args),
        ("to_date", [_, template]) if is_template(template) => own("time_to_date", args),
        ("to_timestamp", [_, template]) if is_template(template) => own("time_to_timestamp", args),
        ("to_timestamp", [_]) => own("time_to_timestamp", args),
        (_, [_, _, ..]) if READ_BY_CHRONO.contains(&name) => {
            let args: Vec<_> = args.iter().map(|it| (**it).clone()).collect();
            let completed = each_once(&args, |args| {
                let with_formats =
                    |first: &Expr| [std::slice::from_ref(first), &args[1..]].concat();
                let text = call(COMPLETED_TEXT.name(), args.to_vec());
                let formats =
                    args[1..].iter().map(|it| call(COMPLETED_FORMAT.name(), with_formats(it)));
                Ok(call(name, [text].into_iter().chain(formats).collect()))
            });
            completed.ok()?
        }
        _ => return None,
    })
}

/// `(start, end) OVERLAPS (start, end)`. An end can be a length, or come before its start. A period
/// that lacks one of the two still overlaps another that holds the one it has.
pub fn overlaps(left: &[Expr], right: &[Expr]) -> Result<Expr> {
    let is_open = |bound: &Expr| match unbracketed(bound) {
        Expr::Value(it) if matches!(it.value, Value::Placeholder(_)) => true,
        other => is_quoted(other),
    };
    let typed = left.iter().chain(right).filter(|it| !is_open(it)).cloned();
    let like = call(PERIOD_TYPE.name(), typed.chain([Expr::value(Value::Null)]).collect());
    let with_type = |bound: &Expr| match is_open(bound) {
        true => with_copies("CASE WHEN true THEN $1 ELSE $2 END", &[bound.clone(), like.clone()]),
        false => Ok(bound.clone()),
    };
    let bounds = |period: &[Expr]| {
        if period.len() != 2 {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "a period has a start and an end"));
        }
        let period = period.iter().map(with_type).collect::<Result<Vec<_>>>()?;
        let ends = [period[0].clone(), call(PERIOD_END.name(), period)];
        let last = "CASE WHEN $1 IS NOT NULL AND $2 IS NOT NULL THEN greatest($1, $2) END";
        Ok([with_copies("least($1, $2)", &ends)?, with_copies(last, &ends)?])
    };
    let test = "CASE WHEN $1 > $3 AND $1 < $4 OR $3 > $1 AND $3 < $2 THEN true \
                WHEN $2 IS NOT NULL AND $4 IS NOT NULL THEN $1 = $3 END";
    with_copies(test, &[bounds(left)?, bounds(right)?].concat())
}

/// Whether a format is one of PostgreSQL's templates, and not for `strftime`.
fn is_template(format: &Expr) -> bool {
    let is_field =
        |after: &str| after.starts_with(|it: char| it.is_ascii_alphabetic() || "-.:_".contains(it));
    let format = constants_in(format).concat();
    ["YY", "DD", "HH"].iter().any(|it| format.contains(it))
        || !format.split('%').skip(1).any(is_field)
}

/// The constants that a text is chosen from or joined of. Those that it only tests or computes with are not.
fn constants_in(text: &Expr) -> Vec<String> {
    let parts: Vec<&Expr> = match text {
        Expr::Value(constant) => return Vec::from_iter(constant.value.clone().into_string()),
        Expr::TypedString(constant) => return Vec::from_iter(constant.value.clone().into_string()),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => vec![inner],
        Expr::BinaryOp { left, op: ast::BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|it| &it.result).chain(else_result.as_deref()).collect()
        }
        // Casts and parameters have become calls of internal functions by now.
        Expr::Function(ast::Function {
            name, args: ast::FunctionArguments::List(list), ..
        }) if let name = name.to_string().to_lowercase()
            && (is_internal(&name) || matches!(&*name, "coalesce" | "concat")) =>
        {
            let values = list.args.iter().filter_map(|arg| match arg {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => vec![],
    };
    parts.into_iter().flat_map(constants_in).collect()
}

/// Puts named arguments in their places, and 0 in the others.
pub fn make_interval(args: &mut [FunctionArg]) -> Result<Expr> {
    const PARAMETERS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let mut counts: [Option<Expr>; 7] = Default::default();
    for (at, arg) in args.iter_mut().enumerate() {
        let (at, count) = match arg {
            FunctionArg::Named { name, arg, .. } => {
                (PARAMETERS.iter().position(|own| *own == folded(name)), Some(arg))
            }
            FunctionArg::Unnamed(arg) => (Some(at), Some(arg)),
            FunctionArg::ExprNamed { .. } => (None, None),
        };
        let (Some(place @ None), Some(FunctionArgExpr::Expr(count))) =
            (at.and_then(|at| counts.get_mut(at)), count)
        else {
            let message = "no function matches the arguments of make_interval";
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        };
        *place = Some(take(count));
    }
    let zero = || Expr::value(Value::Number("0".into(), false));
    Ok(call("time_make_interval", counts.map(|count| count.unwrap_or_else(zero)).into()))
}
