//! Intervals as PostgreSQL reads them: `1 day 02:03:04`, `2 weeks ago`, `1-6` or `P1DT2H`.

use pivotwell_protocol::{Error, Result, SqlState};

use crate::civil::{DAY, HOUR, MINUTE, SECOND};
use crate::interval::DAYS_A_MONTH;
use crate::read::{Failure, fraction_of, split_while, whole};
use crate::{Field, Interval, malformed};

/// The first and the last field of `INTERVAL '1 2' DAY TO HOUR`.
pub type Qualifier = (Field, Field);

type Read<T> = std::result::Result<T, Failure>;

pub fn read_interval(text: &str, qualifier: Option<Qualifier>) -> Result<Interval> {
    let overflow = || {
        let message = format!("interval field value out of range: \"{text}\"");
        Error::new(SqlState::INTERVAL_FIELD_OVERFLOW, message)
    };
    let total = match text.strip_prefix('P') {
        Some(period) => in_iso_form(period),
        None => in_words(&text.to_ascii_lowercase(), qualifier),
    };
    let Total { months, days, micros, .. } = total.map_err(|failure| match failure {
        Failure::Overflow => overflow(),
        _ => malformed("interval", text),
    })?;
    let interval = Interval::new(0, days, micros).map_err(|_| overflow())?;
    let interval = interval.plus(Interval::new(months, 0, 0)?)?;
    let last = qualifier.map(|(_, last)| last).filter(|last| *last != Field::Second);
    Ok(last.and_then(|last| last.truncate_interval(interval)).unwrap_or(interval))
}

/// From the right, since a unit follows its amount.
fn in_words(text: &str, qualifier: Option<Qualifier>) -> Read<Total> {
    let (mut total, mut is_past) = (Total::default(), false);
    let mut unit = qualifier.map_or(Field::Second, |(_, last)| last);
    let mut awaits_amount = false;
    for word in words(text)?.iter().rev() {
        let unsigned = word.trim_start_matches(['+', '-']);
        let sign = if word.starts_with('-') { -1 } else { 1 };
        let is_name = word.starts_with(|it: char| it.is_ascii_alphabetic());
        if word == "ago" {
            // It is no unit, so a bare amount cannot stand before it.
            (is_past, unit) = (true, Field::Epoch);
            continue;
        } else if is_name && !awaits_amount {
            unit = Field::named(word).map_err(|_| Failure::Syntax)?;
        } else if is_name {
            return Err(Failure::Syntax);
        } else if word.contains(':') {
            let of_minutes = qualifier == Some((Field::Minute, Field::Second));
            total.claim(Field::Microsecond, Field::Hour)?;
            // A fraction of a day that follows the time is lost, as it is in PostgreSQL.
            total.micros = sign * clock(unsigned, of_minutes)?;
            unit = Field::Day;
        } else if let Some((years, months)) = unsigned.split_once('-') {
            let (years, months) = (i128::from(whole(years)?), i128::from(whole(months)?));
            if months >= 12 {
                return Err(Failure::Overflow);
            }
            total.claim(Field::Month, Field::Month)?;
            total.months += sign * (12 * years + months);
            unit = Field::Month;
        } else {
            let amount = amount(word)?;
            let has_fraction = unit == Field::Second && amount.1 != 0.0;
            total.claim(if has_fraction { Field::Microsecond } else { unit }, unit)?;
            total.add(amount, unit)?;
            unit = if unit == Field::Hour { Field::Day } else { unit };
        }
        awaits_amount = is_name;
    }
    if total.given == 0 || awaits_amount {
        return Err(Failure::Syntax);
    }
    let sign = if is_past { -1 } else { 1 };
    let Total { months, days, micros, given } = total;
    Ok(Total { months: sign * months, days: sign * days, micros: sign * micros, given })
}

/// Names, and numbers with their signs.
fn words(mut text: &str) -> Read<Vec<String>> {
    let mut words = vec![];
    loop {
        text = text.trim_start_matches(|it: char| it.is_ascii_whitespace() || "@,".contains(it));
        let (sign, rest) = text.split_at(usize::from(text.starts_with(['+', '-'])));
        let rest = rest.trim_start();
        let (word, rest) = match rest.bytes().next() {
            None if sign.is_empty() => return Ok(words),
            Some(b'a'..=b'z') if sign.is_empty() => split_while(rest, u8::is_ascii_alphabetic),
            Some(b'0'..=b'9' | b'.') => {
                let is_clock = split_while(rest, u8::is_ascii_digit).1.starts_with(':');
                let inner = if is_clock { b':' } else { b'-' };
                split_while(rest, |it| it.is_ascii_digit() || [b'.', inner].contains(it))
            }
            _ => return Err(Failure::Syntax),
        };
        words.push(format!("{sign}{word}"));
        text = rest;
    }
}

