//! Walks the rows that a request asks of this store, for a local reader and a remote one alike.
//!
//! Every output is found, and its rows checked against the manifest's, before any row is yielded.
//! From then on the cursor holds the outputs, so a discard cannot cut it short.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use pivotwell_protocol::{AttemptId, ExchangeId, Failure, Selection, Size};
use pivotwell_runtime::bucket_hash::hash_to_buckets;
use pivotwell_runtime::hash::hash_rows;

use super::disk::DiskRun;
use super::merge::{BATCH, rewrite};
use super::packed::{Packed, Stretch};
use super::run::{Located, Run};
use super::store::{OutputStore, Place, RunList, StoredOutput};
use super::wire::{Request, broken};

/// Yields stretches of rows, some of them empty, in the order in which they are stored.
pub(super) struct Cursor {
    holder: String,
    /// The wanted columns, as they were written.
    schema: SchemaRef,
    /// Each member of a pack is listed by itself, and the pack counts as one.
    outputs: VecDeque<Wanted>,
    outputs_left: usize,
    /// These four say where the walk is in the first of `outputs`.
    runs: Option<Arc<RunList>>,
    next_run: usize,
    blocks: Option<(Arc<DiskRun>, File, Range<usize>)>,
    /// Each with whether it may have rows outside the selected buckets.
    found: VecDeque<(Stretch, bool)>,
}

struct Wanted {
    exchange: ExchangeId,
    attempt: AttemptId,
    output: Arc<StoredOutput>,
    selection: Selection,
    columns: Arc<[usize]>,
    /// It ends one of the outputs that were asked for.
    is_last: bool,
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
                let (output, Size { rows, .. }) = store
                    .get((request.query, attempt, exchange))
                    .ok_or_else(|| unreadable(format!("it has no output of {attempt}")))?;
                if rows != expected {
                    let reason = format!("it has {rows} rows of {attempt} and not {expected}");
                    return Err(unreadable(reason));
                }
                let written =
                    || output.schema.fields().iter().map(|it| it.name().clone()).collect();
                let names =
                    request.columns.as_ref().map_or_else(|| Cow::Owned(written()), Cow::Borrowed);
                let find = |it: &StoredOutput| -> Result<Arc<[usize]>, Failure> {
                    // A result may have two columns of one name.
                    match request.columns.is_none() && std::ptr::eq(it, &*output) {
                        true => Ok((0..names.len()).collect()),
                        false => names
                            .iter()
                            .map(|name| it.schema.index_of(name).map_err(broken))
                            .collect(),
                    }
                };
                for member in output.clone().with_members() {
                    let (selection, columns) = (part.selection.clone(), find(&member)?);
                    let is_last = Arc::ptr_eq(&member, &output);
                    outputs.push_back(Wanted {
                        exchange,
                        attempt,
                        output: member,
                        selection,
                        columns,
                        is_last,
                    });
                }
            }
        }
        let schema = match outputs.iter().find(|it| it.is_last) {
            Some(first) => first.output.schema.project(&first.columns).map_err(broken)?,
            None => Schema::empty(),
        };
        Ok(Self {
            holder: request.holder.clone(),
            schema: Arc::new(schema),
            outputs_left: outputs.iter().filter(|it| it.is_last).count(),
            outputs,
            runs: None,
            next_run: 0,
            blocks: None,
            found: VecDeque::new(),
        })
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// How many outputs have not been walked to their end.
    pub fn outputs_left(&self) -> usize {
        self.outputs_left
    }

    /// The next rows. At the end of each output it is `None` once.
    pub fn next_of_output(&mut self) -> Result<Option<Stretch>, Failure> {
        while !self.outputs.is_empty() {
            if let Some(rows) = self.step()? {
                return Ok(Some(rows));
            }
            (self.runs, self.next_run) = (None, 0);
            if self.outputs.pop_front().is_some_and(|it| it.is_last) {
                self.outputs_left -= 1;
                break;
            }
        }
        Ok(None)
    }

    /// The next rows of the first output, or `None` at its end.
    fn step(&mut self) -> Result<Option<Stretch>, Failure> {
        while self.found.is_empty() && self.find_more()? {}
        let Some((mut rest, has_others)) = self.found.pop_front() else { return Ok(None) };
        let wanted = &self.outputs[0];
        if !has_others && !matches!(wanted.selection, Selection::Shares { .. }) {
            return Ok(Some(rest));
        }
        rest.columns = (0..rest.packed().columns.len()).collect();
        let rows = rest.split_to(BATCH.fit(rest.rows.len(), |rows| rest.unpacked_bytes(rows)).0);
        if !rest.rows.is_empty() {
            self.found.push_front((rest, has_others));
        }
        rewrite(&[rows], |rows| Ok(wanted.sift(&rows, has_others)?)).map(Some).map_err(broken)
    }

    /// Looks in the next run or block of the first output. Returns false if there is none.
    fn find_more(&mut self) -> Result<bool, Failure> {
        let wanted @ Wanted { exchange, attempt, output, selection, .. } = &self.outputs[0];
        let unreadable = |cause: &dyn std::fmt::Display| Failure::Unreadable {
            exchange: *exchange,
            attempt: *attempt,
            holder: self.holder.clone(),
            reason: format!("its file is damaged: {cause}"),
        };
        let prefixes = &selection.buckets().prefixes;
        if let Some((run, file, blocks)) = &mut self.blocks
            && let Some(block) = blocks.next()
        {
            let pages = run.read(file, block, prefixes, &output.stored);
            for page in pages.map_err(|e| unreadable(&e))?.into_iter().map(Arc::new) {
                wanted.find_in(&page, page.clone(), &mut self.found).map_err(broken)?;
            }
            return Ok(true);
        }
        self.blocks = None;
        match self.runs.get_or_insert_with(|| output.runs()).next_run(&mut self.next_run, prefixes)
        {
            None => return Ok(false),
            Some(Place::Memory(held)) => {
                wanted.find_in(&held.run, held.clone(), &mut self.found).map_err(broken)?
            }
            Some(Place::Disk(run)) => {
                let blocks = run.locate(selection);
                if !blocks.is_empty() {
                    let file = run.open().map_err(|e| unreadable(&e))?;
                    self.blocks = Some((run, file, blocks));
                }
            }
        }
        Ok(true)
    }
}

