//! Writes a slice's rows as Parquet or CSV files, and yields one row for each file.
//!
//! Those rows are the query's result. The ledger commits one attempt a slice and releases its rows
//! once, so the files that the result names hold every row exactly once. Whatever other attempts
//! have written is named nowhere.

mod checksums;
mod clusters;
mod encodings;
mod pages;
mod partitions;
mod series;
mod shape;
mod strays;
pub mod summary;

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::properties::WriterProperties;
use pivotwell_protocol::{
    Bytes, Csv, Error, Failure, File, FileSite, InputPlace, RowOrder, Rows, SqlState,
};
use pivotwell_snapshot::{FileShape, RowGroup, WrittenFile};

use self::checksums::CheckedWriter;
use self::clusters::Clusters;
use self::encodings::FirstRows;
use self::pages::TightPages;
pub use self::partitions::{MOST_FILES, too_many_files};
use self::series::FileSeries;
use self::strays::StraySplitter;
use self::summary::{MOST_SUMMARIZED_COLUMNS, PackedSummary, Summary};
use crate::csv::{Print, encode_header, encode_rows};
use crate::intervals::Form;
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::disk::unwritable;
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::nul_bytes::check_no_nul;

/// The type of the one column of the result.
pub const WRITTEN_FILE: DataType = DataType::Binary;

/// A slice that writes more than this goes on in another file.
const LARGEST_FILE_BYTES: usize = 512 << 20;
const ROW_GROUP_ROWS: usize = 1 << 18;
/// A row group is held in memory until it is complete.
const ROW_GROUP_BYTES: usize = 32 << 20;
/// About what a file's footer holds for one column of one row group, until the file ends.
const CHUNK_FOOTER_BYTES: usize = 1 << 10;
/// A slice also goes on in another file once the footer holds so much.
const LARGEST_FOOTER_BYTES: usize = 8 << 20;
/// Each dictionary takes some 70 KiB while it is empty. More would leave a row group no room for rows.
const MOST_DICTIONARIES: usize = 256;
const DICTIONARY_BYTES: usize = 128 << 10;
/// A first batch of up to this size waits for the next, to learn whether the file will be small.
const SMALL_BATCH_BYTES: usize = 1 << 20;

/// Where files are made.
pub trait Destination: Send + Sync {
    /// Begins a file under a name that no other attempt can have.
    fn create(&self) -> Result<Box<dyn Draft>>;

    /// With none, its files are Parquet.
    fn csv(&self) -> Option<&Csv> {
        None
    }

    /// See [`pivotwell_protocol::FolderTarget::partition_keys`].
    fn partition_keys(&self) -> &[usize] {
        &[]
    }

    /// What a draft holds in memory.
    fn draft_bytes(&self) -> usize {
        0
    }

    /// The same as [`Self::create`], for a file that should lie beside another.
    fn create_at(&self, _: FileSite) -> Result<Box<dyn Draft>> {
        self.create()
    }

    fn row_order(&self) -> &RowOrder {
        &RowOrder::Kept
    }

    /// Set if the rows are to be summarized, with a sample of up to so many.
    fn sample_rows(&self) -> Option<usize> {
        None
    }

    fn place(&self) -> InputPlace {
        InputPlace::default()
    }
}

