//! Holds result slices from the moment that they are verified until the client has their rows.
//!
//! A slice is collected whole or not at all, so no worker's failure can cut short one that has
//! begun to stream. It is kept as the frames that arrived: in memory while the coordinator-wide
//! limit allows, and from then on in a file. They are verified again when they are decoded.

mod account;
mod whole;

use std::collections::VecDeque;
use std::fmt::Display;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use pivotwell_exchange::{Frame, Receiver, Remote, Request, ResultDecoder};
use pivotwell_protocol::{
    AttemptId, Bytes, Error, ExchangeId, Failure, QueryId, Result, Rows, SqlState,
};
use pivotwell_runtime::disk::empty_folder;
use pivotwell_transport::flight;
use tempfile::{NamedTempFile, TempPath};
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

pub use self::account::Account;
use self::account::{Batches, Charge};
pub use self::whole::WholeAnswer;

const FRAMES_A_READ: usize = 8;

/// Cheap to clone.
#[derive(Clone)]
pub struct Spool {
    dir: Arc<Path>,
    /// One permit for each byte of the limit.
    memory: Arc<Semaphore>,
    workers: flight::Client,
    account: Arc<Account>,
}

impl Spool {
    /// Empties `dir`. Must be called on the runtime that is to carry the connections to workers.
    pub fn new(dir: impl Into<PathBuf>, memory_limit: Bytes) -> Result<Self> {
        let dir = dir.into();
        empty_folder(&dir).map_err(disk_error)?;
        let permits = (memory_limit.0 as usize).min(Semaphore::MAX_PERMITS);
        let workers = flight::Client::new(tokio::runtime::Handle::current());
        Ok(Self {
            dir: dir.into(),
            memory: Arc::new(Semaphore::new(permits)),
            workers,
            account: Arc::default(),
        })
    }

    /// The same spool, for the slices of one query.
    pub fn charging(&self, account: &Arc<Account>) -> Self {
        Self { account: account.clone(), ..self.clone() }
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
            return Ok(Collected { rows, batches: self.account.hold(stream::empty().boxed()) });
        }
        let request = Request::whole(holder, query, attempt, exchange, rows);
        let mut frames = match inline {
            Some(bytes) => inline_frames(bytes, request.clone()),
            None => self.workers.fetch(&request, Vec::new()),
        };
        let mut receiver = Receiver::new(request.clone());
        let (mut kept, mut charge) = (Kept::default(), self.account.charge());
        while !receiver.has_ended() {
            let frame = frames.next().await.ok_or_else(|| receiver.cut_short())??;
            receiver.verify(&frame)?;
            charge.grow(frame.stored_bytes()).map_err(Failure::Query)?;
            kept.push(&frame, self).await.map_err(|cause| Failure::Query(disk_error(cause)))?;
        }
        kept.close().await.map_err(|cause| Failure::Query(disk_error(cause)))?;
        kept.charge = Some(charge);
        Ok(Collected {
            rows,
            batches: self.account.hold(batches(kept, ResultDecoder::new(request))),
        })
    }
}

fn inline_frames(
    mut bytes: bytes::Bytes,
    request: Request,
) -> BoxStream<'static, Result<Frame, Failure>> {
    let next = move || (!bytes.is_empty()).then(|| Frame::split_from(&mut bytes));
    stream::iter(std::iter::from_fn(next))
        .map(move |frame| frame.map_err(|e| request.unreadable(e)))
        .boxed()
}

/// A whole result slice. It yields its rows once, in order and in flat types, and frees all that it
/// holds when it has ended or is dropped.
pub struct Collected {
    rows: Rows,
    batches: Arc<Batches>,
}

impl Collected {
    /// All of its rows, yielded or not.
    pub fn rows(&self) -> Rows {
        self.rows
    }
}

impl Stream for Collected {
    type Item = Result<RecordBatch>;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.lock().poll_next_unpin(cx)
    }
}

