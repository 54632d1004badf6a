mod filters;
mod folders;
mod lake;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use arrow::array::{AsArray, Float64Array, Int32Array, Int64Array, StringArray};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use datafusion::physical_plan::collect;
use datafusion::physical_plan::memory::MemoryStream;
use datafusion::prelude::{Expr, SessionContext, col, lit};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use pivotwell_protocol::{Bytes, Failure, File, Rows, SqlState};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::*;
use crate::storage::{Folders, Storage};
use pivotwell_runtime::failure::find;

const ROWS: i64 = 50_000;
const ROW_GROUP_ROWS: usize = 20_000;

fn label(id: i64) -> String {
    format!("the label of row number {id}")
}

/// One file, whose `tenth` is narrower than the table's and which lacks the table's `added`.
struct Table {
    dir: TempDir,
    file: Arc<File>,
}

impl Table {
    fn new() -> Self {
        let ratio = |id| if id == 7 { f64::NAN } else { 0.5 };
        Self::of(
            RecordBatch::try_from_iter([
                ("label", Arc::new(StringArray::from_iter_values((0..ROWS).map(label))) as _),
                ("ratio", Arc::new(Float64Array::from_iter_values((0..ROWS).map(ratio))) as _),
                ("id", Arc::new(Int64Array::from_iter_values(0..ROWS)) as _),
                ("tenth", Arc::new(Int32Array::from_iter_values((0..50_000).map(|n| n % 10))) as _),
            ])
            .unwrap(),
            ROW_GROUP_ROWS,
        )
    }

    fn of(batch: RecordBatch, row_group_rows: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("rows.parquet");
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(Some(row_group_rows))
            .set_data_page_row_count_limit(1024);
        let file = std::fs::File::create(&path).unwrap();
        let mut writer =
            ArrowWriter::try_new(file, batch.schema(), Some(properties.build())).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        Self { file: listed(&path), dir }
    }

    fn scan(&self, rows: Range<u64>, filters: &[Expr], output: &[usize]) -> Scan {
        let fields = Arc::new(Schema::new(vec![
            Field::new("id", DataType::Int64, true),
            Field::new("tenth", DataType::Int64, true),
            Field::new("label", DataType::Utf8View, true),
            Field::new("added", DataType::Int64, true),
            Field::new("ratio", DataType::Float64, true),
        ]));
        let (context, logical) = (SessionContext::new(), fields.clone().try_into().unwrap());
        let bind = |filter: &Expr| context.create_physical_expr(filter.clone(), &logical).unwrap();
        Scan {
            source: Source::Parquet {
                files: files(Folders::new(&[self.dir.path().into()])),
                stored: Arc::new(Stored {
                    columns: fields.clone(),
                    table: fields.clone(),
                    fits: |_, _| true,
                    cast: |values, to| Ok(pivotwell_runtime::batch::cast_strictly(values, to)?),
                }),
                decoders: Arc::new(Semaphore::new(1)),
            },
            fields,
            pieces: vec![FileRows { file: self.file.clone(), rows, file_position: 0 }],
            filters: filters.iter().map(bind).collect(),
            sample: None,
            position_field: None,
            runtime_filters: Vec::new(),
            decodes_rejected_rows: false,
            scanned: Arc::default(),
            output: output.to_vec(),
        }
    }

    /// Zeroes these bytes, and lists the file again.
    fn damage(&mut self, bytes: Range<usize>) {
        let mut content = std::fs::read(&self.file.location).unwrap();
        content[bytes].fill(0);
        std::fs::write(&self.file.location, content).unwrap();
        self.file = listed(self.file.location.as_ref());
    }
}

/// Far reads go on a thread of their own, since a test's may be waiting for one.
fn files(storage: impl Storage + 'static) -> Arc<Files> {
    static NETWORK: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    let pool = TaskContext::default().memory_pool().clone();
    let kept = Kept::new(MemoryConsumer::new("kept").register(&pool), 64 << 20);
    Arc::new(Files::new(vec![Arc::new(storage)], NETWORK.handle().clone(), 1 << 20, kept))
}

fn listed(path: &Path) -> Arc<File> {
    let metadata = path.metadata().unwrap();
    Arc::new(File {
        location: path.to_str().unwrap().into(),
        size: Bytes(metadata.len()),
        modified_ns: metadata.mtime() * 1_000_000_000 + metadata.mtime_nsec(),
        ..File::default()
    })
}

