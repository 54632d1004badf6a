//! `bytea` and `uuid`, to and from text.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use datafusion::arrow::array::{BinaryArray, FixedSizeBinaryArray, Int32Array, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use pivotwell_protocol::SqlState;

use super::arguments::{BYTES, TEXT, failure, rows, strictly, taking};
use super::text::invalid;
use super::{Function, define};

pub const ALL: [&Function; 6] =
    [&TO_BYTEA, &TO_UUID, &ENCODE, &DECODE, &BYTE_LENGTH, &OCTET_LENGTH];

pub const UUID: DataType = DataType::FixedSizeBinary(16);

const BASE64_LINE: usize = 76;
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_allow_trailing_bits(true)
        .with_decode_padding_mode(DecodePaddingMode::RequireCanonical),
);

pub fn is_bytea(data_type: &DataType) -> bool {
    data_type.is_binary() && *data_type != UUID
}

pub static TO_BYTEA: Function = LazyLock::new(|| {
    define(
        "to_bytea",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(DataType::Binary),
        |args, _| strictly::<BinaryArray, _>(args, |row| parse_bytea(row.text(0)).map(Some)),
    )
});

/// Reads `\x00ff`, or text in which `\\` and `\377` each stand for a byte.
pub fn read_bytea(text: &str) -> Option<Vec<u8>> {
    parse_bytea(text).ok()
}

fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    text.strip_prefix("\\x").map_or_else(|| from_escapes(text), from_hex)
}

fn from_hex(text: &str) -> Result<Vec<u8>> {
    let (mut bytes, mut digits) = (vec![], text.chars());
    while let Some(high) = digits.find(|it| !" \n\t\r".contains(*it)) {
        let pair = high.to_digit(16).zip(digits.next().and_then(|low| low.to_digit(16)));
        let (high, low) = pair.ok_or_else(|| invalid("invalid hexadecimal data"))?;
        bytes.push((high * 16 + low) as u8);
    }
    Ok(bytes)
}

fn from_escapes(mut text: &str) -> Result<Vec<u8>> {
    let mut bytes = vec![];
    while let Some((plain, rest)) = text.split_once('\\') {
        let octal = rest.get(..3).filter(|digits| !digits.starts_with('+'));
        let (byte, length) = match octal.and_then(|digits| u8::from_str_radix(digits, 8).ok()) {
            Some(byte) => (byte, 3),
            None if rest.starts_with('\\') => (b'\\', 1),
            None => return Err(misspelled("bytea")),
        };
        bytes.extend(plain.bytes().chain([byte]));
        text = &rest[length..];
    }
    Ok([&bytes, text.as_bytes()].concat())
}

pub fn misspelled(type_name: &str) -> DataFusionError {
    let message = format!("invalid input syntax for type {type_name}");
    failure(SqlState::INVALID_TEXT_REPRESENTATION, message)
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}

pub static TO_UUID: Function = LazyLock::new(|| {
    define(
        "to_uuid",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(UUID),
        |args, _| {
            let read = |text| read_uuid(text).ok_or_else(|| misspelled("uuid"));
            let values = rows(args).map(|row| row.map(|row| read(row.text(0))).transpose());
            let values = values.collect::<Result<Vec<_>>>()?.into_iter();
            Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values, 16)?))
        },
    )
});

/// It may be in braces, and have a hyphen after any four digits.
fn read_uuid(text: &str) -> Option<Vec<u8>> {
    let bare = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
    let is_digits = |part: &str| {
        !part.is_empty()
            && part.len().is_multiple_of(4)
            && part.bytes().all(|it| it.is_ascii_hexdigit())
    };
    let digits = bare.split('-').map(|part| is_digits(part).then_some(part));
    from_hex(&digits.collect::<Option<String>>()?).ok().filter(|bytes| bytes.len() == 16)
}

pub fn uuid_text(bytes: &[u8]) -> String {
    [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex(&bytes[part])).join("-")
}

fn unknown_encoding(name: &str) -> DataFusionError {
    invalid(format!("unrecognized encoding: \"{name}\""))
}

static ENCODE: Function = LazyLock::new(|| {
    define(
        "encode",
        |types| taking(types, &[BYTES, TEXT], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                let bytes = row.bytes(0);
                let line = |chunk: &[u8]| match BASE64.encode(chunk) {
                    full if chunk.len() * 4 == BASE64_LINE * 3 => full + "\n",
                    last => last,
                };
                let escaped = |&byte: &u8| match byte {
                    b'\\' => r"\\".into(),
                    0 | 128.. => format!("\\{byte:03o}"),
                    _ => char::from(byte).to_string(),
                };
                Ok(Some(match &*row.text(1).to_ascii_lowercase() {
                    "hex" => hex(bytes),
                    "base64" => bytes.chunks(BASE64_LINE / 4 * 3).map(line).collect(),
                    "escape" => bytes.iter().map(escaped).collect(),
                    _ => return Err(unknown_encoding(row.text(1))),
                }))
            })
        },
    )
});

static DECODE: Function = LazyLock::new(|| {
    define(
        "decode",
        |types| taking(types, &[TEXT, TEXT], 2),
        |_| Ok(DataType::Binary),
        |args, _| {
            strictly::<BinaryArray, _>(args, |row| {
                let text = row.text(0);
                let bytes = match &*row.text(1).to_ascii_lowercase() {
                    "hex" => from_hex(text),
                    "base64" => (BASE64.decode(text.replace([' ', '\n', '\t', '\r'], "")))
                        .map_err(|_| invalid("invalid base64 sequence")),
                    "escape" => from_escapes(text),
                    _ => Err(unknown_encoding(row.text(1))),
                };
                bytes.map(Some)
            })
        },
    )
});

pub static BYTE_LENGTH: Function = LazyLock::new(|| {
    define(
        "byte_length",
        |types| taking(types, &[BYTES], 1),
        |_| Ok(DataType::Int32),
        |args, _| strictly::<Int32Array, _>(args, |row| Ok(Some(row.bytes(0).len() as i32))),
    )
});

/// DataFusion's takes only text.
static OCTET_LENGTH: Function = LazyLock::new(|| {
    define(
        "octet_length",
        |types| taking(types, &[if is_bytea(types.first()?) { BYTES } else { TEXT }], 1),
        |_| Ok(DataType::Int32),
        |args, _| {
            let bytes = [super::conversion::cast(&args[0], &BYTES)?];
            strictly::<Int32Array, _>(&bytes, |row| Ok(Some(row.bytes(0).len() as i32)))
        },
    )
});
