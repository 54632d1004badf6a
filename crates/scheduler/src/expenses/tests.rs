use pivotwell_protocol::Mount;
use pivotwell_protocol::profile::{Finishes, TailCause};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn begin(expenses: &mut Expenses, id: u32, stage: u32, slice: usize, worker: u32) {
    let hello = Hello {
        name: format!("worker-{worker}"),
        address: String::new(),
        version: String::new(),
        slots: 2,
        memory_budget: Bytes(0),
        disk: Mount::default(),
        zone: None,
    };
    let attempt = Attempt {
        stage: StageId(stage),
        slice,
        worker: WorkerId(worker),
        started_at: Duration::ZERO,
    };
    expenses.began(AttemptId(id), attempt, &hello);
}

/// The attempt has computed for so many seconds more, in its only step.
fn spend(expenses: &mut Expenses, id: u32, stage: u32, worker: u32, seconds: u32) {
    let (time, output) = (seconds * SECOND, Size { rows: Rows(10), bytes: Bytes(80) });
    let steps = vec![StepUsage { time, cpu: time, output, ..StepUsage::default() }];
    let hot_keys = vec![(id.to_string(), Rows(1))];
    let usage = AttemptUsage { steps, busy: time, hot_keys, ..AttemptUsage::default() };
    let attempts = vec![(AttemptId(id), StageId(stage), usage)];
    expenses.used(time, WorkerId(worker), Usage { attempts, ..Usage::default() });
}

fn run(expenses: &mut Expenses, id: u32, stage: u32, slice: usize, worker: u32, seconds: u32) {
    begin(expenses, id, stage, slice, worker);
    spend(expenses, id, stage, worker, seconds);
    expenses.committed(seconds * SECOND, AttemptId(id), Rows(0));
}

#[test]
fn each_second_that_is_thrown_away_is_counted_once_under_its_reason() {
    use DiscardReason::*;
    let it = &mut Expenses::default();
    run(it, 0, 0, 0, 0, 1);
    begin(it, 1, 0, 0, 1);
    spend(it, 1, 0, 1, 2);
    it.dismissed(SECOND, AttemptId(1), Outrun);
    it.dismissed(SECOND, AttemptId(1), Pivot);
    spend(it, 1, 0, 1, 4);

    it.blame(WorkerId(0), WorkerSilent);
    it.recompute(StageId(0), 0, WorkerId(0));
    run(it, 2, 0, 0, 1, 8);
    run(it, 3, 1, 0, 1, 16);
    it.discard_stages(Pivot, |stage| stage == StageId(1));
    it.discard_stages(StartedOver, |_| true);
    run(it, 4, 2, 0, 1, 32);
    begin(it, 5, 2, 1, 1);
    spend(it, 5, 2, 1, 64);
    it.close(SECOND);

    let discarded =
        it.discarded.iter().map(|(&why, it)| (why, it.attempts, it.outputs, it.cpu.as_secs()));
    assert_eq!(
        discarded.collect::<Vec<_>>(),
        [
            (Pivot, 0, 1, 16),
            (QueryEnded, 1, 0, 64),
            (Outrun, 1, 0, 6),
            (WorkerSilent, 0, 1, 8),
            (StartedOver, 0, 1, 1)
        ]
    );
    let Costs { cpu, cpu_discarded, outputs_discarded, .. } = it.costs();
    assert_eq!((cpu, cpu - cpu_discarded, outputs_discarded), (127 * SECOND, 32 * SECOND, 3));
    assert_eq!(it.stages[&StageId(0)].steps[0].output.rows, Rows(10));
}

#[test]
fn slots_are_idle_only_while_the_query_could_use_them() {
    let it = &mut Expenses::default();
    it.pass_time(Duration::ZERO, 4, Activity::Queued);
    it.pass_time(5 * SECOND, 4, Activity::Working);
    run(it, 0, 0, 0, 0, 1);
    run(it, 1, 0, 1, 1, 3);
    it.pass_time(7 * SECOND, 2, Activity::Working);
    it.blame(WorkerId(1), DiscardReason::WorkerLeft);
    it.pass_time(8 * SECOND, 2, Activity::WaitingForClient);
    it.close(100 * SECOND);
    assert_eq!((it.costs().queued, it.costs().idle), (5 * SECOND, 6 * SECOND));
    let workers =
        it.workers().into_iter().map(|it| (it.name, it.idle_seconds, it.expected_seconds));
    assert_eq!(
        workers.collect::<Vec<_>>(),
        [("worker-1".into(), 1.0, 2.0), ("worker-0".into(), 5.0, 2.0)]
    );
}