async fn run(scan: Scan) -> Result<RecordBatch> {
    let plan = ScanExec::try_new(scan)?.into_plan();
    let batches = collect(plan.clone(), Arc::default()).await?;
    Ok(concat_batches(&plan.schema(), &batches)?)
}

fn integers(batch: &RecordBatch, column: usize) -> Vec<i64> {
    batch.column(column).as_primitive::<Int64Type>().values().to_vec()
}

async fn failure(scan: Scan) -> SqlState {
    match find(&run(scan).await.unwrap_err()) {
        Some(Failure::Query(error)) if error.message.contains("rows.parquet") => error.state,
        other => panic!("not an error that names the file: {other:?}"),
    }
}

#[tokio::test]
async fn early_and_late_columns_line_up_for_any_range_and_selectivity() {
    let table = Table::new();
    for rows in [0..50_000, 1..2, 19_999..20_001, 12_345..45_678, 40_000..50_000, 9..9] {
        for (below, every) in [(0, 1), (1, 1), (1, 101), (5, 3), (10, 1), (10, 997)] {
            let filters = [col("tenth").lt(lit(below)), (col("id") % lit(every)).eq(lit(0))];
            let expected: Vec<i64> = (rows.start as i64..rows.end as i64)
                .filter(|id| id % 10 < below && id % every == 0)
                .collect();
            let batch = run(table.scan(rows.clone(), &filters, &[2, 0, 3])).await.unwrap();
            assert_eq!(integers(&batch, 1), expected);
            let labels = batch.column(0).as_string_view().iter().flatten();
            assert!(labels.eq(expected.iter().map(|&id| label(id))));
            assert_eq!(batch.column(2).null_count(), expected.len());

            let batch = run(table.scan(rows.clone(), &filters, &[0])).await.unwrap();
            assert_eq!(integers(&batch, 0), expected);
            let batch = run(table.scan(rows.clone(), &filters, &[])).await.unwrap();
            assert_eq!(batch.num_rows(), expected.len());
        }
    }
}

#[tokio::test]
async fn a_row_group_larger_than_a_window_is_read_whole() {
    let rows = 2_000_000;
    let column = |modulus| Arc::new(Int64Array::from_iter_values((0..rows).map(|n| n % modulus)));
    let batch = RecordBatch::try_from_iter([("id", column(rows) as _), ("tenth", column(10) as _)]);
    let table = Table::of(batch.unwrap(), rows as usize);
    let filter = (col("id") % lit(7)).not_eq(lit(0)).and((col("id") / lit(20_000)).gt(lit(0)));
    let batch = run(table.scan(5..rows as u64, &[filter], &[0, 1])).await.unwrap();
    let expected = (20_000..rows).filter(|id| id % 7 != 0);
    assert!(integers(&batch, 0).into_iter().eq(expected.clone()));
    assert!(integers(&batch, 1).into_iter().eq(expected.map(|id| id % 10)));
}

#[tokio::test]
async fn rows_are_counted_with_no_columns() {
    assert_eq!(run(Table::new().scan(10..45_000, &[], &[])).await.unwrap().num_rows(), 44_990);
}

#[tokio::test]
async fn a_filter_does_not_fail_on_rows_that_an_earlier_one_rejects() {
    let filters = [col("tenth").not_eq(lit(0)), (lit(18) / col("tenth")).eq(lit(9))];
    assert_eq!(run(Table::new().scan(0..100, &filters, &[])).await.unwrap().num_rows(), 10);
}

#[tokio::test]
async fn statistics_skip_row_groups_and_pages() {
    let table = Table::new();
    let scan = table.scan(0..50_000, &[col("id").eq(lit(25_000))], &[0]);
    let Source::Parquet { files, stored, .. } = &scan.source else { unreachable!() };
    let file = files.open(files.handle(&table.file).unwrap(), stored).await.unwrap();
    let wanted =
        Pruner::new(&scan.fields, scan.filters.clone()).wanted(&file, &scan.pieces[0]).unwrap();
    let wanted: Vec<_> = wanted.iter().map(|it| (it.row_group, it.rows.row_count())).collect();
    assert_eq!(wanted, [(1, 1024)]);
    assert_eq!(integers(&run(scan).await.unwrap(), 0), [25_000]);
}

