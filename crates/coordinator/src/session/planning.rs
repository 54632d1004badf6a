//! A session's side of a [job](super::jobs): it lends the statement a sandbox, answers its calls on a
//! planning thread, and takes its result. Dropping any future in here kills the sandbox.

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::StreamExt;
use parking_lot::Mutex;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{FullNames, Reads, WholeRead};
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::remote::{Dependencies, Listings, SentQuery, TableServer};
use pivotwell_sql::tables::{Tables, UploadedColumns};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::Parameter;
use super::answer::Source;
use super::history::{LateRecord, Record, abandoned};
use super::jobs::{Inputs, Job, Task};
use super::reports::Report;
use super::statement::Command;
use super::transaction::Snapshot;
use super::variables::Assignment;
use super::{Engine, Statement};
use crate::sandbox::{Death, Lease, Occupant, Turn, decode};

/// How much of a result waits here for its client. A longer one keeps its sandbox until it is read.
const ROWS_AHEAD_BYTES: u32 = 1 << 20;
/// Of a statement whose sandboxes are killed from outside.
const MOST_TRIES: usize = 3;

/// A statement, with all that planning needs of its session.
#[derive(Clone)]
pub struct Planning {
    pub engine: Arc<Engine>,
    /// Those of its transaction.
    pub tables: Tables,
    pub inputs: Arc<Inputs>,
    pub prepared: Vec<(String, Arc<str>)>,
    /// Where to leave what the statement asks of `set_config`.
    pub assignments: Arc<Mutex<Vec<Assignment>>>,
    /// What it must find in the stored tables, in a transaction that is repeatable.
    pub snapshot: Option<Arc<Snapshot>>,
    /// And in the external ones.
    pub listings: Option<Arc<Listings>>,
    /// See [`Record::whole_read`].
    pub whole_read: Arc<OnceLock<WholeRead>>,
}

struct Conversation {
    engine: Arc<Engine>,
    occupant: Arc<Occupant>,
    tables: TableServer,
    planning: Option<Planning>,
    rows: Option<RowSink>,
    /// Set if the plan is to be kept.
    dependencies: Option<Arc<Mutex<Dependencies>>>,
}

struct RowSink {
    schema: Option<oneshot::Sender<SchemaRef>>,
    batches: mpsc::UnboundedSender<(RecordBatch, OwnedSemaphorePermit)>,
    /// One permit for each of [`ROWS_AHEAD_BYTES`].
    room: Arc<Semaphore>,
    has_sent: bool,
}

enum Wanted {
    Parse { sql: Arc<str>, marks: bool },
    Plan(Task, Arc<Inputs>),
    DescribeViews,
}

pub async fn parse(
    engine: &Arc<Engine>,
    user: &Identity,
    sql: &str,
    marks: bool,
) -> Result<Vec<Statement>> {
    pivotwell_dialect::check_length(sql.len())?;
    // With marks, the same text may mean something else.
    let plan_cache = Some(&engine.plan_cache).filter(|_| !(marks && sql.contains('?')));
    if let Some(statement) = plan_cache.and_then(|it| it.parsed(sql)) {
        return Ok(vec![statement]);
    }
    let wanted = Wanted::Parse { sql: sql.into(), marks };
    let conversation = Conversation::new(engine.clone(), engine.tables.clone(), user);
    let parsed: Vec<_> = conversation.hold(wanted, |parsed, _| Ok(parsed)).await?;
    plan_cache.inspect(|it| it.note_parsed(sql, &parsed));
    Ok(parsed)
}

/// The name and the columns of each view, whoever may read it.
pub async fn describe_views(
    engine: &Arc<Engine>,
    tables: &Tables,
    user: &Identity,
) -> Result<Vec<(String, SentSchema)>> {
    Conversation::new(engine.clone(), tables.clone(), user)
        .hold(Wanted::DescribeViews, |views, _| Ok(views))
        .await
}

impl Planning {
    /// The types of its parameters, whose values are NULL, and of its columns.
    pub async fn describe(self) -> Result<(Vec<Parameter>, SchemaRef)> {
        self.run(Task::Describe, |(types, SentSchema(columns)), _| Ok((types, columns))).await
    }

    /// The types of its parameters, and the columns of its `RETURNING`.
    pub async fn describe_write(self) -> Result<(Vec<Parameter>, Option<SchemaRef>)> {
        self.run(Task::DescribeWrite, |(types, columns): (_, Option<SentSchema>), _| {
            Ok((types, columns.map(|it| it.0)))
        })
        .await
    }

    pub async fn describe_load(self) -> Result<UploadedColumns> {
        self.run(Task::DescribeLoad, |columns, _| Ok(columns)).await
    }

    pub async fn look_for_columns(self) -> Result<()> {
        self.run(Task::LookForColumns, |(), _| Ok(())).await
    }

    /// The columns of a view of this query, and those of the relations that it names.
    pub async fn describe_view(self) -> Result<(SchemaRef, Reads, FullNames)> {
        self.run(Task::DescribeView, |(SentSchema(columns), reads, names), _| {
            Ok((columns, reads, names))
        })
        .await
    }

