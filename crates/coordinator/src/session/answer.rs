//! The rows of a statement, as its client takes them.
//!
//! An answer ends once, with its last row or with an error, and its row in the history is complete
//! before anyone is told which, but not before its last row has been sent. After an error it repeats that error, and never looks complete.

mod saved;

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use pivotwell_protocol::{Bytes, Error, QueryId, Result, Rows, SqlState, Totals};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

pub use self::saved::{Position, RestoredReaders, SavedAnswer};
use super::history::{LateRecord, Record, abandoned};
use super::transaction::Origin;
use super::{Charge, CopyOptions, Interrupt, exceeded};
use crate::driver::{Receipts, RunningQuery};
use crate::spool::{Spool, WholeAnswer};

pub struct Answer {
    schema: SchemaRef,
    verb: Verb,
    query: Option<QueryId>,
    copy: Option<Arc<CopyOptions>>,
    reader: Arc<Mutex<Reader>>,
    /// Which of its cursor's `FETCH`es it is.
    turn: Option<u64>,
    origin: Option<Origin>,
    /// That of the statement which reads it.
    interrupt: Interrupt,
    /// Its statement has committed or acted, as one with `RETURNING` may have.
    follows_effect: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Verb {
    Select,
    /// Some rows of a cursor's answer, which goes on after them.
    Fetch {
        remaining: u64,
    },
    /// `FETCH 0`, which gives a cursor's current row again.
    Refetch {
        is_done: bool,
    },
    /// Of a statement with `RETURNING`.
    Change(pivotwell_sql::tables::Verb),
    #[serde(skip)]
    Other(Tag),
}

/// An alias, so that serde does not try to borrow it.
type Tag = &'static str;

impl Verb {
    fn reads_cursor(self) -> bool {
        matches!(self, Self::Fetch { .. } | Self::Refetch { .. })
    }
}

pub(super) enum Source {
    Cluster(Box<RunningQuery>),
    Coordinator(BoxStream<'static, Result<RecordBatch>>, LateRecord),
}

struct Reader {
    /// Tells it from the others of a saved session.
    id: u64,
    /// How many rows of its source have been taken, also at earlier coordinators.
    taken: u64,
    /// Set once it has been saved.
    receipts: Option<Receipts>,
    /// A cursor stands on a row that only an earlier coordinator had.
    has_lost_current: bool,
    /// The row that a cursor stands on.
    current: Option<RecordBatch>,
    /// How many `FETCH`es a cursor has had.
    turns: u64,
    /// The rows that the latest has yet to take.
    owed: u64,
    /// Rows that were read ahead, or the rest of a batch of which fewer were asked for.
    held: VecDeque<RecordBatch>,
    state: State,
    /// The source has given its last row, which may not have been sent yet.
    is_drained: bool,
    /// Held until it ends.
    charge: Option<Charge>,
}

enum State {
    Open { source: Source, record: Option<Record> },
    Ended(Result<()>),
}

impl Answer {
    pub(super) fn new(
        verb: Verb,
        schema: SchemaRef,
        source: Source,
        record: Option<Record>,
        interrupt: Interrupt,
    ) -> Self {
        let query = record.as_ref().map(|record| record.id);
        let reader = Reader::new(State::Open { source, record });
        Self {
            schema,
            verb,
            query,
            copy: None,
            reader: Arc::new(Mutex::new(reader)),
            turn: None,
            origin: None,
            interrupt,
            follows_effect: false,
        }
    }

    /// Columns of text, each with its name.
    pub(super) fn of_text(tag: &'static str, columns: Vec<(&str, Vec<String>)>) -> Self {
        let schema = text_schema(columns.iter().map(|(name, _)| *name));
        let arrays =
            columns.into_iter().map(|(_, values)| Arc::new(StringArray::from(values)) as ArrayRef);
        let batch = RecordBatch::try_new(schema.clone(), arrays.collect()).map_err(Error::internal);
        let source =
            Source::Coordinator(futures::stream::iter([batch]).boxed(), LateRecord::default());
        Self::new(Verb::Other(tag), schema, source, None, Interrupt::default())
    }

