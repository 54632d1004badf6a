//! Puts the sorted rows of a partition on a line of numbers, so that every frame is an interval.
//!
//! A row's place is its number under `ROWS`, its group's number under `GROUPS`, and its key under
//! `RANGE`. Places never fall from one row to the next. No offset moves a NULL key, and none takes
//! another key as far as the NULLs.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit, TimestampMicrosecondType,
};
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use pivotwell_calendar::{INFINITY, Interval, Zone};
use pivotwell_dialect::moved_range_keys;

use super::Boundaries;

/// The place of NULLs that come last. Its negative is that of NULLs that come first.
const NULLS: i128 = i128::MAX;

/// The keys of long `numeric`s all lie at 0, where their bytes tell them apart.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(i128, Box<[u8]>);

impl From<i128> for Place {
    fn from(whole: i128) -> Self {
        Self(whole, Box::default())
    }
}

/// Whether the frame's edges are found by arithmetic on the key.
pub(super) fn has_range_offset(frame: &WindowFrame) -> bool {
    let is_offset =
        |it: &WindowFrameBound| !it.is_unbounded() && *it != WindowFrameBound::CurrentRow;
    frame.units == WindowFrameUnits::Range
        && (is_offset(&frame.start_bound) || is_offset(&frame.end_bound))
}

/// A month after 23:00 on January 30 is later than a month after 01:00 on January 31. An edge then
/// stays where it is, as PostgreSQL's does, so it must be found from the first row on.
pub(super) fn can_fall(bound: &WindowFrameBound) -> bool {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
        return false;
    };
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(span)) if span.months != 0)
}

/// Where one bound of a frame lies, for each row in a sequence of batches.
pub(super) struct Places {
    scale: Scale,
    bound: WindowFrameBound,
}

enum Scale {
    Rows { next: i128 },
    Groups { peers: Boundaries, current: i128 },
    Key(PhysicalSortExpr),
}

impl Places {
    pub fn new(frame: &WindowFrame, order: &[PhysicalSortExpr], bound: WindowFrameBound) -> Self {
        let scale = match order {
            _ if frame.units == WindowFrameUnits::Rows => Scale::Rows { next: 0 },
            [key] if has_range_offset(frame) => Scale::Key(key.clone()),
            _ => {
                let keys = order.iter().map(|key| key.expr.clone()).collect();
                Scale::Groups { peers: Boundaries::new(keys), current: 0 }
            }
        };
        Self { scale, bound }
    }

    pub fn next(&mut self, batch: &RecordBatch) -> Result<Vec<Place>> {
        let rows = batch.num_rows();
        let (direction, offset) = match &self.bound {
            WindowFrameBound::Preceding(offset) => (-1, Some(offset)),
            WindowFrameBound::CurrentRow => (0, None),
            WindowFrameBound::Following(offset) => (1, Some(offset)),
        };
        if self.bound.is_unbounded() {
            return Ok(vec![(direction * NULLS).into(); rows]);
        }
        Ok(match &mut self.scale {
            Scale::Rows { next } => {
                let first = *next + direction * digits(offset)?;
                *next += rows as i128;
                (first..first + rows as i128).map(Place::from).collect()
            }
            Scale::Groups { peers, current } => {
                let shift = direction * digits(offset)?;
                let mut starts = peers.next(batch)?.into_iter().peekable();
                let place = |row| {
                    *current += i128::from(starts.next_if_eq(&row).is_some());
                    Place::from(*current + shift)
                };
                (0..rows).map(place).collect()
            }
            Scale::Key(key) => {
                let keys = key.expr.evaluate(batch)?.into_array(rows)?;
                let sign = if key.options.descending { -1 } else { 1 };
                let null = if key.options.nulls_first { -NULLS } else { NULLS };
                if keys.data_type().is_string() {
                    let offset = offset.and_then(|it| it.try_as_str()?).unwrap_or("0");
                    let moved = moved_range_keys(&keys, sign, direction, offset)?;
                    let place =
                        |it: Option<&[u8]>| it.map_or(null.into(), |it| Place(0, it.into()));
                    return Ok(moved.iter().map(place).collect());
                }
                let place = |(row, moved): (usize, i128)| match keys.is_valid(row) {
                    true => Place::from(sign * moved.clamp(1 - NULLS, NULLS - 1)),
                    false => null.into(),
                };
                moved(&keys, sign * direction, offset)?.into_iter().enumerate().map(place).collect()
            }
        })
    }
}

/// Each key plus `sign` times `offset`, as a number in the same order.
fn moved(keys: &ArrayRef, sign: i128, offset: Option<&ScalarValue>) -> Result<Vec<i128>> {
    Ok(match keys.data_type() {
        DataType::Int64 => {
            let shift = sign * digits(offset)?;
            keys.as_primitive::<Int64Type>().values().iter().map(|&it| shift + it as i128).collect()
        }
        DataType::Decimal128(..) => {
            let (keys, shift) = (keys.as_primitive::<Decimal128Type>(), sign * digits(offset)?);
            keys.values().iter().map(|key| key.saturating_add(shift)).collect()
        }
        float if float.is_floating() => {
            let shift = match offset.map(|it| it.cast_to(&DataType::Float64)).transpose()? {
                Some(ScalarValue::Float64(Some(offset))) => sign as f64 * offset,
                _ => 0.0,
            };
            let place = |&key: &f64| match key + shift {
                _ if key.is_nan() => float_order(f64::NAN),
                // An infinite offset reaches from one infinity to the other.
                sum if sum.is_nan() => float_order(shift),
                sum => float_order(sum),
            };
            let keys = cast(keys, &DataType::Float64)?;
            keys.as_primitive::<Float64Type>().values().iter().map(place).collect()
        }
        DataType::Timestamp(TimeUnit::Microsecond, zone) => {
            let zone = zone.as_deref().and_then(Zone::from_arrow).unwrap_or(Zone::UTC);
            let keys = keys.as_primitive::<TimestampMicrosecondType>().values().iter();
            let Some(ScalarValue::IntervalMonthDayNano(Some(span))) = offset else {
                return Ok(keys.map(|&key| key.into()).collect());
            };
            let span = Interval::from_arrow(span.months, span.days, span.nanoseconds);
            let span = if sign < 0 { span.negated() } else { Ok(span) };
            let place = |&key: &i64| {
                let sum = span.as_ref().ok().and_then(|span| span.after(key, &zone).ok());
                sum.unwrap_or(sign as i64 * (INFINITY - 1)).into()
            };
            keys.map(place).collect()
        }
        other => return not_impl_err!("a RANGE of {other} cannot have an offset"),
    })
}

/// The two zeros get one number, and NaN the greatest.
fn float_order(value: f64) -> i128 {
    let magnitude = i128::from(value.abs().to_bits());
    if value < 0.0 { -magnitude } else { magnitude }
}

/// A decimal offset has the scale of its key.
fn digits(offset: Option<&ScalarValue>) -> Result<i128> {
    Ok(match offset {
        None => 0,
        Some(&ScalarValue::UInt64(Some(count))) => count.into(),
        Some(&ScalarValue::Int64(Some(whole))) => whole.into(),
        Some(&ScalarValue::Decimal128(Some(digits), ..)) => digits,
        Some(other) => return internal_err!("{other:?} is no offset of a frame"),
    })
}
