//! The fields that `extract` reads and `date_trunc` keeps.
//!
//! A field's value is a whole number: of microseconds for the seconds and the epoch, and for the
//! Julian day of a timestamp. Where a type lacks a field, there is `None`.

use pivotwell_protocol::{Error, Result, SqlState};

use crate::civil::{
    Civil, DAY, HOUR, JULIAN_EPOCH, MINUTE, SECOND, iso_new_year, iso_year, monday_of, new_year,
    weekday,
};
use crate::{Interval, Zone};

/// The units come first, from the smallest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    #[default]
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    Epoch,
    Zone,
    ZoneHour,
    ZoneMinute,
}

const NAMES: [(Field, &[&str]); 22] = [
    (Field::Year, &["year", "years", "yr", "yrs", "y"]),
    (Field::Month, &["month", "months", "mon", "mons"]),
    (Field::Day, &["day", "days", "d"]),
    (Field::Hour, &["hour", "hours", "hr", "hrs", "h"]),
    (Field::Minute, &["minute", "minutes", "min", "mins", "m"]),
    (Field::Second, &["second", "seconds", "sec", "secs", "s"]),
    (Field::Epoch, &["epoch"]),
    (Field::Week, &["week", "weeks", "w"]),
    (Field::Quarter, &["quarter", "qtr"]),
    (
        Field::Millisecond,
        &["milliseconds", "millisecond", "mseconds", "msecond", "msecs", "msec", "ms"],
    ),
    (
        Field::Microsecond,
        &["microseconds", "microsecond", "useconds", "usecond", "usecs", "usec", "us"],
    ),
    (Field::Decade, &["decade", "decades", "dec", "decs"]),
    (Field::Century, &["century", "centuries", "cent", "c"]),
    (Field::Millennium, &["millennium", "millenniums", "millennia", "mil", "mils"]),
    (Field::DayOfWeek, &["dow"]),
    (Field::IsoDayOfWeek, &["isodow"]),
    (Field::DayOfYear, &["doy"]),
    (Field::IsoYear, &["isoyear"]),
    (Field::Julian, &["julian", "j", "jd"]),
    (Field::Zone, &["timezone"]),
    (Field::ZoneHour, &["timezone_hour", "timezone_h"]),
    (Field::ZoneMinute, &["timezone_minute", "timezone_m"]),
];

impl Field {
    pub fn named(name: &str) -> Result<Self> {
        let is_meant = |names: &[&str]| names.iter().any(|own| own.eq_ignore_ascii_case(name));
        NAMES
            .iter()
            .find(|(_, names)| is_meant(names))
            .map(|(field, _)| *field)
            .ok_or_else(|| Self::unknown(name))
    }

