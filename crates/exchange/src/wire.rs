//! What a reader asks of a holder, and how the answer is proved whole.
//!
//! ```text
//!   Request ->
//!           <- Begin              the columns as they were written
//!           <- Page, Page, ...    stretches of rows, from all the outputs
//!           <- End or Failed
//! ```
//!
//! Frames are numbered through their checksums. Only an `End` whose count agrees with the pages
//! ends a reply well: a stream that merely stops has failed.
//!
//! The outputs are sent one after another. Where it can, a page ends with an output and says so. Only
//! there may a reader turn to another holder for the rest, since two attempts order their rows
//! differently.

use std::collections::VecDeque;
use std::fmt::Display;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Bytes, Error, ExchangeId, Failure, Output, QueryId, Rows, Selection,
};
use serde::{Deserialize, Serialize};

use super::cursor::Cursor;
use super::flat;
use super::frame::Frame;
use super::merge::{BATCH, Merger, without_overhead};
use super::packed::Stretch;
use super::page;
use super::store::OutputStore;
use super::unpack::unpack;

/// The largest result that travels with its attempt's report.
const INLINE_RESULT: Bytes = Bytes::kib(256);

/// All that one reader needs from one holder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The address that it is sent to.
    pub holder: String,
    pub query: QueryId,
    /// By name. `None` is every column, in the order written.
    pub columns: Option<Vec<String>>,
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub exchange: ExchangeId,
    pub selection: Selection,
    /// Each with all of its rows, as the ledger has them.
    pub outputs: Vec<(AttemptId, Rows)>,
}

impl Request {
    /// Every row and column of one output.
    pub fn whole(
        holder: &str,
        query: QueryId,
        attempt: AttemptId,
        exchange: ExchangeId,
        rows: Rows,
    ) -> Self {
        let selection = Selection::Buckets(ALL_BUCKETS);
        let parts = vec![Part { exchange, selection, outputs: vec![(attempt, rows)] }];
        Self { holder: holder.into(), query, columns: None, parts }
    }

    /// Blames the holder for trouble that concerns no exchange more than another.
    pub fn unreadable(&self, reason: impl Display) -> Failure {
        let first = self.parts.first().and_then(|it| Some((it.exchange, it.outputs.first()?.0)));
        let ((exchange, attempt), holder) = (first.unwrap_or_default(), self.holder.clone());
        Failure::Unreadable { exchange, attempt, holder, reason: reason.to_string() }
    }

    /// The rows of all the outputs, selected or not.
    pub(super) fn most_rows(&self) -> Rows {
        self.parts.iter().flat_map(|part| &part.outputs).map(|&(_, rows)| rows).sum()
    }

    /// How many rows the reply must have, if the manifest alone can tell.
    fn exact_rows(&self) -> Option<Rows> {
        let all = [Selection::Buckets(ALL_BUCKETS), Selection::Keys { from: None, to: None }];
        self.parts.iter().all(|part| all.contains(&part.selection)).then(|| self.most_rows())
    }
}

/// No other attempt would do better.
pub(super) fn broken(cause: impl Display) -> Failure {
    Failure::Query(Error::internal(cause))
}

#[derive(Serialize, Deserialize)]
enum Note {
    Begin,
    /// Last comes how many outputs are left, unless the page ends in the middle of one.
    Page(Rows, Option<usize>),
    End(Rows),
    Failed(Failure),
}

/// The frames that answer a request. Making one takes CPU time, and may block on the disk.
pub struct Reply {
    state: Sending,
    merger: Merger,
    frames: u64,
    rows: Rows,
    /// The last page ended in the middle of an output.
    is_in_output: bool,
}

enum Sending {
    Unopened(OutputStore, Request),
    Pages(Box<Cursor>),
    Done,
}

impl OutputStore {
    /// Does no work until its first frame is asked for.
    pub fn reply(&self, request: Request) -> Reply {
        let state = Sending::Unopened(self.clone(), request);
        Reply { state, merger: Merger::for_pages(), frames: 0, rows: Rows(0), is_in_output: false }
    }

    /// The whole reply that the coordinator would fetch, if this finished result is small.
    pub fn inline_result(
        &self,
        query: QueryId,
        attempt: AttemptId,
        output: &Output,
    ) -> Option<bytes::Bytes> {
        if output.size.rows == Rows(0) || output.size.bytes > INLINE_RESULT {
            return None;
        }
        let mut bytes = Vec::new();
        let request = Request::whole("", query, attempt, output.exchange, output.size.rows);
        let mut reply = self.reply(request);
        while let Some(frame) = reply.advance().ok()? {
            frame.write_to(&mut bytes).ok()?;
            reply.frames += 1;
        }
        Some(bytes.into())
    }
}

