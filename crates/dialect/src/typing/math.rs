//! Chooses among the forms of a mathematical function, as PostgreSQL does.
//!
//! A function of doubles and of decimals takes decimals if it is given one and no float. Integers
//! alone become doubles, so `floor(7) / 2` is 3.5.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use super::expr::{coerce, convert};
use super::implicit::{Meeting, Taker, check_cast, check_conversion, is_quoted};
use super::numbers::{self, nearest_type};
use crate::functions::{
    Computed, Decimal, MAGNITUDE, Number, TO_NUMERIC, is_fraction, of_decimals, of_double,
    plain_numeric, rounded_type,
};

/// The functions that PostgreSQL has for doubles, and that DataFusion would give a `real` for.
#[rustfmt::skip]
const OF_DOUBLES: &[&str] = &[
    "atan", "atan2", "cbrt", "ceil", "cosh", "exp", "floor", "ln", "log", "log10", "power",
    "round", "signum", "sinh", "sqrt", "tanh", "trunc", "width_bucket",
];
const OF_OTHERS: &[&str] = &["abs", "div", "factorial", "gcd", "lcm", "to_numeric"];

pub fn is_mathematical(call: &ScalarFunction) -> bool {
    !call.args.is_empty() && (OF_DOUBLES.contains(&call.name()) || OF_OTHERS.contains(&call.name()))
}

pub fn call(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let mut types = call.args.iter().map(|arg| arg.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if call.func == *TO_NUMERIC {
        check_cast(&types[0], &plain_numeric())?;
        return numbers::to_numeric(call.args.swap_remove(0), &types[0]);
    }
    if let ("abs", [whole]) = (call.name(), &types[..])
        && nearest_type(whole).is_integer()
    {
        let magnitude =
            MAGNITUDE.call(vec![convert(call.args.swap_remove(0), whole, &DataType::Int64)]);
        return numbers::narrowed(magnitude, &nearest_type(whole));
    }
    let function = call.func.clone();
    let name = match (function.name(), types.len()) {
        ("log", 1) => "log10",
        (name, _) => name,
    };
    // The last argument of these is a count, and has no say in the choice.
    let counts = matches!(
        (name, types.len()),
        ("round" | "trunc", 2) | ("width_bucket", 4) | ("factorial", 1)
    );
    let values = types.len() - usize::from(counts);
    let has =
        |test: fn(&DataType) -> bool| types[..values].iter().map(nearest_type).any(|it| test(&it));
    let has_no_doubles = matches!((name, types.len()), ("round" | "trunc" | "log", 2));
    let is_exact = matches!(name, "div" | "factorial")
        || !has(DataType::is_floating) && (has(is_fraction) || has_no_doubles);
    let exact = of_decimals(name, types.len()).filter(|_| is_exact);
    let kind = match name {
        _ if exact.is_some() => plain_numeric(),
        "abs" | "gcd" | "lcm" => {
            let known = call.args.iter().zip(&types).filter(|(arg, _)| !is_quoted(arg));
            let common = numbers::common_type(known.map(|it| it.1), Meeting::Choice(name));
            common.map_or(DataType::Float64, |common| nearest_type(&common))
        }
        _ => DataType::Float64,
    };
    let taker = Taker::Function(function.name().into());
    for (at, (arg, from)) in call.args.iter_mut().zip(&mut types).enumerate() {
        let wanted = if at < values { &kind } else { &DataType::Int64 };
        let mut value = std::mem::take(arg);
        if is_quoted(&value) {
            value = numbers::read(value, wanted)?;
            *from = value.get_type(schema)?;
        }
        check_conversion(&taker, from, wanted)?;
        *arg = match exact {
            Some(_) => numbers::to_numeric(value, from)?,
            None => convert(value, from, wanted),
        };
    }
    let result = match exact {
        Some(exact) => {
            let rounds = matches!(name, "round" | "trunc");
            let places = call.args.get(1).filter(|_| rounds).and_then(Expr::as_literal);
            let places = places.and_then(Decimal::of_scalar).map(|it| it.digits.clamp(-99, 99));
            let mut from = call.args[0].get_type(schema)?;
            // Each result then has its own scale.
            if rounds && counts && places.is_none() {
                call.args[0] = convert(std::mem::take(&mut call.args[0]), &from, &plain_numeric());
                from = plain_numeric();
            }
            let to = places.map(|places| rounded_type(&from, Some(places as i32)));
            match (of_constants(&call.args, exact.compute), to) {
                (Some(constant), _) => constant,
                (_, Some(to)) if !to.is_decimal() => {
                    call.args[0] = convert(std::mem::take(&mut call.args[0]), &from, &to);
                    exact.function.call(call.args)
                }
                (_, Some(to)) if name == "round" && places >= Some(0) => {
                    convert(call.args.swap_remove(0), &from, &to)
                }
                (_, Some(to)) => {
                    convert(exact.function.call(call.args), &rounded_type(&from, None), &to)
                }
                (_, None) => coerce(exact.function.call(call.args), schema)?,
            }
        }
        None => match of_double(name).filter(|_| types.len() == 1) {
            Some(own) => own.call(call.args),
            None => coerce(Expr::ScalarFunction(call), schema)?,
        },
    };
    let wanted = match name {
        "width_bucket" => DataType::Int32,
        "gcd" | "lcm" if exact.is_some() => return Ok(result),
        "gcd" | "lcm" if kind == DataType::Int16 => DataType::Int32,
        "gcd" | "lcm" => kind,
        _ => return Ok(result),
    };
    let from = result.get_type(schema)?;
    Ok(convert(result, &from, &wanted))
}

/// The result for constants, with exactly PostgreSQL's scale, unless it is an error.
pub fn of_constants(
    operands: &[Expr],
    compute: impl Fn(Vec<Number>) -> Computed<Number>,
) -> Option<Expr> {
    let operands = operands.iter().map(|operand| Number::of_scalar(operand.as_literal()?));
    compute(operands.collect::<Option<_>>()?).ok()?.to_scalar().ok().map(lit)
}
