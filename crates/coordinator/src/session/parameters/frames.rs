//! Binds the offsets of window frames, for which the planner takes only bare constants.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{
    self, Expr, NamedWindowExpr, VisitorMut, WindowFrameBound, WindowSpec, WindowType,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

use super::{Parameter, Purpose, Value, inexact, parameter, plain_type};

pub fn bind(query: &mut ast::Query, parameters: &[Parameter], purpose: Purpose) -> Result<()> {
    query.visit(&mut Binder { parameters, purpose }).break_value().map_or(Ok(()), Err)
}

pub fn window_of(expr: &mut Expr) -> Option<&mut WindowSpec> {
    match expr {
        Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(own)), .. }) => Some(own),
        _ => None,
    }
}

pub fn named_in(select: &mut ast::Select) -> impl Iterator<Item = &mut WindowSpec> {
    select.named_window.iter_mut().filter_map(|named| match &mut named.1 {
        NamedWindowExpr::WindowSpec(own) => Some(own),
        NamedWindowExpr::NamedWindow(_) => None,
    })
}

pub fn offsets(frame: &mut ast::WindowFrame) -> impl Iterator<Item = &mut Expr> {
    [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound).filter_map(|it| match it {
        WindowFrameBound::Preceding(own) | WindowFrameBound::Following(own) => own.as_deref_mut(),
        WindowFrameBound::CurrentRow => None,
    })
}

/// SQLAlchemy writes each parameter with a cast, which an offset can do without.
pub fn bare(offset: &Expr) -> &Expr {
    match offset {
        Expr::Nested(inner) => bare(inner),
        Expr::Cast { expr, data_type, .. }
            if plain_type(data_type).is_some_and(|it| it.is_integer() || it.is_temporal()) =>
        {
            bare(expr)
        }
        _ => offset,
    }
}

struct Binder<'a> {
    parameters: &'a [Parameter],
    purpose: Purpose,
}

impl Binder<'_> {
    fn bind(&self, window: &mut WindowSpec) -> Result<()> {
        for offset in window.window_frame.iter_mut().flat_map(offsets) {
            let Some(Parameter { data_type, value, .. }) =
                parameter(bare(offset), self.parameters)?
            else {
                continue;
            };
            let text = match (value, self.purpose) {
                (_, Purpose::Typing) if data_type.is_none() => continue,
                (_, Purpose::Typing | Purpose::Describing) => "0",
                (Value::Text(text), _) => text,
                (Value::JustAbove(_), _) => return Err(inexact::refusal()),
                _ => {
                    let message = "the offset of a frame must be a number or an interval, not null";
                    return Err(Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
                }
            };
            if bare(offset) != offset && text.parse::<f64>().is_ok_and(|it| it.fract() != 0.0) {
                return Err(Error::unsupported("casting a fraction in the offset of a frame"));
            }
            *offset = constant(text, data_type.as_ref())?;
        }
        Ok(())
    }
}

/// The same digits, with the point where the exponent puts it.
fn without_exponent(number: &str) -> String {
    let parts = number.split_once(['e', 'E']);
    let Some((mantissa, Ok(exponent))) = parts.map(|it| (it.0, it.1.parse::<i16>())) else {
        return number.into();
    };
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let zeros = "0".repeat(exponent.unsigned_abs().into());
    let (digits, point) = match exponent {
        0.. => ([whole, fraction, &zeros].concat(), whole.len() + zeros.len()),
        _ => ([&zeros, whole, fraction].concat(), whole.len()),
    };
    let (whole, fraction) = digits.split_at(point);
    format!("0{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').into()
}

/// What is no number is an interval.
fn constant(text: &str, data_type: Option<&DataType>) -> Result<Expr> {
    let number = text.trim().parse::<f64>().ok();
    match number.filter(|_| !data_type.is_some_and(DataType::is_temporal)) {
        Some(0.0..f64::INFINITY) => {
            let digits = without_exponent(text.trim().trim_start_matches(['+', '-']));
            Ok(Expr::value(ast::Value::Number(digits, false)))
        }
        Some(_) => {
            let message = "invalid preceding or following size in window function";
            Err(Error::new(SqlState::INVALID_FRAME_SIZE, message))
        }
        None if data_type.is_some_and(DataType::is_numeric) => {
            let message = format!("invalid input syntax for the offset of a frame: \"{text}\"");
            Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message))
        }
        None => Ok(Expr::Interval(ast::Interval {
            value: Expr::value(ast::Value::SingleQuotedString(text.into())).into(),
            leading_field: None,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        })),
    }
}

impl VisitorMut for Binder<'_> {
    type Break = Error;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        let bound = named_in(select).try_for_each(|window| self.bind(window));
        bound.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let bound = window_of(expr).map_or(Ok(()), |window| self.bind(window));
        bound.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
