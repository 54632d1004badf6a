//! The files that a stand-in says it has written, for a task of a load of generated rows.
//!
//! The coordinator has cut the load and chosen each slice's disk, so the files are as many as real ones
//! would be, and lie where those would. No row is out of order, so there are no files of strays.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::compute::{cast, max};
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_formats::write::summary::{PackedSummary, SAMPLE_ROWS, Summary};
use pivotwell_protocol::{
    Bytes, DiskId, FieldId, File, FileId, Piece, Rows, Stored, Stripe, TableTarget, Task, around,
};
use pivotwell_runtime::zones;
use pivotwell_snapshot::{
    ColumnBounds, FileShape, PackedBounds, RowGroup, SECTIONS_OF_A_STORED_FILE, WrittenFile,
};

use crate::flow::registers;
use crate::tables::{FullColumn, FullTable, numbers};

const ROWS_A_GROUP: u64 = 1 << 18;
const FINE_REGISTERS: usize = 4096;
const LARGEST_FILE_BYTES: f64 = (512 << 20) as f64;

pub fn written_files(
    task: &Task,
    own: DiskId,
    (target, schema): (&TableTarget, &Schema),
    table: &FullTable,
) -> Result<Vec<WrittenFile>> {
    let disks = task.disks.as_deref().unwrap_or_default();
    let first = disks.iter().find(|it| it.disk == task.home.unwrap_or(own)).or(disks.first());
    let (first, prefix) = (first.context("no disk")?, task.place.stripe.map(Stripe::prefix));
    let file_of = |rows: Range<u64>| {
        let random = rand::random();
        let id = FileId::new(target.write, prefix, random);
        let others = around(first, disks, prefix.map_or(random as usize, |_| id.turn()));
        let holders = std::iter::once(first.clone()).chain(others).take(target.copies).collect();
        let times = |bytes: f64| Bytes((bytes * (rows.end - rows.start) as f64).ceil() as u64);
        let stored = Stored { id, checksum: rand::random(), holders, row_numbers: Vec::new() };
        let (location, size) = (id.location(&target.table), times(table.bytes_a_row));
        let groups = in_parts(&rows, ROWS_A_GROUP).map(|rows| row_group(table, schema, rows));
        WrittenFile {
            file: File { location, size, stored: Some(stored), ..File::default() },
            shape: FileShape::new(groups, SECTIONS_OF_A_STORED_FILE),
            value_bytes: table.columns.iter().map(|it| times(it.width)).collect(),
            place: task.place,
            ..WrittenFile::default()
        }
    };
    let pieces = task.slice.pieces.iter().filter_map(|piece| match piece {
        Piece::Rows(piece) => Some(piece.positions()),
        Piece::Blocks(_) => None,
    });
    let most_rows = (LARGEST_FILE_BYTES / table.bytes_a_row) as u64;
    Ok(pieces.flat_map(|rows| in_parts(&rows, most_rows)).map(file_of).collect())
}

/// The task that writes a table's first row reports the summary of all, from which `ANALYZE` makes its
/// statistics.
pub fn summary(task: &Task, schema: &Schema, table: &FullTable) -> Result<Option<PackedSummary>> {
    let is_first = |piece: &Piece| matches!(piece, Piece::Rows(it) if it.positions().start == 0);
    let Some(thin) = table.sample.as_ref().filter(|_| task.slice.pieces.iter().any(is_first))
    else {
        return Ok(None);
    };
    let fields = schema.fields().iter().map(|it| it.as_ref().clone().with_nullable(true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let columns = thin.columns().iter().zip(&table.columns).zip(schema.fields());
    let columns =
        columns.map(|((thin, full), it)| Ok(cast(&stretched(thin, full)?, it.data_type())?));
    let mut summary = Summary::new(&schema, SAMPLE_ROWS)?;
    summary.observe(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)?;
    let times = table.rows as f64 / summary.rows.0.max(1) as f64;
    summary.rows = Rows(table.rows);
    for ((seed, column), full) in (0..).zip(&mut summary.columns).zip(&table.columns) {
        column.values = table.rows.min((column.values as f64 * times).round() as u64);
        column.long_bytes = (column.long_bytes as f64 * times) as u64;
        if full.distinct > 1.1 * column.distinct.estimate() {
            column.distinct = registers(FINE_REGISTERS, seed, full.distinct, full.distinct).into();
        }
    }
    Ok(Some(summary.pack()?))
}

/// Spreads thin integers over the `full` range.
fn stretched(thin: &ArrayRef, full: &FullColumn) -> Result<ArrayRef> {
    let Some((least, most)) = full.range.filter(|_| thin.data_type().is_integer()) else {
        return Ok(thin.clone());
    };
    let thin = cast(thin, &DataType::Int64)?;
    let thin = thin.as_primitive::<Int64Type>();
    let above = |value: i64| value as f64 - least as f64;
    let times = above(most) / above(max(thin).unwrap_or(most)).max(1.0);
    Ok(Arc::new(thin.unary::<_, Int64Type>(|it| least.saturating_add((above(it) * times) as i64))))
}

/// The copies of a file, as its holders list them.
pub fn copies(file: &WrittenFile) -> impl Iterator<Item = (DiskId, FileId, Bytes)> {
    let (stored, size) = (file.file.stored.iter(), file.file.size);
    stored.flat_map(move |it| {
        it.holders.iter().map(Arc::as_ref).map(move |on| (on.disk, it.id, size))
    })
}

fn in_parts(rows: &Range<u64>, most: u64) -> impl Iterator<Item = Range<u64>> + use<> {
    let end = rows.end;
    rows.clone().step_by(most as usize).map(move |start| start..end.min(start + most))
}

fn row_group(table: &FullTable, schema: &Schema, rows: Range<u64>) -> RowGroup {
    let columns = schema.fields().iter().zip(&table.columns).filter_map(|(field, column)| {
        zones::key(field.name(), field.data_type())?;
        Some((FieldId(field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()?), column))
    });
    let (columns, way) = (Vec::from_iter(columns.take(zones::MOST_COLUMNS)), table.way(&rows));
    let spans = |id| {
        let column = columns.iter().find(|it| it.0 == id && it.1.is_ordered())?.1;
        let hot = column.hot_in(&way).filter_map(|it| it.number).map(|it| numbers(it, it));
        Some(Vec::from_iter(hot.chain([column.span(&way)])))
    };
    let bounds = columns.iter().map(|&(id, column)| {
        let values = spans(id).into_iter().flatten().fold(column.span(&way), |a, b| a.and(b));
        (id, ColumnBounds { values, may_have_null: column.null_share > 0.0, may_have_nan: false })
    });
    let (rows, width) = (rows.end - rows.start, table.columns.iter().map(|it| it.width));
    RowGroup {
        rows: Rows(rows),
        decoded_size: Bytes((width.sum::<f64>() * rows as f64) as u64),
        bounds: PackedBounds::from_iter(bounds).with_gaps(spans),
    }
}
