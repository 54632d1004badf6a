//! Dates and times as PostgreSQL reads them.
//!
//! A type takes the parts that it has, and ignores the others. JDBC relies on that: it sends every
//! date, time and timestamp with the offset of its own zone.

use pivotwell_protocol::{Error, Result, SqlState};

use crate::civil::{
    Civil, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, checked_timestamp, new_year, time_of_day,
};
use crate::{INFINITY, Zone, date_from, is_infinite, malformed, timestamp_from};

/// What the text of a date or a timestamp says.
#[derive(Debug)]
pub struct Written {
    pub(crate) days: i64,
    pub time: i64,
    /// What rounding to microseconds has taken away.
    pub nanoseconds: i64,
    pub(crate) offset: Option<i64>,
    pub(crate) zone: Option<Zone>,
}

impl Written {
    pub fn date(&self) -> Result<i32> {
        date_from(self.days, |days| days)
    }

    pub fn clock(&self) -> Result<i64> {
        timestamp_from(self.days, |days| checked_timestamp(days, self.time))
    }

    /// The text's own zone comes before the session's.
    pub fn instant(&self, session: &Zone) -> Result<i64> {
        let zone = self.zone.as_ref().unwrap_or(session);
        match self.offset {
            _ if is_infinite(self.days) => Ok(self.days),
            Some(east) => checked_timestamp(self.days, self.time - east),
            None => checked_timestamp(0, zone.instant_at(self.clock()?)),
        }
    }
}

pub(crate) enum Failure {
    Syntax,
    Overflow,
    Other(Box<Error>),
}

impl Failure {
    pub(crate) fn into_error(self, type_name: &str, text: &str) -> Error {
        match self {
            Self::Syntax => malformed(type_name, text),
            Self::Overflow => {
                let message = format!("date/time field value out of range: \"{text}\"");
                Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
            }
            Self::Other(error) => *error,
        }
    }
}

type Read<T> = std::result::Result<T, Failure>;

/// `type_name` is for the error. With `day_first`, `01/02/2026` is in February.
pub fn read_timestamp(text: &str, type_name: &str, day_first: bool) -> Result<Written> {
    if let Some((days, time)) = in_usual_form(text.as_bytes()).or_else(|| infinity(text)) {
        return Ok(Written { days, time, nanoseconds: 0, offset: None, zone: None });
    }
    let read = || {
        let mut parts = Parts { day_first, ..Parts::default() };
        let is_epoch = text.trim().eq_ignore_ascii_case("epoch");
        parts.read(if is_epoch { "1970-01-01 00:00+00" } else { text })?;
        let (time, days) = (parts.time()?.unwrap_or(0), parts.days()?);
        let Parts { nanoseconds, offset, zone, .. } = parts;
        Ok(Written { days, time, nanoseconds, offset, zone })
    };
    read().map_err(|failure: Failure| failure.into_error(type_name, text))
}

/// `2025-01-31` or `2025-01-31 12:00:00`, which nearly all text in a column is.
fn in_usual_form(text: &[u8]) -> Option<(i64, i64)> {
    let pair = |at: usize| match (text[at], text[at + 1]) {
        (tens @ b'0'..=b'9', ones @ b'0'..=b'9') => {
            Some(i64::from(10 * (tens - b'0') + (ones - b'0')))
        }
        _ => None,
    };
    let [_, _, _, _, b'-', _, _, b'-', _, _, clock @ ..] = text else { return None };
    let time = match clock {
        [] => 0,
        [b' ' | b'T', _, _, b':', _, _, b':', b'0'..=b'5', _] => {
            time_of_day(pair(11)?, pair(14)?, pair(17)? * SECOND)?
        }
        _ => return None,
    };
    let date = Civil { year: 100 * pair(0)? + pair(2)?, month: pair(5)?, day: pair(8)? };
    Some((date.checked_days().filter(|_| date.year > 0)?, time))
}

fn infinity(text: &str) -> Option<(i64, i64)> {
    let text = text.trim();
    let (days, word) = text.strip_prefix('-').map_or((INFINITY, text), |rest| (-INFINITY, rest));
    word.trim_start().eq_ignore_ascii_case("infinity").then_some((days, 0))
}

