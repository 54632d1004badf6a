//! The statements of one call. Outside a block they are one transaction.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures::TryFutureExt;
use pivotwell_coordinator::memory::Meter;
use pivotwell_coordinator::session::{
    Answer, ArrowNumeric, Done, Outcome, Parameter, ReturnedCheck, Session, Statement,
    needs_session_token,
};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::OwnedSemaphorePermit;

use super::client::Restrictions;
use super::contract::malformed;
use super::flight_session::Turn;
use super::ingest::Ingestion;
use super::jdbc_times::refuse_times;
use super::pages::{client_schema, paginate};
use super::results::roundings_of;
use super::transactions::{Scope, already_open, check_end_in_sql, has_empty_inherited_block};

/// What a call's reply depends on, besides its outcome.
#[derive(Default)]
pub struct Notes {
    /// The call may change the session, and its client may miss the pass of the reply.
    pub must_record: AtomicBool,
    /// It has changed something beyond its session, or may have.
    pub has_effects: AtomicBool,
    pub ends_transaction: AtomicBool,
    /// Only its reply says what has become of a `COMMIT` in SQL.
    pub answers_commit: AtomicBool,
    /// It tells a driver that is connecting that there are transactions.
    pub informs: AtomicBool,
    /// Its place among the answers that its connection is reading.
    pub read: OnceLock<Arc<OwnedSemaphorePermit>>,
}

#[derive(Default)]
pub struct Call {
    pub restrictions: Restrictions,
    pub scope: Scope,
    /// It ends a driver's block whose ending needs no further record.
    pub is_decided: bool,
    pub notes: Arc<Notes>,
}

/// How a call's last statement has ended, or begun to answer.
pub struct Ran {
    pub outcome: Outcome,
    pub numeric: ArrowNumeric,
    /// Its transaction has committed changes, whatever becomes of its rows.
    pub has_committed: bool,
}

impl Call {
    pub async fn run(
        &self,
        session: &mut Turn,
        sql: &str,
        parameters: Vec<Parameter>,
    ) -> Result<Ran> {
        let began_in_block = self.begin(session);
        let mut has_committed = false;
        let running = async {
            session.returned_check = Some(self.returned_check(session.meter().clone()));
            let outcome = self.run_text(session, sql, parameters, true).await;
            session.returned_check = None;
            let outcome = outcome?;
            has_committed = self.note_effects(session);
            let numeric = session.arrow_numeric();
            let Outcome::Rows(mut answer) = outcome else { return Ok((outcome, numeric)) };
            if self.restrictions.misreads_times
                && let Err(error) = refuse_times(&client_schema(answer.schema(), numeric))
            {
                answer.fail(&error).await;
                return Err(error);
            }
            let mut answer = before_commit(session, answer, numeric).await?;
            // It waits for a reader, like a cursor.
            match session.charge_cursor(0) {
                Ok(cursor) => answer.count_as(cursor).await,
                Err(error) => {
                    answer.fail(&error).await;
                    return Err(error);
                }
            }
            session.keep_settings_provisional();
            Ok((Outcome::Rows(answer), numeric))
        };
        let outcome = running.await;
        let outcome = outcome.map_err(|it| if has_committed { it.after_effect() } else { it });
        let outcome = self.end(session, began_in_block, outcome).await;
        has_committed |= self.note_effects(session);
        let (outcome, numeric) = outcome?;
        if matches!(outcome, Outcome::Done(_)) {
            session.end_statement();
        }
        Ok(Ran { outcome, numeric, has_committed })
    }

    /// Runs `sql` for its effect, once with each list of parameters. Returns how many rows it
    /// touched, if it says.
    pub async fn update(
        &self,
        session: &mut Turn,
        sql: &str,
        mut runs: Vec<Vec<Parameter>>,
    ) -> Result<Option<i64>> {
        let began_in_block = self.begin(session);
        let running = async {
            // Where there is nothing to bind, drivers send a batch without rows.
            if runs.is_empty() && parameters_of(&session.parse_with_marks(sql).await?) == 0 {
                runs.push(Vec::new());
            }
            if runs.len() > 1 && self.run_as_batch(session, sql, &runs).await? {
                return Ok(Some(runs.len() as i64));
            }
            let (mut touched, count) = (Some(0), runs.len());
            for (number, parameters) in (1..).zip(runs) {
                if number > 1 {
                    next_statement(session).await?;
                }
                let outcome = self.run_text(session, sql, parameters, number == count).await?;
                let tag = finish(outcome).await?;
                let rows = tag.rsplit(' ').next().and_then(|count| count.parse::<i64>().ok());
                touched = touched.zip(rows).map(|(before, rows)| before + rows);
            }
            Ok(touched)
        };
        let touched = running.await;
        let touched = self.end(session, began_in_block, touched).await;
        self.note_effects(session);
        touched
    }

