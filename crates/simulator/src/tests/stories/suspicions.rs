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
fn a_reader_waits_for_a_silent_holder_no_longer_than_it_had_worked() {
    let (mut story, others, mut probes) = Story::with_a_silent_holder();
    story.hear_only(&others);
    assert_eq!(story.cancelled, []);
    story.hear_only(&others);
    probes.retain(|(worker, _)| others.contains(worker));
    assert_eq!(story.cancelled, Vec::from_iter(probes.iter().map(|(_, probe)| probe.attempt)));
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
