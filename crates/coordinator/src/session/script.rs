//! Cuts a client's text into statements.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_protocol::Result;

/// One statement, without the semicolon after it.
pub struct Piece<'a> {
    pub text: &'a str,
    /// How many characters of the client's text come before it.
    pub offset: u32,
    /// Without space and comments. Never empty.
    pub tokens: Vec<Token>,
}

pub fn split(sql: &str) -> Result<Vec<Piece<'_>>> {
    let tokens = pivotwell_dialect::tokenize(sql)?;
    let mut characters = sql.char_indices().zip(1..).peekable();
    let mut byte_at = |column: u64| {
        while characters.next_if(|(_, at)| *at < column).is_some() {}
        characters.peek().map_or(sql.len(), |((byte, _), _)| *byte)
    };
    let (mut pieces, mut column) = (Vec::new(), 1);
    for statement in tokens.split_inclusive(|token| token.token == Token::SemiColon) {
        let start = byte_at(column);
        let words = statement.iter();
        let words = words.filter(|it| !matches!(it.token, Token::Whitespace(_) | Token::SemiColon));
        let tokens: Vec<_> = words.map(|it| it.token.clone()).collect();
        let semicolon = statement.last().filter(|last| last.token == Token::SemiColon);
        let end = semicolon.map_or(sql.len(), |last| byte_at(last.span.start.column));
        let text = sql[start..end].trim_start();
        let skipped = &sql[start..end - text.len()];
        if !tokens.is_empty() {
            pieces.push(Piece {
                text: text.trim_end(),
                offset: (column as usize - 1 + skipped.chars().count()) as u32,
                tokens,
            });
        }
        column = semicolon.map_or(column, |last| last.span.end.column);
    }
    Ok(pieces)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let pieces = split("SELECT 'é;\n'; ; -- ;\nSELECT $$;$$ /* ; */; -- the end").unwrap();
        let texts: Vec<_> = pieces.iter().map(|piece| piece.text).collect();
        assert_eq!(texts, ["SELECT 'é;\n'", "-- ;\nSELECT $$;$$ /* ; */"]);
        assert_eq!(pieces[1].offset, 16);
    }
}
