//! `to_char` of a timestamp or an interval.

use std::fmt::Write;

use pivotwell_protocol::{Error, Result, SqlState};

use super::{Case, Pattern, Piece, ROMAN_MONTHS, Template};
use crate::civil::{
    Civil, DAY, HOUR, JULIAN_EPOCH, MINUTE, MONTHS, SECOND, WEEKDAYS, iso_new_year, iso_year,
    monday_of, new_year, weekday,
};
use crate::interval::DAYS_A_MONTH;
use crate::{Field, Interval, Zone, print};

/// The fields that timestamps and intervals both have.
struct Common {
    date: Civil,
    day_of_year: i64,
    time: i64,
}

enum Shown {
    /// With the least number of digits.
    Number(i64, usize),
    /// A word that follows the pattern's case, and the width that it is padded to.
    Word(&'static str, usize),
    Text(String),
}

impl Template {
    /// With a zone, it is an instant.
    pub fn format(&self, micros: i64, zone: Option<&Zone>, out: &mut String) -> Result<()> {
        let east = zone.map_or(0, |zone| zone.offset_at(micros));
        let clock = micros.saturating_add(east);
        let (days, time) = (clock.div_euclid(DAY), clock.rem_euclid(DAY));
        let civil = Civil::of(days);
        let of_era = |year: i64| if year > 0 { year } else { 1 - year };
        let date = Civil { year: of_era(civil.year), ..civil };
        let common = Common { date, day_of_year: days - new_year(civil.year) + 1, time };
        let (month, day) = (civil.month as usize - 1, weekday(days) as usize);
        let field = |field: Field, digits| Some(Shown::Number(field.of_date(days)?, digits));
        self.write(out, |Pattern { name, case, .. }| {
            Some(match name {
                "AD" | "BC" => Shown::Word(if civil.year > 0 { "AD" } else { "BC" }, 0),
                "A.D." | "B.C." => Shown::Word(if civil.year > 0 { "A.D." } else { "B.C." }, 0),
                "MONTH" => Shown::Word(MONTHS[month], 9),
                "MON" => Shown::Word(&MONTHS[month][..3], 0),
                "RM" => Shown::Word(ROMAN_MONTHS[month], 4),
                "DAY" => Shown::Word(WEEKDAYS[day], 9),
                "DY" => Shown::Word(&WEEKDAYS[day][..3], 0),
                "D" => Shown::Number(day as i64 + 1, 1),
                "ID" => Shown::Number(days - monday_of(days) + 1, 1),
                "IDDD" => Shown::Number(days - iso_new_year(iso_year(days)) + 1, 3),
                "IYYY" | "IYY" | "IY" | "I" => last_digits(of_era(iso_year(days)), name.len()),
                "J" => Shown::Number(days + JULIAN_EPOCH, 1),
                "IW" => field(Field::Week, 2)?,
                "Q" => field(Field::Quarter, 1)?,
                "CC" => field(Field::Century, 2)?,
                "TZ" => {
                    let name = zone.map(|zone| zone.abbreviation_at(micros)).unwrap_or_default();
                    Shown::Text(if case == Case::Lower { name.to_lowercase() } else { name })
                }
                "OF" => Shown::Text(print::offset_text(east - east % MINUTE)),
                "TZH" => Shown::Text(print::offset_text(east)[..3].into()),
                "TZM" => Shown::Text(format!("{:02}", east.abs() / MINUTE % 60)),
                _ => common.show(name)?,
            })
        })
    }

    pub fn format_interval(&self, interval: Interval, out: &mut String) -> Result<()> {
        let (months, day) = (i64::from(interval.months), i64::from(interval.days));
        let date = Civil { year: months / 12, month: months % 12, day };
        let common =
            Common { date, day_of_year: DAYS_A_MONTH * months + day, time: interval.micros };
        self.write(out, |pattern| common.show(pattern.name))
    }

