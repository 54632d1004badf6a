//! Outputs over Arrow Flight: one `DoGet` whose ticket is a request, and whose messages are frames.
//!
//! What the frames mean, and whether they are whole, is the exchange's business. This module moves
//! them, and tells a silent holder from a busy one: a server with nothing to send yet says so
//! several times within the time for which a client will wait.

mod client;
mod files;
mod server;
mod threads;

use std::time::Duration;

pub use client::Client;
pub use files::FileService;
pub use server::{serve, serve_with_files};

/// A ticket.
#[derive(serde::Serialize, serde::Deserialize)]
enum Wanted<Outputs = pivotwell_operators::exchange::Request> {
    Outputs(Outputs),
    Files(pivotwell_protocol::FileCall),
}

/// The longest that a server leaves a client without a message.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);

/// A frame has at least one row, however large.
const MAX_MESSAGE_BYTES: usize = i32::MAX as usize;

#[cfg(test)]
mod tests;
