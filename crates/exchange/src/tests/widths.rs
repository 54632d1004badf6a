//! An output serves any range of prefixes, whatever number of readers it was laid out for.

use arrow::array::Float64Array;
use arrow::compute::{cast, concat_batches, take_record_batch};
use arrow::datatypes::{DataType, TimeUnit};
use pivotwell_protocol::{BUCKETS, prefix_of};
use pivotwell_runtime::bucket_hash::hash_to_buckets;
use rand::{RngExt, SeedableRng};

use super::layouts::{awkward_types, packable_types};
use super::*;
use crate::store::Place;

const READERS: [u32; 5] = [1, 1500, 4096, 8192, 300_000];

/// Reads only the ids, in random ranges. Half of those end beside some row's prefix.
fn check_ranges(rows: &RecordBatch, sink: &Sink, limit: Bytes, readers: u32) {
    let Layout::Hashed(keys) = &sink.layout else { panic!("{sink:?}") };
    let keys: Vec<_> = keys.iter().map(|key| rows.column(key.index()).clone()).collect();
    let mut hashes = Vec::new();
    hash_to_buckets(&keys, rows.num_rows(), &mut hashes).unwrap();
    let mut cluster = Cluster { readers, ..Cluster::new(2, limit) };
    cluster.write(1, sink, rows);

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(readers.into());
    let mut bounds = vec![0, PREFIXES];
    for _ in 0..8 {
        let own = prefix_of(hashes[random.random_range(0..hashes.len())]);
        bounds.extend([own, own + 1, random.random_range(0..PREFIXES)]);
    }
    bounds.sort_unstable();
    let ids_only = Arc::new(rows.schema().project(&[0]).unwrap());
    for (number, ends) in bounds.windows(2).enumerate() {
        let range = BucketRange { prefixes: ends[0]..ends[1] };
        let expected = ids(rows).into_iter().zip(&hashes).filter(|row| range.has_hash(*row.1));
        let expected = sorted(expected.map(|row| row.0).collect());
        let read = cluster.read_as(number % 2, Selection::Buckets(range), ids_only.clone());
        let read = sorted(read.unwrap().iter().flat_map(ids).collect());
        assert!(read == expected, "{ends:?} of {sink:?}, {limit} for {readers}");
    }
}

#[test]
fn any_range_has_exactly_its_rows_in_memory_on_disk_and_in_both() {
    let rows = shipments(0..400_000);
    for (limit, key) in [(IN_MEMORY, 0), (IN_MEMORY, 1), (Bytes::mib(4), 2), (ON_DISK, 1)] {
        READERS.into_iter().for_each(|it| check_ranges(&rows, &hashed_by(key), limit, it));
    }
}

#[test]
fn a_key_of_any_type_hashes_alike_after_it_was_stored_though_it_is_no_column() {
    let floats =
        (0..20_000).map(|id| [-0.0, 0.0, f64::NAN, -f64::NAN, f64::from(id)][id as usize % 5]);
    let floats = Arc::new(Float64Array::from_iter_values(floats));
    let floats = batch_of(vec![shipments(0..20_000).column(0).clone(), floats]);
    for rows in [awkward_types(20_000), packable_types(20_000), floats] {
        for key in 1..rows.num_columns() as u32 {
            let sink = sink(0..1, Layout::Hashed(vec![ColumnId(key), ColumnId(0)]));
            check_ranges(&rows, &sink, ON_DISK, 1);
        }
    }
}

#[test]
fn segments_that_are_evicted_are_still_found() {
    let mut cluster = Cluster { readers: 8192, ..Cluster::new(1, IN_MEMORY) };
    cluster.write(0, &hashed_by(0), &shipments(0..400_000));
    let read =
        || [0..9, 9..BUCKETS].map(|it| cluster.read(0, Selection::Buckets(it.into())).unwrap());
    let before = read();
    cluster.store(0).evict(IN_MEMORY).unwrap();
    assert!(read() == before && cluster.pool.reserved() == 0);
}

#[test]
fn one_of_thousands_of_readers_visits_one_segment_of_a_long_output() {
    let visits = [1, 8192].map(|readers| {
        let mut cluster = Cluster { readers, ..Cluster::new(1, IN_MEMORY) };
        cluster.write(0, &hashed_by(0), &shipments(0..600_000));
        let (output, _) = cluster.store(0).get((QUERY, AttemptId(0), EXCHANGE)).unwrap();
        let mut next = 0;
        std::iter::from_fn(|| output.runs().next_run(&mut next, &BucketRange::of(77).prefixes))
            .count()
    });
    assert!(visits[0] >= 8 && visits[1] == 1, "{visits:?}");
}