    /// Returns how many rows it stored.
    pub async fn ingest(&self, session: &mut Turn, ingestion: Ingestion) -> Result<u64> {
        let began_in_block = self.begin(session);
        let running = async {
            let mut statements = session.parse(&ingestion.sql).await?;
            // Nobody would commit the rows, if the driver has changed to autocommit.
            let mut restrictions = self.restrictions;
            restrictions.may_lack_block |=
                matches!(self.scope, Scope::Open) && has_empty_inherited_block(session);
            restrictions.check_writes(session, &statements)?;
            let copy = statements.pop().ok_or_else(|| Error::internal("nothing is ingested"))?;
            for definition in &statements {
                session.execute(definition, Vec::new(), false).await?;
            }
            let upload = session.begin_upload(&copy).await?.sent_as(ingestion.columns);
            let (rows, _) = session.upload(&upload, ingestion.parts, true).await?;
            note_write_in_block(session).await;
            Ok(rows)
        };
        let rows = running.await.map_err(Error::unlocated);
        let rows = self.end(session, began_in_block, rows).await;
        self.note_effects(session);
        rows
    }

    /// Returns false, and runs nothing, unless `sql` is an `INSERT` whose `runs` can be one write.
    async fn run_as_batch(
        &self,
        session: &mut Turn,
        sql: &str,
        runs: &[Vec<Parameter>],
    ) -> Result<bool> {
        let statements = session.parse_with_marks(sql).await?;
        let [insert] = &statements[..] else { return Ok(false) };
        if !insert.can_be_batched() || runs.iter().any(|it| it.len() != insert.parameter_count()) {
            return Ok(false);
        }
        self.restrictions.check_writes(session, &statements)?;
        self.restrictions.check_zone(session)?;
        session.execute_batch(insert, runs).await.map_err(|it| it.error)?;
        note_write_in_block(session).await;
        Ok(true)
    }

    /// Does for the rows of `RETURNING` what [`before_commit`] does for those of a query.
    fn returned_check(&self, meter: Meter) -> ReturnedCheck {
        let misreads_times = self.restrictions.misreads_times;
        Box::new(move |rows, numeric| {
            let (schema, meter) = (client_schema(rows.schema_ref(), numeric), meter.clone());
            let roundings = roundings_of(rows.schema_ref());
            Box::pin(async move {
                if misreads_times {
                    refuse_times(&schema)?;
                }
                paginate(vec![(None, rows)], schema, numeric, roundings, meter).await.map(drop)
            })
        })
    }

    /// Says whether a block is open.
    fn begin(&self, session: &mut Session) -> bool {
        session.restrict_to_one_call(self.restrictions.is_stateless);
        session.in_transaction()
    }

    async fn end<T>(
        &self,
        session: &mut Turn,
        began_in_block: bool,
        outcome: Result<T>,
    ) -> Result<T> {
        let refusal = match session.in_transaction() && !began_in_block {
            true if session.is_beside_block() => Some(already_open()),
            true if self.restrictions.is_stateless => {
                Some(needs_session_token("leaving a transaction open"))
            }
            _ => None,
        };
        let outcome = match (outcome, refusal) {
            (outcome, Some(refusal)) => {
                session.abandon_transaction().await;
                // `COMMIT AND CHAIN` commits before it is refused.
                let is_late = self.note_effects(session);
                outcome.and(Err(if is_late { refusal.after_effect() } else { refusal }))
            }
            (Ok(value), None) => session.conclude().await.map(|()| value),
            (Err(error), None) => {
                session.fail().await;
                Err(error)
            }
        };
        outcome.map_err(|error| {
            self.note_effects(session);
            if self.notes.has_effects.load(Relaxed) { after_earlier_effects(error) } else { error }
        })
    }

