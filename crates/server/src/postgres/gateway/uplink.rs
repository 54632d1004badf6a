//! What a gateway says of its own. It is obeyed as it is read, whatever the connection is doing.

use std::collections::VecDeque;

use parking_lot::{Mutex, MutexGuard};
use pivotwell_coordinator::session::{Interrupt, Position};
use pivotwell_gateway::contract::{ToCoordinator, decode};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::watch;

/// What a gateway spends on keeping a message, besides its bytes.
const BYTES_A_MESSAGE: u64 = 64;

pub struct Uplink {
    interrupt: Interrupt,
    /// How many marks the gateway has.
    received: watch::Sender<u64>,
    state: Mutex<UplinkState>,
}

#[derive(Default)]
pub(super) struct UplinkState {
    /// The rows that may be confirmed once the gateway has the mark of each number.
    pub unconfirmed: VecDeque<(u64, Vec<Position>)>,
    /// The queries that the gateway may ask another coordinator for.
    pub marked: Vec<Position>,
    /// Of the client's messages since the last firm mark.
    pub request_bytes: u64,
    pub is_cancelled: bool,
    pub has_said_goodbye: bool,
    /// The session ends here, but not for its client.
    pub goes_on: bool,
}

impl Uplink {
    pub(super) fn new(interrupt: Interrupt) -> Self {
        Self { interrupt, received: watch::Sender::new(0), state: Mutex::default() }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, UplinkState> {
        self.state.lock()
    }

    pub fn obey(&self, body: &[u8]) -> Result<()> {
        let mut state = self.state();
        match decode(body)? {
            ToCoordinator::Received(marks) => {
                while let Some((_, positions)) = state.unconfirmed.pop_front_if(|it| it.0 <= marks)
                {
                    positions.iter().for_each(Position::confirm);
                }
                self.received.send_replace(marks);
            }
            ToCoordinator::Cancel => {
                state.is_cancelled = true;
                self.interrupt.cancel();
            }
        }
        Ok(())
    }

    /// For each of the client's own messages.
    pub fn note_message(&self, frame: &[u8]) {
        let mut state = self.state();
        state.request_bytes += frame.len() as u64 + BYTES_A_MESSAGE;
        state.has_said_goodbye |= frame[0] == b'X';
    }

    pub(super) async fn await_receipt(&self, mark: u64) -> Result<()> {
        let mut received = self.received.subscribe();
        let waiting =
            async { received.wait_for(|it| *it >= mark).await.map(drop).map_err(Error::internal) };
        self.interrupt.guard(waiting).await
    }

    /// Nothing more is read from the link, for this `reason`.
    pub fn note_end(&self, reason: &Error) {
        if !self.state().has_said_goodbye && reason.state != SqlState::PROTOCOL_VIOLATION {
            self.hand_over();
        }
    }

    /// Must come before the session's answers are closed, since that would cancel their queries.
    pub(super) fn hand_over(&self) {
        if self.interrupt.closed().is_none() {
            let mut state = self.state();
            state.goes_on = true;
            state.marked.iter().for_each(Position::hand_over);
        }
    }
}
