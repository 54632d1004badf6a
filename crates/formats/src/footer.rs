//! What a Parquet footer is taken to mean, by the coordinator and the workers alike.
//!
//! Bounds that may be false are dropped here, so that nothing is ever ruled out by them.

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::datatypes::{
    DataType, Field, FieldRef, Fields, IntervalUnit, Schema, SchemaRef, TimeUnit,
};
use datafusion::datasource::file_format::parquet::Int96Coercer;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{
    ColumnOrder, ConvertedType, Encoding, LogicalType, SortOrder, TimeUnit as Unit, Type,
};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData,
};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type as Node, TypePtr};
use serde_json::Value;

use crate::pandas::RangeIndex;
use crate::scan::Calendar;

pub const INTERVAL_BYTES: i32 = 12;
const SPARK_SCHEMA: &str = "org.apache.spark.sql.parquet.row.metadata";
const SPARK_NOTES: &str = "org.apache.spark.";
const EARLY_ARROWS: [&str; 3] =
    ["parquet-cpp version", "parquet-cpp-arrow version 4.", "parquet-cpp-arrow version 5."];

/// The schema of the result has the types in which the library is to decode. See [`meant`].
pub fn interpret(footer: ParquetMetaData) -> Result<ArrowReaderMetadata> {
    check_rows(&footer)?;
    let mut notes = footer.file_metadata().key_value_metadata().into_iter().flatten();
    let is_from_arrow = notes.any(|note| note.key == ARROW_SCHEMA_META_KEY);
    let footer = if is_from_arrow { footer } else { with_raw_intervals(footer)? };
    let footer = Arc::new(without_doubtful_bounds(footer)?);
    let load = |options| ArrowReaderMetadata::try_new(footer.clone(), options);
    if is_from_arrow {
        // The library panics on a type that only the writer's own Arrow has.
        let noted = catch_unwind(AssertUnwindSafe(|| load(ArrowReaderOptions::new())));
        return noted
            .unwrap_or_else(|_| Err(ParquetError::NYI("an Arrow type that is noted".into())));
    }
    let plain = load(ArrowReaderOptions::new())?;
    // Spark and Hive write INT96. As nanoseconds, a year before 1678 or after 2262 would wrap around.
    let int96 = Int96Coercer::new(plain.parquet_schema(), plain.schema(), &TimeUnit::Microsecond);
    // Spark uses it only for instants. Other writers may mean a local time.
    match int96.with_timezone(is_by_spark(footer.file_metadata()).then(|| "UTC".into())).coerce() {
        Some(schema) => ArrowReaderMetadata::try_new(
            footer,
            ArrowReaderOptions::new().with_schema(schema.into()),
        ),
        None => Ok(plain),
    }
}

fn is_by_spark(file: &FileMetaData) -> bool {
    file.key_value_metadata().into_iter().flatten().any(|note| note.key.starts_with(SPARK_NOTES))
}

pub(crate) fn note<'a>(file: &'a FileMetaData, key: &str) -> Option<&'a str> {
    file.key_value_metadata()?.iter().find(|note| note.key == key)?.value.as_deref()
}

/// The file's columns as their writer meant them. Those that only a note holds come last.
pub fn meant(footer: &ArrowReaderMetadata) -> SchemaRef {
    let written = in_meant_types(footer);
    let noted = RangeIndex::all_of(footer).into_iter().filter(|it| it.is_named && it.is_whole);
    let noted: Vec<_> =
        noted.map(|it| Arc::new(Field::new(it.name, DataType::Int64, true))).collect();
    match noted.is_empty() {
        true => written,
        false => Arc::new(Schema::new([written.fields(), &noted[..]].concat())),
    }
}

/// The columns with Spark's `INT96` instants as UTC's clock shows them, if the file has any. A table that
/// has taken `INT96` for `timestamp`, from other writers' files or in an earlier version, reads them so.
pub fn meant_as_clocks(footer: &ArrowReaderMetadata) -> Option<SchemaRef> {
    let clock = |leaf: &ColumnDescPtr| {
        (leaf.physical_type() == Type::INT96)
            .then_some(DataType::Timestamp(TimeUnit::Microsecond, None))
    };
    let leaves: Vec<_> = footer.parquet_schema().columns().iter().map(clock).collect();
    (is_by_spark(footer.metadata().file_metadata()) && leaves.iter().any(Option::is_some))
        .then(|| with_leaves(&meant(footer), leaves))
}

