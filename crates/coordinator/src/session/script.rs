//! Cuts a client's text into statements.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use pivotwell_protocol::{Error, Result, SqlState};

/// One statement, without the semicolon after it.
pub struct Piece<'a> {
    pub text: &'a str,
    /// Without space and comments. Never empty.
    pub tokens: Vec<Token>,
}

pub fn split(sql: &str) -> Result<Vec<Piece<'_>>> {
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location();
    let tokens = tokens
        .map_err(|error| Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {error}")))?;
    let mut offsets = locations(sql);
    let mut pieces = Vec::new();
    let mut start = 0;
    for statement in tokens.split_inclusive(|token| token.token == Token::SemiColon) {
        let semicolon = statement.last().filter(|last| last.token == Token::SemiColon);
        let end = semicolon.and_then(|last| offsets.find(|(at, _)| *at == last.span.start));
        let end = end.map_or(sql.len(), |(_, offset)| offset);
        let tokens = statement.iter().map(|token| &token.token);
        let tokens =
            tokens.filter(|token| !matches!(token, Token::Whitespace(_) | Token::SemiColon));
        let tokens: Vec<_> = tokens.cloned().collect();
        if !tokens.is_empty() {
            pieces.push(Piece { text: sql.get(start..end).unwrap_or_default().trim(), tokens });
        }
        start = end + 1;
    }
    Ok(pieces)
}

/// Each character's line and column, and its offset.
fn locations(sql: &str) -> impl Iterator<Item = (Location, usize)> {
    sql.char_indices().scan(Location::new(1, 1), |next, (offset, character)| {
        let here = *next;
        *next = match character {
            '\n' => Location::new(here.line + 1, 1),
            _ => Location::new(here.line, here.column + 1),
        };
        Some((here, offset))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let pieces = split("SELECT 'é;\n'; ; -- ;\nSELECT $$;$$ /* ; */; -- the end").unwrap();
        let texts: Vec<_> = pieces.iter().map(|piece| piece.text).collect();
        assert_eq!(texts, ["SELECT 'é;\n'", "-- ;\nSELECT $$;$$ /* ; */"]);
    }
}
