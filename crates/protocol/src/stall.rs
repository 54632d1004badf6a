//! When a reader counts as stalled by a holder. Real readers and simulated ones share this rule.
//!
//! Times are on the reader's own clock, which starts with the read.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AttemptId, QueryId};

/// A shorter wait is not reported.
const SHORTEST_STALL: Duration = Duration::from_millis(250);
/// Healthy machines differ in speed by up to this factor.
const LAG_FACTOR: f64 = 2.0;
const FEWEST_TO_COMPARE: usize = 3;
/// Rows arrive in pages, so about this many more may be on their way than have been counted.
const ROWS_IN_FLIGHT: f64 = 16_384.0;

/// A reader that can do nothing but wait, as its worker's heartbeat reports it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StalledReader {
    pub query: QueryId,
    /// `None` for the build of a broadcast, for which several attempts may wait.
    pub attempt: Option<AttemptId>,
    /// The address of the holder that it has waited for longest.
    pub holder: String,
    pub stall: Stall,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub waited: Duration,
    /// The holder is far slower than the reader's other holders. Otherwise it has only sent nothing
    /// lately, as happens under load.
    pub is_lagging: bool,
}

/// How fast one read has gone, by the replies that have ended.
#[derive(Debug, Default)]
pub struct ReadPace {
    replies: usize,
    ended: usize,
    rows: f64,
    last_ended_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct OpenReply {
    asked_at: Duration,
    heard_at: Duration,
    rows: f64,
}

impl OpenReply {
    pub fn new(now: Duration) -> Self {
        Self { asked_at: now, heard_at: now, rows: 0.0 }
    }

    pub fn receive(&mut self, rows: f64, now: Duration) {
        (self.rows, self.heard_at) = (self.rows + rows, now);
    }
}

impl ReadPace {
    pub fn new(replies: usize) -> Self {
        Self { replies, ..Self::default() }
    }

    pub fn end(&mut self, reply: &OpenReply, now: Duration) {
        self.ended += 1;
        self.rows += reply.rows;
        self.last_ended_at = now;
    }

    /// For a reader that has no rows to work on: the oldest of its `open` replies, if each of them
    /// lags or has stopped.
    pub fn stall<K>(
        &self,
        open: impl Iterator<Item = (K, OpenReply)>,
        now: Duration,
    ) -> Option<(K, Stall)> {
        let (mut since, mut oldest) = (self.last_ended_at, None::<(K, OpenReply)>);
        for (key, reply) in open {
            if !self.lags(&reply, now) {
                since = since.max(reply.heard_at);
            }
            if now < since + SHORTEST_STALL {
                return None;
            }
            if oldest.as_ref().is_none_or(|(_, it)| reply.asked_at < it.asked_at) {
                oldest = Some((key, reply));
            }
        }
        let (key, reply) = oldest?;
        Some((key, Stall { waited: now - since, is_lagging: self.lags(&reply, now) }))
    }

    /// A reply is compared with the whole read, and not with another reply. All readers queue at the
    /// holder that is slowest, however slightly, and each of its replies then lasts as long as a read.
    fn lags(&self, reply: &OpenReply, now: Duration) -> bool {
        if self.ended < FEWEST_TO_COMPARE {
            return false;
        }
        let whole_read = self.last_ended_at.as_secs_f64() * self.replies.max(self.ended) as f64
            / self.ended as f64;
        let mean_rows = (self.rows / self.ended as f64).max(1.0);
        let share = (reply.rows + ROWS_IN_FLIGHT.min(mean_rows)) / mean_rows;
        (now - reply.asked_at).as_secs_f64() > LAG_FACTOR * share * whole_read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many holders have each sent 100,000 rows within a second. Another has sent `rows` after
    /// three seconds, the last of them just now.
    fn stall(others: usize, rows: f64) -> Option<Stall> {
        let (mut pace, asked) = (ReadPace::new(others + 1), OpenReply::new(Duration::ZERO));
        let (mut ended, mut open, now) = (asked, asked, Duration::from_secs(3));
        ended.receive(100_000.0, Duration::from_secs(1));
        (0..others).for_each(|_| pace.end(&ended, Duration::from_secs(1)));
        if rows > 0.0 {
            open.receive(rows, now);
        }
        pace.stall([((), open)].into_iter(), now).map(|it| it.1)
    }

    #[test]
    fn a_holder_lags_only_if_its_rows_do_not_explain_its_time() {
        let lagging = Some(Stall { waited: Duration::from_secs(2), is_lagging: true });
        assert_eq!([stall(3, 0.0), stall(3, 40_000.0)], [lagging; 2]);
        assert_eq!(stall(3, 200_000.0), None);
    }

    #[test]
    fn with_too_few_to_compare_a_holder_can_only_have_stopped() {
        assert_eq!(stall(2, 0.0).map(|it| it.is_lagging), Some(false));
        assert_eq!(stall(2, 40_000.0), None);
    }
}
