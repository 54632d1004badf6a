//! PostgreSQL's binary `numeric`: a header, then digits in base 10,000.

use bytes::{Buf, BufMut};

const NEGATIVE: u16 = 0x4000;
/// These have a sign of their own, and no digits.
const SPECIALS: [(&str, u16); 3] = [("NaN", 0xC000), ("Infinity", 0xD000), ("-Infinity", 0xF000)];

/// `text` is a plain decimal, such as `-12.50`, or a special value.
pub fn encode(text: &[u8], out: &mut Vec<u8>) {
    if let Some(&(_, sign)) = SPECIALS.iter().find(|(name, _)| name.as_bytes() == text) {
        // PostgreSQL sends a bit of an infinity's sign as its scale.
        return [0, 0, sign, (sign & 0x1000) >> 7].into_iter().for_each(|word| out.put_u16(word));
    }
    let (sign, text) = text.strip_prefix(b"-").map_or((0, text), |rest| (NEGATIVE, rest));
    let mut parts = text.splitn(2, |byte| *byte == b'.');
    let (whole, fraction) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let value = |digits: &[u8]| digits.iter().fold(0, |sum, d| sum * 10 + u16::from(d - b'0'));
    let groups: Vec<u16> = (whole.rchunks(4).rev().map(value))
        .chain(fraction.chunks(4).map(|digits| value(digits) * 10u16.pow(4 - digits.len() as u32)))
        .collect();
    let end = groups.iter().rposition(|group| *group != 0).map_or(0, |last| last + 1);
    let start = groups.iter().position(|group| *group != 0).unwrap_or(0);
    out.put_u16((end - start) as u16);
    out.put_i16(if end == 0 { 0 } else { whole.len().div_ceil(4) as i16 - 1 - start as i16 });
    out.put_u16(sign);
    out.put_u16(fraction.len() as u16);
    groups[start..end].iter().for_each(|group| out.put_u16(*group));
}

pub fn decode(mut bytes: &[u8]) -> Option<String> {
    let count = bytes.try_get_u16().ok()?;
    let weight = i32::from(bytes.try_get_i16().ok()?);
    let sign = match bytes.try_get_u16().ok()? {
        0 => "",
        NEGATIVE => "-",
        other => return SPECIALS.iter().find(|it| it.1 == other).map(|it| it.0.into()),
    };
    let scale = usize::from(bytes.try_get_u16().ok()?);
    let groups: Vec<u16> = (0..count)
        .map(|_| bytes.try_get_u16().ok().filter(|group| *group < 10_000))
        .collect::<Option<_>>()?;
    // Leading zeros are never written, so the work is in proportion to the memory that is charged.
    let first = groups.iter().position(|group| *group != 0).map_or(-1, |at| weight - at as i32);
    let mut text = String::from(sign);
    let group = |power: i32| {
        let group = usize::try_from(weight - power).ok().and_then(|index| groups.get(index));
        group.copied().unwrap_or(0)
    };
    let push = |text: &mut String, power| match group(power) {
        0 => text.push_str("0000"),
        group => {
            text.extend([1000, 100, 10, 1].map(|it| char::from(b'0' + (group / it % 10) as u8)))
        }
    };
    text += &group(first.max(0)).to_string();
    (0..first).rev().for_each(|power| push(&mut text, power));
    if scale > 0 {
        text.push('.');
        let end = text.len() + scale;
        (1..=scale.div_ceil(4) as i32).for_each(|place| push(&mut text, -place));
        text.truncate(end);
    }
    text.shrink_to_fit();
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_counted_from_the_point() {
        let mut out = Vec::new();
        encode(b"-12345.60", &mut out);
        assert_eq!(out, [0, 3, 0, 1, 0x40, 0, 0, 2, 0, 1, 0x09, 0x29, 0x17, 0x70]);
    }

    #[test]
    fn values_come_back_as_they_went() {
        for text in ["0", "0.00", "10000", "-0.00001", "100000000.00010", "99999999999999999999.9"]
        {
            let mut out = Vec::new();
            encode(text.as_bytes(), &mut out);
            assert_eq!(decode(&out).as_deref(), Some(text));
        }
    }
}
