//! Reads the `binary` format of `COPY`, and turns its rows into text.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures::future::ready;
use futures::{Stream, TryStreamExt, stream};
use pgwire::api::Type;
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::memory::Meter;
use pivotwell_coordinator::session::{PART_BYTES, Part, TextRows, Value};
use pivotwell_formats::csv::LONGEST_RECORD_BYTES;
use pivotwell_protocol::{Error, Result, SqlState};

use crate::postgres::copy::BINARY_HEADER;
use crate::postgres::parameters::{check_element_type, from_binary_field};

/// So many threads convert the rows of one client.
const CONVERSIONS_AT_ONCE: usize = 4;

/// In `data`, `None` stands for the end.
pub fn parts(
    data: impl Stream<Item = Result<Option<Bytes>>> + Send,
    types: Vec<Type>,
    meter: Meter,
) -> impl Stream<Item = Result<Part>> + Send {
    let mut cutter = RowCutter { columns: types.len(), ..RowCutter::default() };
    let types = Arc::new(types);
    let converting =
        data.try_filter_map(move |bytes| ready(cutter.push(bytes))).map_ok(move |rows| {
            let (types, meter) = (types.clone(), meter.clone());
            blocking(move || Ok(meter.convert(|| rows.as_text(&types))?.0))
        });
    let converted = converting.try_buffered(CONVERSIONS_AT_ONCE);
    converted.map_ok(|parts| stream::iter(parts.into_iter().map(Ok))).try_flatten()
}

/// Whole rows, whose lengths have been checked.
struct BinaryRows {
    bytes: Bytes,
    /// How many came before them.
    before: u64,
}

impl BinaryRows {
    fn as_text(&self, types: &[Type]) -> Result<Vec<Part>> {
        let (mut text, mut bytes, mut row) = (TextRows::default(), &self.bytes[..], self.before);
        while bytes.try_get_i16().is_ok() {
            row += 1;
            for (own, column) in types.iter().zip(1..) {
                let value = match usize::try_from(bytes.get_i32()) {
                    Ok(length) => {
                        let field = bytes.split_off(..length);
                        check_element_type(own, field.unwrap_or_default()).map_err(|error| {
                            error.with_detail(format!("It is field {column} of row {row}."))
                        })?;
                        field.and_then(|it| from_binary_field(own, it))
                    }
                    Err(_) => Some(Value::Null),
                };
                text.push_value(&value.ok_or_else(|| {
                    let message = format!("field {column} of row {row} is not a binary {own}");
                    Error::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
                })?);
            }
            text.end_row();
        }
        Ok(text.finish())
    }
}

#[derive(Default)]
struct RowCutter {
    columns: usize,
    pending: BytesMut,
    has_header: bool,
    has_trailer: bool,
    rows: u64,
}

impl RowCutter {
    fn push(&mut self, bytes: Option<Bytes>) -> Result<Option<BinaryRows>> {
        let is_end = bytes.is_none();
        self.pending.extend_from_slice(&bytes.unwrap_or_default());
        if !is_end && self.pending.len() < PART_BYTES {
            return Ok(None);
        }
        if !std::mem::replace(&mut self.has_header, true) {
            if !self.pending.starts_with(BINARY_HEADER) {
                return Err(malformed("COPY file signature not recognized".into()));
            }
            self.pending.advance(BINARY_HEADER.len());
        }
        let (before, mut whole) = (self.rows, 0);
        while !self.has_trailer
            && let Some(length) = self.row_length(&self.pending[whole..])?
        {
            (self.rows, whole) = (self.rows + 1, whole + length);
        }
        let bytes = self.pending.split_to(whole).freeze();
        if !self.has_trailer && self.pending.starts_with(&[0xff, 0xff]) {
            self.has_trailer = true;
            self.pending.advance(2);
        }
        match self.pending.len() {
            1.. if self.has_trailer => Err(malformed("received copy data after EOF marker".into())),
            1.. if is_end => Err(malformed(format!("the data ends inside row {}", self.rows + 1))),
            LONGEST_RECORD_BYTES.. => {
                Err(malformed(format!("row {} is longer than 16 MiB", self.rows + 1)))
            }
            _ => Ok(Some(BinaryRows { bytes, before })),
        }
    }

    /// Of the first row, unless more of it is to come or the rows have ended.
    fn row_length(&self, all: &[u8]) -> Result<Option<usize>> {
        let (mut rest, row, wanted) = (all, self.rows + 1, self.columns);
        match rest.try_get_i16() {
            Ok(-1) | Err(_) => return Ok(None),
            Ok(fields) if usize::try_from(fields) == Ok(wanted) => {}
            Ok(fields) => {
                return Err(malformed(format!("row {row} has {fields} fields, expected {wanted}")));
            }
        }
        for _ in 0..wanted {
            match rest.try_get_i32() {
                Ok(..-1) => return Err(malformed(format!("row {row} has an invalid field size"))),
                Ok(length) if rest.split_off(..length.max(0) as usize).is_some() => {}
                _ => return Ok(None),
            }
        }
        Ok(Some(all.len() - rest.len()))
    }
}

fn malformed(message: String) -> Error {
    Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}
