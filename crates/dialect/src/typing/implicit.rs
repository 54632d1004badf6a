//! Which conversions happen without being asked for, and which casts exist at all.
//!
//! Types fall into families, as in PostgreSQL. A value is never converted to another family
//! unasked, nor from a float to an exact number or from a decimal to an integer. Only NULL and a
//! quoted constant have no family: they are read as whatever they meet.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::Expr;
use pivotwell_protocol::{Error, SqlState};

use crate::error::raise;
use crate::functions::{is_fraction, is_number, item_type};
use crate::names::type_name;

/// Functions that print an argument of any type.
const PRINTING: &[&str] = &["concat", "concat_ws", "format", "json_extract_path"];

#[derive(Debug, PartialEq, Eq)]
enum Family {
    Number,
    Text,
    Boolean,
    Moment,
    Clock,
    Span,
    Bytes,
    Uuid,
    List(Box<Option<Family>>),
    Other,
}

/// `None` for the type of NULL.
fn family(data_type: &DataType) -> Option<Family> {
    use DataType::*;
    Some(match data_type {
        Null => return None,
        Dictionary(_, values) => return family(values),
        Boolean => Family::Boolean,
        Date32 | Date64 | Timestamp(..) => Family::Moment,
        Time32(_) | Time64(_) => Family::Clock,
        Interval(_) | Duration(_) => Family::Span,
        // Arrays of any depth are one type.
        List(item) | LargeList(item) | FixedSizeList(item, _) => match family(item.data_type()) {
            Some(nested @ Family::List(_)) => nested,
            items => Family::List(Box::new(items)),
        },
        number if is_number(number) => Family::Number,
        text if text.is_string() => Family::Text,
        uuid if *uuid == crate::functions::UUID => Family::Uuid,
        bytes if bytes.is_binary() => Family::Bytes,
        _ => Family::Other,
    })
}

fn are_related(one: Option<Family>, other: Option<Family>) -> bool {
    match (one, other) {
        (Some(Family::List(one)), Some(Family::List(other))) => are_related(*one, *other),
        (Some(one), Some(other)) => one == other,
        _ => true,
    }
}

/// Structs that have some names in common meet by name, which would drop a field that the other lacks.
fn lose_fields(one: &DataType, other: &DataType) -> bool {
    let (DataType::Struct(one), DataType::Struct(other)) = (one, other) else {
        return item_type(one).zip(item_type(other)).is_some_and(|(a, b)| lose_fields(a, b));
    };
    let twins = one.iter().filter_map(|own| Some((own, other.find(own.name())?.1)));
    (1..one.len().max(other.len())).contains(&twins.clone().count())
        || twins.into_iter().any(|(own, twin)| lose_fields(own.data_type(), twin.data_type()))
}

/// A quoted constant that was not cast. Text with a type is `Utf8View`.
pub fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Utf8(_), _))
}

/// Whether the value has no type of its own. `'{1,2}'` has been respelled as an array by now.
pub fn is_untyped(expr: &Expr, data_type: &DataType) -> bool {
    match expr {
        _ if let Some((texts, _)) = crate::functions::as_typed(expr)
            && data_type.is_nested() =>
        {
            is_untyped(texts, data_type)
        }
        Expr::ScalarFunction(call) if call.name() == "make_array" => {
            call.args.iter().all(|item| item.as_literal().is_some())
                && matches!(data_type, DataType::List(item) if *item.data_type() == DataType::Utf8)
        }
        _ => is_quoted(expr) || data_type.is_null(),
    }
}

