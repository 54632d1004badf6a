//! A reader and a holder on real sockets, with a link between them that can be made to fail.

mod detours;
mod routes;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
use futures::{StreamExt, TryStreamExt};
use pivotwell_exchange::{ExchangeReader, OutputStore};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, Bytes, ColumnId, ExchangeId, Failure, Layout, Manifest,
    OutputLocation, QueryId, Rows, Selection, Sink,
};
use pivotwell_runtime::failure;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::server::{Server, serve_on};
use super::threads::Threads;
use super::{Client, KEEP_ALIVE_INTERVAL};
use crate::socket;

const QUERY: QueryId = QueryId(1);
const EXCHANGE: ExchangeId = ExchangeId(2);

/// Far more than the windows and the kernel's buffers hold.
const MANY: usize = 4_000_000;

/// What the link does to the bytes from the holder.
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Open,
    Paused,
    /// Passes one buffer in each interval.
    Slow,
    /// Breaks the next connection that has bytes to pass, and is open again.
    BreakOnce,
    Broken,
    Corrupting,
}

struct Pair {
    holder: OutputStore,
    threads: Threads,
    link: watch::Sender<Link>,
    connections: Arc<AtomicUsize>,
    reader: ExchangeReader,
    client: Client,
    /// Where the holder really listens.
    upstream: String,
    manifest: Manifest,
    batch: RecordBatch,
    _dir: TempDir,
}

impl Pair {
    async fn new(rows: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let store = |name| OutputStore::new(&dir.path().join(name), pool.clone(), Bytes::mib(512));
        let holder = store("holder").unwrap();
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows as i64));
        let batch = RecordBatch::try_from_iter([("c0", ids)]).unwrap();
        write(&holder, &batch);

        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let (upstream, threads) = (listener.local_addr().unwrap(), Threads::start(1).unwrap());
        let outputs = Some((holder.clone(), threads.clone()));
        tokio::spawn(serve_on(listener, Server { outputs, files: None, forwarder: None }));

        let (address, link, connections) = behind_a_link(upstream).await;
        let holders = vec![address];

        let (client, upstream) = (Client::new(Handle::current()), upstream.to_string());
        let reader =
            ExchangeReader::new(store("reader").unwrap(), "reader", Arc::new(client.clone()));
        let output = OutputLocation { attempt: AttemptId(0), holder: 0, rows: Rows(rows as u64) };
        let manifest = Manifest { exchange: EXCHANGE, holders, outputs: vec![output], only: None };
        Self {
            holder,
            threads,
            link,
            connections,
            reader,
            client,
            upstream,
            manifest,
            batch,
            _dir: dir,
        }
    }

    fn stream(&self) -> SendableRecordBatchStream {
        self.stream_for(&self.reader)
    }

    fn stream_for(&self, reader: &ExchangeReader) -> SendableRecordBatchStream {
        let selection = Selection::Buckets(ALL_BUCKETS);
        let blocks = [Blocks { exchange: EXCHANGE, outputs: 0..1, selection }];
        let manifests = |_| Some(Arc::new(self.manifest.clone()));
        reader
            .read(QUERY, &blocks, self.batch.schema(), manifests, Arc::default())
            .unwrap()
            .stream()
    }

    /// Reads everything, with the link changed to `link` once the first batch has arrived.
    async fn read_through(&self, link: Link) -> Result<(), String> {
        let batches = self.stream().inspect(|_| {
            self.link.send_replace(link);
        });
        self.check(batches.try_collect().await)
    }

    async fn read(&self) -> Result<(), String> {
        self.check(self.stream().try_collect().await)
    }

    /// Either all rows in order, or the reason for which the holder is blamed.
    fn check(&self, read: datafusion::common::Result<Vec<RecordBatch>>) -> Result<(), String> {
        match read.map_err(|error| failure::find(&error)) {
            Ok(batches) => {
                let read = arrow::compute::concat_batches(&self.batch.schema(), &batches);
                assert!(read.unwrap() == self.batch);
                Ok(())
            }
            Err(Some(Failure::Unreadable { exchange: EXCHANGE, holder, reason, .. })) => {
                assert_eq!(holder, self.manifest.holders[0]);
                Err(reason)
            }
            Err(Some(other @ (Failure::Worker(_) | Failure::Interrupted(_))))
                if self.client.knows_others() =>
            {
                Err(other.to_string())
            }
            Err(other) => panic!("{other:?}"),
        }
    }
}

fn write(holder: &OutputStore, batch: &RecordBatch) {
    let (columns, layout) = (vec![ColumnId(0)], Layout::Result);
    let sink = Sink::new(EXCHANGE, columns, layout);
    let mut writer = holder.writer(QUERY, AttemptId(0), &sink, &batch.schema(), 1).unwrap();
    writer.push(batch).unwrap();
    writer.finish().unwrap();
}

