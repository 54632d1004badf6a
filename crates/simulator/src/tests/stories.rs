//! Single races, told one step at a time to the real scheduler.

mod late_holders;
mod losses;
mod precautions;
mod stalls;

use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::query::{Equality, JoinType, ListedFile, Query, TableSnapshot};
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{
    AttemptId, Bytes, DiskId, Error, Failure, File, FileId, Finished, Heartbeat, Hello, Holder,
    Layout, Mount, Order, Output, Piece, PivotKind, QueryId, Report, Rows, Settings, Size,
    SqlState, Stored, Task, WorkerId,
};
use pivotwell_scheduler::{Action, Event, Limits, Location, Scheduler};
use rand::SeedableRng;

use crate::Random;
use crate::queries::Builder;

const QUERY: QueryId = QueryId(1);
const WORKERS: [WorkerId; 3] = [WorkerId(0), WorkerId(1), WorkerId(2)];
const FEW_ROWS: Size = Size { rows: Rows(10), bytes: Bytes(80) };

fn finished(task: &Task, size: Size) -> Finished {
    let outputs = vec![Output { exchange: task.fragment.sink.exchange, size, ..Output::default() }];
    Finished { outputs, ..Finished::default() }
}

struct Story {
    scheduler: Scheduler,
    now: Duration,
    running: Vec<(WorkerId, Task)>,
    /// All other orders.
    orders: Vec<(WorkerId, Order)>,
    released: Vec<AttemptId>,
    cancelled: Vec<AttemptId>,
    sought: Vec<FileId>,
    pivots: Vec<PivotKind>,
    outcome: Option<Result<(), SqlState>>,
    /// What a new owner is given.
    origin: Box<Planner>,
    journal: Vec<bytes::Bytes>,
    epoch: u32,
    client: Rows,
}

impl Story {
    /// A large table probes a small one on three workers of one slot. The small one has sealed.
    fn in_mid_probe() -> Self {
        Self::in_mid_probe_of(false).0
    }

    /// With the holder of the small table.
    fn in_mid_probe_of(recoverable: bool) -> (Self, WorkerId) {
        Self::in_mid_probe_after(Duration::ZERO, recoverable)
    }

    /// The scan of the small table has kept its slot `busy` for so long.
    fn in_mid_probe_after(busy: Duration, recoverable: bool) -> (Self, WorkerId) {
        let mut random = Random::seed_from_u64(0);
        let mut builder = Builder::new(100_000, &mut random);
        let probe = builder.scan(vec![vec![Some(1); 2]; 100], 1.0, 1);
        let build = builder.scan(vec![vec![Some(1); 2]], 1.0, 1);
        let keys =
            vec![Equality { left: probe.columns[0], right: build.columns[0], null_safe: false }];
        let joined = builder.join(JoinType::Left, probe, build, keys, Vec::new());
        let case =
            builder.finish(joined, Settings { divergence_threshold: 1e12, ..Settings::default() });
        let mut story = Self::begin(case.query, case.settings, recoverable);
        let mut holder = WORKERS[0];
        while story.running[0].1.fragment.sink.layout != Layout::Result {
            let (worker, task) = story.running.remove(0);
            let mut finished = finished(&task, FEW_ROWS);
            finished.counts.busy = busy;
            story.end(worker, &task, Ok(finished));
            holder = worker;
        }
        (story, holder)
    }

    /// A scan of twelve stored files. The first two workers hold them, and the third none.
    fn in_stored_scan() -> Self {
        Self::in_stored_scan_with(Limits {
            reboot_wait: Duration::from_secs(45),
            ..Limits::default()
        })
    }