    /// The next `count` rows.
    pub(super) fn fetch(&self, count: u64, interrupt: Interrupt) -> Self {
        let verb = if count == 0 {
            Verb::Refetch { is_done: false }
        } else {
            Verb::Fetch { remaining: count }
        };
        Self {
            schema: self.schema.clone(),
            verb,
            query: None,
            copy: None,
            reader: self.reader.clone(),
            turn: None,
            origin: None,
            interrupt,
            follows_effect: false,
        }
    }

    /// For a `FETCH` that is run. It begins after all rows of the one before, whether or not the
    /// client has read those.
    pub(super) async fn take_turn(mut self) -> Result<Self> {
        let mut reader = self.reader.lock().await;
        while let owed @ 1.. = reader.owed {
            let batch = reader.next(owed, &self.interrupt).await?;
            reader.confirm_taken();
            reader.owed = batch.as_ref().map_or(0, |it| owed - it.num_rows() as u64);
            reader.current = batch.map(|it| it.slice(it.num_rows() - 1, 1));
        }
        reader.turns += 1;
        reader.owed = if let Verb::Fetch { remaining } = self.verb { remaining } else { 0 };
        self.turn = Some(reader.turns);
        drop(reader);
        Ok(self)
    }

    /// The query whose whole result this is.
    pub fn query(&self) -> Option<QueryId> {
        self.query
    }

    pub(super) fn tie_to(&mut self, origin: Option<Origin>) {
        self.origin = origin;
    }

    pub(super) fn note_effect(&mut self) {
        self.follows_effect = true;
    }

    /// What its client is to be told of an `error` in delivering it.
    pub fn as_told(&self, error: Error) -> Error {
        if self.follows_effect { error.after_effect() } else { error }
    }

    /// Computes all of its rows now, so that no error of its query comes later. They wait in the
    /// `spool`, and may take so much `room`. No other coordinator can go on with the new answer.
    pub(super) async fn computed<Checking: Future<Output = Result<()>>>(
        mut self,
        spool: Spool,
        room: Bytes,
        check: impl Fn(RecordBatch) -> Checking,
    ) -> Result<Self> {
        let mut whole = WholeAnswer::new(spool);
        let computing = async {
            while let Some(batch) = self.next(u64::MAX).await? {
                self.interrupt.guard(check(batch.clone())).await?;
                whole.push(batch).await?;
                if whole.size() > room {
                    let message = "the answer is too large to wait for the commit of its call";
                    return Err(exceeded(message, room, "max_spool")
                        .with_hint("Send the query in a call of its own."));
                }
            }
            whole.finish().await
        };
        match computing.await {
            Ok(batches) => {
                let source = Source::Coordinator(batches, LateRecord::default());
                let verb =
                    if matches!(self.verb, Verb::Change(_)) { self.verb } else { Verb::Select };
                Ok(Self::new(verb, self.schema, source, None, self.interrupt))
            }
            Err(error) => {
                self.fail(&error).await;
                Err(error)
            }
        }
    }

    /// No other coordinator can go on with it afterwards.
    pub(super) async fn has_a_row(&mut self) -> Result<bool> {
        self.query = None;
        let Some(first) = self.next(u64::MAX).await? else { return Ok(false) };
        let mut reader = self.reader.lock().await;
        reader.taken -= first.num_rows() as u64;
        reader.held.push_front(first);
        Ok(true)
    }

    pub(super) fn copied(self, options: CopyOptions) -> Self {
        Self { copy: Some(Arc::new(options)), ..self }
    }

