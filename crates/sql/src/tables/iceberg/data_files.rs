//! What a manifest says of a file that a worker has written: its partition, and the bounds in its footer.

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, Literal, PrimitiveType,
    Struct, Transform,
};
use parquet::file::metadata::{ColumnChunkMetaData, PageIndexPolicy, ParquetMetaData};
use parquet::file::statistics::Statistics;
use pivotwell_formats::storage::{self, FooterError};
use pivotwell_protocol::{Error, File, Result};

use super::target::IcebergTarget;
use crate::tables::access::Places;

/// `location` is the file's as the table's metadata is to spell it.
pub async fn describe(
    file: &File,
    location: String,
    target: &IcebergTarget,
    places: &Places,
) -> Result<DataFile> {
    let pinned = Arc::new(File { constants: Default::default(), ..file.clone() });
    let ranges = places.open(&pinned)?;
    let read = storage::read_footer(&*ranges, &pinned, PageIndexPolicy::Skip, Default::default());
    let (footer, _) = read.await.map_err(|error| match error {
        FooterError::Unreadable(failure) => storage::to_error(failure),
        FooterError::Corrupt(cause) => Error::internal(cause),
    })?;
    let mut described = DataFileBuilder::default();
    add_metrics(&mut described, &footer, target);
    let offsets = footer.row_groups().iter().map(|it| it.column(0).byte_range().0 as i64);
    described
        .content(DataContentType::Data)
        .file_path(location)
        .file_format(DataFileFormat::Parquet)
        .partition(partition_of(file, target)?)
        .partition_spec_id(target.spec.spec_id())
        .record_count(footer.file_metadata().num_rows() as u64)
        .file_size_in_bytes(file.size.0)
        .split_offsets(Some(offsets.collect()))
        .build()
        .map_err(Error::internal)
}

fn partition_of(file: &File, target: &IcebergTarget) -> Result<Struct> {
    let (types, mut keys) = (target.partition_type()?, file.constants.iter());
    let values = target.spec.fields().iter().zip(types.fields()).map(|(field, result)| {
        let text = (field.transform != Transform::Void).then(|| keys.next()?.1.as_deref());
        let value = |text| literal(text, result.field_type.as_primitive_type()?);
        let unfit = || Error::internal("a partition's value does not fit its type");
        text.flatten().map(|text| value(text).ok_or_else(unfit)).transpose()
    });
    values.collect()
}

/// Reads what [`pivotwell_dialect::iceberg_partition`] has made.
fn literal(text: &str, of: &PrimitiveType) -> Option<Literal> {
    use PrimitiveType::*;
    let float = || Some(f64::from_bits(text.parse::<i64>().ok()? as u64));
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    Some(match of {
        Boolean => Literal::bool(text == "1"),
        Int | Date => Literal::int(text.parse::<i32>().ok()?),
        Long | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs => {
            Literal::long(text.parse::<i64>().ok()?)
        }
        Float => Literal::float(float()? as f32),
        Double => Literal::double(float()?),
        Decimal { .. } => Literal::decimal(text.parse().ok()?),
        String => Literal::string(text),
        Uuid => Literal::uuid(text.parse().ok()?),
        Fixed(_) | Binary => {
            Literal::binary((0..text.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?)
        }
    })
}

/// Only of the top-level columns, and with no bounds that the table's properties forbid.
fn add_metrics(file: &mut DataFileBuilder, footer: &ParquetMetaData, target: &IcebergTarget) {
    let (mut sizes, mut values, mut nulls) = (HashMap::new(), HashMap::new(), HashMap::new());
    let (mut lower, mut upper) = (HashMap::new(), HashMap::new());
    let (leaves, properties) = (footer.file_metadata().schema_descr(), target.base.properties());
    for leaf in 0..leaves.num_columns() {
        let field = &target.schema.as_struct().fields()[leaves.get_column_root_idx(leaf)];
        let Some(own) = field.field_type.as_primitive_type() else { continue };
        let mode = properties.get(&format!("write.metadata.metrics.column.{}", field.name));
        let mode = mode.or(properties.get("write.metadata.metrics.default")).map(String::as_str);
        if mode == Some("none") {
            continue;
        }
        let chunks = || footer.row_groups().iter().map(|it| it.column(leaf));
        let null_count = |it: &ColumnChunkMetaData| it.statistics()?.null_count_opt();
        sizes.insert(field.id, chunks().map(|it| it.compressed_size() as u64).sum());
        values.insert(field.id, chunks().map(|it| it.num_values() as u64).sum());
        nulls.extend(chunks().map(null_count).sum::<Option<u64>>().map(|it| (field.id, it)));
        let filled = chunks().filter(|it| null_count(it) != Some(it.num_values() as u64));
        let all: Option<Vec<_>> = filled.map(|it| bounds(it.statistics()?, own)).collect();
        let widest = all
            .into_iter()
            .flatten()
            .reduce(|(a, b), (c, d)| (if c < a { c } else { a }, if d > b { d } else { b }));
        if let Some((least, most)) = widest.filter(|_| mode != Some("counts")) {
            lower.insert(field.id, least);
            upper.insert(field.id, most);
        }
    }
    file.column_sizes(sizes).value_counts(values).null_value_counts(nulls);
    file.lower_bounds(lower).upper_bounds(upper);
}

/// None for a float, whose bounds say nothing without a count of its NaNs.
fn bounds(statistics: &Statistics, of: &PrimitiveType) -> Option<(Datum, Datum)> {
    let datum = |bytes: Option<&[u8]>| {
        let mut bytes = bytes?.to_vec();
        match (of, statistics) {
            (PrimitiveType::Float | PrimitiveType::Double, _) => return None,
            (PrimitiveType::Decimal { .. }, Statistics::Int32(_) | Statistics::Int64(_)) => {
                bytes.reverse()
            }
            _ => {}
        }
        Datum::try_from_bytes(&bytes, of.clone()).ok()
    };
    datum(statistics.min_bytes_opt()).zip(datum(statistics.max_bytes_opt()))
}