/// They differ where the library decodes only bytes or integers.
fn in_meant_types(footer: &ArrowReaderMetadata) -> SchemaRef {
    // A row group has the schema as it was written.
    let first = footer.metadata().row_groups().first();
    let leaves = first.map_or(footer.parquet_schema(), |group| group.schema_descr()).columns();
    let schema = with_leaves(footer.schema(), leaves.iter().map(meant_by).collect());
    let by_spark = note(footer.metadata().file_metadata(), SPARK_SCHEMA);
    let by_spark = by_spark.filter(|noted| noted.contains("\"interval "));
    match by_spark.and_then(|noted| serde_json::from_str(noted).ok()) {
        Some(noted) => Arc::new(Schema::new(as_noted_by_spark(schema.fields(), &noted))),
        None => schema,
    }
}

/// `leaves` has the new type of each, if it gets one.
fn with_leaves(schema: &SchemaRef, leaves: Vec<Option<DataType>>) -> SchemaRef {
    if leaves.iter().all(Option::is_none) {
        return schema.clone();
    }
    let mut leaves = leaves.into_iter();
    let fields = schema.fields().iter().map(|field| meant_field(field, &mut leaves));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

fn meant_field(field: &FieldRef, leaves: &mut std::vec::IntoIter<Option<DataType>>) -> FieldRef {
    use DataType::*;
    let data_type = match field.data_type() {
        Struct(fields) => Struct(fields.iter().map(|it| meant_field(it, leaves)).collect()),
        Map(entries, is_sorted) => Map(meant_field(entries, leaves), *is_sorted),
        List(item)
        | LargeList(item)
        | FixedSizeList(item, _)
        | ListView(item)
        | LargeListView(item) => List(meant_field(item, leaves)),
        other => leaves.next().flatten().unwrap_or_else(|| other.clone()),
    };
    Arc::new(Field::clone(field).with_data_type(data_type))
}

fn meant_by(leaf: &ColumnDescPtr) -> Option<DataType> {
    match leaf.converted_type() {
        ConvertedType::ENUM => Some(DataType::Utf8),
        ConvertedType::INTERVAL => Some(DataType::Interval(IntervalUnit::MonthDayNano)),
        _ => None,
    }
}

/// Spark writes an interval as a plain count of microseconds or of months, and says so only in its own
/// note of the schema. That goes by name, since pyarrow keeps the note as it moves, drops or casts columns.
fn as_noted_by_spark(fields: &Fields, noted: &Value) -> Fields {
    fn as_noted(field: &FieldRef, noted: &Value) -> FieldRef {
        use DataType::*;
        let noted = noted.get("sqlType").unwrap_or(noted);
        let units = noted.as_str().and_then(|name| name.strip_prefix("interval "));
        let counts_months = units.map(|it| it.starts_with("year") || it.starts_with("month"));
        let data_type = match (field.data_type(), counts_months) {
            (Int32, Some(true)) => Interval(IntervalUnit::MonthDayNano),
            (Int64, Some(false)) => Duration(TimeUnit::Microsecond),
            (Struct(entry), _) if noted["type"] == "map" && entry.len() == 2 => {
                let parts = entry.iter().zip(["keyType", "valueType"]);
                Struct(parts.map(|(part, name)| as_noted(part, &noted[name])).collect())
            }
            (Struct(fields), _) => Struct(as_noted_by_spark(fields, noted)),
            (Map(entries, is_sorted), _) => Map(as_noted(entries, noted), *is_sorted),
            (
                List(item)
                | LargeList(item)
                | FixedSizeList(item, _)
                | ListView(item)
                | LargeListView(item),
                _,
            ) => List(as_noted(item, &noted["elementType"])),
            _ => return field.clone(),
        };
        Arc::new(Field::clone(field).with_data_type(data_type))
    }
    let noted = noted["fields"].as_array().into_iter().flatten();
    let types: HashMap<_, _> =
        noted.map(|field| (field["name"].as_str(), &field["type"])).collect();
    let of =
        |field: &FieldRef| types.get(&Some(field.name().as_str())).map(|it| as_noted(field, it));
    fields.iter().map(|field| of(field).unwrap_or_else(|| field.clone())).collect()
}

/// The library drops the months of an interval, so it is told that they are plain bytes.
fn with_raw_intervals(footer: ParquetMetaData) -> Result<ParquetMetaData> {
    fn raw(node: &TypePtr) -> Result<TypePtr> {
        let about = node.get_basic_info();
        Ok(Arc::new(match node.as_ref() {
            Node::GroupType { fields, .. } => {
                let fields = fields.iter().map(raw).collect::<Result<_>>()?;
                Node::GroupType { basic_info: about.clone(), fields }
            }
            _ if about.converted_type() != ConvertedType::INTERVAL => return Ok(node.clone()),
            _ => Node::primitive_type_builder(about.name(), Type::FIXED_LEN_BYTE_ARRAY)
                .with_length(INTERVAL_BYTES)
                .with_repetition(about.repetition())
                .with_id(about.has_id().then(|| about.id()))
                .build()?,
        }))
    }
    let file = footer.file_metadata();
    let mut leaves = file.schema_descr().columns().iter();
    if footer.num_row_groups() == 0
        || leaves.all(|it| it.converted_type() != ConvertedType::INTERVAL)
    {
        return Ok(footer);
    }
    let file = FileMetaData::new(
        file.version(),
        file.num_rows(),
        file.created_by().map(Into::into),
        file.key_value_metadata().cloned(),
        Arc::new(SchemaDescriptor::new(raw(&file.schema_descr().root_schema_ptr())?)),
        file.column_orders().cloned(),
    );
    let mut old = footer.into_builder();
    let new = ParquetMetaData::new(file, old.take_row_groups()).into_builder();
    Ok(new
        .set_column_index(old.take_column_index())
        .set_offset_index(old.take_offset_index())
        .build())
}

/// `count(*)` reads nothing but these counts, so a second number must bear each out. Either will do,
/// since some writers get the file's total wrong, and some the counts of values.
fn check_rows(footer: &ParquetMetaData) -> Result<()> {
    let groups = footer.row_groups();
    let total: i128 = groups.iter().map(|group| i128::from(group.num_rows())).sum();
    let is_borne_out = |group: &RowGroupMetaData| {
        group.columns().iter().any(|chunk| match chunk.column_descr().max_rep_level() {
            0 => chunk.num_values() == group.num_rows(),
            _ => chunk.num_values() >= group.num_rows(),
        })
    };
    let (said, is_positive) =
        (footer.file_metadata().num_rows(), groups.iter().all(|it| it.num_rows() >= 0));
    match is_positive
        && (total == said.into() || (total > said.into() && groups.iter().all(is_borne_out)))
    {
        true => Ok(()),
        false => Err(ParquetError::General("its counts of rows contradict each other".into())),
    }
}

fn without_doubtful_bounds(footer: ParquetMetaData) -> Result<ParquetMetaData> {
    // A writer that has contradicted itself about a column may be as wrong where that does not show.
    let chunks = || {
        let groups = footer.row_groups().iter().enumerate();
        groups.flat_map(|(at, group)| group.columns().iter().enumerate().map(move |it| (at, it)))
    };
    let absurd: HashSet<_> =
        chunks().filter(|(_, it)| is_absurd(it.1)).map(|(_, it)| it.0).collect();
    let doubtful = chunks().filter(|&(_, (leaf, chunk))| {
        absurd.contains(&leaf) || is_doubtful(footer.file_metadata(), leaf, chunk)
    });
    let doubtful: Vec<_> = doubtful.map(|(at, (leaf, _))| (at, leaf)).collect();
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
        && is_written_by(file, "parquet-cpp version");
    // This one takes a categorical's bounds in the order of its categories, and counts no `NaT`.
    let is_misordered = is_written_by(file, "fastparquet")
        && (has_dictionary(chunk) || Calendar::of(column, file) == Calendar::WithNat);
    // Before Arrow 6, this one counted no NULL in a categorical (ARROW-12513).
    let is_uncounted =
        is_bytes && has_dictionary(chunk) && EARLY_ARROWS.iter().any(|it| is_written_by(file, it));
    // These leave a whole page out of the bounds if it has a NaN, and nothing shows that they did.
    let is_float = matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE)
        || column.logical_type_ref() == Some(&LogicalType::Float16);
    let is_partial =
        is_float && (is_written_before(file, "Polars", (2, 2)) || is_written_by(file, "Arrow2"));
    if is_old_decimal
        || is_misordered
        || is_uncounted
        || is_partial
        || order == Some(&ColumnOrder::UNKNOWN)
    {
        return true;
    }
    let is_shifted = |least: i64| !Calendar::of(column, file).spares(least, column);
    // As a time of 2262, DuckDB's `infinity` would be below later constants.
    let has_infinity = |bounds: &ValueStatistics<i64>| {
        (bounds.min_opt() == Some(&-i64::MAX) || bounds.max_opt() == Some(&i64::MAX))
            && matches!(column.logical_type_ref(), Some(LogicalType::Timestamp(it)) if it.unit == Unit::NANOS)
    };
    match chunk.statistics() {
        Some(Statistics::Int64(bounds)) if has_infinity(bounds) => true,
        Some(Statistics::Int32(bounds))
            if bounds.min_opt().is_some_and(|&it| it < 0 && is_shifted(it.into())) =>
        {
            true
        }
        Some(Statistics::Int64(bounds))
            if bounds.min_opt().is_some_and(|&it| it < 0 && is_shifted(it)) =>
        {
            true
        }
        Some(Statistics::Float(bounds)) => both(bounds).any(|it| it.is_nan()),
        Some(Statistics::Double(bounds)) => both(bounds).any(|it| it.is_nan()),
        // The first bounds that the format had compare numbers and bytes as signed, whatever they are.
        // Those of bytes can be false even if they are equal (PARQUET-251).
        Some(bounds) if bounds.is_min_max_deprecated() => {
            let are_equal = bounds.min_bytes_opt() == bounds.max_bytes_opt();
            (is_bytes && bounds.min_bytes_opt().is_some())
                || (column.sort_order() != SortOrder::SIGNED && !are_equal)
        }
        _ => false,
    }
}

