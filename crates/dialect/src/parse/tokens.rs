//! From text to tokens, and the respellings that are simplest before there is a tree.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{
    Location, Span, Token, TokenWithSpan, Tokenizer, Whitespace, Word,
};
use pivotwell_protocol::Result;

use super::steps::Counted;
use crate::{limits, to_error};

/// The collations that compare by code point, as all text does here.
const COLLATIONS: [&str; 4] = ["C", "POSIX", "default", "ucs_basic"];

/// Each token is located on line 1, in the column that counts all characters up to it.
pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    limits::check_length(sql.len())?;
    let (tokens, outcome) = tokens_until_error(sql);
    outcome.map(|()| tokens)
}

/// Like [`tokenize`], for a text of any length, whose end may be unreadable.
pub fn tokens_until_error(sql: &str) -> (Vec<TokenWithSpan>, Result<()>) {
    if sql.split('\r').skip(1).all(|rest| rest.starts_with('\n')) {
        return read(sql);
    }
    // A carriage return ends a `--` comment too. Only those in a constant or a name must stay.
    let (tokens, _) = read(&sql.replace('\r', "\n"));
    let is_comment = |it: &&TokenWithSpan| {
        matches!(it.token, Token::Whitespace(Whitespace::SingleLineComment { .. }))
    };
    let mut comments = tokens.iter().filter(is_comment).map(|it| it.span).peekable();
    let respelled = sql.chars().zip(1..).map(|(character, column)| {
        while comments.next_if(|it| it.end.column < column).is_some() {}
        let ends_comment =
            character == '\r' && comments.peek().is_some_and(|it| it.start.column < column);
        if ends_comment { '\n' } else { character }
    });
    read(&respelled.collect::<String>())
}

fn read(sql: &str) -> (Vec<TokenWithSpan>, Result<()>) {
    let ends = sql.chars().zip(1..).filter(|(character, _)| *character == '\n');
    let before_line: Vec<u64> = [0, 0].into_iter().chain(ends.map(|(_, count)| count)).collect();
    let flat = |at: Location| {
        Location::new(1, before_line.get(at.line as usize).map_or(0, |before| before + at.column))
    };
    let mut tokens = Vec::new();
    let outcome =
        Tokenizer::new(&Counted::new(0), sql).tokenize_with_location_into_buf(&mut tokens);
    let outcome = outcome.map_err(|mut error| {
        error.location = flat(error.location);
        to_error(ParserError::from(error).into())
    });
    for token in &mut tokens {
        token.span = Span::new(flat(token.span.start), flat(token.span.end));
        // `0x1F` is a number. Only its length tells it from `X'1F'`.
        if let Token::HexStringLiteral(digits) = &token.token
            && token.span.start.column + 2 + digits.len() as u64 == token.span.end.column
        {
            token.token = Token::Number(format!("0x{digits}"), false);
        }
    }
    (tokens, outcome)
}

pub fn respell(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let (mut kept, mut in_query) = (Vec::with_capacity(tokens.len()), false);
    let mut tokens = tokens.into_iter().peekable();
    while let Some(mut token) = tokens.next() {
        // Flight SQL's parameter marks have been numbered by now, so this one is an operator of `jsonb`.
        if let Token::Placeholder(mark) = &mut token.token
            && mark == "?"
        {
            let more = tokens.next_if(|it| matches!(it.token, Token::Pipe | Token::Ampersand));
            token.token = match more.map(|it| it.token) {
                None => Token::Question,
                Some(Token::Pipe) => Token::QuestionPipe,
                Some(_) => Token::QuestionAnd,
            };
        }
        match &mut token.token {
            Token::SemiColon => in_query = false,
            Token::Word(word) if word.keyword == Keyword::SELECT => in_query = true,
            Token::Word(word) if in_query && is_foreign(word.keyword) => {
                word.keyword = Keyword::NoKeyword;
            }
            _ => {}
        }
        if let Token::Arrow
        | Token::LongArrow
        | Token::HashArrow
        | Token::HashLongArrow
        | Token::Question
        | Token::QuestionPipe
        | Token::QuestionAnd
        | Token::CaretAt = token.token
        {
            // The parser would bind these more loosely than a comparison, and they bind as `||` does.
            let name = Token::make_word(&token.token.to_string(), None);
            let parts = [Token::StringConcat, name, Token::StringConcat];
            kept.extend(parts.map(|part| TokenWithSpan::new(part, token.span)));
            continue;
        }
        kept.push(token);
        respell_end(&mut kept)?;
    }
    Ok(mark_unlisted(mark_materialized(super::as_of::add_match_conditions(kept))))
}

