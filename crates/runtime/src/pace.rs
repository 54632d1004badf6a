//! Keeps long work from holding on to its thread, so that a cancellation is noticed at once
//! and a more urgent attempt can have the core.

use std::task::Poll;
use std::time::{Duration, Instant};

const TURN: Duration = Duration::from_millis(2);

pub struct Pace {
    since: Instant,
}

impl Default for Pace {
    fn default() -> Self {
        Self::new()
    }
}

impl Pace {
    pub fn new() -> Self {
        Self { since: Instant::now() }
    }

    /// Yields to the runtime if this turn is over.
    pub async fn tick(&mut self) {
        if self.since.elapsed() >= TURN {
            give_way().await;
            self.since = Instant::now();
        }
    }
}

/// Ends a turn. Unlike Tokio's own yield it wakes itself first, so that whoever polls it knows at
/// once that it wants another.
pub async fn give_way() {
    let mut given = false;
    std::future::poll_fn(|context| match std::mem::replace(&mut given, true) {
        true => Poll::Ready(()),
        false => {
            crate::meter::note_giving_way();
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}
