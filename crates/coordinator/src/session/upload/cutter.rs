//! Cuts a client's CSV or text into parts of whole records, wherever its messages end.

use pivotwell_formats::csv::{LONGEST_RECORD_BYTES, TOO_LONG, whole_records};
use pivotwell_protocol::{Csv, Error, Result, SqlState};

use super::{LOCATION, Part};

/// A task that reads only some rows of a part is still sent all of it, so parts are small.
pub const PART_BYTES: usize = 1 << 20;

pub struct RecordCutter {
    csv: Csv,
    pending: Vec<u8>,
    /// How much must be pending before the next search for the end of a record.
    enough: usize,
    lines_cut: u64,
}

impl RecordCutter {
    pub fn new(csv: Csv) -> Self {
        Self { csv, pending: Vec::new(), enough: PART_BYTES, lines_cut: 0 }
    }

    /// Give it no more than [`PART_BYTES`] at a time.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Option<Part>> {
        self.pending.extend_from_slice(bytes);
        if self.pending.len() < self.enough {
            return Ok(None);
        }
        // The last record stays, since it may turn out to be the end marker.
        let (length, lines) = whole_records(&self.pending[..self.pending.len() - 1], &self.csv);
        if length == 0 && self.pending.len() > LONGEST_RECORD_BYTES {
            let message = format!("line {} of {LOCATION}: {TOO_LONG}", self.lines_cut + 1);
            return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message));
        }
        let mut rest = Vec::with_capacity(PART_BYTES + PART_BYTES / 8);
        rest.extend_from_slice(&self.pending[length..]);
        self.pending.truncate(length);
        (self.enough, self.lines_cut) = (rest.len() + PART_BYTES, self.lines_cut + lines);
        Ok(Some(Part { text: std::mem::replace(&mut self.pending, rest), lines }))
    }

    /// What is left at the end, without a last line of `\.`. `psql` ends the rows in a script with that.
    pub fn finish(&mut self) -> Part {
        let mut text = std::mem::take(&mut self.pending);
        let last_line = text.strip_suffix(b"\n").unwrap_or(&text);
        let last_line = last_line.strip_suffix(b"\r").unwrap_or(last_line);
        if let Some(before @ ([] | [.., b'\n' | b'\r'])) = last_line.strip_suffix(b"\\.") {
            text.truncate(before.len());
        }
        Part { lines: whole_records(&text, &self.csv).1, text }
    }
}
