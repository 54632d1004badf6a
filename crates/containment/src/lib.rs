//! Runs code that nobody has looked at, so that it can hurt only the work that called it.
//!
//! Work runs in a [`Sandbox`], one turn at a time. What ends it early is a [`Breach`].
//!
//! | It | Is noticed by | And then |
//! |---|---|---|
//! | would pass the memory budget | the [`Allocator`] | The allocation fails, and the work unwinds. |
//! | recurses too deeply | the allocator, or the stack's guard page | It unwinds, or its thread is parked. |
//! | aborts | a signal handler | Its thread is parked. |
//! | will not stop | the [`Executor`]'s watchdog | Its allocations fail. If it makes none, its thread is throttled. |
//! | meets a lock that earlier unwinding has poisoned | a hook for panics | It unwinds, and the process should restart. |
//! | reads or writes where it may not | a signal handler | Nothing can be trusted. The process restarts. |
//!
//! Unwinding frees all that the work held. A parked or throttled thread is *lost*: its work is
//! reported as ended and another thread takes its place, but it keeps its memory until [`restart`].
//! No thread is ever killed, and no frame is left without being unwound, so what the work shared with
//! others stays whole.

extern crate alloc_error_hook;

mod allocator;
pub mod budget;
mod executor;
pub mod restart;
mod sandbox;
mod signals;
#[cfg(test)]
mod tests;
mod watchdog;

pub use allocator::{Allocator, shield};
pub use executor::{Executor, Lost, Options};
pub use sandbox::{Breach, Sandbox, is_poisoned};
