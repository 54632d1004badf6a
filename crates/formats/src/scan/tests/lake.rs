//! Far files, and what a listing can say of a file besides its place.

use std::time::Duration;

use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use super::*;
use crate::storage::Ranges;

/// Local files that take a while to answer.
struct Slow(Folders, Arc<Mutex<Traffic>>);

#[derive(Default)]
struct Traffic {
    requests: usize,
    bytes: u64,
    in_flight: usize,
    most_in_flight: usize,
    /// No request but the first is answered until so many have been made.
    awaited: usize,
}

struct SlowFile(Arc<dyn Ranges>, Arc<Mutex<Traffic>>);

impl Storage for Slow {
    fn keeps(&self, _: &File) -> bool {
        true
    }

    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure> {
        let location = file.location.trim_start_matches("slow://").to_owned();
        let file = Arc::new(File { location, ..File::clone(file) });
        Ok(Arc::new(SlowFile(self.0.open(&file)?, self.1.clone())))
    }
}

impl Ranges for SlowFile {
    fn is_near(&self) -> bool {
        false
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<bytes::Bytes, Failure>> {
        let mut traffic = self.1.lock();
        traffic.requests += 1;
        traffic.bytes += range.end - range.start;
        traffic.in_flight += 1;
        traffic.most_in_flight = traffic.most_in_flight.max(traffic.in_flight);
        let awaited = if traffic.requests > 1 { traffic.awaited } else { 0 };
        let (read, traffic) = (self.0.read(range), self.1.clone());
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            while traffic.lock().requests < awaited {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            traffic.lock().in_flight -= 1;
            read.await
        })
    }
}

fn from_afar(table: &Table, mut scan: Scan) -> (Scan, Arc<Mutex<Traffic>>) {
    let traffic = Arc::<Mutex<Traffic>>::default();
    let Source::Parquet { files: own, .. } = &mut scan.source else { unreachable!() };
    *own = files(Slow(Folders::new(&[table.dir.path().into()]), traffic.clone()));
    (scan, traffic)
}

fn relisted(mut table: Table, change: impl FnOnce(&mut File)) -> Table {
    change(Arc::make_mut(&mut table.file));
    table
}

#[tokio::test]
async fn all_row_groups_of_a_slice_are_asked_for_together() {
    let table = Table::new();
    let (scan, traffic) = from_afar(&table, table.scan(0..50_000, &[], &[0, 2]));
    traffic.lock().awaited = 4;
    let batches = tokio::time::timeout(Duration::from_secs(60), run(scan)).await;
    let batches = batches.expect("one row group was awaited before the next was asked for");
    assert!(integers(&batches.unwrap(), 0).into_iter().eq(0..ROWS));
    let Traffic { requests, most_in_flight, .. } = *traffic.lock();
    assert_eq!((requests, most_in_flight), (4, 3), "the footer, and then three row groups");
}

#[tokio::test]
async fn only_the_pages_of_the_wanted_rows_are_fetched() {
    let ids = Arc::new(Int64Array::from_iter_values((0..500_000).map(|n| n * 7919))) as _;
    let table = Table::of(RecordBatch::try_from_iter([("id", ids)]).unwrap(), 500_000);
    let (scan, traffic) = from_afar(&table, table.scan(400_000..400_010, &[], &[0]));
    assert_eq!(integers(&run(scan).await.unwrap(), 0)[0], 400_000 * 7919);
    assert!(traffic.lock().bytes < table.file.size.0 / 3);
}

#[tokio::test]
async fn a_row_group_too_large_to_hold_is_read_a_block_at_a_time() {
    let ids = Arc::new(Int64Array::from_iter_values(0..2_000_000)) as _;
    let table = Table::of(RecordBatch::try_from_iter([("id", ids)]).unwrap(), 2_000_000);
    let (scan, traffic) = from_afar(&table, table.scan(0..2_000_000, &[], &[0]));
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(12 << 20, 1.0);
    let context = Arc::new(TaskContext::default().with_runtime(runtime.build_arc().unwrap()));
    let batches = collect(ScanExec::try_new(scan).unwrap().into_plan(), context).await.unwrap();
    assert!(batches.iter().flat_map(|batch| integers(batch, 0)).eq(0..2_000_000));
    assert_eq!(traffic.lock().most_in_flight, 1);
}

