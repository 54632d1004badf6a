//! `CREATE MATERIALIZED VIEW` makes a view, a table of its rows, and the link between them, in one transaction.

use pivotwell_catalog::{DirectoryChange, QualifiedName, WrittenName, is_temporary};
use pivotwell_protocol::{Error, Result, SqlState};

use super::create_view;
use crate::session::context::Context;
use crate::session::statement::Command;
use crate::session::statement::create_view::CreateView;
use crate::session::statement::materialized::Filling;
use crate::session::{Done, Session, Statement};

impl Session {
    pub(in crate::session) async fn create_materialized(
        &mut self,
        statement: &Statement,
        create: CreateView,
    ) -> Result<Done> {
        let table = match free_name(&self.context(), create.name.clone()).await {
            Err(error) if create.if_not_exists && error.state == SqlState::DUPLICATE_TABLE => {
                return Ok(Done::tagged("CREATE MATERIALIZED VIEW".into()));
            }
            table => table?,
        };
        let name = format!("__query_{:032x}", rand::random::<u128>());
        let query = QualifiedName::new(&table.schema, &name);
        let name = WrittenName { schema: Some(table.schema.clone()), name };
        let made = create_view::run(&self.context(), CreateView { name, ..create }).await;
        made.map_err(|error| match error.state {
            SqlState::INVALID_TABLE_DEFINITION => of_temporary(),
            _ => error,
        })?;
        let filling = Filling::First { table: table.clone(), query: query.clone() };
        let done = self.write(&statement.with_command(Command::Fill(filling)), Vec::new()).await?;
        let (catalog, link) = (
            self.context().tables.catalog().clone(),
            DirectoryChange::Materialize { table, query },
        );
        self.engine.threads.finish(async move { catalog.change_directory([link]) }).await?;
        Ok(done)
    }
}

async fn free_name(context: &Context<'_>, written: WrittenName) -> Result<QualifiedName> {
    let (catalog, author) = (context.tables.catalog().clone(), context.actor());
    let asking = context.off_thread(async move {
        catalog.refresh()?;
        let directory = catalog.directory()?;
        let who = directory.principal(&author)?;
        let name = directory.place(&who, &written, false)?;
        directory.check_creation(&who, &name, "table", false).map(|()| name)
    });
    Some(asking.await?).filter(|it| !is_temporary(&it.schema)).ok_or_else(of_temporary)
}

fn of_temporary() -> Error {
    let message = "a materialized view cannot be temporary, or read what is";
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}
