use std::sync::Arc;

use arrow::array::{
    BinaryArray, Date32Array, Decimal128Array, FixedSizeBinaryArray, Float64Array, Int16Array,
    Int32Array, Int64Array, RecordBatch, StringArray, UInt32Array,
};
use arrow::compute::{cast, take};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataReader};
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::scan::codec::snappy;
use crate::scan::files::with_views;

const ROWS: usize = 3000;

/// Columns of every type that is decoded here, and a file of them with random settings.
fn random_file(random: &mut ChaCha8Rng) -> (RecordBatch, Bytes, ArrowReaderMetadata) {
    let (span, nulls) = (1i64 << random.random_range(0..20), [0.0, 0.03, 0.2, 0.9, 1.0]);
    let (nulls, repeats) = (nulls[random.random_range(0..5)], random.random_range(1..40));
    let mut draw = || (!random.random_bool(nulls)).then(|| random.random_range(-span..span));
    let runs =
        (0..).flat_map(|run| std::iter::repeat_n(draw(), if run % 9 == 0 { repeats } else { 1 }));
    let numbers: Vec<_> = runs.take(ROWS).collect();
    let all = || numbers.iter().copied();
    let text = |n: i64| [&n.to_string(), "é"][usize::from(n % 97 == 5)].repeat(n as usize % 31);
    // Differences of every width, and ones that wrap around.
    let shift = random.random_range(0..64);
    let spread = |n: i64| n.wrapping_mul(0x2545_f491_4f6c_dd1d) >> shift;
    let uuid = |n: i64| (i128::from(spread(n)) << 40).to_be_bytes();
    let decimals = |precision| {
        let values = Decimal128Array::from_iter(all().map(|n| n.map(i128::from)));
        Arc::new(values.with_precision_and_scale(precision, 2).unwrap()) as ArrayRef
    };
    let columns: [ArrayRef; _] = [
        Arc::new(Int64Array::from_iter(all())),
        Arc::new(Date32Array::from_iter(all().map(|n| n.map(|n| n as i32)))),
        Arc::new(Float64Array::from_iter(all().map(|n| n.map(|n| n as f64 / 3.0)))),
        Arc::new(StringArray::from_iter(all().map(|n| n.map(text)))),
        Arc::new(BinaryArray::from_iter(all().map(|n| n.map(i64::to_le_bytes)))),
        decimals(9),
        decimals(18),
        decimals(25),
        Arc::new(BooleanArray::from_iter(all().map(|n| n.map(|n| n % 3 == 0)))),
        Arc::new(Int16Array::from_iter(all().map(|n| n.map(|n| n as i16)))),
        Arc::new(Int64Array::from_iter(all().map(|n| n.map(spread)))),
        Arc::new(Int32Array::from_iter(all().map(|n| n.map(|n| spread(n) as i32)))),
        Arc::new(
            FixedSizeBinaryArray::try_from_sparse_iter_with_size(all().map(|n| n.map(uuid)), 16)
                .unwrap(),
        ),
        // Nearly all are equally long.
        Arc::new(StringArray::from_iter(
            all().map(|n| n.map(|n| format!("{:020}{}", n, ["", "x"][usize::from(n % 499 == 7)]))),
        )),
    ];
    let batch = RecordBatch::try_from_iter(('a'..).map(String::from).zip(columns)).unwrap();
    let codecs = [Compression::SNAPPY, Compression::UNCOMPRESSED, Compression::LZ4_RAW];
    let versions = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0];
    let properties = WriterProperties::builder()
        .set_compression(codecs[random.random_range(0..6) % 4 % 3])
        .set_writer_version(versions[random.random_range(0..2)])
        .set_encoding(Encoding::PLAIN)
        .set_dictionary_enabled(random.random_bool(0.7))
        .set_dictionary_page_size_limit(1 << random.random_range(8..20))
        .set_write_batch_size(50)
        .set_data_page_row_count_limit(random.random_range(50..2 * ROWS));
    let integers = ["a", "b", "f", "g", "j", "k", "l"].into_iter();
    let properties = integers.filter(|_| random.random()).fold(properties, |properties, name| {
        properties.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED)
    });
    let booleans = [Encoding::PLAIN, Encoding::RLE][random.random_range(0..2)];
    let properties = properties.set_column_encoding("i".into(), booleans);
    let mut writer =
        ArrowWriter::try_new(vec![], batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    let file = Bytes::from(writer.into_inner().unwrap());
    let index = [PageIndexPolicy::Optional, PageIndexPolicy::Skip][random.random_range(0..2)];
    let footer = ParquetMetaDataReader::new().with_page_index_policy(index).parse_and_finish(&file);
    (batch, file, with_views(footer.unwrap()).unwrap())
}

#[test]
fn any_runs_of_rows_are_those_that_were_written() {
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (batch, file, footer) = random_file(random);
        for (root, written) in batch.columns().iter().enumerate() {
            let mut column =
                FlatColumn::open(&file, &footer, 0, root, usize::MAX).unwrap().unwrap();
            let (longest, mut at) = (1 << random.random_range(1..12), 0);
            while at < ROWS {
                let mut rows = Vec::new();
                for _ in 0..random.random_range(1..8) {
                    let row_count = random.random_range(0..longest).min(ROWS - at);
                    let share = [0.0, 0.0, 0.05, 0.6, 1.0, 1.0][random.random_range(0..6)];
                    rows.extend(
                        (at as u32..).take(row_count).filter(|_| random.random_bool(share)),
                    );
                    at += row_count;
                }
                if rows.is_empty() {
                    continue;
                }
                let read = column.read(&rows.clone().into()).unwrap();
                let read = widen(&read, column.data_type()).unwrap();
                read.to_data().validate_full().unwrap();
                let expected = take(written, &UInt32Array::from(rows), None).unwrap();
                assert_eq!(&read, &cast(&expected, column.data_type()).unwrap(), "seed {seed}");
            }
        }
    }
}

