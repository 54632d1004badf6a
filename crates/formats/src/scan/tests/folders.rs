//! What a folder's name or pandas' note says of a column holds however few of its rows are decoded.

use parquet::file::metadata::KeyValue;
use parquet::file::properties::EnabledStatistics;

use super::*;

/// Few rows of each row group, most rows, and all.
const STEPS: [i64; 3] = [997, 2, 1];

/// A file without bounds, of `id` and a second column. It has the type of the table's, so no cast looks at it.
fn written(second: Field, values: impl Fn(i64) -> i64, pandas_note: Option<&str>) -> Table {
    let schema = Schema::new(vec![Field::new("id", DataType::Int64, false), second]);
    let columns = vec![
        Arc::new(Int64Array::from_iter_values(0..ROWS)) as _,
        Arc::new(Int64Array::from_iter_values((0..ROWS).map(values))) as _,
    ];
    let batch = RecordBatch::try_new(schema.into(), columns).unwrap();
    let note = pandas_note.map(|note| vec![KeyValue::new("pandas".into(), note.to_owned())]);
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_key_value_metadata(note);
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("rows.parquet");
    let file = std::fs::File::create(&path).unwrap();
    let mut writer = ArrowWriter::try_new(file, batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    Table { file: listed(&path), dir }
}

fn tenth() -> Field {
    Field::new("tenth", DataType::Int64, false)
}

fn every(step: i64) -> [Expr; 1] {
    [(col("id") % lit(step)).eq(lit(0_i64))]
}

/// Of `tenth`, in a folder `tenth=7`.
fn scan_in_folder(table: &Table, step: i64) -> Scan {
    let mut scan = table.scan(0..ROWS as u64, &every(step), &[1]);
    Arc::make_mut(&mut scan.pieces[0].file).constants = [("tenth".into(), Some("7".into()))].into();
    let mut fields = scan.fields.fields().to_vec();
    Arc::make_mut(&mut fields[1]).metadata_mut().insert(PARTITION.into(), String::new());
    let Source::Parquet { stored, .. } = &mut scan.source else { unreachable!() };
    Arc::get_mut(stored).unwrap().columns = Schema::new(fields).into();
    scan
}

#[tokio::test]
async fn a_value_that_contradicts_its_folder_is_refused_as_it_is_decoded() {
    let honest = written(tenth(), |_| 7, None);
    let lying = written(tenth(), |id| if id == 997 * 30 { 8 } else { 7 }, None);
    for step in STEPS {
        let values = integers(&run(scan_in_folder(&honest, step)).await.unwrap(), 0);
        assert_eq!(values, vec![7; (0..ROWS).step_by(step as usize).count()]);
        assert_eq!(failure(scan_in_folder(&lying, step)).await, SqlState::WRONG_OBJECT_TYPE);
    }
}

#[tokio::test]
async fn an_index_of_pandas_follows_the_positions_of_the_rows_that_pass() {
    let note = |rows: i64| {
        let stop = 100 - 3 * rows;
        format!(
            r#"{{"index_columns": [{{"kind": "range", "name": "added", "start": 100, "stop": {stop}, "step": -3}}]}}"#
        )
    };
    let table = written(tenth(), |_| 0, Some(&note(ROWS)));
    let part = written(tenth(), |_| 0, Some(&note(2 * ROWS)));
    for step in STEPS {
        let batch = run(table.scan(12_345..45_678, &every(step), &[3])).await.unwrap();
        let expected = (12_345..45_678).filter(|id| id % step == 0).map(|id| 100 - 3 * id);
        assert!(integers(&batch, 0).into_iter().eq(expected), "every {step}");
        assert_eq!(failure(part.scan(0..9, &every(step), &[3])).await, SqlState::DATATYPE_MISMATCH);
    }
    let by_key = [col("added").eq(lit(100_i64 - 3 * 41_000))];
    assert_eq!(integers(&run(table.scan(0..50_000, &by_key, &[0])).await.unwrap(), 0), [41_000]);
}

#[tokio::test]
async fn a_period_of_pandas_is_refused_only_where_it_is_read() {
    let mark = [("ARROW:extension:name".to_owned(), "pandas.period".to_owned())];
    let table = written(tenth().with_metadata(mark.into()), |id| id, None);
    for step in STEPS {
        let refusal = failure(table.scan(0..50_000, &every(step), &[1])).await;
        assert_eq!(refusal, SqlState::FEATURE_NOT_SUPPORTED);
        assert_eq!(integers(&run(table.scan(0..1, &every(step), &[0])).await.unwrap(), 0), [0]);
    }
}
