//! Holders that are silent or slow cost only their own time.

use pivotwell_protocol::profile::DiscardReason::{self, WorkerSilent, WorkerSlow};
use pivotwell_protocol::{NOWHERE, Stall, StalledReader};

use super::*;

const SILENT: &str = "fell silent";
const SLOW: &str = "was slow to serve its outputs";

impl Story {
    /// All three workers have been probing for ten seconds. Returns the holder of the small table
    /// and the two others.
    fn in_long_probe() -> (Self, WorkerId, Vec<WorkerId>) {
        Self::in_long_probe_after(Duration::ZERO)
    }

    fn in_long_probe_after(busy: Duration) -> (Self, WorkerId, Vec<WorkerId>) {
        let (mut story, holder) = Self::in_mid_probe_after(busy, false);
        (0..10).for_each(|_| story.hear_only(&WORKERS));
        story.orders.clear();
        (story, holder, WORKERS.into_iter().filter(|&it| it != holder).collect())
    }

    /// A second passes in which the `readers` wait for `holder`, and the `heard` send heartbeats.
    fn stall(&mut self, readers: &[WorkerId], holder: WorkerId, heard: &[WorkerId]) {
        self.stall_for(10, readers, holder, heard);
    }

    /// The same for so many `tenths` of a second.
    fn stall_for(
        &mut self,
        tenths: u64,
        readers: &[WorkerId],
        holder: WorkerId,
        heard: &[WorkerId],
    ) {
        (1..=tenths).for_each(|tenth| self.stall_on(tenth, readers, holder, heard));
    }

    /// The stall goes on for its next `tenth`.
    fn stall_on(&mut self, tenth: u64, readers: &[WorkerId], holder: WorkerId, heard: &[WorkerId]) {
        self.now += Duration::from_millis(100);
        for &worker in heard {
            let stall = Stall { waited: Duration::from_millis(100 * tenth), is_lagging: true };
            let holder = holder.to_string();
            let reader = StalledReader { query: QUERY, attempt: None, holder, stall };
            let stalled_readers = Vec::from_iter(readers.contains(&worker).then_some(reader));
            let beat = Heartbeat { stalled_readers, ..Heartbeat::default() };
            self.step(Event::Reported { worker, report: Report::Heartbeat(beat) });
        }
        self.step(Event::Tick);
    }

    fn cancelled(&self) -> Vec<AttemptId> {
        let cancelled = self.orders.iter().filter_map(|(_, order)| match order {
            Order::Cancel { attempt, .. } => Some(*attempt),
            _ => None,
        });
        cancelled.collect()
    }

    /// What the profile holds against `holder`. It must blame nobody else.
    fn faults_of(&self, holder: WorkerId) -> Vec<String> {
        let faults = self.scheduler.profile(QUERY).unwrap().timeline.faults;
        assert!(faults.iter().all(|it| it.worker == Some(holder.to_string())), "{faults:?}");
        faults.into_iter().map(|it| it.what).collect()
    }

    fn discard_reasons(&self) -> Vec<DiscardReason> {
        let discards = self.scheduler.profile(QUERY).unwrap().breakdown.discards;
        discards.iter().map(|it| it.reason).collect()
    }

    /// The first task that has begun beside the six probes.
    fn second_source(&mut self, holder: WorkerId) -> (WorkerId, Task) {
        let [(_, probe), _, _, _, _, _, (worker, again), ..] = &self.running[..] else {
            panic!("{:?}", Vec::from_iter(self.running.iter().map(|it| (it.0, it.1.stage))))
        };
        assert!(*worker != holder && again.stage < probe.stage);
        self.running.remove(6)
    }
}

#[test]
fn what_a_late_holder_has_is_computed_again_by_another_while_its_readers_go_on() {
    for answers in [true, false] {
        let (mut story, holder, readers) = Story::in_long_probe();
        let heard = if answers { &WORKERS[..] } else { &readers };
        story.stall(&readers, holder, heard);
        let (worker, again) = story.second_source(holder);
        story.finish(worker, &again);
        story.step(Event::Tick);
        let told = story.orders.iter().filter(|(_, order)| {
            matches!(order, Order::Moved { moves, .. } if moves[0].to == again.attempt)
        });
        assert_eq!(told.count(), 3);
        assert!(story.cancelled().iter().all(|&it| it > again.attempt), "older work was dropped");
    }
}

#[test]
fn a_second_source_is_called_off_when_the_holder_is_well_again() {
    for answers in [true, false] {
        let (mut story, holder, readers) = Story::in_long_probe();
        story.stall(&readers, holder, if answers { &WORKERS } else { &readers });
        let (_, again) = story.second_source(holder);
        // It never ends, and so may have been raced.
        let raced = story.running.drain(6..).map(|it| it.1.attempt);
        let needless = Vec::from_iter([again.attempt].into_iter().chain(raced));
        (0..if answers { 31 } else { 1 }).for_each(|_| story.hear_only(&WORKERS));
        assert_eq!(story.cancelled(), needless);

        let paused = story.take(holder);
        story.finish(holder, &paused);
        assert_eq!(story.released, [paused.attempt]);
        assert_eq!(story.take(holder).stage, paused.stage);
    }
}

