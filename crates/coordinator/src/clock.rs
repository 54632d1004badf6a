//! Timers that count only the time in which this process ran.
//!
//! After a pause, a plain timer fires before what it waited for has been read. So no deadline that
//! ends a statement may be a plain one.

use std::time::Duration;

/// A pause counts as no longer than this.
const TURN: Duration = Duration::from_millis(250);

pub async fn sleep(mut time: Duration) {
    while !time.is_zero() {
        tokio::time::sleep(time.min(TURN)).await;
        time = time.saturating_sub(TURN);
    }
}

/// `None` if `work` has not ended in `time`.
pub async fn timeout<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = sleep(time) => None,
    }
}
