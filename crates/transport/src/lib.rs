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
