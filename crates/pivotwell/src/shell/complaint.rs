//! A coordinator's error as the shell shows it, with a mark under its place in the SQL.

use std::fmt;

use console::{measure_text_width, style};
use pivotwell_protocol::Error;

use super::harmless;

/// How much of a long line is shown on each side of the mark.
const CONTEXT_CHARACTERS: usize = 50;

#[derive(Debug)]
pub struct Complaint {
    error: Error,
    place: Option<String>,
}

impl Complaint {
    /// `error` is that of the statement which begins at the byte `start` of `script`.
    pub fn about(error: anyhow::Error, script: &str, start: usize) -> anyhow::Error {
        let complaint = error.downcast::<Error>().map(|error| {
            let before = |position: u32| {
                let mut offsets = script[start..].char_indices().map(|(at, _)| start + at);
                offsets.nth((position as usize).saturating_sub(1)).unwrap_or(script.len())
            };
            Self { place: error.position.map(|it| place(script, before(it))), error }
        });
        complaint.map_or_else(|other| other, anyhow::Error::new)
    }
}

fn place(script: &str, at: usize) -> String {
    let (before, after) = script.split_at(at);
    let number = before.matches('\n').count() + 1;
    let before: Vec<_> = before.rsplit('\n').next().unwrap_or_default().chars().collect();
    let after: Vec<_> = after.lines().next().unwrap_or_default().chars().collect();
    let (cut, kept) = before.split_at(before.len().saturating_sub(CONTEXT_CHARACTERS));
    let (shown, rest) = after.split_at(after.len().min(CONTEXT_CHARACTERS));
    let dots = |hidden: &[char]| if hidden.is_empty() { "" } else { "…" };
    let text = |characters: &[char]| harmless(&String::from_iter(characters).replace('\t', " "));
    let lead = format!("LINE {number}: {}{}", dots(cut), text(kept));
    let (indent, mark) = (measure_text_width(&lead), style("^").red().bold().for_stderr());
    format!("{lead}{}{}\n{:indent$}{mark}", text(shown), dots(rest), "")
}

impl fmt::Display for Complaint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Error { state, message, detail, hint, .. } = &self.error;
        let label = style(format!("ERROR {}:", state.as_str())).red().bold().for_stderr();
        write!(f, "{label} {}", harmless(message))?;
        self.place.iter().try_for_each(|place| write!(f, "\n{place}"))?;
        for (label, text) in [("DETAIL", detail), ("HINT", hint)] {
            text.iter().try_for_each(|text| write!(f, "\n{label}: {}", harmless(text)))?;
        }
        Ok(())
    }
}

impl std::error::Error for Complaint {}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::SqlState;

    use super::*;

    #[test]
    fn the_mark_counts_lines_of_the_script_and_columns_of_the_screen() {
        let script = "SELECT 'é';\nSELECT 1,\n\t'港', oops FROM t";
        let error = Error { position: Some(17), ..Error::new(SqlState::UNDEFINED_COLUMN, "no") };
        let shown = Complaint::about(error.into(), script, 13).to_string();
        let expected = "ERROR 42703: no\nLINE 3:  '港', oops FROM t\n               ^";
        assert_eq!(console::strip_ansi_codes(&shown), expected);
    }
}
