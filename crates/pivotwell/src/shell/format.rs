//! The three forms of an answer. Each takes constant memory, and a table's count of rows and JSON's
//! closing bracket are written only once the whole answer has arrived.
//!
//! A value is spelled as a PostgreSQL client would be sent it.

use std::collections::HashSet;
use std::io::Write;

use anyhow::Result;
use clap::ValueEnum;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use pivotwell_server::TextColumn;

use super::table::{Row, fitted, is_number, table};

/// A longer answer is drawn as several tables.
const ROWS_A_TABLE: usize = 10_000;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Format {
    /// Aligned, for people.
    Table,
    /// With a header line. NULL is an empty field, and an empty string is "".
    Csv,
    /// An array of objects, one a line.
    Json,
}

/// Writes one statement's answer.
pub struct Printer<W> {
    format: Format,
    /// Of the terminal, if `out` is one.
    width: Option<u16>,
    out: W,
    /// `None` for a statement that returns no rows.
    columns: Option<SchemaRef>,
    rows: u64,
    undrawn: Vec<Row>,
}

/// A batch, read one value at a time.
pub struct Cells {
    columns: Vec<TextColumn>,
    text: Vec<u8>,
}

impl Cells {
    pub fn new(batch: &RecordBatch) -> Result<Self> {
        let columns = batch.columns().iter().map(TextColumn::new).collect::<Result<_, _>>()?;
        Ok(Self { columns, text: Vec::new() })
    }

    pub fn row(&mut self, row: usize) -> Row {
        (0..self.columns.len()).map(|column| self.get(row, column).map(Into::into)).collect()
    }

    fn get(&mut self, row: usize, column: usize) -> Option<&str> {
        self.text.clear();
        let is_value = self.columns[column].write(row, &mut self.text);
        is_value.then(|| str::from_utf8(&self.text).unwrap_or("\u{fffd}"))
    }
}

impl<W: Write> Printer<W> {
    pub fn new(format: Format, width: Option<u16>, out: W) -> Self {
        Self { format, width, out, columns: None, rows: 0, undrawn: Vec::new() }
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        if self.columns.replace(batch.schema()).is_none() {
            match self.format {
                Format::Table => {}
                Format::Json => self.out.write_all(b"[")?,
                Format::Csv => {
                    for (at, name) in self.names().iter().enumerate() {
                        write_field(&mut self.out, at, Some(name))?;
                    }
                    self.out.write_all(b"\n")?;
                }
            }
        }
        let (mut cells, keys) = (Cells::new(batch)?, distinct(&self.names()));
        for row in 0..batch.num_rows() {
            self.rows += 1;
            match self.format {
                Format::Csv => {
                    for at in 0..batch.num_columns() {
                        write_field(&mut self.out, at, cells.get(row, at))?;
                    }
                    self.out.write_all(b"\n")?;
                }
                Format::Json => self.write_object(batch.schema_ref(), &keys, &mut cells, row)?,
                Format::Table => {
                    self.undrawn.push(cells.row(row));
                    if self.undrawn.len() == ROWS_A_TABLE {
                        self.draw()?;
                    }
                }
            }
        }
        Ok(self.out.flush()?)
    }

    /// The answer is whole.
    pub fn finish(mut self) -> Result<()> {
        match (self.format, &self.columns) {
            (Format::Table, None) => writeln!(self.out, "OK")?,
            (Format::Table, Some(_)) => {
                if self.rows == 0 || !self.undrawn.is_empty() {
                    self.draw()?;
                }
                writeln!(self.out, "({} row{})", self.rows, if self.rows == 1 { "" } else { "s" })?;
            }
            (Format::Json, Some(_)) => self.out.write_all(b"\n]\n")?,
            (Format::Json | Format::Csv, _) => {}
        }
        Ok(self.out.flush()?)
    }

    /// The rest of the answer will not come.
    pub fn abandon(mut self) -> Result<()> {
        if !self.undrawn.is_empty() {
            self.draw()?;
        }
        if self.format == Format::Json && self.columns.is_some() {
            writeln!(self.out)?;
        }
        Ok(self.out.flush()?)
    }

    fn names(&self) -> Vec<String> {
        self.columns.iter().flat_map(|it| it.fields()).map(|it| it.name().clone()).collect()
    }

    fn draw(&mut self) -> Result<()> {
        let (names, rows) = (self.names(), std::mem::take(&mut self.undrawn));
        let drawn = match self.width {
            Some(width) => fitted(&names, &rows, self.rows - rows.len() as u64, width),
            None => table(&names, &rows).to_string(),
        };
        Ok(writeln!(self.out, "{drawn}")?)
    }

