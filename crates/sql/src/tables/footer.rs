//! What a Parquet file's footer says, cut down to what planning needs.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use pivotwell_planner::query::ListedFile;
use pivotwell_protocol::{Bytes, Error, File, Result, Rows, SqlState};

use super::access::unreadable;

pub struct Footer {
    pub listed: ListedFile,
    /// In the file's own types.
    pub schema: SchemaRef,
    /// For each field, the bytes of its values once decoded, as nearly as the footer tells.
    pub field_bytes: Vec<u64>,
}

impl Footer {
    pub fn read(file: File) -> Result<Self> {
        let path = std::path::Path::new(&file.location);
        let opened = std::fs::File::open(path).map_err(|error| unreadable(path, &error))?;
        // The decoder is not proof against every damaged footer.
        let loaded = std::panic::catch_unwind(|| {
            ArrowReaderMetadata::load(&opened, ArrowReaderOptions::new())
        });
        let loaded = loaded
            .unwrap_or_else(|_| Err(ParquetError::General("its footer makes no sense".into())))
            .map_err(|error| corrupt(&file, &error))?;
        let row_groups = row_groups(loaded.metadata())
            .ok_or_else(|| corrupt(&file, &"its footer has a negative count"))?;
        Ok(Self {
            listed: ListedFile { file: Arc::new(file), row_groups },
            schema: Arc::clone(loaded.schema()),
            field_bytes: field_bytes(loaded.metadata()),
        })
    }

    pub fn location(&self) -> &str {
        &self.listed.file.location
    }

    pub fn rows(&self) -> Rows {
        self.listed.row_groups.iter().map(|(rows, _)| *rows).sum()
    }
}

fn row_groups(metadata: &ParquetMetaData) -> Option<Vec<(Rows, Bytes)>> {
    let sizes = metadata.row_groups().iter().map(|group| {
        let bytes: i64 = group.columns().iter().map(|chunk| chunk.uncompressed_size()).sum();
        Some((Rows(group.num_rows().try_into().ok()?), Bytes(bytes.try_into().ok()?)))
    });
    sizes.collect()
}

fn field_bytes(metadata: &ParquetMetaData) -> Vec<u64> {
    let leaves = metadata.file_metadata().schema_descr();
    let mut bytes = vec![0; leaves.root_schema().get_fields().len()];
    for group in metadata.row_groups() {
        for (leaf, chunk) in group.columns().iter().enumerate() {
            bytes[leaves.get_column_root_idx(leaf)] += decoded_bytes(chunk);
        }
    }
    bytes
}

fn decoded_bytes(chunk: &ColumnChunkMetaData) -> u64 {
    let bytes = chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size());
    bytes.try_into().unwrap_or(0)
}

fn corrupt(file: &File, cause: &dyn std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("{} is not a valid Parquet file", file.location))
        .with_detail(cause.to_string())
        .with_hint(
            "Replace or remove the file. While a file is being written, give it a name that \
             starts with \".\" or \"_\".",
        )
}
