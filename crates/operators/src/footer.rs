//! What a Parquet footer is taken to mean, by the coordinator and the workers alike.
//!
//! Bounds that may be false are dropped here, so that nothing is ever ruled out by them.

use std::sync::Arc;

use arrow::datatypes::TimeUnit;
use datafusion::datasource::file_format::parquet::Int96Coercer;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{ColumnOrder, ConvertedType, SortOrder, Type};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::statistics::Statistics;

pub fn interpret(footer: ParquetMetaData) -> Result<ArrowReaderMetadata> {
    let footer = Arc::new(without_doubtful_bounds(footer)?);
    let plain = ArrowReaderMetadata::try_new(footer.clone(), ArrowReaderOptions::new())?;
    let mut notes = footer.file_metadata().key_value_metadata().into_iter().flatten();
    if notes.any(|note| note.key == ARROW_SCHEMA_META_KEY) {
        return Ok(plain);
    }
    // Spark and Hive write INT96. As nanoseconds, a year before 1678 or after 2262 would wrap around.
    match Int96Coercer::new(plain.parquet_schema(), plain.schema(), &TimeUnit::Microsecond).coerce()
    {
        Some(schema) => ArrowReaderMetadata::try_new(
            footer,
            ArrowReaderOptions::new().with_schema(schema.into()),
        ),
        None => Ok(plain),
    }
}

fn without_doubtful_bounds(footer: ParquetMetaData) -> Result<ParquetMetaData> {
    let mut doubtful = Vec::new();
    for (at, group) in footer.row_groups().iter().enumerate() {
        let chunks = group.columns().iter().enumerate();
        let chunks = chunks.filter(|(leaf, it)| is_doubtful(footer.file_metadata(), *leaf, it));
        doubtful.extend(chunks.map(|(leaf, _)| (at, leaf)));
    }
    let mut builder = footer.into_builder();
    let (mut groups, mut pages) = (builder.take_row_groups(), builder.take_column_index());
    for (at, leaf) in doubtful {
        let chunk = &mut groups[at].columns_mut()[leaf];
        *chunk = chunk.clone().into_builder().clear_statistics().build()?;
        if let Some(bounds) = pages.as_mut().and_then(|pages| pages.get_mut(at)?.get_mut(leaf)) {
            *bounds = ColumnIndexMetaData::NONE;
        }
    }
    Ok(builder.set_row_groups(groups).set_column_index(pages).build())
}

fn is_doubtful(file: &FileMetaData, leaf: usize, chunk: &ColumnChunkMetaData) -> bool {
    let (column, order) = (chunk.column_descr(), file.column_orders().and_then(|it| it.get(leaf)));
    let is_bytes = matches!(column.physical_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY);
    // Before it was renamed, with Arrow 4, this writer compared the bytes of decimals wrongly.
    let is_old_decimal = is_bytes
        && column.converted_type() == ConvertedType::DECIMAL
        && file.created_by().is_some_and(|name| name.starts_with("parquet-cpp version"));
    if is_old_decimal || order == Some(&ColumnOrder::UNKNOWN) {
        return true;
    }
    match chunk.statistics() {
        Some(Statistics::Float(bounds)) => bounds.min_opt().is_some_and(|it| it.is_nan()),
        Some(Statistics::Double(bounds)) => bounds.min_opt().is_some_and(|it| it.is_nan()),
        // The first bounds that the format had compare numbers and bytes as signed, whatever they are.
        Some(bounds) if bounds.is_min_max_deprecated() => {
            (is_bytes || column.sort_order() != SortOrder::SIGNED)
                && bounds.min_bytes_opt() != bounds.max_bytes_opt()
        }
        _ => false,
    }
}
