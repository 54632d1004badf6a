//! Cuts a client's text into statements, and refuses one so deep that planning it could exhaust
//! the stack.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use pivotwell_protocol::{Error, Result, SqlState};

/// In tokens, of which a level of an expression takes at least two.
const MAX_DEPTH: usize = 20_000;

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
        if depth(&tokens) > MAX_DEPTH {
            return Err(too_complex());
        }
        if !tokens.is_empty() {
            pieces.push(Piece { text: sql.get(start..end).unwrap_or_default().trim(), tokens });
        }
        start = end + 1;
    }
    Ok(pieces)
}

pub fn too_complex() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the statement is too complex")
        .with_hint("Replace a long chain of operators or unions with IN, VALUES or a table.")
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

/// A bound on the depth of the syntax tree. The parser limits nesting, but builds a chain like
/// `a + b + c` without recursion, to any depth.
fn depth(tokens: &[Token]) -> usize {
    #[derive(Default)]
    struct Brackets {
        since_comma: usize,
        longest_item: usize,
        set_operators: usize,
        deepest_inside: usize,
    }
    let depth = |of: &Brackets| of.longest_item + 4 * of.set_operators + of.deepest_inside;
    let (mut current, mut outer) = (Brackets::default(), Vec::new());
    for token in tokens {
        current.since_comma += 1;
        current.longest_item = current.longest_item.max(current.since_comma);
        match token {
            Token::Comma => current.since_comma = 0,
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut current)),
            Token::RParen | Token::RBracket => {
                let inside = depth(&current);
                current = outer.pop().unwrap_or_default();
                current.deepest_inside = current.deepest_inside.max(inside);
            }
            Token::Word(word) => {
                use Keyword::{EXCEPT, INTERSECT, MINUS, UNION};
                if matches!(word.keyword, UNION | EXCEPT | INTERSECT | MINUS) {
                    current.set_operators += 1;
                    current.since_comma = 0;
                }
            }
            _ => {}
        }
    }
    depth(&current) + outer.iter().map(depth).sum::<usize>()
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

    #[test]
    fn a_long_list_is_not_deep_but_a_long_chain_is() {
        assert!(split(&format!("SELECT 1 IN (1{})", ", -1".repeat(MAX_DEPTH))).is_ok());
        assert!(split(&format!("SELECT (1{})", " + 1".repeat(MAX_DEPTH))).is_err());
        assert!(split(&format!("SELECT 1, 2{}", " UNION SELECT 1, 2".repeat(MAX_DEPTH))).is_err());
    }
}
