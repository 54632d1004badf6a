//! Help while typing: completion, and keywords in bold.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use console::style;
use pivotwell_dialect::quote_name;
use rustyline::completion::Completer;
use rustyline::highlight::{CmdKind, Highlighter};
use rustyline::hint::Hinter;
use rustyline::validate::Validator;
use rustyline::{Context, Helper};

use super::client::Client;
use super::format::Cells;
use super::table::Row;

const KEYWORDS: &str = "ALL ALTER ANALYZE AND AS ASC BETWEEN BY CASE CAST COPY CREATE CROSS DESC \
    DISTINCT DROP ELSE END EXCEPT EXISTS EXPLAIN EXTERNAL FILTER FROM FULL GRANT GROUP HAVING ILIKE \
    IN INNER INSERT INTERSECT INTERVAL INTO IS JOIN LEFT LIKE LIMIT LOCATION NOT NULL OFFSET ON OR \
    ORDER OUTER OVER PARQUET PARTITION PASSWORD RESET REVOKE RIGHT SELECT SET SHOW STORED SUPERUSER \
    TABLE THEN TO UNION USER USING VALUES VIEW WHEN WHERE WITH";
const BEFORE_A_TABLE: [&str; 6] = ["FROM", "JOIN", "TABLE", "INTO", "ANALYZE", "\\D"];
const BEFORE_A_VARIABLE: [&str; 3] = ["SET", "SHOW", "RESET"];
const COMMANDS: [&str; 5] = ["\\d", "\\du", "\\format", "\\q", "\\?"];

const COLUMNS: &str = "SELECT table_schema, table_name, column_name FROM information_schema.columns
    WHERE table_schema IN ('public', 'system')";

#[derive(Default)]
pub struct Assistant {
    /// Each table as it must be written, with its columns.
    tables: BTreeMap<String, Vec<String>>,
    variables: Vec<String>,
    functions: Vec<String>,
    /// The lines of this entry before the one being typed.
    pub earlier: String,
}

impl Assistant {
    /// Asks for the names that exist now.
    pub async fn learn(&mut self, client: &mut Client) -> Result<()> {
        self.tables.clear();
        for row in ask(client, COLUMNS).await? {
            let [Some(schema), Some(table), Some(column)] = &row[..] else { continue };
            // Completing such a name would send it to the terminal.
            if [table, column].iter().any(|name| name.contains(char::is_control)) {
                continue;
            }
            let prefix = if schema == "public" { String::new() } else { format!("{schema}.") };
            self.tables.entry(prefix + &quote_name(table)).or_default().push(quote_name(column));
        }
        let variables = ask(client, "SHOW ALL").await?.into_iter();
        self.variables = variables.filter_map(|row| row.into_iter().next()?).collect();
        let known = pivotwell_dialect::session_state();
        let names = known.scalar_functions().keys().chain(known.aggregate_functions().keys());
        self.functions = names.chain(known.window_functions().keys()).cloned().collect();
        Ok(())
    }

    /// Where the word before `at` begins, and what it could become.
    fn candidates(&self, line: &str, at: usize) -> (usize, Vec<String>) {
        let start = line[..at].trim_end_matches(is_in_name).len();
        let (before, word) = (format!("{}{}", self.earlier, &line[..start]), &line[start..at]);
        let previous = before.split_whitespace().last().unwrap_or_default().to_uppercase();
        let texts = |all: &[&str]| all.iter().map(|it| it.to_string()).collect();
        let (start, all): (usize, Vec<String>) = match (&*previous, word.rfind('.')) {
            ("", _) if word.starts_with('\\') => (start, texts(&COMMANDS)),
            ("\\FORMAT", _) => (start, texts(&["table", "csv", "json"])),
            (it, _) if BEFORE_A_TABLE.contains(&it) => {
                (start, self.tables.keys().cloned().collect())
            }
            (it, _) if BEFORE_A_VARIABLE.contains(&it) => (start, self.variables.clone()),
            (_, Some(dot)) => (start + dot + 1, self.columns(line).collect()),
            _ if word.is_empty() => (start, self.columns(line).collect()),
            _ => {
                let is_lower = word.chars().any(char::is_lowercase);
                let spelled = |it: &str| if is_lower { it.to_lowercase() } else { it.into() };
                let names = self.columns(line).chain(self.tables.keys().cloned());
                let functions = self.functions.iter().filter(|_| !previous.is_empty()).cloned();
                (start, KEYWORDS.split(' ').map(spelled).chain(names).chain(functions).collect())
            }
        };
        let fitting = all.into_iter().filter(|it| it.starts_with(&line[start..at]));
        (start, BTreeSet::from_iter(fitting).into_iter().collect())
    }