#[test]
fn short_runs_are_evicted_as_one_file_and_readers_on_their_way_lose_nothing() {
    let mut cluster = Cluster::new(1, IN_MEMORY);
    cluster.write(0, &hashed_by(1), &shipments(0..400_000));
    cluster.store(0).evict(IN_MEMORY).unwrap();
    assert_eq!(cluster.files(0).len(), 1);

    cluster.write(0, &hashed_by(1), &shipments(400_000..900_000));
    let begin = |batches| {
        let mut rest =
            futures::executor::block_on_stream(cluster.stream(0, ALL, shipments(0..0).schema()));
        let first: Vec<_> = rest.by_ref().take(batches).collect();
        cluster.store(0).evict(Bytes::mib(3)).unwrap();
        first.into_iter().chain(rest)
    };
    for reader in [1, 60, 90, 0].map(begin) {
        assert!(sorted(reader.flat_map(|batch| ids(&batch.unwrap())).collect()) == all(0..900_000));
    }
}

fn bytes_read_by_this_thread() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn four_thousand_readers_read_a_small_workers_disk_little_more_than_once() {
    let mut cluster = Cluster { readers: 4096, ..Cluster::with_pool(1, ON_DISK, Bytes::mib(102)) };
    cluster.write(0, &hashed_by(0), &shipments(0..1_200_000));
    let stored: u64 = cluster.files(0).iter().map(|file| file.metadata().unwrap().len()).sum();
    let before = bytes_read_by_this_thread();
    let read = |bucket| cluster.read(0, Selection::Buckets(BucketRange::of(bucket))).unwrap().len();
    assert_eq!((0..BUCKETS).map(read).sum::<usize>(), 1_200_000);
    let times = (bytes_read_by_this_thread() - before) as f64 / stored as f64;
    println!("{stored} bytes, read {times:.2} times");
    assert!((1.0..1.2).contains(&times), "{times}");
}

#[test]
fn damage_to_a_directory_or_a_small_page_is_noticed() {
    let mut cluster = Cluster { readers: 4096, ..Cluster::new(1, ON_DISK) };
    cluster.write(0, &hashed_by(0), &shipments(0..300));
    let file = &cluster.files(0)[0];
    let whole = std::fs::read(file).unwrap();
    for at in (0..whole.len()).rev().step_by(7) {
        let mut changed = whole.clone();
        changed[at] ^= 0x10;
        std::fs::write(file, changed).unwrap();
        let halves =
            [0..2000, 2000..BUCKETS].map(|it| cluster.read(0, Selection::Buckets(it.into())));
        assert!(halves.iter().any(|it| matches!(it, Err(Failure::Unreadable { .. }))), "{at}");
    }
}

#[test]
fn keys_that_are_packed_without_their_buckets_come_back_in_any_range() {
    let (mut random, mut bucketed) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
    let time = DataType::Timestamp(TimeUnit::Microsecond, None);
    let types =
        [DataType::Int64, DataType::Int32, DataType::UInt32, time, DataType::Decimal128(30, 0)];
    for case in 0..30 {
        let (repeats, has_nulls, bits) = ([1, 3][case % 2], case % 3 == 0, [18, 31][case / 15]);
        let drawn =
            Vec::from_iter((0..60_000).map(|_| random.random_range(-(1 << bits)..1 << bits)));
        let keys =
            (0..60_000).map(|row| (!has_nulls || row % 50 > 0).then(|| drawn[row / repeats]));
        let keys = cast(&Int64Array::from_iter(keys), &types[case % 5]).unwrap();
        let rows = batch_of(vec![Arc::new(Int64Array::from_iter_values(0..60_000)), keys]);
        let (readers, limit) = (READERS[1 + case % 4], [IN_MEMORY, ON_DISK][case / 5 % 3 / 2]);
        let mut cluster = Cluster { readers, ..Cluster::new(2, limit) };
        // A reply gathers the short stretches of many outputs.
        let sink = sink(0..2, Layout::Hashed(vec![ColumnId(1)]));
        cluster.write(0, &sink, &rows.slice(0, 50_000));
        (500..600).for_each(|it| _ = cluster.write(0, &sink, &rows.slice(100 * it, 100)));
        let (output, _) = cluster.store(0).get((QUERY, AttemptId(0), EXCHANGE)).unwrap();
        if let Place::Memory(held) = &output.runs().0.lock()[0].1 {
            bucketed += usize::from(held.run.all_rows().bucketing().is_some());
        }

        let mut bounds = Vec::from_iter((0..20).map(|_| random.random_range(0..PREFIXES)));
        bounds.extend([0, PREFIXES]);
        bounds.sort_unstable();
        let read = bounds.windows(2).enumerate().flat_map(|(number, ends)| {
            let selection = Selection::Buckets(BucketRange { prefixes: ends[0]..ends[1] });
            cluster.read_as(number % 2, selection, rows.schema()).unwrap()
        });
        let read = concat_batches(&rows.schema(), &Vec::from_iter(read)).unwrap();
        let written = take_record_batch(&rows, read.column(0)).unwrap();
        assert!(read == written && sorted(ids(&read)) == all(0..60_000), "case {case}");
    }
    assert!(bucketed > 5, "{bucketed}");
}
