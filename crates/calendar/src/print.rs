//! PostgreSQL's text forms, in its default styles.

use std::io::Write;

use crate::civil::{Civil, DAY, SECOND};
use crate::{Interval, Zone, is_infinite};

pub fn date(days: i64, out: &mut Vec<u8>) {
    if is_infinite(days) {
        return infinity(days, out);
    }
    let era = calendar_day(days, out);
    out.extend_from_slice(era);
}

/// With a zone, it is an instant as that zone's clocks show it.
pub fn timestamp(micros: i64, zone: Option<&Zone>, out: &mut Vec<u8>) {
    if is_infinite(micros) {
        return infinity(micros, out);
    }
    let east = zone.map(|zone| zone.offset_at(micros));
    let clock = micros.saturating_add(east.unwrap_or(0));
    let era = calendar_day(clock.div_euclid(DAY), out);
    out.push(b' ');
    time(clock.rem_euclid(DAY).unsigned_abs(), out);
    if let Some(east) = east {
        offset(east, out);
    }
    out.extend_from_slice(era);
}

fn infinity(sign: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(if sign < 0 { b"-infinity" } else { b"infinity" });
}

pub fn time(micros: u64, out: &mut Vec<u8>) {
    let seconds = micros / 1_000_000;
    padded(seconds / 3600, 2, out);
    out.push(b':');
    padded(seconds / 60 % 60, 2, out);
    out.push(b':');
    padded(seconds % 60, 2, out);
    if !micros.is_multiple_of(1_000_000) {
        out.push(b'.');
        padded(micros % 1_000_000, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub fn interval(Interval { months, days, micros }: Interval, out: &mut Vec<u8>) {
    let start = out.len();
    let mut after_negative = false;
    let mut separate = |negative: bool, out: &mut Vec<u8>| {
        if out.len() > start {
            out.extend_from_slice(if after_negative && !negative { b" +" } else { b" " });
        }
        after_negative = negative;
    };
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            separate(count < 0, out);
            let _ = write!(out, "{count} {unit}{}", if count == 1 { "" } else { "s" });
        }
    }
    if micros != 0 || out.len() == start {
        separate(micros < 0, out);
        if micros < 0 {
            out.push(b'-');
        }
        time(micros.unsigned_abs(), out);
    }
}

/// `+02`, `+05:30` or `-04:56:02`.
pub fn offset(east: i64, out: &mut Vec<u8>) {
    let seconds = (east / SECOND).unsigned_abs();
    out.push(if east < 0 { b'-' } else { b'+' });
    padded(seconds / 3600, 2, out);
    for (part, rest) in [(seconds / 60 % 60, seconds % 3600), (seconds % 60, seconds % 60)] {
        if rest != 0 {
            out.push(b':');
            padded(part, 2, out);
        }
    }
}

pub(crate) fn offset_text(east: i64) -> String {
    let mut out = Vec::new();
    offset(east, &mut out);
    String::from_utf8_lossy(&out).into()
}

/// Writes the day, and returns what must end the value: there is no year 0, but 1 BC.
fn calendar_day(days: i64, out: &mut Vec<u8>) -> &'static [u8] {
    let Civil { year, month, day } = Civil::of(days);
    padded(if year > 0 { year } else { 1 - year }.unsigned_abs(), 4, out);
    out.push(b'-');
    padded(month.unsigned_abs(), 2, out);
    out.push(b'-');
    padded(day.unsigned_abs(), 2, out);
    if year > 0 { b"" } else { b" BC" }
}

#[inline]
fn padded(value: u64, width: usize, out: &mut Vec<u8>) {
    if width == 2 && value < 100 {
        return out.extend_from_slice(&[b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value).as_bytes();
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend_from_slice(digits);
}

#[cfg(test)]
mod tests {
    use super::*;

    macro_rules! written {
        ($print:ident($($arg:expr),*)) => {{
            let mut out = Vec::new();
            $print($($arg),*, &mut out);
            String::from_utf8(out).unwrap()
        }};
    }

    #[test]
    fn times_before_the_epoch_and_the_era() {
        let early = written!(timestamp(-500, Some(&Zone::UTC)));
        assert_eq!(early, "1969-12-31 23:59:59.9995+00");
        assert_eq!(written!(date(-719_163)), "0001-12-31 BC");
        assert_eq!(written!(date(11_016)), "2000-02-29");
    }

    #[test]
    fn intervals_sign_each_part() {
        for ((months, days, micros), text) in [
            ((0, 0, 0), "00:00:00"),
            ((14, 1, 0), "1 year 2 mons 1 day"),
            ((0, -1, 3_600_000_000), "-1 days +01:00:00"),
            ((0, 2, -1_500_000), "2 days -00:00:01.5"),
        ] {
            assert_eq!(written!(interval(Interval { months, days, micros })), text);
        }
    }
}