/// An address that leads to `upstream`, the state of that link, and a count of its connections.
async fn behind_a_link(
    upstream: std::net::SocketAddr,
) -> (String, watch::Sender<Link>, Arc<AtomicUsize>) {
    let relay = socket::listen("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let (link, connections) = (watch::Sender::new(Link::Open), Arc::new(AtomicUsize::new(0)));
    let (state, count) = (link.clone(), connections.clone());
    tokio::spawn(async move {
        while let Ok((near, _)) = relay.accept().await {
            count.fetch_add(1, Relaxed);
            let far = TcpStream::connect(upstream).await.unwrap();
            tokio::spawn(pass(near, far, state.clone()));
        }
    });
    (address, link, connections)
}

async fn pass(mut near: TcpStream, mut far: TcpStream, link: watch::Sender<Link>) {
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let replies = async {
        let mut buffer = vec![0; 16 << 10];
        while let Ok(count @ 1..) = from_far.read(&mut buffer).await {
            let state = *link.subscribe().wait_for(|&state| state != Link::Paused).await.unwrap();
            match state {
                Link::Open | Link::Paused => {}
                Link::Slow => tokio::time::sleep(KEEP_ALIVE_INTERVAL).await,
                Link::Corrupting => buffer[count / 2] ^= 1,
                Link::Broken => return,
                Link::BreakOnce => {
                    link.send_replace(Link::Open);
                    return;
                }
            }
            if to_near.write_all(&buffer[..count]).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
        () = replies => {}
    }
}

fn longer_than_the_deadline() -> Duration {
    crate::socket::patience() + KEEP_ALIVE_INTERVAL * 4
}

#[tokio::test]
async fn readers_share_one_connection_and_one_that_waits_stalls_no_other() {
    let pair = Pair::new(MANY).await;
    let mut waiting = pair.stream();
    let first = waiting.next().await;
    assert_eq!(tokio::join!(pair.read(), pair.read()), (Ok(()), Ok(())));
    tokio::time::sleep(longer_than_the_deadline()).await;
    assert_eq!(pair.check(futures::stream::iter(first).chain(waiting).try_collect().await), Ok(()));
    assert_eq!(pair.connections.load(Relaxed), 1);
}

#[tokio::test]
async fn a_paused_holder_is_unreadable_until_it_wakes() {
    let pair = Pair::new(MANY).await;
    assert_eq!(pair.read_through(Link::Paused).await, Err("it was silent for 2s".into()));
    assert_eq!(pair.read().await, Err("it was silent for 2s".into()));
    pair.link.send_replace(Link::Open);
    assert_eq!(pair.read().await, Ok(()));
}

#[tokio::test]
async fn a_busy_holder_is_waited_for() {
    let pair = Pair::new(10).await;
    let (busy, until_dropped) = std::sync::mpsc::channel::<()>();
    let _job = pair.threads.run(move || until_dropped.recv());
    let free = async {
        tokio::time::sleep(longer_than_the_deadline()).await;
        drop(busy);
    };
    assert_eq!(tokio::join!(pair.read(), free).0, Ok(()));
}

#[tokio::test]
async fn a_page_that_takes_longer_than_the_deadline_to_arrive_is_not_silence() {
    let pair = Pair::new(32 << 10).await;
    pair.link.send_replace(Link::Slow);
    assert_eq!(pair.read().await, Ok(()));
}

#[tokio::test]
async fn a_reply_that_queues_behind_another_on_a_slow_link_is_not_silence() {
    let pair = Pair::new(32 << 10).await;
    pair.link.send_replace(Link::Slow);
    let later = async {
        tokio::time::sleep(4 * KEEP_ALIVE_INTERVAL).await;
        pair.read().await
    };
    assert_eq!(tokio::join!(pair.read(), later), (Ok(()), Ok(())));
}

#[tokio::test]
async fn n14_a_read_waits_for_a_silent_holder_only_while_it_is_told_to() {
    let pair = Pair::new(10).await;
    for link_afterwards in [Link::Open, Link::Paused] {
        pair.link.send_replace(Link::Paused);
        let reminding = async {
            for _ in 0..30 {
                pair.client.await_holders(pair.manifest.holders.clone());
                tokio::time::sleep(socket::patience() / 20).await;
            }
            pair.link.send_replace(link_afterwards);
        };
        let (read, ()) = tokio::join!(pair.read(), reminding);
        assert_eq!(read.is_ok(), link_afterwards == Link::Open);
    }
}

#[tokio::test]
async fn a_connection_that_breaks_in_mid_reply_is_no_end_of_it() {
    let pair = Pair::new(MANY).await;
    assert!(pair.read_through(Link::Broken).await.is_err());
}

#[tokio::test]
async fn bits_flipped_on_the_wire_are_noticed() {
    let pair = Pair::new(MANY).await;
    assert!(pair.read_through(Link::Corrupting).await.is_err());
}

#[tokio::test]
async fn a_connection_that_died_while_idle_is_not_blamed_on_the_holder() {
    let pair = Pair::new(10).await;
    assert_eq!(pair.read().await, Ok(()));
    pair.link.send_replace(Link::BreakOnce);
    assert_eq!(pair.read().await, Ok(()));
    assert_eq!(pair.connections.load(Relaxed), 2);
}

#[tokio::test]
async fn a_holder_that_is_gone_or_empty_is_unreadable() {
    let mut pair = Pair::new(10).await;
    pair.holder.discard_query(QUERY);
    assert_eq!(pair.read().await, Err("it has no output of a0".into()));
    pair.manifest.holders = vec!["127.0.0.1:1".into()];
    assert!(pair.read().await.unwrap_err().contains("refused"));
}

#[tokio::test]
async fn dropping_a_read_makes_the_holder_let_go() {
    let pair = Pair::new(MANY).await;
    let mut stream = pair.stream();
    stream.next().await.unwrap().unwrap();
    pair.holder.discard_query(QUERY);
    assert!(pair.holder.memory_bytes() > Bytes(0));
    drop(stream);
    let freed = async {
        while pair.holder.memory_bytes() > Bytes(0) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), freed).await.unwrap();
}