/// A file that nobody can read yet. Dropping it leaves nothing behind. An error of its own that
/// wraps a [`DataFusionError`] reaches the scheduler as that error.
pub trait Draft: Write + Send {
    /// Does all of publishing that can still be called off. Nothing may be written afterwards.
    fn prepare(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Completes when the file will outlast a crash.
    fn publish(self: Box<Self>) -> BoxFuture<'static, Result<File>>;

    /// Whether it may use encodings that the older readers of other systems lack.
    fn is_for_scans(&self) -> bool {
        false
    }
}

/// Writes all of `batches`, whose columns are those of `schema` by position. With no rows, there
/// is no file. The batch that it returns has the one column of `result`.
pub async fn write_files(
    batches: SendableRecordBatchStream,
    schema: SchemaRef,
    new_columns: Vec<usize>,
    destination: Arc<dyn Destination>,
    print: Print,
    result: SchemaRef,
    context: Arc<TaskContext>,
) -> Result<RecordBatch> {
    let draft = MemoryConsumer::new("sending a file").register(context.memory_pool());
    draft.try_grow(destination.draft_bytes())?;
    let series = || FileSeries::new(destination.as_ref(), print, context.memory_pool());
    let (mut files, mut written) = (series(), Vec::new());
    let sets_apart = *destination.row_order() == RowOrder::StraysApart;
    let mut splitter = sets_apart.then(|| StraySplitter::new(&schema, context.memory_pool()));
    let sample_rows =
        destination.sample_rows().filter(|_| schema.fields().len() <= MOST_SUMMARIZED_COLUMNS);
    let mut summary = sample_rows.map(|rows| Summary::new(&schema, rows)).transpose()?;
    let mut batches = Some(Box::pin(batches.peekable()));
    while let Some(input) = &mut batches {
        let batch = match input.try_next().await? {
            Some(batch) if batch.num_rows() == 0 => continue,
            batch => batch.map(|batch| named(batch, &schema)).transpose()?,
        };
        if let Some(batch) = &batch {
            let new = batch.project(&new_columns)?;
            check_no_nul(&new, new.schema_ref()).map_err(|error| raise(Failure::Query(error)))?;
            summary.iter_mut().try_for_each(|summary| summary.observe(batch))?;
        }
        let is_last = match &batch {
            Some(batch) => {
                let is_small =
                    !files.is_open() && batch.get_array_memory_size() < SMALL_BATCH_BYTES;
                is_small && input.as_mut().peek().await.is_none()
            }
            None => true,
        };
        // The input gives its memory back before the last rows are encoded.
        batches.take_if(|_| is_last);
        let Some(splitter) = &mut splitter else {
            files.write(Vec::from_iter(batch), is_last).await?;
            continue;
        };
        files.write(splitter.push(batch, is_last)?, is_last).await?;
        if let Some((key, strays)) = splitter.take_strays(is_last)? {
            let mut apart = series().of_strays(key);
            apart.write(strays, true).await?;
            written.append(&mut apart.written);
        }
    }
    written.append(&mut files.written);
    let mut summary = summary.filter(|_| !written.is_empty()).map(Summary::pack).transpose()?;
    let encoded = written.iter().map(|file| postcard::to_stdvec(&(file, summary.take())));
    let encoded = encoded.collect::<Result<Vec<_>, _>>();
    let encoded = encoded.map_err(|cause| DataFusionError::Internal(cause.to_string()))?;
    Ok(RecordBatch::try_new(result, vec![Arc::new(BinaryArray::from_iter_values(encoded))])?)
}

fn size_of_pool(pool: &dyn MemoryPool) -> usize {
    match pool.memory_limit() {
        MemoryLimit::Finite(bytes) => bytes,
        _ => usize::MAX,
    }
}

/// The files that a batch of the result names. A slice's first file may have the summary of all its rows.
pub fn written_files(
    batch: &RecordBatch,
) -> Result<Vec<(WrittenFile, Option<PackedSummary>)>, Error> {
    let column = batch.columns().first().and_then(|column| column.as_binary_opt::<i32>());
    let column = column.ok_or_else(|| Error::internal("a write yielded rows, not files"))?;
    let decode = |row: Option<&[u8]>| postcard::from_bytes(row.unwrap_or_default());
    column.iter().map(|row| decode(row).map_err(Error::internal)).collect()
}

/// For each top-level column, the bytes of its values once decoded, as nearly as a footer tells.
pub fn value_bytes(footer: &ParquetMetaData) -> Vec<Bytes> {
    let decoded = |chunk: &ColumnChunkMetaData| {
        chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size())
    };
    let leaves = footer.file_metadata().schema_descr();
    let mut bytes = vec![Bytes(0); leaves.root_schema().get_fields().len()];
    for group in footer.row_groups() {
        for (leaf, chunk) in group.columns().iter().enumerate() {
            bytes[leaves.get_column_root_idx(leaf)] += Bytes(decoded(chunk).max(0) as u64);
        }
    }
    bytes
}

/// One file that is being written.
pub struct Writer(Encoder);

enum Encoder {
    Parquet(Parquet, SchemaRef, Form, Clusters),
    Csv { draft: Box<dyn Draft>, csv: Csv, print: Print, rows: Rows, bytes: usize },
}

impl Writer {
    pub fn begin(
        draft: Box<dyn Draft>,
        schema: &SchemaRef,
        csv: Option<&Csv>,
        print: Print,
    ) -> Result<Self> {
        let rows = &RecordBatch::new_empty(schema.clone());
        Self::begin_for(
            draft,
            FirstRows { rows, are_all: false, pool_bytes: usize::MAX, group_rows: ROW_GROUP_ROWS },
            csv,
            print,
        )
    }

