//! `PREPARE` and `EXECUTE`. A prepared query holds no plan: its arguments are put in the places of
//! its parameters, and it is planned as if it had been written so.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::script::Piece;
use super::statement::{Command, Place};
use super::utility::{query_after, syntax};
use super::{Parameter, Session, Statement, Value};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Prepared {
    pub query: Statement,
    /// Those of the first parameters, in SQL.
    types: Vec<String>,
}

/// `None` if the statement is neither of these.
pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    let Some(verb) = parser.parse_one_of_keywords(&[K::PREPARE, K::EXECUTE]) else {
        return Ok(None);
    };
    let name = folded(&parser.parse_identifier().map_err(syntax)?);
    let mut list = Vec::new();
    if parser.consume_token(&Token::LParen) {
        let item = |parser: &mut Parser| {
            let start = parser.index();
            let mut depth = 0_usize;
            loop {
                match parser.peek_token().token {
                    Token::EOF => break,
                    Token::Comma | Token::RParen if depth == 0 => break,
                    Token::LParen | Token::LBracket => depth += 1,
                    Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
                    _ => {}
                }
                parser.advance_token();
            }
            let part = piece.part(start..parser.index()).map(|part| part.text.to_owned());
            part.map_or_else(|| parser.expected("a value or a type", parser.peek_token()), Ok)
        };
        list = parser.parse_comma_separated(item).map_err(syntax)?;
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    Ok(Some(match verb {
        K::EXECUTE => Command::Execute { name, arguments: list },
        _ => {
            let prepared = Box::new(Prepared { query: query_after(parser, piece)?, types: list });
            Command::Prepare { name, prepared }
        }
    }))
}

impl Prepared {
    fn parameter_count(&self) -> usize {
        self.types.len().max(self.query.parameter_count())
    }

    fn bind(&self, arguments: impl Iterator<Item = impl AsRef<str>>) -> Vec<Parameter> {
        let bound = arguments.enumerate().map(|(at, argument)| {
            let value = match self.types.get(at) {
                Some(name) => format!("CAST({} AS {name})", argument.as_ref()),
                None => argument.as_ref().into(),
            };
            Parameter { data_type: None, value: Value::Expression(value) }
        });
        bound.collect()
    }
}

impl Session {
    pub(super) async fn prepare(
        &mut self,
        name: String,
        prepared: Prepared,
    ) -> Result<&'static str> {
        if self.prepared.contains_key(&name) {
            return Err(duplicate_statement(&name));
        }
        let texts = prepared.types.iter().chain([&name]).map(String::len);
        let charge = self.charge_prepared(texts.sum::<usize>() + prepared.query.text.len())?;
        let mut parameters = prepared.bind(prepared.types.iter().map(|_| "NULL"));
        parameters.resize(prepared.parameter_count(), Parameter::null(None));
        self.describe_bound(&prepared.query, parameters).await?;
        self.prepared.insert(name, (prepared, charge));
        Ok("PREPARE")
    }

    /// Whether it is a query whose rows are those of the tables at its start, and no more than that.
    pub fn scans_tables(&self, statement: &Statement) -> bool {
        match &statement.command {
            Command::Query(place) => *place == Place::Cluster,
            Command::Execute { name, .. } => {
                self.prepared.get(name).is_some_and(|(it, _)| self.scans_tables(&it.query))
            }
            _ => false,
        }
    }

    /// The query that `EXECUTE` stands for, and its parameters.
    pub(super) fn prepared_query(
        &self,
        name: &str,
        arguments: &[String],
    ) -> Result<(Statement, Vec<Parameter>)> {
        let (prepared, _) = self.prepared.get(name).ok_or_else(|| no_statement(name))?;
        let (given, needed) = (arguments.len(), prepared.parameter_count());
        if given != needed {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(Error::new(SqlState::SYNTAX_ERROR, message)
                .with_detail(format!("Expected {needed} parameters but got {given}.")));
        }
        Ok((prepared.query.clone().unlocated(), prepared.bind(arguments.iter())))
    }
}

pub fn duplicate_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" already exists");
    Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message)
}

pub fn no_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" does not exist");
    Error::new(SqlState::INVALID_STATEMENT_NAME, message)
}