pub fn read_time(text: &str) -> Result<i64> {
    let read = || {
        let mut parts = Parts { wants_time: true, ..Parts::default() };
        parts.read(text)?;
        if parts.year.or(parts.month).is_some() {
            parts.days()?;
        }
        parts.time()?.ok_or(Failure::Syntax)
    };
    read().map_err(|failure| failure.into_error("time", text))
}

#[derive(Default)]
struct Parts {
    /// A bare number is a time, and not a date.
    wants_time: bool,
    day_first: bool,
    year: Option<i64>,
    has_short_year: bool,
    month: Option<i64>,
    has_named_month: bool,
    day: Option<i64>,
    day_of_year: Option<i64>,
    is_bc: Option<bool>,
    /// The hour, the minute, and the microseconds after it.
    clock: Option<(i64, i64, i64)>,
    nanoseconds: i64,
    is_pm: Option<bool>,
    offset: Option<i64>,
    zone: Option<Zone>,
}

impl Parts {
    fn read(&mut self, mut text: &str) -> Read<()> {
        loop {
            text = split_while(text, |it| it.is_ascii_whitespace() || *it == b',').1;
            text = match text.as_bytes().first() {
                None => return Ok(()),
                Some(b'0'..=b'9') => self.digits(text)?,
                Some(b'+' | b'-') => self.signed(text)?,
                Some(letter) if letter.is_ascii_alphabetic() => self.letters(text)?,
                Some(_) => return Err(Failure::Syntax),
            };
        }
    }

    fn has_date(&self) -> bool {
        self.year.is_some() && self.day.or(self.day_of_year).is_some()
    }

