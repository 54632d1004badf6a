//! `to_date` and `to_timestamp`. Fields that the text lacks are the first of their range.

use pivotwell_protocol::{Error, Result};

use super::{Pattern, Piece, ROMAN_MONTHS, Template, is_separator};
use crate::civil::{
    Civil, HOUR, JULIAN_EPOCH, MINUTE, MONTHS, SECOND, WEEKDAYS, iso_new_year, new_year,
    time_of_day,
};
use crate::read::{Failure, Written, split_while};

type Read<T> = std::result::Result<T, Failure>;

/// Zero is a field that was not given.
#[derive(Default)]
struct Fields {
    /// Whether the date is by ISO's weeks. The two kinds cannot be mixed.
    is_iso: Option<bool>,
    is_bc: i64,
    century: i64,
    year: i64,
    year_digits: usize,
    month: i64,
    day: i64,
    day_of_year: i64,
    week: i64,
    week_of_month: i64,
    /// From 1 for Sunday.
    weekday: i64,
    julian: i64,
    has_half_days: bool,
    is_pm: i64,
    hour: i64,
    minute: i64,
    second: i64,
    seconds_of_day: i64,
    millis: i64,
    micros: i64,
    /// The decimals that `FF` keeps.
    decimals: Option<u32>,
    zone_sign: i64,
    zone_hour: i64,
    zone_minute: i64,
}

struct Reader<'a> {
    rest: &'a str,
    /// The number at hand ends at its last digit, and not after its pattern's width.
    is_delimited: bool,
    /// A separator that was just skipped may be an offset's sign.
    follows_minus: bool,
}

impl Template {
    pub fn parse(&self, text: &str) -> Result<Written> {
        let written = self.fields(text).and_then(Fields::written);
        written.map_err(|failure| failure.into_error("timestamp in the given format", text))
    }

    fn fields(&self, text: &str) -> Read<Fields> {
        let mut fields = Fields::default();
        let mut reader = Reader { rest: text, is_delimited: false, follows_minus: false };
        // How many more characters have been skipped than the template has asked for.
        let (mut is_exact, mut skipped) = (false, 0);
        for (at, piece) in self.0.iter().enumerate() {
            if reader.rest.is_empty() {
                break;
            }
            is_exact |= matches!(piece, Piece::Pattern(Pattern { name: "FX", .. }));
            if !is_exact && (at == 0 || matches!(piece, Piece::Pattern(_))) {
                skipped += reader.skip_spaces();
            }
            match piece {
                Piece::Pattern(pattern) => {
                    reader.is_delimited = pattern.is_trimmed
                        || pattern.ordinal.is_some()
                        || !self.0.get(at + 1).is_some_and(Piece::is_digits);
                    reader.follows_minus =
                        skipped > 0 && text[..text.len() - reader.rest.len()].ends_with('-');
                    fields.read(pattern.name, &mut reader)?;
                    if pattern.ordinal.is_some() && piece.is_digits() && pattern.name != "TZM" {
                        reader.skip(2);
                    }
                    skipped = if is_exact { skipped } else { reader.skip_spaces() };
                }
                _ if is_exact => reader.skip(1),
                Piece::Separator(_) if reader.rest.starts_with(is_separator) => reader.skip(1),
                Piece::Separator(_) => skipped -= 1,
                Piece::Literal(_) if skipped > 0 => skipped -= 1,
                Piece::Literal(_) => reader.skip(1),
            }
        }
        Ok(fields)
    }
}

impl Piece {
    fn is_digits(&self) -> bool {
        const WORDS: [&str; 17] = [
            "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "DAY", "DY", "FX", "MONTH", "MON", "OF",
            "P.M.", "PM", "RM", "TZH", "TZ",
        ];
        match self {
            Self::Pattern(pattern) => !WORDS.contains(&pattern.name),
            Self::Separator(character) | Self::Literal(character) => character.is_ascii_digit(),
        }
    }
}

impl Reader<'_> {
    fn skip(&mut self, characters: usize) {
        let next = self.rest.char_indices().nth(characters);
        self.rest = next.map_or("", |(at, _)| &self.rest[at..]);
    }

    fn skip_spaces(&mut self) -> i64 {
        let (spaces, rest) = split_while(self.rest, u8::is_ascii_whitespace);
        self.rest = rest;
        spaces.len() as i64
    }

    /// A number, and how many characters it took.
    fn number(&mut self, width: usize) -> Read<(i64, usize)> {
        let spaces = self.skip_spaces() as usize;
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let length = sign + split_while(&self.rest[sign..], u8::is_ascii_digit).0.len();
        let taken = if self.is_delimited { length } else { width };
        if taken <= sign || length < taken {
            return Err(Failure::Syntax);
        }
        let (digits, rest) = self.rest.split_at(taken);
        self.rest = rest;
        Ok((digits.parse::<i32>().map_err(|_| Failure::Overflow)?.into(), spaces + taken))
    }

    /// The position of the longest of `words` that comes next, each cut to `length`.
    fn word(&mut self, words: &[&str], length: usize) -> Read<i64> {
        let cut = words.iter().map(|word| &word[..length.min(word.len())]).zip(0..);
        let found = cut.filter(|(word, _)| {
            self.rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
        });
        let (word, at) = found.max_by_key(|(word, _)| word.len()).ok_or(Failure::Syntax)?;
        self.rest = &self.rest[word.len()..];
        Ok(at)
    }
}

