//! Intervals as PostgreSQL reads them: `1 day 02:03:04`, `2 weeks ago`, `1-6` or `P1DT2H`.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{AsArray, IntervalMonthDayNanoArray};
use datafusion::arrow::datatypes::IntervalMonthDayNano;
use pivotwell_protocol::{Error, SqlState};
use regex::Regex;

use super::numeric::for_each_row;
use super::text::all_text;
use super::time::INTERVAL;
use super::{Function, define};
use crate::error::raise;

const SECOND: i128 = 1_000_000_000;
const DAY: i128 = 86_400 * SECOND;

#[derive(Clone, Copy)]
enum Unit {
    /// So many months, of which a fraction is rounded.
    Years(i128),
    Month,
    Days(i128),
    Nanoseconds(i128),
}

/// Each name may also have an `s` at its end.
const UNITS: [(&[&str], Unit); 13] = [
    (&["millennium", "millennia", "mil"], Unit::Years(12_000)),
    (&["century", "centuries", "cent", "c"], Unit::Years(1_200)),
    (&["decade", "dec"], Unit::Years(120)),
    (&["year", "yr", "y"], Unit::Years(12)),
    (&["month", "mon"], Unit::Month),
    (&["week", "w"], Unit::Days(7)),
    (&["day", "d"], Unit::Days(1)),
    (&["hour", "hr", "h"], Unit::Nanoseconds(3_600 * SECOND)),
    (&["millisecond", "msecond", "msec", "ms"], Unit::Nanoseconds(1_000_000)),
    (&["minute", "min", "m"], Unit::Nanoseconds(60 * SECOND)),
    (&["second", "sec", "s"], Unit::Nanoseconds(SECOND)),
    (&["microsecond", "usecond", "usec", "us"], Unit::Nanoseconds(1_000)),
    (&["nanosecond", "nsecond", "nsec", "ns"], Unit::Nanoseconds(1)),
];

/// A sign, and then a clock's time, years and months, or an amount that may have a unit.
static PART: LazyLock<Option<Regex>> = LazyLock::new(|| {
    let forms =
        r"(\d+):([0-5]?\d)(?::([0-5]?\d(?:\.\d*)?))?|(\d+)-(\d+)|(\d+\.?\d*|\.\d+)\s*([a-z]*)";
    Regex::new(&format!(r"^([+-]?)\s*(?:{forms})[\s,]*")).ok()
});

pub static TO_INTERVAL: Function = LazyLock::new(|| {
    define(
        "to_interval",
        all_text,
        |_| Ok(INTERVAL),
        |args, _| {
            let texts = args[0].as_string_view();
            let intervals: IntervalMonthDayNanoArray =
                for_each_row(args, |row| read_interval(texts.value(row)).map_err(raise))?;
            Ok(Arc::new(intervals))
        },
    )
});

fn read_interval(text: &str) -> Result<IntervalMonthDayNano, Error> {
    read(&text.trim().to_lowercase()).ok_or_else(|| {
        let message = format!("invalid input syntax for type interval: \"{text}\"");
        Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
    })
}

/// The same interval, in words that Arrow reads.
pub fn respell_interval(text: &str) -> Result<String, Error> {
    let IntervalMonthDayNano { months, days, nanoseconds } = read_interval(text)?;
    let (seconds, rest) = (nanoseconds / SECOND as i64, nanoseconds % SECOND as i64);
    Ok(format!("{months} months {days} days {seconds} seconds {rest} nanoseconds"))
}

fn read(text: &str) -> Option<IntervalMonthDayNano> {
    if let Some(period) = text.strip_prefix('p') {
        let (date, time) = period.split_once('t').unwrap_or((period, ""));
        return read(&(date.replace('m', "mon") + time));
    }
    let (text, sign) = text.strip_suffix("ago").map_or((text, 1), |rest| (rest, -1));
    let mut rest = Some(text.trim_start_matches(['@', ' '])).filter(|it| !it.is_empty())?;
    let mut total = Total::default();
    while !rest.is_empty() {
        let part = PART.as_ref()?.captures(rest)?;
        rest = &rest[part.get(0)?.end()..];
        if rest.starts_with('.') {
            return None;
        }
        let sign = if &part[1] == "-" { -sign } else { sign };
        let last = match part.get(8).map_or("", |name| name.as_str()) {
            "" if rest.is_empty() => "second",
            "" => "day",
            name => name,
        };
        let units = ["hour", "minute", "second", "year", "month", last];
        for (amount, unit) in part.iter().skip(2).zip(units) {
            amount.map_or(Some(()), |amount| total.add(sign, amount.as_str(), unit))?;
        }
    }
    let Total { months, days, nanoseconds } = total;
    let (months, days) = (months.try_into().ok()?, days.try_into().ok()?);
    Some(IntervalMonthDayNano::new(months, days, nanoseconds.try_into().ok()?))
}

#[derive(Default)]
struct Total {
    months: i128,
    days: i128,
    nanoseconds: i128,
}

impl Total {
    /// Fractions of a month become days, and of a day, time.
    fn add(&mut self, sign: i128, amount: &str, unit: &str) -> Option<()> {
        const ONE: i128 = 1_000_000_000_000;
        let named = |name| UNITS.iter().find(|(names, _)| names.contains(&name));
        let (_, unit) = named(unit).or_else(|| named(unit.strip_suffix('s')?))?;
        let (whole, decimals) = amount.split_once('.').unwrap_or((amount, ""));
        let amount = sign * format!("{whole}{decimals:0<12.12}").parse::<i128>().ok()?;
        let mut add_days = |days: i128| {
            self.days += days / ONE;
            self.nanoseconds += days % ONE * DAY / ONE;
        };
        match *unit {
            _ if amount.abs() > ONE * i128::from(i64::MAX) => return None,
            Unit::Years(months) => self.months += (amount * months + sign * ONE / 2) / ONE,
            Unit::Month => {
                add_days(amount % ONE * 30);
                self.months += amount / ONE;
            }
            Unit::Days(days) => add_days(amount * days),
            Unit::Nanoseconds(each) => self.nanoseconds += amount.checked_mul(each)? / ONE,
        }
        Some(())
    }
}
