//! The statements that change the catalog.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::tables::Tables;

use super::views::{Dependents, public_name};
use super::{Session, Statement};

impl Session {
    /// Only looking at files is interrupted, so that an error always means that nothing changed.
    pub(super) async fn define(&self, statement: &Statement) -> Result<&'static str> {
        self.interrupt.guard(self.request(statement, Vec::new()).rehearse()).await?;
        let (tables, statement) = (self.tables().clone(), statement.clone());
        let (surveyor, written) = (tables.clone(), statement.clone());
        let surveying = self.off_thread(async move {
            surveyor.catalog().refresh()?;
            match written.syntax()? {
                Parsed::Statement(_) => Ok(None),
                external => surveyor.survey_external(external).await,
            }
        });
        let surveyed = surveying.await?;
        let defining = async move {
            match statement.syntax()? {
                Parsed::Statement(change) => change_table(&tables, &change).await,
                _ => tables.create_external(surveyed).await.map(|()| "CREATE TABLE"),
            }
        };
        self.engine.threads.finish(defining).await
    }

    /// Each of its queries is in the history, under the text of the statement.
    pub(super) async fn analyze(&self, statement: &Statement) -> Result<&'static str> {
        let (catalog, written) = (self.tables().catalog().clone(), statement.clone());
        let analyze = self.off_thread(async move {
            catalog.refresh()?;
            match &written.syntax()? {
                Parsed::Statement(it) if let ast::Statement::Analyze(analyze) = &**it => {
                    Ok(analyze.clone())
                }
                _ => Err(Error::internal("a statement analyzes no table")),
            }
        });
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
    }
}