    fn in_stored_scan_with(limits: Limits) -> Self {
        let mut random = Random::seed_from_u64(0);
        let mut builder = Builder::new(1, &mut random);
        let scan = builder.scan(vec![vec![Some(1); 2]], 1.0, 1);
        let mut case = builder.finish(scan, Settings::default());
        let file = |part: u64| {
            let holders = vec![Arc::new(Holder { disk: DiskId(part % 2), ..Holder::default() })];
            let stored =
                Stored { id: FileId { part, ..FileId::default() }, holders, ..Stored::default() };
            let file = Arc::new(File { stored: Some(stored), ..File::default() });
            ListedFile {
                file,
                row_groups: vec![(Rows(1 << 20), Bytes::mib(8))],
                zones: Arc::default(),
            }
        };
        case.query.tables[0].files = TableSnapshot::of_listing(&Vec::from_iter((0..12).map(file)));
        Self::begin_with(limits, case.query, case.settings, false)
    }

    fn begin(query: Query, settings: Settings, recoverable: bool) -> Self {
        Self::begin_with(Limits::default(), query, settings, recoverable)
    }

    fn begin_with(limits: Limits, query: Query, settings: Settings, recoverable: bool) -> Self {
        let capacity =
            Capacity { workers: 3, slots: 3, worker_memory: Bytes::mib(4096), queries: 0 };
        let planner = Box::new(Planner::new(query, settings, capacity));
        let (running, released, pivots, outcome, journal, epoch, client) = Default::default();
        let mut story = Self {
            scheduler: Scheduler::new(limits),
            now: Duration::ZERO,
            running,
            released,
            cancelled: Vec::new(),
            orders: Vec::new(),
            sought: Vec::new(),
            pivots,
            outcome,
            origin: planner.clone(),
            journal,
            epoch,
            client,
        };
        WORKERS.into_iter().for_each(|worker| story.hello(worker, worker));
        story.step(Event::Submitted {
            query: QUERY,
            user: String::new(),
            planner,
            program: Default::default(),
            recoverable,
        });
        story
    }

    fn step(&mut self, event: Event) {
        let actions = self.scheduler.step(self.now, event);
        assert_eq!(self.scheduler.check_invariants(), Ok(()));
        for action in actions {
            match action {
                Action::Send { worker, order: Order::Run(task) } => {
                    self.running.push((worker, task))
                }
                Action::Send { worker, order } => {
                    if let Order::Cancel { attempt, .. } = order {
                        self.cancelled.push(attempt);
                    }
                    self.orders.push((worker, order));
                }
                Action::Collect { query, attempt, .. } => {
                    self.step(Event::Collected { query, attempt, outcome: Ok(()) })
                }
                Action::Locate { files, .. } => self.sought.extend(files),
                Action::Release { attempt, .. } => self.released.push(attempt),
                Action::Save { query, save } => {
                    self.pivots.extend(save.pivots.iter().map(|(_, pivot)| pivot.kind));
                    self.journal.extend(save.journal.map(|(_, entries)| entries));
                    self.step(Event::Saved { query });
                }
                Action::End { outcome, .. } => self.outcome = Some(outcome.map_err(|it| it.state)),
                _ => {}
            }
        }
    }

    fn hello(&mut self, worker: WorkerId, at: WorkerId) {
        self.hello_with(worker, at, Bytes::mib(4096));
    }

    fn hello_with(&mut self, worker: WorkerId, at: WorkerId, memory_budget: Bytes) {
        let (name, address) = (at.to_string(), at.to_string());
        let report = Report::Hello(Hello {
            name,
            address,
            version: String::new(),
            slots: 1,
            zone: None,
            memory_budget,
            disk: Mount { id: DiskId(at.0.into()), run: 0 },
        });
        self.step(Event::Reported { worker, report });
    }

    fn take(&mut self, worker: WorkerId) -> Task {
        let position = self.running.iter().position(|running| running.0 == worker).unwrap();
        self.running.remove(position).1
    }

    fn end(&mut self, worker: WorkerId, task: &Task, outcome: Result<Finished, Failure>) {
        let report =
            Report::Ended { query: QUERY, attempt: task.attempt, outcome, usage: Box::default() };
        self.step(Event::Reported { worker, report });
    }

    fn finish(&mut self, worker: WorkerId, task: &Task) {
        let rows = self.rows_copied_by(task).unwrap_or(FEW_ROWS.rows);
        self.finish_with(worker, task, Size { rows, ..FEW_ROWS });
    }

