//! POSIX's zones with a summer time, such as `CET-1CEST,M3.5.0,M10.5.0/3`. They have the same rules in every year.

use super::read_offset;
use crate::civil::{Civil, DAY, HOUR, new_year, weekday};

/// PostgreSQL's for a zone that states none: those of the United States.
const USUAL_CHANGES: &str = "M3.2.0,M11.1.0";

/// The offsets are microseconds east of Greenwich.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seasons {
    standard: i64,
    summer: i64,
    start: Change,
    end: Change,
}

/// A day of each year, and the time that the clocks show just before they are changed.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Change(Day, i64);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Day {
    /// `Mm.w.d`. Week 5 is the last, and weekday 0 is Sunday.
    Weekday { month: u16, week: u16, weekday: u16 },
    /// `Jn`, from 1. The 29th of February is not counted.
    Julian(u16),
    /// `n`, from 0.
    Counted(u16),
}

impl Seasons {
    pub fn read(text: &str) -> Option<Self> {
        let (times, changes) = text.split_once(',').unwrap_or((text, USUAL_CHANGES));
        let (standard, summer) = split_offset(after_name(times)?);
        let east = |west| read_offset(west).filter(|it| it.abs() < 168 * HOUR).map(|it| -it);
        let standard = east(standard).filter(|_| !summer.is_empty())?;
        let summer = match after_name(summer)? {
            "" => standard + HOUR,
            west => east(west)?,
        };
        let (start, end) = changes.split_once(',')?;
        Some(Self { standard, summer, start: Change::read(start)?, end: Change::read(end)? })
    }

    pub fn offset_at(self, instant: i64) -> i64 {
        let year = Civil::of(instant.div_euclid(DAY)).year;
        // A change near the turn of a year can fall into the one beside it.
        let changes = (year - 2..=year + 1).flat_map(|year| {
            let start = self.start.clock(year).saturating_sub(self.standard);
            let end = self.end.clock(year).saturating_sub(self.summer);
            [(start, self.summer), (end, self.standard)]
        });
        let last = changes.filter(|(at, _)| *at <= instant).max_by_key(|(at, _)| *at);
        last.map_or(self.standard, |(_, offset)| offset)
    }
}

impl Change {
    fn read(text: &str) -> Option<Self> {
        let (day, time) = text.split_once('/').unwrap_or((text, "2"));
        let number = |digits: &str, least, most| {
            digits.parse::<u16>().ok().filter(|it| (least..=most).contains(it))
        };
        let day = match day.split_at_checked(1)? {
            ("M" | "m", parts) => {
                let [month, week, day] = parts.split('.').collect::<Vec<_>>()[..] else {
                    return None;
                };
                Day::Weekday {
                    month: number(month, 1, 12)?,
                    week: number(week, 1, 5)?,
                    weekday: number(day, 0, 6)?,
                }
            }
            ("J" | "j", day) => Day::Julian(number(day, 1, 365)?),
            _ => Day::Counted(number(day, 0, 365)?),
        };
        Some(Self(day, read_offset(time)?))
    }

    fn clock(self, year: i64) -> i64 {
        let day = match self.0 {
            Day::Weekday { month, week, weekday: wanted } => {
                let first = Civil { year, month: month.into(), day: 1 };
                let skipped = (i64::from(wanted) - weekday(first.days())).rem_euclid(7);
                let weeks = i64::from(week - 1).min((first.days_in_month() - 1 - skipped) / 7);
                first.days() + skipped + 7 * weeks
            }
            Day::Julian(day @ 60..) => {
                Civil { year, month: 3, day: 1 }.days() + i64::from(day - 60)
            }
            Day::Julian(day) => new_year(year) + i64::from(day - 1),
            Day::Counted(day) => new_year(year) + i64::from(day),
        };
        day.saturating_mul(DAY).saturating_add(self.1)
    }
}

/// A name is in angle brackets, or is whatever comes before a number.
fn after_name(text: &str) -> Option<&str> {
    match text.strip_prefix('<') {
        Some(quoted) => Some(quoted.split_once('>')?.1),
        None => Some(text.trim_start_matches(|it| !matches!(it, '0'..='9' | '+' | '-'))),
    }
}

/// The offset that a text begins with, and the rest.
fn split_offset(text: &str) -> (&str, &str) {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let rest = unsigned.trim_start_matches(|it| matches!(it, '0'..='9' | ':'));
    text.split_at(text.len() - rest.len())
}
