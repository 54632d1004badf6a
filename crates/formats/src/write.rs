//! Writes a slice's rows as Parquet or CSV files, and yields one row for each file.
//!
//! Those rows are the query's result. The ledger commits one attempt a slice and releases its rows
//! once, so the files that the result names hold every row exactly once. Whatever other attempts
//! have written is named nowhere.

mod checksums;
mod pages;

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, Encoding, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use parquet::schema::types::SchemaDescriptor;
use pivotwell_protocol::{Bytes, Csv, Error, Failure, File, Rows, SqlState, WrittenFile};

use self::checksums::CheckedWriter;
use self::pages::TightPages;
use crate::csv::{Print, encode_header, encode_rows};
use crate::intervals::Form;
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::disk::unwritable;
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::nul_bytes::check_no_nul;
use pivotwell_runtime::pace::Pace;

/// The type of the one column of the result.
pub const WRITTEN_FILE: DataType = DataType::Binary;

/// A slice that writes more than this goes on in another file.
const LARGEST_FILE_BYTES: usize = 128 << 20;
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
const INTEGER_DICTIONARY_BYTES: usize = 16 << 10;
/// A stored page is compressed only if that leaves less than this share of it.
const WORTH_COMPRESSING: f64 = 0.9;

/// Where files are made.
pub trait Destination: Send + Sync {
    /// Begins a file under a name that no other attempt can have.
    fn create(&self) -> Result<Box<dyn Draft>>;

    /// With none, its files are Parquet.
    fn csv(&self) -> Option<&Csv> {
        None
    }

