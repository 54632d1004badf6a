//! The extended protocol: prepared statements and portals.
//!
//! A prepared statement holds no plan. Each portal is planned with its own parameters, and sees
//! the tables as they are when it is bound. So its columns may no longer be those that the client was
//! told of, and then it sends no row.

mod saved;

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use parking_lot::Mutex;
use pgwire::api::Type;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::*;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use pivotwell_protocol::{Error, Result, SqlState};

pub use self::saved::{SavedPortal, SavedStatement};
use super::connection::Connection;
use super::gateway::Resumed;
use super::types::{Columns, Format, declared_parameter, inferred_type, row_description};
use super::wire::{SMALL_MESSAGE_BYTES, changed_columns, notice_response, violation};
use super::{parameters, type_lookup};
use pivotwell_coordinator::session::{
    Answer, Charge, Done, Outcome, Parameter, Release, ReturnedCheck, Session, Statement,
    duplicate_statement, no_statement,
};

pub struct Prepared {
    /// `None` if the text held no statement.
    statement: Option<Statement>,
    /// As the client wrote it.
    sql: Arc<str>,
    parameters: Vec<Type>,
    /// Whether the client gave each its type, or the statement has decided which type of text it is.
    are_settled: Vec<bool>,
    promise: Promise,
    bytes: usize,
    _charge: Option<Charge>,
}

pub struct Portal {
    state: PortalState,
    /// Of its statement.
    sql: Arc<str>,
    format_codes: Vec<i16>,
    /// Its statement's, until the portal is known to keep it.
    promise: Option<Promise>,
    /// The number of the last savepoint before its `Bind`.
    since: u64,
    _charge: Option<Charge>,
}

/// What the client has been told of a statement's columns. Its portals share it.
/// The number is the statement's [version](Prepared::version).
#[derive(Clone)]
struct Promise(Arc<Mutex<(Told, u64)>>);

#[derive(Clone, serde::Serialize, serde::Deserialize)]
enum Told {
    Nothing,
    OfStatement(Columns),
    /// It holds for the later portals that the client does not ask about.
    OfPortal(Columns),
    /// Two portals differed, and the client may go by either.
    Contradicted,
}

impl Promise {
    fn new(told: Told) -> Self {
        Self(Arc::new(Mutex::new((told, rand::random()))))
    }

    /// Gives its statement a new version, with what the client is now `told`, if anything.
    fn revise(&self, told: Option<Told>) {
        let (own, version) = &mut *self.0.lock();
        *version = rand::random();
        told.into_iter().for_each(|it| *own = it);
    }

    /// Fails unless the client will read rows of `schema` for what they are. If it `is_asking`, it
    /// is about to be told.
    fn keep(&self, schema: &Schema, is_asking: bool) -> Result<()> {
        let now = match &self.0.lock().0 {
            Told::Nothing if is_asking => Told::OfPortal(Columns::of(schema)),
            Told::Nothing => return Ok(()),
            Told::OfPortal(before) if is_asking && *before != Columns::of(schema) => {
                Told::Contradicted
            }
            Told::OfStatement(before) | Told::OfPortal(before) if before.describe(schema) => {
                return Ok(());
            }
            Told::Contradicted if is_asking => return Ok(()),
            _ => return Err(changed_columns()),
        };
        self.revise(Some(now));
        Ok(())
    }
}

enum PortalState {
    Empty,
    Bound(Statement, Vec<Parameter>),
    Open(Answer),
    /// It has run, and its tag is still to be sent.
    Done(String),
    Spent,
}

