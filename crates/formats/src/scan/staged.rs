//! Reads a row group that has too many columns for a page of each to be in memory at once.
//!
//! One column after another is decoded to a spill file, in batches of the same rows. The batches
//! are then read side by side, which takes only one batch's memory, and go to the row filter.

use std::io::{self, Read, Write};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, Bytes};
use datafusion::common::{Result, internal_datafusion_err, internal_err};

use super::Shape;
use super::columns::Columns;
use super::files::OpenFile;
use super::prune::Wanted;
use super::row_filter::RowFilter;
use super::row_group::Progress;
use super::row_list::UnreadRows;
use pivotwell_operators::join::shed_strings;
use pivotwell_operators::narrow_form::widen;
use pivotwell_runtime::batch::{batch_of, change_deeply};
use pivotwell_runtime::disk::SeekableSpill;

pub(super) struct StagedScan {
    wanted: Wanted,
    unstaged: Vec<usize>,
    staging: Option<Staging>,
    /// Each field that has been begun, and where in the file its batches start.
    starts: Vec<(usize, u64)>,
    file: Arc<SeekableSpill>,
    file_bytes: u64,
    /// One for each of `starts`, once all are in the file.
    readers: Vec<StreamReader<Cursor>>,
    unsifted: UnreadRows,
}

/// The field that is being decoded.
struct Staging {
    field: usize,
    schema: SchemaRef,
    columns: Columns,
    unread: UnreadRows,
    encoder: StreamWriter<Vec<u8>>,
}

impl StagedScan {
    pub fn new(wanted: Wanted, fields: Vec<usize>, shape: &Shape) -> Result<Self> {
        Ok(Self {
            unsifted: UnreadRows::of_selection(&wanted.rows),
            wanted,
            unstaged: fields,
            staging: None,
            starts: Vec::new(),
            file: Arc::new(SeekableSpill::new(&shape.disk, "a wide row group")?),
            file_bytes: 0,
            readers: Vec::new(),
        })
    }

    pub fn step(
        &mut self,
        file: &OpenFile,
        shape: &Shape,
        row_filter: &mut RowFilter,
    ) -> Result<Progress> {
        if self.unsifted.is_empty() {
            return Ok(Progress::Done);
        }
        if let Some(staging) = self.staging.take() {
            self.stage_a_batch(staging, file, shape)?;
        } else if let Some(field) = self.unstaged.pop() {
            let (columns, unread) = Columns::new(file, &self.wanted)?;
            let schema = Arc::new(shape.scan.fields.project(&[field])?);
            let encoder = StreamWriter::try_new(Vec::new(), &schema)?;
            self.starts.push((field, self.file_bytes));
            self.staging = Some(Staging { field, schema, columns, unread, encoder });
        } else {
            return self.sift_a_batch(shape, row_filter);
        }
        Ok(Progress::Working)
    }

    fn stage_a_batch(&mut self, mut own: Staging, file: &OpenFile, shape: &Shape) -> Result<()> {
        let rows = own.unread.take(shape.batch_rows);
        let values = own.columns.read(own.field, &rows, file, shape)?;
        let values = widen(&values, own.schema.field(0).data_type())?;
        // A view would take its whole page to disk with it.
        let values = change_deeply(&values, &|it| Ok::<_, ArrowError>(shed_strings(it, 1.1)))?;
        own.encoder.write(&batch_of(own.schema.clone(), vec![values], rows.len())?)?;

        let encoded = std::mem::take(own.encoder.get_mut());
        let Some(spill) = Arc::get_mut(&mut self.file) else {
            return internal_err!("a scan reads its spill file before it is complete");
        };
        spill.write_all(&encoded)?;
        spill.flush()?;
        self.file_bytes += encoded.len() as u64;
        self.staging = (!own.unread.is_empty()).then_some(own);
        Ok(())
    }

    fn sift_a_batch(&mut self, shape: &Shape, row_filter: &mut RowFilter) -> Result<Progress> {
        for &(_, position) in &self.starts[self.readers.len()..] {
            let cursor = Cursor { file: self.file.clone(), position, block: Bytes::new() };
            self.readers.push(StreamReader::try_new(cursor, None)?);
        }
        let rows = self.unsifted.take(shape.batch_rows).len();
        let mut columns: Vec<Option<ArrayRef>> = vec![None; shape.scan.fields.fields().len()];
        for (&(field, _), reader) in self.starts.iter().zip(&mut self.readers) {
            let batch = reader.next().transpose()?.filter(|batch| batch.num_rows() == rows);
            columns[field] = Some(batch.ok_or_else(lost)?.column(0).clone());
        }
        Ok(Progress::of(row_filter.filter_decoded(columns, rows, &shape.output)?))
    }
}

fn lost() -> datafusion::common::DataFusionError {
    internal_datafusion_err!("a scan lost its place")
}

struct Cursor {
    file: Arc<SeekableSpill>,
    /// Of the first byte after `block`.
    position: u64,
    block: Bytes,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.is_empty() && !buffer.is_empty() {
            self.block = self.file.read_at(self.position)?;
            self.position += self.block.len() as u64;
        }
        let count = self.block.len().min(buffer.len());
        self.block.copy_to_slice(&mut buffer[..count]);
        Ok(count)
    }
}
