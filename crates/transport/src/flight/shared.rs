//! Replies that many workers want. Each worker fetches one once, and keeps it for those below it on their
//! [`Route`](pivotwell_protocol::Route)s.
//!
//! A ticket names outputs by their attempts, or a manifest by its checksum, so a kept reply is never stale.
//! Frames are passed on unopened, as they arrive. A worker that is asked for a reply which it lacks fetches
//! it, so nothing depends on who asks first.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use pivotwell_exchange::{Frame, OutputStore};
use pivotwell_protocol::{QueryId, Waypoint};
use tokio::sync::{Semaphore, watch};
use tonic::Status;

use super::Client;
use super::call::{Call, NoReply};
use super::client::Trouble;

/// Kept replies may take one part in so many of a worker's memory, if its pool has that free.
const BUDGET_DIVISOR: usize = 8;
/// A reply is dropped once nobody has read it for this long.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// A small frame keeps the buffer that it arrived in.
const SMALLEST_FRAME_BYTES: usize = 4 << 10;

pub(super) struct SharedReplies {
    store: OutputStore,
    /// In KiB.
    room: Semaphore,
    /// By ticket, each with this worker's place on the route along which it is fetched.
    replies: Mutex<HashMap<Bytes, (usize, watch::Sender<Arrived>)>>,
}

#[derive(Default)]
struct Arrived {
    frames: Vec<Frame>,
    end: Option<End>,
    /// How often it has been asked for.
    readers: usize,
}

#[derive(Clone)]
pub(super) enum End {
    Whole,
    Failed(NoReply),
    /// The rest is not kept, so each reader must fetch it by itself.
    NoRoom,
}

/// One reader of a kept reply.
pub(super) struct Follower {
    arrived: watch::Receiver<Arrived>,
    next: usize,
}

impl Follower {
    pub async fn next(&mut self) -> Result<Frame, End> {
        let next = self.next;
        let arrived = self.arrived.wait_for(|it| next < it.frames.len() || it.end.is_some());
        let arrived = arrived.await.map_err(|_| End::NoRoom)?;
        self.next += 1;
        arrived.frames.get(next).cloned().ok_or_else(|| arrived.end.clone().unwrap_or(End::NoRoom))
    }
}

impl SharedReplies {
    pub fn new(store: OutputStore, budget: pivotwell_protocol::Bytes) -> Self {
        let room = Semaphore::new((budget.0 >> 10) as usize / BUDGET_DIVISOR);
        Self { store, room, replies: Mutex::default() }
    }

    /// Reads the reply to `call`, which is made unless the reply is here or on its way.
    ///
    /// Routes of different ages can have two workers in opposite orders. So a reader never waits for a fetch
    /// from a later place than it expects: places then fall along every chain of waits, and none is a circle.
    pub fn follow(self: &Arc<Self>, call: &Call, place: usize) -> Option<Follower> {
        let mut replies = self.replies.lock();
        let (own_place, reply) = replies.entry(call.ticket.clone()).or_insert_with(|| {
            let reply = watch::Sender::default();
            call.client.sockets.spawn(self.clone().keep(call.again(), reply.clone()));
            (place, reply)
        });
        if place < *own_place && reply.borrow().end.is_none() {
            return None;
        }
        reply.send_modify(|arrived| arrived.readers += 1);
        Some(Follower { arrived: reply.subscribe(), next: 0 })
    }

    async fn keep(self: Arc<Self>, mut call: Call, reply: watch::Sender<Arrived>) {
        let (ticket, memory) = (call.ticket.clone(), self.store.charge("a shared reply", 0));
        let mut room = Vec::new();
        let fetch = async {
            while let Some(frame) = call.next().await.map_err(End::Failed)? {
                let bytes = frame.stored_bytes().max(SMALLEST_FRAME_BYTES);
                let granted = self.room.try_acquire_many((bytes >> 10) as u32).ok();
                room.push(granted.filter(|_| memory.try_grow(bytes).is_ok()).ok_or(End::NoRoom)?);
                reply.send_modify(|arrived| arrived.frames.push(frame));
            }
            reply.send_modify(|arrived| arrived.end = Some(End::Whole));
            drop(call);
            std::future::pending::<Result<(), End>>().await
        };
        let end = tokio::select! {
            Err(end) = fetch => end,
            () = until_unread(&reply) => End::NoRoom,
        };
        // A failure is not kept, since the next call may do better.
        self.replies.lock().remove(&ticket);
        reply.send_modify(|arrived| _ = arrived.end.get_or_insert(end));
        reply.closed().await;
    }
}

async fn until_unread(reply: &watch::Sender<Arrived>) {
    loop {
        reply.closed().await;
        let readers = reply.borrow().readers;
        tokio::time::sleep(KEPT_FOR).await;
        if reply.borrow().readers == readers && reply.is_closed() {
            return;
        }
    }
}

impl Client {
    /// Answers a worker that has this one first on the rest of its `route`.
    pub(super) fn share(
        &self,
        holder: &str,
        ticket: Bytes,
        query: Option<QueryId>,
        route: &[Waypoint],
    ) -> Option<BoxStream<'static, Result<Frame, Status>>> {
        let follower = Call::new(self.clone(), holder, ticket, query, route).follower?;
        let traffic = query.map(|query| self.traffic.of(query)).unwrap_or_default();
        let frames =
            stream::try_unfold((follower, traffic), async |(mut follower, traffic)| match follower
                .next()
                .await
            {
                Ok(frame) => {
                    traffic.note_sent(frame.stored_bytes(), Duration::ZERO);
                    Ok(Some((frame, (follower, traffic))))
                }
                Err(End::Whole) => Ok(None),
                Err(End::Failed(_) | End::NoRoom) => Err(Trouble::Busy.pass_on()),
            });
        Some(frames.boxed())
    }
}
