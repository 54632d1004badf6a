//! All that a gateway remembers of one session. It does no I/O.
//!
//! The client is given only replies that a firm mark covers, and each of its messages is kept until a
//! firm mark covers it. So the session can always go on from that mark.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::contract::{
    LARGE_MESSAGE_BYTES, Mark, Resume, Saved, Standing, ToCoordinator, WINDOW_MESSAGES, control,
};
use crate::frames::Outgoing;

/// How far a client may send ahead of its coordinator before its socket is left unread.
const MOST_UNSENT_BYTES: usize = 1 << 20;
/// How far a coordinator may send ahead of its client.
const MOST_UNREAD_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Transcript {
    pub to_client: Outgoing,
    pub to_coordinator: Outgoing,
    /// The client's messages that may be needed again, with their numbers.
    sent: VecDeque<(u64, Bytes)>,
    unsent: VecDeque<(u64, Bytes)>,
    unsent_bytes: usize,
    next_number: u64,
    /// Replies since the firm mark.
    held: Vec<Bytes>,
    firm: Point,
    /// With how many pieces of `held` came before it.
    tentative: Option<(Point, usize)>,
    link: Link,
    generation: u64,
    is_cancelled: bool,
    /// Since the firm mark.
    pub setbacks: Setbacks,
}

#[derive(Clone, Default)]
struct Point {
    standing: Standing,
    state: Bytes,
    parts: imbl::HashMap<u64, Bytes>,
}

/// What ends with the connection to a coordinator.
#[derive(Default)]
struct Link {
    wanted: Option<u64>,
    marks: u64,
}

#[derive(Default)]
pub struct Setbacks {
    pub given_up: u32,
    /// Of coordinators that were working for this session.
    pub deaths: u32,
}

impl Transcript {
    pub fn note_request(&mut self, message: Bytes) {
        self.unsent_bytes += message.len();
        self.unsent.push_back((self.next_number, message));
        self.next_number += 1;
        self.send();
    }

    pub fn note_wanted(&mut self, number: u64) {
        self.link.wanted = Some(number);
        self.send();
    }

    fn send(&mut self) {
        let Some(wanted) = self.link.wanted else { return };
        let may_go = |(number, message): &mut (u64, Bytes)| match message.len() {
            0..=LARGE_MESSAGE_BYTES => *number < wanted + WINDOW_MESSAGES,
            _ => *number <= wanted,
        };
        while let Some((number, message)) = self.unsent.pop_front_if(may_go) {
            self.unsent_bytes -= message.len();
            self.to_coordinator.push(message.clone());
            self.sent.push_back((number, message));
        }
    }

    pub fn note_replies(&mut self, replies: Bytes) {
        self.held.push(replies);
    }

    pub fn note_mark(&mut self, mark: Mark) {
        let Mark { is_tentative, wants_receipt, standing, state, new_parts, dropped_parts } = mark;
        let mut parts = self.latest().parts.clone();
        dropped_parts.iter().for_each(|key| drop(parts.remove(key)));
        parts.extend(new_parts);
        let point = Point { standing, state, parts };
        self.link.marks += 1;
        if wants_receipt {
            self.to_coordinator.push(control(&ToCoordinator::Received(self.link.marks)));
        }
        if is_tentative {
            self.tentative = Some((point, self.held.len()));
            return;
        }
        self.is_cancelled &= standing.message == self.firm.standing.message;
        (self.firm, self.tentative, self.setbacks) = (point, None, Setbacks::default());
        self.sent.retain(|(number, _)| standing.needs(*number));
        self.release();
    }

    pub fn release(&mut self) {
        self.held.drain(..).for_each(|replies| self.to_client.push(replies));
    }

