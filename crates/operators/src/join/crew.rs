//! Lets the tasks that wait for a shared table take part in building it.
//!
//! The build offers numbered jobs, and does those that nobody else takes. A job is short and never
//! waits, so a task that is cancelled leaves none half done. One that unwinds is offered again.

use std::convert::Infallible;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pivotwell_runtime::pace::Pace;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Crew {
    /// A build that is dropped takes its jobs with it.
    offers: Mutex<Vec<Weak<dyn Offer>>>,
    offered: Notify,
}

trait Offer: Send + Sync {
    /// Returns false if no job is left to take.
    fn do_one(&self) -> bool;
}

struct Jobs<T, F> {
    work: F,
    untaken: Mutex<Vec<usize>>,
    /// By job, and how many are missing.
    results: Mutex<(Vec<Option<T>>, usize)>,
    ended: Notify,
}

impl Crew {
    /// Does the jobs of others, until it is dropped.
    pub async fn help(&self) -> Infallible {
        loop {
            let (offered, mut pace) = (self.offered.notified(), Pace::new());
            let offers = self.offers.lock().clone();
            for offer in offers {
                while offer.upgrade().is_some_and(|offer| offer.do_one()) {
                    pace.tick().await;
                }
            }
            offered.await;
        }
    }

    /// The results of `work` for each number below `count`. It may be called again for a number.
    pub(super) async fn map<T, F>(&self, count: usize, work: F) -> Vec<T>
    where
        T: Send + 'static,
        F: Fn(usize) -> T + Send + Sync + 'static,
    {
        let untaken = Mutex::new((0..count).rev().collect());
        let results = Mutex::new(((0..count).map(|_| None).collect(), count));
        let jobs = Arc::new(Jobs { work, untaken, results, ended: Notify::new() });
        if count > 1 {
            let mut offers = self.offers.lock();
            offers.retain(|offer| offer.strong_count() > 0);
            offers.push(Arc::downgrade(&jobs) as _);
            self.offered.notify_waiters();
        }
        let mut pace = Pace::new();
        while jobs.results.lock().1 > 0 {
            match jobs.do_one() {
                true => pace.tick().await,
                false => jobs.ended.notified().await,
            }
        }
        std::mem::take(&mut jobs.results.lock().0).into_iter().flatten().collect()
    }
}

impl<T: Send, F: Fn(usize) -> T + Send + Sync> Offer for Jobs<T, F> {
    fn do_one(&self) -> bool {
        let Some(number) = self.untaken.lock().pop() else { return false };
        let mut taken = Taken { jobs: self, number, result: None };
        taken.result = Some((self.work)(number));
        true
    }
}

/// Hands in a job's result, or gives the job back.
struct Taken<'a, T, F> {
    jobs: &'a Jobs<T, F>,
    number: usize,
    result: Option<T>,
}

impl<T, F> Drop for Taken<'_, T, F> {
    fn drop(&mut self) {
        match self.result.take() {
            None => self.jobs.untaken.lock().push(self.number),
            result => {
                let (results, missing) = &mut *self.jobs.results.lock();
                (results[self.number], *missing) = (result, *missing - 1);
            }
        }
        self.jobs.ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use futures::executor::block_on;
    use futures::{FutureExt, poll};

    use super::*;

    #[test]
    fn a_job_is_done_by_a_helper_and_again_by_its_owner_if_the_helper_unwinds() {
        let crew = Arc::new(Crew::default());
        let helping = crew.clone();
        let helper = std::thread::spawn(move || block_on(helping.help()));
        let (owner, both_work, has_met) =
            (std::thread::current().id(), Barrier::new(2), AtomicBool::new(false));
        let work = move |number| {
            let is_owner = std::thread::current().id() == owner;
            if !is_owner || !has_met.swap(true, SeqCst) {
                both_work.wait();
            }
            assert!(is_owner, "the helper fails");
            number * 10
        };
        assert_eq!(block_on(crew.map(4, work)), [0, 10, 20, 30]);
        assert!(helper.join().is_err());
    }

    #[tokio::test]
    async fn a_build_that_is_dropped_leaves_nothing_behind() {
        let (crew, held) = (Crew::default(), Arc::new(()));
        let own = held.clone();
        let work = move |_| {
            std::thread::sleep(std::time::Duration::from_millis(3));
            Arc::strong_count(&own)
        };
        assert!(crew.map(1000, work).now_or_never().is_none());
        assert!(poll!(std::pin::pin!(crew.help())).is_pending() && Arc::strong_count(&held) == 1);
    }
}
