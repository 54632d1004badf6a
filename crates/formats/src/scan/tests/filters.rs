//! Random filters over files of random encodings, against DataFusion's filter of the same rows.

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Int8Array, Int16Array, ListArray, StringViewArray,
};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int32Type;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Operator, binary_expr};
use datafusion::prelude::SessionConfig;
use parquet::basic::Encoding;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roaring::RoaringTreemap;

use super::*;

const ROWS: usize = 4000;
/// The list comes after these.
const COMPARABLE_COLUMNS: usize = 8;

fn random_rows(random: &mut ChaCha8Rng) -> RecordBatch {
    let mut numbers = || {
        let (span, drift) = (1_i64 << random.random_range(0..16), random.random_range(0..2));
        let nulls = *[0.0, 0.0, 0.1, 0.7].choose(random).unwrap();
        let number = |row| {
            (!random.random_bool(nulls)).then(|| row * drift + random.random_range(-span..span))
        };
        (0..ROWS as i64).map(number).collect::<Vec<_>>().into_iter()
    };
    let decimals = |numbers: std::vec::IntoIter<Option<i64>>, precision| {
        let values = Decimal128Array::from_iter(numbers.map(|n| n.map(i128::from)));
        Arc::new(values.with_precision_and_scale(precision, 2).unwrap())
    };
    let text = |n: i64| n.to_string().repeat(n as usize % 9);
    let columns: [ArrayRef; _] = [
        Arc::new(Int64Array::from_iter(numbers().map(|n| n.map(|n| n.wrapping_mul(1 << 49))))),
        Arc::new(Int32Array::from_iter(numbers().map(|n| n.map(|n| n as i32)))),
        decimals(numbers(), 9),
        decimals(numbers(), 18),
        Arc::new(Int16Array::from_iter(numbers().map(|n| n.map(|n| n as i16)))),
        Arc::new(Int8Array::from_iter(numbers().map(|n| n.map(|n| n as i8)))),
        Arc::new(BooleanArray::from_iter(numbers().map(|n| n.map(|n| n > 0)))),
        Arc::new(StringViewArray::from_iter(numbers().map(|n| n.map(text)))),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(
            numbers().map(|n| n.map(|n| vec![Some(n as i32); n as usize % 3])),
        )),
    ];
    let named = ('a'..).zip(columns).map(|(name, column)| (name.to_string(), column, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

fn random_file(rows: &RecordBatch, path: &Path, random: &mut ChaCha8Rng) {
    let mut properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(random.random_range(500..ROWS)))
        .set_dictionary_page_size_limit(1 << random.random_range(4..18))
        .set_write_batch_size(20)
        .set_data_page_row_count_limit(random.random_range(20..1500));
    for name in ["a", "b", "c", "d", "e", "f"].into_iter().filter(|_| random.random()) {
        properties = properties.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    let file = std::fs::File::create(path).unwrap();
    let mut writer = ArrowWriter::try_new(file, rows.schema(), Some(properties.build())).unwrap();
    writer.write(rows).unwrap();
    writer.close().unwrap();
}

fn random_filter(rows: &RecordBatch, among: &[usize], random: &mut ChaCha8Rng) -> Expr {
    use Operator::*;
    let at = *among.choose(random).unwrap();
    let value = ScalarValue::try_from_array(rows.column(at), random.random_range(0..ROWS));
    let (column, value) = (col(rows.schema().field(at).name()), lit(value.unwrap()));
    let op = *[Eq, NotEq, Lt, LtEq, Gt, GtEq, LtEq, GtEq].choose(random).unwrap();
    match random.random_range(0..10) {
        0 => column.is_null(),
        1 | 2 => binary_expr(column, op, value).or(random_filter(rows, among, random)),
        3 => binary_expr(value, op, column),
        4 => (col("b") % lit(random.random_range(2..20))).eq(lit(0)),
        _ => binary_expr(column, op, value),
    }
}

#[tokio::test]
async fn a_scan_yields_the_rows_that_pass_whatever_their_encoding() {
    let (table, mut nonempty) = (Table::new(), 0);
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (rows, path) = (random_rows(random), Path::new(&table.file.location));
        random_file(&rows, path, random);
        let range = random.random_range(0..600)..random.random_range(3000..=ROWS as u64);
        let share = *[0.0, 0.0, 0.002, 0.5].choose(random).unwrap();
        let deleted: RoaringTreemap = range.clone().filter(|_| random.random_bool(share)).collect();
        let mut bitmap = Vec::new();
        deleted.serialize_into(&mut bitmap).unwrap();
        let file = Arc::new(File { deleted: bitmap.into(), ..File::clone(&listed(path)) });

        let among = [(); 3].map(|()| random.random_range(0..COMPARABLE_COLUMNS));
        let logical = rows.schema().try_into().unwrap();
        let filters = (0..seed % 5).map(|_| {
            let (props, context) = Default::default();
            let filter = random_filter(&rows, &among, random);
            datafusion::physical_expr::create_physical_expr(&filter, &logical, &props, &context)
        });
        let mut scan = table.scan(range.clone(), &[], &[]);
        scan.filters = filters.collect::<Result<_>>().unwrap();
        scan.output = (0..rows.num_columns()).filter(|_| random.random()).collect();
        (scan.fields, scan.pieces[0].file) = (rows.schema(), file);
        if let Source::Parquet { stored, .. } = &mut scan.source {
            let stored = Arc::get_mut(stored).unwrap();
            (stored.columns, stored.table) = (rows.schema(), rows.schema());
        }

        let is_wanted = |row| Some(range.contains(&row) && !deleted.contains(row));
        let wanted = filter_record_batch(&rows, &(0..ROWS as u64).map(is_wanted).collect());
        let expected = scan.filters.iter().fold(wanted.unwrap(), |rows, filter| {
            let passing = filter.evaluate(&rows).unwrap().into_array(rows.num_rows()).unwrap();
            filter_record_batch(&rows, passing.as_boolean()).unwrap()
        });
        let expected = expected.project(&scan.output).unwrap();
        let config = SessionConfig::new().with_batch_size(1 << random.random_range(4..13));
        let context = Arc::new(TaskContext::default().with_session_config(config));
        let batches = collect(ScanExec::try_new(scan).unwrap().into_plan(), context).await.unwrap();
        assert!(concat_batches(&expected.schema(), &batches).unwrap() == expected, "seed {seed}");
        nonempty += usize::from(expected.num_rows() > 0);
    }
    assert!(nonempty > 200);
}

#[tokio::test]
async fn only_the_pages_that_can_have_one_of_a_few_keys_are_read() {
    let keys = Arc::new(Int64Array::from(vec![Some(49_999), None, Some(1024), Some(2047)])) as _;
    let keys = RecordBatch::try_from_iter([("key", keys)]).unwrap();
    let keys = MemoryStream::try_new(vec![keys.clone()], keys.schema(), None).unwrap();
    let filter = Arc::new(KeyFilter::build(Box::pin(keys), Rows(4)).await.unwrap());
    let table = Table::new();
    let scan = Scan { runtime_filters: vec![(0, filter)], ..table.scan(0..50_000, &[], &[0]) };
    let scanned = scan.scanned.clone();
    assert_eq!(integers(&run(scan).await.unwrap(), 0), [1024, 2047, 49_999]);
    assert!(scanned.load(std::sync::atomic::Ordering::Relaxed) <= 2 * 1024);
}

#[tokio::test]
async fn a_batch_of_scattered_texts_does_not_keep_their_pages() {
    let mut table = Table::new();
    let rows = run(table.scan(0..50_000, &[], &[0, 2])).await.unwrap();
    let plain = WriterProperties::builder().set_dictionary_enabled(false);
    let properties = Some(plain.set_data_page_row_count_limit(1024).build());
    let file = std::fs::File::create(&table.file.location).unwrap();
    let mut writer = ArrowWriter::try_new(file, rows.schema(), properties).unwrap();
    writer.write(&rows).unwrap();
    writer.close().unwrap();
    table.file = listed(table.file.location.as_ref());
    for every in [5_i64, 100, 1024] {
        let filter = (col("id") % lit(every)).eq(lit(0_i64));
        let batch = run(table.scan(0..50_000, &[filter], &[2])).await.unwrap();
        let texts = batch.column(0).as_string_view();
        let held: usize = texts.data_buffers().iter().map(|buffer| buffer.len()).sum();
        assert_eq!(held, texts.total_buffer_bytes_used());
    }
}
