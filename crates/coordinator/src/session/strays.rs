//! Sorts the strays of a write before it commits.
//!
//! Each task of a write sets its out-of-order rows apart in a small file, whose keys come from all over
//! the table. Every lookup would have to read all of those. Sorted together, they are a second ordered
//! run of the table, in which bounds find a key as they do in the first.

use std::slice::from_ref;
use std::time::Duration;

use itertools::Itertools;
use pivotwell_catalog::{Layout, TableDefinition};
use pivotwell_protocol::{
    Error, FieldId, FileSite, KeyEdge, Result, RowOrder, Rows, SqlState, Stripe, Totals,
};
use pivotwell_snapshot::{FileTree, WrittenFile};
use pivotwell_sql::tables::file_schema;

use super::history::{AUTHOR, Record};
use super::writes::Writer;
use crate::storage::{Write, lost_file};

/// Only an edge ends a smaller row group.
const FEWEST_GROUP_ROWS: u64 = 2048;
/// Each worker of the sort is sent them all, in about five bytes each.
const MOST_EDGES: usize = 1 << 15;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl Writer {
    /// Returns `files` with sorted files in the place of those of strays. If the sort fails, the write
    /// keeps the files that it has, which hold the same rows.
    pub(super) async fn sort_strays(
        &self,
        write: &Write,
        table: &TableDefinition,
        layout: &Layout,
        files: Vec<WrittenFile>,
    ) -> Result<Vec<WrittenFile>> {
        let (mut strays, mut files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| file.strays_of.is_some());
        if let Some(field) = commonest_key(&strays)
            && (strays.len() > 1 || rows_in(&strays).0 > FEWEST_GROUP_ROWS)
        {
            let order = order_beside(&files, field, rows_in(&strays));
            let sorting = self.write_sorted(write, (table, layout), &strays, field, order);
            match self.plan(sorting).await {
                Ok(sorted) => strays = sorted,
                Err(error) if error.state == SqlState::QUERY_CANCELED => return Err(error),
                Err(error) => tracing::warn!(%error, "a write's strays could not be sorted"),
            }
        }
        files.extend(strays);
        Ok(files)
    }

    async fn write_sorted(
        &self,
        write: &Write,
        (table, layout): (&TableDefinition, &Layout),
        strays: &[WrittenFile],
        field: FieldId,
        order: RowOrder,
    ) -> Result<Vec<WrittenFile>> {
        let text = format!("-- sort {} out-of-order rows of {}", rows_in(strays), table.name);
        let writer = Writer {
            engine: self.engine.clone(),
            tables: self.tables.clone(),
            record: Record::begin(&self.engine, AUTHOR, AUTHOR, &text, false).await?,
            user: self.user.clone(),
            settings: self.settings.clone(),
            interrupt: self.interrupt.clone(),
            limit: None,
        };
        let target = write.target(order);
        let (tables, table, layout, files) =
            (self.tables.clone(), table.clone(), layout.clone(), strays.to_vec());
        let planning = self.engine.threads.run(async move {
            let schema = file_schema(&table.schema, &layout);
            tables.sorted_rows_of(table, &layout, files, field).await?.writing(
                target,
                schema,
                None,
                Vec::new(),
            )
        });
        let mut totals = Totals::default();
        let sorting = async {
            let hold = |file: &WrittenFile| write.hold(from_ref(file));
            let sorted = writer.files_of(planning.await?, &mut totals, hold).await?;
            match rows_in(&sorted) == rows_in(strays) {
                true => Ok(sorted),
                false => Err(Error::internal("sorting has changed the number of strays")),
            }
        };
        // A query waits ten minutes for a silent holder, and a write should not.
        let out_of_reach = async {
            while write.can_reach(strays) {
                tokio::time::sleep(LOOK_INTERVAL).await;
            }
        };
        let sorted = tokio::select! {
            sorted = sorting => sorted,
            () = out_of_reach => Err(lost_file()),
        };
        let _ = writer.record.end(totals, sorted.as_ref().err()).await;
        sorted
    }
}

/// Sorted `strays` get a row group for each section of the `ordinary` files, on the same disk. Of a
/// very large write, only the files' first sections make an edge.
fn order_beside(ordinary: &[WrittenFile], field: FieldId, strays: Rows) -> RowOrder {
    let sections: usize = ordinary.iter().map(|file| file.shape.sections().count()).sum();
    let usual_rows = strays.0 / sections.max(1) as u64;
    let (edges_a_file, group_rows) =
        if sections <= MOST_EDGES { (usize::MAX, 4 * usual_rows) } else { (1, usual_rows) };
    let mut starts = Vec::new();
    for file in ordinary.iter().step_by((ordinary.len() / MOST_EDGES).max(1)) {
        let first = file.file.stored.iter().flat_map(|stored| &stored.holders).next();
        let prefix = file.place.stripe.map(Stripe::prefix);
        let site = first.map(|holder| FileSite { first_holder: holder.disk, prefix });
        for section in file.shape.sections().take(edges_a_file) {
            starts
                .extend(file.shape.spans_in(&section, field).last().map(|span| (span.least, site)));
        }
    }
    starts.sort_by_key(|start| start.0);
    let mut last = (0, None);
    let edges = starts.into_iter().map(|(key, site)| {
        let disk = site.map(|site| site.first_holder);
        let (last_key, last_disk) = std::mem::replace(&mut last, (key, disk));
        KeyEdge { step: key - last_key, site: site.filter(|_| disk != last_disk) }
    });
    let group_rows = group_rows.max(FEWEST_GROUP_ROWS) as usize;
    RowOrder::SortedStrays { field, group_rows, edges: edges.collect() }
}

/// A compaction keeps the order of its rows, by which they keep their numbers and their deletions. A file
/// of strays that is written again stays one, with row groups as small as it had.
pub(super) fn order_of_compaction(merged: &FileTree) -> RowOrder {
    let all = merged.summary();
    let field = merged.iter().exactly_one().ok().and_then(|only| only.record.strays_of);
    let group_rows = all.rows.0.div_ceil(all.row_groups.max(1)) as usize;
    field.map_or(RowOrder::Kept, |field| RowOrder::SortedStrays {
        field,
        group_rows,
        edges: [].into(),
    })
}

fn rows_in(files: &[WrittenFile]) -> Rows {
    files.iter().map(WrittenFile::rows).sum()
}

/// Tasks may have judged their rows by different columns. This is the one for the most rows.
fn commonest_key(strays: &[WrittenFile]) -> Option<FieldId> {
    let by_key = strays.iter().map(|file| (file.strays_of, file.rows().0)).into_grouping_map();
    by_key.sum().into_iter().max_by_key(|&(key, rows)| (rows, key))?.0
}
