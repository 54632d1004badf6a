//! What an administrator says about the workers' disks and the catalog.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::Session;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Upkeep {
    Retire { worker: String, retiring: bool },
    AcceptCatalog,
}

impl Upkeep {
    /// `None` if the statement is none of these.
    pub fn parse(tokens: &[Token]) -> Result<Option<Self>> {
        let words: Vec<_> = tokens.iter().take(5).map(|it| it.to_string().to_uppercase()).collect();
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        let worker = match tokens.get(2) {
            Some(Token::SingleQuotedString(name)) => Some(name.clone()),
            Some(Token::Word(word)) => Some(word.value.clone()),
            _ => None,
        };
        match (&words[..], worker) {
            (["ALTER", "WORKER", _, verb @ ("RETIRE" | "RESUME")], Some(worker)) => {
                Ok(Some(Self::Retire { worker, retiring: *verb == "RETIRE" }))
            }
            (["ALTER", "WORKER", ..], _) => Err(Error::new(SqlState::SYNTAX_ERROR, "syntax error")
                .with_hint("Write ALTER WORKER 'name' RETIRE, or RESUME.")),
            (["ALTER", "SYSTEM", "ACCEPT", "CATALOG"], _) => Ok(Some(Self::AcceptCatalog)),
            _ => Ok(None),
        }
    }
}

impl Session {
    pub(super) async fn upkeep(&self, upkeep: Upkeep) -> Result<&'static str> {
        let storage = &self.engine.storage;
        match upkeep {
            Upkeep::Retire { worker, retiring } => {
                storage.set_retiring(worker, retiring).await.map(|()| "ALTER WORKER")
            }
            Upkeep::AcceptCatalog => storage.accept_catalog().await.map(|()| "ALTER SYSTEM"),
        }
    }
}
