//! `CREATE VIEW`.

use itertools::Itertools;
use pivotwell_catalog::{View, is_temporary};
use pivotwell_dialect::{self as dialect, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};
use std::sync::Arc;

use crate::session::context::Context;
use crate::session::statement::create_view::CreateView;
use crate::session::view_upgrade::UP_TO_DATE;

pub async fn run(context: &Context<'_>, create: CreateView) -> Result<&'static str> {
    context.interrupt.guard(context.request(&create.query, Vec::new()).look_for_columns()).await?;
    let (_, schema) = context.describe_bound(&create.query, Vec::new()).await?;
    let query = create.held_to(schema.fields().iter().map(|field| field.name()).collect())?;
    let held = context.parse(&query).await.map_err(Error::unlocated)?.pop();
    let held = held.ok_or_else(|| Error::internal("a view has no query"))?;
    let described =
        context.interrupt.guard(context.request(&held, Vec::new()).describe_view()).await;
    let (schema, reads, full_names) = described.map_err(Error::unlocated)?;
    let origin = dialect::origin(&context.variables.time_zone(), context.transaction.times);
    let origin = [(dialect::WRITTEN_IN.into(), origin)];
    let schema = Arc::new(Arc::unwrap_or_clone(schema).with_metadata(origin.into()));
    let CreateView { name, temporary, replace, if_not_exists, .. } = create;
    let view = View::new(create.query.text.to_string(), query, schema, reads);
    let (catalog, author) = (context.tables.catalog().clone(), context.actor());
    let creating = context.engine.threads.finish(async move {
        // As in PostgreSQL, a view of a temporary relation is temporary too.
        let temporary = temporary || full_names.values().any(|it| is_temporary(&it.schema));
        let directory = catalog.directory()?;
        let name = directory.place(&directory.principal(&author)?, &name, temporary)?;
        catalog.create_view(name, view, full_names, replace)
    });
    match creating.await {
        Err(error) if !(if_not_exists && error.state == SqlState::DUPLICATE_TABLE) => Err(error),
        _ => Ok("CREATE VIEW"),
    }
}

impl CreateView {
    /// The query under the view's names. It keeps its columns if a table that it reads gains some.
    fn held_to<'a>(&'a self, mut names: Vec<&'a String>) -> Result<String> {
        if self.columns.len() > names.len() {
            let message = "CREATE VIEW specifies more column names than columns";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        names.splice(..self.columns.len(), &self.columns);
        if let Some(twice) = names.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice)
                .with_hint("Give the view's columns distinct aliases."));
        }
        let list = names.iter().map(|name| quote_identifier(name)).join(", ");
        let query = &self.query.text;
        Ok(match self.columns.is_empty() {
            true => format!("{UP_TO_DATE}SELECT {list} FROM ({query}) AS __view"),
            false => format!("{UP_TO_DATE}SELECT * FROM ({query}) AS __view ({list})"),
        })
    }
}
