//! The functions and operators of dates, times and intervals, each with PostgreSQL's overloads.
//!
//! Typing converts a call's arguments to those of the [`Overload`] that it means. A call that
//! depends on the session's time zone is later given that zone as one more argument, so that a plan
//! means the same on every node. Without one, the zone is UTC.

mod call;
mod casts;
mod fields;
mod order;
mod overloads;
mod percent;
mod units;

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, new_null_array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, lit,
};
use pivotwell_calendar::Zone;
use pivotwell_protocol::{Error, SqlState};

use self::call::Call;
pub use self::call::interval_of;
pub use self::casts::{CAST_TIME, TRY_CAST_TIME, cast_time, print_time};
pub use self::order::{
    ALL as OF_ORDER, DISTINCT_INTERVALS, INTERVAL_KEY, INTERVAL_OF_KEY, INTERVAL_PERCENTILE,
    INTERVAL_SPAN, LONGEST, SHORTEST, comparable, holds_interval,
};
use self::overloads::OVERLOADS;
pub use self::overloads::round_micros;
pub use self::percent::{COMPLETED_FORMAT, COMPLETED_TEXT};
use super::{Function, as_given, define};
use crate::error::raise;
use crate::session::UTC;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const TIME: DataType = DataType::Time64(TimeUnit::Nanosecond);

pub fn timestamptz() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into()))
}

pub const OPERATORS: [(&str, Operator); 4] = [
    ("time_add", Operator::Plus),
    ("time_subtract", Operator::Minus),
    ("time_multiply", Operator::Multiply),
    ("time_divide", Operator::Divide),
];

/// `__period_end(start, end or length)`. It is in no finished plan.
pub static PERIOD_END: Function = LazyLock::new(|| {
    define(
        "__period_end",
        as_given,
        |_| Ok(DataType::Null),
        |_, _| plan_err!("a period has no type"),
    )
});

/// `__period_type(…)` is a NULL of the type in which these bounds of `OVERLAPS` meet. It is in no finished plan.
pub static PERIOD_TYPE: Function = LazyLock::new(|| {
    define(
        "__period_type",
        as_given,
        |_| Ok(DataType::Null),
        |_, _| plan_err!("a bound has no type"),
    )
});

pub fn all() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let named =
        OVERLOADS.chunk_by(|one, next| one.name == next.name).map(|it| function(it[0].name));
    named.chain(
        casts::ALL
            .into_iter()
            .chain(order::ALL)
            .chain([&PERIOD_END, &PERIOD_TYPE, &COMPLETED_FORMAT, &COMPLETED_TEXT])
            .map(|function| Arc::clone(function)),
    )
}

pub fn function(name: &'static str) -> Arc<ScalarUDF> {
    let signature = Signature::user_defined(Volatility::Immutable);
    Arc::new(ScalarUDF::new_from_impl(Overloaded { name, signature }))
}

/// The function for arithmetic on these types, if they are of time.
pub fn operator(op: Operator, types: &[DataType; 2]) -> Option<Arc<ScalarUDF>> {
    let (name, _) = OPERATORS.iter().find(|(_, own)| *own == op)?;
    types.iter().any(DataType::is_temporal).then(|| function(name))
}

pub fn is_overloaded(function: &ScalarUDF) -> bool {
    function.inner().is::<Overloaded>()
}

/// The last argument of a call in a zone. No value of a user's has its type.
pub fn zone_argument(zone: &Zone) -> Expr {
    lit(ScalarValue::LargeUtf8(Some(zone.name().into())))
}

fn without_zone(types: &[DataType]) -> &[DataType] {
    types.strip_suffix(&[DataType::LargeUtf8]).unwrap_or(types)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Date,
    Time,
    /// A timestamp without a zone.
    Clock,
    /// A timestamp with a zone.
    Instant,
    Span,
    Int,
    /// Only a result: a `bigint`, where [`Self::Int`] is an `integer`.
    Count,
    Float,
    /// A `numeric`. As a result, it has the decimals of the field that the first argument names.
    Exact,
    Text,
    /// As a result, a list of the first argument's type.
    Series,
}

