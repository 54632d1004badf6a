//! Time zones. Their rules are compiled into the program, so that all nodes agree on them.

mod seasons;

use std::collections::HashMap;
use std::sync::OnceLock;

use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz, TzOffset};
use pivotwell_protocol::{Error, Result, SqlState};

use self::seasons::Seasons;
use crate::civil::{Civil, DAY, HOUR, MINUTE, SECOND, new_year, weekday};
use crate::print;

/// The abbreviations that mean one offset, in minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("utc", 0), ("ut", 0), ("uct", 0), ("gmt", 0), ("z", 0), ("zulu", 0), ("wet", 0), ("bst", 60),
    ("cet", 60), ("met", 60), ("mez", 60), ("wat", 60), ("cest", 120), ("mest", 120), ("mesz", 120),
    ("eet", 120), ("sast", 120), ("ist", 120), ("eest", 180), ("eat", 180), ("idt", 180),
    ("pkt", 300), ("ict", 420), ("hkt", 480), ("awst", 480), ("pht", 480), ("myt", 480),
    ("jst", 540), ("kst", 540), ("acst", 570), ("aest", 600), ("acdt", 630), ("aedt", 660),
    ("nzst", 720), ("nzdt", 780), ("brst", -120), ("ndt", -150), ("brt", -180), ("adt", -180),
    ("nst", -210), ("ast", -240), ("edt", -240), ("est", -300), ("cdt", -300), ("cst", -360),
    ("mdt", -360), ("mst", -420), ("pdt", -420), ("pst", -480), ("akdt", -480), ("akst", -540),
    ("hst", -600),
];

/// An attempt that makes this may be unwound halfway, which would poison a `LazyLock` for good.
fn by_lowercase_name() -> &'static HashMap<String, Tz> {
    static ZONES: OnceLock<HashMap<String, Tz>> = OnceLock::new();
    ZONES.get_or_init(|| TZ_VARIANTS.iter().map(|tz| (tz.name().to_lowercase(), *tz)).collect())
}

/// The library lists no change of the clocks from this year on.
const END_OF_RULES: i64 = 2099;

#[derive(Clone, Debug, PartialEq)]
pub struct Zone {
    name: std::borrow::Cow<'static, str>,
    rules: Rules,
    /// Set in the zone of a session whose `DateStyle` is `DMY`. It is kept here because whatever reads a date
    /// from text needs both.
    pub day_first: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    /// Microseconds east of Greenwich.
    Fixed(i64),
    Named(Tz),
    Seasonal(Seasons),
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl Zone {
    pub const UTC: Self =
        Self { name: std::borrow::Cow::Borrowed("UTC"), rules: Rules::Fixed(0), day_first: false };

    /// So many microseconds east of Greenwich.
    pub fn east(offset: i64) -> Self {
        let name = format!("<{}>{}", print::offset_text(offset), print::offset_text(-offset));
        Self {
            name: name.replace(">+00", ">-00").into(),
            rules: Rules::Fixed(offset),
            day_first: false,
        }
    }

    /// The value of `SET TIME ZONE`, where a number is hours east of Greenwich.
    pub fn of_setting(text: &str) -> Option<Self> {
        let hours = text.parse::<f64>().ok().map(|hours| (hours * 3600.0) as i64);
        let offset = match text.to_lowercase().strip_prefix("interval") {
            Some(rest) => crate::read_interval(rest.trim_end_matches("hourtominute"), None)
                .ok()
                .filter(|interval| interval.months == 0 && interval.days == 0)
                .map(|interval| interval.micros),
            None => hours.map(|seconds| seconds.saturating_mul(SECOND)),
        };
        let zone = match offset {
            Some(offset) if offset.unsigned_abs() < DAY.unsigned_abs() => Self::east(offset),
            Some(_) => return None,
            None => Self::named(text)?,
        };
        // Arrow's clients could be told of no other offset.
        zone.fixed_offset().is_none_or(|it| it % MINUTE == 0 && it.abs() < DAY).then_some(zone)
    }

    /// The zone of `AT TIME ZONE` or of a timestamp's text, where an abbreviation comes first.
    pub fn find(text: &str) -> Result<Self> {
        let seasonal = || {
            let rules = Rules::Seasonal(Seasons::read(text)?);
            Some(Self { name: text.to_uppercase().into(), rules, day_first: false })
        };
        Self::abbreviated(text).or_else(|| Self::named(text)).or_else(seasonal).ok_or_else(|| {
            let message = format!("time zone \"{text}\" not recognized");
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })
    }

    pub(crate) fn abbreviated(text: &str) -> Option<Self> {
        let (name, minutes) = ABBREVIATIONS.iter().find(|it| it.0.eq_ignore_ascii_case(text))?;
        Some(Self { name: (*name).into(), rules: Rules::Fixed(minutes * MINUTE), day_first: false })
    }

    /// A name of the tz database, or POSIX's `UTC+3`, whose hours count *west* of Greenwich.
    pub fn named(text: &str) -> Option<Self> {
        if let Some(&tz) = by_lowercase_name().get(&text.to_lowercase()) {
            let is_utc = matches!(tz, Tz::UTC | Tz::Etc__UTC | Tz::GMT | Tz::Etc__GMT);
            let rules = if is_utc { Rules::Fixed(0) } else { Rules::Named(tz) };
            return Some(Self { name: tz.name().into(), rules, day_first: false });
        }
        let offset = match text.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?.1,
            None => text.trim_start_matches(|it: char| it.is_ascii_alphabetic()),
        };
        let west = read_offset(offset).filter(|west| west.abs() < 168 * HOUR)?;
        Some(Self {
            name: text.to_uppercase().into(),
            rules: Rules::Fixed(-west),
            day_first: false,
        })
    }

