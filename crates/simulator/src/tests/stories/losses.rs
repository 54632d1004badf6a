//! What cannot be computed again, while its holders and its coordinators come and go.

use pivotwell_protocol::{Bookmark, SqlState, Term};
use pivotwell_scheduler::Replayed;

use super::*;

/// Large enough for the stage that reads it to have many slices.
const LARGE: Size = Size { rows: Rows(1 << 25), bytes: Bytes::mib(1024) };

/// Where an unrepeatable output and its second copy are.
type Copies = [(WorkerId, AttemptId); 2];

impl Story {
    /// The client has half of the first page of a scan. Returns where that page is.
    fn in_mid_page() -> (Self, (WorkerId, AttemptId)) {
        let (mut story, _) = Self::in_mid_probe_of(true);
        let (worker, task) = story.running.remove(0);
        story.finish(worker, &task);
        story.client = Rows(5);
        (story, (worker, task.attempt))
    }

    /// One slice has put rows into random groups, and has been copied. The groups are being counted,
    /// which is the answer unless they are then `summed`.
    fn counting_random_groups(summed: bool) -> (Self, Copies) {
        let mut random = Random::seed_from_u64(0);
        let mut builder = Builder::new(100_000, &mut random);
        let scan = builder.scan(vec![vec![Some(1); 2]; 100], 1.0, 1);
        let counted = if summed { builder.scattered(scan) } else { builder.random_groups(scan) };
        let case = builder.finish(counted, Settings::default());
        let mut story = Self::begin(case.query, case.settings, true);
        let copies = [(); 2].map(|()| {
            let (worker, task) = story.running.remove(0);
            story.finish_with(worker, &task, LARGE);
            while let Some((worker, other)) = story.running.pop_if(|it| it.1.stage == task.stage) {
                story.finish_with(worker, &other, Size::default());
            }
            (worker, task.attempt)
        });
        assert_ne!(copies[0].0, copies[1].0);
        (story, copies)
    }

    /// The same, and the client has one page of the counts.
    fn streaming_random_groups() -> (Self, Copies) {
        let (mut story, copies) = Self::counting_random_groups(false);
        let (worker, task) = story.running.remove(0);
        story.finish(worker, &task);
        assert_eq!(story.released, [task.attempt]);
        story.client = Rows(10);
        story.step(Event::Consumed { query: QUERY, rows: story.client });
        (story, copies)
    }

    /// The client turns to a coordinator that no worker has joined yet.
    fn change_hands(&mut self) {
        self.epoch += 1;
        let (planner, client) = (self.origin.clone(), self.client);
        let from = Some(Bookmark { rows: client, checkpoint: None });
        let replayed =
            Replayed::new(self.term(), 0, planner, Default::default(), &self.journal, from);
        self.scheduler = Scheduler::new(Limits::default());
        (self.running, self.released) = Default::default();
        self.step(Event::TakenOver { user: String::new(), query: Box::new(replayed.unwrap()) });
        self.step(Event::Consumed { query: QUERY, rows: client });
    }

    fn term(&self) -> Term {
        Term { query: QUERY, epoch: self.epoch }
    }

    fn join_holding(&mut self, worker: WorkerId, attempts: &[AttemptId]) {
        self.hello(worker, worker);
        let report = Report::Holding { term: self.term(), attempts: attempts.into() };
        self.step(Event::Reported { worker, report });
    }

    /// A new owner has the query for five seconds, with all workers but one.
    fn change_hands_without(&mut self, absent: WorkerId) {
        self.change_hands();
        let present: Vec<_> = WORKERS.into_iter().filter(|&worker| worker != absent).collect();
        present.iter().for_each(|&worker| self.join_holding(worker, &[]));
        (0..5).for_each(|_| self.hear_only(&present));
    }

    /// These workers finish all that they are given, and the client takes it.
    fn play_out(&mut self, workers: &[WorkerId]) -> Option<Result<(), SqlState>> {
        for _ in 0..10 {
            while let Some(next) = self.running.iter().position(|it| workers.contains(&it.0)) {
                let (worker, task) = self.running.remove(next);
                self.finish(worker, &task);
            }
            self.hear_only(workers);
            let rows = self.scheduler.totals(QUERY).unwrap_or_default().rows_streamed;
            self.step(Event::Consumed { query: QUERY, rows });
        }
        self.outcome
    }
}

const LOST: Option<Result<(), SqlState>> = Some(Err(SqlState::SERIALIZATION_FAILURE));

#[test]
fn the_holder_of_a_half_read_page_is_waited_for_no_longer_by_many_owners_than_by_one() {
    let (mut story, (holder, _)) = Story::in_mid_page();
    while story.outcome.is_none() && story.epoch < 15 {
        story.change_hands_without(holder);
    }
    assert_eq!(story.outcome, LOST);
    assert!((40..=50).contains(&story.now.as_secs()), "{:?}", story.now);
}

#[test]
fn a_half_read_page_goes_on_when_its_holder_comes_to_a_later_owner() {
    let (mut story, (holder, page)) = Story::in_mid_page();
    (0..6).for_each(|_| story.change_hands_without(holder));
    story.join_holding(holder, &[page]);
    assert_eq!((story.outcome, story.released), (None, vec![page]));
}

