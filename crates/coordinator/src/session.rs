//! A client's session, whatever its protocol: its variables, its cursors, and running statements.
//!
//! Each query sees what had committed when it started, and the changes of its own [`transaction`].

mod access;
mod activity;
mod answer;
mod apart;
pub mod arrow_parameters;
mod batch;
mod changed_rows;
mod clustering;
mod commands;
mod commit;
mod context;
mod cursors;
mod ddl;
mod endless;
mod engine;
mod gathering;
mod history;
mod host;
mod interrupt;
mod jobs;
mod merging;
mod notices;
mod outcome;
mod parameters;
mod pg_catalog;
mod plan_cache;
mod planning;
mod prepared;
mod query;
mod quotas;
mod reading;
mod replacing;
mod reports;
mod request;
mod resolver;
mod resume;
mod retention;
mod saved;
mod script;
mod search_path;
mod sent;
mod stale_catalog;
mod statement;
mod stored_limit;
mod strays;
mod temporary;
mod threads;
mod transaction;
mod upload;
mod variables;
mod view_upgrade;
mod views;
mod weights;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pivotwell_catalog::Actor;
use pivotwell_protocol::{Error, Identity, Result};

pub use activity::{Activity, SESSION_BITS, SessionRow, Signal, pid_prefix};
use answer::text_schema;
pub use answer::{Answer, Position, RestoredReaders, SavedAnswer, unread};
pub use apart::{Relation, ReturnedCheck};
pub use batch::{BatchError, MOST_BATCHED_PARAMETERS};
use commands::maintenance::{self, INCOMPLETE_TABLES};
use commands::{
    attach, backup, cancel, create_view, definitions, export, parking, policy, prepare, vacuum,
};
use context::{Client, Context};
use cursors::Cursor;
use ddl::Ddl;
pub use engine::Engine;
pub use host::serve_as_sandbox;
pub use interrupt::Interrupt;
pub use notices::{LatestQuery, Notices, Warnings};
pub use outcome::{Done, Outcome, Release};
pub use parameters::{Parameter, Value};
pub use pivotwell_sql::tables::read_retention;
pub use prepared::{SavedQuery, duplicate_statement, no_statement};
use query::{DESCRIPTION_COLUMNS, PLAN_COLUMN};
pub use quotas::{Account, Amounts, Charge, GrowingCharge, SMALL_MESSAGE_BYTES, exceeded};
pub use resume::{adopt, orphaned, remind};
pub use saved::{CommitOutcome, SavedSession, may_have_taken_effect};
use statement::Command;
pub use statement::Statement;
pub use statement::copy_out::{CopyFormat, CopyOptions};
use statement::maintenance::Maintenance;
use statement::prepared::Prepared;
use temporary::TemporarySchema;
pub use transaction::{Aside, Remains, lost_in_a_move, lost_transaction, needs_session_token};
use transaction::{Provisional, Transaction};
pub use upload::{PART_BYTES, Part, RecordCutter, TextRows};
pub use variables::{ArrowNumeric, JDBC_WRITES, is_variable};
use variables::{Assignment, HAS_TEMPORARY, ROLE, Variables};
pub use view_upgrade::upgrade_views;
use writes::Unrecorded;

use crate::logins::Admission;
use crate::memory::Meter;
pub use crate::peers::TIME_TO_RETURN;
use crate::storage::{Proof, Retry};

