//! Where files are kept. All that a reader asks of any place is a range of bytes.
//!
//! - A read gives exactly the bytes of the file as it was listed, or fails.
//! - A [`Failure`] names the file, and says whether another worker might do better.

mod answers;
mod bucket;
mod credentials;
pub mod dated;
mod drafts;
mod empty_parts;
mod export;
mod folders;
mod footer;
pub mod own_files;
mod part_sizes;
mod seal;
mod tails;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pivotwell_protocol::{Error, Failure, File, SqlState};

pub use self::answers::unsettled_deletes;
pub use self::bucket::{Buckets, Object, is_in_bucket};
pub use self::drafts::{LocalDraft, UPLOAD_BYTES, Upload, outcome_unknown};
pub use self::empty_parts::stored_key;
pub use self::export::Export;
pub use self::folders::{Folders, local_version};
pub use self::footer::{FooterError, read_footer};
pub use self::part_sizes::PartSizes;
pub(crate) use self::seal::Seal;
pub use self::tails::Tails;

/// One kind of place.
pub trait Storage: Send + Sync {
    /// Whether `file` is kept in this kind of place.
    fn keeps(&self, file: &File) -> bool;

    /// Must not wait for the network.
    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure>;
}

/// One open file.
pub trait Ranges: Send + Sync {
    /// A near file is read a page at a time, and its reads are ready when they return. A far one
    /// is read ahead, in large ranges, on the threads that serve the network.
    fn is_near(&self) -> bool;

    /// The range is inside the file, and not empty.
    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>>;

    /// For a file that can change under its reader without any read failing.
    fn verify_unchanged(&self) -> Result<(), Failure> {
        Ok(())
    }
}

/// A file that has been read whole.
impl Ranges for Bytes {
    fn is_near(&self) -> bool {
        true
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>> {
        Box::pin(std::future::ready(Ok(self.slice(range.start as usize..range.end as usize))))
    }
}

/// What a reader reports when it cannot try elsewhere.
pub fn to_error(failure: Failure) -> Error {
    match failure {
        Failure::Query(error)
        | Failure::Worker(error)
        | Failure::Outgrown(error)
        | Failure::NoSpace(error)
        | Failure::NoCopy { error, .. } => error,
        other => Error::new(SqlState::IO_ERROR, other.to_string()),
    }
}

fn changed(file: &File) -> Failure {
    let message = format!("{} changed while the query ran", file.location);
    Failure::Query(Error::new(SqlState::IO_ERROR, message).with_hint("Run the query again."))
}

fn vanished(location: &str) -> Failure {
    let error = Error::new(SqlState::UNDEFINED_FILE, format!("{location} does not exist"))
        .with_detail("It was there when the query started.")
        .with_hint("Run the query again, and check that every worker sees this folder.");
    Failure::Query(error)
}
