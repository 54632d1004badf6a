//! Walks the rows that a request asks of this store, for a local reader and a remote one alike.
//!
//! Every output is found, and its rows checked against the manifest's, before any row is yielded.
//! From then on the cursor holds the outputs, so a discard cannot cut it short.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use datafusion::common::Result;
use pivotwell_protocol::{AttemptId, Error, ExchangeId, Failure, Selection};

use super::disk::DiskRun;
use super::flat;
use super::merge::BATCH;
use super::packed::{Packed, unpack};
use super::run::{Run, share};
use super::store::{OutputStore, Place, StoredOutput};
use super::wire::{Request, broken};
use pivotwell_runtime::batch::{batch_of, cast_strictly};

/// Smaller stretches are unpacked together, since a batch for each would cost more than its rows.
const GATHERED_BYTES: usize = 16 << 10;
/// Each keeps a whole block or run alive meanwhile.
const MOST_GATHERED: usize = 32;

/// Some rows of a run in memory, or of a block that was read from disk.
type Stretch = (Arc<dyn Borrow<Run> + Send + Sync>, Range<usize>);

/// Yields stretches of flat rows, some of them empty, in the order in which they are stored.
pub(super) struct Cursor {
    holder: String,
    /// The wanted columns, as they were written.
    schema: SchemaRef,
    flat: SchemaRef,
    /// Any one of the outputs. All are packed alike.
    model: Option<Arc<StoredOutput>>,
    outputs: VecDeque<Wanted>,
    /// These four say where the walk is in the first of `outputs`.
    next_run: usize,
    blocks: Option<(Arc<DiskRun>, File, Range<usize>)>,
    unread: Option<Stretch>,
    unfiltered: Option<RecordBatch>,
}

struct Wanted {
    exchange: ExchangeId,
    attempt: AttemptId,
    output: Arc<StoredOutput>,
    selection: Selection,
    columns: Vec<usize>,
}

