//! The syntax of `ALTER WORKER` and `ALTER SYSTEM`.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Maintenance {
    Retire { worker: String, retiring: bool },
    AcceptCatalog,
    RecoverCatalog,
}

impl Maintenance {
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
            (["ALTER", "SYSTEM", "RECOVER", "CATALOG"], _) => Ok(Some(Self::RecoverCatalog)),
            _ => Ok(None),
        }
    }
}