impl Connection {
    pub(super) async fn parse(&mut self, parse: Parse) -> Result<()> {
        let (sql, oids) =
            type_lookup::instead_of(&parse.query).unwrap_or((parse.query, parse.type_oids));
        let name = parse.name.unwrap_or_default();
        if !name.is_empty() && self.prepared.contains_key(&name) {
            return Err(duplicate_statement(&name));
        }
        self.prepared.remove(&name);
        self.session.begin_statement();
        let mut statements = self.session.parse(&sql).await?;
        let statement = statements.pop();
        if !statements.is_empty() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        statement.iter().try_for_each(|statement| self.session.check_usable(Some(statement)))?;
        let declared = oids.iter().map(|oid| Type::from_oid(*oid));
        let mut parameters: Vec<_> = declared.map(|known| known.unwrap_or(Type::UNKNOWN)).collect();
        let needed = statement.as_ref().map_or(0, Statement::parameter_count);
        parameters.resize(parameters.len().max(needed), Type::UNKNOWN);
        let bytes = name.len() + sql.len() + size_of_val(&parameters[..]);
        let _charge =
            counts(&name, bytes).then(|| self.session.charge_prepared(bytes)).transpose()?;
        let (promise, sql) = (Promise::new(Told::Nothing), sql.into());
        let are_settled = parameters.iter().map(|it| *it != Type::UNKNOWN).collect();
        self.prepared.insert(
            name,
            Prepared { statement, sql, parameters, are_settled, promise, bytes, _charge },
        );
        self.outbox.push(ParseComplete::new());
        Ok(())
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.statement_name.unwrap_or_default();
        let prepared = self.prepared.get(&name).ok_or_else(|| no_statement(&name))?;
        let (given, needed) = (bind.parameters.len(), prepared.parameters.len());
        if given != needed {
            return Err(violation(format!(
                "bind message supplies {given} parameters, but the statement requires {needed}"
            )));
        }
        let formats = Format::expand(&bind.parameter_format_codes, given)?;
        let (mut types, mut are_settled) =
            (prepared.parameters.clone(), prepared.are_settled.clone());
        // Bytes say nothing without a type.
        if let Some(statement) = &prepared.statement
            && types.iter().zip(&formats).any(|it| it == (&Type::UNKNOWN, &Format::Binary))
        {
            self.session.begin_statement();
            describe(&self.session, statement, &mut types, &mut are_settled).await?;
            // PostgreSQL has an `integer` in some places where we have a `bigint`.
            for (at, own) in types.iter_mut().enumerate().filter(|(_, own)| **own == Type::INT8) {
                let is_short = bind.parameters[at].as_ref().is_some_and(|it| it.len() == 4);
                if is_short && prepared.parameters[at] != *own && formats[at] == Format::Binary {
                    *own = Type::INT4;
                }
            }
        }
        let given = types.into_iter().zip(formats).zip(bind.parameters);
        let given = given.map(|((of, format), bytes)| (of, format, bytes)).collect();
        let mut values = parameters::decode_all(&self.session, given).await?;
        keep_open(&mut values, &are_settled);
        let statement = prepared.statement.clone();
        statement.iter().try_for_each(|statement| self.session.check_usable(Some(statement)))?;
        let name = bind.portal_name.unwrap_or_default();
        let bytes = values.iter().map(|it| it.value.bytes()).sum::<usize>();
        let bytes =
            bytes + name.len() + prepared.bytes + size_of_val(&bind.result_column_format_codes[..]);
        let mut portal = Portal {
            _charge: counts(&name, bytes).then(|| self.session.charge_cursor(bytes)).transpose()?,
            state: statement.map_or(PortalState::Empty, |bound| PortalState::Bound(bound, values)),
            sql: prepared.sql.clone(),
            format_codes: bind.result_column_format_codes,
            promise: Some(prepared.promise.clone()),
            since: self.session.savepoints_made(),
        };
        self.close_portal(&name).await;
        if matches!(&portal.state, PortalState::Bound(it, _) if self.session.scans_tables(it, !name.is_empty()))
        {
            self.session.begin_statement();
            self.open(&mut portal, false).await?;
        }
        self.portals.insert(name, portal);
        self.outbox.push(BindComplete::new());
        Ok(())
    }