    /// Suits the file's encodings to its `first_rows`, which it does not write.
    fn begin_for(
        mut draft: Box<dyn Draft>,
        first_rows: FirstRows<'_>,
        csv: Option<&Csv>,
        print: Print,
    ) -> Result<Self> {
        let schema = first_rows.rows.schema_ref();
        let Some(csv) = csv.cloned() else {
            let form = if draft.is_for_scans() { Form::Stored } else { Form::Portable };
            let schema = form.schema(schema)?;
            let (writer, clusters) = (begin(draft, &schema, first_rows)?, Clusters::new(&schema));
            return Ok(Self(Encoder::Parquet(writer, schema, form, clusters)));
        };
        let mut header = Vec::new();
        encode_header(schema, &csv, &mut header);
        // A type that has no text is refused whether or not there are rows.
        encode_rows(&RecordBatch::new_empty(schema.clone()), &csv, print, &mut header)?;
        draft.write_all(&header).map_err(|cause| failed(cause.into()))?;
        Ok(Self(Encoder::Csv { draft, csv, print, rows: Rows(0), bytes: header.len() }))
    }

    pub fn append(&mut self, batch: &RecordBatch, reservation: &MemoryReservation) -> Result<()> {
        match &mut self.0 {
            Encoder::Parquet(writer, schema, form, clusters) => {
                let batch = named(form.batch(batch)?, schema)?;
                append(writer, &batch, reservation)?;
                clusters.observe(&batch, writer.written().0)
            }
            Encoder::Csv { draft, csv, print, rows, bytes } => {
                let mut text = Vec::new();
                encode_rows(batch, csv, *print, &mut text)?;
                *rows += Rows(batch.num_rows() as u64);
                *bytes += text.len();
                draft.write_all(&text).map_err(|cause| failed(cause.into()))
            }
        }
    }

    fn bytes_written(&self) -> usize {
        match &self.0 {
            Encoder::Parquet(writer, ..) => writer.written().1,
            Encoder::Csv { bytes, .. } => *bytes,
        }
    }

    fn end_row_group(&mut self) -> Result<()> {
        let Encoder::Parquet(writer, schema, _, clusters) = &mut self.0 else { return Ok(()) };
        writer.end_row_group().map_err(failed)?;
        clusters.observe(&RecordBatch::new_empty(schema.clone()), writer.written().0)
    }

    /// Those that are complete.
    fn row_groups(&self) -> usize {
        if let Encoder::Parquet(writer, ..) = &self.0 { writer.written().0.len() } else { 0 }
    }

    /// What it holds of the row groups that are complete. That is not in its reservation.
    pub fn footer_bytes(&self) -> usize {
        let Encoder::Parquet(writer, ..) = &self.0 else { return 0 };
        let (groups, _) = writer.written();
        groups.len() * groups.first().map_or(0, |it| it.num_columns()) * CHUNK_FOOTER_BYTES
    }

    /// Publishes the file.
    pub async fn finish(self, reservation: &MemoryReservation) -> Result<WrittenFile> {
        match self.0 {
            Encoder::Parquet(writer, schema, _, clusters) => {
                finish(writer, &schema, &clusters, reservation).await
            }
            Encoder::Csv { draft, rows, bytes, .. } => {
                let all =
                    RowGroup { rows, decoded_size: Bytes(bytes as u64), ..RowGroup::default() };
                let (file, shape) = (draft.publish().await?, FileShape::new([all], 1));
                Ok(WrittenFile { file, shape, ..WrittenFile::default() })
            }
        }
    }
}

/// The writer gives no way to take its file back together with the footer, so this lends it.
struct Lent(Option<Box<dyn Draft>>);

enum Parquet {
    /// With what it holds for an empty row group.
    Stored(Box<ArrowWriter<Lent>>, usize),
    Exported(Box<CheckedWriter<Lent>>),
}

impl Parquet {
    /// Returns the bytes that the row group now holds.
    fn write(&mut self, batch: &RecordBatch) -> Result<usize, ParquetError> {
        match self {
            Self::Stored(writer, _) => writer.write(batch).map(|()| writer.memory_size()),
            Self::Exported(writer) => writer.write(batch).map(|()| writer.memory_size()),
        }
    }

