//! Mathematical functions, with PostgreSQL's rounding and its errors.
//!
//! Those of doubles take the place of DataFusion's. Those of decimals have names of their own, and
//! typing chooses between the two.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, Int32Array};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;
use num_bigint::BigInt;

use super::casts::{digits_of, fitting_type, numeric_type};
use super::decimal::{Computed, Decimal, Fault, MOST_DIGITS, Rounding};
use super::number::{
    self, MOST_DECIMALS, MOST_WHOLE_DIGITS, Number, is_number, is_plain_numeric, plain_numeric,
    provisional_type,
};
use super::numeric::{decimals, for_each_row, lost_float, numbers};
use super::{Definition, Kernel, Returns, define};
use crate::error::{out_of_range, raise};

pub fn all() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let of_doubles = OF_DOUBLES.iter().map(|&(name, kernel)| of_one_double(name, kernel));
    let of_doubles = of_doubles.chain(TOTAL.iter().cloned());
    let others = [&POWER, &LOG, &WIDTH_BUCKET].map(|function| Arc::clone(function));
    of_doubles.chain(others).chain(OF_DECIMALS.iter().map(|own| own.function.clone()))
}

/// A function of decimals.
pub struct Exact {
    /// As it is written in a query.
    name: &'static str,
    arguments: usize,
    pub function: Arc<ScalarUDF>,
    /// For one row.
    pub compute: fn(Vec<Number>) -> Computed<Number>,
}

pub fn of_decimals(name: &str, arguments: usize) -> Option<&'static Exact> {
    OF_DECIMALS.iter().find(|own| own.name == name && own.arguments == arguments)
}

/// `$specials` is for NaN and the infinities. A second body is for operands and a result that all have 128 bits.
macro_rules! exact {
    ($name:literal as $own:literal, $specials:ident, $returns:expr, |$($operand:ident),*| $body:expr $(, $short:expr)?) => {{
        const ARGUMENTS: usize = [$(stringify!($operand)),*].len();
        fn compute([$($operand),*]: [Number; ARGUMENTS]) -> Computed<Number> {
            $body
        }
        let kernel: Kernel = |args, to| {
            $(if args.iter().map(|arg| arg.data_type()).chain([to]).all(is_short) {
                return decimals::<ARGUMENTS>(args, to, $short);
            })?
            numbers(args, to, compute, number::extended::$specials)
        };
        Exact {
            name: $name,
            arguments: ARGUMENTS,
            function: of_exact_numbers::<ARGUMENTS>($own, $returns, kernel),
            compute: |operands| compute(operands.try_into().map_err(|_| Fault::Overflow)?),
        }
    }};
}

fn is_short(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal128(..))
}

#[rustfmt::skip]
static OF_DECIMALS: LazyLock<Vec<Exact>> = LazyLock::new(|| {
    use Rounding::{Down, HalfAwayFromZero as Half, TowardZero, Up};
    let plain: Returns = |_| Ok(plain_numeric());
    let widest: Returns = |_| Ok(DataType::Decimal128(MOST_DIGITS as u8, 0));
    let whole: Returns = |types| Ok(rounded_type(&types[0], Some(0)));
    let as_fine: Returns = |types| Ok(rounded_type(&types[0], None));
    vec![
        exact!("ceil" as "numeric_ceil", SAME, whole, |x| Ok(x.rounded(0, Up)), |[x]| Ok(x.rounded(0, Up))),
        exact!("floor" as "numeric_floor", SAME, whole, |x| Ok(x.rounded(0, Down)), |[x]| Ok(x.rounded(0, Down))),
        exact!("round" as "numeric_round", SAME, whole, |x| Ok(x.rounded(0, Half)), |[x]| Ok(x.rounded(0, Half))),
        exact!("trunc" as "numeric_trunc", SAME, whole, |x| Ok(x.rounded(0, TowardZero)), |[x]| Ok(x.rounded(0, TowardZero))),
        exact!("round" as "numeric_round_to", SAME, as_fine, |x, n| Ok(x.rounded(places(&n), Half)), |[x, n]| Ok(x.rounded(short_places(n), Half))),
        exact!("trunc" as "numeric_trunc_to", SAME, as_fine, |x, n| Ok(x.rounded(places(&n), TowardZero)), |[x, n]| Ok(x.rounded(short_places(n), TowardZero))),
        exact!("signum" as "numeric_sign", SIGN, whole, |x| Ok(x.sign()), |[x]| Ok(Decimal::whole(x.digits.signum()))),
        exact!("abs" as "numeric_abs", MAGNITUDE, |types| Ok(types[0].clone()), |x| Ok(x.magnitude()), |[x]| Ok(Decimal { digits: x.digits.abs(), ..x })),
        exact!("sqrt" as "numeric_sqrt", ROOT, plain, |x| number::sqrt(x)),
        exact!("exp" as "numeric_exp", EXP, plain, |x| number::exp(x)),
        exact!("ln" as "numeric_ln", LOGARITHM, plain, |x| number::ln(x)),
        exact!("log10" as "numeric_log10", LOGARITHM, plain, |x| number::log(Number::whole(10), x)),
        exact!("log" as "numeric_log", LOGARITHM, plain, |base, x| number::log(base, x)),
        exact!("power" as "numeric_power", POWER, plain, |x, y| number::power(x, y)),
        exact!("div" as "div", QUOTIENT, widest, |x, y| x.whole_quotient(y)),
        exact!("mod" as "numeric_mod", REMAINDER, |types| Ok(remainder_type(types)), |x, y| x.remainder(y), |[x, y]| remainder(x, y)),
        exact!("gcd" as "numeric_gcd", NAN, plain, |x, y| Ok(common_divisor(x, y))),
        exact!("lcm" as "numeric_lcm", NAN, plain, |x, y| common_multiple(x, y)),
        exact!("factorial" as "numeric_factorial", REFUSED, plain, |n| factorial(&n)),
        exact!("width_bucket" as "numeric_bucket", REFUSED, widest, |x, a, b, n| bucket([x, a, b], n.digits)),
    ]
});

