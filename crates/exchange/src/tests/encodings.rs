//! Rows keep their values and their buckets, whichever encodings their runs happen to get.
//!
//! Each batch draws its own spread of numbers, vocabulary and share of NULLs. So one column is narrow
//! in one run and wide in the next, overflows in the middle of a run, and has other codes for the
//! same words in every output.

use arrow::array::{Array, BooleanArray, Decimal128Array, Float64Array, UInt64Array};
use arrow::compute::{cast, concat_batches, nullif, take_record_batch};
use arrow::datatypes::{DataType, TimeUnit};
use pivotwell_protocol::{BUCKETS, bucket_of};
use pivotwell_runtime::bucket_hash::hash_to_buckets;
use pivotwell_runtime::simd::uuid_text;
use pivotwell_runtime::uuids;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::compact_bytes;

const TYPES: [DataType; 14] = [
    DataType::Boolean,
    DataType::Int8,
    DataType::UInt16,
    DataType::Int32,
    DataType::UInt64,
    DataType::Float32,
    DataType::Float64,
    DataType::Timestamp(TimeUnit::Microsecond, None),
    DataType::Decimal128(38, 10),
    DataType::Utf8View,
    DataType::Utf8,
    DataType::BinaryView,
    DataType::LargeUtf8,
    uuids::TYPE,
];

fn pick<T: Copy>(random: &mut ChaCha8Rng, among: &[T]) -> T {
    *among.choose(random).unwrap()
}

fn draw_numbers(random: &mut ChaCha8Rng, rows: usize) -> Vec<i64> {
    let base = pick(random, &[0, 0, -100, i64::MIN, i64::MAX]);
    let (factor, shift) = (pick(random, &[1, 1, -1, 1000]), random.random_range(0..=64));
    let draw = |_| (random.random::<u64>().unbounded_shr(shift) as i64).wrapping_mul(factor);
    let numbers = Vec::from_iter((0..rows).map(draw).map(|it| it.wrapping_add(base)));
    let repeats = pick(random, &[1, 1, 3, 700]);
    (0..rows).map(|row| numbers[row / repeats]).collect()
}

/// `of_uuids` is the chance that nearly all are UUIDs.
fn draw_texts(random: &mut ChaCha8Rng, rows: usize, of_uuids: f64) -> ArrayRef {
    let count = pick(random, &[1, 5, 256, 257, rows]);
    let (least, most) = pick(random, &[(0, 6), (12, 13), (16, 17), (0, 40), (36, 36), (30, 70)]);
    let letters = pick(random, &[['a', 'b', '\0'], ['a', 'b', 'ł']]);
    let uuid_share =
        if random.random_bool(of_uuids) { pick(random, &[1.0, 1.0, 1.0, 0.999]) } else { 0.0 };
    let mut word = |_| -> String {
        if random.random_bool(uuid_share) {
            return String::from_utf8_lossy(&uuid_text(random.random())).into();
        }
        (0..random.random_range(least..=most)).map(|_| pick(random, &letters)).collect()
    };
    let words = StringViewArray::from_iter_values((0..count).map(&mut word));
    let chosen: UInt64Array = (0..rows).map(|_| random.random_range(0..count as u64)).collect();
    let shared = arrow::compute::take(&words, &chosen, None).unwrap();
    if random.random() { shared } else { Arc::new(shared.as_string_view().gc()) }
}

fn draw_column(random: &mut ChaCha8Rng, data_type: &DataType, rows: usize) -> ArrayRef {
    let numbers = draw_numbers(random, rows).into_iter();
    let values: ArrayRef = match data_type {
        DataType::Boolean => Arc::new(Int64Array::from_iter_values(numbers.map(|it| it % 2))),
        DataType::UInt64 => Arc::new(UInt64Array::from_iter_values(numbers.map(|it| it as u64))),
        DataType::Float64 => {
            Arc::new(Float64Array::from_iter_values(numbers.map(|it| f64::from_bits(it as u64))))
        }
        DataType::Decimal128(..) => {
            let wide_row = random.random_range(0..rows * 8);
            let shifted = |(row, it)| i128::from(it) << if row == wide_row { 40 } else { 0 };
            Arc::new(Decimal128Array::from_iter_values(numbers.enumerate().map(shifted)))
        }
        DataType::FixedSizeBinary(_) => uuids::array_of(
            numbers.map(|it| (it as u128).rotate_left(40)).collect(),
            None,
            data_type,
        ),
        number if number.is_primitive() => Arc::new(Int64Array::from_iter_values(numbers)),
        DataType::Utf8View => draw_texts(random, rows, 0.7),
        _ => draw_texts(random, rows, 0.15),
    };
    let share = pick(random, &[0.0, 0.0, 0.01, 0.5, 1.0]);
    let is_null: BooleanArray = (0..rows).map(|_| Some(random.random_bool(share))).collect();
    nullif(&cast(&values, data_type).unwrap(), &is_null).unwrap()
}

