//! `CANCEL QUERY id`, which any coordinator obeys for any coordinator's query.

use pivotwell_protocol::{Error, QueryId, Result, SqlState};

use crate::session::context::Context;

/// Its owner stops it a moment later. One that has ended already stays as it ended.
pub async fn run(context: &Context<'_>, query: QueryId) -> Result<&'static str> {
    let (catalog, identity) = (context.engine.catalog().clone(), context.identity.clone());
    context
        .off_thread(async move {
            let found = catalog.query(query)?.filter(|it| identity.may_see(&it.user));
            found.ok_or_else(|| unknown(query))?;
            tracing::info!(%query, user = identity.name, "asked to cancel");
            catalog.request_cancel(query).map(|_| "CANCEL QUERY")
        })
        .await
}

/// Also for another user's query, of which nothing is told.
pub fn unknown(query: QueryId) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("you have no query with the id {}", query.0))
}
