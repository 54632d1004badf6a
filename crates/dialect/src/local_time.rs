//! Carries out the session's time zone, by writing it into the plan.
//!
//! An instant is UTC wherever it is held or compared. Each cast and call that reads it as a clock or
//! a date names the zone, and so does the type of an instant that is printed or sent to the client.
//! Workers, and a coordinator that takes the query over, therefore need nothing of the session.
//!
//! This is also where every cast of a date, a time or an interval gets PostgreSQL's meaning, be it
//! written or implied, of a constant or of a column.

mod bounds;
mod written;

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, WindowFrameBound, cast, lit};
use pivotwell_calendar::{DAY, Zone, print};
use pivotwell_protocol::Error;

pub use self::bounds::on_the_column;
pub use self::written::{WRITTEN_IN, origin, read_instants, read_instants_in, written_in};
use serde::{Deserialize, Serialize};

use crate::algebra::{named, project};
use crate::error::raise;
use crate::functions::time::{
    CAST_TIME, Overload, TRY_CAST_TIME, cast_time, interval_of, is_overloaded, zone_argument,
};
use crate::functions::{STATEMENT_TIMESTAMP, instant};
use crate::to_error;

/// The functions that show an instant in the zone of its type.
const PRINTING: [&str; 7] =
    ["__json_of", "__json_of_group", "to_text", "print", "array_text", "to_char", "to_local_time"];

const RELATIVE_DAYS: [&str; 3] = ["yesterday", "today", "tomorrow"];

/// Plans that are optimized with this state are in this zone. Others are in UTC.
pub fn set_time_zone(state: &mut SessionState, zone: Zone) {
    state.config_mut().set_extension(Arc::new(zone));
}

/// When a statement began, and its transaction. By default both do now.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StartTimes {
    pub transaction: DateTime<Utc>,
    pub statement: DateTime<Utc>,
}

impl Default for StartTimes {
    fn default() -> Self {
        let now = Utc::now();
        Self { transaction: now, statement: now }
    }
}

/// For `now()` and `statement_timestamp()`, in plans that are optimized with this state.
pub fn set_start_times(state: &mut SessionState, times: StartTimes) {
    state.config_mut().set_extension(Arc::new(times));
}

pub(crate) fn times_of(state: &SessionState) -> StartTimes {
    state.config().get_extension().map(Arc::unwrap_or_clone).unwrap_or_default()
}

/// How many seconds the session's clocks are ahead of UTC, at `now()`.
pub fn offset_now(state: &SessionState) -> i64 {
    crate::single_use::note();
    let now = times_of(state).transaction.timestamp_micros();
    (zone_of(state).clock_at(now) - now) / 1_000_000
}

pub(crate) fn zone_of(state: &SessionState) -> Zone {
    state.config().get_extension::<Zone>().map_or(Zone::UTC, Arc::unwrap_or_clone)
}

/// An optimized plan, with the session's zone in the types of the instants that it yields.
pub fn in_time_zone(
    state: &SessionState,
    plan: LogicalPlan,
) -> pivotwell_protocol::Result<LogicalPlan> {
    let (zone, schema) = (zone_of(state), plan.schema().clone());
    if zone.is_utc() || schema.fields().iter().all(|it| shown_in(&zone, it.data_type()).is_none()) {
        return Ok(plan);
    }
    let columns = schema.iter().map(|column| match shown_in(&zone, column.1.data_type()) {
        Some(shown) => named(cast(column.into(), shown), &column.into()),
        None => column.into(),
    });
    project(plan, columns.collect()).map_err(to_error)
}