    pub fn unknown(name: &str) -> Error {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("unit \"{name}\" not recognized"))
    }

    #[cold]
    pub fn unsupported(self, type_name: &str) -> Error {
        let name = NAMES.iter().find(|(own, _)| *own == self).map_or("", |(_, names)| names[0]);
        let message = format!("unit \"{name}\" not supported for type {type_name}");
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
    }

    /// How long a unit is, if that never varies on a clock.
    pub(crate) fn micros(self) -> Option<i64> {
        [1, 1_000, SECOND, MINUTE, HOUR, DAY].get(self as usize).copied()
    }

    pub(crate) fn months(self) -> Option<i64> {
        let at = (self as usize).checked_sub(Self::Month as usize)?;
        [1, 3, 12, 120, 1_200, 12_000].get(at).copied()
    }

    /// Whether it grows with time, and so is infinite if that is. The others then have no value.
    pub fn is_unbounded(self) -> bool {
        (Self::Year..=Self::Millennium).contains(&self)
            || (Self::IsoYear..=Self::Epoch).contains(&self)
    }

    /// The epoch of a date is in seconds, and its Julian day in days.
    #[inline(always)]
    pub fn of_date(self, days: i64) -> Option<i64> {
        // There is no year 0, nor such a century or millennium.
        let counted = |years: i64| match Civil::of(days).year {
            year @ 1.. => (year - 1) / years + 1,
            year => year / years - 1,
        };
        Some(match self {
            Self::Day => Civil::of(days).day,
            Self::Week => (days - iso_new_year(iso_year(days))) / 7 + 1,
            Self::Month => Civil::of(days).month,
            Self::Quarter => (Civil::of(days).month + 2) / 3,
            Self::Year => counted(1),
            Self::Decade => Civil::of(days).year.div_euclid(10),
            Self::Century => counted(100),
            Self::Millennium => counted(1_000),
            Self::DayOfWeek => weekday(days),
            Self::IsoDayOfWeek => days - monday_of(days) + 1,
            Self::DayOfYear => days - new_year(Civil::of(days).year) + 1,
            Self::IsoYear => iso_year(days) - i64::from(iso_year(days) <= 0),
            Self::Julian => days + JULIAN_EPOCH,
            Self::Epoch => days * (DAY / SECOND),
            _ => return None,
        })
    }

    #[inline(always)]
    pub fn of_time(self, micros: i64) -> Option<i64> {
        Some(match self {
            Self::Microsecond | Self::Millisecond | Self::Second => micros % MINUTE,
            Self::Minute => micros / MINUTE % 60,
            Self::Hour => micros / HOUR,
            Self::Epoch => micros,
            _ => return None,
        })
    }

    /// With a zone, it is an instant.
    #[inline(always)]
    pub fn of_timestamp(self, micros: i64, zone: Option<&Zone>) -> Option<i128> {
        let offset = || zone.map(|zone| zone.offset_at(micros));
        let clock = || micros.saturating_add(offset().unwrap_or(0));
        let value = match self {
            Self::Epoch => micros,
            Self::Julian => return Some(i128::from(clock()) + i128::from(JULIAN_EPOCH * DAY)),
            Self::Zone => offset()? / SECOND,
            Self::ZoneHour => offset()? / HOUR,
            Self::ZoneMinute => offset()? / MINUTE % 60,
            _ if self < Self::Day => self.of_time(clock().rem_euclid(DAY))?,
            _ => self.of_date(clock().div_euclid(DAY))?,
        };
        Some(value.into())
    }

    /// For the epoch a whole year has 365.25 days.
    #[inline]
    pub fn of_interval(self, interval: Interval) -> Option<i128> {
        let months = i64::from(interval.months);
        let value = match self {
            Self::Epoch => {
                return Some(interval.length() + i128::from(months / 12) * i128::from(126 * HOUR));
            }
            Self::Day => interval.days.into(),
            Self::Month => months % 12,
            Self::Quarter => months % 12 / 3 + 1,
            _ if self < Self::Day => self.of_time(interval.micros)?,
            _ => months / self.months()?,
        };
        Some(value.into())
    }

    /// Units below a day keep the offset that the instant has.
    #[inline]
    pub fn truncate(self, instant: i64, zone: &Zone) -> Option<i64> {
        let clock = zone.clock_at(instant);
        let days = clock.div_euclid(DAY);
        let first_day = match self {
            _ if self < Self::Day => return Some(instant - clock.rem_euclid(self.micros()?)),
            Self::Day => days,
            Self::Week => monday_of(days),
            Self::Month => days - Civil::of(days).day + 1,
            _ => {
                let Civil { year, month, .. } = Civil::of(days);
                // Centuries and millennia begin with a year 1.
                let first = if self > Self::Decade { 12 } else { 0 };
                let passed = (12 * year + month - 1 - first).rem_euclid(self.months()?);
                Civil { year, month, day: 1 }.plus_months(-passed).days()
            }
        };
        Some(zone.instant_at(first_day.saturating_mul(DAY)))
    }

    pub fn truncate_interval(self, interval: Interval) -> Option<Interval> {
        let Interval { months, micros, .. } = interval;
        Some(match self {
            Self::Day => Interval { micros: 0, ..interval },
            _ if self < Self::Day => {
                Interval { micros: micros - micros % self.micros()?, ..interval }
            }
            _ => Interval { months: months - months % self.months()? as i32, days: 0, micros: 0 },
        })
    }
}