    /// The zone in the type of an Arrow timestamp.
    pub fn from_arrow(tag: &str) -> Option<Self> {
        read_offset(tag).map(Self::east).or_else(|| Self::named(tag))
    }

    pub fn to_arrow(&self) -> String {
        let Rules::Fixed(offset) = self.rules else { return self.name().into() };
        let (sign, minutes) = (if offset < 0 { '-' } else { '+' }, offset.abs() / MINUTE);
        format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60)
    }

    /// What `SHOW` says, and [`Self::named`] reads back.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn fixed_offset(&self) -> Option<i64> {
        if let Rules::Fixed(offset) = self.rules { Some(offset) } else { None }
    }

    pub fn is_utc(&self) -> bool {
        self.rules == Rules::Fixed(0)
    }

    #[inline]
    pub fn offset_at(&self, instant: i64) -> i64 {
        match self.rules {
            Rules::Fixed(offset) => offset,
            Rules::Named(tz) => i64::from(rule_at(tz, instant).fix().local_minus_utc()) * SECOND,
            Rules::Seasonal(seasons) => seasons.offset_at(instant),
        }
    }

    pub(crate) fn abbreviation_at(&self, instant: i64) -> String {
        let name = self.name().trim_start_matches("Etc/");
        match (self.rules, name.strip_prefix('<').and_then(|it| it.split_once('>'))) {
            (Rules::Named(tz), _) => rule_at(tz, instant).to_string(),
            (_, Some((quoted, _))) => quoted.into(),
            _ => name.chars().take_while(char::is_ascii_alphabetic).collect(),
        }
    }

    #[inline]
    pub fn clock_at(&self, instant: i64) -> i64 {
        instant.saturating_add(self.offset_at(instant))
    }

    /// A time that the clocks repeat is the later one. One that they skip has the offset from before.
    #[inline]
    pub fn instant_at(&self, clock: i64) -> i64 {
        let after = self.offset_at(clock.saturating_add(DAY));
        match self.offset_at(clock.saturating_sub(after)) == after {
            true => clock.saturating_sub(after),
            false => clock.saturating_sub(self.offset_at(clock.saturating_sub(DAY))),
        }
    }
}

/// A year beyond the rules has those of a late year with the same calendar.
fn rule_at(tz: Tz, mut instant: i64) -> TzOffset {
    if instant >= new_year(END_OF_RULES) * DAY {
        let calendar = |year| (weekday(new_year(year)), new_year(year + 1) - new_year(year));
        let year = Civil::of(instant / DAY).year;
        let twin = (END_OF_RULES - 28..END_OF_RULES).rfind(|it| calendar(*it) == calendar(year));
        instant -= (new_year(year) - new_year(twin.unwrap_or(END_OF_RULES))) * DAY;
    }
    let instant = DateTime::from_timestamp(instant.max(new_year(0) * DAY).div_euclid(SECOND), 0);
    tz.offset_from_utc_datetime(&instant.unwrap_or_default().naive_utc())
}

/// `5`, `-08` or `+05:30:15`, in microseconds.
fn read_offset(text: &str) -> Option<i64> {
    let mut total = 0;
    for (at, part) in text.strip_prefix(['+', '-']).unwrap_or(text).split(':').enumerate() {
        let count = part.parse::<u8>().ok().filter(|it| at == 0 || *it < 60)?;
        total += i64::from(count) * [HOUR, MINUTE, SECOND].get(at)?;
    }
    Some(if text.starts_with('-') { -total } else { total })
}
