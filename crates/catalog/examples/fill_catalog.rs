//! Lists files that do not exist in a stored table, to measure a coordinator with a large catalog.
//!
//! `fill_catalog CATALOG TABLE FILES MIB_A_FILE KEYS DISKS [INVENTORY]`, while the cluster is stopped.
//!
//! The first column rises from 1 to `KEYS` over the files, every third rises too, and the others are
//! scattered. Each file has two copies, on neighbours among the disks 1 to `DISKS`, whose workers are
//! called `stand-in-1` and so on. `INVENTORY` gains a line for each copy: its disk, its id and its size.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use arrow::datatypes::Schema;
use itertools::Itertools;
use pivotwell_catalog::{Catalog, Change, Checked, Commit, Scope, Statistics};
use pivotwell_protocol::{
    Bytes, DiskId, EpochId, FieldId, File, FileId, Holder, Rows, Span, Stored, WriteId,
    neighbour_distances,
};
use pivotwell_runtime::zones;
use pivotwell_snapshot::{
    ColumnBounds, FileShape, RowGroup, SECTIONS_OF_A_STORED_FILE, WrittenFile,
};

const FILES_A_COMMIT: u64 = 20_000;
const THREADS: usize = 8;
const ROWS_A_GROUP: u64 = 1 << 18;
/// As in the freight data set's largest table.
const BYTES_A_GROUP: u64 = 17 * ROWS_A_GROUP;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [location, table, files, mib, keys, disks, inventory @ ..] = &arguments[..] else {
        return Err("give CATALOG TABLE FILES MIB_A_FILE KEYS DISKS [INVENTORY]".into());
    };
    let (files, keys, size): (u64, u64, _) =
        (files.parse()?, keys.parse()?, Bytes::mib(mib.parse()?));
    let inventory = inventory.first().map_or("/dev/null", String::as_str);
    let mut inventory =
        BufWriter::new(std::fs::File::options().create(true).append(true).open(inventory)?);
    let disks = Vec::from_iter((1..=disks.parse()?).map(|number| {
        let name = format!("stand-in-{number}");
        Arc::new(Holder { disk: DiskId(number), name, ..Holder::default() })
    }));
    let (catalog, epoch) = (Catalog::open(location)?, EpochId(rand::random()));
    catalog.open_epoch(epoch)?;
    catalog.manifest_store().note_disks(&disks, &[])?;
    let (table, groups) = (catalog.existing_table(table)?, (size.0 / BYTES_A_GROUP).max(1));
    let columns = bounded_columns(&table.definition.schema);
    let shape_of = |number: &u64| {
        let key = |group| u128::from(group) * u128::from(keys) / u128::from(files * groups) + 1;
        let own = number * groups..(number + 1) * groups;
        let own = own.map(|at: u64| row_group(&columns, key(at), key(at + 1)));
        FileShape::new(own, SECTIONS_OF_A_STORED_FILE)
    };
    for first in (0..files).step_by(FILES_A_COMMIT as usize) {
        let (write, mut written) = (WriteId { epoch, number: first }, Vec::new());
        let numbers = Vec::from_iter(first..files.min(first + FILES_A_COMMIT));
        let shapes = std::thread::scope(|scope| {
            let parts = numbers.chunks(numbers.len().div_ceil(THREADS));
            let threads =
                parts.map(|part| scope.spawn(move || part.iter().map(shape_of).collect_vec()));
            threads.collect_vec().into_iter().flat_map(|it| it.join().unwrap()).collect_vec()
        });
        for (number, shape) in numbers.into_iter().zip(shapes) {
            let (id, own) = (FileId { write, part: rand::random() }, number as usize);
            let distances = neighbour_distances(disks.len() - 1);
            let other = own + distances[id.part as usize % distances.len()];
            let holders = Vec::from([own, other].map(|at| disks[at % disks.len()].clone()));
            for holder in &holders {
                writeln!(inventory, "{} {id} {}", holder.disk.0, size.0)?;
            }
            let stored = Stored { id, checksum: rand::random(), holders, row_numbers: Vec::new() };
            written.push(WrittenFile {
                file: File { size, stored: Some(stored), ..File::default() },
                shape,
                ..WrittenFile::default()
            });
        }
        let rows: Rows = written.iter().map(WrittenFile::rows).sum();
        let grown = move |before: &Statistics| {
            let (rows, width) = (before.rows + rows, before.columns.iter().map(|it| it.width));
            let bytes = Bytes((rows.0 as f64 * width.sum::<f64>()) as u64);
            Statistics { rows, bytes, ..before.clone() }
        };
        let (transaction, shared) = (catalog.begin(Scope::Statement), written.iter().cloned());
        let append = Change::Append(table.clone());
        transaction.write(append, shared.map(Arc::new).collect(), grown, Default::default())?;
        let writes = vec![Checked { write, revision: catalog.revision() }];
        transaction.commit(&Commit {
            writes,
            term: None,
            files: [(table.id, written)].into(),
            ..Commit::default()
        })?;
    }
    catalog.close_silent_epochs(&catalog.signs_of_life()?)?;
    catalog.close();
    Ok(inventory.flush()?)
}

/// The position of each, and whether it is text.
fn bounded_columns(schema: &Schema) -> Vec<(u32, bool)> {
    let columns = (0..).zip(schema.fields());
    let bounded = columns.filter(|(_, it)| zones::key(it.name(), it.data_type()).is_some());
    bounded.map(|(at, field)| (at, field.data_type().is_string())).collect()
}

fn row_group(columns: &[(u32, bool)], first_key: u128, last_key: u128) -> RowGroup {
    let bounds = columns.iter().map(|&(at, is_text)| {
        let (least, most) = match at % 3 {
            0 => (first_key, last_key),
            _ => (rand::random_range(0..1000), rand::random_range(999_000..1_000_000)),
        };
        // Text has its bytes at the top of its ordinal, and a number has the top bit flipped.
        let ordinal = |value: u128| if is_text { value << 48 | 1 << 126 } else { value | 1 << 127 };
        let values = Span { least: ordinal(least), most: ordinal(most) };
        (FieldId(at + 1), ColumnBounds::nullable(values))
    });
    let decoded_size = Bytes(3 * BYTES_A_GROUP);
    RowGroup { rows: Rows(ROWS_A_GROUP), decoded_size, bounds: bounds.collect() }
}
