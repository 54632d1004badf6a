//! Times the tree of a large table: `cargo run --release --example large_table [FILES]`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use pivotwell_protocol::{Bytes, FieldId, FileId, Rows, Span};
use pivotwell_snapshot::{
    ColumnBounds, FileEntry, FileRecord, FileShape, FileSource, FileTree, Positions, RowGroup,
    RowNumbers, SECTIONS_OF_A_STORED_FILE, Wanted,
};

const GROUP_ROWS: u64 = 1 << 18;
const FILE_ROWS: u64 = 5 * GROUP_ROWS;

fn between(field: u32, least: u64, most: u64) -> (FieldId, ColumnBounds) {
    let ordinal = |number| u128::from(number) | 1 << 127;
    let values = Span { least: ordinal(least), most: ordinal(most) };
    (FieldId(field), ColumnBounds { values, may_have_null: false, may_have_nan: false })
}

/// Five row groups of twelve columns, of which the first three are ordered.
fn entry(number: u64) -> Arc<FileEntry> {
    let rows = number * FILE_ROWS..(number + 1) * FILE_ROWS;
    let groups = rows.clone().step_by(GROUP_ROWS as usize).map(|first| {
        let ordered = (0..3).map(|field| between(field, first, first + GROUP_ROWS - 1));
        let bounds = ordered.chain((3..12).map(|field| between(field, 0, 1 << 30))).collect();
        RowGroup { rows: Rows(GROUP_ROWS), decoded_size: Bytes::mib(12), bounds }
    });
    let id = FileId { part: number, ..FileId::default() };
    let shape = FileShape::new(groups, SECTIONS_OF_A_STORED_FILE);
    let record = FileRecord {
        start: rows.start.into(),
        row_numbers: RowNumbers::Runs(Box::new([rows])),
        ..FileRecord::new(FileSource::Stored { id, checksum: 0 }, Bytes::mib(22), shape)
    };
    Arc::new(FileEntry { record, added: number, ordinal: 0, deleted: None })
}

fn time<T>(name: &str, mut work: impl FnMut(u64) -> T) {
    let once = |turn| {
        let began = Instant::now();
        black_box(work(turn));
        began.elapsed()
    };
    let mut times: Vec<_> = (0..1000).map(once).collect();
    times.sort();
    println!("{name}: median {:?}, 99th percentile {:?}", times[500], times[990]);
}

fn main() {
    let files = std::env::args().nth(1).map_or(3_600_000, |it| it.parse().expect("a number"));
    let entries: Vec<_> = (0..files).map(entry).collect();
    let began = Instant::now();
    let tree = FileTree::from_iter(entries);
    println!("building the tree of {files} files: {:?}", began.elapsed());
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));
    let all = Positions::from(tree.positions());
    let row = |turn| all.len() / 1000 * turn;
    let lookup =
        |field, value| tree.sift(&all, &Wanted::from_iter([between(field, value, value)]), 2048);
    time("adding a file", |turn| tree.apply(&[], vec![entry(files + turn)]));
    time("finding a position", |turn| {
        tree.pieces(std::iter::once(row(turn)..row(turn) + 1)).count()
    });
    time("a lookup in an ordered column", |turn| lookup(2, row(turn) + all.len() / 2000));
    time("giving up on a scattered column", |turn| lookup(11, turn));
}
