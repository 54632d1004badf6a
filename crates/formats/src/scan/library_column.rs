//! Reads a column through the `parquet` crate's decoder, which takes every type and encoding.
//!
//! That decoder must be told all of its rows when it is made. So it decodes every wanted row from
//! the first one that is asked for, and the others are dropped afterwards.

use arrow::array::{ArrayRef, new_empty_array};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use datafusion::common::Result;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};

use super::files::OpenFile;
use super::row_list::{RowList, UnreadRows};
use super::splitter::SplitRowGroup;
use super::{LARGEST_VALUES_IN_POOL, Shape};
use pivotwell_operators::join::shed_strings;
use pivotwell_runtime::batch::change_deeply;

pub(super) struct LibraryColumn {
    reader: ParquetRecordBatchReader,
    unread: UnreadRows,
    batch_rows: usize,
    /// The batch that was decoded last.
    rows: RowList,
    values: ArrayRef,
}

impl LibraryColumn {
    /// The top-level column `root` of a row group.
    pub fn open(
        file: &OpenFile,
        row_group: usize,
        root: usize,
        unread: UnreadRows,
        shape: &Shape,
    ) -> parquet::errors::Result<Self> {
        let OpenFile { handle, footer, .. } = file;
        let (leaves, types) = (footer.parquet_schema(), Some(footer.schema().fields()));
        let levels =
            parquet_to_arrow_field_levels(leaves, ProjectionMask::roots(leaves, [root]), types)?;
        let pages = SplitRowGroup {
            handle,
            metadata: footer.metadata(),
            row_group,
            disk: &shape.disk,
            largest_value: shape.splits_pages.then_some(shape.pool_bytes / LARGEST_VALUES_IN_POOL),
            pool_bytes: shape.pool_bytes,
        };
        let rows = unread.to_selection(footer.metadata().row_group(row_group).num_rows() as usize);
        let (rows, batch_rows) =
            (Some(rows).filter(|rows| rows.skipped_row_count() > 0), shape.batch_rows);
        let reader =
            ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, batch_rows, rows)?;
        let (rows, values) = (RowList::Range(0..0), new_empty_array(&DataType::Null));
        Ok(Self { reader, unread, batch_rows, rows, values })
    }

    /// `wanted` is not empty. It is among the rows that this was opened for, and after all that were read.
    pub fn read(&mut self, wanted: &RowList, file: &OpenFile) -> Result<ArrayRef> {
        let (mut rest, mut parts) = (wanted.unmasked(), Vec::new());
        while rest.len() > 0 {
            let own = rest.split_before(self.rows.span().end);
            if own.len() == 0 {
                self.decode_a_batch(file)?;
                continue;
            }
            let part = self.rows.narrow(&self.values, &own)?;
            if own.len() == wanted.len() {
                return Ok(part);
            }
            // A few views from each of many batches would keep all of their pages in memory.
            parts.push(change_deeply(&part, &|it| Ok::<_, ArrowError>(shed_strings(it, 4.0)))?);
        }
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    fn decode_a_batch(&mut self, file: &OpenFile) -> Result<()> {
        self.rows = self.unread.take(self.batch_rows);
        self.values = new_empty_array(&DataType::Null);
        match file.handle.decode(|| self.reader.next().transpose())? {
            Some(batch) if batch.num_rows() == self.rows.len() && batch.num_rows() > 0 => {
                self.values = batch.column(0).clone();
                Ok(())
            }
            _ => Err(file.handle.undecodable("Its row counts contradict its pages.")),
        }
    }
}
