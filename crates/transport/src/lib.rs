//! How nodes reach each other: gRPC over TCP.
//!
//! Every listener and every connection between nodes is made in [`socket`], so that what must
//! hold for all of them is set in one place.

pub mod control;
pub mod flight;
pub mod socket;
