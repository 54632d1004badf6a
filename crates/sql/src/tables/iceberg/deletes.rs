//! Reads delete files into a bitmap of positions for each data file. The bitmaps travel with the
//! slices, so a delete file is read once and not by every task.

use std::collections::HashMap;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use iceberg::scan::{FileScanTask, FileScanTaskDeleteFile};
use iceberg::spec::{DataContentType, DataFileFormat};
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use pivotwell_protocol::{Error, Result, SqlState};
use roaring::{MultiOps, RoaringTreemap};

use crate::tables::access::Places;

const FILES_AT_ONCE: usize = 16;

/// By the location of the data file.
type Positions = HashMap<String, RoaringTreemap>;

/// By the location of the delete file.
#[derive(Default)]
pub struct Cache(Mutex<HashMap<String, Positions>>);

pub fn check(file: &FileScanTaskDeleteFile) -> Result<()> {
    let what = match (file.file_type, file.file_format) {
        _ if file.key_metadata.is_some() => "encryption".to_owned(),
        (DataContentType::PositionDeletes, DataFileFormat::Parquet) => return Ok(()),
        (DataContentType::PositionDeletes, DataFileFormat::Puffin) => "a deletion vector".into(),
        (DataContentType::PositionDeletes, other) => format!("a delete file in the format {other}"),
        _ => "an equality delete".into(),
    };
    Err(Error::unsupported(what)
        .with_detail(format!("See {}.", file.file_path))
        .with_hint("Compact the table, as with Spark's rewrite_data_files or Trino's optimize."))
}

impl Cache {
    /// For each task, what [`File::deleted`](pivotwell_protocol::File::deleted) must be.
    pub async fn of(&self, tasks: &[FileScanTask], places: &Places) -> Result<Vec<Bytes>> {
        let files = tasks.iter().flat_map(FileScanTask::deletes).map(|file| &file.file_path);
        let unread = files.unique().filter(|location| !self.0.lock().contains_key(*location));
        let reads = unread.map(|location| self.read(location, places).boxed()).collect_vec();
        futures::stream::iter(reads).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        let known = self.0.lock();
        let deleted = tasks.iter().map(|task| {
            let files = task.deletes().iter().filter_map(|file| known.get(&file.file_path));
            let all = files.filter_map(|positions| positions.get(task.data_file_path())).union();
            let mut bitmap = Vec::new();
            if !all.is_empty() {
                all.serialize_into(&mut bitmap).map_err(Error::internal)?;
            }
            Ok(bitmap.into())
        });
        deleted.collect()
    }

    async fn read(&self, location: &str, places: &Places) -> Result<()> {
        let bytes = places.read_whole(location).await?;
        let decoded = tokio::task::spawn_blocking(|| decode(bytes)).await;
        let positions = decoded.unwrap_or_else(|panic| Err(panic.into())).map_err(|cause| {
            Error::new(SqlState::DATA_CORRUPTED, format!("{location} is not a valid delete file"))
                .with_detail(cause.to_string())
        })?;
        self.0.lock().insert(location.to_owned(), positions);
        Ok(())
    }
}

fn decode(bytes: Bytes) -> Result<Positions, Box<dyn std::error::Error + Send + Sync>> {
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