/// The whole part and the fraction, which have the same sign.
fn amount(text: &str) -> Read<(i128, f64)> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (digits, decimals) = split_while(unsigned, u8::is_ascii_digit);
    let count = if digits.is_empty() && !decimals.is_empty() { 0 } else { whole(digits)?.into() };
    let fraction = fraction_of(decimals)?;
    Ok(if text.starts_with('-') { (-count, -fraction) } else { (count, fraction) })
}

/// `1:02` and `1:02:03.5` begin with hours, and `1:02.5` with minutes.
fn clock(text: &str, of_minutes: bool) -> Read<i128> {
    let (parts, decimals) = split_while(text, |it| *it != b'.');
    let parts = parts.split(':').map(whole).collect::<Read<Vec<_>>>()?;
    let (hours, minutes, seconds) = match parts[..] {
        [minutes, seconds] if of_minutes || !decimals.is_empty() => (0, minutes, seconds),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Failure::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Failure::Overflow);
    }
    let micros = (fraction_of(decimals)? * 1e6).round_ties_even() as i64;
    Ok(i128::from(hours) * i128::from(HOUR)
        + i128::from(minutes * MINUTE + seconds * SECOND + micros))
}

/// What follows the `P` of `P1Y2M3DT4H5M6S` or of `P0001-02-03T04:05:06`.
fn in_iso_form(period: &str) -> Read<Total> {
    use Field::{Day, Hour, Minute, Month, Second, Week, Year};
    let mut total = Total::default();
    let (date, time) = period.split_once('T').unwrap_or((period, ""));
    let date_units = [(b'Y', Year), (b'M', Month), (b'D', Day), (b'W', Week)];
    let time_units = [(b'H', Hour), (b'M', Minute), (b'S', Second)];
    for (mut text, separator, units) in [(date, '-', &date_units[..]), (time, ':', &time_units)] {
        if text.split(separator).count() == 3 && text.ends_with(|it: char| it.is_ascii_digit()) {
            let mut parts = text.split(separator).zip(units);
            parts.try_for_each(|(part, (_, unit))| total.add(amount(part)?, *unit))?;
            continue;
        }
        while !text.is_empty() {
            let (number, rest) = split_while(text, |it| !it.is_ascii_alphabetic());
            let unit = units.iter().find(|(letter, _)| rest.as_bytes().first() == Some(letter));
            let (_, unit) = unit.ok_or(Failure::Syntax)?;
            total.add(amount(number)?, *unit)?;
            text = &rest[1..];
        }
    }
    if period.is_empty() { Err(Failure::Syntax) } else { Ok(total) }
}

#[derive(Default)]
struct Total {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit, since none may be given twice.
    given: u32,
}

impl Total {
    fn claim(&mut self, least: Field, greatest: Field) -> Read<()> {
        let units = (2 << greatest as u32) - (1 << least as u32);
        let is_free = self.given & units == 0;
        self.given |= units;
        if is_free { Ok(()) } else { Err(Failure::Syntax) }
    }

    /// A fraction of a year is rounded to months. One of a month becomes days, and of a day, time.
    fn add(&mut self, (count, fraction): (i128, f64), unit: Field) -> Read<()> {
        let (days, fraction, micros) = match (unit, unit.months(), unit.micros()) {
            (Field::Month, ..) => {
                self.months += count;
                let days = fraction * DAYS_A_MONTH as f64;
                (days as i128, days.fract(), DAY)
            }
            (Field::Week, ..) => {
                (7 * count + (fraction * 7.0) as i128, (fraction * 7.0).fract(), DAY)
            }
            (Field::Day, ..) => (count, fraction, DAY),
            (_, Some(months @ 12..), _) => {
                let rounded = (fraction * (months / 12) as f64 * 12.0).round_ties_even();
                self.months += count * i128::from(months) + rounded as i128;
                return Ok(());
            }
            (_, _, Some(micros)) => {
                self.micros += count * i128::from(micros);
                (0, fraction, micros)
            }
            _ => return Err(Failure::Syntax),
        };
        let micros = fraction * micros as f64;
        self.days += days;
        self.micros += micros as i128 + micros.fract().round_ties_even() as i128;
        Ok(())
    }
}