    fn end_row_group(&mut self) -> Result<(), ParquetError> {
        match self {
            Self::Stored(writer, _) => writer.flush(),
            Self::Exported(writer) => writer.flush(),
        }
    }

    /// The row groups that are complete, and the bytes of the file so far.
    fn written(&self) -> (&[RowGroupMetaData], usize) {
        match self {
            Self::Stored(writer, _) => (writer.flushed_row_groups(), writer.bytes_written()),
            Self::Exported(writer) => {
                (writer.file.flushed_row_groups(), writer.file.bytes_written())
            }
        }
    }

    fn finish(self) -> Result<(ParquetMetaData, Option<Box<dyn Draft>>), ParquetError> {
        match self {
            Self::Stored(mut writer, _) => {
                let footer = writer.finish()?;
                writer.sync()?;
                Ok((footer, writer.inner_mut().0.take()))
            }
            Self::Exported(mut writer) => {
                Ok((writer.finish()?, writer.file.inner_mut().out.0.take()))
            }
        }
    }
}

impl Write for Lent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.as_mut().map_or(Ok(()), Write::flush)
    }
}

fn begin(draft: Box<dyn Draft>, schema: &SchemaRef, first_rows: FirstRows<'_>) -> Result<Parquet> {
    let leaves = ArrowSchemaConverter::new().convert(schema).map_err(failed)?;
    let portable = WriterProperties::builder()
        .set_dictionary_enabled(leaves.num_columns() <= MOST_DICTIONARIES)
        .set_compression(Compression::SNAPPY)
        .set_max_row_group_row_count(Some(first_rows.group_rows))
        .set_dictionary_page_size_limit(DICTIONARY_BYTES);
    let (is_for_scans, out, schema) = (draft.is_for_scans(), Lent(Some(draft)), schema.clone());
    let writer = match is_for_scans {
        true => {
            let (properties, empty_bytes) = encodings::for_scans(portable, &leaves, first_rows);
            let options = ArrowWriterOptions::new()
                .with_properties(properties.build())
                .with_page_store_factory(Arc::new(TightPages::default()));
            ArrowWriter::try_new_with_options(out, schema, options)
                .map(|writer| Parquet::Stored(Box::new(writer), empty_bytes))
        }
        false => {
            CheckedWriter::new(out, schema, portable.build()).map(Box::new).map(Parquet::Exported)
        }
    };
    writer.map_err(failed)
}

fn named(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut columns = schema.fields().iter().zip(batch.columns());
    if let Some((field, _)) =
        columns.find(|it| !it.0.is_nullable() && it.1.logical_null_count() > 0)
    {
        let message =
            format!("null value in column \"{}\" violates not-null constraint", field.name());
        return Err(raise(Failure::Query(Error::new(SqlState::NOT_NULL_VIOLATION, message))));
    }
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast_strictly(column, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
}

/// A row group ends early when there is no memory for more of it.
fn append(
    writer: &mut Parquet,
    batch: &RecordBatch,
    reservation: &MemoryReservation,
) -> Result<()> {
    let held = writer.write(batch).map_err(failed)?;
    let empty_bytes = if let Parquet::Stored(_, bytes) = writer { *bytes } else { 0 };
    if held > empty_bytes + ROW_GROUP_BYTES || reservation.try_resize(held).is_err() {
        writer.end_row_group().map_err(failed)?;
        reservation.free();
    }
    Ok(())
}

async fn finish(
    writer: Parquet,
    schema: &SchemaRef,
    clusters: &Clusters,
    reservation: &MemoryReservation,
) -> Result<WrittenFile> {
    let (footer, draft) = writer.finish().map_err(failed)?;
    let draft = draft.ok_or_else(|| DataFusionError::Internal("a file ended twice".into()))?;
    reservation.free();
    let (shape, value_bytes) = (shape::of_footer(&footer, schema, clusters), value_bytes(&footer));
    Ok(WrittenFile { file: draft.publish().await?, shape, value_bytes, ..WrittenFile::default() })
}

fn failed(error: ParquetError) -> DataFusionError {
    let ParquetError::External(cause) = error else { return error.into() };
    match cause.downcast::<io::Error>().map(|cause| cause.downcast::<DataFusionError>()) {
        Ok(Ok(own)) => own,
        Ok(Err(cause)) => unwritable(&cause),
        Err(other) => DataFusionError::External(other),
    }
}
