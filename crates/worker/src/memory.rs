//! The worker's memory: a budget for the whole process, and who may have how much of it.
//!
//! ```text
//!   an attempt's operators -> Seat -> Governor -+-> Pool     what has been reserved
//!   broadcasts ------------------------^        +-> process  what is really resident
//!   output store, exchange buffers -------------^
//! ```
//!
//! Reservations are how work is made to fit. What enforces the budget, also on code that reserves
//! nothing, is the allocator: see [`pivotwell_containment`].
//!
//! No request for memory ever waits: it is granted, or refused once the holders that can give way
//! have done so. Only an attempt that holds nothing waits, for its seat. So there is no deadlock.

mod budget;
mod governor;
mod pool;
#[cfg(test)]
mod tests;

pub use budget::{Budget, SMALLEST_BUDGET};
pub use governor::{Company, Governor, Grant, Seat};
pub use pivotwell_containment::budget::resident_and_peak;
pub use pool::Pool;
