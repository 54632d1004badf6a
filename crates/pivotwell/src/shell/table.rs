//! Rows as a table for people.
//!
//! On a terminal it fits the width: first by wrapping text, and with too many columns for that, by
//! giving each row a table of its own. No value is cut short.

use comfy_table::{CellAlignment, ColumnConstraint, ContentArrangement, Table, presets};
use console::measure_text_width;

pub type Row = Vec<Option<String>>;

/// Text is not wrapped into a column narrower than this.
const NARROWEST_TEXT: usize = 16;
/// A column's padding and its line.
const COLUMN_FRAME: usize = 3;

/// Columns that hold only numbers are aligned to the right.
pub fn table(names: &[String], rows: &[Row]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL_CONDENSED).set_header(names.iter().map(|it| harmless(it)));
    table.add_rows(rows.iter().map(|row| row.iter().map(|value| harmless(shown(value)))));
    for (at, column) in table.column_iter_mut().enumerate() {
        if holds_numbers(rows, at) {
            column.set_cell_alignment(CellAlignment::Right);
            column.set_constraint(ColumnConstraint::ContentWidth);
        }
    }
    table
}

/// `rows_before` is how many rows of the answer came before these.
pub fn fitted(names: &[String], rows: &[Row], rows_before: u64, width: u16) -> String {
    let names: Vec<_> = names.iter().map(|name| harmless(name)).collect();
    let clean = |row: &Row| row.iter().map(|value| value.as_deref().map(harmless)).collect();
    let rows: Vec<Row> = rows.iter().map(clean).collect();
    let wrapped = |mut table: Table| {
        table.set_content_arrangement(ContentArrangement::Dynamic).set_width(width).to_string()
    };
    let narrowest = names.iter().enumerate().map(|(at, name)| {
        let widths = rows.iter().map(|row| measure_text_width(shown(&row[at])));
        let natural = widths.fold(measure_text_width(name), usize::max);
        COLUMN_FRAME + if holds_numbers(&rows, at) { natural } else { natural.min(NARROWEST_TEXT) }
    });
    if names == ["QUERY PLAN"] {
        rows.iter().map(|row| shown(&row[0])).collect::<Vec<_>>().join("\n")
    } else if narrowest.sum::<usize>() < width.into() {
        wrapped(table(&names, &rows))
    } else if rows.is_empty() {
        names.join(", ")
    } else {
        let records = rows.into_iter().zip(rows_before + 1..).map(|(row, number)| {
            let mut record = Table::new();
            record.load_style(presets::UTF8_FULL_CONDENSED);
            record.set_header(["row".into(), number.to_string()]);
            record.add_rows(names.iter().zip(&row).map(|(name, value)| [name, shown(value)]));
            wrapped(record)
        });
        records.collect::<Vec<_>>().join("\n")
    }
}

pub fn is_number(text: &str) -> bool {
    text.parse::<serde_json::Number>().is_ok()
}

fn holds_numbers(rows: &[Row], column: usize) -> bool {
    let mut values = rows.iter().filter_map(|row| row.get(column)?.as_deref()).peekable();
    values.peek().is_some() && values.all(is_number)
}

fn shown(value: &Option<String>) -> &str {
    value.as_deref().unwrap_or("NULL")
}

/// A value must not be able to command the terminal.
pub fn harmless(text: &str) -> String {
    let mut clean = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            it if it.is_control() && it != '\n' => clean.extend(it.escape_default()),
            it => clean.push(it),
        }
    }
    clean
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_wider_than_the_terminal_and_nothing_is_lost() {
        for columns in [2, 4, 30] {
            let names: Vec<_> = (0..columns).map(|at| format!("column_{at}")).collect();
            let value = |at| Some(if at == 0 { "123456789".into() } else { "港\x1b ".repeat(20) });
            let drawn = fitted(&names, &[(0..columns).map(value).collect()], 0, 72);
            assert!(drawn.lines().all(|line| measure_text_width(line) <= 72), "{drawn}");
            assert!(drawn.contains("123456789") && !drawn.contains('\x1b'));
            assert_eq!(drawn.matches('港').count(), 20 * (columns - 1));
        }
    }
}