fn of_exact_numbers<const N: usize>(
    name: &'static str,
    returns: Returns,
    kernel: Kernel,
) -> Arc<ScalarUDF> {
    let accepts = |types: &[DataType]| {
        let is_readable = |it: &DataType| is_number(it) || it.is_string() || it.is_null();
        let fits = types.len() == N && types.iter().all(is_readable);
        // Text and floats come only in a plan as written, and the planner casts nothing to a struct.
        let exact = |it: &DataType| match is_plain_numeric(it) {
            true => it.clone(),
            false => provisional_type(&numeric_type(it)),
        };
        fits.then(|| types.iter().map(exact).collect())
    };
    Definition { spreads_constants: false, ..Definition::new(name, accepts, returns, kernel) }
        .build()
}

/// The type that holds a `numeric` once it is rounded, which can take another digit.
pub fn rounded_type(of: &DataType, places: Option<i32>) -> DataType {
    match (digits_of(of), places) {
        (Some((whole, _)), _) if whole > MOST_DIGITS => plain_numeric(),
        (Some((whole, _)), Some(places)) => fitting_type(whole + 1, places.max(0)),
        (Some((whole, own)), None) => fitting_type(whole + 1, own),
        (None, Some(places)) => fitting_type(MOST_DIGITS, places.max(0)),
        (None, None) => of.clone(),
    }
}

fn places(count: &Number) -> i32 {
    count.to_decimal().map_or(MOST_DECIMALS, short_places)
}

/// No `numeric` has a digit beyond these places.
fn short_places(count: Decimal) -> i32 {
    count.digits.clamp((-MOST_WHOLE_DIGITS - 1).into(), MOST_DECIMALS.into()) as i32
}

fn remainder(dividend: Decimal, divisor: Decimal) -> Computed {
    let scale = dividend.scale.max(divisor.scale);
    match (dividend.digits_at(scale), divisor.digits_at(scale)) {
        (Ok(dividend), Ok(divisor)) => Ok(Decimal {
            digits: dividend.checked_rem(divisor).ok_or(Fault::DivisionByZero)?,
            scale,
        }),
        _ => Number::from(dividend).remainder(divisor.into())?.to_decimal().ok_or(Fault::Overflow),
    }
}

/// A remainder is no larger than either operand.
fn remainder_type(operands: &[DataType]) -> DataType {
    match (digits_of(&operands[0]), digits_of(&operands[1])) {
        (Some(one), Some(other)) => fitting_type(one.0.min(other.0), one.1.max(other.1)),
        _ => plain_numeric(),
    }
}

fn common_divisor(one: Number, other: Number) -> Number {
    let ([mut one, mut other], scale) = Number::aligned([one.magnitude(), other.magnitude()]);
    while other != BigInt::ZERO {
        (other, one) = (one % &other, other);
    }
    Number { digits: one, scale }
}

