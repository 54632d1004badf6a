//! Holds result slices from the moment that they are verified until the client has their rows.
//!
//! A slice is collected whole or not at all, so no worker's failure can cut short one that has
//! begun to stream. It is kept as the frames that arrived: in memory while the coordinator-wide
//! limit allows, and from then on in a file. They are verified again when they are decoded.

use std::collections::VecDeque;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use pivotwell_operators::exchange::{Frame, Receiver, Remote, Request, ResultDecoder};
use pivotwell_protocol::{
    AttemptId, Bytes, Error, ExchangeId, Failure, QueryId, Result, Rows, SqlState,
};
use pivotwell_transport::flight;
use tempfile::{NamedTempFile, TempPath};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Cheap to clone.
#[derive(Clone)]
pub struct Spool {
    dir: Arc<Path>,
    /// One permit for each byte of the limit.
    memory: Arc<Semaphore>,
    remote: Arc<dyn Remote>,
}

impl Spool {
    /// Empties `dir`. Must be called on the runtime that is to carry the connections to workers.
    pub fn new(dir: impl Into<PathBuf>, memory_limit: Bytes) -> Result<Self> {
        let client = flight::Client::new(tokio::runtime::Handle::current());
        Self::with_remote(dir.into(), memory_limit, Arc::new(client))
    }

    fn with_remote(dir: PathBuf, memory_limit: Bytes, remote: Arc<dyn Remote>) -> Result<Self> {
        if dir.exists() {
            std::fs::remove_dir_all(&dir).map_err(disk_error)?;
        }
        std::fs::create_dir_all(&dir).map_err(disk_error)?;
        let permits = (memory_limit.0 as usize).min(Semaphore::MAX_PERMITS);
        Ok(Self { dir: dir.into(), memory: Arc::new(Semaphore::new(permits)), remote })
    }

    /// Takes and verifies all of one result slice, from `inline` if its report carried it.
    ///
    /// Fails with [`Failure::Unreadable`] if the holder is to blame, and otherwise with
    /// [`Failure::Query`]. Dropping the future leaves nothing behind.
    pub async fn collect(
        &self,
        holder: &str,
        query: QueryId,
        attempt: AttemptId,
        exchange: ExchangeId,
        rows: Rows,
        inline: Option<bytes::Bytes>,
    ) -> Result<Collected, Failure> {
        if rows == Rows(0) {
            return Ok(Collected { rows, batches: stream::empty().boxed() });
        }
        let request = Request::whole(holder, query, attempt, exchange, rows);
        let mut frames = match inline {
            Some(bytes) => inline_frames(bytes),
            None => self.remote.fetch(&request),
        };
        let mut receiver = Receiver::new(request.clone());
        let mut kept = Kept::default();
        while !receiver.has_ended() {
            let frame = frames.next().await.ok_or_else(|| receiver.cut_short())?;
            let frame = frame.map_err(|reason| request.unreadable(reason))?;
            receiver.verify(&frame)?;
            kept.push(&frame, self).await.map_err(|cause| Failure::Query(disk_error(cause)))?;
        }
        kept.close().await.map_err(|cause| Failure::Query(disk_error(cause)))?;
        Ok(Collected { rows, batches: batches(kept, ResultDecoder::new(request)) })
    }
}

fn inline_frames(mut bytes: bytes::Bytes) -> BoxStream<'static, Result<Frame, String>> {
    let next = move || (!bytes.is_empty()).then(|| Frame::split_from(&mut bytes));
    stream::iter(std::iter::from_fn(next)).map(|frame| frame.map_err(|e| e.to_string())).boxed()
}

/// A whole result slice. It yields its rows once, in order, and frees all that it holds when it
/// has ended or is dropped.
pub struct Collected {
    rows: Rows,
    batches: BoxStream<'static, Result<RecordBatch>>,
}

impl Collected {
    /// All of its rows, yielded or not.
    pub fn rows(&self) -> Rows {
        self.rows
    }
}

impl Stream for Collected {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(cx)
    }
}

fn batches(kept: Kept, decoder: ResultDecoder) -> BoxStream<'static, Result<RecordBatch>> {
    let batches = stream::try_unfold((kept, decoder), |(mut kept, mut decoder)| async move {
        loop {
            if let Some(batch) = decoder.pop() {
                return Ok(Some((batch.map_err(damaged)?, (kept, decoder))));
            }
            if decoder.has_ended() {
                return Ok(None);
            }
            let mut bytes = kept.pop().await.map_err(damaged)?;
            decoder.push(&Frame::split_from(&mut bytes).map_err(damaged)?).map_err(damaged)?;
        }
    });
    batches.boxed()
}

/// A queue of written frames. Those in memory come before those on disk.
#[derive(Default)]
struct Kept {
    in_memory: VecDeque<(bytes::Bytes, OwnedSemaphorePermit)>,
    /// The length of each frame in the file.
    on_disk: VecDeque<usize>,
    path: Option<TempPath>,
    /// Closed between writing and reading, since any number of slices may wait for a slow client.
    file: Option<File>,
}

impl Kept {
    async fn push(&mut self, frame: &Frame, spool: &Spool) -> std::io::Result<()> {
        let mut bytes = Vec::with_capacity(frame.stored_bytes());
        frame.write_to(&mut bytes)?;
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let permits = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
                if let Ok(permit) = Arc::clone(&spool.memory).try_acquire_many_owned(permits) {
                    self.in_memory.push_back((bytes.into(), permit));
                    return Ok(());
                }
                let dir = Arc::clone(&spool.dir);
                let created = tokio::task::spawn_blocking(|| NamedTempFile::new_in(dir)).await?;
                let (file, path) = created?.into_parts();
                self.path = Some(path);
                self.file.insert(file.into())
            }
        };
        self.on_disk.push_back(bytes.len());
        file.write_all(&bytes).await
    }

    async fn close(&mut self) -> std::io::Result<()> {
        match self.file.take() {
            Some(mut file) => file.flush().await,
            None => Ok(()),
        }
    }

    async fn pop(&mut self) -> std::io::Result<bytes::Bytes> {
        if let Some((bytes, _)) = self.in_memory.pop_front() {
            return Ok(bytes);
        }
        let (Some(length), Some(path)) = (self.on_disk.pop_front(), &self.path) else {
            return Err(std::io::ErrorKind::UnexpectedEof.into());
        };
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(File::open(path).await?),
        };
        let mut bytes = vec![0; length];
        file.read_exact(&mut bytes).await?;
        Ok(bytes.into())
    }
}

fn disk_error(cause: std::io::Error) -> Error {
    let state = match cause.kind() {
        std::io::ErrorKind::StorageFull => SqlState::DISK_FULL,
        _ => SqlState::IO_ERROR,
    };
    Error::new(state, format!("the coordinator cannot keep results on its disk: {cause}"))
}

fn damaged(cause: impl Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, "a result was damaged while the coordinator held it")
        .with_detail(cause.to_string())
        .with_hint("Check the coordinator's disk, and run the query again.")
}
