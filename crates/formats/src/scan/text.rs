//! Reads the pieces of CSV files.
//!
//! A piece's nominal rows stand for the same share of its file's bytes, and it has the records that
//! begin there. Where a record begins can only be told by reading from the start of the part.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use pivotwell_protocol::{Csv, File, FileRows, TableSample};

use super::BATCH_BYTES;
use super::files::{Files, fail};
use super::table_sample::Sampler;
use crate::csv::{Records, RowDecoder};
use pivotwell_runtime::failure::raise;

pub(super) struct Text {
    pub files: Arc<Files>,
    pub csv: Csv,
    pub decoder: RowDecoder,
    pub pieces: VecDeque<FileRows>,
    pub reading: Option<(Arc<File>, Records, Range<u64>)>,
}

impl Text {
    /// At most a block's worth of rows, and so perhaps none.
    pub async fn next(
        &mut self,
        most_rows: usize,
        sample: Option<&TableSample>,
        reservation: &MemoryReservation,
    ) -> Result<Option<RecordBatch>> {
        let (file, mut records, wanted) = match self.reading.take() {
            Some(reading) => reading,
            None => {
                let Some(piece) = self.pieces.pop_front() else { return Ok(None) };
                let ranges = self.files.handle(&piece.file)?.shared_ranges();
                let is_later_part = piece.file.part.as_ref().is_some_and(|it| it.bytes.start > 0);
                if self.csv.names.is_empty() {
                    self.decoder.begin(&[], &piece.file).map_err(fail)?;
                } else if is_later_part {
                    let header = Records::header(&self.csv, &piece.file, ranges.clone()).await;
                    let header = header.map_err(raise)?.unwrap_or_default();
                    self.decoder.begin(&header, &piece.file).map_err(fail)?;
                }
                let records = Records::new(&self.csv, piece.file.clone(), ranges);
                (piece.file.clone(), records, bytes_of(&piece))
            }
        };
        let sampler = sample.map(|sample| Sampler::of_bytes(sample, &file));
        let mut goes_on = true;
        while goes_on && self.decoder.rows() < most_rows {
            let Some(record) = records.take() else {
                reservation.try_resize(records.memory_bytes() + BATCH_BYTES)?;
                goes_on = records.fill().await.map_err(raise)?;
                break;
            };
            goes_on = record.position < wanted.end;
            let is_wanted = wanted.contains(&record.position)
                && sampler.as_ref().is_none_or(|sampler| sampler.takes(record.position));
            if is_wanted || (self.csv.header && record.line == 1) {
                self.decoder.push(&record, &file).map_err(|it| raise(records.explain(it)))?;
            }
        }
        let batch = self.decoder.finish(&file).map_err(|it| raise(records.explain(it)))?;
        records.verify_unchanged().map_err(raise)?;
        self.reading = goes_on.then_some((file, records, wanted));
        Ok(Some(batch))
    }
}

fn bytes_of(FileRows { file, rows, .. }: &FileRows) -> Range<u64> {
    let all = file.part.as_ref().map_or(0..file.size.0, |part| part.bytes.clone());
    let nominal = u128::from(file.nominal_rows.unwrap_or_default().0.max(1));
    let at = |row| all.start + (u128::from(row) * u128::from(all.end - all.start) / nominal) as u64;
    // The text of a file that is not plain goes on beyond the file's size.
    at(rows.start)..if u128::from(rows.end) == nominal { u64::MAX } else { at(rows.end) }
}
