//! `DROP COLUMN … CASCADE` and `RESTRICT`. A view needs a column if it can be planned with it, and not without.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{AlterTable, AlterTableOperation, DropBehavior};
use pivotwell_catalog::{Actor, Need, QualifiedName, WrittenName};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use pivotwell_sql::tables::written_name;

use crate::session::statement::Command;
use crate::session::variables::Variables;
use crate::session::{Done, Session, Statement};

/// If its columns differ, `RESTRICT` holds for all.
pub fn command(alter: &AlterTable) -> Command {
    let cascades = alter.operations.iter().filter_map(|it| match it {
        AlterTableOperation::DropColumn { drop_behavior, .. } => {
            drop_behavior.map(|it| it == DropBehavior::Cascade)
        }
        _ => None,
    });
    match (written_name(&alter.name), cascades.min()) {
        (Ok(table), Some(cascades)) => Command::DropColumns { table, cascades },
        _ => Command::AlterColumns,
    }
}

impl Session {
    pub(in crate::session) async fn drop_columns(
        &mut self,
        statement: &Statement,
        table: WrittenName,
        cascades: bool,
    ) -> Result<Done> {
        let before = self.edits_so_far();
        let working = self.that_work(self.views_over(table).await?).await?;
        let done = self.write(&statement.with_command(Command::AlterColumns), Vec::new()).await?;
        let dropping = async {
            let kept = self.that_work(working.clone()).await?;
            let broken = Vec::from_iter(working.into_iter().filter(|it| !kept.contains(it)));
            if !cascades && !broken.is_empty() {
                let message = "cannot drop the column because a view depends on it";
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint("Use CASCADE to drop the views too."));
            }
            Result::<_>::Ok(broken)
        };
        let dropped = match dropping.await {
            Ok(broken) => self.drop_anybodys_views(broken).await,
            Err(error) => Err(error),
        };
        if dropped.is_err() {
            self.undo_since(before)?;
        }
        dropped.map(|()| done)
    }

    /// None unless the user owns the `table`, and then the statement itself says why.
    async fn views_over(&self, table: WrittenName) -> Result<Vec<QualifiedName>> {
        let (catalog, actor) = (self.tables().catalog().clone(), self.context().actor());
        let asking = async move {
            catalog.refresh()?;
            let directory = catalog.directory()?;
            let who = directory.principal(&actor)?;
            let table = directory.find(&who, &table).ok();
            let own = table.filter(|it| directory.authorize(&who, it, Need::Ownership).is_ok());
            let views = directory.dependents(&Vec::from_iter(own.map(|it| it.id)));
            Ok(views.into_iter().map(|it| directory.name_of(it)).collect())
        };
        self.context().off_thread(asking).await
    }

    async fn that_work(&self, views: Vec<QualifiedName>) -> Result<Vec<QualifiedName>> {
        let mut working = Vec::new();
        for view in views {
            for query in self.parse(&format!("SELECT * FROM {}", spelled(&view))).await? {
                let mut planning = self.context().request(&query, Vec::new());
                let viewer = &mut Arc::make_mut(&mut planning.inputs).viewer;
                (viewer.identity, viewer.variables) = (self.as_cluster(), Variables::default());
                match self.interrupt.guard(planning.describe()).await {
                    Ok(_) => working.push(view.clone()),
                    Err(error) if is_about_the_view(error.state) => {}
                    Err(error) => return Err(Error::new(error.state, "could not plan a view")),
                }
            }
        }
        Ok(working)
    }

    async fn drop_anybodys_views(&mut self, views: Vec<QualifiedName>) -> Result<()> {
        if views.is_empty() {
            return Ok(());
        }
        let catalog = self.tables().catalog().clone();
        let temporary_schema = Some(self.temporary_schema.name.clone());
        let (cluster, own) =
            (Actor { temporary_schema, ..self.as_cluster().into() }, self.context().actor());
        let dropping = async move {
            catalog.act_as(cluster);
            let dropped = catalog.drop_views(&views, true);
            catalog.act_as(own);
            dropped
        };
        self.engine.threads.finish(dropping).await
    }

    fn as_cluster(&self) -> Identity {
        Identity::trusted(&self.identity.name)
    }
}

fn spelled(name: &QualifiedName) -> String {
    format!("{}.{}", quote_identifier(&name.schema), quote_identifier(&name.name))
}

/// Any other error is about the moment: a timeout, a catalog that is away.
fn is_about_the_view(state: SqlState) -> bool {
    ["0A", "22", "3F", "42", "55"].iter().any(|class| state.as_str().starts_with(class))
}
