//! One attempt's calls to the holders of its input, and its reports of the slow ones.
//!
//! The limits and the rule of slowness are those of `reader.rs` and `slow_sources.rs` in the exchange
//! crate, which a pure crate cannot link. A change to them there must be made here too.

use std::collections::VecDeque;
use std::time::Duration;

const CALLS_AT_ONCE: usize = 8;
/// A reader with more holders than this calls so many at once.
const MANY_HOLDERS: usize = 32;
const SHORTEST_LAG: Duration = Duration::from_millis(600);
const LAG_FACTOR: f64 = 4.0;
const FEWEST_TO_COMPARE: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Request {
    pub holder: usize,
    /// What the reply costs the holder, if it has few peers.
    pub work: f64,
    pub rows_sent: f64,
    /// All the rows of the outputs that are read, by which the holder is allowed its time.
    pub rows_held: f64,
}

#[derive(Default)]
pub struct Fetch {
    waiting: Vec<Request>,
    /// Each with the time at which it was made.
    open: Vec<(Request, Duration)>,
    /// A reply keeps its place among the open calls until the reader has got to it.
    unread: VecDeque<(Request, Duration)>,
    /// Of the replies that have been read: how many, their time, and their holders' rows.
    read: usize,
    took: Duration,
    rows_held: f64,
}

impl Fetch {
    /// The last request is made first.
    pub fn new(waiting: Vec<Request>) -> Self {
        Self { waiting, ..Self::default() }
    }

    pub fn calls(&self) -> usize {
        self.waiting.len() + self.open.len() + self.answered()
    }

    pub fn answered(&self) -> usize {
        self.unread.len() + self.read
    }

    pub fn next_call(&mut self, now: Duration) -> Option<Request> {
        let at_once = if self.calls() > MANY_HOLDERS { MANY_HOLDERS } else { CALLS_AT_ONCE };
        let request = self.waiting.pop_if(|_| self.open.len() + self.unread.len() < at_once)?;
        self.open.push((request, now));
        Some(request)
    }

    pub fn answer(&mut self, holder: usize) {
        self.unread.extend(self.open.extract_if(.., |it| it.0.holder == holder));
    }

    /// The reader has done this share of its work.
    pub fn read_up_to(&mut self, share: f64, now: Duration) {
        let reached = (share * (self.calls() + 1) as f64) as usize;
        while self.read < reached
            && let Some((request, asked_at)) = self.unread.pop_front()
        {
            self.read += 1;
            self.took += now - asked_at;
            self.rows_held += request.rows_held;
        }
    }

    pub fn awaited_holders(&self) -> impl Iterator<Item = usize> {
        self.open.iter().map(|it| it.0.holder)
    }

    pub fn slow_holders(&self, now: Duration) -> impl Iterator<Item = usize> {
        let lags = move |&&(request, asked_at): &&(Request, Duration)| {
            let age = now - asked_at;
            let share = (request.rows_held / self.rows_held).max(1.0 / self.read as f64);
            // Only the reads of exchanges are judged, and not those of stored files.
            request.rows_held > 0.0
                && self.read >= FEWEST_TO_COMPARE
                && age > SHORTEST_LAG
                && age.as_secs_f64() > LAG_FACTOR * share * self.took.as_secs_f64()
        };
        self.open.iter().filter(lags).map(|it| it.0.holder)
    }
}