/// Where several values must have one type.
#[derive(Clone, Copy)]
pub enum Meeting<'a> {
    Operator(&'a str),
    /// `IN` with several items, which are brought to one type before any is compared.
    List,
    /// `CASE`, `UNION` and the like, whose result is any one of the values.
    Choice(&'a str),
}

impl Meeting<'_> {
    pub fn mismatch(self, one: &DataType, other: &DataType) -> DataFusionError {
        let (first, second) = (one, other);
        let (one, other) = (type_name(first), type_name(second));
        let error = match self {
            Self::List => return Self::Operator("=").mismatch(first, second),
            Self::Operator(op) => Error::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("operator does not exist: {one} {op} {other}"),
            ),
            Self::Choice(construct) => Error::new(
                SqlState::DATATYPE_MISMATCH,
                format!("{construct} types {one} and {other} cannot be matched"),
            ),
        };
        raise(error.with_hint("Cast one to the type of the other. A date or text needs quotes."))
    }

    /// `types` are those of the values that have one.
    pub fn check<'t>(self, types: impl IntoIterator<Item = &'t DataType>) -> Result<()> {
        let mut types = types.into_iter().filter(|data_type| !data_type.is_null());
        let Some(first) = types.next() else { return Ok(()) };
        let is_alike =
            |other| are_related(family(first), family(other)) && !lose_fields(first, other);
        match types.find(|other| *other != first && !is_alike(other)) {
            Some(other) => Err(self.mismatch(first, other)),
            None => Ok(()),
        }
    }
}

/// What takes an operand, for [`check_conversion`].
pub enum Taker {
    Function(String),
    Operator(String),
    /// Such as `WHEN`, which takes a boolean.
    Clause,
}

impl Taker {
    pub fn of(node: &Expr) -> Self {
        match node {
            Expr::ScalarFunction(call) => Self::Function(call.name().into()),
            Expr::AggregateFunction(call) => Self::Function(call.func.name().into()),
            Expr::WindowFunction(call) => Self::Function(call.fun.name().into()),
            Expr::BinaryExpr(pair) => Self::Operator(pair.op.to_string()),
            Expr::Like(_) | Expr::SimilarTo(_) => Self::Operator("LIKE".into()),
            _ => Self::Clause,
        }
    }
}

/// Checks a conversion of an operand that nobody wrote.
pub fn check_conversion(taker: &Taker, from: &DataType, to: &DataType) -> Result<()> {
    let exactness = |number: &DataType| match number {
        _ if number.is_floating() => 0,
        _ if is_fraction(number) => 1,
        _ => 2,
    };
    let prints = match taker {
        Taker::Function(name) => PRINTING.iter().any(|printing| name.starts_with(printing)),
        Taker::Operator(name) => name == "||",
        Taker::Clause => false,
    };
    let is_allowed = match (family(from), family(to)) {
        (Some(Family::Number), Some(Family::Number)) => exactness(from) >= exactness(to),
        (_, Some(Family::Text)) if prints => true,
        (Some(Family::Text), Some(Family::Bytes)) | (Some(Family::Clock), Some(Family::Span)) => {
            matches!(taker, Taker::Function(_))
        }
        (from, to) => are_related(from, to),
    };
    if is_allowed {
        return Ok(());
    }
    let (from, to) = (type_name(from), type_name(to));
    let error = match taker {
        Taker::Function(name) | Taker::Operator(name) => {
            Error::new(SqlState::UNDEFINED_FUNCTION, format!("{name} takes {to} here, not {from}"))
        }
        Taker::Clause => {
            Error::new(SqlState::DATATYPE_MISMATCH, format!("{to} is needed here, not {from}"))
        }
    };
    Err(raise(error.with_hint("Add a cast.")))
}

/// Checks a written cast. Arrow would read a number as a count of days, seconds or nanoseconds.
pub fn check_cast(from: &DataType, to: &DataType) -> Result<()> {
    use Family::{Boolean, Bytes, Clock, Moment, Number, Span};
    let exists = match (family(from), family(to)) {
        (Some(Number), Some(Boolean)) => from.is_integer(),
        (Some(Boolean), Some(Number)) => to.is_integer(),
        (Some(Number), Some(Moment | Clock | Span | Bytes))
        | (Some(Moment | Clock | Span | Bytes), Some(Number)) => false,
        _ => true,
    };
    let message = || format!("cannot cast type {} to {}", type_name(from), type_name(to));
    if exists { Ok(()) } else { Err(raise(Error::new(SqlState::CANNOT_COERCE, message()))) }
}