impl Wanted {
    /// Appends the stretches of `run`, which `source` keeps alive, that may have selected rows.
    fn find_in(
        &self,
        run: &Run,
        source: Arc<dyn AsRef<Packed> + Send + Sync>,
        found: &mut VecDeque<(Stretch, bool)>,
    ) -> datafusion::common::Result<()> {
        let Located { rows, certain } = run.locate(&self.selection, self.output.order.as_ref())?;
        let (before, after) = (rows.start..certain.start, certain.end..rows.end);
        for (rows, has_others) in [(before, true), (certain, false), (after, true)] {
            if !rows.is_empty() {
                let (source, columns) = (source.clone(), self.columns.clone());
                found.push_back((Stretch { source, columns, rows }, has_others));
            }
        }
        Ok(())
    }

    /// The wanted columns of the selected ones among `rows`, which have all stored columns.
    fn sift(
        &self,
        rows: &RecordBatch,
        has_others: bool,
    ) -> datafusion::common::Result<RecordBatch> {
        let (mut kept, mut hashes) = (vec![true; rows.num_rows()], Vec::new());
        if has_others {
            let buckets = self.selection.buckets();
            hash_to_buckets(rows.project(&self.output.keys)?.columns(), kept.len(), &mut hashes)?;
            kept.iter_mut().zip(&hashes).for_each(|(kept, &hash)| *kept = buckets.has_hash(hash));
        }
        if let Selection::Shares { shares, of, .. } = &self.selection {
            // A row's share depends on all its columns, and not on those that a reader wants.
            hash_rows(
                &rows.columns()[..self.output.schema.fields().len()],
                kept.len(),
                &mut hashes,
            )?;
            let share = |hash: &u64| (hash % u64::from(*of).max(1)) as u32;
            kept.iter_mut()
                .zip(&hashes)
                .for_each(|(kept, hash)| *kept &= shares.contains(&share(hash)));
        }
        Ok(filter_record_batch(&rows.project(&self.columns)?, &BooleanArray::from(kept))?)
    }
}

impl Iterator for Cursor {
    type Item = Result<Stretch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.outputs.is_empty() {
            if let Some(rows) = self.next_of_output().transpose() {
                return Some(rows);
            }
        }
        None
    }
}
