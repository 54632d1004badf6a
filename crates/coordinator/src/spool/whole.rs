//! An answer that is computed to its end before its client gets any of it.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt};
use pivotwell_catalog::encoding::SentBatch;
use pivotwell_protocol::{Bytes, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::{Kept, Spool, damaged, disk_error};
use crate::blocking::blocking;
use crate::memory::bounded;

pub struct WholeAnswer {
    spool: Spool,
    kept: Kept,
    /// One for each batch that has yet to be read.
    checksums: VecDeque<u64>,
    size: Bytes,
}

impl WholeAnswer {
    pub fn new(spool: Spool) -> Self {
        Self { spool, kept: Kept::default(), checksums: VecDeque::new(), size: Bytes(0) }
    }

    pub fn size(&self) -> Bytes {
        self.size
    }

    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let encode = || postcard::to_io(&SentBatch(batch), Vec::new()).map_err(Error::internal);
        let bytes = blocking(|| bounded(encode)).await?;
        self.size.0 += bytes.len() as u64;
        self.checksums.push_back(xxh3_64(&bytes));
        self.kept.push_bytes(bytes, &self.spool).await.map_err(disk_error)
    }

    /// The batches, in the order in which they were pushed.
    pub async fn finish(mut self) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        self.kept.close().await.map_err(disk_error)?;
        let batches = stream::try_unfold(self, |mut rest| async move {
            let Some(checksum) = rest.checksums.pop_front() else { return Ok(None) };
            let bytes = rest.kept.pop().await.map_err(damaged)?;
            if xxh3_64(&bytes) != checksum {
                return Err(damaged("a batch does not have its checksum"));
            }
            let SentBatch(batch) = bounded(|| postcard::from_bytes(&bytes).map_err(damaged))?;
            Ok(Some((batch, rest)))
        });
        Ok(batches.boxed())
    }
}