fn common_multiple(one: Number, other: Number) -> Computed<Number> {
    let divisor = common_divisor(one.clone(), other.clone());
    let scale = divisor.scale;
    let times = if divisor.is_zero() { Number::default() } else { one.whole_quotient(divisor)? };
    Ok(times.times(&other).magnitude().rounded(scale, Rounding::TowardZero))
}

fn factorial(count: &Number) -> Computed<Number> {
    /// That of the next has more digits than a `numeric` can.
    const GREATEST: u32 = 32_177;
    let count = u32::try_from(&count.digits).ok().filter(|count| *count <= GREATEST);
    Ok(Number::whole((2..=count.ok_or(Fault::Overflow)?).product::<BigInt>()))
}

fn bucket(numbers: [Number; 3], count: BigInt) -> Computed<Number> {
    let ([value, start, end], _) = Number::aligned(numbers);
    if count <= BigInt::ZERO || start == end {
        return Err(Fault::Buckets);
    }
    let (from, to, at) = if start < end { (start, end, value) } else { (-start, -end, -value) };
    Ok(Number::whole(match at {
        _ if at < from => BigInt::ZERO,
        _ if at >= to => count + 1,
        _ => (at - &from) * count / (to - from) + 1,
    }))
}

fn doubles(types: &[DataType], count: usize) -> Option<Vec<DataType>> {
    (types.len() == count).then(|| vec![DataType::Float64; count])
}

#[rustfmt::skip]
const OF_DOUBLES: &[(&str, Kernel)] = &[
    ("sqrt", |args, _| each(args, f64::sqrt, |x, _| fail_if(x < 0.0, Fault::SquareRoot))),
    ("ln", |args, _| each(args, f64::ln, logarithm)),
    ("log10", |args, _| each(args, f64::log10, logarithm)),
    ("log2", |args, _| each(args, f64::log2, logarithm)),
    ("exp", |args, _| each(args, f64::exp, |x, y| in_range(x.is_finite(), y))),
    ("degrees", |args, _| each(args, |x| x / 1_f64.to_radians(), scaled)),
    ("radians", |args, _| each(args, f64::to_radians, scaled)),
    ("sin", |args, _| each(args, f64::sin, in_domain)),
    ("cos", |args, _| each(args, f64::cos, in_domain)),
    ("tan", |args, _| each(args, f64::tan, in_domain)),
    ("cot", |args, _| each(args, |x| 1.0 / x.tan(), in_domain)),
    ("asin", |args, _| each(args, f64::asin, in_domain)),
    ("acos", |args, _| each(args, f64::acos, in_domain)),
    ("asinh", |args, _| each(args, |x| asinh(x), in_domain)),
    ("acosh", |args, _| each(args, |x| acosh(x), in_domain)),
    ("atanh", |args, _| each(args, |x| atanh(x), in_domain)),
];

// The C library's, which PostgreSQL calls too. Rust's are formulas that lose the last bits.
unsafe extern "C" {
    safe fn asinh(value: f64) -> f64;
    safe fn acosh(value: f64) -> f64;
    safe fn atanh(value: f64) -> f64;
}

/// `check` sees the argument and the result, where that is zero, infinite or NaN.
fn each(
    args: &[ArrayRef],
    compute: impl Fn(f64) -> f64,
    check: impl Fn(f64, f64) -> Result<()>,
) -> Result<ArrayRef> {
    let values = args[0].as_primitive::<Float64Type>().values();
    let results: Float64Array = for_each_row(args, |row| match compute(values[row]) {
        usual if usual != 0.0 && usual.is_finite() => Ok(usual),
        odd => check(values[row], odd).map(|()| if odd.is_nan() { f64::NAN } else { odd }),
    })?;
    Ok(Arc::new(results))
}

fn fail_if(is_wrong: bool, fault: Fault) -> Result<()> {
    if is_wrong { Err(fault.into()) } else { Ok(()) }
}

fn logarithm(argument: f64, _: f64) -> Result<()> {
    fail_if(argument <= 0.0, Fault::Logarithm)
}

fn in_range(is_lost: bool, result: f64) -> Result<()> {
    if is_lost { Err(lost_float(result)) } else { Ok(()) }
}

fn scaled(argument: f64, result: f64) -> Result<()> {
    in_range(argument.is_finite() && argument != 0.0, result)
}