    /// This and the next two read one field, and return what follows it.
    fn digits<'a>(&mut self, text: &'a str) -> Read<&'a str> {
        let (digits, rest) = split_while(text, u8::is_ascii_digit);
        let is_time = self.has_date() || self.wants_time && matches!(digits.len(), 4 | 6);
        match *rest.as_bytes() {
            [b':', ..] => {
                let (clock, rest) = split_while(text, |it| matches!(it, b'0'..=b':' | b'.'));
                self.clock(clock).map(|()| rest)
            }
            [mark @ (b'-' | b'/' | b'.'), next, ..]
                if !(self.has_date() || is_time && (mark == b'.' || digits.len() == 6)) =>
            {
                let has_name = !next.is_ascii_digit();
                let (date, rest) = split_while(text, |it| {
                    it.is_ascii_digit() || *it == mark || has_name && it.is_ascii_alphabetic()
                });
                self.date(date, mark).map(|()| rest)
            }
            _ if is_time => {
                let (decimals, rest) = split_while(rest, |it| it.is_ascii_digit() || *it == b'.');
                let pair = |at: usize| whole(digits.get(at..at + 2).unwrap_or("0"));
                if !matches!(digits.len(), 4 | 6) {
                    return Err(Failure::Syntax);
                }
                self.set_clock(pair(0)?, pair(2)?, pair(4)?, decimals).map(|()| rest)
            }
            _ if digits.len() >= 6 && self.year.or(self.month).is_none() => {
                let (year, later) = digits.split_at(digits.len() - 4);
                (self.year, self.has_short_year) = (Some(whole(year)?), year.len() == 2);
                (self.month, self.day) = (Some(whole(&later[..2])?), Some(whole(&later[2..])?));
                Ok(rest)
            }
            _ => self.number(digits).map(|()| rest),
        }
    }

    fn signed<'a>(&mut self, text: &'a str) -> Read<&'a str> {
        let (digits, rest) = split_while(text[1..].trim_start(), |it| matches!(it, b'0'..=b':'));
        if digits.is_empty() {
            return Err(Failure::Syntax);
        }
        let mut parts = digits.split(':').map(whole);
        let mut next = || parts.next().unwrap_or(Ok(0));
        let (hours, minutes, seconds) = match (next()?, next()?, next()?) {
            (both, ..) if digits.len() > 2 && !digits.contains(':') => (both / 100, both % 100, 0),
            parts => parts,
        };
        if hours > 15 || minutes > 59 || seconds > 59 || parts.next().is_some() {
            let message = format!("time zone displacement out of range: \"{text}\"");
            let error = Error::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT, message);
            return Err(Failure::Other(error.into()));
        }
        let east = hours * HOUR + minutes * MINUTE + seconds * SECOND;
        self.set_offset(if text.starts_with('-') { -east } else { east }).map(|()| rest)
    }

    fn letters<'a>(&mut self, text: &'a str) -> Read<&'a str> {
        let (word, rest) = split_while(text, u8::is_ascii_alphabetic);
        let is = |name: &str| word.eq_ignore_ascii_case(name);
        let next = rest.bytes().next().unwrap_or(b' ');
        if is("t") && next.is_ascii_digit() && (self.has_date() || self.wants_time) {
            return Ok(rest);
        }
        if (is("am") || is("pm")) && next != b'-' {
            once(&mut self.is_pm, is("pm"))?;
        } else if is("ad") || is("bc") {
            once(&mut self.is_bc, is("bc"))?;
        } else if let Some(month) = position_in(&MONTHS, word) {
            if b"-/.".contains(&next) {
                let (date, rest) =
                    split_while(text, |it| it.is_ascii_alphanumeric() || *it == next);
                return self.date(date, next).map(|()| rest);
            }
            self.named_month(month + 1)?;
        } else if is("allballs") {
            self.set_clock(0, 0, 0, "")?;
            self.set_offset(0)?;
        } else if !(is("at") || is("on") || position_in(&WEEKDAYS, word).is_some()) {
            let (name, rest) =
                split_while(text, |it| it.is_ascii_alphanumeric() || b"+-/_:".contains(it));
            let must_be_zone = name != word && (self.has_date() || self.wants_time);
            let zone = Zone::find(name).map_err(|unknown| match must_be_zone {
                true => Failure::Other(unknown.into()),
                false => Failure::Syntax,
            })?;
            let is_free = self.offset.is_none();
            return if is_free {
                once(&mut self.zone, zone).map(|()| rest)
            } else {
                Err(Failure::Syntax)
            };
        }
        Ok(rest)
    }

    /// A whole date. A month's name counts first, wherever it stands.
    fn date(&mut self, text: &str, mark: u8) -> Read<()> {
        let parts = || text.split(char::from(mark)).filter(|part| !part.is_empty());
        let is_number = |part: &&str| part.as_bytes()[0].is_ascii_digit();
        for name in parts().filter(|part| !is_number(part)) {
            self.named_month(position_in(&MONTHS, name).ok_or(Failure::Syntax)? + 1)?;
        }
        parts().filter(is_number).try_for_each(|digits| self.number(digits))?;
        if self.has_date() { Ok(()) } else { Err(Failure::Syntax) }
    }

    /// In `8 Jan`, what was taken for the month is the day.
    fn named_month(&mut self, month: i64) -> Read<()> {
        if !self.has_named_month && self.day.is_none() {
            self.day = self.month.take_if(|day| (1..=31).contains(day));
        }
        self.has_named_month = true;
        once(&mut self.month, month)
    }

    /// One number of a date, whose meaning depends on those before it.
    fn number(&mut self, digits: &str) -> Read<()> {
        let (value, is_long) = (whole(digits)?, digits.len() >= 3);
        let is_year = match (self.year, self.month, self.day.or(self.day_of_year)) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                return once(&mut self.day_of_year, value);
            }
            (Some(_), _, Some(_)) => return Err(Failure::Syntax),
            (None, None, _) => is_long,
            (None, Some(_), None) => is_long && self.has_named_month,
            (year, ..) => year.is_none(),
        };
        if is_year {
            (self.year, self.has_short_year) = (Some(value), !is_long);
            return Ok(());
        }
        let leads = self.day_first && self.year.or(self.day).is_none();
        once(if self.month.is_none() && !leads { &mut self.month } else { &mut self.day }, value)
    }

    fn clock(&mut self, text: &str) -> Read<()> {
        let (parts, decimals) = split_while(text, |it| *it != b'.');
        let mut parts = parts.split(':').map(whole);
        let mut next = || parts.next().transpose();
        match (next()?, next()?, next()?, next()?) {
            (Some(minute), Some(second), None, _) if !decimals.is_empty() => {
                self.set_clock(0, minute, second, decimals)
            }
            (Some(hour), Some(minute), second, None) => {
                self.set_clock(hour, minute, second.unwrap_or(0), decimals)
            }
            _ => Err(Failure::Syntax),
        }
    }

    fn set_clock(&mut self, hour: i64, minute: i64, second: i64, decimals: &str) -> Read<()> {
        if second > 60 {
            return Err(Failure::Overflow);
        }
        let fraction = fraction_of(decimals)?;
        let micros = (fraction * 1e6).round_ties_even() as i64;
        self.nanoseconds = (fraction * 1e9).round() as i64 - 1_000 * micros;
        once(&mut self.clock, (hour, minute, second * SECOND + micros))
    }

    fn set_offset(&mut self, east: i64) -> Read<()> {
        if self.zone.is_none() { once(&mut self.offset, east) } else { Err(Failure::Syntax) }
    }

    fn days(&self) -> Read<i64> {
        if self.month.is_some_and(|month| !(1..=12).contains(&month)) {
            return Err(Failure::Overflow);
        }
        let year = match self.year.filter(|_| self.has_date()).ok_or(Failure::Syntax)? {
            year @ 1.. if self.is_bc == Some(true) => 1 - year,
            year if self.has_short_year && self.is_bc != Some(true) => {
                year + if year < 70 { 2000 } else { 1900 }
            }
            0 => return Err(Failure::Overflow),
            year => year,
        };
        let (month, day) = (self.month.unwrap_or(1), self.day.unwrap_or(1));
        let days = Civil { year, month, day }.checked_days().ok_or(Failure::Overflow)?;
        Ok(self.day_of_year.map_or(days, |day| new_year(year) + day - 1))
    }

    fn time(&self) -> Read<Option<i64>> {
        let Some((hour, minute, micros)) = self.clock else {
            return Ok((self.is_pm == Some(true) && !self.wants_time).then_some(12 * HOUR));
        };
        let hour = match self.is_pm {
            Some(_) if hour > 12 => return Err(Failure::Overflow),
            Some(is_pm) => hour % 12 + 12 * i64::from(is_pm),
            None => hour,
        };
        time_of_day(hour, minute, micros).map(Some).ok_or(Failure::Overflow)
    }
}

