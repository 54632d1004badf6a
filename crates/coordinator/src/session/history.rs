//! A query's row in the history, from before it is planned until it ends.

use std::sync::Arc;
use std::time::Instant;

use pivotwell_protocol::{Error, QueryId, Result, SqlState, Totals};

use super::Engine;

/// Ends exactly once. One that is dropped before then ends as cancelled.
pub struct Record {
    engine: Arc<Engine>,
    pub id: QueryId,
    began: Instant,
    ended: bool,
}

impl Record {
    pub async fn begin(
        engine: &Arc<Engine>,
        application: &str,
        user: &str,
        sql: &str,
    ) -> Result<Self> {
        let (owner, began) = (engine.clone(), Instant::now());
        let [application, user, sql] = [application, user, sql].map(String::from);
        let writing = engine.threads.finish(async move {
            let id = owner.tables.catalog().begin_query(&application, &user, &sql)?;
            tracing::info!(query = %id, user, application, "query began");
            owner.metrics.queries_running.inc();
            Ok(Self { engine: owner, id, began, ended: false })
        });
        writing.await
    }

    /// Returns once the row is complete. A right answer stands even if the row cannot be written.
    pub async fn end(mut self, totals: Totals, error: Option<&Error>) {
        let _ = self.write(totals, error.cloned()).await;
    }

    fn write(
        &mut self,
        totals: Totals,
        error: Option<Error>,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.ended = true;
        let state = match &error {
            None => "finished",
            Some(error) if error.state == SqlState::QUERY_CANCELED => "cancelled",
            Some(_) => "failed",
        };
        let (query, seconds) = (self.id, self.began.elapsed().as_secs_f64());
        let message = error.as_ref().map(|error| error.message.as_str());
        tracing::info!(%query, state, seconds, rows = totals.rows_streamed.0, error = message, "query ended");
        self.engine.metrics.query_ended(state, seconds, &totals);
        let catalog = self.engine.tables.catalog().clone();
        self.engine.threads.finish(async move {
            let written = catalog.end_query(query, &totals, error.as_ref());
            written
                .inspect_err(|error| tracing::error!(%query, %error, "the history is incomplete"))
        })
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        if !self.ended {
            drop(self.write(Totals::default(), Some(abandoned())));
        }
    }
}

pub fn abandoned() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "the client closed the result before its end")
}
