//! Whether the worker has been out of touch since a coordinator last told it of a commit.
//!
//! Only a worker that is away can be given up without its knowledge, and only a stopped one can have
//! its disk rolled back. One that has been neither is a better witness of the catalog.

use std::time::{Duration, Instant};

/// A coordinator asks for an inventory about once a second.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

pub struct Absence {
    was_away: bool,
    /// `None` while it works for no coordinator that has asked.
    asked_at: Option<Instant>,
}

impl Absence {
    pub fn at_start() -> Self {
        Self { was_away: true, asked_at: None }
    }

    pub fn was_away(&self) -> bool {
        self.was_away || self.asked_at.is_some_and(|at| at.elapsed() > LONGEST_SILENCE)
    }

    pub fn note(&mut self) {
        self.was_away = true;
    }

    pub fn note_question(&mut self) {
        *self = Self { was_away: self.was_away(), asked_at: Some(Instant::now()) };
    }

    /// The silence that follows is the coordinator's own.
    pub fn note_lost_coordinator(&mut self) {
        *self = Self { was_away: self.was_away(), asked_at: None };
    }

    pub fn note_told(&mut self) {
        self.was_away = false;
    }
}
