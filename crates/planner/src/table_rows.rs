//! Some of a table's rows, and what can be told of them in a bounded time.

use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::Bytes;
use pivotwell_snapshot::{FileEntry, FileTree, Positions, TableSnapshot};

/// What the list of one task's files may take of a worker, which decodes it outside any sandbox.
pub const LONGEST_ORDER: usize = 1 << 20;
/// A slice that only has to be quick reads at most so many rows.
pub const FIRST_ROWS: u64 = 16_384;
/// Any further files are taken to be like the table's average.
const FILES_MEASURED: usize = 1024;
const NODES_SEARCHED: usize = 1024;

/// Cloning it copies pointers.
#[derive(Clone, Debug)]
pub struct TableRows {
    table: Arc<TableSnapshot>,
    positions: Arc<Positions>,
}

/// About how much of a table some rows take up.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub files: usize,
    pub row_groups: usize,
    pub decoded_size: Bytes,
}

impl TableRows {
    pub fn all(table: &TableSnapshot) -> Self {
        Self {
            table: Arc::new(table.clone()),
            positions: Arc::new(table.files().positions().into()),
        }
    }

    /// Other rows of the same table.
    pub fn with(&self, positions: Positions) -> Self {
        Self { table: self.table.clone(), positions: Arc::new(positions) }
    }

    pub fn table(&self) -> &Arc<TableSnapshot> {
        &self.table
    }

    pub fn files(&self) -> &FileTree {
        self.table.files()
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    pub fn len(&self) -> u64 {
        self.positions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Whether they lie on the workers' disks.
    pub fn are_stored(&self) -> bool {
        let first = self.files().pieces(self.positions.ranges()).next();
        first.is_some_and(|piece| piece.entry.record.home != pivotwell_snapshot::Home::default())
    }

    /// Whether every read of them waits for an object store.
    pub fn are_far(&self) -> bool {
        let first = self.files().pieces(self.positions.ranges()).next();
        first.and_then(|piece| piece.entry.listed()).is_some_and(|file| file.is_far())
    }

    pub fn extent(&self) -> Extent {
        let (mut files, mut row_groups, mut bytes, mut rest) = (0.0, 0.0, 0.0, self.len());
        for piece in self.files().pieces(self.positions.ranges()).take(FILES_MEASURED) {
            let (shape, rows) =
                (&piece.entry.record.shape, piece.positions.end - piece.positions.start);
            let share = rows as f64 / shape.rows().0 as f64;
            files += 1.0;
            row_groups += (share * shape.row_groups() as f64).round().max(1.0);
            bytes += share * shape.decoded_size().0 as f64;
            rest -= rows;
        }
        let all = self.files().summary();
        let share = rest as f64 / all.rows.0.max(1) as f64;
        Extent {
            files: (files + share * all.files as f64).ceil() as usize,
            row_groups: (row_groups + share * all.row_groups as f64) as usize,
            decoded_size: Bytes((bytes + share * all.decoded_size.0 as f64) as u64),
        }
    }

    /// The positions of the table's files of strays, as far as a short search finds them.
    pub fn strays(&self) -> Positions {
        self.files().strays(NODES_SEARCHED)
    }

    /// Without the small ones of strays.
    pub fn row_groups_in_order(&self) -> usize {
        self.with(self.positions.without(&self.strays())).extent().row_groups
    }

    /// Of a row group near the start of the table. The small ones of strays come after the others.
    pub fn rows_a_row_group(&self) -> f64 {
        let all = self.files().summary();
        let group = file_and_row_group(self.files(), all.rows.0 / 8);
        let sampled = group.map_or(0, |[_, group]| group.end - group.start);
        sampled.max(all.rows.0 / all.row_groups.max(1)) as f64
    }

    pub fn fit_one_order(&self) -> bool {
        let mut pieces = self.files().pieces(self.positions.ranges());
        pieces.try_fold(LONGEST_ORDER, |room, it| room.checked_sub(order_bytes(it.entry))).is_some()
    }

    /// The first few of its rows in the row group that has its row number `row`.
    pub fn start_of_row_group(&self, row: u64) -> Positions {
        let group = self.positions.nth(row).and_then(|at| file_and_row_group(self.files(), at));
        let within = group.into_iter().flat_map(|[_, group]| self.positions.within(group));
        Positions::from_iter(within).first(FIRST_ROWS)
    }
}

/// The positions of the file and of the row group that have the row at `position`.
pub fn file_and_row_group(files: &FileTree, position: u64) -> Option<[Range<u64>; 2]> {
    let piece = files.pieces(once(position..position + 1)).next()?;
    let (shape, start) = (&piece.entry.record.shape, piece.file_position);
    let group = shape.row_groups_in(position - start..position - start + 1).next()?;
    Some([0..shape.rows().0, group].map(|rows| start + rows.start..start + rows.end))
}

/// About what a piece of this file adds to an order.
pub fn order_bytes(entry: &FileEntry) -> usize {
    const OF_A_PIECE: usize = 256;
    const OF_A_STORED_NAME: usize = 64;
    let named = entry.listed().map_or(OF_A_STORED_NAME, |file| {
        let constants =
            file.constants.iter().map(|it| it.0.len() + it.1.as_ref().map_or(0, String::len));
        file.location.len() + file.deleted.len() + constants.sum::<usize>()
    });
    OF_A_PIECE + named + entry.deleted.as_ref().map_or(0, |deleted| deleted.bitmap.len())
}
