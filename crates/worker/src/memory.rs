//! The worker's memory: a budget for the whole process, and who may have how much of it.
//!
//! ```text
//!   an attempt's operators -> Seat -> Governor -+-> Pool     what has been reserved
//!   broadcasts ------------------------^        +-> process  what is really resident
//!   output store, exchange buffers -------------^
//! ```
//!
//! No request for memory ever waits: it is granted, or refused once the holders that can give way
//! have done so. Only an attempt that holds nothing waits, for its seat. So there is no deadlock.

mod budget;
mod governor;
mod pool;
mod process;
#[cfg(test)]
mod tests;

pub use budget::{Budget, SMALLEST_BUDGET};
pub use governor::{Company, Governor, Grant, Seat};
pub use pool::Pool;
pub use process::{Allocator, resident_and_peak};
