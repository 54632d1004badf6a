use std::collections::HashMap;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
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
        small(1).write(folder.path(), Part::new(number, 2).unwrap(), drop).unwrap();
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

    let refused = small(2).write(folder.path(), Part::new(0, 2).unwrap(), drop);
    assert!(matches!(refused, Err(Error::Occupied { .. })));
}