    pub(super) async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        self.session.begin_statement();
        if is_statement(describe.target_type)? {
            let statement = self.prepared.get(&name).and_then(|it| it.statement.as_ref());
            self.lend_portal(statement.and_then(Statement::cursor).map(String::from)).await?;
            let described = self.describe_statement(&name).await;
            self.session.lend(None);
            return described;
        }
        let mut portal = self.take_portal(&name)?;
        if let PortalState::Bound(fetch, _) = &portal.state
            && fetch.has_rows()
            && fetch.cursor().is_some()
        {
            let described = self.describe_fetch(fetch, &portal.format_codes).await;
            self.put_portal(name, portal);
            return described;
        }
        // A write runs only at `Execute`, when it is known whether it commits alone and so may run again.
        if let PortalState::Bound(statement, parameters) = &portal.state
            && statement.has_rows()
            && statement.is_transactional_write()
            && let Some(columns) =
                self.session.describe(statement, parameters.clone()).await?.columns
        {
            portal.promise.iter().try_for_each(|promise| promise.keep(&columns, true))?;
            let described = self.describe_rows(&columns, &portal.format_codes);
            self.put_portal(name, portal);
            return described;
        }
        // Planning it now, for good, saves planning it once to describe it and again to run it.
        if matches!(&portal.state, PortalState::Bound(statement, _) if statement.has_rows()) {
            self.open(&mut portal, false).await?;
        }
        portal.keep_promise(true).await?;
        let described = match &portal.state {
            PortalState::Open(answer) => self.describe_rows(answer.schema(), &portal.format_codes),
            _ => {
                self.outbox.push(NoData::new());
                Ok(())
            }
        };
        self.put_portal(name, portal);
        described
    }

    /// By the columns of its cursor, since to open its portal would move that.
    async fn describe_fetch(&mut self, fetch: &Statement, format_codes: &[i16]) -> Result<()> {
        self.lend_portal(fetch.cursor().map(String::from)).await?;
        let columns = describe(&self.session, fetch, &mut [], &mut []).await;
        self.session.lend(None);
        self.describe_columns(columns?, format_codes)
    }

    fn describe_columns(
        &mut self,
        columns: Option<Arc<Schema>>,
        format_codes: &[i16],
    ) -> Result<()> {
        match columns {
            Some(columns) => self.describe_rows(&columns, format_codes)?,
            None => self.outbox.push(NoData::new()),
        }
        Ok(())
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let prepared = self.prepared.get_mut(name).ok_or_else(|| no_statement(name))?;
        let columns = match &prepared.statement {
            Some(statement) => {
                let (session, types) = (&self.session, &mut prepared.parameters);
                describe(session, statement, types, &mut prepared.are_settled).await?
            }
            None => None,
        };
        prepared.promise.revise(columns.as_ref().map(|it| Told::OfStatement(Columns::of(it))));
        let oids = prepared.parameters.iter().map(Type::oid).collect();
        self.outbox.push(ParameterDescription::new(oids));
        self.describe_columns(columns, &[])
    }

    fn describe_rows(&mut self, schema: &Schema, format_codes: &[i16]) -> Result<()> {
        let formats = Format::expand(format_codes, schema.fields().len())?;
        self.outbox.push(row_description(schema, &formats));
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute, is_last: bool) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let most = u64::try_from(execute.max_rows).ok().filter(|most| *most > 0);
        self.session.begin_statement();
        let statement = self.portals.get(&name).and_then(Portal::statement);
        let joins_batch = statement.is_some_and(Statement::can_be_batched)
            && (!is_last || self.batch.is_some())
            && self.link.as_ref().is_none_or(|it| it.resumed.is_none());
        match statement.filter(|_| self.link.is_some() && self.batch.is_none()) {
            // During a batch, messages for the gateway go ahead of the outbox.
            Some(_) if joins_batch => self.session.interrupt().guard(self.outbox.flush()).await?,
            Some(statement) => self.announce(&statement.clone(), is_last).await?,
            None => {}
        }
        let mut portal = self.take_portal(&name)?;
        let sent = match self.take_resumed(|it| matches!(it, Resumed::Sending { .. })) {
            Some(Resumed::Sending { answer, sent }) => {
                portal.state = PortalState::Open(answer);
                Some(sent)
            }
            _ => None,
        };
        if matches!(portal.state, PortalState::Open(_)) {
            self.session.check_usable(None)?;
        }
        if let PortalState::Bound(statement, values) = &mut portal.state
            && joins_batch
        {
            self.add_to_batch(statement, std::mem::take(values));
            portal.state = PortalState::Done("INSERT 0 1".into());
        }
        self.session.returned_check = portal.returned_check();
        let opened = self.open(&mut portal, is_last).await;
        self.session.returned_check = None;
        opened?;
        portal.keep_promise(false).await?;
        if let (Some(link), PortalState::Open(_)) = (&mut self.link, &portal.state) {
            link.portal_at_hand = Some(portal.save(&name).await);
        }
        if let PortalState::Open(answer) = &mut portal.state
            && let Some(options) = answer.copy_options()
        {
            portal.state = PortalState::Done(self.copy_out(answer, &options, sent).await?);
        }
        match &mut portal.state {
            PortalState::Empty | PortalState::Bound(..) => {
                self.outbox.push(EmptyQueryResponse::new());
            }
            PortalState::Done(tag) => {
                self.complete(std::mem::take(tag));
                portal.state = PortalState::Spent;
            }
            PortalState::Spent => {
                self.session.check_usable(None)?;
                let message = format!("portal \"{name}\" cannot be run");
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
            }
            PortalState::Open(answer) => {
                let formats = Format::expand(&portal.format_codes, answer.schema().fields().len())?;
                let sent = self
                    .send_rows(answer, &formats, sent.unwrap_or(0)..most.unwrap_or(u64::MAX))
                    .await?;
                if most == Some(sent) {
                    self.outbox.push(PortalSuspended::new());
                } else {
                    self.complete(answer.tag(sent));
                }
            }
        }
        self.put_portal(name, portal);
        // A cancel request must still reach a batch that has not run.
        if self.batch.is_none() {
            self.session.end_statement();
        }
        Ok(())
    }

    /// Runs the portal's statement, if that is still to do.
    async fn open(&mut self, portal: &mut Portal, is_last: bool) -> Result<()> {
        let PortalState::Bound(statement, parameters) = &mut portal.state else { return Ok(()) };
        portal.state = match self.run(statement, std::mem::take(parameters), is_last).await? {
            Outcome::Done(done) => PortalState::Done(self.apply(done).await),
            Outcome::Rows(answer) => PortalState::Open(answer),
        };
        Ok(())
    }

    /// Runs a statement in the session, to which a portal is a cursor.
    pub(super) async fn run(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
        is_last: bool,
    ) -> Result<Outcome> {
        let is_resumed = match self.take_resumed(|_| true) {
            Some(Resumed::Committed(reply)) => {
                return self.session.finish_committed(statement, parameters, reply?, is_last).await;
            }
            Some(Resumed::Failed(error)) => return Err(error),
            other => other.is_some(),
        };
        if statement.is_upload() {
            let tag = Box::pin(self.copy_in(statement, is_last, is_resumed)).await?;
            return Ok(Outcome::Done(Done::tagged(tag)));
        }
        self.lend_portal(statement.cursor().map(String::from)).await?;
        let mut notices = self.session.notices();
        let mut running = self.session.execute(statement, parameters, is_last);
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut running => break outcome,
                // A batch's replies must wait for its end.
                notice = notices.next(), if self.batch.is_none() => {
                    self.outbox.interject(&notice, self.link.is_some())
                }
            }
        };
        drop(running);
        self.session.lend(None);
        outcome
    }

    async fn lend_portal(&mut self, name: Option<String>) -> Result<()> {
        let Some((name, mut portal)) = name.and_then(|it| self.portals.remove_entry(&it)) else {
            return Ok(());
        };
        if matches!(&portal.state, PortalState::Bound(it, _) if it.has_rows() && it.cursor().is_none())
        {
            Box::pin(self.open(&mut portal, false)).await?;
        }
        if let PortalState::Open(answer) = &portal.state {
            self.session.lend(Some((&name, answer)));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) async fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        if is_statement(close.target_type)? {
            self.prepared.remove(&name);
        } else {
            self.close_portal(&name).await;
        }
        self.outbox.push(CloseComplete::new());
        Ok(())
    }

    pub(super) fn complete(&mut self, tag: String) {
        for warning in self.session.take_warnings() {
            self.outbox.push(notice_response(&warning));
        }
        self.outbox.push(CommandComplete::new(tag));
    }

    /// Lets go of what the statement released, and returns its tag.
    pub(super) async fn apply(&mut self, done: Done) -> String {
        done.notice.inspect(|it| self.outbox.push(notice_response(it)));
        for release in done.releases {
            match release {
                Release::Prepared(Some(name)) => drop(self.prepared.remove(&name)),
                Release::Prepared(None) => self.prepared.retain(|name, _| name.is_empty()),
                Release::Answers(Some(name)) => self.close_portal(&name).await,
                Release::Answers(None) => self.close_portals().await,
                Release::AnswersSince(savepoint) => {
                    let undone = self.portals.extract_if(|_, portal| portal.since >= savepoint);
                    for (_, portal) in undone.collect::<Vec<_>>() {
                        portal.close().await;
                    }
                }
            }
        }
        done.tag
    }

    async fn close_portal(&mut self, name: &str) {
        if let Some(portal) = self.portals.remove(name) {
            portal.close().await;
        }
    }

    pub(super) async fn close_portals(&mut self) {
        for (_, portal) in self.portals.drain() {
            portal.close().await;
        }
    }

    /// A cursor can be addressed as a portal. A portal that fails is not put back.
    fn take_portal(&mut self, name: &str) -> Result<Portal> {
        if let Some(portal) = self.portals.remove(name) {
            return Ok(portal);
        }
        let state = PortalState::Open(self.session.fetch(name, u64::MAX)?);
        Ok(Portal {
            state,
            sql: Arc::default(),
            format_codes: Vec::new(),
            promise: None,
            since: 0,
            _charge: None,
        })
    }

    fn put_portal(&mut self, name: String, portal: Portal) {
        if self.session.fetch(&name, 0).is_err() {
            self.portals.insert(name, portal);
        }
    }
}

