//! A session that moves between coordinators, behind a gateway.
//!
//! Its state is signed JSON, which the gateway keeps. Statements are saved as their text and variables
//! by name, so that another build can read them. Give a new field `#[serde(default)]`.

mod reply;

use std::sync::Arc;
use std::time::Instant;

use chrono::{DateTime, Utc};
use futures::future::OptionFuture;
use pivotwell_catalog::{CommitStatus, LEASE, SessionCommit, SessionTerm};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::reply::Reply;
pub use self::reply::{CommitOutcome, Publication, may_have_taken_effect};
use super::answer::{RestoredReaders, SavedAnswer};
use super::statement::Command;
use super::transaction::SavedTransaction;
use super::variables::{Assignment, HAS_TEMPORARY, SavedVariables};
use super::{Cursor, Done, Outcome, Session, Statement};

/// What only a session that can move has.
pub(super) struct Movable {
    term: SessionTerm,
    term_began: Instant,
    commits_announced: u64,
    /// The gateway knows the id of the next commit.
    may_commit: bool,
    has_committed: bool,
    is_in_catalog: bool,
    /// Of the statement that is about to commit.
    reply: Reply,
}

#[derive(Serialize, Deserialize)]
pub struct SavedSession {
    id: i64,
    /// The first id of its cluster.
    #[serde(default)]
    cluster: Option<String>,
    commits_announced: u64,
    saved_at: DateTime<Utc>,
    commit_is_in_doubt: bool,
    at_startup: SavedVariables,
    variables: SavedVariables,
    transaction: Option<SavedTransaction>,
    savepoints_made: u64,
    cursors_declared: u64,
    cursors: Vec<SavedCursor>,
}

#[derive(Serialize, Deserialize)]
struct SavedCursor {
    name: String,
    answer: SavedAnswer,
    number: u64,
    outlives_transaction: bool,
    assignments: Vec<Assignment>,
}

impl SavedSession {
    pub fn answers(&mut self) -> impl Iterator<Item = &mut SavedAnswer> {
        self.cursors.iter_mut().map(|it| &mut it.answer)
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn has_whole_transaction(&self) -> bool {
        self.transaction.as_ref().is_none_or(|it| it.loss.is_none())
    }
}

impl Session {
    /// For a new session. From now on its queries can be taken over, and each of its commits must be
    /// [announced](Self::announce_commit).
    pub fn make_movable(&mut self) {
        self.begin_term(SessionTerm { session: rand::random_range(1..i64::MAX), generation: 0 }, 0);
    }

    fn begin_term(&mut self, term: SessionTerm, commits_announced: u64) {
        let (may_commit, has_committed, is_in_catalog, reply) = Default::default();
        self.movable = Some(Movable {
            term,
            term_began: Instant::now(),
            commits_announced,
            may_commit,
            has_committed,
            is_in_catalog,
            reply,
        });
        self.temporary_schema = self.engine.temporary_schemas.reserve_movable(term);
    }

    /// Whether another coordinator can take over a query that begins now, once it has this session.
    pub(super) fn can_move_query(&self) -> bool {
        self.movable.is_some() && !self.has_uncommitted_changes()
    }

    /// All but its [prepared queries](Self::prepared_queries).
    pub async fn save_state(&self) -> SavedSession {
        let mut cursors = Vec::new();
        for (name, cursor) in &self.cursors {
            let Cursor { number, outlives_transaction, .. } = *cursor;
            let (answer, assignments) = (cursor.answer.save().await, cursor.assignments.clone());
            cursors.push(SavedCursor {
                name: name.clone(),
                answer,
                number,
                outlives_transaction,
                assignments,
            });
        }
        let (id, commits_announced) =
            self.movable.as_ref().map_or((0, 0), |it| (it.term.session, it.commits_announced));
        SavedSession {
            id,
            cluster: Some(self.engine.storage.first_cluster_id().into()),
            commits_announced,
            saved_at: Utc::now(),
            commit_is_in_doubt: self.commit_is_in_doubt,
            at_startup: self.at_startup.saved(),
            variables: self.variables.saved(),
            transaction: self.save_transaction(),
            savepoints_made: self.savepoints_made,
            cursors_declared: self.cursors_declared,
            cursors,
        }
    }

    /// The trial of a backup has the cluster's users and keys, and may be among a gateway's coordinators.
    pub fn check_same_cluster(&self, saved: &SavedSession) -> Result<()> {
        let is_same =
            saved.cluster.as_ref().is_none_or(|it| it == self.engine.storage.first_cluster_id());
        is_same.then_some(()).ok_or_else(|| {
            Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                "the session belongs to another cluster",
            )
        })
    }

