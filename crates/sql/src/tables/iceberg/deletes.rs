//! Reads delete files and deletion vectors into a bitmap of positions for each data file. The bitmaps travel with the
//! slices, so a delete file is read once and not by every task.

use std::collections::HashMap;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use iceberg::scan::{FileScanTask, FileScanTaskDeleteFile};
use iceberg::spec::{
    DataContentType, DataFileFormat, ManifestContentType, ManifestList, TableMetadata,
};
use iceberg::table::Table;
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use pivotwell_protocol::{Error, Result, SqlState};
use roaring::{MultiOps, RoaringTreemap};

use super::unreadable;
use crate::tables::access::Places;
use crate::tables::deletion_vector::{self, Outcome};
use crate::tables::reserve::Reserve;

pub const COMPACT: &str =
    "Compact the table, as with Spark's rewrite_data_files or Trino's optimize.";
const FILES_AT_ONCE: usize = 16;
const LARGEST_FILE: pivotwell_protocol::Bytes = pivotwell_protocol::Bytes::mib(1024);

/// By the location of the data file.
type Positions = HashMap<String, RoaringTreemap>;

/// The location of a delete file, and where in it a vector begins.
type Key = (String, Option<i64>);

pub struct Cache {
    known: Mutex<HashMap<Key, Positions>>,
    reserve: Reserve,
}

fn key(file: &FileScanTaskDeleteFile) -> Key {
    (file.file_path.clone(), file.content_offset)
}

pub fn check(file: &FileScanTaskDeleteFile) -> Result<()> {
    let what = match (file.file_type, file.file_format) {
        _ if file.key_metadata.is_some() => "encryption".to_owned(),
        (_, DataFileFormat::Parquet) => return Ok(()),
        (DataContentType::PositionDeletes, DataFileFormat::Puffin) => return Ok(()),
        (_, other) => format!("a delete file in the format {other}"),
    };
    Err(refusal(&what, &file.file_path))
}

/// An equality delete that was written with no partitioning applies to the files of every partitioning.
/// The crate overlooks that where the fields were dropped by making them void, as version 1 does.
pub async fn check_global(
    metadata: &TableMetadata,
    list: &ManifestList,
    table: &Table,
) -> Result<()> {
    let specs = metadata.partition_specs_iter();
    let void = specs.filter(|spec| spec.is_unpartitioned() && !spec.fields().is_empty());
    let void = void.map(|spec| spec.spec_id()).collect_vec();
    for file in list.entries() {
        if file.content != ManifestContentType::Deletes || !void.contains(&file.partition_spec_id) {
            continue;
        }
        let manifest = table.manifest_reader().read(file).await.map_err(unreadable)?;
        let mut live = manifest.entries().iter().filter(|entry| entry.is_alive());
        if let Some(found) = live.find(|it| it.content_type() == DataContentType::EqualityDeletes) {
            return Err(refusal("an equality delete under void partitions", found.file_path()));
        }
    }
    Ok(())
}

fn refusal(what: &str, location: &str) -> Error {
    Error::unsupported(what).with_detail(format!("See {location}.")).with_hint(COMPACT)
}

impl Cache {
    pub fn new(reserve: Reserve) -> Self {
        Self { known: Mutex::default(), reserve }
    }

    /// For each task, the rows that are deleted by their positions.
    pub async fn of(&self, tasks: &[FileScanTask], places: &Places) -> Result<Vec<RoaringTreemap>> {
        let files = tasks.iter().flat_map(FileScanTask::deletes).unique_by(|file| key(file));
        let files = files.filter(|file| file.file_type != DataContentType::EqualityDeletes);
        let unread = files.filter(|file| !self.known.lock().contains_key(&key(file))).cloned();
        let unread = unread.into_group_map_by(|file| file.file_path.clone());
        let reads =
            unread.into_iter().map(|(location, parts)| self.read(location, parts, places).boxed());
        let reads = reads.collect_vec();
        futures::stream::iter(reads).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        let known = self.known.lock();
        let deleted = tasks.iter().map(|task| {
            let files = task.deletes().iter().filter_map(|file| known.get(&key(file)));
            files.filter_map(|positions| positions.get(task.data_file_path())).union()
        });
        Ok(deleted.collect())
    }

    /// One file may hold the vectors of many data files.
    async fn read(
        &self,
        location: String,
        parts: Vec<FileScanTaskDeleteFile>,
        places: &Places,
    ) -> Result<()> {
        let bytes = places.read_whole(&location, LARGEST_FILE).await?;
        let size = bytes.len();
        let decode = move |part: &FileScanTaskDeleteFile| match part.file_format {
            DataFileFormat::Puffin => Ok((key(part), decode_vector(&bytes, part)?)),
            _ => Ok((key(part), decode(bytes.clone())?)),
        };
        let decoded =
            self.reserve.decode(&location, size, move || parts.iter().map(decode).collect());
        let decoded: Outcome<Vec<_>> = decoded.await?;
        let positions = decoded.map_err(|cause| {
            Error::new(SqlState::DATA_CORRUPTED, format!("{location} is not a valid delete file"))
                .with_detail(cause.to_string())
        })?;
        self.known.lock().extend(positions);
        Ok(())
    }
}

fn decode_vector(file: &[u8], part: &FileScanTaskDeleteFile) -> Outcome<Positions> {
    let (start, data_file) =
        part.content_offset.zip(part.referenced_data_file.clone()).ok_or("It lacks a vector.")?;
    Ok(Positions::from([(data_file, deletion_vector::decode_at(file, start as usize)?)]))
}

fn decode(bytes: Bytes) -> Outcome<Positions> {
    pivotwell_formats::scan::verify_pages(&bytes)?;
    let plain = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(bytes, plain)?;
    let mask = ProjectionMask::columns(builder.parquet_schema(), ["file_path", "pos"]);
    let mut positions = Positions::new();
    for batch in builder.with_projection(mask).build()? {
        let batch = batch?;
        let files = batch.column_by_name("file_path").and_then(|it| it.as_string_opt::<i32>());
        let rows = batch.column_by_name("pos").and_then(|it| it.as_primitive_opt::<Int64Type>());
        let (files, rows) = files.zip(rows).ok_or("It lacks the columns file_path and pos.")?;
        for (file, rows) in &files.iter().zip(rows.values()).chunk_by(|(file, _)| *file) {
            let deleted = positions.entry(file.unwrap_or_default().to_owned()).or_default();
            deleted.extend(rows.map(|(_, &row)| row as u64));
        }
    }
    Ok(positions)
}
