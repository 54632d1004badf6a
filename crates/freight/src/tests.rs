use std::collections::HashMap;

use arrow::array::{AsArray, RecordBatch, UInt64Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::Int64Type;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;

fn small(seed: u64) -> Freight {
    Freight::new(0.02, seed).unwrap()
}

fn in_parts(freight: Freight, table: Table, parts: u64) -> RecordBatch {
    let parts = (0..parts).map(|number| freight.rows_of(table, Part::new(number, parts).unwrap()));
    let batches: Vec<_> = parts.flat_map(|rows| freight.batches(table, rows)).collect();
    concat_batches(&freight.schema(table), &batches).unwrap()
}

fn ids(table: Table, column: &str) -> Vec<Option<i64>> {
    in_parts(small(1), table, 1)[column].as_primitive::<Int64Type>().iter().collect()
}

/// The commonest value, and its share.
fn hottest(values: &[Option<i64>]) -> (Option<i64>, f64) {
    let mut counts = HashMap::new();
    values.iter().for_each(|value| *counts.entry(*value).or_insert(0) += 1);
    let (value, count) = counts.into_iter().max_by_key(|(_, count)| *count).unwrap();
    (value, f64::from(count) / values.len() as f64)
}

#[test]
fn the_rows_depend_on_the_seed_and_not_on_the_parts() {
    for table in Table::ALL {
        let whole = in_parts(small(1), table, 1);
        assert_eq!(whole.num_rows() as u64, small(1).rows(table));
        assert!(whole == in_parts(small(1), table, 37), "{table:?}");
        assert!(whole != in_parts(small(2), table, 1), "{table:?}");
    }
}

#[test]
fn the_smallest_and_the_largest_scale_have_first_and_last_rows() {
    for scale in [1e-9, LARGEST_SCALE] {
        let freight = Freight::new(scale, u64::MAX).unwrap();
        for table in Table::ALL {
            let rows = freight.rows(table);
            assert_eq!(
                freight.batches(table, 0..5).chain(freight.batches(table, rows - 5..rows)).count(),
                2
            );
        }
    }
    assert!([0.0, -1.0, f64::NAN, f64::INFINITY].iter().all(|&s| Freight::new(s, 1).is_err()));
}

#[test]
fn one_customer_has_a_third_of_the_shipments_and_many_keys_are_null() {
    let (customer, share) = hottest(&ids(Table::Shipments, "customer_id"));
    assert!(customer == Some(1) && (0.32..0.35).contains(&share));
    assert!(matches!(hottest(&ids(Table::Invoices, "shipment_id")), (None, 0.25..)));
}

#[test]
fn some_keys_are_hot_only_at_the_end() {
    let scanned = ids(Table::Scans, "shipment_id");
    let (early, late) = scanned.split_at(scanned.len() * 9 / 10);
    let (stuck, share) = hottest(late);
    assert!(share > 0.6 && !early.contains(&stuck));
    let lanes = ids(Table::Shipments, "lane_id");
    assert_ne!(hottest(&lanes[..2000]).0, hottest(&lanes[lanes.len() - 2000..]).0);
}

#[test]
fn a_shipment_and_its_contract_and_invoices_agree_on_the_customer() {
    let agree = |from: Table, key: &str, to: Table| {
        let theirs = ids(to, "customer_id");
        let mut own = ids(from, key).into_iter().zip(ids(from, "customer_id"));
        own.all(|(key, customer)| key.is_none_or(|key| theirs[key as usize - 1] == customer))
    };
    assert!(agree(Table::Shipments, "contract_id", Table::Contracts));
    assert!(agree(Table::Invoices, "shipment_id", Table::Shipments));
}

#[test]
fn parts_fill_one_folder_which_refuses_another_data_set() {
    let folder = tempfile::tempdir().unwrap();
    for number in [1, 0] {
        small(1).write(folder.path(), Part::new(number, 2).unwrap(), Disorder::NONE, drop).unwrap();
    }
    let files = std::fs::read_dir(folder.path().join("scans")).unwrap();
    let mut paths: Vec<_> = files.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let read = paths.iter().flat_map(|path| {
        let file = std::fs::File::open(path).unwrap();
        ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap()
    });
    let read: Vec<_> = read.map(Result::unwrap).collect();
    let read = concat_batches(&small(1).schema(Table::Scans), &read).unwrap();
    assert!(paths.len() > 2 && read == in_parts(small(1), Table::Scans, 1));

    let refused = small(2).write(folder.path(), Part::new(0, 2).unwrap(), Disorder::NONE, drop);
    assert!(matches!(refused, Err(Error::Occupied { .. })));
    let disorder = Disorder::new(0.1).unwrap();
    let refused = small(1).write(folder.path(), Part::new(0, 2).unwrap(), disorder, drop);
    assert!(matches!(refused, Err(Error::Occupied { .. })));
}

#[test]
fn disorder_moves_its_share_of_the_rows_far_and_loses_none() {
    for (table, share) in Table::ALL.into_iter().flat_map(|t| [0.0, 0.01, 0.5, 1.0].map(|s| (t, s)))
    {
        let rows = small(1).rows(table);
        let placement = Placement::new(&small(1), table, Disorder::new(share).unwrap());
        let mut placed = placement.rows_at(0..rows);
        let distances = placed.iter().zip(0..).map(|(row, place)| row.abs_diff(place));
        let moves: Vec<_> = distances.filter(|distance| *distance > 0).collect();
        assert!((moves.len() as f64 - share * rows as f64).abs() < 2.0, "{table:?} {share}");
        if moves.len() > 500 {
            // Two random places are a third of the table apart, on average.
            let mean = moves.iter().sum::<u64>() as f64 / moves.len() as f64 / rows as f64;
            assert!((0.28..0.39).contains(&mean), "{table:?} {share}: {mean}");
        }
        placed.sort();
        assert!(placed.into_iter().eq(0..rows), "{table:?} {share}");
    }
    assert!([-0.1, 1.1, f64::NAN].iter().all(|&share| Disorder::new(share).is_err()));
}

#[test]
fn disorder_changes_no_row_and_does_not_depend_on_the_parts() {
    let disorder = Disorder::new(0.3).unwrap();
    for table in Table::ALL {
        let parts = (0..7).map(|number| small(1).rows_of(table, Part::new(number, 7).unwrap()));
        let made: Vec<_> = parts.flat_map(|it| small(1).batches_at(table, it, disorder)).collect();
        let placement = Placement::new(&small(1), table, disorder);
        let rows = placement.rows_at(0..small(1).rows(table)).into_iter();
        let wanted =
            take_record_batch(&in_parts(small(1), table, 1), &UInt64Array::from_iter_values(rows));
        assert!(
            concat_batches(&small(1).schema(table), &made).unwrap() == wanted.unwrap(),
            "{table:?}"
        );
    }
}
