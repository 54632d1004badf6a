//! The three forms of an answer. Each takes constant memory, and a table's count of rows and JSON's
//! closing bracket are written only once the whole answer has arrived.

use std::io::{Result, Write};

use clap::ValueEnum;
use comfy_table::{Cell, CellAlignment, Table, presets};
use tokio_postgres::types::Type;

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
    out: W,
    /// `None` for a statement that returns no rows.
    names: Option<Vec<String>>,
    types: Vec<Type>,
    rows: u64,
    undrawn: Vec<Vec<Option<String>>>,
}

impl<W: Write> Printer<W> {
    pub fn new(format: Format, types: Vec<Type>, out: W) -> Self {
        Self { format, out, names: None, types, rows: 0, undrawn: Vec::new() }
    }

    pub fn begin(&mut self, names: Vec<String>) -> Result<()> {
        match self.format {
            Format::Table => {}
            Format::Csv => write_csv(&mut self.out, names.iter().map(|it| Some(it.as_str())))?,
            Format::Json => self.out.write_all(b"[")?,
        }
        self.names = Some(names);
        Ok(())
    }

    pub fn row(&mut self, values: &[Option<&str>]) -> Result<()> {
        self.rows += 1;
        match self.format {
            Format::Csv => write_csv(&mut self.out, values.iter().copied()),
            Format::Json => self.write_object(values),
            Format::Table => {
                self.undrawn.push(values.iter().map(|it| it.map(str::to_owned)).collect());
                if self.undrawn.len() == ROWS_A_TABLE { self.draw() } else { Ok(()) }
            }
        }
    }

    pub fn flush(&mut self) -> Result<()> {
        self.out.flush()
    }

    /// The answer is whole.
    pub fn finish(mut self) -> Result<()> {
        match (self.format, &self.names) {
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
        self.flush()
    }

    /// The rest of the answer will not come.
    pub fn abandon(mut self) -> Result<()> {
        if !self.undrawn.is_empty() {
            self.draw()?;
        }
        if self.format == Format::Json && self.names.is_some() {
            writeln!(self.out)?;
        }
        self.flush()
    }

    fn draw(&mut self) -> Result<()> {
        let table = table(self.names.as_deref().unwrap_or_default(), &self.undrawn);
        self.undrawn.clear();
        writeln!(self.out, "{table}")
    }

    fn write_object(&mut self, values: &[Option<&str>]) -> Result<()> {
        let out = &mut self.out;
        out.write_all(if self.rows == 1 { b"\n{" } else { b",\n{" })?;
        for (at, (name, value)) in self.names.iter().flatten().zip(values).enumerate() {
            out.write_all(if at == 0 { b"" } else { b"," })?;
            serde_json::to_writer(&mut *out, name)?;
            out.write_all(b":")?;
            match (self.types.get(at).unwrap_or(&Type::TEXT), value) {
                (&Type::BOOL, Some(text)) => write!(out, "{}", text.starts_with('t'))?,
                // The digits go out as they came, so that none is lost. NaN becomes a string.
                (kind, Some(text)) if is_numeric(kind) && is_number(text) => write!(out, "{text}")?,
                _ => serde_json::to_writer(&mut *out, value)?,
            }
        }
        out.write_all(b"}")
    }
}

/// Columns that hold only numbers are aligned to the right.
pub fn table(names: &[String], rows: &[Vec<Option<String>>]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL_CONDENSED).set_header(names);
    for row in rows {
        table.add_row(row.iter().map(|value| Cell::new(value.as_deref().unwrap_or("NULL"))));
    }
    for (at, column) in table.column_iter_mut().enumerate() {
        if rows.iter().filter_map(|row| row.get(at)?.as_deref()).all(is_number) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table
}

fn is_numeric(kind: &Type) -> bool {
    [Type::INT2, Type::INT4, Type::INT8, Type::OID, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC]
        .contains(kind)
}

fn is_number(text: &str) -> bool {
    text.parse::<serde_json::Number>().is_ok()
}

/// As PostgreSQL's `COPY` writes it, which unlike most writers tells NULL from an empty string.
fn write_csv<'a>(
    out: &mut impl Write,
    values: impl Iterator<Item = Option<&'a str>>,
) -> Result<()> {
    for (at, value) in values.enumerate() {
        out.write_all(if at == 0 { b"" } else { b"," })?;
        match value {
            Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
                write!(out, "\"{}\"", text.replace('"', "\"\""))?;
            }
            Some(text) => out.write_all(text.as_bytes())?,
            None => {}
        }
    }
    out.write_all(b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn printed(format: Format, whole: bool) -> String {
        let mut out = Vec::new();
        let mut printer =
            Printer::new(format, vec![Type::FLOAT8, Type::TEXT, Type::BOOL], &mut out);
        printer.begin(["kg", "note, if any", "late"].map(String::from).into()).unwrap();
        printer.row(&[Some("1.50"), Some("007"), Some("t")]).unwrap();
        printer.row(&[Some("NaN"), Some(""), None]).unwrap();
        printer.row(&[None, Some("say \"hi\"\n"), Some("f")]).unwrap();
        if whole { printer.finish() } else { printer.abandon() }.unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn csv_tells_null_from_an_empty_string() {
        let expected = "kg,\"note, if any\",late\n1.50,007,t\nNaN,\"\",\n,\"say \"\"hi\"\"\n\",f\n";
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