pub(crate) fn is_written_by(file: &FileMetaData, writer: &str) -> bool {
    file.created_by().is_some_and(|name| name.starts_with(writer))
}

/// By `writer`, before this major and minor version. One that names no version is earlier.
pub(crate) fn is_written_before(file: &FileMetaData, writer: &str, version: (u32, u32)) -> bool {
    let own = || {
        let (_, numbers) = file.created_by()?.split_once(" version ")?;
        let mut numbers = numbers.trim_start_matches('v').split('.').map(|it| it.parse().ok());
        numbers.next()?.zip(numbers.next()?)
    };
    is_written_by(file, writer) && own().is_none_or(|own| own < version)
}

fn both<T>(bounds: &ValueStatistics<T>) -> impl Iterator<Item = &T> {
    bounds.min_opt().into_iter().chain(bounds.max_opt())
}

fn has_dictionary(chunk: &ColumnChunkMetaData) -> bool {
    chunk.dictionary_page_offset().is_some()
        || chunk
            .encodings()
            .any(|it| matches!(it, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY))
}

/// Whether its statistics contradict themselves, or the column's type.
fn is_absurd(chunk: &ColumnChunkMetaData) -> bool {
    let Some(statistics) = chunk.statistics() else { return false };
    let most_nulls = match chunk.column_descr().max_def_level() {
        0 => 0,
        _ => chunk.num_values().max(0) as u64,
    };
    statistics.null_count_opt().is_some_and(|nulls| nulls > most_nulls) || is_inverted(chunk)
}

