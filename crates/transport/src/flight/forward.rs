//! Passes replies on, for nodes that cannot reach their holders.
//!
//! Frames go through unopened and only as fast as the caller takes them, so each reply holds a fixed
//! amount of memory here. Their number is bounded, and a caller that finds no room is turned away.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use pivotwell_exchange::{Frame, OutputStore, STREAM_WINDOW_BYTES};
use pivotwell_protocol::Bytes;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tonic::Status;

use super::OfferedManifests;
use super::client::{Client, Hop, Trouble};
use crate::socket;

/// What the holder may send ahead, and what waits to be sent on.
const REPLY_BYTES: usize = 2 * STREAM_WINDOW_BYTES;
/// Detours may take one part in so many of a worker's memory.
const BUDGET_DIVISOR: usize = 16;
const WAIT_AT_A_WORKER: Duration = Duration::from_millis(500);
const REPLIES_AT_A_COORDINATOR: usize = 64;
/// Whoever asks a coordinator has nobody else to ask.
const WAIT_AT_A_COORDINATOR: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Forwarder {
    pub(super) client: Client,
    places: Arc<Semaphore>,
    wait: Duration,
    /// Whose memory pool is charged.
    store: Option<OutputStore>,
    /// A worker has none.
    pub(super) manifests: OfferedManifests,
}

impl Forwarder {
    pub fn of_worker(client: Client, store: OutputStore, budget: Bytes) -> Self {
        let places = Semaphore::new(budget.0 as usize / BUDGET_DIVISOR / REPLY_BYTES).into();
        Self {
            client,
            places,
            wait: WAIT_AT_A_WORKER,
            store: Some(store),
            manifests: OfferedManifests::default(),
        }
    }

    pub(crate) fn of_coordinator(client: Client, manifests: OfferedManifests) -> Self {
        let places = Semaphore::new(REPLIES_AT_A_COORDINATOR).into();
        Self { client, places, wait: WAIT_AT_A_COORDINATOR, store: None, manifests }
    }

    /// Ends without a frame if `peer` answers, in good time for the caller to hear that it does not.
    pub(super) fn reach(self, peer: String) -> BoxStream<'static, Result<Frame, Status>> {
        let pinging = async move {
            match timeout(socket::patience() / 2, self.client.ping(&peer)).await {
                Ok(outcome) => outcome.map(|()| stream::empty()).map_err(Trouble::pass_on),
                Err(_) => Err(Trouble::DeadEnd("it was silent".into()).pass_on()),
            }
        };
        pinging.try_flatten_stream().boxed()
    }

    pub(super) fn forward(
        self,
        to: String,
        ticket: bytes::Bytes,
    ) -> BoxStream<'static, Result<Frame, Status>> {
        let Self { client, places, wait, store, .. } = self;
        let opening = async move {
            let place = timeout(wait, places.acquire_owned()).await;
            let place = place.map_err(|_| Trouble::Busy.pass_on())?;
            let memory = store.map(|store| store.charge("a detour", REPLY_BYTES));
            let hop = Hop::open(&client, &to, ticket, false).await.map_err(Trouble::pass_on)?;
            let state = (hop, client, (place, memory));
            Ok(stream::try_unfold(state, async |(mut hop, client, held)| {
                let frame = hop.next_frame().await.map_err(Trouble::pass_on)?;
                let bytes = frame.as_ref().map_or(0, Frame::stored_bytes);
                client.forwarded.fetch_add(bytes as u64, Relaxed);
                Ok(frame.map(|frame| (frame, (hop, client, held))))
            }))
        };
        opening.try_flatten_stream().boxed()
    }
}
