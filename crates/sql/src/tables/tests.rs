use std::os::unix::fs::symlink;

use arrow::array::*;
use arrow::datatypes::{DataType, Int32Type};
use datafusion::catalog::TableProvider;
use datafusion::common::ScalarValue;
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::{Bytes, Rows};

use super::testing::Site;
use super::*;

fn ids(count: i32) -> Vec<(&'static str, ArrayRef)> {
    vec![("id", Arc::new(Int32Array::from_iter_values(0..count)))]
}

fn rows_by_file(snapshot: &TableSnapshot) -> Vec<u64> {
    snapshot.files().iter().map(|entry| entry.rows().0).collect()
}

#[track_caller]
fn assert_fails<T: std::fmt::Debug>(outcome: Result<T>, state: SqlState, naming: &str) {
    let error = outcome.unwrap_err();
    assert!(error.state == state && error.message.contains(naming), "{error:?}");
}

#[tokio::test]
async fn the_schemas_of_all_files_are_merged() {
    let site = Site::new();
    let cities: DictionaryArray<Int32Type> = ["Oslo", "Oslo"].into_iter().collect();
    site.write("data/t/a.parquet", [ids(2), vec![("City", Arc::new(cities))]].concat());
    let late = Arc::new(BooleanArray::from(vec![true]));
    site.write("data/t/b/0_0", vec![("late", late), ("id", Arc::new(Int64Array::from(vec![7])))]);
    site.write("data/t/_temporary/c.parquet", ids(100));
    site.write("data/t/.d.parquet", ids(100));
    std::fs::write(site.path("data/t/notes.txt"), "not data").unwrap();
    site.create("T", "data/t").await.unwrap();

    let schema = site.tables.catalog().table("t").unwrap().definition.schema.clone();
    let columns = schema.fields().iter().map(|it| format!("{},{}", it.name(), it.data_type()));
    assert_eq!(columns.collect::<Vec<_>>(), ["id,Int64", "City,Utf8View", "late,Boolean"]);
    let table = site.pin("t").await.unwrap();
    assert_eq!(
        (rows_by_file(&site.files("t").await.unwrap()), table.catalog_statistics().rows),
        (vec![2, 1], Rows(3))
    );
    assert!(table.statistics().is_none());
}

#[tokio::test]
async fn each_query_sees_the_files_as_they_are_and_keeps_them() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.write("data/t/b.parquet", ids(2));
    site.create("t", "data/t").await.unwrap();
    let before = site.files("t").await.unwrap();
    site.write("data/t/b.parquet", ids(20));
    site.write("data/t/c.parquet", ids(3));
    let after = site.files("t").await.unwrap();
    assert_eq!((rows_by_file(&before), rows_by_file(&after)), (vec![1, 2], vec![1, 20, 3]));
    let [old, new] =
        [&before, &after].map(|it| it.files().iter().next().unwrap().listed().unwrap());
    let footer_was_reused = Arc::ptr_eq(old, new);
    assert!(footer_was_reused);
}

#[tokio::test]
async fn queries_share_one_tree_until_a_file_changes() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.create("t", "data/t").await.unwrap();
    let first = site.files("t").await.unwrap();
    let is_shared = async || {
        std::ptr::eq(site.files("t").await.unwrap().files().summary(), first.files().summary())
    };
    assert!(is_shared().await);
    site.write("data/t/a.parquet", ids(2));
    assert!(!is_shared().await);
}

#[tokio::test]
async fn a_table_that_cannot_be_read_whole_is_an_error_until_it_can() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.create("t", "data/t").await.unwrap();
    std::fs::write(site.path("data/t/b.parquet"), "PAR1 and then nothing").unwrap();
    assert_fails(site.files("t").await, SqlState::DATA_CORRUPTED, "b.parquet");
    site.write("data/t/b.parquet", vec![("id", Arc::new(Float64Array::from(vec![0.5])))]);
    assert_fails(site.files("t").await, SqlState::DATATYPE_MISMATCH, "b.parquet");
    std::fs::remove_dir_all(site.path("data/t")).unwrap();
    assert_fails(site.files("t").await, SqlState::UNDEFINED_FILE, "does not exist");
    std::fs::create_dir(site.path("data/t")).unwrap();
    assert_fails(site.files("t").await, SqlState::UNDEFINED_FILE, "no Parquet files");
    symlink(site.path("data/t"), site.path("data/t/again")).unwrap();
    assert_fails(site.files("t").await, SqlState::IO_ERROR, "leads back");
    std::fs::remove_file(site.path("data/t/again")).unwrap();
    site.write("data/t/a.parquet", ids(4));
    assert_eq!(rows_by_file(&site.files("t").await.unwrap()), [4]);
}

#[tokio::test]
async fn conflicting_files_need_a_declared_schema() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.write("data/t/b.parquet", vec![("id", Arc::new(StringArray::from(vec!["x"])))]);
    assert_fails(site.create("t", "data/t").await, SqlState::DATATYPE_MISMATCH, "a.parquet");
    assert_fails(site.create("t (idd TEXT)", "data/t").await, SqlState::UNDEFINED_COLUMN, "idd");
    site.create("t (id TEXT NOT NULL)", "data/t").await.unwrap();
    let schema = site.pin("t").await.unwrap().schema();
    assert!(schema.field(0).is_nullable() && *schema.field(0).data_type() == DataType::Utf8View);
    site.create("single", "data/t/a.parquet").await.unwrap();
}

