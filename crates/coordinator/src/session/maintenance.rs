//! What an administrator says about the workers' disks and the catalog.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::StoredFiles;
use serde::{Deserialize, Serialize};

use super::{Answer, Session};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Maintenance {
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

/// Of the answers to `ACCEPT` and `RECOVER CATALOG`: a row for each table that cannot be brought back.
pub(super) const INCOMPLETE_TABLES: [&str; 2] = ["incomplete_table", "missing_files"];

impl Session {
    pub(super) async fn retire(&self, worker: String, retiring: bool) -> Result<&'static str> {
        let (storage, by) = (&self.engine.storage, self.administrator());
        self.interrupt.guard(StoredFiles::check(storage)).await?;
        match storage.prepare_retiring(worker.clone(), retiring, by.clone()).await? {
            true => storage.await_commit_quorum().await?,
            false => self.interrupt.guard(storage.await_commit_quorum()).await?,
        }
        storage.set_retiring(worker, retiring, by).await.map(|()| "ALTER WORKER")
    }

    pub(super) async fn accept_catalog(&self) -> Result<Answer> {
        let (storage, actor) = (&self.engine.storage, self.administrator());
        loop {
            let preparing = async {
                let acceptance = storage.prepare_acceptance().await?;
                self.engine.require_admin(&actor, "accept the catalog").await.map(|()| acceptance)
            };
            if storage.accept_catalog(self.interrupt.guard(preparing).await?).await? {
                return self.incomplete_tables().await;
            }
        }
    }

    pub(super) async fn recover_catalog(&self) -> Result<Answer> {
        self.interrupt.guard(self.engine.storage.recover_catalog()).await?;
        self.upgrade_recovered_views().await?;
        self.incomplete_tables().await
    }

    async fn incomplete_tables(&self) -> Result<Answer> {
        let incomplete = self.engine.storage.incomplete_tables().await?.into_iter();
        let (tables, files) = incomplete.map(|(table, files)| (table, files.to_string())).unzip();
        let columns = INCOMPLETE_TABLES.into_iter().zip([tables, files]);
        Ok(Answer::of_text("ALTER SYSTEM", columns.collect()))
    }
}
