//! `CANCEL QUERY id`, which any coordinator obeys for any coordinator's query.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_protocol::{Error, QueryId, Result, SqlState};

use super::Session;
use super::script::Piece;
use super::statement::Command;
use super::utility::syntax;

pub fn parse(parser: &mut Parser, _: &Piece) -> Result<Option<Command>> {
    parser.advance_token();
    let id = parser.expect_keyword_is(Keyword::QUERY).and_then(|()| parser.parse_literal_uint());
    let hint = "Write CANCEL QUERY 17, with a query_id from system.queries.";
    Ok(Some(Command::Cancel(QueryId(id.map_err(|error| syntax(error).with_hint(hint))?))))
}

impl Session {
    /// Its owner stops it a moment later. One that has ended already stays as it ended.
    pub(super) async fn cancel(&self, query: QueryId) -> Result<&'static str> {
        let (catalog, identity) = (self.engine.catalog().clone(), self.identity().clone());
        self.off_thread(async move {
            let found = catalog.query(query)?.filter(|it| identity.may_see(&it.user));
            found.ok_or_else(|| unknown(query))?;
            tracing::info!(%query, user = identity.name, "asked to cancel");
            catalog.request_cancel(query).map(|_| "CANCEL QUERY")
        })
        .await
    }
}

/// Also for another user's query, of which nothing is told.
pub fn unknown(query: QueryId) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("you have no query with the id {}", query.0))
}
