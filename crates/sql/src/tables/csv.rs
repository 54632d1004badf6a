//! CSV files as a table, which is how they are loaded.
//!
//! A record may span lines, so where one begins cannot be told from the middle of a file. The
//! coordinator reads each large file once, and cuts it into parts that workers decode in parallel.

use std::sync::Arc;

use arrow::csv::reader::Format;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_catalog::{Statistics, TableDefinition};
use pivotwell_operators::csv::Records;
use pivotwell_operators::storage::to_error;
use pivotwell_planner::query::ListedFile;
use pivotwell_protocol::{Bytes, Csv, Error, File, Result, Rows, SqlState, TextPart};
use tokio_util::sync::CancellationToken;

use super::access::Places;
use super::listing::Lister;
use super::schema::column_type;
use super::search::Search;
use crate::statistics;

const PART_BYTES: u64 = 16 << 20;
const FILES_AT_ONCE: usize = 8;
/// The start of the first file tells the columns, and how long a record is.
const SAMPLE_BYTES: usize = 1 << 20;

/// Gives a new table its columns, unless the statement has.
pub async fn define(table: &mut TableDefinition, csv: &Csv, lister: &Lister) -> Result<Statistics> {
    let files = find(table, lister).await?;
    let sample = Sample::of(&files, csv, &lister.places).await?;
    if table.schema.fields().is_empty() {
        table.schema = sample.infer(csv)?;
    }
    table.schema = readable(&table.schema)?;
    let size: Bytes = files.iter().map(|file| file.size).sum();
    let columns = table.schema.fields().len() as u64;
    let value_bytes = std::iter::repeat(Bytes(size.0 / columns.max(1)));
    Ok(statistics::from_footers(&table.schema, sample.rows_in(size), value_bytes))
}

/// Each part of a large file is listed as a file of its own.
pub async fn list(table: &TableDefinition, csv: &Csv, lister: &Lister) -> Result<Vec<ListedFile>> {
    let files = find(table, lister).await?;
    let sample = Sample::of(&files, csv, &lister.places).await?;
    let (large, small): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| it.size.0 > PART_BYTES);
    let mut listed: Vec<_> =
        small.into_iter().map(|it| listed(sample.rows_in(it.size), it)).collect();
    let abandoned = CancellationToken::new();
    let _on_leaving = abandoned.clone().drop_guard();
    let cutting = large.into_iter().map(|file| {
        let (csv, places, abandoned) = (csv.clone(), lister.places.clone(), abandoned.clone());
        let work = abandoned.run_until_cancelled_owned(cut(file, csv, places));
        let runtime = tokio::runtime::Handle::current();
        async move {
            let parts = tokio::task::spawn_blocking(move || runtime.block_on(work)).await;
            parts.map_err(Error::internal)?.unwrap_or(Ok(Vec::new()))
        }
    });
    let cutting = futures::stream::iter(cutting.collect_vec()).buffered(FILES_AT_ONCE);
    listed.extend(cutting.try_concat().await?);
    Ok(listed)
}

async fn find(table: &TableDefinition, lister: &Lister) -> Result<Vec<File>> {
    let files = lister.find(&table.location, &Arc::new(Search::for_scans(table, &[]))).await?;
    let is_packed =
        |file: &&File| [".gz", ".zst", ".bz2"].iter().any(|it| file.location.ends_with(it));
    match files.iter().find(is_packed) {
        Some(file) => Err(Error::unsupported("compressed CSV")
            .with_hint(format!("Unpack {} first.", file.location))),
        None => Ok(files),
    }
}

async fn cut(file: File, csv: Csv, places: Arc<Places>) -> Result<Vec<ListedFile>> {
    let file = Arc::new(file);
    let mut records = Records::new(&csv, file.clone(), places.open(&file)?);
    // The position, the line and the number of records of each part.
    let mut parts = vec![(0, 1, 0)];
    while records.fill().await.map_err(to_error)? {
        while let Some(record) = records.take() {
            match parts.last_mut().filter(|part| record.position < part.0 + PART_BYTES) {
                Some(part) => part.2 += 1,
                None => parts.push((record.position, record.line, 1)),
            }
        }
        tokio::task::yield_now().await;
    }
    let ends = parts.iter().skip(1).map(|part| part.0).chain([file.size.0]);
    let listed = parts.iter().zip(ends).map(|(&(start, first_line, rows), end)| {
        let part = Some(TextPart { bytes: start..end, first_line });
        listed(Rows(rows), File { part, ..File::clone(&file) })
    });
    Ok(listed.collect())
}

fn listed(rows: Rows, file: File) -> ListedFile {
    let bytes = file.part.as_ref().map_or(file.size, |it| Bytes(it.bytes.end - it.bytes.start));
    let rows = rows.max(Rows(1));
    let file = Arc::new(File { nominal_rows: Some(rows), ..file });
    ListedFile { file, row_groups: vec![(rows, bytes)], zones: Arc::default() }
}

/// The same columns, in the types in which they are decoded.
fn readable(schema: &Schema) -> Result<SchemaRef> {
    let fields = schema.fields().iter().map(|field| match column_type(field.data_type()) {
        nested if nested.is_nested() => {
            Err(Error::unsupported(format!("the type of column \"{}\" in CSV", field.name())))
        }
        plain => Ok(Field::new(field.name(), plain, true)),
    });
    Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
}

/// Whole records.
#[derive(Default)]
struct Sample {
    text: Vec<u8>,
    records: u64,
}

impl Sample {
    async fn of(files: &[File], csv: &Csv, places: &Places) -> Result<Self> {
        let mut sample = Self::default();
        let Some(file) = files.iter().find(|file| file.size.0 > 0) else { return Ok(sample) };
        let file = Arc::new(file.clone());
        let mut records = Records::new(csv, file.clone(), places.open(&file)?);
        while sample.text.len() < SAMPLE_BYTES / 2 && records.fill().await.map_err(to_error)? {
            while let Some(record) = records.take() {
                sample.text.extend(record.text.iter().chain(b"\n"));
                sample.records += 1;
            }
        }
        Ok(sample)
    }

    fn rows_in(&self, size: Bytes) -> Rows {
        Rows((size.0 as f64 * self.records as f64 / self.text.len().max(1) as f64).round() as u64)
    }

    fn infer(&self, csv: &Csv) -> Result<SchemaRef> {
        let format = Format::default().with_header(csv.header).with_truncated_rows(true);
        let mut format = format.with_delimiter(csv.delimiter).with_quote(csv.quote);
        if csv.escape != csv.quote {
            format = format.with_escape(csv.escape);
        }
        let unknown = |why: String| {
            Error::new(SqlState::BAD_COPY_FILE_FORMAT, format!("the columns cannot be told: {why}"))
                .with_hint("List them in the statement.")
        };
        let inferred = format.infer_schema(&self.text[..], None);
        let (schema, _) = inferred.map_err(|cause| unknown(cause.to_string()))?;
        if schema.fields().is_empty() || !schema.fields().iter().map(|it| it.name()).all_unique() {
            return Err(unknown("the first line has no names, or has one twice".into()));
        }
        // Later rows may be finer than the first, or not be NULL.
        let widened = schema.fields().iter().map(|field| match field.data_type() {
            DataType::Null => Field::new(field.name(), DataType::Utf8, true),
            DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, _) => {
                Field::new(field.name(), DataType::Timestamp(TimeUnit::Microsecond, None), true)
            }
            _ => Field::clone(field),
        });
        Ok(Arc::new(Schema::new(widened.collect_vec())))
    }
}