    /// How `COPY` asked for the rows. A protocol that has no such thing sends them as any others.
    pub fn copy_options(&self) -> Option<Arc<CopyOptions>> {
        self.copy.clone()
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// It counts as a cursor until it ends, unless it is a part of one.
    pub async fn count_as(&mut self, cursor: Charge) {
        if !self.verb.reads_cursor() {
            self.reader.lock().await.charge = Some(cursor);
        }
    }

    /// Tells the source that its rows will be cast to `schema`, so that it may yield them so.
    pub async fn prefer(&mut self, schema: &SchemaRef) {
        if let State::Open { source: Source::Cluster(running), .. } =
            &mut self.reader.lock().await.state
            && !self.verb.reads_cursor()
        {
            running.retype(schema.clone());
        }
    }

    /// From now on the caller says which rows the client has, and the end comes only when that is
    /// all. `None` if nobody needs to know.
    pub async fn receipts(&mut self) -> Option<Receipts> {
        let is_read_ahead = self.query.is_none() && matches!(self.verb, Verb::Select);
        match &mut self.reader.lock().await.state {
            State::Open { source: Source::Cluster(running), .. } if !is_read_ahead => {
                Some(running.receipts())
            }
            _ => None,
        }
    }

    /// How PostgreSQL sums the statement up, after `rows` rows.
    pub fn tag(&self, rows: u64) -> String {
        match self.verb {
            Verb::Select => format!("SELECT {rows}"),
            Verb::Fetch { .. } | Verb::Refetch { .. } => format!("FETCH {rows}"),
            Verb::Change(verb) => format!("{} {rows}", verb.tag()),
            Verb::Other(tag) => tag.into(),
        }
    }

    /// From one row to `most`. `None` at the end, or if `most` is 0.
    pub async fn next(&mut self, most: u64) -> Result<Option<RecordBatch>> {
        let batch = self.next_ahead(most).await?;
        if self.verb.reads_cursor() {
            self.reader.lock().await.confirm_taken();
        }
        if batch.is_none() {
            self.all_sent().await?;
        }
        Ok(batch)
    }

    /// All rows that were taken have gone to the client. If they were the last, the query has finished.
    pub async fn all_sent(&mut self) -> Result<()> {
        let mut reader = self.reader.lock().await;
        if !reader.is_drained {
            return Ok(());
        }
        reader.end(Ok(()), &self.interrupt).await;
        let State::Ended(Err(error)) = &reader.state else { return Ok(()) };
        self.origin.as_ref().inspect(|origin| origin.fail());
        Err(self.as_told(error.clone()))
    }

    /// Like [`Self::next`], for a caller that takes rows before it has sent the earlier ones. The
    /// query does not finish until [`Self::all_sent`].
    pub async fn next_ahead(&mut self, most: u64) -> Result<Option<RecordBatch>> {
        let mut reader = self.reader.lock().await;
        let is_latest = self.turn == Some(reader.turns);
        let remaining = match &mut self.verb {
            Verb::Fetch { remaining: 1.. } if self.turn.is_some() && !is_latest => {
                let message = "the cursor has been moved past the rest of these rows";
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
            }
            Verb::Fetch { remaining } => *remaining,
            Verb::Refetch { is_done: false } if reader.has_lost_current && most > 0 => {
                return Err(saved::lost_answer(
                    "The cursor's current row cannot be fetched again.",
                ));
            }
            Verb::Refetch { is_done } => {
                let is_due = most > 0 && !std::mem::replace(is_done, true);
                return Ok(reader.current.clone().filter(|_| is_due));
            }
            _ => most,
        };
        let batch = reader.next(most.min(remaining), &self.interrupt).await;
        if let Err(error) = &batch {
            self.fail_origin(error);
        }
        if let (Verb::Fetch { remaining }, Ok(Some(batch))) = (&mut self.verb, &batch) {
            *remaining -= batch.num_rows() as u64;
            reader.current = Some(batch.slice(batch.num_rows() - 1, 1));
            reader.owed = if is_latest { *remaining } else { reader.owed };
        }
        batch.map_err(|error| self.as_told(error))
    }

    /// Fails the transaction in which it began. But drivers cancel an answer of which they have
    /// read enough.
    pub fn fail_origin(&self, error: &Error) {
        if ![Error::cancelled(), abandoned(), unread()].contains(error) {
            self.origin.as_ref().inspect(|origin| origin.fail());
        }
    }

    /// Stops the query, because its rows could not be delivered.
    pub async fn fail(&mut self, error: &Error) {
        self.reader.lock().await.end(Err(error.clone()), &self.interrupt).await;
    }

    /// Stops the query, if its client has not taken all rows.
    pub async fn close(self) {
        if self.verb.reads_cursor() {
            return;
        }
        let reader = &mut *self.reader.lock().await;
        if let State::Open { source, .. } = &mut reader.state {
            let all_taken = reader.held.is_empty()
                && !reader.is_drained
                && matches!(source.next().now_or_never(), Some(Ok(None)));
            reader.end(if all_taken { Ok(()) } else { Err(abandoned()) }, &self.interrupt).await;
        }
    }
}

impl Reader {
    fn new(state: State) -> Self {
        Self {
            id: rand::random(),
            taken: 0,
            receipts: None,
            has_lost_current: false,
            current: None,
            turns: 0,
            owed: 0,
            held: VecDeque::new(),
            is_drained: false,
            charge: None,
            state,
        }
    }

