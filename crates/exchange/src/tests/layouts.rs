//! Every layout and selection gives exactly its rows, from memory or disk, near or far.

use arrow::array::{
    Array, BinaryViewArray, BooleanArray, Decimal128Array, DictionaryArray, ListBuilder, NullArray,
    StringArray, StringViewBuilder, StructArray, TimestampMicrosecondArray, UInt32Array,
};
use arrow::compute::concat_batches;
use arrow::datatypes::{Int32Type, Schema};
use pivotwell_protocol::{SortBoundary, SortKey, bucket_of};

use super::*;
use crate::{ResultDecoder, compact_bytes, retyped};
use pivotwell_runtime::bucket_hash::hash_to_buckets;
use pivotwell_runtime::hash::hash_rows;

fn buckets(column: &ArrayRef) -> Vec<u16> {
    let mut hashes = Vec::new();
    hash_to_buckets(std::slice::from_ref(column), column.len(), &mut hashes).unwrap();
    hashes.into_iter().map(bucket_of).collect()
}

#[test]
fn a_range_of_buckets_has_exactly_the_rows_that_hash_there() {
    for (limit, key) in [IN_MEMORY, PACKED, ON_DISK].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut cluster = Cluster::new(2, limit);
        cluster.write(0, &hashed_by(key), &shipments(0..200_000));
        cluster.write(1, &hashed_by(key), &shipments(200_000..400_000));
        let buckets = buckets(shipments(0..400_000).column(key as usize));
        let hot = buckets[0];
        for range in [0..1, 1..700, 700..700, hot..hot + 1, hot + 1..4096, 4095..4096] {
            let expected: Vec<_> =
                (0..400_000).filter(|&id| range.contains(&buckets[id as usize])).collect();
            assert!(sorted(cluster.read(0, Selection::Buckets(range.into())).unwrap()) == expected);
        }
    }
}

#[test]
fn shares_divide_a_hot_bucket_alike_however_it_was_written() {
    let hot = buckets(shipments(0..1).column(1))[0];
    let share = |shares| Selection::Shares { buckets: (hot..hot + 1).into(), shares, of: 4 };
    let (mut first, mut again) = (Cluster::new(1, IN_MEMORY), Cluster::new(2, ON_DISK));
    first.write(0, &hashed_by(1), &shipments(0..100_000));
    again.write(1, &hashed_by(1), &shipments((0..100_000).rev()));

    let mut union = Vec::new();
    for shares in [0..1, 1..2, 2..4] {
        let rows = sorted(first.read(0, share(shares.clone())).unwrap());
        assert!(rows.len().abs_diff(12_500 * shares.len()) < 1000);
        let ids_only = Arc::new(shipments(0..0).schema().project(&[0]).unwrap());
        let recomputed = again.read_as(0, share(shares), ids_only).unwrap();
        assert!(sorted(recomputed.iter().flat_map(ids).collect()) == rows);
        union.extend(rows);
    }
    assert!(
        sorted(union) == sorted(first.read(0, Selection::Buckets((hot..hot + 1).into())).unwrap())
    );
}

fn sorted_by(column: u32, descending: bool) -> Layout {
    Layout::Sorted(vec![SortKey { column: ColumnId(column), descending, nulls_first: true }])
}

/// The selections between every eighth sample.
fn key_ranges(samples: &[SortBoundary]) -> Vec<Selection> {
    let inner = samples.iter().skip(8).step_by(8).cloned().map(Some);
    let bounds: Vec<_> = [None].into_iter().chain(inner).chain([None]).collect();
    bounds.windows(2).map(|b| Selection::Keys { from: b[0].clone(), to: b[1].clone() }).collect()
}

#[test]
fn key_ranges_between_samples_are_even_ordered_and_cover_the_output() {
    for limit in [IN_MEMORY, ON_DISK] {
        let mut cluster = Cluster::new(2, limit);
        let rows = shipments((0..300_000).map(|row| row * 7 % 300_000));
        let output = cluster.write(1, &sink(0..3, sorted_by(0, true)), &rows);
        assert_eq!(output.samples.len(), 64);
        let mut below = 300_000;
        for range in key_ranges(&output.samples) {
            let rows = sorted(cluster.read(0, range).unwrap());
            assert!(rows.len().abs_diff(300_000 / 8) < 8000, "{}", rows.len());
            assert!(rows == all(below - rows.len() as i64..below));
            below = rows[0];
        }
        assert_eq!(below, 0);
    }
}

