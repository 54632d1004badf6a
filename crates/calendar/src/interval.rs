//! Intervals: months, days and microseconds, which are added apart and compared together.

use pivotwell_protocol::{Error, Result, SqlState};

use crate::civil::{Civil, DAY, checked_timestamp};
use crate::{Zone, finite, is_infinite, out_of_range};

pub(crate) const DAYS_A_MONTH: i64 = 30;

/// The whole days that Arrow's 64 bits of nanoseconds can hold.
const BLOCK_DAYS: i64 = i64::MAX / 1_000 / DAY;

/// Equal fields are not SQL's equality. That, and the order, is [`Self::length`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    #[inline]
    pub fn new(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    #[inline]
    fn parts(self) -> (i128, i128, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// Months, days and nanoseconds, as Arrow has them.
    ///
    /// Its nanoseconds end at 292 years, which the hours of a sum soon pass. So whole blocks of that
    /// size are moved to the days, which keeps the length, and are counted in the three digits below
    /// a microsecond, which are otherwise zero.
    #[inline]
    pub fn to_arrow(self) -> Result<(i32, i32, i64)> {
        let (blocks, rest) = (self.micros / (BLOCK_DAYS * DAY), self.micros % (BLOCK_DAYS * DAY));
        match self.days.checked_add((blocks * BLOCK_DAYS) as i32) {
            Some(days) if blocks.abs() < 1_000 => Ok((self.months, days, rest * 1_000 + blocks)),
            _ => Err(out_of_range("interval")),
        }
    }

    #[inline]
    pub fn from_arrow(months: i32, days: i32, nanoseconds: i64) -> Self {
        let moved = nanoseconds % 1_000 * BLOCK_DAYS;
        let micros = nanoseconds / 1_000 + moved * DAY;
        Self { months, days: days.wrapping_sub(moved as i32), micros }
    }

    /// Time that has passed, with whole days counted as days.
    #[inline]
    pub fn elapsed(micros: i64) -> Self {
        Self { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }
    }

    /// In microseconds, at 30 days a month and 24 hours a day.
    #[inline]
    pub fn length(self) -> i128 {
        let days = i64::from(self.months) * DAYS_A_MONTH + i64::from(self.days);
        i128::from(days) * i128::from(DAY) + i128::from(self.micros)
    }

    #[inline]
    pub fn plus(self, other: Self) -> Result<Self> {
        let (own, other) = (self.parts(), other.parts());
        Self::new(own.0 + other.0, own.1 + other.1, own.2 + other.2)
    }

    #[inline]
    pub fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::new(-months, -days, -micros)
    }

    pub fn times(self, factor: f64) -> Result<Self> {
        self.scaled(|part| part * factor)
    }

    pub fn divided_by(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 {
            return Err(Error::new(SqlState::DIVISION_BY_ZERO, "division by zero"));
        }
        self.scaled(|part| part / divisor)
    }

    /// A fraction of a month becomes days, and one of a day becomes time. Nothing is carried upwards.
    fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        const SECONDS_A_DAY: f64 = 86_400.0;
        let to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let more_days = to_millionths(months.fract() * DAYS_A_MONTH as f64);
        let seconds = to_millionths((days.fract() + more_days - more_days.trunc()) * SECONDS_A_DAY);
        let whole_days = (seconds / SECONDS_A_DAY).trunc();
        let micros = scale(self.micros as f64) + (seconds - whole_days * SECONDS_A_DAY) * 1e6;
        if micros.is_nan() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + whole_days + more_days.trunc();
        Self::new(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    pub fn justify_hours(self) -> Result<Self> {
        let (rest, day) = (Self { months: 0, ..self }.length(), i128::from(DAY));
        Self::new(self.months.into(), rest / day, rest % day)
    }

    pub fn justify_days(self) -> Result<Self> {
        let days = i64::from(self.months) * DAYS_A_MONTH + i64::from(self.days);
        Self::new((days / DAYS_A_MONTH).into(), (days % DAYS_A_MONTH).into(), self.micros.into())
    }

    pub fn justify(self) -> Result<Self> {
        let (days, month) = (self.length() / i128::from(DAY), i128::from(DAYS_A_MONTH));
        Self::new(days / month, days % month, self.length() % i128::from(DAY))
    }

    /// Months and then days move the zone's clock, so a day can be 23 hours. The rest is time.
    #[inline]
    pub fn after(self, mut instant: i64, zone: &Zone) -> Result<i64> {
        if is_infinite(instant) {
            return Ok(instant);
        }
        if self.months != 0 {
            let clock = zone.clock_at(instant);
            let day = Civil::of(clock.div_euclid(DAY)).plus_months(self.months.into());
            instant = zone.instant_at(checked_timestamp(day.days(), clock.rem_euclid(DAY))?);
        }
        if self.days != 0 {
            instant = zone.instant_at(checked_timestamp(self.days.into(), zone.clock_at(instant))?);
        }
        checked_timestamp(0, instant.saturating_add(self.micros))
    }

    /// Subtracts field by field, and borrows from the month that the earlier one is in.
    pub fn age(now: i64, since: i64, zone: &Zone) -> Result<Self> {
        if now < since {
            return Self::age(since, now, zone)?.negated();
        }
        let (now, since) = (zone.clock_at(finite(now)?), zone.clock_at(finite(since)?));
        let time = now.rem_euclid(DAY) - since.rem_euclid(DAY);
        let (now, since) = (Civil::of(now.div_euclid(DAY)), Civil::of(since.div_euclid(DAY)));
        let days = now.day - since.day - i64::from(time < 0);
        let months = 12 * (now.year - since.year) + now.month - since.month - i64::from(days < 0);
        let days = if days < 0 { days + since.days_in_month() } else { days };
        Self::new(months.into(), days.into(), time.rem_euclid(DAY).into())
    }

    /// The start of the step of this size, counted from `origin`, that a timestamp is in.
    pub fn bin(self, timestamp: i64, origin: i64) -> Result<i64> {
        if is_infinite(timestamp) {
            return Ok(timestamp);
        }
        let origin = finite(origin)?;
        if self.months != 0 {
            let message = "timestamps cannot be binned into intervals containing months or years";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let step = i64::try_from(self.length()).map_err(|_| out_of_range("interval"))?;
        if step <= 0 {
            let message = "stride must be greater than zero";
            return Err(Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        let passed = timestamp.checked_sub(origin).ok_or_else(|| out_of_range("interval"))?;
        checked_timestamp(0, timestamp.saturating_sub(passed.rem_euclid(step)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_hours_than_arrow_has_keep_their_length_and_their_fields() {
        let block = BLOCK_DAYS * DAY;
        for micros in [0, 1, block - 1, block, block + 1, 1_000 * block - 1] {
            for micros in [micros, -micros] {
                let interval = Interval { months: 2, days: -3, micros };
                let (months, days, nanoseconds) = interval.to_arrow().unwrap();
                assert_eq!(Interval::from_arrow(months, days, nanoseconds), interval);
                let plain = Interval { months, days, micros: nanoseconds / 1_000 };
                assert_eq!(plain.length(), interval.length());
            }
        }
        assert!(Interval { micros: i64::MAX, ..Interval::default() }.to_arrow().is_err());
    }
}