#[test]
fn nearly_all_rows_and_nearly_none_are_those_that_were_written() {
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (batch, file, footer) = random_file(random);
        let share = [0.003, 0.01, 0.97, 0.995][seed as usize % 4];
        let is_wanted = |&row: &u32| row == ROWS as u32 - 1 || random.random_bool(share);
        let rows = UInt32Array::from(Vec::from_iter((0..ROWS as u32).filter(is_wanted)));
        for (root, written) in batch.columns().iter().enumerate() {
            let mut column =
                FlatColumn::open(&file, &footer, 0, root, usize::MAX).unwrap().unwrap();
            let read = column.read(&rows.values().to_vec().into()).unwrap();
            let expected = cast(&take(written, &rows, None).unwrap(), column.data_type()).unwrap();
            assert_eq!(&widen(&read, column.data_type()).unwrap(), &expected, "seed {seed}");
        }
    }
}

#[test]
fn rows_under_masks_are_those_that_were_written_with_or_without_their_nulls() {
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (batch, file, footer) = random_file(random);
        for (root, written) in batch.columns().iter().enumerate() {
            let mut column =
                FlatColumn::open(&file, &footer, 0, root, usize::MAX).unwrap().unwrap();
            column.read_runs_of_pages(1 << random.random_range(18..30));
            let mut at = random.random_range(0..50);
            while at < ROWS as u32 {
                let end = (at + random.random_range(1..1500)).min(ROWS as u32);
                let mut rows = RowList::Range(at..end);
                for _ in 0..random.random_range(0..3) {
                    let share = [0.1, 0.5, 0.7, 0.99][random.random_range(0..4)];
                    let kept =
                        BooleanBuffer::collect_bool(rows.len(), |_| random.random_bool(share));
                    let expected = Vec::from_iter(kept.set_indices().map(|it| it as u32));
                    let expected = pivotwell_runtime::gather::gather_32(&rows.to_vec(), &expected);
                    rows = rows.select(&kept, expected.len());
                    assert_eq!(rows.to_vec(), expected);
                }
                at = end + random.random_range(0..3) * random.random_range(0..200);
                if rows.len() == 0 {
                    continue;
                }
                let expected = take(written, &UInt32Array::from(rows.to_vec()), None).unwrap();
                let mut expected = cast(&expected, column.data_type()).unwrap();
                let read = match random.random() {
                    true => column.read(&rows).unwrap(),
                    false => {
                        let (values, present) = column.read_present(&rows).unwrap();
                        let has_value = arrow::compute::is_not_null(&expected).unwrap();
                        assert_eq!(&present, has_value.values());
                        expected = arrow::compute::filter(&expected, &has_value).unwrap();
                        values
                    }
                };
                read.to_data().validate_full().unwrap();
                assert_eq!(&widen(&read, column.data_type()).unwrap(), &expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_damaged_page_gives_an_error_or_a_sound_array() {
    let mut errors = 0;
    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (_, file, footer) = random_file(random);
        for (root, chunk) in footer.metadata().row_group(0).columns().iter().enumerate() {
            let ((start, length), mut bytes) = (chunk.byte_range(), file.to_vec());
            for _ in 0..3 {
                bytes[random.random_range(start..start + length) as usize] = random.random();
            }
            let bytes = Bytes::from(bytes);
            for step in [1, 3, 20] {
                let mut column = FlatColumn::open(&bytes, &footer, 0, root, 1 << 30);
                let column = column.as_mut().unwrap().as_mut().unwrap();
                match column.read(&Vec::from_iter((0..ROWS as u32).step_by(step)).into()) {
                    Ok(read) => read.to_data().validate_full().unwrap(),
                    Err(_) => errors += usize::from(step == 1),
                }
            }
        }
    }
    assert!(errors > 50);
}

#[test]
fn snappy_agrees_with_its_reference_on_sound_and_damaged_input() {
    for seed in 0..3000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut plain, longest) = (vec![0u8], 1 << random.random_range(2..9));
        while plain.len() < seed as usize * 3 {
            let distance = random.random_range(1..=plain.len().min(1 << (seed % 13)));
            (0..random.random_range(0..longest))
                .for_each(|_| plain.push(plain[plain.len() - distance]));
            (0..random.random_range(0..longest)).for_each(|_| plain.push(random.random()));
        }
        let mut packed = snap::raw::Encoder::new().compress_vec(&plain).unwrap();
        for _ in 0..4 {
            let expected = snap::raw::Decoder::new().decompress_vec(&packed).ok();
            for is_text in [false, true] {
                let length = snap::raw::decompress_len(&packed).unwrap_or(0);
                assert_eq!(
                    snappy::decompress(&[], &packed, length, is_text),
                    expected,
                    "seed {seed}"
                );
            }
            let at = random.random_range(2..packed.len());
            packed[at] = random.random();
        }
    }
}
