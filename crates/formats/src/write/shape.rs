//! What a new file's footer says of its rows and their bounds, in the form that the catalog keeps.

use arrow::datatypes::Schema;
use parquet::arrow::{PARQUET_FIELD_ID_META_KEY, parquet_column};
use parquet::file::metadata::ParquetMetaData;
use pivotwell_protocol::{Bytes, FieldId, Rows, Span, ZoneKey};
use pivotwell_runtime::zones;
use pivotwell_snapshot::{
    ColumnBounds, FileShape, PackedBounds, RowGroup, SECTIONS_OF_A_STORED_FILE,
};

use super::clusters::Clusters;

/// The columns that get bounds, by their positions. Only those of stored tables have field ids.
pub(super) fn bounded_columns(schema: &Schema) -> impl Iterator<Item = (usize, FieldId, ZoneKey)> {
    let columns = schema.fields().iter().enumerate().filter_map(|(at, field)| {
        let id = FieldId(field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()?);
        Some((at, id, zones::key(field.name(), field.data_type())?))
    });
    columns.take(zones::MOST_COLUMNS)
}

/// `schema` is the file's own.
pub(super) fn of_footer(
    footer: &ParquetMetaData,
    schema: &Schema,
    clusters: &Clusters,
) -> FileShape {
    let leaves = footer.file_metadata().schema_descr();
    let columns = Vec::from_iter(bounded_columns(schema).filter_map(|(at, id, key)| {
        Some((id, key, parquet_column(leaves, schema, schema.field(at).name())?.0))
    }));
    let groups = footer.row_groups().iter().zip(zones::of_footer(footer, schema));
    let groups = groups.enumerate().map(|(number, (group, zone))| {
        let rows = group.num_rows() as u64;
        let bounds = columns.iter().filter_map(|&(id, key, leaf)| {
            let nulls = group.column(leaf).statistics()?.null_count_opt();
            let values = match nulls == Some(rows) {
                true => Span::NONE,
                false => zone.0.iter().find(|(own, _)| *own == key)?.1,
            };
            // No type that has NaN has a zone key.
            Some((
                id,
                ColumnBounds { values, may_have_null: nulls != Some(0), may_have_nan: false },
            ))
        });
        let decoded_size = Bytes(group.total_byte_size() as u64);
        let bounds = PackedBounds::from_iter(bounds).with_gaps(|id| clusters.spans(number, id));
        RowGroup { rows: Rows(rows), decoded_size, bounds }
    });
    FileShape::new(groups, SECTIONS_OF_A_STORED_FILE)
}