pub struct Session {
    engine: Arc<Engine>,
    identity: Identity,
    admission: Admission,
    activity: Arc<Activity>,
    account: Arc<Account>,
    _connection: Charge,
    interrupt: Interrupt,
    latest_query: LatestQuery,
    /// A statement has changed something beyond the session, or may have.
    has_effects: bool,
    /// The statement at hand has committed to another catalog than ours, so nothing may fail it any more.
    has_published: bool,
    /// See [`Context::await_catalog`], for the statement at hand.
    proof: Option<Proof>,
    /// Its client gets rows as Arrow columns, and not value by value.
    pub sends_arrow: bool,
    /// Its protocol writes an answer as its [`Answer::copy_options`] say.
    pub copies_out: bool,
    /// Its client is known to take a query that is refused here to another coordinator.
    pub tries_others: bool,
    /// For the statement at hand, if that commits before its client gets the rows of its `RETURNING`.
    pub returned_check: Option<ReturnedCheck>,
    variables: Variables,
    /// What `RESET` goes back to.
    at_startup: Variables,
    /// The call at hand may commit no change of a variable. See [`Self::restrict_to_one_call`].
    is_stateless: bool,
    temporary_schema: TemporarySchema,
    transaction: Option<Transaction>,
    provisional: Option<Provisional>,
    savepoints_made: u64,
    /// The write at hand has made its files, and its row in the history waits for its end.
    unrecorded: Option<Unrecorded>,
    /// The last statement ended with a commit whose outcome is unknown.
    commit_is_in_doubt: bool,
    /// What the client has lost with its last session, until it has been told.
    loss: Option<Error>,
    /// Its client may be in a block of which nothing is known, so a `COMMIT` outside one must fail.
    may_lack_block: bool,
    cursors: HashMap<String, Cursor>,
    cursors_declared: u64,
    /// The names of those whose block has been set aside.
    cursors_aside: Vec<String>,
    /// The portal that the statement at hand reads as a cursor.
    lent: Option<(String, Answer)>,
    /// Its client follows a query to another coordinator.
    resumable: bool,
    /// Set if a gateway takes the whole session to another coordinator.
    movable: Option<saved::Movable>,
    prepared: HashMap<String, (Prepared, Charge)>,
    /// What the statement at hand has asked of `set_config`.
    assignments: Arc<Mutex<Vec<Assignment>>>,
}

pub struct Description {
    /// A NULL of the type of each.
    pub parameters: Vec<Parameter>,
    /// `None` if the statement has no rows.
    pub columns: Option<SchemaRef>,
}

impl Session {
    pub fn new(
        engine: Arc<Engine>,
        identity: Identity,
        settings: Vec<(String, String)>,
    ) -> Result<Self> {
        engine.logins.latest().inspect(|it| engine.quotas.catch_up(it));
        let account = engine.quotas.account(&identity.name);
        let _connection =
            account.charge_connection(&identity.name, &engine.quotas.limits(&identity.name))?;
        // An earlier version may have stored a default that this one refuses.
        let mut defaults = engine.quotas.variables(&identity.name);
        defaults.retain(|it| Variables::at_startup(identity.admin, vec![it.clone()]).is_ok());
        let settings = [defaults, settings].concat();
        let at_startup = Variables::at_startup(identity.admin, settings)?;
        let (interrupt, latest_query, transaction, cursors, resumable, prepared, assignments) =
            Default::default();
        let variables = at_startup.clone();
        let activity = engine.sessions.open(engine.peers.own_id(), &identity, &interrupt);
        activity.note_session(variables.application_name(), false, false);
        Ok(Self {
            activity,
            account,
            _connection,
            admission: engine.logins.admission(&identity),
            temporary_schema: engine.temporary_schemas.reserve(engine.peers.own_id()),
            engine,
            identity,
            interrupt,
            latest_query,
            has_effects: false,
            has_published: false,
            proof: None,
            sends_arrow: false,
            copies_out: false,
            tries_others: false,
            returned_check: None,
            variables,
            at_startup,
            is_stateless: false,
            transaction,
            provisional: None,
            savepoints_made: 0,
            unrecorded: None,
            commit_is_in_doubt: false,
            loss: None,
            may_lack_block: false,
            cursors,
            cursors_declared: 0,
            cursors_aside: Vec::new(),
            lent: None,
            resumable,
            movable: None,
            prepared,
            assignments,
        })
    }