/// Whether a `Describe` or a `Close` is for a statement, and not for a portal.
fn is_statement(target: u8) -> Result<bool> {
    match target {
        TARGET_TYPE_BYTE_STATEMENT => Ok(true),
        TARGET_TYPE_BYTE_PORTAL => Ok(false),
        _ => Err(violation(format!("invalid message subtype {target}"))),
    }
}

/// A connection has one statement and one portal without a name. A user who is at a limit needs them
/// to close something.
fn counts(name: &str, bytes: usize) -> bool {
    !name.is_empty() || bytes > SMALL_MESSAGE_BYTES
}

/// A parameter that was only described as `text` still takes the type of the text that it meets.
fn keep_open(parameters: &mut [Parameter], are_settled: &[bool]) {
    for (parameter, _) in parameters.iter_mut().zip(are_settled).filter(|it| !it.1) {
        parameter.text_type.take_if(|it| *it == pivotwell_dialect::BaseType::Text);
    }
}

/// Gives the parameters that have no type theirs, and returns the columns.
async fn describe(
    session: &Session,
    statement: &Statement,
    types: &mut [Type],
    are_settled: &mut [bool],
) -> Result<Option<SchemaRef>> {
    let mut nulls: Vec<_> = types.iter().map(declared_parameter).collect();
    keep_open(&mut nulls, are_settled);
    let description = session.describe(statement, nulls).await?;
    for ((own, is_settled), inferred) in
        types.iter_mut().zip(are_settled).zip(&description.parameters)
    {
        if *own == Type::UNKNOWN {
            *own = inferred_type(inferred);
            *is_settled = inferred.text_type.is_some();
        }
    }
    Ok(description.columns)
}