    /// Makes a new session the `saved` one.
    pub async fn restore_state(
        &mut self,
        saved: SavedSession,
        generation: u64,
        readers: &mut RestoredReaders,
    ) -> Result<()> {
        self.begin_term(SessionTerm { session: saved.id, generation }, saved.commits_announced);
        let (catalog, id) = (self.engine.catalog().clone(), saved.id);
        if self.engine.threads.finish(async move { catalog.is_session_terminated(id) }).await? {
            return Err(Error::new(
                SqlState::CONNECTION_FAILURE,
                "the session was terminated by an administrator",
            ));
        }
        // Its temporary tables are kept for as long as the coordinator that the catalog names lives.
        // A lost transaction may have dropped the last of them.
        if saved.variables.0.is_on(HAS_TEMPORARY) || !saved.has_whole_transaction() {
            self.fence(&saved, generation).await?;
        }
        (self.at_startup, self.variables) = (saved.at_startup.0, saved.variables.0);
        (self.savepoints_made, self.cursors_declared) =
            (saved.savepoints_made, saved.cursors_declared);
        self.commit_is_in_doubt = saved.commit_is_in_doubt;
        saved.transaction.into_iter().try_for_each(|it| self.restore_transaction(it))?;
        for SavedCursor { name, answer, number, outlives_transaction, assignments } in saved.cursors
        {
            let _charge = self.charge_moved_cursor()?;
            let answer = self.restore_answer(answer, readers).await?;
            self.cursors.insert(
                name,
                Cursor { answer, number, outlives_transaction, assignments, _charge },
            );
        }
        self.note_state();
        Ok(())
    }

    /// The coordinator that it comes from may still be thought to hold it.
    pub fn charge_moved_cursor(&self) -> Result<super::Charge> {
        self.account.charge_moved_cursor(&self.engine.quotas.limits(&self.identity.name))
    }

    /// The same for a prepared statement.
    pub fn charge_moved_statement(&self, bytes: usize) -> Result<super::Charge> {
        self.account.charge_moved_statement(bytes, &self.engine.quotas.limits(&self.identity.name))
    }

    /// Whether running `statement` may commit a change. `None` stands for [concluding](Self::conclude).
    pub fn may_commit(&self, statement: Option<&Statement>, is_last: bool) -> bool {
        let ends = is_last && !self.in_transaction() || statement.is_some_and(Statement::is_commit);
        let changes = statement.is_some_and(|it| match it.command {
            Command::DiscardAll | Command::DiscardTemporary => self.variables.is_on(HAS_TEMPORARY),
            _ => !it.command.is_for_everyone(),
        });
        ends && (changes || self.has_uncommitted_changes())
            || statement.is_some_and(|it| it.command.acts_at_once())
    }

    /// Chooses the id of the next commit. The gateway must have the state from now before that commit.
    pub fn announce_commit(&mut self) {
        if let Some(movable) = &mut self.movable {
            movable.commits_announced += 1;
            movable.may_commit = true;
        }
    }

    /// Whether it has tried to commit since the last call.
    pub fn take_committed(&mut self) -> bool {
        self.movable.as_mut().is_some_and(|it| std::mem::take(&mut it.has_committed))
    }

    /// For a statement that is about to commit with this `outcome`.
    pub(super) async fn note_reply(&mut self, outcome: &Result<Outcome>) -> Result<()> {
        if let (Some(movable), Ok(Outcome::Done(done))) = (&mut self.movable, outcome) {
            let returned = OptionFuture::from(done.returned.as_ref().map(|it| it.save_whole()));
            let returned = returned.await.transpose()?;
            movable.reply = Reply {
                tag: done.tag.clone(),
                notice: done.notice.clone(),
                returned,
                failure: None,
            };
        }
        Ok(())
    }

    /// Has the commit that is about to happen record its id.
    pub(super) fn identify_commit(&mut self) -> Result<()> {
        let Some(movable) = &mut self.movable else { return Ok(()) };
        if !movable.may_commit {
            return Err(Error::internal("a commit was not announced to the gateway"));
        }
        (movable.has_committed, movable.is_in_catalog) = (true, true);
        let (term, number, reply) =
            (movable.term, movable.commits_announced, std::mem::take(&mut movable.reply));
        let outcome = CommitOutcome { reply, variables: self.variables_on_commit().saved() };
        let outcome = serde_json::to_string(&outcome).map_err(Error::internal)?;
        self.tables().catalog().identify_commit(SessionCommit { term, number, outcome });
        Ok(())
    }

    /// Whether `statement` changes something that no commit id covers, and so must not run twice.
    pub fn is_unrepeatable(&self, statement: &Statement) -> bool {
        let has_own_id =
            matches!(statement.command, Command::Export(_)) && !self.has_uncommitted_changes();
        let is_harmless = matches!(statement.command, Command::Backup { .. });
        statement.command.acts_at_once() && !has_own_id && !is_harmless
    }

    /// For an export that has been announced as a commit.
    pub(super) fn publication(&mut self) -> Option<Publication> {
        let (variables, has_changes) =
            (self.variables_on_commit().saved(), self.has_uncommitted_changes());
        let movable = self.movable.as_mut().filter(|_| !has_changes)?;
        movable.has_committed = true;
        movable.is_in_catalog = true;
        let Movable { term, term_began, commits_announced: number, .. } = *movable;
        let contested_until = (term.generation > 0).then_some(term_began + 2 * LEASE);
        Some(Publication {
            catalog: self.engine.catalog().clone(),
            term,
            number,
            variables,
            contested_until,
        })
    }

