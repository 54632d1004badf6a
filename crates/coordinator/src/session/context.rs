//! All that a statement is given of its session. It can change nothing of that session.

use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_catalog::Actor;
use pivotwell_dialect::StartTimes;
use pivotwell_protocol::parking::Overrun;
use pivotwell_protocol::{Identity, Result, Totals};
use pivotwell_sql::tables::Tables;
use pivotwell_sql::tables::remote::Listings;

use super::activity::Activity;
use super::history::Record;
use super::jobs::Inputs;
use super::notices::LatestQuery;
use super::pg_catalog::Viewer;
use super::planning::{self, Planning};
use super::transaction::Snapshot;
use super::variables::{ArrowNumeric, Assignment, Variables};
use super::writes::Writer;
use super::{Engine, Interrupt, Parameter, Statement};
use crate::storage::Write;

tokio::task_local! {
    /// Replaces the client's application in the history, for a query that the client did not send.
    pub static APPLICATION: &'static str;
}

pub struct Context<'a> {
    pub engine: &'a Arc<Engine>,
    pub identity: &'a Identity,
    pub interrupt: &'a Interrupt,
    pub variables: &'a Variables,
    /// With the transaction's changes.
    pub tables: &'a Tables,
    pub transaction: TransactionState<'a>,
    pub client: Client,
    pub activity: &'a Activity,
    pub latest_query: &'a LatestQuery,
    pub temporary_schema: &'a str,
    pub cursors: Vec<&'a String>,
    /// The name and the text of each.
    pub prepared: Vec<(&'a String, &'a Arc<str>)>,
    /// Where to leave what the statement asks of `set_config`.
    pub assignments: &'a Arc<Mutex<Vec<Assignment>>>,
}

/// A transaction as its statement began.
#[derive(Default)]
pub struct TransactionState<'a> {
    pub times: StartTimes,
    /// It is between `BEGIN` and its end.
    pub is_block: bool,
    /// It may have another statement after this one.
    pub outlasts_statement: bool,
    pub has_changes: bool,
    /// An administrator has changed something in it, and must still be one to go on.
    pub needs_admin: bool,
    pub writes: &'a [Arc<Write>],
    /// What a query must find, if it is bound to anything. The first is not. It may find later rows
    /// than the snapshot has, but then every other query that reads them fails.
    pub snapshot: Option<Arc<Snapshot>>,
    /// Where a repeatable query notes the files of external tables, for the queries after it.
    pub listings: Option<Arc<Listings>>,
}

pub struct Client {
    /// It gets rows as Arrow columns, and not value by value.
    pub sends_arrow: bool,
    /// A gateway takes its whole session to another coordinator.
    pub is_movable: bool,
    /// It would not take a query that is refused here to another coordinator.
    pub is_tied: bool,
}

impl Context<'_> {
    pub fn actor(&self) -> Actor {
        self.variables.actor(self.identity, self.temporary_schema)
    }

    /// For a deed that is checked by what has committed, which may lack the session's temporary tables.
    pub fn administrator(&self) -> Actor {
        Actor { has_temporary_relations: false, ..self.actor() }
    }

    /// Fails if the user may not act as the role that `actor` has set.
    pub async fn principal(&self, actor: Actor) -> Result<pivotwell_catalog::Principal> {
        let catalog = self.tables.catalog().clone();
        self.off_thread(async move {
            catalog.refresh().and_then(|()| catalog.directory()?.principal(&actor))
        })
        .await
    }

    /// Runs `work` on a planning thread, for as long as the statement is not interrupted.
    pub async fn off_thread<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.interrupt.guard(self.engine.threads.run(work)).await
    }

    pub async fn parse(&self, sql: &str) -> Result<Vec<Statement>> {
        self.parse_text(sql, false).await
    }

    /// With `marks`, each `?` is the next parameter.
    pub async fn parse_text(&self, sql: &str, marks: bool) -> Result<Vec<Statement>> {
        // Until it has been parsed, nobody knows whether it holds a password.
        self.activity.note_statement("");
        self.interrupt.guard(planning::parse(self.engine, self.identity, sql, marks)).await
    }

    /// Its changes may be to the user's own rights, which must not outlast a demotion.
    pub async fn check_still_admin(&self) -> Result<()> {
        if self.transaction.needs_admin {
            let user = self.engine.logins.current(self.identity).await?;
            user.require_admin("go on with a transaction that has an administrator's changes")?;
        }
        Ok(())
    }

    pub async fn begin_record(&self, text: &str, recoverable: bool) -> Result<Record> {
        let application =
            APPLICATION.try_with(|it| *it).unwrap_or(self.variables.application_name());
        let record =
            Record::begin(self.engine, application, self.identity, text, recoverable).await?;
        if recoverable && self.client.is_movable {
            record.owned.journal.begin();
        }
        if !self.identity.admin {
            record.owned.parking.lock().terms.budget.overrun = Overrun::Fails;
        }
        self.latest_query.follow(&record.owned);
        self.activity.note_query(record.id);
        // From the record's beginning on, the driver tells files that were given up from lost ones.
        if let Err(error) = self.check_writes_open().await {
            let _ = record.end(Totals::default(), Some(&error)).await;
            return Err(error);
        }
        Ok(record)
    }

    /// Fails if the transaction's new files have been given up, with its coordinator.
    async fn check_writes_open(&self) -> Result<()> {
        match self.transaction.writes.first() {
            Some(first) => self.interrupt.guard(first.check_open()).await,
            None => Ok(()),
        }
    }

    pub fn request(&self, statement: &Statement, parameters: Vec<Parameter>) -> Planning {
        self.request_showing(statement, parameters, false)
    }

    /// An Arrow column has one scale, so its client gains nothing from plain `numeric`s unless it takes their text.
    pub fn request_for_client(
        &self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Planning {
        let shows_zeros =
            !self.client.sends_arrow || matches!(self.variables.arrow_numeric, ArrowNumeric::Exact);
        self.request_showing(statement, parameters, shows_zeros)
    }

    pub fn request_showing(
        &self,
        statement: &Statement,
        parameters: Vec<Parameter>,
        shows_zeros: bool,
    ) -> Planning {
        let TransactionState { times, snapshot, listings, .. } = &self.transaction;
        let viewer = Viewer {
            login: None,
            identity: self.identity.clone(),
            pid: self.activity.pid,
            temporary_schema: self.temporary_schema.into(),
            variables: self.variables.clone(),
            cursors: self.cursors.iter().copied().cloned().collect(),
            times: *times,
            shows_zeros,
            promised_views: snapshot.as_ref().map(|snapshot| snapshot.views()),
            assignments: Arc::default(),
        };
        Planning {
            engine: self.engine.clone(),
            tables: self.tables.clone(),
            inputs: Arc::new(Inputs { statement: statement.clone(), parameters, viewer }),
            prepared: self
                .prepared
                .iter()
                .map(|&(name, text)| (name.clone(), text.clone()))
                .collect(),
            assignments: self.assignments.clone(),
            snapshot: snapshot.clone(),
            listings: listings.clone(),
            whole_read: Arc::default(),
        }
    }

    pub async fn writer(&self, statement: &Statement) -> Result<Writer> {
        Ok(self.writer_for(self.begin_record(&statement.text, false).await?))
    }

    pub fn writer_for(&self, record: Record) -> Writer {
        let (engine, user) = (self.engine.clone(), self.identity.name.clone());
        let (settings, interrupt) = (self.variables.settings.clone(), self.interrupt.clone());
        Writer {
            engine,
            tables: self.tables.clone(),
            record,
            user,
            settings,
            interrupt,
            limit: None,
        }
    }
}
