//! One attempt's calls to the holders of its input.
//!
//! The limits are those of `reader.rs` in the exchange crate, which a pure crate cannot link. A reader
//! uses a reply only once it is whole, so it can turn to another holder, and loses what it had. But if a
//! holder dies in the middle of a reply, the attempt fails, as a real one would.

use std::collections::VecDeque;
use std::time::Duration;

use pivotwell_protocol::{AttemptId, ExchangeId, Moves, NOWHERE, OpenReply, ReadPace, Stall};

const CALLS_AT_ONCE: usize = 8;
/// A reader with more holders than this calls so many at once.
const MANY_HOLDERS: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Request {
    pub holder: usize,
    /// What the reply costs the holder, if it has few peers.
    pub work: f64,
    pub rows_sent: f64,
    /// Empty for a stored file.
    pub outputs: Vec<(ExchangeId, AttemptId)>,
}

#[derive(Default)]
pub struct Fetch {
    began: Duration,
    waiting: Vec<Request>,
    /// Each with its number among the attempt's calls.
    open: Vec<(usize, Request, OpenReply)>,
    made: usize,
    /// A reply keeps its place among the open calls until the reader has got to it.
    unread: VecDeque<OpenReply>,
    read: usize,
    pace: ReadPace,
    /// The holders that have outputs which it needs, and which are being made again.
    gone: Vec<usize>,
}

impl Fetch {
    /// The last request is made first.
    pub fn new(waiting: Vec<Request>, now: Duration) -> Self {
        Self { began: now, pace: ReadPace::new(waiting.len()), waiting, ..Self::default() }
    }

    pub fn calls(&self) -> usize {
        self.waiting.len() + self.open.len() + self.answered()
    }

    pub fn answered(&self) -> usize {
        self.unread.len() + self.read
    }

    /// With the call's number.
    pub fn next_call(&mut self, now: Duration) -> Option<(usize, &Request)> {
        let at_once = if self.calls() > MANY_HOLDERS { MANY_HOLDERS } else { CALLS_AT_ONCE };
        let request = self.waiting.pop_if(|_| self.open.len() + self.unread.len() < at_once)?;
        self.made += 1;
        self.open.push((self.made, request, OpenReply::new(now - self.began)));
        self.open.last().map(|it| (it.0, &it.1))
    }

    pub fn receive(&mut self, call: usize, rows: f64, is_last: bool, now: Duration) {
        let Some(position) = self.open.iter().position(|it| it.0 == call) else { return };
        self.open[position].2.receive(rows, now - self.began);
        if is_last {
            self.unread.push_back(self.open.remove(position).2);
        }
    }

    /// The reader has done this share of its work.
    pub fn read_up_to(&mut self, share: f64, now: Duration) {
        let reached = (share * (self.calls() + 1) as f64) as usize;
        while self.read < reached
            && let Some(reply) = self.unread.pop_front()
        {
            self.read += 1;
            self.pace.end(&reply, now - self.began);
        }
    }

    /// The holder and the number of each call that is open.
    pub fn open_calls(&self) -> impl Iterator<Item = (usize, usize)> {
        self.open.iter().map(|it| (it.1.holder, it.0))
    }

    /// Only the reads of exchanges are reported, and not those of stored files.
    pub fn stall(&self, now: Duration) -> Option<(usize, Stall)> {
        let open = self.open.iter().filter(|it| !it.1.outputs.is_empty());
        self.pace.stall(open.map(|it| (it.1.holder, it.2)), now - self.began)
    }

    /// For how long it has needed nothing but lost outputs.
    pub fn wait_for_lost(&self, now: Duration) -> Option<Duration> {
        let is_lost = |it: &(_, Request, _)| self.gone.contains(&it.1.holder);
        let stall =
            (!self.gone.is_empty() && self.open.iter().all(is_lost)).then(|| self.stall(now));
        Some(stall??.1.waited)
    }

    /// Turns to the new holders of moved outputs. Returns the open calls that it has dropped. A
    /// new one costs its holder `call`.
    pub fn follow(&mut self, moves: &Moves, call: f64) -> Vec<(usize, usize)> {
        let new_holder = |it: &(_, _)| moves.follow(it.0, it.1)?.holder.parse().ok();
        let moved = |it: &Request| it.outputs.iter().filter_map(new_holder).count();
        let is_lost = |it: &(_, _)| moves.follow(it.0, it.1).is_some_and(|it| it.holder == NOWHERE);
        let all = self.waiting.iter().chain(self.open.iter().map(|it| &it.1));
        self.gone = all.filter(|it| it.outputs.iter().any(is_lost)).map(|it| it.holder).collect();
        let mut again: Vec<_> = self.waiting.extract_if(.., |it| moved(it) > 0).collect();
        let mut dropped = Vec::new();
        let is_left = |it: &mut (_, Request, _)| 2 * moved(&it.1) >= it.1.outputs.len().max(1);
        for (call, request, _) in self.open.extract_if(.., is_left) {
            dropped.push((request.holder, call));
            again.push(request);
        }
        for Request { holder, work, rows_sent, outputs } in again {
            for output in &outputs {
                let holder = new_holder(output).unwrap_or(holder);
                let queued = self.waiting.iter().position(|it| it.holder == holder);
                let position = queued.unwrap_or_else(|| {
                    self.waiting.push(Request { holder, work: call, ..Request::default() });
                    self.waiting.len() - 1
                });
                let request = &mut self.waiting[position];
                request.work += (work - call) / outputs.len() as f64;
                request.rows_sent += rows_sent / outputs.len() as f64;
                request.outputs.push((
                    output.0,
                    moves.follow(output.0, output.1).map_or(output.1, |it| it.to),
                ));
            }
        }
        dropped
    }
}
