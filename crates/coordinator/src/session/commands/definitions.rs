//! The statements that define an external table, or a table's statistics.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use pivotwell_protocol::{Error, Result};

use crate::session::Statement;
use crate::session::context::Context;

/// Only looking at files is interrupted, so that an error always means that nothing changed.
pub async fn create_external(context: &Context<'_>, statement: &Statement) -> Result<&'static str> {
    context.interrupt.guard(context.request(statement, Vec::new()).rehearse()).await?;
    let (tables, statement, actor) = (context.tables.clone(), statement.clone(), context.actor());
    let (surveyor, day_first) = (tables.clone(), context.variables.time_zone().day_first);
    let surveying = context.off_thread(async move {
        surveyor.catalog().refresh()?;
        surveyor.survey_external(statement.syntax()?, &actor, day_first).await
    });
    let surveyed = surveying.await?;
    let creating = async move { tables.create_external(surveyed).await };
    context.engine.threads.finish(creating).await.map(|()| "CREATE TABLE")
}

pub async fn set_statistics(context: &Context<'_>, statement: &Statement) -> Result<&'static str> {
    let (tables, statement, actor) = (context.tables.clone(), statement.clone(), context.actor());
    let altering = async move {
        tables.catalog().refresh()?;
        match &statement.syntax()? {
            Parsed::Statement(it) if let ast::Statement::AlterTable(alter) = &**it => {
                tables.alter(alter, &actor).await
            }
            _ => Err(Error::internal("a statement alters no table")),
        }
    };
    context.engine.threads.finish(altering).await.map(|()| "ALTER TABLE")
}

/// Each of its queries is in the history, under the text of the statement.
pub async fn analyze(context: &Context<'_>, statement: &Statement) -> Result<&'static str> {
    let (tables, written, actor) = (context.tables.clone(), statement.clone(), context.actor());
    let resolving = context.off_thread(async move {
        tables.catalog().refresh()?;
        match &written.syntax()? {
            Parsed::Statement(it) if let ast::Statement::Analyze(analyze) = &**it => {
                Ok((tables.to_analyze(analyze, &actor)?, analyze.columns.clone()))
            }
            _ => Err(Error::internal("a statement analyzes no table")),
        }
    });
    let (tables, columns) = resolving.await?;
    let run = async |sql: String| context.rows_of(&sql, &statement.text, None).await;
    context.tables.analyze(tables, &columns, run).await.map(|()| "ANALYZE")
}
