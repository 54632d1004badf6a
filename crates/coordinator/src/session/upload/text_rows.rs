//! Writes typed values in the `text` format of `COPY`, so that every upload is read by the same rules.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use pivotwell_protocol::Result;

use super::{PART_BYTES, Part};
use crate::pg_types::TextColumn;
use crate::session::Value;
use crate::session::arrow_parameters::value_at;
use crate::session::parameters::inexact_interval;

#[derive(Default)]
pub struct TextRows {
    parts: Vec<Part>,
    /// Of the part that is being written.
    text: Vec<u8>,
    lines: u64,
}

impl TextRows {
    pub fn push_value(&mut self, value: &Value) {
        self.push_field(|out| write_value(value, out));
    }

    /// `write` writes the value's text, or returns false for NULL.
    fn push_field(&mut self, write: impl FnOnce(&mut Vec<u8>) -> bool) {
        let (start, out) = (self.text.len(), &mut self.text);
        if !write(out) {
            out.extend_from_slice(b"\\N");
        } else if out[start..].iter().any(|it| matches!(it, b'\\' | b'\t' | b'\n' | b'\r')) {
            for byte in out.split_off(start) {
                match byte {
                    b'\\' | b'\t' | b'\n' | b'\r' => out.extend(byte.escape_ascii()),
                    _ => out.push(byte),
                }
            }
        }
        // A reader would drop these bytes at the start of its input, as a byte order mark.
        if start == 0 && out.first() == Some(&0xef) {
            out.insert(0, b'\\');
        }
        out.push(b'\t');
    }

    /// A row has at least one field.
    pub fn end_row(&mut self) {
        self.text.pop();
        self.text.push(b'\n');
        self.lines += 1;
        if self.text.len() >= PART_BYTES + PART_BYTES / 2 {
            self.end_part();
        }
    }

    fn end_part(&mut self) {
        let (text, lines) = (std::mem::take(&mut self.text), std::mem::take(&mut self.lines));
        self.parts.push(Part { text, lines });
    }

    pub fn finish(mut self) -> Vec<Part> {
        self.end_part();
        self.parts
    }

    /// Adds a client's Arrow rows. They mean what they would as parameters.
    pub fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        use DataType::{Boolean, Date32, Timestamp};
        let prints_as_parameter = |it: &DataType| {
            it.is_numeric()
                || it.is_string()
                || matches!(it, Boolean | Date32)
                || matches!(it, Timestamp(unit, _) if *unit != arrow::datatypes::TimeUnit::Nanosecond)
        };
        let printers = batch.columns().iter();
        let printers =
            printers.map(|it| prints_as_parameter(it.data_type()).then(|| TextColumn::new(it)));
        let printers = printers.map(Option::transpose).collect::<Result<Vec<_>>>()?;
        for row in 0..batch.num_rows() {
            for (column, printer) in batch.columns().iter().zip(&printers) {
                match printer {
                    Some(printer) => self.push_field(|out| printer.write(row, out)),
                    None => self.push_value(&exact_in_lists(value_at(column, row)?)?),
                }
            }
            self.end_row();
        }
        Ok(())
    }
}

/// As in a parameter, only an interval that stands alone may lose a fraction of a microsecond.
fn exact_in_lists(value: Value) -> Result<Value> {
    fn is_inexact(item: &Value) -> bool {
        matches!(item, Value::JustAbove(_))
            || matches!(item, Value::List(it) if it.iter().any(is_inexact))
    }
    match &value {
        Value::List(items) if items.iter().any(is_inexact) => Err(inexact_interval()),
        _ => Ok(value),
    }
}

/// Returns false for NULL.
fn write_value(value: &Value, out: &mut Vec<u8>) -> bool {
    const DIGITS: &[u8] = b"0123456789abcdef";
    match value {
        Value::Null => return false,
        Value::Text(text) | Value::JustAbove(text) => out.extend_from_slice(text.as_bytes()),
        Value::Bytes(bytes) => {
            out.extend_from_slice(b"\\x");
            out.extend(
                bytes.iter().flat_map(|it| [it >> 4, it & 15]).map(|it| DIGITS[usize::from(it)]),
            );
        }
        Value::List(items) => {
            out.push(b'{');
            for (at, item) in items.iter().enumerate() {
                out.extend((at > 0).then_some(b','));
                write_item(item, out);
            }
            out.push(b'}');
        }
    }
    true
}

fn write_item(item: &Value, out: &mut Vec<u8>) {
    let start = out.len();
    if !write_value(item, out) {
        out.extend_from_slice(b"NULL");
    } else if !matches!(item, Value::List(_)) {
        let text = out.split_off(start);
        out.push(b'"');
        for byte in text {
            out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte]));
        }
        out.push(b'"');
    }
}
