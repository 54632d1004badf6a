//! The words that every part of Pivotwell shares: ids, units, errors, and what nodes send each
//! other. Plain data only, with no DataFusion, clock or socket.

mod adaptation;
mod error;
mod format;
mod fragment;
mod identity;
mod ids;
mod limits;
mod message;
pub mod profile;
mod settings;
mod sketch;
mod slice;
mod storage;
mod table_sample;
mod term;
mod units;
mod usage;
mod zone;

pub use adaptation::*;
pub use error::*;
pub use format::*;
pub use fragment::*;
pub use identity::*;
pub use ids::*;
pub use limits::*;
pub use message::*;
pub use settings::*;
pub use sketch::*;
pub use slice::*;
pub use storage::*;
pub use table_sample::*;
pub use term::*;
pub use units::*;
pub use usage::*;
pub use zone::*;
