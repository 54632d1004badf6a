//! Parts the records that fit their columns from those that do not, for a load that sets bad rows aside.
//!
//! A record is bad if and only if the [`Decoder`] fails on it, so it gets the very error that would have stopped
//! a plain load. A batch is decoded whole, and only one that fails is divided.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray, new_null_array};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use pivotwell_protocol::{BadRows, Csv, Error, File, Result};
use pivotwell_runtime::batch::batch_of;

use super::{Decoder, Record};
use crate::scan::Cast;

/// Into which a run of records is divided if one of its values is bad.
const PARTS: usize = 16;

/// The columns of [`BadRows::Report`].
pub fn report_columns() -> [FieldRef; 5] {
    ["file", "line", "record", "sqlstate", "error"].map(|name| {
        let data_type = if name == "line" { DataType::Int64 } else { DataType::Utf8View };
        Arc::new(Field::new(format!("__rejected {name}"), data_type, true))
    })
}

/// A [`Decoder`] that obeys [`Csv::bad_rows`].
pub struct RowDecoder {
    decoder: Decoder,
    /// `None` if a bad record fails the scan.
    held: Option<HeldRecords>,
}

/// Those of the next batch. The decoder then reads all of their columns.
struct HeldRecords {
    has_header: bool,
    is_report: bool,
    /// With the report's columns, if it is one.
    width: usize,
    positions: Vec<usize>,
    text: Vec<u8>,
    /// Each with its line.
    records: Vec<(Range<usize>, u64)>,
}

#[derive(Default)]
struct Sorted {
    good: Vec<RecordBatch>,
    /// Each with its position among the held records.
    bad: Vec<(usize, Error)>,
}

impl RowDecoder {
    /// See [`Decoder::new`] and [`Decoder::using`].
    pub fn new(
        csv: &Csv,
        columns: &Schema,
        positions: &[usize],
        cast: Cast,
        used: impl Fn(&usize) -> bool,
    ) -> Result<Self> {
        if csv.bad_rows == BadRows::Fail {
            let decoder = Decoder::new(csv.clone(), columns, positions, cast)?.using(used);
            return Ok(Self { decoder, held: None });
        }
        let (is_report, width) = (csv.bad_rows == BadRows::Report, columns.fields().len());
        let own = Vec::from_iter(0..width - if is_report { report_columns().len() } else { 0 });
        let decoder = Decoder::new(
            csv.clone(),
            &columns.project(&own).map_err(Error::internal)?,
            &own,
            cast,
        )?;
        let (has_header, positions, (text, records)) =
            (csv.header, positions.into(), Default::default());
        let held = HeldRecords { has_header, is_report, width, positions, text, records };
        Ok(Self { decoder, held: Some(held) })
    }

    pub fn begin(&mut self, header: &[String], file: &File) -> Result<()> {
        self.decoder.begin(header, file)
    }

    pub fn rows(&self) -> usize {
        self.held.as_ref().map_or(self.decoder.rows(), |it| it.records.len())
    }

    /// A bad header is no bad row, and always fails.
    pub fn push(&mut self, record: &Record, file: &File) -> Result<()> {
        match self.held.as_mut().filter(|it| !(it.has_header && record.line == 1)) {
            Some(HeldRecords { text, records, .. }) => {
                records.push((text.len()..text.len() + record.text.len(), record.line));
                text.extend_from_slice(record.text);
                Ok(())
            }
            None => self.decoder.push(record, file),
        }
    }

    /// The rows since the last call.
    pub fn finish(&mut self, file: &File) -> Result<RecordBatch> {
        let Some(held) = &mut self.held else { return self.decoder.finish(file) };
        let (mut sorted, columns) = (Sorted::default(), self.decoder.output().clone());
        held.sort(0..held.records.len(), &mut self.decoder, file, &mut sorted)?;
        let all = match held.is_report {
            true => held.report(&sorted.bad, &columns, file)?,
            false => concat_batches(&columns, &sorted.good).map_err(Error::internal)?,
        };
        held.text.clear();
        held.records.clear();
        all.project(&held.positions).map_err(Error::internal)
    }
}

impl HeldRecords {
    fn record(&self, at: usize) -> Record<'_> {
        let (bytes, line) = self.records[at].clone();
        Record { text: &self.text[bytes], position: 0, line }
    }

    /// Adds the records at `run` to `sorted`, in their order.
    fn sort(
        &self,
        mut run: Range<usize>,
        decoder: &mut Decoder,
        file: &File,
        sorted: &mut Sorted,
    ) -> Result<()> {
        let first_malformed = |run: &Range<usize>, decoder: &mut Decoder| {
            run.clone().find_map(|at| Some((at, decoder.push(&self.record(at), file).err()?)))
        };
        while let Some((at, error)) = first_malformed(&run, decoder) {
            decoder.discard();
            self.sort(run.start..at, decoder, file, sorted)?;
            sorted.bad.push((at, of_the_record(error)?));
            run.start = at + 1;
        }
        match decoder.finish(file).inspect_err(|_| decoder.discard()) {
            Ok(rows) => sorted.good.extend((!self.is_report).then_some(rows)),
            Err(error) if run.len() == 1 => sorted.bad.push((run.start, of_the_record(error)?)),
            Err(error) if run.is_empty() => return Err(error),
            Err(_) => {
                let length = run.len().div_ceil(PARTS);
                for start in run.clone().step_by(length) {
                    self.sort(start..run.end.min(start + length), decoder, file, sorted)?;
                }
            }
        }
        Ok(())
    }

    fn report(&self, bad: &[(usize, Error)], own: &SchemaRef, file: &File) -> Result<RecordBatch> {
        let texts = |text: &dyn Fn(usize, &Error) -> String| -> ArrayRef {
            Arc::new(StringViewArray::from_iter_values(bad.iter().map(|it| text(it.0, &it.1))))
        };
        let mut columns = Vec::with_capacity(self.width);
        columns.extend(own.fields().iter().map(|it| new_null_array(it.data_type(), bad.len())));
        columns.extend([
            texts(&|_, _| file.location.clone()),
            Arc::new(Int64Array::from_iter_values(
                bad.iter().map(|it| self.records[it.0].1 as i64),
            )),
            texts(&|at, _| printable(self.record(at).text)),
            texts(&|_, error| error.state.as_str().into()),
            texts(&|_, error| printable(error.message.as_bytes())),
        ]);
        let schema = Schema::new([&own.fields()[..], &report_columns()].concat());
        batch_of(schema.into(), columns, bad.len()).map_err(Error::internal)
    }
}

/// Fails unless the error is about data, and so is the record's fault.
fn of_the_record(error: Error) -> Result<Error> {
    let is_of_data = ["22", "23"].iter().any(|class| error.state.as_str().starts_with(class));
    if is_of_data { Ok(error) } else { Err(error) }
}

/// A byte that no text can hold becomes `\xNN`.
fn printable(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += &chunk.valid().replace('\0', "\\x00");
        chunk.invalid().iter().for_each(|byte| _ = write!(text, "\\x{byte:02x}"));
    }
    text
}
