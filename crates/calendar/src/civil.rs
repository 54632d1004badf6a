//! The Gregorian calendar, extended backwards. Year 0 is 1 BC.

use pivotwell_protocol::Result;

use crate::out_of_range;

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// The Julian day of 1970-01-01. Julian day 0 is the first date.
pub(crate) const JULIAN_EPOCH: i64 = 2_440_588;
const LAST_DATE: i64 = Civil { year: 5_874_897, month: 12, day: 31 }.days();
/// This leaves room in 64 bits for any zone's offset.
const END_OF_TIMESTAMPS: i64 = Civil { year: 294_247, month: 1, day: 1 }.days() * DAY;

/// The calendar repeats after 400 years, which have so many days.
const CYCLE_DAYS: i64 = 146_097;
/// Years are counted from 1 March, so that a leap day comes last. This is 1970-01-01.
const EPOCH_FROM_MARCH: i64 = 719_468;

pub(crate) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    #[inline]
    pub fn of(days: i64) -> Self {
        // Counting from whole cycles before any date keeps the divisions unsigned.
        const CYCLES_BEFORE: i64 = 15_000;
        let quarters = 4 * (days + EPOCH_FROM_MARCH + CYCLES_BEFORE * CYCLE_DAYS) as u64 + 3;
        let century = quarters / CYCLE_DAYS as u64;
        let quarters = (quarters % CYCLE_DAYS as u64) as u32 | 3;
        let (year, day) = (quarters / 1461, quarters % 1461 / 4);
        // From March on, every five months have 153 days.
        let month = (5 * day + 2) / 153;
        let is_next_year = day >= 306;
        Self {
            year: 100 * century as i64 + i64::from(year) + i64::from(is_next_year)
                - 400 * CYCLES_BEFORE,
            month: if is_next_year { month - 9 } else { month + 3 }.into(),
            day: (day - (153 * month + 2) / 5 + 1).into(),
        }
    }

    #[inline]
    pub const fn days(self) -> i64 {
        let (year, month) = match self.month {
            ..=2 => (self.year - 1, self.month + 9),
            _ => (self.year, self.month - 3),
        };
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        365 * year + leap_days + (153 * month + 2) / 5 + self.day - 1 - EPOCH_FROM_MARCH
    }

    pub(crate) fn days_in_month(self) -> i64 {
        match self.month {
            2 => {
                28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0))
            }
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// Its days from 1970, if there is such a day.
    pub(crate) fn checked_days(self) -> Option<i64> {
        let exists = self.year.abs() <= i32::MAX.into()
            && (1..=12).contains(&self.month)
            && (1..=self.days_in_month()).contains(&self.day);
        exists.then(|| self.days())
    }

    /// A day that the other month lacks becomes its last.
    pub(crate) fn plus_months(self, months: i64) -> Self {
        let months = 12 * self.year + self.month - 1 + months;
        let moved = Self { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, ..self };
        Self { day: self.day.min(moved.days_in_month()), ..moved }
    }
}

pub(crate) const fn new_year(year: i64) -> i64 {
    Civil { year, month: 1, day: 1 }.days()
}

/// From 0 for Sunday.
pub(crate) fn weekday(days: i64) -> i64 {
    (days + 4).rem_euclid(7)
}

pub(crate) fn monday_of(days: i64) -> i64 {
    days - (days + 3).rem_euclid(7)
}

/// A week belongs to the year of its Thursday.
pub(crate) fn iso_year(days: i64) -> i64 {
    Civil::of(monday_of(days) + 3).year
}

pub(crate) fn iso_new_year(year: i64) -> i64 {
    monday_of(new_year(year) + 3)
}

#[inline]
pub fn checked_date(days: i64) -> Result<i32> {
    match (-JULIAN_EPOCH..=LAST_DATE).contains(&days) {
        true => Ok(days as i32),
        false => Err(out_of_range("date")),
    }
}

/// The timestamp so long after the start of a day.
#[inline]
pub fn checked_timestamp(days: i64, micros: i64) -> Result<i64> {
    let total = i128::from(days) * i128::from(DAY) + i128::from(micros);
    match (i128::from(-JULIAN_EPOCH * DAY)..END_OF_TIMESTAMPS.into()).contains(&total) {
        true => Ok(total as i64),
        false => Err(out_of_range("timestamp")),
    }
}

/// To a multiple of `tick`. Halves go away from the year 2000, from which PostgreSQL counts.
pub fn round_timestamp(micros: i64, tick: i64) -> i64 {
    let half = if micros >= new_year(2000) * DAY { tick / 2 } else { (tick - 1) / 2 };
    micros.saturating_add(half).div_euclid(tick) * tick
}

/// Year -1 is 1 BC.
pub fn make_date(year: i64, month: i64, day: i64) -> Result<i32> {
    let days = Civil { year: year + i64::from(year < 0), month, day }.checked_days();
    checked_date(days.filter(|_| year != 0).ok_or_else(|| out_of_range("date field value"))?)
}

pub fn make_time(hour: i64, minute: i64, seconds: f64) -> Result<i64> {
    let micros = (seconds * 1e6).round_ties_even();
    let time = (0.0..=6e7).contains(&micros).then(|| time_of_day(hour, minute, micros as i64));
    time.flatten().ok_or_else(|| out_of_range("time field value"))
}

/// `24:00:00` is the last time of a day.
pub(crate) fn time_of_day(hour: i64, minute: i64, micros: i64) -> Option<i64> {
    let fit = (0..=24).contains(&hour) && (0..60).contains(&minute);
    fit.then(|| hour * HOUR + minute * MINUTE + micros).filter(|time| *time <= DAY)
}

#[cfg(test)]
mod tests {
    use chrono::{Datelike, NaiveDate};

    use super::*;

    #[test]
    fn every_day_of_six_thousand_years_is_chronos() {
        for days in -1_500_000..700_000 {
            let (ours, theirs) =
                (Civil::of(days.into()), NaiveDate::from_epoch_days(days).unwrap());
            let (year, month, day) = (theirs.year(), theirs.month(), theirs.day());
            assert_eq!(ours, Civil { year: year.into(), month: month.into(), day: day.into() });
            assert_eq!(ours.checked_days(), Some(days.into()));
            assert_eq!(iso_year(days.into()), i64::from(theirs.iso_week().year()));
        }
    }

    #[test]
    fn any_date_of_a_file_has_its_day() {
        for days in [i32::MIN, i32::MAX].map(i64::from) {
            assert_eq!(Civil::of(days).days(), days);
        }
    }
}