#[test]
fn a_holder_that_has_come_back_without_the_page_is_not_waited_for() {
    let (mut story, (holder, _)) = Story::in_mid_page();
    story.change_hands_without(holder);
    assert_eq!(story.outcome, None);
    story.join_holding(holder, &[]);
    assert_eq!(story.outcome, LOST);
}

#[test]
fn a_new_owner_waits_for_either_copy_of_what_cannot_be_computed_again() {
    for which in 0..2 {
        let (mut story, copies) = Story::streaming_random_groups();
        let (holder, copy) = copies[which];
        story.change_hands();
        (0..5).for_each(|_| story.hear_only(&[]));
        story.join_holding(holder, &[copy]);
        assert_eq!(story.play_out(&[holder]), Some(Ok(())), "copy {which}");
    }
}

#[test]
fn a_copy_that_gave_way_while_its_holder_was_silent_is_not_forgotten() {
    let (mut story, [(first, _), (second, _)]) = Story::streaming_random_groups();
    story.hear_only(&[second]);
    story.hear_only(&[]);
    for (worker, task) in story.running.extract_if(.., |it| it.0 == first).collect::<Vec<_>>() {
        story.end(worker, &task, Err(Failure::Cancelled));
    }
    story.hear_only(&[first]);
    assert!(story.running.iter().any(|it| it.0 == first), "the first copy is not in use");
    story.step(Event::Disconnected { worker: first });
    assert_eq!(story.play_out(&[second]), Some(Ok(())));
}

/// Tasks on one worker share the build of a broadcast. So one that began after a holder was lost
/// can fail for the sake of an earlier one that still asked that holder.
#[test]
fn a_late_complaint_about_a_lost_holder_blames_nobody() {
    let (mut story, [(first, original), (second, _)]) = Story::streaming_random_groups();
    let exchange = story.running.iter().find_map(|(_, task)| match &task.slice.pieces[0] {
        Piece::Blocks(blocks) => Some(blocks.exchange),
        Piece::Rows(_) => None,
    });
    story.step(Event::Disconnected { worker: first });
    for (worker, task) in std::mem::take(&mut story.running) {
        story.end(worker, &task, Err(Failure::Cancelled));
    }
    let (third, copying) = story.running.remove(0);
    story.finish_with(third, &copying, LARGE);
    let (task, holder, reason) = (story.take(second), first.to_string(), String::new());
    let (exchange, attempt) = (exchange.unwrap(), original);
    story.end(second, &task, Err(Failure::Unreadable { exchange, attempt, holder, reason }));
    assert_eq!(story.take(second).stage, task.stage, "the worker that complained was blamed");
}

#[test]
fn an_empty_output_of_a_later_stage_does_not_outlive_the_random_groups_behind_it() {
    let (mut story, _) = Story::counting_random_groups(true);
    while story.running[0].1.fragment.sink.layout != Layout::Result {
        let (worker, task) = story.running.remove(0);
        story.finish_with(worker, &task, LARGE);
    }
    let (worker, empty) = story.running.remove(0);
    story.finish_with(worker, &empty, Size::default());

    WORKERS.into_iter().for_each(|worker| story.step(Event::Disconnected { worker }));
    story.running.clear();
    story.hello(WorkerId(3), WorkerId(3));
    assert!(story.running[0].1.stage > empty.stage, "the query has not started over");
}

#[test]
fn a_query_that_has_computed_its_answer_does_not_miss_the_copies() {
    let (mut story, copies) = Story::counting_random_groups(false);
    while !story.running.is_empty() {
        let (worker, task) = story.running.remove(0);
        story.finish(worker, &task);
    }
    copies.iter().for_each(|&(worker, _)| story.step(Event::Disconnected { worker }));
    let left: Vec<_> = WORKERS.into_iter().filter(|it| copies.iter().all(|c| c.0 != *it)).collect();
    assert_eq!(story.play_out(&left), Some(Ok(())));
}

#[test]
fn r12_a_worker_that_drains_hands_its_copy_to_a_third() {
    for leaves in 0..2 {
        let (mut story, copies) = Story::streaming_random_groups();
        let (leaver, other) = (copies[leaves].0, copies[1 - leaves].0);
        let third = WORKERS.into_iter().find(|it| ![leaver, other].contains(it)).unwrap();
        story.step(Event::Reported { worker: leaver, report: Report::Draining });
        story.hear_only(&WORKERS);
        loop {
            let task = story.take(third);
            story.finish(third, &task);
            if task.fragment.sink.layout != Layout::Result {
                break;
            }
        }
        [leaver, other].into_iter().for_each(|worker| story.step(Event::Disconnected { worker }));
        assert_eq!(story.play_out(&[third]), Some(Ok(())), "copy {leaves}");
    }
}

#[test]
fn r12_a_draining_workers_copy_serves_until_the_third_is_made() {
    for leaves in 0..2 {
        let (mut story, copies) = Story::streaming_random_groups();
        let (leaver, other) = (copies[leaves].0, copies[1 - leaves].0);
        let third = WORKERS.into_iter().find(|it| ![leaver, other].contains(it)).unwrap();
        story.step(Event::Reported { worker: leaver, report: Report::Draining });
        story.hear_only(&WORKERS);
        story.step(Event::Disconnected { worker: other });
        assert_eq!(story.play_out(&[leaver, third]), Some(Ok(())), "copy {leaves}");
    }
}
