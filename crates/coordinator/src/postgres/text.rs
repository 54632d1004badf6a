//! PostgreSQL's text forms of single values, with its default styles and in UTC.

use std::io::Write;

use chrono::{Datelike, NaiveDate};

use super::types::MICROS_PER_DAY;

pub fn integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// The shortest digits that read back as `value`, with an exponent from `plain_below` up.
pub fn float<F>(value: F, plain_below: f64, out: &mut Vec<u8>)
where
    F: ryu::Float + Into<f64> + std::fmt::LowerExp,
{
    let wide: f64 = value.into();
    if wide.is_nan() {
        out.extend_from_slice(b"NaN");
    } else if wide.is_infinite() {
        out.extend_from_slice(if wide > 0.0 { b"Infinity" } else { b"-Infinity" });
    } else if wide == 0.0 || (1e-4..plain_below).contains(&wide.abs()) {
        let mut buffer = ryu::Buffer::new();
        let digits = buffer.format_finite(value);
        out.extend_from_slice(digits.strip_suffix(".0").unwrap_or(digits).as_bytes());
    } else {
        let scientific = format!("{value:e}");
        let (digits, exponent) = scientific.split_once('e').unwrap_or((&scientific, "0"));
        let _ = write!(out, "{digits}e{:+03}", exponent.parse::<i32>().unwrap_or(0));
    }
}

/// `unscaled` is the decimal's value times ten to the power of `scale`, as a signed integer.
pub fn decimal(unscaled: &str, scale: i8, out: &mut Vec<u8>) {
    let digits = unscaled.trim_start_matches('-').as_bytes();
    if digits.len() < unscaled.len() {
        out.push(b'-');
    }
    let places = usize::from(scale.unsigned_abs());
    if scale <= 0 {
        out.extend_from_slice(digits);
        out.resize(out.len() + if digits == b"0" { 0 } else { places }, b'0');
        return;
    }
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    out.push(b'.');
    out.resize(out.len() + places - fraction.len(), b'0');
    out.extend_from_slice(fraction);
}

pub fn bytes(value: &[u8], out: &mut Vec<u8>) {
    const HEX: &[u8; 16] = b"0123456789abcdef";
    out.extend_from_slice(b"\\x");
    for byte in value {
        out.extend_from_slice(&[HEX[usize::from(byte >> 4)], HEX[usize::from(byte & 15)]]);
    }
}

/// `days` count from 1970.
pub fn date(days: i64, out: &mut Vec<u8>) {
    let era = calendar_day(days, out);
    out.extend_from_slice(era);
}

/// `micros` count from 1970.
pub fn timestamp(micros: i64, zoned: bool, out: &mut Vec<u8>) {
    let era = calendar_day(micros.div_euclid(MICROS_PER_DAY), out);
    out.push(b' ');
    time(micros.rem_euclid(MICROS_PER_DAY).unsigned_abs(), out);
    if zoned {
        out.extend_from_slice(b"+00");
    }
    out.extend_from_slice(era);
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

pub fn interval(months: i32, days: i32, micros: i64, out: &mut Vec<u8>) {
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

/// Quotes the array element that begins at `start`, if it could be misread.
pub fn quote_element(start: usize, out: &mut Vec<u8>) {
    let element = &out[start..];
    let special = |byte: &u8| b"{},\"\\\x0b".contains(byte) || byte.is_ascii_whitespace();
    if element.is_empty() || element.eq_ignore_ascii_case(b"null") || element.iter().any(special) {
        let element = out.split_off(start);
        out.push(b'"');
        for byte in element {
            if matches!(byte, b'"' | b'\\') {
                out.push(b'\\');
            }
            out.push(byte);
        }
        out.push(b'"');
    }
}

/// Writes the day, and returns what must end the value: there is no year 0, but 1 BC.
fn calendar_day(days: i64, out: &mut Vec<u8>) -> &'static [u8] {
    // The calendar repeats every 400 years, which takes any day into chrono's range.
    const CYCLE_DAYS: i64 = 146_097;
    let day = NaiveDate::from_epoch_days(days.rem_euclid(CYCLE_DAYS) as i32).unwrap_or_default();
    let year = i64::from(day.year()) + 400 * days.div_euclid(CYCLE_DAYS);
    padded(if year > 0 { year } else { 1 - year }.unsigned_abs(), 4, out);
    out.push(b'-');
    padded(day.month().into(), 2, out);
    out.push(b'-');
    padded(day.day().into(), 2, out);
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

    fn written(write: impl FnOnce(&mut Vec<u8>)) -> String {
        let mut out = Vec::new();
        write(&mut out);
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn floats_take_an_exponent_where_postgres_does() {
        for (value, text) in [
            (1.0, "1"),
            (-0.0, "-0"),
            (0.0001, "0.0001"),
            (0.00001, "1e-05"),
            (123456789012345.0, "123456789012345"),
            (1.5e15, "1.5e+15"),
            (f64::NEG_INFINITY, "-Infinity"),
            (f64::NAN, "NaN"),
        ] {
            assert_eq!(written(|out| float(value, 1e15, out)), text);
        }
    }

    #[test]
    fn decimals_keep_their_scale() {
        for (unscaled, scale, text) in
            [("-5", 3, "-0.005"), ("1200", 2, "12.00"), ("12", -2, "1200"), ("0", -2, "0")]
        {
            assert_eq!(written(|out| decimal(unscaled, scale, out)), text);
        }
    }

    #[test]
    fn times_before_the_epoch_and_the_era() {
        assert_eq!(written(|out| timestamp(-500, true, out)), "1969-12-31 23:59:59.9995+00");
        assert_eq!(written(|out| date(-719_163, out)), "0001-12-31 BC");
        assert_eq!(written(|out| date(11_016, out)), "2000-02-29");
    }

    #[test]
    fn intervals_sign_each_part() {
        for ((months, days, micros), text) in [
            ((0, 0, 0), "00:00:00"),
            ((14, 1, 0), "1 year 2 mons 1 day"),
            ((0, -1, 3_600_000_000), "-1 days +01:00:00"),
            ((0, 2, -1_500_000), "2 days -00:00:01.5"),
        ] {
            assert_eq!(written(|out| interval(months, days, micros, out)), text);
        }
    }
}
