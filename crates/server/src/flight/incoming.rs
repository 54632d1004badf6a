//! Counts what a call sends against its user, before any of it is buffered.
//!
//! gRPC puts a flag and a length before each message, and the decoder makes room for that much at
//! once. So it is the lengths that count, from when they arrive until the call is answered.

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result};
use tokio::sync::OwnedSemaphorePermit;

use super::contract::malformed;
use pivotwell_coordinator::session::{Account, SMALL_MESSAGE_BYTES};

const PREFIX_BYTES: usize = 5;
/// What a decoded message takes besides its bytes.
const OVERHEAD_BYTES: usize = 256;

/// What one call holds of its user's room, until it is [answered](Self::answered).
pub struct Allowance {
    account: Arc<Account>,
    /// `None` once it is answered.
    held: Mutex<Option<Held>>,
}

struct Held {
    permits: Vec<OwnedSemaphorePermit>,
    /// How much more it may send without asking.
    left: usize,
    refusal: Option<Error>,
}

/// Finds the lengths in a call's bytes, wherever those are cut.
#[derive(Default)]
struct Framing {
    prefix: Vec<u8>,
    rest_of_message: usize,
}

impl Allowance {
    pub fn new(account: Arc<Account>) -> Result<Arc<Self>> {
        let held = Held {
            permits: vec![account.charge_call()?],
            left: SMALL_MESSAGE_BYTES,
            refusal: None,
        };
        Ok(Arc::new(Self { account, held: Mutex::new(Some(held)) }))
    }

    /// Passes each part of `body` on once there is room for the messages that begin in it. The decoder
    /// refuses one that is larger than `largest`.
    pub fn meter(self: Arc<Self>, body: hyper::body::Incoming, largest: usize) -> Body {
        let mut framing = Framing::default();
        Body::from_stream(Body::new(body).into_data_stream().then(move |part| {
            let lengths = part.as_ref().map(|part| framing.lengths_in(part)).unwrap_or_default();
            let allowance = self.clone();
            async move {
                for length in lengths.into_iter().filter(|length| *length <= largest) {
                    allowance.make_room(length + OVERHEAD_BYTES).await.map_err(axum::Error::new)?;
                }
                part
            }
        }))
    }

    /// Gives the room back. Fails if the call was cut short for lack of it.
    pub fn answered(&self) -> Result<()> {
        self.held.lock().take().and_then(|held| held.refusal).map_or(Ok(()), Err)
    }

    /// For a call that keeps none of the messages that it has read. It goes on holding its own permit, which is the
    /// first, and that of the last message, which may be on its way.
    pub fn release_read_messages(&self) {
        if let Some(held) = self.held.lock().as_mut().filter(|it| it.permits.len() > 2) {
            held.permits.drain(1..held.permits.len() - 1);
        }
    }

    async fn make_room(&self, bytes: usize) -> Result<()> {
        let lacking = match &mut *self.held.lock() {
            Some(held) if bytes <= held.left => {
                held.left -= bytes;
                return Ok(());
            }
            Some(_) => bytes.max(SMALL_MESSAGE_BYTES),
            // Only confirmations follow an answer, and none is kept.
            None if bytes <= SMALL_MESSAGE_BYTES => return Ok(()),
            None => return Err(malformed("a confirmation is too long")),
        };
        let room = self.account.room_in_time(lacking).await;
        let mut held = self.held.lock();
        let Some(held) = held.as_mut() else { return room.map(drop) };
        let room = room.inspect_err(|error| held.refusal = Some(error.clone()))?;
        held.permits.push(room);
        held.left += lacking - bytes;
        Ok(())
    }
}

impl Framing {
    fn lengths_in(&mut self, mut bytes: &[u8]) -> Vec<usize> {
        let mut lengths = Vec::new();
        loop {
            let skipped = self.rest_of_message.min(bytes.len());
            self.rest_of_message -= skipped;
            let Some((next, rest)) = bytes[skipped..].split_first() else { return lengths };
            bytes = rest;
            self.prefix.push(*next);
            if let Ok([_, length @ ..]) = <[u8; PREFIX_BYTES]>::try_from(&self.prefix[..]) {
                self.prefix.clear();
                self.rest_of_message = u32::from_be_bytes(length) as usize;
                lengths.push(self.rest_of_message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lengths_are_the_same_wherever_the_bytes_are_cut() {
        let bytes = [0, 0, 0, 0, 2, 7, 7, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 7];
        for size in 1..=bytes.len() {
            let mut framing = Framing::default();
            let lengths = bytes.chunks(size).flat_map(|part| framing.lengths_in(part));
            assert_eq!(lengths.collect::<Vec<_>>(), [2, 0, 1 << 16]);
        }
    }
}
