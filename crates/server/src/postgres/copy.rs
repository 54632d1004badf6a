//! Rows as the `CopyData` messages of `COPY … TO STDOUT`, one for each.

use arrow::datatypes::Schema;
use bytes::BufMut;
use pgwire::messages::copy::MESSAGE_TYPE_BYTE_COPY_DATA;

use super::rows::{Column, message, write_fields};
use pivotwell_coordinator::session::{CopyFormat, CopyOptions};

/// The signature, no flags and no extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub struct CopyWriter {
    options: CopyOptions,
    /// For each column, whether its values are always quoted.
    quoted: Vec<bool>,
    /// For each byte, whether a value that has it must be escaped or quoted.
    special: [bool; 256],
}

impl CopyWriter {
    pub fn new(options: &CopyOptions, schema: &Schema) -> Self {
        let is_quoted = |name| options.force_quote.iter().any(|it| it == "*" || it == name);
        let quoted = schema.fields().iter().map(|field| is_quoted(field.name())).collect();
        let special = std::array::from_fn(|byte| match (byte as u8, options.format) {
            (b'\n' | b'\r', _) => true,
            (byte, CopyFormat::Csv) => byte == options.delimiter || byte == options.quote,
            (byte, _) => byte == options.delimiter || b"\\\x08\t\x0b\x0c".contains(&byte),
        });
        Self { options: options.clone(), quoted, special }
    }

    pub fn write_header(&self, schema: &Schema, out: &mut Vec<u8>) {
        if self.options.header {
            self.line(schema.fields().len(), out, |at, out| {
                out.extend_from_slice(schema.field(at).name().as_bytes());
                Some(false)
            });
        }
    }

    /// Clients look for the binary header in the same message as the first row.
    pub fn write_row(&self, columns: &[Column], row: usize, is_first: bool, out: &mut Vec<u8>) {
        if self.options.format != CopyFormat::Binary {
            return self.line(columns.len(), out, |at, out| {
                columns[at].write_value(row, out).then(|| self.quoted[at])
            });
        }
        message(MESSAGE_TYPE_BYTE_COPY_DATA, out, |out| {
            out.extend_from_slice(if is_first { BINARY_HEADER } else { b"" });
            write_fields(columns, row, out);
        });
    }

    pub fn write_end(&self, rows: u64, out: &mut Vec<u8>) {
        if self.options.format == CopyFormat::Binary {
            message(MESSAGE_TYPE_BYTE_COPY_DATA, out, |out| {
                out.extend_from_slice(if rows == 0 { BINARY_HEADER } else { b"" });
                out.put_i16(-1);
            });
        }
    }

    /// `write` writes a value as it is, and says whether to quote it anyway, or that it is NULL.
    #[inline]
    fn line(
        &self,
        count: usize,
        out: &mut Vec<u8>,
        write: impl Fn(usize, &mut Vec<u8>) -> Option<bool>,
    ) {
        let CopyOptions { format, delimiter, null, .. } = &self.options;
        message(MESSAGE_TYPE_BYTE_COPY_DATA, out, |out| {
            for at in 0..count {
                if at > 0 {
                    out.push(*delimiter);
                }
                let start = out.len();
                let Some(always) = write(at, out) else {
                    out.extend_from_slice(null.as_bytes());
                    continue;
                };
                let value = &out[start..];
                let is_special = value.iter().any(|byte| self.special[usize::from(*byte)]);
                if *format == CopyFormat::Text && is_special {
                    self.escape(&out.split_off(start), out);
                } else if *format == CopyFormat::Csv
                    && (always
                        || is_special
                        || value == null.as_bytes()
                        || (count == 1 && value == b"\\."))
                {
                    self.quote(&out.split_off(start), out);
                }
            }
            out.push(b'\n');
        });
    }

    fn escape(&self, value: &[u8], out: &mut Vec<u8>) {
        for &byte in value {
            match byte {
                8..=13 => out.extend_from_slice(&[b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                _ if self.special[usize::from(byte)] => out.extend_from_slice(&[b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }

    fn quote(&self, value: &[u8], out: &mut Vec<u8>) {
        let CopyOptions { quote, escape, .. } = self.options;
        out.push(quote);
        for &byte in value {
            if byte == quote || byte == escape {
                out.push(escape);
            }
            out.push(byte);
        }
        out.push(quote);
    }
}
