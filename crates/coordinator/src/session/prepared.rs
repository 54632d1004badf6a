//! The queries that a session has prepared in SQL, by their names.

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::commands::prepare;
use super::statement::prepared::Prepared;
use super::statement::{Command, Place};
use super::{Parameter, Session, Statement};

/// A prepared query, as another coordinator needs it.
#[derive(Serialize, Deserialize)]
pub struct SavedQuery {
    name: String,
    sql: String,
    declared: Vec<String>,
    parameters: Vec<Parameter>,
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
        prepared.parameters = prepare::parameter_types(&self.context(), &prepared).await?;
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
}

pub fn duplicate_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" already exists");
    Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message)
}

pub fn no_statement(name: &str) -> Error {
    let message = format!("prepared statement \"{name}\" does not exist");
    Error::new(SqlState::INVALID_STATEMENT_NAME, message)
}