/// Whether the least of its bounds is above the most.
fn is_inverted(chunk: &ColumnChunkMetaData) -> bool {
    fn by<'a, T, K: PartialOrd>(bounds: &'a ValueStatistics<T>, key: impl Fn(&'a T) -> K) -> bool {
        bounds.min_opt().zip(bounds.max_opt()).is_some_and(|(least, most)| key(least) > key(most))
    }
    let column = chunk.column_descr();
    let is_signed = column.sort_order() == SortOrder::SIGNED;
    // Only a decimal's bytes are signed, and it is big-endian.
    let number = |bytes: &[u8]| {
        let sign = if bytes.first().is_some_and(|it| *it > 127) { -1.0 } else { 0.0 };
        bytes.iter().fold(sign, |high: f64, &byte| high * 256.0 + f64::from(byte))
    };
    match chunk.statistics() {
        Some(Statistics::Boolean(bounds)) => by(bounds, |it| it),
        Some(Statistics::Int32(bounds)) if is_signed => by(bounds, |it| it),
        Some(Statistics::Int32(bounds)) => by(bounds, |it| it.cast_unsigned()),
        Some(Statistics::Int64(bounds)) if is_signed => by(bounds, |it| it),
        Some(Statistics::Int64(bounds)) => by(bounds, |it| it.cast_unsigned()),
        Some(Statistics::Float(bounds)) => by(bounds, |it| it),
        Some(Statistics::Double(bounds)) => by(bounds, |it| it),
        Some(Statistics::ByteArray(bounds)) if is_signed => by(bounds, |it| number(it.data())),
        Some(Statistics::ByteArray(bounds)) => by(bounds, |it| it.data()),
        Some(Statistics::FixedLenByteArray(bounds)) if is_signed => {
            by(bounds, |it| number(it.data()))
        }
        Some(Statistics::FixedLenByteArray(bounds)) => by(bounds, |it| it.data()),
        Some(Statistics::Int96(_)) | None => false,
    }
}
