//! The statements that define an external table, or a table's statistics.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use pivotwell_protocol::{Error, Result};

use super::{Session, Statement};

impl Session {
    /// Only looking at files is interrupted, so that an error always means that nothing changed.
    pub(super) async fn create_external(&self, statement: &Statement) -> Result<&'static str> {
        self.interrupt.guard(self.request(statement, Vec::new()).rehearse()).await?;
        let (tables, statement, actor) = (self.tables().clone(), statement.clone(), self.actor());
        let (surveyor, day_first) = (tables.clone(), self.variables.time_zone().day_first);
        let surveying = self.off_thread(async move {
            surveyor.catalog().refresh()?;
            surveyor.survey_external(statement.syntax()?, &actor, day_first).await
        });
        let surveyed = surveying.await?;
        let creating = async move { tables.create_external(surveyed).await };
        self.engine.threads.finish(creating).await.map(|()| "CREATE TABLE")
    }

    pub(super) async fn set_statistics(&self, statement: &Statement) -> Result<&'static str> {
        let (tables, statement, actor) = (self.tables().clone(), statement.clone(), self.actor());
        let altering = async move {
            tables.catalog().refresh()?;
            match &statement.syntax()? {
                Parsed::Statement(it) if let ast::Statement::AlterTable(alter) = &**it => {
                    tables.alter(alter, &actor).await
                }
                _ => Err(Error::internal("a statement alters no table")),
            }
        };
        self.engine.threads.finish(altering).await.map(|()| "ALTER TABLE")
    }

    /// Each of its queries is in the history, under the text of the statement.
    pub(super) async fn analyze(&self, statement: &Statement) -> Result<&'static str> {
        let (tables, written, actor) = (self.tables().clone(), statement.clone(), self.actor());
        let resolving = self.off_thread(async move {
            tables.catalog().refresh()?;
            match &written.syntax()? {
                Parsed::Statement(it) if let ast::Statement::Analyze(analyze) = &**it => {
                    Ok((tables.to_analyze(analyze, &actor)?, analyze.columns.clone()))
                }
                _ => Err(Error::internal("a statement analyzes no table")),
            }
        });
        let (tables, columns) = resolving.await?;
        let run = async |sql: String| self.rows_of(&sql, &statement.text, None).await;
        self.tables().analyze(tables, &columns, run).await.map(|()| "ANALYZE")
    }
}