impl Reply {
    fn advance(&mut self) -> Result<Option<Frame>, Failure> {
        let frame = match &mut self.state {
            Sending::Unopened(store, request) => {
                let cursor = Cursor::open(store, request)?;
                let frame = Frame::of_schema(self.frames, &Note::Begin, cursor.schema());
                self.state = Sending::Pages(Box::new(cursor));
                frame
            }
            Sending::Pages(cursor) => {
                let (group, left) = loop {
                    if let Some(group) = self.merger.pop().map_err(broken)? {
                        break (Some(group), None);
                    }
                    if let Some(rows) = cursor.next_of_output()? {
                        self.merger.push([rows]);
                    } else if cursor.outputs_left() == 0 {
                        break (self.merger.rest(), Some(0));
                    } else if (self.is_in_output || self.merger.is_half_full())
                        && let Some(group) = self.merger.rest()
                    {
                        break (Some(group), Some(cursor.outputs_left()));
                    }
                };
                self.is_in_output = left.is_none();
                let Some(group) = group else {
                    self.state = Sending::Done;
                    let end = Frame::of_note(self.frames, &Note::End(self.rows));
                    return end.map(Some).map_err(broken);
                };
                let rows = Rows(group.iter().map(|stretch| stretch.rows.len() as u64).sum());
                self.rows += rows;
                let group = without_overhead(group).map_err(broken)?;
                page::write(self.frames, &Note::Page(rows, left), &group)
            }
            Sending::Done => return Ok(None),
        };
        frame.map(Some).map_err(broken)
    }
}

impl Iterator for Reply {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        let frame = self.advance().unwrap_or_else(|failure| {
            self.state = Sending::Done;
            Frame::of_note(self.frames, &Note::Failed(failure)).ok()
        });
        self.frames += 1;
        frame
    }
}

/// Verifies the frames of one reply, in order.
pub struct Receiver {
    request: Request,
    frames: u64,
    rows: Rows,
    /// The flat types of the columns.
    schema: Option<SchemaRef>,
    ended: bool,
    /// How many outputs were left after the last page that ended with one, and whether a page has
    /// come since.
    outputs_left: usize,
    is_in_output: bool,
}

impl Receiver {
    pub fn new(request: Request) -> Self {
        let outputs_left = request.parts.iter().map(|part| part.outputs.len()).sum();
        let (frames, rows, schema, ended, is_in_output) = Default::default();
        Self { request, frames, rows, schema, ended, outputs_left, is_in_output }
    }

    /// The outputs that are not known to have arrived whole.
    pub(super) fn parts_left(&self) -> Vec<Part> {
        let (mut parts, mut left) = (self.request.parts.clone(), self.outputs_left);
        for Part { outputs, .. } in parts.iter_mut().rev() {
            outputs.drain(..outputs.len().saturating_sub(left));
            left -= outputs.len();
        }
        parts.retain(|part| !part.outputs.is_empty());
        parts
    }

    /// Whether some rows of the [`Self::parts_left`] have arrived.
    pub(super) fn is_in_output(&self) -> bool {
        self.is_in_output
    }

    pub fn request(&self) -> &Request {
        &self.request
    }

    /// Whether the reply has been proved whole.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    /// The failure of a reply whose frames stopped before it had ended.
    pub fn cut_short(&self) -> Failure {
        self.request.unreadable(format_args!("its reply stopped after {} rows", self.rows))
    }

    /// Verifies the next frame without decoding it, and returns how many rows it has.
    pub fn verify(&mut self, frame: &Frame) -> Result<Rows, Failure> {
        let note = frame.open(self.frames).map_err(|cause| self.request.unreadable(cause))?;
        self.frames += 1;
        match note {
            Note::Begin => self.schema = Some(flat::schema(&frame.schema().map_err(broken)?)),
            Note::Page(rows, left) => {
                self.outputs_left = left.unwrap_or(self.outputs_left);
                self.is_in_output = left.is_none();
                self.rows += rows;
                return Ok(rows);
            }
            Note::End(sent) => {
                let expected = self.request.exact_rows().unwrap_or(sent);
                if self.rows != sent || self.rows != expected {
                    let reason = format!("{} rows arrived and not {expected}", self.rows);
                    return Err(self.request.unreadable(reason));
                }
                self.ended = true;
            }
            Note::Failed(failure) => return Err(failure),
        }
        Ok(Rows(0))
    }

    /// Verifies the next frame, and returns its rows, still packed.
    pub(super) fn decode(&mut self, frame: &Frame) -> Result<Option<Vec<Stretch>>, Failure> {
        let rows = self.verify(frame)?;
        if rows == Rows(0) {
            return Ok(None);
        }
        let flat = self.schema.as_ref().ok_or_else(|| broken("a page before the schema"))?;
        let page = page::read(frame, flat).map_err(|cause| self.request.unreadable(cause))?;
        if page.iter().map(|stretch| stretch.rows as u64).sum::<u64>() != rows.0 {
            return Err(self.request.unreadable("a page has the wrong number of rows"));
        }
        Ok(Some(page.into_iter().map(Stretch::from).collect()))
    }
}

/// Turns the frames of a result into batches of flat types, keeping their order.
pub struct ResultDecoder {
    receiver: Receiver,
    pieces: VecDeque<RecordBatch>,
}

impl ResultDecoder {
    pub fn new(request: Request) -> Self {
        Self { receiver: Receiver::new(request), pieces: VecDeque::new() }
    }

    pub fn has_ended(&self) -> bool {
        self.receiver.has_ended()
    }

    pub fn push(&mut self, frame: &Frame) -> Result<(), Failure> {
        for stretch in self.receiver.decode(frame)?.into_iter().flatten() {
            let rows = match stretch.packed() {
                plain if plain.is_plain() => plain.to_plain(),
                packed => unpack(std::slice::from_ref(&stretch), &packed.schema),
            };
            self.pieces.extend(BATCH.cut(&rows.map_err(broken)?).map(|(rows, _)| rows));
        }
        Ok(())
    }

    /// `None` when it needs another frame.
    pub fn pop(&mut self) -> Option<RecordBatch> {
        self.pieces.pop_front()
    }
}
