//! Notices a title above the header of a CSV file, which would make a row of the header.
//!
//! Nothing proves that such a line is no header or row, so it is refused and never skipped.

use pivotwell_formats::csv::{for_each_field, is_blank};
use pivotwell_protocol::{Csv, Error, File, Result, SqlState};

use super::header::is_figure;

/// The header is looked for among so many.
const MOST_RECORDS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Cell {
    Blank,
    Word,
    Figure,
}

/// The first records of a file.
#[derive(Default)]
pub(super) struct Signs(Vec<Vec<Cell>>);

impl Signs {
    pub fn see(&mut self, record: &[u8], csv: &Csv) {
        if self.0.len() == MOST_RECORDS {
            return;
        }
        let mut cells = Vec::new();
        for_each_field(record, csv, &mut Vec::new(), |text| {
            cells.push(match text.filter(|text| !is_blank(text, csv)) {
                None => Cell::Blank,
                Some(text) if is_figure(String::from_utf8_lossy(text).trim()) => Cell::Figure,
                Some(_) => Cell::Word,
            });
        });
        self.0.push(cells);
    }

    pub fn check(&self, file: &File) -> Result<()> {
        if !self.begins_with_title() {
            return Ok(());
        }
        let message = format!("line 1 of {} seems to be a title, and no header", file.location);
        Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
            "Remove the lines above the header, or add OPTIONS ('header' 'true') if the first line \
             names the columns.",
        ))
    }

    /// Whether a later record fills two columns past the first one's last, or one and has only words.
    fn begins_with_title(&self) -> bool {
        let width =
            |cells: &[Cell]| cells.iter().rposition(|it| *it != Cell::Blank).map_or(0, |at| at + 1);
        let Some((first, later)) = self.0.split_first() else { return false };
        later.iter().map(|cells| &cells[..width(cells)]).any(|cells| {
            let are_names = cells.len() > 1 && cells.iter().all(|it| *it == Cell::Word);
            let is_full = !cells.iter().skip(1).any(|it| *it == Cell::Blank);
            match (width(first), cells.len().saturating_sub(width(first))) {
                (_, 0) => false,
                (0 | 1, 1) => are_names,
                (0 | 1, _) => is_full,
                (_, more) => more > 1 && are_names,
            }
        })
    }
}