#[tokio::test]
async fn any_cut_of_nominal_rows_covers_the_true_ones_once() {
    for nominal in [3, 49_999, 1_000_003] {
        let table = relisted(Table::new(), |file| file.nominal_rows = Some(Rows(nominal)));
        let mut ids = Vec::new();
        for rows in [0..1, 1..nominal / 2 + 1, nominal / 2 + 1..nominal] {
            ids.extend(integers(&run(table.scan(rows, &[], &[0])).await.unwrap(), 0));
        }
        assert!(ids.into_iter().eq(0..ROWS), "{nominal}");
    }
}

#[tokio::test]
async fn deleted_rows_are_left_out_however_the_columns_are_read() {
    let deleted = |id: &i64| id % 3 == 0 || (19_990..40_010).contains(id);
    let mut bitmap = Vec::new();
    let positions: RoaringTreemap = (0..ROWS).filter(deleted).map(|id| id as u64).collect();
    positions.serialize_into(&mut bitmap).unwrap();
    let table = relisted(Table::new(), |file| file.deleted = bitmap.into());
    for every in [1, 997] {
        let filter = [(col("id") % lit(every)).eq(lit(0i64))];
        let expected: Vec<_> = (7..ROWS).filter(|id| id % every == 0 && !deleted(id)).collect();
        let batch = run(table.scan(7..50_000, &filter, &[2])).await.unwrap();
        let labels = batch.column(0).as_string_view().iter().flatten();
        assert!(labels.eq(expected.iter().map(|&id| label(id))));
    }
    let counted = run(table.scan(0..50_000, &[], &[])).await.unwrap().num_rows();
    assert_eq!(counted as u64, 50_000 - positions.len());
}

#[tokio::test]
async fn a_constant_is_filled_in_and_rules_out_its_file() {
    let constants = [("added".to_owned(), Some("42".to_owned()))];
    let mut table = relisted(Table::new(), |file| file.constants = constants.clone().into());
    assert_eq!(integers(&run(table.scan(0..2, &[], &[3])).await.unwrap(), 0), [42, 42]);
    table.damage(4..1000);
    let table = relisted(table, |file| file.constants = constants.into());
    let filters = [col("label").not_eq(lit("")), col("added").eq(lit(7i64))];
    assert_eq!(run(table.scan(0..50_000, &filters, &[2])).await.unwrap().num_rows(), 0);
}

#[tokio::test]
async fn a_short_slice_is_fetched_once_for_each_version_of_its_file() {
    let table = Table::new();
    let (first, traffic) = from_afar(&table, table.scan(0..0, &[], &[]));
    let Source::Parquet { files: shared, .. } = first.source else { unreachable!() };
    let mut requests = Vec::new();
    for (tag, copies) in [("a", 1), ("a", 1), ("b", 1), ("c", 3), ("c", 3)] {
        let mut scan = table.scan(0..50_000, &[], &[0]);
        let file = Arc::make_mut(&mut scan.pieces[0].file);
        (file.location, file.tag) = (format!("slow://{}", file.location), Some(tag.into()));
        scan.pieces = vec![scan.pieces[0].clone(); copies];
        let Source::Parquet { files, .. } = &mut scan.source else { unreachable!() };
        *files = shared.clone();
        assert_eq!(integers(&run(scan).await.unwrap(), 0)[49_999], 49_999);
        requests.push(std::mem::take(&mut traffic.lock().requests));
    }
    assert_eq!(requests, [4, 0, 4, 12, 9]);
}
