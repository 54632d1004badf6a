//! Workers that are in trouble for a while, and then well again.

use super::*;

impl Story {
    /// The probes have run for three seconds when the holder of their small table falls silent. Returns
    /// the other workers, and the probes of all three.
    fn with_a_silent_holder() -> (Self, Vec<WorkerId>, Vec<(WorkerId, Task)>) {
        let (mut story, holder) = Self::in_mid_probe_of(false);
        let others: Vec<_> = WORKERS.into_iter().filter(|&it| it != holder).collect();
        let probes = std::mem::take(&mut story.running);
        (0..3).for_each(|_| story.hear_only(&WORKERS));
        story.hear_only(&others);
        (story, others, probes)
    }

    fn fail_until_the_end(&mut self, failure: &Failure) {
        while self.outcome.is_none() && self.now.as_secs() < 100 {
            match self.running.pop() {
                Some((worker, task)) => self.end(worker, &task, Err(failure.clone())),
                None => self.hear_only(&WORKERS),
            }
        }
    }
}

#[test]
fn n14_a_stall_that_ends_costs_no_work() {
    let (mut story, _, probes) = Story::with_a_silent_holder();
    let (_, again) = story.running.remove(0);
    assert!(again.stage < probes[0].1.stage, "the small table is not being computed again");
    story.hear_only(&WORKERS);
    assert_eq!(story.cancelled, [again.attempt]);
    probes.iter().for_each(|(worker, probe)| story.finish(*worker, probe));
    assert_eq!(story.released, Vec::from_iter(probes.iter().map(|(_, probe)| probe.attempt)));
    assert_eq!(story.scheduler.totals(QUERY).unwrap().attempts_retried, 0);
}

#[test]
fn n14_a_replaced_output_is_kept_until_its_last_reader_has_ended() {
    let (mut story, _, probes) = Story::with_a_silent_holder();
    let (worker, again) = story.running.remove(0);
    story.finish(worker, &again);
    for (worker, probe) in &probes {
        story.hear_only(&WORKERS);
        assert!(story.cancelled.iter().all(|&it| it > again.attempt), "{:?}", story.cancelled);
        story.finish(*worker, probe);
    }
    story.hear_only(&WORKERS);
    assert!(story.cancelled.iter().any(|&it| it < again.attempt));
}

#[test]
fn an_output_that_failed_a_read_does_not_come_back_with_its_holder() {
    let (mut story, holder) = Story::in_mid_probe_of(false);
    let others: Vec<_> = WORKERS.into_iter().filter(|&it| it != holder).collect();
    let sealed = story.orders.iter().find_map(|(_, order)| match order {
        Order::Seal { manifest, .. } => Some((manifest.exchange, manifest.outputs[0].attempt)),
        _ => None,
    });
    let (exchange, attempt) = sealed.unwrap();
    // Each failure of a slice puts its stage off for longer, and with it the recomputation.
    let slice = story.running[0].1.slice.clone();
    for _ in 0..10 {
        while story.running.iter().all(|it| it.1.slice != slice) {
            story.hear_only(&WORKERS);
        }
        let (worker, task) = story.running.extract_if(.., |it| it.1.slice == slice).next().unwrap();
        story.end(worker, &task, Err(Failure::Interrupted(String::new())));
    }
    let (worker, task) = story.running.remove(0);
    let (holder, reason) = (holder.to_string(), String::new());
    story.end(worker, &task, Err(Failure::Unreadable { exchange, attempt, holder, reason }));
    for (worker, stopped) in std::mem::take(&mut story.running) {
        story.end(worker, &stopped, Err(Failure::Cancelled));
    }
    story.hear_only(&others);
    (0..6).for_each(|_| story.hear_only(&WORKERS));
    assert!(story.running[0].1.stage < task.stage, "the small table is read again as it was");
}

