//! What one event of a huge scan costs the scheduler, in a cluster of 3,200 slots.

use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_planner::query::{Query, Relation, Table, TableSnapshot};
use pivotwell_protocol::{
    Bytes, DiskId, Hello, Mount, QueryId, Report, Rows, Settings, TableId, WorkerId,
};
use pivotwell_scheduler::{Action, Event, Scheduler};

const WORKERS: u32 = 100;
const SLOTS: u32 = 32;

fn cluster() -> Scheduler {
    let mut scheduler = Scheduler::default();
    for id in 0..WORKERS {
        let hello = Hello {
            name: id.to_string(),
            address: id.to_string(),
            version: String::new(),
            slots: SLOTS,
            memory_budget: Bytes::mib(1 << 16),
            disk: Mount { id: DiskId(id.into()), run: 0 },
            zone: None,
        };
        scheduler.step(
            Duration::ZERO,
            Event::Reported { worker: WorkerId(id), report: Report::Hello(hello) },
        );
    }
    scheduler
}

fn scan(scheduler: &Scheduler, id: u64, rows: u64, fetch: Option<u64>) -> Event {
    let (table, fields, filters) = (TableId(0), Vec::new(), Vec::new());
    let mut root = Relation::Scan { table, fields, filters, selectivity: 1.0 };
    if fetch.is_some() {
        root = Relation::Limit { input: Box::new(root), skip: 0, fetch };
    }
    let files = TableSnapshot::of_computed(Rows(rows), Bytes(rows));
    let tables =
        vec![Table { sorted_by: None, name: "series".into(), catalog_rows: Rows(rows), files }];
    let (output, columns, exprs, shared, filing) = Default::default();
    let query = Query { audits: Vec::new(), root, output, columns, exprs, tables, shared, filing };
    let planner = Box::new(Planner::new(query, Settings::default(), scheduler.capacity().unwrap()));
    let (user, program) = Default::default();
    Event::Submitted { query: QueryId(id), user, planner, program, recoverable: false }
}

/// The query of each task that one step starts. The planning that `event` asks for is done first.
fn started(scheduler: &mut Scheduler, event: Option<Event>) -> Vec<QueryId> {
    let mut actions = scheduler.step_briefly(Duration::ZERO, event);
    if let Some(Action::Plan(planning)) =
        actions.extract_if(.., |it| matches!(it, Action::Plan(_))).last()
    {
        actions = scheduler.step_briefly(Duration::ZERO, [planning.run()]);
    }
    let orders = actions.into_iter().filter_map(|action| match action {
        Action::SendScan { task, .. } => Some(task.into_order()),
        _ => None,
    });
    let queries = orders.map(|order| match order {
        pivotwell_protocol::Order::Run(task) => task.query,
        other => panic!("{other:?}"),
    });
    queries.collect()
}

#[test]
fn a_short_query_starts_while_a_huge_scan_is_still_filling_the_slots() {
    let mut scheduler = cluster();
    let (huge, short) = (scan(&scheduler, 1, 1 << 50, None), scan(&scheduler, 2, 10, None));
    let mut steps = vec![started(&mut scheduler, Some(huge)), started(&mut scheduler, Some(short))];
    assert_eq!(steps[1][0], QueryId(2));
    while scheduler.has_more_to_place() {
        steps.push(started(&mut scheduler, None));
    }
    assert!(steps.iter().all(|step| step.len() <= 64));
    assert!(scheduler.workers().all(|worker| worker.running.len() >= SLOTS as usize));
}

#[test]
fn a_limit_starts_only_a_few_slices_before_its_first_commit() {
    let mut scheduler = cluster();
    let limited = scan(&scheduler, 1, 1 << 50, Some(1));
    assert!((1..=9).contains(&started(&mut scheduler, Some(limited)).len()));
    assert!(!scheduler.has_more_to_place());
}