fn once<T>(part: &mut Option<T>, value: T) -> Read<()> {
    part.replace(value).map_or(Ok(()), |_| Err(Failure::Syntax))
}

/// Of a name in full, in three letters, or in another usual abbreviation.
fn position_in(names: &[&str], word: &str) -> Option<i64> {
    let is = |name: &str| name.eq_ignore_ascii_case(word);
    let is_usual = ["sept", "tues", "thur", "thurs"].into_iter().any(is);
    let length = if is_usual { word.len() } else { 3 };
    let at = names.iter().position(|name| is(name) || name.get(..length).is_some_and(is));
    at.map(|at| at as i64)
}

/// `keeps` must treat all bytes outside ASCII alike.
pub(crate) fn split_while(text: &str, keeps: impl Fn(&u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().position(|byte| !keeps(&byte)).unwrap_or(text.len()))
}

pub(crate) fn whole(digits: &str) -> Read<i64> {
    if digits.is_empty() || !digits.bytes().all(|it| it.is_ascii_digit()) {
        return Err(Failure::Syntax);
    }
    digits.parse().map_err(|_| Failure::Overflow)
}

/// Reads `.25`, or nothing.
pub(crate) fn fraction_of(decimals: &str) -> Read<f64> {
    match decimals {
        "" | "." => Ok(0.0),
        _ if decimals.starts_with('.') => decimals.parse().map_err(|_| Failure::Syntax),
        _ => Err(Failure::Syntax),
    }
}
