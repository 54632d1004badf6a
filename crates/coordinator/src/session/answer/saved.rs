//! An answer that is partly read, as another coordinator needs it to go on.

mod restoring;

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::OptionFuture;
use pivotwell_catalog::encoding::{SentBatch, SentSchema};
use pivotwell_protocol::{Checkpoint, Error, QueryId, Result, Rows, SqlState};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Answer, Reader, Source, State, Verb};
use crate::driver::Receipts;
use crate::session::CopyOptions;

/// Of the rows of `RETURNING` that a commit keeps in the catalog, as JSON.
const MOST_RETURNED_BYTES: usize = 256 << 10;
const MOST_RETURNED_ROWS: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedAnswer {
    schema: SentSchema,
    verb: Verb,
    copy: Option<Arc<CopyOptions>>,
    turn: Option<u64>,
    /// A cursor and its `FETCH`es have the same reader, and so the same values below.
    reader: u64,
    turns: u64,
    owed: u64,
    is_on_a_row: bool,
    rest: Rest,
}

#[derive(Clone, Serialize, Deserialize)]
enum Rest {
    Query(Box<Position>),
    Rows(Vec<SentBatch>),
    Ended(Result<()>),
    /// Only its own coordinator has its rows.
    Lost,
}

/// How far a query that can be taken over has been read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    pub query: QueryId,
    pub rows: u64,
    checkpoint: Checkpoint,
    #[serde(skip)]
    receipts: Option<Receipts>,
}

/// The readers that have been restored for one session so far.
#[derive(Default)]
pub struct RestoredReaders {
    by_id: HashMap<u64, Arc<Mutex<Reader>>>,
    pub positions: Vec<Position>,
}

impl Position {
    /// For before a gateway is told of it.
    pub async fn await_journal(&self) {
        OptionFuture::from(self.receipts.as_ref().map(Receipts::await_journal)).await;
    }

    /// Lets the workers drop the pages up to here.
    pub fn confirm(&self) {
        self.receipts.as_ref().inspect(|it| it.confirm(Rows(self.rows)));
    }

    /// Stops the query here, and leaves it for whichever coordinator its client turns to.
    pub fn hand_over(&self) {
        self.receipts.as_ref().inspect(|it| it.hand_over());
    }

    pub fn is_between_pages(&self) -> bool {
        let page_end = |last| self.receipts.as_ref()?.page_end(last);
        self.rows.checked_sub(1).is_none_or(|last| page_end(last) == Some(self.rows))
    }
}

impl SavedAnswer {
    pub fn position(&self) -> Option<&Position> {
        if let Rest::Query(position) = &self.rest { Some(position) } else { None }
    }

    /// Its query, unless that began before the statement which has `sent` these rows.
    pub fn query_begun_by_statement(&self, sent: u64) -> Option<QueryId> {
        self.position().filter(|it| it.rows == sent && !self.verb.reads_cursor()).map(|it| it.query)
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.rest, Rest::Lost)
    }

    /// So many more of its rows have been sent.
    pub fn advance(&mut self, rows: u64) {
        match &mut self.verb {
            Verb::Refetch { is_done } => return *is_done = true,
            Verb::Fetch { remaining } => {
                *remaining -= rows;
                self.owed = if self.turn == Some(self.turns) { *remaining } else { self.owed };
                self.is_on_a_row = true;
            }
            _ => self.is_on_a_row = false,
        }
        if let Rest::Query(position) = &mut self.rest
            && let Position { rows: read, checkpoint, receipts: Some(receipts), .. } =
                &mut **position
        {
            *read += rows;
            *checkpoint = receipts.checkpoint_at(*read);
        }
    }

    /// Catches up with `other`, if the two have one reader.
    pub fn follow(&mut self, other: &Self) {
        if self.reader == other.reader {
            (self.owed, self.is_on_a_row) = (other.owed, other.is_on_a_row);
            self.rest = other.rest.clone();
        }
    }
}

impl Answer {
    /// From now on, whoever takes rows [ahead](Self::next_ahead) must [confirm](Position::confirm) them.
    pub async fn save(&self) -> SavedAnswer {
        let reader = &mut *self.reader.lock().await;
        let rest = match &mut reader.state {
            State::Ended(outcome) => Rest::Ended(outcome.clone()),
            State::Open { source: Source::Cluster(running), record: Some(record) }
                if record.owned.recoverable =>
            {
                let receipts = reader.receipts.get_or_insert_with(|| running.receipts()).clone();
                let (rows, checkpoint) = (reader.taken, receipts.checkpoint_at(reader.taken));
                Rest::Query(Box::new(Position {
                    query: record.id,
                    rows,
                    checkpoint,
                    receipts: Some(receipts),
                }))
            }
            State::Open { .. } => Rest::Lost,
        };
        SavedAnswer {
            schema: SentSchema(self.schema.clone()),
            verb: if matches!(self.verb, Verb::Other(_)) { Verb::Select } else { self.verb },
            copy: self.copy.clone(),
            turn: self.turn,
            reader: reader.id,
            turns: reader.turns,
            owed: reader.owed,
            is_on_a_row: reader.current.is_some() || reader.has_lost_current,
            rest,
        }
    }
}

impl Answer {
    /// For the rows of `RETURNING`, before their statement commits. It has them all, if they are few.
    pub(in crate::session) async fn save_whole(&self) -> Result<SavedAnswer> {
        let (saved, reader) = (self.save().await, &mut *self.reader.lock().await);
        let (State::Open { source, .. }, mut rows) = (&mut reader.state, 0) else {
            return Ok(saved);
        };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = source.next().await? {
            reader.held.extend(Some(batch.clone()).filter(|it| it.num_rows() > 0));
            rows += batch.num_rows();
            if rows > MOST_RETURNED_ROWS || batch.get_array_memory_size() > 64 * MOST_RETURNED_BYTES
            {
                return Ok(saved);
            }
            let batch = SentBatch(batch);
            bytes += serde_json::to_vec(&batch).map_err(Error::internal)?.len();
            if bytes > MOST_RETURNED_BYTES {
                return Ok(saved);
            }
            batches.push(batch);
        }
        reader.is_drained = true;
        Ok(SavedAnswer { rest: Rest::Rows(batches), ..saved })
    }

    /// Whether it has been restored, and cannot go on, though running its statement again may succeed.
    pub async fn was_lost(&self) -> bool {
        let state = &self.reader.lock().await.state;
        matches!(state, State::Ended(Err(error)) if error.state == SqlState::SERIALIZATION_FAILURE)
    }
}

pub(super) fn lost_answer(detail: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the rows were lost with their coordinator")
        .with_detail(detail)
        .with_hint("Run the query again.")
}
