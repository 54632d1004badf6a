use arrow::array::Int32Array;
use pivotwell_catalog::QueryChange;
use pivotwell_protocol::{Adaptation, PivotKind, PlanVersion, Rows, Save, Size, SqlState};

use super::*;
use crate::tables::testing::Site;

struct OneBusyWorker;

impl Live for OneBusyWorker {
    fn workers(&self) -> Vec<WorkerRow> {
        vec![WorkerRow { name: "worker-0".into(), running_tasks: 3, ..WorkerRow::default() }]
    }

    fn coordinators(&self) -> Vec<Coordinator> {
        Vec::new()
    }

    fn profiled(&self, _: Range<u64>, _: usize) -> Result<Vec<QueryId>> {
        Ok(Vec::new())
    }

    fn breakdown(&self, _: QueryId) -> Result<Option<Breakdown>> {
        Ok(None)
    }

    fn forecast(&self, _: QueryId) -> Option<Forecast> {
        None
    }

    fn waiting_for(&self, _: QueryId) -> Option<String> {
        None
    }

    fn totals(&self, _query: QueryId) -> Option<Totals> {
        Some(Totals { rows_streamed: Rows(99), ..Totals::default() })
    }
}

fn site() -> Site {
    let site = Site::new();
    register(&site.tables, Arc::new(OneBusyWorker)).unwrap();
    site
}

#[tokio::test]
async fn a_running_query_shows_its_live_totals_and_its_pivots() {
    let site = site();
    let catalog = site.tables.catalog();
    let failed = catalog.begin_query("report", "ada", "SELECT 1 / 0").unwrap();
    let error = Error::new(SqlState::DIVISION_BY_ZERO, "division by zero");
    catalog
        .record_now(failed, QueryChange::End { totals: Totals::default(), error: Some(error) })
        .unwrap();
    let running = catalog.begin_query("report", "ada", "SELECT 2").unwrap();
    let pivot = Adaptation {
        version: PlanVersion(2),
        kind: PivotKind::SwapSides,
        join: None,
        from: None,
        to: None,
        reason: "the probe is smaller".into(),
        estimated: None,
        observed: Size::default(),
        slices_kept: 0,
        slices_remaining: 4,
        rows_streamed: Rows(0),
    };
    let totals = Totals { plan_version: pivot.version, ..Totals::default() };
    let save = Save { journal: None, pivots: vec![(1, pivot)], totals };
    catalog.record_now(running, QueryChange::Save(save)).unwrap();

    let sql = "SELECT state, q.plan_version, q.rows_streamed, error, kind
               FROM system.queries q LEFT JOIN system.adaptations USING (query_id)
               WHERE application_name = 'report' ORDER BY query_id";
    assert_eq!(site.ask(sql).await, ["failed,1,0,division by zero,", "running,2,99,,swap_sides"]);
    assert_eq!(site.ask("SELECT name, running_tasks FROM system.workers").await, ["worker-0,3"]);
}

#[tokio::test]
async fn conditions_that_narrow_the_scan_lose_no_row() {
    let site = site();
    let begin = |_| site.tables.catalog().begin_query("report", "ada", "SELECT 1").unwrap().query.0;
    // Ids rise, but leave gaps.
    let ids: Vec<_> = (0..5000).map(begin).collect();
    let nth = |n: usize| ids[n - 1];
    let one = format!("query_id = {}", nth(4097));
    let ends = format!("query_id >= {} OR query_id < 3", nth(4999));
    let cases = [
        ("true", 5000),
        (one.as_str(), 1),
        ("query_id > 10 AND query_id <= 20", 10),
        (ends.as_str(), 4),
        ("query_id > -5 AND state = 'running'", 5000),
        ("state = 'RUNNING'", 0),
        ("application_name = 'other'", 0),
    ];
    for (condition, count) in cases {
        let sql = format!("SELECT count(*) FROM system.queries WHERE {condition}");
        assert_eq!(site.ask(&sql).await, [count.to_string()], "{condition}");
    }
}

#[tokio::test]
async fn a_table_whose_files_are_gone_is_still_listed() {
    let site = site();
    for name in ["here", "gone"] {
        let ids = Arc::new(Int32Array::from(vec![1, 2, 3]));
        site.write(&format!("data/{name}/a.parquet"), vec![("id", ids)]);
        site.create(name, &format!("data/{name}")).await.unwrap();
    }
    std::fs::remove_dir_all(site.path("data/gone")).unwrap();
    let sql = "SELECT name, kind, row_count, size_bytes, analyzed_at, files FROM system.tables";
    assert_eq!(site.ask(sql).await, ["gone,external,3,12,,", "here,external,3,12,,1"]);
}