    fn write_object(
        &mut self,
        columns: &SchemaRef,
        keys: &[String],
        cells: &mut Cells,
        row: usize,
    ) -> Result<()> {
        let out = &mut self.out;
        out.write_all(if self.rows == 1 { b"\n{" } else { b",\n{" })?;
        for (at, column) in columns.fields().iter().enumerate() {
            out.write_all(if at == 0 { b"" } else { b"," })?;
            serde_json::to_writer(&mut *out, &keys[at])?;
            out.write_all(b":")?;
            match (column.data_type(), cells.get(row, at)) {
                (DataType::Boolean, Some(text)) => write!(out, "{}", text.starts_with('t'))?,
                // The digits go out as they are, so that none is lost. NaN becomes a string.
                (kind, Some(text)) if pivotwell_dialect::is_number(kind) && is_number(text) => {
                    write!(out, "{text}")?
                }
                (_, value) => serde_json::to_writer(&mut *out, &value)?,
            }
        }
        Ok(out.write_all(b"}")?)
    }
}

/// Readers of JSON keep one value for each key, so a second `id` becomes `id_2`.
fn distinct(names: &[String]) -> Vec<String> {
    let (mut taken, mut seen): (HashSet<_>, _) = (names.iter().cloned().collect(), HashSet::new());
    let key = |name| {
        let mut numbered = (2..).map(|number| format!("{name}_{number}"));
        match seen.insert(name) {
            true => String::clone(name),
            false => numbered.find(|key| taken.insert(key.clone())).unwrap_or_default(),
        }
    };
    names.iter().map(key).collect()
}

/// Each write must be of whole characters.
pub struct Output<W> {
    pub out: W,
    /// Control characters are escaped as in JSON, so that none commands a terminal.
    pub escapes: bool,
}

impl<W: Write> Write for Output<W> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        if !self.escapes {
            return self.out.write(bytes);
        }
        for character in String::from_utf8_lossy(bytes).chars() {
            match character.is_control() && !matches!(character, '\n' | '\t') {
                true => write!(self.out, "\\u{:04x}", u32::from(character))?,
                false => write!(self.out, "{character}")?,
            }
        }
        Ok(bytes.len())
    }

    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        if self.escapes { self.write(bytes).map(drop) } else { self.out.write_all(bytes) }
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.out.flush()
    }
}

/// As PostgreSQL's `COPY` writes it, which unlike most writers tells NULL from an empty string.
fn write_field(out: &mut impl Write, at: usize, value: Option<&str>) -> std::io::Result<()> {
    let is_special = |byte| matches!(byte, b',' | b'"' | b'\n' | b'\r');
    out.write_all(if at == 0 { b"" } else { b"," })?;
    match value {
        // To PostgreSQL, a line of `\.` is the end of the data.
        Some(text) if matches!(text, "" | "\\.") || text.bytes().any(is_special) => {
            write!(out, "\"{}\"", text.replace('"', "\"\""))
        }
        Some(text) => out.write_all(text.as_bytes()),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{ArrayRef, BooleanArray, Float64Array, StringArray};

    use super::*;

    fn printed(format: Format, whole: bool) -> String {
        let kg: ArrayRef = Arc::new(Float64Array::from(vec![Some(1.5), Some(f64::NAN), None]));
        let note: ArrayRef = Arc::new(StringArray::from(vec!["007", "", "say \"hi\"\n"]));
        let late: ArrayRef = Arc::new(BooleanArray::from(vec![Some(true), None, Some(false)]));
        let columns = [("kg", kg), ("note, if any", note), ("late", late)];
        let mut out = Vec::new();
        let mut printer = Printer::new(format, None, &mut out);
        printer.write(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
        if whole { printer.finish() } else { printer.abandon() }.unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn csv_tells_null_from_an_empty_string() {
        let expected = "kg,\"note, if any\",late\n1.5,007,t\nNaN,\"\",\n,\"say \"\"hi\"\"\n\",f\n";
        assert_eq!(printed(Format::Csv, true), expected);
    }

    #[test]
    fn json_values_have_their_columns_types() {
        let parsed: serde_json::Value = serde_json::from_str(&printed(Format::Json, true)).unwrap();
        let expected = serde_json::json!([
            {"kg": 1.5, "note, if any": "007", "late": true},
            {"kg": "NaN", "note, if any": "", "late": null},
            {"kg": null, "note, if any": "say \"hi\"\n", "late": false},
        ]);
        assert_eq!(parsed, expected);
    }

    #[test]
    fn a_partial_answer_does_not_look_whole() {
        assert!(serde_json::from_str::<serde_json::Value>(&printed(Format::Json, false)).is_err());
        assert!(printed(Format::Table, true).ends_with("(3 rows)\n"));
        assert!(!printed(Format::Table, false).contains("rows"));
    }
}
