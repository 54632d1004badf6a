//! The session commands whose PostgreSQL spellings `sqlparser` does not all know.

use std::ops::Range;

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, QueryId, Result, SqlState};

use super::maintenance::Maintenance;
use super::{Command, Statement, backup, copy_out, create_view, prepared, vacuum};
use crate::session::script::{Piece, syntax, text_of};
use crate::session::search_path;
use crate::session::transaction::Control;

/// `None` if the statement is none of these.
pub(super) fn parse(piece: &Piece) -> Result<Option<Command>> {
    if let Some(maintenance) = Maintenance::parse(&piece.tokens)? {
        return Ok(Some(Command::Maintenance(maintenance)));
    }
    type Rule = fn(&mut Parser, &Piece) -> Result<Option<Command>>;
    let [Token::Word(verb), ..] = &piece.tokens[..] else { return Ok(None) };
    let rule: Rule = match &*verb.value.to_uppercase() {
        "CANCEL" => |parser, _| query_id(parser).map(|it| Some(Command::Cancel(it))),
        "PARK" => |parser, _| query_id(parser).map(|it| Some(Command::Park(it))),
        "RESUME" => |parser, _| query_id(parser).map(|it| Some(Command::Resume(it))),
        "COPY" => copy_out::parse,
        "CREATE" => create_view::parse,
        "PREPARE" | "EXECUTE" => prepared::parse,
        "VACUUM" => |parser, _| vacuum::parse(parser).map(|it| Some(Command::Vacuum(it))),
        "RESTORE" => |parser, piece| super::restore::parse(parser, piece).map(Some),
        "BACKUP" | "VERIFY" | "EXPIRE" => |parser, _| backup::parse(parser),
        "SHOW" => |parser, _| backup::parse(parser)?.map_or_else(|| simple(parser), Ok).map(Some),
        "REFRESH" => |parser, _| super::materialized::parse_refresh(parser).map(Some),
        "UNLISTEN" => |parser, _| unlisten(parser).map(Some),
        "SET" | "RESET" | "FETCH" | "MOVE" | "BEGIN" | "START" | "COMMIT" | "END" | "ROLLBACK"
        | "ABORT" | "SAVEPOINT" | "RELEASE" => |parser, _| simple(parser).map(Some),
        _ => return Ok(None),
    };
    let mut parser = Parser::new(&GenericDialect).with_tokens(piece.tokens.clone());
    let Some(command) = rule(&mut parser, piece)? else { return Ok(None) };
    parser.expect_token(&Token::EOF).map_err(syntax)?;
    Ok(Some(command))
}

/// The query that some of the tokens make. The parser moves on by as many.
pub fn query_in(parser: &mut Parser, piece: &Piece, tokens: Range<usize>) -> Result<Statement> {
    let Some(part) = piece.part(tokens.clone()) else {
        return parser.expected("a query", parser.peek_token()).map_err(syntax);
    };
    tokens.for_each(|_| parser.advance_token());
    Statement::parse_query(part)
}

/// `AS`, and the query that is all the rest.
pub fn query_after(parser: &mut Parser, piece: &Piece) -> Result<Statement> {
    parser.expect_keyword_is(K::AS).map_err(syntax)?;
    query_in(parser, piece, parser.index()..piece.tokens.len())
}

fn simple(parser: &mut Parser) -> Result<Command> {
    if let Some(control) = Control::parse(parser).map_err(syntax)? {
        return Ok(Command::Transaction(control));
    }
    match &*parser.next_token().to_string().to_uppercase() {
        "SET" => set(parser),
        "RESET" => {
            let reset = |name| Command::Set { name, value: None, local: false };
            Ok(variable(parser)?.map_or(Command::ResetAll, reset))
        }
        "SHOW" => variable(parser).map(Command::Show),
        "FETCH" => fetch(parser, false),
        "MOVE" => fetch(parser, true),
        _ => parser.expected("TRANSACTION", parser.peek_token()).map_err(syntax),
    }
}

fn set(parser: &mut Parser) -> Result<Command> {
    let local = parser.parse_one_of_keywords(&[K::SESSION, K::LOCAL]) == Some(K::LOCAL);
    let name = variable(parser)?.unwrap_or_else(|| "all".into());
    let _ = parser.consume_token(&Token::Eq) || parser.parse_keyword(K::TO);
    if parser.parse_keyword(K::DEFAULT) || name == "timezone" && parser.parse_keyword(K::LOCAL) {
        return Ok(Command::Set { name, value: None, local });
    }
    if parser.peek_token() == Token::EOF {
        return parser.expected("a value", parser.peek_token()).map_err(syntax);
    }
    let (mut items, mut value) = (Vec::new(), String::new());
    loop {
        // `1 000` is not 1000.
        if value.ends_with(|it: char| it.is_ascii_digit())
            && matches!(parser.peek_token().token, Token::Number(..) | Token::SingleQuotedString(_))
        {
            return parser.expected("the end of the value", parser.peek_token()).map_err(syntax);
        }
        match parser.next_token().token {
            Token::EOF => {
                items.push(value);
                let value = Some(search_path::value_of_list(&name, &items));
                return Ok(Command::Set { name, value, local });
            }
            Token::Comma => items.push(std::mem::take(&mut value)),
            other => value += &text_of(other)?,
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

/// Nothing can be listened to. Pools send this whenever they take a connection back.
fn unlisten(parser: &mut Parser) -> Result<Command> {
    parser.advance_token();
    if !parser.consume_token(&Token::Mul) {
        parser.parse_identifier().map_err(syntax)?;
    }
    Ok(Command::Nothing("UNLISTEN".into()))
}

/// A verb, `QUERY` and an id.
fn query_id(parser: &mut Parser) -> Result<QueryId> {
    let verb = parser.next_token().to_string().to_uppercase();
    let id = parser.expect_keyword_is(K::QUERY).and_then(|()| parser.parse_literal_uint());
    let hint = format!("Write {verb} QUERY 17, with a query_id from system.queries.");
    id.map(QueryId).map_err(|error| syntax(error).with_hint(hint))
}
