//! Finds the keywords that the parser reads and leaves out of its tree, as it does with `NATURAL` in
//! `a NATURAL CROSS JOIN b`. A tree prints itself, and each keyword must be in what it prints.

use std::collections::HashMap;
use std::fmt::Write;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::error::position;

/// They say only what holds without them, or are printed as another word.
const NOISE: &[Keyword] = &[
    Keyword::ALL,
    Keyword::AS,
    Keyword::FIRST,
    Keyword::LIMIT,
    Keyword::NEXT,
    Keyword::ONLY,
    Keyword::OUTER,
    Keyword::ROW,
    Keyword::ROWS,
    Keyword::SIGNED,
];

/// How often a text has each keyword, in upper case, and in which column it is last.
pub struct Keywords(HashMap<String, (usize, u64)>);

impl Keywords {
    pub fn of(tokens: &[TokenWithSpan]) -> Self {
        let mut found = HashMap::<_, (usize, u64)>::new();
        for token in tokens {
            if let Token::Word(word) = &token.token
                && word.keyword != Keyword::NoKeyword
                && !NOISE.contains(&word.keyword)
            {
                let entry = found.entry(word.value.to_ascii_uppercase()).or_default();
                *entry = (entry.0 + 1, token.span.start.column);
            }
        }
        Self(found)
    }

    /// Fails unless they are all in the tree that their text was parsed to.
    pub fn check_kept_by(mut self, statement: &Statement) -> Result<()> {
        let mut printed = String::new();
        if !print(statement, &mut printed) {
            return Ok(());
        }
        printed.make_ascii_uppercase();
        for word in printed.split(|it: char| !it.is_alphanumeric() && it != '_') {
            if let Some((count, _)) = self.0.get_mut(word) {
                *count = count.saturating_sub(1);
            }
        }
        let missing = self.0.into_iter().filter(|(_, (count, _))| *count > 0);
        let Some((word, (_, column))) = missing.min_by_key(|(_, (_, column))| *column) else {
            return Ok(());
        };
        let message = format!("syntax error at or near \"{word}\"");
        Err(Error { position: position(column), ..Error::new(SqlState::SYNTAX_ERROR, message) })
    }
}

/// False for the statements that hold no query, whose few clauses have many spellings.
fn print(statement: &Statement, text: &mut String) -> bool {
    use ast::Statement::{CreateTable, Declare, Delete, Insert, Merge, Query, Update};
    if let Statement::Explain(explain) = statement {
        // Its options are kept apart from the tree, and have been checked.
        *text += &"EXPLAIN ANALYZE VERBOSE FORMAT TRUE FALSE ON OFF ".repeat(3);
        return print(&explain.statement, text);
    }
    let Statement::Statement(statement) = statement else { return false };
    let has_query = matches!(
        **statement,
        Query(_) | Insert(_) | Update(_) | Delete(_) | Merge(_) | Declare { .. }
    ) || matches!(&**statement, CreateTable(it) if it.query.is_some() && !it.temporary);
    has_query && write!(text, "{statement}").is_ok()
}
