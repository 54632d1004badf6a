//! A real worker, driven over a real control stream by a test that plays the coordinator.

use std::time::Duration;

use datafusion::arrow::datatypes::DataType;
use datafusion::prelude::lit;
use futures::StreamExt;
use pivotwell_executor::program::{self, Program, Table};
use pivotwell_protocol::*;
use pivotwell_transport::control::{self, WorkerLink};
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::*;

const QUERY: QueryId = QueryId(1);
const SERIES: TableId = TableId(0);
const PROBE: ColumnId = ColumnId(0);
const BUILD: ColumnId = ColumnId(1);
const DIVIDES_BY_ZERO: ExprId = ExprId(0);
const FOR_EVER: u64 = 1 << 60;

struct Coordinator {
    link: WorkerLink,
    links: mpsc::UnboundedReceiver<WorkerLink>,
    _dir: TempDir,
}

impl Coordinator {
    /// With one worker of one slot, on which the query is open.
    async fn start() -> Self {
        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let dir = TempDir::new().unwrap();
        let config = Config {
            zone: None,
            name: "worker-0".into(),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            http: None,
            coordinators: vec![listener.local_addr().unwrap().to_string()],
            dir: dir.path().into(),
            slots: 1,
            memory: Bytes::mib(256),
            disk: Bytes::mib(256),
            repair_rate: Bytes::mib(1),
            allow_paths: Vec::new(),
        };
        let (sender, mut links) = mpsc::unbounded_channel();
        tokio::spawn(
            control::accept(
                listener,
                control::Host { name: "old".into(), cluster: "test".into(), adopts: false },
            )
            .map(move |link| sender.send(link).is_ok())
            .count(),
        );
        tokio::spawn(run(config, std::future::pending()));
        let coordinator = Self { link: links.recv().await.unwrap(), links, _dir: dir };
        coordinator.open();
        coordinator
    }

    fn open(&self) {
        self.open_as(Term::first(QUERY), false);
    }

    fn open_as(&self, term: Term, recoverable: bool) {
        self.open_after(term, recoverable, &[]);
    }

    fn open_after(&self, term: Term, recoverable: bool, owners: &[(u32, u64)]) {
        let mut program = Program::default();
        program.add_table(Table::Series { start: 0, step: 1 }).unwrap();
        program.add_column(DataType::Int64).unwrap();
        program.add_column(DataType::Int64).unwrap();
        let expr = (lit(1i64) / program::column(PROBE)).eq(lit(1i64));
        program.add_expr(&expr, &pivotwell_dialect::session_state().task_ctx()).unwrap();
        self.order(Order::Open {
            route: Vec::new(),
            smallest_budget: crate::memory::SMALLEST_BUDGET,
            term,
            program: program.encode(),
            recoverable,
            payer: Default::default(),
            owners: pivotwell_protocol::Owners(owners.iter().copied().collect()),
        });
    }

    fn order(&self, order: Order) {
        self.link.orders.send(order).unwrap();
    }

    fn run(&self, attempt: u32, fragment: Fragment, rows: u64) {
        let pieces = vec![Piece::Rows(FileRows { rows: 0..rows, ..FileRows::default() })];
        self.order(Order::Run(Task {
            alone: false,
            readers: 1,
            disks: None,
            place: Default::default(),
            home: None,
            own_keys: Vec::new(),
            is_relay: false,
            build_files: Vec::new(),
            due: Default::default(),
            expected: Default::default(),
            query: QUERY,
            stage: StageId(0),
            attempt: AttemptId(attempt),
            fragment: Arc::new(fragment),
            slice: Slice::new(pieces, ALL_BUCKETS),
        }));
    }

    async fn report(&mut self) -> Report {
        let next = tokio::time::timeout(Duration::from_secs(60), self.link.reports.next());
        next.await.unwrap().unwrap()
    }

    /// The next report that is no heartbeat.
    async fn news(&mut self) -> Report {
        loop {
            match self.report().await {
                Report::Heartbeat(_) => {}
                news => return news,
            }
        }
    }

    async fn ended(&mut self) -> (u32, Result<Finished, Failure>) {
        loop {
            if let Report::Ended { attempt, outcome, .. } = self.report().await {
                return (attempt.0, outcome);
            }
        }
    }

    /// Writes ten build rows as attempt 0.
    async fn write_build_side(&mut self) {
        self.run(0, series(BUILD, Vec::new(), Layout::Hashed(vec![BUILD])), 10);
        assert!(self.ended().await.1.is_ok());
        self.seal_build_side();
    }

    fn seal_build_side(&self) {
        let manifest = Manifest {
            exchange: ExchangeId(0),
            holders: vec![self.link.hello.address.clone()],
            outputs: vec![OutputLocation { attempt: AttemptId(0), holder: 0, rows: Rows(10) }],
            only: None,
        };
        self.order(Order::Seal { query: QUERY, manifest: Arc::new(manifest), route: Vec::new() });
    }
}

