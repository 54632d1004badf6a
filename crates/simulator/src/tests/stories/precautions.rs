//! An exchange that is small for the work behind it is copied once workers are being lost.

use super::*;

/// The small table of a join took a minute to make. Returns the workers that copy it, and its holder.
fn copiers_after(losses: u32) -> (Story, Vec<(WorkerId, Task)>, WorkerId) {
    let (mut story, first_holder) = Story::in_mid_probe_of(false);
    story.step(Event::Reported { worker: first_holder, report: Report::Draining });
    story.step(Event::Disconnected { worker: first_holder });
    for (worker, task) in std::mem::take(&mut story.running) {
        story.end(worker, &task, Err(Failure::Cancelled));
    }
    let (holder, task) = story.running.remove(0);
    let size = Size { rows: Rows(10), bytes: Bytes(80) };
    let outputs = vec![Output { exchange: task.fragment.sink.exchange, size, ..Output::default() }];
    let mut finished = Finished { outputs, ..Finished::default() };
    finished.counts.busy = Duration::from_secs(60);
    story.end(holder, &task, Ok(finished));
    for worker in (10..10 + losses).map(WorkerId) {
        story.hello(worker, worker);
        story.step(Event::Disconnected { worker });
    }
    let (probing, left) = (story.running[0].1.stage, WORKERS.into_iter());
    let left: Vec<_> = left.filter(|&it| it != first_holder).collect();
    (0..3).for_each(|_| story.hear_only(&left));
    for &worker in &left {
        let task = story.take(worker);
        story.finish(worker, &task);
    }
    let copiers = story.running.extract_if(.., |it| it.1.stage != probing).collect();
    (story, copiers, holder)
}

#[test]
fn nothing_is_copied_in_a_cluster_that_loses_no_workers() {
    assert!(copiers_after(0).1.is_empty());
}

#[test]
fn a_costly_exchange_is_copied_ahead_and_then_outlives_its_holder() {
    let (mut story, copiers, holder) = copiers_after(3);
    let [(second, copy)] = &copiers[..] else { panic!("{} copies", copiers.len()) };
    story.finish(*second, copy);
    story.step(Event::Disconnected { worker: holder });
    let stopped = story.take(*second);
    story.running.clear();
    story.end(*second, &stopped, Err(Failure::Cancelled));
    assert_eq!(story.take(*second).stage, stopped.stage, "the small table is made again");
}