#[test]
fn long_repeated_keys_that_are_not_stored_columns_still_fall_in_one_range_each() {
    let key = |id: i64| (id % 20 != 0).then(|| format!("{:0>400}", id % 20));
    let keys: StringViewArray = (0..20_000).map(key).collect();
    let rows = batch_of(vec![shipments(0..20_000).column(0).clone(), Arc::new(keys)]);
    for limit in [IN_MEMORY, ON_DISK] {
        let mut cluster = Cluster::new(1, limit);
        let output = cluster.write(0, &sink(0..1, sorted_by(1, false)), &rows);
        assert_eq!(output.size.bytes, Bytes(8 * 20_000));
        let (mut union, mut last_key) = (Vec::new(), None);
        for range in key_ranges(&output.samples) {
            let ids_only = Arc::new(rows.schema().project(&[0]).unwrap());
            let read: Vec<_> =
                cluster.read_as(0, range, ids_only).unwrap().iter().flat_map(ids).collect();
            assert!(read.iter().map(|&id| key(id)).min() > last_key);
            last_key = read.iter().map(|&id| key(id)).max();
            union.extend(read);
        }
        assert!(sorted(union) == all(0..20_000));
    }
}

#[test]
fn an_output_without_keys_keeps_its_order() {
    let unkeyed = || Layout::Hashed(vec![]);
    for (limit, layout) in [(IN_MEMORY, Layout::Result), (PACKED, unkeyed()), (ON_DISK, unkeyed())]
    {
        let mut cluster = Cluster::new(2, limit);
        cluster.write(1, &sink(0..3, layout), &shipments(0..400_000));
        (0..2).for_each(|on| assert!(cluster.read(on, ALL).unwrap() == all(0..400_000)));
    }
}

#[test]
fn rows_without_columns_are_counted() {
    let layouts = [Layout::Result, Layout::Hashed(vec![ColumnId(0)]), sorted_by(0, false)];
    for (limit, layout) in
        [IN_MEMORY, ON_DISK].into_iter().flat_map(|l| layouts.clone().map(|y| (l, y)))
    {
        let mut cluster = Cluster::new(2, limit);
        cluster.write(0, &sink(0..0, layout.clone()), &shipments(0..20_000));
        cluster.write(1, &sink(0..0, layout.clone()), &shipments(0..30_000));
        cluster.write(1, &sink(0..3, layout), &shipments(0..7));
        cluster.write(
            1,
            &sink(0..0, Layout::Hashed(vec![])),
            &shipments(0..3).project(&[]).unwrap(),
        );
        let count = |selection| -> usize {
            let batches = cluster.read_as(0, selection, Arc::new(Schema::empty())).unwrap();
            batches.iter().map(RecordBatch::num_rows).sum()
        };
        assert_eq!(
            count(Selection::Buckets((0..9).into())) + count(Selection::Buckets((9..4096).into())),
            50_010
        );
        let share = |shares| count(Selection::Shares { buckets: ALL_BUCKETS, shares, of: 2 });
        assert_eq!(share(0..1) + share(1..2), 50_010);
    }
}

/// An id, and a column of each type that is stored or measured in a way of its own.
pub(super) fn awkward_types(rows: i64) -> RecordBatch {
    let base = shipments(0..rows);
    let notes = base.column(2).as_string_view();
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    for (row, note) in notes.iter().enumerate() {
        lists.append_option((row % 5 != 0).then(|| vec![note; row % 3]));
    }
    let places = (0..rows).map(|id| ["Oslo", "Port of Rotterdam"].get(id as usize % 3).copied());
    batch_of(vec![
        base.column(0).clone(),
        Arc::new(lists.finish()),
        Arc::new(StructArray::from(base.clone())),
        Arc::new(places.collect::<DictionaryArray<Int32Type>>()),
        Arc::new(notes.iter().map(|n| n.map(str::as_bytes)).collect::<BinaryViewArray>()),
        Arc::new(notes.iter().collect::<StringArray>()),
        Arc::new((0..rows).map(|id| Some(id % 3 == 0)).collect::<BooleanArray>()),
        Arc::new(Decimal128Array::from_iter_values(0..rows.into())),
        Arc::new(NullArray::new(rows as usize)),
    ])
}

