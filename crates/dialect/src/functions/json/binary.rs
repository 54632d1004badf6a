//! The one text that `jsonb` has for a document, and its order.

use std::collections::BTreeMap;

use datafusion::common::Result;
use pivotwell_protocol::SqlState;
use serde_json::value::RawValue;

use super::{as_text, elements, kind, members, parse, quoted, without_nul};
use crate::error::{out_of_range, raise};
use crate::functions::arguments::failure;

/// Each level is read again by the one above it.
const DEEPEST: usize = 200;
/// A number is written out in full.
const LARGEST_EXPONENT: u32 = 1000;

/// Keys are unique and sorted, and strings, numbers and spaces have one spelling.
pub fn normalized(document: &RawValue) -> Result<String> {
    let mut text = String::new();
    write(document, 0, &mut text).map(|()| text)
}

/// Two objects make one, in which the second's members count. Any other two make an array.
pub fn joined(documents: [&RawValue; 2]) -> Result<String> {
    let are_objects = documents.iter().all(|it| kind(it) == "object");
    let parts = documents.map(|it| match are_objects || kind(it) == "array" {
        true => &it.get()[1..it.get().len() - 1],
        false => it.get(),
    });
    let parts = parts.into_iter().filter(|it| !it.is_empty()).collect::<Vec<_>>().join(",");
    normalized(parse(&if are_objects { format!("{{{parts}}}") } else { format!("[{parts}]") })?)
}

#[recursive::recursive]
fn write(value: &RawValue, depth: usize, out: &mut String) -> Result<()> {
    if depth > DEEPEST {
        let message = format!("jsonb may have at most {DEEPEST} levels");
        return Err(failure(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    let (brackets, parts): (_, Vec<_>) = match kind(value) {
        "array" => (['[', ']'], elements(value)?.into_iter().map(|it| (None, it)).collect()),
        "object" => (['{', '}'], sorted(value)?.map(|(key, it)| (Some(key), it)).collect()),
        scalar => {
            *out += &match scalar {
                "string" => quoted(&as_text(value)?.unwrap_or_default()),
                "number" => plain_number(value.get())?,
                _ => value.get().into(),
            };
            return Ok(());
        }
    };
    out.push(brackets[0]);
    for (at, (key, part)) in parts.into_iter().enumerate() {
        *out += if at > 0 { ", " } else { "" };
        if let Some(key) = key {
            *out += &(quoted(&without_nul(key)?) + ": ");
        }
        write(part, depth + 1, out)?;
    }
    out.push(brackets[1]);
    Ok(())
}

/// Shorter keys come first, and of equal ones the last counts.
fn sorted(object: &RawValue) -> Result<impl ExactSizeIterator<Item = (String, &RawValue)>> {
    let by_key = members(object)?.into_iter().map(|(key, value)| ((key.len(), key), value));
    Ok(by_key.collect::<BTreeMap<_, _>>().into_iter().map(|((_, key), value)| (key, value)))
}

/// Without an exponent, and with the decimals that were written.
fn plain_number(written: &str) -> Result<String> {
    let (mantissa, exponent) = written.split_once(['e', 'E']).unwrap_or((written, "0"));
    let exponent = exponent.parse::<i32>().ok().filter(|it| it.unsigned_abs() <= LARGEST_EXPONENT);
    let exponent = exponent.ok_or_else(|| raise(out_of_range("a number in jsonb is")))?;
    let unsigned = mantissa.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let scale = fraction.len() as i64 - i64::from(exponent);
    let (zeros, scale) = ("0".repeat(-scale.min(0) as usize), scale.max(0) as usize);
    let digits = format!("{whole}{fraction}{zeros}");
    let digits = digits.trim_start_matches('0');
    let sign = if written.starts_with('-') && !digits.is_empty() { "-" } else { "" };
    let digits = "0".repeat((scale + 1).saturating_sub(digits.len())) + digits;
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    Ok(format!("{sign}{whole}{}{fraction}", if scale > 0 { "." } else { "" }))
}

/// Bytes that compare as normalized documents do: null, strings, numbers, booleans, arrays and
/// objects, the last two first by their sizes. At the top a scalar counts as an array of one, which
/// puts the empty array before all else.
pub fn order_key(document: &RawValue) -> Result<Vec<u8>> {
    let mut key = vec![u8::from(document.get() != "[]")];
    write_key(document, &mut key).map(|()| key)
}

#[recursive::recursive]
fn write_key(value: &RawValue, key: &mut Vec<u8>) -> Result<()> {
    const KINDS: [&str; 6] = ["null", "string", "number", "boolean", "array", "object"];
    key.push(KINDS.iter().take_while(|it| **it != kind(value)).count() as u8);
    match kind(value) {
        "array" => {
            let elements = elements(value)?;
            key.extend(elements.len().to_be_bytes());
            elements.into_iter().try_for_each(|element| write_key(element, key))?;
        }
        "object" => {
            let members = sorted(value)?;
            key.extend(members.len().to_be_bytes());
            for (name, member) in members {
                key.extend(name.bytes().chain([0]));
                write_key(member, key)?;
            }
        }
        "number" => number_key(value.get(), key),
        _ => key.extend(as_text(value)?.unwrap_or_default().bytes().chain([0])),
    }
    Ok(())
}

/// The sign, the length of the whole part, and the digits. A negative number's are inverted.
fn number_key(plain: &str, key: &mut Vec<u8>) {
    let unsigned = plain.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.trim_end_matches('0').bytes());
    let magnitude = whole.len().to_be_bytes().into_iter().chain(digits).chain([0]);
    let inversion = if plain.starts_with('-') { u8::MAX } else { 0 };
    key.push(!inversion);
    key.extend(magnitude.map(|byte| byte ^ inversion));
}
