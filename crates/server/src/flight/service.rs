//! The calls of Flight, for a client that has logged in.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{Any, Command, DoPutPreparedStatementResult, DoPutUpdateResult, SqlInfo};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pivotwell_protocol::{Error, Result, SqlState};
use prost::Message;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use super::actions::ACTIONS;
use super::call::{Call, Notes, Ran, after_earlier_effects};
use super::client::{Client, unnamed_zone};
use super::contract::{Position, ResultId, malformed, status};
use super::flight_session::FlightSession;
use super::incoming::Allowance;
use super::ingest::Ingestion;
use super::jdbc_times::JvmZone;
use super::pages::{client_schema, message, schema_bytes, schema_message};
use super::prepared::{Prepared, no_columns};
use super::results::{Confirmations, Delivery, Start};
use super::stand_ins::OwnType;
use super::transactions::Scope;
use super::{READS_AT_ONCE, Server, metadata, outgoing, parameters};
use pivotwell_coordinator::session::{LatestQuery, Outcome, Parameter};
use pivotwell_listener::{Peer, is_local};

/// How long a poll waits for the first rows before it answers with the progress.
const POLL_WAIT: Duration = Duration::from_secs(1);

pub struct Service {
    pub peer: Peer,
    pub client: Client,
    pub allowance: Arc<Allowance>,
    /// Only Arrow's JDBC driver has one.
    pub jvm_zone: Option<JvmZone>,
    /// A driver whose URL names no zone is on UTC.
    pub names_a_zone: bool,
    pub notes: Arc<Notes>,
    /// Its connection's.
    pub reads: Arc<Semaphore>,
    /// The address that the client called.
    pub reached_as: String,
    pub server: Server,
    pub flight_session: Arc<FlightSession>,
}

type Messages<T> = BoxStream<'static, Result<T, Status>>;
type Reply<T> = Result<Response<T>, Status>;

enum Started {
    Rows(Arc<Delivery>),
    /// Nothing runs, and there is no more to say.
    Complete(Box<FlightInfo>),
}

/// What a `DoPut` has brought.
enum Put {
    Bound(Prepared),
    Ingestion(Ingestion, Call),
    Update(String, Vec<Vec<Parameter>>, Call),
}