    /// Says whether there have been any since the last time.
    fn note_effects(&self, session: &mut Session) -> bool {
        let has_effects = session.take_effects();
        self.notes.has_effects.fetch_or(has_effects, Relaxed);
        has_effects
    }

    /// Returns the outcome of the last statement of `sql`, which `is_last` in its call too.
    async fn run_text(
        &self,
        session: &mut Turn,
        sql: &str,
        parameters: Vec<Parameter>,
        is_last: bool,
    ) -> Result<Outcome> {
        let mut outcome = Outcome::Done(Done::default());
        let statements = session.parse_with_marks(sql).await?;
        self.restrictions.check_writes(session, &statements)?;
        self.restrictions.check_zone(session)?;
        let wanted = parameters_of(&statements);
        if parameters.len() != wanted {
            let given = parameters.len();
            return Err(malformed(format!("{given} values were bound to {wanted} parameters")));
        }
        for (number, statement) in (1..).zip(&statements) {
            if number > 1 {
                session.interrupt().guard(finish(outcome)).await?;
                next_statement(session).await?;
            }
            let is_last = is_last && number == statements.len();
            let commits = statement.is_commit() && session.has_uncommitted_changes();
            let loses_changes = commits && session.has_failed();
            self.note_effects(session);
            let drivers_block = session.drivers_block();
            let has_pass = !self.restrictions.is_stateless;
            let ends = statement.is_commit() || statement.is_rollback();
            if has_pass && !self.is_decided && (commits || ends && session.doubts_last_commit()) {
                self.notes.answers_commit.store(true, Relaxed);
            }
            if let Some(id) = drivers_block.filter(|_| !self.is_decided)
                && let Err(error) = check_end_in_sql(session, id, statement, has_pass).await
            {
                session.forget_block().await;
                session.begin_for_driver(id);
                return Err(error);
            }
            let executed = session.execute(statement, parameters.clone(), is_last).await;
            if drivers_block.is_some()
                && executed.as_ref().err().is_none_or(|it| commits && !it.is_in_doubt())
            {
                session.flight_session.record.note_outcome_known().await;
            }
            outcome = executed?;
            // Flight SQL has no tag by which to say so.
            if loses_changes {
                let message = "the transaction had failed, and was rolled back";
                return Err(Error::new(SqlState::IN_FAILED_TRANSACTION, message));
            }
        }
        Ok(outcome)
    }
}

/// A driver that goes on in its block has heard how its earlier ones ended, or has gone on without.
async fn note_write_in_block(session: &Turn) {
    if session.drivers_block().is_some() {
        session.flight_session.record.note_outcome_known().await;
    }
}

/// Flight SQL has no tags by which to confirm the statements before one that fails.
pub fn after_earlier_effects(error: Error) -> Error {
    if error.is_in_doubt() {
        return error;
    }
    let own = error.detail.clone().unwrap_or_default();
    error
        .with_detail(format!("Earlier statements of this call have taken effect. {own}").trim_end())
}

/// Arrow cannot hold every value, so the rows are converted once before they are sent for good.
async fn before_commit(session: &Session, answer: Answer, numeric: ArrowNumeric) -> Result<Answer> {
    let (schema, roundings) =
        (client_schema(answer.schema(), numeric), roundings_of(answer.schema()));
    let check = |batch| {
        let meter = session.meter().clone();
        paginate(vec![(None, batch)], schema.clone(), numeric, roundings.clone(), meter)
            .map_ok(drop)
    };
    session.before_commit(answer, check).await
}

fn parameters_of(statements: &[Statement]) -> usize {
    statements.iter().map(|it| it.parameter_count()).max().unwrap_or(0)
}

/// Each has the timeout that those before it have left.
async fn next_statement(session: &Session) -> Result<()> {
    session.interrupt().guard(async { Ok(()) }).await?;
    session.end_statement();
    session.begin_statement();
    Ok(())
}

/// Reads past the rows, if there are any, and returns the tag.
async fn finish(outcome: Outcome) -> Result<String> {
    match outcome {
        Outcome::Done(done) => Ok(done.tag),
        Outcome::Rows(mut answer) => {
            let mut rows = 0;
            while let Some(batch) = answer.next(u64::MAX).await? {
                rows += batch.num_rows() as u64;
                tokio::task::consume_budget().await;
            }
            Ok(answer.tag(rows))
        }
    }
}
