//! For tests: gives each column of each batch a form at random.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Decimal128Type};
use arrow::row::{RowConverter, SortField};
use pivotwell_runtime::exec::{Exec, HeldRows, Plan};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Rng;

use super::{Coded, narrow_batch, widened};

/// A plan of `batches`, which are not none. Some neighbours share their dictionaries.
pub fn in_random_forms(batches: &[RecordBatch], seed: u64) -> Plan {
    let (schema, rng) = (batches[0].schema(), &mut Rng::seed_from_u64(seed));
    let mut narrow = Vec::new();
    for neighbours in batches.chunks(rng.random_range(1..9)) {
        let column = |at| {
            let parts = Vec::from_iter(neighbours.iter().map(|it| it.column(at).as_ref()));
            random_form(concat(&parts).unwrap(), rng)
        };
        let (columns, mut first) = (Vec::from_iter((0..schema.fields().len()).map(column)), 0);
        for rows in neighbours.iter().map(RecordBatch::num_rows) {
            let own = columns.iter().map(|it| it.slice(first, rows)).collect();
            narrow.push(narrow_batch(&schema, own, rows).unwrap());
            first += rows;
        }
    }
    widened(HeldRows { schema, batches: narrow }.into_plan())
}

fn random_form(wide: ArrayRef, rng: &mut Rng) -> ArrayRef {
    let own = wide.data_type().clone();
    let values = match wide.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) if rng.random_bool(0.6) => {
            let short = decimals.try_unary(i32::try_from).ok().filter(|_| rng.random());
            let short = short.map(|it: Int32Array| Arc::new(it) as ArrayRef);
            let long = || decimals.try_unary(i64::try_from).map(|it: Int64Array| Arc::new(it) as _);
            short.or_else(|| long().ok()).unwrap_or(wide)
        }
        _ => wide,
    };
    let can_be_coded =
        own.is_primitive() || matches!(own, DataType::Utf8View | DataType::BinaryView);
    if !can_be_coded || values.null_count() == values.len() || rng.random_bool(0.2) {
        return values;
    }
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())]).unwrap();
    let rows = converter.convert_columns(std::slice::from_ref(&values)).unwrap();
    let mut order = Vec::from_iter((0..values.len()).filter(|&row| values.is_valid(row)));
    order.shuffle(rng);
    let (mut known, mut entries) = (std::collections::HashMap::new(), Vec::new());
    let mut codes = vec![0; values.len()];
    for row in order {
        // A dictionary may have an entry twice.
        known.retain(|_, _| entries.len() != 5);
        codes[row] = *known.entry(rows.row(row)).or_insert_with(|| {
            entries.push(row as u32);
            entries.len() as u32 - 1
        });
    }
    let entries = take(&values, &UInt32Array::from(entries), None).unwrap();
    Arc::new(Coded::new(UInt32Array::new(codes.into(), values.nulls().cloned()), entries))
}
