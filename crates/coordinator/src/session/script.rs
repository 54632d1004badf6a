//! Cuts a client's text into statements.

use std::ops::Range;

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, DollarQuotedString};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Span, Token};
use pivotwell_dialect::{folded, to_error};
use pivotwell_protocol::{Error, Result, SqlState};

/// One statement, or a part of one, without the semicolon after it.
pub struct Piece<'a> {
    pub text: &'a str,
    /// How many characters come before it, in the text that it was cut from.
    pub offset: u32,
    /// Without space and comments. Never empty.
    pub tokens: Vec<Token>,
    /// The bytes of `text` that each token has.
    extents: Vec<Range<usize>>,
}

impl<'a> Piece<'a> {
    /// The piece that some of its tokens make, if there are any.
    pub fn part(&self, tokens: Range<usize>) -> Option<Self> {
        let extents = self.extents.get(tokens.clone())?;
        let (start, end) = (extents.first()?.start, extents.last()?.end);
        Some(Self {
            text: self.text.get(start..end)?,
            offset: self.text.get(..start)?.chars().count() as u32,
            tokens: self.tokens[tokens].to_vec(),
            extents: extents.iter().map(|it| it.start - start..it.end - start).collect(),
        })
    }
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
        let (tokens, extents): (Vec<_>, Vec<_>) = words
            .map(|it| {
                (it.token.clone(), byte_at(it.span.start.column)..byte_at(it.span.end.column))
            })
            .unzip();
        let semicolon = statement.last().filter(|last| last.token == Token::SemiColon);
        let end = semicolon.map_or(sql.len(), |last| byte_at(last.span.start.column));
        let text = sql[start..end].trim_start();
        let skipped = &sql[start..end - text.len()];
        if !tokens.is_empty() {
            let from = start + skipped.len();
            let within =
                |it: Range<usize>| it.start.saturating_sub(from)..it.end.saturating_sub(from);
            pieces.push(Piece {
                text: text.trim_end(),
                offset: (column as usize - 1 + skipped.chars().count()) as u32,
                tokens,
                extents: extents.into_iter().map(within).collect(),
            });
        }
        column = semicolon.map_or(column, |last| last.span.end.column);
    }
    Ok(pieces)
}

/// Writes each `?` as `$1`, `$2` and so on. Text that cannot be read is left for the parser.
pub fn number_placeholders(sql: &str) -> Result<String> {
    let tokens = sql.contains('?').then(|| pivotwell_dialect::tokenize(sql).ok()).flatten();
    let is_mark = |token: &Token| matches!(token, Token::Placeholder(name) if name == "?");
    let marks = tokens.iter().flatten().filter(|it| is_mark(&it.token));
    let mut marks = marks.map(|it| it.span.start.column).zip(1..).peekable();
    let is_numbered = |it: &Token| matches!(it, Token::Placeholder(name) if name.starts_with('$'));
    if marks.peek().is_some() && tokens.iter().flatten().any(|it| is_numbered(&it.token)) {
        let message = "a statement cannot have both ? and numbered parameters";
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    // Without a space, `LIMIT$1` would be one name.
    let is_of_word = |it: char| it.is_alphanumeric() || it == '_' || it == '$';
    let mut numbered = String::with_capacity(sql.len());
    for ((byte, character), column) in sql.char_indices().zip(1..) {
        match marks.next_if(|(at, _)| *at == column) {
            Some((_, number)) => {
                numbered.extend(numbered.ends_with(is_of_word).then_some(' '));
                numbered += &format!("${number}");
                numbered.extend(sql[byte + 1..].starts_with(is_of_word).then_some(' '));
            }
            None => numbered.push(character),
        }
    }
    Ok(numbered)
}

pub fn syntax(error: ParserError) -> Error {
    to_error(error.into())
}

/// What a token says as the value of a setting or an option, however it is quoted.
pub fn text_of(token: Token) -> Result<String> {
    match token {
        Token::Word(word) => Ok(folded(&word.into_ident(Span::empty()))),
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text)
        | Token::NationalStringLiteral(text)
        | Token::DollarQuotedString(DollarQuotedString { value: text, .. })
        | Token::Number(text, _) => Ok(text),
        sign @ (Token::Minus | Token::Plus | Token::Period | Token::Div | Token::Colon) => {
            Ok(sign.to_string())
        }
        other => {
            Err(Error::new(SqlState::SYNTAX_ERROR, format!("syntax error at or near \"{other}\"")))
        }
    }
}

pub fn parse_one(text: &str) -> Result<Parsed> {
    let one = <[Parsed; 1]>::try_from(pivotwell_dialect::parse(text)?);
    one.map(|[parsed]| parsed).map_err(|_| Error::new(SqlState::SYNTAX_ERROR, "syntax error"))
}

/// The query that it runs, explains or declares a cursor for.
pub fn query_in(parsed: Parsed) -> Option<Box<ast::Query>> {
    match parsed {
        Parsed::Explain(explain) => match *explain.statement {
            Parsed::Statement(inner) if matches!(*inner, ast::Statement::Query(_)) => {
                query_in(Parsed::Statement(inner))
            }
            _ => None,
        },
        Parsed::Statement(statement) => match *statement {
            ast::Statement::Query(query) => Some(query),
            ast::Statement::Declare { mut stmts } => stmts.pop()?.for_query,
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let pieces = split("SELECT 'é;\n'; ; -- ;\nSELECT $$;$$ /* ; */; -- the end").unwrap();
        let texts: Vec<_> = pieces.iter().map(|piece| piece.text).collect();
        assert_eq!(texts, ["SELECT 'é;\n'", "-- ;\nSELECT $$;$$ /* ; */"]);
        let part = pieces[1].part(1..2).unwrap();
        assert_eq!((part.text, part.offset), ("$$;$$", 12));
    }

    #[test]
    fn only_a_bare_question_mark_is_a_placeholder() {
        assert_eq!(
            number_placeholders("SELECT 'é?',\n?, ? -- ?").unwrap(),
            "SELECT 'é?',\n$1, $2 -- ?"
        );
    }
}
