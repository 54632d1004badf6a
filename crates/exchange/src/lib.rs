//! The verified exchange: how rows get from the attempts of one stage to those of the next.
//!
//! ```text
//!   OutputWriter -> runs -> OutputStore -> Cursor -+-------------------------> ExchangeReader
//!                  (in memory, or in               |                             ^
//!                   blocks on disk)                +-> Reply -> frames -> Receiver
//! ```
//!
//! An output is a list of runs. A run is a few MiB of rows in bucket order or key order, so any
//! selection is one stretch of each run, and a bucket costs nothing however small it is. Hashed
//! rows are [packed](packed) as they are put in order, and stay so until their reader unpacks them.
//! For the disk, or for thousands of readers, short runs are first [interleaved](interleave) into long ones.
//!
//! A reader yields every row that it was asked for, or ends in
//! [`Failure::Unreadable`](pivotwell_protocol::Failure::Unreadable). It never ends early.
//!
//! There is no socket here. A transport implements [`Remote`] and serves [`OutputStore::reply`].

mod bookkeeping;
mod bucketed_keys;
mod cursor;
mod disk;
mod evict;
mod flat;
mod frame;
mod index;
mod interleave;
mod keys;
mod merge;
mod numbers;
mod pack;
mod packed;
mod packer;
mod page;
mod reader;
mod repeats;
mod run;
mod size;
mod sources;
mod store;
mod strings;
mod texts;
mod unpack;
mod uuids;
mod wire;
mod writer;

pub use bookkeeping::{Bookkeeping, Entry as BookkeepingEntry};
pub use flat::retyped;
pub use frame::Frame;
pub use pack::Members;
pub use reader::{ExchangeReadExec, ExchangeReader, Remote, STREAM_WINDOW_BYTES};
pub use size::compact_bytes;
pub use sources::Sources;
pub use store::OutputStore;
pub use wire::{Part, Receiver, Reply, Request, ResultDecoder};
pub use writer::OutputWriter;

#[cfg(test)]
mod tests;
