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
        let surveyor = tables.clone();
        let surveying = self.off_thread(async move {
            surveyor.catalog().refresh()?;
            surveyor.survey_external(statement.syntax()?, &actor).await
        });
        let surveyed = surveying.await?;
<<<<<<< main
        let defining = async move {
            match statement.syntax()? {
                Parsed::Statement(change) => change_table(&tables, &change).await,
                _ => tables.create_external(surveyed).await.map(|()| "CREATE TABLE"),
||||||| base
        let defining = async move {
            match statement.syntax()? {
                Parsed::Statement(change) => drop_or_alter(&tables, &change).await,
                _ => tables.create_external(surveyed).await.map(|()| "CREATE TABLE"),
=======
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
>>>>>>> growth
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
<<<<<<< main
        let analyze = &analyze.await?;
        let run = async |sql: String| self.rows_of(&sql, &statement.text).await;
        self.tables().analyze(analyze, run).await.map(|()| "ANALYZE")
    }
}

async fn change_table(tables: &Tables, statement: &ast::Statement) -> Result<&'static str> {
    match statement {
        ast::Statement::CreateIndex(index) => tables.check_index(index).map(|()| "CREATE INDEX"),
        ast::Statement::Drop { names, if_exists, cascade, restrict, .. } => {
            let catalog = tables.catalog();
            let existing = names.iter().filter_map(|name| public_name(name).ok());
            let existing: Vec<_> = existing.filter(|it| catalog.table(it).is_some()).collect();
            let views = Dependents::of(*cascade, *restrict).to_drop(&existing, catalog)?;
            tables.drop(names, *if_exists).await?;
            if !views.is_empty() {
                catalog.drop_views(&views, true)?;
            }
            Ok("DROP TABLE")
        }
        ast::Statement::AlterTable(alter) => tables.alter(alter).await.map(|()| "ALTER TABLE"),
        _ => Err(Error::internal("a statement defines no table")),
||||||| base
        let analyze = &analyze.await?;
        let run = async |sql: String| self.rows_of(&sql, &statement.text).await;
        self.tables().analyze(analyze, run).await.map(|()| "ANALYZE")
    }
}

async fn drop_or_alter(tables: &Tables, statement: &ast::Statement) -> Result<&'static str> {
    match statement {
        ast::Statement::Drop { names, if_exists, cascade, restrict, .. } => {
            let catalog = tables.catalog();
            let existing = names.iter().filter_map(|name| public_name(name).ok());
            let existing: Vec<_> = existing.filter(|it| catalog.table(it).is_some()).collect();
            let views = Dependents::of(*cascade, *restrict).to_drop(&existing, catalog)?;
            tables.drop(names, *if_exists).await?;
            if !views.is_empty() {
                catalog.drop_views(&views, true)?;
            }
            Ok("DROP TABLE")
        }
        ast::Statement::AlterTable(alter) => tables.alter(alter).await.map(|()| "ALTER TABLE"),
        _ => Err(Error::internal("a statement defines no table")),
=======
        let (tables, columns) = resolving.await?;
        let run = async |sql: String| self.rows_of(&sql, &statement.text, None).await;
        self.tables().analyze(tables, &columns, run).await.map(|()| "ANALYZE")
>>>>>>> growth
    }
}