    /// What a draft holds in memory.
    fn draft_bytes(&self) -> usize {
        0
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
    mut batches: SendableRecordBatchStream,
    schema: SchemaRef,
    refuses_nul: bool,
    destination: Arc<dyn Destination>,
    print: Print,
    result: SchemaRef,
    context: Arc<TaskContext>,
) -> Result<RecordBatch> {
    let consumer = MemoryConsumer::new("writing a file").with_can_spill(true);
    let reservation = consumer.register(context.memory_pool());
    let draft = MemoryConsumer::new("sending a file").register(context.memory_pool());
    draft.try_grow(destination.draft_bytes())?;
    let begin = || Writer::begin(destination.create()?, &schema, destination.csv(), print);
    let (mut open, mut written, mut pace) = (None, Vec::new(), Pace::new());
    while let Some(batch) = batches.try_next().await? {
        if batch.num_rows() == 0 {
            continue;
        }
        let batch = named(batch, &schema)?;
        if refuses_nul {
            check_no_nul(&batch, &schema).map_err(|error| raise(Failure::Query(error)))?;
        }
        let mut writer = open.take().map_or_else(begin, Ok)?;
        writer.append(&batch, &reservation)?;
        if writer.bytes_written() < LARGEST_FILE_BYTES
            && writer.footer_bytes() < LARGEST_FOOTER_BYTES
        {
            open = Some(writer);
        } else {
            written.push(writer.finish(&reservation).await?);
        }
        pace.tick().await;
    }
    drop(batches);
    if let Some(writer) = open {
        written.push(writer.finish(&reservation).await?);
    }
    let encoded = written.iter().map(postcard::to_stdvec).collect::<Result<Vec<_>, _>>();
    let encoded = encoded.map_err(|cause| DataFusionError::Internal(cause.to_string()))?;
    Ok(RecordBatch::try_new(result, vec![Arc::new(BinaryArray::from_iter_values(encoded))])?)
}

/// The files that a batch of the result names.
pub fn written_files(batch: &RecordBatch) -> Result<Vec<WrittenFile>, Error> {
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
    Parquet(Parquet, SchemaRef, Form),
    Csv { draft: Box<dyn Draft>, csv: Csv, print: Print, rows: Rows, bytes: usize },
}

impl Writer {
    pub fn begin(
        mut draft: Box<dyn Draft>,
        schema: &SchemaRef,
        csv: Option<&Csv>,
        print: Print,
    ) -> Result<Self> {
        let Some(csv) = csv.cloned() else {
            let form = if draft.is_for_scans() { Form::Stored } else { Form::Portable };
            let schema = form.schema(schema)?;
            return Ok(Self(Encoder::Parquet(begin(draft, &schema)?, schema, form)));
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
            Encoder::Parquet(writer, schema, form) => {
                append(writer, &named(form.batch(batch)?, schema)?, reservation)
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

    /// What it holds of the row groups that are complete. That is not in its reservation.
    pub fn footer_bytes(&self) -> usize {
        let Encoder::Parquet(writer, ..) = &self.0 else { return 0 };
        let (groups, _) = writer.written();
        groups.len() * groups.first().map_or(0, |it| it.num_columns()) * CHUNK_FOOTER_BYTES
    }

    /// Publishes the file.
    pub async fn finish(self, reservation: &MemoryReservation) -> Result<WrittenFile> {
        match self.0 {
            Encoder::Parquet(writer, schema, _) => finish(writer, &schema, reservation).await,
            Encoder::Csv { draft, rows, bytes, .. } => {
                let (file, row_groups) =
                    (draft.publish().await?, vec![(rows, Bytes(bytes as u64))]);
                Ok(WrittenFile {
                    file,
                    row_groups,
                    value_bytes: Vec::new(),
                    zones: Default::default(),
                })
            }
        }
    }
}

/// The writer gives no way to take its file back together with the footer, so this lends it.
struct Lent(Option<Box<dyn Draft>>);

enum Parquet {
    Stored(Box<ArrowWriter<Lent>>),
    Exported(Box<CheckedWriter<Lent>>),
}

impl Parquet {
    /// Returns the bytes that the row group now holds.
    fn write(&mut self, batch: &RecordBatch) -> Result<usize, ParquetError> {
        match self {
            Self::Stored(writer) => writer.write(batch).map(|()| writer.memory_size()),
            Self::Exported(writer) => writer.write(batch).map(|()| writer.memory_size()),
        }
    }

    fn end_row_group(&mut self) -> Result<(), ParquetError> {
        match self {
            Self::Stored(writer) => writer.flush(),
            Self::Exported(writer) => writer.flush(),
        }
    }

    /// The row groups that are complete, and the bytes of the file so far.
    fn written(&self) -> (&[RowGroupMetaData], usize) {
        match self {
            Self::Stored(writer) => (writer.flushed_row_groups(), writer.bytes_written()),
            Self::Exported(writer) => {
                (writer.file.flushed_row_groups(), writer.file.bytes_written())
            }
        }
    }

    fn finish(self) -> Result<(ParquetMetaData, Option<Box<dyn Draft>>), ParquetError> {
        match self {
            Self::Stored(mut writer) => {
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

fn begin(draft: Box<dyn Draft>, schema: &SchemaRef) -> Result<Parquet> {
    let leaves = ArrowSchemaConverter::new().convert(schema).map_err(failed)?;
    let portable = WriterProperties::builder()
        .set_dictionary_enabled(leaves.num_columns() <= MOST_DICTIONARIES)
        .set_compression(Compression::SNAPPY)
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .set_dictionary_page_size_limit(DICTIONARY_BYTES);
    let (is_for_scans, out, schema) = (draft.is_for_scans(), Lent(Some(draft)), schema.clone());
    let writer = match is_for_scans {
        true => {
            let options = ArrowWriterOptions::new()
                .with_properties(for_scans(portable, &leaves).build())
                .with_page_store_factory(Arc::new(TightPages::default()));
            ArrowWriter::try_new_with_options(out, schema, options)
                .map(Box::new)
                .map(Parquet::Stored)
        }
        false => {
            CheckedWriter::new(out, schema, portable.build()).map(Box::new).map(Parquet::Exported)
        }
    };
    writer.map_err(failed)
}

/// Integers of many values are smaller and quicker to decode as differences. Those of 32 bits are
/// left alone: the scan must look each such page over before it is decoded.
fn for_scans(
    portable: WriterPropertiesBuilder,
    leaves: &SchemaDescriptor,
) -> WriterPropertiesBuilder {
    let integers = leaves.columns().iter().filter(|it| it.physical_type() == Type::INT64);
    // Only a page of the second version can stay uncompressed, as packed numbers mostly should.
    let quick = portable
        .set_compression(Compression::LZ4_RAW)
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_encoding(Encoding::PLAIN)
        .set_data_page_v2_compression_ratio_threshold(WORTH_COMPRESSING);
    integers.fold(quick, |properties, leaf| {
        properties
            .set_column_encoding(leaf.path().clone(), Encoding::DELTA_BINARY_PACKED)
            .set_column_dictionary_page_size_limit(leaf.path().clone(), INTEGER_DICTIONARY_BYTES)
    })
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
    if held > ROW_GROUP_BYTES || reservation.try_resize(held).is_err() {
        writer.end_row_group().map_err(failed)?;
        reservation.free();
    }
    Ok(())
}

async fn finish(
    writer: Parquet,
    schema: &SchemaRef,
    reservation: &MemoryReservation,
) -> Result<WrittenFile> {
    let (footer, draft) = writer.finish().map_err(failed)?;
    let draft = draft.ok_or_else(|| DataFusionError::Internal("a file ended twice".into()))?;
    reservation.free();
    let row_groups = footer.row_groups().iter();
    let row_groups =
        row_groups.map(|it| (Rows(it.num_rows() as u64), Bytes(it.total_byte_size() as u64)));
    let (row_groups, value_bytes) = (row_groups.collect(), value_bytes(&footer));
    let zones = pivotwell_runtime::zones::of_footer(&footer, schema).into();
    Ok(WrittenFile { file: draft.publish().await?, row_groups, zones, value_bytes })
}

fn failed(error: ParquetError) -> DataFusionError {
    let ParquetError::External(cause) = error else { return error.into() };
    match cause.downcast::<io::Error>().map(|cause| cause.downcast::<DataFusionError>()) {
        Ok(Ok(own)) => own,
        Ok(Err(cause)) => unwritable(&cause),
        Err(other) => DataFusionError::External(other),
    }
}