    /// For rows that are skipped, which no gateway will confirm.
    fn confirm_taken(&self) {
        self.receipts.as_ref().inspect(|it| it.confirm(Rows(self.taken)));
    }

    async fn next(&mut self, most: u64, interrupt: &Interrupt) -> Result<Option<RecordBatch>> {
        if most == 0 {
            return Ok(None);
        }
        (self.current, self.has_lost_current) = (None, false);
        loop {
            if let Some(batch) = self.held.pop_front() {
                let (rows, taken) = (batch.num_rows(), most.min(batch.num_rows() as u64) as usize);
                if taken < rows {
                    self.held.push_front(batch.slice(taken, rows - taken));
                }
                self.taken += taken as u64;
                return Ok(Some(batch.slice(0, taken)));
            }
            let source = match &mut self.state {
                State::Open { .. } if self.is_drained => return Ok(None),
                State::Open { source, .. } => source,
                State::Ended(outcome) => return outcome.clone().map(|()| None),
            };
            match interrupt.guard(source.next()).await {
                Ok(Some(batch)) => self.held.extend(Some(batch).filter(|it| it.num_rows() > 0)),
                Ok(None) => self.is_drained = true,
                Err(error) => self.end(Err(error), interrupt).await,
            }
        }
    }

    async fn end(&mut self, outcome: Result<()>, interrupt: &Interrupt) {
        if matches!(self.state, State::Ended(_)) {
            return;
        }
        (self.held, self.charge) = (VecDeque::new(), None);
        let state = std::mem::replace(&mut self.state, State::Ended(outcome.clone()));
        if let State::Open { source, record } = state
            && let Some(record) = record.or_else(|| source.take_record())
        {
            // Should the caller stop waiting, the answer must not look complete.
            self.state = State::Ended(outcome.clone().and(Err(abandoned())));
            let recorded =
                record.end_answer(source.stop(), outcome.as_ref().err(), Some(interrupt)).await;
            self.state = State::Ended(outcome.and(recorded));
        }
    }
}

impl Source {
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        match self {
            Self::Cluster(running) => running.next().await.transpose(),
            Self::Coordinator(batches, _) => batches.next().await.transpose(),
        }
    }

    /// The row in the history that a query in a sandbox has got by now, if any.
    pub fn take_record(&self) -> Option<Record> {
        if let Self::Coordinator(_, late) = self { late.lock().take() } else { None }
    }

    pub fn stop(self) -> Totals {
        match self {
            Self::Cluster(running) => {
                let totals = running.totals();
                // What the client never read may be large files, which are slow to delete.
                tokio::task::spawn_blocking(move || drop(running));
                totals
            }
            Self::Coordinator(..) => Totals::default(),
        }
    }
}

pub fn unread() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "canceling statement because nobody reads its answer")
}

pub(super) fn text_schema<'a>(names: impl IntoIterator<Item = &'a str>) -> SchemaRef {
    let fields = names.into_iter().map(|name| Field::new(name, DataType::Utf8, false));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
