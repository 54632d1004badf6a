//! The session commands whose PostgreSQL spellings `sqlparser` does not all know.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::to_error;
use pivotwell_protocol::{Error, Result, SqlState};

use super::statement::{Command, folded};

/// `None` if the statement is none of these.
pub fn parse(tokens: &[Token]) -> Result<Option<Command>> {
    if let Some(upkeep) = super::upkeep::Upkeep::parse(tokens)? {
        return Ok(Some(Command::Upkeep(upkeep)));
    }
    let [Token::Word(verb), rest @ ..] = tokens else { return Ok(None) };
    let rule: fn(&mut Parser) -> Result<Command> = match &*verb.value.to_uppercase() {
        "SET" => set,
        "RESET" => |parser| {
            let reset = |name| Command::Set { name, value: None, local: false };
            Ok(variable(parser)?.map_or(Command::ResetAll, reset))
        },
        "SHOW" => |parser| variable(parser).map(Command::Show),
        "FETCH" => |parser| fetch(parser, false),
        "MOVE" => |parser| fetch(parser, true),
        "ABORT" => |parser| {
            let _ = parser.parse_one_of_keywords(&[K::WORK, K::TRANSACTION]);
            Ok(Command::End { commit: false, chain: false })
        },
        _ => return Ok(None),
    };
    let mut parser = Parser::new(&GenericDialect).with_tokens(rest.to_vec());
    let command = rule(&mut parser)?;
    parser.expect_token(&Token::EOF).map_err(syntax)?;
    Ok(Some(command))
}

fn set(parser: &mut Parser) -> Result<Command> {
    let local = parser.parse_one_of_keywords(&[K::SESSION, K::LOCAL]) == Some(K::LOCAL);
    if parser.parse_keyword(K::TRANSACTION)
        || parser.parse_keywords(&[K::CHARACTERISTICS, K::AS, K::TRANSACTION])
    {
        parser.parse_transaction_modes().map_err(syntax)?;
        return Ok(Command::Nothing("SET"));
    }
    let name = variable(parser)?.unwrap_or_else(|| "all".into());
    let _ = parser.consume_token(&Token::Eq) || parser.parse_keyword(K::TO);
    if parser.parse_keyword(K::DEFAULT) {
        return Ok(Command::Set { name, value: None, local });
    }
    if parser.peek_token() == Token::EOF {
        return parser.expected("a value", parser.peek_token()).map_err(syntax);
    }
    let mut value = String::new();
    loop {
        match parser.next_token().token {
            Token::EOF => return Ok(Command::Set { name, value: Some(value), local }),
            Token::Comma => value += ", ",
            Token::Word(word) => value += &folded(&word.into_ident(parser.peek_token().span)),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => value += &text,
            other => value += &other.to_string(),
        }
    }
}

/// `None` stands for all.
fn variable(parser: &mut Parser) -> Result<Option<String>> {
    if parser.parse_keyword(K::ALL) {
        return Ok(None);
    }
    for (words, name) in [
        (&[K::TIME, K::ZONE][..], "timezone"),
        (&[K::NAMES], "client_encoding"),
        (&[K::TRANSACTION, K::ISOLATION, K::LEVEL], "transaction_isolation"),
    ] {
        if parser.parse_keywords(words) {
            return Ok(Some(name.into()));
        }
    }
    let mut name = parser.parse_identifier().map_err(syntax)?.value;
    while parser.consume_token(&Token::Period) {
        name = format!("{name}.{}", parser.parse_identifier().map_err(syntax)?.value);
    }
    Ok(Some(name))
}

fn fetch(parser: &mut Parser, skip: bool) -> Result<Command> {
    let jumps = [K::PRIOR, K::FIRST, K::LAST, K::ABSOLUTE, K::RELATIVE, K::BACKWARD];
    let _ = parser.parse_one_of_keywords(&[K::NEXT, K::FORWARD]);
    if parser.parse_one_of_keywords(&jumps).is_some() || parser.consume_token(&Token::Minus) {
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, "a cursor can only go forward"));
    }
    let count = match parser.peek_token().token {
        Token::Number(..) => parser.parse_literal_uint().map_err(syntax)?,
        _ if parser.parse_keyword(K::ALL) => u64::MAX,
        _ => 1,
    };
    let _ = parser.parse_one_of_keywords(&[K::FROM, K::IN]);
    let name = folded(&parser.parse_identifier().map_err(syntax)?);
    Ok(Command::Fetch { name, count, skip })
}

fn syntax(error: ParserError) -> Error {
    to_error(error.into())
}
