//! From text to tokens, and the respellings that are simplest before there is a tree.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{
    Location, Span, Token, TokenWithSpan, Tokenizer, Whitespace, Word,
};
use pivotwell_protocol::Result;

use super::precedence::{ESCAPE, NAMED};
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
    let mut tokens = without_own_schema(tokens).into_iter().peekable();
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
        kept.push(token);
        respell_end(&mut kept, in_query)?;
    }
    Ok(bracket_keys(mark_unlisted(mark_materialized(super::as_of::add_match_conditions(kept)))))
}

pub fn keyword_of(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

fn is(token: &Token, name: &str) -> bool {
    match token {
        Token::Word(word) if word.quote_style.is_some() => word.value == name,
        Token::Word(word) => word.value.eq_ignore_ascii_case(name),
        _ => false,
    }
}

/// Drops `pg_catalog.` before a function, a type, an operator or a collation, all of which are in no
/// other schema. A relation keeps it, or it would be looked for in `public` too.
fn without_own_schema(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::*;
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |it| &it.token);
    let is_needless = |at: usize| {
        let (earlier, before) = (token(at.wrapping_sub(2)), token(at.wrapping_sub(1)));
        match (before, keyword_of(before), token(at + 3)) {
            // The bracket after such a relation lists its columns.
            (_, ANALYZE | COPY | EXISTS | INSERT | INTO | OVERWRITE | REFERENCES | TABLE, _) => {
                false
            }
            (Token::Period, ..) => false,
            // A column of one of its views, which are written out under their bare names.
            (.., Token::Period) => token(at + 2).to_string().to_lowercase().starts_with("pg_"),
            (
                ..,
                Token::LParen
                | Token::SingleQuotedString(_)
                | Token::EscapedStringLiteral(_)
                | Token::UnicodeStringLiteral(_)
                | Token::DollarQuotedString(_),
            ) => true,
            (Token::DoubleColon, ..) | (_, AS | COLLATE, _) => true,
            (Token::LParen, ..) => is(earlier, "operator"),
            (_, FROM, _) => false,
            // The type in the definition of a column.
            (Token::Word(_), ..) => matches!(earlier, Token::LParen | Token::Comma),
            _ => false,
        }
    };
    let mut is_kept = vec![true; tokens.len()];
    for at in 0..tokens.len() {
        if is(token(at), "pg_catalog") && *token(at + 1) == Token::Period && is_needless(at) {
            is_kept[at..at + 2].fill(false);
        }
    }
    let mut is_kept = is_kept.into_iter();
    tokens.retain(|_| is_kept.next() == Some(true));
    tokens
}

/// The type of the cast that stands for one of the [`COLLATIONS`]. The parser reads no `COLLATE` after a cast.
pub const COLLATED: &str = "\0collated";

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

/// Puts brackets around a key such as `(id + 1) * 2` in grouping sets. The parser takes the first bracket for a
/// list of keys.
fn bracket_keys(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut kept: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // For each open bracket that lists keys, where its latest key begins.
    let mut starts: Vec<Option<usize>> = vec![];
    for token in tokens {
        if matches!(token.token, Token::Comma | Token::RParen)
            && let Some(Some(start)) = starts.last_mut()
        {
            if goes_on_after_brackets(&kept[*start..]) {
                kept.insert(*start, kept[*start].clone());
                kept.push(TokenWithSpan::new(Token::RParen, token.span));
            }
            *start = kept.len() + 1;
        }
        match token.token {
            Token::LParen | Token::LBracket => {
                let before = kept.last().map(|it| keyword_of(&it.token));
                let lists_keys =
                    matches!(before, Some(Keyword::ROLLUP | Keyword::CUBE | Keyword::SETS));
                starts.push(lists_keys.then_some(kept.len() + 1));
            }
            Token::RParen | Token::RBracket => _ = starts.pop(),
            _ => {}
        }
        kept.push(token);
    }
    kept
}