    /// A replica must have as many rows as its original.
    fn rows_copied_by(&self, task: &Task) -> Option<Rows> {
        let Some(Piece::Blocks(read)) = task.slice.pieces.first() else { return None };
        let manifests = self.orders.iter().rev().filter_map(|(_, order)| match order {
            Order::Seal { manifest, .. } if manifest.exchange == read.exchange => Some(manifest),
            _ => None,
        });
        let original = manifests.filter_map(|it| it.locate(&read.outputs)).next()?.first()?;
        (read.exchange == task.fragment.sink.exchange).then_some(original.rows)
    }

    fn finish_with(&mut self, worker: WorkerId, task: &Task, size: Size) {
        self.end(worker, task, Ok(finished(task, size)));
    }

    /// A second passes in which only these workers are heard.
    fn hear_only(&mut self, workers: &[WorkerId]) {
        for _ in 0..10 {
            self.now += Duration::from_millis(100);
            for &worker in workers {
                self.step(Event::Reported {
                    worker,
                    report: Report::Heartbeat(Heartbeat::default()),
                });
            }
            self.step(Event::Tick);
        }
    }
}

#[test]
fn a_worker_that_wakes_after_a_pivot_cannot_add_rows() {
    let [first, second, sleeper] = WORKERS;
    let mut story = Story::in_mid_probe();
    let (kept, refused, late) = (story.take(first), story.take(second), story.take(sleeper));
    story.finish(first, &kept);
    let join = refused.fragment.joins().next().unwrap().id;
    story.end(
        second,
        &refused,
        Err(Failure::Refused { join, needed: Bytes(1), available: Bytes(0) }),
    );
    assert_eq!(story.pivots, [PivotKind::BroadcastToShuffle]);

    story.finish(sleeper, &late);
    assert_eq!(story.released, [kept.attempt]);
}

#[test]
fn n31_the_spill_of_an_attempt_that_a_pivot_dismissed_is_logged_once() {
    use pivotwell_protocol::{AttemptUsage, Usage};

    let [first, second, third] = WORKERS;
    let mut story = Story::in_mid_probe();
    let (refused, dismissed) = (story.take(first), [second, third].map(|it| (it, story.take(it))));
    let join = refused.fragment.joins().next().unwrap().id;
    let refusal = Failure::Refused { join, needed: Bytes(1), available: Bytes(0) };
    story.end(first, &refused, Err(refusal));
    for (worker, Task { attempt, stage, .. }) in dismissed {
        let used = AttemptUsage { spilled_joins: vec![(join, Bytes(9))], ..Default::default() };
        let usage = Usage { attempts: vec![(attempt, stage, used)], ..Usage::default() }.into();
        let outcome = Err(Failure::Cancelled);
        let report = Report::Ended { query: QUERY, attempt, outcome, usage };
        story.step(Event::Reported { worker, report });
        assert_eq!(story.pivots, [PivotKind::BroadcastToShuffle, PivotKind::Spill]);
    }
}

#[test]
fn run2_a_page_that_would_overfill_the_window_stays_on_its_worker() {
    let mut story = Story::in_mid_probe();
    let pages = [100, 100, 100, 400].map(|mib| {
        let (worker, task) = story.running.remove(0);
        story.finish_with(worker, &task, Size { bytes: Bytes::mib(mib), ..FEW_ROWS });
        task.attempt
    });
    for (pages_read, fetched) in [(0, 2), (1, 3), (2, 3), (3, 4)] {
        story.step(Event::Consumed { query: QUERY, rows: Rows(pages_read * FEW_ROWS.rows.0) });
        assert_eq!(story.released, pages[..fetched]);
    }
}

#[test]
fn a_silent_workers_slice_commits_once() {
    let [first, second, sleeper] = WORKERS;
    let mut story = Story::in_mid_probe();
    let late = story.take(sleeper);
    story.hear_only(&[first, second]);
    let again = loop {
        let task = story.take(first);
        story.finish(first, &task);
        if task.slice == late.slice {
            break task;
        }
    };
    story.finish(sleeper, &late);
    assert!(story.released.contains(&again.attempt) && !story.released.contains(&late.attempt));
}

