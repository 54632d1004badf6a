//! Turns rows into records that read back as the same values.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use pivotwell_protocol::Csv;

use crate::batch::{cast_strictly, is_json};

/// Adds nothing unless `csv` asks for a header.
pub fn encode_header(schema: &Schema, csv: &Csv, into: &mut Vec<u8>) {
    for (position, field) in schema.fields().iter().enumerate().filter(|_| csv.header) {
        encode_field(field.name(), csv, into);
        into.push(if position + 1 < schema.fields().len() { csv.delimiter } else { b'\n' });
    }
}

pub fn encode_rows(batch: &RecordBatch, csv: &Csv, into: &mut Vec<u8>) -> Result<(), ArrowError> {
    let options = FormatOptions::default().with_display_error(false);
    let columns = batch.columns().iter().map(printable).collect::<Result<Vec<_>, _>>()?;
    let columns = columns.iter().map(|column| {
        let prefix = if column.data_type().is_binary() { "\\x" } else { "" };
        Ok((column.logical_nulls(), prefix, ArrayFormatter::try_new(column, &options)?))
    });
    let (columns, mut text) = (columns.collect::<Result<Vec<_>, ArrowError>>()?, String::new());
    for row in 0..batch.num_rows() {
        for (position, (nulls, prefix, values)) in columns.iter().enumerate() {
            if position > 0 {
                into.push(csv.delimiter);
            }
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                into.extend_from_slice(csv.null.as_bytes());
                continue;
            }
            text.clear();
            text.push_str(prefix);
            values.value(row).write(&mut text)?;
            encode_field(&text, csv, into);
        }
        into.push(b'\n');
    }
    Ok(())
}

/// Arrow would print a UUID as bytes, and JSON as a struct.
fn printable(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match column.data_type() {
        DataType::FixedSizeBinary(16) => {
            let uuids = column.as_fixed_size_binary().iter();
            let texts = uuids.map(|bytes| Some(uuid::Uuid::from_slice(bytes?).ok()?.to_string()));
            Ok(Arc::new(texts.collect::<StringArray>()))
        }
        own if is_json(own) => cast_strictly(column, &DataType::Utf8),
        _ => Ok(column.clone()),
    }
}

fn encode_field(text: &str, csv: &Csv, into: &mut Vec<u8>) {
    let is_special = |byte| [csv.delimiter, csv.quote, b'\n', b'\r'].contains(&byte);
    if text != csv.null && !text.bytes().any(is_special) {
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