#[test]
fn one_reader_alone_gets_no_holder_called_slow() {
    let (mut story, holder, readers) = Story::in_long_probe();
    story.stall(&readers[..1], holder, &WORKERS);
    assert_eq!(story.running.len(), 6);
}

#[test]
fn a_holder_that_is_silent_is_not_called_slow() {
    for (answers, fault, reason) in [(true, SLOW, WorkerSlow), (false, SILENT, WorkerSilent)] {
        let (mut story, holder, readers) = Story::in_long_probe();
        story.stall(&readers, holder, if answers { &WORKERS } else { &readers });
        let (worker, again) = story.second_source(holder);
        story.finish(worker, &again);
        assert_eq!(story.faults_of(holder), [fault]);
        assert_eq!(story.discard_reasons(), [reason]);
    }
}

#[test]
fn a_holder_that_was_silent_has_as_long_to_catch_up_before_it_is_called_slow() {
    let (mut story, holder, readers) = Story::in_long_probe();
    story.stall(&readers, holder, &readers);
    story.stall(&readers, holder, &WORKERS);
    assert_eq!(story.faults_of(holder), [SILENT]);
    story.stall(&readers, holder, &WORKERS);
    assert_eq!(story.faults_of(holder), [SILENT, SLOW]);
}

#[test]
fn readers_get_no_second_source_until_they_have_lost_as_much_as_it_costs() {
    let (mut story, holder, readers) = Story::in_long_probe_after(Duration::from_millis(2500));
    // Each stall costs one second of slot time: two slots, for ten heartbeats of 50 ms.
    (0..2).for_each(|_| story.stall(&readers, holder, &WORKERS));
    assert_eq!((story.running.len(), story.faults_of(holder)), (6, vec![]));
    story.stall(&readers, holder, &WORKERS);
    story.second_source(holder);
    assert_eq!(story.faults_of(holder), [SLOW]);
}

#[test]
fn an_attempt_on_a_silent_worker_is_waited_for_as_long_as_it_had_run() {
    let (mut story, silent, others) = Story::in_long_probe();
    (0..9).for_each(|_| story.hear_only(&others));
    assert_eq!(story.cancelled(), []);
    (0..2).for_each(|_| story.hear_only(&others));
    assert_eq!(story.cancelled(), [(); 2].map(|()| story.take(silent).attempt));
}

#[test]
fn a_reader_waits_for_a_silent_holder_three_times_as_long_as_it_had_worked() {
    let (mut story, holder) = Story::in_mid_probe_of(false);
    let readers: Vec<_> = WORKERS.into_iter().filter(|&it| it != holder).collect();
    let probes = story.running.iter().filter(|it| it.0 != holder);
    let probes: Vec<_> = probes.map(|(_, task)| task.attempt).collect();
    story.hear_only(&WORKERS);
    let given_up =
        |story: &Story| story.cancelled().iter().filter(|it| probes.contains(it)).count();
    story.stall_for(29, &readers, holder, &readers);
    assert_eq!(given_up(&story), 0);
    story.stall_on(30, &readers, holder, &readers);
    assert_eq!(given_up(&story), probes.len());
}

#[test]
fn after_a_false_alarm_a_silent_worker_has_a_grace_of_twice_that_silence() {
    let (mut story, holder, readers) = Story::in_long_probe();
    story.stall_for(9, &readers, holder, &readers);
    (0..2).for_each(|_| story.hear_only(&WORKERS));
    let tasks = story.running.len();
    story.stall_for(19, &readers, holder, &readers);
    assert_eq!((story.running.len(), story.faults_of(holder)), (tasks, vec![SILENT.into()]));
    story.stall_on(20, &readers, holder, &readers);
    assert_eq!(story.faults_of(holder), [SILENT; 2]);
}

#[test]
fn a_worker_that_failed_a_task_is_tried_again_once_the_query_has_got_on() {
    let (mut story, holder, others) = Story::in_long_probe();
    let [task, _] = [(); 2].map(|()| story.take(others[0]));
    story.end(others[0], &task, Err(Failure::Worker(Error::new(SqlState::IO_ERROR, "a disk"))));
    let is_tried = |story: &Story| story.running.iter().any(|it| it.0 == others[0]);
    (0..60).for_each(|_| story.hear_only(&WORKERS));
    assert!(!is_tried(&story));
    let task = story.take(holder);
    story.finish(holder, &task);
    story.hear_only(&WORKERS);
    assert!(is_tried(&story));
}

#[test]
fn readers_that_have_worked_for_longer_than_a_lost_output_takes_wait_for_it() {
    for (took, waits) in [(1, true), (60, false)] {
        let (mut story, holder, readers) = Story::in_long_probe_after(Duration::from_secs(took));
        story.running.retain(|it| it.0 != holder);
        story.step(Event::Disconnected { worker: holder });
        assert_eq!(story.cancelled().len(), if waits { 0 } else { 4 });
        if waits {
            let (worker, again) = story.running.remove(4);
            story.finish(worker, &again);
            story.step(Event::Tick);
            let moves = story.orders.iter().filter_map(|(to, order)| match order {
                Order::Moved { moves, .. } if *to == readers[1] => Some(moves[0].holder.clone()),
                _ => None,
            });
            assert_eq!(Vec::from_iter(moves), [NOWHERE.to_owned(), worker.to_string()]);
        }
    }
}