fn batches(kept: Kept, decoder: ResultDecoder) -> BoxStream<'static, Result<RecordBatch>> {
    let batches = stream::try_unfold((kept, decoder), |(mut kept, mut decoder)| async move {
        loop {
            if let Some(batch) = decoder.pop() {
                return Ok(Some((batch, (kept, decoder))));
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
    charge: Option<Charge>,
    in_memory: VecDeque<(bytes::Bytes, OwnedSemaphorePermit)>,
    /// The length of each frame in the file, from `read_to` on.
    on_disk: VecDeque<usize>,
    path: Option<TempPath>,
    /// Closed after writing, since any number of slices may wait for a slow client.
    file: Option<File>,
    read_to: u64,
    read_back: VecDeque<bytes::Bytes>,
    reading: Option<JoinHandle<std::io::Result<VecDeque<bytes::Bytes>>>>,
}

impl Kept {
    async fn push(&mut self, frame: &Frame, spool: &Spool) -> std::io::Result<()> {
        let mut bytes = Vec::with_capacity(frame.stored_bytes());
        frame.write_to(&mut bytes)?;
        self.push_bytes(bytes, spool).await
    }

    async fn push_bytes(&mut self, bytes: Vec<u8>, spool: &Spool) -> std::io::Result<()> {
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
        if self.read_back.is_empty() {
            let reading = self.reading.take().or_else(|| self.read_ahead());
            self.read_back = reading.ok_or(std::io::ErrorKind::UnexpectedEof)?.await??;
            self.reading = self.read_ahead();
        }
        self.read_back.pop_front().ok_or_else(|| std::io::ErrorKind::UnexpectedEof.into())
    }

    /// Starts to read the file's next few frames, if it has any.
    fn read_ahead(&mut self) -> Option<JoinHandle<std::io::Result<VecDeque<bytes::Bytes>>>> {
        let path = self.path.as_ref().filter(|_| !self.on_disk.is_empty())?.to_path_buf();
        let count = self.on_disk.len().min(FRAMES_A_READ);
        let (lengths, start): (Vec<_>, _) = (self.on_disk.drain(..count).collect(), self.read_to);
        self.read_to += lengths.iter().sum::<usize>() as u64;
        Some(tokio::task::spawn_blocking(move || {
            let mut file = std::fs::File::open(path)?;
            file.seek(SeekFrom::Start(start))?;
            let read = |length: usize| {
                let mut frame = Vec::with_capacity(length);
                (&mut file).take(length as u64).read_to_end(&mut frame).map(|_| frame.into())
            };
            lengths.into_iter().map(read).collect()
        }))
    }
}

fn disk_error(cause: std::io::Error) -> Error {
    let message = format!("the coordinator cannot keep results on its disk: {cause}");
    Error::new(SqlState::of_io(&cause), message)
}

fn damaged(cause: impl Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, "a result was damaged while the coordinator held it")
        .with_detail(cause.to_string())
        .with_hint("Check the coordinator's disk, and run the query again.")
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringViewArray};
    use arrow::compute::concat_batches;
    use datafusion::execution::memory_pool::UnboundedMemoryPool;
    use futures::TryStreamExt;
    use pivotwell_exchange::{OutputStore, retyped};
    use pivotwell_protocol::{ColumnId, Layout, Output, Sink};
    use pivotwell_transport::socket;
    use tempfile::TempDir;

    use super::*;

    const QUERY: QueryId = QueryId(1);
    const ATTEMPT: AttemptId = AttemptId(2);
    const EXCHANGE: ExchangeId = ExchangeId(3);

    /// A worker that holds a result slice, which repeats its one column.
    struct Holder {
        address: String,
        store: OutputStore,
        output: Output,
        expected: RecordBatch,
        dir: TempDir,
    }

    impl Holder {
        async fn new(rows: usize) -> Self {
            let (dir, pool) = (TempDir::new().unwrap(), Arc::new(UnboundedMemoryPool::default()));
            let store = OutputStore::new(&dir.path().join("worker"), pool, Bytes::mib(64)).unwrap();
            let names = (0..rows).map(|row| format!("shipment {row}"));
            let names: ArrayRef = Arc::new(StringViewArray::from_iter_values(names));
            let batch = RecordBatch::try_from_iter_with_nullable([("c0", names, true)]).unwrap();
            let (columns, layout) = (vec![ColumnId(0); 2], Layout::Result);
            let sink = Sink::new(EXCHANGE, columns, layout);
            let mut writer = store.writer(QUERY, ATTEMPT, &sink, &batch.schema(), 1).unwrap();
            writer.push(&batch).unwrap();
            let (output, expected) = (writer.finish().unwrap(), batch.project(&[0, 0]).unwrap());

            let listener = socket::listen("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            tokio::spawn(flight::serve(listener, store.clone(), 1));
            Self { address, store, output, expected, dir }
        }

        fn spool(&self, limit: Bytes) -> Spool {
            Spool::new(self.dir.path().join("spool"), limit).unwrap()
        }

        async fn collect(
            &self,
            spool: &Spool,
            inline: Option<bytes::Bytes>,
        ) -> Result<Collected, Failure> {
            spool
                .collect(&self.address, QUERY, ATTEMPT, EXCHANGE, self.output.size.rows, inline)
                .await
        }

        async fn assert_whole(&self, collected: Collected) {
            let batches: Vec<_> = collected.try_collect().await.unwrap();
            let rows = concat_batches(batches[0].schema_ref(), &batches).unwrap();
            assert!(retyped(&rows, self.expected.schema_ref()).unwrap() == self.expected);
        }
    }

    fn files(spool: &Spool) -> Vec<PathBuf> {
        std::fs::read_dir(&spool.dir).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    #[tokio::test]
    async fn slices_share_the_memory_limit_and_outlive_their_holder() {
        let holder = Holder::new(50_000).await;
        let spool = holder.spool(Bytes::mib(3));
        let in_memory = holder.collect(&spool, None).await.unwrap();
        assert_eq!(files(&spool).len(), 0);
        let partly_on_disk = holder.collect(&spool, None).await.unwrap();
        let abandoned = holder.collect(&spool, None).await.unwrap();
        assert_eq!(files(&spool).len(), 2);

        holder.store.discard_query(QUERY);
        assert!(matches!(holder.collect(&spool, None).await, Err(Failure::Unreadable { .. })));
        holder.assert_whole(in_memory).await;
        holder.assert_whole(partly_on_disk).await;
        drop(abandoned);
        assert_eq!((files(&spool).len(), spool.memory.available_permits()), (0, 3 << 20));
    }

    #[tokio::test]
    async fn an_inline_or_empty_result_needs_no_holder_but_must_be_whole() {
        let holder = Holder::new(100).await;
        let spool = holder.spool(Bytes::mib(1));
        let inline = holder.store.inline_result(QUERY, ATTEMPT, &holder.output).unwrap();
        holder.store.discard_query(QUERY);
        holder.assert_whole(holder.collect(&spool, Some(inline.clone())).await.unwrap()).await;
        for length in 0..inline.len() {
            let cut = holder.collect(&spool, Some(inline.slice(..length))).await;
            assert!(matches!(cut, Err(Failure::Unreadable { .. })));
        }
        let collect =
            |rows, inline| spool.collect("", QUERY, ATTEMPT, EXCHANGE, Rows(rows), inline);
        assert!(collect(101, Some(inline)).await.is_err());
        assert_eq!(collect(0, None).await.unwrap().count().await, 0);
    }

    #[tokio::test]
    async fn a_file_that_is_damaged_later_ends_the_rows_in_an_error() {
        let holder = Holder::new(50_000).await;
        let spool = holder.spool(Bytes(0));
        let damages: [fn(&mut Vec<u8>); 2] =
            [|file| file[900_000] ^= 1, |file| file.truncate(900_000)];
        for damage in damages {
            let collected = holder.collect(&spool, None).await.unwrap();
            let path = &files(&spool)[0];
            let mut file = std::fs::read(path).unwrap();
            damage(&mut file);
            std::fs::write(path, file).unwrap();
            let error = collected.try_collect::<Vec<_>>().await.map(drop).unwrap_err();
            assert_eq!(error.state, SqlState::DATA_CORRUPTED);
        }
    }

    #[tokio::test]
    async fn a_new_spool_empties_its_folder() {
        let holder = Holder::new(100).await;
        let _left = holder.collect(&holder.spool(Bytes(0)), None).await.unwrap();
        assert_eq!(files(&holder.spool(Bytes(0))).len(), 0);
    }
}