    fn write(&self, out: &mut String, show: impl Fn(Pattern) -> Option<Shown>) -> Result<()> {
        for piece in &self.0 {
            match *piece {
                Piece::Separator(character) | Piece::Literal(character) => out.push(character),
                Piece::Pattern(pattern) => {
                    let message = "invalid format specification for an interval value";
                    let invalid = || Error::new(SqlState::INVALID_DATETIME_FORMAT, message);
                    pattern.write(show(pattern).ok_or_else(invalid)?, out);
                }
            }
        }
        Ok(())
    }
}

impl Common {
    fn show(&self, pattern: &str) -> Option<Shown> {
        let Self { date: Civil { year, month, day }, day_of_year, time } = *self;
        let (hour, micros) = (time / HOUR, time % SECOND);
        let is_pm = hour % 24 >= 12;
        let fraction =
            |digits: usize| Shown::Number(micros / 10_i64.pow(6 - digits as u32), digits);
        Some(match pattern {
            "AM" | "PM" => Shown::Word(if is_pm { "PM" } else { "AM" }, 0),
            "A.M." | "P.M." => Shown::Word(if is_pm { "P.M." } else { "A.M." }, 0),
            "HH" | "HH12" => Shown::Number(if hour % 12 == 0 { 12 } else { hour % 12 }, 2),
            "HH24" => Shown::Number(hour, 2),
            "MI" => Shown::Number(time / MINUTE % 60, 2),
            "SS" => Shown::Number(time / SECOND % 60, 2),
            "SSSS" | "SSSSS" => Shown::Number(time / SECOND, 1),
            "MS" => fraction(3),
            "US" => fraction(6),
            "MM" => Shown::Number(month, 2),
            "DD" => Shown::Number(day, 2),
            "DDD" => Shown::Number(day_of_year, 3),
            "WW" => Shown::Number((day_of_year - 1) / 7 + 1, 2),
            "W" => Shown::Number((day - 1) / 7 + 1, 1),
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(year, pattern.len()),
            "Y,YYY" => Shown::Text(format!("{},{:03}", year / 1_000, year % 1_000)),
            "FX" => Shown::Text(String::new()),
            _ => fraction(pattern.strip_prefix("FF")?.parse().ok()?),
        })
    }
}

/// Four digits are the whole year.
fn last_digits(year: i64, digits: usize) -> Shown {
    Shown::Number(if digits < 4 { year % 10_i64.pow(digits as u32) } else { year }, digits)
}

impl Pattern {
    fn write(self, shown: Shown, out: &mut String) {
        let start = out.len();
        let is_fraction = matches!(self.name, "MS" | "US") || self.name.starts_with("FF");
        let takes_ordinal = matches!(shown, Shown::Number(..)) || self.name == "Y,YYY";
        let _ = match shown {
            Shown::Number(value, _) if self.is_trimmed && !is_fraction => write!(out, "{value}"),
            Shown::Number(value, digits) => {
                let sign_counts = is_fraction || matches!(self.name, "DD" | "DDD" | "WW");
                write!(
                    out,
                    "{value:0width$}",
                    width = digits + usize::from(value < 0 && !sign_counts)
                )
            }
            Shown::Word(word, width) => {
                let is_padded = !self.is_trimmed && (!self.is_translated || self.name == "RM");
                let written =
                    write!(out, "{word:width$}", width = if is_padded { width } else { 0 });
                match self.case {
                    Case::Upper => out[start..].make_ascii_uppercase(),
                    Case::Lower => out[start..].make_ascii_lowercase(),
                    Case::Capitalized => {}
                }
                written
            }
            Shown::Text(text)
                if self.name == "OF" && self.is_trimmed && text[1..].starts_with('0') =>
            {
                write!(out, "{}{}", &text[..1], &text[2..])
            }
            Shown::Text(text) => write!(out, "{text}"),
        };
        if let Some(case) = self.ordinal.filter(|_| takes_ordinal) {
            let suffix = match &out.as_bytes()[start..] {
                [.., b'1', _] => "th",
                [.., b'1'] => "st",
                [.., b'2'] => "nd",
                [.., b'3'] => "rd",
                _ => "th",
            };
            out.push_str(&if case == Case::Upper { suffix.to_uppercase() } else { suffix.into() });
        }
    }
}
