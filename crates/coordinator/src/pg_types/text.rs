//! PostgreSQL's text forms of single values, with its default styles.

pub fn integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// The shortest digits that read back as `value`, with an exponent from `plain_below` up.
pub fn float<F>(value: F, plain_below: f64, out: &mut Vec<u8>)
where
    F: ryu::Float + Into<f64> + std::fmt::LowerExp,
{
    let wide: f64 = value.into();
    let plain_from = if size_of::<F>() == 4 { f64::from(1e-4_f32) } else { 1e-4 };
    if wide.is_nan() {
        out.extend_from_slice(b"NaN");
    } else if wide.is_infinite() {
        out.extend_from_slice(if wide > 0.0 { b"Infinity" } else { b"-Infinity" });
    } else if wide == 0.0 || (plain_from..plain_below).contains(&wide.abs()) {
        let mut buffer = ryu::Buffer::new();
        let digits = buffer.format_finite(value);
        out.extend_from_slice(digits.strip_suffix(".0").unwrap_or(digits).as_bytes());
    } else {
        out.extend_from_slice(pivotwell_dialect::float_text(value, 0).as_bytes());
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
}
