//! How nodes reach each other: gRPC over mutual TLS.
//!
//! Every listener and every connection between nodes is made in [`socket`], so that what must
//! hold for all of them is set in one place.

pub mod certificates;
pub mod control;
pub mod flight;
mod handshake;
pub mod monitoring;
pub mod socket;

/// Why a call failed, without the layers of gRPC around it.
fn reason_for(status: &tonic::Status) -> String {
    let innermost = pivotwell_protocol::causes(status).skip(1).last();
    innermost.map_or_else(|| status.message().to_owned(), ToString::to_string)
}
