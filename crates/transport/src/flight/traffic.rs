//! Counts each query's exchanges with other nodes, for its profile.
//!
//! Bytes and the time to encode them are measured for each query. The sockets' threads serve all
//! queries at once, so their processor time is divided by what each has moved.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, FileTraffic, QueryId, TrafficUsage};
use pivotwell_runtime::meter::thread_time;

/// A call costs the sockets about as much as this many bytes.
const CALL_WEIGHT: u64 = 32 << 10;
/// The same threads also copy stored files and read buckets. This bounds how much of that time can
/// fall to a query. It is several times what a byte costs over TLS.
const MOST_NANOS_A_BYTE: u64 = 10;
const TIME_BETWEEN_READINGS: Duration = Duration::from_millis(1);

/// One for each node.
#[derive(Default)]
pub struct Traffic {
    queries: Mutex<HashMap<QueryId, Weak<QueryTraffic>>>,
    /// The sockets' nanoseconds that no query has been given yet, and the weight that they are for.
    unclaimed_cpu: AtomicU64,
    unclaimed_weight: AtomicU64,
}

/// A query is counted for as long as this is kept. Each report empties the counts.
#[derive(Default)]
pub struct QueryTraffic {
    node: Arc<Traffic>,
    sent: AtomicU64,
    received: AtomicU64,
    encoding_nanos: AtomicU64,
    detours: AtomicU64,
    weight: AtomicU64,
    new_peers: AtomicU64,
    peers: Mutex<HashSet<String>>,
    files: Mutex<FileReads>,
}

#[derive(Default)]
struct FileReads {
    unreported: FileTraffic,
    peers: HashSet<String>,
    unanswered: usize,
    /// Up to this moment, the time with unanswered reads has been counted.
    counted_until: Option<Instant>,
}

impl FileReads {
    fn count_wait(&mut self) -> &mut Self {
        let now = Instant::now();
        if let Some(since) = self.counted_until.replace(now).filter(|_| self.unanswered > 0) {
            self.unreported.wait += now - since;
        }
        self
    }
}

/// The query counts as waiting for a stored file until this is dropped.
pub struct FileWait(Arc<QueryTraffic>);

impl Drop for FileWait {
    fn drop(&mut self) {
        self.0.files.lock().count_wait().unanswered -= 1;
    }
}

impl Traffic {
    pub fn open(self: &Arc<Self>, query: QueryId) -> Arc<QueryTraffic> {
        let mut traffic = QueryTraffic::default();
        traffic.node = self.clone();
        let (traffic, mut queries) = (Arc::new(traffic), self.queries.lock());
        queries.retain(|_, traffic| traffic.strong_count() > 0);
        queries.insert(query, Arc::downgrade(&traffic));
        traffic
    }

    /// Each of the sockets' threads calls this whenever it runs out of work.
    pub fn note_socket_time(&self) {
        thread_local! {
            static LAST_READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
        }
        let last = LAST_READING.get();
        if last.is_none_or(|(at, _)| at.elapsed() >= TIME_BETWEEN_READINGS) {
            let cpu = thread_time();
            LAST_READING.set(Some((Instant::now(), cpu)));
            let used = cpu.saturating_sub(last.map_or(cpu, |last| last.1));
            self.unclaimed_cpu.fetch_add(used.as_nanos() as u64, Relaxed);
        }
    }

    /// The counts of a query that is not open here go nowhere.
    pub fn find(&self, query: Option<QueryId>) -> Arc<QueryTraffic> {
        query.and_then(|query| self.queries.lock().get(&query)?.upgrade()).unwrap_or_default()
    }

    /// The same as [`Self::find`], and counts one call.
    pub(super) fn of(&self, query: QueryId) -> Arc<QueryTraffic> {
        let traffic = self.find(Some(query));
        traffic.weigh(CALL_WEIGHT);
        traffic
    }

    fn claim_socket_time(&self, weight: u64) -> u64 {
        if weight == 0 {
            return 0;
        }
        let all = self.unclaimed_weight.fetch_sub(weight, Relaxed).max(weight);
        let cpu = self.unclaimed_cpu.swap(0, Relaxed).min(all.saturating_mul(MOST_NANOS_A_BYTE));
        let own = (u128::from(cpu) * u128::from(weight) / u128::from(all)) as u64;
        self.unclaimed_cpu.fetch_add(cpu - own, Relaxed);
        own
    }
}

impl QueryTraffic {
    pub fn report(&self) -> TrafficUsage {
        let take = |count: &AtomicU64| count.swap(0, Relaxed);
        let sockets = self.node.claim_socket_time(take(&self.weight));
        TrafficUsage {
            sent: Bytes(take(&self.sent)),
            received: Bytes(take(&self.received)),
            cpu: Duration::from_nanos(take(&self.encoding_nanos) + sockets),
            detours: take(&self.detours),
            peers: take(&self.new_peers),
            files: std::mem::take(&mut self.files.lock().count_wait().unreported),
        }
    }

    pub fn note_files(&self, more: FileTraffic) {
        self.files.lock().unreported += more;
        let calls = more.reads_made + more.reads_served;
        self.weigh(more.sent.0 + more.received.0 + calls * CALL_WEIGHT);
    }

    pub fn note_file_read(&self, address: &str) {
        let peers = self.files.lock().peers.insert(address.to_owned()).into();
        self.note_files(FileTraffic { reads_made: 1, peers, ..FileTraffic::default() });
    }

    pub fn wait_for_file(self: Arc<Self>) -> FileWait {
        self.files.lock().count_wait().unanswered += 1;
        FileWait(self)
    }

    pub(super) fn note_sent(&self, bytes: usize, encoding: Duration) {
        self.sent.fetch_add(bytes as u64, Relaxed);
        self.encoding_nanos.fetch_add(encoding.as_nanos() as u64, Relaxed);
        self.weigh(bytes as u64);
    }

    pub(super) fn note_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
        self.weigh(bytes as u64);
    }

    pub(super) fn note_peer(&self, address: &str) {
        let mut peers = self.peers.lock();
        if !peers.contains(address) {
            peers.insert(address.to_owned());
            self.new_peers.fetch_add(1, Relaxed);
        }
    }

    pub(super) fn note_detour(&self) {
        self.detours.fetch_add(1, Relaxed);
    }

    fn weigh(&self, weight: u64) {
        self.node.unclaimed_weight.fetch_add(weight, Relaxed);
        self.weight.fetch_add(weight, Relaxed);
    }
}

impl Drop for QueryTraffic {
    /// Its share of the sockets' time is not left for other queries.
    fn drop(&mut self) {
        self.report();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sockets_time_is_divided_by_bytes_and_other_work_is_left_out() {
        let node = Arc::<Traffic>::default();
        let [small, large, idle] = [1, 2, 3].map(|id| node.open(QueryId(id)));
        small.note_received(1000);
        large.note_sent(3000, Duration::from_nanos(50));
        node.unclaimed_cpu.store(8000, Relaxed);
        let nanos = |traffic: &QueryTraffic| traffic.report().cpu.as_nanos() as u64;
        assert_eq!([nanos(&idle), nanos(&small), nanos(&large), nanos(&large)], [0, 2000, 6050, 0]);

        node.unclaimed_cpu.store(1 << 40, Relaxed);
        small.note_received(1000);
        assert_eq!(nanos(&small), 1000 * MOST_NANOS_A_BYTE);
    }
}