impl Kind {
    fn of(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Dictionary(_, values) => return Self::of(values),
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Time32(_) | DataType::Time64(_) => Self::Time,
            DataType::Timestamp(_, None) => Self::Clock,
            DataType::Timestamp(..) => Self::Instant,
            DataType::Interval(_) | DataType::Duration(_) => Self::Span,
            whole if whole.is_integer() => Self::Int,
            float if float.is_floating() => Self::Float,
            exact if super::is_fraction(exact) => Self::Exact,
            text if text.is_string() => Self::Text,
            _ => return None,
        })
    }

    fn data_type(self) -> DataType {
        match self {
            Self::Date => DataType::Date32,
            Self::Time => TIME,
            Self::Clock => TIMESTAMP,
            Self::Instant => timestamptz(),
            Self::Span => INTERVAL,
            Self::Int | Self::Count => DataType::Int64,
            Self::Float => DataType::Float64,
            Self::Text | Self::Exact | Self::Series => DataType::Utf8View,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Date => "date",
            Self::Time => "time without time zone",
            Self::Clock => "timestamp without time zone",
            Self::Instant => "timestamp with time zone",
            Self::Span => "interval",
            Self::Int => "integer",
            Self::Count => "bigint",
            Self::Float => "double precision",
            Self::Exact => "numeric",
            Self::Text => "text",
            Self::Series => "array",
        }
    }

    /// How many conversions an argument needs, if it can be converted without being asked. A quoted
    /// constant is `Utf8`, and can be anything, though rather text.
    fn distance_from(self, given: &DataType) -> Option<usize> {
        use Kind::*;
        match (Self::of(given), self) {
            (Some(given), wanted) if given == wanted => Some(0),
            (Some(Date), Clock) | (Some(Date | Clock), Instant) | (Some(Time), Span) => Some(1),
            (Some(Int | Exact), Float) | (Some(Int | Float), Exact) => Some(1),
            (None, Text) if given.is_null() => Some(0),
            _ => matches!(given, DataType::Null | DataType::Utf8).then_some(1),
        }
    }
}

fn type_name(data_type: &DataType) -> String {
    Kind::of(data_type).map_or_else(|| data_type.to_string().to_lowercase(), |it| it.name().into())
}

pub struct Overload {
    name: &'static str,
    takes: &'static [Kind],
    gives: Kind,
    kernel: fn(&Call) -> Result<ArrayRef>,
}

impl Overload {
    /// The first of those that need the fewest conversions.
    pub fn find(name: &str, types: &[DataType]) -> Result<&'static Self> {
        let types = without_zone(types);
        let named = OVERLOADS.iter().filter(|it| it.name == name && it.takes.len() == types.len());
        let fitting = named.filter_map(|overload| {
            let distances =
                overload.takes.iter().zip(types).map(|(kind, it)| kind.distance_from(it));
            Some((distances.sum::<Option<usize>>()?, overload))
        });
        fitting.min_by_key(|(distance, _)| *distance).map(|(_, it)| it).ok_or_else(|| {
            let types: Vec<_> = types.iter().map(type_name).collect();
            let message = match OPERATORS.iter().find(|(own, _)| *own == name) {
                Some((_, op)) => {
                    format!("operator does not exist: {}", types.join(&format!(" {op} ")))
                }
                None => {
                    let name = name.trim_start_matches("time_");
                    format!("function {name}({}) does not exist", types.join(", "))
                }
            };
            raise(Error::new(SqlState::UNDEFINED_FUNCTION, message).with_hint("Add a cast."))
        })
    }

    /// What an argument must be converted to. An instant is the same whatever zone its type names.
    pub fn parameter(&self, at: usize, given: &DataType) -> DataType {
        match (self.takes[at], given) {
            (Kind::Instant, DataType::Timestamp(TimeUnit::Microsecond, Some(_))) => given.clone(),
            (Kind::Exact, _) => given.clone(),
            (kind, _) => kind.data_type(),
        }
    }

    pub fn depends_on_zone(&self) -> bool {
        self.gives == Kind::Instant || self.takes.contains(&Kind::Instant)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Overloaded {
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Overloaded {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        Ok(types.to_vec())
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        plan_err!("the type of {} depends on its arguments' values", self.name)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = call.arg_fields.iter().map(|it| it.data_type().clone()).collect();
        let overload = Overload::find(self.name, &types)?;
        let data_type = match overload.gives {
            Kind::Int => DataType::Int32,
            Kind::Series => DataType::new_list(overload.takes[0].data_type(), true),
            Kind::Exact => {
                let field = call.scalar_arguments[0].and_then(|it| it.try_as_str().flatten());
                fields::exact_type(field, overload.takes[1])?
            }
            other => other.data_type(),
        };
        Ok(Field::new(self.name, data_type, true).into())
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, invoked: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let types: Vec<_> = invoked.args.iter().map(ColumnarValue::data_type).collect();
        let overload = Overload::find(self.name, &types)?;
        let is_constant = |arg: &ColumnarValue| matches!(arg, ColumnarValue::Scalar(_));
        let are_constants = invoked.args.iter().all(is_constant);
        let rows = if are_constants { 1 } else { invoked.number_rows };
        let call = Call::new(overload, &invoked.args, rows, invoked.return_type())?;
        let result = match call.is_all_null() {
            true => new_null_array(invoked.return_type(), rows),
            false => (overload.kernel)(&call)?,
        };
        Ok(match are_constants {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
            false => ColumnarValue::Array(result),
        })
    }
}