impl Fields {
    fn read(&mut self, name: &str, text: &mut Reader) -> Read<()> {
        const WHOLE: usize = usize::MAX;
        let is_gregorian = matches!(name, "D" | "DD" | "DDD" | "MM" | "MON" | "MONTH" | "RM")
            || name.starts_with(['W', 'Y']);
        if (is_gregorian || name.starts_with('I'))
            && self.is_iso.replace(!is_gregorian) == Some(is_gregorian)
        {
            return Err(Failure::Syntax);
        }
        self.has_half_days |= matches!(name, "AM" | "PM" | "A.M." | "P.M." | "HH" | "HH12");
        let (field, value) = match name {
            "FX" => return Ok(()),
            "Q" => return text.number(1).map(drop),
            "AM" | "PM" => (&mut self.is_pm, text.word(&["AM", "PM"], WHOLE)?),
            "A.M." | "P.M." => (&mut self.is_pm, text.word(&["A.M.", "P.M."], WHOLE)?),
            "AD" | "BC" => (&mut self.is_bc, text.word(&["AD", "BC"], WHOLE)?),
            "A.D." | "B.C." => (&mut self.is_bc, text.word(&["A.D.", "B.C."], WHOLE)?),
            "MONTH" => (&mut self.month, text.word(&MONTHS, WHOLE)? + 1),
            "MON" => (&mut self.month, text.word(&MONTHS, 3)? + 1),
            "RM" => (&mut self.month, text.word(&ROMAN_MONTHS, WHOLE)? + 1),
            "DAY" => (&mut self.weekday, text.word(&WEEKDAYS, WHOLE)? + 1),
            "DY" => (&mut self.weekday, text.word(&WEEKDAYS, 3)? + 1),
            "D" => (&mut self.weekday, text.number(1)?.0),
            "ID" => {
                (&mut self.weekday, Some(text.number(1)?.0 + 1).filter(|it| *it <= 7).unwrap_or(1))
            }
            "HH" | "HH12" | "HH24" => (&mut self.hour, text.number(2)?.0),
            "MI" => (&mut self.minute, text.number(2)?.0),
            "SS" => (&mut self.second, text.number(2)?.0),
            "SSSS" | "SSSSS" => (&mut self.seconds_of_day, text.number(name.len())?.0),
            "MS" => (&mut self.millis, scaled(text.number(3)?, 3)),
            "MM" => (&mut self.month, text.number(2)?.0),
            "DD" => (&mut self.day, text.number(2)?.0),
            "DDD" | "IDDD" => (&mut self.day_of_year, text.number(3)?.0),
            "WW" | "IW" => (&mut self.week, text.number(2)?.0),
            "W" => (&mut self.week_of_month, text.number(1)?.0),
            "CC" => (&mut self.century, text.number(2)?.0),
            "J" => (&mut self.julian, text.number(1)?.0),
            "TZH" => {
                let is_signed = text.rest.starts_with(['+', '-', ' ']);
                let is_west =
                    if is_signed { text.rest.starts_with('-') } else { text.follows_minus };
                text.skip(is_signed.into());
                self.zone_sign = if is_west { -1 } else { 1 };
                (&mut self.zone_hour, text.number(2)?.0)
            }
            "TZM" => {
                self.zone_sign = if self.zone_sign < 0 { -1 } else { 1 };
                (&mut self.zone_minute, text.number(2)?.0)
            }
            "TZ" | "OF" => {
                let error = Error::unsupported(format!("reading the field \"{name}\""));
                return Err(Failure::Other(error.into()));
            }
            "Y,YYY" => {
                text.is_delimited = true;
                let thousands = text.number(1)?.0;
                text.rest = text.rest.strip_prefix(',').ok_or(Failure::Syntax)?;
                (text.is_delimited, self.year_digits) = (false, 4);
                (&mut self.year, 1_000 * thousands + text.number(3)?.0)
            }
            _ if name.starts_with(['Y', 'I']) => {
                let (year, length) = text.number(name.len())?;
                self.year_digits = name.len();
                // A part of a year is the year nearest to 2020 that ends so.
                let start = match year {
                    _ if name.len() == 4 || length >= 4 => 0,
                    ..70 | 100..520 => 2_000,
                    70..100 => 1_900,
                    _ => 1_000,
                };
                (&mut self.year, start + year)
            }
            _ => {
                let decimals = name.strip_prefix("FF").and_then(|digit| digit.parse().ok());
                self.decimals = decimals.or(self.decimals);
                (&mut self.micros, scaled(text.number(decimals.unwrap_or(6) as usize)?, 6))
            }
        };
        if *field != 0 && *field != value {
            return Err(Failure::Syntax);
        }
        *field = value;
        Ok(())
    }

