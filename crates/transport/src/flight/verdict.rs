//! Tells a cut link from a full one, when neither answers in good time.
//!
//! No fixed wait can: a full link may delay a packet for seconds. But a way through a third node shares the
//! queues at both ends, and needs two processes to answer, where a knock needs only the peer's kernel. So under load
//! a knock beats it, unless the knock is lost. On a cut link every knock loses.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

const RACES: usize = 3;
/// After a ping has gone round, the knocks have as long again, and at least this long.
const LEAST_MARGIN: Duration = Duration::from_millis(20);

/// Whether pings through a third node come back again and again, while no direct knock is answered.
pub(super) async fn is_cut<Knock: Future<Output = bool>, Ping: Future<Output = bool>>(
    knock: impl Fn() -> Knock,
    ping_through_third: impl Fn() -> Ping,
) -> bool {
    let mut knocks = FuturesUnordered::new();
    for _ in 0..RACES {
        knocks.push(knock());
        let any_answer = async {
            while let Some(is_answered) = knocks.next().await {
                if is_answered {
                    return;
                }
            }
            std::future::pending().await
        };
        let going_round = async {
            let began = Instant::now();
            let is_back = ping_through_third().await;
            sleep(began.elapsed().max(LEAST_MARGIN)).await;
            is_back
        };
        tokio::select! {
            biased;
            () = any_answer => return false,
            is_back = going_round => if !is_back { return false },
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    const LOST: u64 = u32::MAX as u64;

    /// Each knock and each ping takes so many milliseconds.
    async fn seems_cut(knocks: [u64; RACES], ping: u64) -> bool {
        let answer = async |after| {
            sleep(Duration::from_millis(after)).await;
            true
        };
        let knocks = RefCell::new(knocks.into_iter());
        is_cut(|| answer(knocks.borrow_mut().next().unwrap()), || answer(ping)).await
    }

    #[tokio::test]
    async fn a_cut_link_is_known_and_a_full_one_is_not_taken_for_cut() {
        assert!(seems_cut([LOST; 3], 2).await);
        assert!(!seems_cut([180; 3], 200).await, "its queue is long");
        assert!(!seems_cut([LOST, LOST, 30], 40).await, "its queue drops most packets");
        assert!(!seems_cut([200, LOST, LOST], 50).await, "an early knock counts however late");
    }
}
