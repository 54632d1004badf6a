//! Outputs over Arrow Flight: one `DoGet` whose ticket is a request, and whose messages are frames.
//!
//! What the frames mean, and whether they are whole, is the exchange's business. This module moves
//! them, and tells a silent holder from a busy one: a server with nothing to send yet says so
//! several times within the time for which a client will wait. Where a link is broken, the same
//! frames come through a third node.

mod call;
mod client;
mod connections;
mod detours;
mod files;
mod forward;
mod manifests;
mod server;
mod shared;
mod threads;
mod traffic;
mod verdict;

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use pivotwell_exchange::Request;
use pivotwell_protocol::{FileCall, QueryId, Route};

pub use client::Client;
pub use files::FileService;
pub use forward::Forwarder;
pub(crate) use manifests::{Offer, OfferedManifests};
pub(crate) use server::forwarding;
pub use server::{serve, serve_worker, stuck};
pub use traffic::{FileWait, QueryTraffic, Traffic};

/// A ticket.
#[derive(serde::Serialize, serde::Deserialize)]
enum Wanted<'a> {
    Outputs(Cow<'a, Request>),
    Files(FileCall),
    /// Answered at once, with no frame.
    Ping,
    /// Answered with no frame, once the node at this address has answered a ping.
    Reach(String),
    /// Answered with the reply of the node `to`.
    Forward {
        to: String,
        ticket: Bytes,
    },
    /// Answered with the reply of `holder`, which is [shared] along the `route`.
    Shared {
        holder: String,
        ticket: Bytes,
        query: Option<QueryId>,
        route: Route,
    },
    /// Answered by a coordinator with one frame, which has this checksum.
    Manifest(Bytes),
}

impl Wanted<'_> {
    /// Plain data always encodes, and an empty ticket would be refused.
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).unwrap_or_default().into()
    }
}

/// The longest that a server leaves a client without a message.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);

/// A frame has at least one row, however large.
const MAX_MESSAGE_BYTES: usize = i32::MAX as usize;

#[cfg(test)]
mod tests;