fn series(column: ColumnId, steps: Vec<Step>, layout: Layout) -> Fragment {
    let scan = Scan {
        table: SERIES,
        fields: vec![(0, column)],
        filters: Vec::new(),
        runtime_filters: Vec::new(),
        key_ranges: Vec::new(),
        output: vec![column],
    };
    let sink = Sink::new(ExchangeId(0), vec![column], layout);
    Fragment { source: Source::Scan(scan), steps, sink, multiways: Vec::new() }
}

fn count() -> Fragment {
    series(PROBE, Vec::new(), Layout::Discarded)
}

fn build_side() -> Vec<Blocks> {
    let selection = Selection::Buckets(ALL_BUCKETS);
    vec![Blocks { exchange: ExchangeId(0), outputs: 0..1, selection }]
}

fn broadcast_join(bytes: Bytes) -> Fragment {
    let join = Join {
        id: JoinId(3),
        kind: JoinKind::Inner,
        keys: vec![JoinKey { probe: PROBE, build: BUILD, null_safe: false, by_bits: false }],
        residual: Vec::new(),
        algorithm: Default::default(),
        build: Build {
            in_place: None,
            side: build_side(),
            columns: vec![BUILD],
            size: Size { rows: Rows(10), bytes },
            broadcast: Some(BroadcastId(0)),
        },
        marks: None,
        measures: Vec::new(),
        output: vec![PROBE],
    };
    series(PROBE, vec![Step::Join(join)], Layout::Result)
}

#[tokio::test]
async fn a_broadcast_is_built_once_until_it_is_released() {
    let mut coordinator = Coordinator::start().await;
    coordinator.write_build_side().await;
    let mut built = Vec::new();
    for attempt in 1..=3 {
        if attempt == 3 {
            coordinator.order(Order::Release { query: QUERY, broadcast: BroadcastId(0) });
        }
        coordinator.run(attempt, broadcast_join(Bytes(80)), 100);
        let finished = coordinator.ended().await.1.unwrap();
        assert_eq!((finished.counts.source, finished.counts.written), (Rows(100), Rows(10)));
        assert!(finished.inline_result.is_some());
        built.push(finished.counts.broadcast > Bytes(0));
    }
    assert_eq!(built, [true, false, true]);
}

#[tokio::test]
async fn a_broadcast_that_cannot_fit_is_refused() {
    let mut coordinator = Coordinator::start().await;
    coordinator.write_build_side().await;
    coordinator.run(1, broadcast_join(Bytes::mib(256)), 100);
    assert!(matches!(coordinator.ended().await.1, Err(Failure::Refused { join: JoinId(3), .. })));
}

#[tokio::test]
async fn a_runtime_filter_is_used_only_if_it_fits() {
    let mut coordinator = Coordinator::start().await;
    coordinator.write_build_side().await;
    for (attempt, keys, passed) in [(1, 1 << 32, 100), (2, 10, 10)] {
        let mut fragment = count();
        let Source::Scan(scan) = &mut fragment.source else { unreachable!() };
        let (id, side, rows) = (BroadcastId(0), build_side(), Rows(keys));
        scan.runtime_filters.push(RuntimeFilter { id, column: PROBE, side, key: BUILD, rows });
        coordinator.run(attempt, fragment, 100);
        assert_eq!(coordinator.ended().await.1.unwrap().counts.source, Rows(passed));
    }
}

#[tokio::test]
async fn a_busy_slot_still_beats_takes_short_work_and_stops() {
    let mut coordinator = Coordinator::start().await;
    coordinator.run(0, count(), FOR_EVER);
    loop {
        if let Report::Heartbeat(beat) = coordinator.report().await
            && beat.running.iter().any(|(_, _, counts)| counts.source > Rows(0))
        {
            break;
        }
    }
    coordinator.run(1, count(), 5);
    assert!(matches!(coordinator.ended().await, (1, Ok(_))));
    coordinator.order(Order::Cancel { query: QUERY, attempt: AttemptId(0) });
    assert_eq!(coordinator.ended().await, (0, Err(Failure::Cancelled)));
}

#[tokio::test]
async fn every_run_ends_once_also_around_a_close() {
    let mut coordinator = Coordinator::start().await;
    (0..20).for_each(|attempt| coordinator.run(attempt, count(), FOR_EVER));
    coordinator.order(Order::Close { query: QUERY });
    coordinator.run(20, count(), 5);
    let mut ended = Vec::new();
    for _ in 0..=20 {
        let (attempt, outcome) = coordinator.ended().await;
        assert!(outcome.is_err());
        ended.push(attempt);
    }
    ended.sort_unstable();
    assert!(ended.into_iter().eq(0..=20));
    assert!(matches!(coordinator.report().await, Report::Heartbeat(b) if b.running.is_empty()));
}

