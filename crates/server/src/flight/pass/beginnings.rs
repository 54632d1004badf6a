//! Tells a new session whether the client of a prepared statement may be in a transaction.
//!
//! ADBC and Go's `tx.Stmt` mean a handle to run in a transaction that it does not name. The rule is
//! that **whatever changes where a handle belongs is recorded before it is answered, unless what the
//! client already holds says so.** ADBC holds a pass, which gets a [`Correction`]. Go holds nothing but
//! the handle, whose [`HandleOrigin`] is compared with the [`OpenBlock`]s.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prost::Message;
use serde::{Deserialize, Serialize};

use super::Carried;

const MOST_CORRECTIONS: usize = 128;
const MOST_OPEN_BLOCKS: usize = 256;
const MOST_CLEARED: usize = 256;

/// Whether ADBC is in a transaction.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    Autocommit,
    InBlock,
    /// A new session refuses its prepared writes, so this is never wrong.
    Unknown,
}

/// The mode that a new session takes from one pass.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Correction {
    /// Its issuer and its time.
    pass: (i64, i64),
    mode: Mode,
}

impl Correction {
    /// What the pass says itself.
    pub fn of(pass: &Carried) -> Self {
        let mode = match (pass.is_in_drivers_block(), pass.may_be_in_block) {
            (true, _) => Mode::InBlock,
            (false, true) => Mode::Unknown,
            (false, false) => Mode::Autocommit,
        };
        Self { pass: (pass.version.issuer, pass.version.issued_at), mode }
    }

    pub fn with_mode(self, mode: Mode) -> Self {
        Self { mode, ..self }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Corrections(VecDeque<Correction>);

impl Corrections {
    pub fn mode_of(&self, shown: Correction) -> Mode {
        self.0.iter().find(|it| it.pass == shown.pass).unwrap_or(&shown).mode
    }

    pub fn add(&mut self, correction: Correction) {
        self.0.push_front(correction);
        self.0.truncate(MOST_CORRECTIONS);
    }

    pub fn apply(&self, pass: &mut Carried) {
        let own = Correction::of(pass);
        let mode = self.mode_of(own);
        if mode != own.mode {
            pass.transaction.take_if(|(_, remains)| remains.is_drivers());
            pass.may_be_in_block = mode == Mode::Unknown;
        }
    }
}

/// Orders the events of one process, without a clock.
#[derive(Clone, Copy, Message, Serialize, Deserialize)]
pub struct Moment {
    #[prost(fixed64, tag = "1")]
    process: u64,
    #[prost(uint64, tag = "2")]
    number: u64,
}

impl Moment {
    pub fn now() -> Self {
        static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);
        static NUMBER: AtomicU64 = AtomicU64::new(0);
        Self { process: *PROCESS, number: NUMBER.fetch_add(1, Relaxed) }
    }

    fn is_before(self, other: Self) -> bool {
        self.process == other.process && self.number < other.number
    }
}

/// How much of the [`OpenBlocks`]' past a client is known to have no part in.
#[derive(Clone, Message, Serialize, Deserialize)]
pub struct HandleOrigin {
    /// That which prepared the handle.
    #[prost(sfixed64, tag = "1")]
    pub session: i64,
    #[prost(message, required, tag = "2")]
    pub prepared: Moment,
    #[prost(uint64, tag = "3")]
    pub blocks_begun: u64,
    #[prost(string, tag = "4")]
    pub continuity: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OpenBlock {
    pub id: u64,
    /// Its own, and those whose handles its client has shown.
    pub sessions: Vec<i64>,
    pub connected: Moment,
}

/// Whether the client of a handle has a block in an earlier session.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HasBlock {
    No,
    /// A connection of which nothing else is known has one, or a record has been dropped.
    Perhaps,
    Yes,
}

/// Those of Go's clients.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct OpenBlocks {
    /// Each with its number among those begun.
    open: VecDeque<(u64, OpenBlock)>,
    pub begun: u64,
    /// How often a doubt has been removed otherwise than by a block's end in its own session. Only
    /// that shows that the block was another client's.
    pub given_up: u64,
    /// The number of the last that was dropped for lack of room.
    dropped: u64,
    /// They replace what the handles of their sessions say.
    cleared: VecDeque<HandleOrigin>,
}

impl OpenBlocks {
    /// A client has one at a time.
    pub fn begin(&mut self, block: OpenBlock) {
        let before = self.open.len();
        self.open.retain(|(_, it)| !it.sessions.iter().any(|it| block.sessions.contains(it)));
        self.given_up += u64::from(self.open.len() < before);
        self.begun += 1;
        self.open.push_back((self.begun, block));
        if self.open.len() > MOST_OPEN_BLOCKS {
            self.dropped = self.open.pop_front().map_or(0, |it| it.0);
        }
    }

    pub fn end(&mut self, id: u64, session: i64) {
        let is_anothers = |(_, it): &(_, OpenBlock)| it.id == id && !it.sessions.contains(&session);
        self.given_up += u64::from(self.open.iter().any(is_anothers));
        self.open.retain(|(_, it)| it.id != id);
    }

    /// For a session that began after `begun` blocks.
    pub fn judge(&self, handle: &HandleOrigin, begun: u64) -> HasBlock {
        if self.open.iter().any(|(_, it)| it.sessions.contains(&handle.session)) {
            return HasBlock::Yes;
        }
        let known = self.cleared.iter().find(|it| it.session == handle.session).unwrap_or(handle);
        let may_be_its = |(number, it): &(u64, OpenBlock)| {
            *number > known.blocks_begun
                && *number <= begun
                && !it.connected.is_before(handle.prepared)
        };
        match self.dropped > known.blocks_begun || self.open.iter().any(may_be_its) {
            true => HasBlock::Perhaps,
            false => HasBlock::No,
        }
    }

    /// Whether the catalog can have lost no block that was begun since.
    pub fn has_all_since(&self, handle: &HandleOrigin, continuity: &str) -> bool {
        let mut known = self.cleared.iter().chain([handle]);
        known.any(|it| it.session == handle.session && it.continuity == continuity)
    }

    /// The handle's client has no block but `own`, or has been told of its loss.
    pub fn clear(&mut self, handle: &HandleOrigin, own: Option<u64>, continuity: &str) {
        self.open.retain(|(_, it)| Some(it.id) == own || !it.sessions.contains(&handle.session));
        self.given_up += 1;
        let own = self.open.iter_mut().filter(|(_, it)| Some(it.id) == own);
        own.for_each(|(_, it)| it.sessions.push(handle.session));
        let (blocks_begun, continuity) = (self.begun, continuity.into());
        self.cleared.retain(|it| it.session != handle.session);
        self.cleared.push_front(HandleOrigin { blocks_begun, continuity, ..*handle });
        self.cleared.truncate(MOST_CLEARED);
    }
}
