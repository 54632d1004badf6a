//! Writes a Parquet file whose pages have checksums, so that a reader finds damage in an export.
//!
//! The library writes none. So it writes each row group as a file in memory, and the chunks of that
//! are copied into the real file, with one more field in the header of each page. A stored table's
//! files have checksums of another kind. The footer gets a [`Seal`].

use std::io::{self, Write};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::{ParquetError, Result};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;

use crate::intervals::with_uuids;
use crate::storage::Seal;
use crate::thrift;

/// Thrift's tag of a 32-bit field whose id is one more than the last.
const NEXT_NUMBER: u8 = 0x15;

pub struct CheckedWriter<W: Write + Send> {
    pub file: SerializedFileWriter<Sink<W>>,
    schema: SchemaRef,
    leaves: SchemaDescriptor,
    properties: WriterProperties,
    group: Option<ArrowWriter<Vec<u8>>>,
}

/// Holds the end of the file back, until that is whole and can be sealed.
pub struct Sink<W> {
    pub out: W,
    end: Option<Vec<u8>>,
}

impl<W: Write> Write for Sink<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.end {
            Some(end) => end.write(bytes),
            None => self.out.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

impl<W: Write + Send> CheckedWriter<W> {
    pub fn new(out: W, schema: SchemaRef, properties: WriterProperties) -> Result<Self> {
        let sink = Sink { out, end: None };
        let leaves = ArrowSchemaConverter::new().convert(&schema)?;
        let leaves = SchemaDescriptor::new(with_uuids(&leaves.root_schema_ptr())?);
        let whole = writer(sink, &schema, &leaves, &properties)?;
        let properties = properties.into_builder().set_max_row_group_row_count(None).build();
        Ok(Self {
            file: whole.into_serialized_writer()?.0,
            schema,
            leaves,
            properties,
            group: None,
        })
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let begin = || writer(Vec::new(), &self.schema, &self.leaves, &self.properties);
        let group = self.group.take().map_or_else(begin, Ok)?;
        let group = self.group.insert(group);
        group.write(batch)?;
        match Some(group.in_progress_rows()) < self.file.properties().max_row_group_row_count() {
            true => Ok(()),
            false => self.flush(),
        }
    }

    /// With what it will take to end the row group.
    pub fn memory_size(&self) -> usize {
        self.group.as_ref().map_or(0, |group| group.memory_size() + group.in_progress_size())
    }

    /// Ends the row group.
    pub fn flush(&mut self) -> Result<()> {
        let Some(mut group) = self.group.take() else { return Ok(()) };
        let size = group.in_progress_size();
        group.inner_mut().reserve(size + size / 16);
        let footer = group.finish()?;
        group.sync()?;
        for (at, chunks) in footer.row_groups().iter().enumerate() {
            let mut copy = self.file.next_row_group()?;
            for leaf in 0..chunks.num_columns() {
                let (bytes, chunk) = with_checksums(group.inner(), &footer, at, leaf)?;
                copy.append_column(&bytes, chunk)?;
            }
            copy.close()?;
        }
        Ok(())
    }

    /// Ends the file.
    pub fn finish(&mut self) -> Result<ParquetMetaData> {
        self.flush()?;
        self.file.flush()?;
        self.file.inner_mut().end = Some(Vec::new());
        let metadata = self.file.finish()?;
        self.file.flush()?;
        let sink = self.file.inner_mut();
        let end = sink.end.take().unwrap_or_default();
        let (rest, last) = end.split_at(end.len() - FOOTER_SIZE);
        let (indexes, footer) =
            rest.split_at(rest.len() - FooterTail::try_from(last)?.metadata_length());
        for part in [indexes, &Seal::of(indexes, footer), footer, last] {
            sink.write_all(part)?;
        }
        sink.flush()?;
        Ok(metadata)
    }
}

fn writer<W: Write + Send>(
    out: W,
    schema: &SchemaRef,
    leaves: &SchemaDescriptor,
    properties: &WriterProperties,
) -> Result<ArrowWriter<W>> {
    let options = ArrowWriterOptions::new().with_parquet_schema(leaves.clone());
    ArrowWriter::try_new_with_options(
        out,
        schema.clone(),
        options.with_properties(properties.clone()),
    )
}

/// One chunk of a `file`, as if it began a file of its own.
fn with_checksums(
    file: &[u8],
    footer: &ParquetMetaData,
    group: usize,
    leaf: usize,
) -> Result<(Bytes, ColumnCloseResult)> {
    let chunk = footer.row_group(group).column(leaf);
    let (start, length) = chunk.byte_range();
    let (mut rest, mut copy) = (&file[start as usize..][..length as usize], Vec::new());
    copy.reserve(rest.len() + rest.len() / 64);
    let mut pages = Vec::new();
    while !rest.is_empty() {
        let start = copy.len();
        rest = copy_page(rest, &mut copy)?;
        pages.push((start as i64, (copy.len() - start) as i32));
    }
    let dictionary = chunk.dictionary_page_offset().map(|_| 0);
    let data = &pages[usize::from(dictionary.is_some())..];
    let mut offset_index = footer.offset_index().map(|all| all[group][leaf].clone());
    let locations = offset_index.iter_mut().flat_map(|it| &mut it.page_locations);
    for (location, page) in locations.zip(data) {
        (location.offset, location.compressed_page_size) = *page;
    }
    let size = copy.len() as i64;
    let metadata = (chunk.clone().into_builder())
        .set_dictionary_page_offset(dictionary)
        .set_data_page_offset(data.first().map_or(size, |page| page.0))
        .set_total_compressed_size(size)
        .set_total_uncompressed_size(chunk.uncompressed_size() + size - length as i64);
    let chunk = ColumnCloseResult {
        bytes_written: size as u64,
        rows_written: footer.row_group(group).num_rows() as u64,
        metadata: metadata.build()?,
        bloom_filter: None,
        column_index: footer.column_index().map(|all| all[group][leaf].clone()),
        offset_index,
    };
    Ok((copy.into(), chunk))
}

/// Copies the first of `pages`, and returns the others. A header begins with three numbers, of which
/// the third is the size of the body. The checksum is field 4, and the next field's id is then nearer.
fn copy_page<'a>(pages: &'a [u8], into: &mut Vec<u8>) -> Result<&'a [u8]> {
    let unknown = || ParquetError::General("the library has written an unknown page header".into());
    let (mut fields, mut size) = (pages, 0);
    for _ in 0..3 {
        fields = fields.strip_prefix(&[NEXT_NUMBER]).ok_or_else(unknown)?;
        size = thrift::signed(thrift::varint(&mut fields)?) as usize;
    }
    let mut after_header = pages;
    thrift::walk(&mut after_header, |_, _| std::ops::ControlFlow::<()>::Continue(()))?;
    let (body, others) = after_header.split_at_checked(size).ok_or_else(unknown)?;
    let (tag, fields_after) =
        fields.split_first().filter(|it| it.0 >> 4 > 1).ok_or_else(unknown)?;
    into.extend_from_slice(&pages[..pages.len() - fields.len()]);
    into.push(NEXT_NUMBER);
    thrift::write_number(crc32fast::hash(body).cast_signed(), into);
    into.push(tag - 0x10);
    into.extend_from_slice(&fields_after[..fields_after.len() - others.len()]);
    Ok(others)
}