#[test]
fn every_type_comes_back_as_it_went_in() {
    let rows = awkward_types(30_000);
    let layouts = [Layout::Hashed(vec![ColumnId(3), ColumnId(4)]), sorted_by(4, true)];
    for (limit, layout) in
        [IN_MEMORY, ON_DISK].into_iter().flat_map(|l| layouts.clone().map(|y| (l, y)))
    {
        let mut cluster = Cluster::new(2, limit);
        cluster.write(0, &sink(0..9, layout.clone()), &rows.slice(0, 10_001));
        cluster.write(1, &sink(0..9, layout), &rows.slice(10_001, 19_999));
        let share = |shares| Selection::Shares { buckets: ALL_BUCKETS, shares, of: 2 };
        let read =
            [share(0..1), share(1..2)].map(|s| cluster.read_as(0, s, rows.schema()).unwrap());
        let read = concat_batches(&rows.schema(), read.iter().flatten()).unwrap();
        read.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        let order = arrow::compute::sort_to_indices(read.column(0), None, None).unwrap();
        assert!(arrow::compute::take_record_batch(&read, &order).unwrap() == rows);
    }
}

/// An id, and a column of each kind that is packed or narrowly is not.
pub(super) fn packable_types(rows: i64) -> RecordBatch {
    let ids = || (0..rows).map(|id| (id % 7 != 3).then_some(id));
    let micros = ids().map(|id| Some((1_700_000_000 + id? % 999) * 1_000_000));
    let words = ids().map(|id| Some(["", "rail", "Łódź by night"][id? as usize % 3]));
    let money = |last: i128| -> ArrayRef {
        let cents = ids().map(|id| id.map(|id| if id < rows - 9 { -5 } else { last }));
        Arc::new(cents.collect::<Decimal128Array>().with_precision_and_scale(30, 2).unwrap())
    };
    batch_of(vec![
        Arc::new(Int64Array::from_iter_values(0..rows)),
        Arc::new(micros.collect::<TimestampMicrosecondArray>().with_timezone("+01:00")),
        Arc::new(words.collect::<StringViewArray>()),
        Arc::new(ids().map(|id| Some(u32::MAX - id? as u32 % 3)).collect::<UInt32Array>()),
        Arc::new(Int64Array::new_null(rows as usize)),
        money(100),
        money(1 << 70),
    ])
}

#[test]
fn packed_rows_come_back_as_they_were_and_take_a_fraction_of_the_bytes() {
    let rows = packable_types(400_000);
    for limit in [IN_MEMORY, PACKED, ON_DISK] {
        let mut cluster = Cluster::new(2, limit);
        let output = cluster.write(1, &sink(0..7, Layout::Hashed(vec![ColumnId(0)])), &rows);
        let store = cluster.store(1);
        assert!(limit != PACKED || store.memory_bytes().0 < output.size.bytes.0 / 2);
        let whole = Request::whole("1", QUERY, AttemptId(0), EXCHANGE, output.size.rows);
        let sent: usize = store.reply(whole).map(|frame| frame.stored_bytes()).sum();
        assert!((sent as u64) < output.size.bytes.0 / 6, "{sent} of {}", output.size.bytes);
        for on in 0..2 {
            let read = [0..1, 1..40, 40..4096].map(|it| {
                cluster.read_as(on, Selection::Buckets(it.into()), rows.schema()).unwrap()
            });
            let read = concat_batches(&rows.schema(), read.iter().flatten()).unwrap();
            let order = arrow::compute::sort_to_indices(read.column(0), None, None).unwrap();
            assert!(arrow::compute::take_record_batch(&read, &order).unwrap() == rows);
        }
    }
}

