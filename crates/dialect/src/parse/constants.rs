//! Numbers and strings as PostgreSQL reads them. The tokenizer would end a number at its first letter,
//! and the parser would take the rest for an alias, as it would a second string.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan, Whitespace};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::error::position;

/// Makes one token of each constant, and drops space and comments.
pub fn join_constants(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut kept: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    let (mut is_apart, mut is_on_new_line) = (false, false);
    // In `OPTIONS ('name' 'value')`, one string does follow another.
    let mut has_options = false;
    for mut token in tokens {
        if let Token::UnicodeStringLiteral(text) = &mut token.token {
            if text.contains('\0') {
                return Err(syntax_error("invalid Unicode escape value".into(), token.span));
            }
            token.token = Token::EscapedStringLiteral(std::mem::take(text));
        }
        let (last, span) = (kept.last_mut().map(|last| &mut last.token), token.span);
        match (last, &mut token.token) {
            (_, Token::Whitespace(space)) => {
                is_apart = true;
                is_on_new_line |=
                    matches!(space, Whitespace::Newline | Whitespace::SingleLineComment { .. });
                continue;
            }
            (Some(Token::Word(word)), Token::LParen) if word.keyword == Keyword::OPTIONS => {
                has_options = true;
                kept.push(token);
            }
            (_, Token::SingleQuotedString(_)) if has_options => kept.push(token),
            (Some(Token::Number(digits, _)), Token::Word(rest))
                if !is_apart && rest.quote_style.is_none() =>
            {
                let written = format!("{digits}{}", rest.value);
                *digits = in_other_base(&written).ok_or_else(|| junk(&written, span))?;
            }
            (Some(Token::SingleQuotedString(text)), Token::SingleQuotedString(more))
                if is_on_new_line =>
            {
                *text += more;
            }
            (
                Some(Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_)),
                Token::SingleQuotedString(more),
            ) => return Err(syntax_error(format!("syntax error at or near \"'{more}'\""), span)),
            (_, Token::Number(digits, _)) if digits.contains(['_', 'x']) => {
                let plain = in_other_base(digits).or_else(|| without_underscores(digits, 10));
                *digits = plain.ok_or_else(|| junk(digits, span))?;
                kept.push(token);
            }
            _ => kept.push(token),
        }
        (is_apart, is_on_new_line) = (false, false);
    }
    Ok(kept)
}

/// The decimal digits of `0x1F`, `0o17` or `0b101`.
fn in_other_base(written: &str) -> Option<String> {
    let (prefix, digits) = written.split_at_checked(2)?;
    let base = match &*prefix.to_ascii_lowercase() {
        "0x" => 16,
        "0o" => 8,
        "0b" => 2,
        _ => return None,
    };
    let digits = without_underscores(digits.strip_prefix('_').unwrap_or(digits), base)?;
    u128::from_str_radix(&digits, base).ok().map(|number| number.to_string())
}

/// Each underscore must stand between two digits.
fn without_underscores(digits: &str, base: u32) -> Option<String> {
    let is_digit = |it: char| it.is_digit(base);
    let is_between_digits = |(at, _): (usize, &str)| {
        digits[..at].ends_with(is_digit) && digits[at + 1..].starts_with(is_digit)
    };
    (!digits.contains('x') && digits.match_indices('_').all(is_between_digits))
        .then(|| digits.replace('_', ""))
}

fn junk(written: &str, at: Span) -> Error {
    syntax_error(format!("trailing junk after numeric literal at or near \"{written}\""), at)
}

fn syntax_error(message: String, at: Span) -> Error {
    Error { position: position(at.start.column), ..Error::new(SqlState::SYNTAX_ERROR, message) }
}
