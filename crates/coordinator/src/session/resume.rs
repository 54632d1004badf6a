//! Going on with a query that another coordinator began, or that this one did and lost.
//!
//! A client that asks for its rows takes the query with it, whether or not the owner is alive: it
//! has stopped reading there. A query whose owner has died is also adopted without its client, so
//! that its work goes on and its workers keep what they hold.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::StreamExt;
use pivotwell_catalog::{QueryRecord, QueryState};
use pivotwell_protocol::{
    Bookmark, Error, Identity, QueryId, Result, Rows, SqlState, Term, Totals,
};
use pivotwell_scheduler::cannot_resume;

use super::answer::{Source, Verb};
use super::commands::cancel::unknown;
use super::history::Record;
use super::{Answer, Engine, Session};
use crate::clock;
use crate::driver::RunningQuery;
use crate::peers::TIME_TO_RETURN;

impl Session {
    /// From now on its queries can be taken over, and its client must be able to follow them.
    pub fn make_resumable(&mut self) {
        self.resumable = true;
    }

    /// Begins a statement whose time has run since its `query` began at another coordinator.
    pub fn continue_statement(&self, query: QueryId) {
        self.begin_statement();
        self.interrupt.spend(self.engine.peers.age_of(query));
    }

    /// The rest of the answer to one of this user's queries, after the rows of `from`. If the
    /// query has finished, there is no rest, and the answer has no columns either.
    ///
    /// Its time runs from when it was submitted, and it counts as a cursor here. If an earlier answer
    /// to it `is_counted` still, the limit on those does not refuse it.
    pub async fn resume(&self, query: QueryId, from: Bookmark, is_counted: bool) -> Result<Answer> {
        self.interrupt.guard(self.engine.storage.await_proof()).await?;
        let mut limits = self.engine.quotas.limits(&self.identity.name);
        if is_counted {
            limits.cursors = u64::MAX;
        }
        let (account, interrupt) = (self.account.clone(), self.interrupt.clone());
        let (engine, user) = (self.engine.clone(), self.identity.clone());
        let resuming = self.engine.threads.finish(async move {
            let found = engine.catalog().query(query)?.filter(|it| user.is(&it.user));
            let found = found.ok_or_else(|| forgotten(query))?;
            if found.finished_at.is_some() {
                return ending(&found, from.rows).map(|()| None);
            }
            engine.peers.check_takes_work().and_then(|()| engine.peers.check_fitness())?;
            let term = Term { query, epoch: found.takeovers };
            let cursor = account.charge_moved_cursor(&limits)?;
            interrupt.spend(engine.peers.age_of(query));
            Ok(Some((take_over(&engine, term, user.name, Some(from)).await?, cursor)))
        });
        let (taken, cursor) = resuming.await?.unzip();
        self.latest_query.set(query);
        let (schema, source, record) = match taken {
            Some((running, record)) => {
                self.latest_query.follow(&record.owned);
                (running.schema().clone(), Source::Cluster(Box::new(running)), Some(record))
            }
            None => {
                let no_rows =
                    Source::Coordinator(futures::stream::empty().boxed(), Default::default());
                (Arc::new(Schema::empty()), no_rows, None)
            }
        };
        let mut answer = Answer::new(Verb::Select, schema, source, record, self.interrupt.clone());
        if let Some(cursor) = cursor {
            answer.count_as(cursor).await;
        }
        Ok(answer)
    }
}

/// Runs a query that has lost its owner, until its client takes it or is given up.
pub async fn adopt(engine: Arc<Engine>, from: Term, user: String) {
    let adopter = engine.clone();
    let taking = engine.threads.finish(async move { take_over(&adopter, from, user, None).await });
    let Ok((mut running, record)) = taking.await else { return };
    let _nothing_is_confirmed = running.receipts();
    let working = async {
        while running.next().await.transpose()?.is_some() {}
        // No row is left to wait for the client, but it has yet to hear of the end.
        tokio::select! {
            cancelled = record.owned.until_cancelled(std::future::pending::<Result<()>>()) => cancelled,
            () = engine.driver.terms.until_taken(record.owned.term) => Err(Error::taken_over()),
        }
    };
    let waiting = async {
        let mut patience = Some(TIME_TO_RETURN);
        while let Some(time) = patience {
            clock::sleep(time).await;
            patience = engine.peers.patience_with(from.query);
        }
    };
    let error = tokio::select! {
        outcome = working => outcome.err(),
        () = waiting => Some(orphaned()),
    };
    let _ = record.end(Source::Cluster(Box::new(running)).stop(), error.as_ref()).await;
}

