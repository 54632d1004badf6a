//! Notices that the disk hangs. A call that never returns gives no error, so the worker must say so
//! itself, or writes and repairs would wait for it without end.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::runtime::Handle;
use tokio::sync::watch;

const HUNG_AFTER: Duration = Duration::from_secs(20);
const TICK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct HangDetector {
    calls: Mutex<Calls>,
    is_hung: watch::Sender<bool>,
}

#[derive(Default)]
struct Calls {
    next: u64,
    /// How long each has taken so far. It grows by ticks, so a pause of the process does not count.
    underway: BTreeMap<u64, Duration>,
}

struct Underway<'a>(&'a HangDetector, u64);

impl HangDetector {
    pub fn start(runtime: &Handle) -> Arc<Self> {
        let detector = Arc::<Self>::default();
        runtime.spawn(tick(Arc::downgrade(&detector)));
        detector
    }

    /// `work` must be brief on a disk that is well.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let _underway = {
            let Calls { next, underway } = &mut *self.calls.lock();
            *next += 1;
            underway.insert(*next, Duration::ZERO);
            Underway(self, *next)
        };
        work()
    }

    pub fn check(&self) -> Result<()> {
        if *self.is_hung.borrow() { Err(hung()) } else { Ok(()) }
    }

    /// Begins `work` in any case, and stops waiting for it once the disk hangs.
    pub async fn unless_hung<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut is_hung = self.is_hung.subscribe();
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = is_hung.wait_for(|it| *it) => Err(hung()),
        }
    }

    fn judge(&self, calls: &Calls) {
        let is_hung = calls.underway.values().next().is_some_and(|oldest| *oldest > HUNG_AFTER);
        self.is_hung.send_if_modified(|was| std::mem::replace(was, is_hung) != is_hung);
    }
}

impl Drop for Underway<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.calls.lock();
        calls.underway.remove(&self.1);
        self.0.judge(&calls);
    }
}

async fn tick(detector: Weak<HangDetector>) {
    loop {
        tokio::time::sleep(TICK).await;
        let Some(detector) = detector.upgrade() else { return };
        let mut calls = detector.calls.lock();
        calls.underway.values_mut().for_each(|taken| *taken += TICK);
        detector.judge(&calls);
    }
}

fn hung() -> Error {
    let message = format!("the worker's disk has not answered for {} s", HUNG_AFTER.as_secs());
    Error::new(SqlState::IO_ERROR, message)
}
