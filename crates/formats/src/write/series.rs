//! Decides where a task's files end, and the row groups of sorted strays.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use pivotwell_protocol::{Failure, FieldId, FileSite, RowOrder};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::pace::Pace;
use pivotwell_runtime::zones::{signed, signed_ordinals};
use pivotwell_snapshot::{SECTIONS_OF_A_STRAY_FILE, WrittenFile};

use super::encodings::FirstRows;
use super::partitions::{MOST_PARTITIONS_OF_A_SLICE, Partition, runs, too_many_files};
use super::shape::bounded_columns;
use super::{
    Destination, LARGEST_FILE_BYTES, LARGEST_FOOTER_BYTES, ROW_GROUP_ROWS, Writer, size_of_pool,
};
use crate::csv::Print;

/// A row group or a file with fewer strays goes on past an edge.
const FEWEST_STRAYS: usize = 256;

/// Files that are written one after another, each until it is full.
pub(super) struct FileSeries<'a> {
    destination: &'a dyn Destination,
    print: Print,
    reservation: MemoryReservation,
    pool_bytes: usize,
    group_rows: usize,
    strays_of: Option<FieldId>,
    /// Those that the keys have yet to reach, by their signed ordinals.
    edges: VecDeque<(i128, Option<FileSite>)>,
    rows_since_edge: usize,
    /// Where the next rows belong, and where the open file does.
    site: Option<FileSite>,
    open_site: Option<FileSite>,
    open: Option<Writer>,
    /// That of the open file.
    partition: Partition,
    pub written: Vec<WrittenFile>,
    pace: Pace,
}

impl<'a> FileSeries<'a> {
    pub fn new(destination: &'a dyn Destination, print: Print, pool: &Arc<dyn MemoryPool>) -> Self {
        let (strays_of, group_rows, edges) = match destination.row_order() {
            RowOrder::SortedStrays { field, group_rows, edges } => {
                (Some(*field), *group_rows, &edges[..])
            }
            RowOrder::Kept | RowOrder::StraysApart => (None, ROW_GROUP_ROWS, &[][..]),
        };
        let edges = edges.iter().scan(0, |ordinal, edge| {
            *ordinal += edge.step;
            Some((signed(*ordinal), edge.site))
        });
        Self {
            destination,
            print,
            reservation: MemoryConsumer::new("writing a file").with_can_spill(true).register(pool),
            pool_bytes: size_of_pool(pool.as_ref()),
            group_rows: group_rows.clamp(1, ROW_GROUP_ROWS),
            strays_of,
            edges: edges.collect(),
            rows_since_edge: 0,
            site: None,
            open_site: None,
            open: None,
            partition: Partition::default(),
            written: Vec::new(),
            pace: Pace::new(),
        }
    }

    pub fn of_strays(self, key: FieldId) -> Self {
        Self { strays_of: Some(key), ..self }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// After batches that `are_last`, all files are published. The rows keep their order.
    pub async fn write(&mut self, batches: Vec<RecordBatch>, are_last: bool) -> Result<()> {
        if !self.destination.partition_keys().is_empty() {
            return self.write_partitions(batches, are_last).await;
        }
        let are_all = are_last && batches.len() == 1 && self.edges.is_empty();
        for batch in batches {
            let mut start = 0;
            for (row, site) in self.take_edges_in(&batch)? {
                self.append(batch.slice(start, row - start), are_all).await?;
                (start, self.site) = (row, site.or(self.site));
                self.pass_edge().await?;
            }
            self.append(batch.slice(start, batch.num_rows() - start), are_all).await?;
            self.pace.tick().await;
        }
        if are_last { self.end_file().await } else { Ok(()) }
    }

    async fn write_partitions(&mut self, batches: Vec<RecordBatch>, are_last: bool) -> Result<()> {
        for batch in batches {
            for (partition, rows) in runs(&batch, self.destination.partition_keys(), self.print)? {
                if partition != self.partition {
                    self.end_file().await?;
                    self.partition = partition;
                }
                if self.written.len() >= MOST_PARTITIONS_OF_A_SLICE {
                    return Err(raise(Failure::Query(too_many_files())));
                }
                self.append(rows, false).await?;
                self.pace.tick().await;
            }
        }
        if are_last { self.end_file().await } else { Ok(()) }
    }

    /// The edges that the keys of `batch` reach, each with its first row at or beyond it.
    fn take_edges_in(&mut self, batch: &RecordBatch) -> Result<Vec<(usize, Option<FileSite>)>> {
        let Some(field) = self.strays_of.filter(|_| !self.edges.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut reached = Vec::new();
        if let Some((at, ..)) = bounded_columns(batch.schema_ref()).find(|it| it.1 == field) {
            let keys = signed_ordinals(batch.column(at))?;
            for row in (0..keys.len()).filter(|&row| keys.is_valid(row)) {
                while let Some((_, site)) =
                    self.edges.pop_front_if(|edge| edge.0 <= keys.value(row))
                {
                    reached.push((row, site));
                }
            }
        }
        Ok(reached)
    }

    async fn pass_edge(&mut self) -> Result<()> {
        let Some(writer) = self.open.as_mut().filter(|_| self.rows_since_edge >= FEWEST_STRAYS)
        else {
            return Ok(());
        };
        self.rows_since_edge = 0;
        if self.site == self.open_site { writer.end_row_group() } else { self.end_file().await }
    }

    async fn append(&mut self, batch: RecordBatch, are_all: bool) -> Result<()> {
        let Self { destination, print, pool_bytes, group_rows, site, .. } = *self;
        let writer = match &mut self.open {
            _ if batch.num_rows() == 0 => return Ok(()),
            Some(writer) => writer,
            none => {
                let draft =
                    site.map_or_else(|| destination.create(), |it| destination.create_at(it))?;
                let first = FirstRows { rows: &batch, are_all, pool_bytes, group_rows };
                self.open_site = site;
                none.insert(Writer::begin_for(draft, first, destination.csv(), print)?)
            }
        };
        writer.append(&batch, &self.reservation)?;
        self.rows_since_edge += batch.num_rows();
        // Each row group of strays is to have a section, and the next batch may add several.
        let groups = writer.row_groups() + 2 + batch.num_rows().div_ceil(group_rows);
        let is_full = writer.bytes_written() >= LARGEST_FILE_BYTES
            || writer.footer_bytes() >= LARGEST_FOOTER_BYTES
            || self.strays_of.is_some() && groups > SECTIONS_OF_A_STRAY_FILE;
        if is_full { self.end_file().await } else { Ok(()) }
    }

    async fn end_file(&mut self) -> Result<()> {
        if let Some(writer) = self.open.take() {
            let (strays_of, place) = (self.strays_of, self.destination.place());
            let mut file = writer.finish(&self.reservation).await?;
            file.file.constants = self.partition.clone();
            self.written.push(WrittenFile { strays_of, place, ..file });
        }
        Ok(())
    }
}