/// Writes outputs whose first column numbers their rows, and returns all the rows.
fn write_outputs(random: &mut ChaCha8Rng, cluster: &mut Cluster, key: u32) -> RecordBatch {
    let sink = sink(0..1 + TYPES.len() as u32, Layout::Hashed(vec![ColumnId(key)]));
    let (outputs, most_rows) = pick(random, &[(150, 4), (6, 500), (2, 8000)]);
    let (mut all, mut next_id) = (Vec::new(), 0);
    for attempt in (0..outputs).map(AttemptId) {
        let first = all.len();
        for _ in 0..random.random_range(1..5) {
            let rows = random.random_range(1..=most_rows);
            let mut columns: Vec<ArrayRef> =
                vec![Arc::new(Int64Array::from_iter_values((next_id..).take(rows)))];
            next_id += rows as i64;
            columns.extend(TYPES.iter().map(|it| draw_column(random, it, rows + 3).slice(3, rows)));
            all.push(batch_of(columns));
        }
        let holder = attempt.0 % 2;
        let store = cluster.store(holder as usize);
        let mut writer = store.writer(QUERY, attempt, &sink, &all[0].schema(), 1).unwrap();
        all[first..].iter().for_each(|batch| writer.push(batch).unwrap());
        let rows = writer.finish().unwrap().size.rows;
        cluster.manifest.outputs.push(OutputLocation { attempt, holder, rows });
    }
    concat_batches(&all[0].schema(), &all).unwrap()
}

#[test]
fn rows_of_random_encodings_come_back_from_their_own_buckets() {
    for seed in 0..84 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::new(2, pick(random, &[IN_MEMORY, IN_MEMORY, ON_DISK]));
        let key = 1 + seed as usize % TYPES.len();
        let written = write_outputs(random, &mut cluster, key as u32);
        let mut hashes = Vec::new();
        hash_to_buckets(&written.columns()[key..=key], written.num_rows(), &mut hashes).unwrap();

        let (cut, mut seen) = (random.random_range(0..BUCKETS - 9), Vec::new());
        let share = |shares| Selection::Shares { buckets: (0..cut).into(), shares, of: 3 };
        for (buckets, selection) in [
            (0..cut, share(0..1)),
            (0..cut, share(1..3)),
            (cut..cut + 9, Selection::Buckets((cut..cut + 9).into())),
            (cut + 9..BUCKETS, Selection::Buckets((cut + 9..BUCKETS).into())),
        ] {
            for read in cluster.read_as(0, selection, written.schema()).unwrap() {
                read.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
                let expected = take_record_batch(&written, read.column(0)).unwrap();
                assert!(read == expected, "seed {seed}");
                let own_bucket = |&id: &i64| buckets.contains(&bucket_of(hashes[id as usize]));
                assert!(ids(&read).iter().all(own_bucket), "seed {seed}");
                let held: usize = read.columns().iter().map(|it| it.get_buffer_memory_size()).sum();
                assert!(held < compact_bytes(&read) * 101 / 100 + 4096, "seed {seed}");
                seen.extend(ids(&read));
            }
        }
        assert!(sorted(seen) == all(0..written.num_rows() as i64), "seed {seed}");
    }
}

#[test]
fn a_uuid_is_packed_into_sixteen_bytes_also_after_few_rows_and_among_nulls() {
    let uuid = |row: u128| (!row.is_multiple_of(9)).then(|| uuid_text(row << 70));
    let rows =
        batch_of(vec![Arc::new(arrow::array::BinaryViewArray::from_iter((0..9000).map(uuid)))]);
    let mut packer = crate::packer::Packer::new(crate::flat::schema(&rows.schema()), false);
    for part in [rows.slice(0, 100), rows.slice(100, 8900)] {
        packer.push(part.columns().iter(), part.num_rows()).unwrap();
    }
    let packed = packer.pack(None, None).unwrap();
    assert_eq!(packed.bytes.len() / 9000, 16);
    assert!(crate::unpack::unpack(&[packed.into()], &rows.schema()).unwrap() == rows);
}

#[test]
fn a_key_is_sent_once_for_neighbours_that_share_it_and_to_many_readers_without_its_bucket() {
    let sent = |readers, lines_an_order: i64| {
        let mut cluster = Cluster { readers, ..Cluster::new(1, IN_MEMORY) };
        let keys = (0..60_000).map(|row| row / lines_an_order * 123_456_791 % (1 << 36));
        let rows = batch_of(vec![Arc::new(Int64Array::from_iter_values(keys))]);
        let size = cluster.write(0, &sink(0..1, Layout::Hashed(vec![ColumnId(0)])), &rows).size;
        let request = Request::whole("0", QUERY, AttemptId(0), EXCHANGE, size.rows);
        8 * cluster.store(0).reply(request).map(|it| it.stored_bytes()).sum::<usize>() / 60_000
    };
    assert_eq!([sent(1, 1), sent(1, 4)], [36, 10], "bits a row");
    assert_eq!([sent(256, 1), sent(256, 4)], [25, 8], "bits a row");
}