#[test]
fn an_earlier_incarnation_cannot_commit() {
    let restarted = WORKERS[2];
    let mut story = Story::in_mid_probe();
    let stale = story.take(restarted);
    story.hello(WorkerId(3), restarted);
    story.finish(restarted, &stale);
    assert_eq!(story.released, []);
    assert!(story.running.iter().any(|running| running.0 == WorkerId(3)));
}

#[test]
fn a_worker_whose_wish_to_leave_overtakes_its_greeting_gets_no_task() {
    let (mut story, worker) = (Story::in_mid_probe(), WorkerId(3));
    story.step(Event::Reported { worker, report: Report::Draining });
    story.hello(worker, worker);
    assert!(story.running.iter().all(|running| running.0 != worker));
}

#[test]
fn a_lost_broadcast_stops_only_the_workers_that_may_not_have_built_it() {
    let (mut story, holder) = Story::in_mid_probe_of(false);
    let others: Vec<_> = WORKERS.into_iter().filter(|&worker| worker != holder).collect();
    let first = story.take(others[0]);
    story.finish(others[0], &first);
    let (built, building) = (story.take(others[0]), story.take(others[1]));
    story.step(Event::Disconnected { worker: holder });
    story.finish(others[0], &built);
    story.finish(others[1], &building);
    assert_eq!(story.released, [first.attempt, built.attempt]);
}

/// The first task of a stored scan fails with `state`, for want of its file.
fn missing_a_file(state: SqlState) -> (Story, FileId) {
    missing_a_file_in(Story::in_stored_scan(), state)
}

fn missing_a_file_in(mut story: Story, state: SqlState) -> (Story, FileId) {
    let (worker, task) = story.running.remove(0);
    let file = file_of(&task).id;
    let error = Error::new(state, "no copy");
    story.end(worker, &task, Err(Failure::NoCopy { file, error }));
    assert_eq!(std::mem::take(&mut story.sought), [file]);
    (story, file)
}

fn file_of(task: &Task) -> &Stored {
    let Piece::Rows(rows) = &task.slice.pieces[0] else { unreachable!() };
    rows.file.stored.as_ref().unwrap()
}

#[test]
fn a_file_is_called_lost_only_when_no_disk_has_it() {
    let (mut story, file) = missing_a_file(SqlState::DATA_CORRUPTED);
    let new = Arc::new(Holder { disk: DiskId(2), ..Holder::default() });
    story.step(Event::Located {
        query: QUERY,
        files: vec![(file, Location::On(vec![new.clone()]))],
    });
    assert_eq!(story.outcome, None);
    let again = story.running.iter().map(|it| file_of(&it.1)).rfind(|it| it.id == file);
    assert_eq!(again.unwrap().holders, [new]);

    let (mut story, file) = missing_a_file(SqlState::DATA_CORRUPTED);
    story.step(Event::Located { query: QUERY, files: vec![(file, Location::Nowhere)] });
    assert_eq!(story.outcome, Some(Err(SqlState::DATA_CORRUPTED)));
}

/// Until the query fails. Each lookup says that so many holders are `silent`.
fn time_to_give_up(silent: usize) -> Duration {
    time_to_give_up_in(Story::in_stored_scan(), silent)
}

fn time_to_give_up_in(story: Story, silent: usize) -> Duration {
    const TIME_TO_FAIL: u32 = 3;
    let (mut story, file) = missing_a_file_in(story, SqlState::IO_ERROR);
    let error = Error::new(SqlState::IO_ERROR, "no copy");
    let earlier = story.running.len();
    while story.outcome.is_none() {
        let files = vec![(file, Location::Away { error: error.clone(), silent })];
        story.step(Event::Located { query: QUERY, files });
        let retry = story.running.extract_if(earlier.., |it| file_of(&it.1).id == file).next();
        for _ in 0..if retry.is_some() { TIME_TO_FAIL } else { 1 } {
            story.hear_only(&WORKERS);
        }
        if let Some((worker, task)) = retry {
            story.end(worker, &task, Err(Failure::NoCopy { file, error: error.clone() }));
        }
    }
    assert_eq!(story.outcome, Some(Err(SqlState::IO_ERROR)));
    story.now
}