#[test]
fn a_million_attempts_on_a_thousand_workers_leave_bounded_memory() {
    let it = &mut Expenses::default();
    for id in 0..1_000_000 {
        let (stage, worker) = (id / 2000, id % 1000);
        if id % 10 == 0 {
            begin(it, id, stage, id as usize, worker);
            it.dismissed(SECOND, AttemptId(id), DiscardReason::WorkerLeft);
        } else {
            run(it, id, stage, id as usize, worker, 1);
        }
    }
    assert_eq!(it.costs().cpu, 900_000 * SECOND);
    assert_eq!(
        (it.stages.len(), it.workers.len(), it.undecided.len(), it.awaited.len()),
        (MAX_STAGES + 1, 1000, 0, MAX_AWAITED)
    );
    assert!(it.stages.values().all(|stage| stage.hot_keys.len() <= MAX_HOT_KEYS));
    assert!(it.workers.values().all(|worker| worker.efforts.len() <= MAX_STAGES + 1));
}

#[test]
fn a_slice_that_is_raced_counts_its_scanned_bytes_once() {
    let scan = |expenses: &mut Expenses, id, bytes| {
        let usage = AttemptUsage { scanned: Bytes(bytes), ..AttemptUsage::default() };
        let attempts = vec![(AttemptId(id), StageId(0), usage)];
        expenses.used(SECOND, WorkerId(id), Usage { attempts, ..Usage::default() });
    };
    let it = &mut Expenses::default();
    for (id, bytes) in [(0, 100), (1, 60)] {
        begin(it, id, 0, 0, id);
        scan(it, id, bytes);
    }
    it.committed(SECOND, AttemptId(0), Rows(0));
    it.dismissed(SECOND, AttemptId(1), DiscardReason::Outrun);
    scan(it, 1, 40);
    assert_eq!(it.costs().bytes_scanned, Bytes(100));
}

/// Worker `id` runs one attempt from the start, with so many rows and seconds.
fn finish(it: &mut Expenses, id: u32, rows: u64, computing: u32, waiting: u32) {
    let (cpu, now) = (computing * SECOND, (computing + waiting) * SECOND);
    let (steps, spent) = (
        vec![StepUsage { cpu, ..Default::default() }],
        Spent::of(TimeUse::Files, waiting * SECOND),
    );
    let usage = AttemptUsage { steps, spent, ..Default::default() };
    let attempts = vec![(AttemptId(id), StageId(0), usage)];
    it.used(now, WorkerId(id), Usage { attempts, ..Usage::default() });
    it.committed(now, AttemptId(id), Rows(rows));
}

/// Twenty workers have a slice each. Ten take 2 s, nine take 4, and the last is up to `last`.
fn stage_with(last: impl Fn(&mut Expenses)) -> Finishes {
    let it = &mut Expenses::default();
    (0..20).for_each(|id| begin(it, id, 0, id as usize, id));
    (0..19).for_each(|id| finish(it, id, 1000, 2, if id < 10 { 0 } else { 2 }));
    last(it);
    it.finishes(StageId(0), Duration::ZERO, Duration::ZERO).unwrap()
}

#[test]
fn the_slots_time_is_counted_until_nine_in_ten_workers_have_finished() {
    let Finishes { workers, half, most, last, spent, .. } =
        stage_with(|it| finish(it, 19, 1000, 20, 0));
    assert_eq!((workers, half, most, last), (20, 2.0, 4.0, 20.0));
    assert!((spent.values().sum::<f64>() - 20.0 * 2.0 * 4.0).abs() < 0.01);
    let expected = [(TimeUse::Computing, 42.0), (TimeUse::Files, 18.0), (TimeUse::NoWork, 100.0)];
    assert_eq!(spent.len(), expected.len());
    assert!(expected.iter().all(|(purpose, it)| (spent[purpose] - it).abs() < 1.0), "{spent:?}");
}

#[test]
fn the_last_worker_is_told_to_be_slow_overworked_waiting_or_mending_a_fault() {
    let last = |end: &dyn Fn(&mut Expenses)| {
        let last = stage_with(end).last_worker.unwrap();
        (last.name, last.cause)
    };
    let worker = |cause| ("worker-19".to_owned(), cause);
    assert_eq!(last(&|it| finish(it, 19, 1000, 20, 0)), worker(TailCause::SlowerMachine));
    assert_eq!(last(&|it| finish(it, 19, 10_000, 20, 0)), worker(TailCause::MoreWork));
    assert_eq!(last(&|it| finish(it, 19, 1000, 2, 18)), worker(TailCause::Waiting));
    let serving = |it: &mut Expenses| {
        let traffic = TrafficUsage { cpu: 18 * SECOND, ..TrafficUsage::default() };
        let usage =
            AttemptUsage { spent: Spent::of(TimeUse::Core, 18 * SECOND), ..Default::default() };
        let attempts = vec![(AttemptId(19), StageId(0), usage)];
        it.used(2 * SECOND, WorkerId(19), Usage { attempts, traffic, ..Usage::default() });
        finish(it, 19, 1000, 2, 3);
    };
    assert_eq!(last(&serving), worker(TailCause::MoreWork));
    let lost = |it: &mut Expenses| {
        it.dismissed(SECOND, AttemptId(19), DiscardReason::WorkerLeft);
        begin(it, 20, 0, 19, 20);
        finish(it, 20, 1000, 20, 0);
    };
    assert_eq!(last(&lost), ("worker-20".to_owned(), TailCause::Fault));
}