    /// The gateway is about to get a state that tells of no commit.
    pub fn withdraw_announcement(&mut self) {
        self.movable.iter_mut().for_each(|it| it.may_commit = false);
    }

    /// What became of the commit that `saved` has announced. After `None` it can no longer happen.
    /// The inner error says that nobody can tell.
    pub async fn resolve_commit(
        &mut self,
        saved: &SavedSession,
        generation: u64,
    ) -> Result<Result<Option<CommitOutcome>>> {
        // The commit may have made a temporary table, which is this coordinator's after the fence.
        self.begin_term(SessionTerm { session: saved.id, generation }, saved.commits_announced);
        Ok(match self.fence(saved, generation).await? {
            CommitStatus::Committed(outcome) => {
                // Its coordinator may have died before the catalog's replicas had it.
                let catalog = self.engine.catalog().clone();
                self.engine.threads.finish(async move { catalog.commit_nothing() }).await?;
                self.engine.storage.confirm_changes().await?;
                serde_json::from_str(&outcome).map(Some).map_err(Error::internal)
            }
            CommitStatus::NotCommitted => Ok(None),
            CommitStatus::Unknown => {
                let message = "the catalog no longer knows whether the statement has committed";
                Err(Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message))
            }
        })
    }

    async fn fence(&self, saved: &SavedSession, generation: u64) -> Result<CommitStatus> {
        let (catalog, number) = (self.engine.catalog().clone(), saved.commits_announced);
        let (term, age) =
            (SessionTerm { session: saved.id, generation }, Utc::now() - saved.saved_at);
        let proof = self.engine.storage.await_proof().await?;
        let fencing = self.engine.threads.finish(async move {
            let status = catalog.fence_session(term, number, age.to_std().unwrap_or_default())?;
            catalog.refresh().map(|()| status)
        });
        let status = fencing.await?;
        self.engine.storage.check_proof(proof).await.map(|()| status)
    }

    /// For a restored session whose announced commit has happened. Returns the outcome of its statement.
    pub async fn accept_commit(&mut self, outcome: CommitOutcome) -> Result<Outcome> {
        let CommitOutcome { reply: Reply { tag, notice, returned, failure }, variables } = outcome;
        self.note_committed_elsewhere(variables.0);
        self.has_effects = true;
        self.movable.iter_mut().for_each(|it| it.has_committed = true);
        failure.map_or(Ok(()), Err)?;
        Ok(match returned {
            Some(rows) => {
                let restored = self.restore_answer(rows, &mut Default::default()).await;
                let mut answer = restored.map_err(Error::after_effect)?;
                answer.note_effect();
                Outcome::Rows(answer)
            }
            None => Outcome::Done(Done { notice, ..Done::tagged(tag) }),
        })
    }

    /// Stands in for running a `statement` that has committed elsewhere with this `reply`. One that
    /// itself changes only its session, such as `COMMIT`, must still do that.
    pub async fn finish_committed(
        &mut self,
        statement: &Statement,
        parameters: Vec<super::Parameter>,
        reply: Outcome,
        is_last: bool,
    ) -> Result<Outcome> {
        if !statement.command.is_for_everyone() {
            return if is_last { self.conclude().await.map(|()| reply) } else { Ok(reply) };
        }
        self.execute(statement, parameters, true).await.map_err(|error| {
            Error::new(
                SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                "the transaction has committed, but its last statement failed after that",
            )
            .with_detail(error.message)
        })
    }

    /// For when its connection is over. If it `goes_on` elsewhere, its temporary tables stay for a while.
    pub fn leave(&self, goes_on: bool) {
        let Some(Movable { term, is_in_catalog, .. }) = self.movable else { return };
        if goes_on {
            self.temporary_schema.linger();
        } else if is_in_catalog {
            let catalog = self.engine.catalog().clone();
            tokio::task::spawn_blocking(move || catalog.forget_session(term.session));
        }
    }

    /// For a session that ends for good: its temporary tables go with this connection, even if it
    /// has [left](Self::leave) this coordinator before.
    pub fn stop_lingering(&self) {
        self.temporary_schema.release_earlier_holds();
    }

    /// A gateway whose client does not read can miss the end of the session, and take it for a break.
    pub fn forbid_resuming(&self) {
        if let Some(Movable { term, .. }) = self.movable {
            let catalog = self.engine.catalog().clone();
            tokio::task::spawn_blocking(move || catalog.terminate_session(term.session));
        }
    }

    /// Only a session of the same user, with the same password, can [read](Self::verified) it.
    pub fn signed(&self, state: &impl Serialize) -> Result<bytes::Bytes> {
        Ok(self.admission.sign(serde_json::to_vec(state).map_err(Error::internal)?).into())
    }

    pub fn verified<T: DeserializeOwned>(&self, signed: &[u8]) -> Result<T> {
        serde_json::from_slice(self.admission.verify(signed)?).map_err(|cause| {
            let message = format!("this coordinator cannot read the session's state: {cause}");
            Error::new(SqlState::PROTOCOL_VIOLATION, message)
        })
    }

    pub fn engine(&self) -> &Arc<super::Engine> {
        &self.engine
    }
}