impl Prepared {
    pub fn statement(&self) -> Option<&Statement> {
        self.statement.as_ref()
    }
}

impl Portal {
    /// Until it has begun to run.
    pub fn statement(&self) -> Option<&Statement> {
        if let PortalState::Bound(statement, _) = &self.state { Some(statement) } else { None }
    }

    /// A write must not commit if its client could not be sent the columns that it returns.
    fn returned_check(&self) -> Option<ReturnedCheck> {
        self.statement().filter(|it| it.has_rows() && it.is_transactional_write())?;
        let (promise, format_codes) = (self.promise.clone(), self.format_codes.clone());
        Some(Box::new(move |rows, _| {
            let kept = promise.iter().try_for_each(|it| it.keep(rows.schema_ref(), false));
            let formats = kept.and_then(|()| Format::expand(&format_codes, rows.num_columns()));
            Box::pin(std::future::ready(formats.map(drop)))
        }))
    }

    async fn keep_promise(&mut self, is_asking: bool) -> Result<()> {
        if let PortalState::Open(answer) = &mut self.state
            && let Some(promise) = self.promise.take()
            && let Err(error) = promise.keep(answer.schema(), is_asking)
        {
            answer.fail(&error).await;
            return Err(error);
        }
        Ok(())
    }

    async fn close(self) {
        if let PortalState::Open(answer) = self.state {
            answer.close().await;
        }
    }
}