#[tokio::test]
async fn an_error_in_an_expression_is_the_querys() {
    let mut coordinator = Coordinator::start().await;
    let steps = vec![Step::Apply(Operator::Filter(DIVIDES_BY_ZERO))];
    coordinator.run(0, series(PROBE, steps, Layout::Result), 5);
    let outcome = coordinator.ended().await.1;
    assert!(matches!(outcome, Err(Failure::Query(e)) if e.state == SqlState::DIVISION_BY_ZERO));
}

#[tokio::test]
async fn after_a_broken_stream_the_worker_returns_holding_nothing() {
    let mut coordinator = Coordinator::start().await;
    coordinator.write_build_side().await;
    coordinator.run(1, count(), FOR_EVER);
    coordinator.link.reports = futures::stream::empty().boxed();

    coordinator.link = coordinator.links.recv().await.unwrap();
    coordinator.open();
    coordinator.seal_build_side();
    coordinator.run(2, broadcast_join(Bytes(80)), 100);
    assert!(matches!(coordinator.ended().await, (2, Err(Failure::Unreadable { .. }))));
}

#[tokio::test]
async fn a_later_owner_finds_the_outputs_and_an_earlier_one_cannot_touch_them() {
    let mut old = Coordinator::start().await;
    let [first, second, third] = [0, 1, 2].map(|epoch| Term { query: QUERY, epoch });
    old.open_as(first, true);
    old.write_build_side().await;
    old.run(1, series(PROBE, Vec::new(), Layout::Hashed(vec![PROBE])), FOR_EVER);

    let listener = socket::listen("127.0.0.1:0").await.unwrap();
    let listed = [("new".to_owned(), listener.local_addr().unwrap().to_string())];
    let (sender, mut links) = mpsc::unbounded_channel();
    let host = control::Host { name: "new".into(), cluster: "test".into(), adopts: false };
    tokio::spawn(control::accept(listener, host).map(move |it| sender.send(it).is_ok()).count());
    old.order(Order::Coordinators(listed.into()));
    let mut new =
        Coordinator { link: links.recv().await.unwrap(), links, _dir: TempDir::new().unwrap() };
    let holding = |term| Report::Holding { term, attempts: vec![AttemptId(0)] };
    new.open_as(second, true);
    assert_eq!(new.news().await, holding(second));
    assert_eq!(old.news().await, Report::Taken(second));
    assert_eq!(old.ended().await, (1, Err(Failure::Cancelled)));

    old.order(Order::Cancel { query: QUERY, attempt: AttemptId(0) });
    old.order(Order::Close { query: QUERY });
    old.open_as(first, true);
    assert_eq!(old.news().await, Report::Taken(second));
    new.open_as(third, true);
    assert_eq!(new.news().await, holding(third));
}

#[tokio::test]
async fn an_epoch_that_the_catalog_gives_out_twice_is_refused_and_so_are_its_successors() {
    let mut coordinator = Coordinator::start().await;
    let [second, third] = [1, 2].map(|epoch| Term { query: QUERY, epoch });
    let holding = |term| Report::Holding { term, attempts: Vec::new() };
    for (term, owners, answer) in [
        (second, &[(1, 7)][..], holding(second)),
        (second, &[(1, 8)], Report::Forked(second)),
        (third, &[(1, 8), (2, 9)], Report::Forked(third)),
        (third, &[(1, 7), (2, 9)], holding(third)),
    ] {
        coordinator.open_after(term, true, owners);
        assert_eq!(coordinator.news().await, answer);
    }
}

#[tokio::test]
async fn sec9_a_query_whose_manifests_outgrow_the_worker_is_evicted() {
    let mut coordinator = Coordinator::start().await;
    let outputs = vec![OutputLocation { attempt: AttemptId(0), holder: 0, rows: Rows(0) }; 1 << 16];
    for exchange in (0..110).map(ExchangeId) {
        let manifest = Manifest { exchange, holders: vec![], outputs: outputs.clone(), only: None };
        coordinator.order(Order::Seal {
            query: QUERY,
            manifest: Arc::new(manifest),
            route: Vec::new(),
        });
    }
    // Orders are obeyed in turn, so every later heartbeat knows of all manifests.
    coordinator.run(0, series(BUILD, Vec::new(), Layout::Discarded), 1);
    assert_eq!(coordinator.ended().await.0, 0);
    let Report::Heartbeat(heartbeat) = coordinator.report().await else { panic!("no heartbeat") };
    assert!(
        matches!(&heartbeat.evicted_from_memory[..], [(QUERY, it)] if it.state == SqlState::OUT_OF_MEMORY)
    );
}