#[test]
fn a_file_on_replaced_disks_is_an_error_within_ten_seconds() {
    let time = time_to_give_up(0);
    assert!((5..=7).contains(&time.as_secs()), "{time:?} after the first failure");
}

#[test]
fn silent_holders_are_waited_for() {
    for time in [1, 2].map(time_to_give_up) {
        assert!((45..=46).contains(&time.as_secs()), "{time:?} after the first failure");
    }
}

#[test]
fn by_default_a_reboot_has_ten_minutes_and_a_replaced_disk_none() {
    let seconds = |silent| {
        time_to_give_up_in(Story::in_stored_scan_with(Limits::default()), silent).as_secs()
    };
    assert!((600..=601).contains(&seconds(1)), "{}", seconds(1));
    assert!((5..=7).contains(&seconds(0)), "{}", seconds(0));
}

#[test]
fn a_last_lookup_does_not_wait_for_one_that_hangs() {
    let (mut story, file) = missing_a_file(SqlState::IO_ERROR);
    while story.sought.is_empty() {
        assert_eq!(story.outcome, None);
        story.hear_only(&WORKERS);
    }
    let holders = vec![Arc::new(Holder::default())];
    story.step(Event::Located { query: QUERY, files: vec![(file, Location::On(holders))] });
    (0..3).for_each(|_| story.hear_only(&WORKERS));
    assert_eq!(story.outcome, None);
}

fn is_at_home(worker: WorkerId, task: &Task) -> bool {
    task.slice.pieces.iter().all(|piece| {
        let Piece::Rows(rows) = piece else { return false };
        rows.file.stored.iter().flat_map(|it| &it.holders).any(|it| it.disk.0 == worker.0.into())
    })
}

#[test]
fn stored_files_are_scanned_where_they_lie_while_their_holders_keep_up() {
    let mut story = Story::in_stored_scan();
    while !story.running.is_empty() {
        let (worker, task) = story.running.remove(0);
        assert!(is_at_home(worker, &task));
        story.finish(worker, &task);
    }
    assert!(story.released.len() >= 12);
}

/// Each worker fails once, and the first one always, as if it could reach no other.
#[test]
fn a_worker_that_failed_in_passing_is_preferred_to_one_that_keeps_failing() {
    let (mut story, mut failed) = (Story::in_stored_scan(), Vec::new());
    while story.outcome.is_none() {
        while !story.running.is_empty() {
            let (worker, task) = story.running.remove(0);
            if failed.contains(&worker) && (worker != WORKERS[0] || is_at_home(worker, &task)) {
                story.finish(worker, &task);
            } else {
                failed.extend(Some(worker).filter(|it| !failed.contains(it)));
                let error = Error::new(SqlState::IO_ERROR, "no copy can be reached");
                story.end(worker, &task, Err(Failure::Worker(error)));
            }
        }
        story.hear_only(&WORKERS);
    }
    assert_eq!(story.outcome, Some(Ok(())));
}

#[test]
fn p13_a_task_outwaits_those_that_have_the_memory() {
    let (mut story, mut refusals) = (Story::in_stored_scan(), 0);
    while story.outcome.is_none() {
        while !story.running.is_empty() {
            let (worker, task) = story.running.remove(0);
            refusals += 1;
            let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, "other tasks have the memory");
            match refusals < 1000 {
                true => story.end(worker, &task, Err(Failure::Worker(error))),
                false => story.finish(worker, &task),
            }
        }
        story.hear_only(&WORKERS);
    }
    assert_eq!(story.outcome, Some(Ok(())));
}

#[test]
fn an_idle_worker_scans_the_files_of_slow_holders() {
    let mut story = Story::in_stored_scan();
    assert!(story.running.iter().all(|(worker, _)| *worker != WORKERS[2]));
    story.hear_only(&WORKERS);
    assert!(!is_at_home(WORKERS[2], &story.take(WORKERS[2])));
}