    /// Those of the tables that the entry names, or of all if it names none yet.
    fn columns(&self, line: &str) -> impl Iterator<Item = String> {
        let entry = format!("{} {line}", self.earlier);
        let words: BTreeSet<_> = entry.split(|it| !is_in_name(it)).map(String::from).collect();
        let names_none = !self.tables.keys().any(|table| words.contains(table));
        let named = self.tables.iter().filter(move |it| names_none || words.contains(it.0));
        named.flat_map(|(_, columns)| columns.clone())
    }
}

async fn ask(client: &mut Client, sql: &str) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    let mut keep = |batch: &_| {
        let mut cells = Cells::new(batch)?;
        rows.extend((0..batch.num_rows()).map(|row| cells.row(row)));
        Ok(())
    };
    client.run(sql, &mut keep, &|_| {}).await.map(|_| rows)
}

fn is_in_name(character: char) -> bool {
    character.is_alphanumeric() || "_.\\\"".contains(character)
}

impl Completer for Assistant {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        at: usize,
        _: &Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        Ok(self.candidates(line, at))
    }
}

impl Highlighter for Assistant {
    fn highlight<'l>(&self, line: &'l str, _: usize) -> Cow<'l, str> {
        let mut in_text = self.earlier.matches('\'').count() % 2 == 1;
        let pieces = line.split_inclusive(|it| !is_in_name(it)).map(|piece| {
            let (word, rest) = piece.split_at(piece.trim_end_matches(|it| !is_in_name(it)).len());
            let is_keyword = KEYWORDS.split(' ').any(|it| it.eq_ignore_ascii_case(word));
            let word = if is_keyword && !in_text { style(word).bold() } else { style(word) };
            in_text ^= rest == "'";
            format!("{word}{rest}")
        });
        pieces.collect()
    }

    fn highlight_prompt<'b, 's: 'b, 'p: 'b>(&'s self, prompt: &'p str, _: bool) -> Cow<'b, str> {
        style(prompt).cyan().to_string().into()
    }

    fn highlight_char(&self, _: &str, _: usize, kind: CmdKind) -> bool {
        kind != CmdKind::MoveCursor
    }
}

impl Hinter for Assistant {
    type Hint = String;
}

impl Validator for Assistant {}

impl Helper for Assistant {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_offered_depends_on_what_stands_before() {
        let tables = [("scans", "scanned_at"), ("shipments", "scale")];
        let assistant = Assistant {
            tables: tables.map(|(table, column)| (table.into(), vec![column.into()])).into(),
            variables: vec!["pivotwell.adaptive".into()],
            ..Assistant::default()
        };
        for (line, at, start, offered) in [
            ("SELECT * FROM sc", 16, 14, &["scans"][..]),
            ("SELECT s.sc FROM shipments s", 11, 9, &["scale"]),
            ("select sc", 9, 7, &["scale", "scanned_at", "scans"]),
            ("set pivotwell.a", 15, 4, &["pivotwell.adaptive"]),
            ("sel", 3, 0, &["select"]),
        ] {
            let offered = offered.iter().map(|it| it.to_string()).collect();
            assert_eq!(assistant.candidates(line, at), (start, offered), "{line}");
        }
    }
}
