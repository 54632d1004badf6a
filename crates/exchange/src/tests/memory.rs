//! The store keeps to its share, and gives everything back.

use std::time::{Duration, Instant};

use super::*;
use crate::OutputWriter;

/// Files are deleted in the background.
fn assert_nothing_left(cluster: &Cluster) {
    assert_eq!(cluster.pool.reserved(), 0);
    let start = Instant::now();
    while !cluster.files(0).is_empty() {
        assert!(start.elapsed() < Duration::from_secs(60), "files are left");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// A writer with runs in memory, runs on disk, and rows that are in no run yet.
fn half_done(cluster: &Cluster) -> OutputWriter {
    let rows = shipments(0..600_000);
    let mut writer =
        cluster.store(0).writer(QUERY, AttemptId(0), &hashed_by(0), &rows.schema(), 1).unwrap();
    writer.push(&rows).unwrap();
    assert!(cluster.store(0).memory_bytes() > Bytes(0) && !cluster.files(0).is_empty());
    writer
}

#[test]
fn a_writer_that_is_dropped_leaves_nothing() {
    let cluster = Cluster::with_pool(1, Bytes::mib(10), Bytes::mib(30));
    drop(half_done(&cluster));
    assert_nothing_left(&cluster);
}

#[test]
fn a_writer_that_finishes_after_its_discard_leaves_nothing() {
    let cluster = Cluster::with_pool(1, Bytes::mib(10), Bytes::mib(30));
    let mut writer = half_done(&cluster);
    cluster.store(0).discard_attempt(QUERY, AttemptId(0));
    assert_eq!(find(&writer.push(&shipments(0..1)).unwrap_err()), Some(Failure::Cancelled));
    assert_eq!(find(&writer.finish().unwrap_err()), Some(Failure::Cancelled));
    assert_nothing_left(&cluster);
}

#[test]
fn a_discard_takes_only_what_it_names() {
    let mut cluster = Cluster::new(1, ON_DISK);
    (0..3).for_each(|n| drop(cluster.write(0, &hashed_by(0), &shipments(n..n + 1))));
    cluster.store(0).discard_query(QueryId(QUERY.0 - 1));
    cluster.store(0).discard_attempt(QUERY, AttemptId(1));
    assert!(cluster.read(0, ALL).is_err());
    cluster.manifest.outputs.remove(1);
    assert_eq!(cluster.read(0, ALL).unwrap(), [0, 2]);
    cluster.store(0).discard_query(QUERY);
    assert_nothing_left(&cluster);
}

#[test]
fn a_new_store_empties_its_folder() {
    let mut cluster = Cluster::new(1, ON_DISK);
    cluster.write(0, &hashed_by(0), &shipments(0..1));
    OutputStore::new(&cluster.dir.path().join("0"), cluster.pool.clone(), ON_DISK).unwrap();
    assert!(cluster.files(0).is_empty());
}

#[test]
fn what_the_limit_or_the_pool_refuses_goes_to_disk() {
    let (ten, none) = (Bytes::mib(10), Bytes(0));
    for (limit, pool) in [(ten, Bytes::mib(100)), (IN_MEMORY, ten), (IN_MEMORY, none)] {
        let mut cluster = Cluster::with_pool(3, limit, pool);
        cluster.write(1, &hashed_by(0), &shipments(0..600_000));
        cluster.write(2, &hashed_by(0), &shipments(600_000..600_100));
        assert!(cluster.store(1).memory_bytes() <= limit.min(pool));
        assert!(!cluster.files(1).is_empty());
        assert!(sorted(cluster.read(0, ALL).unwrap()) == all(0..600_100));
    }
}

#[test]
fn eviction_frees_memory_and_does_not_disturb_a_reader() {
    let mut cluster = Cluster::new(1, IN_MEMORY);
    cluster.write(0, &hashed_by(0), &shipments(0..600_000));
    let (store, held) = (cluster.store(0), cluster.store(0).memory_bytes());
    assert_eq!(cluster.pool.reserved() as u64, held.0);
    let freed = store.evict(Bytes(1)).unwrap();
    assert!(Bytes(0) < freed && freed < held);
    assert_eq!(store.memory_bytes(), held - freed);

    let batches =
        futures::executor::block_on_stream(cluster.stream(0, ALL, shipments(0..0).schema()));
    let read = batches.enumerate().flat_map(|(number, batch)| {
        if number == 30 {
            assert_eq!(store.evict(held).unwrap(), held - freed);
        }
        ids(&batch.unwrap())
    });
    assert!(sorted(read.collect()) == all(0..600_000));
    assert_eq!(cluster.pool.reserved(), 0);
}

#[test]
fn a_few_rows_do_not_drag_along_the_buffers_that_they_came_from() {
    let few = shipments(0..200_000).slice(777, 10);
    let mut cluster = Cluster::new(2, IN_MEMORY);
    let output = cluster.write(1, &sink(0..3, Layout::Result), &few);
    assert!(output.size.bytes < Bytes::kib(1) && cluster.store(1).memory_bytes() < Bytes::kib(2));
    assert!(cluster.store(1).inline_result(QUERY, AttemptId(0), &output).unwrap().len() < 2048);

    cluster.write(0, &hashed_by(0), &shipments(0..200_000));
    let read = cluster.read_as(0, Selection::Buckets((0..1).into()), few.schema()).unwrap();
    assert!(read[0].get_array_memory_size() < 8 << 10);
}

#[test]
fn wide_rows_come_in_short_batches() {
    let wide = StringViewArray::from_iter_values((0..100).map(|_| "x".repeat(500 << 10)));
    let rows = batch_of(vec![shipments(0..100).column(0).clone(), Arc::new(wide)]);
    let mut cluster = Cluster::new(2, ON_DISK);
    cluster.write(1, &sink(0..2, Layout::Hashed(vec![ColumnId(0)])), &rows);
    for on in 0..2 {
        let batches = cluster.read_as(on, ALL, rows.schema()).unwrap();
        assert!(batches.iter().all(|batch| batch.num_rows() <= 5));
        assert!(sorted(batches.iter().flat_map(ids).collect()) == all(0..100));
    }
}
