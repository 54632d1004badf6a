//! A fixed set of threads for work that may block, served in order of arrival.
//!
//! They are all started at once, so that serving never depends on the system granting a thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// The threads end when the last clone is dropped. Each open reply queues one job at most.
#[derive(Clone)]
pub(super) struct Threads(mpsc::Sender<Job>);

impl Threads {
    pub fn start(count: usize) -> std::io::Result<Self> {
        let (sender, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        for _ in 0..count.max(1) {
            let jobs = Arc::clone(&jobs);
            let next = move || jobs.lock().recv().ok();
            let work = || std::iter::from_fn(next).for_each(|job| job());
            std::thread::Builder::new().name("serve-outputs".into()).spawn(work)?;
        }
        Ok(Self(sender))
    }

    /// Queues `work` now. It is skipped if the answer is dropped first, and gives none if it panics.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, answer) = oneshot::channel();
        let _ = self.0.send(Box::new(move || {
            if !done.is_closed()
                && let Ok(value) = catch_unwind(AssertUnwindSafe(work))
            {
                let _ = done.send(value);
            }
        }));
        answer
    }
}