/// The one column of an `INSERT` that lists none, if a bracket begins its query. The parser would take
/// that bracket for the list, unless `SELECT` follows.
pub const UNLISTED: &str = "\0unlisted";

fn mark_unlisted(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is = |token: &Token, keyword| matches!(token, Token::Word(it) if it.keyword == keyword);
    let is_name = |it: &&TokenWithSpan| {
        matches!(it.token, Token::Word(_) | Token::Period)
            && ![Keyword::SELECT, Keyword::VALUES, Keyword::WITH]
                .iter()
                .any(|own| is(&it.token, *own))
    };
    let mut at = 0;
    while let [first, second, rest @ ..] = &tokens[at.min(tokens.len())..] {
        at += 1;
        if !is(&first.token, Keyword::INSERT) || !is(&second.token, Keyword::INTO) {
            continue;
        }
        let name = rest.iter().take_while(is_name).count();
        at += 1 + name;
        if let [bracket, word, next, ..] = &rest[name..]
            && bracket.token == Token::LParen
            && (word.token == Token::LParen
                || is(&word.token, Keyword::VALUES) && next.token == Token::LParen
                || is(&word.token, Keyword::WITH) && matches!(next.token, Token::Word(_)))
        {
            let span = bracket.span;
            let list = [Token::LParen, Token::make_word(UNLISTED, Some('"')), Token::RParen];
            tokens.splice(at..at, list.map(|it| TokenWithSpan::new(it, span)));
        }
    }
    tokens
}

/// The alias that ends the query of `AS MATERIALIZED (…)`, since the parser takes no such word.
pub const MATERIALIZED: &str = "\0materialized";