#[tokio::test]
async fn no_path_leads_out_of_the_allowed_ones() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.write("data-secret/a.parquet", ids(1));
    symlink(site.path("data-secret"), site.path("data/link")).unwrap();
    symlink(site.path("missing"), site.path("data/dangling")).unwrap();
    let ways_out = [
        "data-secret",
        "data/../data-secret",
        "data/link",
        "data/link/..",
        "data/dangling",
        "gone",
    ];
    for way in ways_out {
        assert_fails(site.create("t", way).await, SqlState::INSUFFICIENT_PRIVILEGE, way);
    }
    let bucket =
        site.define("CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 's3://b/t/'").await;
    assert_fails(bucket, SqlState::INSUFFICIENT_PRIVILEGE, "s3://b/t/");
    assert_fails(site.create("t", "data/gone").await, SqlState::UNDEFINED_FILE, "data/gone");

    site.create("t", "data/link/../data/t").await.unwrap();
    symlink(site.path("data-secret/a.parquet"), site.path("data/t/b.parquet")).unwrap();
    assert_fails(site.files("t").await, SqlState::INSUFFICIENT_PRIVILEGE, "b.parquet");
}

#[tokio::test]
async fn names_are_taken_and_given_back() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(1));
    site.create("t", "data/t").await.unwrap();
    assert_fails(site.create("public.t", "data/t").await, SqlState::DUPLICATE_TABLE, "\"t\"");
    site.create("IF NOT EXISTS t", "data/gone").await.unwrap();
    assert_fails(site.define("DROP TABLE system.t").await, SqlState::INSUFFICIENT_PRIVILEGE, "t");
    site.define("DROP TABLE T").await.unwrap();
    assert_fails(site.define("DROP TABLE t").await, SqlState::UNDEFINED_TABLE, "\"t\"");
    site.define("DROP TABLE IF EXISTS t").await.unwrap();
    assert!(site.path("data/t/a.parquet").exists());
}

#[tokio::test]
async fn alter_table_takes_only_counts() {
    let site = Site::new();
    site.write("data/t/a.parquet", ids(10));
    site.create("t", "data/t").await.unwrap();
    for bad in ["row_count = -1", "row_count = 1.5", "size_bytes = 'big'", "rows = 5"] {
        let outcome = site.define(&format!("ALTER TABLE t SET ({bad})")).await;
        assert_fails(outcome, SqlState::INVALID_PARAMETER_VALUE, "");
    }
    site.define("ALTER TABLE t SET (ROW_COUNT = 5e9, size_bytes = '4000')").await.unwrap();
    let table = site.pin("t").await.unwrap();
    let Statistics { rows, bytes, .. } = *table.catalog_statistics();
    assert_eq!((rows, bytes), (Rows(5_000_000_000), Bytes(4000)));
}

#[tokio::test]
async fn analyze_measures_every_kind_of_column() {
    let site = Site::new();
    let all = || 0..20_000;
    let status =
        |at: i32| ["late".into(), "x".repeat(24), "lost".into()].get(at as usize % 4).cloned();
    let rows = site.write(
        "data/t/a.parquet",
        vec![
            ("id", Arc::new(Int32Array::from_iter_values(all()))),
            ("The \"status\"", Arc::new(all().map(status).collect::<StringArray>())),
            ("kg", Arc::new(Float64Array::from_iter_values(all().map(|at| f64::from(at % 10))))),
            ("late", Arc::new(all().map(|at| Some(at < 5)).collect::<BooleanArray>())),
            ("price", Arc::new(Decimal128Array::from_iter_values(all().map(|_| 5)))),
            ("at", Arc::new(TimestampMillisecondArray::from_value(0, 20_000).with_timezone("CET"))),
            ("blob", Arc::new(BinaryArray::from_iter_values(all().map(|_| [7; 1000])))),
            (
                "stops",
                Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(
                    all().map(|at| Some([Some(at); 50])),
                )),
            ),
            ("nothing", Arc::new(NullArray::new(20_000))),
        ],
    );
    site.create("t", "data/t").await.unwrap();
    site.analyze("t", &rows).await;

    let table = site.pin("t").await.unwrap();
    let Statistics { rows, columns, sample, .. } = table.catalog_statistics();
    assert_eq!(*rows, Rows(20_000));
    let distinct: Vec<_> =
        columns.iter().map(|it| it.distinct.map_or(-1, |it| it as i32)).collect();
    assert_eq!(distinct, [20_000, 3, 10, 2, 1, 1, 1, -1, -1]);
    assert_eq!(columns[0].range, Some((ScalarValue::from(0), ScalarValue::from(19_999))));
    assert_eq!((columns[1].null_share, columns[1].width), (0.25, 22.0));
    assert_eq!((columns[6].width.round(), &columns[6].range), (1016.0, &None));
    assert!((200.0..220.0).contains(&columns[7].width), "{:?}", columns[7]);

    let sample = sample.as_ref().unwrap();
    // It has been read back from the catalog, so all its columns lie in one allocation.
    let allocation = sample.column(0).to_data().buffers()[0].capacity();
    assert!(sample.num_rows() > 1000 && (1 << 20..3 << 20).contains(&allocation), "{allocation}");
    let first_ids = sample.column(0).as_primitive::<Int32Type>().values().slice(0, 200);
    assert!(first_ids.iter().any(|id| *id < 4000) && first_ids.iter().any(|id| *id > 16_000));
}

#[tokio::test]
async fn a_table_of_no_rows_can_be_analyzed() {
    let site = Site::new();
    let rows = site.write("data/t/a.parquet", ids(0));
    site.create("t", "data/t").await.unwrap();
    site.analyze("t", &rows).await;
    let column = ColumnStatistics { distinct: Some(0.0), width: 4.0, ..Default::default() };
    let expected = Statistics { columns: vec![column], ..Default::default() };
    assert_eq!(*site.pin("t").await.unwrap().catalog_statistics(), expected);
}