#[tokio::test]
async fn statistics_do_not_hide_nan() {
    let batch = run(Table::new().scan(0..50_000, &[col("ratio").gt(lit(1.0))], &[0])).await;
    assert_eq!(integers(&batch.unwrap(), 0), [7]);
}

#[tokio::test]
async fn a_runtime_filter_drops_rows_and_spares_row_groups() {
    let mut table = Table::new();
    table.damage(4..1000);
    let keys = Arc::new(Int64Array::from(vec![30_000, 45_000])) as _;
    let keys = RecordBatch::try_from_iter([("key", keys)]).unwrap();
    let keys = MemoryStream::try_new(vec![keys.clone()], keys.schema(), None).unwrap();
    let filter = Arc::new(KeyFilter::build(Box::pin(keys), Rows(2)).await.unwrap());
    let scan = Scan { runtime_filters: vec![(0, filter)], ..table.scan(0..50_000, &[], &[0, 2]) };
    assert_eq!(integers(&run(scan).await.unwrap(), 0), [30_000, 45_000]);
}

#[tokio::test]
async fn a_bad_file_is_named_with_its_own_state() {
    let mut table = Table::new();
    table.damage(4..1000);
    assert_eq!(failure(table.scan(0..10, &[], &[2])).await, SqlState::DATA_CORRUPTED);
    assert_eq!(failure(table.scan(0..50_001, &[], &[])).await, SqlState::DATA_CORRUPTED);

    std::fs::write(&table.file.location, "shorter").unwrap();
    assert_eq!(failure(table.scan(0..10, &[], &[])).await, SqlState::IO_ERROR);

    std::fs::remove_file(&table.file.location).unwrap();
    assert_eq!(failure(table.scan(0..10, &[], &[])).await, SqlState::UNDEFINED_FILE);

    let outside = Table::new();
    std::os::unix::fs::symlink(&outside.file.location, &table.file.location).unwrap();
    assert_eq!(failure(table.scan(0..10, &[], &[])).await, SqlState::INSUFFICIENT_PRIVILEGE);
}

#[tokio::test]
async fn pages_larger_than_the_memory_are_split() {
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use parquet::basic::{Compression, Encoding};
    use parquet::file::properties::WriterVersion;

    let text = |id: i64| {
        (id % 7 != 0 && id / 100 != 3).then(|| label(id % 900 * id.min(1500)).repeat(700))
    };
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from_iter_values(0..2048)) as _),
        ("label", Arc::new((0..2048).map(text).collect::<StringArray>()) as _),
    ])
    .unwrap();
    let zstd = Compression::ZSTD(Default::default());
    let cases = [
        (Compression::SNAPPY, false, 8),
        (Compression::UNCOMPRESSED, false, 8),
        (Compression::SNAPPY, true, 8),
        (zstd, false, 24),
    ];
    let versions = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0];
    for ((codec, dictionary, memory_mib), version) in
        versions.into_iter().flat_map(|version| cases.map(|case| (case, version)))
    {
        let mut table = Table::of(batch.slice(0, 1), 1);
        let properties = WriterProperties::builder()
            .set_writer_version(version)
            .set_encoding(Encoding::PLAIN)
            .set_compression(codec)
            .set_dictionary_enabled(dictionary)
            .set_dictionary_page_size_limit(12 << 20)
            .set_data_page_size_limit(16 << 20)
            .set_write_batch_size(16);
        let file = std::fs::File::create(&table.file.location).unwrap();
        let mut writer =
            ArrowWriter::try_new(file, batch.schema(), Some(properties.build())).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        table.file = listed(table.file.location.as_ref());

        let runtime = RuntimeEnvBuilder::new().with_memory_limit(memory_mib << 20, 1.0);
        let context = Arc::new(TaskContext::default().with_runtime(runtime.build_arc().unwrap()));
        for (rows, every) in [(0..2048, 1), (1500..2000, 1), (0..2048, 501)] {
            let filter = (col("id") % lit(every)).eq(lit(0i64));
            let plan =
                ScanExec::try_new(table.scan(rows.clone(), &[filter], &[2])).unwrap().into_plan();
            let batches = collect(plan, context.clone()).await.unwrap();
            let read = batches.iter().flat_map(|batch| batch.column(0).as_string_view());
            let wanted = rows.map(|id| id as i64).filter(|id| id % every == 0).map(text);
            assert!(read.map(|text| text.map(String::from)).eq(wanted), "{codec} {dictionary}");
        }
    }
}
