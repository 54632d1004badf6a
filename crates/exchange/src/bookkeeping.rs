//! The memory that queries' outputs take on a worker besides their rows: entries, schemas, the
//! indexes of files, and manifests.
//!
//! None of it can go to disk, and it stays until its query ends. A recursion adds some with each
//! round. So it is charged to its query, and the query that has too much is evicted before any
//! other is refused.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, Manifest, Payer, QueryId, SqlState};
use pivotwell_runtime::holdings::{Evictions, Holdings};

/// What an entry takes in its map, and in the small allocations that nobody measures.
const ENTRY_BYTES: usize = 256;
/// Less than one part in so many of the limit is not why a worker is short of memory.
const BLAMELESS_PARTS: u64 = 2;

pub struct Bookkeeping {
    limit: Bytes,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    holdings: Holdings,
    /// A query's outputs share equal schemas. They are charged until it has no entry left.
    schemas: HashMap<QueryId, (HashSet<SchemaRef>, u64)>,
}

/// The charge for one entry. It is given back when this is dropped.
pub struct Entry {
    bookkeeping: Arc<Bookkeeping>,
    query: QueryId,
    bytes: u64,
}

impl Bookkeeping {
    pub fn new(limit: Bytes) -> Arc<Self> {
        Arc::new(Self { limit, state: Mutex::default() })
    }

    pub fn enroll(&self, query: QueryId, payer: Payer) {
        self.state.lock().holdings.enroll(query, payer);
    }

    pub fn forget(&self, query: QueryId) {
        self.state.lock().holdings.forget(query);
    }

    pub fn charge_manifest(self: &Arc<Self>, query: QueryId, manifest: &Manifest) -> Entry {
        let Manifest { holders, outputs, only, .. } = manifest;
        let holders: usize = holders.iter().map(|it| size_of_val(it) + it.len()).sum();
        let positions = only.as_deref().map_or(0, size_of_val);
        self.charge(query, holders + size_of_val(&outputs[..]) + positions)
    }

    /// It is never refused. The limit is enforced at the next heartbeat, by [`Self::evicted`].
    pub(super) fn charge(self: &Arc<Self>, query: QueryId, bytes: usize) -> Entry {
        let (bytes, holdings) = ((bytes + ENTRY_BYTES) as u64, &mut self.state.lock().holdings);
        holdings.add(query, bytes);
        Entry { bookkeeping: self.clone(), query, bytes }
    }

    /// The query's own copy of `schema`. The caller holds an `entry` of that query.
    pub(super) fn share(entry: &Entry, schema: SchemaRef) -> SchemaRef {
        let State { holdings, schemas } = &mut *entry.bookkeeping.state.lock();
        let (known, charged) = schemas.entry(entry.query).or_default();
        known.get(&schema).cloned().unwrap_or_else(|| {
            let bytes = (schema.fields().size() + ENTRY_BYTES) as u64;
            known.insert(schema.clone());
            holdings.add(entry.query, bytes);
            *charged += bytes;
            schema
        })
    }

    /// For an attempt of `asker` that has had the worker to itself, and still lacks memory.
    pub fn make_room_for(&self, asker: QueryId) {
        self.state.lock().holdings.make_room(asker, self.limit.0 / BLAMELESS_PARTS, u64::MAX);
    }

    /// Evicts queries until the rest are within the limit. Returns all that have to make room.
    pub fn evicted(&self) -> Vec<(QueryId, Error)> {
        let holdings = &mut self.state.lock().holdings;
        holdings.evict_down_to(self.limit.0);
        holdings.evicted().map(|(query, own)| (query, too_much(Bytes(own)))).collect()
    }

    pub fn evictions(&self) -> Evictions {
        self.state.lock().holdings.evictions()
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let State { holdings, schemas } = &mut *self.bookkeeping.state.lock();
        holdings.release(self.query, self.bytes);
        let left = holdings.of(self.query);
        if schemas.get(&self.query).is_some_and(|(_, charged)| *charged == left) {
            schemas.remove(&self.query);
            holdings.release(self.query, left);
        }
    }
}

fn too_much(own: Bytes) -> Error {
    Error::new(
        SqlState::OUT_OF_MEMORY,
        "the query has more outputs than a worker can keep track of",
    )
    .with_detail(format!("That took {own} of one worker's memory."))
    .with_hint("Look for a recursion that does not end. Else raise --worker-memory.")
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};

    use super::*;

    #[test]
    fn sec9_the_query_that_has_most_goes_at_the_limit_or_when_another_lacks_memory() {
        let (books, [large, small, idle]) =
            (Bookkeeping::new(Bytes::mib(80)), [1, 2, 3].map(QueryId));
        let evicted = || Vec::from_iter(books.evicted().into_iter().map(|it| it.0));
        let _small = books.charge(small, 1 << 20);
        books.make_room_for(idle);
        let entry = books.charge(large, 50 << 20);
        books.make_room_for(large);
        assert_eq!(evicted(), []);
        books.make_room_for(idle);
        assert_eq!(evicted(), [large]);
        drop(entry);
        assert_eq!((evicted(), books.evictions().ended), (vec![], 1));
        let _both = [books.charge(large, 70 << 20), books.charge(small, 20 << 20)];
        assert_eq!(evicted(), [large]);
    }

    #[test]
    fn sec9_equal_schemas_are_kept_once_and_go_with_the_last_entry() {
        let books = Bookkeeping::new(Bytes::mib(1));
        let entries = [(); 2].map(|()| books.charge(QueryId(1), 0));
        let schema = || Arc::new(Schema::new(vec![Field::new("a", DataType::Int64, true)]));
        let [first, second] = entries.each_ref().map(|it| Bookkeeping::share(it, schema()));
        assert!(Arc::ptr_eq(&first, &second));
        drop(entries);
        let state = books.state.lock();
        assert!(state.holdings.total() == 0 && state.schemas.is_empty());
    }
}