    /// The query without and with its files, its columns, and what it has learned of the catalog.
    pub(super) async fn lower_for_any_keys(
        self,
        first: i64,
    ) -> Result<(SentQuery, Lowered, SchemaRef, Dependencies)> {
        let wanted = Wanted::Plan(Task::LowerForAnyKeys(first), self.inputs.clone());
        let mut conversation = self.into_conversation();
        let noted = conversation.dependencies.insert(Arc::default()).clone();
        let restore = move |(query, SentSchema(schema)): (SentQuery, _), tables: &TableServer| {
            Ok((query.clone(), tables.restore(query)?, schema, std::mem::take(&mut *noted.lock())))
        };
        conversation.hold(wanted, restore).await
    }

    /// Fails only if planning the definition of a table would harm whoever does it.
    pub async fn rehearse(self) -> Result<()> {
        self.run(Task::Rehearse, |(), _| Ok(())).await
    }

    /// Runs it in its sandbox. If it turns out heavy, it gets a row in the history under `text`.
    pub async fn run_here(self, text: &str, late: LateRecord) -> Result<(SchemaRef, Source)> {
        let ((schema, planned), (batches, mut coming)) =
            (oneshot::channel(), mpsc::unbounded_channel());
        let room = Arc::new(Semaphore::new(ROWS_AHEAD_BYTES as usize));
        let (inputs, text) = (self.inputs.clone(), text.to_owned());
        let mut conversation = self.into_conversation();
        conversation.rows = Some(RowSink { schema: Some(schema), batches, room, has_sent: false });
        let running = conversation.hold_in_sight(inputs, text, late.clone());
        let running = AbortOnDropHandle::new(tokio::spawn(running));
        let ending = async { running.await.map_err(Error::internal)? };
        let Ok(schema) = planned.await else {
            return ending.await.and(Err(Error::internal("a query has no columns")));
        };
        let batches = futures::stream::poll_fn(move |context| coming.poll_recv(context));
        let error = futures::stream::once(ending).filter_map(async |end| end.err().map(Err));
        let batches = batches.map(|(batch, _room)| Ok(batch)).chain(error).boxed();
        Ok((schema, Source::Coordinator(batches, late)))
    }

    pub(super) async fn run<T: DeserializeOwned, U: Send + 'static>(
        self,
        task: Task,
        finish: impl FnOnce(T, &TableServer) -> Result<U> + Send + 'static,
    ) -> Result<U> {
        let wanted = Wanted::Plan(task, self.inputs.clone());
        self.into_conversation().hold(wanted, finish).await
    }

    fn into_conversation(self) -> Conversation {
        let mut conversation = Conversation::new(
            self.engine.clone(),
            self.tables.clone(),
            &self.inputs.viewer.identity,
        );
        conversation.tables.listings.clone_from(&self.listings);
        conversation.tables.uploaded = self.inputs.statement.uploaded_files();
        if let Command::Load(load) = &self.inputs.statement.command {
            conversation.tables.chosen.clone_from(&load.chosen.0);
        }
        Conversation { planning: Some(self), ..conversation }
    }
}

impl Conversation {
    fn new(engine: Arc<Engine>, tables: Tables, user: &Identity) -> Self {
        let tables = TableServer::new(tables, user.clone());
        Self {
            engine,
            occupant: Occupant::new(&user.name),
            tables,
            planning: None,
            rows: None,
            dependencies: None,
        }
    }