impl Cursor {
    pub fn open(store: &OutputStore, request: &Request) -> Result<Self, Failure> {
        let mut outputs = VecDeque::new();
        for part in &request.parts {
            let (exchange, holder) = (part.exchange, &request.holder);
            for &(attempt, expected) in &part.outputs {
                let unreadable = |reason| Failure::Unreadable {
                    exchange,
                    attempt,
                    holder: holder.clone(),
                    reason,
                };
                let (output, rows) = store
                    .get((request.query, attempt, exchange))
                    .ok_or_else(|| unreadable(format!("it has no output of {attempt}")))?;
                if rows != expected {
                    let reason = format!("it has {rows} rows of {attempt} and not {expected}");
                    return Err(unreadable(reason));
                }
                let columns = match &request.columns {
                    Some(names) => names.iter().map(|name| output.schema.index_of(name)).collect(),
                    None => Ok((0..output.schema.fields().len()).collect()),
                };
                let (selection, columns) = (part.selection.clone(), columns.map_err(broken)?);
                outputs.push_back(Wanted { exchange, attempt, output, selection, columns });
            }
        }
        let schema = match outputs.front() {
            Some(first) => first.output.schema.project(&first.columns).map_err(broken)?,
            None => Schema::empty(),
        };
        Ok(Self {
            holder: request.holder.clone(),
            flat: flat::schema(&schema),
            schema: Arc::new(schema),
            model: outputs.front().map(|first| Arc::clone(&first.output)),
            outputs,
            next_run: 0,
            blocks: None,
            unread: None,
            unfiltered: None,
        })
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Rows that it has yielded, as they are sent.
    pub fn pack(&self, rows: RecordBatch) -> Result<Packed, ArrowError> {
        match &self.model {
            Some(output) => output.pack(rows),
            None => Ok(Packed::plain(rows)),
        }
    }

    /// The next rows of the first output, or `None` at its end.
    fn step(&mut self) -> Result<Option<RecordBatch>, Failure> {
        let Selection::Shares { shares, of, .. } = self.outputs[0].selection.clone() else {
            return self.next_rows(self.outputs[0].columns.clone());
        };
        if self.unfiltered.is_none() {
            let all = 0..self.outputs[0].output.stored.fields().len();
            self.unfiltered = self.next_rows(all.collect())?;
        }
        let Some(rows) = self.unfiltered.take() else { return Ok(None) };
        let (count, _) = BATCH.fit(&rows, 0);
        let rest = rows.slice(count, rows.num_rows() - count);
        self.unfiltered = Some(rest).filter(|rest| rest.num_rows() > 0);
        let wanted = share(&rows.slice(0, count), &self.outputs[0].columns, &shares, of);
        wanted.map(Some).map_err(broken)
    }

    fn next_rows(&mut self, columns: Vec<usize>) -> Result<Option<RecordBatch>, Failure> {
        let stretches = self.gather()?;
        let stretches: Vec<_> =
            stretches.iter().map(|(run, rows)| (&(**run).borrow().rows, rows.clone())).collect();
        let schema = Arc::new(self.outputs[0].output.stored.project(&columns).map_err(broken)?);
        let rows =
            (!stretches.is_empty()).then(|| unpack(&stretches, columns.into_iter(), &schema));
        rows.transpose().map_err(broken)
    }

    /// One large stretch of the first output, or several small ones. None is empty.
    fn gather(&mut self) -> Result<Vec<Stretch>, Failure> {
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        while bytes < GATHERED_BYTES
            && stretches.len() < MOST_GATHERED
            && let Some((run, mut rows)) = self.next_stretch()?
        {
            let packed = &(*run).borrow().rows;
            if !packed.is_plain() && rows.len() > BATCH.rows {
                self.unread = Some((Arc::clone(&run), rows.start + BATCH.rows..rows.end));
                rows.end = rows.start + BATCH.rows;
            }
            let own = packed.unpacked_bytes(rows.clone());
            if own > GATHERED_BYTES && !stretches.is_empty() && self.unread.is_none() {
                self.unread = Some((run, rows));
                break;
            }
            bytes += own;
            stretches.extend((!rows.is_empty()).then_some((run, rows)));
        }
        Ok(stretches)
    }

    fn next_stretch(&mut self) -> Result<Option<Stretch>, Failure> {
        let Wanted { exchange, attempt, output, selection, .. } = &self.outputs[0];
        let unreadable = |cause: &dyn std::fmt::Display| Failure::Unreadable {
            exchange: *exchange,
            attempt: *attempt,
            holder: self.holder.clone(),
            reason: format!("its file is damaged: {cause}"),
        };
        if self.unread.is_some() {
            return Ok(self.unread.take());
        }
        let run: Arc<dyn Borrow<Run> + Send + Sync> = loop {
            if let Some((run, file, blocks)) = &mut self.blocks
                && let Some(block) = blocks.next()
            {
                break Arc::new(run.read(file, block, &output.stored).map_err(|e| unreadable(&e))?);
            }
            self.blocks = None;
            let place = output.runs.lock().get(self.next_run).cloned();
            self.next_run += 1;
            match place {
                None => return Ok(None),
                Some(Place::Memory(held)) => break held,
                Some(Place::Disk(run)) => {
                    let blocks = run.locate(selection);
                    if !blocks.is_empty() {
                        let file = run.open().map_err(|e| unreadable(&e))?;
                        self.blocks = Some((run, file, blocks));
                    }
                }
            }
        };
        let rows = (*run).borrow().locate(selection, output.order.as_ref()).map_err(broken)?;
        Ok(Some((run, rows)))
    }
}

impl Iterator for Cursor {
    type Item = Result<RecordBatch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.outputs.is_empty() {
            if let Some(rows) = self.step().transpose() {
                return Some(rows.and_then(|rows| conform(rows, &self.flat)));
            }
            self.outputs.pop_front();
            self.next_run = 0;
        }
        None
    }
}

/// Gives flat `rows` the schema `flat`. Only nested types may differ, as their field names do.
pub(super) fn conform(rows: RecordBatch, flat: &SchemaRef) -> Result<RecordBatch, Failure> {
    if rows.schema_ref() == flat {
        return Ok(rows);
    }
    let columns = rows.columns().iter().zip(flat.fields()).map(|(column, field)| {
        let (written, read) = (column.data_type(), field.data_type());
        if written != read && !(written.is_nested() && read.is_nested()) {
            let name = field.name();
            let message = format!("{name} was written as {written} and is read as {read}");
            return Err(Failure::Query(Error::internal(message)));
        }
        cast_strictly(column, read).map_err(broken)
    });
    batch_of(flat.clone(), columns.collect::<Result<_, _>>()?, rows.num_rows()).map_err(broken)
}