    /// Does nothing between statements, so that a late request cannot hit the next one.
    pub fn cancel(&mut self) {
        if self.is_busy() {
            self.is_cancelled = true;
            self.to_coordinator.push(control(&ToCoordinator::Cancel));
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }

    /// What the next coordinator is to go on from.
    pub fn resume(&mut self) -> Resume {
        let saved = |it: &Point| Saved {
            state: it.state.clone(),
            parts: it.parts.values().cloned().collect(),
            consumed: it.standing.consumed,
        };
        self.generation += 1;
        Resume {
            generation: self.generation,
            firm: saved(&self.firm),
            tentative: self.tentative.as_ref().map(|(point, _)| saved(point)),
            is_cancelled: self.is_cancelled,
            given_up: self.setbacks.given_up,
        }
    }

    /// A new coordinator goes on from the tentative mark, or else from the firm one.
    pub fn note_resumed(&mut self, took_tentative: bool) {
        self.tentative.take_if(|_| !took_tentative);
        self.held.truncate(self.tentative.as_ref().map_or(0, |(_, pieces)| *pieces));
        (self.link, self.to_coordinator) = Default::default();
        let standing = self.latest().standing;
        let (again, spare): (VecDeque<_>, _) =
            self.sent.drain(..).partition(|(number, _)| standing.needs(*number));
        self.sent = spare;
        for (number, message) in again.into_iter().rev() {
            self.unsent_bytes += message.len();
            self.unsent.push_front((number, message));
        }
    }

    fn latest(&self) -> &Point {
        self.tentative.as_ref().map_or(&self.firm, |(point, _)| point)
    }

    /// Whether the client waits for replies that its coordinator has yet to make.
    pub fn is_busy(&self) -> bool {
        !self.sent.is_empty() || !self.unsent.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy() && !self.firm.standing.in_transaction && self.to_client.is_done()
    }

    pub fn is_whole(&self) -> bool {
        self.firm.standing.is_whole
    }

    pub fn is_in_doubt(&self) -> bool {
        self.latest().standing.is_in_doubt
    }

    pub fn takes_requests(&self) -> bool {
        self.unsent_bytes < MOST_UNSENT_BYTES
    }

    pub fn takes_replies(&self) -> bool {
        self.to_client.bytes() < MOST_UNREAD_BYTES
    }
}

impl Standing {
    fn needs(&self, number: u64) -> bool {
        number == self.message || number > self.message + self.consumed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(message: u64, is_tentative: bool) -> Mark {
        Mark {
            is_tentative,
            standing: Standing { message, ..Standing::default() },
            ..Mark::default()
        }
    }

    /// The reply to `a` is firm, that to `b` is tentative, and that to `c` has no mark.
    fn broken() -> Transcript {
        let mut it = Transcript::default();
        it.note_wanted(0);
        ["a", "b", "c"].into_iter().for_each(|message| it.note_request(message.into()));
        it.note_replies("A".into());
        it.note_mark(Mark { new_parts: vec![(1, "one".into())], ..mark(1, false) });
        it.note_replies("B".into());
        it.note_mark(Mark { dropped_parts: vec![1], ..mark(2, true) });
        it.note_replies("C".into());
        assert_eq!(it.to_client.take(), ["A"]);
        it
    }

    #[test]
    fn a_break_repeats_the_requests_and_drops_the_replies_after_the_chosen_mark() {
        for (choices, requests, replies) in [
            (&[true][..], &["c"][..], &["B"][..]),
            (&[false], &["b", "c"], &[]),
            (&[true, false], &["b", "c"], &[]),
        ] {
            let mut it = broken();
            let Resume { firm, tentative, .. } = it.resume();
            assert_eq!((firm.parts.len(), tentative.unwrap().parts.len()), (1, 0));
            for &took_tentative in choices {
                it.note_resumed(took_tentative);
                it.note_wanted(1);
            }
            assert_eq!(it.to_coordinator.take(), requests);
            it.note_mark(mark(3, false));
            assert_eq!(it.to_client.take(), replies);
            assert!(it.is_idle());
        }
    }

    #[test]
    fn requests_beyond_the_window_and_large_ones_wait_until_they_are_wanted() {
        let mut it = Transcript::default();
        it.note_wanted(0);
        (0..=WINDOW_MESSAGES).for_each(|_| it.note_request("small".into()));
        it.note_request(vec![0; MOST_UNSENT_BYTES].into());
        assert_eq!(it.to_coordinator.take().len() as u64, WINDOW_MESSAGES);
        for wanted in [WINDOW_MESSAGES, WINDOW_MESSAGES + 1] {
            assert!(!it.takes_requests());
            it.note_wanted(wanted);
            assert_eq!(it.to_coordinator.take().len(), 1);
        }
    }

    #[test]
    fn a_cancel_follows_its_statement_and_no_later_one() {
        let mut it = broken();
        it.cancel();
        it.note_mark(mark(1, false));
        assert!(it.resume().is_cancelled);
        it.note_mark(mark(3, false));
        it.cancel();
        assert!(!it.resume().is_cancelled);
    }
}