    /// `finish` gets the result on the planning thread, once the sandbox is free again.
    async fn hold<T: DeserializeOwned, U: Send + 'static>(
        mut self,
        wanted: Wanted,
        finish: impl FnOnce(T, &TableServer) -> Result<U> + Send + 'static,
    ) -> Result<U> {
        let (engine, occupant) = (self.engine.clone(), self.occupant.clone());
        let turn = engine.sandboxes.turn(occupant.user()).await?;
        let _kill = KillOnDrop(occupant.clone());
        let conversing = async move {
            let encoded =
                occupant.ended.run_until_cancelled(self.until_answered(&wanted, turn)).await;
            let encoded = encoded.ok_or_else(|| occupant.reason().unwrap_or_else(abandoned))??;
            finish(decode(&encoded)?, &self.tables)
        };
        engine.threads.finish(conversing).await
    }

    /// Runs a query. Once it is heavy it is in the history, where it can be seen and cancelled.
    async fn hold_in_sight(
        self,
        inputs: Arc<Inputs>,
        text: String,
        late: LateRecord,
    ) -> Result<()> {
        let (engine, heavy) = (self.engine.clone(), self.occupant.heavy.clone());
        let wanted = Wanted::Plan(Task::Run, inputs.clone());
        let mut running = std::pin::pin!(self.hold(wanted, |(), _| Ok(())));
        if let Some(outcome) = heavy.run_until_cancelled(&mut running).await {
            return outcome;
        }
        let (application, user) =
            (inputs.viewer.variables.application_name(), &inputs.viewer.identity);
        let Ok(record) = Record::begin(&engine, application, user, &text, false).await else {
            return running.await;
        };
        let owned = late.lock().insert(record).owned.clone();
        owned.until_cancelled(running).await
    }

    async fn until_answered(&mut self, wanted: &Wanted, turn: Turn) -> Result<bytes::Bytes> {
        for tried in 0..MOST_TRIES {
            let mut lease = self.engine.sandboxes.lease(&self.occupant, &turn, tried > 0)?;
            let error = match self.converse(wanted, &mut lease).await {
                Ok(outcome) => {
                    lease.give_back();
                    return outcome;
                }
                Err(error) => error,
            };
            if !lease.parts().0.is_broken() {
                return Err(error);
            }
            match lease.cause_of_death() {
                Death::Own(error) => return Err(error),
                Death::FromOutside if self.rows.as_ref().is_some_and(|it| it.has_sent) => break,
                Death::FromOutside => {}
            }
        }
        Err(Error::new(SqlState::SYSTEM_ERROR, "the statement's process was killed")
            .with_hint("Run it again. If the coordinator's machine is short of memory, lower --statement-memory."))
    }

    /// Fails if the sandbox cannot be used again. Otherwise it has the job's own outcome.
    async fn converse(
        &mut self,
        wanted: &Wanted,
        lease: &mut Lease,
    ) -> Result<Result<bytes::Bytes>> {
        let (channel, sent) = lease.parts();
        channel.send(&match *wanted {
            Wanted::Parse { ref sql, marks } => Job::Parse { sql: sql.clone(), marks },
            Wanted::Plan(task, ref inputs) => match self.tables.changes(sent) {
                Ok(changes) => Job::Plan { task, inputs: inputs.clone(), changes },
                Err(error) => return Ok(Err(error)),
            },
            Wanted::DescribeViews => match self.tables.changes(sent) {
                Ok(changes) => Job::DescribeViews(changes),
                Err(error) => return Ok(Err(error)),
            },
        })?;
        loop {
            match channel.receive()? {
                (Report::Tables(question), _) => {
                    self.dependencies.as_ref().inspect(|it| it.lock().note_question(&question));
                    let link = channel.clone();
                    let link = Arc::new(move |reply| match link.exchange(&reply)? {
                        Report::Tables(question) => Ok(question),
                        _ => Err(Error::internal("a sandbox spoke out of turn")),
                    });
                    channel.send(&self.tables.answer(question, sent, link).await)?;
                }
                (Report::Prepared, _) => channel.send(&self.planning()?.prepared)?,
                (Report::Activity, _) => {
                    let Engine { sessions, peers, .. } = &*self.engine;
                    channel.send(&sessions.visible_to(self.identity()?, peers.sessions()))?
                }
                (Report::Signal { pid, kind }, _) => {
                    channel.send(&match self.occupant.executes() {
                        true => self.engine.sessions.signal(
                            self.identity()?,
                            pid,
                            kind,
                            self.engine.peers.sessions(),
                        ),
                        false => Err(Error::unsupported(
                            "signalling a session in a query that reads a table",
                        )),
                    })?
                }
                (Report::Running { schema, assignments }, _) => {
                    self.occupant.begin_executing();
                    self.planning()?.assignments.lock().extend(assignments);
                    self.rows()?.schema.take().map(|planned| planned.send(schema.0));
                }
                (Report::Rows(batch), size) => self.rows()?.push(batch.0, size).await?,
                (Report::Done { encoded, assignments }, _) => {
                    self.planning.as_ref().inspect(|it| it.assignments.lock().extend(assignments));
                    self.dependencies.as_ref().inspect(|it| it.lock().note_end(sent, &self.tables));
                    return Ok(encoded);
                }
            }
        }
    }

    fn planning(&self) -> Result<&Planning> {
        self.planning
            .as_ref()
            .ok_or_else(|| Error::internal("a sandbox plans what it was to parse"))
    }

    fn identity(&self) -> Result<&Identity> {
        Ok(&self.planning()?.inputs.viewer.identity)
    }

    fn rows(&mut self) -> Result<&mut RowSink> {
        self.rows.as_mut().ok_or_else(|| Error::internal("a sandbox sent rows unasked"))
    }
}

impl RowSink {
    async fn push(&mut self, batch: RecordBatch, size: usize) -> Result<()> {
        self.has_sent = true;
        let take = |bytes| self.room.clone().acquire_many_owned(bytes);
        let bytes = size.min(ROWS_AHEAD_BYTES as usize) as u32;
        let room = take(bytes).await.map_err(Error::internal)?;
        self.batches.send((batch, room)).map_err(|_| abandoned())?;
        // A batch that is larger than all the room is waited for, so that it counts against its user.
        if bytes == ROWS_AHEAD_BYTES {
            drop(take(1).await);
        }
        Ok(())
    }
}

struct KillOnDrop(Arc<Occupant>);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.end(abandoned);
    }
}