fn in_domain(argument: f64, result: f64) -> Result<()> {
    match result.is_nan() && !argument.is_nan() {
        true => Err(raise(out_of_range("input is"))),
        false => Ok(()),
    }
}

/// `round`, `trunc` or `signum` of one double, where DataFusion's differs.
pub fn of_double(name: &str) -> Option<&'static Arc<ScalarUDF>> {
    TOTAL.iter().find(|own| own.name().strip_prefix("float_") == Some(name))
}

static TOTAL: LazyLock<[Arc<ScalarUDF>; 3]> = LazyLock::new(|| {
    fn all(args: &[ArrayRef], compute: impl Fn(f64) -> f64) -> Result<ArrayRef> {
        Ok(Arc::new(args[0].as_primitive::<Float64Type>().unary::<_, Float64Type>(compute)))
    }
    let kernels: [(_, Kernel); 3] = [
        ("float_round", |args, _| all(args, f64::round_ties_even)),
        ("float_trunc", |args, _| all(args, f64::trunc)),
        ("float_signum", |args, _| all(args, |x| f64::from(x > 0.0) - f64::from(x < 0.0))),
    ];
    kernels.map(|(name, kernel)| of_one_double(name, kernel))
});

fn of_one_double(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    define(name, |types| doubles(types, 1), |_| Ok(DataType::Float64), kernel)
}

fn doubles_at<const N: usize>(args: &[ArrayRef], row: usize) -> [f64; N] {
    std::array::from_fn(|at| args[at].as_primitive::<Float64Type>().value(row))
}

static POWER: super::Function = LazyLock::new(|| {
    define(
        "power",
        |types| doubles(types, 2),
        |_| Ok(DataType::Float64),
        |args, _| {
            let [bases, exponents] =
                [0, 1].map(|at| args[at].as_primitive::<Float64Type>().values());
            let powers: Float64Array = for_each_row(args, |row| {
                let (base, exponent) = (bases[row], exponents[row]);
                let is_fraction = exponent.floor() != exponent && !exponent.is_nan();
                fail_if(
                    (base == 0.0 && exponent < 0.0) || (base < 0.0 && is_fraction),
                    Fault::Power,
                )?;
                match base.powf(exponent) {
                    nan if nan.is_nan() => Ok(f64::NAN),
                    usual if usual != 0.0 && usual.is_finite() => Ok(usual),
                    odd => scaled(if exponent.is_finite() { base } else { 0.0 }, odd).map(|()| odd),
                }
            })?;
            Ok(Arc::new(powers))
        },
    )
});

/// To base 10, or to the base that comes first.
static LOG: super::Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| doubles(types, types.len().clamp(1, 2));
    define(
        "log",
        accepts,
        |_| Ok(DataType::Float64),
        |args, _| {
            if args.len() == 1 {
                return each(args, f64::log10, logarithm);
            }
            let logarithms: Float64Array = for_each_row(args, |row| {
                let [base, value] = doubles_at(args, row);
                fail_if(base <= 0.0 || value <= 0.0, Fault::Logarithm)?;
                fail_if(base == 1.0, Fault::DivisionByZero)?;
                Ok(Some(value.log2() / base.log2()).filter(|it| !it.is_nan()).unwrap_or(f64::NAN))
            })?;
            Ok(Arc::new(logarithms))
        },
    )
});

static WIDTH_BUCKET: super::Function = LazyLock::new(|| {
    define(
        "width_bucket",
        |types| doubles(types, 4),
        |_| Ok(DataType::Int32),
        |args, _| {
            let buckets: Int32Array = for_each_row(args, |row| {
                let [value, start, end, count] = doubles_at(args, row);
                let has_width = start != end && start.is_finite() && end.is_finite();
                fail_if(count < 1.0 || !has_width || value.is_nan(), Fault::Buckets)?;
                let (from, to, at) =
                    if start < end { (start, end, value) } else { (-start, -end, -value) };
                let bucket = match at {
                    _ if at < from => 0.0,
                    _ if at >= to => count + 1.0,
                    _ if (to - from).is_infinite() => return Err(super::lost_float(to - from)),
                    _ => count * (at - from) / (to - from) + 1.0,
                };
                i32::try_from(bucket as i64).map_err(|_| raise(out_of_range("integer")))
            })?;
            Ok(Arc::new(buckets))
        },
    )
});