    fn context(&self) -> Context<'_> {
        Context {
            engine: &self.engine,
            identity: &self.identity,
            interrupt: &self.interrupt,
            variables: &self.variables,
            tables: self.tables(),
            transaction: self.transaction_state(),
            client: Client {
                sends_arrow: self.sends_arrow,
                is_movable: self.movable.is_some(),
                // A gateway takes an open transaction along.
                is_tied: !self.can_move_query() && (!self.tries_others || self.in_transaction()),
            },
            activity: &self.activity,
            latest_query: &self.latest_query,
            temporary_schema: &self.temporary_schema.name,
            cursors: self.cursors.keys().collect(),
            prepared: self.prepared.iter().map(|(name, (it, _))| (name, &it.query.text)).collect(),
            assignments: &self.assignments,
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn activity(&self) -> &Arc<Activity> {
        &self.activity
    }

    pub fn account(&self) -> &Arc<Account> {
        &self.account
    }

    pub fn meter(&self) -> &Meter {
        &self.account.meter
    }

    /// `bytes` are those that it holds besides its rows.
    pub fn charge_cursor(&self, bytes: usize) -> Result<Charge> {
        self.account.charge_cursor(bytes, &self.engine.quotas.limits(&self.identity.name))
    }

    /// Makes charges for parameters that are being decoded, on any thread.
    pub fn charge_parameters(&self) -> impl Fn() -> GrowingCharge + use<> {
        let (account, limits) =
            (self.account.clone(), self.engine.quotas.limits(&self.identity.name));
        move || GrowingCharge::new(account.clone(), limits)
    }

    pub fn charge_prepared(&self, bytes: usize) -> Result<Charge> {
        self.account.charge_prepared(bytes, &self.engine.quotas.limits(&self.identity.name))
    }

    pub fn interrupt(&self) -> &Interrupt {
        &self.interrupt
    }

    /// From now on a cancel request has effect, and `statement_timeout` runs. Later calls change
    /// nothing until [`Self::end_statement`].
    pub fn begin_statement(&self) {
        let longest = self.engine.quotas.limits(&self.identity.name).statement_time;
        self.interrupt
            .begin(Some(self.variables.statement_timeout.map_or(longest, |it| it.min(longest))));
    }

    pub fn end_statement(&self) {
        self.interrupt.end();
    }

    pub fn reported_variables(&self) -> impl Iterator<Item = (&'static str, String)> {
        self.variables.reported()
    }

    pub async fn parse(&self, sql: &str) -> Result<Vec<Statement>> {
        self.context().parse(sql).await
    }

    /// Like [`Self::parse`], but each `?` is the next parameter.
    pub async fn parse_with_marks(&self, sql: &str) -> Result<Vec<Statement>> {
        self.context().parse_text(sql, true).await
    }

    /// `declared` has a NULL for each parameter, with its type if the client gave one.
    pub async fn describe(
        &self,
        statement: &Statement,
        declared: Vec<Parameter>,
    ) -> Result<Description> {
        self.activity.note_statement(&statement.text);
        self.check_usable(Some(statement))?;
        loop {
            let proof = self.context().await_catalog(statement).await?;
            let description = self.describe_by_catalog(statement, declared.clone()).await;
            if Retry::after(&description) == Some(Retry::RowsSorted) {
                self.context().follow_sorted_rows().await?;
                continue;
            }
            let checked = self.context().check_catalog(statement, proof).await;
            if Retry::after(&checked) != Some(Retry::StaleCatalog) {
                return checked.and(description);
            }
        }
    }

    async fn describe_by_catalog(
        &self,
        statement: &Statement,
        declared: Vec<Parameter>,
    ) -> Result<Description> {
        let context = self.context();
        if statement.has_rows() {
            context.check_still_admin().await?;
        }
        let (parameters, schema) = if statement.place().is_some() {
            let (parameters, schema) = context.describe_bound(statement, declared).await?;
            (parameters, Some(schema))
        } else if matches!(statement.command, Command::Write { returns } if returns || !declared.is_empty())
        {
            context.authorize(statement).await?;
            let request = context.request(statement, declared);
            self.interrupt.guard(request.describe_write()).await?
        } else {
            let or_text = |it: Parameter| Parameter {
                data_type: it.data_type.or(Some(DataType::Utf8)),
                ..it
            };
            (declared.into_iter().map(or_text).collect(), None)
        };
        let columns = match &statement.command {
            Command::Explain { .. } => Some(text_schema([PLAN_COLUMN])),
            Command::Describe(_) => Some(text_schema(DESCRIPTION_COLUMNS)),
            Command::Maintenance(Maintenance::AcceptCatalog | Maintenance::RecoverCatalog) => {
                Some(text_schema(INCOMPLETE_TABLES))
            }
            Command::ShowBackups(_) => Some(text_schema(backup::BACKUP_COLUMNS)),
            Command::Show(name) => Some(self.show(name.as_deref())?.schema().clone()),
            Command::Execute { name, arguments } => {
                let Prepared { query, parameters, .. } = self.prepared_for(name, arguments)?;
                Some(
                    context.describe_bound(&query.clone().unlocated(), parameters.clone()).await?.1,
                )
            }
            Command::Fetch { name, .. } => Some(self.fetch(name, 0)?.schema().clone()),
            _ => schema,
        };
        Ok(Description { parameters, columns: columns.filter(|_| statement.has_rows()) })
    }

    /// If it `is_last` in the client's text, pipeline or call, an implicit transaction commits with
    /// it. If it has rows, that is for [`Self::conclude`] to do after them.
    ///
    /// An `async fn` is compiled by each crate that awaits it. This one holds the code of every
    /// statement, so it is boxed, and compiled only here.
    pub fn execute<'a>(
        &'a mut self,
        statement: &'a Statement,
        parameters: Vec<Parameter>,
        is_last: bool,
    ) -> BoxFuture<'a, Result<Outcome>> {
        Box::pin(self.execute_unboxed(statement, parameters, is_last))
    }

    async fn execute_unboxed(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
        is_last: bool,
    ) -> Result<Outcome> {
        self.activity.note_statement(&statement.text);
        // A cursor that outlives its transaction is work that has begun. So is a round of an upload.
        if self.transaction.is_none()
            && statement.cursor().is_none()
            && !statement.is_upload_round()
        {
            self.engine.peers.check_takes_work()?;
        }
        let earlier_effects = self.take_effects();
        let mut outcome = self.run_and_commit(statement, parameters, is_last).await;
        if let Ok(Outcome::Done(Done { returned: Some(answer), .. })) = outcome {
            outcome = Ok(Outcome::Rows(*answer));
        }
        if self.has_effects {
            outcome = outcome.map_err(Error::after_effect);
            // It is too late for a cancel or a timeout to fail the rows that report on it.
            if let Ok(Outcome::Rows(answer)) = &mut outcome {
                answer.note_effect();
                self.end_statement();
            }
        }
        self.has_effects |= earlier_effects || outcome.as_ref().is_err_and(Error::is_in_doubt);
        match &mut outcome {
            Ok(Outcome::Rows(answer)) => answer.tie_to(self.origin()),
            Ok(Outcome::Done(_)) => {}
            Err(_) => self.fail().await,
        }
        self.note_state();
        outcome.map_err(|error| statement.locate(error))
    }

    /// For `pg_stat_activity`.
    fn note_state(&self) {
        let application = self.variables.application_name();
        self.activity.note_session(application, self.in_transaction(), self.has_failed());
    }

    /// Whether any statement since the last call may have changed a table, a user or a file.
    pub fn take_effects(&mut self) -> bool {
        std::mem::take(&mut self.has_effects)
    }

    async fn run(&mut self, statement: &Statement, parameters: Vec<Parameter>) -> Result<Outcome> {
        let proof = self.context().await_catalog(statement).await?;
        (self.proof, self.has_published) = (proof, false);
        let mut outcome = self.run_by_catalog(statement, parameters, proof).await;
        if outcome.is_ok() && (statement.command.acts_at_once() || self.has_published) {
            self.has_effects = true;
            return outcome;
        } else if outcome.is_ok() && statement.is_transactional_write() {
            outcome = self.note_temporary_relations().and(outcome);
        }
        let checked = self.context().check_catalog(statement, proof).await;
        if let (Err(error), Ok(Outcome::Rows(answer))) = (&checked, &mut outcome) {
            answer.fail(error).await;
        }
        match outcome {
            Err(error) if error.is_in_doubt() => Err(error),
            outcome => checked.and(outcome),
        }
    }

    async fn run_by_catalog(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
        proof: Option<Proof>,
    ) -> Result<Outcome> {
        self.engine.logins.confirm(&self.identity, &mut self.admission).await?;
        self.identity = self.context().authorize(statement).await?;
        self.engine.logins.latest().inspect(|it| self.engine.quotas.catch_up(it));
        self.enter(statement).await?;
        let context = self.context();
        if !statement.command.is_for_everyone() {
            self.tables().catalog().act_as(context.actor());
        }
        let done = |tag: &str, releases| {
            Ok(Outcome::Done(Done { tag: tag.into(), releases, ..Done::default() }))
        };
        let is_recoverable = self.resumable || self.can_move_query();
        let tag = match statement.command.clone() {
            Command::Query(_) => {
                let answer = context.select(statement, &statement.text, parameters, is_recoverable);
                return answer.await.map(Outcome::Rows);
            }
            Command::CopyOut { query, options } => {
                let answer =
                    context.select(&query, &statement.text, parameters, is_recoverable).await;
                let mut answer = answer.map_err(|it| query.locate(it))?;
                let carried =
                    self.copies_out.then_some(()).ok_or_else(statement::copy_out::other_protocol);
                if let Err(error) = options.check_columns(answer.schema()).and(carried) {
                    answer.fail(&error).await;
                    return Err(error);
                }
                return Ok(Outcome::Rows(answer.copied(options)));
            }
            Command::Execute { name, arguments } => {
                let prepared = self.prepared_for(&name, &arguments)?;
                let parameters =
                    prepare::compute_arguments(&context, prepared, &arguments, parameters).await?;
                let query = prepared.query.clone().unlocated();
                let answer = context.select(&query, &query.text, parameters, is_recoverable).await;
                return answer.map(Outcome::Rows).map_err(|it| query.locate(it));
            }
            Command::Prepare { name, prepared } => self.prepare(name, *prepared).await?,
            Command::CreateView(create) => create_view::run(&context, *create).await?,
            Command::CreateMaterialized(create) => {
                return self.create_materialized(statement, *create).await.map(Outcome::Done);
            }
            Command::Ddl(ddl) => {
                return self.run_ddl(*ddl, context.actor()).await.map(Outcome::Done);
            }
            Command::Explain { analyze, .. } => {
                return context.explain(statement, analyze, parameters).await.map(Outcome::Rows);
            }
            Command::Describe(query) => {
                return context.describe_query(&query, parameters).await.map(Outcome::Rows);
            }
            Command::Show(name) => return self.show(name.as_deref()).map(Outcome::Rows),
            Command::Fetch { name, count, skip: false } => {
                return self.fetch(&name, count)?.take_turn().await.map(Outcome::Rows);
            }
            Command::Fetch { name, count, skip: true } => &self.skip(&name, count).await?,
            Command::Declare { name, hold, .. } => {
                self.check_declare(&name, hold)?;
                let _charge = self.charge_cursor(name.len())?;
                let answer =
                    context.select(statement, &statement.text, parameters, self.can_move_query());
                let mut answer = answer.await?;
                answer.tie_to(self.origin());
                self.cursors_declared += 1;
                let (number, outlives_transaction) = (self.cursors_declared, hold);
                let assignments = Vec::new();
                self.cursors.insert(
                    name,
                    Cursor { answer, number, outlives_transaction, assignments, _charge },
                );
                "DECLARE CURSOR"
            }
            Command::Close(name) => {
                self.close_cursor(name.as_ref()).await?;
                let tag = if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" };
                return done(tag, vec![Release::Answers(name)]);
            }
            Command::Write { .. }
            | Command::AlterColumns
            | Command::Fill(_)
            | Command::Restore(_) => {
                return self.write(statement, parameters).await.map(Outcome::Done);
            }
            Command::DropColumns { table, cascades } => {
                return self.drop_columns(statement, table, cascades).await.map(Outcome::Done);
            }
            Command::Load(load) => return self.load(statement, *load).await.map(Outcome::Done),
            Command::Policy(it) => return policy::run(&context, *it).await.map(Outcome::Done),
            Command::Attach(it) => return attach::run(&context, *it).await.map(Outcome::Done),
            Command::Backup { location, action } => {
                let running = backup::run(&context, statement, (location, action), proof);
                return running.await.map(Outcome::Done);
            }
            Command::ShowBackups(location) => {
                return backup::show(&context, &location).await.map(Outcome::Rows);
            }
            Command::RestoreBackup(restore) => {
                return self.restore_backup(statement, restore).await.map(Outcome::Done);
            }
            Command::Cancel(query) => cancel::run(&context, query).await?,
            Command::Park(query) => return parking::park(&context, query).await.map(Outcome::Done),
            Command::Resume(query) => {
                return parking::resume(&context, query).await.map(Outcome::Done);
            }
            Command::Export(export) => {
                let publication = self.publication();
                &export::run(&self.context(), statement, *export, proof, publication).await?
            }
            Command::Maintenance(Maintenance::Retire { worker, retiring }) => {
                maintenance::retire(&context, worker, retiring).await?
            }
            Command::Maintenance(Maintenance::AcceptCatalog) => {
                return maintenance::accept_catalog(&context).await.map(Outcome::Rows);
            }
            Command::Maintenance(Maintenance::RecoverCatalog) => {
                return maintenance::recover_catalog(&context).await.map(Outcome::Rows);
            }
            Command::CreateExternal => definitions::create_external(&context, statement).await?,

            Command::SetStatistics => definitions::set_statistics(&context, statement).await?,
            Command::Vacuum(vacuum) => {
                return vacuum::run(&context, vacuum).await.map(Outcome::Done);
            }
            Command::Analyze => definitions::analyze(&context, statement).await?,
            Command::Set { name, value, local } => {
                if name.eq_ignore_ascii_case(ROLE) && value.as_ref().is_some_and(|it| it != "none")
                {
                    context.principal(Actor { role: value.clone(), ..context.actor() }).await?;
                }
                self.set_by_statement(&name, value, local)?
            }
            Command::DiscardTemporary => self.discard_temporary().await.map(|()| "DISCARD TEMP")?,
            Command::ResetAll => self.reset_all(),
            Command::Transaction(control) => {
                return self.control(control).await.and_then(|(tag, releases)| done(tag, releases));
            }
            Command::Deallocate(name) => {
                self.prepared.retain(|own, _| name.as_ref().is_some_and(|name| name != own));
                let tag = if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" };
                return done(tag, vec![Release::Prepared(name)]);
            }
            Command::DiscardAll => {
                self.close().await;
                self.discard_temporary().await?;
                self.set(ROLE, None, false)?;
                self.reset_all();
                self.prepared.clear();
                return done("DISCARD ALL", vec![Release::Prepared(None), Release::Answers(None)]);
            }
            Command::Nothing(tag) => return done(&tag, Vec::new()),
        };
        done(tag, Vec::new())
    }

    /// Is not interrupted, so that an error always means that nothing changed.
    async fn run_ddl(&mut self, ddl: Ddl, actor: Actor) -> Result<Done> {
        // Only a transaction with an open write can commit the contents of a table, even empty ones.
        if let (Some(table), Some(transaction)) = (ddl.written_table(), &mut self.transaction) {
            let beginning = self.engine.storage.begin_write(&table.name, 1);
            transaction.writes.push(Arc::new(self.interrupt.guard(beginning).await?));
        }
        let (tables, tag) = (self.tables().clone(), ddl.tag());
        let running = async move {
            let context = ddl::Context::new(tables, actor)?;
            let notice = ddl.run(&context).await?;
            Ok((notice, context.rewrite.into_inner()))
        };
        let (notice, rewrite) = self.engine.threads.finish(running).await?;
        if let Some(sql) = rewrite {
            for statement in self.parse(&sql).await? {
                self.write(&statement, Vec::new()).await.map_err(Error::unlocated)?;
            }
        }
        Ok(Done { tag, notice, ..Done::default() })
    }

    async fn discard_temporary(&mut self) -> Result<()> {
        if self.variables.is_on(HAS_TEMPORARY) {
            // They go whoever owns them by now.
            let cluster = Actor::from(Identity::trusted(&self.identity.name));
            let actor =
                Actor { temporary_schema: Some(self.temporary_schema.name.clone()), ..cluster };
            self.run_ddl(Ddl::DiscardTemporary, actor).await?;
            self.set(HAS_TEMPORARY, Some("off".into()), false)?;
        }
        Ok(())
    }

    /// For after a statement that may have made the session's first, or dropped its last.
    fn note_temporary_relations(&mut self) -> Result<()> {
        let Some(directory) = self.tables().catalog().uncommitted_directory() else {
            return Ok(());
        };
        let own = directory.schema(&self.temporary_schema.name);
        let has_any = own.is_ok_and(|own| directory.relations().any(|it| it.schema == own.id));
        if has_any != self.variables.is_on(HAS_TEMPORARY) {
            self.set(HAS_TEMPORARY, Some(if has_any { "on" } else { "off" }.into()), false)?;
        }
        Ok(())
    }
}