impl Service {
    async fn start(&self, descriptor: &FlightDescriptor) -> Result<Started> {
        let command = command(descriptor.cmd.clone())?;
        let complete = |schema, endpoint| {
            let info = FlightInfo { schema, endpoint, ..described(descriptor) };
            Ok(Started::Complete(Box::new(info)))
        };
        if let Command::TicketStatementQuery(_) = command {
            return self.find(Position::of_ticket(&descriptor.cmd)?).await.map(Started::Rows);
        }
        let Some(prepared) = self.statement(&command)? else {
            let batch = self.browse(command).await?;
            let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(descriptor.cmd.clone()));
            return complete(schema_bytes(batch.schema_ref())?, vec![endpoint]);
        };
        self.may_change_session();
        let call = self.call_to_run(&command, &prepared).await?;
        let values = self.flight_session.failing_in(call.scope, prepared.only_run().await).await?;
        let is_unlike_jdbc = is_unlike_jdbc(&command, &prepared);
        let ran = self.flight_session.run(prepared.sql, values, call).await;
        // The driver fetches at once, and only an error of that call becomes an `SQLException`.
        if self.client.is_surely_jdbc() && ran.as_ref().err() == Some(&unnamed_zone()) {
            let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(descriptor.cmd.clone()));
            return complete(schema_bytes(&no_columns())?, vec![endpoint]);
        }
        let (Ran { outcome, numeric, has_committed }, interrupt) = ran?;
        match outcome {
            Outcome::Rows(answer) => {
                let FlightSession { identity, account, .. } = &*self.flight_session;
                let start = if has_committed { Start::Commit } else { Start::Row(0) };
                let (results, meter) = (&self.server.results, account.meter.clone());
                let delivery =
                    results.add(identity, meter, answer, interrupt, start, numeric).await;
                delivery.follows_effects.store(self.notes.has_effects.load(Relaxed), Relaxed);
                delivery.is_unlike_jdbc.store(is_unlike_jdbc, Relaxed);
                Ok(Started::Rows(delivery))
            }
            Outcome::Done(done) => {
                let notice = done.notice.and_then(|it| serde_json::to_vec(&it).ok());
                let (schema, app_metadata) =
                    (schema_bytes(&no_columns())?, notice.unwrap_or_default().into());
                Ok(Started::Complete(Box::new(FlightInfo {
                    schema,
                    app_metadata,
                    ..described(descriptor)
                })))
            }
        }
    }

    pub(super) fn may_change_session(&self) {
        self.notes.must_record.store(!self.client.takes_every_pass(), Relaxed);
    }

    /// See [`Client::restrictions`].
    pub(super) fn call(&self, scope: Scope, is_unlike_jdbc: bool) -> Call {
        Call {
            restrictions: self
                .client
                .restrictions(is_unlike_jdbc, self.flight_session.is_uninformed.load(Relaxed)),
            scope,
            is_decided: false,
            notes: self.notes.clone(),
        }
    }

    fn call_of(&self, command: &Command, prepared: &Prepared) -> Call {
        // ADBC names no transaction in an ingestion, as in a prepared statement.
        let is_ingestion = matches!(command, Command::CommandStatementIngest(_));
        let is_unprepared = is_unprepared(command) && !(is_ingestion && self.client.is_adbc());
        let scope = Scope::of(prepared.transaction.as_deref());
        if is_unprepared {
            self.note_named(scope);
        }
        let scope = match scope {
            Scope::Unnamed if !is_unprepared && self.client.is_adbc() => Scope::Open,
            scope => scope,
        };
        let is_unlike_jdbc = is_unlike_jdbc(command, prepared);
        let mut call = self.call(scope, is_unlike_jdbc);
        let is_jdbc = !is_unlike_jdbc && self.client.is_jdbc();
        call.restrictions.needs_zone =
            is_jdbc && prepared.own_types().any(|it| it == OwnType::Instant);
        call.restrictions.misreads_times = is_jdbc && self.names_a_zone && self.jvm_zone.is_none();
        if matches!(scope, Scope::Unnamed) && !is_unprepared && self.client.may_omit_transaction() {
            (call.scope, call.restrictions.may_be_beside_block) = (Scope::Open, true);
        }
        call
    }

    async fn call_to_run(&self, command: &Command, prepared: &Prepared) -> Result<Call> {
        let mut call = self.call_of(command, prepared);
        let FlightSession { record, may_be_in_block, knows_block, .. } = &*self.flight_session;
        call.restrictions.may_lack_block = if call.restrictions.may_be_beside_block {
            let origin = match &prepared.origin {
                Some(origin) => origin,
                None => &record.unknown_origin().await,
            };
            record.may_lack_block(origin, self.client.has_pass, knows_block.load(Relaxed)).await?
        } else {
            may_be_in_block.load(Relaxed)
        };
        Ok(call)
    }

    /// For a call in which a driver names its transaction if it has one.
    pub(super) fn note_named(&self, scope: Scope) {
        if matches!(scope, Scope::Unnamed) {
            self.flight_session.note_block_known();
        }
    }

    /// `None` if the command holds no SQL.
    fn statement(&self, command: &Command) -> Result<Option<Prepared>> {
        let written = |sql, transaction: &Option<Bytes>| {
            Ok(Some(Prepared { transaction: transaction.clone(), ..Prepared::new(sql) }))
        };
        let handle = match command {
            Command::CommandStatementQuery(it) => return written(&it.query, &it.transaction_id),
            Command::CommandStatementUpdate(it) => return written(&it.query, &it.transaction_id),
            Command::CommandPreparedStatementQuery(it) => &it.prepared_statement_handle,
            Command::CommandPreparedStatementUpdate(it) => &it.prepared_statement_handle,
            _ => return Ok(None),
        };
        Prepared::of_handle(handle.clone()).map(Some)
    }

    async fn browse(&self, command: Command) -> Result<RecordBatch> {
        self.server.engine.logins.current(&self.flight_session.identity).await?;
        metadata::answer(
            &self.server.engine,
            &self.flight_session.tables(),
            &self.flight_session.identity,
            self.flight_session.arrow_numeric(),
            command,
        )
        .await
    }

    async fn find(&self, position: Position) -> Result<Arc<Delivery>> {
        let results = &self.server.results;
        let mut here = results.find(&self.flight_session.identity, position.result);
        if let Some(receipts) = here.as_ref().and_then(|delivery| delivery.receipts.as_ref())
            && let (ResultId::Query(query), true) = (position.result, receipts.is_recoverable())
            && (receipts.is_foreign(position.bookmark())
                || receipts.are_outdated().await?
                || !self.server.engine.storage.can_verify(query, position.bookmark()))
        {
            here = None;
        }
        let here = here.filter(|delivery| !delivery.is_taken_back(position.rows));
        let delivery = match (here, position.result) {
            (Some(delivery), _) => delivery,
            (None, ResultId::Query(query)) => {
                self.flight_session.resume(query, position.bookmark()).await?
            }
            (None, result @ (ResultId::Local(_) | ResultId::Committed(_))) => {
                let detail = "It was read, was left unread, or was made by another coordinator.";
                let message = "the ticket's answer is not here";
                let error = Error::new(SqlState::INVALID_CURSOR_NAME, message).with_detail(detail);
                return Err(result.failure(error));
            }
        };
        let latest = LatestQuery::default();
        if let ResultId::Query(query) = delivery.id {
            latest.set(query);
        }
        self.flight_session.adopt(delivery.interrupt.clone(), latest);
        Ok(delivery)
    }

    fn info(&self, delivery: &Delivery, descriptor: &FlightDescriptor) -> Result<FlightInfo> {
        let ticket = Position { result: delivery.id, rows: 0, checkpoint: None }.ticket();
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.clone()));
        let endpoint =
            self.locations(delivery).into_iter().fold(endpoint, FlightEndpoint::with_location);
        let schema = schema_bytes(&delivery.schema)?;
        Ok(FlightInfo {
            schema,
            endpoint: vec![endpoint],
            app_metadata: ticket,
            ..described(descriptor)
        })
    }

    /// That into which the answer's times must be converted, if any.
    fn zone_for(&self, delivery: &Delivery) -> Option<JvmZone> {
        let is_for_jdbc = self.client.is_surely_jdbc() || !delivery.is_unlike_jdbc.load(Relaxed);
        self.jvm_zone.clone().filter(|it| is_for_jdbc && it.converts_any(&delivery.schema))
    }

    /// Where a driver may try for the rows, in order. With none, it uses its connection. So must a
    /// client that came through a proxy, since it may reach no coordinator by that one's address.
    fn locations(&self, delivery: &Delivery) -> Vec<String> {
        let alive = self.server.engine.peers.alive();
        let (ResultId::Query(_), [own, _, ..]) = (delivery.id, &alive[..]) else {
            return Vec::new();
        };
        if ![&own.member.flight, &own.member.sql].contains(&&self.reached_as) {
            return Vec::new();
        }
        // Version 18 of the JDBC driver shows no cookie on another connection, and so is not known there.
        if self.zone_for(delivery).is_some() && !self.client.is_surely_jdbc() {
            return Vec::new();
        }
        let scheme = if self.peer.encrypted { "grpc+tls" } else { "grpc+tcp" };
        // Both ports speak Flight SQL. To a remote client, loopback is its own machine.
        let leads_there = |address: &&String| is_local(self.peer.ip) || !is_loopback(address);
        let listeners = alive[1..].iter().map(|other| [&other.member.flight, &other.member.sql]);
        let others = listeners.filter_map(|listeners| listeners.into_iter().find(leads_there));
        [&self.reached_as].into_iter().chain(others).map(|at| format!("{scheme}://{at}")).collect()
    }

    /// Polling ends when the first rows are ready, since the rest is made only as they are read.
    async fn poll(&self, descriptor: &FlightDescriptor) -> Result<PollInfo> {
        let delivery = match self.start(descriptor).await? {
            Started::Complete(info) => return Ok(PollInfo::new().with_info(*info)),
            Started::Rows(delivery) => delivery,
        };
        self.server.results.renew(&delivery);
        let mut info = self.info(&delivery, descriptor)?;
        if tokio::time::timeout(POLL_WAIT, delivery.begun.cancelled()).await.is_ok() {
            return Ok(PollInfo { progress: Some(1.0), ..PollInfo::new().with_info(info) });
        }
        info.endpoint.clear();
        let again = FlightDescriptor::new_cmd(info.app_metadata.clone());
        let so_far = self.flight_session.progress().await?;
        let progress = Some(so_far.slices_done as f64 / (so_far.slices_known + 1) as f64);
        Ok(PollInfo { progress, ..PollInfo::new().with_info(info).with_descriptor(again) })
    }

    async fn schema(&self, descriptor: FlightDescriptor) -> Result<Bytes> {
        let command = command(descriptor.cmd)?;
        let Some(prepared) = self.statement(&command)? else {
            return schema_bytes(self.browse(command).await?.schema_ref());
        };
        let scope = self.call_of(&command, &prepared).scope;
        let described = prepared.describe(&self.flight_session, scope).await;
        let columns = self.flight_session.failing_in(scope, described).await?.columns;
        schema_bytes(&client_schema(
            &columns.unwrap_or(no_columns()),
            self.flight_session.arrow_numeric(),
        ))
    }

    async fn get(&self, ticket: Bytes) -> Result<Messages<FlightData>> {
        match command(ticket.clone())? {
            Command::TicketStatementQuery(_) => self.read(&ticket, None).await,
            Command::CommandPreparedStatementQuery(_) if self.client.is_surely_jdbc() => {
                Err(unnamed_zone())
            }
            command => {
                // ADBC asks for this alone, and only as it connects.
                let informs = matches!(&command, Command::CommandGetSqlInfo(it)
                    if it.info == [SqlInfo::FlightSqlServerTransaction as u32]);
                let batch = self.browse(command).await?;
                if informs {
                    self.flight_session.record.note_informed().await;
                    self.flight_session.is_uninformed.store(false, Relaxed);
                    self.notes.informs.store(true, Relaxed);
                }
                Ok(all([schema_message(batch.schema_ref()), message(&batch)?]))
            }
        }
    }

    async fn read(
        &self,
        ticket: &[u8],
        confirmations: Option<Confirmations>,
    ) -> Result<Messages<FlightData>> {
        let position = Position::of_ticket(ticket)?;
        let permit = outgoing::permit(&self.reads, READS_AT_ONCE, "unread answers");
        let permit = permit.map_err(|error| position.result.failure(error))?;
        // What an earlier reader has yet to confirm must not count once this one has been let in.
        let results = &self.server.results;
        results
            .find(&self.flight_session.identity, position.result)
            .inspect(|it| results.renew(it));
        let delivery = self.find(position).await?;
        let is_tied = confirmations.is_none() || self.flight_session.in_transaction();
        delivery.receipts.iter().for_each(|it| it.set_tied(is_tied));
        let follows_effects = delivery.follows_effects.load(Relaxed);
        let failure = move |error| match position.result.failure(error) {
            error if follows_effects => after_earlier_effects(error),
            error => error,
        };
        let (schema, zone) = (delivery.schema.clone(), self.zone_for(&delivery));
        let mut messages = results.read(delivery, position.bookmark(), confirmations);
        if let Some(zone) = zone {
            messages = zone.convert(messages, schema, self.client.is_surely_jdbc());
        }
        self.notes.read.get_or_init(|| permit);
        Ok(messages.map_err(move |error| status(failure(error))).boxed())
    }

    async fn put(&self, incoming: Streaming<FlightData>) -> Result<Vec<u8>> {
        Ok(match self.flight_session.failing(self.receive(incoming).await).await? {
            Put::Bound(query) => {
                let prepared_statement_handle = Some(query.handle());
                DoPutPreparedStatementResult { prepared_statement_handle }.encode_to_vec()
            }
            Put::Ingestion(ingestion, call) => {
                let rows = self.flight_session.ingest(ingestion, call).await?;
                self.note_write().await;
                DoPutUpdateResult { record_count: rows as i64 }.encode_to_vec()
            }
            Put::Update(sql, runs, call) => {
                let touched = self.flight_session.update(sql, runs, call).await?;
                self.note_write().await;
                DoPutUpdateResult { record_count: touched.unwrap_or(0) }.encode_to_vec()
            }
        })
    }

    /// One that has committed by itself shows that its driver is in autocommit.
    async fn note_write(&self) {
        let FlightSession { record, may_be_in_block, .. } = &*self.flight_session;
        if !self.flight_session.in_transaction() && !may_be_in_block.load(Relaxed) {
            record.note_autocommit(self.client).await;
        }
    }

    async fn receive(&self, mut incoming: Streaming<FlightData>) -> Result<Put> {
        let mut first = next(&mut incoming).await?.unwrap_or_default();
        let command = command(descriptor_of(&mut first)?.cmd)?;
        if let Command::CommandStatementIngest(ingest) = &command {
            let rest = incoming.map_err(|it| malformed(it.message()));
            let messages = stream::iter([Ok(first)]).chain(rest).boxed();
            let limits = (self.allowance.clone(), self.flight_session.account.meter.clone());
            let ingestion = Ingestion::begin(ingest, messages, limits).await?;
            let transaction = ingest.transaction_id.clone();
            let prepared = Prepared { transaction, ..Prepared::new(&ingestion.sql) };
            return Ok(Put::Ingestion(ingestion, self.call_to_run(&command, &prepared).await?));
        }
        let (mut bytes, mut values) = (first.encoded_len(), vec![first]);
        // That command has no values, and Arrow's Java client ends its stream only after the reply.
        let has_values = !matches!(command, Command::CommandStatementUpdate(_));
        while has_values && let Some(data) = next(&mut incoming).await? {
            bytes += data.encoded_len() + size_of::<FlightData>();
            if bytes > parameters::MAX_BYTES {
                return Err(parameters::too_many());
            }
            values.push(data);
        }
        let Some(prepared) = self.statement(&command)? else {
            self.browse(command).await?;
            return Err(malformed("that command takes no values"));
        };
        let prepared = Prepared { values, ..prepared };
        if let Command::CommandPreparedStatementQuery(_) = command {
            prepared.only_run().await?;
            return Ok(Put::Bound(prepared));
        }
        let (runs, call) = (prepared.runs().await?, self.call_to_run(&command, &prepared).await?);
        Ok(Put::Update(prepared.sql, runs, call))
    }

    async fn exchange(&self, mut incoming: Streaming<FlightData>) -> Result<Messages<FlightData>> {
        let ticket = descriptor_of(&mut next(&mut incoming).await?.unwrap_or_default())?.cmd;
        let unbroken = incoming.take_while(|it| std::future::ready(it.is_ok()));
        let confirmations = unbroken.filter_map(|data| async {
            let count = String::from_utf8_lossy(&data.ok()?.app_metadata).parse();
            Some(count.map_err(malformed))
        });
        self.read(&ticket, Some(confirmations.boxed())).await
    }
}

