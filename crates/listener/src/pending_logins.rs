//! The connections that have not logged in yet.
//!
//! Both their time and their number are bounded, and it is the oldest that makes room. So a flood of
//! silent callers takes neither all the descriptors nor the place of a client that means it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const TIME_TO_LOG_IN: Duration = Duration::from_secs(60);
const MAX_STRANGERS: usize = 2048;

#[derive(Clone, Default)]
pub struct PendingLogins(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    arrivals: u64,
    by_arrival: BTreeMap<u64, CancellationToken>,
}

/// A connection that has not logged in. It counts as a pending login until this is dropped.
pub struct Stranger {
    pending_logins: PendingLogins,
    arrival: u64,
    deadline: Instant,
    displaced: CancellationToken,
}

impl PendingLogins {
    pub fn enter(&self) -> Stranger {
        let (mut waiting, displaced) = (self.0.lock(), CancellationToken::new());
        if waiting.by_arrival.len() == MAX_STRANGERS {
            waiting.by_arrival.pop_first().inspect(|(_, oldest)| oldest.cancel());
        }
        let arrival = waiting.arrivals;
        waiting.arrivals += 1;
        waiting.by_arrival.insert(arrival, displaced.clone());
        let deadline = Instant::now() + TIME_TO_LOG_IN;
        Stranger { pending_logins: self.clone(), arrival, deadline, displaced }
    }
}

impl Stranger {
    /// Completes when the connection must be closed, with the reason.
    pub async fn turned_away(&self) -> Error {
        let (state, message) =
            match tokio::time::timeout_at(self.deadline, self.displaced.cancelled()).await {
                Ok(()) => (SqlState::TOO_MANY_CONNECTIONS, "too many clients are logging in"),
                Err(_) => (SqlState::QUERY_CANCELED, "canceling authentication due to timeout"),
            };
        Error::new(state, message)
    }

    /// Drops `step` if it is still waiting when the caller is turned away.
    pub async fn in_time<T>(&self, step: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = step => outcome,
            reason = self.turned_away() => Err(reason),
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.pending_logins.0.lock().by_arrival.remove(&self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_those_who_still_wait_count_and_the_oldest_goes() {
        let pending_logins = PendingLogins::default();
        let (oldest, second) = (pending_logins.enter(), pending_logins.enter());
        (0..2 * MAX_STRANGERS).for_each(|_| drop(pending_logins.enter()));
        assert!(oldest.turned_away().now_or_never().is_none());
        let _flood: Vec<_> = (1..MAX_STRANGERS).map(|_| pending_logins.enter()).collect();
        assert_eq!(oldest.turned_away().await.state, SqlState::TOO_MANY_CONNECTIONS);
        assert!(second.turned_away().now_or_never().is_none());
    }
}