fn goes_on_after_brackets(key: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    let inside = key.iter().take_while(|it| {
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        depth > 0
    });
    (2..key.len()).contains(&(inside.count() + 1))
}

/// Where the bracket opens that the last of `tokens` closes.
fn opening_bracket(tokens: &[TokenWithSpan]) -> Option<usize> {
    let mut depth = 0;
    tokens.iter().rposition(|it| {
        depth += i32::from(it.token == Token::RParen) - i32::from(it.token == Token::LParen);
        depth == 0
    })
}

/// Within a query, the words that only other systems reserve are names.
fn is_foreign(keyword: Keyword) -> bool {
    use Keyword::*;
    matches!(keyword, CLUSTER | CONNECT | DISTRIBUTE | GLOBAL | OPEN | OUTPUT | PREWHERE)
        || matches!(keyword, SAMPLE | SETTINGS | SORT | START | TOP | VIEW)
}

/// A hint is dropped, `ISNULL` is no alias, a frame's offset is a constant, a column's `int ARRAY` is `int[]`,
/// and an empty list is an empty subquery.
fn respell_end(tokens: &mut Vec<TokenWithSpan>, in_query: bool) -> Result<()> {
    let count = tokens.len();
    let back = |by: usize| count.checked_sub(by).map_or(&Token::EOF, |at| &tokens[at].token);
    match [back(4), back(3), back(2), back(1)] {
        [.., collate, name]
            if is(collate, "collate") && COLLATIONS.iter().any(|it| is(name, it)) =>
        {
            tokens[count - 2].token = Token::DoubleColon;
            tokens[count - 1].token = Token::make_word(COLLATED, Some('"'));
            // Outside a query it may follow the type of a column, and no key can have it.
            tokens.truncate(if in_query { count } else { count - 2 });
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
            tokens[count - 4].token = Token::CustomBinaryOperator(NAMED.into());
            tokens.swap(count - 3, count - 2);
            tokens.truncate(count - 2);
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
        // This is an alias, which the parser would take for a part of one of MySQL's types.
        [_, Token::DoubleColon, Token::Word(_), Token::Word(name)]
            if name.keyword == Keyword::SIGNED =>
        {
            tokens[count - 1].token =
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
        // The parser takes only a constant for an escape, and would apply the rest to the whole test.
        [_, escape, constant, Token::DoubleColon | Token::StringConcat]
            if keyword_of(escape) == Keyword::ESCAPE
                && (is(constant, "null")
                    || matches!(
                        constant,
                        Token::SingleQuotedString(_)
                            | Token::EscapedStringLiteral(_)
                            | Token::Placeholder(_)
                    )) =>
        {
            tokens[count - 3].token = Token::CustomBinaryOperator(ESCAPE.into());
        }
        // The parser takes only a constant for the count of `FETCH FIRST`, and anything for a `LIMIT`.
        [_, Token::RParen, rows, only]
            if matches!(keyword_of(rows), Keyword::ROW | Keyword::ROWS)
                && keyword_of(only) == Keyword::ONLY
                && let Some(open) = opening_bracket(&tokens[..count - 2])
                && let [.., fetch, first] = &tokens[..open]
                && keyword_of(&fetch.token) == Keyword::FETCH
                && matches!(keyword_of(&first.token), Keyword::FIRST | Keyword::NEXT) =>
        {
            tokens.truncate(count - 2);
            tokens[open - 2].token = Token::make_keyword("LIMIT");
            tokens.remove(open - 1);
        }
        // The parser needs the characters to trim before a `FROM`.
        [trim, Token::LParen, side, from]
            if keyword_of(trim) == Keyword::TRIM
                && matches!(
                    keyword_of(side),
                    Keyword::BOTH | Keyword::LEADING | Keyword::TRAILING
                )
                && keyword_of(from) == Keyword::FROM =>
        {
            let space = Token::SingleQuotedString(" ".into());
            tokens.insert(count - 1, TokenWithSpan::new(space, tokens[count - 1].span));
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