// The methods spell out their streams' types. For each `Self::…Stream`, the compiler would prove
// afresh that all of `Service` is `Sync`, which takes it seconds: see `journal/build-time.md`.
#[tonic::async_trait]
impl FlightService for Service {
    type DoGetStream = Messages<FlightData>;
    type HandshakeStream = Messages<HandshakeResponse>;
    type ListFlightsStream = Messages<FlightInfo>;
    type DoPutStream = Messages<PutResult>;
    type DoExchangeStream = Messages<FlightData>;
    type DoActionStream = Messages<arrow_flight::Result>;
    type ListActionsStream = Messages<ActionType>;

    /// The pass is in the reply's headers, as in other replies.
    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Messages<HandshakeResponse>> {
        reply(Ok(all([])))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Messages<FlightInfo>> {
        reply(Ok(all([])))
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        reply(match self.start(request.get_ref()).await.map_err(status)? {
            Started::Complete(info) => Ok(*info),
            Started::Rows(delivery) => self.info(&delivery, request.get_ref()),
        })
    }

    async fn poll_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<PollInfo> {
        reply(self.poll(request.get_ref()).await)
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        reply(self.schema(request.into_inner()).await.map(|schema| SchemaResult { schema }))
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Messages<FlightData>> {
        reply(self.get(request.into_inner().ticket).await)
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Messages<PutResult>> {
        let outcome = self.put(request.into_inner()).await;
        reply(outcome.map(|outcome| all([PutResult { app_metadata: outcome.into() }])))
    }

    async fn do_exchange(
        &self,
        request: Request<Streaming<FlightData>>,
    ) -> Reply<Messages<FlightData>> {
        reply(self.exchange(request.into_inner()).await)
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Messages<arrow_flight::Result>> {
        reply(self.act(request.into_inner()).await.map(|it| all(it.map(arrow_flight::Result::new))))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Messages<ActionType>> {
        let action = |(name, does): (&str, &str)| ActionType {
            r#type: name.into(),
            description: does.into(),
        };
        reply(Ok(all(ACTIONS.map(action))))
    }
}

fn is_unprepared(command: &Command) -> bool {
    use Command::{CommandStatementIngest, CommandStatementQuery, CommandStatementUpdate};
    matches!(
        command,
        CommandStatementQuery(_) | CommandStatementUpdate(_) | CommandStatementIngest(_)
    )
}

/// Arrow's JDBC driver prepares every statement, and binds the columns that it was told of.
fn is_unlike_jdbc(command: &Command, prepared: &Prepared) -> bool {
    is_unprepared(command) || prepared.binds_own_columns()
}

async fn next(incoming: &mut Streaming<FlightData>) -> Result<Option<FlightData>> {
    incoming.message().await.map_err(|it| malformed(it.message()))
}

fn descriptor_of(first: &mut FlightData) -> Result<FlightDescriptor> {
    first.flight_descriptor.take().ok_or_else(|| malformed("it has no descriptor"))
}

fn is_loopback(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    host.parse().map_or(host.eq_ignore_ascii_case("localhost"), is_local)
}

fn reply<T>(outcome: Result<T>) -> Reply<T> {
    outcome.map(Response::new).map_err(status)
}

fn all<T: Send + 'static>(messages: impl IntoIterator<Item = T>) -> Messages<T> {
    stream::iter(messages.into_iter().map(Ok).collect::<Vec<_>>()).boxed()
}

fn command(bytes: Bytes) -> Result<Command> {
    Command::try_from(Any::decode(bytes).map_err(malformed)?).map_err(malformed)
}

fn described(descriptor: &FlightDescriptor) -> FlightInfo {
    FlightInfo::new().with_descriptor(descriptor.clone()).with_ordered(true)
}
