//! How many days, months or other units lie between two times.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use pivotwell_calendar::{Civil, DAY, Field, HOUR, Interval, MINUTE, SECOND, Zone, finite};
use pivotwell_protocol::{Error, Result as Checked, SqlState};

use super::call::Call;

/// 1970 began on a Thursday, so many days after a Monday.
const DAYS_SINCE_MONDAY: i64 = 3;

#[derive(Clone, Copy)]
pub enum Unit {
    /// So many microseconds of real time.
    Elapsed(i64),
    /// So many days of the calendar, whatever their lengths.
    Days(i64),
    Months(i64),
}

impl Default for Unit {
    fn default() -> Self {
        Self::Days(1)
    }
}

impl Unit {
    fn named(name: &str) -> Checked<Self> {
        Ok(match Field::named(name)? {
            Field::Microsecond => Self::Elapsed(1),
            Field::Millisecond => Self::Elapsed(1000),
            Field::Second => Self::Elapsed(SECOND),
            Field::Minute => Self::Elapsed(MINUTE),
            Field::Hour => Self::Elapsed(HOUR),
            Field::Day => Self::Days(1),
            Field::Week => Self::Days(7),
            Field::Month => Self::Months(1),
            Field::Quarter => Self::Months(3),
            Field::Year => Self::Months(12),
            _ => return Err(Error::unsupported(format!("a difference in the unit \"{name}\""))),
        })
    }
}

type Count = fn(Unit, [i64; 2], &Zone) -> Checked<i64>;

/// Of the arguments `(unit, start, end)`.
pub fn count(call: &Call, count: Count) -> Result<ArrayRef> {
    let (unit, start, end) = (call.option(0, Unit::named)?, call.whole(1), call.whole(2));
    let zone = call.calendar_of(1);
    call.map(|row| count(*unit.at(row), [finite(start(row))?, finite(end(row))?], zone))
}

/// `datediff`: how often a new unit begins. A week begins on Monday.
pub fn boundaries(unit: Unit, [start, end]: [i64; 2], zone: &Zone) -> Checked<i64> {
    let day = |instant| zone.clock_at(instant).div_euclid(DAY);
    let number = |instant: i64| match unit {
        // When its unit began. A change of the clocks can leave part of one between two of those.
        Unit::Elapsed(length) => instant - zone.clock_at(instant).rem_euclid(length),
        Unit::Days(length) => (day(instant) + DAYS_SINCE_MONDAY).div_euclid(length),
        Unit::Months(length) => {
            let date = Civil::of(day(instant));
            (12 * date.year + date.month - 1).div_euclid(length)
        }
    };
    let length = if let Unit::Elapsed(length) = unit { length } else { 1 };
    Ok(difference(number(start), number(end))? / length)
}

/// `date_sub`: how many whole units have passed.
pub fn whole(unit: Unit, [start, end]: [i64; 2], zone: &Zone) -> Checked<i64> {
    Ok(match unit {
        Unit::Elapsed(length) => difference(start, end)? / length,
        Unit::Days(length) => {
            difference(zone.clock_at(start), zone.clock_at(end))? / (length * DAY)
        }
        Unit::Months(_) if end < start => -whole(unit, [end, start], zone)?,
        Unit::Months(length) => {
            let months = boundaries(Unit::Months(1), [start, end], zone)?;
            let is_short = Interval::new(months.into(), 0, 0)?.after(start, zone)? > end;
            (months - i64::from(is_short)) / length
        }
    })
}

/// `date_diff` is [`boundaries`] in DuckDB and [`whole`] in Trino. So it answers only where they agree.
pub fn agreed(unit: Unit, times: [i64; 2], zone: &Zone) -> Checked<i64> {
    let (begun, passed) = (boundaries(unit, times, zone)?, whole(unit, times, zone)?);
    // DuckDB counts weeks as sevens of begun days.
    let begun =
        if let Unit::Days(7) = unit { boundaries(Unit::Days(1), times, zone)? / 7 } else { begun };
    if begun == passed {
        return Ok(begun);
    }
    let message = format!("date_diff of these times is {begun} in DuckDB, and {passed} in Trino");
    Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(
        "With the same arguments, datediff counts the units that begin, and date_sub the whole ones.",
    ))
}

fn difference(start: i64, end: i64) -> Checked<i64> {
    let overflow = || Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    end.checked_sub(start).ok_or_else(overflow)
}