fn mark_materialized(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is = |token: &TokenWithSpan, keyword| matches!(&token.token, Token::Word(it) if it.keyword == keyword);
    let (mut kept, mut brackets) = (Vec::with_capacity(tokens.len()), vec![]);
    for token in tokens {
        match token.token {
            Token::LParen => {
                let is_marked = matches!(&kept[..], [.., r#as, hint] if is(r#as, Keyword::AS) && is(hint, Keyword::MATERIALIZED));
                kept.truncate(kept.len() - usize::from(is_marked));
                brackets.push(is_marked);
            }
            Token::RParen if brackets.pop() == Some(true) => {
                let alias = Token::make_word(MATERIALIZED, Some('"'));
                let mark = [Token::VerticalBarRightAngleBracket, Token::make_keyword("AS"), alias];
                kept.extend(mark.map(|it| TokenWithSpan::new(it, token.span)));
            }
            _ => {}
        }
        kept.push(token);
    }
    kept
}

/// Within a query, the words that only other systems reserve are names.
fn is_foreign(keyword: Keyword) -> bool {
    use Keyword::*;
    matches!(keyword, CLUSTER | CONNECT | DISTRIBUTE | GLOBAL | OPEN | OUTPUT | PREWHERE)
        || matches!(keyword, SAMPLE | SETTINGS | SORT | START | TOP | VIEW)
}

/// What `pg_catalog` has is found without naming it, a hint is dropped, `ISNULL` is no alias, a frame's offset is a
/// constant, a column's `int ARRAY` is `int[]`, and an empty list is an empty subquery.
fn respell_end(tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    let is = |token: &Token, text: &str| match token {
        Token::Word(word) if word.quote_style.is_some() => word.value == text,
        Token::Word(word) => word.value.eq_ignore_ascii_case(text),
        _ => false,
    };
    let count = tokens.len();
    let back = |by: usize| count.checked_sub(by).map_or(&Token::EOF, |at| &tokens[at].token);
    match [back(4), back(3), back(2), back(1)] {
        [.., schema, Token::Period] if is(schema, "pg_catalog") => tokens.truncate(count - 2),
        [.., collate, name]
            if is(collate, "collate") && COLLATIONS.iter().any(|it| is(name, it)) =>
        {
            tokens.truncate(count - 2);
        }
        [_, Token::Word(_) | Token::RParen, array, Token::Comma | Token::RParen]
            if matches!(array, Token::Word(Word { keyword: Keyword::ARRAY, .. }))
                && !is(back(3), "as")
                && is(&tokens[0].token, "create") =>
        {
            let brackets = [Token::LBracket, Token::RBracket];
            let brackets = brackets.map(|it| TokenWithSpan::new(it, tokens[count - 2].span));
            tokens.splice(count - 2..count - 1, brackets);
        }
        [operator, Token::LParen, symbol, Token::RParen]
            if is(operator, "operator") && !matches!(symbol, Token::Word(_)) =>
        {
            tokens.swap(count - 4, count - 2);
            tokens.truncate(count - 3);
        }
        [r#as, not, hint, Token::LParen]
            if is(r#as, "as") && is(not, "not") && is(hint, "materialized") =>
        {
            tokens.drain(count - 3..count - 1);
        }
        [Token::SingleQuotedString(_), Token::DoubleColon, kind, edge]
            if is(kind, "interval") && (is(edge, "preceding") || is(edge, "following")) =>
        {
            tokens.swap(count - 4, count - 2);
            tokens.remove(count - 3);
        }
        [.., operand, test @ Token::Word(Word { quote_style: None, .. })]
            if (is(test, "isnull") || is(test, "notnull"))
                && !is(operand, "as")
                && *operand != Token::Period =>
        {
            let words = tokenize(if is(test, "isnull") { "IS NULL" } else { "IS NOT NULL" })?;
            let span = tokens[count - 1].span;
            tokens.splice(count - 1.., words.into_iter().map(|it| TokenWithSpan { span, ..it }));
        }
        // These begin a column, where the parser would read one of MySQL's indexes.
        [_, Token::LParen | Token::Comma, Token::Word(name), Token::Word(_)]
            if matches!(name.keyword, Keyword::INDEX | Keyword::KEY) =>
        {
            tokens[count - 2].token =
                Token::Word(Word { keyword: Keyword::NoKeyword, ..name.clone() });
        }
        // Snowflake's names for types.
        [.., Token::DoubleColon, name] if is(name, "timestamp_ntz") => {
            tokens[count - 1].token = Token::make_keyword("TIMESTAMP");
        }
        [cast, name, Token::LParen, Token::Number(..)]
            if is(name, "number") && (*cast == Token::DoubleColon || is(cast, "as")) =>
        {
            tokens[count - 3].token = Token::make_keyword("NUMERIC");
        }
        // After a dot every word is a name, as in `q.user`.
        [.., Token::Period, Token::Word(name)] => {
            tokens[count - 1].token =
                Token::Word(Word { keyword: Keyword::NoKeyword, ..name.clone() });
        }
        // The parser would drop this precision.
        [Token::LParen, Token::Number(..), Token::RParen, Token::SingleQuotedString(_)]
            if is(back(5), "interval") =>
        {
            let unit = TokenWithSpan::new(Token::make_keyword("SECOND"), tokens[count - 1].span);
            tokens.push(unit);
            tokens[count - 4..].rotate_left(3);
        }
        // The parser would cast the whole test.
        [escape, constant, Token::DoubleColon, _]
            if is(escape, "escape")
                && (matches!(constant, Token::SingleQuotedString(_)) || is(constant, "null")) =>
        {
            tokens.truncate(count - 2);
        }
        [_, test, Token::LParen, Token::RParen] if is(test, "in") => {
            let span = tokens[count - 1].span;
            let nothing = tokenize("SELECT NULL WHERE false")?.into_iter();
            tokens.splice(count - 1..count - 1, nothing.map(|it| TokenWithSpan { span, ..it }));
        }
        _ => {}
    }
    Ok(())
}
