//! `PREPARE` and `EXECUTE`. A prepared query holds no plan: its arguments are computed, each once,
//! and it is planned with their values as its parameters.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::{BaseType, folded};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::arrow_parameters::parameters_in;
use super::script::Piece;
use super::statement::{Command, Place};
use super::utility::{query_after, syntax};
use super::{Parameter, Session, Statement, parameters, planning};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Prepared {
    pub query: Statement,
    /// The types of the first parameters, as they were written.
    declared: Vec<String>,
    /// A NULL for each parameter, once it has been prepared.
    pub parameters: Vec<Parameter>,
    /// Tells it from an earlier one of its name, once it has been prepared.
    key: u64,
}

/// A prepared query, as another coordinator needs it.
#[derive(Serialize, Deserialize)]
pub struct SavedQuery {
    name: String,
    sql: String,
    declared: Vec<String>,
    parameters: Vec<Parameter>,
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
            let query = query_after(parser, piece)?;
            let prepared =
                Box::new(Prepared { query, declared: list, parameters: Vec::new(), key: 0 });
            Command::Prepare { name, prepared }
        }
    }))
}

impl Session {
    pub(super) async fn prepare(
        &mut self,
        name: String,
        mut prepared: Prepared,
    ) -> Result<&'static str> {
        if self.prepared.contains_key(&name) {
            return Err(duplicate_statement(&name));
        }
        let texts = prepared.declared.iter().chain([&name]).map(String::len);
        let charge = self.charge_prepared(texts.sum::<usize>() + prepared.query.text.len())?;
        let mut declared = Vec::new();
        if !prepared.declared.is_empty() {
            let nulls = prepared.declared.iter().map(|name| format!("CAST(NULL AS {name})"));
            let (_, columns) = self.describe_bound(&self.row_of(nulls).await?, Vec::new()).await?;
            declared.extend(columns.fields().iter().zip(&prepared.declared).map(
                |(field, name)| {
                    let text_type = parameters::text_type(name);
                    Parameter { text_type, ..Parameter::null(Some(field.data_type().clone())) }
                },
            ));
        }
        declared
            .resize(declared.len().max(prepared.query.parameter_count()), Parameter::null(None));
        (prepared.parameters, _) = self.describe_bound(&prepared.query, declared).await?;
        self.prepared.insert(name, (Prepared { key: rand::random(), ..prepared }, charge));
        Ok("PREPARE")
    }

    /// The key of each, and a function that saves it.
    pub fn prepared_queries(&self) -> impl Iterator<Item = (u64, impl Fn() -> SavedQuery)> {
        self.prepared.iter().map(|(name, (it, _))| {
            (it.key, || SavedQuery {
                name: name.clone(),
                sql: it.query.text.to_string(),
                declared: it.declared.clone(),
                parameters: it.parameters.clone(),
            })
        })
    }

    pub async fn restore_query(&mut self, saved: SavedQuery, key: u64) -> Result<()> {
        let SavedQuery { name, sql, declared, parameters } = saved;
        let query = self.parse(&sql).await?.pop().ok_or_else(|| no_statement(&name))?;
        let charge = self.charge_moved_statement(name.len() + sql.len())?;
        self.prepared.insert(name, (Prepared { query, declared, parameters, key }, charge));
        Ok(())
    }

    /// Whether it is a query whose rows are those of the tables at its start, and no more than that.
    /// The catalog counts only for a portal that `may_wait`, since a sandbox would wait with it.
    pub fn scans_tables(&self, statement: &Statement, may_wait: bool) -> bool {
        match &statement.command {
            Command::Query(place) => !statement.may_act && (may_wait || *place == Place::Cluster),
            Command::Execute { name, .. } => self
                .prepared
                .get(name)
                .is_some_and(|(it, _)| self.scans_tables(&it.query, may_wait)),
            _ => false,
        }
    }

    /// What `EXECUTE` stands for.
    pub(super) fn prepared_for(&self, name: &str, arguments: &[String]) -> Result<&Prepared> {
        let (prepared, _) = self.prepared.get(name).ok_or_else(|| no_statement(name))?;
        let (given, needed) = (arguments.len(), prepared.parameters.len());
        if given != needed {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(Error::new(SqlState::SYNTAX_ERROR, message)
                .with_detail(format!("Expected {needed} parameters but got {given}.")));
        }
        Ok(prepared)
    }

    /// The values of the `arguments`, in the types of their parameters. They may use `bound` ones.
    pub(super) async fn compute_arguments(
        &self,
        prepared: &Prepared,
        arguments: &[String],
        bound: Vec<Parameter>,
    ) -> Result<Vec<Parameter>> {
        if arguments.is_empty() {
            return Ok(Vec::new());
        }
        let assigned = arguments.iter().zip(&prepared.parameters).map(|(argument, parameter)| {
            match parameter.data_type.as_ref().and_then(parameters::sql_type) {
                // Its digits are kept: they count only if it meets nanoseconds.
                Some(_)
                    if matches!(
                        parameter.data_type,
                        Some(DataType::Timestamp(TimeUnit::Nanosecond, _))
                    ) =>
                {
                    format!("CAST(({argument}) AS TEXT)")
                }
                // A cast to `text` would take the spaces off a `char(n)`.
                Some(name) if name == "TEXT" && parameter.text_type == Some(BaseType::Char) => {
                    format!("CAST(({argument}) AS bpchar)")
                }
                Some(name) => format!("CAST(({argument}) AS {name})"),
                None => format!("({argument})"),
            }
        });
        let query = self.row_of(assigned).await?;
        let mut answer = self.query(&query, &query.text, bound).await.map_err(Error::unlocated)?;
        let (row, more) = (answer.next(1).await?, answer.next(1).await?);
        answer.close().await;
        let row = row.filter(|_| more.is_none()).ok_or_else(|| no_argument("a set of rows"))?;
        let mut values = parameters_in(&[row])?.concat();
        for (value, parameter) in values.iter_mut().zip(&prepared.parameters) {
            value.data_type.clone_from(&parameter.data_type);
            value.text_type = parameter.text_type;
        }
        Ok(values)
    }

    /// A query for these values.
    async fn row_of(&self, values: impl Iterator<Item = String>) -> Result<Statement> {
        let sql = format!("SELECT {}", values.collect::<Vec<_>>().join(", "));
        let parsing = planning::parse(&self.engine, &self.identity, &sql, false);
        let query = self.interrupt.guard(parsing).await.map_err(Error::unlocated)?.pop();
        let query = query.filter(|query| query.place() == Some(Place::Coordinator));
        query.map(Statement::unlocated).ok_or_else(|| no_argument("what reads a table"))
    }
}

fn no_argument(what: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("{what} cannot be an argument of EXECUTE"))
}

pub fn duplicate_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" already exists");
    Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message)
}

pub fn no_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" does not exist");
    Error::new(SqlState::INVALID_STATEMENT_NAME, message)
}