    fn written(self) -> Read<Written> {
        let (days, time) = (self.days()?, self.time()?);
        if !(0..16).contains(&self.zone_hour) || !(0..60).contains(&self.zone_minute) {
            return Err(Failure::Overflow);
        }
        let east = self.zone_sign * (self.zone_hour * HOUR + self.zone_minute * MINUTE);
        let offset = (self.zone_sign != 0).then_some(east);
        Ok(Written { days, time, nanoseconds: 0, offset, zone: None })
    }

    fn year(&self) -> i64 {
        let signed = |count: i64| if self.is_bc == 1 { -count } else { count };
        let (century, within) = (signed(self.century), (self.year + 99) % 100 + 1);
        match self.year {
            0 if century == 0 => 0,
            0 => 100 * (century - i64::from(century > 0)) + 1,
            year if century == 0 || self.year_digits > 2 => {
                signed(year) + i64::from(signed(year) < 0)
            }
            _ if century > 0 => 100 * (century - 1) + within,
            _ if within == 100 => 100 * century + 1,
            _ => 100 * (century + 1) - within + 1,
        }
    }

    fn days(&self) -> Read<i64> {
        let (year, is_iso) = (self.year(), self.is_iso == Some(true));
        let start = match self.julian {
            0 => Civil { year, month: 1, day: 1 },
            julian => Civil::of(julian - JULIAN_EPOCH),
        };
        let mut date = match self.week {
            week if is_iso && week != 0 => {
                let from_monday = if self.weekday == 0 { 0 } else { (self.weekday + 5) % 7 };
                Civil::of(
                    iso_new_year(start.year)
                        + 7 * (week.clamp(-1 << 28, 1 << 28) - 1)
                        + from_monday,
                )
            }
            _ => start,
        };
        let first_of = |week: i64, or: i64| if week != 0 && !is_iso { 7 * week - 6 } else { or };
        let day = first_of(self.week_of_month, self.day);
        let day_of_year = first_of(self.week, self.day_of_year);
        date.day = if day != 0 { day } else { date.day };
        date.month = if self.month != 0 { self.month } else { date.month };
        if day_of_year != 0 && (date.month <= 1 || date.day <= 1) {
            if date.year == 0 && self.is_bc == 0 {
                return Err(Failure::Syntax);
            } else if is_iso {
                return Ok(iso_new_year(date.year) + day_of_year - 1);
            } else if !(1..=new_year(date.year + 1) - new_year(date.year)).contains(&day_of_year) {
                return Err(Failure::Overflow);
            }
            let found = Civil::of(new_year(date.year) + day_of_year - 1);
            date.month = if date.month <= 1 { found.month } else { date.month };
            date.day = if date.day <= 1 { found.day } else { date.day };
        }
        date.checked_days().ok_or(Failure::Overflow)
    }

    fn time(&self) -> Read<i64> {
        let or = |given: i64, otherwise: i64| if given != 0 { given } else { otherwise };
        let mut hour = or(self.hour, self.seconds_of_day / 3_600);
        let minute = or(self.minute, self.seconds_of_day / 60 % 60);
        let second = or(self.second, self.seconds_of_day % 60);
        if self.has_half_days {
            if !(1..=12).contains(&hour) {
                return Err(Failure::Syntax);
            }
            hour = hour % 12 + 12 * self.is_pm;
        }
        let micros = 1_000 * self.millis + self.micros;
        let tick = 10_i64.pow(6 - self.decimals.unwrap_or(6));
        let fits = hour < 24 && (0..60).contains(&second) && (0..SECOND).contains(&micros);
        let rounded = second * SECOND + (micros + tick / 2) / tick * tick;
        time_of_day(hour, minute, rounded).filter(|_| fits).ok_or(Failure::Overflow)
    }
}

/// The digits after a point, as so many decimals.
fn scaled((value, length): (i64, usize), decimals: usize) -> i64 {
    value * 10_i64.pow(decimals.saturating_sub(length) as u32)
}
