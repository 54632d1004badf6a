//! The files that a stand-in says it has written, for a task of a load of generated rows.
//!
//! The coordinator has cut the load and chosen each slice's disk, so the files are as many as real ones
//! would be, and lie where those would. No row is out of order, so there are no files of strays.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use datafusion::arrow::datatypes::Schema;
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_protocol::{
    Bytes, DiskId, FieldId, File, FileId, Piece, Rows, Stored, Stripe, TableTarget, Task, around,
};
use pivotwell_runtime::zones;
use pivotwell_snapshot::{
    ColumnBounds, FileShape, PackedBounds, RowGroup, SECTIONS_OF_A_STORED_FILE, WrittenFile,
};

use crate::tables::{FullTable, numbers};

const ROWS_A_GROUP: u64 = 1 << 18;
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