/// `None` if the type holds no instant, or names the zone already.
fn shown_in(zone: &Zone, data_type: &DataType) -> Option<DataType> {
    let field = |own: &datafusion::arrow::datatypes::FieldRef| {
        let shown = shown_in(zone, own.data_type()).unwrap_or(own.data_type().clone());
        Arc::new(own.as_ref().clone().with_data_type(shown))
    };
    let shown = match data_type {
        DataType::Timestamp(unit, Some(_)) => {
            DataType::Timestamp(*unit, Some(zone.to_arrow().into()))
        }
        DataType::List(item) => DataType::List(field(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
        _ => return None,
    };
    (shown != *data_type).then_some(shown)
}

pub(crate) fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

/// The type of a list's items, however deep they lie.
pub(crate) fn innermost(data_type: &DataType) -> &DataType {
    if let DataType::List(item) = data_type { innermost(item.data_type()) } else { data_type }
}

/// Whether a cast is from or to a date, a time or an interval, or between lists of such.
pub(crate) fn casts_time(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => casts_time(from.data_type(), to.data_type()),
        _ => (from.is_temporal() || to.is_temporal()) && !from.is_nested() && !to.is_nested(),
    }
}

pub(crate) struct LocalTime {
    pub zone: Zone,
    /// The instant of `now()`.
    pub now: i64,
    pub statement_began: i64,
}

impl LocalTime {
    /// One node of an expression, whose operands are done. A second time changes nothing.
    pub fn part(&self, mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
        let converted = match &mut expr {
            Expr::Cast(node) => self.cast(&mut node.expr, node.field.data_type(), false, schema)?,
            Expr::TryCast(node) => {
                self.cast(&mut node.expr, node.field.data_type(), true, schema)?
            }
            Expr::ScalarFunction(call) if call.name() == STATEMENT_TIMESTAMP => {
                Some(Expr::Literal(instant(self.statement_began), None))
            }
            _ if self.zone.is_utc() => None,
            Expr::ScalarFunction(call) if is_overloaded(&call.func) => {
                let types = call.args.iter().map(|arg| arg.get_type(schema));
                let zone = zone_argument(&self.zone);
                if Overload::find(call.name(), &types.collect::<Result<Vec<_>>>()?)?
                    .depends_on_zone()
                    && call.args.last() != Some(&zone)
                {
                    call.args.push(zone);
                }
                None
            }
            Expr::ScalarFunction(call) if PRINTING.contains(&call.name()) => {
                self.show(&mut call.args[0], schema).map(|()| None)?
            }
            Expr::WindowFunction(call) => self.range(&mut call.params, schema).map(|()| None)?,
            _ => None,
        };
        Ok(Transformed::yes(converted.unwrap_or(expr)))
    }

    fn show(&self, value: &mut Expr, schema: &DFSchema) -> Result<()> {
        if let Some(shown) = shown_in(&self.zone, &value.get_type(schema)?) {
            *value = cast(std::mem::take(value), shown);
        }
        Ok(())
    }

    /// `None` leaves the cast to Arrow.
    fn cast(
        &self,
        value: &mut Expr,
        to: &DataType,
        is_attempt: bool,
        schema: &DFSchema,
    ) -> Result<Option<Expr>> {
        let from = value.get_type(schema)?;
        if !casts_time(&from, to) {
            return Ok(None);
        }
        if let Some(constant) = value.as_literal() {
            let relative = constant.try_as_str().flatten().and_then(|text| self.relative(text, to));
            let constant =
                relative.map(ScalarValue::from).as_ref().unwrap_or(constant).to_array()?;
            match cast_time(&constant, to, &self.zone, is_attempt) {
                Ok(cast) => return Ok(Some(lit(ScalarValue::try_from_array(&cast, 0)?))),
                // Only a quoted constant is read before any row, and so fails even under a guard.
                Err(error) if from == DataType::Utf8 => return Err(error),
                Err(_) => {}
            }
        }
        let is_of_column = value.any_column_refs() && !is_attempt;
        if self.arrow_agrees(&from, to) && (from.is_null() || is_of_column) {
            return Ok(None);
        }
        // A cast that does not exist is refused before any row is read.
        cast_time(&datafusion::arrow::array::new_empty_array(&from), to, &self.zone, false)?;
        let function = if is_attempt { &TRY_CAST_TIME } else { &CAST_TIME };
        let zone = ScalarValue::Utf8View(Some(self.zone.name().into()));
        let mut args = vec![
            std::mem::take(value),
            lit(ScalarValue::new_default(to)?),
            lit(zone),
            // Constants are equal whatever zones their types name, and equal calls are computed once.
            lit(to.to_string()),
        ];
        args.extend((self.zone.day_first && innermost(&from).is_string()).then(|| lit("DMY")));
        Ok(Some(function.call(args)))
    }

    /// Statistics can be read through Arrow's casts, so those of columns are kept where they are right.
    /// They fail for an infinite value, which the kernel that runs in their place does not.
    fn arrow_agrees(&self, from: &DataType, to: &DataType) -> bool {
        use DataType::{Date32, Timestamp};
        let needs_no_zone = self.zone.is_utc() || is_instant(from) == is_instant(to);
        match (from, to) {
            // Arrow cuts towards 1970.
            (Timestamp(had, _), Timestamp(kept, _)) if kept < had => false,
            (Date32 | Timestamp(..), Timestamp(kept, _)) if *kept < TimeUnit::Microsecond => {
                matches!(from, Timestamp(had, _) if had == kept)
                    && is_instant(from) == is_instant(to)
            }
            (Date32 | Timestamp(..), Date32 | Timestamp(..)) => needs_no_zone,
            _ => from.is_null(),
        }
    }

    /// Spells out `now`, `today`, `tomorrow` and `yesterday`.
    fn relative(&self, text: &str, to: &DataType) -> Option<String> {
        let text = text.trim().to_lowercase();
        let (word, rest) = text.split_at(text.find(' ').unwrap_or(text.len()));
        let mut out = vec![];
        match RELATIVE_DAYS.iter().zip(-1..).find(|(own, _)| **own == word) {
            _ if matches!(to, DataType::Interval(_)) => return None,
            Some((_, days)) => {
                print::date(self.zone.clock_at(self.now).div_euclid(DAY) + days, &mut out)
            }
            None if text == "now" => print::timestamp(self.now, Some(&self.zone), &mut out),
            None => return None,
        }
        crate::single_use::note();
        Some(String::from_utf8(out).ok()? + rest)
    }

    /// Arrow adds days and months in the zone of the key's type, and fails where the clocks change.
    fn range(&self, window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
        let bounds = [&window.window_frame.start_bound, &window.window_frame.end_bound];
        let counts_days = bounds.into_iter().any(|bound| match bound {
            WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(Some(offset)))
            | WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(Some(offset))) => {
                interval_of(*offset).days != 0 || offset.months != 0
            }
            _ => false,
        });
        let [key] = &mut window.order_by[..] else { return Ok(()) };
        if !counts_days || !is_instant(&key.expr.get_type(schema)?) {
            return Ok(());
        }
        if self.zone.fixed_offset().is_none() {
            let what =
                format!("a RANGE of days or months over timestamptz in {}", self.zone.name());
            let hint = "Give the offset in hours, or cast the key to timestamp or date.";
            return Err(raise(Error::unsupported(what).with_hint(hint)));
        }
        self.show(&mut key.expr, schema)
    }
}
