//! Turns rows into records that read back as the same values.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use pivotwell_protocol::{Csv, Error, Failure};

use super::BYTE_ORDER_MARK;
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::failure::raise;

/// Gives values the text from which a cast makes them again.
pub type Print = fn(&ArrayRef) -> Result<ArrayRef>;

/// Alone on a line, it ends the data for PostgreSQL.
const END_MARK: &str = "\\.";

/// Adds nothing unless `csv` asks for a header.
pub fn encode_header(schema: &Schema, csv: &Csv, into: &mut Vec<u8>) {
    for (position, field) in schema.fields().iter().enumerate().filter(|_| csv.header) {
        encode_field(field.name(), csv, into);
        into.push(if position + 1 < schema.fields().len() { csv.delimiter } else { b'\n' });
    }
}

pub fn encode_rows(batch: &RecordBatch, csv: &Csv, print: Print, into: &mut Vec<u8>) -> Result<()> {
    let texts =
        batch.columns().iter().map(|it| Ok(cast_strictly(&print(it)?, &DataType::Utf8View)?));
    let texts = texts.collect::<Result<Vec<_>>>()?;
    let (columns, start) =
        (texts.iter().map(AsArray::as_string_view).collect::<Vec<_>>(), into.len());
    for row in 0..batch.num_rows() {
        for (position, column) in columns.iter().enumerate() {
            if position > 0 {
                into.push(csv.delimiter);
            }
            match column.is_null(row) {
                true => into.extend_from_slice(csv.null.as_bytes()),
                false => encode_field(column.value(row), csv, into),
            }
        }
        into.push(b'\n');
    }
    if memchr::memchr(0, &into[start..]).is_some() {
        let error = Error::unsupported("exporting a text with a NUL byte to CSV");
        return Err(raise(Failure::Query(error.with_hint("Export it as bytea, or to Parquet."))));
    }
    Ok(())
}

fn encode_field(text: &str, csv: &Csv, into: &mut Vec<u8>) {
    let is_special = |byte| [csv.delimiter, csv.quote, b'\n', b'\r'].contains(&byte);
    let is_mark =
        text == csv.null || text == END_MARK || text.as_bytes().starts_with(BYTE_ORDER_MARK);
    if !is_mark && !text.bytes().any(is_special) {
        return into.extend_from_slice(text.as_bytes());
    }
    into.push(csv.quote);
    for byte in text.bytes() {
        if byte == csv.quote || byte == csv.escape {
            into.push(csv.escape);
        }
        into.push(byte);
    }
    into.push(csv.quote);
}
