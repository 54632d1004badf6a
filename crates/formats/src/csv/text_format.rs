//! The `text` format of PostgreSQL's `COPY`, which has backslash escapes in place of quotes.

use memchr::memchr2;
use pivotwell_protocol::Csv;

/// The position of the first `wanted` byte that no backslash escapes, and whether a backslash comes before it.
pub fn find_unescaped(wanted: u8, text: &[u8]) -> (Option<usize>, bool) {
    let mut at = 0;
    while let Some(found) = text.get(at..).and_then(|rest| memchr2(wanted, b'\\', rest)) {
        if text[at + found] == wanted {
            return (Some(at + found), at > 0);
        }
        at += found + 2;
    }
    (None, at > 0)
}

/// Shows `visit` the value of each field of a whole `record`. `room` is to work in.
///
/// Returns whether any field has `\.`, which may only end the data.
pub fn for_each_field(
    mut record: &[u8],
    csv: &Csv,
    room: &mut Vec<u8>,
    mut visit: impl FnMut(Option<&[u8]>),
) -> bool {
    let mut has_end_marker = false;
    loop {
        let (end, has_escapes) = find_unescaped(csv.delimiter, record);
        let field = &record[..end.unwrap_or(record.len())];
        if field == csv.null.as_bytes() {
            visit(None);
        } else if has_escapes {
            room.clear();
            has_end_marker |= unescape(field, room);
            visit(Some(room));
        } else {
            visit(Some(field));
        }
        let Some(end) = end else { return has_end_marker };
        record = &record[end + 1..];
    }
}

/// Returns whether the field has `\.`.
fn unescape(mut field: &[u8], into: &mut Vec<u8>) -> bool {
    let mut has_end_marker = false;
    loop {
        let (byte, length) = match *field {
            [] | [b'\\'] => return has_end_marker,
            [b'\\', b'0'..=b'7', ..] => number(field, 1, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(field, 2, 16),
            [b'\\', letter, ..] => {
                has_end_marker |= letter == b'.';
                let control = b"btnvfr".iter().zip(8..).find(|it| *it.0 == letter);
                (control.map_or(letter, |it| it.1), 2)
            }
            [byte, ..] => (byte, 1),
        };
        into.push(byte);
        field = &field[length..];
    }
}

/// The byte that an `escape` of at most four bytes spells in digits from `start` on, and the escape's length.
fn number(escape: &[u8], start: usize, radix: u32) -> (u8, usize) {
    let digits = escape.iter().take(4).skip(start).map_while(|it| char::from(*it).to_digit(radix));
    let (value, end) = digits.fold((0, start), |(value, end), it| (value * radix + it, end + 1));
    (value as u8, end)
}
