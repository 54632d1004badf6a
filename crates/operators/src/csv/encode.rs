//! Turns rows into records that read back as the same values.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use pivotwell_protocol::Csv;

/// Adds nothing unless `csv` asks for a header.
pub fn encode_header(schema: &Schema, csv: &Csv, into: &mut Vec<u8>) {
    for (position, field) in schema.fields().iter().enumerate().filter(|_| csv.header) {
        encode_field(field.name(), csv, into);
        into.push(if position + 1 < schema.fields().len() { csv.delimiter } else { b'\n' });
    }
}

pub fn encode_rows(batch: &RecordBatch, csv: &Csv, into: &mut Vec<u8>) -> Result<(), ArrowError> {
    let options = FormatOptions::default().with_display_error(false);
    let columns = batch.columns().iter().map(|column| {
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
