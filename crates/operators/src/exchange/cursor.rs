//! Walks the rows that a request asks of this store, for a local reader and a remote one alike.
//!
//! Every output is found, and its rows checked against the manifest's, before any row is yielded.
//! From then on the cursor holds the outputs, so a discard cannot cut it short.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use pivotwell_protocol::{Error, ExchangeId, Failure, Selection};

use super::disk::DiskRun;
use super::flat;
use super::merge::BATCH;
use super::run::{Run, share};
use super::store::{OutputStore, Place, StoredOutput};
use super::wire::{Request, broken};

/// Yields stretches of flat rows, some of them empty, in the order in which they are stored.
pub(super) struct Cursor {
    holder: String,
    /// The wanted columns, as they were written.
    schema: SchemaRef,
    flat: SchemaRef,
    outputs: VecDeque<Wanted>,
    /// These three say where the walk is in the first of `outputs`.
    next_run: usize,
    blocks: Option<(Arc<DiskRun>, File, Range<usize>)>,
    unfiltered: Option<RecordBatch>,
}

struct Wanted {
    exchange: ExchangeId,
    output: Arc<StoredOutput>,
    selection: Selection,
    columns: Vec<usize>,
}

impl Cursor {
    pub fn open(store: &OutputStore, request: &Request) -> Result<Self, Failure> {
        let mut outputs = VecDeque::new();
        for part in &request.parts {
            let (exchange, holder) = (part.exchange, &request.holder);
            let unreadable =
                |reason| Failure::Unreadable { exchange, holder: holder.clone(), reason };
            for &(attempt, expected) in &part.outputs {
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
                outputs.push_back(Wanted { exchange, output, selection, columns });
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
            outputs,
            next_run: 0,
            blocks: None,
            unfiltered: None,
        })
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The next stretch of the first output, or `None` at its end.
    fn step(&mut self) -> Result<Option<RecordBatch>, Failure> {
        let wanted = &self.outputs[0];
        let unreadable = |cause: &dyn std::fmt::Display| Failure::Unreadable {
            exchange: wanted.exchange,
            holder: self.holder.clone(),
            reason: format!("its file is damaged: {cause}"),
        };
        loop {
            if let Some(rows) = self.unfiltered.take() {
                let (count, _) = BATCH.fit(&rows, 0);
                let rest = rows.slice(count, rows.num_rows() - count);
                self.unfiltered = Some(rest).filter(|rest| rest.num_rows() > 0);
                return wanted.narrow(&rows.slice(0, count)).map(Some).map_err(broken);
            }
            let rows = if let Some((run, file, blocks)) = &mut self.blocks {
                let Some(block) = blocks.next() else {
                    self.blocks = None;
                    continue;
                };
                // Buckets are found by the index alone, so no other column need be decoded.
                let only = matches!(wanted.selection, Selection::Buckets(_));
                let columns = only.then_some(wanted.columns.as_slice());
                let block = run.read(file, block, &wanted.output.stored, columns);
                let rows = wanted.stretch(&block.map_err(|e| unreadable(&e))?).map_err(broken)?;
                if only {
                    return Ok(Some(rows));
                }
                rows
            } else {
                let place = wanted.output.runs.lock().get(self.next_run).cloned();
                self.next_run += 1;
                match place {
                    None => return Ok(None),
                    Some(Place::Memory(held)) => wanted.stretch(&held.run).map_err(broken)?,
                    Some(Place::Disk(run)) => {
                        let blocks = run.locate(&wanted.selection);
                        if !blocks.is_empty() {
                            let file = run.open().map_err(|e| unreadable(&e))?;
                            self.blocks = Some((run, file, blocks));
                        }
                        continue;
                    }
                }
            };
            if !matches!(wanted.selection, Selection::Shares { .. }) {
                return wanted.narrow(&rows).map(Some).map_err(broken);
            }
            self.unfiltered = Some(rows);
        }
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

impl Wanted {
    fn stretch(&self, run: &Run) -> Result<RecordBatch> {
        let rows = run.locate(&self.selection, self.output.order.as_ref())?;
        Ok(run.rows.slice(rows.start, rows.len()))
    }

    /// From all stored columns of a stretch, the wanted ones of the wanted rows.
    fn narrow(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        match &self.selection {
            Selection::Shares { shares, of, .. } => share(rows, &self.columns, shares, *of),
            _ => Ok(rows.project(&self.columns)?),
        }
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
        flat::cast(column, read).map_err(broken)
    });
    flat::batch(flat, columns.collect::<Result<_, _>>()?, rows.num_rows()).map_err(broken)
}
