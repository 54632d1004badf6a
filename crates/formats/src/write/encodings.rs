//! Chooses how each column of a stored file is encoded, from the file's first rows.
//!
//! The library allocates a megabyte for each column that may be written as differences, and a quarter
//! of one for each Bloom filter. So only the columns that gain by them get them.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef, RecordBatch};
use parquet::basic::{Compression, Encoding, Type};
use parquet::file::properties::{WriterPropertiesBuilder, WriterVersion};
use parquet::schema::types::SchemaDescriptor;

use super::ROW_GROUP_ROWS;
use pivotwell_runtime::hash::hash_rows;

const INTEGER_DICTIONARY_BYTES: usize = 16 << 10;
/// A page is compressed only if that leaves less than this share of it. Decompressing a byte takes
/// several times as long as reading it from the page cache.
const WORTH_COMPRESSING: f64 = 0.5;
/// A page is the least that can be read to get one value.
const TEXT_PAGE_BYTES: usize = 64 << 10;

const DIFFERENCES_BYTES: usize = 1 << 20;
const MOST_COLUMNS_OF_DIFFERENCES: usize = 24;
/// With so many false matches, the filter of a full row group just fits in [`BLOOM_FILTER_BYTES`].
const FALSE_MATCHES: f64 = 0.03;
const BLOOM_FILTER_BYTES: usize = ROW_GROUP_ROWS;
const MOST_BLOOM_FILTERS: usize = 12;
/// Filters, and differences of 32 bits, each take at most such a share of the pool. On a small worker
/// they would leave no room for rows, and every batch would end a row group.
const EXTRAS_IN_POOL: usize = 64;

const SAMPLE_ROWS: std::ops::Range<usize> = 512..8192;

#[derive(Clone, Copy)]
pub(super) struct FirstRows<'a> {
    pub rows: &'a RecordBatch,
    /// The file will have no others.
    pub are_all: bool,
    /// The size of the memory pool in which they are written.
    pub pool_bytes: usize,
    /// The most rows of a row group.
    pub group_rows: usize,
}

/// How many distinct values a column seems to have.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Variety {
    Unknown,
    Few,
    Some,
    /// New ones keep coming, so a dictionary would soon be given up.
    Many,
}

/// Also returns the bytes that the writer will hold for a row group that has no rows yet.
pub(super) fn for_scans(
    portable: WriterPropertiesBuilder,
    leaves: &SchemaDescriptor,
    first: FirstRows<'_>,
) -> (WriterPropertiesBuilder, usize) {
    // Only a page of the second version can stay uncompressed, as packed numbers mostly should.
    let mut properties = portable
        .set_compression(Compression::LZ4_RAW)
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_encoding(Encoding::PLAIN)
        .set_data_page_v2_compression_ratio_threshold(WORTH_COMPRESSING);
    let most_rows = if first.are_all { first.rows.num_rows() } else { first.group_rows };
    let room = first.pool_bytes / EXTRAS_IN_POOL;
    let (mut differences, mut filters) = (0, 0);
    for (at, leaf) in leaves.columns().iter().enumerate() {
        let (values, path) =
            (first.rows.column(leaves.get_column_root_idx(at)), || leaf.path().clone());
        let (kind, variety) = (leaf.physical_type(), variety(values));
        if variety == Variety::Many {
            properties = properties.set_column_dictionary_enabled(path(), false);
        }
        match (kind, variety) {
            (Type::INT64, _) | (Type::INT32, Variety::Many | Variety::Some)
                if differences < MOST_COLUMNS_OF_DIFFERENCES
                    && (kind == Type::INT64 || differences < room / DIFFERENCES_BYTES) =>
            {
                differences += 1;
                properties = properties
                    .set_column_encoding(path(), Encoding::DELTA_BINARY_PACKED)
                    .set_column_dictionary_page_size_limit(path(), INTEGER_DICTIONARY_BYTES);
            }
            (Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY, _) => {
                properties = properties.set_column_data_page_size_limit(path(), TEXT_PAGE_BYTES);
                let is_looked_up = variety != Variety::Few && !values.data_type().is_nested();
                if is_looked_up && filters < MOST_BLOOM_FILTERS.min(room / BLOOM_FILTER_BYTES) {
                    filters += 1;
                    properties = properties
                        .set_column_bloom_filter_fpp(path(), FALSE_MATCHES)
                        .set_column_bloom_filter_max_ndv(path(), most_rows as u64);
                }
            }
            _ => {}
        }
    }
    (properties, differences * DIFFERENCES_BYTES + filters * BLOOM_FILTER_BYTES)
}

fn variety(values: &ArrayRef) -> Variety {
    let (rows, mut hashes) = (values.len().min(SAMPLE_ROWS.end), Vec::new());
    let sample = values.slice(0, rows);
    if rows - sample.logical_null_count() < SAMPLE_ROWS.start
        || values.data_type().is_nested()
        || hash_rows(&[sample], rows, &mut hashes).is_err()
    {
        return Variety::Unknown;
    }
    let (front, back) = hashes.split_at(rows / 2);
    let mut distinct: HashSet<_> = front.iter().collect();
    let in_front = distinct.len();
    distinct.extend(back);
    match distinct.len() {
        all if all * 32 > rows && all * 10 > in_front * 17 => Variety::Many,
        all if all * 10 > in_front * 11 => Variety::Some,
        _ => Variety::Few,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, StringViewArray};
    use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
    use parquet::file::properties::WriterProperties;

    use super::*;

    #[test]
    fn a_wide_table_leaves_a_small_pool_room_for_its_rows() {
        let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(0..1000));
        let texts = Arc::new(StringViewArray::from_iter_values((0..1000).map(|n| n.to_string())));
        let columns = [numbers.clone(), numbers, texts].into_iter().cycle();
        let rows =
            &RecordBatch::try_from_iter((0..36).map(|at| format!("c{at}")).zip(columns)).unwrap();
        let leaves = ArrowSchemaConverter::new().convert(rows.schema_ref()).unwrap();
        let held = |pool_bytes| {
            let first = FirstRows { rows, are_all: false, pool_bytes, group_rows: ROW_GROUP_ROWS };
            let properties = for_scans(WriterProperties::builder(), &leaves, first).0.build();
            let mut writer =
                ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
            writer.write(rows).unwrap();
            writer.memory_size()
        };
        assert!(held(64 << 20) < 4 << 20);
        assert!(held(usize::MAX) > 24 << 20);
    }
}