#[test]
fn big1_a_worker_whose_disk_was_full_is_tried_again_and_later_each_time() {
    let (mut story, [full, other, _]) = (Story::in_mid_probe(), WORKERS);
    let waits = [(); 3].map(|()| {
        for (_, task) in story.running.extract_if(.., |it| it.0 == full).collect::<Vec<_>>() {
            story.end(
                full,
                &task,
                Err(Failure::Worker(Error::new(SqlState::DISK_FULL, "no room"))),
            );
        }
        let (task, since) = (story.take(other), story.now);
        story.finish(other, &task);
        while story.running.iter().all(|it| it.0 != full) && story.now.as_secs() < 100 {
            story.hear_only(&WORKERS);
        }
        (story.now - since).as_secs()
    });
    assert_eq!(waits, [2, 4, 8]);
}

#[test]
fn run11_a_holder_that_only_wakes_for_moments_no_longer_ends_its_replacement() {
    let (mut story, others, probes) = Story::with_a_silent_holder();
    let holder = WORKERS.into_iter().find(|it| !others.contains(it)).unwrap();
    story.running.extend(probes.clone());
    for _ in 0..10 {
        let report = Report::Heartbeat(Heartbeat::default());
        story.step(Event::Reported { worker: holder, report });
        story.hear_only(&others);
        let is_cancelled = |it: &mut (_, Task)| story.cancelled.contains(&it.1.attempt);
        for (worker, task) in story.running.extract_if(.., is_cancelled).collect::<Vec<_>>() {
            story.end(worker, &task, Err(Failure::Cancelled));
        }
    }
    let again = story.running.iter().find(|(_, task)| task.stage < probes[0].1.stage);
    assert!(again.is_some_and(|(worker, _)| others.contains(worker)));
}

#[test]
fn run12_after_a_false_alarm_unread_random_rows_are_still_made_again_soon() {
    let mut random = Random::seed_from_u64(0);
    let mut builder = Builder::new(100_000, &mut random);
    let scan = builder.scan(vec![vec![Some(1); 2]; 100], 1.0, 1);
    let groups = builder.random_groups(scan);
    let case = builder.finish(groups, Settings::default());
    let mut story = Story::begin(case.query, case.settings, false);
    story.hear_only(&WORKERS[..2]);
    story.hear_only(&WORKERS);
    let scan = story.running[0].1.stage;
    while let Some(at) = story.running.iter().position(|it| it.1.stage == scan) {
        let (worker, task) = story.running.remove(at);
        story.finish(worker, &task);
    }
    for _ in 0..4 {
        story.hear_only(&WORKERS[1..]);
        let is_copy = |it: &mut (_, Task)| it.0 != WORKERS[0] && it.1.stage != scan;
        for (worker, task) in story.running.extract_if(.., is_copy).collect::<Vec<_>>() {
            story.finish(worker, &task);
        }
    }
    assert!(story.running.iter().any(|(_, task)| task.stage == scan));
}

#[test]
fn big4_full_file_systems_fail_a_query_only_after_a_quarter_of_a_minute() {
    let mut story = Story::in_mid_probe();
    story.fail_until_the_end(&Failure::NoSpace(Error::new(SqlState::DISK_FULL, "no room")));
    assert_eq!(story.outcome, Some(Err(SqlState::DISK_FULL)));
    assert!((15..30).contains(&story.now.as_secs()), "{:?}", story.now);
}

#[test]
fn run14_a_worker_that_may_have_the_room_is_waited_for_until_it_counts_as_dead() {
    let no_memory = Failure::Query(Error::new(SqlState::OUT_OF_MEMORY, "no room"));
    let no_disk = Failure::Outgrown(Error::new(SqlState::DISK_FULL, "no room"));
    for (failure, has_left) in
        [(&no_memory, false), (&no_memory, true), (&no_disk, false), (&no_disk, true)]
    {
        let (mut story, worker) = (Story::in_mid_probe(), WorkerId(3));
        story.hello_with(worker, worker, Bytes::mib(8192));
        match has_left {
            true => story.step(Event::Disconnected { worker }),
            false => story.hear_only(&WORKERS),
        }
        story.running.retain(|it| it.0 != worker);
        story.fail_until_the_end(failure);
        assert!((60..70).contains(&story.now.as_secs()), "{failure:?}: {:?}", story.now);
    }
}
