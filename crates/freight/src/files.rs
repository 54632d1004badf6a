//! Writes the data set as one folder of Parquet files a table.
//!
//! A file is named after its first row, so the parts never collide and the names sort by time. It
//! appears whole or not at all, and a folder never mixes the files of two data sets.

use std::fs;
use std::ops::Range;
use std::path::Path;

use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;

use crate::{Disorder, Error, Freight, Part, Table};

/// Says in the top folder which data set is there.
const RECIPE: &str = "recipe.txt";

/// A small table has several files too, so that the last ones can differ from the first.
const FILES_WANTED: u64 = 8;
const MOST_GROUPS_A_FILE: u64 = 8;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// One finished file.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub table: Table,
    pub rows: u64,
    pub bytes: u64,
}

impl Freight {
    /// Writes a part of every table under `folder`, on all cores, and reports each file as it is
    /// finished.
    pub fn write(
        &self,
        folder: &Path,
        part: Part,
        disorder: Disorder,
        report: impl Fn(Written) + Sync,
    ) -> Result<Vec<Written>, Error> {
        self.claim(folder, part, disorder)?;
        let files = Table::ALL.into_iter().flat_map(|table| self.files(table, part));
        let written = files.par_bridge().map(|(table, rows)| {
            let path = folder.join(table.name()).join(format!("{:014}.parquet", rows.start));
            let count = rows.end - rows.start;
            let bytes = publish(&path, |file| self.encode(table, rows, disorder, file))?;
            let written = Written { table, rows: count, bytes };
            report(written);
            Ok(written)
        });
        written.collect()
    }

    fn claim(&self, folder: &Path, part: Part, disorder: Disorder) -> Result<(), Error> {
        let mut recipe = format!("--scale {} --seed {} --parts {}", self.scale, self.seed, part.of);
        if disorder != Disorder::NONE {
            recipe += &format!(" --disorder {}", disorder.0);
        }
        // Another part writes its recipe before its tables, so look at the tables first.
        let table = Table::ALL.iter().map(|table| table.name()).find(|t| folder.join(t).exists());
        let found = match fs::read_to_string(folder.join(RECIPE)) {
            Ok(found) if found.trim() == recipe => return Ok(()),
            Ok(found) => Some(format!("made with {}", found.trim())),
            Err(_) => table,
        };
        if let Some(found) = found {
            return Err(Error::Occupied { folder: folder.display().to_string(), found });
        }
        let write = |file: &mut fs::File| Ok(std::io::Write::write_all(file, recipe.as_bytes())?);
        publish(&folder.join(RECIPE), write).map(drop)
    }

    fn files(&self, table: Table, part: Part) -> impl Iterator<Item = (Table, Range<u64>)> + use<> {
        let group = group_rows(table);
        let rows = (self.rows(table) / FILES_WANTED).clamp(group / 12, group * MOST_GROUPS_A_FILE);
        let rows = if rows > group { rows - rows % group } else { rows };
        let Range { start, end } = self.rows_of(table, part);
        (start..end).step_by(rows as usize).map(move |first| (table, first..end.min(first + rows)))
    }

    fn encode(
        &self,
        table: Table,
        rows: Range<u64>,
        disorder: Disorder,
        file: &mut fs::File,
    ) -> Result<(), Failure> {
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_max_row_group_row_count(Some(group_rows(table) as usize))
            .set_dictionary_page_size_limit(128 << 10)
            .build();
        let mut writer = ArrowWriter::try_new(file, self.schema(table), Some(properties))?;
        self.batches_at(table, rows, disorder).try_for_each(|batch| writer.write(&batch))?;
        writer.close()?;
        Ok(())
    }
}

fn group_rows(table: Table) -> u64 {
    if table == Table::Documents { 48 } else { 122_880 }
}

/// Fills a file under a hidden name, and then gives it its own. Returns its size.
fn publish(
    path: &Path,
    fill: impl FnOnce(&mut fs::File) -> Result<(), Failure>,
) -> Result<u64, Error> {
    let attempt = || {
        let folder = path.parent().ok_or("it is in no folder")?;
        fs::create_dir_all(folder)?;
        let create = |hidden: &Path| fs::File::create_new(hidden);
        let mut file = tempfile::Builder::new().make_in(folder, create)?;
        fill(file.as_file_mut())?;
        Ok(file.persist(path)?.metadata()?.len())
    };
    attempt().map_err(|source| Error::Write { path: path.display().to_string(), source })
}