#[test]
fn a_small_result_travels_inline_and_may_repeat_a_column() {
    let mut cluster = Cluster::new(1, ON_DISK);
    let columns = [2, 0, 2].map(ColumnId).to_vec();
    let sink = Sink { columns, ..sink(0..0, Layout::Result) };
    let small = cluster.write(0, &sink, &shipments(0..100));
    let large = cluster.write(0, &sink, &shipments(0..100_000));
    assert_eq!(cluster.store(0).inline_result(QUERY, AttemptId(1), &large), None);

    let mut bytes = cluster.store(0).inline_result(QUERY, AttemptId(0), &small).unwrap();
    let mut decoder =
        ResultDecoder::new(Request::whole("0", QUERY, AttemptId(0), EXCHANGE, Rows(100)));
    while !decoder.has_ended() {
        decoder.push(&Frame::split_from(&mut bytes).unwrap()).unwrap();
    }
    let expected = shipments(0..100).project(&[2, 0, 2]).unwrap();
    assert_eq!(retyped(&decoder.pop().unwrap(), &expected.schema()).unwrap(), expected);
    assert_eq!(decoder.pop(), None);
}

#[test]
fn an_output_reports_its_size_its_hot_bucket_and_its_sketches() {
    let mut cluster = Cluster::new(1, IN_MEMORY);
    let rows = shipments(0..100_000);
    let sketch = vec![ColumnId(1), ColumnId(2)];
    let output = cluster.write(0, &Sink { sketch: sketch.clone(), ..hashed_by(1) }, &rows);
    let read = cluster.read_as(0, ALL, rows.schema()).unwrap();
    let in_memory: usize = read.iter().map(RecordBatch::get_array_memory_size).sum();
    assert!(output.size.bytes.0.abs_diff(in_memory as u64) < output.size.bytes.0 / 100);
    let counted = cluster.bytes_read.load(std::sync::atomic::Ordering::Relaxed);
    assert_eq!(counted as usize, read.iter().map(compact_bytes).sum::<usize>());

    let [hot] = output.hot_buckets[..] else { panic!("{:?}", output.hot_buckets) };
    assert_eq!(hot.bucket, buckets(rows.column(1))[0]);
    assert!(hot.size.rows.0.abs_diff(50_000) < 100);
    assert!(hot.size.bytes.0.abs_diff(output.size.bytes.0 / 2) < output.size.bytes.0 / 20);
    assert_eq!(bucket_of(output.hot_keys[0].0), hot.bucket);
    let mut hashes = Vec::new();
    hash_rows(&[rows.column(1).slice(0, 1)], 1, &mut hashes).unwrap();
    assert_eq!(output.sketches[0].heavy[0].0, hashes[0]);
    assert_eq!(output.sketches[1].nulls, Rows(9091));

    let held = cluster.store(0).memory_bytes();
    let discarded = cluster.write(0, &Sink { sketch, ..sink(0..3, Layout::Discarded) }, &rows);
    assert_eq!((discarded.size, discarded.sketches), (output.size, output.sketches));
    assert_eq!(cluster.store(0).memory_bytes(), held);
}

#[test]
fn many_tiny_outputs_take_one_request_a_holder_and_come_in_full_batches() {
    let mut cluster = Cluster::new(41, IN_MEMORY);
    for output in 0..2000 {
        cluster.write(
            output as usize % 40,
            &hashed_by(0),
            &shipments(output * 10..output * 10 + 10),
        );
    }
    cluster.write(40, &hashed_by(0), &shipments(0..0));
    let batches = cluster.read_as(0, ALL, shipments(0..0).schema()).unwrap();
    assert_eq!(batches.iter().map(RecordBatch::num_rows).collect::<Vec<_>>(), [8192, 8192, 3616]);
    assert!(sorted(batches.iter().flat_map(ids).collect()) == all(0..20_000));
    assert_eq!(cluster.network.requests.lock().len(), 39, "not itself, nor the empty holder");
}

#[test]
fn outputs_with_like_keys_sample_different_places_among_them() {
    let (mut cluster, rows) = (Cluster::new(1, IN_MEMORY), shipments(0..6400));
    let key = SortKey { column: ColumnId(0), descending: false, nulls_first: false };
    let sink = sink(0..3, Layout::Sorted(vec![key]));
    let samples = (0..20).flat_map(|_| cluster.write(0, &sink, &rows).samples);
    let id = |it: SortBoundary| u32::from_be_bytes(*it.0.last_chunk().unwrap());
    let ids = sorted(samples.map(|it| id(it).into()).collect());
    assert!(ids.windows(2).all(|pair| pair[1] - pair[0] <= 10), "{ids:?}");
}
