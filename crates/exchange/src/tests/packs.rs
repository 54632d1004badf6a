//! Packs share the rows of their members, and fetched ranges are divided finely.

use super::*;
use crate::store::Place;

const PACK: AttemptId = AttemptId(99);

impl Cluster {
    /// Has worker 0 relay `selection` of all outputs to `sink`, and lists only that relay's output.
    fn relay(&mut self, selection: Selection, sink: &Sink) {
        let (store, schema) = (self.store(0), shipments(0..0).schema());
        let reader = ExchangeReader::new(store.clone(), "0", self.network.clone());
        let blocks = [Blocks {
            exchange: EXCHANGE,
            outputs: 0..self.manifest.outputs.len() as u32,
            selection,
        }];
        let manifests = |_| Some(Arc::new(self.manifest.clone()));
        let mut rest =
            reader.read(QUERY, &blocks, schema.clone(), manifests, Arc::default()).unwrap();
        let mut writer = store.writer(QUERY, PACK, sink, &schema, self.readers).unwrap();
        writer.share(rest.take_members(sink));
        for batch in futures::executor::block_on_stream(rest.stream()) {
            writer.push(&batch.unwrap()).unwrap();
        }
        let rows = writer.finish().unwrap().size.rows;
        self.manifest.outputs = vec![OutputLocation { attempt: PACK, holder: 0, rows }];
    }

    fn read_in_thirds(&self, on: usize) -> Vec<Vec<i64>> {
        let thirds = [0..100_001, 100_001..700_000, 700_000..PREFIXES];
        let read = |prefixes| self.read(on, Selection::Buckets(BucketRange { prefixes })).unwrap();
        thirds.into_iter().map(read).map(sorted).collect()
    }
}

#[test]
fn a_pack_copies_nothing_outlives_its_members_and_is_evicted_with_them() {
    let mut cluster = Cluster::new(2, IN_MEMORY);
    for ids in [0..40_000, 40_000..80_000] {
        cluster.write(0, &hashed_by(0), &shipments(ids));
    }
    let (thirds, memory) = (cluster.read_in_thirds(1), cluster.store(0).memory_bytes());
    cluster.relay(ALL, &hashed_by(0));
    assert_eq!(cluster.store(0).memory_bytes(), memory);
    cluster.store(0).discard_through(QUERY, AttemptId(1));
    assert_eq!(cluster.read_in_thirds(1), thirds);

    cluster.store(0).evict(IN_MEMORY).unwrap();
    assert_eq!(cluster.store(0).memory_bytes(), Bytes(0));
    assert_eq!(cluster.read_in_thirds(0), thirds);
    assert_eq!(sorted(cluster.read(1, ALL).unwrap()), all(0..80_000));
}

#[test]
fn a_pack_copies_what_is_elsewhere_small_or_in_other_buckets() {
    let mut expected = Cluster::new(2, IN_MEMORY);
    expected.write(0, &hashed_by(0), &shipments(0..61_000));
    let mut cluster = Cluster::new(2, IN_MEMORY);
    cluster.write(0, &hashed_by(0), &shipments(0..20_000));
    cluster.write(1, &hashed_by(0), &shipments(20_000..40_000));
    cluster.write(0, &hashed_by(1), &shipments(40_000..60_000));
    for first in (60_000..61_000).step_by(100) {
        cluster.write(0, &hashed_by(0), &shipments(first..first + 100));
    }
    cluster.relay(ALL, &hashed_by(0));
    let (pack, _) = cluster.store(0).get((QUERY, PACK, EXCHANGE)).unwrap();
    assert_eq!(pack.with_members().count(), 2);
    assert_eq!(cluster.read_in_thirds(1), expected.read_in_thirds(1));
}

#[test]
fn a_fetched_range_keeps_short_runs_with_cells_for_the_slices_of_a_large_cluster() {
    let mut cluster = Cluster::new(2, IN_MEMORY);
    cluster.write(1, &hashed_by(0), &shipments(0..300_000));
    let slice = Selection::Buckets(BucketRange { prefixes: 4104..4112 });
    let expected = sorted(cluster.read(0, slice.clone()).unwrap());
    cluster.readers = 30_000;
    cluster.relay(Selection::Buckets((16..80).into()), &hashed_by(0));
    assert_eq!(sorted(cluster.read(0, slice.clone()).unwrap()), expected);

    let ((pack, _), wanted) =
        (cluster.store(0).get((QUERY, PACK, EXCHANGE)).unwrap(), slice.buckets());
    let Some(Place::Memory(held)) = pack.runs().next_run(&mut 0, &wanted.prefixes) else {
        panic!()
    };
    let (rows, certain) = held.run.index.locate(&wanted.prefixes);
    assert!(!rows.is_empty() && rows == certain, "no row is hashed again");
}