/// The user's client will come for the query, should it be waiting here.
pub async fn remind(engine: &Engine, query: QueryId, user: &Identity) -> Result<()> {
    let catalog = engine.catalog().clone();
    let found = engine.threads.finish(async move { catalog.query(query) }).await?;
    found.filter(|it| user.is(&it.user)).ok_or_else(|| unknown(query))?;
    engine.peers.note_reminder(query);
    Ok(())
}

/// Runs on a planning thread.
async fn take_over(
    engine: &Arc<Engine>,
    from: Term,
    user: String,
    client: Option<Bookmark>,
) -> Result<(RunningQuery, Record)> {
    let taken = engine.catalog().take_over(from)?;
    let (term, journal) = taken.ok_or_else(Error::taken_over)?;
    let (query, epoch, rows) = (term.query, term.epoch, client.map(|it| it.rows.0));
    tracing::info!(%query, epoch, rows, "took a query over");
    let is_given_twice = engine.driver.terms.get(query).is_some_and(|it| it.term == term);
    let record = Record::of(engine, term, user.clone(), true);
    // The history has the costs as of the last save, which a long slice may have put off.
    let saved = engine.catalog().query(query).ok().flatten().map(|it| it.totals.costs);
    let known = saved.into_iter().chain(engine.peers.last_costs_of(query));
    let costs = known.max_by_key(|costs| costs.cpu).unwrap_or_default();
    let replayed = match is_given_twice {
        true => Err(Error::journal_lost()),
        false if client.is_some_and(|it| !engine.storage.can_verify(query, it)) => {
            Err(unverified())
        }
        false => engine.driver.replay(record.owned.clone(), user, &journal, client, costs),
    };
    match replayed {
        Ok(running) => Ok((running, record)),
        // The request may be a stale one, whose client has read on elsewhere and will ask again.
        Err(error) if client.is_some_and(|it| error == cannot_resume(it.rows)) => {
            let _ = record.end(Totals::default(), Some(&Error::taken_over())).await;
            Err(error)
        }
        Err(error) => record.end(Totals::default(), Some(&error)).await.and(Err(error)),
    }
}

fn ending(ended: &QueryRecord, from: Rows) -> Result<()> {
    match ended.state {
        QueryState::Finished if ended.totals.rows_streamed == from => Ok(()),
        QueryState::Finished => Err(cannot_resume(from)),
        _ => {
            // The original of these would say that trying again may help, and it no longer does.
            let passing = |state: &SqlState| {
                *state != SqlState::QUERY_CANCELED && ["08", "57"].contains(&&state.as_str()[..2])
            };
            let state = ended.sqlstate.as_deref().and_then(SqlState::parse);
            let state = state.filter(|it| !passing(it)).unwrap_or(SqlState::SERIALIZATION_FAILURE);
            Err(Error::new(state, ended.error.clone().unwrap_or_default()))
        }
    }
}

/// A client has its ticket from a coordinator, so the catalog has lost the query. Another user's query
/// gets the same answer.
fn forgotten(query: QueryId) -> Error {
    Error { state: SqlState::SERIALIZATION_FAILURE, ..unknown(query) }
        .with_detail("The catalog may have lost it, as in a failover to a standby that lagged.")
        .with_hint("Run the query again.")
}

fn unverified() -> Error {
    let message = "the catalog may have lost a part of the query's journal";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail(
            "Since the query began, this coordinator has started or has been out of touch with the \
             catalog's database. A count of rows then cannot show which rows the client has.",
        )
        .with_hint(
            "Run the query again. A client that sends its checkpoint can go on in this case.",
        )
}

pub fn orphaned() -> Error {
    let message = "the query lost its coordinator, and its client did not come to another";
    Error::new(SqlState::ADMIN_SHUTDOWN, message)
}
