//! Where files are kept. All that a reader asks of any place is a range of bytes.
//!
//! - A read gives exactly the bytes of the file as it was listed, or fails.
//! - A [`Failure`] names the file, and says whether another worker might do better.

mod bucket;
mod credentials;
mod drafts;
mod export;
mod folders;
mod tails;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parquet::DecodeResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataPushDecoder};
use pivotwell_protocol::{Error, Failure, File, SqlState};

pub use self::bucket::{Buckets, Object, is_in_bucket};
pub use self::drafts::{LocalDraft, Upload};
pub use self::export::Export;
pub use self::folders::Folders;
pub use self::tails::Tails;

/// So much of the end of a far file is asked for at once, in the hope that the footer is in it.
const TAIL_BYTES: Range<u64> = 64 << 10..512 << 10;
const TAILS_IN_FILE: u64 = 512;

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

pub enum FooterError {
    Unreadable(Failure),
    Corrupt(ParquetError),
}

/// The footer of a Parquet file of `size` bytes, and as much of the file's end as was fetched.
/// That is `tail`, unless it is empty.
pub async fn read_footer(
    ranges: &dyn Ranges,
    size: u64,
    page_index: PageIndexPolicy,
    mut tail: Bytes,
) -> Result<(ParquetMetaData, Bytes), FooterError> {
    use FooterError::{Corrupt, Unreadable};
    let decoder = ParquetMetaDataPushDecoder::try_new(size).map_err(Corrupt)?;
    let mut decoder = decoder.with_page_index_policy(page_index);
    if !ranges.is_near() {
        if tail.is_empty() {
            let length = (size / TAILS_IN_FILE).clamp(TAIL_BYTES.start, TAIL_BYTES.end);
            tail = ranges.read(size.saturating_sub(length)..size).await.map_err(Unreadable)?;
        }
        let range = size.saturating_sub(tail.len() as u64)..size;
        decoder.push_range(range, tail.clone()).map_err(Corrupt)?;
    }
    let nonsense = || ParquetError::General("its footer makes no sense".into());
    loop {
        // The decoder is not proof against every damaged footer.
        let decoded = catch_unwind(AssertUnwindSafe(|| decoder.try_decode()));
        let wanted = match decoded.unwrap_or_else(|_| Err(nonsense())).map_err(Corrupt)? {
            DecodeResult::Data(footer) => return Ok((footer, tail)),
            DecodeResult::NeedsData(wanted) => wanted,
            DecodeResult::Finished => return Err(Corrupt(nonsense())),
        };
        for range in wanted {
            let bytes = match range {
                Range { start, end } if start > end || end > size => Err(Corrupt(nonsense()))?,
                Range { start, end } if start == end => Bytes::new(),
                _ => ranges.read(range.clone()).await.map_err(Unreadable)?,
            };
            decoder.push_range(range, bytes).map_err(Corrupt)?;
        }
    }
}

/// What a reader reports when it cannot try elsewhere.
pub fn to_error(failure: Failure) -> Error {
    match failure {
        Failure::Query(error) | Failure::Worker(error) => error,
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
